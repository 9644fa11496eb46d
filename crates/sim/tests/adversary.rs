//! A short search on every test run, and proof that it can tell a breach when it makes one.

use tidewatch_sim::Violation;
use tidewatch_sim::adversary::{Breach, Deed, Disks, Halves, Move, Plan, Search, play, shrink};

#[test]
fn a_short_search_breaks_no_promise() {
    let mut search = Search::new(0);
    for _ in 0..2 {
        if let Some(Breach { plan, violation }) = search.advance().pop() {
            panic!("{plan}Then {violation}. `adversary 0` finds it again.");
        }
    }
    assert!(search.kinds().count() > 10, "it hears too little to attack");
}

#[test]
fn twins_of_half_the_fleet_split_its_order_and_the_story_shrinks_to_them() {
    let twins = Deed::Twins { disks: Disks::Present, audience: [2].into(), eclipsed: true };
    let deeds = [Deed::Delay([3].into(), 200), twins.clone(), Deed::Motion(1)];
    let moves = deeds.into_iter().zip([0, 2, 50]).map(|(deed, from)| Move {
        awaits_change: false,
        from,
        until: 60,
        deed,
    });
    let plan = Plan {
        founders: 4,
        captured: [0, 1].into(),
        moves: moves.collect(),
        seconds: 60,
        ..Plan::default()
    };
    let violation = play(&plan).verdict.expect_err("half is too many");
    assert!(matches!(violation, Violation::TwoOrders { .. }), "{violation}");
    let Breach { plan, .. } = shrink(Breach { plan, violation });
    assert_eq!(Vec::from_iter(plan.moves.into_iter().map(|it| it.deed)), [twins]);
    assert!(plan.seconds < 60);
}

/// The change of key ends the first epoch, and only an expulsion can end the second.
#[test]
fn a_replaced_key_frames_its_member_unless_the_stewards_called_it_stolen() {
    for halves in [Halves::Events, Halves::Attestations, Halves::Accusation] {
        for is_theft_unknown in [false, true] {
            let outcome = play(&Plan {
                founders: 7,
                captured: [0].into(),
                frail: [1].into(),
                rotated: [1].into(),
                is_theft_unknown,
                moves: vec![Move::throughout(Deed::Frame(1, halves))],
                seconds: 24,
                ..Plan::default()
            });
            assert!(outcome.verdict.is_ok(), "{halves:?}: {:?}", outcome.verdict);
            let is_expelled = outcome.changes.iter().any(|(_, it)| it.contains("round 2/"));
            assert_eq!(is_expelled, is_theft_unknown, "{halves:?}");
        }
    }
}
