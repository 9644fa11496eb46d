//! A stop or a NOT isolated report waits behind no other work, and a flood of stops holds up little.

use tidewatch_fleet::Round;
use tidewatch_ledger::Retracted;
use tidewatch_ledger::trial::person;
use tidewatch_sim::PROMISED;

use super::*;

/// More than the blocks that are under way at one time can hold a proposal of each.
const MEMBERS: usize = 72;
/// With so long a reason, a block holds as few proposals as it does of plain ones among 480 members.
const REASON_BYTES: usize = 500;
const FLOODER: usize = 1;

fn split(members: usize, seed: u64) -> Result<Fleet, Violation> {
    let layout = Layout {
        register: Some(900),
        watches_signatures: false,
        ..Layout::new(members, Profile::GEO)
    };
    let mut fleet = Fleet::started(layout, seed);
    fleet.settle(PROMISED)?;
    fleet.cut(&(0..members).step_by(2).collect());
    fleet.run(seconds(3))?;
    Ok(fleet)
}

fn ask(fleet: &mut Fleet, host: usize, decision: Decision, reason: String) -> Hash {
    let request = Request { reason: Some(reason), ..Request::by("crew", decision) };
    let request = fleet.signed(host, &[person(2 + host)], request).unwrap();
    fleet.propose(host, request).unwrap().unwrap()
}

fn long_reason(number: usize) -> String {
    format!("{number:w<REASON_BYTES$}")
}

/// Gives all but the flooder's own, which wait behind its stops.
fn lock_out_everywhere(fleet: &mut Fleet, each: usize) -> Result<Vec<Hash>, Violation> {
    let (members, mut lockouts) = (fleet.hosts.len(), Vec::new());
    for (number, host) in (0..each * members).zip((0..members).cycle()) {
        let lockout = Decision::Lockout { turbine: format!("T{number}") };
        let id = ask(fleet, host, lockout, long_reason(number));
        lockouts.extend((host != FLOODER).then_some(id));
        if host == 0 {
            fleet.run(seconds(1))?;
        }
    }
    Ok(lockouts)
}

/// Twelve, from platforms and vessels on both sides of the cut.
fn stop_and_report(fleet: &mut Fleet) -> Vec<Hash> {
    let speak = |number: usize| {
        let decision = match number % 3 {
            0 => Decision::StopWork { group: None },
            _ => Decision::Retraction(Retracted::Turbine(format!("T{}", 890 - number))),
        };
        ask(fleet, 16 + 5 * number, decision, "it is turning".into())
    };
    (0..12).map(speak).collect()
}

fn flood_with_stops(fleet: &mut Fleet, count: usize) {
    for number in 0..count {
        ask(fleet, FLOODER, Decision::StopWork { group: None }, long_reason(number));
    }
}

/// Heals the cut once all that is pending is old, and runs until all of `awaited` are final. Counts the
/// rounds until then, and those in which some node was live without having heard of them all.
fn rounds_after_the_heal(fleet: &mut Fleet, awaited: &[Hash]) -> Result<(Round, usize), Violation> {
    let hosts = 0..fleet.hosts.len();
    let round = |fleet: &Fleet| hosts.clone().map(|it| status(fleet, it).round).max().unwrap();
    fleet.run(seconds(25))?;
    fleet.heal();
    let (first, healed_at, mut unheard) = (round(fleet), fleet.now(), BTreeSet::new());
    while awaited.iter().any(|id| fleet.audit().entry_of(id).is_none()) {
        assert!(fleet.now() < healed_at + 3 * PROMISED, "they are still pending");
        fleet.run(seconds(1) / 2)?;
        let has_not_heard = |host: usize| {
            status(fleet, host).state == State::Live
                && awaited.iter().any(|id| fleet.hosts[host].decision(id).unwrap().is_none())
        };
        unheard.extend(hosts.clone().any(has_not_heard).then(|| round(fleet)));
    }
    let (rounds, took) = (round(fleet) - first, fleet.now() - healed_at);
    println!("final in {rounds} rounds and {took:.1?}, and unheard in {}", unheard.len());
    Ok((rounds, unheard.len()))
}

fn assert_prompt_behind(flood: usize, seed: u64) -> Outcome {
    let mut fleet = split(MEMBERS, seed)?;
    flood_with_stops(&mut fleet, flood);
    lock_out_everywhere(&mut fleet, 12)?;
    let urgent = stop_and_report(&mut fleet);
    let (rounds, unheard) = rounds_after_the_heal(&mut fleet, &urgent)?;
    // An everyday decision takes five, and the first rounds after a cut have no head.
    assert!(rounds <= 14, "they took {rounds} rounds");
    assert!(unheard <= 2, "a live node had not heard of them all in {unheard} rounds");
    assert!(fleet.audit().position() < 200, "the backlog was no obstacle");
    Ok(())
}

#[test]
fn stops_and_reports_from_a_split_are_final_ahead_of_every_members_backlog() -> Outcome {
    assert_prompt_behind(0, 1)
}

#[test]
fn stops_and_reports_from_a_split_are_final_ahead_of_an_older_flood_of_stops() -> Outcome {
    assert_prompt_behind(500, 3)
}

#[test]
fn a_flood_of_stops_holds_up_a_backlog_of_lockouts_for_only_a_few_rounds() -> Outcome {
    let rounds_beside = |stops| {
        let mut fleet = split(32, 4)?;
        flood_with_stops(&mut fleet, stops);
        let lockouts = lock_out_everywhere(&mut fleet, 3)?;
        rounds_after_the_heal(&mut fleet, &lockouts).map(|(rounds, _)| rounds)
    };
    let (alone, flooded) = (rounds_beside(0)?, rounds_beside(500)?);
    assert!(flooded <= alone + 20, "they took {flooded} rounds, and {alone} with no flood");
    Ok(())
}
