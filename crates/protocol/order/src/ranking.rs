//! Who stands for head, and who lists, first in a round. Every node works out the same ranking alone.

use tidewatch_fleet::{Hash, MemberId, Roster, Round, Weight};

pub(crate) const CANDIDATE: &str = "rank";

/// A round's candidates, best first: the voters, shuffled by weight.
///
/// The shuffle depends only on the epoch, the round and the weights, so nobody can grind it.
pub fn ranking(roster: &Roster, round: Round) -> impl Iterator<Item = MemberId> + use<> {
    shuffle(CANDIDATE, roster, round)
}

/// Each `label` gives a ranking that has nothing to do with another's.
pub(crate) fn shuffle(
    label: &'static str,
    roster: &Roster,
    round: Round,
) -> impl Iterator<Item = MemberId> + use<> {
    let mut left: Vec<Weight> = roster.members.iter().map(|member| member.weight.into()).collect();
    let (epoch, mut total) = (roster.epoch, roster.total_weight());
    (0u32..).map_while(move |rank| {
        let draw = Hash::of(label, &(epoch, round, rank)).0;
        let mut ticket = Weight::from_le_bytes(*draw.first_chunk()?).checked_rem(total)?;
        let winner = left
            .iter()
            .position(|&weight| ticket.checked_sub(weight).map(|rest| ticket = rest).is_none())?;
        total -= std::mem::take(&mut left[winner]);
        Some(MemberId(winner as u16))
    })
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::trial;

    use super::*;

    #[test]
    fn every_voter_is_ranked_once_and_comes_first_in_proportion_to_its_weight() {
        let roster = trial::genesis(&[1, 0, 3]).roster();
        let rankings: Vec<Vec<u16>> =
            (0..1000).map(|round| ranking(&roster, round).map(|id| id.0).collect()).collect();
        let count = |order: [u16; 2]| rankings.iter().filter(|ranking| **ranking == order).count();
        assert_eq!(count([0, 2]) + count([2, 0]), 1000);
        assert!((700..800).contains(&count([2, 0])));
    }
}
