//! `tidewatch proof`: saving a proof at a node, and checking it anywhere.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use tidewatch_api_types::{Equivocations, Record};
use tidewatch_client::Connection;
use tidewatch_fleet::{Evidence, Hash, Purpose, Roster};
use tidewatch_host::files;
use tidewatch_ledger::{Decision, EquivocationProof, FinalityProof, Proof};
use tidewatch_server::api::freshness::Patience;
use tidewatch_storage::folder;

use super::motion::in_words;
use crate::print;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Save the proof that a decision is final, or that an expelled member equivocated.
    Save {
        /// The decision's id, or the member's name.
        subject: String,
        /// The file to write.
        file: PathBuf,
        #[command(flatten)]
        patience: Patience,
        #[command(flatten)]
        connection: Connection,
    },
    /// Check a proof, with no node and no network. Exit 0 if it holds, 1 if not.
    Verify {
        /// The proof's file.
        file: PathBuf,
        /// The fleet's genesis file.
        #[arg(long)]
        genesis: PathBuf,
    },
}

pub fn command(command: &Command) -> Result<ExitCode> {
    match command {
        Command::Save { subject, file, patience, connection } => {
            files::write_json(file, &fetch(subject, *patience, connection)?)?;
            let file = file.display();
            print::line(format!("Check it with: tidewatch proof verify {file} --genesis GENESIS"));
        }
        Command::Verify { file, genesis } => {
            verify(file, genesis).context("the proof does NOT hold")?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn fetch(subject: &str, patience: Patience, connection: &Connection) -> Result<Proof> {
    let client = connection.client()?;
    let Equivocations { equivocations } = match subject.parse::<Hash>() {
        Ok(_) => Equivocations { equivocations: Vec::new() },
        Err(_) => client.get("/v1/equivocations?stale=true")?,
    };
    match equivocations.into_iter().rfind(|convicted| convicted.member == subject) {
        Some(latest) => Ok(latest.proof),
        None => client
            .get(
                &patience
                    .on(&format!("/v1/decisions/{}/proof?stale=true", print::segment(subject))),
            )
            .with_context(|| {
                format!("{subject} is no expelled member, and no id that can be proved")
            }),
    }
}

fn verify(file: &Path, genesis: &Path) -> Result<()> {
    let proof: Proof = files::read_json(file, "a proof")?;
    let roster = proof.verify(&folder::read_genesis(genesis)?)?;
    let lines = match &proof {
        Proof::Finality(proof) => finality(proof, &roster).into(),
        Proof::Equivocation(proof) => equivocation(proof, &roster),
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
    let attested = roster.weight_of(&certificate.attesters());
    [
        format!("The proof holds: {decision} is final, at position {position}."),
        format!("Proposed by {} as {}, agreed {agreed}.", print::asker(&record), record.id),
        format!("A weight of {attested} of {} attests to it.", roster.total_weight()),
        "This proves the grant, not that the lockout or dispatch is still live. \
         It may have been released or cleared since."
            .into(),
    ]
}

fn equivocation(proof: &EquivocationProof, roster: &Roster) -> Vec<String> {
    let EquivocationProof { member, evidence, .. } = proof;
    let id = roster.by_name(member).expect("the proof holds");
    let (purpose, (outer, inner), mut contents): (_, _, Vec<_>) = match evidence {
        Evidence::Claims(claims) => {
            let (first, second) = (claims.first.claim, claims.second.claim);
            (first.purpose, first.place, vec![first.content, second.content])
        }
        Evidence::Chain(fork) => (
            Purpose::Stream,
            fork.earlier.signed.claim.place,
            vec![fork.earlier.chain, fork.instead],
        ),
        Evidence::Aggregates(aggregates) => {
            let (first, contents) =
                (&aggregates[0], aggregates.iter().flat_map(|aggregate| aggregate.contents_of(id)));
            (first.purpose, (first.height.epoch, first.height.round), contents.collect())
        }
    };
    contents.dedup();
    let place = match purpose {
        Purpose::Event => format!("two events for round {inner} of epoch {outer}"),
        Purpose::List => format!("two lists for round {inner} of epoch {outer}"),
        Purpose::ProposalBlock => format!("two proposal blocks for round {inner} of epoch {outer}"),
        Purpose::CandidateBlock => {
            format!("two candidate blocks for round {inner} of epoch {outer}")
        }
        Purpose::Attestation => format!("two checkpoints for round {inner} of epoch {outer}"),
        Purpose::Proposal => format!("two proposals as number {inner} of its start {outer}"),
        _ => format!("two histories for place {inner} of its observed stream {outer}"),
    };
    let key = evidence.key_of(id, roster).map(|key| format!("Its key {key}"));
    let signed = format!("{} signed {place}:", key.as_deref().unwrap_or("It"));
    let verdict = [format!("The proof holds: {member} equivocated."), signed];
    verdict.into_iter().chain(contents.iter().map(|content| format!("  {content}"))).collect()
}
