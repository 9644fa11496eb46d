//! Runs a fleet of unmodified `tidewatch` processes through a scenario, and says what held.
//!
//! A run has three parts that share nothing but data. A [`scenario`] becomes a plan. [`run`]
//! plays the plan against real processes behind the links in [`net`], and writes down all that
//! its clients sent and got back in a [`record`]. Then [`check`] holds the record against each
//! promise, and [`report`] turns it into figures.
//!
//! Those parts import none of the crates that ship. They know only the public interface, so they
//! cannot share a mistake with the code that they check. Only [`past`], which ages the nodes'
//! folders before a run, and [`next_release`] are built on the real code.

pub mod check;
pub mod farms;
pub mod fault;
pub mod fleet;
pub mod gateway;
mod lag;
mod meter;
pub mod net;
pub mod next_release;
pub mod past;
pub mod record;
pub mod report;
pub mod run;
pub mod scenario;
mod system;
mod timeline;
pub mod traffic;

/// As a moment, counted from the start of the load.
pub type Seconds = f64;
