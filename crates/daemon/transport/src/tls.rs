//! Who is on the other end: TLS 1.3 with the members' own Ed25519 keys as raw public keys
//! (RFC 7250). There are no certificates to issue or to expire; the roster is the authority.
//!
//! TLS signs only text that starts with 64 spaces, and `Crypto` only text that starts with
//! "tidewatch", so one key can serve both.

use std::sync::{Arc, OnceLock};

use quinn_proto::crypto::rustls::{HandshakeData, QuicClientConfig, QuicServerConfig};
use quinn_proto::{Connection, ConnectionError, TransportErrorCode};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, ring, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};
use tidewatch_fleet::{Hash, PublicKey, SecretKey};

use super::wire::{Agreed, Offer};

/// The DER that precedes the 32 bytes of an Ed25519 key (RFC 8410).
const PUBLIC_KEY_DER: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SECRET_KEY_DER: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub struct Tls {
    provider: Arc<CryptoProvider>,
    key: Arc<CertifiedKey>,
    pub offer: Offer,
}

impl Tls {
    pub fn new(fleet: Hash, key: &SecretKey) -> Tls {
        // A heal brings thousands of handshakes at once, and this exchange is by far the cheapest.
        let kx_groups = vec![ring::kx_group::X25519];
        let provider =
            CryptoProvider { kx_groups, ..(*tidewatch_host::cryptography::provider()).clone() };
        let secret = PrivatePkcs8KeyDer::from([SECRET_KEY_DER, &key.seed()].concat());
        let signer = ring::sign::any_eddsa_type(&secret).expect("any 32 bytes are an Ed25519 key");
        let public = [PUBLIC_KEY_DER, &key.public().0].concat();
        Tls {
            provider: Arc::new(provider),
            key: CertifiedKey::new(vec![public.into()], signer).into(),
            offer: Offer::new(fleet, tidewatch_host::release::running().wire),
        }
    }

    /// What a finished handshake has settled on.
    pub fn agreed(&self, connection: &Connection) -> Option<Agreed> {
        let data = connection.crypto_session().handshake_data()?;
        self.offer.agreed(data.downcast_ref::<HandshakeData>()?.protocol.as_ref()?)
    }

    /// Completes a handshake with whoever proves a key. The caller asks the roster about it.
    pub fn server(&self) -> Arc<QuicServerConfig> {
        let verifier =
            Verifier { provider: self.provider.clone(), expected: None, other: Arc::default() };
        let mut config = rustls::ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("ring has TLS 1.3")
            .with_client_cert_verifier(Arc::new(verifier))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(self.key.clone())));
        config.alpn_protocols = self.offer.protocols();
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Arc::new(config.try_into().expect("ring has QUIC's initial cipher"))
    }

    /// Completes a handshake only with the holder of `expected`, if it is given. Any `other` key
    /// that answers is left there, unproven.
    pub fn client(
        &self,
        expected: Option<PublicKey>,
        other: Arc<OnceLock<PublicKey>>,
    ) -> Arc<QuicClientConfig> {
        let verifier = Verifier { provider: self.provider.clone(), expected, other };
        let own_key = AlwaysResolvesClientRawPublicKeys::new(self.key.clone());
        let mut config = rustls::ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("ring has TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier))
            .with_client_cert_resolver(Arc::new(own_key));
        config.alpn_protocols = self.offer.protocols();
        config.resumption = Resumption::disabled();
        config.enable_sni = false;
        Arc::new(config.try_into().expect("ring has QUIC's initial cipher"))
    }
}

/// Whether one end turned the other away for its wire format or its fleet.
pub fn is_mismatch(error: &ConnectionError) -> bool {
    let mismatch =
        TransportErrorCode::crypto(rustls::AlertDescription::NoApplicationProtocol.into());
    match error {
        ConnectionError::TransportError(ours) => ours.code == mismatch,
        ConnectionError::ConnectionClosed(theirs) => theirs.error_code == mismatch,
        _ => false,
    }
}

/// The key that the other end proved in a finished handshake.
pub fn proven_key(connection: &Connection) -> Option<PublicKey> {
    let identity = connection.crypto_session().peer_identity()?;
    public_key(identity.downcast_ref::<Vec<CertificateDer>>()?.first()?)
}

fn public_key(der: &[u8]) -> Option<PublicKey> {
    der.strip_prefix(PUBLIC_KEY_DER)?.try_into().ok().map(PublicKey)
}

#[derive(Debug)]
struct Verifier {
    provider: Arc<CryptoProvider>,
    expected: Option<PublicKey>,
    other: Arc<OnceLock<PublicKey>>,
}

impl Verifier {
    fn check(&self, der: &[u8]) -> Result<(), Error> {
        let key = public_key(der).ok_or(CertificateError::BadEncoding)?;
        if self.expected.is_some_and(|expected| expected != key) {
            let _ = self.other.set(key);
            return Err(CertificateError::NotValidForName.into());
        }
        Ok(())
    }
}

/// The methods that rustls asks for twice, once in each side's trait.
macro_rules! raw_ed25519_only {
    () => {
        fn requires_raw_public_keys(&self) -> bool {
            true
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &self.provider.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &key[..].into(), signature, algorithms)
        }
    };
}

impl ServerCertVerifier for Verifier {
    raw_ed25519_only!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(key).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for Verifier {
    raw_ed25519_only!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(key).map(|()| ClientCertVerified::assertion())
    }
}
