//! Proposing a decision, and waiting to see what becomes of it.
//!
//! Exit 0 means final and nothing else, so `tidewatch lockout T042 && start-work` is safe.

use std::io::{self, IsTerminal};
use std::process::ExitCode;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tidewatch_ledger::Decision;

use super::signing::{self, Keys, Named, Signer};
use super::{Common, RETRY_PAUSE, lockouts, print};
use crate::api::{Draft, HEARTBEAT, OpenDrafts, Outcome, Problem, Record, Time};
use crate::client::{Client, ClientError};
use crate::clock;

const REFUSED: u8 = 3;
const PENDING: u8 = 4;

pub const EXIT_CODES: &str =
    "Exit codes: 0 final, 3 refused, 4 still pending, 1 any other failure.";

/// Sending again is safe, because every try has the same idempotency key.
const SEND_TRIES: usize = 3;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Add your signature to a draft that someone made at this node. With no id, list those that wait.
    #[command(after_help = EXIT_CODES)]
    Sign {
        draft: Option<String>,
        /// Don't ask whether to.
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        keys: Keys,
        #[command(flatten)]
        waiter: Waiter,
    },
    /// Wait for a decision that was proposed earlier.
    #[command(after_help = EXIT_CODES)]
    Wait {
        id: String,
        #[command(flatten)]
        waiter: Waiter,
    },
}

/// A decision as the API takes it, and what the user meant by the id in it, if they gave a name.
pub struct Ask {
    pub body: Value,
    pub named: Option<Named>,
}

impl From<Value> for Ask {
    fn from(body: Value) -> Ask {
        Ask { body, named: None }
    }
}

#[derive(Debug, clap::Args)]
pub struct Terms {
    /// Why. It is kept with the decision.
    #[arg(long)]
    reason: Option<String>,
    /// Have it refused unless it is ordered within this time.
    #[arg(long, value_name = "SECONDS")]
    expires_in: Option<u64>,
    /// Running the command again with the same key, at the same node, gives the same decision.
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    #[command(flatten)]
    keys: Keys,
    #[command(flatten)]
    waiter: Waiter,
}

#[derive(Debug, clap::Args)]
pub struct Waiter {
    /// How long to wait for it to be final. Giving up does not withdraw it.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u32,
    #[command(flatten)]
    common: Common,
}

pub fn command(command: &Command) -> Result<ExitCode> {
    match command {
        Command::Sign { draft: None, waiter, .. } => {
            let OpenDrafts { drafts } =
                waiter.common.connection.client()?.get("/v1/drafts?stale=true")?;
            let row = |it: Draft| {
                [
                    print::short(it.id),
                    it.signed_by.join(","),
                    it.needs.join(", "),
                    it.words.join(" "),
                ]
            };
            print::table(["DRAFT", "SIGNED BY", "NEEDS", "WHAT"], drafts.into_iter().map(row));
            Ok(ExitCode::SUCCESS)
        }
        Command::Sign { draft: Some(id), yes, keys, waiter } => {
            let client = waiter.common.connection.client()?;
            let draft: Draft =
                client.get(&format!("/v1/drafts/{}?stale=true", print::segment(id)))?;
            let challenge = draft.request.challenge(draft.fleet, draft.via);
            ensure!(print::is_start_of(id, challenge), "the node gave another draft than {id}");
            waiter.show(&client, &draft)?;
            ensure!(*yes || confirms()?, "nothing was signed");
            let signers = keys.open(&client)?;
            ensure!(!signers.is_empty(), "give --key");
            waiter.sign(&client, draft, &signers)
        }
        Command::Wait { id, waiter } => {
            let client = waiter.common.connection.client()?;
            let path = format!("/v1/decisions/{}?stale=true", print::segment(id));
            waiter.follow(&client, client.get(&path)?)
        }
    }
}

fn confirms() -> Result<bool> {
    ensure!(io::stdin().is_terminal(), "there is no terminal to ask at. Give --yes");
    eprint!("Sign this? Type yes: ");
    Ok(io::stdin().lines().next().transpose()?.is_some_and(|answer| answer.trim() == "yes"))
}

impl Terms {
    /// Proposes the decision that `ask` describes, waits for it and reports. `ask` is told whose
    /// the first key is.
    pub fn propose(
        &self,
        ask: impl FnOnce(&Client, Option<&str>) -> Result<Ask>,
    ) -> Result<ExitCode> {
        let (waiter, client) = (&self.waiter, self.waiter.common.connection.client()?);
        // Finds a node that is down while it is still certain that nothing was sent.
        client.get::<Value>("/v1/whoami").context("nothing was proposed")?;
        let signers = self.keys.open(&client).context("nothing was proposed")?;
        let ask = ask(&client, signers.first().map(|signer| signer.person.as_str()));
        let Ask { mut body, named } = ask.context("nothing was proposed")?;
        body["reason"] = json!(self.reason);
        body["expires_in_s"] = json!(self.expires_in);
        let fresh_key = || hex::encode(rand::random::<[u8; 12]>());
        let key = self.idempotency_key.clone().unwrap_or_else(fresh_key);
        let advice = format!(
            "it may or may not have been proposed. Run this again with --idempotency-key {key}"
        );

        if signers.is_empty() {
            return match send(|| client.propose(&body, &key), &advice)? {
                Ok(record) => waiter.follow(&client, record),
                Err(refusal) => Ok(waiter.refused(&refusal)),
            };
        }
        let draft = match send(|| client.draft(&body, &key), &advice)? {
            Ok(draft) => draft,
            Err(refusal) => return Ok(waiter.refused(&refusal)),
        };
        ensure!(
            signing::is_faithful(&draft.request, &body, named.as_ref()),
            "the node drafted something else than was asked for. Nothing was signed. REPORT THIS, and use another node"
        );
        waiter.show(&client, &draft)?;
        waiter.sign(&client, draft, &signers)
    }
}

/// The answer, or the rule that it broke.
fn send<T: DeserializeOwned>(
    attempt: impl Fn() -> Result<T, ClientError>,
    advice: &str,
) -> Result<Result<T, Problem>> {
    for _ in 0..SEND_TRIES {
        match attempt() {
            Ok(answer) => return Ok(Ok(answer)),
            Err(ClientError::Problem(problem)) if problem.status == 409 => return Ok(Err(problem)),
            Err(ClientError::Problem(problem)) if problem.status < 500 => bail!(problem),
            Err(trouble) => eprintln!("{}", print::plain(&trouble.to_string())),
        }
        sleep(RETRY_PAUSE);
    }
    bail!("{advice}")
}

impl Waiter {
    fn refused(&self, problem: &Problem) -> ExitCode {
        match self.common.json {
            true => print::json(problem),
            false => print::line(print::plain(&format!("REFUSED: {problem}"))),
        }
        ExitCode::from(REFUSED)
    }

    /// What is about to be signed and, for an override, when its people were last heard.
    fn show(&self, client: &Client, draft: &Draft) -> Result<()> {
        if let (Decision::Override(order), false) = (&draft.request.decision, self.common.json) {
            lockouts::one(client.get(&format!("/v1/lockouts/{}?stale=true", order.lockout))?);
        }
        signing::show(&draft.request);
        Ok(())
    }

    /// Signs, waits for whoever else must, and follows the decision.
    fn sign(&self, client: &Client, mut draft: Draft, signers: &[Signer]) -> Result<ExitCode> {
        let (id, path) = (print::short(draft.id), format!("/v1/drafts/{}", draft.id));
        let advice = format!("it may or may not have been signed. Run: tidewatch sign {id}");
        // All of the draft that was shown, and none of what the node answers with.
        let signings: Vec<_> = signers.iter().map(|it| it.sign(&draft)).collect::<Result<_>>()?;
        for signing in signings {
            match send(|| client.post(&format!("{path}/signatures"), &signing), &advice)? {
                Ok(signed) => draft = signed,
                Err(refusal) => return Ok(self.refused(&refusal)),
            }
        }
        if draft.decision.is_none() {
            let needs = print::plain(&draft.needs.join(" and "));
            eprintln!("WAITING for {needs} to sign at this node: tidewatch sign {id}");
        }
        let deadline = Instant::now() + Duration::from_secs(self.wait.into());
        while draft.decision.is_none() && Instant::now() < deadline {
            sleep(RETRY_PAUSE);
            draft = client.get(&format!("{path}?stale=true"))?;
        }
        match draft.decision {
            Some(id) => self.follow(client, client.get(&format!("/v1/decisions/{id}?stale=true"))?),
            None => {
                match self.common.json {
                    true => print::json(&draft),
                    false => {
                        print::line(format!("NOT YET PROPOSED: draft {id} waits to be signed."))
                    }
                }
                Ok(ExitCode::from(PENDING))
            }
        }
    }

    /// Waits for `record` to be ordered, and reports.
    pub fn follow(&self, client: &Client, mut record: Record) -> Result<ExitCode> {
        let spinner =
            if self.common.json { ProgressBar::hidden() } else { ProgressBar::new_spinner() };
        let waiting = print::plain(&format!("PENDING: {}", print::decision(&record)));
        spinner.set_message(waiting.clone());
        spinner.enable_steady_tick(Duration::from_millis(100));

        let was_pending = record.status == Outcome::Pending;
        let deadline = Instant::now() + Duration::from_secs(self.wait.into());
        while record.status == Outcome::Pending && Instant::now() < deadline {
            let wait = deadline.saturating_duration_since(Instant::now()).min(HEARTBEAT);
            let (id, wait) = (record.id, wait.as_secs_f32());
            // Final and refused are for ever, so they hold even at a node that is not current.
            match client.get(&format!("/v1/decisions/{id}?stale=true&wait={wait}")) {
                Ok(newer) => {
                    spinner.set_message(waiting.clone());
                    record = newer;
                }
                Err(trouble) => {
                    spinner.set_message(print::plain(&format!("{waiting} ({trouble})")));
                    sleep(RETRY_PAUSE);
                }
            }
        }
        spinner.finish_and_clear();
        match self.common.json {
            true => print::json(&record),
            false => report(&record),
        }
        let now = Time::from(clock::wall());
        let has_expired = record.expires_at.is_some_and(|expiry| expiry < now);
        if was_pending && record.status == Outcome::Final && has_expired {
            eprintln!("LATE: it is final, but its expiry has passed. Check it is still wanted.");
        }
        Ok(ExitCode::from(match record.status {
            Outcome::Final => 0,
            Outcome::Refused => REFUSED,
            Outcome::Pending => PENDING,
        }))
    }
}

fn report(record: &Record) {
    let Record { id, detail, code, position, .. } = record;
    let (status, decision) = (print::outcome(record.status), print::decision(record));
    print::line(print::plain(&match (position, detail.as_ref().zip(code.as_ref())) {
        (None, None) => {
            format!("{status}: {decision}. It grants nothing yet, but may become final.")
        }
        (Some(position), None) => format!("{status}: {decision}, at position {position}"),
        (_, Some((detail, code))) => format!("{status}: {decision}: {detail} ({code})"),
    }));
    print::line(match record.status {
        Outcome::Pending => format!("Follow it with: tidewatch wait {id}"),
        _ => format!("id {id}"),
    });
}
