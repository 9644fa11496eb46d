//! How often things happen. Signatures and packets cost the same however little they carry, so a
//! larger fleet is given longer waits, and each node's load stays flat as the fleet grows.

use std::time::Duration;

/// Each node checks this many signatures a second when every author is writing.
const RUNS_A_SECOND: u32 = 160;
/// Past about 1,000 members, freshness comes before flat cost.
const RELEASE_MAX: Duration = Duration::from_secs(6);
/// Each beat costs a packet to every neighbour, of which there are at most two dozen.
const PUSHES_A_SECOND: u32 = 48;
const BEAT_MIN: Duration = Duration::from_millis(60);
const BEAT_MAX: Duration = Duration::from_millis(500);
const PROBE_MIN: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, Copy)]
pub struct Cadence {
    /// Between an author's runs.
    pub release: Duration,
    /// Between a node's rounds of checking runs and passing them on. Each hop waits for one.
    pub beat: Duration,
    /// Between a node's probes, each of one neighbour.
    pub probe: Duration,
    /// An author not heard from for this long has nothing in flight, or is being withheld.
    pub quiet: Duration,
}

impl Cadence {
    pub fn new(members: usize) -> Cadence {
        let others = Duration::from_secs(members.saturating_sub(1) as u64);
        let beat = (others / PUSHES_A_SECOND).clamp(BEAT_MIN, BEAT_MAX);
        let release = (others / RUNS_A_SECOND).clamp(beat, RELEASE_MAX);
        let (probe, quiet) =
            (PROBE_MIN.max(beat * 4), (release + beat) * 2 + Duration::from_secs(1));
        Cadence { release, beat, probe, quiet }
    }
}
