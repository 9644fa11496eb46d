//! `tidewatch permit`: printing one at a live node, and checking it anywhere.

use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use qrcode::render::unicode::Dense1x2;
use tidewatch_api_types::Permit;
use tidewatch_fleet::Crypto;
use tidewatch_host::files;
use tidewatch_ledger::{Basis, Boarding, CLOCK_ERROR_MAX, Leaf, ProvedDead, Succession};
use tidewatch_server::api::freshness::Patience;
use tidewatch_server::permit;
use tidewatch_storage::folder;

use super::{Common, print};

const NO_PLANT: &str = ". The word is a person's, and NO PLANT IS HEARD";

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Print the permit of a turbine that is safe to board, with its QR code.
    Print {
        /// The turbine, or its lockout's id.
        lockout: String,
        /// Write the QR code to this SVG file, and not to the terminal.
        #[arg(long, value_name = "FILE")]
        svg: Option<PathBuf>,
        #[command(flatten)]
        patience: Patience,
        #[command(flatten)]
        common: Common,
    },
    /// Check with no network that the fleet granted a permit: exit 0 if so, 1 if not. Only a live node can tell whether it still stands.
    Verify {
        /// The printed permit, or what a scanner read from its QR code. With -, standard input.
        file: PathBuf,
        /// The fleet's genesis file.
        #[arg(long)]
        genesis: PathBuf,
        /// A node's successions.json, which records the changes of the fleet's members. A QR code has
        /// room for only the last few changes.
        #[arg(long, value_name = "FILE")]
        rosters: Option<PathBuf>,
    },
}

pub fn command(command: &Command) -> Result<ExitCode> {
    match command {
        Command::Print { lockout, svg, patience, common } => {
            let path = format!("/v1/lockouts/{}/permit", print::segment(lockout));
            let answer: Permit = common.connection.client()?.get(&patience.on(&path))?;
            print(&answer, svg.as_deref(), common.json)
        }
        Command::Verify { file, genesis, rosters } => {
            verify(file, genesis, rosters.as_deref()).context("the permit does NOT hold")?;
            Ok(ExitCode::SUCCESS)
        }
    }
}

pub(crate) fn print(answer: &Permit, svg: Option<&Path>, is_json: bool) -> Result<ExitCode> {
    svg.iter().try_for_each(|file| files::write(file, &answer.svg))?;
    if is_json {
        print::json(&answer);
        return Ok(ExitCode::SUCCESS);
    }
    let decoded = permit::decode(&answer.code)?;
    let (checked, by) = (print::time(answer.checked), print::time(answer.board_by));
    let mut checked = format!("  checked   {checked}. Board by {by}, or check again");
    if answer.plant_heard == Some(false) {
        checked += NO_PLANT;
    }
    checked.extend(answer.warning.iter().flat_map(|it| [". ", it.trim_end_matches('.')]));
    show("PERMIT", &decoded.leaf, &checked)?;
    if svg.is_none() {
        // Most terminals are dark, and a scanner wants dark modules on light.
        let qr = permit::qr(&answer.code)?;
        let mut drawing = qr.render::<Dense1x2>();
        print::line(drawing.dark_color(Dense1x2::Light).light_color(Dense1x2::Dark).build());
    }
    print::line(print::plain(&answer.code));
    Ok(ExitCode::SUCCESS)
}

fn verify(file: &Path, genesis: &Path, rosters: Option<&Path>) -> Result<()> {
    let text = if file == "-" { files::read_text(io::stdin())? } else { files::read(file)? };
    let (permit, genesis) = (permit::decode(&text)?, folder::read_genesis(genesis)?);
    let chain = rosters.map(|file| files::read_json(file, "a chain of rosters")).transpose()?;
    let chain: Vec<Succession> = chain.unwrap_or_default();
    let (before, since) = chain.split_at(chain.partition_point(|it| it.epoch() < permit.epoch()));
    let crypto = Crypto::new(genesis.fleet());
    let known = Succession::follow_all(before, &crypto, genesis.roster())?;
    let first_carried = permit.successions.first().map_or(permit.epoch(), Succession::epoch);
    anyhow::ensure!(
        first_carried <= known.epoch,
        "it is of a later roster than is known here. Give --rosters"
    );
    permit.verify(&crypto, known.clone())?;
    let roster = permit.roster(&crypto, known.clone())?;
    let check = permit::check_in(&text)?;
    anyhow::ensure!(
        check.is_none_or(|(check, stamp)| permit.is_stamped(&crypto, &roster, check, stamp)),
        "no node signed its time to board, or what it says of the plant"
    );
    let newest = Succession::follow_all(since, &crypto, known.clone())?;
    anyhow::ensure!(
        since.is_empty() || permit.is_still_attested(&known, &newest),
        "it rests on keys or weights that have been replaced since, so it could be forged. Get a new one at a live node"
    );
    let (now, granted) = (tidewatch_host::clock::wall(), permit.leaf.agreed_time);
    anyhow::ensure!(
        granted <= now.after(CLOCK_ERROR_MAX),
        "this machine's clock is before {}, when it was granted, so it can't tell whether it has lapsed. Set the clock",
        print::time(granted.into())
    );
    anyhow::ensure!(!permit.has_lapsed(now), "the word that it rests on has lapsed");
    let heading = format!("The fleet granted this permit {} ago", print::span(now.since(granted)));
    let when = match check.map(|(it, _)| it.board_by) {
        Some(by) if now <= by => format!("Board by {}", print::time(by.into())),
        Some(by) => format!("TOO OLD to board on, since {}", print::time(by.into())),
        None => "TOO OLD to board on, or altered: no node has signed its time to board".into(),
    };
    let plant = match check {
        Some((it, _)) if it.no_plant_is_heard => NO_PLANT,
        Some(_) => "",
        None => ". It does not show whether a plant was heard",
    };
    let checked = format!(
        "  checked   ONLY THE SIGNATURE: it may have been released since, or be NOT isolated. {when}{plant}"
    );
    show(&heading, &permit.leaf, &checked)
}

fn show(heading: &str, leaf: &Leaf, checked: &str) -> Result<()> {
    let shown = leaf.turbine.as_ref().zip(leaf.boarding.as_ref());
    let (turbine, Boarding { crew, people, isolated }) = shown.context("it permits nothing")?;
    let people = if people.is_empty() {
        "nobody of this crew had a lock on".into()
    } else {
        people.join(", ")
    };
    let isolated = match isolated {
        Basis::Platform => "on its platform's word".into(),
        Basis::Unasked => "NO WORD from its platform, and none is required".into(),
        Basis::ProvedDead(ProvedDead { by, countersigned_by, until, .. }) => format!(
            "proved dead by {by}, countersigned by {countersigned_by}. VOID after {}",
            print::time((*until).into())
        ),
    };
    for line in [
        format!("{heading}: {turbine} was locked out, and safe for crew {crew} to board."),
        format!("  people    {people}"),
        format!("  isolated  {isolated}"),
        format!(
            "  granted   {}, at position {}",
            print::time(leaf.agreed_time.into()),
            leaf.position
        ),
        checked.into(),
        format!("  decision  {}", print::short(leaf.id)),
        permit::NOTICE.into(),
    ] {
        print::line(print::plain(&line));
    }
    Ok(())
}
