//! Promises about people's locks that a second mechanism undoes: a captured node beside a
//! withdrawal, a stolen key beside its replacement, a new roster beside a pending proposal.

use std::time::Duration;

use tidewatch_fleet::{Crypto, MemberId, Signature, trial};
use tidewatch_ledger::Decision::{Enrol, Handover, LockOff, LockOn, OfferKey, Release, Revoke};
use tidewatch_ledger::{
    Act, Amendment, Decision, Enclosed, Person, PersonalSignature, Proposal, Refounding, Refusal,
    Request, Role,
};

use crate::fleet::{DAY, Fleet, dispatch, keys, lockout};
use crate::site::{founding, key, person, public};

const CAPTURED: u16 = 3;

fn withdraw(proposal: &Proposal) -> Decision {
    Decision::Withdraw(Enclosed::of(proposal))
}

fn signatures(request: &mut Request) -> &mut Vec<(String, PersonalSignature)> {
    &mut request.consent.as_mut().unwrap().signatures
}

fn junk() -> PersonalSignature {
    PersonalSignature::File(Signature([7; 64]))
}

/// Ada signs one lock-off, with a key file. The node shows her `shown` as that pending decision, and
/// she withdraws it. Says whether the withdrawal was final, and whether her lock is still on after
/// the node has proposed what she really signed.
fn lock_off_withdrawn(shown: impl FnOnce(&mut Request)) -> (bool, bool) {
    let (mut fleet, id, _) = Fleet::at_work();
    let off = LockOff { lock: fleet.lock_on(id, "ada") };
    let real = fleet.signed(CAPTURED, &["ada"], off);
    let mut copy = real.clone();
    shown(&mut copy);
    let pending = fleet.sign_request(CAPTURED, copy);

    let is_final = fleet.ask(CAPTURED, &["ada"], withdraw(&pending)).is_ok();
    if is_final {
        // This is what every honest node now tells her.
        let last = fleet.entries.last().unwrap();
        assert_eq!((last.proposal.id(), &last.refusal), (pending.id(), &Some(Refusal::Withdrawn)));
    }
    fleet.wait(Duration::from_secs(60));
    let _ = fleet.submit(CAPTURED, real);
    (is_final, fleet.live().locks.len() == 1)
}

#[test]
fn control_a_final_withdrawal_of_a_true_copy_keeps_the_lock_on() {
    assert_eq!(lock_off_withdrawn(|_| {}), (true, true));
}

#[test]
fn a_lock_stays_on_once_the_withdrawal_of_its_one_lock_off_is_final() {
    let (is_final, is_on) = lock_off_withdrawn(|copy| signatures(copy)[0].1 = junk());
    assert!(!is_final || is_on, "the withdrawal was final, and then the lock came off");
}

#[test]
fn a_signature_that_holds_is_spent_by_a_refusal_though_a_false_one_stands_beside_it() {
    let (mut fleet, id, _) = Fleet::at_work();
    let off = LockOff { lock: fleet.lock_on(id, "ada") };
    let real = fleet.signed(CAPTURED, &["ada"], off);
    let mut padded = real.clone();
    signatures(&mut padded).push(("bo".into(), junk()));
    assert!(fleet.submit(CAPTURED, padded).is_err());
    assert_eq!(fleet.submit(CAPTURED, real).map(drop), Err(Refusal::SignatureUsed));
}

/// A thief signs with Ada's key at a captured node, under dates that are `ahead` of the fleet's. Then
/// her key is revoked and replaced, as the guide says.
fn new_key_after_a_theft(ahead: Duration) -> Result<(), Refusal> {
    let (mut fleet, id, _) = Fleet::at_work();
    let lock = fleet.lock_on(id, "ada");
    let crypto = Crypto::new(fleet.ledger.first_fleet());
    for _ in 0..256 {
        let (mut request, _) = fleet.draft(CAPTURED, LockOn { lockout: id, person: "ada".into() });
        request.consent.as_mut().unwrap().at = fleet.time.after(ahead);
        let challenge = request.challenge(crypto.fleet(), MemberId(CAPTURED));
        let signature = PersonalSignature::sign(&crypto, &key("ada"), challenge);
        signatures(&mut request).push(("ada".into(), signature));
        assert!(fleet.submit(CAPTURED, request).is_err());
    }
    fleet.ask(0, &["cat"], Revoke { person: "ada".into() }).unwrap();
    fleet.wait(DAY * 30);
    fleet.decide(0, OfferKey { person: "ada".into(), key: public("new") }).unwrap();
    let enrol = Enrol { person: "ada".into(), key: public("new") };
    if fleet.ask(1, &["ada:new", "cat", "cy"], enrol).is_err() {
        // The last resort.
        let row = Person { key: Some(public("new")), ..person("ada", Role::Technician) };
        let rows = Amendment { people: vec![row], ..Amendment::default() };
        fleet.enact(Act::Register(Box::new(rows))).unwrap();
    }
    fleet.ask(2, &["ada:new"], LockOff { lock }).map(drop)
}

#[test]
fn control_a_new_key_signs_after_a_thief_has_used_the_old_one_under_true_dates() {
    assert_eq!(new_key_after_a_theft(Duration::ZERO), Ok(()));
}

#[test]
fn a_new_key_signs_whatever_dates_a_thief_gave_the_old_ones_signatures() {
    assert_eq!(new_key_after_a_theft(DAY * 36_500), Ok(()));
}

/// Two controllers remove Sue, and in the same change put `row` in the register.
fn replace_sue(fleet: &mut Fleet, row: Person) -> Result<(), Refusal> {
    let (people, remove_people) = (vec![Person { key: None, ..row }], vec!["sue".into()]);
    let rows = Amendment { people, remove_people, ..Amendment::default() };
    fleet.ask(0, &["cat", "cy"], Decision::Register(Box::new(rows))).map(drop)
}

#[test]
fn the_key_of_a_person_who_is_removed_does_not_sign_for_the_next_of_that_name() {
    let mut fleet = Fleet::with(&founding());
    let other = Person { full_name: "Another Sue".into(), ..person("sue", Role::Controller) };
    if replace_sue(&mut fleet, other).is_ok() {
        let verdict = fleet.ask(0, &["sue"], Revoke { person: "cat".into() });
        assert!(verdict.is_err(), "the removed supervisor's key now signs as a controller");
    }
}

#[test]
fn a_signature_serves_once_though_its_persons_name_is_respelt() {
    let mut fleet = Fleet::with(&founding());
    let mut old = fleet.signed(CAPTURED, &["sue"], lockout("T002"));
    let id = fleet.submit(CAPTURED, old.clone()).unwrap();
    fleet.ask(0, &["sue"], Release { lockout: id }).unwrap();
    fleet.wait(DAY * 30);
    assert_eq!(fleet.submit(CAPTURED, old.clone()), Err(Refusal::SignatureUsed));

    if replace_sue(&mut fleet, person("Sue", Role::Supervisor)).is_ok() {
        signatures(&mut old)[0].0 = "Sue".into();
        let verdict = fleet.submit(CAPTURED, old);
        assert!(verdict.is_err(), "a signature of a month ago locked out T002 a second time");
    }
}

/// Ada's lock-off and its withdrawal wait at p003. Gives their verdicts, and whether her lock is on.
fn withdrawn_across(change: impl FnOnce(Fleet) -> (Fleet, usize)) -> (Vec<&'static str>, bool) {
    let (mut fleet, id, _) = Fleet::at_work();
    let off = LockOff { lock: fleet.lock_on(id, "ada") };
    let request = fleet.signed(2, &["ada"], off);
    let off = fleet.sign_request(2, request);
    let request = fleet.signed(2, &["ada"], withdraw(&off));
    let withdrawal = fleet.sign_request(2, request);

    let (mut fleet, key) = change(fleet);
    // As a node does with the proposals in its log, each time that it starts.
    let [withdrawal, off] =
        [withdrawal, off].map(|it| it.signed_with(&fleet.crypto, &trial::member_key(key)));
    let verdicts = fleet.order(&[&withdrawal, &off]).into_iter();
    let verdicts = verdicts.map(|it| it.map_or_else(|refusal| refusal.code(), |_| "final"));
    (verdicts.collect(), fleet.live().locks.len() == 1)
}

#[test]
fn control_a_withdrawal_that_comes_first_stands_after_a_plain_restart() {
    assert_eq!(withdrawn_across(|fleet| (fleet, 2)), (vec!["final", "withdrawn"], true));
}

#[test]
fn a_withdrawal_that_comes_first_stands_though_its_node_has_a_new_key() {
    let outcome = withdrawn_across(|mut fleet| {
        fleet.enact(Act::Rotate { member: "p003".into(), keys: keys(9), stolen: false }).unwrap();
        (fleet, 9)
    });
    assert_eq!(outcome, (vec!["final", "withdrawn"], true));
}

#[test]
fn a_withdrawal_that_comes_first_stands_in_a_refounded_fleet() {
    let outcome = withdrawn_across(|old| {
        let refounding = Refounding {
            lost: vec!["p002".into(), "p004".into()],
            approvals: Vec::new(),
            tail: Vec::new(),
            certificate: old.certificate(),
            ledger: old.ledger.clone(),
            successions: Vec::new(),
        };
        (Fleet::found(refounding.draft(&old.genesis).unwrap()), 2)
    });
    assert_eq!(outcome, (vec!["final", "withdrawn"], true));
}

#[test]
fn a_node_refuses_what_a_pending_handover_override_or_release_would_defeat() {
    let mut fleet = Fleet::with(&founding());
    let id = fleet.ask(0, &["sam"], lockout("T002")).unwrap();
    let to = |to: &str| Handover { grant: id, to: to.into() };
    let (release, ending) = (Release { lockout: id }, fleet.overriding(&[], None, true));
    let lock_on = LockOn { lockout: id, person: "ada".into() };
    let mut taken = Vec::new();
    for (first, second) in [
        ((&["sam", "sue"][..], to("sue")), (&["sam", "cat"][..], to("cat"))),
        ((&["sam", "sue"], to("sue")), (&["sam"], release.clone())),
        ((&["cat", "cy"], ending), (&["sue"], dispatch(id, "C1"))),
        ((&["sam"], release), (&["ada"], lock_on)),
    ] {
        let kinds = (first.1.kind(), second.1.kind());
        let [first, second] = [first, second].map(|(signers, decision)| {
            let request = fleet.signed(0, signers, decision);
            fleet.sign_request(0, request)
        });
        let entries = fleet.ledger.clone().apply(&fleet.crypto, fleet.time, [&first, &second]);
        assert!(entries[0].refusal.is_none() && entries[1].refusal.is_some(), "they conflict");
        let pending = [&first].into_iter();
        if fleet.ledger.screen(MemberId(0), second.request(), fleet.time, pending).is_ok() {
            taken.push(kinds);
        }
    }
    assert_eq!(taken, [], "(what was pending, what was taken all the same)");
}
