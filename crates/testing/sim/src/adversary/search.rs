//! Breeding plans, and cutting a breach down to a short story.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::coverage::Feature;
use super::view::Vocabulary;
use super::{Deed, Plan, draw, play};
use crate::Violation;

/// Played side by side. It is fixed, so that the number of threads never shows.
const GENERATION: usize = 32;
const SLOWEST_KEPT: usize = 16;
/// Any change to a plan shifts all its timing, so a smaller one gets this many seeds to fail on.
const SHRINK_SEEDS: u64 = 4;

pub struct Breach {
    pub plan: Plan,
    pub violation: Violation,
}

struct Found {
    /// How many runs have had the feature, and any one of them.
    runs: u32,
    plan: Plan,
    /// When that run first had it.
    second: u64,
    /// How many plans have been aimed at it.
    turns: usize,
}

pub struct Search {
    pub played: usize,
    /// Off, every plan is drawn afresh. That shows what the steering is worth.
    pub is_steered: bool,
    /// For a size of fleet other than the usual. Over 25 have relays.
    pub founders: Option<usize>,
    vocabulary: Vocabulary,
    features: BTreeMap<Feature, Found>,
    /// Those that came nearest to missing the promised time, slowest first.
    slowest: Vec<(Duration, Plan)>,
    rng: ChaCha8Rng,
}

impl Search {
    pub fn new(seed: u64) -> Search {
        Search {
            played: 0,
            is_steered: true,
            founders: None,
            vocabulary: Vocabulary::new(),
            features: BTreeMap::new(),
            slowest: Vec::new(),
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    pub fn features(&self) -> usize {
        self.features.len()
    }

    pub fn kinds(&self) -> impl Iterator<Item = &String> {
        self.vocabulary.keys()
    }

    pub fn slowest(&self) -> Option<&(Duration, Plan)> {
        self.slowest.first()
    }

    /// Plays one generation.
    pub fn advance(&mut self) -> Vec<Breach> {
        let plans: Vec<_> = (0..GENERATION).map(|_| self.breed()).collect();
        let outcomes: Vec<_> = plans.par_iter().with_max_len(1).map(|it| play(&it.0)).collect();
        let mut breaches = Vec::new();
        for ((plan, is_aimed), outcome) in plans.into_iter().zip(outcomes) {
            self.played += 1;
            for (kind, fields) in outcome.vocabulary {
                self.vocabulary.entry(kind).or_default().extend(fields);
            }
            // A breach breeds no further, or the search would find nothing else.
            match outcome.verdict {
                Err(violation) => breaches.push(Breach { plan, violation }),
                Ok(settled_in) => {
                    for (feature, second) in outcome.features {
                        let first = || Found { runs: 0, plan: plan.clone(), second, turns: 0 };
                        let found = self.features.entry(feature).or_insert_with(first);
                        // An aimed plan is its parent over again, and says nothing of rarity.
                        if !is_aimed || found.runs == 0 {
                            found.runs += 1;
                            if self.rng.random_ratio(1, found.runs) {
                                (found.plan, found.second) = (plan.clone(), second);
                            }
                        }
                    }
                    self.slowest.push((settled_in, plan));
                }
            }
        }
        self.slowest.sort_by_key(|(settled_in, _)| std::cmp::Reverse(*settled_in));
        self.slowest.truncate(SLOWEST_KEPT);
        breaches
    }

    /// Half are fresh. The rest come of rare features or slow runs, or are *aimed*: an earlier run
    /// again up to a rare moment. Says whether it is one of those.
    fn breed(&mut self) -> (Plan, bool) {
        let (plan, is_aimed) = match self.rng.random_range(0..16) {
            _ if !self.is_steered => (None, false),
            0 => (
                self.slowest.choose(&mut self.rng).cloned().and_then(|it| self.child(&it.1)),
                false,
            ),
            1..3 => (self.rare().and_then(|parent| self.child(&parent)), false),
            3..6 => (self.lie_at_an_opening(), true),
            6..8 => (self.desert(), true),
            _ => (None, false),
        };
        let fresh = || (draw::plan(self.founders, &self.vocabulary, &mut self.rng), false);
        plan.map_or_else(fresh, |plan| (plan, is_aimed))
    }

    fn rare(&mut self) -> Option<Plan> {
        let found = Vec::from_iter(self.features.values());
        Some(found.choose_weighted(&mut self.rng, |it| 1.0 / f64::from(it.runs)).ok()?.plan.clone())
    }

    fn child(&mut self, parent: &Plan) -> Option<Plan> {
        let mate = self.rare()?;
        Some(draw::child(parent, &mate, &self.vocabulary, &mut self.rng))
    }

    fn lie_at_an_opening(&mut self) -> Option<Plan> {
        let is_opening = |feature: &Feature, _: &Found| matches!(feature, Feature::Opening(..));
        let (Feature::Opening(_, kind), found) =
            aim(&mut self.features, is_opening, &mut self.rng)?
        else {
            return None;
        };
        Some(draw::aimed(&found.plan, (kind, found.turns - 1), &self.vocabulary, &mut self.rng))
    }

    fn desert(&mut self) -> Option<Plan> {
        let is_early = |feature: &Feature, Found { plan, second, .. }: &Found| {
            matches!(feature, Feature::Stay(_, 0))
                && *second < plan.seconds
                && !plan.captured.is_empty()
        };
        let (_, found) = aim(&mut self.features, is_early, &mut self.rng)?;
        Some(draw::deserted(&found.plan, found.second))
    }
}

/// Gives one of these features a turn. It favours those under strain, and those that have had few.
fn aim<'a>(
    features: &'a mut BTreeMap<Feature, Found>,
    will_do: impl Fn(&Feature, &Found) -> bool,
    rng: &mut impl Rng,
) -> Option<(&'a Feature, &'a Found)> {
    let mut targets: Vec<_> = features.iter_mut().filter(|it| will_do(it.0, it.1)).collect();
    let weights = targets.iter().map(|it| 3f64.powi(it.0.strain()) / (1 + it.1.turns) as f64);
    let (feature, found) = targets.swap_remove(rng.sample(WeightedIndex::new(weights).ok()?));
    found.turns += 1;
    Some((feature, found))
}

/// Makes one simplification after another, for as long as the same kind of violation remains.
pub fn shrink(mut breach: Breach) -> Breach {
    let kind = discriminant(&breach.violation);
    let fails = |plan: &Plan| {
        (0..SHRINK_SEEDS).into_par_iter().find_map_first(|seed| {
            let plan = Plan { seed: plan.seed + seed, ..plan.clone() };
            let violation = play(&plan).verdict.err().filter(|it| discriminant(it) == kind)?;
            Some(Breach { plan, violation })
        })
    };
    let mut at = 0;
    while let Some(simpler) = simpler(&breach.plan).get(at) {
        match fails(simpler) {
            Some(smaller) => breach = smaller,
            None => at += 1,
        }
    }
    breach
}

fn simpler(plan: &Plan) -> Vec<Plan> {
    let mut plans = Vec::new();
    let mut with = |edit: &dyn Fn(&mut Plan)| {
        let mut edited = plan.clone();
        edit(&mut edited);
        plans.extend((edited != *plan).then_some(edited));
    };
    (0..plan.moves.len()).for_each(|at| with(&|plan| drop(plan.moves.remove(at))));
    with(&|plan| plan.persists = false);
    with(&|plan| plan.is_old = false);
    with(&|plan| plan.is_idle = false);
    with(&|plan| plan.is_theft_unknown = false);
    with(&|plan| plan.rotated.clear());
    for host in &plan.rotated {
        with(&|plan| plan.rotated.retain(|it| it != host));
    }
    for host in &plan.captured {
        with(&|plan| plan.captured.retain(|it| it != host));
    }
    with(&|plan| plan.seconds = (plan.seconds * 2 / 3).max(1));
    for at in 0..plan.moves.len() {
        with(&|plan| {
            if let Deed::Tamper(rule) = &mut plan.moves[at].deed {
                (rule.one_in, rule.is_extra) = (1, false);
            }
        });
    }
    plans
}
