//! Whether this node's order is current.
//!
//! Traffic proves nothing, since old traffic can be replayed, and nor do other members' clocks. A
//! quorum of round blocks that rests on something made *here* at time t shows that its round had no
//! quorum at t. So a node that has ordered the round four below has all that was final anywhere
//! then. A voter's own round blocks serve, when lists name them. Any other node has the fleet carry
//! a random nonce.
//!
//! Such evidence lapses slowly, since it takes several rounds to renew. So a node that sees the
//! signs of a cut gives up its evidence early. Signs may deny that it is current, never show it.
//!
//! Being current allows for some seconds of ignorance, and a read of lockouts allows for none. It
//! waits for evidence made after it arrived. In a large fleet with no proposals it shares the next round
//! with all other reads. Only a crew's read has the fleet hurry, and only so often at one node.

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{Height, MemberId, Round};
use tidewatch_mesh::{Allowance, Pace};
use tidewatch_order::{Order, View};

use crate::agreement::payload::{FreshnessNonce, Payload};
use crate::neighbours::leads;
use crate::rounds::DIRECT_MEMBERS_MAX;
use crate::time::echoes::Echoes;

/// Under the promised 30 s, and over the four or so idle rounds that evidence takes to come back.
const CURRENT_FOR: Duration = Duration::from_secs(25);
/// Between two nonces of a busy fleet, evidence gets no older than this.
const AT_EASE_FOR: Duration = Duration::from_secs(15);
/// Echoes renew evidence up to this age. They show nothing of the fleet's time, nor that it makes rounds.
const RENEWED_FOR: Duration = Duration::from_secs(120);
/// Longer than a large fleet takes to start, and well within the two minutes allowed for a return.
const STARVED_AFTER: Duration = Duration::from_secs(45);
/// A longer gap between steps is a pause, after which all earlier evidence is void.
const PAUSE: Duration = Duration::from_secs(3);
/// Every nonce goes to the whole fleet. At this rate, one may be lost and the node stay current.
const NONCE_INTERVAL: Duration = Duration::from_secs(7);
/// But loads have room for only so many, so for each member of a large fleet the wait is at least this.
const NONCE_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(5);
const NONCE_INTERVAL_MAX: Duration = Duration::from_secs(10);
/// A node that trails by so many rounds sees each carried late, and has none to spare. It draws this often.
const TRAILING: (Round, Duration) = (6, Duration::from_secs(3));
/// Where rounds are slow all need nonces, and the newest when a list is signed. They draw this often,
const SLOW_NONCE_INTERVAL: Duration = Duration::from_secs(2);
/// but no more than one in this long between them, or nonces would keep a large fleet slow.
const SLOW_NONCE_GAP: Duration = Duration::from_millis(50);
/// A voter of whose round blocks so many in a row have proved nothing is too slow to rely on them.
const ROUND_BLOCKS_MISSED_MAX: usize = 2;
/// A round block is listed in its own round, and that list is cited two rounds up.
const ROUNDS_TO_PROOF: Round = 2;
/// How long a read waits for its proof.
pub const PROOF_WAIT: Duration = Duration::from_secs(25);
/// Reads that come within this of the last nonce share the next.
const PROMPT_GAP: Duration = Duration::from_millis(500);
/// For how many reads a node has the fleet hurry.
const HURRIES: Pace = Pace { burst: 4, every: Duration::from_secs(20) };
/// A resting fleet proves nearly every other read within this time. The few that are left would wait
/// a whole rest more for some late round blocks, so the fleet hurries for those too.
const UNHURRIED_FOR: Duration = Duration::from_secs(5);
/// Of each kind. Older evidence would have lapsed, or been outdone, by the time it came back.
const EVIDENCE_MAX: usize = (CURRENT_FOR.as_millis() / PROMPT_GAP.as_millis()) as usize;
/// Evidence is looked for from so far below the first round that is not ordered.
const LOOK_BACK_ROUNDS: Round = 4;

pub(crate) struct Freshness {
    /// Both newest first, with when each was made.
    round_blocks: VecDeque<(Height, Duration)>,
    /// Each as it is pushed, and as it is flooded.
    nonces: VecDeque<([FreshnessNonce; 2], Duration)>,
    /// The order is proven no older than this.
    proven: Option<Duration>,
    pub echoes: Echoes,
    /// The same, by echoes.
    pub echoed: Option<Duration>,
    woke_at: Duration,
    stepped_at: Duration,
    /// Evidence from before this may hide what was decided beyond a cut.
    cut_at: Duration,
    /// Since when the routes have led to no quorum.
    unrouted_since: Option<Duration>,
    /// When the last nonce was drawn, and where the fleet was then, unless it may have been missed.
    marked: Option<(Duration, Height)>,
    /// When the latest read came that waits for a proof.
    asked_at: Option<Duration>,
    awaited_until: Duration,
    /// When the latest read came for which the fleet is to hurry.
    hurried_at: Option<Duration>,
    /// When the oldest waiting read came for which the node had no hurry left.
    unhurried_at: Option<Duration>,
    hurries: Allowance,
}

/// How a node stands to the rounds.
#[derive(Clone, Copy)]
pub(crate) struct Footing {
    pub frontier: Height,
    /// The same, or that of most neighbours if it is higher.
    pub fleet: Height,
    /// It signs round blocks, and is level with the fleet.
    pub signs: bool,
    /// Rounds come as slowly as they do when nobody waits for them.
    pub is_idle: bool,
    /// They take so long that a nonce, which is a round quicker than a round block, is worth its
    /// bytes.
    pub is_slow: bool,
    pub members: usize,
}

/// Rounds that had no quorum yet at some uptime.
#[derive(Default)]
pub(crate) struct Proofs(pub Vec<(Round, Duration)>);

impl Freshness {
    pub fn new(now: Duration) -> Freshness {
        Freshness {
            round_blocks: VecDeque::new(),
            nonces: VecDeque::new(),
            proven: None,
            echoes: Echoes::default(),
            echoed: None,
            woke_at: now,
            stepped_at: now,
            cut_at: now,
            unrouted_since: None,
            marked: None,
            asked_at: None,
            awaited_until: now,
            hurried_at: None,
            unhurried_at: None,
            hurries: Allowance::default(),
        }
    }

    pub fn step(&mut self, now: Duration) {
        if now > self.stepped_at + PAUSE {
            (self.woke_at, self.marked) = (now, None);
        }
        self.stepped_at = now;
    }

    pub fn is_current(&self, now: Duration) -> bool {
        self.age(now).is_some_and(|age| age <= CURRENT_FOR)
    }

    /// Whether echoes show the order to be current, though the evidence in the rounds may have lapsed.
    pub fn is_renewed(&self, now: Duration) -> bool {
        self.age(now).is_some_and(|age| age <= RENEWED_FOR)
            && self.echoed.is_some_and(|at| now <= at + CURRENT_FOR)
    }

    pub fn needs_echoes(&self, now: Duration) -> bool {
        self.age(now).is_some_and(|age| (AT_EASE_FOR..RENEWED_FOR).contains(&age))
    }

    /// Of the newest evidence in the rounds, unless a pause or a cut has voided it.
    pub fn age(&self, now: Duration) -> Option<Duration> {
        let (awake, since) = (now <= self.stepped_at + PAUSE, self.woke_at.max(self.cut_at));
        self.proven.filter(|&proven| awake && proven >= since).map(|it| now.saturating_sub(it))
    }

    pub fn cut_off(&mut self, now: Duration) {
        if self.is_current(now) || self.is_renewed(now) {
            self.cut_at = now;
        }
    }

    pub fn note_routes(&mut self, now: Duration, reach_a_quorum: bool) {
        self.unrouted_since = (!reach_a_quorum).then(|| self.unrouted_since.unwrap_or(now));
    }

    /// Routes end after a few hops. Once a quorum has answered from beyond them, their lack is no sign of a cut.
    pub fn is_heard_beyond_routes(&self) -> bool {
        self.unrouted_since.is_some() && self.proven > self.unrouted_since
    }

    pub fn is_starved(&self, now: Duration) -> bool {
        now > self.proven.unwrap_or_default().max(self.woke_at) + STARVED_AFTER
    }

    pub fn proven(&self) -> Option<Duration> {
        self.proven
    }

    pub fn ask(&mut self, now: Duration, asked_at: Duration) {
        (self.asked_at, self.awaited_until) = (self.asked_at.max(Some(asked_at)), now + PROOF_WAIT);
    }

    /// Has the fleet hurry for the read that came at `asked_at`, unless it has done so too often.
    pub fn hurry(&mut self, now: Duration, asked_at: Duration) {
        if self.hurried_at < Some(asked_at) && self.hurries.take(now, HURRIES) {
            self.hurried_at = Some(asked_at);
        }
        if self.hurried_at < Some(asked_at)
            && self.unhurried_at.is_none_or(|at| Some(at) < self.proven)
        {
            self.unhurried_at = Some(asked_at);
        }
    }

    fn waiting_read(&self, now: Duration) -> Option<Duration> {
        self.asked_at.filter(|&at| self.proven <= Some(at) && now < self.awaited_until)
    }

    /// No read hurries, and a nonce would come back in time at the pace of an idle fleet. If such nonces
    /// woke it, the nodes that sign only in an idle fleet would keep it busy for ever.
    pub fn is_at_ease(&self, now: Duration, members: usize) -> bool {
        // A small fleet's rounds are cheap and quick, so its reads would lose much and save little.
        let is_hurried = members <= DIRECT_MEMBERS_MAX || self.proven <= self.hurried_at;
        !(is_hurried && self.waiting_read(now).is_some())
            && self.is_current(now)
            && self.proven.is_some_and(|it| now < it + AT_EASE_FOR)
    }

    pub fn signed(&mut self, now: Duration, round_block: Height) {
        self.round_blocks.push_front((round_block, now));
        self.round_blocks.truncate(EVIDENCE_MAX);
    }

    /// The nonce that the fleet should carry, if this node needs one. That also makes an idle fleet hurry.
    pub fn nonce(
        &mut self,
        now: Duration,
        it: Footing,
        rng: &mut impl Rng,
    ) -> Option<FreshnessNonce> {
        let overdue = self.unhurried_at.take_if(|at| now >= *at + UNHURRIED_FOR);
        if it.is_idle
            && it.members > DIRECT_MEMBERS_MAX
            && overdue.is_some()
            && self.proven <= overdue
        {
            // The last nonce may have been carried already, and would wake nobody.
            (self.hurried_at, self.marked) = (self.hurried_at.max(overdue), None);
        }
        let missed = self.round_blocks_missed(it.frontier);
        let has_no_round_block = !it.signs || it.is_idle || missed > 0;
        // The lists of a large fleet name only the first quorum, which differs from round to round.
        let read = self
            .waiting_read(now)
            .filter(|_| has_no_round_block || it.members > DIRECT_MEMBERS_MAX);
        let prompt_gap = if has_no_round_block { PROMPT_GAP } else { SLOW_NONCE_INTERVAL };
        let usual = (NONCE_INTERVAL_PER_MEMBER * it.members as u32)
            .clamp(NONCE_INTERVAL, NONCE_INTERVAL_MAX);
        let is_ageing = self.proven.is_none_or(|proven| now >= proven + usual);
        let is_needed = !it.signs || missed >= ROUND_BLOCKS_MISSED_MAX && is_ageing;
        // A fleet that has made no round yet is calling the roll.
        if read.is_none() && (!is_needed && !it.is_slow || it.fleet == Height::default()) {
            return None;
        }
        let slow_interval = SLOW_NONCE_INTERVAL.max(SLOW_NONCE_GAP * it.members as u32);
        let is_trailing = leads(it.fleet, it.frontier, TRAILING.0) && self.is_current(now);
        let interval = if is_trailing { TRAILING.1 } else { usual };
        let is_due = self.marked.is_none_or(|(at, fleet)| {
            read >= Some(at) && now >= at + prompt_gap
                || it.is_slow && now >= at + slow_interval
                // In a stall the last one will do as well as another.
                || is_needed && now >= at + interval && fleet != it.fleet
        });
        // One that is drawn at the very moment of a read proves nothing to it.
        if is_due && read < Some(now) {
            self.marked = Some((now, it.fleet));
            let nonce = FreshnessNonce(rng.random());
            self.nonces.push_front(([nonce, nonce.flooded()], now));
            self.nonces.truncate(EVIDENCE_MAX);
        }
        self.nonces.front().map(|&([nonce, _], _)| nonce)
    }

    /// Those since the last proof that have had their time.
    fn round_blocks_missed(&self, frontier: Height) -> usize {
        let unproven = self.round_blocks.iter().take_while(|(_, at)| Some(*at) > self.proven);
        let is_past =
            |it: Height| it.epoch == frontier.epoch && it.round + ROUNDS_TO_PROOF < frontier.round;
        unproven.filter(|(round_block, _)| is_past(*round_block)).count()
    }

    /// For when another has signed with this node's key. Nonces drawn before that must not restore its
    /// clearance, and a list that names this member may mean the other's round block.
    pub fn discard_evidence(&mut self) {
        (self.round_blocks, self.nonces, self.marked) = Default::default();
    }

    /// For when the rounds that carried the last nonce may have been skipped.
    pub fn renew_nonce(&mut self) {
        self.marked = None;
    }

    /// What the view shows that is newer than the last proof.
    pub fn look(&self, me: MemberId, view: &View<Payload>, order: &Order) -> Proofs {
        let signed = |round| made_at(&self.round_blocks, self.proven, |it| *it == view.at(round));
        let marked = |load: &Payload| self.marked_at(load, self.proven);
        Proofs(view.freshness((me, lowest(order)), marked, signed))
    }

    /// The lowest round that had no quorum when a nonce was drawn. A round block of its own can't
    /// clear a node.
    pub fn after_nonce(&self, me: MemberId, view: &View<Payload>, order: &Order) -> Option<Round> {
        let marked = |load: &Payload| self.marked_at(load, None);
        view.freshness((me, lowest(order)), marked, |_| None).first().map(|&(round, _)| round)
    }

    fn marked_at(&self, load: &Payload, after: Option<Duration>) -> Option<Duration> {
        made_at(&self.nonces, after, |ours| ours.iter().any(|it| load.nonces.contains(it)))
    }

    pub fn prove(&mut self, as_of: Duration) {
        self.proven = self.proven.max(Some(as_of));
    }
}

impl Proofs {
    /// The latest uptime as of which `order` has all that was final.
    pub fn reached_by(&self, order: &Order) -> Option<Duration> {
        self.0.iter().filter(|(round, _)| order.has_all_before(*round)).map(|&(_, at)| at).max()
    }
}

fn lowest(order: &Order) -> Round {
    order.open_round().saturating_sub(LOOK_BACK_ROUNDS)
}

/// Of the newest that is seen, among those made `after` some time.
fn made_at<T>(
    evidence: &VecDeque<(T, Duration)>,
    after: Option<Duration>,
    is_seen: impl Fn(&T) -> bool,
) -> Option<Duration> {
    let mut newer = evidence.iter().take_while(|(_, at)| Some(*at) > after);
    newer.find(|(ours, _)| is_seen(ours)).map(|&(_, at)| at)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use tidewatch_fleet::{Crypto, Hash, Purpose, Timestamp, trial};
    use tidewatch_order::{Checked, Leave, List, RoundBlock};

    use super::*;

    const CARRIED_IN: Round = 6;
    const MADE_AT: Duration = Duration::from_secs(1);

    fn footing(round: Round, signs: bool) -> Footing {
        let frontier = Height { epoch: 0, round };
        Footing { frontier, fleet: frontier, signs, is_idle: false, is_slow: false, members: 4 }
    }

    /// So many rounds by members 0 to 2, whose list carries the nonce once.
    fn view(rounds: Round, nonce: Option<FreshnessNonce>) -> View<Payload> {
        let crypto = Crypto::simulated(Hash::ZERO);
        let mut view = View::new(trial::genesis(&[1; 4]).roster().into(), 0);
        for round in 0..rounds {
            let below = round.checked_sub(2).and_then(|below| view.lists(below).next());
            let (height, list) = (view.at(round), below.map(Checked::citation));
            let round_block =
                RoundBlock { height, time: Timestamp(0), list, payload_blocks: [].into() };
            for id in 0..3 {
                let key = trial::member_key(id.into());
                let aggregate = crypto.sign_aggregate(
                    &key,
                    MemberId(id),
                    Purpose::Event,
                    height,
                    round_block.hash(),
                );
                view.take_round_blocks(&round_block, &aggregate).unwrap();
            }
            let (named, nonces) =
                (view.listable(round).unwrap(), nonce.filter(|_| round == CARRIED_IN));
            let load = Payload { nonces: Vec::from_iter(nonces), ..Payload::default() };
            let (members, digest) = (named.members().unwrap(), named.digest());
            let list = List { height, author: MemberId(0), members, digest, load };
            let list = Checked::sign(list, &crypto, &trial::member_key(0));
            view.take_list(&list, None, Leave::Unasked).unwrap();
        }
        view
    }

    /// What member 3 makes of them: the round that could clear it, and as of when it is current.
    fn look(rounds: Round, head: Round) -> (Option<Round>, Option<Duration>) {
        let (mut it, rng) = (Freshness::new(MADE_AT), &mut ChaCha8Rng::seed_from_u64(0));
        let (view, order) =
            (view(rounds, it.nonce(MADE_AT, footing(1, false), rng)), Order::after(head));
        (
            it.after_nonce(MemberId(3), &view, &order),
            it.look(MemberId(3), &view, &order).reached_by(&order),
        )
    }

    #[test]
    fn a_nonce_proves_nothing_until_a_quorum_has_it_below_them() {
        assert_eq!(look(CARRIED_IN + 2, CARRIED_IN - 2), (None, None));
        assert_eq!(look(CARRIED_IN + 3, CARRIED_IN - 2), (Some(CARRIED_IN + 2), Some(MADE_AT)));
    }

    /// Another node may have decided that round before the nonce was drawn.
    #[test]
    fn a_nonce_proves_nothing_until_the_round_four_below_its_quorum_is_decided() {
        assert_eq!(look(CARRIED_IN + 9, CARRIED_IN - 3).1, None);
    }

    #[test]
    fn a_round_block_that_is_listed_proves_its_signer_current_and_does_not_clear_it() {
        let (view, order) = (view(CARRIED_IN + 3, None), Order::after(CARRIED_IN - 2));
        let mut it = Freshness::new(MADE_AT);
        it.signed(MADE_AT, view.at(CARRIED_IN));
        let proven = [1, 3].map(|me| it.look(MemberId(me), &view, &order).reached_by(&order));
        assert_eq!(proven, [Some(MADE_AT), None]);
        assert_eq!(it.after_nonce(MemberId(1), &view, &order), None);
    }

    #[test]
    fn a_voter_sends_a_nonce_only_once_its_round_blocks_have_failed_it() {
        let (mut it, rng) = (Freshness::new(MADE_AT), &mut ChaCha8Rng::seed_from_u64(0));
        (5..9).for_each(|round| it.signed(MADE_AT, Height { epoch: 0, round }));
        let sends = [8, 9].map(|round| it.nonce(MADE_AT, footing(round, true), rng).is_some());
        assert_eq!(sends, [false, true]);
    }
}
