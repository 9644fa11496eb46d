//! Pushing bulletins to the subscribers that asked for them, which are their *readers*.
//!
//! As with whole snapshots there is a cursor and no queue. An urgent change that no bulletin tells of in time goes
//! out whole instead. So an author that signs no excerpts, or too large ones, costs bytes and hides no alarm.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet};
use tidewatch_mesh::Class;

use super::cadence::Cadence;
use super::message::{Message, Pace};
use super::outbox::Outbox;
use super::store::Store;
use crate::state::excerpt::Bulletin;
use crate::state::patch::Footing;

const BULLETIN_BYTES_MAX: usize = 16 << 10;

#[derive(Debug)]
struct Cursor {
    /// The excerpt that the reader holds or can make.
    footing: Option<Footing>,
    /// It is pushed whole snapshots too, and wants bulletins only to pass them on.
    is_relay: bool,
    /// Since when an urgent change has been held here that it has not been told of.
    untold_since: Option<Duration>,
}

#[derive(Debug, Default)]
struct Reader {
    cursors: BTreeMap<MemberId, Cursor>,
    /// The authors that may have something for it, and when each is due.
    pending: BTreeMap<MemberId, Duration>,
}

#[derive(Debug, Default)]
pub struct Readers(BTreeMap<MemberId, Reader>);

impl Readers {
    /// `footings` are of the whole snapshots that `peer` holds.
    pub fn subscribe(
        &mut self,
        peer: MemberId,
        (author, pace, footings): (MemberId, Pace, &[Footing]),
        store: &Store,
    ) {
        let is_relay = pace == Pace::Relayed;
        // A relay's snapshot may have moved on by the time that a bulletin comes, so it begins from nothing.
        let footing = store.sole_branch(author).filter(|_| !is_relay).and_then(|branch| {
            let held = footings.iter().find(|it| it.place.start == branch.seal.place.start);
            held.map(|&it| branch.excerpt_footing(it))
        });
        let reader = self.0.entry(peer).or_default();
        reader.cursors.insert(author, Cursor { footing, is_relay, untold_since: None });
        reader.pending.insert(author, Duration::ZERO);
    }

    pub fn cancel(&mut self, peer: MemberId, authors: impl Iterator<Item = MemberId>) {
        if let Some(reader) = self.0.get_mut(&peer) {
            for author in authors {
                reader.cursors.remove(&author);
                reader.pending.remove(&author);
            }
        }
    }

    pub fn forget(&mut self, peer: MemberId) {
        self.0.remove(&peer);
    }

    pub fn authors(&self) -> MemberSet {
        self.0.values().flat_map(|it| it.cursors.keys().copied()).collect()
    }

    /// A later snapshot or excerpt of this author is held, and should be told of by `due`.
    pub fn changed(&mut self, author: MemberId, due: Duration) {
        for reader in self.0.values_mut().filter(|it| it.cursors.contains_key(&author)) {
            reader.pending.entry(author).and_modify(|it| *it = due.min(*it)).or_insert(due);
        }
    }

    /// Gives the readers that must be pushed an author whole, each with that author.
    pub fn push(
        &mut self,
        now: Duration,
        store: &Store,
        cadence: &Cadence,
        outbox: &mut Outbox,
    ) -> Vec<(MemberId, MemberId)> {
        let mut owed_whole = Vec::new();
        for (&peer, Reader { cursors, pending }) in &mut self.0 {
            if pending.values().all(|&due| now < due) || !outbox.may_send(peer, Class::Observed) {
                continue;
            }
            let mut waiting = Vec::from_iter(pending.iter().map(|(&author, &due)| (due, author)));
            waiting.sort_unstable();
            let (mut bulletins, mut bytes) = (Vec::new(), 0);
            for (_, author) in waiting {
                let Some(cursor) = cursors.get_mut(&author) else { continue };
                if bytes >= outbox.turn_bytes(peer) {
                    break;
                }
                // The whole snapshot that it is in line with must go first.
                if store.realigned.contains(author) {
                    continue;
                }
                pending.remove(&author);
                if let Some(bulletin) = cursor.advance(author, store, outbox) {
                    bytes += bulletin.bytes();
                    bulletins.push(bulletin);
                }
                let Some(branch) = store.sole_branch(author).filter(|_| !cursor.is_relay) else {
                    continue;
                };
                let told = cursor.footing.filter(|it| it.place.start == branch.seal.place.start);
                if branch.urgent_sequence() <= told.map_or(0, |it| it.place.sequence) {
                    continue;
                }
                let deadline =
                    *cursor.untold_since.get_or_insert(now) + cadence.release + cadence.settle;
                if now < deadline {
                    pending.insert(author, deadline);
                } else {
                    cursor.footing = Some(branch.excerpt_footing(branch.footing()));
                    cursor.untold_since = None;
                    owed_whole.push((peer, author));
                }
            }
            if !bulletins.is_empty() {
                outbox.send(peer, Class::Observed, &Message::Bulletins(bulletins));
            }
        }
        owed_whole
    }
}

impl Cursor {
    fn advance(
        &mut self,
        author: MemberId,
        store: &Store,
        outbox: &mut Outbox,
    ) -> Option<Bulletin> {
        let excerpt = store.excerpt(author)?;
        let footing = self.footing.filter(|it| it.place.start == excerpt.seal.place.start);
        let told = footing.map_or(0, |it| it.place.sequence);
        (excerpt.urgent_sequence() > told).then_some(())?;
        outbox.charge_reading(Class::Observed, excerpt.contribution.cell_bytes());
        let bulletin =
            Bulletin::to(excerpt, footing).filter(|it| it.bytes() <= BULLETIN_BYTES_MAX)?;
        (self.footing, self.untold_since) = (Some(excerpt.footing()), None);
        Some(bulletin)
    }
}
