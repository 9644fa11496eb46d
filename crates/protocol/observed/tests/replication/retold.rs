//! Drawn stories that are told twice: with their repeats or marks, and without. Neither may change a value,
//! a unit or an age limit.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewatch_observed::{Quality, Source};

use super::network::{Disk, Network, ring};
use super::rotation::give_a_new_key;
use super::*;

const NODES: usize = 4;
const KEYS: [&str; 6] = ["p001/r", "p001/n", "p001/s", "fleet/r", "fleet/n", "fleet/s"];

/// Only member 0 has faults of its own.
#[derive(Debug, Clone)]
enum Event {
    Write(usize, Vec<Update>),
    /// Of member 0's, with this number for its idempotency key, and with a ticket.
    First(usize, Vec<Update>),
    Repeat(usize, Vec<Update>),
    Mark(usize),
    Restart,
    /// Until its next start.
    SlowClock,
    NewKey,
    Lose,
    BackUp(usize),
    PutBack(usize),
    /// Member 0 has no link but to these, and no other member has any.
    Reach(Vec<usize>),
    CutOff(usize),
    Heal,
}

use Event::*;

type Shown = Vec<Option<(Content, Option<String>, Option<u32>)>>;

/// Unless it `is_whole`, each repeat or mark is a write to some other key.
fn tell(story: &[Event], is_whole: bool) -> Shown {
    let (mut network, mut backups) = (Network::ring(NODES, &[1, 2]), [None, None]);
    network.vouches_at_once = true;
    let other = |node: usize| [set(&format!("p{:03}/other", node + 1), 1)];
    let mut is_busy = false;
    for event in story.iter().chain([&Heal]) {
        // What has been written or linked has its time before anything else happens.
        let is_write = matches!(event, Write(..) | First(..) | Repeat(..) | Mark(_) | BackUp(_));
        let has_news = std::mem::replace(&mut is_busy, !matches!(event, Heal | Lose));
        network.run(if has_news && !is_write { 6.0 } else { 0.2 });
        match event {
            Write(node, updates) => network.write(*node, updates),
            Repeat(..) if !is_whole => network.write(0, &other(0)),
            First(number, updates) | Repeat(number, updates) => {
                network.write_with_ticket(0, updates, &number.to_string());
            }
            Mark(node) => {
                let mark = Update { key: "fleet/r".into(), action: Action::Mark(Quality::Bad) };
                let updates = other(*node).into_iter().chain(is_whole.then_some(mark));
                network.write(*node, &Vec::from_iter(updates));
            }
            Restart => network.restart(0),
            SlowClock => network.nodes[0].clock_behind = Duration::from_secs(3600),
            NewKey => {
                give_a_new_key(&mut network);
                (0..NODES).for_each(|node| network.restart(node));
            }
            Lose => network.restart_on(0, Disk::default()),
            BackUp(at) => backups[*at] = Some(network.nodes[0].disk.clone()),
            PutBack(at) => network.restore(0, backups[*at].clone().unwrap_or_default()),
            Reach(peers) => network.link(peers.iter().map(|&it| (0, it)).collect()),
            CutOff(node) => {
                network.link(ring(NODES, &[1, 2]));
                network.cut_off(|it| it == *node);
            }
            Heal => {
                network.link(ring(NODES, &[1, 2]));
                network.run(10.0);
                network.settle(all, 60);
            }
        }
    }
    let view = network.nodes[1].replica.view();
    let shown = KEYS.iter().map(|key| {
        let it = view.get(key).filter(|it| Some(&it.content) != elements(&[]).as_ref())?;
        Some((it.content, it.source.unit, it.source.stale_after_s))
    });
    shown.collect()
}

/// The seeds of those that end differently.
fn wrong_among(usual: std::ops::Range<u64>, draw: impl Fn(&mut Teller)) -> Vec<u64> {
    wrong_by(usual, draw, |_, ends| (0..KEYS.len()).find(|&at| ends[0][at] != ends[1][at]))
}

/// A removal after a repeat rightly takes the first too, which without the repeat it had not seen. So each value,
/// add and element may end as it does without the repeats, or as it would have with no fault at all.
fn astray_among(usual: std::ops::Range<u64>, draw: impl Fn(&mut Teller)) -> Vec<u64> {
    let parts = |shown: &Shown, at: usize| match shown[at].as_ref().map(|it| &it.0) {
        None => BTreeSet::new(),
        Some(Content::Counter(sum)) => {
            (0..128).filter(|bit| sum >> bit & 1 == 1).map(|it| it.to_string()).collect()
        }
        Some(Content::Set(set)) => set.iter().cloned().collect(),
        Some(value) => BTreeSet::from([format!("{value:?}")]),
    };
    // Two adds in one batch would carry into another's bit.
    let draw = |teller: &mut Teller| {
        draw(teller);
        for event in &mut teller.story {
            if let First(_, updates) | Repeat(_, updates) = event {
                let mut added = BTreeSet::new();
                updates.retain(|it| {
                    !matches!(it.action, Action::Add(_)) || added.insert(it.key.clone())
                });
            }
        }
    };
    wrong_by(usual, draw, |story, [whole, without]| {
        let firsts = story.iter().filter(|it| matches!(it, First(..))).cloned();
        let faultless = tell(&Vec::from_iter(firsts), true);
        (0..KEYS.len()).find(|&at| {
            let [whole, a, b] = [whole, without, &faultless].map(|it| parts(it, at));
            !whole.is_superset(&(&a & &b))
                || !whole.is_subset(&(&a | &b))
                || at % 3 == 0 && whole != a && whole != b
        })
    })
}

/// The seeds of those in whose ends a `judge` finds a key wrong.
fn wrong_by(
    usual: std::ops::Range<u64>,
    draw: impl Fn(&mut Teller),
    judge: impl Fn(&[Event], &[Shown; 2]) -> Option<usize>,
) -> Vec<u64> {
    let is_wrong = |&seed: &u64| {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        let mut teller = Teller { rng, story: Vec::new(), firsts: Vec::new() };
        draw(&mut teller);
        let ends = [true, false].map(|it| tell(&teller.story, it));
        let Some(at) = judge(&teller.story, &ends) else { return false };
        println!("seed {seed}: {} is {:?}, not {:?}", KEYS[at], ends[0][at], ends[1][at]);
        for mut event in teller.story {
            if let Write(_, updates) | First(_, updates) | Repeat(_, updates) = &mut event {
                updates.retain(|it| it.key == KEYS[at]);
            }
            println!("  {event:?}");
        }
        true
    };
    seeds(usual).filter(is_wrong).collect()
}

struct Teller {
    rng: ChaCha8Rng,
    story: Vec<Event>,
    firsts: Vec<Vec<Update>>,
}

impl Teller {
    fn say(&mut self, events: impl IntoIterator<Item = Event>) {
        self.story.extend(events);
    }

    fn may_say(&mut self, events: impl IntoIterator<Item = Event>) {
        if self.rng.random() {
            self.say(events);
        }
    }

    /// Each add is a bit of its own in a counter.
    fn batch(&mut self) -> Vec<Update> {
        let step = self.story.len() as i64;
        let update = |_| {
            let at = self.rng.random_range(0..KEYS.len());
            let (key, element) = (KEYS[at], ["A", "B"][self.rng.random_range(0..2)]);
            match (at % 3, self.rng.random_range(0..7)) {
                (_, 0) => delete(key),
                (0, _) => set(key, step),
                (1, _) => add(key, 1 << step),
                (_, 1..4) => insert(key, element),
                _ => remove(key, element),
            }
        };
        (0..3).map(update).collect()
    }

    fn firsts(&mut self, most: usize) {
        for _ in 0..self.rng.random_range(1..=most) {
            let batch = self.batch();
            self.say([First(self.firsts.len(), batch.clone())]);
            self.firsts.push(batch);
        }
    }

    fn repeats(&mut self, most: usize) {
        for _ in 0..self.rng.random_range(1..=most) {
            let number = self.rng.random_range(0..self.firsts.len());
            self.say([Repeat(number, self.firsts[number].clone())]);
        }
    }

    /// A new disk repeats what only a backup has, and is lost in turn.
    fn backup_alone(&mut self, writes_before: bool, removes_after: bool) {
        self.firsts(2);
        self.may_say([BackUp(1)]);
        self.say([CutOff(0)]);
        self.firsts(5);
        self.say([BackUp(0), PutBack(1)]);
        self.may_say([Heal]);
        let earlier = self.firsts.len();
        let new = |it: &mut Teller| {
            it.firsts(2);
            it.firsts.truncate(earlier);
            let numbers = it.story.iter_mut().enumerate().rev().map_while(|(at, it)| match it {
                First(number, _) => Some((at, number)),
                _ => None,
            });
            numbers.for_each(|(at, number)| *number = 100 + at);
        };
        writes_before.then(|| new(self));
        self.repeats(3);
        self.may_say([Restart]);
        let from = self.story.len();
        new(self);
        for event in &mut self.story[from..] {
            if let First(_, updates) = event {
                updates.retain(|it| {
                    removes_after || !matches!(it.action, Action::Delete | Action::Remove(_))
                });
                updates.push(set("p001/other", 3));
            }
        }
        self.say([BackUp(1), Heal]);
        for backup in [0, self.rng.random_range(0..2)] {
            self.may_say([CutOff(0)]);
            self.say([PutBack(backup)]);
            self.may_say([Write(0, vec![set("p001/other", 2)])]);
            self.say([Heal]);
        }
    }

    /// Lost disks each left their batches with a member that then went dark.
    fn dark_holders(&mut self, holders: &[usize], is_lost_too: bool) {
        for &holder in holders {
            self.say([Reach(vec![holder])]);
            self.firsts(3);
            self.say([Reach(vec![]), Lose]);
        }
        self.repeats(4);
        self.firsts(2);
        if is_lost_too {
            self.say([Reach(vec![3]), Reach(vec![]), Lose]);
        } else {
            self.say([Reach(vec![2])]);
            self.may_say([Restart]);
        }
    }

    /// A disk with a slow clock takes out its repeats, and only member 1 hears of that. A backup then takes out
    /// their firsts, which by the clock are the later.
    fn slow_disk(&mut self) {
        self.firsts(2);
        self.say([Reach(vec![1])]);
        self.firsts.clear();
        let earlier = self.story.iter_mut().filter_map(|it| match it {
            First(number, _) => Some(number),
            _ => None,
        });
        earlier.for_each(|it| *it += 100);
        self.firsts(2);
        self.say([BackUp(0), Reach(vec![]), Lose, SlowClock]);
        self.say(self.firsts.clone().into_iter().enumerate().map(|(at, it)| Repeat(at, it)));
        self.say([Reach(vec![2]), Reach(vec![1]), Reach(vec![]), PutBack(0)]);
        self.say([Write(0, vec![set("p001/other", 2)]), Reach(vec![2]), Reach(vec![])]);
        self.may_say([Lose]);
    }

    /// Three members write one shared reading, and never hear all of each other until the end.
    fn marks(&mut self, has_faults: bool) {
        self.say([Reach(vec![])]);
        for step in 0..12 {
            let (node, key) = (self.rng.random_range(0..3), "fleet/r");
            let source = Source {
                unit: Some(format!("u{step}")),
                stale_after_s: Some(100 + step as u32),
                ..Source::default()
            };
            let given =
                Update { key: key.into(), action: Action::Measure(Value::Int(step), source) };
            let kinds = if has_faults { 20 } else { 17 };
            match self.rng.random_range(0..if step < 3 { 4 } else { kinds }) {
                0 | 1 => self.say([Write(node, vec![set(key, step)])]),
                2 | 3 => self.say([Write(node, vec![given])]),
                4..7 => self.say([Write(node, vec![delete(key)])]),
                7..13 => self.say([Mark(node)]),
                13..17 => self.say([CutOff(node), Reach(vec![])]),
                17 | 18 => self.say([Reach(vec![3]), Reach(vec![]), Lose]),
                _ => self.say([NewKey]),
            }
        }
    }
}

#[test]
fn a_batch_applies_once_though_only_a_backup_had_it_when_it_was_repeated() {
    assert_eq!(wrong_among(0..60, |it| it.backup_alone(false, false)), [0u64; 0]);
}

#[test]
fn a_batch_applies_once_though_a_repeated_deletion_follows_its_repeat() {
    let wrong = wrong_among(5222..5223, |it| it.backup_alone(false, false));
    assert_eq!(wrong, [0u64; 0], "a removed element is back");
}

#[test]
fn a_batch_applies_once_though_the_disk_that_took_the_repeat_then_removes_and_deletes() {
    assert_eq!(astray_among(0..60, |it| it.backup_alone(false, true)), [0u64; 0]);
}

#[test]
fn a_batch_stands_though_one_disk_took_out_its_repeat_and_another_its_first() {
    assert_eq!(wrong_among(0..60, Teller::slow_disk), [0u64; 0]);
}

#[test]
fn a_batch_stands_though_its_repeat_replaced_a_write_of_the_disk_that_took_it() {
    let wrong = wrong_among(0..12, |it| it.backup_alone(true, false));
    assert_eq!(wrong, [0u64; 0], "a repeat has replaced a write");
}

#[test]
fn a_batch_applies_once_though_the_disks_of_the_first_and_of_the_repeat_are_both_lost() {
    assert_eq!(wrong_among(0..100, |it| it.dark_holders(&[1], true)), [0u64; 0]);
}

#[test]
fn a_repeat_replaces_nothing_of_another_lost_disks_that_comes_back_before_its_first() {
    let wrong = wrong_among(0..200, |it| it.dark_holders(&[1, 2], false));
    assert_eq!(wrong, [0u64; 0], "a repeat has replaced a write");
}

#[test]
fn marks_in_cuts_change_no_value_and_no_word() {
    assert_eq!(wrong_among(0..150, |it| it.marks(false)), [0u64; 0]);
}

#[test]
fn marks_around_lost_disks_change_no_value_and_no_word() {
    assert_eq!(wrong_among(200..300, |it| it.marks(true)), [0u64; 0]);
}

#[test]
fn marks_around_two_disks_that_are_lost_before_any_join_change_no_value_and_no_word() {
    let wrong = wrong_among(372..373, |it| it.marks(true));
    assert_eq!(wrong, [0u64; 0], "a mark has changed a word");
}
