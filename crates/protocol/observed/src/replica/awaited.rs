//! Updates that a neighbour claimed before this node had caught up, and showed to be signed.
//!
//! A claim that is not made good is given up, or one liar could hold back all reads. But one that
//! bears its author's signature is true, whoever withholds the rest. So reads of that author's own
//! keys go on waiting for it. A liar can shut only its own keys that way, and those of an author whose
//! saved update it alone has.

use std::collections::BTreeMap;

use tidewatch_fleet::{IncarnationId, MemberId, MemberSet};

use super::Replica;
use super::message::Reply;
use super::store::Store;
use crate::state::holding::MARKS_MAX;
use crate::state::snapshot::Seal;
use crate::state::vector::{KeyId, Place};

/// They fit a message, and are enough for a thousand members.
const SEALS_MAX: usize = 1500;

#[derive(Debug, Default)]
pub struct Awaited {
    /// Those whose seals have yet to follow their claims.
    pub witnesses: MemberSet,
    /// By author, the furthest place in each of its streams.
    places: BTreeMap<MemberId, BTreeMap<IncarnationId, Place>>,
}

impl Awaited {
    /// The authors of which such a place has yet to be taken in.
    pub fn authors(&mut self, store: &Store) -> MemberSet {
        self.places.retain(|&author, places| {
            places.retain(|_, place| !store.holding(author).covers(*place));
            !places.is_empty()
        });
        self.places.keys().copied().collect()
    }
}

/// For the claims in an answer, if it has any. Those of an author with many branches are left out first.
pub fn seals(answer: &Reply, store: &Store) -> Option<Reply> {
    let Reply::Differences(claimed, _) = answer else { return None };
    let mut held = Vec::from_iter(claimed.iter().map(|it| store.holding(it.0).branches()));
    held.sort_by_key(|branches| branches.len());
    let seals = held.into_iter().flatten().map(|it| (it.author, it.seal)).take(SEALS_MAX);
    (!claimed.is_empty()).then(|| Reply::Seals(seals.collect()))
}

impl Replica {
    /// A retired key counts for nothing here, or its thief could shut its successor's keys.
    pub(super) fn await_signed(&mut self, peer: MemberId, seals: Vec<(MemberId, Seal)>) {
        if !self.awaited.witnesses.remove(peer) {
            return;
        }
        for (author, seal @ Seal { place, .. }) in seals {
            let Some(key) = self.roster.active(author).map(|member| member.key) else { continue };
            let (holding, awaited) =
                (self.store.holding(author), self.awaited.places.entry(author).or_default());
            awaited.retain(|_, place| !holding.covers(*place));
            if place.key() != KeyId::of(&key)
                || holding.covers(place)
                || awaited.get(&place.start).map_or(awaited.len() >= MARKS_MAX, |it| *it >= place)
            {
                continue;
            }
            let signed = seal.signed_claim(author).statement(key);
            if ![&self.crypto].into_iter().chain(&self.former_fleets).any(|it| it.verify(&signed)) {
                return;
            }
            awaited.insert(place.start, place);
        }
    }

    /// Whether this key, or prefix, is one author's own, and something signed of that author's that
    /// was claimed at this start has yet to come.
    pub fn awaits(&self, key: &str) -> bool {
        let Some((name, _)) = key.split_once('/') else { return false };
        self.awaited.places.iter().any(|(&author, places)| {
            self.roster.active(author).filter(|it| it.name == name).is_some_and(|member| {
                let mut signed = places.values().filter(|it| it.key() == KeyId::of(&member.key));
                signed.any(|&place| !self.store.holding(author).covers(place))
            })
        })
    }
}
