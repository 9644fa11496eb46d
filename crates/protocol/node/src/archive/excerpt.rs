//! A few entries, with the hashes that tie them to the rest of the order.
//!
//! An excerpt names no root and carries no signature. The receiver climbs from the entries to a
//! hash that it already trusts, so the two nodes need not be at the same position, and both may
//! have gaps. Every hash on a climb that arrives is true, and is kept for the next.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Hash;
use tidewatch_ledger::Entry;
use tidewatch_ledger::merkle::{Peaks, Subtree, branch};

use super::tables::Key;
use super::{Archive, KEPT_LEVEL};

/// 32 entries are about 3.5 kB, which hold up a decision behind them for 14 ms at 2 Mbit/s.
pub const EXCERPT_LEVEL_MAX: u8 = 5;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpt {
    pub subtree: Subtree,
    pub entries: Vec<Entry>,
    /// From the subtree up, where the sender knows them.
    pub siblings: Vec<Option<Hash>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Rejection {
    /// It may be true, but it reaches no hash that we trust.
    Unanchored,
    False,
    /// It belongs to the certified order, and what this node had ordered before it jumped does not.
    Diverged,
}

impl Excerpt {
    /// Whether it climbs to a peak by its own hashes alone.
    fn belongs_to(&self, order: &Peaks) -> bool {
        let mut top = (self.subtree, hash_entries(self.subtree, &self.entries, &mut Vec::new()));
        let siblings = self.siblings.iter().map_while(|&it| it);
        for (parent, sibling) in self.subtree.ancestors(order.size()).skip(1).zip(siblings) {
            top = (parent, top.0.join(top.1, sibling));
        }
        order.iter().any(|peak| peak == top)
    }
}

impl Archive {
    /// How many steps of the climb from `subtree` it takes to pass every sibling that we lack. In
    /// a sweep that is usually one or two, of twenty.
    pub(super) fn steps_needed(&self, subtree: Subtree) -> u8 {
        let lacking = self.siblings(subtree).filter(|&sibling| self.hash_of(sibling).is_none());
        lacking.last().map_or(0, |highest| highest.level - subtree.level + 1)
    }

    fn siblings(&self, subtree: Subtree) -> impl Iterator<Item = Subtree> {
        let size = self.order.size();
        subtree.ancestors(size).map(Subtree::sibling).filter(move |sibling| sibling.is_within(size))
    }

    pub(super) fn excerpt(&self, subtree: Subtree, steps: u8) -> Option<Excerpt> {
        let size = self.order.size();
        if subtree.level > EXCERPT_LEVEL_MAX || !subtree.is_within(size) {
            return None;
        }
        let entries = subtree.positions().map(|at| self.entry_at(at)).collect::<Option<_>>()?;
        let siblings = self.siblings(subtree).take(steps.into());
        Some(Excerpt { subtree, entries, siblings: siblings.map(|it| self.hash_of(it)).collect() })
    }

    pub(super) fn absorb(&mut self, excerpt: &Excerpt) -> Result<(), Rejection> {
        let (subtree, size) = (excerpt.subtree, self.order.size());
        if subtree.level > EXCERPT_LEVEL_MAX || excerpt.entries.len() != 1 << subtree.level {
            return Err(Rejection::False);
        }
        if !subtree.is_within(size) {
            return Err(Rejection::Unanchored);
        }
        let (mut learned, mut proven) = (Vec::new(), None);
        let mut hash = hash_entries(subtree, &excerpt.entries, &mut learned);
        // Going on past the first trusted hash restores any above it that were damaged.
        for (step, at) in subtree.ancestors(size).enumerate() {
            match self.hash_of(at) {
                Some(trusted) if trusted == hash => proven = Some(learned.len()),
                Some(_) if excerpt.belongs_to(&self.order) => return Err(Rejection::Diverged),
                Some(_) => return Err(Rejection::False),
                None => learned.push((at, hash)),
            }
            if !at.parent().is_within(size) {
                break;
            }
            let trusted = self.hash_of(at.sibling());
            let Some(sibling) = trusted.or_else(|| *excerpt.siblings.get(step)?) else { break };
            learned.extend(trusted.is_none().then_some((at.sibling(), sibling)));
            hash = at.join(hash, sibling);
        }
        learned.truncate(proven.ok_or(Rejection::Unanchored)?);
        for (subtree, hash) in learned {
            self.tables.put(Key::Hash(subtree), &hash);
        }
        self.keep_fetched(&excerpt.entries);
        Ok(())
    }
}

/// An entry's hash covers its position, so entries in the wrong place give the wrong hash.
fn hash_entries(subtree: Subtree, entries: &[Entry], kept: &mut Vec<(Subtree, Hash)>) -> Hash {
    let Some([left, right]) = subtree.children() else { return entries[0].hash() };
    let (first, second) = entries.split_at(entries.len() / 2);
    let hashes = [hash_entries(left, first, kept), hash_entries(right, second, kept)];
    if left.level >= KEPT_LEVEL {
        kept.extend([left, right].into_iter().zip(hashes));
    }
    branch(hashes[0], hashes[1])
}
