//! What an author knows and no reader can: which of two branches of its own is the later.
//!
//! A key belongs to one machine, which has one disk at a time. So whatever it wrote on its present
//! disk is later than any branch that comes back without having heard of it, whatever its clock said.
//! It therefore notes the streams in which clients wrote on this disk. It also notes their
//! *intents*, the updates that leave no trace in a cell when they find nothing to change: a removal,
//! a deletion, a unit or an age limit. A branch that comes back is joined as if it had been here
//! when they were made.
//!
//! That fails if this disk was away while another was used. A branch shows so by having heard of
//! this disk, and having opened another. Only the present start is then sure to be the later,
//! and each earlier one goes by the clock.
//!
//! The join is an ordinary signed snapshot, so readers need none of this. A note is logged just
//! before its batch, and counts after a crash only if the batch is there too.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, StartId, Timestamp};

use crate::state::cell::{Body, Cell, Side};
use crate::state::dictionary::SHARED;
use crate::state::source::Source;
use crate::state::tag::{Dot, Tag};
use crate::state::vector::{KeyId, Place, STARTS_MAX, VersionVector};
use crate::update::{Action, Update};

/// Until the node has caught up: enough to delete every key that it may hold. Each segment of the
/// log opens with them all, at eight bytes each.
const INTENTS_MAX: usize = 1 << 18;
/// From then on, for a branch that only a dark node holds.
const INTENTS_KEPT: usize = 1 << 16;

#[derive(Serialize)]
enum Intent<'a> {
    Delete(&'a str),
    Remove(&'a str, &'a str),
    Unit(&'a str),
    AgeLimit(&'a str),
}

pub type Digest = [u8; 8];

pub fn intents(update: &Update) -> impl Iterator<Item = Digest> {
    Intent::of(update).into_iter().flatten().map(|it| it.digest())
}

impl Intent<'_> {
    fn of(Update { key, action }: &Update) -> [Option<Intent<'_>>; 2] {
        match action {
            Action::Delete => [Some(Intent::Delete(key)), None],
            Action::Remove(element) => [Some(Intent::Remove(key, element)), None],
            Action::Measure(_, source) => [
                source.unit.as_ref().map(|_| Intent::Unit(key)),
                source.stale_after_s.map(|_| Intent::AgeLimit(key)),
            ],
            Action::Set(_) | Action::Add(_) | Action::Insert(_) | Action::Mark(_) => [None, None],
        }
    }

    fn digest(&self) -> Digest {
        *Hash::of("observed intent", self).0.first_chunk().expect("a hash is 32 bytes")
    }
}

/// A client's batch was written at this place, on this disk.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Note {
    pub(crate) place: Place,
    pub(crate) time: Timestamp,
    intents: Vec<Digest>,
}

#[derive(Debug, Default)]
pub struct Precedence {
    /// The first batch that was noted of each stream, the oldest first.
    streams: Vec<Place>,
    /// When each of those was written.
    times: BTreeMap<StartId, Timestamp>,
    /// Each with its serial number, and the last stream in which it was made.
    intents: BTreeMap<Digest, (u64, StartId)>,
    oldest_first: BTreeMap<u64, Digest>,
    serial: u64,
}

impl Precedence {
    /// Takes in a batch, and gives what must be logged of it.
    pub fn note(&mut self, place: Place, time: Timestamp, updates: &[Update]) -> Option<Note> {
        let intents = updates.iter().flat_map(intents);
        let is_news = |it: &Digest| self.intents.get(it).is_none_or(|it| it.1 != place.start);
        let note = Note { place, time, intents: intents.filter(is_news).collect() };
        if note.intents.is_empty() && self.last_stream() == Some(place.start) {
            return None;
        }
        self.insert(&note);
        Some(note)
    }

    pub fn insert(&mut self, Note { place, time, intents }: &Note) {
        if self.last_stream() != Some(place.start) {
            self.streams.push(*place);
            self.times.insert(place.start, *time);
            for oldest in self.streams.drain(..self.streams.len().saturating_sub(STARTS_MAX)) {
                self.times.remove(&oldest.start);
            }
        }
        for &digest in intents {
            self.serial += 1;
            self.oldest_first.insert(self.serial, digest);
            if let Some((earlier, _)) = self.intents.insert(digest, (self.serial, place.start)) {
                self.oldest_first.remove(&earlier);
            }
        }
        self.keep_only(INTENTS_MAX);
    }

    /// The last stream in which an intent was made.
    pub fn made_in(&self, intent: Digest) -> Option<StartId> {
        self.intents.get(&intent).map(|it| it.1)
    }

    /// For an intent that only a repeat has made since it was made in the stream `before`, if ever.
    pub fn take_back(&mut self, intent: Digest, before: Option<StartId>) {
        let Some((serial, _)) = self.intents.remove(&intent) else { return };
        match before {
            Some(start) => _ = self.intents.insert(intent, (serial, start)),
            None => _ = self.oldest_first.remove(&serial),
        }
    }

    /// Every lost branch that the neighbours hold has been joined.
    pub fn caught_up(&mut self) {
        self.keep_only(INTENTS_KEPT);
    }

    /// All of it, as a segment opens with it.
    pub fn notes(&self) -> Vec<Note> {
        let mut by_stream = BTreeMap::<_, Vec<_>>::new();
        for digest in self.oldest_first.values() {
            by_stream.entry(self.intents[digest].1).or_default().push(*digest);
        }
        let note = |&place: &Place| Note {
            place,
            time: self.times.get(&place.start).copied().unwrap_or_default(),
            intents: by_stream.remove(&place.start).unwrap_or_default(),
        };
        self.streams.iter().map(note).collect()
    }

    pub fn last_stream(&self) -> Option<StartId> {
        self.streams.last().map(|it| it.start)
    }

    /// Whether a `branch` was written on another disk, after this one had been. `own` is what this has.
    pub fn came_between(&self, branch: &VersionVector, own: &VersionVector) -> bool {
        self.streams.iter().any(|it| branch.reached(it.start) > 0)
            && branch.places().iter().any(|it| it.opens_disk() && own.reached(it.start) == 0)
    }

    /// What was written here, under any of `keys`, after all that a branch with this vector holds. One that
    /// has heard of a stream may have been written after it.
    pub fn since(&self, branch: &VersionVector, keys: &[KeyId]) -> Since<'_> {
        let unheard = self.streams.iter().rev().take_while(|it| branch.reached(it.start) == 0);
        let streams = unheard.filter(|it| keys.contains(&it.key())).map(|it| it.start).collect();
        Since { intents: &self.intents, streams }
    }

    fn keep_only(&mut self, count: usize) {
        while self.intents.len() > count
            && let Some((_, oldest)) = self.oldest_first.pop_first()
        {
            self.intents.remove(&oldest);
        }
    }
}

/// What was written on this disk since some lost branch.
pub struct Since<'a> {
    intents: &'a BTreeMap<Digest, (u64, StartId)>,
    streams: BTreeSet<StartId>,
}

impl Since<'_> {
    pub fn is_empty(&self) -> bool {
        self.streams.is_empty()
    }

    /// Whether the cell's last write is one of these.
    pub fn wrote(&self, cell: &Cell) -> bool {
        self.has_stream(cell.dot.place.start)
    }

    pub fn has_stream(&self, start: StartId) -> bool {
        self.streams.contains(&start)
    }

    pub fn deleted(&self, key: &str) -> bool {
        self.has(Intent::Delete(key))
    }

    /// The writes in a `lost` cell that have since been removed or deleted.
    pub fn takes(&self, key: &str, lost: &Cell) -> BTreeSet<Dot> {
        if self.deleted(key) {
            return lost.dots().collect();
        }
        let removed = lost.insertions().filter(|(it, _)| self.has(Intent::Remove(key, it)));
        removed.map(|(_, dot)| dot).collect()
    }

    /// The same by their elements, where none is the whole cell.
    pub fn elements_taken<'c>(&self, key: &str, lost: &'c Cell) -> Vec<Option<&'c str>> {
        if self.deleted(key) {
            return vec![None];
        }
        let elements = lost.insertions().map(|(it, _)| it);
        elements.filter(|it| self.has(Intent::Remove(key, it))).map(Some).collect()
    }

    /// The cell that `ours` would be, had the `lost` one been here before it.
    pub fn join(&self, me: MemberId, key: &str, ours: Side, (lost, knows): Side) -> Option<Cell> {
        let lost = lost.map(|lost| {
            let taken = self.takes(key, &lost);
            lost.without(|dot| taken.contains(&dot))
        });
        let mut ours = ours;
        if let (Some(own), Some(lost)) = (&mut ours.0, &lost)
            && self.wrote(own)
            && !ours.1.covers(lost.dot.place)
        {
            self.move_mark(own, (me, lost), knows);
        }
        let Some(later) = ours.0.as_ref().filter(|it| self.wrote(it)) else {
            return Cell::join(me, ours, (lost, knows));
        };
        let unseen = lost.as_ref().filter(|it| !ours.1.covers(it.dot.place));
        let described = later.source().filter(|_| unseen.is_some() || lost.is_none());
        let described = described.and_then(|own| {
            // The lost branch may have taken away what our reading kept from an older one.
            let is_outdated = !key.starts_with(SHARED)
                && later.tombstones.is_empty()
                && self.is_all_besides(knows, ours.1);
            let own = if is_outdated { self.given(key, own) } else { own.clone() };
            let lost =
                unseen.and_then(Cell::source).cloned().or(is_outdated.then(Source::default))?;
            Some(self.describe(key, &own, &lost))
        });
        let mut joined = Cell::join_later(me, ours, (lost, knows))?;
        if let (Body::Register(_, source), Some(described)) = (&mut joined.body, described) {
            *source = described;
        }
        Some(joined)
    }

    /// Our `own` mark takes a `lost` value, if that is later than the one that it found.
    fn move_mark(&self, own: &mut Cell, (me, lost): (MemberId, &Cell), knows: &VersionVector) {
        own.move_mark((me, lost), |Tag { author, dot }| match author == me {
            true if self.has_stream(dot.place.start) => Some(false),
            true if knows.covers(dot.place) => Some(true),
            _ => None,
        });
    }

    /// Our `own` reading's source, with the unit and the age limit that a `lost` one would have left.
    pub fn describe(&self, key: &str, own: &Source, lost: &Source) -> Source {
        let mut source = own.clone();
        if !self.has(Intent::Unit(key)) {
            source.unit = lost.unit.clone().or(source.unit);
        }
        if !self.has(Intent::AgeLimit(key)) {
            source.stale_after_s = lost.stale_after_s.or(source.stale_after_s);
        }
        source
    }

    /// Our `own` reading's source, without what it only kept from an earlier one.
    fn given(&self, key: &str, own: &Source) -> Source {
        let unit = own.unit.clone().filter(|_| self.has(Intent::Unit(key)));
        let stale_after_s = own.stale_after_s.filter(|_| self.has(Intent::AgeLimit(key)));
        Source { unit, stale_after_s, ..own.clone() }
    }

    /// Whether these writes are all that `ours` has and a `lost` branch lacks, with no intent forgotten.
    fn is_all_besides(&self, lost: &VersionVector, ours: &VersionVector) -> bool {
        self.intents.len() < INTENTS_KEPT
            && ours.places().iter().all(|&it| self.streams.contains(&it.start) || lost.covers(it))
    }

    fn has(&self, intent: Intent) -> bool {
        !self.intents.is_empty()
            && self.intents.get(&intent.digest()).is_some_and(|it| self.streams.contains(&it.1))
    }
}
