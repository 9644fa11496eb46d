//! What a host sends its light peers: of each round, just what it takes to order it and to sign the
//! next.
//!
//! All goes on one stream, lowest round first. So the host knows what its light peer holds, and
//! sends no event and no proposal twice.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tidewatch_fleet::{Hash, Height, MemberId, MemberSet, Round, codec};
use tidewatch_ledger::Origin;
use tidewatch_mesh::{Allowance, Class, Mesh};
use tidewatch_order::{Citation, PAYLOAD_BLOCK_REACH};

use super::super::answers::Held;
use super::super::{Inbox, held};
use super::NEAR_ROUNDS;
use crate::agreement::Agreement;
use crate::neighbours::leads;
use crate::wire::presence::{self, Heartbeat};
use crate::wire::{Message, Parcel, Place, Post, RoundBlocks, Solo, Summary};
use crate::{DATAGRAM_BYTES_MAX, Lane};

/// Beside those on its LAN.
const LIGHT_PEERS_MAX: usize = 8;
/// Rounds go at once, at up to this share of the light peer's downlink and its part of the host's
/// uplink.
const LINK_SHARE: f64 = 0.4;
/// So much of that rate may go in one burst.
const BURST: Duration = Duration::from_millis(600);
/// The transport says only on the next tick that a light peer has had enough.
const TURN_BYTES: usize = 3 * DATAGRAM_BYTES_MAX;
/// A new light peer that is not near is sent so many rounds that are over, and fetches the rest,
const FIRST_ROUNDS: Round = 3;
/// and one whose link falls further behind than this has to fetch them.
const QUEUED_ROUNDS_MAX: Round = 16;
/// Heartbeats wait this long for a packet that is going anyway.
const HEARTBEATS_WAIT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(in super::super) struct LightPeers(BTreeMap<MemberId, LightPeer>);

#[derive(Default)]
struct LightPeer {
    /// It is on this node's LAN, and takes none of its uplink.
    is_local: bool,
    /// As it has said.
    is_roomy: bool,
    frontier: Height,
    certified: Height,
    /// The lowest round that it is sent.
    first: Option<Height>,
    /// What it has been sent.
    round_blocks: BTreeMap<Height, MemberSet>,
    events: BTreeSet<(Height, Place, Hash)>,
    proposals: BTreeMap<Origin, Height>,
    /// The latest of each author, in the order that they have waited.
    heartbeats: VecDeque<Heartbeat>,
    sent_at: Duration,
    /// When its link will have brought all that has gone at once.
    share: Allowance,
}

impl LightPeers {
    pub fn welcome(&mut self, peer: MemberId, theirs: &Summary, is_local: bool) {
        if is_local || self.remote() < LIGHT_PEERS_MAX || self.contains(peer) {
            let light_peer = self.0.entry(peer).or_default();
            (light_peer.is_local, light_peer.frontier) = (is_local, theirs.frontier);
            light_peer.is_roomy = theirs.lines == [true; 2];
            light_peer.certified = theirs.certified.max(light_peer.certified);
        }
    }

    fn remote(&self) -> usize {
        self.0.values().filter(|it| !it.is_local).count()
    }

    pub fn dismiss(&mut self, peer: MemberId) {
        self.0.remove(&peer);
    }

    pub fn contains(&self, peer: MemberId) -> bool {
        self.0.contains_key(&peer)
    }

    pub fn pass_on(&mut self, heartbeat: &Heartbeat) {
        let author = heartbeat.body.author;
        for (_, LightPeer { heartbeats, .. }) in self.0.iter_mut().filter(|it| *it.0 != author) {
            match heartbeats.iter_mut().find(|it| it.body.author == author) {
                Some(waiting) if waiting.body.serial < heartbeat.body.serial => {
                    waiting.clone_from(heartbeat)
                }
                Some(_) => {}
                None => heartbeats.push_back(heartbeat.clone()),
            }
        }
    }

    /// Gives those that were sent anything.
    pub fn serve(
        &mut self,
        (agreement, rounds): (&Agreement, &BTreeMap<Height, Inbox>),
        mesh: &Mesh,
        post: &mut Post,
    ) -> MemberSet {
        // One that has fallen silent may have a full link, or another host by now.
        let (now, informed) = (post.now.uptime, post.informed.intersection(mesh.responsive()));
        let up_bits_s = post.budget.capacity().up_bits_s / self.remote().max(1) as u64;
        for (&peer, light_peer) in self.0.iter_mut().filter(|it| informed.contains(*it.0)) {
            let down_bits_s = mesh.capacity(peer).map_or(0, |it| it.down_bits_s);
            let pace = match light_peer.is_roomy {
                _ if light_peer.is_local => Pace::BitsS(f64::INFINITY),
                // They take so much of such a link that whatever had to be sent again would overfill it.
                false => Pace::Credit,
                true => Pace::BitsS(down_bits_s.min(up_bits_s).max(1) as f64 * LINK_SHARE),
            };
            Serving { peer, light_peer, pace, sent_bytes: 0, agreement, rounds, post }.serve();
        }
        self.0
            .iter()
            .filter(|(_, light_peer)| light_peer.sent_at == now)
            .map(|(&peer, _)| peer)
            .collect()
    }
}

#[derive(Clone, Copy)]
enum Pace {
    BitsS(f64),
    Credit,
}

/// One light peer's turn.
struct Serving<'a, 'post> {
    peer: MemberId,
    light_peer: &'a mut LightPeer,
    pace: Pace,
    sent_bytes: usize,
    agreement: &'a Agreement,
    rounds: &'a BTreeMap<Height, Inbox>,
    post: &'a mut Post<'post>,
}

/// Each of these gives nothing once the light peer's link has no more room.
impl<'a> Serving<'a, '_> {
    fn serve(&mut self) -> Option<()> {
        let (view, light_peer) = (&self.agreement.view, &mut *self.light_peer);
        let below = |rounds| view.at(view.frontier().saturating_sub(rounds));
        let is_near =
            matches!(self.pace, Pace::Credit) || light_peer.frontier >= below(NEAR_ROUNDS);
        let first = light_peer.first.get_or_insert(if is_near {
            light_peer.frontier.min(below(0))
        } else {
            below(FIRST_ROUNDS)
        });
        let first = below(QUEUED_ROUNDS_MAX).max(*first).round;
        let oldest = view.at(first.saturating_sub(PAYLOAD_BLOCK_REACH + 1));
        light_peer.round_blocks.retain(|height, _| *height >= oldest);
        light_peer.events.retain(|(height, ..)| *height >= oldest);
        light_peer.proposals.retain(|_, height| *height >= oldest);

        for round in first..view.frontier() {
            if let Some(below) = round.checked_sub(1) {
                self.send_payload_blocks(below)?;
            }
            self.send_round_blocks(round, None)?;
        }
        let to_cite = view.frontier().checked_sub(2).and_then(|round| self.held(round));
        if let Some(held) = to_cite
            && let Some(list) = held.best_lists().next()
        {
            self.send_list(held.round, list.citation())?;
        }
        // None can be better, and the total that the light peer waits for then has less ahead of
        // it.
        let next = view.frontier().saturating_sub(1);
        if let Some(list) = view.lists(next).find(|it| {
            view.listers(next).find(|&due| view.authors(next).contains(due)) == Some(it.author)
        }) {
            self.send_list(next, list.citation())?;
        }
        for round in view.frontier().saturating_sub(1)..=view.frontier() + 2 {
            self.send_payload_blocks(round)?;
        }
        self.send_certificate()?;
        self.send_heartbeats()
    }

    fn held(&self, round: Round) -> Option<Held<'a>> {
        held(self.agreement.at(round), self.rounds, self.agreement)
    }

    /// All that are here, when the round has its quorum. Latecomers go only once a list has `named` one.
    fn send_round_blocks(&mut self, round: Round, named: Option<&MemberSet>) -> Option<()> {
        let (view, height) = (&self.agreement.view, self.agreement.at(round));
        let new = match (self.light_peer.round_blocks.get(&height), named) {
            (None, None) => view.authors(round).clone(),
            (Some(sent), Some(named)) if !named.is_subset(sent) => {
                view.authors(round).difference(sent)
            }
            _ => return Some(()),
        };
        let Some(held) = self.held(round) else { return Some(()) };
        let totals = held.aggregates.proofs(&held.round_blocks_of(&new), held.crypto);
        let cited = view.round_blocks(round).filter(|(.., signers)| signers.overlap(&new) > 0);
        for list in cited.filter_map(|(_, round_block, _)| round_block.list) {
            self.send_list(round.saturating_sub(2), list)?;
        }
        self.has_room().then_some(())?;
        for total in totals.iter() {
            let is_known = |place: Place, hash| {
                !view.forkers().contains(place.author())
                    && place
                        .below(height)
                        .is_some_and(|it| self.light_peer.events.contains(&(it, place, hash)))
            };
            if let Some(total) =
                RoundBlocks::pack(&total.aggregate, |hash| held.aggregates.body(hash), is_known)
            {
                self.send(Message::RoundBlocks(total));
            }
        }
        self.light_peer.round_blocks.insert(height, view.authors(round).clone());
        Some(())
    }

    fn send_list(&mut self, round: Round, list: Citation) -> Option<()> {
        let event = (self.agreement.at(round), Place::List(list.author), list.hash);
        if !self.light_peer.events.contains(&event)
            && let Some((list, _)) = self.agreement.view.list(round, list)
        {
            self.send_round_blocks(round, Some(&list.members))?;
            self.send_solo(event, Solo::List(list.signed().clone()))?;
        }
        Some(())
    }

    fn send_payload_blocks(&mut self, round: Round) -> Option<()> {
        let view = &self.agreement.view;
        for (slot, hash) in
            self.held(round).map(|it| it.payload_blocks_that_may_win()).unwrap_or_default()
        {
            let event = (view.at(round), Place::of(slot), hash);
            // Until it is to be cited, a better candidate block may come.
            let is_early = matches!(event.1, Place::CandidateBlock(_))
                && round >= view.frontier()
                && view.candidates(round).first() != Some(&slot.author);
            if !is_early
                && !self.light_peer.events.contains(&event)
                && let Some(payload_block) = view.payload_block(round, slot, hash)
            {
                self.send_list(payload_block.list_round, payload_block.list)?;
                self.send_solo(event, Solo::PayloadBlock(payload_block.signed().clone()))?;
            }
        }
        Some(())
    }

    fn send_solo(&mut self, event: (Height, Place, Hash), solo: Solo) -> Option<()> {
        self.has_room().then_some(())?;
        self.light_peer.events.insert(event);
        if event.1.author() == self.peer {
            return Some(());
        }
        let origins = Vec::from_iter(solo.load().proposals.iter().map(|it| it.claimed_origin()));
        // One that takes many rounds at once may have ordered a proposal, and let it go, before it reads a mention.
        let is_near = !leads(self.agreement.frontier(), self.light_peer.frontier, NEAR_ROUNDS);
        let parcel = Parcel::mentioning(solo, |proposal| {
            let origin = proposal.claimed_origin();
            is_near
                && self.light_peer.proposals.contains_key(&origin)
                && !self.agreement.ledger.has_judged(&origin)
        });
        self.light_peer.proposals.extend(origins.into_iter().map(|origin| (origin, event.0)));
        self.send(Message::Parcel(Box::new(parcel)));
        Some(())
    }

    fn send_certificate(&mut self) -> Option<()> {
        let base = self.agreement.certified().map(|it| &it.certificate);
        let mut latest = base.into_iter().chain(self.agreement.checkpoints.interim.latest());
        if let Some(certificate) =
            latest.find(|it| it.checkpoint.height > self.light_peer.certified)
        {
            self.has_room().then_some(())?;
            self.light_peer.certified = certificate.checkpoint.height;
            self.send(Message::Certificate(Box::new(certificate.clone())));
        }
        Some(())
    }

    /// They take what the rounds leave, so on a thin link each author's come less often.
    fn send_heartbeats(&mut self) -> Option<()> {
        let (now, sent_at) = (self.post.now.uptime, self.light_peer.sent_at);
        (sent_at == now || now >= sent_at + HEARTBEATS_WAIT).then_some(())?;
        while self.sent_bytes < DATAGRAM_BYTES_MAX && self.has_room() {
            let heartbeat = self.light_peer.heartbeats.pop_front()?;
            self.send(Message::Presence(presence::Message::Heartbeat(heartbeat)));
        }
        None
    }

    fn has_room(&mut self) -> bool {
        match self.pace {
            Pace::BitsS(_) => self.light_peer.share.debt(self.post.now.uptime) < BURST,
            Pace::Credit => {
                self.sent_bytes < TURN_BYTES
                    && self.post.has_room_for(self.peer, Class::DecisionCatchUp)
            }
        }
    }

    fn send(&mut self, message: Message) {
        let (now, bytes) = (self.post.now.uptime, codec::encoded_len(&message));
        (self.light_peer.sent_at, self.sent_bytes) = (now, self.sent_bytes + bytes);
        let Pace::BitsS(bits_s) = self.pace else {
            return self.post.send(self.peer, Lane::Bulk, &message);
        };
        self.light_peer.share.spend(now, Duration::from_secs_f64(8.0 * bytes as f64 / bits_s));
        self.post.send(self.peer, Lane::Control, &message);
    }
}
