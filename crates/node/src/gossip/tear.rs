//! Mending the round that a cut *tears*.
//!
//! When many members go dark at once, so do the feeds of as large a share of the rest, and every
//! node lacks different events. Repair would fetch them in two or three tries. Meanwhile those that
//! happen to hold a quorum would sign, and leave each bid just short of being elected.
//!
//! So a node looks at each round when its feeds are due. If far more is missing than usual, it asks
//! several of the feeds that still work for all of it, and signs only when they have had time to
//! answer. It hands round the bids that it holds. And it asks ahead for the next round too, which
//! begins before new routes have formed.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{Height, MemberId, MemberSet, Round};
use tidewatch_order::Dag;

use super::favourites::BID_BYTES_MAX;
use super::inbox::Inbox;
use super::{SPARE_COPY_EVERY, Surroundings, Traveller, live_hint};
use crate::agreement::cargo::{self, Cargo};
use crate::wire::Want;

/// From when a quarter of a round has come until the rest is due, in round trips.
const DUE: f32 = 0.3;
/// On a quick link a round is spread out by ticks and queues, and not by distance.
const DUE_MIN: Duration = Duration::from_millis(160);
/// From asking until the answers are in, in round trips.
const ANSWERED: f32 = 1.25;
/// From signing until asking ahead, in round trips. A want is kept only briefly, and should
/// arrive just before the events do.
const AHEAD: f32 = 0.65;
/// Each of those asked lacks a third of the round too, so one event in a hundred stays missing.
const ASKED: usize = 4;
const ASKED_AHEAD: usize = 3;
/// Twice the usual number in a round.
const SPARE_BIDS_MAX: usize = 8;

#[derive(Default)]
pub(super) struct Tears {
    /// The next round to be looked at, and when, once enough of it has come to tell.
    watched: Height,
    due: Option<Duration>,
    shortfalls: Shortfalls,
    latest: Option<Tear>,
}

/// What to send, and to whom.
#[derive(Default)]
pub(super) struct Mending {
    pub wants: Vec<(MemberId, Want)>,
    pub bids: Vec<(MemberId, Arc<Traveller>)>,
}

struct Tear {
    height: Height,
    answered_at: Duration,
    /// The authors that were missing, and the feeds that had brought others.
    missing: MemberSet,
    feeds: MemberSet,
    ahead: Ahead,
}

/// The asking for the round after a torn one.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ahead {
    Unsigned,
    Due(Duration),
    Asked,
}

/// The share of each recent round that was missing when it was due, newest first.
struct Shortfalls([f32; 5]);

impl Tears {
    /// When the answers for this round will be in, if it was torn.
    pub fn answered_at(&self, height: Height) -> Option<Duration> {
        self.latest.as_ref().filter(|tear| tear.height == height).map(|tear| tear.answered_at)
    }

    pub fn mend(
        &mut self,
        now: Duration,
        me: MemberId,
        dag: &Dag<Cargo>,
        inbox: &Inbox,
        around: &Surroundings,
        rng: &mut impl Rng,
    ) -> Mending {
        let come = |height: Height| {
            let mut come = dag.authors(height.round).clone();
            come.extend(inbox.round(height).map(|waiting| waiting.traveller.event.author));
            come
        };
        let missing = |height: Height| expected(dag, height.round).difference(&come(height));
        if let Some(tear) = &mut self.latest
            && tear.is_time_to_ask_ahead(now, me, dag, around.round_trip)
        {
            let height = tear.next();
            let authors = missing(height).intersection(&tear.missing);
            let wants = ask(height, &authors, &tear.feeds, ASKED_AHEAD, around, rng);
            return Mending { wants, bids: Vec::new() };
        }

        let Some(height) = self.round_due(now, dag, around.round_trip) else {
            return Mending::default();
        };
        let mut missing = missing(height);
        if let Some(tear) = &self.latest
            && (tear.next(), tear.ahead) == (height, Ahead::Asked)
        {
            missing = missing.difference(&tear.missing);
        }
        if !self.shortfalls.is_tear(missing.len() as f32 / expected(dag, height.round).len() as f32)
        {
            return Mending::default();
        }
        let relay_of = |author| around.mesh.feed(author).filter(|&feed| feed != author);
        let feeds = come(height).iter().filter_map(relay_of).collect();
        let wants = ask(height, &missing, &feeds, ASKED, around, rng);
        if wants.is_empty() {
            return Mending::default();
        }
        let answered_at = now + around.round_trip.mul_f32(ANSWERED);
        self.latest = Some(Tear { height, answered_at, missing, feeds, ahead: Ahead::Unsigned });
        Mending { wants, bids: spare_bids(dag, height.round, around.mesh.responsive(), rng) }
    }

    /// Gives each round once. One that is torn may still have a quorum, and be under the frontier.
    fn round_due(
        &mut self,
        now: Duration,
        dag: &Dag<Cargo>,
        round_trip: Duration,
    ) -> Option<Height> {
        let frontier = dag.at(dag.frontier());
        let below = Height { round: frontier.round.saturating_sub(1), ..frontier };
        if self.watched < below {
            (self.watched, self.due) = (frontier, None);
        }
        let (height, expected) = (self.watched, expected(dag, self.watched.round).len());
        if expected > 0 && dag.authors(height.round).len() * 4 > expected {
            self.due.get_or_insert(now + round_trip.mul_f32(DUE).max(DUE_MIN));
        }
        self.due.take_if(|due| now >= *due)?;
        self.watched.round += 1;
        Some(height)
    }
}

impl Tear {
    fn next(&self) -> Height {
        Height { round: self.height.round + 1, ..self.height }
    }

    fn is_time_to_ask_ahead(
        &mut self,
        now: Duration,
        me: MemberId,
        dag: &Dag<Cargo>,
        round_trip: Duration,
    ) -> bool {
        if self.next() != dag.at(dag.frontier()) {
            return false;
        }
        if self.ahead == Ahead::Unsigned && dag.authors(dag.frontier()).contains(me) {
            self.ahead = Ahead::Due(now + round_trip.mul_f32(AHEAD));
        }
        let is_time = matches!(self.ahead, Ahead::Due(due) if now >= due);
        if is_time {
            self.ahead = Ahead::Asked;
        }
        is_time
    }
}

impl Shortfalls {
    /// In a fleet that is out of step every round looks torn, and waiting would keep it so.
    const USUAL_MAX: f32 = 0.1;
    /// Above the usual. Lost packets and late signers can make a sixth, and whoever waits on that
    /// makes others late in turn.
    const TEAR_MIN: f32 = 0.2;

    /// The usual is the worst but one, so a cut may tear two rounds running and no more.
    fn is_tear(&mut self, shortfall: f32) -> bool {
        let mut recent = self.0;
        recent.sort_by(|one, other| other.total_cmp(one));
        let usual = recent[1];
        self.0.rotate_right(1);
        self.0[0] = shortfall;
        usual <= Self::USUAL_MAX && shortfall > usual + Self::TEAR_MIN
    }
}

impl Default for Shortfalls {
    fn default() -> Shortfalls {
        Shortfalls([1.0; 5])
    }
}

/// Those who signed the round below.
fn expected(dag: &Dag<Cargo>, round: Round) -> &MemberSet {
    dag.authors(round.saturating_sub(1))
}

/// Asks for each author's event from `copies` of `peers`, drawn from those that may well have it.
fn ask(
    height: Height,
    authors: &MemberSet,
    peers: &MemberSet,
    copies: usize,
    around: &Surroundings,
    rng: &mut impl Rng,
) -> Vec<(MemberId, Want)> {
    let mesh = around.mesh;
    let holders = around.holders(Height { round: height.round.saturating_sub(1), ..height });
    let mut shares: Vec<_> = holders
        .into_iter()
        .filter(|&it| peers.contains(it))
        .map(|it| (it, MemberSet::new()))
        .collect();
    for author in authors.iter() {
        let may_help =
            |peer| mesh.feed(author) != Some(peer) && !mesh.subscribed(peer).contains(author);
        for (_, share) in
            shares.iter_mut().filter(|(peer, _)| may_help(*peer)).choose_multiple(rng, copies)
        {
            share.insert(author);
        }
    }
    shares.retain(|(_, authors)| !authors.is_empty());
    let want = |authors| Want::Events { height, authors, digests: false };
    shares.into_iter().map(|(peer, authors)| (peer, want(authors))).collect()
}

/// One in a hundred is too many to be missing for a bid, and its proposal was torn from it too.
fn spare_bids(
    dag: &Dag<Cargo>,
    round: Round,
    peers: &MemberSet,
    rng: &mut impl Rng,
) -> Vec<(MemberId, Arc<Traveller>)> {
    let events = dag.authors(round).iter().filter_map(|author| dag.slot(round, author).next());
    let bids = events.filter(|event| cargo::is_bid(&event.cargo));
    let bids = bids.map(|bid| Arc::new(Traveller::whole(bid, live_hint(dag, bid))));
    let mut copies = Vec::new();
    for bid in bids.filter(|bid| bid.extra_bytes() <= BID_BYTES_MAX).take(SPARE_BIDS_MAX) {
        let drawn = peers.iter().choose_multiple(rng, peers.len().div_ceil(SPARE_COPY_EVERY));
        copies.extend(drawn.into_iter().map(|peer| (peer, bid.clone())));
    }
    copies
}

#[cfg(test)]
mod tests {
    use super::*;

    fn verdicts(shortfalls: &[f32]) -> String {
        let mut recent = Shortfalls::default();
        shortfalls.iter().map(|&it| if recent.is_tear(it) { 'T' } else { '.' }).collect()
    }

    #[test]
    fn only_a_sudden_shortfall_is_a_tear_and_a_lasting_one_soon_is_not() {
        assert_eq!(verdicts(&[0.4, 0.0, 0.0, 0.0, 0.0, 0.05, 0.3, 0.5, 0.4, 0.4]), "......TT..");
        assert_eq!(verdicts(&[0.15, 0.15, 0.15, 0.15, 0.15, 0.15, 0.5]), ".......");
        assert_eq!(verdicts(&[0.0, 0.0, 0.0, 0.0, 0.0, 0.17]), "......");
    }
}
