//! What goes into this node's proposal blocks, candidate blocks and lists.
//!
//! A proposal that has spread travels as a mention, and costs next to nothing. Any other travels
//! whole, and a load takes only as much of those as can be sent in good time.
//!
//! Stops and retractions go ahead of all other work, whoever made them (`pool::precedence`). Each load
//! still takes the first of the other work, so no number of stops can halt that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet, Round, Timestamp, codec};
use tidewatch_ledger::{Decision, Origin, Proposal};
use tidewatch_order::{BULK_BYTES_MAX, HEAVY_BYTES_MAX, HEAVY_RANKS, LIGHT_BYTES_MAX, Order, View};

use super::proposal_window::{RUSH, RUSH_WITHIN};
use super::underway::{Forecast, Underway, nonces_underway};
use super::{Voter, expulsions};
use crate::Payload;
use crate::equivocation::lapses_with;
use crate::pool::Pool;

/// For the lengths of a load's parts to grow in.
const SLACK_BYTES: usize = 8;
/// A third of the fleet may be back from a cut, and has its nonces carried in two rounds.
const CANDIDATE_BLOCK_NONCES_MAX: usize = 64;
const LIST_NONCES_MAX: usize = 20;
/// With this much, a list or a proposal block still fits a datagram. A late list holds up its
/// round.
const QUICK_BYTES_MAX: usize = 800;
/// Of one node's own at a time. Each would cost the fleet an election.
const PROPOSED_MAX: usize = 4;
/// A load this small has no mentions.
const UNABRIDGED_BYTES_MAX: usize = 560;
/// When one proposal has been the oldest for so long, candidates have had their chance.
const NEGLECTED_ROUNDS: Round = 10;
/// How far one author's proposals may go ahead of its oldest, should the block with that one lose. The ledger refuses a person's signature once 256 of their later ones have overtaken
/// it.
const AHEAD_MAX: usize = 192;

type Pending<'a> = (&'a Arc<Proposal>, Duration);

pub(crate) struct Loading<'a> {
    pub me: MemberId,
    pub now: Duration,
    pub view: &'a View<Payload>,
    pub order: &'a Order,
    pub pool: &'a Pool,
    pub(in crate::rounds) voter: &'a Voter,
    /// What this node's link can send to each neighbour in good time.
    pub whole_bytes_max: usize,
    /// Then no forecast is trusted.
    pub is_stuck: bool,
    /// The agreed time and the end of a recent break. What expired between them waits for a later load,
    /// since voters would not cite this one (`breaks`).
    pub missed: Option<(Timestamp, Timestamp)>,
}

impl Loading<'_> {
    /// The one that has been here longest, of those that a head would take first. It stays the `last`
    /// while that is among them, so that no author can start another's count again.
    pub(super) fn oldest(
        (now, last): (Duration, Option<Origin>),
        pool: &Pool,
        view: &View<Payload>,
        underway: &Underway,
    ) -> Option<Origin> {
        let firsts = places(waiting(pool, view, None), pool).filter(|(place, _)| place.is_first);
        let firsts = firsts.map(|(place, it)| (it, place.since));
        let due = firsts.chain(expulsions::ripe(now, pool, view.forkers()));
        // After a restart all have been here equally long. Heads too take the first of equals.
        due.filter(|(it, _)| !underway.was_left(it.origin()))
            .min_by_key(|&(it, since)| (Some(it.origin()) != last, since))
            .map(|(it, _)| it.origin())
    }

    /// This node's own fresh work, if some has had no proposal block yet. What an earlier proposal
    /// block has is repeated until that is sure to win, or it could be overtaken.
    pub fn proposal_block(&self, round: Round) -> Option<Payload> {
        let is_new = |it: &Arc<Proposal>| {
            self.pool.is_surplus(it.origin())
                && !self.voter.proposal_window.has_proposed_for(it.origin())
        };
        let mut own = Vec::from_iter(self.pool.fresh_by(self.me));
        own.retain(|(it, _)| it.decision().is_crew_work());
        if !own.iter().any(|(it, _)| is_new(it)) || has_burst(self.me, self.pool) {
            return None;
        }
        let (withheld, sure) = (self.pool.withheld(), self.forecast(round).sure);
        own.retain(|(it, _)| !withheld.contains(&it.origin()) && !sure.contains(&it.origin()));
        let room = LIGHT_BYTES_MAX - SLACK_BYTES;
        let chosen = in_turns(own, self.pool).take(room, QUICK_BYTES_MAX, |_| true);
        let proposals = chosen.iter().cloned().map(Into::into).collect();
        chosen.iter().any(is_new).then(|| Payload { proposals, ..Payload::default() })
    }

    pub fn candidate_block(&self, round: Round) -> Payload {
        let mut load = Payload {
            nonces: self
                .voter
                .nonces
                .to_carry(CANDIDATE_BLOCK_NONCES_MAX, &nonces_underway(self.view, round)),
            closes_proposal_window: self
                .voter
                .proposal_window
                .has_trouble_to_report(self.view.at(round))
                || self.pool.authors_within(RUSH_WITHIN).len() > RUSH,
            ..Payload::default()
        };
        let is_heavy =
            self.view.candidates(round).iter().take(HEAVY_RANKS).any(|&it| it == self.me);
        let bytes_max = HEAVY_BYTES_MAX + if is_heavy { BULK_BYTES_MAX } else { 0 };
        let mut room = bytes_max - SLACK_BYTES - codec::encoded_len(&load);
        let mut chosen = self.expulsions(round, is_heavy, &mut room);

        let Forecast { sure, likely, proposed } = self.forecast(round);
        let mut queue = self.queue(Some(self.me));
        queue.retain(|it| !sure.contains(&it.origin()));
        // Whoever has missed a proposal block would hold up its round block to fetch what a mention
        // of it means. But an author's other proposals must not overtake it.
        let unbidden = queue.iter().filter(|it| !proposed.contains(&it.origin()));
        let authors: MemberSet = unbidden.map(|it| it.author()).collect();
        queue.retain(|it| authors.contains(it.author()));
        let is_whole = |it: &Proposal| self.is_stuck || !self.pool.has_spread(it.origin());
        if self.whole_bytes_max == 0 && !self.is_stuck {
            queue.others.retain(|it| !is_whole(it));
        }
        // Heads go on, even if nobody can read the mentions in time.
        if is_headless(self.order) && !self.is_stuck && self.is_understudy(round) {
            room = room.min(UNABRIDGED_BYTES_MAX);
        }
        let mut rest = queue.take(room, self.whole_bytes_max, is_whole);
        // Otherwise each head would carry much the same as the last, while the others waited.
        let queued = queue.iter().count();
        if rest.len() < queued || queued > RUSH {
            queue.retain(|it| !likely.contains(&it.origin()));
            rest = queue.take(room, self.whole_bytes_max, is_whole);
        }
        chosen.extend(rest);
        load.proposals = chosen.into_iter().map(Into::into).collect();
        load
    }

    pub fn list(&self, round: Round) -> Payload {
        let nonces =
            self.voter.nonces.to_carry(LIST_NONCES_MAX, &nonces_underway(self.view, round));
        let mut load = Payload { nonces, ..Payload::default() };
        if !self.is_stuck && self.voter.oldest_pending_rounds() < NEGLECTED_ROUNDS {
            if self.voter.quorums.is_contested() {
                let room = LIGHT_BYTES_MAX - SLACK_BYTES - codec::encoded_len(&load);
                load.proposals = self.unlisted(round, room).into_iter().map(Into::into).collect();
            }
            return load;
        }
        let mut room = LIGHT_BYTES_MAX - SLACK_BYTES - codec::encoded_len(&load);
        let mut chosen =
            if self.is_stuck { self.expulsions(round, false, &mut room) } else { Vec::new() };
        let queue = self.queue(Some(self.me));
        chosen.extend(queue.take(room, QUICK_BYTES_MAX, |_| true));
        load.proposals = chosen.into_iter().map(Into::into).collect();
        load
    }

    fn queue(&self, me: Option<MemberId>) -> Queue<'_> {
        let mut due = waiting(self.pool, self.view, me);
        if let Some((agreed, ended)) = self.missed {
            due.retain(|(it, _)| !it.has_expired(ended) || it.has_expired(agreed));
        }
        in_turns(due, self.pool)
    }

    fn is_understudy(&self, round: Round) -> bool {
        let heard = self
            .view
            .authors(self.view.frontier().saturating_sub(2))
            .difference(self.view.forkers());
        let mut above = self.view.candidates(round).into_iter().take_while(|&it| it != self.me);
        above.any(|it| heard.contains(it))
    }

    /// In a contest only liars may be elected, and their heads order nothing but lists. So each proposal
    /// that can be mentioned goes in the lists of a few rounds running.
    fn unlisted(&self, round: Round, room: usize) -> Vec<Arc<Proposal>> {
        let earlier =
            (self.view.floor()..round.saturating_sub(1)).flat_map(|it| self.view.lists(it));
        let listed = earlier.flat_map(|list| &list.load.proposals).map(|it| it.claimed_origin());
        let listed = BTreeSet::from_iter(listed);
        let mut queue = self.queue(None);
        queue.retain(|it| self.pool.has_spread(it.origin()) && !listed.contains(&it.origin()));
        queue.take(room, 0, |_| false)
    }

    /// They go first, backlog or not, or those left behind would take another change of roster.
    fn expulsions(&self, round: Round, is_heavy: bool, room: &mut usize) -> Vec<Arc<Proposal>> {
        let ripe = expulsions::ripe(self.now, self.pool, self.view.forkers());
        expulsions::choose(ripe.map(|(it, _)| it).collect(), round, is_heavy, room)
    }

    fn forecast(&self, round: Round) -> Forecast {
        match self.is_stuck {
            true => Forecast::default(),
            false => {
                Forecast::of(self.view, self.order, (self.pool, &self.voter.proposal_window), round)
            }
        }
    }
}

/// Whether a node has more of its own fresh than one proposal block can carry.
pub(crate) fn has_burst(me: MemberId, pool: &Pool) -> bool {
    let lengths = pool.fresh_by(me).map(|(it, _)| codec::encoded_len(it));
    let lengths = Vec::from_iter(lengths.take(PROPOSED_MAX + 1));
    lengths.len() > PROPOSED_MAX
        || lengths.len() > 1 && lengths.iter().sum::<usize>() > QUICK_BYTES_MAX
}

/// In the order that heads take them.
pub(crate) fn next_in_turn(me: MemberId, pool: &Pool, view: &View<Payload>) -> Vec<Origin> {
    let mut due = waiting(pool, view, Some(me));
    due.extend(pool.proposals().filter(|(it, _)| expulsions::is_one(it) && !it.is_bulky()));
    in_turns(due, pool).iter().map(|it| it.origin()).collect()
}

/// Whether the last round to be ordered had no head.
pub(crate) fn is_headless(order: &Order) -> bool {
    order.open_round() > order.last_head() + 1
}

/// All that may be carried, but for expulsions. An author's own go whether or not they are welcome.
/// Where several fork, each pool holds other proposals of theirs, and whoever can't read a mention
/// can't cite the candidate block. A lone forker is soon expelled, and the order should show what
/// it asked for.
fn waiting<'a>(pool: &'a Pool, view: &View<Payload>, me: Option<MemberId>) -> Vec<Pending<'a>> {
    let withheld = pool.withheld();
    let may_go = |(it, _): &Pending| {
        !expulsions::is_one(it)
            && !withheld.contains(&it.origin())
            && (Some(it.author()) == me
                || view.forkers().len() < 2
                || !lapses_with(view.forkers(), it))
            && (Some(it.author()) == me
                || pool.is_welcome(it.author())
                || it.decision().acts_while_pending()
                || pool.backlog().contains(&it.origin()))
    };
    pool.proposals().filter(may_go).collect()
}

/// Proposals in the order that loads take them.
#[derive(Default)]
struct Queue<'a> {
    /// The stops and retractions that have precedence.
    urgent: Vec<&'a Arc<Proposal>>,
    others: Vec<&'a Arc<Proposal>>,
}

impl<'a> Queue<'a> {
    fn iter(&self) -> impl Iterator<Item = &'a Arc<Proposal>> {
        self.urgent.iter().chain(&self.others).copied()
    }

    fn retain(&mut self, keep: impl Fn(&Proposal) -> bool) {
        self.urgent.retain(|it| keep(it));
        self.others.retain(|it| keep(it));
    }

    /// The urgent leave the others a quarter of `room`, which in a candidate block holds any one.
    fn take(
        &self,
        room: usize,
        whole_bytes_max: usize,
        is_whole: impl Fn(&Proposal) -> bool,
    ) -> Vec<Arc<Proposal>> {
        let mut chosen = within(self.urgent.clone(), room - room / 4, whole_bytes_max, &is_whole);
        let bytes: usize = chosen.iter().map(codec::encoded_len).sum();
        let whole_bytes = chosen.iter().filter(|it| is_whole(it)).map(codec::encoded_len).sum();
        let whole_bytes_left = whole_bytes_max.saturating_sub(whole_bytes);
        chosen.extend(within(self.others.clone(), room - bytes, whole_bytes_left, is_whole));
        chosen
    }
}

/// The first of a queue, as many as fit `room`. Of those that travel whole, one goes in any case.
fn within(
    mut queue: Vec<&Arc<Proposal>>,
    mut room: usize,
    whole_bytes_max: usize,
    is_whole: impl Fn(&Proposal) -> bool,
) -> Vec<Arc<Proposal>> {
    // A large withdrawal waits for a load that may be heavy, and holds up nothing meanwhile.
    queue.retain(|it| !it.is_outsize() || codec::encoded_len(it) <= room);
    let (mut chosen, mut whole_bytes) = (Vec::new(), 0);
    for proposal in queue {
        let bytes = codec::encoded_len(proposal);
        if is_whole(proposal) {
            let is_first = whole_bytes == 0;
            whole_bytes += bytes;
            if !(is_first || whole_bytes <= whole_bytes_max) {
                continue;
            }
        }
        let Some(left) = room.checked_sub(bytes) else { break };
        room = left;
        chosen.push(proposal.clone());
    }
    chosen
}

/// Authors take turns, so that a flood gets its share and no more. Within a turn, the author that has
/// waited longest here goes first. A proposal's own date would let a liar keep the front. Someone is
/// standing by for the fresh, so they have turns of their own beside their author's backlog.
fn in_turns<'a>(proposals: Vec<Pending<'a>>, pool: &Pool) -> Queue<'a> {
    let (mut placed, mut queue) = (Vec::from_iter(places(proposals, pool)), Queue::default());
    placed.sort_by_key(|(place, _)| (place.turn, place.since));
    for (place, proposal) in placed {
        match place.turn {
            Turn::Urgent(_) => queue.urgent.push(proposal),
            Turn::Other(..=AHEAD_MAX) => queue.others.push(proposal),
            Turn::Other(_) => {}
        }
    }
    queue
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    Urgent(usize),
    Other(usize),
}

struct Place {
    turn: Turn,
    since: Duration,
    /// It waits for nothing else of its author's.
    is_first: bool,
}

/// Each author's oldest go first, except that none goes before its motions. A change of roster stops
/// the fleet for some seconds, and those that waited through a cut should do so together. Those
/// of its retractions and stops that have no precedence come next.
fn places<'a>(
    mut proposals: Vec<Pending<'a>>,
    pool: &Pool,
) -> impl Iterator<Item = (Place, &'a Arc<Proposal>)> {
    proposals.sort_by_key(|(it, _)| match it.decision() {
        Decision::Motion(_) => (0, it.made()),
        urgent if urgent.acts_while_pending() => (1, it.made()),
        _ => (2, it.made()),
    });
    let mut turns: BTreeMap<(MemberId, bool), usize> = BTreeMap::new();
    let mut urgent_bytes: BTreeMap<MemberId, usize> = BTreeMap::new();
    proposals.into_iter().map(move |(proposal, since)| {
        if proposal.decision().acts_while_pending() {
            let bytes = urgent_bytes.entry(proposal.author()).or_default();
            let before = std::mem::replace(bytes, *bytes + codec::encoded_len(proposal));
            if let Some(turn) = pool.precedence.place(proposal.author(), before) {
                return (
                    Place { turn: Turn::Urgent(turn), since, is_first: before == 0 },
                    proposal,
                );
            }
        }
        let is_backlog = pool.backlog().contains(&proposal.origin());
        let turn = turns.entry((proposal.author(), is_backlog)).or_default();
        *turn += 1;
        (Place { turn: Turn::Other(*turn), since, is_first: *turn == 1 }, proposal)
    })
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::{Crypto, Hash, IncarnationId, Timestamp, trial};
    use tidewatch_ledger::Request;

    use super::*;

    fn lockout(author: u16, sequence: u64) -> Arc<Proposal> {
        let (crypto, key) = (Crypto::new(Hash::ZERO), trial::member_key(0));
        let request = Request::by("ada", Decision::Lockout { turbine: "T1".into() });
        let origin = Origin { author: MemberId(author), start: IncarnationId(0), sequence };
        Proposal::sign(&crypto, &key, origin, Timestamp(sequence), request).into()
    }

    #[test]
    fn an_event_takes_no_more_backlog_than_can_be_pushed_but_one_in_any_case() {
        let proposal = lockout(0, 0);
        let each = codec::encoded_len(&proposal);
        let taken = |bytes_max| within(vec![&proposal; 9], usize::MAX, bytes_max, |_| true).len();
        assert_eq!([0, 3 * each - 1, 3 * each].map(taken), [1, 2, 3]);
    }

    fn stop(author: u16, sequence: u64) -> Arc<Proposal> {
        let (crypto, key) = (Crypto::new(Hash::ZERO), trial::member_key(0));
        let request = Request::by("ada", Decision::StopWork { group: None });
        let origin = Origin { author: MemberId(author), start: IncarnationId(0), sequence };
        Proposal::sign(&crypto, &key, origin, Timestamp(sequence), request).into()
    }

    #[test]
    fn a_load_takes_each_authors_stop_before_older_work_and_still_takes_one_other() {
        let held = [lockout(0, 0), lockout(1, 1), stop(2, 2), stop(2, 3), stop(3, 4)];
        let came = held.iter().map(|it| (it, Duration::from_secs(it.origin().sequence)));
        let queue = in_turns(came.collect(), &Pool::default());
        let taken = queue.take(HEAVY_BYTES_MAX, 2 * codec::encoded_len(&held[2]), |_| true);
        assert_eq!(Vec::from_iter(taken.iter().map(|it| it.origin().sequence)), [2, 4, 0]);
    }

    /// Otherwise a whole fleet would watch one that no head takes for minutes, and think itself stuck.
    #[test]
    fn after_a_restart_the_proposal_that_is_watched_is_the_one_that_heads_take_first() {
        let (mut pool, now) = (Pool::default(), Duration::ZERO);
        [lockout(0, 9), lockout(1, 3)].into_iter().for_each(|it| pool.insert_backlog(now, it));
        let view = View::new(trial::genesis(&[1; 4]).roster().into(), 0);
        let watched = Loading::oldest((now, None), &pool, &view, &Underway::default());
        assert_eq!(watched, Some(next_in_turn(MemberId(2), &pool, &view)[0]));
    }

    #[test]
    fn authors_take_turns_and_the_one_that_has_waited_longest_here_goes_first() {
        let came = [(0, 0, 5), (0, 1, 5), (0, 2, 5), (1, 8, 2), (2, 9, 7)];
        let held = came.map(|(author, it, at)| (lockout(author, it), Duration::from_secs(at)));
        let queue =
            in_turns(held.iter().map(|(it, since)| (it, *since)).collect(), &Pool::default());
        assert_eq!(Vec::from_iter(queue.iter().map(|it| it.origin().sequence)), [8, 0, 9, 1, 2]);
    }
}
