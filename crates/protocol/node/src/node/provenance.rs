//! How the [`Verdict`] on the disk changes while the node runs.

use tidewatch_fleet::Height;
use tidewatch_order::Clearance;

use super::Node;
use crate::provenance::{LastDisks, Verdict};
use crate::voting::twin::TwinWatch;
use crate::{Effect, Record};

impl Node {
    /// What its folder should note now, given what that had. It must be saved before the next flush is reported.
    pub fn last_disks(&self, noted: Option<LastDisks>) -> Option<LastDisks> {
        self.disk.noted(noted, self.clearance.is_cleared())
    }

    /// Whether this member may have taken requests that its disk lacks, and it has yet to be live.
    pub fn is_on_a_suspect_disk(&self) -> bool {
        !self.has_been_live() && matches!(self.disk.verdict, Verdict::Successor | Verdict::Unknown)
    }

    /// To be called before the node may be cleared or found live, and whenever its clearance changes.
    pub(super) fn review_disk(&mut self, out: &mut Vec<Effect>) {
        let has_begun = self.agreement.head() > Height::default() || self.latest_roster().epoch > 0;
        let verdict = match self.disk.verdict {
            _ if self.is_suspect() => Verdict::Unknown,
            Verdict::Successor if !self.has_been_live() => Verdict::Successor,
            Verdict::UnusedCopy if !self.clearance.is_cleared() && has_begun => {
                self.distrust_unused_copy(out);
                Verdict::Unknown
            }
            Verdict::UnusedCopy if !self.clearance.is_cleared() => Verdict::UnusedCopy,
            _ => Verdict::Same,
        };
        if verdict != std::mem::replace(&mut self.disk.verdict, verdict) {
            self.log.append(&Record::Provenance(self.disk), out);
            self.log.flush(out);
        }
    }

    /// Whether its disk keeps it from voting until the others make rounds, which they can't without it.
    pub(super) fn is_stranded_by_its_disk(&self) -> bool {
        let roster = self.latest_roster();
        self.is_suspect() && roster.total_weight() - roster.weight(self.me) < roster.quorum()
    }

    fn distrust_unused_copy(&mut self, out: &mut Vec<Effect>) {
        tracing::warn!(
            "this folder was copied before its first start, and the fleet has run since: not voting \
             until the fleet shows this node to be current"
        );
        self.clearance = Clearance::at_start(self.clearance.saved().0, true);
        self.twin = TwinWatch::new(true);
        self.log.append(&self.fences(), out);
        self.doubt_own_reports(out);
    }
}
