//! Saving what a plant reports, in order. Whatever is not saved is logged and counted.

use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{anyhow, ensure};
use serde_json::json;
use tidewatch_observed::sessions::SESSIONS_KEY;
use tidewatch_observed::state::Flaw;
use tidewatch_observed::state::limits::{TEXT_BYTES_MAX, UNIT_BYTES_MAX};
use tidewatch_observed::{STALE_AFTER, Value, WriteError};

use super::aside::Aside;
use super::session::Session;
use super::{Backoff, LOOK_EVERY, Overflow, RETRY, Reporter};
use crate::api::{Kind, Problem, Quality, Reading, Readings, Saved, Scalar, Status, Update};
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
const LISTING_WAIT: Duration = Duration::from_secs(3);
const LOGGED_CHARS_MAX: usize = 256;

#[derive(Debug)]
pub enum Change {
    Update(Update),
    /// The part of the source whose keys have this prefix has gone, so their last values are stale.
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
        Writer {
            node: node.clone(),
            dropped_key,
            uncounted: Arc::default(),
            when_full: WhenFull::GiveUp,
            reporter: reporter.clone(),
            session: Arc::default(),
            ticket: Arc::default(),
            // A sensor can fall silent behind a source that is heard.
            stale_after_s: stale_after_s.unwrap_or(STALE_AFTER.as_secs() as u32),
        }
    }

    /// For a source that keeps what is not yet saved.
    pub fn waiting_for_room(&self, overflow: Overflow) -> Writer {
        let when_full = WhenFull::Wait(Arc::new(Mutex::new(overflow)));
        Writer { when_full, session: Arc::default(), ..self.clone() }
    }

    /// For one that keeps nothing, and would lose all its readings while one of them waited for room.
    pub fn setting_aside(&self) -> Writer {
        let when_full = WhenFull::SetAside(Arc::default());
        Writer { when_full, session: Arc::default(), ..self.clone() }
    }

    /// Call [`Writer::apply`] every two seconds meanwhile, if only with nothing.
    pub fn hear_source(&self) -> Heard<'_> {
        self.begin_session();
        // Values that came before the node's list would be stale for a moment.
        let (began, id) = (Instant::now(), self.session().id(&self.reporter).unwrap_or_default());
        let node = self.dropped_key.split('/').next().unwrap_or_default();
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
    pub fn begin_session(&self) {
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
                    update.stale_after_s = update.set.as_ref().map(|_| self.stale_after_s);
                    dropped += self.add(&mut batch, update);
                }
                Change::Gone(prefix) => {
                    dropped += self.save(&std::mem::take(&mut batch).updates);
                    let is_under = |key: &String| key.starts_with(&prefix);
                    let keys = Vec::from_iter(self.session().written.extract_if(.., is_under));
                    let mut marks =
                        Vec::from_iter(keys.into_iter().map(|it| marked(it, Quality::Stale)));
                    marks.retain(|it| !self.is_aside(it));
                    marks.extend(self.aside().map_or(Vec::new(), |it| it.as_stale(&prefix)));
                    dropped += marks.into_iter().map(|it| self.add(&mut batch, it)).sum::<i64>();
                }
                Change::Down(key) => dropped += self.add(&mut batch, marked(key, Quality::Bad)),
                Change::Spoilt(key) => {
                    dropped += self.save(&std::mem::take(&mut batch).updates);
                    self.spoil(&key);
                }
                Change::Dropped { source, why } => dropped += log_drop(&source, &why),
            }
        }
        dropped += self.save(&batch.updates);
        self.look_for_room();
        self.overflow().into_iter().for_each(|mut overflow| self.tend(&mut overflow));
        let session = self.session().id(&self.reporter);
        // Otherwise an old value would pass for the present one.
        if let Some(id) = session.filter(|_| self.aside().is_none_or(|it| it.is_all_marked())) {
            self.reporter.keep_session(id);
        }
        self.count(dropped);
    }

    /// Rubbish must take no room, so a key is marked only if it has a value, or may turn out to have one.
    fn spoil(&self, key: &str) {
        if (self.has_value(key) || !self.has_caught_up())
            && let Err(Unsaved::NoRoom(_)) =
                self.giving_up().post(&[marked(key.into(), Quality::Bad)])
        {
            self.session().abandon(&self.reporter);
        }
    }

    fn has_value(&self, key: &str) -> bool {
        persist(|| match self.pages(&[("key", key), ("stale", "true")]) {
            Err(ClientError::Problem(it)) if UPDATE_AT_FAULT.contains(&it.status) => Ok(false),
            values => Ok(values?.iter().any(|it| it.kind == Kind::Register)),
        })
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
            (Ok(()), _) => 0,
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
    fn post(&self, updates: &[Update]) -> Result<(), Unsaved> {
        loop {
            let Some(saved) = self.post_once(updates)? else {
                *self.ticket() = None;
                continue;
            };
            if let Some((ticket, memory)) = saved.ticket.zip(saved.memory) {
                self.note_answer(ticket, memory);
            }
            return Ok(());
        }
    }

    /// It may be a later one than they were heard in, and the loss of their source must find them there.
    fn session_for(&self, updates: &[Update]) -> Option<u32> {
        let mut session = self.session();
        let id = session.id(&self.reporter);
        if matches!(self.when_full, WhenFull::SetAside(_)) {
            let readings = updates.iter().filter(|it| it.set.is_some());
            session.written.extend(readings.map(|it| it.key.clone()));
        }
        id
    }

    /// `None` if the node can't tell whether an attempt was saved.
    fn post_once(&self, updates: &[Update]) -> Result<Option<Saved>, Unsaved> {
        // With one key for every attempt, one that timed out can't land on top of later readings.
        let (ticket, key) = (self.await_ticket(), hex::encode(rand::random::<[u8; 16]>()));
        let batch = json!({"updates": updates, "session": self.session_for(updates)});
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

fn marked(key: String, quality: Quality) -> Update {
    Update { key, mark: Some(quality), ..Update::default() }
}
