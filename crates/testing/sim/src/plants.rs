//! Plants reporting their telemetry, and probes for how fast it spreads.

use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_observed::{Action, Update, Value};
use tidewatch_workload::{Change, Instruments, Mix, Zipf};

use crate::Fleet;

const PROBES_PER_SECOND: f64 = 100.0;
/// Looking costs a view of every node, and overstates each age by up to this much.
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// One batch, watched for at one other host.
#[derive(Debug, Clone, Copy)]
pub struct Probe {
    pub author: usize,
    pub observer: usize,
    pub written_at: Duration,
    pub seen_at: Option<Duration>,
}

pub struct Plants {
    pub updates_per_second: f64,
    pub updates_per_batch: usize,
    pub mix: Mix,
    pub probes: Vec<Probe>,
    /// The hosts, from the busiest.
    pub busiest_first: Vec<usize>,
    ranks: Zipf,
    instruments: Instruments,
    /// By observer, as indexes into `probes`.
    unseen: Vec<Vec<usize>>,
    next_at: Duration,
    look_at: Duration,
    rng: ChaCha8Rng,
}

impl Plants {
    pub fn new(hosts: usize, seed: u64) -> Plants {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut busiest_first: Vec<_> = (0..hosts).collect();
        busiest_first.shuffle(&mut rng);
        Plants {
            updates_per_second: 5000.0,
            updates_per_batch: 10,
            mix: Mix::READINGS,
            probes: Vec::new(),
            busiest_first,
            ranks: Zipf::new(hosts),
            instruments: Instruments::new(hosts),
            unseen: vec![Vec::new(); hosts],
            next_at: Duration::ZERO,
            look_at: Duration::ZERO,
            rng,
        }
    }

    /// Writes what has come due. Call it after each of the fleet's steps.
    pub fn report(&mut self, fleet: &mut Fleet) {
        let (now, batches_s) =
            (fleet.now(), self.updates_per_second / self.updates_per_batch as f64);
        self.next_at = self.next_at.max(now.saturating_sub(LOOK_EVERY));
        while self.next_at <= now {
            let gap_s = -(1.0 - self.rng.random::<f64>()).ln() / batches_s;
            self.next_at += Duration::from_secs_f64(gap_s);
            let author = self.busiest_first[self.ranks.draw(self.mix.skew, &mut self.rng)];
            let name = &fleet.genesis.members[author].name;
            let batch: Vec<_> = (0..self.updates_per_batch)
                .map(|_| update(&mut self.instruments, (author, name), self.mix, &mut self.rng))
                .collect();
            let observer = self.rng.random_range(0..self.unseen.len());
            let probed = self.rng.random::<f64>() < PROBES_PER_SECOND / batches_s;
            if fleet.write_uncounted(author, &batch) && probed && observer != author {
                self.unseen[observer].push(self.probes.len());
                self.probes.push(Probe { author, observer, written_at: now, seen_at: None });
            }
        }
        if now >= self.look_at {
            self.look_at = now + LOOK_EVERY;
            self.look(fleet);
        }
    }

    fn look(&mut self, fleet: &Fleet) {
        for (host, unseen) in fleet.hosts.iter().zip(&mut self.unseen) {
            let Some(replica) = host.replica().filter(|_| !unseen.is_empty()) else { continue };
            let mut reached = vec![None; fleet.hosts.len()];
            for (author, time) in replica.view().last_writes() {
                reached[author.index()] = Some(time);
            }
            unseen.retain(|&at| {
                let probe = &mut self.probes[at];
                let written = fleet.genesis.founded.after(probe.written_at);
                probe.seen_at = (reached[probe.author] >= Some(written)).then_some(fleet.now());
                probe.seen_at.is_none()
            });
        }
    }
}

/// The next update of a host's instruments.
pub(crate) fn update(
    instruments: &mut Instruments,
    (host, name): (usize, &str),
    mix: Mix,
    rng: &mut impl Rng,
) -> Update {
    let (key, change) = instruments.draw(host, name, "fleet", mix, rng);
    let action = match change {
        Change::Count(amount) => Action::Add(amount),
        Change::Set(value) => Action::Set(Value::Int(value.into())),
        Change::Raise(alarm) => Action::Insert(alarm.to_string()),
        Change::Clear(alarm) => Action::Remove(alarm.to_string()),
        Change::Reading { .. } => {
            Action::Set(Value::Float(f64::from(rng.random_range(0..36_000)) / 100.0))
        }
    };
    Update { key, action }
}
