//! What a node knows of the time, and of how recent its view of the order is.
//!
//! `fleet_clock` and `steady_clock` estimate the fleet's time without trusting the wall clock.
//! `freshness` proves that the node's order is recent, with `echoes` while rounds are slow.

mod echoes;
pub mod fleet_clock;
pub mod freshness;
pub mod steady_clock;
