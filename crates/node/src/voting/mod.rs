//! Whether this node may sign. Under any design of the rounds, this is what keeps it from signing twice.
//!
//! After every start it signs nothing until it has `clearance`, which a stalled fleet gives by
//! `roll_call`.

pub mod clearance;
pub mod roll_call;
pub mod word_shares;
