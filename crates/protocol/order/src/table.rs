//! The voting rule. A slot of round r has *rows*: the round blocks of rounds r+1, r+3, r+5 and so
//! on.
//!
//! | A round block in | votes | and a quorum of that row voting |
//! |---|---|---|
//! | row 1 | for the variant that it cites, or else for nothing | for nothing: **passed over** |
//! | an even row | for a variant if a quorum of its parents do, or else for nothing | for it: **elected** |
//! | a later odd row | for nothing if a quorum of its parents do, or else as some other parent does | for nothing: **passed over** |
//!
//! The vote that takes a quorum of parents is the row's *hard* vote, and only that one decides. A row
//! that decides leaves no quorum for the other vote, which is the next row's hard one. So the next
//! row is unanimous, and so is every row after it.

use tidewatch_fleet::Weight;

use crate::flaws::{Flaw, one_if, planted};

#[derive(Debug, Clone, Copy)]
pub struct Table {
    quorum: Weight,
}

impl Table {
    pub fn new(quorum: Weight) -> Table {
        Table { quorum: quorum - one_if(Flaw::QuorumOneShort) }
    }

    pub fn quorum(self) -> Weight {
        self.quorum
    }

    /// Whether the hard vote of this row is for a variant.
    pub fn elects(row: u64) -> bool {
        row.is_multiple_of(2)
    }

    /// The vote of a round block in row 2 or above, of whose parents so much weight votes for
    /// `nothing` and for each of the `variants`. It `is_untimely` if their time is not what a
    /// recount asks for.
    pub fn vote<V: Copy>(
        self,
        row: u64,
        (nothing, variants): (Weight, &[(V, Weight)]),
        is_untimely: bool,
    ) -> Option<V> {
        let named = || nothing + variants.iter().map(|side| side.1).sum::<Weight>();
        let needed = match () {
            () if planted(Flaw::MostParentsAreEnough) => named() / 2 + 1,
            () if planted(Flaw::AllParents) && row > 2 => named(),
            () => self.quorum,
        };
        let with = |least| variants.iter().find(|side| side.1 >= least).map(|side| side.0);
        if is_untimely && (row == 2 || planted(Flaw::DeadlineInEveryRow)) {
            None
        } else if Table::elects(row) {
            with(needed)
        } else {
            with(1).filter(|_| nothing < needed)
        }
    }

    /// Whether so much weight of a row, voting so, is a verdict.
    pub fn decides<V>(self, row: u64, vote: &Option<V>, weight: Weight) -> bool {
        let flaw = if vote.is_some() { Flaw::ElectsInOddRows } else { Flaw::PassesOverInEvenRows };
        weight >= self.quorum && (vote.is_some() == Table::elects(row) || planted(flaw))
    }
}
