//! The order in which what survivors bring goes into a new fleet.
//!
//! Each brings its own part of what was left out, and they start at different times. So the lockouts
//! that were in force go first, and the rest is *deferred*. A lock or a dispatch would be refused if
//! it came before its lockout. Any other lockout could take the place of one that has people on it,
//! of which only another survivor may know. That goes for one that is asked for as the fleet opens.
//! A revocation could void the signature on any of them, and a release or a withdrawal a crew.
//!
//! What had been granted keeps the order that it had, wherever that could change a verdict: around a
//! change of the register, and around a relief. Each survivor saw a beginning of that one order.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::replace;
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Hash, Now};
use tidewatch_ledger::{Decision, Ledger, Lockout, Proposal, is_same_name};

use super::Node;
use crate::{Awaits, Effect, Record};

/// A lockout's author may know that it has been replaced since, so others bring it this much later.
const AUTHORS_LEAD: Duration = Duration::from_secs(3);
/// For a survivor that is in reach to offer what it brings, and to take its turn at forwarding.
const TO_BRING: Duration = Duration::from_secs(10);
/// And then what it had deferred, by a timer of its own.
const TO_BRING_DEFERRED: Duration = Duration::from_secs(30);
/// A lockout with no known rival waits no longer than this for survivors that stay away.
const TO_START: Duration = Duration::from_secs(120);
/// A longer time between two looks is a pause.
const STEP_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Deferring {
    /// Proposals that are neither sent nor forwarded yet.
    pub deferred: BTreeMap<Hash, Awaits>,
    /// Those that the former fleet had granted and that are still to count, each with its rank there.
    pub granted: BTreeMap<Hash, usize>,
    /// From the adoption of a refounding until the survivors in reach have brought theirs.
    pub is_opening: bool,
    /// How long the fleet has run in this node's sight, since nothing is brought in a stall or a cut.
    has_run: Duration,
    looked_at: Duration,
    /// How many had been restored by anyone, how many this node had left, and when that last changed.
    progress: ((Option<u64>, usize), Duration),
    /// Since when this node has been current, with every member in reach.
    complete_since: Option<Duration>,
}

impl Deferring {
    pub fn authors_have_led(&self) -> bool {
        self.has_run >= AUTHORS_LEAD
    }

    fn has_been_still_for(&self, span: Duration) -> bool {
        self.has_run >= self.progress.1 + span
    }
}

/// Which to defer, of those that a survivor proposes again or holds. `last` is the latest ledger
/// that it knows of the old fleet, and `base` the one that the new fleet starts from.
pub(super) fn to_defer(
    own: &[Proposal],
    held: &[Arc<Proposal>],
    granted: &BTreeMap<Hash, usize>,
    (base, last): (&Ledger, &Ledger),
) -> BTreeMap<Hash, Awaits> {
    let (inherited, all) = (grants(base), || own.iter().chain(held.iter().map(Arc::as_ref)));
    let ranked = in_rank(granted, all());
    let (mut deferred, mut sent) = (BTreeMap::new(), BTreeSet::new());
    for (index, proposal) in all().enumerate() {
        let (id, start) = (proposal.id(), proposal.origin().start);
        let awaits = match proposal.decision() {
            Decision::Lockout { turbine } => match last.lockout_on(turbine) {
                Some(live) => (live.id != id).then_some(Awaits::Grant(live.id)),
                None => Some(Awaits::Survivors),
            },
            it if unkeyed(it).is_some() && !granted.contains_key(&id) => Some(Awaits::Survivors),
            it @ Decision::Withdraw(_) if it.could_displace() => Some(Awaits::Opening),
            // One start's proposals are carried together, and in their order.
            decision => decision
                .cites()
                .filter(|&grant| !inherited.contains(&grant) && !sent.contains(&(grant, start)))
                .map(Awaits::Grant),
        };
        match awaits.or(must_follow(proposal, &ranked).then_some(Awaits::Nothing)) {
            Some(awaits) => _ = deferred.insert(id, awaits),
            None => sent.extend((index < own.len()).then_some((id, start))),
        }
    }
    deferred
}

/// Those of them that had been granted, in the order of that.
pub(super) fn in_rank<'a>(
    granted: &BTreeMap<Hash, usize>,
    proposals: impl Iterator<Item = &'a Proposal>,
) -> Vec<&'a Proposal> {
    let ranked: BTreeMap<_, _> =
        proposals.filter_map(|it| Some((granted.get(&it.id())?, it))).collect();
    ranked.into_values().collect()
}

/// Whether one of `ranked` came before it, and could change its verdict or have its own changed.
fn must_follow(proposal: &Proposal, ranked: &[&Proposal]) -> bool {
    let bears_on = |one: &Proposal, other: &Proposal| match one.decision() {
        Decision::Relieve { .. } => other.decision().crew().is_some(),
        it => it.changes_the_register(),
    };
    let mut earlier = ranked.iter().take_while(|it| it.origin() != proposal.origin());
    earlier.any(|it| bears_on(it, proposal) || bears_on(proposal, it))
}

/// The person whose signatures it voids, so that any of theirs that is still to come would be refused.
fn unkeyed(decision: &Decision) -> Option<&String> {
    match decision {
        Decision::Revoke { person } | Decision::Enrol { person, .. } => Some(person),
        _ => None,
    }
}

fn grants(ledger: &Ledger) -> BTreeSet<Hash> {
    ledger.lockouts().flat_map(Lockout::grants).collect()
}

impl Node {
    /// Whether it is a lockout that was asked of this fleet, and not of a former one.
    fn is_new_lockout(&self, proposal: &Proposal) -> bool {
        matches!(proposal.decision(), Decision::Lockout { .. })
            && proposal.request().after == Some(self.ledger().fleet())
    }

    /// Whether one of this node's own must wait. If so, it is sent when its time comes.
    pub(super) fn defers(&mut self, proposal: &Proposal) -> bool {
        let awaits = match proposal.decision() {
            _ if !self.deferring.is_opening
                || self.deferring.granted.contains_key(&proposal.id()) =>
            {
                None
            }
            it if self.is_new_lockout(proposal) || unkeyed(it).is_some() => Some(Awaits::Survivors),
            it => it.could_displace().then_some(Awaits::Opening),
        };
        if let Some(awaits) = awaits {
            self.deferring.deferred.entry(proposal.id()).or_insert(awaits);
        }
        self.deferring.deferred.contains_key(&proposal.id())
    }

    pub(super) fn own_deferred(&self) -> impl Iterator<Item = &Arc<Proposal>> {
        let own = self.deferring.deferred.keys().filter_map(|id| self.proposals.saved_as(id));
        own.filter(|it| !self.ledger().is_spent(it))
    }

    /// One goes once its grant is live, or else once the survivors have brought all that they have.
    pub(super) fn release_deferred(&mut self, now: Now, out: &mut Vec<Effect>) {
        // A follower is never live, but a certificate shows as well that the fleet has got going.
        let follows = self.following.is_on() && self.agreement.certified().is_some();
        let is_running = follows || self.has_been_live() && self.freshness.is_current(now.uptime);
        let step = now.uptime.saturating_sub(replace(&mut self.deferring.looked_at, now.uptime));
        self.deferring.has_run += if is_running { step.min(STEP_MAX) } else { Duration::ZERO };
        if !self.deferring.is_opening && self.deferring.deferred.is_empty() {
            return;
        }
        let left = in_rank(&self.deferring.granted, self.pending()).len();
        let progress = (self.ledger().restored(), left);
        if progress != self.deferring.progress.0 {
            self.deferring.progress = (progress, self.deferring.has_run);
        }
        let is_overdue = self.deferring.has_run >= TO_START;
        let is_stuck = self.deferring.has_been_still_for(TO_START);
        let is_brought = left == 0 && self.deferring.has_been_still_for(TO_BRING);
        if self.deferring.is_opening && (is_brought || is_overdue) {
            self.deferring.is_opening = false;
            self.log.append(&Record::Opened, out);
        }
        let in_reach = self.mesh.reachable();
        let is_complete =
            is_running && self.ledger().roster().all_active().all(|(id, _)| in_reach.contains(id));
        let complete_since = &mut self.deferring.complete_since;
        *complete_since = complete_since.or(Some(now.uptime)).filter(|_| is_complete);
        let has_had = |span| complete_since.is_some_and(|since| now.uptime >= since + span);
        let (has_all, has_deferred) = (has_had(TO_BRING), has_had(TO_BRING_DEFERRED));

        let (live, granted) = (grants(self.ledger()), &self.deferring.granted);
        let pending: BTreeMap<_, _> = self.pending().map(|it| (it.id(), it)).collect();
        let ranked = in_rank(granted, pending.values().copied());
        let turbine = |id: &Hash| match pending.get(id)?.decision() {
            Decision::Lockout { turbine } => Some(turbine),
            _ => None,
        };
        let mut deferred = self.deferring.deferred.clone();
        let in_force: BTreeSet<_> = granted.keys().filter_map(turbine).collect();
        let sent = pending.keys().filter(|id| !deferred.contains_key(id)).filter_map(turbine);
        let contested: BTreeSet<_> = sent.chain(in_force.iter().copied()).collect();
        // Locks whose turbine is locked out, if only by another lockout than theirs.
        let locks = self.pending().filter(|it| matches!(it.decision(), Decision::LockOn { .. }));
        let displaced = locks.filter(|it| self.ledger().scope(it.request()).turbine.is_some());
        let displaced: BTreeSet<_> = displaced.map(Proposal::id).collect();
        let may_go = |id: &Hash, proposal: &Proposal, awaits: Awaits| {
            if !is_stuck && must_follow(proposal, &ranked) {
                return false;
            }
            if self.proposals.saved_as(id).is_some_and(|it| self.is_new_lockout(it)) {
                let is_taken = turbine(id).is_some_and(|it| in_force.contains(it));
                return is_overdue || !self.deferring.is_opening && !is_taken;
            }
            let is_next = has_all
                && !self.deferring.is_opening
                && turbine(id).is_none_or(|it| !contested.contains(it));
            match (awaits, unkeyed(proposal.decision())) {
                (Awaits::Nothing, _) => true,
                (Awaits::Opening, _) => !self.deferring.is_opening,
                (Awaits::Grant(first), _) => {
                    let gives_up = is_next && has_deferred
                        || displaced.contains(id)
                        || granted.contains_key(id) && granted.contains_key(&first);
                    live.contains(&first) || gives_up && !pending.contains_key(&first)
                }
                (Awaits::Survivors, None) => is_next || is_overdue,
                (Awaits::Survivors, Some(person)) => {
                    let guards =
                        self.pending().filter(|it| it.decision().is_guard() && it.id() != *id);
                    let mut signatures = guards.flat_map(|it| it.request().signatures());
                    let has_more = signatures.any(|(signer, _)| is_same_name(signer, person));
                    is_overdue || !self.deferring.is_opening && !has_more
                }
            }
        };
        deferred.retain(|id, awaits| pending.get(id).is_some_and(|it| !may_go(id, it, *awaits)));
        let released = self.own_deferred().filter(|it| !deferred.contains_key(&it.id()));
        let mut released = Vec::from_iter(released.cloned());
        released.sort_by_key(|it| it.origin());
        self.deferring.deferred = deferred;
        released.into_iter().for_each(|proposal| self.send_own(now, proposal));
    }
}
