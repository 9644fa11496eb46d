//! Sums for a height that this node has no place for: one long past, far ahead, or no checkpoint.
//!
//! They count for nothing, but they can convict. So each neighbour's last few are held, and compared
//! with each other and with what the node checks later. The past ones go to the archive too. A node
//! that is behind is sent little else, so none is checked until it seems to show a fork.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewatch_fleet::{Height, MemberId, Sum, codec};

/// Of one neighbour. That has room for two of the longest.
const HELD_MAX: usize = 32;
const HELD_BYTES_MAX: usize = 96 * 1024;
/// Of one message: all that a node recalls after a cut.
const SUMS_MAX: usize = 256;
/// What is done for a neighbour is paid for in time, of which it may owe this much.
const DEBT_MAX: Duration = Duration::from_secs(30);
const PER_READ: Duration = Duration::from_millis(250);
const PER_SUM: Duration = Duration::from_millis(20);
const PER_BYTE: Duration = Duration::from_micros(20);
/// After a sum that does not hold. Only checked ones are sent, so it is its sender's fault.
const IGNORED_FOR: Duration = Duration::from_secs(60);

/// With the neighbour that it came from, unless this node has kept it itself.
pub(crate) type Half = (Option<MemberId>, Sum);

#[derive(Default)]
pub(crate) struct Strays {
    peers: BTreeMap<MemberId, Peer>,
    past: Vec<(MemberId, Vec<Sum>)>,
    met: Vec<[Half; 2]>,
}

#[derive(Default)]
struct Peer {
    /// Newest first, and encoded, since a short sum can take much room once it is read.
    held: VecDeque<(Height, Vec<u8>)>,
    spent_until: Duration,
    ignored_until: Duration,
}

impl Peer {
    fn spend(&mut self, now: Duration, cost: Duration) -> bool {
        let is_allowed = now >= self.ignored_until && self.spent_until < now + DEBT_MAX;
        if is_allowed {
            self.spent_until = self.spent_until.max(now) + cost;
        }
        is_allowed
    }
}

impl Strays {
    pub fn receive(&mut self, now: Duration, from: MemberId, mut sums: Vec<Sum>, frontier: Height) {
        sums.truncate(SUMS_MAX);
        let peer = self.peers.entry(from).or_default();
        for round in sums.chunk_by(|one, other| one.height == other.height) {
            if round[0].height < frontier
                && peer.spend(now, PER_READ + PER_SUM * round.len() as u32)
            {
                self.past.push((from, round.into()));
            }
        }
        for sum in sums {
            let stray = (sum.height, codec::encode(&sum));
            if stray.1.len() > Sum::BYTES_MAX
                || self.peers.entry(from).or_default().held.contains(&stray)
            {
                continue;
            }
            let compared = self.at(sum.height).map(|(_, held)| held.len() + stray.1.len());
            let cost = PER_SUM + PER_BYTE * compared.sum::<usize>() as u32;
            if !self.peers.entry(from).or_default().spend(now, cost) {
                break;
            }
            self.compare(Some(from), &sum);
            let (held, mut bytes) = (&mut self.peers.entry(from).or_default().held, 0);
            held.push_front(stray);
            held.truncate(HELD_MAX);
            held.retain(|(_, it)| {
                bytes += it.len();
                bytes <= HELD_BYTES_MAX
            });
        }
    }

    /// Also to be called with each sum that has come in the usual way, whose rival may have come early.
    pub fn compare(&mut self, from: Option<MemberId>, sum: &Sum) {
        let pairs = Vec::from_iter(self.rivals_of(sum).map(|rival| [rival, (from, sum.clone())]));
        self.met.extend(pairs);
    }

    /// What the archive is to look up, a round at a time.
    pub fn take_past(&mut self) -> Vec<(MemberId, Vec<Sum>)> {
        std::mem::take(&mut self.past)
    }

    /// The pairs that seem to show a fork.
    pub fn take_met(&mut self) -> Vec<[Half; 2]> {
        std::mem::take(&mut self.met)
    }

    fn rivals_of(&self, sum: &Sum) -> impl Iterator<Item = Half> {
        let held = self
            .at(sum.height)
            .filter_map(|(from, it)| Some((Some(from), codec::decode(it).ok()?)));
        held.filter(|(_, held)| !sum.rivals(held).is_empty())
    }

    fn at(&self, height: Height) -> impl Iterator<Item = (MemberId, &[u8])> {
        self.peers.iter().flat_map(move |(&from, peer)| {
            peer.held.iter().filter(move |it| it.0 == height).map(move |it| (from, &it.1[..]))
        })
    }

    pub fn ignore(&mut self, now: Duration, forger: MemberId) {
        self.peers.insert(forger, Peer { ignored_until: now + IGNORED_FOR, ..Peer::default() });
    }

    pub fn is_ignored(&self, now: Duration, peer: MemberId) -> bool {
        self.peers.get(&peer).is_some_and(|it| now < it.ignored_until)
    }
}
