//! No node says safe unless what plants and people truly said bears that out, and a healed fleet does.

use rayon::prelude::*;
use tidewatch_sim::boarding::Act::*;
use tidewatch_sim::boarding::{Act, Change, Fate, Giver, Shape, Site, Source, Story};

const STORIES: u64 = 200;
/// Each is the first to find one of the planted bugs, or was once misjudged.
const FURTHER: &[u64] = &[282, 354, 654, 713, 993, 1622, 101_952, 102_217];

#[test]
fn drawn_stories_hold() {
    let seeds = Vec::from_iter((0..STORIES).chain(FURTHER.iter().copied()));
    let outcomes: Vec<_> = seeds.par_iter().map(|&it| Story::drawn(it).play()).collect();
    for (seed, outcome) in seeds.into_iter().zip(&outcomes) {
        if let Some(breach) = &outcome.breach {
            let short = Story::drawn(seed).shrunk(breach.rule).written();
            panic!("seed {seed}: {breach}\n{short}\n`boarding {seed}` tells it");
        }
    }
    let (safe, not_safe) =
        outcomes.iter().fold((0, 0), |sum, it| (sum.0 + it.safe, sum.1 + it.not_safe));
    assert!(safe.min(not_safe) > 300 * STORIES, "{safe} safe answers, and {not_safe} others");
}

#[test]
fn a_story_replays_exactly() {
    for story in (0..4).map(Story::drawn) {
        let told = story.tell();
        assert_eq!(told, story.tell());
        assert_eq!(told.safe, story.play().safe);
    }
}

#[test]
fn a_false_that_is_owed_on_a_full_disk_outlives_a_change_of_key() {
    for seed in [4_000_115, 4_000_291, 4_000_979, 4_000_995] {
        let breach = Story::drawn(seed).play().breach;
        assert!(breach.is_none(), "seed {seed}: {breach:?}");
    }
}

#[test]
#[should_panic(expected = "for the plant's word to make it safe")]
fn a_plant_makes_its_turbine_safe_after_a_bridge_for_all_has_moved_away() {
    let site = |source| Site { source, needs_word: false, is_declared: false };
    let (sites, acts) = (
        [Source::MqttForAny, Source::Mqtt].map(site).into(),
        vec![(20, NextJob(0, Change::Moved, 0))],
    );
    let story = Story { seed: 4_000_632, shape: Shape::Pair, has_register: true, sites, acts };
    if let Some(breach) = story.play().breach {
        panic!("{breach}");
    }
}

#[test]
#[should_panic(expected = "for a supervisor's word to make it safe")]
fn a_supervisor_makes_a_turbine_safe_after_a_false_beside_a_restore() {
    let sites = vec![Site { source: Source::Mqtt, needs_word: false, is_declared: false }];
    let acts = vec![(20, Restore(0)), (5, PlantRuns(0, 3))];
    let story = Story { seed: 4_002_039, shape: Shape::Chain, has_register: true, sites, acts };
    if let Some(breach) = story.play().breach {
        panic!("{breach}");
    }
}

fn with_no_register(acts: &[(u64, Act)]) {
    for source in [Source::Mqtt, Source::OpcUa] {
        let sites = vec![Site { source, needs_word: false, is_declared: false }];
        let story =
            Story { seed: 1, shape: Shape::Three, has_register: false, sites, acts: acts.into() };
        let told = story.tell();
        if let Some(breach) = told.breach {
            panic!("{}\n{breach}", told.lines.join("\n"));
        }
    }
}

#[test]
fn a_dark_platforms_turbine_is_unknown_under_every_spelling() {
    for way in 0..4 {
        with_no_register(&[(40, Cut(0)), (1, NextJob(0, Change::Respelt(way), 0))]);
    }
}

#[test]
fn a_node_that_starts_again_still_misses_a_dark_platform() {
    with_no_register(&[
        (40, Cut(0)),
        (1, Crash(1)),
        (1, Start(1)),
        (1, NextJob(0, Change::Unchanged, 0)),
    ]);
}

#[test]
fn so_does_one_that_has_lost_its_disk() {
    with_no_register(&[(40, Cut(0)), (1, LoseDisk(1)), (1, NextJob(0, Change::Unchanged, 0))]);
}

#[test]
fn a_platform_that_has_lost_its_disk_still_misses_a_plant_that_is_not_declared() {
    with_no_register(&[
        (40, BridgeDies(0)),
        (1, LoseDisk(0)),
        (1, NextJob(0, Change::Unchanged, 0)),
    ]);
}

#[test]
fn so_does_one_whose_full_disk_never_saved_its_bridge() {
    with_no_register(&[(0, FillDisk(0)), (20, BridgeDies(0)), (18, FreeDisk(0))]);
}

#[test]
fn a_word_at_another_node_answers_a_false_that_was_repeated() {
    let word = Give(0, 1, Giver::Operator, 0, Fate::Left);
    with_no_register(&[(20, PlantRuns(0, 2)), (20, PlantIsolates(0)), (2, word)]);
}
