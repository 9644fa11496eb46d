use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
use tidewatch_client::ClientError;
use tidewatch_fleet::{Crypto, Evidence, Hash, Height, IncarnationId, MemberId, Purpose, codec};
use tidewatch_host::clock::Clock;
use tidewatch_ledger::{Decision, Origin, Proposal, REFOUNDING_STEP, Refounding, Request};
use tidewatch_node::{Record, first_record};
use tidewatch_server::runtime;
use tidewatch_storage::disk::{DECISION_LOG, Log};
use tidewatch_storage::folder::Folder;

use crate::office::Office;
use crate::support::{Process, TIDEWATCH, lockout, until};

#[test]
fn survivors_refound_with_the_order_the_lockouts_and_what_was_pending() {
    let mut office = Office::found(&["a", "b", "c", "d"]);
    let theirs = office.grant("d", lockout("T1"));
    office.enact("a", "weight a 2");
    office.grant("d", json!({"kind": "dispatch", "lockout": theirs, "crew": "C1"}));
    ["a", "b"].iter().for_each(|name| office.await_status(name, "certified_position", 3));
    let (order, mut lockouts) =
        (office.order("a"), office.get("a", "/v1/lockouts")["lockouts"].take());

    ["c", "d"].iter().for_each(|name| office.kill(name));
    office.await_status("b", "state", "isolated");
    let propose = |office: &Office| office.client("b").propose(&lockout("T2"), "once").unwrap().id;
    let pending = propose(&office);

    let draft = format!("refound draft new.json --genesis genesis.json {} --lost", office.at("a"));
    office.fails(&format!("{draft} d"), 1, "by motion");
    office.run(&format!("{draft} c d"));
    let approve =
        |steward| format!("refound approve new.json --genesis genesis.json --key {steward}");
    office.fails(&approve("s1"), 1, "TWO FLEETS");
    office.run(&format!("{} --accept-risk", approve("s1")));
    office.fails("refound adopt new.json --dir c", 1, "needs 2");
    office.run(&format!("{} --accept-risk", approve("s2")));
    office.fails("refound adopt new.json --dir c", 1, "not in the new fleet");
    office.fails("refound adopt new.json --dir a", 1, "already running");

    // One survivor brings the order along, and the other has to fetch it.
    office.lose_disk("a");
    office.kill("b");
    for name in ["a", "b"] {
        office.run(&format!("refound adopt new.json --dir {name}"));
        office.start(name);
    }
    office.start("c");
    office.await_status("a", "position", 4);
    let continued = office.one_order(&["a", "b"]);
    assert_eq!((&continued[..3], &continued[3]["id"]), (&order[..], &json!(pending)));
    assert_eq!(propose(&office), pending);
    lockouts[0]["retraction"] = json!(REFOUNDING_STEP + 3);
    assert_eq!(office.get("a", "/v1/lockouts")["lockouts"][0], lockouts[0]);
    assert!(office.client("a").post::<Value>("/v1/decisions", &lockout("T1")).is_err());
    assert_eq!(office.get("c", "/v1/status")["peers"], 0);

    office.get("a", &format!("/v1/decisions/{theirs}/proof"));
    office.run(&format!("proof save {theirs} proof.json {}", office.at("a")));
    office.run("proof verify proof.json --genesis a/genesis.json");
}

#[test]
fn a_node_does_not_leave_final_decisions_behind_unless_it_is_told_to() {
    let mut office = Office::found(&["a", "b", "c"]);
    office.grant("a", lockout("T1"));
    office.await_status("a", "certified_position", 1);
    office.run(&format!(
        "refound draft new.json --genesis genesis.json {} --lost b c",
        office.at("a")
    ));
    for steward in ["s1", "s2"] {
        office.run(&format!(
            "refound approve new.json --genesis genesis.json --key {steward} --accept-risk"
        ));
    }
    let later = office.grant("a", lockout("T2"));
    office.await_status("b", "position", 2);
    // Its next event's flush puts the votes for that decision on its disk.
    office.grant("b", json!({"kind": "dispatch", "lockout": later, "crew": "C1"}));
    ["a", "b", "c"].iter().for_each(|name| office.kill(name));

    office.fails("refound adopt new.json --dir a", 1, "lockout T2");
    office.run("refound adopt new.json --dir a --abandon-later-decisions");
    office.start("a");
    office.await_status("a", "state", "live");
    let order = office.order("a");
    assert_eq!((&order[1]["kind"], &order[2]["id"]), (&json!("restore"), &json!(later)));
    assert_eq!(order[2]["status"], "final");
}

#[test]
fn what_a_lost_member_saved_and_a_survivor_holds_outlives_a_refounding() {
    let mut office = Office::found(&["a", "b", "c", "d"]);
    grant_and_certify(&office, lockout("T1"));
    approved_refounding(&office, "b c d");
    let left_out = office.grant("b", lockout("T2"));
    let ended = office.grant("b", lockout("T3"));
    office.grant("b", json!({"kind": "release", "lockout": ended}));
    office.grant("a", lockout("T4"));
    ["c", "d"].iter().for_each(|name| office.kill(name));
    let pending: Value = office.client("b").post("/v1/decisions", &lockout("T5")).unwrap();
    let pending = pending["id"].as_str().unwrap();
    let path = |id: &str| format!("/v1/decisions/{id}?stale=true");
    until("a to hold it", || office.client("a").get::<Value>(&path(pending)).is_ok());
    // A holder flushes within a second.
    std::thread::sleep(Duration::from_secs(3));
    ["a", "b"].iter().for_each(|name| office.kill(name));

    office.run("refound adopt new.json --dir a --abandon-later-decisions");
    office.start("a");
    for id in [&left_out, pending] {
        let record = || office.client("a").get::<Value>(&path(id));
        until("its verdict", || record().is_ok_and(|it| it["status"] == "final"));
    }
    assert!(office.order("a").iter().all(|it| it["id"] != ended));
}

/// Member d is lost for good, and a has lost its disk. So b alone has what the old fleet signed.
#[test]
fn observed_state_and_its_history_outlive_a_refounding() {
    let mut office = Office::found(&["a", "b", "c", "d"]);
    let add = |office: &Office, name: &str, amount: i64| {
        let updates =
            json!([{"key": "fleet/n", "add": amount}, {"key": format!("{name}/r"), "set": amount}]);
        let batch = json!({"updates": updates});
        until("it is saved", || {
            office.client(name).write(&batch, &amount.to_string(), None).is_ok()
        });
    };
    let shows = |office: &Office, name: &str, values: Value, doubted: &[&str]| {
        until("it has every value", || {
            let page: Value =
                office.client(name).get("/v1/observed?stale=true").unwrap_or_default();
            let shown = || page["values"].as_array().into_iter().flatten();
            let in_doubt = shown().filter(|it| it.to_string().contains("doubt"));
            json!(Vec::from_iter(shown().map(|it| &it["value"]))) == values
                && Vec::from_iter(in_doubt.filter_map(|it| it["key"].as_str())) == doubted
        })
    };
    [("a", 1), ("b", 10), ("d", 100)].into_iter().for_each(|(name, it)| add(&office, name, it));
    shows(&office, "b", json!([1, 10, 100, 111]), &[]);
    let history = "/v1/observed/history?key=d/r&stale=true";
    let past = office.get("b", history)["updates"].take();
    grant_and_certify(&office, lockout("T1"));
    ["c", "d"].iter().for_each(|name| office.kill(name));
    approved_refounding(&office, "c d");
    office.lose_disk("a");
    office.kill("b");
    for name in ["a", "b"] {
        office.run(&format!("refound adopt new.json --dir {name}"));
        office.start(name);
    }
    // The lost member may have written more.
    shows(&office, "a", json!([1, 10, 100, 111]), &["d/r"]);
    [("a", 1000), ("b", 10)].into_iter().for_each(|(name, it)| add(&office, name, it));
    shows(&office, "b", json!([1000, 10, 100, 1111]), &["d/r"]);
    assert_eq!(
        (&office.get("b", history)["updates"], past[0]["update"]["set"].as_i64()),
        (&past, Some(100))
    );
}

fn approved_refounding(office: &Office, lost: &str) {
    let at = office.at("a");
    office.run(&format!("refound draft new.json --genesis genesis.json {at} --lost {lost}"));
    for steward in ["s1", "s2"] {
        office.run(&format!(
            "refound approve new.json --genesis genesis.json --key {steward} --accept-risk"
        ));
    }
}

fn grant_and_certify(office: &Office, decision: Value) -> String {
    let id = office.grant("a", decision);
    let position = office.get("a", "/v1/status")["position"].take();
    office.await_status("a", "certified_position", position);
    id
}

#[test]
fn no_flag_lets_stewards_who_were_replaced_refound_a_node_that_knows_it() {
    let mut office = Office::found(&["a", "b"]);
    grant_and_certify(&office, lockout("T1"));
    approved_refounding(&office, "b");
    office.enact("a", "stewards --stewards s3.pub --needed 1");
    grant_and_certify(&office, lockout("T2"));
    office.stop("a");

    let adopt = "refound adopt new.json --dir a --abandon-later-decisions";
    office.fails(adopt, 1, "lockout T2");
    // Its data and its chain each know better.
    for harm in ["mv a/successions.json .", "mv successions.json a; rm -r a/data"] {
        office.shell(harm);
        office.fails(adopt, 1, "does not follow from the roster of epoch 1");
    }
}

#[test]
fn a_lockout_in_a_gap_is_listed_and_made_again() {
    let mut office = Office::found(&["a", "b"]);
    let first = grant_and_certify(&office, lockout("T1"));
    approved_refounding(&office, "b");
    let second = office.grant("a", lockout("T2"));
    grant_and_certify(&office, json!({"kind": "dispatch", "lockout": second, "crew": "C1"}));
    ["a", "b"].iter().for_each(|name| office.stop(name));
    // As after a jump to a checkpoint.
    let folder = Folder::new(office.path("a"));
    let base = runtime::recover(&folder, Clock::start().now()).unwrap().0.draft_refounding();
    let Refounding { certificate, ledger, .. } = base.unwrap().unwrap();
    let records = [
        first_record(&folder.genesis().unwrap(), &folder.key().unwrap().public()),
        codec::encode(&Record::Base(certificate.into(), ledger.into())),
    ];
    office.shell("rm -r a/data; mkdir a/data");
    Log::create(&folder.data().join(DECISION_LOG), &records).unwrap();

    let adopt = "refound adopt new.json --dir a";
    for saying in ["positions 2 to 3", "lockout T2, crew C1", "these 2 are made good"] {
        office.fails(adopt, 1, saying);
    }
    assert!(office.run(&format!("{adopt} --abandon-later-decisions")).contains("lacks 1 of the 1"));
    office.start("a");
    office.await_status("a", "state", "live");
    let live = office.get("a", "/v1/lockouts")["lockouts"].take();
    assert_eq!((&live[0]["id"], &live[1]["turbine"]), (&json!(first), &json!("T2")));
    assert!(live[1]["holds"].as_array().unwrap().iter().any(|it| it["crew"] == "C1"));
}

#[test]
fn a_release_that_is_left_out_does_not_free_a_turbine_that_was_locked_again() {
    let mut office = Office::found(&["a", "b"]);
    let first = grant_and_certify(&office, lockout("T1"));
    approved_refounding(&office, "b");
    let sent = office.grant("a", json!({"kind": "dispatch", "lockout": first, "crew": "C1"}));
    office.grant("a", json!({"kind": "clear", "dispatch": sent}));
    office.grant("a", json!({"kind": "release", "lockout": first}));
    office.await_status("b", "position", 4);
    office.grant("b", lockout("T1"));
    office.await_status("a", "position", 5);
    ["a", "b"].iter().for_each(|name| office.stop(name));

    office.run("refound adopt new.json --dir a --abandon-later-decisions");
    office.start("a");
    office.await_status("a", "state", "live");
    office.grant("a", lockout("T2"));
    let live = office.get("a", "/v1/lockouts")["lockouts"][0].take();
    assert_eq!((&live["id"], &live["dispatch"]), (&json!(first), &Value::Null));
}

#[test]
fn an_adoption_can_be_killed_at_any_step_and_run_again() {
    killed_at_each_step("", "a/fleet-*/data");
}

#[test]
fn an_adoption_on_a_mount_point_can_be_killed_at_any_step_and_run_again() {
    let mounted = r#"unshare -rm sh -ec 'mount --bind a/data a/data; "$0" "$@"'"#;
    killed_at_each_step(mounted, "a/data/fleet-*");
}

/// `wrapper` runs each `adopt`.
fn killed_at_each_step(wrapper: &str, old_data: &str) {
    let mut office = Office::found(&["a", "b"]);
    office.enact("a", "weight b 2");
    let held = grant_and_certify(&office, lockout("T1"));
    approved_refounding(&office, "b");
    ["a", "b"].iter().for_each(|name| office.stop(name));
    office.shell("cp -a a before");

    let adopt = "refound adopt new.json --dir a";
    for step in 1.. {
        let strace = format!("{wrapper} strace -o /dev/null");
        let kill = format!("inject=rename,renameat,renameat2:error=EIO:signal=KILL:when={step}");
        let first_try = office.shell(&format!(
            "rm -r a; cp -a before a; {strace} -e {kill} {TIDEWATCH} {adopt} || true"
        ));
        office.shell(&format!("{wrapper} {TIDEWATCH} {adopt}"));
        office.shell(&format!(
            "test -s {old_data}/decisions.log; test -s a/fleet-*/successions.json"
        ));
        office.start("a");
        office.await_status("a", "state", "live");
        assert_eq!(office.order("a")[1]["id"], held, "after a kill at step {step}");
        office.kill("a");
        if first_try.contains("Adopted") {
            return assert!(step > 5, "it was killed at only {step} steps");
        }
    }
}

#[test]
fn a_stream_of_the_order_does_not_resume_in_another_fleet() {
    let mut office = Office::found(&["a", "b"]);
    grant_and_certify(&office, lockout("T1"));
    approved_refounding(&office, "b");
    office.grant("b", lockout("T2"));
    let client = office.client("a");
    let id_after =
        |after| client.events(&format!("/v1/order/stream?after={after}")).unwrap().next();
    let old_id = id_after(1).unwrap().unwrap().id;
    let watching = format!("watch --after 0 {}", office.at("a"));
    let mut watch = Process::start(Command::new(TIDEWATCH).args(watching.split_whitespace()));
    watch.prints(" T2");
    ["a", "b"].iter().for_each(|name| office.stop(name));
    office.run("refound adopt new.json --dir a --abandon-later-decisions");
    office.start("a");
    office.await_status("a", "state", "live");
    office.grant("a", lockout("T3"));

    let resume = |id: &str| {
        let request = ureq::get(format!("{}/v1/order/stream", client.url()));
        let request = request.header("Authorization", format!("Bearer {}", office.token("a")));
        let config = request.header("Last-Event-ID", id).config().proxy(None);
        config.http_status_as_error(false).build().call().unwrap().status().as_u16()
    };
    assert_eq!([old_id, id_after(1).unwrap().unwrap().id].map(|id| resume(&id)), [409, 200]);
    until("the watch to end", || watch.child.try_wait().unwrap().is_some());
    watch.prints("is now of fleet");
}

#[test]
fn a_lockout_that_had_ended_does_not_take_the_place_of_the_live_one() {
    locked_twice_and_refounded_after("true");
}

#[test]
fn a_live_lockout_and_its_crew_are_made_again_from_the_archive_alone() {
    locked_twice_and_refounded_after("rm a/data/decisions.log");
}

fn locked_twice_and_refounded_after(harm: &str) {
    let mut office = Office::found(&["a", "b"]);
    grant_and_certify(&office, lockout("T0"));
    approved_refounding(&office, "b");
    let ended = office.grant("a", lockout("T1"));
    office.grant("a", json!({"kind": "release", "lockout": ended}));
    let second = office.grant("a", lockout("T1"));
    grant_and_certify(&office, json!({"kind": "dispatch", "lockout": second, "crew": "C1"}));
    ["a", "b"].iter().for_each(|name| office.stop(name));
    office.shell(harm);

    office.run("refound adopt new.json --dir a --abandon-later-decisions");
    office.start("a");
    until("both to be judged", || office.get("a", "/v1/status")["position"].as_u64() >= Some(3));
    let live = office.get("a", "/v1/lockouts")["lockouts"][1].take();
    assert_eq!((&live["id"], &live["dispatch"]["crew"]), (&json!(second), &json!("C1")));
}

#[test]
fn a_repeat_of_a_decision_that_was_left_out_is_told_so_and_does_nothing() {
    let mut office = Office::found(&["a", "b"]);
    let first = grant_and_certify(&office, lockout("T1"));
    approved_refounding(&office, "b");
    let (client, release) = (office.client("a"), json!({"kind": "release", "lockout": first}));
    client.propose(&release, "once").unwrap();
    office.await_status("a", "certified_position", 2);
    ["a", "b"].iter().for_each(|name| office.stop(name));
    office.run("refound adopt new.json --dir a --abandon-later-decisions");
    office.start("a");
    office.await_status("a", "state", "live");

    let asked = client.get::<Value>("/v1/decisions?key=once").map(drop);
    for answer in [client.propose(&release, "once").map(drop), asked] {
        let Err(ClientError::Problem(problem)) = answer else { panic!("{answer:?}") };
        assert_eq!((problem.status, &*problem.code), (410, "left_out"));
    }
    office.grant("a", lockout("T2"));
    assert_eq!(office.get("a", "/v1/lockouts")["lockouts"][0]["id"], first);
    office.grant("a", release);
}

#[test]
fn what_is_pending_and_may_have_lost_is_listed_and_not_proposed_again() {
    let mut office = Office::found(&["a", "b", "c", "d"]);
    let other = office.grant("a", lockout("T0"));
    let first = grant_and_certify(&office, lockout("T1"));
    approved_refounding(&office, "b c d");
    office.stop("a");
    office.grant("b", json!({"kind": "dispatch", "lockout": first, "crew": "C1"}));
    office.grant("b", lockout("T2"));
    office.await_status("b", "certified_position", 4);
    ["b", "c", "d"].iter().for_each(|name| office.stop(name));
    office.start("a");
    let client = office.client("a");
    let requests = [
        ("dispatch", json!({"kind": "dispatch", "lockout": first, "crew": "C2"})),
        ("release", json!({"kind": "release", "lockout": other, "expires_in_s": 3600})),
        ("lockout", lockout("T2")),
    ];
    let ids = requests.each_ref().map(|(key, it)| client.propose(it, key).unwrap().id.to_string());
    office.start("b");
    office.await_status("a", "position", 4);
    ["a", "b"].iter().for_each(|name| office.stop(name));

    let listed = office.run("refound adopt new.json --dir a --abandon-later-decisions");
    office.start("a");
    office.await_status("a", "state", "live");
    office.grant("a", lockout("T3"));
    assert!(office.order("a").iter().all(|it| ids.iter().all(|id| it["id"] != *id)));
    for ((key, request), id) in requests.iter().zip(ids) {
        let answer = client.propose(request, key).map(drop);
        let Err(ClientError::Problem(problem)) = answer else { panic!("{key}: {answer:?}") };
        assert!(problem.code == "left_out" && listed.contains(&id[..12]), "{key}: {listed}");
    }
}

#[test]
fn a_saved_lockout_that_damage_took_from_the_log_goes_into_the_new_fleet() {
    let mut office = Office::found(&["a", "b"]);
    grant_and_certify(&office, lockout("T1"));
    approved_refounding(&office, "b");
    office.stop("b");
    let saved = office.client("a").propose(&lockout("T2"), "once").unwrap().id;
    office.stop("a");
    office.shell("rm a/data/decisions.log");

    office.run("refound adopt new.json --dir a");
    office.start("a");
    office.await_status("a", "state", "live");
    assert_eq!(office.client("a").propose(&lockout("T2"), "once").unwrap().id, saved);
    office.await_status("a", "position", 2);
}

#[test]
fn an_adoption_names_a_member_that_is_known_to_have_equivocated() {
    let mut office = Office::found(&["a", "b", "c"]);
    grant_and_certify(&office, lockout("T1"));
    approved_refounding(&office, "c");
    ["a", "b", "c"].iter().for_each(|name| office.stop(name));
    let [a, b] = ["a", "b"].map(|name| Folder::new(office.path(name)));
    let (genesis, key) = (a.genesis().unwrap(), a.key().unwrap());
    let (crypto, height) = (Crypto::new(genesis.fleet()), Height { epoch: 0, round: 1 });
    let forks = [1, 2].map(|it| {
        crypto.sign_aggregate(
            &b.key().unwrap(),
            MemberId(1),
            Purpose::Event,
            height,
            Hash([it; 32]),
        )
    });
    let evidence = Evidence::of_aggregates(&crypto, &[&forks[0], &forks[1]]).unwrap();
    let origin = Origin { author: MemberId(0), start: IncarnationId(1), sequence: 0 };
    let request = Request::by("tidewatch", Decision::Expel(vec![evidence]));
    let proposal = Proposal::sign(&crypto, &key, origin, genesis.founded, request).into();
    let accusation = codec::encode(&Record::Proposed { proposal, idempotency_key: None });
    office.shell("rm a/data/decisions.log");
    let records = [first_record(&genesis, &key.public()), accusation];
    Log::create(&a.data().join(DECISION_LOG), &records).unwrap();

    assert!(office.run("refound adopt new.json --dir a").contains("b HAS EQUIVOCATED"));
    assert!(!office.run("refound adopt new.json --dir b").contains("EQUIVOCATED"));
}
