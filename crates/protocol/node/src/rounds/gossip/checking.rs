//! Checking many aggregates for the price of one, and choosing the few that say everything.

use tidewatch_fleet::{Aggregate, CheckedAggregate, Crypto, MemberSet, Roster};
use tidewatch_order::addable;

/// Aggregates of one purpose and height that are to be checked.
pub(super) struct Batch<'a> {
    pub roster: &'a Roster,
    pub aggregates: Vec<&'a Aggregate>,
    /// The places of those that nobody answers for. If a total of only such aggregates fails, it is
    /// put down to one of them, and the rest have no verdict.
    pub suspects: Vec<usize>,
}

/// The totals that hold, and the places of the aggregates that are in none of them.
#[derive(Default)]
pub(super) struct Verdicts {
    pub totals: Vec<CheckedAggregate>,
    pub false_at: Vec<usize>,
}

impl<'a> Batch<'a> {
    pub fn of(
        roster: &'a Roster,
        aggregates: impl IntoIterator<Item = &'a Aggregate>,
    ) -> Batch<'a> {
        Batch { roster, aggregates: aggregates.into_iter().collect(), suspects: Vec::new() }
    }

    fn at(&self, places: &[usize]) -> Vec<&'a Aggregate> {
        places.iter().map(|&at| self.aggregates[at]).collect()
    }

    /// Checks each of `groups` as one total, and then by halves where that fails.
    fn sift(&self, crypto: &Crypto, mut groups: Vec<Vec<usize>>) -> Verdicts {
        let (mut verdicts, is_suspect) =
            (Verdicts::default(), |at: &usize| self.suspects.contains(at));
        while let Some(mut group) = groups.pop() {
            match crypto.check_aggregates(self.roster, &self.at(&group)) {
                Some(total) => verdicts.totals.push(total),
                // Honest aggregates can add up to too long a total, which is no sign of a forger.
                None if group.len() > 1 && !Aggregate::fit_in_one(&self.at(&group)) => {
                    groups.extend([group.split_off(group.len() / 2), group])
                }
                None if group.iter().all(is_suspect) => verdicts.false_at.push(group[0]),
                // The others may be false too.
                None if group.iter().any(is_suspect) => {
                    let (suspects, others) = group.into_iter().partition(is_suspect);
                    groups.extend([suspects, others]);
                }
                None if group.len() == 1 => verdicts.false_at.push(group[0]),
                None => groups.extend([group.split_off(group.len() / 2), group]),
            }
        }
        verdicts
    }
}

/// The verdicts on each batch, in as few totals as forks allow. It takes one check if all the
/// aggregates hold. A false one costs that check, and then each batch is sifted by itself.
pub(super) fn check(crypto: &Crypto, batches: &[Batch]) -> Vec<Verdicts> {
    let grouped = Vec::from_iter(batches.iter().map(|it| (it, addable(&it.aggregates))));
    let all = grouped
        .iter()
        .flat_map(|(it, groups)| groups.iter().rev().map(|group| (it.roster, it.at(group))));
    let all = Vec::from_iter(all);
    let all = Vec::from_iter(all.iter().map(|(roster, aggregates)| (*roster, &aggregates[..])));
    let mut totals =
        (all.len() > 1).then(|| crypto.check_totals(&all)).flatten().map(Vec::into_iter);
    let verdicts = grouped.into_iter().map(|(batch, groups)| match &mut totals {
        Some(totals) => {
            Verdicts { totals: totals.take(groups.len()).collect(), false_at: Vec::new() }
        }
        None => batch.sift(crypto, groups),
    });
    verdicts.collect()
}

/// A cheap choice of `offers`, each some members at some cost, that covers all of `wanted` that any
/// can. It takes the best value each time, as is usual for set cover.
pub(crate) fn cover(mut wanted: MemberSet, offers: &[(MemberSet, usize)]) -> Vec<usize> {
    let mut chosen = Vec::new();
    loop {
        let value = |(members, cost): &(MemberSet, usize)| (members.overlap(&wanted) << 16) / cost;
        let best = offers.iter().map(value).enumerate().max_by_key(|&(_, value)| value);
        let Some((at, 1..)) = best else { return chosen };
        wanted = wanted.difference(&offers[at].0);
        chosen.push(at);
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::{Hash, Height, MemberId, Purpose, trial};

    use super::*;

    #[test]
    fn two_rounds_take_one_check_and_a_false_aggregate_in_either_is_singled_out() {
        let (roster, crypto) =
            (trial::genesis(&[1; 7]).roster(), Crypto::new(Hash::ZERO).metered());
        let sign = |id: u16, round| {
            let (key, height) = (trial::member_key(id.into()), Height { epoch: 0, round });
            crypto
                .sign_aggregate(&key, MemberId(id), Purpose::Event, height, Hash::ZERO)
                .into_inner()
        };
        let (mut aggregates, sound): (Vec<_>, Vec<_>) =
            (0..7).map(|id| (sign(id, 0), sign(id, 1))).unzip();
        let judged = |aggregates: &[Aggregate]| {
            let verdicts = check(&crypto, &[&sound, aggregates].map(|it| Batch::of(&roster, it)));
            let proven = |it: &Verdicts| it.totals.iter().map(|total| total.signers().len()).sum();
            Vec::<(usize, _)>::from_iter(verdicts.into_iter().map(|it| (proven(&it), it.false_at)))
        };
        assert_eq!(judged(&aggregates), [(7, vec![]), (7, vec![])]);
        assert_eq!(crypto.take_work().bls_checks, 1);
        aggregates[4].parts[0].0 = Hash([1; 32]);
        assert_eq!(judged(&aggregates), [(7, vec![]), (6, vec![4])]);
    }

    #[test]
    fn lines_on_trust_that_add_up_to_too_long_a_total_all_hold_and_blame_nobody() {
        let (roster, crypto) = (trial::genesis(&[1; 2]).roster(), Crypto::simulated(Hash::ZERO));
        let (key, height) = (trial::member_key(0), Height::default());
        let own = crypto.sign_aggregate(&key, MemberId(0), Purpose::Event, height, Hash::ZERO);
        let lines = vec![own.into_inner(); Aggregate::MULTIPLICITY_MAX + 1];
        let batch = Batch { suspects: (0..lines.len()).collect(), ..Batch::of(&roster, &lines) };
        let verdicts = check(&crypto, &[batch]).remove(0);
        assert_eq!((verdicts.totals.len(), verdicts.false_at), (2, vec![]));
    }

    #[test]
    fn rows_and_columns_together_are_covered_by_one_or_the_other() {
        let line = |first: u16, step: u16| (0..4).map(move |at| MemberId(first + at * step));
        let lines = (0..4).flat_map(|at| [line(at * 4, 1), line(at, 4)]);
        let offers: Vec<_> = lines.map(|line| (line.collect(), 1)).collect();
        assert_eq!(cover((0..16).map(MemberId).collect(), &offers).len(), 4);
    }
}
