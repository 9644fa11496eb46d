//! What `/v1/status` and `/metrics` say of the voting thread, even while that is stuck.
//!
//! They are asked most when something is wrong. So the thread gets a moment to speak for itself,
//! and otherwise its last word stands in, though never for long as `live`.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tidewatch_fleet::{Hash, Now, Rules, Timestamp};
use tidewatch_host::meters::Meters;
use tidewatch_node::{Node, State, Status};
use tidewatch_storage::folder::UplinkConfig;
use tokio::time::timeout;

use super::{Api, Paths};
use crate::chores::next_turn;
use crate::runtime::{Stopped, need_to_upgrade};

/// Many ticks, so that a node which is merely busy answers with what it holds now.
pub const WAIT_MAX: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A last word of `live` may rest on evidence that was 25 s old, and the promise is 30. After a
/// pause of three seconds the node itself takes all its evidence for void.
const LIVE_FOR: Duration = Duration::from_secs(4);

#[derive(Clone)]
pub struct Vitals {
    pub status: Status,
    pub now: Now,
    pub fleet: Hash,
    /// A node can be live before the first head after a stall, and then has its time from the rounds.
    pub agreed_time: Timestamp,
    pub lockouts: usize,
    pub convictions: usize,
    pub must_upgrade: Option<String>,
    pub rules: Rules,
    pub paths: Arc<Paths>,
}

#[derive(Default)]
pub struct Last(Mutex<Option<(Instant, Vitals)>>);

impl Vitals {
    fn of(node: &Node, now: Now, meters: &Meters, uplinks: &[UplinkConfig]) -> Vitals {
        let (ledger, status) = (node.ledger(), node.status(now));
        let is_live = status.state == tidewatch_node::State::Live;
        Vitals {
            status,
            now,
            fleet: ledger.fleet(),
            agreed_time: if is_live { node.time_reached(now) } else { ledger.agreed_time() },
            lockouts: ledger.lockouts().count(),
            convictions: ledger.convictions(),
            must_upgrade: need_to_upgrade(node, meters),
            rules: node.latest_roster().rules,
            paths: super::paths::paths_of(node, uplinks).into(),
        }
    }

    fn aged(mut self, age: Duration) -> Vitals {
        self.now.wall = self.now.wall.after(age);
        if age > LIVE_FOR {
            self.status.voting = false;
            if self.status.state == State::Live {
                self.status.state = State::Isolated;
            }
        }
        self
    }
}

pub async fn vitals(api: &Api) -> Result<Vitals, Stopped> {
    loop {
        if let Ok(vitals) = timeout(WAIT_MAX, ask(api)).await {
            return vitals;
        }
        // There is none only before the thread's first step.
        if let Some((taken, last)) = api.vitals.0.lock().expect("no holder panics").clone() {
            return Ok(last.aged(taken.elapsed()));
        }
    }
}

/// Keeps the last word recent.
pub async fn follow(api: Api) {
    while ask(&api).await.is_ok() {
        next_turn(LOOK_EVERY).await;
    }
}

async fn ask(api: &Api) -> Result<Vitals, Stopped> {
    let (handle, uplinks, asked) = (api.node.clone(), api.uplinks.clone(), Instant::now());
    let vitals =
        api.node.with(move |node, now, _| Vitals::of(node, now, handle.meters(), &uplinks)).await?;
    *api.vitals.0.lock().expect("no holder panics") = Some((asked, vitals.clone()));
    Ok(vitals)
}
