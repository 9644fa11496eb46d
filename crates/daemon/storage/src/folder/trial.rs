//! A whole trial fleet in one folder, every secret key included.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidewatch_api_types::Changes;
use tidewatch_fleet::{Genesis, Member, RULES_NEWEST, SecretKey, Stewards};
use tidewatch_host::clock;
use tidewatch_host::files;
pub use tidewatch_host::manifest::{Listing, Manifest};

use super::tokens::{Role, Tokens};
use super::{Config, Folder, register, write_key};

const STEWARDS: usize = 3;
const STEWARDS_NEEDED: u8 = 2;

/// A node measures its link, and needs neither.
#[derive(Debug, Clone, Copy, Default, clap::Args)]
pub struct Rates {
    /// A node sends at most this many kbit/s, whatever its link could carry.
    #[arg(long)]
    pub up_kbit: Option<u64>,
    /// A node receives at most this many kbit/s, whatever its link could carry.
    #[arg(long)]
    pub down_kbit: Option<u64>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Addresses {
    pub peer: SocketAddr,
    pub api: SocketAddr,
}

impl Addresses {
    /// Each node gets loopback addresses of its own, so that a firewall can cut it off.
    pub fn loopback(index: usize) -> Addresses {
        let (high, low) = ((index / 250) as u8, (index % 250) as u8 + 1);
        Addresses {
            peer: ([127, 1, high, low], 7400).into(),
            api: ([127, 2, high, low], 7401).into(),
        }
    }
}

/// Writes one node for each of `addresses`, the last `vessels` of them as vessels.
pub fn fleet(
    dir: &Path,
    addresses: &[Addresses],
    vessels: usize,
    rates: Rates,
) -> Result<Manifest> {
    fleet_with(dir, addresses, vessels, rates, None)
}

/// As `fleet`, with a register. Whoever has no key in it is given one, as `people/NAME.key`.
pub fn fleet_with(
    dir: &Path,
    addresses: &[Addresses],
    vessels: usize,
    rates: Rates,
    register: Option<Changes>,
) -> Result<Manifest> {
    ensure!(vessels < addresses.len(), "vessels only dial out, so leave at least one platform");
    files::ensure_unused(dir)?;
    let (keys, steward_keys) = (new_keys(addresses.len()), new_keys(STEWARDS));
    let mut genesis = genesis(addresses, vessels, &keys, &steward_keys);
    let mut people = Vec::new();
    if let Some(mut changes) = register {
        for person in changes.people.iter_mut().filter(|person| person.key.is_none()) {
            let key = SecretKey::from_seed(rand::random());
            ensure!(!person.name.contains('/'), "{} can't be the name of a file", person.name);
            person.key = Some(key.public().to_string());
            people.push((dir.join(format!("people/{}.key", person.name)), key));
        }
        register::endow(&mut genesis, changes)?;
    }
    for folder in ["stewards"].into_iter().chain(people.first().map(|_| "people")) {
        fs::create_dir_all(dir.join(folder))
            .with_context(|| format!("can't create {}", dir.display()))?;
    }
    people.iter().try_for_each(|(path, key)| write_key(path, key))?;

    let mut manifest = Manifest { genesis: "genesis.json".into(), stewards: vec![], nodes: vec![] };
    files::write_json(&dir.join(&manifest.genesis), &genesis)?;
    for (key, number) in steward_keys.iter().zip(1..) {
        let path = PathBuf::from(format!("stewards/steward{number}.key"));
        write_key(&dir.join(&path), key)?;
        manifest.stewards.push(path);
    }
    for ((member, key), &Addresses { peer, api }) in
        genesis.members.iter().zip(&keys).zip(addresses)
    {
        let (name, vessel) = (member.name.clone(), member.address.is_none());
        let config = Config::new(peer, api, vessel, rates.up_kbit, rates.down_kbit);
        let folder = Folder::new(dir.join(&name));
        folder.create(&config, &genesis, key)?;
        folder.create_data(&genesis, &member.key)?;
        let token = Tokens::at(folder.path()).issue("trial", Role::Operator)?;
        manifest.nodes.push(Listing { dir: name.clone().into(), name, peer, api, token, vessel });
    }
    files::create_secret(&dir.join("fleet.json"), &serde_json::to_string_pretty(&manifest)?)?;
    Ok(manifest)
}

fn genesis(
    addresses: &[Addresses],
    vessels: usize,
    keys: &[SecretKey],
    steward_keys: &[SecretKey],
) -> Genesis {
    let member = |index: usize| {
        let (name, address) = match index.checked_sub(addresses.len() - vessels) {
            None => (format!("p{:03}", index + 1), Some(addresses[index].peer)),
            Some(vessel) => (format!("v{:03}", vessel + 1), None),
        };
        Member::new(name, keys[index].publics(), 1, address)
    };
    Genesis {
        name: "trial".into(),
        founded: clock::wall(),
        members: (0..addresses.len()).map(member).collect(),
        stewards: Stewards {
            keys: steward_keys.iter().map(SecretKey::public).collect(),
            needed: STEWARDS_NEEDED,
        },
        rules: RULES_NEWEST,
        inheritance: None,
    }
}

fn new_keys(count: usize) -> Vec<SecretKey> {
    (0..count).map(|_| SecretKey::from_seed(rand::random())).collect()
}
