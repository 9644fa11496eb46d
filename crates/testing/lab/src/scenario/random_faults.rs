//! Faults drawn from the seed, overlapping one another.
//!
//! Any number of nodes may be stopped or cut off at once, so the fleet may stall. Disks are lost
//! only within one fixed fifth of the nodes, since a fleet cannot outlive a third losing theirs.

use std::ops::Range;

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::Seconds;
use crate::fault::{Action, Fault};
use crate::net::{Direction, Weather};

/// From a blink to well past the time in which a node must notice that it is alone.
const LASTING: Range<Seconds> = 1.0..50.0;
/// From the least that a voter is expected to manage with.
const FADED_KBIT: [u64; 2] = [400, 1_500];
const SKEWS_S: [i64; 6] = [-86_400, -600, -5, 5, 600, 86_400];

/// `nodes` come in random order.
pub fn draw(
    nodes: &[usize],
    during: Range<Seconds>,
    every: Seconds,
    random: &mut impl Rng,
) -> Vec<(Seconds, Fault)> {
    let fragile = &nodes[..nodes.len() / 5];
    let mut faults = vec![(during.start, Fault::on(Action::CopyDisk, fragile.to_vec()))];
    let mut at = during.start;
    loop {
        at += every * random.random_range(0.5..1.5);
        if at >= during.end {
            return faults;
        }
        let (action, among, share) = match random.random_range(0..12) {
            0 | 1 => (Action::Kill, nodes, 8),
            2 | 3 => (Action::Pause, nodes, 8),
            4 => (Action::LoseDisk, fragile, 3),
            5 => (Action::OldDisk, fragile, 3),
            6 => (Action::Skew(SKEWS_S[random.random_range(0..SKEWS_S.len())]), nodes, 12),
            7 => (Action::Cut(Direction::Mute), nodes, 4),
            8 => (Action::Cut(Direction::Deaf), nodes, 4),
            9 => (Action::Cut(Direction::Both), nodes, 2),
            _ => (Action::Cut(Direction::Both), nodes, 4),
        };
        let count = random.random_range(1..=(among.len() / share).max(1));
        let hit: Vec<_> = among.choose_multiple(random, count).copied().collect();
        let until = during.end.min(at + random.random_range(LASTING));
        let undo = action.undo().map(|undo| (until, Fault::on(undo, hit.clone())));
        faults.push((at, Fault::on(action, hit)));
        faults.extend(undo);
    }
}

/// Each falls on up to a third of the `nodes`.
pub fn draw_fades(
    nodes: &[usize],
    during: Range<Seconds>,
    every: Seconds,
    random: &mut impl Rng,
) -> Vec<(Seconds, Fault)> {
    let (mut faults, mut at) = (Vec::new(), during.start);
    while at < during.end {
        let count = random.random_range(1..=(nodes.len() / 3).max(1));
        let hit: Vec<_> = nodes.choose_multiple(random, count).copied().collect();
        let until = during.end.min(at + random.random_range(LASTING));
        faults.push((at, Fault::on(Action::Fade(Weather::draw(FADED_KBIT, random)), hit.clone())));
        faults.push((until, Fault::on(Action::Fade(Weather::CLEAR), hit)));
        at += every * random.random_range(0.5..1.5);
    }
    faults
}
