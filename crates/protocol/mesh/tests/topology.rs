//! What whole fleets of meshes settle into. All times are simulated. Run with `--nocapture` for the
//! figures.

mod fleet;

use std::sync::Arc;

use fleet::Fleet;
use tidewatch_fleet::{MemberId, MemberSet, Standing};
use tidewatch_mesh::{Capacity, Tuning};

fn settled(platforms: usize, vessels: usize, degree: usize) -> Fleet {
    let mut fleet = Fleet::new(platforms, vessels, Tuning { degree });
    fleet.run(60);
    assert!(fleet.delivers_everything());
    fleet
}

fn assert_near_degree_and_evenly_loaded(fleet: &Fleet, platforms: usize) {
    let degrees = || fleet.meshes.iter().map(|mesh| mesh.neighbours().len());
    let loads: Vec<usize> = fleet.ids().map(|id| fleet.load(id)).collect();
    let (platforms, vessels) = loads.split_at(platforms);
    let mean = platforms.iter().sum::<usize>() / platforms.len();
    let (busiest, vessel) = (*platforms.iter().max().unwrap(), *vessels.iter().max().unwrap());
    let mut by_hops = [0; 8];
    fleet.deliveries().for_each(|hops| by_hops[hops.unwrap()] += 1);
    println!(
        "degree {:?} to {:?}; copies sent: mean {mean}, busiest {busiest}, vessel {vessel}; \
         pairs by hops {by_hops:?}",
        degrees().min(),
        degrees().max()
    );
    assert!(fleet.meshes.iter().all(|mesh| {
        let target = (mesh.partners().len() + 4).max(24);
        (24..=target + 6).contains(&mesh.neighbours().len())
    }));
    assert!(busiest * 10 <= mean * 13);
    let own_copies = degrees().skip(platforms.len());
    assert!(own_copies.eq(vessels.iter().copied()), "a vessel relays nothing");
}

#[test]
fn a_small_fleet_links_everyone_that_can_be_linked() {
    let mut fleet = Fleet::new(5, 2, Tuning::default());
    fleet.run(2);
    let degrees: Vec<usize> = fleet.meshes.iter().map(|mesh| mesh.neighbours().len()).collect();
    assert_eq!(degrees, [6, 6, 6, 6, 6, 5, 5]);
    fleet.run_until(2, Fleet::delivers_everything);
}

fn settles_evenly_and_then_says_nothing(platforms: usize, vessels: usize) -> Fleet {
    let mut fleet = settled(platforms, vessels, 24);
    assert_near_degree_and_evenly_loaded(&fleet, platforms);
    let before = (fleet.bytes_sent, fleet.dials);
    println!("settling took (bytes, dials) {before:?}");
    fleet.run(20);
    assert_eq!((fleet.bytes_sent, fleet.dials), before);
    fleet
}

fn routes_around_a_cut_and_mixes_back_in(platforms: usize, vessels: usize) {
    let mut fleet = settles_evenly_and_then_says_nothing(platforms, vessels);
    let island: MemberSet = fleet.ids().filter(|id| id.0 % 16 < 5).collect();
    let mainland: Vec<MemberId> = fleet.ids().filter(|&id| !island.contains(id)).collect();
    let bytes_before = fleet.bytes_sent;
    fleet.cut_off = island.clone();
    let rerouted = fleet.run_until(5, Fleet::delivers_everything);
    let forgotten = fleet.run_until(10, |fleet| {
        mainland.iter().all(|&id| fleet.mesh(id).reachable().len() == mainland.len())
    });
    fleet.run(30);
    assert!(mainland.iter().all(|&id| fleet.mesh(id).responsive().len() >= 24));
    let bytes = (fleet.bytes_sent - bytes_before) / fleet.meshes.len();
    println!("rerouted in {rerouted} s, forgotten {forgotten} s later, for {bytes} B a node");

    let relied_on: Vec<MemberSet> = fleet.meshes.iter().map(|it| it.neighbours().clone()).collect();
    fleet.cut_off = MemberSet::new();
    let merged = fleet.run_until(8, |fleet| {
        fleet.meshes.iter().all(|mesh| mesh.reachable().len() == fleet.meshes.len())
    });
    println!("merged in {merged} s");
    fleet.run(3);
    for &id in &mainland {
        assert!(relied_on[id.index()].difference(fleet.mesh(id).neighbours()).len() <= 4);
    }
    fleet.run(60);
    let across = island.iter().map(|id| fleet.mesh(id).neighbours().difference(&island).len());
    assert!(across.sum::<usize>() >= island.len() * 14, "a random graph has 16.5 for each");
    assert_near_degree_and_evenly_loaded(&fleet, platforms);
}

#[test]
fn a_third_cut_off_is_routed_around_and_then_mixed_back_in() {
    routes_around_a_cut_and_mixes_back_in(140, 20);
}

#[test]
fn in_a_fleet_with_partners_every_member_is_reached_in_two_hops() {
    let fleet = settled(210, 30, 24);
    assert_eq!(fleet.deliveries().max(), Some(Some(2)));
}

#[test]
fn islands_that_have_never_met_mix_as_well() {
    let mut fleet = Fleet::new(140, 20, Tuning::default());
    let island: MemberSet = fleet.ids().filter(|id| id.0 % 16 < 5).collect();
    fleet.cut_off = island.clone();
    fleet.run(30);
    fleet.cut_off = MemberSet::new();
    fleet.run(20);
    let across = island.iter().map(|id| fleet.mesh(id).neighbours().difference(&island).len());
    assert!(across.sum::<usize>() >= island.len() * 14, "a random graph has 16.5 for each");
}

#[test]
#[ignore = "takes minutes"]
fn a_full_size_mesh_routes_around_a_cut_and_settles_evenly() {
    routes_around_a_cut_and_mixes_back_in(420, 60);
    settles_evenly_and_then_says_nothing(875, 125);
}

/// The rest can't fill their places without them, and each call costs a lean link a handshake.
#[test]
fn lean_members_are_not_called_again_and_again() {
    let mut fleet = settled(32, 0, 24);
    for mesh in &mut fleet.meshes[..10] {
        mesh.set_capacity(Capacity { up_bits_s: 48_000, down_bits_s: 48_000 });
    }
    fleet.run(60);
    // Each of the rest must still find out for itself, of a lean member that it had no link to.
    let before = fleet.dials;
    fleet.run(60);
    assert!(fleet.dials - before <= 22, "{} calls in a minute", fleet.dials - before);
    assert!(fleet.delivers_everything());
}

#[test]
fn a_vessel_back_from_the_dark_finds_room_at_once() {
    let mut fleet = settled(60, 4, 8);
    fleet.cut_off = MemberSet::from_iter([MemberId(63)]);
    fleet.run(300);
    assert_eq!(fleet.mesh(MemberId(63)).reachable().len(), 1);
    fleet.cut_off = MemberSet::new();
    fleet.run_until(10, Fleet::delivers_everything);
}

#[test]
fn a_node_that_is_catching_up_sends_only_its_own_traffic() {
    let mut fleet = settled(120, 0, 12);
    fleet.meshes[7].set_relaying(false);
    fleet.run(5);
    assert_eq!(fleet.load(MemberId(7)), fleet.mesh(MemberId(7)).neighbours().len());
}

#[test]
fn a_removed_member_is_shut_out_though_it_keeps_dialing() {
    let mut fleet = settled(30, 0, 6);
    let mut roster = (*fleet.roster).clone();
    (roster.members[0].standing, roster.members[0].weight) = (Standing::Removed, 0);
    let (now, roster) = (fleet.now(), Arc::new(roster));
    fleet.meshes[1..].iter_mut().for_each(|mesh| mesh.set_roster(now, roster.clone()));
    fleet.run(20);
    assert!(fleet.mesh(MemberId(0)).neighbours().is_empty());
    assert!(fleet.meshes[1..].iter().all(|mesh| mesh.reachable().len() == 29));
}
