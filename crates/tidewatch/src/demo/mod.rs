//! `tidewatch demo`: a small fleet of real, unmodified nodes on this machine, and a story to play
//! against it from the keyboard.

mod day;
mod fleet;
mod scenes;
pub mod sky;
mod weather;

use std::fmt::Display;
use std::io::{self, Write};
use std::process::ExitCode;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use rustix::process::getpgrp;
use rustix::termios::tcgetpgrp;
use tidewatch_api_types::NodeState;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;

use self::fleet::Fleet;
use self::scenes::Narration;

/// The scenes that Enter plays, in turn, and how each scene is announced.
const STORY: [(&str, &str); 14] = [
    ("board", "lock out a turbine and board it"),
    ("relieve", "relieve the crew"),
    ("dark", "lose their vessel"),
    ("roll-call", "count heads on both sides of the cut"),
    ("heal", "bring the vessel back"),
    ("all-clear", "account for everyone"),
    ("string", "isolate a string of turbines"),
    ("stop-work", "stop work for a gale"),
    ("health", "look at the fleet from shore"),
    ("race", "race two crews for one turbine"),
    ("cut", "cut a quarter of the fleet off"),
    ("race", "race two crews across the cut"),
    ("heal", "heal the cut"),
    ("fork", "let a forker loose"),
];

/// The first scenes of the story need a register, since a fleet with none gives no permit.
const SCENES_WITH_PERMITS: usize = 9;

const HELP: &str = "  play          the whole story, in a few minutes
  race          two crews ask for one turbine at once
  cut [NAME..]  cut nodes off from the rest
  dish          a platform's dish dies, and a vessel comes alongside
  heal          bring the links back
  fork [NAME]   hand a node's key to a liar
  status        every node's state, and its console
  quit          stop everything, as does Ctrl-C";

#[derive(Debug, clap::Args)]
pub struct Args {
    /// How many members the fleet has. One in six is a vessel.
    #[arg(long, default_value_t = 13, value_parser = clap::value_parser!(u16).range(4..=100))]
    nodes: u16,
    /// The round trip between any two nodes, in milliseconds. A geostationary satellite link takes 600.
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u64).range(..=5000))]
    round_trip_ms: u64,
    /// Give the fleet a register of turbines, crews and people. Decisions then need a person's key.
    /// Without a register, no turbine is ever safe to board.
    // Off, so that a client can try the API with a token alone. `scripts/demo` turns it on, to show
    // locks and permits. It has no gain to measure. See journal/design/locks-that-belong-to-people.md.
    #[arg(long, overrides_with = "register")]
    register: bool,
}

pub fn command(args: &Args) -> Result<ExitCode> {
    // Nodes end with the thread that started them, so all of this stays on the main one.
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(run(args))?;
    Ok(ExitCode::SUCCESS)
}

async fn run(args: &Args) -> Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hang_up = signal(SignalKind::hangup())?;
    let Args { nodes, round_trip_ms, register } = *args;
    say(format!(
        "Starting {nodes} nodes, {round_trip_ms} ms apart by way of a make-believe satellite..."
    ));
    let fleet = Fleet::start(nodes, Duration::from_millis(round_trip_ms), register)?;
    for (index, node) in fleet.nodes.iter().cloned().enumerate() {
        thread::spawn(move || weather::report(&node, index));
    }
    say(format!("\n  Console:  {}\n", fleet.nodes[0].console()));

    let mut demo = Demo::new(fleet, register);
    let mut lines = typed_lines();
    let mut checks = tokio::time::interval(Duration::from_millis(250));
    loop {
        tokio::select! {
            _ = interrupt.recv() => break,
            _ = terminate.recv() => break,
            _ = hang_up.recv() => break,
            _ = checks.tick() => demo.check()?,
            Some(line) = lines.recv(), if demo.starting.is_none() => match line.trim() {
                "quit" => break,
                line => demo.hear(line),
            },
        }
    }
    drop(demo);
    say("Stopped every node.");
    Ok(())
}

struct Demo {
    fleet: Fleet,
    has_register: bool,
    /// Since when, until every node has been live.
    starting: Option<Instant>,
    /// What is left of the story.
    story: &'static [(&'static str, &'static str)],
    /// The story's scene in progress. The next is offered once it has been told.
    scene: Option<Narration>,
    /// Whether the story goes on without waiting for Enter.
    playing: bool,
    jobs: u32,
}

impl Demo {
    fn new(fleet: Fleet, has_register: bool) -> Demo {
        let starting = Some(Instant::now());
        Demo {
            fleet,
            has_register,
            starting,
            story: &STORY[if has_register { 0 } else { SCENES_WITH_PERMITS }..],
            scene: None,
            playing: false,
            jobs: 0,
        }
    }

    fn check(&mut self) -> Result<()> {
        match (self.fleet.crash(), self.starting) {
            (Some(crash), Some(_)) => bail!(crash),
            (Some(crash), None) => say(crash),
            (None, Some(since)) if self.fleet.nodes.iter().all(|node| node.is(NodeState::Live)) => {
                say(format!("All are live after {:.1} s.", since.elapsed().as_secs_f64()));
                let key = self.fleet.dir.join("people/sam.key");
                say(match self.has_register {
                    true => format!(
                        "In another terminal, try `tidewatch lockout T043 --key {}`.",
                        key.display()
                    ),
                    false => {
                        "In another terminal, try `tidewatch lockout T042`. For locks and permits, \
                              start the demo with --register."
                            .into()
                    }
                });
                say("Or type here:\n");
                say(HELP);
                (self.starting, self.scene) = (None, Some(Narration::new()));
            }
            (None, _) => {}
        }
        if self.scene.take_if(|scene| scene.iter().all(JoinHandle::is_finished)).is_some() {
            match self.story.first() {
                None => say("\nThat is the story. The fleet runs on until you stop it."),
                Some(_) if self.playing => self.next_scene(),
                Some((_, words)) => say(format!("\n[Press Enter to {words}]")),
            }
        }
        Ok(())
    }

    fn hear(&mut self, line: &str) {
        match line {
            "" | "play" if !self.story.is_empty() => {
                self.playing |= line == "play";
                self.next_scene();
            }
            command => drop(self.obey(command)),
        }
    }

    fn next_scene(&mut self) {
        if let Some((command, _)) = self.story.split_off_first() {
            say("");
            self.scene = Some(self.obey(command));
        }
    }

    fn obey(&mut self, command: &str) -> Narration {
        let started = match command.split_whitespace().collect::<Vec<_>>()[..] {
            [
                "board" | "relieve" | "dark" | "roll-call" | "all-clear" | "string" | "stop-work"
                | "dish",
            ] if !self.has_register => {
                Err(anyhow!("that scene needs a demo that was started with --register"))
            }
            ["board"] => day::board(&self.fleet),
            ["relieve"] => day::relieve(&self.fleet),
            ["dark"] => day::lose_vessel(&self.fleet),
            ["roll-call"] => day::call_the_roll(&self.fleet),
            ["all-clear"] => day::end_the_roll_call(&self.fleet),
            ["string"] => day::isolate_a_string(&self.fleet),
            ["stop-work"] => day::stop_work(&self.fleet),
            ["health"] => day::look_from_shore(&self.fleet),
            ["race"] => {
                self.jobs += 1;
                scenes::race(&self.fleet, self.jobs)
            }
            ["cut", ref names @ ..] => scenes::cut(&self.fleet, names),
            ["dish"] => {
                self.jobs += 1;
                scenes::lose_dish(&self.fleet, self.jobs)
            }
            ["heal"] => scenes::heal(&self.fleet),
            ["fork"] => {
                let third = self.fleet.nodes[2].name().to_owned();
                scenes::fork(&mut self.fleet, &third)
            }
            ["fork", name] => scenes::fork(&mut self.fleet, name),
            ["status"] => Ok(scenes::status(&self.fleet)),
            _ => Err(anyhow!("that is not one of these:\n{HELP}")),
        };
        started.unwrap_or_else(|error| {
            say(format!("Sorry, {error:#}"));
            Narration::new()
        })
    }
}

/// With no terminal there are none, and the fleet simply runs.
fn typed_lines() -> mpsc::Receiver<String> {
    let (sender, lines) = mpsc::channel(1);
    thread::spawn(move || {
        // A job in the background is stopped if it reads its terminal, and the relay with it.
        while tcgetpgrp(io::stdin()).is_ok_and(|foreground| foreground != getpgrp()) {
            thread::sleep(Duration::from_secs(1));
        }
        io::stdin().lines().map_while(Result::ok).try_for_each(|line| sender.blocking_send(line))
    });
    lines
}

/// A reader that has gone away is no reason to stop the fleet.
fn say(text: impl Display) {
    let _ = writeln!(io::stdout(), "{text}");
}
