//! Weighing sets of members, which is done for every event, in a few word operations.

use tidewatch_fleet::{MemberSet, Roster, Weight};

#[derive(Clone)]
pub(crate) struct WeightTable {
    /// For each power of two, the members whose weight has that bit.
    bits: Vec<(Weight, MemberSet)>,
}

impl WeightTable {
    pub fn of(roster: &Roster) -> WeightTable {
        let having = |bit: Weight| {
            roster.voters().iter().filter(|&id| roster.weight(id) & bit != 0).collect()
        };
        let mut bits: Vec<(Weight, MemberSet)> =
            (0..u32::BITS).map(|power| (1 << power, having(1 << power))).collect();
        bits.retain(|(_, members)| !members.is_empty());
        WeightTable { bits }
    }

    pub fn weigh(&self, members: &MemberSet) -> Weight {
        let part = |(bit, having): &(Weight, MemberSet)| bit * members.overlap(having) as Weight;
        self.bits.iter().map(part).sum()
    }
}
