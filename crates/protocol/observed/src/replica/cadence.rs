//! How often things happen, worked out from the roster, the link and the round trip.
//!
//! Signatures and packets cost the same however little they carry. So a larger fleet and more
//! links mean longer waits, and each node's load stays flat as the fleet grows.

use std::time::Duration;

use tidewatch_fleet::{Now, Timestamp};

use crate::port::Routes;

/// Each node checks this many signatures a second when every author is writing.
const RUNS_A_SECOND: u32 = 160;
/// Past about 1,000 members, freshness comes before flat cost.
const RELEASE_MAX: Duration = Duration::from_secs(6);
/// Packets that leave before they are full, on all links together.
const PUSHES_A_SECOND: u32 = 64;
/// What an author is reckoned to take when all must be brought up to date.
pub const AUTHOR_BYTES: usize = 1024;

#[derive(Debug, Clone, Copy, Default)]
pub struct Cadence {
    pub turn: Duration,
    /// Between an author's pushes of its own updates.
    pub release: Duration,
    /// How long a relay waits for more to fill a packet.
    pub linger: Duration,
    /// From asking to having an answer, with a turn at each end.
    pub round_trip: Duration,
    /// What one neighbour holds should be here this much later. It is also the time between probes.
    pub settle: Duration,
    /// An author not pushed for this long has written nothing, or is being withheld.
    pub quiet: Duration,
    /// What telemetry can count on of the downlink.
    pub down_bytes_s: usize,
}

impl Cadence {
    pub fn new(members: usize, routes: &Routes) -> Cadence {
        let each_a_second = |count: usize| Duration::from_secs(count as u64);
        let linger = each_a_second(routes.neighbours.len()) / PUSHES_A_SECOND;
        let release = (each_a_second(members) / RUNS_A_SECOND).min(RELEASE_MAX).max(linger);
        let turn = crate::port::turn(members);
        let round_trip = routes.round_trip + 2 * turn;
        let settle = round_trip + 2 * linger;
        let down_bits_s = routes.link.spare_down_bits_s().min(routes.link.down.capacity_bits_s / 2);
        let down_bytes_s = (down_bits_s as usize / 8).max(1);
        let mut cadence = Cadence {
            turn,
            release,
            linger,
            round_trip,
            settle,
            down_bytes_s,
            ..Cadence::default()
        };
        // On a thin link each author must wait for all the others.
        cadence.quiet = release + settle + cadence.time_for(members * AUTHOR_BYTES);
        cadence
    }

    /// A deadline that falls due in the turn nearest to a time, and not in the first one after it.
    pub fn turn_nearest(&self, time: Duration) -> Duration {
        time.saturating_sub(self.turn / 2)
    }

    /// Whether an author is quiet, given the uptime of its last push and the date of the last batch in that.
    pub fn is_old(&self, now: Now, (pushed_at, date): (Duration, Timestamp)) -> bool {
        now.uptime > pushed_at + self.quiet || now.wall.since(date) > self.quiet * 2
    }

    /// By then a feed has had its time, and each claimant has been asked.
    pub fn patience(&self) -> Duration {
        self.quiet + 8 * self.round_trip
    }

    pub fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.down_bytes_s.max(1) as f64)
    }

    pub fn bytes_in(&self, span: Duration) -> usize {
        (span.as_secs_f64() * self.down_bytes_s as f64) as usize
    }
}
