//! The telemetry that plants report. The simulator and the lab both draw from here, so their
//! figures can be compared. It imports none of Tidewatch, because the lab's clients must not.

use std::collections::{BTreeMap, VecDeque};

use rand::Rng;
use rand::distr::weighted::WeightedIndex;

/// In the whole fleet.
const REGISTERS: usize = 150_000;
/// Named as in IEC 61400-25.
const SIGNALS: [&str; 6] =
    ["WROT/RotSpd", "WTUR/W", "WMET/HorWdSpd", "WNAC/ExTmp", "WYAW/YwAng", "WROT/PtAngVal"];
const SHARED_KEYS: u32 = 8;
const ALARMS_RAISED_MAX: usize = 4;

/// What the updates are. Those that it does not account for are mostly readings, with a few
/// counters, shared registers and alarms in each plant's own set.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Mix {
    /// The nth busiest plant, and a plant's nth busiest register, get a share of 1 / n^skew.
    pub skew: f64,
    /// The share that raise or clear an alarm in the one set that every plant writes.
    pub shared_alarms: f64,
    /// The share that go to a new key, which is never written again.
    pub written_once: f64,
    /// The share that set the one register that every plant writes.
    pub shared_register: f64,
}

impl Mix {
    /// What the headline figures are measured with.
    pub const READINGS: Mix =
        Mix { skew: 0.5, shared_alarms: 0.0, written_once: 0.0, shared_register: 0.0 };
    pub const VARIED: Mix = Mix { shared_alarms: 0.02, written_once: 0.002, ..Mix::READINGS };
    pub const ALARM_STORM: Mix = Mix { shared_alarms: 0.5, ..Mix::VARIED };
}

pub enum Change {
    Count(i64),
    /// Of a register that every plant writes, or of one that is written once.
    Set(u16),
    /// No alarm is raised twice.
    Raise(u32),
    Clear(u32),
    /// Of one of the plant's own registers. The caller chooses the value.
    Reading {
        register: usize,
    },
}

/// Every plant's instruments.
pub struct Instruments {
    registers: Zipf,
    /// By plant and by whether the set is the shared one, oldest first.
    alarms: BTreeMap<(usize, bool), VecDeque<u32>>,
    /// Of the last alarm, or key written once.
    serial: u32,
}

impl Instruments {
    pub fn new(plants: usize) -> Self {
        Self { registers: Zipf::new(REGISTERS / plants), alarms: BTreeMap::new(), serial: 0 }
    }

    /// The next change at `plant`, and its key, which begins with `own` or `shared`.
    pub fn draw(
        &mut self,
        plant: usize,
        own: &str,
        shared: &str,
        mix: Mix,
        rng: &mut impl Rng,
    ) -> (String, Change) {
        let kind: f64 = rng.random();
        if kind < mix.shared_alarms {
            return (format!("{shared}/alarms"), self.alarm(plant, true));
        }
        if kind < mix.shared_alarms + mix.written_once {
            self.serial += 1;
            return (format!("{own}/events/{}", self.serial), Change::Set(rng.random()));
        }
        if kind < mix.shared_alarms + mix.written_once + mix.shared_register {
            return (format!("{shared}/mode"), Change::Set(rng.random()));
        }
        let place = rng.random_range(0..SHARED_KEYS);
        match rng.random_range(0..100) {
            0..3 => (format!("{own}/WTUR/TotWh"), Change::Count(rng.random_range(1..1_000))),
            3 => (format!("{shared}/transfers/{place}"), Change::Count(1)),
            4 => (format!("{shared}/swell/{place}"), Change::Set(rng.random())),
            5 | 6 => (format!("{own}/alarms"), self.alarm(plant, false)),
            _ => {
                let register = self.registers.draw(mix.skew, rng);
                let (unit, signal) = (register / SIGNALS.len(), SIGNALS[register % SIGNALS.len()]);
                (format!("{own}/{signal}{unit}"), Change::Reading { register })
            }
        }
    }

    fn alarm(&mut self, plant: usize, is_shared: bool) -> Change {
        let raised = self.alarms.entry((plant, is_shared)).or_default();
        if raised.len() == ALARMS_RAISED_MAX
            && let Some(oldest) = raised.pop_front()
        {
            return Change::Clear(oldest);
        }
        self.serial += 1;
        raised.push_back(self.serial);
        Change::Raise(self.serial)
    }
}

/// Draws ranks, the nth in proportion to 1 / n^skew.
pub struct Zipf {
    ranks: usize,
    table: Option<(f64, WeightedIndex<f64>)>,
}

impl Zipf {
    pub fn new(ranks: usize) -> Self {
        Self { ranks, table: None }
    }

    pub fn draw(&mut self, skew: f64, rng: &mut impl Rng) -> usize {
        self.table.take_if(|(made_for, _)| *made_for != skew);
        let (_, table) = self.table.get_or_insert_with(|| {
            let weights = (1..=self.ranks).map(|rank| (rank as f64).powf(-skew));
            (skew, WeightedIndex::new(weights).expect("the first weight is one"))
        });
        rng.sample(&*table)
    }
}
