//! Lies that are told [by hand](crate::hand): in what is listed, what is cited and who is sent it.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{Hash, MemberSet, Round};
use tidewatch_node::Payload;
use tidewatch_node::wire::{FreshnessNonce, Message, Place, Solo};
use tidewatch_order::{
    Citation, LIGHT_BYTES_MAX, PROPOSAL_BLOCKS_MAX, Parents, Role, RoundBlock, Slot,
};

use crate::hand::{Kept, Style, accomplices};
use crate::stage::Stage;

/// So few that half of a pack, split between two lists, is still over a hundredth of the fleet.
const PACKS: u64 = 5;

/// It signs its round blocks on time, so that its turns to list and to stand come, and lets them
/// pass.
pub(crate) struct Truant;

impl Style for Truant {
    fn list(&mut self, _: &mut Stage, _: Round) -> Option<Solo> {
        None
    }

    fn payload_block(&mut self, _: &mut Stage, _: Round, _: Role) -> Option<Solo> {
        None
    }
}

/// It cites no honest payload blocks, and no honest list if there is another. So every honest
/// citation is needed.
pub(crate) struct Shunner;

impl Style for Shunner {
    fn round_block(&mut self, stage: &mut Stage, _: &Kept, round_block: &mut RoundBlock) {
        let (view, accomplices) = (stage.node.view(), accomplices(stage));
        round_block.payload_blocks = round_block
            .payload_blocks
            .iter()
            .copied()
            .filter(|it| accomplices.contains(it.0.author))
            .collect();
        if let Some(list) = &mut round_block.list
            && let Some(theirs) =
                view.lists(round_block.height.round - 2).find(|it| accomplices.contains(it.author))
        {
            *list = theirs.citation();
        }
    }
}

/// It shuns, and its lists name a bare quorum, of those who cite least. So they elect nothing honest.
pub(crate) struct Spoiler;

impl Style for Spoiler {
    fn round_block(&mut self, stage: &mut Stage, kept: &Kept, round_block: &mut RoundBlock) {
        Shunner.round_block(stage, kept, round_block);
    }

    fn list(&mut self, stage: &mut Stage, round: Round) -> Option<Solo> {
        let view = stage.node.view();
        let mut bodies = Vec::from_iter(view.round_blocks(round));
        bodies.sort_by_key(|(_, round_block, signers)| {
            (round_block.payload_blocks.len(), signers.len())
        });
        let (mut members, mut named) = (MemberSet::new(), BTreeMap::<Hash, MemberSet>::new());
        for (body, member) in bodies.iter().flat_map(|it| it.2.iter().map(|member| (it.0, member)))
        {
            if !view.is_quorum(&members) && members.insert(member) {
                named.entry(body).or_default().insert(member);
            }
        }
        Some(stage.sign_list(view.at(round), &Parents(Vec::from_iter(named)), Payload::default()))
    }
}

/// It proposes in every round, and sends each of its events to half of the fleet. So honest lists
/// name round blocks that their readers lack, which it gives to nobody who asks.
pub(crate) struct Halver;

impl Style for Halver {
    fn payload_block(&mut self, stage: &mut Stage, round: Round, role: Role) -> Option<Solo> {
        stage.sign_payload_block(round, role, Payload::default())
    }

    fn publish(&mut self, stage: &mut Stage, event: Message) {
        let half = stage.rng.random_range(0..2);
        stage.push(&stage.halves()[half], &event);
    }

    fn answers(&self) -> bool {
        false
    }
}

/// It halves and spoils, and is never taken for a loner: it signs one body with a pack of others, and
/// one of its own only in every fourth round.
pub(crate) struct Mingler;

impl Style for Mingler {
    fn round_block(&mut self, stage: &mut Stage, kept: &Kept, round_block: &mut RoundBlock) {
        Spoiler.round_block(stage, kept, round_block);
        if !round_block.height.round.is_multiple_of(4) {
            round_block.time.0 =
                round_block.time.0 / 1000 * 1000 + 1 + u64::from(stage.me().0) % PACKS;
        }
    }

    fn list(&mut self, stage: &mut Stage, round: Round) -> Option<Solo> {
        Spoiler.list(stage, round)
    }

    fn payload_block(&mut self, stage: &mut Stage, round: Round, role: Role) -> Option<Solo> {
        Halver.payload_block(stage, round, role)
    }

    fn publish(&mut self, stage: &mut Stage, event: Message) {
        Halver.publish(stage, event);
    }

    fn answers(&self) -> bool {
        false
    }
}

/// Its round blocks cite as many payload blocks as a round block may, by hashes that nobody signed,
/// so that honest members seem to have forked. One in three cites such a list too, and so does each
/// of its candidate blocks.
pub(crate) struct Fabulist;

impl Style for Fabulist {
    fn round_block(&mut self, stage: &mut Stage, _: &Kept, round_block: &mut RoundBlock) {
        let Some(list) = &mut round_block.list else { return };
        let (view, rng) = (stage.node.view(), &mut *stage.rng);
        if rng.random_ratio(1, 3) {
            list.hash = Hash(rng.random());
        }
        let proposers = view.voters().iter().choose_multiple(rng, PROPOSAL_BLOCKS_MAX);
        let authors = [
            (Role::ProposalBlock, proposers),
            (Role::CandidateBlock, view.candidates(round_block.height.round - 1)),
        ];
        let slots = authors
            .iter()
            .flat_map(|(role, all)| all.iter().map(|&author| Slot { role: *role, author }));
        let payload_blocks = BTreeMap::from_iter(slots.map(|slot| (slot, Hash(rng.random()))));
        round_block.payload_blocks = payload_blocks.into_iter().collect();
    }

    fn payload_block(&mut self, stage: &mut Stage, round: Round, role: Role) -> Option<Solo> {
        let mut event = Shunner.payload_block(stage, round, role)?;
        if let Solo::PayloadBlock(payload_block) = &mut event {
            payload_block.event.list.hash = Hash(stage.rng.random());
        }
        Some(stage.sign_again(event))
    }
}

/// It lists every round with the heaviest load that anyone may carry, and cites its own lists. Whoever
/// would take its round block must fetch that.
pub(crate) struct Upstart;

impl Style for Upstart {
    fn round_block(&mut self, stage: &mut Stage, kept: &Kept, round_block: &mut RoundBlock) {
        let place = Place::List(stage.me());
        if let Some(own) =
            place.below(round_block.height).and_then(|below| kept.get(&(below, place)))
        {
            round_block.list = Some(Citation { author: stage.me(), hash: own.hash() });
        }
    }

    fn list(&mut self, stage: &mut Stage, round: Round) -> Option<Solo> {
        let count = LIGHT_BYTES_MAX / size_of::<FreshnessNonce>() - 1;
        let nonces = (0..count).map(|_| FreshnessNonce(stage.rng.random())).collect();
        let (view, load) = (stage.node.view(), Payload { nonces, ..Payload::default() });
        Some(stage.sign_list(view.at(round), &view.listable(round)?, load))
    }

    fn lists_always(&self) -> bool {
        true
    }
}
