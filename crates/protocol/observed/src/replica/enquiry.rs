//! Asking an author for a page of its history or for its [head](super::heads), or another member for what it has
//! carried of that history.
//!
//! The question climbs the author's feeds, and the answer comes back the way it went. A relay
//! passes on only an answer to a question that it passed on, so nobody can aim answers at a third
//! party. The author signs question and answer together, so a relay can lose one but not change it.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, MemberSet, Purpose, Signature, Statement, Timestamp, codec};
use tidewatch_mesh::Class;

use super::feeds::Feeds;
use super::message::Message;
use super::outbox::Outbox;
use super::{Output, Replica};
use crate::history::{
    Bookmark, CARRIED_BYTES_MAX, Carried, Item, PAGE_BYTES_MAX, Page, QUESTIONS_MAX, Query,
};
use crate::port::Routes;
use crate::state::dictionary::KEY_BYTES_MAX;

/// Long enough for three satellite hops each way, and for the author to read its disk.
pub(super) const QUESTION_LASTS: Duration = Duration::from_secs(10);
/// A page may run over by one item.
const ANSWER_BYTES_MAX: usize = 2 * PAGE_BYTES_MAX;
/// Questions for heads that a node takes from one asker in that time. Each costs a signature, so their rate is bounded.
pub(super) const HEADS_MAX: usize = 256;
const HEAD_BYTES_MAX: usize = 1024;
/// No key is spelt so. An older release finds no history under it.
const HEAD_KEY: &str = "$head";
/// Where the way to an author is not known, a question goes to this many neighbours.
const SEARCH_FAN_OUT: usize = 3;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub id: u64,
    /// Who is to answer, and sign that.
    pub author: MemberId,
    pub query: Query,
    pub bookmark: Option<Bookmark>,
}

impl Question {
    /// Its span ends before it begins, so it is no question about history.
    fn for_head(id: u64, author: MemberId) -> Question {
        let (from, to, through) = (Timestamp(1), Timestamp(0), Some(Vec::new()));
        let query = Query { from, to, through, ..Query::of(HEAD_KEY, Some(author)) };
        Question { id, author, query, bookmark: None }
    }

    fn is_for_a_head(&self) -> bool {
        self.query.key == HEAD_KEY && self.query.from > self.query.to
    }

    /// Whether it is about another member than is asked.
    pub fn is_for_a_carrier(&self) -> bool {
        self.query.author.is_some_and(|it| it != self.author)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    id: u64,
    page: Vec<u8>,
    signature: Signature,
}

#[derive(Debug)]
struct Open {
    question: Question,
    /// The neighbour that it came from, or this node.
    asker: MemberId,
    stage: Stage,
    until: Duration,
}

#[derive(Debug)]
enum Stage {
    Unsent,
    /// It repeats a question of our own that had no answer, so it tries other neighbours too.
    Searching,
    /// Of neighbours, or of our own disk.
    Asked(MemberSet),
    Answered(Answer),
    /// A question for a head goes on counting against its asker.
    Closed,
}

#[derive(Debug, Default)]
pub struct Enquiries {
    open: BTreeMap<u64, Open>,
    /// How many of those each asker has, of each [kind](Open::kind).
    counts: BTreeMap<(MemberId, bool), usize>,
    /// By author, the neighbour that brought its last head, if the mesh would not have chosen that neighbour.
    detours: BTreeMap<MemberId, MemberId>,
}

impl Open {
    /// Its asker, and whether it is for a head.
    fn kind(&self) -> (MemberId, bool) {
        (self.asker, self.question.is_for_a_head())
    }

    /// The neighbours to pass the question to.
    fn next_hops(
        &self,
        (routes, feeds): (&Routes, &Feeds),
        detour: Option<MemberId>,
        rng: &mut impl Rng,
    ) -> MemberSet {
        let author = self.question.author;
        if let Some(feed) = routes.feed(author).filter(|_| !self.question.is_for_a_head()) {
            return MemberSet::from_iter([feed]);
        }
        let is_onward = |&peer: &MemberId| peer != self.asker && routes.ready.contains(peer);
        let known = detour.into_iter().chain(routes.feed(author)).find(is_onward);
        let mut hops = MemberSet::from_iter(known);
        if matches!(self.stage, Stage::Searching) || known.is_none() && routes.reaches(author) {
            hops.extend(feeds.feed(author).filter(is_onward));
            let others = routes.ready.difference(&hops);
            let count = SEARCH_FAN_OUT - hops.len();
            hops.extend(others.iter().filter(is_onward).choose_multiple(rng, count));
        }
        hops
    }
}

impl Enquiries {
    /// How many heads `asker` has asked for lately.
    pub fn heads_of(&self, asker: MemberId) -> usize {
        self.count(asker, true)
    }

    fn count(&self, asker: MemberId, are_heads: bool) -> usize {
        self.counts.get(&(asker, are_heads)).copied().unwrap_or(0)
    }

    fn add(&mut self, open: Open) {
        *self.counts.entry(open.kind()).or_default() += 1;
        self.open.insert(open.question.id, open);
    }

    fn remove(&mut self, id: u64) {
        if let Some(open) = self.open.remove(&id) {
            self.counts.entry(open.kind()).and_modify(|count| *count -= 1);
        }
    }

    pub fn send(&mut self, now: Duration, feeds: &Feeds, rng: &mut impl Rng, outbox: &mut Outbox) {
        let mut stays = |open: &mut Open| {
            let (author, is_head) = (open.question.author, open.question.is_for_a_head());
            if now >= open.until {
                if is_head && matches!(open.stage, Stage::Asked(_)) {
                    self.detours.remove(&author);
                }
                return false;
            }
            match &open.stage {
                Stage::Unsent | Stage::Searching => {
                    let detour = self.detours.get(&author).copied();
                    let hops = open.next_hops((outbox.routes, feeds), detour, rng);
                    let free = MemberSet::from_iter(
                        hops.iter().filter(|&it| outbox.may_send(it, Class::History)),
                    );
                    for peer in free.iter() {
                        outbox.send(
                            peer,
                            Class::History,
                            &Message::Question(open.question.clone()),
                        );
                    }
                    if !free.is_empty() {
                        if is_head && hops.len() > 1 {
                            self.detours.remove(&author);
                        }
                        open.stage = Stage::Asked(free);
                    }
                    !hops.is_empty()
                }
                // An answer for this node itself waits here until it is collected.
                Stage::Answered(answer) if outbox.may_send(open.asker, Class::History) => {
                    outbox.send(open.asker, Class::History, &Message::Answer(answer.clone()));
                    open.stage = Stage::Closed;
                    is_head
                }
                Stage::Asked(_) | Stage::Answered(_) | Stage::Closed => true,
            }
        };
        for (_, open) in self.open.extract_if(.., |_, open| !stays(open)) {
            self.counts.entry(open.kind()).and_modify(|count| *count -= 1);
        }
    }
}

/// What has come of asking an author.
#[derive(Debug, Clone, PartialEq)]
pub enum Enquiry {
    Waiting,
    Answered(Page),
    /// Nobody has checked it yet.
    Carried(Carried),
    /// The author is out of reach, too busy, or silent.
    Failed,
}

impl Replica {
    /// Gives the id to follow it by, with [`Replica::enquiry`].
    pub fn ask_author(
        &mut self,
        now: Duration,
        (author, query): (MemberId, Query),
        bookmark: Option<Bookmark>,
        out: &mut Vec<Output>,
    ) -> u64 {
        let id = self.rng.random();
        self.take_question(now, self.me, Question { id, author, query, bookmark }, out);
        id
    }

    /// The answer goes to [`Replica::take_head`].
    pub(super) fn ask_for_head(&mut self, now: Duration, author: MemberId, is_retry: bool) {
        let question = Question::for_head(self.rng.random(), author);
        let stage = if is_retry { Stage::Searching } else { Stage::Unsent };
        let open = Open { question, asker: self.me, stage, until: now + QUESTION_LASTS };
        self.enquiries.add(open);
    }

    pub fn enquiry(&mut self, id: u64) -> Enquiry {
        let Some(open) = self.enquiries.open.get(&id) else { return Enquiry::Failed };
        let Stage::Answered(Answer { page, .. }) = &open.stage else { return Enquiry::Waiting };
        let answer = match open.question.is_for_a_carrier() {
            true => codec::decode(page).ok().map(Enquiry::Carried),
            false => codec::decode(page).ok().filter(is_within_limits).map(Enquiry::Answered),
        };
        self.enquiries.remove(id);
        answer.unwrap_or(Enquiry::Failed)
    }

    /// The first to ask for what an absent `author` wrote, and this node was not sent.
    pub fn source_of(&self, author: MemberId) -> Option<MemberId> {
        self.skipped.source(author).filter(|&it| it != author)
    }

    /// What our own disk has for a question that [is for a carrier](Question::is_for_a_carrier).
    pub fn hand_over(&mut self, question: &Question, records: Vec<Vec<u8>>) {
        let source = question.query.author.and_then(|it| self.source_of(it));
        self.sign_answer(question, codec::encode(&Carried { records, source }));
    }

    /// What our own disk has to say to an [`Output::Question`].
    pub fn answer(&mut self, question: &Question, page: &Page) {
        self.sign_answer(question, codec::encode(page));
    }

    fn sign_answer(&mut self, question: &Question, page: Vec<u8>) {
        let signature = self.writer.sign_history(digest(question, &page));
        self.take_answer((self.me, None), Answer { id: question.id, page, signature });
    }

    pub(super) fn take_question(
        &mut self,
        now: Duration,
        asker: MemberId,
        question: Question,
        out: &mut Vec<Output>,
    ) {
        let is_head = question.is_for_a_head();
        let open_max = if is_head { HEADS_MAX } else { QUESTIONS_MAX };
        let busy = self.enquiries.count(asker, is_head) >= open_max;
        // A question that comes round a loop in the routes finds itself here, and ends.
        if busy
            || !question.query.is_bounded()
            || question.bookmark.as_ref().is_some_and(|it| !it.is_bounded())
            || self.enquiries.open.contains_key(&question.id)
            || question.query.key.len() > KEY_BYTES_MAX
        {
            return;
        }
        let stage = if question.author != self.me {
            Stage::Unsent
        } else if is_head {
            let page = self.own_head(now);
            let signature = self.writer.sign_history(digest(&question, &page));
            Stage::Answered(Answer { id: question.id, page, signature })
        } else {
            out.push(Output::Question(question.clone()));
            Stage::Asked(MemberSet::from_iter([self.me]))
        };
        let open = Open { question, asker, stage, until: now + QUESTION_LASTS };
        self.enquiries.add(open);
    }

    /// `routes` are given if the answer came from a neighbour.
    pub(super) fn take_answer(
        &mut self,
        (from, routes): (MemberId, Option<&Routes>),
        answer: Answer,
    ) {
        let Some(open) = self.enquiries.open.get_mut(&answer.id) else { return };
        let Some(author) = self.roster.get(open.question.author) else { return };
        let is_head = open.question.is_for_a_head();
        let bytes_max = match open.question.is_for_a_carrier() {
            _ if is_head => HEAD_BYTES_MAX,
            true => CARRIED_BYTES_MAX + 16,
            false => ANSWER_BYTES_MAX,
        };
        let Stage::Asked(asked) = &mut open.stage else { return };
        if answer.page.len() > bytes_max || !asked.remove(from) {
            return;
        }
        let (key, digest) = (author.key, digest(&open.question, &answer.page));
        let signed =
            Statement { key, purpose: Purpose::History, digest, signature: answer.signature };
        if !self.crypto.verify(&signed) {
            if !is_head {
                self.enquiries.remove(answer.id);
            }
            return;
        }
        let author = open.question.author;
        if is_head && routes.is_some_and(|it| it.feed(author) != Some(from)) {
            self.enquiries.detours.insert(author, from);
        }
        if is_head && open.asker == self.me {
            open.stage = Stage::Closed;
            let asked_at = open.until - QUESTION_LASTS;
            self.take_head(author, asked_at, &answer.page);
        } else {
            open.stage = Stage::Answered(answer);
        }
    }
}

fn is_within_limits(page: &Page) -> bool {
    page.items.iter().all(|item| match item {
        Item::Update { action, .. } => action.within_limits().is_ok(),
        Item::Gap(gap) => gap.key.len() <= KEY_BYTES_MAX,
    })
}

fn digest(question: &Question, page: &[u8]) -> Hash {
    Hash::of("history", &(question, Hash::of_bytes(page)))
}
