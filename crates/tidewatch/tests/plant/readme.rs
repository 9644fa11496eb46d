use std::process::Command;

use crate::demo::Demo;
use crate::support::{TIDEWATCH, output_of, repository};

const README: &str = include_str!("../../../../README.md");

#[test]
fn the_readme_takes_a_turbine_from_lockout_to_release() {
    let demo = Demo::start(&["--nodes", "4", "--round-trip-ms", "0"]);
    let state = demo.dir.ancestors().nth(2).unwrap();
    let commands = README.lines().filter_map(|line| line.strip_prefix("target/release/tidewatch "));
    let run = |arguments: &str| {
        output_of(Command::new(TIDEWATCH).args(arguments.split(' ')).env("XDG_STATE_HOME", state))
    };
    let outputs: Vec<String> = commands.map(run).collect();

    let [_, _, while_aboard, _, _] = outputs.as_slice() else { panic!("{outputs:?}") };
    assert!(while_aboard.contains("T042") && while_aboard.contains("C3"), "{while_aboard}");
    assert!(!run("lockouts").contains("T042"));
}

#[test]
fn the_readme_links_to_nothing_that_is_missing() {
    let targets = README.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
    for target in targets.filter(|target| !target.starts_with("https://")) {
        assert!(repository().join(target).exists(), "{target}");
    }
}
