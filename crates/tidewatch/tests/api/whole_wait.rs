//! The short way to a permit, and commands that name many turbines or people, on real processes.

use std::thread;
use std::time::Duration;

use serde_json::{Value, json};

use crate::http::Caller;
use crate::support::{Fleet, until};
use crate::working_day::{Day, PENDING, REFUSED, V001};

fn read(day: &Day, path: &str) -> Value {
    Caller::operator(&day.0, V001).get(path).expect(200)
}

fn locks_on(day: &Day, turbine: &str) -> usize {
    read(day, &format!("/v1/lockouts/{turbine}"))["lockout"]["locks"].as_array().unwrap().len()
}

#[test]
fn board_holds_the_locks_until_the_report_and_then_prints_a_permit_that_names_everyone() {
    let day = Day::begin();
    day.says("v001", "lockout T042 --crew C3 @sam", 0, "Lock out T042 and send crew C3");
    day.says("v001", "lockout T043 --crew C3 @sam", REFUSED, "crew_busy");
    day.says("v001", "lockouts T043", 1, "no final, live lockout");
    day.says("v001", "board T042 @ada --wait 1", REFUSED, "This request has hung no lock");

    let printed = thread::scope(|scope| {
        let boarding = scope.spawn(|| day.run("v001", "board T042 @ada @bo --svg permit.svg"));
        thread::sleep(Duration::from_secs(2));
        assert_eq!(locks_on(&day, "T042"), 0);
        assert_eq!(read(&day, "/v1/alarms")["alarms"], json!([]));
        day.run("p001", "isolated T042");
        boarding.join().unwrap()
    });
    let raised = read(&day, "/v1/alarms")["raised"].to_string();
    assert!(!raised.contains("not_isolated"), "{raised}");
    std::fs::write(day.0.dir.path().join("permit"), printed).unwrap();
    let checked = day.says("p002", "permit verify permit --genesis genesis.json", 0, "crew C3");
    assert!(checked.contains("ada, bo") || checked.contains("bo, ada"), "{checked}");

    day.says("v001", "board T042 @ada @bo", 0, "PERMIT: T042");
    day.says("v001", "board T042 @dag", REFUSED, "The locks of dag were hung");
    day.run("v001", "lock-off T042 @ada @bo @dag");
    day.run("p002", "isolated T042 --no-longer");
    day.says("v001", "board T042 @ada", REFUSED, "NOT isolated");
    assert_eq!(locks_on(&day, "T042"), 0);
    day.run("v001", "clear C3 @sam");
    day.says("v001", "log --crew C3", 0, "lockout_and_dispatch T042");
}

#[test]
fn a_boarding_request_takes_only_locks_on_its_own_turbine() {
    let day = Day::begin();
    day.run("v001", "lockout T042 T043 --crew C3,C4 @sam");
    let api = Caller::operator(&day.0, V001);
    let lockout = read(&day, "/v1/lockouts/T042")["lockout"].clone();
    let board = |turbine: &str, locks: Value| {
        let path = format!("/v1/lockouts/{turbine}/boarding?proof_wait=20");
        api.send("POST", &path, &json!({"locks": locks}).to_string())
    };
    let signed = |asked: Value| {
        let draft = api.send("POST", "/v1/drafts", &asked.to_string()).expect(201);
        json!({"draft": draft["id"], "signing": {"person": "ada", "signature": "00".repeat(64)}})
    };
    let lock = signed(json!({"kind": "lock_on", "lockout": lockout["id"], "person": "ada"}));
    let clear = signed(json!({"kind": "clear", "dispatch": lockout["dispatch"]["id"]}));
    board("T043", json!([lock])).problem(400, "invalid_request");
    board("T042", json!([clear])).problem(400, "invalid_request");
    board("T042", json!(vec![&lock; 25])).problem(400, "invalid_request");
    day.says("v001", "board T042 @ada @ada", 1, "ada is named twice");
    board("T044", json!([lock])).problem(404, "no_such_lockout");
    day.run("p001", "isolated T042");
    board("T042", json!([lock])).problem(409, "bad_signature");
    assert_eq!(locks_on(&day, "T042"), 0);
}

#[test]
fn in_a_cut_a_lockout_with_a_crew_expires_whole_and_board_hangs_no_lock() {
    let mut day = Day::begin();
    day.run("v001", "lockout T042 --crew C3 @sam");
    day.run("p001", "isolated T042");
    [0, 1].into_iter().for_each(|node| day.0.kill(node));
    day.0.await_state(V001, "isolated");
    day.says("v001", "board T042 @ada --wait 1", 1, "This request has hung no lock");
    let pending =
        day.says("v001", "lockout T043 --crew C4 @sue --expires-in 3 --wait 0", PENDING, "");
    let id = pending.split("tidewatch wait ").nth(1).unwrap()[..64].to_string();
    day.0.kill(V001);
    thread::sleep(Duration::from_secs(10));
    [V001, 0, 1].into_iter().for_each(|node| day.0.start(node));
    day.0.await_state(V001, "live");
    day.says("v001", &format!("wait {id}"), REFUSED, "has locked NOTHING out");
    day.says("v001", "lockouts T043", 1, "no final, live lockout");
    until("a permit", || day.attempt("v001", "board T042 @ada").0 == 0);
    assert_eq!(locks_on(&day, "T042"), 1);
}

#[test]
fn a_command_proposes_all_that_it_names_before_any_is_final_and_each_is_judged_alone() {
    let mut day = Day::begin();
    day.run("p002", "lockout T044 @sue");
    day.says("v001", "lockout T040 T040 @sam", 1, "T040 is named twice");
    day.says("v001", "lockout T040 T041 --crew C3 @sam", 1, "one crew for each turbine");
    day.says("v001", "dispatch T044 C3 T045 @sam", 1, "after T045");
    until("v002 to have the lockout", || day.attempt("v002", "lockouts T044").0 == 0);

    [0, 1].into_iter().for_each(|node| day.0.kill(node));
    let line = "lockout T040 T041 T044 T045 @sam --idempotency-key shift";
    thread::scope(|scope| {
        let waiting = scope
            .spawn(|| day.says("v001", &format!("{line} --wait 20"), PENDING, "REFUSED: T044"));
        let pending = || read(&day, "/v1/pending")["pending"].as_array().unwrap().len();
        until("all to be pending", || pending() == 3);
        assert!(!waiting.is_finished());
    });
    [0, 1].into_iter().for_each(|node| day.0.start(node));
    assert_eq!(day.says("v001", line, REFUSED, "REFUSED: T044").matches("at position").count(), 3);

    (0..4).for_each(|node| day.0.await_state(node, "live"));
    day.run("v001", "dispatch T040 C3 T041 C4 @sam");
    day.run("p001", "isolated T040 T041");
    day.says("v002", "isolated T040 T999 T041 --no-longer", 1, "for T999 alone");
    for turbine in ["T040", "T041"] {
        day.says("v001", &format!("lockouts {turbine}"), 0, "NOT isolated");
    }
    day.run("v001", "clear C3 C4 @sam");
    let waiting = day.says("v001", "handover T040 T041 sue @sam --wait 0", PENDING, "");
    let drafts = Vec::from_iter(waiting.split("tidewatch sign ").skip(1).map(|it| &it[..12]));
    day.run("v001", &format!("sign {} --yes @sue", drafts.join(" ")));
    day.run("v001", "release T040 T041 T044 @sue");
    assert_eq!(read(&day, "/v1/lockouts")["lockouts"].as_array().unwrap().len(), 1);
}

#[test]
fn a_trial_fleet_is_told_to_lock_out_and_dispatch_in_turn() {
    let fleet = Fleet::live(1);
    let both = json!({"kind": "lockout_and_dispatch", "turbine": "T1", "crew": "C1"});
    Caller::operator(&fleet, 0).propose(&both).problem(409, "needs_two_steps");
}
