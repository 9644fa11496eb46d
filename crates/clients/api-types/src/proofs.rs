//! Proofs of equivocation, and why a node may have no proof of finality.

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tidewatch_ledger::Proof;
use tidewatch_node::archive::{Missing, Unproven};
use utoipa::ToSchema;

use crate::Problem;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Equivocations {
    pub equivocations: Vec<Conviction>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Conviction {
    pub member: String,
    /// Whether the fleet has ordered this proof, which takes the member's vote.
    pub expelled: bool,
    /// Saved as a file, it is what `tidewatch proof verify` takes.
    #[schema(value_type = Object)]
    pub proof: Proof,
}

impl From<Missing> for Problem {
    fn from(missing: Missing) -> Problem {
        Problem::unavailable("history_missing", missing)
    }
}

impl From<Unproven> for Problem {
    fn from(unproven: Unproven) -> Problem {
        match unproven {
            Unproven::NotOrdered => Problem::not_found(unproven),
            Unproven::Refused(_) => Problem::new(StatusCode::CONFLICT, "not_final", unproven),
            Unproven::Uncertified => Problem::unavailable("not_certified", unproven),
            Unproven::Missing(missing) => missing.into(),
        }
    }
}
