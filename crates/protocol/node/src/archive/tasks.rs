//! All that passes between a node and its archive.
//!
//! The archive reads a disk, so it has a thread of its own. It is given the node's tasks in order,
//! and the node never waits for a report.

use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewatch_fleet::{Hash, MemberId, MemberSet, Now, SignedClaim, codec};
use tidewatch_ledger::merkle::Peaks;
use tidewatch_ledger::{Certificate, Chain, Entry, KeyHash, Proposal};
use tidewatch_mesh::fetch::{Receipt, Request, Verdict};

use super::tables::Key;
use super::{Archive, Keyed, Packed, Search, Skipped};
use crate::sync::{Answer, Want};
use crate::wire::EvidenceItem;

/// Reads back about a million entries a day.
const SCRUB_EVERY: Duration = Duration::from_secs(5);
const SCRUB_ENTRIES: u64 = 64;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Task {
    Append(Arc<Entry>),
    /// The ledger has been restored or replaced, by one with this order and certificate.
    Anchor(Peaks, Box<Certificate>),
    /// An interim certificate, for the proofs of the entries up to it.
    Certify(Box<Certificate>),
    Chain(Chain),
    Remember(String, Keyed),
    /// Of this node's own proposals, which have been judged.
    Find(Vec<Hash>),
    FindRefusals(Box<Search>),
    GoThrough(Box<Skipped>),
    /// A client waits for the entry at this position.
    Hurry(u64),
    /// A client waits for all this member's keyed entries up to this position, which is that of one.
    FindKeys(u64),
    /// The node can save nothing after this position.
    Withhold(u64),
    /// Proposals whose origins are spent, to be compared with what the order holds there.
    Compare(Vec<Arc<Proposal>>),
    /// Signatures that the node is about to forget, with those of one height together.
    KeepSigned(Vec<EvidenceItem>),
    /// Checked signatures that nothing else here holds.
    KeepStrays(Vec<EvidenceItem>),
    /// A neighbour's signatures, to be compared with those for forks by these members.
    CompareSigned(MemberId, Vec<EvidenceItem>, MemberSet),
    /// A peer's answer, to be checked and kept.
    Absorb(Receipt<Want>, Packed),
    Read(Request<Want>),
    Keep(Kept),
    /// For whoever runs the archive: begin to flush its store. Nothing waits for that.
    Flush,
    /// A few times a second, with the wants that no neighbour could meet.
    Tick(Now, Vec<Want>),
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Report {
    /// What to fetch next, in place of the last such list, and how many entries are not here.
    Gaps {
        wants: Vec<Want>,
        missing: u64,
    },
    Checked(Receipt<Want>, Verdict),
    Read(Request<Want>, Answer),
    /// Each with whether it was granted.
    Found(Vec<(Hash, bool)>),
    Refusals(Box<Search>),
    GoneThrough(Box<Skipped>),
    Remembered(String),
    /// The certified order, of this length, does not begin with what this node had ordered.
    Diverged(u64),
    /// Pairs of proposals under one origin.
    Rivals(Vec<[SignedClaim; 2]>),
    /// Signatures that were to be kept, each with a kept one that it conflicts with.
    RivalHalves(Vec<[EvidenceItem; 2]>),
    /// The answer to each [`Task::CompareSigned`]. None of it has been checked.
    Compared {
        peer: MemberId,
        /// Its signatures, each before a kept one that it conflicts with.
        pairs: Vec<[EvidenceItem; 2]>,
        /// Those with a signer of whom nothing is kept in that place.
        news: Vec<EvidenceItem>,
    },
}

/// A value that the node holds in memory, and reads back only when it starts.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Kept {
    key: Vec<u8>,
    value: Vec<u8>,
}

impl Task {
    /// For a saved proposal of our own, and the idempotency key that it was made under.
    pub(crate) fn remember(key: String, proposal: &Proposal) -> [Task; 2] {
        [
            Task::keep(Key::Proposed(&proposal.id()), proposal),
            Task::Remember(key, Keyed::of(proposal)),
        ]
    }

    pub(crate) fn keep(key: Key, value: &impl Serialize) -> Task {
        Task::Keep(Kept { key: key.bytes(), value: codec::encode(value) })
    }
}

impl Archive {
    pub(crate) fn kept<T: Serialize + DeserializeOwned>(&self, key: Key) -> Option<T> {
        self.tables.get(key)
    }

    pub fn run(&mut self, task: Task) -> Option<Report> {
        match task {
            Task::Append(entry) => self.append(&entry),
            Task::Anchor(order, certificate) => {
                self.certify(&certificate);
                self.anchor(&order);
            }
            Task::Certify(certificate) => self.certify(&certificate),
            Task::Chain(chain) => chain.successions().iter().for_each(|it| self.succeed(it)),
            Task::Remember(key, keyed) => {
                self.remember_key(KeyHash::of(&key), keyed);
                return Some(Report::Remembered(key));
            }
            Task::Keep(Kept { key, value }) => self.tables.put_bytes(&key, &value),
            Task::Flush => {}
            Task::Find(ids) => {
                let verdict = |id| Some((id, self.find(&id).ok()??.refusal.is_none()));
                return Some(Report::Found(ids.into_iter().filter_map(verdict).collect()));
            }
            Task::FindRefusals(mut search) => {
                self.go_on_with(&mut search);
                return Some(Report::Refusals(search));
            }
            Task::GoThrough(mut skipped) => {
                self.go_through(&mut skipped);
                return Some(Report::GoneThrough(skipped));
            }
            Task::Hurry(position) => self.hurry(position),
            Task::Withhold(position) => self.shown_max = position,
            Task::FindKeys(last) => self.find_keys(last),
            Task::Compare(proposals) => proposals.iter().for_each(|it| self.compare(it)),
            Task::KeepSigned(evidence_items) => {
                self.keep_signed(&evidence_items);
                let pairs = self.stray_rivals(&evidence_items);
                return (!pairs.is_empty()).then_some(Report::RivalHalves(pairs));
            }
            Task::KeepStrays(strays) => {
                let mut pairs = Vec::new();
                for stray in strays {
                    pairs.extend(self.stray_rivals(std::slice::from_ref(&stray)));
                    self.keep_stray(stray);
                }
                return (!pairs.is_empty()).then_some(Report::RivalHalves(pairs));
            }
            Task::CompareSigned(peer, evidence_items, suspects) => {
                let (pairs, news) = self.compare_signed(&evidence_items, suspects);
                return Some(Report::Compared { peer, pairs, news });
            }
            Task::Absorb(receipt, packed) => {
                let verdict = self.take_answer(receipt.want, &packed);
                return Some(Report::Checked(receipt, verdict));
            }
            Task::Read(request) => {
                let answer = self.answer(request.want).map_or(Answer::Lacking, Answer::Entries);
                return Some(Report::Read(request, answer));
            }
            Task::Tick(..) if self.has_diverged => {
                return Some(Report::Diverged(self.order.size()));
            }
            Task::Tick(now, unavailable) => {
                self.pass_over(&unavailable);
                self.go_on_with_census();
                self.scrub_in_turn(now);
                let rivals = std::mem::take(&mut self.rivals.found);
                return (!rivals.is_empty()).then_some(Report::Rivals(rivals));
            }
        }
        None
    }

    /// Goes by the wall clock, so that a node which restarts often still covers the whole order.
    fn scrub_in_turn(&mut self, now: Now) {
        if now.uptime >= self.scrub_at {
            self.scrub_at = now.uptime + SCRUB_EVERY;
            let (turn, end) = (now.wall.0 / SCRUB_EVERY.as_millis() as u64, self.positions().end);
            let stretches = end.div_ceil(SCRUB_ENTRIES).next_power_of_two();
            let first = turn % stretches * SCRUB_ENTRIES + 1;
            self.scrub(first..end.min(first + SCRUB_ENTRIES));
        }
    }
}
