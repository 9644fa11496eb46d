//! What liars do in a calm. They choose their moves by asking the production code how each list
//! would vote, and what each head would order.

use std::collections::HashSet;
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{Hash, Height, MemberId, MemberSet, Round};
use tidewatch_order::{
    Citation, Count, Lane, Leave, PAYLOAD_BLOCK_REACH, PayloadBlock, Role, RoundBlock, Slot, Table,
    Vote,
};

use crate::Violation;
use crate::storm::Storm;
use crate::whims::Whims;
use crate::world::{Id, Item, Kind, World, member};

/// The quickest that an honest member hears from another.
const PROMPT: Duration = Duration::from_millis(10);
/// A censor would rather have no head than an honest list, but not for so long that the fleet seems halted.
const HEADLESS_ROUNDS_MAX: Round = 40;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Plot {
    /// They are gone, with all that only they held.
    Silent,
    /// They sign and list every round at once, and serve what they hold.
    Helpful,
    /// They go on as in a storm, and every delay is random.
    Noisy,
    /// They keep an election open without forking. In each row one honest member is shown their list,
    /// which gives the hard vote, while the first-ranked one is held back from it.
    Splitter,
    /// They keep an election open by making each row's quorum before one honest member has signed,
    /// so that it jumps the row. In its place they sign both votes.
    Rusher,
    /// One honest member is dark, so no candidate block is elected without them, and they cite only
    /// their own. They stand on whichever list in reach leads to no honest proposal.
    Censor,
    /// The proposal is too large for a list. They cite only their own payload blocks, stand
    /// whenever they may, and each honest candidate block is late to one honest member.
    Usurper,
    /// They show two proposal blocks to two halves of the fleet, and do nothing else wrong.
    TwoFaced,
    /// Nothing is pending. They cite no payload blocks, and each candidate block is late to one
    /// honest member.
    Beheader,
    /// They have no plan. A search draws their [`Whims`] for each round, and keeps those that do most harm.
    Free,
}

/// A liar's proposal block, whose election is to stay open.
#[derive(Clone, Copy)]
struct Contest {
    round: Round,
    slot: Slot,
    hash: Hash,
}

impl Contest {
    fn has_row(self, round: Round) -> bool {
        round > self.round && (round - self.round) % 2 == 1
    }

    fn election(self) -> (Count, Slot) {
        (Count::first(self.round), self.slot)
    }

    /// Any one parent is enough for this vote in `round`, and a quorum of it makes the next row's hard.
    fn soft_vote(self, round: Round) -> Vote {
        Some(self.hash).filter(|_| !Table::elects((round - self.round).div_ceil(2)))
    }
}

#[derive(Clone)]
pub struct Liars {
    plot: Plot,
    pub whims: Whims,
    /// The bound on delay.
    lateness: Duration,
    contest: Option<Contest>,
    /// The rounds in which they have signed, and those that they have listed.
    signed: HashSet<Height>,
    listed: HashSet<Height>,
    /// How much of their own log they have shown or passed by.
    shown: usize,
    last_stood: Round,
    last_proposal_block: Round,
}

impl Liars {
    pub fn new(plot: Plot, lateness: Duration) -> Liars {
        let (signed, listed) = (HashSet::new(), HashSet::new());
        Liars {
            plot,
            whims: Whims::default(),
            lateness,
            contest: None,
            signed,
            listed,
            shown: 0,
            last_stood: 0,
            last_proposal_block: 0,
        }
    }

    pub fn are_helpful(&self) -> bool {
        self.plot == Plot::Helpful
    }

    pub fn is_fleet_idle(&self) -> bool {
        self.plot == Plot::Beheader
    }

    pub fn is_proposal_outsize(&self) -> bool {
        self.plot == Plot::Usurper
    }

    pub fn dark(&self, world: &World) -> Option<usize> {
        (self.plot == Plot::Censor).then_some(world.honest - 1)
    }

    /// From the first honest member that holds an event to another.
    pub fn delay(&self, world: &mut World, to: usize, id: Id) -> Duration {
        let event = &world.events[id];
        let round = event.height.round;
        let is_late = match (self.plot, self.contest) {
            (Plot::Splitter, Some(contest)) => {
                let (row, author) = match &event.kind {
                    Kind::RoundBlock(..) => (round, event.author),
                    Kind::List(..) => (round + 2, event.author),
                    Kind::PayloadBlock(it) => (it.list_round + 2, it.list.author),
                };
                let victim = victim(world, row);
                contest.has_row(row)
                    && (!world.is_honest(author) || to == victim || author == member(victim))
            }
            (Plot::Rusher, Some(contest)) => {
                to == victim(world, if contest.has_row(round) { round + 2 } else { round + 1 })
                    || contest.has_row(round) && to == victim(world, round)
            }
            (Plot::Free, _) => self.whims.is_late(world, event, to),
            (Plot::Beheader | Plot::Usurper, _) => {
                event.lane == Lane::CandidateBlock
                    && to == (event.author.index() + 1) % world.honest
            }
            (Plot::Splitter | Plot::Rusher | Plot::Censor | Plot::TwoFaced, _) => false,
            _ => return world.rng.random_range(PROMPT..=self.lateness),
        };
        if is_late { self.lateness } else { PROMPT }
    }

    /// A member is about to sign. Says whether it has been given anything new.
    pub fn slip_in(&self, world: &mut World, at: usize, lane: Lane, round: Round) -> bool {
        if self.plot == Plot::Free {
            return self.whims.slip_in(world, at, lane, round);
        }
        let row = if lane == Lane::RoundBlock { round } else { round + 2 };
        let is_row = self.contest.is_some_and(|it| row >= 2 && it.has_row(row - 2));
        self.plot == Plot::Splitter
            && is_row
            && at == victim(world, row)
            && show_lists(world, at, row - 2)
    }

    pub fn react(&mut self, world: &mut World) -> Result<(), Violation> {
        match self.plot {
            Plot::Silent => Ok(()),
            Plot::Free => self.whims.react(world),
            Plot::Noisy => self.make_noise(world),
            Plot::Splitter | Plot::Rusher => self.keep_open(world),
            Plot::Helpful => {
                let log = world.all().log.clone();
                let unshown = log.get(self.shown..).unwrap_or_default();
                unshown.iter().for_each(|&id| show_all(world, id));
                self.shown = log.len();
                self.keep_up(world)
            }
            Plot::Censor | Plot::TwoFaced | Plot::Beheader | Plot::Usurper => self.keep_up(world),
        }
    }

    /// A few moves for each honest event, each shown to whom they like.
    fn make_noise(&mut self, world: &mut World) -> Result<(), Violation> {
        let (first, storm) = (world.events.len(), Storm::plain(world));
        if first > self.shown {
            world.liars().try_for_each(|liar| storm.lie(world, liar))?;
        }
        for (id, to) in (first..world.events.len())
            .flat_map(|id| (0..world.honest).map(move |to| (id, to)))
            .collect::<Vec<_>>()
        {
            if world.chance(0.5) {
                world.give(to, id, Leave::Unasked, None);
            }
        }
        self.shown = world.events.len();
        Ok(())
    }

    /// Lists and signs each round as soon as it can be, but for the rows of the contest.
    fn keep_up(&mut self, world: &mut World) -> Result<(), Violation> {
        let (floor, top) = (world.all().view.floor(), world.all().view.frontier());
        for round in top.saturating_sub(2).max(floor)..=top {
            let (view, contest) = (&world.all().view, self.contest);
            let height = view.at(round);
            if contest.is_some_and(|it| it.has_row(round)) {
                continue;
            }
            let list = round.checked_sub(2).and_then(|below| best_list(world, below));
            if list.is_some() == (round >= 2) && self.signed.insert(height) {
                self.load_up(world, round)?;
                let view = &world.all().view;
                let payload_blocks =
                    view.payload_blocks(round.saturating_sub(1)).map(|it| (it.slot, it.hash()));
                let mut payload_blocks =
                    Vec::from_iter(payload_blocks.filter(|it| match self.plot {
                        Plot::Censor | Plot::Beheader | Plot::Usurper => {
                            !world.is_honest(it.0.author)
                        }
                        _ => world.is_honest(it.0.author),
                    }));
                payload_blocks.dedup_by_key(|it| it.0);
                sign(world, round, list, payload_blocks)?
                    .into_iter()
                    .for_each(|id| show_all(world, id));
            }
            if let Some(parents) =
                world.all().view.listable(round).filter(|_| self.listed.insert(height))
            {
                let round_blocks = world.ids_of(&parents).into_iter().map(|id| &world.events[id]);
                let round_blocks = Vec::from_iter(round_blocks.map(|it| (it.author, it.hash)));
                for liar in world.liars() {
                    let id = world.list_of((liar, height), &round_blocks, Vec::new())?;
                    self.show(world, id, round);
                }
            }
        }
        Ok(())
    }

    /// To all, but for the member that is to be rushed in the round after this one.
    fn show(&self, world: &mut World, id: Id, round: Round) {
        let is_rushing = self.plot == Plot::Rusher && self.contest.is_some();
        let victim = is_rushing.then(|| victim(world, round + 1));
        for to in (0..world.honest).filter(|&to| Some(to) != victim) {
            world.give(to, id, Leave::Unasked, None);
        }
    }

    /// Their payload blocks, which leave just before their round block of `round`.
    fn load_up(&mut self, world: &mut World, round: Round) -> Result<(), Violation> {
        let all = world.all();
        let reach = round.saturating_sub(PAYLOAD_BLOCK_REACH)..round;
        let lists = Vec::from_iter(
            reach.flat_map(|it| all.view.lists(it)).map(|it| (it.height.round, it.citation())),
        );
        let is_clean = |&&(round, list): &&(Round, Citation)| {
            let ordered = all.view.would_order(round, list, all.order.last_head());
            ordered.iter().all(|it| !it.load.items.contains(&Item::Proposal))
        };
        let is_overdue = round > self.last_stood + HEADLESS_ROUNDS_MAX;
        match (self.plot, lists.iter().find(is_clean).or(lists.last().filter(|_| is_overdue))) {
            (Plot::Censor | Plot::Usurper, Some(&list)) => {
                self.last_stood = round;
                let id =
                    payload_block(world, member(world.honest), round, Role::CandidateBlock, list)?;
                show_all(world, id);
            }
            (Plot::TwoFaced, Some(&list)) if self.last_proposal_block == 0 => {
                self.last_proposal_block = round;
                let mut proposal_block =
                    || payload_block(world, member(world.honest), round, Role::ProposalBlock, list);
                let halves = [proposal_block()?, proposal_block()?];
                (0..world.honest)
                    .for_each(|to| _ = world.give(to, halves[to % 2], Leave::Unasked, None));
            }
            // Or members that are stuck on a proposal would wait for them, and fall out of step.
            (Plot::Splitter | Plot::Rusher, _) => {
                let Some(&list) = lists.iter().find(|it| it.0 + 2 == round) else { return Ok(()) };
                let rounds = round.max(self.last_stood + 1)..=round + 1;
                self.last_stood = round + 1;
                for (liar, stands_in) in
                    world.liars().flat_map(|it| rounds.clone().map(move |round| (it, round)))
                {
                    let id = payload_block(world, liar, stands_in, Role::CandidateBlock, list)?;
                    self.show(world, id, round);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn keep_open(&mut self, world: &mut World) -> Result<(), Violation> {
        let view = &world.all().view;
        let top = view.frontier();
        let is_open = |it: &Contest| view.verdict(Count::first(it.round), it.slot).is_none();
        self.contest = self.contest.filter(is_open);
        let list = top.checked_sub(2).and_then(|below| Some((below, best_list(world, below)?)));
        if let (None, Some(list)) = (self.contest, list.filter(|_| top > self.last_proposal_block))
        {
            let (round, id) = (
                top + 1,
                payload_block(world, member(world.honest), top + 1, Role::ProposalBlock, list)?,
            );
            let (author, hash) = (world.events[id].author, world.events[id].hash);
            (self.contest, self.last_proposal_block) = (
                Some(Contest { round, slot: Slot { role: Role::ProposalBlock, author }, hash }),
                round,
            );
            let victim = victim(world, round + 1);
            (0..world.honest)
                .filter(|&to| to != victim)
                .for_each(|to| _ = world.give(to, id, Leave::Unasked, None));
        }
        self.keep_up(world)?;
        let Some(contest) = self.contest else { return Ok(()) };
        let mut rows = (top.saturating_sub(2)..=top).filter(|&it| contest.has_row(it));
        rows.try_for_each(|round| self.split_row(world, contest, round))
    }

    /// Once all the honest but the victim have cast the soft vote, the liars add theirs in secret.
    /// That is a quorum, so their list of it gives the next row's hard vote.
    fn split_row(
        &mut self,
        world: &mut World,
        contest: Contest,
        round: Round,
    ) -> Result<(), Violation> {
        let (victim, oracle) = (victim(world, round), world.oracle(world.nodes[0].epoch()));
        let (authors, height) =
            (world.all().view.authors(round).clone(), world.all().view.at(round));
        let has_signed = |at: usize| authors.contains(member(at));
        if self.plot == Plot::Splitter
            && contest.has_row(round - 2)
            && (0..world.honest).any(has_signed)
        {
            show_lists(world, victim, round - 2);
        }
        if (0..world.honest).all(|at| at == victim || has_signed(at)) && self.signed.insert(height)
        {
            self.cast(world, contest, round, contest.soft_vote(round))?;
            let mut soft = world.round_blocks(oracle, round);
            soft.retain(|&it| world.vote_of(it, contest.election()) == contest.soft_vote(round));
            if world.all().view.is_quorum(&MemberSet::from_iter(soft.iter().map(|it| it.0))) {
                world
                    .liars()
                    .try_for_each(|it| world.list_of((it, height), &soft, Vec::new()).map(drop))?;
            }
            if self.plot == Plot::Rusher {
                let hard = contest.soft_vote(round).xor(Some(contest.hash));
                self.cast(world, contest, round, hard)?
                    .into_iter()
                    .for_each(|id| show_all(world, id));
            }
        }
        // What was held back is shown as soon as that can do no harm, or will make the victim jump.
        let is_rushed = self.plot == Plot::Rusher && self.signed.contains(&height);
        if is_rushed || (0..world.honest).all(has_signed) {
            let mut round_blocks = world.round_blocks(oracle, round);
            round_blocks.retain(|it| world.is_honest(it.0));
            round_blocks
                .into_iter()
                .for_each(|round_block| show_all(world, world.ids[&round_block]));
        }
        Ok(())
    }

    /// Each liar signs this vote, if some list gives it.
    fn cast(
        &self,
        world: &mut World,
        contest: Contest,
        round: Round,
        vote: Vote,
    ) -> Result<Vec<Id>, Violation> {
        let (view, (count, slot)) = (&world.all().view, contest.election());
        if round == contest.round + 1 {
            let payload_blocks = Vec::from_iter(vote.map(|hash| (slot, hash)));
            return sign(world, round, best_list(world, round - 2), payload_blocks);
        }
        let mut lists = view.lists(round - 2).map(|it| it.citation());
        let list = lists.find(|&it| view.vote_under(round - 2, it, count, slot) == Some(vote));
        drop(lists);
        list.map_or(Ok(Vec::new()), |list| sign(world, round, Some(list), Vec::new()))
    }
}

/// The honest member whose own list is least likely to be the one that the round blocks of `round`
/// cite.
fn victim(world: &World, round: Round) -> usize {
    let listers = world.all().view.listers(round.saturating_sub(2));
    listers.filter(|&it| world.is_honest(it)).last().map_or(0, MemberId::index)
}

fn best_list(world: &World, round: Round) -> Option<Citation> {
    let view = &world.all().view;
    let by = |due| view.lists(round).find(|it| it.author == due).map(|it| it.citation());
    view.lists(round).next().and_then(|_| view.listers(round).find_map(by))
}

/// Every liar signs one body.
fn sign(
    world: &mut World,
    round: Round,
    list: Option<Citation>,
    payload_blocks: Vec<(Slot, Hash)>,
) -> Result<Vec<Id>, Violation> {
    let round_block = RoundBlock {
        height: world.all().view.at(round),
        time: world.clock(),
        list,
        payload_blocks: payload_blocks.into(),
    };
    world.liars().map(|liar| world.add_round_block(liar, round_block.clone())).collect()
}

pub fn payload_block(
    world: &mut World,
    author: MemberId,
    round: Round,
    role: Role,
    (list_round, list): (Round, Citation),
) -> Result<Id, Violation> {
    let (height, slot) = (world.all().view.at(round), Slot { role, author });
    world.add_payload_block(PayloadBlock {
        height,
        slot,
        time: world.clock(),
        list_round,
        list,
        load: world.freight(Vec::new()),
    })
}

fn show_all(world: &mut World, id: Id) {
    (0..world.honest).for_each(|to| _ = world.give(to, id, Leave::Unasked, None));
}

/// Gives a member the liars' lists of a round, and says whether any is new to it.
fn show_lists(world: &mut World, to: usize, round: Round) -> bool {
    let lists = world.all().view.lists(round).filter_map(|it| world.id_of(it.citation()));
    let is_secret = |id: &Id| {
        matches!(&world.events[*id].kind, Kind::List(it, _) if !world.is_honest(it.author))
            && !world.nodes[to].held.contains(id)
    };
    let secret = Vec::from_iter(lists.filter(is_secret));
    secret.into_iter().filter(|&id| world.give(to, id, Leave::Unasked, None)).count() > 0
}
