//! From this node's own checkpoints to certificates.
//!
//! Attestations travel beside events, and are added up on the way as those are. A checkpoint that
//! closes an epoch is attested during the next one, and is
//! certified before any later checkpoint: returning nodes need every link of that chain.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewatch_fleet::{
    Aggregate, CheckedAggregate, Crypto, Evidence, Height, MemberId, MemberSet, Purpose, Roster,
    Round, SecretKey,
};
use tidewatch_ledger::{Certificate, Checkpoint, Ledger};

use super::interim::Interim;
use super::tally::{Findings, Heard, Tally};
use crate::Attestation;

/// The first head in each span of this many rounds is a checkpoint. A returning node fetches the
/// DAG from the last certified one, so this bounds its wait; each costs a few pairings.
const CHECKPOINT_ROUNDS: Round = 12;
/// Uncertified checkpoints that are kept, besides those that close an epoch.
const OPEN_MAX: usize = 3;
/// As far back as the signatures of events are kept in memory.
const CLOSED_MAX: usize = 10;
/// From each sender, attestations to checkpoints that this node has yet to reach.
const EARLY_MAX: usize = 8;

/// A certificate, and the ledger that it vouches for.
#[derive(Clone)]
pub(crate) struct Certified {
    pub certificate: Certificate,
    pub ledger: Arc<Ledger>,
}

#[derive(Default)]
pub(crate) struct Checkpoints {
    open: BTreeMap<Height, Open>,
    early: BTreeMap<MemberId, Vec<Heard>>,
    /// A liar's second attestation may come long after the certificate.
    closed: BTreeMap<Height, Tally>,
    pub interim: Interim,
    findings: Findings,
    /// What has just come for a height with no tally, and from whom.
    strays: Vec<(MemberId, Aggregate)>,
}

struct Open {
    tally: Tally,
    ledger: Arc<Ledger>,
}

/// What a verified certificate means for a node that has passed its height.
#[expect(clippy::large_enum_variant, reason = "it is returned, and never kept")]
pub(crate) enum Match {
    Ours(Certified),
    /// It is interim, or older than any checkpoint that is kept, or an earlier epoch must be closed first.
    Unknown,
    Differs,
}

pub(crate) fn starts_block(previous_head: Round, head: Round) -> bool {
    head / CHECKPOINT_ROUNDS > previous_head / CHECKPOINT_ROUNDS
}

impl Checkpoints {
    pub fn open(
        &mut self,
        crypto: &Crypto,
        height: Height,
        ledger: &Ledger,
        attesters: Arc<Roster>,
    ) {
        let tally = self.begin_tally(crypto, ledger.checkpoint(height), attesters);
        self.open.insert(height, Open { tally, ledger: Arc::new(ledger.clone()) });
        let ordinary = self.open.iter().filter(|(_, open)| !open.tally.checkpoint.closes_epoch());
        if let Some(oldest) = ordinary.rev().nth(OPEN_MAX).map(|(&height, _)| height) {
            self.open.remove(&oldest);
        }
    }

    pub fn open_interim(&mut self, crypto: &Crypto, height: Height, ledger: &Ledger) {
        let checkpoint = Checkpoint::interim(ledger, height);
        let tally = self.begin_tally(crypto, checkpoint, ledger.roster().clone());
        self.interim.open(tally);
    }

    fn begin_tally(&mut self, crypto: &Crypto, of: Checkpoint, attesters: Arc<Roster>) -> Tally {
        let (height, mut tally) = (of.height, Tally::new(of, attesters));
        self.interim.start_from(height);
        let early = self.early.values_mut();
        for heard in
            early.flat_map(|early| early.extract_if(.., |it| it.aggregate().height <= height))
        {
            if heard.aggregate().height == height {
                tally.hear(crypto, heard, &mut self.findings);
            }
        }
        tally
    }

    fn tallies(&mut self) -> (impl Iterator<Item = &mut Tally>, &mut Findings) {
        let open = self.open.values_mut().map(|it| &mut it.tally);
        let all = self.closed.values_mut().chain(open).chain(self.interim.tallies.values_mut());
        (all, &mut self.findings)
    }

    /// Takes an attestation that `author` is known to have sent.
    pub fn hear(&mut self, crypto: &Crypto, author: MemberId, it: Attestation, head: Height) {
        self.take(crypto, author, Heard::Alone(author, it.by(author)), head);
    }

    /// Takes attestations that others have added up. An aggregate with any checkpoint in it but
    /// this node's can convict, and can't count.
    pub fn hear_aggregate(
        &mut self,
        crypto: &Crypto,
        from: MemberId,
        aggregate: CheckedAggregate,
        head: Height,
    ) {
        if aggregate.purpose == Purpose::Attestation {
            self.take(crypto, from, Heard::Aggregated(aggregate), head);
        }
    }

    fn take(&mut self, crypto: &Crypto, from: MemberId, heard: Heard, head: Height) {
        let height = heard.aggregate().height;
        if let (mut tallies, findings) = self.tallies()
            && let Some(tally) = tallies.find(|it| it.checkpoint.height == height)
        {
            return tally.hear(crypto, heard, findings);
        }
        self.strays.push((from, heard.aggregate().clone()));
        if height > head {
            let early = self.early.entry(from).or_default();
            early.insert(0, heard);
            early.truncate(EARLY_MAX);
        }
    }

    /// Against those who have attested to two checkpoints at one height.
    pub fn take_evidence(&mut self) -> Vec<Evidence> {
        std::mem::take(&mut self.findings.evidence)
    }

    /// The attestations to pass on, which differ from this node's own.
    pub fn take_dissents(&mut self) -> Vec<(MemberId, Aggregate)> {
        std::mem::take(&mut self.findings.dissents)
    }

    /// The attestations of `members` that agree with this node's own, once each.
    pub fn take_assents(
        &mut self,
        crypto: &Crypto,
        members: &MemberSet,
    ) -> Vec<(MemberId, Aggregate)> {
        let (tallies, findings) = self.tallies();
        tallies.flat_map(|it| it.take_assents(crypto, members, findings)).collect()
    }

    pub fn take_strays(&mut self) -> Vec<(MemberId, Aggregate)> {
        std::mem::take(&mut self.strays)
    }

    /// What has been heard since the last call, checkpoint by checkpoint.
    pub fn take_unarchived(&mut self) -> Vec<Aggregate> {
        self.tallies().0.flat_map(|tally| std::mem::take(&mut tally.unarchived)).collect()
    }

    /// The checkpoint that is next to be certified, and that this node will then build on.
    pub fn awaited(&self) -> Option<Height> {
        self.certifiable()
    }

    /// The awaited checkpoint, or else the latest interim checkpoint that has no certificate.
    pub fn to_attest(&self) -> Option<Height> {
        self.tally_to_attest().map(|tally| tally.checkpoint.height)
    }

    fn tally_to_attest(&self) -> Option<&Tally> {
        let awaited = self.certifiable().and_then(|height| self.open.get(&height));
        awaited.map(|open| &open.tally).or_else(|| self.interim.uncertified().next())
    }

    /// The checked attestations to this node's checkpoints that have no certificate yet.
    pub fn counted(&self) -> impl Iterator<Item = &CheckedAggregate> {
        self.open.values().flat_map(|open| open.tally.terms())
    }

    /// Whether an epoch has ended here, and has yet to be certified.
    pub fn awaits_succession(&self) -> bool {
        self.open.values().any(|open| open.tally.checkpoint.closes_epoch())
    }

    /// To the checkpoint that [`Checkpoints::to_attest`] names. It says only what is final, so a member may
    /// give it whether or not it is cleared to vote.
    pub fn attestation(
        &self,
        crypto: &Crypto,
        (me, key): (MemberId, &SecretKey),
    ) -> Option<CheckedAggregate> {
        let may_attest = |tally: &&Tally| {
            tally.attesters.get(me).is_some_and(|me| me.weight > 0 && me.key == key.public())
        };
        self.tally_to_attest().filter(may_attest).map(|it| it.checkpoint.attest(crypto, me, key))
    }

    pub fn certify(&mut self, crypto: &Crypto) -> Option<Certified> {
        let last = self.certifiable()?;
        self.open.range_mut(..=last).rev().find_map(|(_, open)| {
            let certificate = open.tally.certify(crypto, &mut self.findings)?;
            Some(Certified { certificate, ledger: open.ledger.clone() })
        })
    }

    /// A host gives its light peers certificates in order of height, so an awaited checkpoint comes
    /// first.
    pub fn certify_interim(&mut self, crypto: &Crypto) -> Option<Certificate> {
        self.open.is_empty().then(|| self.interim.certify(crypto, &mut self.findings))?
    }

    pub fn compare(&self, certificate: &Certificate) -> Match {
        let height = certificate.checkpoint.height;
        match self.open.get(&height) {
            _ if certificate.checkpoint.is_interim() => Match::Unknown,
            Some(open) if open.tally.checkpoint != certificate.checkpoint => Match::Differs,
            Some(_) if Some(height) > self.certifiable() => Match::Unknown,
            Some(open) => Match::Ours(Certified {
                certificate: certificate.clone(),
                ledger: open.ledger.clone(),
            }),
            None => {
                let mut earlier = self.open.range(..height);
                if earlier.any(|(_, open)| !open.tally.checkpoint.closes_epoch()) {
                    Match::Differs
                } else {
                    Match::Unknown
                }
            }
        }
    }

    pub fn forget_through(&mut self, certified: Height) {
        self.interim.forget_through(certified);
        let passed = self.open.extract_if(..=certified, |_, _| true);
        self.closed.extend(passed.map(|(height, open)| (height, open.tally)));
        while self.closed.len() > CLOSED_MAX {
            self.closed.pop_first();
        }
    }

    /// The first checkpoint that closes an epoch, or else the latest.
    fn certifiable(&self) -> Option<Height> {
        let closing = self.open.iter().find(|(_, open)| open.tally.checkpoint.closes_epoch());
        closing.or(self.open.last_key_value()).map(|(&height, _)| height)
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::trial;

    use super::*;

    /// A liar may hand one out in place of the certificate that was asked for.
    #[test]
    fn an_interim_certificate_is_no_base_and_stops_no_node() {
        let ledger = Ledger::found(&trial::genesis(&[1; 4]));
        let (crypto, mut checkpoints) = (Crypto::new(ledger.fleet()), Checkpoints::default());
        let at = |round| Height { epoch: 0, round };
        checkpoints.open(&crypto, at(CHECKPOINT_ROUNDS), &ledger, ledger.roster().clone());
        checkpoints.open_interim(&crypto, at(CHECKPOINT_ROUNDS + 3), &ledger);
        for (round, was_opened) in [(CHECKPOINT_ROUNDS + 3, true), (CHECKPOINT_ROUNDS + 4, false)] {
            let interim = Checkpoint::interim(&ledger, at(round));
            let attesters = (0..2).map(|id| (MemberId(id), trial::member_key(id.into())));
            let certificate = Certificate::by(&crypto, interim, attesters);
            assert!(matches!(checkpoints.compare(&certificate), Match::Unknown));
            assert_eq!(checkpoints.interim.take(&certificate), was_opened);
            assert!(!interim.lists(&ledger.listing().hashes) && !interim.matches(&ledger));
            assert_eq!(checkpoints.to_attest(), Some(at(CHECKPOINT_ROUNDS)));
        }
    }

    #[test]
    fn aggregates_count_if_they_come_early_and_convict_if_they_come_late() {
        let ledger = Ledger::found(&trial::genesis(&[1; 4]));
        let (crypto, mut checkpoints) = (Crypto::new(ledger.fleet()), Checkpoints::default());
        let height = Height { epoch: 0, round: CHECKPOINT_ROUNDS };
        let (ours, mut other) = (ledger.checkpoint(height), ledger.checkpoint(height));
        other.position += 1;
        let attest = |it: Checkpoint, id: u16| {
            it.attest(&crypto, MemberId(id), &trial::member_key(id.into()))
        };

        let both = crypto.add_aggregates(&[&attest(ours, 0), &attest(ours, 1)]);
        checkpoints.hear_aggregate(&crypto, MemberId(3), both, Height::default());
        checkpoints.open(&crypto, height, &ledger, ledger.roster().clone());
        let certificate = checkpoints.certify(&crypto).unwrap().certificate;
        assert_eq!(certificate.verify(&crypto, ledger.roster()), Ok(()));

        for spans in 1..=CLOSED_MAX as Round {
            let height = Height { round: spans * CHECKPOINT_ROUNDS, ..height };
            checkpoints.forget_through(height);
            let next = Height { round: height.round + CHECKPOINT_ROUNDS, ..height };
            checkpoints.open(&crypto, next, &ledger, ledger.roster().clone());
        }
        checkpoints.hear(&crypto, MemberId(1), (&*attest(other, 1)).into(), height);
        let accused: Vec<_> = checkpoints.take_evidence().iter().map(Evidence::accused).collect();
        assert_eq!(accused, [[MemberId(1)].into_iter().collect()]);
    }
}
