//! From events that have arrived to final entries and certificates.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Height, Now, Roster, Round};
use tidewatch_ledger::{Certificate, Succession};
use tidewatch_order::{Body, Dag, Winner};

use super::Node;
use super::lag::Progress;
use crate::agreement::checkpoints::{Certified, Match};
use crate::agreement::payload::{self, Payload};
use crate::agreement::{Agreement, Decided};
use crate::archive::Task;
use crate::gossip::{News, Timing};
use crate::pool::FRESH;
use crate::sync::Fetched;
use crate::witness::LastRounds;
use crate::{Effect, Record};

impl Node {
    pub(super) fn advance(&mut self, now: Now, out: &mut Vec<Effect>) {
        let roster = self.agreement.roster().clone();
        if let Some(Fetched { certified, entries }) = self.sync.take_ledger() {
            self.keep_skipped(&certified.ledger, out);
            let position = self.agreement.ledger.position();
            for entry in entries.into_iter().filter(|entry| entry.position > position) {
                out.push(Effect::Archive(Task::Append(Arc::new(entry))));
            }
            self.jump(now, certified, out);
        }
        self.gossip.goal = self.sync.goal();
        self.admit(now, out);
        self.decide(now, out);
        self.look_ahead(now, out);
        self.log.enter(self.agreement.roster().epoch, out);
        if let Some(closing) =
            self.sync.trust.chain().closing(self.agreement.certified_roster().epoch)
            && closing.certificate.checkpoint.height <= self.agreement.head()
        {
            self.accept_certificate(&closing.certificate.clone(), out);
        }
        if let Some(certified) = self.agreement.checkpoints.certify(&self.agreement.crypto) {
            self.settle(certified, out);
        }
        if self.agreement.roster().epoch != roster.epoch {
            self.mesh.set_roster(now, self.latest_roster().clone());
            self.strand_proposals_of_retired_keys(now, &roster);
            self.accusations.renew_patience(now.uptime);
            self.review_accusations();
        }
        if self.agreement.frontier() != self.progress.frontier {
            let took = now.uptime.saturating_sub(self.progress.since);
            let (frontier, took_before) = (self.agreement.frontier(), self.progress.took);
            self.progress = Progress { frontier, since: now.uptime, took, took_before };
        }
    }

    fn strand_proposals_of_retired_keys(&mut self, now: Now, before: &Roster) {
        let (me, after) = (self.me, self.agreement.roster().clone());
        // What is in its own log it signs again. What a former disk had saved, it only holds.
        let own = self.pool.proposals().map(|(it, _)| it).filter(|it| it.author() == me);
        let own = own.filter(|it| self.must_hold(it) && !it.verify(&self.agreement.crypto, &after));
        let of_a_former_disk: BTreeSet<_> = own.map(|it| it.origin()).collect();
        let key = |roster: &Roster, author| roster.get(author).map(|member| member.key);
        self.strand(now, |it| {
            (it.author() != me || of_a_former_disk.contains(&it.origin()))
                && key(before, it.author()) != key(&after, it.author())
        });
    }

    fn admit(&mut self, now: Now, out: &mut Vec<Effect>) {
        let urgency = self.urgency();
        let news = self.gossip.admit(now.uptime, &mut self.agreement, &self.pool, urgency);
        let mut is_void = false;
        for own in news.sums.iter().filter(|sum| sum.contents_of(self.me).next().is_some()) {
            // What the member signed under another key says nothing of what this one has signed.
            let key =
                self.agreement.roster().get(self.me).and_then(|me| me.key_in(own.height.epoch));
            is_void |= key == Some(self.key.public()) && self.clearance.note_own(own.height);
        }
        if is_void {
            tracing::warn!(
                "the fleet holds an event of this node that its disk does not: not voting until it is current"
            );
            self.freshness.discard_markers();
            self.voter.unflushed = None;
            self.save_fence(out);
        }
        for record in Record::events(&self.agreement.dag, &news.sums, &news.bodies) {
            self.log.append(&record, out);
        }
        self.take_news(now, &news);
    }

    /// Only a client of this node can be waiting for the very first moment of a verdict.
    pub(super) fn urgency(&self) -> (Timing, bool) {
        (self.timing(), self.proposals.saved().next().is_some())
    }

    pub(super) fn take_news(&mut self, now: Now, news: &News) {
        for (from, sum) in &news.attestations {
            let (head, Agreement { crypto, checkpoints, .. }) =
                (self.agreement.head(), &mut self.agreement);
            checkpoints.hear_sum(crypto, *from, sum.clone(), head);
        }
        news.bodies.iter().for_each(|body| self.absorb(now, body));
        news.evidence.iter().for_each(|evidence| self.accuse(now, evidence.clone()));
        for &height in &news.forked {
            let forkers =
                self.gossip.signatures(height).into_iter().flat_map(|it| it.forkers().iter());
            if height.epoch == self.agreement.roster().epoch {
                // A former member's key can still sign, and there is no vote to take from it.
                let dag = &mut self.agreement.dag;
                let voters = dag.roster().voters();
                forkers.filter(|&it| voters.contains(it)).for_each(|it| dag.distrust(it));
            }
            self.accusations.forked.insert(height);
        }
    }

    /// Takes in the payload of a body that has just entered the DAG.
    fn absorb(&mut self, now: Now, event: &Body<Payload>) {
        if payload::markers(&event.payload).next().is_some() {
            self.voter.loaded = self.voter.loaded.max(event.height);
        }
        for unverified in payload::proposals(&event.payload) {
            if let Some(proposal) = self.verify_if_new(now, unverified) {
                // One dated ahead would be fresh whenever it came, and never get backlog's turn.
                match now.wall.since(proposal.made()).max(proposal.made().since(now.wall)) > FRESH {
                    true => self.take_backlog(now, proposal),
                    false => self.take_fresh(now, None, proposal),
                }
            }
            self.pool.carried(unverified);
        }
    }

    pub(super) fn decide(&mut self, now: Now, out: &mut Vec<Effect>) {
        self.decide_knowing(now, Height::default(), out);
    }

    /// `known` is a head that this node had reached before it was restarted.
    pub(super) fn decide_knowing(&mut self, now: Now, known: Height, out: &mut Vec<Effect>) {
        let proven = self.freshness.proven();
        while self.has_rules()
            && let Some(Decided { winner, entries }) =
                self.agreement.decide(self.sync.trust.chain(), known)
        {
            // Retired keys could put a fresh marker into an old order.
            if let Winner::Head(head) = &winner
                && head.event.height.epoch >= self.sync.trust.roster().epoch
                && self.freshness.read(self.me, head)
                && !self.clearance.is_cleared()
            {
                self.clearance.marker_ordered(head.event.height);
                self.save_fence(out);
            }
            entries.iter().for_each(|entry| self.witness_entry(now, entry));
            for proposal in
                winner.ordered().iter().flat_map(|event| payload::proposals(&event.payload))
            {
                self.witness_ordered(now, proposal);
                self.pool.remove_if_spent(proposal.claimed_origin(), &self.agreement.ledger);
            }
            for entry in entries.into_iter().map(Arc::new) {
                out.push(Effect::Archive(Task::Append(entry.clone())));
                self.pool.remove_if_spent(entry.proposal.origin(), &self.agreement.ledger);
                self.proposals.resolve(&entry.proposal.id());
                out.push(Effect::Ordered(entry));
            }
        }
        self.time_proof(proven);
        let is_current = self.freshness.is_current(now.uptime);
        self.clock.see(now.uptime, self.agreement.ledger.agreed_time(), is_current);
    }

    /// Shows the clock the round that has renewed the proof, if one has. It may have closed its epoch.
    fn time_proof(&mut self, before: Option<Duration>) {
        if self.freshness.proven() != before
            && let Some(clocks) = self.agreement.dags().filter_map(Dag::last_clocks).last()
        {
            self.clock.see_round(clocks);
        }
    }

    /// As with a head, an epoch that is known to have closed proves nothing.
    fn look_ahead(&mut self, now: Now, out: &mut Vec<Effect>) {
        let (dag, head) = (&self.agreement.dag, self.agreement.head());
        let proven = self.freshness.proven();
        if head.epoch >= self.sync.trust.roster().epoch
            && self.has_rules()
            && let Some(round) = self.freshness.look_ahead(now.uptime, self.me, (dag, head.round))
            && !self.clearance.is_cleared()
        {
            self.clearance.clear(dag.at(round + 1));
            self.save_fence(out);
        }
        self.time_proof(proven);
    }

    /// Takes a verified certificate for a height that this node has passed.
    pub(super) fn accept_certificate(&mut self, certificate: &Certificate, out: &mut Vec<Effect>) {
        match self.agreement.checkpoints.compare(certificate) {
            Match::Ours(certified) => self.settle(certified, out),
            Match::Unknown => {}
            Match::Differs => self.log.diverge(certificate.checkpoint.position, out),
        }
    }

    /// Builds on a certificate for one of this node's own checkpoints.
    fn settle(&mut self, certified: Certified, out: &mut Vec<Effect>) {
        self.log.append(&Record::Certified(Box::new(certified.certificate.clone())), out);
        self.adopt(certified, out);
        if self.log.is_overgrown(self.me) {
            self.rewrite_log(out);
        }
    }

    fn jump(&mut self, now: Now, certified: Certified, out: &mut Vec<Effect>) {
        if certified.certificate.checkpoint.height <= self.agreement.head() {
            return self.accept_certificate(&certified.certificate, out);
        }
        tracing::info!(
            position = certified.ledger.position(),
            "caught up to a certified checkpoint"
        );
        self.last_rounds = self.last_rounds.take().or(LastRounds::of(
            now.uptime,
            &self.agreement.dag,
            &self.gossip,
            self.following.is_on() || self.standing().is_narrow,
        ));
        self.adopt(certified, out);
        self.gossip.jumped(&self.agreement.dag);
        self.review_accusations();
        self.freshness.renew_marker();
        self.following.jumped(now.uptime);
        self.least_gap = Some(Round::MAX).filter(|_| !self.following.is_on());
        self.rewrite_log(out);
    }

    pub(super) fn adopt(&mut self, certified: Certified, out: &mut Vec<Effect>) {
        let (attesters, roster) = (self.sync.trust.roster(), certified.ledger.roster());
        if roster.epoch > attesters.epoch {
            let succession = Succession::new(certified.certificate.clone(), attesters, roster);
            if self.sync.trust.reached() == attesters && !self.sync.trust.follow(succession) {
                // To go on would leave a hole in the chain of rosters that nothing could fill.
                return out.push(Effect::Stop(format!(
                    "the certificate that begins epoch {} does not follow from the roster before. \
                     Nothing was built on it. Start the node again",
                    roster.epoch
                )));
            }
            self.sync.trust.certified(roster);
        }
        self.keep_for_absentees(&certified.certificate.checkpoint, out);
        self.archive_sums(out);
        let certificate = Box::new(certified.certificate.clone());
        self.agreement.adopt(certified);
        self.gossip.prune(self.agreement.oldest());
        out.push(Effect::Archive(Task::Anchor(self.agreement.ledger.order().clone(), certificate)));
        self.pool.remove_proposals(|proposal| self.agreement.ledger.is_spent(proposal));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tidewatch_fleet::{Crypto, RULES, trial};

    use super::*;
    use crate::sync::rig::history;
    use crate::{Config, Recovered};

    #[test]
    fn nothing_is_built_on_a_certificate_that_the_chain_of_rosters_can_not_take() {
        let history = history(2);
        let config = Config {
            rules: RULES,
            crypto: Crypto::new(history.genesis.fleet()),
            genesis: history.genesis,
            successions: Vec::new(),
            key: trial::member_key(0),
            tuning: Default::default(),
            seed: [0; 32],
        };
        let (disk, store) = (Recovered::default(), Box::new(BTreeMap::new()));
        let (mut node, _) = Node::start(config, disk, store, Now::default()).unwrap();
        let (sound, ledger) = (history.succession.certificate, Arc::new(history.ledger));
        let mut spoilt = sound.clone();
        spoilt.signature = history.certificate.signature;
        for (certificate, stops, epoch) in [(spoilt, true, 0), (sound, false, 1)] {
            let out = &mut Vec::new();
            node.adopt(Certified { certificate, ledger: ledger.clone() }, out);
            assert_eq!(out.iter().any(|it| matches!(it, Effect::Stop(_))), stops);
            assert_eq!((node.ledger().roster().epoch, node.latest_roster().epoch), (epoch, epoch));
        }
    }
}
