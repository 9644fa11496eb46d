//! How this node's own proposals set out, when no proposal block carries them.
//!
//! Each goes to all of its relays, so a burst would keep a vessel's uplink busy for many seconds. What
//! the link can't send at once is *entrusted*: each packet of it goes to one neighbour, who spreads it.
//! That costs a hop. If the neighbour fails, offers make up for it as for any lost note.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use tidewatch_fleet::{MemberId, codec};
use tidewatch_ledger::{Proposal, UnverifiedProposal};
use tidewatch_mesh::Mesh;

use super::signing::link_bytes_s;
use super::{DIRECT_MEMBERS_MAX, Rounds, Scene};
use crate::pool::{Entrusted, Note};
use crate::wire::Message;

/// Round blocks wait behind what is pushed, and to be later than this is to miss the list.
const QUEUED_MAX: Duration = Duration::from_millis(200);
/// An uplink that has pushed nothing for this long has room to push a proposal twice.
const LONE_AFTER: Duration = Duration::from_secs(2);
/// With fewer neighbours than this, to send to each is no great burden.
const NEIGHBOURS_MIN: usize = 12;
/// So much fits a datagram.
const PACKET_BYTES_MAX: usize = 1000;

impl Rounds {
    /// Whether a proposal could set out now, after so many bytes of others.
    pub fn may_push_after(&self, bytes: usize, scene: &Scene) -> bool {
        let (now, takes) = (scene.now.uptime, self.sending_time(bytes, scene));
        self.voter.pushing_until.max(now) + takes < now + QUEUED_MAX || !sponsors(scene).is_empty()
    }

    pub fn push_own(&mut self, proposals: Vec<Arc<Proposal>>, scene: Scene) {
        let (now, host) = (scene.now.uptime, self.gossip.host());
        let sponsors = host.map_or_else(|| sponsors(&scene), |host| vec![host]);
        let mut packets: Vec<Vec<UnverifiedProposal>> = Vec::new();
        // A link that has never been filled may be a quarter as wide as it seems. A burst's notes would then
        // overflow its modem, and nothing but offers would spread those that were lost.
        let is_burst = proposals.len() > 1
            && scene.agreement.roster().members.len() > DIRECT_MEMBERS_MAX
            && codec::encoded_len(&proposals) > PACKET_BYTES_MAX;
        for proposal in proposals {
            let bytes = codec::encoded_len(&proposal);
            let is_prompt = !is_burst && self.voter.pushing_until < now + QUEUED_MAX;
            if host.is_some() && !proposal.is_bulky() {
                self.voter.pushing_until =
                    self.voter.pushing_until.max(now) + self.sending_time(bytes, &scene);
            } else if is_prompt || sponsors.is_empty() || proposal.is_bulky() {
                // A bulky one has a lane of its own.
                let takes = self.sending_time(if proposal.is_bulky() { 0 } else { bytes }, &scene);
                let note = Note::Proposal(proposal.into());
                if now > self.voter.pushing_until + LONE_AFTER {
                    self.gossip.repeat(now, &Message::Note(note.clone()), scene.mesh);
                }
                self.voter.pushing_until = self.voter.pushing_until.max(now) + takes;
                self.gossip.spread_note(self.me, note, scene.mesh);
                continue;
            }
            match packets
                .last_mut()
                .filter(|it| codec::encoded_len(*it) + bytes <= PACKET_BYTES_MAX)
            {
                Some(packet) => packet.push(proposal.into()),
                None => packets.push(vec![proposal.into()]),
            }
        }
        // In an idle fleet no packet follows to show that this one was lost, which would cost a second.
        if let ([packet], Some(host)) = (&packets[..], host)
            && self.voter.cadence.is_idle()
        {
            let mut others = scene.neighbours.responsive(scene.mesh);
            let second = others.find(|(peer, summary)| *peer != host && summary.relays);
            second.inspect(|&(peer, _)| self.gossip.entrust(peer, packet.clone()));
        }
        let sponsors = sponsors.into_iter().choose_multiple(scene.rng, packets.len());
        for (packet, &sponsor) in packets.into_iter().zip(sponsors.iter().cycle()) {
            self.gossip.entrust(sponsor, packet);
        }
    }

    /// Only those that the pool has just taken, so that each author's share bounds what is passed on.
    pub fn spread_entrusted(&mut self, from: MemberId, taken: Entrusted, mesh: &Mesh) {
        if !taken.proposals.is_empty() {
            self.gossip.spread_entrusted(from, taken, mesh);
        }
    }

    /// The rounds need half of the link. A light peer sends one copy, and any other node one to
    /// each neighbour.
    fn sending_time(&self, bytes: usize, scene: &Scene) -> Duration {
        let shares =
            if self.gossip.host().is_some() { scene.neighbours.members().len().max(1) } else { 1 };
        Duration::from_secs_f32(2.0 * bytes as f32 / link_bytes_s(scene) / shares as f32)
    }
}

fn sponsors(scene: &Scene) -> Vec<MemberId> {
    let relays = scene.neighbours.responsive(scene.mesh).filter(|(_, summary)| summary.relays);
    let relays = Vec::from_iter(relays.map(|(peer, _)| peer));
    if relays.len() < NEIGHBOURS_MIN { Vec::new() } else { relays }
}
