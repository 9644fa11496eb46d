//! Proof that one key signed two things where it may sign only one.
//!
//! Whatever is signed with Ed25519 for a place of its own is signed as a [`Claim`], so one small
//! proof convicts every such fork, and checking it takes no knowledge of what was forked.

use serde::{Deserialize, Serialize};

use crate::{Crypto, Hash, MemberId, PublicKey, Purpose, Signature, Statement};

/// "At this place, `author` says `content` and nothing else."
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Claim {
    pub purpose: Purpose,
    pub author: MemberId,
    /// (epoch, round) for an event, and (start, sequence) for a stream or a proposal.
    #[serde(with = "crate::wide::pair")]
    pub place: (u64, u64),
    pub content: Hash,
}

impl Claim {
    pub fn digest(&self) -> Hash {
        Hash::of("claim", self)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedClaim {
    pub claim: Claim,
    pub signature: Signature,
}

impl SignedClaim {
    pub fn statement(&self, key: PublicKey) -> Statement {
        Statement {
            key,
            purpose: self.claim.purpose,
            digest: self.claim.digest(),
            signature: self.signature,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Equivocation {
    pub key: PublicKey,
    pub first: SignedClaim,
    pub second: SignedClaim,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum EquivocationError {
    #[error("the two claims are for different places, and an honest member signs many such")]
    DifferentPlaces,
    #[error("the two claims say the same thing")]
    SameContent,
    #[error("a signature does not hold for this key in this fleet")]
    BadSignature,
    #[error("the roster does not name a key that signed")]
    UnknownKey,
}

impl Equivocation {
    pub fn member(&self) -> MemberId {
        self.first.claim.author
    }

    /// Checks that `key` equivocated. Whose key it is, is for a roster to say.
    pub fn verify(&self, crypto: &Crypto) -> Result<(), EquivocationError> {
        let (first, second) = (self.first.claim, self.second.claim);
        if (Claim { content: first.content, ..second }) != first {
            return Err(EquivocationError::DifferentPlaces);
        }
        if first.content == second.content {
            return Err(EquivocationError::SameContent);
        }
        let holds = |signed: &SignedClaim| crypto.verify(&signed.statement(self.key));
        if holds(&self.first) && holds(&self.second) {
            Ok(())
        } else {
            Err(EquivocationError::BadSignature)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trial;

    #[test]
    fn only_two_contents_signed_for_one_place_convict() {
        let (crypto, key) = (Crypto::new(Hash::ZERO), trial::member_key(0));
        let sign = |round, content| {
            let claim = Claim {
                purpose: Purpose::Event,
                author: MemberId(0),
                place: (0, round),
                content: Hash([content; 32]),
            };
            SignedClaim { claim, signature: crypto.sign(&key, claim.purpose, claim.digest()) }
        };
        let judge =
            |second| Equivocation { key: key.public(), first: sign(1, 1), second }.verify(&crypto);
        assert_eq!(judge(sign(1, 2)), Ok(()));
        assert_eq!(judge(sign(2, 2)), Err(EquivocationError::DifferentPlaces));
        assert_eq!(judge(sign(1, 1)), Err(EquivocationError::SameContent));
        let forged = SignedClaim { signature: sign(1, 1).signature, ..sign(1, 2) };
        assert_eq!(judge(forged), Err(EquivocationError::BadSignature));
    }
}
