//! Whose turn it is to be asked.
//!
//! Every question counts against a neighbour until it gives an answer that is true and prompt, and
//! the next goes to one with the fewest. So one rule covers lying, stalling and dribbling. It
//! needs no proof of bad faith and shuts nobody out: a neighbour that has failed is asked again
//! once all the others have failed as often.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{MemberId, MemberSet};

/// They outlast links, or a liar would hang up to be rid of them.
#[derive(Default)]
pub(super) struct Doubts(BTreeMap<MemberId, u32>);

impl Doubts {
    pub fn of(&self, peer: MemberId) -> u32 {
        self.0.get(&peer).copied().unwrap_or(0)
    }

    /// Draws one of the least doubted, and counts the question.
    pub fn take_turn(&mut self, among: &MemberSet, rng: &mut impl Rng) -> Option<MemberId> {
        let least = among.iter().map(|peer| self.of(peer)).min()?;
        let peer = among.iter().filter(|&peer| self.of(peer) == least).choose(rng)?;
        self.0.insert(peer, least.saturating_add(1));
        Some(peer)
    }

    pub fn clear(&mut self, peer: MemberId) {
        self.0.remove(&peer);
    }
}
