//! A [`Shaper`] for each uplink, and one for all LANs, since each is a bottleneck of its own.

use std::time::Duration;

use super::{Caps, Owed, Reading, Release, Shaper};
use crate::Via;

/// The LANs' comes first, and then the uplinks'.
#[derive(Debug)]
pub struct Shapers(Vec<Shaper>);

impl Shapers {
    pub fn new(uplinks: impl IntoIterator<Item = Caps>, tick: Duration) -> Shapers {
        let all = [Caps::default()].into_iter().chain(uplinks);
        Shapers(all.map(|caps| Shaper::new(caps, tick)).collect())
    }

    pub fn of(&mut self, via: Via) -> &mut Shaper {
        &mut self.0[place(via)]
    }

    /// The rates of the node's way out, and the peers that are clogged on any.
    pub fn reading(&self, way_out: Via) -> Reading {
        let mut reading = self.0[place(way_out)].reading();
        let others = self.0.iter().enumerate().filter(|&(at, _)| at != place(way_out));
        for (_, other) in others.filter(|(_, it)| !it.peers.is_empty()) {
            for (all, more) in reading.clogged.iter_mut().zip(&other.reading().clogged) {
                *all = all.union(more);
            }
        }
        reading
    }

    pub fn expect(&mut self, owed: Owed) {
        for shaper in &mut self.0 {
            let own = owed.bytes.iter().filter(|(peer, _)| shaper.peers.contains_key(peer));
            let bytes = own.map(|(&peer, &bytes)| (peer, bytes)).collect();
            shaper.expect(Owed { bytes, ..owed });
        }
    }

    pub fn release(&mut self, now: Duration) -> Vec<Release> {
        let all = self.0.iter_mut().map(|shaper| shaper.release(now));
        all.reduce(|all, more| if all.is_empty() { more } else { [all, more].concat() })
            .unwrap_or_default()
    }
}

fn place(via: Via) -> usize {
    match via {
        Via::Lan => 0,
        Via::Uplink(at) => 1 + usize::from(at),
    }
}
