//! Signatures, in either of their two paddings.

use std::marker::PhantomData;

use pkcs8::ObjectIdentifier;
use pkcs8::der::asn1::{Any, BitString};
use pkcs8::spki::{self, AlgorithmIdentifierOwned};
use signature::rand_core::CryptoRngCore;
use signature::{Error, Keypair, RandomizedSigner, SignatureEncoding, Signer, Verifier};

use crate::{Hash, RsaPrivateKey, RsaPublicKey, by_hash};

/// `sha256WithRSAEncryption`, of RFC 4055.
const OF_CERTIFICATES: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.2.840.113549.1.1.11");

pub mod pkcs1v15 {
    pub use super::Signature;
    pub type SigningKey<H> = super::Key<crate::RsaPrivateKey, H, false>;
    pub type VerifyingKey<H> = super::Key<crate::RsaPublicKey, H, false>;
}

pub mod pss {
    pub use super::Signature;
    pub type BlindedSigningKey<H> = super::Key<crate::RsaPrivateKey, H, true>;
    pub type VerifyingKey<H> = super::Key<crate::RsaPublicKey, H, true>;
}

pub struct Key<K, H, const IS_PSS: bool>(K, PhantomData<H>);

impl<K, H, const IS_PSS: bool> Key<K, H, IS_PSS> {
    pub fn new(key: K) -> Self {
        Key(key, PhantomData)
    }
}

impl<H: Hash, const IS_PSS: bool> Signer<Signature> for Key<RsaPrivateKey, H, IS_PSS> {
    fn try_sign(&self, text: &[u8]) -> Result<Signature, Error> {
        let RsaPrivateKey(key) = &self.0;
        let signed = match IS_PSS {
            true => by_hash!(H::KIND, key, pss_sign(text)),
            false => by_hash!(H::KIND, key, pkcs1v15_sign(text)),
        };
        signed.map(Signature).map_err(Error::from_source)
    }
}

impl<H: Hash, const IS_PSS: bool> RandomizedSigner<Signature> for Key<RsaPrivateKey, H, IS_PSS> {
    fn try_sign_with_rng(
        &self,
        _: &mut impl CryptoRngCore,
        text: &[u8],
    ) -> Result<Signature, Error> {
        self.try_sign(text)
    }
}

impl<H: Hash, const IS_PSS: bool> Verifier<Signature> for Key<RsaPublicKey, H, IS_PSS> {
    fn verify(&self, text: &[u8], Signature(signature): &Signature) -> Result<(), Error> {
        let RsaPublicKey(key) = &self.0;
        let verdict = match IS_PSS {
            true => by_hash!(H::KIND, key, pss_verify(text, signature)),
            false => by_hash!(H::KIND, key, pkcs1v15_verify(text, signature)),
        };
        verdict.map_err(Error::from_source)
    }
}

impl Keypair for pkcs1v15::SigningKey<sha2::Sha256> {
    type VerifyingKey = RsaPublicKey;

    fn verifying_key(&self) -> RsaPublicKey {
        self.0.to_public_key()
    }
}

impl spki::DynSignatureAlgorithmIdentifier for pkcs1v15::SigningKey<sha2::Sha256> {
    fn signature_algorithm_identifier(&self) -> spki::Result<AlgorithmIdentifierOwned> {
        Ok(AlgorithmIdentifierOwned { oid: OF_CERTIFICATES, parameters: Some(Any::null()) })
    }
}

#[derive(Clone)]
pub struct Signature(Vec<u8>);

impl TryFrom<&[u8]> for Signature {
    type Error = Error;

    fn try_from(bytes: &[u8]) -> Result<Signature, Error> {
        Ok(Signature(bytes.into()))
    }
}

impl From<Signature> for Vec<u8> {
    fn from(signature: Signature) -> Vec<u8> {
        signature.0
    }
}

impl SignatureEncoding for Signature {
    type Repr = Vec<u8>;
}

impl spki::SignatureBitStringEncoding for Signature {
    fn to_bitstring(&self) -> pkcs8::der::Result<BitString> {
        BitString::from_bytes(&self.0)
    }
}
