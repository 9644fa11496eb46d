//! Keys that every member writes: nobody's write refuses or hides a later one, and none ages.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewatch_fleet::{Timestamp, trial};
use tidewatch_observed::Message;
use tidewatch_observed::state::batch::{Batch, Op, Step, Trace};
use tidewatch_observed::state::contribution::Contribution;
use tidewatch_observed::state::dictionary::{Definition, Owner};
use tidewatch_observed::state::entry::Takes;
use tidewatch_observed::state::run::Run;
use tidewatch_observed::state::snapshot::Snapshot;
use tidewatch_observed::state::tag::{Dot, Tag};
use tidewatch_observed::state::vector::{self, Place};

use super::network::{Disk, Network, id};
use super::*;

const YEAR: Duration = Duration::from_secs(365 * 86_400);

fn conflicts(network: &Network, node: usize, key: &str) -> Vec<Option<Content>> {
    network.nodes[node].replica.view().get(key).unwrap().conflicts.into_iter().map(Some).collect()
}

#[test]
fn another_type_from_across_a_cut_neither_refuses_nor_hides_a_later_insertion() {
    let mut network = Network::ring(3, &[]);
    network.nodes[0].clock_ahead = YEAR;
    network.write(0, &[add("fleet/alarms", 1)]);
    network.write(1, &[insert("fleet/alarms", "A1")]);
    network.link(vec![(0, 1), (1, 2)]);
    network.settle(all, 10);
    assert_eq!(conflicts(&network, 2, "fleet/alarms"), [elements(&["A1"])]);

    network.write(2, &[insert("fleet/alarms", "A2")]);
    network.settle(all, 10);
    assert_eq!(network.read(0, "fleet/alarms"), elements(&["A1", "A2"]));
    assert_eq!(conflicts(&network, 0, "fleet/alarms"), [counter(1)]);
}

#[test]
fn a_counter_that_one_member_has_filled_takes_anothers_adds() {
    let mut network = Network::ring(2, &[1]);
    network.write(0, &[add("fleet/n", i64::MAX)]);
    network.settle(all, 5);
    network.write(1, &[add("fleet/n", 1)]);
    assert_eq!(network.read(1, "fleet/n"), counter(i128::from(i64::MAX) + 1));
}

/// It knows its victim's stream, and names every place to come with the nonces of a private key.
#[test]
fn a_liar_cannot_remove_or_override_what_is_yet_to_be_written() {
    let mut network = Network::ring(3, &[1]);
    network.write(1, &[set("p002/r", 0)]);
    network.settle(all, 5);
    let start = network.nodes[1].stream();
    let tag = |at: u32| Tag {
        author: id(1),
        dot: Dot { place: Place { start, sequence: (at / 8).into() }, nonce: at % 8 },
    };
    let future = |takes| Op::Bury((0..80).map(|at| (tag(at), takes)).collect());
    let define = |key| Step::Define(Definition::new([].into_iter(), key));
    let steps = vec![
        define("fleet/s"),
        Step::Apply(0, Op::Remove("A1".into(), Trace::Left)),
        Step::Apply(0, future(Takes::ALL | Takes::EARLIER)),
        define("fleet/r"),
        Step::Apply(1, Op::plain(Value::Int(-1))),
        Step::Apply(1, future(Takes::ALL | Takes::EARLIER)),
    ];
    let batches = Batch::new(Timestamp(0), Timestamp(u64::MAX), steps).pack();
    let (key, author) = (trial::member_key(0), id(0));
    let start = vector::stream(&key.public(), 7);
    let written = Contribution::default().fold(Owner::Checked, start, &batches).unwrap();
    let signature = Snapshot::sign(&network.crypto, &key, author, start, written).seal.signature;
    let run = Run { author, start, after: 0, count: 1, parent: None, batches, signature };
    network.inject(0, 1, &Message::push(run));
    network.run(2.0);
    network.settle(all, 10);
    assert_eq!(network.read(2, "fleet/r"), register(-1));

    network.write(1, &[insert("fleet/s", "A1"), set("fleet/r", 1)]);
    network.settle(all, 5);
    assert_eq!(network.read(2, "fleet/s"), elements(&["A1"]));
    assert_eq!(network.read(2, "fleet/r"), register(1));
}

/// Each alarm is new, and is cleared by another member than raised it.
#[test]
fn a_set_takes_no_more_room_as_it_ages() {
    let mut network = Network::ring(3, &[1]);
    let mut bytes = Vec::new();
    for round in 0..200 {
        for node in 0..3 {
            let raised = insert("fleet/alarms", &format!("{node}-{round:03}"));
            let cleared = remove("fleet/alarms", &format!("{}-{:03}", (node + 1) % 3, round - 1));
            network.write(node, &[raised, cleared]);
        }
        network.settle(all, 5);
        network.run(2.0);
        bytes.push(network.nodes[0].replica.view().bytes());
    }
    assert_eq!(network.read(0, "fleet/alarms"), elements(&["0-199", "1-199", "2-199"]));
    assert!(bytes[199] < bytes[20] * 5 / 4, "{} B grew to {} B", bytes[20], bytes[199]);
}

#[test]
fn a_tombstone_outlasts_its_authors_lost_knowledge_of_the_insertion() {
    let mut network = Network::ring(3, &[]);
    network.write(0, &[insert("fleet/s", "x")]);
    network.link(vec![(0, 1)]);
    network.settle(|node| node < 2, 10);
    // Its inserter does not hear of it, and so keeps the element.
    network.link(Vec::new());
    network.write(1, &[remove("fleet/s", "x")]);
    network.run(30.0);

    // Its own records are all that is left of its disk.
    let log = tidewatch_observed::record::thin(network.nodes[1].disk.log.clone(), id(1));
    network.restart_on(1, Disk { log, ..Disk::default() });
    // It drops no tombstone until it has been live for a while.
    network.run(20.0);
    network.write(1, &[insert("fleet/s", "y")]);
    network.link(vec![(0, 1), (1, 2)]);
    network.settle(all, 20);
    assert_eq!(network.read(2, "fleet/s"), elements(&["y"]));
}

#[test]
fn a_deletion_takes_every_members_part_that_it_saw() {
    let mut network = Network::ring(3, &[1]);
    let (links, keys) = (network.links(), ["fleet/r", "fleet/n", "fleet/s"]);
    let write = |network: &mut Network, node, it: i64| {
        network
            .write(node, &[set(keys[0], it), add(keys[1], it), insert(keys[2], &it.to_string())]);
    };
    let read = |network: &Network| keys.map(|key| network.read(2, key));
    (0..2).for_each(|node| write(&mut network, node, 1));
    network.settle(all, 5);
    network.write(2, &keys.map(delete));
    network.settle(all, 5);
    assert_eq!(network.nodes[0].replica.view().scan("", "", 1), []);

    write(&mut network, 0, 10);
    network.settle(all, 5);
    assert_eq!(read(&network), [register(10), counter(10), elements(&["10"])]);

    network.cut_off(|node| node == 1);
    write(&mut network, 1, 100);
    network.write(2, &keys.map(delete));
    network.link(links);
    network.settle(all, 10);
    assert_eq!(read(&network), [register(100), counter(100), elements(&["100"])]);
}

/// The model is the textbook's set, which keeps every insertion and every tombstone for ever.
#[test]
fn through_cuts_and_restarts_a_set_reads_as_one_that_collects_no_garbage() {
    #[derive(Clone, Default)]
    struct Model {
        insertions: BTreeSet<(String, usize)>,
        tombstones: BTreeSet<usize>,
    }
    for seed in 0..6 {
        let (mut network, mut rng) = (Network::ring(4, &[1, 2]), ChaCha8Rng::seed_from_u64(seed));
        let (links, mut models, mut boundary) = (network.links(), vec![Model::default(); 4], 0);
        for step in 0..120 {
            let (node, element) = (rng.random_range(0..4), rng.random_range('a'..'e').to_string());
            let Model { insertions, tombstones } = &mut models[node];
            match rng.random_range(0..20) {
                0..8 => {
                    network.write(node, &[insert("fleet/s", &element)]);
                    insertions.insert((element, step));
                }
                8..15 => {
                    network.write(node, &[remove("fleet/s", &element)]);
                    tombstones
                        .extend(insertions.iter().filter(|it| it.0 == element).map(|it| it.1));
                }
                15 => {
                    network.write(node, &[delete("fleet/s")]);
                    tombstones.extend(insertions.iter().map(|it| it.1));
                }
                16 => network.restart(node),
                _ => {
                    boundary = node;
                    network.link(links.clone());
                    network.cut_off(|it| it < boundary);
                }
            }
            network.run(3.0);
            for side in [0..boundary, boundary..4] {
                network.settle(|it| side.contains(&it), 30);
                let mut all = Model::default();
                for model in &models[side.clone()] {
                    all.insertions.extend(model.insertions.clone());
                    all.tombstones.extend(&model.tombstones);
                }
                let live = all.insertions.iter().filter(|it| !all.tombstones.contains(&it.1));
                let live = Vec::from_iter(BTreeSet::from_iter(live.map(|it| it.0.as_str())));
                for node in side {
                    let read = network.read(node, "fleet/s").or(elements(&[]));
                    assert_eq!(read, elements(&live), "seed {seed}, step {step}, node {node}");
                    models[node] = all.clone();
                }
            }
        }
    }
}
