//! What gossip knows of the neighbours and the link, and so whom it is worth asking.

use std::time::Duration;

use tidewatch_fleet::{Height, MemberId, MemberSet};
use tidewatch_mesh::{Mesh, RELAY_BITS_S};

use super::Timing;
use crate::neighbours::{Neighbours, is_worth_a_jump, leads};

/// A neighbour that trails by more has a link full of what it missed. Less may be only a late summary.
const KEEPING_UP_ROUNDS: u64 = 48;

/// The neighbourhood, and this node's standing in it, as of this tick.
pub(crate) struct Surroundings<'a> {
    pub mesh: &'a Mesh,
    pub neighbours: &'a Neighbours,
    standing: Standing,
}

impl std::ops::Deref for Surroundings<'_> {
    type Target = Standing;

    fn deref(&self) -> &Standing {
        &self.standing
    }
}

impl Standing {
    pub fn among<'a>(self, mesh: &'a Mesh, neighbours: &'a Neighbours) -> Surroundings<'a> {
        Surroundings { mesh, neighbours, standing: self }
    }
}

pub(crate) struct Standing {
    /// The head, or as far above it as this node means to go by rounds.
    pub reach: Height,
    /// The least time that a round is taking.
    pub period: Duration,
    pub timing: Timing,
    /// Most neighbours are rounds ahead.
    pub is_behind: bool,
    /// A certified ledger is on its way.
    pub is_jumping: bool,
    /// This node's link is too thin for an aggregate from every line, so it has a host.
    pub is_lean: bool,
    pub down_bits_s: u64,
    /// What rounds that are fetched may take of the downlink.
    pub catch_up_bits_s: u64,
    /// No round has come for longer than an idle one takes.
    pub is_stalled: bool,
    /// They are relied on for nothing: forgers, and proven forkers while the others are a quorum.
    pub shunned: MemberSet,
}

impl Surroundings<'_> {
    /// Such a neighbour is asked for repairs only when no other will do.
    pub(super) fn is_thin(&self, peer: MemberId) -> bool {
        self.mesh.capacity(peer).is_some_and(|capacity| capacity.least_bits_s() < RELAY_BITS_S)
    }

    pub(super) fn narrow(&self) -> MemberSet {
        let is_narrow = |peer: &MemberId| {
            self.mesh.capacity(*peer).is_some_and(|it| it.down_bits_s < RELAY_BITS_S)
        };
        self.neighbours.members().iter().filter(is_narrow).collect()
    }

    /// Whether a member says that it relays, if it is a neighbour and has been heard lately.
    pub(super) fn relays(&self, peer: MemberId) -> Option<bool> {
        let summary =
            self.neighbours.summary(peer).filter(|_| self.mesh.responsive().contains(peer));
        summary.map(|summary| summary.relays && !self.shunned.contains(peer))
    }

    /// Whether a neighbour has a use for what is live. One in the epoch before may be about to end it.
    pub fn keeps_up(&self, peer: MemberId, frontier: Height) -> bool {
        let theirs =
            self.neighbours.summary(peer).filter(|_| self.mesh.responsive().contains(peer));
        theirs.is_some_and(|it| {
            frontier.round <= KEEPING_UP_ROUNDS || !leads(frontier, it.frontier, KEEPING_UP_ROUNDS)
        })
    }

    pub fn listeners(&self) -> MemberSet {
        self.neighbours.listeners(self.is_open_to_all())
    }

    /// Light peers are pushed to like any other in a stall, and where all are too lean to be hosts.
    pub(super) fn is_open_to_all(&self) -> bool {
        self.is_stalled && !self.is_behind
            || self.is_lean && self.neighbours.listeners(false).is_empty()
    }

    pub(super) fn possible_hosts(&self) -> MemberSet {
        let carriers = self.mesh.carriers().difference(&self.shunned);
        let relays = self.mesh.responsive().iter().filter(|&peer| self.relays(peer) == Some(true));
        relays.chain(carriers.iter()).collect()
    }

    /// The neighbours worth asking that claim a frontier of at least `height`.
    pub fn holders(&self, height: Height) -> Vec<MemberId> {
        let holders = self
            .neighbours
            .responsive(self.mesh)
            .filter(|&(peer, summary)| summary.frontier >= height && !self.shunned.contains(peer));
        let is_thin = |&peer: &MemberId| self.is_thin(peer);
        let (thin, others): (Vec<_>, Vec<_>) = holders.map(|(peer, _)| peer).partition(is_thin);
        // With few to choose from, the few may be liars.
        if others.len() > thin.len() { others } else { [others, thin].concat() }
    }

    /// The holders to catch up from. One that has a certificate to jump to is asked for that
    /// instead: its rounds would be thrown away, and would hold up the certificate meanwhile.
    pub(super) fn suppliers(&self, height: Height) -> Vec<MemberId> {
        let mut holders = self.holders(height);
        holders.retain(|&peer| {
            self.neighbours
                .summary(peer)
                .is_some_and(|it| !is_worth_a_jump(it.certified, self.reach))
        });
        holders
    }
}
