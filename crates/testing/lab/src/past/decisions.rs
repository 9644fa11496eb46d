//! The order of the past, in each node's database and in its decision log.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rayon::prelude::*;
use tidewatch_fleet::{Crypto, Hash, Height, IncarnationId, MemberId, SecretKey, Timestamp, codec};
use tidewatch_ledger::{
    Act, Approved, Certificate, Decision, Ledger, Motion, Origin, Proposal, Request, Succession,
};
use tidewatch_node::archive::Archive;
use tidewatch_node::{Record, first_record};
use tidewatch_storage::disk::{DATABASE, DECISION_LOG, Database, Databases, Log};

use super::{DECISIONS_WHILE_WHOLE, Past, Side, Signers, TURBINE_PREFIX, share};

/// A lockout, a dispatch, a clear and a release.
const JOB_STEPS: u64 = 4;
/// Jobs that are signed side by side, before the ledger takes them in turn.
const JOBS_AT_ONCE: u64 = 2048;
const TURBINES: u64 = 1_500;
/// The rest of a backlog has expired by the time that it is judged, as most real ones would have.
const BACKLOG_GRANTED_ONE_IN: usize = 10;
const BACKLOG_EXPIRY: Duration = Duration::from_secs(600);
const START: IncarnationId = IncarnationId(1);

struct OrderBuilder<'a> {
    signers: &'a Signers,
    ledger: Ledger,
    archive: Archive,
    database: Databases,
    /// Each member's next.
    sequences: Vec<u64>,
    jobs: u64,
    /// Of the last change of roster.
    certificate: Option<Certificate>,
}

/// Gives the ledger of the side that stayed connected.
pub fn write(past: &Past, signers: &Signers, dark: &Side, others: &Side) -> Result<Ledger> {
    let first = others.here.iter().chain(&dark.here).next().map(|(_, data)| data.as_path());
    let scratch = first.map_or_else(tempfile::tempdir, tempfile::tempdir_in)?;
    let path = scratch.path().join(DATABASE);
    let (ledger, database) =
        (Ledger::found(&signers.genesis), Databases::open(scratch.path(), false)?);
    let archive =
        Archive::open(Box::new(database.clone()), &signers.genesis, signers.crypto.clone());
    let sequences = vec![0; past.nodes];
    let mut builder =
        OrderBuilder { signers, ledger, archive, database, sequences, jobs: 0, certificate: None };

    let everyone = [dark.members.as_slice(), &others.members].concat();
    builder.epoch(&everyone, DECISIONS_WHILE_WHOLE, (signers.began, signers.cut), false)?;
    builder.database.flush()?;
    let mut parting = Vec::new();
    for &member in &dark.members {
        let pending = builder.pending(past, member);
        if let Some((_, data)) = dark.here.iter().find(|(id, _)| *id == member) {
            Database::copy(&path, &data.join(DATABASE))?;
            Log::create(&data.join(DECISION_LOG), &builder.log(member, &pending))?;
        }
        parting.extend(pending.into_iter().take(1));
    }

    builder.order(&signers.crypto, &parting);
    let epochs = past.absence.roster_changes;
    ensure!(epochs > 0, "the past must end with a change of roster");
    let mut length = DECISIONS_WHILE_WHOLE;
    for epoch in 0..epochs {
        length += share(past.absence.decisions, epochs as usize, epoch as usize);
        let during = (signers.during_cut(epoch, epochs), signers.during_cut(epoch + 1, epochs));
        builder.epoch(&others.members, length, during, epoch + 1 == epochs)?;
    }
    builder.database.flush()?;
    for (member, data) in &others.here {
        Log::create(&data.join(DECISION_LOG), &builder.log(*member, &[]))?;
    }
    // Once it is closed, the database is one file.
    let ledger = builder.ledger.clone();
    drop(builder);
    others
        .here
        .par_iter()
        .try_for_each(|(_, data)| fs::copy(&path, data.join(DATABASE)).map(drop))?;
    Ok(ledger)
}

impl OrderBuilder<'_> {
    /// Has `authors` work until the order has this `length`, and end with a change of roster. In
    /// each, a guest vessel that never starts gives its place to the next, unless it is the `last`.
    fn epoch(
        &mut self,
        authors: &[MemberId],
        length: u64,
        (from, to): (Timestamp, Timestamp),
        last: bool,
    ) -> Result<()> {
        let (signers, before) = (self.signers, self.ledger.roster().clone());
        let guest = |epoch: u64| format!("guest{epoch}");
        let key =
            SecretKey::from_seed(Hash::of("guest", &(signers.crypto.fleet(), before.epoch)).0);
        let admission = Act::Admit {
            member: guest(before.epoch),
            keys: key.publics().into(),
            weight: 1,
            address: None,
        };
        let removal = before.epoch.checked_sub(1).map(|epoch| Act::Remove { member: guest(epoch) });
        let acts: Vec<_> = removal.into_iter().chain((!last).then_some(admission)).collect();

        let room = length.checked_sub(self.ledger.position() + acts.len() as u64);
        let Some(steps) = room else { anyhow::bail!("too few decisions for so many rosters") };
        self.work(authors, steps, (from, to));
        let mut motions = Vec::new();
        for act in acts {
            let via = before.members[authors[0].index()].name.clone();
            let motion =
                Motion { act, via, reason: None, lapses: to.after(Duration::from_secs(3600)) };
            let approved = Approved::by(&signers.crypto, motion, &signers.stewards);
            let origin = self.origin(authors[0], 1);
            motions.push(signers.propose(
                origin,
                to,
                Request::by("trial", Decision::Motion(Box::new(approved))),
            ));
        }
        let entries = self.ledger.apply(&signers.crypto, to, &motions);
        entries.iter().for_each(|entry| self.archive.append(entry));
        ensure!(
            entries.iter().all(|it| it.refusal.is_none()),
            "too few nodes to change the roster"
        );
        ensure!(self.ledger.position() == length, "a proposal of the past left no entry");

        let round = to.since(from).as_secs();
        let checkpoint = self.ledger.checkpoint(Height { epoch: before.epoch, round });
        let with_key = |&member: &MemberId| (member, signers.key(member).clone());
        let attesters = authors.iter().take(before.honest_minimum() as usize);
        let certificate = Certificate::by(&signers.crypto, checkpoint, attesters.map(with_key));
        self.archive.succeed(&Succession::new(certificate.clone(), &before, self.ledger.roster()));
        self.certificate = Some(certificate);
        Ok(())
    }

    /// Orders this many steps of whole jobs. The last job may be left half done.
    fn work(&mut self, authors: &[MemberId], steps: u64, (from, to): (Timestamp, Timestamp)) {
        let (signers, jobs) = (self.signers, steps.div_ceil(JOB_STEPS));
        for first in (0..jobs).step_by(JOBS_AT_ONCE as usize) {
            let plan = |job: u64| {
                self.jobs += 1;
                let origin = self.origin(authors[self.jobs as usize % authors.len()], JOB_STEPS);
                (origin, from.after(to.since(from).mul_f64(job as f64 / jobs as f64)), self.jobs)
            };
            let plans: Vec<_> = (first..jobs.min(first + JOBS_AT_ONCE)).map(plan).collect();
            // The ledger checks one signature at a time. This has them checked side by side first.
            let (crypto, roster) =
                (Crypto::simulated(signers.crypto.fleet()), self.ledger.roster());
            let mut proposals: Vec<_> = (plans.into_par_iter())
                .flat_map_iter(|(origin, made, number)| signers.job(origin, made, number))
                .filter(|proposal| proposal.verify(&crypto, roster))
                .collect();
            proposals.truncate((steps - first * JOB_STEPS) as usize);
            self.order(&crypto, &proposals);
        }
    }

    fn order(&mut self, crypto: &Crypto, proposals: &[Proposal]) {
        for proposal in proposals {
            for entry in self.ledger.apply(crypto, proposal.made(), [proposal]) {
                self.archive.append(&entry);
            }
        }
    }

    /// What a dark member has pending: first the proposal that got out, and then its backlog.
    fn pending(&mut self, past: &Past, member: MemberId) -> Vec<Proposal> {
        let (signers, node) = (self.signers, member.index());
        let lockout = |turbine, tag, expires_in| Request {
            reason: Some(tag),
            expires_in,
            ..Request::by("trial", Decision::Lockout { turbine })
        };
        let parting = lockout(format!("{TURBINE_PREFIX}P{node}"), Past::parting_tag(node), None);
        let mut pending = vec![signers.propose(self.origin(member, 1), signers.cut, parting)];
        for (number, tag) in past.backlog_tags(node).enumerate() {
            let made = signers.during_cut(number as u64, past.absence.backlog_each + 1);
            let expiry = (number % BACKLOG_GRANTED_ONE_IN > 0).then_some(BACKLOG_EXPIRY);
            let request = lockout(format!("B{node}x{number}"), tag, expiry);
            pending.push(signers.propose(self.origin(member, 1), made, request));
        }
        pending
    }

    /// Takes `count` of the author's sequences, and gives the first.
    fn origin(&mut self, author: MemberId, count: u64) -> Origin {
        let next = &mut self.sequences[author.index()];
        *next += count;
        Origin { author, start: START, sequence: *next - count }
    }

    fn log(&self, member: MemberId, pending: &[Proposal]) -> Vec<Vec<u8>> {
        let proposed = |proposal: &Proposal| Record::Proposed {
            proposal: Arc::new(proposal.clone()),
            idempotency_key: None,
        };
        let base = |certificate| Record::Base(Box::new(certificate), Arc::new(self.ledger.clone()));
        let records = pending.iter().map(proposed).chain(self.certificate.clone().map(base));
        let first = first_record(&self.signers.genesis, &self.signers.key(member).public());
        [first].into_iter().chain(records.map(|record| codec::encode(&record))).collect()
    }
}

impl Signers {
    fn propose(&self, origin: Origin, made: Timestamp, request: Request) -> Proposal {
        Proposal::sign(&self.crypto, self.key(origin.author), origin, made, request)
    }

    fn job(&self, first: Origin, made: Timestamp, number: u64) -> [Proposal; JOB_STEPS as usize] {
        let step = |step: u64, decision| {
            self.propose(
                Origin { sequence: first.sequence + step, ..first },
                made,
                Request::by("trial", decision),
            )
        };
        let (turbine, crew) = (format!("{TURBINE_PREFIX}T{}", number % TURBINES), number % 400);
        let lockout = step(0, Decision::Lockout { turbine });
        let dispatch =
            step(1, Decision::Dispatch { lockout: lockout.id(), crew: format!("C{crew}") });
        let clear = step(2, Decision::Clear { dispatch: dispatch.id() });
        let release = step(3, Decision::Release { lockout: lockout.id() });
        [lockout, dispatch, clear, release]
    }
}
