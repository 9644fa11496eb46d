//! Replaying an author's runs from the log, many at a time.
//!
//! A fold repacks every cell that it touches, however little it changes. A log may have thousands of runs that
//! each touch one large set, so those that meet are joined first.

use std::sync::Arc;

use crate::record::Record;
use crate::state::holding::Holding;
use crate::state::pack::Unpack;

/// A joined run may yet be pushed to a neighbour.
const JOINED_BYTES_MAX: usize = 8 << 10;

/// Records of runs that meet, and one that stands for them all.
#[derive(Debug, Default)]
pub struct Unfolded {
    singles: Vec<Record>,
    joined: Option<Record>,
}

impl Unfolded {
    /// `record` is that of a run.
    pub fn push(&mut self, record: Record, holding: &mut Holding) {
        let Record::Run(run, check) = &record else { return };
        if let Some(Record::Run(joined, last)) = &mut self.joined
            && joined.bytes() + run.bytes() <= JOINED_BYTES_MAX
            && Arc::make_mut(joined).extend(run)
        {
            *last = *check;
        } else {
            self.fold_into(holding);
            self.joined = Some(Record::Run(run.clone(), *check));
        }
        self.singles.push(record);
    }

    /// If damage keeps them from fitting together, some may still fit alone.
    pub fn fold_into(&mut self, holding: &mut Holding) {
        let Unfolded { singles, joined } = std::mem::take(self);
        if joined.is_some_and(|it| !replay(&it, Unpack(&[]), holding)) {
            singles.iter().for_each(|it| _ = replay(it, Unpack(&[]), holding));
        }
    }
}

/// False if the record does not fit.
pub fn replay(record: &Record, pages: Unpack, holding: &mut Holding) -> bool {
    record.replay(pages, holding).map(|it| holding.admit(&it, record.as_run())).is_some()
}
