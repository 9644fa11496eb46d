//! Fleets of real processes, under load, while nodes, links and disks fail.
//!
//! The fleets are small enough for two cores. `tidewatch-lab` runs the same faults at full size.

mod disks;
mod hostile_state;
mod load;
mod outages;
mod room;
mod starting;
#[path = "../support/mod.rs"]
mod support;
