//! What a token lets its bearer do.

use serde::{Deserialize, Serialize};

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum, utoipa::ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Reads everything, and writes nothing
    Viewer,
    /// Reads, carries what people sign, and says NOT isolated
    Person,
    /// Reads, writes observed state, and gives a plant's isolation report
    Telemetry,
    /// Reads, writes observed state, proposes decisions, and gives the platform's isolation report
    Operator,
}

impl Role {
    pub fn word(self) -> &'static str {
        match self {
            Role::Viewer => "viewer",
            Role::Person => "person",
            Role::Telemetry => "telemetry",
            Role::Operator => "operator",
        }
    }
}
