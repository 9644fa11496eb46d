//! The least time to final that the links allow, with free computing and no close election.
//!
//! A round takes two hops, and the queues each way of the last member that a quorum needs.
//! A decision takes four and a half rounds.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::Fleet;

const ROUNDS_TO_FINAL: f64 = 4.5;

/// For each moment that was sampled, how many rounds the links had allowed by then.
#[derive(Default)]
pub struct Floor(Vec<(Duration, f64)>);

impl Floor {
    /// To be called after every step. All members must weigh the same.
    pub fn sample(&mut self, fleet: &Fleet, away: &BTreeSet<usize>) {
        let present = fleet.hosts.iter().filter(|host| !away.contains(&host.index));
        let mut round_times = Vec::from_iter(present.map(|host| {
            Duration::from_millis(host.modem.link().round_trip_ms) + host.modem.waited()
        }));
        round_times.sort_unstable();
        let (then, rounds) = self.0.last().copied().unwrap_or((fleet.now(), 0.0));
        let needed = round_times.get(fleet.hosts.len() * 2 / 3);
        let more = needed.map_or(0.0, |&takes| (fleet.now() - then).div_duration_f64(takes));
        self.0.push((fleet.now(), rounds + more));
    }

    /// For a proposal made at this time. Nothing if the samples end too soon.
    pub fn time_to_final(&self, made_at: Duration) -> Option<Duration> {
        let (_, before) = self.0.get(self.0.partition_point(|&(at, _)| at < made_at))?;
        let enough = self.0.partition_point(|(_, rounds)| *rounds < before + ROUNDS_TO_FINAL);
        Some(self.0.get(enough)?.0 - made_at)
    }
}
