//! Requests that are made in a cut, and must not be refused for the way in which it ends.

use tidewatch_ledger::Retracted;

use super::*;

fn retract(fleet: &mut Fleet, host: usize, lockout: Hash) -> Hash {
    let request = Request::by("ada", Decision::Retraction(Retracted::Lockout(lockout)));
    fleet.propose(host, request).unwrap().unwrap()
}

#[test]
fn a_retraction_that_is_seconds_ahead_of_its_lockout_is_final_and_a_slip_is_refused() -> Outcome {
    let (mut fleet, _) = settled(7)?;
    let slip = retract(&mut fleet, 1, Hash::of("a slip", &0));
    fleet.run(seconds(40))?;
    assert_eq!(verdict(&fleet, 1, slip), Some(Err(Refusal::NoSuchLockout)));

    fleet.cut(&BTreeSet::from([0]));
    let lockout = lock_out(&mut fleet, 0, "T1").unwrap();
    let word = retract(&mut fleet, 1, lockout);
    fleet.run(seconds(6))?;
    fleet.heal();
    fleet.run(seconds(40))?;
    assert_eq!([lockout, word].map(|it| verdict(&fleet, 1, it)), [Some(Ok(())), Some(Ok(()))]);
    Ok(())
}

#[test]
fn after_restarts_in_a_cut_a_fresh_release_is_granted_and_a_stale_one_is_not() -> Outcome {
    let (mut fleet, _) = settled(4)?;
    let lockouts = ["T1", "T2"].map(|it| lock_out(&mut fleet, 0, it).unwrap());
    fleet.run(seconds(20))?;
    fleet.cut(&BTreeSet::from([0]));
    let mut releases = Vec::new();
    for lockout in lockouts {
        fleet.run(seconds(150))?;
        fleet.hosts[0].crash();
        fleet.start(0);
        fleet.run(seconds(1))?;
        let request = Request::by("ada", Decision::Release { lockout });
        releases.push(fleet.propose(0, request).unwrap().unwrap());
    }
    fleet.heal();
    fleet.run(seconds(60))?;
    assert_eq!(verdict(&fleet, 0, releases[0]), Some(Err(Refusal::Expired)));
    assert_eq!(verdict(&fleet, 0, releases[1]), Some(Ok(())));
    Ok(())
}
