//! The fleet from shore: each node's release, disk, clock, link and bridges, as observed state.
//!
//! Vessels only dial out, so nothing ashore can scrape them. A node's report goes to every member, though, and most
//! fleets pay by the gigabyte. So nodes report only while someone looks: a read asks the fleet to, for a week. They then
//! report each hour, and within a minute of a change that matters. Nothing that is decided depends on a report.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tidewatch_api_types::{FleetHealth, HealthReport, Listening, MemberHealth, Uplink};
use tidewatch_fleet::Timestamp;
use tidewatch_host::release;
use tidewatch_observed::{Action, Content, Update, Value, View};
use tokio::time::{Instant, sleep};

use super::extract::{Json, Query};
use super::freshness::{Staleness, Tense};
use super::observed::aside;
use super::vitals::{Vitals, vitals};
use super::{Api, Link, Problem};
use crate::runtime::Sender;

/// After the node's name. It is not urgent, so a node with interests takes it on its period.
pub(super) const REPORT: &str = "$health";
/// Until when reports are wanted, in milliseconds. Any member may write or delete it.
const WANTED: &str = "fleet/$health-wanted";
const WANTED_FOR: Duration = Duration::from_secs(7 * 24 * 3600);
const REPORT_EVERY: Duration = Duration::from_secs(3600);
/// So a bridge that flaps costs no more than this. It also spaces a node's requests.
const WRITES_APART: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_secs(10);
/// A bridge reports each second.
const BRIDGE_SILENT_AFTER: Duration = Duration::from_secs(10);
const BRIDGES_MAX: usize = 256;
const BRIDGES_NAMED_MAX: usize = 8;

#[derive(Default)]
pub struct Health {
    /// When each last reported, and whether it had a connection for all its turbines.
    bridges: Mutex<BTreeMap<String, (Instant, bool)>>,
    /// When this node last asked the fleet to report.
    asked: Mutex<Option<Instant>>,
}

impl Health {
    pub fn note_bridge(&self, told: &Listening) {
        let mut bridges = self.bridges.lock().expect("no holder panics");
        if bridges.len() < BRIDGES_MAX || bridges.contains_key(&told.bridge) {
            let is_connected = told.turbines.iter().all(|it| it.connection.is_some());
            bridges.insert(told.bridge.clone(), (Instant::now(), is_connected));
        }
    }

    fn may_ask(&self) -> bool {
        let mut asked = self.asked.lock().expect("no holder panics");
        let is_due = asked.is_none_or(|it| it.elapsed() >= WRITES_APART);
        *asked = if is_due { Some(Instant::now()) } else { *asked };
        is_due
    }
}

fn register(view: &View, key: &str) -> Option<Value> {
    let Content::Register(value) = view.get(key)?.content else { return None };
    Some(value)
}

fn wanted_until(view: &View) -> Option<Timestamp> {
    let Value::Int(millis) = register(view, WANTED)? else { return None };
    millis.try_into().ok().map(Timestamp)
}

async fn write(api: &Api, key: String, value: Value) -> Result<(), Problem> {
    let sender = Sender { token: REPORT.into(), key: None, ticket: None };
    let batch = || Ok::<_, Problem>((vec![Update { key, action: Action::Set(value) }], None));
    api.node.telemetry().write(sender, batch).await.map(drop)
}

fn own_report(
    api: &Api,
    Vitals { status, must_upgrade, paths, .. }: &Vitals,
    time: Timestamp,
) -> HealthReport {
    let uplinks = |is: fn(&&Uplink) -> bool| {
        paths.uplinks.iter().filter(is).map(|it| it.name.clone()).collect()
    };
    let bridges = api.health.bridges.lock().expect("no holder panics");
    let down = bridges
        .iter()
        .filter(|(_, (at, is_connected))| !is_connected || at.elapsed() > BRIDGE_SILENT_AFTER);
    let (disk_free_bytes, disk_size_bytes) = api.history.disk_bytes().unzip();
    HealthReport {
        time: time.into(),
        release: release::running().name.into(),
        must_upgrade: must_upgrade.is_some(),
        disk_free_bytes,
        disk_size_bytes,
        disk_failed: status.disk_failure.is_some(),
        clock_lead_s: status.clock_step.map_or(0, |it| it.lead_s),
        uplinks: uplinks(|it| it.in_use),
        uplinks_down: uplinks(|it| it.works == Some(false)),
        down_kbit: Link::from(&status.link).down.capacity_kbit,
        bridges: bridges.len(),
        bridges_down: down.take(BRIDGES_NAMED_MAX).map(|it| it.0.clone()).collect(),
    }
}

/// Reports for as long as that is wanted. Until someone has asked, it only looks up one key.
pub(super) async fn report(api: Api) -> Result<(), Problem> {
    let mut last: Option<(Instant, Vec<String>)> = None;
    loop {
        sleep(LOOK_EVERY).await;
        let glance = api.node.telemetry().glance();
        let view = glance.view.filter(|_| glance.progress.has_caught_up);
        let Some(until) = view.and_then(|it| wanted_until(&it)) else { continue };
        let time = api.node.with(|node, now, _| node.time_reached(now)).await?;
        let vitals = vitals(&api).await?;
        let report = own_report(&api, &vitals, time);
        let concerns = report.concerns();
        let is_due = last.as_ref().is_none_or(|(at, told)| {
            at.elapsed() >= if *told == concerns { REPORT_EVERY } else { WRITES_APART }
        });
        if is_due && time < until && vitals.status.has_been_live {
            let text = serde_json::to_string(&report).map_err(Problem::invalid)?;
            if write(&api, format!("{}/{REPORT}", vitals.status.name), Value::Text(text))
                .await
                .is_ok()
            {
                last = Some((Instant::now(), concerns));
            }
        }
    }
}

/// Any member can write anything as its report. One that can't be read, or is dated ahead, counts as none.
fn report_of(view: &View, member: &str, now: Timestamp) -> Option<HealthReport> {
    let Value::Text(text) = register(view, &format!("{member}/{REPORT}"))? else { return None };
    let is_a_release = |it: &str| {
        it.len() <= 32 && it.bytes().all(|c| c.is_ascii_alphanumeric() || b".+-".contains(&c))
    };
    let report = serde_json::from_str::<HealthReport>(&text).ok();
    report.filter(|it| is_a_release(&it.release) && it.time <= now.after(REPORT_EVERY).into())
}

async fn gather(api: &Api, staleness: Staleness) -> Result<FleetHealth, Problem> {
    let look = api.read(Tense::Past, staleness, |node, status, now| {
        let members = node.ledger().roster().all_active();
        let (in_reach, me) = (node.in_reach(now), node.me());
        let members = members.map(|(id, it)| (it.name.clone(), id == me || in_reach.contains(id)));
        Ok((Vec::from_iter(members), node.fleet_time(now), status.has_been_live))
    });
    let (members, now, has_been_live) = look.await?;
    let view = api.node.telemetry().glance().view;
    let until = view.as_deref().and_then(wanted_until);
    if has_been_live && until < Some(now.after(WANTED_FOR / 2)) && api.health.may_ask() {
        // A task of its own, since the disk may hang.
        let (api, until) = (api.clone(), Value::Int(now.after(WANTED_FOR).0 as i64));
        tokio::spawn(async move { write(&api, WANTED.into(), until).await });
    }
    aside(move || {
        let health = |(name, reachable): (String, bool)| {
            let report = view.as_ref().and_then(|view| report_of(view, &name, now));
            let mut concerns = report.as_ref().map_or(Vec::new(), HealthReport::concerns);
            // A node whose disk has failed can't say so.
            let is_overdue =
                report.as_ref().is_some_and(|it| now.since(it.time.into()) > 2 * REPORT_EVERY);
            concerns.extend((is_overdue && reachable).then(|| "its report is overdue".into()));
            MemberHealth { name, reachable, report, concerns }
        };
        FleetHealth { time: now.into(), members: members.into_iter().map(health).collect() }
    })
    .await
}

/// What each member last said of its release, disk, clock, link and bridges.
///
/// A read asks the fleet to report for the next week, so the first may have no reports. Read again in a minute.
#[utoipa::path(
    get, path = "/v1/members/health", tag = "fleet", params(Staleness),
    responses((status = OK, body = FleetHealth)),
)]
pub async fn health(
    State(api): State<Api>,
    Query(staleness): Query<Staleness>,
) -> Result<Json<FleetHealth>, Problem> {
    gather(&api, staleness).await.map(Json)
}

/// The same for Prometheus. Unlike `/metrics` it names members, so it needs a token.
#[utoipa::path(
    get, path = "/v1/members/metrics", tag = "fleet", params(Staleness),
    responses((status = OK, body = String, content_type = "text/plain")),
)]
pub async fn member_metrics(
    State(api): State<Api>,
    Query(staleness): Query<Staleness>,
) -> Result<impl IntoResponse, Problem> {
    let fleet = gather(&api, staleness).await?;
    let text = aside(move || as_metrics(&fleet)).await?;
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text))
}

fn as_metrics(FleetHealth { time, members }: &FleetHealth) -> String {
    let mut registry = Registry::with_prefix("tidewatch_member");
    let mut add = |name: &str, help: &str, value: &dyn Fn(&MemberHealth) -> Option<f64>| {
        let family = Family::<_, Gauge<f64, AtomicU64>>::default();
        for (member, value) in members.iter().filter_map(|it| Some((it, value(it)?))) {
            let release = member
                .report
                .iter()
                .filter(|_| name == "release")
                .map(|it| ("release", it.release.clone()));
            let labels =
                Vec::from_iter([("member", member.name.clone())].into_iter().chain(release));
            family.get_or_create(&labels).set(value);
        }
        registry.register(name, help, family);
    };
    add("reachable", "1 while this node hears the member", &|it| Some(it.reachable.into()));
    add("concerns", "What someone should see to", &|it| {
        it.report.as_ref().map(|_| it.concerns.len() as f64)
    });
    let mut reported = |name, help, value: &dyn Fn(&HealthReport) -> Option<f64>| {
        add(name, help, &|it| value(it.report.as_ref()?));
    };
    let age = |it: &HealthReport| Timestamp::from(*time).since(it.time.into()).as_secs_f64();
    reported("report_age_seconds", "Since the member made the report that these are from", &|it| {
        Some(age(it))
    });
    reported("release", "1 for the release that it runs", &|_| Some(1.));
    reported("disk_free_bytes", "Space left for its data", &|it| Some(it.disk_free_bytes? as f64));
    reported("clock_lead_seconds", "Its clock less the fleet's time", &|it| {
        Some(it.clock_lead_s as f64)
    });
    reported("downlink_bits_per_second", "What its downlink carries", &|it| {
        Some(it.down_kbit as f64 * 1e3)
    });
    reported("bridges", "Bridges that have reported since it started", &|it| {
        Some(it.bridges as f64)
    });
    reported("bridges_down", "Of those, up to 8", &|it| Some(it.bridges_down.len() as f64));
    let mut text = String::new();
    prometheus_text::encode(&mut text, &registry).expect("a string takes any text");
    text
}
