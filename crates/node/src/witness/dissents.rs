//! Passing on attestations to a checkpoint that is not this node's.
//!
//! Any one node may be alone in holding the same member's attestation to the true one, and has no
//! cause to pass that on. So a dissent must reach them all: each node tells every neighbour, a few
//! at once and the rest by and by.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{Height, MemberId, MemberSet, Sum};

use crate::gossip::RUMOUR_FAN_OUT;

/// Between one few and the next, of all dissents together.
const RETELL_EVERY: Duration = Duration::from_millis(250);
/// Of each member, the latest. It is as many as there are checkpoints with a tally.
const HELD_MAX: usize = 14;
const HELD_FOR: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct Dissents {
    held: BTreeMap<MemberId, BTreeMap<Height, Dissent>>,
    has_untold: bool,
    retell_at: Duration,
}

struct Dissent {
    sum: Sum,
    told: MemberSet,
    until: Duration,
}

impl Dissents {
    pub fn add(&mut self, now: Duration, member: MemberId, sum: Sum) {
        let held = self.held.entry(member).or_default();
        held.insert(sum.height, Dissent { sum, told: MemberSet::new(), until: now + HELD_FOR });
        if held.len() > HELD_MAX {
            held.pop_first();
        }
        self.has_untold = true;
    }

    /// The dissent that the fewest have been told of, and whom to tell next.
    pub fn next(
        &mut self,
        now: Duration,
        neighbours: &MemberSet,
        is_suspect: impl Fn(MemberId) -> bool,
        rng: &mut impl Rng,
    ) -> Option<(Vec<MemberId>, Sum)> {
        let may_retell = now >= self.retell_at;
        if !std::mem::take(&mut self.has_untold) && !may_retell {
            return None;
        }
        if may_retell {
            self.retell_at = now + RETELL_EVERY;
        }
        self.held.retain(|&member, held| {
            held.retain(|_, it| now < it.until);
            is_suspect(member) && !held.is_empty()
        });
        let held = self.held.values_mut().flat_map(BTreeMap::values_mut);
        let due =
            held.filter(|it| !neighbours.is_subset(&it.told) && (may_retell || it.told.is_empty()));
        let Dissent { sum, told, .. } = due.min_by_key(|it| it.told.len())?;
        self.has_untold = told.is_empty();
        let peers = neighbours.difference(told).iter().choose_multiple(rng, RUMOUR_FAN_OUT);
        told.extend(peers.iter().copied());
        Some((peers, sum.clone()))
    }
}
