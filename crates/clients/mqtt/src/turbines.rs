//! The topics on which a plant says whether each of its turbines is isolated.
//!
//! To acknowledge a `false` is to accept it. So a message stays with the broker until the node has every
//! `false` so far, or the bridge has [noted](tidewatch_bridge::Owed) that on disk.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tidewatch_api_types::ANY_TURBINE;
use tidewatch_bridge::{
    IsolationReport, LOOK_EVERY, LOOK_SOON, Notebook, Outlets, View, Writer, uptime,
};
use tidewatch_bridging::{
    self as bridging, Heard, Hearing, Memory, REPORT_LIFE, Said, Speaker, Topic, is_recent,
};
use tidewatch_fleet::Now;
use tidewatch_host::clock;
use tidewatch_ledger::NameIndex;

use super::broker::{Broker, Message, OnDisconnect, Session};
use super::isolation_reports;
use super::ours::{Others, Ours};
use super::probes::Probes;

/// What tells this job's connection from the bridge's others.
pub const PURPOSE: &str = "isolation";

/// Each holds one of the token's connections, which its own turbines need too.
const STRANGERS_ASKING_MAX: usize = 16;
/// More than a fleet has turbines.
const REPORTS_MAX: usize = 2000;
/// More than any `--isolation` prefix has.
const PREFIX_LEVELS_MAX: usize = 16;
/// A sound disk has flushed a note well within this.
const NOTE_WAIT: Duration = Duration::from_secs(1);
/// For the node's first answer. Without it, another platform's turbine looks like a slip for this platform's.
const VIEW_WAIT: Duration = Duration::from_secs(5);

/// How the notes spell a [`Memory`]. Any other note, as of a damaged file, means the worst.
const NOTES: [(&str, Memory); 5] = [
    ("heard", Memory { is_heard: true, is_isolated: true, is_false_elsewhere: false }),
    (
        "heard, and may be running",
        Memory { is_heard: true, is_isolated: false, is_false_elsewhere: false },
    ),
    (
        "false at another topic",
        Memory { is_heard: false, is_isolated: false, is_false_elsewhere: true },
    ),
    ("heard, and false at another topic", Memory { is_isolated: true, ..WORST }),
    ("heard, may be running, and false at another topic", WORST),
];
const WORST: Memory = Memory { is_heard: true, is_isolated: false, is_false_elsewhere: true };

const STOPPING: &str = "the bridge is stopping";

struct Plant {
    topic: Topic,
    word: IsolationReport,
    has_said_false: bool,
    may_vouch: bool,
}

impl Plant {
    /// Says whether its isolation report has changed. A `false` is proposed under the `name` that
    /// it came under.
    fn hear(&mut self, name: &str, heard: Option<Heard>) -> bool {
        if heard == Some(Heard::False) {
            self.word.call_it(name);
            self.has_said_false = true;
        }
        let heard = heard.map(|it| if self.may_vouch { it } else { it.without_vouching() });
        heard.is_some_and(|it| self.word.hear(it))
    }

    /// Says whether its isolation report has changed, as when a `true` was held until now.
    fn listen(&mut self, name: &str, broker: Hearing) -> bool {
        let heard = broker.connection.and_then(|_| self.topic.listen(uptime(), broker.said_after));
        self.hear(name, heard)
    }
}

/// Each turbine's isolation report, by its name. That of a stranger is kept in case the register
/// turns out to give it to this platform, and its retraction is proposed at once, for the node to
/// judge.
pub struct Isolations<'a> {
    plants: BTreeMap<String, Plant>,
    /// The keys of `plants`.
    spellings: NameIndex<String>,
    ours: &'a Ours<'a>,
    to: Outlets,
    /// The connection to the broker, and until when all that reached it has come.
    broker: Hearing,
    probes: Probes,
    /// The [`Memory`] of each of its own turbines, for the next start.
    heard: Notebook,
    /// The turbines whose isolation report has changed in this round.
    changed: BTreeSet<String>,
    /// Its own turbines that have been looked for in the strangers' topics.
    gained: BTreeSet<String>,
}

impl<'a> Isolations<'a> {
    pub fn of(ours: &'a Ours, broker: &Broker, to: Outlets, heard: Notebook) -> Isolations<'a> {
        let (probes, owed) =
            (Probes::at(format!("{}/isolation", broker.own_topic())), to.owed.notes.all());
        let (plants, spellings, broker, changed, gained) = Default::default();
        let mut all =
            Isolations { plants, spellings, ours, to, broker, probes, heard, changed, gained };
        // The node knows them by these spellings, whatever the plant's are.
        ours.names().iter().for_each(|turbine| _ = all.plant_of(turbine));
        for (turbine, name) in owed {
            all.plant_of(&turbine).1.hear(&name, Some(Heard::False));
        }
        let deadline = uptime() + VIEW_WAIT;
        while all.to.watch.view().is_none() && uptime() < deadline {
            thread::sleep(LOOK_SOON);
        }
        all
    }

    /// With the spelling that it is kept under.
    fn plant_of(&mut self, turbine: &str) -> (String, &mut Plant) {
        let spelt = self.plants.get_key_value(turbine).map(|it| it.0);
        let known = spelt.or_else(|| self.spellings.exactly(turbine));
        let name = known.cloned().unwrap_or_else(|| self.add_plant(turbine));
        let plant = self.plants.get_mut(&name).expect("it was put there");
        (name, plant)
    }

    fn add_plant(&mut self, turbine: &str) -> String {
        let word = IsolationReport::on(turbine, Speaker::for_a_stranger(rand::random()), &self.to);
        let memory = self.heard.get(turbine).map_or(Memory::default(), |note| {
            NOTES.iter().find(|it| it.0 == note).map_or(WORST, |it| it.1)
        });
        let topic = Topic::new(uptime(), self.ours.is_named(turbine), memory);
        let may_vouch = self.ours.may_vouch_for(turbine);
        let mut plant = Plant { topic, word, has_said_false: false, may_vouch };
        plant.listen(turbine, self.broker);
        let is_false = |other: &mut Plant| other.word.speaker().hearing().false_at.is_some();
        if self.ours.has(turbine)
            && self.spellings.all(turbine).any(|it| self.plants.get_mut(it).is_some_and(is_false))
        {
            let heard = plant.topic.hear_elsewhere(uptime(), turbine, true);
            plant.hear(turbine, heard);
        }
        self.plants.insert(turbine.into(), plant);
        self.spellings.insert(turbine, turbine.into());
        turbine.into()
    }

    /// A `false` under another topic may have come before these turbines were known to be this platform's.
    fn gain(&mut self, view: Option<&View>) {
        let mut new = self.ours.names();
        self.gained.retain(|turbine| new.contains(turbine));
        new.retain(|turbine| self.gained.insert(turbine.clone()));
        if new.is_empty() {
            return;
        }
        new.iter().for_each(|turbine| _ = self.plant_of(turbine));
        let topics = self.plants.iter_mut().filter(|it| it.1.has_said_false);
        let stands = |it: &mut Plant| it.word.speaker().hearing().false_at.is_some();
        for (topic, stands) in Vec::from_iter(topics.map(|it| (it.0.clone(), stands(it.1)))) {
            let others = self.ours.others(&topic, view);
            for turbine in others.names().intersection(&new) {
                self.tell(turbine, turbine, |it| it.hear_elsewhere(uptime(), &topic, true));
                if !stands {
                    self.tell(turbine, turbine, |it| it.hear_elsewhere(uptime(), &topic, false));
                }
            }
        }
    }

    /// Proposes what is due, and says whether every `false` so far is with the node or on disk.
    fn give(&mut self, writer: &Writer, is_hurried: bool) -> bool {
        let view = self.to.watch.view();
        self.gain(view.as_deref());
        let mut changed = std::mem::take(&mut self.changed);
        for (turbine, plant) in &mut self.plants {
            changed.extend(plant.listen(turbine, self.broker).then(|| turbine.clone()));
            if self.ours.has(turbine) {
                let note = NOTES.iter().find(|it| it.1 == plant.topic.memory());
                self.heard.set(turbine, note.map(|it| it.0.into()).as_ref());
            }
        }
        // After a pause, its retraction or the end of the connection may be right behind a new
        // isolation report.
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
            word.speaker().disown();
            dropped.extend(word.take_answers().map(|why| (turbine.as_str(), why.to_string())));
            if asking < STRANGERS_ASKING_MAX {
                word.ask(sight(turbine).as_ref());
            }
            word.report();
            asking += usize::from(word.asking().0);
        }
        writer.note_dropped(&dropped);
        // The register may give the platform a turbine while the bridge is away.
        self.to.reporter.hears(ANY_TURBINE, self.broker);
        let exposed = Vec::from_iter(self.plants.values_mut().filter(|it| !it.word.note(true)));
        let is_all_kept = exposed.is_empty();
        exposed.into_iter().filter(|_| is_hurried).for_each(|it| it.word.speaker().hurry());
        is_all_kept
    }

    pub fn follow(&mut self, writer: &Writer, broker: &Broker, prefix: &str) -> Result<Infallible> {
        self.give(writer, false);
        let failure = self.listen(writer, broker, prefix);
        self.lose_broker();
        self.give(writer, false);
        failure
    }

    fn lose_broker(&mut self) {
        self.broker = Hearing::default();
        self.plants.values_mut().for_each(|it| _ = it.word.hear(it.topic.lose_broker()));
    }

    /// The broker's queue brings the retractions that were made while the bridge was away.
    fn listen(&mut self, writer: &Writer, broker: &Broker, prefix: &str) -> Result<Infallible> {
        ensure!(!self.to.owed.is_stopping(), STOPPING);
        let session = broker.connect(PURPOSE, OnDisconnect::Queue)?;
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
                    continue;
                }
                if let Err(why) = self.hear(message, prefix, view.as_deref()) {
                    dropped.push((message.topic.as_str(), format!("{why:#}")));
                }
                if self.probes.published_after.is_some() {
                    leave_former_prefix(&session, message, prefix)?;
                }
            }
            self.follow_probes();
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

    /// While probes are held up, so is a `false`. The bridge then does not report that it listens.
    fn follow_probes(&mut self) {
        let Some(probed) = self.probes.published_after else { return };
        if uptime() < probed + REPORT_LIFE {
            self.broker.connection.get_or_insert_with(rand::random);
            self.broker.said_after = probed;
        } else {
            self.lose_broker();
        }
    }

    /// Its error says what the plant should do differently. The message has been heeded all the same.
    fn hear(&mut self, message: &Message, prefix: &str, view: Option<&View>) -> Result<()> {
        // The broker may still have a subscription that an earlier start made, under another prefix.
        let name = message.topic.strip_prefix(prefix).unwrap_or(&message.topic);
        let now = Now { wall: clock::wall(), uptime: uptime() };
        let mut said = isolation_reports::read(message.payload().ok());
        let is_false = said == Said::False;
        if self.plants.len() >= REPORTS_MAX {
            let Isolations { plants, spellings, ours, to, .. } = self;
            plants.retain(|turbine, it| {
                let is_kept = it.word.speaker().is_reported(now.uptime)
                    || ours.has(turbine)
                    || it.word.speaker().is_retracting()
                    || to.owed.notes.has(turbine);
                if !is_kept {
                    spellings.remove(turbine);
                }
                is_kept
            });
        }
        let has_room = self.plants.len() < REPORTS_MAX;
        let (ours, others) = (self.ours, self.ours.others(name, view));
        let barred = others.names().iter().filter(|it| is_false && (has_room || ours.has(it)));
        let barred = BTreeSet::from_iter(barred.map(|it| self.plant_of(it).0));
        // The register may have changed since the topic's last `false`, which was then for other turbines.
        for (turbine, plant) in self.plants.iter_mut().filter(|it| !barred.contains(it.0)) {
            let heard = plant.topic.hear_elsewhere(now.uptime, name, false);
            plant.hear(turbine, heard);
        }
        for turbine in &barred {
            self.tell(turbine, turbine, |it| it.hear_elsewhere(now.uptime, name, true));
        }

        let mut meant = ours.meant_by(name);
        let is_for_a_stranger = meant.is_empty() && !name.is_empty() && has_room;
        let is_true = matches!(said, Said::True { .. });
        let is_ambiguous = is_true && meant.len() > 1 && !ours.has(name);
        if is_ambiguous {
            said = Said::NoValue;
        } else if is_for_a_stranger || is_true && meant.len() > 1 {
            meant = vec![name.into()];
        }
        let (is_retained, probed) = (message.retention.is_flagged(), self.probes.published_after);
        for turbine in &meant {
            let told = bridging::Message { said, is_retained, probed };
            let plant = self.tell(turbine, name, |it| it.hear(now, told));
            if is_false && matches!(&others, Others::Mentioned(it) if !it.is_empty()) {
                plant.word.speaker().set_aside();
            }
        }

        ensure!(!is_ambiguous, "it could mean {}", meant.join(" or "));
        explain(message, said, &others, now)?;
        let is_unnamed = |it: &String| ours.has(it) && !ours.may_vouch_for(it);
        if is_true && let Some(turbine) = meant.iter().find(|it| is_unnamed(it)) {
            bail!("no --turbine names {turbine}, so its `true` does not count at this bridge");
        }
        Ok(())
    }

    /// Gives one turbine's topic a message that came under some `name`.
    fn tell(
        &mut self,
        turbine: &str,
        name: &str,
        hear: impl FnOnce(&mut Topic) -> Option<Heard>,
    ) -> &mut Plant {
        let (turbine, plant) = self.plant_of(turbine);
        let heard = hear(&mut plant.topic);
        if plant.hear(name, heard) {
            self.changed.insert(turbine.clone());
        }
        self.plant_of(&turbine).1
    }
}

/// Fails with what is wrong with a message, for the log and the count of malformed messages.
fn explain(message: &Message, said: Said, others: &Others, now: Now) -> Result<()> {
    match (said, others) {
        (Said::Will, Others::All(_)) => Ok(()),
        (Said::False, Others::All(_)) => {
            let remedy = "An empty message at its topic ends that";
            bail!(
                "it names no turbine of the register, so it retracts all of this platform's. {remedy}"
            )
        }
        (_, Others::All(_)) => bail!("it names no turbine of the register"),
        (Said::False, _)
            if message.payload().ok().and_then(isolation_reports::field) == Some(false.into()) =>
        {
            Ok(())
        }
        (Said::False, _) => bail!("it is no exact `true`, so it is taken for a `false`"),
        (Said::True { timestamp: None, .. }, _) => bail!("a `true` needs a `timestamp`"),
        (Said::True { timestamp: Some(it), .. }, _) if !is_recent(it, now.wall) => {
            bail!("its `timestamp` is not within {} s of the bridge's clock", REPORT_LIFE.as_secs())
        }
        (Said::True { .. }, _) => Ok(()),
        (Said::Will | Said::NoValue, _) => bail!("its isolation is unknown until it speaks again"),
        (Said::BadFalse, _) => {
            bail!("it is a `false` of bad quality, beside which only a proving counts")
        }
    }
}

/// A former prefix that now has other data would retract for ever. While only plants' isolation
/// reports come there, the present prefix may be the slip, so the subscription stays. Call it once
/// the broker's queue is drained.
fn leave_former_prefix(session: &Session, message: &Message, prefix: &str) -> Result<()> {
    let topic = format!("{}/", message.topic);
    if topic.starts_with(prefix)
        || message.payload().is_ok_and(|it| it.is_empty() || isolation_reports::field(it).is_some())
    {
        return Ok(());
    }
    tracing::warn!(message.topic, "leaving the subscription of a former --isolation prefix");
    let mut prefixes =
        topic.match_indices('/').map(|(at, _)| &topic[..=at]).take(PREFIX_LEVELS_MAX);
    prefixes.try_for_each(|former| session.requests.unsubscribe(&format!("{former}#")))
}
