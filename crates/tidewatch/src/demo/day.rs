//! A working day in a fleet with a register, played with the commands that a crew would type.

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;
use std::{env, fs, thread};

use anyhow::Result;
use tidewatch_api_types::Changes;
use tidewatch_server::signing_page;
use tidewatch_storage::folder::register::Source;

use super::fleet::Fleet;
use super::say;
use super::scenes::Narration;

const REGISTER: [(&str, &str); 3] = [
    ("turbines.csv", include_str!("../../../../examples/register/turbines.csv")),
    ("crews.csv", include_str!("../../../../examples/register/crews.csv")),
    ("people.csv", include_str!("../../../../examples/register/people.csv")),
];

/// One for each of the register's crews.
pub const VESSELS: usize = 2;

/// The scenes `race` and `dish` each use up a turbine of the register.
const RACES_MAX: u32 = 20;

enum Step {
    Tell(&'static str),
    /// At a node. A word `@name` stands for that person's key.
    Type(&'static str, &'static str),
    /// The same, unseen, until what it prints has this in it.
    Await(&'static str, &'static str, &'static str),
    /// At a node, the first alarm that needs it, with this `@name`'s key.
    Acknowledge(&'static str, &'static str),
    /// The same, to end the first stop of work.
    Resume(&'static str, &'static str),
}
use Step::{Acknowledge, Await, Resume, Tell, Type};

const BOARDING: &[Step] = &[
    // Nodes report their health only once someone has asked, and a later scene shows the reports.
    Await("p001", "members --health", "NAME"),
    Tell("Only a known turbine can be locked out, and only by a person who may."),
    Type("v001", "lockout T24 @sam"),
    Type("v001", "lockout T042 @ada"),
    Type("v001", "lockout t-42 --crew C3 @sam --reason gearbox"),
    Tell("Nothing says that it is safe until the turbine's own platform has."),
    Type("v001", "lockouts T042"),
    Await("p001", "lockouts T042", "Crew C3"),
    Type("p001", "isolated T042"),
    Tell("One command hangs each person's own lock and gives the permit."),
    Type("v001", "board T042 @ada @bo"),
    Tell("Nobody else's word takes a lock off."),
    Type("v001", "clear C3 @sam"),
    Tell("The muster says where each person is, how that is known, and since when."),
    Type("v001", "transfer sam eve --to v001 @sam"),
    Type("v001", "muster"),
];

const RELIEF: &[Step] = &[
    Tell("Crew C4 takes over with no gap. Ada and Bo still have their locks on."),
    Type("v001", "relieve C3 C4 @sam"),
    Await("v002", "lockouts T042", "Crew C4"),
    Type("v002", "lock-on T042 @dag"),
];

const DARK: &[Step] = &[
    Tell("The vessel of Ada and Bo is dark."),
    Await("p001", "alarms", "vessel is not heard"),
    Type("p001", "alarms"),
    Tell("Consoles sound and pagers repeat until someone signs for the alarm."),
    Acknowledge("p001", "@cat"),
    Tell(
        "Ada comes off by the other vessel. Bo is ashore without his key, so two controllers act.",
    ),
    Type("v002", "lock-off T042 @ada"),
    Await("p001", "log --person ada", "lock_off"),
    Type("p001", "override T042 --remove bo --to sue --reason seen-ashore @cat @cy"),
    Await("v002", "lockouts T042", "by sue"),
    Type("v002", "lock-off T042 @dag"),
    Type("v002", "clear C4 @sue"),
    Type("v002", "release T042 @sue"),
    Type("v002", "log --turbine T042"),
];

const ROLL_CALL: &[Step] = &[
    Tell(
        "Lightning is coming. The shore starts a roll call, and so does the dark vessel, which has it by radio.",
    ),
    Type("p001", "roll-call start --reason lightning @cat"),
    Type("p001", "transfer bo cat cy --to ashore @cat"),
    Await("v002", "muster", "ROLL CALL"),
    Type("v002", "transfer ada --crew C4 --to v002 @sue"),
    Type("v001", "roll-call start @sam"),
    Type("v001", "transfer sam eve --to v001 @sam"),
    Await("p001", "muster", "2 of 8"),
    Type("p001", "muster --unaccounted"),
];

const ALL_CLEAR: &[Step] = &[
    Tell("Each roll call keeps its own count. A sighting that is signed now answers both."),
    Await("v001", "muster", "lightning"),
    Type("v001", "transfer sam eve --to v001 @sam"),
    Await("v002", "muster", "by sam at v001"),
    Type("v002", "transfer ada --crew C4 --to v002 @sue"),
    Await("p001", "muster", "by sam at v001"),
    Type("p001", "transfer bo cat cy --to ashore @cat"),
    Await("p001", "muster", "All 8"),
    Type("p001", "muster"),
    Type("p001", "roll-call end @cat"),
];

const STRING: &[Step] = &[
    Tell("A cable runs through three turbines, so they are locked out as one."),
    Type("p002", "lockout --group S3 --reference WO-17 --reason cable @sue"),
    Type("p002", "dispatch T202 C4 @sue"),
    Type("p002", "isolated T202"),
    Tell("One part's word is not enough."),
    Type("p002", "lockouts T202"),
    Type("p002", "isolated T201 T203"),
    Type("p002", "lock-on T202 @dag"),
    Tell("No part is released while Dag is on another. His crew runs late, and gets more time."),
    Type("p002", "release T203 @sue"),
    Type("p002", "extend C4 --due-in 120 @sue"),
];

const STOP_WORK: &[Step] = &[
    Tell("The wind rises. One supervisor's signature ends all boarding."),
    Type("v001", "stop-work --all --reason gale @sam"),
    Await("p002", "lockouts", "tidewatch resume"),
    Type("p002", "permit print T202"),
    Await("p002", "alarms", "WORK IS STOPPED"),
    Type("p002", "alarms"),
    Tell("Locks still come off. Only a controller resumes work."),
    Type("p002", "lock-off T202 @dag"),
    Type("p002", "clear C4 @sue"),
    Resume("p002", "@sue"),
    Resume("p002", "@cat"),
    Type("p002", "release --group S3 @sue"),
];

const FROM_SHORE: &[Step] = &[
    Tell("Any one node shows the health of every member, vessels included."),
    Type("p001", "members --health"),
    Tell(
        "The console at the address above shows this day too, under Work, Muster, Alarms, Fleet and Record.",
    ),
];

/// For each file of `REGISTER`: a turbine and two crews for each race, a string, and a crew that no scene uses,
/// which is the reader's own in the README.
fn added_rows() -> [String; 3] {
    let races = || 1..=RACES_MAX;
    let turbine =
        |race| format!("T{},54.316,{:.3},p002,true,\n", 100 + race, 6.2 + 0.014 * f64::from(race));
    let part = |part| {
        format!("T{},54.324,{:.3},p002,true,S3\n", 200 + part, 6.2 + 0.014 * f64::from(part))
    };
    [
        races().map(turbine).chain((1..=3).map(part)).collect(),
        races().map(|race| format!("A{race},\nB{race},\n")).chain(["C5,v001\n".into()]).collect(),
        "eve,Eve Marchetti,technician,C5,\n".into(),
    ]
}

/// The register's signing page is served until the demo ends.
pub fn register() -> Result<Option<Changes>> {
    let dir = tempfile::tempdir()?;
    for ((file, rows), added) in REGISTER.into_iter().zip(added_rows()) {
        fs::write(dir.path().join(file), format!("{rows}{added}"))?;
    }
    Source {
        register: Some(dir.path().into()),
        domain: Some("localhost".into()),
        signing_origin: Some(signing_page::serve_on_loopback()?),
    }
    .read()
}

pub fn board(fleet: &Fleet) -> Result<Narration> {
    play(fleet, BOARDING)
}

pub fn relieve(fleet: &Fleet) -> Result<Narration> {
    play(fleet, RELIEF)
}

pub fn call_the_roll(fleet: &Fleet) -> Result<Narration> {
    play(fleet, ROLL_CALL)
}

pub fn end_the_roll_call(fleet: &Fleet) -> Result<Narration> {
    play(fleet, ALL_CLEAR)
}

pub fn isolate_a_string(fleet: &Fleet) -> Result<Narration> {
    play(fleet, STRING)
}

pub fn stop_work(fleet: &Fleet) -> Result<Narration> {
    play(fleet, STOP_WORK)
}

pub fn look_from_shore(fleet: &Fleet) -> Result<Narration> {
    play(fleet, FROM_SHORE)
}

pub fn lose_vessel(fleet: &Fleet) -> Result<Narration> {
    let telling = play(fleet, DARK)?;
    let vessel = fleet.index_of("v001")?;
    fleet.sky.island().insert(vessel);
    Ok(telling)
}

fn play(fleet: &Fleet, steps: &'static [Step]) -> Result<Narration> {
    let terminal = Terminal { program: env::current_exe()?, dir: fleet.dir.clone() };
    Ok(vec![thread::spawn(move || steps.iter().for_each(|step| terminal.take(step)))])
}

struct Terminal {
    program: PathBuf,
    dir: PathBuf,
}

impl Terminal {
    fn take(&self, step: &Step) {
        match *step {
            Tell(words) => say(words),
            Type(node, line) => self.show(node, line),
            Acknowledge(node, key) => {
                let listed = self.run(node, "alarms");
                let row = listed.lines().find(|it| it.contains(" NO "));
                let id = row.and_then(|it| it.split_whitespace().next()).unwrap_or_default();
                self.show(node, &format!("acknowledge {id} {key}"));
            }
            Resume(node, key) => {
                let listed = self.run(node, "lockouts");
                let rest = listed.split_once("tidewatch resume ").unzip().1;
                let id = rest.and_then(|it| it.split_whitespace().next()).unwrap_or_default();
                self.show(node, &format!("resume {id} {key}"));
            }
            Await(node, line, text) => {
                while !self.run(node, line).contains(text) {
                    thread::sleep(Duration::from_millis(500));
                }
            }
        }
    }

    fn show(&self, node: &str, line: &str) {
        say(format!("  {node}$ tidewatch {}", arguments(line).join(" ")));
        // Ids and the permit's code are for programs.
        let is_for_people = |it: &&str| !it.starts_with("id ") && !it.starts_with("TIDEWATCH-");
        self.run(node, line).lines().filter(is_for_people).for_each(|it| say(format!("    {it}")));
    }

    fn run(&self, node: &str, line: &str) -> String {
        let mut command = Command::new(&self.program);
        // The user's own settings could name a real node.
        command.env_clear().current_dir(&self.dir).args(arguments(line));
        match command.args(["--fleet", ".", "--node", node]).output() {
            Ok(output) => String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into(),
            Err(failure) => failure.to_string(),
        }
    }
}

fn arguments(line: &str) -> Vec<String> {
    let whole = |word: &str| {
        word.strip_prefix('@').map_or(word.into(), |it| format!("--key=people/{it}.key"))
    };
    line.split(' ').map(whole).collect()
}
