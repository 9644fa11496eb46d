//! Signing a draft with a key file.
//!
//! The node that holds the draft may be captured. So the challenge and the words are worked out
//! here, from the request, and a request that this command made is first compared with what it
//! asked for.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::builder::{OsStringValueParser, TypedValueParser};
use serde_json::Value;
use tidewatch_api_types::{Changes, Draft, Record, Register, Signing};
use tidewatch_client::{Client, ClientError};
use tidewatch_fleet::{Crypto, Hash, Purpose, Timestamp};
use tidewatch_host::clock;
use tidewatch_ledger::{
    CLOCK_ERROR_MAX, Consent, Decision, Declaration, PersonalKey, Request, Retracted, is_same_name,
    words,
};

use super::print;
use crate::keystore::Key;

/// A clock that shows an earlier time was never set.
const START_OF_2026: Timestamp = Timestamp(1_767_225_600_000);
pub const UNFAITHFUL: &str = "the node drafted something else than was asked for. Nothing was signed. REPORT THIS, and use another node";

#[derive(Debug, Clone, Default, clap::Args)]
pub struct Keys {
    /// Your personal key file. In a fleet with a register, nearly every decision needs one. Give this
    /// option twice if two people sign at this terminal.
    #[arg(id = "key", long, env = "TIDEWATCH_KEY", value_name = "FILE")]
    // An empty name is a key that can't be opened, which holds up no NOT isolated.
    #[arg(value_parser = OsStringValueParser::new().map(PathBuf::from))]
    files: Vec<PathBuf>,
    /// In place of `files`, once those are unlocked.
    #[arg(skip)]
    opened: Vec<Signer>,
}

impl From<Vec<Signer>> for Keys {
    fn from(opened: Vec<Signer>) -> Keys {
        Keys { files: Vec::new(), opened }
    }
}

/// An unlocked key, and whose the register says that it is.
#[derive(Debug, Clone)]
pub struct Signer {
    pub person: String,
    pub key: Key,
}

impl Keys {
    pub fn files(&self) -> &[PathBuf] {
        &self.files
    }

    pub fn open(&self, client: &Client) -> Result<Vec<Signer>> {
        // A key or a register that is final at another node may be a moment from this one. A read of
        // lockouts returns once this node has all that was final anywhere.
        let catch_up = || client.get::<Value>("/v1/lockouts?proof_wait=20").is_ok();
        if self.files.is_empty() {
            return Ok(self.opened.clone());
        }
        let lacks_a_register = |error: &anyhow::Error| matches!(error.downcast_ref(), Some(ClientError::Problem(it)) if it.code == "no_register");
        let mut known = match owners(client) {
            Err(error) if lacks_a_register(&error) && catch_up() => owners(client)?,
            known => known?,
        };
        let open = |file: &PathBuf| {
            let key = open_key(file)?;
            let public = key.public().to_string();
            if !known.contains_key(&public) && catch_up() {
                known = owners(client)?;
            }
            let person = known.get(&public).with_context(|| {
                format!("{} is nobody's key in the register, and was not offered", file.display())
            })?;
            Ok(Signer { person: person.clone(), key })
        };
        self.files.iter().map(open).collect()
    }
}

pub fn open_key(file: &Path) -> Result<Key> {
    ensure!(file != Path::new(""), "--key or TIDEWATCH_KEY is empty. Name your key's file");
    Key::open(file)
}

/// By public key. One that is enrolled is its holder's, whoever it was offered for.
fn owners(client: &Client) -> Result<HashMap<String, String>> {
    let Register { people, offers, .. } = client.get("/v1/register?stale=true")?;
    let enrolled = people.into_iter().filter_map(|it| Some((it.key?, it.name)));
    Ok(enrolled.chain(offers.into_iter().map(|it| (it.key, it.person))).rev().collect())
}

impl Signer {
    /// An ordered enrolment does not list the new key's owner, who must have signed it.
    pub fn has_signed(&self, record: &Record) -> bool {
        let enrolled = record.subject.person.iter().filter(|_| record.kind == "enrol");
        // The node did not know whose key it is, and the order has found that out.
        let is_unnamed = self.person == PersonalKey::File(self.key.public()).fingerprint();
        record.signed_by.iter().chain(enrolled).any(|it| *it == self.person || is_unnamed)
    }

    pub fn sign(&self, draft: &Draft) -> Result<Signing> {
        let at = draft.request.consent.as_ref().context("the draft has no date")?.at;
        ensure!(
            is_credible(at, clock::wall(), &draft.request.decision),
            "the node dated the draft {}, well ahead of this machine's clock. Check both clocks",
            print::time(at.into())
        );
        self.sign_challenge(draft.fleet, draft.request.challenge(draft.fleet, draft.via))
    }

    pub fn sign_declaration(&self, declaration: &Declaration, fleet: Hash) -> Result<Signing> {
        let (Declaration { says, at, .. }, now) = (declaration, clock::wall());
        // A date ahead would let the node keep it for later. No clock may hold up a search.
        ensure!(
            *at <= now.after(CLOCK_ERROR_MAX) || now < START_OF_2026 || says.protects(),
            "nothing was signed: the node dated it {}, well ahead of this machine's clock. Check both clocks",
            print::time((*at).into())
        );
        self.sign_challenge(fleet, declaration.id(fleet))
    }

    fn sign_challenge(&self, fleet: Hash, challenge: Hash) -> Result<Signing> {
        let signature = self.key.sign(&Crypto::new(fleet), Purpose::Consent, challenge)?;
        Ok(Signing {
            person: self.person.clone(),
            key: None,
            signature: Some(signature),
            passkey: None,
        })
    }
}

/// A date ahead would put off an expiry. What protects can bear that, so only a gross one stops it,
/// and none on a clock that was plainly never set.
fn is_credible(date: Timestamp, now: Timestamp, decision: &Decision) -> bool {
    const GROSS: Duration = Duration::from_secs(30 * 24 * 3600);
    match decision {
        Decision::Retraction(_) => true,
        _ if decision.protects() => date <= now.after(GROSS) || now < START_OF_2026,
        _ => date <= now.after(CLOCK_ERROR_MAX),
    }
}

pub fn show(request: &Request) {
    let _in_one_piece = print::alone();
    words::request(request).iter().for_each(|line| eprintln!("{}", print::plain(line)));
}

/// A name that the user gave, and that a node has turned into an id.
pub enum Named {
    Turbine(String),
    Crew(String),
}

impl Named {
    /// The fleet grants nothing unless the id means what is signed beside it.
    fn is_in(&self, Consent { turbine, crew, .. }: &Consent) -> bool {
        let is = |signed: &Option<String>, name| {
            signed.as_ref().is_some_and(|it| is_same_name(it, name))
        };
        match self {
            // With a crew, the id is that of the turbine's dispatch.
            Named::Turbine(name) => is(turbine, name) && crew.is_none(),
            Named::Crew(name) => is(crew, name),
        }
    }
}

/// Whether a node drafted what `asked` describes, for what the user named, if anything.
pub fn is_faithful(request: &Request, asked: &Value, named: Option<&Named>) -> bool {
    let span = |field: &str| asked[field].as_u64().map(Duration::from_secs);
    let has_fields = match &request.decision {
        Decision::Dispatch { crew, .. }
            if let Some(turbine) = request.locks_out_and_dispatches() =>
        {
            agrees(&asked["turbine"], &turbine.as_str().into())
                && agrees(&asked["crew"], &crew.as_str().into())
        }
        Decision::Withdraw(enclosed) => {
            let named = if asked["its_end"] == true { enclosed.ends() } else { enclosed.id() };
            named.is_some_and(|id| agrees(&asked["decision"], &id.to_string().into()))
        }
        Decision::OfferKey { person, key } | Decision::Enrol { person, key } => {
            agrees(&asked["person"], &person.as_str().into()) && asked["key"] == key.to_string()
        }
        Decision::EndHold { hold, overrides } => {
            agrees(&asked["hold"], &hold.id.to_string().into()) && asked["overrides"] == *overrides
        }
        Decision::Register(amendment) => {
            serde_json::from_value::<Changes>(asked["changes"].clone())
                .is_ok_and(|changes| changes.could_mean(amendment))
        }
        // The signer reads the parts, or the stop's area, in the words. The fleet checks them.
        Decision::LockoutGroup { group, .. } => agrees(&asked["group"], &group.as_str().into()),
        Decision::Resume { stop, .. } => agrees(&asked["stop"], &stop.to_string().into()),
        Decision::Isolation { .. } if asked["isolated"] != true => false,
        Decision::Retraction(it) => {
            let names_it = match it {
                Retracted::Turbine(name) => {
                    asked["turbine"].is_null() || agrees(&asked["turbine"], &name.as_str().into())
                }
                Retracted::Lockout(id) => agrees(&asked["lockout"], &id.to_string().into()),
            };
            // No term of a retraction is refused, so the node may have dropped some.
            return names_it && asked["isolated"] == false;
        }
        Decision::ProveDead { lockout, after, person, lasts } => {
            agrees(&asked["lockout"], &lockout.to_string().into())
                && agrees(&asked["person"], &person.as_str().into())
                && (asked["after"].as_u64(), span("lasts_s")) == (*after, Some(*lasts))
        }
        decision => {
            let drafted = serde_json::to_value(decision).unwrap_or_default();
            let mut fields = drafted[decision.kind()].as_object().into_iter().flatten();
            fields.all(|(field, value)| field == "seen" || agrees(&asked[field], value))
        }
    };
    let plain = Request { reason: asked["reason"].as_str().map(String::from), ..request.clone() };
    let reason = match asked["reference"].as_str() {
        Some(reference) => plain.with_reference(reference).map(|it| it.reason),
        None => Ok(plain.reason),
    };
    has_fields
        && asked["kind"] == request.kind()
        && reason.is_ok_and(|it| it == request.reason)
        && (span("expires_in_s"), span("due_in_s")) == (request.expires_in, request.due_in)
        && named.is_none_or(|named| request.consent.as_deref().is_some_and(|it| named.is_in(it)))
}

/// The node may spell a name as the register does, and make an id whole.
fn agrees(asked: &Value, drafted: &Value) -> bool {
    match (asked, drafted) {
        (Value::String(asked), Value::String(drafted)) => match drafted.parse() {
            Ok(id) => print::is_start_of(asked, id),
            Err(_) => is_same_name(asked, drafted),
        },
        (Value::Array(asked), Value::Array(drafted)) => {
            asked.len() == drafted.len() && asked.iter().zip(drafted).all(|(a, b)| agrees(a, b))
        }
        _ => asked == drafted,
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_slow_or_unset_clock_signs_what_protects_and_nothing_that_frees() {
        let (date, lockout) = (Timestamp(1_800_000_000_000), Hash([1; 32]));
        for now in [date.before(Duration::from_secs(300)), Timestamp(0)] {
            assert!(is_credible(date, now, &Decision::LockOn { lockout, person: "ada".into() }));
            assert!(!is_credible(date, now, &Decision::Release { lockout }));
        }
    }

    #[test]
    fn a_node_can_not_have_something_else_signed() {
        let (ours, other) = (Hash([1; 32]), Hash([2; 32]));
        let drafted = |decision, turbine: &str| {
            let turbine = Some(turbine.into());
            let consent = Consent {
                at: Timestamp(0),
                turbine,
                crew: None,
                after: vec![],
                signatures: vec![],
            };
            Request { consent: Some(consent.into()), ..Request::by("desk", decision) }
        };
        let lock_on = |lockout| Decision::LockOn { lockout, person: "ada".into() };
        let asked = json!({"kind": "lock_on", "lockout": print::short(ours), "person": "Ada"});
        let named = Named::Turbine("t42".into());
        let holds = |request: Request| is_faithful(&request, &asked, Some(&named));
        assert!(holds(drafted(lock_on(ours), "T042")));
        assert!(!holds(drafted(lock_on(other), "T042")));
        assert!(!holds(drafted(lock_on(ours), "T043")));
        assert!(!holds(drafted(Decision::Release { lockout: ours }, "T042")));
        assert!(!holds(Request {
            expires_in: Some(Duration::MAX),
            ..drafted(lock_on(ours), "T042")
        }));
    }

    #[test]
    fn a_node_can_not_pass_off_another_grant_as_the_one_that_was_named() {
        let grant = Hash([1; 32]);
        let asked = json!({"kind": "handover", "grant": grant, "to": "sue"});
        let holds = |named: Named, crew: Option<&str>| {
            let (turbine, crew) = (Some("T042".into()), crew.map(String::from));
            let consent =
                Consent { at: Timestamp(0), turbine, crew, after: vec![], signatures: vec![] };
            let request = Request::by("desk", Decision::Handover { grant, to: "sue".into() });
            is_faithful(&Request { consent: Some(consent.into()), ..request }, &asked, Some(&named))
        };
        let grants = [Some("C3"), Some("C4"), None];
        assert_eq!(grants.map(|it| holds(Named::Crew("c-3".into()), it)), [true, false, false]);
        assert_eq!(grants.map(|it| holds(Named::Turbine("t42".into()), it)), [false, false, true]);
    }
}
