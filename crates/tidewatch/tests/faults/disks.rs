//! Disks that are lost, old, damaged or full.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};
use tidewatch_api_types::{Lockouts, Record, Status};
use tidewatch_client::ClientError;
use tidewatch_storage::disk::{DATABASE, DECISION_LOG};

use crate::load::Load;
use crate::support::{Fleet, TIDEWATCH, eventually, output_of, until};

const VICTIM: usize = 3;

fn shell(fleet: &Fleet, script: &str) {
    output_of(Command::new("sh").args(["-ec", script]).current_dir(fleet.folder(VICTIM)));
}

/// Runs `prepare` on a busy fleet and, some time later, `harm` on one node's disk while it is down.
fn recovers_from(prepare: impl Fn(&mut Fleet), harm: impl Fn(&Fleet)) {
    let mut fleet = Fleet::live(4);
    let load = Load::on(&fleet);
    load.makes_progress();
    prepare(&mut fleet);
    load.makes_progress();
    // What only the victim holds would go with its disk, so its clients finish first.
    load.check(&fleet);
    let reached = fleet.client(VICTIM).get::<Status>("/v1/status").unwrap().position;

    fleet.kill(VICTIM);
    harm(&fleet);
    let load = Load::on(&fleet);
    fleet.start(VICTIM);
    let victim = fleet.client(VICTIM);
    let first: Lockouts = eventually("its first answer", || victim.get("/v1/lockouts").ok());
    assert!(first.position >= reached, "it answered from {}, before {reached}", first.position);

    // The others now need its vote.
    until("it to vote", || victim.get::<Status>("/v1/status").unwrap().voting);
    fleet.kill(1);
    load.makes_progress();
    fleet.start(1);
    load.check(&fleet);
}

fn take_a_copy(fleet: &mut Fleet) {
    fleet.kill(VICTIM);
    shell(fleet, "cp -a data old");
    fleet.start(VICTIM);
}

#[test]
fn a_node_recovers_from_a_lost_disk() {
    recovers_from(|_| {}, |fleet| shell(fleet, "rm -r data"));
}

#[test]
fn a_disk_that_is_lost_under_a_running_node_saves_nothing_more_until_it_has_a_new_one() {
    let fleet = Fleet::live(4);
    let load = Load::on(&fleet);
    load.makes_progress();
    load.check(&fleet);

    shell(&fleet, "mv data gone");
    let update = json!({"updates": [{"key": "fleet/unsaved", "set": 1}]});
    let is_saved = fleet.client(VICTIM).post::<Value>("/v1/observed", &update).is_ok();
    assert!(!is_saved || fleet.folder(VICTIM).join("data").exists());

    until("a second start", || fleet.process(VICTIM).lines_with("started").len() == 2);
    fleet.await_state(VICTIM, "live");
    let load = Load::on(&fleet);
    load.makes_progress();
    load.check(&fleet);
}

#[test]
fn a_node_whose_program_was_replaced_starts_afresh_as_the_release_that_it_is() {
    let mut fleet = Fleet::found(1);
    let program = fleet.dir.path().join("tidewatch");
    // Copied by another process: while this one had the file open, so would any that it started.
    output_of(Command::new("cp").arg(TIDEWATCH).arg(&program));
    fleet.start_with(0, Command::new(&program));
    fs::remove_file(&program).unwrap();
    fs::write(&program, "another release").unwrap();

    let (folder, update) = (fleet.folder(0), json!({"updates": [{"key": "p001/n", "add": 1}]}));
    for starts in [2, 3] {
        fs::rename(folder.join("data"), folder.join(format!("gone-{starts}"))).unwrap();
        until("another start", || {
            let _ = fleet.client(0).post::<Value>("/v1/observed", &update);
            fleet.process(0).lines_with("started, with").len() == starts
        });
    }
}

#[test]
fn a_node_recovers_from_an_old_disk() {
    recovers_from(take_a_copy, |fleet| shell(fleet, "rm -r data; mv old data"));
}

#[test]
fn a_node_recovers_from_an_old_disk_copied_over_the_new() {
    recovers_from(take_a_copy, |fleet| shell(fleet, "cp -a old/. data"));
}

#[test]
fn a_node_recovers_from_a_backup_of_a_running_node() {
    let back_up =
        |fleet: &mut Fleet| shell(fleet, &format!("'{TIDEWATCH}' backup --dir . ../backup"));
    recovers_from(back_up, |fleet| shell(fleet, "rm -r ./*; cp -a ../backup/. ."));
}

#[test]
fn a_node_recovers_from_damage_all_through_the_log_and_the_database() {
    let harm = |fleet: &Fleet| {
        for name in [DECISION_LOG, DATABASE] {
            let path = fleet.folder(VICTIM).join("data").join(name);
            let mut bytes = fs::read(&path).unwrap();
            bytes.iter_mut().skip(200).step_by(1999).for_each(|byte| *byte ^= 0xFF);
            fs::write(path, bytes).unwrap();
        }
    };
    // A clean stop leaves something in the database's file to damage.
    let restart = |fleet: &mut Fleet| {
        fleet.stop(VICTIM);
        fleet.start(VICTIM);
    };
    recovers_from(restart, harm);
}

#[test]
fn an_old_disk_does_not_vote_even_when_the_fleet_is_stalled_without_it() {
    let mut fleet = Fleet::live(4);
    let load = Load::on(&fleet);
    take_a_copy(&mut fleet);
    fleet.await_state(VICTIM, "live");
    load.makes_progress();
    load.check(&fleet);

    [1, VICTIM].into_iter().for_each(|node| fleet.kill(node));
    shell(&fleet, "rm -r data; mv old data");
    fleet.start(VICTIM);
    let retraction = json!({"kind": "isolation", "isolated": false, "turbine": "A1"});
    let proposed: Record = fleet.client(VICTIM).post("/v1/decisions", &retraction).unwrap();
    for _ in 0..3 {
        let path = format!("/v1/decisions/{}?wait=5&stale=true", proposed.id);
        assert_eq!(fleet.client(VICTIM).get::<Value>(&path).unwrap()["status"], "pending");
        assert!(!fleet.client(VICTIM).get::<Status>("/v1/status").unwrap().voting);
    }

    fleet.start(1);
    let load = Load::on(&fleet);
    load.makes_progress();
    load.check(&fleet);
}

#[test]
fn a_full_disk_stops_acknowledgements_and_loses_nothing_that_was_saved() {
    let mut fleet = Fleet::live(4);
    let load = Load::on(&fleet);
    load.makes_progress();

    fill_the_disk(&fleet);
    let lockout = json!({"kind": "lockout", "turbine": "A1"});
    match fleet.client(VICTIM).post::<Record>("/v1/decisions", &lockout) {
        Err(ClientError::Problem(problem)) => {
            assert!(problem.status >= 500 && problem.detail.contains("disk is full"), "{problem}");
        }
        other => panic!("expected a refusal, and got {other:?}"),
    }
    load.makes_progress();

    fleet.kill(VICTIM);
    fleet.start(VICTIM);
    load.check(&fleet);
}

#[test]
fn a_node_whose_disk_was_full_comes_back_by_itself_once_there_is_room() {
    let mut fleet = Fleet::live(4);
    let load = Load::on(&fleet);
    load.makes_progress();
    fill_the_disk(&fleet);
    load.makes_progress();

    fleet.limit_files(VICTIM, None);
    fleet.process(VICTIM).prints("room again");
    fleet.await_state(VICTIM, "live");
    fleet.kill(1);
    load.makes_progress();
    fleet.start(1);
    load.check(&fleet);
}

fn fill_the_disk(fleet: &Fleet) {
    let size = fs::metadata(fleet.folder(VICTIM).join("data").join(DECISION_LOG)).unwrap().len();
    fleet.limit_files(VICTIM, Some(size + 3000));
    fleet.process(VICTIM).prints("The disk is full");
}

#[test]
fn a_backup_has_the_archive_that_a_refounding_left() {
    let fleet = Fleet::found(1);
    let (former, backup) =
        (fleet.folder(0).join("fleet-0123/data"), fleet.dir.path().join("backup"));
    fs::create_dir_all(&former).unwrap();
    fs::write(former.join("archive.sqlite"), "the former order").unwrap();
    let mut command = Command::new(TIDEWATCH);
    output_of(command.args(["backup", "--dir"]).arg(fleet.folder(0)).arg(&backup));
    let copy = fs::read_to_string(backup.join("fleet-0123/data/archive.sqlite"));
    assert_eq!(copy.unwrap(), "the former order");
}
