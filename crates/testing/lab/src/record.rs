//! All that a run's clients sent and got back, and all that was done to the fleet meanwhile.
//!
//! It holds observations and no conclusions, so it can be checked again later. Nodes are known
//! by their place in `names`.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::net::Ipv4Addr;
use std::path::Path;

use anyhow::{Context, Result};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::Seconds;
use crate::fault::Fault;
use crate::gateway::Gateway;
use crate::lag::Lag;
use crate::meter::Meter;
use crate::net::{EmulatorTally, Profile};
use crate::past::Past;
use crate::scenario::{Network, Phase};
use crate::traffic::Kbit;

/// A few rounds, and the time between two looks at a node.
const LEFTOVER_LAG_MAX: Seconds = 10.0;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Record {
    pub scenario: String,
    pub link: Profile,
    #[serde(default)]
    pub gateway: Gateway,
    pub seed: u64,
    /// People sign every decision.
    #[serde(default)]
    pub register: bool,
    pub names: Vec<String>,
    /// In rising order.
    #[serde(default)]
    pub vessels: Vec<usize>,
    /// The nodes that are to follow by certificates, and so are never live.
    #[serde(default)]
    pub followers: Vec<usize>,
    /// The traffic that no half minute may exceed.
    pub budget_kbit: Option<Kbit>,
    pub past: Option<Past>,
    pub network: Option<Network>,
    pub phases: Vec<Phase>,
    pub changes: Vec<Change>,
    /// How long it took, from the first process's start, until every node was live.
    pub founding: Option<Seconds>,
    pub ended: Seconds,

    pub proposals: Vec<Proposal>,
    #[serde(default)]
    pub boardings: Vec<Boarding>,
    /// The reasons of the locks that came with a request for a permit. Those are not among the proposals.
    #[serde(default)]
    pub boarding_tags: Vec<String>,
    /// Every different thing that any node has shown at any position.
    pub entries: Vec<Entry>,
    pub readings: Vec<Reading>,
    pub statuses: Vec<Sample<Status>>,
    pub lockouts: Vec<Sample<Lockouts>>,
    /// The plain reads among those, and the ones that were refused: whether each was answered.
    #[serde(default)]
    pub plain_reads: Vec<Sample<bool>>,

    pub keys: Vec<String>,
    pub batches: Vec<Batch>,
    pub probes: Vec<Probe>,
    pub farms: Option<crate::farms::Farms>,
    /// At nodes that take the author on a period, each with whether the node said so.
    #[serde(default)]
    pub periodic_probes: Vec<(Probe, bool)>,
    /// When each node first held all the observed state of the past.
    #[serde(default)]
    pub counted_the_past: Vec<(usize, Seconds)>,

    pub closing: Closing,
    /// Nodes that ended by themselves, and answers that the interface does not allow.
    pub surprises: Vec<String>,

    /// One for each machine that ran nodes.
    pub machines: Vec<Machine>,
    /// Machines that ran nodes, but gave no account of them.
    #[serde(default)]
    pub unheard_hosts: Vec<Ipv4Addr>,
    pub load_lag: Lag,
    /// How late the clients' tasks were woken, which delays all that they see.
    pub watch_lag: Lag,
}

/// A fault takes effect at some time between `begun` and `done`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    pub begun: Seconds,
    pub done: Seconds,
    pub fault: Fault,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Decision {
    Lockout {
        turbine: String,
    },
    Dispatch {
        lockout: String,
        crew: String,
    },
    LockoutAndDispatch {
        turbine: String,
        crew: String,
    },
    Clear {
        dispatch: String,
    },
    Release {
        lockout: String,
    },
    LockOn {
        lockout: String,
        person: String,
    },
    LockOff {
        lock: String,
    },
    /// Admissions, expulsions and the like, which the lab does not propose.
    #[serde(other)]
    Other,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub node: usize,
    pub decision: Decision,
    /// Sent as its reason and its idempotency key, so it can be found even if it had no answer.
    pub tag: String,
    pub scheduled: Seconds,
    pub answer: Option<(Seconds, Answer)>,
    /// When its own node told the waiting client its outcome, as an index into `entries`.
    pub settled: Option<(Seconds, usize)>,
}

/// One stage of a boarding, which was asked for at `node`. Its lockout and dispatch are among the proposals.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Boarding {
    pub node: usize,
    pub stage: Stage,
    pub begun: Seconds,
    pub done: Option<Seconds>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    Word,
    Permit,
    PermitElsewhere,
    /// From a crew's first request to a permit that names its technician.
    Whole,
    /// From saying so until no connected node says safe.
    NotIsolated,
}

impl Stage {
    /// Those of the scenario's `boarded` platforms.
    pub const ALL: [Self; 3] = [Self::Word, Self::Permit, Self::PermitElsewhere];

    pub fn name(self) -> &'static str {
        match self {
            Self::Word => "the platform's word",
            Self::Permit => "a permit",
            Self::PermitElsewhere => "a permit at another node",
            Self::Whole => "a permit in hand",
            Self::NotIsolated => "no node saying safe",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Saved { id: String },
    Conflict { code: String },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Final,
    Refused,
}

/// One place in the order, as the API shows it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub id: String,
    pub position: u64,
    pub author: String,
    #[serde(default)]
    pub signed_by: Vec<String>,
    #[serde(flatten)]
    pub decision: Decision,
    pub status: Outcome,
    pub code: Option<String>,
    pub reason: Option<String>,
    /// Whom an expulsion is about, as a list with commas.
    pub member: Option<String>,
    pub made: Timestamp,
    pub agreed_time: Timestamp,
    pub expires_at: Option<Timestamp>,
}

/// One stream of one node's order: when each entry came, and its index into `entries`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reading {
    pub node: usize,
    pub after: u64,
    pub seen: Vec<(Seconds, usize)>,
}

/// An answer that was true at some time between `asked` and `answered`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample<T> {
    pub node: usize,
    pub asked: Seconds,
    pub answered: Seconds,
    pub answer: T,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    CatchingUp,
    Live,
    Isolated,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub state: State,
    pub position: u64,
    pub order_hash: String,
    #[serde(default)]
    pub observed_digest: String,
    /// How many authors it is fetching.
    #[serde(default)]
    pub observed_behind: usize,
    pub peers: u32,
    /// In its last whole round.
    #[serde(default)]
    pub bodies: u32,
    /// Its own proposals.
    #[serde(default)]
    pub pending: usize,
    #[serde(default)]
    pub behind: Behind,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Behind {
    pub history_entries: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lockouts {
    pub current: bool,
    pub position: u64,
    pub lockouts: Vec<Lockout>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lockout {
    pub id: String,
    pub turbine: String,
    pub holder: String,
    pub dispatch: Option<Dispatch>,
    #[serde(default)]
    pub locks: Vec<Lock>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lock {
    pub id: String,
    pub person: String,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Dispatch {
    pub id: String,
    pub crew: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub node: usize,
    pub scheduled: Seconds,
    pub fate: Fate,
    /// Each with the index of its key in `keys`.
    pub updates: Vec<(u32, Update)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    Saved(Seconds),
    /// Never delivered, or answered with a 4xx. None of it may apply.
    Refused,
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Update {
    Set(f64),
    /// Always above zero.
    Add(i64),
    /// No element is inserted twice.
    Insert(u32),
    Remove(u32),
}

/// When a batch, by its index in `batches`, was found at another node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    pub batch: usize,
    pub observer: usize,
    pub seen: Option<Seconds>,
    /// The observer was watched from the moment of sending, so this tells the batch's age.
    pub timed: bool,
}

impl Probe {
    /// A batch that has not arrived by then is a miss.
    pub const PATIENCE: Seconds = 60.0;
}

/// What the honest nodes said once load had stopped and faults were undone.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Closing {
    #[serde(default)]
    pub at: Seconds,
    /// How long they took to agree, if they did.
    pub settled_in: Option<Seconds>,
    pub statuses: Vec<(usize, Option<Status>)>,
    /// The whole observed state of a few.
    pub observed: Vec<(usize, Vec<Observed>)>,
    /// The members without weight, at each node.
    pub voteless: Vec<(usize, Vec<String>)>,
    /// Members against whom a proof is on offer, and whether it verifies offline.
    pub accused: Vec<(String, bool)>,
    /// A few final decisions, and whether their proofs verify offline.
    pub finality_proofs: Vec<(String, bool)>,
    /// Nodes that were dark, positions from that time, and whether they showed and proved them.
    #[serde(default)]
    pub old_entries: Vec<(usize, u64, bool)>,
}

impl Closing {
    /// The nodes that ended with each digest of observed state, the commonest first.
    pub fn by_digest(&self) -> Vec<Vec<usize>> {
        let mut holders = std::collections::BTreeMap::<_, Vec<_>>::new();
        for (node, status) in &self.statuses {
            if let Some(status) = status {
                holders.entry(&status.observed_digest).or_default().push(*node);
            }
        }
        let mut holders = Vec::from_iter(holders.into_values());
        holders.sort_by_key(|it| std::cmp::Reverse(it.len()));
        holders
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Observed {
    pub key: String,
    pub value: serde_json::Value,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Machine {
    pub meters: Vec<Meter>,
    pub emulator: EmulatorTally,
}

impl Record {
    pub fn read(path: &Path) -> Result<Self> {
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
        read().with_context(|| format!("cannot read the record {}", path.display()))
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        let mut file = BufWriter::new(File::create(path)?);
        serde_json::to_writer(&mut file, self)?;
        Ok(file.flush()?)
    }

    /// How long the order was before the run. Only what follows is read and checked in full.
    pub fn base(&self) -> u64 {
        self.past.as_ref().map_or(0, Past::position)
    }

    /// How far every node must have got for the fleet to agree at that time. That is to the end
    /// of the order, unless it is still growing by what `liars` left behind, which can take many
    /// minutes. Of those entries a node may lack only the very latest.
    pub fn awaited(&self, at: Seconds, liars: &BTreeSet<usize>) -> u64 {
        let readings = self.readings.iter().filter(|reading| !liars.contains(&reading.node));
        let names: BTreeSet<_> = liars.iter().map(|&liar| &self.names[liar]).collect();
        let last_awaited = |reading: &Reading| {
            let mut seen = reading.seen.iter().rev().map(|&(seen, it)| (seen, &self.entries[it]));
            seen.find(|(seen, entry)| {
                seen + LEFTOVER_LAG_MAX <= at || !names.contains(&entry.author)
            })
            .map(|(_, entry)| entry.position)
        };
        readings.filter_map(last_awaited).max().unwrap_or(self.base())
    }
}

impl Proposal {
    pub fn conflicted(&self) -> bool {
        matches!(self.answer, Some((_, Answer::Conflict { .. })))
    }

    /// When its node said that it was saved, and its id.
    pub fn saved(&self) -> Option<(Seconds, &str)> {
        match &self.answer {
            Some((at, Answer::Saved { id })) => Some((*at, id)),
            _ => None,
        }
    }
}
