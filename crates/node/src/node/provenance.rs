//! How the [`Verdict`] on the disk changes while the node runs.

use tidewatch_fleet::{Height, Now, Roster};
use tidewatch_order::{Clearance, Fences};

use super::Node;
use crate::pool::Verified;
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
            Verdict::Successor | Verdict::Unknown if !self.has_been_live() => Verdict::Successor,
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
        self.is_suspect()
            && roster.total_weight() - roster.weight(self.me) < roster.quorum()
            && !is_unanimous(roster)
    }

    /// The way back for a suspect disk in a fleet of two or three, which no marker can clear.
    pub(super) fn call_roll_of_all(&mut self, now: Now, out: &mut Vec<Effect>) {
        let roster = self.agreement.roster();
        if !self.is_suspect()
            || !self.has_vote()
            || !is_unanimous(roster)
            || roster.epoch < self.sync.trust.roster().epoch
        {
            return;
        }
        // Answers from before it had signed, or had seen a twin sign, say nothing of that.
        if self.has_been_live() || self.twin.is_likely(now.uptime) {
            return;
        }
        match self.roll_call.answers_of_all(roster) {
            Some(answers) if answers.iter().all(|(_, it)| it.epoch == roster.epoch) => {
                self.clearance.clear_by_all_others(answers);
                self.save_fences(out);
            }
            _ if self.rounds.progress.is_stalled(now) && !self.neighbours.members().is_empty() => {
                // Or a fleet that was put back whole would go on from its backups, and lose what was final.
                self.roll_call.answer_nobody();
                self.roll_call.keep_time(now.wall);
                let from = Some(Fences::default());
                let call =
                    self.roll_call.speak(now.uptime, &self.key, &self.agreement, from, || None);
                if let Some(word) = call {
                    self.take_note(now, Some(self.me), Verified::Word(word.into()));
                }
            }
            _ => {}
        }
    }

    fn distrust_unused_copy(&mut self, out: &mut Vec<Effect>) {
        tracing::warn!(
            "this folder was copied before its first start, and the fleet has run since: not voting \
             until the fleet shows this node to be current"
        );
        self.clearance = Clearance::at_start(self.clearance.saved().0, true);
        self.twin = TwinWatch::new(true);
        self.log.append(&self.fences(), out);
        self.doubt_own_words(out);
    }
}

/// Whether there are several members, and no quorum without each of them.
fn is_unanimous(roster: &Roster) -> bool {
    let spare = roster.total_weight() - roster.quorum();
    roster.all_active().count() > 1 && roster.all_active().all(|(id, _)| roster.weight(id) > spare)
}
