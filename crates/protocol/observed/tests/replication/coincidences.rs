//! What could go wrong only if several faults met. Most stories are told first without one of them.

use std::fmt::Debug;
use std::time::Duration;

use tidewatch_observed::state::holding::BRANCHES_MAX;
use tidewatch_observed::{IdempotencyKey, Quality, Source, record};

use super::network::{Disk, Network, id, ring};
use super::repeats::{send, send_with_ticket, switch_key};
use super::*;

const HOUR: Duration = Duration::from_secs(3600);

fn mark(key: &str) -> Update {
    Update { key: key.into(), action: Action::Mark(Quality::Bad) }
}

fn fleet() -> Network {
    let mut network = Network::ring(3, &[]);
    network.vouches_at_once = true;
    network
}

/// For a while member 0 has a link to this one, and then nobody has any.
fn meet(network: &mut Network, holder: usize) {
    network.link(vec![(0, holder)]);
    network.run(10.0);
    network.link(Vec::new());
}

fn lose_the_disk(network: &mut Network) {
    network.restart_on(0, Disk::default());
}

fn put_back(network: &mut Network, backup: Disk) {
    network.restore(0, backup);
}

fn back_up(network: &mut Network) -> Disk {
    network.run(1.0);
    network.nodes[0].disk.clone()
}

fn read_once_healed(network: &mut Network, key: &str) -> Option<Content> {
    network.link(ring(network.nodes.len(), &[1]));
    network.run(30.0);
    network.settle(all, 60);
    network.read(1, key)
}

/// The `story` must end in what is `right`, without its last fault and with it.
#[track_caller]
fn assert_ends_in<T: PartialEq + Debug>(right: T, story: impl Fn(bool) -> T, wrong: &str) {
    assert_eq!(story(false), right, "the control");
    assert_eq!(story(true), right, "{wrong}");
}

#[test]
fn the_later_of_two_lost_disks_readings_stands_whatever_the_clock_said() {
    let story = |is_lost_too: bool| {
        let mut network = fleet();
        network.nodes[0].clock_ahead = HOUR;
        network.write(0, &[set("p001/r", 1)]);
        meet(&mut network, 1);
        lose_the_disk(&mut network);
        network.write(0, &[set("p001/r", 2)]);
        meet(&mut network, 2);
        is_lost_too.then(|| lose_the_disk(&mut network));
        read_once_healed(&mut network, "p001/r")
    };
    assert_ends_in(register(2), story, "the older reading stands");
}

/// It is the very bytes of what a thief of the old key would sign.
#[test]
fn a_backups_reading_is_shown_behind_a_later_keys_until_the_next() {
    let story = |is_fast: bool| {
        let mut network = fleet();
        let backup = back_up(&mut network);
        switch_key(&mut network);
        network.nodes[0].clock_ahead = HOUR * u32::from(is_fast);
        network.write(0, &[set("p001/r", 1)]);
        meet(&mut network, 1);
        let new_keys = std::mem::take(&mut network.keys);
        put_back(&mut network, backup);
        network.write(0, &[set("p001/r", 2)]);
        network.keys = new_keys;
        network.restart(0);
        read_once_healed(&mut network, "p001/r");
        let shown = network.shown(1, "p001/r");
        network.write(0, &[set("p001/r", 3)]);
        read_once_healed(&mut network, "p001/r");
        [shown, network.shown(1, "p001/r")]
    };
    let both = Shown::Either(vec![Value::Int(1), Value::Int(2)]);
    assert_ends_in([both, sure(register(3))], story, "a guess is shown");
}

#[test]
fn every_add_counts_though_nine_disks_are_lost_before_any_is_back() {
    let story = |is_one_more: bool| {
        let disks = BRANCHES_MAX + usize::from(is_one_more);
        let mut network = Network::ring(disks + 1, &[]);
        for holder in 1..=disks {
            network.write(0, &[add("p001/n", if holder == 1 { 100 - disks as i64 } else { 1 })]);
            meet(&mut network, holder);
            lose_the_disk(&mut network);
        }
        read_once_healed(&mut network, "p001/n")
    };
    assert_ends_in(counter(99), story, "a saved add is lost");
}

#[test]
fn a_deletion_takes_a_former_keys_value_that_only_a_dark_node_held() {
    let story = |is_lost_too: bool| {
        let mut network = fleet();
        network.write(0, &[set("p001/other", 1)]);
        meet(&mut network, 2);
        network.write(0, &[set("p001/r", 1)]);
        meet(&mut network, 1);
        lose_the_disk(&mut network);
        switch_key(&mut network);
        network.link(vec![(0, 2)]);
        network.run(300.0);
        network.write(0, &[delete("p001/r")]);
        meet(&mut network, 2);
        is_lost_too.then(|| lose_the_disk(&mut network));
        read_once_healed(&mut network, "p001/r")
    };
    assert_ends_in(None, story, "the deleted value is back");
}

/// Member 1 alone has a batch from so many `keys` ago, and member 2 a later reading under the present key. A disk
/// that is still under the first key repeats that batch, and then hears from member 2 first.
fn after_a_repeat_from_keys_ago(keys: usize, had_the_first: bool) -> Option<Content> {
    let (mut network, first) = (fleet(), [set("p001/r", 1)]);
    send(&mut network, "first", &first);
    meet(&mut network, 1);
    (!had_the_first).then(|| lose_the_disk(&mut network));
    for between in 1..keys {
        switch_key(&mut network);
        send(&mut network, &format!("between {between}"), &[set("p001/other", 1)]);
        meet(&mut network, 1);
    }
    switch_key(&mut network);
    network.write(0, &[set("p001/r", 2)]);
    // What the former keys wrote is not taken without a vouch.
    (network.vouches_at_once, network.vouched) = Default::default();
    meet(&mut network, 2);
    let new_keys = std::mem::take(&mut network.keys);
    lose_the_disk(&mut network);
    send(&mut network, "first", &first);
    network.keys = new_keys;
    network.restart(0);
    meet(&mut network, 2);
    network.vouches_at_once = true;
    read_once_healed(&mut network, "p001/r")
}

#[test]
fn a_repeat_on_a_backup_that_is_several_keys_behind_replaces_no_later_reading() {
    let read = [1, 2, 4].map(|keys| after_a_repeat_from_keys_ago(keys, true));
    assert_eq!(read, [register(2), register(2), register(2)]);
}

#[test]
fn a_repeat_on_an_old_backup_replaces_no_reading_written_before_the_first_copy_was_back() {
    let story = |is_early: bool| after_a_repeat_from_keys_ago(1, !is_early);
    assert_ends_in(register(2), story, "the repeat stands");
}

#[test]
fn a_deletion_of_a_repeat_takes_no_later_reading_of_the_lost_disks() {
    let story = |is_repeated: bool| {
        let (mut network, first) = (fleet(), [set("fleet/r", 1)]);
        send(&mut network, "first", &first);
        network.write(0, &[set("fleet/r", 2)]);
        meet(&mut network, 1);
        lose_the_disk(&mut network);
        is_repeated.then(|| send(&mut network, "first", &first));
        meet(&mut network, 2);
        network.write(2, &[delete("fleet/r")]);
        meet(&mut network, 2);
        read_once_healed(&mut network, "fleet/r")
    };
    assert_ends_in(register(2), story, "a write that the deletion had not seen is gone");
}

/// A backup alone has what was written `before`. Member 1 has what the next disk wrote `after`.
fn beside_a_backup(before: impl FnOnce(&mut Network), after: impl FnOnce(&mut Network)) -> Network {
    let mut network = fleet();
    before(&mut network);
    let backup = back_up(&mut network);
    lose_the_disk(&mut network);
    after(&mut network);
    meet(&mut network, 1);
    put_back(&mut network, backup);
    network
}

#[test]
fn a_batch_that_only_a_backup_had_counts_once_though_its_repeat_is_under_a_new_key() {
    let story = |has_new_key: bool| {
        let first = |network: &mut Network| send(network, "first", &[add("p001/n", 5)]);
        let mut network = beside_a_backup(first, |network| {
            has_new_key.then(|| switch_key(network));
            first(network);
        });
        read_once_healed(&mut network, "p001/n")
    };
    assert_ends_in(counter(5), story, "the repeat has counted twice");
}

#[test]
fn a_repeat_that_inserts_many_elements_again_brings_back_no_other() {
    let story = |is_one_more: bool| {
        let many = (0..64 + usize::from(is_one_more)).map(|it| insert("p001/t", &it.to_string()));
        let many = Vec::from_iter(many);
        let first = [&many[..], &[insert("p001/alarms", "GAS")]].concat();
        let before = |network: &mut Network| {
            send_with_ticket(network, "first", &first);
            network.write(0, &[remove("p001/alarms", "GAS")]);
        };
        let mut network = beside_a_backup(before, |network| {
            network.write(0, &many);
            send_with_ticket(network, "first", &first);
        });
        read_once_healed(&mut network, "p001/alarms")
    };
    assert_ends_in(elements(&[]), story, "the cleared alarm is back");
}

#[test]
fn a_removal_after_a_repeat_takes_the_first_too_though_that_batch_itself_removed_the_element() {
    let story = |removes: bool| {
        let first = [remove("p001/alarms", "GAS"), insert("p001/alarms", "GAS")];
        let first = |network: &mut Network| send(network, "first", &first[usize::from(!removes)..]);
        let mut network = beside_a_backup(first, |network| {
            first(network);
            network.write(0, &[remove("p001/alarms", "GAS")]);
        });
        read_once_healed(&mut network, "p001/alarms")
    };
    assert_ends_in(elements(&[]), story, "the cleared alarm is back");
}

#[test]
fn a_removal_after_a_repeat_takes_the_first_copy_too_though_no_log_has_that_copy() {
    let story = |is_lost_too: bool| {
        let first = |network: &mut Network| send(network, "first", &[insert("p001/alarms", "GAS")]);
        let mut network = beside_a_backup(first, |network| {
            first(network);
            network.write(0, &[remove("p001/alarms", "GAS")]);
        });
        meet(&mut network, 2);
        is_lost_too.then(|| lose_the_disk(&mut network));
        read_once_healed(&mut network, "p001/alarms")
    };
    assert_ends_in(elements(&[]), story, "the cleared alarm is back");
}

#[test]
fn a_mark_keeps_its_own_authors_value_from_a_deletion_though_the_marked_ones_clock_is_fast() {
    let story = |is_fast: bool| {
        let mut network = fleet();
        network.write(0, &[set("fleet/r", 1)]);
        network.nodes[1].clock_ahead = HOUR * u32::from(is_fast);
        network.run(1.0);
        network.write(1, &[set("fleet/r", 2)]);
        for links in [vec![(1, 2)], vec![(0, 1)]] {
            network.link(links);
            network.run(10.0);
        }
        network.link(Vec::new());
        network.write(0, &[mark("fleet/r")]);
        network.write(2, &[delete("fleet/r")]);
        read_once_healed(&mut network, "fleet/r")
    };
    assert_ends_in(register(1), story, "a write that the deletion had not seen is gone");
}

/// A disk with a slow clock takes out its repeat of the `first` batch, and only member 1 hears of that. A backup
/// then takes out the first, which by the clock is the later, and only member 2 hears of that. Each has made the
/// `later` batch too, which the other has not heard of.
fn crossed(first: &[Update], later: &[Update]) -> Network {
    let mut network = fleet();
    send(&mut network, "first", first);
    meet(&mut network, 1);
    network.write(0, later);
    let backup = back_up(&mut network);
    lose_the_disk(&mut network);
    network.nodes[0].clock_behind = HOUR;
    send(&mut network, "first", first);
    meet(&mut network, 2);
    network.write(0, later);
    meet(&mut network, 1);
    put_back(&mut network, backup);
    network.write(0, &[set("p001/other", 2)]);
    meet(&mut network, 2);
    network
}

#[test]
fn a_batch_that_each_of_two_disks_took_for_a_repeat_shows_while_its_author_is_away() {
    let story = |is_away: bool| {
        let mut network = crossed(&[insert("p001/alarms", "GAS")], &[set("p001/other", 1)]);
        network.link(if is_away { vec![(1, 2)] } else { ring(3, &[1]) });
        network.run(300.0);
        network.read(1, "p001/alarms")
    };
    assert_ends_in(elements(&["GAS"]), story, "the batch is hidden");
}

fn total_after_a_crossed_batch_of(adds: usize, is_lost_too: bool) -> Option<Content> {
    let first = Vec::from_iter((0..adds).map(|it| add(&format!("p001/{it}"), 5)));
    let mut network = crossed(&first, &[add("p001/0", 100)]);
    is_lost_too.then(|| lose_the_disk(&mut network));
    read_once_healed(&mut network, "p001/0")
}

#[test]
fn a_batch_that_two_disks_took_for_a_repeat_counts_once_however_many_keys_it_adds_to() {
    assert_eq!(total_after_a_crossed_batch_of(65, false), counter(205));
}

#[test]
fn a_batch_that_two_disks_took_for_a_repeat_counts_once_though_the_backup_is_lost_too() {
    let story = |is_one_more| total_after_a_crossed_batch_of(64 + usize::from(is_one_more), true);
    assert_ends_in(counter(205), story, "the total is wrong");
}

#[test]
fn a_repeat_across_a_new_key_counts_once_though_its_idempotency_key_is_forgotten() {
    let story = |is_thinned: bool| {
        let (mut network, first) = (fleet(), [add("p001/n", 5)]);
        send(&mut network, "first", &first);
        meet(&mut network, 1);
        lose_the_disk(&mut network);
        switch_key(&mut network);
        send(&mut network, "first", &first);
        for later in 0..16_384 {
            let key = IdempotencyKey::new("plant", &later.to_string());
            network.try_write_once(0, &[set("p001/other", later)], Some(key)).unwrap();
        }
        network.run(1.0);
        network.uptime += record::SEGMENT_AGE_MAX * 2;
        network.write(0, &[set("p001/other", 1)]);
        network.run(1.0);
        for segment in network.nodes[0].disk.history.values_mut().filter(|_| is_thinned) {
            *segment = record::thin(std::mem::take(segment), id(0));
        }
        read_once_healed(&mut network, "p001/n")
    };
    assert_ends_in(counter(5), story, "the repeat has counted twice");
}

fn source_once_healed(network: &mut Network, key: &str) -> Source {
    read_once_healed(network, key);
    network.nodes[1].replica.view().get(key).unwrap().source
}

/// Member 0 makes the `first` batch under a new key, and a `later` one on a backup from before that key. It then
/// loses its disk, and has no link.
fn after_a_backups_write(first: &[Update], later: &[Update]) -> Network {
    let mut network = fleet();
    network.write(0, &[set("p001/other", 1)]);
    let backup = back_up(&mut network);
    switch_key(&mut network);
    network.link(ring(3, &[1]));
    network.run(300.0);
    network.link(Vec::new());
    send_with_ticket(&mut network, "first", first);
    meet(&mut network, 1);
    let new_keys = std::mem::take(&mut network.keys);
    put_back(&mut network, backup);
    network.write(0, later);
    meet(&mut network, 2);
    network.keys = new_keys;
    lose_the_disk(&mut network);
    network
}

/// The backup's branch comes first, and the node restarts before it has caught up.
fn hear_member_2_and_restart(network: &mut Network) {
    network.nodes[0].is_isolated = true;
    meet(network, 2);
    network.restart(0);
}

/// No fact orders the first mark against that reading, which is therefore uncertain.
#[test]
fn a_mark_is_given_to_what_a_backup_wrote_under_a_former_key_unless_it_is_a_repeat() {
    for (name, quality) in [("first", Quality::Uncertain), ("another", Quality::Bad)] {
        let mut network = after_a_backups_write(&[mark("p001/r")], &[set("p001/r", 5)]);
        send_with_ticket(&mut network, name, &[mark("p001/r")]);
        hear_member_2_and_restart(&mut network);
        assert_eq!(source_once_healed(&mut network, "p001/r").quality, Some(quality));
    }
}

#[test]
fn a_repeated_mark_does_not_stand_if_its_first_copy_comes_after_the_node_has_caught_up() {
    let mut network = after_a_backups_write(&[mark("p001/r")], &[set("p001/r", 5)]);
    send_with_ticket(&mut network, "first", &[mark("p001/r")]);
    network.link(vec![(0, 2)]);
    network.run(120.0);
    assert_eq!(source_once_healed(&mut network, "p001/r").quality, Some(Quality::Uncertain));
}

#[test]
fn a_repeated_mark_spares_a_later_disks_reading_that_comes_back_before_its_first() {
    for (name, quality) in [("first", None), ("another", Some(Quality::Bad))] {
        let mut network = fleet();
        network.write(0, &[set("p001/r", 1)]);
        send_with_ticket(&mut network, "first", &[mark("p001/r")]);
        meet(&mut network, 1);
        lose_the_disk(&mut network);
        network.write(0, &[set("p001/r", 2)]);
        meet(&mut network, 2);
        lose_the_disk(&mut network);
        send_with_ticket(&mut network, name, &[mark("p001/r")]);
        meet(&mut network, 2);
        assert_eq!(source_once_healed(&mut network, "p001/r").quality, quality);
        assert_eq!(network.read(1, "p001/r"), register(2));
    }
}

#[test]
fn a_repeated_removal_or_deletion_spares_what_a_backup_wrote_under_a_former_key() {
    for (owner, name) in
        ["p001", "fleet"].into_iter().flat_map(|it| [(it, "first"), (it, "another")])
    {
        let keys = ["n", "s", "t"].map(|it| format!("{owner}/{it}"));
        let [n, s, t] = &keys;
        let first = [delete(n), delete(s), remove(t, "GAS")];
        let later = [add(n, 5), insert(s, "GAS"), insert(t, "GAS"), insert(t, "FIRE")];
        let mut network = after_a_backups_write(&first, &later);
        send_with_ticket(&mut network, name, &first);
        network.write(0, &[add(n, 1000), insert(s, "ICE"), insert(t, "ICE"), remove(t, "FIRE")]);
        hear_member_2_and_restart(&mut network);
        let (sum, set) =
            if name == "first" { (1005, &["GAS", "ICE"][..]) } else { (1000, &["ICE"][..]) };
        for _ in 0..2 {
            let shown = keys.each_ref().map(|key| read_once_healed(&mut network, key));
            assert_eq!(shown, [counter(sum), elements(set), elements(set)], "{owner}, {name}");
            network.restart(0);
        }
    }
}

fn in_megawatts() -> [Update; 1] {
    let source = Source { unit: Some("MW".into()), stale_after_s: Some(600), ..Source::default() };
    [Update { key: "fleet/r".into(), action: Action::Measure(Value::Int(5), source) }]
}

#[test]
fn a_reading_after_a_mark_on_a_backup_keeps_another_members_unit() {
    let mut network = fleet();
    network.write(1, &in_megawatts());
    meet(&mut network, 1);
    let backup = back_up(&mut network);
    network.write(0, &[set("p001/other", 1)]);
    meet(&mut network, 1);
    put_back(&mut network, backup);
    network.write(0, &[mark("fleet/r")]);
    network.write(0, &[set("fleet/r", 6)]);
    let source = source_once_healed(&mut network, "fleet/r");
    assert_eq!((source.unit.as_deref(), source.stale_after_s), (Some("MW"), Some(600)));
}

#[test]
fn a_reading_on_an_empty_disk_has_no_unit_that_another_member_had_deleted() {
    let story = |is_lost: bool| {
        let mut network = fleet();
        network.write(0, &in_megawatts());
        meet(&mut network, 1);
        network.write(1, &[delete("fleet/r")]);
        meet(&mut network, 1);
        is_lost.then(|| lose_the_disk(&mut network));
        network.write(0, &[set("fleet/r", 6)]);
        source_once_healed(&mut network, "fleet/r").unit
    };
    assert_ends_in(None, story, "the deleted unit is back");
}

#[test]
fn a_large_repeat_counts_once_though_the_disk_that_took_it_is_lost_too() {
    let story = |is_one_more: bool| {
        let keys = 0..64 + usize::from(is_one_more);
        let first = Vec::from_iter(keys.map(|it| add(&format!("p001/{it}"), 5)));
        let mut network = fleet();
        for holder in [1, 2] {
            send(&mut network, "first", &first);
            meet(&mut network, holder);
            lose_the_disk(&mut network);
        }
        read_once_healed(&mut network, "p001/0")
    };
    assert_ends_in(counter(5), story, "the repeat has counted twice");
}

#[test]
fn a_mark_does_not_give_a_backups_value_to_a_later_keys_older_deletion() {
    let [described] = in_megawatts();
    for (value, unit) in
        [(set("p001/r", 5), None), (set("fleet/r", 5), None), (described, Some("MW"))]
    {
        let key = &value.key;
        let mut network = fleet();
        network.write(0, &[set(key, 1)]);
        let backup = back_up(&mut network);
        switch_key(&mut network);
        network.write(0, &[delete(key)]);
        meet(&mut network, 1);
        let new_keys = std::mem::take(&mut network.keys);
        put_back(&mut network, backup);
        network.write(0, std::slice::from_ref(&value));
        network.keys = new_keys;
        network.restart(0);
        meet(&mut network, 2);
        network.write(0, &[mark(key)]);
        for _ in 0..2 {
            assert_eq!(read_once_healed(&mut network, key), register(5));
            let source = source_once_healed(&mut network, key);
            assert_eq!((source.quality, source.unit.as_deref()), (Some(Quality::Bad), unit));
            network.restart(0);
        }
        network.write(0, &[delete(key)]);
        network.restart(0);
        assert_eq!(read_once_healed(&mut network, key), None);
    }
}

#[test]
fn a_mark_that_waited_after_a_repeat_outlasts_a_later_restore() {
    let (mut network, first) = (fleet(), [delete("p001/r")]);
    send(&mut network, "first", &first);
    network.write(0, &[set("p001/r", 5)]);
    meet(&mut network, 1);
    lose_the_disk(&mut network);
    send(&mut network, "first", &first);
    network.write(0, &[mark("p001/r")]);
    assert_eq!(source_once_healed(&mut network, "p001/r").quality, Some(Quality::Bad));
    let backup = back_up(&mut network);
    switch_key(&mut network);
    send(&mut network, "second", &[add("p001/n", 1)]);
    meet(&mut network, 1);
    let new_keys = std::mem::take(&mut network.keys);
    put_back(&mut network, backup);
    network.write(0, &[add("p001/n", 1)]);
    network.keys = new_keys;
    network.restart(0);
    assert_eq!(source_once_healed(&mut network, "p001/r").quality, Some(Quality::Bad));
}

#[test]
fn a_restart_between_two_branches_brings_back_no_repeat_on_a_backup() {
    let mut network = fleet();
    let [one, two] = [(1, 1), (3, 10)].map(|it| [set("p001/r", it.0), add("p001/n", it.1)]);
    send(&mut network, "earlier", &[set("p001/other", 1)]);
    let backup = back_up(&mut network);
    send(&mut network, "one", &one);
    network.write(0, &[set("p001/r", 2)]);
    meet(&mut network, 1);
    send(&mut network, "two", &two);
    meet(&mut network, 2);
    put_back(&mut network, backup);
    send(&mut network, "one", &one);
    send(&mut network, "two", &two);
    meet(&mut network, 1);
    network.restart(0);
    let shown = ["p001/r", "p001/n"].map(|key| read_once_healed(&mut network, key));
    assert_eq!(shown, [register(3), counter(11)]);
}

#[test]
fn a_mark_after_a_former_keys_repeat_is_of_the_first_and_hides_no_other_value() {
    for (key, last) in ["p001/r", "fleet/r"].into_iter().flat_map(|it| [(it, 5), (it, 7)]) {
        let mut network = fleet();
        let backup = back_up(&mut network);
        switch_key(&mut network);
        send_with_ticket(&mut network, "first", &[set(key, 5)]);
        meet(&mut network, 1);
        let new_keys = std::mem::take(&mut network.keys);
        put_back(&mut network, backup);
        (last != 5).then(|| network.write(0, &[set(key, last)]));
        send_with_ticket(&mut network, "first", &[set(key, 5)]);
        network.keys = new_keys;
        network.restart(0);
        meet(&mut network, 2);
        network.write(0, &[mark(key)]);
        for _ in 0..2 {
            read_once_healed(&mut network, key);
            let both = Shown::Either(vec![Value::Int(5), Value::Int(7)]);
            assert_eq!(
                network.shown(1, key),
                if last == 5 { sure(register(5)) } else { both },
                "{key}"
            );
            assert_eq!(source_once_healed(&mut network, key).quality, Some(Quality::Bad));
            network.restart(0);
        }
    }
}

#[test]
fn a_removal_that_is_repeated_on_a_backup_spares_a_later_insertion_though_its_log_has_an_older_repeat()
 {
    let (mut network, key) = (fleet(), "p001/alarms");
    send(&mut network, "older", &[insert(key, "ICE")]);
    meet(&mut network, 1);
    lose_the_disk(&mut network);
    send(&mut network, "older", &[insert(key, "ICE")]);
    meet(&mut network, 1);
    let backup = back_up(&mut network);
    network.write(0, &[remove(key, "ICE")]);
    meet(&mut network, 1);
    switch_key(&mut network);
    send(&mut network, "first", &[remove(key, "GAS")]);
    network.write(0, &[insert(key, "GAS")]);
    meet(&mut network, 1);
    let new_keys = std::mem::take(&mut network.keys);
    put_back(&mut network, backup);
    send(&mut network, "first", &[remove(key, "GAS")]);
    network.keys = new_keys;
    network.restart(0);
    assert_eq!(read_once_healed(&mut network, key), elements(&["GAS"]));
}
