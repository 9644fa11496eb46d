//! What is sent unasked. An author's `release` and its `ration` say when a stride goes, and the
//! `outbox` holds it for each subscriber. A `deputy` leads round a thin uplink, and a subscriber
//! tells its `feeds` what not to send.

pub mod deputy;
pub mod feeds;
pub mod outbox;
mod queue;
pub mod ration;
pub mod release;
