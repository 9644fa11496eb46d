//! The way out of a stall that depends on nobody's word.
//!
//! Everything else in gossip is steered by things that nobody signed: hints, mentions, claimed
//! frontiers, the citations of unread drafts. None of those can put a false event in the DAG, but a
//! lie in one may keep a true event out. So a node that has gone a while without a new round also
//! asks every neighbour in turn, whatever it has claimed, for the events of that round *whole*:
//! with all their payload, the hash of every parent, and a sum that holds as it is.
//!
//! Such an event proves itself before any parent is here, since the signed hash covers the parents'.
//! Those that are lacking are then asked for by hash, of the same neighbour, which holds them if it is
//! honest. An *inquiry* keeps only its own questions, so a liar can spoil its own and no other.
//!
//! It is slow, and a stall may last for days on a thin link. A neighbour with nothing new answers in
//! a few bytes, inquiries grow rarer as a stall goes on, and answers are paced by their size.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tidewatch_fleet::{Crypto, Hash, Height, MemberId, MemberSet, Sum, codec};
use tidewatch_mesh::Class;
use tidewatch_order::{Dag, parents_digest};

use super::bundle::{NAME_BYTES, NAMES_MAX};
use super::inbox::{Admitted, Inbox};
use super::{Bundle, Draft, response};
use crate::agreement::Agreement;
use crate::rounds::message::Sought;
use crate::wire::{Message, Post};
use crate::{DATAGRAM_BYTES_MAX, Lane, Payload};

/// For a round that is overdue. Repair has had several tries by then.
const PATIENCE: Duration = Duration::from_secs(4);
/// Between one inquiry and the next: one part in so many of the stall so far, within these limits.
const BACK_OFF: u32 = 16;
const INTERVALS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(16)];
/// Answers may take one part in this many of the downlink.
const LINK_ONE_IN: u32 = 8;
/// It holds up no other inquiry, so it can allow for the slowest link.
const ANSWER_WAIT: Duration = Duration::from_secs(30);
/// In one inquiry: down to a floor and up again. Liars can sign branches without end.
const QUESTIONS_MAX: usize = 128;
/// In one question. The child is asked for again, and then shows what else it lacks.
const PARENTS_MAX: usize = 64;
/// In one answer, since each takes a check of its own.
const SUMS_MAX: usize = 16;
/// An answer ends with the first sum or body that takes it past this, beside one list of parents.
const ANSWER_BYTES: usize = 32 * 1024;

type Question = (Height, Sought);

#[derive(Default)]
pub(super) struct SlowPath {
    /// Whose turn is next comes first.
    inquiries: VecDeque<Inquiry>,
    /// When each member's last inquiry began. It outlasts a link.
    begun_at: BTreeMap<MemberId, Duration>,
    begin_at: Duration,
    /// Answers that have come, or are expected, and that their share of the link has yet to pay for.
    owed_bytes: f64,
    paid_at: Duration,
    /// Each neighbour's latest question to this node.
    asked: BTreeMap<MemberId, Question>,
}

struct Inquiry {
    peer: MemberId,
    /// Each is for parents of an event that the one before it brought.
    questions: Vec<Question>,
    count: usize,
    asked_at: Option<Duration>,
    answer: Option<Bundle>,
}

/// What the asking goes by.
pub(super) struct Stall<'a> {
    /// For how long the next round has been overdue.
    pub lasted: Option<Duration>,
    pub neighbours: &'a MemberSet,
    pub down_bits_s: u64,
}

impl SlowPath {
    pub fn unlink(&mut self, peer: MemberId) {
        self.inquiries.retain(|it| it.peer != peer);
        self.asked.remove(&peer);
    }

    /// The next question, if one is due, and whom it is for.
    pub fn ask(
        &mut self,
        (now, me): (Duration, MemberId),
        dag: &Dag<Payload>,
        stall: Stall,
    ) -> Option<(MemberId, Message)> {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.paid_at, now));
        let paid = elapsed.as_secs_f64() * stall.down_bits_s as f64 / f64::from(8 * LINK_ONE_IN);
        self.owed_bytes = (self.owed_bytes - paid).max(0.0);
        let Some(lasted) = stall.lasted.filter(|&lasted| lasted >= PATIENCE) else {
            self.inquiries.clear();
            return None;
        };
        self.inquiries.retain(|it| it.asked_at.is_none_or(|at| now < at + ANSWER_WAIT));
        if self.owed_bytes > 0.0 {
            return None;
        }
        if now >= self.begin_at {
            self.begin_at = now + (lasted / BACK_OFF).clamp(INTERVALS[0], INTERVALS[1]);
            self.begin((now, me), dag, stall.neighbours);
        }
        let next = self.inquiries.iter().position(|it| it.asked_at.is_none())?;
        let mut inquiry = self.inquiries.remove(next)?;
        let (peer, (height, sought)) = (inquiry.peer, inquiry.next_question(dag)?);
        (inquiry.asked_at, inquiry.count) = (Some(now), inquiry.count + 1);
        self.inquiries.push_back(inquiry);
        self.owed_bytes += usual_bytes(dag) as f64;
        Some((peer, Message::WantWhole(height, sought)))
    }

    fn begin(&mut self, (now, me): (Duration, MemberId), dag: &Dag<Payload>, peers: &MemberSet) {
        let busy: MemberSet = self.inquiries.iter().map(|it| it.peer).collect();
        let free = peers.difference(&busy).difference(dag.forkers());
        // Not by id, since a node's partners in its row are next to each other.
        let turn = |peer: &MemberId| (self.begun_at.get(peer), Hash::of("inquiry", &(me, peer)));
        let Some(peer) = free.iter().min_by_key(turn) else { return };
        self.begun_at.insert(peer, now);
        let questions = vec![(dag.at(dag.frontier()), Sought::Authors(dag.voters().clone()))];
        self.inquiries.push_back(Inquiry {
            peer,
            questions,
            count: 0,
            asked_at: None,
            answer: None,
        });
    }

    pub fn receive_answer(&mut self, peer: MemberId, answer: Bundle, dag: &Dag<Payload>) {
        let awaits = |it: &&mut Inquiry| {
            let is_asked = it.questions.last().is_some_and(|(height, _)| *height == answer.height);
            it.peer == peer && it.asked_at.is_some() && it.answer.is_none() && is_asked
        };
        if let Some(inquiry) = self.inquiries.iter_mut().find(awaits) {
            // No more than is usual for a full one, or a liar's would put off all other questions.
            let beyond = codec::encoded_len(&answer).saturating_sub(usual_bytes(dag));
            self.owed_bytes += beyond.min(ANSWER_BYTES) as f64;
            inquiry.answer = Some(answer);
        }
    }

    /// Moves into the DAG what the answers prove. An inquiry ends with one that leads nowhere.
    pub fn admit(
        &mut self,
        (crypto, dag): (&Crypto, &mut Dag<Payload>),
        rounds: &mut BTreeMap<Height, Inbox>,
        news: &mut Admitted,
    ) {
        self.inquiries.retain_mut(|inquiry| {
            let Some(answer) = inquiry.answer.take() else { return true };
            inquiry.asked_at = None;
            let in_reach = dag.at(dag.floor())..=dag.at(dag.frontier());
            if !in_reach.contains(&answer.height) || answer.drafts.is_empty() {
                return false;
            }
            let inbox = rounds.entry(answer.height).or_default();
            inquiry.take(answer, (crypto, dag), inbox, news) && inquiry.count < QUESTIONS_MAX
        });
    }

    pub fn receive_question(&mut self, peer: MemberId, height: Height, sought: Sought) {
        if !matches!(&sought, Sought::Events(events) if events.len() > PARENTS_MAX) {
            self.asked.insert(peer, (height, sought));
        }
    }

    /// Every question gets one answer, even if that is empty.
    pub fn answer(
        &mut self,
        agreement: &Agreement,
        rounds: &BTreeMap<Height, Inbox>,
        post: &mut Post,
    ) {
        self.asked.retain(|&peer, (height, sought)| {
            let may_answer = post.may_answer(peer, Class::DecisionCatchUp);
            if may_answer {
                let mut answer = Bundle { height: *height, ..Bundle::default() };
                if let Some((dag, inbox)) = agreement.dag_of(height.epoch).zip(rounds.get(height)) {
                    fill(&mut answer, sought, dag, inbox);
                }
                post.answer(peer, Lane::Bulk, &Message::Whole(answer));
            }
            !may_answer
        });
    }
}

impl Inquiry {
    /// The latest that the DAG does not answer by now.
    fn next_question(&mut self, dag: &Dag<Payload>) -> Option<Question> {
        loop {
            let (height, sought) = self.questions.last_mut()?;
            let is_met = match sought {
                Sought::Authors(authors) => {
                    *authors = authors.difference(dag.authors(height.round));
                    authors.is_empty()
                }
                Sought::Events(events) => {
                    events.retain(|&event| !holds(dag, *height, event));
                    events.is_empty()
                }
            };
            if !is_met && *height >= dag.at(dag.floor()) {
                return Some((*height, sought.clone()));
            }
            self.questions.pop();
        }
    }

    /// Says whether it brought an event that was asked for, or showed what one lacks.
    fn take(
        &mut self,
        Bundle { height, sums, drafts }: Bundle,
        (crypto, dag): (&Crypto, &mut Dag<Payload>),
        inbox: &mut Inbox,
        news: &mut Admitted,
    ) -> bool {
        let Some((_, sought)) = self.questions.last() else { return false };
        for sum in sums.iter().take(SUMS_MAX) {
            let lists_news = |(hash, signers): &(Hash, MemberSet)| {
                let mut new = signers.difference(inbox.signatures.signers_of(hash));
                if matches!(sought, Sought::Authors(_)) {
                    // A third branch is of use only if something cites it.
                    new = new.difference(inbox.signatures.forkers());
                }
                sought.is_among(*hash, &new)
            };
            if sum.parts.iter().any(lists_news) {
                let Some(sum) = crypto.check_sums(dag.roster(), &[sum]) else { return false };
                inbox.add_checked(sum, news);
            }
        }
        let (mut has_gained, mut lacking) = (false, Vec::new());
        for draft in drafts {
            let hash = draft.hash;
            let mut signers = inbox.signatures.signers_of(&hash).clone();
            if matches!(sought, Sought::Authors(_)) {
                // One branch of each will do.
                signers = signers.difference(dag.authors(height.round));
            }
            if !sought.is_among(hash, &signers) {
                continue;
            }
            let Some(body) = draft.as_whole() else { return false };
            let named = draft.hint.named.iter().copied();
            if let Ok(reading) = dag.read(body.clone(), &draft.hint, hash) {
                inbox.admit_read(&reading, dag, news);
                has_gained |= dag.body(height.round, &hash).is_some();
            } else if lacking.is_empty()
                && height.round > dag.floor()
                && named.clone().map(|(author, _)| author).eq(body.cites.iter())
                && body.hash(parents_digest(&body.cites, named.clone())) == hash
            {
                let below = dag.at(height.round - 1);
                lacking.extend(named.filter(|&it| !holds(dag, below, it)).take(PARENTS_MAX));
            }
        }
        if !lacking.is_empty() {
            self.questions.push((dag.at(height.round - 1), Sought::Events(lacking)));
            return true;
        }
        has_gained
    }
}

impl Sought {
    fn is_among(&self, body: Hash, signers: &MemberSet) -> bool {
        match self {
            Sought::Authors(authors) => authors.overlap(signers) > 0,
            Sought::Events(events) => {
                events.iter().any(|it| it.1 == body && signers.contains(it.0))
            }
        }
    }
}

fn holds(dag: &Dag<Payload>, height: Height, (author, body): (MemberId, Hash)) -> bool {
    dag.slot(height.round, author).any(|event| event.hash() == body)
}

/// Of an answer with one everyday event.
fn usual_bytes(dag: &Dag<Payload>) -> usize {
    DATAGRAM_BYTES_MAX + dag.voters().len() * NAME_BYTES
}

fn fill(answer: &mut Bundle, sought: &Sought, dag: &Dag<Payload>, inbox: &Inbox) {
    let (height, round) = (answer.height, answer.height.round);
    let held: Vec<(MemberId, Hash)> = match sought {
        Sought::Authors(authors) => {
            let first = |author| Some((author, dag.slot(round, author).next()?.hash()));
            authors.intersection(dag.authors(round)).iter().filter_map(first).collect()
        }
        Sought::Events(events) => {
            events.iter().copied().filter(|&it| holds(dag, height, it)).collect()
        }
    };
    let mut events = BTreeMap::<Hash, MemberSet>::new();
    for (author, body) in held {
        events.entry(body).or_default().insert(author);
    }
    let (mut bytes, mut drafted) = (0, BTreeSet::new());
    let drafts_max = NAMES_MAX / dag.voters().len().max(1);
    // Bodies share their list of parents, but for branches and whom they cite.
    let own_bytes = 2 * (dag.forkers().len() + 1) * NAME_BYTES + dag.voters().span() / 4;
    for sum in response::proofs_of(events.clone(), inbox, true).into_iter().take(SUMS_MAX) {
        let is_proven = |(body, signers): &&(Hash, MemberSet)| {
            events.get(body).is_some_and(|wanted| wanted.overlap(signers) > 0)
        };
        answer.sums.push(Sum::clone(sum));
        bytes += codec::encoded_len(sum);
        let proven = sum.parts.iter().filter(is_proven).filter(|(body, _)| drafted.insert(*body));
        for reading in proven.filter_map(|(body, _)| dag.body(round, body)) {
            answer.drafts.push(Draft::whole(reading, dag.hint(reading, &reading.cites)));
            bytes += codec::encoded_len(&reading.payload) + own_bytes;
            if bytes > ANSWER_BYTES || answer.drafts.len() >= drafts_max {
                return;
            }
        }
        if bytes > ANSWER_BYTES {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewatch_fleet::{CheckedSum, Purpose, Timestamp, trial};

    use super::*;

    fn signed(author: u16, body: Hash) -> CheckedSum {
        let (crypto, key) = (Crypto::simulated(Hash::ZERO), trial::member_key(author.into()));
        crypto.sign_sum(&key, MemberId(author), Purpose::Event, Height::default(), body)
    }

    #[test]
    fn answers_can_not_pile_up_a_forkers_branches_that_nothing_cites() {
        let (crypto, mut inbox) = (Crypto::simulated(Hash::ZERO), Inbox::default());
        let mut dag = Dag::new(trial::genesis(&[1; 7]).roster().into(), 0);
        let questions = vec![(dag.at(0), Sought::Authors(dag.voters().clone()))];
        let mut inquiry =
            Inquiry { peer: MemberId(1), questions, count: 0, asked_at: None, answer: None };
        for answer in 0..10 {
            let branch = |at| signed(2, Hash::of("test", &(answer, at))).into_inner();
            let answer = Bundle { sums: (0..SUMS_MAX).map(branch).collect(), ..Bundle::default() };
            inquiry.take(answer, (&crypto, &mut dag), &mut inbox, &mut Admitted::default());
        }
        assert_eq!(inbox.signatures.sums().len(), 2);
    }

    /// Anyone can add a signature to a sum many times over.
    #[test]
    fn padded_sums_for_one_body_do_not_make_an_answer_too_long_to_send() {
        let (crypto, mut inbox) = (Crypto::simulated(Hash::ZERO), Inbox::default());
        let mut dag = Dag::new(trial::genesis(&[1; 480]).roster().into(), 0);
        let reading = Arc::new(dag.compose(0, Timestamp(0), Vec::new()));
        for author in 0..SUMS_MAX as u16 {
            let others = Vec::from_iter((353..480).map(|it| signed(it, Hash::of("test", &it))));
            let own = signed(author, reading.hash());
            // Once more would make it too long to hold.
            let times = if author == 0 { 0 } else { 8 };
            let padding = others.iter().cycle().take(others.len() * times);
            let sum = crypto.add_sums(&Vec::from_iter(padding.chain([&own])));
            let sum = crypto.check_sums(dag.roster(), &[&sum]).unwrap();
            inbox.add_checked(sum, &mut Admitted::default());
        }
        inbox.admit_read(&reading, &mut dag, &mut Admitted::default());
        let mut answer = Bundle::default();
        fill(&mut answer, &Sought::Authors(dag.voters().clone()), &dag, &inbox);
        let bytes = codec::encoded_len(&answer);
        assert!(!answer.drafts.is_empty() && bytes < 2 * ANSWER_BYTES, "{bytes} bytes");
    }
}
