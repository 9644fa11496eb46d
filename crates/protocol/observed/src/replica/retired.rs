//! Shutting out retired keys: those of removed and expelled members, and those that were replaced.
//!
//! A snapshot under such a key is taken only if the order lists it as *vouched* for. Nodes learn of
//! a retirement at different times, and hold different snapshots when they do. But each then vouches
//! for its own, so in the end all take the same ones, and none that an honest node held is lost.
//!
//! What has not left its author by then reaches nobody. So a node stops confirming writes as soon as it has *notice*
//! that its key is to be retired, and sends the last of them at once, while the fleet is still voting on that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{HalfHash, Hash, MemberId, MemberSet, Now, PublicKey, Roster};

use super::Replica;
use crate::port::Notice;
use crate::state::holding::BRANCHES_MAX;
use crate::state::snapshot::{Seal, Snapshot};
use crate::state::vector::KeyId;

/// For what was vouched for at a retirement to reach the nodes that are linked.
const SPREADING: Duration = Duration::from_secs(120);
/// Long enough for someone to have looked.
const LATE_FOR: Duration = Duration::from_secs(24 * 3600);

#[derive(Debug)]
pub struct Retired {
    vouched: Arc<BTreeSet<(MemberId, HalfHash)>>,
    /// Authors of which we may hold a snapshot that we would no longer take.
    unchecked: MemberSet,
    /// By author, the uptimes at which one of its keys was retired, and at which something came late.
    pub retired_at: BTreeMap<MemberId, Duration>,
    late_at: BTreeMap<MemberId, Duration>,
    notices: Vec<Notice>,
}

impl Retired {
    pub fn new(roster: &Roster) -> Retired {
        let unchecked = roster.iter().filter(|(_, it)| it.retired_keys() > 0).map(|(id, _)| id);
        let (vouched, retired_at, late_at, notices) = Default::default();
        Retired { vouched, unchecked: unchecked.collect(), retired_at, late_at, notices }
    }

    /// For an author of which something was admitted with no vouch.
    pub fn check(&mut self, author: MemberId) {
        self.unchecked.insert(author);
    }

    pub fn follow(&mut self, now: Duration, old: &Roster, new: &Roster) {
        let before = |id| old.get(id).map_or(0, |member| member.retired_keys());
        let retiring = new.iter().filter(|(id, member)| member.retired_keys() > before(*id));
        for (id, _) in retiring {
            self.unchecked.insert(id);
            self.retired_at.insert(id, now);
        }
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
            } else if snapshots.iter().all(is_flushed) && !self.may_drop_some_of(author) {
                unvouched.push((author, snapshots));
            }
        }
        unvouched
    }

    /// Whether the node has been live for long enough to have what others held at that uptime.
    pub(super) fn has_spread(&self, now: Duration) -> impl Fn(Duration) -> bool + use<> {
        let live_since = self.live_since.unwrap_or(now);
        move |since| now > since.max(live_since) + SPREADING
    }

    /// For a snapshot that is about to be admitted. If it comes long after its member left, it may be a thief's, and no
    /// successor will sign for what the member had saved. So that is kept, and readers are shown it beside the other.
    pub(super) fn keep_last_saved(&mut self, now: Duration, late: &Snapshot) {
        let (author, Some((clock, _))) = (late.author, self.heads.clock) else { return };
        let since = self.retired.retired_at.get(&author).copied().unwrap_or_default();
        if self.roster.active(author).is_none()
            && self.readiness.has_caught_up()
            && self.has_spread(now)(since)
            && self.last_saved(author).is_empty()
        {
            self.store.keep_replaced(late, clock.wall);
        }
    }

    /// What a member that has left had signed with its last key, before something came late.
    pub(super) fn last_saved(&self, author: MemberId) -> Vec<Arc<Snapshot>> {
        let left = self.roster.get(author).filter(|_| self.roster.active(author).is_none());
        let Some(key) = left.map(|it| KeyId::of(&it.key)) else { return Vec::new() };
        Vec::from_iter(self.store.forebears(author).into_iter().filter(|it| it.key() == key))
    }

    /// For a snapshot that has been admitted.
    pub(super) fn note_if_late(&mut self, now: Duration, author: MemberId, seal: &Seal) {
        let present = self.roster.active(author).map(|it| KeyId::of(&it.key));
        if present == Some(seal.place.key()) || !self.readiness.has_caught_up() {
            return;
        }
        let since = self.retired.retired_at.get(&author).copied().unwrap_or_default();
        let has_an_heir = self.store.snapshots(Some(author)).any(|it| Some(it.key()) == present);
        if has_an_heir || self.has_spread(now)(since) {
            self.retired.late_at.insert(author, now);
        }
    }

    /// The members under whose retired keys something has lately come in, long after the retirement. A vessel
    /// that was dark may have brought it, or a thief's accomplice, and only a person can find out which.
    pub fn late_arrivals(&self, now: Duration) -> MemberSet {
        self.retired.late_at.iter().filter(|it| now < *it.1 + LATE_FOR).map(|it| *it.0).collect()
    }

    pub(super) fn take_notices(&mut self, now: Duration, notices: Vec<Notice>) {
        if !notices.is_empty() {
            self.subscribers.release_own(now);
        }
        self.retired.notices = notices;
    }

    /// Whether what it writes might be taken by no other node, and so must not be confirmed. A next key that the fleet
    /// takes will sign for what this one writes meanwhile.
    pub fn is_shut_out(&self, next_key: impl Fn() -> Option<PublicKey>) -> bool {
        let Some(member) = self.roster.active(self.me) else { return true };
        let own = KeyId::of_stream(self.writer.start);
        let is_replaced = member.former_keys.iter().any(|it| KeyId::of(it) == own);
        let past = is_replaced.then_some(Notice::ReplacementBy(member.key));
        self.retired.notices.iter().chain(&past).any(|it| match it {
            Notice::Removal => true,
            Notice::ReplacementBy(key) => KeyId::of(key) != own && next_key() != Some(*key),
        })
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
        let is_by = |key| self.holds(&seal.signed_claim(author).statement(key));
        self.roster.get(author).is_some_and(|member| member.retired_keys() > 0)
            && !self.retired.vouched.contains(&(author, seal.content.half()))
            && !self.roster.active(author).is_some_and(|member| is_by(member.key))
    }
}
