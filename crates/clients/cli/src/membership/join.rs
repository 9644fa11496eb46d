//! `tidewatch join`: from a key and a genesis file to a node that knows its place.
//!
//! A founder finds itself in genesis. Anyone later asks one member for the chain of rosters.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use tidewatch_fleet::{Crypto, Roster};
use tidewatch_host::files;
use tidewatch_node::first_record;
use tidewatch_storage::disk::{self, Log};
use tidewatch_storage::folder::{self, Folder, Lock};
use tidewatch_transport::chain;

use super::founding::read_card;
use crate::print;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The node's folder, from `tidewatch new node`.
    #[arg(long, value_name = "NODE_DIR")]
    dir: PathBuf,
    /// The fleet's genesis file. Needed only the first time.
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// The peer address of any running platform. A founder needs none.
    #[arg(long, value_name = "IP:PORT")]
    via: Option<SocketAddr>,
    /// How long to keep trying while the platform at --via has nothing new to send.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u32,
}

pub fn command(args: &Args) -> Result<ExitCode> {
    let folder = Folder::new(&args.dir);
    let (config, _lock) = (folder.config()?, Lock::take(&folder)?);
    let genesis = folder::read_genesis(args.genesis.as_ref().unwrap_or(&folder.genesis_path()))?;
    if folder.genesis_path().try_exists()? {
        let ours = folder.genesis()?.fleet();
        ensure!(ours == genesis.fleet(), "this node is in fleet {ours}. Nothing was changed");
    }
    genesis.check_possession()?;
    let key = folder.key()?;
    let mut chain = folder.chain(&genesis)?;
    match args.via {
        Some(via) => {
            let (crypto, wait) =
                (Crypto::new(genesis.fleet()), Duration::from_secs(args.wait.into()));
            let mut fetch = |key| chain::fetch(&mut chain, &crypto, &config, key, via, wait);
            // A motion may have named the next key meanwhile. The node switches when it starts.
            let next = folder::read_key(&folder.next_key_path()).ok();
            fetch(&key)
                .or_else(|error| next.as_ref().and_then(|next| fetch(next).ok()).ok_or(error))?;
        }
        None => ensure!(
            chain::names(&chain, &key.public()),
            "genesis does not name this node's key. Once a motion does, add --via IP:PORT"
        ),
    }
    if !folder.genesis_path().try_exists()? {
        ensure_own_name(&folder, chain.roster())?;
    }
    folder.save_chain(&chain)?;
    files::write_json(&folder.genesis_path(), &genesis)?;
    // The original of a folder that was copied before it joined may have joined too, and run.
    let is_copy = Log::open(&folder.unused_key_path())?.1.suspect;
    let create = if is_copy { Log::create } else { Log::claim };
    // The mark goes first, so that no crash can leave it beside a log that has been used.
    if fs::remove_file(folder.unused_key_path()).is_ok() {
        files::flush_folder_of(&folder.unused_key_path())?;
        let log = folder.data().join(disk::DECISION_LOG);
        create(&log, &[first_record(&genesis, &key.public())])?;
    }
    print::line(format!("Joined fleet {}, at epoch {}.", genesis.fleet(), chain.roster().epoch));
    print::line(format!("Start the node with: {}", folder.start_command()));
    Ok(ExitCode::SUCCESS)
}

/// Under another's name it would answer for the wrong turbines, and could not speak for its own.
fn ensure_own_name(folder: &Folder, roster: &Roster) -> Result<()> {
    let Ok(card) = read_card(&folder.card_path()) else { return Ok(()) };
    let Some(member) = roster.by_key(&card.key).and_then(|id| roster.get(id)) else {
        return Ok(());
    };
    ensure!(
        member.name == card.name,
        "this node was made as {}, and the fleet has given its key to {}. Nothing was changed. Tell \
         the stewards, or if that is meant, correct the name in {}",
        card.name,
        member.name,
        folder.card_path().display()
    );
    Ok(())
}
