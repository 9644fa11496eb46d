//! A declaration as its node saved it, with a note of what that node had seen.
//!
//! Release 0.4.0 saved no notes. All that is taken from the date of such a sighting is here, and bears only on places.

use std::collections::HashMap;
use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, Timestamp};
use tidewatch_ledger::{Declared, KeyState, Place, Says};

use crate::{Seen, Short, Step};

/// It is saved in one batch with its declaration.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// Drawn when the node started. The declarations of one start are a *stream*, so an empty disk continues none.
    pub start: Short,
    /// Its place in that stream.
    pub turn: u64,
    pub seen: Seen,
}

#[derive(Debug, Clone)]
pub struct Saved {
    declared: Declared,
    note: Option<Note>,
    /// Its node has found this roll call to be over: see [`RollCalls::is_over`](crate::RollCalls::is_over).
    pub is_closed: bool,
    /// Of its keys and values.
    pub bytes: usize,
    /// It takes in the note, so a captured node can't move a taking back that has been named.
    pub(crate) name: Short,
    pub(crate) stream: Short,
    pub(crate) turn: u64,
    is_seen_signed: bool,
}

impl Deref for Saved {
    type Target = Declared;

    fn deref(&self) -> &Declared {
        &self.declared
    }
}

impl Saved {
    pub fn new(declared: Declared, note: Option<Note>, bytes: usize) -> Saved {
        let is_seen_signed = match (&declared.says, &note) {
            (Says::Sighting { answers, .. }, Some(note)) => answers.contains(&note.seen.digest()),
            _ => false,
        };
        Saved {
            name: Hash::of("saved declaration", &(declared.seal, &note)).into(),
            stream: Hash::of("stream", &(&declared.node, note.as_ref().map(|it| it.start))).into(),
            turn: note.as_ref().map_or(declared.at.0, |it| it.turn),
            is_closed: false,
            is_seen_signed,
            declared,
            note,
            bytes,
        }
    }

    /// Those whom a sighting names.
    pub fn people(&self) -> &[String] {
        if let Says::Sighting { people, .. } = &self.says { people } else { &[] }
    }

    pub fn place(&self) -> &Place {
        if let Says::Sighting { place, .. } = &self.says { place } else { &Place::Unknown }
    }

    pub fn takes_back(&self) -> bool {
        matches!(self.says, Says::Sighting { place: Place::Unknown, .. })
    }

    pub fn is_sound(&self) -> bool {
        self.key == KeyState::Sound
    }

    /// Whether its date is too old for a place or an acknowledgement. No count goes by this.
    pub fn is_old(&self, now: Timestamp) -> bool {
        !self.is_undated && now > self.at.after(self.says.topic().life())
    }

    /// On its node's word.
    pub fn seen(&self) -> Option<&Seen> {
        self.note.as_ref().map(|it| &it.seen)
    }

    /// On its signer's word.
    pub(crate) fn signed_seen(&self) -> Option<&Seen> {
        self.seen().filter(|_| self.is_seen_signed)
    }

    /// A stream whose turns are in true order. Dates may not be, so a declaration with no note is a stream by itself.
    pub(crate) fn proven_stream(&self) -> Short {
        if self.note.is_some() { self.stream } else { self.name }
    }

    /// Whether its node says that it held `other`, or a later sighting of that stream.
    pub(crate) fn names(&self, other: &Saved) -> bool {
        let named = self.seen().map_or(&[][..], |it| &it.replaces);
        named.iter().any(|&(stream, turn)| stream == other.stream && turn >= other.turn)
    }

    /// Whether it was surely saved after `other`, which is of the same node.
    pub(crate) fn proves_after(&self, other: &Saved) -> bool {
        self.proven_stream() == other.proven_stream() && self.turn > other.turn
            || self.seen().is_some_and(|it| it.takings_back.contains(&other.name))
    }

    /// For places. `position` is how far its node had got in this reader's order.
    pub(crate) fn follows(&self, step: &Step, position: u64) -> bool {
        if self.note.is_some() { position >= step.position } else { self.at >= step.time }
    }
}

/// Each person's sightings and takings back.
pub(crate) fn by_person(sightings: &[Arc<Saved>]) -> HashMap<&str, Vec<&Saved>> {
    let mut all = HashMap::<_, Vec<_>>::new();
    for sighting in sightings {
        sighting.people().iter().for_each(|it| all.entry(&**it).or_default().push(&**sighting));
    }
    all
}

/// For each of one person's sightings, a later one that replaces it.
///
/// A liar can name a turn that is yet to come. The sighting of that turn then names the liar's too, and both stand.
pub(crate) fn successors<'a>(sightings: &[&'a Saved]) -> Vec<Option<&'a Saved>> {
    let mut furthest = HashMap::<Short, (u64, &Saved)>::new();
    for &later in sightings {
        for &(stream, turn) in later.seen().map_or(&[][..], |it| &it.replaces) {
            let known = furthest.entry(stream).or_insert((turn, later));
            if (turn, later.name) > (known.0, known.1.name) {
                *known = (turn, later);
            }
        }
    }
    let without_notes = sightings.iter().copied().filter(|it| it.note.is_none());
    let last_by_date = without_notes.max_by_key(|it| (it.at, it.id));
    let successor = |it: &&Saved| {
        let named = furthest.get(&it.stream).filter(|(turn, _)| *turn >= it.turn).map(|it| it.1);
        let dated = last_by_date.filter(|later| later.at > it.at && !it.is_undated);
        named.into_iter().chain(dated).find(|later| !it.names(later))
    };
    sightings.iter().map(successor).collect()
}
