//! Interim checkpoints, which give a permit its certificate before the next full checkpoint.
//!
//! A head is an interim checkpoint if an entry since the last checkpoint left a turbine fit to board. If nobody
//! has a lock there yet, that checkpoint must also be some rounds old. The order alone decides this, so all members attest at the same heads.
//! An interim certificate only proves entries. It moves no floor, and no node catches up to it.

use std::collections::BTreeMap;

use tidewatch_fleet::{Crypto, Height, Round};
use tidewatch_ledger::{Certificate, Entry, Ledger};

use super::tally::{Findings, Tally};

/// The least distance from the checkpoint before, for a permit that names people, who are standing by for it,
const GAP_ROUNDS: Round = 1;
/// and for one that names nobody yet. See journal/design/the-whole-wait.md.
const GAP_ROUNDS_FOR_NOBODY: Round = 3;
/// A liar's second attestation that comes later is compared with the archive.
const TALLIES_MAX: usize = 6;

#[derive(Default)]
pub(crate) struct Interim {
    pub(super) tallies: BTreeMap<Height, Tally>,
    /// The last checkpoint of either kind,
    opened: Height,
    /// and how far behind it the next is due, if an entry since then could be the subject of a permit.
    owed_after: Option<Round>,
    /// The last certificate of either kind.
    certified: Height,
    latest: Option<Certificate>,
}

impl Interim {
    /// Takes the entries of each winner, and the ledger that they have led to.
    pub fn note(&mut self, entries: &[Entry], ledger: &Ledger) {
        let boardings = entries.iter().filter_map(|entry| entry.scope.boarding.as_ref());
        let gaps = (boardings.filter(|_| ledger.gives_permits()))
            .map(|it| if it.people.is_empty() { GAP_ROUNDS_FOR_NOBODY } else { GAP_ROUNDS });
        self.owed_after = gaps.chain(self.owed_after).min();
    }

    pub fn is_due(&self, head: Height) -> bool {
        self.owed_after
            .is_some_and(|gap| head >= Height { round: self.opened.round + gap, ..self.opened })
    }

    /// For a checkpoint of either kind that this node has reached, or has jumped to.
    pub fn start_from(&mut self, checkpoint: Height) {
        (self.opened, self.owed_after) = (checkpoint, None);
    }

    /// The last interim certificate, unless a later full checkpoint is certified.
    pub fn latest(&self) -> Option<&Certificate> {
        self.latest.as_ref()
    }

    /// Takes a verified certificate, and says whether this node was waiting for it.
    pub fn take(&mut self, certificate: &Certificate) -> bool {
        let is_awaited = self.uncertified().any(|it| it.checkpoint == certificate.checkpoint);
        if is_awaited {
            (self.certified, self.latest) =
                (certificate.checkpoint.height, Some(certificate.clone()));
        }
        is_awaited
    }

    pub(super) fn open(&mut self, tally: Tally) {
        self.tallies.insert(tally.checkpoint.height, tally);
        if self.tallies.len() > TALLIES_MAX {
            self.tallies.pop_first();
        }
    }

    /// The latest first.
    pub(super) fn uncertified(&self) -> impl Iterator<Item = &Tally> {
        self.tallies.values().rev().take_while(|it| it.checkpoint.height > self.certified)
    }

    pub(super) fn certify(
        &mut self,
        crypto: &Crypto,
        findings: &mut Findings,
    ) -> Option<Certificate> {
        let latest_first = self.tallies.values_mut().rev();
        let mut uncertified = latest_first.take_while(|it| it.checkpoint.height > self.certified);
        uncertified.find_map(|tally| tally.certify(crypto, findings))
    }

    pub(super) fn forget_through(&mut self, certified: Height) {
        self.certified = self.certified.max(certified);
        self.latest.take_if(|it| it.checkpoint.height <= certified);
    }
}
