//! A phone's signature, as WebAuthn has it made, in a form that every node can check for ever.
//!
//! An authenticator signs its own data and the hash of the browser's. Most of both is known to
//! whoever checks: the domain's hash, and the challenge. So only the rest travels. The answer is
//! put together again and judged by `webauthn-rs`, which is given our challenge and no stored
//! counter, and reads no clock, so every node reaches the same verdict.
//!
//! Those verdicts are part of the rules. The tests pin them, and an upgrade of the library that
//! changes one needs a new version of the rules.

use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use p256::ecdsa::{self, VerifyingKey};
use serde::{Deserialize, Serialize};
use serde_json::json;
use sha2::{Digest, Sha256};
use tidewatch_fleet::{Hash, Signature};
use url::Url;
use webauthn_rs_core::WebauthnCore;
use webauthn_rs_core::internals::AuthenticatorData;
use webauthn_rs_core::proto::{
    AttestationFormat, Authentication, AuthenticationState, AuthenticatorAssertionResponseRaw,
    COSEKey, CollectedClientData, Credential, PublicKeyCredential, UserVerificationPolicy,
};

#[cfg(test)]
mod tests;

/// An origin, and the filler that some browsers add now and then.
const REST_BYTES_MAX: usize = 300;

/// A P-256 public key, compressed.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Passkey(bool, [u8; 32]);

impl Passkey {
    /// From a SEC 1 point, compressed or not.
    pub fn from_point(point: &[u8]) -> Option<Passkey> {
        let compressed = VerifyingKey::from_sec1_bytes(point).ok()?.to_sec1_point(true);
        let (sign, x) = compressed.as_bytes().split_first()?;
        Some(Passkey(sign & 1 == 1, x.try_into().ok()?))
    }

    pub fn point(&self) -> Vec<u8> {
        [&[2 + u8::from(self.0)], &self.1[..]].concat()
    }

    /// As if just registered: the ledger keeps nothing of a passkey but its key.
    fn credential(&self, backup_eligible: bool) -> Option<Credential> {
        let key = p256::PublicKey::from_sec1_bytes(&self.point()).ok()?;
        Some(Credential {
            cred_id: Vec::new(),
            cred: COSEKey::try_from(&key).ok()?,
            counter: 0,
            transports: None,
            user_verified: true,
            backup_eligible,
            backup_state: false,
            registration_policy: UserVerificationPolicy::Required,
            extensions: Default::default(),
            attestation: Default::default(),
            attestation_format: AttestationFormat::None,
        })
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Assertion {
    /// The authenticator's data after the domain's hash: its flags and its counter.
    flags_and_counter: [u8; 5],
    /// The browser's data from the origin on.
    rest: String,
    signature: Signature,
}

impl Assertion {
    /// From the three fields that `navigator.credentials.get` answers with.
    pub fn pack(
        challenge: Hash,
        authenticator_data: &[u8],
        client_data: &[u8],
        signature: &[u8],
    ) -> Option<Assertion> {
        let rest = str::from_utf8(client_data).ok()?.strip_prefix(&opening(challenge))?;
        let signature = ecdsa::Signature::from_der(signature).ok()?.to_bytes();
        Some(Assertion {
            flags_and_counter: authenticator_data.get(32..)?.try_into().ok()?,
            rest: rest.into(),
            signature: Signature(signature[..].try_into().ok()?),
        })
    }

    /// The browser writes the origin, so no page can claim another's.
    pub(crate) fn was_made_at(&self, origin: &str) -> bool {
        self.rest.strip_prefix(origin).is_some_and(|after| after.starts_with('"'))
    }

    pub(crate) fn holds(&self, key: &Passkey, domain: &str, challenge: Hash) -> bool {
        self.rest.len() <= REST_BYTES_MAX && self.verify(key, domain, challenge).is_some()
    }

    fn verify(&self, key: &Passkey, domain: &str, challenge: Hash) -> Option<()> {
        let answer = self.unpack(domain, challenge)?;
        let AuthenticatorAssertionResponseRaw { authenticator_data, client_data_json, .. } =
            &answer.response;
        let flags = AuthenticatorData::<Authentication>::try_from(&authenticator_data[..]).ok()?;
        let credential = key.credential(flags.backup_eligible)?;
        relying_party(domain)?
            .authenticate_single_credential(&answer, &ceremony(challenge)?, &credential)
            .ok()?;
        // The library refuses a page within another's frame only when a key is registered.
        let client: CollectedClientData = serde_json::from_slice(client_data_json).ok()?;
        (client.cross_origin != Some(true) && self.spells_plainly(&client.origin, domain))
            .then_some(())
    }

    fn unpack(&self, domain: &str, challenge: Hash) -> Option<PublicKeyCredential> {
        let signature = ecdsa::Signature::from_slice(&self.signature.0).ok()?;
        Some(PublicKeyCredential {
            id: String::new(),
            raw_id: Vec::new(),
            response: AuthenticatorAssertionResponseRaw {
                authenticator_data: [&Sha256::digest(domain)[..], &self.flags_and_counter].concat(),
                client_data_json: (opening(challenge) + &self.rest).into(),
                signature: signature.to_der().as_bytes().into(),
                user_handle: None,
            },
            extensions: Default::default(),
            type_: "public-key".into(),
        })
    }

    /// Whether the origin is written as a browser writes it, with no international label but the
    /// domain's own. How anything else is read depends on Unicode's tables, which change between
    /// releases, so a key's owner could sign something on which two nodes would differ.
    fn spells_plainly(&self, origin: &Url, domain: &str) -> bool {
        let origin = origin.origin().ascii_serialization();
        self.was_made_at(&origin)
            && origin.matches("xn--").count() == domain.matches("xn--").count()
    }
}

/// Of an origin that is secure, and written as a browser writes it. It is read without `Url`, which
/// would tie a verdict to Unicode's tables.
pub(crate) fn host_of(origin: &str) -> Option<&str> {
    let (scheme, rest) = origin.split_once("://")?;
    let (host, port) = rest.split_once(':').map_or((rest, None), |(host, it)| (host, Some(it)));
    let usual_port = match scheme {
        "https" => 443,
        "http" if host.ends_with(".localhost") => 80,
        _ => return None,
    };
    let is_port =
        |it: &str| it.parse::<u16>().is_ok_and(|n| n != usual_port && n.to_string() == it);
    let is_allowed = |c: u8| c.is_ascii_lowercase() || c.is_ascii_digit() || c == b'-';
    let is_label = |it: &str| !it.is_empty() && it.bytes().all(is_allowed);
    // An address is no name that a passkey can be made for.
    let is_name = host.rsplit_once('.')?.1.starts_with(|c: char| c.is_ascii_lowercase());
    (is_name && host.split('.').all(is_label) && port.is_none_or(is_port)).then_some(host)
}

/// Whether no page under `domain` can use the passkeys of `host`, and no certificate for the one
/// covers the other. Nobody holds a certificate for `localhost`.
pub(crate) fn is_apart(host: &str, domain: &str) -> bool {
    let is_under = |name: &str, parent: &str| format!(".{name}").ends_with(&format!(".{parent}"));
    !is_under(domain, host) && (!is_under(host, domain) || domain == "localhost")
}

/// Admits secure pages at or under `domain`, on any port. To a browser, `localhost` is secure.
fn relying_party(domain: &str) -> Option<WebauthnCore> {
    let is_local = domain.rsplit('.').next() == Some("localhost");
    let schemes = ["https"].into_iter().chain(is_local.then_some("http"));
    let origins = schemes.map(|scheme| Url::parse(&format!("{scheme}://{domain}")).ok());
    let (origins, subdomains, any_port) = (origins.collect::<Option<_>>()?, Some(true), Some(true));
    // The timeout is only a hint for the browser.
    let (name, timeout) = ("Tidewatch", Duration::ZERO);
    Some(WebauthnCore::new_unsafe_experts_only(
        name, domain, origins, timeout, subdomains, any_port,
    ))
}

/// What the library would have saved had it drawn the challenge itself, which is the only way to
/// give it one. Ours is the hash of a request, and the ledger sees to it that it is used only once.
fn ceremony(challenge: Hash) -> Option<AuthenticationState> {
    let saved = json!({
        "challenge": BASE64_URL_SAFE_NO_PAD.encode(challenge.0),
        "policy": UserVerificationPolicy::Required,
        "credentials": [],
        "allow_backup_eligible_upgrade": false,
    });
    serde_json::from_value(saved).ok()
}

/// The standard fixes these bytes, so they need not travel.
pub(crate) fn opening(challenge: Hash) -> String {
    let challenge = BASE64_URL_SAFE_NO_PAD.encode(challenge.0);
    format!(r#"{{"type":"webauthn.get","challenge":"{challenge}","origin":""#)
}
