//! Adding up a round's sums for a peer.
//!
//! A liar's valid sum may count it as often as any sum may, or list it under a second body. Added to
//! the rest, that would make a total which every peer refuses. So a total may be several sums.

use tidewatch_fleet::{CheckedSum, Crypto, Sum, codec};

use crate::flaws::{Flaw, planted};

/// Sums that list all that `sums` do, and that a peer will take: just one, unless liars interfere.
///
/// # Panics
/// If the sums differ in purpose or height.
pub fn totals(crypto: &Crypto, sums: &[&CheckedSum]) -> Vec<CheckedSum> {
    let mut totals = Vec::new();
    for group in Sum::agreeing(&Vec::from_iter(sums.iter().map(|sum| &***sum))) {
        add(crypto, &Vec::from_iter(group.into_iter().map(|at| sums[at])), &mut totals);
    }
    totals
}

/// Halving finds one spoiler among a thousand in ten steps.
fn add(crypto: &Crypto, sums: &[&CheckedSum], totals: &mut Vec<CheckedSum>) {
    let total = crypto.add_sums(sums);
    if sums.len() == 1 || is_within_limits(&total) || planted(Flaw::OneTotal) {
        return totals.push(total);
    }
    let (first, second) = sums.split_at(sums.len() / 2);
    add(crypto, first, totals);
    add(crypto, second, totals);
}

fn is_within_limits(total: &Sum) -> bool {
    let mut by_content = total.parts.chunk_by(|a, b| a.0 == b.0);
    by_content.all(|times| times.len() <= Sum::MULTIPLICITY_MAX)
        && total.parts.len() <= Sum::PARTS_MAX
        && codec::encoded_len(total) <= Sum::BYTES_MAX
}
