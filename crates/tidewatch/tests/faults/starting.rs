//! What stops a node from starting, and how it says so.

use std::fs;
use std::net::{TcpListener, UdpSocket};
use std::process::Command;

use crate::support::{Fleet, TIDEWATCH};

#[track_caller]
fn assert_refuses_to_start(fleet: &Fleet, saying: &str) {
    let run = Command::new(TIDEWATCH).args(["run", "--dir"]).arg(fleet.folder(0)).output().unwrap();
    let said = String::from_utf8_lossy(&run.stderr);
    assert_eq!((run.status.code(), said.lines().count()), (Some(1), 1), "{said}");
    assert!(said.contains(saying), "{said}");
}

#[test]
fn a_second_process_refuses_to_start_on_one_folder_even_after_its_data_is_deleted() {
    let mut fleet = Fleet::found(1);
    fleet.start(0);
    assert_refuses_to_start(&fleet, "already running");
    fs::rename(fleet.folder(0).join("data"), fleet.dir.path().join("gone")).unwrap();
    assert_refuses_to_start(&fleet, "already running");
}

#[test]
fn a_node_refuses_to_start_on_a_busy_port() {
    let fleet = Fleet::found(1);
    let busy = UdpSocket::bind(fleet.nodes[0].peer).unwrap();
    assert_refuses_to_start(&fleet, "change `peer`");
    drop(busy);
    let _busy = TcpListener::bind(fleet.nodes[0].api).unwrap();
    assert_refuses_to_start(&fleet, "change `api`");
}

#[test]
fn a_node_refuses_to_start_on_a_bad_config() {
    let fleet = Fleet::found(1);
    let path = fleet.folder(0).join("config.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("vessel", "vesel")).unwrap();
    assert_refuses_to_start(&fleet, "config.toml, line 3: `vesel = false`: unknown field `vesel`");
}

#[test]
fn a_node_refuses_to_start_on_another_nodes_data() {
    let fleet = Fleet::found(2);
    fs::remove_dir_all(fleet.folder(0).join("data")).unwrap();
    fs::rename(fleet.folder(1).join("data"), fleet.folder(0).join("data")).unwrap();
    assert_refuses_to_start(&fleet, "Nothing was changed or signed");
}
