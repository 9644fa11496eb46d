//! How rules 6 and 7 checked a passkey's signature. It is kept only to judge their proposals again.
//!
//! They took one layout of bytes, and had `webauthn-rs` judge it with our challenge and no stored counter.
//! The tests pin those verdicts, which no upgrade of the library may change.

use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use p256::ecdsa;
use serde_json::json;
use sha2::{Digest, Sha256};
use tidewatch_fleet::Hash;
use url::Url;
use webauthn_rs_core::WebauthnCore;
use webauthn_rs_core::internals::AuthenticatorData;
use webauthn_rs_core::proto::{
    AttestationFormat, Authentication, AuthenticationState, AuthenticatorAssertionResponseRaw,
    COSEKey, CollectedClientData, Credential, PublicKeyCredential, UserVerificationPolicy,
};

use super::{Assertion, Passkey, REST_BYTES_USUAL, opening};

#[cfg(test)]
mod tests;

impl Passkey {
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

impl Assertion {
    /// The browser writes the origin, so no page can claim another's.
    pub(super) fn begins_with_origin(&self, origin: &str) -> bool {
        self.rest.strip_prefix(origin).is_some_and(|after| after.starts_with('"'))
    }

    pub(super) fn holds_by_rules_7(&self, key: &Passkey, domain: &str, challenge: Hash) -> bool {
        self.rest.len() <= REST_BYTES_USUAL && self.verify(key, domain, challenge).is_some()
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
        self.begins_with_origin(&origin)
            && origin.matches("xn--").count() == domain.matches("xn--").count()
    }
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
