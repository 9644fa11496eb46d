//! Finding a forker among the authors that never fall quiet.
//!
//! One could push a branch to each of two neighbours, which are never at quite the same place. A seal
//! shows that up, but is large, and costs a check of its signature. So where many are writing, most
//! probes bring *glimpses* of many in its stead: a place, and one salted byte of the chain there. A
//! neighbour that has passed that place with another chain answers with its own seal. That is answered
//! with the earlier one, which is what a proof needs.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use tidewatch_fleet::{MemberId, MemberSet};
use tidewatch_mesh::Class;

use super::Replica;
use super::message::Message;
use super::outbox::Outbox;
use crate::state::snapshot::Seal;
use crate::state::trail::prefix;
use crate::state::vector::Place;

/// They take about as many bytes as two seals.
const GLIMPSES_MAX: usize = 128;
/// With no more authors than this, each one's seal has its turn soon enough.
const FEW_AUTHORS: usize = 8;
/// Only a seal makes two sides converge that no longer hold the runs to compare.
const SEALS_ONE_IN: u32 = 4;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Glimpses {
    salt: u64,
    authors: MemberSet,
    /// For each of those, the last byte of a sequence, and the salted byte of the chain there.
    bytes: Vec<(u8, u8)>,
}

impl Replica {
    pub(super) fn show_busy(
        &mut self,
        peer: MemberId,
        authors: &[MemberId],
        salt: u64,
        outbox: &mut Outbox,
    ) {
        let seals = |&author: &MemberId| {
            self.store.holding(author).branches().iter().map(move |it| (author, it.seal))
        };
        let busy = Vec::from_iter(authors.iter().flat_map(seals));
        let Some(at) = salt.checked_rem(busy.len() as u64) else { return };
        let glimpse = |it: &Seal| (it.place.sequence as u8, salted(prefix(it.chain), salt));
        let message = if busy.len() <= FEW_AUTHORS || self.rng.random_ratio(1, SEALS_ONE_IN) {
            Message::Skipped(vec![busy[at as usize]])
        } else {
            let drawn =
                BTreeMap::from_iter(busy.choose_multiple(&mut self.rng, GLIMPSES_MAX).copied());
            let (authors, bytes) =
                (drawn.keys().copied().collect(), drawn.values().map(glimpse).collect());
            Message::Glimpses(Glimpses { salt, authors, bytes })
        };
        outbox.send(peer, Class::Observed, &message);
    }

    /// A false one earns its sender a seal, and no more than one in a turn.
    pub(super) fn take_glimpses(
        &mut self,
        peer: MemberId,
        Glimpses { salt, authors, bytes }: Glimpses,
    ) {
        let disputed = |(author, (sequence, chain)): (MemberId, (u8, u8))| {
            let holding = self.store.holding(author);
            // One that seems far behind is more likely to be a little ahead.
            let ours = |seal: &Seal| {
                let behind =
                    u64::try_from((seal.place.sequence as u8).wrapping_sub(sequence) as i8).ok()?;
                holding.chain_at(Place {
                    sequence: seal.place.sequence.checked_sub(behind)?,
                    ..seal.place
                })
            };
            let differs = |seal: &Seal| ours(seal).is_some_and(|it| salted(it, salt) != chain);
            Some((author, holding.branches().iter().map(|it| it.seal).find(differs)?))
        };
        if let Some(ours) = authors.iter().zip(bytes).take(GLIMPSES_MAX).find_map(disputed) {
            self.skipped.dispute(peer, ours);
        }
    }

    /// Only a neighbour that is further along holds the runs between our seal and its own.
    pub(super) fn answer_seal(&mut self, peer: MemberId, author: MemberId, theirs: &Seal) {
        let is_earlier =
            |it: &Seal| it.place.start == theirs.place.start && it.place < theirs.place;
        let mut ours = self.store.holding(author).branches().iter().map(|it| it.seal);
        if let Some(ours) = ours.find(is_earlier) {
            self.skipped.dispute(peer, (author, ours));
        }
    }
}

/// Multiply-shift hashing, so that no two chains can be made to agree under most salts.
fn salted(chain: u64, salt: u64) -> u8 {
    chain.wrapping_mul(salt | 1).to_be_bytes()[0]
}
