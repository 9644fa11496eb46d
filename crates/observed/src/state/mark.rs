//! A mark gives a register's last value another quality, for a source that has gone or is down.
//!
//! It is that value, written again, by a node that may not have had the last one: it may be cut off, or
//! on an old disk. So it says which write it copies. Whoever meets a later one that the mark had not
//! seen moves the mark to that, and whoever meets its deletion takes the mark for deleted too.
//!
//! A member deletes its own write without a trace. So a mark buries none that is under another key than its
//! own, which would then look just the same.

use std::borrow::Cow;
use std::collections::BTreeSet;

use tidewatch_fleet::{MemberId, Timestamp};

use super::Flaw;
use super::cell::{Body, Cell};
use super::pack::{Pack, Unpack};
use super::source::{Quality, Source};
use super::tag::{Tag, Word};
use super::vector::Place;

/// The write that gave a register its value, and when by its author's clock.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Origin {
    pub tag: Tag,
    pub time: Timestamp,
}

impl Origin {
    pub(super) fn pack(&self, written: Timestamp, to: &mut Vec<u8>) {
        self.tag.pack(to);
        to.time(self.time, written);
    }

    pub(super) fn unpack(written: Timestamp, from: &mut Unpack) -> Result<Origin, Flaw> {
        Ok(Origin { tag: Tag::unpack(from)?, time: from.time(written)? })
    }
}

impl Tag {
    /// Whether it is a write of this `author`'s, under the same signing key as its `cell`.
    pub(crate) fn is_under_the_key_of(&self, author: MemberId, cell: &Cell) -> bool {
        self.author == author && self.dot.place.key() == cell.dot.place.key()
    }
}

impl Cell {
    /// Of a register.
    pub fn origin(&self, author: MemberId) -> Option<Origin> {
        let own = Origin { tag: Tag { author, dot: self.dot }, time: self.time };
        Some(self.source()?.marks.unwrap_or(own))
    }

    /// When its value was given.
    pub(crate) fn given_at(&self) -> Timestamp {
        self.source().and_then(|it| it.marks).map_or(self.time, |it| it.time)
    }

    /// The write that it copies, if it is a mark.
    pub(crate) fn marked(&self) -> Option<Tag> {
        Some(self.source()?.marks?.tag)
    }

    /// The write that gave it its value, if that is the author's own.
    pub(crate) fn given_in(&self) -> Place {
        self.marked().map_or(self.dot, |it| it.dot).place
    }

    /// Gives a register the quality of a mark that did not find it, unless it has a worse. It stays the same
    /// write, so this can neither hide a value nor bring one back.
    pub(crate) fn worsen(&mut self, to: Option<Quality>) {
        let rank = |it| [Some(Quality::Stale), Some(Quality::Bad)].iter().position(|&of| of == it);
        if let Body::Register(_, source) = &mut self.body
            && rank(to) > rank(source.quality)
        {
            source.quality = to;
        }
    }

    /// If this is a mark, and `other` has a later value than it marks, it takes that. `follows` tells
    /// whether `other` came after a write, where that is known without the clocks.
    pub(crate) fn move_mark(
        &mut self,
        (author, other): (MemberId, &Cell),
        follows: impl Fn(Tag) -> Option<bool>,
    ) {
        if let (Body::Register(value, source), Body::Register(later, measured)) =
            (&mut self.body, &other.body)
            && let Some((marked, origin)) = source.marks.zip(other.origin(author))
            && origin.tag != marked.tag
            && let is_known = follows(marked.tag)
            && is_known
                .unwrap_or(other.overrides.contains(&marked.tag) || origin.time > marked.time)
        {
            let moved = Source { quality: source.quality, marks: Some(origin), ..measured.clone() };
            // It keeps the earlier unit only if it was written on a disk that may never have had that.
            let keeps = is_known.is_none() && marked.tag.is_under_the_key_of(author, other);
            let kept = if keeps { source.clone() } else { Source::default() };
            (*value, *source) = (later.clone(), moved.after(kept));
        }
    }
}

/// The writes that a key's marks copy, and that have been replaced or deleted.
#[derive(Default)]
pub(crate) struct Gone {
    writes: BTreeSet<Tag>,
    /// The key has no value but those.
    pub is_all: bool,
}

impl Gone {
    pub fn among<'a>(
        live: impl Iterator<Item = (MemberId, &'a Cell)> + Clone,
        is_buried_by_another: impl Fn(&Tag) -> bool,
        is_held: impl Fn(&Tag) -> bool,
    ) -> Gone {
        let mut gone = Gone { writes: BTreeSet::new(), is_all: true };
        for (_, cell) in live.clone().filter(|it| it.1.source().is_some()) {
            let Some(tag) = cell.marked() else {
                gone.is_all = false;
                continue;
            };
            let its_own = live.clone().filter(|&(by, it)| tag.is_under_the_key_of(by, it));
            let now = its_own.filter_map(|(by, it)| Some(it.origin(by)?.tag));
            let now = Vec::from_iter(now.filter(|it| !is_buried_by_another(it)));
            let is_buried = is_buried_by_another(&tag);
            gone.writes.extend((is_buried || !now.contains(&tag) && is_held(&tag)).then_some(tag));
            gone.is_all &= is_buried || now.is_empty() && is_held(&tag);
        }
        gone
    }

    pub fn has(&self, write: Tag) -> bool {
        self.writes.contains(&write)
    }

    pub fn is_copied_by(&self, cell: &Cell) -> bool {
        cell.marked().is_some_and(|it| self.has(it))
    }

    /// A live `cell`, as far as it counts for the unit and the age limit.
    ///
    /// A mark of a write that has gone still stands for its author's own value, which it replaced, and so
    /// has the words that its author gave. It has none if another of `all` the cells may have buried that.
    pub fn words_of<'a, 'b>(
        &self,
        (author, cell): (MemberId, &'a Cell),
        mut all: impl Iterator<Item = (MemberId, &'b Cell)>,
    ) -> Option<Cow<'a, Cell>> {
        let Some(marked) = cell.marked().filter(|&it| self.has(it)) else {
            return Some(Cow::Borrowed(cell));
        };
        let is_given = |word| cell.tombstones.contains_key(&Tag::of_former_words(author, word));
        let words = [Word::Unit, Word::AgeLimit];
        if self.is_all
            || marked.author == author
            || !words.into_iter().any(is_given)
            || all
                .any(|(by, it)| by != author && it.tombstones.keys().any(|it| it.author == author))
        {
            return None;
        }
        let mut own = cell.clone();
        if let Body::Register(_, source) = &mut own.body {
            let copied = words.into_iter().filter(|&it| !is_given(it));
            copied.for_each(|word| source.copy(word, &Source::default()));
        }
        Some(Cow::Owned(own))
    }
}
