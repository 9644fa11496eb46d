//! Authors and relays that lie.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng;
use rand::seq::SliceRandom;
use tidewatch_fleet::{Crypto, Evidence, Hash, IncarnationId, Roster, Timestamp, trial};
use tidewatch_mesh::Capacity;
use tidewatch_observed::state::contribution::Contribution;
use tidewatch_observed::state::dictionary::Owner;
use tidewatch_observed::state::holding::{BRANCHES_MAX, SMALL_BRANCHES_MAX};
use tidewatch_observed::state::run::Run;
use tidewatch_observed::state::snapshot::{Manifest, Mark, Seal, Snapshot};
use tidewatch_observed::state::vector::{self, Place, VersionVector};
use tidewatch_observed::{Message, Reply, compose, record};

use super::network::{Disk, Network, id};
use super::*;

/// One of member 0's.
fn stream(number: u64) -> IncarnationId {
    vector::stream(&trial::member_key(0).public(), number)
}

/// Member 0's next batch after `base`, signed with the key of `signer` and composed as `name`.
fn next_run(
    network: &Network,
    signer: (usize, &str),
    base: &Contribution,
    after: u64,
    updates: &[Update],
) -> (Run, Contribution) {
    next_run_at(Timestamp(0), network, signer, base, after, updates)
}

fn next_run_at(
    time: Timestamp,
    network: &Network,
    (signer, name): (usize, &str),
    base: &Contribution,
    after: u64,
    updates: &[Update],
) -> (Run, Contribution) {
    let batch = compose((id(0), name), base, time, updates, |_| Vec::new()).unwrap();
    let (batches, key) = (batch.pack(), trial::member_key(signer));
    let next = base.fold(Owner::Checked, stream(7), &batches).unwrap();
    let signature =
        Snapshot::sign(&network.crypto, &key, id(0), stream(7), next.clone()).seal.signature;
    let run =
        Run { author: id(0), start: stream(7), after, count: 1, parent: None, batches, signature };
    (run, next)
}

#[test]
fn a_stream_forked_across_a_cut_is_proven_and_ends_the_same_everywhere() {
    for lengths in [[1, 1], [1, 3], [4, 2]] {
        let mut network = Network::ring(5, &[]);
        network.link(vec![(1, 2), (3, 4)]);
        for (side, length) in [1, 3].into_iter().zip(lengths) {
            let mut base = Contribution::default();
            for after in 0..length {
                let updates = [add("fleet/n", side as i64)];
                let (run, next) = next_run(&network, (0, "p001"), &base, after, &updates);
                network.inject(0, side, &Message::push(run));
                network.run(1.0);
                base = next;
            }
        }
        network.link(vec![(1, 2), (2, 3), (3, 4)]);
        network.settle(|node| node != 0, 20);
        let proof = network.nodes.iter().find_map(|node| node.proofs.first()).expect("a proof");
        assert_convicts(&network, proof);
    }
}

/// Of half a second.
const TURNS_LINKED: u32 = 20;

/// Member 0 pushes one branch to 1 and a quicker one to 3, and never falls quiet. The sides are
/// linked after so many turns.
fn write_to_both_sides(turns_apart: u32) -> Network {
    write_to_both_sides_of(Network::ring(5, &[]), turns_apart, TURNS_LINKED)
}

/// Any further members are linked to 1, and write in every turn.
fn write_to_both_sides_of(mut network: Network, turns_apart: u32, turns_linked: u32) -> Network {
    let busy = 5..network.nodes.len();
    let apart = || busy.clone().map(|other| (1, other)).chain([(1, 2), (3, 4)]);
    network.link(apart().collect());
    let mut sides = [1, 3].map(|side| (side, 0, Contribution::default()));
    for turn in 0..turns_apart + turns_linked {
        if turn == turns_apart {
            network.link(apart().chain([(2, 3)]).collect());
        }
        for author in busy.clone() {
            network.try_write(author, &[add("fleet/other", 1)]).unwrap();
        }
        for (side, after, base) in &mut sides {
            for _ in 0..*side {
                let (updates, now) = ([add("fleet/n", *side as i64)], network.now().wall);
                let (run, next) = next_run_at(now, &network, (0, "p001"), base, *after, &updates);
                network.inject(0, *side, &Message::push(run));
                (*after, *base) = (*after + 1, next);
            }
        }
        network.run(0.5);
        let is_proven = network.nodes.iter().any(|node| !node.proofs.is_empty());
        if is_proven && turn >= turns_apart + TURNS_LINKED {
            break;
        }
    }
    network
}

#[test]
fn a_stream_is_proven_forked_while_its_author_goes_on_writing_to_both_sides() {
    let network = write_to_both_sides(2);
    let proof = network.nodes.iter().find_map(|node| node.proofs.first()).expect("a proof");
    assert_convicts(&network, proof);
}

#[test]
fn a_stream_is_proven_forked_though_a_hundred_other_authors_are_writing() {
    for seed in 0..8 {
        let network = Network::new(105, Crypto::simulated(Hash::ZERO), seed);
        let network = write_to_both_sides_of(network, 20, TURNS_LINKED);
        assert!(network.nodes.iter().any(|node| !node.proofs.is_empty()), "no proof");
    }
}

/// No node is a neighbour of both sides, and the shorter branch is at one whose uplink is full.
#[test]
fn a_forked_stream_among_a_hundred_authors_is_proven_within_a_minute() {
    for seed in seeds(0..8) {
        let network = Network::new(105, Crypto::simulated(Hash::ZERO), seed);
        let network = write_to_both_sides_of(network, 20, 120);
        assert!(network.nodes.iter().any(|node| !node.proofs.is_empty()), "no proof");
    }
}

#[test]
fn a_stream_is_proven_forked_though_one_branch_is_thousands_of_batches_longer() {
    let mut network = write_to_both_sides(1500);
    network.run(10.0);
    let proof = network.nodes.iter().find_map(|node| node.proofs.first()).expect("a proof");
    assert_convicts(&network, proof);
}

/// Runs of the longer are on offer at first, and do not fit the shorter.
#[test]
fn a_side_soon_takes_the_longer_branch_though_it_is_still_being_pushed_the_shorter() {
    for turns_apart in [2, 100] {
        let network = write_to_both_sides(turns_apart);
        let Some(Content::Counter(total)) = network.read(2, "fleet/n") else {
            panic!("no counter")
        };
        assert!(total > (turns_apart + TURNS_LINKED).into(), "{total} is of the shorter branch");
    }
}

fn assert_convicts(network: &Network, proof: &Evidence) {
    let verdict = proof.verify(&network.crypto, &network.roster);
    assert_eq!((Vec::from_iter(proof.accused().iter()), verdict), (vec![id(0)], Ok(())));
}

/// One side is shown signatures for odd places only, and the other for even ones.
#[test]
fn a_fork_that_signs_no_place_twice_is_proven_and_the_same_stream_unforked_is_not() {
    for amounts in [[1, 2], [1, 1]] {
        let mut network = Network::ring(5, &[]);
        network.link(vec![(1, 2), (3, 4)]);
        for ((side, signed), amount) in [(1, [1, 5]), (3, [2, 8])].into_iter().zip(amounts) {
            let (mut base, mut unsent) = (Contribution::default(), None::<Run>);
            for after in 0..signed[1] {
                let updates = [add("fleet/n", if after < 3 { 1 } else { amount })];
                let (run, next) = next_run(&network, (0, "p001"), &base, after, &updates);
                base = next;
                if !unsent.as_mut().is_some_and(|earlier| earlier.extend(&run)) {
                    unsent = Some(run);
                }
                if let Some(run) = unsent.take_if(|_| signed.contains(&(after + 1))) {
                    network.inject(0, side, &Message::push(run));
                    network.run(1.0);
                }
            }
        }
        network.link(vec![(1, 2), (2, 3), (3, 4)]);
        network.settle(|node| node != 0, 20);
        let proofs: Vec<_> = network.nodes.iter().flat_map(|node| &node.proofs).collect();
        assert_eq!(proofs.is_empty(), amounts == [1, 1]);
        proofs.into_iter().for_each(|proof| assert_convicts(&network, proof));
    }
}

#[test]
fn forgeries_and_foreign_keys_get_nowhere() {
    let mut network = Network::ring(4, &[1]);
    let nothing = Contribution::default();
    let (forged, _) = next_run(&network, (1, "p001"), &nothing, 0, &[set("p001/r", 1)]);
    let (foreign, _) = next_run(&network, (0, "p003"), &nothing, 0, &[set("p003/r", 1)]);
    network.inject(1, 2, &Message::push(forged));
    network.inject(0, 3, &Message::push(foreign));
    network.run(5.0);
    assert!(network.nodes.iter().all(|node| node.replica.view().cells() == 0));
    assert_eq!([2, 3].map(|node| network.nodes[node].replica.progress().refused_runs), [1, 1]);
}

#[test]
fn a_feed_that_withholds_only_delays() {
    let mut network = Network::ring(8, &[1, 3]);
    [1, 3].into_iter().for_each(|relay| network.nodes[relay].withholds = true);
    for second in 0..30 {
        network.write(0, &[set("p001/r", second)]);
        network.run(1.0);
    }
    for node in 0..8 {
        let Some(Content::Register(Value::Int(value))) = network.read(node, "p001/r") else {
            panic!("node {node} has nothing")
        };
        assert!(value >= 22, "node {node} is at {value}");
    }
}

#[test]
fn a_feed_that_goes_on_withholding_is_left_for_one_that_pushes() {
    // Node 2 is two hops from the author by either side of a square, and its route is by node 1.
    let mut network = Network::ring(4, &[1]);
    network.nodes[1].withholds = true;
    let mut late = 0;
    for step in 0..600 {
        network.write(0, &[set("p001/r", step)]);
        network.run(0.2);
        let is_fresh = |it| matches!(it, Content::Register(Value::Int(at)) if at + 4 >= step);
        late += usize::from(step >= 300 && !network.read(2, "p001/r").is_some_and(is_fresh));
    }
    assert!(late < 30, "it was late at {late} steps in 300");
}

/// A restarted node that waited on such claims would hold back its reads for minutes.
#[test]
fn liars_that_answer_first_hold_back_reads_for_seconds() {
    let mut network = Network::ring(10, &[]);
    (1..10).for_each(|author| network.write(author, &sweep(author, 3, 0)));
    network.run(2.0);
    (1..=3).for_each(|liar| network.nodes[liar].withholds = true);
    (1..=3).for_each(|liar| network.nodes[liar].answers_only_probes = true);
    network.link((1..=3).map(|liar| (0, liar)).collect());
    network.run(3.0);
    network.link((1..10).map(|peer| (0, peer)).collect());
    let began = network.uptime;
    while !network.nodes[0].replica.progress().has_caught_up {
        network.tick();
        assert!((network.uptime - began).as_secs() < 15);
    }
    assert_eq!(network.nodes[0].replica.view().cells(), 6 * 3);
}

/// To node 0 this is the story above, but that the first witness is honest and its link is bad.
fn start_beside_a_slow_witness(key: &str) -> Network {
    let mut network = Network::ring(8, &[]);
    network.link((2..8).flat_map(|a| (2..a).map(move |b| (a, b))).collect());
    network.write(1, &[set(key, 1)]);
    network.run(20.0);
    (network.nodes[1].withholds, network.nodes[1].answers_only_probes) = (true, true);
    network.link(vec![(0, 1)]);
    network.run(1.5);
    network.link((1..8).map(|peer| (0, peer)).collect());
    network.run(30.0);
    network
}

/// As the API decides it.
fn answers_for(network: &Network, key: &str) -> bool {
    let replica = &network.nodes[0].replica;
    replica.progress().has_caught_up && !replica.awaits(key)
}

#[track_caller]
fn assert_no_answer_lacks(network: &Network, key: &str) {
    let is_right = !answers_for(network, key) || network.read(0, key).is_some();
    assert!(is_right, "it answers without the claim");
}

#[test]
fn a_claim_that_only_one_slow_witness_can_make_good_is_waited_for() {
    let mut network = start_beside_a_slow_witness("p002/r");
    assert_no_answer_lacks(&network, "p002/r");
    assert!(!answers_for(&network, "p002/") && answers_for(&network, "p003/r"));
    network.cut_off(|node| node == 1);
    network.run(60.0);
    assert_no_answer_lacks(&network, "p002/r");

    (network.nodes[1].withholds, network.nodes[1].answers_only_probes) = (false, false);
    network.link((1..8).map(|peer| (0, peer)).collect());
    network.run(30.0);
    assert!(answers_for(&network, "p002/r") && network.read(0, "p002/r").is_some());
}

#[test]
fn for_a_shared_key_it_is_given_up_and_its_author_is_listed_until_it_comes() {
    let mut network = start_beside_a_slow_witness("fleet/r");
    let told = |it: &Network| {
        (it.read(0, "fleet/r"), Vec::from_iter(it.nodes[0].replica.incomplete().iter()))
    };
    for _ in 0..2 {
        assert!(answers_for(&network, "fleet/r"));
        assert_eq!(told(&network), (None, vec![id(1)]));
        network.run(60.0);
    }
    (network.nodes[1].withholds, network.nodes[1].answers_only_probes) = (false, false);
    network.run(30.0);
    assert_eq!(told(&network), (register(1), Vec::new()));
}

#[test]
fn neither_a_forged_seal_nor_a_retired_keys_holds_back_an_authors_keys() {
    let mut network = Network::ring(4, &[1, 2]);
    let (run, written) =
        next_run(&network, (0, "p001"), &Default::default(), 0, &[set("p001/r", 1)]);
    let seal =
        Snapshot::sign(&network.crypto, &trial::member_key(0), id(0), run.start, written).seal;
    let start = vector::stream(&trial::member_key(2).public(), 1);
    let forged = Seal { place: Place { start, sequence: 1 }, ..seal };
    let seals = vec![(id(0), seal), (id(2), forged)];
    let answer = [Reply::Differences(Vec::new(), Default::default()), Reply::Seals(seals)];
    network.nodes[1].is_mute = true;
    for _ in 0..100 {
        answer.iter().for_each(|it| network.inject(1, 3, &Message::Reply(it.clone())));
        network.run(0.1);
    }
    let awaits =
        |network: &Network| ["p001/r", "p003/r"].map(|it| network.nodes[3].replica.awaits(it));
    assert_eq!(awaits(&network), [true, false]);
    let mut roster = Roster::clone(&network.roster);
    roster.epoch += 1;
    network.roster = Arc::new(roster);
    super::rotation::give_a_new_key(&mut network);
    network.run(1.0);
    assert_eq!(awaits(&network), [false, false]);
}

/// Member 1 knows of a newcomer, or a new key, and member 2 does not yet.
#[test]
fn a_seal_that_can_not_be_checked_yet_does_not_stop_its_senders_pushes() {
    let mut network = Network::ring(3, &[]);
    network.link(vec![(1, 2)]);
    network.run(10.0);
    let key = trial::member_key(9);
    let (start, nothing) = (vector::stream(&key.public(), 1), Contribution::default());
    let seal = Snapshot::sign(&network.crypto, &key, id(0), start, nothing).seal;
    network.nodes[1].answers_only_probes = true;
    for step in 0..20 {
        network.inject(1, 2, &Message::Skipped(vec![(id(step as usize % 2 * 9), seal)]));
        network.write(1, &[set("p002/r", step)]);
        network.run(1.0);
        assert_eq!(network.read(2, "p002/r"), register(step));
    }
}

/// The liars are played by members that have caught up with each other, and have heard nobody else.
fn assert_liars_vouch_for_no_empty_disk(members: usize, liars: usize) {
    assert_an_empty_disk_waits((members, liars), members - 1, 20.0);
}

/// It is linked to the liars and to the next few, which are silent for so many seconds.
fn empty_disk_beside_liars(
    (members, liars): (usize, usize),
    linked: usize,
    silent_s: f64,
) -> Network {
    let mut network = Network::ring(members, &[]);
    let among = |side: std::ops::Range<usize>| {
        side.clone().flat_map(move |a| (side.start..a).map(move |b| (a, b)))
    };
    let sides = Vec::from_iter(among(1..liars + 1).chain(among(liars + 1..members)));
    network.link(sides.clone());
    network.write(members - 1, &[set("fleet/r", 1)]);
    network.run(60.0);
    assert!(network.nodes[1..].iter().all(|node| node.replica.progress().has_caught_up));

    network.nodes[liars + 1..].iter_mut().for_each(|node| node.is_mute = true);
    network.link(sides.into_iter().chain((1..=linked).map(|peer| (0, peer))).collect());
    network.restart_on(0, Disk::default());
    network.run(silent_s);
    network
}

fn assert_an_empty_disk_waits((members, liars): (usize, usize), linked: usize, silent_s: f64) {
    let mut network = empty_disk_beside_liars((members, liars), linked, silent_s);
    assert!(!network.nodes[0].replica.progress().has_caught_up, "on the word of {liars}");
    network.nodes.iter_mut().for_each(|node| node.is_mute = false);
    network.run(15.0);
    assert!(network.nodes[0].replica.progress().has_caught_up);
    assert_eq!(network.read(0, "fleet/r"), register(1));
}

#[test]
fn liars_that_answer_first_and_claim_nothing_do_not_open_an_empty_disks_reads() {
    for (members, liars) in [(10, 3), (22, 7)] {
        assert_liars_vouch_for_no_empty_disk(members, liars);
    }
}

#[test]
fn sixteen_liars_do_not_open_an_empty_disks_reads_in_a_larger_fleet() {
    assert_liars_vouch_for_no_empty_disk(49, 16);
}

#[test]
fn an_empty_disks_reads_stay_shut_while_neighbours_that_outweigh_liars_are_silent() {
    assert_an_empty_disk_waits((10, 3), 9, 120.0);
}

/// To the node this is just like six honest neighbours and two silent liars, who must not shut its reads.
#[test]
fn reads_that_open_while_a_few_honest_neighbours_are_silent_say_so_until_they_lack_nothing() {
    let mut network = empty_disk_beside_liars((22, 6), 8, 0.0);
    for tick in 0..135 * 25 {
        let replica = &network.nodes[0].replica;
        let is_sure = replica.progress().has_caught_up
            && replica.unheard().is_empty()
            && replica.incomplete().is_empty();
        assert!(!is_sure || network.read(0, "fleet/r") == register(1), "on the word of 6");
        if tick == 120 * 25 {
            assert_eq!(Vec::from_iter(replica.unheard().iter()), [id(7), id(8)]);
            network.nodes.iter_mut().for_each(|node| node.is_mute = false);
        }
        network.tick();
    }
    assert_eq!(network.read(0, "fleet/r"), register(1));
    let replica = &network.nodes[0].replica;
    assert!(replica.unheard().is_empty() && replica.incomplete().is_empty());
}

/// In a large fleet no node's neighbours weigh a third, so this is just like any honest start there.
#[test]
fn reads_that_open_with_no_honest_neighbour_are_marked_incomplete() {
    let network = empty_disk_beside_liars((22, 6), 6, 60.0);
    let replica = &network.nodes[0].replica;
    let is_sure = replica.progress().has_caught_up && replica.unheard().is_empty();
    assert!(!is_sure || !replica.incomplete().is_empty(), "on the word of liars alone");
}

/// The whole fleet starts, and two honest witnesses are all that there can be. The liar says that it
/// is behind, claims a state that it never gives, and links anew every 20 s.
#[test]
fn a_liar_that_comes_and_goes_does_not_hold_back_a_small_fleets_reads_for_ever() {
    let mut network = Network::ring(4, &[]);
    let liar = &mut network.nodes[0];
    (liar.withholds, liar.answers_only_probes, liar.is_isolated) = (true, true, true);
    network.write(0, &[set("p001/r", 1)]);
    while !network.nodes[1..].iter().all(|it| it.replica.progress().has_caught_up) {
        network.cut_off(|node| node == 0);
        network.link((0..4).flat_map(|a| (0..a).map(move |b| (a, b))).collect());
        network.run(20.0);
        assert!(network.uptime.as_secs() < 900);
    }
}

#[test]
fn false_claims_do_not_keep_a_node_from_catching_up() {
    let mut network = Network::ring(5, &[1, 2]);
    network.write(0, &[set("p001/r", 1)]);
    network.settle(all, 5);
    network.restart_on(2, Disk::default());
    let mark = Mark::unknown(Place { start: stream(7), sequence: 99 });
    for _ in 0..100 {
        network.inject(
            1,
            2,
            &Message::Push { deltas: Vec::new(), news: vec![(id(0), vec![mark])] },
        );
        network.run(0.1);
    }
    assert_eq!(network.read(2, "p001/r"), register(1));
    assert!(network.nodes[2].replica.progress().has_caught_up);
}

#[test]
fn a_flood_gets_its_share_and_delays_nobody() {
    let mut network = Network::ring(6, &[1]);
    let flood = sweep(0, 2000, 0).into_iter().map(|update| update.key).collect::<Vec<_>>();
    for step in 0..200 {
        // 20,000 updates a second, which as runs would be half of the link again.
        let noise = flood.iter().map(|key| set(key, i64::MAX / (step + 1)));
        network.write(0, &noise.collect::<Vec<_>>());
        network.write(1, &[set("p002/r", step)]);
        network.run(0.06);
    }
    let Some(Content::Register(Value::Int(value))) = network.read(4, "p002/r") else { panic!() };
    assert!(value >= 185, "the modest author is at {value}");
    let busiest = network.nodes.iter().flat_map(|node| node.arrived.values()).max().unwrap() * 8;
    assert!(busiest < 1_600_000, "{busiest} bit/s");
    network.settle(all, 20);
}

#[test]
fn twins_on_one_key_fall_quiet_with_both_their_writes() {
    let mut network = Network::ring(3, &[1]);
    network.write(0, &[add("p001/n", 1)]);
    network.settle(all, 5);
    let twin = network.nodes[0].disk.clone();
    network.write(0, &[add("p001/n", 10)]);
    network.settle(all, 5);
    let first = network.nodes[0].disk.clone();
    for (disk, amount) in [(twin, 100), (first, 1000)] {
        network.restart_on(0, disk);
        network.write(0, &[add("p001/n", amount)]);
        network.settle(all, 15);
    }
    assert_eq!(network.read(2, "p001/n"), counter(1111));
}

#[test]
fn twins_that_both_run_stop_joining_each_other_once_their_clients_stop() {
    let mut network = Network::ring(4, &[1]);
    network.twins.insert(2, 0);
    network.restart(2);
    for step in 0..20 {
        network.write(step % 2 * 2, &[add("p001/n", 1), set("p001/r", step as i64)]);
        network.run(0.7);
    }
    for restarted in [0, 2] {
        network.run(30.0);
        let flushes =
            |network: &Network| Vec::from_iter(network.nodes.iter().map(|it| it.disk.flushes));
        let before = flushes(&network);
        network.run(60.0);
        assert_eq!(flushes(&network), before);
        network.settle(all, 1);
        assert_eq!(network.read(1, "p001/n"), counter(20));
        network.restart(restarted);
    }
}

#[test]
fn a_small_run_that_would_repack_megabytes_comes_as_pages_instead() {
    let mut network = Network::ring(2, &[1]);
    let sets = || (0..4).map(|set| format!("p001/set{set}"));
    for key in sets() {
        let elements = (0..1000).map(|element| insert(&key, &format!("{element:0>200}")));
        network.write(0, &elements.collect::<Vec<_>>());
    }
    network.settle(all, 30);
    let before = network.nodes[1].replica.progress();
    network.write(0, &sets().map(|key| insert(&key, "x")).collect::<Vec<_>>());
    network.settle(all, 30);
    let after = network.nodes[1].replica.progress();
    assert_eq!((after.runs, after.snapshots), (before.runs, before.snapshots + 1));
}

/// A stream of member 0's that takes in no other, and adds one in each of `count` batches.
fn branch(network: &Network, start: u64, count: u32) -> Message {
    let (start, mut written, mut batches) = (stream(start), Contribution::default(), vec![]);
    for _ in 0..count {
        let updates = [add("fleet/n", 1)];
        let batch = compose((id(0), "p001"), &written, Timestamp(0), &updates, |_| Vec::new());
        let batch = batch.unwrap().pack();
        written = written.fold(Owner::Checked, start, &batch).unwrap();
        batches.extend(batch);
    }
    let seal = Snapshot::sign(&network.crypto, &trial::member_key(0), id(0), start, written).seal;
    let (author, signature) = (id(0), seal.signature);
    Message::push(Run { author, start, after: 0, count, parent: None, batches, signature })
}

const KEPT: u64 = (BRANCHES_MAX + SMALL_BRANCHES_MAX) as u64;

#[test]
fn a_claim_to_a_branch_that_is_then_crowded_out_does_not_hold_up_a_start() {
    let mut network = Network::ring(3, &[]);
    network.inject(0, 1, &branch(&network, 0, 1));
    network.run(3.0);
    network.nodes[1].withholds = true;
    network.link(vec![(1, 2)]);
    while network.nodes[2].replica.progress().authors_behind == 0 {
        network.tick();
    }
    network.nodes[2].is_mute = true;
    for start in 1..=KEPT {
        [1, 2].into_iter().for_each(|node| network.inject(0, node, &branch(&network, start, 2)));
    }
    network.run(2.0);
    network.nodes[2].is_mute = false;
    network.run(20.0);
    assert_eq!(network.read(2, "fleet/n"), counter(2 * i128::from(KEPT)));
    assert!(network.nodes[2].replica.progress().has_caught_up);
}

/// Each node is handed half as many as it keeps. Some are longer, and the rest tie.
#[test]
fn of_too_many_branches_all_nodes_keep_the_same() {
    let mut network = Network::ring(5, &[]);
    for start in 0..2 * KEPT {
        let count = if start % 7 == 0 { 3 } else { 2 };
        network.inject(0, 1 + start as usize % 4, &branch(&network, start, count));
    }
    network.run(3.0);
    network.link(vec![(1, 2), (2, 3), (3, 4)]);
    network.settle(|node| node != 0, 120);
    assert_eq!(network.read(1, "fleet/n"), counter(19 * 3 + 45 * 2));
}

/// Node 0 has a thin downlink, and nobody has a link yet. Each of `authors` has written 200 kB.
fn with_large_states(members: usize, authors: std::ops::Range<usize>) -> Network {
    let mut network = Network::ring(members, &[]);
    network.capacities.insert(0, Capacity { up_bits_s: 2_000_000, down_bits_s: 128_000 });
    network.restart(0);
    authors.for_each(|index| network.write(index, &noise(index, 10_000, 60, 0)));
    network
}

/// It says that it is thin, so it is asked for one part at a time.
#[test]
fn a_neighbour_that_dribbles_a_state_is_left_for_one_that_does_not() {
    let mut network = with_large_states(3, 1..2);
    network.link(vec![(0, 1)]);
    network.settle(|node| node < 2, 60);
    network.nodes[0].dribbles = true;
    network.link(vec![(0, 2)]);
    network.run(5.0);
    network.link(vec![(0, 2), (1, 2)]);
    network.settle(all, 30);
}

#[test]
fn a_few_large_states_do_not_keep_the_rest_from_a_thin_link() {
    let mut network = with_large_states(8, 1..7);
    network.write(7, &[set("p008/r", 1)]);
    network.link((1..7).map(|index| (0, index)).collect());
    network.run(10.0);
    network.link((1..8).map(|index| (0, index)).collect());
    network.run(30.0);
    assert_eq!(network.read(0, "p008/r"), register(1));
}

#[test]
fn neighbours_that_never_answer_do_not_keep_a_node_from_catching_up() {
    let mut network = Network::ring(13, &[]);
    network.write(1, &[set("p002/r", 1)]);
    (2..5).for_each(|liar| network.nodes[liar].is_mute = true);
    network.link((1..5).map(|index| (0, index)).collect());
    network.run(90.0);
    assert_eq!(network.read(0, "p002/r"), register(1));
    assert!(network.nodes[0].replica.progress().has_caught_up);
}

#[test]
fn a_witness_that_goes_on_claiming_what_it_never_gives_does_not_hold_up_a_start() {
    let mut network = Network::ring(2, &[]);
    network.write(1, &[set("p002/r", 1)]);
    network.run(3.0);
    network.nodes[1].withholds = true;
    network.link(vec![(0, 1)]);
    while network.nodes[0].replica.progress().authors_behind == 0 {
        network.tick();
    }
    network.nodes[1].is_mute = true;
    let mark = Mark::unknown(Place { start: stream(7), sequence: 99 });
    for _ in 0..60 {
        let news = vec![(id(1), vec![mark])];
        network.inject(1, 0, &Message::Push { deltas: Vec::new(), news });
        network.run(1.0);
    }
    assert!(network.nodes[0].replica.progress().has_caught_up);
}

/// A snapshot of member 0's that claims these places, and is sealed in the first. Its cells differ
/// with `amount`.
fn claiming(network: &Network, places: &[(u64, u64)], amount: i64) -> Snapshot {
    let (key, updates) = (trial::member_key(0), [add("p001/n", amount)]);
    let (_, model) = next_run(network, (0, "p001"), &Contribution::default(), 0, &updates);
    let pages = model.pages().map(|page| (page.id(), page.clone())).collect();
    let places = places.iter().map(|&(number, sequence)| Place { start: stream(number), sequence });
    let vector = VersionVector::of(places.collect()).unwrap();
    let start = vector.places()[0].start;
    let model = Snapshot::sign(&network.crypto, &key, id(0), stream(7), model).manifest();
    let lie = Manifest { start, vector, ..model }.assemble(Owner::Checked, &pages, &Arc::default());
    Snapshot::sign(&network.crypto, &key, id(0), start, lie.unwrap().contribution().clone())
}

fn give(network: &mut Network, node: usize, snapshots: &[Snapshot]) {
    let log = snapshots.iter().map(|it| record::snapshot(it, &BTreeMap::new())).collect();
    network.restart_on(node, Disk { log, ..Disk::default() });
}

#[test]
fn two_snapshots_that_each_reach_the_place_of_the_other_both_spread() {
    let mut network = Network::ring(3, &[]);
    for (node, places) in [(1, [(1, 5), (2, 5), (3, 1)]), (2, [(2, 5), (1, 5), (4, 1)])] {
        let snapshot = claiming(&network, &places, node as i64);
        give(&mut network, node, &[snapshot]);
    }
    network.link(vec![(1, 2)]);
    network.settle(|node| node != 0, 20);
    let view = network.nodes[1].replica.view();
    assert_eq!(view.snapshots().iter().filter(|it| it.author == id(0)).count(), 2);
}

#[test]
fn whatever_version_vectors_a_liar_has_left_on_each_disk_all_end_with_the_same() {
    for seed in 0..100 {
        let mut network = Network::new(4, Crypto::simulated(Hash::ZERO), seed);
        let mut rng = network.rng.clone();
        for node in 1..4 {
            let count = rng.random_range(1..=BRANCHES_MAX);
            let draw = |_| {
                let mut places = [1, 2, 3, 4, 5].map(|number| (number, rng.random_range(1..=3)));
                places.shuffle(&mut rng);
                claiming(&network, &places[..rng.random_range(2..=5)], rng.random_range(1..=3))
            };
            let snapshots: Vec<_> = (0..count).map(draw).collect();
            give(&mut network, node, &snapshots);
        }
        network.link(vec![(1, 2), (2, 3)]);
        network.settle(|node| node != 0, 100);
    }
}

#[test]
#[should_panic(expected = "an author's room")] // Open: K42
fn known_bug_a_liar_can_take_more_than_twice_an_authors_room() {
    let mut network = Network::ring(2, &[]);
    let branch = |number: u64| {
        let text = |at| Update {
            key: format!("p001/{at}"),
            action: Action::Set(Value::Text(format!("{number}{at:04}").repeat(800))),
        };
        let (nothing, updates) = (Contribution::default(), Vec::from_iter((0..4000).map(text)));
        let batch = compose((id(0), "p001"), &nothing, Timestamp(0), &updates, |_| Vec::new());
        let next = nothing.fold(Owner::Checked, stream(number), &batch.unwrap().pack()).unwrap();
        let key = trial::member_key(0);
        record::snapshot(
            &Snapshot::sign(&network.crypto, &key, id(0), stream(number), next),
            &BTreeMap::new(),
        )
    };
    let log = (0..3).map(branch).collect();
    network.restart_on(1, Disk { log, ..Disk::default() });
    let times = network.nodes[1].replica.view().bytes() as f64 / f64::from(16 << 20);
    assert!(times <= 2.0, "it takes {times:.1} times an author's room");
}

/// Every neighbour holds the same of a flooder, in pages that are too long for one answer.
#[test]
fn a_slow_neighbour_does_not_keep_a_returning_node_from_a_flooders_long_pages() {
    const SLOW: usize = 1;
    const RETURNING: usize = 4;
    let mut network = Network::ring(5, &[]);
    let apart = vec![(0, SLOW), (0, 2), (2, 3)];
    network.link(apart.clone());
    for lot in 0..15 {
        let text = |at| Update {
            key: format!("p001/{lot}/{at}"),
            action: Action::Set(Value::Text(format!("{lot:02}{at:03}").repeat(800))),
        };
        network.write(0, &Vec::from_iter((0..100).map(text)));
    }
    network.settle(|it| it != RETURNING, 300);
    network.capacities.insert(SLOW, Capacity { up_bits_s: 200_000, down_bits_s: 2_000_000 });
    network.link([&apart[..], &[(SLOW, RETURNING)]].concat());
    network.run(10.0);
    network.link([&apart[..], &[SLOW, 2, 3].map(|it| (it, RETURNING))].concat());
    network.settle(all, 110);
}

/// Both sides have their runs, and the forker has fallen silent. They meet through nodes that hold none of those.
#[test]
fn drawn_forks_of_any_lengths_are_proven_once_their_sides_meet() {
    let is_proven = |&seed: &u64| {
        let mut network = Network::new(9, Crypto::simulated(Hash::ZERO), seed);
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        network.link(vec![(1, 2), (3, 4)]);
        for side in [1, 3] {
            let (mut base, mut unsent) = (Contribution::default(), None::<Run>);
            let (length, signs) =
                (2f64.powf(rng.random_range(0.0..12.0)), rng.random_range(0.02..1.0));
            for after in 0..length as u64 {
                let updates = [add("fleet/n", side as i64)];
                let (run, next) = next_run(&network, (0, "p001"), &base, after, &updates);
                if !unsent.as_mut().is_some_and(|it| it.extend(&run)) {
                    unsent = Some(run);
                }
                if rng.random_bool(signs) || after + 1 == length as u64 {
                    network.inject(0, side, &Message::push(unsent.take().unwrap()));
                    network.tick();
                }
                base = next;
            }
        }
        network.run(10.0);
        let path = [2].into_iter().chain(5..rng.random_range(5..=9)).chain([4]);
        let path = Vec::from_iter(path);
        network.link(path.windows(2).map(|it| (it[0], it[1])).chain([(1, 2), (3, 4)]).collect());
        (0..300).any(|_| {
            network.run(1.0);
            network.nodes.iter().any(|node| !node.proofs.is_empty())
        })
    };
    assert_eq!(Vec::from_iter(seeds(0..60).filter(|it| !is_proven(it))), [0; 0]);
}

#[test]
#[should_panic(expected = "digests still differ after 120 s")] // Open: K60
fn known_bug_a_returning_node_lacks_some_of_a_flooders_keys_after_two_minutes() {
    let mut network = Network::ring(2, &[]);
    for lot in 0..40 {
        let text = |at| Update {
            key: format!("p001/{lot}/{at}"),
            action: Action::Set(Value::Text(format!("{lot:02}{at:03}").repeat(800))),
        };
        network.write(0, &Vec::from_iter((0..100).map(text)));
    }
    network.link(vec![(0, 1)]);
    network.settle(all, 120);
}
