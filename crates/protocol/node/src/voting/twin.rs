//! Whether the machine that this disk was copied from is still running.
//!
//! A clearance covers only what the key signed before this start. If a copy and its original both went
//! on signing, their member would be expelled. Peers keep one link for each member, so the two keep
//! taking each other's, and the copy abstains while that goes on. No order's safety rests on this.
//!
//! An original may reach only a few peers, and liars can hang up too. But they can't sign for this key. So a
//! few lost links count only while the key goes on signing events elsewhere.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet};

/// An original takes its links back within this of each other.
const TOGETHER: Duration = Duration::from_secs(5);
/// It begins to within this of losing them. On fast links a copy is cleared far sooner.
const REDIAL: Duration = Duration::from_secs(2);
/// It would have done so again by then.
const QUIET: Duration = Duration::from_secs(15);
/// One peer that hangs up shows nothing, even if it was the only one.
const LOST_MIN: usize = 2;
/// An original that has to win each link back has signed again by then.
const SIGNS_WITHIN: Duration = Duration::from_secs(120);

pub(crate) struct TwinWatch {
    /// Unknown until the node first signs.
    ends_at: Option<Duration>,
    lost_at: BTreeMap<MemberId, Duration>,
    likely_until: Duration,
    /// When the last event came that this key had signed, and not on this disk.
    signed_elsewhere_at: Option<Duration>,
    /// Its links have been taken, or such an event was signed after this start.
    has_shown: bool,
}

impl TwinWatch {
    /// A node on its own true disk is the original, and never gives way.
    pub fn new(is_suspect: bool) -> TwinWatch {
        let ends_at = (!is_suspect).then_some(Duration::ZERO);
        TwinWatch {
            ends_at,
            lost_at: BTreeMap::new(),
            likely_until: Duration::ZERO,
            signed_elsewhere_at: None,
            has_shown: false,
        }
    }

    pub fn is_likely(&self, now: Duration) -> bool {
        now < self.likely_until
    }

    pub fn note_linked(&mut self, now: Duration) {
        if self.ends_at.is_none() && self.likely_until.is_zero() {
            self.likely_until = now + REDIAL;
        }
    }

    pub fn note_signed(&mut self, now: Duration) {
        self.ends_at.get_or_insert(now + QUIET);
    }

    /// One that comes to a node which `was_cleared` was signed after its start.
    pub fn note_signed_elsewhere(&mut self, now: Duration, was_cleared: bool) {
        let is_original = self.ends_at == Some(Duration::ZERO);
        if !is_original {
            self.signed_elsewhere_at = Some(now);
            if was_cleared || self.has_shown {
                self.give_way(now);
            }
        }
    }

    fn give_way(&mut self, now: Duration) {
        (self.has_shown, self.ends_at, self.likely_until) = (true, None, now + QUIET);
    }

    /// `linked` still has `peer`, unless it was this node that hung up. By itself it takes over two thirds of
    /// the links, so that liars can't keep a node from voting unless they all but surround it.
    pub fn note_lost(&mut self, now: Duration, peer: MemberId, linked: &MemberSet) {
        let is_watching = self.is_likely(now) || self.ends_at.is_none_or(|at| now < at);
        if is_watching && linked.contains(peer) {
            self.lost_at.insert(peer, now);
            self.lost_at.retain(|_, at| now < *at + TOGETHER);
            let kept = linked.iter().filter(|it| !self.lost_at.contains_key(it)).count();
            let lost_min = match self.signed_elsewhere_at.filter(|&at| now < at + SIGNS_WITHIN) {
                Some(_) if self.has_shown => 1,
                Some(_) => LOST_MIN.max(kept / 2),
                None => LOST_MIN.max(2 * kept + 1),
            };
            if self.lost_at.len() >= lost_min {
                self.give_way(now);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether it abstains once so many of its six links have gone in that second.
    fn loses(watch: &mut TwinWatch, second: u64, links: u16) -> bool {
        let (now, linked) = (Duration::from_secs(second), (0..6).map(MemberId).collect());
        (0..links).for_each(|peer| watch.note_lost(now, MemberId(peer), &linked));
        watch.is_likely(now)
    }

    #[test]
    fn a_copy_abstains_until_an_original_could_have_taken_its_first_links_back() {
        let (mut copy, mut original) = (TwinWatch::new(true), TwinWatch::new(false));
        for now in [TOGETHER, TOGETHER + REDIAL] {
            [&mut copy, &mut original].into_iter().for_each(|it| it.note_linked(now));
            assert_eq!([copy.is_likely(now), original.is_likely(now)], [now == TOGETHER, false]);
        }
    }

    #[test]
    fn a_copy_abstains_for_as_long_as_its_links_are_taken_and_its_original_does_not() {
        let (mut copy, mut original) = (TwinWatch::new(true), TwinWatch::new(false));
        copy.note_signed(Duration::ZERO);
        assert!((1..100).all(|second| loses(&mut copy, second, 5)));
        assert!(!loses(&mut copy, 120, 0));
        assert!(!(1..100).any(|second| loses(&mut original, second, 6)));
    }

    #[test]
    fn a_few_links_will_do_while_the_key_signs_elsewhere_and_no_longer() {
        let mut copy = TwinWatch::new(true);
        copy.note_signed_elsewhere(Duration::ZERO, false);
        assert!(!loses(&mut copy, 1, 1) && loses(&mut copy, 2, 3));
        assert!((1..12).all(|turn| loses(&mut copy, 10 * turn, 1)));
        assert!(!loses(&mut copy, 140, 3));
    }

    #[test]
    fn an_event_from_after_its_start_makes_a_copy_abstain_however_late() {
        let (mut copy, mut original) = (TwinWatch::new(true), TwinWatch::new(false));
        for watch in [&mut copy, &mut original] {
            watch.note_signed(Duration::ZERO);
            watch.note_signed_elsewhere(Duration::from_secs(900), true);
        }
        assert!(loses(&mut copy, 910, 0) && !loses(&mut original, 910, 6));
    }

    #[test]
    fn neither_some_peers_that_keep_hanging_up_nor_a_later_cut_makes_it_abstain() {
        let mut copy = TwinWatch::new(true);
        assert!(!(0..100).any(|second| loses(&mut copy, second, 4)));
        copy.note_signed(Duration::from_secs(100));
        assert!(!loses(&mut copy, 120, 6));
    }
}
