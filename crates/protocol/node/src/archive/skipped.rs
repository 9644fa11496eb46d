//! Taking a ledger that a node has jumped from through the entries that it skipped, for the incidents that they show.

use serde::{Deserialize, Serialize};
use tidewatch_ledger::{Incident, Ledger};

use super::Archive;

/// In one turn of the archive, which other readers wait for. Each may have a signature to check.
const PAGE_ENTRIES: u64 = 256;

/// It goes back and forth between the node and its archive until it is done.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Skipped {
    ledger: Ledger,
    /// The last position that has been read.
    reached: u64,
    /// The position of the last jump.
    pub(crate) until: u64,
}

impl Skipped {
    pub(crate) fn new(ledger: Ledger, until: u64) -> Skipped {
        Skipped { reached: ledger.position(), ledger, until }
    }

    pub(crate) fn is_done(&self) -> bool {
        self.reached >= self.until
    }

    pub(crate) fn take_incidents(&mut self) -> Vec<Incident> {
        self.ledger.take_unkept_incidents()
    }
}

impl Archive {
    /// Reads one page. At a gap it asks the neighbours, and stays where it is.
    pub(super) fn go_through(&mut self, skipped: &mut Skipped) {
        let page = skipped.reached + 1..skipped.until.min(skipped.reached + PAGE_ENTRIES) + 1;
        let entries = Vec::from_iter(page.clone().map_while(|it| self.entry_at(it)));
        skipped.reached += entries.len() as u64;
        for head in entries.chunk_by(|one, other| one.agreed_time == other.agreed_time) {
            skipped.ledger.replay(&self.crypto, head[0].agreed_time, head);
        }
        if skipped.reached + 1 < page.end {
            self.held.remove(skipped.reached + 1..skipped.reached + 2);
            self.want(skipped.reached + 1..page.end);
        }
    }
}
