//! A node's traffic in the month.

use serde::{Deserialize, Serialize};
use tidewatch_observed::{self as observed};
use utoipa::ToSchema;

/// With peers, both ways and with headers, in this calendar month by UTC.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
pub struct Traffic {
    pub used_bytes: u64,
    /// By the month's end, at the rate of the last hours.
    pub forecast_bytes: u64,
    pub budget_bytes: Option<u64>,
}

/// So many members are taken only once in each period, but for their urgent keys.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Periodic {
    pub members: usize,
    pub period_s: u64,
    pub why: Restraint,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Restraint {
    Interests,
    Link,
    Budget,
}

impl Periodic {
    pub fn of(progress: &observed::Progress) -> Option<Periodic> {
        let why = match progress.restraint? {
            observed::Restraint::Interests => Restraint::Interests,
            observed::Restraint::Link => Restraint::Link,
            observed::Restraint::Budget => Restraint::Budget,
        };
        Some(Periodic {
            members: progress.authors_periodic,
            period_s: progress.period.as_secs(),
            why,
        })
    }
}
