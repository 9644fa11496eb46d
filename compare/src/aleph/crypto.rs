//! Hashes and signatures of the right size on the wire. Nobody lies here, so none is checked.

use aleph_bft::{NodeCount, NodeIndex, PartialMultisignature, SignatureSet};
use parity_scale_codec::{Decode, Encode, Error, Input, Output};

/// 32 bytes on the wire and 6 in memory: every member keeps every unit's parents for ever, which
/// with whole hashes is several gigabytes a round at 480 members.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Hash([u8; 6]);

impl Hash {
    fn shorten(whole: &[u8; 32]) -> Hash {
        Hash(std::array::from_fn(|at| whole[at]))
    }
}

impl AsRef<[u8]> for Hash {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Encode for Hash {
    fn encode_to<T: Output + ?Sized>(&self, out: &mut T) {
        out.write(&self.0);
        out.write(&[0; 26]);
    }
}

impl Decode for Hash {
    fn decode<I: Input>(input: &mut I) -> Result<Hash, Error> {
        Ok(Hash::shorten(&Decode::decode(input)?))
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Hasher;

impl aleph_bft::Hasher for Hasher {
    type Hash = Hash;

    fn hash(bytes: &[u8]) -> Hash {
        Hash::shorten(blake3::hash(bytes).as_bytes())
    }
}

pub type Signature = [u8; 64];

#[derive(Clone)]
pub struct Keychain {
    pub me: NodeIndex,
    pub members: NodeCount,
}

impl aleph_bft::Index for Keychain {
    fn index(&self) -> NodeIndex {
        self.me
    }
}

impl aleph_bft::Keychain for Keychain {
    type Signature = Signature;

    fn node_count(&self) -> NodeCount {
        self.members
    }

    fn sign(&self, _: &[u8]) -> Signature {
        [0; 64]
    }

    fn verify(&self, _: &[u8], _: &Signature, _: NodeIndex) -> bool {
        true
    }
}

impl aleph_bft::MultiKeychain for Keychain {
    type PartialMultisignature = SignatureSet<Signature>;

    fn bootstrap_multi(&self, signature: &Signature, by: NodeIndex) -> SignatureSet<Signature> {
        SignatureSet::with_size(self.members).add_signature(signature, by)
    }

    fn is_complete(&self, _: &[u8], signatures: &SignatureSet<Signature>) -> bool {
        signatures.iter().count() >= self.members.consensus_threshold().0
    }
}
