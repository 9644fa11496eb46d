//! The chain of rosters from genesis, for a key that can't yet run a node.
//!
//! One member is asked for it, and each succession is checked from the one before, so that member
//! needs no trust: it can withhold, but not mislead. The chain is kept outside `data/`, since a
//! node that has lost its disk must still know who it is and whom to dial.

use std::net::SocketAddr;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use tidewatch_fleet::{Crypto, PublicKey, SecretKey, codec};
use tidewatch_ledger::{Chain, Succession};
use tidewatch_mesh::{Path, Via};
use tidewatch_node::sync::{Answer, BOOTSTRAP, Want};
use tidewatch_node::wire::Message;
use tidewatch_node::{Input, Lane, TICK};
use tidewatch_storage::folder::Config;

use crate::{Station, Surveyor, Transport};

/// A member that has just been told of the admission may need a moment to certify it.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub fn names(chain: &Chain, key: &PublicKey) -> bool {
    chain.roster().all_active().any(|(_, member)| member.key == *key)
}

/// Extends `chain` as far as the member at `via` can, which must be far enough to name `key`.
/// What was fetched is kept over a dropped link.
pub fn fetch(
    chain: &mut Chain,
    crypto: &Crypto,
    config: &Config,
    key: &SecretKey,
    via: SocketAddr,
    patience: Duration,
) -> Result<()> {
    let bind = |port| {
        let (peer, lans) = (SocketAddr::new(config.peer.ip(), port), Some(Vec::new()));
        let surveyor = Surveyor::new(&Config { peer, lans, ..config.clone() }, chain.roster());
        let (plan, fleet) = (surveyor.look().plan, crypto.fleet());
        let station = Station { plan, answers: false, fleet, key, caps: config.caps() };
        Transport::bind(&station, Default::default())
    };
    // A filter may let answers through only to the node's own port, which is free unless it runs.
    let mut transport = bind(config.peer.port())
        .or_else(|_| bind(0))
        .with_context(|| format!("can't send from {}", config.peer.ip()))?;
    let (mut give_up_at, mut try_at) = (Instant::now() + patience, Some(Instant::now()));
    loop {
        let now = Instant::now();
        if try_at.take_if(|at| now >= *at).is_some() {
            for uplink in (0..).map(Via::Uplink).take(config.uplinks().len()) {
                transport.dial(now, BOOTSTRAP, None, Path { via: uplink, address: via });
            }
        }
        for input in transport.receive(now, |_| None) {
            match heard(input) {
                Heard::Nothing => continue,
                Heard::Link => {}
                Heard::Successions(next) => {
                    let before = chain.roster().epoch;
                    chain
                        .extend(crypto, next)
                        .with_context(|| format!("{via} lied; ask another"))?;
                    if chain.roster().epoch > before {
                        give_up_at = now + patience;
                    }
                }
                Heard::End if names(chain, &key.public()) => {
                    transport.close(now);
                    return Ok(());
                }
                Heard::End | Heard::Silence => {
                    transport.hang_up(now, BOOTSTRAP);
                    try_at = Some(now + RETRY_PAUSE);
                    continue;
                }
            }
            let ask = Message::Request(vec![Want::Successions(chain.roster().epoch)]);
            transport.send(now, BOOTSTRAP, Lane::Control, codec::encode(&ask));
        }
        transport.transmit(now);
        if now > give_up_at {
            bail!(
                "{via} did not take the key {} for a member's. Check that the motion which \
                     names it is final, and that a platform of this fleet runs at that address",
                key.public()
            );
        }
        thread::sleep(TICK);
    }
}

enum Heard {
    Link,
    Successions(Vec<Succession>),
    /// The member has no more.
    End,
    Silence,
    Nothing,
}

fn heard(input: Input) -> Heard {
    match input {
        Input::Connected { .. } => Heard::Link,
        Input::Disconnected(_) => Heard::Silence,
        Input::Received { bytes, .. } => match codec::decode(&bytes) {
            Ok(Message::Answer(_, Answer::Successions(next))) => Heard::Successions(next),
            Ok(Message::Answer(_, Answer::Lacking)) => Heard::End,
            _ => Heard::Nothing,
        },
        _ => Heard::Nothing,
    }
}
