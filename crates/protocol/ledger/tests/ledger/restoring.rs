//! What a survivor that was dark brings to a refounded fleet, and what a liar can do in its place.

use tidewatch_fleet::{Hash, MemberId, codec, trial};
use tidewatch_ledger::{
    Act, Amendment, Crew, Decision, Doubt, Enclosed, Forward, Held, Hold, Ledger, Owner, Proposal,
    Refusal, Request, Restore, Role, Turbine, Void,
};

use crate::fleet::{Boardable, DAY, Fleet, dispatch, lockout};
use crate::proving_dead::proving;
use crate::refounding::draft;
use crate::site::{PLATFORM, founding, person, public, turbine};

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
fn a_restored_dispatch_that_has_expired_holds_its_turbine_and_crew_however_late_it_comes() {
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
        new.ask(0, &["sam", "cat"], proving(&new, "sam")).unwrap();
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
    new.enrol_again("sam");
    assert!(!void(&mut new, "sam", "sam", &sound));
}

#[test]
fn a_key_that_enough_stewards_replaced_is_made_void_after_a_refounding() {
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

/// A survivor brings both, and people may act between the two.
#[test]
fn a_void_key_that_is_enrolled_again_is_not_then_put_in_doubt() {
    let (mut old, lockout) = locked_out();
    let enrol = Decision::Enrol { person: "sam".into(), key: public("new") };
    let request = old.signed(LOST, &["sam:new", "cat", "cy"], enrol);
    let by = Enclosed::of(&old.sign_request(LOST, request));
    let mut new = refounded(old);
    let void = Void { person: "sam".into(), key: public("sam"), by };
    let void = new.sign(SURVIVOR, Decision::Void(void.into()));
    assert_eq!(new.order(&[&void]), [Ok(void.id())]);
    new.enrol_again("sam");
    assert!(!doubt(&mut new, &Doubt::Key { person: "sam".into(), key: public("sam") }));
    assert!(doubt(&mut new, &Doubt::Key { person: "sue".into(), key: public("sue") }));
    new.ask(0, &["sam"], Decision::Release { lockout }).unwrap();
}

fn is_in_doubt(verdict: Result<Hash, Refusal>) -> bool {
    matches!(verdict, Err(Refusal::InDoubt { .. }))
}

/// Says whether it got an entry.
fn doubt(fleet: &mut Fleet, doubt: &Doubt) -> bool {
    let proposal = fleet.sign(SURVIVOR, Decision::Doubt(doubt.clone().into()));
    !fleet.order(&[&proposal]).is_empty()
}

/// With Sam's lockout of T001, and all that a survivor doubts which alone saw the stewards change these rows.
fn left_out(rows: &Amendment) -> (Fleet, Hash) {
    let (mut dark, mut old) = (Fleet::with(&founding()), Fleet::with(&founding()));
    let id = old.ask(0, &["sam"], lockout("T001")).unwrap();
    dark.enact(Act::Register(rows.clone().into())).unwrap();
    let doubts = dark.ledger.doubts_of(&old.ledger);
    let mut new = refounded(old);
    assert!(doubts.iter().all(|it| doubt(&mut new, it)));
    (new, id)
}

#[test]
fn a_key_in_doubt_signs_only_what_protects_until_it_is_enrolled_again() {
    let sams = Doubt::Key { person: "sam".into(), key: public("sam") };
    let (mut old, id) = locked_out();
    assert!(!doubt(&mut old, &sams), "there has been no refounding");
    let mut new = refounded(old);
    assert!(!doubt(&mut new, &Doubt::Key { person: "sam".into(), key: public("sue") }));
    assert!(doubt(&mut new, &sams) && !doubt(&mut new, &sams));
    let release = Decision::Release { lockout: id };
    for decision in [release.clone(), dispatch(id, "C1")] {
        assert!(is_in_doubt(new.ask(0, &["sam"], decision)));
    }
    let other = new.ask(0, &["sam"], lockout("T001")).unwrap();
    let lock = new.lock_on(other, "sam");
    assert!(is_in_doubt(new.ask(0, &["sam"], Decision::LockOff { lock })));

    let row = Amendment { people: founding().people, ..Amendment::default() };
    let keyless = row.people.iter().map(|it| tidewatch_ledger::Person { key: None, ..it.clone() });
    let keyless = Amendment { people: keyless.collect(), ..row };
    new.ask(0, &["cat", "cy"], Decision::Register(keyless.into())).unwrap();
    assert!(is_in_doubt(new.ask(0, &["sam"], release.clone())));
    new.decide(1, Decision::OfferKey { person: "sam".into(), key: public("sam") }).unwrap();
    let enrol = Decision::Enrol { person: "sam".into(), key: public("sam") };
    new.ask(0, &["sam", "cat", "cy"], enrol).unwrap();
    assert!(!doubt(&mut new, &sams), "the next survivor has brought it back");
    new.ask(0, &["sam"], release).unwrap();
}

#[test]
fn a_node_that_has_heard_of_a_doubt_signs_nothing_that_rests_on_it() {
    let (old, id) = locked_out();
    let mut new = refounded(old);
    let screened = |fleet: &mut Fleet, doubt: &Doubt, people: &[&str], decision| {
        let doubt = fleet.sign(SURVIVOR, Decision::Doubt(doubt.clone().into()));
        let request = fleet.signed(0, people, decision);
        let verdict = fleet.ledger.screen(MemberId(0), &request, fleet.time, [&doubt].into_iter());
        assert!(matches!(verdict, Ok(()) | Err(Refusal::InDoubt { .. })), "{verdict:?}");
        verdict.is_ok()
    };
    let (key, release) = (
        |of| Doubt::Key { person: "sam".into(), key: public(of) },
        || Decision::Release { lockout: id },
    );
    assert!(!screened(&mut new, &key("sam"), &["sam"], release()));
    assert!(screened(&mut new, &key("sam"), &["sam"], lockout("T001")));
    assert!(screened(&mut new, &key("sam"), &["sue"], dispatch(id, "C1")));
    assert!(screened(&mut new, &key("sue"), &["sam"], release()), "that is not his key");

    let role = Doubt::Role { person: "cy".into(), role: Role::Controller };
    let whole = new.overriding(&[], None, true);
    assert!(!screened(&mut new, &role, &["cat", "cy"], whole));
    let row = Doubt::Turbine(Turbine { platform: None, ..turbine("T002", false) });
    assert!(!screened(&mut new, &row, &["sam"], dispatch(id, "C1")));
    assert!(screened(&mut new, &row, &["sam"], release()));
    let crew = Doubt::Crew(founding().crews[0].clone());
    assert!(!screened(&mut new, &crew, &["sam"], dispatch(id, "C1")));
    assert!(screened(&mut new, &crew, &["sam"], dispatch(id, "C2")));

    assert!(doubt(&mut new, &key("sam")));
    new.enact(Act::Register(founding_people().into())).unwrap();
    assert!(screened(&mut new, &key("sam"), &["sam"], release()), "people have ended that one");
}

#[test]
fn a_liar_that_doubts_every_key_stops_no_protection_and_the_stewards_undo_it() {
    let (old, id) = locked_out();
    let mut new = refounded(old);
    for it in founding().people {
        assert!(doubt(&mut new, &Doubt::Key { person: it.name, key: it.key.unwrap() }));
    }
    new.ask(0, &["sue"], lockout("T001")).unwrap();
    let lock = new.lock_on(id, "ada");
    new.ask(0, &["cat"], Decision::Revoke { person: "bo".into() }).unwrap();
    let mut rows = founding_people();
    rows.people.retain(|it| it.name != "bo");
    new.enact(Act::Register(rows.into())).unwrap();
    new.ask(0, &["ada"], Decision::LockOff { lock }).unwrap();
}

#[test]
fn a_survivor_brings_a_persons_bar_once_and_only_after_a_refounding() {
    let bring = |fleet: &mut Fleet, retraction| {
        let row = fleet.ledger.register().unwrap().turbine("T002").unwrap().clone();
        let proposal = fleet
            .sign_request(SURVIVOR, Request::of_a_lost_bar(row, "ada", Hash([retraction; 32])));
        let is_awaited = !fleet.ledger.would_retract(&proposal).is_empty();
        fleet.order(&[&proposal]);
        assert_eq!(is_awaited, fleet.live().is_barred());
        fleet.live().reported_by.clone()
    };
    let (mut old, _) = locked_out();
    assert_eq!(bring(&mut old, 1), None);
    let mut new = refounded(old);
    assert_eq!(bring(&mut new, 1).as_deref(), Some("ada at p002"));
    new.ask(0, &["sam", "cat"], crate::proving_dead::proving(&new, "sam")).unwrap();
    assert_eq!(bring(&mut new, 1), None);
    assert!(
        bring(&mut new, 2).is_some(),
        "nobody has answered the one that a second survivor knows of"
    );
}

#[test]
fn a_controller_who_was_demoted_at_a_dark_survivor_overrides_nothing() {
    let demoted = Amendment { people: vec![person("cy", Role::Supervisor)], ..Default::default() };
    let (mut new, _) = left_out(&demoted);
    let release = new.overriding(&[], None, true);
    assert!(is_in_doubt(new.ask(0, &["cat", "cy"], release)));
    new.enact(Act::Register(demoted.into())).unwrap();
    let own = new.ask(0, &["cy"], lockout("T002")).unwrap();
    new.ask(0, &["cy"], Decision::Release { lockout: own }).unwrap();
}

#[test]
fn no_crew_goes_to_work_by_a_row_that_a_dark_survivor_saw_changed() {
    let moved = Turbine { platform: Some("p002".into()), ..turbine("T001", true) };
    let (mut new, id) = left_out(&Amendment { turbines: vec![moved], ..Amendment::default() });
    let word = Decision::Isolation { lockout: id, after: new.live().retraction, source: None };
    assert!(is_in_doubt(new.decide(PLATFORM, word.clone())));
    assert!(is_in_doubt(new.ask(0, &["sam"], dispatch(id, "C1"))));
    let same = Amendment { turbines: founding().turbines, ..Amendment::default() };
    new.ask(0, &["cat", "cy"], Decision::Register(same.into())).unwrap();
    new.decide(PLATFORM, word).unwrap();
    new.ask(0, &["sam"], dispatch(id, "C1")).unwrap();
    assert!(new.live().is_safe_to_board());
    assert!(!doubt(&mut new, &Doubt::Turbine(turbine("T001", true))));

    let crews = vec![Crew { name: "C1".into(), vessel: Some("p002".into()) }];
    let (mut new, id) = left_out(&Amendment { crews, ..Amendment::default() });
    assert!(is_in_doubt(new.ask(0, &["sam"], dispatch(id, "C1"))));
    new.ask(0, &["sam"], dispatch(id, "C2")).unwrap();
}

#[test]
fn a_crewed_turbine_whose_row_comes_into_doubt_is_not_safe_to_board() {
    let (mut old, id) = locked_out();
    old.ask(0, &["sam"], dispatch(id, "C1")).unwrap();
    let mut new = refounded(old);
    new.ask(0, &["sam", "cat"], proving(&new, "sam")).unwrap();
    assert!(new.live().is_safe_to_board());
    assert!(doubt(&mut new, &Doubt::Turbine(Turbine { platform: None, ..turbine("T002", false) })));
    assert!(!new.live().is_safe_to_board());
}

#[test]
fn a_change_that_allows_only_more_is_no_doubt_and_one_that_stands_is_brought_on() {
    let turbines =
        vec![Turbine { position: (0, 0), ..turbine("T001", false) }, turbine("T3", true)];
    let people = vec![person("ada", Role::Controller)];
    let (mut new, _) = left_out(&Amendment { turbines, people, ..Amendment::default() });
    assert_eq!(new.ledger.position(), 1);
    let (before, sams) =
        (new.ledger.clone(), Doubt::Key { person: "sam".into(), key: public("sam") });
    doubt(&mut new, &sams);
    assert_eq!(
        (new.ledger.doubts_of(&before), new.ledger.doubts_of(&new.ledger)),
        (vec![sams], vec![])
    );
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

/// In a trial fleet that has these lockouts, a survivor brings crew C2 on `A01-02`.
fn held_under_another_name(live: &[&str]) -> Fleet {
    let mut new = refounded({
        let mut old = Fleet::of(4);
        old.decide(0, lockout("T1")).unwrap();
        old
    });
    live.iter().for_each(|it| _ = new.decide(0, lockout(it)).unwrap());
    let owner = Owner::Token(MemberId(0), None);
    let grant = Hold { id: Hash::ZERO, of: Held::Crew("C2".into()), owner, due: None };
    let restore = Restore { turbine: "A01-02".into(), grant, forward: None };
    new.decide(SURVIVOR, Decision::Restore(restore.into())).unwrap();
    new
}

#[test]
fn a_hold_is_on_every_turbine_that_its_name_could_mean() {
    for live in [&[][..], &["A12"], &["A102"], &["A12", "A102"], &["A1-2"], &["a1-02"]] {
        let new = held_under_another_name(live);
        let stored: Ledger = codec::decode(&codec::encode(&new.ledger)).unwrap();
        assert!(stored == new.ledger);
        for name in ["A01-02", "A12", "A102", "A001002"] {
            let is_held = stored.lockout_on(name).is_some_and(|it| !it.holds.is_empty());
            assert!(is_held, "{name}, beside {live:?}");
        }
        assert!(live.iter().all(|it| stored.lockout_on(it).unwrap().reason.is_none()));
    }
}

#[test]
fn two_lockouts_that_a_hold_has_left_on_one_turbine_take_no_crew_until_one_is_released() {
    let mut new = held_under_another_name(&["A12"]);
    for hold in Vec::from_iter(new.ledger.lockouts().flat_map(|it| it.holds.clone())) {
        new.decide(0, Decision::EndHold { hold: hold.into(), overrides: false }).unwrap();
    }
    let [own, other] = ["A12", "A01-02"].map(|it| new.ledger.lockout_on(it).unwrap().id);
    assert_eq!(new.decide(0, dispatch(own, "C1")), Err(Refusal::TurbineLocked { lockout: other }));
    assert_eq!(new.decide(0, dispatch(other, "C1")), Err(Refusal::TurbineLocked { lockout: own }));
    new.decide(0, Decision::Release { lockout: own }).unwrap();
    new.decide(0, dispatch(other, "C2")).unwrap();
    assert_eq!(new.ledger.lockouts().count(), 2);
    assert_eq!(new.ledger.lockout_on("A12").unwrap().id, other);
}
