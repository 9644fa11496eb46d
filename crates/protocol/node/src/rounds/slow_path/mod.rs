//! The slow path, which takes what the order needs over any connected graph of honest members.
//!
//! **Routes, roles and claims choose who is tried first, and never who is tried at all.** Events
//! keep that rule by being asked for, of every neighbour in turn, and by fallback links (`gossip`).
//! But nobody can ask for what it has never heard of: a proposal, a nonce or an attestation. Pushes
//! take those two hops along the grid, and offers skip light peers. So whoever holds one that is
//! *overdue* tells every neighbour in turn. It goes by the thing's age alone, since a node in the
//! middle may feel healthy.
//!
//! Nothing is sent while nothing is overdue, and never more than a small fixed share of a link. So
//! trouble can't make more of itself here.

mod flooded_nonces;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewatch_fleet::{Aggregate, Height, MemberId, MemberSet, codec};
use tidewatch_ledger::Origin;
use tidewatch_mesh::OWN_PACKET_OVERHEAD_BYTES;

pub use self::flooded_nonces::FloodedNonce;
use self::flooded_nonces::FloodedNonces;
use super::gossip::Surroundings;
use super::voter::next_in_turn;
use crate::Lane;
use crate::agreement::Agreement;
use crate::pool::Pool;
use crate::wire::{Message, NoteId, Post};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// 32 kbit/s in all. A lean node takes a quarter of that.
const WAIT_PER_BYTE: Duration = Duration::from_micros(250);
const LEAN_SLOWER: u32 = 4;
/// To each neighbour, and no more than this part of its downlink, since it has other neighbours.
const LINK_BITS_S_MAX: u64 = 4000;
const DOWNLINK_ONE_IN: u64 = 128;
/// Few proposals take this long to be final once it is their turn, and few checkpoints to be certified.
const OVERDUE: Duration = Duration::from_secs(12);
const SURVEY_EVERY: Duration = Duration::from_secs(2);
/// So many are named at a time, and the next as those are ordered. That bounds what a light peer
/// fetches.
const PROPOSALS_MAX: usize = 12;
/// A neighbour may have lacked the room, the roster or the checkpoint.
const START_OVER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct SlowPath {
    pub flooded_nonces: FloodedNonces,
    links: BTreeMap<MemberId, Link>,
    /// Those that a head would take first, and since when. A backlog that is moving is not overdue.
    proposals: BTreeMap<Origin, Duration>,
    /// The last certified checkpoint, and since when a later one has been awaited.
    awaited: Option<(Height, Duration)>,
    survey_at: Duration,
    free_at: Duration,
}

#[derive(Default)]
struct Link {
    free_at: Duration,
    start_over_at: Duration,
    /// What it has been told of.
    proposals: BTreeSet<Origin>,
    attesters: BTreeMap<Height, MemberSet>,
}

impl SlowPath {
    pub fn unlink(&mut self, peer: MemberId) {
        self.links.remove(&peer);
    }

    /// Where there are `fallback_links` the grid is known to fail, and a proposal need not wait to
    /// show it.
    pub fn send(
        &mut self,
        (me, fallback_links): (MemberId, &MemberSet),
        (agreement, pool): (&Agreement, &Pool),
        around: &Surroundings,
        post: &mut Post,
    ) {
        let now = post.now.uptime;
        if now < self.free_at {
            return;
        }
        self.free_at = now + LOOK_EVERY;
        self.survey(now, me, agreement, pool);
        let lacks_certificate = self.awaited.is_some_and(|(_, since)| now >= since + OVERDUE);
        if self.flooded_nonces.is_empty() && self.proposals.is_empty() && !lacks_certificate {
            return;
        }
        let mut turns = Vec::from_iter(around.neighbours.responsive(around.mesh));
        turns.retain(|(peer, _)| {
            post.informed.contains(*peer) && around.keeps_up(*peer, agreement.frontier())
        });
        turns.sort_by_cached_key(|&(peer, _)| self.links.entry(peer).or_default().free_at);
        for (peer, theirs) in turns {
            let link = self.links.entry(peer).or_default();
            if now < link.free_at {
                return;
            }
            if now >= link.start_over_at {
                *link = Link { start_over_at: now + START_OVER, ..Link::default() };
            }
            let wait = if fallback_links.contains(peer) { SURVEY_EVERY } else { OVERDUE };
            let overdue = self.proposals.iter().filter(|(_, since)| now >= **since + wait);
            let news = [
                self.flooded_nonces.news_for(peer),
                lacks_certificate.then(|| link.attestations(theirs.certified, agreement)).flatten(),
                // The others have had offers.
                theirs.is_light_peer.then(|| link.offer(overdue.map(|it| *it.0))).flatten(),
            ];
            let bytes: usize = news.iter().flatten().map(codec::encoded_len).sum();
            if bytes > 0 {
                let bytes = (bytes + OWN_PACKET_OVERHEAD_BYTES) as u32;
                let down_bits_s = around.mesh.capacity(peer).map_or(0, |it| it.down_bits_s);
                let bits_s =
                    (down_bits_s / DOWNLINK_ONE_IN).clamp(LINK_BITS_S_MAX / 16, LINK_BITS_S_MAX);
                link.free_at = now + Duration::from_secs(8) * bytes / bits_s as u32;
                self.free_at =
                    now + WAIT_PER_BYTE * bytes * if around.is_lean { LEAN_SLOWER } else { 1 };
                return news.iter().flatten().for_each(|it| post.send(peer, Lane::Control, it));
            }
        }
    }

    fn survey(&mut self, now: Duration, me: MemberId, agreement: &Agreement, pool: &Pool) {
        if now < self.survey_at {
            return;
        }
        self.survey_at = now + SURVEY_EVERY;
        self.flooded_nonces.age(now);
        let certified = agreement.certified_height();
        let awaited = self.awaited.filter(|it| it.0 == certified).unwrap_or((certified, now));
        self.awaited = agreement.checkpoints.awaited().and(Some(awaited));
        let next = next_in_turn(me, pool, &agreement.view).into_iter().take(PROPOSALS_MAX);
        self.proposals =
            next.map(|it| (it, self.proposals.get(&it).copied().unwrap_or(now))).collect();
    }
}

impl Link {
    fn offer(&mut self, overdue: impl Iterator<Item = Origin>) -> Option<Message> {
        let new = overdue.filter(|&it| self.proposals.insert(it));
        let ids = Vec::from_iter(new.map(NoteId::Proposal));
        (!ids.is_empty()).then_some(Message::OfferNotes(ids))
    }

    /// They go as they came. Totals of totals would soon count a member too often.
    fn attestations(&mut self, certified: Height, agreement: &Agreement) -> Option<Message> {
        let gain = |aggregate: &Aggregate| match self.attesters.get(&aggregate.height) {
            Some(told) => aggregate.signers().difference(told).len(),
            None => aggregate.signers().len(),
        };
        let aggregates = agreement.checkpoints.counted().filter(|it| it.height > certified);
        let best = aggregates.filter(|it| gain(it) > 0).max_by_key(|it| (it.height, gain(it)))?;
        self.attesters.entry(best.height).or_default().extend(best.signers().iter());
        Some(Message::Attestations(Aggregate::clone(best)))
    }
}
