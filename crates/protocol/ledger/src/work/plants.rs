//! Which turbines have a plant. **A manual report never stands in for a plant.**
//!
//! A dead bridge, a cut or a slip in a topic can keep a running plant's NOT isolated from the fleet, and
//! nothing then contradicts a wrong manual report. So the ledger remembers that a turbine has a plant,
//! and a node counts a manual report on that turbine only while the plant bears it out. If the plant
//! is silent, two people must prove the turbine dead.
//!
//! A plant's first report marks its turbine, and so may a change of the register. Only a change of the
//! register removes the mark. The mark has no date, key or platform, so no fault ends it.
//!
//! A running plant says NOT isolated long before its turbine is locked out. The lockout *inherits* that
//! bar: a manual report or a proving must name it, so whoever gives one has read of it. The plant
//! answers it by naming the lockout.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Hash;

use super::{Case, Work};
use crate::lockouts::Lockouts;
use crate::{Decision, Flaw, Lockout, Refusal, Register, Safeguard, canonical};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Plants {
    /// By the turbine's canonical name. False if the register says that it has no plant any more.
    marks: BTreeMap<String, bool>,
    /// The lockouts that were live when rules 9 came in. People may be aboard on a manual report.
    older_lockouts: BTreeSet<Hash>,
    /// For each live lockout that began under its plant's bar, the position at which it began.
    inherited_bars: BTreeMap<Hash, u64>,
}

impl Plants {
    /// For a fleet that moves to rules 9 with these lockouts.
    pub(super) fn beside(lockouts: &Lockouts) -> Plants {
        let is_heard = |it: &&Lockout| it.isolation.as_ref().is_some_and(|it| it.source.is_some());
        let marks = lockouts.iter().filter(is_heard).map(|it| (canonical(&it.turbine), true));
        let older_lockouts = lockouts.iter().map(|it| it.id).collect();
        Plants { marks: marks.collect(), older_lockouts, inherited_bars: BTreeMap::new() }
    }

    pub fn set(&mut self, turbine: &str, has_a_plant: bool) {
        self.marks.insert(canonical(turbine), has_a_plant);
    }

    pub(super) fn forget_lockout(&mut self, id: Hash) {
        self.older_lockouts.remove(&id);
        self.inherited_bars.remove(&id);
    }
}

impl Work {
    fn plants(&self) -> Option<&Plants> {
        Some(&self.safeguards.as_ref()?.plants)
    }

    /// None if no plant has been heard under rules 9, and no change of the register has said either.
    pub fn has_a_plant(&self, turbine: &str) -> Option<bool> {
        self.plants()?.marks.get(&canonical(turbine)).copied()
    }

    /// Whether a manual report counts for this lockout only while the plant bears it out.
    pub fn needs_its_plant(&self, lockout: &Lockout) -> bool {
        self.has_a_plant(&lockout.turbine) == Some(true)
            && self.plants().is_some_and(|it| !it.older_lockouts.contains(&lockout.id))
    }

    /// Whether that would be so once the turbine were marked, and nothing yet says whether it has a plant.
    pub fn may_need_its_plant(&self, lockout: &Lockout) -> bool {
        self.has_a_plant(&lockout.turbine).is_none()
            && self.plants().is_some_and(|it| !it.older_lockouts.contains(&lockout.id))
    }

    /// The position of the bar that it began under, unless a later NOT isolated has taken that one's place.
    pub fn inherited_bar(&self, lockout: &Lockout) -> Option<u64> {
        self.plants()?
            .inherited_bars
            .get(&lockout.id)
            .copied()
            .filter(|_| lockout.retraction.is_none())
    }

    /// For a lockout that has just been made.
    pub(super) fn inherit_plants_bar(&mut self, turbine: &str, position: u64) {
        let is_running =
            self.has_a_plant(turbine) == Some(true) && self.lockouts.is_retracted(turbine);
        let new = self.lockouts.on(turbine).filter(|it| is_running && it.retraction.is_none());
        if let Some((new, safeguards)) = new.zip(self.safeguards.as_mut()) {
            safeguards.plants.inherited_bars.insert(new.id, position);
        }
    }

    /// For a manual report or a proving that names `after`. It gives what is left to compare with the
    /// lockout's own last retraction.
    pub(super) fn beyond_inherited_bar(
        &self,
        lockout: Hash,
        after: Option<u64>,
    ) -> Result<Option<u64>, Refusal> {
        let lockout = self.lockouts.lockout(lockout)?;
        match self.inherited_bar(lockout) {
            Some(position) if after == Some(position) => Ok(None),
            Some(_) if self.lockouts.is_retracted(&lockout.turbine) => Err(Refusal::Superseded),
            _ => Ok(after),
        }
    }

    /// The turbines of which a granted request shows whether they have a plant.
    pub(super) fn plants_shown_by(&self, case: &Case) -> Vec<(String, bool)> {
        let heard = match &case.request.decision {
            Decision::Isolation { lockout, source: Some(_), .. } => {
                Vec::from_iter(self.lockouts.lockout(*lockout).map(|it| it.turbine.clone()))
            }
            Decision::Retraction(it) if !case.request.is_by_a_person() => {
                self.readings(it, case).unwrap_or_default()
            }
            Decision::Reinstate(it) if let Safeguard::Plants(turbines) = &**it => turbines.clone(),
            decision => return decision.amendment().map_or(Vec::new(), |it| it.plants.clone()),
        };
        let rows = heard.iter().filter_map(|it| self.register().ok()?.turbine(it).ok());
        rows.map(|row| (row.name.clone(), true)).collect()
    }

    /// People may be aboard, so a turbine that is locked out keeps its plant.
    pub(super) fn check_plants(
        &self,
        plants: &[(String, bool)],
        after: &Register,
    ) -> Result<(), Refusal> {
        plants.iter().try_for_each(|(turbine, has_a_plant)| {
            Flaw::Unknown
                .unless(after.turbine(turbine).is_ok_and(|it| it.name == *turbine), turbine)?;
            let is_retired = !has_a_plant && self.has_a_plant(turbine) == Some(true);
            Flaw::InUse.unless(!is_retired || self.lockouts.on(turbine).is_none(), turbine)
        })
    }
}
