use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use jiff::SignedDuration;
use rustix::process::Signal;
use serde_json::{Value, json};
use tidewatch_fleet::{Hash, SecretKey};
use tidewatch_storage::disk::{DATABASE, SPARE_DATABASE};
use tidewatch_storage::folder::Folder;

use crate::commands::run;
use crate::http::{Answer, Caller, time};
use crate::support::{Fleet, decide, eventually, lockout, output_of, until};

#[test]
fn a_lockout_runs_its_course_and_each_rule_refuses_with_its_reason() {
    let fleet = Fleet::live(4);
    let [a, b] = [0, 1].map(|node| Caller::operator(&fleet, node));
    let asked = json!({"kind": "lockout", "turbine": "T042", "reason": "gearbox"});
    let saved = a.propose(&asked).expect(202);
    let locked = a.outcome(&saved);
    for (field, value) in json!({
        "id": saved["id"], "kind": "lockout", "turbine": "T042", "reason": "gearbox",
        "author": "p001", "operator": "trial", "status": "final", "position": 1,
        "code": null, "expires_at": null,
    })
    .as_object()
    .unwrap()
    {
        assert_eq!(locked.get(field), Some(value), "{field}");
    }
    time(&locked["agreed_time"]);
    assert_eq!(b.outcome(&saved), locked);

    let conflict = |node: &Caller, decision: &Value, code, with: &Value| {
        assert_eq!(node.propose(decision).problem(409, code)["conflicts_with"], with["id"]);
    };
    let dispatch =
        |to: &Value, crew| json!({"kind": "dispatch", "lockout": to["id"], "crew": crew});
    let release = json!({"kind": "release", "lockout": locked["id"]});
    conflict(&b, &lockout("T042"), "turbine_locked", &locked);

    let aboard = b.grant(dispatch(&locked, "C3"));
    let expiry = time(&aboard["expires_at"]).duration_since(time(&aboard["made"]));
    assert_eq!(expiry, SignedDuration::from_mins(10));
    let other = a.outcome(&b.grant(lockout("T043")));
    let listed = a.get("/v1/lockouts").expect(200);
    time(&listed["as_of"]);
    assert_eq!((&listed["current"], &listed["position"]), (&json!(true), &json!(3)));
    assert_eq!(
        listed["lockouts"],
        json!([
            {"id": locked["id"], "turbine": "T042", "holder": "p001", "holder_token": "trial",
             "reason": "gearbox", "since": locked["agreed_time"], "due": null,
             "locks": [], "needs_isolation": true, "isolation": null, "retraction": null,
             "dispatch": {"id": aboard["id"], "crew": "C3", "dispatcher": "p002",
                          "dispatcher_token": "trial", "since": aboard["agreed_time"],
                          "due": format!("{:.3}", time(&aboard["agreed_time"]) + SignedDuration::from_hours(12))}},
            {"id": other["id"], "turbine": "T043", "holder": "p002", "holder_token": "trial",
             "reason": null, "since": other["agreed_time"], "due": null,
             "locks": [], "needs_isolation": true, "isolation": null, "retraction": null, "dispatch": null},
        ])
    );

    let clear = json!({"kind": "clear", "dispatch": aboard["id"]});
    conflict(&a, &dispatch(&locked, "C4"), "lockout_has_crew", &aboard);
    conflict(&a, &dispatch(&other, "C3"), "crew_busy", &aboard);
    conflict(&a, &release, "crew_aboard", &aboard);
    conflict(&a, &clear, "not_dispatcher", &Value::Null);
    a.outcome(&b.grant(clear));
    conflict(&b, &release, "not_holder", &Value::Null);
    assert_eq!(a.grant(release)["position"], 5, "a 409 was signed all the same");
    conflict(&a, &dispatch(&locked, "C3"), "no_such_lockout", &Value::Null);
}

#[test]
fn of_requests_that_race_for_a_turbine_exactly_one_is_granted() {
    let fleet = Fleet::live(4);
    let nodes = [0, 1, 2, 3, 0, 1, 2, 3].map(|node| Caller::operator(&fleet, node));
    let answers = thread::scope(|threads| {
        let racers = nodes.each_ref().map(|node| threads.spawn(|| node.propose(&lockout("T1"))));
        racers.map(|racer| racer.join().unwrap())
    });
    let (saved, turned_away): (Vec<_>, Vec<_>) = answers.iter().partition(|it| it.status == 202);
    let mut outcomes: Vec<_> = saved.iter().map(|it| nodes[0].outcome(&it.json())).collect();
    outcomes.sort_by_key(|record| record["position"].as_u64());
    assert_eq!(outcomes[0]["status"], "final");
    for loser in &outcomes[1..] {
        assert_eq!(
            (&loser["status"], &loser["code"]),
            (&json!("refused"), &json!("turbine_locked"))
        );
        assert_eq!(loser["conflicts_with"], outcomes[0]["id"]);
    }
    for answer in turned_away {
        answer.problem(409, "turbine_locked");
    }
}

#[test]
fn a_repeat_with_its_key_gives_the_same_decision_across_crashes() {
    let mut fleet = Fleet::found(2);
    fleet.start(0);
    let node = Caller::operator(&fleet, 0).with("Idempotency-Key", "work order 17");
    let id_of_a_repeat = || node.propose(&lockout("T1")).expect(202)["id"].clone();
    let first = thread::scope(|threads| {
        let at_once = [(); 4].map(|()| threads.spawn(id_of_a_repeat));
        let ids = at_once.map(|thread| thread.join().unwrap());
        assert!(ids.iter().all(|id| *id == ids[0]), "{ids:?}");
        ids[0].clone()
    });
    fleet.kill(0);
    fleet.start(0);
    assert_eq!(id_of_a_repeat(), first);

    fleet.start(1);
    node.outcome(&json!({"id": first}));
    // Even once the turbine is free again, the repeat must not lock it out a second time.
    Caller::operator(&fleet, 0).grant(json!({"kind": "release", "lockout": first}));
    fleet.kill(0);
    fleet.start(0);
    assert_eq!(id_of_a_repeat(), first);
    // To answer this with the lockout of T1 would tell a crew that T2 is safe.
    node.propose(&lockout("T2")).problem(422, "idempotency_key_reused");
}

#[test]
fn a_repeat_with_its_key_gives_the_same_decision_after_the_database_is_destroyed() {
    let mut fleet = Fleet::live(4);
    let node = Caller::operator(&fleet, 0).with("Idempotency-Key", "work order 17");
    let first = node.outcome(&node.propose(&lockout("T1")).expect(202))["id"].clone();
    Caller::operator(&fleet, 0).grant(json!({"kind": "release", "lockout": first}));
    // A log that is a copy is rewritten at once, as any log is in time, and then lacks the key.
    for harm in ["cp -a data copy; rm -r data; mv copy data", &format!("echo > data/{DATABASE}")] {
        fleet.stop(0);
        output_of(Command::new("sh").args(["-ec", harm]).current_dir(fleet.folder(0)));
        fleet.start(0);
        fleet.await_state(0, "live");
    }
    let repeat = || Some(node.propose(&lockout("T1"))).filter(|answer| answer.status != 503);
    assert_eq!(eventually("an answer", repeat).expect(202)["id"], first);
}

/// Sends a crew under a key and clears it. Then `lose` takes the disk, and the dispatch is repeated.
fn repeat_a_dispatch(lose: impl FnOnce(&mut Fleet, &dyn Fn() -> Answer)) {
    let mut fleet = Fleet::live(4);
    let plain = Caller::operator(&fleet, 0);
    let held = plain.grant(lockout("T1"))["id"].clone();
    fleet.stop(0);
    output_of(Command::new("cp").args(["-a", "data", "old"]).current_dir(fleet.folder(0)));
    fleet.start(0);
    fleet.await_state(0, "live");
    let node = plain.with("Idempotency-Key", "work order 17");
    let sent = json!({"kind": "dispatch", "lockout": held, "crew": "C3"});
    let first = node.grant(sent.clone())["id"].clone();
    plain.grant(json!({"kind": "clear", "dispatch": first}));
    fleet.stop(0);
    fs::remove_dir_all(fleet.folder(0).join("data")).unwrap();

    let repeat = || {
        eventually("an answer", || Some(node.propose(&sent)).filter(|it| it.status != 503))
            .expect(202)
    };
    lose(&mut fleet, &|| node.propose(&sent));
    assert_eq!(repeat()["id"], first);
    node.propose(&lockout("T2")).problem(422, "idempotency_key_reused");
    assert_eq!(plain.get("/v1/lockouts/T1").expect(200)["lockout"]["dispatch"], Value::Null);
}

#[test]
fn a_repeat_with_its_key_gives_the_same_decision_on_an_empty_disk() {
    repeat_a_dispatch(|fleet, _| {
        fleet.start(0);
        fleet.await_state(0, "live");
    });
}

#[test]
fn a_repeat_that_an_old_disk_is_asked_in_a_cut_is_turned_away_and_later_gives_the_same_decision() {
    repeat_a_dispatch(|fleet, ask| {
        fs::rename(fleet.folder(0).join("old"), fleet.folder(0).join("data")).unwrap();
        (1..4).for_each(|node| fleet.stop(node));
        fleet.start(0);
        ask().problem(503, "not_current");
        (1..4).for_each(|node| fleet.start(node));
        fleet.await_state(0, "live");
    });
}

/// Gives the first node an empty disk that it can't tell from one of its own.
fn pass_for_unused(fleet: &Fleet) {
    let folder = Folder::new(fleet.folder(0));
    folder.create_data(&folder.genesis().unwrap(), &folder.key().unwrap().public()).unwrap();
}

/// More than the ledger keeps keys of.
fn lock_out_thousands(plain: &Caller, has_keys: bool) {
    ask_thousands(plain, has_keys, |number| lockout(&format!("T{number}")));
}

fn ask_thousands(plain: &Caller, has_keys: bool, decision: fn(usize) -> Value) {
    thread::scope(|scope| {
        for thread in 0..20 {
            scope.spawn(move || {
                let saved = (1..=210).map(|it| 210 * thread + it).map(|number| {
                    let keyed = plain.with("Idempotency-Key", &format!("T{number}"));
                    let node = if has_keys { &keyed } else { plain };
                    let ask = || Some(node.propose(&decision(number)));
                    eventually("room", || ask().filter(|it| ![429, 503].contains(&it.status)))
                        .expect(202)
                });
                plain.outcome(Vec::from_iter(saved).last().unwrap());
            });
        }
    });
}

#[test]
fn a_new_disk_turns_an_old_repeat_away_until_it_can_answer_with_the_first() {
    let mut fleet = Fleet::live(4);
    let plain = Caller::operator(&fleet, 0);
    let [old, new] = ["17", "18"].map(|key| plain.with("Idempotency-Key", key));
    let first = old.grant(lockout("T0"));
    plain.grant(json!({"kind": "release", "lockout": first["id"]}));
    lock_out_thousands(&plain, true);
    (0..4).for_each(|node| fleet.stop(node));
    fs::remove_dir_all(fleet.folder(0).join("data")).unwrap();
    fleet.start(0);
    old.propose(&lockout("T0")).problem(503, "not_current");
    new.propose(&lockout("T9999")).problem(503, "not_current");
    (1..4).for_each(|node| fleet.start(node));
    fleet.await_state(0, "live");
    let [repeat, fresh] = [(&old, "T0"), (&new, "T9999")].map(|(node, turbine)| {
        eventually("an answer", || {
            let answer = node.propose(&lockout(turbine));
            (!answer.text.contains("history_missing")).then(|| answer.expect(202))
        })
    });
    assert_eq!(repeat["id"], first["id"]);
    assert_eq!(plain.outcome(&fresh)["status"], "final");
}

fn delete_the_archive(fleet: &Fleet, node: usize) {
    let lose = format!("rm data/{DATABASE}* data/{SPARE_DATABASE}*");
    output_of(Command::new("sh").args(["-ec", &lose]).current_dir(fleet.folder(node)));
}

/// Alone in its fleet, it has nobody to fill the holes.
fn lose_the_archive(fleet: &mut Fleet) {
    fleet.stop(0);
    delete_the_archive(fleet, 0);
    fleet.start(0);
    fleet.await_state(0, "live");
}

#[test]
fn a_repeat_that_is_older_than_the_ledgers_keys_is_not_refused_while_its_entry_is_missing() {
    let mut fleet = Fleet::live(1);
    let plain = Caller::operator(&fleet, 0);
    let node = plain.with("Idempotency-Key", "work order 17");
    let first = node.grant(lockout("T0"));
    lock_out_thousands(&plain, true);
    let fresh = plain.with("Idempotency-Key", "work order 18");
    fresh.propose(&lockout("T0")).problem(409, "turbine_locked");
    lose_the_archive(&mut fleet);
    node.propose(&lockout("T0")).problem(503, "history_missing");
    // It can't tell a new key from one that it has lost.
    fresh.propose(&lockout("T0")).problem(503, "history_missing");
    plain.propose(&lockout("T0")).problem(409, "turbine_locked");
    fresh.propose(&lockout("T9999")).problem(503, "history_missing");
    plain.grant(lockout("T9999"));
    plain
        .propose(&json!({"kind": "withdraw", "decision": first["id"]}))
        .problem(503, "history_missing");
}

#[test]
fn a_draft_that_may_repeat_a_missing_entry_is_not_signed_and_a_draft_with_no_key_does_not_wait() {
    let mut fleet = Fleet::with_register(4);
    fleet.start_all();
    fleet.await_state(0, "live");
    let plain = Caller::operator(&fleet, 0);
    ask_thousands(&plain, true, |number| {
        let key = SecretKey::from_seed(Hash::of("phone", &number).0).public();
        json!({"kind": "offer_key", "person": "bo", "key": key.to_string()})
    });
    (0..4).for_each(|node| fleet.stop(node));
    (0..4).for_each(|node| delete_the_archive(&fleet, node));
    fleet.start_all();
    fleet.await_state(0, "live");
    let (node, asked) = (plain.with("Idempotency-Key", "work order 17"), lockout("T042"));
    let [keyed, keyless] = [&node, &plain].map(|node| {
        let draft = node.send("POST", "/v1/drafts", &asked.to_string()).expect(201);
        format!("sign {} --yes --key people/sam.key", draft["id"].as_str().unwrap())
    });
    run(&fleet, &keyless).exits(0);
    assert!(run(&fleet, &keyed).exits(1).contains("may repeat a decision"));
}

#[test]
fn a_new_disk_neither_takes_nor_refuses_two_repeats_that_conflict() {
    let mut fleet = Fleet::live(4);
    let plain = Caller::operator(&fleet, 0);
    let [monday, tuesday] = ["monday", "tuesday"].map(|key| plain.with("Idempotency-Key", key));
    plain.grant(json!({"kind": "release", "lockout": monday.grant(lockout("T1"))["id"]}));
    tuesday.grant(lockout("T1"));
    (0..4).for_each(|node| fleet.stop(node));
    fs::remove_dir_all(fleet.folder(0).join("data")).unwrap();
    fleet.start(0);
    for node in [&monday, &tuesday, &plain] {
        node.propose(&lockout("T1")).problem(503, "not_current");
    }
}

#[test]
fn a_node_that_has_used_no_keys_refuses_plainly_whatever_it_lacks_of_the_order() {
    let mut fleet = Fleet::live(1);
    let plain = Caller::operator(&fleet, 0);
    lock_out_thousands(&plain, false);
    lose_the_archive(&mut fleet);
    plain.with("Idempotency-Key", "new").propose(&lockout("T1")).problem(409, "turbine_locked");
}

#[test]
fn a_repeat_of_a_retraction_with_its_key_gives_the_same_decision() {
    let fleet = Fleet::live(1);
    let plain = Caller::operator(&fleet, 0);
    plain.grant(lockout("T1"));
    let node = plain.with("Idempotency-Key", "word 17");
    let word = json!({"kind": "isolation", "isolated": false, "turbine": "T1"});
    let [first, repeat] = [(); 2].map(|()| node.grant(word.clone())["id"].clone());
    assert_eq!(first, repeat, "the repeat is another decision");
}

#[test]
fn a_repeat_of_a_retraction_that_was_answered_with_another_gives_that_same_decision() {
    let mut fleet = Fleet::live(4);
    let plain = Caller::operator(&fleet, 0);
    plain.grant(lockout("T1"));
    (1..4).for_each(|node| fleet.kill(node));
    let say = |number: usize| {
        let reason = format!("report {number}");
        let word =
            json!({"kind": "isolation", "isolated": false, "turbine": "T1", "reason": reason});
        plain.with("Idempotency-Key", &reason).propose(&word).expect(202)
    };
    let first = Vec::from_iter((0..7).map(say));
    assert_eq!(first[5]["id"], first[6]["id"], "none was held");
    (1..4).for_each(|node| fleet.start(node));
    assert_eq!(plain.outcome(&first[6])["status"], "final");
    assert_eq!(say(6)["id"], first[6]["id"], "the repeat is another decision");
}

#[test]
fn a_draft_that_repeats_a_retraction_names_its_renewal() {
    let fleet = Fleet::live(1);
    let plain = Caller::operator(&fleet, 0);
    plain.grant(lockout("T1"));
    let node = plain.with("Idempotency-Key", "word 17");
    let word = json!({"kind": "isolation", "isolated": false, "turbine": "T1"}).to_string();
    let [first, repeat] = [(); 2].map(|()| node.send("POST", "/v1/drafts", &word).expect(201));
    assert_eq!((&repeat["decision"], &first["renewal"]), (&first["decision"], &Value::Null));
    assert!(repeat["renewal"].is_string() && repeat["renewal"] != first["decision"]);
    assert_eq!(plain.outcome(&json!({"id": repeat["renewal"]}))["status"], "final");
}

#[test]
fn a_repeat_that_waits_for_its_renewal_is_answered_though_its_node_stops() {
    let mut fleet = Fleet::live(4);
    let plain = Caller::operator(&fleet, 0);
    plain.grant(lockout("T1"));
    let node = plain.with("Idempotency-Key", "word 17");
    let word = json!({"kind": "isolation", "isolated": false, "turbine": "T1"});
    node.grant(word.clone());
    (1..4).for_each(|other| fleet.process(other).signal(Signal::STOP));
    thread::scope(|scope| {
        let repeat = scope.spawn(|| node.propose(&word));
        eventually("the renewal", || {
            plain.get("/v1/pending?stale=true").expect(200)["pending"].get(0).map(drop)
        });
        // By then it is flushed, and the wait has begun.
        thread::sleep(Duration::from_millis(500));
        fleet.stop(0);
        let status = repeat.join().expect("the repeat got no answer").status;
        assert!([202, 503].contains(&status), "{status}");
    });
}

#[test]
fn a_repeat_of_a_retraction_stops_a_report_that_was_on_its_way_and_is_known_to_a_new_disk() {
    let mut fleet = Fleet::with_register(4);
    fleet.start_all();
    fleet.await_state(0, "live");
    run(&fleet, "lockout T042 --key people/sam.key").exits(0);
    let plain = Caller::operator(&fleet, 0);
    let node = plain.with("Idempotency-Key", "word 17");
    let word =
        json!({"kind": "isolation", "isolated": false, "turbine": "T042", "bridge": "plant"});
    let first = node.grant(word.clone());
    let id = &plain.get("/v1/lockouts/T042").expect(200)["lockout"]["id"];
    let late =
        json!({"kind": "isolation", "isolated": true, "lockout": id, "after": first["position"]});
    let repeat = node.propose(&word).expect(202);
    assert_eq!(repeat["id"], first["id"]);
    plain.propose(&late).problem(409, "superseded");
    assert_eq!(plain.outcome(&json!({"id": repeat["renewal"]}))["status"], "final");

    lose_the_disk(&mut fleet);
    eventually("its key", || {
        (plain.get("/v1/decisions?key=word%2017").status == 200).then_some(())
    });
    assert_eq!(node.propose(&word).expect(202)["id"], first["id"]);
}

#[test]
fn what_a_new_disk_has_fetched_of_the_order_outlasts_a_kill() {
    let mut fleet = Fleet::live(4);
    let plain = Caller::operator(&fleet, 0);
    let node = plain.with("Idempotency-Key", "work order 17");
    let first = node.grant(lockout("T0"));
    lock_out_thousands(&plain, false);
    lose_the_disk(&mut fleet);
    let missing = || plain.get("/v1/status").json()["behind"]["history_entries"].clone();
    eventually("the whole order", || (missing() == 0).then_some(()));
    (1..4).for_each(|node| fleet.stop(node));
    // It is flushed in the background.
    thread::sleep(std::time::Duration::from_secs(5));
    fleet.kill(0);
    fleet.start(0);
    assert_eq!(node.propose(&lockout("T0")).expect(202)["id"], first["id"]);
}

fn lose_the_disk(fleet: &mut Fleet) {
    fleet.stop(0);
    fs::remove_dir_all(fleet.folder(0).join("data")).unwrap();
    fleet.start(0);
    fleet.await_state(0, "live");
}

#[test]
fn a_withdrawal_that_was_refused_as_repeated_keeps_its_key_on_its_disk_and_the_next() {
    let mut fleet = Fleet::live(4);
    let plain = Caller::operator(&fleet, 0);
    let [node, again] = ["order", "withdrawal"].map(|key| plain.with("Idempotency-Key", key));
    node.grant(lockout("T1"));
    (0..4).for_each(|node| fleet.stop(node));
    fs::remove_dir_all(fleet.folder(0).join("data")).unwrap();
    pass_for_unused(&fleet);
    fleet.start(0);
    let twin = node.propose(&lockout("T1")).expect(202);
    let withdrawal = json!({"kind": "withdraw", "decision": twin["id"]});
    let first = again.propose(&withdrawal).expect(202);
    (1..4).for_each(|node| fleet.start(node));
    fleet.await_state(0, "live");
    assert_eq!(plain.outcome(&first)["code"], "repeated");
    let repeat = || Some(again.propose(&withdrawal)).filter(|it| it.status != 503);
    assert_eq!(eventually("an answer", repeat).expect(202)["id"], first["id"]);
    lose_the_disk(&mut fleet);
    assert_eq!(eventually("an answer", repeat).expect(202)["id"], first["id"]);
}

/// What it withdrew has no entry of its own, and is lost with the disk.
#[test]
fn a_repeat_of_a_withdrawal_that_was_refused_as_repeated_gives_the_same_decision() {
    let mut fleet = Fleet::live(4);
    let plain = Caller::operator(&fleet, 0);
    let [node, again] = ["order", "withdrawal"].map(|key| plain.with("Idempotency-Key", key));
    node.grant(lockout("T1"));
    (0..4).for_each(|node| fleet.stop(node));
    fs::remove_dir_all(fleet.folder(0).join("data")).unwrap();
    pass_for_unused(&fleet);
    fleet.start(0);
    let twin = node.propose(&lockout("T1")).expect(202);
    let withdrawal = json!({"kind": "withdraw", "decision": twin["id"]});
    let first = again.propose(&withdrawal).expect(202);
    fleet.start(1);
    let mate = Caller::operator(&fleet, 1);
    // It may have been stopped before it had ordered the first lockout, and so list that too.
    eventually("its neighbour to hold it", || {
        let listed = mate.get("/v1/pending?stale=true").json();
        listed["pending"].as_array()?.iter().find(|it| it["id"] == first["id"]).map(drop)
    });
    fleet.stop(0);
    fs::remove_dir_all(fleet.folder(0).join("data")).unwrap();
    [0, 2, 3].into_iter().for_each(|node| fleet.start(node));
    fleet.await_state(0, "live");
    assert_eq!(plain.outcome(&first)["code"], "repeated");
    let repeat = || Some(again.propose(&withdrawal)).filter(|it| it.status != 503);
    assert_eq!(eventually("an answer", repeat).expect(202)["id"], first["id"]);
}

#[test]
fn a_retraction_is_taken_whatever_its_key_was_used_for() {
    let mut registered = Fleet::with_register(4);
    registered.start_all();
    for (fleet, signer) in [(Fleet::live(1), ""), (registered, " --key people/sam.key")] {
        fleet.await_state(0, "live");
        run(&fleet, &format!("lockout T042 --idempotency-key lockout{signer}")).exits(0);
        let plain = Caller::operator(&fleet, 0);
        let live = || plain.get("/v1/lockouts/T042").expect(200)["lockout"].clone();
        let id = live()["id"].clone();
        for key in ["lockout", "same", "same", &"k".repeat(1000)] {
            let after = live()["retraction"].clone();
            plain.grant(
                json!({"kind": "isolation", "isolated": true, "lockout": id, "after": after}),
            );
            let node = plain.with("Idempotency-Key", key);
            let said = r#"{"isolated": false, "bridge": "plant"}"#;
            let word = node.send("POST", "/v1/turbines/T042/isolation", said);
            assert_eq!(plain.outcome(&word.expect(202))["status"], "final");
            assert_eq!(live()["isolation"]["isolated"], false, "{key}");
        }
        assert_eq!(plain.get("/v1/decisions?key=lockout").expect(200)["id"], id);
    }
}

#[test]
fn an_empty_disk_refuses_a_retraction_by_an_id_and_takes_it_by_name() {
    let mut registered = Fleet::with_register(4);
    registered.start_all();
    for (mut fleet, signer) in [(Fleet::live(4), ""), (registered, " --key people/sam.key")] {
        fleet.await_state(0, "live");
        run(&fleet, &format!("lockout T042{signer}")).exits(0);
        let node = Caller::operator(&fleet, 0);
        let live = || node.get("/v1/lockouts/T042").expect(200)["lockout"].clone();
        let digits = live()["id"].as_str().unwrap()[..8].to_string();
        (0..4).for_each(|node| fleet.stop(node));
        fs::remove_dir_all(fleet.folder(0).join("data")).unwrap();
        fleet.start(0);
        let word = json!({"kind": "isolation", "isolated": false, "lockout": digits});
        assert_eq!(node.propose(&word).expect(409)["code"], "no_such_lockout");
        let word = json!({"kind": "isolation", "isolated": false, "turbine": "T042"});
        let saved = node.propose(&word).expect(202);
        (1..4).for_each(|node| fleet.start(node));
        fleet.await_state(0, "live");
        assert_eq!(node.outcome(&saved)["status"], "final");
        assert_eq!(live()["isolation"]["isolated"], false);
    }
}

#[test]
fn whatever_is_not_a_sound_isolation_report_takes_it_back() {
    let fleet = Fleet::live(1);
    let node = fleet.client(0);
    let retired = decide(&node, lockout("T1"))["id"].clone();
    decide(&node, json!({"kind": "release", "lockout": retired}));
    let id = decide(&node, lockout("T1"))["id"].clone();
    let word = "/v1/turbines/t-1/isolation";
    let live = || node.get::<Value>("/v1/lockouts/T1").unwrap()["lockout"].clone();
    for (path, body) in [
        (word, json!({"isolated": false})),
        (word, json!({"isolated": false, "lockout": "", "reason": "é".repeat(600)})),
        (word, json!({"isolated": true})),
        (word, json!("rubbish")),
        ("/v1/decisions", json!({"kind": "isolation", "isolated": false, "lockout": retired})),
    ] {
        let yes =
            |after| json!({"kind": "isolation", "isolated": true, "lockout": id, "after": after});
        let before = yes(live()["retraction"].clone());
        assert_eq!(decide(&node, before.clone())["status"], "final");
        assert_eq!(node.post::<Value>(path, &body).unwrap()["isolated"], false, "{body}");
        until("the retraction", || live()["isolation"]["isolated"] == false);
        let again = node.post::<Value>("/v1/decisions", &before).unwrap_err();
        assert!(again.to_string().contains("superseded"), "{again}");
    }
}
