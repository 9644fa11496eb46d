//! What neighbours say to each other.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Aggregate, Epoch, Height, MemberId, MemberSet, Now, codec};
use tidewatch_ledger::{Certificate, UnverifiedProposal};
use tidewatch_mesh::{Budget, Class, PACKET_OVERHEAD_BYTES};
use tidewatch_observed::Envelope;

pub use crate::agreement::payload::FreshnessNonce;
pub use crate::pool::{Entrusted, Hop, Mention, Note, NoteId};
pub use crate::presence::message as presence;
pub use crate::rounds::forks::EvidenceItem;
pub use crate::rounds::forks::message::{Branch, Comparison, Inventory, Rumour};
pub use crate::rounds::message::{
    Abridged, Carried, Parcel, Place, RoundBlocks, Solo, Unread, Want, Wanted,
};
pub use crate::rounds::{FloodedNonce, Mark};
pub use crate::voting::roll_call::{Answer, Call, Crowd, RollCallMessage};
use crate::{Effect, Events, Lane, MESSAGE_BYTES_MAX, Skew, sync};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// The sender's own round block, a line's aggregate or a total. Each holds as it is, unless it
    /// is on trust.
    RoundBlocks(RoundBlocks),
    Want(Want),
    /// The answer to a want. Each aggregate in it holds as it is.
    Events(Events),
    /// The sender's own, those of a line, or some to a checkpoint that differs from the sender's.
    Attestations(Aggregate),
    Summary(Summary),
    Note(Note),
    /// Notes that are overdue, in case the neighbour missed them.
    OfferNotes(Vec<NoteId>),
    Request(Vec<sync::Want>),
    Answer(sync::Want, sync::Answer),
    Mesh(tidewatch_mesh::Message),
    Observed(Envelope),
    /// The signatures of the last rounds that the sender held before an absence.
    LastRounds(Vec<EvidenceItem>),
    /// A proposal that was asked for, and has been pending too long to be hurried on.
    Backlog(UnverifiedProposal),
    Forks(Epoch, Comparison),
    Orphans(Rumour),
    /// The answer to a [`Wanted::Round`], even if it is empty.
    Round(Events),
    Presence(presence::Message),
    Parcel(Box<Parcel>),
    FreshnessNonce(Mark),
    Entrusted(Entrusted),
    /// Signatures on events, which the sender has checked, without the events.
    EvidenceItems(Vec<EvidenceItem>),
    Carried(Hop, Carried),
    /// The latest, from a host to its light peer.
    Certificate(Box<Certificate>),
    Unrouted(Unrouted),
}

/// What travels only where the grid has failed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unrouted {
    /// Pushes bring the sender no quorum, so it asks for a fallback link.
    Unfed,
    /// What has entered the view at the other end of a fallback link. Each aggregate in it holds as
    /// it is.
    Passed(Events),
    /// Overdue nonces, signed by their authors.
    FloodedNonces(Vec<FloodedNonce>),
    Heartbeats(presence::Tip),
    /// The sender's rounds are too slow to prove it current, so it asks for an echo.
    Ping(u64),
    /// Since it had that ping, the sender has found that it has signed no round block from this
    /// height up.
    Echo(u64, Height),
}

/// Where a neighbour says it is. It steers whom we ask, and is believed for nothing else.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub frontier: Height,
    pub certified: Height,
    /// It wants no pushes but from its host, which is the neighbour whose `lines` it takes.
    pub is_light_peer: bool,
    /// It is keeping up, and has the link to pass on its lines.
    pub relays: bool,
    /// Whether it takes the receiver's row, and its column.
    pub lines: [bool; 2],
    /// It wants them checked.
    pub is_wary: bool,
    /// Of its wall clock, so that an alarm can say whose clock is wrong.
    pub skew: Skew,
}

impl Message {
    /// As few as hold them all.
    pub(crate) fn evidence_items(evidence_items: Vec<EvidenceItem>) -> Vec<Message> {
        let (mut pieces, mut room) = (Vec::<Vec<EvidenceItem>>::new(), 0);
        for evidence_item in evidence_items {
            let bytes = codec::encoded_len(&evidence_item);
            match pieces.last_mut().filter(|_| bytes <= room) {
                Some(last) => last.push(evidence_item),
                None => {
                    pieces.push(vec![evidence_item]);
                    room = MESSAGE_BYTES_MAX / 2;
                }
            }
            room = room.saturating_sub(bytes);
        }
        pieces.into_iter().map(Message::EvidenceItems).collect()
    }

    /// Whether its receiver would pass it on.
    pub(crate) fn is_for_members_only(&self) -> bool {
        matches!(
            self,
            Message::Events(_)
                | Message::RoundBlocks(_)
                | Message::Parcel(_)
                | Message::Carried(..)
                | Message::Note(_)
                | Message::Entrusted(_)
                | Message::FreshnessNonce(_)
                | Message::Unrouted(Unrouted::Passed(_) | Unrouted::FloodedNonces(_))
                | Message::Backlog(_)
                | Message::Presence(presence::Message::Heartbeat(_))
                | Message::Round(_)
        )
    }

    /// Whether it is of a kind that flows to every node unasked.
    pub(crate) fn is_push(&self) -> bool {
        matches!(
            self,
            Message::RoundBlocks(_)
                | Message::Parcel(_)
                | Message::Carried(..)
                | Message::Note(_)
                | Message::Entrusted(_)
                | Message::FreshnessNonce(_)
                | Message::Presence(presence::Message::Heartbeat(_))
        )
    }
}

/// Sends messages, and charges them to the node's one budget.
pub(crate) struct Post<'a> {
    pub now: Now,
    pub budget: &'a mut Budget,
    /// The peers that say they know the last roster which this node can prove.
    pub informed: MemberSet,
    pub out: &'a mut Vec<Effect>,
}

impl Post<'_> {
    pub fn has_room(&mut self, class: Class) -> bool {
        self.budget.room(self.now, class) > 0
    }

    /// As `has_room`, and that neighbour is taking what it was sent before.
    pub fn has_room_for(&mut self, peer: MemberId, class: Class) -> bool {
        !self.budget.is_clogged(peer, class) && self.has_room(class)
    }

    /// As `has_room_for`, for an answer. A neighbour that asks for too much must wait.
    pub fn may_answer(&mut self, peer: MemberId, class: Class) -> bool {
        self.budget
            .class_for(self.now, peer)
            .is_some_and(|highest| self.has_room_for(peer, class.max(highest)))
    }

    pub fn answer(&mut self, peer: MemberId, lane: Lane, message: &Message) {
        self.budget.charge(self.now, peer, codec::encoded_len(message));
        self.send(peer, lane, message);
    }

    /// As `answer`, for a message that is encoded already and is for members only.
    pub fn answer_with_events(&mut self, peer: MemberId, lane: Lane, bytes: Vec<u8>) {
        self.budget.charge(self.now, peer, bytes.len());
        if self.informed.contains(peer) {
            self.budget.spend(bytes.len() + PACKET_OVERHEAD_BYTES);
            self.out.push(Effect::Send { peer, lane, bytes });
        }
    }

    /// A node that comes back on an old roster takes a removed member for a neighbour, and would
    /// pass on to it whatever it heard. So it is told nothing of the kind until it is `informed`.
    pub fn send(&mut self, peer: MemberId, lane: Lane, message: &Message) {
        self.send_to_all(&[peer], lane, message);
    }

    pub fn send_to_all(&mut self, peers: &[MemberId], lane: Lane, message: &Message) {
        let bytes = codec::encode(message);
        let may_hear =
            |peer: &&MemberId| !message.is_for_members_only() || self.informed.contains(**peer);
        for &peer in peers.iter().filter(may_hear) {
            self.budget.spend(bytes.len() + PACKET_OVERHEAD_BYTES);
            self.out.push(Effect::Send { peer, lane, bytes: bytes.clone() });
        }
    }
}
