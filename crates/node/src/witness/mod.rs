//! From two branches of a fork, wherever they are, to the forker's expulsion.
//!
//! Most forks come to light in the DAG, when an event cites a branch that its reader lacks.
//! `absentees` finds those that a long cut hides, `strays` those that are out of its reach, and
//! `dissents` those of attestations. `accusations` sees each proof into the order.

mod absentees;
mod accusations;
mod dissents;
mod judged;
mod strays;

pub(crate) use absentees::{Absentees, LastRounds};
pub(crate) use accusations::{Accusations, PATIENCE, wait_for_turn};
pub(crate) use dissents::Dissents;
pub(crate) use judged::Judged;
pub(crate) use strays::{Half, Strays};
