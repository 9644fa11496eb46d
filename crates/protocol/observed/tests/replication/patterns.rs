//! Stories of one member's disks and signing keys. At each `W` it writes to a key for every pattern of steps,
//! and all must end as if it had had no fault. Only a backup from before a new key may leave a doubt, and what is
//! right must then be among what is shown.

use std::collections::BTreeMap;

use tidewatch_observed::Source;

use super::network::{Disk, Network};
use super::rotation::give_a_new_key;
use super::*;

/// Nothing, a bare reading, one with a unit, a deletion, an insertion, a removal and an add.
const STEPS: [(&str, &str); 3] = [("r", "-bud"), ("s", "-ird"), ("n", "-ad")];

type Shown = BTreeMap<String, (Option<Content>, Option<String>)>;

/// Each ends with its steps.
fn keys(writes: usize) -> Vec<String> {
    let kinds = ["p001", "fleet"].into_iter().flat_map(|it| STEPS.map(|steps| (it, steps)));
    let all = kinds.flat_map(|(owner, (kind, steps))| {
        (0..writes).fold(vec![format!("{owner}/{kind}/")], |keys, _| {
            keys.iter().flat_map(|key| steps.chars().map(move |it| format!("{key}{it}"))).collect()
        })
    });
    all.collect()
}

/// Also makes that step in what is `right`.
fn update(key: &str, (step, stage): (u8, usize), right: &mut Shown) -> Option<Update> {
    let (value, mut unit) = right.get(key).cloned().unwrap_or_default();
    let (update, value) = match step {
        b'b' => (set(key, stage as i64), register(stage as i64)),
        b'u' => {
            unit = Some(format!("u{stage}"));
            let source = Source { unit: unit.clone(), ..Source::default() };
            let action = Action::Measure(Value::Int(stage as i64), source);
            (Update { key: key.into(), action }, register(stage as i64))
        }
        b'a' => {
            let sum = if let Some(Content::Counter(it)) = value { it } else { 0 };
            (add(key, 1 << stage), counter(sum + (1 << stage)))
        }
        b'i' => (insert(key, "x"), elements(&["x"])),
        b'r' => (remove(key, "x"), None),
        b'd' => (delete(key), None),
        _ => return None,
    };
    right.remove(key);
    right.extend(value.map(|it| (key.into(), (Some(it), unit))));
    Some(update)
}

/// The keys that end wrongly. A backup has the signing key of its time, until the node is told to `switch`.
fn wrong_after(story: &str) -> Vec<String> {
    let mut network = Network::ring(3, &[1]);
    network.vouches_at_once = true;
    let (links, writes) = (network.links(), story.matches('W').count());
    let (mut backup, mut present) = ((Disk::default(), network.keys.clone()), None);
    let (keys, mut right, mut stage) = (keys(writes), Shown::new(), 0);
    for word in story.split(' ').chain(["switch", "heal"]) {
        match word {
            "W" => {
                let step = |key: &String| (key.as_bytes()[key.len() - writes + stage], stage);
                let updates = keys.iter().filter_map(|key| update(key, step(key), &mut right));
                network.write(0, &Vec::from_iter(updates));
                stage += 1;
            }
            "backup" => backup = (network.nodes[0].disk.clone(), network.keys.clone()),
            "rotate" => {
                give_a_new_key(&mut network);
                (0..3).for_each(|node| network.restart(node));
            }
            "restart" => network.restart(0),
            "wipe" | "restore" => {
                network.cut_off(|node| node == 0);
                if word == "restore" {
                    present = Some(std::mem::replace(&mut network.keys, backup.1.clone()));
                }
                network.restore(0, present.as_ref().map(|_| backup.0.clone()).unwrap_or_default());
            }
            "switch" => {
                if let Some(keys) = present.take() {
                    network.keys = keys;
                    network.restart(0);
                }
            }
            "heal" => {
                network.link(links.clone());
                network.run(20.0);
                network.settle(all, 90);
                network.run(5.0);
            }
            _ => unreachable!("{word}"),
        }
        network.run(1.5);
    }
    let may_doubt = story.contains("restore") && story.contains("rotate");
    let view = network.nodes[2].replica.view();
    let is_wrong = |key: &String| {
        if let Some(it) = view.get(key).filter(|it| it.in_doubt) {
            let is_shown = |right: &Content| match (right, &it.content) {
                (Content::Register(right), Content::Register(value)) => {
                    right == value || it.others.contains(right)
                }
                (Content::Counter(right), Content::Counter(sum)) => right & sum == *right,
                (right, content) => right == content,
            };
            return !may_doubt || !right.get(key).iter().flat_map(|it| &it.0).all(is_shown);
        }
        let shown = view.get(key).map(|it| (Some(it.content), it.source.unit));
        shown.filter(|it| it.0 != elements(&[])).as_ref() != right.get(key)
    };
    keys.into_iter().filter(is_wrong).collect()
}

#[track_caller]
fn assert_right_after(story: &str) {
    assert_eq!(wrong_after(story), [""; 0], "wrong after {story}");
}

#[test]
fn what_a_backup_saved_stands_though_it_gets_a_third_key_before_it_has_caught_up() {
    assert_right_after("backup rotate W heal restore W switch W rotate");
    assert_right_after("backup rotate W heal restore W switch W rotate heal W");
}

#[test]
fn a_restart_on_a_new_disk_brings_back_no_deleted_unit() {
    assert_right_after("W rotate W heal wipe W restart heal W");
}

#[test]
fn a_backup_gives_a_unit_to_a_key_that_a_later_signing_key_had_deleted() {
    assert_right_after("backup rotate W heal restore W switch W");
}

#[test]
fn a_unit_outlasts_two_new_keys_on_a_new_disk() {
    assert_right_after("W heal wipe W rotate W rotate W");
}

fn draw(seed: u64) -> String {
    let (mut rng, mut story, mut writes) = (ChaCha8Rng::seed_from_u64(seed), Vec::new(), 0);
    for cut in 0..3 {
        let mut is_behind = cut > 0 && rng.random();
        story.extend((cut > 0).then_some(if is_behind { "restore" } else { "wipe" }));
        for _ in 0..rng.random_range(2..7) {
            let word = ["W", "W", "rotate", "rotate", "backup", "restart"][rng.random_range(0..6)];
            writes += usize::from(word == "W");
            match word {
                "W" if writes > 4 => {}
                "rotate" | "backup" if std::mem::take(&mut is_behind) => story.push("switch"),
                _ => story.push(word),
            }
        }
        story.extend(is_behind.then_some("switch").into_iter().chain(["heal"]));
        if writes >= 4 {
            break;
        }
    }
    story.join(" ")
}

#[test]
fn every_pattern_ends_rightly_through_drawn_disks_and_keys() {
    let wrong = seeds(0..100).chain([850]).map(|seed| (seed, wrong_after(&draw(seed))));
    let wrong = wrong.filter(|it| !it.1.is_empty());
    let wrong =
        wrong.inspect(|&(seed, ref keys)| println!("seed {seed}: {keys:?}, {}", draw(seed)));
    assert_eq!(Vec::from_iter(wrong.map(|it| it.0)), [0u64; 0]);
}

#[test]
fn every_pattern_ends_rightly_after_two_restores() {
    assert_right_after(&draw(631));
}

#[test]
fn every_pattern_ends_rightly_after_a_restore_from_three_keys_ago() {
    assert_right_after("rotate W rotate rotate W heal restore W switch W heal");
}
