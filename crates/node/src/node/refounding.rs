//! What a stopped node holds a refounding against, and what it takes with it into the new fleet.
//!
//! A refounding is checked from genesis, by stewards who have nothing else. Retired keys and former
//! stewards can pass that check, so each survivor also holds it against all that it knows itself.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tidewatch_fleet::{Crypto, Epoch, Genesis, Hash, MemberSet, Standing, codec};
use tidewatch_ledger::{
    Approval, Decision, Entry, Ledger, Lockout, Memory, Origin, Owner, Proposal, Refounding,
    Request,
};

use super::Node;
use crate::archive::{Archive, Missing};
use crate::{Record, Store, first_record};

/// Why a node will not have a refounding that holds from genesis.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Contradiction {
    #[error(
        "it does not follow from the roster of epoch {0}, which this node has seen certified. It is \
         out of date, or forged with retired keys. Draft again at a node that has reached that epoch"
    )]
    Roster(Epoch),
    #[error("its order is not the one that is final here. Draft again at another node")]
    Order,
    #[error(
        "the stewards have been replaced since its checkpoint, and the new ones must approve too"
    )]
    Stewards,
}

/// What is final on a node, and is not in the ledger that a refounding starts from.
#[derive(Debug, Default)]
pub struct LeftOut {
    pub entries: Vec<Entry>,
    /// The positions of those that it knows of and does not hold.
    pub gaps: Vec<RangeInclusive<u64>>,
    /// Live here, and otherwise or not at all in the new fleet.
    pub lockouts: Vec<Lockout>,
}

impl LeftOut {
    pub fn decisions(&self) -> usize {
        self.entries.len() + self.gaps.iter().cloned().map(Iterator::count).sum::<usize>()
    }
}

impl Node {
    /// From the last certified checkpoint, with nobody named as lost and no approvals yet.
    pub fn draft_refounding(&self) -> Option<Result<Refounding, Missing>> {
        let certified = self.agreement.certified()?;
        let epoch = certified.certificate.checkpoint.height.epoch as usize;
        let successions =
            self.sync.trust.chain().successions().get(..epoch).map(<[_]>::to_vec).ok_or(Missing);
        Some(successions.map(|successions| Refounding {
            lost: Vec::new(),
            approvals: Vec::new(),
            certificate: certified.certificate.clone(),
            ledger: Ledger::clone(&certified.ledger),
            successions,
        }))
    }

    /// Takes a refounding that [`Refounding::approved`] has turned into `new`.
    pub fn check_refounding(
        &self,
        archive: &Archive,
        refounding: &Refounding,
        new: &Genesis,
    ) -> Result<(), Contradiction> {
        if !self.follows_from_trust(refounding) {
            return Err(Contradiction::Roster(self.sync.trust.roster().epoch));
        }
        if archive.contradicts(refounding.ledger.order()) {
            return Err(Contradiction::Order);
        }
        // A change of stewards may be final here, with too few left to certify it.
        let (ours, digest) = (self.ledger().roster(), Refounding::digest(new));
        if ours.epoch > refounding.ledger.roster().epoch {
            Approval::suffice(
                &refounding.approvals,
                &self.agreement.crypto,
                &ours.stewards,
                digest,
            )
            .map_err(|_| Contradiction::Stewards)?;
        }
        Ok(())
    }

    /// Whether its chain passes through this node's newest roster, or ends with the very checkpoint
    /// that brought that roster in.
    fn follows_from_trust(&self, refounding: &Refounding) -> bool {
        let (trust, checkpoint) = (&self.sync.trust, &refounding.certificate.checkpoint);
        let epoch = trust.roster().epoch;
        match (epoch.checked_sub(1), refounding.successions.get(epoch as usize..)) {
            (None, _) => true,
            (Some(closed), Some(_)) => {
                refounding.successions[closed as usize].certificate.checkpoint.names(trust.roster())
            }
            (Some(closed), None) => {
                let closing = trust.chain().closing(closed).map(|it| &it.certificate);
                let own = self.agreement.certified().map(|it| &it.certificate);
                checkpoint.names(trust.roster())
                    && closing.into_iter().chain(own).any(|it| it.checkpoint == *checkpoint)
            }
        }
    }

    pub fn left_out(&self, archive: &Archive, base: &Ledger) -> LeftOut {
        let (entries, gaps) = archive.all_after(base.position());
        let is_ahead = self.ledger().position() > base.position();
        let is_left_out = |it: &&Lockout| is_ahead && base.lockout_on(&it.turbine) != Some(it);
        let lockouts = self.ledger().lockouts().filter(is_left_out).cloned().collect();
        LeftOut { entries, gaps, lockouts }
    }

    /// Those whom this node knows to have equivocated. The evidence holds in no other fleet.
    pub fn accused(&self) -> MemberSet {
        let pending = self.proposals.open().chain(self.pending());
        let evidence = pending.flat_map(|it| match it.decision() {
            Decision::Expel(evidence) => &evidence[..],
            _ => &[],
        });
        let expelled =
            self.ledger().roster().iter().filter(|it| it.1.standing == Standing::Expelled);
        let known = self.accusations.accused().union(&expelled.map(|(id, _)| id).collect());
        evidence.fold(known, |all, it| all.union(&self.ledger().convictable(it)))
    }

    /// Fills an empty `store` with the order up to `base`, and gives the new fleet's first log.
    /// The log proposes again whatever of this node's was pending at `base`, or granted after it.
    pub fn migrate(
        &self,
        archive: &mut Archive,
        base: &Ledger,
        genesis: &Genesis,
        store: Box<dyn Store>,
    ) -> Vec<Vec<u8>> {
        let mut heir = Archive::open(store, genesis, Crypto::new(genesis.fleet()));
        heir.anchor(base.order());
        heir.inherit(archive);

        let LeftOut { entries, lockouts, .. } = self.left_out(archive, base);
        let granted = entries.iter().filter(|it| it.refusal.is_none()).map(|it| &it.proposal);
        let (judged, pending): (Vec<_>, Vec<_>) =
            self.proposals.saved().map(Arc::as_ref).partition(|it| self.ledger().is_spent(it));
        // A crew may have gone aboard since, by a decision that is left out for good.
        let judged = granted.chain(judged).filter(|it| !lessens_protection(it.decision()));
        // Nor is a crew sent again that has come off, since its turbine may be running by now.
        let live: BTreeSet<Hash> = self.ledger().lockouts().flat_map(Lockout::grants).collect();
        let judged = judged.filter(|it| it.decision().crew().is_none() || live.contains(&it.id()));
        let is_due = |it: &&Proposal| {
            it.author() == self.me && !base.is_spent(it) && outlives_its_fleet(it.decision())
        };
        let mut again: Vec<_> = judged.chain(pending).filter(is_due).cloned().collect();
        let ids: BTreeSet<Hash> = again.iter().map(Proposal::id).collect();
        let is_lost = |it: &&Lockout| {
            !ids.contains(&it.id) && base.lockout_on(&it.turbine).is_none_or(|old| old.id != it.id)
        };
        let start = Memory::Lasting.start(self.proposals.drawn());
        for (sequence, request) in
            (0..).zip(lockouts.iter().filter(is_lost).filter_map(|it| self.lock_out_afresh(it)))
        {
            let origin = Origin { author: self.me, start, sequence };
            let (crypto, made) = (&self.agreement.crypto, self.ledger().agreed_time());
            again.push(Proposal::sign(crypto, &self.key, origin, made, request));
        }
        let record = |proposal| {
            codec::encode(&Record::Proposed { proposal: Arc::new(proposal), idempotency_key: None })
        };
        let opening = first_record(genesis, &self.key.public());
        [opening].into_iter().chain(again.into_iter().map(record)).collect()
    }

    /// For a lockout of one of this node's tokens, whose proposal lies in a gap.
    fn lock_out_afresh(&self, lockout: &Lockout) -> Option<Request> {
        let Owner::Token(holder, name) = &lockout.holder else { return None };
        let decision = Decision::Lockout { turbine: lockout.turbine.clone() };
        let request = Request::by(name.as_deref().unwrap_or("tidewatch"), decision);
        (*holder == self.me).then(|| Request { reason: lockout.reason.clone(), ..request })
    }
}

/// Evidence is of one fleet's signatures, and would discredit whoever brought it to the next. A
/// node vouches and announces again by itself. A motion is refused there, but someone awaits that.
fn outlives_its_fleet(decision: &Decision) -> bool {
    decision.is_crew_work() || matches!(decision, Decision::Motion(_))
}

fn lessens_protection(decision: &Decision) -> bool {
    use Decision::*;
    matches!(
        decision,
        Clear { .. } | Release { .. } | LockOff { .. } | Override(_) | Isolation { .. }
    )
}
