//! Events that the coalition signs by hand, on top of the DAG that its nodes have seen.

use std::collections::BTreeMap;

use tidewatch_fleet::{
    Hash, Height, MemberId, MemberSet, Purpose, Roster, Sum, SumSignature, Timestamp, codec,
};
use tidewatch_node::wire::{Bundle, Draft, Message, PackedItem};
use tidewatch_node::{Effect, Payload};
use tidewatch_order::{Body, Hint, parents_digest};

use super::signing::Keys;
use crate::events_logged;

#[derive(Default)]
pub(super) struct Events {
    /// The first that was seen in each slot.
    rounds: BTreeMap<Height, BTreeMap<MemberId, Hash>>,
    /// Of the parents of each body.
    digests: BTreeMap<Hash, Hash>,
}

pub(super) struct Forged {
    pub author: MemberId,
    pub height: Height,
    pub time: Timestamp,
    /// It cites this, and all else that was seen in the round below.
    pub parent: Option<(MemberId, Hash)>,
    pub payload: Payload,
}

impl Events {
    /// Those that `is_hidden` were signed by a node that never let them go.
    pub fn learn(&mut self, effects: &[Effect], is_hidden: impl Fn(MemberId) -> bool) {
        for Bundle { height, sums, drafts } in events_logged(effects) {
            for (hash, signers) in sums.into_iter().flat_map(|sum| sum.parts) {
                for author in signers.iter().filter(|&author| !is_hidden(author)) {
                    self.rounds.entry(height).or_default().entry(author).or_insert(hash);
                }
            }
            self.digests.extend(drafts.iter().filter_map(|it| Some((it.hash, it.hint.digest?))));
        }
    }

    pub fn has_signed(&self, author: MemberId, height: Height) -> bool {
        self.rounds.get(&height).is_some_and(|round| round.contains_key(&author))
    }

    /// The highest round in which an event could be signed.
    pub fn frontier(&self, roster: &Roster) -> Option<Height> {
        let is_full = |round: &BTreeMap<_, _>| round.len() as u64 >= roster.quorum();
        let (below, _) = self.rounds.iter().rev().find(|(_, round)| is_full(round))?;
        Some(Height { round: below.round + 1, ..*below })
    }

    /// Its hash, and the message that carries it.
    pub fn sign(&self, keys: &Keys, event: Forged) -> Option<(Hash, Vec<u8>)> {
        let Forged { author, height, time, parent, payload } = event;
        let below = Height { round: height.round.checked_sub(1)?, ..height };
        let mut parents = self.rounds.get(&below)?.clone();
        parents.extend(parent);
        let cites = parents.keys().copied().collect();
        let digest = parents_digest(&cites, parents.into_iter());
        let hint = Hint { named: parent.into_iter().collect(), ..Hint::default() };
        let bundle = single(keys, author, Body { height, time, cites, payload }, digest, hint)?;
        Some((bundle.drafts[0].hash, codec::encode(&Message::Events(bundle))))
    }

    /// An altered event of its own is signed as it now is. So is any sum of its own members alone.
    pub fn sign_again(&self, keys: &Keys, bundle: Bundle) -> Bundle {
        let own = keys.held.keys().find_map(|&author| {
            let hash = bundle.sole_event_of(author)?;
            let Draft { body, hint, .. } = bundle.drafts.iter().find(|it| it.hash == hash)?;
            let whole = |item: &PackedItem| match item {
                PackedItem::Whole(item) => Some(item.clone()),
                PackedItem::Mention(_) => None,
            };
            let body = body.with_payload(body.payload.iter().filter_map(whole).collect());
            single(keys, author, body, *self.digests.get(&hash)?, hint.clone())
        });
        own.unwrap_or_else(|| {
            let sums = bundle.sums.into_iter().map(|sum| keys.sum(&sum).unwrap_or(sum)).collect();
            Bundle { sums, ..bundle }
        })
    }
}

fn single(
    keys: &Keys,
    author: MemberId,
    body: Body<Payload>,
    digest: Hash,
    hint: Hint,
) -> Option<Bundle> {
    let (hash, height) = (body.hash(digest), body.height);
    let parts = vec![(hash, MemberSet::from_iter([author]))];
    let sum = keys.sum(&Sum {
        purpose: Purpose::Event,
        height,
        parts,
        signature: SumSignature([0; 48]),
    })?;
    let body = body.with_payload(body.payload.iter().cloned().map(PackedItem::Whole).collect());
    Some(Bundle::single(sum, Draft { hash, body, hint }))
}
