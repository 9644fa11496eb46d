use tidewatch_fleet::{MemberId, Stewards, trial};
use tidewatch_ledger::{
    Act, Approval, Decision, Entry, Refounding, RefoundingError, Refusal, Request,
};

use crate::fleet::{Boardable, Fleet, MINUTE, admit, dispatch, lockout, retraction};
use crate::site::{PLATFORM, founding};

pub fn draft(fleet: &Fleet, lost: &[&str]) -> Refounding {
    Refounding {
        lost: lost.iter().map(|name| name.to_string()).collect(),
        approvals: Vec::new(),
        tail: Vec::new(),
        certificate: fleet.certificate(),
        ledger: fleet.ledger.clone(),
        successions: fleet.successions.clone(),
    }
}

#[test]
fn a_refounded_fleet_goes_on_with_the_order_and_the_lockouts() {
    let mut old = Fleet::of(4);
    let (ours, theirs) = (old.decide(0, lockout("T1")).unwrap(), old.decide(3, lockout("T2")));
    let crew = old.decide(3, dispatch(ours, "C1")).unwrap();
    old.enact(admit(4, 1)).unwrap();
    let left_behind = old.sign(0, lockout("T3"));

    let mut refounding = draft(&old, &["p003", "p004"]);
    let digest = Refounding::digest(&refounding.draft(&old.genesis).unwrap());
    for steward in [0, 1] {
        assert!(matches!(refounding.approved(&old.genesis), Err(RefoundingError::Approvals(_))));
        refounding.approvals.push(Approval::sign(
            &old.crypto,
            &trial::steward_key(steward),
            digest,
        ));
    }
    let json = serde_json::to_string(&refounding).unwrap();
    let mut refounding: Refounding = serde_json::from_str(&json).unwrap();
    let mut new = Fleet::found(refounding.approved(&old.genesis).unwrap());

    assert_eq!((new.ledger.order(), new.weights()), (old.ledger.order(), vec![1, 1, 0, 0, 1]));
    assert_eq!(new.order(&[&left_behind]), []);
    let (lockout_again, release) = (lockout("T2"), Decision::Release { lockout: ours });
    assert_eq!(new.decide(1, lockout_again).unwrap_err().conflicts_with(), theirs.ok());
    assert_eq!(new.decide(0, release), Err(Refusal::CrewAboard { dispatch: crew }));

    refounding.lost.push("p002".into());
    assert!(matches!(refounding.approved(&old.genesis), Err(RefoundingError::Approvals(_))));
}

#[test]
fn a_refounding_must_be_needed_and_start_from_the_certified_ledger() {
    let mut fleet = Fleet::of(4);
    let without_the_lockout = fleet.ledger.clone();
    fleet.decide(0, lockout("T1")).unwrap();
    assert_eq!(draft(&fleet, &["p004"]).draft(&fleet.genesis), Err(RefoundingError::NotNeeded));
    let swapped = Refounding { ledger: without_the_lockout, ..draft(&fleet, &["p003", "p004"]) };
    assert_eq!(swapped.draft(&fleet.genesis), Err(RefoundingError::WrongLedger));
}

#[test]
fn a_lock_that_was_pending_in_the_old_fleet_holds_in_the_new() {
    let (mut old, lockout, _) = Fleet::at_work();
    let granted = old.signed(1, &["bo"], Decision::LockOn { lockout, person: "bo".into() });
    old.submit(1, granted.clone()).unwrap();
    let pending = old.signed(1, &["ada"], Decision::LockOn { lockout, person: "ada".into() });

    let mut new = Fleet::found(draft(&old, &["p003", "p004"]).draft(&old.genesis).unwrap());
    assert_eq!(new.submit(1, granted), Err(Refusal::SignatureUsed));
    new.submit(1, pending).unwrap();
    assert_eq!(new.live().aboard().people, ["bo", "ada"]);
}

/// Its platform may have taken that back after the checkpoint, and been lost with all who knew.
#[test]
fn a_turbine_that_was_isolated_is_not_safe_to_board_until_its_platform_says_so_again() {
    let mut old = Fleet::of(4);
    let held = old.decide(0, lockout("T1")).unwrap();
    old.decide(0, dispatch(held, "C1")).unwrap();
    let isolated = |after| Decision::Isolation { lockout: held, after, source: None };
    old.decide(1, isolated(None)).unwrap();
    let is_safe = |fleet: &Fleet| fleet.ledger.lockout_on("T1").unwrap().is_safe_to_board();
    assert!(is_safe(&old));

    let mut new = Fleet::found(draft(&old, &["p003", "p004"]).draft(&old.genesis).unwrap());
    assert!(!is_safe(&new));
    assert_eq!(new.decide(1, isolated(None)), Err(Refusal::Superseded));
    new.decide(1, isolated(new.ledger.lockout_on("T1").unwrap().retraction)).unwrap();
    assert!(is_safe(&new));
}

/// Its platform may have said "not isolated" since, and that may be left out.
#[test]
fn a_registered_turbine_waits_for_a_new_report_after_a_refounding() {
    let (old, lockout, _) = Fleet::safe_at_work();
    assert!(old.live().is_safe_to_board());
    let refounding = draft(&old, &["p002", "p004"]);
    let mut new = old.followed_by(refounding);
    assert!(!new.live().is_safe_to_board());
    let platform = new.ledger.register().unwrap().turbine("T002").unwrap().platform.clone();
    let platform = new.ledger.roster().by_name(&platform.unwrap()).unwrap();
    new.decide(
        platform.0,
        Decision::Isolation { lockout, after: new.live().retraction, source: None },
    )
    .unwrap();
    assert!(new.live().is_safe_to_board());
}

#[test]
fn no_report_from_before_a_refounding_names_a_retraction_after_it() {
    let mut old = Fleet::of(4);
    let held = old.decide(0, lockout("T1")).unwrap();
    old.decide(2, retraction("T1")).unwrap();
    let mut new = Fleet::found(draft(&old, &["p003", "p004"]).draft(&old.genesis).unwrap());
    // The old fleet went on past its last certified checkpoint, and a plant kept what it said.
    let last = |fleet: &Fleet| fleet.ledger.lockout_on("T1").unwrap().retraction;
    let mut named = vec![last(&old)];
    old.decide(2, retraction("T1")).unwrap();
    named.push(last(&old));
    for retracts in [false, true] {
        retracts.then(|| new.decide(1, retraction("T1")).unwrap());
        for &after in &named {
            let word = Decision::Isolation { lockout: held, after, source: None };
            assert_eq!(new.decide(1, word), Err(Refusal::Superseded));
        }
    }
    new.decide(1, Decision::Isolation { lockout: held, after: last(&new), source: None }).unwrap();
}

#[test]
fn no_report_from_before_a_refounding_counts_for_a_lockout_that_is_made_again() {
    let mut old = Fleet::of(4);
    let refounding = draft(&old, &["p003", "p004"]);
    let (locks, no) = (old.sign(0, lockout("T1")), old.sign(1, retraction("T1")));
    let retained = Decision::Isolation { lockout: locks.id(), after: None, source: None };
    old.order(&[&locks]);
    old.decide(1, retained.clone()).unwrap();
    old.order(&[&no]);
    let mut new = old.followed_by(refounding);
    assert_eq!(new.order(&[&new.sign_again(&no)]), [Ok(no.id())]);
    assert_eq!(new.order(&[&new.sign_again(&locks)]), [Ok(locks.id())]);
    new.decide(0, dispatch(locks.id(), "C1")).unwrap();
    _ = new.decide(1, retained);
    assert!(!new.live().is_safe_to_board(), "the old word undid the retraction");
}

/// Before the checkpoint or after it, and through one refounding or two.
#[test]
fn no_report_of_a_former_fleet_names_the_first_retraction_that_is_made_again() {
    for (is_inherited, refoundings) in [(true, 1), (false, 1), (true, 2), (false, 2)] {
        let mut fleet = Fleet::of(4);
        let locks = fleet.sign(0, lockout("T1"));
        is_inherited.then(|| fleet.order(&[&locks]));
        let mut named = Vec::new();
        for lost in [&["p003", "p004"][..], &["p002"], &[]].into_iter().take(refoundings + 1) {
            let refounding = draft(&fleet, lost);
            fleet.order(&[&fleet.sign_again(&locks)]);
            fleet.decide(0, retraction("T1")).unwrap();
            for &after in &named {
                let word = Decision::Isolation { lockout: locks.id(), after, source: None };
                assert_eq!(fleet.decide(0, word), Err(Refusal::Superseded));
            }
            named.push(fleet.live().retraction);
            if !lost.is_empty() {
                fleet = fleet.followed_by(refounding);
            }
        }
    }
}

/// Its platform survives, and may have lost the disk that held a retraction.
#[test]
fn after_a_refounding_a_turbine_needs_one_report_and_a_lockout_that_is_made_again_its_own() {
    let mut old = Fleet::with(&founding());
    let request = old.signed(1, &["sam"], lockout("T002"));
    let again = old.sign_request(1, request);
    let refounding = draft(&old, &["p003", "p004"]);
    let mut new = old.followed_by(refounding);
    for needs_report in [true, false] {
        let after = new.ledger.receipt(MemberId(0), &lockout("T002"));
        let request = Request { after, ..new.signed(0, &["sam"], lockout("T002")) };
        let lockout = new.submit(0, request).unwrap();
        assert_eq!((new.ledger.is_retracted("T002"), new.live().retraction), (needs_report, None));
        new.decide(PLATFORM, Decision::Isolation { lockout, after: None, source: None }).unwrap();
        new.ask(0, &["sam"], Decision::Release { lockout }).unwrap();
    }
    new.order(&[&new.sign_again(&again)]);
    assert!(new.live().retraction.is_some());
}

/// A draft from before `work`, with that as its tail.
pub fn with_tail(fleet: &mut Fleet, work: impl FnOnce(&mut Fleet)) -> Refounding {
    let (refounding, known) = (draft(fleet, &["p003", "p004"]), fleet.entries.len());
    work(fleet);
    Refounding { tail: fleet.entries[known..].to_vec(), ..refounding }
}

#[test]
fn a_tail_keeps_its_clears_handovers_motions_and_refusals() {
    let (mut old, id, crew) = Fleet::at_work();
    let refounding = with_tail(&mut old, |old| {
        old.ask(3, &["sam", "sue"], Decision::Handover { grant: crew, to: "sue".into() }).unwrap();
        old.ask(3, &["sam"], Decision::Release { lockout: id }).unwrap_err();
        old.ask(1, &["sue"], Decision::Clear { dispatch: crew }).unwrap();
        old.enact(admit(4, 1)).unwrap();
        old.ask(4, &["sam"], dispatch(id, "C2")).unwrap();
    });
    let new = Fleet::found(refounding.draft(&old.genesis).unwrap());
    assert_eq!((new.ledger.order(), new.weights()), (old.ledger.order(), vec![1, 1, 0, 0, 1]));
    assert_eq!(new.live().dispatch, old.live().dispatch);
}

#[test]
fn a_tail_has_nothing_that_is_unsigned_or_misjudged_or_beyond_a_gap() {
    let mut old = Fleet::of(4);
    let id = old.decide(0, lockout("T1")).unwrap();
    let sound = with_tail(&mut old, |old| {
        for decision in [lockout("T2"), Decision::Release { lockout: id }, lockout("T3")] {
            old.wait(MINUTE);
            old.decide(0, decision).unwrap();
        }
    });
    let forged = sound.tail[1].proposal.clone().signed_with(&old.crypto, &trial::member_key(1));
    type Spoil<'a> = &'a dyn Fn(&mut Vec<Entry>);
    let spoil: [Spoil; 5] = [
        &|tail| tail[1].proposal = forged.clone(),
        &|tail| tail[1].refusal = Some(Refusal::NotHolder),
        &|tail| tail[1].refusal = Some(Refusal::KeyReplaced),
        &|tail| tail[1].agreed_time = old.genesis.founded,
        &|tail| drop(tail.remove(1)),
    ];
    for spoil in spoil {
        let mut spoilt = sound.clone();
        spoil(&mut spoilt.tail);
        assert_eq!(spoilt.draft(&old.genesis), Err(RefoundingError::WrongTail(3)));
        assert_eq!(spoilt.trimmed().tail, sound.tail[..1]);
    }
}

#[test]
fn stewards_whom_a_tail_appoints_approve_beside_those_before_them() {
    let mut old = Fleet::of(4);
    let stewards = Stewards { keys: vec![trial::steward_key(9).public()], needed: 1 };
    let mut refounding = with_tail(&mut old, |old| _ = old.enact(Act::Stewards(stewards)).unwrap());
    let digest = Refounding::digest(&refounding.draft(&old.genesis).unwrap());
    let approve = |&it| Approval::sign(&old.crypto, &trial::steward_key(it), digest);
    for (signers, suffice) in [(&[0, 1][..], false), (&[9], false), (&[0, 1, 9], true)] {
        refounding.approvals = signers.iter().map(approve).collect();
        assert_eq!(refounding.approved(&old.genesis).is_ok(), suffice);
    }
}
