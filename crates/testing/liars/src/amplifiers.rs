//! Members that turn the relays of their own two lines against the fleet. None signs anything twice.

use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{
    Hash, Height, MEMBERS_MAX, MemberId, MemberSet, Purpose, Round, Signature, Timestamp, codec,
};
use tidewatch_node::wire::{
    Answer, Call, Crowd, Message, Note, Parcel, RollCallMessage, RoundBlocks, Solo,
};
use tidewatch_node::{Config, Lane, Payload};
use tidewatch_order::{Role, RoundBlock};

use crate::Step;
use crate::hand::{Style, unsigning};
use crate::stage::{Lie, Stage, staged};

/// From just under the most that a relay passes on, to far over it.
const PADDING_BYTES: [usize; 3] = [1000, 8000, 55_000];
/// Half of the usual link.
const PADDING_BYTES_S: f64 = 125_000.0;
/// More than a relay has ever had room for, and within what a node takes.
const EARLY_ROUNDS: Round = 24;
/// As often as a member's roll-call messages are taken.
const ROLL_CALL_MESSAGE_EVERY: Duration = Duration::from_millis(1500);

/// It proposes in every round, and pads the totals that go with its parcels, which nobody signs: on
/// as many copies as its link can carry.
#[derive(Default)]
pub(crate) struct Padder {
    spent_until: Duration,
}

impl Style for Padder {
    fn payload_block(&mut self, stage: &mut Stage, round: Round, role: Role) -> Option<Solo> {
        stage.sign_payload_block(round, role, Payload::default())
    }

    fn publish(&mut self, stage: &mut Stage, event: Message) {
        let Message::Parcel(plain) = &event else { return stage.push(&stage.first_hop(), &event) };
        let bytes = PADDING_BYTES[stage.rng.random_range(0..PADDING_BYTES.len())];
        let total = Some(padding(stage, plain.event.height(), bytes));
        let padded = Message::Parcel(Parcel { total, ..Parcel::clone(plain) }.into());
        let takes = Duration::from_secs_f64(codec::encoded_len(&padded) as f64 / PADDING_BYTES_S);
        for peer in stage.first_hop().iter() {
            if self.spent_until < stage.now.uptime + Duration::from_secs(1) {
                self.spent_until = self.spent_until.max(stage.now.uptime) + takes;
                stage.send(peer, Lane::Control, &padded);
            } else {
                stage.send(peer, Lane::Express, &event);
            }
        }
    }
}

fn padding(stage: &Stage, height: Height, bytes: usize) -> RoundBlocks {
    let mut total = stage.sign_round_block(blank(height));
    let part = (0, (0..MEMBERS_MAX as u16).step_by(2).map(MemberId).collect());
    total.parts = vec![part.clone(); bytes / codec::encoded_len(&part)];
    total
}

fn blank(height: Height) -> RoundBlock {
    RoundBlock { height, time: Timestamp(0), list: None, payload_blocks: [].into() }
}

/// It signs each round once, long before its time, with a body that cites nothing.
pub(crate) fn sign_early(config: &Config, seed: u64) -> Step {
    unsigning(staged(Forerunner::default(), config, seed))
}

#[derive(Default)]
struct Forerunner {
    signed: Height,
}

impl Lie for Forerunner {
    fn act(&mut self, stage: &mut Stage) {
        let frontier = stage.frontier();
        let ahead = |rounds| Height { round: frontier.round + rounds, ..frontier };
        // Its node may have signed up to the frontier.
        self.signed = self.signed.max(ahead(1));
        if self.signed < ahead(EARLY_ROUNDS) {
            self.signed.round += 1;
            let event = Message::RoundBlocks(stage.sign_round_block(blank(self.signed)));
            let mesh = stage.node.mesh();
            for relay in mesh.partners().intersection(mesh.neighbours()).iter() {
                stage.send(relay, Lane::Control, &event);
            }
        }
    }
}

/// It says the longest roll-call messages that hold, each with a call for everyone to answer.
#[derive(Default)]
pub(crate) struct Chatterer {
    spent_until: Duration,
}

impl Lie for Chatterer {
    fn act(&mut self, stage: &mut Stage) {
        if stage.now.uptime < self.spent_until {
            return;
        }
        self.spent_until = stage.now.uptime + ROLL_CALL_MESSAGE_EVERY;
        let members = stage.node.ledger().roster().members.len();
        let wide: MemberSet = (0..MEMBERS_MAX as u16).step_by(2).map(MemberId).collect();
        let heard = wide.difference(&stage.node.ledger().roster().voters());
        let answer = Answer { caller: stage.me(), tag: [0; 4], rounds: [Round::MAX; _] };
        let mut roll_call_message = RollCallMessage {
            author: stage.me(),
            serial: stage.rng.random(),
            call: Some(Call { tag: stage.rng.random(), is_repeat: true, heard }),
            floor: stage.frontier(),
            answers: vec![answer; members % 16],
            crowds: vec![Crowd { callers: wide, tags: Hash::ZERO, rounds: [0; _] }; members / 16],
            attestation: None,
            signature: Signature([0; 64]),
        };
        roll_call_message.signature = stage.config.crypto.sign(
            &stage.config.key,
            Purpose::Notice,
            roll_call_message.digest(),
        );
        let note = Message::Note(Note::RollCallMessage(roll_call_message.into()));
        for peer in stage.node.mesh().neighbours().clone().iter() {
            stage.send(peer, Lane::Control, &note);
        }
    }
}
