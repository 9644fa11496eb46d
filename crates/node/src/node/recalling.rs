//! Looking up in the archive what this member's proposals wait for (see the ledger's `recalls`).
//!
//! That goes for those of a lost disk too, which only neighbours held. A node also looks up the turbine
//! of any member's retraction that waits, so as not to call that safe to board meanwhile.

use std::collections::BTreeSet;

use tidewatch_fleet::{Hash, Now};
use tidewatch_ledger::{Decision, Proposal, Question, RECALLED_MAX, Recall, Request};

use super::Node;
use crate::Effect;
use crate::archive::Task;

impl Node {
    pub(super) fn ask_questions(&mut self, out: &mut Vec<Effect>) {
        let (mut questions, forgotten) = (self.questions(), self.ledger().keys_forgotten(self.me));
        let retractions = self.pool.proposals().map(|(it, _)| it);
        let retractions = retractions.filter(|it| matches!(it.decision(), Decision::Retraction(_)));
        let ended = retractions.filter(|it| self.ledger().question(it).is_some());
        let ended: BTreeSet<_> = ended.filter_map(|it| it.decision().cites()).collect();
        self.proposals.ended.retain(|id, _| ended.contains(id));
        let unknown = ended.into_iter().filter(|id| !self.proposals.ended.contains_key(id));
        questions.extend(unknown.take(RECALLED_MAX).map(Question::Lockout));
        if !questions.is_empty() {
            out.push(Effect::Archive(Task::Recall { questions, forgotten }));
        }
    }

    pub(super) fn propose_recalls(&mut self, now: Now, found: Vec<Recall>, out: &mut Vec<Effect>) {
        for recall in &found {
            if let Recall::Lockout { id, turbine: Some(turbine) } = recall {
                self.proposals.ended.insert(*id, turbine.clone());
            }
        }
        let due = self.questions();
        for recall in found.into_iter().filter(|it| due.contains(&it.question())) {
            if matches!(recall, Recall::Lockout { id, turbine: None } if self.may_have_missed(id)) {
                continue;
            }
            let decision = Decision::Recall(recall);
            if self.log.failure.is_none() {
                self.propose_unasked(now, decision, out);
            } else {
                let unsaved = self.sign_unsaved(now, Request::by("tidewatch", decision));
                self.send_own(now, unsaved);
            }
        }
    }

    /// Whether a lockout that is cited here may be pending, or later than this node's order.
    fn may_have_missed(&self, id: Hash) -> bool {
        let citing = self.pool.proposals().filter(|(it, _)| it.decision().cites() == Some(id));
        let last = citing.filter(|(it, _)| it.author() == self.me).map(|(_, since)| since).max();
        let ids = id.unpadded();
        let is_pending = self.pending().any(|it| ids.contains(&it.id()));
        last.is_none() || self.freshness.proven() <= last || is_pending
    }

    /// No more at a time than the ledger keeps, or the later would push out the earlier.
    fn questions(&self) -> BTreeSet<Question> {
        let ledger = self.ledger();
        let asked = self.own_pending().filter_map(|it| Some((it, ledger.question(it)?)));
        let asked =
            asked.filter(|(it, _)| !ledger.is_spent(it)).map(|(it, asks)| (it.made(), asks));
        let oldest = BTreeSet::from_iter(asked).into_iter().take(RECALLED_MAX);
        let is_on_its_way = |question| {
            let answers = |it: &Proposal| match it.decision() {
                Decision::Recall(recall) => recall.question() == question && !ledger.is_spent(it),
                _ => false,
            };
            self.own_pending().any(answers)
        };
        let questions = oldest.map(|(_, question)| question);
        questions.filter(|&it| !ledger.has_recalled(self.me, it) && !is_on_its_way(it)).collect()
    }
}
