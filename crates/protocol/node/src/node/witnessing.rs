//! What the node does about forks: it lends the [`Witness`](crate::equivocation) its parts, and proposes
//! to expel whoever that convicts.

use tidewatch_fleet::{Evidence, MemberSet, Now};
use tidewatch_ledger::{Decision, Ledger, Proposal};

use super::Node;
use crate::Effect;
use crate::agreement::Agreement;
use crate::archive::Task;
use crate::equivocation::{Expulsions, Inquiry, evidence_in, is_needless};
use crate::wire::Post;

impl Node {
    pub(super) fn inquiry(&mut self, now: Now) -> Inquiry<'_> {
        let Node { witness, agreement, rounds, pool, rng, .. } = self;
        Inquiry { now: now.uptime, witness, agreement, rounds, pool, rng }
    }

    /// Whether a proposal is worth keeping, as far as any evidence in it goes.
    pub(super) fn weigh_evidence(&mut self, now: Now, proposal: &Proposal) -> bool {
        if !matches!(proposal.decision(), Decision::Expel(_)) {
            return true;
        }
        self.witness.is_plausible(self.ledger(), proposal) && {
            let pending = Expulsions::among(self.pending(), self.ledger());
            self.inquiry(now).weigh(proposal, pending)
        }
    }

    /// To be called before a jump to `ledger`.
    pub(super) fn keep_skipped(&self, ledger: &Ledger, out: &mut Vec<Effect>) {
        let skipped = self.pool.proposals().map(|(it, _)| it).filter(|it| ledger.is_spent(it));
        out.push(Effect::Archive(Task::Compare(skipped.cloned().collect())));
    }

    /// Evidence that holds and has yet to be ordered, with whom it would expel. Each is named once.
    pub fn unordered_evidence(&self) -> Vec<(MemberSet, Evidence)> {
        // A start forgets what it held, and keeps what it had proposed.
        let proposed = self.pending().flat_map(evidence_in);
        let (mut named, mut all) = (MemberSet::new(), Vec::new());
        let Agreement { crypto, ledger, .. } = &self.agreement;
        let held = self.witness.evidence().map(|it| (it, true));
        for (evidence, is_checked) in held.chain(proposed.map(|it| (it, false))) {
            let members = ledger.convictable(evidence).difference(&named);
            if !members.is_empty()
                && (is_checked || evidence.verify(crypto, ledger.roster()).is_ok())
            {
                named = named.union(&members);
                all.push((members, evidence.clone()));
            }
        }
        all
    }

    /// Those who have been expelled need no accusing.
    pub(super) fn review_accusations(&mut self, now: Now) {
        self.inquiry(now).review();
        let ours = self.proposals.open().filter(|it| is_needless(self.ledger(), it));
        Vec::from_iter(ours.map(Proposal::id)).iter().for_each(|id| self.proposals.resolve(id));
    }

    pub(super) fn witness(&mut self, now: Now, out: &mut Vec<Effect>) {
        let post = &mut Post { now, budget: &mut self.budget, informed: self.mesh.informed(), out };
        let is_current = self.freshness.is_current(now.uptime);
        let around = (&self.mesh, &self.neighbours, is_current);
        self.witness.tell(&mut self.agreement, around, &mut self.rng, post);
        self.inquiry(now).gather(is_current, out);
        if !self.witness.take_turn(now.uptime, self.me, &self.agreement) {
            return;
        }
        // A replaced key may have ceased to convict, with no change of roster.
        self.review_accusations(now);
        let ledger = self.ledger();
        let ours =
            Expulsions::among(self.proposals.open().filter(|it| !ledger.is_spent(it)), ledger);
        let evidence =
            self.witness.to_propose(now.uptime, ours, Expulsions::among(self.pending(), ledger));
        if self.log.failure.is_none() && !evidence.is_empty() {
            let members = self.witness.accused();
            tracing::warn!(?members, "members have equivocated; proposing to expel them");
            self.propose_unasked(now, Decision::Expel(evidence), out);
        }
    }
}
