//! Bids, drawn. Of four members, three are a quorum.

use tidewatch_fleet::Timestamp;
use tidewatch_order::Winner;

use crate::drawing::dag;
use crate::history::View;

#[test]
fn a_bid_is_elected_as_soon_as_its_rounds_head_and_orders_only_itself() {
    let dag = dag("
        a0 b0 c0 d0
        a1 b1 c1! d1 <- all
        a2 b2 c2 d2 <- all
        a3 b3 c3 d3 <- all
    ");
    assert_eq!(dag.winners("a3 b3 c3"), ["c1", "a1"]);
    assert!(dag.seen_from("a3 b3 c3").all(|view| dag.ordered_by(&view.decided[0]) == "c1"));
}

#[test]
fn a_bid_that_few_saw_is_passed_over_and_a_later_head_orders_it() {
    let dag = dag("
        a0 b0 c0 d0
        a1 b1 c1 d1! <- all
        a2 b2 c2 <- a1 b1 c1
        d2       <- all
        a3 b3 c3 d3 <- all
        a4 b4 c4 d4 <- all
        a5 b5 c5 d5 <- all
    ");
    assert!(!dag.winners("a5 b5 c5").contains(&"d1"));
    for view in dag.seen_from("a5 b5 c5") {
        assert!(view.decided.iter().any(|winner| dag.ordered_by(winner).contains("d1")));
    }
}

#[test]
fn a_close_bid_holds_up_the_heads_and_a_close_plain_event_does_not() {
    let drawing = "
        a0 b0 c0 d0
        a1 b1 c1 d1! <- all
        a2 b2 c2 <- all
        d2       <- a1 b1 c1
        a3       <- a2 b2 c2  # only a3 strongly sees d1
        b3 c3 d3 <- b2 c2 d2
        a4 b4 c4 d4 <- all
        a5 b5 c5 d5 <- all
    ";
    let (bid, plain) = (dag(drawing), dag(&drawing.replace('!', "")));
    assert!(bid.winners("a4 b4 c4 d4").is_empty());
    assert_eq!(bid.winners("a5 b5 c5 d5")[..2], ["d1", "a1"]);
    assert_eq!(plain.winners("a4 b4 c4 d4").len(), 2);
}

#[test]
fn a_forkers_plain_branch_wins_nothing_whether_or_not_its_bid_is_seen() {
    let dag = dag("
        a0 b0 c0 d0
        a1 b1 c1 d1 <- all
        d1'!        <- a0 b0 c0
        a2 b2 c2 d2 <- a1 b1 c1 d1
        a3 b3 c3 d3 <- all
    ");
    assert_eq!(dag.winners("a3 b3 c3"), ["a1"]);
    assert_eq!(dag.winners("d1' a3 b3 c3"), ["a1"]);
}

#[test]
fn a_bid_does_not_wait_for_a_candidate_that_half_have_missed() {
    let dag = dag("
        a0 b0 c0 d0
        a1 b1 c1! d1 <- all
        a2 b2 <- all
        c2 d2 <- b1 c1 d1
        a3 b3 c3 d3 <- all
    ");
    assert_eq!(dag.winners("a3 b3 c3 d3"), ["c1"]);
}

#[test]
fn a_bid_takes_its_time_from_its_parents_and_not_from_its_author() {
    let dag = dag("
        a0@10 b0@12 c0@14 d0@900
        a1 b1 c1 <- all
        d1@900!  <- b0 c0 d0
        a2 b2 c2 d2 <- all
        a3 b3 c3 d3 <- all
    ");
    let is_timed = |view: View| matches!(view.decided[0], Winner::Bid(_, Timestamp(14)));
    assert!(dag.seen_from("a3 b3 c3").all(is_timed));
}
