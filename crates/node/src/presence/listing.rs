//! What this node's signs say of its list of sessions.
//!
//! The list travels with observed state, which can be held up while the node is still seen in the rounds.
//! A reader would then go on believing an old one. So a sign says when the list was written, and a
//! reader believes none that is older. Signs cost every node, so they are given for this only until
//! each member has been there to hear of the last change, and rarely after that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewatch_fleet::{MemberSet, Timestamp};
use tidewatch_observed::sessions::List;

use super::signs::SOURCE_SPAN;

/// A flush, and the chore that asks for it.
const LISTING_WAIT: Duration = Duration::from_secs(3);
/// A list's head start. A sign that overtook it would turn every value of the node stale for a moment.
const SPREAD_WAIT: Duration = Duration::from_secs(10);
/// For a reader that missed the signs, or has restarted. Among 480 this takes about 1 kbit/s of each node.
pub(super) const RETOLD_EVERY: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Listing {
    /// The saved list, once it is known.
    pub saved: Option<List>,
    /// When the sessions that have gone on lately last did.
    current_at: BTreeMap<u32, Duration>,
    /// The date that signs give, and the next with the time from which they will.
    pub written: Option<Timestamp>,
    next: Option<(Option<Timestamp>, Duration)>,
    /// Those who have been there since, and until when signs are given for the last of them.
    told: MemberSet,
    telling_until: Duration,
}

impl Listing {
    /// The `audience` are those who would get a sign now.
    pub fn look(&mut self, now: Duration, current: BTreeSet<u32>, audience: &MemberSet) {
        self.current_at.retain(|_, at| now < *at + LISTING_WAIT);
        self.current_at.extend(current.into_iter().map(|it| (it, now)));
        if let Some((written, _)) = self.next.take_if(|(_, from)| now >= *from) {
            (self.written, self.told) = (written, MemberSet::new());
        }
        let written = self.saved.as_ref().and_then(|it| it.written);
        if written != self.written {
            self.next.get_or_insert((written, now + SPREAD_WAIT));
        }
        if self.written.is_some() && !audience.is_subset(&self.told) {
            (self.told, self.telling_until) = (self.told.union(audience), now + SOURCE_SPAN);
        }
    }

    pub fn is_telling(&self, now: Duration) -> bool {
        now < self.telling_until
    }

    /// It has a session that has ended, and no new list has been saved.
    pub fn is_outdated(&self, now: Duration) -> bool {
        let is_over = |it| self.current_at.get(it).is_none_or(|&at| now >= at + LISTING_WAIT);
        self.saved.iter().flat_map(|it| &it.sessions).any(is_over)
    }
}
