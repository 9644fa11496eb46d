//! Checking many sums for the price of one, and choosing the few that say everything.

use tidewatch_fleet::{CheckedSum, Crypto, MemberSet, Roster, Sum};

/// The totals that hold, and the places of the sums that are in none of them.
pub(super) struct Verdicts {
    pub totals: Vec<CheckedSum>,
    pub false_at: Vec<usize>,
}

/// Checks them all in as few totals as forks allow, and then by halves where that fails.
pub(super) fn check(crypto: &Crypto, roster: &Roster, sums: &[&Sum]) -> Verdicts {
    check_unless(crypto, roster, sums, |_| false)
}

/// The same, but if a total of sums that are each `is_suspect` fails, it is put down to one. The rest have no verdict.
pub(super) fn check_unless(
    crypto: &Crypto,
    roster: &Roster,
    sums: &[&Sum],
    is_suspect: impl Fn(usize) -> bool,
) -> Verdicts {
    let mut verdicts = Verdicts { totals: Vec::new(), false_at: Vec::new() };
    let mut groups = Sum::agreeing(sums);
    while let Some(mut group) = groups.pop() {
        match crypto.check_sums(roster, &Vec::from_iter(group.iter().map(|&at| sums[at]))) {
            Some(total) => verdicts.totals.push(total),
            None if group.iter().all(|&at| is_suspect(at)) => verdicts.false_at.push(group[0]),
            // The others may be false too, or only count a member too often between them.
            None if group.iter().any(|&at| is_suspect(at)) => {
                let (suspects, others) = group.into_iter().partition(|&at| is_suspect(at));
                groups.extend([suspects, others]);
            }
            None if group.len() == 1 => verdicts.false_at.push(group[0]),
            None => groups.extend([group.split_off(group.len() / 2), group]),
        }
    }
    verdicts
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
    fn a_false_sum_is_singled_out_and_the_rest_are_kept() {
        let (roster, crypto) = (trial::genesis(&[1; 7]).roster(), Crypto::new(Hash::ZERO));
        let sign = |id: u16| {
            let (key, height) = (trial::member_key(id.into()), Height::default());
            crypto.sign_sum(&key, MemberId(id), Purpose::Event, height, Hash::ZERO).into_inner()
        };
        let mut sums: Vec<_> = (0..7).map(sign).collect();
        sums[4].parts[0].0 = Hash([1; 32]);
        let Verdicts { totals, false_at } = check(&crypto, &roster, &Vec::from_iter(&sums));
        assert_eq!(false_at, [4]);
        assert_eq!(totals.iter().map(|total| total.signers().len()).sum::<usize>(), 6);
    }

    #[test]
    fn rows_and_columns_together_are_covered_by_one_or_the_other() {
        let line = |first: u16, step: u16| (0..4).map(move |at| MemberId(first + at * step));
        let lines = (0..4).flat_map(|at| [line(at * 4, 1), line(at, 4)]);
        let offers: Vec<_> = lines.map(|line| (line.collect(), 1)).collect();
        assert_eq!(cover((0..16).map(MemberId).collect(), &offers).len(), 4);
    }
}
