//! How a light peer's own events get into the grid: its host sends them along its own lines, as
//! their *sponsor*.
//!
//! A host checks an event before it passes it on, so a false one is always its last sender's fault.

use std::time::Duration;

use tidewatch_fleet::{Height, MemberId, MemberSet, codec};
use tidewatch_mesh::Grid;
use tidewatch_order::View;

use super::super::aggregates::{Source, Way, is_fanciful};
use super::super::relay::SPONSORED_MAX;
use super::super::sending::DIRECT_MEMBERS_MAX;
use super::{Gossip, Hosting};
use crate::agreement::Agreement;
use crate::wire::{Carried, Hop, Message, Parcel, RoundBlocks};
use crate::{DATAGRAM_BYTES_MAX, Payload};

/// Room for any proposal block or list. Whoever needs a longer candidate block asks for it.
const PARCEL_BYTES_MAX: usize = 3 * DATAGRAM_BYTES_MAX;
/// Each costs a check, and a packet to every relay of the row.
const STRANGERS_MAX: usize = 3;

impl Gossip {
    /// From a light peer, or from a host in one of this node's lines.
    pub fn receive_carried_round_block(
        &mut self,
        (now, peer): (Duration, MemberId),
        (hop, round_block): (Hop, RoundBlocks),
        Agreement { view, crypto, .. }: &Agreement,
        grid: &Grid,
    ) {
        let (height, source) = (round_block.height, Source { peer, way: Way::Vouched });
        let Some(author) =
            round_block.signers().iter().next().filter(|&it| round_block.is_only_by(it))
        else {
            return;
        };
        if self.forgers.refuses(now, peer, false) || self.shunned.contains(author) {
            return;
        }
        // A light peer goes round its host only when a round is overdue.
        if hop != Hop::Sponsor || self.hosting.light_peers.contains(peer) {
            self.fallback_links.note_push(&round_block.signers());
        }
        let is_live = (view.at(view.frontier().saturating_sub(3))..=view.at(view.frontier() + 1))
            .contains(&height);
        let read =
            round_block.read(|place| self.hash_of(place, height)).ok().filter(|(_, bodies)| {
                let is_known = |place, hash| self.hash_of(place, height) == Some(hash);
                is_live && view.voters().contains(author) && !is_fanciful(&bodies[0].1, is_known)
            });
        let Some((aggregate, bodies)) = read else {
            return self.read((now, source), round_block, view, grid);
        };
        let sponsor = match hop {
            // A line that lists only its relay is held against it, even on trust.
            Hop::Relay if author != self.me => peer,
            Hop::Sponsor if self.may_hand_over(peer, (height, author), view) => {
                if crypto.check_aggregates(view.roster(), &[&aggregate]).is_none() {
                    self.hosting.sponsored.entry(height).or_default().remove(author);
                    return self.catch_forger(now, source);
                }
                self.sponsor(Carried::RoundBlock(round_block.clone()), view, grid);
                self.me
            }
            _ => return self.read((now, source), round_block, view, grid),
        };
        let mut is_gathered = false;
        for (relay, line) in self.relays_for(sponsor, grid).take(1) {
            is_gathered = relay.may_sponsor(sponsor, height)
                && relay.gather(now, (author, sponsor), (&aggregate, &bodies[0].1), line);
        }
        if !is_gathered || view.roster().members.len() <= DIRECT_MEMBERS_MAX {
            self.read((now, source), round_block, view, grid);
        }
    }

    /// Counts a round block. Any neighbour may hand over its own, and a light peer those of its own
    /// light peers too.
    fn may_hand_over(
        &mut self,
        peer: MemberId,
        (height, author): (Height, MemberId),
        view: &View<Payload>,
    ) -> bool {
        let Hosting { light_peers, sponsored, .. } = &mut self.hosting;
        sponsored.retain(|it, _| *it >= view.at(view.frontier().saturating_sub(3)));
        let authors = sponsored.entry(height).or_default();
        let has_room = match light_peers.contains(peer) {
            true => author == peer || authors.len() < SPONSORED_MAX,
            false => {
                author == peer
                    && height == view.at(view.frontier())
                    && authors.len() < STRANGERS_MAX
            }
        };
        has_room && authors.insert(author)
    }

    /// For one whose header holds, and that is new here. So nobody can have it sent twice.
    pub(in super::super) fn carry_parcel(
        &mut self,
        (peer, hop): (MemberId, Hop),
        parcel: &Parcel,
        view: &View<Payload>,
        grid: &Grid,
    ) {
        if codec::encoded_len(parcel) > PARCEL_BYTES_MAX
            || !self.is_worth_spreading((parcel.event.height(), parcel.event.place()), view)
        {
            return;
        }
        let sponsor = match hop {
            Hop::Relay => peer,
            Hop::Sponsor if self.hosting.light_peers.contains(peer) => {
                self.sponsor(Carried::Parcel(Box::new(parcel.clone())), view, grid);
                self.me
            }
            _ => return,
        };
        let relays = self.relays_for(sponsor, grid);
        let mut peers = relays.fold(MemberSet::new(), |all, (it, _)| all.union(&it.subscribers));
        peers.remove(peer);
        self.outbox.push((peers, Message::Parcel(Box::new(parcel.clone()))));
    }

    /// A round block takes only the row, since a host may have a vessel's uplink and every round
    /// brings one.
    fn sponsor(&mut self, event: Carried, view: &View<Payload>, grid: &Grid) {
        let paths = if matches!(event, Carried::RoundBlock(_)) { 1 } else { 2 };
        let (mut peers, hop): (MemberSet, _) = match self.host() {
            Some(host) => ([host].into_iter().collect(), Hop::Sponsor),
            None if view.roster().members.len() <= DIRECT_MEMBERS_MAX => {
                (view.roster().all_active().map(|(id, _)| id).collect(), Hop::Subscriber)
            }
            None => (
                grid.lines_of(self.me).take(paths).flat_map(|it| grid.relays(it)).collect(),
                Hop::Relay,
            ),
        };
        peers.remove(self.me);
        self.outbox.push((peers, Message::Carried(hop, event)));
    }
}
