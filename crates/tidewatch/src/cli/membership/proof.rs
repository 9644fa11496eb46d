//! `tidewatch proof`: saving a proof at a node, and checking it anywhere.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use tidewatch_fleet::{Hash, Purpose, Roster};
use tidewatch_ledger::{Decision, EquivocationProof, FinalityProof, Proof};

use super::motion::in_words;
use crate::api::{Equivocations, Record};
use crate::cli::print;
use crate::client::Connection;
use crate::files;
use crate::folder;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Save the proof that a decision is final, or that an expelled member equivocated.
    Save {
        /// The decision's whole id, or the member's name.
        subject: String,
        file: PathBuf,
        #[command(flatten)]
        connection: Connection,
    },
    /// Check a proof, with no node and no network. Exit 0 if it holds, 1 if not.
    Verify {
        file: PathBuf,
        /// The fleet's genesis file.
        #[arg(long)]
        genesis: PathBuf,
    },
}

pub fn command(command: &Command) -> Result<ExitCode> {
    match command {
        Command::Save { subject, file, connection } => {
            files::write_json(file, &fetch(subject, connection)?)?;
            let file = file.display();
            print::line(format!("Check it with: tidewatch proof verify {file} --genesis GENESIS"));
        }
        Command::Verify { file, genesis } => {
            verify(file, genesis).context("the proof does NOT hold")?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn fetch(subject: &str, connection: &Connection) -> Result<Proof> {
    let client = connection.client()?;
    if let Ok(id) = subject.parse::<Hash>() {
        return Ok(client.get(&format!("/v1/decisions/{id}/proof?stale=true"))?);
    }
    let Equivocations { equivocations } = client.get("/v1/equivocations?stale=true")?;
    let latest = equivocations.into_iter().rfind(|convicted| convicted.member == subject);
    Ok(latest.with_context(|| format!("{subject} is no whole id and no expelled member"))?.proof)
}

fn verify(file: &Path, genesis: &Path) -> Result<()> {
    let proof: Proof = files::read_json(file, "a proof")?;
    let roster = proof.verify(&folder::read_genesis(genesis)?)?;
    let lines = match &proof {
        Proof::Finality(proof) => finality(proof, &roster),
        Proof::Equivocation(proof) => equivocation(proof),
    };
    lines.iter().for_each(|line| print::line(print::plain(line)));
    Ok(())
}

fn finality(
    FinalityProof { entry, certificate, .. }: &FinalityProof,
    roster: &Roster,
) -> [String; 4] {
    let record = Record::ordered(entry, roster);
    let decision = match entry.proposal.decision() {
        Decision::Motion(approved) => format!("the motion to {}", in_words(&approved.motion.act)),
        _ => print::decision(&record),
    };
    let (position, agreed) = (entry.position, print::time(entry.agreed_time.into()));
    let attested: u64 = certificate.attestations.iter().map(|&(id, _)| roster.weight(id)).sum();
    [
        format!("The proof holds: {decision} is final, at position {position}."),
        format!(
            "Proposed by {}@{} as {}, agreed {agreed}.",
            record.operator, record.author, record.id
        ),
        format!("A weight of {attested} of {} attests to it.", roster.total_weight()),
        "This proves the grant, not that the lockout or dispatch is still live. \
         It may have been released or cleared since."
            .into(),
    ]
}

fn equivocation(EquivocationProof { member, evidence, .. }: &EquivocationProof) -> [String; 4] {
    let (first, second) = (evidence.first.claim, evidence.second.claim);
    let (outer, inner) = first.place;
    let place = match first.purpose {
        Purpose::Event => format!("two events for round {inner} of epoch {outer}"),
        _ => format!("two histories for place {inner} of its observed stream {outer}"),
    };
    [
        format!("The proof holds: {member} equivocated."),
        format!("Its key {} signed {place}:", evidence.key),
        format!("  {}", first.content),
        format!("  {}", second.content),
    ]
}
