//! A node that knows its disk to be lost or restored takes only NOT isolated, until it has its past again.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewatch_fleet::Hash;
use tidewatch_ledger::{Decision, Request, Retracted};
use tidewatch_node::ProposeError;
use tidewatch_sim::{Backup, Fleet, Layout, PROMISED, Profile, Violation};

const HERE: usize = 0;

fn lock_out(fleet: &mut Fleet, host: usize, turbine: &str) -> Result<Hash, ProposeError> {
    let request = Request::by("crew", Decision::Lockout { turbine: turbine.into() });
    fleet.propose_under(host, request, Some(turbine.into())).expect("it is running")
}

fn settle(fleet: &mut Fleet) -> Result<(), Violation> {
    fleet.run(Duration::from_secs(1))?;
    fleet.settle(PROMISED).map(drop)
}

fn restart(fleet: &mut Fleet) -> Result<(), Violation> {
    fleet.hosts[HERE].crash();
    fleet.start(HERE);
    fleet.run(Duration::from_secs(5))
}

fn is_granted(fleet: &Fleet, id: Hash) -> bool {
    fleet.audit().entry_of(&id).is_some_and(|it| it.refusal.is_none())
}

#[test]
fn an_empty_or_restored_disk_takes_only_retractions_until_it_has_been_live() -> Result<(), Violation>
{
    for is_restored in [false, true] {
        let mut fleet = Fleet::started(Layout::new(4, Profile::GEO), 1);
        settle(&mut fleet)?;
        let disk = if is_restored { fleet.hosts[HERE].back_up() } else { Backup::default() };
        fleet.cut(&BTreeSet::from([HERE]));
        fleet.replace_disk(HERE, disk);
        // A second start finds a disk that the first has written.
        for _ in 0..2 {
            restart(&mut fleet)?;
            assert_eq!(lock_out(&mut fleet, HERE, "T1"), Err(ProposeError::LostDisk));
        }
        let retraction =
            Request::by("plant", Decision::Retraction(Retracted::Turbine("T2".into())));
        let retraction = fleet.propose(HERE, retraction).unwrap().unwrap();
        fleet.heal();
        settle(&mut fleet)?;
        assert!(is_granted(&fleet, retraction));
        assert_eq!(fleet.audit().position(), 1, "what was turned away has been ordered");

        // The disk is its own now.
        fleet.cut(&BTreeSet::from([HERE]));
        restart(&mut fleet)?;
        let lockout = lock_out(&mut fleet, HERE, "T1").unwrap();
        fleet.heal();
        settle(&mut fleet)?;
        assert!(is_granted(&fleet, lockout));
    }
    Ok(())
}

#[test]
fn a_repeat_whose_key_the_ledger_has_forgotten_is_never_taken_for_new_on_a_new_disk()
-> Result<(), Violation> {
    let mut fleet = Fleet::started(Layout::new(5, Profile::LAN), 1);
    settle(&mut fleet)?;
    let first =
        Vec::from_iter((0..20).map(|it| lock_out(&mut fleet, HERE, &format!("A{it}")).unwrap()));
    for batch in 0..6 {
        settle(&mut fleet)?;
        (0..700).for_each(|it| {
            _ = lock_out(&mut fleet, 1 + it % 4, &format!("B{batch}x{it}")).unwrap()
        });
    }
    settle(&mut fleet)?;
    // Until it is certified, so that the new disk jumps over all of it.
    fleet.run(Duration::from_secs(10))?;
    let ledger = fleet.hosts[1].node().unwrap().ledger();
    let forgotten = ledger.keys_forgotten(fleet.hosts[HERE].member);
    let is_forgotten = |id| fleet.audit().entry_of(id).unwrap().position <= forgotten;
    let old = first.iter().position(is_forgotten).expect("the ledger has forgotten one");

    fleet.replace_disk(HERE, Backup::default());
    fleet.start(HERE);
    let (due, mut refusals) = (fleet.now() + PROMISED, Vec::new());
    let repeat = loop {
        match lock_out(&mut fleet, HERE, &format!("A{old}")) {
            Ok(id) => break id,
            Err(refusal) => refusals.push(refusal),
        }
        assert!(fleet.now() < due, "it still says {:?}", refusals.last());
        fleet.step()?;
    };
    refusals.dedup();
    assert_eq!(refusals, [ProposeError::LostDisk, ProposeError::LacksKeys]);
    assert_eq!(repeat, first[old]);

    settle(&mut fleet)?;
    let new = lock_out(&mut fleet, HERE, "T1").unwrap();
    settle(&mut fleet)?;
    assert!(is_granted(&fleet, new));
    Ok(())
}
