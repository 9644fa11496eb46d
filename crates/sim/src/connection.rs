//! As much of QUIC as shapes latency: shared packets, datagrams that are lost for good, and streams
//! that recover a loss about a round trip later and hold back all that follows it.
//!
//! The window is fixed, so there is no slow start or congestion control, and datagrams draw no
//! acknowledgements. Both make it a little kinder than the real thing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidewatch_node::{DATAGRAM_BYTES_MAX, Lane};

/// IP, UDP and QUIC headers, and the authentication tag.
pub const PACKET_OVERHEAD_BYTES: usize = 60;
pub const PAYLOAD_BYTES_MAX: usize = 1200;
const FRAME_OVERHEAD_BYTES: usize = 4;
const SEGMENT_BYTES_MAX: usize = PAYLOAD_BYTES_MAX - FRAME_OVERHEAD_BYTES;
/// About what a geostationary link holds in flight.
const WINDOW_SEGMENTS: usize = 100;
const ACK_DELAY: Duration = Duration::from_millis(60);
const RETRY_DOUBLINGS_MAX: u32 = 3;
const LANES: usize = 4;

#[derive(Debug, Clone)]
struct Segment {
    number: u64,
    len: usize,
    /// Only a message's last segment really holds it. The others just take up their room.
    message: Option<Message>,
}

#[derive(Debug, Clone)]
struct Message {
    first_segment: u64,
    lane: Lane,
    place_in_lane: u64,
    bytes: Arc<[u8]>,
}

/// The contents of one packet.
#[derive(Debug, Default)]
pub(crate) struct Frames {
    datagrams: Vec<Vec<u8>>,
    segments: Vec<Segment>,
    acks: Vec<u64>,
    sent_at: Duration,
    /// When the last acknowledged packet was sent, plus how long its acknowledgement was held.
    echo: Option<Duration>,
    pub len: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Connection {
    pub round_trip: Duration,
    datagrams: VecDeque<Vec<u8>>,
    unsent: [VecDeque<Segment>; LANES],
    /// With when to send each again, and how often that has happened.
    in_flight: BTreeMap<u64, (Segment, Duration, u32)>,
    next_segment: u64,
    sent_in_lane: [u64; LANES],
    /// Nothing needs sending before this.
    pub due_at: Duration,

    /// All segments below this have come, and these above it.
    received_below: u64,
    received: BTreeSet<u64>,
    incomplete: BTreeMap<u64, Message>,
    delivered_in_lane: [u64; LANES],
    acks: Vec<u64>,
    ack_at: Duration,
    flight: Duration,
}

impl Connection {
    pub fn new(round_trip: Duration) -> Connection {
        Connection { round_trip, ..Connection::default() }
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent.iter().flatten().map(|segment| segment.len).sum()
    }

    pub fn send(&mut self, lane: Lane, bytes: Vec<u8>) {
        self.due_at = Duration::ZERO;
        if lane == Lane::Express && bytes.len() <= DATAGRAM_BYTES_MAX {
            return self.datagrams.push_back(bytes);
        }
        let (first_segment, queue) = (self.next_segment, &mut self.unsent[lane as usize]);
        let mut left = bytes.len();
        while left > SEGMENT_BYTES_MAX {
            queue.push_back(Segment {
                number: self.next_segment,
                len: SEGMENT_BYTES_MAX,
                message: None,
            });
            (self.next_segment, left) = (self.next_segment + 1, left - SEGMENT_BYTES_MAX);
        }
        let place_in_lane = self.sent_in_lane[lane as usize];
        let message = Some(Message { first_segment, lane, place_in_lane, bytes: bytes.into() });
        queue.push_back(Segment { number: self.next_segment, len: left, message });
        self.next_segment += 1;
        self.sent_in_lane[lane as usize] += 1;
    }

    /// The next packet to send. Streams hold back while the link is `congested`; datagrams don't.
    pub fn next_packet(&mut self, now: Duration, congested: bool) -> Option<Frames> {
        let mut frames = Frames { sent_at: now, ..Frames::default() };
        let mut len = 0;
        let mut fits = |more: usize| {
            let fits = len + more + FRAME_OVERHEAD_BYTES <= PAYLOAD_BYTES_MAX;
            len += if fits { more + FRAME_OVERHEAD_BYTES } else { 0 };
            fits
        };
        while let Some(datagram) = self.datagrams.pop_front_if(|datagram| fits(datagram.len())) {
            frames.datagrams.push(datagram);
        }
        if !congested {
            let timeout = self.round_trip * 5 / 4 + ACK_DELAY * 2;
            for (segment, again_at, retries) in self.in_flight.values_mut() {
                if now >= *again_at && fits(segment.len) {
                    *again_at = now + timeout * (1 << *retries);
                    *retries = (*retries + 1).min(RETRY_DOUBLINGS_MAX);
                    frames.segments.push(segment.clone());
                }
            }
            for queue in &mut self.unsent {
                while self.in_flight.len() < WINDOW_SEGMENTS
                    && let Some(segment) = queue.pop_front_if(|segment| fits(segment.len))
                {
                    self.in_flight.insert(segment.number, (segment.clone(), now + timeout, 0));
                    frames.segments.push(segment);
                }
            }
        }
        if !self.acks.is_empty() && (len > 0 || now >= self.ack_at) {
            frames.acks = std::mem::take(&mut self.acks);
            frames.echo = Some(now - self.flight);
            len += 2 * FRAME_OVERHEAD_BYTES;
        }
        if len == 0 {
            let retries = self.in_flight.values().map(|&(_, again_at, _)| again_at);
            let ack = (!self.acks.is_empty()).then_some(self.ack_at);
            let waiting = self.unsent.iter().any(|queue| !queue.is_empty()).then_some(now);
            self.due_at = retries.chain(ack).chain(waiting).min().unwrap_or(Duration::MAX);
            return None;
        }
        Some(Frames { len, ..frames })
    }

    pub fn receive(&mut self, now: Duration, frames: Frames, mut deliver: impl FnMut(Vec<u8>)) {
        frames.datagrams.into_iter().for_each(&mut deliver);
        for number in frames.acks {
            self.in_flight.remove(&number);
        }
        if let Some(echo) = frames.echo {
            self.round_trip = (self.round_trip * 3 + now.saturating_sub(echo)) / 4;
        }
        if frames.segments.is_empty() {
            return;
        }
        if self.acks.is_empty() {
            self.ack_at = now + ACK_DELAY;
            self.due_at = self.due_at.min(self.ack_at);
        }
        self.flight = now - frames.sent_at;
        for Segment { number, message, .. } in frames.segments {
            self.acks.push(number);
            if number >= self.received_below && self.received.insert(number) {
                self.incomplete.extend(message.map(|message| (number, message)));
            }
        }
        while self.received.remove(&self.received_below) {
            self.received_below += 1;
        }
        self.incomplete.retain(|&last, message| {
            let mut segments = message.first_segment.max(self.received_below)..last;
            let delivered = &mut self.delivered_in_lane[message.lane as usize];
            let in_turn = message.lane == Lane::Express || message.place_in_lane == *delivered;
            let ready = in_turn && segments.all(|number| self.received.contains(&number));
            if ready {
                *delivered += 1;
                deliver(message.bytes.to_vec());
            }
            !ready
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loss_holds_back_its_own_lane_for_about_a_round_trip_and_no_other() {
        let at = Duration::from_millis;
        let (mut sender, mut receiver) = (Connection::new(at(600)), Connection::new(at(600)));
        let mut carry = |sender: &mut Connection, now| {
            let mut got = Vec::new();
            while let Some(frames) = sender.next_packet(now, false) {
                receiver.receive(now + at(300), frames, |bytes| got.push(bytes[0]));
            }
            got
        };
        sender.send(Lane::Express, vec![1]);
        sender.send(Lane::Control, vec![2]);
        sender.next_packet(at(0), false).expect("this one is lost");
        sender.send(Lane::Control, vec![3]);
        sender.send(Lane::Bulk, vec![4; 5000]);
        assert_eq!(carry(&mut sender, at(20)), [4]);
        assert_eq!(carry(&mut sender, at(600)), [0u8; 0]);
        assert_eq!(carry(&mut sender, at(900)), [2, 3]);
    }
}
