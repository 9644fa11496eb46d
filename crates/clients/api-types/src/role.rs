//! What a token lets its bearer do.

use serde::{Deserialize, Serialize};

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum, utoipa::ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Reads everything, and writes nothing
    Viewer,
    /// Reads, submits what people sign, and reports NOT isolated
    Person,
    /// Reads, writes observed state, and passes on a plant's isolation reports
    Telemetry,
    /// Reads, writes observed state, proposes decisions, and reports turbines isolated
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
