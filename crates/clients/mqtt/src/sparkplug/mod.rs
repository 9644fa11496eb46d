//! Sparkplug B, as a host application that is not the primary one.
//!
//! An edge node's birth, and each of its devices', names its metrics and may give them aliases.
//! Data then comes only when a value changes. So whenever something may have been missed, the edge
//! node is asked to be born again. What was missed may have been a birth that moved the aliases, so
//! only the data of a device that was born since is read until then.
//!
//! A birth that is lost right behind another leaves no gap in the numbers. So data that comes by alias is
//! uncertain until a requested birth has *confirmed* those aliases.
//!
//! All edge nodes share the bridge's connection. A broker that has dropped one's messages may have dropped a
//! quiet one's last too, which no number shows. So a gap is a break for the whole group.

mod compressed;
mod metrics;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use srad_types::constants::{BDSEQ, NODE_CONTROL_REBIRTH};
use srad_types::payload::{DataType, Message, Metric, Payload, metric};
use tidewatch_bridge::Change;
use tidewatch_fleet::Hash;

use self::metrics::Metrics;

const NAMESPACE: &str = "spBv1.0";

/// A birth is large, and may be on its way.
const REBIRTH_EVERY: Duration = Duration::from_secs(5);

/// A birth that was asked for may be dropped too. It is asked for again after this, and then after twice as long.
const ANSWER_WAIT: Duration = Duration::from_secs(20);
/// A birth that comes later after a command may have another cause.
const ANSWER_SOON: Duration = Duration::from_secs(5);
/// An edge node that saves no `bdSeq` begins at 0 after each power cut, or at this.
const FIRST_BIRTH_NUMBER_MAX: u64 = 1;
/// An edge node with more gaps in a row has a fault of its own, such as a device that may not be read.
const GAPS_MAX: u8 = 3;
/// They are in a row until it has had none for this long. The group is then doubted once more.
const CALM: Duration = Duration::from_secs(30);
/// Data does not name its birth, so one that was lost with no gap in the numbers shows only by the next.
const ALIASES_LIFE: Duration = Duration::from_secs(3600);
/// One lost birth leaves no gap only between a birth and its first data. If those are further apart than this,
const BIRTH_UNSEEN_MIN: Duration = Duration::from_secs(1);
/// the aliases are relied on only for this long.
const EXPOSED_ALIASES_LIFE: Duration = Duration::from_secs(60);

/// Far more than a platform has. They bound what rubbish can make a bridge remember.
const EDGES_MAX: usize = 1000;
const DEVICES_MAX: usize = 1000;
const TOPIC_BYTES_MAX: usize = 256;
/// As many as a node has room for.
const METRICS_MAX: usize = 200_000;

pub struct Group {
    topics: String,
    /// The prefix of its keys, which go on with the edge node, the device if any, and the metric.
    pub keys: String,
    edges: BTreeMap<String, Edge>,
    is_broken: bool,
    /// Of the aliases that requested births have given.
    digests: BTreeSet<Hash>,
}

#[derive(Default)]
struct Edge {
    /// Pairs a death with its birth, since a broker may send an old connection's will late.
    birth_number: Option<u64>,
    next_seq: Option<u8>,
    /// The messages since then that could not be read, each of which may have had a number.
    unread: u8,
    /// The living: its devices and, under `None`, the edge node itself.
    born: BTreeMap<Option<String>, Metrics>,
    /// Its own metrics from before a gap. They serve only to place its devices' keys.
    former: Option<Metrics>,
    wants_birth: bool,
    /// This life began as an answer.
    was_asked_for: bool,
    /// When any host last asked this life for a birth.
    commanded: Option<Instant>,
    /// How long the birth that was asked for is given.
    answer_wait: Option<Duration>,
    /// When its aliases were first found to be relied on.
    aliased_since: Option<Instant>,
    /// When the last of its births came, until data follows.
    born_at: Option<Instant>,
    /// There was time for another birth before that data.
    is_exposed: bool,
    lasting: Lasting,
}

/// What outlasts an edge node's life.
#[derive(Default, Clone, Copy)]
struct Lasting {
    last_asked: Option<Instant>,
    gaps: u8,
    /// When the bridge asked for a birth that has yet to come.
    awaited_since: Option<Instant>,
}

impl Edge {
    /// Forgets its life, and asks for another.
    fn lose_track(&mut self, keys: String) -> Change {
        *self = Edge { wants_birth: true, lasting: self.lasting, ..Edge::default() };
        Change::Gone(keys)
    }

    /// A birth or a death ends the life before it, even if it can't be read. Data moves no alias, but
    /// may have changed any value, and won't be sent again.
    fn pass_over(&mut self, kind: &str, device: &Option<String>, keys: String) -> Option<Change> {
        self.unread = self.unread.saturating_add(1);
        match device {
            _ if kind.ends_with("DATA") => {
                self.wants_birth = true;
                self.born.get_mut(device)?.make_stale();
                Some(Change::Gone(keys))
            }
            None => Some(self.lose_track(keys)),
            Some(_) => self.born.remove(device).map(|_| Change::Gone(keys)),
        }
    }

    fn is_due(&mut self, now: Instant) -> bool {
        if self.aliased_since.is_none() && self.born.values().any(Metrics::relies_on_aliases) {
            self.aliased_since = Some(now);
        }
        self.wants_birth |=
            self.answer_wait.is_none() && self.born.values().any(Metrics::wants_confirming);
        let life = if self.is_exposed { EXPOSED_ALIASES_LIFE } else { ALIASES_LIFE };
        if self.aliased_since.take_if(|at| now >= *at + life).is_some() {
            (self.wants_birth, self.is_exposed) = (true, false);
        }
        let wait = if self.wants_birth { Some(REBIRTH_EVERY) } else { self.answer_wait };
        wait.is_some_and(|wait| self.lasting.last_asked.is_none_or(|at| now >= at + wait))
    }

    /// Whether a birth under this number shows that the edge node has kept its connection. No will need have come.
    fn goes_on_as(&self, number: Option<u64>) -> bool {
        let is_an_answer = self.is_answering();
        self.birth_number == number && (is_an_answer || number > Some(FIRST_BIRTH_NUMBER_MAX))
    }

    fn is_answering(&self) -> bool {
        self.commanded.is_some_and(|at| at.elapsed() < ANSWER_SOON)
    }

    fn own(&self) -> Option<&Metrics> {
        self.born.get(&None).or(self.former.as_ref())
    }

    /// A device's name may be that of a folder of the edge node's own metrics. None has a `+` in it.
    fn folder_of(&self, device: &str) -> String {
        let mut folder = format!("{device}/");
        while self.own().is_some_and(|own| own.has_any_under(&folder)) {
            folder.insert(device.len(), '+');
        }
        folder
    }
}

impl Group {
    pub fn new(node: &str, id: &str) -> Group {
        let (topics, keys) = (format!("{NAMESPACE}/{id}/"), format!("{node}/{id}/"));
        Group { topics, keys, edges: BTreeMap::new(), is_broken: false, digests: BTreeSet::new() }
    }

    pub fn filter(&self) -> String {
        format!("{}#", self.topics)
    }

    pub fn want_birth(&mut self, edge: &str) {
        if let Ok(edge) = self.edge(edge) {
            edge.wants_birth |= edge.born.is_empty();
        }
    }

    pub fn want_all_births(&mut self) {
        self.edges.values_mut().for_each(|edge| edge.wants_birth = true);
    }

    /// Any edge node's messages may have been dropped.
    pub fn doubt_all(&mut self) {
        let all = self.edges.values_mut().flat_map(|edge| edge.born.values_mut());
        all.for_each(Metrics::make_stale);
        self.want_all_births();
        self.is_broken = true;
    }

    /// Says that once.
    pub fn take_break(&mut self) -> bool {
        std::mem::take(&mut self.is_broken)
    }

    fn edge(&mut self, name: &str) -> Result<&mut Edge> {
        ensure!(!name.is_empty() && !name.contains(['+', '#']), "that is no edge node's name");
        if self.edges.len() >= EDGES_MAX && !self.edges.contains_key(name) {
            self.edges.retain(|_, edge| !edge.born.is_empty());
            ensure!(self.edges.len() < EDGES_MAX, "the group has {EDGES_MAX} edge nodes already");
        }
        Ok(self.edges.entry(name.into()).or_default())
    }

    /// The commands that are due, with their topics.
    pub fn rebirths(&mut self, now: Instant) -> Vec<(String, Vec<u8>)> {
        let (mut commands, mut has_calmed) = (Vec::new(), false);
        for Edge { lasting, .. } in self.edges.values_mut().filter(|it| !it.wants_birth) {
            if lasting.last_asked.is_some_and(|at| now >= at + CALM) {
                has_calmed |= std::mem::take(&mut lasting.gaps) > GAPS_MAX;
            }
        }
        if has_calmed {
            self.doubt_all();
        }
        for (name, edge) in &mut self.edges {
            if edge.is_due(now) {
                let longer = edge.answer_wait.filter(|_| !edge.wants_birth).map(|it| it * 2);
                edge.answer_wait = Some(longer.unwrap_or(ANSWER_WAIT).min(ALIASES_LIFE));
                (edge.wants_birth, edge.lasting.last_asked) = (false, Some(now));
                (edge.lasting.awaited_since, edge.commanded) = (Some(now), Some(now));
                commands.push((format!("{}NCMD/{name}", self.topics), rebirth()));
            }
        }
        commands
    }

    pub fn hear(&mut self, topic: &str, payload: Result<&[u8]>) -> Result<Vec<Change>> {
        ensure!(topic.len() <= TOPIC_BYTES_MAX, "the topic is over {TOPIC_BYTES_MAX} bytes");
        let levels = topic.strip_prefix(&self.topics).context("it is not of this group")?;
        let (kind, name, device) = match levels.split('/').collect::<Vec<_>>()[..] {
            ["NCMD", edge] if payload.as_ref().is_ok_and(|it| asks_for_a_birth(it)) => {
                self.edge(edge)?.commanded = Some(Instant::now());
                return Ok(Vec::new());
            }
            ["NCMD" | "DCMD", ..] => return Ok(Vec::new()),
            [kind @ ("NBIRTH" | "NDATA" | "NDEATH"), edge] => (kind, edge, None),
            [kind @ ("DBIRTH" | "DDATA" | "DDEATH"), edge, device] => (kind, edge, Some(device)),
            _ => bail!("that is no Sparkplug topic"),
        };
        let payload = payload.and_then(|it| self.decode(kind, it));
        let edge_keys = format!("{}{name}/", self.keys);
        let (mut edge, device) = (self.edge(name)?, device.map(String::from));
        let keys =
            edge_keys.clone() + &device.as_ref().map_or(String::new(), |it| edge.folder_of(it));
        let mut changes = Vec::new();
        let payload = match payload {
            Ok(payload) => payload,
            Err(why) => {
                changes.push(Change::dropped(topic, why));
                changes.extend(edge.pass_over(kind, &device, keys));
                return Ok(changes);
            }
        };
        let mut is_unbroken = kind == "DBIRTH";
        match kind {
            "NDEATH" => {
                let numbers = edge.birth_number.zip(birth_number(&payload));
                if numbers.is_none_or(|(birth, death)| birth == death) {
                    let lasting = Lasting { last_asked: None, gaps: 0, ..edge.lasting };
                    *edge = Edge { lasting, ..Edge::default() };
                } else {
                    // It may be an old will, or wrongly numbered. A living edge node soon shows which.
                    edge.born.values_mut().for_each(Metrics::make_stale);
                    edge.wants_birth = true;
                }
                changes.push(Change::Gone(keys));
                return Ok(changes);
            }
            "NBIRTH" => {
                let (birth_number, mut lasting) = (birth_number(&payload), edge.lasting);
                is_unbroken = edge.goes_on_as(birth_number);
                let awaited = lasting.awaited_since.take();
                let was_asked_for =
                    edge.is_answering() || awaited.is_some_and(|at| at.elapsed() < ANSWER_WAIT);
                *edge = Edge { birth_number, was_asked_for, lasting, ..Edge::default() };
            }
            _ => edge.wants_birth |= !edge.born.contains_key(&None),
        }
        let seq = payload.seq.map(|seq| seq as u8);
        let missed = edge.next_seq.zip(seq).map_or(0, |(expected, seq)| seq.wrapping_sub(expected));
        if missed > edge.unread {
            edge.lasting.gaps = edge.lasting.gaps.saturating_add(1);
            if edge.lasting.gaps <= GAPS_MAX {
                self.doubt_all();
                edge = self.edge(name)?;
            }
            let former = edge.born.remove(&None).or(edge.former.take());
            changes.push(Change::dropped(topic, "messages before this one never came"));
            changes.push(edge.lose_track(edge_keys));
            edge.former = former;
            // A birth needs no earlier alias, and the same gap may come before each.
            if kind != "DBIRTH" || edge.former.is_none() {
                return Ok(changes);
            }
        }
        edge.wants_birth |= missed > 0;
        (edge.next_seq, edge.unread) = (seq.map(|seq| seq.wrapping_add(1)), 0);

        // Until then, a device's keys can't be told from the edge node's own.
        let is_placed = kind != "DBIRTH" || edge.own().is_some();
        ensure!(is_placed, "its edge node's birth was not seen, and is asked for");
        if kind.ends_with("DATA") {
            edge.is_exposed |=
                edge.born_at.take().is_some_and(|at| at.elapsed() > BIRTH_UNSEEN_MIN);
            let metrics = edge.born.get_mut(&device);
            edge.wants_birth |= metrics.is_none();
            let metrics = metrics.context("its birth was not seen, and is asked for")?;
            edge.wants_birth |= !metrics.update(&payload, &mut changes);
            // A birth gives the present values. But an edge node may send old ones behind each.
            edge.wants_birth |= metrics.has_gone_back && !edge.was_asked_for;
            return Ok(changes);
        }
        // A birth too ends the life before it, and may not name all the same metrics.
        edge.born.remove(&device);
        changes.push(if is_unbroken { Change::Reborn } else { Change::Gone }(keys.clone()));
        if kind.ends_with("BIRTH") {
            ensure!(edge.born.len() <= DEVICES_MAX, "it has {DEVICES_MAX} devices already");
            let was_asked_for = edge.was_asked_for;
            edge.born_at = Some(Instant::now());
            let mut metrics = Metrics::born(keys, &payload, &mut changes);
            if self.digests.len() >= METRICS_MAX {
                self.digests.clear();
            }
            let digest = metrics.digest_of_aliases();
            self.digests.extend(was_asked_for.then_some(digest));
            metrics.is_confirmed = self.digests.contains(&digest);
            self.edge(name)?.born.insert(device, metrics);
        }
        Ok(changes)
    }

    fn decode(&self, kind: &str, payload: &[u8]) -> Result<Payload> {
        let payload = compressed::decode(payload)?;
        if kind.ends_with("BIRTH") {
            let known = self.edges.values().flat_map(|it| it.born.values().chain(&it.former));
            let all = known.map(Metrics::len).sum::<usize>() + payload.metrics.len();
            ensure!(all <= METRICS_MAX, "the group would have over {METRICS_MAX} metrics");
        }
        Ok(payload)
    }
}

fn birth_number(payload: &Payload) -> Option<u64> {
    match payload.metrics.iter().find(|it| it.name.as_deref() == Some(BDSEQ))?.value {
        Some(metric::Value::LongValue(number)) => Some(number),
        Some(metric::Value::IntValue(number)) => Some(number.into()),
        _ => None,
    }
}

fn asks_for_a_birth(command: &[u8]) -> bool {
    let is_rebirth = |it: &Metric| it.name.as_deref() == Some(NODE_CONTROL_REBIRTH);
    compressed::decode(command).is_ok_and(|it| it.metrics.iter().any(is_rebirth))
}

fn rebirth() -> Vec<u8> {
    let timestamp = jiff::Timestamp::now().as_millisecond().try_into().ok();
    let command = Metric {
        name: Some(NODE_CONTROL_REBIRTH.into()),
        timestamp,
        datatype: Some(DataType::Boolean as u32),
        value: Some(metric::Value::BooleanValue(true)),
        ..Metric::default()
    };
    Payload { timestamp, metrics: vec![command], ..Payload::default() }.encode_to_vec()
}
