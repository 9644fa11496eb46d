//! Consecutive batches of one stream, under the signature of the snapshot that they lead to.
//!
//! No hash travels with a run: the receiver works out the snapshot for itself, and the signature
//! holds only if it came to the same one as the author. Two runs that meet are joined by putting
//! their bytes end to end and keeping the later signature.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{IncarnationId, MemberId, Signature};

use super::Flaw;
use super::batch::Batch;
use super::changeset;
use super::contribution::Contribution;
use super::dictionary::{Owner, SHARED};
use super::effort::Effort;
use super::facts::Buckets;
use super::pack::Unpack;
use super::snapshot::Snapshot;
use super::vector::{Place, SEQUENCE_MAX};

/// What a run takes on the wire beside its batches, at most.
const FRAME_BYTES: usize = 84;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub author: MemberId,
    pub start: IncarnationId,
    /// The sequence before its first batch, and how many it has.
    pub after: u64,
    pub count: u32,
    /// The snapshot that it follows, if that is of another stream: as after a restart.
    pub parent: Option<Place>,
    #[serde(with = "serde_bytes")]
    pub batches: Vec<u8>,
    pub signature: Signature,
}

impl Run {
    /// The snapshot that it follows. The very first run of an author follows none.
    pub fn base(&self) -> Option<Place> {
        self.parent
            .or((self.after > 0).then_some(Place { start: self.start, sequence: self.after }))
    }

    pub fn end(&self) -> Place {
        Place { start: self.start, sequence: self.after.min(SEQUENCE_MAX) + u64::from(self.count) }
    }

    pub fn bytes(&self) -> usize {
        FRAME_BYTES + self.batches.len()
    }

    /// Whether a node that holds the snapshot at `place` can go on from there with this run.
    pub fn follows(&self, place: Place) -> bool {
        self.base() == Some(place)
            || place.start == self.start
                && place.sequence > self.after
                && place.sequence < self.end().sequence
    }

    /// Adds `next` to this run, if it carries on in the same stream.
    pub fn extend(&mut self, next: &Run) -> bool {
        let meets = next.parent.is_none() && next.base() == Some(self.end());
        if meets {
            self.batches.extend_from_slice(&next.batches);
            (self.count, self.signature) = (self.count.saturating_add(next.count), next.signature);
        }
        meets
    }

    /// The part of this run that comes after a place inside it.
    pub fn rest_after(&self, place: Place) -> Option<Run> {
        if !self.follows(place) || self.base() == Some(place) {
            return None;
        }
        let (after, batches) = (place.sequence, self.batches_after(place.sequence).ok()?.to_vec());
        let count = (self.end().sequence - after) as u32;
        Some(Run { after, count, parent: None, batches, ..*self })
    }

    pub(crate) fn batches_after(&self, sequence: u64) -> Result<&[u8], Flaw> {
        let mut rest = Unpack(&self.batches);
        for _ in 0..sequence.checked_sub(self.after).ok_or(Flaw::Malformed)? {
            Batch::unpack(&mut rest)?;
        }
        if rest.is_empty() { Err(Flaw::Malformed) } else { Ok(rest.0) }
    }

    /// The buckets of the shared keys that it would change in `base`. This reads no cell and hashes no page.
    pub(crate) fn shared_keys(&self, base: &Contribution) -> Result<Buckets, Flaw> {
        let (batches, mut slots) =
            (self.batches_after(base.vector.reached(self.start))?, Vec::new());
        let note = |slot| slots.extend(base.keys.is_shared(slot).then_some(slot));
        let new_keys = changeset::skim(batches, &base.keys, note)?;
        let new = new_keys.iter().map(String::as_str).filter(|it| it.starts_with(SHARED));
        let keys = slots.into_iter().map(|it| base.keys.key(it)).chain(new);
        Ok(keys.map(Buckets::of).fold(Buckets::default(), Buckets::with))
    }

    /// The snapshot that this run claims to lead to. Its signature is yet to be checked.
    pub fn fold(
        &self,
        owner: Owner,
        base: &Contribution,
        effort: &mut Effort,
    ) -> Result<Snapshot, Flaw> {
        let batches = self.batches_after(base.vector.reached(self.start))?;
        let contribution = base.fold_within(owner, self.start, batches, effort)?;
        let snapshot = Snapshot::unchecked(self.author, self.start, contribution, self.signature);
        if snapshot.seal.place == self.end() { Ok(snapshot) } else { Err(Flaw::Malformed) }
    }
}
