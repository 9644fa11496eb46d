//! What an honest member signs next, and when. None of it bears on safety, and all of it on progress.
//!
//! Usually a member goes at the pace of the first quorum: it signs the round above that, and cites
//! the list that gives most hard votes. Liars can exploit both, by showing some members a better list,
//! or by making a quorum before a slow member has signed. So a member that is *stuck* goes by rank
//! alone, jumps no round, and is patient. With W for its patience:
//!
//! - a lister waits W for the round blocks that its quorum lacks;
//! - a member waits 2W for the first-ranked list, so it outlasts that lister;
//! - but only W/2 once the round has a quorum without it, so the next lister outlasts it in turn.
//!
//! If what one honest member holds reaches the rest in W/4, then all cite an honest first-ranked list,
//! and so vote alike. That is a verdict, or the next honest list in that chain makes it one.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{Hash, MemberId, MemberSet, Now, Round, Timestamp};

use crate::flaws::{Flaw, planted};
use crate::{
    Citation, Clearance, Lane, List, Order, PAYLOAD_BLOCK_REACH, PROPOSAL_BLOCKS_MAX, PayloadBlock,
    Role, RoundBlock, Slot, View,
};

/// The least that two rounds take, and far less than any satellite link allows. Without it, liars and
/// a few members on quick links could run rounds faster than the rest can ever follow.
pub const PACE: Duration = Duration::from_millis(100);
/// W: a little over one satellite hop, which is how late a straggler usually is.
pub const PATIENCE: Duration = Duration::from_millis(400);
/// A quarter of this is the longest lateness that progress is sure to survive, whatever liars do.
pub const PATIENCE_MAX: Duration = Duration::from_millis(12_800);
/// A large fleet's voters round their time up to a multiple of this, at the coarsest.
pub const TIME_STEP_MAX: Duration = Duration::from_secs(4);
/// Patience doubles with rounds and not with seconds, or long waits would keep themselves long.
const DOUBLING_ROUNDS: Round = 20;
/// An election that is open after three rows is being kept open.
const STUCK_OPEN_ROUNDS: Round = 7;
/// Several times as long as a proposal or a head takes when candidates are dark.
const STUCK_WANTING_ROUNDS: Round = 20;
/// A stuck member that is further behind than this is not slow, but returning.
const UNJUMPED_ROUNDS: Round = 8;
/// With a third of the fleet faded, one of three is nearly always prompt.
pub const LISTERS: usize = 3;
/// While a round has no list, twice as many are due after each of these: about one round.
const MORE_LISTERS_AFTER: Duration = Duration::from_millis(900);
/// The longest that a lister holds out for a hard list, if the next round does not end sooner.
const HOLDS_OUT: Duration = Duration::from_millis(3200);
/// A second covers for a first that has just gone dark.
const STANDING: usize = 2;

/// So many close candidate blocks, within so many rounds, are no accident.
const CLOSE_ROUNDS_MIN: usize = 3;
const CONTEST_ROUNDS: Round = 6;

/// When this node first held a quorum of each of the last rounds, by its uptime.
#[derive(Debug, Clone, Default)]
pub struct Quorums {
    since: BTreeMap<Round, Duration>,
    /// And when it first held a list of each.
    listed: BTreeMap<Round, Duration>,
    is_contested: bool,
}

impl Quorums {
    /// To be called after the view has taken round blocks or lists. Each epoch needs a new one.
    pub fn note<P>(&mut self, view: &View<P>, uptime: Duration) {
        let lowest = view.frontier().saturating_sub(UNJUMPED_ROUNDS + 1);
        self.since.retain(|&round, _| round >= lowest);
        self.listed.retain(|&round, _| round >= lowest);
        for round in lowest..view.frontier() {
            if view.lists(round).next().is_some() {
                self.listed.entry(round).or_insert(uptime);
            }
            if !self.since.contains_key(&round) && view.has_quorum(round) {
                self.since.insert(round, uptime);
                let recent = round.saturating_sub(CONTEST_ROUNDS)..round;
                self.is_contested =
                    recent.filter(|&it| has_close_candidate_block(view, it)).count()
                        >= CLOSE_ROUNDS_MIN;
            }
        }
    }

    /// Whether candidate blocks keep being cited by hardly more than a quorum, though more than
    /// that sign. A list then elects one only if it names the latecomers too.
    pub fn is_contested(&self) -> bool {
        self.is_contested
    }

    fn of(&self, round: Round) -> Option<Duration> {
        self.since.get(&round).copied()
    }

    fn of_any_from(&self, round: Round) -> Option<Duration> {
        self.since.range(round..).map(|(_, &at)| at).min()
    }
}

/// Whether most of the next round cite one, but over a fifth do not.
fn has_close_candidate_block<P>(view: &View<P>, round: Round) -> bool {
    let signing = view.weights.weigh(view.authors(round + 1));
    view.payload_blocks(round).filter(|it| it.slot.role == Role::CandidateBlock).any(
        |payload_block| {
            let others = view.layers.get(&(round + 1)).map(|it| it.not_citing(payload_block.slot));
            let against = view.weights.weigh(&others.unwrap_or_default());
            against * 2 < signing && against * 5 > signing
        },
    )
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Due<T> {
    Now(T),
    /// Ask again at this uptime, or when anything arrives.
    At(Duration),
    /// Ask again when anything arrives.
    Idle,
}

/// All that a member's choices depend on. Routes and their quality are no part of it.
pub struct Conduct<'a, P> {
    pub me: MemberId,
    pub now: Now,
    pub view: &'a View<P>,
    pub order: &'a Order,
    pub clearance: &'a Clearance,
    pub quorums: &'a Quorums,
    /// For how many rounds one pending proposal or nonce has been the oldest that this member holds,
    /// of those that a head could take now. Its age would not do: under a backlog every proposal is
    /// old, and longer waits would make the backlog worse.
    pub oldest_pending_rounds: Round,
    /// False while the proposal window is closed.
    pub cites_proposal_blocks: bool,
    /// Whether a candidate block of the round below the frontier has come, but not all that it
    /// mentions.
    pub is_payload_block_coming: bool,
    /// Members whose round blocks keep differing from the rest. They may send their payload blocks
    /// to only some, which makes its election close. So they are passed over as forkers are, unless
    /// this member is stuck.
    pub loners: &'a MemberSet,
}

impl<P> Conduct<'_, P> {
    /// It is when an election stays open, no head is elected, or a proposal stays pending.
    pub fn is_stuck(&self) -> bool {
        self.is_stuck_on_a_round() || self.is_stuck_on_a_head()
    }

    /// W, which doubles while the member stays stuck.
    pub fn patience(&self) -> Duration {
        let age = self.open_rounds().max(self.rounds_wanting_a_head());
        let age = if planted(Flaw::PatienceNeverGrows) { 0 } else { age };
        (PATIENCE * (1 << (age / DOUBLING_ROUNDS).min(16))).min(PATIENCE_MAX)
    }

    pub fn next_round_block(&self) -> Due<RoundBlock> {
        let may_jump = !self.is_stuck() || planted(Flaw::JumpsWhenStuck);
        let frontier = self.view.frontier();
        let lowest = if may_jump { frontier } else { frontier.saturating_sub(UNJUMPED_ROUNDS) };
        for round in lowest.max(self.view.floor())..=frontier {
            if !self.may_sign(Lane::RoundBlock, round) {
                continue;
            }
            let overtaken = self.quorums.of_any_from(round).map(|at| at + self.patience() / 2);
            let round_block = self.round_block(round);
            let wanted = round_block.as_ref().map(|round_block| self.waits_until(round_block));
            let until = wanted.into_iter().chain(overtaken).min();
            match (until.map(|it| it.max(self.paced_until(round))), round_block) {
                (Some(until), _) if until > self.now.uptime => return Due::At(until),
                (_, Some(round_block)) => return Due::Now(round_block),
                (_, None) => {}
            }
        }
        Due::Idle
    }

    /// The round for which to publish [`Conduct::list`].
    pub fn next_list(&self) -> Due<Round> {
        let frontier = self.view.frontier();
        let rounds = frontier.saturating_sub(2).max(self.view.floor())..frontier;
        match rounds.filter_map(|round| Some((self.list_due(round)?, round))).min() {
            Some((at, round)) if at <= self.now.uptime => Due::Now(round),
            Some((at, _)) => Due::At(at),
            None => Due::Idle,
        }
    }

    /// Nothing unless the round has a quorum here.
    pub fn list(&self, round: Round, load: P) -> Option<List<P>> {
        let (height, parents) = (self.view.at(round), self.view.listable(round)?);
        let (members, digest) = (parents.members()?, parents.digest());
        Some(List { height, author: self.me, members, digest, load })
    }

    /// Whether it is due to stand for head, even with nothing to carry. It must do so no later than
    /// it signs its round block of that round, since stuck members wait for it.
    pub fn stands_in(&self, round: Round) -> bool {
        self.rank_as_candidate(round).is_some_and(|rank| rank < STANDING)
    }

    /// Whether it is the next after those who are due. No election waits for its candidate block,
    /// so that may come late.
    pub fn is_spare_candidate(&self, round: Round) -> bool {
        self.rank_as_candidate(round) == Some(STANDING)
    }

    fn rank_as_candidate(&self, round: Round) -> Option<usize> {
        let heard = self.heard(self.view.frontier().saturating_sub(1));
        let mut due = self.view.candidates(round).into_iter().filter(|&it| heard.contains(it));
        due.position(|it| it == self.me).filter(|_| self.may_sign(Lane::CandidateBlock, round))
    }

    /// A proposal block or a candidate block, on the newest list in reach. Nothing if there is
    /// none.
    pub fn payload_block(&self, round: Round, role: Role, load: P) -> Option<PayloadBlock<P>> {
        let mut reach =
            (round.saturating_sub(PAYLOAD_BLOCK_REACH).max(self.view.floor())..round).rev();
        let on = |round| Some((round, self.best_ranked(round, self.citable(round))?));
        let (list_round, list) = reach.find_map(on)?;
        let (height, slot) = (self.view.at(round), Slot { role, author: self.me });
        Some(PayloadBlock { height, slot, time: self.now.wall, list_round, list, load })
    }

    fn open_rounds(&self) -> Round {
        let open = self.view.frontier().saturating_sub(self.order.open_round());
        if self.order.is_closed() { 0 } else { open }
    }

    fn is_stuck_on_a_round(&self) -> bool {
        self.open_rounds() >= STUCK_OPEN_ROUNDS
    }

    /// Even an idle fleet needs heads: without them nothing is certified, and no floor rises.
    fn rounds_wanting_a_head(&self) -> Round {
        let headless = self.order.open_round() - self.order.last_head();
        self.oldest_pending_rounds.max(if planted(Flaw::ContentWithoutHeads) {
            0
        } else {
            headless
        })
    }

    fn is_stuck_on_a_head(&self) -> bool {
        self.rounds_wanting_a_head() >= STUCK_WANTING_ROUNDS
    }

    /// The lowest round whose elections are worth weighing.
    fn weighed_from(&self) -> Round {
        let recent = self.view.frontier().saturating_sub(STUCK_OPEN_ROUNDS);
        recent.max(self.order.open_round()).max(self.view.floor())
    }

    fn may_sign(&self, lane: Lane, round: Round) -> bool {
        self.view.voters().contains(self.me) && self.clearance.may_sign(lane, self.view.at(round))
    }

    fn is_trusted(&self, member: MemberId) -> bool {
        !self.view.forkers().contains(member) && (!self.loners.contains(member) || self.is_stuck())
    }

    /// Itself, and those with a round block in this round or the last, but for those that it does
    /// not trust.
    fn heard(&self, round: Round) -> MemberSet {
        let heard = self.view.authors(round).union(self.view.authors(round.saturating_sub(1)));
        let heard = heard.difference(self.view.forkers());
        let mut heard = if self.is_stuck() { heard } else { heard.difference(self.loners) };
        heard.insert(self.me);
        heard
    }

    /// The best that it could sign now.
    fn round_block(&self, round: Round) -> Option<RoundBlock> {
        if !self.view.holds_round_below(round) {
            return None;
        }
        let (list, payload_blocks) = match round.checked_sub(2) {
            Some(below) => (Some(self.best_list(below)?), self.citable_payload_blocks(round - 1)),
            None => (None, Vec::new()),
        };
        // Whole seconds, so that most members sign one body. Rounded down, it could meet a deadline that has passed.
        let time = self.now.wall.0.checked_next_multiple_of(self.time_step_ms(round));
        let time = Timestamp(time.unwrap_or(u64::MAX));
        Some(RoundBlock {
            height: self.view.at(round),
            time,
            list,
            payload_blocks: payload_blocks.into(),
        })
    }

    /// A slow round is signed over many seconds, and each second makes more bodies, which slow a
    /// large fleet further. So its voters round their time up by a step of about one round. The
    /// time is still never before the voter's clock, so it meets no deadline that has passed.
    fn time_step_ms(&self, round: Round) -> u64 {
        let since = self.quorums.of_any_from(round.saturating_sub(3)).unwrap_or(self.now.uptime);
        match (self.now.uptime.saturating_sub(since) / 2).as_millis() {
            _ if !self.view.is_large() => 1000,
            3000.. => TIME_STEP_MAX.as_millis() as u64,
            1700.. => 2000,
            _ => 1000,
        }
    }

    /// A view that holds two variants knows their author for a forker, so these are one for each slot.
    fn citable_payload_blocks(&self, round: Round) -> Vec<(Slot, Hash)> {
        let payload_blocks = |role| {
            let held = self
                .view
                .payload_blocks(round)
                .map(|payload_block| (payload_block.slot, payload_block.hash()));
            held.filter(move |(slot, _)| slot.role == role && self.is_trusted(slot.author))
        };
        let proposal_blocks = payload_blocks(Role::ProposalBlock)
            .take(if self.cites_proposal_blocks { PROPOSAL_BLOCKS_MAX } else { 0 });
        proposal_blocks.chain(payload_blocks(Role::CandidateBlock)).collect()
    }

    /// A forker's or a loner's lists only if there are no others.
    fn citable(&self, round: Round) -> Vec<Citation> {
        let lists = self.view.lists(round).map(|list| list.citation());
        let (trusted, rest): (Vec<_>, _) = lists.partition(|list| self.is_trusted(list.author));
        if trusted.is_empty() { rest } else { trusted }
    }

    fn best_ranked(&self, round: Round, lists: Vec<Citation>) -> Option<Citation> {
        if lists.len() < 2 {
            return lists.first().copied();
        }
        self.view.listers(round).find_map(|due| lists.iter().copied().find(|it| it.author == due))
    }

    fn hardness(&self, round: Round, list: Citation) -> Option<isize> {
        Some(self.view.hardness(self.view.listed(round, list)?, self.weighed_from()))
    }

    fn best_list(&self, round: Round) -> Option<Citation> {
        let mut lists = self.citable(round);
        if !self.is_stuck() && lists.len() > 1 {
            let weighed = Vec::from_iter(lists.iter().map(|&it| (self.hardness(round, it), it)));
            let hardest = weighed.iter().map(|it| it.0).max()?;
            lists = weighed.into_iter().filter(|it| it.0 == hardest).map(|it| it.1).collect();
        }
        self.best_ranked(round, lists)
    }

    /// Every quorum has an honest member, so this paces the whole fleet.
    fn paced_until(&self, round: Round) -> Duration {
        let since = round.checked_sub(2).and_then(|below| self.quorums.of(below));
        since.filter(|_| !planted(Flaw::NoPace)).map_or(Duration::ZERO, |since| since + PACE)
    }

    /// Until when it holds out for a better round block than this.
    fn waits_until(&self, round_block: &RoundBlock) -> Duration {
        let (Some(list), round) = (round_block.list, round_block.height.round) else {
            return Duration::ZERO;
        };
        let wait = if self.is_stuck() {
            let lister = self.view.listers(round - 2).find(|&it| self.is_trusted(it));
            let candidate =
                self.view.candidates(round - 1).into_iter().find(|&it| self.is_trusted(it));
            let slot = candidate.map(|author| Slot { role: Role::CandidateBlock, author });
            let lacks_candidate_block =
                slot.is_some_and(|slot| round_block.payload_blocks.iter().all(|it| it.0 != slot));
            let lacks =
                lister != Some(list.author) || self.is_stuck_on_a_head() && lacks_candidate_block;
            let times = if planted(Flaw::WaitsNoLongerThanListers) { 1 } else { 2 };
            lacks.then(|| self.patience() * times)
        } else if round == 2
            && round_block.height.epoch > 0
            && !self.cites_first_candidate_block(round_block)
        {
            // A whole change of roster has waited for the first candidate blocks, which come just
            // behind the first lists.
            Some(2 * PATIENCE)
        } else {
            // Its own would be no better than one that names all who are here.
            let named = self.view.list(round - 2, list).map(|(list, _)| &list.members);
            let has_more = named.is_some_and(|it| !self.view.authors(round - 2).is_subset(it));
            let own = has_more.then(|| self.view.listable(round - 2)).flatten();
            let own = own.map(|own| self.view.hardness_of((round - 2, &own), self.weighed_from()));
            let is_bettered = own > self.hardness(round - 2, list);
            match is_bettered || self.quorums.is_contested && self.awaits_round_blocks(round - 2) {
                true => Some(3 * PATIENCE),
                false => self.is_payload_block_coming.then_some(PATIENCE),
            }
        };
        self.quorums.of(round - 1).zip(wait).map_or(Duration::ZERO, |(since, wait)| since + wait)
    }

    fn cites_first_candidate_block(&self, round_block: &RoundBlock) -> bool {
        let (below, role) = (round_block.height.round - 1, Role::CandidateBlock);
        let heard = self.heard(below);
        let first = self.view.candidates(below).into_iter().find(|&it| heard.contains(it));
        first.is_none_or(|author| {
            round_block.payload_blocks.iter().any(|it| it.0 == Slot { role, author })
        })
    }

    /// When it is to list a round, or to think again whether it must.
    fn list_due(&self, round: Round) -> Option<Duration> {
        let since =
            self.quorums.of(round).filter(|_| self.may_sign(Lane::of_list(round), round))?;
        // A list is not late until the next round is over, however long the weather makes that.
        let over_at = self.quorums.of_any_from(round + 1);
        let needed_at = over_at.unwrap_or(self.now.uptime).max(since);
        // Not counting that round's own wait for a list, or each dead lister would lengthen the next wait.
        let listed_at = round.checked_sub(1).and_then(|below| self.quorums.listed.get(&below));
        let took = needed_at.saturating_sub(listed_at.map_or(since, |&at| at.max(since)));
        let every = took.clamp(MORE_LISTERS_AFTER, 4 * MORE_LISTERS_AFTER);
        let has_list = self.view.lists(round).any(|list| self.is_trusted(list.author));
        // Listers that are stuck, or hold out, are slow on purpose. The fleet must not take that for failure.
        let calls_from = needed_at
            + match () {
                () if self.is_stuck() => self.patience(),
                () if !has_list && over_at.is_some() && self.awaits_round_blocks(round) => {
                    2 * PATIENCE
                }
                () => Duration::ZERO,
            };
        let waited = self.now.uptime.saturating_sub(calls_from);
        // The first call comes at half time, when a list that waited for latecomers would be here.
        let calls = ((waited + every / 2).as_millis() / every.as_millis()).min(16) as u32;
        let (heard, window) =
            (self.heard(round), if has_list { LISTERS } else { LISTERS << calls });
        // In a contest a liar's list is no use, and the first three may all be liars.
        let window = window.max(LISTERS << u32::from(self.quorums.is_contested));
        let due = self.view.listers(round).filter(|&it| heard.contains(it));
        if window < heard.len() && !due.take(window).any(|it| it == self.me) {
            return (!has_list).then(|| calls_from + every * (calls + 1) - every / 2);
        }
        let is_contested = self.quorums.is_contested && !self.is_stuck();
        let patience = if is_contested { 2 * PATIENCE } else { self.patience() };
        Some(match () {
            () if !self.awaits_round_blocks(round) => since,
            () if self.is_stuck() => since + patience,
            // A soft list holds up the order for two rounds or four, and a late one only for its crossing.
            () => over_at.unwrap_or(since + HOLDS_OUT).max(since + patience),
        })
    }

    fn awaits_round_blocks(&self, round: Round) -> bool {
        let expected = if self.is_stuck() { self.view.voters() } else { &self.heard(round) };
        let to_come = expected.difference(self.view.authors(round)).difference(self.view.forkers());
        let could_harden =
            |held| self.view.could_harden((round, &held), &to_come, self.weighed_from());
        // What holds a round up may be a recount, or an election too old to be weighed.
        !to_come.is_empty()
            && (self.is_stuck_on_a_round() || self.view.listable(round).is_some_and(could_harden))
    }
}
