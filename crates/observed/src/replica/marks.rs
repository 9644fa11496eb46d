//! A client's [marks](crate::state::mark), as the writes that they stand for.

use std::collections::BTreeMap;

use tidewatch_fleet::MemberId;

use crate::state::cell::{Body, Cell};
use crate::state::source::Source;
use crate::state::tag::Tag;
use crate::state::value::Value;
use crate::update::{Action, Update};

/// The value that an `author` gave in its `own` cell, with its origin in `marks`, unless one of `all` the cells
/// has replaced or deleted that.
pub fn standing(
    (author, own): (MemberId, Cell),
    all: &[(MemberId, Cell)],
) -> Option<(Value, Source)> {
    let origin = own.origin(author).filter(|it| it.tag.is_under_the_key_of(author, &own))?;
    let tags = [origin.tag, Tag { author, dot: own.dot }];
    let is_buried =
        all.iter().any(|(_, it)| tags.iter().any(|tag| it.tombstones.contains_key(tag)));
    match own.body {
        Body::Register(value, source) if !is_buried => {
            Some((value, Source { marks: Some(origin), ..source }))
        }
        _ => None,
    }
}

/// `shown` gives a key's value, with its origin in `marks`. A mark that finds no value stays as it is,
/// and writes nothing.
pub fn spelt_out(
    updates: &[Update],
    shown: impl Fn(&str) -> Option<(Value, Source)>,
) -> Vec<Update> {
    let mut last = BTreeMap::<&str, Option<(Value, Source)>>::new();
    let mut spelt = Vec::with_capacity(updates.len());
    for Update { key, action } in updates {
        let action = match action {
            &Action::Mark(quality) => match last.entry(key).or_insert_with(|| shown(key)).clone() {
                Some((value, Source { time, marks, .. })) => Action::Measure(
                    value,
                    Source { time, quality: Some(quality), marks, ..Source::default() },
                ),
                None => action.clone(),
            },
            _ => {
                let written = match action {
                    Action::Set(value) => Some((value.clone(), Source::default())),
                    Action::Measure(value, source) => Some((value.clone(), source.clone())),
                    _ => None,
                };
                last.insert(key, written);
                action.clone()
            }
        };
        spelt.push(Update { key: key.clone(), action });
    }
    spelt
}
