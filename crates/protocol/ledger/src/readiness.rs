//! How the rules change while the fleet runs.
//!
//! The rules have a version, which is part of the roster. So one epoch has one set of rules, and a
//! change is certified like any succession: a node that was away learns of it, and can trust that,
//! before it has judged anything by the old ones.
//!
//! Each member announces the newest rules that its program has, and may still go back to its old
//! program. So announcements can be out of date by the time that the stewards' motion is ordered,
//! and the motion only *calls* for the rules. A member that sees the call *confirms*, by announcing
//! them a second time, and from then on does not go back. They come in once enough have confirmed.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{MemberId, MemberSet, RULES, Roster, Rules, Timestamp, Weight};

use crate::Refusal;

/// Those who have confirmed can't go back meanwhile, so dark members must not keep a call open.
const CALL_LIFE: Duration = Duration::from_secs(3600);

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Readiness {
    announced: BTreeMap<MemberId, Rules>,
    call: Option<Call>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    pub rules: Rules,
    pub confirmed: MemberSet,
    until: Timestamp,
}

impl Readiness {
    /// The newest rules that `member` has said it can run, or else those in force.
    pub fn of(&self, member: MemberId, roster: &Roster) -> Rules {
        self.announced.get(&member).map_or(roster.rules, |&it| it.max(roster.rules))
    }

    /// The same, but older for a member that those in force came in without, until it has announced them.
    /// What it proposes till then may have been signed by its old program.
    pub fn said(&self, member: MemberId, roster: &Roster) -> Rules {
        match self.announced.values().any(|&it| it == roster.rules && it > RULES) {
            true => self.announced.get(&member).map_or(RULES, |&it| it.max(RULES)),
            false => self.of(member, roster),
        }
    }

    /// The one that is open at this agreed time.
    pub fn call(&self, time: Timestamp) -> Option<&Call> {
        self.call.as_ref().filter(|call| time <= call.until)
    }

    pub(crate) fn close_call(&mut self) {
        self.call = None;
    }

    /// Gives the rules that come in by this announcement, if any do.
    pub(crate) fn hear(
        &mut self,
        member: MemberId,
        rules: Rules,
        roster: &Roster,
        time: Timestamp,
    ) -> Option<Rules> {
        let said_twice = self.of(member, roster).min(rules);
        self.announced.insert(member, rules);
        let is_open = |call: &Call| time <= call.until && self.allows(call.rules, roster).is_ok();
        let mut call = self.call.clone().filter(is_open);
        if let Some(call) = &mut call {
            match said_twice >= call.rules {
                true => call.confirmed.insert(member),
                false => call.confirmed.remove(member),
            };
        }
        let answered = call.take_if(|call| roster.weight_of(&call.confirmed) >= needed(roster));
        self.call = call;
        answered.map(|call| call.rules)
    }

    pub(crate) fn call_for(
        &mut self,
        rules: Rules,
        roster: &Roster,
        time: Timestamp,
    ) -> Result<(), Refusal> {
        self.allows(rules, roster)?;
        self.call = Some(Call { rules, confirmed: MemberSet::new(), until: time.after(CALL_LIFE) });
        Ok(())
    }

    fn allows(&self, rules: Rules, roster: &Roster) -> Result<(), Refusal> {
        if rules <= roster.rules {
            return Err(Refusal::RulesNotNewer);
        }
        let members = roster.iter().filter(|&(id, _)| self.of(id, roster) >= rules);
        let (ready, needed) = (members.map(|(id, _)| roster.weight(id)).sum(), needed(roster));
        if ready < needed { Err(Refusal::NotReady { ready, needed }) } else { Ok(()) }
    }
}

/// Whoever is not ready drops out at the change. A bare quorum would leave nobody to spare, and
/// asking for all would let one dark vessel hold the fleet back. So it takes four fifths.
fn needed(roster: &Roster) -> Weight {
    (roster.total_weight() * 4).div_ceil(5)
}
