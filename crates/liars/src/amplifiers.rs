//! Members that turn the relays of their own two lines against the fleet. None signs anything twice.

use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{
    Hash, Height, MEMBERS_MAX, MemberId, MemberSet, Purpose, Round, Signature, codec,
};
use tidewatch_node::wire::{Answer, Bundle, Call, Crowd, Message, Note, Word};
use tidewatch_node::{Config, Input, Lane};

use crate::Step;
use crate::stage::{Lie, Stage, staged};

/// Some 55 kB of hint.
const NAMES: u16 = 1500;
/// Half of the usual link.
const PADDING_BYTES_S: f64 = 125_000.0;
/// More than a relay has ever had room for, and within what a node takes.
const EARLY_ROUNDS: Round = 24;
/// As often as a member's words are taken.
const WORD_EVERY: Duration = Duration::from_millis(1500);

/// It pads the hints of as many copies of its events as its link can carry.
#[derive(Default)]
pub(crate) struct Padder {
    spent_until: Duration,
}

impl Lie for Padder {
    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, mut message: Message) {
        if let Message::Events(own) = &mut message
            && stage.is_own(own)
            && self.spent_until < stage.now.uptime + Duration::from_secs(1)
        {
            for draft in &mut own.drafts {
                draft.body.cites = (0..NAMES).map(MemberId).collect();
                let name = |parent| (parent, Hash(stage.rng.random()));
                draft.hint.named = draft.body.cites.iter().map(name).collect();
            }
            let takes = codec::encoded_len(&message) as f64 / PADDING_BYTES_S;
            self.spent_until =
                self.spent_until.max(stage.now.uptime) + Duration::from_secs_f64(takes);
            return stage.send(peer, Lane::Control, &message);
        }
        stage.send(peer, lane, &message);
    }
}

/// It signs each round once, long before its time, with no body behind the signature.
pub(crate) fn sign_early(config: &Config, seed: u64) -> Step {
    let mut step = staged(Forerunner::default(), config, seed);
    // With a flush that never ends, its node lets out no event of its own.
    Box::new(move |node, now, input, out| {
        if !matches!(input, Input::Flushed(_)) {
            step(node, now, input, out);
        }
    })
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
            let (Config { crypto, key, .. }, height) = (stage.config, self.signed);
            let sum = crypto.sign_sum(key, stage.me(), Purpose::Event, height, Hash::ZERO);
            let event = Bundle { height, sums: vec![sum.into_inner()], drafts: Vec::new() };
            let (event, mesh) = (Message::Events(event), stage.node.mesh());
            for relay in mesh.partners().intersection(mesh.neighbours()).iter() {
                stage.send(relay, Lane::Control, &event);
            }
        }
    }
}

/// It says the longest words of a roll call that hold, each with a call for everyone to answer.
#[derive(Default)]
pub(crate) struct Chatterer {
    spent_until: Duration,
}

impl Lie for Chatterer {
    fn act(&mut self, stage: &mut Stage) {
        if stage.now.uptime < self.spent_until {
            return;
        }
        self.spent_until = stage.now.uptime + WORD_EVERY;
        let members = stage.node.ledger().roster().members.len();
        let wide: MemberSet = (0..MEMBERS_MAX as u16).step_by(2).map(MemberId).collect();
        let heard = wide.difference(&stage.node.ledger().roster().voters());
        let answer = Answer { caller: stage.me(), tag: [0; 4], rounds: Round::MAX };
        let mut word = Word {
            author: stage.me(),
            serial: stage.rng.random(),
            call: Some(Call { tag: stage.rng.random(), is_repeat: true, heard }),
            floor: stage.frontier(),
            answers: vec![answer; members % 16],
            crowds: vec![Crowd { callers: wide, tags: Hash::ZERO, rounds: 0 }; members / 16],
            attestation: None,
            signature: Signature([0; 64]),
        };
        word.signature = stage.config.crypto.sign(&stage.config.key, Purpose::Word, word.digest());
        let note = Message::Note(Note::Word(word.into()));
        for peer in stage.node.mesh().neighbours().clone().iter() {
            stage.send(peer, Lane::Control, &note);
        }
    }
}
