//! The second hop: a relay adds up the signatures of its line, and sends the sum to those it feeds.
//!
//! It checks the sum first, so a false one is always its sender's fault. It does not read the
//! bodies: that takes every parent, and one lost packet would stall all that flows through it.
//!
//! Latecomers follow with the next round's sum, and the relay does not look at them before that.
//! If it cited what the rest of the fleet could not, every relay would sign a body of its own.
//! A newcomer's first event counts as late: nobody waits for it, so it would make only some sums.

use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewatch_fleet::{CheckedSum, Crypto, Height, MemberId, MemberSet, Roster, Sum, SumSignature};

use super::checking::{self, Verdicts};
use super::timing::Timing;
use super::{Bundle, Draft, EARLY_ROUNDS, NEXT_EPOCH_ROUNDS};
use crate::agreement::payload::LIGHT_BYTES_MAX;

/// Of heights: the last few rounds, and all those above them that a liar may sign before anyone else
/// does. Anything older is left to repair.
const GATHERINGS_MAX: usize = 11 + (EARLY_ROUNDS + NEXT_EPOCH_ROUNDS) as usize;
/// Of a draft that is passed on: a light payload, its citations, and the names of a few forks.
const DRAFT_BYTES_MAX: usize = LIGHT_BYTES_MAX + 512;
/// Of the checkpoints that a line has attested to, those that are passed on at a time. The honest
/// are seldom spread over two, and liars can't all be in each of three.
const CHECKPOINTS_MAX: usize = 3;

/// This node's work for one of its two lines.
#[derive(Default)]
pub(super) struct Relay {
    pub subscribers: MemberSet,
    pub line: MemberSet,
    /// For the live round.
    pub haste: Haste,
    rounds: BTreeMap<Height, Gathering>,
    /// Each member's latest. They leave with the next sum of events, and so need no packet.
    attestations: BTreeMap<MemberId, Sum>,
}

#[derive(Default)]
struct Gathering {
    /// Those who are waited for, with how long after the first third they came the round before.
    expected: BTreeMap<MemberId, Duration>,
    /// Those who were not heard in the two rounds before.
    newcomers: MemberSet,
    heard_at: BTreeMap<MemberId, Duration>,
    /// The first that each has sent. A second is a fork, and is never too late to be looked at.
    signatures: BTreeMap<MemberId, SumSignature>,
    unsent: Vec<(MemberId, Sum, Option<Draft>)>,
    /// When a third had come, and when the first of the unsent did.
    peaked_at: Option<Duration>,
    unsent_since: Duration,
    /// A sum has gone since then, so whoever comes now is a latecomer.
    has_left: bool,
}

/// How soon a round's latecomers should leave, if no later sum takes them along.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Haste {
    /// The round has its quorum, and they would come just as members are signing on it.
    None,
    /// It may be waiting for them.
    #[default]
    Some,
    /// The fleet has hardly a vote to spare.
    Full,
}

/// What a relay has checked, and is to send.
#[derive(Default)]
pub(super) struct Summed {
    pub events: Vec<(CheckedSum, Vec<Draft>)>,
    /// What those were made of, by author.
    pub terms: Vec<(MemberId, Sum)>,
    pub attestations: Vec<CheckedSum>,
    pub forgers: MemberSet,
}

impl Relay {
    /// Takes a member's own event, and says whether it is in time. Only its first is passed on.
    pub fn gather(
        &mut self,
        (now, timing): (Duration, Timing),
        author: MemberId,
        event: &Bundle,
        line: &MemberSet,
    ) -> bool {
        let height = event.height;
        self.line.clone_from(line);
        if !self.rounds.contains_key(&height) {
            self.rounds.insert(height, self.begin(height, timing));
        }
        let (Some(round), [sum]) = (self.rounds.get_mut(&height), &event.sums[..]) else {
            return true;
        };
        if let Entry::Vacant(unheard) = round.heard_at.entry(author) {
            unheard.insert(now);
            if round.unsent.is_empty() {
                round.unsent_since = now;
            }
            let draft =
                event.drafts.iter().find(|draft| Some(draft.hash) == event.sole_event_of(author));
            // Or a liar's body would leave this node once for each subscriber.
            let is_light = |draft: &&Draft| {
                draft.payload_bytes() <= LIGHT_BYTES_MAX
                    && draft.wire_bytes() <= DRAFT_BYTES_MAX
                    && draft.hint.prints.is_empty()
            };
            round.unsent.push((author, sum.clone(), draft.filter(is_light).cloned()));
            round.peaked_at = round
                .peaked_at
                .or((round.heard_at.len() * 3 > round.expected.len()).then_some(now));
        }
        let is_second = *round.signatures.entry(author).or_insert(sum.signature) != sum.signature;
        let is_next_to_go = !round.has_left || self.haste == Haste::Full;
        let is_in_time = (is_next_to_go && !round.newcomers.contains(author)) || is_second;
        if self.rounds.len() > GATHERINGS_MAX {
            self.rounds.pop_first();
        }
        is_in_time
    }

    fn begin(&self, height: Height, timing: Timing) -> Gathering {
        let below =
            |by| self.rounds.get(&Height { round: height.round.checked_sub(by)?, ..height });
        let Some(expected) = below(1).and_then(|below| below.lags(timing)) else {
            let expected = self.line.iter().map(|it| (it, Duration::ZERO)).collect();
            return Gathering { expected, ..Gathering::default() };
        };
        let heard = [1, 2].into_iter().filter_map(below).flat_map(|it| it.heard_at.keys().copied());
        let newcomers = self.line.difference(&heard.collect());
        Gathering { expected, newcomers, ..Gathering::default() }
    }

    pub fn gather_attestation(&mut self, attester: MemberId, attestation: Sum) {
        self.attestations.insert(attester, attestation);
    }

    pub fn keep_attestations(&mut self, may_attest: impl Fn(MemberId, Height) -> bool) {
        self.attestations.retain(|&attester, sum| may_attest(attester, sum.height));
    }

    /// Sums all that is due, and the latecomers of the rounds below it. Nobody is waiting for
    /// rounds below `live`, so theirs may wait for a packet that goes anyway.
    pub fn sum(
        &mut self,
        now: Duration,
        (live, timing): (Height, Timing),
        crypto: &Crypto,
        roster: &Roster,
    ) -> Summed {
        let mut summed = Summed::default();
        let mut is_due = false;
        // The keys of an epoch that has not begun here are not known yet.
        let begun = self.rounds.iter_mut().filter(|(height, _)| height.epoch <= roster.epoch);
        for (&height, round) in begun.rev() {
            let haste = if height >= live { self.haste } else { Haste::Some };
            let is_over = is_due || now >= round.overdue_at(haste, timing);
            is_due |=
                round.due_at((height >= live, haste), timing).is_some_and(|due_at| now >= due_at);
            if !is_due || round.unsent.is_empty() {
                continue;
            }
            let (mut signed, mut drafts) = (Vec::new(), Vec::new());
            let may_go = |it: &mut (MemberId, _, _)| is_over || !round.newcomers.contains(it.0);
            for (author, sum, draft) in round.unsent.extract_if(.., may_go) {
                signed.push((author, sum));
                drafts.extend(draft.map(|draft| (author, draft)));
            }
            (round.has_left, round.unsent_since) = (round.peaked_at.is_some(), now);
            if let Some(total) = add(crypto, roster, &signed, &mut summed.forgers) {
                signed.retain(|(author, _)| !summed.forgers.contains(*author));
                summed.terms.extend(signed);
                let mut hashes = BTreeSet::new();
                drafts.retain(|(author, it)| {
                    !summed.forgers.contains(*author) && hashes.insert(it.hash)
                });
                summed.events.insert(0, (total, drafts.into_iter().map(|(_, it)| it).collect()));
            }
        }
        if is_due {
            let mut signed = Vec::from_iter(std::mem::take(&mut self.attestations));
            signed.retain(|(_, sum)| sum.height.epoch <= roster.epoch);
            // A certificate lists one checkpoint alone, so no other may be added to its sums.
            let subject = |(_, sum): &(MemberId, Sum)| (sum.height, sum.parts[0].0);
            signed.sort_by_key(subject);
            let mut alike =
                Vec::from_iter(signed.chunk_by(|one, other| subject(one) == subject(other)));
            // Each costs every subscriber a check, and a liar can make one up for every round.
            alike.sort_by_key(|same| {
                Reverse(roster.weight_of(&same.iter().map(|it| it.0).collect()))
            });
            for same in alike.into_iter().take(CHECKPOINTS_MAX) {
                summed.attestations.extend(add(crypto, roster, same, &mut summed.forgers));
            }
        }
        summed
    }
}

impl Gathering {
    fn lags(&self, timing: Timing) -> Option<BTreeMap<MemberId, Duration>> {
        let peaked_at = self.peaked_at?;
        let lags = self.heard_at.iter().map(|(&member, at)| (member, at.saturating_sub(peaked_at)));
        Some(lags.filter(|&(_, lag)| lag <= timing.stretch()).collect())
    }

    fn overdue_at(&self, haste: Haste, timing: Timing) -> Duration {
        let is_second = self.has_left && haste == Haste::None;
        self.unsent_since + timing.answer() * if is_second { 4 } else { 1 }
    }

    /// A member that is missing is waited for until a little after its usual time. So a lost packet
    /// costs little, and a slow link is still heard by every relay or by none.
    fn due_at(&self, (is_live, haste): (bool, Haste), timing: Timing) -> Option<Duration> {
        let (since, is_first) = (self.unsent_since, !self.has_left);
        if self.unsent.is_empty() {
            return None;
        }
        let overdue_at = self.overdue_at(haste, timing);
        if self.unsent.iter().all(|(author, ..)| self.newcomers.contains(*author)) {
            return Some(overdue_at);
        }
        let missing =
            self.expected.iter().filter(|(member, _)| !self.heard_at.contains_key(member));
        Some(match (self.peaked_at.filter(|_| is_live), missing.map(|(_, &lag)| lag).max()) {
            (Some(_), None) if is_first => since,
            (Some(peaked_at), Some(lag)) if is_first => {
                let last_at = self.heard_at.values().max().copied().unwrap_or(since);
                (peaked_at + lag).max(last_at.min(peaked_at + timing.stretch())) + timing.hold()
            }
            (Some(_), _) if haste == Haste::Full => since + timing.hold(),
            _ => overdue_at,
        })
    }
}

fn add(
    crypto: &Crypto,
    roster: &Roster,
    signed: &[(MemberId, Sum)],
    forgers: &mut MemberSet,
) -> Option<CheckedSum> {
    let sums: Vec<_> = signed.iter().map(|(_, sum)| sum).collect();
    let Verdicts { mut totals, false_at } = checking::check(crypto, roster, &sums);
    forgers.extend(false_at.into_iter().map(|at| signed[at].0));
    if totals.len() > 1 { Some(crypto.add_sums(&Vec::from_iter(&totals))) } else { totals.pop() }
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::{Hash, Purpose, Round, Timestamp, trial};
    use tidewatch_order::{Body, Hint};

    use super::*;
    use crate::Item;
    use crate::rounds::gossip::Patience;
    use crate::wire::PackedItem;

    const LINE: u16 = 9;
    /// Longer than any wait.
    const LATER: Duration = Duration::from_secs(60);

    struct Rig {
        relay: Relay,
        crypto: Crypto,
        roster: Roster,
        timing: Timing,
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
                timing: Timing::of(Duration::from_millis(600), Patience::default()),
                now: Duration::ZERO,
            }
        }

        fn sign(&self, author: u16, purpose: Purpose, height: Height, content: u8) -> Sum {
            let (key, content) = (trial::member_key(author.into()), Hash([content; 32]));
            self.crypto.sign_sum(&key, MemberId(author), purpose, height, content).into_inner()
        }

        fn event(&self, author: u16, height: Height, hash: u8) -> Bundle {
            let body =
                Body { height, time: Timestamp(0), cites: MemberSet::new(), payload: vec![] };
            let draft = Draft { hash: Hash([hash; 32]), body, hint: Hint::default() };
            Bundle::single(self.sign(author, Purpose::Event, height, hash), draft)
        }

        fn take(&mut self, author: u16, event: &Bundle) -> bool {
            let line = (0..LINE).map(MemberId).collect();
            self.relay.gather((self.now, self.timing), MemberId(author), event, &line)
        }

        /// They all sign the same body.
        fn hear(&mut self, authors: impl IntoIterator<Item = u16>, height: Height) {
            for author in authors {
                self.take(author, &self.event(author, height, 0));
            }
        }

        /// Whatever a relay sends must hold for those that it feeds.
        fn sum(&mut self, after: Duration, live: Round) -> Summed {
            self.now += after;
            let summed =
                self.relay.sum(self.now, (at(live), self.timing), &self.crypto, &self.roster);
            for sum in summed.events.iter().map(|(sum, _)| sum).chain(&summed.attestations) {
                assert!(self.crypto.check_sums(&self.roster, &[sum]).is_some());
            }
            summed
        }
    }

    /// The round of each sum, and how many it lists.
    fn sizes(summed: &Summed) -> Vec<(Round, usize)> {
        summed.events.iter().map(|(sum, _)| (sum.height.round, sum.signers().len())).collect()
    }

    #[test]
    fn a_whole_line_leaves_at_once_as_one_sum_with_each_body_once() {
        let mut rig = Rig::new();
        rig.hear(0..LINE - 1, at(0));
        assert_eq!(sizes(&rig.sum(Duration::ZERO, 0)), []);
        rig.hear([LINE - 1], at(0));
        let summed = rig.sum(Duration::ZERO, 0);
        assert_eq!((sizes(&summed), summed.events[0].1.len()), (vec![(0, 9)], 1));
        assert_eq!(sizes(&rig.sum(LATER, 0)), []);
    }

    #[test]
    fn every_event_leaves_exactly_once_however_few_come_and_however_late() {
        for in_time in 1..LINE {
            let mut rig = Rig::new();
            rig.hear(0..in_time, at(0));
            assert_eq!(sizes(&rig.sum(LATER, 0)), [(0, in_time.into())]);
            rig.hear(0..LINE, at(0));
            assert_eq!(sizes(&rig.sum(LATER, 0)), [(0, (LINE - in_time).into())]);
        }
    }

    #[test]
    fn a_latecomer_goes_with_the_next_round_and_is_not_waited_for_in_it() {
        let mut rig = Rig::new();
        rig.hear(1..LINE, at(0));
        rig.sum(LATER, 0);
        assert!(!rig.take(0, &rig.event(0, at(0), 0)));
        rig.hear(1..LINE, at(1));
        assert_eq!(sizes(&rig.sum(Duration::ZERO, 1)), [(0, 1), (1, 8)]);
    }

    #[test]
    fn a_newcomers_first_event_goes_with_the_next_round_and_its_second_is_waited_for() {
        let mut rig = Rig::new();
        rig.hear(1..LINE, at(0));
        rig.sum(LATER, 0);
        assert!(!rig.take(0, &rig.event(0, at(1), 0)));
        rig.hear(1..LINE, at(1));
        assert_eq!(sizes(&rig.sum(Duration::ZERO, 1)), [(1, 8)]);
        rig.hear(1..LINE, at(2));
        assert_eq!(sizes(&rig.sum(Duration::ZERO, 2)), []);
        rig.hear([0], at(2));
        assert_eq!(sizes(&rig.sum(Duration::ZERO, 2)), [(1, 1), (2, 9)]);
    }

    #[test]
    fn a_forger_is_named_and_neither_its_signature_nor_its_body_is_passed_on() {
        let mut rig = Rig::new();
        let mut forged = rig.event(0, at(0), 1);
        forged.sums[0].signature = rig.sign(0, Purpose::Event, at(0), 2).signature;
        rig.take(0, &forged);
        rig.hear(1..LINE, at(0));
        let summed = rig.sum(LATER, 0);
        assert!(summed.forgers.iter().eq([MemberId(0)]));
        assert_eq!(sizes(&summed), [(0, 8)]);
        assert!(summed.events[0].1.iter().map(|draft| draft.hash).eq([Hash::ZERO]));
    }

    #[test]
    fn only_the_first_branch_of_a_fork_is_passed_on() {
        let mut rig = Rig::new();
        for branch in [1, 2] {
            rig.take(0, &rig.event(0, at(0), branch));
        }
        assert!(rig.sum(LATER, 0).events[0].0.contents_of(MemberId(0)).eq([Hash([1; 32])]));
    }

    #[test]
    fn a_heavy_body_is_left_out_of_the_sum_that_lists_it() {
        let mut rig = Rig::new();
        let mut heavy = rig.event(0, at(0), 1);
        heavy.drafts[0].body.payload = vec![PackedItem::Whole(Item::Bid); LIGHT_BYTES_MAX];
        rig.take(0, &heavy);
        let summed = rig.sum(LATER, 0);
        assert_eq!((sizes(&summed), summed.events[0].1.len()), (vec![(0, 1)], 0));
    }

    #[test]
    fn a_body_with_a_padded_hint_is_left_out_too() {
        for (names, passed_on) in [(8, 1), (100, 0)] {
            let mut rig = Rig::new();
            let mut padded = rig.event(0, at(0), 1);
            padded.drafts[0].hint.named = (0..names).map(|it| (MemberId(it), Hash::ZERO)).collect();
            rig.take(0, &padded);
            assert_eq!(rig.sum(LATER, 0).events[0].1.len(), passed_on);
        }
    }

    #[test]
    fn events_of_an_epoch_whose_keys_are_not_known_here_wait_for_it() {
        let mut rig = Rig::new();
        rig.hear(0..LINE, Height { epoch: 1, round: 0 });
        assert_eq!(sizes(&rig.sum(LATER, 0)), []);
        rig.roster.epoch = 1;
        assert_eq!(sizes(&rig.sum(LATER, 0)), [(0, 9)]);
    }

    #[test]
    fn attestations_to_different_checkpoints_are_not_added_together() {
        let mut rig = Rig::new();
        for (attester, checkpoint) in [(0, 1), (1, 2), (2, 1)] {
            let attestation = rig.sign(attester, Purpose::Attestation, at(0), checkpoint);
            rig.relay.gather_attestation(MemberId(attester), attestation);
        }
        rig.hear(0..LINE, at(0));
        let sums = rig.sum(LATER, 0).attestations;
        assert!(sums.iter().map(|sum| (sum.parts.len(), sum.signers().len())).eq([(1, 2), (1, 1)]));
    }

    #[test]
    fn a_member_can_not_grow_a_relay_by_signing_round_after_round() {
        let mut rig = Rig::new();
        (0..100).for_each(|round| rig.hear([0], at(round)));
        assert_eq!(rig.relay.rounds.len(), GATHERINGS_MAX);
    }
}
