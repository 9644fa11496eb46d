//! A permit's certificate comes at an interim checkpoint, and does not wait for the next block of rounds.

use std::collections::BTreeSet;

use tidewatch_fleet::Height;
use tidewatch_ledger::{Certificate, Proof};
use tidewatch_node::Capacity;
use tidewatch_sim::{PROMISED, Worksite};

use super::*;

const MEMBERS: usize = 24;
const GUEST: usize = MEMBERS - 1;
const MOMENT: Duration = Duration::from_millis(50);

/// With a crew on its way to a turbine that has no word yet. Gives the lockout too.
fn crew_sent() -> Result<(Fleet, Hash), Violation> {
    let (register, worksites) = (Some(20), vec![Worksite::of(0)]);
    let mut fleet =
        Fleet::found(Layout { register, worksites, ..Layout::new(MEMBERS, Profile::GEO) }, 1);
    fleet.hosts[GUEST].set_capacity(Capacity { up_bits_s: 32_000, down_bits_s: 64_000 });
    (0..MEMBERS).for_each(|host| fleet.start(host));
    fleet.settle(PROMISED)?;
    fleet.run(seconds(20))?;
    let lockout = supervise(&mut fleet, 1, Decision::Lockout { turbine: Worksite::name(0) });
    fleet.run(seconds(10))?;
    supervise(&mut fleet, 1, Decision::Dispatch { lockout, crew: Worksite::name(0) });
    fleet.run(seconds(10))?;
    Ok((fleet, lockout))
}

fn give_word(fleet: &mut Fleet, lockout: Hash) -> Option<Hash> {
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
fn every_node_and_guest_proves_a_boarding_within_three_seconds_of_its_verdict() -> Outcome {
    let ((mut fleet, lockout), mut interim) = (crew_sent()?, 0);
    for turn in 0..8 {
        let (id, mut judged_at) = (give_word(&mut fleet, lockout).unwrap(), [None; MEMBERS]);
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
fn a_stream_of_words_opens_no_checkpoint_within_three_rounds_of_another_even_after_a_restart()
-> Outcome {
    let (mut fleet, lockout) = crew_sent()?;
    let (mut last, mut seen) = (None, BTreeSet::<(Height, bool)>::new());
    for step in 0..600 {
        match step {
            200 => fleet.hosts[5].crash(),
            230 => fleet.start(5),
            _ => {}
        }
        // The first word is enough to read each later certificate by.
        last = last.or(give_word(&mut fleet, lockout));
        give_word(&mut fleet, lockout);
        fleet.run(2 * MOMENT)?;
        for host in [1, 5, GUEST] {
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
