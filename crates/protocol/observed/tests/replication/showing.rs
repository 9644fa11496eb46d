//! What a node has shown outlives its author, and that node's crash.

use std::time::Duration;

use tidewatch_observed::{Interests, Message, Signatures, Unkept};

use super::network::Network;
use super::rotation::either;
use super::*;

const AUTHOR: usize = 0;
const RELAY: usize = 1;
const VESSEL: usize = 2;
const SHORE: usize = 3;
const ALARM: &str = "p001/alarm";

/// As the API reads.
fn show(network: &mut Network, key: &str) -> Result<Option<Content>, Unkept> {
    let (read, mut showing) =
        (network.read(VESSEL, key), network.nodes[VESSEL].replica.showing(key));
    loop {
        let (now, mut out) = (network.now(), Vec::new());
        let kept = network.nodes[VESSEL].replica.keep(now, &mut showing, &mut out);
        network.carry_out(VESSEL, out);
        match kept {
            Some(kept) => return kept.map(|()| read),
            None => network.tick(),
        }
    }
}

fn line(has_interests: bool) -> Network {
    let mut network = Network::ring(4, &[]);
    network.link(vec![(AUTHOR, RELAY), (RELAY, VESSEL), (RELAY, SHORE)]);
    network.write(AUTHOR, &[set(ALARM, 0), set("p001/speed", 0)]);
    network.run(60.0);
    let interests = Interests {
        prefixes: has_interests.then(Vec::new),
        period: Some(Duration::from_secs(1 << 30)),
    };
    network.nodes[VESSEL].replica.set_interests(interests);
    network.run(5.0);
    network.cut_off(|it| it == SHORE);
    network
}

/// Returns in the tick in which the vessel has it.
fn raise(network: &mut Network, value: i64) {
    network.write(AUTHOR, &[set(ALARM, value), set("p001/speed", value)]);
    let mut ticks = 0..500;
    while network.read(VESSEL, ALARM) != register(value) {
        ticks.next().expect("it comes");
        network.tick();
    }
}

#[test]
fn what_a_vessel_has_shown_in_an_island_reaches_the_fleet_though_it_crashes_at_once() {
    for has_interests in [false, true] {
        let mut network = line(has_interests);
        network.nodes[VESSEL].is_isolated = true;
        for value in 1..=5 {
            raise(&mut network, value);
            assert_eq!(show(&mut network, ALARM), Ok(register(value)));
        }
        network.link(vec![(VESSEL, SHORE)]);
        network.restart(VESSEL);
        network.run(30.0);
        assert_eq!(
            [ALARM, "p001/speed"].map(|it| network.read(SHORE, it)),
            [register(5), register(5)]
        );
    }
}

#[test]
fn an_urgent_snapshot_that_was_shown_outlasts_crashes_and_segments_though_its_snapshot_never_comes()
{
    let mut network = line(true);
    network.nodes[RELAY].tampers = |it| {
        if let Message::Push { deltas, .. } = it {
            deltas.clear();
        }
    };
    for value in 1..=2 {
        raise(&mut network, value);
        assert_eq!(show(&mut network, ALARM), Ok(register(value)));
    }
    network.link(Vec::new());
    for segments in 1..=2 {
        network.restart(VESSEL);
        assert_eq!(
            [ALARM, "p001/speed"].map(|it| network.read(VESSEL, it)),
            [register(2), register(0)]
        );
        assert_eq!(network.nodes[VESSEL].disk.history.len(), segments);
        network.uptime += Duration::from_secs(7 * 3600);
        network.run(1.0);
    }
}

#[test]
fn a_disk_that_hangs_holds_up_only_what_it_lacks_and_only_for_seconds() {
    let mut network = line(false);
    network.write(RELAY, &[set("p002/speed", 1)]);
    network.run(5.0);
    network.nodes[VESSEL].disk_is_stuck = true;
    raise(&mut network, 1);
    let began = network.uptime;
    assert_eq!((show(&mut network, "p002/speed"), network.uptime), (Ok(register(1)), began));
    assert_eq!(show(&mut network, ALARM), Err(Unkept));
    assert!(network.uptime < began + Duration::from_secs(6));
}

#[test]
fn what_a_vessel_shows_before_anything_has_told_it_of_a_cut_reaches_the_fleet() {
    let mut network = line(true);
    for value in 1..=400 {
        raise(&mut network, value);
        assert_eq!(show(&mut network, ALARM), Ok(register(value)));
    }
    network.link(vec![(VESSEL, SHORE)]);
    network.restart(VESSEL);
    network.run(30.0);
    assert_eq!(network.read(SHORE, ALARM), register(400));
}

#[test]
fn a_read_that_shows_nothing_of_an_urgent_snapshot_leaves_its_author_on_its_period() {
    let mut network = line(true);
    raise(&mut network, 1);
    assert_eq!(show(&mut network, "p001/speed"), Ok(register(0)));
    network.run(10.0);
    assert_eq!(network.read(VESSEL, "p001/speed"), register(0));
}

#[test]
fn an_alarm_whose_batch_does_not_come_reaches_every_node_and_is_in_doubt_until_it_does() {
    let mut network = line(true);
    network.nodes[RELAY].answers_only_probes = true;
    network.nodes[RELAY].tampers = |it| {
        if let Message::Push { deltas, .. } = it {
            deltas.clear();
        }
    };
    raise(&mut network, 1);
    assert_eq!(show(&mut network, ALARM), Ok(register(1)));
    assert!(!network.nodes[VESSEL].replica.overdue(network.uptime).is_empty());
    network.link(vec![(VESSEL, SHORE)]);
    for _ in 0..2 {
        network.run(60.0);
        assert_eq!(
            [VESSEL, SHORE].map(|it| network.shown(it, ALARM)),
            [either(&[1]), either(&[1])]
        );
        assert_eq!(network.shown(SHORE, "p001/speed"), sure(register(0)));
        network.link(Vec::new());
        [VESSEL, SHORE].into_iter().for_each(|it| network.restart(it));
    }
    network.link(vec![(AUTHOR, VESSEL), (VESSEL, SHORE)]);
    network.run(60.0);
    assert_eq!([VESSEL, SHORE].map(|it| network.shown(it, ALARM)), [1, 1].map(register).map(sure));
}

#[test]
fn alarms_that_chatter_past_a_readers_allowance_are_in_no_doubt_on_a_sound_link() {
    let mut network = line(true);
    network.link(vec![(AUTHOR, RELAY), (RELAY, VESSEL), (RELAY, SHORE)]);
    for value in 1..=600 {
        raise(&mut network, value);
        assert_eq!(show(&mut network, ALARM), Ok(register(value)));
        assert_eq!(network.shown(VESSEL, ALARM), sure(register(value)));
    }
}

/// Two authors' alarms reach the vessel under one aggregate signature, and the rest of their batches never does.
fn two_alarms_without_their_batches() -> Network {
    let mut network = Network::ring(5, &[]);
    network.link(vec![(AUTHOR, RELAY), (4, RELAY), (RELAY, VESSEL), (RELAY, SHORE)]);
    let raise_both = |network: &mut Network, value| {
        for (node, key) in [(AUTHOR, ALARM), (4, "p005/alarm")] {
            network.try_write(node, &[set(key, value), add("fleet/transfers", 1)]).unwrap();
        }
        network.run(30.0);
    };
    raise_both(&mut network, 0);
    let interests =
        Interests { prefixes: Some(Vec::new()), period: Some(Duration::from_secs(1 << 30)) };
    network.nodes[VESSEL].replica.set_interests(interests);
    network.run(30.0);
    raise_both(&mut network, 0);
    network.cut_off(|it| it == SHORE);
    network.nodes[RELAY].answers_only_probes = true;
    network.nodes[RELAY].tampers = |it| match it {
        Message::Push { deltas, .. } => deltas.clear(),
        Message::CompactDeltas(it) => assert!(matches!(it.signatures, Signatures::Together(_))),
        Message::UrgentDeltas(_) => panic!("it came with a signature of its own"),
        _ => {}
    };
    raise_both(&mut network, 1);
    network
}

#[test]
fn an_alarm_that_came_under_an_aggregate_signature_outlives_its_author_and_its_relay() {
    let mut network = two_alarms_without_their_batches();
    network.link(Vec::new());
    network.run(5.0);
    network.restart(VESSEL);
    network.link(vec![(VESSEL, SHORE)]);
    network.run(60.0);
    assert_eq!(
        [ALARM, "p005/alarm"].map(|it| network.shown(SHORE, it)),
        [either(&[1]), either(&[1])]
    );
}

#[test]
fn an_alarm_that_its_author_lost_with_its_disk_is_in_doubt_everywhere_until_it_is_written_again() {
    let mut network = two_alarms_without_their_batches();
    network.restart_on(AUTHOR, Default::default());
    network.link(vec![(AUTHOR, VESSEL), (AUTHOR, SHORE)]);
    let is_sure = |it: &Network, node| matches!(it.shown(node, ALARM), Shown::Sure(_));
    for _ in 0..300 {
        network.run(1.0);
        assert!(!is_sure(&network, VESSEL), "at {:?}", network.uptime);
    }
    for node in [AUTHOR, VESSEL, SHORE] {
        assert_eq!(network.shown(node, ALARM), either(&[1]), "at {node}");
        assert_eq!(
            network.shown(node, "fleet/transfers"),
            Shown::Doubted(Content::Counter(6), vec![])
        );
    }
    network.write(AUTHOR, &[set(ALARM, 2)]);
    network.run(10.0);
    [AUTHOR, VESSEL, SHORE]
        .into_iter()
        .for_each(|it| assert_eq!(network.shown(it, ALARM), sure(register(2))));
}

#[test]
fn a_neighbour_cannot_alter_an_alarm_that_it_passes_on_without_its_batch() {
    let mut network = two_alarms_without_their_batches();
    network.nodes[VESSEL].tampers = |message| {
        let Message::Orphan(bytes) = message else { return };
        // The last bytes are those of the last cell.
        *bytes.last_mut().unwrap() ^= 1;
    };
    network.link(vec![(VESSEL, SHORE)]);
    network.run(120.0);
    assert_eq!(network.shown(SHORE, ALARM), sure(register(0)));
}

#[test]
fn saved_shared_values_outlast_a_replacement_that_is_lost_with_its_author_and_its_one_holder() {
    for has_interests in [true, false] {
        let mut network = line(has_interests);
        network.link(vec![(AUTHOR, RELAY), (RELAY, VESSEL), (RELAY, SHORE), (VESSEL, SHORE)]);
        network.write(VESSEL, &[insert("fleet/alarms", "GAS_LOW")]);
        network.run(30.0);
        network.link(vec![(AUTHOR, RELAY), (RELAY, VESSEL)]);
        network.nodes[RELAY].answers_only_probes = has_interests;
        if has_interests {
            network.nodes[RELAY].tampers = |it| {
                if let Message::Push { deltas, .. } = it {
                    deltas.clear();
                }
            };
        }
        network.run(10.0);
        network.write(
            AUTHOR,
            &[insert("fleet/alarms", "GAS_HIGH"), remove("fleet/alarms", "GAS_LOW")],
        );
        network.run(if has_interests { 60.0 } else { 2.0 });
        assert_eq!(network.read(VESSEL, "fleet/alarms"), elements(&["GAS_HIGH"]));
        network.write(VESSEL, &[insert("fleet/alarms", "ICE")]);
        let view = network.nodes[VESSEL].replica.view();
        let own = view.snapshots().iter().find(|it| it.author.index() == VESSEL).unwrap();
        super::tallies::give(&mut network, SHORE, own);
        assert_eq!(network.read(SHORE, "fleet/alarms"), elements(&["GAS_LOW", "ICE"]));
    }
}
