//! How old a heartbeat is, by the head that it cites and with no wall clock.
//!
//! A head's hash is a *beacon*: nobody has it before the head is made, and every node has it soon
//! after. When this node has proved its order no older than some uptime, every head that it decides
//! from then on was decided nowhere before that uptime. So a heartbeat that cites one was made
//! later, whoever carried it and however long they kept it.
//!
//! That bound is sure, but loose by the time that a proof takes. So a heartbeat is also taken to be
//! as old as the time since this node went past its head. Only liars who hold back the rounds can
//! stretch that.

use std::collections::VecDeque;
use std::time::Duration;

use super::message::Tag;

/// A minute of the quickest rounds, after which no heartbeat counts.
const KEPT_MAX: usize = 256;

#[derive(Default)]
pub(super) struct Beacons {
    /// Oldest first.
    recent: VecDeque<Beacon>,
    forgotten: u64,
}

struct Beacon {
    tag: Tag,
    seen_at: Duration,
    made_after: Option<Duration>,
}

/// Where a heartbeat lies among this node's heads.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Date {
    /// Counted from this start.
    pub head: u64,
    /// None if this node had proved nothing by then.
    pub made_after: Option<Duration>,
}

impl Beacons {
    /// Takes each head as it is decided, with the uptime that the order is then proved no older than.
    pub fn see(&mut self, now: Duration, tag: Tag, proven: Option<Duration>) {
        self.recent.push_back(Beacon { tag, seen_at: now, made_after: proven });
        if self.recent.len() > KEPT_MAX {
            self.recent.pop_front();
            self.forgotten += 1;
        }
    }

    pub fn latest(&self) -> Option<Tag> {
        self.recent.back().map(|it| it.tag)
    }

    /// By the latest of these that is known here.
    pub fn date(&self, cited: &[Tag]) -> Option<Date> {
        let at = self.recent.iter().rposition(|it| cited.contains(&it.tag))?;
        Some(Date { head: self.forgotten + at as u64, made_after: self.recent[at].made_after })
    }

    /// How long this node has been past that head.
    pub fn passed_for(&self, now: Duration, date: Date) -> Duration {
        let Some(at) = date.head.checked_sub(self.forgotten) else { return Duration::MAX };
        self.recent.get(at as usize + 1).map_or(Duration::ZERO, |it| now.saturating_sub(it.seen_at))
    }
}

#[cfg(test)]
mod tests {
    use super::super::rig::{at, head};
    use super::*;

    #[test]
    fn a_heartbeat_is_dated_by_the_proof_that_stood_when_its_latest_known_head_was_decided() {
        let mut beacons = Beacons::default();
        beacons.see(at(10), head(1), None);
        beacons.see(at(13), head(2), Some(at(4)));
        beacons.see(at(16), head(3), Some(at(7)));
        let date = beacons.date(&[head(1), head(2), head(99)]).unwrap();
        assert_eq!((date.made_after, beacons.passed_for(at(20), date)), (Some(at(4)), at(4)));
        assert_eq!(beacons.date(&[head(1)]).unwrap().made_after, None);
        assert_eq!(beacons.date(&[head(99)]), None);
    }

    #[test]
    fn a_head_that_is_forgotten_is_long_past() {
        let mut beacons = Beacons::default();
        beacons.see(at(0), head(0), Some(at(0)));
        let date = beacons.date(&[head(0)]).unwrap();
        assert_eq!(beacons.passed_for(at(500), date), Duration::ZERO);
        (1..=KEPT_MAX as u64).for_each(|it| beacons.see(at(1), head(it), Some(at(0))));
        assert_eq!(beacons.passed_for(at(1), date), Duration::MAX);
    }
}
