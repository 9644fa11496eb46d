//! Since when each author has been in reach without a break.
//!
//! Reach proves nothing about an author's updates. It says whom a question can get to, and a break in it says that
//! earlier proofs are of no use: updates may have been missed, and no neighbour has had the time to say so.

use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet, Now, Timestamp};

use super::Replica;
use crate::port::Routes;

#[derive(Debug, Default)]
pub struct Reach {
    /// By author.
    contacts: Vec<Option<Contact>>,
    /// The authors that have ever been in reach.
    met: MemberSet,
    /// The first turn and the last.
    turns: Option<(Now, Now)>,
    /// When an author last came into reach while this node was itself cut off, or just after a pause.
    pub rejoined_at: Option<Duration>,
}

#[derive(Debug, Clone, Copy)]
pub struct Contact {
    pub since: Duration,
    /// It is heard from beyond every route, and that stands for one.
    pub is_far: bool,
}

impl Reach {
    pub fn of(&self, author: MemberId) -> Option<Contact> {
        *self.contacts.get(author.index())?
    }

    /// What the wall clock said at an `uptime`, or at the first turn, if the clock has not been set since.
    pub fn wall_at(&self, uptime: Option<Duration>) -> Timestamp {
        let Some((first, last)) = self.turns else { return Timestamp(0) };
        uptime.map_or(first.wall, |it| last.wall.before(last.uptime.saturating_sub(it)))
    }

    pub fn wall(&self) -> Timestamp {
        self.turns.map_or(Timestamp(0), |it| it.1.wall)
    }
}

impl Replica {
    pub(super) fn note_reach(&mut self, now: Now, routes: &Routes) {
        if self.is_paused(now.uptime) {
            self.reach.contacts.clear();
        }
        let (has_caught_up, reach) = (self.readiness.has_caught_up(), &mut self.reach);
        reach.turns = Some((reach.turns.map_or(now, |it| it.0), now));
        reach.contacts.resize(self.roster.members.len(), None);
        let mut has_grown = false;
        for (author, it) in (0..).map(MemberId).zip(&mut reach.contacts) {
            // Routes outlast a short cut. Silent neighbours tell of it sooner.
            let is_reached = routes.reaches(author) && !routes.ready.is_empty();
            let is_far = routes.far.contains(author);
            let unbroken = it.filter(|it| it.is_far || !is_far).map(|it| Contact { is_far, ..it });
            if is_reached && it.is_none() {
                has_grown |= has_caught_up || reach.met.contains(author);
                reach.met.insert(author);
                self.heads.begin_afresh(author);
            }
            let new = Contact { since: now.uptime, is_far };
            *it = is_reached.then_some(unbroken.unwrap_or(new));
        }
        if has_grown {
            let members = self.roster.all_active().map(|it| it.0);
            let kept = members.filter(|&it| {
                it == self.me || reach.of(it).is_some_and(|it| it.since < now.uptime)
            });
            if self.roster.weight_of(&kept.collect()) < self.roster.quorum() {
                reach.rejoined_at = Some(now.uptime);
            }
        }
    }

    /// Whether the last turn was so long ago that its routes, and the lack of claims, say nothing of the present.
    pub(super) fn is_paused(&self, now: Duration) -> bool {
        self.reach.turns.is_some_and(|it| now > it.1.uptime + self.lag_max())
    }

    pub(super) fn in_reach_since(&self, author: MemberId) -> Option<Duration> {
        self.reach.of(author).map(|it| it.since)
    }

    pub fn has_route_to(&self, author: MemberId) -> bool {
        self.reach.of(author).is_some_and(|it| !it.is_far)
    }
}
