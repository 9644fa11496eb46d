//! This node as a voter: whether it may sign, and what.
//!
//! After every start it signs nothing until it has `clearance`, which a stalled fleet gives by
//! `roll_call`. A member that is just `returning` sits out the rounds that it could spoil. The
//! `voter` then chooses each event's payload. One whose events would be late is `resting`.

pub mod clearance;
pub mod resting;
pub mod returning;
pub mod roll_call;
pub mod voter;
pub mod word_shares;
