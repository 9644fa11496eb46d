//! Real processes behind real firewall cuts, with every promise checked.

use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{fs, thread};

use serde_json::Value;
use tempfile::TempDir;

const LAB: &str = env!("CARGO_BIN_EXE_tidewatch-lab");
const SCENARIOS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scenarios");
/// The promises held, but the machine was too busy for the figures to count.
const INVALID: i32 = 3;

fn lab(scenario: &str, nodes: usize, out: &Path) -> Command {
    let (mut lab, scenario) = (Command::new(LAB), format!("{SCENARIOS}/{scenario}.toml"));
    lab.args(["run", &scenario, "--nodes", &nodes.to_string(), "--out"]).arg(out);
    lab
}

/// Gives what the lab said, and its report. A run that breaks a promise keeps its folder.
fn keeps_every_promise(scenario: &str, nodes: usize, options: &[&str]) -> (String, Value) {
    let out = TempDir::with_prefix_in(scenario, env!("CARGO_TARGET_TMPDIR")).unwrap().keep();
    let run = lab(scenario, nodes, &out).args(options).output().unwrap();
    let said = String::from_utf8_lossy(&[run.stderr, run.stdout].concat()).into_owned();
    assert!(matches!(run.status.code(), Some(0 | INVALID)), "{said}");
    let report = serde_json::from_slice(&fs::read(out.join("report.json")).unwrap()).unwrap();
    fs::remove_dir_all(out).unwrap();
    (said, report)
}

#[test]
fn every_promise_holds_through_a_cut_crashes_and_bad_disks() {
    let cores = thread::available_parallelism().map_or(2, usize::from);
    let (said, report) = keeps_every_promise("smoke", cores.clamp(7, 31), &[]);
    let examined = |promise: &str| {
        let mut verdicts = report["verdicts"].as_array().unwrap().iter();
        verdicts.find(|verdict| verdict["promise"] == promise).unwrap()["examined"]
            .as_u64()
            .unwrap()
    };
    for promise in ["saved updates survive", "lockout rules", "pending without a supermajority"] {
        assert!(examined(promise) > 10, "the run hardly tested `{promise}`:\n{said}");
    }
}

#[test]
fn an_aged_fleet_comes_together_again_and_judges_its_backlog_once() {
    let (said, _) = keeps_every_promise("smoke-aged", 10, &[]);
    assert!(said.contains("after the heal, backlog ordered"), "{said}");
}

#[test]
fn a_platform_with_a_dead_dish_works_by_fibre_and_by_a_vessel_and_a_farm_by_one_uplink() {
    let (said, report) = keeps_every_promise("smoke-lans", 8, &[]);
    assert_eq!(report["goals"].as_array().unwrap().len(), 6, "{said}");
}

#[test]
fn a_fleet_works_on_through_new_addresses_nat_and_the_loss_of_every_first_uplink() {
    let (said, report) = keeps_every_promise("smoke-uplinks", 8, &[]);
    assert_eq!(report["goals"].as_array().unwrap().len(), 4, "{said}");
}

#[test]
fn slow_flushes_delay_every_save_and_break_nothing() {
    let (said, report) =
        keeps_every_promise("steady", 4, &["--seconds=5", "--flush-ms=200", "--link=leo"]);
    assert!(report["whole_run"]["update_save"]["p50"].as_f64().unwrap() >= 0.2, "{said}");
}

#[test]
fn killing_the_lab_leaves_nothing_running() {
    let out = TempDir::new().unwrap();
    let running = || {
        let commands = fs::read_dir("/proc").unwrap().flatten().map(|p| p.path().join("cmdline"));
        let commands = commands.filter_map(|path| fs::read_to_string(path).ok());
        commands.filter(|command| command.contains(out.path().to_str().unwrap())).count()
    };
    let eventually = |holds: &dyn Fn() -> bool| {
        (0..1_200).any(|_| {
            thread::sleep(Duration::from_millis(100));
            holds()
        })
    };
    let mut lab = lab("smoke", 10, out.path()).stderr(Stdio::null()).spawn().unwrap();
    let started = eventually(&|| running() > 10);
    lab.kill().unwrap();
    lab.wait().unwrap();
    assert!(started);
    assert!(eventually(&|| running() == 0));
    assert!(!out.path().join("fleet").exists());
}
