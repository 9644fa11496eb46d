//! One machine: a node's process, and the disk, clock and link that outlive it.
//!
//! A host touches nothing outside itself while it runs. What it sends and what it has to report
//! wait in its outboxes, so hosts can run side by side.

mod history;
mod running;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::DefaultHasher;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::{Crypto, Hash, IncarnationId, MemberId, Now, SecretKey, Timestamp};
use tidewatch_ledger::Entry;
use tidewatch_liars::{Character, Step};
use tidewatch_mesh::{Caps, Notice, SavedAddresses, Shapers};
use tidewatch_node::archive::{self, Archive};
use tidewatch_node::{Boot, Capacity, Config, Known, Node, Recovered, Status, TICK, first_record};
use tidewatch_observed::{Chore, Receipt, Replica};
use tidewatch_weather::{Link, Modem, Traffic};

use crate::disk::{Backup, Log, MemoryStore};
use crate::endpoint::{Endpoint, Packet};
use crate::own_events::OwnEvent;
use crate::{Paths, Processor, paths};

/// What every host may read while it runs.
pub(crate) struct World {
    pub hosts_by_address: BTreeMap<SocketAddr, usize>,
    pub flush_time: Duration,
    pub watches_signatures: bool,
}

impl World {
    fn host_at(&self, address: SocketAddr) -> Option<usize> {
        let host = self.hosts_by_address.get(&address).copied().or(paths::host_at(address));
        host.filter(|&host| host < self.hosts_by_address.len())
    }
}

/// What the audit is told.
pub(crate) enum Report {
    Saved(Hash),
    Written(Receipt),
    Ordered(Arc<Entry>),
    /// One of the host's own events went out.
    Signed(OwnEvent),
    Broke(String),
}

/// What a node can know of its own past.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Past {
    /// Its disk has never been replaced.
    Kept,
    /// Its disk shows that it was, and the node has not been live since.
    Lost,
    /// It may or may not have cause to doubt its disk.
    Unsure,
}

struct Process {
    node: Node,
    /// It runs each task at once, and the node hears of it when it next wakes.
    archive: Archive,
    archived: Vec<archive::Report>,
    replica: Replica,
    /// The replica takes its turn at once, and the node hears of it when it next wakes.
    report: Option<tidewatch_observed::Report>,
    /// The node's and the replica's, for their meters.
    crypto: Crypto,
    replica_crypto: Crypto,
    endpoint: Endpoint,
    /// What the node was last told of its paths.
    noticed: Option<[Notice; 2]>,
    /// Until the node has been given them.
    remembered: Option<SavedAddresses>,
    /// When the processor will have finished the node's last turn, whose packets leave only then.
    transmit_at: Option<Duration>,
    started_at: Duration,
    tick_at: Duration,
    measure_at: Duration,
    paused: bool,
    was_live: bool,
}

pub struct Host {
    /// Its place in the fleet, which is also its member's unless it is a twin.
    pub index: usize,
    pub member: MemberId,
    /// Used from the next start.
    pub config: Config,
    pub clock_skew_ms: i64,
    /// Flushes fail, and lose what they covered.
    pub disk_is_full: bool,
    /// Added to every flush.
    pub disk_lag: Duration,
    pub processor: Processor,
    /// The node is told of no weather that is put on it.
    pub modem: Modem,
    pub paths: Paths,
    /// Packets from these hosts never arrive here.
    pub deaf_to: BTreeSet<usize>,
    /// The chance of losing each packet that it sends, on top of the profile's.
    pub loss: f64,
    /// Added to the flight of each packet that it sends.
    pub delay: Duration,
    /// If there is a list, all work on the observed log is copied to it.
    pub chores: Option<Vec<Chore>>,
    pub history: history::History,
    /// Stands between the node and the world, as a liar does. But the node stays under the audit.
    pub meddler: Option<Step>,
    /// The adversary has it, and the audit ignores it.
    pub is_captured: bool,
    /// A dial meant for one of these hosts reaches another.
    pub detours: BTreeMap<usize, usize>,

    reboots: u128,
    tick: Duration,
    caps: Caps,
    process: Option<Process>,
    liar: Option<(Character, Step)>,
    past: Past,
    /// It has run on one before its node was first live.
    has_started_on_a_wrong_clock: bool,
    log: Log,
    observed_log: Log,
    /// As they are listed beside its key.
    pub(crate) starts: Vec<IncarnationId>,
    addresses: Option<SavedAddresses>,
    /// Those that motions were drafted for.
    pub(crate) next_keys: Vec<SecretKey>,
    store: MemoryStore,
    rng: ChaCha8Rng,
    /// By arrival, and then in the order posted.
    in_flight: BTreeMap<(Duration, u64), Packet>,
    posted: u64,
    /// Through the downlink, with when.
    socket: VecDeque<(Duration, Packet)>,
    last_signed: Vec<OwnEvent>,
    /// The position of the last entry that the node announced.
    announced: u64,
    pub(crate) sent: Vec<(Duration, Packet)>,
    pub(crate) reports: Vec<(Duration, Report)>,
    /// The bytes that the node has sent, by the first byte of the message, which tells its kind.
    pub(crate) bytes_by_kind: BTreeMap<u8, u64>,
    pub(crate) messages_by_kind: BTreeMap<u8, u64>,
    /// The bytes that were pieces of a ledger.
    pub ledger_bytes_sent: u64,
    pub disks_lost: usize,
    /// Of every message that its node has sent and every record that it has logged, with when.
    pub fingerprint: DefaultHasher,
}

impl Host {
    /// Freshly initialised, and not yet started.
    pub(crate) fn new(
        index: usize,
        member: MemberId,
        config: Config,
        link: Link,
        tick: Duration,
        seed: u64,
    ) -> Host {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let records = vec![first_record(&config.genesis, &config.key.public())];
        Host {
            index,
            member,
            clock_skew_ms: 0,
            disk_is_full: false,
            disk_lag: Duration::ZERO,
            processor: Processor::default(),
            modem: Modem::new(link, rng.random()),
            paths: Paths::new(index),
            deaf_to: BTreeSet::new(),
            loss: 0.0,
            delay: Duration::ZERO,
            chores: None,
            history: Default::default(),
            meddler: None,
            is_captured: false,
            detours: BTreeMap::new(),
            tick,
            reboots: 0,
            caps: Caps::default(),
            process: None,
            liar: None,
            past: Past::Kept,
            has_started_on_a_wrong_clock: false,
            log: Log::holding(Recovered { records, ..Recovered::default() }),
            observed_log: Log::default(),
            starts: Vec::new(),
            addresses: None,
            next_keys: Vec::new(),
            store: MemoryStore::default(),
            rng,
            config,
            in_flight: BTreeMap::new(),
            posted: 0,
            socket: VecDeque::new(),
            last_signed: Vec::new(),
            announced: 0,
            sent: Vec::new(),
            reports: Vec::new(),
            bytes_by_kind: BTreeMap::new(),
            messages_by_kind: BTreeMap::new(),
            ledger_bytes_sent: 0,
            disks_lost: 0,
            fingerprint: DefaultHasher::new(),
        }
    }

    /// `None` unless it is running, and so could answer a client.
    pub fn node(&self) -> Option<&Node> {
        self.process.as_ref().filter(|process| !process.paused).map(|process| &process.node)
    }

    /// Mutable, because a read may set off a fetch.
    pub fn archive(&mut self) -> Option<&mut Archive> {
        self.process.as_mut().filter(|process| !process.paused).map(|process| &mut process.archive)
    }

    /// As a client would be told. `None` unless it is running.
    pub fn decision(&self, id: &Hash) -> Option<Option<Known>> {
        let process = self.process.as_ref().filter(|process| !process.paused)?;
        Some(process.node.decision(id, &process.archive))
    }

    pub fn node_mut(&mut self) -> Option<&mut Node> {
        self.process.as_mut().filter(|process| !process.paused).map(|process| &mut process.node)
    }

    pub fn replica(&self) -> Option<&Replica> {
        self.process.as_ref().filter(|process| !process.paused).map(|process| &process.replica)
    }

    pub fn replica_mut(&mut self) -> Option<&mut Replica> {
        self.process.as_mut().filter(|process| !process.paused).map(|process| &mut process.replica)
    }

    pub fn status(&self, now: Duration) -> Option<Status> {
        Some(self.node()?.status(self.clock(now)))
    }

    pub fn started_at(&self) -> Option<Duration> {
        self.process.as_ref().map(|process| process.started_at)
    }

    /// Whether it has been cleared to vote since it started, with that safely on its disk.
    pub fn is_cleared(&self) -> bool {
        let votes = |process: &Process| process.node.status(Now::default()).voting;
        self.log.flush_at.is_none()
            && !self.disk_is_full
            && self.process.as_ref().is_some_and(votes)
    }

    pub fn clock(&self, now: Duration) -> Now {
        let Timestamp(true_time) = self.config.genesis.founded.after(now);
        let wall = Timestamp(true_time.saturating_add_signed(self.clock_skew_ms));
        Now { wall, uptime: now - self.started_at().unwrap_or(now) }
    }

    /// Up and down.
    pub fn traffic(&self) -> (Traffic, Traffic) {
        self.modem.traffic()
    }

    pub fn bytes_by_kind(&self) -> &BTreeMap<u8, u64> {
        &self.bytes_by_kind
    }

    pub fn messages_by_kind(&self) -> &BTreeMap<u8, u64> {
        &self.messages_by_kind
    }

    /// The decision log and the store.
    pub fn disk_bytes(&self) -> (usize, usize) {
        (self.log.bytes(), self.store.bytes())
    }

    /// Another link, which the operator sets as the caps for the next start. For a change that the
    /// node must find out by itself, put weather on the modem.
    pub fn set_capacity(&mut self, capacity: Capacity) {
        let Capacity { up_bits_s, down_bits_s } = capacity;
        self.caps = Caps { up_bits_s: Some(up_bits_s), down_bits_s: Some(down_bits_s) };
        let (up_kbit, down_kbit) = (capacity.up_bits_s / 1_000, capacity.down_bits_s / 1_000);
        self.modem =
            Modem::new(Link { up_kbit, down_kbit, ..self.modem.link() }, self.rng.random());
    }

    pub(crate) fn has_started_on_a_wrong_clock(&self) -> bool {
        let is_starting = self.process.as_ref().is_some_and(|process| !process.was_live);
        self.has_started_on_a_wrong_clock || is_starting && self.clock_skew_ms != 0
    }

    pub fn is_honest(&self) -> bool {
        self.liar.is_none() && !self.is_captured
    }

    /// From now on, and across restarts, it plays `character` and the audit ignores it.
    pub fn corrupt(&mut self, character: Character) {
        self.liar = Some((character, character.play(&self.config, self.rng.random())));
    }

    /// As `corrupt`, with a liar of the test's own making. It lasts until the next start.
    pub fn corrupt_with(&mut self, step: Step) {
        self.liar = Some((Character::Silence, step));
    }

    /// Does nothing if the process is there already.
    pub fn start(&mut self, now: Duration) {
        if self.process.is_some() {
            return;
        }
        if let Some((character, _)) = self.liar {
            self.corrupt(character);
        }
        self.finish_switch();
        // A founder whose key was replaced before it ever ran is just like a new machine for that member.
        let founder = self.config.genesis.members.get(self.member.index());
        if (self.past, self.starts.len()) == (Past::Kept, 0)
            && founder.is_some_and(|it| it.key != self.config.key.public())
        {
            self.past = Past::Unsure;
        }
        let [crypto, replica_crypto] = [(); 2].map(|()| self.config.crypto.metered());
        let config =
            Config { seed: self.rng.random(), crypto: crypto.clone(), ..self.config.clone() };
        let second = self.paths.second_uplink.iter().map(|_| Caps::default());
        let shapers = Shapers::new([self.caps].into_iter().chain(second), self.tick);
        let endpoint = Endpoint::new(self.index, config.key.public(), shapers);
        let boot = Boot { id: self.reboots, age: now };
        let recovered = Recovered { boot, ..self.log.durable.clone() };
        let store = Box::new(self.store.clone());
        match Node::start(config, recovered, store, self.clock(now)) {
            Ok((mut node, mut archive)) => {
                // A replay of the log may order entries for the first time, and announces none.
                let replayed = archive.page(self.announced, usize::MAX).unwrap_or_default();
                self.reports
                    .extend(replayed.into_iter().map(|it| (now, Report::Ordered(it.into()))));
                let tick_at = now + TICK.mul_f64(self.rng.random());
                let (started_at, measure_at) = (now, now);
                let Recovered { records, suspect: is_copy, .. } = self.observed_log.durable.clone();
                let starts = self.starts.clone();
                let recovered = tidewatch_observed::Recovered {
                    records,
                    is_copy,
                    newest_segment: self.observed_log.closed.keys().last().copied(),
                    starts,
                    ..Default::default()
                };
                let mut config = node.replica_config();
                config.crypto = replica_crypto.clone();
                let replica = Replica::start(config, recovered);
                self.starts.push(replica.start_id());
                self.process = Some(Process {
                    replica,
                    report: None,
                    archive,
                    archived: Vec::new(),
                    node,
                    crypto,
                    replica_crypto,
                    endpoint,
                    noticed: None,
                    remembered: self.addresses.clone(),
                    transmit_at: None,
                    started_at,
                    tick_at,
                    measure_at,
                    paused: false,
                    was_live: false,
                });
            }
            Err(error) => {
                self.reports.push((now, Report::Broke(format!("it would not start: {error}"))))
            }
        }
    }

    /// As the program does at a start, if the chain that it has saved names its next key.
    fn finish_switch(&mut self) {
        let Config { genesis, successions, key, .. } = &mut self.config;
        let follow =
            || successions.iter().try_fold(genesis.roster(), |it, next| next.successor(&it));
        let is_named =
            |next: &&SecretKey| follow().is_some_and(|it| it.by_key(&next.public()).is_some());
        if let Some(next) = self.next_keys.iter().find(is_named) {
            *key = next.clone();
        }
    }

    /// A power cut: no peer is told, and unflushed writes may be lost.
    pub fn crash(&mut self) {
        self.process = None;
        self.processor.reset();
        self.socket.clear();
        self.log.crash(&mut self.rng);
        self.observed_log.crash(&mut self.rng);
        self.store.crash(&mut self.rng);
    }

    /// As [`Host::crash`], but the kernel goes down too, so nothing measures the time until the next start.
    pub fn lose_power(&mut self) {
        self.crash();
        self.reboots += 1;
    }

    pub fn pause(&mut self, paused: bool) {
        if let Some(process) = &mut self.process {
            process.paused = paused;
        }
    }

    /// Leaves it the rosters that it joined by, as when its first backup is put back whole.
    pub fn forget_later_rosters(&mut self) {
        let Config { genesis, successions, key, .. } = &mut self.config;
        let mut roster = genesis.roster();
        successions.retain(|next| {
            let is_needed = roster.by_key(&key.public()).is_none();
            if is_needed {
                roster = next.successor(&roster).expect("its node checked it");
            }
            is_needed
        });
    }

    pub fn back_up(&self) -> Backup {
        Backup {
            is_undetectable: false,
            records: self.log.durable.records.clone(),
            observed: self.observed_log.durable.records.clone(),
            starts: self.starts.clone(),
            stored: self.store.copy(),
        }
    }

    pub(crate) fn replace_disk(
        &mut self,
        Backup { is_undetectable, records, observed, starts, stored }: Backup,
    ) {
        self.crash();
        self.disks_lost += 1;
        self.past = if is_undetectable && !records.is_empty() { Past::Unsure } else { Past::Lost };
        let suspect = !records.is_empty() && !is_undetectable;
        self.log = Log::holding(Recovered { suspect, records, ..Recovered::default() });
        self.observed_log =
            Log::holding(Recovered { suspect, records: observed, ..Recovered::default() });
        (self.starts, self.history) = (starts, Default::default());
        self.store = MemoryStore::holding(stored);
    }
}
