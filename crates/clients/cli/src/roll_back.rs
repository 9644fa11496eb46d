//! `tidewatch roll-back`: hands a node's folder back to the release before this one.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use tidewatch_fleet::Crypto;
use tidewatch_host::clock::Clock;
use tidewatch_host::release;
use tidewatch_ledger::Succession;
use tidewatch_server::run::rotation;
use tidewatch_server::runtime;
use tidewatch_storage::disk::version;
use tidewatch_storage::folder::{Folder, Lock};

use super::print;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The folder of a node that is stopped.
    #[arg(long, value_name = "NODE_DIR")]
    pub dir: PathBuf,
    /// Roll back without checking whether the node has confirmed new rules. If it has, and the fleet
    /// moves to those rules, the node is shut out, and the fleet may stop for lack of its vote.
    // Off for that reason. It lets a node whose data can't be read go back, so give it only when
    // the fleet is known to have no call for new rules open. The gain was not measured. See
    // journal/bugs/streams-2-new-rules-on-a-fleet-that-was-rolled-back.md.
    #[arg(long)]
    pub despite_confirmation: bool,
}

pub fn command(args: &Args) -> Result<ExitCode> {
    let (folder, release) = (Folder::new(&args.dir), release::running());
    let (genesis, _lock) = (folder.genesis()?, Lock::take(&folder)?);
    let previous = release.previous.and_then(|it| Some((release.disk_format(it.disk)?, it.rules)));
    let (format, rules) = previous
        .with_context(|| format!("no release before {} can run this node", release.name))?;
    let crypto = Crypto::new(genesis.fleet());
    let in_force = Succession::follow_all(&folder.successions()?, &crypto, genesis.roster())?.rules;
    ensure!(
        in_force <= rules,
        "the fleet has brought in rules {in_force}, which the release before lacks, so there is no \
         way back. Nothing was changed"
    );
    if !args.despite_confirmation {
        rotation::resume(&folder)?;
        let (node, .., databases) = runtime::recover(&folder, Clock::start().now())
            .context("can't tell whether it has confirmed new rules; see --despite-confirmation")?;
        databases.flush()?;
        ensure!(
            node.promised_rules() <= rules,
            "this node has confirmed rules {}, which the release before lacks, and the fleet counts \
             on that. It was not rolled back. Start it, and see whether they come in",
            node.promised_rules()
        );
    }
    version::roll_back(&folder.data(), format)?;
    print::line(format!(
        "The folder is in disk format {}. Install the release before this one, and start the node.",
        format.version
    ));
    Ok(ExitCode::SUCCESS)
}
