//! Whom to ask for what this node [needs](super::needs), and how often.
//!
//! It first asks those who should have a thing. That rests on what nobody signed, so it then asks the
//! other neighbours too, whatever they have claimed. Asking slows as a need lasts, since a stall may
//! go on for days on a thin link.
//!
//! Behind all that, a need that has twice gone unmet has its whole round asked for, on a stream, and
//! again each time that it has lasted twice as long.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tidewatch_fleet::{Height, MemberId, MemberSet};

use super::Surroundings;
use super::answers::ANSWER_BYTES;
use super::needs::{Need, Why};

/// A member that is short swaps totals with so many. In a torn grid they are short too, of other lines.
const SWAP_PARTNERS: usize = 6;
/// For anything else, since one of them may be lying or lose the packet.
const ASKED_AT_ONCE: usize = 2;
/// The wait between askings doubles after each so many.
const ASKS_PER_DOUBLING: u32 = 3;
/// After so many askings with no answer at all, it asks for whole rounds without waiting.
const IN_VAIN_MAX: u32 = 12;
/// A large fleet's whole round would fill a faded link, so it is asked for only with this asking.
const LARGE_ROUND_AFTER_ASKS: u32 = 5;
const WAIT_MAX: Duration = Duration::from_secs(12);
/// Liars can make hundreds of needs, and the link must still carry the round.
const WANTS_PER_TICK_MAX: usize = 24;
/// An answer is taken for so long, which allows for the slowest link.
const ANSWER_WAIT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Asking {
    asked: BTreeMap<(Height, Why), Asked>,
    awaited: BTreeMap<(Height, MemberId), Awaited>,
    /// On how many ticks it has asked since a want was last answered by itself. Many wants at once count as
    /// one, since none has had time to be answered.
    in_vain: u32,
}

/// What a neighbour may still send in answer to the wants for one round.
#[derive(Default)]
struct Awaited {
    answers: u32,
    /// An answer may come as many lines, each of which looks like a push.
    line_bytes: usize,
    until: Duration,
}

#[derive(Default)]
struct Asked {
    count: u32,
    again_at: Duration,
    peers: MemberSet,
    /// Those who have been asked for the whole round.
    for_round: MemberSet,
}

pub(super) struct Question {
    pub need: Need,
    pub peers: Vec<MemberId>,
    pub is_first: bool,
    /// Who is to be asked for all of the need's round.
    pub whole: Option<MemberId>,
}

impl Asking {
    /// Says whether an answer was awaited.
    pub fn answered(&mut self, peer: MemberId, height: Height) -> bool {
        let awaited = self.awaited.get_mut(&(height, peer)).filter(|it| it.answers > 0);
        awaited.map(|it| it.answers -= 1).is_some()
    }

    /// Counts a line of round blocks as part of an answer, if the answers that are awaited have
    /// room for it.
    pub fn take_line(&mut self, peer: MemberId, height: Height, bytes: usize) -> bool {
        let awaited = self.awaited.get_mut(&(height, peer)).filter(|it| it.line_bytes >= bytes);
        awaited.map(|it| it.line_bytes -= bytes).is_some()
    }

    pub fn await_answer(&mut self, now: Duration, peer: MemberId, height: Height) {
        let awaited = self.awaited.entry((height, peer)).or_default();
        // A want for round blocks may be answered again, when its round has a quorum there.
        (awaited.answers, awaited.until) = (awaited.answers + 2, now + ANSWER_WAIT);
        awaited.line_bytes += ANSWER_BYTES;
    }

    pub fn awaits(&self, peer: MemberId, height: Height) -> bool {
        self.awaited.contains_key(&(height, peer))
    }

    pub fn wants_work(&mut self) {
        self.in_vain = 0;
    }

    /// A new neighbour may have all that the others lack.
    pub fn hasten(&mut self) {
        for asked in self.asked.values_mut().filter(|it| it.count > ASKS_PER_DOUBLING) {
            (asked.count, asked.again_at) = (ASKS_PER_DOUBLING, Duration::ZERO);
        }
    }

    pub fn questions(
        &mut self,
        (now, floor): (Duration, Height),
        mut needs: Vec<Need>,
        around: &Surroundings,
        rng: &mut impl Rng,
    ) -> Vec<Question> {
        self.awaited.retain(|_, it| it.answers > 0 && now < it.until);
        self.asked.retain(|&(height, _), it| height >= floor && now < it.again_at + ANSWER_WAIT);
        needs.retain(|need| now >= need.due_at);
        needs.sort_by_key(|need| {
            let asked = self.asked.get(&(need.height, need.why));
            (
                matches!(need.why, Why::Idle(..)),
                asked.map(|it| it.again_at),
                usize::MAX - need.holders.len(),
            )
        });
        let (mut questions, mut room) = (Vec::new(), WANTS_PER_TICK_MAX);
        let mut has_asked = false;
        for need in needs {
            if room == 0 {
                break;
            }
            let asked = self.asked.entry((need.height, need.why)).or_default();
            let is_optional = matches!(
                need.why,
                Why::Idle(..) | Why::Differs | Why::Undecided | Why::Mentions(_)
            );
            if now < asked.again_at || is_optional && asked.count >= 2 {
                continue;
            }
            let peers = asked.choose(&need, around, rng);
            let doublings =
                if need.is_bulky() { asked.count + 1 } else { asked.count / ASKS_PER_DOUBLING };
            let wait = around.timing.answer() * (1 << doublings.min(8));
            (asked.count, asked.again_at) = (asked.count + 1, now + wait.min(WAIT_MAX));
            room = room.saturating_sub(peers.len());
            // Its author may be dark.
            let may_not_exist = matches!(need.why, Why::CandidateBlock(_));
            has_asked |= !is_optional && !may_not_exist;
            let is_failing = match asked.count {
                _ if may_not_exist => false,
                ..LARGE_ROUND_AFTER_ASKS if need.is_of_large_fleet => false,
                1 => self.in_vain > IN_VAIN_MAX && !is_optional && !around.is_lean,
                count => count > 2 && (count - 1).is_power_of_two(),
            };
            let whole = is_failing.then(|| asked.choose_for_round(&need, around, rng)).flatten();
            let is_first = asked.count == 1;
            for peer in peers.iter().copied().chain(whole) {
                self.await_answer(now, peer, need.height);
            }
            questions.push(Question { need, peers, is_first, whole });
        }
        self.in_vain = self.in_vain.saturating_add(has_asked.into());
        questions
    }
}

impl Asked {
    /// A neighbour that has left a round behind need not hold all of it.
    fn choose_for_round(
        &mut self,
        need: &Need,
        around: &Surroundings,
        rng: &mut impl Rng,
    ) -> Option<MemberId> {
        let ahead = around.holders(Height { round: need.height.round + 1, ..need.height });
        let rank = |&it: &MemberId| {
            (self.for_round.contains(it), !need.holders.contains(it), rng.random::<u32>())
        };
        ahead.into_iter().min_by_key(rank).inspect(|&it| _ = self.for_round.insert(it))
    }

    fn choose(&mut self, need: &Need, around: &Surroundings, rng: &mut impl Rng) -> Vec<MemberId> {
        let neighbours = around.mesh.responsive();
        if neighbours.is_subset(&self.peers) {
            self.peers = MemberSet::new();
        }
        let untried = neighbours.difference(&self.peers);
        let count = match need.why {
            _ if around.is_lean || self.count > 3 * ASKS_PER_DOUBLING => 1,
            Why::Idle(..) => 1,
            Why::Short if self.count == 0 && !need.is_bulky() => {
                SWAP_PARTNERS.min(neighbours.len() / 4).max(ASKED_AT_ONCE)
            }
            _ => ASKED_AT_ONCE,
        };
        let likely = need.holders.intersection(&untried).difference(&around.shunned);
        let mut peers = likely.iter().filter(|&it| !around.is_thin(it)).choose_multiple(rng, count);
        peers.extend(
            likely
                .iter()
                .filter(|&it| around.is_thin(it))
                .choose_multiple(rng, count - peers.len()),
        );
        if !matches!(need.why, Why::Idle(..) | Why::Differs) {
            let above = Height { round: need.height.round + 1, ..need.height };
            for height in [above, need.height] {
                let mut level = around.holders(height);
                level.retain(|it| untried.contains(*it) && !peers.contains(it));
                peers.extend(level.choose_multiple(rng, count - peers.len()));
            }
            if self.count >= 2 || peers.is_empty() {
                peers.extend(untried.iter().filter(|it| !peers.contains(it)).choose(rng));
            }
        }
        self.peers.extend(peers.iter().copied());
        peers
    }
}
