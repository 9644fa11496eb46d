//! A permit to board.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Hash;
use utoipa::ToSchema;

use crate::{Signing, Time, lockouts};

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Permit {
    pub turbine: String,
    pub crew: String,
    /// Those who had a lock on.
    pub people: Vec<String>,
    /// Always true: every permit rests on its platform's isolation report or on a proving.
    pub isolated: bool,
    /// Only for a platform's isolation report. If false, a person gave the report and no plant bore
    /// it out at `checked`. The code does not prove this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub plant_heard: Option<bool>,
    /// The proving dead, if the permit rests on one. The permit is void once that has lapsed.
    pub proved_dead: Option<lockouts::ProvedDead>,
    /// For people, if the plant casts doubt on that proving at `checked`. The code does not prove this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
    /// When the lockout last changed.
    pub time: Time,
    /// When this node found it safe to board. The code does not prove this.
    pub checked: Time,
    /// After this, check again at a live node before anyone steps across.
    pub board_by: Time,
    pub position: u64,
    /// The decision that left things so.
    #[schema(value_type = String)]
    pub id: Hash,
    /// Show it wherever the permit is shown.
    pub notice: String,
    /// What the QR code holds, and `tidewatch permit verify` takes.
    pub code: String,
    /// The QR code, as an SVG document.
    pub svg: String,
}

/// A crew's locks, to be hung in one request that is answered with their permit.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Boarding {
    /// At most 24. Leave out those that are on already.
    pub locks: Vec<SignedLock>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignedLock {
    /// The id of a `lock_on` draft at this node.
    pub draft: String,
    pub signing: Signing,
}
