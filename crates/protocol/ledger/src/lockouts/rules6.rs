//! What rules 6 had in place of `bars`.
//!
//! Their proposals are judged again at each start and in a refounding, and must give the very same
//! ledger. So nothing here may change, faults included.

use super::bars::Bar;
use super::{Lockout, Lockouts};
use crate::{Isolation, canonical};

impl Lockouts {
    fn reported_by(&self, turbine: &str) -> Option<String> {
        self.reported.get(&canonical(turbine)).cloned()
    }

    pub(super) fn hear_by_rules_6(
        &mut self,
        turbine: &str,
        report: &Isolation,
        person: &Option<String>,
        position: u64,
    ) {
        match person {
            Some(person) => _ = self.reported.insert(canonical(turbine), person.clone()),
            None if report.isolated => _ = self.reported.remove(&canonical(turbine)),
            None => {}
        }
        self.show(turbine, report, self.reported_by(turbine), position);
        self.remember(turbine, !report.isolated);
    }

    pub(super) fn lift_by_rules_6(&mut self, turbine: &str) {
        self.remember(turbine, false);
        self.reported.remove(&canonical(turbine));
    }

    pub(super) fn inherit_by_rules_6(&mut self, new: &mut Lockout) {
        if let Some(Bar { person }) = self.bar_on_id(new.id) {
            self.reported.extend(person.map(|it| (canonical(&new.turbine), it)));
            new.needs_isolation = true;
            self.remember(&new.turbine, true);
        }
        new.reported_by = self.reported_by(&new.turbine);
    }
}
