//! Our saved batches that subscribers have yet to be sent.
//!
//! They go as a run, so that every node has their history. But when the fleet writes more than its
//! links can carry, an author over its ration waits, and then sends a patch. The longer it waits
//! the more of its updates have been overwritten, so a burst costs at most the size of the state
//! for each wait, and leaves no queue behind.

use std::sync::Arc;
use std::time::Duration;

use super::ration::Ration;
use crate::replica::cadence::Cadence;
use crate::replica::{PUSHED_BYTES_MAX, patch_pays};
use crate::state::edition::Edition;
use crate::state::holding::Holding;
use crate::state::patch::{Footing, Patch};
use crate::state::run::Run;
use crate::state::stride::Stride;

/// An author with this much to release does not wait: the signature is by then a small part.
const RELEASE_BYTES: usize = 4 << 10;
/// A run may take this much more of its author's ration than the wait before it earned.
const SLACK: Duration = Duration::from_secs(1);

#[derive(Debug)]
struct Unreleased {
    footing: Option<Footing>,
    edition: Arc<Edition>,
    /// Until it grows too long to push.
    run: Option<Run>,
}

pub enum Due {
    Push(Stride),
    /// It is too much to push in any form, so subscribers must pull it.
    Announce,
}

#[derive(Debug, Default)]
pub struct Release {
    unreleased: Option<Unreleased>,
    /// When the last was released, and its size.
    released: Option<(Duration, usize)>,
}

impl Release {
    /// `before` has yet to take in the edition. False if subscribers must pull it.
    pub fn saved(&mut self, edition: &Arc<Edition>, run: Option<&Run>, before: &Holding) -> bool {
        self.unreleased = match (self.unreleased.take(), run) {
            (None, Some(run)) => {
                let base = before.branches().iter().find(|it| run.follows(it.seal.place));
                let (footing, run) = (base.map(|base| base.footing()), Some(run.clone()));
                Some(Unreleased { footing, edition: edition.clone(), run })
            }
            (Some(earlier), Some(next)) if next.base() == Some(earlier.edition.seal.place) => {
                let mut run = earlier.run.filter(|run| run.bytes() <= PUSHED_BYTES_MAX);
                run.take_if(|run| !run.extend(next));
                Some(Unreleased { edition: edition.clone(), run, ..earlier })
            }
            _ => None,
        };
        self.unreleased.is_some()
    }

    pub fn take_due(&mut self, now: Duration, cadence: &Cadence, ration: &Ration) -> Option<Due> {
        let (waited, bytes) = self.released.map_or((cadence.release, 0), |(at, it)| (now - at, it));
        let Unreleased { footing, edition, run } = self.unreleased.take_if(|it| {
            let is_long = it.run.as_ref().is_none_or(|run| run.bytes() >= RELEASE_BYTES);
            (is_long || waited + cadence.beat / 2 >= cadence.release)
                && waited >= ration.wait_after(bytes)
        })?;
        let run = run.filter(|run| run.bytes() <= PUSHED_BYTES_MAX);
        let is_modest =
            run.as_ref().is_some_and(|it| ration.time_for(it.bytes()) <= waited + SLACK);
        let patch = (!is_modest).then(|| Patch::to(&edition, footing)).flatten().filter(|patch| {
            patch.bytes() <= PUSHED_BYTES_MAX
                && run.as_ref().is_none_or(|run| patch_pays(patch, run.bytes()))
        });
        let stride = patch.map(Stride::from).or(run.map(Stride::from));
        self.released = Some((now, stride.as_ref().map_or(0, Stride::bytes)));
        Some(stride.map_or(Due::Announce, Due::Push))
    }
}
