//! Rank is public, so whoever can kill or corrupt members can choose those who are due to list. That
//! must cost a bounded wait in each round, and nothing else. All times are simulated.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use rayon::prelude::*;
use tidewatch_fleet::{MemberId, Round, codec};
use tidewatch_liars::Character;
use tidewatch_node::wire::{Message, Place};
use tidewatch_node::{Effect, Payload};
use tidewatch_order::View;
use tidewatch_sim::{Crews, Fleet, Layout, PROMISED, Profile, Violation};

type Outcome = Result<(), Violation>;

const MEMBERS: usize = 100;
const DUE: usize = 3;
/// A round takes about one second. The next three list 0.45 s late, the six after them 1.35 s, and the
/// twelve after those 2.25 s. Of so many, one is honest.
const ROUND_MAX: Duration = Duration::from_secs(4);
/// The goal for a third of liars.
pub const FINAL_MAX: Duration = Duration::from_secs(20);
const GLANCE: Duration = Duration::from_millis(40);

pub fn busy_fleet(members: usize) -> Result<(Fleet, Crews), Violation> {
    let mut fleet = Fleet::started(Layout::new(members, Profile::GEO), 1);
    let mut crews = Crews::new(200, 2 * members, 1);
    fleet.settle(PROMISED)?;
    crews.work(&mut fleet, Duration::from_secs(10))?;
    Ok((fleet, crews))
}

fn view(fleet: &Fleet, host: usize) -> &View<Payload> {
    fleet.hosts[host].node().expect("the host is running").view()
}

fn due(view: &View<Payload>, round: Round) -> impl Iterator<Item = usize> {
    view.listers(round).take(DUE).map(MemberId::index)
}

/// As many rounds running as under a third of the fleet are due to list, and those members.
fn victims(fleet: &Fleet) -> (Range<Round>, BTreeSet<usize>) {
    let (view, from) = (view(fleet, 0), view(fleet, 0).frontier() + 1);
    let until = |end| (from..end, BTreeSet::from_iter((from..end).flat_map(|it| due(view, it))));
    (from..).map(until).take_while(|(_, victims)| victims.len() * 3 < MEMBERS).last().unwrap()
}

/// Works until `host` has passed `rounds`, and holds those and their proposals to the bounds.
fn assert_bounded(
    (fleet, crews): (&mut Fleet, &mut Crews),
    (host, rounds): (usize, &Range<Round>),
    story: &str,
    mut meddle: impl FnMut(&mut Fleet),
) -> Outcome {
    let began = fleet.now();
    let (mut reached, mut longest) = ((0, began), Duration::ZERO);
    while reached.0 < rounds.end + 2 {
        crews.work(fleet, GLANCE)?;
        meddle(fleet);
        longest = longest.max(fleet.now() - reached.1);
        assert!(longest < ROUND_MAX, "{story}: round {} has taken {longest:?}", reached.0);
        if view(fleet, host).frontier() != reached.0 {
            reached = (view(fleet, host).frontier(), fleet.now());
        }
    }
    let each = (fleet.now() - began) / (rounds.end + 3 - rounds.start) as u32;
    fleet.run(FINAL_MAX)?;
    let is_timed =
        |host: usize| fleet.hosts[host].is_honest() && fleet.hosts[host].node().is_some();
    let timed = fleet.audit().proposals().filter(|it| it.proposed_at >= began && is_timed(it.host));
    let wait = timed.map(|it| it.ordered_at.unwrap_or(fleet.now()) - it.proposed_at).max().unwrap();
    println!(
        "{story}: {rounds:?} took {each:.2?} each and {longest:.2?} at most, and a lockout {wait:.1?}"
    );
    assert!(wait < FINAL_MAX, "{story}: a lockout took {wait:?}");
    Ok(())
}

/// Each dies just as its round block has left, so that all still count on it.
#[test]
fn killing_the_three_who_are_due_to_list_round_after_round_costs_a_bounded_wait() -> Outcome {
    let (mut fleet, mut crews) = busy_fleet(MEMBERS)?;
    let (host, from) = (0, view(&fleet, 0).frontier() + 1);
    let rounds = from..from + (MEMBERS / 3 / DUE) as Round;
    // The dead are not heard, and so lose their turns.
    let mut doomed = Vec::<(usize, Round)>::new();
    for round in rounds.clone() {
        let is_heard = |it: &usize| doomed.iter().all(|&(dead, at)| dead != *it || at + 1 >= round);
        let heard = view(&fleet, host).listers(round).map(MemberId::index).filter(is_heard);
        let new = heard.take(DUE).filter(|&it| doomed.iter().all(|dead| dead.0 != it));
        doomed.extend(Vec::from_iter(new.map(|it| (it, round))));
    }
    let host = (0..MEMBERS).find(|&it| doomed.iter().all(|dead| dead.0 != it)).unwrap();
    assert_bounded((&mut fleet, &mut crews), (host, &rounds), "killed", |fleet| {
        doomed.retain(|&(victim, round)| {
            let has_signed = view(fleet, victim).authors(round).contains(MemberId(victim as u16));
            let is_due = has_signed || view(fleet, victim).frontier() > round;
            if is_due {
                fleet.hosts[victim].crash();
            }
            !is_due
        });
    })?;
    assert_eq!(doomed, []);
    Ok(())
}

fn corrupt_those_due(character: Character) -> Outcome {
    let (mut fleet, mut crews) = busy_fleet(MEMBERS)?;
    let (rounds, liars) = victims(&fleet);
    assert!(rounds.end - rounds.start > 10);
    liars.iter().for_each(|&liar| fleet.hosts[liar].corrupt(character));
    let host = (0..MEMBERS).find(|it| !liars.contains(it)).unwrap();
    assert_bounded((&mut fleet, &mut crews), (host, &rounds), &character.to_string(), |_| {})
}

#[test]
fn corrupting_the_three_who_are_due_to_list_round_after_round_costs_a_bounded_wait() -> Outcome {
    use Character::{Halve, SpoilList, Truant};
    [Truant, SpoilList, Halve].into_par_iter().try_for_each(corrupt_those_due)
}

#[test]
fn corrupt_listers_that_cite_what_nobody_signed_cost_a_bounded_wait() {
    corrupt_those_due(Character::FalseCitation).unwrap();
}

/// No third could do this, since it strikes every member in turn.
#[test]
fn losing_the_first_three_lists_of_every_round_for_ever_costs_a_bounded_wait() -> Outcome {
    let (mut fleet, mut crews) = busy_fleet(40)?;
    // A list that is already on its way may be cited by most, and no fleet can then do without it.
    let from = view(&fleet, 0).frontier() + 1;
    for host in &mut fleet.hosts {
        host.meddler = Some(Box::new(move |node, now, input, out| {
            let mut effects = Vec::new();
            node.step(now, input, &mut effects);
            let is_lost = |round, author: MemberId| {
                round >= from && due(node.view(), round).any(|it| it == author.index())
            };
            effects.retain_mut(|effect| {
                let Effect::Send { bytes, .. } = effect else { return true };
                let mut message = codec::decode(bytes).unwrap();
                if let Message::Events(it) | Message::Round(it) = &mut message {
                    it.lists.retain(|(list, _)| !is_lost(it.height.round, list.event.author));
                    *bytes = codec::encode(&message);
                }
                let Message::Parcel(it) = message else { return true };
                !matches!(it.event.place(), Place::List(author) if is_lost(it.event.height().round, author))
            });
            out.extend(effects);
        }));
    }
    assert_bounded((&mut fleet, &mut crews), (0, &(from..from + 102)), "lost", |_| {})
}
