//! Signing our own excerpts, taking in others', and finding those that a feed keeps back.
//!
//! A feed can't forge or thin a bulletin, but it can withhold one, and silence looks like calm. So a node
//! *audits* its neighbours in turn: it says how far it has the authors that it has had no bulletin of lately, and is
//! told which have changed an urgent key since. That is only a claim. If no bulletin meets it, the whole snapshot is
//! fetched, and the neighbour that gave it becomes the feed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use tidewatch_fleet::{MemberId, MemberSet};
use tidewatch_mesh::Class;

use super::Replica;
use super::intake::{EFFORT_MAX, SIGNATURE_EFFORT, WASTED_EFFORT_MAX};
use super::message::{Message, Reply, Request};
use super::outbox::Outbox;
use super::store::Store;
use crate::state::contribution::Contribution;
use crate::state::dictionary::Owner;
use crate::state::effort::Effort;
use crate::state::excerpt::Bulletin;
use crate::state::patch;
use crate::state::snapshot::{Mark, Snapshot};

/// In one audit: about a packet of them.
pub const AUDITED_MAX: usize = 240;

#[derive(Debug, Default)]
pub struct Bulletins {
    /// When our own excerpt may next be signed, and the batch as of which it was last looked at.
    release_at: Duration,
    reviewed: u64,
    heard_at: BTreeMap<MemberId, Duration>,
    audit_at: Duration,
    /// The neighbours that owe an answer.
    audited: MemberSet,
    /// By author and claimant.
    suspicions: BTreeMap<(MemberId, MemberId), Suspicion>,
}

#[derive(Debug)]
struct Suspicion {
    sequence: u64,
    mark: Mark,
    since: Duration,
}

/// The answer to an audit.
pub fn findings(reached: &[(MemberId, u64)], store: &Store, outbox: &mut Outbox) -> Reply {
    let later = |(&author, &theirs): (&MemberId, &u64)| {
        let branch = store.sole_branch(author).filter(|it| it.seal.place.sequence > theirs)?;
        outbox.charge_reading(Class::ObservedCatchUp, 16 * branch.contribution.keys.urgent().len());
        let sequence = branch.urgent_sequence();
        (sequence > theirs).then(|| (author, sequence, branch.mark()))
    };
    Reply::Findings(BTreeMap::from_iter(reached.iter().copied()).iter().filter_map(later).collect())
}

impl Replica {
    /// Only what is saved is signed, and only while somebody reads it.
    pub(super) fn sign_excerpt(&mut self, now: Duration) {
        let branch = self.store.sole_branch(self.me).filter(|it| {
            it.seal.place.start == self.writer.start
                && it.seal.place.sequence > self.bulletins.reviewed
        });
        let Some(branch) = branch.filter(|_| now >= self.bulletins.release_at) else { return };
        self.bulletins.reviewed = branch.seal.place.sequence;
        let signed = self.store.excerpt(self.me).map_or(0, |it| it.seal.place.sequence);
        if branch.urgent_sequence() > signed
            && let Some(excerpt) = branch.excerpt()
        {
            self.store.admit_excerpt(now, Arc::new(self.writer.sign_excerpt(excerpt)), false);
            self.bulletins.release_at = now + self.cadence.release;
            self.readers.changed(self.me, now);
        }
    }

    pub(super) fn take_bulletins(&mut self, now: Duration, mut mail: Vec<(MemberId, Bulletin)>) {
        // One of each author at a time, so that their signatures can be checked as one batch.
        mail.sort_by_key(|(_, it)| it.author);
        let chains = mail.chunk_by(|a, b| a.1.author == b.1.author);
        let mut ranked = Vec::from_iter(chains.flat_map(|chain| chain.iter().zip(0usize..)));
        ranked.sort_by_key(|&(_, rank)| rank);
        for batch in ranked.chunk_by(|a, b| a.1 == b.1) {
            let (mut applied, mut statements) = (Vec::new(), Vec::new());
            for &(&(peer, ref bulletin), _) in batch {
                if let Some((excerpt, effort)) = self.apply_bulletin(now, peer, bulletin) {
                    let key = self.roster.members[excerpt.author.index()].key;
                    statements.push(excerpt.excerpt_statement(key));
                    applied.push((peer, excerpt, effort));
                }
            }
            let verdicts = self.crypto.verify_each(&statements);
            for ((peer, excerpt, effort), holds) in applied.into_iter().zip(verdicts) {
                let author = excerpt.author;
                if !holds {
                    self.refuse_bulletin(now, peer, author);
                    continue;
                }
                self.charge_effort(now, author, effort + SIGNATURE_EFFORT);
                self.store.admit_excerpt(
                    now,
                    Arc::new(excerpt),
                    self.store.delayed.0.contains(author),
                );
                self.bulletins.heard_at.insert(author, now);
                self.readers.changed(author, now + self.cadence.linger);
                self.progress.bulletins += 1;
            }
        }
    }

    /// Also gives the effort that its author is to answer for.
    fn apply_bulletin(
        &mut self,
        now: Duration,
        peer: MemberId,
        bulletin @ &Bulletin { author, after, sequence, .. }: &Bulletin,
    ) -> Option<(Snapshot, usize)> {
        let branch = self.plain_branch(author).filter(|_| self.feeds.feed(author) == Some(peer))?;
        let (held, reached) = (self.store.excerpt(author), |it: &Snapshot| it.seal.place.sequence);
        let base = match held {
            Some(held) if reached(held) >= sequence => return None,
            _ if !self.may_take(now, author) || self.shuns(now, peer) => None,
            _ if after == 0 => Some(Contribution::default()),
            Some(held) if reached(held) >= after => Some(held.contribution.clone()),
            _ if reached(branch) >= sequence && self.tiers.periodic.contains(author) => {
                return None;
            }
            _ if (after..sequence).contains(&reached(branch)) => {
                branch.excerpt().map(|it| it.contribution)
            }
            _ => None,
        };
        let Some(base) = base else {
            self.feeds.missed(author, peer);
            return None;
        };
        let owner = Owner::Named(&self.roster.members[author.index()].name);
        let effort = &mut Effort::up_to(EFFORT_MAX);
        let Ok(excerpt) = bulletin.clone().apply(owner, (branch, &base), effort) else {
            self.refuse_bulletin(now, peer, author);
            return None;
        };
        // As with a patch, its sender may have padded it.
        let authors = effort.spent().min(patch::worth(&base, &excerpt.contribution));
        if effort.spent() - authors > WASTED_EFFORT_MAX {
            self.shun(now, peer);
        }
        Some((excerpt, authors))
    }

    /// It may be honest, if its author has compacted its keys. The whole snapshot is a fresh footing.
    fn refuse_bulletin(&mut self, now: Duration, peer: MemberId, author: MemberId) {
        self.progress.refused_runs += 1;
        self.shun(now, peer);
        self.feeds.missed(author, peer);
    }

    pub(super) fn audit(&mut self, now: Duration, outbox: &mut Outbox) {
        let wait = self.cadence.release + self.cadence.settle;
        let ripe = self.bulletins.suspicions.extract_if(.., |_, it| now >= it.since + wait);
        for ((author, peer), Suspicion { sequence, mark, .. }) in Vec::from_iter(ripe) {
            if self.store.urgent_reach(author) < sequence {
                self.note_claim((author, vec![mark]), peer, None);
            }
        }
        if now < self.bulletins.audit_at || self.tiers.periodic.is_empty() {
            return;
        }
        let free =
            outbox.routes.neighbours.iter().filter(|&it| outbox.may_send(it, Class::Observed));
        let Some(peer) = free.choose(&mut self.rng) else { return };
        let (silent, heard): (Vec<_>, Vec<_>) = self.tiers.periodic.iter().partition(|author| {
            self.bulletins.heard_at.get(author).is_none_or(|&at| now > at + self.cadence.quiet)
        });
        // A feed could also pass on every bulletin, but late. So a few of the rest are checked too.
        let mut authors = heard.into_iter().choose_multiple(&mut self.rng, AUDITED_MAX / 16);
        authors
            .extend(silent.into_iter().choose_multiple(&mut self.rng, AUDITED_MAX - authors.len()));
        let reached = authors.into_iter().map(|it| (it, self.store.urgent_reach(it))).collect();
        outbox.send(peer, Class::Observed, &Message::Request(Request::Audit(reached)));
        self.bulletins.audited.insert(peer);
        self.bulletins.audit_at = now + wait;
    }

    pub(super) fn take_findings(
        &mut self,
        now: Duration,
        peer: MemberId,
        findings: Vec<(MemberId, u64, Mark)>,
    ) {
        if !self.bulletins.audited.remove(peer) {
            return;
        }
        for (author, sequence, mark) in findings.into_iter().take(AUDITED_MAX) {
            if self.tiers.periodic.contains(author) {
                let suspicion = Suspicion { sequence, mark, since: now };
                self.bulletins.suspicions.entry((author, peer)).or_insert(suspicion);
            }
        }
    }
}
