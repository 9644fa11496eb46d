//! Which path each of the node's links takes.

use tidewatch_api_types::{LAN, LinkPath, Paths, Uplink};
use tidewatch_mesh::{UplinkStatus, Via};
use tidewatch_node::Node;
use tidewatch_storage::folder::UplinkConfig;

pub(super) fn paths_of(node: &Node, configured: &[UplinkConfig]) -> Paths {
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
