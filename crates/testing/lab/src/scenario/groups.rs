//! Named groups of nodes, drawn at random and sized to the fleet.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use rand::Rng;
use rand::seq::SliceRandom;
use serde::Deserialize;

#[derive(Debug, Deserialize)]
#[serde(untagged)]
pub enum Size {
    Count(usize),
    /// `"150/480"` of the fleet, rounded down; `"spare"`, the most that a supermajority can do
    /// without; `"vessels 2"`, `"platforms 2"` or `"platforms 2/3"`; or `"machine 2"`,
    /// all the nodes on it.
    Rule(String),
}

/// No two of a scenario's groups share a node.
pub struct Groups(BTreeMap<String, Vec<usize>>);

impl Groups {
    pub fn draw(
        sizes: &BTreeMap<String, Size>,
        machines: &[usize],
        vessels: usize,
        random: &mut impl Rng,
    ) -> Result<Self> {
        let nodes = machines.len();
        let mut left: Vec<_> = (0..nodes).collect();
        left.shuffle(random);
        let mut wishes = Vec::new();
        for (name, size) in sizes {
            let wish = size.wish(machines, vessels);
            wishes.push((name, wish.with_context(|| format!("in the group `{name}`"))?));
        }
        // The choosiest go first, so that the others cannot take their nodes.
        wishes.sort_by_key(|(_, (_, eligible))| eligible.len());

        let mut groups = BTreeMap::new();
        for (name, (count, eligible)) in wishes {
            let group: Vec<_> =
                left.extract_if(.., |node| eligible.contains(node)).take(count).collect();
            ensure!(count > 0 && group.len() == count, "too few nodes for the group `{name}`");
            groups.insert(name.clone(), group);
        }
        groups.insert("all".into(), (0..nodes).collect());
        groups.insert("others".into(), left);
        Ok(Self(groups))
    }

    /// The nodes in none of the scenario's groups.
    pub fn others(&self) -> &[usize] {
        &self.0["others"]
    }

    /// `"a + b | c"` is two sets: a with b, and c.
    pub fn named(&self, text: &str) -> Result<Vec<Vec<usize>>> {
        let group = |name: &str| {
            let name = name.trim();
            self.0.get(name).cloned().with_context(|| format!("there is no group called `{name}`"))
        };
        let union =
            |names: &str| Ok(names.split('+').map(group).collect::<Result<Vec<_>>>()?.concat());
        text.split('|').map(union).collect()
    }
}

impl Size {
    /// How many nodes, and from among which.
    fn wish(&self, machines: &[usize], vessels: usize) -> Result<(usize, Vec<usize>)> {
        let nodes = machines.len();
        let all = (0..nodes).collect();
        let rule = match self {
            Self::Count(count) => return Ok((*count, all)),
            Self::Rule(rule) => rule,
        };
        Ok(match rule.split_once([' ', '/']) {
            None if rule == "spare" => ((nodes - 1) / 3, all),
            None => bail!("`{rule}` is no size; docs/contributing/lab.md lists them"),
            Some(("vessels", count)) => (count.parse()?, (nodes - vessels..nodes).collect()),
            Some(("platforms", count)) => {
                let platforms = nodes - vessels;
                let count = match count.split_once('/') {
                    Some((part, whole)) => share(platforms, part, whole)?,
                    None => count.parse()?,
                };
                (count, (0..platforms).collect())
            }
            Some(("machine", number)) => {
                let number: usize = number.parse()?;
                let there: Vec<_> = (0..nodes).filter(|&n| machines[n] + 1 == number).collect();
                (there.len(), there)
            }
            Some((part, whole)) => (share(nodes, part, whole)?, all),
        })
    }
}

fn share(among: usize, part: &str, whole: &str) -> Result<usize> {
    (among * part.parse::<usize>()?).checked_div(whole.parse()?).context("a share of zero")
}
