//! Answering neighbours' requests, for any author, as the link has room.
//!
//! An answer is made only when it can be sent, so a queue holds small requests and not large
//! replies, and what goes out is as fresh as it can be.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{MEMBERS_MAX, MemberId, MemberSet, Roster};
use tidewatch_mesh::Class;
use tidewatch_mesh::fetch::{self, Requests};

use super::assembly::SPAN_PAGES_MAX;
use super::cadence::{AUTHOR_BYTES, Cadence};
use super::diff::{Terms, diff};
use super::message::{Message, REPLY_BYTES_MAX, Reply, Request, Span, Standing};
use super::outbox::Outbox;
use super::store::Store;
use super::{awaited, probe, urgent_deltas};
use crate::state::holding::MARKS_MAX;
use crate::state::snapshot::Snapshot;

const CLASS: Class = Class::ObservedCatchUp;
/// A snapshot that was offered is kept for the asker to fetch, though its author moves on or the
/// link drops.
const OFFERS_PER_PEER_MAX: usize = 64;
const OFFER_LASTS: Duration = Duration::from_secs(120);
/// While a large snapshot is being served, one byte in so many still goes to whoever's turn it is.
const SHARED_ONE_IN: isize = 16;

/// If all who want a large snapshot shared the uplink evenly, a brief link would end with no whole
/// copy made. So one goes first until it has had that many bytes, and can then serve the rest.
#[derive(Debug)]
struct Favourite {
    peer: MemberId,
    bytes_left: usize,
    served_at: Duration,
}

#[derive(Debug, Default)]
pub struct Server {
    requests: Requests<Request>,
    /// Each with when it was last asked for, oldest first.
    offers: BTreeMap<MemberId, VecDeque<(Arc<Snapshot>, Duration)>>,
    favourite: Option<Favourite>,
    /// What the rest have earned while a favourite was served.
    shared_bytes: isize,
    /// What answers to probes are to say of this node.
    pub standing: Standing,
    /// To these it is behind all the same: they take live from it what it had taken on a period.
    pub behind_for: MemberSet,
}

impl Server {
    /// An honest neighbour keeps within these bounds, so the rest need no answer.
    pub fn ask(&mut self, peer: MemberId, request: Request) {
        let is_modest = match &request {
            Request::Probe(probe) => probe.fingerprints.len() <= MEMBERS_MAX,
            Request::Snapshot { held, footings, .. } => held.len().max(footings.len()) <= MARKS_MAX,
            Request::Audit(reached) => reached.len() <= urgent_deltas::AUDITED_MAX,
            Request::Pages(span) => span.pages.len() <= SPAN_PAGES_MAX,
        };
        if is_modest {
            self.requests.push(fetch::Request { peer, class: CLASS, want: request });
        }
    }

    pub fn forget(&mut self, peer: MemberId) {
        self.requests.unlink(peer);
    }

    pub fn serve(
        &mut self,
        now: Duration,
        held @ (_, store): (&Roster, &Store),
        cadence: &Cadence,
        outbox: &mut Outbox,
    ) {
        self.offers.retain(|_, offers| {
            offers.retain(|(_, used_at)| now < *used_at + OFFER_LASTS);
            !offers.is_empty()
        });
        self.favourite
            .take_if(|it| it.bytes_left == 0 || now > it.served_at + 2 * cadence.round_trip);
        // We hear that a peer is clogged only a turn later, so each gets about a turn of its link.
        let (mut served_bytes, mut sated) = (BTreeMap::<MemberId, usize>::new(), MemberSet::new());
        let is_uplink_busy = outbox.routes.link.queued_bytes[CLASS as usize] > 0;
        loop {
            let may_answer = |peer| outbox.may_send(peer, CLASS) && !sated.contains(peer);
            let is_shared = self.shared_bytes > 0;
            let favourite = self.favourite.as_ref().map(|it| it.peer).filter(|_| !is_shared);
            // What is already waiting for the uplink may be the favourite's.
            if favourite.is_some_and(|it| !may_answer(it)) && is_uplink_busy {
                return;
            }
            let first = favourite
                .filter(|&it| may_answer(it))
                .and_then(|it| self.requests.pop_from(it, CLASS));
            let next = first.or_else(|| self.requests.pop(|peer, _| may_answer(peer)));
            let Some(fetch::Request { peer, want, .. }) = next else { return };
            let wants_seals = matches!(&want, Request::Probe(probe) if probe.wants_seals);
            let reply = self.reply(now, peer, want, held, outbox);
            let seals = wants_seals.then(|| awaited::seals(&reply, store)).flatten();
            let send = |reply| outbox.send(peer, CLASS, &Message::Reply(reply));
            let bytes: usize = [reply].into_iter().chain(seals).map(send).sum();
            let served = served_bytes.entry(peer).or_default();
            *served += bytes;
            if *served >= outbox.turn_bytes(peer) {
                sated.insert(peer);
            }
            self.shared_bytes = match self.favourite.as_ref().is_some_and(|it| it.peer == peer) {
                true => self.shared_bytes.min(0) + bytes as isize / SHARED_ONE_IN,
                false => {
                    if is_shared {
                        self.shared_bytes - bytes as isize
                    } else {
                        self.shared_bytes
                    }
                }
            };
        }
    }

    fn reply(
        &mut self,
        now: Duration,
        peer: MemberId,
        request: Request,
        held @ (_, store): (&Roster, &Store),
        outbox: &mut Outbox,
    ) -> Reply {
        match request {
            Request::Probe(probe) => {
                let members = outbox.routes.feeds.len();
                outbox.charge_reading(CLASS, members * AUTHOR_BYTES / 16);
                let standing =
                    if self.behind_for.contains(peer) { Standing::Behind } else { self.standing };
                Reply::Differences(probe::differences(&probe, peer, held), standing)
            }
            Request::Snapshot { author, place, held, mut footings, deltas_bytes_max } => {
                let holding = store.holding(author);
                let branch = (holding.branches().iter())
                    .filter(|it| held.iter().all(|seal| seal.content != it.seal.content))
                    .filter(|it| it.vector().covers(place))
                    .min_by_key(|it| it.seal.place != place);
                let Some(branch) = branch else {
                    return Reply::Deltas((author, Vec::new()), Vec::new());
                };
                let bytes_max = REPLY_BYTES_MAX.min(deltas_bytes_max as usize);
                let terms = Terms { bytes_max, is_short: true, is_lacking: true };
                let diff = diff(holding, branch, &mut footings, &terms);
                outbox.charge_reading(CLASS, diff.read_bytes);
                if !diff.deltas.is_empty() {
                    return Reply::Deltas((author, holding.marks()), diff.deltas);
                }
                self.offer(now, peer, branch.clone());
                Reply::Manifest(holding.marks(), branch.manifest().into())
            }
            Request::Audit(reached) => urgent_deltas::findings(&reached, store, outbox),
            Request::Pages(span) => {
                let bytes = self.read(now, peer, &span, store).unwrap_or_default();
                Reply::Pages(span, bytes)
            }
        }
    }

    fn offer(&mut self, now: Duration, peer: MemberId, snapshot: Arc<Snapshot>) {
        self.favourite.get_or_insert_with(|| {
            let bytes_left = snapshot.contribution.pages().map(|page| page.bytes().len()).sum();
            Favourite { peer, bytes_left, served_at: now }
        });
        let offers = self.offers.entry(peer).or_default();
        offers.retain(|(offered, _)| offered.seal.content != snapshot.seal.content);
        offers.push_back((snapshot, now));
        offers.drain(..offers.len().saturating_sub(OFFERS_PER_PEER_MAX));
    }

    fn read(
        &mut self,
        now: Duration,
        peer: MemberId,
        span: &Span,
        store: &Store,
    ) -> Option<Vec<u8>> {
        let offered = self.offers.get(&peer).into_iter().flatten().map(|(snapshot, _)| snapshot);
        let mut snapshots = offered.chain(store.holding(span.author).branches());
        let snapshot = snapshots.find(|it| it.seal.content == span.content)?.clone();
        self.offer(now, peer, snapshot.clone());

        let (keys, cells) = (snapshot.contribution.keys.pages(), &snapshot.contribution.cells);
        let (mut skip, bytes) = (span.skip as usize, REPLY_BYTES_MAX.min(span.bytes as usize));
        let mut read = Vec::new();
        for at in span.pages.iter().map(|&at| at as usize) {
            let page = keys.get(at).or_else(|| cells.get(at - keys.len()))?.bytes();
            let rest = page.get(std::mem::take(&mut skip)..)?;
            read.extend_from_slice(&rest[..rest.len().min(bytes - read.len())]);
        }
        if let Some(favourite) = self.favourite.as_mut().filter(|it| it.peer == peer) {
            favourite.bytes_left =
                favourite.bytes_left.saturating_sub(read.len().max(AUTHOR_BYTES));
            favourite.served_at = now;
        }
        Some(read)
    }
}
