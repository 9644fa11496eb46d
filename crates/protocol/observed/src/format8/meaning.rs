//! What cells and ops of format 8 say in today's terms.

use std::collections::BTreeMap;

use tidewatch_fleet::{IncarnationId, Timestamp};

use super::batch::{Garbage, Op};
use super::cell::{self, AGE_LIMIT, Cell, UNIT, insertions};
use crate::state::Flaw;
use crate::state::batch::Step;
use crate::state::contribution::Contribution;
use crate::state::dictionary::Slot;
use crate::state::entry::{Body, Entry, Takes, Total};
use crate::state::facts::Request;
use crate::state::run::Run;
use crate::state::source::{Measured, Source};
use crate::state::value::Value;
use crate::state::vector::{Place, VersionVector};
use crate::update::Action;

/// A join of two disks set it to a digit for each stream of its version vector.
const ERAS: &str = "#eras";

/// In any order.
pub fn entries<'a>(packed: &'a [u8], vector: &VersionVector) -> Result<Vec<Entry<'a>>, Flaw> {
    let Cell { mut dot, time, body, overrides, tombstones } = Cell::unpack(packed, vector)?;
    let given_at =
        |word| tombstones.iter().find(|it| cell::word(it.0) == Some(word)).map(|it| *it.1);
    let buried = tombstones.iter().filter(|it| cell::word(it.0).is_none());
    let buried =
        buried.map(|(&tag, &time)| Entry { dot, time, body: Body::Tombstone(tag, Takes::ALL) });
    let overridden = overrides.into_iter().map(|tag| Body::Tombstone(tag, Takes::NOTHING));
    let mut entries =
        Vec::from_iter(buried.chain(overridden.map(|body| Entry { dot, time, body })));
    match body {
        cell::Body::Deleted => {}
        cell::Body::Counter(totals) => entries.extend(totals.into_iter().map(|(through, it)| {
            let body = Body::Total(Total { through, first: it.first, amount: it.amount });
            Entry { dot: it.joined.unwrap_or(dot), time, body }
        })),
        cell::Body::Set(set) => {
            let element = |(it, dot)| Entry { dot, time: Timestamp(0), body: Body::Element(it) };
            entries.extend(insertions(&set).map(element));
            entries.push(Entry { dot, time, body: Body::Set(None) });
        }
        cell::Body::Register(value, old) => {
            let (mut source, mut set_at, mut has_value) = (old.said, time, true);
            if let Some((marked, marked_at)) = old.marks {
                let mark = source.quality.take().map(|it| Body::Mark(it, vec![marked]));
                entries.extend(mark.map(|body| Entry { dot, time, body }));
                // A copy of another's value, or of another key's, would outlive that value's deletion.
                has_value = vector.covers(marked.dot.place);
                (dot, set_at) = if has_value { (marked.dot, marked_at) } else { (dot, time) };
            }
            // A shared key's cell copied the unit and the age limit that it found, and said when it had itself
            // given them. A copy yields to any that was given.
            let is_shared = dot.nonce != 0;
            let when = |word| given_at(word).or((!is_shared).then_some(set_at));
            let unit = source.unit.clone().or(given_at(UNIT).map(|_| String::new()));
            let words = [
                (UNIT, unit.map(Body::Unit)),
                (AGE_LIMIT, source.stale_after_s.map(Body::AgeLimit)),
            ];
            for (word, body) in words.into_iter().filter(|it| has_value || when(it.0).is_some()) {
                entries.extend(body.map(|body| Entry {
                    dot,
                    time: when(word).unwrap_or_default(),
                    body,
                }));
            }
            source.unit.take_if(|_| when(UNIT) != Some(set_at));
            source.stale_after_s.take_if(|_| when(AGE_LIMIT) != Some(set_at));
            let body = Body::Value(Measured { value, source, session: None }.into());
            entries.extend(has_value.then_some(Entry { dot, time: set_at, body }));
        }
    }
    Ok(entries)
}

/// What clients had asked of the wanted slots in those batches of a run that `base` does not have. They led to
/// `end`. Where a key has `kept` none, only `base` says what unit and age limit it had.
pub fn actions(
    run: &Run,
    [base, end]: [&Contribution; 2],
    is_wanted: impl Fn(Slot) -> bool,
    kept: impl Fn(&str) -> Option<Source>,
) -> Vec<(Place, Timestamp, Slot, Action)> {
    let before = |key| match (
        kept(key),
        Cell::unpack(base.packed_cell(key), &base.vector).map(|it| it.body),
    ) {
        (Some(said), _) => cell::Source { said, marks: None },
        (None, Ok(cell::Body::Register(_, source))) => source,
        _ => cell::Source::default(),
    };
    let (mut by_slot, mut actions) = (BTreeMap::new(), Vec::new());
    for (place, time, (batch, _)) in super::batches(run, base).flatten() {
        for step in batch.steps {
            let Step::Apply(slot, op) = step else { continue };
            if !is_wanted(slot) {
                continue;
            }
            let described = by_slot.entry(slot).or_insert_with(|| before(end.keys.key(slot)));
            if matches!(op, Op::Delete | Op::Prune(Garbage { is_deleted: true, .. })) {
                *described = cell::Source::default();
            }
            let action = match op {
                Op::Set(value, source) => {
                    *described = source.after(time, std::mem::take(described));
                    Action::reading(value, described.said.clone())
                }
                Op::Add(amount) => Action::Add(amount),
                Op::Insert(element) => Action::Insert(element.into()),
                Op::Remove(element) => Action::Remove(element.into()),
                Op::Delete => Action::Delete,
                Op::Override(_) | Op::Bury(_) | Op::Prune(_) => continue,
            };
            actions.push((place, time, slot, action));
        }
    }
    actions
}

/// Of the batch that left this fingerprint.
pub fn request(fingerprint: &Value) -> Option<Request> {
    let number = match fingerprint {
        Value::Int(it) => *it,
        Value::Text(it) => it.strip_prefix('#')?.split(' ').next()?.parse().ok()?,
        _ => return None,
    };
    Some(number as Request)
}

/// For the streams of disks that their author had joined, which disk came first, as a number.
pub fn eras(contribution: &Contribution) -> BTreeMap<IncarnationId, u8> {
    let mut eras = BTreeMap::new();
    for Entry { dot, body, .. } in contribution.entries_of(ERAS) {
        if let Body::Value(measured) = body
            && let Value::Text(digits) = measured.value
            && digits.bytes().any(|it| it > b'0')
        {
            let of_its_key =
                contribution.vector.places().iter().filter(|it| it.key() == dot.place.key());
            eras.extend(of_its_key.map(|it| it.start).zip(digits.into_bytes()));
        }
    }
    eras
}
