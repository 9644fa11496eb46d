//! The part of this node's own history that was given up for want of room, and is to be recalled when there is some.
//!
//! Each parcel leaves an empty file, `NAME.missed-MEMBER-BYTES-HASH`, which a full disk has room for. What goes by the
//! limits on history leaves none. A disk of format 10 may have such files for other members' copies too.

use std::fs;

use tidewatch_fleet::{Hash, MemberId, Timestamp};
use tidewatch_observed::{Label, Missed, Parcel};

use super::copies::{ARRIVING, TWINS_MAX, kind};
use super::{Segments, THINNED, WHOLE};
use crate::disk::{DiskError, Log};

const MISSED: &str = "missed-";
/// An empty file, whose name says which member this is. A full disk is cleared before the node has started.
const MEMBER: &str = "member-";
/// A disk that is small for good never takes any back, so only the newest are remembered.
const MISSED_MAX: usize = 1024;

impl Segments {
    pub(super) fn note_member(&self, me: MemberId) {
        let _ = fs::write(self.path(Timestamp(0), &format!("{MEMBER}{}", me.0)), "");
    }

    /// Removes a segment, and notes what it held if it can.
    pub(super) fn give_up(&self, name: Timestamp, kind: &str) -> Result<(), DiskError> {
        let missed = self.own_labels(name).unwrap_or_default();
        self.remove(name, kind)?;
        missed.iter().for_each(|it| _ = fs::write(self.path(it.1.segment, &note(it)), ""));
        Ok(())
    }

    fn own_labels(&self, name: Timestamp) -> Option<Vec<Missed>> {
        let (_, member, _) = self.list_where(|it| it.starts_with(MEMBER)).pop()?;
        let me = MemberId(member.strip_prefix(MEMBER)?.parse().ok()?);
        Some(self.parcels(name, me).ok()?.iter().map(|it| (me, it.label())).collect())
    }

    fn copy(&self, author: MemberId, name: Timestamp) -> Option<Parcel> {
        let path = (name != ARRIVING).then(|| self.path(name, &kind(author)))?;
        Some(Parcel::packed(name, &Log::read(&path).ok().filter(|it| !it.is_empty())?))
    }

    /// The newest, as many as fit in `room` bytes.
    pub fn missed(&self, mut room: u64) -> Vec<Missed> {
        let mut notes = self.list_where(|it| it.starts_with(MISSED));
        let forgotten = notes.drain(..notes.len().saturating_sub(MISSED_MAX));
        forgotten.for_each(|(name, kind, _)| _ = self.remove(name, &kind));
        let missed = notes.iter().rev().filter_map(|(name, kind, _)| read_note(*name, kind));
        missed
            .filter(|it| room.checked_sub(it.1.bytes).inspect(|&left| room = left).is_some())
            .collect()
    }

    /// This node is `me`.
    pub fn restore(&self, me: MemberId, missed: Missed, bytes: &[u8]) -> Result<(), DiskError> {
        let (author, label) = missed;
        let is_held = |kind| self.path(label.segment, kind).try_exists().unwrap_or(true);
        match label.unpack(bytes, author) {
            Some(records) if author != me => {
                self.put_copy(label.segment, &kind(author), records)?
            }
            Some(records) if !is_held(WHOLE) && !is_held(THINNED) => {
                self.put(label.segment, THINNED, &records)?;
            }
            _ => {}
        }
        self.remove(label.segment, &note(&missed))
    }

    /// The parcel that a neighbour misses, if this node, `me`, has it.
    pub fn find(&self, me: MemberId, (author, label): Missed) -> Option<Parcel> {
        let is_it = |it: &Parcel| it.label().content == label.content;
        // A keeper may have had to give it a later name.
        let [first, last] =
            [u64::saturating_sub, u64::saturating_add].map(|by| by(label.segment.0, TWINS_MAX));
        if author != me {
            return (first..last).filter_map(|it| self.copy(author, Timestamp(it))).find(is_it);
        }
        let names = self.names(&[WHOLE, THINNED]);
        let from = names.partition_point(|it| it.0 < first).saturating_sub(1);
        let near = names[from..].iter().rev().filter(|it| **it <= label.segment);
        near.flat_map(|&it| self.parcels(it, me).unwrap_or_default()).find(is_it)
    }
}

fn note((author, label): &Missed) -> String {
    format!("{MISSED}{}-{}-{}", author.0, label.bytes, hex::encode(label.content.0))
}

fn read_note(segment: Timestamp, kind: &str) -> Option<Missed> {
    let (author, rest) = kind.strip_prefix(MISSED)?.split_once('-')?;
    let (bytes, content) = rest.split_once('-')?;
    let content = Hash(hex::decode(content).ok()?.try_into().ok()?);
    Some((MemberId(author.parse().ok()?), Label { segment, content, bytes: bytes.parse().ok()? }))
}
