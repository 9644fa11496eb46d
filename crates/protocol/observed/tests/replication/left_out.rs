//! A refounding that leaves out a key with which a dark survivor has written.

use tidewatch_fleet::SecretKey;
use tidewatch_observed::IdempotencyKey;

use super::network::{Network, id, ring};
use super::rotation::give_a_new_key;
use super::*;

/// Member 1 saw the change of key, and member 2 never did.
#[test]
fn what_was_saved_under_it_is_signed_again_and_counts_once_everywhere() {
    let mut network = Network::ring(3, &[1]);
    network.vouches_at_once = true;
    network.write(0, &[add("p001/n", 1), set("p001/r", 1), set("p001/old", 1)]);
    network.run(10.0);
    let mut refounded = (*network.roster).clone();
    network.cut_off(|it| it == 2);
    give_a_new_key(&mut network);
    (0..2).for_each(|node| network.restart(node));
    let (keyed, key) = ([add("p001/n", 100)], Some(IdempotencyKey::new("plant", "1")));
    network.try_write_once(0, &keyed, key).unwrap();
    network.write(
        0,
        &[set("p001/r", 2), delete("p001/old"), insert("fleet/s", "GAS"), insert("fleet/s", "FOG")],
    );
    network.run(10.0);
    network.write(1, &[remove("fleet/s", "FOG")]);
    network.run(10.0);

    let (member, next) = (&mut refounded.members[0], SecretKey::from_seed([77; 32]));
    member.former_keys.push(std::mem::replace(&mut member.key, next.public()));
    network.keys.insert(0, next);
    (network.roster, network.is_refounded) = (refounded.into(), true);
    let backup = network.nodes[0].disk.clone();
    network.link(ring(3, &[1]));
    for round in 0..3 {
        (round == 2).then(|| network.restore(0, backup.clone()));
        (0..3).for_each(|node| network.restart(node));
        network.run(20.0);
        network.settle(all, 20);
        let left_out = network.nodes[1].replica.take_left_out();
        assert_eq!(left_out.iter().any(|it| it.0 == Some(id(0))), round == 0);
        assert!(network.nodes[1].replica.dropped().is_empty(), "it has all come back");
        assert!(network.try_write_with(0, &keyed, (key, None)).unwrap().is_repeat);
        let shown = ["p001/n", "p001/r", "p001/old", "fleet/s"].map(|it| network.shown(2, it));
        assert_eq!(shown, [counter(101), register(2), None, elements(&["GAS"])].map(sure));
    }
}

#[test]
fn what_a_lost_member_saved_before_it_stands_again_and_reaches_the_fleet() {
    let mut network = Network::ring(3, &[]);
    network.link(vec![(0, 1)]);
    network.write(0, &[add("p001/n", 100), insert("p001/s", "GAS")]);
    network.run(10.0);
    let mut refounded = (*network.roster).clone();
    for _ in 0..2 {
        give_a_new_key(&mut network);
        (0..2).for_each(|node| network.restart(node));
        network.write(0, &[add("p001/n", 1)]);
        network.run(10.0);
        network.uptime += std::time::Duration::from_secs(7 * 3600);
        network.write(1, &[add("p002/n", 1)]);
    }
    assert_eq!(network.read(1, "p001/n"), counter(102));
    let (member, next) = (&mut refounded.members[0], SecretKey::from_seed([77; 32]));
    member.former_keys.push(std::mem::replace(&mut member.key, next.public()));
    (network.roster, network.is_refounded, network.vouches_at_once) =
        (refounded.into(), true, true);
    network.link(vec![(1, 2)]);
    for round in 0..3 {
        (1..3).for_each(|node| network.restart(node));
        network.run(30.0);
        let left_out = network.nodes[1].replica.take_left_out().into_iter().flat_map(|it| it.1);
        let kept = left_out.filter(|it| it.key == "p001/n").map(|it| it.content).next();
        assert_eq!(kept, counter(102).filter(|_| round == 0));
        assert!(network.nodes[1].replica.dropped().contains(id(0)));
        network.uptime += std::time::Duration::from_secs(7 * 3600 * round);
        network.write(1, &[add("p002/n", 1)]);
        network.settle(|it| it > 0, 20);
        let shown = ["p001/n", "p001/s"].map(|it| network.shown(2, it));
        assert_eq!(shown, [counter(100), elements(&["GAS"])].map(sure));
    }
}

#[test]
#[should_panic(expected = "the saved add is in no node's state")] // Open: K15
fn known_bug_what_a_lost_member_saved_under_a_key_that_a_refounding_leaves_out_is_dropped() {
    let mut network = Network::ring(3, &[]);
    network.link(vec![(0, 1)]);
    let refounded = network.roster.clone();
    give_a_new_key(&mut network);
    (0..2).for_each(|node| network.restart(node));
    network.write(0, &[add("p001/n", 1)]);
    network.run(10.0);
    assert_eq!(network.read(1, "p001/n"), counter(1));
    (network.roster, network.is_refounded, network.vouches_at_once) = (refounded, true, true);
    network.link(vec![(1, 2)]);
    (1..3).for_each(|node| network.restart(node));
    network.run(60.0);
    assert_eq!(network.read(2, "p001/n"), counter(1), "the saved add is in no node's state");
}

#[test]
fn what_a_newcomer_wrote_is_not_given_as_anothers_if_a_refounding_leaves_out_its_admission() {
    for is_number_given_again in [false, true] {
        let mut network = Network::ring(4, &[]);
        network.link(vec![(3, 1)]);
        network.write(3, &[add("fleet/n", 6)]);
        network.run(10.0);
        let mut refounded = (*network.roster).clone();
        match is_number_given_again {
            true => refounded.members[3].key = SecretKey::from_seed([77; 32]).public(),
            false => drop(refounded.members.pop()),
        }
        network.link(Vec::new());
        network.nodes.pop();
        (network.roster, network.is_refounded) = (refounded.into(), true);
        network.link(ring(3, &[1]));
        (0..3).for_each(|node| network.restart(node));
        network.run(30.0);
        let left_out = network.nodes[1].replica.take_left_out();
        let left_out = Vec::from_iter(left_out.into_iter().map(|it| (it.0, it.1.len())));
        assert_eq!((left_out, network.read(1, "fleet/n")), (vec![(None, 1)], None));
        assert!(network.nodes[1].replica.dropped().is_empty());
        if is_number_given_again {
            let query = history::all_of("fleet/n");
            let page =
                network.nodes[1].disk.page_by((&network.roster, &Default::default()), &query, None);
            assert_eq!(page.items, []);
        }
    }
}
