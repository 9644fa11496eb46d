//! What frees a turbine goes stale, and can be withdrawn.

use std::time::Duration;

use tidewatch_fleet::{Hash, Timestamp};
use tidewatch_ledger::{
    Decision, Enclosed, Proposal, Refusal, Request, UnverifiedProposal, deadlines, judging_time,
};

use crate::fleet::{DAY, Fleet, MINUTE, dispatch, lockout};

const SECOND: Duration = Duration::from_secs(1);

/// With a crew aboard, and the decision that would clear it.
fn crewed() -> (Fleet, Decision) {
    let mut fleet = Fleet::of(4);
    let id = fleet.decide(0, lockout("T1")).unwrap();
    let dispatch: Hash = fleet.decide(0, dispatch(id, "C1")).unwrap();
    (fleet, Decision::Clear { dispatch })
}

fn withdraw(proposal: &Proposal) -> Decision {
    Decision::Withdraw(Enclosed::of(proposal))
}

#[test]
fn a_clear_expires_in_two_minutes_and_a_clock_that_is_ahead_does_not_put_that_off() {
    let (mut fleet, clear) = crewed();
    let pending = fleet.sign(0, clear.clone());
    fleet.wait(MINUTE * 2 + SECOND);
    assert_eq!(fleet.order(&[&pending]), [Err(Refusal::Expired)]);

    let now = fleet.time;
    fleet.wait(DAY);
    let ahead = fleet.sign(0, clear);
    fleet.time = now;
    assert_eq!(fleet.order(&[&ahead]), [Err(Refusal::DatedAhead)]);
    assert_eq!(fleet.ledger.agreed_time(), now);
}

#[test]
fn whichever_of_a_clear_and_its_withdrawal_is_ordered_first_stands() {
    let (mut fleet, clear) = crewed();
    let first = fleet.sign(0, clear.clone());
    let [colleague, own] =
        ["bo", "ada"].map(|it| fleet.sign_request(0, Request::by(it, withdraw(&first))));
    assert_eq!(fleet.order(&[&colleague]), [Err(Refusal::NotOwner)]);
    assert_eq!(fleet.order(&[&first, &own]), [Ok(own.id()), Err(Refusal::Withdrawn)]);
    assert_eq!(fleet.order(&[&first]), []);
    assert!(fleet.live().dispatch.is_some());

    let second = fleet.sign(0, clear);
    assert_eq!(fleet.order(&[&second]), [Ok(second.id())]);
    assert_eq!(fleet.decide(0, withdraw(&second)), Err(Refusal::TooLate { decision: second.id() }));
}

#[test]
fn a_person_withdraws_from_any_node_and_the_first_can_not_propose_it_again() {
    let (mut fleet, id, _) = Fleet::at_work();
    let off = Decision::LockOff { lock: fleet.lock_on(id, "ada") };
    let request = fleet.signed(3, &["ada"], off);
    let pending = fleet.sign_request(3, request.clone());
    assert_eq!(fleet.ask(1, &["bo"], withdraw(&pending)), Err(Refusal::NotOwner));
    fleet.ask(1, &["ada"], withdraw(&pending)).unwrap();
    assert_eq!(fleet.submit(3, request), Err(Refusal::SignatureUsed));
}

#[test]
fn a_withdrawal_that_comes_first_is_too_late_if_its_lock_has_gone_meanwhile() {
    let (mut fleet, id, _) = Fleet::at_work();
    let off = Decision::LockOff { lock: fleet.lock_on(id, "ada") };
    let request = fleet.signed(3, &["ada"], off.clone());
    let pending = fleet.sign_request(3, request);
    let request = fleet.signed(1, &["ada"], withdraw(&pending));
    let withdrawal = fleet.sign_request(1, request);
    fleet.wait(SECOND);
    fleet.ask(2, &["ada"], off).unwrap();
    assert_eq!(fleet.order(&[&withdrawal]), [Err(Refusal::DoneOtherwise)]);
    fleet.lock_on(id, "ada");
    assert_eq!(fleet.order(&[&pending]), [Err(Refusal::NoSuchLock)]);
}

#[test]
fn only_a_withdrawal_that_would_be_granted_holds_a_proposal_back() {
    let (mut fleet, clear) = crewed();
    let pending = fleet.sign(0, clear);
    let [colleague, own] =
        ["bo", "ada"].map(|it| fleet.sign_request(0, Request::by(it, withdraw(&pending))));
    let held_back = [&colleague, &own, &pending].map(|it| fleet.ledger.would_withdraw(it));
    assert_eq!(held_back, [None, Some(pending.origin()), None]);
}

#[test]
fn a_person_who_withdraws_a_lock_off_too_late_is_told_so() {
    let (mut fleet, id, _) = Fleet::at_work();
    let off = Decision::LockOff { lock: fleet.lock_on(id, "ada") };
    let request = fleet.signed(3, &["ada"], off);
    let off = fleet.sign_request(3, request);
    let withdrawal = fleet.signed(3, &["ada"], withdraw(&off));
    assert_eq!(fleet.order(&[&off]), [Ok(off.id())]);
    assert_eq!(fleet.submit(3, withdrawal), Err(Refusal::TooLate { decision: off.id() }));
}

/// A winner of this `time`, whose voters' clocks read the fleet's. Gives each refusal.
fn elect(fleet: &mut Fleet, time: Timestamp, proposals: &[&Proposal]) -> Vec<Option<Refusal>> {
    let load = Vec::from_iter(proposals.iter().map(|&it| UnverifiedProposal::from(it)));
    let missed = deadlines(time, &load).into_iter().rfind(|&it| fleet.time > it);
    let entries = fleet.ledger.apply(&fleet.crypto, judging_time(time, missed), load);
    entries.into_iter().map(|it| it.refusal).collect()
}

#[test]
fn the_first_winner_after_a_stall_is_judged_by_the_time_that_its_voters_had_reached() {
    for (stall, refusal) in [(MINUTE * 60, Some(Refusal::Expired)), (MINUTE * 2, None)] {
        let (mut fleet, clear) = crewed();
        let (before, at_its_start) = (fleet.time, fleet.sign(0, clear));
        fleet.wait(stall / 2);
        let in_its_middle = fleet.sign(0, lockout("T2"));
        fleet.wait(stall / 2);
        assert_eq!(elect(&mut fleet, before, &[&at_its_start, &in_its_middle]), [refusal, None]);
        assert_eq!(fleet.ledger.agreed_time(), in_its_middle.made());
    }
}

#[test]
fn a_clear_lasts_its_two_minutes_however_far_its_winners_time_runs_backwards() {
    for back in [0, 4, 6, 12, 59, 61, 360, 86_400] {
        for (waited, refusal) in [(0, None), (120, None), (121, Some(Refusal::Expired))] {
            let (mut fleet, clear) = crewed();
            let (old, clear) = (fleet.time.before(SECOND * back), fleet.sign(0, clear));
            fleet.wait(SECOND * waited);
            assert_eq!(elect(&mut fleet, old, &[&clear]), [refusal], "{back} {waited}");
            assert!((clear.made()..=fleet.time).contains(&fleet.ledger.agreed_time()));
        }
    }
}

#[test]
fn the_winner_of_a_slow_round_takes_a_lockout_that_a_fast_clock_dated() {
    let (mut fleet, clear) = crewed();
    let time = fleet.time;
    fleet.wait(MINUTE * 60);
    let [lockout, clear] = [lockout("T2"), clear].map(|it| fleet.sign(0, it));
    fleet.time = time.after(SECOND * 10);
    assert_eq!(elect(&mut fleet, time, &[&lockout, &clear]), [None, Some(Refusal::DatedAhead)]);
    assert_eq!(fleet.ledger.agreed_time(), time);
}

#[test]
fn no_run_of_dates_takes_agreed_time_over_five_seconds_past_the_voters_clocks() {
    let mut fleet = Fleet::of(4);
    let now = fleet.time;
    for lead in 1..30 {
        fleet.wait(SECOND * lead);
        let ahead = fleet.sign(0, lockout(&format!("T{lead}")));
        fleet.time = now;
        assert_eq!(elect(&mut fleet, now.before(SECOND * 9), &[&ahead]), [None]);
    }
    assert_eq!(fleet.ledger.agreed_time(), now.after(SECOND * 5));
}

#[test]
fn no_entry_is_dated_before_its_proposal() {
    let mut fleet = Fleet::of(4);
    let parents_time = fleet.time;
    fleet.wait(SECOND);
    let proposal = fleet.sign(0, lockout("T1"));
    let entries = fleet.ledger.apply(&fleet.crypto, parents_time, [&proposal]);
    assert_eq!(entries[0].agreed_time, proposal.made());
}

#[test]
fn what_is_withdrawn_is_not_agreed_before_it_was_made() {
    let mut fleet = Fleet::of(4);
    let time = fleet.time;
    fleet.wait(Duration::from_millis(44));
    let first = fleet.sign(0, lockout("T1"));
    fleet.time = time;
    let withdrawal = fleet.sign(0, Decision::Withdraw(Enclosed::of(&first)));
    assert_eq!(fleet.order(&[&withdrawal]).len(), 2);
    assert!(fleet.entries.iter().all(|it| it.agreed_time >= it.proposal.made()));
}
