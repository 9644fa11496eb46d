//! Observed state on real processes, through the API and the commands that users have.

mod support;

use std::fs;
use std::process::Command;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use serde_json::{Value, json};
use support::{Fleet, Process, TIDEWATCH, decide, eventually, lockout, output_of, until};
use tidewatch_client::{Client, ClientError};
use tidewatch_node::Node;
use tidewatch_server::api;
use tidewatch_server::api::Listener;
use tidewatch_server::runtime::Runtime;
use tidewatch_storage::folder::Folder;
use tidewatch_storage::folder::tokens::{Role, Tokens};

fn write(node: &Client, updates: Value) {
    node.post::<Value>("/v1/observed", &json!({"updates": updates})).unwrap();
}

fn value(node: &Client, key: &str) -> Option<Value> {
    let page: Value = node.get(&format!("/v1/observed?key={key}")).ok()?;
    page["values"].get(0).map(|reading| reading["value"].clone())
}

/// Every item of a paged list.
fn all(node: &Client, path: &str, list: &str) -> Vec<Value> {
    let (mut items, mut after) = (Vec::new(), String::new());
    loop {
        let page: Value = node.get(&format!("{path}{after}")).unwrap();
        items.extend(page[list].as_array().unwrap().iter().cloned());
        let Some(next) = page["next"].as_str() else { return items };
        after = format!("&after={next}");
    }
}

fn await_one_digest(fleet: &Fleet, nodes: impl Iterator<Item = usize> + Clone) {
    let digest =
        |node| Some(fleet.client(node).get::<Value>("/v1/status").ok()?["observed_digest"].clone());
    until("the digests are equal", || {
        let digests: Vec<_> = nodes.clone().map(digest).collect();
        digests.iter().all(|digest| digest.is_some() && *digest == digests[0])
    });
}

/// However long a batch takes, it is no worse than this: the replica does nothing at all. The node
/// runs in the test's process so that it can be held there, and no quorum can do without it.
#[test]
fn lockouts_go_on_while_telemetry_is_stuck_and_then_it_catches_up() {
    let mut fleet = Fleet::found(2);
    fleet.start(1);
    let folder = Folder::new(fleet.folder(0));
    let config = folder.config().unwrap();
    let listener = Listener::open(&folder, &config).unwrap();
    let (tell, started) = mpsc::channel();
    let voting = thread::spawn({
        let folder = folder.clone();
        move || {
            let runtime = Runtime::start(&folder, &config, Box::new(Node::step)).unwrap();
            tell.send(runtime.handle()).unwrap();
            runtime.run().unwrap();
        }
    });
    let handle = started.recv().unwrap();
    let executor = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    executor.spawn(api::serve(listener, folder, handle.clone(), std::future::pending()));
    fleet.await_state(1, "live");

    let ((hold, held), (release, released)) = (mpsc::channel(), mpsc::channel::<()>());
    let telemetry = handle.telemetry().clone();
    executor.spawn(
        async move { telemetry.with(move |_, _, _| (hold.send(()), released.recv())).await },
    );
    let (end, ended) = tokio::sync::oneshot::channel::<()>();
    let spawner = executor.handle().clone();
    let serving = thread::spawn(move || executor.block_on(ended));
    held.recv().unwrap();
    write(&fleet.client(1), json!([{"key": "p002/wind", "set": 11}]));
    for turbine in ["T1", "T2", "T3"] {
        assert_eq!(decide(&fleet.client(0), lockout(turbine))["status"], "final");
    }
    let state = || {
        let metrics = ureq::get(format!("http://{}/metrics", fleet.nodes[0].api));
        metrics.config().proxy(None).build().call().unwrap();
        fleet.client(0).get::<Value>("/v1/status").unwrap()["state"].clone()
    };
    until("status and metrics to answer", || state() == "live");

    // Nor do they wait for the voting thread, but they soon stop calling it live.
    let ((resume, resumed), stuck) = (mpsc::channel::<()>(), handle.clone());
    let (hold, held) = mpsc::channel();
    spawner.spawn(async move { stuck.with(move |_, _, _| (hold.send(()), resumed.recv())).await });
    held.recv().unwrap();
    // Its last word may rest on evidence that was 25 s old, and the promise is 30.
    thread::sleep(std::time::Duration::from_secs(4));
    assert_eq!(state(), "isolated");
    drop(resume);

    drop(release);
    until("the update arrives", || value(&fleet.client(0), "p002/wind") == Some(json!(11)));
    handle.stop();
    voting.join().unwrap();
    drop((end, serving));
}

/// At 100 kbit/s the order comes in a moment, and the observed state takes over ten seconds.
#[test]
fn a_live_node_that_is_still_fetching_answers_late_and_whole() {
    let mut fleet = Fleet::live(4);
    let noise = || hex::encode(rand::random::<[u8; 1000]>());
    let updates = (0..50).map(|at| json!({"key": format!("p001/{at}"), "set": noise()}));
    write(&fleet.client(0), updates.collect());
    await_one_digest(&fleet, 0..4);

    fleet.kill(3);
    fs::remove_dir_all(fleet.folder(3).join("data")).unwrap();
    fleet.configure(3, |config| config.down_kbit = Some(100));
    fleet.start(3);
    let node = &fleet.nodes[3];
    let answer: Value = eventually("an answer from a node that stayed live", || {
        fleet.await_state(3, "live");
        let read = ureq::get(format!("http://{}/v1/observed?prefix=", node.api));
        let read = read.header("Authorization", format!("Bearer {}", node.token));
        match read.config().proxy(None).build().call() {
            Ok(mut answer) => answer.body_mut().read_json().ok(),
            Err(refusal) => {
                // A busy machine can pause a node, and it is then not live for a while.
                let lapses =
                    || ["catching up", "isolated"].map(|it| fleet.process(3).lines_with(it));
                until(&format!("a reason for {refusal}"), || !lapses().concat().is_empty());
                None
            }
        }
    });
    assert_eq!(answer["values"].as_array().unwrap().len(), 50);
}

#[test]
fn values_are_read_back_exactly_on_another_node_and_bad_batches_change_nothing() {
    let fleet = Fleet::live(4);
    let (here, there) = (fleet.client(0), fleet.client(3));
    let values = json!([
        11.4,
        11.0,
        11,
        -0.0,
        1e-300,
        0.30000000000000004,
        u64::MAX,
        i64::MIN,
        "é\n",
        "",
        true
    ]);
    let values = values.as_array().unwrap();
    let set = |(at, value)| json!({"key": format!("p001/v/{at:02}"), "set": value});
    write(&here, values.iter().enumerate().map(set).collect());
    write(&here, (0..4500).map(|at| json!({"key": format!("p001/a b&{at}"), "add": at})).collect());
    await_one_digest(&fleet, 0..4);
    let read = all(&there, "/v1/observed?prefix=p001/v/", "values");
    let read_values: Vec<_> = read.iter().map(|reading| reading["value"].to_string()).collect();
    assert_eq!(read_values, values.iter().map(Value::to_string).collect::<Vec<_>>());
    assert_eq!([&read[0]["type"], &read[0]["author"]], ["register", "p001"]);
    assert_eq!(all(&there, "/v1/observed?prefix=", "values").len(), 4500 + values.len());

    for (bad, status, code) in [
        (json!({"key": "p002/x", "set": 1}), 403, "wrong_namespace"),
        (json!({"key": "p001/v/00", "add": 1}), 409, "type_clash"),
        (json!({"key": "p001/a b&1", "add": i64::MAX}), 409, "overflow"),
        (json!({"key": "p001/x", "add": 1.5}), 400, "invalid_request"),
        (json!({"key": "p001/x", "set": [1]}), 400, "invalid_request"),
        (json!({"key": "p001/x", "set": null}), 400, "invalid_request"),
        (json!({"key": "p001/x", "set": 1, "add": 1}), 400, "invalid_request"),
    ] {
        let batch = json!({"updates": [{"key": "p001/never", "set": 1}, bad]});
        let Err(ClientError::Problem(problem)) = here.post::<Value>("/v1/observed", &batch) else {
            panic!("{batch} was taken")
        };
        assert_eq!((problem.status, problem.code.as_str()), (status, code));
    }
    assert_eq!(value(&here, "p001/never"), None);
}

fn refusal(node: &Client, updates: Value) -> Option<(u16, String)> {
    match node.post::<Value>("/v1/observed", &json!({"updates": updates})) {
        Err(ClientError::Problem(problem)) => Some((problem.status, problem.code)),
        answer => answer.map(|_| None).unwrap(),
    }
}

#[test]
fn adds_that_together_pass_64_bits_show_as_a_float_until_they_are_brought_back() {
    let mut fleet = Fleet::live(4);
    let add = |amount| json!([{"key": "fleet/n", "add": amount}]);
    // Each writes while no other is up, and so in ignorance of the rest.
    (0..4).for_each(|node| fleet.kill(node));
    for node in 0..3 {
        fleet.start(node);
        eventually("the node answers", || fleet.client(node).get::<Value>("/v1/status").ok());
        write(&fleet.client(node), add(i64::MAX));
        fleet.kill(node);
    }
    (0..4).for_each(|node| fleet.start(node));
    let node = fleet.client(3);
    let shows =
        |sum: Value| until("the sum shows", || value(&node, "fleet/n") == Some(sum.clone()));
    shows(json!(i64::MAX as f64 * 3.0));
    // Only a node's own adds can refuse its next.
    assert_eq!(refusal(&fleet.client(0), add(1)), Some((409, "overflow".into())));
    write(&node, add(1));
    write(&node, add(-1));
    write(&node, add(-i64::MAX));
    shows(json!(i64::MAX as u64 * 2));
}

#[test]
fn a_token_past_its_keys_is_told_that_it_is_full_and_leaves_room_for_alarms() {
    let mut fleet = Fleet::live(4);
    let scada = Tokens::at(&fleet.folder(0)).issue("scada", Role::Telemetry).unwrap();
    let (greedy, node) =
        (Client::new(&format!("http://{}", fleet.nodes[0].api), &scada), fleet.client(0));
    let set = |key| json!({"key": format!("p001/{key}"), "set": 1});
    let delete = |key| json!({"key": format!("p001/{key}"), "delete": true});
    let full = Some((409, "full".into()));
    for first in (0..100_000).step_by(10_000) {
        write(&greedy, (first..first + 10_000).map(set).collect());
    }
    assert_eq!(refusal(&greedy, json!([set(100_000)])), full);
    assert_eq!(refusal(&greedy, json!([set(0)])), None);
    write(&greedy, json!([delete(0)]));
    assert_eq!(refusal(&greedy, json!([set(100_000)])), None);
    assert_eq!((value(&node, "p001/0"), value(&node, "p001/100000")), (None, Some(json!(1))));

    fleet.kill(0);
    fleet.start(0);
    assert_eq!(refusal(&greedy, json!([set(100_001)])), full, "a start gave it a new share");
    write(&node, json!([{"key": "p001/alarms", "insert": "A20"}]));
    assert_eq!(decide(&node, lockout("T1"))["status"], "final");

    // Another token clears up after it, and it has its share again.
    for first in (0..100_000).step_by(10_000) {
        write(&node, (first..first + 10_000).map(delete).collect());
    }
    for first in (0..90_000).step_by(10_000) {
        write(&greedy, (first..first + 10_000).map(set).collect());
    }
}

#[test]
fn a_dozen_greedy_tokens_leave_one_that_is_at_work_its_room_to_grow() {
    let mut fleet = Fleet::live(4);
    let (url, tokens) = (format!("http://{}", fleet.nodes[0].api), Tokens::at(&fleet.folder(0)));
    let client = |name: &str| Client::new(&url, &tokens.issue(name, Role::Telemetry).unwrap());
    let batch = |name: &str, keys: std::ops::Range<usize>| -> Value {
        keys.map(|key| json!({"key": format!("p001/{name}/{key}"), "set": 1})).collect()
    };
    let honest = client("honest");
    for first in (0..70_000).step_by(10_000) {
        write(&honest, batch("honest", first..first + 10_000));
    }
    for name in (0..12).map(|number| format!("greedy{number}")) {
        let (greedy, mut taken) = (client(&name), 0);
        for step in [10_000, 1000, 100, 10] {
            while refusal(&greedy, batch(&name, taken..taken + step)).is_none() {
                taken += step;
            }
        }
    }
    write(&honest, batch("honest", 70_000..80_000));

    fleet.kill(0);
    fleet.start(0);
    eventually("the node answers", || honest.get::<Value>("/v1/status").ok());
    write(&honest, batch("honest", 80_000..90_000));
    write(&honest, batch("honest", 90_000..100_000));
    assert_eq!(refusal(&honest, batch("honest", 100_000..100_001)), Some((409, "full".into())));
}

#[test]
fn updates_survive_a_kill_and_a_lost_disk_and_their_author() {
    let mut fleet = Fleet::live(4);
    let add = |fleet: &Fleet, amount| {
        let batch = json!({"updates": [{"key": "fleet/n", "add": amount}]});
        let node = fleet.client(0);
        eventually("the node answers", || node.get::<Value>("/v1/status").ok());
        node.post::<Value>("/v1/observed", &batch).unwrap();
    };
    (1..4).for_each(|node| fleet.kill(node));
    add(&fleet, 1);
    fleet.kill(0);
    fleet.start_all();
    await_one_digest(&fleet, 0..4);

    fleet.kill(0);
    fs::remove_dir_all(fleet.folder(0).join("data")).unwrap();
    fleet.start(0);
    add(&fleet, 10);
    assert_eq!(eventually("it answers", || value(&fleet.client(0), "fleet/n")), 11);
    await_one_digest(&fleet, 0..4);

    fleet.kill(0);
    fleet.kill(1);
    fs::remove_dir_all(fleet.folder(1).join("data")).unwrap();
    fleet.start(1);
    await_one_digest(&fleet, 1..4);
    let page: Value = fleet.client(1).get("/v1/observed?prefix=fleet/&stale=true").unwrap();
    assert_eq!(page["values"][0]["value"], 11);
}

#[test]
fn history_that_a_node_missed_comes_from_its_author_or_is_called_a_gap() {
    let mut fleet = Fleet::live(4);
    fleet.kill(3);
    let filler = "x".repeat(4000);
    for value in 0..20 {
        let noise = json!({"key": "p001/noise", "set": filler});
        write(&fleet.client(0), json!([{"key": "p001/r", "set": value}, noise]));
    }
    fleet.start(3);
    fleet.await_state(3, "live");
    await_one_digest(&fleet, 0..4);
    let path = "/v1/observed/history?key=p001/r";
    let updates = eventually("the author is in reach", || {
        let node = fleet.client(3);
        all(&node, path, "gaps").is_empty().then(|| all(&node, path, "updates"))
    });
    let values: Vec<_> = updates.iter().map(|past| past["update"]["set"].clone()).collect();
    assert_eq!(values, Vec::from_iter(0..20));
    let whole = &all(&fleet.client(3), "/v1/observed/trend?key=p001/r&bucket_s=3600", "buckets")[0];
    assert_eq!(json!([whole["count"], whole["max"], whole["gap"]]), json!([20, 19.0, false]));

    // The time after an absent author's last write is a gap too, so this span ends before that.
    let to = jiff::Timestamp::now();
    thread::sleep(Duration::from_millis(10));
    write(&fleet.client(0), json!([{"key": "p001/noise", "set": 0}]));
    await_one_digest(&fleet, 0..4);
    (0..3).for_each(|node| fleet.kill(node));
    let gaps = all(&fleet.client(3), &format!("{path}&to={to}&stale=true"), "gaps");
    assert_eq!(gaps[0]["author"], "p001");
    let trend = |node| {
        all(
            &fleet.client(node),
            &format!("/v1/observed/trend?key=p001/r&bucket_s=3600&stale=true&to={to}&late_s=0"),
            "buckets",
        )
    };
    assert_eq!(trend(3)[0]["gap"], true);
}

#[test]
fn history_that_one_member_has_carried_reaches_the_rest_though_its_author_stays_dark() {
    let mut fleet = Fleet::live(4);
    (2..4).for_each(|node| fleet.kill(node));
    for value in 0..200 {
        write(&fleet.client(0), json!([{"key": "p001/r", "set": value}]));
        thread::sleep(Duration::from_millis(20));
    }
    let path = "/v1/observed/history?key=p001/r&stale=true";
    let values = |node: &Client| {
        Vec::from_iter(all(node, path, "updates").iter().map(|past| past["update"]["set"].clone()))
    };
    await_one_digest(&fleet, 0..2);
    fleet.kill(0);
    assert_eq!(values(&fleet.client(1)), Vec::from_iter(0..200));

    (2..4).for_each(|node| fleet.start(node));
    (1..4).for_each(|node| fleet.await_state(node, "live"));
    await_one_digest(&fleet, 1..4);
    assert_eq!(values(&fleet.client(3)), Vec::from_iter(0..200));
    let gaps = all(&fleet.client(3), path, "gaps");
    assert!(matches!(&gaps[..], [since] if since["open"] == true), "{gaps:?}");
}

#[test]
fn what_an_author_saves_out_of_reach_is_a_gap_until_it_has_come() {
    let mut fleet = Fleet::live(4);
    write(&fleet.client(0), json!([{"key": "p001/r", "set": 1}]));
    await_one_digest(&fleet, 0..4);
    let look = |fleet: &Fleet| {
        let (node, path) = (fleet.client(1), "/v1/observed/history?key=p001/r");
        let past: Value = node.get(path).unwrap();
        let bucket = &all(&node, "/v1/observed/trend?key=p001/r&bucket_s=3600", "buckets")[0];
        let count = past["updates"].as_array().unwrap().len();
        json!([count, past["gaps"][0]["author"], bucket["gap"]])
    };
    assert_eq!(look(&fleet), json!([1, null, false]));
    (1..4).for_each(|node| fleet.kill(node));
    write(&fleet.client(0), json!([{"key": "p001/r", "set": 900}]));
    fleet.kill(0);
    (1..4).for_each(|node| fleet.start(node));
    fleet.await_state(1, "live");
    let (node, path) = (fleet.client(1), "/v1/observed/history?key=p001/r");
    assert!(!all(&node, path, "gaps").is_empty(), "nothing is said to be missing");
    assert_eq!(look(&fleet)[2], true);

    fleet.start(0);
    let seen = eventually("no gap is left", || Some(look(&fleet)).filter(|it| it[1].is_null()));
    assert_eq!(json!([seen[0], seen[2]]), json!([2, false]));
}

#[test]
fn a_trend_marks_where_a_hidden_backlog_belongs_though_all_that_it_saw_was_prompt() {
    let mut fleet = Fleet::live(4);
    write(&fleet.client(0), json!([{"key": "p001/r", "set": 1}]));
    eventually("it has spread", || value(&fleet.client(3), "p001/r"));
    // A read of history waits for the flush.
    all(&fleet.client(3), "/v1/observed/history?key=p001/r", "updates");
    fleet.kill(3);
    for _ in 0..20 {
        let late = json!({"key": "p001/r", "set": 2, "source_time": "2020-01-01T00:00:30Z"});
        write(&fleet.client(0), json!([late, {"key": "p001/noise", "set": "x".repeat(4000)}]));
    }
    fleet.start(3);
    fleet.await_state(3, "live");
    await_one_digest(&fleet, 0..4);
    fleet.kill(0);
    let path = "/v1/observed/trend?key=p001/r&from=2020-01-01T00:00:00Z&to=2020-01-01T00:01:00Z\
                &bucket_s=60&late_s=4000000000&stale=true";
    let bucket = &all(&fleet.client(3), path, "buckets")[0];
    assert!(bucket["count"] == 20 || bucket["gap"] == true, "{bucket}");
}

#[test]
fn the_commands_write_read_and_watch_and_a_watcher_is_told_when_it_lagged() {
    let mut fleet = Fleet::live(4);
    let dir = fleet.dir.path().to_owned();
    let command = |node: &str, words: &str| {
        let mut command = Command::new(TIDEWATCH);
        command.arg("observed").args(words.split(' ')).args(["--node", node, "--fleet"]).arg(&dir);
        command
    };
    let watcher = Process::start(&mut command("p002", "watch p001/"));
    until("the watcher sees a change", || {
        output_of(&mut command("p001", "set p001/speed -11.4"));
        !watcher.lines_with("p001/speed  -11.4  p001").is_empty()
    });
    for words in [
        "insert p001/alarms A20",
        "insert p001/alarms A07",
        "remove p001/alarms A20",
        "add p001/n -3",
    ] {
        output_of(&mut command("p001", words));
    }
    watcher.prints("p001/n  -3");
    assert!(output_of(&mut command("p002", "get p001/alarms")).contains(r#"["A07"]"#));
    assert_eq!(output_of(&mut command("p002", "list p001/ --json")).lines().count(), 3);
    assert!(
        output_of(&mut command("p002", "history p001/alarms")).contains(r#"p001  remove "A20""#)
    );

    fleet.kill(1);
    fleet.start(1);
    watcher.prints("LAGGED");
}

#[test]
fn a_reading_keeps_its_source_and_turns_stale_when_that_goes_quiet() {
    let fleet = Fleet::live(1);
    let node = fleet.client(0);
    let read =
        |key| node.get::<Value>(&format!("/v1/observed?key={key}")).unwrap()["values"][0].take();
    let measured = "2020-01-01T00:00:00.000Z";
    let backlog = json!({"key": "p001/old", "set": 1.5, "source_time": measured, "quality": "uncertain", "unit": "rpm"});
    write(
        &node,
        json!([backlog, {"key": "p001/plain", "set": 1}, {"key": "p001/new", "set": 1, "stale_after_s": 3}]),
    );
    assert_eq!(
        (read("p001/new")["stale"].take(), read("p001/plain").get("stale")),
        (json!(false), None)
    );
    let old = read("p001/old");
    let shown = ["source_time", "quality", "unit", "stale"].map(|field| old[field].clone());
    assert_eq!(json!(shown), json!([measured, "uncertain", "rpm", true]));
    assert_eq!(all(&node, "/v1/observed/history?key=p001/old", "updates")[0]["update"], backlog);
    until("the source has been quiet", || read("p001/new")["stale"] == true);

    let counted = json!([{"key": "p001/n", "add": 1, "unit": "t"}]);
    assert_eq!(refusal(&node, counted), Some((400, "invalid_request".into())));
}

#[test]
fn a_batch_with_an_idempotency_key_counts_once_across_a_kill() {
    let mut fleet = Fleet::live(1);
    let batch = |amount| json!({"updates": [{"key": "p001/n", "add": amount}]});
    assert_eq!(fleet.client(0).write(&batch(1), "k", None).unwrap().saved, 1);
    fleet.kill(0);
    fleet.start(0);
    let node = fleet.client(0);
    assert_eq!(eventually("the node answers", || node.write(&batch(1), "k", None).ok()).saved, 1);
    let Err(ClientError::Problem(problem)) = node.write(&batch(2), "k", None) else {
        panic!("it was taken")
    };
    assert_eq!((problem.status, problem.code.as_str()), (422, "idempotency_key_reused"));
    assert_eq!(eventually("it has caught up", || value(&node, "p001/n")), 1);
}

#[test]
fn a_trend_counts_a_backlog_where_it_was_measured_as_json_and_as_csv() {
    let fleet = Fleet::live(1);
    let node = fleet.client(0);
    let reading = |minute: u8, value, quality| {
        let time = format!("2020-01-01T00:0{minute}:30Z");
        json!({"key": "p001/r", "set": value, "source_time": time, "quality": quality, "unit": "kW"})
    };
    write(&node, json!([reading(0, 1, "good"), reading(0, 4, "uncertain"), reading(2, 9, "bad")]));
    let path = "/v1/observed/trend?key=p001/r&from=2020-01-01T00:00:00Z&to=2020-01-01T00:03:00Z&late_s=4000000000";
    let trend: Value = node.get(&format!("{path}&bucket_s=60")).unwrap();
    assert_eq!(json!([trend["units"], trend["buckets"][0]["mean"]]), json!([["kW"], 2.5]));

    let listing = &fleet.nodes[0];
    let csv = ureq::get(format!("http://{}{path}&bucket_s=60&format=csv", listing.api));
    let csv = csv.header("Authorization", format!("Bearer {}", listing.token));
    assert_eq!(
        csv.config().proxy(None).build().call().unwrap().body_mut().read_to_string().unwrap(),
        "time,count,min,mean,max,bad,gap,mixed_units,uncertain,unit\n\
         2020-01-01T00:00:00.000Z,2,1.0,2.5,4.0,0,false,false,1,kW\n\
         2020-01-01T00:01:00.000Z,0,,,,0,false,false,0,kW\n\
         2020-01-01T00:02:00.000Z,0,,,,1,false,false,0,kW\n"
    );
    let too_fine = node.get::<Value>("/v1/observed/trend?key=p001/r&bucket_s=1");
    assert!(matches!(too_fine, Err(ClientError::Problem(problem)) if problem.status == 400));
}

fn ticket(node: &Client) -> String {
    let status = || node.get::<tidewatch_api_types::Status>("/v1/status").ok()?.observed_ticket;
    eventually("the node has read its log", status)
}

fn code(answer: Result<tidewatch_api_types::Saved, ClientError>) -> (u16, String) {
    let Err(ClientError::Problem(problem)) = answer else { panic!("{answer:?}") };
    (problem.status, problem.code)
}

#[test]
fn a_batch_with_a_ticket_is_known_after_a_kill_and_refused_after_a_lost_disk() {
    let mut fleet = Fleet::live(1);
    let (node, batch) = (fleet.client(0), json!({"updates": [{"key": "p001/n", "add": 1}]}));
    let before = ticket(&node);
    let first = node.write(&batch, "k", Some(&before)).unwrap();
    assert!(!first.repeat && first.ticket.is_some() && first.memory.is_some());
    assert_eq!(
        code(node.write(&batch, "other", Some("nonsense"))),
        (400, "invalid_request".into())
    );

    fleet.kill(0);
    fleet.start(0);
    let again = eventually("the node answers", || node.write(&batch, "k", Some(&before)).ok());
    assert_eq!((again.repeat, &again.memory), (true, &first.memory));
    assert!(!node.write(&batch, "unsent", Some(&before)).unwrap().repeat);

    fleet.kill(0);
    fs::remove_dir_all(fleet.folder(0).join("data")).unwrap();
    fleet.start(0);
    let fresh = ticket(&node);
    assert_eq!(code(node.write(&batch, "k", Some(&before))), (409, "outcome_unknown".into()));
    assert_ne!(node.write(&batch, "new", Some(&fresh)).unwrap().memory, first.memory);
    let page: Value = node.get("/v1/observed?key=p001/n&stale=true").unwrap();
    assert_eq!(page["values"][0]["value"], 1);
}

/// Member 0 leaves a reading and an alarm with member 1, and with member 2 their opposites from an empty disk.
/// It never comes back. Gives what is then read, and what the command prints.
fn after_two_disks(is_folder_lost: bool) -> (Value, Value, String) {
    let mut fleet = Fleet::live(4);
    (1..4).for_each(|node| fleet.stop(node));
    let alarm = |verb: &str| json!({"key": "p001/alarms", verb: "GAS"});
    for (holder, alarm) in [(1, alarm("insert")), (2, alarm("remove"))] {
        fleet.start(holder);
        ticket(&fleet.client(0));
        write(&fleet.client(0), json!([{"key": "p001/r", "set": holder}, alarm]));
        await_one_digest(&fleet, [0, holder].into_iter());
        // History is answered only once all that the node holds is flushed.
        all(&fleet.client(holder), "/v1/observed/history?key=p001/r&stale=true", "updates");
        fleet.stop(holder);
        fleet.kill(0);
        fs::remove_dir_all(fleet.folder(0).join("data")).unwrap();
        is_folder_lost.then(|| fs::remove_file(fleet.folder(0).join("starts.json")).unwrap());
        (holder == 1).then(|| fleet.start(0));
    }
    (1..4).for_each(|node| fleet.start(node));
    (1..4).for_each(|node| fleet.await_state(node, "live"));
    await_one_digest(&fleet, 1..4);
    let page = fleet.client(3).get("/v1/observed?prefix=p001/&stale=true").unwrap();
    let history = fleet.client(3).get("/v1/observed/history?key=p001/r&stale=true").unwrap();
    let mut list = Command::new(TIDEWATCH);
    list.args("observed list p001/ --stale --node p004 --fleet".split(' ')).arg(fleet.dir.path());
    (page, history, output_of(&mut list))
}

#[test]
fn the_list_of_starts_orders_two_lost_disks() {
    let (page, history, printed) = after_two_disks(false);
    assert_eq!([0, 1].map(|at| &page["values"][at]["value"]), [&json!([]), &json!(2)]);
    assert!(!page.to_string().contains("doubt") && !printed.contains("DOUBT"), "{page}");
    assert_eq!((&history["unordered"], &history["absent"]), (&Value::Null, &json!(["p001"])));
    assert_eq!(history["last_writes"][0]["author"], "p001");
}

#[test]
fn without_it_both_values_are_shown_in_doubt() {
    let (page, history, printed) = after_two_disks(true);
    let [alarms, reading] = [0, 1].map(|at| &page["values"][at]);
    let shown = ["value", "others", "quality", "in_doubt"].map(|field| &reading[field]);
    assert_eq!(json!(shown), json!([2, [1], "uncertain", true]));
    let shown = ["value", "elements_in_doubt", "in_doubt"].map(|field| &alarms[field]);
    assert_eq!(json!(shown), json!([["GAS"], ["GAS"], true]));
    assert!(printed.contains("IN DOUBT, may be 1") && printed.contains("may be gone"), "{printed}");
    assert_eq!(history["unordered"], json!(["p001"]));
}
