//! The one function that gives a history's coverage: a gap is whatever is not proved covered.
//!
//! The log accounts for every batch that it knows of. But only a later snapshot shows what it lacks, and none comes from
//! an author that is out of reach. So all that follows an author's last known batch is a gap, until there has been a
//! route to it for long enough to hear what neighbours hold of it, that has been fetched, and its present key has
//! signed. So is all that follows the last known batch of a member that has left, or of a [lost disk](lost_disks).
//! Clocks only label a gap, and never do away with one.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet, Now, Timestamp};

use super::Replica;
use super::feeds::ALL_TRIED_WITHIN;
use crate::View;
use crate::history::{Query, lost_disks, setbacks};
use crate::port::Routes;
use crate::standing::AHEAD_MAX;
use crate::state::vector::KeyId;

/// What is held of an author may be this old, and still be taken to say how things stand.
const LAG_MAX: Duration = Duration::from_secs(30);

/// By author, and as of a time.
#[derive(Debug, Default)]
pub struct Absences(Vec<Contact>, Timestamp);

/// What a query may lack beside the gaps of the log.
#[derive(Debug)]
pub struct Coverage {
    /// The authors that may have written more, and in any span.
    pub absent: MemberSet,
    /// One of them is in reach, so its gap may soon close.
    pub is_returning: bool,
    tails: Vec<Query>,
    query: Query,
    view: View,
    now: Timestamp,
}

impl Coverage {
    /// They tell whether its span ends in an outage of a source.
    pub fn sequels(&self) -> Vec<Query> {
        self.query.sequels(&self.view)
    }

    /// It reads each wanted author's facts, which may be a liar's.
    pub fn gaps(&self) -> Vec<Query> {
        let Coverage { view, query, tails, now, .. } = self;
        [
            lost_disks::gaps(view, query),
            setbacks::gaps(view, query, *now),
            tails.clone(),
            query.outages(view),
        ]
        .concat()
    }
}

#[derive(Debug, Clone, Copy)]
struct Contact {
    routed_since: Option<Duration>,
    claimed_since: Option<Duration>,
    is_linked: bool,
    /// It is heard from beyond every route, and that stands for one.
    is_far: bool,
    is_level: bool,
    /// When it last was, or else when this start first knew of it.
    level_at: Now,
}

impl Contact {
    fn lags(&self, now: Duration) -> bool {
        now > self.level_at.uptime + LAG_MAX
    }
}

impl Replica {
    pub(super) fn note_absences(&mut self, now: Now, routes: &Routes) {
        let new = Contact {
            routed_since: None,
            claimed_since: None,
            is_linked: false,
            is_far: false,
            is_level: false,
            level_at: now,
        };
        self.absences.1 = now.wall;
        self.absences.0.resize(self.roster.members.len(), new);
        for (author, it) in (0..).map(MemberId).zip(&mut self.absences.0) {
            // This node has been paused, and its routes are from before that. Or the route has just been lost.
            let was_far = std::mem::replace(&mut it.is_far, routes.far.contains(author));
            if it.is_level && it.lags(now.uptime) || it.is_far && !was_far {
                (it.is_level, it.routed_since) = (false, None);
            }
            let is_reached = it.is_far || routes.feed(author).is_some();
            let search = if it.is_far { ALL_TRIED_WITHIN } else { Duration::ZERO };
            it.routed_since = it.routed_since.or(Some(now.uptime)).filter(|_| is_reached);
            it.is_linked = routes.ready.contains(author);
            it.claimed_since = self.claims.get(author).and(it.claimed_since.or(Some(now.uptime)));
            it.is_level = it.routed_since.is_some_and(|since| match it.claimed_since {
                // In the ordinary run of things, a claim is just ahead of its push.
                Some(claimed) => it.is_level && now.uptime < claimed + self.cadence.settle,
                None => it.is_level || now.uptime >= since + search + self.cadence.patience(),
            });
            it.level_at = if it.is_level { now } else { it.level_at };
        }
    }

    /// Since when the author has been routed to or heard, without a break.
    pub(super) fn in_reach_since(&self, author: MemberId) -> Option<Duration> {
        self.absences.0.get(author.index())?.routed_since
    }

    /// The authors that may have written, over half a minute ago, what has yet to come.
    pub fn lagging(&self, now: Duration) -> MemberSet {
        let contacts = (0..).map(MemberId).zip(&self.absences.0);
        contacts.filter(|(author, it)| *author != self.me && it.lags(now)).map(|it| it.0).collect()
    }

    pub fn has_route_to(&self, author: MemberId) -> bool {
        self.absences
            .0
            .get(author.index())
            .is_some_and(|it| it.routed_since.is_some() && !it.is_far)
    }

    /// A liar can make up a route, so an author that is no neighbour must also be `in_reach` by the order's evidence.
    pub fn coverage(
        &self,
        query: &Query,
        in_reach: &MemberSet,
        departures: &BTreeMap<MemberId, Timestamp>,
    ) -> Coverage {
        let (mut absent, mut is_returning, mut tails) = (MemberSet::new(), false, Vec::new());
        let authors = self.roster.iter().map(|(id, _)| id).filter(|&it| query.wants(it));
        for author in authors.filter(|&it| !self.is_level_with(it, in_reach)) {
            let last = self.store.snapshots(Some(author)).map(|it| it.contribution.time).max();
            let (last, mut to) = (last.unwrap_or_default(), Timestamp(u64::MAX));
            // Its clock may have been ahead then, and have been set right since.
            let contact = self.absences.0.get(author.index());
            let mut from = contact.map_or(Timestamp(0), |it| it.level_at.wall.min(last));
            let left = departures.get(&author).filter(|_| self.roster.active(author).is_none());
            if let Some(&left) = left {
                let ahead = self.clocks.ahead(author);
                let label = lost_disks::label(last, left);
                (from, to) =
                    (from.min(label.0), label.1.max(left.after(ahead.unwrap_or_default())));
            }
            absent.extend(left.is_none_or(|it| to > it.after(AHEAD_MAX)).then_some(author));
            let gap = query.gap(author, (from, to));
            is_returning |= gap.is_some() && self.has_route_to(author);
            tails.extend(gap);
        }
        Coverage {
            absent,
            is_returning,
            tails,
            query: query.clone(),
            view: self.view(),
            now: self.absences.1,
        }
    }

    fn is_level_with(&self, author: MemberId, in_reach: &MemberSet) -> bool {
        let contact = self.absences.0.get(author.index());
        // What a retired key wrote last is shut out until it is vouched for, or its successor signs for it.
        let present = self.roster.get(author).map(|it| KeyId::of(&it.key));
        let has_an_heir = self.store.snapshots(Some(author)).any(|it| Some(it.key()) == present);
        let has_written = self.store.snapshots(Some(author)).next().is_some()
            || self.claims.shut_out.contains(author);
        author == self.me
            || !self.store.delayed.0.contains(author)
                && self.roster.active(author).is_some()
                && (has_an_heir || !has_written)
                && contact
                    .is_some_and(|it| it.is_level && (it.is_linked || in_reach.contains(author)))
    }
}
