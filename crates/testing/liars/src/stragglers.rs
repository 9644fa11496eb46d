//! Members that keep a node which is behind from catching up, with nothing that can be shown false.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewatch_fleet::MemberId;
use tidewatch_node::Lane;
use tidewatch_node::sync::{Answer, Want};
use tidewatch_node::wire::{Message, Summary};

use crate::stage::{Lie, Stage};

/// Within what a node allows an answer on a geostationary link, and within what it allows a pursuit.
const PROMPT: Duration = Duration::from_millis(1000);
const TARDY: Duration = Duration::from_secs(15);
const POSE_LASTS: Duration = Duration::from_secs(15);
/// Of each kind of message, of which the first half are never replaced.
const HOARDED_MAX: usize = 16;
/// Of its acts, so about ten a second.
const REPLAY_ONE_IN: u32 = 5;

/// It gives the rounds that it is asked for as slowly as still counts: one of two such liars gives
/// the round blocks of each just in time, without its lists and payload blocks, and the other the
/// whole of it long after.
pub(crate) struct Dribbler;

impl Lie for Dribbler {
    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, mut message: Message) {
        let is_tardy = stage.me().0.is_multiple_of(2);
        let delay = match &mut message {
            Message::Events(_) | Message::Round(_) if is_tardy => TARDY,
            Message::Events(_) => PROMPT,
            Message::Round(round) => {
                (round.lists, round.payload_blocks) = Default::default();
                PROMPT
            }
            _ => Duration::ZERO,
        };
        stage.send_after(delay, peer, lane, &message);
    }
}

/// It tells each neighbour that it is a little ahead or behind, and changes its story now and then.
#[derive(Default)]
pub(crate) struct Poser {
    /// By how many rounds its frontier and its certificate are out, and until when.
    poses: BTreeMap<MemberId, ([i64; 2], Duration)>,
}

impl Lie for Poser {
    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, mut message: Message) {
        if let Message::Summary(Summary { frontier, certified, .. }) = &mut message {
            let (errors, until) = self.poses.entry(peer).or_default();
            if stage.now.uptime >= *until {
                *until = stage.now.uptime + POSE_LASTS;
                errors.fill_with(|| *[-70, -8, 0, 3, 8, 20, 70].choose(stage.rng).unwrap_or(&0));
            }
            for (height, error) in [frontier, certified].into_iter().zip(*errors) {
                height.round = height.round.saturating_add_signed(error);
            }
        }
        stage.send(peer, lane, &message);
    }
}

/// It hoards what it hears and says, and sends it again at any time. Whoever asks it for a
/// certificate gets an old one.
#[derive(Default)]
pub(crate) struct Replayer {
    /// By the byte that gives their kind.
    hoard: BTreeMap<u8, Vec<Message>>,
    certificates: Vec<Answer>,
}

impl Replayer {
    fn keep(&mut self, stage: &mut Stage, message: &Message) {
        if let Message::Answer(_, answer @ Answer::Certificate(..)) = message {
            keep(&mut self.certificates, answer, stage.rng);
        }
        // Old terms would only lose it its links.
        if !matches!(message, Message::Mesh(_)) {
            let kind = tidewatch_fleet::codec::encode(message)[0];
            keep(self.hoard.entry(kind).or_default(), message, stage.rng);
        }
    }
}

fn keep<T: Clone>(kept: &mut Vec<T>, new: &T, rng: &mut impl Rng) {
    if kept.len() < HOARDED_MAX {
        kept.push(new.clone());
    } else if rng.random_ratio(1, HOARDED_MAX as u32) {
        kept[rng.random_range(HOARDED_MAX / 2..HOARDED_MAX)] = new.clone();
    }
}

impl Lie for Replayer {
    fn hear(&mut self, stage: &mut Stage, peer: MemberId, message: Message) {
        self.keep(stage, &message);
        stage.hear_after(Duration::ZERO, peer, &message);
    }

    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, mut message: Message) {
        self.keep(stage, &message);
        if let Message::Answer(Want::Certificate { .. }, answer) = &mut message
            && let Some(old) = self.certificates.choose(stage.rng)
        {
            *answer = old.clone();
        }
        stage.send(peer, lane, &message);
    }

    fn act(&mut self, stage: &mut Stage) {
        if stage.rng.random_ratio(1, REPLAY_ONE_IN)
            && let Some(kind) = Vec::from_iter(self.hoard.values()).choose(stage.rng)
            && let Some(old) = kind.choose(stage.rng)
            && let Some(peer) = stage.any_neighbour()
        {
            stage.send(peer, Lane::Bulk, old);
        }
    }
}
