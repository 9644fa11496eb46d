//! A trial fleet's stewards, who type the same commands as real ones.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use crate::fleet::{Fleet, Program};

/// What `tidewatch` exits with when a decision is saved and not yet final.
const PENDING: i32 = 4;
const CONFIRMATION_TIME_MAX: Duration = Duration::from_secs(60);

pub struct Stewards {
    program: Program,
    dir: PathBuf,
}

impl Stewards {
    pub fn of(program: &Program, fleet: &Fleet) -> Self {
        let dir = fleet.genesis.parent().unwrap_or(Path::new(".")).into();
        Self { program: program.clone(), dir }
    }

    pub fn remove(&self, member: &str, at: &str) -> Result<()> {
        self.propose(&format!("remove {member}"), at)
    }

    /// The member has run on since its removal, and must have been shut out all the same.
    pub fn readmit(&self, member: &str, at: &str) -> Result<()> {
        let status = self.run(&format!("status --json --fleet . --node {member}"))?;
        let status: Value = serde_json::from_slice(&status)?;
        ensure!(status["peers"] == 0 && status["state"] != "live", "it is not shut out: {status}");
        self.run(&format!("new key --dir {member}"))?;
        self.propose(&format!("readmit {member} {member}/next.key.pub"), at)
    }

    /// Returns once they are in force.
    pub fn bring_in_next_rules(&self, at: &str) -> Result<()> {
        let next = self.rules_in_force(at)? + 1;
        self.approve(&format!("rules {next}"), at)?;
        let record =
            self.run(&format!("motion propose motion.json --json --fleet . --node {at}"))?;
        let record: Value = serde_json::from_slice(&record)?;
        ensure!(record["status"] == "final", "the new rules are not in force: {record}");
        let give_up_at = Instant::now() + CONFIRMATION_TIME_MAX;
        while self.rules_in_force(at)? < next {
            ensure!(Instant::now() < give_up_at, "too few members confirmed the new rules");
            thread::sleep(Duration::from_millis(250));
        }
        Ok(())
    }

    fn rules_in_force(&self, at: &str) -> Result<u64> {
        let members = self.run(&format!("members --json --stale --fleet . --node {at}"))?;
        let rules = serde_json::from_slice::<Value>(&members)?["rules"].as_u64();
        rules.context("no rules are in force")
    }

    fn propose(&self, act: &str, at: &str) -> Result<()> {
        self.approve(act, at)?;
        self.run(&format!("motion propose motion.json --wait 0 --fleet . --node {at}")).map(drop)
    }

    fn approve(&self, act: &str, at: &str) -> Result<()> {
        let _ = fs::remove_file(self.dir.join("motion.json"));
        self.run(&format!("motion draft motion.json {act} --via {at}"))?;
        for steward in [1, 2] {
            let key = format!("stewards/steward{steward}.key");
            self.run(&format!("motion approve motion.json --key {key} --genesis genesis.json"))?;
        }
        Ok(())
    }

    fn run(&self, line: &str) -> Result<Vec<u8>> {
        let output = self.program.command().current_dir(&self.dir).args(line.split(' ')).output();
        let output = output.context("cannot start `tidewatch`")?;
        let printed = [output.stdout.as_slice(), &output.stderr].concat();
        ensure!(
            matches!(output.status.code(), Some(0 | PENDING)),
            "`tidewatch {line}` failed: {}",
            String::from_utf8_lossy(&printed).trim()
        );
        Ok(output.stdout)
    }
}
