//! What rules 9 keep, beside the lockouts, to protect the people on them.
//!
//! A fleet opens the safeguards with its first head under rules 9. The head that brings those rules
//! in can't do it, since older programs judge that head too. Opening them ends no report, proving
//! or permit.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, Timestamp};

use super::plants::Plants;
use super::{Case, SHIFT, Work};
use crate::incidents::Incidents;
use crate::ledger::time::Fall;
use crate::{Decision, Lockout, dispatch_made_with, is_same_name};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Safeguards {
    pub plants: Plants,
    /// For each lock whose crew was relieved, when that crew was due.
    pub(super) relieved_deadlines: BTreeMap<Hash, Timestamp>,
    /// For each dispatch and lock that was signed aboard a vessel, that vessel.
    pub(super) signed_aboard: BTreeMap<Hash, MemberId>,
    /// The groups that a change in several parts has yet to finish.
    pub unfinished_groups: BTreeSet<String>,
    pub incidents: Incidents,
}

impl Safeguards {
    /// For a setting of the time.
    pub(super) fn redate(&mut self, fall: Fall) {
        self.relieved_deadlines.values_mut().for_each(|it| fall.move_deadline(it));
    }

    /// Drops what was kept for the grants that a change of one lockout has ended.
    pub(super) fn forget_ended(&mut self, before: &Lockout, after: Option<&Lockout>) {
        let stands = |id: &Hash| after.is_some_and(|it| it.grants().any(|grant| grant == *id));
        for grant in before.grants().filter(|it| !stands(it)) {
            self.relieved_deadlines.remove(&grant);
            self.signed_aboard.remove(&grant);
            self.plants.forget_lockout(grant);
        }
    }
}

impl Work {
    /// Comes before each head of rules 9.
    pub fn open_safeguards(&mut self) {
        if self.safeguards.is_none() {
            let plants = Plants::beside(&self.lockouts);
            self.safeguards = Some(Safeguards { plants, ..Safeguards::default() });
        }
    }

    pub fn unfinished_groups(&self) -> impl Iterator<Item = &String> {
        self.safeguards.iter().flat_map(|it| &it.unfinished_groups)
    }

    /// For a request that is granted, just before its change is made.
    pub fn note_safeguards(&mut self, case: &Case) {
        let Some(mut safeguards) = self.safeguards.take() else { return };
        for (turbine, has_a_plant) in self.plants_shown_by(case) {
            safeguards.plants.set(&turbine, has_a_plant);
        }
        self.note_deadlines(&mut safeguards.relieved_deadlines, case);
        let decision = &case.request.decision;
        for (group, is_whole) in decision.amendment().into_iter().flat_map(|it| &it.whole_groups) {
            safeguards.unfinished_groups.retain(|it| !is_same_name(it, group));
            safeguards.unfinished_groups.extend((!is_whole).then(|| group.clone()));
        }
        let is_at_a_vessel = case.roster.get(case.author).is_some_and(|it| it.address.is_none());
        let shows_who_is_aboard = match decision {
            // The crew that leaves may sign it, on its own vessel.
            Decision::Relieve { .. } => false,
            Decision::LockOn { .. } => true,
            _ => decision.crew().is_some(),
        };
        if is_at_a_vessel && shows_who_is_aboard {
            let with_lockout = case.request.with_lockout(case.edition);
            let grant = with_lockout.map_or(case.id, |_| dispatch_made_with(case.id));
            safeguards.signed_aboard.insert(grant, case.author);
        }
        self.safeguards = Some(safeguards);
    }

    /// A relief replaces the dispatch, and with it the deadline of people who may be missing. So each of
    /// their locks keeps that deadline, until the lock is off or the work is extended.
    fn note_deadlines(&self, deadlines: &mut BTreeMap<Hash, Timestamp>, case: &Case) {
        let decision = &case.request.decision;
        let cited = decision.cites().and_then(|it| self.lockouts.live_dispatch(it).ok());
        let Some((lockout, dispatch)) = cited else { return };
        let parts = self.other_parts(lockout).chain([lockout]);
        for (part, lock) in parts.flat_map(|part| part.locks.iter().map(move |it| (part, it))) {
            match decision {
                Decision::Relieve { crew, .. } if self.is_of_crew(&lock.person, crew) => {
                    deadlines.remove(&lock.id);
                }
                Decision::Relieve { .. } if self.was_sent_to(lockout, (part, lock)) => {
                    deadlines.entry(lock.id).or_insert(dispatch.due);
                }
                Decision::Extend { .. } if part.id == lockout.id || part.dispatch.is_none() => {
                    let due = case.time.after(case.request.due_in.unwrap_or(SHIFT));
                    deadlines.entry(lock.id).and_modify(|it| *it = due);
                }
                _ => {}
            }
        }
    }
}
