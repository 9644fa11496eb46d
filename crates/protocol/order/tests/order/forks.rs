use tidewatch_order::{Leave, Signed, Unfit};

use crate::drawing::{crypto, draw, member, members};

#[test]
fn two_lists_of_one_round_are_a_proof_even_if_one_is_not_valid() {
    let drawing = draw(
        "a0 b0 c0
        D0  = a0 b0 c0
        D0' = a0 b0",
    );
    let mut view = drawing.whole();
    let [proof] = &view.take_proofs()[..] else { panic!("one proof is due") };
    assert_eq!((proof.member(), proof.verify(&crypto())), (member("d"), Ok(())));
    assert_eq!(view.forkers(), &members("d"));
}

#[test]
fn one_event_of_each_kind_is_no_fork() {
    let drawing = draw(
        "calm 0 2
        x = bid a2 on A1
        h = candidacy a2 on A1",
    );
    assert!(drawing.whole().forkers().is_empty());
}

#[test]
fn two_proposal_blocks_shown_to_two_halves_are_proven_by_a_node_that_has_neither() {
    let drawing = draw(
        "calm 0 1
        x  = bid d1 on A0
        x' = bid d1 on A0
        a2 <- A0 x
        b2 <- A0 x'",
    );
    assert_eq!(drawing.without("x' b2").disputes(1), []);
    assert_eq!(drawing.without("x' a2").disputes(1).len(), 1);

    let mut view = drawing.without("x x'");
    for (name, citers) in [("x", members("a")), ("x'", members("b"))] {
        let header = drawing.payload_block(name).header();
        assert!(
            view.disputes(1).iter().any(|it| (it.claim, &it.citers) == (header.claim, &citers))
        );
        let header = Signed { event: header.claim, signature: header.signature };
        view.take_header(&header.check(&crypto(), view.roster()).unwrap());
    }
    assert_eq!(view.take_proofs()[0].verify(&crypto()), Ok(()));
    assert_eq!(view.disputes(1), []);
}

#[test]
fn a_third_branch_is_taken_only_on_some_voters_account_and_that_runs_out() {
    let branches = Vec::from_iter((0..60).map(|primes| format!("d0{}", "'".repeat(primes))));
    let drawing = draw(&branches.join(" "));
    let mut view = drawing.whole();
    assert_eq!(view.round_blocks(0).count(), 2);
    view.distrust(member("b"));

    for (sponsor, room) in [("d", 8), ("c", 8 + 48)] {
        branches.iter().for_each(|it| _ = drawing.offer(&mut view, it, Leave::Of(member(sponsor))));
        assert_eq!(view.round_blocks(0).count(), 2 + room);
    }
    assert_eq!(
        drawing.offer(&mut view, &branches[58], Leave::Of(member("c"))),
        Err(Unfit::Crowded)
    );
    assert_eq!(drawing.offer(&mut view, &branches[58], Leave::Of(member("a"))), Ok(()));
    view.widen();
    assert_eq!(drawing.offer(&mut view, &branches[59], Leave::Of(member("c"))), Ok(()));
}

#[test]
fn lists_and_payload_blocks_have_the_same_cap() {
    let drawing = draw(
        "calm 0 0
        D0   = a0 b0 c0
        D0'  = a0 b0 c0
        D0'' = a0 b0 c0
        x = bid d1 on A0
        y = bid d1 on A0
        z = bid d1 on A0",
    );
    for third in ["D0''", "z"] {
        assert_eq!(drawing.offer(&mut drawing.whole(), third, Leave::Unasked), Err(Unfit::Crowded));
        assert_eq!(drawing.offer(&mut drawing.whole(), third, Leave::Of(member("b"))), Ok(()));
    }
}

#[test]
fn a_header_far_above_the_frontier_takes_no_room() {
    let drawing = draw("calm 0 0\nx = bid d900 on A0");
    assert_eq!(drawing.whole().headers(900).count(), 0);
}

#[test]
fn an_honest_list_names_a_forker_only_to_complete_a_quorum() {
    let drawing = draw("a0 b0 c0 d0 d0'");
    let named = |missed| drawing.without(missed).listable(0).and_then(|it| it.members());
    assert_eq!(named(""), Some(members("a b c")));
    assert_eq!(named("c0"), Some(members("a b d")));
    assert_eq!(named("b0 c0"), None);
}
