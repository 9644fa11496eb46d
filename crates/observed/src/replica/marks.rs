//! A client's [marks](crate::state::mark), as the writes that they stand for.

use std::collections::BTreeMap;

use crate::state::source::Source;
use crate::state::value::Value;
use crate::update::{Action, Update};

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
