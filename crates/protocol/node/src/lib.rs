//! One Tidewatch node as a function from inputs to effects.
//!
//! [`Node::step`] is given the time and one [`Input`], and answers with [`Effect`]s. It does no
//! I/O, so the same code runs a platform and a simulated three-day cut.
//!
//! A proposal is signed and flushed (`proposals`), spreads to every node's `pool`, and is put
//! in an event by its author or a carrier, once `voting` has cleared that member to sign. The `rounds`
//! make events and bring them to `agreement`, which reads winners off them and has the ledger
//! judge their payloads, for the `archive`.
//!
//! Off that path, `sync` fetches what was missed, `equivocation` turns a fork into an expulsion, and
//! `time` says when answers may be called current. `node` owns all the parts and runs them.

mod agreement;
pub mod archive;
mod equivocation;
pub mod format8;
mod io;
mod log;
mod neighbours;
mod node;
mod pool;
pub mod presence;
mod proposals;
mod provenance;
mod rounds;
pub mod sync;
mod time;
mod tuning;
mod voting;
pub mod wire;

pub use agreement::payload::{Attestation, Payload};
pub use io::{
    DATAGRAM_BYTES_MAX, EXPENDABLE, Effect, IRREPLACEABLE, Input, MESSAGE_BYTES_MAX, Store, TICK,
    Ticket,
};
pub use log::{Record, Recovered, StartError, first_record};
pub use node::{
    Boot, ClockStep, Config, Contact, Contradiction, Happenings, Isolation, Known, LeftOut, Node,
    RiskyLock, State, Status, early_lock_mark,
};
pub use proposals::ProposeError;
pub use provenance::LastDisks;
pub use rounds::Events;
pub use tidewatch_mesh::{Capacity, Lane};
pub use time::freshness::PROOF_WAIT;
pub use time::steady_clock::Skew;
pub use tuning::Tuning;
