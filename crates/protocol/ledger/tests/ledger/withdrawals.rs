//! A withdrawal is of what was signed, whatever proposal carries that and whatever becomes of keys.

use std::time::Duration;

use proptest::prelude::*;
use tidewatch_fleet::{Hash, MemberId, Signature, trial};
use tidewatch_ledger::Decision::{LockOff, LockOn};
use tidewatch_ledger::{
    Aboard, Act, Amendment, Decision, Enclosed, Forward, Ledger, Override, PersonalSignature,
    Proposal, Refounding, Refusal, Request, Role,
};

use crate::fleet::{Fleet, MINUTE, dispatch, keys, lockout};
use crate::site::{founding, key, person, turbine};

/// Where Ada signs her lock-off, and another node. Both outlive a refounding.
const HERE: u16 = 2;
const THERE: u16 = 0;

fn withdraw(proposal: &Proposal) -> Decision {
    Decision::Withdraw(Enclosed::of(proposal))
}

/// With Ada's lock on, and her signature on taking it off.
fn leaving() -> (Fleet, Request) {
    let (mut fleet, id, _) = Fleet::at_work();
    let off = LockOff { lock: fleet.lock_on(id, "ada") };
    let request = fleet.signed(HERE, &["ada"], off);
    (fleet, request)
}

fn rotated(mut fleet: Fleet) -> Fleet {
    let (time, keys) = (fleet.time, keys(9 + fleet.ledger.position() as usize));
    let motion = fleet.motion(Act::Rotate { member: "p003".into(), keys, stolen: false }, &[0, 1]);
    fleet.time = time;
    fleet.decide(0, motion).unwrap();
    fleet
}

fn refounded(old: Fleet) -> Fleet {
    let refounding = Refounding {
        lost: vec!["p002".into(), "p004".into()],
        approvals: Vec::new(),
        tail: Vec::new(),
        certificate: old.certificate(),
        ledger: old.ledger.clone(),
        successions: old.successions.clone(),
    };
    old.followed_by(refounding)
}

#[test]
fn a_withdrawal_made_at_another_node_stands_through_a_new_key_and_a_refounding() {
    for change in [rotated, refounded, |fleet| rotated(refounded(fleet))] {
        let (mut fleet, request) = leaving();
        let off = fleet.sign_request(HERE, request.clone());
        let withdrawal = fleet.signed(THERE, &["ada"], withdraw(&off));
        let mut fleet = change(fleet);
        let (mut replayed, withdrawal) =
            (fleet.ledger.clone(), fleet.sign_request(THERE, withdrawal));
        assert_eq!(fleet.ledger.would_withdraw(&withdrawal), Some(off.origin()));
        assert_eq!(fleet.order(&[&withdrawal]), [Ok(withdrawal.id()), Err(Refusal::Withdrawn)]);
        replayed.replay(&fleet.crypto, fleet.time, &fleet.entries[fleet.entries.len() - 2..]);
        assert_eq!(replayed, fleet.ledger);

        let off = fleet.sign_again(&off);
        assert!(fleet.ledger.is_spent(&off));
        assert_eq!(fleet.order(&[&off]), [], "it has had its verdict");
        assert_eq!(fleet.submit(HERE, request), Err(Refusal::SignatureUsed));
    }
}

/// It has heard of the lock-off, and not yet of the lock.
#[test]
fn a_withdrawal_that_is_drafted_at_a_lagging_node_stands() {
    let (mut fleet, id, _) = Fleet::at_work();
    let lagging = fleet.ledger.clone();
    let off = LockOff { lock: fleet.lock_on(id, "ada") };
    let off = fleet.signed(HERE, &["ada"], off);
    let off = fleet.sign_request(HERE, off);
    let current = std::mem::replace(&mut fleet.ledger, lagging);
    let request = fleet.signed(THERE, &["ada"], withdraw(&off));
    let pending = [&off].into_iter();
    assert_eq!(fleet.ledger.screen(MemberId(THERE), &request, fleet.time, pending), Ok(()));
    fleet.ledger = current;
    let withdrawal = fleet.sign_request(THERE, request);
    assert_eq!(fleet.order(&[&off, &withdrawal]), [Ok(withdrawal.id()), Err(Refusal::Withdrawn)]);
}

#[test]
fn a_withdrawal_that_is_signed_for_another_turbine_is_refused() {
    let (mut fleet, request) = leaving();
    let off = fleet.sign_request(HERE, request);
    let (mut request, _) = fleet.draft(THERE, withdraw(&off));
    request.consent.as_mut().unwrap().turbine = Some("T001".into());
    let challenge = request.challenge(fleet.ledger.fleet(), MemberId(THERE));
    let signature = PersonalSignature::sign(&fleet.crypto, &key("ada"), challenge);
    request.consent.as_mut().unwrap().signatures.push(("ada".into(), signature));
    assert_eq!(fleet.submit(THERE, request), Err(Refusal::NotAsSigned));
}

#[test]
fn a_forgery_within_one_spends_no_origin_even_under_a_key_that_its_member_once_had() {
    let (fleet, signed) = leaving();
    let mut fleet = rotated(fleet);
    let real = fleet.sign(HERE, lockout("T001"));
    let thief = trial::member_key(HERE.into());
    let [by_token, by_person] = [Request::by("ada", signed.decision.clone()), signed]
        .map(|it| Proposal::sign(&fleet.crypto, &thief, real.origin(), fleet.time, it));
    assert!(fleet.decide(3, withdraw(&by_token)).is_err());
    fleet.ask(3, &["ada"], withdraw(&by_person)).unwrap();
    assert!(!fleet.ledger.is_spent(&real));
    assert_eq!(fleet.order(&[&real]).len(), 1);
}

#[test]
fn a_copy_that_its_signer_never_signed_can_not_be_withdrawn_in_place_of_the_real_one() {
    let (mut fleet, mut copy) = leaving();
    copy.consent.as_mut().unwrap().at.0 -= 1;
    let shown = fleet.sign_request(HERE, copy);
    assert_eq!(fleet.ask(THERE, &["ada"], withdraw(&shown)), Err(Refusal::NotWithdrawable));
}

#[test]
fn a_node_can_not_withdraw_an_unsigned_copy_by_itself() {
    let (mut fleet, real) = leaving();
    let shown = fleet.sign(HERE, real.decision);
    assert_eq!(fleet.decide(HERE, withdraw(&shown)), Err(Refusal::NotWithdrawable));
}

#[test]
fn a_node_that_had_it_signed_twice_can_not_play_the_one_that_was_not_withdrawn() {
    let (mut fleet, shown) = leaving();
    let (now, off) = (fleet.time, shown.decision.clone());
    fleet.wait(Duration::from_secs(50));
    let kept = fleet.signed(HERE, &["ada"], off.clone());
    fleet.time = now;
    let shown = fleet.sign_request(HERE, shown);
    fleet.ask(THERE, &["ada"], withdraw(&shown)).unwrap();
    fleet.wait(Duration::from_secs(60));
    assert_eq!(fleet.submit(HERE, kept), Err(Refusal::SignerTookBack));
    assert_eq!(fleet.ask(HERE, &["ada"], off).map(drop), Ok(()), "she may sign again");
}

#[test]
fn a_second_try_goes_with_the_first_whatever_its_node_or_its_kind() {
    let mut survivors = Vec::new();
    for index in 0..7 {
        let (mut fleet, id, dispatch) = Fleet::at_work();
        let (lock, empty) = (fleet.lock_on(id, "ada"), fleet.ask(0, &["sam"], lockout("T001")));
        let (lockout, crew) = (empty.unwrap(), || "C2".to_string());
        let (remove, seen) = (vec!["ada".into()], fleet.ledger.lockout_on("T2").unwrap().aboard());
        let order = Override { lockout: id, seen, remove, to: None, release: true };
        let rows = Amendment { turbines: vec![turbine("T003", false)], ..Amendment::default() };
        let (signers, decision): &(&[&str], _) = &[
            (&["ada"][..], LockOff { lock }),
            (&["sam"], Decision::Release { lockout }),
            (&["sam"], Decision::Dispatch { lockout, crew: crew() }),
            (&["sam"], Decision::Relieve { dispatch, crew: crew() }),
            (&["sam", "sue"], Decision::Handover { grant: id, to: "sue".into() }),
            (&["cat", "cy"], Decision::Override(order.into())),
            (&["cat", "cy"], Decision::Register(rows.into())),
        ][index];
        let [shown, here, there] =
            [HERE, HERE, THERE].map(|via| fleet.signed(via, signers, decision.clone()));
        let shown = fleet.sign_request(HERE, shown);
        fleet.ask(1, &signers[signers.len() - 1..], withdraw(&shown)).unwrap();
        let verdicts = [fleet.submit(HERE, here), fleet.submit(THERE, there)];
        if verdicts.iter().all(|it| *it == Err(Refusal::SignerTookBack)) {
            fleet.ask(THERE, signers, decision.clone()).expect("they may sign again");
        } else {
            survivors.push(decision.kind());
        }
    }
    assert_eq!(survivors, [""; 0]);
}

#[test]
fn an_old_withdrawal_that_was_kept_back_does_not_undo_a_later_one() {
    let (mut fleet, first) = leaving();
    let (off, first) = (first.decision.clone(), fleet.sign_request(HERE, first));
    let old = fleet.signed(HERE, &["ada"], withdraw(&first));
    let old = fleet.sign_request(HERE, old);
    // Her node drafts two more as if that were final.
    let real = fleet.ledger.clone();
    fleet.order(&[&old]);
    let [shown, kept] = [(); 2].map(|()| fleet.signed(HERE, &["ada"], off.clone()));
    fleet.ledger = real;
    let shown = fleet.sign_request(HERE, shown);
    fleet.ask(THERE, &["ada"], withdraw(&shown)).unwrap();
    fleet.order(&[&old]);
    assert_eq!(fleet.submit(HERE, kept), Err(Refusal::SignerTookBack));
}

#[test]
fn a_second_try_is_void_though_its_node_kept_the_lock_itself_back() {
    let (mut fleet, lockout, _) = Fleet::at_work();
    let on = fleet.signed(HERE, &["ada"], LockOn { lockout, person: "ada".into() });
    let on = fleet.sign_request(HERE, on);
    let real = fleet.ledger.clone();
    fleet.order(&[&on]);
    let [shown, kept] = [(); 2].map(|()| fleet.signed(HERE, &["ada"], LockOff { lock: on.id() }));
    let shown = fleet.sign_request(HERE, shown);
    fleet.ledger = real;
    assert_eq!(fleet.ask(THERE, &["ada"], withdraw(&shown)), Err(Refusal::DoneOtherwise));
    for number in 0..50 {
        let his = fleet.signed(HERE, &["bo"], LockOff { lock: Hash([number; 32]) });
        let his = fleet.sign_request(HERE, his);
        assert_eq!(fleet.ask(HERE, &["bo"], withdraw(&his)), Err(Refusal::DoneOtherwise));
    }
    assert_eq!(fleet.order(&[&on]), [Ok(on.id())]);
    assert_eq!(fleet.submit(HERE, kept), Err(Refusal::SignerTookBack));
}

#[test]
fn a_tokens_first_try_that_its_disk_has_forgotten_goes_with_the_second() {
    let mut fleet = Fleet::of(4);
    let release = Decision::Release { lockout: fleet.decide(0, lockout("T1")).unwrap() };
    let [forgotten, second] = [1, 2].map(|start| fleet.sign_as(0, start, 0, release.clone()));
    let withdrawal = fleet.sign_as(0, 2, 1, withdraw(&second));
    assert_eq!(fleet.order(&[&withdrawal]), [Ok(withdrawal.id()), Err(Refusal::Withdrawn)]);
    assert!(fleet.order(&[&forgotten])[0].is_err(), "the turbine is free");
}

#[test]
fn a_tokens_forgotten_first_try_is_withdrawn_with_the_second_however_many_withdrawals_follow() {
    let mut fleet = Fleet::of(4);
    let release = Decision::Release { lockout: fleet.decide(0, lockout("T1")).unwrap() };
    let forgotten = fleet.sign_as(0, 1, 0, release.clone());
    let others = (0..100).map(|it| Decision::Release { lockout: Hash([it; 32]) });
    for decision in [release.clone()].into_iter().chain(others) {
        let pending = fleet.sign(0, decision);
        let withdrawal = fleet.sign(0, withdraw(&pending));
        let verdicts = match *pending.decision() == release {
            true => vec![Ok(withdrawal.id()), Err(Refusal::Withdrawn)],
            false => vec![Err(Refusal::DoneOtherwise)],
        };
        assert_eq!(fleet.order(&[&withdrawal]), verdicts);
    }
    assert_eq!(fleet.order(&[&forgotten]), [Err(Refusal::TakenBack)], "the turbine is free");
    fleet.wait(MINUTE);
    fleet.decide(0, release).unwrap();
}

#[test]
fn a_token_may_ask_again_once_its_node_has_seen_the_withdrawal_and_others_need_not() {
    for author in [0, 1] {
        let mut fleet = Fleet::of(4);
        let sends = dispatch(fleet.decide(0, lockout("T1")).unwrap(), "C1");
        let first = fleet.sign(0, sends.clone());
        fleet.order(&[&fleet.sign_as(0, 1, 0, withdraw(&first))]);
        assert_eq!(fleet.submit(0, Request::by("ada", sends.clone())), Err(Refusal::TakenBack));
        assert_eq!(fleet.ledger.receipt(MemberId(author), &sends).is_some(), author == 0);
        fleet.decide(author, sends).unwrap();
    }
}

#[test]
fn the_largest_change_of_the_register_can_be_withdrawn() {
    let mut fleet = Fleet::with(&founding());
    let change = |count| {
        let turbines = (0..count).map(|it| turbine(&format!("New{it}"), false)).collect();
        let rows = Amendment { turbines, ..Amendment::default() };
        fleet.signed(HERE, &["cat", "cy"], Decision::Register(rows.into()))
    };
    let largest = (1..120).rev().map(change).find(|it| it.validate().is_ok()).unwrap();
    let largest = fleet.sign_request(HERE, largest);
    let withdrawal = fleet.signed(THERE, &["cat"], withdraw(&largest));
    assert_eq!(withdrawal.validate(), Ok(()));
    fleet.submit(THERE, withdrawal).unwrap();
}

#[test]
fn the_largest_override_can_be_withdrawn() {
    let (mut fleet, lockout, _) = Fleet::at_work();
    let people = Vec::from_iter((0..24).map(|it| format!("a-very-long-name-{it:03}")));
    let seen = Aboard { people: people.clone(), ..fleet.live().aboard() };
    let order = Override { lockout, seen, remove: people, to: None, release: true };
    let request = fleet.signed(HERE, &["cat", "cy"], Decision::Override(order.into()));
    let request = Request { reason: Some("x".repeat(512)), ..request };
    assert!(request.validate().is_ok());
    let largest = fleet.sign_request(HERE, request);
    let withdrawal = fleet.signed(THERE, &["cat"], withdraw(&largest));
    withdrawal.validate().unwrap();
    let withdrawal = fleet.sign_request(THERE, withdrawal);
    let forward = Forward::of(&withdrawal, trial::member_key(THERE.into()).public()).unwrap();
    fleet.sign(HERE, Decision::Forward(forward.into())).request().validate().unwrap();
}

#[test]
fn one_controller_can_not_hold_up_two_others_by_withdrawing() {
    let mut rows = founding();
    rows.people.push(person("cal", Role::Controller));
    let mut fleet = Fleet::with(&rows);
    fleet.ask(0, &["sam"], lockout("T002")).unwrap();
    let order = fleet.overriding(&[], None, true);
    let theirs = fleet.signed(THERE, &["cat", "cy"], order.clone());
    let his = fleet.signed(HERE, &["cal"], order);
    let his = fleet.sign_request(HERE, his);
    fleet.ask(HERE, &["cal"], withdraw(&his)).unwrap();
    assert_eq!(fleet.submit(THERE, theirs).map(drop), Ok(()));
}

#[test]
fn one_controller_can_not_hold_up_two_others_after_one_of_them_has_withdrawn_a_like_request() {
    let mut rows = founding();
    rows.people.push(person("cal", Role::Controller));
    let mut fleet = Fleet::with(&rows);
    fleet.ask(0, &["sam"], lockout("T002")).unwrap();
    let order = fleet.overriding(&[], None, true);
    let signs_and_withdraws = |fleet: &mut Fleet, name| {
        let request = fleet.signed(HERE, &[name], order.clone());
        let proposal = fleet.sign_request(HERE, request);
        assert!(fleet.ask(HERE, &[name], withdraw(&proposal)).is_ok());
    };
    signs_and_withdraws(&mut fleet, "cat");
    signs_and_withdraws(&mut fleet, "cal");
    let theirs = fleet.signed(THERE, &["cat", "cy"], order.clone());
    signs_and_withdraws(&mut fleet, "cal");
    fleet.submit(THERE, theirs).unwrap();
}

#[test]
fn nobody_else_can_take_her_signature_back_by_withdrawing_one_of_their_own() {
    let (mut fleet, hers) = leaving();
    let his = fleet.signed(HERE, &["bo"], hers.decision.clone());
    let his = fleet.sign_request(HERE, his);
    fleet.ask(THERE, &["bo"], withdraw(&his)).unwrap();
    assert_eq!(fleet.submit(HERE, hers).map(drop), Ok(()));
}

#[test]
fn another_signature_of_the_same_millisecond_does_not_make_it_too_late() {
    let (mut fleet, request) = leaving();
    let off = fleet.sign_request(HERE, request);
    let lock_on = LockOn { lockout: fleet.live().id, person: "ada".into() };
    let (mut twin, _) = fleet.draft(THERE, lock_on);
    twin.consent.as_mut().unwrap().at = off.request().consent.as_ref().unwrap().at;
    let challenge = twin.challenge(fleet.ledger.first_fleet(), MemberId(THERE));
    let signature = PersonalSignature::sign(&fleet.crypto, &key("ada"), challenge);
    twin.consent.as_mut().unwrap().signatures.push(("ada".into(), signature));
    assert!(matches!(fleet.submit(THERE, twin), Err(Refusal::LockOn { .. })));
    assert_eq!(fleet.ask(THERE, &["ada"], withdraw(&off)).map(drop), Ok(()));
}

/// What a captured node can make of one signature.
#[derive(Debug, Clone, Copy)]
enum Version {
    True,
    Spoilt,
    Padded,
    Redated,
}

#[derive(Debug, Clone, Copy)]
enum Step {
    Order(Version),
    /// A copy is put in a proposal and shown to Ada, who signs its withdrawal at this node.
    Withdraw(Version, u16),
    /// The latest of those, and the proposal within it, as their nodes would sign them now.
    OrderWithdrawal,
    OrderShown,
    Rotate,
    Refound,
    Wait(u64),
}

fn step() -> impl Strategy<Value = Step> {
    let copies =
        vec![Version::True, Version::True, Version::Spoilt, Version::Padded, Version::Redated];
    let (copy, node) = (prop::sample::select(copies), prop::sample::select(vec![HERE, THERE]));
    prop_oneof![
        2 => copy.clone().prop_map(Step::Order),
        4 => (copy, node).prop_map(|(copy, node)| Step::Withdraw(copy, node)),
        4 => Just(Step::OrderWithdrawal),
        2 => Just(Step::OrderShown),
        2 => Just(Step::Rotate),
        1 => Just(Step::Refound),
        1 => (0..70u64).prop_map(Step::Wait),
    ]
}

fn copied(real: &Request, copy: Version) -> Request {
    let (mut request, junk) = (real.clone(), PersonalSignature::File(Signature([7; 64])));
    let consent = request.consent.as_mut().unwrap();
    match copy {
        Version::True => {}
        Version::Spoilt => consent.signatures[0].1 = junk,
        Version::Padded => consent.signatures.push(("bo".into(), junk)),
        Version::Redated => consent.at.0 += 60_000,
    }
    request
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]

    #[test]
    fn a_lock_comes_off_only_in_time_and_if_no_withdrawal_came_first(
        steps in prop::collection::vec(step(), 1..14),
    ) {
        let (mut fleet, real) = leaving();
        let last = real.expires_at(fleet.time).unwrap();
        let (mut pending, mut ids) = (None::<(Version, Proposal, Proposal)>, Vec::new());
        let (mut is_withdrawn, mut is_judged) = (false, false);
        for step in steps.into_iter().chain([Step::Order(Version::True)]) {
            let (was_on, before) = (fleet.live().locks.len() == 1, fleet.entries.len());
            let is_hers = |copy| matches!(copy, Version::True | Version::Padded);
            match (step, pending.clone()) {
                (Step::Order(copy), _) => {
                    let _ = fleet.submit(HERE, copied(&real, copy));
                    is_judged |= is_hers(copy);
                }
                (Step::Withdraw(copy, node), _) => {
                    let shown = fleet.sign_request(HERE, copied(&real, copy));
                    let request = fleet.signed(node, &["ada"], withdraw(&shown));
                    pending = Some((copy, shown, fleet.sign_request(node, request)));
                }
                (Step::OrderWithdrawal, Some((copy, shown, withdrawal))) => {
                    let is_final = fleet.order(&[&fleet.sign_again(&withdrawal)])[0].is_ok();
                    prop_assert_eq!(is_final, is_hers(copy) && !is_judged && !is_withdrawn);
                    prop_assert!(!is_final || was_on);
                    is_withdrawn |= is_final;
                    fleet.order(&[&fleet.sign_again(&shown)]);
                    is_judged |= is_hers(copy);
                    pending = None;
                }
                (Step::OrderShown, Some((copy, shown, _))) => {
                    fleet.order(&[&fleet.sign_again(&shown)]);
                    is_judged |= is_hers(copy);
                }
                (Step::Rotate, _) if fleet.weights() == [1; 4] => fleet = rotated(fleet),
                (Step::Refound, _) if fleet.weights() == [1; 4] => fleet = refounded(fleet),
                (Step::Wait(seconds), _) => fleet.wait(Duration::from_secs(seconds)),
                _ => {}
            }
            let came_off = was_on && fleet.live().locks.is_empty();
            prop_assert!(!came_off || !is_withdrawn && fleet.time <= last);
            for entry in fleet.entries.iter().skip(before) {
                prop_assert!(!ids.contains(&entry.proposal.id()), "a second verdict");
                ids.push(entry.proposal.id());
            }
            let text = serde_json::to_string(&fleet.ledger).unwrap();
            prop_assert!(serde_json::from_str::<Ledger>(&text).unwrap() == fleet.ledger);
        }
    }
}

#[test]
fn an_owner_withdraws_the_end_of_a_grant_at_a_node_that_has_never_seen_it() {
    for is_in_time in [true, false] {
        let (mut fleet, id, _) = Fleet::at_work();
        let off = Decision::LockOff { lock: fleet.lock_on(id, "ada") };
        let cut_off = fleet.signed(3, &["ada"], off.clone());
        let blank = Decision::Withdraw(Enclosed::of(&fleet.sign(1, off.clone())));
        assert_eq!(fleet.ask(1, &["bo"], blank.clone()), Err(Refusal::NotOwner));
        assert_eq!(fleet.decide(1, blank.clone()), Err(Refusal::NotWithdrawable));
        let (mut unplaced, _) = fleet.draft(1, blank.clone());
        unplaced.consent.as_mut().unwrap().turbine = None;
        fleet.sign_as_person(1, "ada", &mut unplaced);
        assert_eq!(fleet.submit(1, unplaced), Err(Refusal::NotAsSigned));

        let withdrawal = fleet.signed(1, &["ada"], blank);
        if is_in_time {
            fleet.submit(1, withdrawal).unwrap();
            assert_eq!(fleet.submit(3, cut_off), Err(Refusal::SignerTookBack));
            fleet.ask(3, &["ada"], off).unwrap();
        } else {
            fleet.submit(3, cut_off).unwrap();
            assert_eq!(fleet.submit(1, withdrawal).unwrap_err().code(), "too_late");
        }
    }
}

#[test]
fn a_token_can_draft_the_withdrawal_of_its_release_at_a_node_that_lacks_the_lockout() {
    let mut fleet = Fleet::of(4);
    let release = fleet.sign(0, Decision::Release { lockout: Hash([7; 32]) });
    let (draft, _) = fleet.draft(0, Decision::Withdraw(Enclosed::of(&release)));
    let draft = Request { operator: release.request().operator.clone(), ..draft };
    assert_eq!(fleet.ledger.screen(release.author(), &draft, fleet.time, [].iter()), Ok(()));
}
