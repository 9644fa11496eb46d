//! Runs of one author that meet, and are folded as one.
//!
//! A fold rehashes every page that it touches, and that is most of what a short run costs. Once nothing in
//! a segment needs an author's whole state again, its runs are also [skimmed](super::skim). They then lead to a snapshot that
//! is true only of the wanted keys, so its hash can't be checked. The run before them is, and fixes where they start from.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewatch_fleet::MemberId;

use super::Query;
use super::skim::Wanted;
use crate::format8;
use crate::record::Record;
use crate::state::batch::unpack_op;
use crate::state::dictionary::{Owner, SHARED};
use crate::state::effort::Effort;
use crate::state::holding::Holding;
use crate::state::pack::Unpack;
use crate::state::run::Run;
use crate::state::snapshot::Snapshot;

/// Of batches. Each byte takes some thirty while it is folded.
const BYTES_MAX: usize = 32 << 10;

/// How a record stands to its author's others in a segment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fit {
    Alone,
    /// A run that carries on from the record before.
    Meets,
    /// And so do all that follow it.
    MeetsToTheEnd,
}

pub fn fits(records: &[(MemberId, Record, Unpack)]) -> Vec<Fit> {
    let mut last = BTreeMap::new();
    let mut fits = Vec::from_iter(records.iter().map(|(author, record, _)| {
        match (last.insert(*author, record), record) {
            (Some(Record::Run(before, _)), Record::Run(run, _))
            | (Some(Record::Run8(before, _)), Record::Run8(run, _))
                if run.parent.is_none() && run.base() == Some(before.end()) =>
            {
                Fit::Meets
            }
            _ => Fit::Alone,
        }
    }));
    let mut ended = BTreeSet::new();
    for ((author, ..), fit) in records.iter().zip(&mut fits).rev() {
        match fit {
            Fit::Meets if !ended.contains(author) => *fit = Fit::MeetsToTheEnd,
            _ => _ = ended.insert(*author),
        }
    }
    fits
}

pub struct Stretch {
    pub record: Record,
    /// If it is skimmed, the keys that it defines.
    new_keys: Option<Vec<String>>,
    /// It may write a wanted key.
    pub may_concern: bool,
}

impl Stretch {
    pub fn whole(record: Record) -> Stretch {
        Stretch { record, new_keys: None, may_concern: true }
    }

    /// An empty one, to which this run can be added. None if that must be folded whole.
    pub fn skimmed(first: &Record, query: &Query) -> Option<Stretch> {
        let emptied = |run: &Run| Arc::new(Run { count: 0, batches: Vec::new(), ..*run });
        let record = match first {
            Record::Run(run, check) => Record::Run(emptied(run), *check),
            // That format has no step that does nothing, which a shared key needs.
            Record::Run8(run, check) if !query.may_name(SHARED) => {
                Record::Run8(emptied(run), *check)
            }
            _ => return None,
        };
        Some(Stretch { record, new_keys: Some(Vec::new()), may_concern: false })
    }

    pub fn is_skimmed(&self) -> bool {
        self.new_keys.is_some()
    }

    /// Adds a run that meets it, unless it is full or that can't be read.
    pub fn extend(&mut self, next: &Record, query: &Query, holding: &Holding) -> bool {
        let is_old = matches!(next, Record::Run8(..));
        let (
            Record::Run(run, check) | Record::Run8(run, check),
            Record::Run(next, next_check) | Record::Run8(next, next_check),
        ) = (&mut self.record, next)
        else {
            return false;
        };
        let (run, bytes) = (Arc::make_mut(run), &next.batches);
        let length = run.batches.len();
        if length > BYTES_MAX {
            return false;
        }
        if let Some(new_keys) = &mut self.new_keys {
            let Some(base) = holding.base_of(run) else { return false };
            let (wanted, to) = (Wanted::of(query, &base.keys), (&mut run.batches, new_keys));
            let skimmed = match is_old {
                true => wanted.skim(bytes, to, format8::skip_op),
                false => wanted.skim(bytes, to, |code, from| unpack_op(code, from).map(drop)),
            };
            let Ok(has_any) = skimmed else {
                run.batches.truncate(length);
                return false;
            };
            self.may_concern |= has_any;
        } else {
            run.batches.extend_from_slice(bytes);
        }
        (run.count, *check) = (run.count.saturating_add(next.count), *next_check);
        true
    }

    pub fn fold(&self, trust: (Owner, &mut Effort), holding: &Holding) -> Option<Arc<Snapshot>> {
        let folded = match &self.record {
            Record::Run(run, _) if self.is_skimmed() => {
                run.fold(trust.0, holding.base_of(run)?, trust.1)
            }
            Record::Run8(run, _) if self.is_skimmed() => {
                format8::fold(run, trust.0, holding.base_of(run)?, trust.1)
            }
            whole => return whole.replay_within(trust, Unpack(&[]), holding),
        };
        folded.ok().map(Arc::new)
    }
}
