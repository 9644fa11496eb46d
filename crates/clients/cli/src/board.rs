//! `tidewatch board`: a crew's locks go on, and their permit comes back, in one request.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewatch_api_types::{Boarding, Permit, Problem, SignedLock};
use tidewatch_client::{Client, ClientError};

use crate::decide::{Ask, Lookup, fresh_key, refused};
use crate::signing::{self, Keys, Signer};
use crate::work::Cited;
use crate::{Common, permit};

pub const EXIT_CODES: &str =
    "Exit codes: 0 the permit names everyone, 3 refused, 1 any other failure.";

#[derive(Debug, clap::Args)]
pub struct Board {
    /// The turbine, or its lockout's id.
    lockout: String,
    /// Write the QR code to this SVG file, and not to the terminal.
    #[arg(long, value_name = "FILE")]
    svg: Option<PathBuf>,
    /// How long to wait for the isolation report, the locks and the permit: 300 at most.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u32,
    #[command(flatten)]
    keys: Keys,
    #[command(flatten)]
    common: Common,
}

impl Board {
    pub fn run(&self) -> Result<ExitCode> {
        match self.ask_for_permit() {
            Ok(answer) => permit::print(&answer, self.svg.as_deref(), self.common.json),
            Err(failure) => {
                eprintln!("NO PERMIT. Do NOT board.");
                match failure.downcast_ref() {
                    Some(ClientError::Problem(it @ Problem { status: 409, .. })) => {
                        Ok(refused(it, self.common.json))
                    }
                    _ => Err(failure),
                }
            }
        }
    }

    fn ask_for_permit(&self) -> Result<Permit> {
        let (client, nothing) = (&self.common.connection.client()?, "no lock was hung");
        let signers = self.keys.open(client).context(nothing)?;
        ensure!(!signers.is_empty(), "a lock is a person's: give --key, once for each who boards");
        let lookup = Lookup { client, earlier: None };
        let ask = Cited::Lockout.ask(
            &lookup,
            &self.lockout,
            |id| json!({"kind": "lock_on", "lockout": id}),
        );
        let ask = ask.context(nothing)?;
        let locks = signers.iter().filter_map(|it| signed_lock(client, &ask, it).transpose());
        let locks = locks.collect::<Result<_>>().context(nothing)?;
        let lockout = ask.body["lockout"].as_str().unwrap_or_default();
        let path = format!("/v1/lockouts/{lockout}/boarding?proof_wait={}", self.wait);
        let answer: Permit = match client.post(&path, &Boarding { locks }) {
            Err(lost @ ClientError::NoAnswer { .. }) => {
                Err(lost).context("the locks may or may not be on. Run this again")?
            }
            answer => answer?,
        };
        for Signer { person, .. } in &signers {
            let crew = &answer.crew;
            ensure!(answer.people.contains(person), "{person} is not on the permit of crew {crew}");
        }
        Ok(answer)
    }
}

/// None if that person's lock is on already.
fn signed_lock(client: &Client, ask: &Ask, signer: &Signer) -> Result<Option<SignedLock>> {
    let mut body = ask.body.clone();
    body["person"] = json!(signer.person);
    let draft = match client.draft(&body, &fresh_key()) {
        Err(ClientError::Problem(it)) if it.code == "lock_on" => return Ok(None),
        draft => draft?,
    };
    ensure!(signing::is_faithful(&draft.request, &body, ask.named.as_ref()), signing::UNFAITHFUL);
    signing::show(&draft.request);
    Ok(Some(SignedLock { draft: draft.id.to_string(), signing: signer.sign(&draft)? }))
}
