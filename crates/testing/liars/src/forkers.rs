//! Members that sign several events for one place.

use std::collections::BTreeMap;

use tidewatch_fleet::{Height, MemberId, Round, Timestamp};
use tidewatch_ledger::{Decision, Lockout, UnverifiedProposal};
use tidewatch_node::wire::{Comparison, FreshnessNonce, Message, Note, Place, RoundBlocks, Solo};
use tidewatch_node::{Lane, Payload};
use tidewatch_order::{Role, RoundBlock};

use crate::signing::{has_round_block_of, parcel};
use crate::stage::{Lie, Stage, side};

const ROUNDS_KEPT: usize = 32;
/// For each neighbour and round, which is about all that the bomber's link can carry.
const BOMB_VARIANTS: u64 = 150;

/// It forks every round block. If it holds a turbine it forks a proposal block too, and each branch
/// sends a different crew.
#[derive(Default)]
pub(crate) struct Forker {
    branches: BTreeMap<Height, [RoundBlocks; 2]>,
}

impl Lie for Forker {
    fn sign_round_block(&mut self, stage: &mut Stage, round_block: RoundBlock) {
        let height @ Height { round, .. } = round_block.height;
        if round == 0 {
            return;
        }
        if self.branches.is_empty() {
            tracing::info!(round, "forking");
        }
        self.branches
            .insert(height, [0, 1].map(|side| stage.sign_round_block(later(&round_block, side))));
        if self.branches.len() > ROUNDS_KEPT {
            self.branches.pop_first();
        }
        send_two_crews(stage, round);
    }

    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, message: Message) {
        match &message {
            Message::RoundBlocks(own) if stage.is_own(&message) => {
                let branch = self.branches.get(&own.height).map(|it| &it[side(peer) as usize]);
                stage.send(peer, lane, &Message::RoundBlocks(branch.unwrap_or(own).clone()));
            }
            // These would show its node's own round block beside the branches.
            _ if has_round_block_of(&message, stage.me()) && !self.branches.is_empty() => {}
            _ => cover_up(stage, peer, lane, message),
        }
    }
}

pub(crate) fn later(round_block: &RoundBlock, milliseconds: u64) -> RoundBlock {
    RoundBlock { time: Timestamp(round_block.time.0 + milliseconds), ..round_block.clone() }
}

fn send_two_crews(stage: &mut Stage, round: Round) {
    let is_free = |it: &&Lockout| it.holder.member() == Some(stage.me()) && it.dispatch.is_none();
    let Some(lockout) = stage.node.ledger().lockouts().find(is_free).map(|it| it.id) else {
        return;
    };
    fork_proposal_block(stage, round, |stage, side| {
        let crew = format!("fork-{}x{side}", stage.me().0);
        let dispatch = stage.propose(side, round, Decision::Dispatch { lockout, crew });
        Payload { proposals: vec![dispatch.into()], ..Payload::default() }
    });
}

fn fork_proposal_block(stage: &mut Stage, round: Round, load: impl Fn(&Stage, u64) -> Payload) {
    for shown in [0, 1] {
        if let Some(proposal_block) =
            stage.sign_payload_block(round, Role::ProposalBlock, load(stage, shown))
        {
            let half = stage.first_hop().iter().filter(|&peer| side(peer) == shown).collect();
            stage.push(&half, &parcel(proposal_block));
        }
    }
}

/// Sends what its node would, but for what would help to convict it.
fn cover_up(stage: &mut Stage, peer: MemberId, lane: Lane, message: Message) {
    match &message {
        Message::LastRounds(_) | Message::EvidenceItems(_) => {}
        // It offers proof against everyone, and gives none.
        Message::Forks(epoch, _) => {
            let voters = stage.node.view().voters().clone();
            let offer = Comparison::Offer(voters);
            stage.send(peer, lane, &Message::Forks(*epoch, offer));
        }
        // Its own node is honest, and would turn it in.
        Message::Note(Note::Proposal(proposal)) | Message::Backlog(proposal)
            if is_accusation(stage, proposal) => {}
        _ => stage.send(peer, lane, &message),
    }
}

fn is_accusation(stage: &Stage, proposal: &UnverifiedProposal) -> bool {
    let proposal = proposal.verify(&stage.config.crypto, stage.node.ledger().roster());
    proposal.is_some_and(|it| matches!(it.decision(), Decision::Expel(_)))
}

/// Its round blocks are honest, and it has two proposal blocks in every round.
pub(crate) struct ProposalBlockForker;

impl Lie for ProposalBlockForker {
    fn sign_round_block(&mut self, stage: &mut Stage, round_block: RoundBlock) {
        fork_proposal_block(stage, round_block.height.round, |_, side| Payload {
            nonces: vec![FreshnessNonce([side as u8; 12])],
            ..Payload::default()
        });
    }

    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, message: Message) {
        cover_up(stage, peer, lane, message);
    }
}

/// It waits for its turn to list, or to stand, and then gives each half its own variant, even if asked.
pub(crate) struct TurnForker {
    place: fn(MemberId) -> Place,
    /// For the odd half. The even half gets what its node signed.
    variants: BTreeMap<Height, Solo>,
}

impl TurnForker {
    pub fn of(place: fn(MemberId) -> Place) -> TurnForker {
        TurnForker { place, variants: BTreeMap::new() }
    }
}

impl Lie for TurnForker {
    fn sign_solo(&mut self, stage: &mut Stage, mut event: Solo) {
        if event.place() == (self.place)(stage.me()) {
            if self.variants.is_empty() {
                tracing::info!(round = event.height().round, "forking");
            }
            event.load_mut().closes_proposal_window ^= true;
            self.variants.insert(event.height(), stage.sign_again(event));
            if self.variants.len() > ROUNDS_KEPT {
                self.variants.pop_first();
            }
        }
    }

    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, mut message: Message) {
        let variant_at = |height| self.variants.get(&height).filter(|_| side(peer) == 1);
        match &mut message {
            Message::Parcel(it) if it.event.place() == (self.place)(stage.me()) => {
                if let Some(variant) = variant_at(it.event.height()) {
                    (it.event, it.abridged) = (variant.clone(), None);
                }
            }
            Message::Events(events) | Message::Round(events) => match variant_at(events.height) {
                Some(Solo::List(variant)) => {
                    let own = events.lists.iter_mut().filter(|it| it.0.event.author == stage.me());
                    own.for_each(|(list, _)| list.clone_from(variant));
                }
                Some(Solo::PayloadBlock(variant)) => {
                    let own = events
                        .payload_blocks
                        .iter_mut()
                        .filter(|it| it.event.slot == variant.event.slot);
                    own.for_each(|payload_block| payload_block.clone_from(variant));
                }
                None => {}
            },
            _ => {}
        }
        cover_up(stage, peer, lane, message);
    }
}

pub(crate) struct Bomber;

impl Lie for Bomber {
    fn sign_round_block(&mut self, stage: &mut Stage, round_block: RoundBlock) {
        let first = 1 + u64::from(stage.me().0) * BOMB_VARIANTS;
        let variant = |serial| {
            Message::RoundBlocks(stage.sign_round_block(later(&round_block, first + serial)))
        };
        let mut variants: Vec<_> = (0..BOMB_VARIANTS).map(variant).collect();
        for peer in stage.node.mesh().neighbours().clone().iter() {
            // A relay passes on the first that it gets.
            variants.rotate_left(1);
            variants.iter().for_each(|variant| stage.send(peer, Lane::Express, variant));
        }
    }
}
