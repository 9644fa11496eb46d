use tidewatch_order::{Next, Order};

use crate::drawing::{draw, ordered, seconds, winners};

const A_PROPOSAL_BLOCK: &str = "
    calm 0 1
    x = bid d1 on A0
";

#[test]
fn a_proposal_block_that_a_quorum_cites_is_elected_three_rounds_up() {
    let drawing = draw(&format!(
        "{A_PROPOSAL_BLOCK}
        a2 b2 c2 <- A0 x
        A2 = a2 b2 c2
        a4 b4 c4 <- A2"
    ));
    assert_eq!(drawing.outcome(&drawing.without("c4"), "x"), "open");
    assert_eq!(drawing.outcome(&drawing.whole(), "x"), "elected in row 2");
    assert_eq!(ordered(&drawing.whole(), 0), ["x"]);
}

#[test]
fn a_proposal_block_that_a_quorum_does_not_cite_is_passed_over_at_once() {
    let drawing = draw(&format!(
        "{A_PROPOSAL_BLOCK}
        a2 b2 c2 <- A0
        d2       <- A0 x"
    ));
    assert_eq!(drawing.outcome(&drawing.whole(), "x"), "passed over in row 1");
}

#[test]
fn a_close_election_goes_on_until_all_cite_lists_that_vote_alike() {
    let split = format!(
        "{A_PROPOSAL_BLOCK}
        a2 b2 d2 <- A0 x
        c2       <- A0
        A2 = a2 b2 c2       # for nothing
        D2 = a2 b2 d2       # for x
        a4 b4 d4 <- A2
        c4       <- D2
        A4 = a4 b4 c4       # for x, since one parent is
        D4 = a4 b4 d4       # for nothing"
    );
    assert_eq!(draw(&split).outcome(&draw(&split).whole(), "x"), "open");
    for (list, outcome) in [("A4", "elected in row 4"), ("D4", "passed over in row 3")] {
        let drawing = draw(&format!(
            "{split}
            a6 b6 c6 <- {list}
            A6 = a6 b6 c6
            a8 b8 c8 <- A6"
        ));
        assert_eq!(drawing.outcome(&drawing.whole(), "x"), outcome);
    }
}

#[test]
fn a_forker_counts_once_on_each_side() {
    let drawing = draw(&format!(
        "{A_PROPOSAL_BLOCK}
        b2 c2  <- A0 x
        a2 d2 d2' <- A0"
    ));
    assert_eq!(drawing.outcome(&drawing.whole(), "x"), "open");
}

#[test]
fn proposal_blocks_come_by_author_and_then_the_best_ranked_candidate_block_that_is_elected() {
    let drawing = draw(
        "calm 0 1
        y = bid c1 on A0
        x = bid b1 on A0
        first  = candidacy 1st1 on A0
        second = candidacy 2nd1 on A0
        third  = candidacy 3rd1 on A0
        a2 b2 c2 <- A0 x y second third
        d2       <- A0 first
        A2 = a2 b2 c2 d2
        a4 b4 c4 <- A2",
    );
    assert_eq!(ordered(&drawing.whole(), 0), ["x", "y", "A0 second"]);
}

#[test]
fn nothing_is_ordered_past_an_open_election() {
    let drawing = draw(&format!(
        "{A_PROPOSAL_BLOCK}
        h = candidacy 1st1 on A0
        a2 b2 <- A0 x h
        c2 d2 <- A0 h
        A2 = a2 b2 c2 d2
        a4 b4 c4 <- A2"
    ));
    assert_eq!(drawing.outcome(&drawing.whole(), "h"), "elected in row 2");
    assert_eq!(ordered(&drawing.whole(), 0), [""; 0]);
}

#[test]
fn a_winner_that_is_not_here_is_asked_for() {
    let drawing = draw(&format!(
        "{A_PROPOSAL_BLOCK}
        a2 b2 c2 <- A0 x
        A2 = a2 b2 c2
        a4 b4 c4 <- A2"
    ));
    let next = Order::after(0).next(&drawing.without("x"), |_| Vec::new());
    assert!(matches!(next, Next::Lacks(1, _, hash) if hash == drawing.payload_block("x").hash()));
}

#[test]
fn a_head_orders_every_list_below_its_own_down_to_five_rounds_under_the_last_head() {
    let drawing = draw(
        "calm 0 11
        B9 = a9 b9 c9       # nobody cites it
        D11 = a11 b11 d11
        a12 b12 c12 <- A10
        h = candidacy 1st12 on D11
        a13 b13 c13 <- A11 h
        A13 = a13 b13 c13
        a15 b15 c15 <- A13",
    );
    assert_eq!(ordered(&drawing.whole(), 0), ["A1 A3 A5 A7 A9 D11 h"]);
    assert_eq!(ordered(&drawing.whole(), 10), ["A5 A7 A9 D11 h"]);
    assert_eq!(ordered(&drawing.whole(), 11), ["A7 A9 D11 h"]);
}

#[test]
fn a_false_clock_can_not_move_agreed_time_past_the_honest_ones() {
    let drawing = draw(
        "at 10
        a0 b0
        at 20
        c0
        at 99999
        d0
        A0 = a0 b0 d0
        C0 = a0 c0 d0
        x = bid a1 on A0
        y = bid b1 on C0
        z = bid c1 on A0
        a2 b2 c2 <- A0 x y z
        A2 = a2 b2 c2
        a4 b4 c4 <- A2",
    );
    let winners = winners(&mut Order::after(0), &drawing.whole(), &[]);
    assert_eq!(Vec::from_iter(winners.iter().map(|it| it.time)), [10, 20, 10].map(seconds));
}

#[test]
fn a_winner_whose_voters_signed_after_a_stall_misses_the_deadlines_that_passed() {
    let drawing = draw(&format!(
        "{A_PROPOSAL_BLOCK}
        at 400
        a2 b2 c2 <- A0 x
        A2 = a2 b2 c2
        a4 b4 c4 <- A2
        A4 = a4 b4 c4
        a6 b6 c6 <- A4"
    ));
    let missed = |missed, deadlines: &[u64]| {
        let deadlines = Vec::from_iter(deadlines.iter().copied().map(seconds));
        let winners = winners(&mut Order::after(0), &drawing.without(missed), &deadlines);
        winners.first().map(|it| it.missed)
    };
    assert_eq!(missed("c6", &[400, 900]), Some(None), "in time, so there is no recount");
    assert_eq!(missed("c6", &[60]), None, "the recount takes a third row");
    assert_eq!(missed("", &[900, 60, 300, 400]), Some(Some(seconds(300))));
}

#[test]
fn a_deadline_that_the_authors_clock_has_passed_is_missed_at_once_and_met_a_row_later() {
    for (voters_at, missed, is_quick) in [(400, Some(seconds(60)), true), (10, None, false)] {
        let drawing = draw(&format!(
            "calm 0 1
            at 400
            x = bid d1 on A0
            at {voters_at}
            a2 b2 c2 <- A0 x
            A2 = a2 b2 c2
            a4 b4 c4 <- A2
            A4 = a4 b4 c4
            a6 b6 c6 <- A4"
        ));
        let judged = |without| {
            let winners = winners(&mut Order::after(0), &drawing.without(without), &[seconds(60)]);
            winners.first().map(|it| it.missed)
        };
        assert_eq!((judged("c6"), judged("")), (is_quick.then_some(missed), Some(missed)));
    }
}

/// In the second view, the round block that is lacking would make the proposal block final in round
/// 4.
#[test]
fn an_open_recount_holds_up_no_proof_once_a_quorum_of_row_2_is_against_it() {
    for (row_2, is_put_off) in [("a4 b4 c4 <- D2", true), ("a4 b4 c4 <- A2", false)] {
        let drawing = draw(&format!(
            "{A_PROPOSAL_BLOCK}
            a2 b2 c2 <- A0 x
            at 400
            c2' d2 <- A0 x
            A2 = a2 b2 c2
            D2 = b2 c2' d2
            d4 <- D2
            {row_2}"
        ));
        let mut order = Order::after(0);
        assert!(winners(&mut order, &drawing.without("c4"), &[seconds(60)]).is_empty());
        assert_eq!(
            [4, 5, 6, 7].map(|it| order.has_all_before(it)),
            [true, is_put_off, is_put_off, false]
        );
        assert_eq!(winners(&mut order, &drawing.whole(), &[seconds(60)]).is_empty(), is_put_off);
    }
}

#[test]
fn among_many_deadlines_each_is_met_or_missed_as_it_would_be_alone() {
    for (author_at, voters_at) in [(0, 35), (35, 35), (70, 35), (999, 0), (20, 999)] {
        let drawing = draw(&format!(
            "calm 0 1
            at {author_at}
            x = bid d1 on A0
            at {voters_at}
            a2 b2 c2 <- A0 x
            A2 = a2 b2 c2
            a4 b4 c4 <- A2
            A4 = a4 b4 c4
            a6 b6 c6 <- A4"
        ));
        let missed = |all: &[_]| winners(&mut Order::after(0), &drawing.whole(), all)[0].missed;
        let all = Vec::from_iter((1..10).map(|tens| seconds(10 * tens)));
        assert_eq!(missed(&all), all.iter().copied().rfind(|&it| it < seconds(voters_at)));
        assert_eq!(missed(&all), all.iter().filter_map(|&it| missed(&[it])).max());
    }
}

#[test]
fn nothing_is_ordered_above_a_head_that_closes_the_epoch() {
    let drawing = draw(
        "calm 0 1
        h = candidacy 1st1 on A0
        a2 b2 c2 <- A0 h
        x = bid a2 on A1
        a3 b3 c3 <- A1 x
        A2 = a2 b2 c2
        A3 = a3 b3 c3
        calm 4 5",
    );
    let (view, mut order) = (drawing.whole(), Order::after(0));
    assert_eq!(ordered(&view, 0), ["A0 h", "x"]);
    assert!(matches!(order.next(&view, |_| Vec::new()), Next::Winner(it) if it.is_head()));
    order.close();
    assert!(winners(&mut order, &view, &[]).is_empty() && !order.has_all_before(2));
}
