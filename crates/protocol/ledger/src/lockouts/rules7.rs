//! Who might board under rules 6 and 7. It is kept only to judge their proposals again, and must not change.

use tidewatch_fleet::Timestamp;

use super::Lockout;
use crate::Basis;
use crate::edition::Edition;

impl Lockout {
    pub(crate) fn boarding_before_rules_8(
        &self,
        edition: Edition,
        now: Timestamp,
    ) -> Option<Basis> {
        let basis = match (&self.proved_dead, &self.isolation) {
            (Some(it), _) if now <= it.until => Some(Basis::ProvedDead(it.clone())),
            _ if edition == Edition::Rules7 && self.rests_on_a_proving() => None,
            (_, Some(report)) => report.isolated.then_some(Basis::Platform),
            (_, None) => (!self.needs_isolation).then_some(Basis::Unasked),
        };
        basis.filter(|_| self.has_a_crew_and_no_hold())
    }
}
