//! What neighbours say they hold that we don't. A claim is not believed: it only earns a request.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewatch_fleet::{Hash, MemberId, MemberSet};

use crate::state::holding::{Holding, MARKS_MAX};
use crate::state::snapshot::Mark;
use crate::state::vector::Place;

#[derive(Debug, Default)]
pub struct Claim {
    pub by_peer: BTreeMap<MemberId, Vec<Mark>>,
    /// When the first was made, or `None` if there is no push to wait for.
    pub since: Option<Duration>,
}

#[derive(Debug, Default)]
pub struct Claims {
    by_author: BTreeMap<MemberId, Claim>,
    /// The authors for which deltas have led nowhere, as they do across a fork.
    pub need_pages: MemberSet,
    /// Snapshots that were fetched and added nothing, the latest first. A mark does not show that
    /// its snapshot lost a fork, would be crowded out, or lacks a vouch. We ask for one branch at a
    /// time, so it would be asked for again and again, and hide those behind it.
    useless: BTreeMap<MemberId, VecDeque<Hash>>,
    /// The authors of which some of those lack only a vouch, which may be on its way.
    pub shut_out: MemberSet,
}

impl Claims {
    pub fn get(&self, author: MemberId) -> Option<&Claim> {
        self.by_author.get(&author)
    }

    pub fn iter(&self) -> impl Iterator<Item = (MemberId, &Claim)> {
        self.by_author.iter().map(|(&author, claim)| (author, claim))
    }

    pub fn claimants(&self, author: MemberId) -> MemberSet {
        self.get(author).iter().flat_map(|it| it.by_peer.keys().copied()).collect()
    }

    /// A place that these marks may reach and `holding` does not.
    pub fn lacking(&self, author: MemberId, marks: &[Mark], holding: &Holding) -> Option<Place> {
        let Some(useless) = self.useless.get(&author) else { return holding.lacking(marks) };
        // A branch that we hold must stay among the marks. Or it would pass for one that the peer
        // lacks, which could supersede the peer's others.
        let is_useless = |mark: &Mark| useless.iter().any(|&content| mark.names(content));
        let marks = marks.iter().copied().filter(|it| holding.holds(it) || !is_useless(it));
        holding.lacking(&Vec::from_iter(marks))
    }

    /// Whether these marks may reach anything that readers should be shown, and `holding` does not.
    pub fn is_owed(&self, author: MemberId, marks: &[Mark], holding: &Holding) -> bool {
        match self.shut_out.contains(author) {
            true => holding.lacking(marks).is_some(),
            false => self.lacking(author, marks, holding).is_some(),
        }
    }

    /// It replaces that peer's last. With `since`, a push may yet bring the same.
    pub fn add(
        &mut self,
        (author, marks): (MemberId, Vec<Mark>),
        peer: MemberId,
        since: Option<Duration>,
        holding: &Holding,
    ) {
        if marks.len() > MARKS_MAX || self.lacking(author, &marks, holding).is_none() {
            return self.withdraw(author, peer);
        }
        let claim = self.by_author.entry(author).or_insert(Claim { since, ..Claim::default() });
        claim.by_peer.insert(peer, marks);
        claim.since = claim.since.min(since);
    }

    pub fn withdraw(&mut self, author: MemberId, peer: MemberId) {
        self.retain(author, |claimant, _| claimant != peer);
    }

    pub fn withdraw_all(&mut self, author: MemberId) {
        self.by_author.remove(&author);
    }

    pub fn forget(&mut self, peer: MemberId) {
        self.by_author.retain(|_, claim| {
            claim.by_peer.remove(&peer);
            !claim.by_peer.is_empty()
        });
    }

    /// The author has moved on, so what was useless may no longer be.
    pub fn admitted(&mut self, author: MemberId, holding: &Holding) {
        self.useless.remove(&author);
        self.shut_out.remove(author);
        self.need_pages.remove(author);
        self.retain(author, |_, marks| holding.lacking(marks).is_some());
    }

    pub fn note_useless(&mut self, author: MemberId, content: Hash, holding: &Holding) {
        let useless = self.useless.entry(author).or_default();
        if !useless.contains(&content) {
            useless.push_front(content);
            useless.truncate(MARKS_MAX);
        }
        let claimants = self.get(author).into_iter().flat_map(|claim| &claim.by_peer);
        let lacking = claimants.filter(|(_, it)| self.lacking(author, it, holding).is_some());
        let lacking: MemberSet = lacking.map(|(&peer, _)| peer).collect();
        self.retain(author, |peer, _| lacking.contains(peer));
    }

    pub fn note_shut_out(&mut self, author: MemberId, content: Hash, holding: &Holding) {
        self.shut_out.insert(author);
        self.note_useless(author, content, holding);
    }

    /// For when the vouches change, or something is discarded.
    pub fn reconsider_useless(&mut self) {
        (self.useless, self.shut_out) = Default::default();
    }

    fn retain(&mut self, author: MemberId, keep: impl Fn(MemberId, &[Mark]) -> bool) {
        if let Some(claim) = self.by_author.get_mut(&author) {
            claim.by_peer.retain(|&peer, marks| keep(peer, marks));
            if claim.by_peer.is_empty() {
                self.by_author.remove(&author);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewatch_fleet::{IncarnationId, Signature};

    use super::*;
    use crate::state::contribution::Contribution;
    use crate::state::snapshot::Snapshot;
    use crate::state::vector::VersionVector;

    /// Sealed in the first of these streams.
    fn snapshot(places: &[(u64, u64)]) -> Arc<Snapshot> {
        let place = |&(start, sequence)| Place { start: IncarnationId(start), sequence };
        let vector = VersionVector::of(places.iter().map(place).collect()).unwrap();
        let contribution = Contribution { vector, ..Contribution::default() };
        let start = IncarnationId(places[0].0);
        Arc::new(Snapshot::unchecked(MemberId(0), start, contribution, Signature([0; 64])))
    }

    #[test]
    fn a_branch_that_came_twice_does_not_hide_another_that_it_seems_to_cover() {
        let (held, other) = (snapshot(&[(1, 21)]), snapshot(&[(1, 12), (2, 2)]));
        let (mut claims, mut holding) = (Claims::default(), Holding::default());
        holding.admit(&held, None);
        claims.note_useless(held.author, held.seal.content, &holding);
        let theirs = [held.mark(), other.mark()];
        assert_eq!(claims.lacking(held.author, &theirs, &holding), Some(other.seal.place));
    }
}
