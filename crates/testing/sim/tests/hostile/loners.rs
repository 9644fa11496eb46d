//! Members who keep signing bodies of their own have their round blocks set aside. That must spare
//! the rest work, and neither hold up a quorum that needs them nor hide a fork. All times are
//! simulated.

use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet};
use tidewatch_liars::Character;
use tidewatch_node::State;
use tidewatch_sim::{Crews, Fleet, Layout, PROMISED, Profile, Violation};

use crate::listers::{FINAL_MAX, busy_fleet};

type Outcome = Result<(), Violation>;

const MEMBERS: usize = 81;

fn loners() -> MemberSet {
    (1..MEMBERS as u16 - 2).step_by(3).map(MemberId).collect()
}

/// They are honest, and each has a clock that is wrong in its own way.
fn fleet_with_loners() -> Result<(Fleet, Crews), Violation> {
    let mut fleet = Fleet::found(Layout::new(MEMBERS, Profile::GEO), 1);
    let mut crews = Crews::new(200, 2 * MEMBERS, 1);
    for (loner, seconds) in loners().iter().zip((2..).step_by(2)) {
        fleet.hosts[loner.index()].clock_skew_ms = 1000 * seconds;
    }
    (0..MEMBERS).for_each(|host| fleet.start(host));
    fleet.settle(PROMISED)?;
    crews.work(&mut fleet, Duration::from_secs(10))?;
    Ok((fleet, crews))
}

/// Of the lists of the last few rounds, the most loners that the middle one names.
fn loners_listed(fleet: &Fleet) -> usize {
    let view = fleet.hosts[0].node().unwrap().view();
    let lists = (view.frontier() - 6..view.frontier()).flat_map(|round| view.lists(round));
    let lists = lists.filter(|list| fleet.hosts[list.author.index()].is_honest());
    let mut named = Vec::from_iter(lists.map(|list| list.members.overlap(&loners())));
    named.sort_unstable();
    named[named.len() / 2]
}

#[test]
fn loners_are_listed_only_as_a_quorum_needs_them_and_stay_live() -> Outcome {
    let (mut fleet, mut crews) = fleet_with_loners()?;
    assert!(loners_listed(&fleet) < 10, "lists name {} loners", loners_listed(&fleet));
    let began = fleet.now();
    for dead in [0, 20] {
        fleet.hosts[2..].iter_mut().step_by(3).take(dead).for_each(|host| host.crash());
        crews.work(&mut fleet, Duration::from_secs(30))?;
        let mut states = fleet.hosts.iter().filter_map(|host| host.status(fleet.now()));
        assert!(states.all(|it| it.state == State::Live), "some are not live, with {dead} dead");
    }
    assert!(loners_listed(&fleet) >= 20);
    let is_timed = |host: usize| fleet.hosts[host].node().is_some();
    let timed = fleet.audit().proposals().filter(|it| it.proposed_at >= began && is_timed(it.host));
    let wait = timed.map(|it| it.ordered_at.unwrap_or(fleet.now()) - it.proposed_at).max().unwrap();
    assert!(wait < FINAL_MAX, "a lockout took {wait:?}");
    Ok(())
}

#[test]
fn liars_who_shun_candidate_blocks_in_packs_are_left_out_of_honest_lists() -> Outcome {
    let (mut fleet, mut crews) = busy_fleet(MEMBERS)?;
    loners().iter().for_each(|liar| fleet.hosts[liar.index()].corrupt(Character::Mingle));
    crews.work(&mut fleet, Duration::from_secs(25))?;
    assert!(loners_listed(&fleet) < 5, "lists name {} liars", loners_listed(&fleet));
    Ok(())
}

#[test]
fn a_loner_that_forks_is_expelled() -> Outcome {
    let (mut fleet, mut crews) = fleet_with_loners()?;
    fleet.hosts[1].corrupt(Character::Fork);
    crews.work(&mut fleet, Duration::from_secs(30))?;
    assert_eq!(fleet.hosts[0].node().unwrap().ledger().convictions(), 1);
    Ok(())
}
