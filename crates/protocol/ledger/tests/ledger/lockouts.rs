use std::collections::BTreeSet;

use proptest::prelude::*;
use tidewatch_fleet::{Hash, MemberId};
use tidewatch_ledger::{Act, Decision, Grant, Invalid, Proposal, Refusal, Request};

use crate::fleet::{DAY, Fleet, MINUTE, dispatch, lockout};

#[test]
fn a_turbine_has_one_lockout_a_lockout_one_crew_and_a_crew_one_place() {
    let mut fleet = Fleet::of(4);
    let t1 = fleet.decide(0, lockout("T1")).unwrap();
    let t2 = fleet.decide(1, lockout("T2")).unwrap();
    assert_eq!(fleet.decide(1, lockout("T1")), Err(Refusal::TurbineLocked { lockout: t1 }));

    let c1 = fleet.decide(2, dispatch(t1, "C1")).unwrap();
    assert_eq!(fleet.decide(3, dispatch(t1, "C2")), Err(Refusal::LockoutHasCrew { dispatch: c1 }));
    assert_eq!(fleet.decide(3, dispatch(t2, "C1")), Err(Refusal::CrewBusy { dispatch: c1 }));
}

#[test]
fn only_the_dispatcher_clears_and_only_the_holder_releases_an_empty_turbine() {
    let mut fleet = Fleet::of(4);
    let id = fleet.decide(0, lockout("T1")).unwrap();
    let crew = fleet.decide(1, dispatch(id, "C1")).unwrap();
    let (clear, release) = (Decision::Clear { dispatch: crew }, Decision::Release { lockout: id });

    assert_eq!(fleet.decide(0, release.clone()), Err(Refusal::CrewAboard { dispatch: crew }));
    assert_eq!(fleet.decide(0, clear.clone()), Err(Refusal::NotDispatcher));
    fleet.decide(1, clear).unwrap();
    assert_eq!(fleet.decide(1, release.clone()), Err(Refusal::NotHolder));
    fleet.decide(0, release.clone()).unwrap();

    // The old id says nothing about the turbine's next lockout.
    fleet.decide(0, lockout("T1")).unwrap();
    assert_eq!(fleet.decide(0, release), Err(Refusal::NoSuchLockout));
    assert_eq!(fleet.decide(1, dispatch(id, "C1")), Err(Refusal::NoSuchLockout));
}

#[test]
fn what_a_token_does_belongs_to_its_name_at_its_node() {
    let mut fleet = Fleet::of(4);
    let id = fleet.decide(0, lockout("T1")).unwrap();
    let colleague = fleet.sign_request(0, Request::by("bo", Decision::Release { lockout: id }));
    assert_eq!(fleet.order(&[&colleague]), [Err(Refusal::NotHolder)]);
}

#[test]
fn the_stewards_act_only_on_what_they_were_shown() {
    let mut fleet = Fleet::of(4);
    let id = fleet.decide(3, lockout("T1")).unwrap();
    let misnamed = Grant { turbine: "T2".into(), ..fleet.grant(id) };
    assert_eq!(fleet.enact(Act::Override { grant: misnamed }), Err(Refusal::NotAsSigned));
}

#[test]
fn what_puts_a_crew_at_risk_expires_while_pending_and_grants_never_do() {
    let mut fleet = Fleet::of(4);
    let id = fleet.decide(0, lockout("T1")).unwrap();
    let in_the_cut = [
        fleet.sign(1, dispatch(id, "C1")),
        fleet.sign(0, Decision::Release { lockout: id }),
        fleet.sign(1, lockout("T2")),
    ];
    fleet.wait(MINUTE * 11);
    let verdicts = fleet.order(&in_the_cut.each_ref());
    assert_eq!(verdicts, [Err(Refusal::Expired), Err(Refusal::Expired), Ok(in_the_cut[2].id())]);

    let just_in_time = fleet.sign(1, dispatch(id, "C1"));
    fleet.wait(MINUTE * 10);
    assert_eq!(fleet.order(&[&just_in_time]), [Ok(just_in_time.id())]);

    fleet.wait(DAY * 3650);
    fleet.order(&[]);
    assert!(fleet.ledger.lockouts().any(|live| live.id == id && live.dispatch.is_some()));
}

#[test]
fn screening_counts_pending_rivals_unless_they_are_bound_to_lose() {
    let mut fleet = Fleet::of(4);
    let id = fleet.decide(0, lockout("T1")).unwrap();
    let [locking, sending, releasing, meddling] = [
        fleet.sign(1, lockout("T2")),
        fleet.sign(1, dispatch(id, "C1")),
        fleet.sign(0, Decision::Release { lockout: id }),
        fleet.sign(3, Decision::Release { lockout: id }),
    ];
    let screen = |fleet: &Fleet, decision: Decision, rival: &Proposal| {
        let verdict = fleet.screen(0, decision, &[rival]);
        verdict.map_err(|refusal| (refusal.code(), refusal.conflicts_with().unwrap()))
    };
    for (decision, rival, code) in [
        (lockout("T2"), &locking, "turbine_locked"),
        (dispatch(locking.id(), "C1"), &locking, "lockout_not_final"),
        (dispatch(id, "C2"), &sending, "lockout_has_crew"),
        (Decision::Release { lockout: id }, &sending, "crew_aboard"),
        (dispatch(id, "C2"), &releasing, "releasing"),
        (Decision::Release { lockout: id }, &releasing, "already_pending"),
    ] {
        assert_eq!(screen(&fleet, decision, rival), Err((code, rival.id())));
    }
    assert_eq!(screen(&fleet, dispatch(id, "C2"), &meddling), Ok(()));
    fleet.wait(MINUTE * 11);
    assert_eq!(screen(&fleet, dispatch(id, "C2"), &sending), Ok(()));
}

#[test]
fn a_handover_leaves_no_gap_and_an_override_respects_the_crew() {
    let mut fleet = Fleet::of(4);
    let id = fleet.decide(3, lockout("T1")).unwrap();
    let crew = fleet.decide(3, dispatch(id, "C1")).unwrap();
    fleet.enact(Act::Remove { member: "p004".into() }).unwrap();

    fleet.enact(Act::Handover { grant: fleet.grant(id), to: "p002".into() }).unwrap();
    let live = fleet.ledger.lockouts().next().unwrap();
    assert_eq!(
        (live.id, live.holder.member(), live.dispatch.as_ref().unwrap().id),
        (id, Some(MemberId(1)), crew)
    );

    assert_eq!(
        fleet.enact(Act::Override { grant: fleet.grant(id) }),
        Err(Refusal::CrewAboard { dispatch: crew })
    );
    fleet.enact(Act::Override { grant: fleet.grant(crew) }).unwrap();
    fleet.decide(1, Decision::Release { lockout: id }).unwrap();
}

#[test]
fn a_name_that_looks_like_another_is_the_same_or_invalid() {
    let mut fleet = Fleet::of(4);
    let (t1, t2) =
        (fleet.decide(0, lockout("t1")).unwrap(), fleet.decide(0, lockout("T2")).unwrap());
    assert_eq!(fleet.decide(1, lockout("T1")), Err(Refusal::TurbineLocked { lockout: t1 }));
    let c1 = fleet.decide(0, dispatch(t2, "c1")).unwrap();
    assert_eq!(fleet.decide(0, dispatch(t1, "C1")), Err(Refusal::CrewBusy { dispatch: c1 }));
    fleet.decide(0, Decision::Release { lockout: t1 }).unwrap();
    let t1 = fleet.decide(1, lockout("T1")).unwrap();
    for alias in ["T01", "t-1", "T 001"] {
        assert_eq!(fleet.decide(2, lockout(alias)), Err(Refusal::TurbineLocked { lockout: t1 }));
    }
    assert_eq!(fleet.decide(0, dispatch(t1, "C-01")), Err(Refusal::CrewBusy { dispatch: c1 }));

    for turbine in ["", "--", "T1 ", "T  1", "\u{422}1", "T\u{200b}1", "T\n1", &"T".repeat(65)] {
        assert_eq!(Request::by("ada", lockout(turbine)).validate(), Err(Invalid::Name("turbine")));
    }
}

proptest! {
    #[test]
    fn no_order_of_requests_puts_a_crew_at_risk(
        steps in prop::collection::vec((0..2u16, 0..4u8, 0..3usize, 0..3u8), 0..80),
    ) {
        let (mut fleet, mut granted) = (Fleet::of(2), vec![Hash::ZERO]);
        for (author, kind, back, name) in steps {
            let cited = granted[granted.len().saturating_sub(back + 1)];
            let before: Vec<_> = fleet.ledger.lockouts().cloned().collect();
            granted.extend(fleet.decide(author, match kind {
                0 => lockout(&format!("T{name}")),
                1 => dispatch(cited, &format!("C{name}")),
                2 => Decision::Clear { dispatch: cited },
                _ => Decision::Release { lockout: cited },
            }));
            for was in before {
                let is = fleet.ledger.lockouts().find(|live| live.id == was.id);
                match was.dispatch {
                    Some(crew) if (kind, cited, Some(MemberId(author))) != (2, crew.id, crew.dispatcher.member()) => {
                        prop_assert_eq!(is.and_then(|live| live.dispatch.clone()), Some(crew));
                    }
                    None if (kind, cited, Some(MemberId(author))) == (3, was.id, was.holder.member()) => {}
                    _ => prop_assert!(is.is_some()),
                }
            }
            let mut crews = BTreeSet::new();
            let mut aboard = fleet.ledger.lockouts().filter_map(|live| live.dispatch.as_ref());
            prop_assert!(aboard.all(|dispatch| crews.insert(&dispatch.crew)));
        }
    }
}

#[test]
fn one_more_lockout_leaves_most_of_a_large_ledgers_pieces_as_they_were() {
    let mut fleet = Fleet::of(4);
    for turbine in 1..2000 {
        fleet.decide(0, lockout(&format!("T{turbine}"))).unwrap();
    }
    let before = fleet.ledger.pieces();
    fleet.decide(0, lockout("T0")).unwrap();
    let after = fleet.ledger.pieces();
    let changed = after.iter().filter(|piece| !before.contains(piece)).count();
    assert!(after.len() >= 10 && changed <= 3, "{changed} of {} changed", after.len());
}

#[test]
fn a_name_whose_groups_are_padded_and_run_together_gets_no_second_lockout_or_crew() {
    for (first, second) in [("A1-2", "A0102"), ("A0102", "A1-2")] {
        let mut fleet = Fleet::of(4);
        let held = fleet.decide(0, lockout(first)).unwrap();
        assert_eq!(fleet.decide(1, lockout(second)), Err(Refusal::TurbineLocked { lockout: held }));
        let sent = fleet.decide(0, dispatch(held, first)).unwrap();
        let other = fleet.decide(1, lockout("B")).unwrap();
        assert_eq!(
            fleet.decide(1, dispatch(other, second)),
            Err(Refusal::CrewBusy { dispatch: sent })
        );
    }
}
