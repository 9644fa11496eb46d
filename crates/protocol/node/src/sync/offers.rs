//! The slow, sure way that notes spread: each overdue one is offered by its id to a few neighbours
//! at a time, and one that lacks it fetches it from any that offered. That counts on each having several
//! neighbours to hear from. So the *leaves*, which have hardly any, also take quick turns of their own.
//!
//! All that waits for room on the uplink. So a node also repeats its oldest proposals, whole and
//! whether or not there is room, while they stay pending: they may be nowhere else.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{IncarnationId, MemberId, MemberSet, codec};
use tidewatch_ledger::{Ledger, Origin};
use tidewatch_mesh::Class;

use super::retractions::PER_AUTHOR_MAX;
use super::{Context, Want, serve};
use crate::pool::{Pool, Turn};
use crate::wire::{Message, NoteId, Post};
use crate::{DATAGRAM_BYTES_MAX, Lane};

const OFFER_INTERVAL: Duration = Duration::from_millis(500);
/// Every holder offers, so a node that lacks a note hears of it about this many times.
const FANOUT: usize = 6;
/// One of them then makes way for another, so that liars can't keep those places.
const ROTATE_EVERY: Duration = Duration::from_secs(3);
/// A neighbour is a leaf once it has had no more links than this, for longer than a start takes.
const LEAF: (usize, Duration) = (2, Duration::from_secs(10));
const LEAVES_FANOUT: usize = 3;
const IDS_MAX: usize = 128;
/// In each offer. A node's neighbours then bring it about 100 kbit/s of backlog at most.
const BACKLOG_IDS_MAX: usize = 8;
/// In each offer, in place of other backlog. Stops and retractions are offered once to each neighbour.
const RETRACTION_IDS_MAX: usize = 16;
/// A neighbour may have lacked the room or the roster for a note when it was first offered.
const START_OVER: Duration = Duration::from_secs(60);
/// Few take longer than this to be final.
const REPEAT_AFTER: Duration = Duration::from_secs(8);
/// So many of the oldest take turns, one at a time, and each goes to a few neighbours.
const REPEATED_MAX: usize = 8;
const REPEAT_FANOUT: usize = 3;
const REPEAT_EVERY: Duration = Duration::from_secs(2);
/// A longer one earns a longer wait, so that repeats take under 5 kbit/s.
const REPEAT_PER_BYTE: Duration = Duration::from_millis(6);

#[derive(Default)]
pub(super) struct Offers {
    /// Backlog that has come. It is offered back to its author, which so learns who holds it.
    pub unacknowledged: Vec<Origin>,
    links: BTreeMap<MemberId, Link>,
    /// The notes that are lacking here, with who offered each first, and all who have.
    lacking: BTreeMap<NoteId, (MemberId, MemberSet)>,
    /// Those that are being offered to, the longest first.
    audience: VecDeque<MemberId>,
    /// When each neighbour with few links is next to have a turn.
    leaves: BTreeMap<MemberId, Duration>,
    rotate_at: Duration,
    due: Duration,
    repeat_at: Duration,
    repeats: usize,
}

#[derive(Default)]
struct Link {
    offered: Option<Turn>,
    start_over_at: Duration,
    backlog_offered: Option<Origin>,
    retractions_offered: BTreeSet<Origin>,
}

pub(crate) fn is_lacking(now: Duration, ledger: &Ledger, pool: &Pool, id: NoteId) -> bool {
    !matches!(id, NoteId::Proposal(origin) if ledger.has_judged(&origin))
        && ledger.roster().active(id.author()).is_some()
        && pool.has_room_for(now, id)
}

impl Offers {
    pub fn unlink(&mut self, peer: MemberId) {
        self.links.remove(&peer);
        self.lacking.values_mut().for_each(|(_, holders)| _ = holders.remove(peer));
    }

    /// An id costs nothing to make up, so a peer may add fewer the more it has failed to deliver.
    pub fn offered(&mut self, peer: MemberId, misses: u32, lacking: impl Iterator<Item = NoteId>) {
        let added = self.lacking.values().filter(|(first, _)| *first == peer).count();
        let mut room = ((4 * IDS_MAX) >> misses.min(5)).saturating_sub(added);
        for id in lacking.take(IDS_MAX + BACKLOG_IDS_MAX) {
            if let Some((_, holders)) = self.lacking.get_mut(&id) {
                holders.insert(peer);
            } else if room > 0 {
                room -= 1;
                self.lacking.insert(id, (peer, MemberSet::from_iter([peer])));
            }
        }
    }

    pub fn wants(&self) -> impl Iterator<Item = Want> {
        self.lacking.keys().copied().map(Want::Note)
    }

    pub fn holders(&self, id: NoteId) -> MemberSet {
        self.lacking.get(&id).map(|(_, holders)| holders.clone()).unwrap_or_default()
    }

    /// `exhausted` must be sorted.
    pub fn tick(
        &mut self,
        context: &Context,
        exhausted: &[Want],
        rng: &mut impl Rng,
        post: &mut Post,
    ) {
        let now = post.now.uptime;
        // A backlog would fill a lean link that has rounds to fetch.
        self.lacking.retain(|&id, _| {
            !(context.is_lean && context.is_behind && matches!(id, NoteId::Proposal(_)))
                && is_lacking(now, &context.agreement.ledger, context.pool, id)
                && exhausted.binary_search(&Want::Note(id)).is_err()
        });
        if now < self.due {
            return;
        }
        self.due = now + OFFER_INTERVAL;
        self.rotate(now, &context.those(|it| context.listeners.contains(it.peer)), rng);
        self.repeat_own(context, rng, post);
        self.acknowledge(context, post);
        let leaves = self.next_leaves(now, context);
        for &peer in self.audience.iter().chain(&leaves) {
            if post.has_room_for(peer, Class::DecisionCatchUp) {
                self.links.entry(peer).or_default().offer(peer, context, post);
            }
        }
    }

    fn acknowledge(&mut self, context: &Context, post: &mut Post) {
        let (mut came, linked) =
            (std::mem::take(&mut self.unacknowledged), context.those(|_| true));
        came.retain(|it| linked.contains(it.author) && context.pool.backlog().contains(it));
        came.sort_unstable();
        for its in came.chunk_by(|a, b| a.author == b.author).flat_map(|it| it.chunks(IDS_MAX)) {
            let ids = its.iter().copied().map(NoteId::Proposal).collect();
            post.send(its[0].author, Lane::Control, &Message::OfferNotes(ids));
        }
    }

    fn next_leaves(&mut self, now: Duration, context: &Context) -> Vec<MemberId> {
        let few = context.those(|it| it.links <= LEAF.0);
        self.leaves.retain(|&peer, _| few.contains(peer));
        let turns = few.iter().map(|peer| (*self.leaves.entry(peer).or_insert(now + LEAF.1), peer));
        let mut due = Vec::from_iter(turns.filter(|(at, peer)| {
            now >= *at && context.listeners.contains(*peer) && !self.audience.contains(peer)
        }));
        due.sort_unstable();
        due.truncate(LEAVES_FANOUT);
        self.leaves.extend(due.iter().map(|&(_, peer)| (peer, now)));
        due.into_iter().map(|(_, peer)| peer).collect()
    }

    fn repeat_own(&mut self, context: &Context, rng: &mut impl Rng, post: &mut Post) {
        let (now, pool) = (post.now.uptime, context.pool);
        if now < self.repeat_at {
            return;
        }
        let withheld = pool.withheld();
        let mut overdue = Vec::from_iter(pool.proposals().filter(|&(it, since)| {
            it.author() == context.me
                && now >= since + REPEAT_AFTER
                && !withheld.contains(&it.origin())
        }));
        overdue.sort_by_key(|&(it, since)| (since, it.origin()));
        let turn = self.repeats.checked_rem(overdue.len().min(REPEATED_MAX));
        (self.repeat_at, self.repeats) = (now + REPEAT_EVERY, self.repeats + 1);
        if let Some(turn) = turn
            && let Some(note) = serve::note(pool, NoteId::Proposal(overdue[turn].0.origin()), post)
            && let bytes @ ..=DATAGRAM_BYTES_MAX = codec::encoded_len(&note)
        {
            self.repeat_at = now + REPEAT_EVERY.max(REPEAT_PER_BYTE * bytes as u32);
            let peers = self.audience.iter().copied().choose_multiple(rng, REPEAT_FANOUT);
            post.send_to_all(&peers, Lane::Express, &note);
        }
    }

    fn rotate(&mut self, now: Duration, able: &MemberSet, rng: &mut impl Rng) {
        self.audience.retain(|&peer| able.contains(peer));
        let others = able.difference(&self.audience.iter().copied().collect());
        if now >= self.rotate_at && !others.is_empty() {
            self.rotate_at = now + ROTATE_EVERY;
            self.audience.pop_front();
        }
        self.audience.extend(others.iter().choose_multiple(rng, FANOUT - self.audience.len()));
    }
}

impl Link {
    /// Goes round and round the backlog, beginning with our own, which may be nowhere else.
    fn next_backlog(&mut self, me: MemberId, pool: &Pool) -> Vec<Origin> {
        let own = Origin { author: me, start: IncarnationId(0), sequence: 0 };
        let from = self.backlog_offered.map_or(Bound::Included(own), Bound::Excluded);
        let backlog = pool.backlog();
        let round = backlog.range((from, Bound::Unbounded)).chain(backlog).copied();
        let next: Vec<_> = round.take(BACKLOG_IDS_MAX.min(backlog.len())).collect();
        self.backlog_offered = next.last().copied();
        next
    }

    /// Authors take turns, so that a flood of stops keeps no other author's stop waiting.
    fn next_retractions(&mut self, pool: &Pool) -> Vec<Origin> {
        self.retractions_offered.retain(|&it| pool.proposal(it).is_some());
        let all = Vec::from_iter(pool.old_retractions());
        let by_author = all.chunk_by(|one, other| one.author == other.author);
        let turns = by_author.flat_map(|its| its.iter().take(PER_AUTHOR_MAX).enumerate());
        let mut due = Vec::from_iter(turns.filter(|it| !self.retractions_offered.contains(it.1)));
        due.sort_unstable();
        let next = Vec::from_iter(due.into_iter().take(RETRACTION_IDS_MAX).map(|(_, &it)| it));
        self.retractions_offered.extend(&next);
        next
    }

    fn offer(&mut self, peer: MemberId, context: &Context, post: &mut Post) {
        let (now, &Context { me, pool, .. }) = (post.now.uptime, context);
        let turns: Vec<Turn> = pool.overdue(now, self.offered).take(IDS_MAX).collect();
        self.offered = turns.last().copied().or(self.offered);
        // The neighbour can't tell a stop by its id, so no other backlog is offered beside one.
        let retractions = self.next_retractions(pool);
        let backlog =
            if retractions.is_empty() { self.next_backlog(me, pool) } else { retractions };
        let backlog = backlog.into_iter().map(NoteId::Proposal);
        let mut ids: Vec<_> = turns.iter().map(|&(_, id)| id).chain(backlog).collect();
        let is_pressed = context.is_in_the_past
            || context.is_behind && (context.is_lean || post.budget.is_congested());
        let withheld = pool.withheld();
        ids.retain(|id| match id {
            NoteId::Proposal(origin) if withheld.contains(origin) => false,
            NoteId::Proposal(Origin { author, .. }) => {
                *author == me || pool.is_welcome(*author) && !is_pressed
            }
            NoteId::RollCallMessage(..) => true,
        });
        if !ids.is_empty() {
            post.send(peer, Lane::Bulk, &Message::OfferNotes(ids));
        }
        if turns.len() < IDS_MAX && now >= self.start_over_at {
            // The first pass over a new link needs no second straight after it.
            self.offered = self.offered.filter(|_| self.start_over_at.is_zero());
            self.start_over_at = now + START_OVER;
        }
    }
}
