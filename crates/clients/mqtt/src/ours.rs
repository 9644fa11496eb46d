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
use tidewatch_ledger::{has_same_readings, is_same_name};

/// How many of a topic's levels one turbine's name may take.
const LEVELS_MAX: usize = 8;

/// The platform's turbines, and any other that `--turbine` names.
pub struct Ours<'a> {
    platform: &'a str,
    named: &'a [String],
    /// They come from the node's register, which may be old.
    names: Mutex<Vec<String>>,
    /// Every name that has been among them since the start.
    ever: Mutex<BTreeSet<String>>,
}

/// The turbines for which a `false` at some topic counts, besides those that the whole topic names.
pub enum Others {
    /// Some of its levels name these, as in `T044/state`. There may be none.
    Mentioned(BTreeSet<String>),
    /// It names no row of the register, so it could be a slip for any of the bridge's turbines.
    All(Vec<String>),
}

impl Others {
    pub fn names(&self) -> Vec<&String> {
        match self {
            Others::Mentioned(names) => names.iter().collect(),
            Others::All(names) => names.iter().collect(),
        }
    }
}

impl<'a> Ours<'a> {
    pub fn new(platform: &'a str, named: &'a [String]) -> Ours<'a> {
        Ours { platform, named, names: Mutex::default(), ever: Mutex::default() }
    }

    fn known(&self) -> MutexGuard<'_, Vec<String>> {
        self.names.lock().expect("no holder panics")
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
                let fits = |name: &str, row: &Turbine| is_same_name(&row.name, name);
                let has_moved = |name: &String| {
                    !ours.iter().any(|row| fits(name, row))
                        && others.iter().any(|row| row.platform.is_some() && fits(name, row))
                };
                let moved = Vec::from_iter(self.names().into_iter().filter(has_moved));
                self.known().retain(|name| !moved.contains(name));
                ours.into_iter().map(|it| it.name).collect()
            }
        };
        found.retain(|turbine| {
            if self.has(turbine) {
                return false;
            }
            let is_new = self.meant_by(turbine).is_empty();
            self.known().push(turbine.clone());
            self.ever.lock().expect("no holder panics").insert(turbine.clone()) && is_new
        });
        Ok(found)
    }

    pub fn is_named(&self, turbine: &str) -> bool {
        self.named.iter().any(|it| is_same_name(it, turbine))
    }

    pub fn names(&self) -> Vec<String> {
        self.known().clone()
    }

    pub fn has(&self, turbine: &str) -> bool {
        let names = self.known();
        names.iter().any(|it| it == turbine)
            || names.iter().any(|it| has_same_readings(it, turbine))
    }

    /// There may be several: `A01-02` is both `A12` and `A102`.
    pub fn meant_by(&self, name: &str) -> Vec<String> {
        self.known().iter().filter(|it| is_same_name(it, name)).cloned().collect()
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
