use std::time::Duration;

use tidewatch_fleet::{Hash, MemberId, Standing, Stewards, trial};
use tidewatch_ledger::{Act, Decision, LIABLE_FOR, Refusal, Vouch};

use crate::fleet::{DAY, Fleet, admit, keys, lockout};

fn weigh(member: &str, weight: u32) -> Act {
    Act::Weight { member: member.into(), weight }
}

fn expel(fleet: &Fleet, member: u16, key: usize) -> Decision {
    Decision::Expel(vec![fleet.fork(member, &trial::member_key(key))])
}

#[test]
fn a_motion_needs_two_different_current_stewards() {
    let mut fleet = Fleet::of(6);
    for stewards in [&[0][..], &[0, 0], &[0, 9]] {
        let motion = fleet.motion(admit(6, 1), stewards);
        assert_eq!(fleet.decide(0, motion), Err(Refusal::NotApproved { approvals: 1, needed: 2 }));
    }
    let by_the_old = fleet.motion(admit(6, 1), &[0, 1]);
    let keys = [1, 8, 9].map(|index| trial::steward_key(index).public()).into();
    fleet.enact(Act::Stewards(Stewards { keys, needed: 2 })).unwrap();
    assert_eq!(fleet.decide(0, by_the_old), Err(Refusal::NotApproved { approvals: 1, needed: 2 }));

    let by_the_new = fleet.motion(admit(6, 1), &[8, 9]);
    fleet.decide(0, by_the_new).unwrap();
    fleet.decide(6, lockout("T1")).unwrap();
    assert_eq!(fleet.ledger.roster().epoch, 2);
}

#[test]
fn approvals_cover_the_whole_motion_and_one_fleet() {
    let mut fleet = Fleet::of(6);
    let Decision::Motion(mut altered) = fleet.motion(admit(6, 1), &[0, 1]) else { panic!() };
    altered.motion.act = admit(7, 1);
    for motion in [Decision::Motion(altered), Fleet::of(5).motion(admit(6, 1), &[0, 1])] {
        assert_eq!(fleet.decide(0, motion), Err(Refusal::NotApproved { approvals: 0, needed: 2 }));
    }
}

#[test]
fn an_approval_is_judged_once_even_if_it_was_refused() {
    let mut fleet = Fleet::of(6);
    let (granted, refused) =
        (fleet.motion(weigh("p002", 2), &[0, 1]), fleet.motion(weigh("p007", 2), &[0, 1]));
    fleet.decide(0, granted.clone()).unwrap();
    assert_eq!(fleet.decide(0, refused.clone()), Err(Refusal::NoSuchMember));
    fleet.enact(weigh("p002", 1)).unwrap();
    fleet.enact(admit(6, 1)).unwrap();
    for replayed in [granted.clone(), refused] {
        assert!(matches!(fleet.decide(0, replayed), Err(Refusal::ApprovalUsed { .. })));
    }
    fleet.wait(DAY);
    fleet.enact(weigh("p003", 2)).unwrap();
    assert_eq!(fleet.decide(0, granted), Err(Refusal::MotionLapsed));
}

#[test]
fn one_head_moves_at_most_a_third_of_the_weight_and_one_epoch() {
    let mut fleet = Fleet::of(6);
    assert_eq!(fleet.enact(admit(6, 3)), Err(Refusal::TooMuchWeight { moved: 3, allowed: 2 }));
    assert_eq!(fleet.ledger.roster().epoch, 0);

    let rotate = Act::Rotate { member: "p002".into(), keys: keys(20), stolen: false };
    let together = [admit(6, 1), rotate, Act::Remove { member: "p003".into() }].map(|act| {
        let motion = fleet.motion(act, &[0, 1]);
        fleet.sign(0, motion)
    });
    let verdicts = fleet.order(&together.each_ref());
    assert_eq!(verdicts[2], Err(Refusal::TooMuchWeight { moved: 3, allowed: 2 }));
    assert_eq!((fleet.ledger.roster().epoch, fleet.weights()), (1, vec![1; 7]));
}

#[test]
fn no_motion_leaves_a_fleet_that_could_never_decide_again() {
    let (mut fleet, member) = (Fleet::of(1), "p001".to_string());
    let rotate = Act::Rotate { member: member.clone(), keys: keys(20), stolen: false };
    for act in [rotate.clone(), weigh(&member, 0), Act::Address { member, address: None }] {
        assert_eq!(fleet.enact(act), Err(Refusal::UnsoundRoster));
    }
    // Now another platform stays, but nobody who could attest to the change.
    fleet.enact(admit(1, 0)).unwrap();
    assert_eq!(fleet.enact(rotate), Err(Refusal::TooMuchWeight { moved: 1, allowed: 0 }));
}

#[test]
fn no_name_or_key_is_ever_used_twice() {
    let mut fleet = Fleet::of(6);
    fleet.enact(Act::Remove { member: "p006".into() }).unwrap();
    let (member, keys) = ("p006".to_string(), keys(5));
    assert_eq!(fleet.enact(admit(5, 1)), Err(Refusal::UnsoundRoster));
    assert_eq!(fleet.enact(Act::Readmit { member, keys, weight: 1 }), Err(Refusal::UnsoundRoster));
    assert_eq!(fleet.decide(5, lockout("T1")), Err(Refusal::NotAMember));
}

#[test]
fn keys_enter_the_roster_only_with_proof_of_possession() {
    let mut fleet = Fleet::of(6);
    fleet.enact(Act::Remove { member: "p006".into() }).unwrap();
    let mut keys = keys(20);
    keys.sum_key = trial::member(0, 1).sum_key;
    for act in [
        Act::Admit { member: "p007".into(), keys: keys.clone(), weight: 1, address: None },
        Act::Rotate { member: "p002".into(), keys: keys.clone(), stolen: false },
        Act::Readmit { member: "p006".into(), keys, weight: 1 },
    ] {
        assert_eq!(fleet.enact(act), Err(Refusal::UnsoundRoster));
    }
}

#[test]
fn a_retired_key_decides_nothing_and_its_proposals_can_be_signed_again() {
    let mut fleet = Fleet::of(6);
    let (pending, new_key) = (fleet.sign(1, lockout("T1")), trial::member_key(20));
    fleet.enact(Act::Rotate { member: "p002".into(), keys: keys(20), stolen: false }).unwrap();
    assert_eq!(fleet.order(&[&pending]), []);
    let again = pending.clone().signed_with(&fleet.crypto, &new_key);
    assert_eq!(fleet.order(&[&again]), [Ok(pending.id())]);
}

#[test]
fn a_forker_is_expelled_once_and_its_lockouts_stay() {
    let mut fleet = Fleet::of(4);
    let held = fleet.decide(3, lockout("T1")).unwrap();
    let reports = [0, 1, 2].map(|author| fleet.sign(author, expel(&fleet, 3, 3)));
    fleet.wait(DAY * 3650);
    assert_eq!(fleet.order(&reports.each_ref()), [Ok(reports[0].id())]);
    assert_eq!((fleet.weights(), fleet.ledger.convictions()), (vec![1, 1, 1, 0], 1));
    assert_eq!(fleet.decide(3, Decision::Release { lockout: held }), Err(Refusal::NotAMember));
    assert_eq!(fleet.ledger.lockouts().count(), 1);
}

#[test]
fn a_liar_can_not_frame_a_member_with_its_own_fork() {
    let mut fleet = Fleet::of(4);
    let framing = fleet.sign(3, expel(&fleet, 1, 3));
    assert_eq!(fleet.order(&[&framing]), []);
    assert_eq!(fleet.weights(), [1; 4]);
}

#[test]
fn a_replaced_key_convicts_for_ten_minutes_unless_the_stewards_forgive_it() {
    let rotate = |key, stolen| Act::Rotate { member: "p006".into(), keys: keys(key), stolen };
    let convicts = |acts: &[Act], after| {
        let mut fleet = Fleet::of(6);
        acts.iter().for_each(|act| _ = fleet.enact(act.clone()).unwrap());
        fleet.wait(after);
        let accusation = fleet.sign(0, expel(&fleet, 5, 5));
        fleet.order(&[&accusation]);
        fleet.weights()[5] == 0
    };
    let second = Duration::from_secs(1);
    assert!(convicts(&[rotate(20, false)], LIABLE_FOR));
    assert!(convicts(&[rotate(20, false), rotate(21, false)], LIABLE_FOR / 2));
    assert!(!convicts(&[rotate(20, false)], LIABLE_FOR + second));
    assert!(!convicts(&[rotate(20, false), rotate(21, true)], second));
    let readmit = Act::Readmit { member: "p006".into(), keys: keys(21), weight: 1 };
    assert!(!convicts(
        &[rotate(20, false), Act::Remove { member: "p006".into() }, readmit],
        second
    ));
}

#[test]
fn a_key_that_was_replaced_as_stolen_or_by_a_readmission_convicts_nobody() {
    let mut fleet = Fleet::of(6);
    let member = "p006".to_string();
    fleet.enact(Act::Rotate { member: member.clone(), keys: keys(20), stolen: true }).unwrap();
    let by_retired_key = fleet.sign(0, expel(&fleet, 5, 5));
    assert_eq!((fleet.order(&[&by_retired_key]), fleet.weights()), (vec![], vec![1; 6]));
    fleet.decide(0, expel(&fleet, 5, 20)).unwrap();
    fleet.enact(Act::Readmit { member, keys: keys(21), weight: 1 }).unwrap();

    let old_news = [5, 20].map(|key| fleet.sign(0, expel(&fleet, 5, key)));
    assert_eq!(fleet.order(&old_news.each_ref()), []);
    fleet.decide(0, expel(&fleet, 5, 21)).unwrap();
    assert_eq!(fleet.ledger.roster().get(MemberId(5)).unwrap().standing, Standing::Expelled);
}

#[test]
fn each_member_has_one_say_for_each_retirement() {
    let mut fleet = Fleet::of(6);
    let vouch = |fleet: &mut Fleet, voucher, retired_keys, snapshot: u8| {
        let vouch =
            Vouch { member: MemberId(5), retired_keys, snapshots: vec![Hash([snapshot; 32])] };
        let proposal = fleet.sign(voucher, Decision::Vouch(vouch));
        assert_eq!(fleet.order(&[&proposal]), []);
        fleet.ledger.vouches().snapshots().contains(&(MemberId(5), Hash([snapshot; 32]).half()))
    };
    assert!(!vouch(&mut fleet, 0, 0, 1) && !vouch(&mut fleet, 0, 1, 2), "no key is retired yet");
    fleet.enact(Act::Remove { member: "p006".into() }).unwrap();
    assert!(vouch(&mut fleet, 0, 1, 3) && vouch(&mut fleet, 1, 1, 4));
    assert!(!vouch(&mut fleet, 0, 1, 5), "a second say");
    assert!(!vouch(&mut fleet, 5, 1, 6), "the removed member's own");

    fleet.enact(Act::Readmit { member: "p006".into(), keys: keys(20), weight: 1 }).unwrap();
    assert!(!vouch(&mut fleet, 0, 1, 7), "readmission retires no further key");
    fleet.enact(Act::Rotate { member: "p006".into(), keys: keys(21), stolen: false }).unwrap();
    assert!(!vouch(&mut fleet, 0, 1, 8) && vouch(&mut fleet, 0, 2, 9), "a late vouch costs no say");
    let own = (10..30).filter(|&snapshot| vouch(&mut fleet, 5, 2, snapshot));
    assert!(own.eq(10..26), "a member has sixteen for its own retired key");
}

#[test]
fn one_head_changes_no_more_members_than_a_succession_can_carry() {
    let mut fleet = Fleet::found(trial::genesis(&[&[1], &[0; 999][..]].concat()));
    let mut remove = |index| {
        let motion = fleet.motion(Act::Remove { member: trial::member(index, 0).name }, &[0, 1]);
        fleet.sign(0, motion)
    };
    let motions: Vec<_> = (1..1000).map(&mut remove).collect();
    let verdicts = fleet.order(&Vec::from_iter(&motions));
    assert!(verdicts[..400].iter().all(Result::is_ok));
    assert_eq!(verdicts.last(), Some(&Err(Refusal::TooManyChanges)));
    assert!(tidewatch_fleet::codec::encoded_len(&fleet.successions[0]) < 200 * 1024);
}
