//! What each member says of its own machine, for those ashore.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Timestamp;
use utoipa::ToSchema;

use crate::Time;

/// How long before the end of the API's certificate people are warned.
pub const CERTIFICATE_NOTICE: Duration = Duration::from_secs(14 * 86_400);

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct FleetHealth {
    /// This node's time, from which ages count.
    pub time: Time,
    /// Every active member.
    pub members: Vec<MemberHealth>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct MemberHealth {
    pub name: String,
    /// Whether this node hears it now. If not, its report may be outdated.
    pub reachable: bool,
    /// Its last. Null until one has come, and for a release before 0.4.0.
    pub report: Option<HealthReport>,
    /// What someone should see to, in words: by that report, by the lack of one, and by how this node hears the member.
    pub concerns: Vec<String>,
}

/// A member's own word, which nobody checks. A later release may add fields.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HealthReport {
    pub time: Time,
    pub release: String,
    pub must_upgrade: bool,
    pub disk_free_bytes: Option<u64>,
    pub disk_size_bytes: Option<u64>,
    pub disk_failed: bool,
    /// Its clock less the fleet's time. 0 unless the node can tell that they differ.
    pub clock_lead_s: i64,
    /// The names of the uplinks that it uses, and of those that do not work.
    pub uplinks: Vec<String>,
    pub uplinks_down: Vec<String>,
    /// What it has measured its downlink to carry.
    pub down_kbit: u64,
    /// How many bridges have ever reported to it.
    pub bridges: usize,
    /// The first 8 of those that have stopped reporting, or lack a connection for one of their turbines.
    pub bridges_down: Vec<String>,
    /// The first 8 notifiers that have stopped reporting, or whose posts fail, by the names of their tokens.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub notifiers_down: Vec<String>,
    /// When the certificate that its API serves expires.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub certificate_end: Option<Time>,
    /// Another machine has written with its key.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_twin: bool,
}

impl HealthReport {
    pub fn concerns(&self) -> Vec<String> {
        let disk = self.disk_free_bytes.zip(self.disk_size_bytes);
        let is_low = disk.is_some_and(|(free, size)| free < (size / 10).max(1 << 30));
        let left = self.certificate_end.map(|it| Timestamp::from(it).since(self.time.into()));
        let own = [
            (self.has_twin, "another machine uses its key"),
            (left.is_some_and(|it| it.is_zero()), "certificate has expired"),
            (
                left.is_some_and(|it| !it.is_zero() && it < CERTIFICATE_NOTICE),
                "certificate expires within two weeks",
            ),
            (self.must_upgrade, "must be upgraded"),
            (self.disk_failed, "disk has failed"),
            (is_low, "disk is low"),
            (self.clock_lead_s > 0, "clock is fast"),
            (self.clock_lead_s < 0, "clock is slow"),
        ];
        let own = own.into_iter().filter(|it| it.0).map(|it| it.1.into());
        let uplinks = self.uplinks_down.iter().map(|it| format!("uplink {it} is down"));
        own.chain(uplinks)
            .chain(self.bridges_down.iter().map(|it| format!("bridge {it} is down")))
            .chain(self.notifiers_down.iter().map(|it| format!("notifier {it} can't page")))
            .collect()
    }
}
