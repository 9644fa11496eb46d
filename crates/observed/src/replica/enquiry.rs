//! Asking an author for a page of its history, or another member for what it has carried of that.
//!
//! The question climbs the author's feeds, and the answer comes back the way it went. A relay
//! passes on only an answer to a question that it passed on, so nobody can aim answers at a third
//! party. The author signs question and answer together, so a relay can lose one but not change it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, Purpose, Signature, Statement, codec};
use tidewatch_mesh::Class;

use super::message::Message;
use super::outbox::Outbox;
use super::{Output, Replica};
use crate::history::{
    Bookmark, CARRIED_BYTES_MAX, Carried, Item, PAGE_BYTES_MAX, Page, QUESTIONS_MAX, Query,
};
use crate::state::dictionary::KEY_BYTES_MAX;

/// Long enough for three satellite hops each way, and for the author to read its disk.
const QUESTION_LASTS: Duration = Duration::from_secs(10);
/// A page may run over by one item.
const ANSWER_BYTES_MAX: usize = 2 * PAGE_BYTES_MAX;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub id: u64,
    /// Who is to answer, and sign that.
    pub author: MemberId,
    pub query: Query,
    pub bookmark: Option<Bookmark>,
}

impl Question {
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
    /// Of a neighbour, or of our own disk.
    Asked(MemberId),
    Answered(Answer),
}

#[derive(Debug, Default)]
pub struct Enquiries {
    open: BTreeMap<u64, Open>,
}

impl Enquiries {
    /// `feed` gives the neighbour to ask about an author.
    pub fn send(
        &mut self,
        now: Duration,
        feed: impl Fn(MemberId) -> Option<MemberId>,
        outbox: &mut Outbox,
    ) {
        self.open.retain(|_, open| {
            let (peer, message) = match &open.stage {
                _ if now >= open.until => return false,
                Stage::Unsent => match feed(open.question.author) {
                    Some(feed) => (feed, Message::Question(open.question.clone())),
                    None => return false,
                },
                Stage::Answered(answer) => (open.asker, Message::Answer(answer.clone())),
                Stage::Asked(_) => return true,
            };
            // An answer for this node itself waits here until it is collected.
            if !outbox.may_send(peer, Class::History) {
                return true;
            }
            outbox.send(peer, Class::History, &message);
            open.stage = Stage::Asked(peer);
            matches!(message, Message::Question(_))
        });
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
        let id = rand::Rng::random(&mut self.rng);
        self.take_question(now, self.me, Question { id, author, query, bookmark }, out);
        id
    }

    pub fn enquiry(&mut self, id: u64) -> Enquiry {
        let Some(open) = self.enquiries.open.get(&id) else { return Enquiry::Failed };
        let Stage::Answered(Answer { page, .. }) = &open.stage else { return Enquiry::Waiting };
        let answer = match open.question.is_for_a_carrier() {
            true => codec::decode(page).ok().map(Enquiry::Carried),
            false => codec::decode(page).ok().filter(is_within_limits).map(Enquiry::Answered),
        };
        self.enquiries.open.remove(&id);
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
        self.take_answer(self.me, Answer { id: question.id, page, signature });
    }

    pub(super) fn take_question(
        &mut self,
        now: Duration,
        asker: MemberId,
        question: Question,
        out: &mut Vec<Output>,
    ) {
        let open = &mut self.enquiries.open;
        let busy = open.values().filter(|open| open.asker == asker).count() >= QUESTIONS_MAX;
        // A question that comes round a loop in the routes finds itself here, and ends.
        if busy
            || !question.query.is_bounded()
            || question.bookmark.as_ref().is_some_and(|it| !it.is_bounded())
            || open.contains_key(&question.id)
            || question.query.key.len() > KEY_BYTES_MAX
        {
            return;
        }
        let stage = if question.author == self.me {
            out.push(Output::Question(question.clone()));
            Stage::Asked(self.me)
        } else {
            Stage::Unsent
        };
        open.insert(question.id, Open { question, asker, stage, until: now + QUESTION_LASTS });
    }

    pub(super) fn take_answer(&mut self, from: MemberId, answer: Answer) {
        let Some(open) = self.enquiries.open.get_mut(&answer.id) else { return };
        let Some(author) = self.roster.get(open.question.author) else { return };
        let bytes_max = if open.question.is_for_a_carrier() {
            CARRIED_BYTES_MAX + 16
        } else {
            ANSWER_BYTES_MAX
        };
        if !matches!(open.stage, Stage::Asked(asked) if asked == from)
            || answer.page.len() > bytes_max
        {
            return;
        }
        let (key, digest) = (author.key, digest(&open.question, &answer.page));
        let signed =
            Statement { key, purpose: Purpose::History, digest, signature: answer.signature };
        if !self.crypto.verify(&signed) {
            self.enquiries.open.remove(&answer.id);
            return;
        }
        open.stage = Stage::Answered(answer);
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
