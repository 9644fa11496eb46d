//! What the bridges to a plant have in common, whichever protocol they speak.
//!
//! A bridge is a process of its own and an ordinary client of the API, so nothing that a plant
//! sends can stall or stop a voter, and a telemetry token is all the power it has.

mod aside;
mod chain;
mod dial;
mod elements;
mod isolation;
mod notebook;
mod owed;
mod reports;
mod session;
mod turbines;
mod writer;

use std::convert::Infallible;
use std::sync::LazyLock;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tidewatch_api_types::Role;
use tidewatch_api_types::{Identity, Status};
use tidewatch_client::{Client, ClientError};

pub use self::chain::Date;
pub use self::dial::dial;
pub use self::elements::{Elements, Sets};
pub use self::isolation::{IsolationReport, Outlets};
pub use self::notebook::Notebook;
pub use self::owed::Owed;
pub use self::reports::Reporter;
pub use self::turbines::{FleetIsolation, LOOK_EVERY, State, TurbineState, View, Watch, turbines};
pub use self::writer::{Change, SetChange, Writer, check_texts};

const RETRY: Duration = Duration::from_secs(1);
const REMIND_EVERY: Duration = Duration::from_secs(60);

/// Between looks while something waits for the node's answer.
pub const LOOK_SOON: Duration = Duration::from_millis(25);

/// The time that a bridge goes by. It starts from an hour, so that what came just before has a time too.
pub fn uptime() -> Duration {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed() + Duration::from_secs(3600)
}

/// Waits for the node. One that is down will be back, but one that refuses the token won't change
/// its mind.
pub fn wait_for(node: &Client, will_write: bool) -> Result<Status> {
    let mut backoff = Backoff::of("starting");
    let status = loop {
        match node.get("/v1/status") {
            Err(error @ ClientError::NoAnswer { .. }) => backoff.back_off(error.into()),
            answer => break answer?,
        }
    };
    let Identity { role, .. } = node.get("/v1/whoami")?;
    let may_write = matches!(role, Role::Telemetry | Role::Operator);
    ensure!(!will_write || may_write, "this needs a token that may write telemetry");
    Ok(status)
}

/// Starts `run` afresh after every failure.
pub fn for_ever(what: &str, mut run: impl FnMut() -> Result<Infallible>) -> ! {
    let mut backoff = Backoff::of(what);
    loop {
        let Err(error) = run();
        backoff.back_off(error);
    }
}

/// Failures that should pass. A lasting one is logged only once a minute.
struct Backoff<'a> {
    what: &'a str,
    told: Option<(String, Instant)>,
}

impl Backoff<'_> {
    fn of(what: &str) -> Backoff<'_> {
        Backoff { what, told: None }
    }

    fn back_off(&mut self, error: anyhow::Error) {
        self.tell(error);
        thread::sleep(RETRY);
    }

    fn tell(&mut self, error: anyhow::Error) {
        let error = format!("{error:#}");
        let is_news = |(last, at): &(_, Instant)| *last != error || at.elapsed() >= REMIND_EVERY;
        if self.told.as_ref().is_none_or(is_news) {
            tracing::warn!(error, "{} is held up, and will resume by itself", self.what);
            self.told = Some((error, Instant::now()));
        }
    }
}
