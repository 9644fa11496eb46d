//! What a cell would be, had a repeated batch not been taken for a new one.
//!
//! A cell does not keep what a write replaced. So from the first batch with an idempotency key that
//! touches it after a start, the cell as it was is kept here, with every op since. When a lost branch
//! turns out to have some of those batches, the others are folded again, and that is what is joined.
//!
//! Until the node has caught up all this is logged too, so that it outlasts a restart.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{MemberId, StartId, Timestamp, codec};

use crate::precedence::{self, Digest, Precedence};
use crate::state::batch::{Batch, Op, Step};
use crate::state::cell::{Body, Cell};
use crate::state::contribution::Contribution;
use crate::state::fingerprints::Fingerprint;
use crate::state::pack::Unpack;
use crate::state::source::Source;
use crate::state::tag::{Dot, Tag};
use crate::state::vector::{KeyId, Place, VersionVector};
use crate::update::{Action, Update};

/// About 30,000 readings. A client repeats a write soon after its node is back.
const BYTES_MAX: usize = 8 << 20;
/// Roughly what a cell or an op takes in memory, beside its contents.
const ENTRY_BYTES: usize = 160;

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Write {
    batch: Option<Fingerprint>,
    /// Packed as a batch of its own.
    op: Vec<u8>,
    /// The place and the nonce of its batch, and its position in that.
    at: (Place, u32, u32),
    time: Timestamp,
}

/// All that is kept of a cell, or what one batch adds to that.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct Trace {
    /// The first batch that was followed.
    since: Place,
    /// Which of the batches since then it has, counting from zero.
    batches: Range<u32>,
    /// Packed, with the streams that it names.
    before: Option<(Vec<u8>, VersionVector)>,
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

/// Each signing key has a cell of its own for a key.
type Name = (KeyId, String);

/// A change to the traces, in which none stands for one that is given up.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Traced {
    /// It counts after a crash only if this batch is there too.
    pub(crate) place: Option<Place>,
    by_key: BTreeMap<Name, Option<Trace>>,
}

#[derive(Debug, Default)]
pub struct Traces {
    by_key: BTreeMap<Name, Trace>,
    /// Of what this start has added.
    bytes: usize,
    has_caught_up: bool,
    unlogged: Vec<Traced>,
}

impl Traces {
    /// Each start may add as much again, so too much from earlier ones is given up.
    pub fn replay(log: Vec<Traced>) -> Traces {
        let mut traces = Traces::default();
        log.into_iter().for_each(|it| traces.insert(it));
        if codec::encoded_len(&traces.by_key) > BYTES_MAX {
            traces.give_up(Vec::from_iter(traces.by_key.keys().cloned()));
            traces.by_key.clear();
        }
        traces
    }

    /// What is yet to be logged.
    pub fn news(&mut self) -> Vec<Traced> {
        std::mem::take(&mut self.unlogged)
    }

    /// What a segment opens with.
    pub fn all(&self) -> Option<Traced> {
        let by_key = self.by_key.iter().map(|(key, it)| (key.clone(), Some(it.clone())));
        (!self.has_caught_up && !self.by_key.is_empty())
            .then(|| Traced { place: None, by_key: by_key.collect() })
    }

    /// From now on they are kept in memory alone, for a branch that only a dark node holds.
    pub fn caught_up(&mut self) {
        self.give_up(Vec::from_iter(self.by_key.keys().cloned()));
        self.has_caught_up = true;
    }

    /// As far as the log goes.
    fn give_up(&mut self, keys: Vec<Name>) {
        self.log(&Traced { place: None, by_key: keys.into_iter().map(|it| (it, None)).collect() });
    }

    fn log(&mut self, traced: &Traced) {
        if !self.has_caught_up && !traced.by_key.is_empty() {
            self.unlogged.push(traced.clone());
        }
    }

    /// A trace of which damage to the log has taken a part is given up.
    fn insert(&mut self, traced: Traced) {
        for (key, more) in traced.by_key {
            let trace = match (self.by_key.remove(&key), more) {
                (_, Some(more)) if more.batches.start == 0 => more,
                (Some(mut trace), Some(more))
                    if (trace.since, trace.batches.end) == (more.since, more.batches.start) =>
                {
                    trace.batches.end = more.batches.end;
                    trace.writes.extend(more.writes);
                    for (it, (before, batches)) in more.intents {
                        trace.intents.entry(it).or_insert((before, Vec::new())).1.extend(batches);
                    }
                    trace
                }
                _ => continue,
            };
            self.by_key.insert(key, trace);
        }
    }

    /// For a client's batch at `place` that leads from `tip` to `next`, before `precedence` has noted it.
    pub fn follow(
        &mut self,
        (updates, fingerprint): (&[Update], Option<Fingerprint>),
        (batch, place): (Batch, Place),
        (tip, next): (&Contribution, &Contribution),
        precedence: &Precedence,
    ) {
        let mut by_key = BTreeMap::<String, Option<Trace>>::new();
        for update @ Update { key, .. } in updates {
            let known = self.by_key.get(&(place.key(), key.clone()));
            if self.bytes > BYTES_MAX {
                if known.is_some() || by_key.contains_key(key) {
                    by_key.insert(key.clone(), None);
                }
            } else if !by_key.contains_key(key) && (known.is_some() || fingerprint.is_some()) {
                let (since, count) = known.map_or((place, 0), |it| (it.since, it.batches.end));
                let before = known.is_none().then(|| tip.cell(key)).flatten();
                let before = before.map(|it| packed(&it, &tip.vector));
                if known.is_none() {
                    self.bytes += 2 * (ENTRY_BYTES + before.as_ref().map_or(0, |it| it.0.len()));
                }
                let (batches, (writes, intents)) = (count..count + 1, Default::default());
                by_key.insert(key.clone(), Some(Trace { since, batches, before, writes, intents }));
            }
            let Some(Some(trace)) = by_key.get_mut(key) else { continue };
            self.bytes += codec::encoded_len(update) + ENTRY_BYTES;
            for it in precedence::intents(update) {
                let made = trace.intents.entry(it).or_insert((precedence.made_in(it), Vec::new()));
                made.1.push(fingerprint);
            }
        }
        if by_key.is_empty() {
            return;
        }
        let (mut cells, mut given) = (BTreeMap::new(), BTreeMap::<&str, Source>::new());
        for Update { key, action } in updates {
            match action {
                Action::Measure(_, source) => {
                    let given = given.entry(key).or_default();
                    given.unit = source.unit.clone().or(given.unit.take());
                    given.stale_after_s = source.stale_after_s.or(given.stale_after_s);
                }
                Action::Delete => _ = given.remove(key.as_str()),
                _ => {}
            }
        }
        for (step, position) in batch.steps.into_iter().zip(0..) {
            let Step::Apply(slot, mut op) = step else { continue };
            let key = next.keys.key(slot);
            let Some(Some(trace)) = by_key.get_mut(key) else { continue };
            let last = || next.cell(key).map(|it| (it.dot, it.time));
            let Some((dot, time)) = *cells.entry(slot).or_insert_with(last) else { continue };
            match &mut op {
                // It says only what had changed, perhaps since a repeat.
                Op::Set(_, said) => {
                    let given = given.get(key).cloned().unwrap_or_default();
                    said.unit = given.unit.or(said.unit.take());
                    said.stale_after_s = given.stale_after_s.or(said.stale_after_s);
                }
                Op::Bury(_) => continue,
                _ => {}
            }
            let op = Batch { steps: vec![Step::Apply(0, op)], ..Batch::default() }.pack();
            let at = (dot.place, dot.nonce, position);
            trace.writes.push(Write { batch: fingerprint, op, at, time });
        }
        let by_key = by_key.into_iter().map(|(key, it)| ((place.key(), key), it)).collect();
        let traced = Traced { place: Some(place), by_key };
        self.log(&traced);
        self.insert(traced);
    }

    /// A cell of the `tip` that anything else has changed, or that `is_met`, is left as it is.
    pub fn without(
        &mut self,
        repeats: &BTreeSet<Fingerprint>,
        (me, tip): (MemberId, &Contribution),
        is_met: impl Fn(&str, &Cell) -> bool,
    ) -> Undone {
        let is_repeat = |it: &Option<Fingerprint>| it.is_some_and(|it| repeats.contains(&it));
        let touched = self.by_key.extract_if(.., |_, trace| {
            tip.vector.covers(trace.since)
                && (trace.writes.iter().any(|it| is_repeat(&it.batch))
                    || trace.intents.values().any(|it| it.1.iter().any(is_repeat)))
        });
        let touched = BTreeMap::from_iter(touched);
        self.give_up(Vec::from_iter(touched.keys().cloned()));
        let (mut cells, mut intents) = (BTreeMap::new(), Vec::new());
        for ((_, key), trace) in touched {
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
                let mut needless = trace.for_former_keys(me, is_repeat);
                let needed = trace.for_former_keys(me, |it| !is_repeat(it));
                needless.retain(|it| !needed.contains(it) && !rest.tombstones.contains_key(it));
                rest.tombstones = now.tombstones;
                rest.tombstones.retain(|it, _| !needless.contains(it));
            }
            let repeated = trace.intents.into_iter().filter(|it| it.1.1.iter().all(is_repeat));
            intents.extend(repeated.map(|(digest, (before, _))| (digest, before)));
            cells.insert(key, rest);
        }
        Undone { cells, intents }
    }
}

impl Write {
    fn op(&self) -> Option<Op> {
        match Batch::unpack(&mut Unpack(&self.op)).ok()?.0.steps.pop()? {
            Step::Apply(_, op) => Some(op),
            Step::Define(_) => None,
        }
    }
}

impl Trace {
    /// The tombstones for former keys that the chosen batches may have left.
    fn for_former_keys(
        &self,
        me: MemberId,
        is_chosen: impl Fn(&Option<Fingerprint>) -> bool,
    ) -> BTreeSet<Tag> {
        let tag = |it: &Write| match it.op()? {
            Op::Delete => Some(Tag::of_former_keys(me, None)),
            Op::Remove(element) => Some(Tag::of_former_keys(me, Some(&element))),
            _ => None,
        };
        self.writes.iter().filter(|it| is_chosen(&it.batch)).filter_map(tag).collect()
    }

    /// None if the ops do not fit. Pruning names the parts of a cell by where they were.
    fn fold(&self, is_left_out: impl Fn(&Option<Fingerprint>) -> bool) -> Option<Option<Cell>> {
        let mut writes = self.writes.iter().filter(|it| !is_left_out(&it.batch));
        let before = self.before.as_ref().map(|(cell, vector)| Cell::unpack(cell, vector));
        writes.try_fold(before.transpose().ok()?.map(spelt_out), |cell, it| {
            let (place, nonce, position) = it.at;
            match it.op()? {
                Op::Prune(garbage) if garbage.is_deleted || !garbage.parts.is_empty() => None,
                Op::Prune(_) => Some(cell),
                op => {
                    Cell::after(cell, op, (Dot { place, nonce }, position), it.time).ok().map(Some)
                }
            }
        })
    }
}

/// With only those streams of its `vector` that it names.
fn packed(cell: &Cell, vector: &VersionVector) -> (Vec<u8>, VersionVector) {
    let mut named = BTreeSet::from_iter(cell.dots().map(|it| it.place.start));
    if let Body::Counter(totals) = &cell.body {
        named.extend(totals.keys().map(|it| it.start));
    }
    let places = named.into_iter().map(|start| Place { start, sequence: vector.reached(start) });
    let (mut packed, vector) = (Vec::new(), Vec::from_iter(places).into());
    spelt_out(cell.clone()).pack(&vector, &mut packed);
    (packed, vector)
}

/// A set's bytes name streams by the vector that they came with, and this can be packed by any.
fn spelt_out(mut cell: Cell) -> Cell {
    if let Body::Set(set) = &mut cell.body {
        *set = set.iter().collect();
    }
    cell
}
