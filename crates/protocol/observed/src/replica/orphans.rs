//! Passing on an urgent snapshot whose batch may never come.
//!
//! A node with interests can be the only one to hold an alarm, if the author and its relays are lost before the rest of
//! the alarm's batch has left them. The author has signed that urgent snapshot, so any node can check it. Its holder keeps
//! it as an *orphan* and offers it to its neighbours, who do the same.
//!
//! An orphan is only a part of a batch. So it is in no digest and no history, and what only it holds is shown in doubt.
//! It goes when its batch comes. Release 0.4.0 drops these messages unread.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{
    HalfAggregate, Hash, MEMBERS_MAX, MemberId, MemberSet, PublicKey, Purpose, Standing, Statement,
    Timestamp,
};
use tidewatch_mesh::Class;

use super::Replica;
use super::intake::SIGNATURE_EFFORT;
use super::message::Message;
use super::outbox::Outbox;
use crate::port::Routes;
use crate::record;
use crate::state::dictionary::Owner;
use crate::state::snapshot::Snapshot;
use crate::state::urgent_snapshot::UNSIGNED;
use crate::state::vector::{KeyId, Place};

/// Of one author: one for each of its last few lost disks.
pub const ORPHANS_MAX: usize = 4;
/// It must fit one message.
const ORPHAN_BYTES_MAX: usize = 240 << 10;
/// A neighbour is offered the orphans, and an author's are asked for, no more often. A short cut then costs nothing.
const OFFER_EVERY: Duration = Duration::from_secs(15);
/// An author that has gone on writing for so long has had the time to raise its alarms again. It can't drop an orphan's
/// entries itself, and forgets the traces that hide them after 30 days.
const OUTLIVED_AFTER: Duration = Duration::from_secs(14 * 24 * 3600);

/// Urgent snapshots that came under one aggregate signature, which proves any of them only beside all the others.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cosigned {
    pub signers: Vec<(PublicKey, Hash)>,
    pub aggregate: HalfAggregate,
}

#[derive(Debug, Clone)]
pub struct Orphan {
    pub snapshot: Arc<Snapshot>,
    /// If it has no signature of its own. With neither, it is shown here and not passed on.
    pub cosigned: Option<Arc<Cosigned>>,
    /// The date of its latest entry.
    pub date: Timestamp,
}

impl Orphan {
    pub fn new(snapshot: Arc<Snapshot>, cosigned: Option<Arc<Cosigned>>) -> Orphan {
        let cells = &snapshot.contribution;
        let entries = cells.packed_cells().flat_map(|it| cells.entries_of(it.0));
        let date = entries.map(|it| it.time).max().unwrap_or_default();
        Orphan { snapshot, cosigned, date }
    }

    fn is_signed(&self) -> bool {
        self.cosigned.is_some() || self.snapshot.seal.signature != UNSIGNED
    }
}

#[derive(Debug, Default)]
pub struct Orphans {
    /// By author, the aggregate that its last urgent snapshot came under, and that snapshot's hash.
    pub cosigned: BTreeMap<MemberId, (Hash, Arc<Cosigned>)>,
    /// When to offer them next, if there are any.
    offer_at: Option<Duration>,
    /// By author, the neighbour that was asked for an orphan, and when.
    asked: BTreeMap<MemberId, (MemberId, Duration)>,
    to_ask: BTreeMap<MemberId, Vec<(MemberId, Place)>>,
    /// By neighbour, those that it has asked for. It may ask once for each offer.
    to_send: BTreeMap<MemberId, Vec<(MemberId, Place)>>,
    offered_to: MemberSet,
}

impl Replica {
    pub(super) fn review_orphans(&mut self, now: Duration, routes: &Routes) {
        for author in self.wholes.overdue.clone().iter() {
            for snapshot in self.store.without_batches(author, !routes.reaches(author)) {
                let cosigned =
                    self.orphans.cosigned.get(&author).filter(|it| it.0 == snapshot.seal.content);
                let cosigned = cosigned.map(|it| it.1.clone());
                if self.may_keep(&snapshot) && self.store.lacks_orphan(author, snapshot.seal.place)
                {
                    let orphan = Orphan::new(snapshot, cosigned);
                    self.store.admit_orphan(now, orphan);
                }
            }
        }
        for author in self.store.orphaned.clone().iter() {
            let is_over = |it: &&Orphan| {
                self.store.holding(author).covers(it.snapshot.seal.place)
                    || !self.may_keep(&it.snapshot)
                    || self
                        .store
                        .snapshots(Some(author))
                        .any(|held| held.contribution.time > it.date.after(OUTLIVED_AFTER))
            };
            let over = self.store.orphans(author).iter().filter(is_over);
            let over = Vec::from_iter(over.map(|it| it.snapshot.seal.place));
            over.into_iter().for_each(|place| self.store.drop_orphan(now, author, place));
        }
    }

    /// A key that was replaced may have been stolen, and an expelled member's doubts must not outlast it. A member that
    /// was merely removed has most likely been lost.
    fn may_keep(&self, snapshot: &Snapshot) -> bool {
        self.roster.get(snapshot.author).is_some_and(|it| {
            it.standing != Standing::Expelled && KeyId::of(&it.key) == snapshot.key()
        })
    }

    pub(super) fn pass_on_orphans(&mut self, now: Duration, outbox: &mut Outbox) {
        let (it, store) = (&mut self.orphans, &self.store);
        for (peer, wanted) in std::mem::take(&mut it.to_ask) {
            outbox.send(peer, Class::Observed, &Message::OrphansWanted(wanted));
        }
        it.to_send.retain(|&peer, wanted| {
            while outbox.may_send(peer, Class::ObservedCatchUp)
                && let Some((author, place)) = wanted.pop()
            {
                let orphan =
                    store.orphans(author).iter().find(|it| it.snapshot.seal.place == place);
                if let Some(bytes) =
                    orphan.map(record::orphan).filter(|it| it.len() <= ORPHAN_BYTES_MAX)
                {
                    outbox.send(peer, Class::ObservedCatchUp, &Message::Orphan(bytes));
                }
            }
            !wanted.is_empty() && outbox.routes.ready.contains(peer)
        });
        it.offer_at =
            it.offer_at.or(Some(now + OFFER_EVERY)).filter(|_| !store.orphaned.is_empty());
        if it.offer_at.take_if(|at| now >= *at).is_some() {
            let authors = store.orphaned.iter().filter(|&it| self.roster.active(it).is_some());
            let signed = authors.flat_map(|it| store.orphans(it)).filter(|it| it.is_signed());
            let offer =
                Vec::from_iter(signed.map(|it| (it.snapshot.author, it.snapshot.seal.place)));
            let peers =
                outbox.routes.ready.iter().filter(|&it| outbox.may_send(it, Class::Observed));
            it.offered_to = peers.filter(|_| !offer.is_empty()).collect();
            let offer = Message::OrphansHeld(offer);
            it.offered_to.iter().for_each(|peer| _ = outbox.send(peer, Class::Observed, &offer));
        }
    }

    /// An orphan is not asked for while a neighbour claims more of its author, which is likely to be the batch.
    pub(super) fn take_orphan_offer(
        &mut self,
        now: Duration,
        peer: MemberId,
        offer: Vec<(MemberId, Place)>,
    ) {
        for (author, place) in offer.into_iter().take(MEMBERS_MAX * ORPHANS_MAX) {
            let is_free = self.orphans.asked.get(&author).is_none_or(|&(asked, at)| {
                // A neighbour that offers what it never sends gives way to the others.
                now >= at + OFFER_EVERY * if asked == peer { 3 } else { 1 }
            });
            if is_free
                && self.roster.active(author).is_some_and(|it| KeyId::of(&it.key) == place.key())
                && !self.store.holding(author).branches().is_empty()
                && self.store.lacks_orphan(author, place)
                && self.claims.get(author).is_none()
            {
                self.orphans.asked.insert(author, (peer, now));
                self.orphans.to_ask.entry(peer).or_default().push((author, place));
            }
        }
    }

    pub(super) fn take_orphan_request(&mut self, peer: MemberId, wanted: Vec<(MemberId, Place)>) {
        if self.orphans.offered_to.remove(peer) {
            self.orphans.to_send.insert(
                peer,
                BTreeMap::from_iter(wanted.into_iter().take(MEMBERS_MAX)).into_iter().collect(),
            );
        }
    }

    pub(super) fn take_orphan(&mut self, now: Duration, peer: MemberId, bytes: &[u8]) {
        let Some((record::Record::Orphan(manifest, cosigned), pages)) = record::decode(bytes)
        else {
            return;
        };
        let author = manifest.author;
        let Some(asked) = self.orphans.asked.get_mut(&author).filter(|it| it.0 == peer) else {
            return;
        };
        // Nobody else's answer is awaited either.
        asked.0 = self.me;
        let Some(member) = self.roster.active(author) else { return };
        let snapshot = record::assemble(Owner::Named(&member.name), &manifest, pages);
        let snapshot = snapshot.filter(|it| self.may_keep(it) && it.check_keys(member).is_ok());
        let Some(snapshot) = snapshot.filter(|it| {
            self.is_signed(it.urgent_snapshot_statement(member.key), cosigned.as_deref())
        }) else {
            return self.shun(now, peer);
        };
        self.charge_effort(now, author, SIGNATURE_EFFORT + bytes.len());
        if self.store.lacks_orphan(author, snapshot.seal.place) {
            self.store.admit_orphan(now, Orphan::new(snapshot.into(), cosigned));
        }
    }

    fn is_signed(&self, statement: Statement, cosigned: Option<&Cosigned>) -> bool {
        let Some(Cosigned { signers, aggregate }) = cosigned else { return self.holds(&statement) };
        let unsigned = |&(key, digest): &_| Statement {
            key,
            purpose: Purpose::Stream,
            digest,
            signature: UNSIGNED,
        };
        signers.len() <= MEMBERS_MAX
            && signers.contains(&(statement.key, statement.digest))
            && self
                .crypto
                .verify_half_aggregate(&Vec::from_iter(signers.iter().map(unsigned)), aggregate)
    }
}
