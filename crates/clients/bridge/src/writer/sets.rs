//! Saving a plant's sets: one that is said whole, and an insert for which its set has no room.

use std::collections::BTreeSet;
use std::sync::MutexGuard;
use std::thread;
use std::time::Duration;

use tidewatch_api_types::{Kind, Quality, Time, Update};
use tidewatch_observed::state::dictionary::SHARED;

use super::{Batch, WhenFull, Writer, log_drop, marked};
use crate::chain::{Date, Vouched, Write};
use crate::{Backoff, RETRY, Sets, uptime};

#[derive(Debug)]
pub enum SetChange {
    Insert(String),
    Remove(String),
    /// All that the source has in the set.
    Whole(BTreeSet<String>),
}

impl Writer {
    /// A message that is not good, or is dated before an earlier one, may raise an alarm and clears none. It marks
    /// its set. Returns how many updates were dropped.
    pub(super) fn change_set(
        &self,
        batch: &mut Batch,
        (key, change): (&str, SetChange),
        (time, quality): (Option<Time>, Option<Quality>),
        mut date: Date,
    ) -> i64 {
        let update = Update { key: key.into(), ..Update::default() };
        let insert = |text| Update { insert: Some(text), ..update.clone() };
        let (mut flaw, mut dropped) = (quality.filter(|&it| it != Quality::Good), 0);
        if let Some(time) = time {
            let timed = Update { source_time: Some(time), ..update.clone() };
            let is_overtaken = self.hear(timed, Some(Duration::ZERO)).date.is_none();
            flaw = flaw.or(is_overtaken.then_some(Quality::Stale));
            let age = jiff::Timestamp::now().duration_since(time.0).try_into().unwrap_or_default();
            date = self.session().chain.backdate(date, age, uptime());
        }
        if flaw.is_some() || matches!(change, SetChange::Whole(_)) {
            dropped += self.flush(batch);
        }
        let mut writes = match (change, flaw) {
            (SetChange::Insert(text), None) => vec![self.hear(insert(text), date)],
            (SetChange::Remove(text), None) => {
                vec![self.hear(Update { remove: Some(text), ..update.clone() }, date)]
            }
            (SetChange::Whole(elements), None) => self.make_whole(key, &elements, date),
            (SetChange::Insert(text), _) => vec![Write::undated(insert(text))],
            (SetChange::Whole(all), _) => all.into_iter().map(insert).map(Write::undated).collect(),
            (SetChange::Remove(_), _) => {
                dropped +=
                    log_drop(key, "a removal is not good, or is older than the last message");
                Vec::new()
            }
        };
        if let Some(flaw) = flaw {
            self.session().chain.break_key(key);
            writes.push(marked(key.into(), flaw));
        }
        dropped + writes.into_iter().map(|it| self.add(batch, it)).sum::<i64>()
    }

    pub(super) fn sets(&self) -> Option<MutexGuard<'_, Sets>> {
        let WhenFull::Wait(sets) = &self.when_full else { return None };
        Some(sets.lock().expect("no holder panics"))
    }

    pub fn keeps_insert(&self, key: &str, text: &str) -> bool {
        self.sets().is_some_and(|sets| sets.overflow.has(key, text))
    }

    /// Says whether it could. The set lacks an element meanwhile, and so is marked.
    pub(super) fn keep_insert(&self, Update { key, insert, .. }: &Update, why: &str) -> bool {
        let Some((text, mut sets)) = insert.as_ref().zip(self.sets()) else { return false };
        tracing::warn!(?key, why, "an insert is kept until its set has room");
        sets.overflow.insert(key, text);
        let was_whole = self.session().chain.break_key(key);
        if was_whole {
            self.spoil(key);
        }
        while sets.overflow.is_full() {
            thread::sleep(RETRY);
            self.tend(&mut sets);
        }
        true
    }

    /// Saves the inserts that now have room, and flushes the rest.
    pub(super) fn tend(&self, Sets { overflow, raised }: &mut Sets) {
        overflow.offer(|insert| self.giving_up().post(&[Write::undated(insert)]).is_ok());
        let mut backoff = Backoff::of("keeping inserts");
        while let Err(error) = overflow.flush().and_then(|()| raised.flush()) {
            backoff.back_off(error);
        }
    }

    /// Before they are sent.
    pub(super) fn note_elements(&self, writes: &[Write]) {
        let Some(mut sets) = self.sets() else { return };
        for Update { key, insert, remove, .. } in writes.iter().map(|it| &it.update) {
            if let Some(text) = remove {
                sets.overflow.remove(key, text);
                sets.raised.remove(key, text);
            } else if let Some(text) = insert.as_ref().filter(|_| key.starts_with(SHARED))
                && !sets.raised.is_full()
            {
                sets.raised.insert(key, text);
            }
        }
    }

    /// The writes that make the plant's part of a set these `elements`. Only the last has the date, so the
    /// set is not current half way.
    fn make_whole(&self, key: &str, elements: &BTreeSet<String>, date: Date) -> Vec<Write> {
        // Until it has caught up, the node may not know all of its own part.
        let date = date.filter(|_| !key.starts_with(SHARED) || self.has_caught_up());
        let shown = self.value(key);
        let is_a_set = shown.as_ref().is_none_or(|it| it.kind == Kind::Set);
        let is_sure = shown.as_ref().is_some_and(|it| !it.in_doubt && it.quality.is_none());
        let held: BTreeSet<String> =
            shown.and_then(|it| serde_json::from_value(it.value).ok()).unwrap_or_default();
        let mut raised = BTreeSet::new();
        if let Some(mut sets) = self.sets() {
            sets.overflow.of(key).iter().for_each(|text| sets.overflow.remove(key, text));
            raised = sets.raised.of(key);
            raised.difference(elements).for_each(|text| sets.raised.remove(key, text));
        }
        let chain = &mut self.session().chain;
        let is_current = is_a_set && is_sure && chain.is_whole(key) && chain.is_vouched_for(key);
        let update = Update { key: key.into(), ..Update::default() };
        let remove = |text: &String| Update { remove: Some(text.clone()), ..update.clone() };
        let own = if key.starts_with(SHARED) { &raised } else { &held };
        // A deletion also takes what a lost disk had, and the node has yet to learn of.
        let mut updates = match is_a_set && !is_current && !key.starts_with(SHARED) {
            true => vec![Update { delete: true, ..update.clone() }],
            // A removal would take another plant's alarm of that name too.
            false if key.starts_with(SHARED) && !(is_current && own.is_subset(elements)) => {
                vec![Update { vacate: true, ..update.clone() }]
            }
            false => own.difference(elements).map(remove).collect(),
        };
        // A shared set's copy may be another member's, or be under a removal that is still on its way here.
        let is_there =
            |text: &String| is_current && !key.starts_with(SHARED) && held.contains(text);
        let new = elements.iter().filter(|text| !is_there(text)).cloned();
        updates.extend(new.map(|text| Update { insert: Some(text), ..update.clone() }));
        match date {
            Some(date) if is_current && updates.is_empty() => {
                chain.renew(key, Vouched::Set, date, uptime());
                return Vec::new();
            }
            Some(_) => chain.mend_set(key),
            None => _ = chain.break_key(key),
        }
        // A removal that finds nothing makes an empty set.
        let last =
            updates.pop_if(|it| !it.delete && !it.vacate).unwrap_or_else(|| remove(&String::new()));
        updates.into_iter().map(Write::undated).chain([Write { update: last, date }]).collect()
    }
}
