//! The bridge's certificate, and the folder in which it keeps those of others.
//!
//! A certificate that it has not seen is refused and put in `rejected/`. To trust it, a person moves
//! it to `trusted/`.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use anyhow::{Context, Error, Result, ensure};
use opcua::crypto::{CertificateStore, PrivateKey, SecurityPolicy, X509};
use rcgen::{
    CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair,
    KeyUsagePurpose, SanType, date_time_ymd,
};
use tidewatch_host::files;
use x509_parser::parse_x509_certificate;

pub const APPLICATION: &str = "Tidewatch";

const KEY_BITS: u32 = 2048;

pub struct Identity {
    pub uri: String,
    pub pki: PathBuf,
}

impl Identity {
    /// Makes a key and a certificate, unless there are usable ones. `host` is where clients find the bridge.
    pub fn open(pki: &Path, node: &str, host: Option<&str>) -> Result<Identity> {
        let (store, uri) = (CertificateStore::new(pki), format!("urn:tidewatch:{node}"));
        let (key_file, file) = (store.own_private_key_path(), store.own_certificate_path());
        // The library would let anyone read the key.
        for (path, mode) in [(&key_file, 0o700), (&file, 0o755)] {
            let folder = path.parent().expect("it is in a folder");
            (DirBuilder::new().recursive(true).mode(mode).create(folder))
                .with_context(|| format!("can't make {}", folder.display()))?;
        }
        store.ensure_pki_path().map_err(Error::msg)?;
        let make_key = || Ok(signer(&PrivateKey::new(KEY_BITS)?)?.serialize_pem().into());
        let key = keep_or_make(&key_file, |bytes| Ok(PrivateKey::from_pem(bytes)?), make_key)?;
        let certificate = keep_or_make(
            &file,
            |bytes| read_certificate(bytes, &key),
            || certify(&signer(&key)?, node, &uri, host.unwrap_or(node)),
        )?;
        let (thumbprint, file) = (certificate.thumbprint().as_hex_string(), file.display());
        tracing::info!(thumbprint, %file, "its certificate");
        // Servers that trust this certificate may still take it, and would all refuse a new one.
        let flaws = [
            certificate.is_time_valid(&chrono::Utc::now()),
            certificate.is_application_uri_valid(&uri),
        ];
        for error in flaws.into_iter().filter_map(Result::err) {
            let remedy =
                "If they do, delete the file, restart the bridge and have them trust the new one";
            tracing::warn!(%error, %file, "others may refuse the bridge's own certificate. {remedy}");
        }
        Ok(Identity { uri, pki: pki.into() })
    }

    /// A person has pinned each trusted certificate, so its dates add nothing. To refuse it for them would silence a
    /// turbine's `false` whenever a clock is wrong.
    ///
    /// One check at a time. Otherwise a second could put a certificate back in `rejected/` just after a person
    /// has moved it, and it would be refused for good.
    pub fn check_trust(&self, certificate: &X509, policy: SecurityPolicy) -> Result<()> {
        static WARNED_OF: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());
        let mut warned_of = WARNED_OF.lock().unwrap_or_else(PoisonError::into_inner);
        let (mut store, file) =
            (CertificateStore::new(&self.pki), CertificateStore::cert_file_name(certificate));
        store.set_check_time(false);
        // The library does not flush what it refuses, so a power cut may have emptied the file.
        for path in [store.rejected_certs_dir(), store.trusted_certs_dir()].map(|it| it.join(&file))
        {
            if fs::metadata(&path).is_ok_and(|it| it.len() == 0) {
                files::write(&path, certificate.as_byte_string())?;
            }
        }
        store.validate_application_instance_cert(certificate, policy, None, None).with_context(|| {
            let pki = self.pki.display();
            format!(
                "its certificate is refused. If {file} is right, move it from {pki}/rejected to trusted"
            )
        })?;
        if certificate.is_time_valid(&chrono::Utc::now()).is_err() && warned_of.insert(file.clone())
        {
            tracing::warn!(
                file,
                "a trusted certificate is out of date, or this machine's clock is wrong"
            );
        }
        Ok(())
    }
}

/// A file that can't be used is set aside, in case a person put it there. A file that the disk won't give may be sound.
fn keep_or_make<T>(
    path: &Path,
    read: impl Fn(&[u8]) -> Result<T>,
    make: impl FnOnce() -> Result<Vec<u8>>,
) -> Result<T> {
    if path.try_exists()? {
        let bytes = fs::read(path).with_context(|| format!("can't read {}", path.display()))?;
        let error = match read(&bytes) {
            Ok(usable) => return Ok(usable),
            Err(error) => error,
        };
        let (aside, remedy) =
            (path.with_added_extension("unusable"), "Have others trust the new certificate");
        tracing::warn!(%error, file = %aside.display(), "an unusable file is replaced. {remedy}");
        fs::rename(path, aside)?;
    }
    let bytes = make()?;
    files::write(path, &bytes)?;
    read(&bytes)
}

fn signer(key: &PrivateKey) -> Result<KeyPair> {
    Ok(KeyPair::try_from(key.to_der()?.as_bytes())?)
}

fn read_certificate(bytes: &[u8], key: &PrivateKey) -> Result<X509> {
    let (_, parsed) = parse_x509_certificate(bytes)?;
    let is_for_the_key = parsed.public_key().subject_public_key.data
        == key.public_key_to_info()?.subject_public_key.raw_bytes();
    ensure!(is_for_the_key, "the certificate is for another key");
    Ok(X509::from_der(bytes)?)
}

/// Its dates cover every clock, since this machine's or a controller's may be unset.
fn certify(key: &KeyPair, node: &str, uri: &str, host: &str) -> Result<Vec<u8>> {
    let mut params = CertificateParams::new([host.to_string()])?;
    params.subject_alt_names.insert(0, SanType::URI(uri.try_into()?));
    (params.not_before, params.not_after) =
        (date_time_ymd(1970, 1, 1), date_time_ymd(2099, 12, 31));
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, format!("{APPLICATION} {node}"));
    params.distinguished_name.push(DnType::OrganizationName, APPLICATION);
    (params.is_ca, params.use_authority_key_identifier_extension) = (IsCa::ExplicitNoCa, true);
    params.key_usages = vec![
        KeyUsagePurpose::DigitalSignature,
        KeyUsagePurpose::ContentCommitment,
        KeyUsagePurpose::KeyEncipherment,
        KeyUsagePurpose::DataEncipherment,
        KeyUsagePurpose::KeyCertSign,
    ];
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ClientAuth, ExtendedKeyUsagePurpose::ServerAuth];
    Ok(params.self_signed(key)?.der().to_vec())
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::sync::Barrier;
    use std::thread;

    use super::*;
    use crate::session::POLICIES;

    #[test]
    fn a_certificate_that_is_moved_while_other_sessions_check_it_is_trusted() {
        const SESSIONS: usize = 4;
        let dir = tempfile::tempdir().unwrap();
        let identity = Identity::open(dir.path(), "p001", None).unwrap();
        let certificate = CertificateStore::new(&identity.pki).read_own_cert().unwrap();
        let name = CertificateStore::cert_file_name(&certificate);
        let [rejected, trusted] = ["rejected", "trusted"].map(|it| dir.path().join(it).join(&name));
        let check = || identity.check_trust(&certificate, POLICIES[0]);
        for _ in 0..200 {
            let start = Barrier::new(SESSIONS);
            thread::scope(|threads| {
                for _ in 0..SESSIONS {
                    threads.spawn(|| (start.wait(), check()));
                }
                while fs::rename(&rejected, &trusted).is_err() {
                    thread::yield_now();
                }
            });
            check().unwrap();
            fs::remove_file(&trusted).unwrap();
        }
    }

    #[test]
    fn an_unusable_key_or_certificate_is_replaced_and_a_usable_pair_is_kept() {
        let dir = tempfile::tempdir().unwrap();
        let store = CertificateStore::new(dir.path());
        let files = [store.own_private_key_path(), store.own_certificate_path()];
        let open = || {
            Identity::open(dir.path(), "p001", None).unwrap();
            let key = store.read_own_pkey().unwrap();
            read_certificate(&fs::read(&files[1]).unwrap(), &key).unwrap().as_byte_string()
        };
        assert_eq!(open(), open());
        for file in &files {
            let whole = fs::read(file).unwrap();
            for length in [0, whole.len() / 2] {
                fs::write(file, &whole[..length]).unwrap();
                open();
                assert_eq!(fs::read(file.with_added_extension("unusable")).unwrap().len(), length);
            }
            fs::remove_file(file).unwrap();
            assert_eq!(open(), open());
        }
    }

    #[test]
    fn every_policy_signs_and_seals_as_openssl_does() {
        let dir = tempfile::tempdir().unwrap();
        let store = CertificateStore::new(&Identity::open(dir.path(), "p001", None).unwrap().pki);
        let private = store.read_own_pkey().unwrap();
        let public = store.read_own_cert().unwrap().public_key().unwrap();
        fs::write(dir.path().join("key"), private.to_der().unwrap().as_bytes()).unwrap();
        let openssl = |words: String, input: &[u8]| {
            fs::write(dir.path().join("in"), input).unwrap();
            let mut command = Command::new("openssl");
            let done = command.args(words.split(' ')).current_dir(&dir).output().unwrap();
            assert!(done.status.success(), "{words}: {}", String::from_utf8_lossy(&done.stderr));
            done.stdout
        };
        for policy in POLICIES {
            let (hash, padding) = match policy {
                SecurityPolicy::Aes256Sha256RsaPss => ("sha256", "pss -sigopt rsa_pss_saltlen:32"),
                _ => ("sha1", "pkcs1"),
            };
            let oaep = format!("-pkeyopt rsa_padding_mode:oaep -pkeyopt rsa_oaep_md:{hash}");
            let seal = |way| format!("pkeyutl {way} -inkey key -keyform DER {oaep} -in in");
            let sign = |way| {
                format!("dgst -sha256 -keyform DER {way} -sigopt rsa_padding_mode:{padding} in")
            };
            let mut bytes = [0; 256];

            let mut sealed = openssl(seal("-encrypt"), b"free");
            let length = policy.asymmetric_decrypt(&private, &sealed, &mut bytes).unwrap();
            assert_eq!(&bytes[..length], b"free");
            sealed[9] ^= 1;
            assert!(policy.asymmetric_decrypt(&private, &sealed, &mut bytes).is_err());
            policy.asymmetric_encrypt(&public, b"free", &mut bytes).unwrap();
            assert_eq!(openssl(seal("-decrypt"), &bytes), b"free");

            let signed = openssl(sign("-sign key"), b"free");
            let holds = |text| policy.asymmetric_verify_signature(&public, text, &signed).is_ok();
            assert!(holds(b"free") && !holds(b"held"));
            policy.asymmetric_sign(&private, b"free", &mut bytes).unwrap();
            fs::write(dir.path().join("signed"), bytes).unwrap();
            openssl(sign("-prverify key -signature signed"), b"free");
        }
    }
}
