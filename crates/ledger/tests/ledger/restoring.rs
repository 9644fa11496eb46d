//! What a survivor of a refounding can have granted again, though it has expired, and what it can't.

use std::time::Duration;

use tidewatch_fleet::{Hash, MemberId, trial};
use tidewatch_ledger::{
    Amendment, Decision, Enclosed, Forward, PersonalSignature, Proposal, Refusal, Request,
};

use crate::fleet::{DAY, Fleet, MINUTE, dispatch, lockout};
use crate::refounding::draft;
use crate::site::{founding, key, public};

const SURVIVOR: u16 = 1;
const LOST: u16 = 3;

/// With Sam's lockout of T002, which has no platform.
fn locked_out() -> (Fleet, Hash) {
    let mut rows = founding();
    rows.turbines[1].platform = None;
    let mut fleet = Fleet::with(&rows);
    let id = fleet.ask(0, &["sam"], lockout("T002")).unwrap();
    (fleet, id)
}

fn signed(fleet: &mut Fleet, via: u16, person: &str, decision: Decision) -> Proposal {
    let request = fleet.signed(via, &[person], decision);
    fleet.sign_request(via, request)
}

fn a_day_later(old: Fleet) -> Fleet {
    let refounding = draft(&old, &["p003", "p004"]);
    let mut new = old.followed_by(refounding);
    new.wait(DAY);
    new
}

fn restore(fleet: &mut Fleet, proposal: &Proposal) -> Vec<Result<Hash, Refusal>> {
    let key = trial::member_key(proposal.author().index()).public();
    let forward = Forward { proposal: Enclosed::of(proposal), key, restores: true };
    let forward = fleet.sign(0, Decision::Forward(forward.into()));
    fleet.order(&[&forward])
}

#[test]
fn a_crew_is_restored_once_whoever_sent_it_and_is_no_permit() {
    for author in [SURVIVOR, LOST] {
        let (mut old, id) = locked_out();
        let sent = signed(&mut old, author, "sam", dispatch(id, "C1"));
        let mut new = a_day_later(old);
        let mut replayed = new.ledger.clone();
        assert_eq!(restore(&mut new, &sent), [Ok(sent.id())]);
        assert_eq!(restore(&mut new, &sent), []);
        assert!(!new.live().is_safe_to_board());
        replayed.replay(&new.crypto, new.time, &new.entries[1..]);
        assert_eq!(replayed.order(), new.ledger.order());
        let release = new.ask(0, &["sam"], Decision::Release { lockout: id });
        assert_eq!(release, Err(Refusal::CrewAboard { dispatch: sent.id() }));
    }
}

#[test]
fn so_is_a_revocation() {
    let (mut old, lockout) = locked_out();
    let revoke = signed(&mut old, SURVIVOR, "cat", Decision::Revoke { person: "sam".into() });
    let mut new = a_day_later(old);
    assert_eq!(restore(&mut new, &revoke), [Ok(revoke.id())]);
    let release = new.ask(0, &["sam"], Decision::Release { lockout });
    assert_eq!(release, Err(Refusal::BadSignature { person: "sam".into() }));
}

#[test]
fn a_node_that_is_about_to_restore_a_crew_takes_no_release() {
    let (mut old, lockout) = locked_out();
    let sent = signed(&mut old, SURVIVOR, "sam", dispatch(lockout, "C1"));
    let mut new = a_day_later(old);
    let release = new.signed(0, &["sam"], Decision::Release { lockout });
    let verdict = new.ledger.screen(MemberId(0), &release, new.time, [&sent].into_iter());
    assert_eq!(verdict, Err(Refusal::CrewAboard { dispatch: sent.id() }));
}

#[test]
fn only_a_restored_crew_goes_to_another_lockout_than_it_names() {
    let (mut old, former) = locked_out();
    let base = old.ledger.clone();
    old.ask(0, &["sam"], Decision::Release { lockout: former }).unwrap();
    let later = old.ask(0, &["sue"], lockout("T002")).unwrap();
    let [sent, other] =
        ["C1", "C2"].map(|it| signed(&mut old, SURVIVOR, "sue", dispatch(later, it)));
    old.ledger = base;
    let refounding = draft(&old, &["p003", "p004"]);
    let mut new = old.followed_by(refounding);
    assert_eq!(new.order(&[&new.sign_again(&other)]), [Err(Refusal::NoSuchLockout)]);
    assert_eq!(restore(&mut new, &sent), [Ok(sent.id())]);
    assert_eq!((new.live().id, new.live().aboard().crew), (former, Some("C1".into())));
}

#[test]
fn nothing_is_restored_that_frees_a_turbine_or_had_expired_or_is_of_this_fleet() {
    let (mut old, id) = locked_out();
    let stale = signed(&mut old, SURVIVOR, "sam", dispatch(id, "C1"));
    assert_eq!(restore(&mut old, &stale), [], "there has been no refounding");
    old.wait(MINUTE * 11);
    old.order(&[]);
    let release = signed(&mut old, SURVIVOR, "sam", Decision::Release { lockout: id });
    let mut new = a_day_later(old);
    assert_eq!(restore(&mut new, &release), []);
    assert_eq!(restore(&mut new, &stale), [Err(Refusal::Expired)]);
    let pending = signed(&mut new, SURVIVOR, "sam", dispatch(id, "C1"));
    assert_eq!(restore(&mut new, &pending), []);
}

#[test]
fn nor_is_anything_once_the_new_fleet_has_run_for_ten_minutes() {
    for (minutes, is_granted) in [(9, true), (11, false)] {
        let (mut old, id) = locked_out();
        let sent = signed(&mut old, SURVIVOR, "sam", dispatch(id, "C1"));
        let mut new = a_day_later(old);
        for _ in 0..minutes * 6 {
            new.order(&[]);
            new.wait(Duration::from_secs(10));
        }
        let verdict = if is_granted { Ok(sent.id()) } else { Err(Refusal::Expired) };
        assert_eq!(restore(&mut new, &sent), [verdict]);
    }
}

#[test]
fn but_what_has_not_expired_needs_no_grace() {
    let (mut old, id) = locked_out();
    let request =
        Request { expires_in: Some(DAY * 2), ..old.draft(SURVIVOR, dispatch(id, "C1")).0 };
    let challenge = request.challenge(old.ledger.fleet(), MemberId(SURVIVOR));
    let mut sent = request;
    let signature = PersonalSignature::sign(&old.crypto, &key("sam"), challenge);
    sent.consent.as_mut().unwrap().signatures.push(("sam".into(), signature));
    let sent = old.sign_request(SURVIVOR, sent);
    let mut new = a_day_later(old);
    for _ in 0..30 {
        new.wait(MINUTE);
        new.order(&[]);
    }
    assert_eq!(restore(&mut new, &sent), [Ok(sent.id())]);
}

/// One survivor lagged, and saw only the first. The second sent that crew again, or another in its place.
#[test]
fn of_two_restored_crews_on_one_turbine_the_later_stands_whichever_comes_first() {
    for (crew, is_late) in [("C1", false), ("C1", true), ("C2", false), ("C2", true)] {
        let (mut old, id) = locked_out();
        let mut both = ["C1", crew].map(|it| signed(&mut old, LOST, "sam", dispatch(id, it)));
        let later = both[1].id();
        is_late.then(|| both.reverse());
        let mut new = a_day_later(old);
        both.iter().for_each(|it| drop(restore(&mut new, it)));
        let crews = new.ledger.lockouts().filter_map(|it| Some((it.id, it.dispatch.as_ref()?.id)));
        assert_eq!(Vec::from_iter(crews), [(id, later)]);
    }
}

/// Either may have been granted last, whichever was asked for last.
#[test]
fn a_crew_that_is_restored_to_two_turbines_holds_each_and_is_busy_until_both_are_cleared() {
    for (is_late, first) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let (mut old, id) = locked_out();
        let ids = [id, old.ask(0, &["sam"], lockout("T001")).unwrap()];
        let both = ids.map(|it| signed(&mut old, LOST, "sam", dispatch(it, "C1")));
        let mut new = a_day_later(old);
        let (mut replayed, known) = (new.ledger.clone(), new.entries.len());
        for sent in if is_late { [&both[1], &both[0]] } else { [&both[0], &both[1]] } {
            assert_eq!(restore(&mut new, sent), [Ok(sent.id())]);
        }
        for entry in new.entries[known..].chunks(1) {
            replayed.replay(&new.crypto, entry[0].agreed_time, entry);
        }
        assert!(replayed.lockouts().eq(new.ledger.lockouts()));
        assert!(new.ledger.lockouts().all(|it| !it.is_safe_to_board()));
        for (lockout, sent) in ids.into_iter().zip(&both) {
            let release = new.ask(0, &["sam"], Decision::Release { lockout });
            assert_eq!(release, Err(Refusal::CrewAboard { dispatch: sent.id() }));
        }
        let (cleared, left) = (both[first].id(), both[1 - first].id());
        new.ask(0, &["sam"], Decision::Clear { dispatch: cleared }).unwrap();
        let again = new.ask(0, &["sam"], dispatch(ids[first], "C1"));
        assert_eq!(again, Err(Refusal::CrewBusy { dispatch: left }));
        new.ask(0, &["sam"], Decision::Clear { dispatch: left }).unwrap();
        new.ask(0, &["sam"], dispatch(ids[first], "C1")).unwrap();
    }
}

#[test]
fn a_relief_is_restored_beside_its_crews_former_dispatch_whichever_comes_first() {
    for is_late in [false, true] {
        let (mut old, id) = locked_out();
        let other = old.ask(0, &["sam"], lockout("T001")).unwrap();
        let relieved = old.ask(0, &["sam"], dispatch(id, "C1")).unwrap();
        let relief = Decision::Relieve { dispatch: relieved, crew: "C2".into() };
        let mut both = [dispatch(other, "C2"), relief].map(|it| signed(&mut old, LOST, "sam", it));
        is_late.then(|| both.reverse());
        let mut new = a_day_later(old);
        both.iter().for_each(|it| assert_eq!(restore(&mut new, it), [Ok(it.id())]));
        assert!(new.ledger.lockouts().all(|it| it.aboard().crew.as_deref() == Some("C2")));
    }
}

#[test]
fn a_restored_crew_displaces_none_that_is_inherited() {
    let (mut old, id) = locked_out();
    let first = old.ask(0, &["sam"], dispatch(id, "C1")).unwrap();
    let later = signed(&mut old, LOST, "sam", dispatch(id, "C2"));
    let verdict = restore(&mut a_day_later(old), &later);
    assert_eq!(verdict, [Err(Refusal::LockoutHasCrew { dispatch: first })]);
}

#[test]
fn an_expired_enrolment_does_not_undo_a_revocation_of_the_new_fleet() {
    for is_revoked in [false, true] {
        let (mut old, _) = locked_out();
        let (person, key) = (String::from("sam"), public("new"));
        let offer = old.sign(LOST, Decision::OfferKey { person: person.clone(), key: key.clone() });
        let enrol = Decision::Enrol { person: person.clone(), key };
        let enrol = old.signed(SURVIVOR, &["sam:new", "cat", "cy"], enrol);
        let enrol = old.sign_request(SURVIVOR, enrol);
        let mut new = a_day_later(old);
        is_revoked.then(|| new.ask(0, &["cat"], Decision::Revoke { person }).unwrap());
        assert_eq!(restore(&mut new, &offer), [Ok(offer.id())]);
        let verdict = if is_revoked { Err(Refusal::Expired) } else { Ok(enrol.id()) };
        assert_eq!(restore(&mut new, &enrol), [verdict]);
    }
}

#[test]
fn an_amendment_is_restored_without_the_rows_that_the_new_fleet_has_changed() {
    let moved = |rows: &[usize], position| {
        let mut turbines = Vec::from_iter(rows.iter().map(|&it| founding().turbines.remove(it)));
        turbines.iter_mut().for_each(|it| it.position = position);
        Amendment { turbines, ..Amendment::default() }
    };
    let names = [0, 1].map(|it| founding().turbines.remove(it).name);
    let removal = Amendment { remove_turbines: vec![names[0].clone()], ..moved(&[1], (1, 1)) };
    for (older, is_restored) in
        [(moved(&[0, 1], (1, 1)), true), (moved(&[0], (1, 1)), false), (removal, false)]
    {
        let mut old = Fleet::with(&founding());
        let older = old.signed(SURVIVOR, &["cat", "cy"], Decision::Register(older.into()));
        let older = old.sign_request(SURVIVOR, older);
        let mut new = a_day_later(old);
        new.ask(0, &["cat", "cy"], Decision::Register(moved(&[0], (2, 2)).into())).unwrap();
        assert_eq!(restore(&mut new, &older)[0].is_ok(), is_restored);
        let position = |name| new.ledger.register().unwrap().turbine(name).unwrap().position;
        assert_eq!((position(&names[0]), position(&names[1]) == (1, 1)), ((2, 2), is_restored));
    }
}
