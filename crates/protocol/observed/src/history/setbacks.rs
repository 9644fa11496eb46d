//! The gaps that an author's wrong clock leaves.
//!
//! An author dates its batches no earlier than the fleet's time, nor than its last batch. But its clock may go far back
//! while it can't tell the fleet's time, or may be the cure of a clock that was fast. A query of the true time does not
//! find what it writes then, nor an outage of a bridge's source that ended among those writes. So the author signs each
//! such *setback*, and the true time that the setback may have lasted is a gap, in every key.

use std::collections::{BTreeMap, BTreeSet};

use tidewatch_fleet::{IncarnationId, Timestamp};

use super::Query;
use crate::View;
use crate::standing::AHEAD_MAX;
use crate::state::batch::Op;
use crate::state::contribution::Contribution;
use crate::state::facts::{self, Buckets, Fact, Horizon};
use crate::state::vector::Place;
use crate::update::Composer;

/// It holds one fact, in the form of a horizon: each setback is a stream, with its times for sequences.
const SETBACKS: &str = "#setbacks";
/// With more, the two oldest become one. That only widens a gap.
const SETBACKS_MAX: usize = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Setback {
    /// The latest date that had been given, and the date of its own first batch. They are equal if the clock was behind
    /// the fleet's time, but not behind the last batch.
    pub from: Timestamp,
    pub back_to: Timestamp,
    /// What the clock said when it had leapt past `from` again, or just that if it crept there.
    pub until: Option<Timestamp>,
}

impl Setback {
    fn ends_by(&self, time: Timestamp) -> bool {
        self.until.is_none() && self.from <= time
    }

    /// The true span, if the clock was put right.
    pub fn leap(&self) -> Option<(Timestamp, Timestamp)> {
        Some((self.from, self.until.filter(|&it| it > self.from)?))
    }
}

pub(crate) fn is_behind(clock: Timestamp, earlier: Timestamp) -> bool {
    clock.after(AHEAD_MAX) < earlier
}

pub(crate) fn of(branches: &[&Contribution]) -> BTreeSet<Setback> {
    let mut all = BTreeMap::new();
    for (.., fact) in facts::under(branches, SETBACKS) {
        let Fact::Horizon(Horizon { held, .. }) = fact else { continue };
        for times in held.chunk_by(|a, b| a.start == b.start).take(SETBACKS_MAX) {
            let time = |at: usize| times.get(at).map(|it| Timestamp(it.sequence));
            if let Some(key) = time(1).zip(time(0)) {
                let until = all.entry(key).or_insert(None);
                *until = time(2).max(*until);
            }
        }
    }
    all.into_iter().map(|((from, back_to), until)| Setback { from, back_to, until }).collect()
}

/// Whether a batch of that `time` would end one.
pub(crate) fn is_one_over(tip: &Contribution, time: Timestamp) -> bool {
    of(&[tip]).iter().any(|it| it.ends_by(time))
}

/// Adds what a batch that follows `tip`, and one of the date `last`, must say of them. The date was `before` when the
/// clock was last read. While the author `is_unsure` of its dates, a setback goes on. `past` is one that it has found
/// out about only after it had ended.
pub(crate) fn sign(
    tip: &Contribution,
    (last, before): (Timestamp, Timestamp),
    (is_unsure, past): (bool, Option<Setback>),
    composer: &mut Composer,
) {
    let time = composer.time();
    let mut all = Vec::from_iter(of(&[tip]));
    let is_new = time < last || is_unsure && all.iter().all(|it| it.until.is_some());
    let is_over = |it: &Setback| !is_unsure && it.ends_by(time);
    if !is_new && past.is_none() && !all.iter().any(is_over) {
        return;
    }
    all.extend(past);
    all.extend(is_new.then_some(Setback { from: last.max(time), back_to: time, until: None }));
    // A node may start several times before its clock is set, and only the first says when that was.
    let over = all.extract_if(.., |it| is_over(it));
    let over = over.reduce(|a, b| Setback { back_to: a.back_to.min(b.back_to), ..b });
    let until = |it: Setback| Some(if is_behind(before, time) { time } else { it.from });
    all.extend(over.map(|it| Setback { until: until(it), ..it }));
    all.sort_unstable();
    while all.len() > SETBACKS_MAX {
        let (oldest, next) = (all.remove(0), &mut all[0]);
        let until = oldest.until.zip(next.until).map(|(a, b)| a.max(b));
        *next = Setback { from: oldest.from, back_to: oldest.back_to.min(next.back_to), until };
    }
    let held = all.into_iter().zip(0..).flat_map(|(it, at)| {
        let times = [it.back_to, it.from].into_iter().chain(it.until);
        times.map(move |it| Place { start: IncarnationId(at), sequence: it.0 })
    });
    let (mut held, earlier) = (Vec::from_iter(held), tip.entries_of(SETBACKS).len());
    held.sort_unstable();
    if earlier > 0 {
        composer.push(SETBACKS, Op::Prune((0..).take(earlier).collect()));
    }
    composer.note(SETBACKS, Fact::Horizon(Horizon { buckets: Buckets::default(), held }));
}

/// One that has yet to end may as well be the cure of a clock that was fast. So it is no gap until its date has come,
/// by the reader's clock, which says `now`, or by either end that the client has given its span.
pub(crate) fn gaps(view: &View, query: &Query, now: Timestamp) -> Vec<Query> {
    let mut gaps = Vec::new();
    let now = now.max(if query.to.0 == u64::MAX { query.from } else { query.to });
    let authors = view.snapshots().chunk_by(|a, b| a.author == b.author);
    for own in authors.filter(|it| query.wants(it[0].author)) {
        let branches = Vec::from_iter(own.iter().map(|it| &it.contribution));
        for it in of(&branches) {
            let is_in = |branch| of(&[branch]).contains(&it);
            let goes_on = || branches.iter().all(|&branch| branch.time <= it.from || is_in(branch));
            let until = match it.until {
                Some(until) if until > it.from => until,
                // A clock that has crept there took as long as it had gone back.
                Some(_) if it.back_to < it.from => it.from.after(it.from.since(it.back_to)),
                None if it.from <= now && goes_on() => Timestamp(u64::MAX),
                _ => continue,
            };
            gaps.extend(query.gap(own[0].author, (it.from, until)));
        }
    }
    gaps
}
