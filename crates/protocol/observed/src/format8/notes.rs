//! What format 8 kept of a client's updates in its log alone, until a lost branch should come back.
//!
//! A removal or a deletion that found nothing left no trace in the signed state, only a digest in a note. Nor did the state
//! always say what a keyed batch had added. A digest can't be turned into a trace, so the notes go on from one segment to
//! the next, and are applied when the branch comes. Where they can't be, that branch is in doubt by its horizon.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, Timestamp};

use crate::state::contribution::Contribution;
use crate::state::entry::{self, Body, Entry};
use crate::state::facts::{Adds, Request};
use crate::state::vector::Place;

type Digest = [u8; 8];

/// A client's batch was written at this place, on this disk.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Note {
    place: Place,
    time: Timestamp,
    intents: Vec<Digest>,
    marks: Vec<Digest>,
    early: Vec<(Digest, Timestamp)>,
}

/// What a keyed batch added, by key.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Added {
    place: Place,
    fingerprint: i64,
    /// With none, it was found to be a repeat and has been taken off again.
    amounts: Vec<(String, i64)>,
}

/// The first two of format 8's.
#[derive(Serialize)]
enum Intent<'a> {
    Delete(&'a str),
    Remove(&'a str, &'a str),
}

impl Intent<'_> {
    fn digest(&self) -> Digest {
        *Hash::of("observed intent", self).0.first_chunk().expect("a hash is 32 bytes")
    }
}

#[derive(Debug, Default)]
pub struct Notes {
    pub noted: Vec<Note>,
    pub added: Vec<Added>,
    /// The branches of its own that the disk had at this start.
    pub met: Vec<Hash>,
}

impl Notes {
    pub fn add(&mut self, more: Vec<Added>) {
        for added in more {
            match added.amounts.is_empty() {
                true => self.added.retain(|it| it.fingerprint != added.fingerprint),
                false => self.added.push(added),
            }
        }
    }

    pub fn last_time(&self) -> Timestamp {
        self.noted.iter().map(|it| it.time).max().unwrap_or_default()
    }

    /// Tells whether this disk, whose state is `ours`, had taken away an entry that only a `lost` branch has. A disk may
    /// have been away while that was written, so a note counts only if the clocks agree that it is the later.
    pub fn takings<'a>(
        &self,
        ours: &'a Contribution,
        lost: &Contribution,
    ) -> impl Fn(&str, &Entry) -> bool + use<'a> {
        let is_later = |it: &&Note| {
            lost.is_of_format_8()
                && ours.vector.covers(it.place)
                && lost.vector.reached(it.place.start) == 0
                && it.time > lost.time
        };
        let intents = BTreeSet::from_iter(
            self.noted.iter().filter(is_later).flat_map(|it| it.intents.clone()),
        );
        move |key, entry| {
            let has = |intent: Intent| intents.contains(&intent.digest());
            !intents.is_empty()
                && entry.body.is_content()
                && !ours.vector.covers(entry.place())
                && (has(Intent::Delete(key))
                    || matches!(entry.body, Body::Element(it) if has(Intent::Remove(key, it))))
        }
    }

    /// A batch that added twice to one key may have deleted it in between, so its adds are not known.
    pub fn adds(&self) -> impl Iterator<Item = (Place, Request, Adds)> {
        self.added.iter().map(|Added { place, fingerprint, amounts }| {
            let adds = Vec::from_iter(amounts.iter().map(|(key, it)| (entry::digest(key), *it)));
            let is_plain = BTreeSet::from_iter(adds.iter().map(|it| it.0)).len() == adds.len();
            (*place, *fingerprint as Request, is_plain.then_some(adds))
        })
    }
}
