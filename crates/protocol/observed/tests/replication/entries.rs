//! Twins, sessions, and a liar's facts.

use std::collections::BTreeMap;

use tidewatch_fleet::{Timestamp, trial};
use tidewatch_observed::state::batch::{Op, Step};
use tidewatch_observed::state::contribution::Contribution;
use tidewatch_observed::state::dictionary::{Definition, Owner};
use tidewatch_observed::state::facts::{Fact, STARTS};
use tidewatch_observed::state::snapshot::Snapshot;
use tidewatch_observed::state::vector;
use tidewatch_observed::{Client, Quality, Source, compose, record};

use super::network::{Disk, Network, id};
use super::rotation::give_a_new_key;
use super::*;

#[test]
fn two_machines_with_one_key_raise_the_alarm_show_doubt_and_lose_no_saved_write() {
    let mut network = Network::ring(4, &[1]);
    network.twins.insert(2, 0);
    network.restart_with(2, Disk::default(), Vec::new());
    for value in 1..=5 {
        for (node, sign) in [(0, 1), (2, -1)] {
            network.write(node, &[set("p001/r", sign * value), add("p001/n", 1)]);
            network.run(15.0);
        }
    }
    assert!([0, 2].iter().all(|&it| network.nodes[it].replica.progress().has_twin));
    assert_eq!(network.shown(1, "p001/r"), Shown::Either([-5, 5].map(Value::Int).into()));
    assert_eq!(network.shown(1, "p001/n"), sure(counter(10)));

    network.link(Vec::new());
    for node in [0, 2] {
        network.write(node, &[add("p001/n", 100)]);
        network.restart(node);
        assert_eq!(network.read(node, "p001/n"), counter(110));
    }
    network.link(vec![(0, 1), (1, 3)]);
    network.write(0, &[set("p001/r", 6)]);
    network.run(30.0);
    assert_eq!(network.shown(1, "p001/r"), sure(register(6)));
}

#[test]
fn a_write_ties_its_keys_to_its_session_or_unties_them_and_a_mark_does_neither() {
    let mut network = Network::ring(2, &[1]);
    let mut sessions_after = |session, updates: &[Update]| {
        let (client, now, mut out) =
            (Client { session, ..Client::default() }, network.now(), vec![]);
        network.nodes[0].replica.write_for(Some(client), now, updates, &mut out).unwrap();
        network.carry_out(0, out);
        network.run(5.0);
        let view = network.nodes[1].replica.view();
        ["p001/r", "fleet/s"].map(|key| view.get(key).unwrap().sessions.first().map(|it| it.1))
    };
    let mark = Update { key: "p001/r".into(), action: Action::Mark(Quality::Bad) };
    let same = [set("p001/r", 1), insert("fleet/s", "A")];
    assert_eq!(sessions_after(Some(7), &same), [Some(7); 2]);
    assert_eq!(sessions_after(Some(8), &[mark, remove("fleet/s", "B")]), [Some(7), Some(8)]);
    assert_eq!(sessions_after(None, &same), [None, Some(8)], "the rest of a set is the bridge's");
    assert_eq!(sessions_after(None, &[delete("fleet/s"), insert("fleet/s", "A")]), [None; 2]);
}

#[test]
fn a_start_sends_a_unit_once() {
    let mut network = Network::ring(1, &[]);
    // Once it has caught up, its batches say nothing else.
    network.run(1.0);
    let mut bytes = |unit: &str| {
        let source = Source { unit: Some(unit.into()), ..Source::default() };
        let action = Action::Measure(Value::Int(1), source);
        network.write(0, &[Update { key: "p001/r".into(), action }]);
        let shown = network.nodes[0].replica.view().get("p001/r").unwrap().source.unit;
        assert_eq!(shown.as_deref(), Some(unit));
        let (last, _) = record::decode(network.nodes[0].disk.log.last().unwrap()).unwrap();
        last.as_run().map_or(0, |it| it.batches.len())
    };
    let [_, changed, same] = ["kilowatts", "megawatts", "megawatts"].map(&mut bytes);
    assert_eq!(changed - same, "megawatts".len() + 1);
}

#[test]
fn a_retired_key_that_says_it_came_after_its_successor_hides_nothing_of_that() {
    let mut network = Network::ring(3, &[1]);
    give_a_new_key(&mut network);
    (0..3).for_each(|node| network.restart(node));
    network.write(0, &[set("p001/r", 1)]);
    network.settle(all, 10);
    let (successor, key) = (network.nodes[0].replica.start_id(), trial::member_key(0));
    let (nothing, start) = (Contribution::default(), vector::stream(&key.public(), 1));
    let theft =
        compose((id(0), "p001"), &nothing, Timestamp(u64::MAX), &[set("p001/r", -1)], |_| vec![]);
    let mut theft = theft.unwrap();
    theft.steps.push(Step::Define(Definition::new([].into_iter(), STARTS)));
    theft.steps.push(Step::Apply(1, Op::Note(Fact::After(vec![successor]).into())));
    let theft = nothing.fold(Owner::Checked, start, &theft.pack()).unwrap();
    let theft = Snapshot::sign(&network.crypto, &key, id(0), start, theft);
    network.vouched = std::sync::Arc::new([(id(0), theft.seal.content.half())].into());
    network.nodes[1].disk.log.push(record::snapshot(&theft, &BTreeMap::new()));
    network.restart(1);
    let links = network.links();
    network.cut_off(|node| node == 0);
    network.run(30.0);
    assert_eq!(network.shown(2, "p001/r"), Shown::Either([1, -1].map(Value::Int).into()));
    network.link(links);
    network.run(30.0);
    assert_eq!(network.shown(2, "p001/r"), sure(register(1)));
    assert!(!network.nodes[0].replica.progress().has_twin);
}
