//! All that passes between a node and the world.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Hash, MemberId, MemberSet, PublicKey};
use tidewatch_ledger::{Chain, Entry};
use tidewatch_mesh::{Lane, Notice, Owed, Path, Reading, SavedAddresses};
use tidewatch_observed::{Briefing, Report};

use crate::archive;

/// Working in ticks lets signatures be checked in batches and messages share packets. Each finds
/// the processor's caches cold, so ticks half as long cost a sixth more CPU.
pub const TICK: Duration = Duration::from_millis(40);

/// What fits one QUIC datagram on any path.
pub const DATAGRAM_BYTES_MAX: usize = 1100;

pub const MESSAGE_BYTES_MAX: usize = 256 * 1024;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Input {
    /// Due every [`TICK`], after all other input, and at once after a flush.
    Tick,
    Connected {
        peer: MemberId,
        dialed: bool,
        path: Path,
    },
    /// Neither a link nor a dial to this member is left.
    Disconnected(MemberId),
    /// A dial on this path failed, because whoever answered claimed this other key.
    Unrecognised(PublicKey, Path),
    /// Follows the `Connected` of a [visitor](crate::sync::is_visitor), with the key that it proved.
    Proved(MemberId, PublicKey),
    /// Follows the `Connected` of a peer that runs release 0.3.0, and can't read newer kinds of message.
    SpeaksWire10(MemberId),
    Received {
        peer: MemberId,
        bytes: Vec<u8>,
    },
    Measured {
        peer: MemberId,
        round_trip: Duration,
    },
    Network(Notice),
    Archive(archive::Report),
    /// The whole link, before each tick.
    Gauged(Box<Reading>),
    /// The peers that are sent a packet after this tick in any case, such as an acknowledgement.
    Departing(MemberSet),
    Flushed(Ticket),
    FlushFailed(String),
    /// The answer to an [`Effect::Brief`].
    Report(Box<Report>),
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Effect {
    /// With no `key`, whoever answers is taken for `peer`. It goes beside any link, and any dials on
    /// other paths. The first to finish replaces them all.
    Dial {
        peer: MemberId,
        key: Option<PublicKey>,
        path: Path,
    },
    /// A host name, to be answered by [`Notice::Resolved`].
    Resolve(String),
    /// To be kept with the node's key, and given back as [`Notice::Remembered`]. Losing them costs time.
    SaveAddresses(SavedAddresses),
    HangUp(MemberId),
    Send {
        peer: MemberId,
        lane: Lane,
        bytes: Vec<u8>,
    },
    /// For the transport's shaper, in place of the last.
    Expect(Owed),
    /// Adds a record to the decision log.
    Append(Vec<u8>),
    /// Flushes the store, then replaces the whole decision log in one atomic step.
    Rewrite(Vec<Vec<u8>>),
    /// To be answered once every earlier `Append` and `Rewrite` would survive a power cut.
    Flush(Ticket),
    /// To be kept with the node's key, where a lost disk does not lose it, before any later `Append`.
    SaveChain(Chain),
    /// To be run in order, and before any later `Rewrite`.
    Archive(archive::Task),
    /// This proposal is flushed, and may be acknowledged.
    Saved(Hash),
    Ordered(Arc<Entry>),
    /// For the replica of observed state, which takes its turn on another thread. No other comes
    /// until its [`Input::Report`], which may take any time.
    Brief(Box<Briefing>),
    /// The node can't go on without risking a wrong answer.
    Stop(String),
}

/// Tickets rise, and a flush covers all before it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// The first byte of each key in the [`Store`] whose value no peer could give back.
pub const IRREPLACEABLE: u8 = b'k';
/// The first bytes of the keys that nothing depends on: past signatures, and how many are kept.
pub const EXPENDABLE: [u8; 2] = *b"yz";

/// A sorted key-value store, durable by the next [`Effect::Rewrite`] at the latest.
/// A damaged value reads as missing.
pub trait Store: Send {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>>;
    /// An empty value stands for none, so the store may forget its key.
    fn put(&mut self, key: &[u8], value: &[u8]);
    /// The first `limit` pairs with `from <= key < to`.
    fn scan(&self, from: &[u8], to: &[u8], limit: usize) -> Vec<(Vec<u8>, Vec<u8>)>;

    /// Grows whenever the store notices that something which was put may have read as missing.
    fn mishaps(&self) -> u64 {
        0
    }

    /// What is left on the disk that it lies on.
    fn free_bytes(&self) -> u64 {
        u64::MAX
    }
}

/// For a node that need not outlast its process.
impl Store for BTreeMap<Vec<u8>, Vec<u8>> {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        BTreeMap::get(self, key).cloned()
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.insert(key.into(), value.into());
    }

    fn scan(&self, from: &[u8], to: &[u8], limit: usize) -> Vec<(Vec<u8>, Vec<u8>)> {
        let pairs = self.range(from.to_vec()..).take_while(|(key, _)| key.as_slice() < to);
        pairs.take(limit).map(|(key, value)| (key.clone(), value.clone())).collect()
    }
}
