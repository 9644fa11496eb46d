//! What a node may say while it can't be sure that it is up to date.

use std::time::{Duration, Instant};

use serde_json::json;

use crate::commands::{make_safe, run};
use crate::http::{Caller, described_routes, time};
use crate::support::{Fleet, lockout, until};

#[test]
fn a_node_that_has_just_started_takes_writes_but_answers_only_status() {
    let mut fleet = Fleet::found(4);
    fleet.start(0);
    let node = Caller::operator(&fleet, 0);
    let status = node.get("/v1/status").expect(200);
    for (field, value) in json!({
        "name": "p001", "state": "catching_up", "position": 0, "epoch": 0, "pending": 0,
        "peers": 0, "weight": {"reachable": 1, "needed": 3, "total": 4},
    })
    .as_object()
    .unwrap()
    {
        assert_eq!(&status[field], value, "{field}");
    }
    assert!(["order_hash", "observed_digest"].iter().all(|hash| status[hash].is_string()));
    for (method, path) in described_routes(&node) {
        if method == "GET" && !["/v1/status", "/v1/whoami"].contains(&path.as_str()) {
            node.get(&format!("{path}?key=p001/needed-by-some")).problem(503, "not_current");
        }
    }
    for path in ["/v1/lockouts?stale=true", "/v1/members?stale=true"] {
        assert_eq!(node.get(path).expect(200)["current"], false);
    }

    let saved = node.propose(&lockout("T1")).expect(202);
    assert_eq!((&saved["status"], saved.get("position")), (&json!("pending"), Some(&json!(null))));
    assert_eq!(node.get("/v1/pending?stale=true").expect(200)["pending"], json!([saved]));
    let (path, asked) =
        (format!("/v1/decisions/{}", saved["id"].as_str().unwrap()), Instant::now());
    assert_eq!(node.get(&format!("{path}?stale=true&wait=1.5")).expect(200), saved);
    assert!(asked.elapsed() >= Duration::from_millis(1500));

    (1..4).for_each(|node| fleet.start(node));
    // One wait, however long, ends with the outcome.
    assert_eq!(node.get(&format!("{path}?stale=true&wait=1e9")).expect(200)["status"], "final");
    fleet.await_state(0, "live");
    until("all four to be in reach", || {
        let members = node.get("/v1/members").expect(200);
        let members = members["members"].as_array().unwrap();
        let fields = |it: &serde_json::Value| json!([it["weight"], it["status"], it["reachable"]]);
        members.iter().map(fields).eq(vec![json!([1, "active", true]); 4])
    });
}

#[test]
fn an_isolated_node_keeps_its_history_but_calls_no_turbine_free() {
    let mut fleet = Fleet::live(4);
    let [a, b] = [0, 1].map(|node| Caller::operator(&fleet, node));
    let locked = a.grant(lockout("T1"));
    fleet.kill(2);
    fleet.kill(3);
    fleet.await_state(0, "isolated");
    // Whatever was in flight is long over, so from here nothing can become final.
    until("its view to be old", || {
        let status = a.get("/v1/status").expect(200);
        time(&status["time"]).duration_since(time(&status["as_of"])).as_secs() >= 5
    });

    for path in ["/v1/lockouts", "/v1/members"] {
        a.get(path).problem(503, "not_current");
        assert_eq!(a.get(&format!("{path}?stale=true")).expect(200)["current"], false);
    }
    assert_eq!(a.get("/v1/order?after=0").expect(200)["entries"], json!([locked]));
    assert_eq!(a.get(&format!("/v1/decisions/{}", locked["id"].as_str().unwrap())).json(), locked);
    assert_eq!(a.stream("").next().unwrap().1, locked);

    assert!(run(&fleet, "status").exits(0).contains("ISOLATED"));
    assert!(run(&fleet, "lockouts").exits(1).contains("--stale"));
    assert!(run(&fleet, "lockouts --stale").exits(0).starts_with("NOT CURRENT"));
    assert!(run(&fleet, "dispatch T9 C3").exits(1).contains("nothing was proposed"));
    assert!(run(&fleet, "doctor --dir p001").exits(1).contains("supermajority"));
    let waiting: serde_json::Value =
        run(&fleet, "lockout T2 --wait 1 --json").exits(4).parse().unwrap();
    until("its neighbour to hear", || b.get("/v1/pending").json()["pending"] == json!([waiting]));
    let refusal = b.propose(&lockout("T2")).problem(409, "turbine_locked");
    assert_eq!(refusal["conflicts_with"], waiting["id"]);

    let brief =
        json!({"kind": "dispatch", "lockout": locked["id"], "crew": "C3", "expires_in_s": 1});
    let brief = a.propose(&brief).expect(202);
    fleet.start(2);
    fleet.start(3);
    run(&fleet, &format!("wait {} --wait 120", waiting["id"].as_str().unwrap())).exits(0);
    // Expiry bounds agreed time, which may still be that of the stall.
    let brief = a.outcome(&brief);
    let in_time = time(&brief["agreed_time"]) <= time(&brief["expires_at"]);
    assert_eq!(brief["code"], if in_time { json!(null) } else { json!("expired") });
    fleet.await_state(0, "live");
    assert_eq!(a.get("/v1/lockouts").expect(200)["current"], true);
}

#[test]
fn a_patient_read_waits_for_its_proof_at_a_node_that_is_not_live() {
    let mut fleet = Fleet::live(4);
    let node = Caller::operator(&fleet, 0);
    node.grant(lockout("T1"));
    (2..4).for_each(|it| fleet.kill(it));
    fleet.await_state(0, "isolated");
    let asked = Instant::now();
    node.get("/v1/lockouts?proof_wait=1.5").problem(503, "not_current");
    assert!(asked.elapsed() >= Duration::from_millis(1500));
    assert_eq!(node.get("/v1/lockouts?proof_wait=-1").status, 400);

    let sent = time(&node.get("/v1/status").expect(200)["time"]);
    let answer = std::thread::scope(|scope| {
        let read = scope.spawn(|| node.get("/v1/lockouts?proof_wait=120").expect(200));
        (2..4).for_each(|it| fleet.start(it));
        read.join().unwrap()
    });
    assert!(time(&answer["as_of"]) >= sent);
    assert_eq!(answer["lockouts"][0]["turbine"], "T1");
}

#[test]
fn a_node_that_was_just_cut_off_calls_no_turbine_free_or_safe_to_board() {
    let mut fleet = Fleet::with_register_under_sky(4, Duration::from_millis(20));
    fleet.start_all();
    (0..4).for_each(|node| fleet.await_state(node, "live"));
    let island = Caller::operator(&fleet, 3);
    make_safe(&fleet);
    until("a permit", || island.get("/v1/lockouts/T042/permit").status == 200);

    fleet.sky().island().extend([3]);
    for line in ["clear C3", "lockout T041"] {
        run(&fleet, &format!("{line} --key people/sam.key")).exits(0);
    }
    std::thread::scope(|scope| {
        for path in ["", "/T042", "/T041", "/T042/permit"] {
            let island = &island;
            scope.spawn(move || {
                island.get(&format!("/v1/lockouts{path}")).problem(503, "not_current")
            });
        }
    });

    fleet.await_state(3, "isolated");
    island.get("/v1/lockouts/T041?stale=true").problem(503, "not_current");
    assert_eq!(island.get("/v1/lockouts/T042?stale=true").expect(200)["current"], false);
}
