//! The second hop: a relay adds up the round blocks of its line, and sends the aggregate to those
//! it feeds.
//!
//! If anyone is wary it checks the aggregate first, and so vouches for it. Latecomers follow with
//! the next round's aggregate, unless their own round may be waiting for them. Each aggregate has
//! all of the line that has come, which mends a lost one for nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{
    Aggregate, BlsSignature, CheckedAggregate, Crypto, Hash, Height, MemberId, MemberSet, Roster,
};
use tidewatch_order::RoundBlock;

use super::checking::{self, Batch, Verdicts};
use super::receiving::{EARLY_ROUNDS, NEXT_EPOCH_ROUNDS};
use super::timing::{Burst, Timing};

/// Of heights: the last few rounds, and all those above them that a liar may sign before anyone else does.
const GATHERINGS_MAX: usize = 11 + (EARLY_ROUNDS + NEXT_EPOCH_ROUNDS) as usize;

/// Light peers' round blocks in a line's aggregate: a farm or two behind one uplink, and some
/// vessels.
pub(super) const SPONSORED_MAX: usize = 48;

/// This node's work for one of its two lines.
#[derive(Default)]
pub(super) struct Relay {
    pub subscribers: MemberSet,
    rounds: BTreeMap<Height, Gathering>,
}

#[derive(Default)]
struct Gathering {
    /// Those who were heard in the round before.
    expected: MemberSet,
    /// The first that each has sent. A second is a fork.
    signatures: BTreeMap<MemberId, BlsSignature>,
    /// It peaks at half of those who are expected.
    burst: Burst,
    /// By author, the hosts that have sent light peers' round blocks.
    sponsors: BTreeMap<MemberId, MemberId>,
    /// Each with its sender, who answers for it.
    unsent: Vec<(MemberId, Aggregate)>,
    unsent_bodies: BTreeMap<Hash, RoundBlock>,
    unsent_since: Duration,
    /// So many of the unsent have gone on trust, and are kept in case they must be checked.
    trusted: usize,
    sent: Option<CheckedAggregate>,
    /// An aggregate has gone since the peak, so whoever comes now is a latecomer.
    has_left: bool,
    /// How often the line has gone again, with latecomers.
    repeats: u32,
}

/// How soon a round's latecomers should leave, if no later aggregate takes them along.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Haste {
    /// The round has its quorum.
    None,
    /// It may be waiting for them.
    Some,
    /// It is waiting for them, or a list is.
    Full,
    /// The same in a large fleet, where a line has many latecomers and goes whole to many
    /// subscribers each time. The relay waits twice as long before each repeat.
    Easing,
}

/// What a relay is to send.
#[derive(Default)]
pub(super) struct Aggregated {
    /// Each with those of its bodies that were in no earlier one.
    pub round_blocks: Vec<(CheckedAggregate, Vec<(Hash, RoundBlock)>)>,
    /// Lines that nobody has checked, with all their bodies.
    pub on_trust: Vec<(Aggregate, Vec<(Hash, RoundBlock)>)>,
    /// What was added to those, by author.
    pub terms: Vec<(MemberId, Aggregate)>,
    pub forgers: MemberSet,
}

impl Relay {
    /// Whether there is room for one more round block of a light peer of `sponsor`. Each always has
    /// room for its first.
    pub fn may_sponsor(&self, sponsor: MemberId, height: Height) -> bool {
        self.rounds.get(&height).is_none_or(|Gathering { sponsors, .. }| {
            sponsors.len() < SPONSORED_MAX || sponsors.values().all(|&it| it != sponsor)
        })
    }

    /// Takes a round block from its author or its author's host, and says whether it will be passed
    /// on. Only an author's first is.
    pub fn gather(
        &mut self,
        now: Duration,
        (author, sender): (MemberId, MemberId),
        (aggregate, round_block): (&Aggregate, &RoundBlock),
        line: &MemberSet,
    ) -> bool {
        let height = aggregate.height;
        if !self.rounds.contains_key(&height) {
            let below =
                self.rounds.range(..height).rfind(|(_, it)| it.sent.is_some() || it.trusted > 0);
            let expected = below.map_or_else(|| line.clone(), |(_, it)| it.heard());
            self.rounds.insert(height, Gathering { expected, ..Gathering::default() });
            if self.rounds.len() > GATHERINGS_MAX {
                self.rounds.pop_first();
            }
        }
        let Some(round) = self.rounds.get_mut(&height) else { return false };
        if let Some(&first) = round.signatures.get(&author) {
            // What another has sent in its name is unchecked, and must not keep out its own.
            let unchecked = round.unsent.iter().position(|(_, it)| it.parts[0].1.contains(author));
            match unchecked.filter(|_| sender == author && round.sponsors.remove(&author).is_some())
            {
                Some(at) => {
                    round.trusted -= usize::from(at < round.trusted);
                    round.unsent.remove(at)
                }
                None => return first == aggregate.signature,
            };
        }
        round.sponsors.extend((sender != author).then_some((author, sender)));
        round.signatures.insert(author, aggregate.signature);
        if round.unsent.len() <= round.trusted {
            round.unsent_since = now;
        }
        round.unsent.push((sender, aggregate.clone()));
        round.unsent_bodies.entry(aggregate.parts[0].0).or_insert_with(|| round_block.clone());
        round.burst.note_news(now, round.signatures.len() * 2 > round.expected.len());
        true
    }

    /// Forgets what has gone on trust in the rounds whose every term `is_done` with.
    pub fn settle(&mut self, is_done: impl Fn(&Aggregate) -> bool) {
        for round in self.rounds.values_mut() {
            if round.unsent[..round.trusted].iter().all(|(_, term)| is_done(term)) {
                round.unsent.drain(..std::mem::take(&mut round.trusted));
            }
        }
    }

    /// The rounds in which some round blocks have yet to leave.
    pub fn with_latecomers(&self) -> impl Iterator<Item = Height> {
        self.rounds.iter().filter(|(_, it)| it.unsent.len() > it.trusted).map(|(&height, _)| height)
    }

    /// Aggregates all that is due, and the latecomers of the rounds below it.
    pub fn aggregate(
        &mut self,
        (now, timing): (Duration, Timing),
        haste: impl Fn(Height) -> Haste,
        may_trust: bool,
        crypto: &Crypto,
        roster: &Roster,
    ) -> Aggregated {
        let (mut aggregated, mut is_due) = (Aggregated::default(), false);
        // The keys of an epoch that has not begun here are not known yet.
        let begun = self.rounds.iter_mut().filter(|(height, _)| height.epoch <= roster.epoch);
        for (&height, round) in begun.rev().filter(|(_, round)| !round.unsent.is_empty()) {
            if may_trust && round.unsent.len() == round.trusted {
                continue;
            }
            is_due |= now >= round.due_at(haste(height), timing) || !may_trust && round.trusted > 0;
            if !is_due {
                continue;
            }
            round.repeats += u32::from(round.has_left);
            round.has_left = round.burst.ends_at(Duration::ZERO, timing).is_some();
            if may_trust && round.pass_on_trust(crypto, &mut aggregated) {
                continue;
            }
            round.trusted = 0;
            let (mut signed, bodies) =
                (std::mem::take(&mut round.unsent), std::mem::take(&mut round.unsent_bodies));
            let more = add(crypto, roster, &signed, &mut aggregated.forgers);
            for (sender, aggregate) in signed.iter().filter(|it| aggregated.forgers.contains(it.0))
            {
                round.signatures.retain(|author, _| {
                    author == sender
                        || !aggregate.parts[0].1.contains(*author)
                        || more.as_ref().is_some_and(|it| it.signers().contains(*author))
                });
            }
            if let Some(more) = more {
                signed.retain(|(sender, aggregate)| {
                    !aggregated.forgers.contains(*sender) && aggregate.parts[0].1.contains(*sender)
                });
                aggregated.terms.extend(signed);
                let total = round
                    .sent
                    .as_ref()
                    .map(|sent| crypto.add_aggregates(&[sent, &more]))
                    .unwrap_or(more);
                aggregated
                    .round_blocks
                    .insert(0, (round.sent.insert(total).clone(), Vec::from_iter(bodies)));
            }
        }
        aggregated
    }
}

impl Gathering {
    /// Not if part of the line has been checked, or a signature is malformed.
    fn pass_on_trust(&mut self, crypto: &Crypto, aggregated: &mut Aggregated) -> bool {
        let terms = Vec::from_iter(self.unsent.iter().map(|(_, aggregate)| aggregate));
        let total = self.sent.is_none().then(|| crypto.add_unchecked_aggregates(&terms));
        let Some(total) = total.flatten() else { return false };
        aggregated.on_trust.insert(0, (total, Vec::from_iter(self.unsent_bodies.clone())));
        let own = self.unsent[self.trusted..]
            .iter()
            .filter(|(sender, aggregate)| aggregate.parts[0].1.contains(*sender));
        aggregated.terms.extend(own.cloned());
        self.trusted = self.unsent.len();
        true
    }

    fn heard(&self) -> MemberSet {
        self.signatures.keys().copied().collect()
    }

    fn due_at(&self, haste: Haste, timing: Timing) -> Duration {
        let since = self.unsent_since;
        match (self.burst.ends_at(timing.hold(), timing), haste) {
            (Some(_), _) if !self.has_left && self.expected.is_subset(&self.heard()) => since,
            (Some(silent_at), _) if !self.has_left => silent_at,
            (None, _) | (_, Haste::Some) => since + timing.round_trip(),
            // Light peers come a round trip after the rest, and nobody else is to be waited for.
            (_, Haste::Full | Haste::Easing)
                if !self.sponsors.is_empty() && self.expected.is_subset(&self.heard()) =>
            {
                since
            }
            (_, Haste::Easing) => since + timing.hold() * (1 << self.repeats.min(4)),
            (_, Haste::Full) => since + timing.hold(),
            (_, Haste::None) => since + timing.answer() * 4,
        }
    }
}

fn add(
    crypto: &Crypto,
    roster: &Roster,
    signed: &[(MemberId, Aggregate)],
    forgers: &mut MemberSet,
) -> Option<CheckedAggregate> {
    let line = Batch::of(roster, signed.iter().map(|(_, aggregate)| aggregate));
    let Verdicts { mut totals, false_at } = checking::check(crypto, &[line]).pop()?;
    forgers.extend(false_at.into_iter().map(|at| signed[at].0));
    if totals.len() > 1 {
        Some(crypto.add_aggregates(&Vec::from_iter(&totals)))
    } else {
        totals.pop()
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::{Purpose, Round, Timestamp, trial};

    use super::*;

    const LINE: u16 = 9;
    /// Longer than any wait.
    const LATER: Duration = Duration::from_secs(60);

    struct Rig {
        relay: Relay,
        crypto: Crypto,
        roster: Roster,
        haste: Haste,
        may_trust: bool,
        now: Duration,
    }

    fn at(round: Round) -> Height {
        Height { epoch: 0, round }
    }

    impl Rig {
        fn new() -> Rig {
            Rig {
                relay: Relay::default(),
                crypto: Crypto::simulated(Hash::ZERO),
                roster: trial::genesis(&[1; LINE as usize]).roster(),
                haste: Haste::None,
                may_trust: false,
                now: Duration::ZERO,
            }
        }

        fn sign(&self, author: u16, purpose: Purpose, height: Height, content: Hash) -> Aggregate {
            let key = trial::member_key(author.into());
            self.crypto
                .sign_aggregate(&key, MemberId(author), purpose, height, content)
                .into_inner()
        }

        fn round_block(&self, author: u16, height: Height, time: u64) -> (Aggregate, RoundBlock) {
            let round_block =
                RoundBlock { height, time: Timestamp(time), list: None, payload_blocks: [].into() };
            (self.sign(author, Purpose::Event, height, round_block.hash()), round_block)
        }

        fn take(
            &mut self,
            author: u16,
            (aggregate, round_block): &(Aggregate, RoundBlock),
        ) -> bool {
            let line = (0..LINE).map(MemberId).collect();
            self.relay.gather(
                self.now,
                (MemberId(author), MemberId(author)),
                (aggregate, round_block),
                &line,
            )
        }

        /// They all sign the same body.
        fn hear(&mut self, authors: impl IntoIterator<Item = u16>, height: Height) {
            for author in authors {
                self.take(author, &self.round_block(author, height, 0));
            }
        }

        /// Whatever a relay sends must hold for those that it feeds.
        fn aggregate(&mut self, after: Duration) -> Aggregated {
            self.now += after;
            let at = (self.now, Timing::of(Duration::from_millis(600)));
            let aggregated = self.relay.aggregate(
                at,
                |_| self.haste,
                self.may_trust,
                &self.crypto,
                &self.roster,
            );
            for (aggregate, _) in &aggregated.round_blocks {
                assert!(self.crypto.check_aggregates(&self.roster, &[aggregate]).is_some());
            }
            aggregated
        }
    }

    /// The round of each aggregate, and how many it lists.
    fn sizes(aggregated: &Aggregated) -> Vec<(Round, usize)> {
        aggregated
            .round_blocks
            .iter()
            .map(|(aggregate, _)| (aggregate.height.round, aggregate.signers().len()))
            .collect()
    }

    #[test]
    fn a_whole_line_leaves_at_once_as_one_aggregate_with_each_body_once() {
        let mut rig = Rig::new();
        rig.hear(0..LINE - 1, at(0));
        assert_eq!(sizes(&rig.aggregate(Duration::ZERO)), []);
        rig.hear([LINE - 1], at(0));
        let aggregated = rig.aggregate(Duration::ZERO);
        assert_eq!((sizes(&aggregated), aggregated.round_blocks[0].1.len()), (vec![(0, 9)], 1));
        assert_eq!(sizes(&rig.aggregate(LATER)), []);
    }

    #[test]
    fn every_round_block_leaves_however_few_come_and_however_late() {
        for in_time in 1..LINE {
            let mut rig = Rig::new();
            rig.hear(0..in_time, at(0));
            assert_eq!(sizes(&rig.aggregate(LATER)), [(0, in_time.into())]);
            rig.hear(0..LINE, at(0));
            assert_eq!(sizes(&rig.aggregate(LATER)), [(0, LINE.into())]);
        }
    }

    #[test]
    fn a_latecomer_goes_with_the_next_round_unless_its_own_needs_it() {
        let moment = Duration::from_millis(100);
        for (haste, at_once) in [(Haste::None, false), (Haste::Full, true)] {
            let mut rig = Rig { haste, ..Rig::new() };
            rig.hear(1..LINE, at(0));
            assert_eq!(sizes(&rig.aggregate(moment)), [(0, 8)]);
            rig.hear([0], at(0));
            let first = sizes(&rig.aggregate(moment));
            assert_eq!(first.is_empty(), !at_once);
            rig.hear(0..LINE, at(1));
            assert_eq!([first, sizes(&rig.aggregate(Duration::ZERO))].concat(), [(0, 9), (1, 9)]);
        }
    }

    #[test]
    fn a_large_fleets_relay_waits_twice_as_long_before_each_repeat_of_its_line() {
        let mut rig = Rig { haste: Haste::Easing, ..Rig::new() };
        rig.hear(3..LINE, at(0));
        rig.aggregate(LATER);
        let waits_ms = [0, 1, 2].map(|latecomer| {
            rig.hear([latecomer], at(0));
            let step = Duration::from_millis(10);
            (1..).find(|_| !sizes(&rig.aggregate(step)).is_empty()).unwrap() * 10
        });
        assert_eq!(waits_ms, [80, 150, 290]);
    }

    #[test]
    fn a_member_that_missed_a_round_is_not_waited_for_in_the_next() {
        let mut rig = Rig::new();
        rig.hear(1..LINE, at(0));
        rig.aggregate(LATER);
        rig.hear(1..LINE, at(1));
        assert_eq!(sizes(&rig.aggregate(Duration::ZERO)), [(1, 8)]);
    }

    #[test]
    fn a_forger_is_named_and_its_signature_is_not_passed_on() {
        let mut rig = Rig::new();
        let mut forged = rig.round_block(0, at(0), 1);
        forged.0.signature = rig.round_block(0, at(0), 2).0.signature;
        rig.take(0, &forged);
        rig.hear(1..LINE, at(0));
        let aggregated = rig.aggregate(LATER);
        assert!(aggregated.forgers.iter().eq([MemberId(0)]));
        assert_eq!(sizes(&aggregated), [(0, 8)]);
    }

    #[test]
    fn a_line_that_went_on_trust_goes_again_without_its_forger_once_anyone_is_wary() {
        let mut rig = Rig { may_trust: true, ..Rig::new() };
        let mut forged = rig.round_block(0, at(0), 1);
        forged.0.signature = rig.round_block(0, at(0), 2).0.signature;
        rig.take(0, &forged);
        rig.hear(1..LINE, at(0));
        let aggregated = rig.aggregate(Duration::ZERO);
        assert!(
            aggregated.round_blocks.is_empty() && aggregated.on_trust[0].0.signers().len() == 9
        );
        assert!(rig.aggregate(LATER).on_trust.is_empty());
        rig.may_trust = false;
        let aggregated = rig.aggregate(Duration::ZERO);
        assert!(aggregated.forgers.iter().eq([MemberId(0)]));
        assert_eq!(sizes(&aggregated), [(0, 8)]);
    }

    #[test]
    fn a_line_on_trust_holds_with_its_latecomers_too() {
        let mut rig = Rig { may_trust: true, ..Rig::new() };
        for heard in [5, LINE] {
            rig.hear(0..heard, at(0));
            let (total, bodies) = &rig.aggregate(LATER).on_trust[0];
            let total = rig.crypto.check_aggregates(&rig.roster, &[total]).unwrap();
            assert_eq!((total.signers().len(), bodies.len()), (heard.into(), 1));
        }
    }

    #[test]
    fn a_host_answers_for_a_forged_round_block_and_can_not_keep_out_the_true_one() {
        for is_checked_first in [false, true] {
            let (mut rig, host) = (Rig::new(), MemberId(1));
            let (mut forged, round_block) = rig.round_block(0, at(0), 1);
            forged.signature = rig.round_block(0, at(0), 2).0.signature;
            let line = (0..LINE).map(MemberId).collect();
            assert!(rig.relay.gather(rig.now, (MemberId(0), host), (&forged, &round_block), &line));
            if is_checked_first {
                assert!(rig.aggregate(LATER).forgers.iter().eq([host]));
            }
            rig.hear(0..LINE, at(0));
            assert_eq!(sizes(&rig.aggregate(LATER)), [(0, 9)]);
        }
    }

    #[test]
    fn only_the_first_branch_of_a_fork_is_passed_on() {
        let mut rig = Rig::new();
        assert_eq!(
            [1, 2, 1].map(|time| rig.take(0, &rig.round_block(0, at(0), time))),
            [true, false, true]
        );
        let first = rig.round_block(0, at(0), 1).1.hash();
        assert!(rig.aggregate(LATER).round_blocks[0].0.contents_of(MemberId(0)).eq([first]));
    }

    #[test]
    fn round_blocks_of_an_epoch_whose_keys_are_not_known_here_wait_for_it() {
        let mut rig = Rig::new();
        rig.hear(0..LINE, Height { epoch: 1, round: 0 });
        assert_eq!(sizes(&rig.aggregate(LATER)), []);
        rig.roster.epoch = 1;
        assert_eq!(sizes(&rig.aggregate(LATER)), [(0, 9)]);
    }

    #[test]
    fn a_member_can_not_grow_a_relay_by_signing_round_after_round() {
        let mut rig = Rig::new();
        (0..100).for_each(|round| rig.hear([0], at(round)));
        assert_eq!(rig.relay.rounds.len(), GATHERINGS_MAX);
    }
}
