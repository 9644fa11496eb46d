//! The bridge's certificate, and the folder in which it keeps those of others.
//!
//! A certificate that it has not seen is refused and put in `rejected/`. To trust it, a person moves
//! it to `trusted/`.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use anyhow::{Context, Error, Result};
use opcua::crypto::{CertificateStore, SecurityPolicy, X509, X509Data};

pub const APPLICATION: &str = "Tidewatch";

const KEY_BITS: u32 = 2048;
const LIFE_DAYS: u32 = 10 * 365;

pub struct Identity {
    pub uri: String,
    pub pki: PathBuf,
}

impl Identity {
    /// Makes a key and a certificate if there are none. `host` is where clients find the bridge.
    pub fn open(pki: &Path, node: &str, host: Option<&str>) -> Result<Identity> {
        let (store, uri) = (CertificateStore::new(pki), format!("urn:tidewatch:{node}"));
        // The library would let anyone read the key.
        let key = store.own_private_key_path();
        let private = key.parent().expect("it is in a folder");
        (DirBuilder::new().recursive(true).mode(0o700).create(private))
            .with_context(|| format!("can't make {}", private.display()))?;
        store.ensure_pki_path().map_err(Error::msg)?;
        if !key.try_exists()? {
            let host = vec![host.unwrap_or(node).into()];
            let names = X509Data::alt_host_names(&uri, Some(host), false, false, false);
            let subject = X509Data {
                key_size: KEY_BITS,
                common_name: format!("{APPLICATION} {node}"),
                organization: APPLICATION.into(),
                organizational_unit: node.into(),
                country: String::new(),
                state: String::new(),
                alt_host_names: names,
                certificate_duration_days: LIFE_DAYS,
            };
            store.create_and_store_application_instance_cert(&subject, true).map_err(Error::msg)?;
        }
        store.read_own_pkey().map_err(Error::msg)?;
        let thumbprint = store.read_own_cert().map_err(Error::msg)?.thumbprint().as_hex_string();
        tracing::info!(thumbprint, file = %store.own_certificate_path().display(), "its certificate");
        Ok(Identity { uri, pki: pki.into() })
    }

    /// One check at a time. Otherwise a second could put a certificate back in `rejected/` just after a person
    /// has moved it, and it would be refused for good.
    pub fn check_trust(&self, certificate: &X509, policy: SecurityPolicy) -> Result<()> {
        static TURN: Mutex<()> = Mutex::new(());
        let _turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
        let store = CertificateStore::new(&self.pki);
        store.validate_application_instance_cert(certificate, policy, None, None).with_context(|| {
            let (file, pki) = (CertificateStore::cert_file_name(certificate), self.pki.display());
            format!(
                "its certificate is refused. If {file} is right, move it from {pki}/rejected to trusted"
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::sync::Barrier;
    use std::{fs, thread};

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
