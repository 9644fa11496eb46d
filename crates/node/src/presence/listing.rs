//! What this node's signs say of its list of sessions.
//!
//! The list travels with observed state, which can be held up while the node is still seen in the rounds.
//! A reader would then go on believing an old one. So a sign says when the list was written, and a
//! reader believes none that is older. Signs cost every node, so they are given for this only until
//! each member has been there to hear of the last change, and rarely after that.
//!
//! A reader believes no list without a sign. One that has started, or has not heard the author for a while, asks its
//! neighbours for the last.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet, Timestamp};
use tidewatch_observed::sessions::List;

use super::message::{Gist, Sign};
use super::signs::SOURCE_SPAN;

/// A flush, and the chore that asks for it.
const LISTING_WAIT: Duration = Duration::from_secs(3);
/// A list's head start. A sign that overtook it would turn every value of the node stale for a moment.
const SPREAD_WAIT: Duration = Duration::from_secs(10);
/// For a reader that missed the signs. Among 480 this takes about 1 kbit/s of each node.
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
            let wait = if self.written.is_some() { SPREAD_WAIT } else { Duration::ZERO };
            self.next.get_or_insert((written, now + wait));
        }
        if self.written.is_some() && !audience.is_subset(&self.told) {
            (self.told, self.telling_until) = (self.told.union(audience), now + SOURCE_SPAN);
        }
    }

    /// Or it is about to write its first.
    pub fn has_a_list(&self) -> bool {
        self.written.is_some() || !self.current_at.is_empty()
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

/// The last sign of each member that is heard, however old, for what it says of that member's list.
#[derive(Default)]
pub(super) struct LastSigns {
    by_author: BTreeMap<MemberId, Last>,
    /// The members that are known to have a list.
    pub listers: MemberSet,
}

struct Last {
    sign: Sign,
    gist: Gist,
    /// The latest of this node's heads that its author has cited.
    head: Option<u64>,
    came_at: Duration,
}

impl LastSigns {
    /// `head` is the latest that it cites, if any is known here. Says whether it is now the last.
    pub fn take(&mut self, came_at: Duration, sign: &Sign, head: Option<u64>) -> bool {
        let rank = |it: &Sign| (it.body.list_written, it.body.serial);
        let old = self.by_author.get(&sign.body.author);
        let is_later = old.is_none_or(|old| head > old.head || rank(sign) > rank(&old.sign));
        if is_later {
            let head = head.max(old.and_then(|it| it.head));
            self.by_author.insert(
                sign.body.author,
                Last { sign: sign.clone(), gist: sign.gist(), head, came_at },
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

    /// One that has not been `heard` may have given signs that never came.
    pub fn keep_only(&mut self, now: Duration, heard: &MemberSet) {
        self.by_author
            .retain(|&author, it| heard.contains(author) || now < it.came_at + SOURCE_SPAN);
    }

    pub fn get(&self, author: MemberId) -> Option<&Sign> {
        self.by_author.get(&author).map(|it| &it.sign)
    }

    /// Those whose last word is that their lists hold.
    pub fn standing_by_lists(&self) -> MemberSet {
        let standing = self.by_author.iter().filter(|it| !it.1.sign.body.is_list_outdated);
        standing.map(|it| *it.0).collect()
    }

    pub fn lists_written(&self) -> impl Iterator<Item = (MemberId, Timestamp)> {
        self.by_author.iter().filter_map(|(&author, it)| Some((author, it.sign.body.list_written?)))
    }

    /// One whose list is outdated keeps signing, so the sign that ended that may have been missed.
    pub fn wanted(&self, now: Duration, heard: &MemberSet) -> MemberSet {
        let has_lapsed =
            |it: &Last| it.sign.body.is_list_outdated && now > it.came_at + SPREAD_WAIT;
        let heard = self.listers.intersection(heard);
        heard.iter().filter(|it| self.by_author.get(it).is_none_or(has_lapsed)).collect()
    }
}
