//! Where each person is, and whom a roll call has accounted for. [`Known::everyone`] is a function of its input.
//!
//! **A person is accounted for only if they were provably sighted after each open roll call began, after their last
//! lock, hold or dispatch, and after every taking back.** The proof is that the signer named the earlier event by a
//! hash that nobody could have known before that event: see [`Seen`]. No date has a part in the count, so no clock, stall
//! or setting of the time can change it. Where there is no proof, the person is looked for.
//!
//! Declarations travel as observed state and are never ordered, since a muster matters most in a cut or a stall.
//! Nothing here is read by a rule of the ledger or by a permit, and a sighting takes no lock off.

mod count;
mod places;
mod roll_calls;
mod room;
mod saved;
mod seen;
mod trails;

pub use count::{Known, LockOn, Row, Sent, Work};
pub use places::Source;
pub use roll_calls::{OpenRollCall, RollCalls};
pub use room::{ACKNOWLEDGEMENTS_BYTES_MAX, NoRoom, Shelf};
pub use saved::{Note, Saved};
pub use seen::{Mark, Seen, Short};
pub use trails::{Event, Step, Trails};
