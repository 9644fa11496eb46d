//! What `config.toml` says of whose telemetry a node takes live.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidewatch_fleet::MEMBERS_MAX;

const PERIODS_S: RangeInclusive<u64> = 5..=86_400;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Interests {
    /// Prefixes of keys, such as `p117/`. The node takes live all the telemetry of every member that
    /// can write such a key.
    pub prefixes: Vec<String>,
    /// Names from the top-level table `farms`. The node takes those members' telemetry live.
    pub farms: Vec<String>,
    /// How often the node fetches all other telemetry, in seconds, from 5 to 86400. By default, 1.25 s
    /// for each member of the fleet, and at least a minute.
    pub period_s: Option<u64>,
}

/// Each farm's members, by name or as a range such as `p001..p030`.
pub type Farms = BTreeMap<String, Vec<String>>;

impl Interests {
    pub fn resolve(&self, farms: &Farms) -> Result<tidewatch_observed::Interests> {
        ensure!(
            self.period_s.is_none_or(|it| PERIODS_S.contains(&it)),
            "period_s must be from {} to {}, or be left out",
            PERIODS_S.start(),
            PERIODS_S.end()
        );
        let mut prefixes = self.prefixes.clone();
        for farm in &self.farms {
            let unlisted = || format!("list the members of the farm {farm:?} under [farms]");
            for members in farms.get(farm).with_context(unlisted)? {
                let malformed = || format!("{members:?} is not a range such as \"p001..p030\"");
                prefixes.extend(
                    names_in_range(members).with_context(malformed)?.into_iter().map(|it| it + "/"),
                );
            }
        }
        let period = self.period_s.map(Duration::from_secs);
        Ok(tidewatch_observed::Interests { prefixes: Some(prefixes), period })
    }
}

/// The members that a range such as `p001..p030` stands for, or the one that is named.
pub fn names_in_range(members: &str) -> Option<Vec<String>> {
    let Some((first, last)) = members.split_once("..") else { return Some(vec![members.into()]) };
    let (stem, digits) =
        first.split_at(first.trim_end_matches(|it: char| it.is_ascii_digit()).len());
    let (from, to): (usize, usize) = (digits.parse().ok()?, last.strip_prefix(stem)?.parse().ok()?);
    let name = |number| format!("{stem}{number:0width$}", width = digits.len());
    (to.checked_sub(from)? < MEMBERS_MAX).then(|| (from..=to).map(name).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_farm_is_its_members_and_a_slip_is_an_error() {
        let north = Interests { farms: vec!["north".into()], ..Interests::default() };
        let resolve = |farm: &str, members: &str| {
            north.resolve(&[(farm.into(), vec![members.into(), "v01".into()])].into())
        };
        let prefixes = resolve("north", "p009..p011").unwrap().prefixes.unwrap();
        assert_eq!(prefixes, ["p009/", "p010/", "p011/", "v01/"]);
        assert!(resolve("south", "p001").is_err());
        for range in ["p011..p009", "p001..v003", "p..p3", "p1..p99999999"] {
            assert!(resolve("north", range).is_err(), "{range}");
        }
    }
}
