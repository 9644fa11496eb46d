//! What one snapshot says about when the batches since an earlier one were written.

use tidewatch_fleet::{IncarnationId, Timestamp};

use super::Query;
use crate::state::contribution::Contribution;
use crate::state::snapshot::{Manifest, Snapshot};
use crate::state::vector::VersionVector;

/// Where an author stood at one of its snapshots.
#[derive(Debug, Clone)]
pub struct Stand {
    start: IncarnationId,
    pub vector: VersionVector,
    time: Timestamp,
    rewound_ms: u64,
}

/// The times between which some batches were written.
pub struct Bounds {
    pub from: Timestamp,
    pub to: Timestamp,
    /// How far the clock went back among them. Joining a branch counts as that too, and so does
    /// dropping a shared key.
    pub rewound_ms: u64,
}

impl Stand {
    pub fn of(snapshot: &Snapshot) -> Stand {
        let Contribution { time, rewound_ms, .. } = snapshot.contribution;
        let (start, vector) = (snapshot.seal.place.start, snapshot.vector().clone());
        Stand { start, vector, time, rewound_ms }
    }

    pub fn of_manifest(manifest: &Manifest) -> Stand {
        let Manifest { start, time, rewound_ms, .. } = *manifest;
        Stand { start, vector: manifest.vector.clone(), time, rewound_ms }
    }

    /// Of the batches that this takes in, and none of the author's `earlier` branches did. A branch
    /// that was joined since may hold batches of any age.
    pub fn bounds(&self, earlier: &[Stand]) -> Bounds {
        let bases = earlier.iter().filter(|base| self.has_grown_from(base));
        let base = bases.max_by_key(|base| base.vector.batches());
        let rewound_ms = self.rewound_ms.saturating_sub(base.map_or(0, |base| base.rewound_ms));
        Bounds {
            from: Timestamp(base.map_or(0, |base| base.time.0.saturating_sub(rewound_ms))),
            to: Timestamp(self.time.0.saturating_add(rewound_ms)),
            rewound_ms,
        }
    }

    /// Whether `query` may want any of those batches.
    pub fn may_concern(&self, earlier: &[Stand], query: &Query) -> bool {
        let is_wanted = self.vector.places().iter().any(|place| {
            let reached = earlier.iter().map(|it| it.vector.reached(place.start)).max();
            query.within(place.start, reached.unwrap_or(0), place.sequence).is_some()
        });
        let Bounds { from, to, .. } = self.bounds(earlier);
        is_wanted && from <= query.to && to >= query.from
    }

    /// By batches alone, with no branch joined that `base` did not have.
    fn has_grown_from(&self, base: &Stand) -> bool {
        let inherited = |it: &Stand| it.vector.batches() - it.vector.reached(it.start);
        let is_same_stream = self.start == base.start && inherited(self) == inherited(base);
        (is_same_stream || self.rewound_ms == base.rewound_ms)
            && self.vector.covers_all(&base.vector)
    }
}
