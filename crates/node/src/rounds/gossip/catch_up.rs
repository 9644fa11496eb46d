//! Fetching the rounds that the fleet has left behind, each from one neighbour and in one answer.
//!
//! [Asking](super::asking) is made for the live round: it asks several neighbours for a little, in
//! datagrams, and a step at a time. On a link that has fallen behind, those are the packets that get
//! lost. So a node that lags asks for whole rounds, lowest first, on a stream and at the pace of its link.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{Height, MemberId, MemberSet, Round};
use tidewatch_mesh::Class;
use tidewatch_mesh::fetch::{self, Fetcher, Peers, Receipt, Sources, Verdict};
use tidewatch_order::lists::View;

use super::needs::{Need, Why};
use super::{Inbox, Surroundings};
use crate::Payload;

/// For one round. The first answer may be a liar's, or come from a node that jumped over it.
const ASKS_MAX: u32 = 3;
/// Until answers have shown better: a total, a list and a few cargo events.
const ROUND_BYTES_GUESS: usize = 1200;
/// Above the frontier: all that lies between a certificate's floor and the fleet.
const WINDOW_ROUNDS: Round = 32;

pub(super) struct CatchUp {
    fetcher: Fetcher<Lack>,
    rounds: BTreeMap<Height, Fetch>,
    round_bytes: usize,
}

/// An answer names only its height, so the guess at its length is no part of what this is.
#[derive(Debug, Clone, Copy)]
struct Lack {
    height: Height,
    bytes: usize,
}

#[derive(Default)]
struct Fetch {
    asks: u32,
    is_answered: bool,
    /// Answers that have come, and are yet to be judged.
    receipts: Vec<Receipt<Lack>>,
}

impl Default for CatchUp {
    fn default() -> CatchUp {
        let (fetcher, rounds) = Default::default();
        CatchUp { fetcher, rounds, round_bytes: ROUND_BYTES_GUESS }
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

    pub fn is_fetching(&self, height: Height) -> bool {
        self.fetcher.wants().any(|lack| lack.height == height)
    }

    /// Says whether the peer was asked for it.
    pub fn answered(&mut self, peer: MemberId, height: Height, bytes: usize) -> bool {
        let Some(receipt) = self.fetcher.answered(peer, &Lack { height, bytes }) else {
            return false;
        };
        self.fetcher.weigh(&receipt, bytes);
        let fetch = self.rounds.entry(height).or_default();
        fetch.is_answered = true;
        fetch.receipts.push(receipt);
        // Long rounds come in runs, and a guess that is too short makes an answer late.
        self.round_bytes = bytes
            .min(4 * self.round_bytes)
            .max(self.round_bytes * 7 / 10)
            .max(ROUND_BYTES_GUESS / 4);
        true
    }

    /// Whom to ask now, and for which round.
    pub fn ask(
        &mut self,
        now: Duration,
        (view, inboxes, needs): (&View<Payload>, &BTreeMap<Height, Inbox>, &[Need]),
        around: &Surroundings,
        peers: &mut Peers,
        rng: &mut impl Rng,
    ) -> Vec<(MemberId, Height)> {
        let floor = view.at(view.floor());
        let is_here = |height: &Height| {
            let has_all = |Inbox { sums, .. }: &Inbox| view.is_quorum(sums.signatures.authors());
            *height < floor || inboxes.get(height).is_some_and(has_all)
        };
        for (height, fetch) in self.rounds.iter_mut().filter(|(_, it)| !it.receipts.is_empty()) {
            let verdict = if is_here(height) { Verdict::Good } else { Verdict::Lacking };
            fetch.receipts.drain(..).for_each(|it| self.fetcher.settle(it, verdict, peers));
        }
        self.rounds = self.rounds.split_off(&floor);
        for lack in self.fetcher.exhausted() {
            self.rounds.entry(lack.height).or_default().asks = ASKS_MAX;
        }
        let is_over = |&round: &Round| !around.suppliers(view.at(round + 2)).is_empty();
        let has_hole = |height: Height| {
            let is_unanswered = self.rounds.get(&height).is_none_or(|it| !it.is_answered);
            around.is_behind
                && is_unanswered
                && needs.iter().any(|need| need.height == height && need.why != Why::Unfit)
        };
        let rounds = view.floor()..view.frontier() + WINDOW_ROUNDS;
        let lacking = rounds.filter(|&it| !is_here(&view.at(it)) || has_hole(view.at(it)));
        let mut wanted = Vec::from_iter(lacking.take_while(is_over).map(|round| view.at(round)));
        // On the word of a few, a liar could have every node fetch rounds that are yet to be signed.
        wanted.retain(|height| around.is_behind || height.round <= view.frontier() + 1);
        wanted.retain(|height| {
            self.rounds.get(height).is_none_or(|it| it.asks < ASKS_MAX)
                || self.fetcher.in_flight().any(|it| it.want.height == *height)
        });
        self.fetcher.retain(|lack| wanted.contains(&lack.height));
        for height in wanted {
            self.fetcher.want(Lack { height, bytes: self.round_bytes }, Class::DecisionCatchUp);
        }
        let requests = self.fetcher.ask(now, around, peers, rng).into_iter();
        let ask = |fetch::Request { peer, want: Lack { height, .. }, .. }| {
            self.rounds.entry(height).or_default().asks += 1;
            (peer, height)
        };
        requests.map(ask).collect()
    }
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
