//! Holding a proposal against what was ordered under its origin, however long ago that was.

use std::collections::BTreeMap;

use tidewatch_fleet::SignedClaim;
use tidewatch_ledger::{Origin, Proposal};

use super::Archive;
use crate::wire::EvidenceItem;

/// All that a pool can hold when its node jumps to a checkpoint.
const WAITING_MAX: usize = 16 * 1024;

#[derive(Default)]
pub(super) struct Rivals {
    /// Their origins are spent, and the entries may lie in a gap.
    waiting: BTreeMap<Origin, SignedClaim>,
    pub found: Vec<[SignedClaim; 2]>,
}

impl Rivals {
    /// With each entry, as it is kept.
    pub fn meet(&mut self, ordered: &Proposal) {
        let pair = self.waiting.remove(&ordered.origin()).map(|it| [it, ordered.signed_claim()]);
        self.found.extend(pair.filter(|[waiting, ordered]| waiting.claim != ordered.claim));
    }
}

impl Archive {
    pub(super) fn compare(&mut self, proposal: &Proposal) {
        if self.rivals.waiting.len() >= WAITING_MAX {
            self.rivals.waiting.pop_first();
        }
        self.rivals.waiting.insert(proposal.origin(), proposal.signed_claim());
        if let Some(entry) = self.position_under(proposal.origin()).and_then(|it| self.entry_at(it))
        {
            self.rivals.meet(&entry.proposal);
        }
        for pair in self.stray_rivals(&[proposal.signed_claim().into()]) {
            self.rivals.found.extend(<[_; 2]>::try_from(EvidenceItem::split(pair).1));
        }
    }
}
