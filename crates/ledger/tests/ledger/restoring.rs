//! What a survivor that was dark brings to a refounded fleet, and what a liar can do in its place.

use tidewatch_fleet::{Hash, MemberId, codec, trial};
use tidewatch_ledger::{
    Act, Amendment, Decision, Enclosed, Forward, Held, Hold, Owner, Proposal, Refusal, Restore,
    Void,
};

use crate::fleet::{DAY, Fleet, dispatch, lockout};
use crate::refounding::draft;
use crate::site::{founding, public};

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

fn refounded(old: Fleet) -> Fleet {
    let refounding = draft(&old, &["p003", "p004"]);
    old.followed_by(refounding)
}

fn forward(proposal: &Proposal) -> Forward {
    Forward::of(proposal, trial::member_key(proposal.author().index()).public()).unwrap()
}

fn on_t002(id: Hash, of: Held, owner: &str, forward: Option<Forward>) -> Decision {
    let grant = Hold { id, of, owner: Owner::Person(owner.into()), due: None };
    Decision::Restore(Restore { turbine: "T002".into(), grant, forward }.into())
}

/// Gives the verdict on the proposal, if it gets one.
fn restore(fleet: &mut Fleet, proposal: &Proposal) -> Option<Result<Hash, Refusal>> {
    let of = match proposal.decision() {
        Decision::Lockout { .. } => Held::Lockout,
        it => it.crew().cloned().map_or(Held::Lock, Held::Crew),
    };
    let owner = &proposal.request().signatures()[0].0;
    let restore = fleet.sign(0, on_t002(proposal.id(), of, owner, Some(forward(proposal))));
    fleet.order(&[&restore]).into_iter().nth(1)
}

/// The first on T002.
fn ending(fleet: &Fleet, overrides: bool) -> Decision {
    Decision::EndHold { hold: t002(fleet).holds[0].clone().into(), overrides }
}

fn t002(fleet: &Fleet) -> &tidewatch_ledger::Lockout {
    fleet.ledger.lockout_on("T002").unwrap()
}

#[test]
fn a_crew_is_restored_once_whoever_sent_it_and_is_no_permit() {
    for author in [SURVIVOR, LOST] {
        let (mut old, id) = locked_out();
        let sent = signed(&mut old, author, "sam", dispatch(id, "C1"));
        let mut new = refounded(old);
        assert_eq!(restore(&mut new, &sent), Some(Ok(sent.id())));
        assert!(!new.live().is_safe_to_board() && new.live().holds.is_empty());
        let release = new.ask(0, &["sam"], Decision::Release { lockout: id });
        assert_eq!(release, Err(Refusal::CrewAboard { dispatch: sent.id() }));
        new.ask(0, &["sam"], Decision::Clear { dispatch: sent.id() }).unwrap();
        let position = new.ledger.position();
        assert_eq!(restore(&mut new, &sent), None);
        assert_eq!((new.ledger.position(), new.live().holds.len()), (position, 0));
    }
}

#[test]
fn one_that_has_expired_holds_its_turbine_and_is_busy_however_late_it_comes() {
    let (mut old, id) = locked_out();
    let sent = signed(&mut old, LOST, "sam", dispatch(id, "C1"));
    let mut new = refounded(old);
    new.wait(DAY * 30);
    let other = new.ask(0, &["sam"], lockout("T001")).unwrap();
    assert_eq!(restore(&mut new, &sent), Some(Err(Refusal::Expired)));
    let hold = t002(&new).holds[0].id;
    for decision in [Decision::Release { lockout: id }, dispatch(id, "C2")] {
        assert_eq!(new.ask(0, &["sam"], decision), Err(Refusal::Held { hold }));
    }
    let elsewhere = new.ask(0, &["sam"], dispatch(other, "C1"));
    assert_eq!(elsewhere, Err(Refusal::CrewBusy { dispatch: hold }));
    assert_eq!(new.ask(0, &["sue"], ending(&new, false)), Err(Refusal::NotOwner));
    let as_hers = Hold { owner: Owner::Person("sue".into()), ..t002(&new).holds[0].clone() };
    let as_hers = Decision::EndHold { hold: as_hers.into(), overrides: false };
    assert_eq!(new.ask(0, &["sue"], as_hers), Err(Refusal::NotAsSigned));
    new.ask(0, &["sam"], ending(&new, false)).unwrap();
    new.ask(0, &["sam"], dispatch(other, "C1")).unwrap();
    new.ask(0, &["sam"], Decision::Release { lockout: id }).unwrap();
}

#[test]
fn a_restored_crew_has_one_place_and_displaces_none() {
    for is_relief in [false, true] {
        let (mut old, id) = locked_out();
        let first = old.ask(0, &["sam"], dispatch(id, "C1")).unwrap();
        let relief = Decision::Relieve { dispatch: first, crew: "C2".into() };
        let later =
            signed(&mut old, LOST, "sam", if is_relief { relief } else { dispatch(id, "C2") });
        let mut new = refounded(old);
        assert!(new.live().is_safe_to_board());
        restore(&mut new, &later);
        assert_eq!(new.live().dispatch.as_ref().unwrap().id, first);
        assert_eq!(new.live().holds[0].of, Held::Crew("C2".into()));
        assert!(!new.live().is_safe_to_board());
    }
    let (mut old, id) = locked_out();
    let other = old.ask(0, &["sam"], lockout("T001")).unwrap();
    let first = old.ask(0, &["sam"], dispatch(other, "C1")).unwrap();
    let later = signed(&mut old, LOST, "sam", dispatch(id, "C1"));
    let mut new = refounded(old);
    assert_eq!(restore(&mut new, &later), Some(Err(Refusal::CrewBusy { dispatch: first })));
    assert_eq!((&t002(&new).dispatch, t002(&new).holds.len()), (&None, 1));
}

#[test]
fn a_lockout_whose_turbine_is_taken_stays_final_and_holds_it() {
    let (mut old, rival) = locked_out();
    let later = signed(&mut old, SURVIVOR, "sue", lockout("T002"));
    let mut new = refounded(old);
    assert_eq!(restore(&mut new, &later), Some(Ok(later.id())));
    let release =
        |fleet: &mut Fleet, who, lockout| fleet.ask(0, &[who], Decision::Release { lockout });
    assert_eq!(release(&mut new, "sam", rival), Err(Refusal::Held { hold: later.id() }));
    assert_eq!(release(&mut new, "sue", later.id()), Err(Refusal::Held { hold: later.id() }));
    assert_eq!(new.entries.iter().filter(|it| it.scope.is_hold).count(), 1);
    new.ask(0, &["sue"], ending(&new, false)).unwrap();
    release(&mut new, "sam", rival).unwrap();
}

#[test]
fn a_lock_that_the_new_fleet_can_not_check_locks_a_free_turbine_out_until_two_controllers_end_it() {
    let (mut old, id) = locked_out();
    let lock =
        signed(&mut old, LOST, "ada", Decision::LockOn { lockout: id, person: "ada".into() });
    let mut new = refounded(old);
    new.ask(0, &["cat"], Decision::Revoke { person: "ada".into() }).unwrap();
    new.ask(0, &["sam"], Decision::Release { lockout: id }).unwrap();
    assert!(restore(&mut new, &lock).unwrap().is_err());
    let (stand_in, hold) = (new.live().id, new.live().holds[0].id);
    assert_eq!(new.decide(0, Decision::Release { lockout: stand_in }), Err(Refusal::Held { hold }));
    assert_eq!(new.enact(Act::Override { grant: new.grant(hold) }), Err(Refusal::Held { hold }));
    let whole = new.overriding(&[], None, true);
    assert_eq!(new.ask(0, &["cat", "cy"], whole), Err(Refusal::Held { hold }));
    assert_eq!(new.ask(0, &["cat"], ending(&new, true)), Err(Refusal::SignatureNeeded));
    new.ask(0, &["cat", "cy"], ending(&new, true)).unwrap();
    new.decide(0, Decision::Release { lockout: stand_in }).unwrap();
}

#[test]
fn a_node_that_has_heard_of_a_restore_takes_no_release_and_no_crew() {
    let (mut old, id) = locked_out();
    let crew = || on_t002(Hash::ZERO, Held::Crew("C1".into()), "sam", None);
    let screened = |fleet: &mut Fleet, decision| {
        let (restore, request) = (fleet.sign(1, crew()), fleet.signed(0, &["sam"], decision));
        fleet.ledger.screen(MemberId(0), &request, fleet.time, [&restore].into_iter()).is_ok()
    };
    assert!(screened(&mut old, dispatch(id, "C2")), "there has been no refounding");
    let mut new = refounded(old);
    let other = new.ask(0, &["sam"], lockout("T001")).unwrap();
    assert!(
        !screened(&mut new, Decision::Release { lockout: id })
            && !screened(&mut new, dispatch(id, "C2"))
    );
    assert!(screened(&mut new, Decision::Release { lockout: other }));
    new.decide(0, crew()).unwrap();
    new.ask(0, &["sam"], ending(&new, false)).unwrap();
    assert!(screened(&mut new, Decision::Release { lockout: id }), "it has been brought before");
}

#[test]
fn a_revocation_counts_however_late_it_comes() {
    let (mut old, lockout) = locked_out();
    let revoke = signed(&mut old, SURVIVOR, "cat", Decision::Revoke { person: "sam".into() });
    let mut new = refounded(old);
    new.wait(DAY);
    assert_eq!(new.decide(0, Decision::Forward(forward(&revoke).into())), Ok(revoke.id()));
    let release = new.ask(0, &["sam"], Decision::Release { lockout });
    assert_eq!(release, Err(Refusal::BadSignature { person: "sam".into() }));
}

#[test]
fn a_key_that_was_replaced_is_made_void_once_and_only_on_a_controllers_recent_signature() {
    let (mut old, _) = locked_out();
    let enrol = |fleet: &mut Fleet, signers: &[&str]| {
        let enrol = Decision::Enrol { person: "sam".into(), key: public("new") };
        let request = fleet.signed(LOST, signers, enrol);
        fleet.sign_request(LOST, request)
    };
    let long_before = enrol(&mut old, &["sam:new", "cat", "cy"]);
    old.wait(DAY);
    old.order(&[]);
    let (sound, unsigned) =
        (enrol(&mut old, &["sam:new", "cat", "cy"]), enrol(&mut old, &["sam:new", "sue"]));
    let void = |fleet: &mut Fleet, person: &str, key, by: &Proposal| {
        let void = Void { person: person.into(), key: public(key), by: Enclosed::of(by) };
        let void = fleet.sign(0, Decision::Void(void.into()));
        fleet.order(&[&void]);
        fleet.ledger.register().unwrap().person(person).unwrap().key.is_none()
    };
    assert!(!void(&mut old, "sam", "sam", &sound), "there has been no refounding");
    let mut new = refounded(old);
    new.wait(DAY);
    assert!(
        !void(&mut new, "sam", "sam", &long_before) && !void(&mut new, "sam", "sam", &unsigned)
    );
    assert!(!void(&mut new, "sue", "sue", &sound) && !void(&mut new, "sam", "another", &sound));
    assert!(void(&mut new, "sam", "sam", &sound));
    new.enact(Act::Register(founding_people().into())).unwrap();
    assert!(!void(&mut new, "sam", "sam", &sound));
}

#[test]
fn so_is_one_that_enough_stewards_replaced() {
    for (stewards, is_void) in [(&[0][..], false), (&[0, 1], true)] {
        let (mut old, _) = locked_out();
        let mut rows = founding_people();
        rows.people.iter_mut().for_each(|it| it.key = Some(public(&it.name.repeat(2))));
        let motion = old.motion(Act::Register(rows.into()), stewards);
        let by = Enclosed::of(&old.sign(0, motion));
        let mut new = refounded(old);
        let void = Void { person: "sam".into(), key: public("sam"), by };
        let void = new.sign(1, Decision::Void(void.into()));
        assert_eq!(new.order(&[&void]) == [Ok(void.id())], is_void);
    }
}

fn founding_people() -> Amendment {
    Amendment { people: founding().people, ..Amendment::default() }
}

#[test]
fn nothing_is_restored_that_frees_a_turbine_or_is_of_this_fleet() {
    let (mut old, id) = locked_out();
    let sent = signed(&mut old, SURVIVOR, "sam", dispatch(id, "C1"));
    assert_eq!(restore(&mut old, &sent), None, "there has been no refounding");
    assert_eq!((old.ledger.position(), old.live().holds.len()), (1, 0));
    let release = signed(&mut old, LOST, "sam", Decision::Release { lockout: id });
    let mut new = refounded(old);
    assert_eq!(restore(&mut new, &release), None);
    let pending = signed(&mut new, SURVIVOR, "sam", dispatch(id, "C1"));
    assert_eq!(restore(&mut new, &pending), None);
    assert_eq!((new.live().id, &new.live().dispatch), (id, &None));
}

#[test]
fn a_liar_gives_no_hold_anothers_id_and_crowds_out_no_other_survivor() {
    let (old, id) = locked_out();
    let mut new = refounded(old);
    new.decide(1, on_t002(id, Held::Lockout, "sue", None)).unwrap();
    let hold = new.live().holds[0].id;
    assert_ne!(hold, id);
    new.enact(Act::Override { grant: new.grant(hold) }).unwrap();

    let flood = |fleet: &mut Fleet, author: u16, count: usize| {
        let grant =
            Hold { id, of: Held::Lockout, owner: Owner::Token(MemberId(author), None), due: None };
        let one = |it| Restore { turbine: format!("X{it}"), grant: grant.clone(), forward: None };
        let all = (0..count).map(|it| fleet.sign(author, Decision::Restore(one(it).into())));
        let all = Vec::from_iter(all);
        fleet.order(&Vec::from_iter(&all)).into_iter().flatten().count()
    };
    assert_eq!(flood(&mut new, 1, 4200), 4095);
    assert!(codec::encoded_len(&new.ledger) < 1 << 20);
    assert_eq!(flood(&mut new, 0, 40), 32);
}
