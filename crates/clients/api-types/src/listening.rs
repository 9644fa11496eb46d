//! A bridge's report of the turbines whose plant it hears.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Hash;
use utoipa::ToSchema;

/// How often a bridge reports.
pub const LISTENING_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Listening {
    /// Tells this bridge from the node's others, in at most 64 bytes.
    pub bridge: String,
    /// From the last answer that the bridge had before it made this report. A report with no turbines
    /// gets the first. Without one of this start, `isolated` and `sessions` count for nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ticket: Option<String>,
    /// In an answer with a ticket. It changes when the node restarts, as in `/v1/status`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub start: Option<u32>,
    #[serde(default)]
    pub turbines: Vec<Listened>,
    /// Those whose sources are heard now, with nothing missed or unwritten. Values that were written
    /// under any other are stale.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub sessions: BTreeSet<u32>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Listened {
    /// Or `*`, for any that the register may yet give the platform.
    pub turbine: String,
    /// Drawn afresh whenever an isolation report of the plant may have been missed, and after each
    /// `false`. Null while the bridge would miss a `false`. No report counts then, not even by
    /// hand.
    pub connection: Option<u32>,
    /// The lockout for which the plant has said "isolated" through this connection.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub isolated: Option<Hash>,
    /// How long ago the plant was last known to be there. Past 30 it counts as silent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quiet_s: Option<u32>,
    /// How long ago the plant last said "not isolated", while that is its last report. Under 30, no
    /// proving makes the turbine safe. It does not take the place of posting the `false`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub not_isolated_s: Option<u32>,
    /// What every node is to show beside a proving of this turbine.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warning: Option<crate::ProvingWarning>,
}
