//! A node closes its own roll calls for good once they are over, so that no change of keys or roles brings one back.
//! [`tidewatch_muster::RollCalls`] has the argument.

use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::Hash;
use tidewatch_ledger::Topic;
use tidewatch_muster::Saved;
use tidewatch_observed::{Action, Update, Value};
use tokio::time::{sleep, timeout};

use crate::api::declarations::{closing_key, folder, own_name};
use crate::api::{Api, Problem};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Time for a look, a proof and the way there and back, by satellite.
const CLOSING_WAIT: Duration = Duration::from_secs(4);

pub async fn close_roll_calls(api: Api) -> Result<(), Problem> {
    let own = api.node.with(|node, _, _| own_name(node)).await?;
    let folder = folder(&own, Topic::RollCalls);
    loop {
        crate::chores::next_turn(LOOK_EVERY).await;
        if api.node.telemetry().glance().view.is_some_and(|it| !it.keys(&folder, "", 1).is_empty())
        {
            // In a cut, or if the disk refuses, they are still due at the next look.
            let _ = api.close_what_is_over(&own).await;
        }
    }
}

impl Api {
    /// Waits a little for these to be closed, so that a revocation which follows an end does not overtake it.
    pub(in crate::api) async fn await_closing(&self, own: &str, ids: &[Hash]) {
        let closing = async {
            self.close_what_is_over(own).await?;
            let is_unclosed = |it: &Arc<Saved>| ids.contains(&it.id) && !it.is_closed;
            while self.declared(Topic::RollCalls).await?.all.iter().any(is_unclosed) {
                sleep(LOOK_EVERY / 10).await;
            }
            Ok::<_, Problem>(())
        };
        let _ = timeout(CLOSING_WAIT, closing).await;
    }

    async fn close_what_is_over(&self, own: &str) -> Result<(), Problem> {
        let is_unclosed = |it: &Saved| it.node == own && !it.is_closed;
        let found = self.declared_at_a_glance(Topic::RollCalls).await?;
        let roll_calls = found.roll_calls();
        if !found.all.iter().any(|it| is_unclosed(it) && roll_calls.is_over(it)) {
            return Ok(());
        }
        // The key that signed the end may have been revoked while this node was away.
        self.prove_latest().await?;
        let found = self.declared(Topic::RollCalls).await?;
        let roll_calls = found.roll_calls();
        let due = found.all.iter().filter(|it| is_unclosed(it) && roll_calls.is_over(it));
        let closed = Action::Set(Value::Text("closed".into()));
        let updates =
            Vec::from_iter(due.map(|it| Update { key: closing_key(it), action: closed.clone() }));
        if updates.is_empty() { Ok(()) } else { self.save_own(updates).await }
    }
}
