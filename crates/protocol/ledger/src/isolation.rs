//! Whose report it is that a turbine is isolated.
//!
//! Its platform gives one. But isolating a turbine often switches off its platform's node, so people
//! may give one too: a supervisor who has proved it dead, and a controller. Nobody watches over
//! theirs as a plant does over its own, so it lasts only for as long as they say.
//!
//! Isolation reports may be ordered the wrong way round, and no clock can say which came last. So a
//! retraction always stands and ends both kinds, and either counts only if it names the last
//! retraction by its position. Nobody knows that before the retraction is final, so whoever names
//! it spoke after it.
//!
//! A plant may answer every retraction by itself, from the very sensor that a person has found to
//! be wrong. So a person's retraction is answered only by an isolation report that a supervisor has
//! signed or, where there is no register, by one that is given by hand.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{MemberId, Timestamp};

use crate::Lockout;

/// An offshore shift. The next one proves it dead for itself.
pub const PROVED_DEAD_MAX: Duration = Duration::from_secs(12 * 3600);

/// A platform's latest isolation report, or anyone's retraction.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Isolation {
    pub isolated: bool,
    pub by: MemberId,
    /// When that was agreed.
    pub said: Timestamp,
    /// The bridge that heard it from the plant. It is kept for readers, and no rule looks at it.
    pub source: Option<String>,
}

/// Two people's isolation report.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProvedDead {
    pub by: String,
    pub countersigned_by: String,
    pub since: Timestamp,
    pub until: Timestamp,
}

/// What it rests on that a turbine may be boarded.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Basis {
    /// Only in entries of rules 6 and 7, which let some turbines be boarded with no isolation
    /// report. It is no permit.
    Unasked,
    /// The order does not show whether that platform is still heard.
    Platform,
    ProvedDead(ProvedDead),
}

impl Basis {
    pub fn until(&self) -> Option<Timestamp> {
        match self {
            Basis::ProvedDead(it) => Some(it.until),
            Basis::Unasked | Basis::Platform => None,
        }
    }
}

impl Lockout {
    /// A retraction stands under it, or a person's from before it, and no proving has followed.
    pub fn is_barred(&self) -> bool {
        let is_inherited = self.reported_by.is_some() && self.proved_dead.is_none();
        self.isolation.as_ref().map_or(is_inherited, |report| !report.isolated)
    }

    /// People's isolation report comes first, since it holds while the platform is silent. So every
    /// permit names a proving for as long as that lasts, and none outlasts it. Only a later report
    /// gives another.
    pub fn basis(&self, now: Timestamp) -> Option<Basis> {
        match (&self.proved_dead, &self.isolation) {
            (Some(it), _) if now <= it.until => Some(Basis::ProvedDead(it.clone())),
            (_, Some(report)) if report.isolated && !self.rests_on_a_proving() => {
                Some(Basis::Platform)
            }
            _ => None,
        }
    }

    /// It has been proved dead, and has had no isolation report since that lapsed.
    pub(crate) fn rests_on_a_proving(&self) -> bool {
        let said = self.isolation.as_ref().map(|report| report.said);
        self.proved_dead.as_ref().is_some_and(|it| said <= Some(it.until))
    }

    /// As [`Lockout::basis`], if a crew is sent and nothing holds the turbine. It knows nothing of stops
    /// or groups: [`Ledger::basis_to_board`](crate::Ledger::basis_to_board) does.
    pub fn boarding(&self, now: Timestamp) -> Option<Basis> {
        self.basis(now).filter(|_| self.has_a_crew_and_no_hold())
    }

    pub(crate) fn has_a_crew_and_no_hold(&self) -> bool {
        self.dispatch.is_some() && self.holds.is_empty()
    }
}
