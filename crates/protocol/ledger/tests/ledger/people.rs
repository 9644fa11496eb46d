//! Locks belong to people, whichever node they use and whatever that node does.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use p256::ecdsa::signature::Signer;
use p256::ecdsa::{Signature, SigningKey};
use sha2::{Digest, Sha256};
use tidewatch_fleet::{MemberId, codec};
use tidewatch_ledger::Decision::{
    Clear, Enrol, Handover, Isolation, LockOff, LockOn, OfferKey, Release, Relieve, Revoke,
};
use tidewatch_ledger::{Act, Assertion, Owner, Passkey, PersonalKey, PersonalSignature, Refusal};

use crate::fleet::{Boardable, DAY, Fleet, MINUTE, dispatch, lockout, retraction};
use crate::site::{DOMAIN, PLATFORM, founding, key, public};

const CAPTURED: u16 = 3;

#[test]
fn the_turbine_is_free_only_when_each_has_taken_their_own_lock_off_from_any_node() {
    let (mut fleet, id, crew) = Fleet::at_work();
    let locks = ["ada", "bo"].map(|name| (name, fleet.lock_on(id, name)));
    for (name, lock) in locks {
        let is_on = Err(Refusal::LockOn { person: name.into(), lock });
        assert_eq!(fleet.ask(0, &["sam"], Clear { dispatch: crew }), is_on);
        assert_eq!(fleet.ask(0, &["sam"], Release { lockout: id }), is_on);
        assert_eq!(fleet.enact(Act::Override { grant: fleet.grant(crew) }), is_on);
        assert_eq!(fleet.ask(1, &["cat"], LockOff { lock }), Err(Refusal::NotOwner));
        fleet.ask(2, &[name], LockOff { lock }).unwrap();
    }
    assert_eq!(fleet.ask(0, &["sue"], Clear { dispatch: crew }), Err(Refusal::NotDispatcher));
    fleet.ask(3, &["sam"], Clear { dispatch: crew }).unwrap();
    assert_eq!(fleet.ask(0, &["sue"], Release { lockout: id }), Err(Refusal::NotHolder));
    fleet.ask(3, &["sam"], Release { lockout: id }).unwrap();
    assert_eq!(fleet.ask(0, &["ada"], lockout("T002")), Err(Refusal::NotSupervisor));
}

#[test]
fn a_captured_node_can_not_take_a_lock_off() {
    let (mut fleet, id, _) = Fleet::at_work();
    let off = LockOff { lock: fleet.lock_on(id, "ada") };
    let forged = Err(Refusal::BadSignature { person: "ada".into() });
    assert_eq!(fleet.decide(CAPTURED, off.clone()), Err(Refusal::SignatureNeeded));
    assert_eq!(fleet.ask(CAPTURED, &["ada:thief"], off.clone()), forged);

    let for_another_node = fleet.signed(1, &["ada"], off.clone());
    assert_eq!(fleet.submit(CAPTURED, for_another_node), forged);
    let mut altered =
        fleet.signed(CAPTURED, &["ada"], LockOn { lockout: id, person: "ada".into() });
    altered.decision = off.clone();
    assert_eq!(fleet.submit(CAPTURED, altered), forged);

    let mut held_back = fleet.signed(CAPTURED, &["ada"], off);
    fleet.wait(MINUTE * 3);
    assert_eq!(fleet.submit(CAPTURED, held_back.clone()), Err(Refusal::Expired));
    held_back.expires_in = Some(DAY);
    assert_eq!(fleet.submit(CAPTURED, held_back), forged);
    assert_eq!(fleet.live().locks.len(), 1);
}

#[test]
fn a_signature_is_judged_once_even_if_it_was_refused_and_however_long_ago() {
    let (mut fleet, id, crew) = Fleet::at_work();
    let early = fleet.signed(CAPTURED, &["sam"], Release { lockout: id });
    assert_eq!(fleet.submit(CAPTURED, early.clone()), Err(Refusal::CrewAboard { dispatch: crew }));
    fleet.ask(0, &["sam"], Clear { dispatch: crew }).unwrap();
    assert_eq!(fleet.submit(CAPTURED, early), Err(Refusal::SignatureUsed));

    let mut past = Vec::new();
    for _ in 0..10 {
        past.push(fleet.signed(CAPTURED, &["sue"], lockout("T001")));
        let lockout = fleet.submit(CAPTURED, past.last().unwrap().clone()).unwrap();
        fleet.ask(0, &["sue"], Release { lockout }).unwrap();
        fleet.wait(DAY);
    }
    let verdicts = past.into_iter().map(|replayed| fleet.submit(CAPTURED, replayed).unwrap_err());
    let (forgotten, remembered) = (vec![Refusal::TooOld; 8], vec![Refusal::SignatureUsed; 2]);
    assert_eq!(Vec::from_iter(verdicts), [forgotten, remembered].concat());
}

#[test]
fn a_lock_made_in_a_cut_is_granted_days_later() {
    let (mut fleet, id, _) = Fleet::at_work();
    let in_the_cut = fleet.signed(2, &["sam"], LockOn { lockout: id, person: "sam".into() });
    fleet.wait(DAY);
    fleet.ask(0, &["sam"], lockout("T001")).unwrap();
    fleet.wait(DAY * 2);
    fleet.submit(2, in_the_cut).unwrap();
}

#[test]
fn nobody_signs_for_one_turbine_under_the_name_of_another() {
    let (mut fleet, _, crew) = Fleet::at_work();
    let (mut request, _) = fleet.draft(CAPTURED, Clear { dispatch: crew });
    request.consent.as_mut().unwrap().turbine = Some("T001".into());
    let challenge = request.challenge(fleet.ledger.fleet(), MemberId(CAPTURED));
    let signature = PersonalSignature::sign(&fleet.crypto, &key("sam"), challenge);
    request.consent.as_mut().unwrap().signatures.push(("sam".into(), signature));
    assert_eq!(fleet.submit(CAPTURED, request), Err(Refusal::NotAsSigned));
}

#[test]
fn nobody_signs_for_one_crew_under_the_name_of_another() {
    let (mut fleet, _, dispatch) = Fleet::at_work();
    let (relieve, to) = (Relieve { dispatch, crew: "C2".into() }, "sue".into());
    for decision in [Clear { dispatch }, relieve, Handover { grant: dispatch, to }] {
        let (mut request, _) = fleet.draft(CAPTURED, decision);
        let shown = request.consent.as_mut().unwrap().crew.replace("C2".into());
        assert_eq!(shown.as_deref(), Some("C1"));
        let challenge = request.challenge(fleet.ledger.fleet(), MemberId(CAPTURED));
        let signature = PersonalSignature::sign(&fleet.crypto, &key("sam"), challenge);
        request.consent.as_mut().unwrap().signatures.push(("sam".into(), signature));
        assert_eq!(fleet.submit(CAPTURED, request.clone()), Err(Refusal::NotAsSigned));
        request.consent.as_mut().unwrap().crew = shown;
        assert!(matches!(fleet.submit(CAPTURED, request), Err(Refusal::BadSignature { .. })));
    }
}

#[test]
fn a_lock_made_in_a_cut_outlasts_any_number_of_signatures_at_other_nodes() {
    let (mut fleet, id, _) = Fleet::at_work();
    let in_the_cut = fleet.signed(2, &["sam"], LockOn { lockout: id, person: "sam".into() });
    let first = fleet.signed(0, &["sam"], lockout("T002"));
    assert!(fleet.submit(0, first.clone()).is_err());
    for _ in 0..300 {
        assert!(fleet.ask(0, &["sam"], lockout("T002")).is_err());
    }
    assert_eq!(fleet.submit(0, first), Err(Refusal::TooOld), "though it is forgotten");
    fleet.submit(2, in_the_cut).unwrap();
}

/// docs/known-issues.md: the ledger can't remember every signature.
#[test]
fn a_delayed_lock_is_refused_once_its_own_node_has_judged_many_later_signatures() {
    let (mut fleet, id, _) = Fleet::at_work();
    let lost_with_its_disk =
        fleet.signed(2, &["sam"], LockOn { lockout: id, person: "sam".into() });
    for _ in 0..6 {
        fleet.wait(DAY);
        assert!(fleet.ask(2, &["sam"], lockout("T002")).is_err());
    }
    assert_eq!(fleet.submit(2, lost_with_its_disk).unwrap_err().code(), "too_old");
}

#[test]
fn a_relief_and_a_handover_are_each_one_decision_and_leave_no_gap() {
    let (mut fleet, id, crew) = Fleet::at_work();
    fleet.lock_on(id, "ada");
    let relief = fleet.ask(0, &["sam"], Relieve { dispatch: crew, crew: "c-2".into() }).unwrap();
    let (aboard, scope) = (fleet.live().aboard(), &fleet.entries.last().unwrap().scope);
    assert_eq!((aboard.crew.unwrap(), aboard.people), ("C2".into(), vec!["ada".into()]));
    assert_eq!((scope.turbine.as_deref(), scope.crew.as_deref()), (Some("T002"), Some("C1")));

    let to = |grant, to: &str| Handover { grant, to: to.into() };
    for alone in ["sam", "sue"] {
        assert_eq!(fleet.ask(0, &[alone], to(id, "sue")), Err(Refusal::SignatureNeeded));
    }
    assert_eq!(fleet.ask(0, &["sam", "ada"], to(id, "ada")), Err(Refusal::NotSupervisor));
    for grant in [id, relief] {
        fleet.ask(0, &["sue", "sam"], to(grant, "sue")).unwrap();
    }
    let (live, sue) = (fleet.live(), Owner::Person("sue".into()));
    assert_eq!(
        (live.id, &live.holder, &live.dispatch.as_ref().unwrap().dispatcher),
        (id, &sue, &sue)
    );
}

#[test]
fn an_override_takes_two_controllers_who_saw_who_is_aboard() {
    let (mut fleet, id, _) = Fleet::at_work();
    let lock = fleet.lock_on(id, "ada");
    let order = fleet.overriding(&["ada"], None, true);
    for (signers, refusal) in [
        (&["cat"][..], Refusal::SignatureNeeded),
        (&["cat", "cat"], Refusal::SamePerson),
        (&["cat", "sam"], Refusal::NotController),
    ] {
        assert_eq!(fleet.ask(0, signers, order.clone()), Err(refusal));
    }
    // She came off, and has gone back up.
    fleet.ask(1, &["ada"], LockOff { lock }).unwrap();
    fleet.lock_on(id, "ada");
    assert_eq!(fleet.ask(0, &["cat", "cy"], order), Err(Refusal::NotAsSigned));

    let lock = fleet.lock_on(id, "bo");
    let forgetful = fleet.overriding(&["ada"], None, true);
    assert_eq!(
        fleet.ask(0, &["cat", "cy"], forgetful),
        Err(Refusal::LockOn { person: "bo".into(), lock })
    );
    fleet.ask(0, &["cat", "cy"], fleet.overriding(&["ada"], Some("sue"), false)).unwrap();
    assert_eq!(fleet.live().people().collect::<Vec<_>>(), ["sue", "sue", "bo"]);
    fleet.ask(0, &["cat", "cy"], fleet.overriding(&["bo"], None, true)).unwrap();
    assert_eq!(fleet.ledger.lockouts().count(), 0);
}

#[test]
fn an_override_is_refused_though_whoever_came_aboard_since_has_left_again() {
    let (mut fleet, id, crew) = Fleet::at_work();
    fleet.ask(0, &["sam"], Clear { dispatch: crew }).unwrap();
    let order = fleet.overriding(&[], None, true);
    let lock = fleet.lock_on(id, "ada");
    fleet.ask(1, &["ada"], LockOff { lock }).unwrap();
    assert_eq!(fleet.ask(0, &["cat", "cy"], order), Err(Refusal::NotAsSigned));

    let order = fleet.overriding(&[], None, true);
    let crew = fleet.ask(0, &["sam"], dispatch(id, "C2")).unwrap();
    fleet.ask(0, &["sam"], Clear { dispatch: crew }).unwrap();
    assert_eq!(fleet.ask(0, &["cat", "cy"], order), Err(Refusal::NotAsSigned));

    // An isolation report changes nobody's place, or a plant could hold an override up.
    let order = fleet.overriding(&[], None, true);
    fleet.decide(PLATFORM, retraction("T002")).unwrap();
    fleet.ask(0, &["cat", "cy"], order).unwrap();
}

#[test]
fn only_its_own_platforms_latest_report_makes_a_turbine_safe_to_board() {
    let mut fleet = Fleet::with(&founding());
    let id = fleet.ask(0, &["sam"], lockout("T001")).unwrap();
    fleet.ask(0, &["sam"], dispatch(id, "C1")).unwrap();
    let word = |isolated| match isolated {
        true => Isolation { lockout: id, after: None, source: None },
        false => retraction("T001"),
    };
    assert_eq!(fleet.decide(CAPTURED, word(true)), Err(Refusal::NotPlatform));
    assert!(fleet.entries.iter().all(|entry| entry.scope.boarding.is_none()));
    fleet.decide(PLATFORM, word(true)).unwrap();
    assert!(fleet.live().is_safe_to_board() && fleet.entries[3].scope.boarding.is_some());

    fleet.wait(MINUTE);
    // By a clock that is a little ahead, and ordered the wrong way round.
    let now = fleet.time;
    fleet.wait(MINUTE / 2);
    let [yes, no] = [true, false].map(|isolated| fleet.sign(PLATFORM, word(isolated)));
    fleet.time = now;
    assert_eq!(fleet.order(&[&no]), [Ok(no.id())]);
    fleet.wait(MINUTE / 10);
    assert_eq!(fleet.order(&[&yes]), [Err(Refusal::Superseded)]);
    assert!(!fleet.live().is_safe_to_board());
}

#[test]
fn a_lost_key_is_replaced_through_two_nodes_before_two_controllers() {
    let (mut fleet, id, _) = Fleet::at_work();
    let off = LockOff { lock: fleet.lock_on(id, "ada") };
    let revoke = Revoke { person: "ada".into() };
    assert_eq!(fleet.ask(0, &["sam"], revoke.clone()), Err(Refusal::NotController));
    fleet.ask(0, &["cat"], revoke).unwrap();
    assert!(matches!(fleet.ask(0, &["ada"], off.clone()), Err(Refusal::BadSignature { .. })));

    let offer = |key: &str| OfferKey { person: "ada".into(), key: public(key) };
    let enrol = |key: &str| Enrol { person: "ada".into(), key: public(key) };
    let all = ["ada:new", "cat", "cy"];
    assert_eq!(fleet.ask(1, &all, enrol("new")), Err(Refusal::NoSuchOffer));
    // A captured node offers its own key. It can't finish alone, and Ada can't for it elsewhere.
    fleet.decide(CAPTURED, offer("thief")).unwrap();
    assert_eq!(
        fleet.ask(CAPTURED, &["ada:thief", "cat", "cy"], enrol("thief")),
        Err(Refusal::SameNode)
    );
    assert!(matches!(fleet.ask(1, &all, enrol("thief")), Err(Refusal::BadSignature { .. })));

    fleet.decide(0, offer("new")).unwrap();
    for too_few in [&all[..2], &all[1..]] {
        assert_eq!(fleet.ask(1, too_few, enrol("new")), Err(Refusal::SignatureNeeded));
    }
    fleet.ask(1, &all, enrol("new")).unwrap();
    fleet.ask(2, &["ada:new"], off).unwrap();
}

/// What a browser and an authenticator make, with one thing wrong or none.
#[test]
fn a_passkey_holds_only_if_its_owner_unlocked_it_on_a_page_of_the_fleet() {
    let phone = SigningKey::from_slice(&[7; 32]).unwrap();
    let point = phone.verifying_key().to_sec1_point(false);
    let mut register = founding();
    register.people[2].key = Passkey::from_point(point.as_bytes()).map(PersonalKey::Passkey);
    let mut fleet = Fleet::with(&register);
    let mut ask = |domain: &str, flags: u8, origin: &str, is_framed: bool| {
        let (mut request, challenge) = fleet.draft(0, lockout("T002"));
        let (bare, text) =
            (codec::encoded_len(&request), BASE64_URL_SAFE_NO_PAD.encode(challenge.0));
        let client = format!(
            r#"{{"type":"webauthn.get","challenge":"{text}","origin":"{origin}","crossOrigin":{is_framed}}}"#
        );
        let data = [&Sha256::digest(domain)[..], &[flags, 0, 0, 0, 9]].concat();
        let signature: Signature = phone.sign(&[&data[..], &Sha256::digest(&client)].concat());
        let assertion =
            Assertion::pack(challenge, &data, client.as_bytes(), signature.to_der().as_bytes());
        let signed = ("sam".into(), PersonalSignature::Passkey(assertion.unwrap()));
        request.consent.as_mut().unwrap().signatures.push(signed);
        assert!(codec::encoded_len(&request) - bare < 135);
        fleet.submit(0, request).is_ok()
    };
    let (unlocked, touched, ours) = (0b101, 0b001, "https://p001.fleet.example:7401");
    assert!(!ask("other.example", unlocked, ours, false));
    assert!(!ask(DOMAIN, touched, ours, false));
    assert!(!ask(DOMAIN, unlocked, ours, true));
    for origin in
        ["https://evilfleet.example", "https://fleet.example.evil", "http://fleet.example"]
    {
        assert!(!ask(DOMAIN, unlocked, origin, false), "{origin}");
    }
    assert!(ask(DOMAIN, unlocked, ours, false));
}
