//! Neighbours that have pushed an aggregate which does not hold. Only checked aggregates are
//! pushed, so the fault is always theirs, and finding one among the true costs several checks.
//!
//! A false relay's own events are still taken. Its other relays may not have caught it, so to refuse
//! them would have it cited by some members and not by others, and make every round rough.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet};

/// Not for ever: it may have had a damaged disk.
const DISTRUSTED_FOR: Duration = Duration::from_secs(3600);
/// Its own events go unheard only briefly, since its vote may be needed. It is this long for each forger
/// that is known, so that many cost no more checks than one.
const IGNORED_FOR_EACH: Duration = Duration::from_secs(2);
const IGNORED_FOR_MAX: Duration = Duration::from_secs(60);

/// A forger that may be the only way to the fleet is tried again this long after it was caught.
const PAROLE_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Forgers(BTreeMap<MemberId, Forger>);

#[derive(Default)]
struct Forger {
    caught_at: Duration,
    ignored_until: Duration,
}

impl Forgers {
    /// `was_own` if the false aggregate listed only its sender.
    pub fn catch(&mut self, now: Duration, peer: MemberId, was_own: bool) {
        let others = self.0.keys().filter(|&&it| it != peer).count() as u32;
        let forger = self.0.entry(peer).or_default();
        forger.caught_at = now;
        if was_own {
            forger.ignored_until = now + IGNORED_FOR_MAX.min(IGNORED_FOR_EACH * (others + 1));
        }
    }

    /// A lone forger costs few checks, so it is heard at once while `is_needed` says that rounds rest on it.
    pub fn spare_if(&mut self, is_needed: impl FnOnce(MemberId) -> bool) {
        if self.0.len() == 1
            && let Some(mut lone) = self.0.first_entry().filter(|it| is_needed(*it.key()))
        {
            lone.get_mut().ignored_until = Duration::ZERO;
        }
    }

    pub fn forgive(&mut self, now: Duration, last_resorts: &MemberSet) {
        self.0.retain(|&peer, forger| {
            now < forger.caught_at
                + if last_resorts.contains(peer) { PAROLE_AFTER } else { DISTRUSTED_FOR }
        });
    }

    /// For a member that has a new key.
    pub fn pardon(&mut self, member: MemberId) {
        self.0.remove(&member);
    }

    pub fn members(&self) -> MemberSet {
        self.0.keys().copied().collect()
    }

    pub fn refuses(&self, now: Duration, peer: MemberId, is_own: bool) -> bool {
        self.0.get(&peer).is_some_and(|forger| !is_own || now < forger.ignored_until)
    }
}
