//! What expires while the fleet can't decide is refused, and what is fresh is not.

use tidewatch_sim::{Host, PROMISED};

use super::*;

fn with_a_lockout(members: usize, seed: u64) -> Result<(Fleet, Hash), Violation> {
    let mut fleet = Fleet::started(Layout::new(members, Profile::GEO), seed);
    fleet.settle(PROMISED)?;
    let lockout = lock_out(&mut fleet, 0, "T1").unwrap();
    fleet.run(seconds(20))?;
    Ok((fleet, lockout))
}

fn ask(fleet: &mut Fleet, decision: Decision, expires_in: Duration) -> Hash {
    let request = Request { expires_in: Some(expires_in), ..Request::by("ada", decision) };
    fleet.propose(0, request).unwrap().unwrap()
}

fn refusal_of(fleet: &mut Fleet, id: Hash) -> Result<Option<Refusal>, Violation> {
    let due = fleet.now() + PROMISED;
    while fleet.audit().entry_of(&id).is_none() {
        assert!(fleet.now() < due, "it has no verdict");
        fleet.run(seconds(1))?;
    }
    Ok(fleet.audit().entry_of(&id).unwrap().refusal.clone())
}

/// One member too many is stopped, at some moment of an idle fleet's rest. A release that lasts 15 s is
/// asked for just afterwards. Only one of the stopped members returns.
fn release_in_a_stall(seed: u64, stall: Duration) -> Result<Option<Refusal>, Violation> {
    let (members, is_pause) = ([4, 7, 4, 7, 28][seed as usize % 5], seed % 2 == 1);
    let (mut fleet, lockout) = with_a_lockout(members, seed)?;
    fleet.run(Duration::from_millis(seed * 700 % 3000))?;
    for host in &mut fleet.hosts[members * 2 / 3..] {
        if is_pause { host.pause(true) } else { host.crash() }
    }
    fleet.run(seconds(1) / 2)?;
    let release = ask(&mut fleet, Decision::Release { lockout }, seconds(15));
    fleet.run(stall)?;
    let returning = members * 2 / 3;
    if is_pause {
        fleet.hosts[returning].pause(false)
    } else {
        fleet.start(returning)
    }
    refusal_of(&mut fleet, release)
}

#[test]
fn a_release_that_only_a_minority_cited_before_a_stall_expires_in_the_stall() -> Outcome {
    (0..10).into_par_iter().try_for_each(|seed| {
        for stall in [seconds(17), seconds(45)] {
            let refusal = release_in_a_stall(seed, stall)?;
            assert_eq!(refusal, Some(Refusal::Expired), "seed {seed}, a stall of {stall:?}");
        }
        Ok(())
    })
}

#[test]
fn a_release_is_granted_after_a_stall_that_ends_before_its_expiry() -> Outcome {
    [1, 3, 5, 7].into_par_iter().try_for_each(|seed| {
        assert_eq!(release_in_a_stall(seed, seconds(7))?, None, "seed {seed}");
        Ok(())
    })
}

/// Three of four lose power for a minute. Ten seconds in, the fourth is asked for a lockout.
fn lockout_in_a_power_cut(seed: u64, expires_in: Duration) -> Result<Option<Refusal>, Violation> {
    let (mut fleet, _) = with_a_lockout(4, seed)?;
    fleet.hosts[1..].iter_mut().for_each(Host::lose_power);
    fleet.run(seconds(10))?;
    let lockout = ask(&mut fleet, Decision::Lockout { turbine: "T2".into() }, expires_in);
    fleet.run(seconds(50))?;
    (1..4).for_each(|host| fleet.start(host));
    refusal_of(&mut fleet, lockout)
}

#[test]
fn a_lockout_is_refused_after_a_power_cut_only_if_it_has_expired() -> Outcome {
    (0..8).into_par_iter().try_for_each(|seed| {
        let verdicts = [
            lockout_in_a_power_cut(seed, seconds(20))?,
            lockout_in_a_power_cut(seed, seconds(300))?,
        ];
        assert_eq!(verdicts, [Some(Refusal::Expired), None], "seed {seed}");
        Ok(())
    })
}

#[test]
fn a_crash_of_most_processes_soon_after_a_reboot_voids_no_release() -> Outcome {
    (0..4).into_par_iter().try_for_each(|seed| {
        let (mut fleet, lockout) = with_a_lockout(4, seed)?;
        fleet.hosts.iter_mut().for_each(Host::lose_power);
        (0..4).for_each(|host| fleet.start(host));
        fleet.settle(PROMISED)?;
        fleet.run(seconds(1 + 10 * seed))?;
        fleet.hosts[1..].iter_mut().for_each(Host::crash);
        fleet.run(seconds(6))?;
        let release = ask(&mut fleet, Decision::Release { lockout }, seconds(120));
        (1..4).for_each(|host| fleet.start(host));
        assert_eq!(refusal_of(&mut fleet, release)?, None, "seed {seed}");
        Ok(())
    })
}

#[test]
fn a_new_fleet_dates_no_request_that_expires_until_it_has_a_time() -> Outcome {
    let mut fleet = Fleet::started(Layout { register: Some(8), ..Layout::new(4, Profile::GEO) }, 1);
    let draft = |fleet: &Fleet| {
        let (node, now) = (fleet.hosts[0].node().unwrap(), fleet.hosts[0].clock(fleet.now()));
        let request = Request::by("ada", Decision::lockout_and_dispatch("T2", "C1".into()));
        let mut request = request.locking_out("T2".into(), now.wall);
        request.consent = Some(node.consent(now, &request).into());
        node.screen_draft(now, &request).map(|_| request.expires_at(now.wall) > Some(now.wall))
    };
    for _ in 0..2 {
        assert_eq!(draft(&fleet), Err(ProposeError::TimeUnknown));
        fleet.run(seconds(1) / 2)?;
        fleet.hosts[0].crash();
        fleet.start(0);
    }
    fleet.settle(PROMISED)?;
    assert_eq!(draft(&fleet), Ok(true));
    Ok(())
}
