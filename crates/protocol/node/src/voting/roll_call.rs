//! How nodes that have just started get a stalled fleet going, when no nonce can be ordered.
//!
//! A caller spreads a random tag. Each stalled member answers under its signature, with the tag and
//! the heights below which it may hold events of the caller. Once a quorum has answered with nothing
//! that the caller's disk lacks, and the rest have had their time, the caller signs on from its
//! disk. One *message* holds a call and all the answers that its author owes, so that a whole fleet
//! can start at once. A call is repeated until it succeeds, and names those who need not answer
//! again, so a message that goes astray costs seconds and few bytes.
//!
//! When a thousand call at once, repeating each tag in each message would come to 7 MB. So a
//! crowd's first calls are answered with one hash of all their tags, which a caller that heard the
//! same calls can check. One that can't, perhaps because a liar gave out two tags, calls again and
//! is answered by name. But a caller more often lacks a tag because messages are queued or lost,
//! and names would make that worse. So in a large fleet it waits while messages keep coming, and
//! its first repeats are answered as a crowd again.
//!
//! A message also attests to the end of an epoch. Otherwise a fleet that restarts just then could wait
//! for ever: the roll call needs a member with a new key, which can't join without the certificate,
//! whose attestations travel with events that nobody is cleared to sign. In a long stall it attests to
//! any checkpoint that is awaited, since only a certificate brings members to the same floor.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use serde::{Deserialize, Serialize};
use tidewatch_fleet::{
    Crypto, Hash, Height, MemberId, MemberSet, Purpose, Roster, Round, SecretKey, Signature,
    Statement, Timestamp,
};
use tidewatch_mesh::Allowance;
use tidewatch_order::{Fences, Lane};

use super::roll_call_shares::{RollCallShares, Way};
use crate::Attestation;
use crate::agreement::Agreement;

/// How long messages are kept, and calls are worth answering.
pub(crate) const MESSAGE_LIFE: Duration = Duration::from_secs(30);
/// Nodes remember a message for twice as long, so only one that has just started takes a recent
/// replay.
const RECENT: Duration = Duration::from_secs(45);
const SERIAL_UNIT: Duration = Duration::from_millis(50);
/// After a burst, one message in this long. Peers keep only so many of an author's messages at
/// once.
const MESSAGE_INTERVAL: Duration = Duration::from_secs(4);
const MESSAGE_BURST: u32 = 6;
/// A call is repeated after `MESSAGE_INTERVAL` and this many gatherings.
const RECALL_GATHERS: u32 = 4;
/// With no routes to a quorum it is most likely in vain, and may be so for days.
const UNROUTED_INTERVAL: Duration = Duration::from_secs(20);
/// After a quorum has answered, for the rest to, and for any forgotten event to find its way back.
const STRAGGLERS_WAIT: Duration = Duration::from_secs(4);
/// Long enough to have begun catching up with a neighbour that is truly ahead.
const CATCH_UP_WAIT: Duration = Duration::from_secs(20);
/// Between messages, for each voter: a big fleet's answers go in fewer, fuller messages.
const GATHER_PER_VOTER: Duration = Duration::from_millis(6);
const GATHER_MIN: Duration = Duration::from_millis(200);
/// For each so many members, a caller repeats once before it asks to be answered by name.
const MEMBERS_PER_CROWD_CALL: usize = 768;
/// A call is not repeated while each gathering brings news of one member in so many. Liars have
/// each one tag and one answer to give, so they can put a repeat off for ten gatherings at most.
const BUSY_ONE_IN: usize = 16;
/// Fewer callers than this are answered by name.
const CROWD_MIN: usize = 16;
/// Of one caller, the tags that may await an answer. All but one are of its earlier starts.
const TAGS_OWED_MAX: usize = 16;
/// Between looks at the crowds whose tags were not all known.
const REREAD_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollCallMessage {
    pub author: MemberId,
    /// Tells this message from its author's others. It is when it was said, by its own clock.
    pub serial: u32,
    pub call: Option<Call>,
    /// The author has forgotten the events below this, so the caller may have signed any of them.
    pub floor: Height,
    pub answers: Vec<Answer>,
    pub crowds: Vec<Crowd>,
    pub attestation: Option<Attestation>,
    pub signature: Signature,
}

/// So an offer shows whether a message may be a replay. It wraps in 7 years.
fn serial_at(wall: Timestamp) -> u32 {
    (wall.0 / SERIAL_UNIT.as_millis() as u64) as u32
}

/// A few seconds ahead, in case every start finds the clock at the same time.
pub(crate) fn first_serial(wall: Timestamp, rng: &mut impl Rng) -> u32 {
    serial_at(wall).wrapping_add(rng.random::<u32>() % 256)
}

/// Messages that are not have shares and rates of their own. So a wrong clock silences nobody.
pub(crate) fn is_recent(serial: u32, wall: Timestamp) -> bool {
    SERIAL_UNIT * (serial_at(wall).wrapping_sub(serial) as i32).unsigned_abs() <= RECENT
}

pub type Tag = [u8; 4];

/// For each lane, how many rounds from the floor have all of a caller's events that an author holds.
pub type Roll = [Round; Lane::ALL.len()];

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    pub tag: Tag,
    /// It wants to be answered by name.
    pub is_repeat: bool,
    /// Those who have answered to the caller's satisfaction.
    pub heard: MemberSet,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub caller: MemberId,
    pub tag: Tag,
    pub rounds: Roll,
}

/// One answer to many callers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crowd {
    pub callers: MemberSet,
    pub tags: Hash,
    pub rounds: Roll,
}

impl RollCallMessage {
    pub fn digest(&self) -> Hash {
        Hash::of(
            "word",
            &(
                self.author,
                self.serial,
                &self.call,
                self.floor,
                &self.answers,
                &self.crowds,
                self.attestation,
            ),
        )
    }

    pub(crate) fn verify(&self, crypto: &Crypto, roster: &Roster) -> bool {
        let statement = |key| Statement {
            key,
            purpose: Purpose::Notice,
            digest: self.digest(),
            signature: self.signature,
        };
        self.answers.len() + self.crowds.len() * CROWD_MIN <= roster.members.len()
            && roster
                .get(self.author)
                .is_some_and(|author| author.weight > 0 && crypto.verify(&statement(author.key)))
    }
}

/// A call that has not been answered yet.
struct Owed {
    tag: Tag,
    is_repeat: bool,
    /// It was said just now by our clock, and so is no hoarded one.
    is_recent: bool,
    heard_at: Duration,
}

impl Owed {
    fn turn(&self, answered: Option<&Tag>) -> (bool, Tag) {
        (Some(&self.tag) <= answered, self.tag)
    }
}

pub(crate) struct RollCall {
    pub shares: RollCallShares,
    me: MemberId,
    tag: Tag,
    serial: u32,
    spoke_at: Option<Duration>,
    called_at: Option<Duration>,
    calls: usize,
    /// How many tags and answers had come when a repeat was last put off, and until when that was.
    put_off: (usize, Duration),
    messages: Allowance,
    /// Each member's latest, and ours.
    tags: BTreeMap<MemberId, Tag>,
    /// Nothing tells a replayed call from a new one, so each tag of a caller gets its turn.
    owed: BTreeMap<MemberId, Vec<Owed>>,
    /// The tag of each caller that was last answered. Turns go up from it, and round.
    answered: BTreeMap<MemberId, Tag>,
    /// By author, the crowd that we are in, until its hash is seen to cover our tag. Each says whether
    /// the hash has been found to be of other tags than are here.
    unread: BTreeMap<MemberId, (Height, Crowd, bool)>,
    reread_at: Duration,
    /// For each member that has answered, its floor and our events above that.
    answers: BTreeMap<MemberId, (Height, Roll)>,
    quorum_at: Option<Duration>,
    /// Since when there have been routes to a quorum.
    in_reach_since: Option<Duration>,
    /// Since when a neighbour has said that it is ahead.
    behind_since: Option<Duration>,
}

impl RollCall {
    pub fn new(me: MemberId, tag: Tag, serial: u32) -> RollCall {
        RollCall {
            shares: RollCallShares::default(),
            me,
            tag,
            serial,
            spoke_at: None,
            called_at: None,
            calls: 0,
            put_off: (0, Duration::ZERO),
            messages: Allowance::default(),
            tags: BTreeMap::from([(me, tag)]),
            owed: BTreeMap::new(),
            answered: BTreeMap::new(),
            unread: BTreeMap::new(),
            reread_at: Duration::ZERO,
            answers: BTreeMap::new(),
            quorum_at: None,
            in_reach_since: None,
            behind_since: None,
        }
    }

    pub fn hear(&mut self, now: Duration, message: &RollCallMessage) {
        if let Some(call) = message.call.as_ref().filter(|_| message.author != self.me) {
            if self.tags.insert(message.author, call.tag).is_some_and(|last| last != call.tag) {
                self.unread.values_mut().for_each(|(.., is_foreign)| *is_foreign = false);
            }
            if !call.heard.contains(self.me) {
                let owed = self.owed.entry(message.author).or_default();
                let apart = (self.serial.wrapping_sub(message.serial) as i32).unsigned_abs();
                let is_recent = SERIAL_UNIT * apart <= RECENT;
                let Call { tag, is_repeat, .. } = *call;
                let new = Owed { tag, is_repeat, is_recent, heard_at: now };
                if let Some(same) = owed.iter_mut().find(|it| it.tag == call.tag) {
                    (same.is_repeat, same.heard_at) = (same.is_repeat || call.is_repeat, now);
                } else {
                    // In the order of their coming, a replayer could always be first.
                    let answered = self.answered.get(&message.author);
                    owed.push(new);
                    owed.sort_by_key(|it| (!it.is_recent, it.turn(answered)));
                    owed.truncate(TAGS_OWED_MAX);
                }
            }
        }
        if let Some(answer) =
            message.answers.iter().find(|answer| (answer.caller, answer.tag) == (self.me, self.tag))
        {
            self.answers.insert(message.author, (message.floor, answer.rounds));
            self.unread.remove(&message.author);
        } else if let Some(crowd) =
            message.crowds.iter().find(|crowd| crowd.callers.contains(self.me))
        {
            self.unread.insert(message.author, (message.floor, crowd.clone(), false));
        }
    }

    fn read_crowds(&mut self, now: Duration) {
        if now >= self.reread_at {
            self.reread_at = now + REREAD_INTERVAL;
            let known = MemberSet::from_iter(self.tags.keys().copied());
            let is_ours = |_: &_, (_, crowd, is_foreign): &mut (_, Crowd, bool)| {
                !*is_foreign && crowd.callers.is_subset(&known) && {
                    *is_foreign = hash_of(&self.tags, &crowd.callers) != crowd.tags;
                    !*is_foreign
                }
            };
            self.answers.extend(
                self.unread
                    .extract_if(.., is_ours)
                    .map(|(by, (floor, it, _))| (by, (floor, it.rounds))),
            );
        }
    }

    fn answer(&mut self, agreement: &Agreement) -> (Vec<Answer>, Vec<Crowd>) {
        let (mut alike, mut tags) = (BTreeMap::<(Roll, bool), MemberSet>::new(), BTreeMap::new());
        for (&caller, owed) in &mut self.owed {
            owed.sort_by_key(|it| it.turn(self.answered.get(&caller)));
            let Owed { tag, is_repeat, .. } = owed.remove(0);
            self.answered.insert(caller, tag);
            tags.insert(caller, tag);
            let (held, floor) = (agreement.view.roll_of(caller), agreement.floor().round);
            let roll = Lane::ALL.map(|lane| held.of(lane).round.saturating_sub(floor));
            alike.entry((roll, is_repeat)).or_default().insert(caller);
        }
        self.owed.retain(|_, owed| !owed.is_empty());
        let (mut answers, mut crowds) = (Vec::new(), Vec::new());
        for ((rounds, is_repeat), callers) in alike {
            if is_repeat || callers.len() < CROWD_MIN {
                answers.extend(callers.iter().map(|caller| Answer {
                    caller,
                    tag: tags[&caller],
                    rounds,
                }));
            } else {
                crowds.push(Crowd { tags: hash_of(&tags, &callers), callers, rounds });
            }
        }
        (answers, crowds)
    }

    pub fn note_routes(&mut self, now: Duration, reach_a_quorum: bool) {
        self.in_reach_since = reach_a_quorum.then(|| self.in_reach_since.unwrap_or(now));
    }

    /// An island that returns to a running fleet would flood it with calls that nobody answers. But
    /// a neighbour that says it is ahead may be lying, so that only puts the call off. So does a
    /// lack of routes to a quorum, until the stall `is_long`: the quorum may lie beyond their few hops.
    pub fn is_worth_calling(&mut self, now: Duration, is_long: bool, is_behind: bool) -> bool {
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
        let since = self.in_reach_since.or(is_long.then_some(self.behind_since.unwrap_or(now)));
        since.is_some_and(|since| !is_behind || now >= since + CATCH_UP_WAIT)
    }

    /// Keeps the serial up with the clock. It never goes back.
    pub fn keep_time(&mut self, wall: Timestamp) {
        let behind = serial_at(wall).wrapping_sub(self.serial) as i32;
        self.serial = self.serial.wrapping_add(behind.max(0) as u32);
    }

    /// The next message to spread, if one is due. A caller gives the fences that it would sign
    /// from.
    pub fn speak(
        &mut self,
        now: Duration,
        key: &SecretKey,
        agreement: &Agreement,
        calling: Option<Fences>,
        attest: impl FnOnce() -> Option<Attestation>,
    ) -> Option<RollCallMessage> {
        let members = agreement.roster().members.len();
        let gather = gather(members);
        if self.spoke_at.is_some_and(|spoke_at| now < spoke_at + gather)
            || self.messages.debt(now) > MESSAGE_INTERVAL * MESSAGE_BURST
        {
            return None;
        }
        self.owed.retain(|_, owed| {
            owed.retain(|it| now < it.heard_at + MESSAGE_LIFE);
            !owed.is_empty()
        });
        if !self.shares.may_speak(now, self.me, members) {
            // Answers to a big fleet's liars can take longer to pay for than a call lasts.
            self.owed.values_mut().flatten().for_each(|it| it.heard_at = now);
            return None;
        }
        let interval =
            if self.in_reach_since.is_some() { MESSAGE_INTERVAL } else { UNROUTED_INTERVAL };
        let is_due = self.called_at.is_none_or(|at| now >= at + interval + gather * RECALL_GATHERS);
        let is_due = !self.is_still_hearing(now, members) && is_due;
        let call = calling.filter(|_| is_due).map(|from| Call {
            tag: self.tag,
            is_repeat: self.calls > members / MEMBERS_PER_CROWD_CALL,
            heard: self.content(from),
        });
        let attestation = if is_due { attest() } else { None };
        if call.is_none() && attestation.is_none() && self.owed.is_empty() {
            return None;
        }
        let (answers, crowds) = self.answer(agreement);
        self.serial = self.serial.wrapping_add(1);
        self.spoke_at = Some(now);
        self.messages.spend(now, MESSAGE_INTERVAL);
        if call.is_some() || attestation.is_some() {
            (self.called_at, self.calls) = (Some(now), self.calls + 1);
        }
        let mut message = RollCallMessage {
            author: self.me,
            serial: self.serial,
            call,
            floor: agreement.floor(),
            answers,
            crowds,
            attestation,
            signature: Signature([0; 64]),
        };
        message.signature = agreement.crypto.sign(key, Purpose::Notice, message.digest());
        self.shares.take(now, (&message, Way::Direct), members);
        Some(message)
    }

    /// Whether the last call's messages are still coming in, as they do for long on a slow
    /// processor.
    fn is_still_hearing(&mut self, now: Duration, members: usize) -> bool {
        let heard = self.tags.len() + self.answers.len() + self.unread.len();
        let is_large = members >= MEMBERS_PER_CROWD_CALL;
        if is_large && self.calls > 0 && heard >= self.put_off.0 + members / BUSY_ONE_IN {
            self.put_off = (heard, now + gather(members));
        }
        now < self.put_off.1
    }

    /// This node, and those who hold no event of its own beyond `fences`, and have forgotten none there.
    fn content(&self, fences: Fences) -> MemberSet {
        let content = self.answers.iter().filter(|&(_, &(floor, roll))| {
            let below = |rounds| Height { round: floor.round.saturating_add(rounds), ..floor };
            Lane::ALL.into_iter().zip(roll).all(|(lane, rounds)| below(rounds) <= fences.of(lane))
        });
        content.map(|(&member, _)| member).chain([self.me]).collect()
    }

    /// Whether the roll call allows signing from `fences` on.
    pub fn allows(&mut self, now: Duration, roster: &Roster, fences: Fences) -> bool {
        self.read_crowds(now);
        let weight = roster.weight_of(&self.content(fences));
        self.quorum_at = (weight >= roster.quorum()).then(|| self.quorum_at.unwrap_or(now));
        weight == roster.total_weight()
            || self.quorum_at.is_some_and(|quorum_at| now >= quorum_at + STRAGGLERS_WAIT)
    }
}

/// The least time between a member's messages. One message from each member takes about that long
/// to spread.
pub(crate) fn gather(members: usize) -> Duration {
    GATHER_MIN.max(GATHER_PER_VOTER * members as u32)
}

fn hash_of(tags: &BTreeMap<MemberId, Tag>, callers: &MemberSet) -> Hash {
    Hash::of("tags", &callers.iter().map(|caller| tags.get(&caller)).collect::<Vec<_>>())
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::trial;

    use super::*;

    #[test]
    fn a_neighbour_that_says_it_is_ahead_puts_a_call_off_but_not_for_ever() {
        let (mut roll_call, at) = (RollCall::new(MemberId(0), [7; 4], 0), Duration::from_secs(100));
        assert!(!roll_call.is_worth_calling(Duration::ZERO, false, false));
        assert!(roll_call.is_worth_calling(at, true, false));
        assert!(!roll_call.is_worth_calling(at, true, true));
        assert!(roll_call.is_worth_calling(at + CATCH_UP_WAIT, true, true));
    }

    #[test]
    fn a_member_that_may_hold_an_event_which_the_disk_lacks_does_not_count_in_any_lane() {
        let (roster, tag) = (trial::genesis(&[1; 4]).roster(), [7; 4]);
        let at = |round| Height { epoch: 0, round };
        for lane in Lane::ALL {
            let mut roll_call = RollCall::new(MemberId(0), tag, 0);
            for (author, rounds) in [(1, 2), (2, 3)] {
                let rounds = Lane::ALL.map(|it| if it == lane { rounds } else { 0 });
                let answers = vec![Answer { caller: MemberId(0), tag, rounds }];
                let message =
                    RollCallMessage { call: None, floor: at(8), answers, ..call(author, tag) };
                roll_call.hear(Duration::ZERO, &message);
            }
            let mut allows = |last_signed| {
                let mut from = Fences::default();
                Lane::ALL.into_iter().for_each(|it| from.pass(it, at(7)));
                from.pass(lane, at(last_signed));
                [Duration::ZERO, STRAGGLERS_WAIT].map(|now| roll_call.allows(now, &roster, from))
            };
            assert_eq!(allows(9), [false, false]);
            assert_eq!(allows(10), [false, true]);
        }
    }

    fn call(author: u16, tag: Tag) -> RollCallMessage {
        RollCallMessage {
            author: MemberId(author),
            serial: 0,
            call: Some(Call { tag, is_repeat: true, heard: MemberSet::new() }),
            floor: Height::default(),
            answers: Vec::new(),
            crowds: Vec::new(),
            attestation: None,
            signature: Signature([0; 64]),
        }
    }

    /// Whether member 0 answers `tag` within three minutes, if it hears these messages in each
    /// second.
    fn is_answered(
        members: usize,
        tag: Tag,
        roll_call_messages_at: impl Fn(u64) -> Vec<RollCallMessage>,
    ) -> bool {
        let agreement =
            Agreement::found(Crypto::new(Hash::ZERO), &trial::genesis(&vec![1; members]));
        let (mut node, key) = (RollCall::new(MemberId(0), [0; 4], 0), trial::member_key(0));
        (0..180).any(|second| {
            let now = Duration::from_secs(second);
            roll_call_messages_at(second).iter().for_each(|message| node.hear(now, message));
            let message = node.speak(now, &key, &agreement, None, || None);
            message.is_some_and(|message| message.answers.iter().any(|answer| answer.tag == tag))
        })
    }

    #[test]
    fn a_call_is_answered_between_replays_of_its_members_earlier_ones() {
        let messages = |_| Vec::from([1, 7, 2].map(|tag| call(1, [tag; 4])));
        assert!(is_answered(4, [7; 4], messages));
    }

    /// Forty of them come before it in every second, and are an hour old.
    fn is_answered_among_hoarded_calls(serial: u32) -> bool {
        let hoarded =
            |tag| RollCallMessage { serial: 0u32.wrapping_sub(72_000), ..call(1, [tag; 4]) };
        [7, 120, 200].into_iter().all(|tag| {
            let (own, others) =
                (RollCallMessage { serial, ..call(1, [tag; 4]) }, (100..120).chain(121..141));
            is_answered(4, [tag; 4], |_| others.clone().map(hoarded).chain([own.clone()]).collect())
        })
    }

    #[test]
    fn a_call_is_answered_between_replays_from_forty_earlier_starts() {
        assert!(is_answered_among_hoarded_calls(0));
    }

    #[test]
    fn a_call_is_answered_between_replays_though_its_members_clock_is_ten_minutes_out() {
        assert!(is_answered_among_hoarded_calls(12_000), "it is never answered");
    }

    #[test]
    fn a_call_is_not_forgotten_while_answers_to_liars_have_used_up_the_share() {
        for called_at in [50, 60, 70] {
            let messages = |second| {
                let own = (second == called_at).then(|| call(1, [7; 4]));
                (667..1000).map(|liar| call(liar, [1; 4])).chain(own).collect()
            };
            assert!(is_answered(1000, [7; 4], messages), "called at {called_at}");
        }
    }

    const MEMBERS: u16 = 24;

    /// Everyone calls, and then everyone answers. Gives the answers.
    fn answers_to_all(agreement: &Agreement, nodes: &mut [RollCall]) -> Vec<RollCallMessage> {
        let mut messages = Vec::new();
        for now in [0, 1].map(Duration::from_secs) {
            let speak = |node: &mut RollCall| {
                let key = trial::member_key(node.me.index());
                node.speak(now, &key, agreement, Some(Fences::default()), || None)
            };
            messages = nodes.iter_mut().filter_map(speak).collect();
            nodes
                .iter_mut()
                .for_each(|node| messages.iter().for_each(|message| node.hear(now, message)));
        }
        messages
    }

    #[test]
    fn an_answer_to_a_crowd_clears_its_callers_and_not_one_that_has_started_again() {
        let agreement =
            Agreement::found(Crypto::new(Hash::ZERO), &trial::genesis(&[1; MEMBERS as usize]));
        let mut nodes: Vec<_> =
            (0..MEMBERS).map(|id| RollCall::new(MemberId(id), [id as u8; 4], 0)).collect();
        let answers = answers_to_all(&agreement, &mut nodes);
        assert!(
            answers.iter().all(|message| message.answers.is_empty() && message.crowds.len() == 1)
        );

        let mut restarted = RollCall::new(MemberId(0), [0xff; 4], 0);
        restarted.tags.extend(nodes[0].tags.iter().skip(1));
        answers.iter().for_each(|message| restarted.hear(Duration::ZERO, message));
        for now in [2, 20].map(Duration::from_secs) {
            assert!(nodes[0].allows(now, agreement.roster(), Fences::default()));
            assert!(!restarted.allows(now, agreement.roster(), Fences::default()));
        }
    }

    /// When a member of 1,000 calls, and whether it then asks to be answered by name, if so many new
    /// callers are heard in each second.
    fn calls_among_a_thousand(heard_a_second: u16) -> Vec<(u64, bool)> {
        let agreement = Agreement::found(Crypto::new(Hash::ZERO), &trial::genesis(&[1; 1000]));
        let (mut node, key) = (RollCall::new(MemberId(0), [0; 4], 0), trial::member_key(0));
        node.note_routes(Duration::ZERO, true);
        let mut callers = (1..1000).map(|author| {
            let call = Call { tag: [1; 4], is_repeat: false, heard: MemberSet::new() };
            RollCallMessage { call: Some(call), ..self::call(author, [1; 4]) }
        });
        let calls = (0..200).filter_map(|second| {
            let now = Duration::from_secs(second);
            callers
                .by_ref()
                .take(heard_a_second.into())
                .for_each(|message| node.hear(now, &message));
            let message = node.speak(now, &key, &agreement, Some(Fences::default()), || None)?;
            Some((second, message.call?.is_repeat))
        });
        calls.take(3).collect()
    }

    #[test]
    fn a_large_fleets_call_is_repeated_once_for_a_crowds_answer_before_it_asks_for_names() {
        assert_eq!(calls_among_a_thousand(0), [(0, false), (28, false), (56, true)]);
    }

    #[test]
    fn a_large_fleets_call_is_not_repeated_while_roll_call_messages_pour_in_but_a_trickle_does_not_hold_it()
     {
        assert!(calls_among_a_thousand(20)[1].0 >= 50);
        assert!(calls_among_a_thousand(1)[1].0 < 35);
    }

    #[test]
    fn a_crowd_that_was_hashed_with_another_tag_of_a_member_is_read_once_that_tag_comes() {
        let agreement =
            Agreement::found(Crypto::new(Hash::ZERO), &trial::genesis(&[1; MEMBERS as usize]));
        let mut nodes: Vec<_> =
            (0..MEMBERS).map(|id| RollCall::new(MemberId(id), [id as u8; 4], 0)).collect();
        let answers = answers_to_all(&agreement, &mut nodes);
        let mut node = RollCall::new(MemberId(0), [0; 4], 0);
        node.tags.clone_from(&nodes[0].tags);
        node.hear(Duration::ZERO, &call(5, [0xff; 4]));
        answers.iter().for_each(|message| node.hear(Duration::ZERO, message));
        let allows = |node: &mut RollCall, second| {
            node.allows(Duration::from_secs(second), agreement.roster(), Fences::default())
        };
        assert!(!allows(&mut node, 2) && !allows(&mut node, 20));
        node.hear(Duration::from_secs(20), &call(5, [5; 4]));
        assert!(allows(&mut node, 21));
    }
}
