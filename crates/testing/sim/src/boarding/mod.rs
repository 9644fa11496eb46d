//! Stories of plants, bridges and people, in which every "safe to board" is held to what was truly said.
//!
//! A [`Story`] is played on production nodes and on the logic of the production bridges. The
//! `truth` keeps what each plant and person said, who could have heard it, and what became of each
//! request. The `judge` sees only that and the answer: no coverage record, heartbeat or ledger.
//! Last, all is mended, and every node must say safe after one isolation report, so that a fleet
//! which never does fails too. A fleet with no register must never say safe.

mod bridge;
mod draw;
mod foreman;
mod judge;
mod nodes;
mod people;
mod plant;
mod play;
mod stops;
mod story;
mod truth;

pub use draw::{WITH_SLIPS_FROM, WITH_STOPS_AND_STRINGS_FROM};
pub use judge::{Breach, Rule};
pub use play::Outcome;
pub use story::{
    Act, Area, Change, Denier, Fate, Giver, Naming, Resumer, Shape, Site, Source, Story,
};
