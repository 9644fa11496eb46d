//! Saved updates that are hidden, lost or counted twice, and what one liar can do to a reader.
//!
//! Each test asserts what the documents promise. Those named `control_` tell the same story without
//! its trigger, and pass.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewatch_observed::WriteError;
use tidewatch_observed::state::Flaw;

use crate::network::{Disk, Network, id};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::{Roster, SecretKey, Timestamp, trial};
use tidewatch_observed::history::{Bookmark, Item, Page, Query};
use tidewatch_observed::state::batch::{Batch, Op, Step};
use tidewatch_observed::state::contribution::Contribution;
use tidewatch_observed::state::dictionary::Owner;
use tidewatch_observed::state::effort::Effort;
use tidewatch_observed::state::entry::Takes;
use tidewatch_observed::state::holding::BRANCHES_MAX;
use tidewatch_observed::state::pack::{Pack, Unpack};
use tidewatch_observed::state::patch::Patch;
use tidewatch_observed::state::snapshot::{Manifest, Snapshot};
use tidewatch_observed::state::tag::{Dot, Tag};
use tidewatch_observed::state::usage::QUOTA;
use tidewatch_observed::state::vector::{self, Place, STARTS_MAX, VersionVector};
use tidewatch_observed::trend::Trend;
use tidewatch_observed::{
    Action, BATCH_UPDATES_MAX, Content, Enquiry, Message, Question, Source, Update, Value, compose,
    record, state,
};

const TEN_MINUTES: Duration = Duration::from_secs(600);

fn set(key: &str, value: i64) -> Update {
    Update { key: key.into(), action: Action::Set(Value::Int(value)) }
}

fn add(key: &str, amount: i64) -> Update {
    Update { key: key.into(), action: Action::Add(amount) }
}

fn insert(key: &str, element: &str) -> Update {
    Update { key: key.into(), action: Action::Insert(element.into()) }
}

fn delete(key: &str) -> Update {
    Update { key: key.into(), action: Action::Delete }
}

fn register(value: i64) -> Option<Content> {
    Some(Content::Register(Value::Int(value)))
}

fn counter(sum: i128) -> Option<Content> {
    Some(Content::Counter(sum))
}

fn elements(elements: &[&str]) -> Option<Content> {
    Some(Content::Set(elements.iter().map(|it| it.to_string()).collect()))
}

/// Until all have one digest, and for long enough after that for anything more to happen.
fn rest(network: &mut Network) {
    network.settle(|_| true, 60);
    network.run(10.0);
    network.settle(|_| true, 60);
}

/// Gives member 0 a new key. All that the old one signed has reached everybody.
fn rotate(network: &mut Network) {
    network.run(2.0);
    let mut roster = Roster::clone(&network.roster);
    let member = &mut roster.members[0];
    let key = SecretKey::from_seed([9 + member.former_keys.len() as u8; 32]);
    member.former_keys.push(std::mem::replace(&mut member.key, key.public()));
    network.roster = Arc::new(roster);
    network.keys.insert(0, key);
    (0..network.nodes.len()).for_each(|node| network.restart(node));
}

// A node's own earlier write hides its later one.

/// Member 0 has written 1 to `key` with a right clock, and then 2 with one that is so far ahead.
/// Gives its disk as it was between the two.
fn written_twice(key: &str, clock_ahead: Duration) -> (Network, Disk) {
    let mut network = Network::ring(3, &[1]);
    network.write(0, &[set(key, 1)]);
    let backup = network.nodes[0].disk.clone();
    network.nodes[0].clock_ahead = clock_ahead;
    network.write(0, &[set(key, 2)]);
    rest(&mut network);
    (network, backup)
}

#[test]
fn a_write_on_an_old_disk_stands_though_the_clock_was_ahead_before() {
    let (mut network, backup) = written_twice("p001/r", TEN_MINUTES);
    network.restart_on(0, backup);
    network.write(0, &[set("p001/r", 3)]);
    assert_eq!(network.read(0, "p001/r"), register(3));
    rest(&mut network);
    assert_eq!([0, 2].map(|node| network.read(node, "p001/r")), [register(3), register(3)]);
}

#[test]
fn a_write_on_an_empty_disk_stands_though_the_clock_is_not_yet_set() {
    let (mut network, _) = written_twice("p001/r", Duration::ZERO);
    network.restart_on(0, Disk::default());
    network.nodes[0].clock_behind = Duration::from_millis(network.now().wall.0);
    network.write(0, &[set("p001/r", 3)]);
    network.nodes[0].clock_behind = Duration::ZERO;
    rest(&mut network);
    // This write joins the branches, and the loser is then in no node's state.
    network.write(0, &[set("p001/other", 0)]);
    rest(&mut network);
    assert_eq!(network.read(2, "p001/r"), register(3));
}

#[test]
fn a_write_on_an_old_disk_stands_through_a_restart_before_it_has_caught_up() {
    let (mut network, backup) = written_twice("p001/r", TEN_MINUTES);
    let links = network.links();
    network.cut_off(|node| node == 0);
    network.restart_on(0, backup);
    network.write(0, &[set("p001/r", 3)]);
    network.restart(0);
    network.link(links);
    rest(&mut network);
    assert_eq!(network.read(2, "p001/r"), register(3));
}

#[test]
fn a_write_on_an_empty_disk_to_a_shared_key_that_was_deleted_before_is_shown() {
    let (mut network, _) = written_twice("fleet/r", TEN_MINUTES);
    network.write(1, &[delete("fleet/r")]);
    rest(&mut network);
    network.restart_on(0, Disk::default());
    network.write(0, &[set("fleet/r", 3)]);
    rest(&mut network);
    assert_eq!(network.read(2, "fleet/r"), register(3));
}

#[test]
fn control_a_write_on_an_old_disk_stands_if_the_clock_was_right() {
    let (mut network, backup) = written_twice("p001/r", Duration::ZERO);
    network.restart_on(0, backup);
    network.write(0, &[set("p001/r", 3)]);
    rest(&mut network);
    assert_eq!(network.read(2, "p001/r"), register(3));
}

#[test]
fn control_a_clock_that_steps_back_across_a_restart_or_a_new_key_hides_nothing() {
    for key in ["p001/r", "fleet/r"] {
        let (mut network, _) = written_twice(key, TEN_MINUTES);
        network.restart(0);
        network.write(0, &[set(key, 3)]);
        rest(&mut network);
        assert_eq!(network.read(2, key), register(3));

        let (mut network, _) = written_twice(key, TEN_MINUTES);
        rotate(&mut network);
        network.write(0, &[set(key, 3)]);
        rest(&mut network);
        assert_eq!(network.read(2, key), register(3));
    }
}

#[test]
fn control_counters_and_sets_on_an_empty_disk_do_not_go_by_the_clock() {
    let mut network = Network::ring(3, &[1]);
    network.nodes[0].clock_ahead = TEN_MINUTES;
    network.write(0, &[add("p001/n", 1), insert("p001/s", "a")]);
    rest(&mut network);
    network.restart_on(0, Disk::default());
    network.write(0, &[add("p001/n", 10), insert("p001/s", "b")]);
    rest(&mut network);
    assert_eq!(network.read(2, "p001/n"), counter(11));
    assert_eq!(network.read(2, "p001/s"), elements(&["a", "b"]));
}

/// Member 0 writes, loses its disk, and takes it all away again before it has heard from anybody.
#[test]
fn a_removal_or_deletion_before_catching_up_takes_what_the_node_wrote_on_its_lost_disk() {
    for (owner, has_new_key) in [("p001", false), ("fleet", false), ("p001", true), ("fleet", true)]
    {
        let mut network = Network::ring(3, &[1]);
        let (links, [r, n, s]) =
            (network.links(), ["r", "n", "s"].map(|it| format!("{owner}/{it}")));
        network.vouches_at_once = true;
        network.write(0, &[set(&r, 1), add(&n, 1), insert(&s, "a"), insert(&s, "b")]);
        rest(&mut network);
        if has_new_key {
            rotate(&mut network);
        }
        network.cut_off(|node| node == 0);
        network.restart_on(0, Disk::default());
        network.write(0, &[delete(&r), delete(&n), add(&n, 10), crate::remove(&s, "a")]);
        network.restart(0);
        network.link(links);
        let expected = [None, counter(10), elements(&["b"])];
        while !network.nodes[0].replica.progress().has_caught_up {
            network.tick();
        }
        assert_eq!([&r, &n, &s].map(|key| network.read(0, key)), expected);
        rest(&mut network);
        assert_eq!([&r, &n, &s].map(|key| network.read(2, key)), expected);
    }
}

/// The backup has a write that never left it, and is put back after an empty disk has been used.
#[test]
fn a_backup_that_is_put_back_does_not_pass_for_later_than_the_disk_that_came_between() {
    let mut network = Network::ring(3, &[]);
    network.write(0, &[set("p001/r", 1), delete("p001/q")]);
    let backup = network.nodes[0].disk.clone();
    network.restart_on(0, Disk::default());
    network.link(vec![(0, 1), (1, 2)]);
    network.write(0, &[set("p001/r", 2), set("p001/q", 2)]);
    rest(&mut network);
    network.restore(0, backup);
    network.write(0, &[set("p001/other", 3)]);
    network.restart(0);
    rest(&mut network);
    assert_eq!(["p001/r", "p001/q"].map(|key| network.read(2, key)), [register(2), register(2)]);
}

/// Nothing shows the volume to have been away: it is the very same file.
#[test]
fn a_volume_that_comes_back_does_not_pass_for_later_than_the_disk_that_came_between() {
    for writes_at_once in [false, true] {
        let mut network = Network::ring(3, &[1]);
        network.write(0, &[set("p001/r", 1), insert("p001/s", "fire")]);
        rest(&mut network);
        let links = network.links();
        network.cut_off(|node| node == 0);
        network.restart(0);
        network.write(0, &[set("p001/r", 2), super::remove("p001/s", "fire")]);
        let volume = network.nodes[0].disk.clone();
        network.restart_on(0, Disk::default());
        network.link(links);
        rest(&mut network);
        network.write(0, &[set("p001/r", 3), insert("p001/s", "fire"), set("p001/q", 3)]);
        rest(&mut network);
        network.restart_on(0, volume);
        if writes_at_once {
            network.write(0, &[delete("p001/q")]);
        }
        rest(&mut network);
        assert_eq!(
            ["p001/r", "p001/s", "p001/q"].map(|key| network.read(2, key)),
            [register(3), elements(&["fire"]), register(3).filter(|_| !writes_at_once)]
        );
    }
}

/// The deleter holds the second value and not the first.
#[test]
fn a_deletion_does_not_bring_back_a_value_that_had_been_replaced() {
    let mut network = Network::ring(3, &[]);
    network.link(vec![(0, 1)]);
    network.write(0, &[set("fleet/r", 1)]);
    network.settle(|node| node < 2, 10);
    network.write(1, &[set("fleet/r", 2)]);
    let log = record::thin(network.nodes[1].disk.log.clone(), id(1));
    network.restart_on(2, Disk { log, ..Disk::default() });
    assert_eq!(network.nodes[2].replica.view().cells(), 1);
    network.write(2, &[delete("fleet/r")]);
    network.link(vec![(0, 1), (1, 2)]);
    rest(&mut network);
    assert_eq!(network.read(0, "fleet/r"), None);
}

#[test]
fn a_subscriber_hears_of_deletions_that_an_old_disk_has_compacted_away() {
    let mut network = Network::ring(2, &[1]);
    let keys = Vec::from_iter((0..=BATCH_UPDATES_MAX).map(|key| format!("p001/{key}")));
    let write = |network: &mut Network, update: fn(&str) -> Update| {
        let updates = Vec::from_iter(keys.iter().map(|key| update(key)));
        updates.chunks(BATCH_UPDATES_MAX).for_each(|batch| network.write(0, batch));
    };
    write(&mut network, |key| set(key, 1));
    let backup = network.nodes[0].disk.clone();
    network.write(0, &[set("p001/later", 1)]);
    rest(&mut network);
    network.link(Vec::new());
    network.restart_on(0, backup);
    write(&mut network, delete);

    let changes = |network: &mut Network, cursor| {
        let now = network.now();
        network.nodes[1].replica.changes(now, cursor, "", usize::MAX).unwrap()
    };
    let (_, begun) = changes(&mut network, None);
    network.link(vec![(0, 1)]);
    while network.read(1, &keys[0]).is_some() {
        network.tick();
    }
    let (changed, _) = changes(&mut network, Some(begun));
    assert!(changed.iter().any(|(_, key)| *key == keys[0]), "{} were announced", changed.len());
}

// A deletion takes what it never saw.

/// Member 0's first write reaches only the vessel, 3. Member 1 deletes the key after the second.
fn deleted_beside_a_dark_vessel(writes: [Update; 2], loses_its_disk: bool) -> Option<Content> {
    let (mut network, key) = (Network::ring(4, &[]), writes[0].key.clone());
    network.link(vec![(0, 3)]);
    network.write(0, &writes[..1]);
    network.settle(|node| node == 0 || node == 3, 10);
    network.run(2.0);

    network.link(vec![(0, 1), (1, 2), (2, 0)]);
    match loses_its_disk {
        true => network.restart_on(0, Disk::default()),
        false => network.link(vec![(1, 2)]),
    }
    network.write(if loses_its_disk { 0 } else { 2 }, &writes[1..]);
    network.settle(|node| node == 1 || node == 2, 10);
    network.write(1, &[delete(&key)]);

    network.link(vec![(0, 1), (1, 2), (2, 3), (3, 0)]);
    rest(&mut network);
    network.read(2, &key)
}

#[test]
fn a_deletion_leaves_an_insertion_that_it_never_saw_though_the_inserter_lost_its_disk() {
    let writes = ["unseen", "seen"].map(|element| insert("fleet/alarms", element));
    assert_eq!(deleted_beside_a_dark_vessel(writes, true), elements(&["unseen"]));
}

#[test]
fn a_deletion_leaves_an_add_that_it_never_saw_though_the_adder_lost_its_disk() {
    let sum = deleted_beside_a_dark_vessel([100, 1].map(|amount| add("fleet/n", amount)), true);
    assert!([counter(100), counter(101)].contains(&sum), "{sum:?}");
}

#[test]
fn control_a_deletion_leaves_an_insertion_that_it_never_saw() {
    let writes = ["unseen", "seen"].map(|element| insert("fleet/alarms", element));
    assert_eq!(deleted_beside_a_dark_vessel(writes, false), elements(&["unseen"]));
}

// Limits that an honest node reaches.

/// Each time it adds one as soon as it starts, and then catches up with everything.
fn after_lost_disks(count: usize) -> Option<Content> {
    let mut network = Network::ring(3, &[1]);
    for _ in 0..count {
        network.restart_on(0, Disk::default());
        network.write(0, &[add("p001/starts", 1)]);
        rest(&mut network);
    }
    network.read(2, "p001/starts")
}

#[test]
fn every_saved_add_counts_however_many_disks_are_lost() {
    assert_eq!(after_lost_disks(BRANCHES_MAX + 4), counter(BRANCHES_MAX as i128 + 4));
}

#[test]
fn control_every_saved_add_counts_through_eight_lost_disks() {
    assert_eq!(after_lost_disks(BRANCHES_MAX), counter(BRANCHES_MAX as i128));
}

#[test]
fn a_node_that_has_started_often_can_still_overwrite_and_delete() {
    let mut network = Network::ring(1, &[]);
    for start in 0..STARTS_MAX {
        if start % 16 == 0 {
            // A new segment, so that a start has little to read.
            network.uptime += record::SEGMENT_AGE_MAX * 2;
        }
        network.write(0, &[set("p001/r", 1)]);
        network.nodes[0].disk.history.clear();
        network.restart(0);
    }
    let errors = [set("p001/r", 2), delete("p001/r")].map(|it| network.try_write(0, &[it]).err());
    assert_eq!(errors, [None, None]);
}

fn each(network: &mut Network, node: usize, prefix: &str, update: impl Fn(&str) -> Update) {
    let updates: Vec<_> = (0..QUOTA.keys).map(|key| update(&format!("{prefix}{key}"))).collect();
    updates.chunks(BATCH_UPDATES_MAX).for_each(|batch| network.write(node, batch));
}

/// Whether each of two members can write a new key, once `deleter` has deleted all that 0 wrote.
fn room_after_deletion_by(deleter: usize) -> [bool; 2] {
    let mut network = Network::ring(2, &[1]);
    each(&mut network, 0, "fleet/job/", |key| set(key, 1));
    network.settle(|_| true, 600);
    each(&mut network, deleter, "fleet/job/", delete);
    network.settle(|_| true, 600);
    network.run(60.0);
    assert_eq!(network.nodes[0].replica.view().scan("", "", 1), []);
    [0, 1].map(|node| network.try_write(node, &[set("fleet/one more", 1)]).is_ok())
}

#[test]
fn shared_keys_that_another_member_deletes_free_their_room() {
    assert_eq!(room_after_deletion_by(1), [true, true]);
}

#[test]
fn control_shared_keys_that_their_writer_deletes_free_their_room() {
    assert_eq!(room_after_deletion_by(0), [true, true]);
}

#[test]
fn deleting_what_its_old_key_wrote_does_not_fill_a_node() {
    let mut network = Network::ring(1, &[]);
    each(&mut network, 0, "p001/", |key| set(key, 1));
    rotate(&mut network);
    for _ in 0..2 {
        each(&mut network, 0, "p001/", delete);
        network.run(60.0);
    }
    assert_eq!(network.nodes[0].replica.view().scan("", "", 1), []);
    assert_eq!(network.try_write(0, &[set("p001/one more", 1)]).err(), None);
}

// What a key is said to keep.

/// The unit of a key, and whether it can turn stale, after `event` and then a bare value.
fn description_after(event: fn(&mut Network)) -> (Option<String>, bool) {
    let mut network = Network::ring(3, &[1]);
    let source = Source { unit: Some("rpm".into()), stale_after_s: Some(60), ..Source::default() };
    let action = Action::Measure(Value::Int(1), source);
    network.write(0, &[Update { key: "p001/r".into(), action }]);
    rest(&mut network);
    event(&mut network);
    network.write(0, &[set("p001/r", 2)]);
    rest(&mut network);
    network.write(0, &[set("p001/r", 3)]);
    rest(&mut network);
    let reading = network.nodes[2].replica.view().get("p001/r").unwrap();
    (reading.source.unit.clone(), reading.stale_at().is_some())
}

#[test]
fn a_key_keeps_its_unit_and_its_age_limit_through_a_new_signing_key() {
    assert_eq!(description_after(rotate), (Some("rpm".into()), true));
}

fn measure(network: &mut Network, node: usize, key: &str, unit: &str, stale_after_s: u32) {
    let source =
        Source { unit: Some(unit.into()), stale_after_s: Some(stale_after_s), ..Source::default() };
    let action = Action::Measure(Value::Int(1), source);
    network.write(node, &[Update { key: key.into(), action }]);
    rest(network);
}

/// Member 0 gives a key in kW, and after `change` it is in MW and the member has a new signing key.
fn assert_a_restart_brings_back_no_unit(key: &str, change: fn(&mut Network, &str)) {
    let mut network = Network::ring(3, &[1]);
    network.vouches_at_once = true;
    measure(&mut network, 0, key, "kW", 0);
    change(&mut network, key);
    for update in [set(key, 6), set("p001/other", 1)] {
        network.write(0, &[update]);
        rest(&mut network);
        let source = network.nodes[2].replica.view().get(key).unwrap().source;
        assert_eq!((source.unit.as_deref(), source.stale_after_s), (Some("MW"), Some(60)));
        network.restart(0);
    }
}

#[test]
fn a_restart_brings_back_no_unit_of_a_former_keys_that_another_member_replaced() {
    assert_a_restart_brings_back_no_unit("fleet/power", |network, key| {
        measure(network, 1, key, "MW", 60);
        rotate(network);
        rest(network);
    });
}

#[test]
fn a_restart_brings_back_no_unit_of_a_former_keys_that_was_replaced_on_a_lost_disk() {
    assert_a_restart_brings_back_no_unit("p001/power", |network, key| {
        rotate(network);
        measure(network, 0, key, "MW", 60);
        network.restart_on(0, Disk::default());
        rest(network);
    });
}

/// The unit of `key` after member 0 has gone through a `story`, in which any other word is a unit.
fn unit_after(key: &str, story: &str) -> Option<String> {
    let mut network = Network::ring(3, &[1]);
    network.vouches_at_once = true;
    for word in story.split(' ') {
        match word {
            "rotate" => rotate(&mut network),
            "restart" => network.restart(0),
            "lose" => network.restart_on(0, Disk::default()),
            "set" => network.write(0, &[set(key, 6)]),
            "other" => network.write(0, &[set("p001/other", 1)]),
            "delete" => network.write(0, &[delete(key)]),
            "none" => measure(&mut network, 0, key, "", 0),
            unit => measure(&mut network, 0, key, unit, 0),
        }
        rest(&mut network);
    }
    network.nodes[2].replica.view().get(key).unwrap().source.unit
}

#[test]
fn a_unit_that_was_taken_away_stays_away_through_a_second_new_key() {
    for key in ["fleet/power", "p001/power"] {
        for story in ["kW rotate none rotate set", "kW rotate delete lose rotate set"] {
            assert_eq!(unit_after(key, story), None, "{key}: {story}");
        }
    }
}

#[test]
fn a_former_keys_age_limit_stays_away_though_its_deletion_comes_back_late() {
    let (mut network, key) = (Network::ring(4, &[1, 2]), "p001/power");
    network.vouches_at_once = true;
    measure(&mut network, 0, key, "kW", 60);
    rotate(&mut network);
    rest(&mut network);
    let links = network.links();
    network.cut_off(|node| node == 0 || node == 3);
    network.write(0, &[delete(key)]);
    network.run(10.0);
    network.link(links.clone());
    network.cut_off(|node| node == 3);
    network.restart_on(0, Disk::default());
    let source = Source { unit: Some(String::new()), ..Source::default() };
    network.write(0, &[Update { key: key.into(), action: Action::Measure(Value::Int(6), source) }]);
    network.run(30.0);
    network.link(links);
    rest(&mut network);
    let source = network.nodes[2].replica.view().get(key).unwrap().source;
    assert_eq!(source.stale_after_s, None, "a deleted key's age limit is back");
}

/// Member 0 goes through new keys and lost disks, and may write before it has caught up. A backup may
/// be from before it had, or from before a new key.
fn is_described_as_last_said(key: &str, seed: u64, has_backups: bool) -> Result<(), String> {
    let (mut network, mut rng) = (Network::ring(3, &[1]), ChaCha8Rng::seed_from_u64(seed));
    network.vouches_at_once = true;
    let (mut said, mut told, mut backup) =
        (None::<Source>, Vec::new(), (Disk::default(), network.keys.clone()));
    for step in 1..=12 {
        let events = ["rotate", "restart", "lose", "back up", "put back", "put back", ""];
        let (event, mut present) = (events[rng.random_range(0..events.len())], None);
        match event {
            "rotate" => rotate(&mut network),
            "restart" => network.restart(0),
            "lose" => network.restart_on(0, Disk::default()),
            "back up" => backup = (network.nodes[0].disk.clone(), network.keys.clone()),
            "put back" if has_backups => {
                let keys = std::mem::replace(&mut network.keys, backup.1.clone());
                let public = |keys: &BTreeMap<_, SecretKey>| keys.get(&0).map(SecretKey::public);
                present = (public(&keys) != public(&backup.1)).then_some(keys);
                network.cut_off(|node| node == 0 && present.is_some());
                network.restore(0, backup.0.clone());
            }
            _ => {}
        }
        let waits = rng.random_bool(0.5) && present.is_none();
        waits.then(|| rest(&mut network));
        let unit = [None, None, Some(String::new()), Some(step.to_string())]
            [rng.random_range(0..4)]
        .clone();
        let stale_after_s = rng.random_bool(0.3).then_some(step);
        let source = Source { unit, stale_after_s, ..Source::default() };
        let action = match rng.random_range(0..6) {
            0 => None,
            1 => Some(Action::Delete),
            _ => Some(Action::Measure(Value::Int(1), source)),
        };
        said = match action.clone() {
            Some(Action::Measure(_, new)) => {
                let old = said.unwrap_or_default();
                let unit = new.unit.or(old.unit).filter(|it| !it.is_empty());
                Some(Source { unit, stale_after_s: new.stale_after_s.or(old.stale_after_s), ..old })
            }
            Some(_) => None,
            None => said,
        };
        told.push(format!("{event}, waits {waits}: {action:?}"));
        action
            .iter()
            .for_each(|it| network.write(0, &[Update { key: key.into(), action: it.clone() }]));
        if rng.random_bool(0.2) {
            told.push("backed up".into());
            backup = (network.nodes[0].disk.clone(), network.keys.clone());
        }
        if let Some(keys) = present {
            network.keys = keys;
            network.restart(0);
            network.link(vec![(0, 1), (1, 2), (2, 0)]);
        }
        rest(&mut network);
        let shown = network.nodes[2].replica.view().get(key);
        // Only a backup, which may be from before a new key or miss a forgotten deletion, leaves doubt.
        let may_doubt = told.iter().any(|it| it.starts_with("put back")) && has_backups;
        let is_in_doubt = shown.as_ref().is_some_and(|it| it.in_doubt);
        let shown = shown.map(|it| it.source);
        if is_in_doubt && !may_doubt || !is_in_doubt && shown != said {
            return Err(format!("{key}, seed {seed}: {shown:?} after\n{}", told.join("\n")));
        }
    }
    Ok(())
}

#[test]
fn a_unit_and_an_age_limit_are_as_last_said_through_new_keys_and_lost_disks() {
    for seed in 0..150 {
        is_described_as_last_said("p001/power", seed, true).unwrap_or_else(|it| panic!("{it}"));
        is_described_as_last_said("fleet/power", seed, false).unwrap_or_else(|it| panic!("{it}"));
    }
}

#[test]
fn a_shared_keys_unit_and_age_limit_are_as_last_said_through_backups() {
    let seeds = (0..900).chain([1437, 1500]);
    seeds.for_each(|seed| is_described_as_last_said("fleet/power", seed, true).unwrap());
}

#[test]
fn a_backup_under_a_new_key_brings_back_no_unit_of_a_shared_key_that_the_old_key_deleted() {
    let (mut network, key) = (Network::ring(3, &[1]), "fleet/power");
    network.vouches_at_once = true;
    measure(&mut network, 0, key, "kW", 0);
    let backup = network.nodes[0].disk.clone();
    network.write(0, &[delete(key)]);
    rest(&mut network);
    rotate(&mut network);
    network.restart_on(0, backup);
    network.write(0, &[set(key, 6)]);
    rest(&mut network);
    let unit = network.nodes[2].replica.view().get(key).unwrap().source.unit;
    assert_eq!(unit, None, "the deleted key's unit is back");
}

#[test]
fn a_bare_value_keeps_the_unit_that_was_shown_and_not_that_of_a_value_which_had_lost() {
    for (unit, writer) in [("MW", 0), ("", 0), ("MW", 2), ("", 2)] {
        let (mut network, key) = (Network::ring(3, &[1]), "fleet/export");
        measure(&mut network, 0, key, "kW", 0);
        network.write(0, &[set(key, 5100)]);
        measure(&mut network, 1, key, unit, 600);
        let shown = |network: &Network| network.nodes[2].replica.view().get(key).unwrap().source;
        let before = shown(&network);
        assert_eq!(before.unit.as_deref().unwrap_or_default(), unit);
        network.write(writer, &[set(key, 6)]);
        rest(&mut network);
        assert_eq!(shown(&network), before);
    }
}

/// Member 1 gives a key in kW, either before or after member 0 takes the unit away on a disk that is lost.
#[test]
fn a_backup_keeps_another_members_unit_unless_the_lost_disk_took_that_away() {
    for is_taken_away in [true, false] {
        let (mut network, key) = (Network::ring(3, &[1]), "fleet/power");
        is_taken_away.then(|| measure(&mut network, 1, key, "kW", 0));
        let backup = network.nodes[0].disk.clone();
        network.cut_off(|node| node == 1 && !is_taken_away);
        let source = Source { unit: Some(String::new()), ..Source::default() };
        network.write(
            0,
            &[Update { key: key.into(), action: Action::Measure(Value::Int(1), source) }],
        );
        network.run(10.0);
        network.link(vec![(0, 1)]);
        network.restart_on(0, backup);
        if !is_taken_away {
            let source = Source { unit: Some("kW".into()), ..Source::default() };
            let action = Action::Measure(Value::Int(1), source);
            network.write(1, &[Update { key: key.into(), action }]);
            network.run(10.0);
        } else {
            network.link(Vec::new());
        }
        network.write(0, &[set(key, 6)]);
        network.link(vec![(0, 1), (1, 2)]);
        rest(&mut network);
        let unit = network.nodes[2].replica.view().get(key).unwrap().source.unit;
        assert_eq!(unit.as_deref(), (!is_taken_away).then_some("kW"));
    }
}

#[test]
fn a_unit_that_was_given_on_a_lost_disk_stands_over_those_of_two_former_keys() {
    for first in ["W rotate kW", "MW rotate kW", "W rotate delete kW"] {
        let story = format!("{first} rotate set restart set MW lose set restart other");
        assert_eq!(unit_after("p001/power", &story).as_deref(), Some("MW"), "{story}");
    }
}

#[test]
fn a_key_keeps_its_unit_and_its_age_limit_through_a_lost_disk() {
    let lose = |network: &mut Network| network.restart_on(0, Disk::default());
    assert_eq!(description_after(lose), (Some("rpm".into()), true));
}

#[test]
fn a_unit_that_was_changed_on_a_lost_disk_stands_unless_another_has_been_given_since() {
    let measure = |key: &str, unit: &str| {
        let source = Source { unit: Some(unit.into()), ..Source::default() };
        Update { key: key.into(), action: Action::Measure(Value::Int(1), source) }
    };
    let (mut network, keys) = (Network::ring(3, &[1]), ["p001/a", "p001/b", "p001/c"]);
    network.write(0, &keys.map(|key| measure(key, "rpm")));
    let backup = network.nodes[0].disk.clone();
    network.write(0, &keys.map(|key| measure(key, "rad/s")));
    rest(&mut network);
    network.restart_on(0, backup);
    network.write(0, &[set(keys[0], 2), measure(keys[1], "rpm"), measure(keys[2], "")]);
    rest(&mut network);
    let units = keys.map(|key| network.nodes[2].replica.view().get(key).unwrap().source.unit);
    assert_eq!(units, [Some("rad/s".into()), Some("rpm".into()), None]);
}

#[test]
fn a_unit_and_an_age_limit_that_were_taken_away_do_not_come_back_with_a_backup() {
    let measure = |key: &str, unit: &str, stale_after_s| {
        let source = Source { unit: Some(unit.into()), stale_after_s, ..Source::default() };
        Update { key: key.into(), action: Action::Measure(Value::Int(1), source) }
    };
    let (mut network, keys) = (Network::ring(3, &[1]), ["p001/a", "p001/b", "p001/c"]);
    network.write(0, &keys.map(|key| measure(key, "kW", Some(0))));
    let backup = network.nodes[0].disk.clone();
    network.write(0, &[measure(keys[0], "", None), delete(keys[1])]);
    rest(&mut network);
    network.restart_on(0, backup);
    network.write(0, &keys.map(|key| set(key, 3)));
    rest(&mut network);
    let sources = keys.map(|key| network.nodes[2].replica.view().get(key).unwrap().source);
    assert_eq!(
        sources.map(|it| (it.unit, it.stale_after_s)),
        [(None, Some(0)), (None, None), (Some("kW".into()), Some(0))]
    );
}

#[test]
fn control_a_key_keeps_its_unit_and_its_age_limit_through_a_restart() {
    assert_eq!(description_after(|network| network.restart(0)), (Some("rpm".into()), true));
}

// History and trends.

fn all_of(key: &str) -> Query {
    let (from, to) = (Timestamp(0), Timestamp(u64::MAX));
    Query {
        key: key.into(),
        author: Some(id(0)),
        from,
        to,
        after: None,
        through: None,
        is_prefix: false,
        begun: Vec::new(),
    }
}

fn items(mut page: impl FnMut(Option<Bookmark>) -> Page) -> Vec<Item> {
    let first = page(None);
    let pages = std::iter::successors(Some(first), |last| Some(page(Some(last.next.clone()?))));
    pages.flat_map(|page| page.items).collect()
}

/// As the API does: what the node's disk has, with each gap put to its author.
fn history(network: &mut Network, node: usize, query: &Query) -> Vec<Item> {
    let here = items(|bookmark| network.nodes[node].disk.page(query, bookmark));
    let mut ask = |gap: &Query, bookmark| {
        let (now, question) = (network.uptime, (gap.author.unwrap(), gap.clone()));
        let id = network.nodes[node].replica.ask_author(now, question, bookmark, &mut Vec::new());
        loop {
            network.tick();
            match network.nodes[node].replica.enquiry(id) {
                Enquiry::Waiting => {}
                Enquiry::Answered(page) => return page,
                Enquiry::Failed | Enquiry::Carried(_) => {
                    return Page { items: vec![Item::Gap(gap.clone())], next: None };
                }
            }
        }
    };
    let fill = |item| match item {
        Item::Gap(gap) => items(|bookmark| ask(&gap, bookmark)),
        update => vec![update],
    };
    here.into_iter().flat_map(fill).collect()
}

/// A gap is `None`.
fn amounts(items: &[Item]) -> Vec<Option<i64>> {
    let amount = |item: &Item| match item {
        Item::Update { action: Action::Add(amount), .. } => Some(*amount),
        _ => None,
    };
    items.iter().map(amount).collect()
}

/// Member 0 adds 1, restarts and adds 2. Then it is cut off, its clock steps back, and it adds 3.
fn adds_around_a_cut(step_back: Duration) -> Vec<Option<i64>> {
    let mut network = Network::ring(2, &[1]);
    network.write(0, &[add("p001/n", 1)]);
    rest(&mut network);
    network.restart(0);
    network.write(0, &[add("p001/n", 2)]);
    rest(&mut network);
    network.link(Vec::new());
    network.nodes[0].clock_behind = step_back;
    network.write(0, &[add("p001/n", 3)]);
    network.write(0, &vec![set("p001/r", i64::MAX); BATCH_UPDATES_MAX]);
    network.link(vec![(0, 1)]);
    rest(&mut network);
    amounts(&history(&mut network, 1, &all_of("p001/n")))
}

#[test]
fn history_gives_each_add_once_though_the_clock_stepped_back_in_a_cut() {
    assert_eq!(adds_around_a_cut(TEN_MINUTES), [1, 2, 3].map(Some));
}

#[test]
fn control_history_gives_each_add_once_after_a_cut() {
    assert_eq!(adds_around_a_cut(Duration::ZERO), [1, 2, 3].map(Some));
}

#[test]
fn history_gives_each_add_once_when_a_lost_branch_comes_back() {
    let mut network = Network::ring(3, &[1]);
    network.write(0, &[add("p001/n", 1)]);
    rest(&mut network);
    let backup = network.nodes[0].disk.clone();
    network.link(vec![(0, 2)]);
    network.write(0, &[add("p001/n", 2)]);
    network.run(5.0);
    network.link(vec![(0, 1)]);
    network.restart_on(0, backup);
    network.write(0, &[add("p001/n", 3)]);
    network.run(5.0);
    network.link(vec![(0, 1), (1, 2)]);
    rest(&mut network);
    let mut found = amounts(&history(&mut network, 1, &all_of("p001/n")));
    found.sort();
    assert_eq!(found, [1, 2, 3].map(Some));
}

/// Member 0's first add reaches only a vessel, and member 1 gets it several segments later.
#[test]
fn a_span_of_history_has_an_update_that_a_vessel_brought_late_or_a_gap() {
    let mut network = Network::ring(3, &[]);
    network.link(vec![(0, 2)]);
    let written = network.now().wall;
    network.write(0, &[add("p001/n", 1)]);
    network.run(5.0);
    network.link(vec![(0, 1)]);
    network.restart_on(0, Disk::default());
    network.run(60.0);
    let next_segment = |network: &mut Network| {
        network.uptime += record::SEGMENT_AGE_MAX * 2;
        network.write(1, &[set("p002/r", 0)]);
        network.run(2.0);
    };
    network.write(0, &[add("p001/n", 2)]);
    network.run(5.0);
    (0..3).for_each(|_| next_segment(&mut network));
    network.link(vec![(0, 1), (1, 2)]);
    rest(&mut network);
    (0..3).for_each(|_| next_segment(&mut network));

    let whole = amounts(&history(&mut network, 1, &all_of("p001/n")));
    assert!(whole.contains(&Some(1)), "{whole:?}");
    let span = Query { to: written.after(Duration::from_secs(1)), ..all_of("p001/n") };
    assert_ne!(history(&mut network, 1, &span), []);
}

/// Member 1 has nothing of member 0's until after its clock was put right.
#[test]
fn history_has_an_update_from_while_its_authors_clock_was_ahead_or_a_gap() {
    let mut network = Network::ring(2, &[]);
    network.write(1, &[set("p002/r", 0)]);
    network.nodes[0].clock_ahead = TEN_MINUTES;
    network.write(0, &[add("p001/n", 1)]);
    network.nodes[0].clock_ahead = Duration::ZERO;
    network.write(0, &[add("p001/n", 2)]);
    network.write(0, &vec![set("p001/r", i64::MAX); BATCH_UPDATES_MAX]);
    network.link(vec![(0, 1)]);
    rest(&mut network);
    assert_ne!(amounts(&history(&mut network, 1, &all_of("p001/n"))), [Some(2)]);
}

/// One record of a closed segment fails its checksum, so it is left out when the file is read.
#[test]
fn history_that_damage_has_taken_is_fetched_or_called_a_gap() {
    let mut network = Network::ring(2, &[1]);
    for amount in 1..=9 {
        if amount % 3 == 1 {
            network.uptime += record::SEGMENT_AGE_MAX * 2;
            network.write(1, &[set("p002/r", 0)]);
        }
        network.write(0, &[add("p001/n", amount)]);
        network.run(5.0);
    }
    let whole = network.nodes[1].disk.clone();
    let (&name, segment) = whole.history.last_key_value().unwrap();
    let mut silent = Vec::new();
    for lost in (0..segment.len()).filter(|&at| record::author(&segment[at]) == Some(id(0))) {
        network.nodes[1].disk = whole.clone();
        network.nodes[1].disk.history.get_mut(&name).unwrap().remove(lost);
        let here = items(|bookmark| network.nodes[1].disk.page(&all_of("p001/n"), bookmark));
        let found = amounts(&here);
        silent.extend((found.len() < 9 && !found.contains(&None)).then_some(found));
    }
    assert_eq!(silent, Vec::<Vec<Option<i64>>>::new());
}

/// The plant reports each minute, so long after it measured. Member 1 misses the last four reports.
/// Gives, for each minute, whether the trend has its reading or calls it a gap.
fn buckets_accounted_for(lag: Duration) -> Vec<bool> {
    let mut network = Network::ring(2, &[1]);
    let report = |network: &mut Network| {
        let time = Timestamp(network.now().wall.0 - lag.as_millis() as u64);
        let action =
            Action::Measure(Value::Int(1), Source { time: Some(time), ..Source::default() });
        network.write(0, &[Update { key: "p001/r".into(), action }]);
        network.run(60.0);
        time
    };
    let from = report(&mut network);
    network.link(Vec::new());
    (0..4).for_each(|_| _ = report(&mut network));
    network.write(0, &vec![set("p001/other", i64::MAX); BATCH_UPDATES_MAX]);
    network.link(vec![(0, 1)]);
    rest(&mut network);
    network.link(Vec::new());

    let mut trend = Trend::new(from, 60_000, 5);
    let query = Query { from, ..all_of("p001/r") };
    history(&mut network, 1, &query).into_iter().for_each(|item| trend.take(item));
    trend.buckets().map(|(_, it)| it.summary.is_some() || it.has_gap).collect()
}

#[test]
fn a_trend_marks_the_buckets_that_late_readings_are_missing_from() {
    assert_eq!(buckets_accounted_for(TEN_MINUTES), [true; 5]);
}

#[test]
fn control_a_trend_marks_the_buckets_that_prompt_readings_are_missing_from() {
    assert_eq!(buckets_accounted_for(Duration::ZERO), [true; 5]);
}

// One liar.

/// It ends the node, since a release build aborts on a panic.
#[test]
fn a_liars_answer_about_its_history_does_not_panic_a_trend() {
    let mut network = Network::ring(2, &[1]);
    let (now, query) = (network.uptime, all_of("p001/r"));
    let asked = network.nodes[1].replica.ask_author(now, (id(0), query.clone()), None, &mut vec![]);
    let (time, action) = (network.now().wall, Action::Set(Value::Float(f64::NAN)));
    let items =
        vec![
            Item::Update { author: id(0), rest: String::new(), time, action, is_inherited: false };
            2
        ];

    // The liar takes the question and signs its own answer, before its disk can give the true one.
    let question = Question { id: asked, author: id(0), query, bookmark: None };
    let mail = vec![(id(1), (&Message::Question(question.clone())).into())];
    let (roster, vouched) = (network.roster.clone(), network.vouched.clone());
    let (routes, unlinked, discards) = Default::default();
    let briefing = tidewatch_observed::Briefing {
        roster,
        vouched,
        routes,
        unlinked,
        mail,
        discards,
        notices: Vec::new(),
    };
    let now = network.now();
    network.nodes[0].replica.turn(now, briefing, &mut Vec::new());
    network.nodes[0].replica.answer(&question, &Page { items, next: None });
    network.run(3.0);

    if let Enquiry::Answered(page) = network.nodes[1].replica.enquiry(asked) {
        let mut trend = Trend::new(time, 1000, 1);
        page.items.into_iter().for_each(|item| trend.take(item));
    }
}

/// A branch of member 0's in which `element` is inserted into `fleet/s` so many times, all in the
/// first batch of the first of its `streams`.
fn heavy_branch(network: &Network, streams: Range<u64>, element: &str, times: u64) -> Snapshot {
    branch_of(network, streams, (0..times).map(|_| element.into()))
}

fn branch_of(
    network: &Network,
    streams: Range<u64>,
    elements: impl Iterator<Item = String>,
) -> Snapshot {
    let (key, nothing) = (trial::member_key(0), Contribution::default());
    let stream = |number| vector::stream(&key.public(), number);
    let start = stream(streams.start);
    let batch =
        compose((id(0), "p001"), &nothing, Timestamp(0), &[insert("fleet/s", "")], |_| vec![]);
    let model = nothing.fold(Owner::Checked, start, &batch.unwrap().pack()).unwrap();

    let (mut insertions, mut cell, mut page) = (Vec::new(), vec![0, 1, 0, 12], Vec::new());
    for (element, nonce) in elements.zip(0..) {
        insertions.chunk(element.as_bytes());
        insertions.extend([0, 1]);
        insertions.uint(nonce);
    }
    cell.chunk(&insertions);
    page.chunk(&cell);
    let page = state::page::Page::new(&page);

    let pages = model.pages().chain([&page]).map(|page| (page.id(), page.clone())).collect();
    let vector = streams.map(|number| Place { start: stream(number), sequence: 1 });
    let vector = VersionVector::of(vector.collect()).unwrap();
    let model = Snapshot::sign(&network.crypto, &key, id(0), start, model).manifest();
    let lie = Manifest { vector, cells: vec![page.id()], ..model };
    let lie = lie.assemble(Owner::Checked, &pages, &Arc::default()).unwrap();
    Snapshot::sign(&network.crypto, &key, id(0), start, lie.contribution().clone())
}

/// A read runs on the thread that also saves every write and answers for status.
#[test]
fn a_liars_key_is_read_within_seconds() {
    let mut network = Network::ring(3, &[]);
    let streams = |at: u64| at << 20..(at << 20) + STARTS_MAX as u64;
    let branch = |at| heavy_branch(&network, streams(at), "", 170_000);
    let log = (0..BRANCHES_MAX as u64).map(|at| record::snapshot(&branch(at), &BTreeMap::new()));
    let log = log.collect();
    network.restart_on(1, Disk { log, ..Disk::default() });
    network.link(vec![(1, 2)]);
    network.run(120.0);
    let (began, bytes) = (Instant::now(), network.nodes[2].replica.progress().received_bytes);
    let (read, took) = (network.read(2, "fleet/s"), began.elapsed());
    assert!(took.as_secs() < 5, "{bytes} B were sent, and reading {read:?} took {took:?}");
}

#[test]
fn a_liars_insertions_do_not_refuse_an_honest_removal_or_deletion() {
    let mut network = Network::ring(3, &[]);
    network.write(2, &[insert("fleet/s", "A1")]);
    let log =
        vec![record::snapshot(&heavy_branch(&network, 0..1, "A1", 100_000), &BTreeMap::new())];
    network.restart_on(1, Disk { log, ..Disk::default() });
    network.link(vec![(1, 2)]);
    network.run(60.0);
    let remove = Update { key: "fleet/s".into(), action: Action::Remove("A1".into()) };
    let errors = [remove, delete("fleet/s")].map(|it| network.try_write(2, &[it]).err());
    assert_eq!(errors, [None, None]);
}

/// Member 1 serves these from its disk, until member 2 holds them.
fn serve(network: &mut Network, snapshots: &[Snapshot]) {
    let log = snapshots.iter().map(|it| record::snapshot(it, &BTreeMap::new())).collect();
    network.restart_on(1, Disk { log, ..Disk::default() });
    network.link(vec![(1, 2)]);
    network.run(30.0);
}

/// Readers heed an author's tombstones for its own writes, which format 8 left.
#[test]
fn a_liars_tombstone_for_its_own_alarm_does_not_make_that_impossible_to_clear() {
    for clear in [crate::remove("fleet/s", "A1"), delete("fleet/s")] {
        let mut network = Network::ring(3, &[]);
        let [alarm, other] =
            [(0, "A1"), (1, "")].map(|(at, it)| heavy_branch(&network, at..at + 1, it, 1));
        let place = alarm.seal.place;
        let tag = Tag { author: id(0), dot: Dot { place, nonce: 0 } };
        let batch = Batch {
            steps: vec![Step::Apply(0, Op::Bury(vec![(tag, Takes::ALL)]))],
            ..Batch::default()
        };
        let lie = alarm.contribution().fold(Owner::Checked, place.start, &batch.pack()).unwrap();
        let unbury = Batch { steps: vec![Step::Apply(0, Op::Prune(vec![2]))], ..Batch::default() };
        let unburied = lie.fold(Owner::Checked, place.start, &unbury.pack()).unwrap();
        let [lie, unburied] = [lie, unburied].map(|it| {
            Snapshot::sign(&network.crypto, &trial::member_key(0), id(0), place.start, it)
        });
        serve(&mut network, &[lie, other]);
        assert_eq!(network.read(2, "fleet/s"), elements(&[""]));
        network.write(2, &[clear]);
        assert!([elements(&[""]), None].contains(&network.read(2, "fleet/s")));
        serve(&mut network, &[unburied]);
        assert!([elements(&[""]), None].contains(&network.read(2, "fleet/s")));
    }
}

/// A cell names streams by their positions, so the same bytes are then other writes.
#[test]
fn a_liar_that_reorders_its_streams_does_not_make_its_alarm_impossible_to_clear() {
    let mut network = Network::ring(3, &[]);
    let (first, key) = (heavy_branch(&network, 0..2, "A1", 1), trial::member_key(0));
    let mut places = first.manifest().vector.places().to_vec();
    places.reverse();
    places[0].sequence += 1;
    let pages = first.contribution().pages().map(|page| (page.id(), page.clone())).collect();
    let second = Manifest { vector: VersionVector::of(places).unwrap(), ..first.manifest() };
    let second = second.assemble(Owner::Checked, &pages, &Arc::default()).unwrap();
    let (start, second) = (first.seal.place.start, second.contribution().clone());
    let second = Snapshot::sign(&network.crypto, &key, id(0), start, second);
    for snapshot in [first, second] {
        serve(&mut network, &[snapshot]);
        assert_eq!(network.read(2, "fleet/s"), elements(&["A1"]));
        network.write(2, &[crate::remove("fleet/s", "A1")]);
        assert_eq!(network.read(2, "fleet/s"), elements(&[]));
    }
}

/// Member 2 holds a liar's set, with 60,000 elements in each of these branches, and member 1's alarm.
fn beside_a_liars_large_set(branches: u64) -> (Network, Vec<String>) {
    let mut network = Network::ring(3, &[]);
    let junk = Vec::from_iter((0..60_000).map(|it| format!("{it:05}")));
    let branch = |at| branch_of(&network, at..at + 1, junk.iter().cloned());
    let log = (0..branches).map(|at| record::snapshot(&branch(at), &BTreeMap::new())).collect();
    network.restart_on(1, Disk { log, ..Disk::default() });
    network.write(1, &[insert("fleet/s", "A1")]);
    network.link(vec![(1, 2)]);
    network.settle(|node| node != 0, 120);
    (network, junk)
}

#[test]
fn a_set_that_is_too_large_for_a_tombstone_each_can_be_deleted_and_stays_deleted() {
    for branches in [1, 2] {
        let (mut network, _) = beside_a_liars_large_set(branches);
        network.write(2, &[delete("fleet/s")]);
        network.settle(|node| node != 0, 30);
        assert_eq!(network.read(1, "fleet/s"), None);
        network.run(20.0);
        network.write(1, &[insert("fleet/s", "A2")]);
        network.write(2, &[insert("fleet/s", "A3")]);
        network.settle(|node| node != 0, 30);
        assert_eq!(network.read(1, "fleet/s"), elements(&["A2", "A3"]));
    }
}

#[test]
fn removing_a_liars_elements_one_by_one_is_refused_in_the_end_and_a_deletion_is_not() {
    let (mut network, junk) = beside_a_liars_large_set(2);
    let refusal = junk.chunks(BATCH_UPDATES_MAX).find_map(|batch| {
        let removals = Vec::from_iter(batch.iter().map(|it| crate::remove("fleet/s", it)));
        network.run(1.0);
        network.try_write(2, &removals).err()
    });
    assert_eq!(refusal, Some(WriteError::Full(Flaw::CellFull("fleet/s".into()))));
    network.write(2, &[delete("fleet/s")]);
    assert_eq!(network.read(2, "fleet/s"), None);
}

/// Member 2 removes the liar's elements until it is refused. Gives the next of them.
fn with_a_full_remover() -> (Network, Update) {
    let (mut network, junk) = beside_a_liars_large_set(1);
    let (removals, mut removed) = (junk.iter().map(|it| crate::remove("fleet/s", it)), 0);
    for size in [BATCH_UPDATES_MAX, 1000, 100, 10, 1] {
        let batch = |from| Vec::from_iter(removals.clone().skip(from).take(size));
        while network.try_write(2, &batch(removed)).is_ok() {
            removed += size;
            network.run(0.2);
        }
    }
    (network, crate::remove("fleet/s", &junk[removed]))
}

#[test]
#[should_panic(expected = "CellFull")] // Open: K43
fn known_bug_a_liars_alarm_can_not_be_removed_at_a_node_that_has_removed_20_000_of_them() {
    let (mut network, removal) = with_a_full_remover();
    network.write(2, &[removal]);
}

#[test]
fn a_liars_alarm_that_one_full_node_can_not_remove_can_be_removed_at_any_other() {
    let (mut network, removal) = with_a_full_remover();
    network.write(1, std::slice::from_ref(&removal));
    network.settle(|node| node != 0, 30);
    let Some(Content::Set(left)) = network.read(2, "fleet/s") else { panic!("no set") };
    assert!(left.contains(&"A1".into()));
    assert!(left.into_iter().all(|it| Action::Remove(it) != removal.action));
}

#[test]
fn a_liar_whose_elements_fill_the_removers_cell_keeps_no_other_alarm_from_being_raised_or_cleared()
{
    let (mut network, junk) = beside_a_liars_large_set(2);
    let alarms = Vec::from_iter((2..10).map(|it| format!("A{it}")));
    alarms.iter().for_each(|it| network.write(1, &[insert("fleet/s", it)]));
    network.settle(|node| node != 0, 30);
    let (removals, mut removed) = (junk.iter().map(|it| crate::remove("fleet/s", it)), 0);
    for size in [BATCH_UPDATES_MAX, 1000, 100, 10, 1] {
        let batch = |from| Vec::from_iter(removals.clone().skip(from).take(size));
        while network.try_write(2, &batch(removed)).is_ok() {
            removed += size;
            network.run(0.2);
        }
    }
    let cleared = Vec::from_iter(alarms.iter().map(|it| crate::remove("fleet/s", it)));
    let raised = Vec::from_iter((0..1000).map(|it| insert("fleet/s", &format!("B{it}"))));
    for updates in [cleared, raised, vec![delete("fleet/s")]] {
        assert_eq!(network.try_write(2, &updates).err(), None, "{:?}", updates[0]);
        network.run(0.2);
    }
    assert_eq!(network.read(2, "fleet/s"), None);
}

/// The same patch, with its one write listed so many times that it takes nearly all the effort
/// that a delta may. It leads to the same snapshot, so the author's signature holds.
fn padded(patch: Patch) -> Patch {
    const WRITES: usize = 68_000;
    let (mut from, mut changes) = (Unpack(&patch.changes), Vec::new());
    let [first_new, new_keys, writes] = [(); 3].map(|()| from.uint().unwrap());
    assert_eq!((new_keys, writes), (0, 1));
    [first_new, 0, WRITES as u64].into_iter().for_each(|it| changes.uint(it));
    for _ in 0..3 {
        changes.uint(from.uint().unwrap());
        changes.extend(vec![0; 2 + (WRITES - 1).div_ceil(8)]);
    }
    changes.extend(from.0);
    Patch { changes, ..patch }
}

/// Member 0 writes every three seconds for five minutes. Member 1 is its neighbour, and so is
/// member 2, which twice a second pushes to member 1 the next snapshot that 1 lacks. Gives by how
/// many writes member 1 is then behind.
fn writes_behind_beside_a_relay(alter: fn(Patch) -> Patch) -> i64 {
    let mut network = Network::ring(480, &[]);
    network.link(vec![(0, 1), (0, 2), (1, 2)]);
    network.nodes[2].is_mute = true;
    let mut signed = Vec::<Snapshot>::new();
    for value in 0..100 {
        network.write(0, &[set("p001/r", value)]);
        let log = network.nodes[0].disk.history.values().chain([&network.nodes[0].disk.log]);
        let run = log.flatten().rev().find_map(|it| record::decode(it)?.0.as_run().cloned());
        let base = signed.last().map(|it| it.contribution().clone()).unwrap_or_default();
        signed.push(run.unwrap().fold(Owner::Checked, &base, &mut Effort::unbounded()).unwrap());
        // A short cut lets the relay begin with something that member 1 lacks.
        match value {
            3 => network.link(vec![(0, 2)]),
            8 => network.link(vec![(0, 1), (0, 2), (1, 2)]),
            _ => {}
        }
        for _ in 0..6 {
            if let Some(Content::Register(Value::Int(held))) = network.read(1, "p001/r")
                && let Some([held, next]) = signed[held as usize..].first_chunk()
                && value >= 8
            {
                let patch = alter(Patch::to(next, Some(held.footing())).unwrap());
                network.inject(2, 1, &Message::push(patch));
            }
            network.run(0.5);
        }
    }
    let Some(Content::Register(Value::Int(held))) = network.read(1, "p001/r") else { panic!() };
    99 - held
}

#[test]
fn a_relay_can_not_keep_an_honest_author_from_its_own_neighbour() {
    let behind = writes_behind_beside_a_relay(padded);
    assert!(behind <= 10, "it is {behind} writes behind, or {} s", behind * 3);
}

#[test]
fn control_a_relay_that_pushes_old_patches_as_they_are_holds_nothing_up() {
    assert!(writes_behind_beside_a_relay(|patch| patch) <= 10);
}
