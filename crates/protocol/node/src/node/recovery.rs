//! Starting from whatever the disk holds, and keeping the log short enough to start from.

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::{Hash, IncarnationId, Now};
use tidewatch_ledger::{Chain, Decision, Proposal, start_under};
use tidewatch_mesh::{Budget, Mesh};
use tidewatch_order::{Clearance, Fences};

use super::alarm_clock::AlarmClock;
use super::happenings::Lookout;
use super::isolation::coverage::coverages_at_start;
use super::isolation::old_refusals::OldRefusals;
use super::{Config, Node};
use crate::agreement::Agreement;
use crate::agreement::checkpoints::{Certified, Match};
use crate::archive::{Archive, Report, Task};
use crate::equivocation::Witness;
use crate::log::Log;
use crate::presence::Presence;
use crate::proposals::Proposals;
use crate::provenance::Verdict;
use crate::rounds::Rounds;
use crate::sync::{Syncer, Trust};
use crate::time::freshness::Freshness;
use crate::voting::roll_call::{RollCall, first_serial};
use crate::voting::twin::TwinWatch;
use crate::{Effect, Record, Recovered, StartError, Store};

impl Node {
    /// The archive is for the caller to run, on another thread.
    pub fn start(
        config: Config,
        recovered: Recovered,
        store: Box<dyn Store>,
        now: Now,
    ) -> Result<(Node, Archive), StartError> {
        let Config { genesis, successions, key, crypto, rules, tuning, seed } = config;
        let (bytes, boot) = (recovered.records.iter().map(Vec::len).sum(), recovered.boot);
        let mut chain = Chain::found(&genesis);
        chain.extend(&crypto, successions)?;
        let roster = chain.roster().clone();
        let me = roster
            .by_key(&key.public())
            .ok_or_else(|| StartError::unlisted(key.public(), &roster))?;
        let member = &roster.members[me.index()];
        let (records, disk) = recovered.read(crypto.fleet(), member, Hash::of("disk", &seed))?;
        let mut archive = Archive::open(store, &genesis, crypto.clone());
        archive.owner = Some(me);
        let agreement = Agreement::found(crypto.clone(), &genesis);
        archive.anchor(agreement.ledger.order());
        chain.successions().iter().for_each(|succession| archive.succeed(succession));
        // The archive has a second copy, in case the first could not be saved.
        let mut trust = Trust::new(crypto.clone(), chain);
        while archive
            .succession(trust.reached().epoch)
            .is_some_and(|next| trust.follow(next.clone()))
        {}
        let coverages = coverages_at_start(&records, disk.verdict);
        let mut rng = ChaCha8Rng::from_seed(seed);
        let mut node = Node {
            port: Default::default(),
            log: Log::found(bytes, disk.verdict != Verdict::Same),
            disk,
            witness: Witness::load(&archive),
            dozes_until: Default::default(),
            vouching: Default::default(),
            early_locks: Default::default(),
            lookout: Lookout::load(&archive),
            presence: Presence::start(coverages, now.wall, seed),
            old_refusals: OldRefusals::of_a_fleet_founded_on(genesis.rules),
            sync: Syncer::new(trust),
            rounds: Rounds::new(now, me, tuning.clone()),
            lag: Default::default(),
            agreement,
            pool: Default::default(),
            proposals: Proposals::new(
                me,
                start_under(IncarnationId(rng.random()), key.public()),
                genesis.founded,
            ),
            clearance: Clearance::at_start(Fences::default(), true),
            twin: TwinWatch::new(false),
            freshness: Freshness::new(now.uptime),
            looked: Default::default(),
            clock: Default::default(),
            alarm_clock: AlarmClock::load(&archive, boot, now),
            is_time_confirmed: false,
            roll_call: RollCall::new(me, rng.random(), first_serial(now.wall, &mut rng)),
            mesh: Mesh::new(me, roster, tuning.mesh, rng.random()).with_key(crypto, key.clone()),
            budget: Budget::default(),
            neighbours: Default::default(),
            me,
            key,
            rules,
            rng,
        };
        let fences = node.replay(now, records, &mut archive);
        node.lookout.forget_replayed();
        // The replay ran with no clearance, which says nothing of the disk.
        node.disk = disk;
        let suspect = disk.verdict == Verdict::Unknown;
        node.clearance = Clearance::at_start(fences, suspect);
        node.twin = TwinWatch::new(suspect);
        node.mesh.set_roster(now, node.linking_roster().clone());
        node.rounds.progress.frontier = node.agreement.frontier();
        node.log.position = node.ledger().position();
        node.alarm_clock.times_set = node.ledger().times_set();
        Ok((node, archive))
    }

    /// Runs the log through the code that wrote it. What that would do again is already done,
    /// but for what a crash may have taken from the archive. Gives the fences.
    fn replay(&mut self, now: Now, records: Vec<Record>, archive: &mut Archive) -> Fences {
        let mut fences = Fences::default();
        let (mut held, done) = (Vec::new(), &mut Vec::new());
        let epochs = records.iter().filter_map(|record| match record {
            Record::Events(events) => Some(events.height.epoch),
            &Record::Entered(epoch) => Some(epoch),
            _ => None,
        });
        let last_epoch = epochs.max();
        for record in records {
            match record {
                Record::Opening { .. }
                | Record::Entered(_)
                | Record::Diverged(_)
                | Record::Provenance(_)
                | Record::Coverages(_) => {}
                Record::Base(certificate, ledger) => {
                    let order = ledger.order().clone();
                    done.push(Effect::Archive(Task::Anchor(order, certificate.clone())));
                    self.sync.trust.certified(ledger.roster());
                    self.agreement.adopt(Certified { certificate: *certificate, ledger });
                }
                Record::Fences { fences: saved, .. } => fences = saved,
                Record::Events(events) => {
                    events.signed_by(self.me).for_each(|(lane, own)| fences.pass(lane, own));
                    let mut news = self.rounds.restore(events, &mut self.agreement);
                    self.take_news(now, &mut news, done);
                }
                Record::Certified(certificate) => {
                    // The way through a closed epoch is by each floor that this node had in it,
                    // since an event of the floor round was taken without its parents.
                    let height = certificate.checkpoint.height;
                    let known = Some(height).filter(|it| Some(it.epoch) < last_epoch);
                    self.decide_knowing(now, known.unwrap_or_default(), done);
                    if let Match::Ours(certified) = self.agreement.checkpoints.compare(&certificate)
                    {
                        self.adopt(now, certified, done);
                    }
                }
                Record::Held(proposal) => held.push(proposal),
                Record::Proposed { proposal, idempotency_key } => {
                    if let Some(key) = idempotency_key {
                        done.extend(Task::remember(key, &proposal).map(Effect::Archive));
                    }
                    // The key may have been replaced since. The id stays the same.
                    let (proposal, crypto) = (Proposal::clone(&proposal), &self.agreement.crypto);
                    self.proposals.restore(Arc::new(proposal.signed_with(crypto, &self.key)));
                }
            }
        }
        self.decide(now, done);
        // The log's events show forks whose authors it has since expelled.
        self.review_accusations(now);
        done.push(Effect::Archive(Task::Find(self.proposals.judged(&self.agreement.ledger))));
        for effect in done.drain(..) {
            if let Effect::Archive(task) = effect
                && let Some(Report::Found(all)) = archive.run(task)
            {
                all.into_iter().for_each(|(id, is_granted)| self.resolve(id, is_granted));
            }
        }
        for proposal in held.into_iter().filter(|it| !self.agreement.ledger.is_spent(it)) {
            if !self.pool.holds(&proposal.clone().into()) {
                self.pool.insert_backlog(now.uptime, proposal.clone());
                self.pool.heed_withdrawal(&proposal, &self.agreement.ledger);
            }
        }
        // The log may have proposals under a key that has been replaced since.
        let (crypto, roster) = (self.agreement.crypto.clone(), self.ledger().roster().clone());
        self.strand(now, |it| {
            let signed = it.signed_claim();
            roster.get(it.author()).is_some_and(|by| !crypto.verify(&signed.statement(by.key)))
        });
        let mut own = Vec::from_iter(self.proposals.saved().cloned());
        own.retain(|it| !self.ledger().is_spent(it));
        own.sort_by_key(|it| it.origin());
        let is_unchecked = |it: &mut Arc<Proposal>| {
            !self.has_rules()
                && matches!(it.decision(), Decision::Lockout { .. })
                && it.key().is_some()
                && it.request().signatures().is_empty()
        };
        self.proposals.unchecked = own.extract_if(.., is_unchecked).collect();
        self.proposals.forwarding.note_restores(&own, &self.agreement.ledger);
        for proposal in &own {
            self.pool.insert_backlog(now.uptime, proposal.clone());
            self.pool.heed_withdrawal(proposal, &self.agreement.ledger);
        }
        self.pool.take_arrivals();
        fences
    }

    pub(super) fn mend_log(&mut self, out: &mut Vec<Effect>) {
        if self.log.unsound {
            if self.is_suspect() {
                tracing::warn!(
                    "the disk is empty, old or damaged: not voting until the fleet shows this node to be current"
                );
            }
            self.rewrite_log(out);
        }
    }

    pub(super) fn rewrite_log(&mut self, out: &mut Vec<Effect>) {
        let agreement = &self.agreement;
        let mut records =
            vec![Record::opening(agreement.crypto.fleet(), self.key.public()), self.fences()];
        records.push(Record::Provenance(self.disk));
        records.push(Record::Coverages(self.presence.coverages.whole()));
        records.extend(self.proposals.records());
        let pending =
            self.proposals.forwarding.proposals().chain(self.pool.proposals().map(|(it, _)| it));
        records
            .extend(pending.filter(|it| self.proposals.must_hold(it)).cloned().map(Record::Held));
        records.extend(
            agreement
                .certified()
                .map(|base| Record::Base(Box::new(base.certificate.clone()), base.ledger.clone())),
        );
        records.extend(self.rounds.records(agreement).into_iter().map(Record::Events));
        self.log.rewrite(&records, out);
    }
}
