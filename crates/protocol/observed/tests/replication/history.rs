//! Past updates, from a node's own log and from their author.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::{Hash, Member, Timestamp, codec};
use tidewatch_mesh::Capacity;
use tidewatch_observed::history::{self, Bookmark, Carried, Item, Page, Query};
use tidewatch_observed::record::Record;
use tidewatch_observed::state::pack::Pack;
use tidewatch_observed::state::run::Run;
use tidewatch_observed::trend::Trend;
use tidewatch_observed::{Done, Enquiry, Errand, Label, Message, Parcel, Quality, Source, record};

use super::network::{Disk, Network, VESSEL, id};
use super::*;

pub fn all_of(key: &str) -> Query {
    let (from, to) = (Timestamp(0), Timestamp(u64::MAX));
    Query {
        key: key.into(),
        author: None,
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

pub fn local(network: &Network, node: usize, query: &Query) -> Vec<Item> {
    let (eras, _) = history::Eras::of(&network.nodes[node].replica.view(), query, &mut None);
    items(|bookmark| network.nodes[node].disk.page_by((&network.roster, &eras), query, bookmark))
}

fn ask(network: &mut Network, node: usize, gap: &Query, bookmark: Option<Bookmark>) -> Enquiry {
    let (now, question) = (network.uptime, (gap.author.unwrap(), gap.clone()));
    let id = network.nodes[node].replica.ask_author(now, question, bookmark, &mut Vec::new());
    loop {
        network.tick();
        match network.nodes[node].replica.enquiry(id) {
            Enquiry::Waiting => {}
            outcome => return outcome,
        }
    }
}

fn value(item: &Item) -> i64 {
    match item {
        Item::Update { action: Action::Set(Value::Int(value)) | Action::Add(value), .. } => *value,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_span_of_time_gives_every_update_in_it_across_segments_and_restarts() {
    let mut network = Network::ring(2, &[1]);
    let mut times = Vec::new();
    for value in 0..40 {
        times.push(network.now().wall);
        network.write(0, &[set("p001/r", value), set("p001/other", -1)]);
        network.run(2.0);
        if value % 7 == 0 {
            network.uptime += tidewatch_observed::record::SEGMENT_AGE_MAX;
            network.restart(0);
        }
    }
    assert!(network.nodes[1].disk.history.len() > 5);
    let query = Query { from: times[5], to: times[33], ..all_of("p001/r") };
    for node in 0..2 {
        let values: Vec<_> = local(&network, node, &query).iter().map(value).collect();
        assert_eq!(values, Vec::from_iter(5..=33));
    }
}

#[test]
fn what_a_cut_hid_is_a_gap_that_the_author_fills_exactly() {
    let mut network = Network::ring(8, &[1]);
    let links = network.links();
    let write = |network: &mut Network, values: std::ops::Range<i64>| {
        for value in values {
            network.write(0, &[set("p001/r", 2 * value), set("p001/r", 2 * value + 1)]);
        }
    };
    write(&mut network, 0..5);
    network.settle(all, 10);
    network.cut_off(|node| node == 0);
    write(&mut network, 5..2000);
    network.link(links);
    network.settle(all, 20);
    write(&mut network, 2000..2005);
    network.run(5.0);

    let mut values = Vec::new();
    let here = local(&network, 4, &all_of("p001/r"));
    assert_eq!(here.len(), 21);
    for item in &here {
        let Item::Gap(gap) = item else {
            values.push(value(item));
            continue;
        };
        let filled = items(|bookmark| match ask(&mut network, 4, gap, bookmark) {
            Enquiry::Answered(page) => page,
            other => panic!("{other:?}"),
        });
        values.extend(filled.iter().map(value));
    }
    assert_eq!(values, Vec::from_iter(0..4010));

    network.cut_off(|node| node == 0);
    let query = Query { author: Some(id(0)), ..all_of("p001/r") };
    assert_eq!(ask(&mut network, 4, &query, None), Enquiry::Failed);
}

/// Member 1 alone is sent 2,000 readings as they are written. Their author stays dark, and member 3 is two hops on.
fn after_a_vessels_visit() -> (Network, Query) {
    let mut network = Network::ring(4, &[]);
    network.link(vec![(0, 1)]);
    for value in 0..2000 {
        network.write(0, &[set("p001/r", value), set("p001/other", value << 40)]);
        network.run(0.3);
        (value == 1500).then(|| network.uptime += record::SEGMENT_AGE_MAX * 2);
    }
    network.run(5.0);
    network.link(vec![(1, 2), (2, 3)]);
    network.settle(|node| node > 0, 30);
    network.run(2.0);
    let [Item::Gap(gap)] = &local(&network, 3, &all_of("p001/r"))[..] else { panic!("no gap") };
    let gap = gap.clone();
    (network, gap)
}

fn ask_carrier(network: &mut Network, carrier: usize, gap: &Query) -> Carried {
    let (now, question) = (network.uptime, (id(carrier), gap.clone()));
    let asked = network.nodes[3].replica.ask_author(now, question, None, &mut Vec::new());
    loop {
        network.tick();
        match network.nodes[3].replica.enquiry(asked) {
            Enquiry::Waiting => {}
            Enquiry::Carried(carried) => return carried,
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn what_a_vessel_has_carried_is_found_by_the_way_that_its_sum_came_and_fills_the_gap() {
    let (mut network, gap) = after_a_vessels_visit();
    assert_eq!(network.nodes[3].replica.source_of(id(0)), Some(id(2)));
    assert_eq!(
        ask_carrier(&mut network, 2, &gap),
        Carried { records: Vec::new(), source: Some(id(1)) }
    );
    let (mut values, mut rest, mut answers) = (Vec::new(), Some(gap), 0);
    while let Some(gap) = rest.take() {
        let carried = ask_carrier(&mut network, 1, &gap);
        let mut items = carried
            .read(&gap, &network.roster.members[0], &network.crypto, &Default::default())
            .unwrap();
        if let Some(Item::Gap(gap)) = items.pop_if(|it| matches!(it, Item::Gap(_))) {
            rest = Some(gap);
        }
        assert!(!items.is_empty());
        values.extend(items.iter().map(value));
        answers += 1;
    }
    assert_eq!((values, answers > 2), (Vec::from_iter(0..2000), true));
}

#[test]
fn a_carrier_can_neither_change_a_reading_nor_sign_one() {
    let (mut network, gap) = after_a_vessels_visit();
    let true_one = ask_carrier(&mut network, 1, &gap);
    let read = |it: Carried, signer: usize| {
        let member = Member { name: "p001".into(), ..network.roster.members[signer].clone() };
        it.read(&gap, &member, &network.crypto, &Default::default()).unwrap_or_default()
    };
    let true_items = read(true_one.clone(), 0);
    assert!(true_items.len() > 100 && read(true_one.clone(), 1).is_empty());
    for at in 0..true_one.records[2].len() {
        let mut changed = Carried { records: true_one.records[..4].to_vec(), source: None };
        changed.records[2][at] ^= 1;
        assert!(
            read(changed, 0).iter().all(|it| matches!(it, Item::Gap(_)) || true_items.contains(it))
        );
    }
}

/// What a node's disk has of a copy, and whether it only says that it has it all.
#[derive(Default)]
struct Keeper {
    bytes: Vec<u8>,
    lies: bool,
}

fn answer(network: &mut Network, node: usize, done: Done) {
    let mut outputs = Vec::new();
    network.nodes[node].replica.done(network.uptime, done, &mut outputs);
    network.carry_out(node, outputs);
}

fn take_errand(
    network: &mut Network,
    node: usize,
    is_wanted: fn(&Errand) -> bool,
) -> Option<Errand> {
    network.nodes[node].errands.extract_if(.., |it| is_wanted(it)).next()
}

/// Member 0 finds that it has a segment to share, which is this parcel.
fn share(network: &mut Network, parcel: Parcel) {
    while take_errand(network, 0, |it| matches!(it, Errand::List { .. })).is_none() {
        network.tick();
    }
    let segment = parcel.label().segment;
    answer(network, 0, Done::Listed { unshared: vec![segment], doubted: None });
    take_errand(network, 0, |it| matches!(it, Errand::Pack(_))).unwrap();
    network.nodes[0].sharing = Some((parcel.clone(), false));
    answer(network, 0, Done::Packed(segment, vec![parcel]));
}

/// Gives whether member 0 then counts its parcel as shared.
fn keep_for(network: &mut Network, keepers: &mut [Keeper], seconds: u32) -> bool {
    for _ in 0..seconds * 25 {
        network.tick();
        send_again_if_doubted(network);
        for (node, keeper) in keepers.iter_mut().enumerate() {
            let Some(Errand::Keep(parts)) =
                take_errand(network, node, |it| matches!(it, Errand::Keep(_)))
            else {
                continue;
            };
            let is_stuck = network.nodes[node].disk_is_stuck;
            let receipts = parts.into_iter().map(|(author, part)| {
                if !is_stuck && !keeper.lies && part.offset == keeper.bytes.len() as u64 {
                    keeper.bytes.extend(part.bytes);
                }
                let held = if keeper.lies { part.label.bytes } else { keeper.bytes.len() as u64 };
                (author, (part.label, held))
            });
            let receipts = receipts.collect();
            answer(network, node, Done::Kept(receipts));
        }
    }
    is_noted(network, |it| matches!(it, Errand::Note { is_doubted: false, .. }))
}

/// As its host does, if member 0 asks for that.
fn send_again_if_doubted(network: &mut Network) {
    let is_noted = is_noted(network, |it| matches!(it, Errand::Note { is_doubted: true, .. }));
    let Some((parcel, is_doubted)) = &mut network.nodes[0].sharing else { return };
    *is_doubted |= is_noted;
    let Some(parcel) = is_doubted.then(|| parcel.clone()) else { return };
    let segment = parcel.label().segment;
    match take_errand(network, 0, |it| matches!(it, Errand::List { .. } | Errand::Pack(_))) {
        Some(Errand::List { wants_doubted }) => {
            let doubted = wants_doubted.then_some(segment);
            answer(network, 0, Done::Listed { unshared: Vec::new(), doubted });
        }
        Some(_) => answer(network, 0, Done::Packed(segment, vec![parcel])),
        None => {}
    }
}

fn is_noted(network: &mut Network, how: fn(&Errand) -> bool) -> bool {
    take_errand(network, 0, how).map(|_| answer(network, 0, Done::Noted)).is_some()
}

#[test]
fn a_segment_counts_as_shared_only_once_more_have_flushed_it_than_can_lie() {
    for (members, liars) in [(4, 1), (7, 2), (16, 3), (16, 5), (47, 15)] {
        share_beside_liars(members, liars);
    }
}

#[test]
fn four_liars_can_not_make_a_segment_count_as_shared_in_a_large_fleet() {
    share_beside_liars(16, 4);
}

#[test]
fn sixteen_liars_can_not_make_a_segment_count_as_shared_in_a_larger_fleet() {
    share_beside_liars(49, 16);
}

/// Member 0 is linked to 24 of 80, and they are honest.
#[test]
fn neighbours_that_weigh_too_little_get_sixteen_copies_that_stay_in_doubt() {
    let mut network = Network::ring(80, &[]);
    let mut keepers = Vec::from_iter((0..80).map(|_| Keeper::default()));
    (0..3).for_each(|_| network.write(0, &[add("p001/n", 1)]));
    let parcel = |network: &Network| {
        Parcel::of(Timestamp(1), network.nodes[0].disk.log.clone(), id(0)).remove(0)
    };
    for (linked, copies) in [(24, 16), (27, 27)] {
        network.link((1..=linked).map(|other| (0, other)).collect());
        let parcel = parcel(&network);
        share(&mut network, parcel);
        keepers.iter_mut().for_each(|keeper| keeper.bytes.clear());
        let is_shared = keep_for(&mut network, &mut keepers, 10);
        assert_eq!(keepers.iter().filter(|it| !it.bytes.is_empty()).count(), copies);
        assert_eq!(is_shared, linked == 27);
        assert_eq!(network.nodes[0].sharing.as_ref().unwrap().1, linked != 27);
    }
}

fn share_beside_liars(members: usize, liars: usize) {
    let mut network = Network::ring(members, &[]);
    let mut keepers = Vec::from_iter((0..members).map(|_| Keeper::default()));
    for _ in 0..3 {
        network.uptime += record::SEGMENT_AGE_MAX * 2;
        network.write(0, &vec![set("p001/other", i64::MAX); 2000]);
        network.write(0, &[add("p001/n", 1)]);
    }
    let (&name, records) = network.nodes[0].disk.history.last_key_value().unwrap();
    let own = record::thin(records.clone(), id(0));
    let parcel = Parcel::of(name, records.clone(), id(0)).remove(0);
    share(&mut network, parcel);
    assert!(!keep_for(&mut network, &mut keepers, 5), "in a cut");

    network.link((1..members).map(|other| (0, other)).collect());
    keepers[1..=liars].iter_mut().for_each(|keeper| keeper.lies = true);
    network.nodes[liars + 1..].iter_mut().for_each(|node| node.disk_is_stuck = true);
    // Each silent neighbour has its turn of 30 s.
    let seconds = (30 * members as u32).max(500);
    assert!(!keep_for(&mut network, &mut keepers, seconds), "on the word of {liars}");
    assert_eq!(network.read(members - 1, "p001/n"), counter(3));

    // Just enough to make up over a third.
    let honest = members / 3 + 1 - liars;
    network.nodes[members - honest..].iter_mut().for_each(|node| node.disk_is_stuck = false);
    assert!(keep_for(&mut network, &mut keepers, seconds), "{members} members");
    let bytes = &keepers[members - 1].bytes;
    let label = Label { segment: name, content: Hash::of_bytes(bytes), bytes: 0 };
    assert_eq!(label.unpack(bytes, id(0)), Some(own));
    assert_eq!(label.unpack(bytes, id(1)), None);
}

fn share_a_large_parcel(network: &mut Network) -> Label {
    (0..20).for_each(|seed| network.write(0, &noise(0, 2000, 60, seed)));
    let parcel = Parcel::of(Timestamp(1), network.nodes[0].disk.log.clone(), id(0)).remove(0);
    let label = parcel.label();
    share(network, parcel);
    label
}

#[test]
fn keepers_that_take_nothing_are_sent_next_to_nothing_until_they_do() {
    let mut network = Network::ring(4, &[1, 2]);
    share_a_large_parcel(&mut network);
    let sent = [100.0, 100.0].map(|seconds| {
        network.run(seconds);
        network.nodes[0].replica.progress().sent_bytes
    });
    assert!(sent[1] - sent[0] < 100_000, "{sent:?}");
    let mut keepers = Vec::from_iter((0..4).map(|_| Keeper::default()));
    assert!(keep_for(&mut network, &mut keepers, 40));
}

#[test]
fn a_thin_uplink_sends_each_keeper_its_copy_about_once() {
    for (members, needed) in [(10, 4), (16, 6), (50, 16)] {
        let mut network = Network::ring(members, &[]);
        network.link((1..members.min(2 * needed + 1)).map(|other| (0, other)).collect());
        let label = share_a_large_parcel(&mut network);
        network.capacities.insert(0, Capacity { up_bits_s: 64_000, ..VESSEL });
        let mut keepers = Vec::from_iter((0..members).map(|_| Keeper::default()));
        let before = network.nodes[0].replica.progress().sent_bytes;
        let took = (1..25 * needed).find(|_| keep_for(&mut network, &mut keepers, 20));
        let sent = network.nodes[0].replica.progress().sent_bytes - before;
        let allowed = label.bytes * needed as u64 * 3 / 2;
        assert!(took.is_some() && sent < allowed, "{sent} for {needed} of {}", label.bytes);
    }
}

/// A segment grows as large as the whole fleet's state. Here it is many, put end to end.
#[test]
fn a_segment_of_over_64_mb_is_shared_and_read_back_whole() {
    let mut network = Network::ring(2, &[]);
    network.write(0, &[set("p001/first", 0)]);
    let mut records = network.nodes[0].disk.log.clone();
    let long = Update { key: "p001/t".into(), action: Action::Set(Value::Text("x".repeat(4096))) };
    for value in 0..70 {
        network.write(0, &[vec![long.clone(); 250], vec![set("p001/r", value)]].concat());
    }
    let Disk { history, log, .. } = std::mem::take(&mut network.nodes[0].disk);
    let is_run = |it: &Vec<u8>| record::decode(it).is_some_and(|it| it.0.as_run().is_some());
    records.extend(history.into_values().chain([log]).flatten().filter(is_run).skip(1));
    assert!(records.iter().map(Vec::len).sum::<usize>() > 64 << 20);

    let wide = Capacity { up_bits_s: 100_000_000, down_bits_s: 100_000_000 };
    network.capacities.extend([(0, wide), (1, wide)]);
    network.link(vec![(0, 1)]);
    let mut copies = BTreeMap::new();
    for parcel in Parcel::of(record::opened(&records).unwrap(), records, id(0)) {
        let (label, mut keepers) = (parcel.label(), [(); 2].map(|()| Keeper::default()));
        share(&mut network, parcel);
        assert!((0..60).any(|_| keep_for(&mut network, &mut keepers, 10)), "it is never shared");
        copies.insert(label.segment, label.unpack(&keepers[1].bytes, id(0)).unwrap());
    }
    let query = Query { author: Some(id(0)), from: Timestamp(1), ..all_of("p001/r") };
    let (names, read) = (Vec::from_iter(copies.keys().copied()), |name| copies[&name].clone());
    let kept = items(|at| {
        history::page_of_copies(
            ("p001", &Default::default()),
            &query,
            (at, usize::MAX),
            &names,
            read,
        )
    });
    let updates = kept.iter().skip_while(|it| matches!(it, Item::Gap(_)));
    assert_eq!(Vec::from_iter(updates.map(value)), Vec::from_iter(0..70));
}

/// Whether member 0 of four has a large parcel shared within two minutes, whichever of the others
/// is a liar that takes nothing and does `mischief` every 20 s.
fn is_shared_despite(mischief: fn(&mut Network, usize, Label, u64)) -> bool {
    (1..4).all(|liar| {
        let mut network = Network::ring(4, &[1, 2]);
        let mut keepers = Vec::from_iter((0..4).map(|_| Keeper::default()));
        let label = share_a_large_parcel(&mut network);
        network.nodes[liar].disk_is_stuck = true;
        (1..=6).any(|round| {
            mischief(&mut network, liar, label, round);
            keep_for(&mut network, &mut keepers, 20)
        })
    })
}

#[test]
fn a_keeper_that_keeps_replacing_its_link_does_not_hold_up_sharing() {
    assert!(is_shared_despite(|network, liar, _, _| {
        let links = network.links();
        network.cut_off(|node| node == liar);
        network.link(links);
    }));
}

#[test]
fn a_keeper_that_takes_a_part_now_and_then_does_not_hold_up_sharing() {
    assert!(is_shared_despite(|network, liar, label, round| {
        assert!(round << 15 < label.bytes);
        network.inject(liar, 0, &Message::Copied(label, round << 15));
    }));
}

#[test]
fn a_liars_copy_puts_no_update_in_another_members_name() {
    let mut network = Network::ring(2, &[]);
    network.write(0, &[set("p001/r", 0)]);
    network.write(0, &[set("fleet/r", 1)]);
    let query = Query { author: Some(id(0)), ..all_of("fleet/r") };
    let authors = |copy: &Vec<Vec<u8>>| {
        let limits = |bookmark| (bookmark, usize::MAX);
        let page = |at| {
            history::page_of_copies(
                ("p001", &Default::default()),
                &query,
                limits(at),
                &[Timestamp(1)],
                |_| copy.clone(),
            )
        };
        Vec::from_iter(items(page).into_iter().filter_map(|item| match item {
            Item::Update { author, .. } => Some(author),
            Item::Gap(_) => None,
        }))
    };
    let mut copy = record::thin(network.nodes[0].disk.log.clone(), id(0));
    assert_eq!(authors(&copy), [id(0)]);

    let last = copy.pop().unwrap();
    let Some((Record::Run(run, check), _)) = record::decode(&last) else { panic!("no run") };
    let run = Run { author: id(1), ..Run::clone(&run) };
    let mut forged = last[..1].to_vec();
    forged.chunk(&codec::encode(&Record::Run(run.into(), check)));
    copy.push(forged);
    assert!(!authors(&copy).contains(&id(1)));
}

/// It writes each day's number, with a clock that is wrong by so many days.
fn days_with_a_wrong_clock(errors: &[i64]) -> (Network, Vec<Timestamp>) {
    const DAY: Duration = Duration::from_secs(86_400);
    let (mut network, mut times) = (Network::ring(2, &[1]), Vec::new());
    for (value, &error) in (0..).zip(errors) {
        network.nodes[0].clock_ahead = DAY * error.max(0) as u32;
        network.nodes[0].clock_behind = DAY * (-error).max(0) as u32;
        network.write(0, &[set("p001/r", value)]);
        times.push(network.nodes[0].replica.view().get("p001/r").unwrap().time);
        network.run(5.0);
        network.uptime += DAY;
    }
    (network, times)
}

#[test]
fn every_update_is_found_at_its_time_however_its_authors_clock_has_jumped() {
    let errors = [0, 0, 0, 900, 900, 0, 0, 0, -400, -400, 0, 0, -5, 0, 0, 0];
    let (network, times) = days_with_a_wrong_clock(&errors);
    for node in 0..2 {
        for (expected, &time) in (0..).zip(&times) {
            let found = local(&network, node, &Query { from: time, to: time, ..all_of("p001/r") });
            assert_eq!(found.iter().map(value).collect::<Vec<_>>(), [expected], "on node {node}");
        }
    }
}

#[test]
fn a_gap_takes_in_every_update_that_it_hides_though_the_clock_went_back_meanwhile() {
    let (mut network, _) = days_with_a_wrong_clock(&[0, 0]);
    let (links, mut hidden) = (network.links(), Vec::new());
    network.link(Vec::new());
    for (ahead_s, behind_s) in [(7200, 0), (0, 900_000), (0, 200_000)] {
        network.nodes[0].clock_ahead = Duration::from_secs(ahead_s);
        network.nodes[0].clock_behind = Duration::from_secs(behind_s);
        network.write(0, &vec![set("p001/r", i64::MAX); 2000]);
        hidden.push(network.nodes[0].replica.view().get("p001/r").unwrap().time);
    }
    network.link(links);
    network.settle(all, 20);
    network.run(2.0);
    for time in hidden {
        let found = local(&network, 1, &Query { from: time, to: time, ..all_of("p001/r") });
        assert!(matches!(found[..], [Item::Gap(_)]), "{found:?}");
    }
}

/// Member 0 is cut off, and writes with its clock set back by so much.
fn assert_an_absent_authors_write_is_in_a_gap(behind: Duration) {
    let mut network = Network::ring(2, &[1]);
    network.write(0, &[set("p001/r", 0)]);
    network.settle(all, 5);
    network.link(Vec::new());
    network.run(30.0);
    network.nodes[0].clock_behind = behind;
    network.write(0, &[set("p001/r", 1)]);
    let time = network.nodes[0].replica.view().get("p001/r").unwrap().time;
    let query = Query { author: Some(id(0)), from: time, to: time, ..all_of("p001/r") };
    let gaps = network.coverage(1, &query, None).gaps();
    assert!(!gaps.is_empty(), "nothing is said to be missing");
}

#[test]
fn what_an_absent_author_writes_is_in_a_gap() {
    assert_an_absent_authors_write_is_in_a_gap(Duration::ZERO);
}

/// Silence shows nothing of its clock. So the API lists it as absent by a gap in any span.
#[test]
fn one_whose_clock_was_set_back_while_it_was_away_is_absent_from_its_last_known_write_on() {
    let mut network = Network::ring(2, &[1]);
    network.write(0, &[set("p001/r", 0)]);
    network.settle(all, 5);
    network.link(Vec::new());
    network.run(30.0);
    network.nodes[0].clock_behind = Duration::from_secs(3600);
    network.write(0, &[set("p001/r", 1)]);
    let gaps = network.coverage(1, &all_of("p001/r"), None).gaps();
    let reader = &network.nodes[1].replica;
    let (_, last) = reader.view().last_writes().find(|it| it.0 == id(0)).unwrap();
    assert!(
        matches!(&gaps[..], [it] if it.from <= last && it.to == Timestamp(u64::MAX)),
        "{gaps:?}"
    );
}

#[test]
fn two_machines_that_never_heard_of_each_other_are_said_to_be_in_no_order() {
    for is_folder_lost in [false, true] {
        let mut network = Network::ring(3, &[]);
        for neighbour in [1, 2] {
            network.link(vec![(0, neighbour)]);
            network.nodes[0].starts.retain(|_| !is_folder_lost);
            network.restart_on(0, Disk::default());
            network.write(0, &[add("p001/n", 1)]);
            network.run(10.0);
        }
        network.link(vec![(1, 2)]);
        network.run(30.0);
        let (eras, _) =
            history::Eras::of(&network.nodes[1].replica.view(), &all_of("p001/n"), &mut None);
        assert_eq!(eras.unordered.contains(id(0)), is_folder_lost);
    }
}

/// Member 1 is cut off while 0 writes a shared key, deletes it, and then does `forget`. There is a gap for
/// each of its `disks`.
fn assert_a_deleted_shared_key_leaves_a_gap(disks: usize, forget: fn(&mut Network)) {
    let mut network = Network::ring(3, &[1]);
    network.write(0, &[set("p001/r", 0)]);
    network.settle(all, 5);
    let links = network.links();
    network.cut_off(|node| node == 1);
    (1..=5).for_each(|value| network.write(0, &[set("fleet/job", value)]));
    network.write(0, &[delete("fleet/job")]);
    network.settle(|node| node != 1, 5);
    forget(&mut network);
    network.settle(|node| node != 1, 30);
    network.link(links);
    network.settle(all, 30);
    network.run(2.0);
    let found = local(&network, 1, &all_of("fleet/job"));
    let is_gap = |it: &Item| matches!(it, Item::Gap(it) if it.author == Some(id(0)));
    assert!(found.len() == disks && found.iter().all(is_gap), "{found:?}");
}

#[test]
fn a_shared_key_that_was_deleted_and_compacted_away_in_a_cut_leaves_a_gap() {
    assert_a_deleted_shared_key_leaves_a_gap(1, |network| {
        let keys = Vec::from_iter((0..12_000).map(|it| format!("p001/{it}")));
        for update in [|key: &str| set(key, 1), delete] {
            for keys in keys.chunks(6000) {
                network.write(0, &Vec::from_iter(keys.iter().map(|key| update(key))));
            }
        }
    });
}

#[test]
fn a_shared_key_that_was_deleted_and_left_out_of_a_join_in_a_cut_leaves_a_gap() {
    assert_a_deleted_shared_key_leaves_a_gap(2, |network| {
        network.restart_on(0, Disk::default());
        network.write(0, &[set("p001/r", 1)]);
    });
}

/// The later segments stay, and it closes some more before it has caught up.
#[test]
fn a_log_that_is_put_back_beside_later_segments_gives_no_update_twice() {
    for (rolls_in_cut, rolls_after) in [(1, 1), (1, 3), (3, 1), (3, 3)] {
        let (mut network, mut added) = (Network::ring(2, &[1]), 0);
        let mut roll = |network: &mut Network, times| {
            for _ in 0..times {
                added += 1;
                network.write(0, &[add("p001/n", added)]);
                network.run(3.0);
                network.uptime += record::SEGMENT_AGE_MAX * 2;
                network.write(1, &[set("p002/r", added)]);
            }
        };
        roll(&mut network, 2);
        let log = network.nodes[1].disk.log.clone();
        roll(&mut network, 4);
        let history = network.nodes[1].disk.history.clone();
        network.link(Vec::new());
        network.restart_on(1, Disk { log, history, ..Disk::default() });
        roll(&mut network, rolls_in_cut);
        network.link(vec![(0, 1)]);
        network.settle(all, 20);
        roll(&mut network, rolls_after);

        let fill = |item| match item {
            Item::Gap(gap) => local(&network, 0, &gap),
            update => vec![update],
        };
        let found = local(&network, 1, &all_of("p001/n")).into_iter().flat_map(fill);
        assert_eq!(Vec::from_iter(found.map(|it| value(&it))), Vec::from_iter(1..=added));
    }
}

/// Member 0 starts so often, and then adds each number from 1. Member 1's first log is put back so
/// many times beside its later segments, the newest of which has had some `damage`.
fn assert_history_outlasts_restores(starts: usize, restores: usize, damage: fn(&mut Vec<Vec<u8>>)) {
    let (mut network, mut added) = (Network::ring(2, &[1]), 0);
    for _ in 0..starts {
        network.restart(0);
        network.write(0, &[set("p001/r", 0)]);
    }
    let mut roll = |network: &mut Network, times| {
        for _ in 0..times {
            for _ in 0..3 {
                added += 1;
                network.write(0, &[add("p001/n", added)]);
                network.run(3.0);
            }
            network.uptime += record::SEGMENT_AGE_MAX * 2;
            network.write(1, &[set("p002/r", added)]);
        }
    };
    roll(&mut network, 2);
    let log = network.nodes[1].disk.log.clone();
    roll(&mut network, 3);
    for _ in 0..restores {
        let mut history = network.nodes[1].disk.history.clone();
        damage(history.values_mut().last().unwrap());
        network.link(Vec::new());
        network.restart_on(1, Disk { log: log.clone(), history, ..Disk::default() });
        network.write(1, &[set("p002/r", 0)]);
        network.link(vec![(0, 1)]);
        network.settle(all, 20);
        roll(&mut network, 1);
    }
    let fill = |item| match item {
        Item::Gap(gap) => local(&network, 0, &gap),
        update => vec![update],
    };
    let found = local(&network, 1, &all_of("p001/n")).into_iter().flat_map(fill);
    let found = Vec::from_iter(found.map(|it| value(&it)));
    assert_eq!(found, Vec::from_iter(1..=added), "not each update once");
}

#[test]
fn what_damage_took_just_before_a_log_was_put_back_is_a_gap() {
    assert_history_outlasts_restores(0, 1, |records| {
        let is_run = |it: &Vec<u8>| {
            record::decode(it).is_some_and(|it| it.0.as_run().is_some_and(|it| it.author == id(0)))
        };
        records.remove(records.iter().position(is_run).unwrap());
    });
}

#[test]
fn a_log_that_is_put_back_twice_gives_no_update_twice() {
    assert_history_outlasts_restores(0, 2, |_| ());
}

#[test]
fn a_log_that_is_put_back_twice_gives_no_update_twice_of_an_author_that_has_started_often() {
    assert_history_outlasts_restores(130, 2, |_| ());
}

/// Member 1 gets the old key's last update only once it is vouched for.
#[test]
fn history_is_in_its_authors_order_across_a_new_key() {
    let mut network = Network::ring(2, &[]);
    network.write(0, &[add("p001/n", 1)]);
    super::rotation::give_a_new_key(&mut network);
    (0..2).for_each(|node| network.restart(node));
    network.link(vec![(0, 1)]);
    network.write(0, &[add("p001/n", 2)]);
    network.run(10.0);
    network.vouches_at_once = true;
    network.settle(all, 60);
    network.run(2.0);
    let fill = |item| match item {
        Item::Gap(gap) => local(&network, 0, &gap),
        update => vec![update],
    };
    let found = local(&network, 1, &all_of("p001/n")).into_iter().flat_map(fill);
    assert_eq!(Vec::from_iter(found.map(|it| value(&it))), [1, 2], "out of their author's order");
}

/// The lost disk's add reaches member 1 after the next disk's.
fn on_two_disks() -> Network {
    let mut network = Network::ring(3, &[]);
    for (amount, neighbour) in [(1, 2), (2, 1)] {
        network.link(vec![(0, neighbour)]);
        network.restart_on(0, Disk::default());
        network.write(0, &[add("p001/n", amount)]);
        network.run(10.0);
    }
    network
}

#[test]
fn history_is_in_its_authors_order_across_a_lost_disk() {
    assert_two_disks_are_in_order(vec![(0, 1), (1, 2)]);
}

#[test]
fn history_is_in_order_across_a_lost_disk_though_the_author_never_joins_its_branches() {
    assert_two_disks_are_in_order(vec![(1, 2)]);
}

#[test]
fn a_join_between_two_pages_gives_nothing_twice_and_passes_over_nothing_in_silence() {
    let (mut network, query) = (on_two_disks(), all_of("p001/n"));
    let eras = |network: &Network, plan: &mut _| {
        history::Eras::of(&network.nodes[1].replica.view(), &query, plan)
    };
    let given = |network: &Network, eras: &history::Eras| {
        network.nodes[1].disk.page_by((&network.roster, eras), &query, None).items
    };
    let (mut before, mut after) = (None, None);
    eras(&network, &mut before);
    network.link(vec![(0, 1), (1, 2)]);
    network.run(30.0);
    // A query that began before the first join goes on in the order of the log.
    let (unchanged, gaps) = eras(&network, &mut before);
    assert_eq!((value(&given(&network, &unchanged)[0]), gaps.len()), (2, 0));

    eras(&network, &mut after);
    network.restart_on(0, Disk::default());
    network.write(0, &[add("p001/n", 3)]);
    network.run(30.0);
    for gaps in [vec![Query { author: Some(id(0)), ..query.clone() }], Vec::new()] {
        let (changed, listed) = eras(&network, &mut after);
        assert_eq!((given(&network, &changed), listed), (Vec::new(), gaps));
    }
}

fn assert_two_disks_are_in_order(links: Vec<(usize, usize)>) {
    let mut network = on_two_disks();
    network.link(links);
    network.run(30.0);
    let fill = |item| match item {
        Item::Gap(gap) => local(&network, 2, &gap),
        update => vec![update],
    };
    let found = local(&network, 1, &all_of("p001/n")).into_iter().flat_map(fill);
    assert_eq!(Vec::from_iter(found.map(|it| value(&it))), [1, 2], "out of their author's order");
}

#[test]
fn history_gives_a_reading_the_unit_that_it_kept_through_a_new_key() {
    let (mut network, key) = (Network::ring(2, &[1]), "p001/power");
    let measure = |unit: &str| {
        let source = Source { unit: Some(unit.into()), ..Source::default() };
        [Update { key: key.into(), action: Action::Measure(Value::Int(1), source) }]
    };
    let bare = || [set(key, 1)];
    for batches in
        [vec![measure("kW")], vec![bare(), measure("MW")], vec![bare(), measure(""), bare()]]
    {
        for updates in batches {
            network.write(0, &updates);
            network.run(5.0);
        }
        super::rotation::give_a_new_key(&mut network);
        (0..2).for_each(|node| network.restart(node));
    }
    let (found, mut trend) =
        (local(&network, 1, &all_of(key)), Trend::new(Timestamp(0), u64::MAX, 1));
    let units = found.iter().map(|it| match it {
        Item::Update { action: Action::Measure(_, source), .. } => source.unit.as_deref().unwrap(),
        _ => "",
    });
    assert_eq!(Vec::from_iter(units), ["kW", "kW", "MW", "MW", "", ""]);
    found.into_iter().for_each(|item| trend.take(item));
    assert_eq!(Vec::from_iter(trend.units()), ["", "MW", "kW"]);
}

/// Member 0 adds each number from 1, in so many starts and batches of a size. Member 1 lets its oldest
/// segment go after some of its `pages`, and member 0 fills the gaps that have ends.
fn read_as_segments_expire(starts: i64, size: i64, pages: &[usize]) -> (Vec<i64>, usize) {
    let (mut network, mut numbers) = (Network::ring(2, &[1]), 1..);
    for start in 0..starts {
        network.restart(0);
        network.run(3.0);
        for _ in 0..8000 / starts / size {
            let batch = numbers.by_ref().take(size as usize).map(|it| add("p001/n", it));
            network.write(0, &Vec::from_iter(batch));
            network.run(1.0);
        }
        if start >= starts - 3 {
            network.uptime += record::SEGMENT_AGE_MAX * 2;
            network.write(1, &[set("p002/r", start)]);
        }
    }
    network.run(5.0);
    let (mut disk, mut turns) = (network.nodes[1].disk.clone(), 0..);
    disk.history.pop_first();
    let found = items(|bookmark| {
        if pages.contains(&turns.next().unwrap()) {
            disk.history.pop_first();
        }
        disk.page(&all_of("p001/n"), bookmark)
    });
    let found = found.into_iter().flat_map(|item| match item {
        Item::Gap(gap) if gap.through.is_some() => local(&network, 0, &gap),
        item => vec![item],
    });
    let (gaps, updates): (Vec<_>, _) = found.partition(|it| matches!(it, Item::Gap(_)));
    (updates.iter().map(value).collect(), gaps.len())
}

#[test]
fn a_segment_that_expires_between_two_pages_is_filled_from_where_the_first_ended() {
    for (starts, size) in [(4, 500), (4, 2000), (40, 100)] {
        for pages in [&[1][..], &[2], &[3], &[1, 2], &[2, 4], &[1, 2, 3]] {
            let (found, gaps) = read_as_segments_expire(starts, size, pages);
            let (story, count) = ((starts, size, pages), found.len());
            assert!(found.into_iter().eq(1..=8000) && gaps == 0, "{count} of 8000 in {story:?}");
        }
    }
}

#[test]
fn a_segment_that_expires_under_a_bookmark_of_too_many_streams_leaves_a_gap_and_no_repeat() {
    for page in 1..9 {
        let (found, gaps) = read_as_segments_expire(200, 40, &[page]);
        assert!(found.is_sorted_by(|a, b| a < b), "a repeat after page {page}");
        assert!(found.len() == 8000 || gaps > 0, "no gap after page {page}");
    }
}

#[test]
fn history_goes_on_after_its_node_is_put_back_to_before_the_bookmarks_segment() {
    let mut network = Network::ring(2, &[1]);
    network.write(1, &[set("p002/r", 0)]);
    let backup = network.nodes[1].disk.clone();
    network.uptime += record::SEGMENT_AGE_MAX * 2;
    network.write(1, &[set("p002/r", 1)]);
    for first in (1..8000).step_by(500) {
        network.write(0, &Vec::from_iter((first..first + 500).map(|it| add("p001/n", it))));
        network.run(1.0);
    }
    let (query, before) = (all_of("p001/n"), network.nodes[1].disk.clone());
    network.restart_on(1, backup);
    network.run(10.0);
    let found = items(|bookmark| match bookmark {
        None => before.page(&query, None),
        _ => network.nodes[1].disk.page(&query, bookmark),
    });
    let found = found.into_iter().flat_map(|item| match item {
        Item::Gap(gap) => local(&network, 0, &gap),
        update => vec![update],
    });
    let found = Vec::from_iter(found.map(|it| value(&it)));
    assert!(found.iter().copied().eq(1..=8000), "{} of 8000", found.len());
}

#[test]
fn a_span_is_found_without_reading_the_segments_far_from_it() {
    let (network, times) = days_with_a_wrong_clock(&[0; 64]);
    let Disk { history, log, .. } = &network.nodes[0].disk;
    let segments: Vec<_> = history.keys().copied().chain(record::opened(log)).collect();
    let (query, mut reads) = (Query { from: times[30], to: times[31], ..all_of("p001/r") }, 0);
    let page = history::page(&query, (None, usize::MAX), &segments, |name| {
        reads += 1;
        history.get(&name).unwrap_or(log).clone()
    });
    assert_eq!((page.items.len(), page.next), (2, None));
    assert!(reads < 16, "{reads} of {}", segments.len());
}

#[test]
fn a_reading_keeps_its_source_in_history_and_its_unit_is_sent_once() {
    let mut network = Network::ring(2, &[1]);
    let reading = |time, unit: Option<&str>| {
        let (time, unit) = (Some(Timestamp(time)), unit.map(String::from));
        let source = Source { time, quality: Some(Quality::Bad), unit, ..Source::default() };
        Action::Measure(Value::Int(1), source)
    };
    let (now, unit) = (network.now().wall.0, Some("revolutions a minute"));
    for action in [reading(now - 9, unit), reading(now - 8, unit), reading(now + 7, None)] {
        network.write(0, &[Update { key: "p001/r".into(), action }]);
    }
    network.run(5.0);
    let actions = local(&network, 1, &all_of("p001/r")).into_iter().map(|item| match item {
        Item::Update { action, .. } => action,
        gap => panic!("{gap:?}"),
    });
    assert_eq!(Vec::from_iter(actions), [now - 9, now - 8, now + 7].map(|it| reading(it, unit)));
    let log = network.nodes[1].disk.history.values().chain([&network.nodes[1].disk.log]);
    let runs = log.flatten().filter_map(|it| record::decode(it)?.0.as_run().cloned());
    let sent: Vec<_> = runs.flat_map(|run| run.batches.clone()).collect();
    assert_eq!(sent.windows(11).filter(|it| it == b"revolutions").count(), 1);
}

#[test]
fn what_came_before_the_oldest_segment_is_a_gap_though_its_authors_clock_went_back() {
    let (mut network, times) = days_with_a_wrong_clock(&[0, 900, 0, 0, 0, 0]);
    let kept = network.nodes[1].disk.history.pop_last().unwrap();
    network.nodes[1].disk.history = [kept].into();
    let found = local(&network, 1, &Query { from: times[1], to: times[1], ..all_of("p001/r") });
    assert!(matches!(found[..], [Item::Gap(_)]), "{found:?}");
}

/// Member 0 adds to a counter, through whatever befalls it and its readers. The model is the time
/// of each add that the counter has in the end.
#[test]
fn history_has_each_update_once_or_a_gap_for_it_whatever_happens() {
    (0..200).for_each(|seed| drawn_history(seed, false));
}

/// Each add goes to a second counter too, which is the one that is deleted and asked about.
#[test]
fn history_has_each_update_once_or_a_gap_through_deletions_and_new_keys() {
    (0..200).for_each(|seed| drawn_history(seed, true));
}

fn drawn_history(seed: u64, has_more: bool) {
    let (mut rng, mut network) = (ChaCha8Rng::seed_from_u64(seed), Network::ring(3, &[1]));
    let (links, mut backup, mut added) = (network.links(), Disk::default(), Vec::new());
    let (mut has_lost, mut lost_disks) = (false, 0);
    let counters = if has_more { &["p001/d", "p001/n"][..] } else { &["p001/n"] };
    network.vouches_at_once |= has_more;
    for _ in 0..50 {
        let node = rng.random_range(0..3);
        match rng.random_range(0..if has_more { 19 } else { 16 }) {
            0 => network.link(links.iter().copied().filter(|_| rng.random()).collect()),
            1 => network.link(links.clone()),
            2 => network.restart(node),
            3 => backup = network.nodes[0].disk.clone(),
            4 if seed % 2 == 1 && lost_disks < 5 => {
                let disk = if rng.random() { backup.clone() } else { Disk::default() };
                network.restart_on(0, disk);
                (has_lost, lost_disks) = (true, lost_disks + 1);
            }
            5 => network.nodes[0].clock_ahead = Duration::from_secs(rng.random_range(0..9000)),
            6 | 7 => {
                network.uptime += record::SEGMENT_AGE_MAX * 2;
                network.write(node, &[set(&format!("p00{}/r", node + 1), 0)]);
            }
            // So much that the next delta is no run.
            8 => network.write(0, &vec![set("p001/r", i64::MAX); 2000]),
            9 => {
                let history = &mut network.nodes[1 + node % 2].disk.history;
                let at = rng.random_range(0..history.len().max(1));
                let segment = history.values_mut().nth(at).filter(|it| !it.is_empty());
                segment.map(|it| it.remove(rng.random_range(0..it.len())));
            }
            16 => {
                super::rotation::give_a_new_key(&mut network);
                Arc::make_mut(&mut network.roster).epoch += 1;
                network.restart(0);
            }
            17 | 18 => network.write(0, &[delete("p001/d")]),
            _ => {
                // A bit of its own, so that the counter shows which adds have survived.
                let amount = 1 << added.len();
                let wall = network.now().wall.after(network.nodes[0].clock_ahead);
                // Dates stand still through a step back of up to 30 s.
                let last = network.nodes[0].replica.view().last_writes().find(|it| it.0 == id(0));
                let held =
                    last.map(|it| it.1).filter(|it| it.since(wall) <= Duration::from_secs(30));
                added.push((amount, wall.max(held.unwrap_or_default())));
                network.write(0, &Vec::from_iter(counters.iter().map(|key| add(key, amount))));
            }
        }
        network.run(rng.random_range(0.1..4.0));
    }
    network.link(links);
    network.settle(all, 60);
    network.run(5.0);
    let Some(Content::Counter(sum)) = network.read(0, "p001/n") else { return };
    added.retain(|(amount, _)| sum as i64 & amount != 0);

    let moments = added.iter().map(|&(_, time)| (time, time)).step_by(4);
    let spans = Vec::from_iter(moments.chain([(Timestamp(0), Timestamp(u64::MAX))]));
    for (node, &(from, to)) in (0..3).flat_map(|node| spans.iter().map(move |it| (node, it))) {
        let query = Query { from, to, author: Some(id(0)), ..all_of(counters[0]) };
        let fill = |item| match item {
            Item::Gap(gap) => local(&network, 0, &gap),
            update => vec![update],
        };
        let found = Vec::from_iter(local(&network, node, &query).into_iter().flat_map(fill));
        let story = format!("seed {seed}, node {node}, {from:?} to {to:?}: {found:?}");
        assert!(has_lost || !found.iter().any(|it| matches!(it, Item::Gap(_))), "a gap, {story}");
        let was_written = |item: &Item| match item {
            Item::Update { action: Action::Delete, .. } => has_more,
            Item::Update { action, .. } => matches!(action, Action::Add(_)),
            Item::Gap(_) => true,
        };
        assert!(found.iter().all(was_written), "what nobody wrote, {story}");
        for &(amount, time) in &added {
            let is_it = |item: &&Item| matches!(item, Item::Update { action: Action::Add(it), .. } if *it == amount);
            let is_over_it =
                |item: &Item| matches!(item, Item::Gap(it) if (it.from..=it.to).contains(&time));
            match (found.iter().filter(is_it).count(), (from..=to).contains(&time)) {
                (1, true) | (0, false) => {}
                (0, true) => assert!(found.iter().any(is_over_it), "no {amount}, {story}"),
                (times, _) => panic!("{amount} {times} times, {story}"),
            }
        }
    }
}

#[test]
fn a_repeated_add_is_listed_once_from_a_keepers_copy_and_from_what_was_carried() {
    let mut network = Network::ring(2, &[1]);
    let key = Some(tidewatch_observed::IdempotencyKey::new("plant", "1"));
    let mut records = Vec::new();
    for _ in 0..2 {
        network.link(Vec::new());
        network.restart_on(0, Disk::default());
        network.run(1.0);
        network.try_write_once(0, &[add("p001/n", 7)], key).unwrap();
        network.run(1.0);
        records.push(record::thin(network.nodes[0].disk.log.clone(), id(0)));
        network.link(vec![(0, 1)]);
        network.run(20.0);
    }
    assert_eq!(network.read(1, "p001/n"), counter(7));
    let query = Query { author: Some(id(0)), ..all_of("p001/n") };
    let eras = history::Eras::flat(&network.nodes[1].replica.view(), &query);
    let (mut copied, mut carried) = (Vec::new(), Vec::new());
    for copy in records {
        let (names, read) = ([Timestamp(1)], |_| copy.clone());
        copied.extend(items(|at| {
            history::page_of_copies(("p001", &eras), &query, (at, usize::MAX), &names, read)
        }));
        let it = Carried { records: copy[1..].to_vec(), source: None };
        carried
            .extend(it.read(&query, &network.roster.members[0], &network.crypto, &eras).unwrap());
    }
    let adds = |all: Vec<Item>| all.iter().filter(|it| matches!(it, Item::Update { .. })).count();
    assert_eq!([copied, carried].map(adds), [1, 1]);
}

#[test]
fn history_is_recalled_past_neighbours_that_are_silent_lack_it_or_change_it() {
    let mut network = Network::ring(5, &[1, 2]);
    let [true_one, false_one] = [1, 2].map(|it| Parcel::packed(Timestamp(1), &[vec![it; 300_000]]));
    let (missed, mut restored) = ((id(0), true_one.label()), Vec::new());
    for _ in 0..120 * 25 {
        network.tick();
        for node in 0..5 {
            for errand in std::mem::take(&mut network.nodes[node].errands) {
                let done = match (errand, node) {
                    (Errand::ListMissed, 0) => {
                        Done::Missed(Vec::from_iter(restored.is_empty().then_some(missed)))
                    }
                    (Errand::Restore(it, bytes), _) => {
                        restored.push((it, Hash::of_bytes(&bytes)));
                        Done::Restored
                    }
                    (Errand::Lend(..), 2) => Done::Lent(Vec::new()),
                    (Errand::Lend(_, offset), 3) => Done::Lent(false_one.lend(offset).into()),
                    (Errand::Lend(_, offset), 4) => Done::Lent(true_one.lend(offset).into()),
                    _ => continue,
                };
                answer(&mut network, node, done);
            }
        }
    }
    assert_eq!(restored, [(missed, missed.1.content)]);
}
