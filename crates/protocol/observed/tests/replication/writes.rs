//! What writes mean, on one node and between several.

use std::time::Duration;

use tidewatch_observed::{BATCH_UPDATES_MAX, IdempotencyKey, WriteError, record};

use super::network::Network;
use super::*;

#[test]
fn a_write_is_taken_offline_and_shown_only_once_it_is_saved() {
    let mut network = Network::ring(3, &[]);
    let updates =
        [set("p001/a", 1), set("p001/a", 2), insert("p001/s", "x"), remove("p001/s", "x")];
    network.try_write(0, &updates).unwrap();
    assert_eq!((network.nodes[0].saved, network.read(0, "p001/a")), (None, None));
    network.tick();
    network.restart(0);
    assert_eq!(
        [network.read(0, "p001/a"), network.read(0, "p001/s")],
        [register(2), elements(&[])]
    );
}

#[test]
fn writes_during_a_flush_share_the_next() {
    let mut network = Network::ring(1, &[]);
    (0..100).for_each(|_| drop(network.try_write(0, &[add("p001/n", 1)])));
    network.run(0.1);
    assert_eq!((network.read(0, "p001/n"), network.nodes[0].disk.flushes), (counter(100), 2));
}

#[test]
fn a_disk_that_falls_behind_turns_writes_away_and_loses_none_it_took() {
    let mut network = Network::ring(1, &[]);
    let batch = vec![add("p001/n", 1); BATCH_UPDATES_MAX];
    let taken = (0..).take_while(|_| network.try_write(0, &batch).is_ok()).count();
    assert_eq!(network.try_write(0, &batch), Err(WriteError::Overloaded));
    network.run(0.1);
    network.write(0, &[add("p001/n", 1)]);
    assert_eq!(network.read(0, "p001/n"), counter((taken * BATCH_UPDATES_MAX + 1) as i128));
}

#[test]
fn a_write_that_is_sent_again_applies_once_and_is_answered_only_when_it_is_saved() {
    let mut network = Network::ring(1, &[]);
    let send = |network: &mut Network, key, amount| {
        network.try_write_once(0, &[add("p001/n", amount)], Some(IdempotencyKey::new("plant", key)))
    };
    let receipt = send(&mut network, "first", 1);
    assert_eq!((send(&mut network, "first", 1), network.nodes[0].saved), (receipt, None));
    assert_eq!(send(&mut network, "first", 2), Err(WriteError::KeyReused));
    network.tick();

    // The crash tears the log between the key and its batch.
    send(&mut network, "torn", 10).unwrap();
    network.tick();
    network.nodes[0].disk.log.pop();
    for _ in 0..3 {
        network.restart(0);
        let receipt = send(&mut network, "first", 1).ok();
        assert_eq!(network.nodes[0].saved, receipt);
        network.uptime += record::SEGMENT_AGE_MAX * 2;
        send(&mut network, "torn", 10).unwrap();
        network.write(0, &[set("p001/r", 0)]);
        assert_eq!(network.read(0, "p001/n"), counter(11));
    }
}

#[test]
fn one_bad_update_refuses_its_whole_batch() {
    let mut network = Network::ring(2, &[1]);
    network.write(0, &[set("p001/r", 1), add("p001/n", i64::MAX)]);
    network.write(0, &[add("fleet/n", i64::MAX)]);
    network.settle(all, 5);
    let before = network.nodes[0].replica.view().digest();
    let float = |value| Update { key: "p001/f".into(), action: Action::Set(Value::Float(value)) };
    let foreign = |key: &str| WriteError::Namespace { key: key.into(), name: "p001".into() };
    for (bad, error) in [
        (set("p002/r", 1), foreign("p002/r")),
        (set("p0011/r", 1), foreign("p0011/r")),
        (set("p001/", 1), WriteError::BadKey("p001/".into())),
        (add("p001/r", 1), WriteError::TypeClash("p001/r".into())),
        (insert("p001/new", "x"), WriteError::TypeClash("p001/new".into())),
        (set("fleet/n", 1), WriteError::TypeClash("fleet/n".into())),
        (add("p001/n", 1), WriteError::Overflow("p001/n".into())),
        (add("fleet/n", 1), WriteError::Overflow("fleet/n".into())),
        (float(f64::NAN), WriteError::NotFinite("p001/f".into())),
        (insert("p001/s", &"x".repeat(5000)), WriteError::TextTooLong("p001/s".into())),
    ] {
        assert_eq!(network.try_write(0, &[set("p001/new", 1), bad]), Err(error));
    }
    let oversized = vec![set("p001/r", 2); BATCH_UPDATES_MAX + 1];
    assert_eq!(network.try_write(0, &oversized), Err(WriteError::BatchSize(oversized.len())));
    network.run(1.0);
    assert_eq!(network.nodes[0].replica.view().digest(), before);
}

#[test]
fn a_removal_takes_only_the_insertions_that_it_saw() {
    let mut network = Network::ring(3, &[1]);
    let links = network.links();
    network.write(0, &[insert("fleet/s", "seen"), insert("fleet/s", "renewed")]);
    network.settle(all, 5);
    network.cut_off(|node| node == 0);
    network.write(0, &[insert("fleet/s", "renewed"), insert("fleet/s", "unseen")]);
    network.write(1, &["seen", "renewed", "unseen"].map(|element| remove("fleet/s", element)));
    assert_eq!(network.read(1, "fleet/s"), elements(&[]));
    network.link(links);
    network.settle(all, 10);
    assert_eq!(network.read(2, "fleet/s"), elements(&["renewed", "unseen"]));
}

#[test]
fn a_clock_years_ahead_does_not_pin_a_register() {
    let mut network = Network::ring(3, &[1]);
    network.nodes[0].clock_ahead = Duration::from_secs(50 * 365 * 86_400);
    for (writer, value) in [(0, 1), (1, 2), (2, 3), (1, 4), (0, 5), (2, 6)] {
        network.write(writer, &[set("fleet/r", value)]);
        network.settle(all, 5);
        assert_eq!(network.read(0, "fleet/r"), register(value));
    }
    network.write(0, &[set("p001/r", 1)]);
    network.nodes[0].clock_ahead = Duration::ZERO;
    network.write(0, &[set("p001/r", 2)]);
    assert_eq!(network.read(0, "p001/r"), register(2));
}

#[test]
fn pages_of_a_scan_give_every_key_once_and_in_order() {
    let mut network = Network::ring(3, &[1]);
    for index in 0..3 {
        network.write(index, &sweep(index, 300, 0));
        network.write(index, &[add("fleet/n", 1), add(&format!("fleet/{index}"), 1)]);
    }
    network.settle(all, 10);
    let view = network.nodes[0].replica.view();
    let mut keys: Vec<String> = Vec::new();
    while let page = view.scan("", keys.last().map_or("", |key| key), 70)
        && !page.is_empty()
    {
        keys.extend(page.into_iter().map(|reading| reading.key));
    }
    assert!(keys.len() == 904 && keys.is_sorted_by(|a, b| a < b));
    assert_eq!(view.scan("p002/WROT/s29", "", 99).len(), 11);
}

#[test]
fn removals_from_sets_that_do_not_exist_take_no_more_than_a_clients_share() {
    let mut network = Network::ring(1, &[]);
    let mut write = |name, updates: &[Update]| {
        let (client, now) = (
            tidewatch_observed::Client { name, key: None, ticket: None, session: None },
            network.now(),
        );
        let mut out = Vec::new();
        let receipt = network.nodes[0].replica.write_for(Some(client), now, updates, &mut out);
        network.carry_out(0, out);
        network.run(1.0);
        receipt.map(drop)
    };
    let refusal = (0..).find_map(|batch| {
        let keys = (0..10_000).map(|it| format!("p001/{batch}/{it}"));
        write("greedy", &Vec::from_iter(keys.map(|key| remove(&key, "A")))).err()
    });
    assert_eq!(refusal, Some(WriteError::OverShare));
    assert_eq!(write("plant", &[set("p001/fire", 1)]), Ok(()));
    assert_eq!(write("greedy", &[remove("p001/0/0", "A"), delete("p001/0/1")]), Ok(()));
}
