//! The paths that a scenario's nodes have, and what the fleet must manage when they change.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::FaultSpec;
use super::groups::Groups;
use crate::Seconds;
use crate::fault::{Action, Fault};
use crate::net::{Profile, wiring};

/// A scenario's `[network]`. With one, each node has a network namespace of its own.
#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct NetworkSpec {
    second_uplink: Option<SecondUplink>,
    /// Faults that are done before any node starts.
    pub at_first: Vec<FaultSpec>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct SecondUplink {
    nodes: String,
    link: Option<Profile>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Network {
    pub with_second_uplinks: Vec<usize>,
    pub second_link: Profile,
}

/// What must hold in one phase, in seconds from its start. `Nodes` are names, and then numbers.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Goal<Nodes = Vec<usize>> {
    pub nodes: Nodes,
    /// From then on, each of them is live at the fleet's order.
    pub live_in: Option<Seconds>,
    /// By then, one of them has the verdict on something that it proposed in this phase.
    pub deciding_in: Option<Seconds>,
    /// From the later of those on, their p99s are within this factor of those of the phase `calm`.
    pub times_calm: Option<f64>,
}

impl Goal<String> {
    pub(super) fn plan(&self, groups: &Groups) -> Result<Goal> {
        let Self { live_in, deciding_in, times_calm, .. } = *self;
        Ok(Goal { nodes: groups.named(&self.nodes)?.concat(), live_in, deciding_in, times_calm })
    }
}

impl NetworkSpec {
    pub fn plan(&self, groups: &Groups, link: Profile) -> Result<Network> {
        let Some(second) = &self.second_uplink else { return Ok(Network::default()) };
        let with_second_uplinks = groups.named(&second.nodes)?.concat();
        Ok(Network { with_second_uplinks, second_link: second.link.unwrap_or(link) })
    }
}

/// How often the node's first uplink gets a new address.
pub fn address_changes(faults: &[(Seconds, Fault)], node: usize) -> usize {
    let changes =
        |fault: &Fault| matches!(fault.action, Action::Rewire(it) if it.changes_address());
    faults.iter().filter(|(_, fault)| changes(fault) && fault.hits(node)).count()
}

pub(super) fn check(faults: &[(Seconds, Fault)], nodes: usize, has_network: bool) -> Result<()> {
    let any = |is_one: fn(&Action) -> bool| faults.iter().any(|(_, fault)| is_one(&fault.action));
    if !has_network {
        ensure!(!any(|it| matches!(it, Action::Rewire(_))), "a change of path needs a `[network]`");
        return Ok(());
    }
    ensure!(nodes <= wiring::NODES_MAX, "a `[network]` holds {} nodes", wiring::NODES_MAX);
    ensure!(
        (0..nodes).all(|node| address_changes(faults, node) < wiring::ADDRESSES_MAX),
        "a node can have only {} addresses in one run",
        wiring::ADDRESSES_MAX
    );
    let has_lans = any(|it| matches!(it, Action::Rewire(wiring::Rewiring::Lan { .. })));
    ensure!(
        !(has_lans && any(|it| matches!(it, Action::Cut(_)))),
        "a LAN could bridge a cut. Take uplinks down instead"
    );
    Ok(())
}
