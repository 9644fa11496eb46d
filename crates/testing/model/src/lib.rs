//! Checks of `docs/design/safety.md`, on the production code of [`tidewatch_order`].
//!
//! One election is searched in full. The rest is a search and no proof: whole histories, each a
//! *storm* with no bound on delay and then a *calm* with one, against liars that choose their moves.
//! The wire, the disk, certificates and the ledger are stand-ins, and signatures are taken as given.
//!
//! [`IN_THE_RULE`] and [`IN_THE_REPAIRS`] are the mistakes that the searches must find, to show that they can fail.

mod calm;
mod election;
mod hunt;
mod planted;
mod plots;
mod record;
mod restarts;
mod storm;
mod whims;
mod wire;
mod world;

pub use planted::{IN_THE_REPAIRS, IN_THE_RULE, Mistake, Planted, Slip};

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rand::Rng;
use tidewatch_order::{Flaw, with_flaw};

use calm::Calm;
use election::Electorate;
use plots::{Liars, Plot};
use storm::Storm;
use world::{Disk, World};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Violation {
    TwoVerdicts,
    TwoOrders,
    /// A winner's time is not between two honest clocks, or it misses a deadline that none has passed.
    DishonestTime,
    /// A winner meets a deadline by which no honest member had seen it.
    StaleWinner,
    /// A node thinks itself current as of a moment at which more was final.
    StaleRead,
    /// One node takes a winner without the quorum that another counts on its needing. A nonce drawn
    /// between the two would give a stale read.
    FinalTooSoon,
    SignsTwice,
    Halt,
    /// Heads go on, and leave out a proposal that every honest member holds.
    Censored,
    NeverCleared,
    UnprovenFork,
    Flood,
    SpoiltTotal,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Search {
    /// Each case is an electorate, and not a seed.
    Election,
    /// Forks and certificates, and then any liars.
    Forks,
    /// The fleet stalls for minutes, again and again.
    Stalls,
    /// Crashes, lost disks, old copies, roll calls and a change of epoch, all at once.
    Restarts,
    /// Every honest member loses power at once, and the liars are gone.
    PowerCut,
    /// The same, just as a nonce has cleared one of them.
    PowerCutOnReturn,
    /// The liars crowd everyone with branches as one member sees the epoch close, and are gone.
    EpochEnd,
    /// Forks, certificates and crashes, into an epoch with other weights.
    Reweighed,
    /// Fleets of one to four, some with a liar of no weight or a member that is a quorum by itself.
    Tiny,
    Splitter,
    Rusher,
    Censor,
    Usurper,
    TwoFaced,
    Beheader,
    /// The liars have no plan, and search for the moves that keep a proposal pending longest.
    /// They give up after so many trials in a row that gain nothing.
    Hunt(u32),
    HeavyLists,
    SpoiltTotal,
}

/// What the cases came across, which shows that they reached what they are meant to test.
#[derive(Debug, Clone, Default)]
pub struct Tally {
    pub events: u64,
    pub winners: u64,
    /// Of five rows or more.
    pub long_elections: u64,
    pub missed_deadlines: u64,
    /// Winners whose list was from before a stall that an earlier winner's was after.
    pub old_lists: u64,
    pub crowded_out: u64,
    pub proofs_of_freshness: u64,
    /// Times that a node counted on a recount to hold up its next winner everywhere.
    pub put_off: u64,
    pub restarts: u64,
    pub nonces_cleared: u64,
    pub roll_calls: u64,
    pub epochs_closed: u64,
    pub disputes: u64,
    /// In rounds.
    pub longest_calm: u64,
    /// The most that a search with no history came to: ways to cast a row, winners, bytes, or
    /// aggregates.
    pub most: u64,
}

impl Tally {
    fn and(self, other: Tally) -> Tally {
        Tally {
            events: self.events + other.events,
            winners: self.winners + other.winners,
            long_elections: self.long_elections + other.long_elections,
            missed_deadlines: self.missed_deadlines + other.missed_deadlines,
            old_lists: self.old_lists + other.old_lists,
            crowded_out: self.crowded_out + other.crowded_out,
            proofs_of_freshness: self.proofs_of_freshness + other.proofs_of_freshness,
            put_off: self.put_off + other.put_off,
            restarts: self.restarts + other.restarts,
            nonces_cleared: self.nonces_cleared + other.nonces_cleared,
            roll_calls: self.roll_calls + other.roll_calls,
            epochs_closed: self.epochs_closed + other.epochs_closed,
            disputes: self.disputes + other.disputes,
            longest_calm: self.longest_calm.max(other.longest_calm),
            most: self.most.max(other.most),
        }
    }
}

/// Every weighting of up to seven members, the small ones first, and then ten equal members.
fn electorates() -> Vec<Electorate> {
    let mut all = Electorate::all_up_to(7);
    all.push(Electorate::equal(10));
    all
}

/// How many cases [`Search::Election`] has.
pub fn electorate_count() -> u64 {
    electorates().len() as u64
}

impl Search {
    pub const HISTORIES: [Search; 14] = {
        use Search::*;
        [
            Forks,
            Stalls,
            Restarts,
            PowerCut,
            PowerCutOnReturn,
            EpochEnd,
            Reweighed,
            Tiny,
            Splitter,
            Rusher,
            Censor,
            Usurper,
            TwoFaced,
            Beheader,
        ]
    };

    /// These hardly differ from one seed to the next.
    pub const SCRIPTS: [Search; 2] = [Search::HeavyLists, Search::SpoiltTotal];

    /// The lowest of `cases` that fails, and how.
    pub fn run(
        self,
        mistake: Option<Mistake>,
        cases: Range<u64>,
        threads: usize,
    ) -> Result<Tally, (u64, Violation)> {
        let (next, end) = (AtomicU64::new(cases.start), AtomicU64::new(cases.end));
        let work = || {
            let cases = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
            cases.take_while(|&case| case < end.load(Relaxed)).try_fold(
                Tally::default(),
                |all, case| {
                    let outcome =
                        self.case(mistake, case).inspect_err(|_| _ = end.fetch_min(case, Relaxed));
                    outcome.map(|tally| all.and(tally)).map_err(|violation| (case, violation))
                },
            )
        };
        let outcomes: Vec<_> = std::thread::scope(|scope| {
            let workers = Vec::from_iter((0..threads).map(|_| scope.spawn(work)));
            workers.into_iter().map(|worker| worker.join().expect("no case panics")).collect()
        });
        let failure = outcomes.iter().filter_map(|it| it.as_ref().err()).min_by_key(|it| it.0);
        failure.copied().map_or_else(
            || Ok(outcomes.into_iter().flatten().fold(Tally::default(), Tally::and)),
            Err,
        )
    }

    /// The lowest of `cases` in which a mistake does this very harm. It may do others too.
    pub fn find(
        self,
        mistake: Mistake,
        harm: Violation,
        mut cases: Range<u64>,
        threads: usize,
    ) -> Option<u64> {
        loop {
            match self.run(Some(mistake), cases.clone(), threads).err()? {
                (case, seen) if seen == harm => return Some(case),
                (case, _) => cases.start = case + 1,
            }
        }
    }

    fn case(self, mistake: Option<Mistake>, case: u64) -> Result<Tally, Violation> {
        let (flaw, slip) = match mistake {
            Some(Mistake::Rule(flaw @ Flaw::CitesBothVariants)) => {
                (Some(flaw), Some(Slip::CitesEveryVariant))
            }
            Some(Mistake::Rule(flaw)) => (Some(flaw), None),
            Some(Mistake::Node(slip)) => (None, Some(slip)),
            None => (None, None),
        };
        let most = |most| Tally { most, ..Tally::default() };
        with_flaw(flaw, || match self {
            Search::Election => electorates()[case as usize].search().map(most),
            Search::HeavyLists => wire::heavy_lists(case).map(most),
            Search::SpoiltTotal => wire::spoilt_total(case).map(most),
            Search::Hunt(trials) => hunt::hunt(slip, case, trials),
            _ => self.history(slip, case),
        })
    }

    fn history(self, slip: Option<Slip>, seed: u64) -> Result<Tally, Violation> {
        // Liars come last. In the third fleet one outweighs most honest members.
        const FLEETS: [&[u32]; 4] = [&[1; 4], &[1; 7], &[3, 2, 1, 1, 3], &[1; 4]];
        const TINY: [&[u32]; 7] =
            [&[1], &[1; 2], &[1; 3], &[1, 0], &[1, 1, 1, 0], &[9, 1, 1, 1], &[2, 2, 1]];
        let weights = match self {
            Search::Tiny => TINY[seed as usize % TINY.len()],
            // Only with ten are some members no candidates. They take longest, so they are few.
            _ if seed % 16 == 3 => &[1; 10],
            _ => FLEETS[seed as usize % FLEETS.len()],
        };
        let mut world = World::new(weights, slip, seed);
        let plot = match self {
            Search::Splitter => Plot::Splitter,
            Search::Rusher => Plot::Rusher,
            Search::Censor => Plot::Censor,
            Search::Usurper => Plot::Usurper,
            Search::TwoFaced => Plot::TwoFaced,
            Search::Beheader => Plot::Beheader,
            _ => self.storm(&mut world)?,
        };
        // The last is about all that the longest patience is sure to survive.
        let lateness = world.pick([100, 100, 1000, 3000]).map(Duration::from_millis);
        Calm::begin(world, Liars::new(plot, lateness.unwrap_or_default()))?.finish()
    }

    /// Gives what the liars do after it.
    fn storm(self, world: &mut World) -> Result<Plot, Violation> {
        let (plain, rounds) = (Storm::plain(world), world.rng.random_range(3..20));
        let certificates = world.pick([0.0, 0.01, 0.1]).unwrap_or_default();
        let storm = match self {
            Search::Stalls => Storm { stalls: 0.02, cites: 1.0, ..plain },
            Search::Restarts => {
                let motions = world.pick([0.0, 0.3]).unwrap_or_default();
                Storm { certificates, motions, crashes: 0.01, disk_faults: 0.01, ..plain }
            }
            Search::Reweighed => {
                world.reweigh();
                Storm { certificates: 0.1, motions: 0.5, crashes: 0.003, ..plain }
            }
            Search::Tiny => Storm { certificates, motions: 0.1, crashes: 0.01, ..plain },
            Search::PowerCut => Storm { certificates, crashes: 0.003, ..plain },
            Search::PowerCutOnReturn => {
                world.restart(world.honest - 1, Disk::default())?;
                Storm { certificates, ends_at_clearing: true, ..plain }
            }
            Search::EpochEnd => Storm { motions: 1.0, ends_at_closing: true, ..plain },
            _ => Storm { certificates, ..plain },
        };
        let rounds = match self {
            Search::EpochEnd => 20,
            Search::Reweighed => rounds + 15,
            _ => rounds,
        };
        storm.blow(world, rounds)?;
        let plots: &[Plot] = match self {
            // Without the liars, a lost disk may leave no quorum, or nobody who holds a winner.
            _ if world.has_lost_a_disk => &[Plot::Helpful],
            Search::PowerCut | Search::PowerCutOnReturn => {
                (0..world.honest)
                    .try_for_each(|at| world.restart(at, world.nodes[at].disk.clone()))?;
                &[Plot::Silent]
            }
            Search::EpochEnd => {
                storm.crowd(world)?;
                &[Plot::Silent]
            }
            Search::Tiny => &[Plot::Silent, Plot::Noisy],
            _ => &[Plot::Silent, Plot::Noisy, Plot::Noisy, Plot::Splitter, Plot::Rusher],
        };
        Ok(plots[world.rng.random_range(..plots.len())])
    }
}
