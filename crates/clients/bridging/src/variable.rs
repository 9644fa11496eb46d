//! What the readings of a turbine's boolean at an OPC UA server amount to.
//!
//! A boolean names no lockout. So it is read afresh after the lockout was seen, never taken from a
//! queue: the report is then that the turbine was isolated while that lockout stood.
//!
//! Nor does it name a retraction, and one that stays true says nothing new. It answers a retraction
//! only if it was read to be false after that, and has turned true since. That goes for one from
//! before the lockout too, which only the order shows. One that stays true does confirm an
//! isolation report that stands, so a gap or a restart clears by itself.

use std::time::Duration;

use tidewatch_fleet::Hash;
use tidewatch_ledger::REFOUNDING_STEP;

use crate::{Heard, Locked, Sight};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Reading {
    /// Plainly good, and from a server that runs.
    Good(bool),
    /// Any other `false` that is not Bad. It retracts, but does not show that the variable follows the plant.
    DoubtfulFalse,
    /// A `false` that is Bad, as a controller that is switched off may give.
    BadFalse,
    Unreadable,
}

/// A part of the order: from after a position, or from its start, to an entry or further.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Span {
    ToRetraction(u64, u64),
    ToLockout(Option<u64>, Hash),
}

impl Span {
    pub fn after(self) -> Option<u64> {
        match self {
            Span::ToRetraction(after, _) => Some(after),
            Span::ToLockout(after, _) => after,
        }
    }

    /// Whether it has no retraction but the bridge's own, given the position of each that was
    /// granted and whether it is. One that is no isolation report at all, such as a platform's
    /// removal, is not among them.
    pub fn is_own(self, retractions: &[(u64, bool)]) -> bool {
        let are_own = retractions.iter().all(|&(_, is_own)| is_own && self.after().is_some());
        match self {
            Span::ToRetraction(_, last) => are_own && retractions.contains(&(last, true)),
            Span::ToLockout(..) => are_own,
        }
    }
}

#[derive(Debug, Clone, Default)]
pub struct Variable {
    answered: Option<Answered>,
    /// A lockout, and whether the turbine has answered every retraction from before it.
    earlier: Option<(Hash, bool)>,
    /// It has been nothing but false since a good `false`.
    is_still_false: bool,
}

/// If the turbine is true now, it has answered every retraction up to here.
#[derive(Debug, Clone, Copy)]
struct Answered {
    position: u64,
    /// The last of them.
    retraction: Option<u64>,
}

impl Answered {
    /// Otherwise there was a refounding, and positions before and after it can't be compared.
    fn is_followed_by(self, retraction: u64) -> bool {
        retraction / REFOUNDING_STEP <= self.retraction.unwrap_or(0) / REFOUNDING_STEP
            && retraction % REFOUNDING_STEP > self.position
    }
}

impl Variable {
    /// Takes a reading that was `asked` for after `sight` was had. `is_own` gives [`Span::is_own`], or None
    /// until the node has answered.
    pub fn read(
        &mut self,
        (reading, asked): (Reading, Duration),
        sight: Option<&Sight>,
        is_own: impl FnMut(Span) -> Option<bool>,
    ) -> Heard {
        let live = sight.and_then(|it| it.lockout);
        match reading {
            Reading::DoubtfulFalse => self.hear_doubtful_false(),
            _ => self.is_still_false = reading == Reading::Good(false),
        }
        if reading == Reading::Good(false) {
            let retraction = live.and_then(Locked::own_retraction);
            self.answered = sight.map(|it| Answered { position: it.position, retraction });
            self.earlier = live.map(|it| (it.id, true));
        }
        // Only a refounding shortens the order, and it gives those positions out again.
        let end = sight.filter(|it| it.is_current).map(|it| it.position);
        self.answered.take_if(|it| end.is_some_and(|end| end < it.position));
        match (reading, live) {
            (Reading::Unreadable, _) => Heard::Gap,
            (Reading::BadFalse, _) => Heard::BadFalse,
            (Reading::Good(false) | Reading::DoubtfulFalse, _) => Heard::False,
            (Reading::Good(true), None) => Heard::Nothing { until: asked },
            (Reading::Good(true), Some(live)) => match self.answers(live, end.is_some(), is_own) {
                Some(after) => Heard::True { lockout: live.id, after, said_after: asked },
                None => Heard::StillTrue { lockout: live.id, said_after: asked },
            },
        }
    }

    /// It brings a retraction that no earlier good `false` can answer.
    pub fn hear_doubtful_false(&mut self) {
        if !self.is_still_false {
            (self.answered, self.earlier) = (None, self.earlier.map(|(id, _)| (id, false)));
        }
    }

    pub fn lose_source(&mut self) -> Heard {
        self.is_still_false = false;
        Heard::Gap
    }

    /// Whether what was just `heard` is a `true` that can never give this lockout its isolation
    /// report.
    pub fn is_stuck(&self, heard: Heard, live: Locked) -> bool {
        live.lacks_report()
            && match heard {
                Heard::True { after, .. } => after != live.own_retraction(),
                Heard::StillTrue { .. } => self.earlier == Some((live.id, false)),
                _ => false,
            }
    }

    /// The `after` of its isolation report, if it can give one.
    fn answers(
        &mut self,
        live: Locked,
        is_current: bool,
        mut is_own: impl FnMut(Span) -> Option<bool>,
    ) -> Option<Option<u64>> {
        let Some(last) = live.own_retraction() else {
            if self.earlier.is_none_or(|(id, _)| id != live.id) {
                let after = self.answered.map(|it| it.position);
                self.earlier = Some((live.id, is_own(Span::ToLockout(after, live.id))?));
            }
            return (self.earlier == Some((live.id, true))).then_some(None);
        };
        // The retraction of its own last `false` is ordered after that was read.
        if let Some(answered) = self.answered.filter(|it| it.retraction != Some(last)) {
            // A node on an old disk shows old retractions.
            if !is_current {
                return None;
            }
            let position = last % REFOUNDING_STEP;
            let is_own = answered.is_followed_by(last)
                && is_own(Span::ToRetraction(answered.position, position))?;
            self.answered = is_own.then_some(Answered { position, retraction: Some(last) });
        }
        Some(self.answered.map(|_| last))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_retraction_from_across_a_refounding_is_never_taken_for_the_turbines_own() {
        let answered = Answered { position: 12, retraction: Some(9) };
        assert!(answered.is_followed_by(13));
        assert!(![11, REFOUNDING_STEP + 13].into_iter().any(|it| answered.is_followed_by(it)));
    }
}
