//! Isolation reports, and what takes them back.
//!
//! Only an isolation report that names a lockout's last retraction answers it, so none that was
//! said earlier can undo it. What outlasts the lockout is in `bars`.

use tidewatch_fleet::{Hash, MemberId, Roster};

use super::bars::Bar;
use super::{Change, Lockout, Lockouts, REFOUNDING_STEP, RetractedId, Verdict};
use crate::{Isolation, ProvedDead, Refusal};

/// As many turbines as a register can have. Only a trial fleet can make up more.
const RETRACTED_MAX: usize = 16_384;
/// From each member. A further one takes the place of its oldest, so no member can push out another's.
const RETRACTED_IDS_MAX: usize = 256;

impl Lockouts {
    pub fn is_retracted(&self, turbine: &str) -> bool {
        self.retracted_as.get(turbine).is_some()
    }

    /// To name the lockout is to name every plant's retraction that was ordered before it.
    pub fn isolate(&self, lockout: Hash, after: Option<u64>, report: Isolation) -> Verdict {
        let Lockout { turbine, retraction, .. } = self.lockout(lockout)?;
        if retraction.is_some() && after != *retraction {
            return Err(Refusal::Superseded);
        }
        Ok(Change::Report { turbines: vec![turbine.clone()], report, person: None })
    }

    /// It suspends a bar, unless it `lifts` it. A platform's "isolated" stands beside it.
    pub fn prove_dead(
        &self,
        lockout: Hash,
        after: Option<u64>,
        report: ProvedDead,
        lifts: bool,
    ) -> Verdict {
        let mut next = self.lockout(lockout)?.clone();
        if after != next.retraction {
            return Err(Refusal::Superseded);
        }
        if report.until < report.since {
            return Err(Refusal::Expired);
        }
        next.needs_isolation |= next.isolation.take_if(|it| !it.isolated).is_some();
        next.proved_dead = Some(report);
        Ok(match lifts {
            true => Change::Lift(Box::new(Lockout { reported_by: None, ..next })),
            false => Change::Put(Box::new(next)),
        })
    }

    /// It needs no lockout, and then holds for the turbine's next. `others` could be meant too.
    pub fn retract(
        &self,
        turbines: Vec<String>,
        report: Isolation,
        person: Option<String>,
    ) -> Verdict {
        let is_known = |it: &String| self.is_retracted(it) || self.on(it).is_some();
        if self.retracted.len() >= RETRACTED_MAX && !turbines.iter().any(is_known) {
            return Err(Refusal::NoSuchLockout);
        }
        Ok(Change::Report { turbines, report, person })
    }

    /// A refounding may leave out a retraction that no survivor knows of. So it counts as one
    /// wherever a platform's isolation report matters, and no earlier report counts anywhere.
    pub fn doubt_isolation(&mut self, retraction: u64) {
        for lockout in self.by_turbine.values_mut() {
            if lockout.heeds_a_report() {
                lockout.doubt();
            }
            lockout.retraction = Some(retraction);
        }
    }

    /// Ends the isolation report and the proving of each lockout that `is_in_doubt` picks, by its
    /// turbine. No report or proving that was asked for before `position` counts for those lockouts
    /// afterwards.
    pub fn doubt_each(&mut self, is_in_doubt: impl Fn(&str) -> bool, position: u64) {
        for lockout in self.by_turbine.values_mut().filter(|it| is_in_doubt(&it.turbine)) {
            lockout.doubt();
            lockout.retract_at(position);
        }
    }

    /// A member that is out can take nothing back. So its leaving, at `position`, does that for it.
    /// That goes for an isolation report that is yet to be granted too, which it could bring after
    /// a readmission.
    pub fn doubt_former_members(
        &mut self,
        roster: &Roster,
        has_lost_its_platform: impl Fn(&str) -> bool,
        position: u64,
    ) {
        let is_void = |report: &Isolation| report.isolated && roster.active(report.by).is_none();
        let is_in_doubt = |it: &&mut Lockout| {
            it.isolation.as_ref().is_some_and(is_void) || has_lost_its_platform(&it.turbine)
        };
        for lockout in self.by_turbine.values_mut().filter(is_in_doubt) {
            lockout.doubt();
            lockout.retract_at(position);
            lockout.changed_at = position;
        }
    }

    /// Its live lockout is boarded only on an isolation report, and so are its next until it has
    /// had one.
    pub fn require_report(&mut self, turbine: &str) {
        for key in self.turbines.all(turbine) {
            self.by_turbine.entry(key.clone()).and_modify(|it| it.needs_isolation = true);
        }
        self.remember(turbine, true);
    }

    /// A retraction can be ordered before the lockout that it names.
    pub(super) fn bar_on_id(&self, lockout: Hash) -> Option<Bar> {
        let all = self.retracted_ids.values().flatten();
        let naming = all.filter(|it| it.id.unpadded().contains(&lockout));
        naming.map(|it| Bar { person: it.person.clone() }).max()
    }

    /// Puts an isolation report on its turbine's live lockout, if there is one.
    pub(super) fn show(
        &mut self,
        turbine: &str,
        report: &Isolation,
        reported_by: Option<String>,
        position: u64,
    ) {
        if let Some(lockout) = self.by_turbine.get_mut(&self.key(turbine)) {
            (lockout.isolation, lockout.changed_at) = (Some(report.clone()), position);
            lockout.reported_by = reported_by;
            if !report.isolated {
                lockout.retract_at(position);
            }
        }
    }

    pub(super) fn remember(&mut self, turbine: &str, is_retracted: bool) {
        if let Some(name) = self.retracted_as.remove(turbine) {
            self.retracted.remove(&name);
        }
        if is_retracted && self.retracted.len() < RETRACTED_MAX {
            self.retracted.insert(turbine.into());
            self.retracted_as.insert(turbine, turbine.into());
        }
    }

    pub fn remember_id(&mut self, by: MemberId, named: RetractedId) {
        let own = self.retracted_ids.entry(by).or_default();
        own.retain(|it| *it != named);
        if own.len() >= RETRACTED_IDS_MAX {
            own.remove(0);
        }
        own.push(named);
    }
}

impl Lockout {
    fn heeds_a_report(&self) -> bool {
        self.needs_isolation || self.isolation.is_some() || self.proved_dead.is_some()
    }

    pub(super) fn retract_at(&mut self, position: u64) {
        let refoundings = self.retraction.unwrap_or(0) / REFOUNDING_STEP;
        self.retraction = Some(refoundings * REFOUNDING_STEP + position);
        self.proved_dead = None;
    }

    pub(super) fn doubt(&mut self) {
        self.isolation.take_if(|report| report.isolated);
        (self.needs_isolation, self.proved_dead) = (true, None);
    }
}
