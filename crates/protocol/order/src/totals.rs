//! Adding up a round's aggregates for a peer.
//!
//! A liar's valid aggregate may count it as often as any aggregate may, or list it under a second
//! body. Added to the rest, that would make a total which every peer refuses. So a total may be
//! several aggregates.

use tidewatch_fleet::{Aggregate, CheckedAggregate, Crypto, Purpose};

use crate::flaws::{Flaw, planted};

/// A set of so few members takes no more than 64 bytes, which is cheaper to repeat than a check.
const THIN_SIGNERS_MAX: usize = 512;

/// Aggregates that list all that `aggregates` do, and that a peer will take: just one, unless liars
/// interfere.
///
/// # Panics
/// If the aggregates differ in purpose or height.
pub fn totals(crypto: &Crypto, aggregates: &[&CheckedAggregate]) -> Vec<CheckedAggregate> {
    if let [only] = aggregates {
        return vec![(*only).clone()];
    }
    let mut totals = Vec::new();
    for group in addable(&Vec::from_iter(aggregates.iter().map(|aggregate| &***aggregate))) {
        add(crypto, &Vec::from_iter(group.into_iter().map(|at| aggregates[at])), &mut totals);
    }
    totals
}

/// Parts `aggregates` into groups that are each worth adding up, and gives their places.
///
/// Totals overlap, so a total of totals counts its members many times, and needs a set of members
/// for each time. If each node added such a *thick* total to its own and passed on the result, the
/// total would double at each hop. So a thick total is in a group by itself.
pub fn addable(aggregates: &[&Aggregate]) -> Vec<Vec<usize>> {
    let mut groups = Aggregate::agreeing(aggregates);
    let thick = groups.iter_mut().flat_map(|it| it.extract_if(.., |at| is_thick(aggregates[*at])));
    let thick = Vec::from_iter(thick.map(|at| vec![at]));
    groups.retain(|it| !it.is_empty());
    [groups, thick].concat()
}

/// Whether an aggregate of a large round counts a member more often than its row and its column do.
fn is_thick(aggregate: &Aggregate) -> bool {
    let mut by_content = aggregate.parts.chunk_by(|a, b| a.0 == b.0);
    aggregate.purpose == Purpose::Event
        && by_content.any(|times| times.len() > 2)
        && aggregate.signers().len() > THIN_SIGNERS_MAX
}

/// Halving finds one spoiler among a thousand in ten steps.
fn add(crypto: &Crypto, aggregates: &[&CheckedAggregate], totals: &mut Vec<CheckedAggregate>) {
    let terms = Vec::from_iter(aggregates.iter().map(|aggregate| &***aggregate));
    if aggregates.len() == 1 || Aggregate::fit_in_one(&terms) || planted(Flaw::OneTotal) {
        return totals.push(crypto.add_aggregates(aggregates));
    }
    let (first, second) = aggregates.split_at(aggregates.len() / 2);
    add(crypto, first, totals);
    add(crypto, second, totals);
}
