//! What this node is *owed*: all that an author is known to have written, and that has not come.
//!
//! It is known by the author's own [head](super::heads), by a neighbour's claim, or by a feed's hint that it is behind
//! itself. A debt ends only when the updates have come, or the author's head refutes it. A lost link does not end it.
//! The node is *behind* on an author once a debt is a few seconds old. All of that author's values are then `delayed`,
//! the urgent ones too. Of an author that is taken on a period, only urgent keys and new streams are owed.
//!
//! A claim is not signed, so a liar could make every value look late. A reader therefore asks the author for its head.
//! If this node holds all of that head and the claim is still unmet, that neighbour's claims are ignored here for a while.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet};
use tidewatch_mesh::Class;

use super::Replica;
use super::heads::Proof;
use super::intake::Arrival;
use super::message::Message;
use super::outbox::Outbox;
use super::store::Store;
use crate::port::Routes;
use crate::state::snapshot::Mark;
use crate::state::vector::Place;

/// Beyond the time between an author's pushes. A value that is not `delayed` is at most about twice this old.
const LAG_MAX: Duration = Duration::from_secs(4);
/// A claim that is unmet for this long is put to its author, so that the answer comes before a false one shows.
const DOUBT_AFTER: Duration = Duration::from_secs(2);
const REFUTED_FOR: Duration = Duration::from_secs(60);
/// A feed hints at each probe while it is behind. One that has been linked for this long and has not, has caught up.
const HINT_LASTS: Duration = Duration::from_secs(30);

/// The oldest unmet claim on an author.
#[derive(Debug)]
struct Debt {
    since: Duration,
    peer: MemberId,
    marks: Vec<Mark>,
    /// The debt before it was met late, so what is held was already old when it came.
    follows_a_late_one: bool,
    /// The furthest that has been claimed since. It is owed even when the claimant has gone.
    furthest: Vec<Mark>,
    is_claimed: bool,
}

/// A feed has said that it is behind on an author. It is owed until the author is proved whole as of a later moment.
#[derive(Debug)]
struct Hint {
    since: Duration,
    feed: MemberId,
    until: Duration,
}

#[derive(Debug, Default)]
pub struct Lag {
    debts: BTreeMap<MemberId, Debt>,
    hints: BTreeMap<MemberId, Hint>,
    /// By author and claimant, until when the claims are ignored.
    refuted: BTreeMap<(MemberId, MemberId), Duration>,
    pub behind: MemberSet,
    /// Those of them that neighbours are told of. A bare hint is not passed on, or it could go round in a ring for ever.
    hinted_at: MemberSet,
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

    /// The debts that no fetch will settle, each with when it began. Their authors are asked even if nobody reads them.
    pub fn unclaimed(&self, now: Duration) -> impl Iterator<Item = (MemberId, Duration)> {
        let debts =
            self.debts.iter().filter(move |it| !it.1.is_claimed && now >= it.1.since + DOUBT_AFTER);
        debts.map(|it| (*it.0, it.1.since)).chain(self.hints.iter().map(|it| (*it.0, it.1.since)))
    }

    /// This node holds all that the author had saved at `asked_at`.
    pub fn refute(&mut self, now: Duration, author: MemberId, asked_at: Duration, store: &Store) {
        let Some(debt) = self.debts.get(&author).filter(|it| it.since <= asked_at) else { return };
        if !debt.is_claimed {
            self.debts.remove(&author);
        } else if store.holding(author).lacking(&debt.marks).is_some() {
            self.refuted.insert((author, debt.peer), now + REFUTED_FOR);
            self.debts.remove(&author);
        }
    }
}

impl Replica {
    /// How long a debt may stand before the node is behind.
    pub(super) fn lag_max(&self) -> Duration {
        LAG_MAX + self.cadence.release
    }

    /// `feed` says that it is behind on these authors. A liar's hints cost each author one question in [`LAG_MAX`].
    pub(super) fn take_hint(&mut self, now: Duration, feed: MemberId, authors: &MemberSet) {
        let named = self.roster.all_active().map(|it| it.0).filter(|&it| authors.contains(it));
        for author in named.filter(|&it| it != self.me && self.feeds.feed(it) == Some(feed)) {
            if self.heads.proved_at(author, Proof::Whole).is_none_or(|it| now >= it + LAG_MAX) {
                let since = self.lag.hints.get(&author).map_or(now, |it| it.since);
                self.lag.hints.insert(author, Hint { since, feed, until: now + HINT_LASTS });
            }
        }
    }

    /// A delta that has waited unopened, and has then not been taken, counts as a claim from when it came. So a feed
    /// can't pass an old value off as current by forging the runs that follow it.
    pub(super) fn note_if_wasted(&mut self, now: Duration, arrival: &Arrival) {
        let Arrival { peer, ref delta, came_at: since, .. } = *arrival;
        let author = delta.author();
        if now <= since + self.lag_max() || self.store.holding(author).covers(delta.end()) {
            return;
        }
        let marks = vec![Mark::unknown(delta.end())];
        self.note_claim((author, marks.clone()), peer, None);
        let (furthest, follows_a_late_one) = (marks.clone(), false);
        let debt = Debt { since, peer, marks, follows_a_late_one, furthest, is_claimed: true };
        self.lag.debts.insert(author, debt);
        self.lag.behind.insert(author);
        self.store.set_behind(now, self.lag.behind.clone());
    }

    pub(super) fn review_lag(&mut self, now: Duration, routes: &Routes) {
        let lag_max = self.lag_max();
        let is_late = |since: Duration| now > since + lag_max;
        self.review_debts(now, is_late);
        let mut hints = std::mem::take(&mut self.lag.hints);
        hints.retain(|&author, it| {
            it.until = if routes.ready.contains(it.feed) { it.until } else { now + HINT_LASTS };
            now < it.until
                && self.roster.active(author).is_some()
                && !self.tiers.periodic.contains(author)
                && !self.is_proved(now, author, Proof::Whole, it.since)
        });
        let by_claims =
            self.lag.debts.iter().filter(|it| it.1.follows_a_late_one || is_late(it.1.since));
        let mut behind = MemberSet::from_iter(by_claims.map(|it| *it.0));
        let by_heads = self.heads.owed.iter();
        behind.extend(by_heads.filter(|&it| self.heads.owed_since(it).is_some_and(is_late)));
        behind.extend(self.urgent_deltas.overdue().filter(|it| is_late(it.1)).map(|it| it.0));
        self.lag.hinted_at = behind.clone();
        behind.extend(hints.iter().filter(|it| is_late(it.1.since)).map(|it| *it.0));
        (self.lag.behind, self.lag.hints) = (behind, hints);
    }

    fn review_debts(&mut self, now: Duration, is_late: impl Fn(Duration) -> bool) {
        let Lag { debts, refuted, .. } = &mut self.lag;
        refuted.retain(|_, until| now < *until);
        let is_owed = |author, marks: &[Mark]| {
            let holding = self.store.holding(author);
            // No urgent delta crosses to a new stream.
            let is_a_new_stream = |it: &Mark| !holding.covers(Place { sequence: 1, ..it.place });
            author != self.me
                && (!self.tiers.periodic.contains(author) || marks.iter().any(is_a_new_stream))
        };
        let is_unmet = |author, marks: &[Mark]| {
            is_owed(author, marks)
                && self.claims.lacking(author, marks, self.store.holding(author)).is_some()
        };
        let reach = |marks: &[Mark]| marks.iter().map(Mark::rank).max();
        let mut earlier = std::mem::take(debts);
        for (author, claim) in self.claims.iter() {
            let claimants = claim.by_peer.iter();
            let claimants = claimants
                .filter(|it| !refuted.contains_key(&(author, *it.0)) && is_owed(author, it.1));
            let Some((&peer, marks)) = claimants.clone().next() else { continue };
            let new = |since, follows_a_late_one, furthest| Debt {
                since,
                peer,
                marks: marks.clone(),
                follows_a_late_one,
                furthest,
                is_claimed: true,
            };
            let mut debt = match earlier.remove(&author) {
                None => new(now, false, marks.clone()),
                Some(old) if !is_unmet(author, &old.marks) => {
                    new(now, is_late(old.since), old.furthest)
                }
                Some(old) if old.is_claimed && claim.by_peer.contains_key(&old.peer) => old,
                Some(old) => new(old.since, old.follows_a_late_one, old.furthest),
            };
            if let Some((_, further)) = claimants.max_by_key(|it| reach(it.1))
                && reach(further) > reach(&debt.furthest)
            {
                debt.furthest.clone_from(further);
            }
            debts.insert(author, debt);
        }
        // Without its claimant, a mark that disputes a place which is held can't be looked into.
        let is_unmet = |author, marks: &[Mark]| {
            is_unmet(author, marks)
                && !marks.iter().all(|it| self.store.holding(author).covers(it.place))
        };
        // No head would ever refute a claim on a member that has left.
        for (author, mut debt) in
            earlier.into_iter().filter(|it| self.roster.active(it.0).is_some())
        {
            if !is_unmet(author, &debt.marks) {
                let follows_a_late_one = is_late(debt.since);
                debt =
                    Debt { since: now, marks: debt.furthest.clone(), follows_a_late_one, ..debt };
            }
            if is_unmet(author, &debt.marks) {
                debts.insert(author, Debt { is_claimed: false, ..debt });
            }
        }
    }

    /// Tells each neighbour that has just probed which of the authors that it takes live from here are not up to date.
    /// This node has nothing newer to claim of those, so the neighbour would otherwise take them for quiet.
    pub(super) fn hint_at_lag(&self, outbox: &mut Outbox) {
        for &peer in self.quiet_at.keys() {
            let late = self.lag.hinted_at.union(&self.resuming(outbox.routes));
            let late = self.subscribers.taken_live(peer, &late);
            if !late.is_empty() && outbox.routes.ready.contains(peer) {
                outbox.send(peer, Class::Observed, &Message::Fetching(late));
            }
        }
    }
}
