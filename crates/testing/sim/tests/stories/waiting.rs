//! A wrong clock that meets a cut, and proposals that outlive the roster or the fleet that they
//! were made in. No member lies unless the test says so.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewatch_fleet::{self as keys, Crypto, Hash, Height, IncarnationId, MemberId, SecretKey};
use tidewatch_ledger::trial::person;
use tidewatch_ledger::{
    Act, Approved, Certificate, Decision, Enclosed, Grant, Ledger, Motion, Origin, Proposal,
    Refounding, Refusal, Request, Retracted,
};
use tidewatch_node::archive::Archive;
use tidewatch_node::{Known, State};
use tidewatch_sim::{Fleet, Layout, PROMISED, Profile, Stewards, Violation};

const SECOND: Duration = Duration::from_secs(1);
const MINUTE_MS: i64 = 60_000;
/// Of T0, which needs its isolation report.
const PLATFORM: usize = 0;

type Outcome<T = ()> = Result<T, Violation>;

/// Four members, of which `host` has a wrong clock, and a lockout of T0 with a crew.
fn at_work(host: usize, skew_ms: i64) -> Outcome<(Fleet, Hash)> {
    let mut fleet = Fleet::started(Layout { register: Some(8), ..Layout::new(4, Profile::GEO) }, 1);
    fleet.hosts[host].clock_skew_ms = skew_ms;
    settle(&mut fleet)?;
    let lockout = ask(&mut fleet, 1, 2, Decision::Lockout { turbine: "T0".into() });
    settle(&mut fleet)?;
    ask(&mut fleet, 1, 2, Decision::Dispatch { lockout, crew: "C0".into() });
    settle(&mut fleet)?;
    Ok((fleet, lockout))
}

/// A proposal is awaited only once it is flushed.
fn settle(fleet: &mut Fleet) -> Outcome {
    fleet.run(SECOND)?;
    fleet.settle(PROMISED).map(drop)
}

fn ask(fleet: &mut Fleet, host: usize, signer: usize, decision: Decision) -> Hash {
    let request = fleet.signed(host, &[person(signer)], Request::by("crew", decision)).unwrap();
    fleet.propose(host, request).unwrap().unwrap()
}

fn say(fleet: &mut Fleet, lockout: Hash, isolated: bool) -> Hash {
    let after = fleet.hosts[PLATFORM].node().unwrap().ledger().lockout_on("T0").unwrap().retraction;
    let word = match isolated {
        true => Decision::Isolation { lockout, after, source: None },
        false => Decision::Retraction(Retracted::Turbine("T0".into())),
    };
    fleet.propose(PLATFORM, Request::by("plant", word)).unwrap().unwrap()
}

fn refusal(fleet: &Fleet, id: Hash) -> Option<Refusal> {
    fleet.audit().entry_of(&id).expect("it is ordered").refusal.clone()
}

/// As a live member, other than the platform, tells its clients.
fn is_safe_to_board(fleet: &Fleet) -> bool {
    assert_eq!(fleet.hosts[1].status(fleet.now()).unwrap().state, State::Live);
    let ledger = fleet.hosts[1].node().unwrap().ledger();
    ledger.lockout_on("T0").unwrap().boarding(ledger.agreed_time()).is_some()
}

/// The platform says "isolated" as a cut of 30 s begins, and takes that back halfway through it.
fn safe_after_a_report_is_taken_back(skew_ms: i64, step_ms: i64) -> Outcome<bool> {
    let (mut fleet, lockout) = at_work(PLATFORM, skew_ms)?;
    fleet.cut(&BTreeSet::from([PLATFORM]));
    say(&mut fleet, lockout, true);
    fleet.run(SECOND * 15)?;
    fleet.hosts[PLATFORM].clock_skew_ms += step_ms;
    let taken_back = say(&mut fleet, lockout, false);
    fleet.run(SECOND * 15)?;
    fleet.heal();
    settle(&mut fleet)?;
    fleet.run(SECOND * 300)?;
    assert_eq!(refusal(&fleet, taken_back), None);
    Ok(is_safe_to_board(&fleet))
}

#[test]
fn control_a_report_that_is_taken_back_in_a_cut_stays_so_with_a_true_clock() -> Outcome {
    assert!(!safe_after_a_report_is_taken_back(0, 0)?);
    Ok(())
}

#[test]
fn a_report_that_is_taken_back_in_a_cut_stays_so_though_the_clock_is_two_minutes_slow() -> Outcome {
    let is_safe = safe_after_a_report_is_taken_back(-2 * MINUTE_MS, 0)?;
    assert!(!is_safe, "safe to board, though the platform's last word was NOT isolated");
    Ok(())
}

#[test]
fn a_report_that_is_taken_back_in_a_cut_stays_so_though_a_fast_clock_is_put_right() -> Outcome {
    let is_safe = safe_after_a_report_is_taken_back(20_000, -20_000)?;
    assert!(!is_safe, "safe to board, though the platform's last word was NOT isolated");
    Ok(())
}

#[test]
fn a_platform_can_say_isolated_again_once_its_fast_clock_is_put_right() -> Outcome {
    let (mut fleet, lockout) = at_work(PLATFORM, 24 * 60 * MINUTE_MS)?;
    fleet.cut(&BTreeSet::from([PLATFORM]));
    fleet.run(SECOND * 30)?;
    say(&mut fleet, lockout, false);
    fleet.hosts[PLATFORM].clock_skew_ms = 0;
    fleet.heal();
    settle(&mut fleet)?;
    fleet.run(SECOND * 300)?;
    let latest = say(&mut fleet, lockout, true);
    settle(&mut fleet)?;
    assert_eq!(refusal(&fleet, latest), None);
    Ok(())
}

/// A lock-off is signed at a node that is cut off, and stays so for ten minutes more.
fn lock_off_after_ten_minutes(skew_ms: i64) -> Outcome<Option<Refusal>> {
    let (mut fleet, lockout) = at_work(3, skew_ms)?;
    let lock = ask(&mut fleet, 3, 4, Decision::LockOn { lockout, person: person(4) });
    settle(&mut fleet)?;
    fleet.cut(&BTreeSet::from([3]));
    fleet.run(SECOND * 30)?;
    let off = ask(&mut fleet, 3, 4, Decision::LockOff { lock });
    fleet.run(SECOND * 600)?;
    fleet.heal();
    settle(&mut fleet)?;
    Ok(refusal(&fleet, off))
}

#[test]
fn control_a_lock_off_that_waited_ten_minutes_is_refused_with_a_true_clock() -> Outcome {
    assert_eq!(lock_off_after_ten_minutes(0)?, Some(Refusal::Expired));
    Ok(())
}

#[test]
fn a_lock_off_that_waited_ten_minutes_is_refused_though_its_nodes_clock_is_fast() -> Outcome {
    let refusal = lock_off_after_ten_minutes(10 * MINUTE_MS)?;
    assert!(refusal.is_some(), "the lock came off ten minutes after that was asked for");
    Ok(())
}

/// Gives the verdicts of a withdrawal and of its lock-off, both made in a cut.
fn withdrawn_in_a_cut(has_new_key: bool) -> Outcome<[Option<Refusal>; 2]> {
    let (mut fleet, lockout) = at_work(3, 0)?;
    let lock = ask(&mut fleet, 3, 4, Decision::LockOn { lockout, person: person(4) });
    settle(&mut fleet)?;
    fleet.cut(&BTreeSet::from([3]));
    let mut stewards = Stewards::default();
    if has_new_key {
        let act = stewards.rotation(3, SecretKey::from_seed([9; 32]));
        assert!(stewards.propose(&mut fleet, 0, act));
    }
    fleet.run(SECOND * 40)?;
    let off = ask(&mut fleet, 3, 4, Decision::LockOff { lock });
    fleet.run(SECOND * 5)?;
    let enclosed = Enclosed::of(fleet.hosts[3].node().unwrap().undecided(&off).unwrap());
    let withdrawal = ask(&mut fleet, 3, 4, Decision::Withdraw(enclosed));
    fleet.run(SECOND * 5)?;
    fleet.heal();
    assert_eq!(stewards.welcome(&mut fleet, &BTreeSet::from([3])), None);
    settle(&mut fleet)?;
    Ok([withdrawal, off].map(|id| refusal(&fleet, id)))
}

#[test]
fn control_a_lock_off_that_is_withdrawn_in_a_cut_is_refused() -> Outcome {
    assert_eq!(withdrawn_in_a_cut(false)?, [None, Some(Refusal::Withdrawn)]);
    Ok(())
}

#[test]
fn a_lock_off_that_is_withdrawn_in_a_cut_is_refused_though_its_node_has_a_new_key() -> Outcome {
    assert_eq!(withdrawn_in_a_cut(true)?, [None, Some(Refusal::Withdrawn)]);
    Ok(())
}

#[test]
fn a_token_that_has_withdrawn_a_release_can_ask_for_it_again() -> Outcome {
    let mut fleet = Fleet::started(Layout::new(4, Profile::GEO), 1);
    settle(&mut fleet)?;
    let lockout = fleet.lock_out(3, "T1").unwrap().unwrap();
    settle(&mut fleet)?;
    let ask = |fleet: &mut Fleet, it| fleet.propose(3, Request::by("crew", it)).unwrap().unwrap();
    fleet.cut(&BTreeSet::from([3]));
    let first = ask(&mut fleet, Decision::Release { lockout });
    fleet.run(SECOND * 20)?;
    let enclosed = Enclosed::of(fleet.hosts[3].node().unwrap().undecided(&first).unwrap());
    ask(&mut fleet, Decision::Withdraw(enclosed));
    fleet.run(SECOND)?;
    fleet.heal();
    settle(&mut fleet)?;
    let second = ask(&mut fleet, Decision::Release { lockout });
    settle(&mut fleet)?;
    assert_eq!([first, second].map(|id| refusal(&fleet, id)), [Some(Refusal::Withdrawn), None]);
    Ok(())
}

/// So many motions wait at a node in a cut, while the stewards are replaced. Gives how many of them
/// that node still calls pending, ten minutes after it is back.
fn motions_left_pending(count: u32) -> Outcome<usize> {
    let mut fleet = Fleet::started(Layout::new(4, Profile::GEO), 1);
    settle(&mut fleet)?;
    fleet.cut(&BTreeSet::from([3]));
    let stewards = Stewards::default();
    for _ in 0..count {
        fleet.run(SECOND)?;
        assert!(stewards.propose(&mut fleet, 3, Act::Weight { member: "p001".into(), weight: 1 }));
    }
    fleet.run(SECOND)?;
    let saved: Vec<_> = fleet.hosts[3].node().unwrap().pending().map(Proposal::id).collect();
    assert_eq!(saved.len(), count as usize);
    let panel = (1..4).map(|index| keys::trial::steward_key(index).public()).collect();
    assert!(stewards.propose(
        &mut fleet,
        0,
        Act::Stewards(keys::Stewards { keys: panel, needed: 2 })
    ));
    fleet.run(SECOND * 60)?;
    fleet.heal();
    fleet.run(SECOND * 600)?;
    assert_eq!(fleet.hosts[3].status(fleet.now()).unwrap().state, State::Live);
    let is_pending =
        |id: &&Hash| matches!(fleet.hosts[3].decision(id), Some(Some(Known::Pending(_))));
    Ok(saved.iter().filter(is_pending).count())
}

#[test]
fn control_sixteen_motions_that_lose_their_stewards_each_get_a_verdict() -> Outcome {
    assert_eq!(motions_left_pending(16)?, 0);
    Ok(())
}

#[test]
fn twenty_motions_that_lose_their_stewards_each_get_a_verdict() -> Outcome {
    assert_eq!(motions_left_pending(20)?, 0);
    Ok(())
}

/// One surviving member lies: it signs an old proposal of its own again, for the new fleet.
#[test]
fn a_decision_that_was_final_before_a_refounding_is_not_judged_again_after_it() {
    let old = keys::trial::genesis(&[1; 4]);
    let (crypto, liar) = (Crypto::new(old.fleet()), keys::trial::member_key(0));
    let origin = Origin { author: MemberId(0), start: IncarnationId(1), sequence: 0 };
    let request = Request::by("crew", Decision::Lockout { turbine: "T1".into() });
    let lockout = Proposal::sign(&crypto, &liar, origin, old.founded, request);
    let mut ledger = Ledger::found(&old);
    let mut entries = ledger.apply(&crypto, old.founded, [&lockout]);

    let attesters = (0..2).map(|id| (MemberId(id), keys::trial::member_key(id.into())));
    let checkpoint = ledger.checkpoint(Height { epoch: 0, round: 12 });
    let refounding = Refounding {
        lost: vec!["p004".into(), "p003".into()],
        approvals: Vec::new(),
        tail: Vec::new(),
        certificate: Certificate::by(&crypto, checkpoint, attesters),
        ledger,
        successions: Vec::new(),
    };
    let new = refounding.draft(&old).unwrap();
    let crypto = Crypto::new(new.fleet());
    let again = lockout.clone().signed_with(&crypto, &liar);
    entries.extend(Ledger::found(&new).apply(&crypto, new.founded, [&again]));

    let mut archive = Archive::open(Box::new(BTreeMap::new()), &new, crypto);
    entries.iter().for_each(|entry| archive.append(entry));
    let told = archive.find(&lockout.id()).unwrap().unwrap();
    assert_eq!((told.position, told.refusal, entries.len()), (1, None, 1));
}

/// One supervisor signs so many lockouts on an island of two nodes, by turns at these of them, and the
/// cut then goes on for `span`. Gives how many are refused.
fn lockouts_refused(hosts: &[usize], count: usize, span: Duration, seed: u64) -> Outcome<usize> {
    let layout = Layout { register: Some(count), ..Layout::new(7, Profile::GEO) };
    let mut fleet = Fleet::started(layout, seed);
    settle(&mut fleet)?;
    fleet.cut(&BTreeSet::from([4, 5]));
    fleet.run(SECOND * 30)?;
    let mut ids = Vec::new();
    for (turbine, &host) in (0..count).zip(hosts.iter().cycle()) {
        ids.push(ask(&mut fleet, host, 2, Decision::Lockout { turbine: format!("T{turbine}") }));
        fleet.run(SECOND * 3)?;
    }
    fleet.run(span)?;
    fleet.heal();
    settle(&mut fleet)?;
    let refusals: Vec<_> = ids.into_iter().filter_map(|id| refusal(&fleet, id)).collect();
    assert!(refusals.iter().all(|it| *it == Refusal::SignatureUsed), "{refusals:?}");
    Ok(refusals.len())
}

#[test]
fn control_lockouts_that_wait_out_a_cut_of_three_minutes_are_all_granted() -> Outcome {
    assert_eq!(lockouts_refused(&[4, 5], 30, SECOND * 60, 0)?, 0);
    Ok(())
}

#[test]
fn lockouts_that_wait_out_a_cut_of_thirteen_minutes_are_all_granted() -> Outcome {
    let refused = |seed| lockouts_refused(&[4, 5], 30, SECOND * 660, seed);
    assert_eq!((0..4).map(refused).collect::<Outcome<Vec<_>>>()?, [0; 4]);
    Ok(())
}

#[test]
fn lockouts_that_wait_out_a_long_cut_at_one_node_are_all_granted() -> Outcome {
    let refused = |seed| lockouts_refused(&[4], 30, SECOND * 660, seed);
    assert_eq!((0..8).map(refused).collect::<Outcome<Vec<_>>>()?, [0; 8]);
    Ok(())
}

/// A member saves so many lockouts, and is lost for good once the others list them as pending. Gives
/// how many another member held, and how many of those never get a verdict.
fn lost_with_their_author(count: usize, seed: u64) -> Outcome<(usize, usize)> {
    let mut fleet = Fleet::started(Layout::new(7, Profile::GEO), seed);
    settle(&mut fleet)?;
    fleet.run(SECOND * 30)?;
    for turbine in 0..count {
        fleet.lock_out(6, &format!("T{turbine}")).unwrap().unwrap();
    }
    fleet.run(SECOND / 5)?;
    fleet.hosts[6].crash();
    fleet.run(SECOND)?;
    let held: Vec<_> = fleet.hosts[0].node().unwrap().pending().map(Proposal::id).collect();
    fleet.run(SECOND * 300)?;
    let is_gone = |id: &&Hash| (0..6).all(|host| fleet.hosts[host].decision(id) == Some(None));
    Ok((held.len(), held.iter().filter(is_gone).count()))
}

#[test]
fn control_seven_saved_lockouts_outlive_their_author() -> Outcome {
    assert_eq!(lost_with_their_author(7, 0)?, (7, 0));
    Ok(())
}

#[test]
fn thirty_saved_lockouts_that_other_members_hold_outlive_their_author() -> Outcome {
    assert_eq!(lost_with_their_author(30, 0)?, (30, 0), "(held by another, lost for good)");
    Ok(())
}

/// The fleet stalls for 170 s, and near the end a member with a true clock asks for a release.
fn release_after_a_stall(skew_ms: i64, seed: u64) -> Outcome<Option<Refusal>> {
    let mut fleet = Fleet::started(Layout::new(4, Profile::GEO), seed);
    fleet.hosts[0].clock_skew_ms = skew_ms;
    settle(&mut fleet)?;
    let lockout = fleet.lock_out(1, "T1").unwrap().unwrap();
    fleet.run(SECOND * (20 + seed as u32))?;
    fleet.cut(&BTreeSet::from([2, 3]));
    fleet.run(SECOND * 150)?;
    let release = fleet.propose(1, Request::by("crew", Decision::Release { lockout }));
    fleet.run(SECOND * 20)?;
    fleet.heal();
    settle(&mut fleet)?;
    Ok(refusal(&fleet, release.unwrap().unwrap()))
}

fn releases_refused(skew_ms: i64) -> Outcome<Vec<Refusal>> {
    (0..16).filter_map(|seed| release_after_a_stall(skew_ms, seed).transpose()).collect()
}

#[test]
fn control_a_release_from_the_end_of_a_stall_is_granted_among_true_clocks() -> Outcome {
    assert_eq!(releases_refused(0)?, []);
    Ok(())
}

#[test]
fn a_release_from_the_end_of_a_stall_is_granted_though_another_members_clock_is_slow() -> Outcome {
    assert_eq!(releases_refused(-10 * MINUTE_MS)?, []);
    Ok(())
}

#[test]
fn a_slow_clock_has_no_other_members_lockout_agreed_before_it_was_made() -> Outcome {
    let mut fleet = Fleet::started(Layout::new(4, Profile::GEO), 1);
    fleet.hosts[0].clock_skew_ms = -60 * MINUTE_MS;
    for stall in 0..40 {
        settle(&mut fleet)?;
        fleet.cut(&BTreeSet::from([2, 3]));
        fleet.run(SECOND * 10)?;
        let ids =
            [1, 2, 3].map(|it| fleet.lock_out(it, &format!("T{stall}x{it}")).unwrap().unwrap());
        fleet.run(SECOND * 3)?;
        fleet.heal();
        settle(&mut fleet)?;
        for entry in ids.map(|id| fleet.audit().entry_of(&id).unwrap()) {
            assert!(entry.agreed_time >= entry.proposal.made(), "in stall {stall}");
        }
    }
    Ok(())
}

/// The stewards' approvals lapse a minute into a stall of five, and no vote is cast before its end.
#[test]
fn an_override_whose_approvals_lapsed_in_a_stall_frees_nothing() -> Outcome {
    let verdict = |into_the_stall: u32| {
        let mut fleet = Fleet::started(Layout::new(4, Profile::GEO), into_the_stall.into());
        settle(&mut fleet)?;
        let id = fleet.lock_out(0, "T1").unwrap().unwrap();
        fleet.run(SECOND * 20)?;
        fleet.cut(&BTreeSet::from([2, 3]));
        fleet.run(SECOND * into_the_stall)?;
        let grant =
            Grant::of(fleet.hosts[0].node().unwrap().ledger().lockout_on("T1").unwrap(), id);
        let (act, lapses) =
            (Act::Override { grant }, fleet.genesis.founded.after(fleet.now() + SECOND * 60));
        let motion = Motion { act, via: "p001".into(), reason: Some("dark".into()), lapses };
        let approved = Approved::by(&fleet.crypto, motion, &[0, 1].map(keys::trial::steward_key));
        let motion = fleet.propose(0, Request::by("steward", Decision::Motion(approved.into())));
        fleet.run(SECOND * 300)?;
        fleet.heal();
        settle(&mut fleet)?;
        Ok(refusal(&fleet, motion.unwrap().unwrap()).map_or("final", |it| it.code()))
    };
    let verdicts = [0, 1, 2, 3, 60].into_iter().map(verdict).collect::<Outcome<Vec<_>>>()?;
    assert_eq!(verdicts, ["motion_lapsed"; 5]);
    Ok(())
}
