//! What else takes the two hops of the grid: notes, and heartbeats.

use tidewatch_fleet::{MemberId, MemberSet, codec};
use tidewatch_ledger::UnverifiedProposal;
use tidewatch_mesh::Mesh;

use super::Gossip;
use super::sending::DIRECT_MEMBERS_MAX;
use crate::DATAGRAM_BYTES_MAX;
use crate::wire::{Entrusted, Hop, Message, Note, presence};

/// The neighbours that spread a remote member's heartbeat. The thinnest link has no more.
const SPONSORS: usize = 4;

impl Gossip {
    /// A note takes the same two hops as an event. Offers make up for what that misses.
    pub fn spread_note(&mut self, from: MemberId, note: Note, mesh: &Mesh) {
        // Hundreds of roll-call messages come at once, and a large note takes long enough by one
        // path.
        let is_large = codec::encoded_len(&note) > DATAGRAM_BYTES_MAX;
        let paths = if is_large || matches!(note, Note::RollCallMessage(_)) { 1 } else { 2 };
        self.spread((note.id().author(), from), paths, Message::Note(note), mesh);
    }

    /// Sends proposals to the neighbour that is to spread them.
    pub fn entrust(&mut self, sponsor: MemberId, proposals: Vec<UnverifiedProposal>) {
        let message = Message::Entrusted(Entrusted { hop: Hop::Sponsor, proposals });
        self.outbox.push((MemberSet::from_iter([sponsor]), message));
    }

    /// They take the two hops of their sponsor's own notes.
    pub fn spread_entrusted(&mut self, from: MemberId, came: Entrusted, mesh: &Mesh) {
        if let Some(host) = self.host().filter(|_| came.hop == Hop::Sponsor) {
            return self.entrust(host, came.proposals);
        }
        let (sponsor, hop) = match came.hop {
            Hop::Sponsor => (self.me, Hop::Relay),
            Hop::Relay => (from, Hop::Subscriber),
            Hop::Subscriber => return,
        };
        self.spread((sponsor, sponsor), 2, Message::Entrusted(Entrusted { hop, ..came }), mesh);
    }

    /// Whether a heartbeat from this node would find too few of its relays.
    pub fn is_remote(&self, mesh: &Mesh) -> bool {
        let grid = mesh.grid();
        let relays: MemberSet = grid.lines_of(self.me).flat_map(|line| grid.relays(line)).collect();
        mesh.is_lean() || relays.overlap(mesh.responsive()) * 4 < relays.len() * 3
    }

    pub fn pass_to_light_peers(&mut self, heartbeat: &presence::Heartbeat) {
        self.hosting.light_peers.pass_on(heartbeat);
    }

    pub fn spread_heartbeat(
        &mut self,
        from: MemberId,
        heartbeat: presence::Heartbeat,
        mesh: &Mesh,
    ) {
        let (author, is_remote) = (heartbeat.body.author, heartbeat.body.is_remote);
        self.spread_far(
            (author, from),
            is_remote,
            Message::Presence(presence::Message::Heartbeat(heartbeat)),
            mesh,
        );
    }

    /// A remote member's takes a hop more: a few of its neighbours each send it along their own row.
    pub fn spread_far(
        &mut self,
        (author, from): (MemberId, MemberId),
        is_remote: bool,
        message: Message,
        mesh: &Mesh,
    ) {
        let grid = mesh.grid();
        if !is_remote {
            return self.spread((author, from), 2, message, mesh);
        }
        let mut peers = MemberSet::new();
        let is_first_hop = self.is_first_hop(author, from);
        if author == self.me {
            let mut neighbours = Vec::from_iter(mesh.responsive().iter());
            neighbours.sort_by_key(|&peer| (Some(peer) != self.host(), !grid.is_relay(peer)));
            peers.extend(neighbours.into_iter().take(SPONSORS));
        } else if let Some(host) = self.host() {
            peers.extend(is_first_hop.then_some(host));
        } else if let Some((relay, row)) = self.relays.iter().zip(grid.lines_of(self.me)).next() {
            if is_first_hop {
                peers.extend(grid.relays(row));
            }
            if is_first_hop || grid.members(row).contains(from) {
                peers.extend(relay.subscribers.iter());
            }
            peers.remove(author);
        }
        self.outbox.push((peers, message));
    }

    pub fn is_first_hop(&self, author: MemberId, from: MemberId) -> bool {
        from == author || self.hosting.light_peers.contains(from)
    }

    /// What has just been spread is to go only to some.
    pub fn narrow_last_push(&mut self, audience: impl FnOnce() -> MemberSet) {
        if let Some((peers, _)) = self.outbox.last_mut().filter(|it| !it.0.is_empty()) {
            *peers = peers.intersection(&audience());
        }
    }

    fn spread(
        &mut self,
        (author, from): (MemberId, MemberId),
        paths: usize,
        message: Message,
        mesh: &Mesh,
    ) {
        let (mut peers, grid) = (MemberSet::new(), mesh.grid());
        if author == self.me {
            peers.extend(grid.lines_of(self.me).take(paths).flat_map(|line| grid.relays(line)));
            let is_unsure = peers.overlap(mesh.responsive()) * 2 < peers.len();
            if is_unsure || mesh.neighbours().len() < DIRECT_MEMBERS_MAX {
                peers = mesh.neighbours().clone();
            }
        } else if from == author {
            let lines = self.relays.iter().zip(grid.lines_of(self.me)).take(paths);
            let shared = lines.filter(|&(_, line)| grid.members(line).contains(author));
            peers.extend(shared.flat_map(|(relay, _)| relay.subscribers.iter()));
            peers.remove(author);
        }
        self.outbox.push((peers, message));
    }
}
