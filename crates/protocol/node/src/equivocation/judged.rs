//! What proposals claimed, kept after they have left the pool, so that a rival under the same
//! origin still convicts their author. The archive is asked about those that are older.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidewatch_fleet::SignedClaim;
use tidewatch_ledger::{Origin, Proposal};

/// Ten minutes of the usual load, in 400 kB.
const KEPT_MAX: usize = 2048;
/// In one tick. Anyone can replay old proposals, and each costs the archive a read.
const LATE_MAX: usize = 16;

/// The latest to be judged, whether or not they left an entry.
#[derive(Default)]
pub(crate) struct Judged {
    claims: BTreeMap<Origin, SignedClaim>,
    oldest_first: VecDeque<Origin>,
    late: Vec<Arc<Proposal>>,
}

impl Judged {
    /// Says whether it is new.
    pub fn keep(&mut self, proposal: &Proposal) -> bool {
        let Entry::Vacant(unkept) = self.claims.entry(proposal.origin()) else { return false };
        unkept.insert(proposal.signed_claim());
        self.oldest_first.push_back(proposal.origin());
        if self.oldest_first.len() > KEPT_MAX
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.claims.remove(&oldest);
        }
        true
    }

    pub fn claim(&self, origin: Origin) -> Option<SignedClaim> {
        self.claims.get(&origin).copied()
    }

    /// Takes a proposal that has come for an origin which was spent longer ago than is kept here.
    pub fn came_late(&mut self, proposal: Arc<Proposal>) {
        if self.late.len() < LATE_MAX {
            self.late.push(proposal);
        }
    }

    pub fn take_late(&mut self) -> Vec<Arc<Proposal>> {
        std::mem::take(&mut self.late)
    }
}
