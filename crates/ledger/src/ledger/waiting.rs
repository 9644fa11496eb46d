//! Which proposals wait for a recall, and what it then says of them (see `recalls`).

use tidewatch_fleet::{Crypto, MemberId};

use super::Ledger;
use crate::repeats::Bars;
use crate::{Decision, Entry, Forward, Proposal, Question, Recall, Refusal, Retracted};

impl Ledger {
    /// The position of the last of a member's idempotency keys that only the order still has.
    pub fn keys_forgotten(&self, author: MemberId) -> u64 {
        self.work.repeats.forgotten(author)
    }

    /// What its author must recall, before a proposal can be judged.
    pub fn question(&self, proposal: &Proposal) -> Option<Question> {
        let (repeats, author) = (&self.work.repeats, proposal.author());
        self.roster().active(author)?;
        match proposal.decision() {
            // With a register it stands for all its platform's turbines.
            &Decision::Retraction(Retracted::Lockout(id)) if self.register().is_none() => {
                self.work.lockouts.all_like(id).next().is_none().then_some(Question::Lockout(id))
            }
            // It repeats no withdrawal that was granted. But it must not tell a client that nothing
            // was freed, if an earlier try may have been granted.
            Decision::Withdraw(it) if let Some(it) = it.open().filter(|it| !self.is_spent(it)) => {
                let matters = it.author() == author && !it.decision().protects();
                repeats.unsearched(&it).filter(|_| matters).map(Question::Key)
            }
            _ => repeats.unsearched(proposal).map(Question::Key),
        }
    }

    pub fn has_recalled(&self, author: MemberId, question: Question) -> bool {
        // One that came after its proposal's verdict is left over, and that key may be forgotten since.
        self.work.recalls.get(author, question).is_some_and(|it| {
            !matches!(*it, Recall::Key { searched, first: None, .. } if searched < self.keys_forgotten(author))
        })
    }

    /// For a guard that waits. To grant that twice is safe, and to have it wait for ever is not.
    pub fn forward_unrecalled(&self, proposal: &Proposal) -> Option<Forward> {
        let waits =
            proposal.decision().is_guard() && proposal.key().is_some() && self.must_wait(proposal);
        let author = self.roster().active(proposal.author()).filter(|_| waits)?;
        Forward::of(proposal, author.key)
    }

    pub(super) fn open_unrecalled(&self, crypto: &Crypto, forward: &Forward) -> Option<Proposal> {
        let proposal = forward.proposal.open()?;
        let is_due = self.forward_unrecalled(&proposal).as_ref() == Some(forward);
        (is_due && proposal.is_by(crypto, forward.key)).then_some(proposal)
    }

    /// Whether ordering this proposal would do nothing yet.
    pub fn must_wait(&self, proposal: &Proposal) -> bool {
        self.question(proposal).is_some_and(|it| !self.has_recalled(proposal.author(), it))
    }

    /// A search counts only if it reached all that has been forgotten by now.
    pub(super) fn hear_recall(&mut self, author: MemberId, recall: Recall) {
        let forgotten = self.keys_forgotten(author);
        if !matches!(recall, Recall::Key { searched, .. } if searched < forgotten) {
            self.work.recalls.insert(author, recall);
        }
    }

    /// Where the proposal that this one repeats was judged.
    pub(super) fn first(&self, proposal: &Proposal) -> Option<u64> {
        let (author, key) = (proposal.author(), proposal.key()?);
        let recalled = match self.work.recalls.get(author, Question::Key(key)) {
            Some(&Recall::Key { first, .. }) => first,
            _ => None,
        };
        let forgotten = 1..=self.keys_forgotten(author);
        recalled.filter(|it| forgotten.contains(it)).or_else(|| self.work.repeats.first(proposal))
    }

    /// For a proposal that has had its verdict. Gives its [`Scope::earlier_keyed`](crate::Scope).
    pub(super) fn use_key(&mut self, proposal: &Proposal, bars: Bars) -> Option<u64> {
        let (is_first, position) = (self.first(proposal).is_none(), self.position() + 1);
        self.work.recalls.remove(proposal.author(), Question::Key(proposal.key()?));
        is_first.then(|| self.work.repeats.insert(proposal, position, bars))?
    }

    /// A recall leaves no entry, but the verdict that waited for it shows what it said.
    pub(super) fn infer_recall(&mut self, Entry { proposal, refusal, scope, .. }: &Entry) {
        let first = match *refusal {
            Some(Refusal::Repeated { position }) => Some(position),
            _ => None,
        };
        let recall = match self.question(proposal) {
            Some(Question::Key(key)) => Recall::Key { key, searched: self.position(), first },
            Some(Question::Lockout(id)) => {
                Recall::Lockout { id, turbine: scope.retracted.last().cloned() }
            }
            None => return,
        };
        self.hear_recall(proposal.author(), recall);
    }
}
