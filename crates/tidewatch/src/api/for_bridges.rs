//! What a bridge needs beside the lockouts, to tell whether a plant's word is news.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Now;
use tidewatch_node::Node;
use utoipa::ToSchema;

use super::Time;

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct ForBridges {
    /// The answer has all that any node had called final so long before it. Null until the node has been live.
    pub proof_age_ms: Option<u64>,
    /// The later of the node's clock and the fleet's agreed time.
    pub time: Time,
    /// The turbines with a retraction that nothing has answered, whether or not they are locked out.
    pub retracted: BTreeSet<String>,
}

impl ForBridges {
    pub(super) fn of(node: &Node, now: Now) -> ForBridges {
        let age = node.proven().map(|at| now.uptime.saturating_sub(at));
        ForBridges {
            proof_age_ms: age.map(|it| it.as_millis() as u64 + 1),
            time: now.wall.max(node.ledger().agreed_time()).into(),
            retracted: node.ledger().bars().map(|(turbine, _)| turbine.clone()).collect(),
        }
    }
}
