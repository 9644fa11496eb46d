//! Promises that are kept by what a crate can't import.

use std::process::Command;

fn tree_of(package: &str) -> String {
    let tree = Command::new(env!("CARGO"))
        .args(["tree", "--offline", "--edges=normal", "--prefix=none", "--package", package])
        .output()
        .unwrap();
    assert!(tree.status.success(), "{}", String::from_utf8_lossy(&tree.stderr));
    String::from_utf8(tree.stdout).unwrap()
}

/// Our crates that are built into this one.
fn built_into(package: &str) -> Vec<String> {
    let tree = tree_of(package);
    let ours = tree.lines().filter_map(|line| line.strip_prefix("tidewatch-")?.split(' ').next());
    ours.map(String::from).collect()
}

#[test]
fn no_liar_is_built_into_the_program() {
    let crates = built_into("tidewatch");
    assert!(crates.contains(&"node".into()) && !crates.contains(&"liars".into()), "{crates:?}");
}

/// Decrypting with a release before 0.10 leaks the key by its timing (RUSTSEC-2023-0071). Our own
/// crate of that name only passes calls on.
#[test]
fn the_opc_ua_server_has_no_rsa_that_leaks_timing() {
    let (tree, ours) = (tree_of("tidewatch-opcua"), "crates/clients/rsa)");
    for rsa in tree.lines().filter(|line| line.starts_with("rsa v")) {
        assert!(rsa.starts_with("rsa v0.10.") || rsa.contains(ours), "it has {rsa}");
    }
    assert!(!tree_of("rsa@0.9.99").contains("num-bigint"), "it has the old arithmetic");
}

#[test]
fn route_quality_has_no_way_to_reach_a_vote_or_a_verdict() {
    assert_eq!(built_into("tidewatch-order"), ["order", "fleet"]);
    assert_eq!(built_into("tidewatch-ledger"), ["ledger", "fleet"]);
}

#[test]
fn the_bridges_reach_a_node_only_through_its_client() {
    for bridge in ["tidewatch-mqtt", "tidewatch-opcua"] {
        let crates = built_into(bridge);
        assert!(crates.contains(&"client".into()), "{bridge} has {crates:?}");
        for daemon in ["server", "storage", "transport"] {
            assert!(!crates.contains(&daemon.into()), "{bridge} has {daemon}");
        }
    }
}
