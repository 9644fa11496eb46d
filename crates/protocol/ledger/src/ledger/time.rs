//! Breaks in the agreed time, across which no age can be told.
//!
//! Agreed time never falls by itself, since that would revive whatever had expired. But a fleet that
//! starts on wrong clocks would then be a year ahead for good. So the stewards may set it, and
//! nothing revives: what was judged is spent, and whatever else could free a turbine is void unless
//! it names the setting's *receipt*, which nobody knew before. No date is trusted for that.
//!
//! A fleet that starts with its clocks unset can't tell how long it was down. Its voters say so, by
//! signing [`Timestamp::UNKNOWN`]. That sets the time to where it stood, and so voids the same things.
//! Anything else that may have expired meanwhile gets no verdict until a winner's time is known.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, Timestamp};

use super::Ledger;
use crate::edition::Edition;
use crate::{CLOCK_ERROR_MAX, Decision, Proposal, Request};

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

/// A deadline that would come so long before its grant was set before the time went wrong.
const WORK_MAX: Duration = Duration::from_secs(30 * 24 * 3600);

/// The clocks' alarm asks for the time to be set only when it is a little further off than this.
const ERROR_TOLD_MIN: Duration = Duration::from_secs(30);

/// What a motion sets the time to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Setting {
    pub to: Timestamp,
    /// The right time when it is passed. `to` is as old as the stewards' draft.
    now: Timestamp,
}

impl Setting {
    pub fn at(to: Timestamp) -> Setting {
        Setting { to, now: to }
    }

    /// Its node's clock tells how long the stewards took, unless that is as wrong as the fleet's time.
    pub fn of(to: Timestamp, request: &Request, agreed: Timestamp, edition: Edition) -> Setting {
        let Decision::Motion(approved) = &request.decision else { return Setting::at(to) };
        let least = if edition >= Edition::Rules9 { ERROR_TOLD_MIN } else { CLOCK_ERROR_MAX };
        let is_another = |it: Timestamp| it.since(agreed).max(agreed.since(it)) >= least;
        let now = Some(request.intended(to))
            .filter(|it| (to..=approved.motion.lapses).contains(it) && is_another(*it));
        Setting { to, now: now.unwrap_or(to) }
    }
}

/// A fall of the agreed time.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Fall {
    pub to: Timestamp,
    /// How far the time was ahead.
    by: Duration,
    pub edition: Edition,
}

impl Fall {
    /// Moves a date that was given while the time was wrong, and a deadline that was counted from it.
    /// Nothing shows when the time went wrong, so in doubt the deadline comes early and not late.
    pub fn redate(&self, since: &mut Timestamp, deadline: Option<&mut Timestamp>) {
        let is_wrong = *since > self.to;
        // An older grant may have been extended on the wrong time.
        let could_move = |it: &Timestamp| it.before(self.by).after(WORK_MAX) >= *since;
        let may_be_wrong = is_wrong
            || self.edition >= Edition::Rules9 && deadline.as_deref().is_some_and(could_move)
            || self.edition >= Edition::Rules7 && self.by <= WORK_MAX;
        let dates = deadline.filter(|_| may_be_wrong).into_iter().chain(is_wrong.then_some(since));
        dates.for_each(|it| self.move_deadline(it));
    }

    pub fn move_deadline(&self, deadline: &mut Timestamp) {
        *deadline = deadline.before(self.by);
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

    /// Whether a winner of unknown time, which has just set the time, leaves this proposal pending.
    /// Older rules judge it as if no time had passed.
    pub(super) fn awaits_a_known_time(&self, proposal: &Proposal) -> bool {
        Edition::of(self.roster()) >= Edition::Rules9
            && proposal.expires_at().is_some_and(|last| self.agreed_time <= last)
            && self.setting_for(proposal.decision()).is_none()
    }

    /// A later time is left to the next head to bring.
    pub(super) fn set_time(&mut self, Setting { to, now }: Setting, edition: Edition) {
        let by = self.agreed_time.since(if edition >= Edition::Rules7 { now } else { to });
        self.work.supplement.iter_mut().for_each(|it| it.redate(self.agreed_time, now));
        let to = to.min(self.agreed_time);
        let fall = Fall { to, by, edition };
        self.agreed_time = to;
        self.work.settings.count += 1;
        let place = (self.order_hash(), self.times_set());
        self.work.settings.receipt = Some(Hash::of("time set", &place));
        self.work.redate(fall);
        self.membership.redate(fall);
    }
}
