//! Whole fleets of production nodes in virtual time.
//!
//! A [`Fleet`] runs each [`Node`](tidewatch_node::Node) on a simulated host, with a disk, a clock
//! and a satellite link that can all be made to fail. An audit holds every step against the
//! promises. All chance comes from one seed, so a run replays exactly, on any number of threads.
//!
//! A [`Trial`] draws a fleet and its faults from a seed, heals them, and then demands progress.
//! An [`Unhealed`] fleet must make progress over whatever links it is left with.
//! The [`adversary`] searches for the lies and the timing that would break a promise.
//! The stories of [`boarding`] hold every "safe" to what plants and people truly said.

pub mod adversary;
mod audit;
pub mod boarding;
mod connection;
mod crews;
mod disk;
mod endpoint;
mod fade;
pub mod figures;
mod fleet;
mod floor;
mod host;
mod isolations;
mod network;
mod own_events;
mod paths;
mod people;
mod plants;
mod processor;
mod readers;
mod rules;
mod sessions;
mod stewards;
mod tally;
mod timekeeping;
mod trial;
mod troubles;

pub use audit::{Acknowledged, Audit, Violation};
pub use connection::PAYLOAD_BYTES_MAX;
pub use crews::Crews;
pub use disk::{Backup, events_logged};
pub use fade::Fade;
pub use fleet::{Fleet, Layout, Worksite};
pub use floor::Floor;
pub use host::Host;
pub use isolations::Isolations;
pub use network::Profile;
pub use paths::{Nat, Paths};
pub use plants::{Plants, Probe};
pub use processor::{Processor, Spent};
pub use readers::Readers;
pub use sessions::Sessions;
pub use stewards::Stewards;
pub use tidewatch_mesh::PACKET_OVERHEAD_BYTES;
pub use tidewatch_weather::{Traffic, Weather};
pub use tidewatch_workload::Mix;
pub use trial::{Blow, Trial, Unhealed};
pub use troubles::{Trouble, Troubles};

/// Reconnected, a node reaches the final order within this long.
pub const PROMISED: std::time::Duration = std::time::Duration::from_secs(120);
