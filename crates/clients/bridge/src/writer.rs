//! Saving what a plant reports, in order. Whatever is not saved is logged and counted.
//!
//! The [chain](super::chain) says which of it is vouched for.

mod sets;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{anyhow, ensure};
use serde_json::json;
use tidewatch_api_types::{
    Kind, Problem, Quality, Reading, Readings, Saved, Scalar, Status, Time, Update,
};
use tidewatch_client::{Client, ClientError};
use tidewatch_observed::sessions::SESSIONS_KEY;
use tidewatch_observed::state::Flaw;
use tidewatch_observed::state::limits::{TEXT_BYTES_MAX, UNIT_BYTES_MAX};
use tidewatch_observed::{STALE_AFTER, Value, WriteError};

pub use self::sets::SetChange;
use super::aside::Aside;
use super::chain::{Date, Write};
use super::session::Session;
use super::{Backoff, LOOK_EVERY, RETRY, Reporter, Sets, uptime};

/// The statuses that blame the update itself. Any other, such as a revoked token's or a full
/// disk's, is no reason to drop it.
const UPDATE_AT_FAULT: [u16; 4] = [400, 409, 413, 422];

/// Ordinary readings then fit a request, and the node's work on one stays short.
const BATCH_UPDATES_MAX: usize = 1000;
/// Of their texts. A node hangs up on a request that is far too large, which looks like an outage.
const BATCH_BYTES_MAX: usize = 256 << 10;
/// Of those that were set aside. With the longest texts they make a batch's bytes.
const ASIDE_UPDATES_MAX: usize = BATCH_BYTES_MAX / TEXT_BYTES_MAX;
/// An edge node's devices are born right behind it.
const BIRTHS_WAIT: Duration = Duration::from_secs(2);
/// They take about as long as reading all of a large plant.
const SINGLE_READS_MAX: usize = 1000;
const LISTING_WAIT: Duration = Duration::from_secs(3);
const LOGGED_CHARS_MAX: usize = 256;

#[derive(Debug)]
pub enum Change {
    /// Its source gives it as the present value.
    Update(Update),
    /// Its source does not say whether it has given a later one.
    Said(Update),
    /// Readings of one key that are only for history, and the value that stands.
    Backfill {
        past: Vec<Update>,
        present: Update,
    },
    /// With the time and the quality that its source gave it, if any.
    OfSet {
        key: String,
        change: SetChange,
        time: Option<Time>,
        quality: Option<Quality>,
    },
    /// A message that should have had this key came without it.
    Absent(String),
    /// Some readings of this key were lost here, so history is to have a gap before its next.
    Missed(String),
    /// As [`Change::Down`], at this time of its source.
    Failed(String, Time),
    /// Anything may have been missed here.
    Break,
    /// The part of the source whose keys have this prefix has gone, so their last values are stale.
    Gone(String),
    /// That part is saying all its keys again, and nothing was lost. Those that it leaves out have gone.
    Reborn(String),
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
    Wait(Arc<Mutex<Sets>>),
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
    reporter: Reporter,
    session: Arc<Mutex<Session>>,
    /// The node's latest, with which it applies a batch once or says that it can't tell.
    ticket: Arc<Mutex<Option<String>>>,
    stale_after_s: u32,
}

/// The source is heard until this is dropped.
#[must_use]
pub struct Heard<'a>(&'a Writer);

impl Drop for Heard<'_> {
    fn drop(&mut self) {
        self.0.session().end(&self.0.reporter);
    }
}

impl Writer {
    pub fn new(
        node: &Client,
        reporter: &Reporter,
        dropped_key: String,
        stale_after_s: Option<u32>,
    ) -> Writer {
        // A sensor can fall silent behind a source that is heard.
        let stale_after_s = stale_after_s.unwrap_or(STALE_AFTER.as_secs() as u32);
        Writer {
            node: node.clone(),
            dropped_key,
            uncounted: Arc::default(),
            when_full: WhenFull::GiveUp,
            reporter: reporter.clone(),
            session: Arc::new(Mutex::new(Session::new(stale_after_s))),
            ticket: Arc::default(),
            stale_after_s,
        }
    }

    /// For a source that keeps what is not yet saved.
    pub fn waiting_for_room(&self, sets: Sets) -> Writer {
        self.for_a_source(WhenFull::Wait(Arc::new(Mutex::new(sets))))
    }

    /// For one that keeps nothing, and would lose all its readings while one of them waited for room.
    pub fn setting_aside(&self) -> Writer {
        self.for_a_source(WhenFull::SetAside(Arc::default()))
    }

    fn for_a_source(&self, when_full: WhenFull) -> Writer {
        let session = Arc::new(Mutex::new(Session::new(self.stale_after_s)));
        Writer { when_full, session, ..self.clone() }
    }

    fn node_name(&self) -> &str {
        self.dropped_key.split('/').next().unwrap_or_default()
    }

    /// By how much a date may be too early, at no cost.
    pub fn slack(&self) -> Duration {
        self.session().chain.slack()
    }

    /// Call [`Writer::apply`] every two seconds meanwhile, if only with nothing.
    pub fn hear_source(&self) -> Heard<'_> {
        self.begin_session();
        // Values that came before the node's list would be stale for a moment.
        let (began, id) = (Instant::now(), self.session().id(&self.reporter).unwrap_or_default());
        let node = self.node_name();
        let is_listed =
            |it: &Reading| it.value.as_str().is_some_and(|it| it.contains(&id.to_string()));
        while began.elapsed() < LISTING_WAIT
            && !self.read(&format!("{node}{SESSIONS_KEY}")).iter().any(is_listed)
        {
            thread::sleep(LISTING_WAIT / 40);
        }
        Heard(self)
    }

    /// Something of the source may have been missed, so its values are stale until it gives them again.
    fn begin_session(&self) {
        if let Some(mut aside) = self.aside() {
            let unsaved = aside.as_stale("");
            aside.extend(&unsaved);
        }
        self.session().begin(&self.reporter);
    }

    /// Says once that the node has lost values, so that the source must be asked for them all.
    pub fn take_loss(&self) -> bool {
        let mut session = self.session();
        session.id(&self.reporter);
        std::mem::take(&mut session.follows_a_loss)
    }

    fn session(&self) -> MutexGuard<'_, Session> {
        self.session.lock().expect("no holder panics")
    }

    fn ticket(&self) -> MutexGuard<'_, Option<String>> {
        self.ticket.lock().expect("no holder panics")
    }

    fn aside(&self) -> Option<MutexGuard<'_, Aside>> {
        let WhenFull::SetAside(aside) = &self.when_full else { return None };
        Some(aside.lock().expect("no holder panics"))
    }

    fn giving_up(&self) -> Writer {
        Writer { when_full: WhenFull::GiveUp, ..self.clone() }
    }

    /// Saves what was set aside, as far as there is room. With too much aside, it waits for that.
    fn look_for_room(&self) {
        let Some(mut aside) = self.aside() else { return };
        let (mut dropped, mut step) = (0, 1);
        while aside.is_due() {
            let mut oldest = aside.oldest(step);
            if self.part(&oldest).is_some() {
                oldest.truncate(1);
            }
            step = match (self.post(&oldest), &oldest[..]) {
                (Ok(()), _) => {
                    aside.remove(oldest.len());
                    (step * 2).min(ASIDE_UPDATES_MAX)
                }
                (Err(Unsaved::Refused(why) | Unsaved::SetIsFull(why)), [write]) => {
                    dropped += self.drop_update(&write.update, &why);
                    aside.remove(1);
                    1
                }
                (Err(Unsaved::NoRoom(_)), [_]) => {
                    let mut unmarked = aside.take_unmarked();
                    let is_settled =
                        |key: &String| self.mark_overtaken(key) || !self.has_value(key);
                    let settled = unmarked.iter().take_while(|it| is_settled(it)).count();
                    aside.keep_unmarked(unmarked.split_off(settled));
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

    /// The node's value of this key is not the latest, which waits for room. A mark may find none either.
    fn mark_overtaken(&self, key: &str) -> bool {
        self.giving_up().post(&[marked(key.into(), Quality::Stale)]).is_ok()
    }

    /// For changes that the source has only just made.
    pub fn apply(&self, changes: impl IntoIterator<Item = Change>) {
        let date = Some(uptime());
        self.apply_dated(changes.into_iter().map(|change| (change, date)));
    }

    /// Returns once each change is saved, set aside or dropped, however long the node is away.
    pub fn apply_dated(&self, changes: impl IntoIterator<Item = (Change, Date)>) {
        let (mut batch, mut dropped) = (Batch::default(), 0);
        let mut reached = None;
        for (change, date) in changes {
            reached = reached.max(date);
            let change = match change {
                Change::Update(it) | Change::Said(it) if self.blanks_a_number(&batch, &it) => {
                    match it.source_time {
                        Some(time) => Change::Failed(it.key, time),
                        None => Change::Down(it.key),
                    }
                }
                other => other,
            };
            match change {
                Change::Update(update) => dropped += self.add(&mut batch, Write { update, date }),
                Change::Said(update) => dropped += self.add(&mut batch, self.hear(update, date)),
                Change::Backfill { past, present } => {
                    dropped += self.backfill(&mut batch, past, &Write { update: present, date });
                }
                Change::OfSet { key, change, time, quality } => {
                    dropped += self.change_set(&mut batch, (&key, change), (time, quality), date);
                }
                Change::Absent(key) => _ = batch.absent.insert(key),
                Change::Missed(key) => dropped += self.add(&mut batch, marked(key, Quality::Stale)),
                Change::Failed(key, time) => {
                    let null = Update { key, source_time: Some(time), ..Update::default() };
                    let key = self.hear(null, date).update.key;
                    self.session().chain.break_key(&key);
                    dropped += self.add(&mut batch, marked(key, Quality::Bad));
                }
                Change::Break => {
                    // First, or what came just before the loss would be good for a moment.
                    self.session().end(&self.reporter);
                    dropped += self.flush(&mut batch);
                    self.begin_session();
                }
                Change::Reborn(prefix) if self.aside().is_none_or(|it| it.is_empty()) => {
                    dropped += self.flush(&mut batch);
                    self.session().await_again(&prefix, date.unwrap_or_else(uptime) + BIRTHS_WAIT);
                }
                Change::Gone(prefix) | Change::Reborn(prefix) => {
                    dropped += self.flush(&mut batch);
                    self.session().await_again(&prefix, Duration::ZERO);
                    dropped += self.mark_gone(Duration::ZERO, Some(&prefix));
                }
                Change::Down(key) => {
                    self.session().chain.break_key(&key);
                    dropped += self.add(&mut batch, marked(key, Quality::Bad));
                }
                Change::Spoilt(key) => {
                    dropped += self.flush(&mut batch);
                    self.spoil(&key);
                }
                Change::Dropped { source, why } => dropped += log_drop(&source, &why),
            }
        }
        dropped += self.flush(&mut batch);
        dropped += self.mark_gone(reached.unwrap_or_else(uptime), None);
        self.look_for_room();
        self.sets().into_iter().for_each(|mut sets| self.tend(&mut sets));
        self.mark_due();
        let session = self.session().id(&self.reporter);
        // Otherwise an old value would pass for the present one.
        if let Some(id) = session.filter(|_| self.aside().is_none_or(|it| it.is_all_marked())) {
            self.reporter.keep_session(id);
        }
        self.count(dropped);
    }

    /// Marks the keys that were awaited `until` then, and those under `prefix` that are aside. The marks are a
    /// batch of their own, so that history has a gap before each key's next reading.
    fn mark_gone(&self, until: Duration, prefix: Option<&str>) -> i64 {
        let keys = self.session().take_overdue(until);
        let mut marks = Vec::from_iter(keys.iter().map(|it| marked(it.clone(), Quality::Stale)));
        marks.retain(|it| !self.is_aside(it));
        if let Some(aside) = self.aside().filter(|_| prefix.is_some() || !keys.is_empty()) {
            let unsaved = aside.as_stale(prefix.unwrap_or_default()).into_iter();
            marks.extend(unsaved.filter(|it| prefix.is_some() || keys.contains(&it.update.key)));
        }
        let batch = &mut Batch::default();
        marks.into_iter().map(|it| self.add(batch, it)).sum::<i64>() + self.flush(batch)
    }

    /// An empty text is a value where the key holds texts. Elsewhere it is a source's way to say that it has none.
    fn blanks_a_number(&self, batch: &Batch, Update { key, set, .. }: &Update) -> bool {
        if !matches!(set, Some(Scalar(Value::Text(text))) if text.trim().is_empty()) {
            return false;
        }
        let mut unsaved =
            batch.writes.iter().rev().map(|it| &it.update).filter(|it| it.key == *key);
        match unsaved.find_map(|it| it.set.as_ref()) {
            Some(Scalar(last)) => !matches!(last, Value::Text(_)),
            None if self.session().chain.holds(key, &json!(set)) => false,
            None => self.value(key).is_some_and(|it| it.value.is_number() || it.value.is_boolean()),
        }
    }

    fn hear(&self, update: Update, date: Date) -> Write {
        let (mut write, clock) = (Write { update, date }, jiff::Timestamp::now());
        let is_needed = self.session().chain.needs_earlier(&write, clock);
        let earlier = is_needed.then(|| self.value(&write.update.key)).flatten();
        let own = earlier.filter(|it| it.author == self.node_name());
        self.session().chain.hear(&mut write, own.as_ref(), clock);
        write
    }

    /// History is made of writes, and the last write stands. So each batch ends with the present value.
    fn backfill(&self, batch: &mut Batch, past: Vec<Update>, present: &Write) -> i64 {
        let (mut dropped, mut past) = (0, past.into_iter().peekable());
        while let Some(update) = past.next() {
            dropped += self.push(batch, Write::undated(update));
            if batch.is_full() || past.peek().is_none() {
                dropped += self.add(batch, present.clone());
            }
        }
        dropped
    }

    /// It comes before the session is reported again, which a wait for the node has stopped.
    fn mark_due(&self) {
        let mut due = self.session().chain.take_due(uptime());
        let shown = self.values(&Vec::from_iter(due.iter().map(|it| &*it.0)));
        due.retain(|(key, vouched)| {
            shown.get(key).is_some_and(|it| vouched.is_shown_by(it, self.node_name()))
        });
        let marks = Vec::from_iter(due.into_iter().map(|(key, _)| marked(key, Quality::Stale)));
        marks.chunks(BATCH_UPDATES_MAX).for_each(|marks| self.mark_or_abandon(marks));
    }

    /// Rubbish must take no room, so a key is marked only if it has a value, or may turn out to have one.
    fn spoil(&self, key: &str) {
        self.session().chain.break_key(key);
        if self.has_value(key) || !self.has_caught_up() {
            self.mark_or_abandon(&[marked(key.into(), Quality::Bad)]);
        }
    }

    fn mark_or_abandon(&self, marks: &[Write]) {
        match (self.giving_up().post(marks), marks) {
            // A key that no node takes has no value.
            (Ok(()), _) | (Err(Unsaved::Refused(_)), [_]) => {}
            _ => self.session().abandon(&self.reporter),
        }
    }

    fn has_value(&self, key: &str) -> bool {
        self.value(key).is_some_and(|it| it.kind != Kind::Counter)
    }

    /// Whether or not the node is current.
    fn value(&self, key: &str) -> Option<Reading> {
        persist(|| match self.pages(&[("key", key), ("stale", "true")]) {
            Err(ClientError::Problem(it)) if UPDATE_AT_FAULT.contains(&it.status) => Ok(None),
            values => Ok(values?.pop()),
        })
    }

    /// Of some keys in order, and perhaps of others. To ask for each of many would outlast the session.
    fn values(&self, keys: &[&str]) -> BTreeMap<String, Reading> {
        let by_owner = keys.chunk_by(|a, b| a.split('/').next() == b.split('/').next());
        let read = |keys: &[&str]| match *keys {
            [first, .., last] if keys.len() > SINGLE_READS_MAX => {
                let alike = first.chars().zip(last.chars()).take_while(|(a, b)| a == b);
                self.read(&String::from_iter(alike.map(|it| it.0)))
            }
            _ => keys.iter().filter_map(|key| self.value(key)).collect(),
        };
        by_owner.flat_map(read).map(|it| (it.key.clone(), it)).collect()
    }

    /// Returns 1, for the count.
    fn drop_update(&self, update: &Update, why: &str) -> i64 {
        if update.mark.is_none() {
            self.spoil(&update.key);
        }
        log_drop(&update.key, why)
    }

    /// Until then, the node may know of only some of its keys.
    pub fn has_caught_up(&self) -> bool {
        persist(|| self.node.get::<Status>("/v1/status")).observed_caught_up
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
            && let Err(why) = self.giving_up().post(&[Write::undated(count)]).map_err(Unsaved::why)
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

    /// A key's value, unless the node may yet learn of a later one.
    pub fn read_latest(&self, key: &str) -> Option<Vec<Reading>> {
        // Otherwise the read might wait for minutes.
        self.has_caught_up().then_some(())?;
        persist(|| match self.pages(&[("key", key)]) {
            Err(ClientError::Problem(problem)) if problem.code == "not_current" => Ok(None),
            values => values.map(Some),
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
    fn add(&self, batch: &mut Batch, write: Write) -> i64 {
        let dropped = self.push(batch, write);
        dropped + if batch.is_full() { self.flush(batch) } else { 0 }
    }

    fn push(&self, batch: &mut Batch, mut write: Write) -> i64 {
        write.date.take_if(|date| self.session().chain.is_too_old(*date, uptime()));
        let (update, mut dropped) = (&mut write.update, 0);
        // The empty one takes away an earlier unit, which may be another.
        if let Some(unit) = update.unit.as_mut().filter(|it| it.len() > UNIT_BYTES_MAX) {
            let why = format!("its unit is over {UNIT_BYTES_MAX} bytes: {unit}");
            dropped += log_drop(&update.key, &why);
            unit.clear();
        }
        update.stale_after_s = update.set.as_ref().map(|_| self.stale_after_s);
        if let Err(why) = check_texts(update) {
            return dropped + self.flush(batch) + self.drop_update(update, &why.to_string());
        }
        batch.absent.remove(&update.key);
        batch.bytes += texts(update).map(String::len).sum::<usize>();
        batch.writes.push(write);
        dropped
    }

    fn flush(&self, batch: &mut Batch) -> i64 {
        let Batch { writes, absent, .. } = std::mem::take(batch);
        let dropped = self.save(&writes);
        absent.iter().for_each(|key| self.session().chain.miss(key, uptime()));
        dropped
    }

    /// Whether the chain vouches for what these leave in each of their keys.
    fn verdicts<'a>(&self, writes: &'a [Write]) -> BTreeMap<&'a str, bool> {
        let session = self.session();
        let verdict = |it: &'a Write| Some((&*it.update.key, session.chain.vouches_for(it)?));
        let mut last = BTreeMap::new();
        last.extend(writes.iter().filter_map(verdict));
        last
    }

    /// A batch has one session. So one that leaves values of both kinds is cut in two, by its keys.
    fn part(&self, writes: &[Write]) -> Option<(Vec<Write>, Vec<Write>)> {
        let verdicts = self.verdicts(writes);
        let has = |verdict| verdicts.values().any(|&it| it == verdict);
        let is_first = |it: &Write| verdicts.get(&*it.update.key) != Some(&true);
        (has(true) && has(false)).then(|| writes.iter().cloned().partition(is_first))
    }

    /// A batch is saved whole or not at all, so this halves it until the culprits stand alone.
    /// Returns how many those were.
    fn save(&self, batch: &[Write]) -> i64 {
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
        if let Some((unvouched, vouched)) = self.part(batch) {
            return self.save(&unvouched) + self.save(&vouched);
        }
        self.note_elements(batch);
        match (self.post(batch), batch) {
            (Ok(()), _) => 0,
            (Err(Unsaved::NoRoom(why)), [Write { update, .. }])
                if let Some(mut aside) = self.aside() =>
            {
                if aside.is_empty() {
                    tracing::warn!(key = ?update.key, why, "readings are set aside until there is room");
                }
                aside.extend(batch);
                0
            }
            (Err(Unsaved::SetIsFull(why)), [write]) if self.keep_insert(&write.update, &why) => 1,
            (Err(unsaved), [write]) => self.drop_update(&write.update, &unsaved.why()),
            (Err(_), _) => {
                let (earlier, later) = batch.split_at(batch.len() / 2);
                self.save(earlier) + self.save(later)
            }
        }
    }

    fn is_aside(&self, write: &Write) -> bool {
        self.aside().is_some_and(|aside| aside.has(&write.update.key))
    }

    /// The ticket for a first try.
    fn await_ticket(&self) -> String {
        let mut backoff = Backoff::of("saving");
        loop {
            if let Some(ticket) = self.ticket().clone() {
                return ticket;
            }
            let status: Status = persist(|| self.node.get("/v1/status"));
            match status.observed_ticket.zip(status.observed_memory) {
                Some((ticket, memory)) => self.note_answer(ticket, memory),
                None => backoff
                    .back_off(anyhow!("the node is reading its log, or is of an older release")),
            }
        }
    }

    fn note_answer(&self, ticket: String, memory: String) {
        self.reporter.note_memory(memory);
        *self.ticket() = Some(ticket);
    }

    /// A batch that a lost disk may have had is sent anew. Only a count of drops can be the higher for that.
    fn post(&self, writes: &[Write]) -> Result<(), Unsaved> {
        loop {
            let Some(saved) = self.post_once(writes)? else {
                *self.ticket() = None;
                continue;
            };
            if let Some((ticket, memory)) = saved.ticket.zip(saved.memory) {
                self.note_answer(ticket, memory);
            }
            let (mut session, now) = (self.session(), uptime());
            writes.iter().for_each(|write| session.chain.note_saved(write, now));
            return Ok(());
        }
    }

    /// It may be a later one than they were heard in, and the loss of their source must find them there.
    fn session_for(&self, writes: &[Write]) -> u32 {
        let id = self.session().id(&self.reporter);
        let is_vouched_for = self.verdicts(writes).values().all(|&it| it);
        let mut session = self.session();
        if matches!(self.when_full, WhenFull::SetAside(_)) {
            writes.iter().for_each(|it| session.note_written(&it.update));
        }
        id.filter(|_| is_vouched_for).unwrap_or(session.void_id)
    }

    /// `None` if the node can't tell whether an attempt was saved.
    fn post_once(&self, writes: &[Write]) -> Result<Option<Saved>, Unsaved> {
        let updates = &Vec::from_iter(writes.iter().map(|it| &it.update));
        // With one key for every attempt, one that timed out can't land on top of later readings.
        let (ticket, key) = (self.await_ticket(), hex::encode(rand::random::<[u8; 16]>()));
        let batch = json!({"updates": updates, "session": self.session_for(writes)});
        let mut is_marked = false;
        persist(|| match self.node.write(&batch, &key, Some(&ticket)) {
            Err(ClientError::Problem(problem)) if problem.code == "outcome_unknown" => Ok(Ok(None)),
            Err(ClientError::Problem(problem)) if is_for_a_full_set(updates, &problem) => {
                Ok(Err(Unsaved::SetIsFull(problem.to_string())))
            }
            Err(ClientError::Problem(problem)) if updates.len() == 1 && problem.code == "full" => {
                match self.when_full {
                    WhenFull::Wait(_) => {
                        let Update { key, set, .. } = &updates[0];
                        is_marked = is_marked || set.is_some() && self.mark_overtaken(key);
                        Err(ClientError::Problem(problem))
                    }
                    _ => Ok(Err(Unsaved::NoRoom(problem.to_string()))),
                }
            }
            Err(ClientError::Problem(problem)) if UPDATE_AT_FAULT.contains(&problem.status) => {
                Ok(Err(Unsaved::Refused(problem.to_string())))
            }
            answer => answer.map(|saved| Ok(Some(saved))),
        })
    }
}

fn is_for_a_full_set(updates: &[&Update], problem: &Problem) -> bool {
    let [Update { key, .. }] = updates else { return false };
    let set_is_full = WriteError::Full(Flaw::CellFull(key.clone()));
    problem.code == "full" && problem.detail == set_is_full.to_string()
}

#[derive(Default)]
struct Batch {
    writes: Vec<Write>,
    bytes: usize,
    /// The keys that were left out of a message after their last write.
    absent: BTreeSet<String>,
}

impl Batch {
    fn is_full(&self) -> bool {
        self.writes.len() >= BATCH_UPDATES_MAX || self.bytes >= BATCH_BYTES_MAX
    }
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

fn marked(key: String, quality: Quality) -> Write {
    Write::undated(Update { key, mark: Some(quality), ..Update::default() })
}
