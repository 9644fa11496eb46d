//! The one function that says how far a value can be relied on.
//!
//! A value is good only while an unbroken, dated chain leads from its source to this reader. The `view` gives
//! what signed facts say of that: marks, doubts and delay. This adds what takes a clock or an ear, and the worst
//! counts. Every session that has a part in the value must be heard to go on. A reading that can get too old must be
//! young enough by the reader's clock and by its author's, and one from the future has no age that can be proved.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet, Timestamp};

use crate::state::vector::VersionVector;
use crate::{Content, Quality, Reading};

/// A date that is further ahead of the reader's clock shows that one of the two is wrong.
pub(crate) const AHEAD_MAX: Duration = Duration::from_secs(30);

/// For each author that was seen to date batches too far ahead, those batches, and the least that their clock would say now.
pub type FastClocks = BTreeMap<MemberId, (VersionVector, Timestamp)>;

#[derive(Debug, Clone, PartialEq)]
pub struct Standing {
    pub quality: Option<Quality>,
    /// None for a value that never turns stale.
    pub is_stale: Option<bool>,
    /// The authors whose part in it is of a session that is not heard to go on.
    pub unheard: MemberSet,
}

impl Standing {
    pub fn of(
        reading: &Reading,
        (now, fast): (Timestamp, &FastClocks),
        is_current: impl Fn(MemberId, u32) -> bool,
    ) -> Standing {
        let unheard = reading.sessions.iter().filter(|it| !is_current(it.0, it.1));
        let unheard = MemberSet::from_iter(unheard.map(|it| it.0));
        let is_unheard = (!reading.sessions.is_empty()).then_some(!unheard.is_empty());
        let quality = match (&reading.content, reading.source.quality) {
            (Content::Register(_), None | Some(Quality::Good)) if !unheard.is_empty() => {
                Some(Quality::Stale)
            }
            (_, said) => said,
        };
        let authors_now =
            fast.get(&reading.author).filter(|it| reading.place.is_some_and(|at| it.0.covers(at)));
        let is_old = reading.stale_at().map(|at| {
            at <= authors_now.map_or(now, |it| it.1.max(now)).max(reading.time)
                || reading.time > now.after(AHEAD_MAX)
        });
        Standing { quality, is_stale: is_old.max(is_unheard), unheard }
    }
}
