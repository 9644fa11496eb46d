//! Two proposals under one idempotency key, as a node makes them when it has lost its disk.

use tidewatch_fleet::{codec, trial};
use tidewatch_ledger::{Act, Decision, Enclosed, Forward, Refusal};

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
    let new = [("A", lockout("T1")), ("B", lockout("T3")), ("C", dispatch(held, "C1"))];
    let [a, b, c] = new.map(|(key, decision)| fleet.sign_once(1, key, decision));
    let verdicts = [Err(Refusal::Repeated { position: 3 }), Ok(b.id()), Ok(c.id())];
    assert_eq!(fleet.order(&[&a, &b, &c]), verdicts);
}

#[test]
#[should_panic(expected = "it is granted twice")] // Open: outside-23
fn a_repeat_is_not_granted_again_however_many_keys_came_between() {
    let mut fleet = Fleet::of(4);
    let first = fleet.sign_once(0, "K", lockout("T1"));
    assert_eq!(fleet.order(&[&first]), [Ok(first.id())]);
    let release = Decision::Release { lockout: first.id() };
    fleet.decide(0, release.clone()).unwrap();
    for key in 0..4200 {
        let other = fleet.sign_once(0, &key.to_string(), release.clone());
        fleet.order(&[&other]);
    }
    let repeat = fleet.sign_once(0, "K", lockout("T1"));
    assert_ne!(fleet.order(&[&repeat]), [Ok(repeat.id())], "it is granted twice");
}

#[test]
fn a_flood_of_keys_takes_bounded_room_and_leaves_others_their_latest() {
    let mut fleet = Fleet::of(4);
    let first = fleet.sign_once(0, "K", lockout("T1"));
    fleet.order(&[&first]);
    let release = Decision::Release { lockout: first.id() };
    let flood: Vec<_> =
        (0..8000).map(|it| fleet.sign_once(1, &it.to_string(), release.clone())).collect();
    fleet.order(&Vec::from_iter(&flood));
    assert!(codec::encoded_len(&fleet.ledger) < 60_000);
    let repeat = fleet.sign_once(0, "K", lockout("T1"));
    assert_eq!(fleet.order(&[&repeat]), [Err(Refusal::Repeated { position: 1 })]);
}
