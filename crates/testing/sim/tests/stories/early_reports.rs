//! Requests that are made in a cut, and must not be refused for the way in which it ends.

use tidewatch_ledger::Retracted;

use super::*;

#[test]
fn a_retraction_by_an_id_is_refused_unsigned_until_its_node_knows_the_turbine() -> Outcome {
    let (mut fleet, _) = settled(7)?;
    fleet.cut(&BTreeSet::from([0]));
    let lockout = lock_out(&mut fleet, 0, "T1").unwrap();
    fleet.run(seconds(1))?;
    let by_id = Request::by("ada", Decision::Retraction(Retracted::Lockout(lockout)));
    assert_eq!(fleet.propose(1, by_id.clone()), Some(Err(ProposeError::UnknownId)));
    let word = fleet.propose(0, by_id).unwrap().unwrap();
    fleet.run(seconds(6))?;
    fleet.heal();
    fleet.run(seconds(40))?;
    assert_eq!([lockout, word].map(|it| verdict(&fleet, 1, it)), [Some(Ok(())), Some(Ok(()))]);
    let ledger = fleet.hosts[1].node().unwrap().ledger();
    assert_eq!((ledger.position(), ledger.is_retracted("T1")), (2, true));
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
