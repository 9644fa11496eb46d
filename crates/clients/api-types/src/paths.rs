//! Which path each of a node's links takes.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What stands for all LANs, where an uplink's name would.
pub const LAN: &str = "lan";

#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
pub struct Paths {
    /// In the operator's order.
    pub uplinks: Vec<Uplink>,
    /// One for each neighbour.
    pub links: Vec<LinkPath>,
    /// How many of the fleet's platforms say that they take no calls.
    pub platforms_behind_nat: usize,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Uplink {
    /// Its interface, or `uplink` if the configuration names none.
    pub name: String,
    pub in_use: bool,
    /// Whether members answer by it. A standby is tried every 15 minutes. Null until it has been.
    pub works: Option<bool>,
    pub metered: bool,
    /// Where neighbours last saw its packets come from.
    #[schema(value_type = Vec<String>)]
    pub seen_at: Vec<SocketAddr>,
    /// A NAT or a firewall keeps calls out, so the node dials out.
    pub behind_nat: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct LinkPath {
    pub member: String,
    /// The name of an uplink, or `lan`.
    pub via: String,
    /// Of the far end.
    #[schema(value_type = String)]
    pub address: SocketAddr,
    pub round_trip_ms: Option<u64>,
    /// Nothing has come for about two seconds.
    pub silent: bool,
    /// The path loses large packets, so they are sent in pieces if the neighbour can join those.
    pub black_hole: bool,
}
