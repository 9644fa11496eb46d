//! Small fleets that hold together only by their LANs.

use tidewatch_sim::{Fleet, Host, Layout, Nat, PROMISED, Profile, Violation};

/// Hosts 1 and 2 come up at new addresses, each on a LAN with host 0. The quorum needs all three.
fn come_up_elsewhere(nats: [Option<Nat>; 2]) -> Result<(), Violation> {
    let mut fleet = Fleet::started(Layout { vessels: 1, ..Layout::new(4, Profile::GEO) }, 1);
    fleet.settle(PROMISED)?;
    fleet.hosts.iter_mut().for_each(Host::crash);
    for (lan, nat) in (1..).zip(nats) {
        fleet.hosts[usize::from(lan)].paths.readdress(nat);
        fleet.hosts[usize::from(lan)].paths.lans.insert(lan);
        fleet.hosts[0].paths.lans.insert(lan);
    }
    (0..3).for_each(|host| fleet.start(host));
    let until = fleet.now() + PROMISED;
    while let Some(why) = fleet.unsettled(&[3].into()) {
        assert!(fleet.now() < until, "they have not settled: {why}");
        fleet.run(PROMISED / 120)?;
    }
    Ok(())
}

#[test]
fn a_new_address_is_told_over_a_lan_though_nobody_has_seen_it() {
    come_up_elsewhere([None, Some(Nat::Cone)]).unwrap();
}

#[test]
fn two_that_can_not_meet_by_the_sky_work_through_the_one_between_their_lans() {
    come_up_elsewhere([Some(Nat::Symmetric); 2]).unwrap();
}
