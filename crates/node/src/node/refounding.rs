//! What a stopped node holds a refounding against, and what it takes with it into the new fleet.
//!
//! A refounding is checked from genesis, by stewards who have nothing else. Retired keys and former
//! stewards can pass that check, so each survivor also holds it against all that it knows itself.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use tidewatch_fleet::{Crypto, Epoch, Genesis, Hash, Height, MemberSet, Standing, codec};
use tidewatch_ledger::{
    Approval, Certificate, Decision, Entry, Ledger, Lockout, Memory, Origin, Owner, Proposal,
    Refounding, Request,
};

use super::Node;
use super::deferring::{in_rank, to_defer};
use super::forwarding::forward_of;
use crate::agreement::Certified;
use crate::archive::{Archive, Missing};
use crate::{Record, Store, first_record};

/// Why a node will not have a refounding that holds from genesis.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Contradiction {
    #[error(
        "it does not follow from the roster of epoch {0}, which is final on this node. It is \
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

/// What a node has, and the fleet that a refounding starts will lack.
#[derive(Debug, Default)]
pub struct LeftOut {
    pub entries: Vec<Entry>,
    /// The positions of those that it knows of and does not hold.
    pub gaps: Vec<RangeInclusive<u64>>,
    /// Live here, and otherwise or not at all in the new fleet.
    pub lockouts: Vec<Lockout>,
    /// This node's own that have no verdict here, and will not be proposed again.
    pub pending: Vec<Proposal>,
}

impl LeftOut {
    pub fn decisions(&self) -> usize {
        self.entries.len() + self.gaps.iter().cloned().map(Iterator::count).sum::<usize>()
    }
}

impl Node {
    /// From the last certified checkpoint, with nobody named as lost and no approvals yet.
    pub fn draft_refounding(&self) -> Option<Result<Refounding, Missing>> {
        let certified = self.agreement.certified().cloned().or_else(|| self.as_refounded())?;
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

    /// Of a refounded fleet that has yet to certify anything. Anyone can work it out from genesis, so
    /// it needs no more attesters.
    fn as_refounded(&self) -> Option<Certified> {
        self.agreement.inherited.clone().map(|ledger| {
            let (crypto, attester) = (&self.agreement.crypto, (self.me, self.key.clone()));
            let certificate =
                Certificate::by(crypto, ledger.checkpoint(Height::default()), [attester]);
            Certified { certificate, ledger }
        })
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
        // A roster may be final here, with too few left to certify it.
        let (ours, height) = (self.ledger().roster(), refounding.certificate.checkpoint.height);
        let closing =
            ours.epoch.checked_sub(1).and_then(|it| refounding.successions.get(it as usize));
        if closing.is_some_and(|it| !it.certificate.checkpoint.names(ours)) {
            return Err(Contradiction::Roster(ours.epoch));
        }
        if archive.contradicts(refounding.ledger.order())
            || (height <= self.agreement.head() && !self.could_follow(&refounding.ledger))
        {
            return Err(Contradiction::Order);
        }
        if height.epoch < ours.epoch {
            let (crypto, digest) = (&self.agreement.crypto, Refounding::digest(new));
            Approval::suffice(&refounding.approvals, crypto, &ours.stewards, digest)
                .map_err(|_| Contradiction::Stewards)?;
        }
        Ok(())
    }

    /// Whether this node's ledger could have come from `earlier`. A forger can copy the order's
    /// hashes, so they say nothing of the lockouts.
    fn could_follow(&self, earlier: &Ledger) -> bool {
        let mut unchanged =
            self.ledger().lockouts().filter(|it| it.changed_at <= earlier.position());
        earlier.position() <= self.ledger().position()
            && unchanged.all(|it| earlier.lockout_on(&it.turbine) == Some(it))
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
        self.look_back(archive, base).0
    }

    /// With the ledger that it leads to. What an earlier fleet granted, and this one has yet to, counts too.
    fn look_back(&self, archive: &Archive, base: &Ledger) -> (LeftOut, Ledger) {
        let (mut entries, gaps) = archive.all_after(base.position());
        let mut last = self.last_ledger(base, &entries);
        let earlier = in_rank(&self.deferring.granted, self.pending()).into_iter();
        entries.extend(earlier.filter_map(|it| last.suppose(&self.agreement.crypto, it)));
        let is_left_out = |it: &&Lockout| base.lockout_on(&it.turbine) != Some(it);
        let lockouts = last.lockouts().filter(is_left_out).cloned().collect();
        let mut seen: BTreeSet<_> = entries.iter().map(|it| it.proposal.id()).collect();
        let mut pending: Vec<_> = self.own_proposals(archive).collect();
        pending.retain(|it| {
            !last.is_spent(it) && may_have_lost(it, base, &last) && seen.insert(it.id())
        });
        // A thief of its key could have signed these, so it does not sign them again.
        let heard = self.pending().filter(|it| it.author() == self.me && self.must_hold(it));
        let heard = heard.filter(|it| !last.is_spent(it) && !it.decision().is_guard());
        pending.extend(heard.filter(|it| seen.insert(it.id())).cloned());
        (LeftOut { entries, gaps, lockouts, pending }, last)
    }

    /// Some may come twice, and some may have been ordered.
    fn own_proposals(&self, archive: &Archive) -> impl Iterator<Item = Proposal> {
        self.proposals.saved().map(|it| Proposal::clone(it)).chain(archive.keyed_proposals())
    }

    /// The latest that this node can work out. The archive may go further than a damaged log.
    fn last_ledger(&self, base: &Ledger, later: &[Entry]) -> Ledger {
        let is_ahead = self.ledger().position() > base.position();
        let mut last = Ledger::clone(if is_ahead { self.ledger() } else { base });
        let beyond = &later[later.partition_point(|it| it.position <= last.position())..];
        let whole = (last.position() + 1..).zip(beyond).take_while(|(at, it)| it.position == *at);
        let beyond = &beyond[..whole.count()];
        for head in beyond.chunk_by(|one, other| one.agreed_time == other.agreed_time) {
            last.replay(&self.agreement.crypto, head[0].agreed_time, head);
        }
        last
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
    /// The log proposes again what is safe of this node's, pending at `base` or granted after it.
    /// It holds the same of others, to be forwarded.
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

        let (LeftOut { entries, gaps, lockouts, .. }, last) = self.look_back(archive, base);
        let granted = still_to_count(&entries, &gaps, &last);
        let held = self.stranded_by(genesis, &entries, &granted, &last);
        // Those of its own that it restores are held, and not proposed again.
        let restored = held.iter().filter(|it| it.author() == self.me).map(|it| it.id());
        let mut ids: BTreeSet<_> = restored.filter(|id| granted.contains_key(id)).collect();
        let ordered = entries.iter().map(|it| (it.proposal.clone(), Some(it.refusal.is_none())));
        let others = Vec::from_iter(self.own_proposals(archive).map(|it| (it, None)));
        let (mut again, mut dropped) = (Vec::new(), BTreeSet::new());
        let is_own = |it: &Proposal| it.author() == self.me && !base.is_spent(it);
        for (proposal, is_granted) in ordered.chain(others).filter(|(it, _)| is_own(it)) {
            let id = proposal.id();
            let is_due = match is_granted {
                _ if granted.contains_key(&id) => true,
                None if !last.is_spent(&proposal) => !may_have_lost(&proposal, base, &last),
                // Its verdict may lie in a gap.
                _ => is_granted != Some(false) && bears_repeating(&proposal, &last),
            };
            if !is_due || !outlives_its_fleet(proposal.decision()) {
                dropped.extend((!ids.contains(&id)).then_some(id));
            } else if !dropped.contains(&id) && ids.insert(id) {
                again.push(proposal);
            }
        }
        // One that has ended would take the place of this node's next, whose crew would be refused.
        let is_replaced = |it: &mut Proposal| {
            let Decision::Lockout { turbine } = it.decision() else { return false };
            let is_next = |live: &Lockout| {
                live.id != it.id()
                    && (ids.contains(&live.id) || self.lock_out_afresh(live).is_some())
            };
            last.is_spent(it) && last.lockout_on(turbine).is_some_and(is_next)
        };
        dropped.extend(again.extract_if(.., is_replaced).map(|it| it.id()));
        heir.inherit_idempotency_keys(archive, &dropped);

        let is_lost = |it: &&Lockout| {
            !ids.contains(&it.id) && base.lockout_on(&it.turbine).is_none_or(|old| old.id != it.id)
        };
        let deferred = Record::Deferred(to_defer(&again, &held, &granted, (base, &last)));
        let notes = [deferred, Record::Granted(granted)].map(|it| codec::encode(&it));
        let start = Memory::Lasting.start(self.proposals.drawn());
        let afresh = lockouts.iter().filter(is_lost).filter_map(|it| self.lock_out_afresh(it));
        for (sequence, request) in (0..).zip(afresh) {
            let origin = Origin { author: self.me, start, sequence };
            let (crypto, made) = (&self.agreement.crypto, last.agreed_time());
            again.push(Proposal::sign(crypto, &self.key, origin, made, request));
        }
        let record = |proposal| {
            codec::encode(&Record::Proposed { proposal: Arc::new(proposal), idempotency_key: None })
        };
        let opening = first_record(genesis, &self.key.public());
        let held = held.into_iter().map(|it| codec::encode(&Record::Held(it)));
        [opening]
            .into_iter()
            .chain(notes)
            .chain(again.into_iter().map(record))
            .chain(held)
            .collect()
    }

    /// What is pending here, or protects someone and is left out, under a key that the new fleet lacks.
    /// Of survivors', only lockouts, locks, retractions, revocations, and what is to be restored.
    fn stranded_by(
        &self,
        genesis: &Genesis,
        left_out: &[Entry],
        to_count: &BTreeMap<Hash, usize>,
        last: &Ledger,
    ) -> Vec<Arc<Proposal>> {
        let (crypto, heir) = (Crypto::new(genesis.fleet()), Ledger::found(genesis));
        let live: BTreeSet<_> = last.lockouts().flat_map(Lockout::grants).collect();
        let still_protects = |it: &&Proposal| match it.decision() {
            Decision::Lockout { .. } | Decision::LockOn { .. } => live.contains(&it.id()),
            decision => decision.protects(),
        };
        let granted = left_out.iter().filter(|it| it.refusal.is_none()).map(|it| &it.proposal);
        let (to_restore, granted): (Vec<_>, Vec<_>) =
            granted.partition(|it| it.can_be_restored() && to_count.contains_key(&it.id()));
        let granted = granted.into_iter().filter(|it| it.author() != self.me);
        let pending = self.pending().filter(|it| !last.is_spent(it));
        let all = granted.filter(still_protects).chain(pending);
        let hold = |it, was_granted| Some(forward_of(it, was_granted, &crypto, &heir)?.0);
        let stranded = all.filter_map(|it| hold(it, false)).filter(|it| self.must_hold(it));
        stranded.chain(to_restore.into_iter().filter_map(|it| hold(it, true))).collect()
    }

    /// For a lockout of one of this node's tokens, whose proposal lies in a gap.
    fn lock_out_afresh(&self, lockout: &Lockout) -> Option<Request> {
        let Owner::Token(holder, name) = &lockout.holder else { return None };
        let decision = Decision::Lockout { turbine: lockout.turbine.clone() };
        let request = Request::by(name.as_deref().unwrap_or("tidewatch"), decision);
        (*holder == self.me).then(|| Request { reason: lockout.reason.clone(), ..request })
    }
}

/// The live lockouts, locks and crews, the crews that those relieved, the retractions and the changes
/// of the register, each with its rank. A change after a gap is not ranked, since it could void what lies there.
fn still_to_count(
    left_out: &[Entry],
    gaps: &[RangeInclusive<u64>],
    last: &Ledger,
) -> BTreeMap<Hash, usize> {
    let mut needed: BTreeSet<_> = last.lockouts().flat_map(Lockout::grants).collect();
    let granted = left_out.iter().enumerate().filter(|(_, it)| it.refusal.is_none());
    let mut ranks = BTreeMap::new();
    for (rank, Entry { position, proposal, .. }) in granted.rev() {
        let (id, decision) = (proposal.id(), proposal.decision());
        let is_before_gaps = gaps.iter().all(|gap| position < gap.start());
        let is_retraction = matches!(decision, Decision::Retraction(_));
        if needed.contains(&id)
            || is_retraction
            || decision.changes_the_register() && is_before_gaps
        {
            ranks.insert(id, rank);
            needed
                .extend(decision.cites().filter(|_| matches!(decision, Decision::Relieve { .. })));
        }
    }
    ranks
}

/// Evidence is of one fleet's signatures, and would discredit whoever brought it to the next. A
/// node vouches and announces again by itself. A motion is refused there, but someone awaits that.
fn outlives_its_fleet(decision: &Decision) -> bool {
    decision.is_crew_work() || matches!(decision, Decision::Motion(_))
}

/// Of a proposal that is pending. The new fleet would grant it in its first seconds, before anyone
/// could make good a decision that is left out. Only another survivor may know of that decision, so
/// what does not only protect is never repeated. Nor is a lockout that would take another's place.
fn may_have_lost(proposal: &Proposal, base: &Ledger, last: &Ledger) -> bool {
    match proposal.decision() {
        Decision::Lockout { turbine } => {
            base.lockout_on(turbine).is_none() && last.lockout_on(turbine).is_some()
        }
        decision => decision.is_crew_work() && !decision.protects(),
    }
}

/// Of a proposal that was granted. A crew may have gone aboard since, by a decision that is left out
/// for good. Nor is a crew sent again that has come off, since its turbine may be running by now.
fn bears_repeating(proposal: &Proposal, last: &Ledger) -> bool {
    let (id, decision) = (proposal.id(), proposal.decision());
    let is_live = || last.lockouts().flat_map(Lockout::grants).any(|it| it == id);
    let has_come_off = decision.crew().is_some() && last.is_spent(proposal) && !is_live();
    !lessens_protection(decision) && !has_come_off
}

fn lessens_protection(decision: &Decision) -> bool {
    use Decision::*;
    matches!(
        decision,
        Clear { .. } | Release { .. } | LockOff { .. } | Override(_) | Isolation { .. }
    )
}
