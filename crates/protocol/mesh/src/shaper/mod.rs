//! The node's one link to the world: what it can carry, and who gets it.
//!
//! The bottleneck is the node's own dish, which all its connections share. A congestion controller
//! for each would see only a trickle, so one [`Shaper`] sits under them all and sees every packet.
//! Each end of a connection adds a small `report` to a packet now and then. From those come
//! `sample`s of the rate in each direction, and from most peers' samples together the `estimator`s'
//! rates.
//!
//! Decisions leave at once. Everything else waits here rather than in the modem, where it would be
//! in their way, and is released a packet at a time: by class, as the uplink has room, and as its
//! receiver has granted `credit`. Acknowledgements and retransmissions are paid for like the rest.
//!
//! In each turn the transport reports what has `arrived` and lets the shaper `hear` each datagram.
//! It hands the node a `reading`, and tells the shaper what the node has `queued`. Then it calls
//! `release`, and for each connection asks for a `report` and says what it has `sent`.

mod credit;
mod estimator;
mod peer;
mod report;
mod sample;
mod several;
mod trace;

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet};

use self::credit::{Demand, Overcommitment};
use self::estimator::{Delays, Estimator, NOMINAL};
use self::peer::Peer;
use self::report::{Credit, Inbound, Report};
pub use self::several::Shapers;
use self::trace::Trace;
use crate::{ByClass, Capacity, Class, Lane, RELAY_BITS_S};

/// The headers of IP, UDP and QUIC, the authentication tag, and an acknowledgement.
pub const PACKET_OVERHEAD_BYTES: usize = 60;
/// What is released at a time. It fits one packet with its framing and a report.
const PACKET_PAYLOAD_BYTES: usize = 1120;

const REVIEW_EVERY: Duration = Duration::from_millis(200);
/// All connections together carry a report this often, if they have packets to ride on,
const REPORT_SPACING: Duration = Duration::from_millis(16);
/// and each no more and no less often than this.
const REPORT_EVERY: [Duration; 2] = [Duration::from_millis(200), Duration::from_millis(700)];
/// After this long a report gets a packet of its own.
const REPORT_OVERDUE: Duration = Duration::from_millis(1300);
/// And sooner to a peer that has sent this much, which needs to hear how that fared.
const REPORT_AFTER_BYTES: usize = 8 * PACKET_PAYLOAD_BYTES;
/// A longer one was measured across a pause.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(3);
/// What paced traffic keeps of each direction even if decisions fill it, so that a node which is
/// short can still fetch what would let it ask for less.
const PACED_SHARE_MIN: f64 = 0.05;
/// What the answers that a node needs for its order may take of the downlink, however full it is.
const CATCH_UP_SHARE_MIN: f64 = 1.0 / 3.0;
/// A peer is granted enough to send what it owes in this long.
const OWED_WITHIN: Duration = Duration::from_millis(250);
/// What other senders keep of their credit while a node that is behind waits for answers. It is
/// little, since a node that starts behind another's queue can't see it, and overrates its link.
const LEFT_SHARE_MIN: f64 = 0.1;
/// They go on giving way for this long after its last answer, since it is about to ask for more.
const PRESSED_FOR: Duration = Duration::from_secs(3);
/// Decisions that overfill the uplink hold back the rest for no longer than this afterwards.
const DEBT_MAX: Duration = Duration::from_secs(1);

/// Rates that the operator does not want exceeded, whatever the link could carry.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Caps {
    pub up_bits_s: Option<u64>,
    pub down_bits_s: Option<u64>,
}

/// The link as last measured, and what waits for it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Reading {
    pub up: Direction,
    pub down: Direction,
    /// What the node has sent, without headers and retransmissions.
    pub sent_bits_s: ByClass<u64>,
    /// What has come on streams. The rest of the downlink's traffic is decisions and headers.
    pub streamed_bits_s: u64,
    /// What waits only for the uplink. Decisions wait in the modem, and the rest here.
    pub queued_bytes: ByClass<usize>,
    /// The peers for which enough is queued.
    pub clogged: ByClass<MemberSet>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Direction {
    /// What it can carry. This moves seldom, and in large steps.
    pub capacity_bits_s: u64,
    /// What the node allows itself just now,
    pub usable_bits_s: u64,
    /// and what it has lately used, with all headers.
    pub used_bits_s: u64,
    /// How long packets wait in the modem.
    pub queue: Duration,
    /// The longest that they have waited in the last half minute or so.
    pub peak_queue: Duration,
}

impl Reading {
    /// What decisions and headers leave of the downlink. It is what a node may ask for.
    pub fn spare_down_bits_s(&self) -> u64 {
        let Direction { usable_bits_s, used_bits_s, .. } = self.down;
        let unasked = used_bits_s.saturating_sub(self.streamed_bits_s);
        usable_bits_s.saturating_sub(unasked).max((usable_bits_s as f64 * PACED_SHARE_MIN) as u64)
    }

    /// The same, for what is in no hurry. That gives way while a wide link is nearly full, since
    /// the shares of all that a returning node fetches add up to more than it should take.
    pub fn unhurried_down_bits_s(&self) -> u64 {
        let Direction { capacity_bits_s, used_bits_s, .. } = self.down;
        let is_full = capacity_bits_s >= RELAY_BITS_S && used_bits_s > capacity_bits_s / 3 * 2;
        self.spare_down_bits_s() / if is_full { 8 } else { 1 }
    }

    /// What it may ask for when its order lags. Rounds that it can't read yet may be filling the link.
    pub fn catch_up_bits_s(&self) -> u64 {
        self.spare_down_bits_s().max((self.down.usable_bits_s as f64 * CATCH_UP_SHARE_MIN) as u64)
    }

    pub fn capacity(&self) -> Capacity {
        Capacity { up_bits_s: self.up.capacity_bits_s, down_bits_s: self.down.capacity_bits_s }
    }
}

/// What is assumed before anything has been measured.
impl Default for Reading {
    fn default() -> Reading {
        let bits_s = bits(NOMINAL);
        let direction = Direction {
            capacity_bits_s: bits_s,
            usable_bits_s: bits_s,
            used_bits_s: 0,
            queue: Duration::ZERO,
            peak_queue: Duration::ZERO,
        };
        Reading {
            up: direction,
            down: direction,
            sent_bits_s: ByClass::default(),
            streamed_bits_s: 0,
            queued_bytes: ByClass::default(),
            clogged: ByClass::default(),
        }
    }
}

/// The answers that a node has asked for, and that its order waits for.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Owed {
    pub bytes: BTreeMap<MemberId, usize>,
    /// Most neighbours are ahead of it, so all else gives way until they have come.
    pub is_behind: bool,
    /// Its rounds have stopped, so it may find itself behind as soon as its peers are back.
    pub is_stalled: bool,
}

/// Bytes that the transport may now take from the queue of a peer's lane.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Release {
    pub peer: MemberId,
    pub lane: Lane,
    pub bytes: usize,
}

#[derive(Debug)]
pub struct Shaper {
    /// The longest time between two turns.
    tick: Duration,
    peers: BTreeMap<MemberId, Peer>,
    /// Those with something queued or to send again, and some that have been served since.
    backlogged: MemberSet,
    reviewed_at: Duration,

    up: Estimator,
    sent: Trace,
    sent_in_all: Usage,
    sent_by_class: ByClass<Usage>,
    /// What the uplink has room for. Decisions take it below zero.
    room_bytes: f64,
    /// The same for the least share of paced traffic.
    floor_bytes: f64,
    released_at: Duration,
    /// What each class has had, over its weight. The one that has had least goes next.
    served: ByClass<f64>,
    /// Peers take turns within a class.
    last_served: ByClass<MemberId>,

    down: Estimator,
    arrived: Trace,
    arrived_in_all: Usage,
    overcommitment: Overcommitment,
    /// What is shared out by demand, and the most that answers which are owed may take.
    credit_bytes_s: f64,
    catch_up_bytes_s: f64,
    owed: Owed,
    pressed_until: Duration,
}

impl Shaper {
    pub fn new(caps: Caps, tick: Duration) -> Shaper {
        Shaper {
            tick,
            peers: BTreeMap::new(),
            backlogged: MemberSet::new(),
            reviewed_at: Duration::ZERO,
            up: Estimator::new(caps.up_bits_s),
            sent: Trace::default(),
            sent_in_all: Usage::default(),
            sent_by_class: ByClass::default(),
            room_bytes: 0.0,
            floor_bytes: 0.0,
            released_at: Duration::ZERO,
            served: ByClass::default(),
            last_served: [MemberId(0); _],
            down: Estimator::new(caps.down_bits_s),
            arrived: Trace::default(),
            arrived_in_all: Usage::default(),
            overcommitment: Overcommitment::default(),
            credit_bytes_s: 0.0,
            catch_up_bytes_s: 0.0,
            owed: Owed::default(),
            pressed_until: Duration::ZERO,
        }
    }

    /// A second connection to one peer replaces the first.
    pub fn link(&mut self, now: Duration, peer: MemberId) {
        self.peers.insert(peer, Peer::new(now));
    }

    pub fn unlink(&mut self, peer: MemberId) {
        self.peers.remove(&peer);
    }

    pub fn measured(&mut self, peer: MemberId, round_trip: Duration) {
        self.peers.entry(peer).and_modify(|peer| peer.round_trip = round_trip);
    }

    /// These peers are granted the credit with the request, and need not first say that they wait.
    pub fn expect(&mut self, owed: Owed) {
        self.note_pressure();
        self.owed = owed;
        self.grant();
    }

    fn note_pressure(&mut self) {
        if self.owed.is_behind && !self.owed.bytes.is_empty() {
            self.pressed_until = self.reviewed_at + PRESSED_FOR;
        }
    }

    fn is_pressed(&self) -> bool {
        self.owed.is_behind
            && (!self.owed.bytes.is_empty() || self.reviewed_at < self.pressed_until)
    }

    /// Any packet, with its headers. `at` is when it came off the link, not when it was read.
    pub fn arrived(&mut self, at: Duration, from: Option<MemberId>, bytes: usize) {
        if let Some(inbound) = from.and_then(|from| self.peers.get_mut(&from)?.inbound.as_mut()) {
            inbound.packets += 1;
        }
        self.arrived.add(at, bytes);
        self.arrived_in_all.add(bytes);
    }

    /// Bytes that came on a peer's streams.
    pub fn streamed(&mut self, peer: MemberId, bytes: usize) {
        if let Some(peer) = self.peers.get_mut(&peer) {
            peer.streamed.add(bytes);
            peer.unreported_bytes += bytes;
        }
    }

    /// A datagram from the packet that arrived last. False if it is not a report, and so the node's.
    pub fn hear(&mut self, at: Duration, from: MemberId, datagram: &[u8]) -> bool {
        let Some(report) = Report::decode(datagram) else { return false };
        let is_first = self.peers.get(&from).is_some_and(|peer| peer.inbound.is_none());
        let queue = if is_first { self.witnessed_queue() } else { Duration::ZERO };
        let Some(peer) = self.peers.get_mut(&from) else { return true };
        match &mut peer.inbound {
            None => peer.inbound = Some(Inbound::first(at, &report, queue)),
            Some(inbound) => {
                if !inbound.hear(at, &report) {
                    return true;
                }
                let sample = peer.down.down(&self.arrived, self.arrived.mark(at), inbound.echo);
                self.down.note(at, from, sample);
            }
        }
        if let Some(echo) = report.echo
            && let Some(mark) = peer.outbound.echoed(echo.number)
        {
            self.up.note(at, from, peer.up.up(&self.sent, mark, echo));
        }
        peer.heard(at);
        peer.is_reserved = report.is_reserved;
        peer.granted(at, report.credit);
        peer.waiting = report.waiting.map(|class| class.max(Class::DecisionCatchUp));
        true
    }

    /// The downlink's queue, as far as any connection has seen it for itself. Otherwise new ones
    /// could hand a queue that is long gone on to each other for ever.
    fn witnessed_queue(&self) -> Duration {
        let inbound = self.peers.values().filter_map(|peer| peer.inbound.as_ref());
        inbound.map(Inbound::witnessed_delay).max().unwrap_or_default().min(self.down.queue())
    }

    pub fn reading(&self) -> Reading {
        let direction = |estimator: &Estimator, used: &Usage| Direction {
            capacity_bits_s: bits(estimator.steady()),
            usable_bits_s: bits(estimator.usable()),
            used_bits_s: bits(used.bytes_s),
            queue: estimator.queue(),
            peak_queue: estimator.peak_queue(),
        };
        let mut reading = Reading {
            up: direction(&self.up, &self.sent_in_all),
            down: direction(&self.down, &self.arrived_in_all),
            sent_bits_s: self.sent_by_class.map(|usage| bits(usage.bytes_s)),
            streamed_bits_s: bits(self.streamed_bytes_s()),
            ..Reading::default()
        };
        reading.queued_bytes[Class::Decisions as usize] = -self.room_bytes.min(0.0) as usize;
        for (id, peer) in self.backlogged() {
            for class in Class::PACED {
                if peer.is_clogged(class) {
                    reading.clogged[class as usize].insert(id);
                }
                if peer.has_credit() && peer.may_have(class) {
                    reading.queued_bytes[class as usize] += peer.queued_bytes[class as usize];
                }
            }
        }
        reading
    }

    /// The node has sent these bytes. Decisions are released at once.
    pub fn queued(&mut self, id: MemberId, lane: Lane, bytes: usize) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        match lane.class() {
            Class::Decisions => {
                peer.released_bytes += bytes;
                self.sent_by_class[Class::Decisions as usize].add(bytes);
            }
            class => {
                peer.queued_bytes[class as usize] += bytes;
                self.backlogged.insert(id);
            }
        }
    }

    /// What may leave in this turn beside decisions. A release of no bytes lets the transport send
    /// a packet again.
    pub fn release(&mut self, now: Duration) -> Vec<Release> {
        if now >= self.reviewed_at + REVIEW_EVERY {
            self.review(now);
        }
        let elapsed = now.saturating_sub(self.released_at).min(self.tick * 2);
        self.released_at = now;
        let (rate, turn) = (self.up.usable(), self.tick.max(elapsed).as_secs_f64());
        let earn = |bytes: f64, rate: f64| {
            let least = -(rate * DEBT_MAX.as_secs_f64()).max(2.0 * PACKET_PAYLOAD_BYTES as f64);
            (bytes + rate * elapsed.as_secs_f64()).clamp(least, rate * turn)
        };
        self.room_bytes = earn(self.room_bytes, rate);
        self.floor_bytes = earn(self.floor_bytes, rate * PACED_SHARE_MIN);
        // The room is only taken when packets are seen to leave.
        let mut decisions = 0;
        for peer in self.peers.values_mut() {
            peer.earn(now, elapsed);
            decisions += peer.released_bytes;
        }

        let spares = self.is_pressed() && rate * PACED_SHARE_MIN > PACKET_PAYLOAD_BYTES as f64;
        let (mut room, mut releases) = (self.room_bytes - decisions as f64, Vec::new());
        while (room > 0.0 || self.floor_bytes > 0.0)
            && let Some((release, bytes)) = self.release_packet(spares && self.floor_bytes <= 0.0)
        {
            let bytes = (bytes + PACKET_OVERHEAD_BYTES) as f64;
            (room, self.floor_bytes) = (room - bytes, (self.floor_bytes - bytes).max(-bytes));
            releases.push(release);
        }
        for id in std::mem::take(&mut self.backlogged).iter() {
            let Some(peer) = self.peers.get_mut(&id).filter(|it| it.has_backlog()) else {
                continue;
            };
            self.backlogged.insert(id);
            if !peer.has_credit() {
                let waiting = Class::PACED.into_iter().find(|&class| peer.is_waiting(class));
                peer.waited = peer.waited.into_iter().chain(waiting).min();
            }
        }
        releases
    }

    fn backlogged(&self) -> impl Iterator<Item = (MemberId, &Peer)> {
        self.backlogged.iter().filter_map(|id| Some((id, self.peers.get(&id)?)))
    }

    /// A datagram that a connection should send now, in its first packet.
    pub fn report(&mut self, now: Duration, to: MemberId) -> Option<Vec<u8>> {
        let (every, is_asked) = (self.report_every(), self.owed.bytes.contains_key(&to));
        let peer = self.peers.get_mut(&to)?;
        let is_reserved = self.owed.is_behind && is_asked;
        let is_news = peer.waited.is_some() && peer.told_waiting.is_none();
        let wait = if is_news { REPORT_EVERY[0] } else { every };
        // On a bare acknowledgement it would call for another, and so on for ever.
        let is_due = peer.released_bytes > 0 && peer.reported_at.is_none_or(|at| now >= at + wait);
        (is_due || is_report_overdue(now, peer, is_asked)).then(|| {
            (peer.reported_at, peer.told_grant, peer.unreported_bytes) = (Some(now), peer.grant, 0);
            peer.told_waiting = peer.waited.take();
            let report = Report {
                number: peer.outbound.number(),
                sent_ms: report::clock_ms(now).to_le_bytes(),
                echo: peer.inbound.as_ref().map(|inbound| inbound.echo),
                credit: peer.grant,
                is_reserved,
                waiting: peer.told_waiting,
            };
            report.encode()
        })
    }

    /// Whether a connection may send another packet of streams. Past what was released it may send
    /// one, which is how retransmissions show. They then wait their turn like anything else.
    pub fn may_send(&self, peer: MemberId) -> bool {
        self.peers.get(&peer).is_none_or(|peer| peer.released_bytes > 0 || !peer.is_resending)
    }

    /// Any packet, with its headers, in the order that they enter the modem.
    pub fn sent(&mut self, now: Duration, to: Option<MemberId>, bytes: usize) {
        let mark = self.sent.add(now, bytes);
        self.sent_in_all.add(bytes);
        self.room_bytes -= bytes as f64;
        let Some(peer) = to.and_then(|to| self.peers.get_mut(&to)) else { return };
        peer.outbound.packet_left(mark);
        let payload = bytes.saturating_sub(PACKET_OVERHEAD_BYTES);
        let unreleased = payload.saturating_sub(peer.released_bytes);
        peer.released_bytes = peer.released_bytes.saturating_sub(payload);
        // Less than this is framing, a report or a long acknowledgement.
        if unreleased > 2 * PACKET_OVERHEAD_BYTES {
            peer.spend(unreleased);
            peer.is_resending = true;
            self.backlogged.extend(to);
        }
    }

    /// The connection has nothing more to send.
    pub fn drained(&mut self, peer: MemberId) {
        self.peers.entry(peer).and_modify(|it| (it.released_bytes, it.is_resending) = (0, false));
    }

    /// Weighted fair queueing among the classes, and round robin among the peers in each. A node
    /// that is behind `spares` its uplink, or its requests and grants would be lost in the modem.
    fn release_packet(&mut self, spares: bool) -> Option<(Release, usize)> {
        // In each class, the first that is ready after the last to be served, or else the first of all.
        let mut next: ByClass<Option<MemberId>> = [None; _];
        for (id, peer) in self.backlogged().filter(|(_, peer)| peer.has_credit()) {
            for class in Class::PACED.into_iter().filter(|&class| peer.wants(class)) {
                let (next, last) = (&mut next[class as usize], self.last_served[class as usize]);
                if next.is_none_or(|first| first <= last && id > last) {
                    *next = Some(id);
                }
            }
        }
        let next_in =
            |class: Class| Some((self.served[class as usize], class, next[class as usize]?));
        let ready = Class::PACED
            .into_iter()
            .filter(|&it| !spares || it == Class::DecisionCatchUp)
            .filter_map(next_in);
        let (least, class, id) = ready.min_by(|a, b| a.0.total_cmp(&b.0))?;
        // A class that had nothing to send saves nothing up.
        self.served = self.served.map(|served| (served - least).max(0.0));

        let peer = self.peers.get_mut(&id)?;
        let queued = &mut peer.queued_bytes[class as usize];
        let new = if peer.is_resending { 0 } else { PACKET_PAYLOAD_BYTES.min(*queued) };
        let bytes = if peer.is_resending { PACKET_PAYLOAD_BYTES } else { new };
        *queued -= new;
        peer.released_bytes += bytes;
        peer.spend(bytes);
        self.sent_by_class[class as usize].add(new);
        self.served[class as usize] += bytes as f64 / class.weight();
        self.last_served[class as usize] = id;
        Some((Release { peer: id, lane: class.into(), bytes: new }, bytes))
    }

    fn review(&mut self, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        let streamed = self.peers.values_mut().map(|peer| &mut peer.streamed);
        let in_all = [&mut self.sent_in_all, &mut self.arrived_in_all];
        streamed.chain(&mut self.sent_by_class).chain(in_all).for_each(|it| it.settle(elapsed));

        // A smaller grant must first be told, and then cross both ways.
        let every = self.report_every();
        let mut round_trips: Vec<_> = self.peers.values().map(|peer| peer.round_trip).collect();
        round_trips.sort_unstable();
        let round_trip = round_trips.get(round_trips.len() / 2).copied().unwrap_or_default();
        let round_trip = round_trip.clamp(self.tick, ROUND_TRIP_MAX.max(self.tick));
        let feedback = every + round_trip;
        self.up.review(now, Delays { round_trip, lag: every, feedback });
        self.down.review(now, Delays { round_trip, lag: feedback, feedback: feedback + every / 2 });

        let (usable, streamed) = (self.down.usable(), self.streamed_bytes_s());
        // The headers of streams are among what is not streamed.
        let spare = usable - (self.arrived_in_all.bytes_s - streamed).max(0.0);
        let spare = spare.max(usable * PACED_SHARE_MIN);
        if self.down.is_congested() || self.is_pressed() {
            self.overcommitment = Overcommitment::default();
        }
        self.credit_bytes_s = self.overcommitment.review(elapsed, spare, &self.demands());
        self.catch_up_bytes_s = spare.max(usable * CATCH_UP_SHARE_MIN);
        self.grant();
    }

    /// What is owed is served first, and takes its share from all the rest alike.
    fn grant(&mut self) {
        if self.credit_bytes_s == 0.0 {
            return;
        }
        let owed = self.owed.bytes.values().sum::<usize>() as f64;
        let for_owed = self.catch_up_bytes_s.min(owed / OWED_WITHIN.as_secs_f64());
        let taken = if self.is_pressed() { 1.0 } else { for_owed / self.catch_up_bytes_s };
        let left = (1.0 - taken).max(LEFT_SHARE_MIN);
        let grants = credit::share(self.credit_bytes_s * left, &self.demands());
        for ((id, peer), grant) in self.peers.iter_mut().zip(grants) {
            let part = self.owed.bytes.get(id).map_or(0.0, |&bytes| bytes as f64 / owed);
            // Each has seconds of telemetry to send, and together they would bury the first answers.
            let is_held = self.owed.is_stalled && !peer.is_settled(self.reviewed_at);
            let grant = if is_held { grant * (LEFT_SHARE_MIN / left) } else { grant };
            peer.grant = Credit::at_most(grant + for_owed * part);
        }
    }

    fn demands(&self) -> Vec<Demand> {
        let demand = |peer: &Peer| Demand { used: peer.streamed.bytes_s, waiting: peer.waiting };
        self.peers.values().map(demand).collect()
    }

    fn report_every(&self) -> Duration {
        (REPORT_SPACING * self.peers.len() as u32).clamp(REPORT_EVERY[0], REPORT_EVERY[1])
    }

    fn streamed_bytes_s(&self) -> f64 {
        self.peers.values().map(|peer| peer.streamed.bytes_s).sum()
    }
}

/// Whether a connection should send a packet for the sake of its report alone.
fn is_report_overdue(now: Duration, peer: &Peer, is_asked: bool) -> bool {
    let has_doubled = peer.grant.is_over_twice(peer.told_grant);
    let is_urgent =
        peer.unreported_bytes > REPORT_AFTER_BYTES || peer.waiting.is_some() && has_doubled;
    let wait = if is_urgent { REPORT_EVERY[0] } else { REPORT_OVERDUE };
    let wait = if has_doubled && is_asked { Duration::ZERO } else { wait };
    peer.reported_at.is_none_or(|at| now >= at + wait)
}

/// A rate that forgets with a time constant of a second, which is longer than a round.
#[derive(Debug, Clone, Copy, Default)]
struct Usage {
    bytes_s: f64,
    unsettled_bytes: usize,
}

impl Usage {
    fn add(&mut self, bytes: usize) {
        self.unsettled_bytes += bytes;
    }

    fn settle(&mut self, elapsed: Duration) {
        let lately = std::mem::take(&mut self.unsettled_bytes) as f64 / elapsed.as_secs_f64();
        self.bytes_s = lately + (self.bytes_s - lately) * (-elapsed.as_secs_f64()).exp();
    }
}

fn bits(bytes_s: f64) -> u64 {
    (bytes_s * 8.0) as u64
}

#[cfg(test)]
mod tests {
    use super::report::Credit;
    use super::*;

    const DELAY: Duration = Duration::from_millis(900);

    /// Three peers' packets are delayed from the tenth second. From the twentieth, one connection is
    /// replaced every five seconds, and the new ones' packets take `later` longer than at first.
    fn queue_after(seconds: u64, later: Duration) -> Duration {
        let mut shaper = Shaper::new(Caps::default(), Duration::from_millis(10));
        let (peers, mut delays) = ([0, 1, 2].map(MemberId), [Duration::ZERO; 3]);
        peers.into_iter().for_each(|peer| shaper.link(Duration::ZERO, peer));
        for second in 1..=seconds {
            let now = Duration::from_secs(second);
            if second == 10 {
                delays = [DELAY; 3];
            } else if second >= 20 && second % 5 == 0 {
                let turn = second as usize % 3;
                shaper.link(now, peers[turn]);
                delays[turn] = later;
            }
            for (peer, delay) in peers.into_iter().zip(delays) {
                let sent_ms = report::clock_ms(now - delay).to_le_bytes();
                let credit = Credit::at_most(NOMINAL);
                let report = Report {
                    number: second as u8,
                    sent_ms,
                    echo: None,
                    credit,
                    is_reserved: false,
                    waiting: None,
                };
                shaper.arrived(now, Some(peer), 100);
                shaper.hear(now, peer, &report.encode());
            }
            shaper.release(now);
        }
        shaper.reading().down.queue
    }

    /// In bytes a second, for the first two of fifty peers, when the first owes 4 kB.
    fn grants(is_behind: Option<bool>) -> [f64; 2] {
        let mut shaper = Shaper::new(Caps::default(), Duration::from_millis(10));
        (0..50).for_each(|peer| shaper.link(Duration::ZERO, MemberId(peer)));
        shaper.release(REVIEW_EVERY);
        let peers = [0, 1].map(MemberId);
        let told = |shaper: &mut Shaper, peer| Report::decode(&shaper.report(REVIEW_EVERY, peer)?);
        let before = peers.map(|peer| told(&mut shaper, peer).unwrap().credit.bytes_s());
        let Some(is_behind) = is_behind else { return before };
        shaper.expect(Owed { bytes: [(peers[0], 4000)].into(), is_behind, is_stalled: false });
        let asked = told(&mut shaper, peers[0]).expect("it goes with the request").credit;
        [asked, shaper.peers[&peers[1]].grant].map(Credit::bytes_s)
    }

    #[test]
    fn credit_goes_with_a_request_and_others_give_way_to_a_node_that_is_behind() {
        let [idle, level, behind] = [None, Some(false), Some(true)].map(grants);
        assert!(idle[0] < 4000.0 && level[0] > 15_000.0 && behind[0] > 15_000.0);
        // On a level node, the others give up only what was granted.
        let in_all = |[asked, other]: [f64; 2]| asked + 49.0 * other;
        assert!((0.9..1.1).contains(&(in_all(level) / in_all(idle))), "{idle:?} {level:?}");
        assert!(behind[1] < idle[1] * 0.2, "{behind:?}");
    }

    #[test]
    fn new_connections_learn_of_a_queue_from_those_that_saw_it_and_not_from_each_other() {
        assert_eq!(queue_after(29, DELAY), DELAY);
        assert_eq!(queue_after(45, Duration::ZERO), Duration::ZERO);
    }
}
