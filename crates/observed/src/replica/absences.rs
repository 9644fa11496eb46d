//! The authors whose latest updates may not have come.
//!
//! Only a later snapshot shows what history lacks, and none comes from an author that is out of reach.
//! So all that follows its last known batch is in doubt, until there has been a route to it for long
//! enough to hear what neighbours hold of it, and that has been fetched. For an author that has left the
//! fleet, the doubt ends when it left.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet, Now, Timestamp};

use super::Replica;
use crate::history::Query;
use crate::port::Routes;

/// What is held of an author may be this old, and still be taken to say how things stand.
const LAG_MAX: Duration = Duration::from_secs(30);

/// By author.
#[derive(Debug, Default)]
pub struct Absences(Vec<Contact>);

#[derive(Debug, Clone, Copy)]
struct Contact {
    routed_since: Option<Duration>,
    claimed_since: Option<Duration>,
    is_linked: bool,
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
            is_level: false,
            level_at: now,
        };
        self.absences.0.resize(self.roster.members.len(), new);
        for (author, it) in (0..).map(MemberId).zip(&mut self.absences.0) {
            // This node has been paused, and its routes are from before that.
            if it.is_level && it.lags(now.uptime) {
                (it.is_level, it.routed_since) = (false, None);
            }
            it.routed_since = routes.feed(author).and(it.routed_since.or(Some(now.uptime)));
            it.is_linked = routes.ready.contains(author);
            it.claimed_since = self.claims.get(author).and(it.claimed_since.or(Some(now.uptime)));
            it.is_level = it.routed_since.is_some_and(|since| match it.claimed_since {
                // In the ordinary run of things, a claim is just ahead of its push.
                Some(claimed) => it.is_level && now.uptime < claimed + self.cadence.settle,
                None => it.is_level || now.uptime >= since + self.cadence.patience(),
            });
            it.level_at = if it.is_level { now } else { it.level_at };
        }
    }

    /// The authors that may have written, over half a minute ago, what has yet to come.
    pub fn lagging(&self, now: Duration) -> MemberSet {
        let contacts = (0..).map(MemberId).zip(&self.absences.0);
        contacts.filter(|(author, it)| *author != self.me && it.lags(now)).map(|it| it.0).collect()
    }

    pub fn has_route_to(&self, author: MemberId) -> bool {
        self.absences.0.get(author.index()).is_some_and(|it| it.routed_since.is_some())
    }

    /// A gap with no ends for each absent author that `query` wants. A liar can make up a route, so
    /// one that is no neighbour must also be `in_reach` by the order's evidence.
    pub fn absences(
        &self,
        query: &Query,
        in_reach: &MemberSet,
        departures: &BTreeMap<MemberId, Timestamp>,
    ) -> Vec<Query> {
        let gap = |author: MemberId| {
            let contact = self.absences.0.get(author.index());
            if !self.store.delayed.0.contains(author)
                && contact
                    .is_some_and(|it| it.is_level && (it.is_linked || in_reach.contains(author)))
            {
                return None;
            }
            let last = self.store.snapshots(Some(author)).map(|it| it.contribution.time).max();
            // Its clock may have been ahead then, and have been set right since.
            let from =
                last.min(contact.map(|it| it.level_at.wall)).unwrap_or_default().max(query.from);
            let left = departures.get(&author).filter(|_| self.roster.active(author).is_none());
            let to = left.map_or(query.to, |&left| left.min(query.to));
            (from <= to).then(|| Query { author: Some(author), from, to, ..query.clone() })
        };
        let authors = self.roster.iter().map(|(id, _)| id);
        authors.filter(|&it| it != self.me && query.wants(it)).filter_map(gap).collect()
    }
}
