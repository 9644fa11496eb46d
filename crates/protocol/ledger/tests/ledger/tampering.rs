//! No field of a signed file can be changed, so that it still holds and does something else.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewatch_fleet::{Hash, MemberId, trial};
use tidewatch_ledger::{
    Act, Amendment, Approval, Decision, Permit, Proof, Refounding, Request, Succession,
};

use crate::fleet::{DAY, Fleet, admit, dispatch, lockout, retraction};
use crate::proofs::{finality, tamperings};
use crate::refounding::with_tail;
use crate::site::turbine;

/// `effect` gives what a file does, if it holds.
#[track_caller]
fn assert_covered<T: Serialize + DeserializeOwned, Effect: PartialEq>(
    file: &T,
    effect: impl Fn(&T) -> Option<Effect>,
) {
    let meant = effect(file).expect("it holds as it is");
    for tampered in tamperings(&serde_json::to_value(file).unwrap()) {
        let done = serde_json::from_str(&tampered.to_string()).ok().and_then(|it| effect(&it));
        assert!(done.is_none_or(|it| it == meant), "this holds too: {tampered:#}");
    }
}

fn moved() -> Amendment {
    let mut row = turbine("T001", true);
    row.platform = Some("p002".into());
    Amendment { turbines: vec![row], ..Amendment::default() }
}

#[test]
fn no_field_of_a_refounding_can_be_tampered_with() {
    let (mut fleet, id, _) = Fleet::at_work();
    let lock = fleet.lock_on(id, "ada");
    fleet.ask(1, &["ada"], Decision::LockOff { lock }).unwrap();
    fleet.ask(1, &["ada"], retraction("T002")).unwrap();
    fleet.change(moved()).unwrap();
    fleet.enact(admit(4, 1)).unwrap();
    let mut file = with_tail(&mut fleet, |it| _ = it.lock_on(id, "bo"));
    let digest = Refounding::digest(&file.draft(&fleet.genesis).unwrap());
    let approve = |it| Approval::sign(&fleet.crypto, &trial::steward_key(it), digest);
    file.approvals = [0, 1].map(approve).into();
    assert_covered(&file, |it| {
        Some((it.approved(&fleet.genesis).ok()?, it.base().ok()?, it.tail.clone()))
    });
}

#[test]
fn no_field_of_a_motion_can_be_tampered_with() {
    let (mut fleet, id, _) = Fleet::at_work();
    let handover = Act::Handover { grant: fleet.grant(id), to: "sue".into() };
    for act in
        [admit(4, 1), handover, Act::Register(moved().into()), Act::SetTime { to: fleet.time }]
    {
        let motion = fleet.motion(act, &[0, 1]);
        assert_covered(&motion, |it| fleet.screen(0, it.clone(), &[]).ok().map(|()| it.clone()));
    }
}

#[test]
fn no_field_of_a_permit_or_a_chain_of_rosters_can_be_tampered_with() {
    let (mut fleet, ..) = Fleet::safe_at_work();
    fleet.enact(admit(4, 1)).unwrap();
    let (crypto, first) = (&fleet.crypto, || fleet.genesis.roster());
    let Proof::Finality(proof) = finality(&fleet, 3) else { unreachable!() };
    assert_covered(&Permit::of(*proof), |it| {
        it.verify(crypto, first()).ok().map(|_| it.leaf.clone())
    });
    assert_covered(&fleet.successions[0], |it: &Succession| it.follow(crypto, &first()).ok());
}

/// The name of the token that carried it, and its node's receipt, are that node's own word.
#[test]
fn no_field_of_what_people_sign_can_be_tampered_with() {
    let (mut fleet, ..) = Fleet::at_work();
    let id = fleet.ask(0, &["sam"], lockout("T001")).unwrap();
    let (mut request, _) = fleet.draft(1, dispatch(id, "C2"));
    (request.expires_in, request.due_in) = (Some(DAY), Some(DAY));
    request.consent.as_mut().unwrap().after.push(Hash::ZERO);
    fleet.sign_as_person(1, "sam", &mut request);
    assert_covered(&request, |it| {
        fleet.ledger.screen(MemberId(1), it, fleet.time, [].iter()).ok()?;
        Some(Request { operator: String::new(), after: None, ..it.clone() })
    });
}
