//! What a stopped node holds a refounding against, and what it takes with it into the new fleet.
//!
//! A refounding is checked from genesis, by stewards who have nothing else. Retired keys and former
//! stewards can pass that check, so each survivor also holds it against all that it knows itself.
//!
//! What is final at a survivor goes into the draft, where it keeps its order. Only one that comes too
//! late for that has anything left out. It *restores* the grants among that which are still live.

mod lacking;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tidewatch_fleet::{
    Crypto, Epoch, Genesis, Hash, Height, MemberId, MemberSet, Now, Standing, codec,
};
use tidewatch_ledger::{
    Approval, Certificate, Decision, Doubt, Enclosed, Entry, Forward, Held, Hold, Ledger, Lockout,
    Memory, Origin, Owner, Proposal, Refounding, Request, Restore, Retracted, Stop, Succession,
    Void, is_same_name,
};

use self::lacking::Lacking;
use super::Node;
use crate::agreement::Certified;
use crate::archive::{Archive, Missing};
use crate::equivocation::evidence_in;
use crate::proposals::forward_of;
use crate::{Record, Store, first_record};

/// No roster is so long.
const NOBODY: MemberId = MemberId(u16::MAX);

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
    /// Standing here, and not in the new fleet until their proposals have been brought to it.
    pub stops: Vec<Stop>,
    /// The people whose key in the new fleet has been revoked, replaced or removed here.
    pub unkeyed: Vec<String>,
    /// Those keys, and the rows that allow more in the new fleet than here.
    pub doubts: Vec<Doubt>,
    /// This node's own that have no verdict here, and will not be proposed again.
    pub pending: Vec<Proposal>,
    /// What protects people and has no verdict here, whoever asked. It waits until this node is heard.
    pub guards: Vec<Proposal>,
}

impl LeftOut {
    pub fn decisions(&self) -> usize {
        self.entries.len() + self.gaps.iter().cloned().map(Iterator::count).sum::<usize>()
    }
}

impl Node {
    /// From the last certified checkpoint, with no tail, nobody named as lost and no approvals yet.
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
            tail: Vec::new(),
        }))
    }

    /// The same refounding, with all that is final here too, and no approvals. `None` if this node
    /// has nothing to add.
    pub fn extend_refounding(
        &self,
        archive: &Archive,
        draft: &Refounding,
    ) -> Result<Option<Refounding>, Contradiction> {
        if self.has_another_order(archive, draft) {
            return Err(Contradiction::Order);
        }
        let height = |it: &Refounding| it.certificate.checkpoint.height;
        let own =
            self.draft_refounding().and_then(Result::ok).filter(|it| height(it) > height(draft));
        let mut longer = own.unwrap_or_else(|| draft.clone());
        longer.tail = draft.tail.clone();
        longer.tail.retain(|it| it.position > longer.ledger.position());
        longer.tail.extend(archive.tail_after(longer.position()));
        let longer =
            Refounding { lost: draft.lost.clone(), approvals: Vec::new(), ..longer }.trimmed();
        let adds = longer.position() > draft.position()
            || self.follows_from_trust(&longer) && !self.follows_from_trust(draft);
        Ok(adds.then_some(longer))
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
        let digest = Refounding::digest(new);
        if !self.follows_from_trust(refounding) && !self.rests_on_trust(archive, refounding, digest)
        {
            return Err(Contradiction::Roster(self.sync.trust.roster().epoch));
        }
        // A roster may be final here, with too few left to certify it.
        let (ours, height) = (self.ledger().roster(), refounding.certificate.checkpoint.height);
        let closing =
            ours.epoch.checked_sub(1).and_then(|it| refounding.successions.get(it as usize));
        if closing.is_some_and(|it| !it.certificate.checkpoint.names(ours)) {
            return Err(Contradiction::Roster(ours.epoch));
        }
        if self.has_another_order(archive, refounding) {
            return Err(Contradiction::Order);
        }
        if height.epoch < ours.epoch {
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

    fn has_another_order(&self, archive: &Archive, draft: &Refounding) -> bool {
        let (ours, height) = (self.ledger(), draft.certificate.checkpoint.height);
        // This node has seen its own time come with no such entry, unless it has missed a setting.
        let is_backdated = |it: &Entry| {
            it.position > ours.position()
                && it.agreed_time < ours.agreed_time()
                && draft.ledger.times_set() <= ours.times_set()
        };
        let sets_time = |it: &Entry| {
            it.position > ours.position()
                && it.refusal.is_none()
                && it.proposal.decision().sets_time()
        };
        let mut until_set = draft.tail.split_inclusive(sets_time).take(1).flatten();
        archive.contradicts_any(draft.ledger.order(), &draft.tail)
            || (height <= self.agreement.head() && !self.could_follow(&draft.ledger))
            || until_set.any(is_backdated)
    }

    /// Whether this node's ledger could have come from `earlier`. A forger can copy the order's
    /// hashes, so they say nothing of the lockouts.
    fn could_follow(&self, earlier: &Ledger) -> bool {
        let mut unchanged =
            self.ledger().lockouts().filter(|it| it.changed_at <= earlier.position());
        // A setting of the time moves every lockout's dates, and ends provings and the isolation
        // reports beside them.
        let was_set = self.ledger().times_set() != earlier.times_set();
        let undated = |it: &Lockout| {
            let grants = Vec::from_iter(it.as_holds().map(|it| Hold { due: None, ..it }));
            (grants, it.retraction, it.reported_by.clone(), it.changed_at)
        };
        let is_alike = |ours, theirs| ours == theirs || was_set && undated(ours) == undated(theirs);
        // A stop that stands here, and is older than that ledger, stood there too.
        let is_kept = |it: &Stop| {
            was_set
                || it.since >= earlier.agreed_time()
                || earlier.stops().any(|was| was.id == it.id)
        };
        earlier.position() <= self.ledger().position()
            && self.ledger().stops().all(is_kept)
            && unchanged.all(|it| {
                earlier.lockout_on(&it.turbine).is_some_and(|was| is_alike(it, was))
                    && earlier.group_of(it) == self.ledger().group_of(it)
            })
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

    /// For one from before this node's newest roster, which a survivor that was dark can't have drafted
    /// again. It must owe nothing to whatever has been replaced since: its chain is this node's, that
    /// roster's stewards approved, and over a third of its weight attested under their present keys or
    /// this node's own order bears the ledger out.
    fn rests_on_trust(&self, archive: &Archive, refounding: &Refounding, digest: Hash) -> bool {
        let (trust, certificate) = (&self.sync.trust, &refounding.certificate);
        let (roster, epoch) = (trust.roster(), certificate.checkpoint.height.epoch);
        let next_roster = |it: &Succession| it.certificate.checkpoint.roster_hash;
        let ours = trust.chain().successions().iter().map(next_roster).take(epoch as usize);
        let has_that_key =
            |&id: &_| roster.active(id).is_some_and(|it| it.key_in(epoch) == Some(it.key));
        let attesters = certificate.attesters().iter().filter(has_that_key).collect();
        let (crypto, approvals) = (&self.agreement.crypto, &refounding.approvals);
        epoch < roster.epoch
            && ours.eq(refounding.successions.iter().map(next_roster))
            && (roster.weight_of(&attesters) >= roster.honest_minimum()
                || self.comes_from(archive, &refounding.ledger))
            && Approval::suffice(approvals, crypto, &roster.stewards, digest).is_ok()
    }

    /// Whether this node's own entries lead from that ledger to its own. Any roster would do for that if
    /// it has been changed since, so it must also be the one of this node's chain.
    fn comes_from(&self, archive: &Archive, ledger: &Ledger) -> bool {
        let (ours, mut theirs) = (self.ledger(), ledger.clone());
        let mut entries = archive.all_after(ledger.position()).0;
        entries.retain(|it| it.position <= ours.position());
        for head in entries.chunk_by(|one, other| one.agreed_time == other.agreed_time) {
            theirs.replay(&self.agreement.crypto, head[0].agreed_time, head);
        }
        archive.has_had(ledger.roster())
            && theirs.order() == ours.order()
            && theirs.register() == ours.register()
            && theirs.lockouts().eq(ours.lockouts())
            && theirs.bars().eq(ours.bars())
            && theirs.stops().eq(ours.stops())
            && theirs.groups().eq(ours.groups())
    }

    /// As [`Node::owe_again`], for a node that will not run. [`Node::migrate`] saves them.
    pub fn owe_the_next_fleet(&mut self, now: Now, owed: Vec<Proposal>) {
        self.owe_again(now, owed, &mut Vec::new());
        let unflushed = Vec::from_iter(self.proposals.unflushed().cloned());
        unflushed.into_iter().for_each(|it| self.proposals.restore(it));
    }

    pub fn left_out(&self, archive: &Archive, base: &Ledger) -> LeftOut {
        self.look_back(archive, base).0
    }

    /// With the ledger that it leads to.
    fn look_back(&self, archive: &Archive, base: &Ledger) -> (LeftOut, Ledger) {
        let (entries, gaps) = archive.all_after(base.position());
        let last = self.last_ledger(base, &entries);
        let is_left_out = |it: &&Lockout| base.lockout_on(&it.turbine) != Some(it);
        let lockouts = last.lockouts().filter(is_left_out).cloned().collect();
        let key = |ledger: &Ledger, name: &str| ledger.register()?.person(name).ok()?.key.clone();
        let people = base.register().into_iter().flat_map(|it| it.people());
        let unkeyed = people.filter(|it| it.key.is_some() && it.key != key(&last, &it.name));
        let unkeyed = unkeyed.map(|it| it.name.clone()).collect();
        let mut seen: BTreeSet<_> = entries.iter().map(|it| it.proposal.id()).collect();
        let mut pending: Vec<_> = self.own_proposals(archive).collect();
        pending.retain(|it| {
            !last.is_spent(it) && may_have_lost(it, base, &last) && seen.insert(it.id())
        });
        // A thief of its key could have signed these, so it does not sign them again.
        let heard =
            self.pending().filter(|it| it.author() == self.me && self.proposals.must_hold(it));
        let heard = heard.filter(|it| !last.is_spent(it) && !it.decision().is_guard());
        pending.extend(heard.filter(|it| seen.insert(it.id())).cloned());
        let doubts = last.doubts_of(base);
        let mut seen: BTreeSet<_> = entries.iter().map(|it| it.proposal.id()).collect();
        let mut guards = Vec::from_iter(self.own_proposals(archive).chain(self.pending().cloned()));
        guards.retain(|it| {
            let protects = it.decision().is_guard() || it.decision().is_brought();
            protects && !last.is_spent(it) && seen.insert(it.id())
        });
        let is_kept =
            |it: &Stop| base.stops().any(|kept| (kept.id, &kept.turbines) == (it.id, &it.turbines));
        let stops = last.stops().filter(|it| !is_kept(it)).cloned().collect();
        (LeftOut { entries, gaps, lockouts, stops, unkeyed, doubts, pending, guards }, last)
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
        let evidence = pending.flat_map(evidence_in);
        let expelled =
            self.ledger().roster().iter().filter(|it| it.1.standing == Standing::Expelled);
        let known = self.witness.accused().union(&expelled.map(|(id, _)| id).collect());
        evidence.fold(known, |all, it| all.union(&self.ledger().convictable(it)))
    }

    /// Fills an empty `store` with the order that `refounding` keeps, and gives the new fleet's first
    /// log. That restores what is left out and live, proposes again what is safe of the rest of this
    /// node's, and holds the same of others, to be forwarded.
    ///
    /// # Panics
    /// If `refounding` would fail [`Refounding::draft`].
    pub fn migrate(
        &self,
        archive: &mut Archive,
        refounding: &Refounding,
        genesis: &Genesis,
        store: Box<dyn Store>,
    ) -> Vec<Vec<u8>> {
        let base = &refounding.base().expect("its genesis was worked out from it");
        let (LeftOut { entries, gaps, unkeyed, doubts, .. }, last) = self.look_back(archive, base);
        let (crypto, founded) = (Crypto::new(genesis.fleet()), Ledger::found(genesis));
        let ordered = entries.iter().map(|it| (it.proposal.clone(), Some(it.refusal.is_none())));
        let own = self.own_proposals(archive).map(|it| (it, None));
        let mut seen = BTreeSet::new();
        let mut known: Vec<_> = ordered.chain(own).collect();
        known.extend(self.pending().map(|it| (it.clone(), None)));
        known.retain(|(it, _)| !base.is_spent(it) && seen.insert(it.id()));

        let proposal = |id| known.iter().map(|(it, _)| it).find(|it| it.id() == id);
        let left_out = last.lockouts().flat_map(|live| {
            let kept = base.lockout_on(&live.turbine).into_iter().flat_map(Lockout::as_holds);
            let kept = Vec::from_iter(kept);
            live.as_holds().filter(move |it| !kept.contains(it)).map(|it| (&live.turbine, it))
        });
        let restores: Vec<_> = left_out
            .map(|(turbine, grant)| restore_of(turbine, proposal(grant.id), grant, &founded))
            .collect();
        let enclosed = restores.iter().filter_map(|it| it.forward.as_ref()?.proposal.open());
        let enclosed: BTreeSet<_> = enclosed.flat_map(|it| it.grants()).collect();

        let signed_here: BTreeSet<_> = self.own_proposals(archive).map(|it| it.id()).collect();
        let (mut again, mut held, mut dropped) = (Vec::new(), Vec::new(), BTreeSet::new());
        for (proposal, is_granted) in known.iter().filter(|(it, _)| !enclosed.contains(&it.id())) {
            let (id, decision) = (proposal.id(), proposal.decision());
            let is_pending = is_granted.is_none() && !last.is_spent(proposal);
            // Its verdict may lie in a gap.
            let is_due = is_pending
                || *is_granted != Some(false) && still_protects(proposal, &unkeyed, &last);
            // A thief of its key could have signed what it has only heard of.
            let is_own =
                proposal.author() == self.me && (is_granted.is_some() || signed_here.contains(&id));
            // A lock must wait for its lockout, and a revocation outlasts its expiry only as it was signed.
            let goes_as_signed = match decision {
                Decision::LockOn { lockout, .. } => enclosed.contains(lockout),
                Decision::Revoke { .. } => true,
                _ => false,
            };
            if is_own && !goes_as_signed {
                let may_have_lost = is_pending && may_have_lost(proposal, base, &last);
                match is_due && !may_have_lost && outlives_its_fleet(decision) {
                    true => again.push(proposal.clone()),
                    false => _ = dropped.insert(id),
                }
            } else if let Some((it, _)) = forward_of(proposal, &crypto, &founded).filter(|_| is_due)
            {
                held.push(Record::Held(it));
            } else {
                dropped.insert(id);
            }
        }
        let start = Memory::Lasting.start(self.proposals.drawn());
        // In the old order, or a controller's key could be void before what it signed is checked.
        let mut voids = Vec::from_iter(unkeyed.iter().filter_map(|it| void_of(it, base, &entries)));
        voids.sort_by_key(|&(position, _)| position);
        let voids = voids.into_iter().map(|(_, request)| request);
        let unheard = Vec::from_iter(known.iter().filter_map(|(it, is_granted)| {
            let is_heard = |it: &Proposal| {
                !dropped.contains(&it.id())
                    && (!it.request().is_by_a_person() || would_grant(base, it))
            };
            let is_due = is_granted.is_none() && it.decision().is_guard() && !last.is_spent(it);
            (is_due && !is_heard(it) && would_grant(&last, it)).then_some(it)
        }));
        // A proof may not hold there. If it does, the doubt of its key leaves no entry.
        let doubts = doubts.into_iter().chain(unheard.iter().filter_map(|it| doubt_for(it, base)));
        let doubts = doubts.map(|it| Request::by("tidewatch", Decision::Doubt(it.into())));
        let restores = restores
            .into_iter()
            .chain(unheard.iter().flat_map(|it| holds_for(it, &last, &founded)));
        let whole = entries.partition_point(|it| gaps.iter().any(|gap| it.position < *gap.end()));
        let bars = lost_bars(base, &last, &entries[whole..], &unheard);
        let is_carried = |id| proposal(id).filter(|_| !dropped.contains(&id));
        let lacking = Lacking { base, last: &last, founded: &founded };
        let safeguards = lacking.requests(is_carried, &unheard);
        let requests =
            restores.map(asking).chain(safeguards).chain(bars).chain(voids).chain(doubts);
        for (sequence, request) in (0..).zip(requests.chain(self.heard_of(&last))) {
            let origin = Origin { author: self.me, start, sequence };
            again.push(Proposal::sign(&crypto, &self.key, origin, base.agreed_time(), request));
        }

        let mut heir = Archive::open(store, genesis, crypto);
        heir.anchor(refounding.ledger.order());
        heir.inherit(archive);
        refounding.tail.iter().for_each(|entry| heir.append(entry));
        heir.inherit_idempotency_keys(archive, &dropped);
        held.push(Record::Coverages(self.presence.coverages.whole()));
        held.push(Record::Provenance(self.disk.in_a_new_fleet()));

        let proposed = |it| Record::Proposed { proposal: Arc::new(it), idempotency_key: None };
        let records = again.into_iter().map(proposed).chain(held).map(|it| codec::encode(&it));
        // Its own key may be left out, and it then starts under a later one.
        let member = founded.roster().get(self.me).filter(|it| !it.has_held(&self.key.public()));
        let key = member.map_or(self.key.public(), |it| it.key);
        let opening = || [first_record(genesis, &key)];
        opening().into_iter().chain(records).chain(opening()).collect()
    }

    /// What others were bringing from an earlier fleet still. They may be lost, so this node does.
    fn heard_of(&self, last: &Ledger) -> Vec<Request> {
        let accused = self.accused();
        let is_due = |it: &&Proposal| {
            it.decision().is_brought()
                && self.proposals.must_hold(it)
                && !last.is_spent(it)
                && !accused.contains(it.author())
        };
        let mut heard = Vec::from_iter(self.pending().filter(is_due));
        heard.sort_by_key(|it| it.origin());
        heard.into_iter().map(|it| it.request().clone()).collect()
    }
}

/// The bars that stand in `last` and are news to `base`, and those of pending isolation reports
/// that would go `unheard`. Their retractions are carried over too, but may not count: a key that
/// signed one may be left out, or its node removed since. A plant's needs no bringing where a
/// register names its platform, since the refounding asks that for a new report.
///
/// `latest` are the entries that are left out, from the last gap on.
fn lost_bars(
    base: &Ledger,
    last: &Ledger,
    latest: &[Entry],
    unheard: &[&Proposal],
) -> Vec<Request> {
    let known = BTreeSet::from_iter(base.bars());
    let is_lost = |bar @ (turbine, _): &(&String, Option<String>)| {
        let [then, now] = [base, last].map(|it| it.lockout_on(turbine)?.retraction);
        !known.contains(bar) || now > then
    };
    // One that lies in a gap may be any, and so is taken for one that nobody else has brought.
    let with_its_retraction = |(turbine, person): (&String, _)| {
        let barred_it = |Entry { proposal, refusal, scope, .. }: &&Entry| {
            let request = proposal.request();
            refusal.is_none()
                && (request.is_by_a_person() || request.lost_bar().is_some())
                && scope.turbine.iter().chain(&scope.retracted).any(|it| is_same_name(it, turbine))
        };
        let id = latest.iter().rfind(barred_it).map_or(last.order_hash(), |it| it.proposal.id());
        (turbine.clone(), person, id)
    };
    let bring = |(ref turbine, person, id): (String, Option<String>, Hash)| {
        let plain =
            Request::by("tidewatch", Decision::Retraction(Retracted::Turbine(turbine.clone())));
        match (base.register().map(|it| it.turbine(turbine)), person) {
            (Some(Ok(row)), Some(person)) => Some(Request::of_a_lost_bar(row.clone(), &person, id)),
            (_, Some(_)) => Some(plain.by_hand()),
            (register, None) => register.is_none().then_some(plain),
        }
    };
    let pending = unheard.iter().filter_map(|it| {
        let request = it.request();
        let is_retraction = matches!(request.decision, Decision::Retraction(_));
        let speaker = request.signatures().first().map_or(&request.operator, |(name, _)| name);
        let person = request.is_by_a_person().then(|| speaker.clone());
        Some((last.scope(request).turbine.filter(|_| is_retraction)?, person, it.id()))
    });
    last.bars().filter(is_lost).map(with_its_retraction).chain(pending).filter_map(bring).collect()
}

fn would_grant(ledger: &Ledger, pending: &Proposal) -> bool {
    let unsigned = ledger.screen_newcomer(pending.author(), pending.request(), pending.made());
    unsigned.is_ok_and(|it| it.is_empty())
}

/// For a pending lockout or lock whose node's key the new fleet lacks, so that it can't be forwarded.
fn holds_for(pending: &Proposal, last: &Ledger, founded: &Ledger) -> Vec<Restore> {
    let request = pending.request();
    let named = || Vec::from_iter(last.scope(request).turbine);
    let (of, turbines) = match &request.decision {
        Decision::Lockout { .. } => (Held::Lockout, named()),
        Decision::LockoutGroup { turbines, .. } => (Held::Lockout, turbines.clone()),
        Decision::LockOn { .. } => (Held::Lock, named()),
        _ => return Vec::new(),
    };
    let owner = match request.signatures().first() {
        Some((name, _)) => Owner::Person(name.clone()),
        None => Owner::Token(pending.author(), Some(request.operator.clone())),
    };
    let hold = |id| Hold { id, of: of.clone(), owner: owner.clone(), due: None };
    let parts = turbines.iter().zip(pending.grants());
    parts.map(|(turbine, id)| restore_of(turbine, None, hold(id), founded)).collect()
}

/// As `holds_for`, for a pending revocation.
fn doubt_for(pending: &Proposal, base: &Ledger) -> Option<Doubt> {
    let Decision::Revoke { person } = pending.decision() else { return None };
    let row = base.register()?.person(person).ok()?;
    Some(Doubt::Key { person: row.name.clone(), key: row.key.clone()? })
}

/// With its proposal, if the new fleet can check that and there is room for it.
fn restore_of(
    turbine: &str,
    proposal: Option<&Proposal>,
    mut grant: Hold,
    founded: &Ledger,
) -> Restore {
    // Its member's admission is left out, so that id will be another's. Only the stewards end it then.
    if grant.owner.member().is_some_and(|id| founded.roster().get(id).is_none()) {
        grant.owner = Owner::Token(NOBODY, None);
    }
    let (bare, roster) =
        (Restore { turbine: turbine.into(), grant, forward: None }, founded.roster());
    // Its crew may have left since, so a lockout that came with a crew is restored as a hold.
    let proposal = proposal.filter(|it| it.request().locks_out_and_dispatches().is_none());
    let author = proposal.and_then(|it| roster.get(it.author()));
    let keys = author.into_iter().flat_map(|it| it.former_keys.iter().chain([&it.key]));
    let mut forwards = keys.rev().filter_map(|&key| Forward::of(proposal?, key));
    let forward = forwards.find(|it| it.open_restored(roster, founded.former_fleets()).is_some());
    let whole = Restore { forward, ..bare.clone() };
    if asking(whole.clone()).validate().is_ok() { whole } else { bare }
}

/// If this node has the entry that ended the key which `base` has for them, with its position.
fn void_of(person: &str, base: &Ledger, left_out: &[Entry]) -> Option<(u64, Request)> {
    let key = base.register()?.person(person).ok()?.key.clone()?;
    let ends_it =
        |it: &&Entry| it.refusal.is_none() && it.proposal.decision().ends_key(person, &key);
    let Entry { position, proposal, .. } = left_out.iter().find(ends_it)?;
    let void = Void { person: person.into(), key, by: Enclosed::of(proposal) };
    Some((*position, Request::by("tidewatch", Decision::Void(void.into()))))
}

fn asking(restore: Restore) -> Request {
    Request::by("tidewatch", Decision::Restore(restore.into()))
}

/// Evidence is of one fleet's signatures, and would discredit whoever brought it to the next. A
/// node vouches and announces again by itself. A motion is refused there, but someone awaits that.
fn outlives_its_fleet(decision: &Decision) -> bool {
    decision.is_crew_work() || decision.is_brought() || matches!(decision, Decision::Motion(_))
}

/// Of a proposal that is pending. The new fleet would grant it in its first seconds, before anyone
/// could make good a decision that is left out. Only another survivor may know of that decision, so
/// what does not only protect is never repeated. Nor is a lockout that would take another's place.
fn may_have_lost(proposal: &Proposal, base: &Ledger, last: &Ledger) -> bool {
    match proposal.decision() {
        lockout @ (Decision::Lockout { .. } | Decision::LockoutGroup { .. }) => {
            let is_taken =
                |it: &String| base.lockout_on(it).is_none() && last.lockout_on(it).is_some();
            lockout.turbines().iter().any(is_taken)
        }
        decision => decision.is_crew_work() && !decision.protects(),
    }
}

/// Of a decision that was granted, and is not restored. A lockout or a lock has then ended.
fn still_protects(proposal: &Proposal, unkeyed: &[String], last: &Ledger) -> bool {
    match proposal.decision() {
        Decision::Lockout { .. } | Decision::LockoutGroup { .. } | Decision::LockOn { .. } => false,
        Decision::StopWork { .. } => last.stops().any(|it| it.id == proposal.id()),
        Decision::Revoke { person } => unkeyed.iter().any(|it| is_same_name(it, person)),
        decision => decision.protects(),
    }
}
