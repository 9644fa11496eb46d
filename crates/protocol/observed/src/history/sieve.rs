//! What is read of a copy, which may be a liar's.
//!
//! A copy is far larger than any message, so what is harmless in a message may take gigabytes here.
//! A record that is left out shows as a gap, just as one that damage took.

use tidewatch_fleet::MemberId;

use crate::format8;
use crate::record::{self, Record};
use crate::state::batch::Batch;
use crate::state::holding::MARKS_MAX;
use crate::state::pack::Unpack;
use crate::state::run::Run;

/// Of a record without its pages. A writer saves at most a megabyte and one more batch at once.
const BODY_BYTES_MAX: usize = 4 << 20;
/// Of one run. Each takes some hundred bytes while it is folded.
const STEPS_MAX: u64 = 300_000;
/// In the version vectors of all a copy's snapshots.
const PLACES_MAX: usize = 1 << 15;

/// The records that speak of `author` alone, and that an honest one could have written.
pub fn sift(mut records: Vec<Vec<u8>>, author: Option<MemberId>) -> Vec<Vec<u8>> {
    let (mut snapshots, mut places) = (0, 0);
    records.retain(|bytes| {
        let is_small = record::body(bytes).is_some_and(|(body, _)| body.len() <= BODY_BYTES_MAX);
        match is_small.then(|| record::decode(bytes)).flatten() {
            Some((Record::Opening(..) | Record::Discard(_), _)) => true,
            Some((Record::Run(run, _), _)) => {
                Some(run.author) == author && is_short(&run, |it| Batch::unpack(it).is_ok())
            }
            Some((Record::Run8(run, _), _)) => {
                Some(run.author) == author && is_short(&run, |it| format8::unpack(it).is_ok())
            }
            Some((Record::Snapshot(manifest), mut pages)) => {
                (snapshots, places) = (snapshots + 1, places + manifest.vector.places().len());
                manifest.pages().for_each(|_| _ = pages.chunk());
                Some(manifest.author) == author
                    && pages.is_empty()
                    && snapshots <= MARKS_MAX
                    && places <= PLACES_MAX
            }
            _ => false,
        }
    });
    records
}

/// Goes by how many steps each batch says that it has, before room is made for any.
fn is_short(run: &Run, unpacks: impl Fn(&mut Unpack) -> bool) -> bool {
    let (mut rest, mut steps) = (Unpack(&run.batches), 0u64);
    let head = |mut it: Unpack| it.int().and_then(|_| it.uint());
    while let Ok(head) = head(rest) {
        steps = steps.saturating_add(head >> 1);
        if steps > STEPS_MAX || !unpacks(&mut rest) {
            return false;
        }
    }
    true
}
