//! Members that sign several events for one slot.

use std::collections::BTreeMap;

use tidewatch_fleet::{Height, MemberId};
use tidewatch_ledger::{Decision, Lockout, UnverifiedProposal};
use tidewatch_node::wire::{Bundle, Comparison, Draft, Message, Note, PackedItem, Response};
use tidewatch_node::{Item, Lane};

use crate::stage::{Lie, Stage, side};

const ROUNDS_KEPT: usize = 32;
/// For each neighbour and round, which is about all that the bomber's link can carry.
const BOMB_VARIANTS: u64 = 150;

/// Each branch sends a different crew to a turbine that the forker holds, if it holds one.
#[derive(Default)]
pub(crate) struct Forker {
    branches: BTreeMap<Height, [Bundle; 2]>,
}

impl Lie for Forker {
    fn sign(&mut self, stage: &mut Stage, draft: Draft) {
        let height @ Height { round, .. } = draft.body.height;
        if round == 0 || self.branches.contains_key(&height) {
            return;
        }
        if self.branches.is_empty() {
            tracing::info!(round, "forking");
        }
        let is_free =
            |it: &&Lockout| it.holder.member() == Some(stage.me()) && it.dispatch.is_none();
        let lockout = stage.node.ledger().lockouts().find(is_free).map(|lockout| lockout.id);
        let branch = |side: u64| {
            let mut draft = draft.clone();
            draft.body.time.0 += side;
            let is_own_undoing = |item: &PackedItem| matches!(item, PackedItem::Whole(Item::Proposal(it)) if is_accusation(stage, it));
            draft.body.payload.retain(|item| !is_own_undoing(item));
            let crew = format!("fork-{}x{side}", stage.me().0);
            let dispatch = lockout.map(|lockout| Decision::Dispatch { lockout, crew });
            let dispatch = dispatch.map(|it| Item::Proposal(stage.propose(side, round, it).into()));
            draft.body.payload.extend(dispatch.map(PackedItem::Whole));
            stage.sign(draft)
        };
        self.branches.insert(height, [0, 1].map(branch));
        if self.branches.len() > ROUNDS_KEPT {
            self.branches.pop_first();
        }
    }

    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, message: Message) {
        match &message {
            Message::Events(own)
                if stage.is_own(own) && self.branches.contains_key(&own.height) =>
            {
                let branch = self.branches[&own.height][side(peer) as usize].clone();
                stage.send(peer, lane, &Message::Events(branch));
            }
            // These would show its node's own event beside the branches.
            Message::Events(bundle) | Message::Response(Response { bundle, .. })
                if bundle.height.round > 0
                    && bundle.sums.iter().any(|sum| sum.signers().contains(stage.me())) => {}
            Message::LastRounds(_) => {}
            // It offers proof against everyone, and gives none.
            Message::Forks(epoch, _) => {
                let offer = Comparison::Offer(
                    stage.frontier().round,
                    stage.node.ledger().roster().voters(),
                );
                stage.send(peer, lane, &Message::Forks(*epoch, offer));
            }
            // Its own node is honest, and would turn it in.
            Message::Note(Note::Proposal(proposal)) | Message::Backlog(proposal)
                if is_accusation(stage, proposal) => {}
            _ => stage.send(peer, lane, &message),
        }
    }
}

fn is_accusation(stage: &Stage, proposal: &UnverifiedProposal) -> bool {
    let proposal = proposal.verify(&stage.config.crypto, stage.node.ledger().roster());
    proposal.is_some_and(|it| matches!(it.decision(), Decision::Expel(_)))
}

#[derive(Default)]
pub(crate) struct Bomber {
    bombed: Height,
}

impl Lie for Bomber {
    fn sign(&mut self, stage: &mut Stage, draft: Draft) {
        if draft.body.height <= self.bombed {
            return;
        }
        self.bombed = draft.body.height;
        let variant = |serial| {
            let mut draft = draft.clone();
            draft.body.time.0 += 1 + u64::from(stage.me().0) * BOMB_VARIANTS + serial;
            Message::Events(stage.sign(draft))
        };
        let mut variants: Vec<_> = (0..BOMB_VARIANTS).map(variant).collect();
        for peer in stage.node.mesh().neighbours().clone().iter() {
            // A relay passes on the first that it gets.
            variants.rotate_left(1);
            variants.iter().for_each(|variant| stage.send(peer, Lane::Express, variant));
        }
    }
}
