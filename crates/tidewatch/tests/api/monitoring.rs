use std::fs::{self, File};
use std::process::Command;
use std::time::Duration;

use serde_json::Value;
use tidewatch_client::Client;

use crate::http::Caller;
use crate::support::{
    Fleet, Process, eventually, lockout, output_of, own_address, repository, until,
};

fn promtool() -> Command {
    let mut promtool = Command::new("promtool");
    promtool.current_dir(repository().join("deploy/monitoring"));
    promtool
}

fn shipped(name: &str) -> String {
    fs::read_to_string(repository().join("deploy/monitoring").join(name)).unwrap()
}

#[test]
fn the_alerts_fire_when_they_should_and_only_then() {
    output_of(promtool().args(["check", "rules", "alerts.yml"]));
    output_of(promtool().args(["test", "rules", "alerts.test.yml"]));
}

/// A real Prometheus with the shipped configuration and rules, only quicker to look.
struct Prometheus {
    client: Client,
    _process: Process,
}

impl Prometheus {
    fn scraping(fleet: &Fleet) -> Prometheus {
        let targets: Vec<_> = fleet.nodes.iter().map(|node| node.api.to_string()).collect();
        let config = shipped("prometheus.yml").replace("127.0.0.1:7401", &targets.join(", "));
        fs::write(fleet.dir.path().join("prometheus.yml"), config.replace("15s", "1s")).unwrap();
        fs::write(fleet.dir.path().join("alerts.yml"), shipped("alerts.yml")).unwrap();
        let (address, mut command) = (own_address(9090), Command::new("prometheus"));
        command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=samples"]);
        command.arg(format!("--web.listen-address={address}")).current_dir(&fleet.dir);
        let client = Client::new(&format!("http://{address}"), "");
        Prometheus { client, _process: Process::start(&mut command) }
    }

    /// Each series' labels, and its value unless that is not a number.
    fn ask(&self, query: &str) -> Vec<(Value, f64)> {
        let query = serde_urlencoded::to_string([("query", query)]).unwrap();
        let answer: Value = self.client.get(&format!("/api/v1/query?{query}")).unwrap_or_default();
        let series = answer["data"]["result"].as_array().into_iter().flatten();
        let sample = |it: &Value| {
            let value: f64 = it["value"][1].as_str()?.parse().ok()?;
            value.is_finite().then(|| (it["metric"].clone(), value))
        };
        series.filter_map(sample).collect()
    }

    /// Those that only wait out their `for` count too. The disk's is left out: it may well be low.
    #[track_caller]
    fn raises(&self, expected: &[&str]) {
        until(&format!("the alerts to be {expected:?}"), || {
            let alerts = self.ask(r#"ALERTS{alertname!="TidewatchDiskLow"}"#);
            let mut names: Vec<_> = alerts.iter().map(|(it, _)| it["alertname"].as_str()).collect();
            names.sort_unstable();
            names.into_iter().flatten().eq(expected.iter().copied())
        });
    }
}

#[test]
fn prometheus_fills_every_panel_and_raises_one_alert_for_each_cause() {
    let mut fleet = Fleet::under_sky(7, 0, Duration::ZERO);
    fleet.start_all();
    let prometheus = Prometheus::scraping(&fleet);
    until("a scrape of every node", || prometheus.ask("tidewatch_position").len() == 7);
    Caller::operator(&fleet, 0).grant(lockout("T1"));

    let dashboard: Value = shipped("dashboard.json").parse().unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    for target in panels.iter().flat_map(|panel| panel["targets"].as_array().unwrap()) {
        let query = target["expr"].as_str().unwrap();
        until(query, || !prometheus.ask(query).is_empty());
    }
    let shows = |title: &str, expected: f64| {
        let panel = panels.iter().find(|panel| panel["title"] == title).unwrap();
        let query = panel["targets"][0]["expr"].as_str().unwrap();
        until(title, || matches!(prometheus.ask(query)[..], [(_, value)] if value == expected));
    };
    shows("Weight to spare", 2.);
    shows("Live lockouts", 1.);
    prometheus.raises(&[]);

    fleet.sky().island().extend([5, 6]);
    shows("Weight to spare", 0.);
    shows("Nodes not live", 2.);
    prometheus.raises(&["TidewatchMarginThin", "TidewatchNodesIsolated"]);
    fleet.sky().island().clear();
    shows("Nodes not live", 0.);
    prometheus.raises(&[]);

    (0..7).for_each(|node| fleet.kill(node));
    prometheus.raises(&["TidewatchNoNodeLive", "TidewatchNodesUnreachable"]);
}

#[test]
fn a_node_serves_every_metric_that_the_alerts_and_the_dashboard_use() {
    let fleet = Fleet::live(1);
    Caller::operator(&fleet, 0).grant(lockout("T1"));
    let scrape = || Caller::outsider(&fleet, 0).get("/metrics").text;
    // A live node rightly gives no count of alarms while it is unsure of them.
    let awaited = ["time_to_order_seconds_count 1\n", "\ntidewatch_alarms_current 1"];
    let metrics = eventually("the decision to be timed, and the alarms to be current", || {
        Some(scrape()).filter(|metrics| awaited.iter().all(|it| metrics.contains(it)))
    });
    for name in ["tidewatch_position ", "tidewatch_lockouts ", r#"tidewatch_state{state="live"} "#]
    {
        let value = metrics.lines().find_map(|line| line.strip_prefix(name)?.parse().ok());
        assert_eq!(value, Some(1.0), "{name}");
    }
    assert!(metrics.contains("\ntidewatch_following 0"), "the doctor reads it");
    let file = fleet.dir.path().join("metrics.txt");
    fs::write(&file, &metrics).unwrap();
    output_of(promtool().args(["check", "metrics"]).stdin(File::open(file).unwrap()));

    let words = |text: &str| -> Vec<String> {
        text.split(|c: char| !c.is_alphanumeric() && c != '_').map(String::from).collect()
    };
    let served = words(&metrics);
    for used in words(&(shipped("alerts.yml") + &shipped("dashboard.json"))) {
        assert!(!used.starts_with("tidewatch_") || served.contains(&used), "{used} is not served");
    }
}

#[test]
fn the_openapi_file_is_whole() {
    let fleet = Fleet::live(1);
    let answer = Caller::outsider(&fleet, 0).get("/openapi.json");
    let description = answer.expect(200);
    let references = answer.text.split(r##""$ref":"#"##).skip(1);
    let references: Vec<_> = references.map(|rest| rest.split('"').next().unwrap()).collect();
    assert!(references.contains(&"/components/schemas/Record"));
    for reference in references {
        assert!(description.pointer(reference).is_some(), "{reference} is not described");
    }
    let guide = fs::read_to_string(repository().join("docs/reference/api.md")).unwrap();
    for (path, methods) in description["paths"].as_object().unwrap() {
        let operations = methods.as_object().unwrap().values();
        let mut responses = operations.flat_map(|it| it["responses"].as_object().unwrap().values());
        assert!(responses.all(|response| response["description"].is_string()), "{path}");
        assert!(guide.contains(&path.replace("{id}", "ID")), "docs/reference/api.md lacks {path}");
    }
}
