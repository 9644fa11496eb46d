//! Members that sign honestly, and betray the traffic that is trusted to them.

use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{Aggregate, CheckedAggregate, Hash, MemberId, MemberSet, Purpose, codec};
use tidewatch_node::wire::{Message, RoundBlocks};
use tidewatch_node::{Events, Lane};

use crate::read_round_blocks;
use crate::stage::{Lie, Stage};

const LATE: Duration = Duration::from_secs(3);
/// About twice a second for each neighbour.
const FORGE_CHANCE: f64 = 0.04;

pub(crate) struct Mute;

impl Lie for Mute {
    fn say(&mut self, _: &mut Stage, _: MemberId, _: Lane, _: Message) {}
}

/// It keeps its links healthy and sends its own events on time, so that it goes on being trusted.
#[derive(PartialEq)]
pub(crate) enum Relay {
    Withholds,
    Delays,
    Forges,
}

impl Lie for Relay {
    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, message: Message) {
        match message {
            Message::Mesh(_) => {
                stage.send(peer, lane, &message);
                stage.send(peer, lane, &next_door_to_everyone(stage));
            }
            Message::Summary(_) | Message::Want(_) | Message::Request(_) => {
                stage.send(peer, lane, &message);
            }
            _ if stage.is_own(&message) => stage.send(peer, lane, &message),
            _ if *self == Relay::Forges => {
                if let Some(forgery) = forge(stage, message) {
                    stage.send(peer, lane, &forgery);
                }
            }
            _ if *self == Relay::Delays => stage.send_after(LATE, peer, lane, &message),
            _ => {}
        }
    }

    /// A forger also gets in first, with forgeries of events that nobody has signed yet.
    fn hear(&mut self, stage: &mut Stage, peer: MemberId, message: Message) {
        if *self == Relay::Forges
            && let Message::RoundBlocks(round_blocks) = &message
            && stage.rng.random_bool(FORGE_CHANCE)
            && let Some(mut round_block) = read_round_blocks(stage.node.view(), round_blocks)
                .and_then(|(_, mut bodies)| bodies.pop())
            && let Some(victim) = stage.any_neighbour()
        {
            round_block.height.round =
                round_block.height.round.wrapping_add(stage.rng.random_range(0..3));
            let parts = vec![(round_block.hash(), stage.node.view().voters().clone())];
            let aggregate = Aggregate {
                purpose: Purpose::Event,
                height: round_block.height,
                parts,
                signature: round_blocks.signature,
            };
            let forgery =
                RoundBlocks::spelt(&aggregate, &[round_block]).expect("that is the sum's body");
            stage.send(victim, Lane::Express, &Message::RoundBlocks(forgery));
        }
        stage.hear_after(Duration::ZERO, peer, &message);
    }
}

/// Nothing for a message that has no event in it.
fn forge(stage: &mut Stage, mut message: Message) -> Option<Message> {
    match &mut message {
        Message::RoundBlocks(round_blocks) => forge_round_blocks(stage, round_blocks),
        Message::Parcel(parcel) => parcel.event.load_mut().closes_proposal_window ^= true,
        Message::Events(events) | Message::Round(events) => forge_answer(stage, events),
        _ => return None,
    }
    Some(message)
}

/// Either the aggregate lists members that did not sign, or the bodies are false.
fn forge_round_blocks(stage: &mut Stage, round_blocks: &mut RoundBlocks) {
    match read_round_blocks(stage.node.view(), round_blocks).filter(|_| stage.rng.random()) {
        Some((aggregate, mut bodies)) => {
            bodies[0].time.0 ^= 1;
            *round_blocks = RoundBlocks::pack(&aggregate, |_| bodies.first(), |_, _| true)
                .expect("each has a body");
        }
        None => pad_with_voters(stage, round_blocks),
    }
}

fn pad_with_voters(stage: &Stage, round_blocks: &mut RoundBlocks) {
    let absent = stage.node.view().voters().difference(&round_blocks.signers());
    round_blocks.parts[0].1 = if absent.is_empty() {
        MemberSet::from_iter([stage.me()])
    } else {
        round_blocks.parts[0].1.union(&absent)
    };
}

fn forge_answer(
    stage: &mut Stage,
    Events { aggregates, round_blocks, lists, payload_blocks, .. }: &mut Events,
) {
    if stage.rng.random() {
        round_blocks.iter_mut().for_each(|round_block| round_block.time.0 ^= 1);
    } else {
        let part = (Hash(stage.rng.random()), MemberSet::from_iter([stage.me()]));
        aggregates.iter_mut().for_each(|aggregate| aggregate.parts.push(part.clone()));
    }
    lists.iter_mut().for_each(|(list, _)| list.event.load.closes_proposal_window ^= true);
    payload_blocks
        .iter_mut()
        .for_each(|payload_block| payload_block.event.load.closes_proposal_window ^= true);
}

/// The aggregates that it passes on hold, and count it so often that nothing which lists it can be
/// added to them. The totals that it passes on with lists are false, since nobody answers for
/// those.
pub(crate) struct TotalSpoiler;

impl Lie for TotalSpoiler {
    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, mut message: Message) {
        match &mut message {
            Message::RoundBlocks(round_blocks) if !round_blocks.is_only_by(stage.me()) => {
                saturated(stage, round_blocks).into_iter().for_each(|it| *round_blocks = it);
            }
            Message::Parcel(parcel) => {
                parcel.total.iter_mut().for_each(|it| pad_with_voters(stage, it))
            }
            _ => {}
        }
        stage.send(peer, lane, &message);
    }
}

fn saturated(stage: &Stage, round_blocks: &RoundBlocks) -> Option<RoundBlocks> {
    let (aggregate, bodies) = read_round_blocks(stage.node.view(), round_blocks)?;
    let counted = Vec::from_iter(aggregate.contents_of(stage.me()));
    let own = stage.signature_on(bodies.iter().find(|it| counted.contains(&it.hash()))?);
    let aggregate = CheckedAggregate::from_own_disk(aggregate);
    let mut terms = vec![&own; Aggregate::MULTIPLICITY_MAX.saturating_sub(counted.len())];
    terms.push(&aggregate);
    RoundBlocks::spelt(&stage.config.crypto.add_aggregates(&terms), &bodies)
}

/// The mesh has no way to say this, so it is spelt out as its bytes: no terms, a reach, no remarks.
fn next_door_to_everyone(stage: &Stage) -> Message {
    let everyone: MemberSet = stage.node.latest_roster().all_active().map(|(id, _)| id).collect();
    let fields = (None::<()>, Some((&everyone, &everyone, &everyone)), Vec::<()>::new());
    Message::Mesh(codec::decode(&codec::encode(&fields)).expect("this is a mesh message's shape"))
}
