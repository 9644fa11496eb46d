//! Observed state's place in the node: last in every tick, and on a log of its own, so that
//! decisions wait behind it neither for the CPU, nor for the link, nor for the disk.

use tidewatch_fleet::{MemberId, MemberSet, Now, codec};
use tidewatch_mesh::{Class, Mesh};
use tidewatch_observed::{
    Message as Observed, Output, Receipt, Replica, Routes, Update, WriteError,
};

use super::Node;
use crate::gossip::neighbours::Neighbours;
use crate::wire::Message;
use crate::{Effect, Lane};

struct Links<'a> {
    mesh: &'a Mesh,
    neighbours: &'a Neighbours,
    behind: bool,
    following: bool,
    taken_bits_s: u64,
    sustained_bits_s: u64,
}

impl Routes for Links<'_> {
    fn neighbours(&self) -> &MemberSet {
        self.neighbours.members()
    }

    fn feed(&self, author: MemberId) -> Option<MemberId> {
        self.mesh.feed(author)
    }

    fn subscribers(&self, author: MemberId) -> &[MemberId] {
        self.mesh.subscribers(author)
    }

    fn up_bits_s(&self, peer: MemberId) -> u64 {
        self.mesh.capacity(peer).map_or(0, |capacity| capacity.up_bits_s)
    }

    fn down_bits_s(&self, peer: MemberId) -> u64 {
        self.mesh.capacity(peer).map_or(0, |capacity| capacity.down_bits_s)
    }

    fn is_congested(&self, peer: MemberId) -> bool {
        self.neighbours.is_clogged(peer) || !self.mesh.responsive().contains(peer)
    }

    fn is_returning(&self, peer: MemberId) -> bool {
        !self.mesh.is_relaying(peer)
    }

    fn decisions_are_behind(&self) -> bool {
        self.behind
    }

    fn is_following(&self) -> bool {
        self.following
    }

    fn taken_bits_s(&self) -> u64 {
        self.taken_bits_s
    }

    fn sustained_bits_s(&self) -> u64 {
        self.sustained_bits_s
    }
}

impl Node {
    /// [`Effect::Written`] follows with this receipt or a later one, once the batch is saved.
    pub fn write(
        &mut self,
        now: Now,
        updates: &[Update],
        out: &mut Vec<Effect>,
    ) -> Result<Receipt, WriteError> {
        self.observe(now, out, |observed, outputs| observed.write(now, updates, outputs))
    }

    pub fn observed(&self) -> &Replica {
        &self.observed
    }

    /// For what may have effects: `call` is given the replica, and its outputs become the node's.
    pub fn observe<T>(
        &mut self,
        now: Now,
        out: &mut Vec<Effect>,
        call: impl FnOnce(&mut Replica, &mut Vec<Output>) -> T,
    ) -> T {
        let (first, mut outputs) = (out.len(), Vec::new());
        let answer = call(&mut self.observed, &mut outputs);
        self.pass_on(now, outputs, out);
        self.withhold(first, out);
        answer
    }

    pub(super) fn receive_observed(
        &mut self,
        now: Now,
        peer: MemberId,
        message: Observed,
        out: &mut Vec<Effect>,
    ) {
        let bytes = codec::encoded_len(&message);
        self.observe(now, out, |it, outputs| it.receive(now, peer, message, bytes, outputs));
    }

    pub(super) fn tick_observed(&mut self, now: Now, out: &mut Vec<Effect>) {
        self.observed.set_roster(&self.latest_roster().clone());
        self.observed.set_vouched(self.agreement.ledger.vouches().editions());
        // A follower is always behind, but needs its link only while it fetches a ledger.
        let behind = match self.following.is_on() {
            true => self.catch_up.is_fetching(now.uptime),
            false => self.is_behind() || self.is_rejoining(now),
        };
        let mut outputs = Vec::new();

        let links = Links {
            mesh: &self.mesh,
            neighbours: &self.neighbours,
            behind,
            following: self.following.is_on(),
            taken_bits_s: self.ahead_of_pulls.bits_s(),
            sustained_bits_s: self.ahead_of_history.sustained_bits_s(),
        };
        self.observed.tick(now, &links, &mut self.budget, &mut outputs);
        self.pass_on(now, outputs, out);
    }

    fn pass_on(&mut self, now: Now, outputs: Vec<Output>, out: &mut Vec<Effect>) {
        for output in outputs {
            match output {
                Output::Send { peer, class, message } => {
                    let lane = if class == Class::Observed { Lane::Observed } else { Lane::Bulk };
                    let bytes = codec::encode(&Message::Observed(message));
                    out.push(Effect::Send { peer, lane, bytes });
                }
                Output::Disk(chore) => out.push(Effect::ObservedLog(chore)),
                Output::Question(question) => out.push(Effect::Question(question)),
                Output::Saved(receipt) => out.push(Effect::Written(receipt)),
                Output::Equivocation(proof) => self.accuse(now, &proof),
            }
        }
    }
}
