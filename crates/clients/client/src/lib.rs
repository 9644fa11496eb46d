//! A blocking client of the HTTP API, and how a command finds the node to talk to.

mod tls;

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rustls::ClientConfig;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewatch_api_types::{Draft, HEARTBEAT, Problem, Record, Saved, TICKET_HEADER, WAIT_MAX};
use tidewatch_fleet::Hash;
use tidewatch_host::manifest::Manifest;
use tidewatch_host::trust;
use tidewatch_node::PROOF_WAIT;
use ureq::http::Response;
use ureq::{Agent, Body, RequestBuilder};

pub use self::tls::agent;

/// A node that says nothing for this long is taken to be gone. It says something on a stream at
/// each heartbeat, and only a read that needs proof has it wait longer than one.
const SILENCE_MAX: Duration = HEARTBEAT.saturating_mul(4);
/// The largest answer is a checkpoint, which a busy fleet or its liars take to tens of megabytes.
const ANSWER_BYTES_MAX: u64 = 1 << 30;

/// Which node to talk to. With none of these, it is the first node of the running demo.
#[derive(Debug, Clone, Default, clap::Args)]
#[command(next_help_heading = "Which node (by default, the demo's first)")]
pub struct Connection {
    /// The name of the node to talk to, in the demo or in --fleet.
    #[arg(long, env = "TIDEWATCH_NODE", value_name = "NAME")]
    pub node: Option<String>,
    /// A trial fleet's folder, as `tidewatch fleet init` writes it.
    #[arg(long, env = "TIDEWATCH_FLEET", value_name = "DIR")]
    pub fleet: Option<PathBuf>,
    /// Any node's API, such as http://127.0.0.1:7401. It needs --token.
    #[arg(long, env = "TIDEWATCH_URL")]
    pub url: Option<String>,
    /// A token of that node, from `tidewatch token issue`. Other users can read a command line, so
    /// prefer the environment variable.
    #[arg(long, env = "TIDEWATCH_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// A PEM file of authorities, or of the node's own certificate, to trust in place of this machine's list.
    #[arg(long, env = "TIDEWATCH_CA", value_name = "FILE")]
    pub ca: Option<PathBuf>,
}

impl Connection {
    pub fn client(&self) -> Result<Client> {
        let trusted = self.ca.as_deref().map(trust::trusting).transpose()?;
        let (url, token) = self.locate()?;
        // A file of variables that was saved on Windows leaves a carriage return on each.
        Ok(Client::trusting(trusted, url.trim(), token.trim()))
    }

    pub fn is_given(&self) -> bool {
        self.url.is_some() || self.fleet.is_some() || self.node.is_some()
    }

    fn locate(&self) -> Result<(String, String)> {
        if let Some(url) = &self.url {
            // To guess between them could lock out a real turbine in place of a trial one.
            ensure!(
                self.node.is_none() && self.fleet.is_none(),
                "--url (or TIDEWATCH_URL) names one node, and --node or --fleet another. Drop one"
            );
            let has_scheme = url.starts_with("http://") || url.starts_with("https://");
            ensure!(has_scheme, "{url} must start with http:// or https://");
            let token = self.token.clone().context("--url needs --token, or TIDEWATCH_TOKEN")?;
            return Ok((url.clone(), token));
        }
        let dir = self.fleet.clone().unwrap_or_else(demo_dir);
        ensure!(
            self.fleet.is_some() || dir.join("fleet.json").exists(),
            "no node to talk to. Start one with `tidewatch demo`, or give --url and --token"
        );
        let nodes = Manifest::read(&dir)?.nodes;
        let wanted = |name: &String| self.node.as_ref().is_none_or(|node| node == name);
        let listing = nodes.iter().find(|listing| wanted(&listing.name)).ok_or_else(|| {
            let node = self.node.as_deref().unwrap_or("at all");
            anyhow!("the fleet in {} has no node {node}", dir.display())
        })?;
        let has_tls = serves_tls(&dir.join(&listing.dir));
        let url = format!("{}://{}", if has_tls { "https" } else { "http" }, listing.api);
        Ok((url, self.token.clone().unwrap_or_else(|| listing.token.clone())))
    }
}

/// Whether the settings in a node's folder give its API a certificate.
fn serves_tls(folder: &Path) -> bool {
    let settings = tidewatch_host::files::read_lossy(&folder.join("config.toml")).ok();
    settings.and_then(|it| it.parse::<toml::Table>().ok()).is_some_and(|it| it.contains_key("tls"))
}

/// Where `tidewatch demo` keeps its fleet, and so where a command with no flags looks.
pub fn demo_dir() -> PathBuf {
    state_dir().join("demo")
}

/// Where commands keep what must outlast them, unless they are told.
pub fn state_dir() -> PathBuf {
    let state = std::env::var_os("XDG_STATE_HOME").filter(|dir| Path::new(dir).is_absolute());
    let home = || std::env::home_dir().unwrap_or_default().join(".local/state");
    state.map_or_else(home, PathBuf::from).join("tidewatch")
}

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error(transparent)]
    Problem(#[from] Problem),
    /// A write may or may not have been taken.
    #[error("no answer from {url}: {cause}")]
    NoAnswer { url: String, cause: String },
}

#[derive(Debug, Clone)]
pub struct Client {
    agent: Agent,
    url: String,
    authorization: String,
}

impl Client {
    pub fn new(url: &str, token: &str) -> Client {
        Client::trusting(None, url, token)
    }

    fn trusting(trusted: Option<ClientConfig>, url: &str, token: &str) -> Client {
        let config = Agent::config_builder()
            .http_status_as_error(false)
            .proxy(None)
            .timeout_connect(Some(SILENCE_MAX))
            .timeout_per_read(Some(SILENCE_MAX))
            .timeout_per_write(Some(SILENCE_MAX))
            .build();
        Client {
            agent: agent(config, trusted),
            url: url.trim_end_matches('/').into(),
            authorization: format!("Bearer {token}"),
        }
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        self.parse(self.open(path)?)
    }

    pub fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        self.parse(self.accept(self.posting(path).send_json(body))?)
    }

    /// However often it is repeated with one `key`, the node makes one decision.
    pub fn propose(&self, body: &impl Serialize, key: &str) -> Result<Record, ClientError> {
        let request = self.posting("/v1/decisions").header("Idempotency-Key", key);
        self.parse(self.accept(request.send_json(body))?)
    }

    /// However often it is repeated with one `key`, the node applies the batch once. With a `ticket`
    /// from before the first try, that holds through a lost disk too.
    pub fn write(
        &self,
        batch: &impl Serialize,
        key: &str,
        ticket: Option<&str>,
    ) -> Result<Saved, ClientError> {
        let mut request = self.posting("/v1/observed").header("Idempotency-Key", key);
        if let Some(ticket) = ticket {
            request = request.header(TICKET_HEADER, ticket);
        }
        self.parse(self.accept(request.send_json(batch))?)
    }

    /// As `propose`, for a decision that people must sign.
    pub fn draft(&self, body: &impl Serialize, key: &str) -> Result<Draft, ClientError> {
        let request = self.posting("/v1/drafts").header("Idempotency-Key", key);
        self.parse(self.accept(request.send_json(body))?)
    }

    /// The order of `fleet` from `after` on, as it grows. It ends only with an error: ask again from
    /// the last position that it gave.
    pub fn stream(
        &self,
        fleet: Hash,
        after: u64,
    ) -> Result<impl Iterator<Item = Result<Record, ClientError>> + '_, ClientError> {
        let events = self.events(&format!("/v1/order/stream?fleet={fleet}&after={after}"))?;
        Ok(events
            .map(|event| serde_json::from_str(&event?.data).map_err(|bad| self.no_answer(bad))))
    }

    /// Server-sent events, each with one line of data. They too end only with an error.
    pub fn events(
        &self,
        path: &str,
    ) -> Result<impl Iterator<Item = Result<Event, ClientError>> + use<'_>, ClientError> {
        let lines = BufReader::new(self.open(path)?.into_body().into_reader()).lines();
        let mut event = Event::default();
        let events = lines.filter_map(move |line| {
            let line = match line {
                Ok(line) => line,
                Err(broken) => return Some(Err(self.no_answer(broken))),
            };
            match line.split_once(": ") {
                Some(("id", id)) => event.id = id.into(),
                Some(("event", name)) => event.name = name.into(),
                Some(("data", data)) => event.data = data.into(),
                _ if line.is_empty() && !event.data.is_empty() => {
                    return Some(Ok(std::mem::take(&mut event)));
                }
                _ => {}
            }
            None
        });
        Ok(events.chain([Err(self.no_answer("the stream ended"))]))
    }

    fn open(&self, path: &str) -> Result<Response<Body>, ClientError> {
        let request = self.agent.get(format!("{}{path}", self.url));
        let request = request.config().timeout_per_read(Some(silence_at(path))).build();
        self.accept(request.header("Authorization", &self.authorization).call())
    }

    fn posting(&self, path: &str) -> RequestBuilder<ureq::typestate::WithBody> {
        let request = self.agent.post(format!("{}{path}", self.url));
        let request = request.config().timeout_per_read(Some(silence_at(path))).build();
        request.header("Authorization", &self.authorization)
    }

    fn accept(
        &self,
        outcome: Result<Response<Body>, ureq::Error>,
    ) -> Result<Response<Body>, ClientError> {
        let response = outcome.map_err(|cause| self.no_answer(cause))?;
        match response.status().is_success() {
            true => Ok(response),
            false => Err(self.parse::<Problem>(response)?.into()),
        }
    }

    fn parse<T: DeserializeOwned>(&self, mut response: Response<Body>) -> Result<T, ClientError> {
        let status = response.status();
        let answer = response.body_mut().with_config().limit(ANSWER_BYTES_MAX).read_json();
        answer.map_err(|cause| self.no_answer(format!("an unreadable {status} ({cause})")))
    }

    fn no_answer(&self, cause: impl ToString) -> ClientError {
        ClientError::NoAnswer { url: self.url.clone(), cause: cause.to_string() }
    }
}

/// How long a sound node may take to begin its answer.
fn silence_at(path: &str) -> Duration {
    let awaits_proof = path.starts_with("/v1/lockouts") && !path.contains("stale=true");
    let asked = path.split(['?', '&']).find_map(|it| it.strip_prefix("proof_wait="));
    let asked = asked.and_then(|seconds| seconds.parse().ok());
    let wait = asked.map(|it| Duration::try_from_secs_f64(it).unwrap_or(WAIT_MAX).min(WAIT_MAX));
    wait.or(awaits_proof.then_some(PROOF_WAIT)).unwrap_or_default() + SILENCE_MAX
}

#[derive(Debug, Default)]
pub struct Event {
    pub id: String,
    pub name: String,
    pub data: String,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_as_large_as_a_busy_fleets_checkpoint_is_read() {
        let text = "x".repeat(13 << 20);
        let response = Response::new(Body::builder().data(format!("\"{text}\"")));
        let answer = Client::new("http://127.0.0.1:1", "").parse::<String>(response);
        assert_eq!(answer.unwrap().len(), text.len());
    }
}
