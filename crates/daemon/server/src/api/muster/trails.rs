//! What the order says of locks that have come off, or have failed to.
//!
//! The ledger forgets a lock once it is off. So the end of the order is read from the archive, when a muster is first
//! asked for, and after that only what is new. A node that nobody asks does none of this.

use std::collections::HashMap;
use std::ops::Range;

use tidewatch_fleet::{Hash, Timestamp};
use tidewatch_ledger::{Decision, Entry, Refusal};

use crate::api::{Api, PAGE_RECORDS_MAX, Problem};

/// About two days of a fleet with 3,000 people at work.
const LOOK_BACK_ENTRIES: u64 = 20_000;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Step {
    pub position: u64,
    pub turbine: String,
    pub time: Timestamp,
}

/// One person's last of each.
#[derive(Debug, Clone, Default)]
pub struct Trail {
    pub lock_on: Option<Step>,
    pub lock_off: Option<Step>,
    /// By lock, when a lock-off that then expired was asked for.
    pub expired: HashMap<Hash, Timestamp>,
}

#[derive(Default)]
pub struct Trails {
    pub by_person: HashMap<String, Trail>,
    read_to: u64,
    /// Each is of the positions after its start, up to its end. They are what the archive has yet to fetch.
    unread: Vec<Range<u64>>,
}

impl Trails {
    pub fn is_whole(&self) -> bool {
        self.unread.is_empty()
    }

    pub async fn read_up_to(&mut self, api: &Api, position: u64) -> Result<(), Problem> {
        let first = position.saturating_sub(LOOK_BACK_ENTRIES);
        for after in (self.read_to.max(first)..position).step_by(PAGE_RECORDS_MAX) {
            self.unread.push(after..position.min(after + PAGE_RECORDS_MAX as u64));
        }
        self.read_to = self.read_to.max(position);
        self.unread.retain(|it| it.end > first);
        // The caller may go away at any wait, so a range is struck off only once it is read.
        for index in (0..self.unread.len()).rev() {
            let Range { start, end } = self.unread[index].clone();
            let page = api.node.archive(move |it| it.page(start, (end - start) as usize)).await?;
            let entries = page.unwrap_or_default();
            entries.iter().for_each(|it| self.note(it));
            self.unread[index].start += entries.len() as u64;
            if self.unread[index].is_empty() {
                self.unread.swap_remove(index);
            }
        }
        Ok(())
    }

    /// Entries may come in any order.
    pub fn note(&mut self, entry: &Entry) {
        let Some(turbine) = &entry.scope.turbine else { return };
        let note_in = |last: &mut Option<Step>| {
            if last.as_ref().is_none_or(|it| it.position < entry.position) {
                let (position, time) = (entry.position, entry.agreed_time);
                *last = Some(Step { position, turbine: turbine.clone(), time });
            }
        };
        let (decision, refusal) = (entry.proposal.decision(), entry.refusal.as_ref());
        let people = match decision {
            Decision::LockOn { .. } | Decision::LockOff { .. } => &entry.scope.people,
            Decision::Override(order) => &order.remove,
            _ => return,
        };
        for person in people {
            match (decision, refusal) {
                (Decision::LockOn { .. }, None) => note_in(&mut self.of(person).lock_on),
                (_, None) => note_in(&mut self.of(person).lock_off),
                // Any member can have an unsigned one refused.
                (Decision::LockOff { lock }, Some(Refusal::Expired))
                    if entry.scope.signed_by.contains(person) =>
                {
                    let asked = self.of(person).expired.entry(*lock).or_default();
                    *asked = entry.proposal.made().max(*asked);
                }
                _ => {}
            }
        }
    }

    fn of(&mut self, person: &str) -> &mut Trail {
        self.by_person.entry(person.into()).or_default()
    }
}
