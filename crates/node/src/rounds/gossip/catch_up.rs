//! Fetching the rounds that the fleet has left behind, each from one neighbour and in one answer.
//!
//! Repair is made for the live round: it asks several neighbours for a little, in datagrams, and a
//! step at a time. On a link that has fallen behind, those are the packets that get lost, and every
//! step waits for a retry. So a node that lags asks for all that it lacks of a round, lowest round
//! first, on a stream and at the pace of its link. What that leaves, such as a fork, is repair's.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{Height, MemberId, MemberSet, Round};
use tidewatch_mesh::Class;
use tidewatch_mesh::fetch::{self, Fetcher, Peers, Receipt, Sources, Verdict};

use super::Surroundings;
use super::needs::{Holdings, WINDOW_ROUNDS};

/// For one round. The first answer may be a liar's, or lack a latecomer that the round above cites.
const ASKS_MAX: u32 = 3;
/// Under a latecomer's lowest event that is known to be cited.
const GUESSED_ROUNDS_MAX: usize = 8;
/// For each author, until answers have shown better. A smooth round takes 10, and a rough one 80.
const AUTHOR_BYTES_GUESS: f32 = 40.0;
/// What an answer takes besides.
const ANSWER_BYTES_MIN: usize = 600;

pub(super) struct CatchUp {
    fetcher: Fetcher<Lack>,
    rounds: BTreeMap<Height, Fetch>,
    author_bytes: f32,
}

/// What is lacking of a round. An answer names only its height, so the guess at its length is no
/// part of what it is.
#[derive(Debug, Clone, Copy)]
struct Lack {
    height: Height,
    bytes: usize,
}

#[derive(Default)]
struct Fetch {
    is_wanted: bool,
    asks: u32,
    /// How many authors were held when it was last asked for, and how many bytes have come since.
    held: usize,
    bytes: usize,
    /// Answers that are over, and whose sums are yet to be checked.
    receipts: Vec<Receipt<Lack>>,
}

impl Default for CatchUp {
    fn default() -> CatchUp {
        let (fetcher, rounds) = Default::default();
        CatchUp { fetcher, rounds, author_bytes: AUTHOR_BYTES_GUESS }
    }
}

impl CatchUp {
    pub fn unlink(&mut self, peer: MemberId, peers: &mut Peers) {
        self.fetcher.unlink(peer, peers);
    }

    /// The bytes that each peer is expected to send.
    pub fn owed(&self) -> impl Iterator<Item = (MemberId, usize)> {
        self.fetcher.unanswered().map(|request| (request.peer, request.want.bytes))
    }

    /// The lowest round that is being fetched.
    pub fn lowest(&self) -> Option<Height> {
        self.fetcher.wants().next().map(|lack| lack.height)
    }

    /// Counts a part of an answer.
    pub fn weigh(&mut self, height: Height, bytes: usize) {
        self.rounds.entry(height).and_modify(|fetch| fetch.bytes += bytes);
    }

    /// The peer says that it has sent all it has.
    pub fn answered(&mut self, peer: MemberId, height: Height) {
        if let Some(receipt) = self.fetcher.answered(peer, &Lack { height, bytes: 0 }) {
            let fetch = self.rounds.entry(height).or_default();
            self.fetcher.weigh(&receipt, fetch.bytes);
            fetch.receipts.push(receipt);
        }
    }

    /// Whom to ask now, for which round, and for which of its authors.
    pub fn ask(
        &mut self,
        held: &Holdings,
        around: &Surroundings,
        peers: &mut Peers,
        rng: &mut impl Rng,
    ) -> Vec<(MemberId, Height, MemberSet)> {
        let dag = held.dag;
        self.settle(held, peers);
        match held.is_lagging(around) {
            true => self.choose_rounds(held, around),
            false => self.rounds.clear(),
        }
        for lack in self.fetcher.exhausted() {
            self.rounds
                .entry(lack.height)
                .and_modify(|it| (it.is_wanted, it.asks) = (false, ASKS_MAX));
        }
        self.fetcher.retain(|lack| self.rounds.get(&lack.height).is_some_and(|it| it.is_wanted));

        let requests = self.fetcher.ask(held.now, around, peers, rng).into_iter();
        let ask = |fetch::Request { peer, want: Lack { height, .. }, .. }| {
            let (fetch, here) =
                (self.rounds.entry(height).or_default(), held.authors(height.round));
            (fetch.asks, fetch.held, fetch.bytes) = (fetch.asks + 1, here.len(), 0);
            (peer, height, dag.voters().difference(&here))
        };
        requests.map(ask).collect()
    }

    fn choose_rounds(&mut self, held: &Holdings, around: &Surroundings) {
        let dag = held.dag;
        let whole = dag.last_whole_round().max(dag.floor());
        // A latecomer's events hang on each other, and are cited only some rounds after the first.
        let first = (dag.floor() + 1..=whole).rfind(|&round| !held.lacks_parents(round));
        let hole = first.unwrap_or(dag.floor());
        // To learn of each from the one above would take a round trip for every round.
        let late = if hole < whole { held.waiting(hole + 1) } else { MemberSet::new() };
        let late = late.difference(dag.authors(hole));
        let below = (dag.floor() + 1..hole).rev().take(GUESSED_ROUNDS_MAX);
        let first =
            below.take_while(|&round| !late.is_subset(dag.authors(round))).last().unwrap_or(hole);
        self.rounds = self.rounds.split_off(&dag.at(dag.floor()));
        self.rounds.range_mut(..dag.at(first)).for_each(|(_, fetch)| fetch.is_wanted = false);
        let is_over = |&round: &Round| !around.suppliers(dag.at(round + 2)).is_empty();
        let mut may_add = true;
        for round in (first..whole + WINDOW_ROUNDS).take_while(is_over) {
            let (height, here) = (dag.at(round), held.authors(round));
            let fetch = self.rounds.entry(height).or_default();
            let is_awaited = self.fetcher.in_flight().any(|it| it.want.height == height);
            if is_awaited || !fetch.receipts.is_empty() {
                continue;
            }
            let is_guessed = round < hole && fetch.asks == 0 && !late.is_subset(&here);
            if fetch.asks >= ASKS_MAX || !is_guessed && is_enough(&here, round, held) {
                fetch.is_wanted = false;
                continue;
            }
            // One at a time, so that each is sized by the latest answers.
            if may_add {
                let authors = dag.voters().len().saturating_sub(here.len()) as f32;
                let bytes = ANSWER_BYTES_MIN + (authors * self.author_bytes) as usize;
                self.fetcher.want(Lack { height, bytes }, Class::DecisionCatchUp);
                fetch.is_wanted = true;
            }
            may_add &= fetch.asks > 0;
        }
    }

    /// An answer was good if it brought something that holds.
    fn settle(&mut self, held: &Holdings, peers: &mut Peers) {
        for (height, fetch) in self.rounds.iter_mut().filter(|(_, it)| !it.receipts.is_empty()) {
            if held.rounds.get(height).is_some_and(|inbox| inbox.has_unchecked_answer()) {
                continue;
            }
            let gained = held.authors(height.round).len().saturating_sub(fetch.held);
            let verdict = if gained > 0 { Verdict::Good } else { Verdict::Lacking };
            fetch.receipts.drain(..).for_each(|it| self.fetcher.settle(it, verdict, peers));
            if gained > 0 {
                let asked_for = held.dag.voters().len().saturating_sub(fetch.held).max(1);
                let each = fetch.bytes.saturating_sub(ANSWER_BYTES_MIN) as f32 / asked_for as f32;
                // Rough rounds come in runs, and a guess that is too short makes an answer late.
                self.author_bytes = each.min(4.0 * AUTHOR_BYTES_GUESS).max(self.author_bytes * 0.7);
                fetch.is_wanted = false;
            }
        }
    }
}

/// Whether these authors of a round are a quorum, and all that the round above is known to cite.
fn is_enough(authors: &MemberSet, round: Round, held: &Holdings) -> bool {
    let above = held.rounds.get(&held.dag.at(round + 1));
    held.dag.is_quorum(authors) && above.is_none_or(|above| above.cited.is_subset(authors))
}

impl Ord for Lack {
    fn cmp(&self, other: &Lack) -> Ordering {
        self.height.cmp(&other.height)
    }
}

impl PartialOrd for Lack {
    fn partial_cmp(&self, other: &Lack) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Lack {
    fn eq(&self, other: &Lack) -> bool {
        self.height == other.height
    }
}

impl Eq for Lack {}

impl fetch::Want for Lack {
    fn answer_bytes(&self) -> usize {
        self.bytes
    }
}

impl Sources<Lack> for Surroundings<'_> {
    fn round_trip(&self) -> Duration {
        self.timing.round_trip()
    }

    fn bits_s(&self, _: Class) -> u64 {
        self.catch_up_bits_s
    }

    fn holders(&self, lack: &Lack) -> MemberSet {
        self.suppliers(Height { round: lack.height.round + 2, ..lack.height }).into_iter().collect()
    }
}
