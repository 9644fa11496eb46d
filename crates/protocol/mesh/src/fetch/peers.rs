//! One record of how each peer has answered, for every kind of want.
//!
//! An answer that is late, empty or false counts against a peer until it gives one that is true and
//! prompt. That needs no proof of bad faith and shuts nobody out, which matters when the fault is in
//! our own link: a peer that has missed is asked again once the others have missed as often, or
//! are as busy.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{MemberId, MemberSet};

/// No honest peer gives a false answer.
const MISSES_FOR_A_LIE: u32 = 8;

/// The records outlast links, or a liar would hang up to be rid of its own.
#[derive(Debug, Default)]
pub struct Peers {
    misses: BTreeMap<MemberId, u32>,
}

impl Peers {
    pub fn misses(&self, peer: MemberId) -> u32 {
        self.misses.get(&peer).copied().unwrap_or(0)
    }

    pub(super) fn served(&mut self, peer: MemberId) {
        self.misses.remove(&peer);
    }

    pub(super) fn missed(&mut self, peer: MemberId) {
        self.count(peer, 1);
    }

    pub(super) fn lied(&mut self, peer: MemberId) {
        self.count(peer, MISSES_FOR_A_LIE);
    }

    /// Draws one of those with the fewest misses and unanswered requests together.
    pub(super) fn choose(
        &self,
        among: &MemberSet,
        unanswered: impl Fn(MemberId) -> usize,
        rng: &mut impl Rng,
    ) -> Option<MemberId> {
        let cost = |peer| self.misses(peer) as usize + unanswered(peer);
        let least = among.iter().map(cost).min()?;
        among.iter().filter(|&peer| cost(peer) == least).choose(rng)
    }

    fn count(&mut self, peer: MemberId, misses: u32) {
        self.misses.insert(peer, self.misses(peer).saturating_add(misses).min(u32::MAX - 1));
    }
}
