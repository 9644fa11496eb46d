//! A short search on every test run, and proof that it can tell a breach when it makes one.

use tidewatch_sim::Violation;
use tidewatch_sim::adversary::{
    Breach, Change, Deed, Disks, Forgery, Halves, Kind, Move, Outcome, Plan, Rule, Search, Taste,
    Trick, play, shrink,
};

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
    for halves in [
        Halves::RoundBlocks,
        Halves::Lists,
        Halves::ProposalBlocks,
        Halves::CandidateBlocks,
        Halves::Attestations,
        Halves::Accusation,
    ] {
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

/// It carries nothing, since an altered proposal of its author's would be a fork of its own.
fn line(kinds: &[Kind], taste: Taste, audience: &[usize]) -> Deed {
    let (kinds, audience) = (kinds.iter().copied().collect(), audience.iter().copied().collect());
    Deed::Forge(Forgery {
        authors: vec![0],
        kinds,
        taste,
        rounds_back: 0,
        audience,
        carries: false,
    })
}

/// What host 1 came to say of itself, of four of which host 0 is captured.
fn changes_after(deeds: impl IntoIterator<Item = Deed>) -> String {
    let moves = deeds.into_iter().map(Move::throughout).collect();
    let plan = Plan { founders: 4, captured: [0].into(), moves, seconds: 45, ..Plan::default() };
    let Outcome { verdict, mut changes, attacked_at, .. } = play(&plan);
    assert!(verdict.is_ok(), "{plan}{verdict:?}");
    changes.retain(|(at, change)| *at > attacked_at && change.contains("host 1 "));
    changes.into_iter().map(|(_, change)| change).collect()
}

#[test]
fn a_forged_line_of_any_taste_is_valid_and_can_complete_a_quorum() {
    let absences = [Deed::Abstain(0), Deed::Crash(3)];
    assert_ne!(changes_after(absences.clone()), "");
    for taste in [Taste::Honest, Taste::Spiteful, Taste::Random] {
        let line = line(&[Kind::RoundBlock, Kind::List, Kind::PayloadBlock], taste, &[1, 2]);
        assert_eq!(changes_after(absences.clone().into_iter().chain([line])), "", "{taste:?}");
    }
}

/// Only an expulsion can end the first epoch.
#[test]
fn two_events_of_any_kind_that_are_shown_to_two_halves_cost_the_vote() {
    for kind in [Kind::RoundBlock, Kind::List, Kind::PayloadBlock] {
        let [one, other] = [&[1][..], &[2, 3]].map(|half| line(&[kind], Taste::Honest, half));
        assert!(!changes_after([Deed::Abstain(0), one.clone()]).contains("round 1/"), "{kind:?}");
        assert!(changes_after([Deed::Abstain(0), one, other]).contains("round 1/"), "{kind:?}");
    }
}

#[test]
fn an_altered_event_of_its_own_is_signed_again_and_so_is_a_fork() {
    for (kind, field) in [
        ("RoundBlocks", "RoundBlocks.bodies.earliest"),
        ("Parcel.List", "Parcel.event.List.event.load.closes_proposal_window"),
        ("Parcel.PayloadBlock", "Parcel.event.PayloadBlock.event.time"),
    ] {
        let trick = Trick::Alter { field: field.into(), change: Change::More };
        let rule = Rule {
            kind: kind.into(),
            is_inward: false,
            peers: [1].into(),
            spares_others: true,
            one_in: 1,
            trick,
            is_extra: false,
        };
        assert!(changes_after([Deed::Tamper(rule)]).contains("round 1/"), "{field}");
    }
}
