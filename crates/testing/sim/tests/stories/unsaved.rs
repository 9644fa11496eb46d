//! A node that can save nothing calls nothing new final or safe: a refounding would not find it there.

use tidewatch_ledger::Retracted;
use tidewatch_node::archive::Missing;
use tidewatch_sim::PROMISED;

use super::*;

const FULL: usize = 0;

fn grant(fleet: &mut Fleet, decision: Decision) -> Result<Hash, Violation> {
    let id = supervise(fleet, 1, decision);
    fleet.run(seconds(20))?;
    assert_eq!(verdict(fleet, 1, id), Some(Ok(())));
    Ok(id)
}

fn send_crew(fleet: &mut Fleet, turbine: &str) -> Result<Hash, Violation> {
    let lockout = grant(fleet, Decision::Lockout { turbine: turbine.into() })?;
    grant(fleet, Decision::Isolation { lockout, after: None, source: None })?;
    grant(fleet, Decision::Dispatch { lockout, crew: turbine.into() })
}

fn is_safe(fleet: &Fleet, host: usize, turbine: &str) -> bool {
    let (node, now) = (fleet.hosts[host].node().unwrap(), fleet.hosts[host].clock(fleet.now()));
    node.boardable(now)(node.ledger().lockout_on(turbine).expect("it follows the order"))
}

#[test]
fn a_node_that_can_not_save_calls_no_new_crew_final_or_safe_but_still_heeds_retractions() -> Outcome
{
    let layout = Layout { worksites: vec![Worksite::of(1); 3], ..Layout::new(5, Profile::GEO) };
    let mut fleet = Fleet::started(layout, 1);
    fleet.settle(seconds(40))?;
    let saved = send_crew(&mut fleet, "W1")?;
    fleet.hosts[FULL].disk_is_full = true;
    fleet.run(seconds(10))?;
    let unsaved = send_crew(&mut fleet, "W2")?;
    assert_eq!(["W1", "W2"].map(|it| is_safe(&fleet, FULL, it)), [true, false]);
    assert!(is_safe(&fleet, 1, "W2"));

    let retraction = grant(&mut fleet, Decision::Retraction(Retracted::Turbine("W1".into())))?;
    assert!(!is_safe(&fleet, FULL, "W1"));
    let archive = fleet.hosts[FULL].archive().unwrap();
    let found = [saved, unsaved, retraction].map(|id| archive.find(&id).map(|it| it.is_some()));
    assert_eq!(found, [Ok(true), Err(Missing), Ok(true)]);
    assert_eq!(
        [0, 3].map(|after| archive.page(after, 9).map(|it| it.len())),
        [Ok(3), Err(Missing)]
    );

    fleet.hosts[FULL].crash();
    fleet.hosts[FULL].disk_is_full = false;
    fleet.start(FULL);
    fleet.settle(PROMISED)?;
    fleet.run(seconds(20))?;
    assert!(is_safe(&fleet, FULL, "W2"));
    Ok(())
}
