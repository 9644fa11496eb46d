//! Asking more than one neighbour when one may not do, and remembering who was asked.
//!
//! Repair asks one neighbour for each thing, which is the cheapest way among the honest. Among
//! liars a third of all tries fail, and a round waits for the unluckiest node. So a small want also
//! goes to others if it has been asked before, or if its neighbour has relayed nothing true lately.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use tidewatch_fleet::{Height, MemberId, MemberSet};

use super::Surroundings;
use super::serve::BRANCHES_SERVED;
use crate::wire::Want;

/// A larger want is a node catching up, where a second answer would cost more than a second try.
const AUTHORS_MAX: usize = 24;
const OTHERS_ON_RETRY: usize = 2;
/// An honest neighbour is the feed of some authors, and so is first with an event in every round.
const PROVEN_FOR: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Canvass {
    /// By round and neighbour, the authors that it was asked for.
    asked: BTreeMap<(Height, MemberId), MemberSet>,
    /// By slot and neighbour, how many branches it was asked for and has not sent.
    owed: BTreeMap<(Height, MemberId, MemberId), usize>,
    proven_until: BTreeMap<MemberId, Duration>,
}

impl Canvass {
    /// `peer` was the first with another member's event, and it held.
    pub fn credit(&mut self, now: Duration, peer: MemberId) {
        self.proven_until.insert(peer, now + PROVEN_FOR);
    }

    pub fn has_asked(&self, peer: MemberId, height: Height, author: MemberId) -> bool {
        self.asked.get(&(height, peer)).is_some_and(|authors| authors.contains(author))
    }

    /// Whether `peer` was asked for a branch of this slot. Each request lets in one.
    pub fn redeem_branch(&mut self, peer: MemberId, height: Height, author: MemberId) -> bool {
        let owed = self.owed.get_mut(&(height, author, peer)).filter(|owed| **owed > 0);
        owed.map(|owed| *owed -= 1).is_some()
    }

    /// Lets in as many branches of each of these slots as one answer brings.
    pub fn expect_branches(&mut self, peer: MemberId, height: Height, authors: &MemberSet) {
        self.owed.extend(authors.iter().map(|author| ((height, author, peer), BRANCHES_SERVED)));
    }

    pub fn forget_below(&mut self, floor: Height) {
        self.asked = self.asked.split_off(&(floor, MemberId(0)));
        self.owed = self.owed.split_off(&(floor, MemberId(0), MemberId(0)));
    }

    /// `peer` is being sent this want.
    pub fn note(&mut self, peer: MemberId, want: &Want) {
        let asked = self.asked.entry((want.height(), peer)).or_default();
        *asked = asked.union(&want.authors());
        if let &Want::Variant { height, author, .. } = want {
            *self.owed.entry((height, author, peer)).or_default() += 1;
        }
    }

    /// Everyone to send a want to, given repair's choice. When links are full, answers are late
    /// rather than withheld, and more of them would make it worse.
    pub fn widen(
        &mut self,
        now: Duration,
        first: MemberId,
        want: &Want,
        is_congested: bool,
        around: &Surroundings,
        rng: &mut impl Rng,
    ) -> Vec<MemberId> {
        let (height, authors) = (want.height(), want.authors());
        let mut earlier = self.asked.range((height, MemberId(0))..=(height, MemberId(u16::MAX)));
        let is_retry = earlier.any(|(_, asked)| !asked.intersection(&authors).is_empty());
        let is_proven = |peer| self.proven_until.get(&peer).is_some_and(|&until| now < until);
        let others = if is_retry { OTHERS_ON_RETRY } else { usize::from(!is_proven(first)) };

        let mut peers = vec![first];
        if others > 0 && !is_congested && authors.len() <= AUTHORS_MAX {
            let mut holders = around.holders(height);
            holders.retain(|&peer| peer != first);
            holders.shuffle(rng);
            let frontier = |peer| around.neighbours.summary(peer).map(|summary| summary.frontier);
            holders.sort_by_key(|&peer| (!is_proven(peer), frontier(peer) <= Some(height)));
            peers.extend(holders.into_iter().take(others));
        }
        peers.iter().for_each(|&peer| self.note(peer, want));
        peers
    }
}
