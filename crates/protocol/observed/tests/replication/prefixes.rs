//! The history of every key under a prefix, and gaps that follow one another.

use std::collections::BTreeMap;

use tidewatch_observed::history::{Item, Query};
use tidewatch_observed::{Source, record};

use super::history::local;
use super::network::{Network, id};
use super::*;

fn under(prefix: &str) -> Query {
    Query { is_prefix: true, ..Query::of(prefix, Some(id(0))) }
}

/// As `node` has it, with its gaps filled from the author's disk.
fn whole(network: &Network, node: usize, query: &Query) -> Vec<Update> {
    let updates = local(network, node, query).into_iter().flat_map(|item| match item {
        Item::Update { rest, action, .. } => {
            vec![Update { key: query.key.clone() + &rest, action }]
        }
        Item::Gap(gap) if node != 0 => whole(network, 0, &gap),
        Item::Gap(gap) => panic!("its author has {gap:?}"),
    });
    updates.collect()
}

/// Also gives it as history should list it, with the unit that its key has in `units`.
fn draw(rng: &mut impl Rng, keys: u32, units: &mut BTreeMap<String, String>) -> [Update; 2] {
    let folder = ["p001/a/", "p001/b/", "fleet/"][rng.random_range(0..3)];
    let (number, value) = (rng.random_range(0..keys), rng.random_range(-999..1i64 << 20));
    let [register, counter, names] = ["r", "c", "s"].map(|kind| format!("{folder}{kind}{number}"));
    let reading = |unit: Option<&String>| {
        let Some(unit) = unit else { return set(&register, value) };
        let source = Source { unit: Some(unit.clone()), ..Source::default() };
        Update { key: register.clone(), action: Action::Measure(Value::Int(value), source) }
    };
    let update = match rng.random_range(0..12) {
        0 => add(&counter, value),
        1 => insert(&names, &format!("e{}", value % 5)),
        2 if units.remove(&register).is_some() => delete(&register),
        3 => {
            units.insert(register.clone(), format!("u{}", value % 2));
            reading(units.get(&register))
        }
        _ => return [reading(None), reading(units.get(&register))],
    };
    [update.clone(), update]
}

#[test]
fn every_key_and_prefix_has_just_what_was_written_through_cuts_restarts_and_segments() {
    let mut gaps = 0;
    for seed in seeds(0..6) {
        let (mut network, mut rng) = (Network::ring(2, &[1]), ChaCha8Rng::seed_from_u64(seed));
        let (links, mut written, mut units) = (network.links(), Vec::new(), BTreeMap::new());
        network.run(5.0);
        for step in 0..400 {
            let batch =
                (0..rng.random_range(1..60)).map(|_| draw(&mut rng, 2 + step / 20, &mut units));
            let (batch, listed): (Vec<_>, Vec<_>) = batch.map(Into::<(_, _)>::into).unzip();
            network.write(0, &batch);
            written.extend(listed);
            network.run(0.5);
            match rng.random_range(0..100) {
                0 => network.restart(rng.random_range(0..2)),
                1 => network.uptime += record::SEGMENT_AGE_MAX,
                2 | 3 => network.cut_off(|node| node == 0),
                4..7 => network.link(links.clone()),
                _ => {}
            }
        }
        network.link(links);
        network.settle(all, 120);
        network.run(70.0);
        let prefixes = ["", "p", "p001/", "p001/a/r1", "fleet/", "fleet/s", "p001/none"].map(under);
        let keys = ["p001/a/r1", "p001/b/c15", "fleet/r0", "fleet/s12"];
        let keys = keys.into_iter().flat_map(|it| [None, Some(id(0))].map(|by| Query::of(it, by)));
        for query in keys.chain(prefixes) {
            let is_named =
                |key: &str| key == query.key || query.is_prefix && key.starts_with(&query.key);
            let expected = Vec::from_iter(written.iter().filter(|it| is_named(&it.key)).cloned());
            for node in 0..2 {
                let found = whole(&network, node, &query);
                let differing =
                    found.iter().zip(&expected).find(|(found, expected)| found != expected);
                assert_eq!(
                    (differing, found.len()),
                    (None, expected.len()),
                    "seed {seed}, {node}, {query:?}"
                );
            }
            gaps +=
                local(&network, 1, &query).iter().filter(|it| matches!(it, Item::Gap(_))).count();
        }
    }
    assert!(gaps > 50, "only {gaps} gaps");
}

#[test]
fn gaps_that_meet_take_one_question() {
    let mut network = Network::ring(2, &[1]);
    let links = network.links();
    for cut in 0..4 {
        network.cut_off(|node| node == 0);
        (0..500).for_each(|at| network.write(0, &[set("p001/r", cut * 500 + at)]));
        network.link(links.clone());
        network.settle(all, 60);
    }
    network.run(70.0);
    for query in [Query::of("p001/r", Some(id(0))), under("p001/")] {
        assert!(matches!(local(&network, 1, &query)[..], [Item::Gap(_)]));
        assert_eq!(
            whole(&network, 1, &query),
            Vec::from_iter((0..2000).map(|it| set("p001/r", it)))
        );
    }
}
