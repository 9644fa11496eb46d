//! One machine: a node's process, and the disk, clock and link that outlive it.
//!
//! A host touches nothing outside itself while it runs. What it sends and what it has to report
//! wait in its outboxes, so hosts can run side by side.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::{Hash, Height, MemberId, Now, Signature, Timestamp, codec};
use tidewatch_ledger::{Entry, Request};
use tidewatch_liars::{Character, Step};
use tidewatch_node::wire::Message;
use tidewatch_node::{
    Capacity, Config, Effect, Input, Lane, MESSAGE_BYTES_MAX, Node, ProposeError, Recovered,
    Status, TICK, Ticket, first_record,
};
use tidewatch_observed::{Chore, Receipt, Update};

use crate::disk::{Backup, Log, MemoryShelf, Write};
use crate::endpoint::{Endpoint, Packet};
use crate::network::{Pipe, Profile, Traffic};

const MEASURE_EVERY: Duration = Duration::from_millis(250);
/// Streams hold back while the link has this much queued, as congestion control would make them.
const CONGESTED: Duration = Duration::from_millis(200);
/// What the kernel keeps for a paused process.
const SOCKET_PACKETS_MAX: usize = 256;

/// What every host may read while it runs.
pub(crate) struct World {
    pub profile: Profile,
    pub hosts_by_address: BTreeMap<SocketAddr, usize>,
    pub flush_time: Duration,
    pub tick: Duration,
    pub watches_signatures: bool,
}

/// What the audit is told.
pub(crate) enum Report {
    Saved(Hash),
    Written(Receipt),
    Ordered(Arc<Entry>),
    /// One of the host's own events went out.
    Signed(Height, Signature),
    Broke(String),
}

struct Process {
    node: Node,
    endpoint: Endpoint,
    started_at: Duration,
    tick_at: Duration,
    measure_at: Duration,
    paused: bool,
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
    /// Packets from these hosts never arrive here.
    pub deaf_to: BTreeSet<usize>,
    /// The chance of losing each packet that it sends, on top of the profile's.
    pub loss: f64,
    /// Added to the flight of each packet that it sends.
    pub delay: Duration,
    /// If there is a list, all work on the observed log is copied to it.
    pub chores: Option<Vec<Chore>>,
    /// Stands between the node and the world, as a liar does. But the node stays under the audit.
    pub meddler: Option<Step>,

    process: Option<Process>,
    liar: Option<(Character, Step)>,
    log: Log,
    observed_log: Log,
    shelf: MemoryShelf,
    rng: ChaCha8Rng,
    up: Pipe,
    down: Pipe,
    /// By arrival, and then in the order posted.
    in_flight: BTreeMap<(Duration, u64), Packet>,
    posted: u64,
    /// Through the downlink, with when.
    socket: VecDeque<(Duration, Packet)>,
    last_signed: Option<Signature>,
    /// The position of the last entry that the node announced.
    announced: u64,
    pub(crate) sent: Vec<(Duration, Packet)>,
    pub(crate) reports: Vec<(Duration, Report)>,
    /// The bytes that the node has sent, by the first byte of the message, which tells its kind.
    pub(crate) bytes_by_kind: BTreeMap<u8, u64>,
}

impl Host {
    /// Freshly initialised, and not yet started.
    pub(crate) fn new(index: usize, member: MemberId, config: Config, seed: u64) -> Host {
        let records = vec![first_record(&config.genesis, &config.key.public())];
        Host {
            index,
            member,
            clock_skew_ms: 0,
            disk_is_full: false,
            disk_lag: Duration::ZERO,
            deaf_to: BTreeSet::new(),
            loss: 0.0,
            delay: Duration::ZERO,
            chores: None,
            meddler: None,
            process: None,
            liar: None,
            log: Log::holding(Recovered { records, ..Recovered::default() }),
            observed_log: Log::default(),
            shelf: MemoryShelf::default(),
            rng: ChaCha8Rng::seed_from_u64(seed),
            up: Pipe::new(config.capacity.up_bits_s),
            down: Pipe::new(config.capacity.down_bits_s),
            config,
            in_flight: BTreeMap::new(),
            posted: 0,
            socket: VecDeque::new(),
            last_signed: None,
            announced: 0,
            sent: Vec::new(),
            reports: Vec::new(),
            bytes_by_kind: BTreeMap::new(),
        }
    }

    /// `None` unless it is running, and so could answer a client.
    pub fn node(&self) -> Option<&Node> {
        self.process.as_ref().filter(|process| !process.paused).map(|process| &process.node)
    }

    /// For a client that reads the archive, which may set off a fetch.
    pub fn node_mut(&mut self) -> Option<&mut Node> {
        self.process.as_mut().filter(|process| !process.paused).map(|process| &mut process.node)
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
        (self.up.traffic, self.down.traffic)
    }

    pub fn bytes_by_kind(&self) -> &BTreeMap<u8, u64> {
        &self.bytes_by_kind
    }

    /// The decision log and the shelf.
    pub fn disk_bytes(&self) -> (usize, usize) {
        (self.log.bytes(), self.shelf.bytes())
    }

    /// Takes full effect from the next start.
    pub fn set_capacity(&mut self, capacity: Capacity) {
        self.config.capacity = capacity;
        (self.up, self.down) = (Pipe::new(capacity.up_bits_s), Pipe::new(capacity.down_bits_s));
    }

    pub fn is_honest(&self) -> bool {
        self.liar.is_none()
    }

    /// From now on, and across restarts, it plays `character` and the audit ignores it.
    pub fn corrupt(&mut self, character: Character) {
        self.liar = Some((character, character.play(&self.config, self.rng.random())));
    }

    /// Does nothing if the process is there already.
    pub fn start(&mut self, now: Duration) {
        if self.process.is_some() {
            return;
        }
        if let Some((character, _)) = self.liar {
            self.corrupt(character);
        }
        let config = Config { seed: self.rng.random(), ..self.config.clone() };
        let endpoint = Endpoint::new(self.index, config.key.public());
        let observed = self.observed_log.durable.records.clone();
        let recovered = Recovered { observed, ..self.log.durable.clone() };
        let shelf = Box::new(self.shelf.clone());
        match Node::start(config, recovered, shelf, self.clock(now)) {
            Ok(mut node) => {
                // A replay of the log may order entries for the first time, and announces none.
                let replayed = node.archive().page(self.announced, usize::MAX).unwrap_or_default();
                self.reports
                    .extend(replayed.into_iter().map(|it| (now, Report::Ordered(it.into()))));
                let tick_at = now + TICK.mul_f64(self.rng.random());
                let (started_at, measure_at) = (now, now);
                self.process = Some(Process {
                    node,
                    endpoint,
                    started_at,
                    tick_at,
                    measure_at,
                    paused: false,
                });
            }
            Err(error) => {
                self.reports.push((now, Report::Broke(format!("it would not start: {error}"))))
            }
        }
    }

    /// A power cut: no peer is told, and unflushed writes may be lost.
    pub fn crash(&mut self) {
        self.process = None;
        self.socket.clear();
        self.log.crash(&mut self.rng);
        self.observed_log.crash(&mut self.rng);
        self.shelf.crash(&mut self.rng);
    }

    pub fn pause(&mut self, paused: bool) {
        if let Some(process) = &mut self.process {
            process.paused = paused;
        }
    }

    pub fn back_up(&self) -> Backup {
        Backup {
            is_undetectable: false,
            records: self.log.durable.records.clone(),
            observed: self.observed_log.durable.records.clone(),
            shelved: self.shelf.copy(),
        }
    }

    pub(crate) fn replace_disk(
        &mut self,
        Backup { is_undetectable, records, observed, shelved }: Backup,
    ) {
        self.crash();
        self.log = Log::holding(Recovered {
            suspect: !records.is_empty() && !is_undetectable,
            records,
            observed: Vec::new(),
        });
        self.observed_log = Log::holding(Recovered { records: observed, ..Recovered::default() });
        self.shelf = MemoryShelf::holding(shelved);
    }

    /// `None` if it is not running.
    pub(crate) fn propose(
        &mut self,
        now: Duration,
        request: Request,
        world: &World,
    ) -> Option<Result<Hash, ProposeError>> {
        let (clock, mut effects) = (self.clock(now), Vec::new());
        let process = self.process.as_mut().filter(|process| !process.paused)?;
        let answer = process.node.propose(clock, request, None, &mut effects);
        self.carry_out(now, effects, world);
        Some(answer)
    }

    /// `None` if it is not running, or refuses them.
    pub(crate) fn write(
        &mut self,
        now: Duration,
        updates: &[Update],
        world: &World,
    ) -> Option<Receipt> {
        let (clock, mut effects) = (self.clock(now), Vec::new());
        let process = self.process.as_mut().filter(|process| !process.paused)?;
        let answer = process.node.write(clock, updates, &mut effects);
        self.carry_out(now, effects, world);
        answer.ok()
    }

    pub(crate) fn post(&mut self, arrives_at: Duration, packet: Packet) {
        self.posted += 1;
        self.in_flight.insert((arrives_at, self.posted), packet);
    }

    pub(crate) fn run(&mut self, mut now: Duration, until: Duration, world: &World) {
        loop {
            let running = self.process.as_ref().filter(|process| !process.paused);
            let tick_at = running.map_or(until, |process| process.tick_at);
            let flush_at = self.log.flush_at.filter(|_| running.is_some()).unwrap_or(until);
            now = now.max(tick_at.min(flush_at));
            if now >= until {
                return self.come_down(until);
            }
            self.come_down(now);
            self.wake(now, world);
        }
    }

    /// Passes the packets that have arrived through the downlink.
    fn come_down(&mut self, now: Duration) {
        while let Some(first) = self.in_flight.first_entry().filter(|first| first.key().0 <= now) {
            let ((arrived_at, _), packet) = first.remove_entry();
            let has_room =
                |process: &Process| !process.paused || self.socket.len() < SOCKET_PACKETS_MAX;
            if !self.deaf_to.contains(&packet.from)
                && let Some(through_at) = self.down.pass(arrived_at, packet.bytes())
                && self.process.as_ref().is_some_and(has_room)
            {
                self.socket.push_back((through_at, packet));
            }
        }
    }

    /// One turn of the process's loop: all that has come in, and then a tick.
    fn wake(&mut self, now: Duration, world: &World) {
        let clock = self.clock(now);
        let Some(Process { node, endpoint, tick_at, measure_at, .. }) = &mut self.process else {
            return;
        };
        let (mut inputs, mut effects) = (Vec::new(), Vec::new());
        while let Some((_, packet)) = self.socket.pop_front_if(|(through_at, _)| *through_at <= now)
        {
            endpoint.receive(now, packet, |key| node.admits(key), &mut inputs);
        }
        while self.log.flush_at.is_some_and(|flush_at| flush_at <= now) {
            inputs.extend(self.log.finish_flush(self.disk_is_full).map(|ticket| {
                match self.disk_is_full {
                    true => Input::FlushFailed("no space left on device".into()),
                    false => Input::Flushed(ticket),
                }
            }));
        }
        if self.observed_log.flush_at.is_some_and(|flush_at| flush_at <= now) {
            self.observed_log.finish_flush(self.disk_is_full);
            let failure = self.disk_is_full.then(|| "no space left on device".into());
            inputs.push(Input::ObservedFlushed(failure.map_or(Ok(()), Err)));
        }
        if now >= *measure_at {
            *measure_at = now + MEASURE_EVERY;
            endpoint.measure(&mut inputs);
        }
        if now >= *tick_at {
            *tick_at = now + world.tick;
        }
        for input in inputs.into_iter().chain([Input::Tick]) {
            match self.liar.as_mut().map(|(_, step)| step).or(self.meddler.as_mut()) {
                Some(step) => step(node, clock, input, &mut effects),
                None => node.step(clock, input, &mut effects),
            }
        }
        self.carry_out(now, effects, world);
        self.transmit(now, &world.profile);
    }

    fn carry_out(&mut self, now: Duration, effects: Vec<Effect>, world: &World) {
        for effect in effects {
            if let Effect::Send { lane, bytes, .. } = &effect {
                self.inspect(now, *lane, bytes, world);
            }
            if let (Effect::ObservedLog(chore), Some(chores)) = (&effect, &mut self.chores) {
                chores.push(chore.clone());
            }
            let Some(Process { endpoint, .. }) = &mut self.process else { return };
            match effect {
                Effect::Dial { peer, key, address } => {
                    if let Some(&host) = world.hosts_by_address.get(&address) {
                        endpoint.dial(now, peer, key, host);
                    }
                }
                Effect::HangUp(peer) => endpoint.hang_up(peer),
                Effect::Send { peer, lane, bytes } => endpoint.send(peer, lane, bytes),
                Effect::Append(record) => self.log.write(Write::Append(record)),
                Effect::Rewrite(records) => {
                    self.shelf.flush();
                    self.log.write(Write::Rewrite(records));
                }
                Effect::Flush(ticket) => {
                    let takes = world.flush_time.mul_f64(self.rng.random_range(0.5..1.5));
                    self.log.write(Write::Flush { ticket, done_at: now + takes + self.disk_lag });
                }
                Effect::ObservedLog(Chore::Save(records)) => {
                    records.into_iter().for_each(|it| self.observed_log.write(Write::Append(it)));
                    let done_at = now + world.flush_time + self.disk_lag;
                    self.observed_log.write(Write::Flush { ticket: Ticket::default(), done_at });
                }
                Effect::ObservedLog(Chore::Roll { opening, .. }) => {
                    self.observed_log.write(Write::Rewrite(opening));
                }
                // A simulated disk keeps no closed segments to answer from.
                Effect::Question(_) => {}
                Effect::Written(receipt) => self.reports.push((now, Report::Written(receipt))),
                Effect::Saved(id) => self.reports.push((now, Report::Saved(id))),
                Effect::Ordered(entry) => {
                    self.announced = entry.position;
                    self.reports.push((now, Report::Ordered(entry)));
                }
                Effect::Stop(why) => {
                    if !self.disk_is_full {
                        self.reports.push((now, Report::Broke(format!("it stopped: {why}"))));
                    }
                    self.crash();
                }
            }
        }
    }

    /// Looks at a message on its way out. A signature counts once it has left the machine.
    fn inspect(&mut self, now: Duration, lane: Lane, bytes: &[u8], world: &World) {
        *self.bytes_by_kind.entry(bytes.first().copied().unwrap_or(0)).or_default() +=
            bytes.len() as u64;
        if bytes.len() > MESSAGE_BYTES_MAX {
            self.reports
                .push((now, Report::Broke(format!("it sent {} bytes at once", bytes.len()))));
        }
        if world.watches_signatures
            && lane == Lane::Express
            && let Ok(Message::Events(bundle)) = codec::decode(bytes)
        {
            for own in bundle.unpack().map(|it| it.event).filter(|it| it.author == self.member) {
                if self.last_signed.replace(own.signature) != Some(own.signature) {
                    self.reports.push((now, Report::Signed(own.height, own.signature)));
                }
            }
        }
    }

    fn transmit(&mut self, now: Duration, profile: &Profile) {
        let Some(Process { endpoint, .. }) = &mut self.process else { return };
        endpoint.flush(now, self.up.wait(now) > CONGESTED, |packet| {
            if let Some(sent_at) = self.up.pass(now, packet.bytes())
                && !self.rng.random_bool((profile.loss + self.loss).min(1.0))
            {
                let flight = profile.round_trip / 2 + profile.jitter.mul_f64(self.rng.random());
                self.sent.push((sent_at + flight + self.delay, packet));
            }
            self.up.wait(now) > CONGESTED
        });
    }
}
