//! The fleet from shore: each node's release, disk, clock, link and bridges, as observed state.
//!
//! Vessels only dial out, so nothing ashore can scrape them. A node's report goes to every member, though, and most
//! fleets pay by the gigabyte. So nodes report only while someone looks: a read asks the fleet to, for a week. They then
//! report each hour, and within a minute of a change that matters. Nothing that is decided depends on a report.
//!
//! A node whose disk has failed can't write a report. So the reader adds concerns of its own, for a member that is silent.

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
use tidewatch_api_types::{FleetHealth, HealthReport, MemberHealth, Uplink};
use tidewatch_fleet::Timestamp;
use tidewatch_host::release;
use tidewatch_observed::{Action, Content, Update, Value, View};
use tokio::time::{Instant, sleep};

use super::companions::Kind;
use super::extract::{Json, Query};
use super::freshness::{Staleness, Tense};
use super::observed::aside;
use super::vitals::{Vitals, vitals};
use super::{Api, Link, Problem};
use crate::runtime::Sender;

/// After the node's name. It is not urgent, so a node with interests takes it on its period.
const REPORT: &str = "$health";
/// A copy of the report at which the concerns last changed. Its name makes it urgent, so every node takes it live.
const URGENT_REPORT: &str = "$health-alarms";
/// Until when reports are wanted, in milliseconds. Any member may write it, and a client may delete it.
const WANTED: &str = "fleet/$health-wanted";
const WANTED_FOR: Duration = Duration::from_secs(7 * 24 * 3600);
const REPORT_EVERY: Duration = Duration::from_secs(3600);
/// So a bridge that flaps costs no more than this. It also spaces a node's requests.
const WRITES_APART: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_secs(10);
const NAMED_MAX: usize = 8;

#[derive(Default)]
pub struct Health {
    /// When this node last asked the fleet to report.
    asked: Mutex<Option<Instant>>,
}

impl Health {
    fn may_ask(&self) -> bool {
        let mut asked = self.asked.lock().expect("no holder panics");
        let is_due = asked.is_none_or(|it| it.elapsed() >= WRITES_APART);
        *asked = if is_due { Some(Instant::now()) } else { *asked };
        is_due
    }
}

/// Whether a client's update would forge a report, or keep the node from asking for reports.
pub(super) fn is_reserved(Update { key, action }: &Update) -> bool {
    match key.split_once('/') {
        Some(("fleet", _)) => key == WANTED && !matches!(action, Action::Delete),
        Some((_, path)) => [REPORT, URGENT_REPORT].contains(&path),
        None => false,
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

async fn write(api: &Api, updates: Vec<Update>) -> Result<(), Problem> {
    let sender = Sender { token: REPORT.into(), key: None, ticket: None };
    api.node.telemetry().write(sender, || Ok::<_, Problem>((updates, None))).await.map(drop)
}

async fn ask_for_reports(api: Api, until: Timestamp) {
    let update = |action| vec![Update { key: WANTED.into(), action }];
    let ask = || write(&api, update(Action::Set(Value::Int(until.0 as i64))));
    // An earlier release let a client make the key a counter or a set.
    if ask().await.is_err()
        && let Err(why) = write(&api, update(Action::Delete)).await.and(ask().await)
    {
        tracing::warn!("can't ask the fleet for reports of its health: {why}");
    }
}

fn own_report(
    api: &Api,
    Vitals { status, must_upgrade, paths, .. }: &Vitals,
    time: Timestamp,
) -> HealthReport {
    let uplinks = |is: fn(&&Uplink) -> bool| {
        paths.uplinks.iter().filter(is).map(|it| it.name.clone()).collect()
    };
    let (bridges, bridges_down) = api.companions.of(Kind::Bridge);
    let (_, notifiers_down) = api.companions.of(Kind::Notifier);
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
        bridges,
        bridges_down: bridges_down.into_iter().take(NAMED_MAX).collect(),
        notifiers_down: notifiers_down.into_iter().take(NAMED_MAX).collect(),
        certificate_end: api.certificate_end.map(Into::into),
        has_twin: api.node.telemetry().glance().progress.has_twin,
    }
}

/// Reports for as long as that is wanted. Until someone has asked, it only looks up one key.
pub(super) async fn report(api: Api) -> Result<(), Problem> {
    let mut last: Option<(Instant, Vec<String>)> = None;
    loop {
        sleep(LOOK_EVERY).await;
        let glance = api.node.telemetry().glance();
        let Some(view) = glance.view.filter(|_| glance.progress.has_caught_up) else { continue };
        let Some(until) = wanted_until(&view) else { continue };
        let time = api.node.with(|node, now, _| node.time_reached(now)).await?;
        let vitals = vitals(&api).await?;
        let report = own_report(&api, &vitals, time);
        let concerns = report.concerns();
        let is_due = last.as_ref().is_none_or(|(at, told)| {
            at.elapsed() >= if *told == concerns { REPORT_EVERY } else { WRITES_APART }
        });
        if is_due && time < until && vitals.status.has_been_live {
            let text = serde_json::to_string(&report).map_err(Problem::invalid)?;
            let name = &vitals.status.name;
            let urgent = report_at(&view, name, URGENT_REPORT, time);
            let is_news = urgent.is_none_or(|it| it.concerns() != concerns);
            let updates =
                [REPORT].into_iter().chain(is_news.then_some(URGENT_REPORT)).map(|path| Update {
                    key: format!("{name}/{path}"),
                    action: Action::Set(Value::Text(text.clone())),
                });
            if write(&api, updates.collect()).await.is_ok() {
                last = Some((Instant::now(), concerns));
            }
        }
    }
}

/// Any member can write anything as its report. One that can't be read, or is dated ahead, counts as none.
fn report_at(view: &View, member: &str, path: &str, now: Timestamp) -> Option<HealthReport> {
    let Value::Text(text) = register(view, &format!("{member}/{path}"))? else { return None };
    let is_a_release = |it: &str| {
        it.len() <= 32 && it.bytes().all(|c| c.is_ascii_alphanumeric() || b".+-".contains(&c))
    };
    let report = serde_json::from_str::<HealthReport>(&text).ok();
    report.filter(|it| is_a_release(&it.release) && it.time <= now.after(REPORT_EVERY).into())
}

fn report_of(view: &View, member: &str, now: Timestamp) -> Option<HealthReport> {
    let both =
        [URGENT_REPORT, REPORT].into_iter().filter_map(|it| report_at(view, member, it, now));
    both.max_by_key(|it| Timestamp::from(it.time))
}

/// How this node hears a member.
#[derive(Clone, Copy, PartialEq)]
enum Reach {
    Reached,
    LinkedOnly,
    LostPlatform,
    /// Vessels come and go. One that is dark with a crew out raises an alarm.
    LostVessel,
}

fn readers_concern(reach: Reach, report_age: Option<Duration>) -> Option<&'static str> {
    match (reach, report_age) {
        (Reach::LinkedOnly, _) => Some("is linked but does not vote: its disk may have failed"),
        (Reach::LostPlatform, _) => Some("is silent: check its link, power and disk"),
        (_, None) => Some("has not reported"),
        (Reach::Reached, Some(age)) if age > 2 * REPORT_EVERY => Some("its report is overdue"),
        _ => None,
    }
}

async fn gather(api: &Api, staleness: Staleness) -> Result<FleetHealth, Problem> {
    let look = api.read(Tense::Past, staleness, |node, status, now| {
        let (in_reach, me) = (node.in_reach(now), node.me());
        let linked = node.heard(now).difference(&node.far(now));
        let members = node.ledger().roster().all_active().map(|(id, member)| {
            let reach = match member.address {
                _ if id == me || in_reach.contains(id) => Reach::Reached,
                _ if linked.contains(id) => Reach::LinkedOnly,
                Some(_) => Reach::LostPlatform,
                None => Reach::LostVessel,
            };
            (member.name.clone(), reach)
        });
        Ok((Vec::from_iter(members), node.fleet_time(now), status.has_been_live))
    });
    let (members, now, has_been_live) = look.await?;
    let view = api.node.telemetry().glance().view;
    let until = view.as_deref().and_then(wanted_until);
    if has_been_live && until < Some(now.after(WANTED_FOR / 2)) && api.health.may_ask() {
        // A task of its own, since the disk may hang.
        tokio::spawn(ask_for_reports(api.clone(), now.after(WANTED_FOR)));
    }
    aside(move || {
        let health = |(name, reach): (String, Reach)| {
            let report = view.as_ref().and_then(|view| report_of(view, &name, now));
            let age = report.as_ref().map(|it| now.since(it.time.into()));
            let mut concerns = Vec::from_iter(readers_concern(reach, age).map(String::from));
            concerns.extend(report.iter().flat_map(HealthReport::concerns));
            MemberHealth { name, reachable: reach == Reach::Reached, report, concerns }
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
    add("concerns", "What someone should see to", &|it| Some(it.concerns.len() as f64));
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
    reported("bridges", "Bridges that have ever reported to it", &|it| Some(it.bridges as f64));
    reported("bridges_down", "Of those, up to 8", &|it| Some(it.bridges_down.len() as f64));
    let mut text = String::new();
    prometheus_text::encode(&mut text, &registry).expect("a string takes any text");
    text
}
