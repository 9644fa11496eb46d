//! A stretch of history in which what one honest member holds reaches the rest within a bound.
//!
//! Honest members do just what the production [`Conduct`] says, when it says. Liars see everything at
//! once, set every delay within the bound, and can slip a member events just before it signs. The
//! calm ends well when every member is cleared, and has ordered a proposal that all of them hold,
//! or in an idle fleet a new head.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use tidewatch_fleet::{MemberSet, NOBODY, Now, Round};
use tidewatch_order::{Conduct, Due, Lane, Leave, PAYLOAD_BLOCK_REACH, Role};

use crate::plots::Liars;
use crate::world::{Freight, Id, Item, Kind, World, checked, member};
use crate::{Slip, Tally, Violation};

/// Patience is at its longest after 100, and then two honest listers in a row are all that it takes.
const ROUNDS_MAX: Round = 240;
/// So that liars have their election open before the proposal is made.
const PROPOSED_AFTER_ROUNDS: Round = 8;
const OVERDUE_ROUNDS: Round = 10;
/// That many heads without the proposal are no accident.
const CENSORING_HEADS: usize = 40;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Task {
    Offer { id: Id, from: usize },
    Wake,
}

#[derive(Clone)]
pub struct Calm {
    pub world: World,
    pub liars: Liars,
    /// The honest members that are not dark.
    up: Vec<usize>,
    tasks: BTreeSet<(Duration, usize, Task)>,
    offered: HashSet<(usize, Id)>,
    /// How much of each member's log has been passed on.
    relayed: Vec<usize>,
    /// How many rounds have passed, in any epoch, and the frontier when that was last counted.
    rounds: Round,
    frontier: Round,
    /// How many entries the order had before it.
    first: usize,
}

impl Calm {
    pub fn begin(mut world: World, liars: Liars) -> Result<Calm, Violation> {
        let up = Vec::from_iter((0..world.honest).filter(|&it| Some(it) != liars.dark(&world)));
        // A liar's certificate is as good as any, and one that an honest member holds travels.
        let helped = world.nodes[world.honest..].iter().filter_map(|it| it.disk.certificate).max();
        if let Some(head) = world.best_certificate().max(helped.filter(|_| liars.are_helpful())) {
            up.iter().for_each(|&at| world.adopt(at, head));
        }
        let (frontier, relayed) = (world.all().view.frontier(), vec![0; world.honest]);
        let (tasks, offered, first) = (BTreeSet::new(), HashSet::new(), world.entries.len());
        let mut calm =
            Calm { world, liars, up, tasks, offered, relayed, rounds: 0, frontier, first };
        calm.wake_all()?;
        Ok(calm)
    }

    /// Goes on until another round has a quorum. Says false if the calm has ended well before that.
    pub fn play_round(&mut self) -> Result<bool, Violation> {
        let round = self.rounds;
        while self.rounds == round && !self.has_ended() {
            if self.tasks.is_empty() {
                self.call_rolls()?;
            }
            match self.tasks.pop_first().filter(|_| self.rounds < ROUNDS_MAX) {
                Some((when, at, task)) => self.perform(when, at, task)?,
                None => return Err(self.failure()),
            }
        }
        Ok(!self.has_ended())
    }

    /// Plays the rest, and checks every node.
    pub fn finish(mut self) -> Result<Tally, Violation> {
        while self.play_round()? {}
        self.check_forks()?;
        self.world.check_everyone()?;
        let events = self.world.events.len() as u64;
        Ok(Tally { events, longest_calm: self.rounds, ..self.world.tally })
    }

    fn has_ordered(&self, at: usize, item: Item) -> bool {
        self.world.entries[..self.world.nodes[at].position].iter().rev().any(|it| it.has(item))
    }

    fn has_ended(&self) -> bool {
        let is_well = |&at: &usize| {
            let node = &self.world.nodes[at];
            let has_got_on = match self.liars.is_fleet_idle() {
                true => node.order.last_head() > PROPOSED_AFTER_ROUNDS,
                false => self.has_ordered(at, Item::Proposal),
            };
            node.clearance.is_cleared() && !node.order.is_closed() && has_got_on
        };
        self.rounds >= PROPOSED_AFTER_ROUNDS && self.up.iter().all(is_well)
    }

    fn failure(&self) -> Violation {
        let reached = self.up.iter().map(|&at| self.world.nodes[at].position).min().unwrap_or(0);
        let heads =
            self.world.entries[..reached].iter().skip(self.first).filter(|it| it.is_head()).count();
        match self.up.iter().all(|&at| self.has_ordered(at, Item::Proposal)) {
            true if self.world.nonces().next().is_some() => Violation::NeverCleared,
            false if heads >= CENSORING_HEADS => Violation::Censored,
            _ => Violation::Halt,
        }
    }

    /// Nothing is on its way, so the fleet is stalled.
    fn call_rolls(&mut self) -> Result<(), Violation> {
        let waiting = self.world.nonces().count();
        self.up.clone().into_iter().try_for_each(|at| self.world.call_roll(at))?;
        if self.world.nonces().count() < waiting { self.wake_all() } else { Ok(()) }
    }

    fn wake_all(&mut self) -> Result<(), Violation> {
        self.tasks.extend(self.up.iter().map(|&at| (self.world.uptime, at, Task::Wake)));
        self.react()
    }

    fn perform(&mut self, when: Duration, at: usize, task: Task) -> Result<(), Violation> {
        self.world.uptime = when;
        if let Task::Offer { id, from } = task {
            let is_held = self.world.nodes[at].held.contains(&id);
            if is_held || !self.world.give(at, id, Leave::Unasked, Some(from)) {
                return Ok(());
            }
        }
        while self.step(at)? {}
        self.certify_closing()?;
        self.react()
    }

    /// Liars move, and then all that any honest member has newly taken is sent on its way.
    fn react(&mut self) -> Result<(), Violation> {
        self.liars.react(&mut self.world)?;
        let frontier = self.world.all().view.frontier();
        self.rounds += frontier.saturating_sub(self.frontier);
        self.frontier = frontier;
        for &from in &self.up {
            let unsent = self.relayed[from]..self.world.nodes[from].log.len();
            self.relayed[from] = unsent.end;
            for index in unsent {
                let id = self.world.nodes[from].log[index];
                self.tasks.insert((self.world.uptime, from, Task::Wake));
                // Nobody is sure to pass on a liar's payload block, or to ask for it unless it
                // wins.
                let event = &self.world.events[id];
                if matches!(event.kind, Kind::PayloadBlock(_))
                    && !self.world.is_honest(event.author)
                {
                    continue;
                }
                for &to in self.up.iter().filter(|&&to| to != from) {
                    if self.offered.insert((to, id)) {
                        let when = self.world.uptime + self.liars.delay(&mut self.world, to, id);
                        self.tasks.insert((when, to, Task::Offer { id, from }));
                    }
                }
            }
        }
        Ok(())
    }

    /// Liars don't attest, so it takes over a third of the weight in honest members.
    fn certify_closing(&mut self) -> Result<(), Violation> {
        let closed = self.up.iter().copied().filter(|&at| self.world.nodes[at].order.is_closed());
        let (closed, roster) = (MemberSet::from_iter(closed.map(member)), &self.world.rosters[0]);
        if roster.weight_of(&closed) < roster.honest_minimum() {
            return Ok(());
        }
        let head = self.world.entries.iter().position(|it| it.closes).expect("some have taken it");
        self.up.iter().for_each(|&at| self.world.adopt(at, head));
        self.wake_all()
    }

    fn conduct(&self, at: usize) -> Conduct<'_, Freight> {
        let node = &self.world.nodes[at];
        let is_pending = !self.pending(at, 0).is_empty() && !self.world.has(Slip::IgnoresOutsize);
        Conduct {
            me: member(at),
            now: Now { wall: self.world.clock(), uptime: self.world.uptime },
            view: &node.view,
            order: &node.order,
            clearance: &node.clearance,
            quorums: &node.quorums,
            oldest_pending_rounds: if is_pending { self.rounds - PROPOSED_AFTER_ROUNDS } else { 0 },
            cites_proposal_blocks: true,
            is_payload_block_coming: false,
            loners: &NOBODY,
        }
    }

    /// What a member has held for at least so many rounds. A nonce stays until its owner is cleared.
    fn pending(&self, at: usize, rounds: Round) -> Vec<Item> {
        let proposal = Some(Item::Proposal)
            .filter(|&it| !self.liars.is_fleet_idle() && !self.has_ordered(at, it));
        let nonces =
            self.world.nonces().filter(|_| !self.world.has(Slip::NoncesOnlyInProposalBlocks));
        nonces.chain(proposal).filter(|_| self.rounds >= PROPOSED_AFTER_ROUNDS + rounds).collect()
    }

    /// Takes in what a member holds, and signs one event if one is due. Says whether to go on.
    fn step(&mut self, at: usize) -> Result<bool, Violation> {
        let servers = (!self.liars.are_helpful()).then_some(&self.up[..]);
        self.world.advance(at, servers)?;
        self.world.try_nonce(at)?;
        let node = &mut self.world.nodes[at];
        node.quorums.note(&node.view, self.world.uptime);
        if self.world.has_stopped(at) {
            return Ok(false);
        }
        match self.conduct(at).next_list() {
            Due::Now(round) => return self.publish(at, round).map(|()| true),
            Due::At(when) => _ = self.tasks.insert((when, at, Task::Wake)),
            Due::Idle => {}
        }
        match self.conduct(at).next_round_block() {
            Due::Now(round_block) => {
                if !self.liars.slip_in(
                    &mut self.world,
                    at,
                    Lane::RoundBlock,
                    round_block.height.round,
                ) {
                    self.stand(at, round_block.height.round)?;
                    assert!(self.world.reserve(at, Lane::RoundBlock, round_block.height));
                    self.world.add_round_block(member(at), round_block)?;
                }
                return Ok(true);
            }
            Due::At(when) => _ = self.tasks.insert((when, at, Task::Wake)),
            Due::Idle => {}
        }
        Ok(false)
    }

    fn publish(&mut self, at: usize, round: Round) -> Result<(), Violation> {
        self.liars.slip_in(&mut self.world, at, Lane::of_list(round), round);
        let carries = round.is_multiple_of(2) || !self.world.has(Slip::ListsCarryInOneChain);
        let items = if carries && !self.liars.is_proposal_outsize() {
            self.pending(at, OVERDUE_ROUNDS)
        } else {
            Vec::new()
        };
        let list = self.conduct(at).list(round, self.world.freight(items));
        let (list, parents) =
            list.zip(self.world.nodes[at].view.listable(round)).expect("it is due");
        assert!(self.world.reserve(at, Lane::of_list(round), list.height));
        self.world.add_list(list, parents).map(drop)
    }

    /// As late as it may.
    fn stand(&mut self, at: usize, round: Round) -> Result<(), Violation> {
        let (conduct, load) = (self.conduct(at), self.world.freight(self.pending(at, 0)));
        if let Some(payload_block) = conduct
            .payload_block(round, Role::CandidateBlock, load)
            .filter(|_| conduct.stands_in(round))
        {
            assert!(self.world.reserve(at, Lane::CandidateBlock, payload_block.height));
            self.world.add_payload_block(payload_block)?;
        }
        Ok(())
    }

    /// Once disputes are followed up, a member that holds honest round blocks for two variants has
    /// the proof.
    fn check_forks(&mut self) -> Result<(), Violation> {
        for &at in self.up.iter().filter(|_| !self.world.has_lost_a_disk) {
            let view = &self.world.nodes[at].view;
            // A start from a certificate drops a payload block whose list is below the floor.
            let lowest = if view.floor() == 0 { 0 } else { view.floor() + PAYLOAD_BLOCK_REACH };
            for round in lowest..view.frontier() {
                let disputes = self.world.nodes[at].view.disputes(round);
                for dispute in
                    disputes.iter().filter(|_| self.world.slip != Some(Slip::IgnoresDisputes))
                {
                    let Some(id) =
                        self.world.ids.get(&(dispute.claim.author, dispute.claim.content))
                    else {
                        continue;
                    };
                    let serves = |it: &usize| {
                        dispute.citers.contains(member(*it))
                            && self.world.nodes[*it].held.contains(id)
                    };
                    if self.up.iter().any(serves) {
                        self.world.nodes[at].view.take_header(&checked(dispute.claim));
                        self.world.tally.disputes += 1;
                    }
                }
                let view = &self.world.nodes[at].view;
                let honest = view
                    .round_blocks(round + 1)
                    .filter(|it| it.2.iter().any(|it| self.world.is_honest(it)));
                let cited = Vec::from_iter(BTreeSet::from_iter(
                    honest.flat_map(|it| it.1.payload_blocks.iter()),
                ));
                if cited
                    .windows(2)
                    .any(|it| it[0].0 == it[1].0 && !view.forkers().contains(it[0].0.author))
                {
                    return Err(Violation::UnprovenFork);
                }
            }
        }
        let accused = |&at: &usize| {
            self.world.nodes[at].view.forkers().iter().any(|it| self.world.is_honest(it))
        };
        if self.up.iter().any(accused) { Err(Violation::SignsTwice) } else { Ok(()) }
    }
}
