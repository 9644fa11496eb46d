//! One connection as the shaper sees it: what waits to leave on it, and the credit each way.

use std::ops::Range;
use std::time::Duration;

use super::report::{Credit, Inbound, Outbound};
use super::sample::Sampler;
use super::{PACKET_PAYLOAD_BYTES, Usage};
use crate::{ByClass, Class, ROUND_TRIP_GUESS};

/// Credit lapses unless it is renewed, so a node that can't be heard is not flooded. This forgives
/// two lost reports, or three if the connection is busy.
const CREDIT_LIFE: Duration = Duration::from_secs(4);
/// What was asked for is no flood, and a node that is behind may have a full uplink that loses reports.
const RESERVED_CREDIT_LIFE: Duration = Duration::from_secs(10);
/// What a new connection may send before it has heard of any credit.
const FIRST_CREDIT_BYTES_S: f64 = 1_000.0;
/// Time for a node to learn from a peer that it is behind, and to ask.
const SETTLED_AFTER: Duration = Duration::from_secs(3);
/// Unused credit is saved up for this long.
const CREDIT_SAVED: Duration = Duration::from_millis(250);
/// A lane that holds this much of its credit needs no more to keep it busy.
const CLOGGED: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct Peer {
    pub outbound: Outbound,
    pub inbound: Option<Inbound>,
    pub up: Sampler,
    pub down: Sampler,
    pub round_trip: Duration,
    pub reported_at: Option<Duration>,
    /// From the first of an unbroken run of its reports to the last.
    heard: Option<Range<Duration>>,

    /// Given to us by the node, and not yet released to the transport.
    pub queued_bytes: ByClass<usize>,
    /// Released, and not yet seen to leave.
    pub released_bytes: usize,
    /// The transport holds more than was released, which can only be what it has to send again.
    pub is_resending: bool,

    credit_bytes_s: f64,
    credit_bytes: f64,
    credit_lapses: Duration,
    /// Its credit is for decisions' catch-up alone.
    pub is_reserved: bool,
    /// The highest class that has waited for credit since our last report, and what that said.
    pub waited: Option<Class>,
    pub told_waiting: Option<Class>,

    /// What it has sent us on streams, what it says is waiting, and what we allow it.
    pub streamed: Usage,
    pub unreported_bytes: usize,
    pub waiting: Option<Class>,
    pub grant: Credit,
    pub told_grant: Credit,
}

impl Peer {
    pub fn new(now: Duration) -> Peer {
        let grant = Credit::at_most(FIRST_CREDIT_BYTES_S);
        Peer {
            outbound: Outbound::default(),
            inbound: None,
            up: Sampler::default(),
            down: Sampler::default(),
            round_trip: ROUND_TRIP_GUESS,
            reported_at: None,
            heard: None,
            queued_bytes: ByClass::default(),
            released_bytes: 0,
            is_resending: false,
            credit_bytes_s: FIRST_CREDIT_BYTES_S,
            credit_bytes: PACKET_PAYLOAD_BYTES as f64,
            credit_lapses: now + CREDIT_LIFE,
            is_reserved: false,
            waited: None,
            told_waiting: None,
            streamed: Usage::default(),
            unreported_bytes: 0,
            waiting: None,
            grant,
            told_grant: grant,
        }
    }

    pub fn heard(&mut self, now: Duration) {
        let unbroken = self.heard.take().filter(|it| now < it.end + SETTLED_AFTER);
        self.heard = Some(unbroken.map_or(now, |it| it.start)..now);
    }

    /// It is neither silent, nor only just back.
    pub fn is_settled(&self, now: Duration) -> bool {
        self.heard
            .as_ref()
            .is_some_and(|it| (it.start + SETTLED_AFTER..it.end + SETTLED_AFTER).contains(&now))
    }

    pub fn granted(&mut self, now: Duration, credit: Credit) {
        let life = if self.is_reserved { RESERVED_CREDIT_LIFE } else { CREDIT_LIFE };
        (self.credit_bytes_s, self.credit_lapses) = (credit.bytes_s(), now + life);
    }

    pub fn earn(&mut self, now: Duration, elapsed: Duration) {
        if now >= self.credit_lapses {
            self.credit_bytes_s = 0.0;
        }
        let most = self.credit_bytes_s * CREDIT_SAVED.max(elapsed).as_secs_f64();
        self.credit_bytes =
            most.min(self.credit_bytes + self.credit_bytes_s * elapsed.as_secs_f64());
    }

    /// A packet may take more than there is. The debt holds back the next.
    pub fn spend(&mut self, bytes: usize) {
        self.credit_bytes -= bytes as f64;
    }

    pub fn has_credit(&self) -> bool {
        self.credit_bytes > 0.0
    }

    /// What is sent again goes first, whatever its class.
    pub fn wants(&self, class: Class) -> bool {
        match class {
            Class::DecisionCatchUp
                if self.is_resending && (self.is_reserved || self.is_empty()) =>
            {
                true
            }
            _ => self.queued_bytes[class as usize] > 0 && self.may_have(class),
        }
    }

    pub fn may_have(&self, class: Class) -> bool {
        !self.is_reserved || class <= Class::DecisionCatchUp
    }

    pub fn has_backlog(&self) -> bool {
        self.is_resending || !self.is_empty()
    }

    fn is_empty(&self) -> bool {
        self.queued_bytes.iter().all(|&bytes| bytes == 0)
    }

    /// Whether the credit that it has been granted will take a while to clear this class.
    pub fn is_waiting(&self, class: Class) -> bool {
        let owed = self.queued_bytes[class as usize] as f64 - self.credit_bytes;
        self.wants(class) && owed > self.credit_bytes_s * CREDIT_SAVED.as_secs_f64()
    }

    pub fn is_clogged(&self, class: Class) -> bool {
        let enough = (self.credit_bytes_s * CLOGGED.as_secs_f64()) as usize;
        // Telemetry is better left in its store, where newer replaces it, than kept to fill a packet.
        let least = if class == Class::Observed { 0 } else { PACKET_PAYLOAD_BYTES };
        self.queued_bytes[class as usize] > enough.max(least)
    }
}
