//! Passing on attestations to a checkpoint that is not this node's.
//!
//! Any one node may be alone in holding the same member's attestation to the true one, and has no
//! cause to pass that on. So a dissent must reach them all: each node tells every neighbour, a few
//! at once and the rest by and by.
//!
//! Liars can sign more than can be told to all. So each one's first lie goes ahead of its others, and
//! marks it everywhere. Whoever then holds its attestation to a true checkpoint passes that on too.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{Height, MemberId, MemberSet};

use crate::rounds::RUMOUR_FAN_OUT;
use crate::wire::EvidenceItem;

/// Between one few and the next, of all dissents together.
const RETELL_EVERY: Duration = Duration::from_millis(250);
/// Of each member, the first and the latest. It is as many as there are checkpoints with a tally.
const HELD_MAX: usize = 14;
const HELD_FOR: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct Dissents {
    held: BTreeMap<MemberId, BTreeMap<Height, Dissent>>,
    has_untold: bool,
    retell_at: Duration,
}

struct Dissent {
    evidence_item: EvidenceItem,
    told: MemberSet,
    until: Duration,
    is_first: bool,
}

impl Dissents {
    pub fn add(&mut self, now: Duration, member: MemberId, evidence_item: EvidenceItem) {
        let held = self.held.entry(member).or_default();
        let (is_first, until) = (held.values().all(|it| !it.is_first), now + HELD_FOR);
        held.entry(evidence_item.height()).or_insert(Dissent {
            evidence_item,
            told: MemberSet::new(),
            until,
            is_first,
        });
        if held.len() > HELD_MAX {
            held.extract_if(.., |_, it| !it.is_first).next();
        }
        self.has_untold = true;
    }

    /// Of all that is held.
    pub fn signers(&self) -> MemberSet {
        let held = self.held.values().flat_map(BTreeMap::values);
        held.fold(MemberSet::new(), |all, it| all.union(&it.evidence_item.signers()))
    }

    /// A dissent, and whom to tell next. Once six know of each, first ones go to the rest.
    pub fn next(
        &mut self,
        now: Duration,
        neighbours: &MemberSet,
        is_suspect: impl Fn(MemberId) -> bool,
        rng: &mut impl Rng,
    ) -> Option<(Vec<MemberId>, EvidenceItem)> {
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
        let rank = |it: &&mut Dissent| (!it.told.is_empty(), !it.is_first, it.told.len());
        let Dissent { evidence_item, told, .. } = due.min_by_key(rank)?;
        self.has_untold = told.is_empty();
        let peers = neighbours.difference(told).iter().choose_multiple(rng, RUMOUR_FAN_OUT);
        told.extend(peers.iter().copied());
        Some((peers, evidence_item.clone()))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use tidewatch_fleet::{Aggregate, BlsSignature, Hash, Purpose};

    use super::*;

    /// So many liars attest falsely at every checkpoint, for ten minutes.
    fn assert_all_are_told_of_the_first_lie(liars: u16) {
        let (mut dissents, mut rng) = (Dissents::default(), ChaCha8Rng::seed_from_u64(0));
        let (neighbours, mut told) = ((200..248).map(MemberId).collect(), MemberSet::new());
        for tick in 0..15_000 {
            let now = Duration::from_millis(40 * tick);
            for liar in (0..liars).map(MemberId).filter(|_| tick % 375 == 0) {
                let (height, signature) = (Height { epoch: 0, round: tick }, BlsSignature([0; 48]));
                let parts = vec![(Hash::ZERO, [liar].into_iter().collect())];
                let purpose = Purpose::Attestation;
                dissents.add(now, liar, Aggregate { purpose, height, parts, signature }.into());
            }
            if let Some((peers, aggregate)) = dissents.next(now, &neighbours, |_| true, &mut rng)
                && aggregate.height().round == 0
                && aggregate.signers().contains(MemberId(0))
            {
                told.extend(peers);
            }
        }
        assert_eq!(told.len(), 48, "not every neighbour is told");
    }

    #[test]
    fn every_neighbour_is_told_of_a_lie_though_a_few_liars_go_on_attesting_falsely() {
        assert_all_are_told_of_the_first_lie(4);
    }

    #[test]
    fn every_neighbour_is_told_of_a_lie_though_a_hundred_liars_go_on_attesting_falsely() {
        assert_all_are_told_of_the_first_lie(100);
    }
}
