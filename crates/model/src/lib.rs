//! Exhaustive checks of the steps of `docs/safety.md`.
//!
//! Listing whole DAGs is hopeless: four members have over 10^30 of twelve rounds. So three models
//! keep only what the next round can observe, which makes their states finite however many rounds
//! there are.
//!
//! - [`Slot`]: with forking members, the votes on one slot never yield two verdicts.
//! - [`Heads`]: given that, two nodes with any two views never take different heads.
//! - [`Restart`]: a node that lost its disk never signs a round twice.
//!
//! The fourth keeps whole DAGs, runs the production code on them, and bounds the adversary instead.
//!
//! - [`Epochs`]: pruning, jumping to a checkpoint and changing the roster leave one order.
//!
//! Each takes a flaw to plant, and the tests show that each flaw is found.
//!
//! [`lists`] checks the rule of `crates/order/RULE.md`, which is to replace that one.

mod epochs;
mod heads;
pub mod lists;
mod restart;
mod slot;

pub use epochs::{Epochs, Slip};
pub use heads::{Arbiter, Heads};
pub use restart::Restart;
pub use slot::{Flaw, Slot};

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

/// An event's vote on a slot, or the verdict on it. A conflict needs only two sides, so two
/// variants of the slot's event stand for any number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Vote {
    Nothing,
    First,
    Second,
}

impl Vote {
    const ALL: [Vote; 3] = [Vote::Nothing, Vote::First, Vote::Second];
}

#[derive(Debug)]
pub struct Report {
    pub states: usize,
    /// The promises that some run breaks, each with the steps of such a run.
    pub broken: Vec<(&'static str, String)>,
    /// What no run reaches though one should, in which case the model proves less than it seems to.
    pub unreached: Vec<&'static str>,
}

impl Report {
    pub fn holds(&self) -> bool {
        self.broken.is_empty() && self.unreached.is_empty()
    }
}

/// Breadth first, so that a failing run is a shortest one.
pub fn check<M>(model: M) -> Report
where
    M: Model + Send + Sync + 'static,
    M::State: Hash + Clone + PartialEq + Send + Sync,
    M::Action: Debug + Clone + PartialEq,
{
    report(model.checker().spawn_bfs().join())
}

/// Depth first, for states too large to queue. It stops at the first promise that is broken.
pub fn check_in_depth(model: Epochs, threads: usize) -> Report {
    let checker = model.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
    report(checker.spawn_dfs().join())
}

fn report<M>(checker: impl Checker<M>) -> Report
where
    M: Model,
    M::State: Hash + Clone + PartialEq,
    M::Action: Debug + Clone + PartialEq,
{
    let mut report =
        Report { states: checker.unique_state_count(), broken: Vec::new(), unreached: Vec::new() };
    for property in checker.model().properties() {
        match (property.expectation, checker.discovery(property.name)) {
            (Expectation::Always, Some(run)) => {
                report.broken.push((property.name, format!("{:?}", run.into_actions())));
            }
            (Expectation::Sometimes, None) => report.unreached.push(property.name),
            _ => {}
        }
    }
    report
}
