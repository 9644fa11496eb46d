//! The `false` reports that a bridge has heard of one turbine, and is not yet rid of.
//!
//! One retraction that is asked for after them pays for them all. A running plant repeats its `false` for
//! ever, so a *repeat* is instead dropped once an order that was proved current after it shows the bar: to
//! order it then would have changed nothing. It falls due if the bar is gone, or if no proof comes.
//!
//! But a proving may be on its way, from a node that is cut off. So once the plant falls silent, its last
//! repeat is ordered after all. No proving from before that repeat names this retraction.

use std::time::Duration;

use crate::{Bar, SILENCE, Sight};

/// A live node's proof is never older than 25 s. The rest of the minute is for the order.
const PROOF_WAIT: Duration = Duration::from_secs(40);
/// The same for a proof that was asked for, while the broker waits for its acknowledgement.
const HURRIED_WAIT: Duration = Duration::from_secs(5);
pub(crate) const RETRY: Duration = Duration::from_millis(500);
const REFUSED_WAIT: Duration = Duration::from_secs(2);

/// What a node answers when it is asked to retract.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Receipt {
    /// It is signed and flushed, under this id.
    Saved(tidewatch_fleet::Hash),
    /// The node holds it and sends it on, but has not saved it.
    Held,
    /// The turbine is not this node's to speak for.
    Refused,
    /// There was no answer, or the node did not look at it, as for a bad token.
    Failed,
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Debt {
    /// Since when a retraction has been due and not saved.
    unsaved_since: Option<Duration>,
    /// When to ask for the next, if one is due that was not yet asked for.
    ask_at: Option<Duration>,
    is_asking: bool,
    /// The last answer, if the node was asked after all that is due.
    receipt: Option<Receipt>,
    /// The first and the last that no proof covers.
    repeats: Option<(Duration, Duration)>,
    /// The last repeat, if no retraction and no `true` has followed it.
    last_report: Option<Duration>,
}

impl Debt {
    pub fn owe(&mut self, now: Duration) {
        self.unsaved_since.get_or_insert(now);
        (self.ask_at, self.receipt) = (Some(now), None);
    }

    /// One that was saved has come to nothing. The order may refuse the next as well, so that is paced.
    pub fn owe_again(&mut self, now: Duration, was_refused: bool) {
        if self.unsaved_since.is_none() {
            self.owe(now);
            if was_refused {
                (self.ask_at, self.receipt) = (Some(now + SILENCE), Some(Receipt::Refused));
            }
        }
    }

    pub fn repeat(&mut self, now: Duration) {
        self.repeats = Some((self.repeats.map_or(now, |(first, _)| first), now));
        self.last_report = Some(now);
    }

    /// The plant has said `true`. If that does not count yet, its next may.
    pub fn hear_true(&mut self, now: Duration, counts: bool) {
        self.last_report = self.last_report.and(Some(now)).filter(|_| !counts);
    }

    /// Nothing was heard after `silent_since`.
    pub fn close(&mut self, now: Duration, silent_since: Duration) {
        if self.last_report.take_if(|at| *at <= silent_since).is_some() {
            self.owe(now);
        }
    }

    pub fn is_open(&self) -> bool {
        self.last_report.is_some()
    }

    /// `sight` must have all that the bridge has proposed.
    pub fn weigh_repeats(&mut self, now: Duration, sight: Option<&Sight>) {
        let Some((first, last)) = self.repeats else { return };
        let covered = sight.and_then(|it| it.proven).unwrap_or_default();
        if sight.is_some_and(|it| it.bar != Bar::Stands) {
            self.give_up_repeats(now);
        } else if covered > last {
            self.repeats = None;
        } else if now >= first.max(covered) + PROOF_WAIT {
            self.give_up_repeats(now);
        } else {
            self.repeats = Some((first.max(covered), last));
        }
    }

    pub fn hurry(&mut self, now: Duration, may_be_proved: bool) {
        if self.repeats.is_some_and(|(first, _)| !may_be_proved || now >= first + HURRIED_WAIT) {
            self.owe(now);
        }
    }

    /// Those behind a retraction that is not yet saved wait for its answer, or go with its next try.
    fn give_up_repeats(&mut self, now: Duration) {
        if self.unsaved_since.is_none() {
            self.owe(now);
        }
    }

    /// Says whether to ask the node now.
    pub fn ask(&mut self, now: Duration) -> bool {
        let is_due = !self.is_asking && self.ask_at.take_if(|at| *at <= now).is_some();
        if is_due && self.repeats.take().is_some() {
            self.receipt.take_if(|it| *it != Receipt::Failed);
        }
        self.last_report.take_if(|_| is_due);
        self.is_asking |= is_due;
        is_due
    }

    pub fn answer(&mut self, now: Duration, receipt: Receipt) {
        self.is_asking = false;
        if self.ask_at.is_none() {
            match receipt {
                Receipt::Saved(_) => self.unsaved_since = None,
                Receipt::Refused => self.ask_at = Some(now + REFUSED_WAIT),
                Receipt::Held | Receipt::Failed => self.ask_at = Some(now + RETRY),
            }
            self.receipt = Some(receipt);
        }
    }

    pub fn unsaved_since(&self) -> Option<Duration> {
        self.unsaved_since
    }

    pub fn has_repeats(&self) -> bool {
        self.repeats.is_some()
    }

    /// The proof that a live node has anyway should have covered a repeat by now.
    pub fn lacks_proof(&self, now: Duration) -> bool {
        self.repeats.is_some_and(|(first, _)| now >= first + PROOF_WAIT * 3 / 4)
    }

    pub fn is_refused(&self) -> bool {
        self.receipt == Some(Receipt::Refused)
    }

    /// The node has had every isolation report, if only to refuse it.
    pub fn is_with_the_node(&self) -> bool {
        let is_told = self.receipt.is_some_and(|it| it != Receipt::Failed);
        !self.has_repeats() && (self.unsaved_since.is_none() || is_told)
    }
}
