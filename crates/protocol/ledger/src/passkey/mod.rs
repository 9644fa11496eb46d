//! A phone's signature, as WebAuthn has it made, in a form that every node can check for ever.
//!
//! An authenticator signs its own data and the hash of the browser's. Most of both is usually known to
//! whoever checks, so only the rest travels. An answer in any other layout travels whole.
//!
//! The check is that of the standard's section "Verifying an Authentication Assertion", on the very bytes
//! that were signed. It is part of the rules, so it reads no clock, no stored counter and none of Unicode's
//! tables. Our challenge is the hash of a request, and the ledger sees to it that it serves only once.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use p256::ecdsa::signature::Verifier;
use p256::ecdsa::{self, VerifyingKey};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tidewatch_fleet::{Hash, Signature};

use crate::edition::Edition;

mod rules7;
#[cfg(test)]
mod tests;

/// An origin, and the filler that some browsers add now and then. Rules 6 and 7 took no more.
const REST_BYTES_USUAL: usize = 300;
/// Begins the `rest` of an answer that travels whole. No JSON string has it, so older rules refuse that.
const WHOLE: char = '\n';

const PRESENT_AND_VERIFIED: u8 = 0b101;
const MAY_BE_BACKED_UP: u8 = 1 << 3;
const IS_BACKED_UP: u8 = 1 << 4;
const HAS_NEW_CREDENTIAL: u8 = 1 << 6;
const HAS_EXTENSIONS: u8 = 1 << 7;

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
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Assertion {
    /// The authenticator's data after the domain's hash: its flags and its counter.
    flags_and_counter: [u8; 5],
    /// The browser's data from the origin on. Or else [`WHOLE`], the authenticator's extensions in hex, a
    /// space, and all of the browser's data with one character for each byte.
    rest: String,
    signature: Signature,
}

/// The members of the browser's data that are checked. It may have others, in any order.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct ClientData {
    r#type: String,
    challenge: String,
    origin: String,
    cross_origin: Option<bool>,
    top_origin: Option<String>,
}

impl ClientData {
    fn parse(bytes: &[u8]) -> Option<ClientData> {
        let text = String::from_utf8_lossy(bytes);
        serde_json::from_str(text.strip_prefix('\u{feff}').unwrap_or(&text)).ok()
    }
}

impl Assertion {
    /// From the three fields that `navigator.credentials.get` answers with, if they are in the usual layout.
    pub fn pack(
        challenge: Hash,
        authenticator_data: &[u8],
        client_data: &[u8],
        signature: &[u8],
    ) -> Option<Assertion> {
        let rest = str::from_utf8(client_data).ok()?.strip_prefix(&opening(challenge))?;
        let whole = Assertion::whole(authenticator_data, client_data, signature)?;
        (authenticator_data.len() == 37).then(|| Assertion { rest: rest.into(), ..whole })
    }

    /// From the same three fields in any layout. It holds only under rules 8.
    pub fn whole(
        authenticator_data: &[u8],
        client_data: &[u8],
        signature: &[u8],
    ) -> Option<Assertion> {
        let (&flags_and_counter, extensions) = authenticator_data.get(32..)?.split_first_chunk()?;
        let client_data = String::from_iter(client_data.iter().copied().map(char::from));
        let signature = ecdsa::Signature::from_der(signature).ok()?.to_bytes();
        Some(Assertion {
            flags_and_counter,
            rest: format!("{WHOLE}{} {client_data}", hex::encode(extensions)),
            signature: Signature(signature[..].try_into().ok()?),
        })
    }

    /// It holds for nothing, and is as long as any usual answer.
    pub(crate) fn placeholder() -> Assertion {
        let (rest, signature) = (" ".repeat(REST_BYTES_USUAL), Signature([0; 64]));
        Assertion { flags_and_counter: [0; 5], rest, signature }
    }

    /// The browser writes the origin, so no page can claim another's.
    pub(crate) fn was_made_at(&self, origin: &str, edition: Edition) -> bool {
        if edition < Edition::Rules8 {
            return self.begins_with_origin(origin);
        }
        self.origin().is_some_and(|it| it == origin)
    }

    /// The page on which it says that it was made.
    pub(crate) fn origin(&self) -> Option<String> {
        Some(ClientData::parse(&self.signed_bytes(Hash::ZERO)?.1)?.origin)
    }

    /// Whether `key`, which was made for `domain`, signed the challenge on a page at or under that domain.
    pub(crate) fn holds(
        &self,
        key: &Passkey,
        domain: &str,
        challenge: Hash,
        edition: Edition,
    ) -> bool {
        if edition < Edition::Rules8 {
            return self.holds_by_rules_7(key, domain, challenge);
        }
        let Some((extensions, client_data)) = self.signed_bytes(challenge) else { return false };
        let is_for_this_request = ClientData::parse(&client_data).is_some_and(|it| {
            it.r#type == "webauthn.get"
                && it.challenge == BASE64_URL_SAFE_NO_PAD.encode(challenge.0)
                && is_a_secure_page_under(&it.origin, domain)
                && it.cross_origin != Some(true)
                && it.top_origin.is_none()
        });
        let has = |flags: u8| self.flags_and_counter[0] & flags == flags;
        let has_sound_flags = has(PRESENT_AND_VERIFIED)
            && (has(MAY_BE_BACKED_UP) || !has(IS_BACKED_UP))
            && !has(HAS_NEW_CREDENTIAL)
            && has(HAS_EXTENSIONS) != extensions.is_empty();
        let (domain, client_data) = (Sha256::digest(domain), Sha256::digest(client_data));
        let signed = [&domain[..], &self.flags_and_counter, &extensions, &client_data].concat();
        let is_signed = || {
            let signature = ecdsa::Signature::from_slice(&self.signature.0)?;
            VerifyingKey::from_sec1_bytes(&key.point())?.verify(&signed, &signature)
        };
        is_for_this_request && has_sound_flags && is_signed().is_ok()
    }

    /// The authenticator's extensions, and the browser's data.
    fn signed_bytes(&self, challenge: Hash) -> Option<(Vec<u8>, Vec<u8>)> {
        let Some(whole) = self.rest.strip_prefix(WHOLE) else {
            return Some((Vec::new(), (opening(challenge) + &self.rest).into()));
        };
        let (extensions, client_data) = whole.split_once(' ')?;
        let client_data = client_data.chars().map(|it| u8::try_from(it).ok());
        Some((hex::decode(extensions).ok()?, client_data.collect::<Option<_>>()?))
    }
}

/// On any port, and written as a browser writes an origin. To a browser, `localhost` is secure.
fn is_a_secure_page_under(origin: &str, domain: &str) -> bool {
    let is_local = domain.rsplit('.').next() == Some("localhost");
    let plain = origin.strip_prefix("http://").filter(|_| is_local);
    let Some(rest) = origin.strip_prefix("https://").or(plain) else { return false };
    let (host, port) = rest.split_once(':').unwrap_or((rest, "0"));
    let is_allowed = |c: u8| c.is_ascii_lowercase() || c.is_ascii_digit() || b"-_.".contains(&c);
    host.bytes().all(is_allowed) && is_under(host, domain) && port.parse::<u16>().is_ok()
}

fn is_under(name: &str, parent: &str) -> bool {
    format!(".{name}").ends_with(&format!(".{parent}"))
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
    !is_under(domain, host) && (!is_under(host, domain) || domain == "localhost")
}

/// The standard has browsers begin with these bytes, so they need not travel.
pub(crate) fn opening(challenge: Hash) -> String {
    let challenge = BASE64_URL_SAFE_NO_PAD.encode(challenge.0);
    format!(r#"{{"type":"webauthn.get","challenge":"{challenge}","origin":""#)
}
