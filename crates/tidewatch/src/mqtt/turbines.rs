//! Each turbine's two retained topics: its state going out, and its isolation coming in.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tidewatch_fleet::Hash;
use tidewatch_ledger::canonical;

use super::broker::{Broker, Delivery, KEEP_ALIVE, Message, OnDisconnect};
use crate::api::Time;
use crate::bridge::{IsolationWord, LOOK_EVERY, TurbineState, Watch, Writer};

/// A broker that crashes sends no wills, and may come back with what it had retained. So a state
/// lasts only this long, and is said again several times within it.
const STATE_LIFE: Duration = KEEP_ALIVE.saturating_mul(2);
const REPEAT_EVERY: Duration = Duration::from_secs(STATE_LIFE.as_secs() / 3);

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
struct Word {
    /// The lockout that the plant acted on, so that an old word can't be taken for the next one's.
    lockout: Hash,
    isolated: bool,
    /// The broker has been listened to again since it came.
    #[serde(skip)]
    has_stood: bool,
}

/// The plant's latest word on each turbine, by its canonical name.
#[derive(Default)]
pub struct Isolations {
    heard: BTreeMap<String, Word>,
    given: BTreeMap<String, IsolationWord>,
}

impl Isolations {
    /// The session has no queue. What the broker has retained is the latest word, and all that counts.
    pub fn follow(
        &mut self,
        writer: &Writer,
        watch: &Watch,
        broker: &Broker,
        prefix: &str,
        turbines: &[String],
    ) -> Result<Infallible> {
        // It may have been taken back since the last connection.
        self.heard.retain(|_, word| !word.isolated);
        let session = broker.connect("isolation", OnDisconnect::Forget)?;
        session.requests.subscribe(vec![format!("{prefix}#")])?;
        loop {
            let messages = session.messages(LOOK_EVERY)?;
            let mut dropped = Vec::new();
            for message in &messages {
                if let Err(why) = self.hear(message, prefix, turbines) {
                    dropped.push((message.topic.as_str(), why.to_string()));
                }
            }
            self.give(writer, watch)?;
            writer.note_dropped(&dropped);
            session.acknowledge(&messages)?;
        }
    }

    fn hear(&mut self, message: &Message, prefix: &str, turbines: &[String]) -> Result<()> {
        let named = message.topic.strip_prefix(prefix).map(canonical);
        let turbine = named.filter(|named| turbines.iter().any(|it| canonical(it) == *named));
        let turbine = turbine.context("that is not one of this bridge's turbines")?;
        let word: Word = serde_json::from_slice(message.payload()?)?;
        let is_repeat =
            |last: &Word| (last.lockout, last.isolated) == (word.lockout, word.isolated);
        if !self.heard.get(&turbine).is_some_and(is_repeat) {
            self.heard.insert(turbine, word);
        }
        Ok(())
    }

    /// A failure for one turbine does not hold up the others.
    fn give(&mut self, writer: &Writer, watch: &Watch) -> Result<()> {
        let Some(view) = watch.view() else { return Ok(()) };
        let mut outcome = Ok(());
        for (turbine, word) in &mut self.heard {
            // After a pause, its retraction or the end of the connection may be right behind it.
            if !std::mem::replace(&mut word.has_stood, true) && word.isolated {
                continue;
            }
            // To doubt an isolation is safe, whichever lockout was meant.
            let lockout =
                view.lockout_on(turbine).filter(|it| it.id == word.lockout || !word.isolated);
            if let Some(lockout) = lockout {
                let given = self.given.entry(turbine.clone()).or_default();
                outcome = outcome.and(given.give(&writer.node, &view, lockout, word.isolated));
            }
        }
        outcome
    }
}
