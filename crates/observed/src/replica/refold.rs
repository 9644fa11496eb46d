//! What a cell would be, had a repeated batch not been taken for a new one.
//!
//! A cell does not keep what a write replaced. So from the first batch with an idempotency key that
//! touches it in this start, the cell as it was is kept here, with every op since. When a lost branch
//! turns out to have some of those batches, the others are folded again, and that is what is joined.

use std::collections::{BTreeMap, BTreeSet};

use tidewatch_fleet::{StartId, Timestamp, codec};

use crate::precedence::{self, Digest, Precedence};
use crate::state::batch::{Batch, Op, Step};
use crate::state::cell::Cell;
use crate::state::contribution::Contribution;
use crate::state::fingerprints::Fingerprint;
use crate::state::tag::Dot;
use crate::update::Update;

/// About 30,000 readings. A client repeats a write soon after its node is back.
const BYTES_MAX: usize = 8 << 20;
/// Roughly what a cell or an op takes in memory, beside its contents.
const ENTRY_BYTES: usize = 160;

#[derive(Debug)]
struct Write {
    batch: Option<Fingerprint>,
    op: Op,
    at: (Dot, u32),
    time: Timestamp,
}

#[derive(Debug)]
struct Trace {
    before: Option<Cell>,
    writes: Vec<Write>,
    /// Each with the stream in which it had last been made before, and the batches that have made it.
    intents: BTreeMap<Digest, (Option<StartId>, Vec<Option<Fingerprint>>)>,
}

/// The cells that repeats wrote, as they would be without them, and the intents that only they made.
#[derive(Debug, Default)]
pub struct Undone {
    pub cells: BTreeMap<String, Option<Cell>>,
    pub intents: Vec<(Digest, Option<StartId>)>,
}

#[derive(Debug, Default)]
pub struct Traces {
    by_key: BTreeMap<String, Trace>,
    bytes: usize,
}

impl Traces {
    /// For a client's batch that leads from `tip` to `next`, before `precedence` has noted it.
    pub fn follow(
        &mut self,
        (updates, fingerprint): (&[Update], Option<Fingerprint>),
        batch: Batch,
        (tip, next): (&Contribution, &Contribution),
        precedence: &Precedence,
    ) {
        for update in updates {
            if self.bytes > BYTES_MAX {
                self.by_key.remove(&update.key);
            } else if fingerprint.is_some() && !self.by_key.contains_key(&update.key) {
                let (before, writes, intents) =
                    (tip.cell(&update.key), Vec::new(), BTreeMap::new());
                self.bytes += before.as_ref().map_or(0, |it| {
                    let mut packed = Vec::new();
                    it.pack(&tip.vector, &mut packed);
                    2 * packed.len()
                });
                self.bytes += 2 * ENTRY_BYTES;
                self.by_key.insert(update.key.clone(), Trace { before, writes, intents });
            }
            let Some(trace) = self.by_key.get_mut(&update.key) else { continue };
            self.bytes += codec::encoded_len(update) + ENTRY_BYTES;
            for it in precedence::intents(update) {
                let made = trace.intents.entry(it).or_insert((precedence.made_in(it), Vec::new()));
                made.1.push(fingerprint);
            }
        }
        if self.by_key.is_empty() {
            return;
        }
        let mut cells = BTreeMap::new();
        for (step, position) in batch.steps.into_iter().zip(0..) {
            let Step::Apply(slot, mut op) = step else { continue };
            let key = next.keys.key(slot);
            let Some(trace) = self.by_key.get_mut(key) else { continue };
            let last = || next.cell(key).map(|it| (it.dot, it.time, it.source().cloned()));
            let Some((dot, time, source)) = cells.entry(slot).or_insert_with(last).clone() else {
                continue;
            };
            match &mut op {
                // It says only what had changed, perhaps since a repeat.
                Op::Set(_, said) => {
                    let whole = source.unwrap_or_default();
                    said.unit = said.unit.take().or(whole.unit);
                    said.stale_after_s = said.stale_after_s.or(whole.stale_after_s);
                }
                Op::Bury(_) => continue,
                _ => {}
            }
            trace.writes.push(Write { batch: fingerprint, op, at: (dot, position), time });
        }
    }

    /// A cell of the `tip` that anything else has changed, or that `is_met`, is left as it is.
    pub fn without(
        &mut self,
        repeats: &BTreeSet<Fingerprint>,
        tip: &Contribution,
        is_met: impl Fn(&str, &Cell) -> bool,
    ) -> Undone {
        let is_repeat = |it: &Option<Fingerprint>| it.is_some_and(|it| repeats.contains(&it));
        let touched = self.by_key.extract_if(.., |_, trace| {
            trace.writes.iter().any(|it| is_repeat(&it.batch))
                || trace.intents.values().any(|it| it.1.iter().any(is_repeat))
        });
        let (mut cells, mut intents) = (BTreeMap::new(), Vec::new());
        for (key, trace) in touched {
            let now = tip.cell(&key);
            let said = |it: &Option<Cell>| {
                it.clone().filter(|it| it.body.kind().is_some()).map(|it| (it.dot, it.body))
            };
            let (Some(all), Some(mut rest)) = (trace.fold(|_| false), trace.fold(is_repeat)) else {
                continue;
            };
            if said(&all) != said(&now) || now.as_ref().is_some_and(|it| is_met(&key, it)) {
                continue;
            }
            if let Some((rest, now)) = rest.as_mut().zip(now.as_ref()) {
                rest.correct(now);
            }
            // Another batch leaves no tombstone where a repeat has left one.
            if let Some((rest, now)) = rest.as_mut().zip(now)
                && trace.writes.iter().any(|it| !is_repeat(&it.batch))
            {
                rest.tombstones = now.tombstones;
            }
            let repeated = trace.intents.into_iter().filter(|it| it.1.1.iter().all(is_repeat));
            intents.extend(repeated.map(|(digest, (before, _))| (digest, before)));
            cells.insert(key, rest);
        }
        Undone { cells, intents }
    }
}

impl Trace {
    /// None if the ops do not fit. Pruning names the parts of a cell by where they were.
    fn fold(&self, is_left_out: impl Fn(&Option<Fingerprint>) -> bool) -> Option<Option<Cell>> {
        let mut writes = self.writes.iter().filter(|it| !is_left_out(&it.batch));
        writes.try_fold(self.before.clone(), |cell, it| match &it.op {
            Op::Prune(garbage) if garbage.is_deleted || !garbage.parts.is_empty() => None,
            Op::Prune(_) => Some(cell),
            op => Cell::after(cell, op.clone(), it.at, it.time).ok().map(Some),
        })
    }
}
