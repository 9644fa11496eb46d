//! People's signatures on a request, which every node checks.
//!
//! A member's signature says only which node passed a request on. A person's covers the whole
//! request, its time, the names of its turbine and crew, and that one node. So no other node can
//! use it, and the ledger sees to it that this node can use it only once.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{
    Crypto, Hash, PublicKey, Purpose, SecretKey, Signature, Statement, Timestamp,
};

use crate::edition::Edition;
use crate::passkey::host_of;
use crate::{Assertion, Decision, Passkey, Person, Register, Request, Role, words};

/// An enrolment has the most: the new key's, and two controllers'.
pub(crate) const SIGNATURES_MAX: usize = 3;

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PersonalKey {
    File(PublicKey),
    Passkey(Passkey),
}

impl PersonalKey {
    pub(crate) fn is_sound(&self) -> bool {
        match self {
            PersonalKey::File(key) => !key.is_weak(),
            PersonalKey::Passkey(key) => Passkey::from_point(&key.point()).is_some(),
        }
    }

    pub(crate) fn hash(&self) -> Hash {
        Hash::of("personal key", self)
    }

    /// Short enough to read aloud.
    pub fn fingerprint(&self) -> String {
        let digits = self.hash().to_string();
        [&digits[..4], &digits[4..8], &digits[8..12], &digits[12..16]].join("-")
    }

    pub(crate) fn is_a_fingerprint(text: &str) -> bool {
        text.split('-').map(str::len).eq([4; 4])
    }
}

impl fmt::Display for PersonalKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            PersonalKey::File(key) => key.fmt(f),
            PersonalKey::Passkey(key) => write!(f, "passkey:{}", hex::encode(key.point())),
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("a personal key is 64 hex digits, or \"passkey:\" and a P-256 point in hex")]
pub struct MalformedKey;

impl FromStr for PersonalKey {
    type Err = MalformedKey;

    fn from_str(text: &str) -> Result<PersonalKey, MalformedKey> {
        let passkey = |point| Passkey::from_point(&hex::decode(point).ok()?);
        match text.strip_prefix("passkey:") {
            Some(point) => passkey(point).map(PersonalKey::Passkey),
            None => text.parse().ok().map(PersonalKey::File),
        }
        .ok_or(MalformedKey)
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Consent {
    /// When it was drafted. Its expiry counts from here, and it tells two like requests apart.
    pub at: Timestamp,
    /// The one that it concerns, so that nobody signs for an id that they can't read.
    pub turbine: Option<String>,
    /// Likewise, the one whose dispatch it clears, relieves or hands over.
    pub crew: Option<String>,
    /// The receipts of the last withdrawals of its like, which show that it was signed since.
    pub after: Vec<Hash>,
    pub signatures: Vec<(String, PersonalSignature)>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PersonalSignature {
    File(Signature),
    Passkey(Assertion),
}

impl PersonalSignature {
    pub fn sign(crypto: &Crypto, key: &SecretKey, challenge: Hash) -> PersonalSignature {
        PersonalSignature::File(crypto.sign(key, Purpose::Consent, challenge))
    }

    pub(crate) fn holds(
        &self,
        crypto: &Crypto,
        register: &Register,
        key: &PersonalKey,
        (request, digest): (&Request, Hash),
        edition: Edition,
    ) -> bool {
        match (self, key) {
            (&PersonalSignature::File(signature), &PersonalKey::File(key)) => {
                crypto.verify(&Statement { key, purpose: Purpose::Consent, digest, signature })
            }
            (PersonalSignature::Passkey(assertion), PersonalKey::Passkey(key)) => {
                match register.signing_origin().filter(|it| assertion.was_made_at(it, edition)) {
                    Some(origin) => {
                        let holds = |lines: &Vec<String>| {
                            let with_words = words::challenge(digest, lines);
                            host_of(origin)
                                .is_some_and(|it| assertion.holds(key, it, with_words, edition))
                        };
                        // It may have been signed before rules 7 or 8 came in. The older text hides
                        // that a turbine leaves a group, so rules 9 take it no more.
                        let [now, then] =
                            [edition, Edition::Rules6].map(|it| words::by(it, request));
                        holds(&now) || edition < Edition::Rules9 && then != now && holds(&then)
                    }
                    None => register
                        .domain()
                        .is_some_and(|it| assertion.holds(key, it, digest, edition)),
                }
            }
            _ => false,
        }
    }

    /// Whether it is a passkey's, and was made on any other page than the signing page.
    pub(crate) fn is_of_a_console(&self, signing_origin: Option<&str>, edition: Edition) -> bool {
        matches!(self, PersonalSignature::Passkey(it)
            if !signing_origin.is_some_and(|origin| it.was_made_at(origin, edition)))
    }
}

/// One signature that a decision needs. No signature serves for two.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Signer {
    OneOf(Vec<String>),
    Role(Role),
    PersonOrController(String),
    /// This person, with the key that is being enrolled.
    NewKey(String),
}

/// Someone whose signature holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Signatory<'a> {
    pub person: &'a Person,
    pub has_new_key: bool,
    /// It has been judged before.
    pub is_spent: bool,
}

impl Signer {
    /// A signature that holds for nothing, and takes as much room as that of anyone who could give this one.
    pub(crate) fn placeholder(
        &self,
        register: &Register,
        decision: &Decision,
    ) -> Option<(String, PersonalSignature)> {
        let candidates = register.people().filter_map(|person| {
            let key = match (self, decision) {
                (Signer::NewKey(name), Decision::Enrol { key, .. }) if *name == person.name => key,
                _ if self.admits(Signatory { person, has_new_key: false, is_spent: false }) => {
                    person.key.as_ref()?
                }
                _ => return None,
            };
            Some((matches!(key, PersonalKey::Passkey(_)), &person.name))
        });
        Some(match candidates.max_by_key(|&(is_a_passkey, name)| (is_a_passkey, name.len()))? {
            (true, name) => (name.clone(), PersonalSignature::Passkey(Assertion::placeholder())),
            (false, name) => (name.clone(), PersonalSignature::File(Signature([0; 64]))),
        })
    }

    pub(crate) fn admits(&self, Signatory { person, has_new_key, .. }: Signatory) -> bool {
        match self {
            Signer::NewKey(_) => has_new_key,
            _ if has_new_key => false,
            Signer::OneOf(names) => names.contains(&person.name),
            Signer::Role(role) => person.role >= *role,
            Signer::PersonOrController(name) => {
                person.name == *name || person.role == Role::Controller
            }
        }
    }
}

impl fmt::Display for Signer {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Signer::OneOf(names) => f.write_str(&names.join(" or ")),
            Signer::Role(Role::Technician) => f.write_str("anyone in the register"),
            Signer::Role(Role::Supervisor) => f.write_str("a supervisor"),
            Signer::Role(Role::Controller) => f.write_str("a controller"),
            Signer::PersonOrController(name) => write!(f, "{name} or a controller"),
            Signer::NewKey(name) => write!(f, "{name}, with the new key"),
        }
    }
}
