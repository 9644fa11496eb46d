//! What the node's order shows of one turbine.

use std::time::Duration;

use tidewatch_fleet::{Hash, Timestamp};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Sight {
    pub position: u64,
    /// The node is live, and answered moments ago.
    pub is_current: bool,
    /// It has all that was final anywhere at this time.
    pub proven: Option<Duration>,
    pub bar: Bar,
    /// The ledger marks the turbines that have a plant, and has yet to mark this turbine.
    pub lacks_mark: bool,
    /// Of several that the name could mean, only one that is spelt so.
    pub lockout: Option<Locked>,
}

/// A live lockout.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Locked {
    pub id: Hash,
    pub retraction: Option<u64>,
    /// That is only a plant's bar from before the lockout, which any `true` for the lockout answers.
    pub inherits_bar: bool,
    /// The platform's last.
    pub report: Option<bool>,
    /// The node's own `true` is pending.
    pub is_being_isolated: bool,
    /// When it was proved dead, though that may have lapsed.
    pub proved_at: Option<Timestamp>,
    /// That has lapsed, and no isolation report has been ordered since. An earlier one does not
    /// count.
    pub has_lapsed: bool,
    /// A person has said that it is not isolated, and no machine can answer that.
    pub is_reported: bool,
}

impl Locked {
    pub(crate) fn own_retraction(self) -> Option<u64> {
        self.retraction.filter(|_| !self.inherits_bar)
    }

    pub(crate) fn lacks_report(self) -> bool {
        self.report != Some(true) || self.has_lapsed
    }
}

/// Whether the order already says what one more retraction would. The greater says less.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Bar {
    Stands,
    /// By a proving.
    Suspended,
    /// Or about to be, or it never stood.
    Lifted,
}

impl Bar {
    /// By whether the ledger holds a retraction for the turbine's next lockout, and by every live one that
    /// its name could mean.
    pub fn of(is_retracted: bool, lockouts: impl IntoIterator<Item = Locked>) -> Bar {
        let under = |it: Locked| match it.report == Some(true) || it.is_being_isolated {
            true => Bar::Lifted,
            false if it.proved_at.is_some() => Bar::Suspended,
            false if it.report.is_none() && !is_retracted => Bar::Lifted,
            false => Bar::Stands,
        };
        let unlocked = if is_retracted { Bar::Stands } else { Bar::Lifted };
        lockouts.into_iter().map(under).max().unwrap_or(unlocked)
    }
}
