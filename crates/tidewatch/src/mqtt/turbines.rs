//! The topics on which a plant says whether each of its turbines is isolated.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::Value;
use tidewatch_fleet::Hash;
use tidewatch_ledger::{has_same_readings, is_same_name};

use super::broker::{Broker, Message, OnDisconnect};
use super::payload;
use super::probes::Probes;
use crate::api::ANY_TURBINE;
use crate::bridge::{Hearing, IsolationWord, LOOK_EVERY, Reporter, View, Watch, Word, Writer};

/// A broker may send only one message ahead, and the plant is unheard until that is acknowledged. So this
/// is how long a node that answers has, to save a retraction.
const WITHHELD_MAX: Duration = Duration::from_secs(2);
/// Each holds one of the token's connections, which its own turbines need too.
const STRANGERS_ASKING_MAX: usize = 16;
/// More than a fleet has turbines.
const WORDS_MAX: usize = 2000;

#[derive(Deserialize)]
struct Said {
    /// The lockout that the plant acted on, so that an old word can't be taken for the next one's.
    lockout: Hash,
    after: Option<u64>,
}

/// A `false` needs nothing else, and is taken however it is spelt. A `true` must be exact.
fn word_in(message: &Message) -> Result<Word> {
    let text = payload::text(message.payload()?)?;
    let said = serde_json::from_str(&text).unwrap_or(Value::String(text));
    let word = said.get("isolated").unwrap_or(&said);
    let spelt = word.as_str().map_or_else(|| word.to_string(), str::to_lowercase);
    if ["false", "0"].contains(&spelt.as_str()) {
        return Ok(Word::NotIsolated);
    }
    ensure!(said["isolated"] == true, "it has no boolean `isolated`");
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
    reporter: &'a Reporter,
    /// To the broker.
    connection: Option<u32>,
    /// A broker may hang up on a probe, so one that never came back is not followed by another at once.
    probes: bool,
}

impl<'a> Isolations<'a> {
    pub fn of(ours: &'a Ours, watch: &'a Watch, reporter: &'a Reporter) -> Isolations<'a> {
        let words = BTreeMap::new();
        let mut all = Isolations { words, ours, watch, reporter, connection: None, probes: true };
        // The node knows them by these spellings, whatever the plant's are.
        ours.names().iter().for_each(|turbine| _ = all.word_on(turbine));
        all
    }

    fn word_on(&mut self, turbine: &str) -> (&String, &mut IsolationWord) {
        let is_it = |it: &str| has_same_readings(it, turbine);
        if !self.words.keys().any(|it| is_it(it)) {
            let mut word = IsolationWord::on(turbine, self.watch, self.reporter);
            let mut alike = self.words.iter().filter(|(it, _)| is_same_name(it, turbine));
            if self.ours.has(turbine) && alike.any(|(_, other)| other.says_not_isolated()) {
                word.hear(Word::NotIsolated, None);
            } else if self.connection.is_some() {
                word.listen(None);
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
        // The register may give the platform a turbine while the bridge is away.
        let hearing = Hearing { connection: self.connection, ..Hearing::default() };
        let sought = self.ours.named.iter().filter(|it| self.ours.meant_by(it).is_empty());
        let any = self.ours.named.is_empty().then_some(ANY_TURBINE);
        sought.map(String::as_str).chain(any).for_each(|it| self.reporter.hears(it, hearing));
    }

    pub fn follow(&mut self, writer: &Writer, broker: &Broker, prefix: &str) -> Result<Infallible> {
        let failure = self.listen(writer, broker, prefix);
        self.connection = None;
        self.words.values_mut().for_each(IsolationWord::lose_plant);
        let view = self.watch.view();
        self.give(writer, |_| view.as_deref());
        failure
    }

    /// The broker's queue brings the retractions that were made while the bridge was away, and keeps
    /// each until the node has saved it, unless that would leave the plant unheard. A `true` counts only
    /// from when it is known to have been said.
    fn listen(&mut self, writer: &Writer, broker: &Broker, prefix: &str) -> Result<Infallible> {
        let session = broker.connect("isolation", OnDisconnect::Queue)?;
        let mut probes = Probes::at(format!("{}/isolation", broker.own_topic()));
        let is_probing = self.probes;
        self.probes = !is_probing;
        let filters = [format!("{prefix}#")].into_iter();
        session
            .requests
            .subscribe(filters.chain(is_probing.then(|| probes.topic.clone())).collect())?;
        self.connection = Some(rand::random());
        self.words.values_mut().for_each(|word| word.listen(None));
        let (mut unacknowledged, mut heard, mut owed_since) = (Vec::new(), Instant::now(), None);
        loop {
            if is_probing && unacknowledged.is_empty() {
                probes.send_if_due(&session)?;
            }
            let awaited = Instant::now();
            let messages = session.messages(LOOK_EVERY)?;
            if !messages.is_empty() {
                heard = Instant::now();
            // The answer to a request ends a wait too, and may overtake the queue.
            } else if unacknowledged.is_empty() && awaited.elapsed() >= LOOK_EVERY {
                probes.published_after = Some(awaited);
            }
            let (mut changed, mut dropped) = (BTreeSet::new(), Vec::new());
            for message in &messages {
                if message.topic == probes.topic {
                    self.probes |= probes.hear(message);
                } else if let Err(why) =
                    self.hear(message, probes.published_after, prefix, &mut changed)
                {
                    dropped.push((message.topic.as_str(), format!("{why:#}")));
                }
            }
            let view = self.watch.view();
            // After a pause, its retraction or the end of the connection may be right behind it.
            self.give(writer, |turbine| view.as_deref().filter(|_| !changed.contains(turbine)));
            writer.note_dropped(&dropped);
            unacknowledged.extend(messages.iter().map(|it| it.id).filter(|&id| id != 0));
            // One that the node refuses for good must not have the broker stop sending, or slow down.
            let is_owed = self.words.values().any(IsolationWord::owes_retraction);
            owed_since = is_owed.then(|| owed_since.unwrap_or_else(Instant::now));
            let is_overdue =
                owed_since.is_some_and(|at| self.reporter.is_answered(at + WITHHELD_MAX));
            // What came since the node last answered stays with the broker.
            let is_node_there = || !unacknowledged.is_empty() && self.reporter.await_answer(heard);
            if !is_owed || is_overdue && is_node_there() {
                unacknowledged.drain(..).try_for_each(|id| session.requests.acknowledge(id))?;
            }
        }
    }

    fn hear(
        &mut self,
        message: &Message,
        said_after: Option<Instant>,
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
        let is_true = matches!(said, Ok(Word::Isolated { .. }));
        if meant.is_empty() || is_true && meant.len() > 1 {
            meant = vec![named.into()];
        }
        for turbine in &meant {
            let (turbine, word) = self.word_on(turbine);
            match said {
                Ok(Word::NotIsolated) if message.is_retained => word.hear_old_retraction(named),
                _ if message.is_retained => {}
                Ok(_) if is_true && said_after.is_none() => word.listen(None),
                Ok(said) => {
                    changed.extend(word.hear_as(named, said, said_after).then(|| turbine.clone()))
                }
                Err(_) => word.lose_plant(),
            }
        }
        said.map(drop).context("its isolation is unknown until it speaks again")
    }
}
