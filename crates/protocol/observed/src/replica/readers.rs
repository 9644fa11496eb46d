//! Pushing urgent deltas to the subscribers that asked for them, which are their *readers*.
//!
//! As with whole snapshots there is a cursor and no queue. An urgent change that no urgent delta
//! tells of in time goes out whole instead. So an author that signs no urgent snapshots, or too
//! large ones, costs bytes and hides no alarm.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Crypto, MemberId, MemberSet, Roster};
use tidewatch_mesh::Class;

use super::cadence::Cadence;
use super::compact_deltas::{CompactDelta, Context, Signatures};
use super::message::{Message, Pace};
use super::outbox::Outbox;
use super::store::Store;
use crate::state::edits::Edits;
use crate::state::patch::Footing;
use crate::state::snapshot::Snapshot;
use crate::state::urgent_snapshot::{UNSIGNED, UrgentDelta};

const URGENT_DELTA_BYTES_MAX: usize = 16 << 10;
/// So many usual ones fill a packet.
const COMPACT_DELTAS_A_PACKET: usize = 11;
/// Signatures go whole for so long after a reader subscribes, since one compact delta that it can't
/// take would spoil the rest.
const SETTLING: Duration = Duration::from_secs(20);

#[derive(Debug)]
struct Cursor {
    /// The urgent snapshot that the reader holds or can make.
    footing: Option<Footing>,
    /// That urgent snapshot, if we sent it.
    sent: Option<Arc<Snapshot>>,
    /// It is pushed whole snapshots too, and wants urgent deltas only to pass them on.
    is_relay: bool,
    /// Since when an urgent change has been held here that it has not been told of.
    untold_since: Option<Duration>,
}

#[derive(Debug, Default)]
struct Reader {
    cursors: BTreeMap<MemberId, Cursor>,
    /// The authors that have a later urgent snapshot for it, and when the first of those is due.
    news: (MemberSet, Option<Duration>),
    /// The authors whose snapshots may have an urgent change that no urgent snapshot has, and when
    /// to look.
    checks: BTreeMap<MemberId, Duration>,
    /// The last author that it was told of, so that on a short link they take turns.
    last_told: Option<MemberId>,
    context: Context,
    subscribed_at: Duration,
}

#[derive(Debug, Default)]
pub struct Readers {
    by_peer: BTreeMap<MemberId, Reader>,
    /// All that anybody reads.
    pub authors: MemberSet,
}

/// What a push goes by.
#[derive(Clone, Copy)]
pub struct Scene<'a> {
    pub now: Duration,
    pub store: &'a Store,
    pub cadence: &'a Cadence,
    pub roster: &'a Roster,
    pub crypto: &'a Crypto,
}

enum Told {
    Afresh(UrgentDelta),
    Further(CompactDelta),
}

impl Readers {
    pub fn reads(&self, peer: MemberId, author: MemberId) -> bool {
        self.by_peer.get(&peer).is_some_and(|it| it.cursors.contains_key(&author))
    }

    /// `footings` are of the whole snapshots that `peer` holds.
    pub fn subscribe(
        &mut self,
        (now, peer): (Duration, MemberId),
        (author, pace, footings): (MemberId, Pace, &[Footing]),
        store: &Store,
    ) {
        let is_relay = pace == Pace::Relayed;
        // A relay's snapshot may have moved on by the time that an urgent delta comes, so it begins
        // from nothing.
        let footing = store.sole_branch(author).filter(|_| !is_relay).and_then(|branch| {
            let held = footings.iter().find(|it| it.place.start == branch.seal.place.start);
            held.map(|&it| branch.urgent_snapshot_footing(it))
        });
        let reader = self.by_peer.entry(peer).or_default();
        reader.cursors.insert(author, Cursor { footing, sent: None, is_relay, untold_since: None });
        reader.note(author, now);
        reader.checks.insert(author, now);
        (reader.context, reader.subscribed_at) = (Context::default(), now);
        self.authors.insert(author);
    }

    pub fn cancel(&mut self, peer: MemberId, authors: impl Iterator<Item = MemberId>) {
        if let Some(reader) = self.by_peer.get_mut(&peer)
            && authors.filter_map(|it| reader.cursors.remove(&it)).count() > 0
        {
            self.recount();
        }
    }

    pub fn forget(&mut self, peer: MemberId) {
        self.by_peer.remove(&peer);
        self.recount();
    }

    fn recount(&mut self) {
        self.by_peer.retain(|_, it| !it.cursors.is_empty());
        self.authors = self.by_peer.values().flat_map(|it| it.cursors.keys().copied()).collect();
    }

    /// A later urgent snapshot of this author is held, and should be told of by `due`.
    pub fn urgent_part(&mut self, author: MemberId, due: Duration) {
        self.of(author).for_each(|reader| reader.note(author, due));
    }

    /// A later snapshot is, whose urgent snapshot should have come by `due`.
    pub fn changed(&mut self, author: MemberId, due: Duration) {
        for reader in self.of(author).filter(|it| !it.cursors[&author].is_relay) {
            reader.checks.entry(author).or_insert(due);
        }
    }

    fn of(&mut self, author: MemberId) -> impl Iterator<Item = &mut Reader> {
        let all = self.authors.contains(author).then(|| self.by_peer.values_mut());
        all.into_iter().flatten().filter(move |it| it.cursors.contains_key(&author))
    }

    /// Those that are to be sent something now.
    pub fn due(&self, now: Duration) -> MemberSet {
        let is_due = |(authors, due): &(MemberSet, Option<Duration>)| {
            due.is_some_and(|it| now >= it || authors.len() >= COMPACT_DELTAS_A_PACKET)
        };
        self.by_peer.iter().filter(|it| is_due(&it.1.news)).map(|it| *it.0).collect()
    }

    /// Tells `peers` their news. Gives the readers that must be pushed an author whole, each with that author.
    pub fn push(
        &mut self,
        peers: &MemberSet,
        scene: Scene,
        outbox: &mut Outbox,
    ) -> Vec<(MemberId, MemberId)> {
        let mut owed_whole = Vec::new();
        for (&peer, reader) in &mut self.by_peer {
            if outbox.may_send(peer, Class::Observed) {
                peers.contains(peer).then(|| reader.tell(peer, scene, outbox));
                owed_whole.extend(reader.untold(scene).into_iter().map(|author| (peer, author)));
            }
        }
        owed_whole
    }
}

impl Reader {
    fn note(&mut self, author: MemberId, due: Duration) {
        self.news.0.insert(author);
        self.news.1 = Some(self.news.1.map_or(due, |it| it.min(due)));
    }

    fn tell(&mut self, peer: MemberId, scene: Scene, outbox: &mut Outbox) {
        let Scene { now, store, roster, crypto, .. } = scene;
        // The whole snapshot that an urgent snapshot is in line with must go first.
        let mut waiting = Vec::from_iter(self.news.0.difference(&store.realigned).iter());
        waiting.sort_by_key(|&author| Some(author) <= self.last_told);
        let (mut urgent_deltas, mut compact_deltas, mut statements) =
            (Vec::new(), Vec::new(), Vec::new());
        let (mut room, mut may_halve) =
            (outbox.turn_bytes(peer), now >= self.subscribed_at + SETTLING);
        for author in waiting {
            if room == 0 {
                break;
            }
            self.news.0.remove(author);
            self.last_told = Some(author);
            let Some((cursor, urgent_snapshot)) =
                self.cursors.get_mut(&author).zip(store.urgent_snapshot(author))
            else {
                continue;
            };
            match cursor.advance(urgent_snapshot, outbox) {
                Some(Told::Afresh(urgent_delta)) => {
                    room = room.saturating_sub(urgent_delta.bytes());
                    urgent_deltas.push(urgent_delta);
                }
                Some(Told::Further(compact_delta)) => {
                    room = room.saturating_sub(compact_delta.bytes());
                    may_halve &= !cursor.is_relay;
                    compact_deltas.push(compact_delta);
                    statements.push(
                        urgent_snapshot
                            .urgent_snapshot_statement(roster.members[author.index()].key),
                    );
                }
                None => {}
            }
        }
        self.news.1.take_if(|_| self.news.0.is_empty());
        if !urgent_deltas.is_empty() {
            outbox.send(peer, Class::Observed, &Message::UrgentDeltas(urgent_deltas));
        }
        if !compact_deltas.is_empty() {
            let signatures = match may_halve && compact_deltas.len() > 1 {
                true => Signatures::Together(crypto.half_aggregate(&statements)),
                false => Signatures::Each(statements.iter().map(|it| it.signature).collect()),
            };
            let compact_deltas = self.context.pack(&compact_deltas, signatures);
            outbox.send(peer, Class::Observed, &Message::CompactDeltas(compact_deltas));
        }
    }

    /// The authors with an urgent change that no urgent snapshot has brought in time.
    fn untold(&mut self, Scene { now, store, cadence, .. }: Scene) -> Vec<MemberId> {
        let due = self.checks.extract_if(.., |&it, &mut at| now >= at && !self.news.0.contains(it));
        let mut untold = Vec::new();
        for (author, _) in Vec::from_iter(due) {
            let cursor = self.cursors.get_mut(&author).filter(|it| !it.is_relay);
            let Some((cursor, branch)) = cursor.zip(store.sole_branch(author)) else { continue };
            let told = cursor.footing.filter(|it| it.place.start == branch.seal.place.start);
            let told = told.map_or(0, |it| it.place.sequence);
            if branch.seal.place.sequence <= told || branch.urgent_sequence() <= told {
                continue;
            }
            let deadline =
                *cursor.untold_since.get_or_insert(now) + cadence.release + cadence.settle;
            if now < deadline {
                self.checks.insert(author, deadline);
            } else {
                cursor.footing = Some(branch.urgent_snapshot_footing(branch.footing()));
                (cursor.sent, cursor.untold_since) = (None, None);
                untold.push(author);
            }
        }
        untold
    }
}

impl Cursor {
    fn advance(&mut self, urgent_snapshot: &Arc<Snapshot>, outbox: &mut Outbox) -> Option<Told> {
        let (author, end) = (urgent_snapshot.author, urgent_snapshot.seal.place);
        let footing = self.footing.filter(|it| it.place.start == end.start);
        let after = footing.map_or(0, |it| it.place.sequence);
        (urgent_snapshot.seal.signature != UNSIGNED && urgent_snapshot.urgent_sequence() > after)
            .then_some(())?;
        outbox.charge_reading(Class::Observed, urgent_snapshot.contribution.cell_bytes());
        let sent = self.sent.as_ref().filter(|it| it.is_in_line_with(urgent_snapshot));
        let edits = sent
            .and_then(|it| Edits::between(&it.contribution, &urgent_snapshot.contribution, end));
        let told = match edits.map(|edits| CompactDelta {
            author,
            after,
            sequence: end.sequence,
            edits,
        }) {
            Some(it) => (it.bytes() <= URGENT_DELTA_BYTES_MAX).then_some(Told::Further(it))?,
            None => Told::Afresh(
                UrgentDelta::to(urgent_snapshot, footing)
                    .filter(|it| it.bytes() <= URGENT_DELTA_BYTES_MAX)?,
            ),
        };
        (self.footing, self.untold_since) = (Some(urgent_snapshot.footing()), None);
        self.sent = Some(urgent_snapshot.clone());
        Some(told)
    }
}
