//! Promises that are kept by what a crate can't import.

use std::process::Command;

/// Our crates that are built into this one.
fn built_into(package: &str) -> Vec<String> {
    let tree = Command::new(env!("CARGO"))
        .args(["tree", "--offline", "--edges=normal", "--prefix=none", "--package", package])
        .output()
        .unwrap();
    assert!(tree.status.success(), "{}", String::from_utf8_lossy(&tree.stderr));
    let tree = String::from_utf8(tree.stdout).unwrap();
    let ours = tree.lines().filter_map(|line| line.strip_prefix("tidewatch-")?.split(' ').next());
    ours.map(String::from).collect()
}

#[test]
fn no_liar_is_built_into_the_program() {
    let crates = built_into("tidewatch");
    assert!(crates.contains(&"node".into()) && !crates.contains(&"liars".into()), "{crates:?}");
}

#[test]
fn route_quality_has_no_way_to_reach_a_vote_or_a_verdict() {
    assert_eq!(built_into("tidewatch-order"), ["order", "fleet"]);
    assert_eq!(built_into("tidewatch-ledger"), ["ledger", "fleet"]);
}
