//! All that anyone has signed, and the nodes that hold parts of it in production [`View`]s.
//!
//! Signatures are taken as given: an event exists only if its author's side of the model made it.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use tidewatch_fleet::{
    Aggregate, BlsSignature, CheckedAggregate, Epoch, Hash, Height, MemberId, MemberSet, Purpose,
    Roster, Round, Signature, Timestamp, trial,
};
use tidewatch_order::{
    Checked, Citation, Claimed, Clearance, Count, Fences, Lane, Leave, List, Order, Parents,
    PayloadBlock, Quorums, RoundBlock, Signed, Slot, Unfit, View, Vote,
};

use crate::record::{Entry, Finality};
use crate::{Slip, Tally, Violation};

/// An index of `World::events`, which are in the order of their making. So it is also a moment.
pub type Id = usize;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize)]
pub enum Item {
    /// What every honest member wants to see ordered.
    Proposal,
    FreshnessNonce(usize),
    /// A head that orders this closes the first epoch.
    Motion,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize)]
pub struct Freight {
    /// Stands for a nonce that some node drew just before the event was made.
    pub born: Id,
    pub items: Vec<Item>,
    pub deadline: Option<Timestamp>,
    /// The crew that a dispatch grants, and as much of that as the hash covers.
    #[serde(skip)]
    pub crew: u8,
    pub hashed_crew: Option<u8>,
}

#[derive(Clone)]
pub enum Kind {
    RoundBlock(RoundBlock, CheckedAggregate),
    List(Checked<List<Freight>>, Parents),
    PayloadBlock(Checked<PayloadBlock<Freight>>),
}

#[derive(Clone)]
pub struct Event {
    pub author: MemberId,
    pub height: Height,
    pub lane: Lane,
    pub hash: Hash,
    pub kind: Kind,
}

#[derive(Clone, Default)]
pub struct Disk {
    pub events: BTreeSet<Id>,
    pub fences: Fences,
    pub is_suspect: bool,
    /// The place in the order of the newest certified head.
    pub certificate: Option<usize>,
}

#[derive(Clone)]
pub struct Node {
    pub view: View<Freight>,
    pub order: Order,
    pub clearance: Clearance,
    pub quorums: Quorums,
    /// What the view has taken, in that order, and how much of that has been flushed.
    pub log: Vec<Id>,
    pub flushed: usize,
    pub held: HashSet<Id>,
    pub disk: Disk,
    /// How many entries of the order it has.
    pub position: usize,
    /// The one that it drew at its last start.
    pub nonce: Option<Item>,
}

impl Node {
    pub fn new(roster: Arc<Roster>, disk: Disk) -> Node {
        Node {
            view: View::new(roster, 0),
            order: Order::after(0),
            clearance: Clearance::at_start(disk.fences, disk.is_suspect),
            quorums: Quorums::default(),
            log: Vec::new(),
            flushed: 0,
            held: HashSet::new(),
            disk,
            position: 0,
            nonce: None,
        }
    }

    pub fn epoch(&self) -> Epoch {
        self.view.roster().epoch
    }
}

#[derive(Clone)]
pub struct World {
    pub slip: Option<Slip>,
    pub rng: ChaCha8Rng,
    pub rosters: [Arc<Roster>; 2],
    /// Members below this are honest, and the rest lie.
    pub honest: usize,
    /// The honest members, and then for each epoch an *oracle*: the liars' view, which has everything.
    pub nodes: Vec<Node>,
    pub events: Vec<Event>,
    pub ids: HashMap<(MemberId, Hash), Id>,
    /// The longest order that any node has had.
    pub entries: Vec<Entry>,
    /// By place in the order.
    pub finality: HashMap<usize, Finality>,
    pub verdicts: HashMap<(Epoch, Count, Slot), Vote>,
    pub uptime: Duration,
    pub nonces_drawn: usize,
    pub has_lost_a_disk: bool,
    pub tally: Tally,
}

pub fn member(index: usize) -> MemberId {
    MemberId(index as u16)
}

pub fn checked<T: Claimed>(event: T) -> Checked<T> {
    Checked::from_own_disk(Signed { event, signature: Signature([0; 64]) })
}

pub fn aggregate_of(round_block: &RoundBlock, signers: MemberSet) -> CheckedAggregate {
    let (parts, signature) = (vec![(round_block.hash(), signers)], BlsSignature([0; 48]));
    CheckedAggregate::from_own_disk(Aggregate {
        purpose: Purpose::Event,
        height: round_block.height,
        parts,
        signature,
    })
}

impl World {
    /// The liars come last, and are as many as weigh under a third.
    pub fn new(weights: &[u32], slip: Option<Slip>, seed: u64) -> World {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let first = trial::genesis(weights).roster();
        // Rankings follow from the epoch, so each history has its own.
        let epoch = Epoch::from(rng.random::<u32>()) * 2;
        let rosters = [epoch, epoch + 1].map(|epoch| Arc::new(Roster { epoch, ..first.clone() }));
        let is_few = |from: &usize| weights[*from..].iter().sum::<u32>() * 3 < weights.iter().sum();
        let honest = (0..=weights.len()).find(is_few).expect("nobody weighs nothing");
        let mut nodes = vec![Node::new(rosters[0].clone(), Disk::default()); honest + 1];
        nodes.push(Node::new(rosters[1].clone(), Disk::default()));
        nodes.iter_mut().for_each(|node| _ = node.clearance.clear_by_roll_call());
        World {
            slip,
            rng,
            rosters,
            honest,
            nodes,
            events: Vec::new(),
            ids: HashMap::new(),
            entries: Vec::new(),
            finality: HashMap::new(),
            verdicts: HashMap::new(),
            uptime: Duration::ZERO,
            nonces_drawn: 0,
            has_lost_a_disk: false,
            tally: Tally::default(),
        }
    }

    /// In the second epoch both sides weigh twice as much, and one honest member has all that its side gains.
    pub fn reweigh(&mut self) {
        let mut roster = Roster::clone(&self.rosters[1]);
        let (honest, liars) = roster.members.split_at_mut(self.honest);
        honest[self.honest - 1].weight += honest.iter().map(|it| it.weight).sum::<u32>();
        liars.iter_mut().for_each(|liar| liar.weight *= 2);
        self.rosters[1] = Arc::new(roster);
        self.nodes[self.honest + 1].view = View::new(self.rosters[1].clone(), 0);
    }

    pub fn has(&self, slip: Slip) -> bool {
        self.slip == Some(slip)
    }

    pub fn chance(&mut self, odds: f64) -> bool {
        self.rng.random_bool(odds)
    }

    pub fn pick<T>(&mut self, from: impl IntoIterator<Item = T>) -> Option<T> {
        let mut from = Vec::from_iter(from);
        (!from.is_empty()).then(|| from.swap_remove(self.rng.random_range(..from.len())))
    }

    /// Honest clocks are right.
    pub fn clock(&self) -> Timestamp {
        Timestamp(1_800_000_000_000).after(self.uptime)
    }

    pub fn liars(&self) -> impl Iterator<Item = MemberId> + use<> {
        (self.honest..self.rosters[0].members.len()).map(member)
    }

    pub fn is_honest(&self, member: MemberId) -> bool {
        member.index() < self.honest
    }

    pub fn oracle(&self, epoch: Epoch) -> usize {
        self.honest + (epoch % 2) as usize
    }

    /// Of the epoch that honest member 0 is in.
    pub fn all(&self) -> &Node {
        &self.nodes[self.oracle(self.nodes[0].epoch())]
    }

    pub fn freight(&self, items: Vec<Item>) -> Freight {
        Freight { born: self.events.len(), items, ..Freight::default() }
    }

    pub fn id_of(&self, list: Citation) -> Option<Id> {
        self.ids.get(&(list.author, list.hash)).copied()
    }

    pub fn add_round_block(
        &mut self,
        author: MemberId,
        round_block: RoundBlock,
    ) -> Result<Id, Violation> {
        let (height, hash, aggregate) = (
            round_block.height,
            round_block.hash(),
            aggregate_of(&round_block, [author].into_iter().collect()),
        );
        self.add(Event {
            author,
            height,
            lane: Lane::RoundBlock,
            hash,
            kind: Kind::RoundBlock(round_block, aggregate),
        })
    }

    pub fn add_list(&mut self, list: List<Freight>, parents: Parents) -> Result<Id, Violation> {
        let (author, height, list) = (list.author, list.height, checked(list));
        let (lane, hash) = (Lane::of_list(height.round), list.hash());
        self.add(Event { author, height, lane, hash, kind: Kind::List(list, parents) })
    }

    pub fn add_payload_block(
        &mut self,
        payload_block: PayloadBlock<Freight>,
    ) -> Result<Id, Violation> {
        let (Slot { role, author }, height, payload_block) =
            (payload_block.slot, payload_block.height, checked(payload_block));
        let (lane, hash) = (Lane::of_payload_block(role), payload_block.hash());
        self.add(Event { author, height, lane, hash, kind: Kind::PayloadBlock(payload_block) })
    }

    /// A list of exactly these round blocks, whether or not that is valid.
    pub fn list_of(
        &mut self,
        (author, height): (MemberId, Height),
        round_blocks: &[(MemberId, Hash)],
        items: Vec<Item>,
    ) -> Result<Id, Violation> {
        let under = |hash| round_blocks.iter().filter(|it| it.1 == hash).map(|it| it.0).collect();
        let bodies = BTreeSet::from_iter(round_blocks.iter().map(|it| it.1));
        let parents = Parents(bodies.into_iter().map(|hash| (hash, under(hash))).collect());
        let (members, digest) = (round_blocks.iter().map(|it| it.0).collect(), parents.digest());
        self.add_list(List { height, author, members, digest, load: self.freight(items) }, parents)
    }

    /// An honest author must have had the place from its clearance. Its own view must take the event.
    fn add(&mut self, event: Event) -> Result<Id, Violation> {
        let (id, author, oracle) =
            (self.events.len(), event.author, self.oracle(event.height.epoch));
        let id = match self.ids.get(&(author, event.hash)) {
            Some(&same) if matches!(event.kind, Kind::RoundBlock(..)) => same,
            _ => {
                self.ids.entry((author, event.hash)).or_insert(id);
                self.events.push(event);
                id
            }
        };
        if self.is_honest(author) {
            assert!(self.give(author.index(), id, Leave::Unasked, None), "its own event is unfit");
            self.flush(author.index(), Some(id));
        }
        self.give(oracle, id, Leave::Always, None);
        self.advance(oracle, None)?;
        Ok(id)
    }

    /// Offers an event, and then whatever the view asks for, as far as the node `from` has it. Liars
    /// have everything. Says whether the node holds the event now.
    pub fn give(&mut self, to: usize, id: Id, leave: Leave, from: Option<usize>) -> bool {
        let below = if leave == Leave::Unasked { Leave::Of(self.events[id].author) } else { leave };
        let mut is_spelt = false;
        while !self.nodes[to].held.contains(&id) {
            let needed = match self.offer(to, id, leave, is_spelt) {
                Ok(()) => {
                    self.nodes[to].held.insert(id);
                    self.nodes[to].log.push(id);
                    continue;
                }
                Err(Unfit::NeedsSpelling | Unfit::NeedsRoundBlocks(_)) if !is_spelt => {
                    is_spelt = true;
                    continue;
                }
                Err(Unfit::NeedsList(_, list)) => Vec::from_iter(self.id_of(list)),
                Err(Unfit::NeedsBranches(parents)) => self.ids_of(&parents),
                Err(unfit) => {
                    self.tally.crowded_out += u64::from(unfit == Unfit::Crowded);
                    return false;
                }
            };
            let mut fetch = |id: Id| {
                let is_new = !self.nodes[to].held.contains(&id);
                let is_served = from.is_none_or(|from| self.nodes[from].held.contains(&id));
                is_new && is_served && self.give(to, id, below, from)
            };
            if needed.is_empty() || !needed.into_iter().all(&mut fetch) {
                return false;
            }
        }
        true
    }

    pub fn offer(&mut self, to: usize, id: Id, leave: Leave, is_spelt: bool) -> Result<(), Unfit> {
        let view = &mut self.nodes[to].view;
        match &self.events[id].kind {
            Kind::RoundBlock(round_block, aggregate) => view
                .take_round_blocks_of(&aggregate.parts[0].1, round_block, aggregate, leave)
                .map(drop),
            Kind::List(list, it) => view.take_list(list, is_spelt.then_some(it), leave).map(drop),
            Kind::PayloadBlock(payload_block) => {
                view.take_payload_block(payload_block, leave).map(drop)
            }
        }
    }

    pub fn ids_of(&self, parents: &Parents) -> Vec<Id> {
        let round_blocks =
            parents.0.iter().flat_map(|(hash, named)| named.iter().map(|it| (it, *hash)));
        round_blocks.filter_map(|round_block| self.ids.get(&round_block).copied()).collect()
    }

    /// Each round block of a round that a node holds.
    pub fn round_blocks(&self, node: usize, round: Round) -> Vec<(MemberId, Hash)> {
        let bodies = self.nodes[node].view.round_blocks(round);
        bodies.flat_map(|(hash, _, signers)| signers.iter().map(move |it| (it, hash))).collect()
    }

    /// The oldest election of a node's epoch that is open even for the liars, and has `round` as a row.
    pub fn oldest_open(&self, node: usize, round: Round) -> Option<(Count, Slot)> {
        let all = &self.nodes[self.oracle(self.nodes[node].epoch())];
        let rounds = (all.order.open_round()..round).filter(|it| (round - it) % 2 == 1);
        let payload_blocks = rounds.flat_map(|round| all.view.payload_blocks(round));
        let mut elections = payload_blocks.map(|it| (Count::first(it.height.round), it.slot));
        elections.find(|&(count, slot)| all.view.verdict(count, slot).is_none())
    }

    /// How a round block votes, going by what the liars know.
    pub fn vote_of(&self, round_block: (MemberId, Hash), (count, slot): (Count, Slot)) -> Vote {
        let Kind::RoundBlock(round_block, _) = &self.events[self.ids[&round_block]].kind else {
            return None;
        };
        let (view, round) =
            (&self.nodes[self.oracle(round_block.height.epoch)].view, round_block.height.round);
        match round == count.round + 1 {
            true => round_block.payload_blocks.iter().find(|it| it.0 == slot).map(|it| it.1),
            false => view.vote_under(round - 2, round_block.list?, count, slot)?,
        }
    }
}
