//! The decision log: what a node needs to come back from a crash without signing twice.
//!
//! It starts at a certified checkpoint and holds every event that was taken since, in that order. So
//! when a node's own event is flushed, all that it rests on is too. The last quorum, and any winner
//! that was ever final somewhere, can be found again after the whole fleet has lost power.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Epoch, Genesis, Hash, Member, MemberId, PublicKey, codec};
use tidewatch_ledger::{Certificate, CertificateError, Ledger, Proposal};
use tidewatch_order::Fences;

use crate::presence::Changes;
use crate::provenance::{Findings, LastDisks, Provenance};
use crate::rounds::Events;
use crate::{Effect, Ticket};

/// A rewrite costs a ledger and a dozen rounds, so it waits until it frees several times that.
const GROWTH_BYTES_MIN: usize = 1024 * 1024;
const GROWTH_FACTOR: usize = 6;
/// Every log grows alike, and a rewrite holds up the next event. So members take turns, and
/// those that rewrite at one checkpoint are too few for a round to wait for.
const TURNS: usize = 16;
/// What nothing waits for goes with the next event's flush, if that comes within this long.
const UNFLUSHED_MAX: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Record {
    /// Always first. A log with nothing else says that this key has signed nothing.
    Opening {
        fleet: Hash,
        key: PublicKey,
    },
    Base(Box<Certificate>, Arc<Ledger>),
    /// All that this node had signed is below them. Its events that follow raise them.
    Fences {
        fences: Fences,
        /// The disk is known to be empty, old or damaged, so it may have signed more.
        is_suspect: bool,
    },
    Events(Events),
    /// For a checkpoint that the events so far lead to.
    Certified(Box<Certificate>),
    Proposed {
        proposal: Arc<Proposal>,
        idempotency_key: Option<String>,
    },
    /// The events so far have led the ledger to this epoch.
    Entered(Epoch),
    /// The fleet certified another ledger at this position. Nothing on this disk is to be believed.
    Diverged(u64),
    /// Another member's, which was pending here. Its author may be lost, and this be the only copy.
    Held(Arc<Proposal>),
    /// Which disk this is, and how far it is trusted. With none, it is its member's first.
    Provenance(Provenance),
    /// The evidence on which this node stands by its turbines. With none, it stands by none.
    Coverages(Changes),
}

#[derive(Debug, Clone, Default)]
pub struct Recovered {
    /// None at all means a lost disk.
    pub records: Vec<Vec<u8>>,
    /// The log is a copy, or was damaged before its tail. It must be reported so at every start
    /// until the node has rewritten it.
    pub suspect: bool,
    /// The log is whole, but can't show that it is the very file that was written.
    pub is_whole_copy: bool,
    /// As [`Node::last_disks`](crate::Node::last_disks) last gave it, on whichever disk.
    pub last_disks: Option<LastDisks>,
    /// Nothing outside `data/` shows that a node has ever run in this folder.
    pub is_first_start: bool,
    /// The machine's, at the moment of this start.
    pub boot: crate::Boot,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(
        "the data folder belongs to fleet {on_disk}, but the genesis file names fleet {configured}. \
         Nothing was changed or signed. Restore the right genesis file, or use another folder."
    )]
    WrongFleet { on_disk: Hash, configured: Hash },
    #[error(
        "the data folder belongs to the node with key {0}, which is not this one. \
         Nothing was changed or signed. Restore the right key, or use another folder."
    )]
    WrongKey(PublicKey),
    #[error(
        "key {0} belongs to no member of this fleet. Once it is admitted, run `tidewatch join`."
    )]
    NotAMember(PublicKey),
    #[error(
        "the key in this folder was {0}'s, and has been replaced since. Put back the folder that has its \
         present key. If that is lost, run `tidewatch new key`, have the stewards pass `rotate {0}`, and \
         copy in a successions.json from after that."
    )]
    KeyReplaced(String),
    #[error("the chain of rosters from joining does not hold ({0}). Run `tidewatch join` again.")]
    BadChain(#[from] CertificateError),
    #[error(
        "this node's ledger differs from the one that the fleet certified at position {0}. It has \
         stopped, so that it gives no wrong answer. Move its data folder aside for study, and start \
         it on an empty one."
    )]
    Diverged(u64),
}

impl StartError {
    /// For a key that no member has in this roster.
    pub fn unlisted(key: PublicKey, roster: &tidewatch_fleet::Roster) -> StartError {
        let holder = roster.members.iter().find(|it| it.has_held(&key));
        holder.map_or(StartError::NotAMember(key), |it| StartError::KeyReplaced(it.name.clone()))
    }
}

pub fn first_record(genesis: &Genesis, key: &PublicKey) -> Vec<u8> {
    codec::encode(&Record::opening(genesis.fleet(), *key))
}

impl Record {
    pub(crate) fn opening(fleet: Hash, key: PublicKey) -> Record {
        Record::Opening { fleet, key }
    }
}

impl Recovered {
    /// The readable records, and the verdict on their disk. `drawn` is fresh at every start.
    pub(crate) fn read(
        self,
        fleet: Hash,
        me: &Member,
        drawn: Hash,
    ) -> Result<(Vec<Record>, Provenance), StartError> {
        let records: Vec<Record> =
            self.records.iter().filter_map(|bytes| codec::decode(bytes).ok()).collect();
        let whole = match records.first() {
            Some(&Record::Opening { fleet: on_disk, .. }) if on_disk != fleet => {
                return Err(StartError::WrongFleet { on_disk, configured: fleet });
            }
            Some(&Record::Opening { key: on_disk, .. }) if !me.has_held(&on_disk) => {
                return Err(StartError::WrongKey(on_disk));
            }
            Some(Record::Opening { .. }) => records.len() == self.records.len(),
            _ => false,
        };
        if let Some(&Record::Diverged(position)) =
            records.iter().find(|it| matches!(it, Record::Diverged(_)))
        {
            return Err(StartError::Diverged(position));
        }
        let found = Findings {
            is_suspect: self.suspect || !whole,
            is_whole_copy: self.is_whole_copy && whole,
            has_former_key: !me.former_keys.is_empty(),
            is_an_old_machines: self.is_first_start
                && matches!(records[..], [Record::Opening { key, .. }, ..] if key != me.key),
            last: self.last_disks,
        };
        let name = u64::from_le_bytes(std::array::from_fn(|at| drawn.0[at]));
        let disk = Provenance::judge(&records, found, name);
        Ok((records, disk))
    }
}

#[derive(Default)]
pub(crate) struct Log {
    /// What was found at the start can't be built on, and must be rewritten before all else.
    pub unsound: bool,
    issued: Ticket,
    flushed: Ticket,
    /// The last epoch that this start has entered in the log, and the flush that followed.
    entered: (Epoch, Ticket),
    flush_due: Option<Duration>,
    /// The flushes that save the last change of the coverage records, and the last that brought a
    /// doubt.
    coverages_at: Ticket,
    doubts_at: Ticket,
    /// The last position that a flush was asked for, or that the log began with.
    pub position: u64,
    base_bytes: usize,
    added_bytes: usize,
    /// Why a flush failed. From then on nothing is acknowledged or signed.
    pub failure: Option<String>,
    /// The ledger's position when it first did. A refounding would find nothing later on this disk.
    pub failed_at: Option<u64>,
    /// It holds a [`Record::Diverged`], which no rewrite may take out.
    has_diverged: bool,
}

impl Log {
    pub fn found(bytes: usize, unsound: bool) -> Log {
        Log { added_bytes: bytes, unsound, ..Log::default() }
    }

    pub fn append(&mut self, record: &Record, out: &mut Vec<Effect>) {
        let bytes = codec::encode(record);
        self.added_bytes += bytes.len();
        out.push(Effect::Append(bytes));
    }

    pub fn flush(&mut self, out: &mut Vec<Effect>) -> Ticket {
        self.flush_due = None;
        self.issued.0 += 1;
        out.push(Effect::Flush(self.issued));
        self.issued
    }

    /// Sees that what has become final is soon flushed. A node that signs no event has no other cause to,
    /// and may be all that a refounding has.
    pub fn reach(&mut self, now: Duration, position: u64) {
        if position > std::mem::replace(&mut self.position, position) && self.failure.is_none() {
            self.flush_due.get_or_insert(now + UNFLUSHED_MAX);
        }
    }

    /// Appends others' proposals, and sees that they are soon flushed. To be called every tick.
    pub fn hold(
        &mut self,
        now: Duration,
        proposals: impl Iterator<Item = Arc<Proposal>>,
        out: &mut Vec<Effect>,
    ) {
        for proposal in proposals {
            self.append(&Record::Held(proposal), out);
            self.flush_due.get_or_insert(now + UNFLUSHED_MAX);
        }
        if self.flush_due.is_some_and(|due| now >= due) {
            self.flush(out);
        }
    }

    /// Appends changes of the coverage records. They go with the next flush, or
    /// [`Log::flush_coverages`].
    pub fn coverage(&mut self, changes: Changes, has_doubt: bool, out: &mut Vec<Effect>) {
        self.append(&Record::Coverages(changes), out);
        self.coverages_at = Ticket(self.issued.0 + 1);
        self.doubts_at = if has_doubt { self.coverages_at } else { self.doubts_at };
    }

    pub fn flush_coverages(&mut self, out: &mut Vec<Effect>) {
        if self.issued < self.coverages_at && self.failure.is_none() {
            self.flush(out);
        }
    }

    /// Whether every doubt that was appended would survive a power cut.
    pub fn has_doubts(&self) -> bool {
        self.flushed >= self.doubts_at
    }

    pub fn flushed(&mut self, ticket: Ticket) {
        self.flushed = self.flushed.max(ticket);
    }

    pub fn enter(&mut self, epoch: Epoch, out: &mut Vec<Effect>) {
        if epoch > self.entered.0 {
            self.append(&Record::Entered(epoch), out);
            self.entered = (epoch, self.flush(out));
        }
    }

    /// Whether the way to `epoch` would survive a power cut.
    pub fn has_entered(&self, epoch: Epoch) -> bool {
        self.entered.0 >= epoch && self.flushed >= self.entered.1
    }

    /// Stops the node, for good: a service manager would otherwise start it on the same ledger.
    pub fn diverge(&mut self, position: u64, out: &mut Vec<Effect>) {
        self.has_diverged = true;
        self.append(&Record::Diverged(position), out);
        self.flush(out);
        out.push(Effect::Stop(StartError::Diverged(position).to_string()));
    }

    pub fn is_overgrown(&self, me: MemberId) -> bool {
        let growth = GROWTH_BYTES_MIN.max(self.base_bytes * GROWTH_FACTOR);
        self.added_bytes > growth / 2 + growth * (me.index() % TURNS) / TURNS
    }

    pub fn rewrite(&mut self, records: &[Record], out: &mut Vec<Effect>) {
        if self.has_diverged {
            return;
        }
        let records: Vec<_> = records.iter().map(codec::encode).collect();
        self.unsound = false;
        (self.base_bytes, self.added_bytes) = (records.iter().map(Vec::len).sum(), 0);
        out.push(Effect::Rewrite(records));
    }
}
