//! Observed state: registers, counters and sets that every member writes on its own, online or
//! not, and that merge to the same thing on every node.
//!
//! - [`state`] is what an author signs, and how any node checks and keeps it.
//! - [`View`] reads all authors together.
//! - [`Replica`] is one node's part: it takes writes, keeps a log, and trades with its neighbours.
//! - [`Port`] is all of it that the voting thread holds.
//! - [`record`] is that log's form, [`history`] reads past updates out of it, and [`trend`] sums
//!   those up.
//!
//! Nothing here does I/O or reads a clock. Whatever reads the log is handed in.

mod changes;
mod format8;
pub mod history;
pub mod idempotency;
mod port;
pub mod record;
mod replica;
pub mod sessions;
mod shares;
pub mod standing;
pub mod state;
pub mod trend;
mod update;
mod view;

pub use changes::{Cursor, Lagged};
pub use idempotency::{BadTicket, IdempotencyKey, Ticket};
pub use port::{Briefing, Envelope, FleetTime, Notice, Port, Report, Routes, Vouched, turn};
pub use replica::compact_deltas::{CompactDeltas, Signatures};
pub use replica::completeness::{Asked, Completeness, Coverage, Need};
pub use replica::copies::{Label, Parcel, Part};
pub use replica::enquiry::{Enquiry, Question};
pub use replica::errands::{Done, Errand};
pub use replica::groundwork::Groundwork;
pub use replica::heads::PROOF_WAIT;
pub use replica::interests::{Interests, Restraint};
pub use replica::message::{Message, Pace, Reply, Request, Span};
pub use replica::recall::Missed;
pub use replica::showing::{Showing, Unkept};
pub use replica::{
    Chore, Client, Config, Output, Progress, Receipt, Recovered, Replica, STARTS_LISTED_MAX, Taken,
};
pub use shares::{DECLARER, Shares};
pub use state::entry::Kind;
pub use state::source::{Quality, Source};
pub use state::urgent_snapshot::is_urgent;
pub use state::value::Value;
pub use update::{Action, BATCH_UPDATES_MAX, Update, WriteError, compose};
pub use view::{Content, Delay, Reading, STALE_AFTER, View};
