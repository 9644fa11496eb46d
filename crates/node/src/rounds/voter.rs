//! What goes into this node's own events.
//!
//! The quickest way for a lockout is in its author's next event, as a *bid*. Not every author can
//! bid, and not for everything. So proposals also reach every node by gossip, and the candidates
//! likeliest to be a round's head *carry* all that they have heard. Nothing depends on those
//! either: an author carries what they have left, and any head orders that. They leave a flood to
//! its author, since one proposal that failed to spread makes an event late.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Hash, Height, MemberId, MemberSet, Now, Round, codec};
use tidewatch_ledger::{Decision, EXPULSION_BYTES_MAX, Origin, Proposal};
use tidewatch_order::{Dag, Pacer, REACH_ROUNDS};

use super::Events;
use crate::Ticket;
use crate::agreement::payload::{self, Item, Marker, Payload};
use crate::pool::Pool;

/// A whole line may be back from a cut, and have chosen the same carrier.
const MARKERS_MAX: usize = 16;
/// In rounds, at the least.
const MARKERS_EVERY: Round = 4;
/// Room left in an event for markers and a bid.
const RESERVED_BYTES: usize = 256;
/// A head reaches at least this far down, since the one before it is at least a round lower.
const ORDERED_ROUNDS: Round = REACH_ROUNDS + 1;
/// After this long, candidates have had their chance, and the author carries a proposal itself.
const NEGLECTED: Duration = Duration::from_secs(3);
/// Time for an accusation to spread, and for those who know of more to answer it.
const EXPULSION_SPREADS: Duration = Duration::from_secs(4);
/// After this, half of the forkers will do. Those that come out one by one must not keep each other in.
const EXPULSION_WAITS_MAX: Duration = Duration::from_secs(20);
/// And after this any will do, since some may be beyond the reach of every accusation.
const EXPULSION_DEADLINE: Duration = Duration::from_secs(60);
/// About 7 kB. It comes just when observed state needs the same room, and a follower must fetch
/// every entry of it.
const BACKLOG_PER_ROUND: usize = 48;
/// No author gets more than one in so many of them.
const BACKLOG_AUTHORS_MIN: usize = 4;
/// A round that takes longer than this has more places in proportion, up to a limit. Otherwise
/// liars that slow the rounds would keep a backlog pending for minutes, on links that stand idle.
const USUAL_ROUND: Duration = Duration::from_millis(1250);
const SLOWNESS_MAX: f32 = 6.0;
/// A carrier's event must not be late, so it should still fit a datagram.
const BACKLOG_OTHERS_MAX: usize = 4;
/// An author with more than this here can't carry it all soon, since its events must stay light.
const BACKLOG_LONG: usize = 48;
/// Help is drawn from so many places after an author's oldest. The ledger refuses a person's signature
/// once 256 of their later ones have overtaken it.
const HELP_AHEAD_MAX: u64 = 128;

#[derive(Default)]
pub(super) struct Voter {
    pub pacer: Pacer,
    /// The last checkpoint that it attested to, and the event with which it did.
    pub attested: (Height, Height),
    /// Signed, and neither sent nor counted until its flush.
    pub unflushed: Option<Signed>,
    /// The highest event seen with a payload that someone is waiting to have ordered.
    pub loaded: Height,
    /// What this node's link can send to each neighbour in good time. Any of them may fail to read
    /// a mention and ask for the event whole, and a round may be waiting for just that event.
    pub whole_bytes_max: usize,
    /// What it has sent of earlier rounds has yet to leave. A load would make this event late too,
    /// so that nobody cites it, and leave no room to offer the proposals to those who could carry them.
    pub is_congested: bool,
    /// Rounds are so slow that a marker which was saved up would be too long in coming.
    pub is_slow: bool,
    markers: VecDeque<(MemberId, Marker)>,
}

/// What a member may do in one round.
pub(super) struct Roles {
    pub is_carrier: bool,
    pub may_bid: bool,
}

pub(super) struct Signed {
    pub ticket: Ticket,
    pub at: Duration,
    pub event: Events,
}

impl Voter {
    /// Replaces the marker that a neighbour, or this node, is waiting to have carried.
    pub fn set_marker(&mut self, peer: MemberId, marker: Option<Marker>) {
        self.markers.retain(|&(other, _)| other != peer);
        self.markers.extend(marker.map(|marker| (peer, marker)));
    }

    pub fn is_busy(&self, head: Height, pool: &Pool) -> bool {
        self.loaded >= head || !self.markers.is_empty() || pool.proposals().next().is_some()
    }

    pub fn load(
        &mut self,
        now: Now,
        me: MemberId,
        dag: &Dag<Payload>,
        (head, round): (Round, Round),
        pool: &Pool,
        Roles { is_carrier, may_bid }: Roles,
    ) -> Payload {
        let room = if self.is_slow || is_round_for_markers(dag, round) { MARKERS_MAX } else { 0 };
        let markers = self.markers.drain(..self.markers.len().min(room));
        let mut payload: Payload = markers.map(|(_, marker)| Item::Marker(marker)).collect();

        let hogs = pool.hogs().intersection(&dag.roster().voters());
        let is_worth_a_bid = |proposal: &Arc<Proposal>| {
            let is_fresh = !pool.backlog().contains(&proposal.origin()) && !hogs.contains(me);
            may_bid && proposal.author() == me && proposal.decision().is_crew_work() && is_fresh
        };
        // Nothing that is pending beside a lockout has to be ordered just before it.
        let laden = pool.authors_with_more_backlog_than(BACKLOG_LONG);
        let is_anyones = |proposal: &Proposal| {
            laden.contains(proposal.author())
                && matches!(proposal.decision(), Decision::Lockout { .. })
        };
        let is_ours_to_carry = |&(proposal, since): &(&Arc<Proposal>, Duration)| {
            let origin = proposal.origin();
            match origin.author == me {
                true => {
                    let is_left_to_us = hogs.contains(me) || pool.is_surplus(origin);
                    let is_neglected = now.uptime >= since + NEGLECTED;
                    is_carrier || is_left_to_us || is_neglected || is_worth_a_bid(proposal)
                }
                false if pool.backlog().contains(&origin) => is_carrier || is_anyones(proposal),
                false => {
                    is_carrier && !hogs.contains(origin.author) && pool.is_welcome(origin.author)
                }
            }
        };
        // A small expulsion must not end the epoch ahead of a bulky one.
        let may_carry_all = !pool.proposals().any(|(it, _)| it.is_bulky())
            || payload::may_carry_bulk(dag.roster(), round, me);
        let is_ripe = may_carry_all && are_expulsions_ripe(now.uptime, pool, dag.forkers());
        let may_go = |&(it, since): &(&Arc<Proposal>, Duration)| match it.decision() {
            Decision::Expel(_) => is_ripe && now.uptime >= since + EXPULSION_SPREADS,
            _ => true,
        };
        let withheld = pool.withheld();
        let mut waiting: Vec<_> = pool
            .proposals()
            .filter(|(it, _)| !withheld.contains(&it.origin()))
            .filter(may_go)
            .filter(is_ours_to_carry)
            .map(|(proposal, _)| proposal)
            .collect();
        if waiting.is_empty() {
            return payload;
        }
        let below = carried_below(dag, me, round, pool);
        waiting.retain(|proposal| !below.contains(&proposal.origin()));

        let mut room = payload::bytes_max(dag.roster(), round, me) - RESERVED_BYTES;
        // They go first, backlog or not, or those left behind would take another change of roster.
        let is_expulsion = |it: &mut &Arc<Proposal>| matches!(it.decision(), Decision::Expel(_));
        let mut expulsions: Vec<_> = waiting.extract_if(.., is_expulsion).collect();
        if !expulsions.is_empty() {
            // Whoever lacks one that is carried holds up the round, so the widest may do for all.
            // Equals take turns, since a liar can cancel its own.
            let first = round as usize % expulsions.len();
            expulsions.rotate_left(first);
            expulsions.sort_by_cached_key(|proposal| Reverse(accused_by(proposal).len()));
            let (mut accused, mut bulky_room) = (MemberSet::new(), EXPULSION_BYTES_MAX);
            for proposal in expulsions {
                let (more, item) =
                    (accused.union(&accused_by(proposal)), Item::Proposal(proposal.clone().into()));
                let (room, bytes) = match proposal.is_bulky() {
                    true => (&mut bulky_room, codec::encoded_len(proposal)),
                    false => (&mut room, codec::encoded_len(&item)),
                };
                if let Some(left) = room.checked_sub(bytes).filter(|_| more != accused) {
                    (accused, *room) = (more, left);
                    payload.push(item);
                }
            }
        }

        // A large withdrawal waits for a candidate that may be heavy, and holds up nothing meanwhile.
        waiting.retain(|it| !it.is_outsize() || codec::encoded_len(it) < room);
        let fits = |item: &Item| {
            room.checked_sub(codec::encoded_len(item)).map(|left| room = left).is_some()
        };
        let whole_bytes_max = if self.is_congested { 0 } else { self.whole_bytes_max };
        let mut whole_bytes = 0;
        let is_in_time = |proposal: &Arc<Proposal>| {
            let before = whole_bytes;
            whole_bytes += codec::encoded_len(proposal);
            before <= whole_bytes_max
        };
        let (mut backlog, fresh): (Vec<_>, _) =
            waiting.into_iter().partition(|proposal| pool.backlog().contains(&proposal.origin()));
        // While an election drags on, there is more to carry than what is about to be ordered.
        let undecided = (head..round).flat_map(|round| dag.slot(round, me));
        let undecided = undecided.flat_map(|own| payload::proposals(&own.payload));
        let undecided: BTreeSet<_> = undecided.map(|it| it.claimed_origin()).collect();
        backlog.retain(|proposal| !self.is_congested && !undecided.contains(&proposal.origin()));
        let fresh = in_turns(fresh, Proposal::made).take_while(is_in_time);
        let anyones = backlog.iter().copied().filter(|it| it.author() != me && is_anyones(it));
        let help = help_to_carry((me, round), dag, anyones.collect());
        backlog.retain(|it| (is_carrier || it.author() == me) && !help.contains(it));
        let backlog = backlog_to_carry((me, round), dag, backlog, pool).chain(help);
        // An event that is too heavy to push is seldom cited, and so orders nothing.
        let pushed_bytes_max = self.whole_bytes_max.min(payload::LIGHT_BYTES_MAX - RESERVED_BYTES);
        let chosen = fresh.chain(within(pushed_bytes_max, backlog));
        payload.extend(chosen.map(|it| Item::Proposal(it.into())).take_while(fits));
        let loaded =
            payload::proposals(&payload).filter_map(|it| pool.proposal(it.claimed_origin()));
        if loaded.into_iter().any(is_worth_a_bid) {
            payload.push(Item::Bid);
        }
        payload
    }
}

/// A marker makes its carrier's body one of a kind. While bodies are many, markers are saved up, so
/// that each carrier pays that once for several.
fn is_round_for_markers(dag: &Dag<Payload>, round: Round) -> bool {
    let members = dag.roster().members.len();
    let was_crowded = |below| dag.bodies(below).count() > members.isqrt().max(MARKERS_MAX) * 3 / 2;
    let since = round - round % MARKERS_EVERY;
    !(since..round).any(was_crowded)
}

fn accused_by(proposal: &Proposal) -> MemberSet {
    let Decision::Expel(evidence) = proposal.decision() else { return MemberSet::new() };
    evidence.iter().fold(MemberSet::new(), |all, it| all.union(&it.accused()))
}

/// The first expulsion ends the epoch. So it waits until all known `forkers` are in accusations that
/// have had time to spread, and those that were found by different members still go together.
fn are_expulsions_ripe(now: Duration, pool: &Pool, forkers: &MemberSet) -> bool {
    let (mut left, mut waited) = (forkers.clone(), Duration::ZERO);
    for (proposal, since) in pool.proposals() {
        if matches!(proposal.decision(), Decision::Expel(_)) && now >= since + EXPULSION_SPREADS {
            left = left.difference(&accused_by(proposal));
            waited = waited.max(now - since);
        }
    }
    left.is_empty()
        || (waited >= EXPULSION_WAITS_MAX && left.len() * 2 <= forkers.len())
        || waited >= EXPULSION_DEADLINE
}

/// The proposals that our event in `round` would order anyway, if it became the head. A forgery
/// under the same origin orders nothing, and must not keep the real one out.
fn carried_below(dag: &Dag<Payload>, me: MemberId, round: Round, pool: &Pool) -> BTreeSet<Origin> {
    let (mut carried, mut cited) = (BTreeSet::new(), dag.citable(round));
    for below in (round.saturating_sub(ORDERED_ROUNDS)..round).rev() {
        let events = cited.iter().filter_map(|author| dag.slot(below, author).next());
        carried.extend(
            events
                .flat_map(|event| payload::proposals(&event.payload))
                .filter(|proposal| pool.holds(proposal))
                .map(|proposal| proposal.claimed_origin()),
        );
        match dag.slot(below, me).next() {
            Some(own) => cited = own.cites.clone(),
            None => break,
        }
    }
    carried
}

/// As many as fit, and one in any case.
fn within(
    bytes_max: usize,
    proposals: impl Iterator<Item = Arc<Proposal>>,
) -> impl Iterator<Item = Arc<Proposal>> {
    let mut bytes = 0;
    proposals.take_while(move |proposal| {
        let is_first = bytes == 0;
        bytes += codec::encoded_len(proposal);
        is_first || bytes <= bytes_max
    })
}

/// Authors take turns, so that a flood gets its share and no more. Within a turn, `rank` decides.
///
/// Each author's oldest go first, except that none goes before its motions. A change of roster stops
/// the fleet for some seconds, and those that waited through a cut should do so together. Its
/// retractions come next, since until they are ordered other nodes call their turbines safe.
fn in_turns<Rank: Ord>(
    mut proposals: Vec<&Arc<Proposal>>,
    rank: impl Fn(&Proposal) -> Rank,
) -> impl Iterator<Item = Arc<Proposal>> {
    let mut turns: BTreeMap<MemberId, usize> = BTreeMap::new();
    proposals.sort_by_key(|it| match it.decision() {
        Decision::Motion(_) => (0, it.made()),
        Decision::Retraction(_) => (1, it.made()),
        _ => (2, it.made()),
    });
    let turn = |proposal: &Arc<Proposal>| {
        let turn = turns.entry(proposal.author()).or_default();
        *turn += 1;
        (*turn, rank(proposal))
    };
    let mut queue: Vec<_> = proposals.iter().copied().map(turn).zip(proposals.clone()).collect();
    queue.sort_by(|one, other| one.0.cmp(&other.0));
    queue.into_iter().map(|(_, proposal)| proposal.clone())
}

/// The backlog travels whole, so a round can afford only so much, which its authors share. The
/// carriers add a little of anyone's, for the sake of authors that don't vote or never came back.
fn backlog_to_carry(
    (me, round): (MemberId, Round),
    dag: &Dag<Payload>,
    waiting: Vec<&Arc<Proposal>>,
    pool: &Pool,
) -> impl Iterator<Item = Arc<Proposal>> {
    let authors = MemberSet::from_iter(pool.backlog().iter().map(|origin| origin.author));
    let share = backlog_share(
        backlog_places(dag, round),
        authors.len().max(1),
        round as usize + me.index(),
    );
    let (own, others) = waiting.into_iter().partition(|proposal| proposal.author() == me);
    // Drawn afresh in each round, so that liars' endless backlogs can't keep the front.
    let luck = move |author: MemberId| (author, Hash::of("backlog", &(me, round, author)));
    let luck: BTreeMap<_, _> = authors.iter().map(luck).collect();
    let others = in_turns(others, move |proposal| luck[&proposal.author()]);
    in_turns(own, Proposal::made).take(share).chain(others.take(BACKLOG_OTHERS_MAX))
}

/// All members together add as much of the long backlogs as one author may carry. Each draws its own.
fn help_to_carry(
    (me, round): (MemberId, Round),
    dag: &Dag<Payload>,
    mut waiting: Vec<&Arc<Proposal>>,
) -> Vec<Arc<Proposal>> {
    let places = backlog_places(dag, round) / BACKLOG_AUTHORS_MIN;
    let share = backlog_share(places, dag.roster().members.len(), round as usize + me.index());
    let mut oldest = BTreeMap::new();
    waiting.sort_by_key(|it| (it.made(), it.origin()));
    waiting.retain(|it| {
        let Origin { author, start, sequence } = it.origin();
        let first: &Origin = oldest.entry(author).or_insert(it.origin());
        share > 0
            && start == first.start
            && sequence.saturating_sub(first.sequence) < HELP_AHEAD_MAX
    });
    waiting.sort_by_cached_key(|it| Hash::of("help", &(me, round, it.origin())));
    waiting.into_iter().take(share).cloned().collect()
}

/// By the quicker of the last two rounds, so that one stall is not followed by a heavy round.
fn backlog_places(dag: &Dag<Payload>, round: Round) -> usize {
    let made = |back| dag.time_of(round.checked_sub(back)?);
    let took = |back| Some(made(back)?.since(made(back + 1)?));
    let took = took(1).min(took(2)).unwrap_or_default();
    let slowness = took.div_duration_f32(USUAL_ROUND).clamp(1.0, SLOWNESS_MAX);
    (BACKLOG_PER_ROUND as f32 * slowness) as usize
}

/// Places seldom divide evenly, so authors take turns at those left over.
fn backlog_share(places: usize, authors: usize, turn: usize) -> usize {
    let has_extra = turn % authors * places % authors < places % authors;
    (places / authors + usize::from(has_extra)).min(places / BACKLOG_AUTHORS_MIN)
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::{Crypto, Evidence, Purpose, StartId, Timestamp, trial};
    use tidewatch_ledger::Request;

    use super::*;

    /// After rounds of a lone member that took so many milliseconds each.
    fn places_after(took: [u64; 3]) -> usize {
        let (genesis, key) = (trial::genesis(&[1]), trial::member_key(0));
        let (crypto, mut time) = (Crypto::new(genesis.fleet()), Timestamp(0));
        let mut dag = Dag::new(genesis.roster().into(), 0);
        for took in took {
            time.0 += took;
            let body = Arc::new(dag.compose(dag.frontier(), time, vec![]));
            let sum = crypto.sign_sum(&key, MemberId(0), Purpose::Event, body.height, body.hash());
            dag.admit(&body, &sum, |_| true);
        }
        backlog_places(&dag, dag.frontier())
    }

    #[test]
    fn an_event_takes_no_more_backlog_than_can_be_pushed_but_one_in_any_case() {
        let (crypto, key) = (Crypto::new(Hash::ZERO), trial::member_key(0));
        let request = Request::by("ada", Decision::Lockout { turbine: "T1".into() });
        let origin = Origin { author: MemberId(0), start: StartId(0), sequence: 0 };
        let proposal = Arc::new(Proposal::sign(&crypto, &key, origin, Timestamp(0), request));
        let each = codec::encoded_len(&proposal);
        let taken = |bytes_max| within(bytes_max, vec![proposal.clone(); 9].into_iter()).count();
        assert_eq!([0, 3 * each - 1, 3 * each].map(taken), [1, 2, 3]);
    }

    #[test]
    fn forkers_whom_nobody_accuses_put_off_an_expulsion_only_until_its_deadline() {
        let (crypto, key) = (Crypto::new(Hash::ZERO), trial::member_key(0));
        let sign = |content| {
            crypto.sign_sum(&key, MemberId(0), Purpose::Event, Height::default(), content)
        };
        let fork = [1, 2].map(|branch| sign(Hash([branch; 32])).into_inner());
        let request = Request::by("tidewatch", Decision::Expel(vec![Evidence::Sums(fork.into())]));
        let origin = Origin { author: MemberId(0), start: StartId(0), sequence: 0 };
        let proposal = Proposal::sign(&crypto, &key, origin, Timestamp(0), request);
        let mut pool = Pool::default();
        pool.insert_backlog(Duration::ZERO, proposal.into());
        let forkers = (0..3).map(MemberId).collect();
        let is_ripe = |now| are_expulsions_ripe(now, &pool, &forkers);
        assert_eq!([EXPULSION_WAITS_MAX, EXPULSION_DEADLINE].map(is_ripe), [false, true]);
    }

    #[test]
    fn slow_rounds_carry_as_much_backlog_a_second_but_one_stall_earns_no_more() {
        let places = [[1000; 3], [2500; 3], [60_000; 3], [1000, 1000, 60_000]].map(places_after);
        assert_eq!(places, [1, 2, SLOWNESS_MAX as usize, 1].map(|times| times * BACKLOG_PER_ROUND));
    }

    #[test]
    fn however_many_authors_have_a_backlog_they_share_the_same_places_and_none_waits_long() {
        for authors in 7..=1000 {
            let shares: Vec<_> =
                (0..authors).map(|turn| backlog_share(BACKLOG_PER_ROUND, authors, turn)).collect();
            assert_eq!(shares.iter().sum::<usize>(), BACKLOG_PER_ROUND);
            let longest_wait = shares.split(|&share| share > 0).map(<[_]>::len).max().unwrap();
            assert!(longest_wait <= authors / BACKLOG_PER_ROUND);
        }
    }
}
