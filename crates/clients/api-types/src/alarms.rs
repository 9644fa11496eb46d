//! Alarms, as the API lists them.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Hash;
use utoipa::ToSchema;

use crate::Time;

/// Whether this node hears a member. Unlike the ledger, this differs from node to node.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Contact {
    pub name: String,
    pub dark: bool,
    /// Null if not since this node started.
    pub last_heard: Option<Time>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Alarms {
    /// Unless it is true, some may be missing, and a vessel may seem dark because this node is.
    /// For some seconds after a start, a pause or a cut, even a live node may not know who is silent.
    pub current: bool,
    pub as_of: Time,
    /// As this node sees them at this moment. In a cut, one may go without having ended.
    pub alarms: Vec<Alarm>,
    /// What people are told of: each that stands or needs an acknowledgement, and up to 1,000 that have lately ended.
    #[serde(default)]
    pub raised: Vec<RaisedAlarm>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AlarmKind {
    /// People are recorded aboard, and their platform has taken back, or never gave, its word.
    NotIsolated,
    /// People are recorded aboard, and for ten seconds its isolation has been `unknown`.
    IsolationUnknown,
    /// Someone has a lock on a turbine that they were not sent to, or on two.
    StrayLock,
    VesselDark,
    Overdue,
    /// The fleet before a refounding had a lockout or people on it, which nobody has accounted for.
    Held,
    /// Someone said NOT isolated, and the order refused it: it named no turbine, or its node was out of
    /// the fleet. It stands until that is said again and counts, or for twelve hours.
    Unheeded,
    /// One member has barred over 16 turbines of other platforms with no enrolled person's signature. It
    /// may be captured.
    MassBar,
    /// Work is stopped, and a crew or a lock is still recorded on a turbine that the stop covers.
    WorkStopped,
    /// A supervisor stopped work, and the order refused that. It stands until a stop of the same area is final, or for
    /// twelve hours.
    StopRefused,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Alarm {
    pub kind: AlarmKind,
    /// For `unheeded` it may be just what was given: an id, or a name that no register has. For `mass_bar` it is
    /// the first of the turbines. For `work_stopped` and `stop_refused` it is `the fleet`, or `group` and a name.
    pub turbine: String,
    /// Only `unheeded`, `mass_bar`, `work_stopped` and `stop_refused` may have none.
    #[schema(value_type = Option<String>)]
    pub lockout: Option<Hash>,
    pub crew: Option<String>,
    /// Those with a lock on.
    pub people: Vec<String>,
    pub vessel: Option<String>,
    /// For `work_stopped`: the stop.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub stop: Option<Hash>,
    /// For `unheeded`, `mass_bar` and `stop_refused`: the member at which it was said.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub member: Option<String>,
    pub since: Option<Time>,
    /// For people.
    pub detail: String,
}

/// One occurrence of an alarm, as a person is told of it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RaisedAlarm {
    /// It is the same at every node, and again if the same cause comes back. `raised_at` tells occurrences apart.
    pub id: String,
    pub kind: AlarmKind,
    pub turbine: String,
    pub crews: Vec<String>,
    /// Those who have had a lock on since it was raised.
    pub people: Vec<String>,
    /// Those of the crews and the people.
    pub vessels: Vec<String>,
    /// One line for a pager, with all of the above.
    pub summary: String,
    pub detail: String,
    /// When this node raised it, by the fleet's time.
    pub raised_at: Time,
    /// Null until this node has proved that the alarm is over. A cut or a restart never sets it.
    pub ended_at: Option<Time>,
    pub acknowledged: Option<Acknowledged>,
    /// Nobody has acknowledged it, and it stands or is about a NOT isolated or a refused stop.
    pub needs_acknowledgement: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Acknowledged {
    /// The person who signed.
    pub by: String,
    pub at: Time,
    /// The member at which they signed.
    pub node: String,
}

/// The `state` event of the stream of alarms.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AlarmsState {
    /// The node's name.
    pub node: String,
    /// The start of `first_fleet` in `/v1/status`, which no refounding changes. Empty before 0.5.0.
    #[serde(default)]
    pub fleet: String,
    /// Every alarm that stands has been sent.
    pub current: bool,
}

impl RaisedAlarm {
    /// It has ended, and nobody has to hear of it any more.
    pub fn is_closed(&self) -> bool {
        self.ended_at.is_some() && !self.needs_acknowledgement
    }
}
