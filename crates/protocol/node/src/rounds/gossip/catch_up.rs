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
use tidewatch_order::{PAYLOAD_BLOCK_REACH, View};

use super::{Inbox, Surroundings};
use crate::Payload;
use crate::wire::{Parcel, Place, Solo};

/// For one round. The first answer may be a liar's, or come from a node that jumped over it.
const ASKS_MAX: u32 = 3;
/// Until answers have shown better: a total, a list and a few payload blocks.
const ROUND_BYTES_GUESS: usize = 1200;
/// Above the frontier: all that lies between a certificate's floor and the fleet.
const WINDOW_ROUNDS: Round = 72;

/// About a third of a second of a faded link.
const RUN_ROUNDS_MAX: usize = 8;

pub(super) struct CatchUp {
    /// A host is sending the rounds from this one up.
    pub pushed_from: Option<Height>,
    /// The first that is not ordered here.
    pub open_round: Round,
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
        CatchUp {
            pushed_from: None,
            open_round: 0,
            fetcher,
            runs,
            awaited,
            answers,
            receipts,
            round_bytes: ROUND_BYTES_GUESS,
        }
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
        self.pushed_from.is_some_and(|first| height >= first)
            || self.runs.values().any(|run| run.contains(&height))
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

    /// The rounds that neighbours have left behind, of which this node has no quorum, or not all else.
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
            match inbox.is_some_and(|inbox| inbox.has_quorum(view)) {
                false => (answers < Some(&ASKS_MAX)).then_some((round, round + 2)),
                true => (around.is_behind
                    && answers.is_none()
                    && round + PAYLOAD_BLOCK_REACH >= self.open_round
                    && !is_whole(round, view, inboxes))
                .then_some((round, round + 4)),
            }
        };
        let lacking = (view.floor()..view.frontier() + above).filter_map(overdue_from);
        let over = lacking.take_while(|&(_, from)| !around.suppliers(view.at(from)).is_empty());
        let over = over.map(|(round, _)| view.at(round));
        over.take_while(|&height| self.pushed_from.is_none_or(|first| height < first)).collect()
    }
}

impl Inbox {
    fn has_quorum(&self, view: &View<Payload>) -> bool {
        view.is_quorum(self.aggregates.signatures.authors())
    }
}

/// Whether a round's bodies are here, with all of it that is listed or cited. Stray pushes and rumours
/// of forks leave parts of many rounds, and to ask for the rest would take a round trip for each step.
fn is_whole(round: Round, view: &View<Payload>, inboxes: &BTreeMap<Height, Inbox>) -> bool {
    let Some(Inbox { aggregates, solos }) = inboxes.get(&view.at(round)) else { return false };
    let bodies = |round| {
        let aggregates = inboxes.get(&view.at(round)).map(|it| &it.aggregates).into_iter();
        aggregates.flat_map(|aggregates| {
            let parts =
                aggregates.signatures.aggregates().iter().flat_map(|aggregate| &aggregate.parts);
            parts.map(|(hash, _)| aggregates.body(hash))
        })
    };
    let is_here = |(place, hash): (Place, _)| {
        place.is_in(view, round, hash) || solos.waiting.contains_key(&(place, hash))
    };
    let count_lacking = |above| {
        let cited = bodies(above).flatten().flat_map(Place::cited_by);
        let cited = cited.filter(|(place, _)| place.below(view.at(above)) == Some(view.at(round)));
        BTreeSet::from_iter(cited.filter(|&it| !is_here(it))).len()
    };
    // No round waits for payload blocks, so a block that the pushes missed is asked for by
    // itself, if it wins.
    let has_payload_blocks = solos.firsts.keys().any(|place| place.slot().is_some());
    let is_readable = |parcel: &Parcel| match &parcel.event {
        _ if parcel.abridged.is_some() => false,
        // Pushes often miss a latecomer, whose round block is asked for by itself as soon as a list
        // names it.
        Solo::List(list) => {
            list.event.members.difference(aggregates.signatures.authors()).len() <= 1
        }
        Solo::PayloadBlock(_) => true,
    };
    solos
        .firsts
        .iter()
        .any(|(&place, &hash)| matches!(place, Place::List(_)) && is_here((place, hash)))
        && solos.waiting.values().all(|it| is_readable(&it.parcel))
        && bodies(round).all(|it| it.is_some())
        && count_lacking(round + 1) <= usize::from(has_payload_blocks)
        && count_lacking(round + 2) == 0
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
