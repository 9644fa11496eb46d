//! Clients that take all that they can, while crews go on locking out turbines.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;
use tidewatch_storage::folder::tokens::{Role, Tokens};

use crate::http::Caller;
use crate::support::{Fleet, lockout, until};

/// More than a node takes.
const CONNECTIONS: usize = 4500;

pub fn issue(fleet: &Fleet, name: &str, role: Role) -> String {
    Tokens::at(&fleet.folder(0)).issue(name, role).unwrap()
}

/// Connections to the first node, which each send `request` and never read.
pub fn hold(fleet: &Fleet, count: usize, request: &str) -> Vec<TcpStream> {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let open = |_| {
        let mut connection = TcpStream::connect(fleet.nodes[0].api).unwrap();
        // The node may have hung up already.
        let _ = connection.write_all(request.as_bytes());
        connection
    };
    (0..count).map(open).collect()
}

pub fn get(path: &str, token: &str) -> String {
    format!("GET {path} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n\r\n")
}

/// Each request comes on a new connection, as a crew's does.
fn crews_carry_on(fleet: &Fleet) {
    for node in (0..fleet.nodes.len()).chain([0; 3]) {
        let turbine = format!("T{}", rand::random::<u32>());
        let began = std::time::Instant::now();
        Caller::operator(fleet, node).grant(lockout(&turbine));
        eprintln!("a lockout took {:?}", began.elapsed());
    }
}

#[track_caller]
fn await_turned_away(fleet: &Fleet, token: &str) {
    until("the token to have its share", || {
        Caller::outsider(fleet, 0).bearing(token).get("/v1/members?stale=true").status == 429
    });
    Caller::outsider(fleet, 0).bearing(token).get("/v1/status").expect(200);
}

fn peak_memory_mb(fleet: &Fleet) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", fleet.process(0).child.id()));
    let status = status.unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() / 1000
}

#[test]
fn clients_with_no_token_do_not_keep_a_crew_out() {
    let fleet = Fleet::live(4);
    let busy = get("/openapi.json", "none").repeat(20);
    for request in ["", "GET / HTTP/1.1\r\n", &get("/v1/status", "guess"), &busy] {
        let _held = hold(&fleet, CONNECTIONS, request);
        crews_carry_on(&fleet);
        let open =
            fs::read_dir(format!("/proc/{}/fd", fleet.process(0).child.id())).unwrap().count();
        assert!(open < CONNECTIONS / 2, "they hold {open} of the node's descriptors");
    }
}

#[test]
fn a_token_that_takes_every_connection_it_can_does_not_keep_a_crew_out() {
    let fleet = Fleet::live(4);
    let viewer = issue(&fleet, "vera", Role::Viewer);
    let long_wait = format!("/v1/decisions/{}?wait=300", "0".repeat(64));
    for path in [&long_wait, "/v1/order/stream"] {
        let _held = hold(&fleet, CONNECTIONS, &get(path, &viewer));
        await_turned_away(&fleet, &viewer);
        crews_carry_on(&fleet);
    }
}

#[test]
fn a_token_that_never_reads_or_never_finishes_sending_takes_only_its_share_of_memory() {
    let fleet = Fleet::live(4);
    let operator = Caller::operator(&fleet, 0);
    let write_all = |text: &str| {
        for batch in 0..10 {
            let update = |n| json!({"key": format!("p001/{batch}/{n}"), "set": text.repeat(4000)});
            let batch = json!({"updates": (0..100).map(update).collect::<Vec<_>>()});
            operator.send("POST", "/v1/observed", &batch.to_string()).expect(200);
        }
    };
    write_all("a");
    let before = peak_memory_mb(&fleet);

    let tokens = ["pages", "streams", "bodies"].map(|name| issue(&fleet, name, Role::Viewer));
    let pages = hold(&fleet, 600, &get("/v1/observed", &tokens[0]).repeat(4));
    let mut streams = hold(&fleet, 200, &get("/v1/observed/stream", &tokens[1]));
    streams.iter_mut().for_each(|stream| stream.read_exact(&mut [0]).unwrap());
    write_all("b");
    let head = get("/v1/observed", &tokens[2]).replace("GET", "POST");
    let head = head.replace("\r\n\r\n", "\r\nContent-Length: 1000000\r\n\r\n");
    let bodies = hold(&fleet, 400, &(head + &" ".repeat(999_999)));
    pages.iter().for_each(|connection| _ = connection.peek(&mut [0]));
    // None has its share of connections, so it is for memory that each is turned away.
    tokens.iter().for_each(|token| await_turned_away(&fleet, token));
    crews_carry_on(&fleet);

    let grown = peak_memory_mb(&fleet) - before;
    eprintln!("the node grew by {grown} MB");
    assert!(grown < 250, "the node grew by {grown} MB");
    drop((pages, streams, bodies));
    until("the share to come back", || {
        Caller::outsider(&fleet, 0).bearing(&tokens[0]).get("/v1/observed").status == 200
    });

    let (mut keys, mut next) = (0, Some(String::new()));
    while let Some(after) = next {
        let page = operator.get(&format!("/v1/observed?after={after}")).expect(200);
        keys += page["values"].as_array().unwrap().len();
        next = page["next"].as_str().map(String::from);
    }
    assert_eq!(keys, 1000, "pages that are cut short skip nothing");
}

/// The crew's token follows the order too, as a bridge's does.
#[test]
fn viewers_with_open_streams_shut_nobody_out() {
    let fleet = Fleet::live(4);
    let mut streams = Vec::new();
    for number in 0..250 {
        let viewer = issue(&fleet, &format!("viewer{number}"), Role::Viewer);
        for path in ["/v1/order/stream", "/v1/observed/stream", "/v1/observed/stream"] {
            streams.extend(hold(&fleet, 1, &get(path, &viewer)));
            streams.last_mut().unwrap().read_exact(&mut [0]).unwrap();
        }
    }
    let crew = Caller::outsider(&fleet, 0).bearing(&issue(&fleet, "crew", Role::Operator));
    let mut order = crew.stream("");
    crew.get("/v1/status").expect(200);
    let granted = crew.grant(lockout("T1"));
    assert_eq!(order.next().unwrap().1["id"], granted["id"]);
    crew.send("POST", "/v1/turbines/T1/isolation", r#"{"isolated": false}"#).expect(202);
    let update = |n| json!({"key": format!("p001/{n}"), "set": "a".repeat(4000)});
    let batch = json!({"updates": (0..100).map(update).collect::<Vec<_>>()});
    crew.send("POST", "/v1/observed", &batch.to_string()).expect(200);
}

#[test]
fn a_token_that_has_used_its_share_can_still_retract() {
    let fleet = Fleet::live(4);
    let token = issue(&fleet, "greedy", Role::Operator);
    let _held = hold(&fleet, 300, &get("/v1/order/stream", &token));
    let head = get("/v1/observed", &token).replace("GET", "POST");
    let _bodies =
        hold(&fleet, 100, &head.replace("\r\n\r\n", "\r\nContent-Length: 1000000\r\n\r\n"));
    await_turned_away(&fleet, &token);
    let greedy = Caller::outsider(&fleet, 0).bearing(&token);
    greedy.propose(&lockout("T1")).problem(429, "over_share");
    greedy.send("POST", "/v1/turbines/T1/isolation", r#"{"isolated": false}"#).expect(202);
}
