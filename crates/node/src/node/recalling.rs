//! Looking up in the archive what this member's proposals wait for (see the ledger's `recalls`).
//!
//! That goes for those of a lost disk too, which only neighbours held.

use std::collections::BTreeSet;

use tidewatch_fleet::{Hash, Now};
use tidewatch_ledger::{Decision, Proposal, Question, RECALLED_MAX, Recall};

use super::Node;
use crate::Effect;
use crate::archive::Task;

impl Node {
    pub(super) fn ask_questions(&self, out: &mut Vec<Effect>) {
        let (questions, forgotten) = (self.questions(), self.ledger().keys_forgotten(self.me));
        if !questions.is_empty() {
            out.push(Effect::Archive(Task::Recall { questions, forgotten }));
        }
    }

    pub(super) fn propose_recalls(&mut self, now: Now, found: Vec<Recall>, out: &mut Vec<Effect>) {
        let due = self.questions();
        for recall in found.into_iter().filter(|it| due.contains(&it.question())) {
            if !matches!(recall, Recall::Lockout { id, turbine: None } if self.may_have_missed(id))
            {
                self.propose_unasked(now, Decision::Recall(recall), out);
            }
        }
    }

    /// Whether a lockout that is cited here may be pending, or later than this node's order.
    fn may_have_missed(&self, id: Hash) -> bool {
        let citing = self.pool.proposals().filter(|(it, _)| it.decision().cites() == Some(id));
        let last = citing.filter(|(it, _)| it.author() == self.me).map(|(_, since)| since).max();
        last.is_none() || self.freshness.proven() <= last || self.undecided(&id).is_some()
    }

    /// No more at a time than the ledger keeps, or the later would push out the earlier.
    fn questions(&self) -> BTreeSet<Question> {
        if self.log.failure.is_some() {
            return BTreeSet::new();
        }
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
            self.proposals.open().any(answers)
        };
        let questions = oldest.map(|(_, question)| question);
        questions.filter(|&it| !ledger.has_recalled(self.me, it) && !is_on_its_way(it)).collect()
    }
}
