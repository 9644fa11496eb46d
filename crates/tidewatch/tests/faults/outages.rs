//! Nodes that are killed, paused or cut off.

use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use tidewatch_api_types::{Lockouts, Outcome, Record, Status};
use tidewatch_client::{Client, ClientError};

use crate::load::Load;
use crate::support::{Fleet, decide, eventually, lockout};

/// Many rounds, for a decision that must not become final to do so anyway.
const A_WHILE_S: u64 = 6;

fn after_a_while(node: &Client, proposed: &Record) -> Outcome {
    let path = format!("/v1/decisions/{}?wait={A_WHILE_S}", proposed.id);
    node.get::<Record>(&path).unwrap().status
}

#[track_caller]
fn refusal<T: std::fmt::Debug>(answer: Result<T, ClientError>) -> (u16, String) {
    match answer {
        Err(ClientError::Problem(problem)) => (problem.status, problem.code),
        other => panic!("expected a refusal, and got {other:?}"),
    }
}

#[test]
fn platforms_and_vessels_race_for_turbines_and_end_with_one_order() {
    // More members than a node has neighbours, so that most traffic is relayed.
    let mut fleet = Fleet::under_sky(31, 5, Duration::from_millis(600));
    fleet.start_all();
    let load = Load::on(&fleet);
    (0..4).for_each(|_| load.makes_progress());
    load.check(&fleet);
}

#[test]
fn with_a_third_less_one_killed_decisions_are_final_and_with_one_more_none_is() {
    let mut fleet = Fleet::live(10);
    let load = Load::on(&fleet);
    load.makes_progress();
    (7..10).for_each(|node| fleet.kill(node));
    load.makes_progress();

    fleet.kill(6);
    let stalled: Record = fleet.client(0).post("/v1/decisions", &lockout("A1")).unwrap();
    assert_eq!(after_a_while(&fleet.client(0), &stalled), Outcome::Pending);
    fleet.start(9);
    load.makes_progress();

    (6..9).for_each(|node| fleet.start(node));
    load.check(&fleet);
}

#[test]
fn killing_nodes_at_random_under_load_breaks_no_promise() {
    let mut fleet = Fleet::live(7);
    let load = Load::on(&fleet);
    for _ in 0..20 {
        let node = rand::random_range(0..7);
        fleet.kill(node);
        fleet.start(node);
        thread::sleep(Duration::from_millis(rand::random_range(0..1000)));
    }
    load.makes_progress();
    load.check(&fleet);
}

#[test]
fn the_whole_fleet_is_killed_under_load_and_starts_from_cold_in_any_order() {
    let mut fleet = Fleet::live(7);
    let load = Load::on(&fleet);
    for starting_order in [[0, 1, 2, 3, 4, 5, 6], [6, 2, 4, 0, 5, 3, 1]] {
        load.makes_progress();
        (0..7).for_each(|node| fleet.kill(node));
        for node in starting_order {
            fleet.start(node);
            thread::sleep(Duration::from_millis(300));
        }
    }
    load.makes_progress();
    load.check(&fleet);
}

#[test]
fn the_smaller_side_of_a_cut_stays_pending_refuses_conflicts_and_is_not_current() {
    let mut fleet = Fleet::under_sky(7, 0, Duration::from_millis(100));
    fleet.start_all();
    let load = Load::on(&fleet);
    load.makes_progress();
    let (mainland, island, islander) = (fleet.client(0), fleet.client(5), fleet.client(6));

    fleet.sky().island().extend([5, 6]);
    let stranded: Record = island.post("/v1/decisions", &lockout("A1")).unwrap();
    assert_eq!(decide(&mainland, lockout("A1"))["status"], "final");
    [5, 6].into_iter().for_each(|node| fleet.await_state(node, "isolated"));
    assert_eq!(after_a_while(&island, &stranded), Outcome::Pending);
    for node in [&island, &islander] {
        assert_eq!(refusal(node.post::<Record>("/v1/decisions", &lockout("A1"))).0, 409);
        assert_eq!(refusal(node.get::<Lockouts>("/v1/lockouts")), (503, "not_current".into()));
        assert!(!node.get::<Lockouts>("/v1/lockouts?stale=true").unwrap().current);
    }

    fleet.sky().island().clear();
    let outcome = eventually("the stranded lockout's outcome", || {
        let record = island.get::<Record>(&format!("/v1/decisions/{}", stranded.id)).ok()?;
        (record.status != Outcome::Pending).then_some(record.status)
    });
    assert_eq!(outcome, Outcome::Refused);
    load.check(&fleet);
}

#[test]
fn a_node_that_wakes_from_a_pause_does_not_call_old_lockouts_current() {
    let fleet = Fleet::live(4);
    let load = Load::on(&fleet);
    load.makes_progress();

    fleet.process(3).signal(Signal::STOP);
    decide(&fleet.client(0), lockout("A1"));
    let missed = fleet.client(0).get::<Status>("/v1/status").unwrap().position;
    thread::sleep(Duration::from_secs(2 * A_WHILE_S));
    // The question is in its socket before it wakes.
    let sleeper = fleet.client(3);
    let first_answer =
        thread::spawn(move || sleeper.get::<Lockouts>("/v1/lockouts?stale=true").unwrap());
    thread::sleep(Duration::from_millis(200));
    fleet.process(3).signal(Signal::CONT);

    let Lockouts { current, position, .. } = first_answer.join().unwrap();
    assert!(!current || position >= missed, "current at {position}, having missed {missed}");
    load.makes_progress();
    load.check(&fleet);
}
