//! The stewards set a wrong agreed time right, and nothing that had expired comes back.

use tidewatch_fleet::Timestamp;
use tidewatch_fleet::{Hash, MemberId};
use tidewatch_ledger::{
    Act, Decision, Refusal, Request, UnverifiedProposal, deadlines, judging_time,
};

use crate::fleet::{DAY, Fleet, MINUTE, dispatch, lockout, retraction};
use crate::proving_dead::proving;

/// The stewards draft it by their own clock, which is right, and then the fleet's are put right.
fn after_a_year_ahead(fleet: &mut Fleet, meanwhile: impl FnOnce(&mut Fleet)) -> Decision {
    let motion = fleet.motion(Act::SetTime { to: fleet.time }, &[0, 1]);
    let (right, epoch) = (fleet.time, fleet.ledger.roster().epoch);
    fleet.wait(DAY * 365);
    fleet.order(&[]);
    meanwhile(fleet);
    fleet.time = right;
    let proposal = fleet.sign(0, motion.clone());
    assert_eq!(fleet.ledger.screen(MemberId(0), proposal.request(), right, [].into_iter()), Ok(()));
    assert_eq!(fleet.order(&[&proposal]), [Ok(proposal.id())]);
    assert!(fleet.ledger.agreed_time() <= right && fleet.ledger.roster().epoch == epoch + 1);
    motion
}

#[test]
fn a_motion_to_set_the_time_does_not_lapse_and_serves_once_and_work_goes_on() {
    let (mut fleet, id, crew) = Fleet::at_work();
    let motion = after_a_year_ahead(&mut fleet, |_| {});
    assert_eq!(fleet.ledger.times_set(), 1);
    fleet.ask(0, &["sam"], Decision::Clear { dispatch: crew }).unwrap();
    fleet.ask(0, &["sam"], Decision::Release { lockout: id }).unwrap();
    fleet.wait(DAY * 30);
    fleet.enact(Act::Weight { member: "p002".into(), weight: 1 }).unwrap();
    assert_eq!(fleet.decide(0, motion).unwrap_err().code(), "approval_used");
    let alone = fleet.motion(Act::SetTime { to: fleet.time }, &[0]);
    assert_eq!(fleet.decide(0, alone).unwrap_err().code(), "not_approved");
    assert_eq!(fleet.ledger.times_set(), 1);
}

#[test]
fn what_frees_and_was_not_judged_is_void_and_what_protects_stands() {
    let (mut fleet, id, _) = Fleet::at_work();
    let lock = fleet.lock_on(id, "ada");
    let off = fleet.signed(2, &["ada"], Decision::LockOff { lock });
    let on = fleet.signed(2, &["bo"], Decision::LockOn { lockout: id, person: "bo".into() });
    let no = fleet.signed(2, &["bo"], retraction("T002"));
    after_a_year_ahead(&mut fleet, |_| {});
    // Its node can name the setting, but not in what Ada signed.
    let after = fleet.ledger.receipt(MemberId(2), &off.decision);
    assert_eq!(fleet.submit(2, Request { after, ..off }), Err(Refusal::TimeWasSet));
    [on, no].into_iter().for_each(|it| _ = fleet.submit(2, it).unwrap());
    fleet.ask(2, &["ada"], Decision::LockOff { lock }).unwrap();
}

#[test]
fn each_setting_of_the_time_voids_pending_releases_by_tokens_and_overrides_by_stewards() {
    let mut fleet = Fleet::of(4);
    let id = fleet.decide(1, lockout("T1")).unwrap();
    for _ in 0..2 {
        let overriding = fleet.motion(Act::Override { grant: fleet.grant(id) }, &[0, 1]);
        let pending = [fleet.sign(0, overriding), fleet.sign(1, Decision::Release { lockout: id })];
        after_a_year_ahead(&mut fleet, |_| {});
        assert_eq!(fleet.order(&pending.each_ref()), vec![Err(Refusal::TimeWasSet); 2]);
    }
    fleet.decide(1, Decision::Release { lockout: id }).unwrap();
}

#[test]
fn a_motion_that_was_judged_and_forgotten_does_not_serve_again() {
    let mut fleet = Fleet::of(4);
    let weigh =
        |fleet: &mut Fleet| fleet.motion(Act::Weight { member: "p002".into(), weight: 1 }, &[0, 1]);
    let (granted, lapsed) = (weigh(&mut fleet), weigh(&mut fleet));
    fleet.decide(0, granted.clone()).unwrap();
    after_a_year_ahead(&mut fleet, |it| {
        assert_eq!(it.decide(0, lapsed.clone()), Err(Refusal::MotionLapsed))
    });
    for again in [granted, lapsed] {
        assert_eq!(fleet.decide(0, again), Err(Refusal::MotionLapsed));
    }
    let fresh = weigh(&mut fleet);
    fleet.decide(0, fresh).unwrap();
}

#[test]
fn nothing_that_was_granted_meanwhile_lasts_a_year_longer() {
    let (mut fleet, ..) = Fleet::at_work();
    let due = fleet.live().dispatch.as_ref().unwrap().due;
    after_a_year_ahead(&mut fleet, |fleet| {
        let id: Hash = fleet.ask(0, &["sue"], lockout("T001")).unwrap();
        fleet.ask(0, &["sue"], dispatch(id, "C2")).unwrap();
        fleet.ask(0, &["sue", "cat"], proving(fleet, "sue")).unwrap();
    });
    let dues = Vec::from_iter(fleet.ledger.lockouts().map(|it| it.dispatch.as_ref().unwrap().due));
    assert!(
        dues[0] <= fleet.time.after(DAY / 2) && dues[0] > fleet.time.after(DAY / 2 - MINUTE * 2)
    );
    assert_eq!((dues[1], fleet.live().basis(fleet.time)), (due, None));
}

#[test]
fn a_deadline_moves_by_the_error_however_long_its_crew_was_out_or_the_stewards_took() {
    let error = MINUTE * 60;
    for (out_for, stewards_take) in [(10, 0), (200, 0), (10, 300)] {
        let (mut fleet, ..) = Fleet::at_work();
        let due = |fleet: &Fleet| fleet.live().dispatch.as_ref().unwrap().due;
        let right = due(&fleet).before(error);
        fleet.wait(MINUTE * out_for);
        let motion = fleet.motion(Act::SetTime { to: fleet.time.before(error) }, &[0, 1]);
        fleet.wait(MINUTE * stewards_take);
        fleet.submit(0, Request::by("desk", motion).dated_by(fleet.time.before(error))).unwrap();
        assert_eq!(due(&fleet), right, "out for {out_for} min, and they take {stewards_take}");
    }
}

#[test]
fn a_turbine_whose_proving_it_ends_needs_a_report() {
    let (mut fleet, ..) = Fleet::at_work();
    fleet.ask(0, &["sam", "cat"], proving(&fleet, "sam")).unwrap();
    fleet.enact(Act::SetTime { to: fleet.time }).unwrap();
    assert_eq!(fleet.live().basis(fleet.time), None);
}

#[test]
fn a_later_time_is_left_for_the_voters_to_bring() {
    let mut fleet = Fleet::of(4);
    fleet.enact(Act::SetTime { to: fleet.time.after(DAY * 365) }).unwrap();
    assert_eq!((fleet.ledger.agreed_time(), fleet.ledger.times_set()), (fleet.time, 1));
}

#[test]
fn a_motion_that_came_and_lapsed_on_the_wrong_time_bars_no_new_one() {
    let mut fleet = Fleet::of(4);
    let weigh =
        |fleet: &mut Fleet| fleet.motion(Act::Weight { member: "p002".into(), weight: 1 }, &[0, 1]);
    let mut granted = None;
    after_a_year_ahead(&mut fleet, |fleet| {
        let motion = granted.insert(weigh(fleet));
        fleet.decide(0, motion.clone()).unwrap();
        fleet.wait(DAY * 30);
        fleet.order(&[]);
    });
    let fresh = weigh(&mut fleet);
    fleet.decide(0, fresh).unwrap();
    assert_eq!(fleet.decide(0, granted.unwrap()).unwrap_err().code(), "approval_used");
}

#[test]
fn voters_that_do_not_know_the_time_void_what_frees_and_end_a_proving_and_move_no_date() {
    for is_from_before in [true, false] {
        let (mut fleet, id, _) = Fleet::at_work();
        let lock = fleet.lock_on(id, "ada");
        fleet.ask(0, &["sue", "cat"], proving(&fleet, "sue")).unwrap();
        let off = fleet.signed(2, &["ada"], Decision::LockOff { lock });
        let on = fleet.signed(2, &["bo"], Decision::LockOn { lockout: id, person: "bo".into() });
        let load = [off, on].map(|it| UnverifiedProposal::from(&fleet.sign_request(2, it)));
        let stood = fleet.ledger.agreed_time();
        let time = if is_from_before { stood } else { Timestamp::UNKNOWN };
        let time = judging_time(time, deadlines(time, &load).pop());
        let entries = fleet.ledger.apply(&fleet.crypto, time, load);
        let verdicts = Vec::from_iter(entries.into_iter().map(|it| (it.refusal, it.agreed_time)));
        assert_eq!(verdicts, [(Some(Refusal::TimeWasSet), stood), (None, stood)]);
        assert_eq!(fleet.live().proved_dead, None);
        fleet.ask(2, &["ada"], Decision::LockOff { lock }).unwrap();
    }
}

#[test]
fn a_deadline_that_was_extended_on_the_wrong_time_moves_back_though_its_crew_was_sent_before() {
    let (mut fleet, _, crew) = Fleet::at_work();
    after_a_year_ahead(&mut fleet, |fleet| fleet.extend_by(crew, MINUTE * 10));
    let due = fleet.live().dispatch.as_ref().unwrap().due;
    assert!((fleet.time..=fleet.time.after(MINUTE * 11)).contains(&due), "{due:?}");
}

#[test]
fn a_motion_is_left_pending_by_voters_that_do_not_know_the_time_and_judged_by_the_next() {
    for (outage, refusal) in [(MINUTE, None), (DAY * 365, Some(Refusal::MotionLapsed))] {
        let mut fleet = Fleet::of(4);
        let motion = fleet.motion(Act::Weight { member: "p002".into(), weight: 1 }, &[0, 1]);
        let motion = fleet.sign(0, motion);
        fleet.wait(outage);
        assert_eq!(fleet.ledger.apply(&fleet.crypto, Timestamp::UNKNOWN, [&motion]), []);
        assert_eq!(fleet.order(&[&motion]), [refusal.map_or(Ok(motion.id()), Err)]);
    }
}
