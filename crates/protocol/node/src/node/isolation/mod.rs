//! How a node takes reports that a turbine is isolated, or is NOT isolated.
//!
//! `retracting` takes a NOT isolated, and `coverage` keeps the evidence behind an "isolated" report.
//! What the node tells other members, and what it believes of them, is in [`crate::presence`].
//! `docs/design/isolation.md` has the argument.

pub(super) mod coverage;
pub(super) mod early_locks;
pub(super) mod old_refusals;
pub(super) mod retracting;
