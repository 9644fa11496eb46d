//! A contribution under its author's signature, and the short forms that stand for one.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::hash_chain::{self, OpenedClaim};
use tidewatch_fleet::{
    Claim, Crypto, Hash, IncarnationId, Member, MemberId, Purpose, SecretKey, Signature,
    SignedClaim, Statement, Timestamp,
};

use super::Flaw;
use super::contribution::{CELLS_PER_PAGE, CONTRIBUTION_BYTES_MAX, Contribution};
use super::dictionary::{Dictionary, KEYS_MAX, KEYS_PER_PAGE, Owner};
use super::page::{self, Page, PageId};
use super::vector::{KeyId, Place, VersionVector};

/// What an author signs: at this place in this stream, its contribution has this hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub place: Place,
    pub content: Hash,
    /// `content` covers it too, but this way a fork can be shown without the rest.
    pub chain: Hash,
    pub signature: Signature,
}

/// Names a snapshot between neighbours. Half a hash still takes a liar 2^64 tries to collide.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub place: Place,
    /// How many batches it takes in from the author's other streams.
    pub inherited: u64,
    pub tag: [u8; 16],
}

impl Mark {
    /// For a snapshot of which only the place is known.
    pub fn unknown(place: Place) -> Mark {
        Mark { place, inherited: 0, tag: Default::default() }
    }

    /// It may rank lower than the snapshot's own.
    pub fn of(seal: &Seal) -> Mark {
        let tag = *seal.content.0.first_chunk().expect("a hash is 32 bytes");
        Mark { place: seal.place, inherited: 0, tag }
    }

    /// The place does not matter, since a liar can seal one content in any of its streams.
    pub fn names(&self, content: Hash) -> bool {
        content.0.starts_with(&self.tag)
    }

    /// A total order, in which a snapshot is above all that it supersedes.
    pub fn rank(&self) -> impl Ord + use<> {
        (self.place.sequence.saturating_add(self.inherited), self.tag)
    }
}

impl Seal {
    pub fn signed_claim(&self, author: MemberId) -> SignedClaim {
        let place = (self.place.start.0, self.place.sequence);
        let content = hash_chain::content(self.chain, self.content);
        let claim = Claim { purpose: Purpose::Stream, author, place, content };
        SignedClaim { claim, signature: self.signature }
    }

    pub(super) fn opened(&self, author: MemberId) -> OpenedClaim {
        OpenedClaim { signed: self.signed_claim(author), chain: self.chain, state: self.content }
    }

    /// One of these must hold for `member` to have signed this: with the key whose stream it is, or
    /// with a later one.
    pub fn statements(self, author: MemberId, member: &Member) -> impl Iterator<Item = Statement> {
        let keys = member.former_keys.iter().chain([&member.key]);
        let keys = keys.skip_while(move |key| KeyId::of(key) != self.place.key());
        keys.map(move |&key| self.signed_claim(author).statement(key))
    }
}

/// Its hashes are right by construction. Whoever admits it checks its signature.
#[derive(Debug, Clone)]
pub struct Snapshot {
    pub author: MemberId,
    pub seal: Seal,
    pub(crate) root: Hash,
    pub(crate) contribution: Contribution,
}

impl Snapshot {
    pub fn sign(
        crypto: &Crypto,
        key: &SecretKey,
        author: MemberId,
        start: IncarnationId,
        contribution: Contribution,
    ) -> Snapshot {
        let mut snapshot = Snapshot::unchecked(author, start, contribution, Signature([0; 64]));
        let claim = snapshot.seal.signed_claim(author).claim;
        snapshot.seal.signature = crypto.sign(key, claim.purpose, claim.digest());
        snapshot
    }

    pub(crate) fn unchecked(
        author: MemberId,
        start: IncarnationId,
        contribution: Contribution,
        signature: Signature,
    ) -> Snapshot {
        let Contribution { vector, chain, time, rewound_ms, .. } = &contribution;
        let root = contribution.root();
        let place = Place { start, sequence: vector.reached(start) };
        let seal = Seal {
            place,
            chain: *chain,
            content: content(vector, *chain, (*time, *rewound_ms), root),
            signature,
        };
        Snapshot { author, seal, root, contribution }
    }

    pub fn contribution(&self) -> &Contribution {
        &self.contribution
    }

    pub fn mark(&self) -> Mark {
        let tag = *self.seal.content.0.first_chunk().expect("a hash is 32 bytes");
        let place = self.seal.place;
        Mark { place, inherited: self.vector().batches() - place.sequence, tag }
    }

    pub(crate) fn key(&self) -> KeyId {
        self.seal.place.key()
    }

    /// A key says nothing of a later one, so a retired key's thief can't reach its successor's writes.
    pub fn check_keys(&self, member: &Member) -> Result<(), Flaw> {
        let places = self.vector().places();
        let is_within_reach = places.iter().all(|it| it.key() == self.key()) || {
            let keys = KeyId::all_of(member);
            let known = keys.iter().position(|&it| it == self.key()).map_or(0, |it| it + 1);
            places.iter().all(|it| keys[..known].contains(&it.key()))
        };
        if is_within_reach { Ok(()) } else { Err(Flaw::LaterKey) }
    }

    /// Whether anything shows it to be `member`'s: a key that the member has had, or the member's name. A refounding can
    /// leave out an admission, and the next newcomer is then given the same number.
    pub(crate) fn is_tied_to(&self, member: &Member) -> bool {
        let keys = KeyId::all_of(member);
        self.vector().places().iter().any(|it| keys.contains(&it.key()))
            || self.has_keys_under(&format!("{}/", member.name))
    }

    pub(crate) fn has_keys_under(&self, prefix: &str) -> bool {
        self.contribution.keys.keys_from(prefix).next().is_some_and(|it| it.starts_with(prefix))
    }

    pub(crate) fn vector(&self) -> &VersionVector {
        &self.contribution.vector
    }

    pub fn manifest(&self) -> Manifest {
        let Contribution { vector, chain, time, rewound_ms, keys, cells } = &self.contribution;
        Manifest {
            author: self.author,
            start: self.seal.place.start,
            vector: vector.clone(),
            chain: *chain,
            time: *time,
            rewound_ms: *rewound_ms,
            keys: keys.pages().iter().map(Page::id).collect(),
            cells: cells.iter().map(Page::id).collect(),
            signature: self.seal.signature,
        }
    }
}

/// A snapshot without the bytes of its pages. Its signature can be checked before any is fetched.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub author: MemberId,
    pub start: IncarnationId,
    pub vector: VersionVector,
    pub chain: Hash,
    pub time: Timestamp,
    pub rewound_ms: u64,
    pub keys: Vec<PageId>,
    pub cells: Vec<PageId>,
    pub signature: Signature,
}

impl Manifest {
    pub fn pages(&self) -> impl Iterator<Item = PageId> {
        self.keys.iter().chain(&self.cells).copied()
    }

    pub fn seal(&self) -> Result<Seal, Flaw> {
        self.vector.validate()?;
        let place = Place { start: self.start, sequence: self.vector.reached(self.start) };
        let bytes: u64 = self.pages().map(|id| u64::from(id.len)).sum();
        if place.sequence == 0
            || bytes > CONTRIBUTION_BYTES_MAX as u64
            || self.keys.len() > KEYS_MAX.div_ceil(KEYS_PER_PAGE)
            || self.cells.len() > KEYS_MAX.div_ceil(CELLS_PER_PAGE)
        {
            return Err(Flaw::Malformed);
        }
        let root = page::root(self.keys.iter().copied(), self.cells.iter().copied());
        let content = content(&self.vector, self.chain, (self.time, self.rewound_ms), root);
        Ok(Seal { place, content, chain: self.chain, signature: self.signature })
    }

    /// Builds the snapshot from `pages`. `known` is any dictionary of the same author.
    pub fn assemble(
        &self,
        owner: Owner,
        pages: &BTreeMap<PageId, Page>,
        known: &Arc<Dictionary>,
    ) -> Result<Snapshot, Flaw> {
        self.seal()?;
        let gather = |ids: &[PageId]| -> Result<Vec<Page>, Flaw> {
            ids.iter().map(|id| pages.get(id).cloned().ok_or(Flaw::Malformed)).collect()
        };
        let keys = Dictionary::from_pages(owner, &gather(&self.keys)?, known)?;
        if self.cells.len() != keys.len().div_ceil(CELLS_PER_PAGE) {
            return Err(Flaw::Malformed);
        }
        let (vector, cells) = (self.vector.clone(), gather(&self.cells)?);
        let contribution = Contribution {
            vector,
            chain: self.chain,
            time: self.time,
            rewound_ms: self.rewound_ms,
            keys,
            cells,
        };
        Ok(Snapshot::unchecked(self.author, self.start, contribution, self.signature))
    }
}

fn content(vector: &VersionVector, chain: Hash, clock: (Timestamp, u64), root: Hash) -> Hash {
    // The label is part of the disk and wire formats.
    Hash::of("observed edition", &(vector, chain, clock, root))
}
