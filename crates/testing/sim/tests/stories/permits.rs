//! A permit's certificate comes at an interim checkpoint, and does not wait for the next full checkpoint.

use std::collections::BTreeSet;

use tidewatch_fleet::{Height, Now};
use tidewatch_ledger::trial::person;
use tidewatch_ledger::{Certificate, Lockout, Proof};
use tidewatch_node::{Capacity, Node, early_lock_mark};
use tidewatch_sim::{PROMISED, Worksite};

use super::*;

const MEMBERS: usize = 24;
const LIGHT_PEER: usize = MEMBERS - 1;
/// That of `person(3)`.
const CREW: &str = "C3";
const MOMENT: Duration = Duration::from_millis(50);

/// With a crew on its way to a turbine that has no isolation report yet. Gives the lockout too.
fn crew_sent() -> Result<(Fleet, Hash), Violation> {
    let (register, worksites) = (Some(20), vec![Worksite::of(0)]);
    let mut fleet =
        Fleet::found(Layout { register, worksites, ..Layout::new(MEMBERS, Profile::GEO) }, 1);
    fleet.hosts[LIGHT_PEER].set_capacity(Capacity { up_bits_s: 32_000, down_bits_s: 64_000 });
    (0..MEMBERS).for_each(|host| fleet.start(host));
    fleet.settle(PROMISED)?;
    fleet.run(seconds(20))?;
    let lockout = supervise(&mut fleet, 1, Decision::Lockout { turbine: Worksite::name(0) });
    fleet.run(seconds(10))?;
    supervise(&mut fleet, 1, Decision::Dispatch { lockout, crew: CREW.into() });
    fleet.run(seconds(10))?;
    Ok((fleet, lockout))
}

fn give_report(fleet: &mut Fleet, lockout: Hash) -> Option<Hash> {
    let word = Decision::Isolation { lockout, after: None, source: None };
    fleet.propose(0, Request::by("ada", word))?.ok()
}

fn certificate(fleet: &mut Fleet, host: usize, id: Hash) -> Option<Certificate> {
    let proof = fleet.hosts[host].archive()?.prove_final(&id).ok()?;
    proof.verify_with(&fleet.crypto, &fleet.genesis).expect("the proof holds");
    let Proof::Finality(proof) = proof else { return None };
    Some(proof.certificate)
}

#[test]
fn every_node_and_light_peer_proves_a_boarding_within_three_seconds_of_its_verdict() -> Outcome {
    let ((mut fleet, lockout), mut interim) = (crew_sent()?, 0);
    for turn in 0..8 {
        let (id, mut judged_at) = (give_report(&mut fleet, lockout).unwrap(), [None; MEMBERS]);
        let (mut waiting, limit) = (BTreeSet::from_iter(0..MEMBERS), fleet.now() + PROMISED);
        while !waiting.is_empty() {
            assert!(fleet.now() < limit, "{waiting:?} have no verdict");
            fleet.run(MOMENT)?;
            waiting.retain(|&host| {
                if verdict(&fleet, host, id).is_some() {
                    let waited = fleet.now() - *judged_at[host].get_or_insert(fleet.now());
                    assert!(waited < seconds(3), "in turn {turn}, host {host} has no certificate");
                }
                let proof = certificate(&mut fleet, host, id);
                proof.inspect(|it| interim += usize::from(it.checkpoint.is_interim())).is_none()
            });
        }
        fleet.run(seconds(3 + turn))?;
    }
    assert!(interim >= 4 * MEMBERS, "only {interim} certificates were interim");
    Ok(())
}

#[test]
fn a_stream_of_reports_opens_no_checkpoint_within_three_rounds_of_another_even_after_a_restart()
-> Outcome {
    let (mut fleet, lockout) = crew_sent()?;
    let (mut last, mut seen) = (None, BTreeSet::<(Height, bool)>::new());
    for step in 0..600 {
        match step {
            200 => fleet.hosts[5].crash(),
            230 => fleet.start(5),
            _ => {}
        }
        // The first isolation report is enough to read each later certificate by.
        last = last.or(give_report(&mut fleet, lockout));
        give_report(&mut fleet, lockout);
        fleet.run(2 * MOMENT)?;
        for host in [1, 5, LIGHT_PEER] {
            let latest = certificate(&mut fleet, host, last.unwrap()).map(|it| it.checkpoint);
            seen.extend(latest.map(|it| (it.height, it.is_interim())));
        }
    }
    let seen = Vec::from_iter(seen);
    assert!(seen.iter().filter(|(_, is_interim)| *is_interim).count() >= 8, "{seen:?}");
    for [(before, _), (height, is_interim)] in seen.array_windows() {
        assert!(!is_interim || height.round >= before.round + 3, "{seen:?}");
    }
    fleet.settle(PROMISED).map(drop)
}

fn lock_on(
    fleet: &mut Fleet,
    (host, number): (usize, usize),
    lockout: Hash,
    after: Option<Hash>,
) -> Hash {
    let person = person(number);
    let lock = Request::by("crew", Decision::LockOn { lockout, person: person.clone() });
    let lock = fleet.signed(host, &[person], Request { after, ..lock }).unwrap();
    fleet.propose(host, lock).unwrap().unwrap()
}

#[test]
fn a_stream_of_locks_is_certified_round_by_round() -> Outcome {
    let ((mut fleet, lockout), mut seen) = (crew_sent()?, BTreeSet::new());
    let word = give_report(&mut fleet, lockout).unwrap();
    for step in 0..200 {
        if step % 4 == 0 && step < 80 {
            lock_on(&mut fleet, (step / 4, 3 + step / 4), lockout, None);
        }
        fleet.run(MOMENT)?;
        let latest = certificate(&mut fleet, 1, word).map(|it| it.checkpoint);
        seen.extend(latest.map(|it| (it.height.round, it.is_interim())));
    }
    let seen = Vec::from_iter(seen);
    let interim = seen.array_windows().filter(|[_, (_, is_interim)]| *is_interim);
    assert_eq!(interim.map(|[before, next]| next.0 - before.0).min(), Some(1), "{seen:?}");
    Ok(())
}

/// What a host's node makes of the one lockout.
fn ask<T>(fleet: &Fleet, host: usize, question: fn(&Node, Now, &Lockout) -> T) -> T {
    let (node, now) = (fleet.hosts[host].node().unwrap(), fleet.hosts[host].clock(fleet.now()));
    question(node, now, node.ledger().lockouts().next().unwrap())
}

#[test]
fn a_lock_that_is_hung_behind_a_pending_report_is_final_within_two_seconds_of_that_report()
-> Outcome {
    let ((mut fleet, lockout), vessel) = (crew_sent()?, LIGHT_PEER - 1);
    assert!(!ask(&fleet, vessel, Node::is_report_on_its_way));
    let word = give_report(&mut fleet, lockout).unwrap();
    while !ask(&fleet, vessel, Node::is_report_on_its_way) {
        assert_eq!(verdict(&fleet, vessel, word), None, "the word was never heard pending");
        fleet.run(MOMENT)?;
    }
    let lock = lock_on(&mut fleet, (vessel, 3), lockout, Some(early_lock_mark()));
    while verdict(&fleet, vessel, word).is_none() {
        fleet.run(MOMENT)?;
    }
    fleet.run(seconds(2))?;
    assert_eq!(verdict(&fleet, vessel, lock), Some(Ok(())));
    Ok(())
}

#[test]
fn only_a_marked_lock_awaits_its_report_at_every_node_and_only_for_twenty_seconds() -> Outcome {
    let (mut fleet, lockout) = crew_sent()?;
    let marks = [Some(early_lock_mark()), None, Some(Hash::ZERO)].into_iter().zip(1..);
    let locks =
        Vec::from_iter(marks.map(|(mark, it)| lock_on(&mut fleet, (it, it), lockout, mark)));
    for (wait, expected) in [(12, 1), (15, 0)] {
        fleet.run(seconds(wait))?;
        for host in 0..MEMBERS {
            assert!(locks.iter().all(|&it| verdict(&fleet, host, it) == Some(Ok(()))));
            assert_eq!(ask(&fleet, host, Node::locks_awaiting_report), expected, "host {host}");
            assert!(!ask(&fleet, host, |node, now, it| node.boardable(now)(it)));
        }
    }
    Ok(())
}
