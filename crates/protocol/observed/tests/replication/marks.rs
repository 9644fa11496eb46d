//! A mark changes the quality of the last value, whichever that turns out to be.

use std::time::Duration;

use tidewatch_fleet::Timestamp;
use tidewatch_observed::{Quality, Source, WriteError};

use super::network::{Disk, Network};
use super::rotation::give_a_new_key;
use super::*;

const YEAR: Duration = Duration::from_secs(365 * 86_400);
const KEYS: [&str; 2] = ["p001/r", "fleet/r"];

fn mark(key: &str) -> Update {
    Update { key: key.into(), action: Action::Mark(Quality::Bad) }
}

fn measure(key: &str, value: i64, source: Source) -> Update {
    Update { key: key.into(), action: Action::Measure(Value::Int(value), source) }
}

fn rest(network: &mut Network) {
    network.run(40.0);
    network.settle(all, 60);
}

fn assert_all_show(network: &Network, key: &str, value: i64) {
    for node in &network.nodes {
        let reading = node.replica.view().get(key).unwrap();
        let shown = (Some(reading.content), reading.source.quality);
        assert_eq!(shown, (register(value), Some(Quality::Bad)), "{key}");
    }
}

fn switch_key(network: &mut Network) {
    give_a_new_key(network);
    (0..3).for_each(|node| network.restart(node));
}

/// Member 0 wrote 1 with a clock that was ahead, and then 2, which only member 1 holds. It is put back
/// to between them, and does what it does `meanwhile` before member 1 is heard again.
fn put_back(key: &str, meanwhile: impl Fn(&mut Network)) -> Network {
    let mut network = Network::ring(3, &[1]);
    network.vouches_at_once = true;
    network.nodes[0].clock_ahead = YEAR;
    network.write(0, &[set(key, 1)]);
    network.nodes[0].clock_ahead = Duration::ZERO;
    rest(&mut network);
    let (backup, links) = (network.nodes[0].disk.clone(), network.links());
    network.link(vec![(0, 1)]);
    network.write(0, &[set(key, 2)]);
    network.run(10.0);
    network.link(vec![(0, 2)]);
    network.restart_on(0, backup);
    network.run(10.0);
    meanwhile(&mut network);
    network.run(10.0);
    network.link(links);
    rest(&mut network);
    network
}

#[test]
fn a_mark_on_an_old_disk_moves_to_the_lost_value_whatever_the_clock_did() {
    for key in KEYS {
        let mut network = put_back(key, |it| (0..2).for_each(|_| it.write(0, &[mark(key)])));
        assert_all_show(&network, key, 2);
        network.restart(0);
        network.write(0, &[mark(key)]);
        rest(&mut network);
        assert_all_show(&network, key, 2);
    }
}

#[test]
fn a_mark_of_what_the_old_disk_has_since_written_stays_there() {
    for key in KEYS {
        let apart = |it: &mut Network| {
            [set(key, 3), mark(key)].into_iter().for_each(|one| it.write(0, &[one]))
        };
        assert_all_show(&put_back(key, apart), key, 3);
        assert_all_show(&put_back(key, |it| it.write(0, &[set(key, 3), mark(key)])), key, 3);
    }
}

#[test]
fn a_mark_moves_though_the_key_is_replaced_before_the_lost_value_is_back() {
    for key in KEYS {
        for is_marked_first in [true, false] {
            let network = put_back(key, |network| {
                is_marked_first.then(|| network.write(0, &[mark(key)]));
                network.run(2.0);
                switch_key(network);
                network.run(10.0);
                (!is_marked_first).then(|| network.write(0, &[mark(key)]));
            });
            assert_all_show(&network, key, 2);
        }
    }
}

#[test]
fn a_mark_in_a_cut_moves_to_a_later_value_of_a_shared_key_and_not_to_an_earlier() {
    // Who gave the value that member 0 marks, how fast its clock was, and whether member 1 had seen it.
    for (author, ahead, was_seen) in
        [(0, 0, true), (0, 1, true), (1, 1, true), (2, 1, true), (0, 0, false)]
    {
        let mut network = Network::ring(3, &[1]);
        let links = network.links();
        if !was_seen {
            network.cut_off(|node| node == 0);
            network.write(1, &[set("fleet/r", 2)]);
            network.run(1.0);
        }
        network.nodes[author].clock_ahead = YEAR * ahead;
        network.write(author, &[set("fleet/r", 1)]);
        network.nodes[author].clock_ahead = Duration::ZERO;
        network.run(10.0);
        if was_seen {
            network.cut_off(|node| node == 0);
            network.write(1, &[set("fleet/r", 2)]);
            network.run(1.0);
        }
        network.write(0, &[mark("fleet/r")]);
        network.link(links);
        rest(&mut network);
        assert_all_show(&network, "fleet/r", if was_seen { 2 } else { 1 });
    }
}

#[test]
fn a_bad_reading_is_no_mark() {
    let at = |time, quality| Source {
        time: Some(Timestamp(time)),
        quality: Some(quality),
        ..Source::default()
    };
    let mut network = Network::ring(3, &[1]);
    network.write(0, &[measure("p001/r", 0, at(2000, Quality::Good))]);
    rest(&mut network);
    network.restart_on(0, Disk::default());
    network.write(0, &[measure("p001/r", 90, at(1000, Quality::Bad))]);
    rest(&mut network);
    assert_all_show(&network, "p001/r", 90);
}

#[test]
fn a_mark_of_what_is_no_register_writes_nothing() {
    let mut network = Network::ring(3, &[1]);
    network.write(0, &[add("p001/n", 1), set("p001/gone", 1)]);
    network.write(0, &[mark("p001/n"), mark("p001/none"), delete("p001/gone"), mark("p001/gone")]);
    rest(&mut network);
    let read = ["p001/n", "p001/none", "p001/gone"].map(|key| network.read(1, key));
    assert_eq!(read, [counter(1), None, None]);
}

#[test]
fn a_full_node_still_marks_a_reading() {
    let mut network = Network::ring(1, &[]);
    let good = Source { quality: Some(Quality::Good), ..Source::default() };
    network.write(0, &[measure("p001/r", 1, good)]);
    let mut keys = 0..;
    for (count, bytes) in [(100, 4000), (1, 4000), (1, 100), (1, 0)] {
        loop {
            let action = Action::Set(Value::Text("x".repeat(bytes)));
            let filler = |at| Update { key: format!("p001/{at}"), action: action.clone() };
            match network.try_write(0, &Vec::from_iter(keys.by_ref().take(count).map(filler))) {
                Err(WriteError::Full(_)) => break,
                _ => network.tick(),
            }
        }
    }
    network.write(0, &[mark("p001/r")]);
    network.run(1.0);
    assert_all_show(&network, "p001/r", 1);
}

fn in_bar(key: &str) -> Update {
    measure(
        key,
        1,
        Source { unit: Some("bar".into()), stale_after_s: Some(9), ..Source::default() },
    )
}

/// What may have been done to a value that is then marked, and the unit of what this leaves, if anything.
fn changes(key: &str) -> [(Vec<Update>, Option<Option<&'static str>>); 5] {
    let with =
        |unit: &str| measure(key, 2, Source { unit: Some(unit.into()), ..Source::default() });
    [
        (vec![set(key, 2)], Some(Some("bar"))),
        (vec![with("psi")], Some(Some("psi"))),
        (vec![with("")], Some(None)),
        (vec![delete(key), set(key, 2)], Some(None)),
        (vec![delete(key)], None),
    ]
}

fn assert_left(network: &mut Network, key: &str, unit: Option<Option<&str>>, story: &str) {
    for node in &network.nodes {
        let shown = node.replica.view().get(key);
        let shown = shown.map(|it| (Some(it.content), it.source.quality, it.source.unit));
        let wanted = unit.map(|it| (register(2), Some(Quality::Bad), it.map(String::from)));
        assert_eq!(shown, wanted, "{story}");
    }
    network.write(0, &[set(key, 3)]);
    rest(network);
    for node in &network.nodes {
        let next = node.replica.view().get(key).unwrap();
        let shown = (Some(next.content), next.source.unit);
        assert_eq!(shown, (register(3), unit.flatten().map(String::from)), "after {story}");
    }
}

#[test]
fn a_mark_on_an_old_disk_undoes_no_deletion_and_no_change_of_unit() {
    for key in KEYS {
        for (updates, unit) in changes(key) {
            let mut network = Network::ring(3, &[1]);
            network.write(0, &[in_bar(key)]);
            rest(&mut network);
            let (backup, links) = (network.nodes[0].disk.clone(), network.links());
            network.link(vec![(0, 1)]);
            network.write(0, &updates);
            network.run(10.0);
            network.link(vec![(0, 2)]);
            network.restart_on(0, backup);
            network.run(10.0);
            (0..2).for_each(|_| network.write(0, &[mark(key)]));
            network.run(10.0);
            network.link(links);
            rest(&mut network);
            assert_left(&mut network, key, unit, &format!("{updates:?}"));
        }
    }
}

#[test]
fn a_mark_in_a_cut_undoes_no_deletion_and_no_change_of_unit() {
    let key = "fleet/r";
    for (author, was_marked) in [(0, false), (1, false), (2, false), (0, true), (2, true)] {
        for (updates, unit) in changes(key) {
            let mut network = Network::ring(3, &[1]);
            let links = network.links();
            network.write(author, &[in_bar(key)]);
            was_marked.then(|| network.write(author, &[mark(key)]));
            rest(&mut network);
            network.cut_off(|node| node == 0);
            network.write(1, &updates);
            network.run(40.0);
            (0..2).for_each(|_| network.write(0, &[mark(key)]));
            network.link(links);
            (0..3).for_each(|_| rest(&mut network));
            assert_left(&mut network, key, unit, &format!("{author} wrote, and {updates:?}"));
        }
    }
}

#[test]
fn marks_of_one_value_by_every_member_leave_it_there_until_it_is_deleted() {
    let mut network = Network::ring(3, &[1]);
    network.write(1, &[set("fleet/r", 2)]);
    for marker in [0, 1, 2, 1, 0] {
        rest(&mut network);
        network.write(marker, &[mark("fleet/r")]);
        rest(&mut network);
        assert_all_show(&network, "fleet/r", 2);
    }
    network.write(2, &[delete("fleet/r")]);
    rest(&mut network);
    assert_left(&mut network, "fleet/r", None, "a deletion");
}

#[test]
fn a_mark_on_a_disk_from_before_new_keys_undoes_no_later_change() {
    for (key, (before, after)) in
        KEYS.into_iter().flat_map(|key| [(1, 0), (0, 1), (1, 1)].map(|it| (key, it)))
    {
        for (updates, unit) in changes(key) {
            let mut network = Network::ring(3, &[1]);
            network.vouches_at_once = true;
            network.write(0, &[in_bar(key)]);
            rest(&mut network);
            let (backup, links) = (network.nodes[0].disk.clone(), network.links());
            (0..before).for_each(|_| switch_key(&mut network));
            rest(&mut network);
            network.write(0, &updates);
            rest(&mut network);
            (0..after).for_each(|_| switch_key(&mut network));
            rest(&mut network);
            network.cut_off(|node| node == 0);
            network.restart_on(0, backup);
            network.run(2.0);
            network.write(0, &[mark(key)]);
            network.link(links);
            rest(&mut network);
            assert_left(
                &mut network,
                key,
                unit,
                &format!("{before} keys, {updates:?}, {after} keys"),
            );
        }
    }
}

#[test]
fn a_mark_leaves_a_value_the_unit_that_it_has_from_one_that_it_had_not_seen() {
    for marker in 0..3 {
        let mut network = Network::ring(3, &[1]);
        let links = network.links();
        network.cut_off(|node| node == 0);
        network.write(1, &[in_bar("fleet/r")]);
        network.run(3.0);
        network.write(0, &[set("fleet/r", 2)]);
        network.run(3.0);
        network.write(marker, &[mark("fleet/r")]);
        network.link(links);
        rest(&mut network);
        assert_left(&mut network, "fleet/r", Some(Some("bar")), &format!("{marker} marked"));
    }
}

#[test]
fn a_mark_of_a_deleted_value_moves_to_an_earlier_one_that_the_deletion_had_not_seen() {
    let mut network = Network::ring(3, &[1]);
    let links = network.links();
    network.cut_off(|node| node == 2);
    network.write(2, &[set("fleet/r", 2)]);
    network.run(3.0);
    network.write(1, &[in_bar("fleet/r")]);
    network.run(10.0);
    network.link(Vec::new());
    network.write(1, &[delete("fleet/r")]);
    network.write(0, &[mark("fleet/r")]);
    network.link(links);
    rest(&mut network);
    assert_left(&mut network, "fleet/r", Some(None), "a deletion");
}

/// Member 1 gives a unit, and member 0 a later value without having seen that. Member 0 is then cut
/// off, and does what it does `meanwhile`, while member 1 marks that value.
fn marked_by_the_giver(meanwhile: impl Fn(&mut Network)) -> Network {
    let mut network = Network::ring(3, &[1]);
    let links = network.links();
    network.cut_off(|node| node == 0);
    network.write(1, &[in_bar("fleet/r")]);
    network.run(3.0);
    network.write(0, &[set("fleet/r", 6)]);
    network.link(links.clone());
    rest(&mut network);
    network.cut_off(|node| node == 0);
    meanwhile(&mut network);
    network.run(3.0);
    network.write(1, &[mark("fleet/r")]);
    network.link(links);
    rest(&mut network);
    network
}

#[test]
fn a_mark_keeps_the_unit_that_its_own_author_gave() {
    let mut network = marked_by_the_giver(|network| {
        network.restart_on(0, Disk::default());
        network.run(3.0);
        network.write(0, &[set("fleet/r", 2)]);
    });
    assert_left(&mut network, "fleet/r", Some(Some("bar")), "a lost disk");
}

#[test]
fn a_mark_does_not_keep_a_unit_that_was_deleted_meanwhile() {
    let mut network = marked_by_the_giver(|network| {
        network.write(0, &[delete("fleet/r"), set("fleet/r", 2)]);
    });
    assert_left(&mut network, "fleet/r", Some(None), "a deletion");
}

#[test]
fn a_mark_keeps_its_own_authors_value_from_a_deletion_that_had_not_seen_that() {
    let network = marked_by_the_giver(|network| {
        network.restart_on(0, Disk::default());
        network.run(3.0);
        network.write(0, &[set("fleet/r", 2), delete("fleet/r")]);
    });
    assert_eq!(network.read(2, "fleet/r"), register(1), "a value that the deletion had not seen");
}

/// Member 0 wrote 5. It does what it does `meanwhile` on an empty disk in a cut.
fn after_an_empty_disk(key: &str, meanwhile: impl Fn(&mut Network)) -> Network {
    let mut network = Network::ring(3, &[1]);
    network.vouches_at_once = true;
    send(&mut network, mark(key));
    network.write(0, &[set(key, 5)]);
    rest(&mut network);
    let links = network.links();
    network.cut_off(|node| node == 0);
    network.restart_on(0, Disk::default());
    meanwhile(&mut network);
    network.run(2.0);
    network.link(links);
    rest(&mut network);
    network
}

fn send(network: &mut Network, update: Update) {
    network.write_with_ticket(0, &[update], "first");
}

#[test]
fn a_mark_that_finds_no_value_on_an_empty_disk_marks_the_one_that_comes_back() {
    for key in KEYS {
        for next in [|_: &mut Network| (), |it: &mut Network| it.restart(0), switch_key] {
            let mut network = after_an_empty_disk(key, |network| {
                network.write(0, &[mark(key)]);
                next(network);
            });
            assert_all_show(&network, key, 5);
            network.write(0, &[set(key, 6)]);
            network.restart(0);
            rest(&mut network);
            assert_eq!(network.nodes[1].replica.view().get(key).unwrap().source.quality, None);
        }
    }
}

#[test]
fn an_early_mark_spares_a_later_value_and_marks_nothing_if_it_is_a_repeat() {
    for key in KEYS {
        let later = |it: &mut Network| {
            [mark(key), set(key, 6)].into_iter().for_each(|one| it.write(0, &[one]))
        };
        for network in
            [after_an_empty_disk(key, later), after_an_empty_disk(key, |it| send(it, mark(key)))]
        {
            assert_eq!(network.nodes[1].replica.view().get(key).unwrap().source.quality, None);
        }
    }
}

#[test]
fn an_early_mark_marks_another_members_value_once_and_before_reads_open() {
    for restarts in [false, true] {
        let mut network = Network::ring(3, &[1]);
        network.write(1, &[set("fleet/r", 5)]);
        rest(&mut network);
        let links = network.links();
        network.cut_off(|node| node == 0);
        network.restart_on(0, Disk::default());
        network.write(0, &[mark("fleet/r"), mark("fleet/later")]);
        restarts.then(|| network.restart(0));
        network.link(links);
        while !network.nodes[0].replica.progress().has_caught_up {
            network.tick();
        }
        let reading = network.nodes[0].replica.view().get("fleet/r").unwrap();
        assert_eq!(reading.source.quality, Some(Quality::Bad));
        rest(&mut network);
        assert_all_show(&network, "fleet/r", 5);

        network.nodes[1].clock_behind = YEAR;
        network.write(1, &[set("fleet/r", 6), set("fleet/later", 6)]);
        network.restart(0);
        rest(&mut network);
        for key in ["fleet/r", "fleet/later"] {
            assert_eq!(network.nodes[2].replica.view().get(key).unwrap().source.quality, None);
        }
    }
}

/// Member 0 has lost its disk, and nobody has a link.
fn apart_on_an_empty_disk() -> Network {
    let mut network = Network::ring(3, &[]);
    network.restart_on(0, Disk::default());
    network
}

fn quality_once_healed(network: &mut Network, value: i64) -> Option<Quality> {
    network.link(vec![(0, 1), (0, 2), (1, 2)]);
    rest(network);
    assert_eq!(network.read(2, "fleet/r"), register(value));
    network.nodes[2].replica.view().get("fleet/r").unwrap().source.quality
}

fn catch_up_with_member_1(network: &mut Network) {
    network.link(vec![(0, 1)]);
    network.run(120.0);
    assert!(network.nodes[0].replica.progress().has_caught_up);
}

#[test]
fn an_early_mark_spares_a_dark_members_later_reading() {
    let mut network = apart_on_an_empty_disk();
    for (node, update) in [(1, set("fleet/r", 1)), (0, mark("fleet/r")), (2, set("fleet/r", 2))] {
        network.write(node, &[update]);
        network.run(1.0);
    }
    catch_up_with_member_1(&mut network);
    assert_eq!(quality_once_healed(&mut network, 2), None);
}

#[test]
fn an_early_mark_spares_a_reading_that_had_seen_it_or_a_later_write_whatever_the_clock_said() {
    for (finds_a_value, later) in [(true, None), (false, Some(set("fleet/r", 3)))] {
        let mut network = apart_on_an_empty_disk();
        network.nodes[0].is_isolated = true;
        network.nodes[1].clock_behind = YEAR;
        network.link(vec![(0, 1)]);
        finds_a_value.then(|| network.write(1, &[set("fleet/r", 1)]));
        network.run(5.0);
        network.write(0, &[mark("fleet/r")]);
        later.inspect(|it| network.write(0, std::slice::from_ref(it)));
        network.run(5.0);
        network.write(1, &[set("fleet/r", 2)]);
        network.run(5.0);
        assert!(!network.nodes[0].replica.progress().has_caught_up);
        network.nodes[0].is_isolated = false;
        assert_eq!(quality_once_healed(&mut network, 2), None);
    }
}

#[test]
fn an_early_mark_finds_a_value_from_after_its_starts_first_write_though_that_is_stale() {
    for quality in [None, Some(Quality::Stale)] {
        let mut network = apart_on_an_empty_disk();
        let reading = measure("fleet/r", 1, Source { quality, ..Source::default() });
        for (node, update) in [(0, set("p001/other", 1)), (1, reading), (0, mark("fleet/r"))] {
            network.write(node, &[update]);
            network.run(1.0);
        }
        assert_eq!(quality_once_healed(&mut network, 1), Some(Quality::Bad));
    }
}

/// Member 2 alone has the first.
fn quality_after_an_early_repeat(is_first_late: bool) -> Option<Quality> {
    let mut network = apart_on_an_empty_disk();
    network.link(vec![(0, 2)]);
    send(&mut network, mark("fleet/r"));
    network.run(10.0);
    network.link(Vec::new());
    network.write(1, &[set("fleet/r", 2)]);
    network.restart_on(0, Disk::default());
    network.run(1.0);
    send(&mut network, mark("fleet/r"));
    is_first_late.then(|| catch_up_with_member_1(&mut network));
    quality_once_healed(&mut network, 2)
}

#[test]
fn an_early_mark_that_is_a_repeat_is_not_made_again() {
    assert_eq!(quality_after_an_early_repeat(false), None);
}

#[test]
fn an_early_mark_that_is_a_repeat_does_not_stand_if_its_first_copy_comes_afterwards() {
    assert_eq!(quality_after_an_early_repeat(true), None, "the repeat stands");
}

#[test]
fn a_mark_finds_a_value_that_only_a_dark_member_held_whatever_the_clock_did() {
    for (key, has_new_key) in KEYS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut network = Network::ring(3, &[1]);
        network.vouches_at_once = true;
        let links = network.links();
        network.link(vec![(0, 1)]);
        network.nodes[0].clock_ahead = YEAR;
        network.write(0, &[set(key, 5)]);
        network.run(10.0);
        network.link(vec![(0, 2)]);
        has_new_key.then(|| switch_key(&mut network));
        network.restart_on(0, Disk::default());
        network.run(120.0);
        network.write(0, &[mark(key)]);
        network.restart(0);
        network.link(links);
        rest(&mut network);
        assert_all_show(&network, key, 5);
    }
}

#[test]
fn a_removal_outlasts_any_number_of_marks() {
    let mut network = Network::ring(3, &[1]);
    let links = network.links();
    network.link(vec![(0, 1)]);
    network.write(0, &[insert("p001/alarms", "GAS")]);
    network.run(10.0);
    network.link(vec![(0, 2)]);
    network.restart_on(0, Disk::default());
    network.run(120.0);
    network.write(0, &[remove("p001/alarms", "GAS")]);
    for batch in 0..7 {
        network
            .write(0, &Vec::from_iter((0..10_000).map(|it| mark(&format!("p001/{batch}/{it}")))));
    }
    network.link(links);
    rest(&mut network);
    assert_eq!(network.read(1, "p001/alarms"), elements(&[]));
}

#[test]
fn a_value_is_not_lost_with_its_disk_when_the_next_disk_marks_it() {
    let mut network = Network::ring(3, &[]);
    for (holder, update) in [(1, set("p001/r", 5)), (2, mark("p001/r"))] {
        network.link(vec![(0, holder)]);
        network.write(0, &[update]);
        network.run(10.0);
        network.link(Vec::new());
        network.restart_on(0, Disk::default());
    }
    network.link(vec![(0, 1), (0, 2)]);
    rest(&mut network);
    assert_all_show(&network, "p001/r", 5);
}
