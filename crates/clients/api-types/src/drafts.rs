//! A decision that waits for people to sign it, and their signatures.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, Signature};
use tidewatch_ledger::Request;
use utoipa::ToSchema;

use crate::Time;

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Draft {
    /// Its 32 bytes are the challenge that people sign. On the signing page that is the SHA-256 of
    /// them and of the SHA-256 of each of `words`.
    #[schema(value_type = String)]
    pub id: Hash,
    pub kind: String,
    /// All that a signature agrees to, in sentences. Show them before anyone signs.
    pub words: Vec<String>,
    pub turbine: Option<String>,
    /// Who has yet to sign, such as `ada` or `a controller`.
    pub needs: Vec<String>,
    pub signed_by: Vec<String>,
    /// The decision that it became, once all had signed.
    #[schema(value_type = Option<String>)]
    pub decision: Option<Hash>,
    /// For a repeat of `isolated: false`: the decision that says it again. That is the one to follow.
    #[schema(value_type = Option<String>)]
    pub renewal: Option<Hash>,
    /// In the answer to its withdrawal, if someone had signed it. Their tries at other nodes stand until
    /// they have withdrawn this id too, here, as they would a pending decision.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub to_withdraw: Option<Hash>,
    /// It can't be signed after this.
    pub expires_at: Time,
    /// The register's signing page, if it names one.
    #[serde(default)]
    pub signing_origin: Option<String>,
    /// A passkey counts for it only if it is used on that page.
    #[serde(default)]
    pub needs_signing_page: bool,
    /// With the next two, this lets a client work out the challenge and the words for itself.
    #[schema(value_type = Object)]
    pub request: Request,
    #[schema(value_type = String)]
    pub fleet: Hash,
    #[schema(value_type = u16)]
    pub via: MemberId,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct OpenDrafts {
    pub drafts: Vec<Draft>,
}

/// One person's signature, by a key file or by a passkey.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Signing {
    /// It may be empty if `key` is given.
    pub person: String,
    /// The signer's public key. If this node knows whose it is, they are the `person`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// Ed25519, in hex.
    #[schema(value_type = Option<String>)]
    pub signature: Option<Signature>,
    pub passkey: Option<PasskeyAnswer>,
}

/// The `response` of `navigator.credentials.get`, each field in base64url.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct PasskeyAnswer {
    #[serde(rename = "authenticatorData")]
    pub authenticator_data: String,
    #[serde(rename = "clientDataJSON")]
    pub client_data: String,
    pub signature: String,
}
