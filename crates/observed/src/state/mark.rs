//! A mark gives a register's last value another quality, for a source that has gone or is down.
//!
//! It is that value, written again, by a node that may not have had the last one: it may be cut off, or
//! on an old disk. So it says which write it copies. Whoever meets a later one that the mark had not
//! seen moves the mark to that.

use tidewatch_fleet::{MemberId, Timestamp};

use super::Flaw;
use super::cell::{Body, Cell};
use super::pack::{Pack, Unpack};
use super::source::Source;
use super::tag::Tag;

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

impl Cell {
    /// Of a register.
    pub fn origin(&self, author: MemberId) -> Option<Origin> {
        let own = Origin { tag: Tag { author, dot: self.dot }, time: self.time };
        Some(self.source()?.marks.unwrap_or(own))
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
            && follows(marked.tag)
                .unwrap_or(other.overrides.contains(&marked.tag) || origin.time > marked.time)
        {
            let moved = Source { quality: source.quality, marks: Some(origin), ..measured.clone() };
            (*value, *source) = (later.clone(), moved.after(source.clone()));
        }
    }
}
