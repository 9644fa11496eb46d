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
/// One for each page that is looked back over, and as many to spare.
const BOUNDS_MAX: usize = 2 * LOOK_BACK_ENTRIES as usize / PAGE_RECORDS_MAX;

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
    /// The position and time of each entry that may follow a fall of the agreed time, while earlier ones are unread.
    pub(super) bounds: Vec<(u64, Timestamp)>,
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
            self.note_page(&entries);
            self.unread[index].start += entries.len() as u64;
            if self.unread[index].is_empty() {
                self.unread.swap_remove(index);
            }
        }
        self.keep_to_bounds();
        Ok(())
    }

    /// Pages may come in any order.
    fn note_page(&mut self, entries: &[Entry]) {
        entries.iter().for_each(|it| self.note(it));
        let falls = entries.windows(2).filter(|it| it[1].agreed_time < it[0].agreed_time);
        let bounds = entries.first().into_iter().chain(falls.map(|it| &it[1]));
        self.bounds.extend(bounds.map(|it| (it.position, it.agreed_time)));
    }

    /// The stewards can set the agreed time back. No step is later than an entry that follows it.
    pub(super) fn keep_to_bounds(&mut self) {
        let trails = self.by_person.values_mut().filter(|_| !self.bounds.is_empty());
        for step in trails.flat_map(|it| it.lock_on.iter_mut().chain(&mut it.lock_off)) {
            let later = self.bounds.iter().filter(|it| it.0 > step.position);
            step.time = later.map(|it| it.1).fold(step.time, Timestamp::min);
        }
        let first_unread = self.unread.iter().map(|it| it.start).min();
        self.bounds.retain(|it| first_unread.is_some_and(|start| it.0 > start));
        self.bounds.truncate(BOUNDS_MAX);
    }

    fn note(&mut self, entry: &Entry) {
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
