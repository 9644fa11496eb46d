//! The two things that a node learns about itself from the answers to its probes.
//!
//! *Has it caught up since it started?* It can't tell an old disk from a current one. So it has
//! once it holds all that three neighbours claimed, its own lost updates among them. The first three
//! to answer are waited for a little longer, in case they know more. Every answer counts, so a claim
//! that is never made good costs that one short wait, however many liars there are.
//!
//! *Does anybody else hold what it wrote?* Until somebody does, none of that history may go.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet, Timestamp};

use super::cadence::Cadence;
use super::message::Claimed;
use super::store::Store;
use crate::state::snapshot::Mark;
use crate::state::vector::Place;

const WITNESSES: usize = 3;
/// For more links to come up, or silent neighbours to speak, when too few have been heard.
const LINKS_WAIT: Duration = Duration::from_secs(2);
const SILENCE_WAIT: Duration = Duration::from_secs(30);

/// A neighbour that has answered a probe, with what it claimed then and we still lack.
#[derive(Debug)]
struct Witness {
    peer: MemberId,
    owed: BTreeMap<MemberId, Vec<Mark>>,
}

#[derive(Debug)]
pub struct Readiness {
    me: MemberId,
    has_caught_up: bool,
    /// In the order heard.
    witnesses: Vec<Witness>,
    /// When anything that is waited for last came.
    moved_at: Duration,
    /// Where our own branches stood during some segment, until a neighbour claims as much.
    awaited: Option<(Timestamp, Vec<Place>)>,
    shared_before: Timestamp,
}

impl Readiness {
    pub fn new(me: MemberId) -> Readiness {
        let (witnesses, moved_at, shared_before) = Default::default();
        Readiness { me, has_caught_up: false, witnesses, moved_at, awaited: None, shared_before }
    }

    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up
    }

    pub fn witnesses(&self) -> usize {
        self.witnesses.len()
    }

    /// Those of these neighbours that it would help to hear from, and whether that is urgent.
    pub fn unheard(&self, neighbours: &MemberSet) -> (MemberSet, bool) {
        let heard = self.witnesses.iter().map(|it| it.peer).collect();
        match self.has_caught_up {
            true => (MemberSet::new(), false),
            false => (neighbours.difference(&heard), self.witnesses.len() < WITNESSES),
        }
    }

    /// Another node holds all that we wrote in the segments opened before this.
    pub fn shared_before(&self) -> Timestamp {
        self.shared_before
    }

    pub fn heard(&mut self, now: Duration, peer: MemberId, claimed: &[Claimed], store: &Store) {
        let ours = claimed.iter().filter(|(author, _)| *author == self.me).flat_map(|(_, it)| it);
        self.note_shared(&ours.map(|mark| mark.place).collect::<Vec<_>>(), store);
        if self.has_caught_up {
            return;
        }
        let mut owed: BTreeMap<_, _> = claimed.iter().cloned().collect();
        owed.retain(|&author, marks| store.holding(author).lacking(marks).is_some());
        match self.witnesses.iter_mut().find(|it| it.peer == peer) {
            // A liar's branch may since have been crowded out everywhere. To hold all that the
            // witness has now is as good.
            Some(witness) => witness.owed.retain(|author, _| owed.contains_key(author)),
            None => {
                self.witnesses.push(Witness { peer, owed });
                self.moved_at = if self.witnesses.len() <= WITNESSES { now } else { self.moved_at };
            }
        }
    }

    /// A witness that leaves before its claims are met makes way for another.
    pub fn forget(&mut self, peer: MemberId) {
        self.witnesses.retain(|it| it.peer != peer || it.owed.is_empty());
    }

    /// Something of this author's has come. Once enough witnesses are content, only our own state is
    /// worth waiting on for longer, or a liar could keep us waiting by giving a little at a time.
    pub fn fetched(&mut self, now: Duration, author: MemberId) {
        let is_owed = self.witnesses.iter().any(|it| it.owed.contains_key(&author));
        if is_owed && (author == self.me || self.content() < WITNESSES) {
            self.moved_at = now;
        }
    }

    /// `others` is how many other members there are.
    pub fn review(
        &mut self,
        now: Duration,
        (neighbours, others): (&MemberSet, usize),
        cadence: &Cadence,
        is_lacking: impl Fn(MemberId, &[Mark]) -> bool,
    ) {
        if self.has_caught_up {
            return;
        }
        let mut met = MemberSet::new();
        for witness in &mut self.witnesses {
            let now_held = witness.owed.extract_if(.., |&author, marks| !is_lacking(author, marks));
            met.extend(now_held.map(|(author, _)| author));
        }
        if met.contains(self.me) || !met.is_empty() && self.content() < WITNESSES {
            self.moved_at = now;
        }
        // By then a feed has had its time, and each claimant has been asked.
        let (still, patience) = (now - self.moved_at, cadence.quiet + 8 * cadence.round_trip);
        let first_are_met = self.witnesses.iter().take(WITNESSES).all(|it| it.owed.is_empty());
        let heard_all = self.unheard(neighbours).0.is_empty() && !neighbours.is_empty();
        self.has_caught_up = match self.content() >= WITNESSES.min(others) {
            true => first_are_met || still > patience,
            false if heard_all && self.content() == self.witnesses.len() => still > LINKS_WAIT,
            // Most of any node's neighbours may be liars, and must not keep it from its work.
            false => !self.witnesses.is_empty() && still > patience + SILENCE_WAIT,
        };
        if self.has_caught_up {
            self.witnesses = Vec::new();
        }
    }

    fn content(&self) -> usize {
        self.witnesses.iter().filter(|it| it.owed.is_empty()).count()
    }

    fn note_shared(&mut self, theirs: &[Place], store: &Store) {
        let ours: Vec<_> = store.holding(self.me).marks().iter().map(|mark| mark.place).collect();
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
