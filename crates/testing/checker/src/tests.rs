use super::Step::*;
use super::{Grounds, Lockouts, Verdict};

type Step = super::Step<u8, &'static str>;

/// Ann holds lockout 1, with her crew (2) and Bob's lock (3) on it. She also holds 4, which has only
/// Bob's lock (5), and 6, which has nothing.
fn at_work() -> Lockouts<u8, &'static str> {
    let steps = [
        (Lockout { turbine: "T1".into(), position: 1 }, "ann"),
        (Dispatch { lockout: 1, crew: "C1".into() }, "ann"),
        (LockOn { lockout: 1, person: "bob" }, "bob"),
        (Lockout { turbine: "T2".into(), position: 1 }, "ann"),
        (LockOn { lockout: 4, person: "bob" }, "bob"),
        (Lockout { turbine: "T3".into(), position: 1 }, "ann"),
    ];
    let mut lockouts = Lockouts::default();
    (1..).zip(steps).for_each(|(id, (step, by))| lockouts.grant(id, step, &[by]).unwrap());
    lockouts.crews = vec![("bob", "C1".into()), ("dag", "C3".into())];
    lockouts
}

fn after(step: Step, askers: &[&'static str]) -> Verdict {
    at_work().grant(7, step, askers)
}

fn overriding(seen: &[&'static str], remove: &[&'static str]) -> Step {
    Override { lockout: 1, seen: seen.into(), remove: remove.into(), to: None, release: true }
}

#[test]
fn what_the_rules_allow_is_taken() {
    for (step, askers) in [
        (Lockout { turbine: "T4".into(), position: 1 }, &["bob"][..]),
        (Dispatch { lockout: 4, crew: "C2".into() }, &["bob"]),
        (Relieve { dispatch: 2, crew: "C2".into() }, &["ann"]),
        (Release { lockout: 6 }, &["ann"]),
        (LockOff { lock: 3 }, &["bob"]),
        (Handover { grant: 2, to: "bob" }, &["ann", "bob"]),
        (overriding(&["bob"], &["bob"]), &["cy"]),
    ] {
        assert_eq!(after(step.clone(), askers), Ok(()), "{step:?}");
    }
}

#[test]
fn each_rule_can_be_broken() {
    for (step, asker, rule) in [
        (Lockout { turbine: "T1".into(), position: 1 }, "bob", "a turbine has one live lockout"),
        (Dispatch { lockout: 1, crew: "C2".into() }, "ann", "a lockout has one crew"),
        (Dispatch { lockout: 4, crew: "C1".into() }, "ann", "a crew has one place"),
        (Dispatch { lockout: 2, crew: "C2".into() }, "ann", "only a live lockout is acted on"),
        (
            Relieve { dispatch: 2, crew: "C2".into() },
            "bob",
            "only the dispatcher clears or relieves",
        ),
        (Clear { dispatch: 2 }, "ann", "no clear with a lock on"),
        (Release { lockout: 1 }, "ann", "no release with a crew aboard"),
        (Release { lockout: 4 }, "ann", "no release with a lock on"),
        (Release { lockout: 6 }, "bob", "only the holder releases"),
        (LockOn { lockout: 6, person: "bob" }, "ann", "each hangs their own lock"),
        (LockOff { lock: 3 }, "ann", "only its owner takes a lock off"),
        (Handover { grant: 1, to: "bob" }, "ann", "both sign a handover"),
        (Handover { grant: 1, to: "bob" }, "bob", "both sign a handover"),
        (Handover { grant: 9, to: "ann" }, "ann", "only a live grant is handed over"),
        (overriding(&[], &["bob"]), "cy", "those who override saw who was aboard"),
        (overriding(&["bob"], &[]), "cy", "no release with a lock on"),
    ] {
        assert_eq!(after(step.clone(), &[asker]), Err(rule), "{step:?}");
    }
}

#[test]
fn a_stray_lock_keeps_its_crew_from_being_sent_and_is_on_no_permit() {
    let mut lockouts = at_work();
    lockouts.grant(7, LockOn { lockout: 1, person: "dag" }, &["dag"]).unwrap();
    let sent = lockouts.grant(8, Dispatch { lockout: 6, crew: "C3".into() }, &["ann"]);
    assert_eq!(sent, Err("a crew is not sent away from its locks"));
    let lists = |people| lockouts.permits("T1", people, &Grounds::None, 0).is_ok();
    assert_eq!([lists(&["bob"]), lists(&["bob", "dag"]), lists(&[])], [true, false, false]);
}

#[test]
fn a_persons_retraction_is_answered_only_by_people_who_name_it() {
    let mut lockouts = at_work();
    let retraction = |position| Retraction { turbine: "T1".into(), position, is_a_persons: true };
    let proving = |after| ProveDead { lockout: 1, after, until: 100 };
    lockouts.grant(7, retraction(7), &["dag"]).unwrap();
    let plants = Isolation { lockout: 1, after: Some(7), answers_people: false };
    assert_eq!(lockouts.grant(8, plants, &["plant"]), Err("only a person answers a person"));
    assert!(lockouts.grant(8, proving(None), &["ann", "cy"]).is_err());
    assert!(lockouts.grant(8, proving(Some(7)), &["ann", "ann"]).is_err());
    lockouts.grant(8, proving(Some(7)), &["ann", "cy"]).unwrap();

    let theirs = Grounds::People(vec!["ann", "cy"], 100);
    let holds = |report, now| lockouts.permits("T1", &["bob"], report, now).is_ok();
    assert!(holds(&theirs, 100) && !holds(&theirs, 101));
    assert!(!holds(&Grounds::Platform, 0) && !holds(&Grounds::None, 0));
    lockouts.grant(9, retraction(9), &["dag"]).unwrap();
    assert!(lockouts.permits("T1", &["bob"], &theirs, 0).is_err());
}

#[test]
fn a_persons_retraction_outlasts_a_proving_and_the_next_lockout_shows_it() {
    let mut lockouts = at_work();
    let retraction = Retraction { turbine: "T3".into(), position: 7, is_a_persons: true };
    lockouts.grant(7, retraction, &["dag"]).unwrap();
    lockouts.grant(8, ProveDead { lockout: 6, after: Some(7), until: 9 }, &["ann", "cy"]).unwrap();
    lockouts.grant(9, Release { lockout: 6 }, &["ann"]).unwrap();
    lockouts.grant(10, Lockout { turbine: "T3".into(), position: 10 }, &["ann"]).unwrap();
    let mut says = |after, answers_people| {
        lockouts.grant(11, Isolation { lockout: 10, after, answers_people }, &["ann"]).is_ok()
    };
    assert!(!says(Some(10), false) && !says(None, true) && says(Some(10), true));
}
