use std::os::unix::process::CommandExt;
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;

use crate::demo::Demo;
use crate::support::{Process, TIDEWATCH, output_of, repository};

const README: &str = include_str!("../../../../README.md");
const NOBODY: u32 = 65534;

#[test]
fn the_readme_takes_a_turbine_from_lockout_to_a_permit() {
    let demo = Demo::start(&["--register", "--nodes", "4", "--round-trip-ms", "0"]);
    let state = demo.dir.ancestors().nth(2).unwrap();
    let block = README.split("```").find(|block| block.contains("tidewatch lockout")).unwrap();
    let script = block.strip_prefix("sh").unwrap().replace("target/demo/tidewatch", TIDEWATCH);
    let printed =
        output_of(Command::new("bash").args(["-ec", &script]).env("XDG_STATE_HOME", state));

    let (_, permit) = printed.split_once("PERMIT: T041").expect(&printed);
    assert!(permit.contains("C5") && permit.contains("eve"), "{permit}");
}

#[test]
fn the_readme_links_to_nothing_that_is_missing() {
    let targets = README.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
    for target in targets.filter(|target| !target.starts_with("https://")) {
        assert!(repository().join(target).exists(), "{target}");
    }
}

#[test]
fn no_library_needs_a_later_rust_than_the_readme_names() {
    let promised = env!("CARGO_PKG_RUST_VERSION");
    assert!(README.contains(&format!("(https://rustup.rs) {promised} or later")));
    let numbers = |version: &str| -> Vec<u32> {
        version.split('.').take(2).map(|number| number.parse().unwrap()).collect()
    };
    let mut command = Command::new(env!("CARGO"));
    command.args(["metadata", "--locked", "--format-version=1", "--filter-platform=host-tuple"]);
    let metadata: Value = serde_json::from_str(&output_of(&mut command)).unwrap();
    for package in metadata["packages"].as_array().unwrap() {
        let needed = package["rust_version"].as_str().unwrap_or(promised);
        assert!(numbers(needed) <= numbers(promised), "{} needs {needed}", package["name"]);
    }
}

/// A build takes minutes. This `cargo` hands over the programs that the tests have built.
#[test]
fn the_demo_script_builds_all_that_the_demo_runs_and_needs_no_root() {
    let lay_out = r#"
        mkdir -p scripts bin built target/demo
        cp "$0/scripts/demo" scripts; cp "$1" "$1-lab" built
        echo '#!/bin/sh
            for word; do [ ! -f built/$word ] || mv built/$word target/demo; done' >bin/cargo
        chmod -R a+rwx ."#;
    let dir = TempDir::new_in("/tmp").unwrap();
    let mut command = Command::new("sh");
    output_of(command.args(["-ec", lay_out]).arg(repository()).arg(TIDEWATCH).current_dir(&dir));

    let mut command = Command::new(dir.path().join("scripts/demo"));
    command.args(["--nodes", "4", "--round-trip-ms", "0"]);
    command.env_remove("CARGO_TARGET_DIR").env("XDG_STATE_HOME", dir.path());
    command.env("PATH", format!("{}/bin:/usr/bin:/bin", dir.path().display()));
    if rustix::process::geteuid().is_root() {
        command.uid(NOBODY).gid(NOBODY);
    }
    let mut demo = Process::start(&mut command);
    demo.prints("All are live");
    demo.type_line("fork");
    demo.prints("A liar now has the key");
}
