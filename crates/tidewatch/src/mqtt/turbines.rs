//! Each turbine's two retained topics: its state going out, and its isolation coming in.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidewatch_fleet::Hash;
use tidewatch_ledger::{canonical, is_same_name};

use super::broker::{Broker, Delivery, KEEP_ALIVE, Message, OnDisconnect};
use crate::api::Time;
use crate::bridge::{IsolationWord, LOOK_EVERY, TurbineState, Watch, Word, Writer};

/// A broker that crashes sends no wills, and may come back with what it had retained. So a state
/// lasts only this long, and is said again several times within it.
const STATE_LIFE: Duration = KEEP_ALIVE.saturating_mul(2);
const REPEAT_EVERY: Duration = Duration::from_secs(STATE_LIFE.as_secs() / 3);

/// For a plant that is never quiet. A queue is read in far less.
const BACKLOG_MAX: Duration = Duration::from_secs(10);
const RETAINED_WITHIN: Duration = LOOK_EVERY.saturating_mul(2);
/// Fewer than the 20 that Mosquitto sends ahead in MQTT 3.1.1.
const UNACKNOWLEDGED_MAX: usize = 16;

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
    let said: Value = serde_json::from_slice(message.payload()?)?;
    if !said["isolated"].as_bool().context("it has no boolean `isolated`")? {
        return Ok(Word::NotIsolated);
    }
    let Said { lockout, after } = Said::deserialize(said)?;
    Ok(Word::Isolated { lockout, after })
}

/// Each turbine's word, by its name.
pub struct Isolations(BTreeMap<String, IsolationWord>);

impl Isolations {
    pub fn of(turbines: &[String]) -> Isolations {
        Isolations(turbines.iter().map(|it| (it.clone(), IsolationWord::on(it))).collect())
    }

    /// A broker that is lost may have taken a retraction with it.
    pub fn follow(
        &mut self,
        writer: &Writer,
        watch: &Watch,
        broker: &Broker,
        prefix: &str,
    ) -> Result<Infallible> {
        let failure = self.listen(writer, watch, broker, prefix);
        for word in self.0.values_mut() {
            word.lose_plant();
            word.give(&writer.node, watch.view().as_deref());
        }
        failure
    }

    /// The broker's queue brings the retractions that were made while the bridge was away, and keeps
    /// each until the node has saved it. An old `true` in it is overtaken, here or in the order.
    fn listen(
        &mut self,
        writer: &Writer,
        watch: &Watch,
        broker: &Broker,
        prefix: &str,
    ) -> Result<Infallible> {
        let session = broker.connect("isolation", OnDisconnect::Queue)?;
        self.0.values_mut().for_each(IsolationWord::forget);
        let (connected, mut subscribed) = (Instant::now(), None);
        let mut unacknowledged = Vec::new();
        loop {
            let messages = session.messages(LOOK_EVERY)?;
            let (mut changed, mut dropped) = (BTreeSet::new(), Vec::new());
            for message in &messages {
                if let Err(why) = self.hear(message, prefix, &mut changed) {
                    dropped.push((message.topic.as_str(), format!("{why:#}")));
                }
            }
            // Only behind the queue, since a broker drops what is retained too if that is full.
            if subscribed.is_none() && (messages.is_empty() || connected.elapsed() >= BACKLOG_MAX) {
                session.requests.subscribe(vec![format!("{prefix}#")])?;
                subscribed = Some(Instant::now());
            }
            // Until that has come, a `true` may be far from the latest word.
            let view = watch
                .view()
                .filter(|_| subscribed.is_some_and(|at| at.elapsed() >= RETAINED_WITHIN));
            for (turbine, word) in &mut self.0 {
                // After a pause, its retraction or the end of the connection may be right behind it.
                word.give(&writer.node, view.as_deref().filter(|_| !changed.contains(turbine)));
            }
            writer.note_dropped(&dropped);
            unacknowledged.extend(messages.iter().map(|it| it.id).filter(|&id| id != 0));
            // One that the node refuses for good must not have the broker stop sending.
            let is_owed = self.0.values().any(IsolationWord::owes_retraction);
            if !is_owed || unacknowledged.len() >= UNACKNOWLEDGED_MAX {
                unacknowledged.drain(..).try_for_each(|id| session.requests.acknowledge(id))?;
            }
        }
    }

    fn hear(
        &mut self,
        message: &Message,
        prefix: &str,
        changed: &mut BTreeSet<String>,
    ) -> Result<()> {
        let named = message.topic.strip_prefix(prefix).unwrap_or_default();
        let ours = self.0.iter_mut().find(|(turbine, _)| is_same_name(turbine, named));
        let (turbine, word) = ours.context("that is not one of this bridge's turbines")?;
        let said = word_in(message);
        if word.hear(*said.as_ref().unwrap_or(&Word::NotIsolated)) {
            changed.insert(turbine.clone());
        }
        said.map(drop).context("it is taken for NOT isolated")
    }
}
