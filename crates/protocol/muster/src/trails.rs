//! What the order says of each person and crew, by position.
//!
//! The ledger forgets a lock that is off and a crew that is cleared, so a node reads its order backwards, in pages.
//! Pages may come in any order or be missing. Nothing is proved about a stretch that is unread.

use std::collections::HashMap;
use std::ops::Range;

use tidewatch_fleet::{Hash, Timestamp};
use tidewatch_ledger::{Act, Decision, Entry, Refusal, Topic, canonical};

use crate::{Mark, Short};

/// So many are read whatever their dates, since the time may have been set forward.
const READ_ENTRIES_MIN: u64 = 20_000;
/// Four for each person that a register can hold. Then all are looked up afresh.
const HASHES_MAX: usize = 65_536;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Step {
    pub position: u64,
    pub turbine: String,
    /// Only a label.
    pub time: Timestamp,
}

/// What one entry did to a person or a crew.
#[derive(Debug, Clone, Copy)]
pub enum Event<'a> {
    /// A hold counts as the lock or the dispatch that it stands for.
    LockOn(&'a str),
    LockOff(&'a str),
    Dispatch(&'a str),
    /// The person's row of the register was written, so their crew may have changed.
    Listed(&'a str),
}

/// One person's last of each.
#[derive(Debug, Clone, Default)]
pub(crate) struct Trail {
    pub lock_on: Option<Step>,
    pub lock_off: Option<Step>,
    listed: Option<Step>,
    /// By lock, when a lock-off that then expired was asked for.
    expired: HashMap<Hash, Timestamp>,
}

#[derive(Debug, Clone, Default)]
pub struct Trails {
    by_person: HashMap<String, Trail>,
    /// By the crew's canonical name.
    dispatches: HashMap<String, Option<Step>>,
    last_dispatch: u64,
    /// Where the order ends.
    end: Mark,
    /// In order. Each is of the positions after its start, up to its end.
    unread: Vec<Range<u64>>,
    /// An entry that is older than any sighting that is still shown.
    aged: u64,
    /// The order's hash at some positions.
    hashes: HashMap<u64, Short>,
}

impl Trails {
    /// The order has grown to here.
    pub fn reach(&mut self, end: Mark) {
        match self.unread.last_mut() {
            _ if end.position < self.end.position => return,
            Some(last) if last.end == self.end.position => last.end = end.position,
            _ if end.position > self.end.position => {
                self.unread.push(self.end.position..end.position);
            }
            _ => {}
        }
        self.end = end;
        self.note_hash(end.position, end.order);
    }

    pub fn note_hash(&mut self, position: u64, order: Short) {
        self.hashes.insert(position, order);
    }

    /// The positions among these marks at which the order's hash is yet to be noted.
    pub fn lacks_hashes(&mut self, marks: Vec<Mark>) -> Vec<u64> {
        if self.hashes.len() > HASHES_MAX {
            self.hashes = HashMap::from([(self.end.position, self.end.order)]);
        }
        let is_lacking = |it: &u64| *it <= self.end.position && !self.hashes.contains_key(it);
        let mut lacking = Vec::from_iter(marks.iter().map(|it| it.position).filter(is_lacking));
        lacking.sort_unstable();
        lacking.dedup();
        lacking
    }

    /// How much of this order a signer provably followed. A mark that is ahead of this node proves nothing yet.
    pub(crate) fn proven(&self, mark: Mark) -> Option<u64> {
        (self.hashes.get(&mark.position) == Some(&mark.order)).then_some(mark.position)
    }

    /// The same on the node's word, which is enough for a place.
    pub(crate) fn claimed(&self, mark: Mark) -> u64 {
        let is_uncontested =
            self.is_of_this_fleet(mark) && !self.hashes.contains_key(&mark.position);
        self.proven(mark).unwrap_or(if is_uncontested { mark.position } else { 0 })
    }

    pub(crate) fn is_of_this_fleet(&self, mark: Mark) -> bool {
        mark.fleet == self.end.fleet
    }

    /// The last `count` positions that a muster needs and that are unread, up to `limit`. `answered` is the
    /// earliest position at which a roll call was answered.
    pub fn next_unread(&self, limit: u64, count: u64, answered: u64) -> Option<Range<u64>> {
        let first = self.aged.min(answered).min(self.end.position.saturating_sub(READ_ENTRIES_MIN));
        let range = self.unread.iter().rfind(|it| it.start < limit)?;
        let end = range.end.min(limit);
        (end > first).then(|| range.start.max(end.saturating_sub(count))..end)
    }

    /// Every entry after this position has been read.
    pub(crate) fn read_after(&self) -> u64 {
        self.unread.last().map_or(0, |it| it.end)
    }

    pub fn strike_off(&mut self, read: Range<u64>) {
        let parts =
            |it: Range<u64>| [it.start..it.end.min(read.start), it.start.max(read.end)..it.end];
        if !read.is_empty() {
            self.unread =
                self.unread.drain(..).flat_map(parts).filter(|it| !it.is_empty()).collect();
        }
    }

    pub fn read_page(&mut self, entries: &[Entry], now: Timestamp) {
        entries.iter().for_each(|it| self.read(it));
        let Some((first, last)) = entries.first().zip(entries.last()) else { return };
        self.strike_off(first.position - 1..last.position);
        if now > last.agreed_time.after(Topic::Sightings.life()) {
            self.aged = self.aged.max(last.position);
        }
    }

    fn read(&mut self, entry: &Entry) {
        let Entry { position, agreed_time: time, scope, .. } = entry;
        let decision = entry.proposal.decision();
        if let Some(refusal) = &entry.refusal {
            if let (Decision::LockOff { lock }, Refusal::Expired) = (decision, refusal) {
                // Any member can have an unsigned one refused.
                for person in scope.people.iter().filter(|it| scope.signed_by.contains(it)) {
                    let asked = self.of(person).expired.entry(*lock).or_default();
                    *asked = entry.proposal.made().max(*asked);
                }
            }
            return;
        }
        let rows = match decision {
            Decision::Register(rows) => &rows.people[..],
            Decision::Motion(it) if let Act::Register(rows) = &it.motion.act => &rows.people,
            _ => &[],
        };
        let events = match decision {
            Decision::LockOn { person, .. } => vec![Event::LockOn(person)],
            Decision::LockOff { .. } => scope.people.iter().map(|it| Event::LockOff(it)).collect(),
            Decision::Override(it) => it.remove.iter().map(|it| Event::LockOff(it)).collect(),
            Decision::EndHold { hold, .. } => {
                Vec::from_iter(hold.person().map(|it| Event::LockOff(it)))
            }
            Decision::Dispatch { crew, .. } | Decision::Relieve { crew, .. } => {
                vec![Event::Dispatch(crew)]
            }
            Decision::Restore(it) => {
                let lock = it.grant.person().map(|it| Event::LockOn(it));
                Vec::from_iter(lock.or(it.grant.crew().map(|it| Event::Dispatch(it))))
            }
            _ => rows.iter().map(|it| Event::Listed(&it.name)).collect(),
        };
        for event in events {
            let turbine = scope.turbine.clone().unwrap_or_default();
            self.note(event, Step { position: *position, turbine, time: *time });
        }
    }

    pub fn note(&mut self, event: Event, step: Step) {
        let last = match event {
            Event::LockOn(person) => &mut self.of(person).lock_on,
            Event::LockOff(person) => &mut self.of(person).lock_off,
            Event::Listed(person) => &mut self.of(person).listed,
            Event::Dispatch(crew) => {
                self.last_dispatch = self.last_dispatch.max(step.position);
                self.dispatches.entry(canonical(crew)).or_default()
            }
        };
        if last.as_ref().is_none_or(|it| it.position < step.position) {
            *last = Some(step);
        }
    }

    fn of(&mut self, person: &str) -> &mut Trail {
        self.by_person.entry(canonical(person)).or_default()
    }

    pub(crate) fn trail(&self, person: &str) -> Option<&Trail> {
        self.by_person.get(&canonical(person))
    }

    pub(crate) fn dispatch(&self, crew: &str) -> Option<&Step> {
        self.dispatches.get(&canonical(crew))?.as_ref()
    }

    /// When a lock-off of this lock was last asked for, if the fleet refused that as expired.
    pub fn expired(&self, person: &str, lock: Hash) -> Option<Timestamp> {
        self.trail(person)?.expired.get(&lock).copied()
    }

    /// The last position at which the person may have been put on a turbine.
    pub(crate) fn last_exposed(&self, person: &str, crew: Option<&str>) -> u64 {
        let trail = self.trail(person);
        let locked = trail.and_then(|it| it.lock_on.as_ref());
        let steps = locked.into_iter().chain(crew.and_then(|it| self.dispatch(it)));
        // Until their row was last written they may have been of any crew.
        let listed = trail.and_then(|it| it.listed.as_ref()).map_or(0, |it| it.position);
        let unknown = self.read_after().max(listed.min(self.last_dispatch));
        steps.map(|it| it.position).fold(unknown, u64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_order_is_read_back_past_twenty_thousand_entries_until_an_entry_is_a_month_old() {
        let first_read = |aged, answered| {
            let mut trails = Trails { aged, ..Trails::default() };
            trails.reach(Mark { position: 100_000, ..Mark::default() });
            while let Some(page) = trails.next_unread(u64::MAX, 200, answered) {
                trails.strike_off(page);
            }
            trails.read_after()
        };
        assert_eq!(first_read(0, u64::MAX), 0);
        assert_eq!(first_read(30_000, u64::MAX), 30_000);
        assert_eq!(first_read(100_000, u64::MAX), 80_000);
        assert_eq!(first_read(100_000, 1000), 1000);
    }
}
