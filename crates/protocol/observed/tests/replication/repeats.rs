//! A batch that is sent again with its key, after its node has lost the disk that took it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewatch_mesh::Capacity;
use tidewatch_observed::{IdempotencyKey, Quality, Source, WriteError, record};

use super::network::{Disk, Network, VESSEL, id};
use super::rotation::{counter_in_doubt, give_a_new_key};
use super::*;

pub fn send(network: &mut Network, key: &str, updates: &[Update]) {
    let receipt = network.try_write_once(0, updates, Some(IdempotencyKey::new("plant", key)));
    while network.nodes[0].saved < Some(receipt.clone().unwrap()) {
        network.tick();
    }
}

pub fn send_with_ticket(network: &mut Network, key: &str, updates: &[Update]) {
    network.write_with_ticket(0, updates, key);
}

type Send = fn(&mut Network, &str, &[Update]);

fn adds() -> [Update; 2] {
    [add("p001/n", 5), add("fleet/n", 5)]
}

#[track_caller]
fn all_count(network: &mut Network, sum: i128) {
    network.run(10.0);
    network.settle(all, 60);
    assert_eq!(["p001/n", "fleet/n"].map(|key| network.read(1, key)), [counter(sum), counter(sum)]);
}

/// Gives an old disk and an empty one, each with a fleet that holds the batch "first".
fn lost_disks() -> [(Network, Disk); 2] {
    lost_disks_with(send)
}

fn lost_disks_with(send: Send) -> [(Network, Disk); 2] {
    [true, false].map(|is_old| {
        let mut network = Network::ring(4, &[1, 2]);
        send(&mut network, "earlier", &[add("p001/n", 1), add("fleet/n", 1)]);
        let disk = if is_old { network.nodes[0].disk.clone() } else { Disk::default() };
        send(&mut network, "first", &adds());
        send(&mut network, "older reading", &[set("p001/r", 1)]);
        send(&mut network, "newer reading", &[set("p001/r", 2)]);
        all_count(&mut network, 6);
        (network, disk)
    })
}

#[test]
fn a_repeat_is_known_once_its_node_has_caught_up_and_after_its_next_start() {
    for (mut network, disk) in lost_disks() {
        network.restart_on(0, disk);
        all_count(&mut network, 6);
        for _ in 0..2 {
            send(&mut network, "first", &adds());
            send(&mut network, "older reading", &[set("p001/r", 1)]);
            all_count(&mut network, 6);
            assert_eq!(network.read(1, "p001/r"), register(2));
            network.restart(0);
        }
        send(&mut network, "another", &adds());
        all_count(&mut network, 11);
        assert_eq!(network.nodes[1].replica.view().scan("", "", 99).len(), 3);
    }
}

#[test]
fn a_repeat_that_was_taken_in_a_cut_counts_once_when_the_first_comes_back() {
    for (mut network, disk) in lost_disks() {
        let links = network.links();
        network.cut_off(|index| index == 0);
        network.restart_on(0, disk);
        send(&mut network, "first", &adds());
        network.uptime += record::SEGMENT_AGE_MAX * 2;
        for later in 0..300 {
            send(&mut network, &format!("later {later}"), &adds());
        }
        network.restart(0);
        network.link(links);
        for _ in 0..2 {
            all_count(&mut network, 6 + 300 * 5);
            network.restart(0);
            send(&mut network, "first", &adds());
        }
    }
}

#[test]
fn a_repeat_counts_once_though_only_a_dark_neighbour_held_the_first() {
    for has_new_key in [false, true] {
        let mut network = Network::ring(4, &[1, 2]);
        network.vouches_at_once = true;
        let links = network.links();
        network.cut_off(|index| index == 0 || index == 3);
        send(&mut network, "first", &adds());
        network.run(10.0);
        network.link(links.clone());
        network.cut_off(|index| index == 3);
        if has_new_key {
            give_a_new_key(&mut network);
            (1..4).for_each(|node| network.restart(node));
        }
        network.restart_on(0, Disk::default());
        network.run(120.0);
        send(&mut network, "first", &adds());
        network.run(10.0);
        network.link(links);
        for _ in 0..2 {
            all_count(&mut network, 5);
            network.restart(0);
            send(&mut network, "first", &adds());
        }
    }
}

/// Member 0 comes back on `disk` in a cut, which ends after `meanwhile`.
fn in_a_cut(network: &mut Network, disk: Disk, meanwhile: impl FnOnce(&mut Network)) {
    let links = network.links();
    network.cut_off(|index| index == 0);
    network.restart_on(0, disk);
    meanwhile(network);
    network.link(links);
}

/// The first batch is repeated after so many others, which each add to 100 keys of 200 bytes.
fn assert_a_repeat_counts_once_after(batches: usize, keeps_history: bool) {
    assert_a_repeat_counts_once_between([batches, 0], (keeps_history, send));
}

/// So many small ones come `later`.
fn assert_a_repeat_counts_once_between(
    [batches, later]: [usize; 2],
    (keeps_history, send): (bool, Send),
) {
    let [_, (mut network, disk)] = lost_disks_with(send);
    let large = Vec::from_iter((0..100).map(|it| add(&format!("p001/{it:0195}"), 1)));
    in_a_cut(&mut network, disk, |network| {
        (0..batches).for_each(|it| send(network, &format!("large {it}"), &large));
        send(network, "first", &adds());
        (0..later).for_each(|it| send(network, &format!("later {it}"), &large[..1]));
        network.uptime += record::SEGMENT_AGE_MAX * 2;
        network.write(0, &[set("p001/other", 1)]);
        network.run(1.0);
        network.nodes[0].disk.history.retain(|_, _| keeps_history);
        network.restart(0);
    });
    network.run(10.0);
    network.settle(all, 60);
    assert_eq!(network.read(1, "p001/n"), counter(6), "the repeat has counted twice");
}

#[test]
fn a_repeat_counts_once_after_megabytes_of_other_adds_in_the_same_cut() {
    assert_a_repeat_counts_once_after(150, true);
    assert_a_repeat_counts_once_after(150, false);
}

#[test]
fn a_repeat_counts_once_after_any_number_of_other_adds_in_the_same_cut() {
    assert_a_repeat_counts_once_after(450, true);
}

#[test]
fn a_repeat_counts_once_though_the_history_that_has_it_is_gone() {
    assert_a_repeat_counts_once_after(450, false);
}

#[test]
fn a_repeat_with_a_ticket_counts_once_though_its_receipt_would_be_gone() {
    assert_a_repeat_counts_once_between([450, 256], (false, send_with_ticket));
}

/// The first batches are on a dark node, and the rest of the lost disk comes back before them.
#[test]
fn a_repeat_is_taken_out_of_thinned_history_after_a_join_and_a_restart() {
    let mut network = Network::ring(4, &[1, 2]);
    let links = network.links();
    network.write(0, &adds());
    all_count(&mut network, 5);
    network.cut_off(|index| index == 0 || index == 3);
    let first = [add("p001/n", 10), set("p001/r", 1), remove("p001/s", "A")];
    send(&mut network, "first", &first);
    network.write(0, &[set("p001/r", 2), insert("p001/s", "A")]);
    network.run(10.0);
    network.link(links.clone());
    network.cut_off(|index| index == 3);
    let large = Vec::from_iter((0..100).map(|it| add(&format!("p001/{it:0195}"), 1)));
    in_a_cut(&mut network, Disk::default(), |network| {
        (0..20).for_each(|it| send(network, &format!("large {it}"), &large));
        send(network, "first", &first);
        network.write(0, &[add("p001/n", 100)]);
    });
    network.run(120.0);
    restart_in_a_new_segment(&mut network);
    for segment in network.nodes[0].disk.history.values_mut() {
        *segment = record::thin(std::mem::take(segment), id(0));
    }
    network.link(links);
    network.run(20.0);
    network.settle(all, 60);
    let shown = ["p001/n", "p001/r", "p001/s"].map(|key| network.read(1, key));
    assert_eq!(shown, [counter(115), register(2), elements(&["A"])]);
}

#[test]
fn a_repeat_brings_back_no_element_though_another_member_has_removed_from_its_set() {
    let (mut network, first) = (Network::ring(3, &[]), [insert("fleet/s", "A")]);
    network.link(vec![(0, 2)]);
    send_with_ticket(&mut network, "first", &first);
    network.write(0, &[remove("fleet/s", "A")]);
    network.run(5.0);
    network.link(vec![(0, 1)]);
    network.restart_on(0, Disk::default());
    network.write(0, &[insert("fleet/s", "B")]);
    send_with_ticket(&mut network, "first", &first);
    network.run(5.0);
    network.write(1, &[remove("fleet/s", "B")]);
    network.run(5.0);
    network.write(0, &[insert("fleet/s", "C")]);
    network.link(vec![(0, 1), (0, 2)]);
    network.run(20.0);
    assert_eq!(network.read(1, "fleet/s"), elements(&["C"]));
}

/// Memory is finite. A client with no ticket is told by another `memory` in the answer.
#[test]
fn a_repeat_that_is_older_than_all_receipts_is_refused_with_a_ticket_and_told_of_without() {
    for has_ticket in [true, false] {
        let mut network = Network::ring(4, &[1, 2]);
        let others = |network: &mut Network, numbers: std::ops::Range<u32>| {
            numbers.for_each(|it| send(network, &it.to_string(), &[add("p001/other", 1)]));
        };
        others(&mut network, 0..64);
        let (key, ticket) =
            (IdempotencyKey::new("plant", "first"), network.nodes[0].replica.ticket());
        send(&mut network, "first", &adds());
        others(&mut network, 64..64 + 256);
        all_count(&mut network, 5);
        network.restart_on(0, Disk::default());
        all_count(&mut network, 5);
        let taken = network.try_write_with(0, &adds(), (Some(key), has_ticket.then_some(ticket)));
        assert_eq!(taken.err(), has_ticket.then_some(WriteError::OutcomeUnknown));
        assert_ne!(network.nodes[0].replica.ticket().memory(), ticket.memory());
        all_count(&mut network, if has_ticket { 5 } else { 10 });
    }
}

#[test]
fn a_repeat_counts_once_on_a_new_disk_though_256_other_batches_have_followed_a_disks_first() {
    let [_, (mut network, disk)] = lost_disks();
    (0..256).for_each(|it| send(&mut network, &format!("later {it}"), &[add("p001/other", 1)]));
    all_count(&mut network, 6);
    network.restart_on(0, disk);
    all_count(&mut network, 6);
    send(&mut network, "first", &adds());
    assert_eq!(network.read(0, "p001/n"), counter(6), "the repeat has counted twice");
}

#[test]
fn a_repeat_counts_once_though_the_disk_that_took_it_is_lost_too() {
    let mut network = Network::ring(3, &[]);
    for neighbour in [1, 2] {
        network.link(vec![(0, neighbour)]);
        send(&mut network, "first", &adds());
        network.run(10.0);
        network.link(Vec::new());
        network.restart_on(0, Disk::default());
    }
    network.link(vec![(0, 1), (0, 2)]);
    network.run(30.0);
    network.write(0, &[set("p001/other", 1)]);
    assert_eq!(network.read(0, "p001/n"), counter(5), "the repeat has counted twice");
}

#[test]
fn a_backup_does_not_bring_back_a_repeat_that_was_taken_off() {
    for (order, restarts) in [["first", "new"], ["new", "first"]]
        .into_iter()
        .flat_map(|order| [(order, true), (order, false)])
    {
        for (mut network, disk) in lost_disks() {
            let mut backup = Disk::default();
            in_a_cut(&mut network, disk, |network| {
                order.iter().for_each(|key| send(network, key, &adds()));
                backup = network.nodes[0].disk.clone();
                if restarts {
                    network.restart(0);
                }
            });
            all_count(&mut network, 11);
            in_a_cut(&mut network, backup, |network| send(network, "last", &adds()));
            all_count(&mut network, 16);
        }
    }
}

#[test]
fn the_last_fingerprints_of_two_disks_outlast_their_join_and_the_next_lost_disk() {
    for earlier in [0, 256] {
        let mut network = Network::ring(4, &[1, 2]);
        (0..earlier).for_each(|it| send(&mut network, &format!("earlier {it}"), &adds()));
        send(&mut network, "first", &adds());
        all_count(&mut network, 5 * earlier + 5);
        in_a_cut(&mut network, Disk::default(), |network| send(network, "second", &adds()));
        all_count(&mut network, 5 * earlier + 10);
        send(&mut network, "third", &adds());
        all_count(&mut network, 5 * earlier + 15);
        network.restart_on(0, Disk::default());
        all_count(&mut network, 5 * earlier + 15);
        ["first", "second", "third"].iter().for_each(|key| send(&mut network, key, &adds()));
        all_count(&mut network, 5 * earlier + 15);
    }
}

#[test]
fn a_repeat_that_was_deleted_is_not_taken_off_what_was_added_since() {
    for (mut network, disk) in lost_disks() {
        let links = network.links();
        network.cut_off(|index| index == 0);
        network.restart_on(0, disk);
        send(&mut network, "first", &adds());
        network.write(0, &[delete("p001/n"), delete("fleet/n")]);
        network.write(0, &[add("p001/n", 2), add("fleet/n", 2)]);
        network.link(links);
        all_count(&mut network, 2);
    }
}

#[test]
fn a_repeat_that_was_taken_in_a_cut_replaces_no_later_reading() {
    for (mut network, disk) in lost_disks() {
        let links = network.links();
        network.cut_off(|index| index == 0);
        network.restart_on(0, disk);
        send(&mut network, "older reading", &[set("p001/r", 1)]);
        network.link(links);
        all_count(&mut network, 6);
        assert_eq!(
            network.read(1, "p001/r"),
            register(2),
            "the repeat has replaced a later reading"
        );
    }
}

/// The lost disk took `first` and then `later`. The next repeats `first` in a cut, between the two
/// batches that are `new`.
fn read_after_a_repeat(
    (is_old, send): (bool, Send),
    [first, later]: [&Update; 2],
    new: [Option<&Update>; 2],
    meanwhile: fn(&mut Network),
) -> Shown {
    let mut network = Network::ring(3, &[1]);
    network.write(0, &[set("p001/other", 1)]);
    let (disk, links) = (network.nodes[0].disk.clone(), network.links());
    send(&mut network, "first", std::slice::from_ref(first));
    network.write(0, std::slice::from_ref(later));
    network.run(5.0);
    network.cut_off(|index| index == 0);
    network.restore(0, if is_old { disk } else { Disk::default() });
    new[0].inspect(|&it| network.write(0, std::slice::from_ref(it)));
    send(&mut network, "first", std::slice::from_ref(first));
    new[1].inspect(|&it| network.write(0, std::slice::from_ref(it)));
    meanwhile(&mut network);
    network.link(links);
    network.run(10.0);
    network.settle(all, 60);
    network.shown(1, &first.key)
}

fn restart_in_a_new_segment(network: &mut Network) {
    network.restart(0);
    network.write(0, &[set("p001/other", 2)]);
    network.uptime += record::SEGMENT_AGE_MAX * 2;
    network.write(0, &[set("p001/other", 3)]);
    network.run(1.0);
    network.restart(0);
}

#[test]
fn a_deletion_after_a_restart_stands_though_a_repeat_had_made_it_before() {
    let lost = [&delete("p001/r"), &set("p001/r", 2)];
    let read = read_after_a_repeat((false, send), lost, [None, None], |network| {
        network.restart(0);
        network.write(0, &[delete("p001/r")]);
        network.restart(0);
    });
    assert_eq!(read, sure(None));
}

#[test]
fn a_repeat_replaces_no_later_reading_after_any_number_of_other_keyed_readings_in_the_same_cut() {
    let [_, (mut network, disk)] = lost_disks();
    in_a_cut(&mut network, disk, |network| {
        (0..10).for_each(|it| send(network, &format!("sweep {it}"), &sweep(0, 5000, it)));
        send(network, "older reading", &[set("p001/r", 1)]);
    });
    all_count(&mut network, 6);
    assert_eq!(network.read(1, "p001/r"), register(2), "the repeat has replaced a later reading");
}

#[test]
fn a_repeat_replaces_no_later_reading_though_its_node_gets_a_new_key_before_it_has_caught_up() {
    let lost = [&set("p001/r", 1), &set("p001/r", 2)];
    let read = read_after_a_repeat((false, send), lost, [None, None], |network| {
        network.vouches_at_once = true;
        give_a_new_key(network);
        (0..3).for_each(|node| network.restart(node));
    });
    assert_eq!(read, Shown::Either(vec![Value::Int(2), Value::Int(1)]));
}

/// A batch, a later one, and a new one. Then what is read without the new one, and with it.
fn stories(key: &str) -> [(Update, Update, Update, [Option<Content>; 2]); 10] {
    [
        (set(key, 1), set(key, 2), set(key, 3), [register(2), register(3)]),
        (set(key, 1), delete(key), set(key, 3), [None, register(3)]),
        (delete(key), set(key, 2), set(key, 3), [register(2), register(3)]),
        (delete(key), set(key, 2), delete(key), [register(2), None]),
        (add(key, 1), delete(key), add(key, 3), [None, counter(3)]),
        (delete(key), add(key, 2), add(key, 3), [counter(2), counter(5)]),
        (insert(key, "A"), remove(key, "A"), insert(key, "B"), [elements(&[]), elements(&["B"])]),
        (insert(key, "A"), remove(key, "A"), insert(key, "A"), [elements(&[]), elements(&["A"])]),
        (
            remove(key, "A"),
            insert(key, "A"),
            insert(key, "B"),
            [elements(&["A"]), elements(&["A", "B"])],
        ),
        (remove(key, "A"), insert(key, "A"), remove(key, "A"), [elements(&["A"]), elements(&[])]),
    ]
}

pub fn switch_key(network: &mut Network) {
    network.vouches_at_once = true;
    give_a_new_key(network);
    (0..network.nodes.len()).for_each(|node| network.restart(node));
}

/// Whether the lost disk and the repeat were under the new key, which in the end is in use.
const KEYS: [[bool; 2]; 3] = [[false, false], [false, true], [true, false]];

/// Member 0 does what is `lost` on one disk, and then what it does `again` on an empty one in a cut.
/// Gives the first of those disks too.
fn across_a_new_key(
    [is_lost_new, is_repeat_new]: [bool; 2],
    lost: impl FnOnce(&mut Network),
    again: impl FnOnce(&mut Network),
) -> (Network, Disk) {
    let mut network = Network::ring(3, &[1]);
    is_lost_new.then(|| switch_key(&mut network));
    lost(&mut network);
    network.run(5.0);
    let disk = network.nodes[0].disk.clone();
    is_repeat_new.then(|| switch_key(&mut network));
    let new_key = is_lost_new.then(|| network.keys.remove(&0).unwrap());
    in_a_cut(&mut network, Disk::default(), |network| {
        again(network);
        network.keys.extend(new_key.map(|it| (0, it)));
        network.keys.is_empty().then(|| switch_key(network));
        network.restart(0);
    });
    network.run(10.0);
    network.settle(all, 60);
    (network, disk)
}

#[test]
fn a_repeat_undoes_nothing_whichever_key_signed_it_and_the_first() {
    for (key, keys) in ["p001/k", "fleet/k"].into_iter().flat_map(|it| KEYS.map(|keys| (it, keys)))
    {
        for (first, later, new, [alone, beside]) in stories(key) {
            let [first, later, new] = [first, later, new].map(|it| [it]);
            for (at, expected) in [&alone, &beside, &beside].into_iter().enumerate() {
                let lost = |network: &mut Network| {
                    send_with_ticket(network, "first", &first);
                    network.write(0, &later);
                };
                let (mut network, _) = across_a_new_key(keys, lost, |network| {
                    (at == 1).then(|| network.write(0, &new));
                    send_with_ticket(network, "first", &first);
                    (at == 2).then(|| network.write(0, &new));
                });
                for _ in 0..2 {
                    let mut read = network.read(1, key);
                    // No fact orders what is written under a former key against what the later one wrote.
                    match network.shown(1, key) {
                        Shown::Sure(_) => {}
                        doubt if keys != [true, false] || at == 0 => panic!("{doubt:?}"),
                        Shown::Either(values) => {
                            let mut values = values.into_iter().map(Content::Register);
                            read = values.find(|it| Some(it) == expected.as_ref());
                        }
                        Shown::Doubted(Content::Set(mut set), doubted) => {
                            let is_right = |it: &String| matches!(expected, Some(Content::Set(right)) if right.contains(it));
                            set.retain(|it| {
                                is_right(it) || !doubted.contains(&Value::Text(it.clone()))
                            });
                            read = Some(Content::Set(set));
                        }
                        Shown::Doubted(..) => {}
                    }
                    assert_eq!(&read, expected, "{keys:?}: {first:?}, {later:?}, {new:?} at {at}");
                    network.restart(0);
                    network.write(0, &[set("p001/other", 1)]);
                    network.settle(all, 60);
                }
            }
        }
    }
}

#[test]
fn a_repeat_counts_once_across_a_new_key_though_the_first_disk_comes_back() {
    for keys in KEYS {
        let first = |network: &mut Network| send(network, "first", &adds());
        let (mut network, disk) = across_a_new_key(keys, first, first);
        all_count(&mut network, 5);
        network.restart_on(0, disk);
        network.write(0, &[set("p001/other", 1)]);
        all_count(&mut network, 5);
        first(&mut network);
        all_count(&mut network, 5);
    }
}

#[test]
fn a_repeat_that_was_taken_in_a_cut_undoes_nothing_and_hides_no_write_beside_it() {
    for (key, is_old) in ["p001/k", "fleet/k"].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        for (first, later, new, [alone, beside]) in stories(key) {
            for meanwhile in
                [|_: &mut Network| (), |it: &mut Network| it.restart(0), restart_in_a_new_segment]
            {
                let read = [[None, None], [Some(&new), None], [None, Some(&new)]].map(|new| {
                    read_after_a_repeat(
                        (is_old, send_with_ticket),
                        [&first, &later],
                        new,
                        meanwhile,
                    )
                });
                assert_eq!(
                    read,
                    [&alone, &beside, &beside].map(|it| sure(it.clone())),
                    "{first:?}, {later:?}, {new:?}"
                );
            }
        }
    }
}

/// With no ticket, a disk that does not know the key can't tell a repeat from a first try. Readers can, once both
/// receipts meet: they count its adds once, and doubt the rest.
#[test]
fn a_repeat_with_no_ticket_that_was_taken_in_a_cut_counts_once_and_is_shown_in_doubt() {
    for (key, is_old) in ["p001/k", "fleet/k"].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let [one, two] = [1, 2].map(Value::Int);
        let alarm = || Shown::Doubted(elements(&["A"]).unwrap(), vec![Value::Text("A".into())]);
        for (first, later, shown) in [
            (set(key, 1), set(key, 2), Shown::Either(vec![two.clone(), one.clone()])),
            (set(key, 1), delete(key), Shown::Either(vec![one])),
            (delete(key), set(key, 2), Shown::Either(vec![two])),
            (add(key, 1), add(key, 2), sure(counter(3))),
            (add(key, 1), delete(key), sure(counter(0))),
            (delete(key), add(key, 2), Shown::Doubted(Content::Counter(2), Vec::new())),
            (insert(key, "A"), remove(key, "A"), alarm()),
            (remove(key, "A"), insert(key, "A"), alarm()),
        ] {
            for meanwhile in
                [|_: &mut Network| (), |it: &mut Network| it.restart(0), restart_in_a_new_segment]
            {
                let read =
                    read_after_a_repeat((is_old, send), [&first, &later], [None; 2], meanwhile);
                assert_eq!(read, shown, "{first:?}, {later:?}");
            }
        }
    }
}

#[test]
fn a_repeat_leaves_no_unit_on_the_next_reading_and_takes_none_that_was_given() {
    let measure = |unit: &str| {
        let source = Source { unit: Some(unit.into()), ..Source::default() };
        [Update { key: "p001/r".into(), action: Action::Measure(Value::Int(1), source) }]
    };
    for (last, unit) in [([set("p001/r", 6)], "MW"), (measure("kW"), "kW")] {
        let mut network = Network::ring(3, &[1]);
        send_with_ticket(&mut network, "first", &measure("kW"));
        network.run(5.0);
        in_a_cut(&mut network, Disk::default(), |network| {
            network.write(0, &measure("MW"));
            send_with_ticket(network, "first", &measure("kW"));
            network.write(0, &last);
        });
        network.run(10.0);
        network.settle(all, 60);
        let shown = network.nodes[1].replica.view().get("p001/r").unwrap();
        assert_eq!(shown.source.unit.as_deref(), Some(unit));
    }
}

#[test]
fn a_repeat_replaces_no_later_reading_though_its_node_restarts_before_it_has_caught_up() {
    let lost = [&set("p001/r", 1), &set("p001/r", 2)];
    let read = read_after_a_repeat((false, send), lost, [None, None], |network| network.restart(0));
    assert_eq!(read, Shown::Either(vec![Value::Int(2), Value::Int(1)]));
}

#[test]
fn an_insertion_that_a_repeat_had_replaced_outlasts_a_backup_that_has_the_repeat() {
    let mut network = Network::ring(4, &[1, 2]);
    let (links, alarm) = (network.links(), [insert("p001/s", "A")]);
    send(&mut network, "first", &alarm);
    network.write(0, &[remove("p001/s", "A")]);
    network.run(5.0);
    network.cut_off(|index| index == 0);
    network.restart_on(0, Disk::default());
    network.write(0, &alarm);
    send(&mut network, "first", &alarm);
    let backup = network.nodes[0].disk.clone();
    network.link(links);
    network.run(20.0);
    network.restart_on(0, backup);
    network.write(0, &[set("p001/other", 1)]);
    // Readers must join the two branches themselves, and then the author does.
    for is_stuck in [true, false] {
        network.nodes[0].disk_is_stuck = is_stuck;
        network.run(60.0);
        let shown = ["p001/other", "p001/s"].map(|key| network.read(1, key));
        assert_eq!(shown, [register(1), elements(&["A"])]);
    }
}

#[test]
fn a_repeat_on_a_backup_from_before_a_new_key_undoes_nothing_that_the_key_wrote() {
    assert_no_repeat_is_carried_over(true, false);
    assert_no_repeat_is_carried_over(false, true);
}

#[test]
fn a_repeat_on_an_old_backup_undoes_nothing_while_the_old_keys_branch_awaits_a_vouch() {
    assert_no_repeat_is_carried_over(false, false);
}

/// Either key's branch may be listed first. The node may hear of the vouch late, and be live only then.
fn assert_no_repeat_is_carried_over(is_vouched: bool, is_live_late: bool) {
    for (key, earlier_keys) in
        ["p001/k", "fleet/k"].into_iter().flat_map(|it| [0, 1, 2].map(|n| (it, n)))
    {
        for (first, later, _, [expected, _]) in stories(key) {
            let (mut network, first) = (Network::ring(3, &[1]), [first]);
            (0..earlier_keys).for_each(|_| switch_key(&mut network));
            let old_keys = network.keys.clone();
            send_with_ticket(&mut network, "first", &first);
            network.run(5.0);
            switch_key(&mut network);
            network.write(0, std::slice::from_ref(&later));
            network.run(5.0);
            let vouched = network.vouched.clone();
            let new_keys = std::mem::replace(&mut network.keys, old_keys);
            in_a_cut(&mut network, Disk::default(), |network| {
                send_with_ticket(network, "first", &first);
                network.keys = new_keys;
                if !is_vouched {
                    (network.vouches_at_once, network.vouched) = Default::default();
                }
                network.restart(0);
                network.nodes[0].is_isolated = is_live_late;
            });
            network.run(15.0);
            (network.vouches_at_once, network.vouched) = (true, vouched);
            network.nodes[0].is_isolated = false;
            network.run(15.0);
            network.settle(all, 60);
            assert_eq!(network.read(1, key), expected, "the repeat stands: {first:?}, {later:?}");
        }
    }
}

#[test]
fn a_repeat_of_a_former_keys_batch_undoes_nothing_that_the_present_key_wrote_on_the_lost_disk() {
    for (key, earlier_keys) in
        ["p001/k", "fleet/k"].into_iter().flat_map(|it| [0, 1, 2].map(|n| (it, n)))
    {
        for (first, later, _, [expected, _]) in stories(key) {
            let (mut network, first) = (Network::ring(3, &[1]), [first]);
            (0..earlier_keys).for_each(|_| switch_key(&mut network));
            send_with_ticket(&mut network, "first", &first);
            network.run(5.0);
            switch_key(&mut network);
            network.write(0, std::slice::from_ref(&later));
            network.run(5.0);
            in_a_cut(&mut network, Disk::default(), |network| {
                send_with_ticket(network, "first", &first)
            });
            network.run(15.0);
            network.settle(all, 60);
            assert_eq!(network.read(1, key), expected, "{first:?}, {later:?}");
        }
    }
}

#[test]
fn a_backup_that_has_the_first_does_not_take_that_out_too() {
    let first = [add("p001/n", 5), set("p001/r", 1), insert("p001/s", "GAS")];
    for is_known_copy in [true, false] {
        let mut network = Network::ring(3, &[1]);
        send(&mut network, "first", &first);
        network.run(5.0);
        let backup = network.nodes[0].disk.clone();
        in_a_cut(&mut network, Disk::default(), |network| send(network, "first", &first));
        network.run(15.0);
        in_a_cut(&mut network, Disk { is_copy: is_known_copy, ..backup }, |network| {
            network.write(0, &[set("p001/other", 1)]);
        });
        network.run(15.0);
        let shown = ["p001/n", "p001/r", "p001/s"].map(|key| network.read(1, key));
        assert_eq!(shown, [counter(5), register(1), elements(&["GAS"])]);
    }
}

/// One node's batches, and what they add up to if each applies once.
struct Drawn {
    rng: ChaCha8Rng,
    batches: Vec<Vec<Update>>,
    values: BTreeMap<String, Content>,
    /// The registers whose values are marked, if marks are drawn.
    marked: Option<BTreeSet<String>>,
    told: Vec<String>,
}

impl Drawn {
    const KEYS: [&str; 6] = ["p001/r", "p001/n", "p001/s", "fleet/r", "fleet/n", "fleet/s"];

    fn write(&mut self, network: &mut Network) {
        let (number, mut batch) = (self.batches.len(), Vec::new());
        for _ in 0..self.rng.random_range(1..4) {
            let at = self.rng.random_range(0..6);
            let (key, element) = (Drawn::KEYS[at], ["A", "B"][self.rng.random_range(0..2)]);
            let mut set_of = match self.values.get(key) {
                Some(Content::Set(it)) => BTreeSet::from_iter(it.iter().map(String::as_str)),
                _ => BTreeSet::new(),
            };
            let (update, value) = match (at % 3, self.rng.random_range(0..7)) {
                (_, 0) => (delete(key), None),
                (0, 1..4) if self.marked.is_some() => {
                    let mark = Update { key: key.into(), action: Action::Mark(Quality::Bad) };
                    (mark, self.values.get(key).cloned())
                }
                (0, _) => (set(key, number as i64), register(number as i64)),
                (1, _) => {
                    let sum =
                        if let Some(Content::Counter(it)) = self.values.get(key) { *it } else { 0 };
                    (add(key, 1 << number), counter(sum + (1 << number)))
                }
                (_, 1..4) => {
                    set_of.insert(element);
                    (insert(key, element), elements(&Vec::from_iter(set_of)))
                }
                _ => {
                    set_of.remove(element);
                    (remove(key, element), elements(&Vec::from_iter(set_of)))
                }
            };
            if let Some(marked) = &mut self.marked {
                let is_marked = matches!(update.action, Action::Mark(_)) && value.is_some();
                marked.remove(key);
                marked.extend(is_marked.then(|| key.into()));
            }
            self.values.remove(key);
            self.values.extend(value.map(|it| (key.into(), it)));
            batch.push(update);
        }
        self.told.push(format!("{number}: {batch:?}"));
        send_with_ticket(network, &number.to_string(), &batch);
        self.batches.push(batch);
    }

    fn judge(&self, network: &mut Network) -> Result<(), String> {
        network.run(15.0);
        network.settle(all, 60);
        let held = |it: Option<Content>| it.filter(|it| Some(it) != elements(&[]).as_ref());
        for key in Drawn::KEYS {
            let (read, right) = (held(network.read(1, key)), held(self.values.get(key).cloned()));
            if read != right {
                return Err(format!("{key} is {read:?}, not {right:?}:\n{}", self.told.join("\n")));
            }
            let quality = network.nodes[1].replica.view().get(key).and_then(|it| it.source.quality);
            if quality.is_some() != self.marked.iter().any(|it| it.contains(key)) {
                return Err(format!(
                    "{key} has the quality {quality:?}:\n{}",
                    self.told.join("\n")
                ));
            }
        }
        Ok(())
    }
}

/// An old or empty disk is sent repeats, with their tickets, among new batches, in a cut. A backup from then is put back later.
fn applies_each_batch_once(seed: u64, has_marks: bool) -> Result<(), String> {
    let marked = has_marks.then(BTreeSet::new);
    let (rng, (batches, values, told)) = (ChaCha8Rng::seed_from_u64(seed), Default::default());
    let (mut drawn, mut network) =
        (Drawn { rng, batches, values, marked, told }, Network::ring(3, &[1]));
    let (mut disk, mut backup) = (Disk::default(), None);
    for _ in 0..6 {
        drawn.write(&mut network);
        if drawn.rng.random_bool(0.15) {
            drawn.told.push("the disk that comes back".into());
            disk = network.nodes[0].disk.clone();
        }
    }
    network.run(5.0);
    let with_the_firsts = network.nodes[0].disk.clone();
    in_a_cut(&mut network, Disk { is_copy: true, ..disk }, |network| {
        for _ in 0..10 {
            let (event, repeated) = (drawn.rng.random_range(0..14), drawn.rng.random_range(0..6));
            let (word, ()) = match event {
                0..4 => (format!("{repeated} again"), {
                    send_with_ticket(network, &repeated.to_string(), &drawn.batches[repeated])
                }),
                4 => ("restart".into(), network.restart(0)),
                5 => ("new segment".into(), network.uptime += record::SEGMENT_AGE_MAX * 2),
                6 if network.keys.is_empty() => ("new key".into(), switch_key(network)),
                7 | 8 => ("backup".into(), backup = Some(network.nodes[0].disk.clone())),
                _ => (String::new(), drawn.write(network)),
            };
            drawn.told.extend((!word.is_empty()).then_some(word));
        }
    });
    drawn.judge(&mut network)?;
    network.restart(0);
    drawn.told.push("healed, and restarted".into());
    drawn.write(&mut network);
    drawn.judge(&mut network)?;
    if let Some(backup) = backup {
        drawn.told.push("put back".into());
        network.restore(0, backup);
        if drawn.rng.random_bool(0.5) {
            drawn.told.push("caught up".into());
            network.run(15.0);
        }
        network.write(0, &[set("p001/other", 1)]);
    }
    drawn.judge(&mut network)?;
    // The next disk may repeat the batches of either before it.
    drawn.told.push("lost again".into());
    in_a_cut(&mut network, Disk::default(), |network| {
        for _ in 0..6 {
            let repeated = drawn.rng.random_range(0..2 * drawn.batches.len());
            match drawn.batches.get(repeated) {
                Some(batch) => send_with_ticket(network, &repeated.to_string(), batch),
                None => drawn.write(network),
            }
            drawn
                .told
                .extend((repeated < drawn.batches.len()).then(|| format!("{repeated} again")));
        }
    });
    drawn.judge(&mut network)?;
    drawn.told.push("put back to the first disk".into());
    in_a_cut(&mut network, Disk { is_copy: true, ..with_the_firsts }, |network| {
        network.write(0, &[set("p001/other", 2)]);
    });
    drawn.judge(&mut network)
}

#[test]
fn drawn_batches_apply_once_whatever_repeats_a_new_disk_takes_among_them() {
    assert_drawn_batches_apply_once(0..1500, false);
    applies_each_batch_once(6306, false).unwrap();
}

#[test]
fn drawn_marks_apply_once_whatever_repeats_a_new_disk_takes_among_them() {
    assert_drawn_batches_apply_once(0..500, true);
}

fn assert_drawn_batches_apply_once(usual: std::ops::Range<u64>, has_marks: bool) {
    let wrong = seeds(usual)
        .filter_map(|seed| Some((seed, applies_each_batch_once(seed, has_marks).err()?)));
    let wrong = wrong.inspect(|(seed, story)| println!("seed {seed}: {story}\n"));
    assert_eq!(Vec::from_iter(wrong.map(|it| it.0)), [0u64; 0]);
}

/// A new disk has removed, deleted and repeated, in a cut, what the rest hold of the lost one.
fn healed(is_old: bool) -> Network {
    let mut network = Network::ring(6, &[1]);
    network.write(0, &[set("p001/other", 1)]);
    let (disk, links) = (network.nodes[0].disk.clone(), network.links());
    network.write(0, &[insert("p001/alarms", "A"), set("p001/r", 1)]);
    send(&mut network, "first", &adds());
    all_count(&mut network, 5);
    network.cut_off(|index| index == 0);
    network.restart_on(0, if is_old { disk } else { Disk::default() });
    send(&mut network, "first", &adds());
    network.write(0, &[remove("p001/alarms", "A"), delete("p001/r"), set("p001/done", 1)]);
    network.link(links);
    network
}

#[test]
fn no_read_shows_a_new_disks_batch_beside_what_it_removed_or_repeated() {
    for mut network in [true, false].map(healed) {
        for _ in 0..500 {
            network.tick();
            for node in (0..6).filter(|&node| network.read(node, "p001/done").is_some()) {
                let shown = ["p001/alarms", "p001/r", "p001/n"].map(|key| network.read(node, key));
                assert_eq!(shown, [elements(&[]), None, counter(5)], "at node {node}");
            }
        }
        assert!((0..6).all(|node| network.read(node, "p001/done").is_some()));
    }
}

#[test]
fn no_read_shows_a_batch_beside_what_it_removed_while_its_author_fetches_a_lost_branch_over_a_thin_link()
 {
    let mut network = Network::ring(3, &[1]);
    network.write(0, &[set("p001/brake", 0)]);
    let large = |it| Update {
        key: format!("p001/{it}"),
        action: Action::Set(Value::Text(format!("{it:04000}"))),
    };
    network.write(0, &Vec::from_iter((0..200).map(large)));
    network.settle(all, 60);
    network.capacities.insert(0, Capacity { down_bits_s: 200_000, ..VESSEL });
    network.restart_on(0, Disk::default());
    network.write(0, &[delete("p001/brake"), set("p001/done", 1)]);
    for second in 0..150 {
        network.run(1.0);
        let shown = ["p001/done", "p001/brake"].map(|key| network.read(1, key));
        assert_ne!(shown, [register(1), register(0)], "after {second} s");
    }
    assert_eq!(network.read(1, "p001/done"), register(1));
}

#[test]
fn a_second_branch_is_shown_in_the_end_though_its_author_never_joins_it() {
    let mut network = healed(false);
    network.nodes[0].disk_is_stuck = true;
    network.run(40.0);
    for node in 1..6 {
        assert_eq!(
            ["p001/other", "p001/done"].map(|key| network.read(node, key)),
            [register(1), register(1)]
        );
    }
}

#[test]
fn no_read_shows_a_new_disks_batch_beside_what_it_removed_though_its_join_never_comes() {
    let mut network = healed(false);
    network.nodes[0].disk_is_stuck = true;
    network.run(40.0);
    let shown = ["p001/done", "p001/alarms"].map(|key| network.read(1, key));
    assert_eq!(shown, [register(1), elements(&[])], "a removal shows beside what it removed");
}

/// One new machine raises an alarm and another clears it, each by a clock that says the same in either order.
/// Their author then stays away.
#[test]
fn readers_hold_the_very_same_bytes_whichever_of_two_machines_came_first_and_so_are_in_doubt() {
    let held = [[1, 2], [2, 1]].map(|order| {
        let mut network = Network::ring(3, &[]);
        for disk in order {
            network.rng = ChaCha8Rng::seed_from_u64(disk as u64);
            network.restart_with(0, Disk::default(), Vec::new());
            network.nodes[0].is_isolated = true;
            network.nodes[0].clock_ahead = Duration::from_secs(100 * disk as u64) - network.uptime;
            network.write(0, &[[insert, remove][disk - 1]("p001/alarms", "A")]);
            network.link(vec![(0, disk)]);
            network.run(10.0);
            network.link(Vec::new());
        }
        network.link(vec![(1, 2)]);
        network.run(60.0);
        let alarm = Shown::Doubted(elements(&["A"]).unwrap(), vec![Value::Text("A".into())]);
        assert_eq!(network.shown(1, "p001/alarms"), alarm);
        Vec::from_iter(network.nodes[1].replica.view().snapshots().iter().map(|it| it.seal))
    });
    assert_eq!((held[0].len(), &held[0]), (2, &held[1]));
}

#[test]
fn a_reader_that_catches_up_before_the_join_has_come_opens_no_read_until_it_does() {
    let mut network = healed(true);
    network.nodes[0].disk_is_stuck = true;
    network.run(6.0);
    network.restart(1);
    for tick in 0..1000 {
        network.nodes[0].disk_is_stuck = tick < 375;
        network.tick();
        if network.nodes[1].replica.progress().has_caught_up {
            let shown = ["p001/done", "p001/alarms"].map(|key| network.read(1, key));
            assert_eq!(shown, [register(1), elements(&[])], "at tick {tick}");
        }
    }
    assert!(network.nodes[1].replica.progress().has_caught_up);
}

/// Member 3 has both branches, and hears nobody for a minute in which the others get their join.
fn assert_a_cut_off_reader_waits_for_the_join(has_just_started: bool) {
    let mut network = healed(true);
    network.nodes[0].disk_is_stuck = true;
    network.run(6.0);
    if has_just_started {
        network.restart(3);
        network.run(6.0);
    }
    let links = network.links();
    network.cut_off(|index| index == 3);
    (network.nodes[0].disk_is_stuck, network.nodes[3].is_isolated) = (false, true);
    let shown = |it: &Network| ["p001/done", "p001/alarms"].map(|key| it.read(3, key));
    for tick in 0..2000 {
        if tick == 1500 {
            network.link(links.clone());
            network.nodes[3].is_isolated = false;
        }
        network.tick();
        if network.nodes[3].replica.progress().has_caught_up {
            assert_ne!(shown(&network), [register(1), elements(&["A"])], "at tick {tick}");
        }
    }
    assert!(network.nodes[3].replica.progress().has_caught_up);
    assert_eq!(shown(&network), [register(1), elements(&[])]);
}

#[test]
fn a_reader_that_is_cut_off_before_the_join_goes_on_waiting_for_it() {
    assert_a_cut_off_reader_waits_for_the_join(false);
}

#[test]
fn a_reader_that_is_cut_off_between_its_start_and_the_join_opens_no_read() {
    assert_a_cut_off_reader_waits_for_the_join(true);
}

#[test]
fn a_reader_with_no_quorum_that_reaches_the_author_shows_its_second_branch_in_the_end() {
    let mut network = healed(false);
    (network.nodes[0].disk_is_stuck, network.nodes[1].is_isolated) = (true, true);
    network.run(40.0);
    assert_eq!(network.read(1, "p001/done"), register(1));
}

#[test]
fn a_reader_that_starts_with_both_branches_on_its_disk_joins_them_at_once() {
    let mut network = healed(true);
    network.nodes[0].disk_is_stuck = true;
    network.run(10.0);
    network.cut_off(|index| index == 1);
    network.restart(1);
    let shown = ["p001/done", "p001/r", "p001/n"].map(|key| network.shown(1, key));
    assert_eq!(shown, [register(1), None, counter(5)].map(sure));
}

/// The retired key's last batch has yet to be vouched for.
#[test]
fn a_removal_under_a_new_key_takes_what_the_old_key_had_removed_unseen() {
    let mut network = Network::ring(3, &[1]);
    network.write(0, &[insert("p001/alarms", "A")]);
    network.run(5.0);
    let links = network.links();
    network.cut_off(|index| index == 0);
    network.write(0, &[remove("p001/alarms", "A")]);
    give_a_new_key(&mut network);
    (0..3).for_each(|node| network.restart(node));
    network.link(links);
    network.write(0, &[remove("p001/alarms", "A"), set("p001/done", 1)]);
    network.run(10.0);
    assert_eq!(network.read(1, "p001/done"), register(1));
    assert_eq!(
        network.read(1, "p001/alarms"),
        elements(&[]),
        "a removal shows beside what it removed"
    );
}

#[test]
fn a_removal_under_a_new_key_takes_what_the_old_key_had_removed_at_a_node_that_was_away_for_minutes()
 {
    assert_a_removal_shows_at_a_node_that_was_away(0, true);
}

#[test]
fn a_removal_under_a_new_key_takes_what_the_old_key_had_removed_after_any_number_of_other_removals()
{
    assert_a_removal_shows_at_a_node_that_was_away(2000, true);
}

#[test]
fn a_removal_under_a_new_key_takes_what_the_old_key_had_removed_though_the_first_disk_is_lost() {
    assert_a_removal_shows_at_a_node_that_was_away(2000, false);
}

fn assert_a_removal_shows_at_a_node_that_was_away(other_removals: usize, keeps_disk: bool) {
    let mut network = Network::ring(3, &[1]);
    network.write(0, &[insert("p001/alarms", "A")]);
    network.run(5.0);
    let links = network.links();
    network.cut_off(|index| index == 1);
    network.write(0, &[remove("p001/alarms", "A")]);
    if !keeps_disk {
        network.run(5.0);
        network.restart_on(0, Disk::default());
    }
    switch_key(&mut network);
    network.run(100.0);
    let others = (0..other_removals).map(|it| remove("p001/alarms", &it.to_string()));
    network
        .write(0, &Vec::from_iter(others.chain([remove("p001/alarms", "A"), set("p001/done", 1)])));
    // It has yet to hear of the vouch.
    (network.vouches_at_once, network.vouched) = Default::default();
    network.link(links);
    network.run(10.0);
    let shown = ["p001/done", "p001/alarms"].map(|key| network.read(1, key));
    assert_eq!(shown, [register(1), elements(&[])], "a removal shows beside what it removed");
}

#[test]
fn a_deletion_under_a_new_key_takes_what_the_old_key_had_deleted_unseen_and_only_until_the_vouch() {
    let mut network = Network::ring(3, &[1]);
    network.write(0, &[add("p001/n", 1)]);
    network.run(5.0);
    let links = network.links();
    network.cut_off(|index| index == 0);
    network.write(0, &[delete("p001/n")]);
    give_a_new_key(&mut network);
    (0..3).for_each(|node| network.restart(node));
    network.link(links);
    network.run(100.0);
    network.write(0, &[delete("p001/n"), add("p001/n", 2)]);
    network.run(10.0);
    assert_eq!(network.read(1, "p001/n"), counter(2));

    network.vouches_at_once = true;
    network.run(70.0);
    let cells = network.nodes[0].replica.view().cells();
    network.write(0, &[delete("p001/never")]);
    assert_eq!(network.nodes[0].replica.view().cells(), cells);
}

#[test]
fn a_repeat_that_its_new_disk_has_forgotten_leaves_its_counters_in_doubt() {
    for has_tickets in [false, true] {
        let [_, (mut network, disk)] = lost_disks();
        let links = network.links();
        network.cut_off(|it| it == 0);
        network.restart_on(0, disk);
        for number in 0..17_000 {
            let ticket = has_tickets.then_some(network.nodes[0].replica.ticket());
            let (key, updates) = match number {
                100 => (if has_tickets { "second" } else { "first" }.into(), adds().to_vec()),
                _ => (number.to_string(), vec![add("p001/other", 1)]),
            };
            let key = Some(IdempotencyKey::new("plant", &key));
            network.try_write_with(0, &updates, (key, ticket)).unwrap();
            (number % 100 == 0).then(|| network.tick());
        }
        network.run(1.0);
        network.restart(0);
        network.link(links);
        all_count(&mut network, 11);
        let is_in_doubt = |key| network.nodes[1].replica.view().get(key).unwrap().in_doubt;
        let doubts = ["p001/n", "fleet/n", "p001/other"].map(is_in_doubt);
        assert_eq!(doubts, [!has_tickets, !has_tickets, false]);
    }
}

/// A full disk may have room in the log, and none for a new list.
#[test]
fn a_ticket_outlasts_starts_that_could_not_be_listed_but_not_another_disk() {
    let mut network = Network::ring(2, &[1]);
    network.run(1.0);
    let (ticket, listed) = (network.nodes[0].replica.ticket(), network.nodes[0].starts.clone());
    let send = |network: &mut Network, key: &str| {
        let key = Some(IdempotencyKey::new("plant", key));
        network.try_write_with(0, &adds(), (key, Some(ticket))).err()
    };
    for key in ["a", "b", "c"] {
        network.restart_with(0, network.nodes[0].disk.clone(), listed.clone());
        network.uptime += Duration::from_secs(7 * 3600);
        assert_eq!(send(&mut network, key), None);
        network.run(1.0);
    }
    let first = network.nodes[0].disk.clone();
    network.restart_on(0, Disk::default());
    network.restart_on(0, first);
    assert_eq!(send(&mut network, "d"), Some(WriteError::OutcomeUnknown));
}

#[test]
fn a_repeat_counts_at_a_reader_that_has_yet_to_get_its_first_try() {
    let mut network = Network::ring(3, &[1]);
    network.run(5.0);
    network.link(vec![(0, 1)]);
    send(&mut network, "first", &adds());
    network.run(5.0);
    network.link(Vec::new());
    // In a copy of its folder, so the first disk may still be running, and its branch is left apart.
    network.copied_starts.insert(0, 1);
    network.restart_on(0, Disk::default());
    send(&mut network, "first", &adds());
    network.link(vec![(0, 1)]);
    network.run(20.0);
    assert_eq!(network.shown(1, "p001/n"), sure(counter(5)));
    let (view, start) = (network.nodes[0].replica.view(), network.nodes[0].replica.start_id());
    let tip = view.snapshots().iter().find(|it| it.seal.place.start == start).unwrap();
    let mut disk = network.nodes[2].disk.clone();
    disk.log.push(record::snapshot(tip, &BTreeMap::new()));
    network.restart_on(2, disk);
    assert_eq!(network.read(2, "p001/n"), counter(5));
}

/// The batch "64" adds to two counters, and 256 later ones push out its receipt. Gives the disk from before all that.
fn with_a_lost_receipt() -> (Network, Disk) {
    let mut network = Network::ring(4, &[1, 2]);
    send(&mut network, "earlier", &[add("p001/early", 1)]);
    let old = network.nodes[0].disk.clone();
    for number in 0..64 + 1 + 256 {
        let updates = if number == 64 { adds().to_vec() } else { vec![add("p001/busy", 1)] };
        send(&mut network, &number.to_string(), &updates);
    }
    all_count(&mut network, 5);
    (network, old)
}

#[test]
fn a_repeat_with_no_ticket_that_is_older_than_all_receipts_leaves_its_counters_in_doubt() {
    for (is_empty, is_cut_off) in [(true, false), (false, false), (true, true), (false, true)] {
        let (mut network, old) = with_a_lost_receipt();
        let (links, keys) = (network.links(), ["p001/n", "fleet/n"]);
        is_cut_off.then(|| network.cut_off(|it| it == 0));
        network.restart_on(0, if is_empty { Disk::default() } else { old });
        for _ in 0..2 {
            network.run(20.0);
            restart_in_a_new_segment(&mut network);
        }
        send(&mut network, "64", &adds());
        network.link(links);
        network.run(30.0);
        assert_eq!(keys.map(|key| network.shown(1, key)), [10, 10].map(counter_in_doubt));
        assert_eq!(network.shown(1, "p001/busy"), sure(counter(320)));

        network.write(0, &keys.map(delete));
        send(&mut network, "afresh", &adds());
        network.run(10.0);
        assert_eq!(keys.map(|key| network.shown(1, key)), [5, 5].map(counter).map(sure));
    }
}

#[test]
fn a_repeat_with_no_ticket_is_in_doubt_at_a_reader_that_has_both_disks_before_their_author_does() {
    let (mut network, _) = with_a_lost_receipt();
    network.cut_off(|it| it == 0);
    network.restart_on(0, Disk::default());
    send(&mut network, "64", &adds());
    let new_disk = network.nodes[0].replica.view();
    super::tallies::give(&mut network, 1, &new_disk.snapshots()[0]);
    assert_eq!(
        ["p001/n", "fleet/n"].map(|key| network.shown(1, key)),
        [10, 10].map(counter_in_doubt)
    );
    assert_eq!(network.shown(1, "p001/busy"), sure(counter(320)));
}

#[test]
#[should_panic(expected = "the repeat has counted twice")] // Open: K21
fn known_bug_a_repeat_with_no_ticket_that_is_older_than_all_receipts_counts_twice() {
    let (mut network, _) = with_a_lost_receipt();
    network.restart_on(0, Disk::default());
    network.run(30.0);
    send(&mut network, "64", &adds());
    network.run(30.0);
    assert_eq!(network.read(1, "p001/n"), counter(5), "the repeat has counted twice");
}

#[test]
fn lost_receipts_put_no_counter_in_doubt_for_a_ticket_a_new_counter_or_an_intact_disk() {
    let (mut network, _) = with_a_lost_receipt();
    network.restart(0);
    send(&mut network, "on the same disk", &adds());
    (0..256).for_each(|it| send(&mut network, &format!("more {it}"), &[add("p001/other", 1)]));
    all_count(&mut network, 10);
    network.restart_on(0, Disk::default());
    all_count(&mut network, 10);
    send_with_ticket(&mut network, "with a ticket", &adds());
    network.write(0, &adds());
    send(&mut network, "with none", &[add("p001/new", 1)]);
    network.run(10.0);
    let shown = ["p001/n", "fleet/n", "p001/new"].map(|key| network.shown(1, key));
    assert_eq!(shown, [20, 20, 1].map(counter).map(sure));
}
