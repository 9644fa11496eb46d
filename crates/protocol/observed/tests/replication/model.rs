//! Drawn stories of cuts, lost and old disks, wrong clocks, deletions and new keys, held to a plain
//! model of what each client was told.
//!
//! The model is a list of saved updates, each with those that came *before* it: all that its node
//! held at the time, and its own node's earlier ones, once they are back on the disk that it was
//! written on. Where that disk was lost first, nobody is left to know the order, and either will do.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Crypto, Hash, Roster, SecretKey};
use tidewatch_observed::Source;

use super::network::{Disk, Network, ring};
use super::*;

const NODES: usize = 4;
/// Each add is a bit of its own in a counter.
const STEPS: usize = 60;
/// Seeds that have found a bug.
const ONCE_WRONG: [u64; 6] = [4754, 5034, 30_592, 30_691, 32_494, 37_052];

#[derive(Debug)]
struct Saved {
    step: usize,
    node: usize,
    /// How many times its node had changed disk or key.
    life: usize,
    update: Update,
    before: BTreeSet<usize>,
}

impl Saved {
    fn follows(&self, other: &Saved) -> bool {
        self.before.contains(&other.step)
    }

    fn may_follow(&self, other: &Saved) -> bool {
        self.follows(other) || self.node == other.node && self.step > other.step
    }

    fn takes(&self, other: &Saved) -> bool {
        match (&self.update.action, &other.update.action) {
            (Action::Remove(removed), Action::Insert(inserted)) => removed == inserted,
            (action, _) => matches!(action, Action::Delete | Action::Set(_) | Action::Measure(..)),
        }
    }
}

struct Story {
    network: Network,
    rng: ChaCha8Rng,
    saved: Vec<Saved>,
    lives: [usize; NODES],
    backups: BTreeMap<usize, Disk>,
    /// Those that were on no other node when a disk was lost.
    may_be_lost: BTreeSet<usize>,
    told: Vec<String>,
}

impl Story {
    /// Every batch also inserts its step into a set of its node's own.
    fn held(&self, node: usize) -> BTreeSet<usize> {
        let steps = |author| match self.network.read(node, &format!("p{author:03}/steps")) {
            Some(Content::Set(steps)) => steps,
            _ => Vec::new(),
        };
        (1..=NODES).flat_map(steps).map(|step| step.parse().unwrap()).collect()
    }

    fn write(&mut self, step: usize, node: usize) {
        let (own, mut updates) = (format!("p{:03}", node + 1), Vec::new());
        for (owner, kind) in ["fleet", &own].into_iter().flat_map(|it| [0, 1, 2].map(|n| (it, n))) {
            let (value, element) = (Value::Int(step as i64), self.rng.random_range('a'..='b'));
            let source = Source { unit: Some(step.to_string()), ..Source::default() };
            let action = match (kind, self.rng.random_range(0..12)) {
                (_, 0) => Action::Delete,
                (_, 7..) => continue,
                (0, 1) => Action::Measure(value, source),
                (0, _) => Action::Set(value),
                (1, _) => Action::Add(1 << step),
                (_, 1..=3) => Action::Insert(element.into()),
                _ => Action::Remove(element.into()),
            };
            updates.push(Update { key: format!("{owner}/{kind}"), action });
        }
        let (before, life) = (self.held(node), self.lives[node]);
        let saved = |update| Saved { step, node, life, update, before: before.clone() };
        updates.push(insert(&format!("{own}/steps"), &step.to_string()));
        self.network.write(node, &updates);
        self.saved.extend(updates.into_iter().map(saved));
    }

    fn heal(&mut self) {
        self.network.link(ring(NODES, &[1, 2]));
        for _ in 0..2 {
            self.network.settle(all, 90);
            self.network.run(2.0);
        }
        let held = self.held(0);
        let own: Vec<_> = self.saved.iter().map(|it| (it.node, it.step)).collect();
        for saved in self.saved.iter_mut().filter(|it| it.life == self.lives[it.node]) {
            let earlier = own.iter().filter(|it| it.0 == saved.node && it.1 < saved.step);
            saved.before.extend(earlier.map(|it| it.1).filter(|step| held.contains(step)));
        }
    }

    fn replace_disk(&mut self, node: usize, disk: Disk) {
        let elsewhere: BTreeSet<_> =
            (0..NODES).filter(|&it| it != node).flat_map(|it| self.held(it)).collect();
        self.network.run(1.5);
        self.may_be_lost.extend(self.held(node).difference(&elsewhere));
        self.lives[node] += 1;
        self.network.restore(node, disk);
    }

    fn new_key(&mut self, node: usize) {
        let mut roster = Roster::clone(&self.network.roster);
        let member = &mut roster.members[node];
        // The ledger refuses a key that begins like an earlier one.
        let held =
            Vec::from_iter(member.former_keys.iter().chain([&member.key]).map(|it| it.prefix()));
        let mut keys = std::iter::repeat_with(|| SecretKey::from_seed(self.rng.random()));
        let key = keys.find(|it| !held.contains(&it.public().prefix())).unwrap();
        member.former_keys.push(std::mem::replace(&mut member.key, key.public()));
        roster.epoch += 1;
        self.network.roster = Arc::new(roster);
        self.network.keys.insert(node, key);
        self.lives[node] += 1;
        self.restart(node);
    }

    fn restart(&mut self, node: usize) {
        // What it has only just received may not be flushed, and may be on no other disk.
        self.network.run(1.5);
        self.network.restart(node);
    }

    fn play(seed: u64) -> Story {
        let mut network = Network::new(NODES, Crypto::simulated(Hash::ZERO), seed);
        network.vouches_at_once = true;
        network.link(ring(NODES, &[1, 2]));
        let (rng, (saved, lives, backups, may_be_lost, told)) =
            (ChaCha8Rng::seed_from_u64(!seed), Default::default());
        let mut story = Story { network, rng, saved, lives, backups, may_be_lost, told };
        for step in 0..STEPS {
            let (node, sides) = (story.rng.random_range(0..NODES), story.rng.random::<u8>());
            let event = match story.rng.random_range(0..24) {
                0..3 => ("heal", story.heal()),
                3..6 => {
                    story.network.link(ring(NODES, &[1, 2]));
                    ("cut", story.network.cut_off(|node| sides >> node & 1 == 1))
                }
                6 | 7 => ("empty disk", story.replace_disk(node, Disk::default())),
                8 | 9 => {
                    let backup = story.backups.remove(&node).unwrap_or_default();
                    ("old disk", story.replace_disk(node, backup))
                }
                10..13 => {
                    let disk = story.network.nodes[node].disk.clone();
                    ("backup", drop(story.backups.insert(node, disk)))
                }
                13 | 14 => ("restart", story.restart(node)),
                15 => ("new key", story.new_key(node)),
                16 => ("wait", story.network.run(20.0)),
                _ => ("", ()),
            };
            let ahead_s = [0, 0, 600, 86_400][story.rng.random_range(0..4)];
            story.network.nodes[node].clock_ahead = Duration::from_secs(ahead_s);
            if story.rng.random_bool(0.8) {
                story.write(step, node);
            }
            story.told.push(format!("{step}: {node} {}", event.0));
            story.network.run(story.rng.random_range(0.0..2.0));
        }
        story.heal();
        story
    }

    fn judge(&self) -> Result<(), String> {
        let held = self.held(0);
        let is_lost = |step| !held.contains(step) && !self.may_be_lost.contains(step);
        if let Some(lost) = self.saved.iter().find(|it| is_lost(&it.step)) {
            return Err(format!("{lost:?} is lost"));
        }
        if self.network.nodes.iter().any(|node| !node.proofs.is_empty()) {
            return Err("an honest node is accused".into());
        }
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        // A removal that was lost with its disk may first have been applied to another branch, or
        // by another member to its own writes.
        let removes = |it: &Saved| matches!(it.update.action, Action::Delete | Action::Remove(_));
        let lost =
            Vec::from_iter(self.saved.iter().filter(|it| !held.contains(&it.step) && removes(it)));
        for saved in self.saved.iter().filter(|it| held.contains(&it.step)) {
            by_key.entry(&saved.update.key).or_default().push(saved);
        }
        by_key.into_iter().try_for_each(|(key, saved)| {
            let read = self.network.read(0, key);
            // An add that is counted twice carries into the next bit.
            let added = saved.iter().map(|it| match it.update.action {
                Action::Add(amount) => i128::from(amount),
                _ => 0,
            });
            if matches!(read, Some(Content::Counter(sum)) if sum & !added.sum::<i128>() != 0) {
                return Err(format!("{key} is {read:?}, which is no sum of its adds"));
            }
            let Some(wrong) = first_wrong(&saved, &lost, &read) else { return Ok(()) };
            let line = |it: &&Saved| {
                let before = saved.iter().filter(|other| it.follows(other)).map(|it| it.step);
                format!(
                    "{} by {}: {:?} after {:?}",
                    it.step,
                    it.node,
                    it.update.action,
                    Vec::from_iter(before)
                )
            };
            let lines = Vec::from_iter(saved.iter().map(line)).join("\n");
            Err(format!("{key} is {read:?}, which is wrong of step {}:\n{lines}", wrong.step))
        })
    }
}

/// Of the updates to one key, the first that is shown and should not be, or should be and is not.
fn first_wrong<'a>(
    saved: &[&'a Saved],
    lost: &[&Saved],
    read: &Option<Content>,
) -> Option<&'a Saved> {
    let takers = |it: &'a Saved| saved.iter().filter(move |by| by.step != it.step && by.takes(it));
    let is_taken = |it: &'a Saved| takers(it).any(|by| by.follows(it));
    let may_be_taken = |it: &'a Saved| {
        let mut lost = lost.iter().filter(|by| by.update.key == it.update.key);
        takers(it).any(|by| by.may_follow(it)) || lost.any(|by| by.takes(it) && by.may_follow(it))
    };
    saved.iter().copied().find(|&it| match (&it.update.action, read) {
        (Action::Set(value) | Action::Measure(value, _), Some(read)) => {
            *read == Content::Register(value.clone()) && is_taken(it)
        }
        (Action::Set(_) | Action::Measure(..), None) => {
            !may_be_taken(it) && !takers(it).any(|by| by.node == it.node && !it.follows(by))
        }
        (Action::Add(amount), read) => {
            let counts =
                matches!(read, Some(Content::Counter(sum)) if sum & i128::from(*amount) != 0);
            // With an add that a deletion never saw, its writer's earlier ones stand too, unless the
            // writer held the deletion, and all of its own that this took.
            let is_spared_by = |by: &Saved| {
                let adds = || saved.iter().filter(|add| add.node == it.node && !add.takes(it));
                let knew = |add: &Saved| {
                    add.follows(by) && adds().all(|it| !by.follows(it) || add.follows(it))
                };
                adds().any(|add| !by.follows(add) && !knew(add))
            };
            match counts {
                true => takers(it).any(|by| by.follows(it) && !is_spared_by(by)),
                false => !may_be_taken(it),
            }
        }
        (action @ Action::Insert(element), read) => {
            let mut alike = saved.iter().filter(|it| it.update.action == *action);
            match matches!(read, Some(Content::Set(set)) if set.contains(element)) {
                true => alike.all(|it| is_taken(it)),
                // An insertion takes the place of its node's last.
                false => !may_be_taken(it) && !alike.any(|by| by.node == it.node && by.follows(it)),
            }
        }
        (Action::Remove(_) | Action::Delete | Action::Mark(_) | Action::Vacate, _) => false,
    })
}

/// `STORIES=1000..2000` plays others.
#[test]
fn every_value_is_what_its_clients_were_told_through_lost_disks_wrong_clocks_and_new_keys() {
    let seeds = std::env::var("STORIES").unwrap_or("0..200".into());
    let (first, end) = seeds.split_once("..").expect("a range");
    let mut wrong = Vec::new();
    for seed in (first.parse().unwrap()..end.parse().unwrap()).chain(ONCE_WRONG) {
        let story = Story::play(seed);
        if let Err(fault) = story.judge() {
            println!("seed {seed}: {fault}\n{}\n", story.told.join(", "));
            wrong.push(seed);
        }
    }
    assert_eq!(wrong, [0u64; 0]);
}

/// A key's value is replaced under the next key, and deleted on an empty disk. That disk is lost too,
/// after the second key's branch is back and before the first's is.
#[test]
fn a_deletion_on_a_disk_that_is_lost_in_turn_does_not_bring_back_a_former_keys_value() {
    Story::play(14_007).judge().unwrap();
}

/// A counter is deleted under a new key. The add that its tombstone names is then lost with the disk.
#[test]
fn a_deleted_counter_stays_deleted_though_its_last_add_is_lost() {
    Story::play(8459).judge().unwrap();
}
