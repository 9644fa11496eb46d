//! Learning that the fleet has left rules 5, for a node that was not there to see it.
//!
//! This program has no rounds of those rules, so it leaves a folder alone until a certified chain of
//! rosters shows that they are over. Until then the program that wrote the folder can still run it.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{Crypto, RULES};
use tidewatch_ledger::Chain;
use tidewatch_storage::folder::{self, Folder};
use tidewatch_transport::chain;
use tracing::{debug, error, info};

use crate::runtime::{STILL_ON_OLD_RULES, awaits_new_rules};

/// For a handshake and an answer over a satellite.
const PATIENCE: Duration = Duration::from_secs(4);
/// A fifth of the platforms may have been left behind, and others be dark.
const ASKED_MAX: usize = 4;
const REMIND_EVERY: Duration = Duration::from_secs(60);

/// Returns once this program may take the folder. It writes nothing before that.
pub fn await_new_rules(folder: &Folder) -> Result<()> {
    let mut remind_at = Instant::now();
    while awaits_new_rules(folder)? {
        if Instant::now() >= remind_at {
            remind_at = Instant::now() + REMIND_EVERY;
            error!("not started: {STILL_ON_OLD_RULES}. Meanwhile this goes on asking the fleet");
        }
        let chain = ask(folder)?;
        if chain.roster().rules >= RULES {
            info!("the fleet has brought in rules {}; starting", chain.roster().rules);
            return folder.save_chain(&chain);
        }
        thread::sleep(Duration::from_secs(1));
    }
    Ok(())
}

/// The folder's chain, extended by a few platforms. Each succession is checked from the one before.
fn ask(folder: &Folder) -> Result<Chain> {
    let (genesis, config) = (folder.genesis()?, folder.config()?);
    let (mut chain, crypto) = (folder.chain(&genesis)?, Crypto::new(genesis.fleet()));
    // The fleet may have taken its next key in the meantime.
    let next_key = folder::read_key(&folder.next_key_path()).ok();
    let keys = Vec::from_iter([folder.key()?].into_iter().chain(next_key));
    let others = chain.roster().all_active().filter(|(_, it)| it.key != keys[0].public());
    let platforms =
        others.filter_map(|(_, it)| it.address).choose_multiple(&mut rand::rng(), ASKED_MAX);
    for (via, key) in platforms.into_iter().flat_map(|via| keys.iter().map(move |key| (via, key))) {
        if chain.roster().rules >= RULES {
            break;
        }
        if let Err(error) = chain::fetch(&mut chain, &crypto, &config, key, via, PATIENCE) {
            debug!("no successions from {via}: {error:#}");
        }
    }
    Ok(chain)
}
