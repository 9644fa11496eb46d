//! Whose presence matters, by the ledger.

use std::collections::{BTreeMap, BTreeSet};

use tidewatch_fleet::{Hash, MemberId, MemberSet};
use tidewatch_ledger::{Ledger, Lockout};

#[derive(Default)]
pub(super) struct Duties {
    /// The ledger's position when they were worked out.
    position: Option<u64>,
    /// By lockout, for each whose turbine has a platform.
    pub lockouts: BTreeMap<Hash, Duty>,
    /// Those with people on a turbine.
    pub vessels: MemberSet,
}

/// A platform stands by its own isolation report, and may contradict a proving.
pub(super) struct Duty {
    pub platform: MemberId,
    pub turbine: String,
    pub isolation_report: Option<Giver>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Giver {
    Plant,
    Person,
}

impl Duties {
    pub fn follow(&mut self, ledger: &Ledger) {
        if self.position.replace(ledger.position()) != Some(ledger.position()) {
            let duty = |it: &Lockout| Some((it.id, Duty::of(ledger, it)?));
            self.lockouts = ledger.lockouts().filter_map(duty).collect();
            self.vessels = ledger.lockouts().flat_map(|it| vessels_of(ledger, it)).collect();
        }
    }

    pub fn of(&self, platform: MemberId) -> impl Iterator<Item = (Hash, &Duty)> {
        self.lockouts.iter().filter(move |it| it.1.platform == platform).map(|(&id, it)| (id, it))
    }
}

impl Duty {
    /// None if the register gives the turbine no platform. No other member's isolation report
    /// counts.
    pub fn of(ledger: &Ledger, lockout: &Lockout) -> Option<Duty> {
        let platform = platform_of(ledger, &lockout.turbine)?;
        let isolation_report =
            lockout.isolation.as_ref().filter(|it| it.isolated && it.by == platform);
        let isolation_report = isolation_report
            .map(|it| if it.source.is_some() { Giver::Plant } else { Giver::Person });
        Some(Duty { platform, turbine: lockout.turbine.clone(), isolation_report })
    }
}

/// The member that the register gives a turbine.
pub fn platform_of(ledger: &Ledger, turbine: &str) -> Option<MemberId> {
    ledger.roster().by_name(ledger.register()?.turbine(turbine).ok()?.platform.as_ref()?)
}

/// The turbines that the register gives a member.
pub(crate) fn rows_of(ledger: &Ledger, platform: MemberId) -> impl Iterator<Item = &str> {
    let name = ledger.roster().get(platform).map(|it| &it.name);
    let rows = ledger.register().into_iter().flat_map(|it| it.turbines());
    rows.filter(move |it| name.is_some() && it.platform.as_ref() == name).map(|it| it.name.as_str())
}

/// Of its crew, and of anyone with a lock on or a hold.
pub fn vessels_of(ledger: &Ledger, lockout: &Lockout) -> BTreeSet<MemberId> {
    ledger.worksite(lockout).vessels()
}
