//! The topics on which a plant says whether each of its turbines is isolated.
//!
//! To acknowledge a `false` is to accept it. So a message stays with the broker until the node has every
//! `false` so far, or the bridge has [noted](crate::bridge::Owed) that on disk.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewatch_bridging::{self as bridging, Hearing, Said, Speaker, Topic};
use tidewatch_ledger::{has_same_readings, is_same_name};

use super::broker::{Broker, Message, OnDisconnect};
use super::probes::Probes;
use super::words;
use crate::api::ANY_TURBINE;
use crate::bridge::{
    IsolationWord, LOOK_EVERY, LOOK_SOON, Notebook, Outlets, View, Writer, uptime,
};

/// Each holds one of the token's connections, which its own turbines need too.
const STRANGERS_ASKING_MAX: usize = 16;
/// More than a fleet has turbines.
const WORDS_MAX: usize = 2000;
/// How many of a topic's levels one turbine's name may take.
const LEVELS_MAX: usize = 8;
/// A sound disk has flushed a note well within this.
const NOTE_WAIT: Duration = Duration::from_secs(1);

const STOPPING: &str = "the bridge is stopping";
const UNDATED: &str =
    "a `true` needs a `timestamp`, or --direct-plant if no other broker or gateway is on its way";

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

    fn is_named(&self, turbine: &str) -> bool {
        self.named.iter().any(|it| is_same_name(it, turbine))
    }

    /// The names that the register lacks. It may be old, or any of them a slip for another turbine.
    fn sought(&self) -> impl Iterator<Item = &String> {
        self.named.iter().filter(|it| self.meant_by(it).is_empty())
    }

    fn may_have(&self, turbine: &str) -> bool {
        let is_open = self.named.is_empty() || self.sought().next().is_some();
        self.is_named(turbine) || is_open && !turbine.is_empty()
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

/// What some of its levels could name, as in `T044/state`.
fn names_in(topic: &str) -> BTreeSet<String> {
    let levels = &Vec::from_iter(topic.split('/'));
    (1..=LEVELS_MAX).flat_map(|count| levels.windows(count)).map(|it| it.join("/")).collect()
}

struct Plant {
    topic: Topic,
    word: IsolationWord,
    has_warned: bool,
    has_said_false: bool,
    /// The topics whose last message on it was a `false`.
    false_topics: BTreeSet<String>,
}

impl Plant {
    /// Says whether its word has changed.
    fn hear(&mut self, name: &str, message: bridging::Message, view: Option<&View>) -> bool {
        let live = match message.said {
            Said::True { .. } => view.and_then(|it| it.sight(name).lockout),
            _ => None,
        };
        let retains = live.is_some() && message.is_retained && message.probed.is_some();
        if retains && !std::mem::replace(&mut self.has_warned, true) {
            let remedy = "Have its plant publish it unretained";
            tracing::warn!(turbine = name, "a retained `true` can't keep it isolated. {remedy}");
        }
        if message.said == Said::False {
            self.word.call_it(name);
            self.has_said_false = true;
        }
        self.topic.hear(uptime(), message, live).is_some_and(|heard| self.word.hear(heard))
    }

    /// Says whether this has ended the last `false` that stood at any topic.
    fn note_topic(&mut self, topic: &str, is_false: bool) -> bool {
        if is_false && self.false_topics.len() < WORDS_MAX {
            self.false_topics.insert(topic.into());
        }
        !is_false && self.false_topics.remove(topic) && self.false_topics.is_empty()
    }

    fn owe(&mut self, name: &str) {
        let message = bridging::Message { said: Said::False, is_retained: false, probed: None };
        self.hear(name, message, None);
    }

    fn listen(&mut self, broker: Hearing) {
        let heard = broker.connection.and_then(|_| self.topic.listen(broker.said_after));
        heard.into_iter().for_each(|it| _ = self.word.hear(it));
    }
}

/// Each turbine's word, by its name. That of a stranger is kept in case the register turns out to give
/// it to this platform, and its retraction is proposed at once, for the node to judge.
pub struct Isolations<'a> {
    plants: BTreeMap<String, Plant>,
    ours: &'a Ours,
    to: Outlets,
    /// The connection to the broker, and until when all that reached it has come.
    broker: Hearing,
    probes: Probes,
    /// The turbines whose plants this start or an earlier one has heard, so that their silence counts.
    heard: Notebook,
    /// The turbines whose word has changed in this round.
    changed: BTreeSet<String>,
    /// Its own turbines that have been looked for in the strangers' topics.
    gained: BTreeSet<String>,
    /// Nothing between plant and broker keeps a queue. One that does may deliver a dead plant's words at that
    /// plant's own pace, and only a time in them shows it.
    is_direct: bool,
}

impl<'a> Isolations<'a> {
    pub fn of(
        ours: &'a Ours,
        broker: &Broker,
        to: Outlets,
        heard: Notebook,
        is_direct: bool,
    ) -> Isolations<'a> {
        let (probes, owed) =
            (Probes::at(format!("{}/isolation", broker.own_topic())), to.owed.notes.all());
        let (plants, broker, changed, gained) = Default::default();
        let mut all =
            Isolations { plants, ours, to, broker, probes, heard, changed, gained, is_direct };
        // The node knows them by these spellings, whatever the plant's are.
        ours.names().iter().for_each(|turbine| _ = all.plant_of(turbine));
        owed.iter().for_each(|(turbine, name)| all.plant_of(turbine).1.owe(name));
        all
    }

    fn plant_of(&mut self, turbine: &str) -> (&String, &mut Plant) {
        let is_it = |it: &str| has_same_readings(it, turbine);
        if !self.plants.keys().any(|it| is_it(it)) {
            let word =
                IsolationWord::on(turbine, Speaker::for_a_stranger(rand::random()), &self.to);
            let mut plant = Plant {
                topic: Topic::new(uptime(), self.ours.is_named(turbine) || self.heard.has(turbine)),
                word,
                has_warned: false,
                has_said_false: false,
                false_topics: BTreeSet::new(),
            };
            plant.listen(self.broker);
            let mut alike = self.plants.iter_mut().filter(|(it, _)| is_same_name(it, turbine));
            if self.ours.has(turbine)
                && alike.any(|(_, other)| other.word.speaker().hearing().false_at.is_some())
            {
                plant.owe(turbine);
            }
            self.plants.insert(turbine.into(), plant);
        }
        self.plants.iter_mut().find(|(it, _)| is_it(it)).expect("it was put there")
    }

    /// A `false` under a longer topic may have come before the turbine was known to be this platform's.
    fn gain(&mut self, turbine: &str, view: Option<&View>) {
        let is_a_name = |it: &str| self.ours.has(it) || view.is_some_and(|view| view.is_a_row(it));
        let topics = self.plants.iter().filter(|it| it.1.has_said_false && !is_a_name(it.0));
        let names_it = |topic: &&String| names_in(topic).iter().any(|it| is_same_name(it, turbine));
        let topics = Vec::from_iter(topics.map(|it| it.0).filter(names_it).cloned());
        let plant = self.plant_of(turbine).1;
        for topic in topics {
            plant.note_topic(&topic, true);
            plant.owe(turbine);
        }
    }

    /// Proposes what is due, and says whether every `false` so far is with the node or on disk.
    fn give(&mut self, writer: &Writer, is_hurried: bool) -> bool {
        let (view, changed) = (self.to.watch.view(), std::mem::take(&mut self.changed));
        for turbine in self.ours.names() {
            if self.gained.insert(turbine.clone()) {
                self.gain(&turbine, view.as_deref());
            }
        }
        for (turbine, plant) in &mut self.plants {
            if view.as_ref().is_some_and(|it| it.declares_a_plant(turbine)) {
                plant.topic.expect_plant(uptime());
            }
            plant.listen(self.broker);
        }
        // After a pause, its retraction or the end of the connection may be right behind a new word.
        let sight = |it: &String| Some(view.as_ref().filter(|_| !changed.contains(it))?.sight(it));
        let words = self.plants.iter_mut().map(|(turbine, it)| (turbine, &mut it.word));
        let (own, mut strangers): (Vec<_>, Vec<_>) = words.partition(|it| self.ours.has(it.0));
        for (turbine, word) in own {
            word.speaker().adopt(uptime());
            word.give(sight(turbine).as_ref());
        }
        // Those under way come first, and then whichever has waited longest.
        strangers.sort_by_key(|(_, word)| (!word.asking().0, word.asking().1));
        let (mut dropped, mut asking) = (Vec::new(), 0);
        for (turbine, word) in strangers {
            dropped.extend(word.take_answers().map(|why| (turbine.as_str(), why.to_string())));
            if asking < STRANGERS_ASKING_MAX {
                word.ask(sight(turbine).as_ref());
            }
            asking += usize::from(word.asking().0);
        }
        writer.note_dropped(&dropped);
        // The register may give the platform a turbine while the bridge is away.
        let any = self.ours.named.is_empty().then_some(ANY_TURBINE);
        self.ours
            .sought()
            .map(String::as_str)
            .chain(any)
            .for_each(|it| self.to.reporter.hears(it, self.broker));
        let exposed = Vec::from_iter(self.plants.values_mut().filter(|it| !it.word.note(true)));
        let is_all_kept = exposed.is_empty();
        exposed.into_iter().filter(|_| is_hurried).for_each(|it| it.word.speaker().hurry());
        is_all_kept
    }

    pub fn follow(&mut self, writer: &Writer, broker: &Broker, prefix: &str) -> Result<Infallible> {
        self.give(writer, false);
        let failure = self.listen(writer, broker, prefix);
        self.broker = Hearing::default();
        self.plants.values_mut().for_each(|it| _ = it.word.hear(it.topic.lose_broker()));
        self.give(writer, false);
        failure
    }

    /// The broker's queue brings the retractions that were made while the bridge was away.
    fn listen(&mut self, writer: &Writer, broker: &Broker, prefix: &str) -> Result<Infallible> {
        ensure!(!self.to.owed.is_stopping(), STOPPING);
        let session = broker.connect("isolation", OnDisconnect::Queue)?;
        self.probes.subscribe(&session, format!("{prefix}#"))?;
        (self.broker.connection, self.broker.said_after) = (Some(rand::random()), uptime());
        let (mut unacknowledged, mut withheld_since) = (Vec::new(), None);
        loop {
            ensure!(!self.to.owed.is_stopping(), STOPPING);
            if unacknowledged.is_empty() {
                self.probes.send_if_due(&session)?;
            }
            let is_idle = unacknowledged.is_empty();
            let messages = session.messages(if is_idle { LOOK_EVERY } else { LOOK_SOON })?;
            let (view, mut dropped) = (self.to.watch.view(), Vec::new());
            for message in &messages {
                if message.topic == self.probes.topic {
                    self.probes.hear(message);
                } else if let Err(why) = self.hear(message, prefix, view.as_deref()) {
                    dropped.push((message.topic.as_str(), format!("{why:#}")));
                }
            }
            self.broker.said_after = self.probes.published_after.unwrap_or(self.broker.said_after);
            let is_hurried = withheld_since.is_some_and(|it| uptime() >= it + NOTE_WAIT);
            let is_all_kept = self.give(writer, is_hurried || self.to.owed.notes.is_failing());
            writer.note_dropped(&dropped);
            unacknowledged.extend(messages.iter().map(|it| it.id).filter(|&id| id != 0));
            withheld_since = (!is_all_kept).then(|| withheld_since.unwrap_or_else(uptime));
            if is_all_kept {
                unacknowledged.drain(..).try_for_each(|id| session.requests.acknowledge(id))?;
            }
        }
    }

    fn hear(&mut self, message: &Message, prefix: &str, view: Option<&View>) -> Result<()> {
        let named = message.topic.strip_prefix(prefix).unwrap_or_default();
        let read = words::read(message.payload().ok(), jiff::Timestamp::now());
        let is_false = matches!(read, Ok(Said::False));
        let mut meant = self.ours.meant_by(named);
        // Names ignore punctuation, so `T042/1` is `T421` too. A `false` is for all that it may mean.
        let is_a_name = match is_false {
            true => view.is_some_and(|it| it.is_a_row(named)),
            false => !meant.is_empty() || view.is_some_and(|it| it.is_registered(named)),
        };
        let names = if is_a_name { BTreeSet::new() } else { names_in(named) };
        let mut mentioned = BTreeSet::from_iter(names.iter().flat_map(|it| self.ours.meant_by(it)));
        if is_false && mentioned.is_empty() && self.ours.sought().next().is_some() {
            let is_a_turbine = |it: &String| view.is_some_and(|view| view.is_registered(it));
            mentioned.extend(names.into_iter().filter(|it| it != named && is_a_turbine(it)));
        }
        mentioned.retain(|it| !meant.contains(it));
        for turbine in &mentioned {
            let was_the_last = self.plant_of(turbine).1.note_topic(named, is_false);
            let said = match message.payload() {
                _ if is_false => Said::False,
                // It clears a retained `false`, which must not stay the plant's last word.
                Ok([]) if was_the_last => Said::Unreadable,
                _ => Said::Aside,
            };
            self.tell((turbine, turbine), (message, said), view);
        }
        if self.plants.len() >= WORDS_MAX {
            let Isolations { plants, ours, to, .. } = self;
            plants.retain(|turbine, it| {
                ours.has(turbine) || it.word.speaker().is_retracting() || to.owed.notes.has(turbine)
            });
        }
        let may_be_ours = self.ours.may_have(named) && self.plants.len() < WORDS_MAX;
        ensure!(may_be_ours || !meant.is_empty(), "that is not one of this bridge's turbines");
        let read = read.and_then(|said| {
            let is_plain = is_false || meant.len() < 2 || self.ours.has(named);
            ensure!(is_plain, "it could mean {}", meant.join(" or "));
            Ok(match said {
                Said::True { is_timed: false, .. } if !self.is_direct => Said::Present,
                said => said,
            })
        });
        let said = read.as_ref().copied().unwrap_or(Said::Unreadable);
        let is_heeded = is_false && meant.is_empty() && !mentioned.is_empty();
        if meant.is_empty() || matches!(said, Said::True { .. } | Said::Present) && meant.len() > 1
        {
            meant = vec![named.into()];
        }
        for turbine in &meant {
            let plant = self.tell((turbine, named), (message, said), view);
            plant.note_topic(named, is_false);
            if is_heeded {
                plant.word.speaker().set_aside();
            }
        }
        ensure!(said != Said::Present, UNDATED);
        read.map(drop).context("its isolation is unknown until it speaks again")
    }

    /// Gives one turbine a message that came under some `name`.
    fn tell(
        &mut self,
        (turbine, name): (&str, &str),
        (message, said): (&Message, Said),
        view: Option<&View>,
    ) -> &mut Plant {
        let turbine = &self.plant_of(turbine).0.clone();
        let (is_retained, probed) = (message.retention.is_flagged(), self.probes.published_after);
        if self.ours.has(turbine) {
            self.heard.set(turbine, Some(&"heard".into()));
        }
        let message = bridging::Message { said, is_retained, probed };
        if self.plant_of(turbine).1.hear(name, message, view) {
            self.changed.insert(turbine.clone());
        }
        self.plant_of(turbine).1
    }
}
