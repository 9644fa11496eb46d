//! A declaration counts only with its person's signature over just that.

use tidewatch_fleet::{Hash, Timestamp};
use tidewatch_ledger::trial::{Phone, SIGNING_ORIGIN};
use tidewatch_ledger::{
    Act, Amendment, Declaration, KeyState, Place, Refusal, Says, SignedDeclaration, words,
};

use crate::fleet::{Fleet, MINUTE};
use crate::site::founding;

fn with_phones() -> Fleet {
    let mut rows = Amendment { signing_origin: Some(SIGNING_ORIGIN.into()), ..founding() };
    rows.people.iter_mut().for_each(|it| it.key = Some(Phone::of(&it.name).key()));
    Fleet::with(&rows)
}

fn sighting(person: &str, answers: Vec<Hash>) -> Says {
    Says::Sighting { people: vec![person.into()], place: Place::Ashore, answers }
}

fn signed(fleet: &Fleet, person: &str, says: Says, at: Timestamp) -> SignedDeclaration {
    let declaration = Declaration { says, at, is_undated: false, node: "p001".into() };
    let (id, lines) = (declaration.id(fleet.ledger.first_fleet()), declaration.words());
    let signature = Phone::pack(words::challenge(id, &lines), Phone::of(person).answer(id, &lines));
    SignedDeclaration { declaration, person: person.into(), signature }
}

fn check(fleet: &Fleet, signed: SignedDeclaration) -> Result<(), Refusal> {
    fleet.ledger.declarers().unwrap().check(signed).map(drop)
}

#[test]
fn a_declarations_signature_holds_for_no_other_date_node_subject_person_or_roll_call() {
    let fleet = &with_phones();
    let original = signed(fleet, "ada", sighting("bo", vec![]), Timestamp(1000));
    assert_eq!(check(fleet, original.clone()), Ok(()));
    let changes: [fn(&mut SignedDeclaration); 5] = [
        |it| it.declaration.at = Timestamp(1001),
        |it| it.declaration.node = "p002".into(),
        |it| it.declaration.says = sighting("sam", vec![]),
        |it| it.declaration.says = sighting("bo", vec![Hash([1; 32])]),
        |it| it.person = "sam".into(),
    ];
    for change in changes {
        let mut copy = original.clone();
        change(&mut copy);
        assert!(matches!(check(fleet, copy), Err(Refusal::BadSignature { .. })));
    }
}

#[test]
fn a_passkey_declares_nothing_at_a_console_or_under_other_words() {
    let fleet = &with_phones();
    let honest = signed(fleet, "ada", sighting("bo", vec![]), Timestamp(1000));
    let (id, phone) = (honest.declaration.id(fleet.ledger.first_fleet()), Phone::of("ada"));
    let lines = ["I have SEEN ada ashore.".to_string()];
    let misled = Phone::pack(words::challenge(id, &lines), phone.answer(id, &lines));
    for signature in [phone.sign_at_a_console(id), misled] {
        assert!(check(fleet, SignedDeclaration { signature, ..honest.clone() }).is_err());
    }
}

#[test]
fn anyone_starts_a_roll_call_and_only_a_supervisor_ends_it() {
    let fleet = &with_phones();
    let by = |person, says| check(fleet, signed(fleet, person, says, Timestamp(1000)));
    let end = || Says::EndOfRollCall { ends: vec![], unaccounted: 0 };
    assert_eq!(by("ada", Says::RollCall { reason: None, replaces: vec![] }), Ok(()));
    assert_eq!((by("ada", end()), by("sam", end())), (Err(Refusal::NotSupervisor), Ok(())));
}

#[test]
fn an_ended_key_signs_nothing_new_and_what_it_signed_is_read_as_ended_whatever_its_date() {
    let fleet = &mut with_phones();
    let before = fleet.ledger.agreed_time();
    let removal = Amendment { remove_people: vec!["sam".into()], ..Amendment::default() };
    fleet.enact(Act::Register(removal.into())).unwrap();
    let declarers = fleet.ledger.declarers().unwrap();
    let all = [
        Says::RollCall { reason: None, replaces: vec![] },
        Says::Sighting { people: vec!["bo".into()], place: Place::Unknown, answers: vec![] },
        sighting("bo", vec![]),
        Says::EndOfRollCall { ends: vec![], unaccounted: 0 },
    ];
    for at in [before, fleet.ledger.agreed_time().after(MINUTE)] {
        for says in all.clone() {
            let by_sam = signed(fleet, "sam", says, at);
            assert!(matches!(check(fleet, by_sam.clone()), Err(Refusal::BadSignature { .. })));
            assert_eq!(declarers.read(by_sam.clone()).key, KeyState::Ended);
            let forged = SignedDeclaration { person: "ada".into(), ..by_sam };
            assert_eq!(declarers.read(forged).key, KeyState::Unknown);
        }
    }
}

#[test]
fn what_a_passkey_declared_is_read_as_ended_once_the_signing_page_moves_and_a_consoles_never_is() {
    let fleet = &mut with_phones();
    let start = Says::RollCall { reason: None, replaces: vec![] };
    let by_ada = signed(fleet, "ada", start, Timestamp(1000));
    let signing_origin = Some("https://moved.example".into());
    fleet
        .enact(Act::Register(Amendment { signing_origin, ..Amendment::default() }.into()))
        .unwrap();
    let declarers = fleet.ledger.declarers().unwrap();
    assert_eq!(declarers.read(by_ada.clone()).key, KeyState::Ended);

    let (id, lines) =
        (by_ada.declaration.id(fleet.ledger.first_fleet()), by_ada.declaration.words());
    let signature = Phone::of("ada").sign_at_a_console(words::challenge(id, &lines));
    assert_eq!(declarers.read(SignedDeclaration { signature, ..by_ada }).key, KeyState::Unknown);
}
