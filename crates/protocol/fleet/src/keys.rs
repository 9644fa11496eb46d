//! Keys and signatures as plain bytes. [`Crypto`](crate::Crypto) signs and verifies.
//!
//! A member has two keys, from one seed. Its Ed25519 key names it, and signs what travels alone.
//! Its BLS key signs what is added to others' signatures, in an [`Aggregate`](crate::Aggregate).

use std::fmt;
use std::str::FromStr;
use std::sync::{Arc, OnceLock};

use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes};
use serde::{Deserialize, Serialize};

use crate::bytes::{self, byte_string};
use crate::{BlsSignature, bls, codec};

byte_string!(
    /// An Ed25519 public key.
    PublicKey, 32
);

byte_string!(
    /// An Ed25519 signature, judged by the ZIP-215 rules so that every node agrees on it.
    Signature, 64
);

byte_string!(
    /// A BLS public key.
    BlsKey, 96
);

impl PublicKey {
    /// Tells one member's keys apart, since a roster allows it no two that are alike in this.
    pub fn prefix(&self) -> u16 {
        u16::from_be_bytes([self.0[0], self.0[1]])
    }

    /// Whether anyone can sign for it. Under such a key one signature also fits every message, so
    /// two branches of a fork could pass for the same event.
    pub fn is_weak(&self) -> bool {
        // The neutral point and a scalar of zero, which hold only for a key of small order.
        let blank = std::array::from_fn::<u8, 64, _>(|at| u8::from(at == 0));
        // Each motion has the whole roster checked, so keys that begin like no such point are spared.
        matches!(self.0[0], 0x00 | 0x01 | 0x26 | 0xc7 | 0xec..=0xee)
            && VerificationKey::try_from(self.0)
                .is_ok_and(|it| it.verify(&blank.into(), b"").is_ok())
    }
}

/// Each of a member's two keys, signing for the other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Possession {
    /// Without it, a liar could join with a key that cancels others', and sign in their names.
    by_sum_key: BlsSignature,
    /// Without it, whoever carries a card could put a BLS key of their own under its name.
    by_key: Signature,
}

/// What the fleet must know to count a member's signatures. As text it is one string of hex, which
/// starts with the Ed25519 key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublicKeys {
    pub key: PublicKey,
    pub sum_key: BlsKey,
    pub possession: Possession,
}

impl PublicKeys {
    /// Whether one holder has both secrets. It costs a pairing, so it is asked as keys enter a
    /// roster, and not each time that one is read.
    pub fn are_possessed(&self) -> bool {
        let (Possession { by_sum_key, by_key }, message) = (self.possession, owning(&self.sum_key));
        let key = VerificationKey::try_from(self.key.0);
        key.is_ok_and(|key| key.verify(&by_key.0.into(), &message).is_ok())
            && bls::is_possessed(&self.sum_key, &self.key, &by_sum_key)
    }
}

fn owning(sum_key: &BlsKey) -> Vec<u8> {
    [b"tidewatch sum key".as_slice(), &sum_key.0].concat()
}

impl fmt::Display for PublicKeys {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&hex::encode(codec::encode(self)))
    }
}

impl FromStr for PublicKeys {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<PublicKeys, Self::Err> {
        let bytes: [u8; size_of::<PublicKeys>()] = bytes::parse(text)?;
        Ok(codec::decode(&bytes).expect("its fields are all plain bytes"))
    }
}

/// Both secret keys. They sign only through [`Crypto`](crate::Crypto).
#[derive(Clone)]
pub struct SecretKey {
    pub(crate) ed25519: SigningKey,
    pub(crate) bls: bls::Secret,
    publics: Arc<OnceLock<PublicKeys>>,
}

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> SecretKey {
        SecretKey {
            ed25519: seed.into(),
            bls: bls::Secret::from_seed(&seed),
            publics: Arc::default(),
        }
    }

    pub fn seed(&self) -> [u8; 32] {
        self.ed25519.into()
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(VerificationKeyBytes::from(&self.ed25519).into())
    }

    pub fn publics(&self) -> PublicKeys {
        *self.publics.get_or_init(|| {
            let (sum_key, by_sum_key) = self.bls.public(&self.public());
            let by_key = Signature(self.ed25519.sign(&owning(&sum_key)).into());
            PublicKeys {
                key: self.public(),
                sum_key,
                possession: Possession { by_sum_key, by_key },
            }
        })
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "the secret half of {:?}", self.public())
    }
}
