//! The dozen bytes that each end of a connection adds to a packet now and then, and the delay that
//! they measure.
//!
//! The two clocks need not agree. The time of arrival less the time of sending is the flight plus
//! an unknown constant, so what it exceeds its least value by is time spent in queues (RFC 6817).

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::codec;

use super::trace::Mark;
use crate::Class;

/// The first byte of a datagram that is a report. No message of the node's begins with it.
const TAG: u8 = 0xff;
/// The least delay is that of this span and the one before, so a new route or a drifting clock is
/// soon taken for what it is.
const BASE_SPAN: Duration = Duration::from_secs(30);
/// Loss is taken over the packets since the last report, and this many before.
const LOSS_PACKETS: f64 = 6.0;
/// A report that seems older than the last by more than this has come after a long silence.
const OVERTAKEN_MS_MAX: u16 = 2000;
const UNECHOED_MAX: usize = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Report {
    /// Counts the packets that the sender has sent on this connection.
    pub number: u8,
    /// The low bits of the sender's clock, in milliseconds.
    pub sent_ms: [u8; 2],
    pub echo: Option<Echo>,
    /// What the receiver may send back on paced lanes.
    pub credit: Credit,
    /// The sender is behind, and that credit is only for the answers that its order waits for.
    pub is_reserved: bool,
    /// The highest class that is waiting for more credit from the receiver.
    pub waiting: Option<Class>,
}

/// How the last report that came the other way had fared.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Echo {
    pub number: u8,
    pub delay_ms: u16,
    /// Of the packets that were sent shortly before it.
    pub lost_percent: u8,
}

/// A rate, in steps of a twelfth of an octave from 64 bytes a second.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Credit(u8);

impl Credit {
    pub fn at_most(bytes_s: f64) -> Credit {
        Credit(((bytes_s / 64.0).log2() * 12.0) as u8)
    }

    pub fn is_over_twice(self, other: Credit) -> bool {
        self.0.saturating_sub(other.0) >= 12 && self.bytes_s() > other.bytes_s() * 2.0
    }

    pub fn bytes_s(self) -> f64 {
        64.0 * (f64::from(self.0) / 12.0).exp2()
    }
}

impl Report {
    pub fn encode(&self) -> Vec<u8> {
        codec::encode(&(TAG, self))
    }

    pub fn decode(datagram: &[u8]) -> Option<Report> {
        codec::decode(datagram.strip_prefix(&[TAG])?).ok()
    }
}

pub(super) fn clock_ms(now: Duration) -> u16 {
    now.as_millis() as u16
}

/// The reports that we have sent to one peer.
#[derive(Debug, Default)]
pub(super) struct Outbound {
    packets: u8,
    /// Where in the uplink's trace each left.
    unechoed: VecDeque<(u8, Mark)>,
    /// It was made, and leaves with the next packet.
    is_leaving: bool,
}

impl Outbound {
    pub fn number(&mut self) -> u8 {
        self.is_leaving = true;
        self.packets
    }

    pub fn packet_left(&mut self, mark: Mark) {
        self.unechoed.extend(std::mem::take(&mut self.is_leaving).then_some((self.packets, mark)));
        self.packets = self.packets.wrapping_add(1);
        self.unechoed.drain(..self.unechoed.len().saturating_sub(UNECHOED_MAX));
    }

    /// Where the report had left, unless it or a later one has been echoed before.
    pub fn echoed(&mut self, number: u8) -> Option<Mark> {
        let at = self.unechoed.iter().position(|&(sent, _)| sent == number)?;
        self.unechoed.drain(..=at).next_back().map(|(_, mark)| mark)
    }
}

/// The reports that have come from one peer.
#[derive(Debug)]
pub(super) struct Inbound {
    pub echo: Echo,
    /// The last flight, between two clocks that differ by a constant.
    flight_ms: i64,
    least_ms: [i64; 2],
    /// The least flight that was really seen. `least_ms` begins as a guess.
    quickest_ms: i64,
    span_ends: Duration,
    sent_ms: u16,
    /// Packets that have come since the last report.
    pub packets: u32,
    /// Lately.
    lost_packets: f64,
    sent_packets: f64,
}

impl Inbound {
    /// `queue` is what the other peers' packets now wait. A link that began behind that queue would
    /// otherwise never see it.
    pub fn first(at: Duration, report: &Report, queue: Duration) -> Inbound {
        let flight_ms = flight_ms(at, report).into();
        let delay_ms = queue.as_millis() as u16;
        Inbound {
            echo: Echo { number: report.number, delay_ms, lost_percent: 0 },
            flight_ms,
            least_ms: [flight_ms - i64::from(delay_ms); 2],
            quickest_ms: flight_ms,
            span_ends: at + BASE_SPAN,
            sent_ms: u16::from_le_bytes(report.sent_ms),
            packets: 0,
            lost_packets: 0.0,
            sent_packets: 0.0,
        }
    }

    /// The part of the last delay that this connection has seen for itself.
    pub fn witnessed_delay(&self) -> Duration {
        let seen_ms = (self.flight_ms - self.quickest_ms) as u64;
        Duration::from_millis(seen_ms.min(self.echo.delay_ms.into()))
    }

    /// False for a report that a later one has overtaken.
    pub fn hear(&mut self, at: Duration, report: &Report) -> bool {
        let sent_ms = u16::from_le_bytes(report.sent_ms);
        if self.sent_ms.wrapping_sub(sent_ms) < OVERTAKEN_MS_MAX {
            return false;
        }
        self.sent_ms = sent_ms;
        // Fewer than none are lost when packets that were counted so turn up after all.
        let packets = std::mem::take(&mut self.packets);
        let lost = f64::from(
            report.number.wrapping_sub(self.echo.number).wrapping_sub(packets as u8) as i8,
        );
        let kept = (LOSS_PACKETS / self.sent_packets).min(1.0);
        self.lost_packets = (self.lost_packets * kept + lost).max(0.0);
        self.sent_packets = (self.sent_packets * kept + f64::from(packets) + lost).max(1.0);
        self.flight_ms +=
            i64::from(flight_ms(at, report).wrapping_sub(self.flight_ms as u16) as i16);
        if at >= self.span_ends {
            (self.least_ms, self.span_ends) = ([i64::MAX, self.least_ms[0]], at + BASE_SPAN);
        }
        self.least_ms[0] = self.least_ms[0].min(self.flight_ms);
        self.quickest_ms = self.quickest_ms.min(self.flight_ms);
        let delay_ms = self.flight_ms - self.least_ms[0].min(self.least_ms[1]);
        self.echo = Echo {
            number: report.number,
            delay_ms: delay_ms.try_into().unwrap_or(u16::MAX),
            lost_percent: (100.0 * self.lost_packets / self.sent_packets.max(LOSS_PACKETS))
                .min(100.0) as u8,
        };
        true
    }
}

fn flight_ms(at: Duration, report: &Report) -> u16 {
    clock_ms(at).wrapping_sub(u16::from_le_bytes(report.sent_ms))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(number: u8, sent_ms: u64) -> Report {
        let sent_ms = (sent_ms as u16).to_le_bytes();
        Report { number, sent_ms, echo: None, credit: Credit(0), is_reserved: false, waiting: None }
    }

    #[test]
    fn delay_is_measured_between_clocks_that_disagree_and_wrap() {
        let at = Duration::from_millis;
        let mut inbound = Inbound::first(at(300), &report(254, 65_000), Duration::ZERO);
        let delays = [(255, 1000, 0), (0, 2000, 120), (3, 3000, 40)].map(|(number, sent, wait)| {
            inbound.packets += 1;
            assert!(inbound.hear(at(300 + sent + wait), &report(number, 65_000 + sent)));
            inbound.echo.delay_ms
        });
        assert_eq!((delays, inbound.echo.lost_percent), ([0, 120, 40], 33));
        assert!(!inbound.hear(at(3400), &report(2, 67_900)), "it was overtaken");
    }

    #[test]
    fn a_report_is_thirteen_bytes_and_never_grants_more_than_was_meant() {
        let echo = Some(Echo { number: 7, delay_ms: 500, lost_percent: 1 });
        let report = Report { echo, waiting: Some(Class::History), ..report(1, 2) };
        assert_eq!((report.encode().len(), Report::decode(&report.encode())), (13, Some(report)));
        for bytes_s in [100.0, 31_000.0, 1e8] {
            assert!((0.94..=1.0).contains(&(Credit::at_most(bytes_s).bytes_s() / bytes_s)));
        }
    }
}
