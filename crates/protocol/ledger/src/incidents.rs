//! What someone must sign for, even after it has ended: a NOT isolated with people aboard, a NOT isolated or a stop
//! that was refused, a mass bar, and an outage of unknown length while crews were out.
//!
//! An *incident* is noted as each entry is judged, so none is too short to count. Under rules 9 it is part of the
//! ledger. A node that jumps to a checkpoint, loses its disk or adopts a refounding therefore gets it too.
//!
//! An incident has a *mark*, which changes whenever it grows by a report, a lock or a crew. The mark takes in the
//! order's hash, so nobody can name it sooner. [`Decision::Close`] carries a person's acknowledgement, and counts only
//! if that names the present mark. An incident is *settled* once it is closed and has ended, and soon
//! leaves the ledger.
//!
//! Older rules have no place for incidents in the certified bytes. The ledger then only hands them to its node.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, Timestamp};

use crate::names::NAME_BYTES_MAX;
use crate::{Decision, Entry, Ledger, Lockout, Refusal, Says, SignedDeclaration, Unheeded};

/// Two for each turbine of the largest fleet that we plan for. Past it, the oldest that has ended is dropped.
const BARRED_MAX: usize = 4096;
/// Of each member, so that a liar's refusals crowd out nobody else's.
const REFUSED_MAX: usize = 64;
/// The latest stay, so that a node which has been away for a moment learns who signed.
const SETTLED_MAX: usize = 64;
/// A turbine has far fewer at a time. Only an incident that nobody closes for months gathers more.
const NAMES_MAX: usize = 256;
/// A pager's line has room for these.
const TURBINES_NAMED: usize = 12;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incident {
    pub cause: Cause,
    pub mark: Mark,
    /// A later state of an incident has a higher rank, or the same.
    pub rank: u64,
    pub has_ended: bool,
    pub closed: Option<Closed>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    Barred(Barred),
    /// With the member that brought it.
    Refused(MemberId, Unheeded),
    /// With the first of its turbines.
    MassBar(MemberId, String),
    /// Most of the fleet has rebooted, so no clock has counted the outage. Any crew may be overdue by that much.
    Outage {
        times_set: u32,
        /// The first few that had crews, and how many there were.
        turbines: Vec<String>,
        count: usize,
    },
}

/// People on a turbine while it, or another part of its group, is NOT isolated.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Barred {
    pub lockout: Hash,
    pub turbine: String,
    /// The turbines that were said to be NOT isolated, where that is known.
    pub reported: BTreeSet<String>,
    pub crews: BTreeSet<String>,
    pub people: BTreeSet<String>,
    /// The last [`Lockout::retraction`] of any part, even one that has since left the string.
    pub report: u64,
    pub arrivals: u64,
}

/// Names one state of one incident or alarm. It is short enough for a person to sign.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark(pub u64);

impl Mark {
    pub fn of(value: &impl Serialize) -> Mark {
        Hash::of("mark", value).into()
    }
}

impl From<Hash> for Mark {
    fn from(hash: Hash) -> Mark {
        Mark(u64::from_be_bytes(std::array::from_fn(|at| hash.0[at])))
    }
}

impl std::fmt::Display for Mark {
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(to, "{:016x}", self.0)
    }
}

/// Who acknowledged an incident, when and where.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closed {
    pub person: String,
    pub at: Timestamp,
    pub node: String,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Incidents {
    /// By [`Cause::subject`].
    all: BTreeMap<Hash, Incident>,
    /// The subjects of those that are settled, oldest first.
    settled: VecDeque<Hash>,
    /// How many have been dropped unclosed, for want of room.
    dropped: u64,
}

/// The incidents that the certified bytes have no place for, until the node takes them. They are no part of a ledger's value.
#[derive(Debug, Clone, Default, Eq)]
pub(crate) struct Unkept(Vec<Incident>);

impl PartialEq for Unkept {
    fn eq(&self, _: &Unkept) -> bool {
        true
    }
}

impl Cause {
    fn subject(&self) -> Hash {
        match self {
            Cause::Barred(it) => it.lockout,
            Cause::Refused(_, it) => Hash::of("refused", &(it.is_a_stop(), &it.turbine, it.since)),
            Cause::MassBar(member, _) => Hash::of("mass bar", member),
            Cause::Outage { .. } => Hash::of("outage", &()),
        }
    }

    /// It rises as the incident grows.
    fn rank(&self) -> u64 {
        match self {
            Cause::Barred(it) => it.report + it.arrivals,
            Cause::Refused(_, it) => it.position,
            Cause::MassBar(..) => 0,
            Cause::Outage { times_set, .. } => (*times_set).into(),
        }
    }

    /// The incidents of one pool share a limit.
    fn pool(&self) -> (Option<MemberId>, usize) {
        match self {
            Cause::Refused(member, _) => (Some(*member), REFUSED_MAX),
            _ => (None, BARRED_MAX),
        }
    }
}

impl Incidents {
    /// Opens an incident for a cause that stands, or makes its incident grow.
    fn note(&mut self, mut cause: Cause, (order, breaks): (Hash, u64)) {
        let subject = cause.subject();
        if let Some(known) = self.all.get(&subject) {
            let mut has_grown = known.has_ended || cause.rank() > known.cause.rank();
            if let (Cause::Barred(new), Cause::Barred(old)) = (&mut cause, &known.cause) {
                let is_short = |old: &BTreeSet<_>, new| !old.is_superset(new);
                has_grown |= is_short(&old.people, &new.people) || is_short(&old.crews, &new.crews);
                if known.closed.is_none() || new.report == old.report {
                    new.reported.extend(old.reported.iter().cloned());
                }
                if known.closed.is_none() {
                    new.people.extend(old.people.iter().take(NAMES_MAX).cloned());
                    new.crews.extend(old.crews.iter().take(NAMES_MAX).cloned());
                }
            }
            if !has_grown {
                return;
            }
            self.settled.retain(|it| *it != subject);
        } else {
            self.make_room(cause.pool());
        }
        let rank = cause.rank() + breaks;
        let mark = Mark::of(&(subject, rank, order));
        self.all.insert(subject, Incident { cause, mark, rank, has_ended: false, closed: None });
    }

    fn make_room(&mut self, pool @ (_, max): (Option<MemberId>, usize)) {
        let own = || self.all.iter().filter(|(_, it)| it.cause.pool() == pool);
        if self.all.len() >= max && own().count() >= max {
            let oldest = own()
                .filter(|it| it.1.has_ended && it.1.closed.is_none())
                .min_by_key(|it| it.1.cause.rank());
            if let Some((&subject, _)) = oldest {
                self.all.remove(&subject);
                self.dropped += 1;
            }
        }
    }

    fn end(&mut self, subject: Hash) {
        self.all.entry(subject).and_modify(|it| it.has_ended = true);
        self.note_if_settled(subject);
    }

    fn note_if_settled(&mut self, subject: Hash) {
        if self.all.get(&subject).is_some_and(|it| it.has_ended && it.closed.is_some()) {
            self.settled.push_back(subject);
            let excess = self.settled.len().saturating_sub(SETTLED_MAX);
            self.settled.drain(..excess).for_each(|it| _ = self.all.remove(&it));
        }
    }
}

impl Ledger {
    /// Those that stand, those that nobody has closed, and the latest settled ones. Before rules 9 there are none.
    pub fn incidents(&self) -> impl Iterator<Item = &Incident> {
        self.kept_incidents().into_iter().flat_map(|it| it.all.values())
    }

    /// While this stays the same, an incident that has left the ledger has been closed. None if it keeps no incidents.
    pub fn incident_era(&self) -> Option<Mark> {
        self.kept_incidents().map(|it| Mark::of(&(self.fleet(), it.dropped)))
    }

    /// What the entries since the last call have shown, if this ledger keeps no incidents. It may have repeats.
    pub fn take_unkept_incidents(&mut self) -> Vec<Incident> {
        std::mem::take(&mut self.unkept.0)
    }

    /// The incident of a cause that no ledger keeps. Every node that knows the cause gives it the same mark.
    pub fn unkept_incident(&self, cause: Cause) -> Incident {
        let rank = cause.rank() + self.breaks();
        let mark = Mark::of(&(cause.subject(), cause.rank(), self.breaks()));
        Incident { cause, mark, rank, has_ended: false, closed: None }
    }

    /// Who is on this lockout's turbine, if anyone is and some part of its group is NOT isolated.
    pub fn barred(&self, lockout: &Lockout) -> Option<Barred> {
        lockout.crews().chain(lockout.locked_on()).next()?;
        self.barred_even_if_empty(lockout)
    }

    /// The same, for a turbine on which people have been seen, whether or not the order has anyone there.
    pub fn barred_even_if_empty(&self, lockout: &Lockout) -> Option<Barred> {
        let parts = || self.worksite(lockout).lockouts();
        let barred = Vec::from_iter(parts().filter(|it| it.is_barred()));
        // Were the rank to fall, a node would take each later state for an earlier one.
        let kept = self.kept_incidents().and_then(|it| match &it.all.get(&lockout.id)?.cause {
            Cause::Barred(it) => Some(it.report),
            _ => None,
        });
        (!barred.is_empty()).then(|| Barred {
            lockout: lockout.id,
            turbine: lockout.turbine.clone(),
            // A report bars every part, so the barred parts tell where it came from only once some have been answered.
            reported: (barred.iter().filter(|_| !lockout.is_barred()))
                .map(|it| it.turbine.clone())
                .collect(),
            crews: lockout.crews().map(|it| it.1.clone()).collect(),
            people: lockout.locked_on().map(|it| it.1.clone()).collect(),
            report: parts().filter_map(|it| it.retraction).chain(kept).max().unwrap_or_default(),
            arrivals: lockout.arrivals,
        })
    }

    /// It rises with each setting of the time, which can bring a bar back, and with each refounding.
    fn breaks(&self) -> u64 {
        self.work.step() + u64::from(self.times_set())
    }

    /// Nobody could close an incident in a fleet with no register.
    fn kept_incidents(&self) -> Option<&Incidents> {
        self.register().and(self.work.safeguards.as_ref()).map(|it| &it.incidents)
    }

    fn kept_incidents_mut(&mut self) -> Option<&mut Incidents> {
        self.register()?;
        self.work.safeguards.as_mut().map(|it| &mut it.incidents)
    }

    /// The lockouts that an entry has changed, and those of their strings.
    fn worksites_changed_by(&self, entry: &Entry) -> BTreeMap<Hash, &Lockout> {
        let is_changed = |it: &&Lockout| it.changed_at == entry.position;
        let own = match entry.proposal.decision() {
            // To go through all for each lockout of a flood would take seconds in every round.
            Decision::Lockout { turbine } => {
                Vec::from_iter(self.lockout_on(turbine).filter(is_changed))
            }
            _ if entry.refusal.is_some() => Vec::new(),
            _ => self.lockouts().filter(is_changed).collect(),
        };
        let mut changed = BTreeMap::new();
        for lockout in own {
            if !changed.contains_key(&lockout.id) {
                changed.extend(self.other_parts(lockout).chain([lockout]).map(|it| (it.id, it)));
                // Its turbine may have joined a string since that was locked out.
                let row = self.register().and_then(|it| it.turbine(&lockout.turbine).ok());
                let names = row.into_iter().flat_map(|it| &it.groups);
                let groups =
                    names.flat_map(|name| self.groups().filter(move |it| it.name == *name));
                let parts = groups.flat_map(|it| &it.parts).filter_map(|it| self.lockout_of(it));
                changed.extend(parts.map(|it| (it.id, it)));
            }
        }
        changed
    }

    /// For an entry that has just been carried out.
    pub(crate) fn note_incidents(&mut self, entry: &Entry) {
        let changed = self.worksites_changed_by(entry);
        let is_a_report = matches!(entry.proposal.decision(), Decision::Retraction(_));
        let mut causes = Vec::new();
        for mut barred in changed.values().filter_map(|it| self.barred(it)) {
            let named = entry.scope.turbine.as_ref().filter(|_| is_a_report);
            let is_a_part = |name: &&String| {
                self.worksite(changed[&barred.lockout]).parts().any(|it| it.turbine == *name)
            };
            barred.reported.extend(named.filter(is_a_part).cloned());
            causes.push(Cause::Barred(barred));
        }
        if entry.refusal.is_some() {
            let refused = self.unheeded().chain(self.refused_stops());
            let own = refused.filter(|(_, it)| it.position == entry.position);
            causes.extend(own.map(|(member, it)| Cause::Refused(member, it.clone())));
        }
        if self.kept_incidents().is_none() {
            return self.hand_over_incidents(causes);
        }
        if is_a_report {
            let mass_bars = self.mass_bars();
            causes.extend(mass_bars.map(|(member, all)| Cause::MassBar(member, all[0].clone())));
        }
        let has_ended = |cause: &Cause| match cause {
            Cause::Barred(it) => match changed.get(&it.lockout) {
                Some(lockout) => self.barred(lockout).is_none(),
                None if entry.scope.turbine.as_ref() != Some(&it.turbine) => false,
                None => self.lockout_on(&it.turbine).is_none_or(|live| live.id != it.lockout),
            },
            Cause::Refused(_, own) => {
                !self.unheeded().chain(self.refused_stops()).any(|it| it.1.position == own.position)
            }
            Cause::MassBar(member, _) => self.mass_bars().all(|it| it.0 != *member),
            Cause::Outage { .. } => false,
        };
        let ended = self.incidents().filter(|it| !it.has_ended && has_ended(&it.cause));
        let ended = Vec::from_iter(ended.map(|it| it.cause.subject()));
        if !causes.is_empty() || !ended.is_empty() {
            let place = (self.order_hash(), self.breaks());
            let incidents = self.kept_incidents_mut().expect("it keeps them");
            ended.into_iter().for_each(|it| incidents.end(it));
            causes.into_iter().for_each(|it| incidents.note(it, place));
        }
    }

    /// For a head whose time is unknown.
    pub(crate) fn note_outage(&mut self) {
        let is_due = |it: &&Lockout| it.crews().next().is_some();
        let mut turbines =
            Vec::from_iter(self.lockouts().filter(is_due).map(|it| it.turbine.clone()));
        let (count, place) = (turbines.len(), (self.order_hash(), self.breaks()));
        turbines.truncate(TURBINES_NAMED);
        let cause = Cause::Outage { times_set: self.times_set(), turbines, count };
        match self.kept_incidents_mut() {
            _ if count == 0 => {}
            Some(incidents) => incidents.note(cause, place),
            None => self.hand_over_incidents(vec![cause]),
        }
    }

    fn hand_over_incidents(&mut self, causes: Vec<Cause>) {
        let room = BARRED_MAX.saturating_sub(self.unkept.0.len());
        let new = Vec::from_iter(causes.into_iter().take(room).map(|it| self.unkept_incident(it)));
        self.unkept.0.extend(new);
    }

    pub(crate) fn close_incident(&mut self, subject: Hash, closed: Closed) {
        if let Some(incidents) = self.kept_incidents_mut() {
            incidents.all.entry(subject).and_modify(|it| {
                // Only a person can end the doubt about an outage.
                it.has_ended |= matches!(it.cause, Cause::Outage { .. });
                it.closed = Some(closed);
            });
            incidents.note_if_settled(subject);
        }
    }

    /// The incident that a [`Decision::Close`] would close.
    pub(crate) fn closing(&self, signed: &SignedDeclaration) -> Result<(Hash, Closed), Refusal> {
        let Says::Acknowledgement { alarm, .. } = &signed.declaration.says else {
            return Err(Refusal::NoSuchIncident);
        };
        let named = alarm.rsplit_once('-').and_then(|it| u64::from_str_radix(it.1, 16).ok());
        let is_named = |it: &&Incident| it.closed.is_none() && Some(it.mark) == named.map(Mark);
        let incident = self.incidents().find(is_named).ok_or(Refusal::NoSuchIncident)?;
        let declared = self.declarers().ok_or(Refusal::NoRegister)?.check(signed.clone())?;
        let node = declared.node[..declared.node.floor_char_boundary(NAME_BYTES_MAX)].into();
        Ok((incident.cause.subject(), Closed { person: declared.person, at: declared.at, node }))
    }
}
