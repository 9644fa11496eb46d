//! The ledger at one head, in a few hashes, and the attestations that make it believable.
//!
//! An honest member attests only to a checkpoint that it computed itself, and all honest members
//! compute the same. So it takes no quorum to believe one: over a third of the weight is enough,
//! since an honest member is among them.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{
    Aggregate, BlsSignature, CheckedAggregate, Crypto, Epoch, Hash, Height, MemberId, MemberSet,
    Purpose, Roster, SecretKey, Timestamp, Weight, codec,
};

use crate::Ledger;

/// But for the last, and the last of the register, which may be shorter.
pub const PIECE_BYTES: RangeInclusive<usize> = 2048..=4096;
/// Past the least length, a piece ends after about one byte in two to the power of this.
const PIECE_END_BITS: u32 = 10;
/// A longer list of pieces is itself fetched in pieces, its *pages*. This is a ledger of 1.5 MB.
const LISTED_MAX: usize = 512;
/// One message can list the pages of a ledger of 2 GB.
const PAGE_HASHES: usize = *PIECE_BYTES.end() / size_of::<Hash>();
/// What a list of pieces is hashed under, and a list of pages. Each form of the ledger has its own,
/// so a certificate says how its bytes are to be read.
const LISTS: [&str; 2] = ["ledger 6", "ledger 6 pages"];
const LISTS_OF_RULES_5: [&str; 2] = ["ledger", "ledger pages"];

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Checkpoint {
    /// Of the head. Its epoch's roster is the one that attests.
    pub height: Height,
    pub position: u64,
    pub agreed_time: Timestamp,
    pub order_hash: Hash,
    /// Of the hashes in the ledger's [`Listing`], so that each piece can be checked as it comes.
    pub ledger_hash: Hash,
    /// Of the roster in force after the head.
    pub roster_hash: Hash,
    closes_epoch: bool,
}

impl Checkpoint {
    pub(crate) fn of(ledger: &Ledger, height: Height) -> Checkpoint {
        Checkpoint {
            height,
            position: ledger.position(),
            agreed_time: ledger.agreed_time(),
            order_hash: ledger.order_hash(),
            ledger_hash: ledger_hash(ledger),
            roster_hash: roster_hash(ledger.roster()),
            closes_epoch: ledger.roster().epoch != height.epoch,
        }
    }

    /// Covers the order alone, which is all that a permit needs. No ledger and no roster matches an
    /// interim checkpoint, so no node can catch up to one, and no fleet can be refounded on one.
    pub fn interim(ledger: &Ledger, height: Height) -> Checkpoint {
        Checkpoint {
            height,
            position: ledger.position(),
            agreed_time: ledger.agreed_time(),
            order_hash: ledger.order_hash(),
            ledger_hash: Hash::ZERO,
            roster_hash: Hash::ZERO,
            closes_epoch: false,
        }
    }

    pub fn is_interim(&self) -> bool {
        self.ledger_hash == Hash::ZERO
    }

    pub fn closes_epoch(&self) -> bool {
        self.closes_epoch
    }

    /// Whether this is the roster in force after its head.
    pub fn names(&self, roster: &Roster) -> bool {
        roster_hash(roster) == self.roster_hash
    }

    pub fn hash(&self) -> Hash {
        Hash::of("checkpoint", self)
    }

    pub fn attest(&self, crypto: &Crypto, me: MemberId, key: &SecretKey) -> CheckedAggregate {
        crypto.sign_aggregate(key, me, Purpose::Attestation, self.height, self.hash())
    }

    /// A ledger that came from a peer must pass this before anything else is asked of it.
    pub fn matches(&self, ledger: &Ledger) -> bool {
        ledger_hash(ledger) == self.ledger_hash && ledger.is_what_it_is_hashed_as()
    }

    /// Its ledger, if these are its pieces end to end.
    pub fn read(&self, bytes: &[u8]) -> Option<Ledger> {
        let if_ours = |ledger: Option<Ledger>| ledger.filter(|it| self.matches(it));
        if_ours(codec::decode(bytes).ok()).or_else(|| if_ours(Ledger::from_rules_5(bytes).ok()))
    }

    /// Whether these are the hashes in its ledger's [`Listing`]. If they had to be taken on trust, a
    /// liar could list thousands and keep a returning node fetching them for hours.
    pub fn lists(&self, hashes: &[Hash]) -> bool {
        [LISTS, LISTS_OF_RULES_5].iter().any(|[it, _]| Hash::of(it, hashes) == self.ledger_hash)
            || self.lists_pages(hashes)
    }

    /// Whether they are, and are of pages.
    pub fn lists_pages(&self, hashes: &[Hash]) -> bool {
        [LISTS, LISTS_OF_RULES_5].iter().any(|[_, it]| Hash::of(it, hashes) == self.ledger_hash)
    }
}

/// A ledger as it is served.
pub struct Listing {
    /// What goes with its certificate: the hashes of its pages, or of its pieces if it has none.
    pub hashes: Vec<Hash>,
    /// Its pages, and then its own pieces.
    pub pieces: Vec<Vec<u8>>,
}

impl Listing {
    /// The hashes of pieces that a page holds.
    pub fn read_page(page: &[u8]) -> impl Iterator<Item = Hash> {
        page.as_chunks().0.iter().copied().map(Hash)
    }
}

impl Ledger {
    pub fn listing(&self) -> Listing {
        let (hashes, pieces): (Vec<_>, Vec<_>) = self.pieces().into_iter().unzip();
        let Some(pages) = pages(&hashes) else { return Listing { hashes, pieces } };
        let (hashes, pages): (Vec<_>, Vec<_>) = pages.unzip();
        Listing { hashes, pieces: pages.into_iter().chain(pieces).collect() }
    }

    /// Its binary form, in pieces to be fetched from several neighbours. They are cut by content,
    /// so a change leaves the other pieces as they were. Otherwise a large ledger could take longer
    /// to fetch than to go out of date, every time.
    pub fn pieces(&self) -> Vec<(Hash, Vec<u8>)> {
        let parts = self.under_rules_5.as_deref().cloned();
        let parts = parts.unwrap_or_else(|| [self.register_bytes(), self.bytes_after_register()]);
        let named = |piece: &[u8]| (Hash::of_bytes(piece), piece.to_vec());
        parts.iter().flat_map(|part| cut(part)).map(named).collect()
    }
}

fn cut(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let (mut window, mut len) = (0u64, 0);
    bytes.chunk_by(move |&byte, _| {
        (window, len) = (window << 8 | u64::from(byte), len + 1);
        let is_marked = window.wrapping_mul(0x9e37_79b9_7f4a_7c15).leading_ones() >= PIECE_END_BITS;
        let ends = len == *PIECE_BYTES.end() || (is_marked && PIECE_BYTES.contains(&len));
        len = if ends { 0 } else { len };
        !ends
    })
}

fn ledger_hash(ledger: &Ledger) -> Hash {
    if let Some(parts) = &ledger.under_rules_5 {
        let pieces = parts.iter().flat_map(|part| cut(part)).map(Hash::of_bytes);
        return list_hash(LISTS_OF_RULES_5, &Vec::from_iter(pieces));
    }
    let hashes = |bytes: Vec<u8>| cut(&bytes).map(Hash::of_bytes).collect::<Vec<_>>();
    let of_register = ledger.register().map_or(&[][..], |register| {
        register.piece_hashes.0.get_or_init(|| hashes(ledger.register_bytes()))
    });
    list_hash(LISTS, &[of_register, &hashes(ledger.bytes_after_register())].concat())
}

fn list_hash([of_pieces, of_pages]: [&str; 2], pieces: &[Hash]) -> Hash {
    match pages(pieces) {
        Some(pages) => Hash::of(of_pages, &Vec::from_iter(pages.map(|(hash, _)| hash))),
        None => Hash::of(of_pieces, pieces),
    }
}

fn pages(pieces: &[Hash]) -> Option<impl Iterator<Item = (Hash, Vec<u8>)>> {
    let pages = pieces.chunks(PAGE_HASHES).map(|it| Vec::from_iter(it.iter().flat_map(|it| it.0)));
    (pieces.len() > LISTED_MAX).then(|| pages.map(|page| (Hash::of_bytes(&page), page)))
}

fn roster_hash(roster: &Roster) -> Hash {
    Hash::of("roster", roster)
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Certificate {
    pub checkpoint: Checkpoint,
    /// Who counts in the signature, then who counts twice where aggregates overlapped, and so on.
    attesters: Vec<MemberSet>,
    pub signature: BlsSignature,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("the certificate is of epoch {certified}, and the roster of epoch {roster}")]
    WrongEpoch { certified: Epoch, roster: Epoch },
    #[error("a weight of {attested} attests, and {needed} is needed")]
    TooLight { attested: Weight, needed: Weight },
    #[error("the attesters' signature does not hold in this fleet")]
    BadSignature,
    #[error("the change of roster is not the one that was certified")]
    WrongSuccessor,
}

impl Certificate {
    /// From an aggregate of attestations to `checkpoint` alone.
    pub fn of(checkpoint: Checkpoint, attestations: CheckedAggregate) -> Certificate {
        let Aggregate { parts, signature, .. } = attestations.into_inner();
        let attesters = parts.into_iter().map(|(_, attesters)| attesters).collect();
        Certificate { checkpoint, attesters, signature }
    }

    /// For a trial fleet, whose keys are all at hand.
    pub fn by(
        crypto: &Crypto,
        checkpoint: Checkpoint,
        attesters: impl IntoIterator<Item = (MemberId, SecretKey)>,
    ) -> Certificate {
        let attest = |(id, key)| checkpoint.attest(crypto, id, &key);
        let attestations: Vec<_> = attesters.into_iter().map(attest).collect();
        Certificate::of(checkpoint, crypto.add_aggregates(&Vec::from_iter(&attestations)))
    }

    pub fn attesters(&self) -> MemberSet {
        self.attesters.iter().fold(MemberSet::new(), |all, some| all.union(some))
    }

    pub fn verify(&self, crypto: &Crypto, roster: &Roster) -> Result<(), CertificateError> {
        let certified = self.checkpoint.height.epoch;
        if certified != roster.epoch {
            return Err(CertificateError::WrongEpoch { certified, roster: roster.epoch });
        }
        let (attested, needed) = (roster.weight_of(&self.attesters()), roster.honest_minimum());
        if attested < needed {
            return Err(CertificateError::TooLight { attested, needed });
        }
        let (height, digest) = (self.checkpoint.height, self.checkpoint.hash());
        let parts = self.attesters.iter().map(|attesters| (digest, attesters.clone())).collect();
        let aggregate =
            Aggregate { purpose: Purpose::Attestation, height, parts, signature: self.signature };
        // A padded list of attesters would hold too, and then be kept and passed on.
        let checked =
            crypto.check_aggregates(roster, &[&aggregate]).filter(|checked| **checked == aggregate);
        checked.map(drop).ok_or(CertificateError::BadSignature)
    }
}
