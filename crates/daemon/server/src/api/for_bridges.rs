//! What a bridge needs beside the lockouts, to tell whether a plant's isolation report is news.

use tidewatch_api_types::ForBridges;
use tidewatch_fleet::Now;
use tidewatch_node::Node;

pub(super) fn for_bridges(node: &Node, now: Now) -> ForBridges {
    let age = node.proven().map(|at| now.uptime.saturating_sub(at));
    ForBridges {
        proof_age_ms: age.map(|it| it.as_millis() as u64 + 1),
        time: now.wall.max(node.ledger().agreed_time()).into(),
        plants: node.ledger().plants().map(|all| all.cloned().collect()),
        retracted: node.ledger().bars().map(|(turbine, _)| turbine.clone()).collect(),
    }
}
