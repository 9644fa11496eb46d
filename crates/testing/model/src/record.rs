//! What must hold of every node at every step: one order, one verdict, honest time, and true freshness.

use std::collections::BTreeSet;

use rand::Rng;
use tidewatch_fleet::{Hash, Height, MemberId, Round, Timestamp};
use tidewatch_order::{
    Clearance, Count, Fences, Lane, Leave, Next, PAYLOAD_BLOCK_REACH, Role, Slot, Timing, Winner,
};

use crate::storm::STALL;
use crate::world::{Disk, Freight, Id, Item, Kind, Node, World, member};
use crate::{Slip, Violation};

/// All that a winner hands the ledger.
#[derive(Debug, Clone, PartialEq)]
pub struct Handed {
    pub height: Height,
    pub slot: Slot,
    pub hash: Hash,
    pub time: Timestamp,
    pub missed: Option<Timestamp>,
    pub loads: Vec<Freight>,
}

#[derive(Clone)]
pub struct Entry {
    pub handed: Handed,
    pub agreed_time: Timestamp,
    pub closes: bool,
    /// How many events there were when it was first final anywhere.
    pub since: Id,
}

/// What all nodes have shown of one winner. Every proof of freshness rests on the first being the lower.
#[derive(Clone, Default)]
pub struct Finality {
    /// The highest round whose quorum a node that lacked it took to be needed for it.
    needs: Round,
    /// The frontiers of the nodes that took it.
    taken_at: BTreeSet<Round>,
}

impl Entry {
    pub fn is_head(&self) -> bool {
        self.handed.slot.role == Role::CandidateBlock
    }

    pub fn has(&self, item: Item) -> bool {
        self.handed.loads.iter().any(|load| load.items.contains(&item))
    }
}

impl World {
    /// Takes a node's order as far as it goes. It fetches winners from the nodes `among`, if that is
    /// given, and else from liars.
    pub fn advance(&mut self, at: usize, among: Option<&[usize]>) -> Result<(), Violation> {
        if at == self.honest + 1 && self.nodes[at].position == 0 {
            let Some(last) = self.entries.iter().position(|it| it.closes) else { return Ok(()) };
            self.nodes[at].position = last + 1;
        }
        loop {
            let node = &mut self.nodes[at];
            let agreed = self.entries[..node.position].last().map(|it| it.agreed_time);
            let deadlines = |winner: &Winner<Freight>| {
                let own = winner.loads().filter_map(|load| load.deadline);
                own.chain(agreed.map(|it| it.before(STALL / 2)))
                    .filter(|&it| it > winner.time)
                    .collect()
            };
            match node.order.next(&node.view, deadlines) {
                Next::Winner(winner) => self.enter(at, &winner, agreed.unwrap_or_default())?,
                Next::Lacks(round, slot, hash) if self.fetch(at, (round, slot, hash), among) => {}
                _ => break,
            }
        }
        self.note_waiting(at);
        Ok(())
    }

    /// A nonce shows a false claim only if it falls in just the right place, so each claim is kept.
    fn note_waiting(&mut self, at: usize) {
        let Node { order, position, .. } = &self.nodes[at];
        let open = order.open_round();
        let needs = (open..).take_while(|&it| order.has_all_before(it)).last().unwrap_or(0);
        self.tally.put_off += u64::from(needs > open + 3);
        let finality = self.finality.entry(*position).or_default();
        finality.needs = finality.needs.max(needs);
    }

    fn fetch(
        &mut self,
        to: usize,
        payload_block: (Round, Slot, Hash),
        among: Option<&[usize]>,
    ) -> bool {
        let (round, slot, hash) = payload_block;
        let Some(&id) = self.ids.get(&(slot.author, hash)) else { return false };
        let view = &self.nodes[to].view;
        let citing =
            view.round_blocks(round + 1).filter(|it| it.1.payload_blocks.contains(&(slot, hash)));
        let citer = citing.flat_map(|it| it.2.iter()).find(|&it| !view.forkers().contains(it));
        let leave = citer.map_or(Leave::Unasked, Leave::Of);
        let holder =
            |among: &[usize]| among.iter().copied().find(|&it| self.nodes[it].held.contains(&id));
        match among.map(holder) {
            Some(None) => false,
            from => !self.nodes[to].held.contains(&id) && self.give(to, id, leave, from.flatten()),
        }
    }

    fn enter(
        &mut self,
        at: usize,
        winner: &Winner<Freight>,
        agreed: Timestamp,
    ) -> Result<(), Violation> {
        let Winner { payload_block, time, missed, .. } = winner;
        let handed = Handed {
            height: payload_block.height,
            slot: payload_block.slot,
            hash: payload_block.hash(),
            time: *time,
            missed: *missed,
            loads: winner.loads().cloned().collect(),
        };
        let position = self.nodes[at].position;
        match self.entries.get(position) {
            Some(entry) if entry.handed != handed => return Err(Violation::TwoOrders),
            Some(_) => {}
            None => {
                self.check_time(&handed, agreed)?;
                let (agreed_time, since) = (agreed.max(*time), self.events.len());
                let mut entry = Entry { handed, agreed_time, closes: false, since };
                let is_first_epoch = payload_block.height.epoch == self.rosters[0].epoch;
                entry.closes = is_first_epoch && entry.is_head() && entry.has(Item::Motion);
                self.tally.winners += 1;
                self.tally.missed_deadlines += u64::from(missed.is_some());
                self.tally.epochs_closed += u64::from(entry.closes);
                self.entries.push(entry);
            }
        }
        self.nodes[at].position += 1;
        if self.entries[position].closes && !self.has(Slip::OrdersPastTheClose) {
            self.nodes[at].order.close();
        }
        self.finality.entry(position).or_default().taken_at.insert(self.nodes[at].view.frontier());
        Ok(())
    }

    fn check_time(&mut self, handed: &Handed, agreed: Timestamp) -> Result<(), Violation> {
        let Height { epoch, round } = handed.height;
        let reach =
            Height { epoch, round: round.saturating_sub(PAYLOAD_BLOCK_REACH) }..handed.height;
        let clocks = self.events.iter().filter_map(|event| match &event.kind {
            Kind::RoundBlock(round_block, _)
                if self.is_honest(event.author) && reach.contains(&round_block.height) =>
            {
                Some(round_block.time)
            }
            _ => None,
        });
        if !(clocks.clone().min()..=clocks.max()).contains(&Some(handed.time)) {
            return Err(Violation::DishonestTime);
        }
        self.tally.old_lists += u64::from(handed.time < agreed.before(STALL / 2));
        let cited = self.events.iter().filter_map(|event| match &event.kind {
            Kind::RoundBlock(round_block, _) if self.is_honest(event.author) => round_block
                .payload_blocks
                .contains(&(handed.slot, handed.hash))
                .then_some(round_block.time),
            _ => None,
        });
        let deadlines = handed.loads.iter().filter_map(|load| load.deadline);
        let first_met = deadlines.filter(|&it| it > handed.time && Some(it) > handed.missed).min();
        if handed.missed.is_some() && cited.clone().max() <= handed.missed {
            return Err(Violation::DishonestTime);
        }
        match first_met.is_some() && cited.min() > first_met {
            true => Err(Violation::StaleWinner),
            false => Ok(()),
        }
    }

    /// Holds every verdict that a view has, in any row, against all that any view has had.
    pub fn check_verdicts(&mut self, at: usize) -> Result<(), Violation> {
        let (view, epoch) = (&self.nodes[at].view, self.nodes[at].epoch());
        let certified = self.nodes[at].disk.certificate.map(|it| self.entries[it].handed.height);
        for event in self.events.iter().filter(|it| it.height.epoch == epoch) {
            let Kind::PayloadBlock(payload_block) = &event.kind else { continue };
            let recounts = payload_block
                .load
                .deadline
                .into_iter()
                .flat_map(|it| [Timing::By(it), Timing::After(it)]);
            for timing in [None]
                .into_iter()
                .chain(recounts.map(Some))
                .filter(|_| Some(event.height) > certified)
            {
                let count = Count { round: event.height.round, timing };
                for (row, vote) in view.verdicts(count, payload_block.slot).take(4) {
                    let first = self
                        .verdicts
                        .entry((epoch, count, payload_block.slot))
                        .or_insert_with(|| {
                            self.tally.long_elections += u64::from(row >= 5);
                            vote
                        });
                    if *first != vote {
                        return Err(Violation::TwoVerdicts);
                    }
                }
            }
        }
        Ok(())
    }

    /// Any load might hold a nonce, drawn by any member just before the event was made. Whatever a
    /// node would conclude from that, or from a round block of its own, must be true.
    pub fn check_freshness(&mut self, at: usize) -> Result<(), Violation> {
        let (node, me) = (&self.nodes[at], member(at.min(self.honest - 1)));
        let signed = |round| {
            let own = (me, node.view.at(round), Lane::RoundBlock);
            self.events.iter().position(|it| (it.author, it.height, it.lane) == own)
        };
        let lowest = node.view.frontier().saturating_sub(8);
        for (round, moment) in node.view.freshness((me, lowest), |load| Some(load.born), signed) {
            let was_final = self.entries.iter().take_while(|it| it.since <= moment).count();
            if node.order.has_all_before(round) && node.position < was_final {
                return Err(Violation::StaleRead);
            }
            let mut amnesiac = Clearance::at_start(Fences::default(), true);
            if amnesiac.clear_by_nonce(node.view.at(round), &node.order) {
                self.tally.proofs_of_freshness += 1;
                self.check_clearance(&amnesiac, moment, |it, _| self.is_honest(it))?;
            }
        }
        Ok(())
    }

    /// It must not allow a place that was used before `moment`, among those that `matter`.
    pub fn check_clearance(
        &self,
        clearance: &Clearance,
        moment: Id,
        matter: impl Fn(MemberId, Height) -> bool,
    ) -> Result<(), Violation> {
        let mut used = self.events[..moment].iter().filter(|it| matter(it.author, it.height));
        match used.any(|it| clearance.may_sign(it.lane, it.height)) {
            true => Err(Violation::SignsTwice),
            false => Ok(()),
        }
    }

    pub fn check_node(&mut self, at: usize) -> Result<(), Violation> {
        self.advance(at, None)?;
        self.check_verdicts(at)?;
        self.check_freshness(at)
    }

    /// Every node, and onlookers who hold events at random, some of them from a certificate up.
    pub fn check_everyone(&mut self) -> Result<(), Violation> {
        (0..self.nodes.len()).try_for_each(|at| self.check_node(at))?;
        for onlooker in 0..4 {
            let at = self.nodes.len();
            self.nodes.push(Node::new(self.rosters[0].clone(), Disk::default()));
            if let Some(head) = self.pick(self.certifiable()).filter(|_| onlooker >= 2) {
                self.adopt(at, head);
            }
            let odds = self.rng.random_range(0.3..1.0);
            for id in 0..self.rng.random_range(self.events.len() / 2..=self.events.len()) {
                if self.chance(odds) {
                    self.give(at, id, Leave::Unasked, None);
                }
            }
            self.check_node(at)?;
            self.nodes.pop();
        }
        match self.finality.values().any(|it| it.taken_at.iter().any(|&at| at <= it.needs)) {
            true => Err(Violation::FinalTooSoon),
            false => Ok(()),
        }
    }
}
