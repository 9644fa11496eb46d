//! A fleet that is never healed, from a seed.
//!
//! Each link that is kept has a *hub* at one end at least: a platform that stays at its address, and
//! so can be dialed. The rest are vessels, or may move and go behind NAT.

use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::super::draw_frail;
use super::{Blow, Unhealed};
use crate::{Crews, Fleet, Layout, Nat, Profile};

/// Progress is promised while what one member holds can reach the rest in this long.
const CROSSING_MAX: Duration = Duration::from_millis(3200);

#[derive(Debug, Clone, Copy)]
enum Shape {
    Chain,
    Star,
    Tree,
    /// Two groups that are each linked all to all, and meet at one member.
    Dumbbell,
    /// Every link that has a hub.
    Whole,
}

impl Unhealed {
    pub fn draw(seed: u64) -> Unhealed {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let layout = draw_layout(rng);
        let Layout { weights, vessels, profile, .. } = layout.clone();
        let (everyone, platforms) = (Vec::from_iter(0..weights.len()), weights.len() - vessels);

        let anchor = rng.random_range(0..platforms);
        let mut dead = draw_frail(&weights, rng);
        dead = some_of(&dead, &[0.0, 0.5, 1.0], rng);
        dead.retain(|&host| host != anchor);
        let mut living = Vec::from_iter(everyone.iter().copied().filter(|it| !dead.contains(it)));
        living.shuffle(rng);
        let mut movers = some_of(&living, &[0.0, 0.0, 0.3, 0.7], rng);
        movers.retain(|&host| host != anchor);
        let (hubs, leaves): (Vec<_>, Vec<_>) =
            living.iter().partition(|&&host| host < platforms && !movers.contains(&host));
        let shape = {
            use Shape::*;
            [Chain, Chain, Star, Tree, Tree, Dumbbell, Whole][rng.random_range(0..7)]
        };
        let hops_max = CROSSING_MAX.div_duration_f32(profile.round_trip / 2) as usize;
        let cut = [Blow::Kill(dead), Blow::KeepOnly(shape.links(&hubs, &leaves, hops_max, rng))];

        let mut acts = vec![vec![Blow::Restart(everyone.clone())]];
        for &host in &some_of(&movers, &[0.0, 1.0], rng) {
            acts[0].insert(0, draw_move(host, rng));
        }
        match rng.random_ratio(1, 4) {
            true => acts[0].extend(cut),
            false => acts.push(cut.into()),
        }
        for _ in 0..rng.random_range(0..=3) {
            let host = living[rng.random_range(0..living.len())];
            acts.push(match rng.random_range(0..6) {
                0 => vec![Blow::Restart(living.clone())],
                1 => vec![Blow::Restart(some_of(&living, &[0.5], rng))],
                2 => vec![Blow::NewKey(host)],
                3 => vec![Blow::Reweigh(host)],
                4 if !movers.is_empty() => movers.iter().map(|&it| draw_move(it, rng)).collect(),
                _ => vec![Blow::Restart(vec![host])],
            });
        }

        let mut trial = Unhealed::new(Fleet::found(layout, rng.random()), acts);
        let metered = some_of(&everyone, &[0.0, 0.0, 0.3, 1.0], rng);
        metered.iter().for_each(|&host| trial.fleet.hosts[host].paths.is_metered = true);
        let per_minute = [0, 6, 60][rng.random_range(0..3)];
        trial.crews = (per_minute > 0).then(|| Crews::new(per_minute, 40, rng.random()));
        trial.tell(format!(
            "{shape:?}, weights {weights:?}, {vessels} vessels, metered {metered:?}, round trip {:?}, \
             {per_minute} decisions a minute",
            profile.round_trip
        ));
        trial
    }
}

impl Shape {
    fn links(
        self,
        hubs: &[usize],
        leaves: &[usize],
        hops_max: usize,
        rng: &mut impl Rng,
    ) -> Vec<(usize, usize)> {
        let all = [hubs, leaves].concat();
        let among = |group: &[usize]| {
            let pairs = group.iter().flat_map(|&one| group.iter().map(move |&other| (one, other)));
            Vec::from_iter(
                pairs.filter(|(one, other)| {
                    one < other && (hubs.contains(one) || hubs.contains(other))
                }),
            )
        };
        match self {
            Shape::Whole => among(&all),
            Shape::Star => all[1..].iter().map(|&host| (hubs[0], host)).collect(),
            Shape::Dumbbell => {
                let half = |first| all.iter().copied().skip(first).step_by(2).chain([hubs[0]]);
                [1, 2].into_iter().flat_map(|first| among(&Vec::from_iter(half(first)))).collect()
            }
            Shape::Chain | Shape::Tree => {
                // Two arms grow from the first hub. One that can't go on at its end branches off.
                let (mut depths, mut rest) = (vec![(hubs[0], 0)], all[1..].to_vec());
                let (mut ends, mut links) = ([hubs[0]; 2], Vec::new());
                rest.shuffle(rng);
                for (turn, host) in rest.into_iter().enumerate() {
                    let open = Vec::from_iter(depths.iter().copied().filter(|(other, depth)| {
                        *depth < hops_max / 2 && (hubs.contains(&host) || hubs.contains(other))
                    }));
                    let is_end = |it: &&_| matches!((self, it), (Shape::Chain, &&(end, _)) if end == ends[turn % 2]);
                    let parent = open.iter().find(is_end).or(open.choose(rng));
                    let &(parent, depth) = parent.expect("the first hub is open");
                    links.push((parent, host));
                    depths.push((host, depth + 1));
                    ends[turn % 2] = host;
                }
                links
            }
        }
    }
}

/// A few are too large to be linked all to all.
fn draw_layout(rng: &mut impl Rng) -> Layout {
    let members = match rng.random_range(0..100) {
        0..50 => rng.random_range(3..=7),
        50..96 => rng.random_range(8..=13),
        _ => rng.random_range(26..=40),
    };
    let profile = [Profile::GEO, Profile::GEO, Profile::LEO][rng.random_range(0..3)];
    let mut layout = Layout::new(members, profile);
    let (heaviest, weightless) = [(1, 0.0), (1, 0.3), (4, 0.0), (4, 0.5)][rng.random_range(0..4)];
    for weight in &mut layout.weights {
        *weight = if rng.random_bool(weightless) { 0 } else { rng.random_range(1..=heaviest) };
    }
    layout.weights[rng.random_range(0..members)] = 1;
    layout.vessels = [0, members / 4, members - 2][rng.random_range(0..3)];
    layout
}

/// Each with one chance, which is drawn from these.
fn some_of(hosts: &[usize], chances: &[f64], rng: &mut impl Rng) -> Vec<usize> {
    let chance = chances[rng.random_range(0..chances.len())];
    hosts.iter().copied().filter(|_| rng.random_bool(chance)).collect()
}

fn draw_move(host: usize, rng: &mut impl Rng) -> Blow {
    Blow::Move(host, [None, Some(Nat::Cone), Some(Nat::Symmetric)][rng.random_range(0..3)])
}
