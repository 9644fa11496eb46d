//! Reads that wait for their proof as long as their clients ask.

use std::thread;
use std::time::{Duration, Instant};

use serde_json::json;

use crate::commands::run;
use crate::http::Caller;
use crate::support::{Fleet, lockout};

#[test]
fn every_read_that_needs_proof_outwaits_a_stall_if_asked_and_gives_up_when_asked() {
    let mut fleet = Fleet::live(4);
    let node = Caller::operator(&fleet, 0);
    let held = node.grant(lockout("T1"));
    node.grant(json!({"kind": "dispatch", "lockout": held["id"], "crew": "C3"}));
    node.grant(lockout("T3"));
    [0, 2, 3].into_iter().for_each(|it| fleet.kill(it));
    fleet.start(0);

    let id = held["id"].as_str().unwrap();
    let reads = [
        ("/v1/lockouts/T1", 200),
        ("/v1/lockouts/T2", 404),
        ("/v1/lockouts/T1/permit", 200),
        ("/v1/lockouts/T3/permit", 409),
        (&format!("/v1/decisions/{id}/proof"), 200),
    ];
    for (path, _) in reads {
        node.get(path).problem(503, "not_current");
        let asked = Instant::now();
        node.get(&format!("{path}?proof_wait=0.7")).problem(503, "not_current");
        assert!(asked.elapsed() >= Duration::from_millis(700), "{path}");
        for bad in ["-1", "NaN", "soon"] {
            assert_eq!(node.get(&format!("{path}?proof_wait={bad}")).status, 400, "{path}");
        }
    }
    thread::scope(|scope| {
        for (path, status) in reads {
            let node = &node;
            scope.spawn(move || {
                assert_eq!(node.get(&format!("{path}?proof_wait=120")).status, status, "{path}");
            });
        }
        (2..4).for_each(|it| fleet.start(it));
    });
}

#[test]
fn the_commands_wait_longer_than_they_would_bear_silence() {
    let mut fleet = Fleet::under_sky(4, 0, Duration::from_millis(20));
    fleet.start_all();
    let node = Caller::operator(&fleet, 0);
    let held = node.grant(lockout("T1"));
    node.grant(json!({"kind": "dispatch", "lockout": held["id"], "crew": "C3"}));
    fleet.sky().island().extend([0]);
    fleet.await_state(0, "isolated");
    thread::scope(|scope| {
        for line in ["lockouts", "lockouts T1", "permit print T1"] {
            let fleet = &fleet;
            scope.spawn(move || {
                assert!(run(fleet, &format!("{line} --proof-wait 200")).exits(0).contains("C3"));
            });
        }
        thread::sleep(Duration::from_secs(47));
        fleet.sky().island().clear();
    });
}
