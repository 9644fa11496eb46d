//! An adversary that searches for a breach of the promises, with no script.
//!
//! A [`Plan`] is a short list of moves by a *coalition*, which holds under a third of the keys and
//! every retired one, pools all that it hears, and controls the network. It runs second copies of
//! real nodes (Bano et al., "Twins"), and tampers with what its nodes send by small rules that
//! last (Winter et al., "ByzzFuzz"). The rules name messages and their fields as serde does, so a
//! new kind of message is attacked as soon as it exists.
//!
//! A [`Search`] notes the rare situations that a plan brings honest nodes into. It plays that plan
//! again up to such a moment, and there tells a new lie or walks out. [`shrink`] cuts a breach down
//! to the moves that matter.

mod attack;
mod coalition;
mod coverage;
mod doctoring;
mod draw;
mod forging;
mod framing;
mod past;
mod plan;
mod search;
mod short_cuts;
mod signing;
mod tree;
mod view;

pub use attack::{Outcome, play};
pub use plan::{Deed, Disks, Forgery, Halves, Kind, Move, Plan, Rule, Taste, Trick};
pub use search::{Breach, Search, shrink};
pub use tree::Change;
