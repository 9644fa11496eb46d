//! What a node knows of a turbine's isolation.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Time;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Isolated {
    /// The last isolation report is `true` and its source has been heard within a minute, or it is
    /// proved dead.
    Isolated,
    NotIsolated,
    // A bridge may be upgraded before its node, which can still say `not_needed`.
    #[serde(alias = "not_needed")]
    Unknown,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub enum FleetLacks {
    /// It is a trial fleet.
    #[serde(rename = "register")]
    Register,
    /// The stewards have yet to move the fleet to them.
    #[serde(rename = "rules_8")]
    Rules8,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WhyUnknown {
    /// None has been given since the lockout, a removal, a refounding or new rules. See also `fleet_lacks`.
    NoWord,
    /// It was proved dead, for a time that is over.
    Lapsed,
    PlatformSilent,
    BridgeSilent,
    /// A bridge reports and does not hear the plant, or there has been no isolation report since a
    /// gap.
    PlantSilent,
    /// The platform holds a `false` that is not yet final, or its plant has said one within 30 s.
    Retracting,
    /// The platform's disk has no record of the turbine, so it may have lost a `false`.
    DiskLost,
    /// This node is not live, or is about to hear from the platform.
    NotCurrent,
}

/// Why a turbine that is proved dead may be running. The proving stands.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProvingWarning {
    /// Its plant says `false` with a bad quality, as a gateway may for a controller that is switched off.
    BadFalse,
    /// Its bridge did not listen for part of the proving, and its plant has not spoken since.
    FalseMayBeLost,
}

impl ProvingWarning {
    /// For people.
    pub fn text(self) -> &'static str {
        match self {
            ProvingWarning::BadFalse => "ITS PLANT SAYS NOT ISOLATED, with a bad quality.",
            ProvingWarning::FalseMayBeLost => {
                "A NOT ISOLATED FROM ITS PLANT MAY HAVE BEEN LOST since it was proved dead. Prove it dead again."
            }
        }
    }
}

/// What this node knows now. Unlike the lockout's `isolation`, which is the order's last isolation
/// report, it differs from node to node.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct IsolationState {
    pub state: Isolated,
    /// Only for `unknown`.
    pub why: Option<WhyUnknown>,
    pub since: Option<Time>,
    /// The platform, or the person who proved it dead.
    pub rests_on: Option<String>,
    /// Only for `isolated` on a platform's isolation report. If false, a person gave the report and
    /// no plant bears it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub plant_heard: Option<bool>,
    /// Only for `isolated` on a proving. `detail` has it too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warning: Option<ProvingWarning>,
    /// Only for `no_word`, where no isolation report or proving could count until the fleet has
    /// this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fleet_lacks: Option<FleetLacks>,
    /// For people.
    pub detail: String,
}
