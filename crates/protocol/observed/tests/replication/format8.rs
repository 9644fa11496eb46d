//! Disks of format 8, each held to the answers that release 0.1.0 gave from it.
//!
//! They are whole fleets, as that release's own tests left them amid lost disks, backups, new keys, repeats and marks.
//! journal/design/old-snapshots-stay-as-they-are.md says how to record more, and `DISKS_8=FOLDER` reads those.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Crypto, Hash, PublicKey, Roster, SecretKey, Timestamp, codec};
use tidewatch_observed::Reading;
use tidewatch_observed::history::{Eras, Item};

use super::history::{all_of, local};
use super::network::{Disk, Network, ring};
use super::*;

/// The recordings were made with small seeds. With one of those, a new start would draw the id of a recorded start.
const SEED: u64 = u64::MAX;

#[derive(Serialize, Deserialize)]
struct Fleet {
    story: String,
    /// Each distinct record once.
    records: Vec<Vec<u8>>,
    members: Vec<Member>,
}

#[derive(Serialize, Deserialize)]
struct Member {
    /// In order, the present one last.
    public_keys: Vec<PublicKey>,
    secret_key: [u8; 32],
    closed: Vec<(Timestamp, Vec<u32>)>,
    log: Vec<u32>,
    answers: Vec<Answer>,
    /// The keyed batches that it answered as saved before: the packed key, and each update.
    repeats: Vec<(Vec<u8>, Batch)>,
}

type Batch = Vec<(String, Action)>;

#[derive(Serialize, Deserialize)]
struct Answer {
    key: String,
    /// The value, conflicts, source time, quality, unit, age limit, author and time. Empty if there is none.
    reading: Vec<String>,
    history: Vec<String>,
}

fn fleets() -> impl Iterator<Item = Fleet> {
    let usual = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/disks-8");
    let files = fs::read_dir(std::env::var("DISKS_8").unwrap_or(usual.into())).unwrap();
    files.flat_map(|file| unpack(&fs::read(file.unwrap().path()).unwrap()))
}

fn unpack(packed: &[u8]) -> Vec<Fleet> {
    codec::decode(&miniz_oxide::inflate::decompress_to_vec_zlib(packed).unwrap()).unwrap()
}

/// One that was recorded for a test of its own.
fn rare(name: &str) -> Fleet {
    let path = format!("{}/tests/disks-8-rare/{name}.zlib", env!("CARGO_MANIFEST_DIR"));
    unpack(&fs::read(path).unwrap()).remove(0)
}

impl Fleet {
    /// Each member at its first start in the new format, with no link.
    fn start(&self) -> Network {
        let mut network = Network::new(self.members.len(), Crypto::simulated(Hash::ZERO), SEED);
        let mut roster = Roster::clone(&network.roster);
        for (row, member) in roster.members.iter_mut().zip(&self.members) {
            row.former_keys = member.public_keys.clone();
            row.key = row.former_keys.pop().unwrap();
        }
        (network.roster, network.vouches_at_once) = (Arc::new(roster), true);
        let segment = |it: &[u32]| it.iter().map(|&at| self.records[at as usize].clone()).collect();
        for (index, member) in self.members.iter().enumerate() {
            let history = member.closed.iter().map(|(name, it)| (*name, segment(it))).collect();
            network.keys.insert(index, SecretKey::from_seed(member.secret_key));
            network.restart_with(
                index,
                Disk { log: segment(&member.log), history, ..Disk::default() },
                vec![],
            );
        }
        network
    }

    /// Every node gave the same answers, and none was still to take another's updates.
    fn had_settled(&self, network: &Network) -> bool {
        let digest = |index: usize| network.nodes[index].replica.view().digest();
        let is_on_its_key = |it: &Member| {
            it.public_keys.last() == Some(&SecretKey::from_seed(it.secret_key).public())
        };
        (0..self.members.len()).all(|it| digest(it) == digest(0))
            && self.members.iter().all(is_on_its_key)
    }
}

/// How a reading compares with the recorded one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Likeness {
    Same,
    /// A mark no longer passes for a write, so the author and the time are now those of the value.
    Marked,
    /// The old reader guessed between disks that had not been joined. Its guess is among what is now shown.
    InDoubt,
    /// A shared key has the same value, but of members that had not heard each other, another is taken to have
    /// given its unit last or to have changed it last.
    Redescribed,
    Different,
}

fn likeness(old: &[String], new: Option<&Reading>) -> Likeness {
    let fields = new.map_or(Vec::new(), fields);
    let Some(new) = new.filter(|_| fields != old) else {
        // An empty set and none at all have the same elements.
        let is_empty = new.is_none() && old.first().is_some_and(|it| it == "Set([])");
        return if fields == old || is_empty { Likeness::Same } else { Likeness::Different };
    };
    let is_marked = ["Some(Bad)", "Some(Stale)"].contains(&fields[3].as_str());
    let is_shown = |old: &String| match &new.content {
        Content::Register(_) => {
            *old == fields[0] || new.others.iter().any(|it| *old == format!("Register({it:?})"))
        }
        Content::Set(set) => {
            old.split('"').skip(1).step_by(2).all(|it| set.iter().any(|element| element == it))
        }
        Content::Counter(_) => true,
    };
    match old.first() {
        Some(_) if is_marked && fields[..6] == old[..6] => Likeness::Marked,
        value if new.in_doubt && value.is_none_or(is_shown) => Likeness::InDoubt,
        Some(_) if new.key.starts_with("fleet/") && fields[..4] == old[..4] => {
            Likeness::Redescribed
        }
        _ => Likeness::Different,
    }
}

fn fields(it: &Reading) -> Vec<String> {
    vec![
        format!("{:?}", it.content),
        format!("{:?}", it.conflicts),
        format!("{:?}", it.source.time.map(|it| it.0)),
        format!("{:?}", it.source.quality),
        format!("{:?}", it.source.unit),
        format!("{:?}", it.source.stale_after_s),
        it.author.0.to_string(),
        it.time.0.to_string(),
    ]
}

fn history(network: &Network, node: usize, key: &str) -> Vec<String> {
    let line = |item| match item {
        Item::Update { author, time, action: Action::Measure(value, it), .. } => {
            let source = (it.time.map(|it| it.0), it.quality, it.unit, it.stale_after_s);
            format!("{} {} Measure({value:?}, {source:?})", author.0, time.0)
        }
        Item::Update { author, time, action, .. } => format!("{} {} {action:?}", author.0, time.0),
        Item::Gap(gap) => format!("{} gap {} {}", gap.author.unwrap().0, gap.from.0, gap.to.0),
    };
    local(network, node, &all_of(key)).into_iter().map(line).collect()
}

/// Counts each `node`'s readings by their likeness, and prints those that differ.
fn compare(fleet: &Fleet, network: &Network, counts: &mut BTreeMap<Likeness, usize>) {
    for (index, member) in fleet.members.iter().enumerate() {
        let view = network.nodes[index].replica.view();
        for Answer { key, reading, .. } in &member.answers {
            let (new, story) = (view.get(key), &fleet.story);
            let likeness = likeness(reading, new.as_ref());
            if likeness == Likeness::Different {
                let name = &Hash::of("fleet", &fleet.records).to_string()[..6];
                println!(
                    "{story} {name} {index} {key}: {reading:?} is now {:?}",
                    new.as_ref().map(fields)
                );
            }
            *counts.entry(likeness).or_default() += 1;
        }
    }
}

#[test]
fn every_key_reads_as_it_did() {
    let mut counts = BTreeMap::new();
    fleets().for_each(|fleet| compare(&fleet, &fleet.start(), &mut counts));
    println!("{counts:?}");
    assert!(!counts.contains_key(&Likeness::Different));
    assert!(counts[&Likeness::Same] * 100 > counts.values().sum::<usize>() * 97);
}

#[test]
fn every_key_has_the_history_that_it_had() {
    let (mut same, mut different) = (0, 0);
    for fleet in fleets() {
        let network = fleet.start();
        for (index, member) in fleet.members.iter().enumerate() {
            for Answer { key, history: old, .. } in &member.answers {
                let new = history(&network, index, key);
                // Disks that were never joined had no order, and are now said to have none.
                let view = network.nodes[index].replica.view();
                let is_unordered = !Eras::of(&view, &all_of(key), &mut None).0.unordered.is_empty();
                let updates =
                    |all: &[String]| all.iter().filter(|it| !it.contains(" gap ")).count();
                let has_the_same = BTreeSet::from_iter(&new) == BTreeSet::from_iter(old)
                    && updates(&new) == updates(old);
                if new == *old || has_the_same && (is_unordered || updates(old) == 0) {
                    same += 1;
                } else {
                    different += 1;
                    println!("{} {index} {key}: {old:?} is now {new:?}", fleet.story);
                }
            }
        }
    }
    assert_eq!(different, 0, "of {same}");
}

#[test]
fn a_batch_that_was_saved_is_known_when_it_is_sent_again() {
    let mut repeats = 0;
    for fleet in fleets() {
        let mut network = fleet.start();
        for (index, member) in fleet.members.iter().enumerate() {
            for (key, updates) in &member.repeats {
                let updates = updates.iter().cloned().map(|(key, action)| Update { key, action });
                let key = Some(codec::decode(key).unwrap());
                let taken = network.try_write_with(index, &Vec::from_iter(updates), (key, None));
                assert!(taken.unwrap().is_repeat, "{}", fleet.story);
                repeats += 1;
            }
        }
    }
    assert!(repeats > 100);
}

/// Each node writes, and is killed: before its flush, at each record of that, and before its first roll.
#[test]
fn a_first_start_that_is_killed_anywhere_loses_nothing_and_an_empty_disk_is_given_it_all() {
    let mut counts = BTreeMap::new();
    for fleet in fleets() {
        let mut network = fleet.start();
        if !fleet.had_settled(&network) {
            continue;
        }
        let keys = Vec::from_iter(fleet.members[0].answers.iter().map(|it| &it.key));
        let read = |network: &Network, node: usize| {
            Vec::from_iter(keys.iter().map(|key| network.nodes[node].replica.view().get(key)))
        };
        // The last member never writes again, so its snapshots stay as they were signed.
        let last = fleet.members.len() - 1;
        for index in 0..last {
            let (old, before) = (network.nodes[index].disk.clone(), read(&network, index));
            network.write(index, &[set(&format!("p{:03}/upgraded", index + 1), 1)]);
            let new = network.nodes[index].disk.clone();
            let rolled = new.history.iter().find(|it| old.history.get(it.0) != Some(it.1));
            let grown = rolled.map_or(&new.log, |it| it.1);
            for records in old.log.len()..=grown.len() {
                network.restart_on(index, Disk { log: grown[..records].to_vec(), ..old.clone() });
                let is_sure = |it: &Option<Reading>| it.as_ref().is_none_or(|it| !it.in_doubt);
                let mut pairs = before.iter().zip(read(&network, index));
                assert!(pairs.all(|(old, new)| !is_sure(old) || *old == new), "{}", fleet.story);
            }
            network.restart_on(index, new);
        }
        network.link(ring(last + 1, &[1]));
        network.run(20.0);
        network.settle(all, 60);
        network.restart_on(0, Disk::default());
        network.run(20.0);
        network.settle(all, 60);
        compare(&fleet, &network, &mut counts);
        for Answer { key, history: old, .. } in &fleet.members[last].answers {
            let new = history(&network, last, key);
            let lost = old.iter().find(|it| !it.contains(" gap ") && !new.contains(it));
            assert_eq!(lost, None, "{}", fleet.story);
        }
    }
    println!("{counts:?}");
    assert!(!counts.contains_key(&Likeness::Different) && counts[&Likeness::Same] > 100);
}

#[test]
fn a_write_on_an_empty_disk_before_it_has_caught_up_is_kept_beside_every_old_value() {
    let mut counts = BTreeMap::new();
    for fleet in fleets().filter(|it| it.had_settled(&it.start())) {
        let members = fleet.members.len();
        for index in 0..members {
            let (mut network, key) = (fleet.start(), format!("p{:03}/early", index + 1));
            network.link(ring(members, &[1]));
            network.run(20.0);
            network.settle(all, 60);
            network.restart_on(index, Disk::default());
            network.write(index, &[set(&key, 1)]);
            network.run(20.0);
            network.settle(all, 60);
            compare(&fleet, &network, &mut counts);
            let is_kept = |node| network.shown(node, &key) == sure(register(1));
            assert!((0..members).all(is_kept), "{}", fleet.story);
        }
    }
    println!("{counts:?}");
    assert!(!counts.contains_key(&Likeness::Different) && counts[&Likeness::Same] > 100);
}

/// Members 0 and 1 had 11,000 elements each and member 2 had one, when member 3 deleted the set.
#[test]
fn a_set_that_was_deleted_whole_stays_deleted_whoever_writes_to_it_next() {
    let fleet = rare("deleted-whole");
    assert!(fleet.members.iter().flat_map(|it| &it.answers).all(|it| it.reading.is_empty()));
    let mut network = fleet.start();
    assert!((0..4).all(|node| network.read(node, "fleet/s").is_none()), "elements are back");
    network.link(ring(4, &[1, 2]));
    let mut inserted = Vec::new();
    // The deleter's writes are those that may drop its tombstones. Member 1 never writes again.
    for (node, element) in [(3, "B1"), (0, "B2"), (3, "B3"), (2, "B4"), (3, "B5")] {
        network.run(20.0);
        network.write(node, &[insert("fleet/s", element)]);
        network.settle(all, 60);
        inserted.push(element);
        let is_right = |node| network.shown(node, "fleet/s") == sure(elements(&inserted));
        assert!((0..4).all(is_right), "after {element}");
    }
}

/// Two disks of member 0 each took one batch that adds 5, and were lost before either heard of the other.
#[test]
fn a_repeat_in_branches_that_were_never_joined_counts_once_or_is_in_doubt() {
    let mut network = rare("unjoined-repeat").start();
    let check = |network: &Network| {
        for key in ["p001/n", "fleet/n"] {
            let it = network.nodes[1].replica.view().get(key).unwrap();
            assert!(it.in_doubt || it.content == Content::Counter(5), "{it:?}");
        }
    };
    check(&network);
    network.link(ring(3, &[1]));
    network.run(20.0);
    network.write(0, &[set("p001/r", 1)]);
    network.settle(all, 60);
    check(&network);
}

/// Member 0 writes after the upgrade. Then its folder from before that is put back, and takes a write in a cut.
#[test]
fn a_backup_from_before_the_upgrade_puts_nothing_in_doubt_that_was_written_since() {
    let mut network = rare("deleted-whole").start();
    let backup = network.nodes[0].disk.clone();
    write_on_each(&mut network, [backup.clone(), backup]);
    (0..4).for_each(|node| assert_eq!(network.shown(node, "p001/since"), sure(counter(2))));
}

/// The old release may have been run on it after the other disk was lost, and have deleted the counter.
#[test]
fn an_old_disk_that_a_new_one_never_heard_of_puts_what_that_wrote_in_doubt() {
    let mut network = rare("deleted-whole").start();
    let old = network.nodes[0].disk.clone();
    (1..4).for_each(|node| network.restart_with(node, Disk::default(), vec![]));
    write_on_each(&mut network, [Disk::default(), old]);
    assert_eq!(network.shown(1, "p001/since"), Shown::Doubted(Content::Counter(2), vec![]));
}

fn write_on_each(network: &mut Network, disks: [Disk; 2]) {
    for disk in disks {
        network.link(Vec::new());
        network.restart_with(0, disk, vec![]);
        network.write(0, &[add("p001/since", 1)]);
        network.link(ring(4, &[1]));
        network.run(20.0);
        network.settle(all, 60);
    }
}

/// What 0.1.0 answered for `key` at each member, without what was said about it.
fn old_values<'a>(fleet: &'a Fleet, key: &str) -> Vec<Option<&'a str>> {
    let answer = |it: &'a Member| it.answers.iter().find(|it| it.key == key).unwrap();
    fleet.members.iter().map(|it| answer(it).reading.first().map(String::as_str)).collect()
}

/// Two disks of member 1 each left an empty set, and a deletion saw only one. Only member 1 had joined them.
#[test]
fn an_empty_set_that_no_deletion_saw_reads_everywhere_as_it_did_where_its_disks_were_joined() {
    let fleet = rare("empty-set");
    assert_eq!(old_values(&fleet, "fleet/2"), [None, Some("Set([])"), None, None]);
    let network = fleet.start();
    (0..4).for_each(|node| assert_eq!(network.shown(node, "fleet/2"), sure(elements(&[]))));
}

/// Member 3 set 15, and replaced it under each of two later keys. Member 1 has lost the disk with its tombstone.
#[test]
fn a_replaced_value_that_one_node_had_brought_back_is_gone_there_as_it_was_elsewhere() {
    let fleet = rare("former-keys-value");
    let had_it =
        old_values(&fleet, "fleet/0").into_iter().map(|it| it == Some("Register(Int(15))"));
    assert_eq!(Vec::from_iter(had_it), [false, true, false, false]);
    assert_eq!(fleet.start().shown(1, "fleet/0"), sure(None));
}

#[test]
fn each_gap_is_listed_as_often_as_it_was() {
    let fleet = rare("gaps-again");
    let (network, mut different) = (fleet.start(), 0);
    for (index, member) in fleet.members.iter().enumerate() {
        for Answer { key, history: old, .. } in &member.answers {
            let new = history(&network, index, key);
            for author in 0..fleet.members.len() {
                let is_its =
                    |it: &&String| it.starts_with(&format!("{author} ")) && !it.contains(" gap ");
                assert!(new.iter().filter(is_its).eq(old.iter().filter(is_its)), "{index} {key}");
            }
            assert_eq!(BTreeSet::from_iter(&new), BTreeSet::from_iter(old));
            different += usize::from(new != *old);
        }
    }
    assert_eq!(different, 0, "gaps are listed otherwise");
}
