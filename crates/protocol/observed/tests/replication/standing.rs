//! A value is good, and a history whole, only on proof.

use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Roster, Timestamp};
use tidewatch_observed::history::{Item, Query};
use tidewatch_observed::sessions::{Heard, listed, listers, listing};
use tidewatch_observed::standing::Standing;
use tidewatch_observed::{Client, Coverage, Quality, Reading, Source};

use super::history::{all_of, local};
use super::network::{Disk, Network, id};
use super::rotation::give_a_new_key;
use super::*;

const ALARMS: &str = "fleet/alarms";

fn measure(key: &str, unit: Option<&str>, stale_after_s: Option<u32>) -> Update {
    let source = Source { unit: unit.map(Into::into), stale_after_s, ..Source::default() };
    Update { key: key.into(), action: Action::Measure(Value::Int(1), source) }
}

fn mark(key: &str) -> Update {
    Update { key: key.into(), action: Action::Mark(Quality::Stale) }
}

fn spread(network: &mut Network, (node, session): (usize, Option<u32>), updates: &[Update]) {
    let (client, now, mut out) = (Client { session, ..Client::default() }, network.now(), vec![]);
    network.nodes[node].replica.write_for(Some(client), now, updates, &mut out).unwrap();
    network.carry_out(node, out);
    network.run(5.0);
}

fn reading(network: &Network, node: usize, key: &str) -> Reading {
    network.nodes[node].replica.view().get(key).unwrap()
}

/// At the second member, while these sessions go on.
fn standing(network: &Network, key: &str, current: &[u32]) -> Standing {
    let heard = network.nodes[1].replica.believed(network.uptime, Heard::default());
    let clocks = (network.now().wall, &heard.fast_clocks);
    Standing::of(&reading(network, 1, key), clocks, |_, it| current.contains(&it))
}

/// Of the first member's updates, at the second.
fn coverage(network: &mut Network, left: Option<Timestamp>) -> Coverage {
    network.coverage(1, &Query::of("p001/r", Some(id(0))), left)
}

fn spans(coverage: &Coverage) -> Vec<(Timestamp, Timestamp)> {
    coverage.gaps().iter().map(|it| (it.from, it.to)).collect()
}

#[test]
fn each_authors_history_has_the_unit_and_the_limit_that_reads_had() {
    let (mut network, key, mut rng) =
        (Network::ring(3, &[1]), "fleet/power", ChaCha8Rng::seed_from_u64(1));
    let mut shown = [vec![], vec![], vec![]];
    for _ in 0..200 {
        let (node, unit) = (rng.random_range(0..3), ["kW", "MW", ""][rng.random_range(0..3)]);
        let update = match rng.random_range(0..8) {
            0 => delete(key),
            1 | 2 => measure(key, Some(unit), None),
            3 => measure(key, None, Some(rng.random_range(0..3))),
            _ => set(key, 6),
        };
        spread(&mut network, (node, None), &[update]);
        let read = network.nodes[node].replica.view().get(key);
        shown[node].extend(read.map(|it| (it.source.unit, it.source.stale_after_s)));
    }
    for (node, only) in (0..3).flat_map(|it| [(it, Some(id(it))), (it, None)]) {
        let items = local(&network, node, &Query { author: only, ..all_of(key) });
        let own = items.into_iter().filter(|it| it.author() == Some(id(node)));
        let words = own.filter_map(|it| match it {
            Item::Update { action: Action::Measure(_, it), .. } => {
                Some((it.unit, it.stale_after_s))
            }
            Item::Update { action: Action::Set(_), .. } => Some((None, None)),
            _ => None,
        });
        assert_eq!(Vec::from_iter(words), shown[node], "{only:?}");
    }
}

#[test]
fn what_was_removed_comes_back_only_in_doubt_at_a_reader_that_has_its_remover_and_not_its_writer() {
    for (write, takes) in [
        (insert(ALARMS, "GAS"), remove(ALARMS, "GAS")),
        (insert(ALARMS, "GAS"), delete(ALARMS)),
        (set(ALARMS, 1), delete(ALARMS)),
        (add(ALARMS, 7), delete(ALARMS)),
    ] {
        let mut network = Network::ring(3, &[1]);
        spread(&mut network, (0, None), &[write]);
        spread(&mut network, (1, None), std::slice::from_ref(&takes));
        network.cut_off(|node| node == 2);
        network.run(30.0);
        spread(&mut network, (0, None), &noise(0, 10_000, 60, 0));
        spread(&mut network, (0, None), &[delete(ALARMS)]);
        spread(&mut network, (1, None), &[takes]);
        network.link(vec![(0, 1), (1, 2)]);
        let mut doubts = 0;
        for _ in 0..500 {
            network.tick();
            let shown = network.nodes[2].replica.view().get(ALARMS);
            if let Some(it) = shown.filter(|it| Some(&it.content) != elements(&[]).as_ref()) {
                assert!(it.in_doubt, "{it:?}");
                doubts += 1;
            }
        }
        assert!((1..500).contains(&doubts), "it was in doubt for {doubts} ticks");
    }
}

#[test]
fn an_older_alarm_that_stands_is_not_doubted_for_one_that_was_removed() {
    let mut network = Network::ring(3, &[1]);
    spread(&mut network, (0, None), &[insert(ALARMS, "DOOR"), insert(ALARMS, "GAS")]);
    for _ in 0..5 {
        spread(&mut network, (1, None), &[remove(ALARMS, "GAS")]);
        assert_eq!(network.shown(2, ALARMS), sure(elements(&["DOOR"])));
        spread(&mut network, (0, None), &[insert(ALARMS, "GAS")]);
    }
}

#[test]
fn a_set_rests_on_every_bridge_that_has_a_part_in_it_whoever_wrote_last() {
    let mut network = Network::ring(3, &[1]);
    spread(&mut network, (0, Some(7)), &[insert(ALARMS, "GAS"), insert(ALARMS, "DOOR")]);
    spread(&mut network, (2, Some(8)), &[insert(ALARMS, "FOG")]);
    spread(&mut network, (0, None), &[remove(ALARMS, "DOOR"), set("p001/r", 1)]);
    assert_eq!(standing(&network, ALARMS, &[7, 8]).is_stale, Some(false));
    assert_eq!(standing(&network, "p001/r", &[]).is_stale, None);
    for (current, dead) in [(7, 2), (8, 0)] {
        let Standing { is_stale, unheard, .. } = standing(&network, ALARMS, &[current]);
        assert_eq!((is_stale, Vec::from_iter(unheard.iter())), (Some(true), vec![id(dead)]));
    }
    spread(&mut network, (0, Some(7)), &[mark(ALARMS)]);
    spread(&mut network, (0, None), &[remove(ALARMS, "GAS")]);
    assert_eq!(standing(&network, ALARMS, &[7, 8]).is_stale, Some(true));
    spread(&mut network, (0, Some(7)), &[insert(ALARMS, "GAS")]);
    assert_eq!(standing(&network, ALARMS, &[7, 8]).is_stale, Some(false));
}

#[test]
fn a_counter_that_is_marked_is_stale_until_its_author_adds_again() {
    let mut network = Network::ring(2, &[1]);
    for (update, is_stale) in
        [(add("p001/n", 1), None), (mark("p001/n"), Some(true)), (add("p001/n", 1), None)]
    {
        spread(&mut network, (0, None), &[update]);
        assert_eq!(standing(&network, "p001/n", &[]).is_stale, is_stale);
    }
}

#[test]
fn a_reading_from_a_fast_clock_is_not_fresh_when_its_date_comes_round() {
    let mut network = Network::ring(2, &[1]);
    let update = [measure("p001/r", None, Some(60))];
    network.nodes[0].clock_ahead = Duration::from_secs(300);
    network.write(0, &update);
    network.nodes[0].clock_ahead = Duration::ZERO;
    for _ in 0..40 {
        network.run(5.0);
        spread(&mut network, (0, None), &[set("p001/other", 1)]);
        assert_eq!(standing(&network, "p001/r", &[]).is_stale, Some(true));
    }
    spread(&mut network, (0, None), &update);
    assert_eq!(standing(&network, "p001/r", &[]).is_stale, Some(false));
}

#[test]
fn a_reading_from_a_fast_clock_is_stale_to_a_reader_that_restarts_at_its_date() {
    let mut network = Network::ring(2, &[1]);
    network.nodes[0].clock_ahead = Duration::from_secs(300);
    network.write(0, &[measure("p001/r", None, Some(60))]);
    network.run(290.0);
    network.restart(1);
    network.run(15.0);
    assert_eq!(standing(&network, "p001/r", &[]).is_stale, Some(true), "it is five minutes old");
}

#[test]
fn each_list_of_sessions_is_dated_after_the_last_whatever_the_clock_did() {
    let mut network = Network::ring(2, &[1]);
    let list = |it: &Network| listed(&it.nodes[0].replica.view(), "p001");
    for (session, behind_s) in [(1, 0), (2, 600), (3, 1200), (4, 0)] {
        network.nodes[0].clock_behind = Duration::from_secs(behind_s);
        let (last, now) = (list(&network), Timestamp(network.now().wall.0 - behind_s * 1000));
        network.write(0, &[listing("p001", &[session].into(), &last, now)]);
        assert!(list(&network).written > last.written);
        assert_eq!(list(&network).sessions, [session].into());
    }
}

#[test]
fn a_lost_disk_leaves_a_gap_from_its_last_known_write_and_a_restart_leaves_none() {
    for (is_lost, restarts) in [(false, true), (true, false), (true, true)] {
        let mut network = Network::ring(3, &[1]);
        spread(&mut network, (0, None), &[set("p001/r", 0)]);
        let last = network.now().wall;
        spread(&mut network, (0, None), &[set("p001/r", 1)]);
        is_lost.then(|| network.restart_on(0, Disk::default()));
        // The new disk signs in its first turn.
        network.tick();
        let first = network.now().wall;
        network.run(20.0);
        restarts.then(|| network.restart(0));
        (2..6).for_each(|it| spread(&mut network, (0, None), &[set("p001/r", it)]));
        let coverage = coverage(&mut network, None);
        assert_eq!(spans(&coverage), Vec::from_iter(is_lost.then_some((last, first))));
        assert!(coverage.absent.is_empty());
    }
}

#[test]
fn a_lost_disk_leaves_a_gap_though_its_successor_writes_nothing_or_nobody_heard_it() {
    for was_heard in [true, false] {
        let mut network = Network::ring(3, &[1]);
        let links = network.links();
        was_heard.then(|| spread(&mut network, (0, None), &[set("p001/r", 1)]));
        network.cut_off(|node| node == 0);
        let lost = network.now().wall;
        spread(&mut network, (0, None), &[set("p001/r", 90)]);
        network.restart_on(0, Disk::default());
        network.link(links);
        network.run(30.0);
        let (spans, now) = (spans(&coverage(&mut network, None)), network.now().wall);
        assert!(
            matches!(spans[..], [(from, to)] if from <= lost && lost <= to && to < now),
            "{spans:?}"
        );
    }
}

#[test]
fn a_start_on_an_unset_clock_leaves_a_gap_until_that_is_set() {
    for (is_lost, session) in [(true, None), (false, Some(7)), (false, None)] {
        let mut network = Network::ring(3, &[1]);
        let last = network.now().wall;
        let list = listing("p001", &[7].into(), &Default::default(), last);
        spread(&mut network, (0, session), &[set("p001/r", 1), list]);
        let disk = if is_lost { Disk::default() } else { network.nodes[0].disk.clone() };
        network.restart_on(0, disk);
        network.nodes[0].unset_by = Duration::from_secs(20 * 365 * 86_400);
        network.nodes[0].clock_behind = network.nodes[0].unset_by;
        network.write(0, &[set("p001/other", 2)]);
        network.run(20.0);
        let set_at = network.now().wall;
        network.nodes[0].unset_by = Duration::ZERO;
        network.run(20.0);
        let spans = Vec::from_iter(
            spans(&coverage(&mut network, None))
                .iter()
                .map(|it| (it.0, it.1.since(set_at).as_secs())),
        );
        assert_eq!(spans, vec![(last, 0); 1 + usize::from(is_lost)]);
    }
}

#[test]
fn a_span_that_lacks_what_a_slow_clock_wrote_in_it_has_a_gap_however_often_that_happens() {
    let mut network = Network::ring(2, &[1]);
    let gaps = |network: &mut Network, from| {
        let query = Query { from, ..Query::of("p001/r", Some(id(0))) };
        network.coverage(1, &query, None).gaps()
    };
    let mut lost = Vec::new();
    for _ in 0..70 {
        spread(&mut network, (0, None), &[set("p001/r", 1)]);
        let from = network.now().wall;
        let node = &mut network.nodes[0];
        (node.unset_by, node.clock_behind) = (Duration::from_secs(3600), Duration::from_secs(3600));
        network.write(0, &[set("p001/r", 2)]);
        network.run(3.0);
        assert!(gaps(&mut network, from).iter().any(|it| (it.from, it.to.0) == (from, u64::MAX)));
        network.nodes[0].unset_by = Duration::ZERO;
        network.run(3.0);
        lost.push(from);
    }
    assert!(lost.into_iter().all(|from| gaps(&mut network, from).iter().any(|it| it.from == from)));
    assert_eq!([Timestamp(0), network.now().wall].map(|it| gaps(&mut network, it).len()), [64, 0]);
}

#[test]
fn a_write_that_a_slow_clock_dates_just_after_a_start_is_in_its_true_span_or_a_gap() {
    for slow_by_s in [0, 25] {
        let mut network = Network::ring(2, &[1]);
        spread(&mut network, (0, None), &[set("p001/r", 1)]);
        network.run(45.0);
        let exported_to = network.now().wall;
        network.run(9.0);
        network.restart(0);
        set_slow(&mut network, slow_by_s);
        // It does not know the fleet's time until it is live.
        network.nodes[0].is_isolated = true;
        network.write(0, &[set("p001/r", 2)]);
        network.run(3.0);
        assert_ne!(found_from(&mut network, exported_to), (0, 0));
        (network.nodes[0].is_isolated, network.nodes[0].is_time_confirmed) = (false, Some(true));
        network.run(30.0);
        assert_eq!(
            found_from(&mut network, exported_to),
            if slow_by_s == 0 { (1, 0) } else { (0, 1) }
        );
    }
}

/// The updates and the gaps of p001's key from a time on, at the other node.
fn found_from(network: &mut Network, from: Timestamp) -> (usize, usize) {
    let query = Query { from, ..Query::of("p001/r", Some(id(0))) };
    let coverage = network.coverage(1, &query, None);
    (local(network, 1, &query).len(), coverage.gaps().len())
}

fn set_slow(network: &mut Network, by_s: u64) {
    let node = &mut network.nodes[0];
    (node.unset_by, node.clock_behind) = (Duration::from_secs(by_s), Duration::from_secs(by_s));
}

#[test]
fn what_a_slow_clock_wrote_is_in_its_true_span_or_a_gap_though_it_never_fell_behind_its_last_write()
{
    for (slow_s, is_confirmed, found) in
        [(3600, true, (1, 0)), (20, true, (1, 0)), (20, false, (1, 0)), (3600, false, (0, 1))]
    {
        let mut network = Network::ring(2, &[1]);
        set_slow(&mut network, slow_s);
        network.nodes[0].is_time_confirmed = Some(is_confirmed);
        network.run(1.0);
        let from = network.now().wall;
        for _ in 0..2 {
            network.write(0, &[set("p001/other", 2)]);
            network.run(10.0);
        }
        network.write(0, &[set("p001/r", 2)]);
        network.run(3.0);
        let from = from.after(Duration::from_secs(19));
        assert_eq!(found_from(&mut network, from), found, "{slow_s} s slow");
        set_slow(&mut network, 0);
        network.run(5.0);
        assert_eq!(found_from(&mut network, from), found, "{slow_s} s slow, and put right");
        let now = network.now().wall;
        assert_eq!(found_from(&mut network, now), (0, 0));
    }
}

#[test]
fn a_small_step_back_dates_no_batch_before_the_last() {
    let mut network = Network::ring(2, &[1]);
    let from = network.now().wall;
    network.write(0, &[set("p001/r", 1)]);
    set_slow(&mut network, 25);
    network.write(0, &[set("p001/r", 2)]);
    network.run(20.0);
    assert_eq!(found_from(&mut network, from), (2, 0));
}

#[test]
fn a_lost_disks_gap_is_listed_by_when_its_member_is_no_longer_absent() {
    lose_a_disk_with_an_unheard_write(Network::ring(3, &[1]));
}

#[test]
fn a_lost_disks_gap_is_listed_in_time_for_a_member_whose_key_was_replaced() {
    let mut network = Network::ring(3, &[1]);
    spread(&mut network, (0, None), &[set("p001/r", 0)]);
    give_a_new_key(&mut network);
    (0..3).for_each(|node| network.restart(node));
    network.run(30.0);
    lose_a_disk_with_an_unheard_write(network);
}

#[test]
fn an_export_looks_for_the_outage_of_a_key_that_was_deleted_later_also_after_a_lost_disk() {
    let mut network = Network::ring(3, &[1]);
    let list = listing("p001", &[1].into(), &Default::default(), network.now().wall);
    spread(&mut network, (0, None), &[list, set("p001/plant/note", 1), set("p001/old/gas", 1)]);
    spread(&mut network, (0, Some(1)), &[set("p001/plant/gas", 1)]);
    spread(&mut network, (0, None), &[delete("p001/old/gas")]);
    let to = network.now().wall;
    network.run(1.0);
    spread(&mut network, (0, None), &[delete("p001/plant/gas"), set("p001/plant/note", 2)]);
    for _ in 0..2 {
        let export = Query { is_prefix: true, to, ..Query::of("p001/", Some(id(0))) };
        let sequels = export.sequels(&network.nodes[1].replica.view());
        let keys = Vec::from_iter(sequels.iter().map(|it| &it.key));
        assert_eq!(keys, ["p001/", "p001/plant/gas", "p001/plant/note"]);
        network.restart_on(0, Disk::default());
        network.run(60.0);
    }
}

#[test]
fn a_view_that_is_kept_current_names_each_member_that_has_written_a_list_of_sessions() {
    let mut network = Network::ring(3, &[1]);
    let mut view = network.nodes[2].replica.view();
    spread(&mut network, (1, None), &[set("p002/a/$sessions", 1), set("fleet/$sessions", 1)]);
    network.nodes[2].replica.update(&mut view);
    assert!(listers(&view).is_empty());
    let list = listing("p001", &[1].into(), &Default::default(), network.now().wall);
    spread(&mut network, (0, None), &[list]);
    network.nodes[2].replica.update(&mut view);
    assert_eq!(Vec::from_iter(listers(&view).iter()), [id(0)]);
    assert_eq!(listers(&view), listers(&network.nodes[2].replica.view()));
}

#[test]
fn an_export_reads_on_to_the_last_deletion_in_a_folder_whose_deleted_names_were_dropped() {
    for loses_a_disk in [false, true] {
        let mut network = Network::ring(3, &[1]);
        let list = listing("p001", &[1].into(), &Default::default(), network.now().wall);
        spread(&mut network, (0, None), &[list]);
        spread(&mut network, (0, Some(1)), &[set("p001/plant/gas", 1)]);
        let to = network.now().wall;
        network.run(1.0);
        let deleted_at = network.now().wall;
        spread(&mut network, (0, None), &[delete("p001/plant/gas")]);
        for half in [0..6000, 6000..12_000] {
            let keys = Vec::from_iter(half.map(|it| format!("p001/events/{it}")));
            spread(&mut network, (0, None), &Vec::from_iter(keys.iter().map(|it| set(it, 1))));
            if !loses_a_disk {
                spread(&mut network, (0, None), &Vec::from_iter(keys.iter().map(|it| delete(it))));
            }
        }
        if loses_a_disk {
            network.restart_on(0, Disk::default());
        }
        network.run(60.0);
        let view = network.nodes[1].replica.view();
        assert!(view.keys("p001/plant/", "", 1).is_empty(), "the name is still kept");
        let end = |prefix, to| {
            let export = Query { is_prefix: true, to, ..Query::of(prefix, Some(id(0))) };
            export.sequels(&view).iter().map(|it| it.to).find(|it| it.0 < u64::MAX)
        };
        assert!(end("p001/", to) >= Some(deleted_at) && end("p001/plant/", to) >= Some(deleted_at));
        assert_eq!([end("p001/other/", to), end("p001/", network.now().wall)], [None; 2]);
    }
}

fn lose_a_disk_with_an_unheard_write(mut network: Network) {
    let links = network.links();
    spread(&mut network, (0, None), &[set("p001/r", 1)]);
    network.cut_off(|node| node == 0);
    spread(&mut network, (0, None), &[set("p001/r", 90)]);
    network.restart_on(0, Disk::default());
    network.link(links);
    for step in 0..450 {
        // It catches up only once it is live, which may be long after it is in reach.
        network.nodes[0].is_isolated = step < 300;
        network.run(0.1);
        assert!(
            !spans(&coverage(&mut network, None)).is_empty(),
            "90 is neither listed nor in a gap"
        );
    }
    assert!(coverage(&mut network, None).absent.is_empty());
}

#[test]
fn a_member_that_has_left_has_a_gap_whatever_its_clock_said() {
    for ahead_s in [0, 20, 40, 600] {
        let mut network = Network::ring(3, &[1]);
        network.nodes[0].clock_ahead = Duration::from_secs(ahead_s);
        network.write(0, &[set("p001/r", 1)]);
        network.run(5.0);
        network.cut_off(|node| node == 0);
        network.write(0, &[set("p001/r", 90)]);
        let mut roster = Roster::clone(&network.roster);
        roster.members[0].standing = tidewatch_fleet::Standing::Removed;
        roster.epoch += 1;
        network.roster = Arc::new(roster);
        network.run(1.0);
        let (lost, left) = (reading(&network, 0, "p001/r").time, network.now().wall);
        let spans = spans(&coverage(&mut network, Some(left)));
        assert!(matches!(spans[..], [(from, to)] if from <= lost && lost <= to && to.0 < u64::MAX));
    }
}

#[test]
fn a_retired_keys_last_writes_are_in_a_gap_until_they_have_come() {
    let mut network = Network::ring(3, &[1]);
    let links = network.links();
    spread(&mut network, (0, None), &[set("p001/r", 1)]);
    network.cut_off(|node| node == 0);
    spread(&mut network, (0, None), &[set("p001/r", 90)]);
    give_a_new_key(&mut network);
    (1..3).for_each(|node| network.restart(node));
    network.link(links);
    network.run(30.0);
    assert_eq!(network.read(1, "p001/r"), register(1));
    assert_eq!(spans(&coverage(&mut network, None)).len(), 1);
    network.restart(0);
    network.run(30.0);
    assert_eq!(network.read(1, "p001/r"), register(90));
    assert_eq!(spans(&coverage(&mut network, None)), []);
}

#[test]
fn a_set_stays_tied_to_its_bridge_when_another_member_removes_the_newest_element() {
    let mut network = Network::ring(3, &[1]);
    spread(&mut network, (0, Some(7)), &[insert(ALARMS, "OIL")]);
    spread(&mut network, (1, None), &[remove(ALARMS, "OIL")]);
    // Long enough for each member to drop what it no longer needs.
    network.run(600.0);
    assert_eq!(reading(&network, 2, ALARMS).sessions, [(id(0), 7)]);
    spread(&mut network, (0, None), &[insert(ALARMS, "GAS")]);
    assert_eq!(reading(&network, 2, ALARMS).sessions, [(id(0), 7)]);

    spread(&mut network, (1, None), &[remove(ALARMS, "GAS")]);
    spread(&mut network, (2, None), &[delete(ALARMS)]);
    assert!(network.nodes[1].replica.view().get(ALARMS).is_none());
    spread(&mut network, (2, None), &[insert(ALARMS, "FIRE")]);
    assert_eq!(reading(&network, 1, ALARMS).sessions, []);
}
