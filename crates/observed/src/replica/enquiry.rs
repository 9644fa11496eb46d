//! Asking an author for a page of its history.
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
use crate::history::{Bookmark, Item, PAGE_BYTES_MAX, Page, Query};
use crate::state::dictionary::KEY_BYTES_MAX;

/// Long enough for three satellite hops each way, and for the author to read its disk.
const QUESTION_LASTS: Duration = Duration::from_secs(10);
/// From any one neighbour, and from this node itself.
const OPEN_PER_PEER_MAX: usize = 4;
/// A page may run over by one item.
const ANSWER_BYTES_MAX: usize = 2 * PAGE_BYTES_MAX;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub id: u64,
    pub author: MemberId,
    pub query: Query,
    pub bookmark: Option<Bookmark>,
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
        match self.enquiries.open.get(&id).map(|open| &open.stage) {
            Some(Stage::Unsent | Stage::Asked(_)) => Enquiry::Waiting,
            Some(Stage::Answered(answer)) => {
                let page = codec::decode(&answer.page).ok().filter(is_within_limits);
                self.enquiries.open.remove(&id);
                page.map_or(Enquiry::Failed, Enquiry::Answered)
            }
            None => Enquiry::Failed,
        }
    }

    /// What our own disk has to say to an [`Output::Question`].
    pub fn answer(&mut self, question: &Question, page: &Page) {
        let page = codec::encode(page);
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
        let busy = open.values().filter(|open| open.asker == asker).count() >= OPEN_PER_PEER_MAX;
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
        if !matches!(open.stage, Stage::Asked(asked) if asked == from)
            || answer.page.len() > ANSWER_BYTES_MAX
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
