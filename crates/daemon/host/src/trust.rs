//! Trusting a node's API, a broker or a webhook: by the certificates in one file, or by this machine's authorities.
//!
//! A server whose very certificate was given needs no chain, whoever issued that certificate. Only its name is checked.
//!
//! A platform may start with its clock in 1970, and must still hear its plant's `false`. So a certificate that was
//! given is taken on any date, and no certificate is refused for being too new. An authority's certificate for the
//! server is refused once it has expired, since that is how an authority takes its word back.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, ensure};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
};

use crate::cryptography;
use crate::files;

const REMEDY: &str = "the server's certificate is of X.509 version 1, and so names no host. Make it \
                      again with `-addext subjectAltName=...` and `-copy_extensions copy`";
/// An authority, its deputies and the server may each have a later first date.
const REDATINGS_MAX: usize = 8;

pub fn trusting(path: &Path) -> Result<ClientConfig> {
    let given = (CertificateDer::pem_slice_iter(files::read(path)?.as_bytes()))
        .collect::<Result<Vec<_>, _>>()
        .with_context(|| format!("{} is not PEM", path.display()))?;
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(given.iter().cloned());
    ensure!(
        !roots.is_empty(),
        "{} has no certificate in PEM, which Windows calls Base-64",
        path.display()
    );
    configure(roots, given)
}

/// Trusts the authorities that this machine does, which `SSL_CERT_FILE` and `SSL_CERT_DIR` can replace.
pub fn trusting_this_machine() -> Result<ClientConfig> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    ensure!(
        !roots.is_empty(),
        "this machine trusts no certificate authority. Install the package ca-certificates"
    );
    configure(roots, Vec::new())
}

fn configure(roots: RootCertStore, given: Vec<CertificateDer<'static>>) -> Result<ClientConfig> {
    let usual = WebPkiServerVerifier::builder_with_provider(roots.into(), cryptography::provider());
    Ok(ClientConfig::builder_with_provider(cryptography::provider())
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Verifier {
            given,
            usual: usual.build()?,
            has_warned: AtomicBool::new(false),
        }))
        .with_no_client_auth())
}

#[derive(Debug)]
struct Verifier {
    given: Vec<CertificateDer<'static>>,
    usual: Arc<WebPkiServerVerifier>,
    has_warned: AtomicBool,
}

impl Verifier {
    /// The date on which to check again, if only today's date is against a certificate.
    fn redate(&self, own: &CertificateDer, error: &Error) -> Option<UnixTime> {
        let Error::InvalidCertificate(why) = error else { return None };
        let date = match why {
            CertificateError::NotValidYetContext { not_before, .. } => *not_before,
            CertificateError::ExpiredContext { not_after, .. } if self.given.contains(own) => {
                *not_after
            }
            _ => return None,
        };
        if !self.has_warned.swap(true, Ordering::Relaxed) {
            tracing::warn!(%why, "the server's certificate is out of date, or this machine's clock is wrong");
        }
        Some(date)
    }
}

fn cause(error: &Error) -> Option<&webpki::Error> {
    let Error::InvalidCertificate(CertificateError::Other(other)) = error else { return None };
    other.0.downcast_ref()
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        issuers: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verify = |date| self.usual.verify_server_cert(own, issuers, name, ocsp, date);
        let mut verdict = verify(now);
        for _ in 0..REDATINGS_MAX {
            let Some(date) = verdict.as_ref().err().and_then(|it| self.redate(own, it)) else {
                break;
            };
            verdict = verify(date);
        }
        verdict.or_else(|error| match cause(&error) {
            Some(webpki::Error::UnsupportedCertVersion) => Err(Error::General(REMEDY.into())),
            _ if self.given.contains(own) => {
                verify_server_name(&own.try_into()?, name)?;
                Ok(ServerCertVerified::assertion())
            }
            _ => Err(error),
        })
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        own: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls12_signature(message, own, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        own: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls13_signature(message, own, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}
