//! How the roster changes: by the stewards' motions, and by proof of equivocation.
//!
//! One head may move at most a third of the weight. Whoever gains weight or a key may turn out not
//! to be running, and past a third they would stall the fleet, and with it the motion that could
//! undo the mistake. The limit looks at the roster alone, since nodes differ on who is in reach.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{
    Crypto, Evidence, Hash, Member, MemberId, MemberSet, PublicKey, Roster, Rules, Standing,
    Timestamp, Weight, without_zone,
};

use crate::ledger::time::Fall;
use crate::{Act, Approval, Approved, Motion, Proposal, Readiness, Refusal, Succession};

/// Of one member's motions that lacked approvals, this many are remembered one by one. An honest
/// member has one only if the stewards were replaced, or the fleet refounded, while it was pending,
/// and a liar must not grow the ledger without bound.
const UNAPPROVED_MAX: usize = 16;

/// So many approved motions are remembered after they have lapsed. To forget one bars all that lapse
/// sooner, and if its date was a year ahead, that is every new one once the time has been set right.
const LAPSED_KEPT: usize = 64;

/// A key that is replaced can convict its member for this much longer, so that it has no last moment
/// in which to fork unpunished. Not for ever: nothing shows when a key signed, and whoever gathered
/// old disks could expel the honest until liars were a third.
pub const LIABLE_FOR: Duration = Duration::from_secs(600);

/// Those who lost their vote by one piece of evidence. That stays in the order alone, since a liar
/// chooses how long it is, and every node that returns must fetch the ledger.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expulsion {
    pub members: MemberSet,
    /// The decision that holds the evidence, and its place there.
    pub decision: Hash,
    pub index: usize,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    pub roster: Arc<Roster>,
    pub readiness: Readiness,
    pub expulsions: Vec<Expulsion>,
    /// They have proposed evidence that did not hold, under their present keys. An aggregate takes
    /// far longer to check than to make up, so theirs is not checked again.
    pub discredited: MemberSet,
    /// The motions that were judged and have not yet lapsed, and the last few that have.
    used: BTreeMap<Hash, Used>,
    /// For each member, when the last lapses of those that `used` had no room for. Any motion of
    /// its that lapses no later might be one of them.
    barred: BTreeMap<MemberId, Timestamp>,
    /// Replaced keys, each with the last agreed time at which it convicts.
    liable: Vec<(MemberId, PublicKey, Timestamp)>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Used {
    decision: Hash,
    lapses: Timestamp,
    /// Its proposer, if it lacked approvals.
    unapproved: Option<MemberId>,
}

impl Membership {
    pub fn new(roster: Roster) -> Membership {
        Membership {
            roster: Arc::new(roster),
            readiness: Readiness::default(),
            expulsions: Vec::new(),
            discredited: MemberSet::new(),
            used: BTreeMap::new(),
            barred: BTreeMap::new(),
            liable: Vec::new(),
        }
    }

    pub fn active(&self, name: &str) -> Result<MemberId, Refusal> {
        let id = self.roster.by_name(name).filter(|&id| self.roster.active(id).is_some());
        id.ok_or(Refusal::NoSuchMember)
    }

    pub fn may_bring(&self, proposer: MemberId, motion: &Motion) -> bool {
        self.roster.by_name(&motion.via) == Some(proposer)
    }

    pub fn check_approvals(
        &self,
        crypto: &Crypto,
        Approved { motion, approvals }: &Approved,
        time: Timestamp,
    ) -> Result<(), Refusal> {
        if motion.lapses_at().is_some_and(|last| time > last) {
            return Err(Refusal::MotionLapsed);
        }
        if let Some(&Used { decision, .. }) = self.used.get(&motion.hash()) {
            return Err(Refusal::ApprovalUsed { decision });
        }
        Approval::suffice(approvals, crypto, &self.roster.stewards, motion.hash())?;
        let barred = self.roster.by_name(&motion.via).and_then(|via| self.barred.get(&via));
        if Some(&motion.lapses) <= barred { Err(Refusal::ProposerBarred) } else { Ok(()) }
    }

    /// Checks the approvals, and spends them whatever the verdict: stewards who have seen their
    /// motion refused must be able to count on that. So they must if the time is set back, and one that
    /// is forgotten raises `all_lapsed`, before which no motion's time is taken to be.
    pub fn use_up(
        &mut self,
        crypto: &Crypto,
        approved: &Approved,
        proposal: &Proposal,
        (time, all_lapsed): (Timestamp, &mut Timestamp),
    ) -> Result<(), Refusal> {
        let time = time.max(*all_lapsed);
        let verdict = self.check_approvals(crypto, approved, time);
        self.used.retain(|_, it| time <= it.lapses || it.unapproved.is_none());
        let mut past =
            Vec::from_iter(self.used.values().map(|it| it.lapses).filter(|&it| time > it));
        past.sort_unstable();
        let lapsed = past.into_iter().nth_back(LAPSED_KEPT);
        self.used.retain(|_, it| Some(it.lapses) > lapsed);
        let is_refused_now = verdict == Err(Refusal::MotionLapsed)
            && self.check_approvals(crypto, approved, Timestamp::default()).is_ok();
        let lapsed = lapsed.max(is_refused_now.then_some(approved.motion.lapses));
        *all_lapsed = lapsed.map_or(*all_lapsed, |it| Timestamp(it.0 + 1).max(*all_lapsed));
        self.barred.retain(|_, lapses| time <= *lapses);
        let is_for_ever = verdict.is_ok() && approved.motion.lapses_at().is_none();
        let lapses = if is_for_ever { Timestamp(u64::MAX) } else { approved.motion.lapses };
        let motion = approved.motion.hash();
        if time > lapses || self.used.contains_key(&motion) {
            return verdict;
        }
        let unapproved = verdict.is_err().then_some(proposal.author());
        let earlier = self.used.values().filter(|used| used.unapproved == unapproved);
        if unapproved.is_some() && earlier.count() >= UNAPPROVED_MAX {
            let barred = self.barred.entry(proposal.author()).or_default();
            *barred = lapses.max(*barred);
        } else {
            self.used.insert(motion, Used { decision: proposal.id(), lapses, unapproved });
        }
        verdict
    }

    /// The membership after `act`, in a head that began with the roster `before`.
    pub fn amended(
        &self,
        act: &Act,
        before: &Roster,
        time: Timestamp,
    ) -> Result<Membership, Refusal> {
        if act.keys().is_some_and(|keys| !keys.are_possessed()) {
            return Err(Refusal::UnsoundRoster);
        }
        let mut next = self.clone();
        next.liable.retain(|&(.., until)| time <= until);
        let roster = Arc::make_mut(&mut next.roster);
        let members = &mut roster.members;
        match act {
            Act::Admit { member, keys, weight, address } => {
                members.push(Member::new(member.clone(), **keys, *weight, *address));
            }
            Act::Remove { member } => {
                retire(&mut members[self.active(member)?.index()], Standing::Removed);
            }
            Act::Weight { member, weight } => {
                members[self.active(member)?.index()].weight = *weight;
            }
            Act::Address { member, address } => {
                members[self.active(member)?.index()].address = address.map(without_zone);
            }
            Act::Rotate { member, keys, stolen } => {
                let id = self.active(member)?;
                if *stolen {
                    next.liable.retain(|&(of, ..)| of != id);
                } else {
                    next.liable.push((id, members[id.index()].key, time.after(LIABLE_FOR)));
                }
                members[id.index()].rekey(**keys, before.epoch)
            }
            Act::Readmit { member, keys, weight } => {
                let id = self.roster.by_name(member).filter(|&id| self.roster.active(id).is_none());
                let id = id.ok_or(Refusal::NotFormerMember)?;
                next.liable.retain(|&(of, ..)| of != id);
                let member = &mut members[id.index()];
                member.rekey(**keys, before.epoch);
                (member.standing, member.weight) = (Standing::Active, *weight);
            }
            Act::Stewards(stewards) => roster.stewards = stewards.clone(),
            &Act::Rules { version } => next.readiness.call_for(version, roster, time)?,
            Act::Handover { .. }
            | Act::Override { .. }
            | Act::Register(_)
            | Act::SetTime { .. } => {}
        }
        if let Some(rekeyed) = act.keys().and_then(|keys| roster.by_key(&keys.key)) {
            next.discredited.remove(rekeyed);
            // Or a thief of its key could bar it for a century.
            next.barred.remove(&rekeyed);
        }
        roster.validate().map_err(|_| Refusal::UnsoundRoster)?;
        if keeps_platform(before, before) && !keeps_platform(before, roster) {
            return Err(Refusal::UnsoundRoster);
        }
        // The smallest step is always allowed, so that a fleet of one or two can grow.
        let (moved, allowed) = (weight_moved(before, roster), (before.total_weight() / 3).max(1));
        if moved > allowed {
            return Err(Refusal::TooMuchWeight { moved, allowed });
        }
        if weight_staying(before, roster) < before.honest_minimum() {
            return Err(Refusal::TooMuchWeight { moved, allowed: 0 });
        }
        if !Succession::has_room(before, roster) {
            return Err(Refusal::TooManyChanges);
        }
        Ok(next)
    }

    pub fn redate(&mut self, Fall { to, .. }: Fall) {
        self.liable.iter_mut().for_each(|(.., until)| *until = to.after(LIABLE_FOR).min(*until));
        self.readiness.close_call();
    }

    pub fn hear_announcement(&mut self, member: MemberId, rules: Rules, time: Timestamp) {
        if let Some(rules) = self.readiness.hear(member, rules, &self.roster, time) {
            Arc::make_mut(&mut self.roster).rules = rules;
        }
    }

    /// The keys that can convict a member at `time`: its present one, and any that was just replaced.
    pub fn liable_keys(&self, id: MemberId, time: Timestamp) -> impl Iterator<Item = PublicKey> {
        let replaced = self.liable.iter().filter(move |&&(of, _, until)| of == id && time <= until);
        self.roster.get(id).map(|it| it.key).into_iter().chain(replaced.map(|&(_, key, _)| key))
    }

    /// Whom `evidence` would expel at `time`, if it holds.
    pub fn convictable(&self, evidence: &Evidence, time: Timestamp) -> MemberSet {
        if !evidence.is_known_to(&self.roster) {
            return MemberSet::new();
        }
        let mut weight_left = self.roster.total_weight();
        let is_convictable = |&id: &MemberId| {
            let signed_with = evidence.key_of(id, &self.roster);
            let is_convictable = self.roster.members[id.index()].standing != Standing::Expelled
                && self.liable_keys(id, time).any(|key| Some(key) == signed_with)
                // With no weight left, nothing could ever be ordered again.
                && self.roster.weight(id) < weight_left;
            weight_left -= if is_convictable { self.roster.weight(id) } else { 0 };
            is_convictable
        };
        evidence.accused().iter().filter(is_convictable).collect()
    }

    /// The membership once `evidence` has cost its signers the vote. No weight limit applies. All
    /// of it must hold, since the order will show it as granted.
    pub fn expelling(
        &self,
        crypto: &Crypto,
        (decision, accuser): (Hash, MemberId),
        evidence: &[Evidence],
        time: Timestamp,
    ) -> Result<Membership, Refusal> {
        if self.discredited.contains(accuser)
            || evidence.iter().all(|it| self.convictable(it, time).is_empty())
        {
            return Err(Refusal::NoConviction);
        }
        let mut next = self.clone();
        for (index, evidence) in evidence.iter().enumerate() {
            evidence.verify(crypto, &self.roster).map_err(|_| Refusal::FalseEvidence)?;
            let members = next.convictable(evidence, time);
            for id in members.iter() {
                retire(
                    &mut Arc::make_mut(&mut next.roster).members[id.index()],
                    Standing::Expelled,
                );
            }
            if !members.is_empty() {
                next.expulsions.push(Expulsion { members, decision, index });
            }
        }
        Ok(next)
    }
}

pub(crate) fn retire(member: &mut Member, standing: Standing) {
    (member.standing, member.weight) = (standing, 0);
}

/// Vessels only dial out, so they can't find each other, and a new key needs a door to knock at.
fn keeps_platform(before: &Roster, after: &Roster) -> bool {
    let mut pairs = before.members.iter().zip(&after.members);
    pairs.any(|(was, is)| {
        was.key == is.key && is.standing == Standing::Active && is.address.is_some()
    })
}

/// Of those who can still attest to the checkpoint that closes the old epoch.
fn weight_staying(before: &Roster, after: &Roster) -> Weight {
    let pairs = before.members.iter().zip(&after.members);
    let staying = pairs.filter(|(was, is)| was.key == is.key && is.weight > 0);
    staying.map(|(was, _)| Weight::from(was.weight)).sum()
}

/// A new key moves all of its member's weight.
fn weight_moved(before: &Roster, after: &Roster) -> Weight {
    let moved = |(id, member): (MemberId, &Member)| {
        let (was, is) = (before.weight(id), Weight::from(member.weight));
        let same_key = before.get(id).is_some_and(|old| old.key == member.key);
        if same_key { was.abs_diff(is) } else { was.max(is) }
    };
    after.iter().map(moved).sum()
}
