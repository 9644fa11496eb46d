//! Other people's transfers, sharing a queue with the node.
//!
//! They behave as loss-based TCP does: the window grows until the queue overflows, and is then cut
//! to seven tenths. So they keep the queue mostly full, which is what makes them hard to live with.
//! They ignore random loss, as they would behind a satellite operator's proxy.

use std::time::Duration;

use crate::queue::Queue;

const PACKET_BYTES: usize = 1_500;
const INITIAL_WINDOW_PACKETS: f64 = 10.0;
/// As in CUBIC.
const DECREASE: f64 = 0.7;

/// All the flows in one direction, as one window.
#[derive(Debug)]
pub(crate) struct Transfers {
    flows: f64,
    round_trip: Duration,
    window_packets: f64,
    /// Losses before this belong to the last cut. There is none during slow start.
    recovered_at: Option<Duration>,
    next_at: Duration,
}

impl Transfers {
    pub fn begin(now: Duration, flows: u32, round_trip: Duration) -> Option<Transfers> {
        (flows > 0).then(|| Transfers {
            flows: flows.into(),
            round_trip: round_trip.max(Duration::from_millis(1)),
            window_packets: INITIAL_WINDOW_PACKETS * f64::from(flows),
            recovered_at: None,
            next_at: now,
        })
    }

    /// Queues all that they have sent by `now`.
    pub fn run(&mut self, now: Duration, queue: &mut Queue) {
        while self.next_at <= now {
            let (at, is_taken) = (self.next_at, queue.push(self.next_at, PACKET_BYTES).is_some());
            let round_trip = self.round_trip + queue.wait(at);
            match (is_taken, self.recovered_at) {
                (true, None) => self.window_packets += 1.0,
                (true, Some(_)) => self.window_packets += self.flows / self.window_packets,
                (false, Some(recovered_at)) if at < recovered_at => {}
                (false, _) => {
                    self.window_packets = (self.window_packets * DECREASE).max(self.flows);
                    self.recovered_at = Some(at + round_trip);
                }
            }
            self.next_at += round_trip.div_f64(self.window_packets);
        }
    }
}
