//! Two events of one kind and round, or two attestations to one checkpoint, wherever their signatures turn up.

use std::sync::Arc;

use tidewatch_fleet::{
    CheckedAggregate, Equivocation, Evidence, Height, MemberId, MemberSet, Purpose, SignedClaim,
};
use tidewatch_ledger::Checkpoint;
use tidewatch_order::{Lane, Signatures, Signed, floor_below};

use super::absentees::LastRounds;
use super::strays::Half;
use super::{Inquiry, Witness};
use crate::Effect;
use crate::agreement::Agreement;
use crate::archive::{Task, rival_pairs};
use crate::wire::EvidenceItem;

/// An evidence item whose signature holds.
enum Sound {
    Aggregate(CheckedAggregate),
    Header(SignedClaim),
}

impl From<Sound> for EvidenceItem {
    fn from(sound: Sound) -> EvidenceItem {
        match sound {
            Sound::Aggregate(aggregate) => aggregate.into_inner().into(),
            Sound::Header(header) => header.into(),
        }
    }
}

fn is_of_an_event(evidence_item: &EvidenceItem) -> bool {
    match evidence_item {
        EvidenceItem::Aggregate(aggregate) => aggregate.purpose == Purpose::Event,
        EvidenceItem::Header(header) => Lane::of_claim(header.claim.purpose, 0).is_some(),
    }
}

impl Inquiry<'_> {
    /// Makes evidence of all that has come to light since the last call.
    pub fn gather(&mut self, is_current: bool, out: &mut Vec<Effect>) {
        self.compare_strays(is_current, out);
        let late = self.witness.judged.take_late();
        out.extend((!late.is_empty()).then_some(Effect::Archive(Task::Compare(late))));
        for height in self.witness.accusations.take_forked(self.now) {
            let signatures = self.rounds.signatures(height).cloned().unwrap_or_default();
            self.accuse_forkers(&signatures);
        }
        for evidence in self.agreement.checkpoints.take_evidence() {
            self.accuse(evidence);
        }
    }

    pub fn note_fork(&mut self, height: Height) {
        let roster = self.agreement.roster();
        if let Some(signatures) =
            self.rounds.signatures(height).filter(|_| height.epoch == roster.epoch)
        {
            // A former member's key can still sign, and there is no vote to take from it.
            self.agreement.distrust(&signatures.forkers().intersection(&roster.voters()));
        }
        self.witness.accusations.forked.insert(height);
    }

    fn accuse_forkers(&mut self, signatures: &Signatures) {
        let aggregates: Vec<_> = signatures.aggregates().iter().map(Arc::as_ref).collect();
        if !signatures.forkers().is_subset(self.witness.accusations.accused())
            && let Some(evidence) = Evidence::of_aggregates(&self.agreement.crypto, &aggregates)
        {
            // Padded aggregates may leave room for only some of the forkers, and those long
            // expelled.
            let mut left = signatures.forkers().difference(&evidence.accused());
            self.accuse(evidence);
            while !left.is_empty()
                && let Some(evidence) =
                    Evidence::against(&self.agreement.crypto, &aggregates, |id| {
                        left.contains(id) && self.is_suspect(id)
                    })
            {
                left = left.difference(&evidence.accused());
                self.accuse(evidence);
            }
        }
    }

    pub fn receive_last_rounds(&mut self, peer: MemberId, mut theirs: Vec<EvidenceItem>) {
        theirs.retain(is_of_an_event);
        let Inquiry { now, witness, agreement, rounds, .. } = self;
        for (theirs, ours) in witness.absentees.look_up(*now, peer, &theirs, rounds, agreement) {
            for [theirs, ours] in rival_pairs(theirs, &ours, &mut self.suspects()) {
                self.examine([(Some(peer), theirs), (None, ours)]);
            }
        }
        self.receive_strays(peer, theirs);
    }

    pub fn receive_strays(&mut self, peer: MemberId, mut strays: Vec<EvidenceItem>) {
        let attests = |it: &_| matches!(it, EvidenceItem::Aggregate(aggregate) if aggregate.purpose == Purpose::Attestation);
        strays.retain(|it| is_of_an_event(it) || attests(it));
        self.witness.strays.receive(self.now, peer, strays);
    }

    /// Keeps and passes on those of a neighbour's strays that are news to the archive, if they hold.
    /// One that does not may be a line that an honest relay passed on trust, so it costs only its check.
    pub fn take_up(&mut self, peer: MemberId, news: Vec<EvidenceItem>) {
        self.witness.strays.sieve.charge(self.now, peer, &news);
        for stray in &news {
            if let Some(sound) = self.check(stray).map(EvidenceItem::from) {
                self.witness.crier.add(&sound);
                self.witness.unarchived.push(sound);
            }
        }
    }

    fn check(&self, evidence_item: &EvidenceItem) -> Option<Sound> {
        let (crypto, roster) = (&self.agreement.crypto, self.agreement.ledger.roster());
        match *evidence_item {
            EvidenceItem::Aggregate(ref aggregate) => {
                crypto.check_aggregates(roster, &[aggregate]).map(Sound::Aggregate)
            }
            EvidenceItem::Header(SignedClaim { claim, signature }) => {
                let checked = Signed { event: claim, signature }.check(crypto, roster);
                checked
                    .filter(|_| is_of_an_event(evidence_item))
                    .map(|it| Sound::Header(it.header()))
            }
        }
    }

    fn suspects(&self) -> MemberSet {
        let members = 0..self.agreement.ledger.roster().members.len() as u16;
        members.map(MemberId).filter(|&id| self.is_suspect(id)).collect()
    }

    fn compare_strays(&mut self, is_current: bool, out: &mut Vec<Effect>) {
        for (peer, stray) in self.agreement.checkpoints.take_strays() {
            self.receive_strays(peer, vec![stray.into()]);
        }
        let strays = std::mem::take(&mut self.witness.unarchived);
        out.extend((!strays.is_empty()).then_some(Effect::Archive(Task::KeepStrays(strays))));
        let (archived, fleet) =
            (self.agreement.certified_height(), is_current.then(|| self.agreement.frontier()));
        if let Some((peer, strays)) = self.witness.strays.sieve.next(self.now, archived, fleet) {
            out.push(Effect::Archive(Task::CompareSigned(peer, strays, self.suspects())));
        }
        for pair in self.witness.strays.take_met() {
            self.examine(pair);
        }
    }

    /// Checks two halves that seem to show a fork, if it would convict anyone new.
    pub fn examine(&mut self, pair: [Half; 2]) {
        let Agreement { crypto, ledger, .. } = &*self.agreement;
        let (roster, epoch) = (ledger.roster(), pair[0].1.height().epoch);
        let key_of = |id| roster.get(id)?.key_in(epoch);
        let is_liable =
            |id| self.is_suspect(id) && ledger.liable_keys(id).any(|it| Some(it) == key_of(id));
        if epoch > roster.epoch
            || pair
                .iter()
                .flat_map(|it| it.0)
                .any(|from| self.witness.strays.is_ignored(self.now, from))
            || !pair[0].1.rivals(&pair[1].1).iter().any(is_liable)
        {
            return;
        }
        let mut checked = Vec::new();
        for (from, half) in &pair {
            match (self.check(half), from) {
                (Some(sound), _) => checked.push(sound),
                (None, &Some(forger)) => return self.witness.strays.ignore(self.now, forger),
                (None, None) => return,
            }
        }
        let evidence = match &checked[..] {
            [Sound::Aggregate(first), Sound::Aggregate(second)] => {
                Evidence::of_aggregates(crypto, &[first, second])
            }
            &[Sound::Header(first), Sound::Header(second)] => {
                key_of(first.claim.author).map(|key| Equivocation { key, first, second }.into())
            }
            _ => None,
        };
        if let Some(evidence) = evidence {
            self.accuse(evidence);
        }
    }

    /// To be called before a certified checkpoint lets any be forgotten.
    pub fn archive_aggregates(&mut self, out: &mut Vec<Effect>) {
        let mut signed = self.rounds.take_unarchived();
        signed.extend(EvidenceItem::all(self.agreement.checkpoints.take_unarchived()));
        out.push(Effect::Archive(Task::KeepSigned(signed)));
    }

    /// To be called before the rounds below a certified checkpoint are pruned. A replay of the
    /// log calls it too, which puts back what a crash took from the store.
    pub fn keep_for_absentees(&mut self, checkpoint: &Checkpoint, out: &mut Vec<Effect>) {
        if checkpoint.height <= self.agreement.head()
            && let Some(view) = self.agreement.view_of(checkpoint.height.epoch)
        {
            let evidence_items =
                |height| self.rounds.evidence_items(height, &self.agreement.crypto);
            self.witness.absentees.keep(
                view,
                floor_below(checkpoint.height.round),
                evidence_items,
                out,
            );
        }
    }

    /// To be called before a jump `to` a checkpoint leaves the last rounds behind.
    pub fn keep_last_rounds(&mut self, to: Height, is_narrow: bool) {
        let Witness { last_rounds, strays, crier, .. } = self.witness;
        strays.sieve.skip(self.agreement.frontier(), to);
        let last = || LastRounds::of(self.now, self.agreement, self.rounds, is_narrow, crier);
        *last_rounds = last_rounds.take().or_else(last);
    }
}
