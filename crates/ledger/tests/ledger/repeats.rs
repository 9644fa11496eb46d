//! Two proposals under one idempotency key, as a node makes them when it has lost its disk.

use tidewatch_fleet::{MemberId, codec, trial};
use tidewatch_ledger::{
    Act, Decision, Enclosed, Finding, Forward, KeyHash, Once, Proposal, Recall, Refusal,
};

use crate::fleet::{Fleet, dispatch, keys, lockout, retraction};

#[test]
fn a_repeat_does_not_send_a_crew_that_was_cleared_whichever_is_ordered_first() {
    for (first, second) in [(0, 1), (1, 0)] {
        let mut fleet = Fleet::of(4);
        let held = fleet.decide(0, lockout("T1")).unwrap();
        let tries = [(); 2].map(|()| fleet.sign_once(0, "K", dispatch(held, "C1")));
        assert_eq!(fleet.order(&[&tries[first]]), [Ok(tries[first].id())]);
        let withdrawal = Decision::Withdraw(Enclosed::of(&tries[second]));
        assert_eq!(fleet.decide(0, withdrawal), Err(Refusal::Repeated { position: 2 }));
        fleet.decide(0, Decision::Clear { dispatch: tries[first].id() }).unwrap();
        assert_eq!(fleet.order(&[&tries[second]]), [Err(Refusal::Repeated { position: 2 })]);

        let anothers = fleet.sign_once(1, "K", lockout("T2"));
        let retracts = fleet.sign_once(0, "K", retraction("T1"));
        assert_eq!(fleet.order(&[&retracts, &anothers]), [Ok(retracts.id()), Ok(anothers.id())]);
    }
}

#[test]
fn a_withdrawal_stops_a_repeat_too() {
    let mut fleet = Fleet::of(4);
    let [first, second] = [(); 2].map(|()| fleet.sign_once(0, "K", lockout("T1")));
    let withdrawal = fleet.sign(0, Decision::Withdraw(Enclosed::of(&first)));
    assert_eq!(fleet.order(&[&withdrawal]), [Ok(withdrawal.id()), Err(Refusal::Withdrawn)]);
    assert_eq!(fleet.order(&[&second]), [Err(Refusal::Repeated { position: 2 })]);
}

#[test]
fn what_a_retired_key_signed_bars_only_what_it_was_granted() {
    let mut fleet = Fleet::of(4);
    let held = fleet.decide(1, lockout("T0")).unwrap();
    let old = [("A", lockout("T1")), ("B", lockout("T2")), ("C", dispatch(held, "C1"))];
    let old = old.map(|(key, decision)| fleet.sign_once(1, key, decision));
    fleet.enact(Act::Rotate { member: "p002".into(), keys: keys(9), stolen: true }).unwrap();
    for proposal in &old {
        let key = trial::member_key(1).public();
        let forward = Forward { proposal: Enclosed::of(proposal), key };
        let _ = fleet.decide(2, Decision::Forward(forward.into()));
    }
    // Its node must not take them for new, and refuse a repeat for the lockout that it made itself.
    let positions =
        ["A", "B", "C"].map(|it| fleet.ledger.position_under(MemberId(1), KeyHash::of(it)));
    assert_eq!(positions, [3, 4, 5].map(Some));
    let new = [("A", lockout("T1")), ("B", lockout("T3")), ("C", dispatch(held, "C1"))];
    let [a, b, c] = new.map(|(key, decision)| fleet.sign_once(1, key, decision));
    let verdicts = [Err(Refusal::Repeated { position: 3 }), Ok(b.id()), Ok(c.id())];
    assert_eq!(fleet.order(&[&a, &b, &c]), verdicts);
}

/// Member 0 has locked out T1 under the key K and released it, and the ledger has forgotten that key.
fn long_after_a_lockout() -> (Fleet, Proposal) {
    let mut fleet = Fleet::of(4);
    let first = fleet.sign_once(0, "K", lockout("T1"));
    assert_eq!(fleet.order(&[&first]), [Ok(first.id())]);
    let release = Decision::Release { lockout: first.id() };
    fleet.decide(0, release.clone()).unwrap();
    let others = Vec::from_iter((0..4200).map(|key| {
        let once = Once { key: KeyHash::of(&key.to_string()), searched: key + 2 };
        fleet.sign_under(0, once, release.clone())
    }));
    assert_eq!(fleet.order(&Vec::from_iter(&others)).len(), 4200);
    assert_eq!(fleet.ledger.position_under(MemberId(0), KeyHash::of("K")), None);
    (fleet, first)
}

fn recall(fleet: &mut Fleet, author: u16, key: &str, searched: u64, first: Option<u64>) {
    let recall = Recall::Key { key: KeyHash::of(key), searched, first };
    let proposal = fleet.sign(author, Decision::Recall(recall));
    assert_eq!(fleet.order(&[&proposal]), []);
}

/// What `witnesses` say of a key of member 0.
fn find(fleet: &mut Fleet, witnesses: &[u16], key: &str, searched: u64, first: Option<u64>) {
    let finding = Finding { author: MemberId(0), key: KeyHash::of(key), searched, first };
    for &witness in witnesses {
        let proposal = fleet.sign(witness, Decision::Recall(Recall::Others(vec![finding; 2])));
        assert_eq!(fleet.order(&[&proposal]), []);
    }
}

#[test]
fn a_repeat_is_not_granted_again_however_many_keys_came_between() {
    let (mut fleet, _) = long_after_a_lockout();
    let repeat = fleet.sign_once(0, "K", lockout("T1"));
    assert_ne!(fleet.order(&[&repeat]), [Ok(repeat.id())], "it is granted twice");

    let (mut replayed, position) = (fleet.ledger.clone(), fleet.ledger.position());
    recall(&mut fleet, 0, "K", position, Some(1));
    assert_eq!(fleet.order(&[&repeat]), [Err(Refusal::Repeated { position: 1 })]);
    replayed.replay(&fleet.crypto, fleet.time, &fleet.entries[position as usize..]);
    assert_eq!(replayed.order_hash(), fleet.ledger.order_hash());
}

#[test]
fn a_new_key_waits_until_its_own_author_has_searched_all_that_is_forgotten() {
    let (mut fleet, _) = long_after_a_lockout();
    let forgotten = fleet.ledger.keys_forgotten(MemberId(0));
    let [new, anothers] = [0, 1].map(|it| fleet.sign_once(it, "N", lockout(&format!("T{it}"))));
    recall(&mut fleet, 0, "N", forgotten - 1, None);
    recall(&mut fleet, 1, "N", forgotten, None);
    assert_eq!(fleet.order(&[&new, &anothers]), [Ok(anothers.id())]);
    let forgotten = fleet.ledger.keys_forgotten(MemberId(0));
    recall(&mut fleet, 0, "N", forgotten, None);
    let twin = fleet.sign_once(0, "N", lockout("T0"));
    assert_eq!(fleet.order(&[&new, &twin]), [Ok(new.id())], "one recall has served twice");
}

#[test]
fn a_recall_that_came_after_its_proposals_verdict_answers_no_later_repeat() {
    let (mut fleet, first) = long_after_a_lockout();
    let (new, searched) = (fleet.sign_once(0, "N", lockout("T1")), fleet.ledger.position());
    let withdrawal = fleet.sign(0, Decision::Withdraw(Enclosed::of(&new)));
    assert_eq!(fleet.order(&[&withdrawal]), [Ok(withdrawal.id()), Err(Refusal::Withdrawn)]);
    recall(&mut fleet, 0, "N", searched, None);
    let once = |it: u32| Once { key: KeyHash::of(&format!("later {it}")), searched: u64::MAX };
    let release = Decision::Release { lockout: first.id() };
    let later = Vec::from_iter((0..4200).map(|it| fleet.sign_under(0, once(it), release.clone())));
    assert_eq!(fleet.order(&Vec::from_iter(&later)).len(), 4200);
    let repeat = fleet.sign_once(0, "N", lockout("T1"));
    assert_eq!(fleet.order(&[&repeat]), [], "what was withdrawn is granted");
}

#[test]
fn what_waits_is_judged_on_the_word_of_over_a_third_and_of_no_fewer() {
    let (mut fleet, _) = long_after_a_lockout();
    let [repeat, new] =
        [("K", "T1"), ("N", "T2")].map(|it| fleet.sign_once(0, it.0, lockout(it.1)));
    let (mut replayed, end) = (fleet.ledger.clone(), fleet.ledger.position());
    find(&mut fleet, &[1, 1], "K", end, None);
    find(&mut fleet, &[2], "K", end, Some(1));
    assert_eq!(fleet.order(&[&repeat]), []);
    find(&mut fleet, &[3], "K", end, Some(1));
    assert_eq!(fleet.order(&[&repeat]), [Err(Refusal::Repeated { position: 1 })]);

    find(&mut fleet, &[1, 1], "N", end, Some(1));
    find(&mut fleet, &[2], "N", end, None);
    assert_eq!(fleet.order(&[&new]), []);
    find(&mut fleet, &[3], "N", end, None);
    assert_eq!(fleet.order(&[&new]), [Ok(new.id())]);
    replayed.replay(&fleet.crypto, fleet.time, &fleet.entries[end as usize..]);
    assert_eq!(replayed.order_hash(), fleet.ledger.order_hash());
}

#[test]
fn a_liar_neither_lengthens_nor_shortens_an_honest_search() {
    let (mut fleet, _) = long_after_a_lockout();
    let new = fleet.sign_once(0, "N", lockout("T2"));
    let forgotten = fleet.ledger.keys_forgotten(MemberId(0));
    find(&mut fleet, &[1], "N", u64::MAX, None);
    find(&mut fleet, &[2], "N", forgotten - 1, None);
    assert_eq!(fleet.order(&[&new]), []);
    find(&mut fleet, &[1], "N", 0, None);
    find(&mut fleet, &[2, 3], "N", forgotten, None);
    assert_eq!(fleet.order(&[&new]), [Ok(new.id())]);
}

#[test]
fn what_a_thief_has_said_of_anothers_key_goes_with_the_key_that_it_stole() {
    let (mut fleet, _) = long_after_a_lockout();
    let (new, end) = (fleet.sign_once(0, "N", lockout("T2")), fleet.ledger.position());
    find(&mut fleet, &[1], "N", end, Some(1));
    fleet.enact(Act::Rotate { member: "p002".into(), keys: keys(9), stolen: true }).unwrap();
    find(&mut fleet, &[2], "N", end, Some(1));
    assert_eq!(fleet.order(&[&new]), []);
}

#[test]
fn nothing_that_waits_under_a_present_key_can_be_forwarded() {
    let (mut fleet, _) = long_after_a_lockout();
    let held = fleet.decide(0, lockout("T2")).unwrap();
    let [locks, frees] = [lockout("T3"), Decision::Release { lockout: held }]
        .map(|it| fleet.sign_once(0, it.kind(), it));
    let forged = locks.clone().signed_with(&fleet.crypto, &trial::member_key(2));
    for proposal in [&forged, &frees, &locks] {
        let forward = Forward::of(proposal, trial::member_key(0).public()).unwrap();
        let forward = fleet.sign(2, Decision::Forward(forward.into()));
        assert_eq!(fleet.order(&[&forward]), []);
    }
}

#[test]
fn a_withdrawal_waits_only_with_its_nodes_own_try_at_what_does_not_protect() {
    let (mut fleet, _) = long_after_a_lockout();
    let held = fleet.decide(0, lockout("T2")).unwrap();
    let tries = [lockout("T3"), dispatch(held, "C1")].map(|it| fleet.sign_once(0, it.kind(), it));
    let [one, other] = tries
        .map(|it| fleet.sign_once(0, &it.id().to_string(), Decision::Withdraw(Enclosed::of(&it))));
    assert_eq!(fleet.order(&[&one, &other]), [Ok(one.id()), Err(Refusal::Withdrawn)]);
    let position = fleet.ledger.position();
    recall(&mut fleet, 0, "dispatch", position, Some(3));
    assert_eq!(fleet.order(&[&other]), [Err(Refusal::Repeated { position: 3 })]);
}

#[test]
fn of_what_waits_under_a_retired_key_only_a_guard_is_granted_by_way_of_a_forward() {
    let (mut fleet, first) = long_after_a_lockout();
    let [locks, repeat] = ["N", "K"].map(|key| fleet.sign_once(0, key, lockout("T1")));
    let frees = fleet.sign_once(0, "R", Decision::Release { lockout: first.id() });
    let withdraws = fleet.sign(0, Decision::Withdraw(Enclosed::of(&frees)));
    fleet.enact(Act::Rotate { member: "p001".into(), keys: keys(9), stolen: true }).unwrap();
    let [withdraws, forward, repeat] = [&withdraws, &locks, &repeat].map(|proposal| {
        let forward = Forward::of(proposal, trial::member_key(0).public()).unwrap();
        fleet.sign(2, Decision::Forward(forward.into()))
    });
    assert_eq!(fleet.order(&[&withdraws, &forward, &repeat]), [Err(Refusal::KeyReplaced)]);
    let end = fleet.ledger.position();
    find(&mut fleet, &[1, 2], "K", end, Some(1));
    find(&mut fleet, &[1, 2], "N", end, None);
    let verdicts = [Err(Refusal::Repeated { position: 1 }), Ok(locks.id())];
    assert_eq!(fleet.order(&[&repeat, &forward]), verdicts);
}

#[test]
fn a_repeat_that_waits_is_not_granted_by_way_of_a_forward() {
    let (mut fleet, _) = long_after_a_lockout();
    let repeat = fleet.sign_once(0, "K", lockout("T1"));
    let forward = Forward::of(&repeat, trial::member_key(0).public()).unwrap();
    let forward = fleet.sign(2, Decision::Forward(forward.into()));
    assert_ne!(fleet.order(&[&forward]), [Ok(repeat.id())], "it is granted twice");
}

#[test]
fn a_flood_of_keys_takes_bounded_room_and_leaves_others_their_latest() {
    let mut fleet = Fleet::of(4);
    let first = fleet.sign_once(0, "K", lockout("T1"));
    fleet.order(&[&first]);
    let release = Decision::Release { lockout: first.id() };
    let once = |it: u32| Once { key: KeyHash::of(&it.to_string()), searched: u64::MAX };
    let flood: Vec<_> =
        (0..8000).map(|it| fleet.sign_under(1, once(it), release.clone())).collect();
    assert_eq!(fleet.order(&Vec::from_iter(&flood)).len(), 8000);
    assert!(codec::encoded_len(&fleet.ledger) < 60_000);
    let repeat = fleet.sign_once(0, "K", lockout("T1"));
    assert_eq!(fleet.order(&[&repeat]), [Err(Refusal::Repeated { position: 1 })]);
}
