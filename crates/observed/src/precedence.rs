//! What an author knows and no reader can: which of two branches of its own is the later.
//!
//! A key belongs to one machine, which has one disk at a time. So whatever it wrote on its present
//! disk is later than any branch that comes back without having heard of it, whatever its clock said.
//! It therefore notes the streams in which clients wrote on this disk. It also notes their
//! *intents*, the updates that leave no trace in a cell when they find nothing to change: a removal,
//! a deletion, a mark, a unit or an age limit. A branch that comes back is joined as if it had been here
//! when they were made.
//!
//! That fails if this disk was away while another was used. A branch may be that other's if it has opened
//! a disk, and has either heard of this one or the node's folder says that this one was away.
//! Only the present start is then sure to be the later,
//! and each earlier one goes by the clock.
//!
//! The join is an ordinary signed snapshot, so readers need none of this. A note is logged just
//! before its batch, and counts after a crash only if the batch is there too.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, StartId, Timestamp};

use crate::state::batch::Op;
use crate::state::cell::{Body, Cell, Side};
use crate::state::source::{Quality, Source};
use crate::state::tag::{Dot, Tag, Word};
use crate::state::vector::{KeyId, Place, STARTS_MAX, VersionVector};
use crate::update::{Action, Update};

/// Until the node has caught up: enough to delete every key that it may hold. Each segment of the
/// log opens with them all, at eight bytes each.
const INTENTS_MAX: usize = 1 << 18;
/// From then on, for a branch that only a dark node holds.
const INTENTS_KEPT: usize = 1 << 16;

/// What a mark can say, the worst first.
pub const MARKS: [Quality; 2] = [Quality::Bad, Quality::Stale];

#[derive(Serialize)]
enum Intent<'a> {
    Delete(&'a str),
    Remove(&'a str, &'a str),
    Unit(&'a str),
    AgeLimit(&'a str),
    /// A reading kept the unit or the age limit of another member's.
    Inherit(&'a str),
    /// A write found that another member had replaced or deleted the last.
    Meet(&'a str),
    Mark(&'a str, Quality),
    /// No client had written in this stream when it mended what they had.
    Mend(StartId),
}

pub type Digest = [u8; 8];

fn intents(update: &Update) -> impl Iterator<Item = Digest> {
    Intent::of(update).into_iter().flatten().map(|it| it.digest())
}

/// The intent behind an op that takes something away.
pub fn taking(key: &str, op: &Op) -> Option<Digest> {
    match op {
        Op::Delete => Some(Intent::Delete(key).digest()),
        Op::Remove(element) => Some(Intent::Remove(key, element).digest()),
        _ => None,
    }
}

pub fn marking(key: &str, quality: Quality) -> Digest {
    Intent::Mark(key, quality).digest()
}

pub fn giving(key: &str, word: Word) -> Digest {
    match word {
        Word::Unit => Intent::Unit(key).digest(),
        Word::AgeLimit => Intent::AgeLimit(key).digest(),
    }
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
            Action::Mark(quality) => [Some(Intent::Mark(key, *quality)), None],
            Action::Set(_) | Action::Add(_) | Action::Insert(_) => [None, None],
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
    marks: Vec<Digest>,
    early: Vec<(Digest, Timestamp)>,
}

/// All the intents of one batch, of which a [`Note`] has only those that are news.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Intended {
    pub(crate) place: Place,
    /// Those that its stream had made before.
    again: Vec<Digest>,
    anew: Vec<(Digest, Option<StartId>)>,
}

impl Intended {
    /// Each with the stream in which it had last been made before.
    pub(crate) fn intents(&self) -> impl Iterator<Item = (Digest, Option<StartId>)> {
        self.again.iter().map(|&it| (it, Some(self.place.start))).chain(self.anew.iter().copied())
    }
}

#[derive(Debug, Clone, Default)]
pub struct Precedence {
    /// The first batch that was noted of each stream, the oldest first.
    streams: Vec<Place>,
    /// When each of those was written.
    times: BTreeMap<StartId, Timestamp>,
    /// Each with its serial number, and the last stream in which it was made.
    intents: BTreeMap<Digest, (u64, StartId)>,
    oldest_first: BTreeMap<u64, Digest>,
    /// Marks have as much room again, so that they push out no removal.
    oldest_marks_first: BTreeMap<u64, Digest>,
    /// The marks that found no value before the node had caught up, each with its time.
    early: BTreeMap<Digest, Timestamp>,
    serial: u64,
}

impl Precedence {
    /// Takes in a batch, with the keys in which it has `met` another member's write and whether it
    /// inherits from that, and gives what must be logged of it. Until the node has caught up, `early` is
    /// the batch as it was spelt out, which leaves a mark only where it found no value.
    pub fn note(
        &mut self,
        place: Place,
        time: Timestamp,
        (updates, met): (&[Update], &[(&str, bool)]),
        early: &[Update],
    ) -> Option<Note> {
        let met = met.iter().flat_map(|&(key, inherits)| {
            [Intent::Meet(key)].into_iter().chain(inherits.then_some(Intent::Inherit(key)))
        });
        let is_mark = |it: &&Update| matches!(it.action, Action::Mark(_));
        let marks = updates.iter().filter(is_mark).flat_map(intents);
        let early = early.iter().filter(is_mark).flat_map(intents).map(|it| (it, time)).collect();
        let others = updates.iter().filter(|it| !is_mark(it));
        let intents = others.flat_map(intents).chain(met.map(|it| it.digest()));
        let is_news = |it: &Digest| self.intents.get(it).is_none_or(|it| it.1 != place.start);
        let (intents, marks) = (intents.filter(is_news).collect(), marks.filter(is_news).collect());
        let note = Note { place, time, intents, marks, early };
        if note.intents.is_empty()
            && note.marks.is_empty()
            && note.early.is_empty()
            && self.last_stream() == Some(place.start)
        {
            return None;
        }
        self.insert(&note);
        Some(note)
    }

    pub fn insert(&mut self, Note { place, time, intents, marks, early }: &Note) {
        if self.last_stream() != Some(place.start) {
            self.streams.push(*place);
            self.times.insert(place.start, *time);
            for oldest in self.streams.drain(..self.streams.len().saturating_sub(STARTS_MAX)) {
                self.times.remove(&oldest.start);
            }
        }
        for (digests, queue) in
            [(intents, &mut self.oldest_first), (marks, &mut self.oldest_marks_first)]
        {
            for &digest in digests {
                self.serial += 1;
                queue.insert(self.serial, digest);
                if let Some((earlier, _)) = self.intents.insert(digest, (self.serial, place.start))
                {
                    queue.remove(&earlier);
                }
            }
        }
        self.early.extend(early.iter().copied());
        self.keep_only(INTENTS_MAX);
    }

    /// For a step in the stream `start` that no client asked for. Gives what must be logged of it.
    pub fn note_mending(&mut self, start: StartId) -> Option<Note> {
        let place = *self.streams.last().filter(|it| it.start != start)?;
        let mend =
            Some(Intent::Mend(start).digest()).filter(|it| !self.intents.contains_key(it))?;
        let (time, intents, early) = Default::default();
        let note = Note { place, time, intents, marks: vec![mend], early };
        self.insert(&note);
        Some(note)
    }

    /// For a batch that is yet to be noted. None if it has no intents.
    pub fn intended(&self, place: Place, updates: &[Update]) -> Option<Intended> {
        let made_in = |it| (it, self.intents.get(&it).map(|it| it.1));
        let (again, anew): (Vec<_>, Vec<_>) =
            updates.iter().flat_map(intents).map(made_in).partition(|it| it.1 == Some(place.start));
        let again = Vec::from_iter(again.into_iter().map(|it| it.0));
        (!again.is_empty() || !anew.is_empty()).then_some(Intended { place, again, anew })
    }

    pub fn streams(&self) -> impl Iterator<Item = StartId> {
        self.streams.iter().map(|it| it.start)
    }

    /// For an intent that only a repeat has made under `key` since it was made in the stream `before`, if
    /// ever. If it has been made under a later key too, that stands.
    pub fn take_back(&mut self, intent: Digest, key: KeyId, before: Option<StartId>) {
        let is_under_key = |_: &Digest, it: &mut (u64, StartId)| KeyId::of_stream(it.1) == key;
        let Some((_, (serial, last))) =
            self.intents.extract_if(intent..=intent, is_under_key).next()
        else {
            return;
        };
        if before != Some(last) {
            self.early.remove(&intent);
        }
        match before {
            Some(start) => _ = self.intents.insert(intent, (serial, start)),
            None => {
                _ = self.oldest_first.remove(&serial).or(self.oldest_marks_first.remove(&serial))
            }
        }
    }

    pub fn has_early_marks(&self) -> bool {
        !self.early.is_empty()
    }

    /// Those are then forgotten.
    pub fn take_early_marks(&mut self) -> BTreeMap<Digest, Timestamp> {
        mem::take(&mut self.early)
    }

    /// Every lost branch that the neighbours hold has been joined.
    pub fn caught_up(&mut self) {
        self.keep_only(INTENTS_KEPT);
    }

    /// All of it, as a segment opens with it.
    pub fn notes(&self) -> Vec<Note> {
        let [mut intents, mut marks] =
            [&self.oldest_first, &self.oldest_marks_first].map(|queue| {
                let mut by_stream = BTreeMap::<_, Vec<_>>::new();
                for digest in queue.values() {
                    by_stream.entry(self.intents[digest].1).or_default().push(*digest);
                }
                by_stream
            });
        let mut early = Vec::from_iter(self.early.clone());
        let note = |&place: &Place| Note {
            place,
            time: self.times.get(&place.start).copied().unwrap_or_default(),
            intents: intents.remove(&place.start).unwrap_or_default(),
            marks: marks.remove(&place.start).unwrap_or_default(),
            early: mem::take(&mut early),
        };
        self.streams.iter().map(note).collect()
    }

    pub fn last_stream(&self) -> Option<StartId> {
        self.streams.last().map(|it| it.start)
    }

    /// The first batch of the last stream that was noted under `key`.
    pub fn last_under(&self, key: KeyId) -> Option<Place> {
        self.streams.iter().rfind(|it| it.key() == key).copied()
    }

    /// Whether a `branch` has heard of anything that was written on this disk.
    pub fn is_known_to(&self, branch: &VersionVector) -> bool {
        self.streams.iter().any(|it| branch.reached(it.start) > 0)
    }

    /// What was written here, under any of `keys`, after all that a branch with this vector holds. One that
    /// has heard of a stream may have been written after it.
    pub fn since(&self, branch: &VersionVector, keys: &[KeyId]) -> Since<'_> {
        let unheard = self.streams.iter().rev().take_while(|it| branch.reached(it.start) == 0);
        let streams = unheard.filter(|it| keys.contains(&it.key())).map(|it| it.start).collect();
        let has_marks = !self.oldest_marks_first.is_empty();
        let has_room = self.oldest_first.len() < INTENTS_KEPT;
        Since { intents: &self.intents, times: &self.times, has_marks, has_room, streams }
    }

    fn keep_only(&mut self, count: usize) {
        for queue in [&mut self.oldest_first, &mut self.oldest_marks_first] {
            while queue.len() > count
                && let Some((_, oldest)) = queue.pop_first()
            {
                self.intents.remove(&oldest);
                self.early.remove(&oldest);
            }
        }
    }
}

/// What was written on this disk since some lost branch.
#[derive(Debug)]
pub struct Since<'a> {
    intents: &'a BTreeMap<Digest, (u64, StartId)>,
    times: &'a BTreeMap<StartId, Timestamp>,
    has_marks: bool,
    /// No intent but a mark can have been forgotten.
    has_room: bool,
    streams: BTreeSet<StartId>,
}

impl Since<'_> {
    pub fn began_after(&self, start: StartId, time: Timestamp) -> bool {
        self.has_stream(start) && self.times.get(&start) > Some(&time)
    }

    /// Those of its streams that began after a `time`.
    pub fn after(&self, time: Timestamp) -> Since<'_> {
        let streams = self.streams.iter().copied().filter(|&it| self.began_after(it, time));
        Since { streams: streams.collect(), ..*self }
    }

    pub fn gave(&self, key: &str, word: Word) -> bool {
        self.words(key).any(|it| it == word)
    }

    /// The worst that `key` has been marked as.
    pub fn marked(&self, key: &str) -> Option<Quality> {
        MARKS.into_iter().find(|&it| self.has(Intent::Mark(key, it)))
    }

    pub fn has_marks(&self) -> bool {
        !self.is_empty() && self.has_marks
    }

    pub fn met_another(&self, key: &str) -> bool {
        self.has(Intent::Meet(key))
    }

    pub fn has_intents(&self) -> bool {
        !self.is_empty() && !self.intents.is_empty()
    }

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

    /// Whether this removal or deletion has been made.
    pub fn took(&self, key: &str, action: &Action) -> bool {
        match action {
            Action::Remove(element) => self.has(Intent::Remove(key, element)),
            action => *action == Action::Delete && self.deleted(key),
        }
    }

    /// The writes in a `lost` cell that have since been removed or deleted.
    pub fn takes(&self, key: &str, lost: &Cell) -> BTreeSet<Dot> {
        if self.deleted(key) {
            return lost.dots().collect();
        }
        let removed = lost.insertions().filter(|(it, _)| self.has(Intent::Remove(key, it)));
        removed.map(|(_, dot)| dot).collect()
    }

    /// The same for a cell under a later key than these. A backup also holds intents from before the
    /// change of key, so only those of streams that began after its last write count.
    pub fn takes_by_the_clock(&self, key: &str, lost: &Cell) -> BTreeSet<Dot> {
        if self.takes(key, lost).is_empty() {
            return BTreeSet::new();
        }
        self.after(lost.time).takes(key, lost)
    }

    /// As `takes`, by their elements, where none is the whole cell.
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
        let marked = ours.0.as_ref().and_then(Cell::marked);
        if let (Some(own), Some(lost)) = (&mut ours.0, &lost)
            && self.wrote(own)
            && !ours.1.covers(lost.dot.place)
        {
            self.move_mark(own, (me, lost), knows);
        }
        let is_level = self.is_all_besides(knows, ours.1);
        // A join can change what a register says and keep its dot, and a backup may be from before that.
        if let (Some(own), Some(lost)) = (&mut ours.0, &lost)
            && is_level
            && own.dot == lost.dot
            && own.source().and(lost.source()).is_some()
        {
            own.body = lost.body.clone();
        }
        let Some(later) = ours.0.as_ref().filter(|it| self.wrote(it)) else {
            return Cell::join(me, ours, (lost, knows));
        };
        let is_seen = lost.as_ref().is_some_and(|it| ours.1.covers(it.dot.place));
        let described = later.source().and_then(|own| {
            // A mark has the unit of the value that it copies.
            if later.marked().is_some_and(|it| it.author != me || Some(it) != marked) {
                return Some(own.clone());
            }
            let earlier = lost.as_ref().and_then(Cell::source).cloned().unwrap_or_default();
            // The lost branch may have taken away what our reading kept from an older one.
            let is_outdated = is_level && self.has_met_its_sources(me, key, later, lost.as_ref());
            let kept = match &lost {
                // Another member may have deleted what we have seen, so that brings nothing back.
                _ if is_outdated && is_seen && self.has(Intent::Meet(key)) => Source {
                    unit: own.unit.as_ref().and(earlier.unit),
                    stale_after_s: own.stale_after_s.and(earlier.stale_after_s),
                    ..earlier
                },
                _ if is_outdated => earlier,
                _ if is_seen => return None,
                Some(lost) if !self.has(Intent::Inherit(key)) => {
                    earlier.after(lost.spares(me, own.clone()))
                }
                _ => earlier.after(own.clone()),
            };
            Some(self.describe(key, &self.given(key, own), &kept))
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

    /// Those that `key` has been given, or has had taken away.
    pub fn words(&self, key: &str) -> impl Iterator<Item = Word> + use<> {
        let unit = self.has(Intent::Unit(key)).then_some(Word::Unit);
        unit.into_iter().chain(self.has(Intent::AgeLimit(key)).then_some(Word::AgeLimit))
    }

    /// Our `own` reading's source, without what it only kept from an earlier one.
    pub fn given(&self, key: &str, own: &Source) -> Source {
        let unit = own.unit.clone().filter(|_| self.has(Intent::Unit(key)));
        let stale_after_s = own.stale_after_s.filter(|_| self.has(Intent::AgeLimit(key)));
        Source { unit, stale_after_s, ..own.clone() }
    }

    /// Whether a `lost` cell has replaced every write in another cell from which our `own` may have kept
    /// a unit or an age limit. A tombstone for another member's may be gone, but the intent stays.
    fn has_met_its_sources(
        &self,
        me: MemberId,
        key: &str,
        own: &Cell,
        lost: Option<&Cell>,
    ) -> bool {
        let has = |tag: &Tag| lost.is_some_and(|it| it.tombstones.contains_key(tag));
        let replaced = own.tombstones.keys().filter(|it| !it.dot.is_of_words());
        let (ours, others): (Vec<_>, Vec<_>) = replaced.partition(|it| it.author == me);
        (has(&Tag::of_former_keys(me, None)) || ours.into_iter().all(has))
            && (!self.has(Intent::Inherit(key))
                || !others.is_empty() && others.into_iter().all(has))
    }

    /// Whether these writes are all that `ours` has and a `lost` branch lacks, with no intent forgotten.
    fn is_all_besides(&self, lost: &VersionVector, ours: &VersionVector) -> bool {
        self.has_room
            && ours.places().iter().all(|&it| {
                self.streams.contains(&it.start)
                    || lost.covers(it)
                    || self.has(Intent::Mend(it.start))
            })
    }

    fn has(&self, intent: Intent) -> bool {
        !self.intents.is_empty()
            && self.intents.get(&intent.digest()).is_some_and(|it| self.streams.contains(&it.1))
    }
}
