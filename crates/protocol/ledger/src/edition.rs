//! Which rules a proposal is judged by.
//!
//! A proposal is judged again at each start and in a refounding, and must come out the same, down
//! to the ledger's hash. So a verdict changes only for heads that begin under newer rules.

use tidewatch_fleet::{Roster, Rules};

/// The ledger has one layout under them all, but for its annex.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Edition {
    Rules6,
    Rules7,
    Rules8,
    Rules9,
}

impl Edition {
    pub fn of(roster: &Roster) -> Edition {
        Edition::of_rules(roster.rules)
    }

    pub fn of_rules(rules: Rules) -> Edition {
        match rules {
            ..=6 => Edition::Rules6,
            7 => Edition::Rules7,
            8 => Edition::Rules8,
            9.. => Edition::Rules9,
        }
    }
}
