use std::time::Duration;

use serde_json::{Value, json};
use tidewatch_client::Client;
use tidewatch_storage::folder::{Config, Interests};

use crate::support::{Fleet, until};

const VESSEL: usize = 4;

fn get(node: &Client, path: &str) -> Value {
    node.get(path).unwrap_or_default()
}

fn value(node: &Client, key: &str) -> Value {
    get(node, &format!("/v1/observed?key={key}"))["values"][0].clone()
}

fn write(fleet: &Fleet, node: usize, updates: Value) {
    let _: Value = fleet.client(node).post("/v1/observed", &json!({"updates": updates})).unwrap();
}

/// Four platforms, and a vessel that takes the first only on a period.
fn fleet_whose_vessel(has: impl FnOnce(&mut Config)) -> (Fleet, Client) {
    let mut fleet = Fleet::under_sky(5, 1, Duration::from_millis(20));
    fleet.configure(VESSEL, has);
    fleet.start_all();
    (0..5).for_each(|node| fleet.await_state(node, "live"));
    write(&fleet, 0, json!([{"key": "p001/speed", "set": 0, "quality": "good"}]));
    let vessel = fleet.client(VESSEL);
    until("it is delayed", || value(&vessel, "p001/speed")["delayed"].is_object());
    (fleet, vessel)
}

#[test]
fn a_vessel_takes_its_farm_and_all_alarms_live_and_history_when_asked() {
    let (fleet, vessel) = fleet_whose_vessel(|config| {
        config.farms.insert("north".into(), vec!["p002..p003".into()]);
        let farms = vec!["north".into()];
        config.interests = Some(Interests { farms, period_s: Some(86_400), prefixes: Vec::new() });
    });
    write(&fleet, 0, json!([{"key": "p001/speed", "set": 1}]));
    write(
        &fleet,
        0,
        json!([{"key": "p001/speed", "set": 2}, {"key": "p001/alarms", "insert": "A1"}]),
    );
    write(&fleet, 1, json!([{"key": "p002/speed", "set": 1, "quality": "good"}]));
    until("the alarm comes", || value(&vessel, "p001/alarms")["value"] == json!(["A1"]));
    until("its farm's reading comes", || value(&vessel, "p002/speed")["quality"] == "good");
    let old = value(&vessel, "p001/speed");
    assert_eq!(
        (&old["quality"], &old["delayed"]["period_s"]),
        (&json!("uncertain"), &json!(86_400))
    );
    assert_eq!(get(&vessel, "/v1/observed?key=p001/new")["delayed"], old["delayed"]);
    assert_eq!(get(&vessel, "/v1/status")["observed_periodic"]["why"], "interests");

    until("history has every update", || {
        let history = get(&vessel, "/v1/observed/history?key=p001/speed");
        history["gaps"] == json!([]) && history["updates"].as_array().unwrap().len() == 3
    });
}

#[test]
fn a_vessel_that_has_spent_its_budget_steps_down_and_says_so() {
    let (_fleet, vessel) = fleet_whose_vessel(|config| config.monthly_gb = Some(1e-6));
    let status = get(&vessel, "/v1/status");
    assert_eq!(status["observed_periodic"]["why"], "budget");
    let bytes = ["budget_bytes", "used_bytes", "forecast_bytes"];
    assert!(bytes.map(|it| status["month"][it].as_u64().unwrap()).is_sorted(), "{status}");
}
