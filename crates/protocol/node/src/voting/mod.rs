//! Whether this node may sign. This is what keeps it from signing twice.
//!
//! After every start it signs nothing until it has a [`Clearance`](tidewatch_order::Clearance).
//! A nonce gives that, and a stalled fleet gives it by `roll_call`.

pub mod roll_call;
pub mod roll_call_shares;
pub mod twin;
