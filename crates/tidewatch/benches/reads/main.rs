//! How long each read takes, through the API and the command, at a real process.
//!
//! ```sh
//! cargo bench -p tidewatch --bench reads -- history AUTHORS HOURS [EARLIER_PROGRAM]
//! cargo bench -p tidewatch --bench reads -- order LOCKOUTS DECISIONS
//! ```

mod past;
#[path = "../../tests/support/mod.rs"]
mod support;

use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use serde_json::{Value, json};
use support::{Fleet, TIDEWATCH, decide, lockout, output_of, until};
use tidewatch_api_types::Time;
use tidewatch_storage::disk::{OBSERVED_HISTORY, OBSERVED_INDEX};
use tidewatch_storage::folder::Folder;

const HOUR: Duration = Duration::from_secs(3600);

fn main() {
    let args = Vec::from_iter(env::args().skip(1).filter(|arg| arg != "--bench"));
    let number = |at: usize, usual| args.get(at).map_or(usual, |it| it.parse().expect("a number"));
    match args.first().map(String::as_str) {
        Some("order") => order(number(1, 1500), number(2, 10_000)),
        _ => history(number(1, 420), number(2, 1) as u32, args.get(3)),
    }
}

/// Five times, or as many as begin within ten seconds. `read` gives the size of its answer.
fn time(what: &str, mut read: impl FnMut() -> usize) {
    let (began, mut times, mut bytes) = (Instant::now(), Vec::new(), 0);
    while times.len() < 5 && began.elapsed().as_secs() < 10 {
        let asked = Instant::now();
        bytes = read();
        times.push(asked.elapsed().as_secs_f64());
    }
    let first = times[0];
    times.sort_by(f64::total_cmp);
    println!("{:8.3} s, at first {first:8.3} s, {bytes:10} bytes  {what}", times[times.len() / 2]);
}

fn get(fleet: &Fleet, node: usize, path: &str) {
    let node = &fleet.nodes[node];
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    time(path, || {
        let request = agent.get(format!("http://{}{path}", node.api));
        let answer = request.header("Authorization", format!("Bearer {}", node.token)).call();
        let mut body = answer.expect(path).into_body().into_reader();
        std::io::copy(&mut body, &mut std::io::sink()).unwrap() as usize
    });
}

fn run(fleet: &Fleet, node: usize, line: &str) {
    time(&format!("tidewatch {line}"), || {
        let (mut command, file) = (Command::new(TIDEWATCH), fleet.dir.path().join("out"));
        command.args(line.split(' ')).args(["--fleet", ".", "--node", &fleet.nodes[node].name]);
        let printed = output_of(command.current_dir(&fleet.dir)).len();
        let saved = fs::metadata(&file).map(|it| it.len() as usize);
        let _ = fs::remove_file(file);
        saved.unwrap_or(printed)
    });
}

/// One member of 480 runs, alone, so its reads are stale ones.
fn history(authors: usize, hours: u32, earlier: Option<&String>) {
    let (mut fleet, node, now) = (Fleet::found(480), 479, tidewatch_host::clock::wall());
    let folder = Folder::new(fleet.folder(node));
    fleet.configure(node, |config| config.history.fleet_mb = 20_000);
    past::write(&folder, authors, (now.before(HOUR * hours), now));
    let drawn = fleet.nodes[rand::random_range(0..authors)].name.clone();
    let span = |hours| [now.before(HOUR * hours), now].map(Time::from);
    let trends = |fleet: &Fleet| {
        for [from, to] in [1, 24].into_iter().filter(|&it| it <= hours).map(span) {
            for key in [&format!("{drawn}/WTUR/W0"), "p001/WTUR/TotWh"] {
                let query = format!("stale=true&key={key}&from={from}&to={to}");
                get(fleet, node, &format!("/v1/observed/trend?{query}"));
                run(
                    fleet,
                    node,
                    &format!("observed history {key} --stale --from {from} --to {to}"),
                );
            }
        }
        get(
            fleet,
            node,
            &format!("/v1/observed/trend?stale=true&key=fleet/swell/3&to={}", span(1)[1]),
        );
    };
    if let Some(program) = earlier {
        println!("{program}");
        fleet.start_with(node, Command::new(program));
        trends(&fleet);
        fleet.kill(node);
    }

    let began = Instant::now();
    fleet.start(node);
    let files = |name| fs::read_dir(folder.data().join(name)).into_iter().flatten().flatten();
    let closed =
        files(OBSERVED_HISTORY).filter(|it| it.path().extension().unwrap() == "log").count();
    while files(OBSERVED_INDEX).count() < closed {
        thread::sleep(Duration::from_millis(100));
    }
    let megabytes =
        |name| files(name).map(|it| it.metadata().unwrap().len()).sum::<u64>() as f64 / 1e6;
    let [history, index] = [OBSERVED_HISTORY, OBSERVED_INDEX].map(megabytes);
    println!("{history:.0} MB of history has {index:.1} MB of index after {:.1?}", began.elapsed());
    trends(&fleet);
    let [from, to] = span(1);
    for prefix in [&format!("{drawn}/WTUR/"), &format!("{drawn}/"), "p00"] {
        run(&fleet, node, &format!("observed export {prefix} out --stale --from {from} --to {to}"));
    }
    for path in ["/v1/status", "/metrics", "/openapi.json", "/v1/members?stale=true"] {
        get(&fleet, node, path);
    }
    for query in
        ["key=p001/WTUR/TotWh", "key=fleet/swell/3", "prefix=p002/", "prefix=fleet/", "prefix="]
    {
        get(&fleet, node, &format!("/v1/observed?stale=true&{query}"));
    }
    for line in
        ["status", "members --stale", "observed list p002/ --stale", "observed list --stale"]
    {
        run(&fleet, node, line);
    }
}

/// A live fleet of four on loopback, with so many `lockouts` standing and `decisions` in all.
fn order(lockouts: usize, decisions: usize) {
    const CLIENTS: usize = 200;
    let (fleet, released) = (Fleet::live(4), decisions.saturating_sub(lockouts) / 2);
    thread::scope(|scope| {
        for first in 0..CLIENTS {
            let node = fleet.client(first % 4);
            scope.spawn(move || {
                for turbine in (first..released + lockouts).step_by(CLIENTS) {
                    let held = decide(&node, lockout(&format!("T{turbine}")));
                    if turbine < released {
                        decide(&node, json!({"kind": "release", "lockout": held["id"]}));
                    }
                }
            });
        }
    });
    let (node, held) = (fleet.client(0), decide(&fleet.client(0), lockout("A1")));
    decide(&node, json!({"kind": "dispatch", "lockout": held["id"], "crew": "C3"}));
    let id = held["id"].as_str().unwrap();
    until("a proof", || node.get::<Value>(&format!("/v1/decisions/{id}/proof")).is_ok());
    let paths = format!(
        "status lockouts lockouts?stale=true lockouts/A1?stale=true alarms members \
         equivocations checkpoint decisions/{id} \
         decisions/{id}/proof order order?turbine=A1 order?crew=C3 order.csv"
    );
    paths.split(' ').for_each(|path| get(&fleet, 0, &format!("/v1/{path}")));
    get(&fleet, 0, "/metrics");
    let lines = "status,lockouts --stale,alarms,pending,log,log --csv,\
                 log --turbine A1,observed set p001/r 1,observed get p001/r,observed trend p001/r";
    lines.split(',').for_each(|line| run(&fleet, 0, line));
}
