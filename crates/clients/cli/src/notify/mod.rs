//! `tidewatch notify`: posts a node's alarms to a webhook, until people acknowledge them.
//!
//! One thread follows the node, and another posts. So alarms are repeated while the node is down, and a webhook
//! that hangs loses no news. The command keeps nothing on disk: the node lists again all that is still open.

mod formats;
mod outbox;

use std::convert::Infallible;
use std::process::ExitCode;
use std::sync::{Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tidewatch_client::{Client, ClientError, Connection};
use ureq::Agent;
use ureq::http::{HeaderValue, Uri};
use ureq::tls::{RootCerts, TlsConfig};

use self::formats::Format;
use self::outbox::{Notice, Outbox};

const LOOK_EVERY: Duration = Duration::from_millis(200);
const RETRY_AFTER: Duration = Duration::from_secs(2);
const POST_WAIT_MAX: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// Where to post. A URL may hold a secret, so prefer the variable.
    #[arg(long, env = "TIDEWATCH_WEBHOOK", hide_env_values = true, value_name = "URL")]
    webhook: String,
    /// The format that the webhook's receiver takes.
    #[arg(long, env = "TIDEWATCH_WEBHOOK_FORMAT", value_enum, default_value_t = Format::Json)]
    format: Format,
    /// The value of an Authorization header, such as "Bearer tk_…".
    #[arg(
        long,
        env = "TIDEWATCH_WEBHOOK_AUTHORIZATION",
        hide_env_values = true,
        value_name = "VALUE"
    )]
    authorization: Option<String>,
    /// How often to repeat an alarm that nobody has acknowledged.
    #[arg(long, env = "TIDEWATCH_WEBHOOK_REPEAT", value_name = "SECONDS", default_value_t = 120)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=3600))]
    repeat: u64,
    #[command(flatten)]
    connection: Connection,
}

struct Webhook {
    agent: Agent,
    url: Uri,
    format: Format,
    authorization: Option<HeaderValue>,
}

pub fn command(args: &Args) -> Result<ExitCode> {
    tidewatch_host::logging::start()?;
    let (webhook, node) = (Webhook::new(args)?, args.connection.client()?);
    // A node that is down may come back. A wrong token will not mend itself.
    if let Err(ClientError::Problem(problem)) = node.get::<serde_json::Value>("/v1/whoami")
        && problem.status == 401
    {
        return Err(problem.into());
    }
    let repeat = Duration::from_secs(args.repeat);
    let outbox = Mutex::new(Outbox::new(Instant::now(), repeat, args.format.forgets()));
    let outbox = || outbox.lock().expect("no holder panics");
    thread::scope(|threads| {
        threads.spawn(|| {
            loop {
                let Err(error) = follow(&node, &outbox);
                if outbox().lose_node(Instant::now()) {
                    tracing::warn!("lost the node's alarms: {error:#}");
                }
                thread::sleep(RETRY_AFTER);
            }
        });
        loop {
            let due = outbox().next(Instant::now());
            match due.map(|notice| webhook.post(&notice).map(|()| notice)) {
                None => thread::sleep(LOOK_EVERY),
                Some(Ok(notice)) => {
                    tracing::info!("posted: {}", crate::print::plain(&notice.text()));
                    outbox().delivered(Instant::now(), &notice);
                }
                Some(Err(error)) => {
                    tracing::warn!(
                        "the webhook did not take a post, which will be tried again: {error:#}"
                    );
                    thread::sleep(RETRY_AFTER);
                }
            }
        }
    })
}

fn follow<'a>(node: &Client, outbox: &impl Fn() -> MutexGuard<'a, Outbox>) -> Result<Infallible> {
    for event in node.events("/v1/alarms/stream?stale=true")? {
        let event = event?;
        match event.name.as_str() {
            "alarm" => outbox().hear(serde_json::from_str(&event.data)?),
            "state" => outbox().hear_state(Instant::now(), serde_json::from_str(&event.data)?),
            _ => {}
        }
    }
    bail!("the stream ended")
}

impl Webhook {
    fn new(args: &Args) -> Result<Webhook> {
        let url = args.webhook.trim().parse::<Uri>().ok();
        let url = url
            .filter(|it| matches!(it.scheme_str(), Some("http" | "https")) && it.host().is_some());
        let url = url.context("--webhook must be a URL that starts with http:// or https://")?;
        let authorization = args.authorization.as_ref().map(|it| it.trim().parse()).transpose();
        let authorization = authorization.context("--authorization must be one line of text")?;
        let tls = TlsConfig::builder()
            .root_certs(RootCerts::PlatformVerifier)
            .unversioned_rustls_crypto_provider(tidewatch_host::cryptography::provider());
        // A redirect turns a post into a read, which would pass for a delivery.
        let config = Agent::config_builder()
            .tls_config(tls.build())
            .http_status_as_error(false)
            .max_redirects(0)
            .timeout_global(Some(POST_WAIT_MAX));
        Ok(Webhook { agent: config.build().new_agent(), url, format: args.format, authorization })
    }

    fn post(&self, notice: &Notice) -> Result<()> {
        let (media_type, body) = self.format.body(notice, jiff::Timestamp::now());
        let mut request = self.agent.post(&self.url).content_type(media_type);
        if let Some(authorization) = &self.authorization {
            request = request.header("Authorization", authorization);
        }
        let status = request.send(body)?.status();
        ensure!(status.is_success(), "it answered {status}");
        Ok(())
    }
}
