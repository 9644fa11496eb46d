//! The attestations at one height: those that add up to a certificate, and those that convict.
//!
//! Single attestations wait unchecked until there are enough, and are then checked as one
//! aggregate. If that fails it is halved, and whoever sent a bad signature is not heard alone
//! again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewatch_fleet::{
    Aggregate, BlsKey, CheckedAggregate, Crypto, Evidence, Hash, MemberId, MemberSet, Roster,
    Weight,
};
use tidewatch_ledger::{Certificate, Checkpoint};

#[derive(Clone)]
pub(super) enum Heard {
    /// From its signer, who is to blame if it does not hold.
    Alone(MemberId, Aggregate),
    Aggregated(CheckedAggregate),
}

impl Heard {
    pub fn aggregate(&self) -> &Aggregate {
        match self {
            Heard::Alone(_, aggregate) => aggregate,
            Heard::Aggregated(aggregate) => aggregate,
        }
    }
}

/// What tallies learn of liars.
#[derive(Default)]
pub(super) struct Findings {
    pub evidence: Vec<Evidence>,
    /// Members' first attestations to a checkpoint that is not this node's.
    pub dissents: Vec<(MemberId, Aggregate)>,
    /// Of those who have sent a signature that does not hold.
    garblers: BTreeSet<BlsKey>,
}

pub(super) struct Tally {
    pub checkpoint: Checkpoint,
    pub attesters: Arc<Roster>,
    digest: Hash,
    /// The first checkpoint that each member was heard to attest to, ours or not.
    firsts: BTreeMap<MemberId, (Hash, Arc<Heard>)>,
    /// The aggregates with any of those that the archive has not been given.
    pub unarchived: Vec<Aggregate>,
    convicted: MemberSet,
    /// Those whose attestations to this checkpoint have been given out, to be passed on.
    passed_on: MemberSet,
    unchecked: BTreeMap<MemberId, Aggregate>,
    terms: Vec<CheckedAggregate>,
    /// How often each member counts in `terms`.
    counts: BTreeMap<MemberId, usize>,
    /// Of the members in `unchecked` or `terms`.
    weight: Weight,
}

impl Tally {
    pub fn new(checkpoint: Checkpoint, attesters: Arc<Roster>) -> Tally {
        Tally {
            checkpoint,
            attesters,
            digest: checkpoint.hash(),
            firsts: BTreeMap::new(),
            unarchived: Vec::new(),
            convicted: MemberSet::new(),
            passed_on: MemberSet::new(),
            unchecked: BTreeMap::new(),
            terms: Vec::new(),
            counts: BTreeMap::new(),
            weight: 0,
        }
    }

    pub fn hear(&mut self, crypto: &Crypto, heard: Heard, findings: &mut Findings) {
        if let Heard::Alone(author, _) = heard
            && self.attesters.get(author).is_none_or(|it| findings.garblers.contains(&it.sum_key))
        {
            return;
        }
        // A later roster can check a newcomer's signature, but nobody could with the attesters'.
        if heard.aggregate().signers().span() > self.attesters.members.len() {
            return;
        }
        let heard = Arc::new(heard);
        let dissents =
            heard.aggregate().parts.iter().filter(|&&(content, _)| content != self.digest);
        let dissenter =
            dissents.flat_map(|(_, it)| it.iter()).find(|id| !self.firsts.contains_key(id));
        if let Some(dissenter) = dissenter
            && let Some(dissent) = self.check(crypto, &heard, findings)
        {
            findings.dissents.push((dissenter, dissent.into_inner()));
        }
        let known = self.firsts.len();
        self.compare(crypto, &heard, findings);
        if self.firsts.len() > known {
            self.unarchived.push(heard.aggregate().clone());
        }
        // An aggregate can't be split, so one with another checkpoint in it is no use to a
        // certificate.
        if heard.aggregate().parts.iter().any(|&(content, _)| content != self.digest) {
            return;
        }
        match Arc::unwrap_or_clone(heard) {
            Heard::Alone(author, _) if self.counts.contains_key(&author) => {}
            Heard::Alone(author, aggregate) => {
                if self.unchecked.insert(author, aggregate).is_none() {
                    self.weight += self.attesters.weight(author);
                }
            }
            Heard::Aggregated(aggregate) => self.count(aggregate),
        }
    }

    /// The attestations of `members` to this checkpoint, once each.
    pub fn take_assents(
        &mut self,
        crypto: &Crypto,
        members: &MemberSet,
        findings: &mut Findings,
    ) -> Vec<(MemberId, Aggregate)> {
        let mut assents = Vec::new();
        for id in members.iter() {
            if let Some((_, heard)) = self.firsts.get(&id).filter(|it| it.0 == self.digest)
                && self.passed_on.insert(id)
                && let Some(aggregate) = self.check(crypto, heard, findings)
            {
                self.passed_on = self.passed_on.union(&aggregate.signers());
                assents.push((id, aggregate.into_inner()));
            }
        }
        assents
    }

    /// The aggregates that count towards a certificate.
    pub fn terms(&self) -> &[CheckedAggregate] {
        &self.terms
    }

    pub fn certify(&mut self, crypto: &Crypto, findings: &mut Findings) -> Option<Certificate> {
        let needed = self.attesters.honest_minimum();
        if self.weight < needed {
            return None;
        }
        let unchecked = Vec::from_iter(std::mem::take(&mut self.unchecked));
        self.sift(crypto, &unchecked, findings);
        self.reweigh();
        if self.weight < needed {
            return None;
        }
        let total = crypto.add_aggregates(&Vec::from_iter(&self.terms));
        let certificate = Certificate::of(self.checkpoint, total);
        // Others will build on it, for ever. Members attest again until there is one that holds.
        // Nothing is built on an interim certificate, and each of its terms has been checked.
        if !self.checkpoint.is_interim()
            && let Err(error) = certificate.verify(crypto, &self.attesters)
        {
            tracing::warn!(%error, "attestations added up to no certificate; counting afresh");
            self.terms.clear();
            self.recount();
            self.reweigh();
            return None;
        }
        Some(certificate)
    }

    fn sift(
        &mut self,
        crypto: &Crypto,
        singles: &[(MemberId, Aggregate)],
        findings: &mut Findings,
    ) {
        let aggregates: Vec<_> = singles.iter().map(|(_, aggregate)| aggregate).collect();
        match (crypto.check_aggregates(&self.attesters, &aggregates), singles) {
            (Some(total), _) => self.count(total),
            (None, []) => {}
            (None, &[(author, _)]) => self.blame(author, findings),
            (None, _) => {
                let (some, others) = singles.split_at(singles.len() / 2);
                self.sift(crypto, some, findings);
                self.sift(crypto, others, findings);
            }
        }
    }

    fn blame(&self, author: MemberId, findings: &mut Findings) {
        findings.garblers.extend(self.attesters.get(author).map(|member| member.sum_key));
    }

    fn count(&mut self, term: CheckedAggregate) {
        if listed(&term).all(|id| self.counts.contains_key(&id)) {
            return;
        }
        self.terms.push(term);
        self.recount();
        // Liars may have themselves counted so often that no aggregate with one of them in it would
        // fit. Then those go that have the least to themselves.
        while let Some((&id, _)) = self.counts.iter().find(|it| *it.1 > Aggregate::MULTIPLICITY_MAX)
        {
            let own_weight = |term: &Aggregate| {
                let is_only_here =
                    |&id: &MemberId| self.counts[&id] == term.contents_of(id).count();
                self.attesters.weight_of(&term.signers().iter().filter(is_only_here).collect())
            };
            let with_it = self.terms.iter().enumerate().filter(|it| it.1.signers().contains(id));
            let (least, _) = with_it.min_by_key(|(_, term)| own_weight(term)).expect("it counts");
            self.terms.swap_remove(least);
            self.recount();
        }
        self.unchecked.retain(|author, _| !self.counts.contains_key(author));
        self.reweigh();
    }

    fn recount(&mut self) {
        self.counts.clear();
        for id in self.terms.iter().flat_map(|term| listed(term)) {
            *self.counts.entry(id).or_default() += 1;
        }
    }

    fn reweigh(&mut self) {
        let heard = self.counts.keys().chain(self.unchecked.keys());
        self.weight = heard.map(|&id| self.attesters.weight(id)).sum();
    }

    /// Looks for members that have now attested to two checkpoints.
    fn compare(&mut self, crypto: &Crypto, heard: &Arc<Heard>, findings: &mut Findings) {
        for &(content, ref signers) in &heard.aggregate().parts {
            for id in signers.iter() {
                let (first_content, first) =
                    self.firsts.entry(id).or_insert_with(|| (content, heard.clone())).clone();
                if first_content == content || self.convicted.contains(id) {
                    continue;
                }
                let Some(second) = self.check(crypto, heard, findings) else { return };
                let Some(first) = self.check(crypto, &first, findings) else {
                    self.firsts.insert(id, (content, heard.clone()));
                    continue;
                };
                if let Some(evidence) = Evidence::of_aggregates(crypto, &[&first, &second]) {
                    self.convicted = self.convicted.union(&evidence.accused());
                    findings.evidence.push(evidence);
                }
            }
        }
    }

    fn check(
        &self,
        crypto: &Crypto,
        heard: &Heard,
        findings: &mut Findings,
    ) -> Option<CheckedAggregate> {
        match heard {
            Heard::Aggregated(aggregate) => Some(aggregate.clone()),
            Heard::Alone(author, aggregate) => {
                crypto.check_aggregates(&self.attesters, &[aggregate]).or_else(|| {
                    self.blame(*author, findings);
                    None
                })
            }
        }
    }
}

/// Each member, once for each time that it counts.
fn listed(aggregate: &Aggregate) -> impl Iterator<Item = MemberId> {
    aggregate.parts.iter().flat_map(|(_, signers)| signers.iter())
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::{Height, Purpose, trial};
    use tidewatch_ledger::Ledger;

    use super::*;

    const OTHER: Hash = Hash([7; 32]);

    struct Count {
        crypto: Crypto,
        tally: Tally,
        findings: Findings,
    }

    impl Count {
        fn of(members: usize) -> Count {
            let ledger = Ledger::found(&trial::genesis(&vec![1; members]));
            let tally = Tally::new(ledger.checkpoint(Height::default()), ledger.roster().clone());
            Count { crypto: Crypto::new(ledger.fleet()), tally, findings: Findings::default() }
        }

        fn aggregate(
            &self,
            members: impl IntoIterator<Item = u16>,
            content: Hash,
        ) -> CheckedAggregate {
            let sign = |id: u16| {
                let (key, height) = (trial::member_key(id.into()), Height::default());
                self.crypto.sign_aggregate(
                    &key,
                    MemberId(id),
                    Purpose::Attestation,
                    height,
                    content,
                )
            };
            let terms: Vec<_> = members.into_iter().map(sign).collect();
            self.crypto.add_aggregates(&Vec::from_iter(&terms))
        }

        fn hear_alone(&mut self, author: u16, content: Hash, signer: u16) {
            let signature = self.aggregate([signer], content).signature;
            let aggregate =
                Aggregate { signature, ..self.aggregate([author], content).into_inner() };
            self.tally.hear(
                &self.crypto,
                Heard::Alone(MemberId(author), aggregate),
                &mut self.findings,
            );
        }

        fn hear_aggregate(&mut self, members: impl IntoIterator<Item = u16>, content: Hash) {
            let heard = Heard::Aggregated(self.aggregate(members, content));
            self.tally.hear(&self.crypto, heard, &mut self.findings);
        }

        /// The attesters of the certificate, if there is one yet.
        fn certified(&mut self) -> Option<Vec<u16>> {
            let certificate = self.tally.certify(&self.crypto, &mut self.findings)?;
            assert_eq!(certificate.verify(&self.crypto, &self.tally.attesters), Ok(()));
            Some(certificate.attesters().iter().map(|id| id.0).collect())
        }

        fn convicted(&self) -> Vec<u16> {
            let evidence = &self.findings.evidence;
            assert!(
                evidence.iter().all(|it| it.verify(&self.crypto, &self.tally.attesters).is_ok())
            );
            evidence
                .iter()
                .flat_map(|it| Vec::from_iter(it.accused().iter().map(|id| id.0)))
                .collect()
        }
    }

    #[test]
    fn a_bad_signature_is_sifted_out_and_its_sender_is_not_heard_again() {
        let mut count = Count::of(12);
        let ours = count.tally.digest;
        for (author, signer) in [(0, 0), (1, 1), (2, 9), (3, 3), (4, 4)] {
            count.hear_alone(author, ours, signer);
        }
        assert_eq!(count.certified(), None);
        count.hear_alone(2, ours, 2);
        count.hear_alone(5, OTHER, 5);
        assert_eq!(count.certified(), None);
        count.hear_aggregate([3, 4, 6], ours);
        assert_eq!((count.certified(), count.convicted()), (Some(vec![0, 1, 3, 4, 6]), vec![]));
    }

    #[test]
    fn neither_a_stranger_nor_a_term_that_does_not_hold_gets_into_a_certificate() {
        let mut count = Count::of(4);
        let ours = count.tally.digest;
        count.hear_aggregate([0, 4], ours);
        count.hear_aggregate([1, 2], ours);
        assert_eq!(count.certified(), Some(vec![1, 2]));

        let spoilt = Aggregate {
            signature: count.aggregate([2], ours).signature,
            ..count.aggregate([3], ours).into_inner()
        };
        let spoilt = Heard::Aggregated(CheckedAggregate::from_own_disk(spoilt));
        count.tally.hear(&count.crypto, spoilt, &mut count.findings);
        assert_eq!(count.certified(), None);
        count.hear_aggregate([1, 3], ours);
        assert_eq!(count.certified(), Some(vec![1, 3]));
    }

    #[test]
    fn a_liar_that_counts_too_often_keeps_no_aggregate_out() {
        let mut count = Count::of(120);
        let ours = count.tally.digest;
        count.hear_aggregate([0; Aggregate::MULTIPLICITY_MAX], ours);
        count.hear_aggregate(0..41, ours);
        assert_eq!(count.certified(), Some((0..41).collect()));
    }

    #[test]
    fn two_checkpoints_at_one_height_convict_however_they_come() {
        let mut count = Count::of(12);
        let ours = count.tally.digest;
        count.hear_alone(0, ours, 0);
        count.hear_alone(0, OTHER, 0);
        count.hear_alone(1, OTHER, 1);
        // A bad signature that comes first hides nothing, and convicts nobody.
        count.hear_alone(2, Hash::ZERO, 9);
        count.hear_alone(4, Hash::ZERO, 9);
        count.hear_aggregate(0..6, ours);
        count.hear_aggregate([2, 3, 8], OTHER);
        assert_eq!(count.convicted(), [0, 1, 2, 3]);
    }
}
