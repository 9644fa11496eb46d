use std::path::PathBuf;
use std::process::Command;

use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;
use tidewatch_storage::folder::trial::{Listing, Manifest};

use crate::support::{Process, TIDEWATCH, client, output_of, until};

/// `tidewatch demo`, with all its nodes live.
pub struct Demo {
    pub process: Process,
    pub nodes: Vec<Listing>,
    pub dir: PathBuf,
    _state: TempDir,
}

impl Demo {
    pub fn start(arguments: &[&str]) -> Demo {
        let state = TempDir::new().unwrap();
        let mut command = Command::new(TIDEWATCH);
        let process =
            Process::start(command.arg("demo").args(arguments).env("XDG_STATE_HOME", state.path()));
        process.prints("All are live");
        let dir = state.path().join("tidewatch/demo");
        Demo { process, nodes: Manifest::read(&dir).unwrap().nodes, dir, _state: state }
    }
}

#[test]
fn the_demo_tells_the_whole_story() {
    let Demo { process: demo, nodes, dir, .. } = &mut Demo::start(&[]);
    demo.type_line("play");
    demo.prints("That is the story");

    let outcomes = |words: &str| {
        let mut told: Vec<_> = demo
            .lines_with(words)
            .iter()
            .map(|line| line.split_whitespace().take(2).collect::<Vec<_>>().join(" "))
            .collect();
        told.sort();
        told
    };
    let first_race = outcomes("lock out T101").join(", ");
    assert_eq!(["FINAL", "REFUSED"].map(|word| first_race.matches(word).count()), [1, 1]);
    demo.prints("p011  knows it is cut off");
    demo.prints("p011  REFUSED  lock out T102");
    assert_eq!(
        outcomes("lock out T102"),
        ["p001 FINAL", "p001 pending", "p011 REFUSED", "p011 pending"]
    );
    assert_eq!(outcomes("crew A2 to T102"), ["p001 FINAL", "p001 pending"]);

    let advice = demo.prints("Check it yourself");
    let (_, arguments) = advice.split_once(": tidewatch ").unwrap();
    output_of(Command::new(TIDEWATCH).args(arguments.split(' ')));

    let power: Value = client(&nodes[0]).get("/v1/observed?prefix=p002/WTUR/W").unwrap();
    assert!((0.0..=6000.0).contains(&power["values"][0]["value"].as_f64().unwrap()));

    demo.signal(Signal::INT);
    assert!(demo.child.wait().unwrap().success());
    assert!(nodes.iter().all(|node| client(node).get::<Value>("/v1/status").is_err()));
    assert!(!dir.exists());
}

#[test]
fn in_the_demo_a_platform_with_a_dead_dish_is_boarded_by_way_of_a_vessel() {
    let Demo { process: demo, .. } =
        &mut Demo::start(&["--register", "--nodes", "7", "--round-trip-ms", "100"]);
    demo.type_line("dish");
    demo.prints("p002  knows it is cut off");
    demo.prints("p002  FINAL    T101 is isolated");
    demo.prints("p001  gives a permit for T101");
}

#[test]
fn a_killed_demo_leaves_no_node_running() {
    let demo = Demo::start(&["--nodes", "4", "--round-trip-ms", "0"]);
    demo.process.signal(Signal::KILL);
    // Another test's demo may take over the ports, but it won't know these tokens.
    until("the nodes to end", || {
        demo.nodes.iter().all(|node| client(node).get::<Value>("/v1/status").is_err())
    });
}

#[test]
fn with_a_register_the_demo_tells_of_a_working_day() {
    let Demo { process: demo, .. } =
        &mut Demo::start(&["--register", "--nodes", "6", "--round-trip-ms", "100"]);
    demo.type_line("play");
    for told in [
        "(unknown_turbine)",
        "(not_supervisor)",
        "Do NOT board",
        // The locks of Ada and Bo are asked for together, so the refusal may name either.
        "has a lock on this turbine (lock_on)",
        "PERMIT: T042",
        "their vessel v001 is dark",
        "I have seen alarm",
        "Recorded aboard: crew C4, and the locks of bo, dag",
        "final: release T042",
        "2 of 8 are UNACCOUNTED FOR",
        "Sightings made at v001 may be missing",
        "END the roll call. Everyone is accounted for.",
        "final: lockout_group S3: T201 T202 T203",
        "of its group S3 is not known to be isolated",
        "(part_in_use)",
        "final: extend the dispatch of T202",
        "final: stop_work in the fleet",
        "People are still recorded on T202",
        "final: resume in the fleet",
        "final: release T203",
        "kbit/s",
        "FINAL    dispatch crew A2 to T102",
        "REFUSED  lock out T102",
        "has lost its vote",
        "That is the story",
    ] {
        demo.prints(told);
    }
}
