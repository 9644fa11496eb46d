//! Lockouts, with their dispatches and personal locks.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Hash;
use tidewatch_ledger::{self as ledger};
use utoipa::ToSchema;

use crate::{Contact, Group, IsolationState, Obstacle, Stop, Time};

/// Never paged: a turbine missing from half a list would look free.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Lockouts {
    /// Unless it is true, a turbine that is not listed may be locked out all the same.
    pub current: bool,
    pub as_of: Time,
    pub position: u64,
    pub lockouts: Vec<Lockout>,
    /// The turbines that have a crew and no obstacle, and that are known to be isolated.
    /// Empty unless `current`. One whose report is being taken back is left out at once.
    pub safe_to_board: Vec<String>,
    /// By turbine, for each lockout.
    #[serde(default)]
    pub isolation_states: BTreeMap<String, IsolationState>,
    /// The stops of work that stand at this node, final or pending. Left out if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stops: Vec<Stop>,
    /// The groups that have a part locked out. Left out if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub groups: Vec<Group>,
    /// By turbine, for each lockout that a stop or its group keeps from being safe. Left out if there are none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub obstacles: BTreeMap<String, Obstacle>,
    /// The turbines that have no lockout, and that a person has said are NOT isolated. Left out if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub barred: Vec<Barred>,
    /// The turbines for which this node's own word of `true` is pending. Left out if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub being_isolated: Vec<String>,
    /// The names of the register's turbines, if they were asked for and there is a register.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub registered: Option<BTreeSet<String>>,
    /// Only with `registered=true`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub for_bridges: Option<ForBridges>,
}

/// Its next lockout needs a supervisor's report that names the NOT isolated.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Barred {
    pub turbine: String,
    pub reported_by: String,
}

/// The same on every node at one position.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Lockout {
    #[schema(value_type = String)]
    pub id: Hash,
    pub turbine: String,
    /// The person who may release it or, in a trial fleet, the member.
    pub holder: String,
    /// In a trial fleet, the name of that member's token.
    pub holder_token: Option<String>,
    /// Its first hundred bytes. The record has it whole.
    pub reason: Option<String>,
    /// The work order that it was given.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    /// The name of the group that it was locked out with.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<String>,
    pub since: Time,
    pub due: Option<Time>,
    pub dispatch: Option<Dispatch>,
    /// People's own. While one is on, the turbine can't be cleared or released.
    pub locks: Vec<Lock>,
    /// While it has one, it is not safe to board, takes no crew and can't be released. Left out if
    /// there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub holds: Vec<Hold>,
    /// Always true under rules 8. Whatever it says, no turbine is safe without an isolation report
    /// or a proving.
    pub needs_isolation: bool,
    pub isolation: Option<Isolation>,
    /// It may have lapsed. No isolation report of `false` has followed it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proved_dead: Option<ProvedDead>,
    /// The person who has said that it is not isolated, until a supervisor has signed that it is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reported_by: Option<String>,
    /// The position of its last isolation report of `false`, which the next `true` must name as
    /// `after`. A refounding that counts as one adds 10^12 to it, and to all later ones.
    pub retraction: Option<u64>,
    /// `retraction` is the lockout's own position, for a NOT isolated that its plant gave before it. A manual
    /// report or a proving must name that position, and the plant need not.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub inherits_bar: bool,
    /// A manual report then counts only while the plant is heard to bear it out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_a_plant: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Dispatch {
    #[schema(value_type = String)]
    pub id: Hash,
    pub crew: String,
    /// The person who may clear it or, in a trial fleet, the member.
    pub dispatcher: String,
    pub dispatcher_token: Option<String>,
    pub since: Time,
    pub due: Time,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Lock {
    #[schema(value_type = String)]
    pub id: Hash,
    pub person: String,
    pub since: Time,
}

/// What the fleet before a refounding had on the turbine, and this one had no place for.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Hold {
    #[schema(value_type = String)]
    pub id: Hash,
    pub kind: HoldKind,
    pub crew: Option<String>,
    /// The person who may end it or, in a trial fleet, the member.
    pub owner: String,
    pub owner_token: Option<String>,
    pub due: Option<Time>,
}

/// What it was there.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HoldKind {
    Lockout,
    Dispatch,
    Lock,
}

/// A platform's latest isolation report.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Isolation {
    pub isolated: bool,
    pub by: String,
    pub time: Time,
    /// The bridge that heard it from the plant.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<String>,
}

/// A supervisor's isolation report from the worksite, which a controller has countersigned.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct ProvedDead {
    pub by: String,
    pub countersigned_by: String,
    pub since: Time,
    /// It counts for nothing after this.
    pub until: Time,
}

impl From<ledger::ProvedDead> for ProvedDead {
    fn from(ledger::ProvedDead { by, countersigned_by, since, until }: ledger::ProvedDead) -> Self {
        ProvedDead { by, countersigned_by, since: since.into(), until: until.into() }
    }
}

/// One lockout, with what a controller must know before acting for its people.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Situation {
    pub current: bool,
    pub as_of: Time,
    pub lockout: Lockout,
    pub isolation_state: IsolationState,
    /// Never true unless `current`. Each person must still hang their own lock.
    pub safe_to_board: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub obstacle: Option<Obstacle>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<Group>,
    /// Its holder, its dispatcher, the owners of its holds, and everyone with a lock on it or on another part of its group.
    pub people: Vec<Whereabouts>,
    /// The members of its crew who have no lock on.
    pub without_lock: Vec<String>,
    /// It goes up whenever a crew or a lock comes, so it shows a visit that is over.
    pub arrivals: Option<u64>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Whereabouts {
    pub person: String,
    pub full_name: String,
    /// They have a lock on.
    pub aboard: bool,
    /// The other parts of its group on which they have a lock.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_parts: Vec<String>,
    pub crew: Option<String>,
    pub vessel: Option<Contact>,
    /// When they last signed anything that was ordered,
    pub last_signed: Option<Time>,
    /// and at which node.
    pub last_signed_at: Option<Contact>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct ForBridges {
    /// The answer has all that any node had called final so long before it. Null until the node has been live.
    pub proof_age_ms: Option<u64>,
    /// The later of the node's clock and the fleet's agreed time.
    pub time: Time,
    /// The turbines with a retraction that nothing has answered, whether or not they are locked out.
    pub retracted: BTreeSet<String>,
    /// The turbines that the order knows to have a plant. Left out before rules 9.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub plants: Option<BTreeSet<String>>,
}
