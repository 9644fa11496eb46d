//! A stretch of history with no bound on delay.
//!
//! The adversary chooses who acts, what each honest member holds, which list it cites, what it names
//! and which rounds it jumps. Liars sign variants of everything, some of them malformed. Both go by
//! the votes so far, and take sides in the oldest open election, so that it stays open.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use tidewatch_fleet::{Hash, MemberId, MemberSet, Round, Timestamp};
use tidewatch_order::{
    Citation, Count, Lane, Leave, PAYLOAD_BLOCK_REACH, PayloadBlock, Role, RoundBlock, Slot, View,
};

use crate::world::{Disk, Freight, Id, Item, Kind, World, member};
use crate::{Slip, Violation};

/// Longer than anything that frees a turbine stays fresh.
pub const STALL: Duration = Duration::from_secs(360);

/// The odds of each thing, which differ from one history to the next.
#[derive(Debug, Clone, Default)]
pub struct Storm {
    /// That an honest member cites payload blocks that it holds, lists when it may, and is given an
    /// event.
    pub cites: f64,
    pub lists: f64,
    pub hears: f64,
    /// That whoever acts takes a side.
    pub schemes: f64,
    /// That a load has a motion.
    pub motions: f64,
    /// For each step: that a certificate comes, the fleet stalls, a node restarts, or its disk fails.
    pub certificates: f64,
    pub stalls: f64,
    pub crashes: f64,
    pub disk_faults: f64,
    /// It ends as soon as an honest member sees the epoch close.
    pub ends_at_closing: bool,
    /// It ends as soon as a nonce clears a member, and until then nobody calls the roll.
    pub ends_at_clearing: bool,
}

/// Who acts, and on which node's view.
#[derive(Clone, Copy)]
struct Actor {
    author: MemberId,
    node: usize,
    is_honest: bool,
}

impl Storm {
    /// With no certificates, stalls, restarts or motions.
    pub fn plain(world: &mut World) -> Storm {
        Storm {
            cites: world.rng.random_range(0.6..1.0),
            lists: world.rng.random_range(0.2..1.0),
            hears: world.rng.random_range(0.2..0.9),
            schemes: world.rng.random_range(0.0..1.0),
            ..Storm::default()
        }
    }

    pub fn blow(&self, world: &mut World, rounds: Round) -> Result<(), Violation> {
        let members = world.rosters[0].members.len();
        let mut copies = vec![Disk::default(); world.honest];
        for step in 1..=40 * members * rounds as usize {
            world.uptime += Duration::from_millis(100) / members as u32;
            if world.chance(self.stalls) {
                world.uptime += STALL;
            }
            let least = if world.chance(0.2) { world.honest.min(members - 1) } else { 0 };
            let at = world.rng.random_range(least..members);
            if at < world.honest {
                self.befall(world, at, &mut copies[at])?;
                if self.ends_at_closing && world.nodes[at].order.is_closed()
                    || self.ends_at_clearing && world.tally.nonces_cleared > 0
                {
                    break;
                }
                self.act(world, Actor { author: member(at), node: at, is_honest: true })?;
            } else {
                self.lie(world, member(at))?;
            }
            if step % (8 * members) == 0 {
                world.check_node(at.min(world.honest))?;
            }
            let reached: Round =
                world.nodes[world.honest..].iter().map(|it| it.view.frontier()).sum();
            if reached >= rounds && world.chance(0.03) {
                break;
            }
        }
        world.check_everyone()
    }

    /// A liar does one thing, in an epoch that some honest member is in.
    pub fn lie(&self, world: &mut World, author: MemberId) -> Result<(), Violation> {
        let victim = world.rng.random_range(..world.honest);
        let node = world.oracle(world.nodes[victim].epoch());
        self.act(world, Actor { author, node, is_honest: false })
    }

    /// Liars give the others more branches than they have room for, so that they refuse any more.
    pub fn crowd(&self, world: &mut World) -> Result<(), Violation> {
        let (node, first) = (world.honest, world.events.len());
        let top = world.nodes[node].view.frontier();
        for (author, round) in
            world.liars().flat_map(|it| (top.saturating_sub(4)..top).map(move |k| (it, k)))
        {
            for _ in 0..2 {
                self.round_block(world, Actor { author, node, is_honest: false }, round)?;
            }
        }
        for (to, id) in (0..world.honest)
            .flat_map(|to| (first..world.events.len()).map(move |id| (to, id)))
            .collect::<Vec<_>>()
        {
            world.give(to, id, Leave::Unasked, None);
        }
        Ok(())
    }

    /// What happens to an honest member before it acts.
    fn befall(&self, world: &mut World, at: usize, copy: &mut Disk) -> Result<(), Violation> {
        let can_spare = world.nodes[..world.honest].iter().all(|it| !it.clearance.saved().1)
            && world.rosters[0].weight(member(at)) * 3 < world.rosters[0].total_weight();
        if world.chance(self.crashes) {
            world.restart(at, world.nodes[at].disk.clone())?;
        } else if can_spare && world.chance(self.disk_faults) {
            match world.rng.random_range(0..3) {
                0 => world.lose_disk(at, Disk::default())?,
                1 => world.lose_disk(at, copy.clone())?,
                _ => world.roll_back(at, copy.clone())?,
            }
        } else if self.disk_faults > 0.0 && world.chance(0.3) {
            *copy = world.nodes[at].disk.clone();
        }
        if world.chance(self.certificates) {
            world.certifiable().pop().into_iter().for_each(|head| world.adopt(at, head));
        }
        let recent = world.events.len().saturating_sub(20 * world.rosters[0].members.len());
        for id in recent..world.events.len() {
            if !world.nodes[at].held.contains(&id) && world.chance(self.hears) {
                world.give(at, id, Leave::Unasked, None);
            }
        }
        world.advance(at, None)?;
        if world.chance(0.1) && !self.ends_at_clearing {
            world.call_roll(at)
        } else {
            world.try_nonce(at)
        }
    }

    fn act(&self, world: &mut World, actor: Actor) -> Result<(), Violation> {
        let view = &world.nodes[actor.node].view;
        let (floor, top) = (view.floor(), view.frontier());
        let mut below = |rounds| top.saturating_sub(world.rng.random_range(rounds)).max(floor);
        let (list_round, payload_block_round, low) =
            (below(1..=2), below(1..=4), below(0..=top - floor));
        match world.rng.random_range(0..3) {
            0 if !actor.is_honest && world.chance(0.1) => self.round_block(world, actor, low),
            0 => {
                let (up, down) = (world.chance(0.1).into(), world.chance(0.3).into());
                self.round_block(
                    world,
                    actor,
                    top.saturating_add(up).saturating_sub(down).max(floor),
                )
            }
            1 if world.chance(self.lists) => self.list(world, actor, list_round),
            2 if world.chance(0.5) => self.payload_block(world, actor, payload_block_round),
            _ => Ok(()),
        }
    }

    fn round_block(&self, world: &mut World, actor: Actor, round: Round) -> Result<(), Violation> {
        let list = round.checked_sub(2).and_then(|below| self.any_list(world, actor, below));
        let view = &world.nodes[actor.node].view;
        let (height, is_paced) = (view.at(round), view.holds_round_below(round));
        let mut payload_blocks = Vec::from_iter(
            view.payload_blocks(round.saturating_sub(1)).map(|it| (it.slot, it.hash())),
        );
        let may = list.is_some() == (round >= 2)
            && (!actor.is_honest
                || is_paced && world.reserve(actor.node, Lane::RoundBlock, height));
        if !may {
            return Ok(());
        }
        let odds = if actor.is_honest {
            self.cites
        } else {
            world.pick([0.0, 0.5, 1.0, 1.0]).unwrap_or(0.0)
        };
        payload_blocks.retain(|_| world.chance(odds));
        payload_blocks.shuffle(&mut world.rng);
        payload_blocks.sort_by_key(|it| it.0);
        if !(world.has(Slip::CitesEveryVariant) || !actor.is_honest && world.chance(0.05)) {
            payload_blocks.dedup_by_key(|it| it.0);
        }
        let (now, hour) = (world.clock(), Duration::from_secs(3600));
        let lies = [now, now.before(hour), now.after(hour)];
        let time = world.pick(lies).filter(|_| !actor.is_honest).unwrap_or(now);
        world
            .add_round_block(
                actor.author,
                RoundBlock { height, time, list, payload_blocks: payload_blocks.into() },
            )
            .map(drop)
    }

    fn list(&self, world: &mut World, actor: Actor, round: Round) -> Result<(), Violation> {
        let view = &world.nodes[actor.node].view;
        let height = view.at(round);
        if !view.has_quorum(round)
            || actor.is_honest && !world.reserve(actor.node, Lane::of_list(round), height)
        {
            return Ok(());
        }
        let mut round_blocks = world.round_blocks(actor.node, round);
        round_blocks.shuffle(&mut world.rng);
        if let Some(election) = self.contested(world, actor, round) {
            let side = world.pick(BTreeSet::from_iter(
                round_blocks.iter().map(|&it| world.vote_of(it, election)),
            ));
            round_blocks.sort_by_key(|&it| Some(world.vote_of(it, election)) != side);
        }
        let (is_wild, names_all) = (!actor.is_honest && world.chance(0.15), world.chance(0.2));
        let (mut named, view) = (MemberSet::new(), &world.nodes[actor.node].view);
        round_blocks
            .retain(|it| (names_all || !view.is_quorum(&named)) && (named.insert(it.0) || is_wild));
        if is_wild && world.chance(0.5) {
            round_blocks.truncate(world.rng.random_range(1..=round_blocks.len()));
        }
        let items = self.items(world);
        world.list_of((actor.author, height), &round_blocks, items).map(drop)
    }

    fn payload_block(
        &self,
        world: &mut World,
        actor: Actor,
        list_round: Round,
    ) -> Result<(), Violation> {
        let Some(list) = self.any_list(world, actor, list_round) else { return Ok(()) };
        let round = list_round
            + world.rng.random_range(1..=PAYLOAD_BLOCK_REACH + Round::from(!actor.is_honest));
        let role = if world.chance(0.5) { Role::ProposalBlock } else { Role::CandidateBlock };
        let view = &world.nodes[actor.node].view;
        let (height, slot) = (view.at(round), Slot { role, author: actor.author });
        let may_stand =
            role == Role::ProposalBlock || view.candidates(round).contains(&actor.author);
        if actor.is_honest
            && !(may_stand && world.reserve(actor.node, Lane::of_payload_block(role), height))
        {
            return Ok(());
        }
        let deadline = world.clock().after(Duration::from_millis(world.rng.random_range(0..4000)));
        // An author's clock decides which way its payload block is recounted, and may be anything.
        let (items, time) = (self.items(world), Timestamp(deadline.0 % 2 * u64::MAX));
        let load = Freight { deadline: Some(deadline), ..world.freight(items) };
        // A liar may sign two dispatches under one origin.
        for crew in 0..=u8::from(!actor.is_honest && world.chance(0.3)) {
            let hashed_crew = (!world.has(Slip::HashesMentions)).then_some(crew);
            let load = Freight { crew, hashed_crew, ..load.clone() };
            world.add_payload_block(PayloadBlock { height, slot, time, list_round, list, load })?;
        }
        Ok(())
    }

    fn items(&self, world: &mut World) -> Vec<Item> {
        let motion = world.chance(self.motions).then_some(Item::Motion);
        let carries = world.chance(0.7);
        world.nonces().filter(|_| carries).chain(motion).collect()
    }

    /// The election in which it takes a side, if it does.
    fn contested(&self, world: &mut World, actor: Actor, round: Round) -> Option<(Count, Slot)> {
        let schemes = world.chance(self.schemes);
        schemes.then(|| world.oldest_open(actor.node, round))?
    }

    /// Each vote is as likely, however few lists give it. A liar may cite what is not valid, is of
    /// the wrong round, or was never signed.
    fn any_list(&self, world: &mut World, actor: Actor, round: Round) -> Option<Citation> {
        let view: &View<Freight> = &world.nodes[actor.node].view;
        let (epoch, mut lists) =
            (view.roster().epoch, Vec::from_iter(view.lists(round).map(|it| it.citation())));
        if !actor.is_honest && world.chance(0.2) {
            let near = |id: Id| match &world.events[id].kind {
                Kind::List(it, _)
                    if it.height.epoch == epoch && it.height.round.abs_diff(round) <= 2 =>
                {
                    Some(it.citation())
                }
                _ => None,
            };
            lists = (0..world.events.len()).filter_map(near).collect();
            lists.push(Citation { author: actor.author, hash: Hash::ZERO });
        } else if let Some((count, slot)) = self.contested(world, actor, round) {
            let view = &world.nodes[actor.node].view;
            let votes =
                Vec::from_iter(lists.iter().map(|&it| view.vote_under(round, it, count, slot)));
            let side = world.pick(BTreeSet::from_iter(votes.iter().copied()));
            lists = lists
                .into_iter()
                .zip(votes)
                .filter(|it| Some(it.1) == side)
                .map(|it| it.0)
                .collect();
        }
        world.pick(lists)
    }
}
