//! One DAG gives one order: whatever part of it a node holds, however it arrived, and from
//! whichever head the node resumed.

use std::collections::BTreeMap;

use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::{MemberId, Round, Timestamp};
use tidewatch_order::Winner;

use crate::history::{History, Index, View};

const ROUNDS: Round = 16;
const SEEDS: u64 = 400;

/// Member 0 forks. Most events cite a bare quorum, which leaves many elections close.
fn hostile_history(rng: &mut impl Rng) -> History {
    let weights: Vec<u32> = [2]
        .into_iter()
        .chain((0..rng.random_range(3..7)).map(|_| rng.random_range(2..4)))
        .collect();
    let mut history = History::new(&weights);
    let roster = history.roster.clone();
    for round in 0..ROUNDS {
        let authors = roster
            .voters()
            .iter()
            .chain([MemberId(0); 2].into_iter().take(rng.random_range(0..3)))
            .collect::<Vec<_>>();
        for author in authors {
            let mut below: Vec<Index> =
                round.checked_sub(1).into_iter().flat_map(|below| history.round(below)).collect();
            below.shuffle(rng);
            let (mut parents, mut weight) = (BTreeMap::new(), 0);
            for parent in below {
                let cited = history.events[parent].author;
                if !parents.contains_key(&cited)
                    && (weight < roster.quorum() || rng.random_ratio(1, 4))
                {
                    parents.insert(cited, parent);
                    weight += roster.weight(cited);
                }
            }
            history.sign(author, round, rng.random_range(0..1000), parents.into_values().collect());
        }
    }
    history
}

/// A winner's round and time if it is a head, and what it orders.
type Step = (Option<(Round, Timestamp)>, Vec<Index>);

fn order_of(view: &View) -> Vec<Step> {
    let describe = |winner: &Winner<Index>| {
        let head = match winner {
            Winner::Head(head) => Some((head.event.height.round, head.time)),
            Winner::Bid(..) => None,
        };
        (head, winner.ordered().iter().map(|event| event.payload).collect())
    };
    view.decided.iter().map(describe).collect()
}

/// Gives how many heads and how many bids won, over all the seeds.
fn check_views(is_bid: impl Fn(Index) -> bool) -> (u64, u64) {
    let (mut heads_won, mut bids_won) = (0, 0);
    for seed in 0..SEEDS {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut history = hostile_history(rng);
        let everything = 0..history.events.len();
        history.bids = everything.clone().filter(|&index| is_bid(index)).collect();
        let whole = order_of(&history.view(0, &history.arrival_order(everything.clone(), rng)));
        let heads: Vec<_> =
            whole.iter().enumerate().filter_map(|(at, (head, _))| Some((at, (*head)?.0))).collect();
        heads_won += heads.len() as u64;
        bids_won += (whole.len() - heads.len()) as u64;
        for _ in 0..6 {
            let tips = everything.clone().choose_multiple(rng, 12);
            let part = order_of(&history.view(0, &history.arrival_order(tips, rng)));
            assert!(whole.starts_with(&part), "seed {seed}: {part:?} departs from {whole:?}");
        }
        if let Some((at, round)) = heads.into_iter().choose(rng) {
            let resumed = order_of(&history.view(round, &history.arrival_order(everything, rng)));
            assert_eq!(resumed, whole[at + 1..], "seed {seed}, resumed after round {round}");
        }
    }
    (heads_won, bids_won)
}

#[test]
fn every_view_of_a_forked_dag_gives_a_prefix_of_one_order() {
    let (heads, _) = check_views(|_| false);
    assert!(heads > SEEDS * ROUNDS / 3, "only {heads} heads, so this proves little");
}

#[test]
fn so_it_does_when_a_third_of_the_events_bid() {
    let (heads, bids) = check_views(|index| index % 3 == 0);
    assert!(
        heads.min(bids) > SEEDS * 2,
        "only {heads} heads and {bids} bids, so this proves little"
    );
}

#[test]
fn every_view_agrees_on_which_winners_were_late_and_that_changes_no_winner() {
    let mut verdicts = [0, 0];
    for seed in 0..SEEDS {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut history = hostile_history(rng);
        let everything = 0..history.events.len();
        history.bids = everything.clone().step_by(3).collect();
        let arrivals = history.arrival_order(everything.clone(), rng);
        let untimed = order_of(&history.view(0, &arrivals));
        history.deadlines = vec![Timestamp(rng.random_range(300..900))];
        let whole = history.view(0, &arrivals);
        assert!(untimed.starts_with(&order_of(&whole)), "seed {seed}");
        whole.missed.iter().for_each(|it| verdicts[usize::from(it.is_some())] += 1);
        for _ in 0..6 {
            let tips = everything.clone().choose_multiple(rng, 12);
            let part = history.view(0, &history.arrival_order(tips, rng));
            assert!(whole.missed.starts_with(&part.missed), "seed {seed}");
        }
    }
    assert!(verdicts.iter().all(|&count| count > SEEDS), "{verdicts:?} proves little");
}

#[test]
fn among_many_deadlines_each_is_met_or_missed_as_it_would_be_alone() {
    let mut partly_late = 0;
    for seed in 0..SEEDS {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut history = hostile_history(rng);
        let arrivals = history.arrival_order(0..history.events.len(), rng);
        let deadlines = Vec::from_iter((0..5).map(|_| Timestamp(rng.random_range(100..900))));
        history.deadlines = deadlines.clone();
        let together = history.view(0, &arrivals).missed;
        for &deadline in &deadlines {
            history.deadlines = vec![deadline];
            for (alone, together) in history.view(0, &arrivals).missed.iter().zip(&together) {
                assert_eq!(alone.is_some(), Some(deadline) <= *together, "seed {seed}");
                partly_late += u64::from(alone.is_none() && together.is_some());
            }
        }
    }
    assert!(partly_late > SEEDS, "{partly_late} proves little");
}

/// Among 480, to begin again with each event that came took more of the processor than all else.
#[test]
fn a_winners_deadlines_are_counted_once_however_long_they_stay_open() {
    let mut late = 0;
    for seed in 0..SEEDS {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut history = hostile_history(rng);
        history.bids = (0..history.events.len()).step_by(3).collect();
        history.deadlines = vec![Timestamp(rng.random_range(100..900))];
        let view = history.view(0, &history.arrival_order(0..history.events.len(), rng));
        assert!(view.timings.get() <= view.decided.len() + 1, "seed {seed}: counted again");
        late += view.missed.iter().flatten().count() as u64;
    }
    assert!(late > SEEDS, "{late} proves little");
}

#[test]
fn a_date_is_passed_up_to_a_quorum_only_by_the_branches_that_are_cited() {
    let mut found = 0;
    for seed in 0..SEEDS {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let history = hostile_history(rng);
        let is_dated = Vec::from_iter(history.events.iter().map(|it| match it.author {
            MemberId(0) => rng.random_ratio(1, 2),
            _ => rng.random_ratio(1, 8),
        }));
        let date = |index: Index| is_dated[index].then_some(index);
        let mut latest = Vec::new();
        for (index, event) in history.events.iter().enumerate() {
            let below = event.parents.iter().map(|&parent| latest[parent]);
            latest.push(below.fold(date(index), Option::max));
        }
        let dag = history.view(0, &history.arrival_order(0..history.events.len(), rng)).dag;
        for round in 0..ROUNDS {
            let is_below_a_quorum = |&date: &Index| {
                let has_it = |&author: &MemberId| {
                    dag.slot(round, author)
                        .next()
                        .is_some_and(|it| latest[it.payload] >= Some(date))
                };
                dag.is_quorum(&dag.voters().iter().filter(has_it).collect())
            };
            let expected = (0..history.events.len()).rev().find(is_below_a_quorum);
            let given = dag.quorum_signed_after((0, round), |event| date(event.payload));
            assert_eq!(given, expected, "seed {seed}, round {round}");
            found += u64::from(given.is_some());
        }
    }
    assert!(found > SEEDS, "{found} proves little");
}
