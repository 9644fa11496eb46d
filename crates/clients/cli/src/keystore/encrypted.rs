//! An Ed25519 key as encrypted PKCS#8 (RFC 5958 and RFC 8410). OpenSSL reads and writes the same,
//! so it can change the passphrase, and the key outlives this program.

use anyhow::{Context, Result, ensure};
use pkcs8::der::asn1::OctetStringRef;
use pkcs8::der::{Decode, Document, Encode};
use pkcs8::pkcs5::{pbes2, scrypt};
use pkcs8::{
    AlgorithmIdentifierRef, EncryptedPrivateKeyInfoRef, LineEnding, ObjectIdentifier,
    PrivateKeyInfoRef,
};
use tidewatch_fleet::SecretKey;

pub const ED25519: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.3.101.112");
const PEM_LABEL: &str = "ENCRYPTED PRIVATE KEY";

/// As log₂ N, r and p. Of OWASP's settings for scrypt, the one that takes the most memory that
/// OpenSSL will spend.
const SCRYPT_COST: (u8, u32, u32) = (14, 8, 5);

pub fn seal(key: &SecretKey, passphrase: &str) -> Result<String> {
    let (log_n, r, p) = SCRYPT_COST;
    let (salt, iv): ([u8; 16], [u8; 16]) = rand::random();
    let scheme =
        pbes2::Parameters::generate_scrypt_aes256cbc(scrypt::Params::new(log_n, r, p)?, &salt, iv)?;
    let seed = OctetStringRef::new(&key.seed())?.to_der()?;
    let algorithm = AlgorithmIdentifierRef { oid: ED25519, parameters: None };
    let sealed = PrivateKeyInfoRef::new(algorithm, OctetStringRef::new(&seed)?)
        .encrypt_with_params(scheme, passphrase)?;
    Ok(sealed.to_pem(PEM_LABEL, LineEnding::LF)?.to_string())
}

pub fn open(pem: &str, passphrase: &str) -> Result<SecretKey> {
    let (label, sealed) = Document::from_pem(pem)?;
    ensure!(label == PEM_LABEL, "it holds {label:?}, where an encrypted key should be");
    let opened = sealed.decode_msg::<EncryptedPrivateKeyInfoRef>()?.decrypt(passphrase).ok();
    let opened = opened.as_ref().and_then(|it| it.decode_msg::<PrivateKeyInfoRef>().ok());
    let key = opened.context("the passphrase is wrong")?;
    ensure!(key.algorithm.oid == ED25519, "it is not an Ed25519 key");
    let seed = <&OctetStringRef>::from_der(key.private_key.as_bytes())?;
    Ok(SecretKey::from_seed(seed.as_bytes().try_into()?))
}
