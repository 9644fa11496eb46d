//! Group isolation: the turbines of a string are locked out together, and protect their people together.
//!
//! Each *part* is an ordinary lockout, with its own isolation report, its one crew and its locks.
//! So all that watches over a turbine watches over a part. The group only ties them:
//!
//! - All parts are locked out by one decision, or none. They stay its parts, whatever the register says later.
//!   A turbine that the register adds to the group counts as a part too: see [`Worksite`](crate::Worksite).
//!   From rules 9 on, it does so in the verdicts below as well.
//! - No part is released while any part has a lock, a hold or a crew, and no crew is cleared while it has a
//!   lock on any part.
//! - A NOT isolated on one part bars all.
//! - No part is safe unless every part is still locked out and has its own isolation report or
//!   proving.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, Timestamp};

use super::{Case, Change, Work};
use crate::lockouts::{self, Lockouts};
use crate::{Aboard, Basis, Decision, Lock, Lockout, Override, Refusal, SitePart, is_same_name};

/// A request names them all, for its signer to read. A long string has a dozen turbines and two breakers.
pub const PARTS_MAX: usize = 32;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// Of the decision that locked it out.
    pub id: Hash,
    pub name: String,
    /// Those that have been released too.
    pub parts: Vec<Part>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub turbine: String,
    pub lockout: Hash,
}

/// The id of a part's lockout. The first part has the id of the decision, as any lockout does.
pub fn part_id(decision: Hash, index: usize) -> Hash {
    if index == 0 { decision } else { Hash::of("part", &(decision, index as u64)) }
}

/// The groups of which some part is still locked out.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Groups {
    by_id: BTreeMap<Hash, Group>,
    /// The group of each part that is live.
    of_part: BTreeMap<Hash, Hash>,
}

impl Groups {
    pub fn iter(&self) -> impl Iterator<Item = &Group> {
        self.by_id.values()
    }

    pub(super) fn insert(&mut self, group: Group) {
        self.of_part.extend(group.parts.iter().map(|it| (it.lockout, group.id)));
        self.by_id.insert(group.id, group);
    }

    pub(super) fn release(&mut self, part: Hash) {
        let Some(id) = self.of_part.remove(&part) else { return };
        if !self.by_id[&id].parts.iter().any(|it| self.of_part.contains_key(&it.lockout)) {
            self.by_id.remove(&id);
        }
    }
}

impl Part {
    /// None once it is released.
    pub(crate) fn live<'a>(&self, lockouts: &'a Lockouts) -> Option<&'a Lockout> {
        lockouts.on(&self.turbine).filter(|it| it.id == self.lockout)
    }
}

impl Work {
    pub fn group_of(&self, lockout: &Lockout) -> Option<&Group> {
        let groups = &self.supplement.as_ref()?.groups;
        groups.by_id.get(groups.of_part.get(&lockout.id)?)
    }

    /// The group that it was locked out with, and those that its turbine has joined.
    pub(super) fn strings_of<'a>(&'a self, lockout: &Lockout) -> Vec<&'a Group> {
        self.group_of(lockout).into_iter().chain(self.joined_by(&lockout.turbine)).collect()
    }

    /// The groups that the register has put a turbine into since they were locked out.
    fn joined_by(&self, turbine: &str) -> Vec<&Group> {
        let groups = self.supplement.as_ref().map(|it| &it.groups);
        let Some((groups, register)) =
            groups.filter(|it| !it.by_id.is_empty()).zip(self.register.as_deref())
        else {
            return Vec::new();
        };
        let Ok(row) = register.turbine(turbine) else { return Vec::new() };
        let has_joined = |group: &&Group| {
            row.group_like(&group.name).is_some()
                && group.parts.iter().all(|it| it.turbine != row.name)
        };
        groups.iter().filter(has_joined).collect()
    }

    /// Each turbine of these groups once, but for `own`.
    pub(super) fn parts_beside<'a>(
        &'a self,
        own: &str,
        groups: Vec<&'a Group>,
    ) -> impl Iterator<Item = SitePart<'a>> + use<'a> {
        let mut all = Vec::<SitePart>::new();
        for group in groups {
            let earlier = all.len();
            let first = group.parts.iter().map(|it| (&it.turbine, it.live(&self.lockouts), false));
            let joined = self.joined_since(group).map(|it| (it, self.lockouts.on(it), true));
            for (turbine, lockout, has_joined_since) in first.chain(joined) {
                let id = |it: Option<&Lockout>| it.map(|it| it.id);
                let is_it = |it: &SitePart| it.turbine == turbine && id(it.lockout) == id(lockout);
                if turbine != own && !all[..earlier].iter().any(is_it) {
                    all.push(SitePart { turbine, group, lockout, has_joined_since });
                }
            }
        }
        all.into_iter()
    }

    /// Older rules tie only the turbines that were locked out together.
    fn ties_newcomers(&self) -> bool {
        self.safeguards.is_some()
    }

    /// The other parts of its string that are still locked out.
    pub fn other_parts(&self, lockout: &Lockout) -> impl Iterator<Item = &Lockout> + use<'_> {
        let mut parts = Vec::new();
        if self.ties_newcomers() {
            let all = self.parts_beside(&lockout.turbine, self.strings_of(lockout));
            parts.extend(all.filter_map(|it| it.lockout));
        } else if let Some(group) = self.group_of(lockout) {
            parts.extend(group.parts.iter().filter_map(|it| it.live(&self.lockouts)));
        }
        parts.retain(|it| it.id != lockout.id);
        parts.into_iter()
    }

    /// The turbines that the register has put into a group since that group was locked out.
    fn joined_since<'a>(&'a self, group: &'a Group) -> impl Iterator<Item = &'a String> {
        let members = self.register.iter().flat_map(|it| it.members_of(&group.name));
        members.filter(|turbine| group.parts.iter().all(|it| it.turbine != **turbine))
    }

    /// Whether a lock on this part, or on another, belongs to the crew that is sent to this part.
    pub(super) fn was_sent_to(&self, lockout: &Lockout, (part, lock): (&Lockout, &Lock)) -> bool {
        let is_its_own_crews = part.id != lockout.id && self.is_dispatched(part, &lock.person);
        !is_its_own_crews && self.is_dispatched(lockout, &lock.person)
    }

    /// A crew is sent to one end of a cable, and hangs its locks at both.
    pub(crate) fn ensure_crew_has_left_the_string(&self, dispatch: Hash) -> Result<(), Refusal> {
        let (lockout, _) = self.lockouts.live_dispatch(dispatch)?;
        let mut locks =
            self.other_parts(lockout).flat_map(|part| part.locks.iter().map(move |it| (part, it)));
        locks.find(|&it| self.was_sent_to(lockout, it)).map_or(Ok(()), |(part, lock)| {
            let (person, turbine) = (lock.person.clone(), part.turbine.clone());
            Err(Refusal::CrewLockedOn { person, turbine, lock: lock.id })
        })
    }

    /// Whether the lockout, or another part of its group, has this grant.
    pub fn is_tied_to(&self, lockout: &Lockout, grant: Hash) -> bool {
        self.other_parts(lockout).chain([lockout]).flat_map(Lockout::grants).any(|it| it == grant)
    }

    pub(super) fn lock_out_group(
        &self,
        group: &str,
        turbines: &[String],
        case: &Case,
    ) -> Result<Change, Refusal> {
        let (name, rows) = self.register()?.group(group)?;
        if !rows.iter().map(|it| &it.name).eq(turbines) {
            return Err(Refusal::NotAsSigned);
        }
        if self.unfinished_groups().any(|it| is_same_name(it, name)) {
            return Err(Refusal::GroupUnfinished { name: name.clone() });
        }
        let parts = turbines.iter().enumerate().map(|(index, turbine)| Part {
            turbine: turbine.clone(),
            lockout: part_id(case.id, index),
        });
        let group = Group { id: case.id, name: name.clone(), parts: parts.collect() };
        let lock_out = |Part { turbine, lockout }: &Part| {
            self.lockouts.lock_out(Lockout { id: *lockout, ..self.lockout(turbine, case)? })
        };
        let changes = group.parts.iter().map(lock_out).collect::<Result<_, _>>()?;
        // People give isolation reports and release by the group's name, which must then mean one
        // string.
        let mut live = self.supplement.iter().flat_map(|it| it.groups.iter());
        match live.find(|it| is_same_name(&it.name, name)) {
            Some(namesake) => Err(Refusal::GroupLocked { lockout: namesake.id }),
            None => Ok(Change::Parts(changes, Some(group))),
        }
    }

    /// Passes any change but the release of a part while someone may be on another.
    pub(super) fn unless_a_part_is_in_use(
        &self,
        change: lockouts::Change,
    ) -> Result<lockouts::Change, Refusal> {
        if let lockouts::Change::Free { turbine } = &change
            && let Some(lockout) = self.lockouts.on(turbine)
        {
            self.other_parts(lockout).try_for_each(ensure_empty)?;
        }
        Ok(change)
    }

    /// What the signers of an override are shown. One that releases a part names the locks on every part.
    pub fn seen_by_override(&self, lockout: &Lockout, release: bool) -> Aboard {
        let mut seen = lockout.aboard();
        for other in self.other_parts(lockout).filter(|_| release).map(Lockout::aboard) {
            let more =
                Vec::from_iter(other.people.into_iter().filter(|it| !seen.people.contains(it)));
            seen.people.extend(more);
            seen.digest = Hash::of("aboard parts", &(seen.digest, other.digest));
        }
        seen
    }

    /// It ends the crew of the part that it releases, and of no other: its signers are shown only that crew.
    pub(super) fn overrule(&self, order: &Override) -> Result<Change, Refusal> {
        let to = order.to.as_ref().map(|to| self.grantee(to)).transpose()?;
        let lockout = self.lockouts.lockout(order.lockout)?;
        if self.seen_by_override(lockout, order.release) != order.seen {
            return Err(Refusal::NotAsSigned);
        }
        let mut changes = vec![self.lockouts.overrule(order, to)?];
        for part in self.other_parts(lockout).filter(|_| order.release) {
            let mut next = part.clone();
            next.locks.retain(|lock| !order.remove.contains(&lock.person));
            ensure_empty(&next)?;
            changes.extend((next != *part).then(|| lockouts::Change::Put(next.into())));
        }
        Ok(Change::Parts(changes, None))
    }

    /// The other parts that an override takes locks off.
    pub(super) fn other_parts_of_an_override(&self, decision: &Decision) -> Vec<String> {
        let Decision::Override(order) = decision else { return Vec::new() };
        let lockout = self.lockouts.lockout(order.lockout).ok().filter(|_| order.release);
        let parts = lockout.into_iter().flat_map(|it| self.other_parts(it));
        let parts =
            parts.filter(|it| it.locks.iter().any(|lock| order.remove.contains(&lock.person)));
        parts.map(|it| it.turbine.clone()).collect()
    }

    /// These turbines, and then the other parts of their groups. One that has joined a string can make it live
    /// before it has a lockout of its own.
    pub fn with_other_parts(&self, mut turbines: Vec<String>) -> Vec<String> {
        let live = turbines.iter().filter_map(|it| self.lockouts.on(it));
        let free =
            turbines.iter().filter(|it| self.ties_newcomers() && self.lockouts.on(it).is_none());
        let joined = free.flat_map(|it| self.parts_beside(it, self.joined_by(it)));
        let others =
            live.flat_map(|it| self.other_parts(it)).chain(joined.filter_map(|it| it.lockout));
        let others = others.map(|it| &it.turbine);
        let others = BTreeSet::from_iter(others.filter(|it| !turbines.contains(it)));
        turbines.extend(others.into_iter().cloned());
        turbines
    }

    /// What it rests on that a lockout may be boarded, by the order alone. In a group that is the proving
    /// which ends first, so no permit outlasts the proving of any part. Another part's proving says whose it is.
    pub fn basis_to_board(&self, lockout: &Lockout, now: Timestamp) -> Option<Basis> {
        let mut basis = lockout.boarding(now).filter(|_| self.gives_permits())?;
        for part in self.group_of(lockout).into_iter().flat_map(|it| &it.parts) {
            let mut theirs =
                part.live(&self.lockouts).filter(|it| it.holds.is_empty())?.basis(now)?;
            if let Basis::ProvedDead(proving) = &mut theirs {
                proving.by = format!("{} (on {} of its group)", proving.by, part.turbine);
            }
            if theirs.until().is_some_and(|end| basis.until().is_none_or(|ours| end < ours)) {
                basis = theirs;
            }
        }
        self.stops().all(|it| !self.is_under(lockout, it)).then_some(basis)
    }

    /// A permit is cut from the entry that last changed its lockout. A resume, or an isolation
    /// report on another part, can make a lockout safe and leave that entry without one. So any
    /// node may then ask for a new entry.
    pub(super) fn renew_permit(
        &self,
        id: Hash,
        now: Timestamp,
    ) -> Result<lockouts::Change, Refusal> {
        let lockout = self.lockouts.lockout(id)?;
        let resumed_at = self.supplement.iter().map(|it| it.resumed_at);
        let mut changes = self.other_parts(lockout).map(|it| it.changed_at).chain(resumed_at);
        let is_due = changes.any(|position| position >= lockout.changed_at)
            && self.basis_to_board(lockout, now).is_some();
        is_due.then(|| lockouts::Change::Put(lockout.clone().into())).ok_or(Refusal::NothingToRenew)
    }
}

fn ensure_empty(part: &Lockout) -> Result<(), Refusal> {
    let locks = part.locks.iter().map(|it| it.id);
    let grant = locks.chain(part.grants().skip(1)).next();
    grant.map_or(Ok(()), |grant| Err(Refusal::PartInUse { turbine: part.turbine.clone(), grant }))
}
