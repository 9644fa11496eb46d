//! Members that equivocate in something other than an event or a stream.

use tidewatch_fleet::{Hash, Height, MemberId, Purpose, Signature};
use tidewatch_ledger::Decision;
use tidewatch_node::wire::{Message, Note, RollCallMessage};
use tidewatch_node::{Config, Lane, State};

use crate::stage::{Lie, Stage, side};

/// It lies once, when its links are up, and is honest from then on.
#[derive(Default)]
pub(crate) struct Proposer {
    has_lied: bool,
}

impl Lie for Proposer {
    fn act(&mut self, stage: &mut Stage) {
        if self.has_lied || stage.node.status(stage.now).state != State::Live {
            return;
        }
        let neighbours = stage.node.mesh().neighbours().clone();
        let has_both_sides = [0, 1].map(|it| neighbours.iter().any(|peer| side(peer) == it));
        if has_both_sides.contains(&false) {
            return;
        }
        self.has_lied = true;
        for peer in neighbours.iter() {
            let turbine = format!("fork-{}x{}", stage.me().0, side(peer));
            let note = Note::Proposal(stage.propose(0, 0, Decision::Lockout { turbine }).into());
            stage.send(peer, Lane::Control, &Message::Note(note));
        }
    }
}

/// It speaks of each checkpoint as its own node learns that it is certified.
#[derive(Default)]
pub(crate) struct Attester {
    lied_of: Height,
}

impl Lie for Attester {
    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, message: Message) {
        if let Message::Summary(summary) = &message
            && summary.certified > self.lied_of
        {
            self.lied_of = summary.certified;
            for checkpoint in [1, 2].map(|byte| Hash([byte; 32])) {
                let note = Note::RollCallMessage(attest(stage, self.lied_of, checkpoint).into());
                stage.send(peer, Lane::Control, &Message::Note(note));
            }
        }
        stage.send(peer, lane, &message);
    }
}

fn attest(stage: &mut Stage, height: Height, checkpoint: Hash) -> RollCallMessage {
    let (Config { crypto, key, .. }, author) = (stage.config, stage.me());
    let attestation = crypto.sign_aggregate(key, author, Purpose::Attestation, height, checkpoint);
    let mut roll_call_message = RollCallMessage {
        author,
        serial: rand::Rng::random(stage.rng),
        call: None,
        floor: height,
        answers: Vec::new(),
        crowds: Vec::new(),
        attestation: Some((&*attestation).into()),
        signature: Signature([0; 64]),
    };
    roll_call_message.signature = crypto.sign(key, Purpose::Notice, roll_call_message.digest());
    roll_call_message
}
