//! Members that sign honestly, and betray the traffic that is trusted to them.

use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{CheckedSum, Hash, MemberId, MemberSet, Purpose, Sum, codec};
use tidewatch_node::wire::{Beats, Message};
use tidewatch_node::{Events, Lane};

use crate::read_beats;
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
            && let Message::Beats(beats) = &message
            && stage.rng.random_bool(FORGE_CHANCE)
            && let Some(mut beat) =
                read_beats(stage.node.view(), beats).and_then(|(_, mut bodies)| bodies.pop())
            && let Some(victim) = stage.any_neighbour()
        {
            beat.height.round = beat.height.round.wrapping_add(stage.rng.random_range(0..3));
            let parts = vec![(beat.hash(), stage.node.view().voters().clone())];
            let sum = Sum {
                purpose: Purpose::Event,
                height: beat.height,
                parts,
                signature: beats.signature,
            };
            let forgery = Beats::spelt(&sum, &[beat]).expect("that is the sum's body");
            stage.send(victim, Lane::Express, &Message::Beats(forgery));
        }
        stage.hear_after(Duration::ZERO, peer, &message);
    }
}

/// Nothing for a message that has no event in it.
fn forge(stage: &mut Stage, mut message: Message) -> Option<Message> {
    match &mut message {
        Message::Beats(beats) => forge_beats(stage, beats),
        Message::Parcel(parcel) => parcel.event.load_mut().closes_bidding ^= true,
        Message::Events(events) | Message::Round(events) => forge_answer(stage, events),
        _ => return None,
    }
    Some(message)
}

/// Either the sum lists members that did not sign, or the bodies are false.
fn forge_beats(stage: &mut Stage, beats: &mut Beats) {
    match read_beats(stage.node.view(), beats).filter(|_| stage.rng.random()) {
        Some((sum, mut bodies)) => {
            bodies[0].time.0 ^= 1;
            *beats = Beats::pack(&sum, |_| bodies.first(), |_, _| true).expect("each has a body");
        }
        None => pad_with_voters(stage, beats),
    }
}

fn pad_with_voters(stage: &Stage, beats: &mut Beats) {
    let absent = stage.node.view().voters().difference(&beats.signers());
    beats.parts[0].1 = if absent.is_empty() {
        MemberSet::from_iter([stage.me()])
    } else {
        beats.parts[0].1.union(&absent)
    };
}

fn forge_answer(stage: &mut Stage, Events { sums, beats, lists, cargo, .. }: &mut Events) {
    if stage.rng.random() {
        beats.iter_mut().for_each(|beat| beat.time.0 ^= 1);
    } else {
        let part = (Hash(stage.rng.random()), MemberSet::from_iter([stage.me()]));
        sums.iter_mut().for_each(|sum| sum.parts.push(part.clone()));
    }
    lists.iter_mut().for_each(|(list, _)| list.event.load.closes_bidding ^= true);
    cargo.iter_mut().for_each(|cargo| cargo.event.load.closes_bidding ^= true);
}

/// The sums that it passes on hold, and count it so often that nothing which lists it can be added to
/// them. The totals that it passes on with lists are false, since nobody answers for those.
pub(crate) struct TotalSpoiler;

impl Lie for TotalSpoiler {
    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, mut message: Message) {
        match &mut message {
            Message::Beats(beats) if !beats.is_only_by(stage.me()) => {
                saturated(stage, beats).into_iter().for_each(|it| *beats = it);
            }
            Message::Parcel(parcel) => {
                parcel.total.iter_mut().for_each(|it| pad_with_voters(stage, it))
            }
            _ => {}
        }
        stage.send(peer, lane, &message);
    }
}

fn saturated(stage: &Stage, beats: &Beats) -> Option<Beats> {
    let (sum, bodies) = read_beats(stage.node.view(), beats)?;
    let counted = Vec::from_iter(sum.contents_of(stage.me()));
    let own = stage.signature_on(bodies.iter().find(|it| counted.contains(&it.hash()))?);
    let sum = CheckedSum::from_own_disk(sum);
    let mut terms = vec![&own; Sum::MULTIPLICITY_MAX.saturating_sub(counted.len())];
    terms.push(&sum);
    Beats::spelt(&stage.config.crypto.add_sums(&terms), &bodies)
}

/// The mesh has no way to say this, so it is spelt out as its bytes: no terms, a reach, no remarks.
fn next_door_to_everyone(stage: &Stage) -> Message {
    let everyone: MemberSet = stage.node.latest_roster().all_active().map(|(id, _)| id).collect();
    let fields = (None::<()>, Some((&everyone, &everyone, &everyone)), Vec::<()>::new());
    Message::Mesh(codec::decode(&codec::encode(&fields)).expect("this is a mesh message's shape"))
}
