use tidewatch_fleet::{Height, Round};
use tidewatch_order::{Clearance, Fences, Lane, Next, Order, View, floor_below};

use crate::drawing::{Name, draw, empty_view, member, members, ordered};

fn at(round: Round) -> Height {
    Height { epoch: 0, round }
}

/// The rounds that are proven to have had no quorum when d drew `nonce`, or signed its round block
/// `own`.
fn proven(view: &View<Name>, nonce: &str, own: Option<Round>) -> Vec<Round> {
    let marked = |load: &Name| (load.0 == nonce).then_some(());
    let rounds =
        view.freshness((member("d"), 0), marked, |round| (Some(round) == own).then_some(()));
    rounds.into_iter().map(|it| it.0).collect()
}

#[test]
fn a_node_that_starts_from_a_certificate_orders_the_same() {
    let drawing = draw(
        "calm 0 11
        h = candidacy 1st11 on A7
        a12 b12 c12 <- A10 h
        A12 = a12 b12 c12
        a14 b14 c14 <- A12",
    );
    let returned = drawing.fill(empty_view(floor_below(10)), "");
    assert!(returned.authors(4).is_empty());
    assert_eq!(ordered(&returned, 10), ["A5 A7 h"]);
    assert_eq!(ordered(&drawing.whole(), 10), ["A5 A7 h"]);
    assert!(matches!(Order::after(9).next(&returned, |_| Vec::new()), Next::Behind));
}

#[test]
fn only_the_two_rounds_of_the_floor_are_taken_without_their_lists() {
    let view = draw("calm 0 7").fill(empty_view(5), "A5");
    assert_eq!([5, 6, 7].map(|round| view.has_quorum(round)), [true, true, false]);
}

#[test]
fn pruning_keeps_some_rounds_to_serve_and_takes_nothing_new_there() {
    let drawing = draw("calm 0 90");
    let mut view = drawing.without("d70 A70");
    assert_eq!(view.frontier(), 90, "the odd chain goes on");
    view.prune(80);
    view = drawing.fill(view, "");
    assert!(view.authors(7).is_empty() && view.authors(70) == &members("a b c"));
    assert_eq!(view.frontier(), 91);
}

#[test]
fn a_nonce_is_proof_in_any_round_whose_quorum_has_it_below() {
    let drawing = draw(
        "calm 0 3
        x = bid a3 on A2
        a4 b4 c4 <- A2 x
        A4 = a4 b4 c4
        calm 5 7",
    );
    assert_eq!(proven(&drawing.whole(), "x", None), [4]);
    assert_eq!(proven(&drawing.whole(), "A1", None), [3, 5, 7]);
    assert_eq!(proven(&drawing.without("c4"), "x", None), []);
}

#[test]
fn a_round_block_of_its_own_is_proof_only_where_a_quorums_own_lists_name_it() {
    assert_eq!(proven(&draw("calm 0 7").whole(), "", Some(1)), [3]);
}

#[test]
fn a_nonce_clears_each_lane_from_its_own_round_once_the_order_has_caught_up() {
    let mut clearance = Clearance::at_start(Fences::default(), true);
    assert!(!clearance.clear_by_nonce(at(20), &Order::after(15)));
    assert!(clearance.clear_by_nonce(at(20), &Order::after(16)));
    let lanes = [
        Lane::of_list(20),
        Lane::of_list(21),
        Lane::RoundBlock,
        Lane::ProposalBlock,
        Lane::CandidateBlock,
    ];
    assert_eq!(lanes.map(|lane| clearance.saved().0.of(lane).round), [20, 20, 21, 24, 24]);
}

#[test]
fn old_rounds_of_a_closed_epoch_clear_nobody() {
    let mut order = Order::after(30);
    order.close();
    assert!(!Clearance::at_start(Fences::default(), true).clear_by_nonce(at(20), &order));
}

#[test]
fn a_place_is_signed_once_and_a_round_may_be_listed_after_the_next() {
    let mut clearance = Clearance::at_start(Fences::default(), false);
    assert!(!clearance.sign(Lane::RoundBlock, at(0)) && clearance.clear_by_roll_call());
    let signed = [7, 6, 6, 5, 8].map(|round| clearance.sign(Lane::of_list(round), at(round)));
    assert_eq!(signed, [true, true, false, false, true]);
}

#[test]
fn a_roll_call_shows_an_event_of_any_kind_that_the_disk_lacks() {
    let (drawing, mut fences) = (draw("calm 0 1\nx = bid d3 on A1"), Fences::default());
    fences.pass(Lane::RoundBlock, at(1));
    let mut clearance = Clearance::at_start(fences, false);
    assert!(clearance.agrees_with(&drawing.without("x").roll_of(member("d"))));
    assert!(!clearance.agrees_with(&drawing.whole().roll_of(member("d"))));
    assert!(
        !clearance.note_own(Lane::RoundBlock, at(1))
            && clearance.note_own(Lane::ProposalBlock, at(3))
    );
    assert!(!clearance.may_call_roll() && !clearance.clear_by_roll_call());
}

/// Their aggregates look just like those of round blocks. If replaying them made a third of the
/// fleet suspect, no nonce would be followed, and none of those members could call the roll.
#[test]
fn a_members_own_events_from_before_this_rule_do_not_make_it_suspect() {
    let mut clearance = Clearance::at_start(Fences::before(3), false);
    assert!(!clearance.note_own(Lane::RoundBlock, Height { epoch: 2, round: 900 }));
    assert!(clearance.clear_by_roll_call());
    assert!(clearance.may_sign(Lane::RoundBlock, Height { epoch: 3, round: 0 }));
    assert!(clearance.note_own(Lane::RoundBlock, Height { epoch: 3, round: 0 }));
}
