//! Where each person is, and the roll call.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Hash;
use utoipa::{IntoParams, ToSchema};

use crate::Time;

/// What the fleet has been told of people's places. It never says that a turbine is free or safe.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Muster {
    /// Unless it is true, this node is cut off or catching up, and anyone may have moved since.
    pub current: bool,
    /// This node's time, from which ages count.
    pub time: Time,
    /// The members that this node does not hear, or has not heard in full. Their sightings may be missing.
    pub unheard: Vec<String>,
    /// Those under way, newest first. Nodes in a cut can start several, and each keeps its own count.
    pub roll_calls: Vec<RollCall>,
    /// The people in the register, and the owners of any other locks.
    pub total: usize,
    /// Those whom any roll call has yet to account for. Null unless a roll call is under way.
    pub unaccounted: Option<usize>,
    /// Every place that has a person or a lock, whatever the filter.
    pub places: Vec<Headcount>,
    /// Those whom the filter picks, up to its limit. The unaccounted come first, and then those offshore.
    pub people: Vec<Mustered>,
    /// How many more the filter picks.
    pub more: usize,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize, IntoParams, clap::Args)]
#[into_params(parameter_in = Query)]
pub struct MusterFilter {
    /// List only the people with this text in their name, full name, crew or place.
    pub find: Option<String>,
    /// List only the people who are at this turbine or member, or have a lock on it. The place can also
    /// be `ashore` or `unknown`.
    #[arg(long)]
    pub place: Option<String>,
    /// List only the people whom the roll call has not accounted for.
    // Off, since a muster lists everyone. It picks what is shown, and has no gain to measure. See journal/design/muster.md.
    #[arg(long)]
    #[serde(default)]
    #[param(required = false)]
    pub unaccounted: bool,
    /// List no more people than this. The totals still count everyone.
    #[arg(long)]
    pub limit: Option<usize>,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Place {
    pub kind: PlaceKind,
    /// Of the turbine or the member.
    pub name: Option<String>,
}

/// In the order in which a search would go to them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PlaceKind {
    Turbine,
    /// Their lock has come off that turbine, and nobody has said where they went.
    LeftTurbine,
    Vessel,
    Platform,
    Unknown,
    Ashore,
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let name = self.name.as_deref().unwrap_or_default();
        match self.kind {
            PlaceKind::Turbine | PlaceKind::Vessel | PlaceKind::Platform => f.write_str(name),
            PlaceKind::LeftTurbine => write!(f, "left {name}"),
            PlaceKind::Unknown => f.write_str("unknown"),
            PlaceKind::Ashore => f.write_str("ashore"),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Headcount {
    pub place: Place,
    pub people: usize,
    /// Of those people.
    pub unaccounted: usize,
    /// The personal locks on a turbine, wherever their owners were last seen.
    pub locks: usize,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Mustered {
    pub person: String,
    pub full_name: String,
    pub crew: Option<String>,
    /// That of `source`, or unknown.
    pub place: Place,
    /// The latest that is known of them.
    pub source: Option<Evidence>,
    /// What puts them somewhere else: a lock that is still on, or a sighting that may be as late.
    pub disagrees: Vec<Evidence>,
    /// Whether every roll call has accounted for them. Null unless a roll call is under way.
    pub accounted: Option<bool>,
    /// If only some roll calls have accounted for them, the ids of those.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub accounted_only_in: Vec<Hash>,
    pub locks: Vec<MusteredLock>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Evidence {
    pub kind: EvidenceKind,
    pub place: Place,
    pub time: Time,
    /// It may be of any time since `time`, because its node had rebooted in a cut.
    pub may_be_later: bool,
    /// Who signed a sighting,
    pub by: Option<String>,
    /// and at which member.
    pub node: Option<String>,
    /// The key that signed a sighting has since been revoked or replaced, so the sighting accounts for nobody.
    #[serde(default)]
    pub key_ended: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EvidenceKind {
    /// Their crew was sent there. They may not have arrived.
    Dispatch,
    LockOn,
    LockOff,
    Sighting,
}

/// A lock that is on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MusteredLock {
    #[schema(value_type = String)]
    pub id: Hash,
    pub turbine: String,
    /// Its owner's last try at taking it off, if that is pending or has expired.
    pub lock_off: Option<LockOff>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LockOff {
    pub state: LockOffState,
    pub asked: Time,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LockOffState {
    Pending,
    /// It is still pending here, past its expiry. Only a live node can tell whether the fleet granted it in time.
    OutOfTime,
    /// The fleet has refused it as expired. Ask again.
    Expired,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RollCall {
    #[schema(value_type = String)]
    pub id: Hash,
    pub started: Time,
    pub by: String,
    pub node: String,
    pub reason: Option<String>,
    /// It had been ended, by a signature that no longer counts. Sightings from before that end do not count in it.
    #[serde(default)]
    pub reopened: bool,
    /// Those whom this roll call has yet to account for. Only `/v1/muster` counts them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unaccounted: Option<usize>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct RollCalls {
    /// Those under way, newest first.
    pub roll_calls: Vec<RollCall>,
    /// Unless it is true, this node is cut off or catching up, and any roll call may be missing.
    #[serde(default)]
    pub current: bool,
    /// The members that this node does not hear, or has not heard in full. Their roll calls may be missing.
    #[serde(default)]
    pub unheard: Vec<String>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Transfer {
    /// 1 to 100 names from the register.
    pub people: Vec<String>,
    /// Where the signer sees them: a turbine, a member or `ashore`. `unknown` takes back a mistake.
    pub to: String,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct StartOfRollCall {
    /// 512 bytes at most.
    pub reason: Option<String>,
    /// Start afresh, though a roll call is under way.
    pub again: bool,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct EndOfRollCall {
    /// End the roll call, although some people are unaccounted for.
    pub anyway: bool,
    /// End only the roll call with this id, of which 8 digits are enough.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub only: Option<String>,
}
