//! What all characters share: decoding what passes, and sending or hearing things late.

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::{Height, MemberId, Now, Purpose, StartId, codec};
use tidewatch_ledger::{Decision, Origin, Proposal, Request};
use tidewatch_node::wire::{Bundle, Draft, Message, PackedItem};
use tidewatch_node::{Config, Effect, Events, Input, Lane, Node, Payload, Record, TICK};
use tidewatch_order::Hint;

use crate::Step;

/// Fifty a second, which sets the pace of every flood.
const ACTS_A_TICK: u128 = TICK.as_millis() / 20;

/// What a character does differently. Left alone, each method is honest.
pub(crate) trait Lie: Send + 'static {
    /// A peer has sent this.
    fn hear(&mut self, stage: &mut Stage, peer: MemberId, message: Message) {
        stage.hear_after(Duration::ZERO, peer, &message);
    }

    /// The node would send this.
    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, message: Message) {
        stage.send(peer, lane, &message);
    }

    /// The node has signed this body, which is whole and has its parents' digest.
    fn sign(&mut self, _: &mut Stage, _: Draft) {}

    /// The node has checked these sums, and read these bodies.
    fn learn(&mut self, _: &mut Stage, _: &Bundle) {}

    /// Called [`ACTS_A_TICK`] times in every [`TICK`].
    fn act(&mut self, _: &mut Stage) {}
}

pub(crate) struct Stage<'a> {
    pub node: &'a mut Node,
    pub now: Now,
    pub rng: &'a mut ChaCha8Rng,
    pub out: &'a mut Vec<Effect>,
    pub config: &'a Config,
    inputs: &'a mut Vec<(Duration, Input)>,
    sends: &'a mut Vec<(Duration, Effect)>,
}

pub(crate) fn staged(mut lie: impl Lie, config: &Config, seed: u64) -> Step {
    let (config, mut rng) = (config.clone(), ChaCha8Rng::seed_from_u64(seed));
    let (mut inputs, mut sends, mut acted_at) = (Vec::new(), Vec::new(), Duration::ZERO);
    Box::new(move |node, now, input, out| {
        let (config, rng, inputs, sends) = (&config, &mut rng, &mut inputs, &mut sends);
        let stage = &mut Stage { node, now, rng, out, config, inputs, sends };
        if input == Input::Tick && now.uptime.abs_diff(acted_at) >= TICK * 9 / 10 {
            acted_at = now.uptime;
            (0..ACTS_A_TICK).for_each(|_| lie.act(stage));
        }
        match input {
            Input::Received { peer, bytes } => {
                if let Ok(message) = codec::decode(&bytes) {
                    lie.hear(stage, peer, message);
                }
            }
            input => stage.inputs.push((now.uptime, input)),
        }
        stage.run_node(&mut lie);
    })
}

impl Stage<'_> {
    pub fn me(&self) -> MemberId {
        self.node.me()
    }

    pub fn frontier(&self) -> Height {
        let status = self.node.status(self.now);
        Height { epoch: status.epoch, round: status.round }
    }

    pub fn any_neighbour(&mut self) -> Option<MemberId> {
        self.node.mesh().neighbours().iter().choose(self.rng)
    }

    pub fn send(&mut self, peer: MemberId, lane: Lane, message: &Message) {
        self.send_after(Duration::ZERO, peer, lane, message);
    }

    pub fn send_after(&mut self, delay: Duration, peer: MemberId, lane: Lane, message: &Message) {
        let send = Effect::Send { peer, lane, bytes: codec::encode(message) };
        self.sends.push((self.now.uptime + delay, send));
    }

    pub fn hear_after(&mut self, delay: Duration, peer: MemberId, message: &Message) {
        let received = Input::Received { peer, bytes: codec::encode(message) };
        self.inputs.push((self.now.uptime + delay, received));
    }

    /// An event of its own, on the parents whose digest the draft has.
    pub fn sign(&self, Draft { body, hint, .. }: Draft) -> Bundle {
        let whole = |item: &PackedItem| match item {
            PackedItem::Whole(item) => item.clone(),
            PackedItem::Mention(_) => panic!("the log holds bodies whole"),
        };
        let payload: Payload = body.payload.iter().map(whole).collect();
        let hash = body.with_payload(payload).hash(hint.digest.expect("the log holds digests"));
        let Config { crypto, key, .. } = self.config;
        let sum = crypto.sign_sum(key, self.me(), Purpose::Event, body.height, hash);
        Bundle::single(sum.into_inner(), Draft { hash, body, hint: Hint { digest: None, ..hint } })
    }

    /// Whether this is an event of its own, and nothing more.
    pub fn is_own(&self, bundle: &Bundle) -> bool {
        bundle.sole_event_of(self.me()).is_some()
    }

    /// A proposal that the node itself knows nothing of.
    pub fn propose(&self, start: u64, sequence: u64, decision: Decision) -> Arc<Proposal> {
        let origin = Origin { author: self.me(), start: StartId(start), sequence };
        let Config { crypto, key, .. } = self.config;
        Arc::new(Proposal::sign(crypto, key, origin, self.now.wall, Request::by("liar", decision)))
    }

    /// Has the node propose in the honest way. A refusal is no matter.
    pub fn ask(&mut self, decision: Decision) {
        let _ = self.node.propose(self.now, Request::by("liar", decision), None, self.out);
    }

    fn run_node(&mut self, lie: &mut impl Lie) {
        let (now, mut effects) = (self.now, Vec::new());
        for (_, input) in self.inputs.extract_if(.., |(at, _)| *at <= now.uptime) {
            self.node.step(now, input, &mut effects);
        }
        for effect in effects {
            if let Effect::Append(record) = &effect
                && let Ok(Record::Events(Events(bundle))) = codec::decode(record)
            {
                lie.learn(self, &bundle);
                let own = bundle.sole_event_of(self.me());
                if let Some(draft) = bundle.drafts.into_iter().find(|it| Some(it.hash) == own) {
                    lie.sign(self, draft);
                }
            }
            match effect {
                Effect::Send { peer, lane, bytes } => {
                    let message = codec::decode(&bytes).expect("a node can read its own messages");
                    lie.say(self, peer, lane, message);
                }
                effect => self.out.push(effect),
            }
        }
        self.out.extend(self.sends.extract_if(.., |(at, _)| *at <= now.uptime).map(|(_, it)| it));
    }
}

/// Which half of the fleet a member is in, for the liars that tell two stories.
pub(crate) fn side(peer: MemberId) -> u64 {
    u64::from(peer.0 % 2)
}
