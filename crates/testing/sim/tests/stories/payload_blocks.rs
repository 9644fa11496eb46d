//! How proposals reach the order: alone, in a burst, in a rush and in a flood.

use std::time::Duration;

use tidewatch_node::ProposeError;
use tidewatch_sim::{Crews, Fleet, Layout, PROMISED, Profile, Violation};

use super::{Outcome, lock_out, seconds, status};

const TENTH: Duration = Duration::from_millis(100);
/// Enough that events take two hops.
const MEMBERS: usize = 36;

fn started(members: usize, proposal_blocks: bool) -> Result<Fleet, Violation> {
    let mut layout = Layout { watches_signatures: false, ..Layout::new(members, Profile::GEO) };
    layout.tuning.proposal_blocks = proposal_blocks;
    let mut fleet = Fleet::started(layout, 1);
    fleet.settle(PROMISED)?;
    Ok(fleet)
}

/// Of those made since then, shortest first.
fn waits(fleet: &mut Fleet, since: Duration) -> Result<Vec<Duration>, Violation> {
    fleet.run(seconds(1))?;
    fleet.settle(PROMISED)?;
    let made = fleet.audit().proposals().filter(|it| it.proposed_at >= since);
    let mut waits = Vec::from_iter(made.map(|it| it.ordered_at.unwrap() - it.proposed_at));
    waits.sort_unstable();
    Ok(waits)
}

fn usual_wait(proposal_blocks: bool) -> Result<Duration, Violation> {
    let mut fleet = started(MEMBERS, proposal_blocks)?;
    let since = fleet.now() + seconds(5);
    Crews::new(120, 200, 1).work(&mut fleet, seconds(25))?;
    waits(&mut fleet, since).map(|waits| waits[waits.len() / 2])
}

#[test]
fn a_proposal_block_saves_most_of_a_round() -> Outcome {
    let (with, without) = (usual_wait(true)?, usual_wait(false)?);
    assert!(with < seconds(4) && with + TENTH * 6 < without, "{with:?} and {without:?}");
    Ok(())
}

#[test]
fn an_idle_fleet_makes_few_rounds_and_is_no_slower_for_a_lone_proposal() -> Outcome {
    let mut fleet = started(MEMBERS, true)?;
    fleet.run(seconds(20))?;
    let (since, round) = (fleet.now(), status(&fleet, 0).round);
    fleet.run(seconds(30))?;
    assert!(status(&fleet, 0).round <= round + 11);
    // Each comes at another moment of a rest.
    for host in 0..10 {
        lock_out(&mut fleet, host, &format!("T{host}")).unwrap();
        fleet.run(seconds(25) + TENTH * 3 * host as u32)?;
    }
    let (lone, busy) = (waits(&mut fleet, since)?, usual_wait(true)?);
    assert!(lone[5] <= busy && lone[9] <= busy + TENTH * 5, "{lone:?}, and {busy:?} when busy");
    Ok(())
}

#[test]
fn a_burst_from_a_vessel_is_final_in_seven_seconds() -> Outcome {
    let (mut fleet, vessel) = (started(100, true)?, 99);
    Crews::new(120, 200, 1).work(&mut fleet, seconds(5))?;
    let since = fleet.now();
    (0..150).for_each(|it| _ = lock_out(&mut fleet, vessel, &format!("B{it}")).unwrap());
    let waits = waits(&mut fleet, since)?;
    assert!(waits.len() >= 150 && waits.last() <= Some(&seconds(7)), "{:?}", waits.last());
    Ok(())
}

#[test]
fn a_hundred_decisions_a_second_are_final_in_seven_seconds() -> Outcome {
    let mut fleet = started(MEMBERS, true)?;
    let since = fleet.now();
    for number in 0..1500 {
        lock_out(&mut fleet, number % MEMBERS, &format!("R{number}")).unwrap();
        while fleet.now() < since + TENTH * number as u32 / 10 {
            fleet.step()?;
        }
    }
    let waits = waits(&mut fleet, since)?;
    assert!(waits[1485] <= seconds(7), "the p99 is {:?}", waits[1485]);
    Ok(())
}

/// One node is asked for a thousand lockouts a second, for 40 s.
#[test]
fn a_flooder_is_told_to_slow_down_and_what_was_taken_is_ordered_oldest_first() -> Outcome {
    let layout = Layout { watches_signatures: false, ..Layout::new(4, Profile::LEO) };
    let (mut fleet, mut taken, mut refused) = (Fleet::started(layout, 1), Vec::new(), Vec::new());
    fleet.settle(PROMISED)?;
    let since = fleet.now();
    for tenth in 0..400 {
        let mut ask =
            |it| lock_out(&mut fleet, 0, &format!("F{tenth}x{it}")).map(|id| taken.push(id));
        refused.extend((0..100).try_for_each(&mut ask).err());
        fleet.run((since + TENTH * (tenth + 1)).saturating_sub(fleet.now()))?;
    }
    assert!(refused.len() > 300 && refused.iter().all(|it| *it == ProposeError::Flooded));
    // Every node has then had each on its disk.
    let longest = waits(&mut fleet, since)?.pop();
    assert!(longest <= Some(seconds(10)), "one took {longest:?}");
    // When a candidate block loses, the next may overtake it. The ledger allows for 256.
    let positions = (1..)
        .zip(&taken)
        .map(|(place, id)| fleet.audit().entry_of(id).unwrap().position.abs_diff(place));
    let furthest = positions.max();
    assert!(furthest < Some(200), "one was {furthest:?} places from its turn");
    Ok(())
}
