//! A node's folder.
//!
//! ```text
//! config.toml       addresses and the link's rates
//! card.json         what the fleet needed to take this node in
//! genesis.json      the fleet's founding roster
//! successions.json  every roster since, which the running node keeps up to date
//! addresses.json    where members last said that they can be called, and where they have answered
//! node.key          this member's secret key
//! next.key          the key that it takes once a motion names it
//! tokens.json       hashes of the API's tokens
//! starts.json       the node's last starts, on whichever `data/`
//! disks.json        which `data/` it last ran on, and last voted on
//! companions.json   the bridges and notifiers that have reported
//! signing.json      where the signing page is
//! traffic.json      what the link has carried this month
//! data/             all else that the running node writes
//! ```

mod interests;
mod lock;
mod names;
mod networks;
mod owner;
pub mod register;
mod sheet;
pub mod tokens;
pub mod trial;
mod typed_toml;

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Crypto, Genesis, Hash, PublicKey, RULES_OLDEST, SecretKey};
use tidewatch_host::files::{self, flush_folder_of};
use tidewatch_ledger::{Chain, Ledger, Succession};
use tidewatch_mesh::Caps;

pub use self::interests::{Farms, Interests, names_in_range};
pub use self::lock::Lock;
pub use self::networks::UplinkConfig;
pub use self::owner::become_owner;
pub use self::sheet::as_typed;
use crate::disk::{DECISION_LOG, DiskNote, Log, Retention, Room};

/// The folder that the package's service runs.
const PACKAGED: &str = "/var/lib/tidewatch";

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The IP address and UDP port at which other nodes reach this node. `0.0.0.0` and `[::]` mean any
    /// address, and so does an address that the machine lacks.
    pub peer: SocketAddr,
    /// The IP address and TCP port of the HTTP API and the console. Any address but loopback needs
    /// `tls` or `allow_plain_http`.
    pub api: SocketAddr,
    /// The node is a vessel: it dials other nodes, and answers no node that dials it.
    // Off, since most nodes are platforms, which others must dial. Turn it on where the address
    // moves or can't be reached: the node then needs no fixed one. The gain was not measured. See
    // journal/design/two-hops-by-design.md.
    #[serde(default)]
    pub vessel: bool,
    /// More addresses at which the node takes calls, beside those that it finds out by itself, such as
    /// a forwarded port. Each is a host name or an IP address, with a port.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub addresses: Vec<String>,
    /// The uplink is paid for by the byte, so the node keeps its traffic low.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub metered: bool,
    /// The members on this node's LANs use the same uplink, so one of them fetches for all.
    // Off, since a platform with a dish of its own should relay. Turn it on at each member behind
    // one router: eight then take little more than one. See journal/design/any-member-carries.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub shared: bool,
    /// This has no effect, since every lockout needs an isolation report. It is accepted because files
    /// that were written for release 0.3.0 may have it.
    #[serde(default, skip_serializing)]
    pub plants: Vec<String>,
    /// The network interfaces on which to look for other members. By default, every interface that does
    /// not lead to the fleet. `[]` turns the search off.
    pub lans: Option<Vec<String>>,
    /// The most that the node sends, in kbit/s. The node measures its link by itself, so set this only
    /// to keep the node from using more.
    // Off, since a cap wastes a link that improves. Set them on a link that is shared, or of about
    // 100 kbit/s: uncapped, a simulated node that started there overflowed it for 10 to 20 s, and a
    // ledger took twice the time that the link allows. See journal/design/measuring-the-link.md.
    pub up_kbit: Option<u64>,
    /// The most that the node receives, in kbit/s.
    pub down_kbit: Option<u64>,
    /// The monthly budget of traffic in GB, both ways together. While the forecast is over the budget,
    /// the node takes less telemetry. It is not a hard cap.
    // Off, since most links are not metered. Set it to the plan of one that is. See
    // journal/design/take-only-what-you-need.md.
    pub monthly_gb: Option<f64>,
    /// Lets the API listen beyond loopback with no TLS. Tokens then cross the network in the clear, so
    /// use it only on a network that is private already.
    // Off, since tokens would cross the network in the clear. It spares a certificate, so turn it
    // on only inside a tunnel or the like. The gain was not measured. It has no journal entry.
    #[serde(default)]
    pub allow_plain_http: bool,
    /// Serves the API over HTTPS, with the certificate and key in this table.
    // Off, since it needs a certificate, and loopback needs none. It hides tokens from the network,
    // so turn it on for any client on another machine. Its cost was not measured. It has no journal
    // entry.
    pub tls: Option<Tls>,
    /// How much history of observed state the node keeps.
    #[serde(default)]
    pub history: Retention,
    /// Whose telemetry the node takes live. Without this table, it takes every member's while its link
    /// can afford that.
    // Off, since the rest is then minutes old. It saves 35 to 88% of telemetry's bytes at 480,
    // so set it where those cost. See journal/design/take-only-what-you-need.md.
    pub interests: Option<Interests>,
    /// Names for sets of members, for use in `interests.farms`. Each key is a farm, and its value lists
    /// members or ranges of members, as in `north = ["p001..p030", "v001"]`.
    #[serde(default, skip_serializing_if = "Farms::is_empty")]
    pub farms: Farms,
    /// One table for each uplink, the best first, if the machine has several. Only the port of `peer`
    /// then counts, and `addresses`, `metered` and `shared` go in these tables.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub uplink: Vec<UplinkConfig>,
}

/// The API's PEM files, relative to the node's folder.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    /// The PEM file of the API's certificate, relative to the node's folder.
    pub certificate: PathBuf,
    /// The PEM file of the certificate's private key, relative to the node's folder.
    pub key: PathBuf,
}

impl Config {
    pub fn new(
        peer: SocketAddr,
        api: SocketAddr,
        vessel: bool,
        up_kbit: Option<u64>,
        down_kbit: Option<u64>,
    ) -> Config {
        let (allow_plain_http, tls, history, monthly_gb, interests, farms) = Default::default();
        let (addresses, metered, shared, lans, uplink) = Default::default();
        Config {
            peer,
            api,
            vessel,
            addresses,
            metered,
            shared,
            plants: Vec::new(),
            lans,
            uplink,
            up_kbit,
            down_kbit,
            allow_plain_http,
            tls,
            history,
            monthly_gb,
            interests,
            farms,
        }
    }

    pub fn interests(&self) -> Result<tidewatch_observed::Interests> {
        self.interests.as_ref().map_or(Ok(Default::default()), |it| it.resolve(&self.farms))
    }

    /// Of each uplink.
    pub fn caps(&self) -> Vec<Caps> {
        let named = Vec::from_iter(self.uplinks().iter().map(UplinkConfig::caps));
        named.repeat(1 + usize::from(self.has_default_route_as_standby()))
    }
}

#[derive(Debug, Clone)]
pub struct Folder {
    path: PathBuf,
}

impl Folder {
    pub fn new(path: impl Into<PathBuf>) -> Folder {
        Folder { path: path.into() }
    }

    /// Writes all but `data/`.
    pub fn create(&self, config: &Config, genesis: &Genesis, key: &SecretKey) -> Result<()> {
        fs::create_dir_all(&self.path)
            .with_context(|| format!("can't create {}", self.path.display()))?;
        self.write_config(config)?;
        files::write_json(&self.genesis_path(), genesis)?;
        write_key(&self.key_path(), key)
    }

    /// Creates `data/`, with word that `key` has signed nothing yet. Only a new key may say so.
    pub fn create_data(&self, genesis: &Genesis, key: &PublicKey) -> Result<()> {
        let data = self.data();
        fs::create_dir(&data)
            .and_then(|()| flush_folder_of(&data))
            .with_context(|| format!("can't create {}", data.display()))?;
        Ok(Log::claim(&data.join(DECISION_LOG), &[tidewatch_node::first_record(genesis, key)])?)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Tells it from any other folder on this machine, a copy of it included, by whatever path.
    pub fn mark(&self) -> Option<u32> {
        let it = fs::metadata(&self.path).ok()?;
        Some(crc32fast::hash([it.dev(), it.ino()].map(u64::to_le_bytes).as_flattened()))
    }

    pub fn config_path(&self) -> PathBuf {
        self.path.join("config.toml")
    }

    pub fn genesis_path(&self) -> PathBuf {
        self.path.join("genesis.json")
    }

    pub fn key_path(&self) -> PathBuf {
        self.path.join("node.key")
    }

    pub fn next_key_path(&self) -> PathBuf {
        self.path.join("next.key")
    }

    pub fn card_path(&self) -> PathBuf {
        self.path.join("card.json")
    }

    pub fn successions_path(&self) -> PathBuf {
        self.path.join("successions.json")
    }

    pub fn addresses_path(&self) -> PathBuf {
        self.path.join("addresses.json")
    }

    pub fn traffic_path(&self) -> PathBuf {
        self.path.join("traffic.json")
    }

    pub fn companions_path(&self) -> PathBuf {
        self.path.join("companions.json")
    }

    pub fn signing_origin_path(&self) -> PathBuf {
        self.path.join("signing.json")
    }

    pub fn starts_path(&self) -> PathBuf {
        self.path.join("starts.json")
    }

    pub fn disk_note(&self, fleet: Hash) -> DiskNote {
        DiskNote::read(self.path.join("disks.json"), fleet)
    }

    /// An empty log, which stands for the first until the node has a fleet to name in that.
    pub fn unused_key_path(&self) -> PathBuf {
        self.data().join("unused-key")
    }

    pub fn data(&self) -> PathBuf {
        self.path.join("data")
    }

    /// What to tell a person to type. Run by hand, the packaged node would not outlive a reboot.
    pub fn start_command(&self) -> String {
        match self.path == Path::new(PACKAGED) {
            true => "sudo systemctl enable --now tidewatch".into(),
            false => format!("tidewatch run --dir {}", self.path.display()),
        }
    }

    pub fn room(&self) -> Room {
        Room::at(&self.data())
    }

    pub fn config(&self) -> Result<Config> {
        let path = self.config_path();
        let text = files::read_lossy(&path).map_err(|error| match path.exists() {
            true => error,
            false => error.context("give a node's folder, as `tidewatch fleet init` writes them"),
        })?;
        let config: Config =
            typed_toml::parse(&text).map_err(|error| anyhow!("{}, {error}", path.display()))?;
        config.check_networks().with_context(|| path.display().to_string())?;
        config.check_names().with_context(|| path.display().to_string())?;
        ensure!(
            config.monthly_gb.is_none_or(|it| it > 0.0 && it.is_finite()),
            "{}: monthly_gb is a budget, so set it above zero or leave it out",
            path.display()
        );
        config.interests().with_context(|| path.display().to_string())?;
        Ok(config)
    }

    pub fn write_config(&self, config: &Config) -> Result<()> {
        files::write(&self.config_path(), &toml::to_string(config)?)
    }

    pub fn genesis(&self) -> Result<Genesis> {
        read_genesis(&self.genesis_path())
    }

    pub fn successions(&self) -> Result<Vec<Succession>> {
        let path = self.successions_path();
        if path.try_exists().is_ok_and(|exists| !exists) {
            return Ok(Vec::new());
        }
        files::read_json(&path, "a chain of rosters. Delete it, and run `tidewatch join --via`")
    }

    /// Checked from `genesis`.
    pub fn chain(&self, genesis: &Genesis) -> Result<Chain> {
        let (mut chain, path) = (Chain::found(genesis), self.successions_path());
        chain
            .extend(&Crypto::new(genesis.fleet()), self.successions()?)
            .with_context(|| format!("{} is damaged; delete it", path.display()))?;
        Ok(chain)
    }

    /// Never replaces a longer one, which another thread may have saved meanwhile.
    pub fn save_chain(&self, chain: &Chain) -> Result<()> {
        static SAVING: Mutex<()> = Mutex::new(());
        let _turn = SAVING.lock();
        match self.successions() {
            Ok(saved) if saved.len() > chain.successions().len() => Ok(()),
            _ => files::write_json(&self.successions_path(), &chain.successions()),
        }
    }

    pub fn key(&self) -> Result<SecretKey> {
        read_key(&self.key_path())
    }
}

pub fn read_genesis(path: &Path) -> Result<Genesis> {
    let what = "a fleet's genesis file";
    let fields: serde_json::Value = files::read_json(path, what)?;
    ensure!(
        fields.get("members").is_none() || fields.get("rules").is_some(),
        "{} is of a fleet that was founded before releases could be upgraded, and no later one can \
         run it. Nothing was changed. Go on with the program that founded it, or found a new fleet",
        path.display()
    );
    let genesis: Genesis = files::read_json(path, what)?;
    ensure!(
        genesis.rules >= RULES_OLDEST,
        "{} is of a fleet that was founded under rules {}, which this release no longer has. Nothing \
         was changed. The program that founded it can still read its order and check its proofs. \
         upgrades.md says how to move to a new fleet",
        path.display(),
        genesis.rules
    );
    let not_genesis = || format!("{} is not {what}", path.display());
    genesis.roster().validate().with_context(not_genesis)?;
    Ledger::try_found(&genesis).with_context(not_genesis)?;
    Ok(genesis)
}

pub fn read_key(path: &Path) -> Result<SecretKey> {
    let mut seed = [0; 32];
    hex::decode_to_slice(files::read(path)?.trim(), &mut seed)
        .map_err(|_| anyhow!("{} is not a secret key, which is 64 hex digits", path.display()))?;
    Ok(SecretKey::from_seed(seed))
}

pub fn write_key(path: &Path, key: &SecretKey) -> Result<()> {
    files::create_secret(path, &format!("{}\n", hex::encode(key.seed())))
}
