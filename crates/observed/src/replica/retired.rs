//! Shutting out retired keys: those of removed and expelled members, and those that were replaced.
//!
//! A snapshot under such a key is taken only if the order lists it as *vouched* for. Nodes learn of
//! a retirement at different times, and hold different snapshots when they do. But each then vouches
//! for its own, so in the end all take the same ones, and none that an honest node held is lost.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewatch_fleet::{HalfHash, Hash, MemberId, MemberSet, Now, Roster};

use super::Replica;
use crate::state::holding::BRANCHES_MAX;
use crate::state::snapshot::Seal;

#[derive(Debug)]
pub struct Retired {
    vouched: Arc<BTreeSet<(MemberId, HalfHash)>>,
    /// Authors of which we may hold a snapshot that we would no longer take.
    unchecked: MemberSet,
}

impl Retired {
    pub fn new(roster: &Roster) -> Retired {
        let unchecked = roster.iter().filter(|(_, it)| it.retired_keys() > 0).map(|(id, _)| id);
        Retired { vouched: Arc::default(), unchecked: unchecked.collect() }
    }

    pub fn follow(&mut self, old: &Roster, new: &Roster) {
        let before = |id| old.get(id).map_or(0, |member| member.retired_keys());
        let retiring = new.iter().filter(|(id, member)| member.retired_keys() > before(*id));
        self.unchecked.extend(retiring.map(|(id, _)| id));
    }
}

impl Replica {
    pub(super) fn set_vouched(&mut self, vouched: &Arc<BTreeSet<(MemberId, HalfHash)>>) {
        if !Arc::ptr_eq(&self.retired.vouched, vouched) {
            self.retired.vouched = vouched.clone();
            self.claims.reconsider_useless();
        }
    }

    /// By author, the snapshots held that other nodes would not take. They are given only once they
    /// are flushed, since a crash could otherwise bring back an earlier one after our say.
    pub(super) fn unvouched(&mut self) -> Vec<(MemberId, Vec<Hash>)> {
        let mut unvouched = Vec::new();
        for author in self.retired.unchecked.clone().iter() {
            let holding = self.store.holding(author);
            let seals = holding.branches().iter().map(|branch| branch.seal);
            let snapshots: Vec<_> = seals
                .filter(|seal| self.shuts_out(author, seal))
                .map(|seal| seal.content)
                .take(BRANCHES_MAX)
                .collect();
            let is_flushed =
                |&it: &Hash| self.store.claimed(author).iter().any(|mark| mark.names(it));
            if snapshots.is_empty() {
                self.retired.unchecked.remove(author);
            } else if snapshots.iter().all(is_flushed) {
                unvouched.push((author, snapshots));
            }
        }
        unvouched
    }

    pub fn is_fetching(&self, author: MemberId) -> bool {
        self.behind().contains(author)
    }

    /// Drops snapshots that can never be vouched for. What they replaced is fetched again. Our
    /// own may hold saved writes, so the present key signs for them.
    pub(super) fn discard(&mut self, now: Now, author: MemberId, snapshots: &[Hash]) {
        if author == self.me {
            self.writer.commit(&mut self.store);
        }
        self.claims.reconsider_useless();
        // A vouch may have been ordered since the node was told of them.
        let vouched = self.retired.vouched.clone();
        for &content in snapshots.iter().filter(|&&it| !vouched.contains(&(author, it.half()))) {
            if author != self.me || !self.writer.rescue(content, now.wall, &mut self.store) {
                self.store.discard(now.uptime, author, content);
            }
        }
    }

    /// For a seal that one of its author's keys has signed.
    pub(super) fn shuts_out(&self, author: MemberId, seal: &Seal) -> bool {
        let is_by = |key| self.crypto.verify(&seal.signed_claim(author).statement(key));
        self.roster.get(author).is_some_and(|member| member.retired_keys() > 0)
            && !self.retired.vouched.contains(&(author, seal.content.half()))
            && !self.roster.active(author).is_some_and(|member| is_by(member.key))
    }
}
