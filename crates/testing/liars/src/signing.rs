//! Events that a liar signs with its node's key, and the paths that they take from it.

use tidewatch_fleet::{
    Aggregate, CheckedAggregate, Hash, Height, MemberId, MemberSet, Purpose, Round,
};
use tidewatch_node::wire::{Message, Parcel, Place, RoundBlocks, Solo};
use tidewatch_node::{Config, Lane, Payload};
use tidewatch_order::{
    Checked, List, PAYLOAD_BLOCK_REACH, Parents, PayloadBlock, Role, RoundBlock, Slot, View,
};

use crate::stage::Stage;

/// Up to this many, members send their events straight to each other.
const SMALL_FLEET: usize = 25;

impl Stage<'_> {
    pub fn signature_on(&self, round_block: &RoundBlock) -> CheckedAggregate {
        let Config { crypto, key, .. } = self.config;
        crypto.sign_aggregate(
            key,
            self.me(),
            Purpose::Event,
            round_block.height,
            round_block.hash(),
        )
    }

    pub fn sign_round_block(&self, round_block: RoundBlock) -> RoundBlocks {
        RoundBlocks::spelt(&self.signature_on(&round_block), &[round_block])
            .expect("that is the sum's body")
    }

    /// As an honest member would send it, without the hashes of what its node holds.
    pub fn sign_round_block_briefly(&self, round_block: &RoundBlock) -> RoundBlocks {
        let is_known =
            |place, hash| first_in(self.node.view(), place, round_block.height) == Some(hash);
        RoundBlocks::pack(&self.signature_on(round_block), |_| Some(round_block), is_known)
            .expect("it has a body")
    }

    pub fn sign_list(&self, height: Height, parents: &Parents, load: Payload) -> Solo {
        let members = parents.members().expect("a liar names each member once");
        let list = List { height, author: self.me(), members, digest: parents.digest(), load };
        Solo::List(Checked::sign(list, &self.config.crypto, &self.config.key).signed().clone())
    }

    /// On the newest list in reach, if there is one.
    pub fn sign_payload_block(&self, round: Round, role: Role, load: Payload) -> Option<Solo> {
        let view = self.node.view();
        let mut reach = (round.saturating_sub(PAYLOAD_BLOCK_REACH)..round).rev();
        let on = reach.find_map(|below| view.lists(below).next())?;
        let (height, slot) = (view.at(round), Slot { role, author: self.me() });
        let (list_round, list) = (on.height.round, on.citation());
        let payload_block =
            PayloadBlock { height, slot, time: self.now.wall, list_round, list, load };
        Some(Solo::PayloadBlock(
            Checked::sign(payload_block, &self.config.crypto, &self.config.key).signed().clone(),
        ))
    }

    /// For an event of its own that it has altered.
    pub fn sign_again(&self, event: Solo) -> Solo {
        let Config { crypto, key, .. } = self.config;
        match event {
            Solo::List(it) => Solo::List(Checked::sign(it.event, crypto, key).signed().clone()),
            Solo::PayloadBlock(it) => {
                Solo::PayloadBlock(Checked::sign(it.event, crypto, key).signed().clone())
            }
        }
    }

    /// Whether this is an event of its own, and nothing more.
    pub fn is_own(&self, message: &Message) -> bool {
        match message {
            Message::RoundBlocks(round_blocks) => round_blocks.is_only_by(self.me()),
            Message::Parcel(parcel) => parcel.event.place().author() == self.me(),
            Message::FreshnessNonce(mark) => mark.author == self.me(),
            _ => false,
        }
    }

    /// Those whom an honest member sends its events.
    pub fn first_hop(&self) -> MemberSet {
        let mesh = self.node.mesh();
        let is_relay = |&it: &MemberId| mesh.partners().contains(it) && mesh.grid().is_relay(it);
        mesh.neighbours().iter().filter(|it| self.is_in_small_fleet() || is_relay(it)).collect()
    }

    /// Two parts of the first hop, each of which leads to half of the fleet.
    pub fn halves(&self) -> [MemberSet; 2] {
        let grid = self.node.mesh().grid();
        let told = match grid.lines_of(self.me()).next() {
            Some(row) if !self.is_in_small_fleet() => {
                self.first_hop().intersection(grid.members(row))
            }
            _ => self.first_hop(),
        };
        [0, 1].map(|first| told.iter().skip(first).step_by(2).collect())
    }

    pub fn push(&mut self, peers: &MemberSet, message: &Message) {
        peers.iter().for_each(|peer| self.send(peer, Lane::Express, message));
    }

    fn is_in_small_fleet(&self) -> bool {
        self.node.view().roster().members.len() <= SMALL_FLEET
    }
}

/// A pushed aggregate with its bodies. Nothing if it leaves out a hash that this view can't fill
/// in.
pub fn read_round_blocks(
    view: &View<Payload>,
    round_blocks: &RoundBlocks,
) -> Option<(Aggregate, Vec<RoundBlock>)> {
    let (aggregate, bodies) =
        round_blocks.read(|place| first_in(view, place, round_blocks.height)).ok()?;
    Some((aggregate, bodies.into_iter().map(|(_, round_block)| round_block).collect()))
}

/// The hash of what this view has in a place that a round block at `citing` cites.
pub fn first_in(view: &View<Payload>, place: Place, citing: Height) -> Option<Hash> {
    let round = place.below(citing)?.round;
    match place.slot() {
        Some(slot) => Some(view.payload_blocks(round).find(|it| it.slot == slot)?.hash()),
        None => Some(view.lists(round).find(|it| it.author == place.author())?.hash()),
    }
}

pub(crate) fn parcel(event: Solo) -> Message {
    Message::Parcel(Parcel::whole(event).into())
}

/// Whether a message has a round block of this member in it.
pub(crate) fn has_round_block_of(message: &Message, member: MemberId) -> bool {
    match message {
        Message::RoundBlocks(round_blocks) => round_blocks.signers().contains(member),
        Message::Events(events) | Message::Round(events) => {
            events.aggregates.iter().any(|aggregate| aggregate.signers().contains(member))
        }
        _ => false,
    }
}
