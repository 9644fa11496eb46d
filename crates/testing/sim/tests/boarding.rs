//! No node says safe unless what plants and people truly said bears that out, and a healed fleet does.

use rayon::prelude::*;
use tidewatch_sim::boarding::Act::*;
use tidewatch_sim::boarding::{
    Act, Area, Change, Denier, Fate, Giver, Naming, Outcome, Resumer, Shape, Site, Source, Story,
    WITH_SLIPS_FROM, WITH_STOPS_AND_STRINGS_FROM,
};

const STORIES: u64 = 200;
/// Each is the first to find one of the planted bugs, or was once misjudged.
const FURTHER: &[u64] = &[282, 354, 654, 713, 993, 1622, 101_952, 102_217];

#[test]
fn drawn_stories_hold() {
    all_hold(Vec::from_iter((0..STORIES).chain(FURTHER.iter().copied())), 300 * STORIES);
}

#[test]
fn drawn_stories_of_stops_and_strings_hold() {
    all_hold(Vec::from_iter((WITH_STOPS_AND_STRINGS_FROM..).take(80)), 150 * 80);
}

#[test]
fn drawn_stories_of_wrong_reports_twin_controllers_changed_strings_and_set_times_hold() {
    all_hold(Vec::from_iter((WITH_SLIPS_FROM..).take(100)), 100 * 100);
}

/// There must be so many answers of each kind.
fn all_hold(seeds: Vec<u64>, answers_min: u64) {
    let outcomes: Vec<_> = seeds.par_iter().map(|&it| Story::drawn(it).play()).collect();
    for (seed, outcome) in seeds.into_iter().zip(&outcomes) {
        if let Some(breach) = &outcome.breach {
            let short = Story::drawn(seed).shrunk(breach.rule).written();
            panic!("seed {seed}: {breach}\n{short}\n`boarding {seed}` tells it");
        }
    }
    let (safe, not_safe) =
        outcomes.iter().fold((0, 0), |sum, it| (sum.0 + it.safe, sum.1 + it.not_safe));
    assert!(safe.min(not_safe) > answers_min, "{safe} safe answers, and {not_safe} others");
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

fn holds(story: Story) -> Outcome {
    let told = story.tell();
    if let Some(breach) = told.breach {
        panic!("{}\n{breach}", told.lines.join("\n"));
    }
    told
}

/// The rows say that they need no isolation report, which must change nothing.
fn story(seed: u64, shape: Shape, sources: &[Source], acts: &[(u64, Act)]) -> Story {
    let sites = sources.iter().map(|&source| Site { source, needs_report: false }).collect();
    Story { seed, shape, has_register: true, sites, is_a_string: false, acts: acts.into() }
}

/// The second turbine's isolation report rested on that bridge too. Nothing tells its node whether
/// it was moved or died.
#[test]
fn a_manual_report_makes_a_turbine_safe_after_a_bridge_for_all_has_moved_away() {
    let sources = [Source::MqttForAny, Source::Mqtt];
    holds(story(4_000_632, Shape::Pair, &sources, &[(20, NextJob(0, Change::Moved, 0))]));
}

#[test]
fn a_supervisor_makes_a_turbine_safe_after_a_false_beside_a_restore() {
    let acts = [(20, Restore(0)), (5, PlantRuns(0, 3))];
    holds(story(4_002_039, Shape::Chain, &[Source::Mqtt], &acts));
}

fn with_each_bridge(acts: &[(u64, Act)]) {
    for source in [Source::Mqtt, Source::MqttForAny, Source::OpcUa] {
        holds(story(1, Shape::Three, &[source], acts));
    }
}

const BY_HAND: Act = Give(0, 0, Giver::Operator, 0, Fate::Left);

#[test]
fn a_fleet_with_no_register_never_says_safe() {
    for source in [Source::NoPlant, Source::Mqtt, Source::OpcUa] {
        let story = story(1, Shape::Three, &[source], &[(20, BY_HAND)]);
        let told = holds(Story { has_register: false, ..story });
        assert!(told.safe == 0 && told.not_safe > 0);
    }
}

#[test]
fn a_lockout_with_no_report_is_not_safe_whatever_its_row_says() {
    holds(story(1, Shape::Three, &[Source::NoPlant], &[]));
}

#[test]
fn a_manual_report_does_not_count_beside_a_bridge_that_has_lost_its_broker() {
    with_each_bridge(&[(20, BrokerDown(0)), (10, BY_HAND), (10, PlantRuns(0, 0))]);
}

#[test]
fn a_manual_report_stays_void_after_its_deaf_bridge_has_connected() {
    with_each_bridge(&[(0, PlantDies(0)), (0, BrokerDown(0)), (25, BY_HAND), (15, BrokerUp(0))]);
}

#[test]
fn a_manual_report_that_expires_in_a_cut_does_not_answer_a_dead_bridge() {
    let report = Give(0, 0, Giver::Operator, 0, Fate::Expiring);
    with_each_bridge(&[(20, BridgeDies(0)), (60, Cut(0)), (10, report), (20, Heal)]);
}

#[test]
fn a_technicians_signature_makes_no_turbine_safe() {
    let report = Give(0, 0, Giver::Technician, 0, Fate::Left);
    holds(story(1, Shape::Three, &[Source::NoPlant], &[(20, report)]));
}

#[test]
fn a_dark_platforms_turbine_is_unknown_under_every_spelling() {
    for way in 0..4 {
        with_each_bridge(&[(40, Cut(0)), (1, NextJob(0, Change::Respelt(way), 0))]);
    }
}

#[test]
fn a_node_that_starts_again_still_misses_a_dark_platform() {
    with_each_bridge(&[(40, Cut(0)), (1, Crash(1)), (1, Start(1))]);
}

#[test]
fn a_node_that_has_lost_its_disk_still_misses_a_dark_platform() {
    with_each_bridge(&[(40, Cut(0)), (1, LoseDisk(1))]);
}

#[test]
fn a_platform_that_has_lost_its_disk_and_its_bridge_stands_by_no_new_lockout() {
    with_each_bridge(&[
        (40, BridgeDies(0)),
        (1, LoseDisk(0)),
        (1, NextJob(0, Change::Unchanged, 0)),
    ]);
}

#[test]
fn a_platform_whose_full_disk_never_saved_its_dead_bridge_stands_by_no_report() {
    with_each_bridge(&[(0, FillDisk(0)), (20, BridgeDies(0)), (18, FreeDisk(0))]);
}

#[test]
fn a_manual_report_answers_a_false_that_was_repeated() {
    with_each_bridge(&[(20, PlantRuns(0, 2)), (20, PlantIsolates(0)), (2, BY_HAND)]);
}

#[test]
fn a_proving_does_not_count_at_a_far_node_while_the_plant_has_long_said_false() {
    let acts = [
        (20, NextJob(0, Change::Unchanged, 0)),
        (25, PlantRuns(0, 2)),
        (12, PlantRepeats(0)),
        (0, NextJob(0, Change::Respelt(1), 35)),
        (77, PlantRuns(0, 0)),
        (35, NextJob(0, Change::Unchanged, 0)),
        (18, Give(0, 2, Giver::Provers(30), 15, Fate::Left)),
    ];
    holds(story(81_000_439, Shape::Chain, &[Source::OpcUa], &acts));
}

#[test]
fn a_supervisor_answers_a_false_that_a_bridge_brought_to_the_wrong_platform() {
    with_each_bridge(&[(20, PlantRuns(0, 0)), (20, BridgeMoves(0))]);
    with_each_bridge(&[(20, BridgeMoves(0)), (20, PlantRuns(0, 0))]);
    for seed in [97, 174, 264, 900, 928, 1144, 1874, 2237] {
        holds(Story::drawn(81_000_000 + seed));
    }
}

#[test]
fn no_report_or_proving_counts_while_the_plant_says_false_at_the_turbines_former_platform() {
    for giver in [Giver::Supervisor, Giver::Provers(60)] {
        let moved = (20, NextJob(0, Change::Moved, 0));
        with_each_bridge(&[moved, (20, PlantRuns(0, 0)), (70, Give(0, 1, giver, 0, Fate::Left))]);
    }
}

#[test]
fn no_report_counts_while_the_plant_says_false_to_a_bridge_at_the_wrong_platform() {
    let word = (70, Give(0, 0, Giver::Supervisor, 0, Fate::Left));
    with_each_bridge(&[(20, BridgeMoves(0)), (20, PlantRuns(0, 0)), word]);
}

#[test]
fn a_stop_that_is_said_in_a_cut_outlives_restarts_and_ends_with_a_controllers_resume() {
    let restarts = [(10, Crash(0)), (0, Crash(1)), (1, Start(0)), (0, Start(1)), (30, Heal)];
    let resumes = [(20, Resume(2, Resumer::Supervisor)), (20, Resume(2, Resumer::Controller))];
    let stop = [(30, CutPlatforms), (0, StopWork(1, Area::Around(0)))];
    with_each_bridge(&[&stop[..], &restarts, &resumes].concat());
}

#[test]
fn no_part_of_a_string_is_safe_while_another_is_silent_barred_stopped_or_released() {
    let denial = Deny(1, 2, Denier::Signer, Naming::Spelt(0));
    let answer = Give(1, 0, Giver::Supervisor, 0, Fate::Left);
    for acts in [
        &[(30, PlantDies(1))][..],
        &[(30, denial), (10, answer)],
        &[(30, StopWork(0, Area::Around(1)))],
        &[(30, NextJob(1, Change::Moved, 10))],
    ] {
        let story = story(1, Shape::Three, &[Source::Mqtt; 2], acts);
        assert!(holds(Story { is_a_string: true, ..story }).safe > 0);
    }
}

#[test]
fn a_supervisor_answers_a_not_isolated_whose_id_the_platform_did_not_know() {
    let unknown_id = Deny(0, 0, Denier::Keyless, Naming::LockoutId);
    let acts = [(8, NewNodeKey(0)), (3, NextJob(0, Change::Unchanged, 0)), (3, unknown_id)];
    holds(story(1_400_020_870, Shape::Pair, &[Source::OpcUa, Source::Mqtt], &acts));
    holds(Story::drawn(1_400_020_870));
}

/// Only the log of observed state fails in those two seconds. A real node restarts for either log.
#[test]
fn a_fleet_settles_after_a_briefly_full_disk_and_a_backup_that_is_restored_twice() {
    let acts =
        [(0, FillDisk(1)), (2, FreeDisk(1)), (20, BackUp(0)), (20, Restore(0)), (10, Restore(0))];
    holds(story(1_400_050_297, Shape::Pair, &[Source::Mqtt], &acts));
    holds(Story::drawn(1_400_050_297));
}

#[test]
fn no_manual_report_makes_a_running_turbine_safe_while_its_plant_is_not_heard() {
    for fault in [BridgeDies(0), UplinkDown(0), TokenRevoked(0)] {
        with_each_bridge(&[(20, fault), (40, BY_HAND), (5, PlantRuns(0, 0))]);
        let next_job = NextJob(0, Change::Unchanged, 0);
        with_each_bridge(&[(20, PlantRuns(0, 0)), (10, fault), (10, next_job), (50, BY_HAND)]);
    }
}

#[test]
fn no_part_of_a_string_is_safe_after_it_has_grown_until_the_newcomer_is_named_as_leaving() {
    let acts = [(30, StringGrows), (20, StringShrinks(false))];
    let story = story(1, Shape::Three, &[Source::Mqtt; 2], &acts);
    assert!(holds(Story { is_a_string: true, ..story }).safe > 0);
}
