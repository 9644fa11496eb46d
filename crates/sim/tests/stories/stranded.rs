//! Proposals that other members hold, when their author's key is replaced.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewatch_fleet::{Hash, SecretKey};
use tidewatch_ledger::{Decision, Refusal, Request, Retracted};
use tidewatch_sim::{Backup, Fleet, Layout, PROMISED, Profile, Stewards, Violation};

const AUTHOR: usize = 0;
const WHILE: Duration = Duration::from_secs(30);

/// An island saves lockouts, a retraction and a dispatch, and the rest give their author a new
/// key. A holder loses its power meanwhile. Gives the refusal of the dispatch, having checked that all else is granted.
fn replace_author(
    (members, holders): (usize, usize),
    lockouts: usize,
    loses_disk: bool,
) -> Result<Option<Refusal>, Violation> {
    let (mut fleet, mut stewards) =
        (Fleet::started(Layout::new(members, Profile::GEO), 1), Stewards::default());
    fleet.settle(PROMISED)?;
    let lockout = fleet.lock_out(AUTHOR, "Held").unwrap().unwrap();
    fleet.run(WHILE)?;
    let island: BTreeSet<_> = (members - holders..members).chain([AUTHOR]).collect();
    fleet.cut(&island);
    fleet.run(WHILE)?;
    let mut ask = |decision| fleet.propose(AUTHOR, Request::by("crew", decision)).unwrap().unwrap();
    let dispatch = ask(Decision::Dispatch { lockout, crew: "C1".into() });
    let protective = (0..lockouts).map(|it| Decision::Lockout { turbine: format!("T{it}") });
    let retraction = Decision::Retraction(Retracted::Turbine("Held".into()));
    let protective: Vec<Hash> = protective.chain([retraction]).map(ask).collect();
    fleet.run(WHILE * 2)?;
    assert_eq!(fleet.hosts[members - 1].node().unwrap().pending().count(), lockouts + 2);

    match loses_disk {
        true => fleet.replace_disk(AUTHOR, Backup::default()),
        false => fleet.hosts[AUTHOR].crash(),
    }
    fleet.hosts[members - 1].crash();
    fleet.start(members - 1);
    let rotation = stewards.rotation(AUTHOR, SecretKey::from_seed([9; 32]));
    assert!(stewards.propose(&mut fleet, 1, rotation));
    fleet.run(WHILE)?;
    fleet.heal();
    fleet.run(WHILE)?;
    stewards.welcome(&mut fleet, &BTreeSet::new());
    fleet.run(PROMISED - WHILE)?;
    let verdict = |fleet: &Fleet, id| fleet.audit().entry_of(id).map(|it| it.refusal.clone());
    assert!(protective.iter().all(|id| verdict(&fleet, id) == Some(None)), "some are not final");
    fleet.run(PROMISED)?;
    fleet.settle(PROMISED)?;
    assert!(fleet.hosts.iter().all(|host| host.node().unwrap().pending().count() == 0));
    Ok(verdict(&fleet, &dispatch).expect("the dispatch has a verdict"))
}

#[test]
fn the_only_holder_of_a_lockout_keeps_it_through_a_power_cut() -> Result<(), Violation> {
    let (mut fleet, holder) = (Fleet::started(Layout::new(8, Profile::GEO), 1), 7);
    fleet.settle(PROMISED)?;
    fleet.cut(&BTreeSet::from([AUTHOR, holder]));
    fleet.run(WHILE)?;
    let lockout = fleet.lock_out(AUTHOR, "T1").unwrap().unwrap();
    while fleet.hosts[holder].node().unwrap().undecided(&lockout).is_none() {
        assert!(fleet.now() < PROMISED, "it has not heard of it");
        fleet.step()?;
    }
    fleet.run(Duration::from_millis(1200))?;
    fleet.replace_disk(AUTHOR, Backup::default());
    fleet.hosts[holder].crash();
    fleet.start(holder);
    fleet.heal();
    fleet.run(PROMISED)?;
    assert_eq!(fleet.audit().entry_of(&lockout).map(|it| &it.refusal), Some(&None));
    Ok(())
}

#[test]
fn what_one_vessel_holds_of_a_lost_machine_gets_its_verdict() -> Result<(), Violation> {
    assert_eq!(replace_author((8, 1), 100, true)?, Some(Refusal::KeyReplaced));
    Ok(())
}

#[test]
fn what_several_hold_of_a_lost_machine_gets_one_verdict() -> Result<(), Violation> {
    assert_eq!(replace_author((16, 4), 5, true)?, Some(Refusal::KeyReplaced));
    Ok(())
}

#[test]
fn an_author_that_signs_again_in_time_has_nothing_refused() -> Result<(), Violation> {
    assert_eq!(replace_author((8, 1), 5, false)?, None);
    Ok(())
}
