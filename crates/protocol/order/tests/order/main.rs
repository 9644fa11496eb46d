//! The rule of `docs/design/safety.md`, on histories that are drawn. `drawing.rs` says how to read them.

mod bombs;
mod conduct;
mod drawing;
mod elections;
mod forks;
mod returning;
mod validity;
