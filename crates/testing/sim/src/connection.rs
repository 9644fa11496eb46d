//! As much of QUIC as shapes latency: shared packets, datagrams that are lost for good, and streams
//! that recover a loss about a round trip later and hold back all that follows it.
//!
//! As in the real transport, the shaper says what may leave and QUIC controls no congestion. Datagrams
//! draw no acknowledgements, which makes it a little kinder than the real thing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidewatch_mesh::{Class, Lane};
use tidewatch_node::DATAGRAM_BYTES_MAX;

pub const PAYLOAD_BYTES_MAX: usize = 1200;
const FRAME_OVERHEAD_BYTES: usize = 4;
const LENGTH_BYTES: usize = 2;
const SEGMENT_BYTES_MAX: usize = PAYLOAD_BYTES_MAX - FRAME_OVERHEAD_BYTES;
const ACK_DELAY: Duration = Duration::from_millis(60);
const RETRY_DOUBLINGS_MAX: u32 = 3;
const LANES: usize = Lane::History as usize + 1;

#[derive(Debug, Clone)]
struct Segment {
    number: u64,
    len: usize,
    /// Only a message's last segment really holds it. The others just take up their room.
    message: Option<Message>,
}

#[derive(Debug, Clone)]
struct Message {
    /// The numbers of all that it took.
    segments: Vec<u64>,
    lane: Lane,
    place_in_lane: u64,
    bytes: Arc<[u8]>,
}

#[derive(Debug, Default)]
struct Stream {
    /// With the bytes of each that are yet to be sent.
    unsent: VecDeque<(Message, usize)>,
    released_bytes: usize,
    messages: u64,
}

/// The contents of one packet.
#[derive(Debug, Default)]
pub(crate) struct Frames {
    pub datagrams: Vec<Vec<u8>>,
    segments: Vec<Segment>,
    acks: Vec<u64>,
    sent_at: Duration,
    /// When the last acknowledged packet was sent, plus how long its acknowledgement was held.
    echo: Option<Duration>,
    pub len: usize,
}

impl Frames {
    pub fn streamed_bytes(&self) -> usize {
        self.segments.iter().map(|segment| segment.len).sum()
    }
}

#[derive(Debug, Default)]
pub(crate) struct Connection {
    pub round_trip: Duration,
    datagrams: VecDeque<Vec<u8>>,
    streams: [Stream; LANES],
    /// With when to send each again, and how often that has happened.
    in_flight: BTreeMap<u64, (Segment, Duration, u32)>,
    next_segment: u64,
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

    /// Gives the bytes that the message will take.
    pub fn send(&mut self, lane: Lane, bytes: Vec<u8>) -> usize {
        let len = bytes.len();
        if lane == Lane::Express && len <= DATAGRAM_BYTES_MAX {
            self.due_at = Duration::ZERO;
            self.datagrams.push_back(bytes);
            return len;
        }
        let (stream, len) = (&mut self.streams[lane as usize], len + LENGTH_BYTES);
        let place_in_lane = stream.messages;
        let message = Message { segments: Vec::new(), lane, place_in_lane, bytes: bytes.into() };
        stream.unsent.push_back((message, len));
        stream.messages += 1;
        if lane.class() == Class::Decisions {
            self.release(lane, len);
        }
        len
    }

    pub fn release(&mut self, lane: Lane, bytes: usize) {
        self.streams[lane as usize].released_bytes += bytes;
        self.due_at = Duration::ZERO;
    }

    pub fn has_datagrams(&self) -> bool {
        !self.datagrams.is_empty()
    }

    /// Stops for now with more to send. Only an acknowledgement is due before the next release.
    pub fn hold(&mut self) {
        self.due_at = Duration::MAX;
    }

    pub fn next_packet(&mut self, now: Duration) -> Option<Frames> {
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
        let timeout = self.round_trip * 5 / 4 + ACK_DELAY * 2;
        for (segment, again_at, retries) in self.in_flight.values_mut() {
            if now >= *again_at && fits(segment.len) {
                *again_at = now + timeout * (1 << *retries);
                *retries = (*retries + 1).min(RETRY_DOUBLINGS_MAX);
                frames.segments.push(segment.clone());
            }
        }
        for stream in &mut self.streams {
            while let Some((message, left)) = stream.unsent.front_mut() {
                let room = SEGMENT_BYTES_MAX.saturating_sub(len);
                let (number, part) =
                    (self.next_segment, stream.released_bytes.min(*left).min(room));
                if part == 0 {
                    break;
                }
                (self.next_segment, len) = (number + 1, len + part + FRAME_OVERHEAD_BYTES);
                (*left, stream.released_bytes) = (*left - part, stream.released_bytes - part);
                message.segments.push(number);
                let message = stream.unsent.pop_front_if(|it| it.1 == 0).map(|it| it.0);
                let segment = Segment { number, len: part, message };
                self.in_flight.insert(number, (segment.clone(), now + timeout, 0));
                frames.segments.push(segment);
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
            self.due_at = retries.chain(ack).min().unwrap_or(Duration::MAX);
            return None;
        }
        Some(Frames { len, ..frames })
    }

    /// All but its datagrams.
    pub fn receive(&mut self, now: Duration, frames: Frames, mut deliver: impl FnMut(Vec<u8>)) {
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
        self.incomplete.retain(|_, message| {
            let has_come =
                |number: &u64| *number < self.received_below || self.received.contains(number);
            let delivered = &mut self.delivered_in_lane[message.lane as usize];
            let in_turn = message.lane == Lane::Express || message.place_in_lane == *delivered;
            let ready = in_turn && message.segments.iter().all(has_come);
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
            while let Some(frames) = sender.next_packet(now) {
                receiver.receive(now + at(300), frames, |bytes| got.push(bytes[0]));
            }
            got
        };
        sender.send(Lane::Express, vec![1]);
        sender.send(Lane::Control, vec![2]);
        sender.next_packet(at(0)).expect("this one is lost");
        sender.send(Lane::Control, vec![3]);
        let bytes = sender.send(Lane::Bulk, vec![4; 5000]);
        sender.release(Lane::Bulk, bytes);
        assert_eq!(carry(&mut sender, at(20)), [4]);
        assert_eq!(carry(&mut sender, at(600)), [0u8; 0]);
        assert_eq!(carry(&mut sender, at(900)), [2, 3]);
    }
}
