//! Lines of events that no node of the coalition would sign.
//!
//! A line rests on its own events wherever it can: its round blocks cite its lists and its payload
//! blocks, and its lists name its round blocks. So whoever takes one event of it must take the
//! whole branch.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use tidewatch_fleet::{Hash, Height, MemberId, MemberSet, Purpose, Round, Timestamp, codec};
use tidewatch_ledger::{Proposal, UnverifiedProposal};
use tidewatch_node::wire::{FreshnessNonce, Message, Parcel, RoundBlocks, Solo};
use tidewatch_node::{Events, Node, Payload};
use tidewatch_order::{
    Citation, Claimed, List, PAYLOAD_BLOCK_REACH, PROPOSAL_BLOCKS_MAX, Parents, PayloadBlock, Role,
    RoundBlock, Slot, View,
};

use super::plan::{Forgery, Kind, Taste};
use super::signing::Keys;
use super::tree::Tree;

/// Together they keep a load within its limit, or the line would end there.
const CARRIED_MAX: usize = 8;
const PROPOSAL_BYTES_MAX: usize = 300;

/// How far one [`Forgery`] has got.
pub(super) struct Line {
    pub forgery: Forgery,
    signed: BTreeMap<Height, Events>,
    last: Option<Height>,
    turns: usize,
}

impl Line {
    pub fn new(forgery: Forgery) -> Line {
        Line { forgery, signed: BTreeMap::new(), last: None, turns: 0 }
    }

    /// Its answer to any want of this round.
    pub fn answer(&self, height: Height) -> Option<Message> {
        self.signed.get(&height).cloned().map(Message::Events)
    }

    /// Takes a turn for each round up to the frontier, and gives the messages that push what it signed.
    pub fn extend(
        &mut self,
        keys: &Keys,
        node: &Node,
        time: Timestamp,
        rng: &mut impl Rng,
    ) -> Vec<Message> {
        let (view, rounds_back, mut shown) = (node.view(), self.forgery.rounds_back, Vec::new());
        self.last.take_if(|last| last.epoch != view.roster().epoch);
        let first =
            self.last.map_or(view.frontier().saturating_sub(rounds_back), |it| it.round + 1);
        for round in first.max(view.floor())..=view.frontier() {
            let authors = &self.forgery.authors;
            let author = MemberId(authors[self.turns.min(authors.len() - 1)] as u16);
            // A line that is on time takes over from its author's node, and need be no fork.
            if rounds_back == 0 && self.last.is_none() && view.authors(round).contains(author) {
                continue;
            }
            let cited = round.checked_sub(2).map(|below| self.a_list(view, below, rng));
            if cited == Some(None) {
                continue;
            }
            // Two lines that cite alike must still differ.
            let time = Timestamp(time.0 ^ rng.random_range(0..64));
            let mut turn = Turn { line: self, keys, node, author, time, rng };
            shown.extend(round.checked_sub(1).and_then(|below| turn.list(below)));
            shown.extend(turn.payload_block(round, Role::ProposalBlock));
            shown.extend(turn.payload_block(round, Role::CandidateBlock));
            shown.extend(turn.round_block(round, cited.flatten()));
            (self.last, self.turns) = (Some(view.at(round)), self.turns + 1);
        }
        shown
    }

    fn a_list(&self, view: &View<Payload>, round: Round, rng: &mut impl Rng) -> Option<Citation> {
        if let Some((own, _)) = self.signed.get(&view.at(round)).and_then(|it| it.lists.first()) {
            return Some(Citation { author: own.event.author, hash: own.event.claim().content });
        }
        let mut lists = Vec::from_iter(view.lists(round).map(|it| it.citation()));
        lists.sort_by_cached_key(|list| view.listers(round).position(|it| it == list.author));
        match self.forgery.taste {
            Taste::Honest => lists.first().copied(),
            Taste::Spiteful => lists.last().copied(),
            Taste::Random => lists.choose(rng).copied(),
        }
    }
}

/// One author's turn at a line.
struct Turn<'a, R> {
    line: &'a mut Line,
    keys: &'a Keys,
    node: &'a Node,
    author: MemberId,
    time: Timestamp,
    rng: &'a mut R,
}

impl<R: Rng> Turn<'_, R> {
    fn round_block(&mut self, round: Round, list: Option<Citation>) -> Option<Message> {
        self.line.forgery.kinds.get(&Kind::RoundBlock)?;
        let (view, mut payload_blocks) = (self.node.view(), BTreeMap::new());
        if let Some(below) = round.checked_sub(1) {
            payload_blocks.extend(view.payload_blocks(below).map(|it| (it.slot, it.hash())));
            payload_blocks.retain(|slot, _| match self.line.forgery.taste {
                Taste::Honest => true,
                Taste::Spiteful => self.line.forgery.authors.contains(&slot.author.index()),
                Taste::Random => self.rng.random(),
            });
            let own = self.signed(below).payload_blocks.iter();
            payload_blocks.extend(own.map(|it| (it.event.slot, it.event.claim().content)));
        }
        let proposal_blocks =
            payload_blocks.keys().filter(|slot| slot.role == Role::ProposalBlock).count();
        let payload_blocks = payload_blocks
            .into_iter()
            .skip(proposal_blocks.saturating_sub(PROPOSAL_BLOCKS_MAX))
            .collect();
        let round_block =
            RoundBlock { height: view.at(round), time: self.time, list, payload_blocks };
        let (Keys { crypto, held, .. }, author) = (self.keys, self.author);
        let aggregate = crypto.sign_aggregate(
            &held[&author],
            author,
            Purpose::Event,
            round_block.height,
            round_block.hash(),
        );
        let signed = self.signed(round);
        signed.round_blocks.push(round_block);
        signed.aggregates.push(aggregate.clone().into_inner());
        RoundBlocks::spelt(&aggregate, &signed.round_blocks).map(Message::RoundBlocks)
    }

    fn list(&mut self, round: Round) -> Option<Message> {
        self.line.forgery.kinds.get(&Kind::List)?;
        if self.is_on_time() && self.node.view().lists(round).any(|it| it.author == self.author) {
            return None;
        }
        let (parents, height) = (self.parents(round), self.node.view().at(round));
        let (members, digest, load) = (parents.members()?, parents.digest(), self.load());
        let list = self.keys.signed(List { height, author: self.author, members, digest, load })?;
        self.signed(round).lists.push((list.clone(), Some(parents)));
        Some(Message::Parcel(Parcel::whole(Solo::List(list)).into()))
    }

    /// A spoilt list has a bare quorum, and a spiteful one leaves out those who cite the most.
    fn parents(&mut self, round: Round) -> Parents {
        let (view, taste) = (self.node.view(), self.line.forgery.taste);
        let mut round_blocks =
            Vec::from_iter(view.round_blocks(round).flat_map(|(hash, round_block, signers)| {
                signers.iter().map(move |signer| (round_block.payload_blocks.len(), signer, hash))
            }));
        round_blocks.shuffle(self.rng);
        if taste == Taste::Spiteful {
            round_blocks.sort_by_key(|&(cited, ..)| cited);
        }
        let own =
            self.signed(round).aggregates.iter().flat_map(|aggregate| aggregate.parts.clone());
        let mut parents = BTreeMap::<Hash, MemberSet>::from_iter(own);
        let mut named = MemberSet::from_iter(parents.values().flat_map(MemberSet::iter));
        for (_, signer, hash) in round_blocks {
            if !named.contains(signer) && (taste == Taste::Honest || !view.is_quorum(&named)) {
                named.insert(signer);
                parents.entry(hash).or_default().insert(signer);
            }
        }
        Parents(parents.into_iter().collect())
    }

    fn payload_block(&mut self, round: Round, role: Role) -> Option<Message> {
        self.line.forgery.kinds.get(&Kind::PayloadBlock)?;
        let (view, author) = (self.node.view(), self.author);
        let is_signed = view.payload_blocks(round).any(|it| it.slot == Slot { role, author });
        if self.is_on_time() && is_signed
            || role == Role::CandidateBlock && !view.candidates(round).contains(&author)
        {
            return None;
        }
        let reach = round.saturating_sub(PAYLOAD_BLOCK_REACH)..round;
        let lists = Vec::from_iter(
            reach.filter_map(|it| Some((it, self.line.a_list(view, it, self.rng)?))),
        );
        let &(list_round, list) = match self.line.forgery.taste {
            Taste::Honest => lists.last(),
            Taste::Spiteful => lists.first(),
            Taste::Random => lists.choose(self.rng),
        }?;
        let (height, slot, load) = (view.at(round), Slot { role, author }, self.load());
        let payload_block = self.keys.signed(PayloadBlock {
            height,
            slot,
            time: self.time,
            list_round,
            list,
            load,
        })?;
        self.signed(round).payload_blocks.push(payload_block.clone());
        Some(Message::Parcel(Parcel::whole(Solo::PayloadBlock(payload_block)).into()))
    }

    /// Its nonce tells it from any other line's.
    fn load(&mut self) -> Payload {
        let Turn { line, keys, node, rng, .. } = self;
        let pending =
            node.pending().filter(|_| line.forgery.carries).choose_multiple(rng, CARRIED_MAX);
        let pending = Vec::from_iter(pending.into_iter().map(Tree::of));
        let altered = pending.iter().cycle().take(CARRIED_MAX).filter_map(|tree| {
            let mut tree = tree.clone();
            tree.scramble(pending.choose(rng)?, node.me().0, rng);
            keys.sign_again(&mut tree);
            Some(UnverifiedProposal::from(Arc::new(tree.value::<Proposal>()?)))
        });
        Payload {
            proposals: altered.filter(|it| codec::encoded_len(it) <= PROPOSAL_BYTES_MAX).collect(),
            nonces: vec![FreshnessNonce(rng.random())],
            closes_proposal_window: line.forgery.carries && rng.random_ratio(1, 8),
        }
    }

    /// Then it signs nothing in a place that its author's node has filled.
    fn is_on_time(&self) -> bool {
        self.line.forgery.rounds_back == 0
    }

    fn signed(&mut self, round: Round) -> &mut Events {
        let height = self.node.view().at(round);
        self.line.signed.entry(height).or_insert_with(|| Events::at(height))
    }
}
