//! Two proposals under one idempotency key, as a node makes them when it has lost its disk.

use tidewatch_fleet::{Genesis, Hash, MemberId, Rules, codec, trial};
use tidewatch_ledger::{
    Act, Decision, Enclosed, Forward, KeyHash, Once, Proposal, Recall, Refusal, Request,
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
fn long_after_a_lockout(rules: Rules) -> Fleet {
    let mut fleet = Fleet::found(Genesis { rules, ..trial::genesis(&[1; 4]) });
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
    fleet
}

/// As a start signs it that knew its member's keys only so far.
fn of_another_start(fleet: &Fleet, number: u64, searched: u64, decision: Decision) -> Proposal {
    let plain = fleet.sign_as(0, 7, number, decision);
    let (key, request) = (trial::member_key(0), plain.request().clone());
    let once = Once { key: KeyHash::of(&"K".repeat(number as usize + 1)), searched };
    Proposal::sign_once(&fleet.crypto, &key, plain.origin(), fleet.time, request, Some(once))
}

#[test]
fn what_may_repeat_a_forgotten_key_is_refused_but_for_a_lockout_under_rules_6() {
    for rules in [6, 7] {
        let mut fleet = long_after_a_lockout(rules);
        let held = fleet.decide(1, lockout("T2")).unwrap();
        let mut replayed = fleet.ledger.clone();
        let spare = of_another_start(&fleet, 0, 0, lockout("T1"));
        let sends = of_another_start(&fleet, 1, 0, dispatch(held, "C1"));
        let verdict = if rules == 6 { Ok(spare.id()) } else { Err(Refusal::TooOld) };
        assert_eq!(fleet.order(&[&spare, &sends]), [verdict, Err(Refusal::TooOld)]);
        let searched = fleet.ledger.keys_forgotten(MemberId(0));
        let sends = of_another_start(&fleet, 2, searched, dispatch(held, "C1"));
        assert_eq!(fleet.order(&[&sends]), [Ok(sends.id())]);
        replayed.replay(&fleet.crypto, fleet.time, &fleet.entries[replayed.position() as usize..]);
        assert_eq!(replayed.order_hash(), fleet.ledger.order_hash());
    }
}

#[test]
fn an_old_lockout_is_refused_if_its_author_claimed_to_know_every_key_as_release_0_2_0_did() {
    let mut fleet = long_after_a_lockout(7);
    let spare = of_another_start(&fleet, 0, u64::MAX, lockout("T1"));
    assert_eq!(fleet.order(&[&spare]), [Err(Refusal::TooOld)]);
}

#[test]
fn a_lock_or_a_revocation_is_refused_only_if_its_like_may_have_been_granted_and_undone() {
    for was_granted in [true, false] {
        let (mut fleet, lockout, _) = Fleet::at_work();
        let (searched, secret) = (fleet.ledger.position(), trial::member_key(0));
        let lock_on = Decision::LockOn { lockout, person: "ada".into() };
        let asked = [("ada", lock_on), ("cat", Decision::Revoke { person: "bo".into() })];
        let tries = |fleet: &mut Fleet, start| {
            Vec::from_iter((0..).zip(asked.clone()).map(|(number, (signer, decision))| {
                let origin = fleet.sign_as(0, start, number, decision.clone()).origin();
                let request: Request = fleet.signed(0, &[signer], decision);
                let once = Some(Once { key: KeyHash::of(signer), searched });
                Proposal::sign_once(&fleet.crypto, &secret, origin, fleet.time, request, once)
            }))
        };
        let (on_a_backup, repeats) = (tries(&mut fleet, 7), tries(&mut fleet, 1007));
        if was_granted {
            let lock = fleet.order(&[&repeats[0], &repeats[1]])[0].clone().unwrap();
            fleet.ask(1, &["ada"], Decision::LockOff { lock }).unwrap();
            fleet.enrol_again("bo");
        }
        let release = Decision::Release { lockout: Hash::ZERO };
        let flood = Vec::from_iter(
            (0..4200).map(|it| fleet.sign_once(0, &it.to_string(), release.clone())),
        );
        fleet.order(&Vec::from_iter(&flood));
        for late in &on_a_backup {
            let verdict = if was_granted { Err(Refusal::TooOld) } else { Ok(late.id()) };
            assert_eq!(fleet.order(&[late]), [verdict]);
        }
    }
}

#[test]
fn the_tail_of_a_backlog_is_granted_though_its_head_is_forgotten() {
    let mut fleet = long_after_a_lockout(7);
    let searched = fleet.ledger.position();
    let backlog =
        (0..40).map(|it| of_another_start(&fleet, it, searched, lockout(&format!("B{it}"))));
    let backlog = Vec::from_iter(backlog);
    fleet.order(&Vec::from_iter(&backlog[..30]));
    let release = Decision::Release { lockout: Hash::ZERO };
    let flood =
        Vec::from_iter((0..4200).map(|it| fleet.sign_once(1, &it.to_string(), release.clone())));
    fleet.order(&Vec::from_iter(&flood));
    assert!(fleet.ledger.keys_forgotten(MemberId(0)) > searched);
    assert_eq!(fleet.order(&Vec::from_iter(&backlog[30..])).iter().flatten().count(), 10);
}

#[test]
fn a_recall_that_rules_5_left_pending_is_spent_and_leaves_no_entry() {
    let mut fleet = Fleet::of(4);
    let recall = Recall::Key { key: KeyHash::of("K"), searched: 9, first: Some(1) };
    let (recall, first) =
        (fleet.sign(0, Decision::Recall(recall)), fleet.sign_once(0, "K", lockout("T1")));
    assert_eq!(fleet.order(&[&recall, &first]), [Ok(first.id())]);
    assert!(fleet.ledger.is_spent(&recall));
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
