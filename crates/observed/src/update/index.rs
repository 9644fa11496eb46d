//! What all other cells say about the keys that this node lately wrote, ready to look up.
//!
//! A write must know who else has inserted its element, and which of its own writes have been
//! removed. Reading every author's cell for that would make each write cost the whole set. So the
//! answers are kept, and before each write are corrected for the cells that have changed since.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use tidewatch_fleet::{Hash, MemberId, StartId};

use crate::state::cell::Cell;
use crate::state::snapshot::Snapshot;
use crate::state::tag::Tag;
use crate::state::vector::{KeyId, VersionVector};

/// A plant writes a few shared keys often. Any more are read afresh for each batch.
const KEYS_MAX: usize = 16;

#[derive(Debug, Default)]
pub struct Indexes {
    /// Each with the batch that last used it.
    by_key: BTreeMap<String, (u64, Index)>,
    batches: u64,
    /// How many keys this batch has used. Those past the bound take turns with the spare index.
    used: usize,
    spare: Index,
}

#[derive(Debug, Default)]
pub struct Index {
    /// One for each snapshot that it was last given, in that order.
    parts: Vec<Part>,
    /// With how many cells have each, since an author may have several branches.
    tombstones: BTreeMap<Tag, usize>,
    /// Those of them that the write's own author has left.
    authors_own: BTreeMap<Tag, usize>,
    insertions: BTreeMap<String, BTreeMap<Tag, usize>>,
}

#[derive(Debug)]
struct Part {
    stream: (MemberId, StartId),
    snapshot: Hash,
    packed: Vec<u8>,
    /// By which `packed` names its streams.
    vector: VersionVector,
    cell: Option<Cell>,
}

impl Indexes {
    pub(super) fn begin_batch(&mut self) {
        (self.batches, self.used, self.spare) = (self.batches + 1, 0, Index::default());
        if self.by_key.len() > KEYS_MAX {
            let mut used: Vec<_> = self.by_key.values().map(|(used, _)| *used).collect();
            let surplus = used.len() - KEYS_MAX;
            let (_, &mut last_dropped, _) = used.select_nth_unstable(surplus - 1);
            self.by_key.retain(|_, (used, _)| *used > last_dropped);
        }
    }

    /// This node is `me`, with its former keys, the oldest first.
    pub(super) fn of(
        &mut self,
        me: (MemberId, &[KeyId]),
        key: &str,
        snapshots: &[&Snapshot],
    ) -> &Index {
        self.used += 1;
        let index = if self.used <= KEYS_MAX {
            let (used, index) = self.by_key.entry(key.into()).or_default();
            *used = self.batches;
            index
        } else {
            self.spare = Index::default();
            &mut self.spare
        };
        index.refresh(me, key, snapshots);
        index
    }
}

impl Index {
    pub fn cells(&self) -> impl Iterator<Item = (MemberId, &Cell)> + Clone {
        self.parts.iter().filter_map(|part| Some((part.stream.0, part.cell.as_ref()?)))
    }

    /// The cell of the snapshot that was given at this position.
    pub fn cell(&self, at: usize) -> Option<&Cell> {
        self.parts.get(at)?.cell.as_ref()
    }

    pub fn is_buried(&self, tag: &Tag) -> bool {
        self.tombstones.contains_key(tag)
    }

    /// Readers don't heed every tombstone of an author's for its own writes, but all of another's.
    pub fn is_buried_by_another(&self, tag: &Tag) -> bool {
        self.tombstones.get(tag) > self.authors_own.get(tag)
    }

    pub fn insertions_of(&self, element: &str) -> impl Iterator<Item = Tag> {
        self.insertions.get(element).into_iter().flat_map(|tags| tags.keys().copied())
    }

    fn refresh(&mut self, (me, former): (MemberId, &[KeyId]), key: &str, snapshots: &[&Snapshot]) {
        let mut earlier = std::mem::take(&mut self.parts).into_iter();
        self.parts.reserve(snapshots.len());
        for snapshot in snapshots {
            let (stream, content) =
                ((snapshot.author, snapshot.seal.place.start), snapshot.seal.content);
            let part = match earlier.next() {
                Some(part) if part.snapshot == content && part.stream == stream => part,
                old => match (old, snapshot.contribution.packed_cell(key)) {
                    (Some(old), packed)
                        if old.stream == stream
                            && old.packed == packed
                            && old.vector.has_the_streams_of(snapshot.vector()) =>
                    {
                        Part { snapshot: content, ..old }
                    }
                    (old, packed) => {
                        let mut cell = Cell::unpack(packed, snapshot.vector()).ok();
                        // Our own former keys have no say over later ones.
                        if let Some(cell) = cell.as_mut().filter(|_| snapshot.author == me) {
                            let key = snapshot.key();
                            let earlier = || former.iter().take_while(|&&it| it != key);
                            let has_say = |over| over == key || earlier().any(|&it| it == over);
                            let is_for_earlier = |it: &Tag| {
                                it.dot.is_of_words() || *it == Tag::of_former_keys(me, None)
                            };
                            cell.tombstones.retain(|it, _| {
                                it.author != me || has_say(it.dot.place.key()) || is_for_earlier(it)
                            });
                        }
                        let (packed, vector) = (packed.into(), snapshot.vector().clone());
                        let part = Part { stream, snapshot: content, packed, vector, cell };
                        self.replace(old.as_ref(), Some(&part));
                        part
                    }
                },
            };
            self.parts.push(part);
        }
        earlier.for_each(|part| self.replace(Some(&part), None));
    }

    fn replace(&mut self, old: Option<&Part>, new: Option<&Part>) {
        fn cells(part: Option<&Part>) -> impl Iterator<Item = (MemberId, &Cell)> {
            part.into_iter().filter_map(|part| Some((part.stream.0, part.cell.as_ref()?)))
        }
        let tombstones = |part| {
            cells(part).flat_map(|(by, cell)| cell.tombstones.keys().map(move |tag| (by, tag)))
        };
        for ((by, tag), is_new) in differences(tombstones(old), tombstones(new)) {
            count(&mut self.tombstones, *tag, is_new);
            if by == tag.author {
                count(&mut self.authors_own, *tag, is_new);
            }
        }
        let insertions = |part| {
            cells(part).flat_map(|(author, cell)| cell.insertions().map(move |it| (author, it)))
        };
        for ((author, (element, dot)), is_new) in differences(insertions(old), insertions(new)) {
            let tags = self.insertions.entry(element.into()).or_default();
            count(tags, Tag { author, dot }, is_new);
            if tags.is_empty() {
                self.insertions.remove(element);
            }
        }
    }
}

/// What is in only one of two sorted lists, and whether that is the `new` one.
fn differences<T: Ord>(
    old: impl Iterator<Item = T>,
    new: impl Iterator<Item = T>,
) -> impl Iterator<Item = (T, bool)> {
    let (mut old, mut new) = (old.peekable(), new.peekable());
    std::iter::from_fn(move || {
        while old.next_if(|it| Some(it) == new.peek()).is_some() {
            new.next();
        }
        let gone = old.next_if(|it| new.peek().is_none_or(|next| it < next));
        gone.map(|it| (it, false)).or_else(|| Some((new.next()?, true)))
    })
}

fn count(counts: &mut BTreeMap<Tag, usize>, tag: Tag, is_new: bool) {
    match counts.entry(tag) {
        entry if is_new => *entry.or_default() += 1,
        Entry::Occupied(entry) if *entry.get() == 1 => drop(entry.remove()),
        entry => drop(entry.and_modify(|count| *count -= 1)),
    }
}
