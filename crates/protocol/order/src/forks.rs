//! Proving forks of lists and payload blocks, which take two headers. Forks of round blocks take
//! two aggregates, and are proven from [`Signatures`](crate::Signatures).
//!
//! Nobody needs a payload block that loses its election, so two variants that were shown to two
//! halves of the fleet might never meet. But the round blocks that cite them do meet, and that is a
//! [`Dispute`].

use std::collections::BTreeMap;

use tidewatch_fleet::{Claim, Equivocation, Hash, MemberId, MemberSet, Round, SignedClaim};

use crate::{Checked, Lane, PAYLOAD_BLOCK_REACH, Slot, View};

/// A header to ask for, because round blocks cite two variants of its slot. A liar may cite a hash
/// that nobody signed, but an honest citer holds the header. So ask first for those with most
/// citers, and spend only so much on any one.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Dispute {
    pub claim: Claim,
    pub citers: MemberSet,
}

impl<P> View<P> {
    /// Those of whom two round blocks, lists, proposal blocks or candidate blocks of one round have
    /// been seen.
    pub fn forkers(&self) -> &MemberSet {
        &self.forkers
    }

    /// Records that a member is proven to fork, even if no fork of it is held here.
    pub fn distrust(&mut self, forker: MemberId) {
        self.forkers.insert(forker);
    }

    /// The proofs that headers have given since the last call: one for each new forker.
    pub fn take_proofs(&mut self) -> Vec<Equivocation> {
        std::mem::take(&mut self.proofs)
    }

    /// The first that came for each place. They are small, and are to be rumoured and archived.
    pub fn headers(&self, round: Round) -> impl Iterator<Item = &SignedClaim> {
        self.layers.get(&round).into_iter().flat_map(|layer| layer.headers.values())
    }

    pub fn take_header(&mut self, header: &Checked<Claim>) {
        self.note(header.header());
    }

    /// Of the payload blocks of `round`, where the author is not yet known to fork.
    pub fn disputes(&self, round: Round) -> Vec<Dispute> {
        let mut cited = BTreeMap::<Slot, BTreeMap<Hash, MemberSet>>::new();
        for (_, round_block, signers) in self.round_blocks(round + 1) {
            for &(slot, hash) in
                round_block.payload_blocks.iter().filter(|it| !self.forkers.contains(it.0.author))
            {
                let citers = cited.entry(slot).or_default().entry(hash).or_default();
                *citers = citers.union(signers);
            }
        }
        let (mut disputes, place) = (Vec::new(), (self.roster().epoch, round));
        for (Slot { role, author }, mut variants) in cited {
            let headers = self.layers.get(&round).map(|layer| &layer.headers);
            match headers.and_then(|it| it.get(&(author, Lane::of_payload_block(role)))) {
                Some(held) => _ = variants.remove(&held.claim.content),
                None if variants.len() < 2 => continue,
                None => {}
            }
            disputes.extend(variants.into_iter().map(|(content, citers)| Dispute {
                claim: Claim { purpose: role.purpose(), author, place, content },
                citers,
            }));
        }
        disputes
    }

    /// The signature must have been checked.
    pub(crate) fn note(&mut self, second: SignedClaim) {
        let Claim { purpose, author, place: (epoch, round), content } = second.claim;
        let is_in_reach = (self.floor()..=self.frontier() + PAYLOAD_BLOCK_REACH).contains(&round);
        let is_voter = epoch == self.roster().epoch && self.voters().contains(author);
        let Some(lane) = Lane::of_claim(purpose, round).filter(|_| is_in_reach && is_voter) else {
            return;
        };
        let first = *self.layer_mut(round).headers.entry((author, lane)).or_insert(second);
        if first.claim.content != content && self.forkers.insert(author) {
            let key = self.roster().members[author.index()].key;
            self.proofs.push(Equivocation { key, first, second });
        }
    }
}
