//! A supervisor stops work, and only a controller's resume lifts that.

use tidewatch_fleet::{Genesis, Hash, MemberId, codec, trial};
use tidewatch_ledger::{
    Amendment, Basis, Decision, Enclosed, KeyHash, Ledger, Once, Proposal, Refusal, Register,
    Request, Turbine, split_reference, words,
};

use crate::fleet::{DAY, Fleet, MINUTE, dispatch, lockout, retraction};
use crate::groups::{in_groups, string};
use crate::refounding::draft;
use crate::site::{founding, turbine};

pub fn stop(group: Option<&str>) -> Decision {
    Decision::StopWork { group: group.map(String::from) }
}

fn resume(stop: Hash, group: Option<&str>) -> Decision {
    Decision::Resume { stop, group: group.map(String::from) }
}

#[test]
fn a_stop_refuses_crews_and_permits_and_blocks_nothing_that_protects_or_ends_work() {
    let (mut fleet, id, crew) = Fleet::safe_at_work();
    let stop = fleet.ask(1, &["sue"], stop(None)).unwrap();
    let stopped = Err(Refusal::WorkStopped { stop });
    assert_eq!(fleet.ledger.basis_to_board(fleet.live(), fleet.time), None);
    let lock = fleet.lock_on(id, "ada");
    assert_eq!(fleet.last_permit(), None);
    let relief = Decision::Relieve { dispatch: crew, crew: "C2".into() };
    assert_eq!(fleet.ask(0, &["sam"], relief), stopped);

    let both = Request::by("desk", Decision::lockout_and_dispatch("T001", "C2".into()));
    let mut both = both.locking_out("T001".into(), fleet.time);
    fleet.sign_as_person(0, "sam", &mut both);
    assert_eq!(fleet.submit(0, both), stopped);
    let other = fleet.ask(0, &["sam"], lockout("T001")).unwrap();
    assert_eq!(fleet.ask(0, &["sam"], dispatch(other, "C2")), stopped);

    fleet.decide(0, retraction("T002")).unwrap();
    fleet.ask(0, &["ada"], Decision::LockOff { lock }).unwrap();
    fleet.ask(0, &["sam"], Decision::Clear { dispatch: crew }).unwrap();
    fleet.ask(0, &["sam"], Decision::Release { lockout: id }).unwrap();
    assert_eq!(fleet.ledger.stop_on("T002").map(|it| &*it.by), Some("sue"));
}

#[test]
fn only_a_controllers_timely_resume_that_names_a_stop_lifts_that_stop() {
    let mut fleet = Fleet::with(&string());
    let [first, second] = ["sam", "sue"].map(|it| fleet.ask(0, &[it], stop(Some("s-01"))).unwrap());
    let lift = |id| resume(id, Some("S1"));
    assert_eq!(fleet.ask(0, &["sam"], lift(first)), Err(Refusal::NotController));
    assert_eq!(fleet.decide(0, lift(first)), Err(Refusal::SignatureNeeded));
    assert_eq!(fleet.ask(0, &["cat"], resume(first, None)), Err(Refusal::NotAsSigned));
    assert_eq!(fleet.ask(0, &["cat"], lift(Hash::ZERO)), Err(Refusal::NoSuchStop));
    let late = fleet.signed(0, &["cat"], lift(first));
    fleet.wait(3 * MINUTE);
    assert_eq!(fleet.submit(0, late), Err(Refusal::Expired));

    fleet.ask(0, &["cat"], lift(first)).unwrap();
    assert_eq!(fleet.ledger.stop_on("T001").map(|it| it.id), Some(second));
    fleet.ask(0, &["cy"], lift(second)).unwrap();
    assert_eq!(fleet.ledger.stops().count(), 0);
    fleet.send_crew("T001");
}

#[test]
fn a_stop_never_expires_and_can_not_be_withdrawn() {
    let mut fleet = Fleet::with(&founding());
    let (mut request, _) = fleet.draft(0, stop(None));
    request.expires_in = Some(MINUTE);
    fleet.sign_as_person(0, "sam", &mut request);
    let pending = fleet.sign_request(0, request);
    let withdrawal = Decision::Withdraw(Enclosed::of(&pending));
    assert_eq!(fleet.ask(0, &["sam"], withdrawal), Err(Refusal::NotWithdrawable));
    fleet.wait(3 * DAY);
    assert_eq!(fleet.order(&[&pending]), [Ok(pending.id())]);
}

#[test]
fn a_pending_stop_counts_only_with_a_supervisors_unspent_signature_and_changes_no_verdict() {
    let mut fleet = Fleet::with(&founding());
    let id = fleet.ask(0, &["sam"], lockout("T001")).unwrap();
    for signers in [&[][..], &["ada"], &["sam:ada"]] {
        let request = fleet.signed(1, signers, stop(None));
        let forged = fleet.sign_request(1, request);
        assert_eq!(fleet.ledger.would_stop(&forged), None, "{signers:?}");
    }
    let request = fleet.signed(1, &["sam"], stop(None));
    let [pending, replayed] = [(); 2].map(|()| fleet.sign_request(1, request.clone()));
    let elsewhere = fleet.sign_request(2, request);
    assert_eq!(fleet.ledger.would_stop(&pending).map(|it| it.id), Some(pending.id()));
    assert_eq!(fleet.ledger.would_stop(&elsewhere), None);

    let sending = fleet.signed(0, &["sam"], dispatch(id, "C1"));
    let screened = fleet.ledger.screen(MemberId(0), &sending, fleet.time, [&pending].into_iter());
    assert_eq!(screened, Err(Refusal::WorkStopped { stop: pending.id() }));
    fleet.submit(0, sending).unwrap();

    fleet.order(&[&pending]).remove(0).unwrap();
    fleet.ask(0, &["cat"], resume(pending.id(), None)).unwrap();
    assert_eq!([&pending, &replayed].map(|it| fleet.ledger.would_stop(it)), [None, None]);
    assert_eq!(fleet.order(&[&replayed]), [Err(Refusal::SignatureUsed)]);
    assert_eq!(fleet.ledger.refused_stops().count(), 0);
}

#[test]
fn a_stop_goes_before_a_dispatch_of_the_same_head() {
    let mut fleet = Fleet::with(&founding());
    let id = fleet.ask(0, &["sam"], lockout("T001")).unwrap();
    let [sending, stop] = [dispatch(id, "C1"), stop(None)].map(|decision| {
        let request = fleet.signed(0, &["sam"], decision);
        fleet.sign_request(0, request)
    });
    let verdicts = fleet.order(&[&sending, &stop]);
    assert_eq!(verdicts, [Ok(stop.id()), Err(Refusal::WorkStopped { stop: stop.id() })]);
}

#[test]
fn a_refused_stop_is_an_alarm_until_a_stop_of_its_area_is_granted() {
    let mut fleet = Fleet::with(&string());
    let request = fleet.signed(0, &["sam"], stop(Some("S1")));
    fleet.ask(0, &["cat"], Decision::Revoke { person: "sam".into() }).unwrap();
    assert_eq!(fleet.submit(0, request).unwrap_err().code(), "bad_signature");
    assert_eq!(fleet.ask(0, &["sue"], stop(Some("S9"))).unwrap_err().code(), "unknown_group");
    let areas =
        |it: &Fleet| Vec::from_iter(it.ledger.refused_stops().map(|it| it.1.turbine.clone()));
    assert_eq!(areas(&fleet), ["group S1", "group S9"]);
    assert_eq!(fleet.ledger.unheeded().count(), 0);
    fleet.ask(0, &["sue"], stop(Some("s1"))).unwrap();
    assert_eq!(areas(&fleet), ["group S9"]);
    fleet.ask(0, &["sue"], stop(None)).unwrap();
    assert!(areas(&fleet).is_empty());
}

#[test]
fn a_stop_that_is_refused_for_another_requests_idempotency_key_is_an_alarm() {
    let mut fleet = Fleet::with(&founding());
    let under_one_key = [lockout("T001"), stop(None)].map(|decision| {
        let request = fleet.signed(0, &["sam"], decision);
        let (origin, once) = (
            fleet.sign_request(0, request.clone()).origin(),
            Once { key: KeyHash::of("k"), searched: 0 },
        );
        Proposal::sign_once(
            &fleet.crypto,
            &trial::member_key(0),
            origin,
            fleet.time,
            request,
            Some(once),
        )
    });
    let verdicts = under_one_key.map(|it| fleet.order(&[&it]).remove(0).map(drop));
    assert_eq!(verdicts, [Ok(()), Err(Refusal::Repeated { position: 1 })]);
    assert_eq!(fleet.ledger.refused_stops().count(), 1);
}

#[test]
fn a_stop_of_a_group_covers_every_turbine_that_has_been_in_it_since_and_outlives_a_refounding() {
    let mut fleet = Fleet::with(&string());
    fleet.ask(0, &["sam"], stop(Some("S1"))).unwrap();
    let stopped = |it: &Fleet| ["T001", "t1", "T003"].map(|name| it.ledger.stop_on(name).is_some());
    assert_eq!(stopped(&fleet), [true, true, false]);
    let turbines = vec![in_groups("T001", &[]), in_groups("T003", &["S1"])];
    fleet.change(Amendment { turbines, ..Amendment::default() }).unwrap();
    assert_eq!(stopped(&fleet), [true; 3]);
    let (turbines, remove_turbines) = (vec![in_groups("T-1", &[])], vec!["T001".into()]);
    fleet.change(Amendment { turbines, remove_turbines, ..Amendment::default() }).unwrap();
    let refounding = draft(&fleet, &["p003", "p004"]);
    assert_eq!(stopped(&fleet.followed_by(refounding)), [true; 3]);
}

#[test]
fn a_stop_covers_the_turbines_that_left_its_group_after_its_draft_and_none_that_left_before() {
    let mut fleet = Fleet::with(&string());
    let regroup = |fleet: &mut Fleet, name, group| {
        let turbines = vec![in_groups(name, &[group])];
        fleet.change(Amendment { turbines, ..Amendment::default() }).unwrap();
    };
    regroup(&mut fleet, "T001", "S9");
    let request = fleet.signed(1, &["sam"], stop(Some("S1")));
    let pending = fleet.sign_request(1, request);
    regroup(&mut fleet, "T002", "S9");
    assert!(fleet.ledger.would_stop(&pending).unwrap().turbines.iter().eq(["T002"]));
    fleet.order(&[&pending]).remove(0).unwrap();
    assert!(fleet.ledger.stops().flat_map(|it| &it.turbines).eq(["T002"]));
    assert_eq!(fleet.ask(0, &["sam"], stop(Some("S1"))).unwrap_err().code(), "unknown_group");
}

#[test]
fn a_lock_that_was_hung_during_a_stop_gets_its_permit_from_one_renewal_after_the_resume() {
    let (mut fleet, lockout, _) = Fleet::safe_at_work();
    let renew = |fleet: &mut Fleet| fleet.decide(2, Decision::RenewPermit { lockout }).map(drop);
    assert_eq!(renew(&mut fleet), Err(Refusal::NothingToRenew));
    let stop = fleet.ask(0, &["sam"], stop(None)).unwrap();
    fleet.lock_on(lockout, "ada");
    assert_eq!(renew(&mut fleet), Err(Refusal::NothingToRenew));
    fleet.ask(0, &["cat"], resume(stop, None)).unwrap();
    assert_eq!((renew(&mut fleet), fleet.last_permit()), (Ok(()), Some(Basis::Platform)));
    assert_eq!(renew(&mut fleet), Err(Refusal::NothingToRenew));
}

#[test]
fn a_dispatcher_or_a_controller_extends_a_crew_even_during_a_stop() {
    let (mut fleet, _, grant) = Fleet::at_work();
    fleet.ask(0, &["sam"], stop(None)).unwrap();
    for (signer, verdict) in
        [("sue", Err(Refusal::NotDispatcher)), ("sam", Ok(())), ("cat", Ok(()))]
    {
        let (mut request, _) = fleet.draft(0, Decision::Extend { grant });
        assert!(request.validate().is_err());
        request.due_in = Some(2 * DAY);
        fleet.sign_as_person(0, signer, &mut request);
        assert_eq!(fleet.submit(0, request).map(drop), verdict);
        let due = fleet.live().dispatch.as_ref().unwrap().due;
        assert_eq!(due == fleet.time.after(2 * DAY), verdict.is_ok());
    }
}

#[test]
fn a_reference_is_signed_with_its_reason_and_shown_on_the_lockout() {
    let mut fleet = Fleet::with(&founding());
    let (request, _) = fleet.draft(0, lockout("T001"));
    for bad in ["", "a]b", " WO", "é", &"W".repeat(41)] {
        assert!(request.clone().with_reference(bad).is_err(), "{bad}");
    }
    let mut request = request.with_reference("WO 17/2").unwrap();
    assert!(words::request(&request).contains(&"Reason: [ref WO 17/2] a test".into()));
    fleet.sign_as_person(0, "sam", &mut request);
    fleet.submit(0, request).unwrap();
    assert_eq!(split_reference(fleet.live().reason.as_deref()), (Some("WO 17/2"), Some("a test")));
    assert_eq!(split_reference(Some("[ref x]")), (Some("x"), None));
    assert_eq!(split_reference(Some("[ref ] y")), (None, Some("[ref ] y")));
}

/// Release 0.3.0 can't decode them, and judges beside this one.
#[test]
fn under_rules_7_what_rules_8_have_added_leaves_no_entry_and_opens_from_no_withdrawal() {
    let mut genesis = Genesis { rules: 7, ..trial::genesis(&[1; 4]) };
    let register = Register::default().amended(&founding(), &genesis.roster()).unwrap();
    genesis.inheritance = Some(Ledger::endow(register));
    let mut fleet = Fleet::found(genesis);
    let rows = Amendment { turbines: vec![in_groups("T001", &["S1"])], ..Amendment::default() };
    for decision in [stop(None), resume(Hash::ZERO, None), Decision::Register(rows.into())] {
        assert_eq!(fleet.screen(0, decision.clone(), &[]), Err(Refusal::NeedsRules8));
        let request = fleet.signed(0, &["cat"], decision);
        let proposal = fleet.sign_request(0, request);
        assert!(!proposal.verify(&fleet.crypto, fleet.ledger.roster()));
        assert_eq!(fleet.order(&[&proposal]), []);
        let withdrawal = Decision::Withdraw(Enclosed::of(&proposal));
        assert_eq!(fleet.ask(0, &["cat"], withdrawal), Err(Refusal::NotWithdrawable));
    }
    let Turbine { name, position, platform, needs_isolation, .. } = turbine("T001", true);
    let as_it_was = codec::encode(&(name, position, platform, needs_isolation));
    assert_eq!(codec::encode(&turbine("T001", true)), as_it_was);
}
