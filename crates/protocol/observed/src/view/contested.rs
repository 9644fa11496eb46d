//! What a retired key has taken away after its successor had signed for it.
//!
//! That key's snapshot may be a dark vessel's copy of saved writes, or a thief's work, and the two can be the same
//! bytes. So the successor leaves it apart, and readers show what each says, in doubt, until the key is written again.

use std::collections::BTreeSet;

use super::{Content, Reading};
use crate::state::cell;
use crate::state::contribution::Contribution;
use crate::state::entry::{Body, Entry};
use crate::state::source::Quality;
use crate::state::value::Value;

/// Whether `retired` branches take away something that the `heirs` have in `key`. To add to a counter is not that.
pub fn is_contested(heirs: &[&Contribution], retired: &[&Contribution], key: &str) -> bool {
    let left = cell::join(&[heirs, retired].concat(), key);
    let stays = |held: &Entry| {
        match &held.body {
        Body::Total(ours) => left.iter().any(|it| {
            matches!(&it.body, Body::Total(it) if (it.through.start, it.first) == (ours.through.start, ours.first))
        }),
        Body::Value(_) | Body::Element(_) => {
            left.binary_search_by_key(&held.name(), Entry::name).is_ok()
        }
        _ => true,
    }
    };
    !cell::join(heirs, key).iter().all(stays)
}

/// Given a key's reading `with` the retired branches, and `without` them.
pub(super) fn either(with: Option<Reading>, without: Option<Reading>) -> Option<Reading> {
    let Some(without) = without else { return with };
    let is_gone = with.is_none();
    let mut shown = with.unwrap_or_else(|| without.clone());
    match (&mut shown.content, without.content) {
        (Content::Set(now), Content::Set(before)) => {
            let mut taken = BTreeSet::from_iter(before);
            taken.retain(|it| is_gone || now.binary_search(it).is_err());
            if taken.is_empty() {
                return Some(shown);
            }
            *now = Vec::from_iter(BTreeSet::from_iter(now.drain(..).chain(taken.iter().cloned())));
            shown.others.retain(|it| !matches!(it, Value::Text(it) if taken.contains(it)));
            shown.others.extend(taken.into_iter().map(Value::Text));
        }
        _ if is_gone => {}
        (now, before) if *now == before => return Some(shown),
        (Content::Register(_), Content::Register(before)) => {
            shown.others.retain(|it| *it != before);
            shown.others.push(before);
        }
        (Content::Counter(_), Content::Counter(_)) => {}
        (_, before) => shown.conflicts.push(before),
    }
    shown.in_doubt = true;
    if matches!(shown.content, Content::Register(_)) {
        let worse = shown.source.quality.filter(|&it| it != Quality::Good);
        shown.source.quality = worse.or(Some(Quality::Uncertain));
    }
    Some(shown)
}
