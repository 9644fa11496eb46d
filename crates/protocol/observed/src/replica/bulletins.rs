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
use tidewatch_fleet::{HalfAggregate, MemberId, MemberSet, Signature, Statement};
use tidewatch_mesh::Class;

use super::Replica;
use super::intake::{EFFORT_MAX, SIGNATURE_EFFORT, WASTED_EFFORT_MAX, in_waves};
use super::message::{Message, Reply, Request};
use super::outbox::Outbox;
use super::sequels::{Context, Sequel, Sequels, Signatures};
use super::store::Store;
use crate::state::contribution::Contribution;
use crate::state::dictionary::Owner;
use crate::state::effort::Effort;
use crate::state::excerpt::{Bulletin, UNSIGNED};
use crate::state::patch;
use crate::state::snapshot::{Mark, Snapshot};
use crate::state::vector::Place;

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
    /// By feed.
    contexts: BTreeMap<MemberId, Context>,
}

impl Bulletins {
    pub fn forget(&mut self, peer: MemberId) {
        self.contexts.remove(&peer);
    }

    /// The authors whose urgent changes no bulletin has brought, each with when an audit found that.
    pub fn overdue(&self) -> impl Iterator<Item = (MemberId, Duration)> {
        self.suspicions.iter().filter(|it| it.1.is_claimed).map(|(ids, it)| (ids.0, it.since))
    }
}

enum Arrival {
    Afresh(Bulletin),
    Further(Sequel, Signature),
}

impl Arrival {
    fn author(&self) -> MemberId {
        match self {
            Arrival::Afresh(it) => it.author,
            Arrival::Further(it, _) => it.author,
        }
    }
}

/// An excerpt whose signature is yet to be checked, and the effort that its author is to answer for.
type Applied = (Snapshot, usize);

#[derive(Debug)]
struct Suspicion {
    sequence: u64,
    mark: Mark,
    since: Duration,
    /// No bulletin came in time, so the whole snapshot is being fetched.
    is_claimed: bool,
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
            self.readers.excerpted(self.me, now);
        }
    }

    pub(super) fn take_bulletins(&mut self, now: Duration, mail: Vec<(MemberId, Message)>) {
        let mut signed = Vec::new();
        for (peer, message) in mail {
            match message {
                Message::Bulletins(all) => {
                    signed.extend(all.into_iter().map(|it| (peer, Arrival::Afresh(it))));
                }
                Message::Sequels(message) => {
                    match (self.unpack(peer, &message), message.signatures) {
                        (sequels, Signatures::Each(signatures)) => {
                            let all = sequels.into_iter().zip(signatures);
                            signed.extend(all.map(|it| (peer, Arrival::Further(it.0, it.1))));
                        }
                        (sequels, Signatures::Together(all)) => {
                            self.take_each(now, std::mem::take(&mut signed));
                            self.take_together(now, peer, sequels, &all);
                        }
                    }
                }
                _ => {}
            }
        }
        self.take_each(now, signed);
    }

    fn unpack(&mut self, peer: MemberId, message: &Sequels) -> Vec<Sequel> {
        self.bulletins.contexts.entry(peer).or_default().unpack(message).unwrap_or_else(|_| {
            self.feeds.lost_step(peer, self.roster.iter().map(|it| it.0));
            Vec::new()
        })
    }

    fn take_each(&mut self, now: Duration, mut mail: Vec<(MemberId, Arrival)>) {
        // One of each author at a time, so that their signatures can be checked as one batch.
        mail.sort_by_key(|(_, it)| it.author());
        for batch in in_waves(&mail, |(_, it)| it.author()) {
            let mut applied = Vec::new();
            for &(peer, ref arrival) in batch {
                if self.feeds.feed(arrival.author()) == Some(peer) {
                    applied.extend(self.apply(now, peer, arrival).map(|it| (peer, it)));
                }
            }
            let statements = Vec::from_iter(applied.iter().map(|it| self.statement(&it.1)));
            for ((peer, it), holds) in applied.into_iter().zip(self.crypto.verify_each(&statements))
            {
                match holds {
                    true => self.admit_excerpt(now, it),
                    false => self.refuse_bulletin(now, peer, it.0.author),
                }
            }
        }
    }

    /// All or none, so it takes even those of an author whose feed has just changed.
    fn take_together(
        &mut self,
        now: Duration,
        peer: MemberId,
        sequels: Vec<Sequel>,
        all: &HalfAggregate,
    ) {
        let members =
            sequels.iter().map(|it| it.author).filter(|&it| self.roster.get(it).is_some());
        let authors = MemberSet::from_iter(members);
        let are_distinct = authors.len() == sequels.len() && !authors.is_empty();
        let apply = |it| self.apply(now, peer, &Arrival::Further(it, UNSIGNED));
        let applied =
            are_distinct.then(|| sequels.into_iter().map(apply).collect::<Option<Vec<_>>>());
        let Some(applied) = applied.flatten() else {
            return self.feeds.lost_step(peer, authors.iter());
        };
        let statements = Vec::from_iter(applied.iter().map(|it| self.statement(it)));
        if self.crypto.verify_half_aggregate(&statements, all) {
            applied.into_iter().for_each(|it| self.admit_excerpt(now, it));
        } else {
            self.progress.refused_runs += 1;
            self.shun(now, peer);
            self.feeds.lost_step(peer, authors.iter());
        }
    }

    fn statement(&self, (excerpt, _): &Applied) -> Statement {
        excerpt.excerpt_statement(self.roster.members[excerpt.author.index()].key)
    }

    fn admit_excerpt(&mut self, now: Duration, (excerpt, effort): Applied) {
        let author = excerpt.author;
        self.charge_effort(now, author, effort + SIGNATURE_EFFORT);
        self.store.admit_excerpt(now, Arc::new(excerpt), self.store.delayed.0.contains(author));
        self.bulletins.heard_at.insert(author, now);
        self.readers.excerpted(author, self.cadence.turn_nearest(now + self.cadence.linger));
        self.progress.bulletins += 1;
    }

    fn apply(&mut self, now: Duration, peer: MemberId, arrival: &Arrival) -> Option<Applied> {
        let (&Arrival::Afresh(Bulletin { author, after, sequence, .. })
        | &Arrival::Further(Sequel { author, after, sequence, .. }, _)) = arrival;
        let (branch, held) = (self.plain_branch(author)?, self.store.excerpt(author));
        let reached = |it: &Snapshot| it.seal.place.sequence;
        let fits = |it: &Snapshot| match arrival {
            Arrival::Afresh(_) => (after..sequence).contains(&reached(it)),
            Arrival::Further(..) => after == reached(it) && after < sequence,
        };
        let made;
        let base = match held {
            // One that came with no signature of its own can't be passed on until it has come again.
            Some(it) if (reached(it), it.seal.signature != UNSIGNED) > (sequence, false) => {
                return None;
            }
            _ if !self.may_take(now, author) || self.shuns(now, peer) => None,
            _ if after == 0 && matches!(arrival, Arrival::Afresh(_)) => {
                made = Some(Contribution::default());
                made.as_ref()
            }
            Some(held) if reached(held) == sequence => return None,
            Some(held) if fits(held) => Some(&held.contribution),
            _ if reached(branch) >= sequence && self.tiers.periodic.contains(author) => {
                return None;
            }
            _ if fits(branch) => {
                made = branch.excerpt().map(|it| it.contribution);
                made.as_ref()
            }
            _ => {
                self.feeds.lost_step(peer, [author]);
                return None;
            }
        };
        let Some(base) = base else {
            self.feeds.missed(author, peer);
            return None;
        };
        let owner = Owner::Named(&self.roster.members[author.index()].name);
        let (effort, start) = (&mut Effort::up_to(EFFORT_MAX), branch.seal.place.start);
        let excerpt = match arrival {
            Arrival::Afresh(it) => it.clone().apply(owner, (branch, base), effort),
            Arrival::Further(it, signature) => {
                let next = it.edits.apply(owner, (base, Place { start, sequence }), effort);
                next.map(|it| Snapshot::unchecked(author, start, it, *signature))
            }
        };
        let Ok(excerpt) = excerpt else {
            self.refuse_bulletin(now, peer, author);
            return None;
        };
        // As with a patch, its sender may have padded it.
        let authors = effort.spent().min(patch::worth(base, &excerpt.contribution));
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
        let mut ripe = Vec::new();
        self.bulletins.suspicions.retain(|&(author, peer), it| {
            let is_dropped = it.is_claimed && !self.claims.claimants(author).contains(peer);
            let is_open = !is_dropped && self.store.urgent_reach(author) < it.sequence;
            if is_open && now >= it.since + wait && !std::mem::replace(&mut it.is_claimed, true) {
                ripe.push(((author, vec![it.mark]), peer));
            }
            is_open
        });
        ripe.into_iter().for_each(|(claimed, peer)| self.note_claim(claimed, peer, None));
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
                let suspicion = Suspicion { sequence, mark, since: now, is_claimed: false };
                self.bulletins.suspicions.entry((author, peer)).or_insert(suspicion);
            }
        }
    }
}
