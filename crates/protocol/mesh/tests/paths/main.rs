//! Meshes whose addresses change, whose dishes die, and that sit behind NATs.

mod outages;
mod sea;

use std::net::SocketAddr;

use sea::{Dish, Gate, Sea, dish, id, uplink};
use tidewatch_fleet::{MemberSet, Work, codec};
use tidewatch_mesh::{Address, Notice, Uplink};

fn settled(platforms: usize, vessels: usize, dishes: impl Fn(usize) -> Vec<Dish>) -> Sea {
    let mut sea = Sea::new(platforms, vessels, dishes);
    println!("linked in {} s", sea.run_until(60, Sea::all_have_partners));
    sea.run(60);
    sea
}

fn one(index: usize) -> Vec<Dish> {
    vec![dish(index, 0)]
}

fn two(index: usize) -> Vec<Dish> {
    vec![dish(index, 0), dish(index, 1)]
}

/// Whether every partner has it at its present address.
fn is_found(sea: &Sea, index: usize) -> bool {
    sea.hosts[index].mesh.partners().iter().all(|partner| {
        let path = sea.hosts[partner.index()].mesh.path(id(index));
        path.is_some_and(|it| it.address == sea.hosts[index].dishes[0].address)
    })
}

#[test]
fn a_fleet_at_the_addresses_of_its_roster_signs_and_checks_nothing() {
    let sea = settled(35, 5, one);
    assert!(sea.hosts.iter().all(|it| it.crypto.take_work() == Work::default()));
}

#[test]
fn a_new_address_reaches_everyone_for_a_few_hundred_bytes_each() {
    let mut sea = settled(105, 15, one);
    let before = sea.bytes_sent;
    sea.readdress(7, dish(7, 9));
    println!("found in {} s", sea.run_until(10, |sea| is_found(sea, 7)));
    sea.run(10);
    assert!(sea.hosts.iter().all(|host| host.saved.len() == 1));
    let each = (sea.bytes_sent - before) / sea.hosts.len();
    println!("{each} bytes each, with the changes of route");
    assert!(each < 1000);
}

#[test]
fn a_member_that_lost_its_disk_or_has_an_old_one_is_still_believed() {
    let mut sea = settled(35, 5, one);
    let mut backup = Vec::new();
    for provider in [3, 4, 5, 6, 7, 0] {
        sea.restart(
            7,
            dish(7, provider),
            if provider % 2 == 0 { Vec::new() } else { backup.clone() },
        );
        sea.run_until(20, |sea| is_found(sea, 7));
        sea.run(20);
        assert!(sea.hosts.iter().all(|host| host.saved == sea.hosts[7].saved));
        if backup.is_empty() {
            backup = sea.hosts[7].saved.clone();
        }
    }
}

#[test]
fn a_list_that_was_tampered_with_leads_no_dial_anywhere() {
    let mut sea = settled(4, 1, one);
    sea.readdress(0, dish(0, 9));
    sea.run(20);
    let mut bytes = codec::encode(&sea.hosts[4].saved);
    let at = bytes.windows(4).position(|it| it == [198, 18, 9, 1]).expect("it is listed");
    bytes[at + 2] = 66;
    sea.restart(4, dish(4, 0), codec::decode(&bytes).unwrap());
    sea.run(20);
    assert!(sea.has_partners(4) && !sea.dials.contains_key(&dish(0, 66).address));
}

#[test]
fn liars_can_not_aim_the_fleet_at_a_third_party() {
    aim_at_one_subnet(|_| [203, 0, 113, 7]);
}

#[test]
fn liars_can_not_aim_the_fleet_at_a_third_partys_subnet() {
    aim_at_one_subnet(|port| [203, 0, 113, port as u8]);
}

#[test]
#[should_panic(expected = "dials by the minute")] // docs/known-issues.md
fn known_bug_liars_can_aim_dials_at_strangers_in_a_subnet_that_holds_a_member() {
    aim_at_one_subnet(|port| [198, 18, 0, 50 + (port % 200) as u8]);
}

fn aim_at_one_subnet(host: fn(u16) -> [u8; 4]) {
    let (mut sea, liars) = (settled(14, 2, one), 0..5);
    let victim = |port| SocketAddr::from((host(port), port));
    let barred =
        ["127.0.0.1:53", "224.0.0.1:53", "255.255.255.255:53"].map(|it| it.parse().unwrap());
    let mut dials_by_minute = Vec::new();
    for minute in 0..40 {
        // A restart drops its links, so that its partners dial it again.
        for liar in liars.clone() {
            sea.restart(liar, dish(liar, 0), Vec::new());
            let ports = (1..=5).map(|port| victim(minute * 5 + port));
            let stated = [barred[liar % 3]].into_iter().chain(ports).map(Address::Ip).collect();
            let lie = Notice::Uplinks(vec![Uplink { stated, ..uplink(&dish(liar, 0)) }]);
            sea.hosts[liar].mesh.notice(sea.now, lie);
        }
        sea.run(10);
        liars.clone().for_each(|liar| sea.stop(liar));
        sea.dials.retain(|to, _| barred.contains(to));
        sea.run(50);
        let aimed = sea.dials.iter().filter(|(to, _)| **to == victim(to.port()));
        dials_by_minute.push(aimed.map(|(_, count)| count).sum::<usize>());
    }
    // Each of eleven makes 24 at once, and then one in two minutes.
    assert!(
        dials_by_minute[0] > 0 && dials_by_minute.iter().sum::<usize>() <= 11 * (24 + 20),
        "dials by the minute: {dials_by_minute:?}"
    );
    assert!(barred.iter().all(|address| !sea.dials.contains_key(address)));
}

#[test]
fn a_stranger_who_announces_every_member_on_a_lan_holds_up_no_link() {
    let mut sea = settled(14, 2, one);
    let claims = (0..15).map(|it| (id(it), ([192, 168, 7, 200], 7400).into())).collect();
    sea.hosts[15].mesh.notice(sea.now, Notice::Nearby(claims));
    sea.run(2);
    sea.hosts[15].mesh.disconnected(sea.now, id(0));
    sea.run_until(3, |sea| sea.links_by(15, 0) == 14);
    sea.hosts[15].dishes[0].works = false;
    sea.run(120);
    sea.hosts[15].dishes[0].works = true;
    sea.run_until(8, |sea| sea.links_by(15, 0) == 14);
}

#[test]
fn links_move_to_the_second_uplink_and_back() {
    for index in [7, 38] {
        let mut sea = settled(35, 5, two);
        assert!((0..40).all(|it| sea.links_by(it, 1) == 0));
        sea.hosts[index].dishes[0].works = false;
        let moved = sea.run_until(10, |it| it.links_by(index, 0) == 0 && it.has_partners(index));
        sea.run(60);
        sea.hosts[index].dishes[0].works = true;
        let back = sea.run_until(45, |sea| {
            assert!(sea.hosts[index].mesh.reachable().len() == 40, "the move back is a cut");
            sea.links_by(index, 1) == 0
        });
        println!("moved in {moved} s, and back in {back} s");
    }
}

#[test]
fn a_dish_that_keeps_failing_is_taken_back_ever_more_slowly() {
    let mut sea = settled(14, 2, two);
    let taken_back = (0..8).map(|_| {
        for works in [false, true] {
            sea.hosts[3].dishes[0].works = works;
            sea.run(30);
        }
        sea.hosts[3].mesh.uplinks()[0].is_in_use
    });
    let taken_back = Vec::from_iter(taken_back);
    assert!(taken_back[0] && !taken_back[4..].contains(&true), "{taken_back:?}");
    sea.run_until(180, |sea| sea.links_by(3, 1) == 0);
}

#[test]
fn the_fleet_outlives_the_provider_of_every_first_uplink() {
    let mut sea = settled(105, 15, two);
    sea.hosts.iter_mut().for_each(|host| host.dishes[0].works = false);
    sea.run(3);
    println!("linked again in {} s", 3.0 + sea.run_until(7, Sea::all_have_partners));
    sea.run(30);
    sea.hosts.iter_mut().for_each(|host| host.dishes[0].works = true);
    println!("back in {} s", sea.run_until(120, |sea| (0..120).all(|it| sea.links_by(it, 1) == 0)));
}

#[test]
fn platforms_find_out_that_they_take_no_calls_and_link_all_the_same() {
    for gate in [Gate::Cone, Gate::Firewall, Gate::Symmetric] {
        let is_shut = |index: usize| !index.is_multiple_of(3) || index >= 105;
        let gate_of = |index| if is_shut(index) { gate } else { Gate::Open };
        let mut sea = settled(105, 15, |it| vec![Dish { gate: gate_of(it), ..dish(it, 0) }]);
        let shut = MemberSet::from_iter((0..105).filter(|&it| is_shut(it)).map(id));
        for host in &sea.hosts {
            assert_eq!(host.mesh.behind_nat(), &shut, "{gate:?}");
            assert!(gate == Gate::Symmetric || host.mesh.out_of_reach().is_empty());
            host.crypto.take_work();
        }
        let before = (sea.bytes_sent, sea.dials.values().sum::<usize>());
        sea.run(60);
        let dials = sea.dials.values().sum::<usize>() - before.1;
        println!("{gate:?}: {} bytes and {dials} dials in a minute", sea.bytes_sent - before.0);
        assert!(sea.all_have_partners() && dials < 3 * sea.hosts.len());
        assert!(sea.hosts.iter().all(|it| it.crypto.take_work() == Work::default()), "{gate:?}");
    }
}

#[test]
fn a_node_tries_its_other_uplink_though_every_other_platform_is_behind_nat() {
    let hidden = |it| vec![Dish { gate: Gate::Cone, ..dish(it, 0) }];
    let mut sea = settled(6, 0, |it| if it == 0 { two(it) } else { hidden(it) });
    sea.run_until(120, |sea| sea.hosts[0].mesh.uplinks()[1].works == Some(true));
    sea.run(30);
    for (works, uplink) in [(false, 1), (true, 0)] {
        sea.hosts[0].dishes[0].works = works;
        sea.run_until(60, |sea| sea.links_by(0, uplink) == 5);
        sea.run(30);
    }
}
