//! Which of other members' batches have had the time to reach the fleet.
//!
//! A writer drops an entry that another member has buried, and leaves nothing in its place. If that drop spread and the
//! tombstone's batch were lost, the fleet would have neither the old value nor the new. So a writer goes only by batches
//! that it has held whole, and could pass on, for a few seconds while it was live. An urgent snapshot never counts.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::MemberId;

use super::Replica;
use crate::state::vector::Place;

/// By author, the ends of its streams.
#[derive(Debug, Default)]
pub struct Spread {
    held_long: BTreeMap<MemberId, Vec<Place>>,
    /// As of the last look, if the node has been live since.
    held: Option<(BTreeMap<MemberId, Vec<Place>>, Duration)>,
}

impl Spread {
    pub fn has(&self, author: MemberId, place: Place) -> bool {
        let mut ends = self.held_long.get(&author).into_iter().flatten();
        ends.any(|it| it.start == place.start && it.sequence >= place.sequence)
    }
}

impl Replica {
    /// By then, a reader that lacks such a batch counts as behind on its author.
    pub(super) fn review_spread(&mut self, now: Duration, is_linked: bool) {
        let is_unbroken = is_linked && self.live_since.is_some() && !self.is_paused(now);
        let (wait, spread) = (self.lag_max(), &mut self.store.spread);
        spread.held.take_if(|_| !is_unbroken);
        if let Some((held, _)) = spread.held.take_if(|it| now >= it.1 + wait) {
            spread.held_long = held;
        }
        if is_unbroken && spread.held.is_none() {
            let mut held = BTreeMap::<_, Vec<Place>>::new();
            for it in self.store.snapshots(None) {
                held.entry(it.author).or_default().extend(it.vector().places());
            }
            self.store.spread.held = Some((held, now));
        }
    }
}
