//! Saying NOT isolated.
//!
//! **It is sent if the API would take it.** So it uses only requests that a node serves in
//! every state: the node says whose a key is, and no trouble with a key or a term holds it up. Only a
//! refusal of what was never sent is reported as one. All but `final` says that others may not know.

use std::process::ExitCode;
use std::sync::Mutex;
use std::thread;

use anyhow::{Context, Result, anyhow, ensure};
use serde_json::{Value, json};
use tidewatch_api_types::{
    Draft, IDEMPOTENCY_KEY_BYTES_MAX, Lockouts, Outcome, Record, Register, Signing,
};
use tidewatch_client::{Client, ClientError};
use tidewatch_fleet::Hash;
use tidewatch_ledger::is_same_name;

use super::parts::worst;
use super::{Failure, Terms, fresh_key, send};
use crate::print;
use crate::signing::{self, Signer};

const USE_THE_RADIO: &str = "Other nodes may still call the turbine safe: warn the crew by radio, and say it again at another node.";

/// Half of the drafts that a node keeps for one token. Each draft past those takes the place of the oldest.
const DRAFTS_OPEN_MAX: usize = 64;

impl Terms {
    /// With a key it is that person's isolation report, and each key's owner says it. Without, it
    /// is the node's own. Any number of turbines is taken, and no trouble with one holds up
    /// another.
    pub fn retract(&self, turbines: &[String], mut person: Option<&str>) -> Result<ExitCode> {
        print::go_on_unread();
        let client = &self.waiter.common.connection.client()?;
        let is_sound = |key: &String| {
            (1..=IDEMPOTENCY_KEY_BYTES_MAX).contains(&key.len())
                && key.bytes().all(|it| matches!(it, b' '..=b'~'))
        };
        let (mut key, files) = (self.idempotency_key.as_deref(), self.keys.files());
        let lanes = [const { Mutex::new(()) }; DRAFTS_OPEN_MAX];
        let outcome = thread::scope(|scope| {
            let mut parts = Vec::new();
            // The first person's isolation report is on its way while the next types a passphrase.
            for file in files.iter().map(Some).chain(files.is_empty().then_some(None)) {
                let (person, key) = (person.take().unwrap_or_default(), key.take());
                let signer = file.and_then(|it| or_unsigned(signing::open_key(it)));
                let signer = signer.map(|key| Signer { person: person.into(), key });
                for given in turbines {
                    let mut terms = self.clone();
                    if turbines.len() > 1 {
                        terms.waiter = self.waiter.for_part(given, "");
                    }
                    let key = key.map(|key| terms.waiter.own_key(key)).filter(is_sound);
                    let (signer, lane) = (signer.clone(), &lanes[parts.len() % DRAFTS_OPEN_MAX]);
                    parts.push(scope.spawn(move || {
                        let said = terms.say(
                            (client, lane),
                            given,
                            signer,
                            &key.unwrap_or_else(fresh_key),
                        );
                        match turbines {
                            [_] => said,
                            _ => said.context(format!("for {given} alone")),
                        }
                    }));
                }
            }
            worst(parts)
        });
        if !outcome.as_ref().is_ok_and(|code| *code == ExitCode::SUCCESS) {
            eprintln!("{USE_THE_RADIO}");
        }
        outcome
    }

    fn say(
        &self,
        (client, lane): (&Client, &Mutex<()>),
        given: &str,
        mut signer: Option<Signer>,
        key: &str,
    ) -> Result<ExitCode> {
        let body = |field: &str| json!({"kind": "isolation", field: given, "isolated": false, "reason": self.reason});
        let mut attempt = |field: &str, key: &str| match &mut signer {
            Some(signer) => {
                let _turn = lane.lock();
                // The draft was lost with its node, or made room for another. One too many costs only a
                // further isolation report.
                let is_kept = |sent: &Result<Sent, Failure>| !matches!(sent, Err(Failure::NotTaken(it) | Failure::Unknown(ClientError::Problem(it))) if it.status == 404);
                let mut tries = (0..2).map(|_| send_signed(client, body(field), signer, key));
                tries.find(is_kept).unwrap_or_else(|| {
                    or_unsigned::<()>(Err(anyhow!("the node has twice lost the draft")));
                    send_unsigned(client, &body(field), key)
                })
            }
            None => send_unsigned(client, &body(field), key),
        };
        let sent = match meaning(client, given) {
            Meaning::Name => attempt("turbine", key),
            Meaning::Id => attempt("lockout", key),
            Meaning::LikelyId => {
                match (attempt("lockout", key), attempt("turbine", &fresh_key())) {
                    (Err(_), by_name @ (Ok(_) | Err(Failure::Unknown(_)))) => {
                        as_a_name(given, by_name)
                    }
                    (by_id, _) => by_id,
                }
            }
            Meaning::Either => {
                let other_key = fresh_key();
                match (attempt("turbine", &other_key), attempt("lockout", key)) {
                    // Only a live node can tell that it is no lockout's id.
                    (by_name, Err(refusal @ Failure::Refused(_))) if !is_live(client) => {
                        as_a_name(given, by_name).and(Err(refusal))
                    }
                    (by_name, Err(Failure::Refused(_) | Failure::NotTaken(_))) => {
                        as_a_name(given, by_name)
                    }
                    (_, by_id) => by_id,
                }
            }
        };
        let signers = signer.as_slice();
        match sent {
            Ok(Sent::As(id)) => self.waiter.follow_id(client, id, signers),
            Ok(Sent::Record(record)) => self.waiter.follow(client, *record, signers),
            Err(Failure::Refused(problem)) => Ok(self.waiter.refused(&problem)),
            Err(Failure::NotTaken(problem)) => Err(anyhow!(problem).context("it was NOT sent")),
            Err(Failure::Unknown(trouble)) => {
                Err(anyhow!(trouble).context("it may or may not have been proposed. Say it again"))
            }
        }
    }
}

fn is_live(client: &Client) -> bool {
    client.get::<Value>("/v1/status").is_ok_and(|it| it["state"] == "live")
}

fn as_a_name<T>(given: &str, outcome: T) -> T {
    eprintln!(
        "NOTE: this node knows no lockout {given}, and has taken that for a turbine's name. If it is an id, \
         say it again with the turbine's name."
    );
    outcome
}

enum Sent {
    As(Hash),
    Record(Box<Record>),
}

fn send_unsigned(client: &Client, body: &Value, key: &str) -> Result<Sent, Failure> {
    let record = send(|| client.propose(body, key))?;
    Ok(record.renewal.map_or(Sent::Record(record.into()), Sent::As))
}

fn send_signed(
    client: &Client,
    unsigned: Value,
    signer: &mut Signer,
    key: &str,
) -> Result<Sent, Failure> {
    let mut body = unsigned.clone();
    body["signed"] = json!(true);
    let mut draft = send(|| client.draft(&body, key))?;
    if draft.decision.is_none() {
        let Some(signing) = or_unsigned(sign(&draft, &body, signer)) else {
            return send_unsigned(client, &unsigned, key);
        };
        let path = format!("/v1/drafts/{}/signatures", draft.id);
        draft = send(|| client.post(&path, &signing))?;
        signer.person = draft.signed_by.pop().unwrap_or(signing.person);
    }
    let cause = "it took the signature, and proposed nothing".into();
    let id = draft.renewal.or(draft.decision).map(Sent::As);
    id.ok_or(Failure::Unknown(ClientError::NoAnswer { url: client.url().into(), cause }))
}

fn sign(draft: &Draft, body: &Value, signer: &Signer) -> Result<Signing> {
    ensure!(
        signing::is_faithful(&draft.request, body, None),
        "the node drafted something else than was asked for. REPORT THIS, and use another node"
    );
    signing::show(&draft.request);
    let signing = signer.sign(draft).context("nothing was signed")?;
    Ok(Signing { key: Some(signer.key.public().to_string()), ..signing })
}

fn or_unsigned<T>(outcome: Result<T>) -> Option<T> {
    let note = |trouble: &anyhow::Error| {
        eprintln!("{}", print::plain(&format!("{trouble:#}")));
        eprintln!("NOTE: saying it with no signature, in the name of this token.");
    };
    outcome.inspect_err(note).ok()
}

enum Meaning {
    Name,
    Id,
    /// Unless it names a turbine that this node has yet to hear of.
    LikelyId,
    Either,
}

/// It waits for no current view. Digits that are no known id and no known turbine's name could be either.
fn meaning(client: &Client, given: &str) -> Meaning {
    if !format!("{given:0<64}").parse().is_ok_and(|id| print::is_start_of(given, id)) {
        return Meaning::Name;
    }
    if let Ok(Lockouts { lockouts, .. }) = client.get("/v1/lockouts?stale=true") {
        let mut grants = lockouts.iter().flat_map(|it| {
            let aboard = it.dispatch.iter().map(|it| it.id).chain(it.locks.iter().map(|it| it.id));
            aboard.chain([it.id])
        });
        if grants.any(|id| print::is_start_of(given, id)) {
            return Meaning::Id;
        }
        if lockouts.iter().any(|it| is_same_name(&it.turbine, given)) {
            return Meaning::Name;
        }
    }
    match client.get::<Register>("/v1/register?stale=true") {
        Ok(it) if it.turbines.iter().any(|it| is_same_name(&it.name, given)) => Meaning::Name,
        Ok(_) if given.parse::<Hash>().is_ok() => Meaning::Id,
        Ok(_) => Meaning::LikelyId,
        // With no register anything is a name, and this node may have missed its lockout.
        Err(_) => Meaning::Either,
    }
}

/// Whether the speaker has now been told that it has not left its node.
pub(super) fn warn_if_only_here(record: &Record) -> bool {
    if record.only_here {
        let is_a_stop = record.kind == "stop_work";
        let advice = if is_a_stop { crate::stops::USE_THE_RADIO } else { USE_THE_RADIO };
        eprintln!("ONLY THIS NODE is known to have it. {advice}");
    }
    record.only_here
}

/// Under rules 6, one that named an id could be final, and yet have touched no turbine.
pub(super) fn conclude(Record { subject, status, .. }: &Record) -> Result<()> {
    let is_of_none = subject.turbine.is_none() && subject.retracted.is_empty();
    ensure!(
        !(subject.isolated == Some(false) && *status == Outcome::Final && is_of_none),
        "that id is of no turbine, so NOTHING was barred. Say it again with the turbine's name"
    );
    Ok(())
}
