//! How far a start is known to have ended, if it ran in another folder.
//!
//! A folder is used by one process at a time, so the starts that it has listed itself have ended for a fact. One that
//! came with a backup, or was only heard of, may still be running on a machine that is dark. Whoever names such a start
//! therefore also signs how much of it had come. Whatever turns up from beyond that is in no order with the writes that
//! were made before it came, whatever the clocks say, and readers show both.
//!
//! The one exception is what comes while a start is catching up, which it *presumes* to be earlier than its own writes.
//! That holds for no other start's writes, unless it says which.

use std::collections::{BTreeMap, BTreeSet};

use tidewatch_fleet::StartId;

use super::contribution::Contribution;
use super::facts::{self, Buckets, Fact, Horizon};
use super::lineage::Lineage;
use super::vector::Place;

/// Places that are earlier than all that the signer has written, and the starts that it lists as [`SPOKEN_FOR`].
pub const PRESUMED: &str = "#presumed";
/// Places that are earlier only than what is written from there on.
pub const MET: &str = "#met";
/// In the place of a sequence.
pub const SPOKEN_FOR: u64 = u64::MAX;

/// Of one start. With more, all that the first so many don't cover is in no order.
const BOUNDS_MAX: usize = 64;

#[derive(Debug, Default)]
pub struct Presumptions {
    by_start: BTreeMap<StartId, Vec<Bound>>,
    /// By where a presumption was signed, the other starts that it speaks for.
    spoken_for: BTreeSet<(Place, StartId)>,
}

#[derive(Debug)]
struct Bound {
    signed_at: Place,
    sequence: u64,
    is_presumed: bool,
}

/// It has the form of a horizon, so that a release which does not heed it still arrives at the same bytes.
pub fn fact(held: Vec<Place>) -> Fact {
    Fact::Horizon(Horizon { buckets: Buckets::default(), held })
}

impl Presumptions {
    pub fn of(branches: &[&Contribution]) -> Presumptions {
        let (mut by_start, mut spoken_for) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for key in [PRESUMED, MET] {
            for (signed_at, _, fact) in facts::under(branches, key) {
                let Fact::Horizon(Horizon { held, .. }) = fact else { continue };
                for Place { start, sequence } in
                    held.into_iter().filter(|it| it.key() == signed_at.key())
                {
                    if key == PRESUMED && sequence == SPOKEN_FOR {
                        spoken_for.insert((signed_at, start));
                        continue;
                    }
                    let bounds = by_start.entry(start).or_default();
                    if bounds.len() < BOUNDS_MAX {
                        bounds.push(Bound { signed_at, sequence, is_presumed: key == PRESUMED });
                    }
                }
            }
        }
        Presumptions { by_start, spoken_for }
    }

    /// Whether `a` may be the later, though its start is named as before that of `b`. It is the stewards who end a
    /// signing key, so this holds only within one.
    pub fn leave_open(&self, a: Place, b: Place, lineage: &Lineage) -> bool {
        self.leave_open_unless((a, b), lineage, |it| {
            it.is_presumed
                && (it.signed_at.start == b.start
                    || self.spoken_for.contains(&(it.signed_at, b.start)))
        })
    }

    /// The same, if nothing is presumed.
    pub fn leave_unproven(&self, a: Place, b: Place, lineage: &Lineage) -> bool {
        self.leave_open_unless((a, b), lineage, |_| false)
    }

    fn leave_open_unless(
        &self,
        (a, b): (Place, Place),
        lineage: &Lineage,
        is_presumed: impl Fn(&Bound) -> bool,
    ) -> bool {
        let bounds = self.bounds(a.start);
        let was_signed = |it: &Bound| it.signed_at == b || lineage.is_before(it.signed_at, b);
        let limits = |it: &Bound| it.signed_at.start == b.start || was_signed(it);
        let covers = |it: &Bound| a.sequence <= it.sequence && (is_presumed(it) || was_signed(it));
        a.start != b.start
            && a.key() == b.key()
            && (bounds.len() == BOUNDS_MAX || bounds.iter().any(limits))
            && !bounds.iter().any(covers)
    }

    pub fn reach(&self, place: Place) -> bool {
        self.bounds(place.start).iter().any(|it| it.sequence >= place.sequence)
    }

    /// How far each start is presumed of which more still may be.
    pub fn unmet(&self) -> impl Iterator<Item = Place> {
        let unmet = self.by_start.iter().filter(|it| !self.has_met(*it.0));
        unmet.filter_map(|(&start, bounds)| {
            Some(Place { start, sequence: bounds.iter().map(|it| it.sequence).max()? })
        })
    }

    /// Whether it is too late for more of that start to be presumed the earlier.
    pub fn has_met(&self, start: StartId) -> bool {
        self.bounds(start).iter().any(|it| !it.is_presumed)
    }

    fn bounds(&self, start: StartId) -> &[Bound] {
        self.by_start.get(&start).map_or(&[], Vec::as_slice)
    }
}
