//! What is sent unasked. An author's `release` and its `ration` say when a stride goes, and the
//! `outbox` holds it for each subscriber. A `deputy` and `detours` lead round a thin or full uplink.

pub mod deputy;
pub mod detours;
pub mod outbox;
mod queue;
pub mod ration;
pub mod release;
