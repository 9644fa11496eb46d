//! Rounds with shared parents: a few members publish a list of what they hold, and all cite one.
//!
//! In each round every voter signs a [`RoundBlock`], which cites one [`List`] from two rounds
//! below. The round blocks that the list names are its parents. So a round has a handful of bodies,
//! whoever is late. Proposals travel in [`PayloadBlock`], which the next round's round blocks cite,
//! and overdue ones in lists too. Nobody sends a vote: what a round block cites *is* its vote.
//! `docs/design/safety.md` has the argument, and `tidewatch-model` checks this very code.
//!
//! | Part | Job |
//! |---|---|
//! | [`View`] | Takes only valid events, and reads votes, forks and freshness off them |
//! | [`Table`] | The voting rule itself |
//! | [`Order`] | Turns verdicts into [`Winner`]s |
//! | [`Clearance`] | Keeps a member from signing twice, through restarts and lost disks |
//! | [`Conduct`] | What an honest member signs next, and when |
//!
//! # Driving it
//!
//! After each batch of arrivals, and whenever a [`Due::At`] falls due:
//!
//! 1. Offer the events to the view. An [`Unfit`] says what to fetch first. Append all that is taken
//!    to the log, whole. Keep the aggregates too, in a [`Signatures`] for each round:
//!    the view keeps none.
//! 2. Call [`Quorums::note`]. Call [`Order::next`] until it gives no winner, and [`Order::close`]
//!    as soon as a head changes the roster.
//! 3. Ask [`Conduct`] what is due. For each event, pass [`Clearance::sign`], sign it, and **flush
//!    the whole log** with the event and the fences. Only then send it, or offer it to the view.
//!
//! # What the rule counts on
//!
//! The model plants the neglect of each of these but the last, and shows the harm.
//!
//! - **A load is hashed whole**, with every proposal's signature. A shorter form may exist on the
//!   wire, but must be filled in before the event is checked.
//! - **The whole log is flushed** before an event is sent or a clearance saved. After a power cut, those
//!   logs are all that is left of the last quorum and of what an elected head orders.
//! - **A member signs on in an epoch until it holds the closing certificate**, and signs in the next
//!   only then. The verdict that convinced it may rest on a branch that others have no room for.
//! - **Every list carries its author's oldest overdue proposals and nonces**, again and again until
//!   they are ordered. Liars who win every election can skip either chain of rounds, but not both.
//!   What is too large for a list must go first in a candidate block.
//! - **Nonces spread as proposals do**, and candidate blocks carry them too. A node sends its nonce
//!   again until it has its proof, since a jump to a certificate can skip the rounds that held it.
//! - **[`View::disputes`] are followed up**, and so is an [`Unfit::NeedsList`] whose author has
//!   another list here, even if the round block is not needed. [`View::headers`] are rumoured and
//!   archived as aggregates are.
//! - **What one honest member's view has taken reaches the others**, with all that it rests on. Each
//!   is taken under the [`Leave`] of the author of the event that was first offered, and a winner under
//!   that of any who cites it and has room.
//!
//! # What is left to the node
//!
//! - When a proposal block or a candidate block leaves, for which round, and when the proposal
//!   window closes.
//! - Bounding what it holds for events that are not yet fit, and how many lists it takes unasked. Any
//!   voter's list is valid, but only those of the first few [`View::listers`] are usually worth it.
//! - Never offering a list or payload block before all of its load is here, and never vouching for
//!   it in any other way: a round block's citation is a promise to serve the payload block and all
//!   that it would order.
//! - Calling [`Clearance::note_own`] for every event or header of its own that comes from a peer,
//!   having started from [`Fences::before`] the first epoch of this rule.
//! - Calling [`View::widen`] in a stall, and a longer period than [`PACE`] if bytes call for one.

mod clearance;
mod clocks;
mod conduct;
mod events;
mod flaws;
mod forks;
mod freshness;
mod layer;
mod order;
mod ranking;
mod room;
mod signatures;
mod table;
mod totals;
mod view;
mod votes;
mod weights;

pub use clearance::{Clearance, Fences, Lane};
pub use clocks::median;
pub use conduct::{Conduct, Due, LISTERS, PACE, PATIENCE, PATIENCE_MAX, Quorums, TIME_STEP_MAX};
pub use events::{
    BULK_BYTES_MAX, CANDIDATES, Checked, Citation, Claimed, HEAVY_BYTES_MAX, HEAVY_RANKS,
    LIGHT_BYTES_MAX, List, PAYLOAD_BLOCK_REACH, PROPOSAL_BLOCKS_MAX, Parents, PayloadBlock, Role,
    RoundBlock, Signed, Slot,
};
#[cfg(feature = "flaws")]
pub use flaws::{Flaw, with_flaw};
pub use forks::Dispute;
pub use layer::LISTERS_KEPT;
pub use order::{Next, Order, Winner, floor_below};
pub use ranking::ranking;
pub use room::{BRANCHES_MAX, Leave};
pub use signatures::Signatures;
pub use table::Table;
pub use totals::{addable, totals};
pub use view::{LARGE_FLEET_ABOVE, SERVED_ROUNDS, Unfit, View};
pub use votes::{Count, Timing, Vote};
