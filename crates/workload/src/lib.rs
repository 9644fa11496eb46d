//! The telemetry that plants report. The simulator and the lab both draw from here, so their
//! figures can be compared. It imports none of Tidewatch, because the lab's clients must not.

use std::collections::VecDeque;

use rand::Rng;
use rand::distr::weighted::WeightedIndex;

/// In the whole fleet.
const REGISTERS: usize = 150_000;
/// Named as in IEC 61400-25.
const SIGNALS: [&str; 6] =
    ["WROT/RotSpd", "WTUR/W", "WMET/HorWdSpd", "WNAC/ExTmp", "WYAW/YwAng", "WROT/PtAngVal"];
const SHARED_KEYS: u32 = 8;
const ALARMS_RAISED_MAX: usize = 4;

pub enum Change {
    Count(i64),
    /// Of a register that every plant writes.
    Swell(u16),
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
    /// By plant, oldest first.
    alarms: Vec<VecDeque<u32>>,
    alarms_ever: u32,
}

impl Instruments {
    pub fn new(plants: usize) -> Self {
        let alarms = vec![VecDeque::new(); plants];
        Self { registers: Zipf::new(REGISTERS / plants), alarms, alarms_ever: 0 }
    }

    /// The next change at `plant`, and its key, which begins with `own` or `shared`.
    pub fn draw(
        &mut self,
        plant: usize,
        own: &str,
        shared: &str,
        skew: f64,
        rng: &mut impl Rng,
    ) -> (String, Change) {
        let place = rng.random_range(0..SHARED_KEYS);
        let alarms = &mut self.alarms[plant];
        match rng.random_range(0..100) {
            0..3 => (format!("{own}/WTUR/TotWh"), Change::Count(rng.random_range(1..1_000))),
            3 => (format!("{shared}/transfers/{place}"), Change::Count(1)),
            4 => (format!("{shared}/swell/{place}"), Change::Swell(rng.random())),
            5 | 6 if alarms.len() < ALARMS_RAISED_MAX => {
                self.alarms_ever += 1;
                alarms.push_back(self.alarms_ever);
                (format!("{own}/alarms"), Change::Raise(self.alarms_ever))
            }
            5 | 6 => (format!("{own}/alarms"), Change::Clear(alarms.pop_front().unwrap_or(0))),
            _ => {
                let register = self.registers.draw(skew, rng);
                let (unit, signal) = (register / SIGNALS.len(), SIGNALS[register % SIGNALS.len()]);
                (format!("{own}/{signal}{unit}"), Change::Reading { register })
            }
        }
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
