//! Whom a node links to, where it takes each author's traffic from, and how much it may send.
//!
//! A node keeps *neighbours*: its partners in the `grid`, and a few more that are drawn at
//! random by weight. For each author it names one of them as the *feed*, so
//! that each author's telemetry flows down a tree and most bytes arrive once. This
//! is the only home of route quality. A bad route, or a lie about one, can delay a message; nothing
//! here can change a vote.
//!
//! The `shaper` measures the node's one link and shares it out, and `fetch` asks for what is missing.

mod allowance;
mod budget;
mod dialer;
pub mod fetch;
mod grid;
mod lane;
mod link;
mod mesh;
mod message;
mod paths;
mod routes;
mod shaper;
mod tuning;

pub use allowance::{Allowance, Pace};
pub use budget::{Budget, OWN_PACKET_OVERHEAD_BYTES};
pub use grid::{Grid, Line};
pub use lane::{ByClass, Class, Lane};
pub use link::ROUND_TRIP_GUESS;
pub use mesh::{Action, Mesh};
pub use message::Message;
pub use paths::{
    ADDRESSES_MAX, Address, AddressList, Notice, Path, SavedAddresses, Uplink, UplinkStatus, Via,
    is_on_one_machine,
};
pub use shaper::{Caps, Direction, Owed, PACKET_OVERHEAD_BYTES, Reading, Release, Shaper, Shapers};
pub use tuning::{Capacity, RELAY_BITS_S, Tuning};
