//! What this node's heartbeats say of its list of sessions.
//!
//! The list travels with observed state, which can be held up while the node is still seen in the rounds.
//! A reader would then go on believing an old one. So a heartbeat says when the list was written, and a
//! reader believes none that is older. Heartbeats cost every node, so they are given for this only until
//! each member has been there to hear of the last change, and rarely after that.
//!
//! A reader believes no list without a heartbeat. One that has started, or has not heard the author
//! for a while, asks its neighbours for the last.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet, Timestamp};
use tidewatch_observed::sessions::List;

use super::heartbeats::SOURCE_SPAN;
use super::message::{Body, Gist, Heartbeat};

/// A flush, and the chore that asks for it.
const LISTING_WAIT: Duration = Duration::from_secs(3);
/// A list's head start. A heartbeat that overtook it would turn every value of the node stale for a
/// moment.
const SPREAD_WAIT: Duration = Duration::from_secs(10);
/// A list that is written while the last still has its head start waits twice. No head start keeps a session good for
/// longer than this after its end, as one would if the session had ended in a restart or a pause.
const GOOD_AFTER_END_MAX: Duration = LISTING_WAIT.saturating_add(SPREAD_WAIT.saturating_mul(2));
/// For a reader that missed the heartbeats. Among 480 this takes about 1 kbit/s of each node.
pub(super) const RETOLD_EVERY: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Listing {
    /// The saved list, once it is known.
    pub saved: Option<List>,
    /// When the sessions that have gone on lately last did.
    current_at: BTreeMap<u32, Duration>,
    /// The list whose date heartbeats give, and the next with the time from which they will.
    pub signed: List,
    next: Option<(List, Duration)>,
    /// Those who have been there since, and until when heartbeats are given for the last of them.
    told: MemberSet,
    telling_until: Duration,
}

impl Listing {
    /// The `audience` are those who would get a heartbeat now.
    pub fn look(&mut self, now: Duration, current: BTreeSet<u32>, audience: &MemberSet) {
        self.current_at.retain(|_, at| now < *at + GOOD_AFTER_END_MAX);
        self.current_at.extend(current.into_iter().map(|it| (it, now)));
        if let Some((list, _)) = self.next.take_if(|(_, from)| now >= *from) {
            (self.signed, self.told) = (list, MemberSet::new());
        }
        if let Some(saved) = self.saved.as_ref().filter(|it| it.written != self.signed.written) {
            let has_gone_on_lately = |it| self.current_at.contains_key(it);
            if self.signed.written.is_some() && self.signed.sessions.iter().all(has_gone_on_lately)
            {
                self.next.get_or_insert_with(|| (saved.clone(), now + SPREAD_WAIT));
            } else {
                (self.signed, self.next, self.told) = (saved.clone(), None, MemberSet::new());
            }
        }
        if self.signed.written.is_some() && !audience.is_subset(&self.told) {
            (self.told, self.telling_until) = (self.told.union(audience), now + SOURCE_SPAN);
        }
    }

    /// Or it is about to write its first.
    pub fn has_a_list(&self) -> bool {
        self.signed.written.is_some() || !self.current_at.is_empty()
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

/// The last heartbeat of each member that is heard, however old, for what it says of that member's
/// list.
#[derive(Default)]
pub(super) struct LastHeartbeats {
    by_author: BTreeMap<MemberId, Last>,
    /// The members that are known to have a list.
    pub listers: MemberSet,
}

struct Last {
    heartbeat: Heartbeat,
    gist: Gist,
    /// The latest of this node's heads that its author has cited.
    head: Option<u64>,
    came_at: Duration,
}

impl LastHeartbeats {
    /// `head` is the latest that it cites, if any is known here. Says whether it is now the last.
    pub fn take(&mut self, came_at: Duration, heartbeat: &Heartbeat, head: Option<u64>) -> bool {
        let rank = |it: &Heartbeat| (it.body.list_written, it.body.serial);
        let old = self.by_author.get(&heartbeat.body.author);
        let is_later =
            old.is_none_or(|old| head > old.head || rank(heartbeat) > rank(&old.heartbeat));
        if is_later {
            let head = head.max(old.and_then(|it| it.head));
            self.by_author.insert(
                heartbeat.body.author,
                Last { heartbeat: heartbeat.clone(), gist: heartbeat.gist(), head, came_at },
            );
        }
        is_later
    }

    pub fn gist(&self, author: MemberId) -> Option<Gist> {
        self.by_author.get(&author).map(|it| it.gist)
    }

    pub fn authors(&self) -> impl Iterator<Item = MemberId> {
        self.by_author.keys().copied()
    }

    pub fn came_within(&self, now: Duration, author: MemberId, span: Duration) -> bool {
        self.by_author.get(&author).is_some_and(|it| now < it.came_at + span)
    }

    /// One that has not been `heard` may have given heartbeats that never came.
    pub fn keep_only(&mut self, now: Duration, heard: &MemberSet) {
        self.by_author
            .retain(|&author, it| heard.contains(author) || now < it.came_at + SOURCE_SPAN);
    }

    pub fn get(&self, author: MemberId) -> Option<&Heartbeat> {
        self.by_author.get(&author).map(|it| &it.heartbeat)
    }

    /// Those whose last isolation report is that their lists hold. A node that has just started may
    /// sign before it has read its own list, and that heartbeat gives no date.
    pub fn standing_by_lists(&self) -> MemberSet {
        let stands = |it: &Body| it.list_written.is_some() && !it.is_list_outdated;
        let standing = self.by_author.iter().filter(|it| stands(&it.1.heartbeat.body));
        standing.map(|it| *it.0).collect()
    }

    pub fn lists_written(&self) -> impl Iterator<Item = (MemberId, Timestamp)> {
        self.by_author
            .iter()
            .filter_map(|(&author, it)| Some((author, it.heartbeat.body.list_written?)))
    }

    /// One whose list is outdated keeps signing, so the heartbeat that ended that may have been
    /// missed.
    pub fn wanted(&self, now: Duration, heard: &MemberSet) -> MemberSet {
        let has_lapsed =
            |it: &Last| it.heartbeat.body.is_list_outdated && now > it.came_at + SPREAD_WAIT;
        let heard = self.listers.intersection(heard);
        heard.iter().filter(|it| self.by_author.get(it).is_none_or(has_lapsed)).collect()
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::Signature;

    use super::super::rig::at;
    use super::*;

    /// The date that heartbeats give just after the list that lacks session 7 is saved.
    fn date_given(session_last_went_on: Option<u64>) -> Option<Timestamp> {
        let list = |sessions, ms| Some(List { sessions, written: Some(Timestamp(ms)) });
        let (mut listing, nobody) = (Listing::default(), MemberSet::new());
        listing.saved = list([7].into(), 1);
        session_last_went_on.inspect(|&then| listing.look(at(then), [7].into(), &nobody));
        listing.look(at(99), BTreeSet::new(), &nobody);
        listing.saved = list(BTreeSet::new(), 2);
        listing.look(at(100), BTreeSet::new(), &nobody);
        listing.signed.written
    }

    #[test]
    fn a_new_list_has_no_head_start_over_a_session_that_ended_in_a_restart_or_a_pause() {
        let dates = [Some(98), Some(10), None].map(date_given);
        assert_eq!(dates, [1, 2, 2].map(|ms| Some(Timestamp(ms))));
    }

    #[test]
    fn a_heartbeat_that_gives_no_date_stands_by_no_list() {
        for list_written in [None, Some(Timestamp(1))] {
            let (author, (beacons, serial, isolation_reports, is_list_outdated, is_remote)) =
                (MemberId(1), Default::default());
            let body = Body {
                author,
                beacons,
                serial,
                isolation_reports,
                is_list_outdated,
                list_written,
                is_remote,
            };
            let mut heartbeats = LastHeartbeats::default();
            heartbeats.take(at(0), &Heartbeat { body, signature: Signature([0; 64]) }, None);
            assert_eq!(heartbeats.standing_by_lists().contains(author), list_written.is_some());
        }
    }
}
