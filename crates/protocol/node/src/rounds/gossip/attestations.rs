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
    /// Sums that count someone twice are kept apart. A liar's may fit no total, and must displace no other.
    by_checkpoint: BTreeMap<(Height, Hash, bool), Unchecked>,
    counts: BTreeMap<MemberId, usize>,
}

struct Unchecked {
    since: Duration,
    signers: MemberSet,
    sums: Vec<(MemberId, Sum)>,
}

impl Attestations {
    /// Takes a sum for one checkpoint.
    pub fn receive(&mut self, now: Duration, peer: MemberId, sum: Sum) {
        if self.counts.get(&peer) == Some(&PER_PEER_MAX) {
            self.drop_smaller(peer, sum.parts[0].1.len());
        }
        let count = self.counts.entry(peer).or_default();
        if *count < PER_PEER_MAX {
            *count += 1;
            let new = || Unchecked { since: now, signers: MemberSet::new(), sums: Vec::new() };
            let key = (sum.height, sum.parts[0].0, sum.parts.len() > 1);
            let unchecked = self.by_checkpoint.entry(key).or_insert_with(new);
            unchecked.signers = unchecked.signers.union(&sum.parts[0].1);
            unchecked.sums.push((peer, sum));
        }
    }

    /// A relay passes on what liars in its line attest to as well, and that must not keep out the rest.
    fn drop_smaller(&mut self, peer: MemberId, signers: usize) {
        let theirs = self.by_checkpoint.values_mut().filter_map(|unchecked| {
            let sums = unchecked.sums.iter().enumerate().filter(|(_, it)| it.0 == peer);
            let (size, at) = sums.map(|(at, (_, sum))| (sum.parts[0].1.len(), at)).min()?;
            Some((size, at, unchecked))
        });
        if let Some((_, at, unchecked)) = theirs.min_by_key(|it| it.0).filter(|it| it.0 < signers) {
            unchecked.sums.remove(at);
            unchecked.signers = signers_of(&unchecked.sums);
            self.counts.entry(peer).and_modify(|count| *count -= 1);
            self.by_checkpoint.retain(|_, unchecked| !unchecked.sums.is_empty());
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
        let Agreement { crypto, view, .. } = agreement;
        let is_due = |_: &_, it: &mut Unchecked| {
            view.is_quorum(&it.signers) || now >= it.since + timing.answer()
        };
        let mut forgers = MemberSet::new();
        for ((height, ..), Unchecked { mut sums, .. }) in self.by_checkpoint.extract_if(.., is_due)
        {
            sums.iter()
                .for_each(|(peer, _)| _ = self.counts.entry(*peer).and_modify(|it| *it -= 1));
            if height.epoch > view.roster().epoch {
                continue;
            }
            // A later roster would pass a newcomer's signature, which would spoil the whole total.
            let attesters = agreement.view_of(height.epoch).unwrap_or(view).roster();
            // A false sum that lists everyone is chosen alone, and the true ones get their turn after it.
            let mut proven = MemberSet::new();
            loop {
                sums.retain(|(peer, _)| !forgers.contains(*peer));
                let offers: Vec<_> = sums.iter().map(|(_, sum)| (sum.signers(), 1)).collect();
                let chosen = checking::cover(signers_of(&sums).difference(&proven), &offers);
                let terms: Vec<_> = chosen.iter().map(|&at| &sums[at].1).collect();
                let Verdicts { totals, false_at } = checking::check(crypto, attesters, &terms);
                forgers.extend(false_at.iter().map(|&at| sums[chosen[at]].0));
                proven = totals.iter().fold(proven, |all, total| all.union(&total.signers()));
                checked.extend(totals.into_iter().map(|total| (sums[0].0, total)));
                if false_at.is_empty() {
                    break;
                }
            }
        }
        forgers
    }
}

fn signers_of(sums: &[(MemberId, Sum)]) -> MemberSet {
    sums.iter().fold(MemberSet::new(), |all, (_, sum)| all.union(&sum.parts[0].1))
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::{Crypto, Purpose, trial};

    use super::*;

    const RELAY: MemberId = MemberId(20);
    const TRUE: Hash = Hash([0xff; 32]);

    fn attested(members: std::ops::Range<u16>, checkpoint: Hash) -> Sum {
        let crypto = Crypto::simulated(Hash::ZERO);
        let sign = |id: u16| {
            let (key, height) = (trial::member_key(id.into()), Height::default());
            crypto.sign_sum(&key, MemberId(id), Purpose::Attestation, height, checkpoint)
        };
        let terms: Vec<_> = members.map(sign).collect();
        crypto.add_sums(&Vec::from_iter(&terms)).into_inner()
    }

    /// How many are found to attest to the true checkpoint, once these have come at one moment.
    fn counted(sums: impl IntoIterator<Item = (MemberId, Sum)>) -> usize {
        let (mut attestations, mut checked) = (Attestations::default(), Vec::new());
        sums.into_iter().for_each(|(peer, sum)| attestations.receive(Duration::ZERO, peer, sum));
        let agreement = Agreement::found(Crypto::simulated(Hash::ZERO), &trial::genesis(&[1; 30]));
        let timing = Timing::of(Duration::from_millis(600));
        attestations.check(timing.answer(), timing, &agreement, &mut checked);
        let true_ones = checked.iter().filter(|(_, sum)| sum.parts[0].0 == TRUE);
        true_ones.map(|(_, sum)| sum.signers().len()).sum()
    }

    #[test]
    fn what_liars_attest_to_does_not_crowd_out_the_rest_of_their_line() {
        let lies = (0..9).map(|liar| attested(liar..liar + 1, Hash([liar as u8; 32])));
        assert_eq!(counted(lies.chain([attested(9..22, TRUE)]).map(|sum| (RELAY, sum))), 13);
    }

    #[test]
    fn a_false_sum_that_lists_everyone_takes_no_true_one_with_it() {
        let forged = Sum { parts: attested(0..30, TRUE).parts, ..attested(0..1, TRUE) };
        assert_eq!(counted([(RELAY, attested(9..22, TRUE)), (MemberId(0), forged)]), 13);
    }
}
