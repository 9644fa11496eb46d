//! Attestations that have come and are unchecked. A certificate takes one check if they all hold.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{CheckedSum, Hash, Height, MemberId, MemberSet, Sum};

use super::checking::{self, Verdicts};
use super::timing::Timing;
use crate::agreement::Agreement;

/// Its own, and a few for each of its lines.
const PER_PEER_MAX: usize = 8;

#[derive(Default)]
pub(super) struct Attestations {
    by_checkpoint: BTreeMap<(Height, Hash), Unchecked>,
    counts: BTreeMap<MemberId, usize>,
}

struct Unchecked {
    since: Duration,
    signers: MemberSet,
    sums: Vec<(MemberId, Sum)>,
}

impl Attestations {
    /// Takes a sum of one part.
    pub fn receive(&mut self, now: Duration, peer: MemberId, sum: Sum) {
        let count = self.counts.entry(peer).or_default();
        if *count < PER_PEER_MAX {
            *count += 1;
            let new = || Unchecked { since: now, signers: MemberSet::new(), sums: Vec::new() };
            let unchecked =
                self.by_checkpoint.entry((sum.height, sum.parts[0].0)).or_insert_with(new);
            unchecked.signers = unchecked.signers.union(&sum.parts[0].1);
            unchecked.sums.push((peer, sum));
        }
    }

    /// Checks those that could make a certificate, or have waited long. Gives who sent false ones.
    pub fn check(
        &mut self,
        now: Duration,
        timing: Timing,
        agreement: &Agreement,
        checked: &mut Vec<(MemberId, CheckedSum)>,
    ) -> MemberSet {
        let Agreement { crypto, dag, .. } = agreement;
        let is_due = |_: &_, it: &mut Unchecked| {
            dag.is_quorum(&it.signers) || now >= it.since + timing.answer()
        };
        let mut forgers = MemberSet::new();
        for ((height, _), Unchecked { signers, sums, .. }) in
            self.by_checkpoint.extract_if(.., is_due)
        {
            sums.iter()
                .for_each(|(peer, _)| _ = self.counts.entry(*peer).and_modify(|it| *it -= 1));
            if height.epoch > dag.roster().epoch {
                continue;
            }
            let offers: Vec<_> = sums.iter().map(|(_, sum)| (sum.signers(), 1)).collect();
            let chosen = checking::cover(signers, &offers);
            let terms: Vec<_> = chosen.iter().map(|&at| &sums[at].1).collect();
            // A later roster would pass a newcomer's signature, which would spoil the whole total.
            let attesters = agreement.dag_of(height.epoch).unwrap_or(dag).roster();
            let Verdicts { totals, false_at } = checking::check(crypto, attesters, &terms);
            forgers.extend(false_at.into_iter().map(|at| sums[chosen[at]].0));
            checked.extend(totals.into_iter().map(|total| (sums[0].0, total)));
        }
        forgers
    }
}
