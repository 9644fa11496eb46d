//! Trusting a node's API or a broker by the certificates in one file: authorities, or its own.
//!
//! Plain `openssl req -x509` makes a certificate that calls itself an authority, and rustls lets no server
//! use such a one. It is taken here if it is the very one that was given.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
};

use crate::{cryptography, files};

const REMEDY: &str = "the server's certificate is of X.509 version 1, and so names no host. Make it \
                      again with `-addext subjectAltName=...` and `-copy_extensions copy`";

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
    let usual = WebPkiServerVerifier::builder_with_provider(roots.into(), cryptography::provider());
    Ok(ClientConfig::builder_with_provider(cryptography::provider())
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Verifier { given, usual: usual.build()? }))
        .with_no_client_auth())
}

#[derive(Debug)]
struct Verifier {
    given: Vec<CertificateDer<'static>>,
    usual: Arc<WebPkiServerVerifier>,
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
        self.usual.verify_server_cert(own, issuers, name, ocsp, now).or_else(|error| {
            match cause(&error) {
                // Its dates are checked before that.
                Some(webpki::Error::CaUsedAsEndEntity) if self.given.contains(own) => {
                    verify_server_name(&own.try_into()?, name)?;
                    Ok(ServerCertVerified::assertion())
                }
                Some(webpki::Error::UnsupportedCertVersion) => Err(Error::General(REMEDY.into())),
                _ => Err(error),
            }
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
