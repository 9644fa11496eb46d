//! A satellite link and its weather. The simulator and the lab both send every packet through this
//! model, so their figures can be compared. It reads no clock and holds no packets.
//!
//! A [`Link`] is what a node has under a clear sky, and [`Weather`] is what happens to it
//! unannounced. A [`Modem`] plays both. A packet's way is the sender's [`Modem::send`], the
//! [`Modem::delay`] of each end, and the receiver's [`Modem::receive`].

mod link;
mod modem;
mod queue;
mod tcp;
mod weather;

pub use link::{Link, Profile};
pub use modem::{Dropped, Modem};
pub use queue::Traffic;
pub use weather::Weather;
