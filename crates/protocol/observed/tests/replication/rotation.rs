//! A key has no say over what came after it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewatch_fleet::{IncarnationId, Roster, SecretKey, Timestamp, trial};
use tidewatch_observed::state::batch::{Batch, Op, Step, Trace};
use tidewatch_observed::state::contribution::Contribution;
use tidewatch_observed::state::dictionary::Owner;
use tidewatch_observed::state::entry::Takes;
use tidewatch_observed::state::holding::BRANCHES_MAX;
use tidewatch_observed::state::pack::Unpack;
use tidewatch_observed::state::snapshot::{Seal, Snapshot};
use tidewatch_observed::state::tag::{Dot, Tag};
use tidewatch_observed::state::vector::{
    self, KeyId, Place, SEQUENCE_MAX, STARTS_MAX, VersionVector,
};
use tidewatch_observed::{IdempotencyKey, Source, compose, record};

use super::network::{Disk, Network, Node, id};
use super::*;

/// To member 0, from its next start.
pub fn give_a_new_key(network: &mut Network) {
    let mut roster = Roster::clone(&network.roster);
    let member = &mut roster.members[0];
    let key = SecretKey::from_seed([9 + member.former_keys.len() as u8; 32]);
    member.former_keys.push(std::mem::replace(&mut member.key, key.public()));
    network.roster = Arc::new(roster);
    network.keys.insert(0, key);
}

/// Member 0 has written under its first key and its second. Member 1 is a liar.
fn rotated() -> Network {
    let mut network = Network::ring(3, &[1]);
    network.write(0, &[add("p001/n", 1), set("p001/r", 1), insert("p001/s", "old")]);
    network.settle(all, 5);
    give_a_new_key(&mut network);
    network.run(2.0);
    (0..3).for_each(|node| network.restart(node));
    network.write(0, &[add("p001/n", 10), set("p001/r", 2), insert("p001/s", "new")]);
    network.settle(all, 10);
    network
}

/// Signed with the retired key at the end of time, and claiming to have seen all of `streams`.
fn late_snapshot(
    network: &Network,
    streams: Vec<IncarnationId>,
    updates: &[Update],
) -> Option<Snapshot> {
    let (start, nothing) = (streams[0], Contribution::default());
    let batch = compose((id(0), "p001"), &nothing, Timestamp(u64::MAX), updates, |_| Vec::new());
    let written = nothing.fold(Owner::Checked, start, &batch.unwrap().pack()).unwrap();
    let sign = |it| Snapshot::sign(&network.crypto, &trial::member_key(0), id(0), start, it);
    let pages = written.pages().map(|page| (page.id(), page.clone())).collect();
    let mut manifest = sign(written).manifest();
    let places = streams.into_iter().map(|start| Place { start, sequence: SEQUENCE_MAX });
    manifest.vector = VersionVector::of(places.collect()).ok()?;
    let forged = manifest.assemble(Owner::Checked, &pages, &Arc::default()).ok()?;
    Some(sign(forged.contribution().clone()))
}

/// The liar vouches for these snapshots, and serves them from its disk.
fn bring_in(network: &mut Network, snapshots: Vec<Snapshot>) {
    let vouched: BTreeSet<_> = snapshots.iter().map(|it| (id(0), it.seal.content.half())).collect();
    let mut disk = network.nodes[1].disk.clone();
    disk.log.extend(snapshots.iter().map(|it| record::snapshot(it, &BTreeMap::new())));
    network.restart_on(1, disk);
    network.vouched = Arc::new(vouched);
    network.run(60.0);
}

fn retired_streams(first: u64, count: usize) -> impl Iterator<Item = IncarnationId> {
    (first..).take(count).map(|it| vector::stream(&trial::member_key(0).public(), it))
}

#[test]
fn a_new_key_adds_to_what_the_old_one_wrote_and_can_take_it_away() {
    let mut network = rotated();
    let read = |network: &Network| ["p001/n", "p001/r", "p001/s"].map(|key| network.read(2, key));
    assert_eq!(read(&network), [counter(11), register(2), elements(&["new", "old"])]);
    network.write(0, &[delete("p001/n"), delete("p001/r"), remove("p001/s", "old")]);
    network.settle(all, 10);
    assert_eq!(read(&network), [None, None, elements(&["new"])]);
}

#[test]
fn a_retired_key_neither_erases_nor_silences_its_successor() {
    // They have too many streams for their author to join them.
    outlast_a_retired_keys_branches_of(STARTS_MAX);
}

#[test]
fn a_retired_key_does_not_erase_its_successor_with_branches_that_the_successor_can_join() {
    outlast_a_retired_keys_branches_of(2);
}

fn outlast_a_retired_keys_branches_of(streams: usize) {
    let mut network = rotated();
    let (successor, updates) = (network.nodes[0].stream(), [set("p001/r", -1), set("p001/s", -1)]);
    let mut claims = vec![
        vec![successor],
        retired_streams(0, STARTS_MAX - 1).chain([successor]).collect(),
        retired_streams(0, STARTS_MAX).collect(),
    ];
    let branches = (1..=BRANCHES_MAX as u64).map(|it| retired_streams(it << 20, streams));
    claims.extend(branches.map(Vec::from_iter));
    let snapshots =
        claims.into_iter().filter_map(|streams| late_snapshot(&network, streams, &updates));
    // The liar's own disk does not check signatures, so it may hold what nobody else would.
    let (of_successor, own): (Vec<_>, _) =
        snapshots.partition(|it| it.manifest().vector.reached(successor) > 0);
    bring_in(&mut network, own);
    assert!(streams < STARTS_MAX || network.nodes[2].replica.view().roots().count() > BRANCHES_MAX);
    of_successor.into_iter().for_each(|it| bring_in(&mut network, vec![it]));

    for value in [3, 4] {
        assert_eq!(network.read(2, "p001/r"), register(value - 1));
        network.restart(0);
        network.write(0, &[set("p001/r", value), add("p001/new", 1)]);
        network.run(20.0);
    }
    assert_eq!(network.read(2, "p001/new"), counter(2));
    assert_eq!(network.shown(2, "p001/s"), sure(elements(&["new", "old"])));
}

#[test]
fn a_retired_keys_tombstone_does_not_make_its_successors_alarm_impossible_to_clear() {
    for clear in [remove("fleet/s", "A1"), delete("fleet/s")] {
        let mut network = rotated();
        network.write(0, &[insert("fleet/s", "A1")]);
        network.settle(all, 10);
        let runs = network.nodes[0].disk.log.iter().rev();
        let mut runs = runs.filter_map(|it| record::decode(it)?.0.as_run().cloned());
        let run = runs.find(|it| it.author == id(0)).unwrap();
        let (batch, _) = Batch::unpack(&mut Unpack(&run.batches)).unwrap();
        let place = Place { start: run.start, sequence: run.after + 1 };
        let tags = (0..4).map(|at| Dot { place, nonce: batch.nonce.wrapping_add(at) });
        let tags = tags.map(|dot| (Tag { author: id(0), dot }, Takes::ALL)).collect();

        let (nothing, start) = (Contribution::default(), retired_streams(0, 1).next().unwrap());
        let updates = [remove("fleet/s", "")];
        let mut lie =
            compose((id(0), "p001"), &nothing, Timestamp(0), &updates, |_| vec![]).unwrap();
        lie.steps.push(Step::Apply(0, Op::Bury(tags)));
        let lie = nothing.fold(Owner::Checked, start, &lie.pack()).unwrap();
        let lie = Snapshot::sign(&network.crypto, &trial::member_key(0), id(0), start, lie);
        bring_in(&mut network, vec![lie]);
        assert_eq!(network.read(2, "fleet/s"), elements(&["A1"]));
        network.write(2, &[clear]);
        assert_ne!(network.read(2, "fleet/s"), elements(&["A1"]));
    }
}

/// Member 0 writes `update` twice, and the second time only its own disk has it. Under a new key it
/// takes that away, and once this has spread it loses the disk.
fn read_once_the_write_that_was_taken_is_lost(update: Update, taking: Update) -> Option<Content> {
    let (mut network, update) = (Network::ring(3, &[1]), [update]);
    network.write(0, &update);
    network.settle(all, 5);
    network.run(2.0);
    let links = network.links();
    network.link(Vec::new());
    network.write(0, &update);
    give_a_new_key(&mut network);
    (0..3).for_each(|node| network.restart(node));
    network.write(0, &[taking]);
    network.link(links);
    network.run(30.0);
    network.restart_on(0, Disk::default());
    network.run(10.0);
    network.read(2, &update[0].key)
}

#[test]
fn what_a_new_key_took_away_stays_away_though_the_old_keys_last_write_is_lost() {
    for key in ["p001/k", "fleet/k"] {
        let stories = [
            (set(key, 1), delete(key)),
            (add(key, 1), delete(key)),
            (insert(key, "A1"), delete(key)),
            (insert(key, "A1"), remove(key, "A1")),
        ];
        let read = stories.map(|it| read_once_the_write_that_was_taken_is_lost(it.0, it.1));
        assert_eq!(read, [None, None, None, elements(&[])], "{key}");
    }
}

/// Member 0 writes, and its key is retired. With `is_honest` it had gone on to a second batch, which
/// only member 1 holds. Otherwise a thief signs that batch afterwards, and member 1 is its accomplice.
/// Gives what member 1 brings, what member 2 then reads, and whether it says that something came late.
fn brought_late(is_honest: bool) -> (Seal, Option<Content>, bool) {
    let mut network = Network::ring(3, &[1]);
    network.run(10.0);
    network.write(0, &[set("p001/r", 1)]);
    network.settle(all, 5);
    network.run(2.0);
    let last = |network: &Network| Snapshot::clone(&network.nodes[0].replica.view().snapshots()[0]);
    network.link(Vec::new());
    let (first, time) = (last(&network), network.now().wall);
    let late = if is_honest {
        network.write(0, &[set("p001/r", 2)]);
        last(&network)
    } else {
        let (start, own) = (first.seal.place.start, first.contribution());
        let batch = compose((id(0), "p001"), own, time, &[set("p001/r", 2)], |_| vec![]).unwrap();
        let forged = own.fold(Owner::Checked, start, &batch.pack()).unwrap();
        Snapshot::sign(&network.crypto, &trial::member_key(0), id(0), start, forged)
    };
    give_a_new_key(&mut network);
    network.restart_on(0, Disk::default());
    network.restart(2);
    network.link(vec![(0, 1), (0, 2), (1, 2)]);
    let seal = late.seal;
    let is_late = |it: &Network| it.nodes[2].replica.late_arrivals(it.uptime).contains(id(0));
    network.run(150.0);
    assert!(!is_late(&network));
    bring_in(&mut network, vec![late]);
    (seal, network.read(2, "p001/r"), is_late(&network))
}

#[test]
fn a_thiefs_snapshot_can_be_the_very_bytes_of_a_saved_one_that_must_be_taken() {
    let (honest, forged) = (brought_late(true), brought_late(false));
    assert_eq!((honest.0, honest.1), (forged.0, register(2)));
}

#[test]
fn a_late_snapshot_of_a_retired_key_is_said_to_be_late_whether_it_is_honest_or_a_thiefs() {
    assert_eq!([true, false].map(|is_honest| brought_late(is_honest).2), [true, true]);
}

pub fn either(values: &[i64]) -> Shown {
    Shown::Either(values.iter().copied().map(Value::Int).collect())
}

pub fn set_in_doubt(all: &[&str], doubted: &[&str]) -> Shown {
    let doubted = doubted.iter().map(|&it| Value::Text(it.into()));
    Shown::Doubted(elements(all).unwrap(), doubted.collect())
}

pub fn counter_in_doubt(sum: i128) -> Shown {
    Shown::Doubted(Content::Counter(sum), Vec::new())
}

fn switch_key(network: &mut Network) {
    give_a_new_key(network);
    (0..3).for_each(|node| network.restart(node));
}

fn rest(network: &mut Network) {
    network.run(10.0);
    network.settle(all, 60);
}

/// Member 0 has made the `first` writes under its old key and the `second` under its new one. It is
/// then put back to between them, and makes the `third` under the old key before it switches again.
fn put_back_across_a_new_key([first, second, third]: [&[Update]; 3]) -> Network {
    let mut network = Network::ring(3, &[1]);
    network.vouches_at_once = true;
    network.write(0, first);
    rest(&mut network);
    let (backup, links) = (network.nodes[0].disk.clone(), network.links());
    switch_key(&mut network);
    network.write(0, second);
    rest(&mut network);
    network.cut_off(|node| node == 0);
    let new_key = network.keys.remove(&0).unwrap();
    network.restart_on(0, backup);
    network.write(0, third);
    network.keys.insert(0, new_key);
    network.restart(0);
    network.link(links);
    rest(&mut network);
    network
}

#[test]
fn what_is_saved_on_a_backup_from_before_a_new_key_is_shown_in_doubt_beside_what_that_key_wrote() {
    for owner in ["p001", "fleet"] {
        let keys = ["r", "s", "n", "gone", "left"].map(|it| format!("{owner}/{it}"));
        let [r, s, n, gone, left] = &keys;
        let mut network = put_back_across_a_new_key([
            &[set(r, 1), insert(s, "A"), insert(s, "B"), add(n, 1), set(gone, 1), set(left, 1)],
            &[set(r, 2), remove(s, "A"), remove(s, "B"), delete(n), delete(gone), set(left, 2)],
            &[set(r, 3), insert(s, "A"), add(n, 7), set(gone, 3)],
        ]);
        let (alarm, sum) = (set_in_doubt(&["A"], &["A"]), counter_in_doubt(7));
        let mut saved = [either(&[2, 3]), alarm, sum, either(&[3]), sure(register(2))];
        for taken in [None, Some([delete(r), remove(s, "A"), delete(n), set(gone, 4)])] {
            if let Some(taken) = taken {
                network.write(0, &taken);
                saved[..4].clone_from_slice(&[None, elements(&[]), None, register(4)].map(sure));
            }
            for _ in 0..2 {
                rest(&mut network);
                assert_eq!(keys.each_ref().map(|key| network.shown(2, key)), saved);
                network.restart(0);
                network.write(0, &[set("p001/other", 1)]);
            }
        }
    }
}

#[test]
fn a_removal_on_a_backup_from_before_a_new_key_puts_what_that_key_inserted_in_doubt() {
    let writes = [[set("p001/r", 1)], [insert("p001/s", "A")], [remove("p001/s", "A")]];
    let network = put_back_across_a_new_key(writes.each_ref().map(|it| &it[..]));
    assert_eq!(network.shown(2, "p001/s"), set_in_doubt(&["A"], &["A"]), "the removal is lost");
}

#[test]
fn a_late_write_of_a_retired_keys_brings_back_no_unit_after_a_lost_disk() {
    let measure = |unit: &str| {
        let source = Source { unit: Some(unit.into()), ..Source::default() };
        [Update { key: "fleet/power".into(), action: Action::Measure(Value::Int(1), source) }]
    };
    let mut network = Network::ring(3, &[1]);
    network.vouches_at_once = true;
    let links = network.links();
    network.cut_off(|node| node == 2);
    network.write(0, &measure("kW"));
    network.run(10.0);
    network.link(vec![(0, 2)]);
    give_a_new_key(&mut network);
    (1..3).for_each(|node| network.restart(node));
    for update in [measure("MW"), [set("fleet/power", 6)]] {
        network.restart_on(0, Disk::default());
        network.run(60.0);
        network.write(0, &update);
        network.run(10.0);
    }
    network.link(links);
    rest(&mut network);
    let unit = network.nodes[2].replica.view().get("fleet/power").unwrap().source.unit;
    assert_eq!(unit.as_deref(), Some("MW"), "the retired key's unit is back");
}

/// Member 0 goes back to `backup` and its old key in a cut, and makes each batch in a start of its own.
fn put_back(network: &mut Network, backup: &Disk, starts: &[&[Update]]) {
    let (links, new_key) = (network.links(), network.keys.remove(&0).unwrap());
    network.cut_off(|node| node == 0);
    network.restart_on(0, backup.clone());
    for updates in starts {
        network.write(0, updates);
        network.run(1.0);
        network.restart(0);
    }
    network.keys.insert(0, new_key);
    network.restart(0);
    network.link(links);
    rest(network);
}

/// Gives member 0's disk from before its new key.
fn with_a_new_key(second: &[Update]) -> (Network, Disk) {
    let mut network = Network::ring(3, &[1]);
    network.vouches_at_once = true;
    network.write(0, &[set("p001/other", 1)]);
    rest(&mut network);
    let backup = network.nodes[0].disk.clone();
    switch_key(&mut network);
    network.write(0, second);
    rest(&mut network);
    (network, backup)
}

#[test]
fn every_start_on_a_backup_from_before_a_new_key_adds_once_and_puts_what_it_takes_away_in_doubt() {
    for owner in ["p001", "fleet"] {
        let keys = ["r", "s", "n", "anew"].map(|it| format!("{owner}/{it}"));
        let [r, s, n, anew] = &keys;
        let second =
            [set(r, 1), delete(s), insert(s, "A"), insert(s, "B"), add(n, 1), delete(anew)];
        let (mut network, backup) = with_a_new_key(&second);
        let first = [delete(r), remove(s, "A"), insert(s, "C"), delete(n), add(n, 2), add(anew, 1)];
        put_back(&mut network, &backup, &[&first, &[insert(s, "D"), add(n, 4), add(anew, 2)]]);
        for _ in 0..2 {
            let read = keys.each_ref().map(|key| network.shown(2, key));
            let alarms = set_in_doubt(&["A", "B", "C", "D"], &["A", "C", "D"]);
            assert_eq!(read, [either(&[1]), alarms, counter_in_doubt(7), counter_in_doubt(3)]);
            network.restart(0);
            network.write(0, &[set("p001/other", 2)]);
            rest(&mut network);
        }
    }
}

#[test]
fn a_removal_from_before_a_backup_takes_nothing_that_a_new_key_inserted_since() {
    let writes = [[remove("p001/s", "A")], [insert("p001/s", "A")], [set("p001/r", 1)]];
    let network = put_back_across_a_new_key(writes.each_ref().map(|it| &it[..]));
    assert_eq!(network.read(2, "p001/s"), elements(&["A"]));
}

#[test]
fn every_add_counts_however_often_a_node_is_put_back_to_one_retired_key() {
    let (mut network, backup) = with_a_new_key(&[set("p001/other", 2)]);
    for count in 1..=2 * BRANCHES_MAX as i128 {
        put_back(&mut network, &backup, &[&[add("p001/n", 1)]]);
        assert_eq!(network.read(2, "p001/n"), counter(count));
    }
}

#[test]
fn a_fork_that_a_new_key_signs_in_the_old_keys_stream_is_proven() {
    let mut network = rotated();
    let (start, key) = (retired_streams(0, 1).next().unwrap(), network.keys[&0].clone());
    for node in [1, 2] {
        let (nothing, updates) = (Contribution::default(), [set("p001/r", node as i64)]);
        let batch = compose((id(0), "p001"), &nothing, Timestamp(0), &updates, |_| vec![]).unwrap();
        let half = nothing.fold(Owner::Checked, start, &batch.pack()).unwrap();
        let half = Snapshot::sign(&network.crypto, &key, id(0), start, half);
        network.nodes[node].disk.log.push(record::snapshot(&half, &BTreeMap::new()));
        network.restart(node);
    }
    network.cut_off(|node| node == 0);
    network.run(30.0);
    assert!(network.nodes.iter().any(|node| !node.proofs.is_empty()));
}

#[test]
fn two_nodes_that_forked_one_retired_key_fall_quiet() {
    let mut network = Network::ring(3, &[]);
    network.vouches_at_once = true;
    network.twins.insert(1, 0);
    network.restart(1);
    (0..2).for_each(|node| network.write(node, &[add("p001/n", 1)]));
    give_a_new_key(&mut network);
    network.keys.insert(1, network.keys[&0].clone());
    (0..3).for_each(|node| network.restart(node));
    network.link(vec![(0, 2), (1, 2)]);
    let seals = |network: &mut Network| {
        network.run(60.0);
        Vec::from_iter(network.nodes[2].replica.view().snapshots().iter().map(|it| it.seal))
    };
    assert_eq!(seals(&mut network), seals(&mut network));
    assert_eq!(network.read(2, "p001/n"), counter(2));
}

#[test]
fn what_is_saved_on_a_backup_that_lacks_the_new_key_is_shown_in_doubt_under_the_next() {
    for owner in ["p001", "fleet"] {
        let keys = ["r", "s", "n", "gone", "anew", "left"].map(|it| format!("{owner}/{it}"));
        let [r, s, n, gone, anew, left] = &keys;
        let mut network = Network::ring(3, &[1]);
        network.vouches_at_once = true;
        network.write(0, &[set(r, 1), insert(s, "A"), add(n, 1), set(anew, 1), set(left, 1)]);
        rest(&mut network);
        let backup = network.nodes[0].disk.clone();
        switch_key(&mut network);
        network.write(0, &[set(r, 2), remove(s, "A"), insert(s, "B"), insert(s, "C"), delete(n)]);
        network.write(0, &[add(n, 20), set(gone, 2), delete(anew), set(left, 2)]);
        rest(&mut network);
        network.cut_off(|node| node == 0);
        network.keys.clear();
        network.restart_on(0, backup);
        network.write(0, &[set(r, 3), insert(s, "A"), remove(s, "B"), add(n, 7)]);
        network.write(0, &[delete(gone), set(anew, 3)]);
        for _ in 0..2 {
            switch_key(&mut network);
            network.link(vec![(0, 1), (1, 2), (2, 0)]);
            for _ in 0..2 {
                rest(&mut network);
                assert_eq!(
                    keys.each_ref().map(|key| network.shown(2, key)),
                    [
                        either(&[2, 3]),
                        set_in_doubt(&["A", "B", "C"], &["A", "B"]),
                        counter_in_doubt(27),
                        either(&[2]),
                        either(&[3]),
                        sure(register(2))
                    ]
                );
                network.restart(0);
                network.write(0, &[set("p001/other", 1)]);
            }
        }
    }
}

/// The second key deletes what the first wrote, and its last value has yet to be vouched for.
#[test]
fn a_new_key_brings_the_old_ones_last_writes_with_it_and_needs_no_vouch() {
    let mut network = Network::ring(3, &[1]);
    network.write(0, &[set("p001/r", 1)]);
    rest(&mut network);
    switch_key(&mut network);
    network.write(0, &[delete("p001/r")]);
    rest(&mut network);
    let links = network.links();
    network.cut_off(|node| node == 0);
    network.write(0, &[set("p001/r", 2), set("p001/done", 1)]);
    switch_key(&mut network);
    network.link(links);
    network.run(5.0);
    network.write(0, &[set("p001/other", 1)]);
    network.run(10.0);
    let shown = ["p001/other", "p001/r", "p001/done"].map(|key| network.read(2, key));
    assert_eq!(shown, [register(1), register(2), register(1)]);
}

#[test]
fn a_unit_that_a_new_key_took_away_stays_away_though_the_old_keys_last_write_is_lost() {
    for key in ["p001/pitch", "fleet/pitch"] {
        let measure = |unit: &str| {
            let source = Source { unit: Some(unit.into()), ..Source::default() };
            [Update { key: key.into(), action: Action::Measure(Value::Int(1), source) }]
        };
        let mut network = Network::ring(3, &[1]);
        network.write(0, &measure("deg"));
        rest(&mut network);
        let links = network.links();
        network.link(Vec::new());
        network.write(0, &[set(key, 2)]);
        switch_key(&mut network);
        network.write(0, &measure(""));
        network.link(links);
        for _ in 0..3 {
            network.run(30.0);
            assert_eq!(network.nodes[2].replica.view().get(key).unwrap().source.unit, None);
            network.restart_on(0, Disk::default());
            network.run(10.0);
            network.write(0, &[set(key, 3)]);
        }
    }
}

/// The second key's last batch has yet to be vouched for. The first key's alarm comes before it or after.
fn assert_a_batch_shows_whole_after_a_second_new_key(is_late: bool) {
    let mut network = Network::ring(3, &[1]);
    let links = network.links();
    network.write(0, &[insert("p001/alarms", "GAS")]);
    rest(&mut network);
    let first = network.nodes[1].replica.view().snapshots()[0].seal.content.half();
    network.vouched = Arc::new([(id(0), first)].into());
    switch_key(&mut network);
    network.cut_off(|node| node == 0);
    is_late.then(|| network.restart_on(0, Disk::default()));
    network.write(0, &[remove("p001/alarms", "GAS"), insert("p001/alarms", "GAS_HIGH")]);
    switch_key(&mut network);
    network.link(links);
    network.write(0, &[set("p001/other", 1)]);
    network.run(30.0);
    let shown = ["p001/other", "p001/alarms"].map(|key| network.read(2, key));
    assert_eq!(shown, [register(1), elements(&["GAS_HIGH"])], "half of a batch shows");
    network.vouches_at_once = true;
    rest(&mut network);
    assert_eq!(network.read(2, "p001/alarms"), elements(&["GAS_HIGH"]));
}

#[test]
fn a_batch_shows_whole_after_a_second_new_key() {
    assert_a_batch_shows_whole_after_a_second_new_key(false);
}

#[test]
fn a_batch_that_a_new_disk_took_before_it_had_the_first_keys_writes_shows_whole() {
    assert_a_batch_shows_whole_after_a_second_new_key(true);
}

/// The batch has no room for another tombstone that may be needless.
#[test]
fn a_batch_that_removes_thousands_of_elements_shows_whole_after_new_keys() {
    let mut network = Network::ring(3, &[1]);
    let links = network.links();
    network.write(0, &[insert("p001/alarms", "GAS")]);
    rest(&mut network);
    let first = network.nodes[1].replica.view().snapshots()[0].seal.content;
    network.vouched = Arc::new([(id(0), first.half())].into());
    switch_key(&mut network);
    network.cut_off(|node| node == 0);
    network.restart_on(0, Disk::default());
    let others = (0..2000).map(|it| remove("p001/alarms", &it.to_string()));
    let last = [remove("p001/alarms", "GAS"), insert("p001/alarms", "GAS_HIGH")];
    network.write(0, &Vec::from_iter(others.chain(last)));
    switch_key(&mut network);
    network.link(links);
    network.write(0, &[set("p001/other", 1)]);
    for _ in 0..750 {
        network.tick();
        let is_whole = |it| network.read(2, "p001/alarms") == elements(&[it]);
        assert!(is_whole("GAS") || is_whole("GAS_HIGH"), "half of a batch shows");
    }
    network.vouches_at_once = true;
    rest(&mut network);
    assert_eq!(network.read(2, "p001/alarms"), elements(&["GAS_HIGH"]));
}

#[test]
fn a_backups_unit_stays_away_though_its_node_gets_a_new_key_before_it_has_caught_up() {
    let measure = |unit: &str| {
        let source = Source { unit: Some(unit.into()), ..Source::default() };
        [Update { key: "p001/power".into(), action: Action::Measure(Value::Int(1), source) }]
    };
    let mut network = Network::ring(3, &[1]);
    network.vouches_at_once = true;
    network.write(0, &measure("kW"));
    let (backup, links) = (network.nodes[0].disk.clone(), network.links());
    network.write(0, &measure("MW"));
    rest(&mut network);
    network.cut_off(|node| node == 0);
    network.restart_on(0, backup);
    network.write(0, &[set("p001/power", 6)]);
    switch_key(&mut network);
    network.link(links);
    rest(&mut network);
    network.write(0, &[set("p001/power", 7)]);
    rest(&mut network);
    let unit = network.nodes[2].replica.view().get("p001/power").unwrap().source.unit;
    assert_eq!(unit.as_deref(), Some("MW"));
}

/// The old key's last batches are pushed once, before their vouch, and so many ticks pass between
/// two of the new key's.
#[test]
fn a_retired_keys_last_updates_spread_while_its_successor_goes_on_writing() {
    for (ticks, starts) in [3, 12, 50].into_iter().flat_map(|it| [(it, 0), (it, 3)]) {
        let mut network = Network::ring(4, &[1]);
        let (links, mut added) = (network.links(), 0);
        let mut write_for = |network: &mut Network, seconds: u64| {
            let until = network.uptime.as_secs() + seconds;
            while network.uptime.as_secs() < until {
                network.write(0, &[add("p001/n", 1), set("p001/r", added)]);
                (0..ticks).for_each(|_| network.tick());
                added += 1;
            }
        };
        network.write(0, &noise(0, 3000, 40, 1));
        write_for(&mut network, 5);
        network.run(3.0);
        network.cut_off(|node| node == 0);
        write_for(&mut network, if starts == 0 { 10 } else { 0 });
        // A few runs of several streams lead to the vouched snapshot only through others.
        for start in 0..starts {
            network.restart(0);
            network.write(0, &[set(&format!("p001/start {start}"), 1)]);
        }
        give_a_new_key(&mut network);
        (0..4).for_each(|node| network.restart(node));
        network.link(links);
        write_for(&mut network, 20);
        network.vouches_at_once = true;
        write_for(&mut network, 20);
        let old = KeyId::of(&trial::member_key(0).public());
        let held = |node: &Node| {
            let view = node.replica.view();
            view.snapshots().iter().map(|it| it.seal.place).find(|it| it.key() == old)
        };
        let held = Vec::from_iter(network.nodes.iter().map(held));
        assert_eq!(
            held, [held[0]; 4],
            "they are still on one disk, with {ticks} ticks and {starts} starts"
        );
    }
}

/// The thief copies the fingerprint of the new key's batch, or makes one of the number that a batch with no key set.
#[test]
fn a_thief_of_a_retired_key_has_no_batch_of_its_successors_taken_for_a_repeat() {
    for is_of_keyed in [true, false] {
        let mut network = Network::ring(3, &[1]);
        switch_key(&mut network);
        let key = IdempotencyKey::new("plant", "a secret of the client's");
        network.try_write_once(0, &[insert("p001/alarms", "GAS")], Some(key)).unwrap();
        network.run(1.0);
        network.write(0, &[set("p001/r", 7)]);
        rest(&mut network);

        let disk = network.nodes[0].disk.clone();
        let mut records = disk.history.values().chain([&disk.log]).flatten();
        let run = records.find_map(|it| record::decode(it)?.0.as_run().cloned()).unwrap();
        let mut batch = Batch::unpack(&mut Unpack(&run.batches)).unwrap().0;
        for step in &mut batch.steps {
            match step {
                Step::Apply(_, op @ Op::Insert(_)) => *op = Op::Delete(Trace::Left),
                Step::Apply(_, Op::Set(value, ..)) if !is_of_keyed => *value = Value::Int(7),
                _ => {}
            }
        }
        let (old, nothing) = (trial::member_key(0), Contribution::default());
        let start = vector::stream(&old.public(), 1);
        let forged = nothing.fold(Owner::Checked, start, &batch.pack()).unwrap();
        let forged = Snapshot::sign(&network.crypto, &old, id(0), start, forged);
        bring_in(&mut network, vec![forged]);
        rest(&mut network);
        let shown = ["p001/alarms", "p001/r"].map(|key| network.read(2, key));
        assert_eq!(shown, [elements(&["GAS"]), register(7)], "keyed: {is_of_keyed}");
    }
}

/// The thief does just what the old key's lost disk might have done.
#[test]
fn a_thief_that_guesses_an_idempotency_key_has_no_batch_of_its_successors_taken_for_a_repeat() {
    let [mut thief, mut network] = [1, 3].map(|members| Network::ring(members, &[]));
    network.link(vec![(0, 1), (1, 2), (2, 0)]);
    switch_key(&mut network);
    for it in [&mut thief, &mut network] {
        let key = IdempotencyKey::new("plant", "1");
        it.try_write_once(0, &[insert("p001/alarms", "GAS")], Some(key)).unwrap();
        rest(it);
    }
    thief.write(0, &[remove("p001/alarms", "GAS")]);
    let forged = thief.nodes[0].replica.view().snapshots()[0].clone();
    let (start, forged) = (forged.seal.place.start, forged.contribution().clone());
    let forged = Snapshot::sign(&network.crypto, &trial::member_key(0), id(0), start, forged);
    bring_in(&mut network, vec![forged]);
    assert_eq!(network.read(2, "p001/alarms"), elements(&["GAS"]), "the new key's alarm is gone");
}

#[test]
fn what_a_thief_of_a_retired_key_replaces_or_takes_away_is_shown_in_doubt_until_it_is_written_again()
 {
    let mut network = Network::ring(3, &[1]);
    let keys = ["p001/r", "p001/gone", "p001/s", "p001/n"];
    let [r, gone, s, n] = keys;
    network.write(0, &[set(r, 1), set(gone, 1), insert(s, "GAS"), insert(s, "FOG"), add(n, 5)]);
    rest(&mut network);
    let last = network.nodes[0].replica.view().snapshots()[0].clone();
    switch_key(&mut network);
    network.run(150.0);
    let (start, own) = (last.seal.place.start, last.contribution());
    let theft = [set(r, 2), delete(gone), remove(s, "GAS"), delete(n)];
    let batch = compose((id(0), "p001"), own, network.now().wall, &theft, |_| vec![]).unwrap();
    let forged = own.fold(Owner::Checked, start, &batch.pack()).unwrap();
    let forged = Snapshot::sign(&network.crypto, &trial::member_key(0), id(0), start, forged);
    bring_in(&mut network, vec![forged]);
    for _ in 0..2 {
        assert_eq!(
            keys.map(|key| network.shown(2, key)),
            [
                either(&[2, 1]),
                either(&[1]),
                set_in_doubt(&["FOG", "GAS"], &["GAS"]),
                counter_in_doubt(5)
            ]
        );
        (0..3).for_each(|node| network.restart(node));
        network.write(0, &[add("p001/other", 1)]);
        rest(&mut network);
    }
    network.write(0, &[set(r, 3), delete(gone), remove(s, "GAS"), delete(n)]);
    network.run(60.0);
    assert_eq!(
        keys.map(|key| network.shown(2, key)),
        [register(3), None, elements(&["FOG"]), None].map(sure)
    );
    assert_eq!(network.nodes[2].replica.view().roots().count(), 1);
}

fn remove_the_member(network: &mut Network) {
    let roster = Arc::make_mut(&mut network.roster);
    roster.members[0].standing = tidewatch_fleet::Standing::Removed;
    roster.epoch += 1;
}

/// Member 0 has saved a 1. Gives what a thief of its key would sign to make that a 2.
fn saved_and_forged() -> (Network, Snapshot) {
    let mut network = Network::ring(3, &[1]);
    network.write(0, &[set("p001/r", 1)]);
    rest(&mut network);
    let last = network.nodes[0].replica.view().snapshots()[0].clone();
    let (start, own) = (last.seal.place.start, last.contribution());
    let batch = compose((id(0), "p001"), own, network.now().wall, &[set("p001/r", 2)], |_| vec![]);
    let forged = own.fold(Owner::Checked, start, &batch.unwrap().pack()).unwrap();
    let forged = Snapshot::sign(&network.crypto, &trial::member_key(0), id(0), start, forged);
    (network, forged)
}

#[test]
fn what_a_thief_replaced_stays_in_doubt_though_the_successor_was_down_or_loses_its_disk() {
    for disk in ["same", "old", "empty"] {
        let (mut network, forged) = saved_and_forged();
        let old = network.nodes[0].disk.clone();
        switch_key(&mut network);
        network.run(150.0);
        let links = network.links();
        network.cut_off(|it| it == 0);
        bring_in(&mut network, vec![forged]);
        match disk {
            "same" => network.restart(0),
            "old" => network.restore(0, old),
            _ => network.restart_on(0, Disk::default()),
        }
        network.link(links);
        rest(&mut network);
        network.write(0, &[add("p001/other", 1)]);
        rest(&mut network);
        assert_eq!(network.shown(2, "p001/r"), either(&[2, 1]), "on the {disk} disk");
    }
}

#[test]
fn a_value_that_a_thief_of_a_removed_members_key_has_replaced_is_still_shown_beside_the_thiefs() {
    let (mut network, forged) = saved_and_forged();
    remove_the_member(&mut network);
    network.cut_off(|it| it == 0);
    network.run(150.0);
    bring_in(&mut network, vec![forged]);
    // The second member is the thief's accomplice.
    assert!(matches!(network.shown(1, "p001/r"), Shown::Either(_)));
    assert_eq!(network.shown(2, "p001/r"), either(&[2, 1]));
    network.restart(2);
    assert_eq!(network.shown(2, "p001/r"), either(&[2, 1]));
}

#[test]
#[should_panic(expected = "the saved add has reached nobody")] // Open: K12
fn known_bug_a_linked_member_that_is_starved_during_its_removal_loses_its_last_writes() {
    let mut network = Network::ring(3, &[1]);
    network.write(0, &[add("p001/n", 1)]);
    network.run(5.0);
    network.write(0, &[add("p001/n", 1)]);
    network.nodes[0].starved_until = network.uptime + std::time::Duration::from_secs(10);
    network.run(5.0);
    remove_the_member(&mut network);
    network.run(60.0);
    assert_eq!(network.read(2, "p001/n"), counter(2), "the saved add has reached nobody");
}

#[test]
#[should_panic(expected = "the saved value is gone")] // Open: K13
fn known_bug_a_thief_of_a_key_that_was_removed_under_two_minutes_ago_hides_a_saved_value() {
    let (mut network, forged) = saved_and_forged();
    remove_the_member(&mut network);
    network.cut_off(|it| it == 0);
    network.run(30.0);
    bring_in(&mut network, vec![forged]);
    assert_eq!(network.shown(2, "p001/r"), either(&[2, 1]), "the saved value is gone");
}

#[test]
fn a_removed_members_own_keys_are_in_doubt_until_it_is_readmitted_with_its_last_writes() {
    let mut network = Network::ring(3, &[1]);
    let keys = ["p001/n", "p001/s", "p001/cleared", "fleet/n"];
    let [n, s, cleared, shared] = keys;
    network.write(0, &[add(n, 1), insert(s, "GAS"), remove(cleared, "GAS"), add(shared, 1)]);
    network.run(5.0);
    network.write(0, &[add(n, 1)]);
    network.nodes[0].starved_until = network.uptime + std::time::Duration::from_secs(10);
    network.run(5.0);
    let now = network.now();
    let (_, cursor) = network.nodes[2].replica.changes(now, None, "p001/", 9).unwrap();
    remove_the_member(&mut network);
    network.run(60.0);
    assert_eq!(
        keys.map(|key| network.shown(2, key)),
        [
            counter_in_doubt(1),
            set_in_doubt(&["GAS"], &["GAS"]),
            set_in_doubt(&[], &[]),
            sure(counter(1))
        ]
    );
    let now = network.now();
    let (changed, _) = network.nodes[2].replica.changes(now, Some(cursor), "p001/", 9).unwrap();
    assert_eq!(changed.len(), 3, "streams are told");

    let roster = Arc::make_mut(&mut network.roster);
    roster.members[0].standing = tidewatch_fleet::Standing::Active;
    roster.epoch += 1;
    network.vouches_at_once = true;
    give_a_new_key(&mut network);
    network.restart(0);
    network.run(60.0);
    assert_eq!([n, s].map(|key| network.shown(2, key)), [counter(2), elements(&["GAS"])].map(sure));
}

fn what_a_former_key_lost(loses_another_disk: bool) -> Network {
    let mut network = Network::ring(3, &[1]);
    network.vouches_at_once = true;
    network.write(0, &[set("p001/r", 1)]);
    rest(&mut network);
    let (old, links) = (network.nodes[0].disk.clone(), network.links());
    network.write(0, &[set("p001/r", 7)]);
    rest(&mut network);
    network.cut_off(|it| it == 0);
    network.restore(0, old);
    network.run(1.0);
    switch_key(&mut network);
    if loses_another_disk {
        network.run(1.0);
        network.restore(0, network.nodes[0].disk.clone());
    }
    network.nodes[0].is_isolated = true;
    network.run(1.0);
    network.link(links);
    network.run(30.0);
    assert!(!network.nodes[0].replica.progress().has_caught_up);
    network
}

#[test]
fn a_key_that_has_never_lost_a_disk_or_caught_up_takes_what_its_former_lost_with_no_doubt() {
    assert_eq!(what_a_former_key_lost(false).shown(0, "p001/r"), sure(register(7)));
}

#[test]
fn a_key_that_has_lost_a_disk_doubts_what_its_former_lost_only_until_it_has_caught_up() {
    let mut network = what_a_former_key_lost(true);
    assert_eq!(network.shown(0, "p001/r"), either(&[7, 1]));
    network.nodes[0].is_isolated = false;
    network.run(60.0);
    (0..3).for_each(|node| assert_eq!(network.shown(node, "p001/r"), sure(register(7))));
}
