//! Stops of work, and groups of turbines that are isolated together.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Hash;
use utoipa::ToSchema;

use crate::Time;

/// While it stands, no turbine that it covers is safe to board. Only a controller's final `resume` ends it.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Stop {
    /// That of its decision.
    #[schema(value_type = String)]
    pub id: Hash,
    /// Null for the whole fleet.
    pub group: Option<String>,
    /// Those of its group. Empty for the whole fleet.
    pub turbines: Vec<String>,
    /// The person who signed it.
    pub by: String,
    pub reason: Option<String>,
    pub since: Time,
    /// It is not final. It holds at this node all the same, but other nodes may not have heard of it.
    pub pending: bool,
}

/// Turbines that were locked out together. Each part has a lockout of its own.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Group {
    /// That of its decision.
    #[schema(value_type = String)]
    pub id: Hash,
    pub name: String,
    /// As they were at the lockout, whatever the register says now. There are 32 at most.
    pub parts: Vec<Part>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Part {
    pub turbine: String,
    #[schema(value_type = String)]
    pub lockout: Hash,
    /// Once one part is released, no other part is safe to board again under this lockout.
    pub released: bool,
}

/// What keeps a turbine from being safe to board, whatever its own isolation is.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Obstacle {
    /// A stop of work that covers it, or another part of its group.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub stop: Option<Hash>,
    /// Only if it has a crew: another part of its group, which is not known to be isolated or is no longer locked out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub part: Option<String>,
    /// For people.
    pub detail: String,
}

/// "the fleet", or "group north".
pub fn area(group: Option<&str>) -> String {
    group.map_or("the fleet".into(), |name| format!("group {name}"))
}

impl Stop {
    /// One sentence, for a terminal, a pager or a refusal.
    pub fn in_words(&self) -> String {
        let why = self.reason.as_ref().map(|it| format!(": {}", it.trim_end_matches('.')));
        let (area, by) = (area(self.group.as_deref()), &self.by);
        format!("WORK IS STOPPED in {area} by {by}{}.", why.unwrap_or_default())
    }
}
