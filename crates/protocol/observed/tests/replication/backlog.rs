//! Nodes that leave runs unopened while nobody reads them.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{Crypto, Hash};
use tidewatch_observed::state::delta::Delta;
use tidewatch_observed::{Action, Briefing, Content, Message, Notice, Update, Value};

use crate::network::{Disk, Network, ring};
use crate::{add, all, counter, delete, elements, insert, register, remove, seeds, set, sure};

const FAR: usize = 2;
const COUNT: &str = "p001/n";

/// The first member reaches the far one through the second, or else the fourth. The roster is long, and so pushes are few.
fn square(has_backlog: bool) -> Network {
    let mut network = Network::ring(160, &[]);
    network.nodes.truncate(4);
    network.link(ring(4, &[1]));
    network.nodes.iter_mut().filter(|_| has_backlog).for_each(|it| it.replica.allow_backlog());
    network.nodes.iter_mut().for_each(|it| it.lays_groundwork = true);
    network.run(30.0);
    count_for(&mut network, 5);
    network
}

fn count_for(network: &mut Network, seconds: usize) {
    for _ in 0..seconds {
        network.try_write(0, &[add(COUNT, 1)]).unwrap();
        network.run(1.0);
    }
}

fn read(network: &mut Network, node: usize, key: &str) -> Option<Content> {
    network.nodes[node].replica.read(network.uptime, key).get(key).map(|it| it.content)
}

#[test]
fn a_node_that_nobody_reads_checks_few_signatures_and_answers_as_freshly_as_any() {
    let mut both = [true, false].map(square);
    for seconds in [40, 41, 42, 1, 43] {
        let [lazy, eager] = both.each_mut().map(|network| {
            count_for(network, seconds * 4);
            (network.read(1, COUNT), read(network, FAR, COUNT))
        });
        assert_eq!(lazy, eager);
    }
    let [lazy, eager] = both.map(|it| it.nodes[FAR].replica.progress());
    assert!(lazy.runs * 2 < eager.runs && lazy.detours + lazy.patches == 0, "{lazy:?}, {eager:?}");
}

/// A seal beside a probe has its author's runs opened. In a real fleet it is seldom this author's.
fn drop_seals(message: &mut Message) {
    if let Message::Skipped(seals) = message {
        seals.clear();
    }
}

/// The far node has just opened its runs, and will leave the next for ten seconds.
fn at_a_cycles_start() -> Network {
    let mut network = square(true);
    (network.nodes[1].tampers, network.nodes[3].tampers) = (drop_seals, drop_seals);
    count_for(&mut network, 10);
    count_until_opened(&mut network);
    network
}

#[test]
fn a_node_leaves_runs_unopened_before_it_has_caught_up_and_catches_up_no_later_for_that() {
    let [lazy, eager] = [true, false].map(|has_backlog| {
        let mut network = square(has_backlog);
        network.restart(FAR);
        network.nodes[FAR].is_isolated = true;
        has_backlog.then(|| network.nodes[FAR].replica.allow_backlog());
        count_for(&mut network, 60);
        let runs = network.nodes[FAR].replica.progress().runs;
        network.nodes[FAR].is_isolated = false;
        let has_caught_up = |_: &_| {
            count_for(&mut network, 1);
            network.nodes[FAR].replica.progress().has_caught_up
        };
        (runs, (0..60).find(has_caught_up).expect("it catches up"))
    });
    assert!(lazy.0 * 2 < eager.0 && lazy.1 <= eager.1, "{lazy:?}, {eager:?}");
}

fn count_until_opened(network: &mut Network) {
    let held = network.read(FAR, COUNT);
    while network.read(FAR, COUNT) == held {
        count_for(network, 1);
    }
}

/// Such a write has reached the far node, which has not opened it.
fn with_an_unopened_alarm() -> Network {
    let mut network = at_a_cycles_start();
    network.write(0, &[insert("fleet/alarms", "A1")]);
    network.run(2.2);
    assert_eq!(network.read(FAR, "fleet/alarms"), None);
    network
}

#[test]
fn a_removal_takes_what_had_come_and_was_unopened() {
    let mut network = with_an_unopened_alarm();
    network.write(FAR, &[remove("fleet/alarms", "A1")]);
    network.settle(all, 10);
    assert_eq!(network.read(0, "fleet/alarms"), elements(&[]));
}

#[test]
fn a_deletion_of_one_shared_key_leaves_unopened_the_runs_that_change_only_others() {
    let mut network = with_an_unopened_alarm();
    network.write(FAR, &[delete("fleet/swell")]);
    assert_eq!(network.read(FAR, "fleet/alarms"), None);
    network.write(0, &[set("fleet/swell", 2)]);
    network.run(2.0);
    network.write(FAR, &[delete("fleet/swell")]);
    assert_eq!(network.read(FAR, "fleet/alarms"), elements(&["A1"]));
}

#[test]
fn a_value_replaces_one_that_had_come_and_opens_that_only_if_it_is_dated_ahead() {
    for ahead_s in [0, 60] {
        let mut network = at_a_cycles_start();
        network.nodes[0].clock_ahead = Duration::from_secs(ahead_s);
        network.write(0, &[set("fleet/swell", 2)]);
        network.run(2.0);
        let runs = network.nodes[FAR].replica.progress().runs;
        network.write(FAR, &[set("fleet/swell", 3)]);
        assert_eq!(network.nodes[FAR].replica.progress().runs - runs, u64::from(ahead_s > 0));
        network.settle(all, 10);
        assert_eq!(network.shown(1, "fleet/swell"), sure(register(3)));
    }
}

#[test]
fn a_value_is_delayed_if_the_runs_that_waited_behind_it_turn_out_to_be_forged() {
    let mut network = at_a_cycles_start();
    network.nodes[1].tampers = |message| {
        drop_seals(message);
        forge_signatures(message);
    };
    count_for(&mut network, 8);
    assert_eq!(network.nodes[FAR].replica.progress().refused_runs, 0);
    let view = network.nodes[FAR].replica.read(network.uptime, COUNT);
    assert!(view.get(COUNT).unwrap().delay.is_some());
    count_for(&mut network, 30);
    network.settle(all, 30);
    network.run(30.0);
    assert_eq!(network.nodes[FAR].replica.view().get(COUNT).unwrap().delay, None);
}

#[test]
fn a_text_as_long_as_a_signed_declaration_is_in_the_plain_view_as_soon_as_it_comes() {
    let mut network = at_a_cycles_start();
    let (key, action) = ("p001/$alarms/call".to_owned(), Action::Set(Value::Text("x".repeat(129))));
    network.write(0, &[Update { key: key.clone(), action }]);
    network.run(2.2);
    assert!(network.read(FAR, &key).is_some());
}

fn forge_signatures(message: &mut Message) {
    let Message::Push { deltas, .. } = message else { return };
    for delta in deltas {
        let Delta::Run(run) = delta else { continue };
        Arc::make_mut(run).signature.0[40] ^= 1;
    }
}

#[test]
fn what_had_come_before_its_key_was_retired_is_taken() {
    let mut network = with_an_unopened_alarm();
    crate::rotation::give_a_new_key(&mut network);
    Arc::make_mut(&mut network.roster).epoch += 1;
    network.run(1.0);
    assert_eq!(read(&mut network, FAR, "fleet/alarms"), elements(&["A1"]));
}

#[test]
fn a_stream_has_each_change_as_it_comes() {
    let mut network = with_an_unopened_alarm();
    let mut cursor = None;
    for step in 0..8 {
        let now = network.now();
        let (keys, next) = network.nodes[FAR].replica.changes(now, cursor, "p001/", 9).unwrap();
        assert_eq!(keys.len(), usize::from(step > 0));
        cursor = Some(next);
        count_for(&mut network, 1);
        network.run(1.0);
    }
}

#[test]
fn a_feed_that_withholds_is_left_though_nobody_reads() {
    let mut network = square(true);
    network.nodes[1].withholds = true;
    count_for(&mut network, 30);
    assert!(network.nodes[FAR].replica.progress().detours > 0);
    network.run(10.0);
    assert_eq!(network.read(FAR, COUNT), counter(35));
}

#[test]
fn a_read_during_the_groundwork_takes_in_what_is_being_folded_and_no_add_counts_twice() {
    let mut network = square(true);
    let mut early = 0;
    for tick in 0..500 {
        (tick % 25 == 0).then(|| network.try_write(0, &[add(COUNT, 1)]).unwrap());
        network.tick();
        early += usize::from(network.read(1, COUNT) != read(&mut network, 1, COUNT));
    }
    network.settle(all, 40);
    assert!(early >= 15, "only {early} reads came between a turn's two parts");
    assert_eq!(network.read(1, COUNT), counter(25));
    assert_eq!(network.nodes[1].replica.progress().refused_runs, 0);
}

#[test]
fn a_notice_of_removal_stops_writes_before_the_groundwork_is_done() {
    let mut network = square(true);
    let (now, (vouched, routes, unlinked, mail, discards)) = (network.now(), Default::default());
    let (roster, notices) = (network.roster.clone(), vec![Notice::Removal]);
    let mut briefing = Briefing { roster, vouched, routes, unlinked, mail, discards, notices };
    let replica = &mut network.nodes[1].replica;
    assert!(!replica.is_shut_out(|| None));
    replica.lay_groundwork(now, &mut briefing);
    assert!(replica.is_shut_out(|| None));
}

#[test]
fn groundwork_admits_no_run_whose_signature_is_forged() {
    let mut network = square(true);
    network.run(5.0);
    network.cut_off(|node| node < 2);
    network.nodes[0].answers_only_probes = true;
    network.nodes[0].tampers = forge_signatures;
    count_for(&mut network, 3);
    assert_eq!(read(&mut network, 1, COUNT), counter(5));
    assert!(network.nodes[1].replica.progress().refused_runs > 0);
}

#[test]
fn in_drawn_stories_all_come_to_one_state_with_nobody_reading() {
    const MEMBERS: usize = 12;
    for seed in seeds(0..8) {
        let mut network = Network::new(160, Crypto::simulated(Hash::ZERO), seed);
        network.nodes.truncate(MEMBERS);
        for step in 0..1500 {
            let node = network.rng.random_range(0..MEMBERS);
            match network.rng.random_range(0..300) {
                _ if step % 150 == 0 => network.link(ring(MEMBERS, &[1, 3])),
                0 => network.restart(node),
                1 => network.restart_on(node, Disk::default()),
                2 => network.cut_off(|it| it <= node),
                3..10 => drop(network.try_write(node, &[set("fleet/swell", step)])),
                _ => network.write(node, &[add(&format!("p{:03}/n", node + 1), 1)]),
            }
            network.nodes[node].replica.allow_backlog();
            network.nodes[node].lays_groundwork = true;
            network.tick();
        }
        network.link(ring(MEMBERS, &[1, 3]));
        network.settle(all, 30);
    }
}
