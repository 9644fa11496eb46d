//! Each turbine's two retained topics: its state going out, and its isolation coming in.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidewatch_fleet::Hash;
use tidewatch_ledger::{canonical, has_same_readings, is_same_name};

use super::broker::{Broker, Delivery, KEEP_ALIVE, Message, OnDisconnect};
use super::payload;
use crate::api::{ANY_TURBINE, Time};
use crate::bridge::{IsolationWord, LOOK_EVERY, TurbineState, View, Watch, Word, Writer};

/// A broker that crashes sends no wills, and may come back with what it had retained. So a state
/// lasts only this long, and is said again several times within it.
const STATE_LIFE: Duration = KEEP_ALIVE.saturating_mul(2);
const REPEAT_EVERY: Duration = Duration::from_secs(STATE_LIFE.as_secs() / 3);

/// For a plant that is never quiet. A queue is read in far less.
const BACKLOG_MAX: Duration = Duration::from_secs(10);
const RETAINED_WITHIN: Duration = LOOK_EVERY.saturating_mul(2);
/// Fewer than the 20 that Mosquitto sends ahead in MQTT 3.1.1.
const UNACKNOWLEDGED_MAX: usize = 16;
/// Another broker sends only one, and the plant is unheard until that is acknowledged. So this is how
/// long a node that believes in the bridge has, to save a retraction.
const WITHHELD_MAX: Duration = Duration::from_secs(2);
/// Each holds one of the token's connections, which its own turbines need too.
const STRANGERS_ASKING_MAX: usize = 16;
/// More than a fleet has turbines.
const WORDS_MAX: usize = 2000;

#[derive(Serialize)]
struct Notice<'a> {
    #[serde(flatten)]
    state: &'a TurbineState,
    valid_until: Option<Time>,
}

/// A connection has one will, so each turbine has a connection. The broker itself then says
/// "unknown" for a bridge that has died, hung or been cut off.
pub fn publish_state(
    watch: &Watch,
    broker: &Broker,
    prefix: &str,
    turbine: &str,
) -> Result<Infallible> {
    let topic = &format!("{prefix}{turbine}");
    let will = Notice { state: &TurbineState::unknown(turbine), valid_until: None };
    let on_disconnect = OnDisconnect::Retain { topic, payload: serde_json::to_vec(&will)? };
    let session = broker.connect(&format!("state-{}", canonical(turbine)), on_disconnect)?;
    loop {
        let (state, said) = (&watch.state(turbine), Instant::now());
        let notice = Notice { state, valid_until: Some(Time(jiff::Timestamp::now() + STATE_LIFE)) };
        let delivery = Delivery::Retained(STATE_LIFE.as_secs() as u32);
        session.deliver(topic, serde_json::to_vec(&notice)?, delivery)?;
        while said.elapsed() < REPEAT_EVERY && watch.state(turbine) == *state {
            session.messages(LOOK_EVERY / 2)?;
        }
    }
}

#[derive(Deserialize)]
struct Said {
    /// The lockout that the plant acted on, so that an old word can't be taken for the next one's.
    lockout: Hash,
    after: Option<u64>,
}

/// A `false` needs nothing else, so the rest is looked at only for a `true`.
fn word_in(message: &Message) -> Result<Word> {
    let said: Value = serde_json::from_str(&payload::text(message.payload()?)?)?;
    if !said["isolated"].as_bool().context("it has no boolean `isolated`")? {
        return Ok(Word::NotIsolated);
    }
    let Said { lockout, after } = Said::deserialize(said)?;
    Ok(Word::Isolated { lockout, after })
}

/// The turbines that the bridge speaks for.
pub struct Ours {
    /// They come from the node's register, which may be old.
    names: Mutex<Vec<String>>,
    /// If there are any, no others can be added.
    named: Vec<String>,
}

impl Ours {
    pub fn new(names: &[String], named: &[String]) -> Ours {
        Ours { names: Mutex::new(names.into()), named: named.into() }
    }

    fn may_gain(&self, turbine: &str) -> bool {
        let is_named = self.named.iter().any(|it| is_same_name(it, turbine));
        is_named || self.named.is_empty() && !turbine.is_empty()
    }

    fn names(&self) -> Vec<String> {
        self.names.lock().expect("no holder panics").clone()
    }

    fn has(&self, turbine: &str) -> bool {
        self.names.lock().expect("no holder panics").iter().any(|it| has_same_readings(it, turbine))
    }

    /// There may be several: `A01-02` is both `A12` and `A102`.
    fn meant_by(&self, name: &str) -> Vec<String> {
        let names = self.names.lock().expect("no holder panics");
        names.iter().filter(|it| is_same_name(it, name)).cloned().collect()
    }

    /// Says whether it is new, and no other spelling of one that was there.
    pub fn add(&self, turbine: &str) -> bool {
        let (is_new, is_lacking) = (self.meant_by(turbine).is_empty(), !self.has(turbine));
        self.names.lock().expect("no holder panics").extend(is_lacking.then(|| turbine.into()));
        is_new
    }
}

/// Each turbine's word, by its name. That of a stranger is kept in case the register turns out to give
/// it to this platform, and its retraction is proposed at once, for the node to judge.
pub struct Isolations<'a> {
    words: BTreeMap<String, IsolationWord>,
    ours: &'a Ours,
    watch: &'a Watch,
}

impl<'a> Isolations<'a> {
    pub fn of(ours: &'a Ours, watch: &'a Watch) -> Isolations<'a> {
        let mut isolations = Isolations { words: BTreeMap::new(), ours, watch };
        // The node knows them by these spellings, whatever the plant's are.
        ours.names().iter().for_each(|turbine| _ = isolations.word_on(turbine));
        isolations
    }

    fn word_on(&mut self, turbine: &str) -> (&String, &mut IsolationWord) {
        let is_it = |it: &str| has_same_readings(it, turbine);
        if !self.words.keys().any(|it| is_it(it)) {
            // Nothing tells what the broker has been through while the bridge was away.
            let mut word = IsolationWord::on(turbine, self.watch).in_doubt();
            let mut alike = self.words.iter().filter(|(it, _)| is_same_name(it, turbine));
            if self.ours.has(turbine) && alike.any(|(_, other)| other.says_not_isolated()) {
                word.hear(Word::NotIsolated);
            }
            self.words.insert(turbine.into(), word);
        }
        self.words.iter_mut().find(|(it, _)| is_it(it)).expect("it was put there")
    }

    /// Proposes what is due, by the view that `view` gives for each turbine.
    fn give<'v>(&mut self, writer: &Writer, view: impl Fn(&String) -> Option<&'v View>) {
        self.ours.names().iter().for_each(|turbine| _ = self.word_on(turbine));
        let (own, mut strangers): (Vec<_>, Vec<_>) =
            self.words.iter_mut().partition(|(turbine, _)| self.ours.has(turbine));
        let until = Instant::now() + LOOK_EVERY;
        own.into_iter().for_each(|(turbine, word)| word.give(&writer.node, view(turbine), until));
        // Those under way come first, and then whichever has waited longest.
        strangers.sort_by_key(|(_, word)| (!word.asking().0, word.asking().1));
        let (mut dropped, mut asking) = (Vec::new(), 0);
        for (turbine, word) in strangers {
            if let Err(why) = word.give_as_a_stranger(&writer.node, asking < STRANGERS_ASKING_MAX) {
                dropped.push((turbine.as_str(), format!("{why:#}")));
            }
            asking += usize::from(word.asking().0);
        }
        writer.note_dropped(&dropped);
    }

    /// The register may give the platform a turbine while the bridge is away.
    fn listen_for_any(&self, connection: Option<u32>) {
        if self.ours.named.is_empty() {
            self.watch.listens(ANY_TURBINE, connection);
        }
        let has_own_word = |it: &String| self.words.contains_key(it) && self.ours.has(it);
        let sought = self.ours.named.iter().filter(|it| !has_own_word(it));
        sought.for_each(|turbine| self.watch.listens(turbine, connection));
    }

    /// A broker that is lost may have taken a retraction with it.
    pub fn follow(&mut self, writer: &Writer, broker: &Broker, prefix: &str) -> Result<Infallible> {
        let failure = self.listen(writer, broker, prefix);
        self.ours.names().iter().for_each(|turbine| self.word_on(turbine).1.lose_plant());
        let view = self.watch.view();
        self.listen_for_any(None);
        self.give(writer, |_| view.as_deref());
        failure
    }

    /// The broker's queue brings the retractions that were made while the bridge was away, and keeps
    /// each until the node has saved it, unless that would leave the plant unheard. If the bridge then
    /// dies, the node retracts for the gap. A `true` from before this connection is never passed on.
    fn listen(&mut self, writer: &Writer, broker: &Broker, prefix: &str) -> Result<Infallible> {
        let session = broker.connect("isolation", OnDisconnect::Queue)?;
        self.words.values_mut().for_each(IsolationWord::forget);
        let (connected, mut subscribed, mut owed_since) = (Instant::now(), None, None);
        let (mut unacknowledged, mut heard, connection) = (Vec::new(), connected, rand::random());
        let mut is_queue_read = false;
        loop {
            self.listen_for_any(Some(connection));
            let awaited = Instant::now();
            let messages = session.messages(LOOK_EVERY)?;
            if !messages.is_empty() {
                heard = Instant::now();
            }
            let (mut changed, mut dropped) = (BTreeSet::new(), Vec::new());
            for message in &messages {
                // What is retained comes behind the queue, unless it is sent at QoS 0.
                is_queue_read |= subscribed.is_some() && message.is_retained && message.id != 0;
                let is_old = message.is_retained || !is_queue_read;
                if let Err(why) = self.hear(message, is_old, prefix, &mut changed) {
                    dropped.push((message.topic.as_str(), format!("{why:#}")));
                }
            }
            // Only behind the queue, since a broker drops what is retained too if that is full.
            let is_quiet = messages.is_empty() && unacknowledged.is_empty();
            // The answer to the subscription ends a wait too, and may overtake the queue.
            is_queue_read |= is_quiet && awaited.elapsed() >= LOOK_EVERY;
            if subscribed.is_none() && (is_quiet || connected.elapsed() >= BACKLOG_MAX) {
                session.requests.subscribe(vec![format!("{prefix}#")])?;
                subscribed = Some(Instant::now());
            }
            // Until that has come, a `true` may be far from the latest word.
            let view = self
                .watch
                .view()
                .filter(|_| subscribed.is_some_and(|at| at.elapsed() >= RETAINED_WITHIN));
            // After a pause, its retraction or the end of the connection may be right behind it.
            self.give(writer, |turbine| view.as_deref().filter(|_| !changed.contains(turbine)));
            writer.note_dropped(&dropped);
            unacknowledged.extend(messages.iter().map(|it| it.id).filter(|&id| id != 0));
            // One that the node refuses for good must not have the broker stop sending, or slow down.
            let is_owed = self.words.values().any(IsolationWord::owes_retraction);
            owed_since = is_owed.then(|| owed_since.unwrap_or_else(Instant::now));
            let is_overdue = owed_since.is_some_and(|at| self.watch.has_told(at + WITHHELD_MAX));
            // What came since the node last answered stays with the broker.
            let is_node_there = || !unacknowledged.is_empty() && self.watch.tell(heard);
            if !is_owed
                || unacknowledged.len() >= UNACKNOWLEDGED_MAX
                || is_overdue && is_node_there()
            {
                unacknowledged.drain(..).try_for_each(|id| session.requests.acknowledge(id))?;
            }
        }
    }

    fn hear(
        &mut self,
        message: &Message,
        is_old: bool,
        prefix: &str,
        changed: &mut BTreeSet<String>,
    ) -> Result<()> {
        let named = message.topic.strip_prefix(prefix).unwrap_or_default();
        if self.words.len() >= WORDS_MAX {
            self.words.retain(|turbine, word| self.ours.has(turbine) || word.owes_retraction());
        }
        let may_be_ours = self.ours.may_gain(named) && self.words.len() < WORDS_MAX;
        let mut meant = self.ours.meant_by(named);
        ensure!(may_be_ours || !meant.is_empty(), "that is not one of this bridge's turbines");
        let said = word_in(message).and_then(|said| {
            let is_plain = said == Word::NotIsolated || meant.len() < 2 || self.ours.has(named);
            ensure!(is_plain, "it could mean {}", meant.join(" or "));
            Ok(said)
        });
        let heard = *said.as_ref().unwrap_or(&Word::NotIsolated);
        if meant.is_empty() || heard != Word::NotIsolated && meant.len() > 1 {
            meant = vec![named.into()];
        }
        for turbine in &meant {
            let (turbine, word) = self.word_on(turbine);
            if word.hear_as(named, heard) {
                changed.insert(turbine.clone());
            }
            if is_old {
                word.doubt_what_was_heard();
            }
        }
        said.map(drop).context("it is taken for NOT isolated")
    }
}
