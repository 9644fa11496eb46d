//! `tidewatch notify`: posts a node's alarms to a webhook, until people acknowledge them.
//!
//! One thread follows the node, and another posts. So alarms are repeated while the node is down, and a webhook
//! that hangs loses no news. A third checks the receiver between alarms, and a fourth tells the node whether posts get
//! through. The command keeps nothing on disk: the node lists again all that is still open.

mod alerts;
mod formats;
mod outbox;
mod turns;
mod webhook;

use std::convert::Infallible;
use std::process::ExitCode;
use std::sync::{Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;
use tidewatch_api_types::AlarmsState;
use tidewatch_client::{Client, Connection};

use self::formats::Format;
use self::outbox::{About, Notice, Origin, Outbox};
use self::turns::Outcome;
use self::webhook::Webhook;
use crate::print;

const STREAM: &str = "/v1/alarms/stream?stale=true";
const LOOK_EVERY: Duration = Duration::from_millis(20);
const RECONNECT_AFTER: Duration = Duration::from_secs(2);
const REPORT_EVERY: Duration = Duration::from_secs(2);
const CHECK_EVERY: Duration = Duration::from_secs(300);
const RECHECK_AFTER: Duration = Duration::from_secs(10);
/// So that a restart of the receiver is no concern.
const FAILING_AFTER: Duration = Duration::from_secs(20);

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
    /// Check the node's token, send one test page, and exit.
    // Off, since a page at each start would wake people. Give it after a change of settings. It has no gain to
    // measure. See journal/design/the-notifier-delivers-or-says-so.md.
    #[arg(long)]
    test: bool,
    #[command(flatten)]
    connection: Connection,
}

struct Notifier {
    node: Client,
    webhook: Webhook,
    format: Format,
    outbox: Mutex<Outbox>,
    /// Since when checks of the receiver have failed, with no delivery meanwhile.
    unreachable_since: Mutex<Option<Instant>>,
}

pub fn command(args: &Args) -> Result<ExitCode> {
    tidewatch_host::logging::start()?;
    let repeat = Duration::from_secs(args.repeat);
    let notifier = Notifier {
        webhook: Webhook::new(&args.webhook, args.authorization.as_deref())?,
        node: args.connection.client()?,
        format: args.format,
        outbox: Outbox::new(Instant::now(), repeat, args.format.forgets()).into(),
        unreachable_since: None.into(),
    };
    if args.test {
        return notifier.send_a_test().map(|()| ExitCode::SUCCESS);
    }
    thread::scope(|threads| {
        threads.spawn(|| notifier.follow_the_node());
        threads.spawn(|| notifier.check_the_receiver());
        threads.spawn(|| notifier.report_to_the_node());
        notifier.post_what_is_due()
    })
}

impl Notifier {
    fn outbox(&self) -> MutexGuard<'_, Outbox> {
        self.outbox.lock().expect("no holder panics")
    }

    fn unreachable_since(&self) -> MutexGuard<'_, Option<Instant>> {
        self.unreachable_since.lock().expect("no holder panics")
    }

    fn post(&self, notice: &Notice) -> (Outcome, String) {
        let (media_type, body) = self.format.body(notice, jiff::Timestamp::now());
        self.webhook.post(media_type, body)
    }

    fn send_a_test(&self) -> Result<()> {
        let mut events = self.node.events(STREAM)?;
        let state = events.find(|it| !it.as_ref().is_ok_and(|it| it.name != "state"));
        let AlarmsState { node, fleet, .. } =
            serde_json::from_str(&state.context("the stream ended")??.data)?;
        let notice = Notice { origin: Origin { node, fleet }, about: About::Test };
        let (outcome, said) = self.post(&notice);
        ensure!(outcome == Outcome::Delivered, "the webhook did not take the test page: {said}");
        print::line(format!(
            "The webhook took a test page ({said}). Check that it reaches a person."
        ));
        Ok(())
    }

    fn post_what_is_due(&self) -> ! {
        loop {
            let Some(notice) = self.outbox().next(Instant::now()) else {
                thread::sleep(LOOK_EVERY);
                continue;
            };
            let (outcome, said) = self.post(&notice);
            self.outbox().end(Instant::now(), &notice, outcome);
            if outcome == Outcome::Delivered {
                *self.unreachable_since() = None;
                tracing::info!("posted: {} ({said})", notice.text());
            } else {
                tracing::warn!(
                    "the webhook did not take a post, which will be tried again: {said}"
                );
            }
        }
    }

    /// A token that the node refuses is like a node that is down: people must be told that alarms may be missing.
    fn follow_the_node(&self) {
        let mut logged = String::new();
        loop {
            let Err(error) = self.follow_one_stream();
            let (is_news, why) = (self.outbox().lose_node(Instant::now()), format!("{error:#}"));
            if is_news || why != logged {
                tracing::warn!("lost the node's alarms: {why}");
            }
            logged = why;
            thread::sleep(RECONNECT_AFTER);
        }
    }

    fn follow_one_stream(&self) -> Result<Infallible> {
        for event in self.node.events(STREAM)? {
            let (event, now) = (event?, Instant::now());
            match event.name.as_str() {
                "alarm" => self.outbox().hear(now, serde_json::from_str(&event.data)?),
                "state" => self.outbox().hear_state(now, serde_json::from_str(&event.data)?),
                _ => {}
            }
        }
        bail!("the stream ended")
    }

    /// Or a wrong address, proxy or certificate would first show when someone is in danger.
    fn check_the_receiver(&self) {
        let (mut check_at, mut sweep_at) = (Instant::now(), Instant::now());
        loop {
            let now = Instant::now();
            let (is_paused, is_sure) = {
                let outbox = self.outbox();
                (outbox.failing_since(now).is_some(), outbox.whole_list().is_some())
            };
            if now >= check_at && !is_paused {
                let knock = self.webhook.knock();
                check_at = now + if knock.is_ok() { CHECK_EVERY } else { RECHECK_AFTER };
                let before = *self.unreachable_since();
                if let (Err(why), None) = (&knock, before) {
                    tracing::warn!(
                        "the webhook can't be reached, so an alarm would page nobody: {why:#}"
                    );
                }
                *self.unreachable_since() = knock.err().map(|_| before.unwrap_or(now));
            }
            if now >= sweep_at && !is_paused && is_sure && self.format == Format::Alertmanager {
                let swept = self.end_stray_alerts().inspect_err(|why| {
                    tracing::warn!("can't end the alerts that an earlier start left: {why:#}");
                });
                sweep_at = now + if swept.is_ok() { CHECK_EVERY } else { RECHECK_AFTER };
            }
            thread::sleep(REPORT_EVERY);
        }
    }

    fn end_stray_alerts(&self) -> Result<()> {
        let firing = self.webhook.alerts()?;
        let strays = (self.outbox().whole_list())
            .map(|(origin, alarms)| alerts::strays(&firing, origin, alarms))
            .context("the node is no longer sure of its alarms")?;
        if !strays.is_empty() {
            let (outcome, said) =
                self.webhook.post("application/json", Value::from(strays).to_string());
            ensure!(outcome == Outcome::Delivered, said);
        }
        Ok(())
    }

    fn report_to_the_node(&self) {
        loop {
            let now = Instant::now();
            let refused_since = self.outbox().failing_since(now);
            let since = refused_since.into_iter().chain(*self.unreachable_since()).min();
            let is_failing = since.is_some_and(|it| now >= it + FAILING_AFTER);
            let word = if is_failing { "failing" } else { "delivering" };
            // A node that misses these counts the notifier as down.
            _ = self.node.get::<Value>(&format!("/v1/whoami?notifier={word}"));
            thread::sleep(REPORT_EVERY);
        }
    }
}
