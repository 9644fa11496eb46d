//! A count of the work that folding takes.
//!
//! The bytes of a run don't bound its work: a few that each touch a large set have every node
//! copy megabytes, and before any signature can be checked. Work is
//! counted and not timed, so a simulation replays. A unit is very roughly a nanosecond.

use super::Flaw;

#[derive(Debug, Clone, Copy)]
pub struct Effort {
    spent: usize,
    max: usize,
}

impl Effort {
    pub fn up_to(max: usize) -> Effort {
        Effort { spent: 0, max }
    }

    pub fn unbounded() -> Effort {
        Effort::up_to(usize::MAX)
    }

    pub fn spent(&self) -> usize {
        self.spent
    }

    /// Called before the work is done.
    pub(crate) fn spend(&mut self, units: usize) -> Result<(), Flaw> {
        let spent = self.spent.saturating_add(units);
        self.spent = spent.min(self.max);
        if spent > self.max { Err(Flaw::Laborious) } else { Ok(()) }
    }
}
