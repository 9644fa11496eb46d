//! Shapers under weather, with the traffic of a fleet but none of its logic: rounds in bursts that
//! nothing holds back, telemetry that gives way, and as much catching up as a node can take.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::MemberId;
use tidewatch_mesh::{Caps, Class, Lane, PACKET_OVERHEAD_BYTES, Reading, Shaper};
use tidewatch_weather::{Link, Modem, Weather};

const TICK: Duration = Duration::from_millis(40);
const STEP: Duration = Duration::from_millis(5);
/// A round is two bursts.
const BURST_EVERY: Duration = Duration::from_millis(400);
const PUSH_EVERY: Duration = Duration::from_secs(1);

/// May change a report on its way out, given the time.
pub type Lie = fn(Duration, &mut Vec<u8>);

pub struct Station {
    pub shaper: Shaper,
    pub modem: Modem,
    peers: Vec<usize>,
    phase: Duration,
    burst_at: Duration,
    /// Its neighbours always have more to send it,
    pub is_fetching: bool,
    /// or it has for them.
    pub is_serving: bool,
    pub is_mute: bool,
    /// Added to the flight of all that it is sent.
    pub detour: Duration,
    pub lie: Option<Lie>,
    socket: Vec<(Duration, Packet)>,
    pub tally: Tally,
}

/// Since the last [`Sky::run`] began. Each pair is up and down.
#[derive(Debug, Clone, Default)]
pub struct Tally {
    seconds: f64,
    offered_bytes: [usize; 2],
    paced_bytes: [usize; 2],
    /// Of decisions in the modem. One that was dropped for want of room counts as the longest.
    waits: [Vec<Duration>; 2],
}

impl Tally {
    pub fn offered_kbit(&self) -> [u64; 2] {
        self.offered_bytes.map(|bytes| (bytes as f64 / 125.0 / self.seconds) as u64)
    }

    /// What got through of all but decisions.
    pub fn paced_kbit(&self) -> [u64; 2] {
        self.paced_bytes.map(|bytes| (bytes as f64 / 125.0 / self.seconds) as u64)
    }

    pub fn wait_ms(&self, percentile: usize) -> [u64; 2] {
        self.waits.clone().map(|mut waits| {
            waits.sort_unstable();
            waits.get(waits.len() * percentile / 100).map_or(0, |wait| wait.as_millis() as u64)
        })
    }
}

struct Packet {
    from: usize,
    report: Option<Vec<u8>>,
    decision_bytes: usize,
    paced_bytes: usize,
}

impl Packet {
    fn bytes(&self) -> usize {
        let report = self.report.as_ref().map_or(0, Vec::len);
        PACKET_OVERHEAD_BYTES + report + self.decision_bytes + self.paced_bytes
    }
}

pub struct Sky {
    pub stations: Vec<Station>,
    /// For each node, in all.
    pub decisions_kbit: usize,
    pub telemetry_kbit: usize,
    now: Duration,
    flying: BTreeMap<(Duration, u64), (usize, Packet)>,
    rng: ChaCha8Rng,
}

impl Sky {
    /// Everyone is everyone's neighbour.
    pub fn new(nodes: usize, link: Link, seed: u64) -> Sky {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let station = |me| {
            let peers: Vec<usize> = (0..nodes).filter(|&peer| peer != me).collect();
            let mut shaper = Shaper::new(Caps::default(), TICK);
            for &peer in &peers {
                shaper.link(Duration::ZERO, id(peer));
                shaper.measured(id(peer), Duration::from_millis(link.round_trip_ms));
            }
            Station {
                shaper,
                modem: Modem::new(link, rng.random()),
                peers,
                phase: STEP * rng.random_range(0..8),
                burst_at: Duration::ZERO,
                is_fetching: false,
                is_serving: false,
                is_mute: false,
                detour: Duration::ZERO,
                lie: None,
                socket: Vec::new(),
                tally: Tally::default(),
            }
        };
        let stations = (0..nodes).map(station).collect();
        let (decisions_kbit, telemetry_kbit) = (180, 350);
        Sky { stations, decisions_kbit, telemetry_kbit, now: STEP, flying: BTreeMap::new(), rng }
    }

    pub fn fade(&mut self, nodes: impl IntoIterator<Item = usize>, weather: Weather) {
        nodes.into_iter().for_each(|node| self.stations[node].modem.fade(self.now, weather));
    }

    /// Gives the tally of the first node, which is the one that is watched.
    pub fn run(&mut self, seconds: u64) -> Tally {
        let tally = Tally { seconds: seconds as f64, ..Tally::default() };
        self.stations.iter_mut().for_each(|station| station.tally = tally.clone());
        let until = self.now + Duration::from_secs(seconds);
        while self.now < until {
            self.now += STEP;
            self.land();
            for node in 0..self.stations.len() {
                if (self.now + self.stations[node].phase)
                    .as_millis()
                    .is_multiple_of(TICK.as_millis())
                {
                    self.tick(node);
                }
            }
        }
        self.stations[0].tally.clone()
    }

    pub fn reading(&self) -> Reading {
        self.stations[0].shaper.reading()
    }

    fn land(&mut self) {
        while let Some(first) = self.flying.first_entry().filter(|it| it.key().0 <= self.now) {
            let ((at, _), (to, packet)) = first.remove_entry();
            let station = &mut self.stations[to];
            let through_at = station.modem.receive(at, packet.bytes());
            station.tally.note(1, at, &packet, through_at);
            if let Ok(through_at) = through_at {
                station.socket.push((through_at, packet));
            }
        }
    }

    fn tick(&mut self, node: usize) {
        let now = self.now;
        let is_fetching: Vec<bool> = self.stations.iter().map(|it| it.is_fetching).collect();
        let detours: Vec<Duration> = self.stations.iter().map(|it| it.detour).collect();
        let station = &mut self.stations[node];
        for (at, packet) in station.socket.extract_if(.., |(at, _)| *at <= now) {
            station.shaper.arrived(at, Some(id(packet.from)), packet.bytes());
            station.shaper.streamed(id(packet.from), packet.paced_bytes);
            packet.report.inspect(|report| _ = station.shaper.hear(at, id(packet.from), report));
        }
        let (reading, peers) = (station.shaper.reading(), station.peers.len());
        let each = |kbit: usize, every: Duration| kbit * every.as_millis() as usize / 8 / peers;
        let mut decision_bytes = 0;
        if now >= station.burst_at {
            // The fleet's bursts come at about the same time.
            let next = BURST_EVERY * (now.div_duration_f64(BURST_EVERY) as u32 + 1);
            station.burst_at = next + BURST_EVERY.mul_f64(self.rng.random_range(0.0..0.5));
            decision_bytes =
                each(self.decisions_kbit, BURST_EVERY).saturating_sub(PACKET_OVERHEAD_BYTES).max(1);
        }
        for &peer in &station.peers {
            let mut offer = |class: Class, bytes| {
                let has_room =
                    reading.queued_bytes[class as usize] < reading.up.capacity_bits_s as usize / 80;
                if has_room && !reading.clogged[class as usize].contains(id(peer)) {
                    station.shaper.queued(id(peer), class.into(), bytes);
                }
            };
            if self.rng.random_bool(TICK.div_duration_f64(PUSH_EVERY)) {
                offer(Class::Observed, each(self.telemetry_kbit, PUSH_EVERY));
            }
            if station.is_serving || is_fetching[peer] {
                offer(Class::History, 8_000);
            }
            station.shaper.queued(id(peer), Lane::Express, decision_bytes);
        }
        let releases = station.shaper.release(now);
        station.peers.rotate_left(1);
        for &peer in &station.peers {
            let mut report = station.shaper.report(now, id(peer));
            station.lie.zip(report.as_mut()).into_iter().for_each(|(lie, it)| lie(now, it));
            let to_peer = releases.iter().filter(|it| it.peer == id(peer));
            let (mut paced, mut decisions) =
                (to_peer.map(|it| it.bytes).sum::<usize>(), decision_bytes);
            while report.is_some() || decisions + paced > 0 {
                let decision_bytes = decisions.min(1120);
                let paced_bytes = paced.min(1120 - decision_bytes);
                (decisions, paced) = (decisions - decision_bytes, paced - paced_bytes);
                let packet =
                    Packet { from: node, report: report.take(), decision_bytes, paced_bytes };
                station.shaper.sent(now, Some(id(peer)), packet.bytes());
                let left_at = station.modem.send(now, packet.bytes());
                station.tally.note(0, now, &packet, left_at);
                if let (Ok(left_at), false) = (left_at, station.is_mute) {
                    let far_end = Duration::from_millis(station.modem.link().round_trip_ms) / 4;
                    let key = (
                        left_at + station.modem.delay() + far_end + detours[peer],
                        self.rng.random(),
                    );
                    self.flying.insert(key, (peer, packet));
                }
            }
            station.shaper.drained(id(peer));
        }
    }
}

impl Tally {
    fn note(
        &mut self,
        way: usize,
        at: Duration,
        packet: &Packet,
        through_at: Result<Duration, tidewatch_weather::Dropped>,
    ) {
        self.offered_bytes[way] += packet.bytes();
        self.paced_bytes[way] += if through_at.is_ok() { packet.paced_bytes } else { 0 };
        let wait = match through_at {
            Ok(through_at) => Some(through_at - at),
            Err(tidewatch_weather::Dropped::QueueFull) => Some(Duration::from_millis(9_999)),
            Err(tidewatch_weather::Dropped::Lost) => None,
        };
        self.waits[way].extend(wait.filter(|_| packet.decision_bytes > 0));
    }
}

fn id(node: usize) -> MemberId {
    MemberId(node as u16)
}
