//! What clients had asked of some keys, read back from the ops of a run.
//!
//! A reading that gave no unit or age limit is listed with those that the key had then: as its writer
//! [remarked](Remark), or else as far as this node knew. One author's records alone can't show that another has not
//! changed them. So there a shared key keeps them only if its writer remarked that.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use tidewatch_fleet::{Roster, Timestamp};

use crate::state::batch::{Batch, Op, Step};
use crate::state::contribution::Contribution;
use crate::state::dictionary::{SHARED, Slot};
use crate::state::entry::{Body, Entry};
use crate::state::holding::Holding;
use crate::state::pack::Unpack;
use crate::state::remark::Remark;
use crate::state::run::Run;
use crate::state::source::{Quality, Source};
use crate::state::vector::{KeyId, Place};
use crate::update::Action;
use crate::view::View;

pub struct Past {
    pub place: Place,
    pub time: Timestamp,
    pub slot: Slot,
    pub action: Action,
    /// Its unit was given in another start, or by another member.
    pub is_inherited: bool,
    /// The key's session has ended since then, so its source may have said what nobody saved.
    pub unheard_since: Option<Timestamp>,
}

/// How a key that a bridge wrote last stands with its source, and when that was last heard.
#[derive(Clone, Copy)]
pub(super) enum Tie {
    Heard(u32, Timestamp),
    /// It was marked `stale` there, which is only when the loss was noticed.
    Lost(Place, Timestamp),
}

impl Tie {
    pub fn before(base: &Contribution, key: &str) -> Option<Tie> {
        let entries = base.entries_of(key);
        let tied = entries.iter().filter_map(|entry| match &entry.body {
            Body::Value(measured) => Some((entry.time, measured.session?)),
            Body::Set(session) => Some((entry.time, (*session)?)),
            _ => None,
        });
        let (time, session) = tied.max()?;
        let mut marks =
            entries.iter().filter(|it| matches!(it.body, Body::Mark(Quality::Stale, _)));
        let mark = marks.find(|it| it.time >= time);
        Some(mark.map_or(Tie::Heard(session, time), |it| Tie::Lost(it.place(), time)))
    }

    /// Gives [`Past::unheard_since`] of the key's next op.
    fn step(
        last: &mut Option<Tie>,
        op: &Op,
        (place, time, session): (Place, Timestamp, Option<u32>),
    ) -> Option<Timestamp> {
        if let Some(Tie::Heard(_, heard)) = *last
            && (matches!(op, Op::Mark(Quality::Stale, _))
                || Remark::of(op) == Some(Remark::Unheard))
        {
            *last = Some(Tie::Lost(place, heard));
        }
        let is_write = matches!(op, Op::Set(..) | Op::Insert(_) | Op::Remove(..));
        // The outage's open gap ends at a write by hand or a deletion, and must stay listed.
        if let Some(Tie::Lost(at, since)) = *last
            && (is_write && session.is_none() || matches!(op, Op::Delete(_)))
        {
            *last = Some(Tie::Lost(at, time));
            return Some(since);
        }
        is_write.then_some(())?;
        match last.replace(Tie::Heard(session?, time))? {
            Tie::Heard(earlier, since) => (session != Some(earlier)).then_some(since),
            Tie::Lost(at, since) => (at != place).then_some(since),
        }
    }
}

/// The unit and age limit that `base` holds for a key, and those of them that the start of `run` gave.
fn words_before(run: &Run, base: &Contribution, key: &str) -> (Source, Source) {
    let (mut held, mut given) = (Source::default(), Source::default());
    for entry in base.entries_of(key) {
        let is_given = entry.dot.place.start == run.start;
        for words in [&mut held].into_iter().chain(is_given.then_some(&mut given)) {
            match &entry.body {
                Body::Unit(unit) => words.unit = Some(unit.clone()),
                Body::AgeLimit(seconds) => words.stale_after_s = Some(*seconds),
                _ => {}
            }
        }
    }
    (held, given)
}

/// Of those batches of `run` that `base` does not have, which led to `end`. Where a key has `kept` none, only `base`
/// says what unit and age limit it had.
pub fn of(
    run: &Run,
    [base, end]: [&Contribution; 2],
    (is_wanted, is_one_author): (impl Fn(Slot) -> bool, bool),
    kept: impl Fn(&str, &Source) -> Option<Source>,
) -> Vec<Past> {
    let before = |key| {
        let (held, given) = words_before(run, base, key);
        (kept(key, &held).unwrap_or(held), given, Tie::before(base, key))
    };
    let (mut by_slot, mut found) = (BTreeMap::new(), Vec::new());
    let mut place = Place { start: run.start, sequence: base.vector.reached(run.start) };
    let (mut time, mut rest) =
        (base.time, Unpack(run.batches_after(place.sequence).unwrap_or_default()));
    while let Ok((batch, _)) = Batch::unpack(&mut rest) {
        (time, place.sequence) = (batch.time(time), place.sequence + 1);
        let (mut session, mut remarked) = (None, BTreeMap::<Slot, Source>::new());
        // By slot, what the batch has given, or None if it says that all which is kept stands.
        let mut proven = BTreeMap::<Slot, Option<Source>>::new();
        for step in batch.steps {
            if let Step::Tie(id) = step {
                session = Some(id);
            }
            let Step::Apply(slot, op) = step else { continue };
            if !is_wanted(slot) {
                continue;
            }
            let (kept, given, tie) =
                by_slot.entry(slot).or_insert_with(|| before(end.keys.key(slot)));
            match Remark::of(&op) {
                Some(Remark::Unit(it)) => {
                    (kept.unit, remarked.entry(slot).or_default().unit) = (None, Some(it));
                }
                Some(Remark::AgeLimit(it)) => {
                    (kept.stale_after_s, remarked.entry(slot).or_default().stale_after_s) =
                        (None, it);
                }
                Some(Remark::ByHand) => session = None,
                Some(Remark::AsKept) => _ = proven.insert(slot, None),
                Some(Remark::Unheard) | None => {}
            }
            let unheard_since = Tie::step(tie, &op, (place, time, session));
            let mut is_inherited = false;
            let action = match op {
                Op::Set(value, source, same) => {
                    let unit = source.unit.clone().or(given.unit.clone().filter(|_| same.unit));
                    let limit =
                        source.stale_after_s.or(given.stale_after_s.filter(|_| same.age_limit));
                    let mut proven = (is_one_author && end.keys.key(slot).starts_with(SHARED))
                        .then(|| proven.entry(slot).or_insert(Some(Source::default())).as_mut())
                        .flatten();
                    for words in [&mut *given, &mut *kept].into_iter().chain(proven.as_deref_mut())
                    {
                        words.unit = unit.clone().or(mem::take(&mut words.unit));
                        words.stale_after_s = limit.or(words.stale_after_s);
                    }
                    let kept = proven.unwrap_or(kept);
                    let seen = remarked.get(&slot).cloned().unwrap_or_default();
                    let unit = kept.unit.clone().or(seen.unit).filter(|it| !it.is_empty());
                    is_inherited = unit.is_some() && unit != given.unit;
                    let stale_after_s = kept.stale_after_s.or(seen.stale_after_s);
                    Action::reading(
                        value,
                        Source { unit, stale_after_s, ..source.resolved_at(time) },
                    )
                }
                Op::Delete(_) => {
                    (*given, *kept) = Default::default();
                    remarked.remove(&slot);
                    proven.remove(&slot);
                    Action::Delete
                }
                Op::Add(amount) => Action::Add(amount),
                Op::Insert(element) => Action::Insert(element),
                Op::Remove(element, _) => Action::Remove(element),
                Op::Mark(quality, _) => Action::Mark(quality),
                _ => continue,
            };
            found.push(Past { place, time, slot, action, is_inherited, unheard_since });
        }
    }
    found
}

/// When `key` was last heard before `time`, on any of its author's branches that go on from what `base` has of it. A
/// restored backup goes on from an old value, and the lost disk's records have the later ones, with their own outages.
pub fn last_heard(
    own: &Holding,
    base: &Contribution,
    key: &str,
    time: Timestamp,
) -> Option<Timestamp> {
    let is_value = |it: &Entry| matches!(it.body, Body::Value(_) | Body::Set(_));
    let places =
        Vec::from_iter(base.entries_of(key).into_iter().filter(is_value).map(|it| it.place()));
    let goes_on =
        |it: &&Contribution| !places.is_empty() && places.iter().all(|&at| it.vector.covers(at));
    let ties = own
        .branches()
        .iter()
        .map(|it| &it.contribution)
        .filter(goes_on)
        .filter_map(|it| Tie::before(it, key));
    ties.map(|(Tie::Heard(_, at) | Tie::Lost(_, at))| at).filter(|&at| at <= time).max()
}

/// What readers showed for `key` just before `run`, by the `holdings` of its author and of any others. Of its
/// author's branches, one that may be the later is left out.
pub fn shown_before<'a>(
    run: &Run,
    key: &str,
    roster: &Arc<Roster>,
    holdings: impl Iterator<Item = &'a Holding> + Clone,
) -> Option<Source> {
    let is_own = |it: &&Holding| it.branches().first().is_some_and(|it| it.author == run.author);
    let (keys, mut earlier) = (KeyId::all_of(roster.get(run.author)?), Holding::default());
    let own = holdings.clone().find(is_own).filter(|it| it.branches().len() > 1);
    for branch in own.iter().flat_map(|it| it.branches()) {
        let lineage = &own?.facts(&keys).lineage;
        let (place, seniority) = (branch.seal.place, |it| lineage.seniority(it));
        let is_earlier =
            lineage.is_before(place, run.end()) || seniority(place.start) < seniority(run.start);
        (is_earlier || run.follows(place)).then(|| earlier.admit(branch, None));
    }
    let holdings = holdings.map(|it| if own.is_some() && is_own(&it) { &earlier } else { it });
    Some(View::of(roster.clone(), holdings).get(key)?.source)
}

/// The same for a run of format 8, which kept a unit only from its `base` and from keys that came before its own.
pub fn left_by_former_keys(
    run: &Run,
    base: &Contribution,
    key: &str,
    roster: &Arc<Roster>,
    own: &Holding,
) -> Option<Source> {
    let (keys, mut earlier) = (KeyId::all_of(roster.get(run.author)?), Holding::default());
    let former = &keys[..keys.iter().position(|&it| it == run.end().key())?];
    own.branches().iter().find(|it| former.contains(&it.key()))?;
    for branch in own.branches() {
        if former.contains(&branch.key()) || std::ptr::eq(&branch.contribution, base) {
            earlier.admit(branch, None);
        }
    }
    Some(View::of(roster.clone(), [&earlier]).get(key)?.source)
}

impl Action {
    pub(crate) fn reading(value: crate::Value, source: Source) -> Action {
        if source.is_empty() { Action::Set(value) } else { Action::Measure(value, source) }
    }
}
