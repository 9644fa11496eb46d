//! The voting thread's end of observed state.
//!
//! The [`Replica`](crate::Replica) runs on a thread of its own, so that no telemetry runs on a
//! decision's time. The node that owns the links keeps only a [`Port`], which moves sealed
//! [`Envelope`]s and never opens one. The two take *turns*: the port gives a [`Briefing`], and
//! gives no other until it has the [`Report`]. So nothing between the threads can grow or block.
//! While the replica is busy the port keeps a little of each neighbour's mail and drops the rest,
//! which costs only freshness.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{
    Evidence, HalfHash, Hash, MemberId, MemberSet, PublicKey, Roster, Timestamp, codec,
};
use tidewatch_mesh::{Class, Reading};

use crate::Message;

/// For each neighbour: the largest message, and what an honest one sends in a slow turn.
const UNREAD_BYTES_MAX: usize = 512 << 10;
/// What an envelope takes in memory, so that empty ones are bounded too.
const ENVELOPE_BYTES: usize = 64;

/// The time between turns. Each wakes a thread with cold caches and checks its signatures as one
/// batch, which pays only in a large fleet.
pub fn turn(members: usize) -> Duration {
    Duration::from_millis(if members > 256 { 200 } else { members.clamp(40, 120) as u64 })
}

/// A [`Message`] as the voting thread sees it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope(#[serde(with = "serde_bytes")] Vec<u8>);

impl Envelope {
    pub fn open(&self) -> Option<Message> {
        codec::decode(&self.0).ok()
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }
}

impl From<&Message> for Envelope {
    fn from(message: &Message) -> Envelope {
        Envelope(codec::encode(message))
    }
}

/// What the replica needs to know of the mesh and its links.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Routes {
    /// The node hears a supermajority, and holds its order and so its vouches.
    pub is_live: bool,
    pub neighbours: MemberSet,
    /// Those that answer, and may be told what members have written.
    pub ready: MemberSet,
    /// For each member, the neighbour on the best route to it.
    pub feeds: Vec<Option<MemberId>>,
    /// The members that are heard, by their own signatures, though no route is long enough to lead to them.
    pub far: MemberSet,
    /// As each neighbour says that it has measured.
    pub down_bits_s: BTreeMap<MemberId, u64>,
    /// Those that say they have the uplink of a relay.
    pub wide_uplinks: MemberSet,
    /// Those on a LAN. What they are sent takes none of the uplink.
    pub local: MemberSet,
    /// Those that would drop a kind of message that is new in wire format 11.
    pub on_wire_10: MemberSet,
    pub round_trip: Duration,
    pub link: Reading,
    pub time: FleetTime,
}

/// What the node knows of the time without its wall clock.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct FleetTime {
    /// The fleet's time has reached this.
    pub reached: Timestamp,
    /// The node has been live, and most of its neighbours' wall clocks agree with the fleet's time.
    pub is_confirmed: bool,
}

impl Routes {
    pub fn feed(&self, author: MemberId) -> Option<MemberId> {
        *self.feeds.get(author.index())?
    }

    /// Whether a route leads to the member, or it is heard from beyond every route.
    pub fn reaches(&self, member: MemberId) -> bool {
        self.feed(member).is_some() || self.far.contains(member)
    }

    pub fn down_bits_s(&self, peer: MemberId) -> u64 {
        self.down_bits_s.get(&peer).copied().unwrap_or(0)
    }
}

/// The snapshots under retired keys that the order has vouched for.
pub type Vouched = Arc<BTreeSet<(MemberId, HalfHash)>>;

/// What a proposal that is pending, and would be granted, will do to this node's key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Notice {
    Removal,
    ReplacementBy(PublicKey),
}

/// All that the replica learns from the node, for one turn.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Briefing {
    pub roster: Arc<Roster>,
    pub vouched: Vouched,
    pub routes: Routes,
    /// Links that were lost or replaced, before any of the mail came.
    pub unlinked: MemberSet,
    pub mail: Vec<(MemberId, Envelope)>,
    /// Snapshots that can never be vouched for.
    pub discards: Vec<(MemberId, Vec<Hash>)>,
    pub notices: Vec<Notice>,
}

/// All that the node learns from the replica, at the end of a turn.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Report {
    /// Each on a reliable, ordered lane for its class.
    pub mail: Vec<(MemberId, Class, Envelope)>,
    pub equivocations: Vec<Evidence>,
    /// By author, the snapshots held that other nodes would not take, as of the briefing.
    pub unvouched: Vec<(MemberId, Vec<Hash>)>,
    /// The authors of which something may be missing.
    pub fetching: MemberSet,
}

#[derive(Debug, Default)]
pub struct Port {
    unread: Vec<(MemberId, Envelope)>,
    unread_bytes: BTreeMap<MemberId, usize>,
    unlinked: MemberSet,
    discards: BTreeMap<MemberId, Vec<Hash>>,
    /// For the next briefing.
    pub notices: Vec<Notice>,
    turn_at: Duration,
    /// What the turn under way was briefed with.
    briefed: Option<(Arc<Roster>, Vouched)>,
}

impl Port {
    pub fn receive(&mut self, peer: MemberId, envelope: Envelope) {
        let bytes = self.unread_bytes.entry(peer).or_default();
        if *bytes < UNREAD_BYTES_MAX {
            *bytes += envelope.bytes() + ENVELOPE_BYTES;
            self.unread.push((peer, envelope));
        }
    }

    /// Its link was lost or replaced.
    pub fn unlink(&mut self, peer: MemberId) {
        self.unlinked.insert(peer);
        self.unread.retain(|(from, _)| *from != peer);
        self.unread_bytes.remove(&peer);
    }

    pub fn discard(&mut self, author: MemberId, snapshots: Vec<Hash>) {
        self.discards.insert(author, snapshots);
    }

    pub fn is_due(&self, now: Duration) -> bool {
        self.briefed.is_none() && now >= self.turn_at
    }

    /// Begins a turn, which must be due.
    pub fn brief(
        &mut self,
        now: Duration,
        (roster, vouched): (Arc<Roster>, Vouched),
        routes: Routes,
    ) -> Briefing {
        // Ticks are uneven, and a turn that just missed its own would be a third longer.
        self.turn_at = now + turn(roster.members.len()) * 7 / 8;
        self.briefed = Some((roster.clone(), vouched.clone()));
        self.unread_bytes.clear();
        Briefing {
            roster,
            vouched,
            routes,
            unlinked: mem::take(&mut self.unlinked),
            mail: mem::take(&mut self.unread),
            discards: mem::take(&mut self.discards).into_iter().collect(),
            notices: mem::take(&mut self.notices),
        }
    }

    /// Ends a turn, and takes out of its report what was meant for a link that has since been lost.
    /// Gives what that turn was briefed with.
    pub fn debrief(&mut self, report: &mut Report) -> Option<(Arc<Roster>, Vouched)> {
        report.mail.retain(|(peer, ..)| !self.unlinked.contains(*peer));
        self.briefed.take()
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::trial;

    use super::*;

    const LOUD: MemberId = MemberId(1);
    const QUIET: MemberId = MemberId(2);

    fn envelope(bytes: usize) -> Envelope {
        Envelope(vec![0; bytes])
    }

    fn brief(port: &mut Port, now: Duration) -> Briefing {
        let roster = Arc::new(trial::genesis(&[1; 3]).roster());
        port.brief(now, (roster, Vouched::default()), Routes::default())
    }

    #[test]
    fn a_busy_replica_is_not_briefed_again_and_only_a_flooder_loses_mail() {
        let (mut port, later) = (Port::default(), Duration::from_secs(10));
        brief(&mut port, Duration::ZERO);
        (0..10_000).for_each(|_| port.receive(LOUD, envelope(1000)));
        port.receive(QUIET, envelope(1000));
        assert!(!port.is_due(later));

        port.debrief(&mut Report::default());
        assert!(port.is_due(later));
        let mail = brief(&mut port, later).mail;
        assert!(mail.len() < 520 && mail.last() == Some(&(QUIET, envelope(1000))));
    }

    #[test]
    fn what_was_meant_for_a_lost_link_does_not_go_down_the_next() {
        let mut port = Port::default();
        brief(&mut port, Duration::ZERO);
        port.unlink(LOUD);
        let mail = [LOUD, QUIET].map(|peer| (peer, Class::Observed, envelope(1))).into();
        let mut report = Report { mail, ..Report::default() };
        port.debrief(&mut report);
        assert_eq!(report.mail, [(QUIET, Class::Observed, envelope(1))]);
    }
}
