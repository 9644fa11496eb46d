//! Forks that are meant to fill a view's room, so that honest members refuse each other's events.

use tidewatch_fleet::{MemberId, Round, codec, trial};
use tidewatch_order::{
    BULK_BYTES_MAX, Checked, HEAVY_BYTES_MAX, HEAVY_RANKS, LIGHT_BYTES_MAX, Leave, List, Parents,
    RoundBlock, View,
};

use crate::drawing::{
    Drawing, Name, aggregate, crypto, draw, empty_view, member, members, seconds,
};

/// A round block of d's in round `top`, which rests on a round block and a list of d's in each even
/// round below.
fn chain(top: Round, number: usize) -> String {
    let mark = "'".repeat(number);
    let row = |k: Round| {
        let list = k.checked_sub(2).map_or(String::new(), |below| format!("<- D{below}{mark}"));
        format!("d{k}{mark} {list}\nD{k}{mark} = a{k} b{k} d{k}{mark}\n")
    };
    (0..=top).step_by(2).map(row).collect()
}

/// Offers the events that are `chosen`, with d's and other forkers' under `leave`. Gives those that are taken.
fn offer<'a>(
    drawing: &'a Drawing,
    view: &mut View<Name>,
    leave: Leave,
    chosen: impl Fn(&str) -> bool,
) -> Vec<&'a str> {
    let forkers = view.forkers().union(&members("d"));
    let leave = |name| if forkers.contains(member(name)) { leave } else { Leave::Unasked };
    let chosen = drawing.names().filter(|it| chosen(it));
    chosen.filter(|it| drawing.offer(view, it, leave(it)).is_ok()).collect()
}

#[test]
fn a_lone_forker_can_not_make_one_honest_member_refuse_anothers_list() {
    // In each round c is late, so a completes its quorum with a round block of d's that has a new
    // chain below.
    let mut text = String::from("a0 b0 c0\nA0 = a0 b0 c0\n");
    text += &(chain(0, 20) + &chain(0, 21));
    for (number, k) in (1..=12).zip((2..).step_by(2)) {
        text += &format!("a{k} b{k} c{k} <- A{}\nB{k} = a{k} b{k} c{k}\n", k - 2);
        text += &chain(k, number);
        text += &format!("A{k} = a{k} b{k} d{k}{}\n", "'".repeat(number));
    }
    let (drawing, mut a, mut b) = (draw(&text), empty_view(0), empty_view(0));
    let is_decoy = |name: &str| name.matches('\'').count() >= 20;
    offer(&drawing, &mut b, Leave::Unasked, |it| is_decoy(it) || ["a0", "b0"].contains(&it));
    let held = offer(&drawing, &mut a, Leave::Of(member("d")), |it| !is_decoy(it));
    assert!(held.contains(&"A4"), "a does build on the forker");
    let taken = offer(&drawing, &mut b, Leave::Of(member("a")), |it| held.contains(&it));
    assert_eq!(Vec::from_iter(held.iter().filter(|it| !taken.contains(it))), [&""; 0]);
}

#[test]
fn an_account_has_room_for_all_that_a_lone_forker_can_show_the_other_honest_members() {
    let chains = String::from_iter((0..40).map(|number| chain(0, number)));
    let (drawing, mut shown) = (draw(&format!("a0 b0\n{chains}")), Vec::new());
    for _honest in 0..3 {
        let is_new = |it: &str| member(it) != member("d") || !shown.contains(&it);
        let taken = offer(&drawing, &mut empty_view(0), Leave::Of(member("d")), is_new);
        shown.extend(taken.into_iter().filter(|it| member(it) == member("d")));
    }
    let is_shown = |it: &str| member(it) != member("d") || shown.contains(&it);
    let taken = offer(&drawing, &mut empty_view(0), Leave::Of(member("a")), is_shown);
    assert_eq!((shown.len(), &taken[2..]), (3 * 12, &shown[..]));
}

/// Here c lies too, but never forks. Four members can't bear two liars, but room is the same in a
/// fleet that can.
#[test]
fn a_forker_with_an_accomplice_can_not_fill_an_account() {
    let chains = String::from_iter((0..34).map(|number| chain(0, number)));
    let (drawing, mut a, mut b) = (draw(&format!("a0 b0\n{chains}")), empty_view(0), empty_view(0));
    let is_decoy = |name: &str| name.matches('\'').count() >= 32;
    offer(&drawing, &mut b, Leave::Unasked, |it| is_decoy(it) || member(it) != member("d"));
    let held = offer(&drawing, &mut a, Leave::Of(member("c")), |it| !is_decoy(it));
    let taken = offer(&drawing, &mut b, Leave::Of(member("a")), |it| held.contains(&it));
    assert_eq!(taken, held, "b refuses what a may build on");
}

/// As that, but b has been shown a fork of c's as well.
fn two_forkers_fill_an_account(stalls: usize) {
    let chains = String::from_iter((0..34).map(|number| chain(0, number)));
    let (drawing, mut a, mut b) = (draw(&format!("a0 b0\n{chains}")), empty_view(0), empty_view(0));
    let is_decoy = |name: &str| name.matches('\'').count() >= 32;
    offer(&drawing, &mut b, Leave::Unasked, |it| is_decoy(it) || member(it) != member("d"));
    b.distrust(member("c"));
    let held = offer(&drawing, &mut a, Leave::Of(member("c")), |it| !is_decoy(it));
    offer(&drawing, &mut b, Leave::Of(member("a")), |it| held.contains(&it));
    (0..stalls).for_each(|_| b.widen());
    let taken = offer(&drawing, &mut b, Leave::Of(member("a")), |it| held.contains(&it));
    assert_eq!(taken, held, "b refuses what a may build on");
}

#[test]
#[should_panic(expected = "b refuses what a may build on")] // docs/known-issues.md
fn known_bug_two_forkers_can_fill_an_account() {
    two_forkers_fill_an_account(0);
}

#[test]
fn events_that_two_forkers_crowded_out_are_taken_once_a_stall_has_widened_the_accounts() {
    two_forkers_fill_an_account(1);
}

/// Under one list of round `top`, each list names a round block of c's and one of d's, which cite
/// two more lists.
fn tree(top: Round) -> String {
    let (mut text, mark) = (String::new(), |number| "'".repeat(number));
    let list = |k, number: usize| format!("{}{k}{}", ["C", "D"][number % 2], mark(number));
    for k in (0..=top).step_by(2) {
        let on = |number| {
            k.checked_sub(2).map_or(String::new(), |it| format!("<- {}", list(it, number)))
        };
        text += &format!("a{k} {}\n", on(0));
        for number in 0..1 << ((top - k) / 2) {
            let [c, d] = ['c', 'd'].map(|it| format!("{it}{k}{}", mark(number)));
            text += &format!("{c} {}\n{d} {}\n", on(2 * number), on(2 * number + 1));
            text += &format!("{} = a{k} {c} {d}\n", list(k, number));
        }
    }
    text
}

/// Stalls have made its accounts as wide as they will get.
fn widest_view(forkers: &str) -> View<Name> {
    let mut view = empty_view(0);
    members(forkers).iter().for_each(|it| view.distrust(it));
    (0..100).for_each(|_| view.widen());
    view
}

/// Each two rounds would double what an honest member may build on, and so take another stall.
#[test]
fn two_forkers_can_not_grow_a_tree_of_branches_however_wide_the_accounts_are() {
    let taken = |top| {
        let (drawing, mut view) = (draw(&tree(top)), widest_view("c d"));
        offer(&drawing, &mut view, Leave::Of(member("a")), |_| true);
        view.lists(top).count()
    };
    assert_eq!([6, 8, 10, 14].map(taken), [1, 0, 0, 0]);
}

#[test]
fn an_accomplice_brings_in_no_eleventh_branch_until_the_floor_has_passed_it() {
    // Each of c's round blocks brings one more of d's branches of round 0 under a's lists.
    let mut text = String::from("a0 b0 c0\nA0 = a0 b0 c0\n");
    for (number, k) in (1..=12).zip((2..).step_by(2)) {
        let (below, mark) = (k - 2, "'".repeat(number));
        text += &format!("{}c{k} <- D{below}{mark}\n", chain(below, number));
        text += &format!("a{k} b{k} <- A{below}\nA{k} = a{k} b{k} c{k}\n");
    }
    let (drawing, mut view) = (draw(&text), widest_view("d"));
    let mut offer_all = |floor| {
        view.prune(floor);
        let taken = offer(&drawing, &mut view, Leave::Of(member("a")), |_| true);
        ["A22", "A24"].map(|it| taken.contains(&it))
    };
    assert_eq!(offer_all(0), [true, false]);
    // A node that began above the bomb can't see it, and may have built on it.
    assert_eq!(offer_all(1), [true, true]);
}

/// Of two thousand round blocks of d's for one round.
fn taken_for(sponsor: &str, mut view: View<Name>) -> usize {
    let is_taken = |&time: &u64| {
        let round_block = RoundBlock {
            height: view.at(0),
            time: seconds(time),
            list: None,
            payload_blocks: [].into(),
        };
        let (aggregate, leave) = (aggregate(member("d"), &round_block), Leave::Of(member(sponsor)));
        view.take_round_blocks_of(&members("d"), &round_block, &aggregate, leave).is_ok()
    };
    (0..2000).filter(is_taken).count()
}

#[test]
fn no_run_of_stalls_lets_a_forker_fill_memory() {
    assert_eq!(taken_for("d", widest_view("d")), 2 + 512);
}

#[test]
fn an_accomplice_can_not_bring_in_more_than_the_bound_for_one_forker() {
    assert_eq!(taken_for("c", widest_view("d")), 2 + 84 * 4 * 4);
}

/// The first-ranked lister signs the largest variant that is valid for each of 159 liars to cite.
#[test]
fn one_forked_list_does_not_lift_the_limit_on_a_rounds_loads() {
    let mut view = View::new(trial::genesis(&[1; 480]).roster().into(), 0);
    let round_block = |view: &View<Name>, round, list| RoundBlock {
        height: view.at(round),
        time: seconds(0),
        list,
        payload_blocks: [].into(),
    };
    let sign = |view: &mut View<Name>, round_block: &RoundBlock, author| {
        view.take_round_blocks(round_block, &aggregate(MemberId(author), round_block))
            .expect("it is valid");
    };
    let publish = |view: &mut View<Name>, author: MemberId, load, leave| {
        let members = view.voters().clone();
        let digest = Parents(vec![(round_block(view, 0, None).hash(), members.clone())]).digest();
        let list = List { height: view.at(0), author, members, digest, load: Name(load) };
        let list = Checked::sign(list, &crypto(), &trial::member_key(author.index()));
        view.take_list(&list, None, leave).map(|_| list.citation()).ok()
    };
    let first = round_block(&view, 0, None);
    (0..480).for_each(|author| sign(&mut view, &first, author));
    let [forker, honest] = [0, 1].map(|rank| view.listers(0).nth(rank).unwrap());
    let sound = publish(&mut view, honest, String::new(), Leave::Unasked).unwrap();
    let others = (0..480).filter(|&it| it != forker.0);
    for (number, author) in others.clone().take(158).enumerate() {
        let loads = [BULK_BYTES_MAX, HEAVY_BYTES_MAX, LIGHT_BYTES_MAX]
            .map(|it| "!".repeat(it - 2 - number));
        let leave = Leave::Of(MemberId(author));
        let variant = loads
            .into_iter()
            .find_map(|it| publish(&mut view, forker, it, leave))
            .expect("it has room");
        let round_block = round_block(&view, 2, Some(variant));
        sign(&mut view, &round_block, author);
    }
    let usual = round_block(&view, 2, Some(sound));
    others.skip(158).for_each(|author| sign(&mut view, &usual, author));

    let named = view.listable(2).unwrap().0;
    let round_blocks =
        view.round_blocks(2).filter(|(hash, ..)| named.iter().any(|it| it.0 == *hash));
    let lists =
        round_blocks.map(|(_, round_block, _)| view.list(0, round_block.list.unwrap()).unwrap().0);
    let bytes: usize = lists.map(|list| codec::encoded_len(&list.load)).sum();
    let limit = 159 * LIGHT_BYTES_MAX + HEAVY_RANKS * (HEAVY_BYTES_MAX + BULK_BYTES_MAX);
    assert!(bytes <= limit, "an honest list rests on {bytes} bytes of lists");
}

#[test]
fn a_sponsor_that_has_spent_more_than_a_forker_may_and_then_forks_blocks_nothing_within_the_cap() {
    let chains = String::from_iter((0..9).map(|number| chain(0, number)));
    let drawing = draw(&format!("a0 b0 c0 c0'\n{chains}A0 = a0 b0 c0"));
    let (mut view, leave) = (empty_view(0), Leave::Of(member("c")));
    offer(&drawing, &mut view, leave, |it| !["c0'", "A0"].contains(&it));
    assert_eq!(["c0'", "A0"].map(|it| drawing.offer(&mut view, it, leave)), [Ok(()), Ok(())]);
}
