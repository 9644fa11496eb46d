//! Saving what a plant reports, in order. Whatever is not saved is logged and counted.

use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;

use anyhow::ensure;
use serde_json::json;
use tidewatch_fleet::Timestamp;
use tidewatch_observed::state::Flaw;
use tidewatch_observed::state::dictionary::SHARED;
use tidewatch_observed::state::limits::{TEXT_BYTES_MAX, UNIT_BYTES_MAX};
use tidewatch_observed::{STALE_AFTER, Value, WriteError};

use super::aside::Aside;
use super::down::Down;
use super::gone::Gone;
use super::{Backoff, LOOK_EVERY, Overflow, RETRY};
use crate::api::{Kind, Problem, Quality, Reading, Readings, Scalar, Status, Update};
use crate::client::{Client, ClientError};

/// The statuses that blame the update itself. Any other, such as a revoked token's or a full
/// disk's, is no reason to drop it.
const UPDATE_AT_FAULT: [u16; 4] = [400, 409, 413, 422];

/// Ordinary readings then fit a request, and the node's work on one stays short.
const BATCH_UPDATES_MAX: usize = 1000;
/// Of their texts. A node hangs up on a request that is far too large, which looks like an outage.
const BATCH_BYTES_MAX: usize = 256 << 10;
/// Of those that were set aside. With the longest texts they make a batch's bytes.
const ASIDE_UPDATES_MAX: usize = BATCH_BYTES_MAX / TEXT_BYTES_MAX;
const LOGGED_CHARS_MAX: usize = 256;

#[derive(Debug)]
pub enum Change {
    Update(Update),
    /// The source of the keys with this prefix has gone, so their last values are stale.
    Gone(String),
    /// The source of this key has no value just now, so its last one is bad.
    Down(String),
    /// What may have replaced this key's value was dropped. If it has one, that is bad.
    Spoilt(String),
    Dropped {
        source: String,
        why: String,
    },
}

impl Change {
    pub fn dropped(source: &str, why: impl std::fmt::Display) -> Change {
        Change::Dropped { source: source.into(), why: format!("{why:#}") }
    }
}

/// No node takes a longer text, so none is sent, or kept to be sent again.
pub fn check_texts(update: &Update) -> anyhow::Result<()> {
    let fits = texts(update).all(|text| text.len() <= TEXT_BYTES_MAX);
    ensure!(fits, "a text is over {TEXT_BYTES_MAX} bytes");
    Ok(())
}

pub(super) fn texts(
    Update { key, set, insert, remove, unit, .. }: &Update,
) -> impl Iterator<Item = &String> {
    let set = match set {
        Some(Scalar(Value::Text(text))) => Some(text),
        _ => None,
    };
    [key].into_iter().chain(set).chain(insert).chain(remove).chain(unit)
}

/// What becomes of an update that the node has no room for.
#[derive(Clone)]
enum WhenFull {
    GiveUp,
    Wait(Arc<Mutex<Overflow>>),
    SetAside(Arc<Mutex<Aside>>),
}

enum Unsaved {
    NoRoom(String),
    SetIsFull(String),
    Refused(String),
}

impl Unsaved {
    fn why(self) -> String {
        let (Unsaved::NoRoom(why) | Unsaved::SetIsFull(why) | Unsaved::Refused(why)) = self;
        why
    }
}

#[derive(Clone)]
pub struct Writer {
    pub node: Client,
    /// The key that counts what was dropped.
    dropped_key: String,
    /// Drops that the node had no room to count yet.
    uncounted: Arc<AtomicI64>,
    when_full: WhenFull,
    gone: Arc<Mutex<Gone>>,
    down: Arc<Mutex<Down>>,
    /// In place of the node's default.
    stale_after_s: Option<u32>,
}

impl Writer {
    pub fn new(node: &Client, dropped_key: String, stale_after_s: Option<u32>) -> Writer {
        let (node, uncounted, gone) = (node.clone(), Arc::default(), Arc::default());
        let (down, when_full) = (Arc::default(), WhenFull::GiveUp);
        Writer { node, dropped_key, uncounted, gone, down, when_full, stale_after_s }
    }

    /// For a source that keeps what is not yet saved. Call [`Writer::apply`] now and then, if only
    /// with nothing.
    pub fn waiting_for_room(&self, overflow: Overflow, down: Down) -> Writer {
        let when_full = WhenFull::Wait(Arc::new(Mutex::new(overflow)));
        Writer { when_full, down: Arc::new(Mutex::new(down)), ..self.clone() }
    }

    /// For one that keeps nothing, and would lose all its readings while one of them waited for room.
    /// Call [`Writer::apply`] now and then.
    pub fn setting_aside(&self) -> Writer {
        Writer {
            when_full: WhenFull::SetAside(Arc::default()),
            gone: Arc::default(),
            down: Arc::default(),
            ..self.clone()
        }
    }

    /// From now on it marks no keys stale but those that it has been given here.
    pub fn own(&self, keys: impl IntoIterator<Item = String>) {
        self.gone().own.get_or_insert_default().extend(keys);
    }

    /// Whether marks are waiting for the node to catch up.
    pub fn owes_marks(&self) -> bool {
        !self.gone().is_empty()
    }

    fn gone(&self) -> MutexGuard<'_, Gone> {
        self.gone.lock().expect("no holder panics")
    }

    fn down(&self) -> MutexGuard<'_, Down> {
        self.down.lock().expect("no holder panics")
    }

    fn aside(&self) -> Option<MutexGuard<'_, Aside>> {
        let WhenFull::SetAside(aside) = &self.when_full else { return None };
        Some(aside.lock().expect("no holder panics"))
    }

    fn overflow(&self) -> Option<MutexGuard<'_, Overflow>> {
        let WhenFull::Wait(overflow) = &self.when_full else { return None };
        Some(overflow.lock().expect("no holder panics"))
    }

    pub fn keeps_insert(&self, key: &str, text: &str) -> bool {
        self.overflow().is_some_and(|overflow| overflow.has(key, text))
    }

    /// Saves the inserts that now have room, and flushes the rest.
    fn tend(&self, overflow: &mut Overflow) {
        overflow.offer(|insert| self.giving_up().post(&[insert]).is_ok());
        let mut backoff = Backoff::of("keeping inserts");
        while let Err(error) = overflow.flush() {
            backoff.back_off(error);
        }
    }

    fn giving_up(&self) -> Writer {
        Writer { when_full: WhenFull::GiveUp, ..self.clone() }
    }

    /// Saves what was set aside, as far as there is room. With too much aside, it waits for that.
    fn look_for_room(&self) {
        let Some(mut aside) = self.aside() else { return };
        let (mut dropped, mut step) = (0, 1);
        while aside.is_due() {
            let oldest = aside.oldest(step);
            step = match (self.post(&oldest), &oldest[..]) {
                (Ok(()), _) => {
                    aside.remove(oldest.len());
                    (step * 2).min(ASIDE_UPDATES_MAX)
                }
                (Err(Unsaved::Refused(why) | Unsaved::SetIsFull(why)), [update]) => {
                    dropped += self.drop_update(update, &why);
                    aside.remove(1);
                    1
                }
                (Err(Unsaved::NoRoom(_)), [_]) => {
                    let unmarked = aside.take_unmarked();
                    unmarked
                        .chunks(ASIDE_UPDATES_MAX)
                        .for_each(|keys| _ = self.mark_overtaken(keys));
                    match aside.is_full() {
                        true => thread::sleep(RETRY),
                        false => aside.put_off(RETRY),
                    }
                    1
                }
                (Err(_), _) => 1,
            };
        }
        self.uncounted.fetch_add(dropped, Ordering::Relaxed);
    }

    /// The node's values of these keys are not the latest, which wait for room. Says whether all were marked.
    fn mark_overtaken(&self, keys: &[String]) -> bool {
        let marks = Vec::from_iter(keys.iter().map(|key| marked(key.clone(), Quality::Stale)));
        self.giving_up().post(&marks).is_ok()
            || keys.len() > 1 && keys.chunks(1).filter(|it| !self.mark_overtaken(it)).count() == 0
    }

    /// Returns once each change is saved, set aside or dropped, however long the node is away.
    pub fn apply(&self, changes: impl IntoIterator<Item = Change>) {
        let (mut batch, mut dropped) = (Batch::default(), 0);
        for change in changes {
            match change {
                Change::Update(mut update) => {
                    // The empty one takes away an earlier unit, which may be another.
                    if let Some(unit) = update.unit.as_mut().filter(|it| it.len() > UNIT_BYTES_MAX)
                    {
                        let why = format!("its unit is over {UNIT_BYTES_MAX} bytes: {unit}");
                        dropped += log_drop(&update.key, &why);
                        unit.clear();
                    }
                    // The usual age is said too, since the key may keep another from an earlier run.
                    let usual = update.source_time.map(|_| STALE_AFTER.as_secs() as u32);
                    let age = self.stale_after_s.or(update.stale_after_s).or(usual);
                    let stale_after_s = update.set.as_ref().and(age);
                    let update = Update { stale_after_s, ..update };
                    if matches!(self.when_full, WhenFull::SetAside(_)) {
                        self.gone().note(&update);
                    }
                    dropped += self.add(&mut batch, update);
                }
                Change::Gone(prefix) => {
                    dropped += self.save(&std::mem::take(&mut batch).updates);
                    let unsaved = self.aside().map_or(Vec::new(), |it| it.as_stale(&prefix));
                    let mut written = self.gone().add(prefix);
                    written.retain(|it| !self.is_aside(it));
                    dropped += unsaved.into_iter().map(|it| self.add(&mut batch, it)).sum::<i64>();
                    dropped += self.mark(&mut batch);
                    // Otherwise they have been marked with the rest.
                    written.retain(|_| self.owes_marks());
                    dropped += written.into_iter().map(|it| self.add(&mut batch, it)).sum::<i64>();
                }
                // Such a source says it again in its next session, and may say thousands at once.
                Change::Down(key) if matches!(self.when_full, WhenFull::SetAside(_)) => {
                    self.gone().note_down(&key);
                    dropped += self.add(&mut batch, marked(key, Quality::Bad));
                }
                Change::Down(key) => {
                    dropped += self.save(&std::mem::take(&mut batch).updates);
                    dropped += self.take_null(key, &mut batch);
                }
                Change::Spoilt(key) => {
                    dropped += self.save(&std::mem::take(&mut batch).updates);
                    self.spoil(&key);
                }
                Change::Dropped { source, why } => dropped += log_drop(&source, &why),
            }
        }
        dropped += self.mark(&mut batch);
        dropped += self.mark_bad(&mut batch);
        dropped += self.save(&batch.updates);
        self.look_for_room();
        self.overflow().into_iter().for_each(|mut overflow| self.tend(&mut overflow));
        let mut backoff = Backoff::of("keeping nulls");
        while let Err(error) = self.down().flush() {
            backoff.back_off(error);
        }
        self.count(dropped);
    }

    /// Rubbish must take no room, so a key is marked only if it has a value, or may turn out to have one.
    fn spoil(&self, key: &str) {
        let has_value = persist(|| match self.pages(&[("key", key), ("stale", "true")]) {
            Err(ClientError::Problem(it)) if UPDATE_AT_FAULT.contains(&it.status) => Ok(false),
            values => Ok(values?.iter().any(|it| it.kind == Kind::Register)),
        });
        if has_value || !self.read_status().1 {
            _ = self.giving_up().post(&[marked(key.into(), Quality::Bad)]);
        }
    }

    /// Returns 1, for the count.
    fn drop_update(&self, update: &Update, why: &str) -> i64 {
        if update.mark.is_none() {
            self.spoil(&update.key);
        }
        log_drop(&update.key, why)
    }

    /// Adds the marks that are due. Returns how many updates were dropped.
    fn mark(&self, batch: &mut Batch) -> i64 {
        let dropped = self.save(&std::mem::take(batch).updates);
        let marks = self.gone().settle(|prefix| {
            let mut saved = self.read_latest("prefix", prefix)?;
            saved.retain(|it| !self.aside().is_some_and(|aside| aside.has(&it.key)));
            Some(saved)
        });
        dropped + marks.into_iter().map(|it| self.add(batch, it)).sum::<i64>()
    }

    /// Marks its value, or has it wait. Returns how many updates were dropped.
    fn take_null(&self, key: String, batch: &mut Batch) -> i64 {
        let (now, has_caught_up) = self.read_status();
        let written = self.last_written(&key);
        // A mark that is dated later would move to what a dark member writes meanwhile.
        let is_early = !has_caught_up && key.starts_with(SHARED);
        if is_early && self.save(&[marked(key.clone(), Quality::Bad)]) > 0 {
            return 1;
        }
        match written {
            Some(_) if has_caught_up => self.add(batch, marked(key, Quality::Bad)),
            // A clock may have been put back since that was written.
            written if self.down().add(&key, written.unwrap_or(now).max(now)) => 0,
            _ => log_drop(&key, "too many nulls wait for the node to catch up"),
        }
    }

    /// As [`Writer::mark`], for the nulls that have waited.
    fn mark_bad(&self, batch: &mut Batch) -> i64 {
        let mut dropped = self.save(&std::mem::take(batch).updates);
        if !self.down().has_due() {
            return dropped;
        }
        let (_, true) = self.read_status() else { return dropped };
        let due = self.down().take_due();
        for (key, said) in due {
            // The mark that a shared key was given at once may have the null's very time.
            let is_later = |it: Timestamp| it > said || it == said && key.starts_with(SHARED);
            dropped += match self.last_written(&key) {
                // A time that has yet to come proves nothing.
                Some(written) if is_later(written) && written <= self.read_status().0 => 0,
                Some(_) => self.add(batch, marked(key, Quality::Bad)),
                None if self.down().await_value(&key, said) => 0,
                None => log_drop(&key, "too many nulls are of keys that have no value"),
            };
        }
        dropped
    }

    /// The node's time, and whether it has caught up.
    fn read_status(&self) -> (Timestamp, bool) {
        let Status { time, observed_caught_up, .. } = persist(|| self.node.get("/v1/status"));
        self.down().follow_clock(time.into());
        (time.into(), observed_caught_up)
    }

    fn last_written(&self, key: &str) -> Option<Timestamp> {
        persist(|| self.pages(&[("key", key), ("stale", "true")])).pop().map(|it| it.time.into())
    }

    /// Logs what was dropped, for a caller that must not wait for the node's disk. It is left to
    /// [`Writer::count_for_ever`].
    pub fn note_dropped(&self, dropped: &[(&str, String)]) {
        let dropped = dropped.iter().map(|(source, why)| log_drop(source, why)).sum();
        self.uncounted.fetch_add(dropped, Ordering::Relaxed);
    }

    pub fn count_for_ever(&self) -> ! {
        loop {
            thread::sleep(LOOK_EVERY);
            self.count(0);
        }
    }

    /// What the node refuses to count goes with the next count.
    fn count(&self, dropped: i64) {
        let due = dropped + self.uncounted.swap(0, Ordering::Relaxed);
        let count = Update { key: self.dropped_key.clone(), add: Some(due), ..Update::default() };
        if due > 0
            && let Err(why) = self.giving_up().post(&[count]).map_err(Unsaved::why)
        {
            self.uncounted.fetch_add(due, Ordering::Relaxed);
            if dropped > 0 {
                tracing::warn!(why, "can't count what was dropped yet");
            }
        }
    }

    /// The node's values under a prefix, whether or not it is current. They must not be written back.
    pub fn read(&self, prefix: &str) -> Vec<Reading> {
        persist(|| self.pages(&[("prefix", prefix), ("stale", "true")]))
    }

    /// The values of a `key` or a `prefix`, unless the node may yet learn of later ones. A bridge
    /// keeps no copy, which a restart would lose.
    pub fn read_latest(&self, by: &str, name: &str) -> Option<Vec<Reading>> {
        persist(|| {
            // Otherwise the read might wait for minutes.
            if !self.node.get::<Status>("/v1/status")?.observed_caught_up {
                return Ok(None);
            }
            match self.pages(&[(by, name)]) {
                Err(ClientError::Problem(problem)) if problem.code == "not_current" => Ok(None),
                values => values.map(Some),
            }
        })
    }

    fn pages(&self, query: &[(&str, &str)]) -> Result<Vec<Reading>, ClientError> {
        let query = serde_urlencoded::to_string(query).expect("they are strings");
        let (mut values, mut next) = (Vec::new(), Some(String::new()));
        while let Some(after) = next {
            let page: Readings = self.node.get(&format!("/v1/observed?{query}&after={after}"))?;
            values.extend(page.values);
            next = page.next;
        }
        Ok(values)
    }

    /// Saves the batch once it is full. Returns how many updates were dropped.
    fn add(&self, batch: &mut Batch, update: Update) -> i64 {
        if let Err(why) = check_texts(&update) {
            let earlier = self.save(&std::mem::take(batch).updates);
            return earlier + self.drop_update(&update, &why.to_string());
        }
        batch.bytes += texts(&update).map(String::len).sum::<usize>();
        batch.updates.push(update);
        let is_full = batch.updates.len() >= BATCH_UPDATES_MAX || batch.bytes >= BATCH_BYTES_MAX;
        if is_full { self.save(&std::mem::take(batch).updates) } else { 0 }
    }

    /// A batch is saved whole or not at all, so this halves it until the culprits stand alone.
    /// Returns how many those were.
    fn save(&self, batch: &[Update]) -> i64 {
        // None may overtake an earlier one of its key.
        if batch.iter().any(|it| self.is_aside(it)) {
            let (behind, rest): (Vec<_>, Vec<_>) =
                batch.iter().cloned().partition(|it| self.is_aside(it));
            self.aside().into_iter().for_each(|mut aside| aside.extend(&behind));
            self.look_for_room();
            return self.save(&rest);
        }
        if batch.is_empty() {
            return 0;
        }
        for Update { key, remove, .. } in batch {
            if let Some((text, mut overflow)) = remove.as_ref().zip(self.overflow()) {
                overflow.remove(key, text);
            }
        }
        match (self.post(batch), batch) {
            (Ok(()), _) => {
                batch.iter().for_each(|saved| self.down().remove(&saved.key));
                0
            }
            (Err(Unsaved::NoRoom(why)), [update]) if let Some(mut aside) = self.aside() => {
                if aside.is_empty() {
                    tracing::warn!(key = ?update.key, why, "readings are set aside until there is room");
                }
                aside.extend(batch);
                0
            }
            (Err(Unsaved::SetIsFull(why)), [Update { key, insert: Some(text), .. }])
                if let Some(mut overflow) = self.overflow() =>
            {
                // It is counted too, since nothing else tells the fleet that the set lacks it.
                tracing::warn!(?key, why, "an insert is kept until its set has room");
                overflow.insert(key, text);
                while overflow.is_full() {
                    thread::sleep(RETRY);
                    self.tend(&mut overflow);
                }
                1
            }
            (Err(unsaved), [update]) => self.drop_update(update, &unsaved.why()),
            (Err(_), _) => {
                let (earlier, later) = batch.split_at(batch.len() / 2);
                self.save(earlier) + self.save(later)
            }
        }
    }

    fn is_aside(&self, update: &Update) -> bool {
        self.aside().is_some_and(|aside| aside.has(&update.key))
    }

    fn post(&self, updates: &[Update]) -> Result<(), Unsaved> {
        // With one key for every attempt, one that timed out can't land on top of later readings.
        let (batch, key) = (json!({"updates": updates}), hex::encode(rand::random::<[u8; 16]>()));
        let mut is_marked = false;
        persist(|| match self.node.write(&batch, &key) {
            Err(ClientError::Problem(problem)) if is_for_a_full_set(updates, &problem) => {
                Ok(Err(Unsaved::SetIsFull(problem.to_string())))
            }
            Err(ClientError::Problem(problem)) if updates.len() == 1 && problem.code == "full" => {
                match self.when_full {
                    WhenFull::Wait(_) => {
                        let Update { key, set, .. } = &updates[0];
                        is_marked = is_marked
                            || set.is_some() && self.mark_overtaken(std::slice::from_ref(key));
                        Err(ClientError::Problem(problem))
                    }
                    _ => Ok(Err(Unsaved::NoRoom(problem.to_string()))),
                }
            }
            Err(ClientError::Problem(problem)) if UPDATE_AT_FAULT.contains(&problem.status) => {
                Ok(Err(Unsaved::Refused(problem.to_string())))
            }
            answer => answer.map(|_| Ok(())),
        })
    }
}

fn is_for_a_full_set(updates: &[Update], problem: &Problem) -> bool {
    let [Update { key, .. }] = updates else { return false };
    let set_is_full = WriteError::Full(Flaw::CellFull(key.clone()));
    problem.code == "full" && problem.detail == set_is_full.to_string()
}

#[derive(Default)]
struct Batch {
    updates: Vec<Update>,
    bytes: usize,
}

fn persist<T>(mut attempt: impl FnMut() -> Result<T, ClientError>) -> T {
    let mut backoff = Backoff::of("saving");
    loop {
        match attempt() {
            Ok(answer) => return answer,
            Err(error) => backoff.back_off(error.into()),
        }
    }
}

fn log_drop(source: &str, why: &str) -> i64 {
    let short = |text: &str| text.chars().take(LOGGED_CHARS_MAX).collect::<String>();
    tracing::warn!(source = ?short(source), why = ?short(why), "dropped");
    1
}

pub(super) fn marked(key: String, quality: Quality) -> Update {
    Update { key, mark: Some(quality), ..Update::default() }
}
