//! What to fetch to close the archive's gaps, and how to help neighbours close theirs.
//!
//! Lookups by id go first, since this node's own proposals wait on them; then what clients asked
//! for; then a sweep of the rest, newest first.

use std::iter::successors;
use std::ops::Range;

use tidewatch_ledger::merkle::Subtree;
use tidewatch_mesh::fetch::Verdict;

use super::excerpt::{EXCERPT_LEVEL_MAX, Excerpt, Rejection};
use super::{Archive, Packed, Report};
use crate::sync::{Urgency, Want};

/// Of each of the three kinds: over a second of a link's share.
const WANTS_MAX: usize = 32;
/// Ten minutes of decisions, and a quarter of a minute of the thinnest link.
const NEWS_ENTRIES: u64 = 2048;

#[derive(Default)]
pub(super) struct Backfill {
    /// As last reported.
    wants: Vec<Want>,
    missing: u64,
    /// The sweep goes down from here, and then from the top, so that an entry which no neighbour
    /// holds blocks no other.
    sweep_below: u64,
    /// An answer did not fit what is here. Only a whole climb shows which of the two is false.
    wants_whole_climbs: bool,
}

impl Archive {
    /// To be called after each task or read. `None` if nothing has changed.
    pub fn report_gaps(&mut self) -> Option<Report> {
        let (wants, missing) = (self.wants(), self.missing());
        let has_changed = (&wants, missing) != (&self.backfill.wants, self.backfill.missing);
        (self.backfill.wants, self.backfill.missing) = (wants.clone(), missing);
        has_changed.then_some(Report::Gaps { wants, missing })
    }

    fn wants(&self) -> Vec<Want> {
        let awaited = self.wanted.iter().flat_map(|range| subtrees(range.clone()));
        let awaited: Vec<_> = awaited.take(WANTS_MAX).collect();
        let mut covered = self.held.clone();
        covered.extend(awaited.iter().copied().map(positions));
        let all = self.positions();
        let turn = self.backfill.sweep_below.clamp(all.start, all.end);
        let (above, below) = (turn..all.end, all.start..turn);
        let gaps: Vec<_> = covered.gaps(&above).chain(covered.gaps(&below)).collect();
        let swept = gaps.into_iter().rev().flat_map(subtrees_from_the_end).take(WANTS_MAX);

        let ids = self.wanted_ids.iter().take(WANTS_MAX).copied().map(Want::Entry);
        let awaited =
            awaited.into_iter().map(|subtree| self.want_of(subtree, self.urgency_of(subtree)));
        ids.chain(awaited)
            .chain(swept.map(|subtree| self.want_of(subtree, Urgency::Sweep)))
            .collect()
    }

    fn urgency_of(&self, awaited: Subtree) -> Urgency {
        let is_recent = positions(awaited).end + NEWS_ENTRIES > self.positions().end;
        if is_recent { Urgency::News } else { Urgency::Awaited }
    }

    /// A want that is under way stays as it was, though it may need fewer hashes by now.
    fn want_of(&self, subtree: Subtree, urgency: Urgency) -> Want {
        if self.backfill.wants_whole_climbs {
            return Want::Entries { subtree, steps: u8::MAX, urgency };
        }
        let is_it = |want: &Want| match *want {
            Want::Entries { subtree: it, urgency: was, .. } => (it, was) == (subtree, urgency),
            _ => false,
        };
        let under_way = self.backfill.wants.iter().copied().find(is_it);
        under_way.unwrap_or_else(|| Want::Entries {
            subtree,
            steps: self.steps_needed(subtree),
            urgency,
        })
    }

    /// Whoever still waits for one of these will ask for it again.
    pub(super) fn pass_over(&mut self, unavailable: &[Want]) {
        for want in unavailable.iter().rev() {
            match *want {
                Want::Entry(id) => self.wanted_ids.retain(|wanted| *wanted != id),
                Want::Entries { subtree, urgency: Urgency::Sweep, .. } => {
                    self.backfill.sweep_below = positions(subtree).start;
                }
                Want::Entries { subtree, .. } => self.wanted.remove(positions(subtree)),
                _ => {}
            }
        }
        self.backfill.wants.retain(|want| !unavailable.contains(want));
    }

    pub(super) fn answer(&self, want: Want) -> Option<Packed> {
        let excerpt = match want {
            Want::Stretch(span) => {
                return Some(Packed::of(&self.stretch(span).filter(Packed::fits)?));
            }
            Want::Entry(id) => self.excerpt(Subtree::leaf(self.entry(&id)?.position), u8::MAX),
            Want::Entries { subtree, steps, .. } => {
                let halves = successors(self.widest_held(subtree), |it| Some(it.children()?[0]));
                let excerpt = |part: Subtree| {
                    self.excerpt(part, steps.saturating_add(subtree.level - part.level))
                };
                halves.map_while(excerpt).find(|it| it.entries.len() == 1 || Packed::fits(it))
            }
            _ => None,
        };
        Some(Packed::of(&excerpt?))
    }

    fn widest_held(&self, within: Subtree) -> Option<Subtree> {
        let is_sound = within.level <= EXCERPT_LEVEL_MAX && within.is_within(u64::MAX / 2);
        let Range { start, end } = is_sound.then(|| positions(within))?;
        let runs = self.held.iter().map(|run| run.start.max(start)..run.end.min(end));
        runs.flat_map(subtrees).max_by_key(|part| part.level)
    }

    pub(super) fn take_answer(&mut self, want: Want, packed: &Packed) -> Verdict {
        let Some(excerpt) = packed.unpack::<Excerpt>() else { return Verdict::False };
        let is_whole = match want {
            Want::Entry(id) => matches!(&excerpt.entries[..], [only] if only.proposal.id() == id),
            Want::Entries { subtree, .. } => excerpt.subtree == subtree,
            _ => false,
        };
        match self.absorb(&excerpt) {
            Ok(()) if is_whole => {
                // It must be reported afresh if it is wanted again.
                self.backfill.wants.retain(|it| *it != want);
                Verdict::Good
            }
            Ok(()) | Err(Rejection::Unanchored) => Verdict::Lacking,
            Err(Rejection::False) => {
                self.backfill.wants_whole_climbs = true;
                Verdict::False
            }
            Err(Rejection::Diverged) => {
                self.has_diverged = true;
                Verdict::Lacking
            }
        }
    }
}

/// The widest that make up `range`, each small enough for one excerpt.
fn subtrees(mut range: Range<u64>) -> impl Iterator<Item = Subtree> {
    std::iter::from_fn(move || {
        let first = (!range.is_empty()).then(|| widest(range.start, &range))?;
        range.start = positions(first).end;
        Some(first)
    })
}

fn subtrees_from_the_end(mut range: Range<u64>) -> impl Iterator<Item = Subtree> {
    std::iter::from_fn(move || {
        let last = (!range.is_empty()).then(|| widest(range.end - 1, &range))?;
        range.end = positions(last).start;
        Some(last)
    })
}

fn widest(position: u64, within: &Range<u64>) -> Subtree {
    let leaf = Subtree::leaf(position);
    let fits = |it: &Subtree| it.level <= EXCERPT_LEVEL_MAX && positions(*it).start >= within.start;
    leaf.ancestors(within.end - 1).take_while(fits).last().unwrap_or(leaf)
}

fn positions(subtree: Subtree) -> Range<u64> {
    *subtree.positions().start()..subtree.positions().end() + 1
}
