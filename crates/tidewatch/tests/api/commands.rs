use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use serde_json::Value;

use crate::http::Caller;
use crate::support::{Fleet, Process, TIDEWATCH, lockout, output_of, repository, until};

pub struct Run {
    code: Option<i32>,
    stdout: String,
    pub printed: String,
}

impl Run {
    /// Returns its standard output, and its errors too if it failed.
    #[track_caller]
    pub fn exits(self, code: i32) -> String {
        assert_eq!(self.code, Some(code), "{}", self.printed);
        if code == 1 { self.printed } else { self.stdout }
    }
}

/// As typed in the fleet's folder.
pub fn command(fleet: &Fleet, line: &str) -> Command {
    let mut command = Command::new(TIDEWATCH);
    command.args(line.split(' ')).current_dir(&fleet.dir).env_clear().env("TIDEWATCH_FLEET", ".");
    // How `tests/planted` turns a bug on.
    command.envs(std::env::vars().filter(|(name, _)| name == "TIDEWATCH_PLANTED"));
    command
}

pub fn run(fleet: &Fleet, line: &str) -> Run {
    finish(&mut command(fleet, line))
}

/// At p001, Sam locks T042 out and sends crew C3, and the operator gives its word.
pub fn make_safe(fleet: &Fleet) {
    for line in ["lockout T042 --key people/sam.key", "dispatch T042 C3 --key people/sam.key"] {
        run(fleet, line).exits(0);
    }
    run(fleet, "isolated T042").exits(0);
}

fn finish(command: &mut Command) -> Run {
    let output = command.output().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    Run { code: output.status.code(), printed: format!("{stdout}{stderr}"), stdout }
}

#[test]
fn a_technician_locks_out_dispatches_clears_and_releases() {
    let fleet = Fleet::live(4);
    let run = |line: &str| run(&fleet, line);
    assert!(run("status").exits(0).starts_with("p001 is live."));
    assert_eq!(run("lockouts").exits(0), "No turbine is locked out.\n");
    assert!(run("dispatch T042 C3").exits(1).contains("T042 has no final, live lockout"));

    assert!(
        run("lockout T042 --reason \x1b[2Jgearbox").exits(0).starts_with("final: lockout T042")
    );
    assert!(run("lockout T042 --node p002").exits(3).starts_with("REFUSED"));
    run("dispatch t042 C3").exits(0);
    let refusal: Value = run("dispatch T042 C4 --json").exits(3).parse().unwrap();
    assert_eq!(refusal["code"], "lockout_has_crew");
    assert!(run("release T042").exits(3).contains("crew_aboard"));

    let table = run("lockouts").exits(0);
    let row: Vec<_> = table.lines().nth(1).unwrap().split_whitespace().collect();
    assert_eq!([row[0], row[2], row[3]], ["T042", "p001", "C3"]);
    run("clear C3").exits(0);
    run(&format!("release {}", row[1])).exits(0);

    let log = run("log").exits(0);
    assert!(log.lines().count() == 5 && log.contains("gearbox") && !log.contains('\x1b'), "{log}");
    let kind = |line: &str| line.parse::<Value>().unwrap()["kind"].clone();
    let kinds: Vec<_> = run("log --json --after 1").exits(0).lines().map(kind).collect();
    assert_eq!(kinds, ["dispatch", "clear", "release"]);
    assert_eq!(run("members").exits(0).lines().count(), 5);
}

#[test]
fn watch_outlives_its_node_and_misses_nothing() {
    let mut fleet = Fleet::live(4);
    let watch = Process::start(&mut command(&fleet, "watch --after 0"));
    let elsewhere = Caller::operator(&fleet, 1);
    elsewhere.grant(lockout("T1"));
    watch.prints("lockout T1");
    fleet.kill(0);
    watch.prints("NOT WATCHING");
    elsewhere.grant(lockout("T2"));
    fleet.start(0);
    watch.prints("lockout T2");
    assert_eq!(watch.lines_with("lockout T").len(), 2);
}

#[test]
fn a_command_that_can_not_reach_a_node_says_what_to_do() {
    let fleet = Fleet::found(1);
    assert!(run(&fleet, "lockout T1").exits(1).contains("nothing was proposed: no answer from"));
    assert!(run(&fleet, "status --node p009").exits(1).contains("has no node p009"));
    assert!(run(&fleet, "status --url http://127.0.0.1:1").exits(1).contains("Drop one"));
    let mut bare = command(&fleet, "status");
    bare.env_clear().env("XDG_STATE_HOME", fleet.dir.path());
    assert!(finish(&mut bare).exits(1).contains("tidewatch demo"));
    assert!(run(&fleet, "completions bash").exits(0).contains("--expires-in"));
}

#[test]
fn the_doctor_names_what_is_wrong() {
    let mut fleet = Fleet::found(1);
    let failures = |fleet: &Fleet| -> Vec<String> {
        let Run { code, stdout, .. } = run(fleet, "doctor --dir p001");
        let failures = stdout.lines().filter(|line| line.starts_with("FAIL"));
        let failures: Vec<_> = failures.map(String::from).collect();
        assert_eq!(code, Some((!failures.is_empty()).into()), "{stdout}");
        // The machine that runs the tests may really be short of space.
        failures.into_iter().filter(|line| !line.contains("free")).collect()
    };
    assert!(matches!(&failures(&fleet)[..], [only] if only.contains("not running")));
    fleet.start(0);
    fleet.await_state(0, "live");
    assert_eq!(failures(&fleet), [""; 0]);
    let key = fleet.folder(0).join("node.key");
    fs::set_permissions(key, fs::Permissions::from_mode(0o644)).unwrap();
    assert!(matches!(&failures(&fleet)[..], [only] if only.contains("chmod 600")));
    fs::write(fleet.folder(0).join("successions.json"), "[{").unwrap();
    assert!(failures(&fleet).iter().any(|line| line.contains("successions.json")));
}

#[test]
fn the_doctor_notices_a_peer_that_speaks_for_another_fleet() {
    let mut fleet = Fleet::found(2);
    let genesis = fleet.folder(1).join("genesis.json");
    fs::write(&genesis, fs::read_to_string(&genesis).unwrap().replace("trial", "other")).unwrap();
    fs::remove_dir_all(fleet.folder(1).join("data")).unwrap();
    (0..2).for_each(|node| fleet.start(node));
    for node in ["p001", "p002"] {
        until("the doctor to notice", || {
            let report = run(&fleet, &format!("doctor --dir {node}")).exits(1);
            report.contains("another fleet") && report.contains("no peer answers")
        });
    }
}

#[test]
fn the_python_example_does_the_whole_job() {
    let fleet = Fleet::live(4);
    let mut example = Command::new("python3");
    example.arg(repository().join("examples/lockout.py")).args(["T042", "C3"]);
    example.env("TIDEWATCH_URL", Caller::outsider(&fleet, 0).url).env("no_proxy", "*");
    example.env("TIDEWATCH_TOKEN", &fleet.nodes[0].token);
    assert!(output_of(&mut example).ends_with("release is final at position 4\n"));
    Caller::operator(&fleet, 0).grant(lockout("T042"));
    assert!(finish(&mut example).exits(1).contains("turbine_locked"));
}

#[test]
fn the_python_example_has_each_step_signed_in_a_fleet_with_a_register() {
    let mut fleet = Fleet::with_register(4);
    fleet.start_all();
    let programs = std::path::Path::new(TIDEWATCH).with_file_name("");
    let path = format!("{}:{}", programs.display(), std::env::var("PATH").unwrap());
    let signed_by = |person: &str| {
        let mut example = Command::new("python3");
        example.arg(repository().join("examples/lockout.py")).args(["T042", "C3", "--yes"]);
        example.arg(format!("--key=people/{person}.key")).current_dir(&fleet.dir);
        example.env("TIDEWATCH_URL", Caller::outsider(&fleet, 0).url).env("no_proxy", "*");
        example.env("TIDEWATCH_TOKEN", &fleet.nodes[0].token).env("PATH", &path);
        example
    };
    assert!(finish(&mut signed_by("ada")).exits(1).contains("the lockout is not proposed"));
    assert!(output_of(&mut signed_by("sam")).ends_with("release is final at position 4\n"));
}

#[test]
fn a_retraction_needs_no_current_node_no_lockout_and_no_key() {
    let mut fleet = Fleet::found(2);
    fleet.start(0);
    fleet.await_state(0, "catching_up");
    let printed = run(&fleet, "isolated T042 --no-longer --key lost.key --wait 0").exits(4);
    assert!(printed.contains("T042") && printed.contains("NOT isolated"), "{printed}");
}
