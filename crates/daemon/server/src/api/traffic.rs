//! What a node takes of others' telemetry, and what its link has carried this month.

use std::time::Duration;

use tidewatch_api_types::Traffic;
use tidewatch_host::clock;
use tidewatch_host::files;
use tidewatch_observed::Interests;
use tokio::task::spawn_blocking;
use tokio::time::Instant;
use tracing::warn;

use super::{Api, Problem, Time};
use crate::month::Month;

const COUNT_EVERY: Duration = Duration::from_secs(2);
/// A place in the grid of a large fleet takes about a third of this, whatever telemetry is left out.
const FRUGAL_BELOW_GB: f64 = 500.0;
/// A stop or a crash forgets no more of the count than this.
const SAVE_EVERY: Duration = Duration::from_secs(60);
/// Of IPv4 and UDP.
const HEADER_BYTES: u64 = 28;

/// Tells the replica what is wanted, and then keeps the month's count.
pub(super) async fn govern(
    api: Api,
    interests: Interests,
    budget_gb: Option<f64>,
) -> Result<(), Problem> {
    let telemetry = api.node.telemetry();
    for prefix in telemetry.with(|replica, _, _| replica.set_interests(interests)).await? {
        warn!(
            "no member writes keys that begin with {prefix:?}, which config.toml names as an interest"
        );
    }
    let is_frugal = budget_gb.is_some_and(|it| it < FRUGAL_BELOW_GB);
    api.node.with(move |node, _, _| node.set_frugal(is_frugal)).await?;
    let (path, budget_bytes) = (api.folder.traffic_path(), budget_gb.map(|it| it * 1e9));
    let saved = path.clone();
    let read = spawn_blocking(move || {
        let month =
            saved.exists().then(|| files::read_json::<Month>(&saved, "a count of traffic"))?;
        month.inspect_err(|error| warn!("this month's count begins afresh: {error:#}")).ok()
    });
    let mut month = read.await.ok().flatten().unwrap_or_default();
    let (mut counted, mut counted_at, mut saved_at) = (0, Instant::now(), Instant::now());
    loop {
        let (meters, now) = (api.node.meters(), Time::from(clock::wall()).0);
        let packets = meters.packets_sent.get() + meters.packets_received.get();
        let total = meters.bytes_sent.get() + meters.bytes_received.get() + HEADER_BYTES * packets;
        let on_lans = meters.lan_bytes.get() + HEADER_BYTES * meters.lan_packets.get();
        let total = total.saturating_sub(on_lans).max(counted);
        month.count(now, total - counted, counted_at.elapsed(), budget_bytes);
        (counted, counted_at) = (total, Instant::now());
        api.traffic.send_replace(Traffic {
            used_bytes: month.used_bytes,
            forecast_bytes: month.forecast_bytes(now),
            budget_bytes: budget_bytes.map(|it| it as u64),
        });
        let is_over = month.must_hold_back();
        telemetry.with(move |replica, _, _| replica.set_over_budget(is_over)).await?;
        if saved_at.elapsed() >= SAVE_EVERY {
            let (path, month) = (path.clone(), month.clone());
            // A disk that fails is reported by the logs, which need it more.
            let _ = spawn_blocking(move || files::write_json(&path, &month)).await;
            saved_at = Instant::now();
        }
        crate::chores::next_turn(COUNT_EVERY).await;
    }
}
