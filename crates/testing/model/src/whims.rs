//! The moves of liars that have no plan: which links are slow, when each liar signs, what
//! it cites and names, and who is shown what, at once or just before signing.

use std::collections::{BTreeMap, HashSet};

use rand::Rng;
use rand::seq::SliceRandom;
use tidewatch_fleet::{Height, MemberId, MemberSet, Round};
use tidewatch_order::{Lane, Leave, PAYLOAD_BLOCK_REACH, Role, RoundBlock};

use crate::Violation;
use crate::plots::payload_block;
use crate::world::{Event, Id, World};

/// Liars act on, and show, only what is this near the top.
const RECENT_ROUNDS: Round = 3;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Showing {
    #[default]
    AtOnce,
    BeforeSigning,
    Never,
}

/// What is done with one kind of event, in one chain of rounds.
#[derive(Clone, Copy, Default)]
struct Whim {
    /// Whether it is late, by whether its author is the victim, another honest member or a liar, and
    /// then by whether it goes to the victim.
    is_late: [[bool; 2]; 3],
    /// How the liars' own are shown, to the rest and to the victim.
    showing: [Showing; 2],
    /// How many honest members must have signed the round before the liars do.
    awaited: usize,
}

#[derive(Clone, Default)]
pub struct Whims {
    /// For even and odd rounds: round blocks, lists and payload blocks.
    chains: [[Whim; 3]; 2],
    /// The victim's place among the honest listers, so that whims which work can be used again.
    victim: usize,
    forks: bool,
    /// The places that they have used, and those that they have used since the last change of mind.
    used: HashSet<(MemberId, Lane, Height)>,
    just_used: HashSet<(MemberId, Lane, Height)>,
}

impl Whims {
    /// Draws each part again with these odds.
    pub fn vary(&mut self, world: &mut World, odds: f64, may_fork: bool) {
        let ways = [Showing::AtOnce, Showing::BeforeSigning, Showing::Never];
        let (honest, rng) = (world.honest, &mut world.rng);
        for whim in self.chains.as_flattened_mut() {
            whim.is_late
                .as_flattened_mut()
                .iter_mut()
                .for_each(|it| *it ^= rng.random_bool(odds / 2.0));
            for showing in &mut whim.showing {
                if rng.random_bool(odds) {
                    *showing = ways[rng.random_range(..ways.len())];
                }
            }
            if rng.random_bool(odds) {
                whim.awaited = rng.random_range(0..=honest);
            }
        }
        if rng.random_bool(odds) {
            (self.victim, self.forks) = (rng.random_range(..honest), may_fork && rng.random());
        }
        self.just_used.clear();
    }

    fn on(&self, lane: Lane, round: Round) -> Whim {
        let [round_blocks, lists, payload_blocks] = self.chains[round as usize % 2];
        match lane {
            Lane::RoundBlock => round_blocks,
            Lane::EvenList | Lane::OddList => lists,
            Lane::ProposalBlock | Lane::CandidateBlock => payload_blocks,
        }
    }

    /// Of the round that the event is in, if it is a round block, and else of the round that would
    /// cite it.
    fn victim_of(&self, world: &World, event: &Event) -> Option<usize> {
        let listed = match event.lane {
            Lane::RoundBlock => event.height.round.saturating_sub(2),
            Lane::EvenList | Lane::OddList => event.height.round,
            Lane::ProposalBlock | Lane::CandidateBlock => event.height.round.saturating_sub(1),
        };
        let mut honest = world.all().view.listers(listed).filter(|&it| world.is_honest(it));
        honest.nth(self.victim).map(MemberId::index)
    }

    pub fn is_late(&self, world: &World, event: &Event, to: usize) -> bool {
        let victim = self.victim_of(world, event);
        let [from_victim, from_honest, from_liar] = self.on(event.lane, event.height.round).is_late;
        let links = match world.is_honest(event.author) {
            true if victim == Some(event.author.index()) => from_victim,
            true => from_honest,
            false => from_liar,
        };
        links[usize::from(victim == Some(to))]
    }

    /// A member is about to sign, and is shown what it could cite. Says whether any is new to it.
    pub fn slip_in(&self, world: &mut World, at: usize, lane: Lane, round: Round) -> bool {
        let is_citable = |event: &Event| match (lane, event.lane) {
            (Lane::RoundBlock, Lane::EvenList | Lane::OddList) => event.height.round + 2 == round,
            (Lane::RoundBlock, _) => event.height.round + 1 == round,
            _ => event.height.round == round,
        };
        self.show(world, at, Showing::BeforeSigning, is_citable)
    }

    pub fn react(&mut self, world: &mut World) -> Result<(), Violation> {
        let top = world.all().view.frontier();
        for round in top.saturating_sub(RECENT_ROUNDS - 1)..=top {
            let authors = world.all().view.authors(round);
            let signed = authors.iter().filter(|&it| world.is_honest(it)).count();
            for lane in
                [Lane::ProposalBlock, Lane::CandidateBlock, Lane::RoundBlock, Lane::of_list(round)]
            {
                if signed >= self.on(lane, round).awaited {
                    self.sign(world, lane, round)?;
                }
            }
        }
        (0..world.honest).for_each(|to| _ = self.show(world, to, Showing::AtOnce, |_| true));
        Ok(())
    }

    fn show(
        &self,
        world: &mut World,
        to: usize,
        when: Showing,
        is_apt: impl Fn(&Event) -> bool,
    ) -> bool {
        let (all, top) = (world.all(), world.all().view.frontier());
        let is_recent = |id: &&Id| world.events[**id].height.round + 2 * RECENT_ROUNDS >= top;
        let is_due = |id: &&Id| {
            let event = &world.events[**id];
            let showing = self.on(event.lane, event.height.round).showing;
            !world.is_honest(event.author)
                && is_apt(event)
                && event.height.round + RECENT_ROUNDS >= top
                && !world.nodes[to].held.contains(id)
                && showing[usize::from(self.victim_of(world, event) == Some(to))] == when
        };
        let due =
            Vec::from_iter(all.log.iter().rev().take_while(is_recent).filter(is_due).copied());
        due.into_iter().filter(|&id| world.give(to, id, Leave::Unasked, None)).count() > 0
    }

    /// Each liar uses this place, if it can and has not yet.
    fn sign(&mut self, world: &mut World, lane: Lane, round: Round) -> Result<(), Violation> {
        for liar in world.liars() {
            let place = (liar, lane, world.all().view.at(round));
            if if self.forks { &self.just_used } else { &self.used }.contains(&place) {
                continue;
            }
            let is_done = match lane {
                Lane::RoundBlock => round_block(world, liar, round)?,
                Lane::EvenList | Lane::OddList => list(world, liar, round)?,
                Lane::ProposalBlock => stand(world, liar, round, Role::ProposalBlock)?,
                Lane::CandidateBlock => stand(world, liar, round, Role::CandidateBlock)?,
            };
            if is_done {
                self.used.insert(place);
                self.just_used.insert(place);
            }
        }
        Ok(())
    }
}

/// On any list, with any of the payload blocks.
fn round_block(world: &mut World, liar: MemberId, round: Round) -> Result<bool, Violation> {
    let (view, time) = (&world.all().view, world.clock());
    let lists = round.checked_sub(2).into_iter().flat_map(|it| view.lists(it));
    let lists = Vec::from_iter(lists.map(|it| it.citation()));
    let held = view.payload_blocks(round.saturating_sub(1)).map(|it| (it.slot, it.hash()));
    let (height, mut payload_blocks) = (view.at(round), Vec::from_iter(BTreeMap::from_iter(held)));
    let list = world.pick(lists);
    payload_blocks.retain(|it| world.is_honest(it.0.author) != world.chance(0.7));
    if list.is_some() != (round >= 2) {
        return Ok(false);
    }
    world
        .add_round_block(
            liar,
            RoundBlock { height, time, list, payload_blocks: payload_blocks.into() },
        )
        .map(|_| true)
}

/// Of a bare quorum, with one side of the oldest open election first.
fn list(world: &mut World, liar: MemberId, round: Round) -> Result<bool, Violation> {
    if !world.all().view.has_quorum(round) {
        return Ok(false);
    }
    let mut round_blocks = world.round_blocks(world.honest, round);
    round_blocks.shuffle(&mut world.rng);
    if let Some(election) = world.oldest_open(world.honest, round) {
        let side = world.vote_of(round_blocks[0], election);
        round_blocks.sort_by_key(|&it| world.vote_of(it, election) != side);
    }
    let (view, mut named) = (&world.all().view, MemberSet::new());
    round_blocks.retain(|it| !view.is_quorum(&named) && named.insert(it.0));
    world.list_of((liar, view.at(round)), &round_blocks, Vec::new()).map(|_| true)
}

/// On any list in reach, or not at all.
fn stand(world: &mut World, liar: MemberId, round: Round, role: Role) -> Result<bool, Violation> {
    let reach = round.saturating_sub(PAYLOAD_BLOCK_REACH)..round;
    let lists = reach.flat_map(|it| world.all().view.lists(it));
    let lists = Vec::from_iter(lists.map(|it| (it.height.round, it.citation())));
    if let Some(list) = world.pick(lists).filter(|_| world.chance(0.7)) {
        payload_block(world, liar, round, role, list)?;
    }
    Ok(true)
}
