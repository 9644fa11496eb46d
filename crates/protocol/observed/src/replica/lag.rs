//! Noticing that an author which is taken live has written more than this node holds.
//!
//! Such an author is *behind* once something that it is known to have written has taken over a few seconds to come.
//! All of its values are then `delayed`, the urgent ones too. It is known by the author's own [head](super::heads), or by
//! a neighbour's claim.
//!
//! A claim is not signed, so a liar could make every value look late. A reader therefore asks the author for its head.
//! If this node holds all of that head and the claim is still unmet, that neighbour's claims are ignored here for a while.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet};
use tidewatch_mesh::Class;

use super::Replica;
use super::intake::Arrival;
use super::message::Message;
use super::outbox::Outbox;
use super::store::Store;
use crate::state::snapshot::Mark;

/// Beyond the time between an author's pushes. A value that is not `delayed` is at most about twice this old.
const LAG_MAX: Duration = Duration::from_secs(4);
/// A claim that is unmet for this long is put to its author, so that the answer comes before a false one shows.
const DOUBT_AFTER: Duration = Duration::from_secs(2);
const REFUTED_FOR: Duration = Duration::from_secs(60);

/// The oldest unmet claim on an author.
#[derive(Debug)]
struct Debt {
    since: Duration,
    peer: MemberId,
    marks: Vec<Mark>,
    /// The debt before it was met late, so what is held was already old when it came.
    follows_a_late_one: bool,
}

#[derive(Debug, Default)]
pub struct Lag {
    debts: BTreeMap<MemberId, Debt>,
    /// By author and claimant, until when the claims are ignored.
    refuted: BTreeMap<(MemberId, MemberId), Duration>,
    pub behind: MemberSet,
}

impl Lag {
    /// Whether the author writes faster than it can be fetched.
    pub fn is_outrun_by(&self, author: MemberId) -> bool {
        self.debts.get(&author).is_some_and(|it| it.follows_a_late_one)
    }

    /// Since when a claim has been unmet, if that is long enough to doubt the claim.
    pub fn doubted_since(&self, now: Duration, author: MemberId) -> Option<Duration> {
        let debt = self.debts.get(&author)?;
        (now >= debt.since + DOUBT_AFTER).then_some(debt.since)
    }

    /// This node holds all that the author had saved at `asked_at`.
    pub fn refute(&mut self, now: Duration, author: MemberId, asked_at: Duration, store: &Store) {
        if let Some(debt) = self.debts.get(&author)
            && debt.since <= asked_at
            && store.holding(author).lacking(&debt.marks).is_some()
        {
            self.refuted.insert((author, debt.peer), now + REFUTED_FOR);
            self.debts.remove(&author);
        }
    }
}

impl Replica {
    /// A delta that has waited unopened, and has then not been taken, counts as a claim from when it came. So a feed
    /// can't pass an old value off as current by forging the runs that follow it.
    pub(super) fn note_if_wasted(&mut self, now: Duration, arrival: &Arrival) {
        let Arrival { peer, ref delta, came_at: since, .. } = *arrival;
        let author = delta.author();
        if now <= since + LAG_MAX + self.cadence.release
            || self.store.holding(author).covers(delta.end())
        {
            return;
        }
        let marks = vec![Mark::unknown(delta.end())];
        self.note_claim((author, marks.clone()), peer, None);
        self.lag.debts.insert(author, Debt { since, peer, marks, follows_a_late_one: false });
        self.lag.behind.insert(author);
        self.store.set_behind(now, self.lag.behind.clone());
    }

    pub(super) fn review_lag(&mut self, now: Duration) {
        let Lag { debts, refuted, behind } = &mut self.lag;
        let is_late = |since: Duration| now > since + LAG_MAX + self.cadence.release;
        refuted.retain(|_, until| now < *until);
        let mut earlier = std::mem::take(debts);
        for (author, claim) in self.claims.iter() {
            let mut claimants =
                claim.by_peer.iter().filter(|it| !refuted.contains_key(&(author, *it.0)));
            let is_live = author != self.me && !self.tiers.periodic.contains(author);
            let Some((&peer, marks)) = claimants.next().filter(|_| is_live) else { continue };
            let new = |since, follows_a_late_one| Debt {
                since,
                peer,
                marks: marks.clone(),
                follows_a_late_one,
            };
            let holding = self.store.holding(author);
            let debt = match earlier.remove(&author) {
                None => new(now, false),
                Some(old) if self.claims.lacking(author, &old.marks, holding).is_none() => {
                    new(now, is_late(old.since))
                }
                Some(old) if claim.by_peer.contains_key(&old.peer) => old,
                Some(old) => new(old.since, old.follows_a_late_one),
            };
            debts.insert(author, debt);
        }
        let by_claims = debts.iter().filter(|it| it.1.follows_a_late_one || is_late(it.1.since));
        *behind = by_claims.map(|it| *it.0).collect();
        let by_heads = self.heads.owed.iter();
        behind.extend(by_heads.filter(|&it| self.heads.owed_since(it).is_some_and(is_late)));
        behind.extend(self.urgent_deltas.overdue().filter(|it| is_late(it.1)).map(|it| it.0));
    }

    /// Tells each neighbour that has just probed which of the authors that it takes live from here are not up to date.
    /// This node has nothing newer to claim of those, so the neighbour would otherwise take them for quiet.
    pub(super) fn hint_at_lag(&self, outbox: &mut Outbox) {
        for &peer in self.quiet_at.keys() {
            let late = self.lag.behind.union(&self.resuming(outbox.routes));
            let late = self.subscribers.taken_live(peer, &late);
            if !late.is_empty() && outbox.routes.ready.contains(peer) {
                outbox.send(peer, Class::Observed, &Message::Fetching(late));
            }
        }
    }
}
