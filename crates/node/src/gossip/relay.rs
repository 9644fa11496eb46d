//! Pushing events and notes to the neighbours that subscribe to their author.
//!
//! An event from its author's feed is passed on *before* it is checked. Checking needs every
//! parent, so otherwise one lost packet would stall all that flows through a node until it was
//! repaired. A forgery gains no more than silence would: it fails everywhere, is repaired, and
//! counts against the feed.
//!
//! Nothing here is resent on loss. What a round can't do without is sent twice, a tick apart.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Height, MemberId, MemberSet};
use tidewatch_mesh::Class;

use super::{Bundle, Traveller};
use crate::wire::{Message, Note, Post};
use crate::{DATAGRAM_BYTES_MAX, Lane};

/// For each link. More than this is past helping, and is left to repair.
const QUEUE_MAX: usize = 1024;
/// This many events fill a datagram, so there is nothing to gain by waiting.
const DATAGRAM_EVENTS: usize = 13;
/// An author's events are relayed at most this many times a second, whatever a feed sends.
const RELAYS_MAX: usize = 10;

#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Care {
    /// Does not wait for company.
    pub urgent: bool,
    pub twice: bool,
}

#[derive(Default)]
pub(super) struct Relay {
    links: BTreeMap<MemberId, Queue>,
    /// For each author, newest first.
    relayed: BTreeMap<MemberId, VecDeque<(Height, Duration)>>,
    last_served: Option<MemberId>,
}

#[derive(Default)]
struct Queue {
    events: Vec<(Arc<Traveller>, Care)>,
    notes: VecDeque<(Note, Care)>,
    since: Duration,
    urgent: bool,
    /// Even its neighbours' own events and notes would take a good part of its link.
    is_following: bool,
}

impl Relay {
    pub fn link(&mut self, peer: MemberId) {
        self.links.insert(peer, Queue::default());
    }

    pub fn set_following(&mut self, peer: MemberId, is_following: bool) {
        self.links.entry(peer).and_modify(|queue| queue.is_following = is_following);
    }

    pub fn unlink(&mut self, peer: MemberId) {
        self.links.remove(&peer);
    }

    /// Whether this slot is still to be relayed. It then counts as relayed.
    pub fn claim(&mut self, now: Duration, author: MemberId, height: Height) -> bool {
        let relayed = self.relayed.entry(author).or_default();
        let too_often =
            relayed.get(RELAYS_MAX - 1).is_some_and(|&(_, at)| now < at + Duration::from_secs(1));
        if too_often || relayed.iter().any(|&(done, _)| done == height) {
            return false;
        }
        relayed.push_front((height, now));
        relayed.truncate(RELAYS_MAX);
        true
    }

    pub fn push_event(
        &mut self,
        now: Duration,
        peer: MemberId,
        traveller: &Arc<Traveller>,
        care: Care,
    ) {
        if let Some(queue) = self
            .links
            .get_mut(&peer)
            .filter(|queue| queue.events.len() < QUEUE_MAX && !queue.is_following)
        {
            if queue.events.is_empty() {
                queue.since = now;
            }
            queue.urgent |= care.urgent;
            queue.events.push((traveller.clone(), care));
        }
    }

    pub fn push_note(&mut self, peer: MemberId, note: &Note, care: Care) {
        if let Some(queue) = self
            .links
            .get_mut(&peer)
            .filter(|queue| queue.notes.len() < QUEUE_MAX && !queue.is_following)
        {
            queue.notes.push_back((note.clone(), care));
        }
    }

    /// Sends what is due, and gives the peers that were sent to. When the budget runs out, the
    /// next tick starts with the link where this one stopped.
    pub fn flush(&mut self, linger: Duration, post: &mut Post) -> MemberSet {
        let mut peers: Vec<MemberId> = self.links.keys().copied().collect();
        let resume = peers.partition_point(|&peer| Some(peer) <= self.last_served);
        peers.rotate_left(resume);
        let mut served = MemberSet::new();
        for peer in peers {
            let Some(queue) =
                self.links.get_mut(&peer).filter(|queue| queue.is_due(post.now.uptime, linger))
            else {
                continue;
            };
            if !queue.urgent && !post.has_room(Class::Decisions) {
                continue;
            }
            queue.send(peer, post);
            served.insert(peer);
            self.last_served = Some(peer);
        }
        served
    }
}

impl Queue {
    fn is_due(&self, now: Duration, linger: Duration) -> bool {
        let ripe =
            self.urgent || self.events.len() >= DATAGRAM_EVENTS || now >= self.since + linger;
        !self.notes.is_empty() || (ripe && !self.events.is_empty())
    }

    fn send(&mut self, peer: MemberId, post: &mut Post) {
        // Notes go first, since an event may mention them.
        for _ in 0..self.notes.len().min(DATAGRAM_EVENTS) {
            let Some((note, care)) = self.notes.pop_front() else { break };
            post.send(peer, Lane::Express, &Message::Note(note.clone()));
            if care.twice {
                self.notes.push_back((note, Care::default()));
            }
        }
        let events = std::mem::take(&mut self.events);
        for bundle in Bundle::pack(events.iter().map(|(traveller, _)| traveller.clone()).collect())
        {
            post.send(peer, Lane::Express, &Message::Events(bundle));
        }
        // What is too large for a datagram goes on a stream, which resends for itself.
        let may_be_lost = |traveller: &Traveller| traveller.extra_bytes() < DATAGRAM_BYTES_MAX;
        let again =
            events.into_iter().filter(|(traveller, care)| care.twice && may_be_lost(traveller));
        self.events =
            again.map(|(traveller, care)| (traveller, Care { twice: false, ..care })).collect();
        self.urgent = self.events.iter().any(|(_, care)| care.urgent);
        self.since = post.now.uptime;
    }
}
