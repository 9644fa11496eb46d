//! Which path each of the node's links takes.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use tidewatch_mesh::{UplinkStatus, Via};
use tidewatch_node::Node;
use utoipa::ToSchema;

use crate::folder::UplinkConfig;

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

impl Paths {
    pub(super) fn of(node: &Node, configured: &[UplinkConfig]) -> Paths {
        let mesh = node.mesh();
        let name =
            |at: usize| configured.get(at).map_or("default-route", UplinkConfig::name).to_owned();
        let uplink = |(at, it): (usize, UplinkStatus)| Uplink {
            name: name(at),
            in_use: it.is_in_use,
            works: it.works,
            metered: it.is_metered,
            seen_at: it.seen_at,
            behind_nat: it.is_behind_nat,
        };
        let link = |peer| {
            let path = mesh.path(peer)?;
            Some(LinkPath {
                member: node.latest_roster().get(peer)?.name.clone(),
                via: if let Via::Uplink(at) = path.via { name(at.into()) } else { LAN.into() },
                address: path.address,
                round_trip_ms: mesh.round_trip(peer).map(|it| it.as_millis() as u64),
                silent: !mesh.responsive().contains(peer),
                black_hole: mesh.is_black_hole(peer),
            })
        };
        Paths {
            uplinks: mesh.uplinks().into_iter().enumerate().map(uplink).collect(),
            links: mesh.neighbours().iter().filter_map(link).collect(),
            platforms_behind_nat: mesh.behind_nat().len(),
        }
    }
}
