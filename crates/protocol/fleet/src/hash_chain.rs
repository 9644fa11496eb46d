//! A stream's hash chain, and the proof that one was forked though no place was signed twice.
//!
//! A stream has one link for each sequence number, and each signature covers the chain so far. So a
//! signature for a later place also fixes what the chain was at every earlier one. Whoever holds
//! the items in between can show that, and hold it against what was signed there.

use serde::{Deserialize, Serialize};

use crate::{Crypto, EquivocationError, Hash, MemberId, PublicKey, Purpose, SignedClaim};

/// The chain with one more item, which is given by its hash.
pub fn link(chain: Hash, item: Hash) -> Hash {
    Hash(*blake3::keyed_hash(&chain.0, &item.0).as_bytes())
}

/// The content of a stream's claim: its chain, and a hash of the state that this led to.
pub fn content(chain: Hash, state: Hash) -> Hash {
    Hash::of("stream content", &(chain, state))
}

/// A claim, with the two hashes that make up its content.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OpenedClaim {
    pub signed: SignedClaim,
    pub chain: Hash,
    pub state: Hash,
}

/// The `later` claim's chain did not pass through the `earlier` one's.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChainFork {
    pub key: PublicKey,
    pub earlier: OpenedClaim,
    pub later: OpenedClaim,
    /// What the later chain was at the earlier place, and its items from there on.
    pub instead: Hash,
    pub items: Vec<Hash>,
}

impl ChainFork {
    /// Half of what an expulsion may carry.
    pub const ITEMS_MAX: usize = 1024;

    pub fn member(&self) -> MemberId {
        self.earlier.signed.claim.author
    }

    /// Checks that `key` forked its stream. Whose key it is, is for a roster to say.
    pub fn verify(&self, crypto: &Crypto) -> Result<(), EquivocationError> {
        let (earlier, later) = (self.earlier.signed.claim, self.later.signed.claim);
        let ((stream, from), steps) = (earlier.place, self.items.len() as u64);
        if [earlier.purpose, later.purpose] != [Purpose::Stream; 2]
            || earlier.author != later.author
            || self.items.len() > Self::ITEMS_MAX
            || from.checked_add(steps).map(|to| (stream, to)) != Some(later.place)
            || self.items.iter().copied().fold(self.instead, link) != self.later.chain
        {
            return Err(EquivocationError::DifferentPlaces);
        }
        if self.instead == self.earlier.chain {
            return Err(EquivocationError::SameContent);
        }
        let holds = |it: &OpenedClaim| {
            it.signed.claim.content == content(it.chain, it.state)
                && crypto.verify(&it.signed.statement(self.key))
        };
        if holds(&self.earlier) && holds(&self.later) {
            Ok(())
        } else {
            Err(EquivocationError::BadSignature)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Claim, trial};

    fn items(bytes: &[u8]) -> Vec<Hash> {
        bytes.iter().map(|&byte| Hash([byte; 32])).collect()
    }

    fn chain(bytes: &[u8]) -> Hash {
        items(bytes).into_iter().fold(Hash::ZERO, link)
    }

    fn signed(stream: u64, bytes: &[u8]) -> OpenedClaim {
        let (chain, state, place) = (chain(bytes), Hash::ZERO, (stream, bytes.len() as u64));
        let (purpose, author) = (Purpose::Stream, MemberId(0));
        let claim = Claim { purpose, author, place, content: content(chain, state) };
        let signature =
            Crypto::new(Hash::ZERO).sign(&trial::member_key(0), purpose, claim.digest());
        OpenedClaim { signed: SignedClaim { claim, signature }, chain, state }
    }

    #[test]
    fn only_a_chain_that_left_what_was_signed_convicts() {
        let judge = |earlier, instead: &[u8], rest: &[u8]| {
            let (key, later) = (trial::member_key(0).public(), signed(7, &[1, 2, 3, 4]));
            let fork =
                ChainFork { key, earlier, later, instead: chain(instead), items: items(rest) };
            fork.verify(&Crypto::new(Hash::ZERO))
        };
        assert_eq!(judge(signed(7, &[1, 9]), &[1, 2], &[3, 4]), Ok(()));

        let honest = signed(7, &[1, 2]);
        assert_eq!(judge(honest, &[1, 2], &[3, 4]), Err(EquivocationError::SameContent));
        let misopened = OpenedClaim { chain: chain(&[1, 9]), ..honest };
        assert_eq!(judge(misopened, &[1, 2], &[3, 4]), Err(EquivocationError::BadSignature));
        for framed in [
            judge(honest, &[1, 2, 3], &[4]),
            judge(honest, &[1, 9], &[3, 4]),
            judge(signed(8, &[1, 9]), &[1, 2], &[3, 4]),
        ] {
            assert_eq!(framed, Err(EquivocationError::DifferentPlaces));
        }
    }
}
