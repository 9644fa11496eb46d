//! A register with well-known keys, for tests and simulations only.

use p256::ecdsa::signature::Signer;
use p256::ecdsa::{Signature, SigningKey};
use sha2::{Digest, Sha256};
use tidewatch_fleet::Hash;

use crate::passkey::opening;
use crate::{
    Amendment, Assertion, Crew, Declaration, Declared, Passkey, Person, PersonalKey,
    PersonalSignature, Request, Role, Turbine, words,
};

pub const DOMAIN: &str = "fleet.example";
pub const SIGNING_ORIGIN: &str = "https://sign.example";

/// The flags for "a person is present" and "it was unlocked by them".
const PRESENT_AND_VERIFIED: u8 = 0b101;

/// A person's passkey, and the browser around it.
pub struct Phone(SigningKey);

impl Phone {
    pub fn of(person: &str) -> Phone {
        let secret = SigningKey::from_slice(&Hash::of("trial phone", person).0);
        Phone(secret.expect("all but one hash in four billion is a key"))
    }

    pub fn key(&self) -> PersonalKey {
        let point = self.0.verifying_key().to_sec1_point(true);
        PersonalKey::Passkey(Passkey::from_point(point.as_bytes()).expect("it is on the curve"))
    }

    /// The authenticator's data, the browser's, and the signature, from the signing page.
    pub fn answer(&self, draft: Hash, lines: &[String]) -> [Vec<u8>; 3] {
        self.answer_at(SIGNING_ORIGIN, "sign.example", words::challenge(draft, lines))
    }

    /// The same from any page, with a key that was made for `domain`.
    pub fn answer_at(&self, origin: &str, domain: &str, challenge: Hash) -> [Vec<u8>; 3] {
        let client = format!(r#"{}{origin}","crossOrigin":false}}"#, opening(challenge));
        let data = [&Sha256::digest(domain)[..], &[PRESENT_AND_VERIFIED, 0, 0, 0, 0]].concat();
        let signature: Signature = self.0.sign(&[&data[..], &Sha256::digest(&client)].concat());
        [data, client.into(), signature.to_der().as_bytes().into()]
    }

    pub fn sign(&self, request: &Request, draft: Hash) -> PersonalSignature {
        let lines = words::request(request);
        Phone::pack(words::challenge(draft, &lines), self.answer(draft, &lines))
    }

    /// On the page that a node serves, which could have asked for anything.
    pub fn sign_at_a_console(&self, challenge: Hash) -> PersonalSignature {
        Phone::pack(
            challenge,
            self.answer_at(&format!("https://p001.{DOMAIN}:7401"), DOMAIN, challenge),
        )
    }

    pub fn pack(challenge: Hash, [data, client, signature]: [Vec<u8>; 3]) -> PersonalSignature {
        let assertion = Assertion::pack(challenge, &data, &client, &signature);
        PersonalSignature::Passkey(assertion.expect("it is as the standard says"))
    }
}

/// As if this person's signature had been checked.
pub fn declared(declaration: Declaration, person: &str) -> Declared {
    let (id, seal) = (declaration.id(Hash::ZERO), Hash::of("trial seal", &declaration));
    Declared::of(declaration, person.into(), id, seal)
}

pub fn person(index: usize) -> String {
    format!("person{index}")
}

/// Turbines from T0, crews from C0, and people of whom the first two are controllers and the rest
/// supervisors. Every fourth turbine needs the word of p001.
pub fn register(turbines: usize, crews: usize, people: usize) -> Amendment {
    let turbine = |index: usize| Turbine {
        name: format!("T{index}"),
        position: (54_000_000 + index as i32 * 300, 6_000_000),
        platform: Some("p001".into()),
        needs_isolation: index.is_multiple_of(4),
        groups: Vec::new(),
    };
    let person = |index: usize| Person {
        name: person(index),
        full_name: format!("Trial Person {index}"),
        role: if index < 2 { Role::Controller } else { Role::Supervisor },
        crew: Some(format!("C{}", index % crews)),
        key: Some(Phone::of(&person(index)).key()),
    };
    Amendment {
        turbines: (0..turbines).map(turbine).collect(),
        crews: (0..crews).map(|index| Crew { name: format!("C{index}"), vessel: None }).collect(),
        people: (0..people).map(person).collect(),
        domain: Some(DOMAIN.into()),
        signing_origin: Some(SIGNING_ORIGIN.into()),
        ..Amendment::default()
    }
}
