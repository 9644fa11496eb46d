//! Ageing: data folders as a long cut would have left them, made in a minute or two.
//!
//! The past has an hour in which the fleet was whole, and then the cut, which lasts until the
//! moment of founding. Every proposal, certificate and batch in it is signed with the members' own
//! keys, judged by the real ledger and written by the real storage code. Only the voting is left
//! out: each side's log starts at a certified change of roster, where a DAG starts afresh anyway.
//!
//! It is a function of the fleet's folder and the scenario. So each machine ages its own nodes,
//! and all of them come to the same past.

mod decisions;
mod updates;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Crypto, Genesis, MemberId, SecretKey, Timestamp};
use tidewatch_storage::folder::trial::Manifest;
use tidewatch_storage::folder::{self, Folder};

/// A counter that every batch of the past adds one to.
pub(crate) const BATCHES_KEY: &str = "fleet/past/batches";
/// Of the turbines that the past leaves locked out.
pub(crate) const TURBINE_PREFIX: &str = "past-";

const WHOLE_FOR: Duration = Duration::from_secs(3600);
const DECISIONS_WHILE_WHOLE: u64 = 12_000;

/// What happened during the cut.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Absence {
    pub hours: u64,
    /// Made by the nodes that stayed connected.
    pub decisions: u64,
    pub roster_changes: u64,
    /// Signed batches of observed updates, by all the dark nodes together.
    pub dark_batches: u64,
    /// The other side's. The dark nodes fetch only what these add up to, so a few hours' suffice.
    pub other_batches: u64,
    /// Proposals that are pending at each dark node.
    pub backlog_each: u64,
}

impl Default for Absence {
    fn default() -> Self {
        Self {
            hours: 72,
            decisions: 864_000,
            roster_changes: 12,
            dark_batches: 5_000_000,
            other_batches: 200_000,
            backlog_each: 40,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Past {
    pub nodes: usize,
    /// The nodes that were cut off, and still are when a run begins.
    pub dark: Vec<usize>,
    pub absence: Absence,
}

/// The members and stewards, who act the past out.
struct Signers {
    genesis: Genesis,
    crypto: Crypto,
    keys: Vec<SecretKey>,
    stewards: Vec<SecretKey>,
    began: Timestamp,
    cut: Timestamp,
}

/// The members on one side of the cut, and the data folders of those that are to be aged here.
struct Side {
    members: Vec<MemberId>,
    here: Vec<(MemberId, PathBuf)>,
}

impl Past {
    /// The length of the order on the side that stayed connected.
    pub fn position(&self) -> u64 {
        DECISIONS_WHILE_WHOLE + self.absence.decisions
    }

    /// What [`BATCHES_KEY`] reads on a node that holds every author's part of the past.
    pub fn batches(&self) -> u64 {
        self.nodes as u64 + self.absence.dark_batches + self.absence.other_batches
    }

    /// The reasons given with a dark node's backlog, by which its entries are known.
    pub fn backlog_tags(&self, node: usize) -> impl Iterator<Item = String> {
        (0..self.absence.backlog_each).map(move |number| format!("backlog-{node}-{number}"))
    }

    /// Of the proposal that got out just before the cut. Its node never heard the verdict.
    pub fn parting_tag(node: usize) -> String {
        format!("parting-{node}")
    }

    /// Replaces the data of the nodes that are `here`, in the trial fleet at `dir`.
    pub fn write(&self, dir: &Path, here: impl Fn(usize) -> bool) -> Result<()> {
        let (began, manifest) = (Instant::now(), Manifest::read(dir)?);
        ensure!(3 * self.dark.len() < self.nodes, "with so many dark, the rest could not decide");
        let folders: Vec<_> =
            manifest.nodes.iter().map(|it| Folder::new(dir.join(&it.dir))).collect();
        let genesis = folder::read_genesis(&dir.join(&manifest.genesis))?;
        let cut = Timestamp(genesis.founded.0 - self.absence.hours * 3_600_000);
        let stewards = manifest.stewards.iter().map(|key| folder::read_key(&dir.join(key)));
        let signers = Signers {
            crypto: Crypto::new(genesis.fleet()),
            keys: folders.iter().map(Folder::key).collect::<Result<_>>()?,
            stewards: stewards.collect::<Result<_>>()?,
            began: Timestamp(cut.0 - WHOLE_FOR.as_millis() as u64),
            cut,
            genesis,
        };
        let [dark, others] = [true, false].map(|is_dark| {
            let nodes = (0..self.nodes).filter(|node| self.dark.contains(node) == is_dark);
            let place = |node: usize| (MemberId(node as u16), folders[node].data());
            Side {
                members: nodes.clone().map(|node| MemberId(node as u16)).collect(),
                here: nodes.filter(|&node| here(node)).map(place).collect(),
            }
        });
        for (_, data) in dark.here.iter().chain(&others.here) {
            fs::remove_dir_all(data).and_then(|()| fs::create_dir(data))?;
        }
        eprintln!("Ageing {} dark nodes and {} others.", dark.here.len(), others.here.len());
        let tell = |what: &str| eprintln!("{:5.0} s  {what}", began.elapsed().as_secs_f64());
        std::thread::scope(|scope| {
            let observed = scope.spawn(|| {
                updates::write(self, &signers, &dark, &others)
                    .map(|()| tell(&format!("signed {} observed batches", self.batches())))
            });
            let ledger = decisions::write(self, &signers, &dark, &others)?;
            let (position, epoch, hash) =
                (ledger.position(), ledger.roster().epoch, ledger.order_hash());
            tell(&format!("ordered {position} decisions, to epoch {epoch} and hash {hash}"));
            observed.join().expect("signing does not panic")
        })?;
        // Otherwise the nodes' first flushes would wait behind all of this.
        Ok(rustix::fs::syncfs(fs::File::open(dir)?)?)
    }
}

impl Signers {
    fn key(&self, member: MemberId) -> &SecretKey {
        &self.keys[member.index()]
    }

    /// The moment at which `done` of `all` evenly spaced things have happened during the cut.
    fn during_cut(&self, done: u64, all: u64) -> Timestamp {
        let span = self.genesis.founded.since(self.cut);
        self.cut.after(span.mul_f64(done as f64 / all.max(1) as f64))
    }
}

/// `whole` dealt out evenly, as the share of the one at `index`.
fn share(whole: u64, among: usize, index: usize) -> u64 {
    whole / among as u64 + u64::from((index as u64) < whole % among as u64)
}
