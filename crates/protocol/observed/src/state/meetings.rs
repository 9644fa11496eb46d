//! How far a start is known to have ended, if it ran in another folder.
//!
//! A folder is used by one process at a time, so the starts that it has listed itself have ended for a fact. One that
//! came with a backup, or was only heard of, may still be running on a machine that is dark. Whoever names such a start
//! therefore also signs how much of it had come. Whatever turns up from beyond that is in no order with the writes that
//! were made before it came, whatever the clocks say, and readers show both.

use std::collections::BTreeMap;

use tidewatch_fleet::IncarnationId;

use super::contribution::Contribution;
use super::facts::{self, Buckets, Fact, Horizon};
use super::lineage::Lineage;
use super::vector::Place;

/// Places that are earlier than what is written from there on.
pub const MET: &str = "#met";

/// For a sequence, of a start that the signer's own folder has listed. All of that is before all of the signer's.
pub const WHOLE: u64 = u64::MAX;

/// Of one start. With more, all that the first so many don't cover is in no order.
const BOUNDS_MAX: usize = 64;

#[derive(Debug, Default)]
pub struct Meetings(BTreeMap<IncarnationId, Vec<Bound>>);

#[derive(Debug)]
struct Bound {
    signed_at: Place,
    sequence: u64,
}

/// It has the form of a horizon, so that a release which does not heed it still arrives at the same bytes.
pub fn fact(held: Vec<Place>) -> Fact {
    Fact::Horizon(Horizon { buckets: Buckets::default(), held })
}

impl Meetings {
    pub fn of(branches: &[&Contribution]) -> Meetings {
        let mut by_start = BTreeMap::<_, Vec<_>>::new();
        for (signed_at, _, fact) in facts::under(branches, MET) {
            let Fact::Horizon(Horizon { held, .. }) = fact else { continue };
            for Place { start, sequence } in
                held.into_iter().filter(|it| it.key() == signed_at.key())
            {
                let bounds = by_start.entry(start).or_default();
                if bounds.len() < BOUNDS_MAX {
                    bounds.push(Bound { signed_at, sequence });
                }
            }
        }
        Meetings(by_start)
    }

    /// Whether `a` may be the later, though its start is named as before that of `b`. It is the stewards who end a
    /// signing key, so this holds only within one.
    pub fn leave_open(&self, a: Place, b: Place, lineage: &Lineage) -> bool {
        let bounds = self.bounds(a.start);
        let was_signed = |it: &Bound| it.signed_at == b || lineage.is_before(it.signed_at, b);
        let limits = |it: &Bound| it.signed_at.start == b.start || was_signed(it);
        let covers = |it: &Bound| {
            a.sequence <= it.sequence && was_signed(it)
                || it.sequence == WHOLE && it.signed_at.start == b.start
        };
        a.start != b.start
            && a.key() == b.key()
            && (bounds.len() == BOUNDS_MAX || bounds.iter().any(limits))
            && !bounds.iter().any(covers)
    }

    pub fn reach(&self, place: Place) -> bool {
        self.bounds(place.start).iter().any(|it| it.sequence >= place.sequence)
    }

    pub fn starts(&self) -> impl Iterator<Item = IncarnationId> {
        self.0.keys().copied()
    }

    fn bounds(&self, start: IncarnationId) -> &[Bound] {
        self.0.get(&start).map_or(&[], Vec::as_slice)
    }
}
