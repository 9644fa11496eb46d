//! Answering peers' requests, as the uplink and each one's allowance leave room.
//!
//! A large ledger takes longer to fetch than to go out of date. So the one that a neighbour last
//! asked about is kept for it until it has caught up.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};

use tidewatch_fleet::{Epoch, Height, MemberId, codec};
use tidewatch_ledger::{Chain, Ledger, Listing, Proposal, Succession};
use tidewatch_mesh::Class;
use tidewatch_mesh::fetch::{Request, Requests};

use super::{Answer, Context, SUCCESSIONS_MAX, Want};
use crate::archive::Task;
use crate::pool::{FRESH, Pool, Verified};
use crate::wire::{Message, NoteId, Post};
use crate::{Effect, Lane, MESSAGE_BYTES_MAX};

/// A certificate may be out of date before its asker has come to us for any of its ledger.
const RECENT_MAX: usize = 3;
/// Answers that the archive is reading. The uplink has room for them only as of when it was asked.
const READS_MAX: usize = 2;
/// In one answer, unless the first alone is longer. A thin link carries this in a second or two.
pub(super) const SUCCESSIONS_BYTES_MAX: usize = 32 * 1024;
const _: () = assert!(Succession::CHANGES_BYTES_MAX + 32 * 1024 <= MESSAGE_BYTES_MAX);

#[derive(Default)]
pub(super) struct Server {
    requests: Requests<Want>,
    reads: usize,
    /// Newest first.
    recent: VecDeque<Arc<CutLedger>>,
    kept: BTreeMap<MemberId, Arc<CutLedger>>,
}

struct CutLedger {
    height: Height,
    whole: Arc<Ledger>,
    /// Most ledgers are never asked for.
    listing: OnceLock<Listing>,
}

impl Server {
    pub fn unlink(&mut self, peer: MemberId) {
        self.requests.unlink(peer);
        self.kept.remove(&peer);
    }

    pub fn requested(&mut self, peer: MemberId, wants: Vec<Want>) {
        for want in wants {
            if let Want::Piece { height, .. } = want {
                let ledger = self.recent.iter().find(|it| it.height == height);
                self.kept.extend(ledger.map(|it| (peer, it.clone())));
            }
            self.requests.push(Request { peer, class: want.class(), want });
        }
    }

    pub fn serve(&mut self, context: &Context, chain: &Chain, post: &mut Post) {
        self.keep_ledgers(context);
        while let Some(request) = self.requests.pop(|peer, class| match class {
            Class::DecisionCatchUp => self.reads < 2 * READS_MAX && post.may_answer(peer, class),
            _ => self.reads < READS_MAX && post.has_room_for(peer, class),
        }) {
            let answer = match request.want {
                Want::Successions(from) => {
                    let some = successions(chain.successions(), from, SUCCESSIONS_BYTES_MAX);
                    (!some.is_empty()).then_some(Answer::Successions(some))
                }
                Want::Certificate { above } => self.certificate(request.peer, above, context),
                Want::Piece { height, index } => self.piece(request.peer, height, index),
                Want::Note(id) => match note(context.pool, id, post) {
                    Some(note) => {
                        post.answer(request.peer, Lane::Bulk, &note);
                        continue;
                    }
                    None => None,
                },
                Want::Stretch(_) | Want::Entry(_) | Want::Entries { .. } => {
                    self.reads += 1;
                    post.out.push(Effect::Archive(Task::Read(request)));
                    continue;
                }
            };
            send(request, answer.unwrap_or(Answer::Lacking), post);
        }
    }

    /// The archive has read an answer.
    pub fn read(&mut self, request: Request<Want>, answer: Answer, post: &mut Post) {
        self.reads = self.reads.saturating_sub(1);
        send(request, answer, post);
    }

    fn keep_ledgers(&mut self, context: &Context) {
        let Some(certified) = context.agreement.certified() else { return };
        let height = certified.certificate.checkpoint.height;
        if self.recent.front().is_none_or(|latest| latest.height != height) {
            let (whole, listing) = (certified.ledger.clone(), OnceLock::new());
            self.recent.push_front(Arc::new(CutLedger { height, whole, listing }));
            self.recent.truncate(RECENT_MAX);
        }
        self.kept.retain(|&peer, kept| {
            !context.certified(|theirs| theirs >= kept.height).contains(peer)
        });
    }

    fn certificate(&mut self, peer: MemberId, above: Height, context: &Context) -> Option<Answer> {
        let latest = self.recent.front().filter(|latest| latest.height > above)?;
        self.kept.insert(peer, latest.clone());
        let certificate = Box::new(context.agreement.certified()?.certificate.clone());
        Some(Answer::Certificate(certificate, latest.listing().hashes.clone()))
    }

    fn piece(&self, peer: MemberId, height: Height, index: usize) -> Option<Answer> {
        let ledger = self.kept.get(&peer).filter(|it| it.height == height)?;
        Some(Answer::Piece(ledger.listing().pieces.get(index)?.clone()))
    }
}

pub(super) fn successions(all: &[Succession], from: Epoch, bytes_max: usize) -> Vec<Succession> {
    let later = usize::try_from(from).ok().and_then(|from| all.get(from..)).unwrap_or_default();
    let mut bytes = 0;
    let fits = |&(at, next): &(usize, &Succession)| {
        bytes += codec::encoded_len(next);
        at == 0 || bytes <= bytes_max
    };
    let some = later.iter().take(SUCCESSIONS_MAX).enumerate().take_while(fits);
    some.map(|(_, next)| next.clone()).collect()
}

pub(super) fn note(pool: &Pool, id: NoteId, post: &Post) -> Option<Message> {
    let is_old = |it: &Proposal| {
        pool.backlog().contains(&it.origin()) || post.now.wall.since(it.made()) > FRESH
    };
    Some(match pool.get(id)? {
        Verified::Proposal(it) if is_old(it) => Message::Backlog(it.clone().into()),
        fresh => Message::Note(fresh.note()),
    })
}

fn send(Request { peer, class, want }: Request<Want>, answer: Answer, post: &mut Post) {
    match class {
        Class::DecisionCatchUp => post.answer(peer, Lane::Bulk, &Message::Answer(want, answer)),
        _ => post.send(peer, class.into(), &Message::Answer(want, answer)),
    }
}

impl CutLedger {
    fn listing(&self) -> &Listing {
        self.listing.get_or_init(|| self.whole.listing())
    }
}
