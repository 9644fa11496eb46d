//! Just under a third of a fleet tell one lie about lists or payload blocks, so that every honest
//! member is needed. All times are simulated.

use std::time::Duration;

use tidewatch_liars::Character;
use tidewatch_sim::{Fleet, Violation};

use crate::listers::{FINAL_MAX, busy_fleet};

type Outcome = Result<(), Violation>;

const MEMBERS: usize = 64;
const LYING: Duration = Duration::from_secs(60);
/// A quarter of a link.
const KBIT_S_MAX: u64 = 500;

fn liars() -> impl Iterator<Item = usize> {
    (1..MEMBERS).step_by(3)
}

/// For a lie that convicts nobody, and so may go on for ever.
fn assert_costs_only_seconds(character: Character) -> Outcome {
    let (mut fleet, mut crews) = busy_fleet(MEMBERS)?;
    liars().for_each(|liar| fleet.hosts[liar].corrupt(character));
    let sent = |fleet: &Fleet| -> u64 {
        fleet.hosts.iter().filter(|it| it.is_honest()).map(|it| it.traffic().0.bytes).sum()
    };
    let (began, before) = (fleet.now(), sent(&fleet));
    crews.work(&mut fleet, LYING)?;
    let timed = fleet.audit().proposals().filter(|it| it.proposed_at >= began);
    let wait = timed.map(|it| it.ordered_at.unwrap_or(fleet.now()) - it.proposed_at).max().unwrap();
    let kbit_s =
        (sent(&fleet) - before) / 125 / LYING.as_secs() / (MEMBERS - liars().count()) as u64;
    println!("{character}: {wait:.1?} at most, and {kbit_s} kbit/s");
    assert!(wait < FINAL_MAX && kbit_s < KBIT_S_MAX, "{wait:?} and {kbit_s} kbit/s");
    assert_eq!(fleet.hosts[0].node().unwrap().ledger().convictions(), 0);
    Ok(())
}

#[test]
fn a_third_that_cite_nothing_honest_and_spoil_their_lists_cost_only_seconds() -> Outcome {
    assert_costs_only_seconds(Character::SpoilList)
}

#[test]
fn a_third_that_spoil_totals_cost_only_seconds() -> Outcome {
    assert_costs_only_seconds(Character::SpoilTotal)
}

#[test]
fn a_third_that_send_to_half_cost_only_seconds() {
    assert_costs_only_seconds(Character::Halve).unwrap();
}

/// Each node has more processor for each liar's body than it has in a fleet of 480.
#[test]
fn a_third_that_send_to_half_cost_only_seconds_on_a_short_processor() {
    assert_final_on_a_short_processor((121, 0.025), Character::Halve, LYING / 2);
}

#[test]
#[should_panic(expected = "a lockout has waited")] // docs/known-issues.md
fn known_bug_a_third_that_mingle_hold_up_lockouts_on_a_short_processor() {
    assert_final_on_a_short_processor((40, 0.01), Character::Mingle, LYING);
}

fn assert_final_on_a_short_processor(
    (members, cores): (usize, f64),
    character: Character,
    span: Duration,
) {
    let (mut fleet, mut crews) = busy_fleet(members).unwrap();
    for host in &mut fleet.hosts {
        match host.index % 3 {
            1 => host.corrupt(character),
            _ => host.processor.share = Some(cores),
        }
    }
    crews.work(&mut fleet, span).unwrap();
    let waits =
        fleet.audit().proposals().map(|it| it.ordered_at.unwrap_or(fleet.now()) - it.proposed_at);
    let wait = waits.max().unwrap();
    assert!(wait < FINAL_MAX, "a lockout has waited {wait:?}");
}

#[test]
fn a_third_that_heckle_cost_only_seconds() -> Outcome {
    assert_costs_only_seconds(Character::Heckle)
}

#[test]
fn a_third_that_cite_what_nobody_signed_cost_only_seconds() -> Outcome {
    assert_costs_only_seconds(Character::FalseCitation)
}

#[test]
fn a_third_that_list_out_of_turn_cost_only_seconds() -> Outcome {
    assert_costs_only_seconds(Character::ListFlood)
}

/// Their turns come one at a time, and each expulsion begins an epoch with a new ranking.
#[test]
fn a_third_that_fork_lists_proposal_blocks_or_candidate_blocks_are_all_expelled() -> Outcome {
    use Character::{ForkCandidateBlock, ForkList, ForkProposalBlock};
    let (mut fleet, mut crews) = busy_fleet(MEMBERS)?;
    for (liar, character) in
        liars().zip([ForkList, ForkProposalBlock, ForkCandidateBlock].into_iter().cycle())
    {
        fleet.hosts[liar].corrupt(character);
    }
    let until = fleet.now() + 4 * LYING;
    while fleet.hosts[0].node().unwrap().ledger().convictions() < liars().count() {
        assert!(fleet.now() < until, "some still have their votes");
        crews.work(&mut fleet, Duration::from_secs(1))?;
    }
    Ok(())
}
