//! Making sure that no id is lost from the index, before saying that one is not in the order.
//!
//! A damaged key reads as missing, just like one that was never there. So the first time in each
//! start that an id is not found, all the keys are read, and each entry that none points to is
//! filed again. That is done anew whenever the store has met damage since.
//!
//! Not all damage shows in the store. So the ids are also counted in memory, by their first two
//! bytes, and none is denied unless the store still gives as many of its like.

use tidewatch_fleet::Hash;

use super::Archive;
use super::tables::Key;

/// Ten milliseconds or so of work, and then one step follows in each tick.
const KEYS_A_STEP: usize = 4096;
/// Taken at once, so that whoever asks need not ask again unless the order is hours long.
const FIRST_STEPS: usize = 16;

#[derive(Default)]
pub(super) enum Census {
    #[default]
    Unneeded,
    /// `is_filed` is by position, as far as the order went when the census began.
    Reading {
        after: Vec<u8>,
        is_filed: Vec<bool>,
    },
    Mending {
        is_filed: Vec<bool>,
    },
    Taken,
}

/// Where the ids that begin with these two bytes are counted.
fn group(id: &[u8]) -> usize {
    id.first_chunk().map_or(0, |&first| u16::from_be_bytes(first).into())
}

impl Archive {
    /// Whether `id` would be found if it were in the order. Begins the census if need be.
    pub(super) fn is_index_sure(&mut self, id: &Hash) -> bool {
        let is_outdated = matches!(self.census, Census::Taken)
            && (self.tables.count_like(id) < self.filed[group(&id.0)] || !self.is_unharmed());
        if is_outdated || matches!(self.census, Census::Unneeded) {
            self.mishaps = self.tables.mishaps();
            self.filed = vec![0; 1 << 16];
            let is_filed = vec![false; self.positions().end as usize];
            self.census = Census::Reading { after: Vec::new(), is_filed };
            (0..FIRST_STEPS).for_each(|_| self.go_on_with_census());
        }
        matches!(self.census, Census::Taken) && self.is_unharmed()
    }

    pub(super) fn file(&mut self, id: &Hash, position: u64) {
        let key = Key::Position(id);
        let is_past_counting = match &self.census {
            Census::Reading { after, .. } => key.bytes()[1..] <= after[..],
            _ => !self.filed.is_empty(),
        };
        if is_past_counting && self.tables.get::<u64>(key).is_none() {
            self.filed[group(&id.0)] += 1;
        }
        self.tables.put(key, &position);
    }

    /// Since the census began.
    pub(super) fn is_unharmed(&self) -> bool {
        self.mishaps == self.tables.mishaps()
    }

    pub(super) fn go_on_with_census(&mut self) {
        self.census = match std::mem::take(&mut self.census) {
            Census::Reading { mut after, mut is_filed } => {
                let positions = self.tables.positions(&mut after, KEYS_A_STEP);
                for (id, position) in &positions {
                    self.filed[group(id)] += 1;
                    is_filed.get_mut(*position as usize).into_iter().for_each(|it| *it = true);
                }
                match positions.len() {
                    KEYS_A_STEP => Census::Reading { after, is_filed },
                    _ => Census::Mending { is_filed },
                }
            }
            Census::Mending { mut is_filed } => {
                let from = is_filed.len().saturating_sub(KEYS_A_STEP).max(1);
                for (position, _) in (from as u64..).zip(is_filed.drain(from..)).filter(|it| !it.1)
                {
                    self.scrub(position..position + 1);
                }
                if from == 1 { Census::Taken } else { Census::Mending { is_filed } }
            }
            idle => idle,
        };
    }
}
