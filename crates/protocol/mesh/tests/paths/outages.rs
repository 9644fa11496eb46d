//! Long outages, after which only some path that is not the roster's is left.

use super::*;

fn set_dishes(sea: &mut Sea, hosts: std::ops::Range<usize>, works: bool) {
    sea.hosts[hosts].iter_mut().flat_map(|host| &mut host.dishes).for_each(|it| it.works = works);
}

fn with_platforms_moved(platforms: usize) -> Sea {
    let mut sea = settled(platforms, 1, one);
    for index in 0..platforms {
        sea.readdress(index, dish(index, 9));
        sea.run(40);
    }
    sea
}

#[test]
fn standbys_that_return_after_an_outage_of_any_length_are_dialed() {
    for (platforms, outage) in [(4, 90), (4, 1500), (35, 400)] {
        let mut sea = settled(platforms, 1, two);
        set_dishes(&mut sea, 0..platforms + 1, false);
        sea.run(outage);
        sea.hosts.iter_mut().for_each(|host| host.dishes[1].works = true);
        println!("linked in {} s", sea.run_until(60, Sea::all_have_partners));
    }
}

#[test]
fn a_vessel_finds_platforms_that_have_moved_and_have_new_keys_though_it_restarts() {
    for restarts in [false, true] {
        let mut sea = with_platforms_moved(3);
        set_dishes(&mut sea, 3..4, false);
        (0..3).for_each(|index| sea.rekey(index));
        if restarts {
            sea.restart(3, Dish { works: false, ..dish(3, 0) }, sea.hosts[3].saved.clone());
        }
        sea.run(700);
        set_dishes(&mut sea, 3..4, true);
        sea.run_until(20, |sea| sea.links_by(3, 0) > 0);
    }
}

#[test]
fn a_platform_that_moves_as_soon_as_the_other_has_called_from_a_new_address_finds_it() {
    let mut sea = settled(2, 0, one);
    for (index, other) in [(0, 1), (1, 0)] {
        sea.restart_whole(index, dish(index, 9));
        let path = |sea: &Sea| sea.hosts[other].mesh.path(id(index));
        sea.run_until(20, |sea| path(sea) == Some(dish(index, 9).address.into()));
    }
}

#[test]
fn a_node_with_no_quorum_dials_every_listed_address_in_turn_and_slowly() {
    let mut sea = settled(3, 1, one);
    let listed = (1..=5).map(|host| SocketAddr::from(([203, 0, 113, host], 53)));
    let stated = listed.clone().map(Address::Ip).collect();
    let lie = Notice::Uplinks(vec![Uplink { stated, ..uplink(&dish(0, 0)) }]);
    sea.hosts[0].mesh.notice(sea.now, lie);
    sea.run(10);
    (0..3).for_each(|index| sea.stop(index));
    sea.run(600);
    sea.dials.clear();
    sea.run(120);
    let dials = Vec::from_iter(listed.map(|it| sea.dials.get(&it).copied().unwrap_or(0)));
    assert!(dials.iter().all(|&it| it >= 2) && dials.iter().sum::<usize>() <= 32, "{dials:?}");
}

#[test]
fn the_last_platform_takes_every_vessel_even_if_its_bytes_are_dear() {
    for is_frugal in [false, true] {
        let mut sea = Sea::new(2, 60, one);
        sea.hosts[1].mesh.set_frugal(is_frugal);
        sea.run(60);
        sea.stop(0);
        sea.run(60);
        for _ in 0..60 {
            sea.run(1);
            assert_eq!(sea.links_by(1, 0), 60, "frugal: {is_frugal}");
        }
    }
}

#[test]
#[should_panic(expected = "some have had no turn")] // Open: halts-2
fn known_bug_some_vessels_get_no_turn_at_a_last_platform_with_a_thin_link() {
    let mut sea = Sea::new(2, 26, one);
    let thin = tidewatch_mesh::Capacity { up_bits_s: 64_000, down_bits_s: 128_000 };
    sea.hosts[1].mesh.set_capacity(thin);
    sea.run(60);
    [0].into_iter().chain(12..28).for_each(|host| sea.stop(host));
    let (mut linked_s, mut longest_s) = ([0; 10], [0; 10]);
    for _ in 0..300 {
        sea.run(1);
        for (at, (linked_s, longest_s)) in linked_s.iter_mut().zip(&mut longest_s).enumerate() {
            let is_linked = sea.hosts[1].mesh.neighbours().iter().any(|it| it.index() == at + 2);
            *linked_s = if is_linked { *linked_s + 1 } else { 0 };
            *longest_s = (*linked_s).max(*longest_s);
        }
    }
    assert!(longest_s.iter().all(|&it| it >= 30), "some have had no turn: {longest_s:?}");
}

#[test]
fn one_address_on_loopback_does_not_make_a_trial_fleet() {
    let mut roster = tidewatch_fleet::trial::genesis(&[1; 3]).roster();
    let verdicts = [0, 1, 2].map(|index| {
        roster.members[index].address = Some(dish(index, 0).address);
        tidewatch_mesh::is_on_one_machine(&roster)
    });
    assert_eq!(verdicts, [true, false, false]);
}
