//! Switching to `next.key`, with no operator, once the fleet has taken it.
//!
//! **A node switches when its own chain of rosters names that key.** Any member that it meets under the
//! old one tells it. Members of wire format 9 don't, so a node that has a next key and is not live also
//! dials with that. No file says whose key it is, so a motion may give it to another member by a slip.
//! The node then keeps its own.
//!
//! A node whose disk can't take the change goes on under the next key from memory until it can, since
//! nobody hears its retractions under the old one.

use std::fs;
use std::net::SocketAddr;
use std::pin::pin;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::seq::IteratorRandom;
use tidewatch_fleet::{Crypto, Hash, PublicKey, Roster, SecretKey};
use tidewatch_host::files;
use tidewatch_ledger::Chain;
use tidewatch_node::{Node, State};
use tidewatch_storage::folder::{self, Folder};
use tidewatch_transport::chain;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tracing::{debug, error, info};

use crate::runtime::Handle;

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// Long enough for a handshake and a succession over a satellite, on a bad day.
const DIAL_TIME_MAX: Duration = Duration::from_secs(8);
/// Well inside the minute in which a retraction is to be heard.
const SAVE_WAIT_MAX: Duration = Duration::from_secs(20);
const GIVEN_TO_ANOTHER: &str = "the fleet has given this node's next key to another member. Delete next.key, and make a new one";

/// Returns once the chain that names the next key is saved.
pub async fn await_next_key(folder: &Folder, node: &Handle) {
    let (fleet, next, chain) = await_chain(folder, node).await;
    let mut saved = pin!(async {
        loop {
            let (folder, chain) = (folder.clone(), chain.clone());
            let owes = node.with(|node, _, _| !node.owed_and_unsaved().is_empty()).await;
            let save = move || {
                // To stop the node on logs that hang would silence it, so this waits for them in any case.
                let can_stop = folder.room().takes_logs() || matches!(owes, Ok(false));
                ensure!(can_stop, "a start would lose a retraction");
                folder.save_chain(&chain)
            };
            match spawn_blocking(save).await {
                Ok(Ok(())) => return,
                outcome => debug!("the change of key is not saved yet: {outcome:?}"),
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    });
    if timeout(SAVE_WAIT_MAX, &mut saved).await.is_err() {
        error!("the fleet has taken this node's next key, and its disk can't save that. Check it");
        let _ = node.carry_on_under(fleet, next, chain.clone()).await;
        saved.await;
    }
}

/// Gives the fleet, the next key and the chain that names it.
async fn await_chain(folder: &Folder, node: &Handle) -> (Hash, SecretKey, Chain) {
    let mut dial: Option<JoinHandle<Result<Chain>>> = None;
    loop {
        crate::chores::next_turn(LOOK_EVERY).await;
        let path = folder.next_key_path();
        let Ok(Ok(next)) = spawn_blocking(move || folder::read_key(&path)).await else { continue };
        let look = node.with(move |node, now, _| {
            node.expect_next_key();
            let via = any_platform(node).filter(|_| node.state(now) != State::Live);
            (node.ledger().fleet(), node.me(), node.chain().clone(), via)
        });
        let Ok((fleet, me, own, via)) = look.await else { continue };
        let fetched = dial.take_if(|it| it.is_finished()).and_then(|it| it.join().ok());
        let fetched = fetched.and_then(|outcome| {
            outcome.inspect_err(|error| debug!("the next key is not in use yet: {error:#}")).ok()
        });
        let chain = fetched.filter(|it| it.roster().epoch > own.roster().epoch).unwrap_or(own);
        match (chain.roster().by_key(&next.public()), via) {
            (Some(its), _) if its == me => return (fleet, next, chain),
            (Some(_), Some(_)) => error!("{GIVEN_TO_ANOTHER}"),
            // On a thread that nothing waits for, so that a dial in vain holds up no switch.
            (None, Some(via)) if dial.is_none() => {
                let (folder, mut chain) = (folder.clone(), chain);
                let fetch = move || {
                    let (crypto, config) = (Crypto::new(fleet), folder.config()?);
                    chain::fetch(&mut chain, &crypto, &config, &next, via, DIAL_TIME_MAX)?;
                    Ok(chain)
                };
                dial = thread::Builder::new().name("next key".into()).spawn(fetch).ok();
            }
            _ => {}
        }
    }
}

fn any_platform(node: &Node) -> Option<SocketAddr> {
    let others = node.latest_roster().all_active().filter(|&(id, _)| id != node.me());
    let paths = others.filter_map(|(id, _)| node.mesh().best_path(id));
    paths.map(|path| path.address).choose(&mut rand::rng())
}

/// Finishes a switch whose chain was saved by `join`, or before a kill or a power cut. Until then no
/// node can be read from the folder, whose lock the caller must hold.
pub fn resume(folder: &Folder) -> Result<()> {
    let Ok(next) = folder::read_key(&folder.next_key_path()) else { return Ok(()) };
    let (chain, next) = (folder.chain(&folder.genesis()?)?, next.public());
    let is_anothers = |key: SecretKey| is_anothers(chain.roster(), &key.public(), &next);
    match chain.roster().by_key(&next) {
        Some(_) if !folder.key().is_ok_and(is_anothers) => switch(folder),
        _ => Ok(()),
    }
}

fn is_anothers(roster: &Roster, key: &PublicKey, next: &PublicKey) -> bool {
    let own = roster.iter().find(|(_, it)| it.has_held(key));
    let is_anothers = own.zip(roster.by_key(next)).is_some_and(|((own, _), its)| own != its);
    if is_anothers {
        error!("{GIVEN_TO_ANOTHER}");
    }
    is_anothers
}

/// The old key is destroyed, since the fleet's promises count on retired keys too.
pub fn switch(folder: &Folder) -> Result<()> {
    let (next, current) = (folder.next_key_path(), folder.key_path());
    fs::rename(&next, &current)
        .and_then(|()| files::flush_folder_of(&current))
        .with_context(|| format!("can't move {} to {}", next.display(), current.display()))?;
    let _ = fs::remove_file(next.with_added_extension("pub"));
    info!("the fleet has taken this node's next key; starting again with it");
    Ok(())
}
