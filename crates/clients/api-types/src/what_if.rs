//! What an outage would leave of the quorum.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Time;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct WhatIf {
    pub current: bool,
    pub as_of: Time,
    /// All the weight, dark or not.
    pub total: u64,
    /// What a decision needs of that.
    pub needed: u64,
    /// If those named are dark, and no others.
    pub alone: Margin,
    /// The other members that this node does not hear now.
    pub out_of_reach: Vec<String>,
    /// If those stay dark as well.
    pub with_out_of_reach: Margin,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Margin {
    /// The weight that is not dark.
    pub left: u64,
    pub decides: bool,
    /// How many of those left, be they the heaviest, may lie or fail with decisions still going on.
    pub liars: usize,
}
