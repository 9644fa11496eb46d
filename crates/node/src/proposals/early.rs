//! A NOT isolated that has come ahead of the lockout whose id it names.
//!
//! With no register and no live lockout, the ledger can't tell such an id from a slip, and refuses it. Yet it
//! bars that lockout when it comes, and after a cut the two come together. So **voters carry no such word while
//! it would bar nothing**, for some rounds. It spreads meanwhile, and goes as soon as any lockout is live.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewatch_ledger::{Decision, Ledger, Origin, Proposal, Retracted};

/// Of rounds. The first lockout of a backlog is final well within it.
const WAIT_MAX: Duration = Duration::from_secs(20);

/// Since when each has been here with no stall.
#[derive(Default)]
pub(crate) struct Early(BTreeMap<Origin, Duration>);

impl Early {
    /// Gives those that must wait.
    pub fn review<'a>(
        &mut self,
        now: Duration,
        is_stalled: bool,
        ledger: &Ledger,
        pending: impl Iterator<Item = &'a Proposal>,
    ) -> BTreeSet<Origin> {
        let before = std::mem::take(&mut self.0);
        if ledger.register().is_none() && ledger.lockouts().next().is_none() {
            let since = |origin| before.get(&origin).copied().filter(|_| !is_stalled);
            let by_id = pending
                .filter(|it| matches!(it.decision(), Decision::Retraction(Retracted::Lockout(_))));
            self.0.extend(by_id.map(|it| (it.origin(), since(it.origin()).unwrap_or(now))));
        }
        self.0.iter().filter(|&(_, &since)| now < since + WAIT_MAX).map(|(&it, _)| it).collect()
    }
}
