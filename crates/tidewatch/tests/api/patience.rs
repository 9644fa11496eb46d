//! Reads that wait for their proof as long as their clients ask.

use std::thread;
use std::time::{Duration, Instant};

use crate::commands::{make_safe, run};
use crate::http::Caller;
use crate::support::Fleet;

#[test]
fn every_read_that_needs_proof_outwaits_a_stall_if_asked_and_gives_up_when_asked() {
    let mut fleet = Fleet::with_register(4);
    fleet.start_all();
    let node = Caller::operator(&fleet, 0);
    make_safe(&fleet);
    run(&fleet, "lockout T040 --key people/sam.key").exits(0);
    let held = &node.get("/v1/lockouts/T042").expect(200)["lockout"];
    [0, 2, 3].into_iter().for_each(|it| fleet.kill(it));
    fleet.start(0);

    let id = held["id"].as_str().unwrap();
    let reads = [
        ("/v1/lockouts/T042", 200),
        ("/v1/lockouts/T041", 404),
        ("/v1/lockouts/T042/permit", 200),
        ("/v1/lockouts/T040/permit", 409),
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
    let mut fleet = Fleet::with_register_under_sky(4, Duration::from_millis(20));
    fleet.start_all();
    make_safe(&fleet);
    fleet.sky().island().extend([0]);
    fleet.await_state(0, "isolated");
    thread::scope(|scope| {
        for line in ["lockouts", "lockouts T042", "permit print T042"] {
            let fleet = &fleet;
            scope.spawn(move || {
                assert!(run(fleet, &format!("{line} --proof-wait 200")).exits(0).contains("C3"));
            });
        }
        thread::sleep(Duration::from_secs(47));
        fleet.sky().island().clear();
    });
}
