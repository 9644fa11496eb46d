//! Since when each member has not been heard.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet};

/// A vessel that misses a round, or a heartbeat, is not yet dark.
pub const DARK_AFTER: Duration = Duration::from_secs(10);
/// A longer gap between two looks is a pause. What waited in the socket would pass for news for as long.
const PAUSE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Contacts {
    /// The first look and the latest that counted.
    looks: Option<(Duration, Duration)>,
    tried_at: Option<Duration>,
    deaf_until: Duration,
    heard: MemberSet,
    /// When each of the others was last heard, if it has been since this start.
    lost_at: BTreeMap<MemberId, Duration>,
}

impl Contacts {
    pub fn note(&mut self, now: Duration, heard: MemberSet) {
        if self.tried_at.replace(now).is_some_and(|at| now > at + PAUSE) {
            self.deaf_until = now + PAUSE * 2;
        }
        if now >= self.deaf_until {
            let (first, latest) = self.looks.unwrap_or((now, now));
            self.lost_at.extend(self.heard.difference(&heard).iter().map(|id| (id, latest)));
            (self.looks, self.heard) = (Some((first, now)), heard);
        }
    }

    pub fn last_heard(&self, member: MemberId) -> Option<Duration> {
        match self.heard.contains(member) {
            true => self.looks.map(|(_, latest)| latest),
            false => self.lost_at.get(&member).copied(),
        }
    }

    pub fn is_dark(&self, member: MemberId) -> bool {
        self.looks.is_some_and(|(first, latest)| {
            latest >= self.last_heard(member).unwrap_or(first) + DARK_AFTER
        })
    }

    /// Whether it is too soon after a start or a pause to tell.
    pub fn is_unsure_of(&self, now: Duration, member: MemberId) -> bool {
        self.looks.is_none_or(|(first, latest)| {
            now > latest + PAUSE || latest < first + DARK_AFTER && self.last_heard(member).is_none()
        })
    }

    pub fn heard_within(&self, now: Duration, span: Duration) -> MemberSet {
        let lost = self.lost_at.iter().filter(|(_, at)| now < **at + span).map(|(&id, _)| id);
        let lost = MemberSet::from_iter(lost).difference(&self.heard);
        let is_current = self.looks.is_some_and(|(_, latest)| now < latest + span);
        if is_current { lost.union(&self.heard) } else { lost }
    }
}

#[cfg(test)]
mod tests {
    use super::super::rig::at;
    use super::*;

    const VESSEL: MemberId = MemberId(1);

    fn look(contacts: &mut Contacts, seconds: std::ops::RangeInclusive<u64>, is_heard: bool) {
        seconds
            .for_each(|it| contacts.note(at(it), is_heard.then_some(VESSEL).into_iter().collect()));
    }

    #[test]
    fn a_vessel_is_dark_ten_seconds_after_it_was_last_heard_or_after_a_start() {
        let mut contacts = Contacts::default();
        look(&mut contacts, 0..=9, false);
        assert!(!contacts.is_dark(VESSEL) && contacts.is_unsure_of(at(9), VESSEL));
        look(&mut contacts, 10..=10, false);
        assert!(contacts.is_dark(VESSEL) && !contacts.is_unsure_of(at(10), VESSEL));
        look(&mut contacts, 11..=20, true);
        look(&mut contacts, 21..=29, false);
        assert!(!contacts.is_dark(VESSEL));
        look(&mut contacts, 30..=30, false);
        assert!(contacts.is_dark(VESSEL));
    }

    #[test]
    fn what_waited_through_a_pause_is_no_news() {
        let mut contacts = Contacts::default();
        look(&mut contacts, 0..=20, true);
        look(&mut contacts, 100..=105, true);
        assert!(contacts.is_unsure_of(at(105), VESSEL));
        assert!(contacts.heard_within(at(105), at(30)).is_empty());
        look(&mut contacts, 106..=106, false);
        assert!(contacts.is_dark(VESSEL));
    }
}
