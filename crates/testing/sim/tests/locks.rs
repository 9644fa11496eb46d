//! People's locks, among captured nodes and through stalls. Throughout, the audit holds every grant
//! to the rules, and to what each person really signed.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewatch_ledger::{Decision, Enclosed, Refusal, Request};
use tidewatch_liars::Character;
use tidewatch_sim::{Crews, Fleet, Layout, PROMISED, Profile, Violation};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn captured_nodes_take_no_lock_off_while_people_do_all_that_they_may() -> Result<(), Violation> {
    let mut fleet = Fleet::started(Layout { register: Some(8), ..Layout::new(7, Profile::GEO) }, 0);
    fleet.settle(PROMISED)?;
    [3, 6].into_iter().for_each(|liar| fleet.hosts[liar].corrupt(Character::Usurp));
    let mut crews = Crews::new(240, 8, 0);
    // Only where a proposal is held up does its withdrawal come first.
    for island in [1, 2, 4] {
        crews.work(&mut fleet, SECOND * 40)?;
        fleet.hosts.iter_mut().for_each(|host| host.deaf_to = [island].into());
        fleet.hosts[island].deaf_to = (0..7).collect();
        crews.work(&mut fleet, SECOND * 40)?;
        withdraw_the_latest(&mut fleet, island);
        fleet.heal();
    }
    crews.work(&mut fleet, SECOND * 40)?;

    let verdicts = fleet
        .audit()
        .order()
        .map(|it| it.refusal.as_ref().map_or(it.proposal.decision().kind(), Refusal::code));
    let seen: BTreeSet<_> = verdicts.collect();
    let granted = "lockout dispatch lock_on lock_off relieve clear release handover override isolation withdraw prove_dead";
    let refused = "signature_needed bad_signature signature_used not_platform not_owner withdrawn";
    for expected in granted.split(' ').chain(refused.split(' ')) {
        assert!(seen.contains(expected), "the run never came to {expected}: {seen:?}");
    }
    Ok(())
}

/// The crews withdraw so seldom that some runs would have them do it in no cut.
fn withdraw_the_latest(fleet: &mut Fleet, host: usize) -> Option<()> {
    let latest = fleet.hosts[host].node()?.pending().max_by_key(|it| it.made())?;
    let signer = latest.request().signatures().first()?.0.clone();
    let request = Request::by("crew", Decision::Withdraw(Enclosed::of(latest)));
    let request = fleet.signed(host, &[signer], request)?;
    fleet.propose(host, request)?.ok().map(drop)
}

/// The first rounds after a stall have the time from before it.
#[test]
fn a_release_that_a_stall_held_up_is_refused_whenever_in_it_it_was_made() -> Result<(), Violation> {
    for into_the_stall in [0, 1, 2, 4, 60] {
        let mut fleet = Fleet::started(Layout::new(4, Profile::GEO), into_the_stall.into());
        fleet.settle(PROMISED)?;
        let lockout = fleet.lock_out(0, "T1").unwrap().unwrap();
        fleet.run(SECOND * 20)?;
        [2, 3].into_iter().for_each(|host| fleet.hosts[host].deaf_to = (0..4).collect());
        [0, 1].into_iter().for_each(|host| fleet.hosts[host].deaf_to = [2, 3].into());
        fleet.run(SECOND * into_the_stall)?;
        let release = fleet.propose(0, Request::by("crew", Decision::Release { lockout }));
        let other = fleet.lock_out(1, "T2").unwrap().unwrap();
        fleet.run(SECOND * 300)?;
        fleet.heal();
        fleet.settle(PROMISED)?;

        let [release, other] =
            [release.unwrap().unwrap(), other].map(|id| fleet.audit().entry_of(&id).unwrap());
        assert_eq!((&release.refusal, &other.refusal), (&Some(Refusal::Expired), &None));
        assert!(other.agreed_time >= other.proposal.made());
    }
    Ok(())
}

/// Rounds take over 2.5 s, so every head carries something that may have expired before its election.
#[test]
fn short_expiries_hold_up_no_release_while_rounds_are_slow() -> Result<(), Violation> {
    [(4, 10), (4, 7), (5, 10), (3, 6)].into_iter().try_for_each(|(flush_s, expiry_s)| {
        release_among_short_expiries(SECOND * flush_s, SECOND * expiry_s)
    })
}

fn release_among_short_expiries(flush_time: Duration, expiry: Duration) -> Result<(), Violation> {
    // The last has no vote, so it can't propose, and only a head can order its release.
    let layout = Layout { weights: vec![1, 1, 1, 1, 0], ..Layout::new(5, Profile::GEO) };
    let mut fleet = Fleet::started(Layout { flush_time, ..layout }, 0);
    // Any slower, and evidence lapses about as it comes back: it is luck if all are live at one instant.
    if flush_time <= SECOND * 4 {
        fleet.settle(PROMISED)?;
    }
    let is_ready = |fleet: &Fleet, host: usize| {
        let status = fleet.hosts[host].status(fleet.now()).unwrap();
        status.has_been_live && (status.voting || host == 4)
    };
    while !(0..5).all(|host| is_ready(&fleet, host)) {
        assert!(fleet.now() < PROMISED, "some node has never been live");
        fleet.step()?;
    }
    let lockout = fleet.lock_out(4, "T1").unwrap().unwrap();
    fleet.run(SECOND * 60)?;
    let mut release = None;
    for second in 0..180 {
        let brief = Request::by("hasty", Decision::Lockout { turbine: format!("L{second}") });
        fleet.propose(second % 4, Request { expires_in: Some(expiry), ..brief }).unwrap().unwrap();
        if second == 30 {
            release = fleet.propose(4, Request::by("crew", Decision::Release { lockout }));
        }
        fleet.run(SECOND)?;
    }
    let entry = fleet.audit().entry_of(&release.unwrap().unwrap());
    assert_eq!(entry.map(|entry| &entry.refusal), Some(&None));
    Ok(())
}
