//! Nodes that take some authors live, and the rest on a period.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{Crypto, Hash, Timestamp, trial};
use tidewatch_mesh::Capacity;
use tidewatch_observed::history::Query;
use tidewatch_observed::state::urgent_snapshot::UrgentDelta;
use tidewatch_observed::{Interests, Message, Quality, Reading, Restraint};

use crate::network::{Disk, Network, id, ring};
use crate::{
    add, all, counter, delete, elements, insert, noise, register, remove, seeds, set, sweep,
};

const PERIOD_S: f64 = 300.0;
const SPEED: &str = "p001/WROT/s0";
const ALARMS: &str = "p001/alarms";
const READER: usize = 3;

fn take_only(network: &mut Network, node: usize, prefixes: &[&str], period_s: f64) {
    let prefixes = Some(prefixes.iter().map(|it| it.to_string()).collect());
    let period = Some(Duration::from_secs_f64(period_s));
    network.nodes[node].replica.set_interests(Interests { prefixes, period });
}

fn reading(network: &Network, node: usize, key: &str) -> Reading {
    network.nodes[node].replica.view().get(key).unwrap()
}

/// The first member reaches the reader through the second, or else the third. None wants it, and the reader has
/// just been refreshed.
fn diamond() -> Network {
    let mut network = Network::ring(4, &[]);
    network.link(vec![(0, 1), (0, 2), (1, READER), (2, READER)]);
    (0..4).for_each(|node| network.write(node, &sweep(node, 100, -1)));
    network.run(20.0);
    (1..4).for_each(|node| take_only(&mut network, node, &["p002/WROT"], PERIOD_S));
    network.run(2.0);
    network.write(0, &[set(SPEED, 0)]);
    network.settle(all, PERIOD_S as u32 + 5);
    network
}

#[test]
fn what_is_not_wanted_comes_once_a_period_and_says_how_old_it_may_be() {
    let mut network = diamond();
    // A snapshot that turns a period old is fetched early, so this one is signed just before a refresh.
    network.run(PERIOD_S - 5.0);
    network.write(0, &[set(SPEED, 0)]);
    network.run(10.0);
    let signed = reading(&network, 0, SPEED).time;
    network.write(0, &[set(SPEED, 1)]);
    network.write(1, &[set("p002/WROT/s0", 1)]);
    network.run(PERIOD_S / 2.0);

    let (old, live) = (reading(&network, READER, SPEED), reading(&network, READER, "p002/WROT/s0"));
    assert_eq!((Some(old.content), old.source.quality), (register(0), Some(Quality::Uncertain)));
    assert_eq!(old.delay.map(|it| it.as_of), Some(signed));
    assert_eq!((Some(live.content), live.source.quality, live.delay), (register(1), None, None));
    network.run(PERIOD_S / 2.0 + 3.0);
    assert_eq!(network.read(READER, SPEED), register(1));
}

#[test]
fn urgent_keys_come_live_through_a_relay_that_does_not_want_their_author() {
    let mut network = diamond();
    for step in 1..=5 {
        let [raised, cleared] = [step, step - 1].map(|it| format!("A{it}"));
        let own =
            [insert(ALARMS, &raised), remove(ALARMS, &cleared), set("p001/T1/Isolated", step)];
        network.write(0, &[&own[..], &[add("fleet/transfers", 1), set(SPEED, step)]].concat());
        network.run(1.5);
        assert_eq!(network.read(READER, ALARMS), elements(&[&raised]));
        assert_eq!(network.read(READER, "p001/T1/Isolated"), register(step));
        assert_eq!(network.read(READER, "fleet/transfers"), counter(step.into()));
        assert_eq!(reading(&network, READER, ALARMS).delay, None);
    }
    assert!(network.nodes[READER].replica.view().keys("p001/a", "", 9).contains(ALARMS));
    assert_eq!(network.read(READER, SPEED), register(0));
}

/// A chain that forks at its far end. Routes reach three hops.
fn beyond_the_routes() -> Network {
    let mut network = Network::ring(8, &[]);
    network.link((0..6).map(|it| (it, it + 1)).chain([(5, 7)]).collect());
    network.write(0, &[insert(ALARMS, "A0")]);
    network.run(20.0);
    for node in 4..8 {
        network.nodes[node].paths.feeds[0] = None;
        network.nodes[node].paths.far.insert(id(0));
    }
    network
}

#[test]
fn an_alarm_from_beyond_the_routes_comes_live_past_neighbours_with_interests() {
    for with_interests in [3..4, 3..6, 1..8] {
        let mut network = beyond_the_routes();
        (4..8).for_each(|node| network.restart(node));
        with_interests.for_each(|node| take_only(&mut network, node, &[], 1e9));
        network.run(60.0);
        network.write(0, &[insert(ALARMS, "A1")]);
        network.run(5.0);
        (0..8).for_each(|it| assert_eq!(network.read(it, ALARMS), elements(&["A0", "A1"]), "{it}"));
    }
}

#[test]
fn an_author_beyond_the_routes_is_absent_only_while_it_is_not_heard() {
    let mut network = beyond_the_routes();
    let query = Query::of(ALARMS, Some(id(0)));
    let is_absent = |it: &mut Network| it.coverage(6, &query, None).absent.contains(id(0));
    let links = network.links();
    let routes = Vec::from_iter(network.nodes.iter().map(|it| it.paths.clone()));
    network.cut_off(|node| node == 0);
    (4..8).for_each(|node| network.nodes[node].paths = routes[node].clone());
    assert!(is_absent(&mut network), "it has just died");
    network.link(links);
    (4..8).for_each(|node| network.nodes[node].paths = routes[node].clone());
    network.run(30.0);
    assert!(!is_absent(&mut network));
    network.nodes[6].paths.far.remove(id(0));
    network.run(1.0);
    assert!(is_absent(&mut network));
}

#[test]
fn a_removal_takes_an_insertion_that_was_seen_only_in_an_urgent_delta() {
    let mut network = diamond();
    network.write(0, &[insert("fleet/alarms", "A1"), insert("fleet/alarms", "A2")]);
    network.run(2.0);
    network.write(READER, &[remove("fleet/alarms", "A1")]);
    network.run(2.0);
    (0..4).for_each(|node| assert_eq!(network.read(node, "fleet/alarms"), elements(&["A2"])));
}

#[test]
fn an_alarm_that_a_feed_withholds_is_found_and_the_feed_is_left() {
    let mut network = diamond();
    network.nodes[1].withholds = true;
    network.write(0, &[insert(ALARMS, "A1")]);
    let began = network.uptime;
    while network.read(READER, ALARMS).is_none() {
        assert!(network.uptime < began + Duration::from_secs(15));
        network.tick();
    }
    for step in 0..20 {
        network.write(0, &[add("fleet/transfers", step)]);
        network.run(1.0);
    }
    let progress = network.nodes[READER].replica.progress();
    assert!(progress.detours > 0 && progress.urgent_deltas > 0, "{progress:?}");
}

#[test]
fn a_period_that_a_feed_withholds_is_fetched_elsewhere() {
    let mut network = diamond();
    (network.nodes[1].withholds, network.nodes[1].answers_only_probes) = (true, true);
    network.write(0, &[set(SPEED, 1)]);
    network.run(PERIOD_S + 30.0);
    assert_eq!(network.read(READER, SPEED), register(1));
}

#[test]
fn a_relay_cannot_leave_an_alarm_out_of_an_urgent_delta() {
    let mut network = diamond();
    network.write(0, &[set("p001/alarm", 0), add("fleet/transfers", 1)]);
    network.run(5.0);
    let urgent_snapshot =
        |it: &Network| it.nodes[0].replica.view().snapshots()[0].urgent_snapshot().unwrap();
    let held = urgent_snapshot(&network).footing();
    network.nodes[0].is_mute = true;
    network.write(0, &[set("p001/alarm", 1)]);
    let past_the_alarm = urgent_snapshot(&network).footing();
    network.write(0, &[add("fleet/transfers", 1)]);
    let (mut last, key) = (urgent_snapshot(&network), trial::member_key(0));
    let statement = last.urgent_snapshot_statement(key.public());
    last.seal.signature = network.crypto.sign(&key, statement.purpose, statement.digest);

    for (footing, shown) in [(past_the_alarm, 0), (held, 1)] {
        let urgent_delta = UrgentDelta::to(&last, Some(footing)).unwrap();
        let urgent_delta = UrgentDelta { after: held.place.sequence, ..urgent_delta };
        network.inject(1, READER, &Message::UrgentDeltas(vec![urgent_delta]));
        network.run(3.0);
        assert_eq!(network.read(READER, "p001/alarm"), register(shown));
        assert_eq!(network.read(READER, "fleet/transfers"), counter((1 + shown).into()));
    }
}

#[test]
fn alarms_too_many_for_an_urgent_delta_come_whole() {
    let mut network = diamond();
    let long = |at| format!("{at}{}", "x".repeat(1000));
    network.write(0, &Vec::from_iter((0..100).map(|at| insert(ALARMS, &long(at)))));
    network.run(15.0);
    assert_eq!(network.read(READER, ALARMS), network.read(0, ALARMS));
}

#[test]
fn a_saved_update_reaches_other_disks_though_nobody_wants_it() {
    let mut network = Network::ring(7, &[1, 2, 3]);
    Arc::make_mut(&mut network.roster).members[1].address = None;
    Arc::make_mut(&mut network.roster).epoch += 1;
    network.write(0, &[set(SPEED, 0)]);
    network.run(20.0);
    (0..7).for_each(|node| take_only(&mut network, node, &[], 86_400.0));
    network.run(5.0);
    network.write(0, &[set(SPEED, 1)]);
    network.run(3.0);
    network.link(Vec::new());
    (1..7).for_each(|node| network.restart(node));
    let holders = (1..7).filter(|&node| network.read(node, SPEED) == register(1));
    assert_eq!(Vec::from_iter(holders), [2, 3, 4], "over a third, and not the vessel");
}

#[test]
fn asking_for_history_brings_its_author_level_and_until_then_there_is_a_gap() {
    let mut network = diamond();
    network.run(30.0);
    network.write(0, &[set(SPEED, 1)]);
    let (from, to) = (Timestamp(0), Timestamp(u64::MAX));
    let query = Query { from, to, ..Query::of(SPEED, Some(id(0))) };
    let asked = network.asked();
    let gaps = |it: &mut Network| {
        it.nodes[READER].replica.coverage(it.uptime, (&query, asked), &[].into()).gaps().len()
    };
    assert_eq!(gaps(&mut network), 1);
    network.run(0.2);
    assert!(gaps(&mut network) == 1 && reading(&network, READER, SPEED).delay.is_some());
    network.run(1.5);
    assert_eq!((gaps(&mut network), network.read(READER, SPEED)), (0, register(1)));
    network.run(65.0);
    assert!(reading(&network, READER, SPEED).delay.is_some());
}

#[test]
fn a_node_steps_down_only_while_its_link_is_too_thin_for_everything() {
    let mut network = Network::ring(8, &[1, 2]);
    let load = |network: &mut Network, seconds| {
        for _ in 0..seconds {
            let seed = network.uptime.as_secs() as i64;
            (0..7).for_each(|node| drop(network.try_write(node, &noise(node, 300, 40, seed))));
            network.run(1.0);
        }
        Vec::from_iter(network.nodes.iter().map(|it| it.replica.progress().restraint))
    };
    assert_eq!(load(&mut network, 90), [None; 8]);
    network.capacities.insert(7, Capacity { up_bits_s: 96_000, down_bits_s: 96_000 });
    assert_eq!(load(&mut network, 90)[6..], [None, Some(Restraint::Link)]);
    assert!(reading(&network, 7, "p004/WROT/s0").delay.is_some());
    network.capacities.clear();
    assert_eq!(load(&mut network, 90), [None; 8]);
    assert_eq!(reading(&network, 7, "p004/WROT/s0").delay, None);
}

/// Through restarts, lost disks, cuts and deletions, with every node wanting one other.
#[test]
fn in_drawn_stories_only_what_is_said_to_be_delayed_is_behind() {
    const MEMBERS: usize = 9;
    for seed in seeds(0..6) {
        let mut network = Network::new(MEMBERS, Crypto::simulated(Hash::ZERO), seed);
        for _ in 0..6 {
            network.link(ring(MEMBERS, &[1, 3]));
            for _ in 0..60 {
                let (node, n) =
                    (network.rng.random_range(0..MEMBERS), network.rng.random_range(0..4));
                let own = |path: &str| format!("p{:03}/{path}", node + 1);
                let value = network.rng.random_range(0..1000);
                match network.rng.random_range(0..60) {
                    0 => network.restart(node),
                    1 => network.restart_on(node, Disk::default()),
                    2 => network.cut_off(|it| it <= node),
                    3..15 => network.write(node, &[insert(&own("alarms"), &format!("A{n}"))]),
                    15..20 => network.write(node, &[remove(&own("alarms"), &format!("A{n}"))]),
                    20..23 => network.write(node, &[delete(&own("alarms"))]),
                    23..30 => network.write(node, &[set("fleet/swell", value)]),
                    30..35 => network.write(node, &[add("fleet/transfers", value)]),
                    _ => network.write(node, &[set(&own(&format!("speed{n}")), value)]),
                }
                take_only(
                    &mut network,
                    node,
                    &[&format!("p{:03}/", (node + 4) % MEMBERS + 1)],
                    120.0,
                );
                network.run(0.5);
            }
            network.link(ring(MEMBERS, &[1, 3]));
            network.run(20.0);
            let views = Vec::from_iter(network.nodes.iter().map(|it| it.replica.view()));
            for (author, own) in views.iter().enumerate() {
                let keys = [format!("p{:03}/", author + 1), "fleet/".into()];
                for key in keys.iter().flat_map(|it| own.keys(it, "", 99)) {
                    for view in views.iter().filter(|it| it.delay(key).is_none()) {
                        assert_eq!(view.get(key), own.get(key), "seed {seed}");
                    }
                }
            }
        }
        assert!(network.nodes.iter().any(|it| it.replica.progress().urgent_deltas > 0));
        network.settle(all, 130);
    }
}

/// Whatever the reader shows of these keys is 1, or is said to be delayed.
fn assert_current_or_delayed(network: &mut Network, keys: &[&str], seconds: u64) {
    let end = network.uptime + Duration::from_secs(seconds);
    while network.uptime < end {
        network.tick();
        for shown in keys.iter().map(|key| reading(network, READER, key)) {
            assert!(
                Some(&shown.content) == register(1).as_ref() || shown.delay.is_some(),
                "{shown:?}"
            );
        }
    }
}

#[test]
fn nothing_old_passes_for_live_while_a_retired_keys_last_updates_await_a_vouch() {
    let (mut network, keys) = (diamond(), [SPEED, "p001/alarm", "fleet/swell"]);
    network.write(0, &keys.map(|key| set(key, 0)));
    network.settle(all, PERIOD_S as u32 + 5);
    network.write(0, &keys.map(|key| set(key, 1)));
    network.run(5.0);
    crate::rotation::give_a_new_key(&mut network);
    Arc::make_mut(&mut network.roster).epoch += 1;
    assert_current_or_delayed(&mut network, &keys, 30);
    network.vouches_at_once = true;
    assert_current_or_delayed(&mut network, &keys, 20);
    assert_eq!(reading(&network, READER, "p001/alarm").delay, None);
    assert_current_or_delayed(&mut network, &keys, 80);
    assert!(reading(&network, READER, SPEED).delay.is_some(), "the new key has signed nothing");
    take_only(&mut network, READER, &["p001/"], PERIOD_S);
    network.restart(0);
    assert_current_or_delayed(&mut network, &keys, 30);
    assert_eq!(reading(&network, READER, SPEED).delay, None);
}

#[test]
fn what_was_taken_on_a_period_is_still_delayed_after_a_start_in_a_cut() {
    let mut network = diamond();
    network.write(0, &[set(SPEED, 1)]);
    network.run(5.0);
    network.cut_off(|node| node == READER);
    network.restart(READER);
    take_only(&mut network, READER, &["p002/WROT"], PERIOD_S);
    network.run(1.0);
    assert_current_or_delayed(&mut network, &[SPEED], 60);
    assert_eq!(reading(&network, READER, "p002/WROT/s0").delay, None);
}

/// The reader's disk has 0 in each of these, and only an urgent delta has shown it 1.
fn ahead_of_its_disk() -> (Network, [&'static str; 2]) {
    let (mut network, keys) = (diamond(), ["p001/alarm", "fleet/swell"]);
    network.write(0, &keys.map(|key| set(key, 0)));
    network.settle(all, PERIOD_S as u32 + 5);
    network.write(0, &keys.map(|key| set(key, 1)));
    network.run(5.0);
    (network, keys)
}

#[test]
fn an_alarm_that_a_start_has_forgotten_is_delayed_whatever_the_interests_are_now() {
    let (mut network, keys) = ahead_of_its_disk();
    let links = network.links();
    network.cut_off(|node| node == READER);
    for _ in 0..2 {
        network.restart(READER);
        for shown in keys.map(|key| reading(&network, READER, key)) {
            assert_eq!(Some(shown.content), register(0));
            assert_eq!(shown.delay.map(|it| it.period.as_secs_f64()), Some(PERIOD_S));
        }
        assert_current_or_delayed(&mut network, &keys, 30);
    }
    network.link(links);
    assert_current_or_delayed(&mut network, &keys, 60);
    assert_eq!(keys.map(|key| reading(&network, READER, key).delay), [None; 2]);
}

#[test]
fn an_alarm_does_not_go_back_when_its_authors_key_is_retired_or_its_disk_is_lost() {
    for loses_its_disk in [false, true] {
        let (mut network, keys) = ahead_of_its_disk();
        if loses_its_disk {
            network.restart_on(0, Disk::default());
            network.write(0, &[set(SPEED, 1)]);
        } else {
            crate::rotation::give_a_new_key(&mut network);
            Arc::make_mut(&mut network.roster).epoch += 1;
        }
        for tick in 0..5000 {
            network.vouches_at_once = tick > 500;
            network.tick();
            for shown in keys.map(|key| reading(&network, READER, key)) {
                assert_eq!((Some(shown.content), shown.delay), (register(1), None));
            }
        }
    }
}

#[test]
fn a_retired_keys_alarm_that_nobody_vouches_for_is_given_up_and_said_to_be() {
    let (mut network, keys) = ahead_of_its_disk();
    crate::rotation::give_a_new_key(&mut network);
    Arc::make_mut(&mut network.roster).epoch += 1;
    network.cut_off(|node| node == 0);
    assert_current_or_delayed(&mut network, &keys, 200);
    assert_eq!(keys.map(|key| network.read(READER, key)), [register(0), register(0)]);
}

#[test]
fn a_dark_authors_last_write_passes_through_hosts_with_far_longer_periods() {
    for reader_period_s in [None, Some(30.0)] {
        let mut network = Network::ring(6, &[1, 2]);
        network.write(0, &[set(SPEED, 0)]);
        network.run(20.0);
        [4, 5].into_iter().for_each(|host| take_only(&mut network, host, &[], 1e9));
        reader_period_s.inspect(|&it| take_only(&mut network, READER, &[], it));
        network.link(vec![(0, 1), (0, 2), (2, 5), (5, 4)]);
        network.run(5.0);
        network.link(vec![(0, 1), (0, 2), (2, 5)]);
        network.run(5.0);
        network.write(0, &[set(SPEED, 90)]);
        network.run(5.0);
        assert_eq!(network.read(5, SPEED), register(0));
        network.link(vec![(2, 5), (5, 4), (4, READER)]);
        network.run(30.0);
        assert_eq!(network.read(READER, SPEED), register(90));
    }
}

#[test]
fn an_old_snapshot_from_a_neighbour_on_a_period_does_not_put_off_the_latest() {
    let mut network = diamond();
    (1..4).for_each(|node| network.nodes[node].is_isolated = true);
    for (value, holder) in [(1, 1), (2, 2)] {
        network.link(vec![(0, holder)]);
        network.write(0, &[set(SPEED, value)]);
        network.run(PERIOD_S);
    }
    for (value, holder) in [(1, 1), (2, 2)] {
        network.link(vec![(holder, READER)]);
        network.run(20.0);
        assert_eq!(network.read(READER, SPEED), register(value));
    }
}

#[test]
fn a_node_that_starts_behind_a_host_with_interests_calls_nothing_good_that_is_a_period_old() {
    for keys in [2_000, 10_000] {
        let (mut network, host, vessel) = (Network::ring(4, &[]), 2, 3);
        network.link(vec![(0, 1), (1, host), (host, vessel)]);
        network.write(0, &[set("p001/gas", 0)]);
        network.run(20.0);
        network.cut_off(|node| node == vessel);
        take_only(&mut network, host, &["p002/"], 36_000.0);
        network.run(10.0);
        network.write(0, &noise(0, keys, 60, 0));
        network.write(0, &[set("p001/gas", 90)]);
        network.run(10.0);
        assert_eq!(network.read(host, "p001/gas"), register(0));
        network.capacities.insert(host, Capacity { down_bits_s: 32_000, ..super::network::VESSEL });
        network.link(vec![(0, 1), (1, host), (host, vessel)]);
        network.restart(vessel);
        let mut is_sure = false;
        for tick in 0..240 * 25 {
            network.tick();
            let replica = &network.nodes[vessel].replica;
            is_sure = replica.progress().has_caught_up
                && replica.unheard().union(&replica.incomplete()).is_empty();
            assert!(
                !is_sure || network.read(vessel, "p001/gas") == register(90),
                "{keys} at {tick}"
            );
        }
        assert!(is_sure);
    }
}

#[test]
fn a_node_that_starts_behind_two_hosts_with_interests_calls_nothing_good_that_is_a_period_old() {
    let (mut network, far, near, vessel) = (Network::ring(5, &[]), 2, 3, 4);
    let chain = vec![(0, 1), (1, far), (far, near), (near, vessel)];
    network.link(chain.clone());
    network.write(0, &[set("p001/gas", 0)]);
    network.run(20.0);
    network.cut_off(|node| node == vessel);
    network.cut_off(|node| node == near);
    [far, near].into_iter().for_each(|host| take_only(&mut network, host, &["p002/"], 36_000.0));
    network.run(20.0);
    network.write(0, &noise(0, 10_000, 60, 0));
    network.write(0, &[set("p001/gas", 90)]);
    network.run(10.0);
    assert_eq!(network.read(far, "p001/gas"), register(0));
    network.capacities.insert(far, Capacity { down_bits_s: 32_000, ..super::network::VESSEL });
    network.link(chain);
    network.restart(vessel);
    let mut is_sure = false;
    for tick in 0..300 * 25 {
        network.tick();
        let replica = &network.nodes[vessel].replica;
        is_sure = replica.progress().has_caught_up
            && replica.unheard().union(&replica.incomplete()).is_empty()
            && replica.view().get("p001/gas").unwrap().delay.is_none();
        assert!(!is_sure || network.read(vessel, "p001/gas") == register(90), "at {tick}");
    }
    assert!(is_sure);
}
