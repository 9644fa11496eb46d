//! Signatures for a height that this node has no place for: one long past, far ahead, or no checkpoint.
//!
//! They count for nothing, but they can convict. So each neighbour's last few are held, and compared
//! with each other at once, unchecked. All go on to the [`Sieve`], which takes its time.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewatch_fleet::{Aggregate, Height, MemberId, codec};
use tidewatch_mesh::Allowance;

use super::sifting::Sieve;
use crate::wire::EvidenceItem;

/// Of one neighbour. That has room for two of the longest.
const HELD_MAX: usize = 32;
const HELD_BYTES_MAX: usize = 96 * 1024;
/// The longest aggregate, and the byte that says it is one.
const EVIDENCE_ITEM_BYTES_MAX: usize = Aggregate::BYTES_MAX + 1;
/// Of one message: all that a node recalls after a cut.
const EVIDENCE_ITEMS_MAX: usize = 256;
/// What is done for a neighbour is paid for in time, of which it may owe this much.
const DEBT_MAX: Duration = Duration::from_secs(30);
const PER_EVIDENCE_ITEM: Duration = Duration::from_millis(20);
const PER_BYTE: Duration = Duration::from_micros(20);
/// After a signature that does not hold. Only checked ones are sent, so it is its sender's fault.
const IGNORED_FOR: Duration = Duration::from_secs(60);

/// With the neighbour that it came from, unless this node has kept it itself.
pub(crate) type Half = (Option<MemberId>, EvidenceItem);

#[derive(Default)]
pub(crate) struct Strays {
    peers: BTreeMap<MemberId, Peer>,
    pub sieve: Sieve,
    met: Vec<[Half; 2]>,
}

#[derive(Default)]
struct Peer {
    /// Newest first, and encoded, since a short aggregate can take much room once it is read.
    held: VecDeque<(Height, Vec<u8>)>,
    work: Allowance,
    ignored_until: Duration,
}

impl Strays {
    pub fn receive(
        &mut self,
        now: Duration,
        from: MemberId,
        mut evidence_items: Vec<EvidenceItem>,
    ) {
        evidence_items.truncate(EVIDENCE_ITEMS_MAX);
        if self.is_ignored(now, from) {
            return;
        }
        for evidence_item in evidence_items {
            let stray = (evidence_item.height(), codec::encode(&evidence_item));
            if stray.1.len() > EVIDENCE_ITEM_BYTES_MAX
                || self.peers.entry(from).or_default().held.contains(&stray)
            {
                continue;
            }
            self.sieve.add(from, stray.clone());
            let compared =
                self.at(evidence_item.height()).map(|(_, held)| held.len() + stray.1.len());
            let cost = PER_EVIDENCE_ITEM + PER_BYTE * compared.sum::<usize>() as u32;
            let work = &mut self.peers.entry(from).or_default().work;
            if work.debt(now) >= DEBT_MAX {
                continue;
            }
            work.spend(now, cost);
            let pair = |rival| [rival, (Some(from), evidence_item.clone())];
            self.met.extend(Vec::from_iter(self.rivals_of(&evidence_item).map(pair)));
            let (held, mut bytes) = (&mut self.peers.entry(from).or_default().held, 0);
            held.push_front(stray);
            held.truncate(HELD_MAX);
            held.retain(|(_, it)| {
                bytes += it.len();
                bytes <= HELD_BYTES_MAX
            });
        }
    }

    /// The pairs that seem to show a fork.
    pub fn take_met(&mut self) -> Vec<[Half; 2]> {
        std::mem::take(&mut self.met)
    }

    fn rivals_of(&self, evidence_item: &EvidenceItem) -> impl Iterator<Item = Half> {
        let held = self
            .at(evidence_item.height())
            .filter_map(|(from, it)| Some((Some(from), codec::decode(it).ok()?)));
        held.filter(|(_, held)| !evidence_item.rivals(held).is_empty())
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
