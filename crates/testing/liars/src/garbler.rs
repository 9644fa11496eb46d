//! A member whose every message is followed by a damaged copy. Most damage still decodes, and so
//! reaches the code behind the decoder.

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewatch_fleet::{MemberId, codec};
use tidewatch_node::wire::Message;
use tidewatch_node::{Effect, Lane};

use crate::stage::{Lie, Stage};

const LANES: [Lane; 4] = [Lane::Express, Lane::Control, Lane::Observed, Lane::Bulk];
/// The largest number there is, in the wire's form.
const HUGE: [u8; 10] = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1];

pub(crate) struct Garbler;

impl Lie for Garbler {
    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, message: Message) {
        stage.send(peer, lane, &message);
        let (mut bytes, rng) = (codec::encode(&message), &mut *stage.rng);
        // Counts and heights come first, and the rest is mostly signatures.
        let reach = if rng.random() { bytes.len().min(16) } else { bytes.len() };
        let at = rng.random_range(0..reach);
        match rng.random_range(0..8) {
            0 => bytes.truncate(at),
            1 => bytes = (0..rng.random_range(0..2000)).map(|_| rng.random()).collect(),
            2 | 3 => drop(bytes.splice(at..=at, HUGE)),
            4 | 5 => bytes[at] = rng.random_range(0..8),
            _ => bytes[at] ^= 1 << rng.random_range(0..8),
        }
        let lane = *LANES.choose(rng).expect("there are lanes");
        stage.out.push(Effect::Send { peer, lane, bytes });
    }
}
