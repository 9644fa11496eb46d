//! Fetching the rounds that the fleet has left behind.
//!
//! [Asking](super::asking) is made for the live round: it asks several neighbours for a little, in
//! datagrams, and a step at a time. On a link that has fallen behind, those are the packets that get
//! lost. So a node that lags asks for whole rounds, lowest first, on a stream and at the pace of its link.
//!
//! It asks one neighbour for a *run* of them. A stream is slow to notice that its last packet was lost,
//! and every round above has to wait for that.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{Height, MemberId, MemberSet, Round};
use tidewatch_mesh::Class;
use tidewatch_mesh::fetch::{self, Fetcher, Peers, Receipt, Sources, Verdict};
use tidewatch_order::View;

use super::{Inbox, Surroundings};
use crate::Payload;
use crate::wire::Place;

/// For one round. The first answer may be a liar's, or come from a node that jumped over it.
const ASKS_MAX: u32 = 3;
/// Until answers have shown better: a total, a list and a few cargo events.
const ROUND_BYTES_GUESS: usize = 1200;
/// Above the frontier: all that lies between a certificate's floor and the fleet.
const WINDOW_ROUNDS: Round = 32;

/// About a third of a second of a faded link.
const RUN_ROUNDS_MAX: usize = 8;

pub(super) struct CatchUp {
    fetcher: Fetcher<Lack>,
    /// The rounds that are still wanted of each run, by its last.
    runs: BTreeMap<Height, Vec<Height>>,
    /// Each round that a peer has been asked for, with its run.
    awaited: BTreeMap<(Height, MemberId), Height>,
    /// How often each round has been answered for.
    answers: BTreeMap<Height, u32>,
    /// Runs that have come, and are yet to be judged.
    receipts: Vec<Receipt<Lack>>,
    round_bytes: usize,
}

/// A run, by its last round. The guess at its length is no part of what it is.
#[derive(Debug, Clone, Copy)]
struct Lack {
    height: Height,
    bytes: usize,
}

impl Default for CatchUp {
    fn default() -> CatchUp {
        let (fetcher, runs, awaited, answers, receipts) = Default::default();
        CatchUp { fetcher, runs, awaited, answers, receipts, round_bytes: ROUND_BYTES_GUESS }
    }
}

impl CatchUp {
    pub fn unlink(&mut self, peer: MemberId, peers: &mut Peers) {
        self.fetcher.unlink(peer, peers);
        self.awaited.retain(|&(_, asked), _| asked != peer);
    }

    /// The bytes that each peer is expected to send.
    pub fn owed(&self) -> impl Iterator<Item = (MemberId, usize)> {
        self.fetcher.unanswered().map(|request| (request.peer, request.want.bytes))
    }

    pub fn is_fetching(&self, height: Height) -> bool {
        self.runs.values().any(|run| run.contains(&height))
    }

    /// Says whether the peer was asked for it.
    pub fn answered(&mut self, peer: MemberId, height: Height, bytes: usize) -> bool {
        let Some(run) = self.awaited.remove(&(height, peer)) else { return false };
        *self.answers.entry(height).or_default() += 1;
        if !self.awaited.iter().any(|(&(_, asked), &of)| (asked, of) == (peer, run)) {
            self.receipts.extend(self.fetcher.answered(peer, &Lack { height: run, bytes }));
        }
        let bytes = bytes.clamp(ROUND_BYTES_GUESS / 2, 4 * self.round_bytes);
        self.round_bytes = (3 * self.round_bytes + bytes) / 4;
        true
    }

    /// Whom to ask now, and for which round.
    pub fn ask(
        &mut self,
        now: Duration,
        (view, inboxes): (&View<Payload>, &BTreeMap<Height, Inbox>),
        around: &Surroundings,
        peers: &mut Peers,
        rng: &mut impl Rng,
    ) -> Vec<(MemberId, Height)> {
        let floor = view.at(view.floor());
        self.answers = self.answers.split_off(&floor);
        self.awaited = self.awaited.split_off(&(floor, MemberId(0)));
        for receipt in std::mem::take(&mut self.receipts) {
            let run = self.runs.remove(&receipt.want.height).unwrap_or_default();
            let is_good =
                run.iter().all(|it| inboxes.get(it).is_some_and(|it| it.has_quorum(view)));
            self.runs.extend((!is_good).then_some((receipt.want.height, run)));
            self.fetcher.settle(
                receipt,
                if is_good { Verdict::Good } else { Verdict::Lacking },
                peers,
            );
        }
        let mut lacking = self.lacking((view, inboxes), around);
        self.runs.retain(|_, run| {
            run.retain(|height| lacking.remove(height));
            !run.is_empty()
        });
        self.fetcher.retain(|lack| self.runs.contains_key(&lack.height));
        for run in Vec::from_iter(lacking).chunks(RUN_ROUNDS_MAX) {
            let lack = Lack { height: run[run.len() - 1], bytes: run.len() * self.round_bytes };
            self.runs.entry(lack.height).or_default().extend(run);
            self.fetcher.want(lack, Class::DecisionCatchUp);
        }
        let mut asked = Vec::new();
        for fetch::Request { peer, want, .. } in self.fetcher.ask(now, around, peers, rng) {
            for &height in &self.runs[&want.height] {
                self.awaited.insert((height, peer), want.height);
                asked.push((peer, height));
            }
        }
        asked
    }

    /// The rounds that neighbours have left behind, of which this node has no quorum or no list.
    fn lacking(
        &self,
        (view, inboxes): (&View<Payload>, &BTreeMap<Height, Inbox>),
        around: &Surroundings,
    ) -> BTreeSet<Height> {
        // On the word of a few, a liar could have every node fetch rounds that are yet to be signed.
        let above = if around.is_behind { WINDOW_ROUNDS } else { 2 };
        let overdue_from = |round: Round| {
            let (inbox, answers) =
                (inboxes.get(&view.at(round)), self.answers.get(&view.at(round)));
            match inbox.filter(|inbox| inbox.has_quorum(view)) {
                None => (answers < Some(&ASKS_MAX)).then_some((round, round + 2)),
                Some(inbox) => (around.is_behind && answers.is_none() && !inbox.has_list())
                    .then_some((round, round + 4)),
            }
        };
        let lacking = (view.floor()..view.frontier() + above).filter_map(overdue_from);
        let over = lacking.take_while(|&(_, from)| !around.suppliers(view.at(from)).is_empty());
        over.map(|(round, _)| view.at(round)).collect()
    }
}

impl Inbox {
    fn has_quorum(&self, view: &View<Payload>) -> bool {
        view.is_quorum(self.sums.signatures.authors())
    }

    fn has_list(&self) -> bool {
        self.solos.firsts.keys().any(|place| matches!(place, Place::List(_)))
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
