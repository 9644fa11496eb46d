//! Which proposals wait for a recall, and what it then says of them (see `recalls`).

use tidewatch_fleet::MemberId;

use super::Ledger;
use crate::once::repeats::Bars;
use crate::{Decision, Entry, KeyHash, Proposal, Question, Recall, Refusal};

impl Ledger {
    /// The position of the last of a member's idempotency keys that only the order still has.
    pub fn keys_forgotten(&self, author: MemberId) -> u64 {
        self.work.repeats.forgotten(author)
    }

    /// The position of a member's last keyed entry, which leads to all the others.
    pub fn last_keyed(&self, author: MemberId) -> u64 {
        self.work.repeats.last(author)
    }

    /// What its author must recall, before a proposal can be judged.
    pub fn question(&self, proposal: &Proposal) -> Option<Question> {
        let (repeats, author) = (&self.work.repeats, proposal.author());
        self.roster().active(author)?;
        match proposal.decision() {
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

    /// Whose key it waits for, if it is a guard, or forwards one for a replaced key. Others recall
    /// those. What a refounding has left out under a present key does not wait: it may have been in force.
    pub fn awaited_key(&self, proposal: &Proposal) -> Option<(MemberId, KeyHash)> {
        let of = |it: &Proposal| {
            let key = it.key().filter(|_| it.decision().is_guard() && self.must_wait(it))?;
            (!self.is_spent(it)).then_some((it.author(), key))
        };
        let Decision::Forward(forward) = proposal.decision() else { return of(proposal) };
        let enclosed = forward.proposal.open()?;
        let author = self.roster().get(enclosed.author())?;
        author.former_keys.contains(&forward.key).then(|| of(&enclosed))?
    }

    /// Whether ordering this proposal would do nothing yet.
    pub fn must_wait(&self, proposal: &Proposal) -> bool {
        match proposal.decision() {
            Decision::Forward(_) => self.awaited_key(proposal).is_some(),
            _ => {
                self.question(proposal).is_some_and(|it| !self.has_recalled(proposal.author(), it))
            }
        }
    }

    /// A search counts only if it reached all that has been forgotten by now.
    pub(super) fn hear_recall(&mut self, author: MemberId, recall: Recall) {
        let forgotten = self.keys_forgotten(author);
        if !matches!(recall, Recall::Key { searched, .. } if searched < forgotten) {
            self.work.recalls.insert(author, recall.clone());
        }
        let Recall::Others(findings) = recall else { return };
        for finding in findings {
            if !self.has_recalled(finding.author, Question::Key(finding.key))
                && let Some(recall) = self.work.recalls.borne_out(finding, self.roster())
            {
                self.hear_recall(finding.author, recall);
            }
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
            Some(Question::Others) | None => return,
        };
        self.hear_recall(proposal.author(), recall);
    }
}
