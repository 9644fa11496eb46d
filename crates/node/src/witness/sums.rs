//! Two events of one round, or two attestations to one checkpoint, wherever their signatures turn up.

use std::sync::Arc;

use tidewatch_fleet::{Evidence, Height, MemberId, Purpose, Round, Sum, codec};
use tidewatch_ledger::Checkpoint;
use tidewatch_order::{Signatures, floor_below};

use super::Inquiry;
use super::absentees::LastRounds;
use super::strays::Half;
use crate::agreement::Agreement;
use crate::archive::Task;
use crate::{DATAGRAM_BYTES_MAX, Effect};

/// More than the quickest fleet makes while a node that has lost it still counts as current.
const EARLY_ROUNDS: Round = 1000;

impl Inquiry<'_> {
    /// Makes evidence of all that has come to light since the last call.
    pub fn gather(&mut self, out: &mut Vec<Effect>) {
        self.compare_strays(out);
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
        let sums: Vec<_> = signatures.sums().iter().map(Arc::as_ref).collect();
        if !signatures.forkers().is_subset(self.witness.accusations.accused())
            && let Some(evidence) = Evidence::of_sums(&self.agreement.crypto, &sums)
        {
            // Padded sums may leave room for only some of the forkers, and those long expelled.
            let mut left = signatures.forkers().difference(&evidence.accused());
            self.accuse(evidence);
            while !left.is_empty()
                && let Some(evidence) = Evidence::against(&self.agreement.crypto, &sums, |id| {
                    left.contains(id) && self.is_suspect(id)
                })
            {
                left = left.difference(&evidence.accused());
                self.accuse(evidence);
            }
        }
    }

    pub fn receive_last_rounds(&mut self, peer: MemberId, mut theirs: Vec<Sum>) {
        theirs.retain(|sum| sum.purpose == Purpose::Event);
        for signatures in
            self.witness.absentees.compare(self.now, peer, &theirs, self.rounds, self.agreement)
        {
            self.accuse_forkers(&signatures);
        }
        self.receive_strays(peer, theirs);
    }

    pub fn receive_strays(&mut self, peer: MemberId, sums: Vec<Sum>) {
        self.witness.strays.receive(self.now, peer, sums, self.agreement.frontier());
    }

    /// A node that is in step knows that nobody has got so far. The other half may be at one node alone.
    pub fn pass_on_if_early(&mut self, peer: MemberId, sum: &Sum) {
        let (frontier, roster) = (self.agreement.frontier(), self.agreement.roster());
        let is_new = |&id: &MemberId| {
            self.is_suspect(id) && self.witness.early_strays.has_room(id, sum.height)
        };
        if sum.purpose == Purpose::Event
            && sum.height.epoch == frontier.epoch
            && sum.height.round > frontier.round + EARLY_ROUNDS
            && codec::encoded_len(sum) <= DATAGRAM_BYTES_MAX
            && !self.witness.strays.is_ignored(self.now, peer)
            && let Some(member) = sum.signers().iter().find(is_new)
        {
            match self.agreement.crypto.check_sums(roster, &[sum]) {
                Some(sum) => self.witness.early_strays.add(self.now, member, sum.into_inner()),
                None => self.witness.strays.ignore(self.now, peer),
            }
        }
    }

    fn compare_strays(&mut self, out: &mut Vec<Effect>) {
        for (peer, stray) in self.agreement.checkpoints.take_strays() {
            self.receive_strays(peer, vec![stray]);
        }
        for (peer, sums) in self.witness.strays.take_past() {
            let members = 0..self.agreement.roster().members.len() as u16;
            let suspects = members.map(MemberId).filter(|&id| self.is_suspect(id)).collect();
            out.push(Effect::Archive(Task::CompareSums(peer, sums, suspects)));
        }
        for pair in self.witness.strays.take_met() {
            self.examine(pair);
        }
    }

    /// Checks two sums that seem to show a fork, if it would convict anyone new.
    pub fn examine(&mut self, pair: [Half; 2]) {
        let Agreement { crypto, ledger, .. } = &*self.agreement;
        let (roster, epoch) = (ledger.roster(), pair[0].1.height.epoch);
        let is_liable = |id| {
            let key = roster.get(id).and_then(|member| member.key_in(epoch));
            self.is_suspect(id) && ledger.liable_keys(id).any(|it| Some(it) == key)
        };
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
        for (from, sum) in &pair {
            match (crypto.check_sums(roster, &[sum]), from) {
                (Some(sum), _) => checked.push(sum),
                (None, &Some(forger)) => return self.witness.strays.ignore(self.now, forger),
                (None, None) => return,
            }
        }
        if let Some(evidence) = Evidence::of_sums(crypto, &Vec::from_iter(&checked)) {
            self.accuse(evidence);
        }
    }

    /// To be called before a certified checkpoint lets any be forgotten.
    pub fn archive_sums(&mut self, out: &mut Vec<Effect>) {
        let mut sums = self.rounds.take_unarchived();
        sums.extend(self.agreement.checkpoints.take_unarchived());
        sums.iter().for_each(|sum| self.witness.strays.compare(None, sum));
        out.push(Effect::Archive(Task::KeepSums(sums)));
    }

    /// To be called before the rounds below a certified checkpoint are pruned. A replay of the
    /// log calls it too, which puts back what a crash took from the store.
    pub fn keep_for_absentees(&mut self, checkpoint: &Checkpoint, out: &mut Vec<Effect>) {
        if checkpoint.height <= self.agreement.head()
            && let Some(dag) = self.agreement.dag_of(checkpoint.height.epoch)
        {
            self.witness.absentees.keep(
                dag,
                floor_below(checkpoint.height.round),
                self.rounds,
                out,
            );
        }
    }

    /// To be called before a jump leaves the last rounds behind.
    pub fn keep_last_rounds(&mut self, is_narrow: bool) {
        let last = || LastRounds::of(self.now, &self.agreement.dag, self.rounds, is_narrow);
        self.witness.last_rounds = self.witness.last_rounds.take().or_else(last);
    }
}
