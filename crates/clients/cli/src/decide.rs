//! Proposing a decision, and waiting to see what becomes of it.
//!
//! Exit 0 means final and nothing else, so `tidewatch lockout T042 && start-work` is safe.
//!
//! A failure says what became of the request. Once any try has gone unanswered, nothing but the
//! decision itself settles that: a later refusal may come from a node that has lost the first.
//!
//! A key that was given signs, or the command says that it did not.

mod parts;
mod retracting;

use std::collections::BTreeSet;
use std::io::{self, IsTerminal};
use std::process::ExitCode;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use indicatif::ProgressBar;
use serde_json::{Value, json};
use tidewatch_api_types::{Draft, HEARTBEAT, OpenDrafts, Outcome, Problem, Record};
use tidewatch_client::{Client, ClientError};
use tidewatch_fleet::Hash;
use tidewatch_ledger::Decision;

use self::parts::Part;
use super::signing::{self, Keys, Named, Signer};
use super::{Common, RETRY_PAUSE, lockouts, print, stops};

const REFUSED: u8 = 3;
const PENDING: u8 = 4;

pub const EXIT_CODES: &str =
    "Exit codes: 0 final, 3 refused, 4 still pending, 1 any other failure.";

/// Sending again is safe, because every try has the same idempotency key.
const SEND_TRIES: usize = 3;
/// A node that has just started is live within this, if it hears the fleet at all.
const CATCHING_UP_MAX: Duration = Duration::from_secs(15);
/// The failures of a node that come before it signs anything.
const NEVER_SIGNED: [&str; 3] = ["not_current", "overloaded", "tokens_unreadable"];
const FIND_OUT: &str = "See `tidewatch pending` and `tidewatch log` at this same node, once it is \
                        live: no other may have heard of it";

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Add your signature to drafts that someone made at this node, or to a proving or an override from any node. With no id, list those that wait.
    #[command(after_help = EXIT_CODES)]
    Sign {
        /// The drafts' ids.
        drafts: Vec<String>,
        /// Sign without asking for confirmation.
        // Off, so that a person reads what they sign. It lets a script sign with no terminal, so
        // give it only for a draft that has been read. The gain was not measured. See
        // journal/design/who-checks-a-passkey.md.
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        keys: Keys,
        #[command(flatten)]
        waiter: Waiter,
    },
    /// Wait for decisions that were proposed earlier.
    #[command(after_help = EXIT_CODES)]
    Wait {
        /// The decisions' ids.
        #[arg(required = true)]
        ids: Vec<String>,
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

/// What a command can find ids in.
pub struct Lookup<'a> {
    pub client: &'a Client,
    /// What an earlier run made with the same idempotency key.
    pub earlier: Option<&'a Record>,
}

#[derive(Debug, Clone, clap::Args)]
pub struct Terms {
    /// The reason for the request. It is kept with the decision.
    #[arg(long)]
    reason: Option<String>,
    /// Have the fleet refuse the decision unless it is ordered within this time.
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

#[derive(Debug, Clone, clap::Args)]
pub struct Waiter {
    /// How long to wait for the decision to be final. Giving up does not withdraw the decision.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u32,
    #[command(flatten)]
    common: Common,
    #[arg(skip)]
    part: Option<Part>,
}

pub fn command(command: &Command) -> Result<ExitCode> {
    match command {
        Command::Sign { drafts, waiter, .. } if drafts.is_empty() => {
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
        Command::Sign { drafts: ids, yes, keys, waiter } => {
            let client = &waiter.common.connection.client()?;
            let drafts = ids.iter().map(|id| {
                let draft: Draft =
                    client.get(&format!("/v1/drafts/{}?stale=true", print::segment(id)))?;
                let challenge = draft.request.challenge(draft.fleet, draft.via);
                ensure!(print::is_start_of(id, challenge), "the node gave another draft than {id}");
                Ok(draft)
            });
            let drafts = drafts.collect::<Result<Vec<_>>>()?;
            let (open, mut signers) =
                (drafts.iter().filter(|it| it.decision.is_none()), Vec::new());
            if open.clone().count() > 0 {
                open.clone()
                    .try_for_each(|it| waiter.show(client, it))
                    .context("nothing was signed")?;
                ensure!(*yes || confirms()?, "nothing was signed");
                signers = keys.open(client)?;
                ensure!(!signers.is_empty(), "give --key");
            }
            waiter.for_each(ids, |waiter, index| {
                let draft = &drafts[index];
                let Some(decision) = draft.renewal.or(draft.decision) else {
                    return waiter.sign(
                        client,
                        draft.clone(),
                        &signers,
                        &format!("draft {}", draft.id),
                    );
                };
                eprintln!(
                    "NOTE: it had all its signatures already, so your key has signed nothing."
                );
                waiter.follow_id(client, decision, &[])
            })
        }
        Command::Wait { ids, waiter } => waiter.for_each(ids, |waiter, index| {
            let (client, id) = (waiter.common.connection.client()?, &ids[index]);
            let path = format!("/v1/decisions/{}?stale=true&late=true", print::segment(id));
            let unknown = "what became of it is unknown. Ask again, or at a live node";
            match (client.get(&path), draft_named(&client, id)) {
                (Err(_), Some(draft)) => {
                    let key = format!("draft {}", draft.id);
                    waiter.sign(&client, draft, &[], &key)
                }
                (record, _) => waiter.follow(&client, record.context(unknown)?, &[]),
            }
        }),
    }
}

fn draft_named(client: &Client, id: &str) -> Option<Draft> {
    client.get(&format!("/v1/drafts/{}?stale=true", print::segment(id))).ok()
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
        ask: impl FnOnce(&Lookup, Option<&str>) -> Result<Ask>,
    ) -> Result<ExitCode> {
        self.propose_with(|client| self.keys.open(client), self.idempotency_key.as_deref(), ask)
    }

    /// For what no person signs. A key may be given all the same, by the environment.
    pub fn propose_unsigned(&self, body: Value) -> Result<ExitCode> {
        self.propose_with(
            |_| Ok(Vec::new()),
            self.idempotency_key.as_deref(),
            |_, _| Ok(body.into()),
        )
    }

    /// For what is each person's own: one decision for each key.
    pub fn propose_for_each(
        &self,
        ask: impl Fn(&Lookup, &str) -> Result<Ask> + Sync,
    ) -> Result<ExitCode> {
        let signers = self.open_keys()?;
        ensure!(!signers.is_empty(), "nothing was proposed: a lock is a person's: give --key");
        let people = Vec::from_iter(signers.iter().map(|it| it.person.clone()));
        self.waiter.for_each(&people, |waiter, index| {
            let terms = Terms { waiter, keys: vec![signers[index].clone()].into(), ..self.clone() };
            terms.propose(|lookup, _| ask(lookup, &people[index]))
        })
    }

    pub fn client(&self) -> Result<Client> {
        self.waiter.common.connection.client()
    }

    pub fn reason(&self) -> Option<&str> {
        self.reason.as_deref()
    }

    fn open_keys(&self) -> Result<Vec<Signer>> {
        self.keys.open(&self.client()?).context(self.nothing(None))
    }

    /// Of a pending decision, or of a draft that waits for a signature.
    pub fn withdraw(&self, id: &str) -> Result<ExitCode> {
        let client = self.waiter.common.connection.client()?;
        let mut id = id.to_owned();
        // One that an earlier run has ended can't be read, but its end can be asked for again.
        let is_open = draft_named(&client, &id).is_some();
        let path = format!("/v1/drafts/{}/withdrawal", print::segment(&id));
        let ended = client.post(&path, &json!({}));
        if is_open || ended.is_ok() {
            let ended: Draft = ended.context("the draft may yet be signed. Run this again")?;
            let Some(decision) = ended.decision else {
                return self.void_other_tries(&client, &id, &ended);
            };
            id = decision.to_string();
        }
        let ask =
            |_: &Lookup, _: Option<&str>| Ok(json!({"kind": "withdraw", "decision": id}).into());
        // Of several people at one terminal, only one who signed the decision can withdraw it.
        let owner_first = |client: &Client| {
            let mut signers = self.keys.open(client)?;
            let path = format!("/v1/decisions/{}?stale=true", print::segment(&id));
            if let Some(Ok(record)) = (signers.len() > 1).then(|| client.get::<Record>(&path)) {
                signers.sort_by_key(|it| !it.has_signed(&record));
            }
            Ok(signers)
        };
        self.propose_with(owner_first, self.idempotency_key.as_deref(), ask)
    }

    /// For a draft that has been ended at its node. Only the order can stop its signer's like at the others.
    fn void_other_tries(&self, client: &Client, id: &str, ended: &Draft) -> Result<ExitCode> {
        let is_json = self.waiter.common.json;
        if !is_json {
            print::line(format!("Draft {id} is withdrawn. It was never proposed."));
        }
        if let Some(decision) = ended.to_withdraw {
            let signers = self.keys.open(client).context("other tries at it still stand")?;
            if let Some(signer) =
                signers.into_iter().find(|it| ended.signed_by.contains(&it.person))
            {
                let ask = json!({"kind": "withdraw", "decision": decision});
                return self.propose_with(|_| Ok(vec![signer]), None, |_, _| Ok(ask.into()));
            }
        }
        if !ended.signed_by.is_empty() {
            let signers = print::plain(&ended.signed_by.join(" or "));
            eprintln!(
                "NOTE: any try at the same at ANOTHER node still stands. Withdraw it there, or run this again here, with the key of {signers}."
            );
        }
        if is_json {
            print::json(ended);
        }
        Ok(ExitCode::SUCCESS)
    }

    /// What to say of a failure that came before anything was sent.
    fn nothing(&self, earlier: Option<&Record>) -> String {
        match (earlier, &self.idempotency_key) {
            (Some(Record { id, .. }), _) => format!(
                "nothing was proposed by this run, but that key has made a decision (see `tidewatch wait {id}`)"
            ),
            (None, Some(_)) => format!(
                "nothing was proposed by this run. An earlier one with that key may or may not have. {FIND_OUT}"
            ),
            (None, None) => "nothing was proposed".into(),
        }
    }

    fn propose_with(
        &self,
        open: impl FnOnce(&Client) -> Result<Vec<Signer>>,
        key: Option<&str>,
        ask: impl FnOnce(&Lookup, Option<&str>) -> Result<Ask>,
    ) -> Result<ExitCode> {
        let (waiter, client) = (&self.waiter, self.waiter.common.connection.client()?);
        let earlier = key.and_then(|key| made_under(&client, &waiter.own_key(key)));
        let nothing = self.nothing(earlier.as_ref());
        let prepare = || {
            // Finds a node that is down while it is still certain that nothing was sent.
            client.get::<Value>("/v1/whoami")?;
            let signers = open(&client)?;
            let lookup = Lookup { client: &client, earlier: earlier.as_ref() };
            anyhow::Ok((ask(&lookup, signers.first().map(|it| it.person.as_str()))?, signers))
        };
        let (Ask { mut body, named }, signers) = prepare().context(nothing.clone())?;
        body["reason"] = json!(self.reason);
        body["expires_in_s"] = json!(self.expires_in);
        let drawn_key = waiter.part.as_ref().map(|part| part.drawn_key.as_str());
        let key = key.or(drawn_key).map_or_else(fresh_key, String::from);
        let advice = format!(
            "it may or may not have been proposed. Run this again with --idempotency-key {key}"
        );
        let key = waiter.own_key(&key);

        let settle = |failure| match failure {
            // A motion has one verdict, and this is not it, unless what is pending is a restore.
            Failure::Refused(problem @ Problem { conflicts_with: Some(first), .. })
                if problem.code == "already_pending" && body["kind"] == "motion" =>
            {
                let rival = client.get::<Record>(&format!("/v1/decisions/{first}?stale=true"));
                let unknown = "it may or may not have been proposed before. Run this again";
                match rival.context(unknown)? {
                    rival if rival.kind == "restore" => Ok(waiter.refused(&problem)),
                    rival => waiter.follow(&client, rival, &[]),
                }
            }
            Failure::Refused(problem) => {
                // A node that has lost its disk refuses the repeat of what it had proposed.
                if self.idempotency_key.is_some() && problem.code != "ended" {
                    eprintln!("NOTE: {nothing}.");
                }
                Ok(waiter.refused(&problem))
            }
            Failure::NotTaken(problem) => Err(anyhow!(problem).context(nothing.clone())),
            Failure::Unknown(trouble) => Err(anyhow!(trouble).context(advice.clone())),
        };

        let attempt = || {
            if signers.is_empty() {
                return waiter.send_once_current(|| client.propose(&body, &key)).map_or_else(
                    settle,
                    |record| {
                        if record.ended {
                            return Ok(waiter.refused(&Problem::ended(record.id)));
                        }
                        let Some(renewal) = record.renewal else {
                            // Only a read of a decision says whether it was late.
                            return match record.status {
                                Outcome::Final => waiter.follow_id(&client, record.id, &[]),
                                _ => waiter.follow(&client, record, &[]),
                            };
                        };
                        eprintln!("NOTE: this repeats decision {}, and says it again.", record.id);
                        waiter.follow_id(&client, renewal, &[])
                    },
                );
            }
            let draft = match waiter.send_once_current(|| client.draft(&body, &key)) {
                Ok(draft) => draft,
                Err(failure) => return settle(failure),
            };
            // It needs nobody's signature, or it repeats one that had them all.
            if let Some(decision) = draft.renewal.or(draft.decision) {
                return waiter.follow_id(&client, decision, &signers);
            }
            ensure!(
                signing::is_faithful(&draft.request, &body, named.as_ref()),
                signing::UNFAITHFUL
            );
            waiter.show(&client, &draft).context(nothing.clone())?;
            waiter.sign(&client, draft, &signers, &key)
        };
        attempt().or_else(|failure| {
            // By now the node has learnt its keys again, and tells whether the first was this request.
            let first = || match signers.is_empty() {
                true => send(|| client.propose(&body, &key)).ok().map(|record| record.id),
                false => send(|| client.draft(&body, &key)).ok()?.decision,
            };
            let first = failure.is::<Repeated>().then(first).flatten().ok_or(failure)?;
            waiter.follow_id(&client, first, &signers)
        })
    }
}

pub(crate) fn fresh_key() -> String {
    hex::encode(rand::random::<[u8; 12]>())
}

fn made_under(client: &Client, key: &str) -> Option<Record> {
    let query = serde_urlencoded::to_string([("key", key), ("stale", "true")]).ok()?;
    client.get(&format!("/v1/decisions?{query}")).ok()
}

/// The refusal of a second try says nothing of the first.
#[derive(Debug, thiserror::Error)]
#[error("what became of the request is unknown: {0}")]
struct Repeated(String);

enum Failure {
    /// It breaks a rule.
    Refused(Problem),
    NotTaken(Problem),
    /// Some try may have been taken.
    Unknown(ClientError),
}

fn send<T>(attempt: impl Fn() -> Result<T, ClientError>) -> Result<T, Failure> {
    let (mut is_in_doubt, mut tries_left) = (false, SEND_TRIES);
    loop {
        let trouble = match attempt() {
            Ok(answer) => return Ok(answer),
            Err(trouble) => trouble,
        };
        let (is_lasting, is_unsigned) = match &trouble {
            ClientError::Problem(it) => (
                it.status < 500 && it.code != "overloaded",
                NEVER_SIGNED.contains(&it.code.as_str()),
            ),
            ClientError::NoAnswer { .. } => (false, false),
        };
        is_in_doubt |= !is_lasting && !is_unsigned;
        tries_left -= 1;
        if is_lasting || tries_left == 0 {
            return Err(match trouble {
                ClientError::Problem(it) if !is_in_doubt && it.status == 409 => {
                    Failure::Refused(it)
                }
                ClientError::Problem(it) if !is_in_doubt => Failure::NotTaken(it),
                trouble => Failure::Unknown(trouble),
            });
        }
        eprintln!("{}", print::plain(&trouble.to_string()));
        sleep(RETRY_PAUSE);
    }
}

impl Waiter {
    /// A node that is catching up has signed nothing, so it is asked again for part of the wait.
    fn send_once_current<T>(
        &self,
        attempt: impl Fn() -> Result<T, ClientError>,
    ) -> Result<T, Failure> {
        let deadline = Instant::now() + CATCHING_UP_MAX.min(Duration::from_secs(self.wait.into()));
        loop {
            match send(&attempt) {
                Err(Failure::NotTaken(it))
                    if it.code == "not_current" && Instant::now() < deadline =>
                {
                    sleep(RETRY_PAUSE)
                }
                outcome => return outcome,
            }
        }
    }

    fn refused(&self, problem: &Problem) -> ExitCode {
        let whose = self.part.as_ref().map_or(String::new(), |part| format!("{}: ", part.name));
        refused(&Problem { detail: whose + &problem.detail, ..problem.clone() }, self.common.json)
    }

    /// What is about to be signed and, where a controller signs for a turbine, how things stand there.
    fn show(&self, client: &Client, draft: &Draft) -> Result<()> {
        let overridden = match &draft.request.decision {
            Decision::Override(order) => Some(order.lockout),
            Decision::ProveDead { lockout, .. } => Some(*lockout),
            Decision::EndHold { hold, overrides: true } => Some(hold.id),
            _ => None,
        };
        let path = overridden
            .filter(|_| !self.common.json)
            .map(|it| format!("/v1/lockouts/{it}?stale=true"));
        let situation = path.map(|path| client.get(&path)).transpose()?;
        let stops = match draft.request.decision {
            Decision::Resume { stop, .. } => stops::before_resuming(client, stop)?,
            _ => Vec::new(),
        };
        let _in_one_piece = print::alone();
        situation.into_iter().for_each(lockouts::one);
        stops.iter().for_each(|line| eprintln!("{}", print::plain(line)));
        signing::show(&draft.request);
        Ok(())
    }

    /// Signs, waits for whoever else must, and follows the decision. A draft does not outlive its
    /// node, but what it became does, and may be found under `key`.
    fn sign(
        &self,
        client: &Client,
        mut draft: Draft,
        signers: &[Signer],
        key: &str,
    ) -> Result<ExitCode> {
        let (id, path) = (print::short(draft.id), format!("/v1/drafts/{}", draft.id));
        let lost = |trouble: ClientError| match made_under(client, key) {
            Some(record) => self.follow(client, record, signers),
            None => Err(anyhow!(trouble)
                .context(format!("draft {id} may or may not have been proposed. {FIND_OUT}"))),
        };
        // A revocation or a withdrawal is not held up, and `follow` says whose key was left over.
        let unused = signers.iter().filter(|it| !draft.signed_by.contains(&it.person));
        let unused = BTreeSet::from_iter(unused.map(|it| &it.person));
        ensure!(
            unused.len() <= draft.needs.len()
                || matches!(
                    draft.request.decision,
                    Decision::Revoke { .. } | Decision::Withdraw(_)
                ),
            "nothing was signed: it needs only {}, and {} keys were given",
            print::plain(&draft.needs.join(" and ")),
            signers.len()
        );
        // All of the draft that was shown, and none of what the node answers with.
        let signings: Result<Vec<_>> = signers.iter().map(|it| it.sign(&draft)).collect();
        for signing in signings.context("nothing was signed")? {
            match send(|| client.post(&format!("{path}/signatures"), &signing)) {
                Ok(signed) => draft = signed,
                // The signatures before it stand, and someone else may yet add the last.
                Err(Failure::Refused(problem))
                    if !draft.signed_by.is_empty()
                        && draft.decision.is_none()
                        && problem.code != "expired"
                        && problem.status != 404 =>
                {
                    eprintln!("{}", print::plain(&format!("A signature was refused: {problem}")));
                    return Ok(self.unsigned(&draft));
                }
                Err(Failure::Refused(problem)) => return Ok(self.refused(&problem)),
                Err(Failure::NotTaken(problem)) => {
                    bail!(anyhow!(problem).context("the signature was not taken"))
                }
                Err(Failure::Unknown(trouble)) => return lost(trouble),
            }
        }
        if draft.decision.is_none() {
            let needs = print::plain(&draft.needs.join(" and "));
            let place = if draft.request.decision.is_countersigned() {
                "at any node"
            } else {
                "at this node"
            };
            eprintln!("WAITING for {needs} to sign {place}: tidewatch sign {id}");
        }
        let deadline = Instant::now() + Duration::from_secs(self.wait.into());
        while draft.decision.is_none() && Instant::now() < deadline {
            sleep(RETRY_PAUSE);
            draft = match send(|| client.get(&format!("{path}?stale=true"))) {
                Ok(later) => later,
                Err(Failure::Refused(it) | Failure::NotTaken(it)) => return lost(it.into()),
                Err(Failure::Unknown(trouble)) => return lost(trouble),
            };
        }
        match draft.decision {
            Some(id) => self.follow_id(client, draft.renewal.unwrap_or(id), signers),
            None => Ok(self.unsigned(&draft)),
        }
    }

    fn unsigned(&self, draft: &Draft) -> ExitCode {
        let id = print::short(draft.id);
        match self.common.json {
            true => print::json(draft),
            false => print::line(format!("NOT YET PROPOSED: draft {id} waits to be signed.")),
        }
        ExitCode::from(PENDING)
    }

    fn follow_id(&self, client: &Client, id: Hash, signers: &[Signer]) -> Result<ExitCode> {
        let record: Record =
            client.get(&format!("/v1/decisions/{id}?stale=true&late=true")).with_context(|| {
                format!("it WAS proposed, and its outcome is unknown. Run: tidewatch wait {id}")
            })?;
        // People who share a token may have chosen one idempotency key.
        ensure!(
            record.status == Outcome::Refused
                || record.signed_by.is_empty()
                || signers.is_empty()
                || signers.iter().any(|it| it.has_signed(&record)),
            "nothing was proposed: that key is of decision {id}, which was signed by {}",
            record.signed_by.join(" and ")
        );
        self.follow(client, record, signers)
    }

    /// Waits for `record` to be ordered, and reports.
    fn follow(&self, client: &Client, mut record: Record, signers: &[Signer]) -> Result<ExitCode> {
        let spinner = if self.common.json || self.part.is_some() {
            ProgressBar::hidden()
        } else {
            ProgressBar::new_spinner()
        };
        let waiting = print::plain(&format!("PENDING: {}", print::decision(&record)));
        spinner.set_message(waiting.clone());
        spinner.enable_steady_tick(Duration::from_millis(100));

        let mut is_out_of_touch = false;
        let mut is_warned = spinner.suspend(|| retracting::warn_if_only_here(&record));
        let deadline = Instant::now() + Duration::from_secs(self.wait.into());
        while record.status == Outcome::Pending && Instant::now() < deadline {
            let wait = deadline.saturating_duration_since(Instant::now()).min(HEARTBEAT);
            let (id, wait) = (record.id, wait.as_secs_f32());
            // Final and refused are for ever, so they hold even at a node that is not current.
            let answer =
                client.get(&format!("/v1/decisions/{id}?stale=true&late=true&wait={wait}"));
            is_out_of_touch = answer.is_err();
            match answer {
                Ok(newer) => {
                    spinner.set_message(waiting.clone());
                    record = newer;
                    is_warned =
                        is_warned || spinner.suspend(|| retracting::warn_if_only_here(&record));
                }
                Err(trouble) => {
                    spinner.set_message(print::plain(&format!("{waiting} ({trouble})")));
                    sleep(RETRY_PAUSE);
                }
            }
        }
        spinner.finish_and_clear();
        if record.code.as_deref() == Some("repeated") {
            bail!(Repeated(record.detail.unwrap_or_default()));
        }
        let _in_one_piece = print::alone();
        match self.common.json {
            true => print::json(&record),
            false => report(&record),
        }
        if is_out_of_touch {
            eprintln!(
                "UNKNOWN: the node no longer answers for it, so it may be final or refused by now."
            );
        }
        match record.late {
            Some(true) => eprintln!(
                "LATE: it is final, but may have been granted after its expiry. Check it is still wanted."
            ),
            None => eprintln!(
                "NOTE: this node can't tell whether it was granted before its expiry. Only the disk \
                 that signed it, at {}, can.",
                record.author
            ),
            Some(false) => {}
        }
        if record.status != Outcome::Refused {
            for Signer { person, .. } in signers.iter().filter(|it| !it.has_signed(&record)) {
                let whose = if person.is_empty() { "that key" } else { person };
                eprintln!(
                    "{}",
                    print::plain(&format!("NOTE: the signature of {whose} did NOT count."))
                );
            }
        }
        retracting::conclude(&record)?;
        stops::ensure_it_stands(client, &record)?;
        Ok(ExitCode::from(match record.status {
            Outcome::Final => 0,
            Outcome::Refused => REFUSED,
            Outcome::Pending => PENDING,
        }))
    }
}

pub(crate) fn refused(problem: &Problem, is_json: bool) -> ExitCode {
    match is_json {
        true => print::json(problem),
        false => print::line(print::plain(&format!("REFUSED: {problem}"))),
    }
    ExitCode::from(REFUSED)
}

fn report(record: &Record) {
    let Record { id, detail, code, position, .. } = record;
    let (status, decision) = (print::outcome(record.status), print::decision(record));
    print::line(print::plain(&match (position, detail.as_ref().zip(code.as_ref())) {
        (None, None) if record.kind == "stop_work" => format!(
            "{status}: {decision}. It holds at this node, and at each node that has heard it. It never expires."
        ),
        (None, None) => {
            format!(
                "{status}: {decision}. It grants nothing yet, but may become final, or be so where this node has not heard."
            )
        }
        (Some(position), None) => format!("{status}: {decision}, at position {position}"),
        (_, Some((detail, code))) => format!("{status}: {decision}: {detail} ({code})"),
    }));
    print::line(match record.status {
        Outcome::Pending => format!("Follow it with: tidewatch wait {id}"),
        _ => format!("id {id}"),
    });
}
