//! The first minutes of a refounded fleet, in which survivors *restore* what had been granted.
//!
//! A refounding takes longer than a dispatch or a revocation may wait. So one that a survivor saw
//! granted is held to the time of the checkpoint, and not to the present. Nothing proves that it was
//! granted. A liar can therefore have one granted that was only signed, which is why the time is
//! short, and why nothing that frees a turbine can be restored.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Timestamp;

use crate::{Act, Amendment, Decision, Proposal, canonical};

/// As long as a dispatch may wait.
const GRACE: Duration = Duration::from_secs(600);
/// A longer step of agreed time is a stall, such as that between the survivors' starts.
const STEP_MAX: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Grace {
    /// Whatever was granted and is left out had not expired by then.
    pub since: Timestamp,
    left: Duration,
    /// How many have been restored, by which a survivor can tell that others are still at it.
    pub restored: u64,
    /// What this fleet has changed itself.
    changed: BTreeSet<(Part, String)>,
}

/// What a name stands for in the register. A person's key changes apart from their row.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Part {
    Turbine,
    Crew,
    Person,
    Key,
}

impl Grace {
    /// `former` is that of the fleet which ends, whose survivors may have yet to restore anything.
    pub fn begin(former: Option<Grace>, checkpoint: Timestamp) -> Grace {
        let since = former.map_or(checkpoint, |it| it.since);
        Grace { since, left: GRACE, restored: 0, changed: BTreeSet::new() }
    }

    pub fn covers(&self, proposal: &Proposal) -> bool {
        proposal.can_be_restored()
            && !proposal.has_expired(self.since)
            && !self.would_undo(proposal.decision())
    }

    /// For a decision that was granted, and not restored.
    pub fn note(&mut self, decision: &Decision) {
        let parts = match decision {
            Decision::Enrol { person, .. } | Decision::Revoke { person } => {
                vec![(Part::Key, person)]
            }
            Decision::Register(it) => put(it).chain(removed(it)).collect(),
            Decision::Motion(approved) if let Act::Register(it) = &approved.motion.act => {
                put(it).chain(removed(it)).collect()
            }
            _ => return,
        };
        self.changed.extend(parts.into_iter().map(|(part, name)| (part, canonical(name))));
    }

    /// An amendment would if it removes what has changed, or if nothing of it is left to restore.
    pub fn would_undo(&self, decision: &Decision) -> bool {
        match decision {
            Decision::Enrol { person, .. } => self.has_changed((Part::Key, person)),
            Decision::Register(it) => {
                removed(it).any(|it| self.has_changed(it))
                    || put(it).next().is_some() && self.rest_of(it) == Amendment::default()
            }
            _ => false,
        }
    }

    /// Without the rows that this fleet has changed since, which would have replaced them anyway.
    pub fn rest_of(&self, amendment: &Amendment) -> Amendment {
        let mut rest = amendment.clone();
        rest.turbines.retain(|it| !self.has_changed((Part::Turbine, &it.name)));
        rest.crews.retain(|it| !self.has_changed((Part::Crew, &it.name)));
        rest.people.retain(|it| !self.has_changed((Part::Person, &it.name)));
        rest
    }

    fn has_changed(&self, (part, name): (Part, &String)) -> bool {
        self.changed.contains(&(part, canonical(name)))
    }

    pub fn after(self, step: Duration) -> Option<Grace> {
        Some(Grace { left: self.left.checked_sub(step.min(STEP_MAX))?, ..self })
    }
}

fn put(it: &Amendment) -> impl Iterator<Item = (Part, &String)> {
    let turbines = it.turbines.iter().map(|it| (Part::Turbine, &it.name));
    let crews = it.crews.iter().map(|it| (Part::Crew, &it.name));
    let people = it.people.iter().map(|it| (Part::Person, &it.name));
    let keys = it.people.iter().filter(|it| it.key.is_some()).map(|it| (Part::Key, &it.name));
    turbines.chain(crews).chain(people).chain(keys)
}

fn removed(it: &Amendment) -> impl Iterator<Item = (Part, &String)> {
    let turbines = it.remove_turbines.iter().map(|it| (Part::Turbine, it));
    let crews = it.remove_crews.iter().map(|it| (Part::Crew, it));
    let people = it.remove_people.iter().flat_map(|it| [(Part::Person, it), (Part::Key, it)]);
    turbines.chain(crews).chain(people)
}
