//! Saying again, under rules 8, each NOT isolated that older rules refused within the last shift.
//!
//! Release 0.3.0 raised the alarm `unheeded` for those retractions, and a ledger of older
//! rules keeps none of them. Rules 8 grant them, so each becomes a real bar. One that names no
//! turbine is refused again, and the ledger then raises the alarm.
//!
//! The turbine's platform repeats the retraction, and stands by no "isolated" report until it has
//! searched the order. So no plant can get in first. A person's retraction is also repeated by the
//! node that took it, since the platform may be dark. Nothing is saved: the next start searches
//! again, and finds the retraction made good.

use tidewatch_fleet::{Now, Rules};
use tidewatch_ledger::{Decision, Request, Retracted};

use crate::Effect;
use crate::archive::{REFUSAL_STANDS_FOR, Refused, Search, Task};
use crate::node::{Node, State};
use crate::presence::platform_of;

/// The first that grant every member's NOT isolated.
const GRANTING_RULES: Rules = 8;

pub(in crate::node) enum OldRefusals {
    Unsought,
    Searching(Box<Search>),
    WithTheArchive,
    Settled,
}

impl OldRefusals {
    pub fn of_a_fleet_founded_on(rules: Rules) -> OldRefusals {
        if rules < GRANTING_RULES { OldRefusals::Unsought } else { OldRefusals::Settled }
    }
}

impl Node {
    /// Whether older rules may have refused a NOT isolated that this node has yet to repeat.
    pub(in crate::node) fn may_owe_old_refusals(&self) -> bool {
        !matches!(self.old_refusals, OldRefusals::Settled)
            && self.ledger().roster().rules >= GRANTING_RULES
    }

    pub(in crate::node) fn repeat_old_refusals(&mut self, now: Now, out: &mut Vec<Effect>) {
        if !self.may_owe_old_refusals() {
            return;
        }
        self.old_refusals = match std::mem::replace(&mut self.old_refusals, OldRefusals::Settled) {
            OldRefusals::Unsought => self.begin_search(now),
            OldRefusals::Searching(search) if search.is_done() => {
                search.found.into_iter().for_each(|refused| self.repeat(now, refused, out));
                OldRefusals::Settled
            }
            OldRefusals::Searching(search) => {
                out.push(Effect::Archive(Task::FindRefusals(search)));
                OldRefusals::WithTheArchive
            }
            unchanged => unchanged,
        };
    }

    fn begin_search(&self, now: Now) -> OldRefusals {
        let (ledger, chain) = (self.ledger(), self.sync.trust.chain());
        let moved = chain.successions().iter().find(|it| it.rules() >= GRANTING_RULES);
        match moved.map(|it| it.certificate.checkpoint) {
            Some(moved) if ledger.agreed_time().since(moved.agreed_time) > REFUSAL_STANDS_FOR => {
                OldRefusals::Settled
            }
            Some(moved) if self.state(now) == State::Live => {
                let search = Search::new(moved.position, ledger.position(), ledger.agreed_time());
                OldRefusals::Searching(Box::new(search))
            }
            _ => OldRefusals::Unsought,
        }
    }

    fn repeat(&mut self, now: Now, refused: Refused, out: &mut Vec<Effect>) {
        let Refused { id, author, operator, is_a_persons, turbine } = refused;
        let (roster, platform) = (self.ledger().roster(), platform_of(self.ledger(), &turbine));
        let stand_in = roster.all_active().next().map(|it| it.0);
        let taker = roster.active(author).map(|_| author).or(stand_in);
        if platform == Some(self.me)
            || taker == Some(self.me) && (is_a_persons || platform.is_none())
        {
            let isolation_report =
                Request::by(&operator, Decision::Retraction(Retracted::Turbine(turbine)));
            let isolation_report =
                Request { reason: Some(format!("repeat of {id}")), ..isolation_report };
            let isolation_report =
                if is_a_persons { isolation_report.by_hand() } else { isolation_report };
            if let Err(error) = self.retract_unscreened(now, isolation_report, out) {
                tracing::warn!(%id, %error, "could not repeat a NOT isolated that older rules refused");
            }
        }
    }
}
