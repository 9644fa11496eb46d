//! What all characters share: decoding what passes, and sending or hearing things late.

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::{Height, IncarnationId, MemberId, Now, codec};
use tidewatch_ledger::{Decision, Origin, Proposal, Request};
use tidewatch_node::wire::{Message, Solo};
use tidewatch_node::{Config, Effect, Input, Lane, Node, TICK};
use tidewatch_order::{self as order, Fences, RoundBlock};

use crate::{Step, read_round_blocks};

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

    /// The node has signed this, and is about to send it.
    fn sign_round_block(&mut self, _: &mut Stage, _: RoundBlock) {}

    /// The same, for a list or payload block.
    fn sign_solo(&mut self, _: &mut Stage, _: Solo) {}

    /// The node has had a tick.
    fn tick(&mut self, _: &mut Stage) {}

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
    let mut sent = Fences::default();
    Box::new(move |node, now, input, out| {
        let (config, rng, inputs, sends) = (&config, &mut rng, &mut inputs, &mut sends);
        let stage = &mut Stage { node, now, rng, out, config, inputs, sends };
        let is_tick = input == Input::Tick;
        if is_tick && now.uptime.abs_diff(acted_at) >= TICK * 9 / 10 {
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
        stage.run_node(&mut lie, &mut sent);
        if is_tick {
            lie.tick(stage);
        }
        out.extend(sends.extract_if(.., |(at, _)| *at <= now.uptime).map(|(_, it)| it));
    })
}

impl Stage<'_> {
    pub fn me(&self) -> MemberId {
        self.node.me()
    }

    pub fn frontier(&self) -> Height {
        self.node.view().at(self.node.view().frontier())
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

    /// As if a neighbour had sent it.
    pub fn tell_node(&mut self, message: &Message) {
        if let Some(peer) = self.any_neighbour() {
            self.hear_after(Duration::ZERO, peer, message);
        }
    }

    /// A proposal that the node itself knows nothing of.
    pub fn propose(&self, start: u64, sequence: u64, decision: Decision) -> Arc<Proposal> {
        let origin = Origin { author: self.me(), start: IncarnationId(start), sequence };
        let Config { crypto, key, .. } = self.config;
        Arc::new(Proposal::sign(crypto, key, origin, self.now.wall, Request::by("liar", decision)))
    }

    fn run_node(&mut self, lie: &mut impl Lie, sent: &mut Fences) {
        let (now, mut effects) = (self.now, Vec::new());
        for (_, input) in self.inputs.extract_if(.., |(at, _)| *at <= now.uptime) {
            self.node.step(now, input, &mut effects);
        }
        for effect in effects {
            match effect {
                Effect::Send { peer, lane, bytes } => {
                    let message = codec::decode(&bytes).expect("a node can read its own messages");
                    self.announce(lie, &message, sent);
                    lie.say(self, peer, lane, message);
                }
                effect => self.out.push(effect),
            }
        }
    }

    /// Tells the lie of each of the node's own events as that first leaves.
    fn announce(&mut self, lie: &mut impl Lie, message: &Message, sent: &mut Fences) {
        let mut is_new =
            |lane, height| (height >= sent.of(lane)).then(|| sent.pass(lane, height)).is_some();
        match message {
            _ if !self.is_own(message) => {}
            Message::RoundBlocks(own) if is_new(order::Lane::RoundBlock, own.height) => {
                if let Some(round_block) = read_round_blocks(self.node.view(), own)
                    .and_then(|(_, mut round_blocks)| round_blocks.pop())
                {
                    lie.sign_round_block(self, round_block);
                }
            }
            Message::Parcel(own) => {
                let (view, height, slot) =
                    (self.node.view(), own.event.height(), own.event.place().slot());
                let whole = match slot {
                    Some(slot) if is_new(order::Lane::of_payload_block(slot.role), height) => {
                        let payload_block =
                            view.payload_blocks(height.round).find(|it| it.slot == slot);
                        payload_block.map(|it| Solo::PayloadBlock(it.signed().clone()))
                    }
                    None if is_new(order::Lane::of_list(height.round), height) => {
                        let list = view.lists(height.round).find(|it| it.author == self.me());
                        list.map(|it| Solo::List(it.signed().clone()))
                    }
                    _ => None,
                };
                whole.into_iter().for_each(|event| lie.sign_solo(self, event));
            }
            _ => {}
        }
    }
}

/// Which half of the fleet a member is in, for the liars that tell two stories.
pub(crate) fn side(peer: MemberId) -> u64 {
    u64::from(peer.0 % 2)
}
