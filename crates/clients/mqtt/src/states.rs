//! Retained topics that say how things stand now, and say "unknown" once the bridge can't.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;
use tidewatch_api_types::Time;
use tidewatch_bridge::{FleetIsolation, LOOK_EVERY, TurbineState, Watch};
use tidewatch_ledger::canonical;

use super::broker::{Broker, Delivery, KEEP_ALIVE, OnDisconnect};

/// A broker that crashes sends no wills, and may come back with what it had retained. So a state
/// lasts only this long, and is said again several times within it.
const STATE_LIFE: Duration = KEEP_ALIVE.saturating_mul(2);
const REPEAT_EVERY: Duration = Duration::from_secs(STATE_LIFE.as_secs() / 3);

#[derive(Serialize)]
struct Notice<T> {
    #[serde(flatten)]
    state: T,
    valid_until: Option<Time>,
}

pub fn publish_turbine(
    watch: &Watch,
    broker: &Broker,
    prefix: &str,
    turbine: &str,
) -> Result<Infallible> {
    let (job, topic) = (format!("state-{}", canonical(turbine)), format!("{prefix}{turbine}"));
    retain(broker, &job, &topic, TurbineState::unknown(turbine), || watch.state(turbine))
}

/// An isolation report turns unknown with no decision, so whoever follows decisions needs this too.
pub fn publish_isolation(watch: &Watch, broker: &Broker, topic: &str) -> Result<Infallible> {
    retain(broker, "out-isolation", topic, FleetIsolation::default(), || watch.fleet_isolation())
}

/// A connection has one will, so each topic has a connection. The broker itself then says
/// `unknown` for a bridge that has died, hung or been cut off.
fn retain<T: Serialize + PartialEq>(
    broker: &Broker,
    job: &str,
    topic: &str,
    unknown: T,
    look: impl Fn() -> T,
) -> Result<Infallible> {
    let payload = serde_json::to_vec(&Notice { state: unknown, valid_until: None })?;
    let session = broker.connect(job, OnDisconnect::Retain { topic, payload })?;
    loop {
        let (state, said) = (&look(), Instant::now());
        let notice = Notice { state, valid_until: Some(Time(jiff::Timestamp::now() + STATE_LIFE)) };
        let delivery = Delivery::Retained(STATE_LIFE.as_secs() as u32);
        session.deliver(topic, serde_json::to_vec(&notice)?, delivery)?;
        while said.elapsed() < REPEAT_EVERY && look() == *state {
            session.messages(LOOK_EVERY / 2)?;
        }
    }
}
