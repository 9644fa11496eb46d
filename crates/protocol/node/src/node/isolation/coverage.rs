//! All that the node tells its coverage records, and how they reach the decision log.

use tidewatch_fleet::{Hash, Now};
use tidewatch_ledger::{Decision, Proposal, Request, Retracted};

use crate::node::Node;
use crate::presence::{Coverages, Giver, Report, ReportTooLarge, platform_of, rows_of};
use crate::provenance::Verdict;
use crate::{Effect, Record};

pub(in crate::node) fn coverages_at_start(records: &[Record], disk: Verdict) -> Coverages {
    let mut coverages = Coverages::from_saved(records.iter().filter_map(|record| match record {
        Record::Coverages(changes) => Some(changes.clone()),
        _ => None,
    }));
    if matches!(disk, Verdict::Successor | Verdict::Unknown) {
        coverages.lose_all();
    }
    coverages
}

impl Node {
    /// Says whether the bridge is new to a turbine. If so, its answer should wait while
    /// [`Node::has_unsaved_doubts`].
    pub fn take_bridge_report(&mut self, now: Now, report: Report) -> Result<bool, ReportTooLarge> {
        self.presence.tell().take_report(now.uptime, report)
    }

    /// For a report of "isolated" that is about to be proposed. Gives the bridge that heard it, or
    /// None if no bridge now hears that turbine's plant through that connection.
    pub fn take_plants_report(
        &mut self,
        now: Now,
        turbine: &str,
        connection: u32,
    ) -> Option<String> {
        self.presence.coverages.expect_report(now.uptime, turbine, connection)
    }

    /// Comes before all else that is done with a NOT isolated, even one that is then refused. Whatever
    /// becomes of it, this node stands by none of the turbines that it could mean until a later report
    /// is granted. Any other request is passed over.
    pub fn hear_not_isolated(&mut self, now: Now, request: &Request, out: &mut Vec<Effect>) {
        let Decision::Retraction(retracted) = &request.decision else { return };
        let signed_for = request.consent.as_ref().and_then(|it| it.turbine.clone());
        let by_plant = (!request.is_by_a_person()).then_some(now.uptime);
        for turbine in self.meant_by(retracted, signed_for) {
            if self.may_rest_here(&turbine) {
                self.presence.tell().hear_not_isolated(&turbine, by_plant);
            }
        }
        self.save_coverages(out);
    }

    fn meant_by(&self, retracted: &Retracted, signed_for: Option<String>) -> Vec<String> {
        let (ledger, mut all) = (self.ledger(), Vec::from_iter(signed_for));
        match retracted {
            Retracted::Turbine(name) => all.push(name.clone()),
            Retracted::Lockout(id) => {
                let ids = id.unpadded();
                let named = ledger.lockouts().filter(|it| it.grants().any(|id| ids.contains(&id)));
                all.extend(named.map(|it| it.turbine.clone()));
            }
        }
        // An id that is not known here could be any turbine's.
        match ledger.register() {
            _ if !all.is_empty() => all,
            Some(_) => rows_of(ledger, self.me).map(String::from).collect(),
            None => ledger.lockouts().map(|it| it.turbine.clone()).collect(),
        }
    }

    /// A name that the register lacks may be in a part of the order that has yet to come.
    fn may_rest_here(&self, turbine: &str) -> bool {
        self.presence.coverages.has(turbine)
            || platform_of(self.ledger(), turbine) == Some(self.me)
            || self.ledger().register().is_some_and(|it| it.turbine(turbine).is_err())
    }

    /// For a disk that may lack a NOT isolated which this node has heard. Every turbine needs a
    /// report.
    pub fn doubt_own_reports(&mut self, out: &mut Vec<Effect>) {
        self.presence.tell().lose_all();
        self.save_coverages(out);
    }

    pub fn has_log_failed(&self) -> bool {
        self.log.failure.is_some()
    }

    /// Whether a start from what is flushed now could stand by a turbine that this process does not.
    pub fn has_unsaved_doubts(&self) -> bool {
        let is_retraction = |it: &Proposal| {
            it.author() == self.me
                && matches!(it.decision(), Decision::Retraction(_))
                && !self.ledger().is_spent(it)
        };
        self.presence.coverages.has_new_doubt()
            || !self.log.has_doubts()
            || self.log.failure.is_some() && self.rivals().any(is_retraction)
    }

    /// For each proposal that this node signs.
    pub(in crate::node) fn note_own_report(&mut self, now: Now, proposal: &Proposal) {
        let Decision::Isolation { lockout, source, .. } = proposal.decision() else { return };
        if let Some(live) = self.agreement.ledger.lockouts().find(|it| it.id == *lockout) {
            let ledger = &self.agreement.ledger;
            let ledger_guards_plant =
                ledger.needs_its_plant(live) || ledger.has_a_plant(&live.turbine) == Some(false);
            let giver =
                source.as_deref().map_or(Giver::Person { ledger_guards_plant }, Giver::Bridge);
            let lockout = (live.id, live.turbine.as_str());
            self.presence.tell().give_report(now.uptime, proposal.id(), lockout, giver);
        }
    }

    /// Takes the order's verdict on a proposal, which may be one of this node's.
    pub(in crate::node) fn resolve(&mut self, id: Hash, is_granted: bool) {
        if let Some(Decision::Isolation { .. }) =
            self.proposals.open_as(&id).map(|it| it.decision())
        {
            self.presence.tell().judged(id, is_granted);
        }
        self.proposals.resolve(&id);
    }

    pub(in crate::node) fn save_coverages(&mut self, out: &mut Vec<Effect>) {
        if self.log.failure.is_none()
            && let Some((changes, has_doubt)) = self.presence.coverages.take_changes()
        {
            self.mend_log(out);
            self.log.coverage(changes, has_doubt, out);
        }
    }
}
