//! Breaks in the agreed time, across which no age can be told.
//!
//! Agreed time never falls by itself, since that would revive whatever had expired. But a fleet that
//! starts on wrong clocks would then be a year ahead for good. So the stewards may set it, and
//! nothing revives: what was judged is spent, and whatever else could free a turbine is void unless
//! it names the setting's *receipt*, which nobody knew before. No date is trusted for that.
//!
//! A fleet that starts with its clocks unset can't tell how long it was down. Its voters say so, by
//! signing [`Timestamp::UNKNOWN`]. That sets the time to where it stood, and so voids the same things.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, Timestamp};

use super::Ledger;
use crate::Decision;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Settings {
    pub count: u32,
    /// Of the last.
    pub receipt: Option<Hash>,
    /// Every approved motion that has lapsed and been forgotten had lapsed by this time.
    pub motions_lapsed: Timestamp,
}

impl Settings {
    /// What this must name, to show that it was asked for since.
    pub fn receipt_for(&self, decision: &Decision) -> Option<Hash> {
        let frees = match decision {
            Decision::Motion(it) => it.motion.act.grant().is_some(),
            _ => decision.goes_stale() && !decision.protects(),
        };
        self.receipt.filter(|_| frees)
    }
}

/// A fall of the agreed time.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Fall {
    pub to: Timestamp,
    by: Duration,
}

impl Fall {
    /// Moves a date that was given while the time was wrong, and another that was counted from it.
    pub fn redate(&self, since: &mut Timestamp, counted: Option<&mut Timestamp>) {
        if *since > self.to {
            counted.into_iter().chain([since]).for_each(|it| *it = it.before(self.by));
        }
    }
}

impl Ledger {
    /// How often the stewards have set the time, or a winner's was unknown.
    pub fn times_set(&self) -> u32 {
        self.work.settings.count
    }

    /// What a request for this must name, if the time has been set.
    pub(super) fn setting_for(&self, decision: &Decision) -> Option<Hash> {
        self.work.settings.receipt_for(decision)
    }

    /// A later time is left to the next head to bring.
    pub(super) fn set_time(&mut self, to: Timestamp) {
        let to = to.min(self.agreed_time);
        let fall = Fall { to, by: self.agreed_time.since(to) };
        self.agreed_time = to;
        self.work.settings.count += 1;
        let place = (self.order_hash(), self.times_set());
        self.work.settings.receipt = Some(Hash::of("time set", &place));
        self.work.redate(fall);
        self.membership.redate(fall);
    }
}
