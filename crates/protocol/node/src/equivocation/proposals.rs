//! Two proposals under one origin, and proposals that bring evidence of their own.

use tidewatch_fleet::{Equivocation, Evidence, MemberSet, SignedClaim};
use tidewatch_ledger::{Decision, Entry, Ledger, Proposal, UnverifiedProposal};

use super::accusations::is_of_rounds;
use super::{Inquiry, Witness};
use crate::agreement::Agreement;

/// About as many nodes speak at once, and an event may mention the proposal of any of them. Past
/// that, an expulsion must convict someone new, which is all that limits a flood of their checks.
const REPEATS_MAX: usize = 3;

/// What some pending proposals would do.
pub(crate) struct Expulsions {
    pub members: MemberSet,
    count: usize,
}

impl Expulsions {
    pub fn among<'a>(proposals: impl Iterator<Item = &'a Proposal>, ledger: &Ledger) -> Expulsions {
        let (mut members, mut count) = (MemberSet::new(), 0);
        for proposal in proposals.filter(|it| matches!(it.decision(), Decision::Expel(_))) {
            count += 1;
            // One whose author has been expelled in the meantime will be refused.
            if ledger.roster().active(proposal.author()).is_some() {
                members = members.union(&would_expel(ledger, proposal));
            }
        }
        Expulsions { members, count }
    }
}

/// The evidence that a proposal brings, if any.
pub(crate) fn evidence_in(proposal: &Proposal) -> &[Evidence] {
    match proposal.decision() {
        Decision::Expel(evidence) => evidence,
        _ => &[],
    }
}

/// Whether it is an expulsion that has nobody left to expel.
pub(crate) fn is_needless(ledger: &Ledger, proposal: &Proposal) -> bool {
    matches!(proposal.decision(), Decision::Expel(_)) && would_expel(ledger, proposal).is_empty()
}

/// Whether it is nobody's to carry, once these members are convicted. What protects a crew is carried for anyone.
pub(crate) fn lapses_with(convicted: &MemberSet, proposal: &Proposal) -> bool {
    convicted.contains(proposal.author()) && !proposal.decision().protects()
}

fn would_expel(ledger: &Ledger, proposal: &Proposal) -> MemberSet {
    evidence_in(proposal)
        .iter()
        .fold(MemberSet::new(), |all, it| all.union(&ledger.convictable(it)))
}

impl Witness {
    /// Whether an expulsion is worth [weighing](Inquiry::weigh).
    pub fn is_plausible(&self, ledger: &Ledger, expulsion: &Proposal) -> bool {
        !is_needless(ledger, expulsion)
            && !self.accusations.discredited.contains(expulsion.author())
            && evidence_in(expulsion).iter().all(|it| it.is_known_to(ledger.roster()))
    }
}

impl Inquiry<'_> {
    /// Whether an expulsion is worth keeping beside those that are `pending`. Whatever a node keeps
    /// it also takes up itself, in case the proposer is a liar.
    pub fn weigh(&mut self, expulsion: &Proposal, pending: Expulsions) -> bool {
        let (Agreement { crypto, ledger, .. }, evidence) =
            (&*self.agreement, evidence_in(expulsion));
        let is_repeat = would_expel(ledger, expulsion).is_subset(&pending.members);
        if is_repeat && pending.count >= REPEATS_MAX {
            self.pool.refuse(self.now, expulsion.origin());
            return false;
        }
        if evidence.iter().any(|it| it.verify(crypto, ledger.roster()).is_err()) {
            self.witness.accusations.discredited.insert(expulsion.author());
            return false;
        }
        evidence.iter().for_each(|it| self.accuse(it.clone()));
        if !is_repeat && evidence.iter().any(is_of_rounds) {
            self.witness.accusations.defer(self.now);
        }
        true
    }

    /// Convicts an author that has used this proposal's origin for another.
    pub fn look_for_rival(&mut self, proposal: &UnverifiedProposal) {
        let origin = proposal.claimed_origin();
        let pending = || self.pool.proposal(origin).map(|pending| pending.signed_claim());
        if !self.pool.holds(proposal)
            && !self.witness.accusations.accused().contains(origin.author)
            && let Some(first) = self.witness.judged.claim(origin).or_else(pending)
        {
            self.accuse_of_rivals([first, proposal.signed_claim()]);
        }
    }

    pub fn accuse_of_rivals(&mut self, [first, second]: [SignedClaim; 2]) {
        if first.claim != second.claim {
            for key in Vec::from_iter(self.agreement.ledger.liable_keys(first.claim.author)) {
                self.accuse(Equivocation { key, first, second });
            }
        }
    }

    /// To be called before the pool forgets what was pending at the entry's origin.
    pub fn see_entry(&mut self, entry: &Entry) {
        // A withdrawal may enclose a forgery, which must not keep out the real one at its origin.
        if !self.agreement.ledger.has_judged(&entry.proposal.origin()) {
            return;
        }
        if self.pool.proposal(entry.proposal.origin()).is_some() {
            self.look_for_rival(&(&entry.proposal).into());
        }
        // What was only forwarded or withdrawn may be a forgery, and leaves its origin unspent.
        if self.agreement.ledger.has_judged(&entry.proposal.origin()) {
            self.witness.judged.keep(&entry.proposal);
        }
    }

    /// The same for all that a winner carried, since not all of it leaves an entry.
    pub fn see_ordered(&mut self, proposal: &UnverifiedProposal) {
        self.look_for_rival(proposal);
        let held = self.pool.proposal(proposal.claimed_origin());
        if let Some(held) = held.filter(|it| self.agreement.ledger.is_spent(it))
            && self.witness.judged.keep(held)
        {
            self.witness.unarchived.push(held.signed_claim().into());
        }
    }
}
