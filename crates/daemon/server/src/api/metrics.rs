//! `/metrics`, for Prometheus and for `tidewatch doctor`.
//!
//! It takes no token, so it holds only counts: no turbine, crew or member is named. No label but an
//! alarm's id varies with the fleet, so a node has as many series among 1,000 members as among four.

use std::sync::atomic::AtomicU64;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use serde_json::json;
use tidewatch_alarms::{Survey, is_unsure};
use tidewatch_api_types::AlarmKind;
use tidewatch_fleet::Standing;
use tidewatch_host::clock;
use tidewatch_host::meters::Meters;
use tidewatch_host::release;
use tidewatch_mesh::{Class, Direction, Reading};
use tidewatch_node::Isolation;
use tidewatch_observed::Progress;
use tokio::sync::broadcast::error::RecvError;
use tokio::time::timeout;

use super::isolation_state::isolation_state;
use super::vitals::{self, Vitals};
use super::{Api, LAN, LinkPath, NodeState, Paths, Problem};
use crate::runtime::Glance;

/// Finest around the seconds that a decision takes on satellite links. The last ones are for cuts.
const TIME_TO_ORDER_BUCKETS_S: [f64; 16] =
    [0.5, 1., 2., 3., 4., 5., 6., 7., 8., 10., 15., 30., 60., 120., 600., 3600.];

pub fn time_to_order() -> Histogram {
    Histogram::new(TIME_TO_ORDER_BUCKETS_S)
}

/// Times this node's own proposals, whose start and end are on one clock.
pub async fn time_proposals(api: Api) -> Result<(), Problem> {
    let mut ordered = api.node.ordered();
    let me = api.node.with(|node, _, _| node.me()).await?;
    loop {
        match ordered.recv().await {
            Ok(entry) if entry.proposal.author() == me => {
                api.time_to_order.observe(clock::wall().since(entry.proposal.made()).as_secs_f64());
            }
            Ok(_) | Err(RecvError::Lagged(_)) => {}
            Err(RecvError::Closed) => return Ok(()),
        }
    }
}

pub async fn metrics(State(api): State<Api>) -> Result<impl IntoResponse, Problem> {
    let vitals = vitals::vitals(&api).await?;
    let Glance { progress, view, disk_failure, late_arrivals, .. } = api.node.telemetry().glance();
    let mut scrape = Scrape::of(&vitals, disk_failure.is_some());
    let is_outdated = vitals.must_upgrade.is_some();
    scrape.gauge("outdated", "1 if the fleet has left this release behind", is_outdated.into());
    scrape.gauge("rules", "The rules that the fleet judges by", vitals.rules.into());
    let is_live = vitals.status.state == tidewatch_node::State::Live;
    let sighted = api.pages.sighted.borrow().clone();
    let alarms = api.node.with(move |node, now, _| {
        let all = Survey::of(node, now, sighted, isolation_state);
        let is_current = is_live && !is_unsure(node, now);
        let isolation = node.isolation(now);
        let is_unknown = |it: &_| matches!(isolation(it), Isolation::Unknown { .. });
        let unknown = node.ledger().lockouts().filter(|it| is_unknown(it)).count();
        (is_current, all.count(), all.by_id(node, &[]), all.count_unordered(node), unknown)
    });
    // An old count could hide an alarm, so a stuck node gives none.
    if let Ok(alarms) = timeout(vitals::WAIT_MAX, alarms).await {
        let (is_current, count, by_id, unordered, unknown) = alarms?;
        let help = "Lockouts whose platform, bridge or plant this node does not hear";
        scrape.gauge("isolation_unknown", help, unknown as f64);
        let help = "1 while no alarm can be missing, as `current` in /v1/alarms";
        scrape.gauge("alarms_current", help, is_current.into());
        // The alert rules take a live node's count as its word that other alarms have ended.
        if is_current || !is_live {
            let help = "Alarms that stand for crews, as /v1/alarms lists them";
            scrape.gauge("alarms", help, count as f64);
        }
        scrape.add_alarms(
            "alarm",
            "1 for each alarm that stands",
            by_id.iter().filter(|it| !it.1.has_ended).map(|(id, it)| (it.kind, id)),
        );
        let help = "Alarms of a NOT isolated or a stop of work that is pending here";
        scrape.gauge("alarms_unordered", help, unordered as f64);
    }
    let help = "1 for each alarm that began in the last 90 s, even if it has ended";
    scrape.add_alarms(
        "alarm_new",
        help,
        api.pages.annunciator.borrow().new_ones().map(|it| (it.kind, &it.id)),
    );
    let help = "Members under whose retired keys updates have lately come in, long after";
    scrape.gauge("observed_late_authors", help, late_arrivals.len() as f64);
    scrape.add_observed(progress, view.map_or(0, |view| view.cells()));
    scrape.add_meters(api.node.meters());
    scrape.add_month(&api.traffic.borrow());
    if let Some((free, size)) = api.history.disk_bytes() {
        scrape.gauge("disk_free_bytes", "Space left for the node's data", free as f64);
        scrape.gauge("disk_size_bytes", "The size of the disk that holds the data", size as f64);
    }
    if let Some(mark) = api.folder_mark {
        scrape.gauge("folder", "A number by which doctor knows the node's folder", mark.into());
    }
    let help = "Notifiers that have stopped reporting, or whose posts fail";
    let (_, down) = api.companions.of(super::companions::Kind::Notifier);
    scrape.gauge("notifiers_down", help, down.len() as f64);
    let help = "When the certificate that the API serves expires. 0 with no TLS";
    let end_s = api.certificate_end.map_or(0, |it| it.0 / 1000);
    scrape.gauge("certificate_end_timestamp_seconds", help, end_s as f64);
    scrape.choice(
        "build",
        "The version that is running",
        "version",
        [(release::running().name, true)],
    );
    let help = "From signing to a place in the order, for this node's own proposals";
    scrape.0.register("time_to_order_seconds", help, api.time_to_order);

    let mut text = String::new();
    prometheus_text::encode(&mut text, &scrape.0).expect("a string takes any text");
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text))
}

/// One scrape's values.
struct Scrape(Registry);

impl Scrape {
    fn of(vitals: &Vitals, observed_disk_failed: bool) -> Scrape {
        let mut scrape = Scrape(Registry::with_prefix("tidewatch"));
        let Vitals { status, now, .. } = vitals;
        let states = [NodeState::CatchingUp, NodeState::Live, NodeState::Isolated];
        let states = states.map(|state| (state.word(), state == status.state.into()));
        scrape.choice("state", "1 for the state that the node is in", "state", states);
        let is_member = status.standing == Standing::Active;
        for (name, help, value) in [
            (
                "member",
                "0 once the node has heard that it is removed or expelled",
                is_member.into(),
            ),
            ("voting", "1 while the node signs events", status.voting.into()),
            ("round_age_seconds", "Since the node last saw a round end", status.round_age_s),
            (
                "disk_halts_fleet",
                "1 if its disk is old or empty, and there is no quorum without it",
                status.is_stranded_by_its_disk.into(),
            ),
            (
                "following",
                "1 while its link is too thin to keep up with the rounds",
                status.following.into(),
            ),
            ("position", "The length of the order", status.position),
            ("history_missing", "Old entries yet to be fetched", status.history_missing.0),
            ("epoch", "The roster in force", status.epoch),
            ("round", "The node's round in this epoch", status.round),
            ("pending", "The node's own proposals not yet ordered", status.pending as u64),
            ("peers", "Linked neighbours", status.peers as u64),
            ("weight_reachable", "Voting weight that the node hears", status.reachable_weight),
            (
                "weight_signing",
                "Voting weight that signed in a recent round",
                status.signing_weight,
            ),
            (
                "disk_failed",
                "1 while the node can save nothing",
                (status.disk_failure.is_some() || observed_disk_failed).into(),
            ),
            ("weight_needed", "Voting weight that a decision needs", status.needed_weight),
            ("weight_roster", "All voting weight", status.total_weight),
            ("lockouts", "Live lockouts that the node knows of", vitals.lockouts as u64),
            ("equivocations", "Equivocations proven", vitals.convictions as u64),
        ] {
            scrape.gauge(name, help, value as f64);
        }
        scrape.add_link(&status.link);
        scrape.add_paths(&vitals.paths);
        let lead = (now.wall.0 as f64 - vitals.agreed_time.0 as f64) / 1000.;
        let help = "The node's clock less agreed time. A few rounds, while it is live";
        scrape.gauge("clock_lead_seconds", help, lead);
        let (step, is_shared) =
            status.clock_step.map_or((0, false), |it| (it.lead_s, it.is_shared));
        let help = "The node's clock less the fleet's time, if they are over 35 s apart";
        scrape.gauge("clock_step_seconds", help, step as f64);
        let help = "1 while most of its neighbours' clocks are off the same way";
        scrape.gauge("clock_step_shared", help, u8::from(is_shared).into());
        scrape
    }

    fn add_alarms<'a>(
        &mut self,
        name: &str,
        help: &str,
        all: impl Iterator<Item = (AlarmKind, &'a String)>,
    ) {
        let family = Family::<_, Gauge<u64, AtomicU64>>::default();
        let set = |kind: &str, id: &str, value| {
            family.get_or_create(&[("kind", kind.to_owned()), ("id", id.to_owned())]).set(value)
        };
        set("", "", 0);
        for (kind, id) in all {
            set(json!(kind).as_str().unwrap_or_default(), id, 1);
        }
        self.0.register(name, help, family);
    }

    fn add_link(&mut self, link: &Reading) {
        let ways =
            |figure: fn(Direction) -> f64| [("up", figure(link.up)), ("down", figure(link.down))];
        let help = "What the link can carry, as measured";
        self.split(
            "link_capacity_bytes_per_second",
            help,
            "direction",
            ways(|it| it.capacity_bits_s as f64 / 8.0),
        );
        let help = "What the node has lately used of it, with all headers";
        self.split(
            "link_used_bytes_per_second",
            help,
            "direction",
            ways(|it| it.used_bits_s as f64 / 8.0),
        );
        let help = "How long packets wait in the modem";
        self.split("link_queue_seconds", help, "direction", ways(|it| it.queue.as_secs_f64()));
        let help = "The longest that packets have lately waited in the modem";
        let peaks = ways(|it| it.peak_queue.as_secs_f64());
        self.split("link_queue_peak_seconds", help, "direction", peaks);
        let sent =
            Class::ALL.map(|class| (class.name(), link.sent_bits_s[class as usize] as f64 / 8.0));
        self.split("link_sent_bytes_per_second", "What each class has lately sent", "class", sent);
    }

    fn add_paths(&mut self, paths: &Paths) {
        let down = Family::<_, Gauge<u64, AtomicU64>>::default();
        for uplink in &paths.uplinks {
            let is_down = uplink.works == Some(false);
            down.get_or_create(&[("uplink", uplink.name.clone())]).set(is_down.into());
        }
        self.0.register("uplink_down", "1 while no member answers by this uplink", down);
        let is_behind = paths.uplinks.iter().any(|it| it.in_use && it.behind_nat);
        self.gauge("behind_nat", "1 while the uplink in use takes no calls", is_behind.into());
        let others = paths.platforms_behind_nat as f64;
        self.gauge("platforms_behind_nat", "Platforms that say they take no calls", others);
        let count = |is: fn(&&LinkPath) -> bool| paths.links.iter().filter(is).count() as f64;
        self.gauge("peers_on_lan", "Neighbours linked by a LAN", count(|it| it.via == LAN));
        let help = "Neighbours on the way to which large packets are lost";
        self.gauge("peers_black_hole", help, count(|it| it.black_hole));
    }

    fn add_observed(&mut self, observed: Progress, cells: usize) {
        let behind = observed.authors_behind as f64;
        self.gauge("observed_authors_behind", "Authors whose state is being fetched", behind);
        let help = "1 once another machine has written with this node's key";
        self.gauge("observed_twin", help, u8::from(observed.has_twin).into());
        let help = "Authors that are taken only on a period, but for their urgent keys";
        self.gauge("observed_authors_periodic", help, observed.authors_periodic as f64);
        let cells = cells as f64;
        self.gauge("observed_keys", "Keys, a shared one counted once for each author", cells);
        for (name, help, count) in [
            ("observed_updates", "Updates taken from clients", observed.written_updates),
            ("observed_flushes", "Flushes of the observed log", observed.flushes),
            ("observed_runs", "Signed runs admitted from peers", observed.runs),
            ("observed_bulletins", "Deltas of urgent keys admitted", observed.urgent_deltas),
            ("observed_refused_runs", "Runs that were forged or forked", observed.refused_runs),
            ("observed_snapshots", "Authors caught up by their pages", observed.snapshots),
            ("observed_detours", "Times that a feed was left for withholding", observed.detours),
            ("observed_sent_bytes", "Of observed state's messages", observed.sent_bytes),
            ("observed_received_bytes", "Of observed state's messages", observed.received_bytes),
        ] {
            self.0.register(name, help, ConstCounter::new(count));
        }
    }

    fn add_month(&mut self, month: &super::Traffic) {
        let help = "With peers in this calendar month, both ways and with headers";
        self.gauge("month_used_bytes", help, month.used_bytes as f64);
        let help = "The same by the month's end, at the rate of the last hours";
        self.gauge("month_forecast_bytes", help, month.forecast_bytes as f64);
        if let Some(budget) = month.budget_bytes {
            self.gauge("month_budget_bytes", "What monthly_gb allows", budget as f64);
        }
    }

    fn add_meters(&mut self, meters: &Meters) {
        for (name, help, counter) in [
            ("peer_sent_bytes", "Sent to peers", &meters.bytes_sent),
            ("peer_received_bytes", "Received from peers", &meters.bytes_received),
            ("peer_sent_packets", "Sent to peers", &meters.packets_sent),
            ("peer_received_packets", "Received from peers", &meters.packets_received),
            ("peer_mismatches", "Handshakes with another wire format or fleet", &meters.mismatches),
            ("flushes", "Flushes of the decision log", &meters.flushes),
        ] {
            self.0.register(name, help, ConstCounter::new(counter.get()));
        }
        let flushing = ConstCounter::new(meters.flush_micros.get() as f64 / 1e6);
        self.0.register("flush_seconds", "Time spent waiting for those flushes", flushing);
        let recent_s = meters.recent_flush_micros.get() as f64 / 1e6;
        self.gauge("recent_flush_seconds", "What the last few of them took, on average", recent_s);
    }

    fn gauge(&mut self, name: &str, help: &str, value: f64) {
        self.0.register(name, help, ConstGauge::new(value));
    }

    fn split<const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        parts: [(&'static str, f64); N],
    ) {
        let family = Family::<_, Gauge<f64, AtomicU64>>::default();
        for (part, value) in parts {
            family.get_or_create(&[(label, part)]).set(value);
        }
        self.0.register(name, help, family);
    }

    fn choice<const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        options: [(&'static str, bool); N],
    ) {
        let family = Family::<_, Gauge<u64, AtomicU64>>::default();
        for (option, chosen) in options {
            family.get_or_create(&[(label, option)]).set(chosen.into());
        }
        self.0.register(name, help, family);
    }
}
