//! Signing our own urgent snapshots, taking in others', and finding those that a feed keeps back.
//!
//! A feed can't forge or thin an urgent delta, but it can withhold one, and silence looks like
//! calm. So a node *audits* its neighbours in turn: it says how far it has the authors that it has
//! had no urgent delta of lately, and is told which have changed an urgent key since. That is only
//! a claim. If no urgent delta meets it, the whole snapshot is fetched, and the neighbour that gave
//! it becomes the feed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use tidewatch_fleet::{HalfAggregate, MemberId, MemberSet, Signature, Statement};
use tidewatch_mesh::Class;

use super::Replica;
use super::compact_deltas::{CompactDelta, CompactDeltas, Context, Signatures};
use super::intake::{EFFORT_MAX, SIGNATURE_EFFORT, WASTED_EFFORT_MAX, in_waves};
use super::message::{Message, Reply, Request};
use super::orphans::Cosigned;
use super::outbox::Outbox;
use super::store::Store;
use crate::state::contribution::Contribution;
use crate::state::dictionary::Owner;
use crate::state::effort::Effort;
use crate::state::patch;
use crate::state::snapshot::{Mark, Snapshot};
use crate::state::urgent_snapshot::{UNSIGNED, UrgentDelta};
use crate::state::vector::Place;

/// In one audit: about a packet of them.
pub const AUDITED_MAX: usize = 240;

#[derive(Debug, Default)]
pub struct UrgentDeltas {
    /// When our own urgent snapshot may next be signed, and the batch as of which it was last
    /// looked at.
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

impl UrgentDeltas {
    pub fn forget(&mut self, peer: MemberId) {
        self.contexts.remove(&peer);
    }

    /// The authors whose urgent changes no urgent delta has brought, each with when an audit found
    /// that.
    pub fn overdue(&self) -> impl Iterator<Item = (MemberId, Duration)> {
        self.suspicions.iter().filter(|it| it.1.is_claimed).map(|(ids, it)| (ids.0, it.since))
    }
}

enum Arrival {
    Afresh(UrgentDelta),
    Further(CompactDelta, Signature),
}

impl Arrival {
    fn author(&self) -> MemberId {
        match self {
            Arrival::Afresh(it) => it.author,
            Arrival::Further(it, _) => it.author,
        }
    }
}

/// An urgent snapshot whose signature is yet to be checked, and the effort that its author is to
/// answer for.
type Applied = (Snapshot, usize);

#[derive(Debug)]
struct Suspicion {
    sequence: u64,
    mark: Mark,
    since: Duration,
    /// No urgent delta came in time, so the whole snapshot is being fetched.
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
    pub(super) fn sign_urgent_snapshot(&mut self, now: Duration) {
        let branch = self.store.sole_branch(self.me).filter(|it| {
            it.seal.place.start == self.writer.start
                && it.seal.place.sequence > self.urgent_deltas.reviewed
        });
        let Some(branch) = branch.filter(|_| now >= self.urgent_deltas.release_at) else { return };
        self.urgent_deltas.reviewed = branch.seal.place.sequence;
        let signed = self.store.urgent_snapshot(self.me).map_or(0, |it| it.seal.place.sequence);
        if branch.urgent_sequence() > signed
            && let Some(urgent_snapshot) = branch.urgent_snapshot()
        {
            self.store.admit_urgent_snapshot(
                now,
                Arc::new(self.writer.sign_urgent_snapshot(urgent_snapshot)),
                false,
            );
            self.urgent_deltas.release_at = now + self.cadence.release;
            self.readers.urgent_part(self.me, now);
        }
    }

    pub(super) fn take_urgent_deltas(&mut self, now: Duration, mail: Vec<(MemberId, Message)>) {
        let mut signed = Vec::new();
        for (peer, message) in mail {
            match message {
                Message::UrgentDeltas(all) => {
                    signed.extend(all.into_iter().map(|it| (peer, Arrival::Afresh(it))));
                }
                Message::CompactDeltas(message) => {
                    match (self.unpack(peer, &message), message.signatures) {
                        (compact_deltas, Signatures::Each(signatures)) => {
                            let all = compact_deltas.into_iter().zip(signatures);
                            signed.extend(all.map(|it| (peer, Arrival::Further(it.0, it.1))));
                        }
                        (compact_deltas, Signatures::Together(all)) => {
                            self.take_each(now, std::mem::take(&mut signed));
                            self.take_together(now, peer, compact_deltas, &all);
                        }
                    }
                }
                _ => {}
            }
        }
        self.take_each(now, signed);
    }

    fn unpack(&mut self, peer: MemberId, message: &CompactDeltas) -> Vec<CompactDelta> {
        self.urgent_deltas.contexts.entry(peer).or_default().unpack(message).unwrap_or_else(|_| {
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
                    true => self.admit_urgent_snapshot(now, it),
                    false => self.refuse_urgent_delta(now, peer, it.0.author),
                }
            }
        }
    }

    /// All or none, so it takes even those of an author whose feed has just changed.
    fn take_together(
        &mut self,
        now: Duration,
        peer: MemberId,
        compact_deltas: Vec<CompactDelta>,
        all: &HalfAggregate,
    ) {
        let members =
            compact_deltas.iter().map(|it| it.author).filter(|&it| self.roster.get(it).is_some());
        let authors = MemberSet::from_iter(members);
        let are_distinct = authors.len() == compact_deltas.len() && !authors.is_empty();
        let apply = |it| self.apply(now, peer, &Arrival::Further(it, UNSIGNED));
        let applied =
            are_distinct.then(|| compact_deltas.into_iter().map(apply).collect::<Option<Vec<_>>>());
        let Some(applied) = applied.flatten() else {
            return self.feeds.lost_step(peer, authors.iter());
        };
        let statements = Vec::from_iter(applied.iter().map(|it| self.statement(it)));
        if self.crypto.verify_half_aggregate(&statements, all) {
            let signers = statements.iter().map(|it| (it.key, it.digest)).collect();
            let cosigned = Arc::new(Cosigned { signers, aggregate: all.clone() });
            for it in applied {
                self.orphans.cosigned.insert(it.0.author, (it.0.seal.content, cosigned.clone()));
                self.admit_urgent_snapshot(now, it);
            }
        } else {
            self.progress.refused_runs += 1;
            self.shun(now, peer);
            self.feeds.lost_step(peer, authors.iter());
        }
    }

    fn statement(&self, (urgent_snapshot, _): &Applied) -> Statement {
        urgent_snapshot
            .urgent_snapshot_statement(self.roster.members[urgent_snapshot.author.index()].key)
    }

    fn admit_urgent_snapshot(&mut self, now: Duration, (urgent_snapshot, effort): Applied) {
        let author = urgent_snapshot.author;
        self.charge_effort(now, author, effort + SIGNATURE_EFFORT);
        self.store.admit_urgent_snapshot(
            now,
            Arc::new(urgent_snapshot),
            self.store.delayed.0.contains(author),
        );
        self.urgent_deltas.heard_at.insert(author, now);
        self.readers.urgent_part(author, self.cadence.turn_nearest(now + self.cadence.linger));
        self.progress.urgent_deltas += 1;
    }

    fn apply(&mut self, now: Duration, peer: MemberId, arrival: &Arrival) -> Option<Applied> {
        let (&Arrival::Afresh(UrgentDelta { author, after, sequence, .. })
        | &Arrival::Further(CompactDelta { author, after, sequence, .. }, _)) = arrival;
        let (branch, held) = (self.plain_branch(author)?, self.store.urgent_snapshot(author));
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
                made = branch.urgent_snapshot().map(|it| it.contribution);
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
        let urgent_snapshot = match arrival {
            Arrival::Afresh(it) => it.clone().apply(owner, (branch, base), effort),
            Arrival::Further(it, signature) => {
                let next = it.edits.apply(owner, (base, Place { start, sequence }), effort);
                next.map(|it| Snapshot::unchecked(author, start, it, *signature))
            }
        };
        let Ok(urgent_snapshot) = urgent_snapshot else {
            self.refuse_urgent_delta(now, peer, author);
            return None;
        };
        // As with a patch, its sender may have padded it.
        let authors = effort.spent().min(patch::worth(base, &urgent_snapshot.contribution));
        if effort.spent() - authors > WASTED_EFFORT_MAX {
            self.shun(now, peer);
        }
        Some((urgent_snapshot, authors))
    }

    /// It may be honest, if its author has compacted its keys. The whole snapshot is a fresh footing.
    fn refuse_urgent_delta(&mut self, now: Duration, peer: MemberId, author: MemberId) {
        self.progress.refused_runs += 1;
        self.shun(now, peer);
        self.feeds.missed(author, peer);
    }

    pub(super) fn audit(&mut self, now: Duration, outbox: &mut Outbox) {
        let wait = self.cadence.release + self.cadence.settle;
        let mut ripe = Vec::new();
        self.urgent_deltas.suspicions.retain(|&(author, peer), it| {
            let is_dropped = it.is_claimed && !self.claims.claimants(author).contains(peer);
            let is_open = !is_dropped && self.store.urgent_reach(author) < it.sequence;
            if is_open && now >= it.since + wait && !std::mem::replace(&mut it.is_claimed, true) {
                ripe.push(((author, vec![it.mark]), peer));
            }
            is_open
        });
        ripe.into_iter().for_each(|(claimed, peer)| self.note_claim(claimed, peer, None));
        if now < self.urgent_deltas.audit_at || self.tiers.periodic.is_empty() {
            return;
        }
        let free =
            outbox.routes.neighbours.iter().filter(|&it| outbox.may_send(it, Class::Observed));
        let Some(peer) = free.choose(&mut self.rng) else { return };
        let (silent, heard): (Vec<_>, Vec<_>) = self.tiers.periodic.iter().partition(|author| {
            self.urgent_deltas.heard_at.get(author).is_none_or(|&at| now > at + self.cadence.quiet)
        });
        // A feed could also pass on every urgent delta, but late. So a few of the rest are checked
        // too.
        let mut authors = heard.into_iter().choose_multiple(&mut self.rng, AUDITED_MAX / 16);
        authors
            .extend(silent.into_iter().choose_multiple(&mut self.rng, AUDITED_MAX - authors.len()));
        let reached = authors.into_iter().map(|it| (it, self.store.urgent_reach(it))).collect();
        outbox.send(peer, Class::Observed, &Message::Request(Request::Audit(reached)));
        self.urgent_deltas.audited.insert(peer);
        self.urgent_deltas.audit_at = now + wait;
    }

    pub(super) fn take_findings(
        &mut self,
        now: Duration,
        peer: MemberId,
        findings: Vec<(MemberId, u64, Mark)>,
    ) {
        if !self.urgent_deltas.audited.remove(peer) {
            return;
        }
        for (author, sequence, mark) in findings.into_iter().take(AUDITED_MAX) {
            if self.tiers.periodic.contains(author) {
                let suspicion = Suspicion { sequence, mark, since: now, is_claimed: false };
                self.urgent_deltas.suspicions.entry((author, peer)).or_insert(suspicion);
            }
        }
    }
}
