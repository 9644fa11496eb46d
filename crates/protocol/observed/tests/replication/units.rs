//! A unit and an age limit, where a reading was written by a node that did not have the last.

use tidewatch_observed::Source;
use tidewatch_observed::history::Item;

use super::network::{Disk, Network};
use super::rotation::give_a_new_key;
use super::*;

fn measure(key: &str, unit: &str, stale_after_s: u32) -> Update {
    let source =
        Source { unit: Some(unit.into()), stale_after_s: Some(stale_after_s), ..Source::default() };
    Update { key: key.into(), action: Action::Measure(Value::Int(1), source) }
}

fn fleet(members: usize) -> Network {
    let mut network = Network::ring(members, &[1]);
    network.vouches_at_once = true;
    network
}

fn rest(network: &mut Network) {
    network.run(15.0);
    network.settle(all, 60);
}

fn switch_key(network: &mut Network) {
    give_a_new_key(network);
    (0..network.nodes.len()).for_each(|node| network.restart(node));
}

/// Member 0 makes these writes on a backup from before its new key, in a cut, and then has that key again.
fn put_back(network: &mut Network, backup: &Disk, updates: &[Update]) {
    let new_key = network.keys.remove(&0).unwrap();
    network.cut_off(|node| node == 0);
    network.restart_on(0, backup.clone());
    network.write(0, updates);
    network.keys.insert(0, new_key);
    network.restart(0);
}

/// It must stay so after another bare reading.
#[track_caller]
fn assert_shown(network: &mut Network, key: &str, words: (Option<&str>, Option<u32>)) {
    for _ in 0..2 {
        rest(network);
        let source = network.nodes[2].replica.view().get(key).unwrap().source;
        assert_eq!((source.unit.as_deref(), source.stale_after_s), words, "{key}");
        network.write(0, &[set(key, 7)]);
    }
}

/// A backup has written under an earlier signing key, and no fact orders that against what a later key wrote.
/// So the `words` are shown or else the reading is in doubt, which ends when it is given them again.
#[track_caller]
fn assert_shown_or_doubted(network: &mut Network, key: &str, words: (Option<&str>, Option<u32>)) {
    rest(network);
    if network.nodes[2].replica.view().get(key).unwrap().in_doubt {
        let (unit, stale_after_s) = (words.0.map(String::from), words.1);
        let action =
            Action::Measure(Value::Int(1), Source { unit, stale_after_s, ..Source::default() });
        network.write(0, &[delete(key), Update { key: key.into(), action }]);
    }
    assert_shown(network, key, words);
    assert_eq!(network.shown(2, key), sure(register(7)));
}

#[test]
fn a_bare_reading_keeps_another_members_unit_that_it_had_not_seen() {
    for (last, unit) in
        [(set("fleet/power", 6), Some("MW")), (measure("fleet/power", "", 600), None)]
    {
        let mut network = fleet(3);
        let links = network.links();
        network.cut_off(|node| node == 0);
        network.write(1, &[measure("fleet/power", "MW", 600)]);
        network.run(1.0);
        network.write(0, &[last]);
        network.link(links);
        assert_shown(&mut network, "fleet/power", (unit, Some(600)));
    }
}

/// All had the first unit. Member 0 makes the `last` write, and has not seen member 1 give another.
#[test]
fn a_unit_that_was_given_stands_over_a_later_readings_copy_of_an_older_one() {
    let key = "fleet/power";
    for (first, given, last, words) in [
        (0, "MW", set(key, 6), (Some("MW"), Some(600))),
        (1, "MW", set(key, 6), (Some("MW"), Some(600))),
        (2, "MW", set(key, 6), (Some("MW"), Some(600))),
        (0, "", set(key, 6), (None, Some(600))),
        (0, "MW", measure(key, "kW", 0), (Some("kW"), Some(0))),
    ] {
        let mut network = fleet(3);
        network.write(first, &[measure(key, "kW", 0)]);
        rest(&mut network);
        let links = network.links();
        network.cut_off(|node| node == 0);
        for update in [measure(key, given, 600), set(key, 5)] {
            network.write(1, &[update]);
        }
        network.run(1.0);
        network.write(0, &[last]);
        network.link(links);
        assert_shown(&mut network, key, words);
    }
}

#[test]
fn a_unit_that_is_given_on_a_backup_from_before_a_new_key_is_never_passed_over_in_silence() {
    for key in ["p001/power", "fleet/power"] {
        for (given, words) in [
            (vec![measure(key, "MW", 600)], (Some("MW"), Some(600))),
            (vec![measure(key, "", 600)], (None, Some(600))),
            (vec![delete(key)], (None, None)),
            (vec![set(key, 5)], (Some("kW"), Some(0))),
        ] {
            let mut network = fleet(3);
            network.write(0, &[measure(key, "W", 1)]);
            let (backup, links) = (network.nodes[0].disk.clone(), network.links());
            switch_key(&mut network);
            network.write(0, &[measure(key, "kW", 0)]);
            rest(&mut network);
            put_back(&mut network, &backup, &given);
            network.write(0, &[set(key, 6)]);
            network.link(links);
            assert_shown_or_doubted(&mut network, key, words);
        }
    }
}

#[test]
fn a_unit_outlasts_bare_readings_through_a_lost_disk_and_a_new_key_in_one_cut() {
    for key in ["p001/power", "fleet/power"] {
        let mut network = fleet(3);
        network.write(0, &[measure(key, "MW", 600)]);
        rest(&mut network);
        let links = network.links();
        network.cut_off(|node| node == 0);
        network.restart_on(0, Disk::default());
        network.write(0, &[set(key, 6)]);
        switch_key(&mut network);
        network.write(0, &[set(key, 6)]);
        network.link(links);
        assert_shown(&mut network, key, (Some("MW"), Some(600)));
    }
}

#[test]
fn a_backups_adds_count_and_its_unit_is_not_passed_over_when_a_dark_holder_returns() {
    let mut network = Network::ring(5, &[1, 2]);
    network.vouches_at_once = true;
    network.write(0, &[add("p001/n", 7)]);
    let (backup, links) = (network.nodes[0].disk.clone(), network.links());
    switch_key(&mut network);
    network.write(0, &[delete("p001/n"), set("p001/power", 1)]);
    rest(&mut network);
    put_back(&mut network, &backup, &[add("p001/n", 1)]);
    network.link(links.clone());
    rest(&mut network);
    network.link(vec![(0, 4)]);
    network.write(0, &[measure("p001/power", "kW", 0)]);
    network.run(10.0);
    put_back(&mut network, &backup, &[add("p001/n", 100), measure("p001/power", "MW", 600)]);
    network.link(links.clone());
    network.cut_off(|node| node == 4);
    network.run(60.0);
    network.write(0, &[add("p001/n", 10_000)]);
    network.link(links);
    rest(&mut network);
    assert_eq!(network.read(2, "p001/n"), counter(10_101));
    assert_shown_or_doubted(&mut network, "p001/power", (Some("MW"), Some(600)));
}

/// Member 0 has a lost disk's story, and then another in a cut. Each word is a batch, or an event. A batch
/// that begins with `!` has itself for its idempotency key.
fn after_a_story(key: &str, stories: [&str; 2], earlier_keys: usize) -> Network {
    let (mut network, has_tickets) = (fleet(3), stories[0].starts_with("tickets"));
    (0..earlier_keys).for_each(|_| switch_key(&mut network));
    let (links, mut backup, mut present) = (network.links(), None, None);
    for word in stories[0].split(' ').chain(["cut"]).chain(stories[1].split(' ')) {
        let update = match word.trim_start_matches('!').split_once('=') {
            Some(("set", it)) => Some(set(key, it.parse().unwrap())),
            Some(("add", it)) => Some(add(key, it.parse().unwrap())),
            Some(("unit" | "others", it)) => Some(measure(key, it, 600)),
            Some(("insert", it)) => Some(insert(key, it)),
            Some(("remove", it)) => Some(remove(key, it)),
            Some(("delete", _)) => Some(delete(key)),
            _ => None,
        };
        match (word, update) {
            (_, Some(update)) => match word.starts_with('!') {
                true if has_tickets => network.write_with_ticket(0, &[update], word),
                true => super::repeats::send(&mut network, word, &[update]),
                false => network.write(word.starts_with("others").into(), &[update]),
            },
            ("backup", _) => backup = Some((network.nodes[0].disk.clone(), network.keys.clone())),
            ("tickets", _) => {}
            ("rotate", _) => switch_key(&mut network),
            ("cut", _) => {
                network.cut_off(|node| node == 0);
                let (disk, keys) = backup.take().unwrap_or((Disk::default(), network.keys.clone()));
                present = Some(std::mem::replace(&mut network.keys, keys));
                network.restart_on(0, disk);
            }
            ("switch", _) => {
                network.keys = present.take().unwrap();
                network.restart(0);
            }
            _ => unreachable!("{word}"),
        }
        network.run(5.0);
    }
    network.link(links);
    rest(&mut network);
    network
}

#[track_caller]
fn assert_read_after(key: &str, stories: [&str; 2], right: Option<Content>) {
    for earlier_keys in 0..2 {
        assert_eq!(after_a_story(key, stories, earlier_keys).read(2, key), right, "{stories:?}");
    }
}

#[test]
fn a_repeat_is_taken_out_of_a_cell_that_a_former_key_has_since_given_a_unit() {
    assert_read_after("fleet/r", ["unit=MW rotate !set=1 set=2", "!set=1"], register(2));
}

#[test]
fn a_repeated_removal_on_a_backup_brings_back_no_element() {
    let lost = "insert=GAS backup rotate !remove=GAS";
    assert_read_after("p001/s", [lost, "insert=FIRE !remove=GAS switch"], elements(&["FIRE"]));
    let stories = [
        "tickets insert=GAS backup rotate !insert=GAS remove=GAS",
        "insert=FIRE !insert=GAS switch",
    ];
    assert_read_after("p001/s", stories, elements(&["FIRE"]));
}

#[test]
fn repeats_of_two_keys_batches_are_all_taken_out_of_one_cell() {
    for (stories, right) in [
        (["!add=1 rotate !add=10 rotate", "!add=1 add=100 !add=10"], counter(111)),
        (["!add=1 rotate !add=10 rotate", "!add=1 !add=10"], counter(11)),
        (["backup !add=1 rotate !add=10", "!add=1 !add=10 switch"], counter(11)),
        (["backup !add=1 rotate !add=10", "!add=10 add=100 !add=1 switch"], counter(111)),
        (["!set=1 rotate !set=2 set=3", "!set=1 !set=2"], register(3)),
    ] {
        assert_read_after("p001/k", stories, right);
    }
}

#[test]
fn repeats_of_two_keys_batches_are_taken_out_of_a_set_that_the_first_branch_has_joined() {
    let stories =
        ["tickets backup !insert=A rotate !insert=B remove=B", "!insert=A !insert=B switch"];
    assert_read_after("p001/s", stories, elements(&["A"]));
}

#[track_caller]
fn assert_in_megawatts_after(stories: [&str; 2]) {
    let mut network = after_a_story("fleet/r", stories, 0);
    assert_shown(&mut network, "fleet/r", (Some("MW"), Some(600)));
}

#[test]
fn a_repeat_of_the_batch_that_gave_a_unit_does_not_take_it_away() {
    assert_in_megawatts_after(["!unit=MW rotate", "!unit=MW set=2"]);
}

#[test]
fn a_repeat_does_not_give_its_unit_anew_over_another_members() {
    assert_in_megawatts_after(["tickets !unit=kW others=MW", "!unit=kW set=6"]);
}

#[test]
fn a_unit_that_is_given_on_a_backup_casts_doubt_on_that_of_a_key_between() {
    let mut network =
        after_a_story("fleet/r", ["backup rotate unit=kW", "unit=MW rotate set=3"], 0);
    assert_shown_or_doubted(&mut network, "fleet/r", (Some("MW"), Some(600)));
}

#[test]
fn a_unit_given_on_a_backup_casts_doubt_after_bare_readings_under_two_more_keys() {
    for key in ["p001/r", "fleet/r"] {
        let stories = ["unit=W backup rotate unit=kW", "unit=MW switch set=4 rotate set=5"];
        assert_shown_or_doubted(&mut after_a_story(key, stories, 0), key, (Some("MW"), Some(600)));
    }
}

#[test]
fn a_unit_that_is_given_on_a_backup_stands_over_a_later_keys_deletion() {
    for key in ["p001/r", "fleet/r"] {
        let stories = ["unit=W backup rotate delete=", "unit=MW switch set=4"];
        assert_shown(&mut after_a_story(key, stories, 0), key, (Some("MW"), Some(600)));
    }
}

/// The first key's branch is back long before the second's, which is large.
#[test]
fn a_new_machines_readings_never_have_its_first_keys_unit() {
    after_a_new_machines_readings();
}

#[test]
fn the_history_of_a_new_machines_readings_says_that_they_gave_no_unit() {
    let items = history::local(&after_a_new_machines_readings(), 0, &history::all_of("fleet/r"));
    let units = Vec::from_iter(items.iter().filter_map(|it| match it {
        Item::Update { action: Action::Measure(_, it), is_inherited, .. } => {
            Some((it.unit.as_deref()?, *is_inherited))
        }
        _ => None,
    }));
    assert!(
        units.iter().filter(|it| it.0 == "kW").count() <= 1,
        "history has the first key's unit"
    );
    assert!(units.iter().filter(|it| !it.1).count() <= 2 && units.last() == Some(&("MW", true)));
}

fn after_a_new_machines_readings() -> Network {
    let (mut network, key) = (fleet(3), "fleet/r");
    network.write(0, &[measure(key, "kW", 0)]);
    switch_key(&mut network);
    network.write(0, &[measure(key, "MW", 600)]);
    network.write(0, &noise(0, 10_000, 60, 0));
    rest(&mut network);
    switch_key(&mut network);
    network.restart_on(0, Disk::default());
    for tick in 0..200 {
        network.write(0, &[set(key, tick)]);
        network.run(0.1);
        let unit = network.nodes[1].replica.view().get(key).unwrap().source.unit;
        assert_eq!(unit.as_deref(), Some("MW"), "at tick {tick}");
    }
    network
}

/// Member 1 has only its own reading.
#[test]
fn a_reading_gives_up_another_members_unit_that_a_former_key_had_replaced() {
    let mut network = fleet(3);
    let (key, links) = ("fleet/r", network.links());
    network.write(1, &[measure(key, "kW", 0)]);
    rest(&mut network);
    network.cut_off(|node| node == 1);
    network.write(0, &[measure(key, "MW", 600)]);
    network.run(5.0);
    network.link(Vec::new());
    network.restart_on(0, Disk::default());
    network.write(0, &[set(key, 6)]);
    switch_key(&mut network);
    network.link(vec![(0, 1)]);
    network.run(10.0);
    network.write(0, &[set(key, 7)]);
    network.link(links);
    assert_shown(&mut network, key, (Some("MW"), Some(600)));
}

/// Member 0 writes in cuts, on any disk and under any key that this had. Each cut ends before its disk is lost,
/// so all is as if it had had no fault. Only a backup from before a new key may leave a doubt.
fn keeps_the_words_last_given(seed: u64, is_long: bool) -> Result<(), String> {
    let (mut rng, mut network) = (ChaCha8Rng::seed_from_u64(seed), fleet(3));
    let key = ["p001/r", "fleet/r"][rng.random_range(0..2)];
    let (links, mut backup) = (network.links(), (Disk::default(), network.keys.clone()));
    // A long cut has more steps, more backups and more changes of key.
    let (cuts, steps, faults, events) = if is_long { (3, 8, 6, 12) } else { (4, 5, 4, 9) };
    let (mut right, mut told, mut may_doubt) = (None, vec![key.to_owned()], false);
    for cut in 0..cuts {
        network.cut_off(|node| node == 0);
        let mut present = None;
        let fault = rng.random_range(0..faults).min(3);
        told.push(["\ncut", "\nlost", "\nput back", "\nput back with its key"][fault].into());
        if fault > 0 {
            if fault == 3 {
                present = Some(std::mem::replace(&mut network.keys, backup.1.clone()));
                may_doubt |= present.as_ref().is_some_and(|it| !it.is_empty());
            }
            network.restore(0, if fault == 1 { Disk::default() } else { backup.0.clone() });
            network.run(1.5);
        }
        for step in cut * steps..(cut + 1) * steps {
            let event = rng.random_range(0..events);
            if let Some(keys) =
                present.take_if(|_| step % steps == steps - 1 || event == 0 || event > 9)
            {
                network.keys = keys;
                network.restart(0);
                told.push("switch".into());
            }
            if step % steps == steps - 1 {
                network.link(links.clone());
                rest(&mut network);
                told.push("heal".into());
            }
            let (_, unit, limit) = right.clone().unwrap_or_default();
            let (update, after) = match event {
                1..4 => (set(key, step), Some((register(step), unit, limit))),
                4 | 5 => {
                    let (unit, limit) = (format!("u{step}"), 100 + step as u32);
                    (measure(key, &unit, limit), Some((register(1), Some(unit), Some(limit))))
                }
                6 => (delete(key), None),
                7 | 9 if present.is_none() => {
                    switch_key(&mut network);
                    told.push("rotate".into());
                    continue;
                }
                8 if present.is_none() => {
                    backup = (network.nodes[0].disk.clone(), network.keys.clone());
                    told.push("backup".into());
                    continue;
                }
                _ => continue,
            };
            told.push(format!(
                "{}{step}",
                ["set", "give", "delete"][(event as usize).saturating_sub(2) / 2]
            ));
            network.write(0, &[update]);
            network.run(0.2);
            right = after;
        }
        network.run(5.0);
        let shown = network.nodes[2].replica.view().get(key);
        let doubt = shown.as_ref().filter(|it| it.in_doubt).map(|it| {
            let mut values =
                it.others.iter().cloned().map(Content::Register).chain([it.content.clone()]);
            may_doubt && right.as_ref().is_none_or(|right| values.any(|it| Some(it) == right.0))
        });
        let shown = shown.map(|it| (Some(it.content), it.source.unit, it.source.stale_after_s));
        if !doubt.unwrap_or(shown == right) {
            return Err(format!("{shown:?}, not {right:?}: {}", told.join(" ")));
        }
    }
    Ok(())
}

#[test]
fn a_reading_has_the_words_last_given_through_drawn_restores_and_new_keys() {
    let short = seeds(0..300).chain([711, 1202]).map(|seed| (seed, false));
    let wrong =
        short.chain(seeds(0..300).map(|seed| (seed, true))).filter_map(|(seed, is_long)| {
            Some((seed, keeps_the_words_last_given(seed, is_long).err()?))
        });
    let wrong = wrong.inspect(|(seed, story)| println!("seed {seed}: {story}\n"));
    assert_eq!(Vec::from_iter(wrong.map(|it| it.0)), [0u64; 0]);
}

#[test]
fn a_reading_has_the_words_last_given_after_a_restore_and_three_more_keys_in_one_cut() {
    keeps_the_words_last_given(557, true).unwrap();
}
