//! What the OPC UA library asks of `rsa` 0.9, done by `rsa` 0.10.
//!
//! The arithmetic of 0.9 takes a time that depends on its secrets (RUSTSEC-2023-0071), and the library
//! decrypts whatever a stranger sends. That of 0.10 does not, and is blinded. There is no cryptography
//! here: keys pass between the two as DER, and all else as bytes.
//!
//! Delete this crate, and the workspace's `[patch]`, once `async-opcua` has moved to 0.10.

mod signing;

use new_rsa::pkcs1::DecodeRsaPrivateKey as _;
use new_rsa::pkcs8::{DecodePublicKey as _, EncodePrivateKey as _, EncodePublicKey as _};
use new_rsa::traits::PublicKeyParts as _;
pub use new_rsa::{Error, Result};
use new_rsa::{PrivateKey, PublicKey};
use pkcs8::der::Encode;
use pkcs8::spki::{self, SubjectPublicKeyInfoRef};
use pkcs8::{Document, PrivateKeyInfo, SecretDocument};
pub use {pkcs1, pkcs8, signature};

pub use self::signing::{pkcs1v15, pss};
use self::traits::{PaddingScheme, PublicKeyParts};

pub mod traits {
    use super::{PrivateKey, PublicKey, Result};

    pub trait PublicKeyParts {
        /// In bytes.
        fn size(&self) -> usize;
    }

    pub trait PaddingScheme {
        fn encrypt(self, key: &PublicKey, text: &[u8]) -> Result<Vec<u8>>;
        fn decrypt(self, key: &PrivateKey, sealed: &[u8]) -> Result<Vec<u8>>;
    }
}

#[derive(Clone)]
pub struct RsaPrivateKey(PrivateKey);

#[derive(Clone)]
pub struct RsaPublicKey(PublicKey);

impl RsaPrivateKey {
    /// Here and elsewhere, randomness comes from the system.
    pub fn new<R>(_: &mut R, bits: usize) -> Result<RsaPrivateKey> {
        PrivateKey::new(&mut getrandom::SysRng, bits).map(RsaPrivateKey)
    }

    pub fn to_public_key(&self) -> RsaPublicKey {
        RsaPublicKey(self.0.to_public_key())
    }

    pub fn decrypt(&self, padding: impl PaddingScheme, sealed: &[u8]) -> Result<Vec<u8>> {
        padding.decrypt(&self.0, sealed)
    }
}

impl RsaPublicKey {
    pub fn encrypt<R>(
        &self,
        _: &mut R,
        padding: impl PaddingScheme,
        text: &[u8],
    ) -> Result<Vec<u8>> {
        padding.encrypt(&self.0, text)
    }
}

impl PublicKeyParts for RsaPrivateKey {
    fn size(&self) -> usize {
        self.0.size()
    }
}

impl PublicKeyParts for RsaPublicKey {
    fn size(&self) -> usize {
        self.0.size()
    }
}

impl TryFrom<PrivateKeyInfo<'_>> for RsaPrivateKey {
    type Error = pkcs8::Error;

    fn try_from(info: PrivateKeyInfo) -> pkcs8::Result<RsaPrivateKey> {
        info.algorithm.assert_algorithm_oid(pkcs1::ALGORITHM_OID)?;
        let key = PrivateKey::from_pkcs1_der(info.private_key);
        key.map(RsaPrivateKey).or(Err(pkcs8::Error::KeyMalformed))
    }
}

impl TryFrom<SubjectPublicKeyInfoRef<'_>> for RsaPublicKey {
    type Error = spki::Error;

    fn try_from(info: SubjectPublicKeyInfoRef) -> spki::Result<RsaPublicKey> {
        let key = PublicKey::from_public_key_der(&info.to_der()?);
        key.map(RsaPublicKey).or(Err(spki::Error::KeyMalformed))
    }
}

impl pkcs8::EncodePrivateKey for RsaPrivateKey {
    fn to_pkcs8_der(&self) -> pkcs8::Result<SecretDocument> {
        let der = self.0.to_pkcs8_der().or(Err(pkcs8::Error::KeyMalformed))?;
        Ok(der.as_bytes().try_into()?)
    }
}

impl pkcs8::EncodePublicKey for RsaPublicKey {
    fn to_public_key_der(&self) -> spki::Result<Document> {
        let der = self.0.to_public_key_der().or(Err(spki::Error::KeyMalformed))?;
        Ok(der.as_bytes().try_into()?)
    }
}

/// A hash function, by the name that the library has for it.
pub trait Hash {
    const KIND: HashKind;
}

pub enum HashKind {
    Sha1,
    Sha256,
}

impl Hash for sha1::Sha1 {
    const KIND: HashKind = HashKind::Sha1;
}

impl Hash for sha2::Sha256 {
    const KIND: HashKind = HashKind::Sha256;
}

/// Calls a key's method with the hash function of that kind.
macro_rules! by_hash {
    ($kind:expr, $key:expr, $method:ident($($argument:expr),*)) => {
        match $kind {
            $crate::HashKind::Sha1 => $key.$method::<new_sha1::Sha1>($($argument),*),
            $crate::HashKind::Sha256 => $key.$method::<new_rsa::sha2::Sha256>($($argument),*),
        }
    };
}
use by_hash;

pub struct Oaep(HashKind);

impl Oaep {
    pub fn new<H: Hash>() -> Oaep {
        Oaep(H::KIND)
    }
}

impl PaddingScheme for Oaep {
    fn encrypt(self, key: &PublicKey, text: &[u8]) -> Result<Vec<u8>> {
        by_hash!(self.0, key, oaep_encrypt(text))
    }

    fn decrypt(self, key: &PrivateKey, sealed: &[u8]) -> Result<Vec<u8>> {
        by_hash!(self.0, key, oaep_decrypt(sealed))
    }
}

pub struct Pkcs1v15Encrypt;

impl PaddingScheme for Pkcs1v15Encrypt {
    fn encrypt(self, key: &PublicKey, text: &[u8]) -> Result<Vec<u8>> {
        key.pkcs1v15_encrypt(text)
    }

    /// Whether this padding is sound is itself an oracle, and no policy that the bridge offers has it.
    fn decrypt(self, _: &PrivateKey, _: &[u8]) -> Result<Vec<u8>> {
        Err(Error::Decryption)
    }
}
