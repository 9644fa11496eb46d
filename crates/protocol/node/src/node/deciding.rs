//! From events that have arrived to final entries and certificates.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewatch_fleet::{Height, MemberId, Now, RULES, Roster};
use tidewatch_ledger::{Certificate, Succession, UnverifiedProposal};

use super::{Node, Stage};
use crate::agreement::checkpoints::{Certified, Match};
use crate::archive::Task;
use crate::pool::is_fresh;
use crate::rounds::News;
use crate::sync::Fetched;
use crate::{Effect, Record};

impl Node {
    pub(super) fn advance(&mut self, now: Now, out: &mut Vec<Effect>) {
        let roster = self.ledger().roster().clone();
        if let Some(Fetched { certified, entries }) = self.sync.take_ledger() {
            self.keep_skipped(&certified.ledger, out);
            let position = self.agreement.ledger.position();
            for entry in entries.into_iter().filter(|entry| entry.position > position) {
                out.push(Effect::Archive(Task::Append(Arc::new(entry))));
            }
            self.jump(now, certified, out);
        }
        self.admit(now, out);
        self.decide(now, out);
        self.log.enter(self.agreement.ledger.roster().epoch, out);
        if let Some(closing) =
            self.sync.trust.chain().closing(self.agreement.certified_roster().epoch)
            && closing.certificate.checkpoint.height <= self.agreement.head()
        {
            self.accept_certificate(now, &closing.certificate.clone(), out);
        }
        if let Some(certified) = self.agreement.checkpoints.certify(&self.agreement.crypto) {
            self.settle(now, certified, out);
        }
        if let Some(interim) = self.agreement.checkpoints.certify_interim(&self.agreement.crypto) {
            self.accept_certificate(now, &interim, out);
        }
        if self.ledger().roster().epoch != roster.epoch {
            self.relink(now);
            self.strand_proposals_of_retired_keys(now, &roster);
            self.witness.renew_patience(now.uptime);
            self.review_accusations(now);
        }
        self.rounds.progress.reach(now, self.agreement.frontier());
    }

    fn strand_proposals_of_retired_keys(&mut self, now: Now, before: &Roster) {
        let (me, after) = (self.me, self.ledger().roster().clone());
        // What is in its own log it signs again. What a former disk had saved, it only holds.
        let own = self.pool.proposals().map(|(it, _)| it).filter(|it| it.author() == me);
        let own = own.filter(|it| {
            self.proposals.must_hold(it) && !it.verify(&self.agreement.crypto, &after)
        });
        let of_a_former_disk: BTreeSet<_> = own.map(|it| it.origin()).collect();
        let key = |roster: &Roster, author| roster.get(author).map(|member| member.key);
        let rekeyed = after.iter().filter(|&(id, member)| key(before, id) != Some(member.key));
        rekeyed.for_each(|(id, _)| self.pardon(id));
        self.strand(now, |it| {
            (it.author() != me || of_a_former_disk.contains(&it.origin()))
                && key(before, it.author()) != key(&after, it.author())
        });
    }

    /// For a member that has a new key. Whatever this node holds against it was done under the old one.
    fn pardon(&mut self, member: MemberId) {
        self.pool.shares.pardon(member);
        self.rounds.pardon(member);
        self.neighbours.pardon(member);
        self.witness.pardon(member);
    }

    fn admit(&mut self, now: Now, out: &mut Vec<Effect>) {
        let Stage { rounds, scene, .. } = self.stage(now);
        let mut news = rounds.admit(scene);
        self.note_own_events(now, &news, out);
        self.take_news(now, &mut news, out);
    }

    /// One that the disk did not know of shows that the disk is old, or the key in use elsewhere.
    fn note_own_events(&mut self, now: Now, news: &News, out: &mut Vec<Effect>) {
        let (mut is_void, was_cleared) = (false, self.clearance.is_cleared());
        for (lane, own) in news.signed_by(self.me) {
            // What the member signed under another key says nothing of what this one has signed. Nor does
            // an event of older rules, whose aggregate looks just like a round block's.
            let roster = self.agreement.view_of(own.epoch).map(|view| view.roster());
            let me = roster.filter(|it| it.rules >= RULES).and_then(|it| it.get(self.me));
            is_void |= me.is_some_and(|me| me.key == self.key.public())
                && self.clearance.note_own(lane, own);
        }
        if is_void {
            tracing::warn!(
                "the fleet holds an event of this node that its disk does not: not voting until it is current"
            );
            self.twin.note_signed_elsewhere(now.uptime, was_cleared);
            self.freshness.discard_evidence();
            self.doubt_own_reports(out);
            self.rounds.drop_held();
            self.save_fences(out);
        }
    }

    pub(super) fn take_news(&mut self, now: Now, news: &mut News, out: &mut Vec<Effect>) {
        news.records.drain(..).for_each(|events| self.log.append(&Record::Events(events), out));
        news.proposals().for_each(|(carrier, proposal)| self.absorb(now, carrier, proposal));
        news.evidence().iter().for_each(|evidence| self.inquiry(now).accuse(evidence.clone()));
        news.forked().for_each(|height| self.inquiry(now).note_fork(height));
    }

    /// Takes in a proposal that has come in an event.
    fn absorb(&mut self, now: Now, carrier: MemberId, unverified: &UnverifiedProposal) {
        if let Some(proposal) = self.verify_if_new(now, unverified) {
            let now = self.steadied(now);
            match is_fresh(&proposal, now.wall) {
                true => self.take_fresh(now, proposal),
                false => self.take_backlog(now, proposal),
            }
        }
        self.pool.carried(unverified);
        // A node that is catching up, or a light peer, is pushed nothing in any case.
        let is_pushed_to = self.freshness.is_current(now.uptime) && !self.mesh.is_lean();
        if is_pushed_to
            && carrier != self.me
            && ![carrier, self.me].contains(&unverified.claimed_origin().author)
        {
            self.pool.note_carried_by_another(now.uptime, unverified);
        }
    }

    pub(super) fn decide(&mut self, now: Now, out: &mut Vec<Effect>) {
        self.decide_knowing(now, Height::default(), out);
    }

    /// `known` is a head that this node had reached before it was restarted.
    pub(super) fn decide_knowing(&mut self, now: Now, known: Height, out: &mut Vec<Effect>) {
        let found = self.look_for_proofs();
        while self.has_rules()
            && let Some(decided) = self.agreement.decide(self.sync.trust.chain(), known)
        {
            if decided.winner.is_head() {
                self.see_beacon(now, &found, &decided.winner.payload_block);
            }
            let head = decided.head().map(|_| decided.winner.payload_block.hash().into());
            self.note_happenings(now, head, &decided.entries);
            decided.entries.iter().for_each(|entry| self.inquiry(now).see_entry(entry));
            for proposal in decided.proposals() {
                self.inquiry(now).see_ordered(proposal);
                self.pool.remove_if_spent(proposal.claimed_origin(), &self.agreement.ledger);
            }
            for entry in decided.entries.into_iter().map(Arc::new) {
                out.push(Effect::Archive(Task::Append(entry.clone())));
                self.pool.remove_if_spent(entry.proposal.origin(), &self.agreement.ledger);
                self.resolve(entry.proposal.id(), entry.refusal.is_none());
                self.early_locks.note(&entry);
                out.push(Effect::Ordered(entry));
            }
        }
        self.take_proofs(now, &found, out);
        self.keep_time(now);
    }

    /// Takes a verified certificate for a height that this node has passed.
    pub(super) fn accept_certificate(
        &mut self,
        now: Now,
        certificate: &Certificate,
        out: &mut Vec<Effect>,
    ) {
        match self.agreement.checkpoints.compare(certificate) {
            Match::Ours(certified) => self.settle(now, certified, out),
            Match::Unknown => {
                let is_interim = self.agreement.checkpoints.interim.take(certificate);
                let for_proofs = || Effect::Archive(Task::Certify(certificate.clone().into()));
                out.extend(is_interim.then(for_proofs));
            }
            Match::Differs => self.log.diverge(certificate.checkpoint.position, out),
        }
    }

    /// Builds on a certificate for one of this node's own checkpoints.
    fn settle(&mut self, now: Now, certified: Certified, out: &mut Vec<Effect>) {
        self.log.append(&Record::Certified(Box::new(certified.certificate.clone())), out);
        self.adopt(now, certified, out);
        if self.log.is_overgrown(self.me) {
            self.rewrite_log(out);
        }
    }

    fn jump(&mut self, now: Now, certified: Certified, out: &mut Vec<Effect>) {
        if certified.certificate.checkpoint.height <= self.agreement.head() {
            return self.accept_certificate(now, &certified.certificate, out);
        }
        if self.ledger().order().conflicts_with(certified.ledger.order()) {
            return self.log.diverge(certified.ledger.position(), out);
        }
        tracing::info!(
            position = certified.ledger.position(),
            "caught up to a certified checkpoint"
        );
        let is_narrow = self.mesh.is_lean() || self.mesh.is_faded();
        self.inquiry(now).keep_last_rounds(certified.certificate.checkpoint.height, is_narrow);
        self.note_jump(now, &certified.ledger);
        self.note_skipped(&certified.ledger, out);
        self.adopt(now, certified, out);
        self.rounds.jumped(&self.agreement);
        self.review_accusations(now);
        self.freshness.renew_nonce();
        self.rewrite_log(out);
    }

    pub(super) fn adopt(&mut self, now: Now, certified: Certified, out: &mut Vec<Effect>) {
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
        self.inquiry(now).keep_for_absentees(&certified.certificate.checkpoint, out);
        self.inquiry(now).archive_aggregates(out);
        let certificate = Box::new(certified.certificate.clone());
        if certificate.checkpoint.closes_epoch() {
            self.freshness.renew_nonce();
        }
        self.agreement.adopt(certified);
        self.rounds.prune(&self.agreement);
        out.push(Effect::Archive(Task::Anchor(self.agreement.ledger.order().clone(), certificate)));
        self.pool.remove_proposals(|proposal| self.agreement.ledger.is_spent(proposal));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tidewatch_fleet::{Crypto, Genesis, Hash, Purpose, trial};

    use super::*;
    use crate::sync::rig::history;
    use crate::{Config, Events, Recovered, first_record};

    fn started(genesis: Genesis) -> Node {
        let key = trial::member_key(0);
        let disk = Recovered {
            records: vec![first_record(&genesis, &key.public())],
            ..Recovered::default()
        };
        let config = Config {
            rules: RULES,
            crypto: Crypto::new(genesis.fleet()),
            genesis,
            successions: Vec::new(),
            key,
            tuning: Default::default(),
            seed: [0; 32],
        };
        Node::start(config, disk, Box::new(BTreeMap::new()), Now::default()).unwrap().0
    }

    /// Anyone can replay those of rules 5, and a fleet of suspect disks could never call its roll.
    #[test]
    fn an_event_of_its_own_that_the_disk_lacks_makes_it_suspect_unless_it_is_of_older_rules() {
        for (rules, is_suspect) in [(RULES, true), (5, false)] {
            let mut node = started(Genesis { rules, ..trial::genesis(&[1; 4]) });
            let (height, crypto) = (node.agreement.at(3), &node.agreement.crypto);
            let aggregate =
                crypto.sign_aggregate(&node.key, node.me, Purpose::Event, height, Hash::ZERO);
            let events = Events { aggregates: vec![aggregate.into_inner()], ..Events::at(height) };
            let news = node.rounds.restore(events, &mut node.agreement);
            node.note_own_events(Now::default(), &news, &mut Vec::new());
            assert_eq!(node.is_suspect(), is_suspect);
        }
    }

    #[test]
    fn nothing_is_built_on_a_certificate_that_the_chain_of_rosters_can_not_take() {
        let history = history(2);
        let mut node = started(history.genesis);
        let (sound, ledger) = (history.succession.certificate, Arc::new(history.ledger));
        let mut spoilt = sound.clone();
        spoilt.signature = history.certificate.signature;
        for (certificate, stops, epoch) in [(spoilt, true, 0), (sound, false, 1)] {
            let out = &mut Vec::new();
            node.adopt(Now::default(), Certified { certificate, ledger: ledger.clone() }, out);
            assert_eq!(out.iter().any(|it| matches!(it, Effect::Stop(_))), stops);
            assert_eq!((node.ledger().roster().epoch, node.latest_roster().epoch), (epoch, epoch));
        }
    }
}
