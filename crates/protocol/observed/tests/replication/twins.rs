//! Drawn stories of two machines that run as one member, and take each other's links.

use tidewatch_fleet::{Crypto, Hash};

use super::network::{Disk, Network, id};
use super::*;

const TWIN: usize = 1;
const PEERS: std::ops::Range<usize> = 2..6;

/// Each peer has one link to the member, and so to the one machine that `holder` names.
fn link(network: &mut Network, holder: &[usize]) {
    let among = PEERS.flat_map(|a| (PEERS.start..a).map(move |b| (a, b)));
    network.link(among.chain(PEERS.zip(holder.iter().copied())).collect());
    for (peer, &machine) in PEERS.zip(holder) {
        network.nodes[peer].paths.feeds[0] = Some(id(machine));
    }
}

/// An image of a whole disk has the very folder, so that is not `seen` to be a copy.
fn start_the_backup(network: &mut Network, is_seen: bool) {
    network.twins.insert(TWIN, 0);
    network.copied_starts.extend(is_seen.then_some((TWIN, network.nodes[0].starts.len())));
    let backup = Disk { is_copy: true, ..network.nodes[0].disk.clone() };
    network.restart_with(TWIN, backup, network.nodes[0].starts.clone());
}

fn play(seed: u64, is_seen: bool) {
    let mut network = Network::new(PEERS.end, Crypto::simulated(Hash::ZERO), seed);
    let (mut rng, mut holder) = (ChaCha8Rng::seed_from_u64(seed), [0; 4]);
    link(&mut network, &holder);
    network.write(0, &[set("p001/r", 0), add("p001/n", 1)]);
    network.run(5.0);
    start_the_backup(&mut network, is_seen);

    let fewest = if is_seen { 1 } else { 2 };
    let (turns, fickleness) = (rng.random_range(fewest..12), rng.random_range(0.0..0.6));
    for turn in 1..=turns {
        for machine in if rng.random() { [0, TWIN] } else { [TWIN, 0] } {
            holder.iter_mut().for_each(|it| *it ^= usize::from(rng.random_bool(fickleness)));
            link(&mut network, &holder);
            let value = if machine == TWIN { -turn } else { turn };
            network.write(machine, &[set("p001/r", value), add("p001/n", 1)]);
        }
        network.run(rng.random_range(0.0..3.0));
    }
    link(&mut network, &[0, TWIN, holder[2], holder[3]]);
    network.run(30.0);
    network.settle(all, 1);
    let total = sure(counter(1 + 2 * i128::from(turns)));
    assert!([0, TWIN].iter().all(|&it| network.nodes[it].replica.progress().has_twin), "not told");
    assert_eq!(network.shown(2, "p001/n"), total);
    let either =
        [[turns, -turns], [-turns, turns]].map(|it| Shown::Either(it.map(Value::Int).into()));
    let shown = network.shown(2, "p001/r");
    assert!(either.contains(&shown), "it shows {shown:?}");

    let left = rng.random_range(0..=TWIN);
    network.restart(left);
    link(&mut network, &[left; 4]);
    network.settle(|it| it != left ^ 1, 20);
    network.run(10.0);
    network.write(left, &[set("p001/r", 100)]);
    network.settle(|it| it != left ^ 1, 20);
    assert_eq!(network.shown(2, "p001/r"), sure(register(100)));
    assert_eq!(network.shown(2, "p001/n"), total);
}

#[test]
fn twins_that_take_each_others_links_leave_both_values_in_doubt_until_one_stops() {
    play_all(true);
}

#[test]
fn twins_whose_folder_is_not_seen_to_be_a_copy_leave_both_values_in_doubt() {
    play_all(false);
}

fn play_all(is_seen: bool) {
    let failed =
        seeds(0..100).filter(|&seed| std::panic::catch_unwind(|| play(seed, is_seen)).is_err());
    assert_eq!(Vec::from_iter(failed), [0; 0]);
}

#[test]
fn a_lost_disk_whose_clock_was_ahead_is_outranked_at_once_and_absorbed_in_an_hour() {
    let mut network = Network::ring(2, &[1]);
    network.nodes[0].clock_ahead = std::time::Duration::from_secs(86_400);
    network.write(0, &[set("p001/r", 1)]);
    network.settle(all, 5);
    network.restart_on(0, Disk::default());
    network.write(0, &[set("p001/r", 2)]);
    for (seconds, branches) in [(20.0, 2), (3600.0, 1)] {
        network.run(seconds);
        assert_eq!(network.shown(1, "p001/r"), sure(register(2)));
        assert_eq!(network.nodes[1].replica.view().roots().count(), branches);
    }
}

const VESSEL: usize = 2;
const READER: usize = 3;

/// The original is dark with a vessel when its backup is started, which has `seconds` to catch up.
fn backup_of_a_dark_original(seconds: f64) -> Network {
    let mut network = Network::ring(4, &[1, 2]);
    network.write(0, &[set("p001/r", 1), insert("p001/s", "GAS")]);
    network.run(10.0);
    network.link(vec![(0, VESSEL), (TWIN, READER)]);
    start_the_backup(&mut network, true);
    network.run(seconds);
    network
}

fn bring_home(network: &mut Network) {
    network.run(5.0);
    network.link(vec![(VESSEL, READER), (TWIN, READER)]);
    network.run(30.0);
}

#[test]
fn a_dark_originals_later_write_stays_beside_its_backups_until_that_writes_again() {
    // Either the clocks show that it is the later, or it comes after the backup has caught up.
    let tales = [(0.0, 0), (60.0, 3600)].into_iter().flat_map(|it| [(it, false), (it, true)]);
    for ((catch_up_s, slow_s), restarts) in tales {
        let mut network = backup_of_a_dark_original(catch_up_s);
        network.nodes[TWIN].is_isolated = catch_up_s == 0.0;
        network.write(TWIN, &[set("p001/r", 0), remove("p001/s", "GAS")]);
        network.run(10.0);
        restarts.then(|| network.restart(0));
        network.nodes[0].clock_behind = std::time::Duration::from_secs(slow_s);
        network.write(0, &[set("p001/r", 90), insert("p001/s", "GAS")]);
        bring_home(&mut network);
        let either = if slow_s == 0 { [90, 0] } else { [0, 90] };
        assert_eq!(network.shown(READER, "p001/r"), Shown::Either(either.map(Value::Int).into()));
        network.write(TWIN, &[set("p001/r", 2)]);
        // Before the branch is absorbed, and after.
        for seconds in [20.0, 3600.0] {
            network.run(seconds);
            assert_eq!(network.shown(READER, "p001/r"), sure(register(2)));
            let gas = Shown::Doubted(elements(&["GAS"]).unwrap(), vec![Value::Text("GAS".into())]);
            assert_eq!(network.shown(READER, "p001/s"), gas);
        }
    }
}

#[test]
fn readers_doubt_it_though_the_backup_never_hears_of_it() {
    let mut network = backup_of_a_dark_original(60.0);
    network.write(TWIN, &[set("p001/r", 0)]);
    network.write(0, &[set("p001/r", 90)]);
    network.run(20.0);
    network.link(vec![(VESSEL, READER)]);
    network.run(20.0);
    assert_eq!(network.shown(READER, "p001/r"), Shown::Either([90, 0].map(Value::Int).into()));
}

/// An original that goes on writing, by a slow clock, signs the same.
#[test]
fn a_backup_that_writes_before_it_has_caught_up_is_shown_first_beside_an_original_that_had_stopped()
{
    let mut network = backup_of_a_dark_original(0.0);
    network.nodes[TWIN].is_isolated = true;
    network.write(0, &[set("p001/r", 90), insert("p001/s", "FOG")]);
    network.write(TWIN, &[set("p001/r", 0), remove("p001/s", "FOG")]);
    bring_home(&mut network);
    assert_eq!(network.shown(READER, "p001/r"), Shown::Either([0, 90].map(Value::Int).into()));
    let fog = Shown::Doubted(elements(&["FOG", "GAS"]).unwrap(), vec![Value::Text("FOG".into())]);
    assert_eq!(network.shown(READER, "p001/s"), fog);
    network.write(TWIN, &[set("p001/r", 0), remove("p001/s", "FOG")]);
    network.run(10.0);
    assert_eq!(network.shown(READER, "p001/r"), sure(register(0)));
    assert_eq!(network.shown(READER, "p001/s"), sure(elements(&["GAS"])));
}

#[test]
fn a_backups_early_write_is_shown_first_though_it_restarts_before_it_has_caught_up() {
    let mut network = backup_of_a_dark_original(0.0);
    network.link(vec![(0, VESSEL)]);
    network.write(0, &[set("p001/r", 90)]);
    network.write(TWIN, &[set("p001/r", 0)]);
    network.restart(TWIN);
    network.nodes[TWIN].is_isolated = true;
    bring_home(&mut network);
    assert_eq!(network.shown(READER, "p001/r"), Shown::Either([0, 90].map(Value::Int).into()));
}

#[test]
fn a_backup_that_writes_once_its_originals_updates_have_come_is_in_no_doubt() {
    let mut network = backup_of_a_dark_original(0.0);
    network.write(0, &[set("p001/r", 90), insert("p001/s", "FOG")]);
    bring_home(&mut network);
    network.write(TWIN, &[set("p001/r", 0), remove("p001/s", "FOG")]);
    network.run(10.0);
    assert_eq!(network.shown(READER, "p001/r"), sure(register(0)));
    assert_eq!(network.shown(READER, "p001/s"), sure(elements(&["GAS"])));
}

#[test]
fn no_later_start_of_the_backups_ends_the_doubt_whatever_it_has_lost_and_meets_first() {
    let tales = [(0.0, 0), (60.0, 0), (60.0, 3600)];
    for ((catch_up_s, slow_s), loses_its_disk) in
        tales.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut network = backup_of_a_dark_original(catch_up_s);
        network.write(TWIN, &[set("p001/r", 0)]);
        network.run(10.0);
        network.nodes[0].clock_behind = std::time::Duration::from_secs(slow_s);
        network.write(0, &[set("p001/r", 90)]);
        network.run(5.0);
        network.link(vec![(TWIN, VESSEL)]);
        let disk = if loses_its_disk { Disk::default() } else { network.nodes[TWIN].disk.clone() };
        network.restart_on(TWIN, disk);
        network.nodes[TWIN].is_isolated = true;
        bring_home(&mut network);
        network.write(TWIN, &[set("p001/other", 1)]);
        network.run(10.0);
        let either = if slow_s == 0 { [90, 0] } else { [0, 90] };
        assert_eq!(network.shown(READER, "p001/r"), Shown::Either(either.map(Value::Int).into()));
    }
}

#[test]
fn an_original_that_was_presumed_to_have_stopped_has_its_write_back_however_late_it_returns() {
    let mut network = backup_of_a_dark_original(0.0);
    network.nodes[TWIN].is_isolated = true;
    network.write(TWIN, &[set("p001/r", 0), remove("p001/s", "GAS")]);
    network.nodes[0].clock_behind = std::time::Duration::from_secs(5);
    network.write(0, &[set("p001/r", 90), insert("p001/s", "GAS")]);
    bring_home(&mut network);
    network.nodes[TWIN].is_isolated = false;
    network.run(4000.0);
    assert_eq!(network.nodes[READER].replica.view().roots().count(), 1);
    network.link(vec![(0, VESSEL), (VESSEL, READER)]);
    network.run(30.0);
    assert_eq!(network.shown(READER, "p001/r"), Shown::Either([0, 90].map(Value::Int).into()));
    assert_eq!(network.read(READER, "p001/s"), elements(&["GAS"]));
}

#[test]
fn a_dark_originals_later_write_is_shown_though_its_clock_is_slow_and_it_never_returns() {
    let mut network = backup_of_a_dark_original(0.0);
    network.nodes[TWIN].is_isolated = true;
    network.write(TWIN, &[set("p001/r", 0), remove("p001/s", "GAS")]);
    network.nodes[0].clock_behind = std::time::Duration::from_secs(5);
    network.write(0, &[set("p001/r", 90), insert("p001/s", "GAS")]);
    bring_home(&mut network);
    network.nodes[TWIN].is_isolated = false;
    for seconds in [0.0, 4000.0] {
        network.run(seconds);
        assert_eq!(network.shown(READER, "p001/r"), Shown::Either([0, 90].map(Value::Int).into()));
        assert_eq!(network.read(READER, "p001/s"), elements(&["GAS"]));
    }
}

#[test]
fn a_backup_has_writes_wait_for_its_originals_updates_but_only_for_seconds() {
    let mut network = backup_of_a_dark_original(0.0);
    network.link(Vec::new());
    let waits = |network: &Network, node: usize| {
        network.nodes[node].replica.awaits_its_original(std::time::Duration::ZERO)
    };
    assert_eq!([0, TWIN].map(|it| waits(&network, it)), [false, true]);
    assert!(!network.nodes[TWIN].replica.awaits_its_original(std::time::Duration::from_secs(5)));
    bring_home(&mut network);
    assert!(!waits(&network, TWIN));
}

#[test]
fn an_original_that_runs_again_after_its_backup_ends_doubt_by_writing() {
    let mut network = Network::ring(3, &[1]);
    network.write(0, &[set("p001/gas", 1)]);
    network.run(10.0);
    let (backup, listed) = (network.nodes[0].disk.clone(), network.nodes[0].starts.clone());
    let links = network.links();
    network.cut_off(|it| it == 0);
    network.write(0, &[delete("p001/gas")]);
    let original = network.nodes[0].disk.clone();
    network.copied_starts.insert(0, listed.len());
    network.restart_with(0, super::network::Disk { is_copy: true, ..backup }, listed.clone());
    network.link(links);
    network.write(0, &[set("p001/wind", 9)]);
    network.run(20.0);
    network.copied_starts.remove(&0);
    network.restart_with(0, original, listed);
    for value in 2..5 {
        network.run(20.0);
        network.write(0, &[set("p001/gas", value)]);
        network.run(20.0);
        assert_eq!(network.shown(1, "p001/gas"), sure(register(value)));
        network.restart(0);
    }
}
