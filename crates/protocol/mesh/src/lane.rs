//! What kinds of traffic there are, and in what order they give way.

use serde::{Deserialize, Serialize};

/// In falling priority.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Class {
    Decisions,
    DecisionCatchUp,
    Observed,
    ObservedCatchUp,
    History,
}

impl Class {
    pub const ALL: [Class; 5] = [
        Class::Decisions,
        Class::DecisionCatchUp,
        Class::Observed,
        Class::ObservedCatchUp,
        Class::History,
    ];

    /// Those that wait for room on the sender's uplink and for the receiver's credit.
    pub(crate) const PACED: [Class; 4] =
        [Class::DecisionCatchUp, Class::Observed, Class::ObservedCatchUp, Class::History];

    /// Each class gets four times the share of the next. Under strict priority, a neighbour that
    /// kept one class busy would stop all those below it.
    pub(crate) fn weight(self) -> f64 {
        4f64.powi(Class::History as i32 - self as i32)
    }

    pub fn name(self) -> &'static str {
        match self {
            Class::Decisions => "decisions",
            Class::DecisionCatchUp => "decision_catch_up",
            Class::Observed => "observed",
            Class::ObservedCatchUp => "observed_catch_up",
            Class::History => "history",
        }
    }
}

/// One value for each class, in the order of [`Class::ALL`].
pub type ByClass<T> = [T; Class::ALL.len()];

/// How a message travels. All but `Express` are reliable and ordered for as long as the link lasts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Leaves at once. It may be lost, and never waits for an earlier message that was.
    Express,
    /// Leaves at once, so it is for small messages.
    Control,
    /// For decisions' catch-up.
    Bulk,
    Observed,
    ObservedCatchUp,
    History,
}

impl Lane {
    pub fn class(self) -> Class {
        match self {
            Lane::Express | Lane::Control => Class::Decisions,
            Lane::Bulk => Class::DecisionCatchUp,
            Lane::Observed => Class::Observed,
            Lane::ObservedCatchUp => Class::ObservedCatchUp,
            Lane::History => Class::History,
        }
    }
}

/// The reliable lane of a class.
impl From<Class> for Lane {
    fn from(class: Class) -> Lane {
        match class {
            Class::Decisions => Lane::Control,
            Class::DecisionCatchUp => Lane::Bulk,
            Class::Observed => Lane::Observed,
            Class::ObservedCatchUp => Lane::ObservedCatchUp,
            Class::History => Lane::History,
        }
    }
}
