//! Adding up a round's aggregates for a peer.
//!
//! A liar's valid aggregate may count it as often as any aggregate may, or list it under a second
//! body. Added to the rest, that would make a total which every peer refuses. So a total may be
//! several aggregates.

use tidewatch_fleet::{Aggregate, CheckedAggregate, Crypto, codec};

use crate::flaws::{Flaw, planted};

/// Aggregates that list all that `aggregates` do, and that a peer will take: just one, unless liars
/// interfere.
///
/// # Panics
/// If the aggregates differ in purpose or height.
pub fn totals(crypto: &Crypto, aggregates: &[&CheckedAggregate]) -> Vec<CheckedAggregate> {
    let mut totals = Vec::new();
    for group in
        Aggregate::agreeing(&Vec::from_iter(aggregates.iter().map(|aggregate| &***aggregate)))
    {
        add(crypto, &Vec::from_iter(group.into_iter().map(|at| aggregates[at])), &mut totals);
    }
    totals
}

/// Halving finds one spoiler among a thousand in ten steps.
fn add(crypto: &Crypto, aggregates: &[&CheckedAggregate], totals: &mut Vec<CheckedAggregate>) {
    let total = crypto.add_aggregates(aggregates);
    if aggregates.len() == 1 || is_within_limits(&total) || planted(Flaw::OneTotal) {
        return totals.push(total);
    }
    let (first, second) = aggregates.split_at(aggregates.len() / 2);
    add(crypto, first, totals);
    add(crypto, second, totals);
}

fn is_within_limits(total: &Aggregate) -> bool {
    let mut by_content = total.parts.chunk_by(|a, b| a.0 == b.0);
    by_content.all(|times| times.len() <= Aggregate::MULTIPLICITY_MAX)
        && total.parts.len() <= Aggregate::PARTS_MAX
        && codec::encoded_len(total) <= Aggregate::BYTES_MAX
}
