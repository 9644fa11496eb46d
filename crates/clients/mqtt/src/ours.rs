//! Which turbines a bridge speaks for, and which of them a topic can mean.
//!
//! The plant's topic names the turbine, and the register says what that name is. `--turbine` leaves out none of
//! the platform's turbines, so a slip in it can't make the bridge drop a `false`.

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard};

use anyhow::Result;
use tidewatch_api_types::{Register, Turbine};
use tidewatch_bridge::View;
use tidewatch_client::{Client, ClientError};
use tidewatch_ledger::NameIndex;

/// How many of a topic's levels one turbine's name may take.
const LEVELS_MAX: usize = 8;

/// The platform's turbines, and any other that `--turbine` names.
pub struct Ours<'a> {
    platform: &'a str,
    named: &'a [String],
    named_index: NameIndex<()>,
    /// They come from the node's register, which may be old.
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    names: BTreeSet<String>,
    /// A register may give one platform thousands, so no name is compared with each.
    spellings: NameIndex<String>,
    /// Every name that has been among them since the start.
    ever: BTreeSet<String>,
}

fn index_of<'a>(names: impl IntoIterator<Item = &'a String>) -> NameIndex<()> {
    let mut index = NameIndex::default();
    names.into_iter().for_each(|it| _ = index.insert(it, ()));
    index
}

impl Known {
    fn has(&self, turbine: &str) -> bool {
        self.names.contains(turbine) || self.spellings.exactly(turbine).is_some()
    }

    /// Says whether it is new, and no other spelling of one that was there.
    fn add(&mut self, turbine: &str) -> bool {
        if self.has(turbine) {
            return false;
        }
        let is_new = self.spellings.get(turbine).is_none();
        self.names.insert(turbine.into());
        self.spellings.insert(turbine, turbine.into());
        self.ever.insert(turbine.into()) && is_new
    }

    /// Forgets the names that mean another platform's turbine, and none of this platform's.
    fn forget_moved(&mut self, ours: &NameIndex<()>, others: &NameIndex<()>) {
        let has_moved = |name: &String| ours.get(name).is_none() && others.get(name).is_some();
        self.names.extract_if(.., has_moved).for_each(|it| _ = self.spellings.remove(&it));
    }
}

/// The turbines for which a `false` at some topic counts, besides those that the whole topic names.
pub enum Others {
    /// Some of its levels name these, as in `T044/state`. There may be none.
    Mentioned(BTreeSet<String>),
    /// It names no row of the register, so it could be a slip for any of the bridge's turbines.
    All(BTreeSet<String>),
}

impl Others {
    pub fn names(&self) -> &BTreeSet<String> {
        let (Others::Mentioned(names) | Others::All(names)) = self;
        names
    }
}

impl<'a> Ours<'a> {
    pub fn new(platform: &'a str, named: &'a [String]) -> Ours<'a> {
        Ours { platform, named, named_index: index_of(named), known: Mutex::default() }
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("no holder panics")
    }

    /// Reads the register, and forgets the turbines that it gives to other platforms. Gives the turbines that
    /// are new, and no other spelling of one that was there.
    pub fn look_up(&self, node: &Client) -> Result<Vec<String>> {
        let is_ours =
            |it: &Turbine| it.platform.as_deref() == Some(self.platform) || self.is_named(&it.name);
        let mut found = match node.get::<Register>("/v1/register?stale=true") {
            Err(ClientError::Problem(problem)) if problem.status == 404 => self.named.to_vec(),
            register => {
                let (ours, others): (Vec<_>, Vec<_>) =
                    register?.turbines.into_iter().partition(is_ours);
                let ours = Vec::from_iter(ours.into_iter().map(|it| it.name));
                let others = others.iter().filter(|it| it.platform.is_some()).map(|it| &it.name);
                let (own, others) = (index_of(&ours), index_of(others));
                self.known().forget_moved(&own, &others);
                ours
            }
        };
        found.retain(|turbine| self.known().add(turbine));
        Ok(found)
    }

    pub fn is_named(&self, turbine: &str) -> bool {
        self.named_index.get(turbine).is_some()
    }

    /// A bridge that is told which turbines have a plant at its broker takes a `true` for no other.
    pub fn may_vouch_for(&self, turbine: &str) -> bool {
        self.named.is_empty() || self.is_named(turbine)
    }

    pub fn names(&self) -> BTreeSet<String> {
        self.known().names.clone()
    }

    pub fn has(&self, turbine: &str) -> bool {
        self.known().has(turbine)
    }

    /// There may be several: `A01-02` is both `A12` and `A102`.
    pub fn meant_by(&self, name: &str) -> Vec<String> {
        self.known().spellings.all(name).cloned().collect()
    }

    /// `name` is a topic without the prefix. Names ignore punctuation, so `T042/1` is `T421`, and mentions `T042`.
    pub fn others(&self, name: &str, view: Option<&View>) -> Others {
        // The bridge keeps a name that has left the register. Its turbine may have been renamed.
        let rows = |name: &str| match view.is_none_or(|it| it.may_be_a_turbine(name)) {
            true => self.meant_by(name),
            false => Vec::new(),
        };
        let (meant, mut mentioned) = (rows(name), BTreeSet::new());
        if view.is_some_and(|it| it.is_a_row(name)) {
            return Others::Mentioned(mentioned);
        }
        for part in parts(name).into_iter().filter(|it| it != name) {
            let ours = rows(&part);
            // The register may be old, so the node judges a `false` for another platform's turbine.
            if ours.is_empty() && view.is_some_and(|it| it.is_registered(&part)) {
                mentioned.insert(part);
            }
            mentioned.extend(ours);
        }
        mentioned.retain(|it| !meant.contains(it));
        let is_a_turbine = !meant.is_empty() || view.is_some_and(|it| it.may_be_a_turbine(name));
        match is_a_turbine || !mentioned.is_empty() {
            true => Others::Mentioned(mentioned),
            false => Others::All(self.names()),
        }
    }
}

/// The runs of a topic's levels that could be a name.
fn parts(topic: &str) -> BTreeSet<String> {
    let levels = &Vec::from_iter(topic.split('/'));
    (1..=LEVELS_MAX).flat_map(|count| levels.windows(count)).map(|it| it.join("/")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_spelling_is_no_new_turbine_and_a_turbine_that_has_moved_is_forgotten() {
        let mut known = Known::default();
        let added = ["T042", "t-42", "A12", "A102", "A01-02"].map(|it| known.add(it));
        assert_eq!(added, [true, false, true, true, false]);
        assert_eq!(known.spellings.all("A1-2").count(), 3);

        let (ours, others) = (["A12".into()], ["T42".into(), "A102".into()]);
        known.forget_moved(&index_of(&ours), &index_of(&others));
        assert_eq!(Vec::from_iter(&known.names), ["A01-02", "A12"]);
        assert!(!known.has("T42") && !known.add("T042") && known.has("T42"));
    }
}
