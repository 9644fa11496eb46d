//! The two things that a node learns about itself from the answers to its probes.
//!
//! *Has it caught up since it started?* It can't tell an old disk from a current one, so it has
//! once it holds all that its first few neighbours claimed, its own lost updates among them.
//!
//! *Does anybody else hold what it wrote?* Until somebody does, none of that history may go.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet, Roster, Timestamp};

use super::catch_up::{CatchUp, Lead};
use crate::replica::message::Claimed;
use crate::replica::store::Store;
use crate::state::lineage::Place;

/// Neighbours to hear from. A node with fewer hears from all, and waits a little for more.
const WITNESSES: usize = 3;
const WITNESS_WAIT: Duration = Duration::from_secs(2);
/// A liar's claim is never met. It is dropped once no other has been met for this long.
const STALL_MAX: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub struct Bearings {
    caught_up: bool,
    witnesses: MemberSet,
    owed: BTreeMap<(MemberId, MemberId), Lead>,
    /// When a witness was last heard, or a claim last met.
    moved_at: Option<Duration>,
    /// Where our own branches stood during some segment, until a neighbour claims as much.
    awaited: Option<(Timestamp, Vec<Place>)>,
    shared_before: Timestamp,
}

impl Bearings {
    pub fn has_caught_up(&self) -> bool {
        self.caught_up
    }

    pub fn wants_witnesses(&self) -> bool {
        !self.caught_up && self.witnesses.len() < WITNESSES
    }

    /// Another node holds all that we wrote in the segments opened before this.
    pub fn shared_before(&self) -> Timestamp {
        self.shared_before
    }

    pub fn heard(&mut self, peer: MemberId, me: MemberId, claimed: Vec<Claimed>, store: &Store) {
        let ours = claimed.iter().filter(|(author, _)| *author == me).flat_map(|(_, it)| it);
        self.note_shared(me, &ours.map(|mark| mark.place).collect::<Vec<_>>(), store);
        if self.wants_witnesses() && self.witnesses.insert(peer) {
            let leads = claimed.into_iter().map(|(author, it)| ((author, peer), Lead::Claims(it)));
            self.owed.extend(leads);
            self.moved_at = None;
        } else {
            // A liar's branch may since have been crowded out everywhere. To hold all that the
            // witness has now is as good.
            let lacks = |author| {
                let mut theirs = claimed.iter().filter(|(it, _)| *it == author);
                theirs.any(|(_, marks)| store.holding(author).lacking(marks).is_some())
            };
            self.owed.retain(|&(author, witness), _| witness != peer || lacks(author));
        }
    }

    pub fn review(
        &mut self,
        now: Duration,
        (me, roster): (MemberId, &Roster),
        neighbours: &MemberSet,
        pulls: &CatchUp,
        store: &Store,
    ) {
        if self.caught_up {
            return;
        }
        let before = self.owed.len();
        self.owed.retain(|(author, _), lead| lead.wanted(store.holding(*author)).is_some());
        if self.owed.len() < before {
            self.moved_at = None;
        }
        // A witness that leaves before its claims are met makes way for another.
        for ((_, witness), _) in self.owed.extract_if(.., |(_, it), _| !neighbours.contains(*it)) {
            self.witnesses.remove(witness);
        }
        let still = now - *self.moved_at.get_or_insert(now);
        // A witness that fails to make its claim good earns it no longer wait.
        let fetching = self.owed.keys().any(|&(author, witness)| {
            pulls.behind().contains(author) && !pulls.window.doubts(witness)
        });
        let met = self.owed.is_empty() || still > if fetching { 4 * STALL_MAX } else { STALL_MAX };
        let heard_all = !neighbours.is_empty() && neighbours.is_subset(&self.witnesses);
        // In a small fleet the rest may all be liars that never answer.
        let heard_half = self.witnesses.len() * 2 >= neighbours.len().max(1)
            || roster.weight_of(&self.witnesses) + roster.weight(me) >= roster.quorum();
        // So may most of any node's neighbours, and to say nothing must not keep it from its work.
        let has_waited = heard_all && still > WITNESS_WAIT
            || heard_half && still > STALL_MAX
            || !self.witnesses.is_empty() && still > 2 * STALL_MAX;
        let others = roster.all_active().filter(|&(id, _)| id != me);
        if met && (self.witnesses.len() >= others.take(WITNESSES).count() || has_waited) {
            (self.caught_up, self.owed) = (true, BTreeMap::new());
        }
    }

    fn note_shared(&mut self, me: MemberId, theirs: &[Place], store: &Store) {
        let ours: Vec<_> = store.holding(me).marks().iter().map(|mark| mark.place).collect();
        let reach = |places: &[Place], place: &Place| {
            places.iter().any(|it| it.start == place.start && it.sequence >= place.sequence)
        };
        if let Some((segment, places)) = &self.awaited {
            if places.iter().all(|place| reach(theirs, place)) {
                self.shared_before = *segment;
            } else if places.iter().all(|place| reach(&ours, place)) {
                return;
            }
        }
        self.awaited = Some((store.admitted_before(), ours));
    }
}
