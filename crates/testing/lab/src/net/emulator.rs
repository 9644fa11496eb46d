//! Holds each packet for as long as a satellite link would.
//!
//! A packet queues for its sender's uplink, flies, may be lost, and queues for its receiver's
//! downlink. Each machine plays the part that belongs to its own stations: the uplink for the
//! sender, the rest for the receiver. An emulator that falls behind adds delay that looks like the
//! fleet's, so it measures how late it may have been with every packet.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::io;
use std::net::SocketAddrV4;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tidewatch_weather::{Dropped, Modem, Weather};

use super::queue::{Packet, Queues, Received, Ticket, Verdict};
use super::{Addressing, Station};
use crate::lag::{Lag, LagMeter};
use crate::system;

/// Sized for bursts: a fleet's rounds make its nodes send at the same moments.
const STATIONS_PER_THREAD: usize = 64;
/// Some kernels search a queue from its head for each verdict, so queues are kept short.
const QUEUES_PER_THREAD: u16 = 16;
const TICK: Duration = Duration::from_millis(1);
/// So that a flood of new packets cannot hold up those that are due.
const READS_PER_TICK_MAX: usize = 1_024;

/// Under a tenth of geo's one-way delay. A valid run has at most one packet in a hundred later.
pub const LATE: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EmulatorTally {
    pub packets: u64,
    /// Dropped by chance, as the links and their weather say.
    pub lost: u64,
    /// Dropped because an uplink's buffer was full.
    pub up_full: u64,
    pub down_full: u64,
    /// Times that the kernel dropped packets which the emulator should have handled.
    pub overflows: u64,
    pub lag: Lag,
}

impl EmulatorTally {
    fn note(&mut self, why: Dropped, full: fn(&mut Self) -> &mut u64) {
        match why {
            Dropped::Lost => self.lost += 1,
            Dropped::QueueFull => *full(self) += 1,
        }
    }
}

pub struct Emulator {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<io::Result<(EmulatorTally, LagMeter)>>>,
}

impl Emulator {
    pub fn start(stations: &[Station], addressing: Addressing, seed: u64) -> Result<Self> {
        let shared = Arc::new(Shared::new(stations, addressing, seed));
        let here = stations.iter().filter(|station| station.here).count();
        let mut threads = Vec::new();
        for index in 0..here.div_ceil(STATIONS_PER_THREAD) as u16 {
            let queues =
                Queues::bind(index * QUEUES_PER_THREAD..(index + 1) * QUEUES_PER_THREAD)
                    .context("cannot bind a netfilter queue: the kernel needs nfnetlink_queue")?;
            let forwarder = Forwarder {
                shared: shared.clone(),
                queues,
                held: BinaryHeap::new(),
                tally: EmulatorTally::default(),
                lag: LagMeter::default(),
            };
            threads.push(thread::Builder::new().name("emulator".into()).spawn(|| forwarder.run())?);
        }
        Ok(Self { shared, threads })
    }

    /// It serves the netfilter queues numbered from zero up to this.
    pub fn queues(&self) -> u16 {
        self.threads.len() as u16 * QUEUES_PER_THREAD
    }

    pub fn fade(&self, station: usize, weather: Weather) {
        self.shared.modem(station).fade(self.shared.now(), weather);
    }

    /// From now on they all use the modem of the first, and reach each other without it.
    pub fn share(&self, stations: &[usize]) {
        stations.iter().for_each(|&it| self.shared.modem_of[it].store(stations[0], Relaxed));
    }

    /// Lag counts from now on. Before the load begins it can spoil no figure.
    pub fn measure_lag(&self) {
        self.shared.measuring.store(true, Relaxed);
    }

    /// How many packets so far may have been [`LATE`].
    pub fn late_packets(&self) -> u64 {
        self.shared.late_packets.load(Relaxed)
    }

    pub fn stop(self) -> Result<EmulatorTally> {
        self.shared.stopping.store(true, Relaxed);
        let (mut total, mut lag) = (EmulatorTally::default(), LagMeter::default());
        for thread in self.threads {
            let (tally, meter) = thread.join().map_err(|_| anyhow!("the emulator panicked"))??;
            total.packets += tally.packets;
            total.lost += tally.lost;
            total.up_full += tally.up_full;
            total.down_full += tally.down_full;
            total.overflows += tally.overflows;
            lag.absorb(&meter);
        }
        Ok(EmulatorTally { lag: lag.summary(), ..total })
    }
}

/// What all threads share.
struct Shared {
    started: Instant,
    addressing: Addressing,
    by_address: HashMap<SocketAddrV4, usize>,
    modems: Vec<Mutex<Modem>>,
    modem_of: Vec<AtomicUsize>,
    here: Vec<bool>,
    measuring: AtomicBool,
    late_packets: AtomicU64,
    stopping: AtomicBool,
}

impl Shared {
    fn new(stations: &[Station], addressing: Addressing, seed: u64) -> Self {
        let mut seeds = ChaCha8Rng::seed_from_u64(seed);
        let modem = |station: &Station| Mutex::new(Modem::new(station.link, seeds.random()));
        Self {
            started: Instant::now(),
            addressing,
            by_address: stations.iter().map(|s| (addressing.key(s.address), s.modem)).collect(),
            modem_of: (0..stations.len()).map(AtomicUsize::new).collect(),
            modems: stations.iter().map(modem).collect(),
            here: stations.iter().map(|station| station.here).collect(),
            measuring: AtomicBool::new(false),
            late_packets: AtomicU64::new(0),
            stopping: AtomicBool::new(false),
        }
    }

    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    fn modem(&self, station: usize) -> MutexGuard<'_, Modem> {
        self.modems[self.modem_of[station].load(Relaxed)].lock().expect("a modem does not panic")
    }

    fn station(&self, address: SocketAddrV4) -> Option<usize> {
        self.by_address.get(&self.addressing.key(address)).copied()
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Held {
    due: Duration,
    ticket: Ticket,
    /// The downlink is booked only on arrival, so that packets take it in order of arrival.
    flying_to: Option<usize>,
    bytes: u16,
    is_marked: bool,
    /// The longest that it can have waited to be read.
    unread: Duration,
}

struct Forwarder {
    shared: Arc<Shared>,
    queues: Queues,
    held: BinaryHeap<Reverse<Held>>,
    tally: EmulatorTally,
    lag: LagMeter,
}

impl Forwarder {
    fn run(mut self) -> io::Result<(EmulatorTally, LagMeter)> {
        system::favour_this_thread();
        system::never_keep_this_thread_waiting();
        let mut drained_at = self.shared.now();
        while !self.shared.stopping.load(Relaxed) {
            let drained = self.read(drained_at)?;
            if drained {
                drained_at = self.shared.now();
            }
            self.release()?;
            if drained {
                thread::sleep(TICK);
            }
        }
        Ok((self.tally, self.lag))
    }

    /// Says whether it read all that there was.
    fn read(&mut self, drained_at: Duration) -> io::Result<bool> {
        for _ in 0..READS_PER_TICK_MAX {
            match self.queues.receive()? {
                Received::Nothing => return Ok(true),
                Received::Overflow => self.tally.overflows += 1,
                Received::Packet(packet) => {
                    self.tally.packets += 1;
                    match self.launch(&packet, drained_at) {
                        Some(held) => self.held.push(Reverse(held)),
                        None => self.queues.judge(packet.ticket, Verdict::Drop)?,
                    }
                }
            }
        }
        Ok(false)
    }

    fn launch(&mut self, packet: &Packet, drained_at: Duration) -> Option<Held> {
        let now = self.shared.now();
        let to = self.shared.station(packet.to)?;
        let from = self.shared.station(packet.from)?;
        let mut due = now;
        let flies =
            self.shared.modem_of[from].load(Relaxed) != self.shared.modem_of[to].load(Relaxed);
        if flies && self.shared.here[from] {
            let sent =
                self.shared.modem(from).send_marked(now, packet.bytes.into(), packet.is_marked);
            due = sent.map_err(|why| self.tally.note(why, |tally| &mut tally.up_full)).ok()?;
        }
        let comes_down = flies && self.shared.here[to];
        if comes_down {
            due +=
                [from, to].map(|end| self.shared.modem(end).delay()).into_iter().sum::<Duration>();
        }
        Some(Held {
            due,
            ticket: packet.ticket,
            flying_to: comes_down.then_some(to),
            bytes: packet.bytes,
            is_marked: packet.is_marked,
            unread: now - drained_at,
        })
    }

    fn release(&mut self) -> io::Result<()> {
        let now = self.shared.now();
        while self.held.peek().is_some_and(|Reverse(held)| held.due <= now) {
            let Some(Reverse(held)) = self.held.pop() else { break };
            match held.flying_to.map(|to| {
                self.shared.modem(to).receive_marked(held.due, held.bytes.into(), held.is_marked)
            }) {
                Some(Ok(due)) => self.held.push(Reverse(Held { due, flying_to: None, ..held })),
                Some(Err(why)) => {
                    self.tally.note(why, |tally| &mut tally.down_full);
                    self.queues.judge(held.ticket, Verdict::Drop)?;
                }
                None => {
                    if self.shared.measuring.load(Relaxed) {
                        let late = held.unread + self.shared.now() - held.due;
                        if late > LATE {
                            self.shared.late_packets.fetch_add(1, Relaxed);
                        }
                        self.lag.note(late);
                    }
                    self.queues.judge(held.ticket, Verdict::Accept)?;
                }
            }
        }
        self.queues.flush()
    }
}
