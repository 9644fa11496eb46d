//! Interests by farm: some nodes take their own farm's telemetry live, and the rest on a period.

use std::fs;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::Seconds;
use crate::fleet::Fleet;
use crate::record::Probe;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Farms {
    /// In each farm, in the roster's order. The vessels are dealt out among the farms.
    pub platforms: std::num::NonZeroUsize,
    pub taken_by: Takers,
    pub period_s: u32,
    /// Of each vessel.
    pub monthly_gb: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Takers {
    Vessels,
    All,
}

impl Farms {
    pub fn is_live(&self, fleet: &Fleet, reader: usize, author: usize) -> bool {
        let platforms = fleet.nodes.partition_point(|node| !node.vessel);
        let farm = |node: usize| match node < platforms {
            true => node / self.platforms,
            false => node % platforms.div_ceil(self.platforms.get()),
        };
        !self.has_interests(fleet, reader) || farm(reader) == farm(author)
    }

    /// By then a batch that is taken on a period must have arrived.
    pub fn patience(&self) -> Seconds {
        Seconds::from(self.period_s) + Probe::PATIENCE
    }

    pub fn configure(&self, fleet: &Fleet) -> Result<()> {
        let nodes = 0..fleet.nodes.len();
        for reader in nodes.clone().filter(|&it| self.has_interests(fleet, it)) {
            let own = nodes.clone().filter(|&author| self.is_live(fleet, reader, author));
            let own = Vec::from_iter(own.map(|it| fleet.nodes[it].name.clone()));
            let (path, period_s) = (fleet.nodes[reader].dir.join("config.toml"), self.period_s);
            let mut config: toml::Table = fs::read_to_string(&path)?.parse()?;
            config.extend(toml::toml! {
                interests = { farms = ["own"], period_s = period_s }
                farms = { own = own }
            });
            let budget = self.monthly_gb.filter(|_| fleet.nodes[reader].vessel);
            config.extend(budget.map(|it| ("monthly_gb".into(), it.into())));
            fs::write(path, config.to_string())?;
        }
        Ok(())
    }

    fn has_interests(&self, fleet: &Fleet, node: usize) -> bool {
        self.taken_by == Takers::All || fleet.nodes[node].vessel
    }
}
