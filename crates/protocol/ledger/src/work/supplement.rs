//! What rules 8 keep, and the layout of rules 7 has no place for.
//!
//! A fleet that moves to rules 8 opens the supplement with its first head under them. The head that
//! brings them in can't do it, since older programs judge that head too.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{MemberId, MemberSet, Roster, Timestamp};

use super::groups::Groups;
use super::stops::{Departures, Stop, area};
use super::{Case, Work};
use crate::{Decision, Refusal, Register, has_same_readings};

/// More than an honest node's operators say without a key, before supervisors have answered any.
const UNSIGNED_BARS_QUIET_MAX: usize = 16;
/// An offshore shift.
const UNHEEDED_FOR: Duration = Duration::from_secs(12 * 3600);
/// Of each member's people, of its plants, and of its stops. So a liar's crowd out nobody else's.
const UNHEEDED_MAX: usize = 16;

/// No verdict depends on `unsigned_bars` or `unheeded`. They are in the ledger so that every node raises the
/// same alarms, even a node that has jumped to a checkpoint.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Supplement {
    /// For each barred turbine, the other members than its platform that barred it with no enrolled key.
    unsigned_bars: BTreeMap<String, MemberSet>,
    /// By member, oldest first.
    unheeded: BTreeMap<MemberId, Vec<Unheeded>>,
    /// Oldest first.
    pub stops: Vec<Stop>,
    /// The position of the last resume.
    pub resumed_at: u64,
    pub departures: Departures,
    pub groups: Groups,
}

/// A NOT isolated or a stop that was saved, and that the order then refused: its node was out of the fleet,
/// say, or it named no turbine. It stands for a shift, or until it is said again and counts.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unheeded {
    /// It may be a name that no register has. For a stop it is "the fleet", or "group" and a name.
    pub turbine: String,
    pub speaker: String,
    pub refusal: Refusal,
    pub position: u64,
    pub since: Timestamp,
    /// It also stands for others that had no room, so only its time ends it.
    pub stands_for_more: bool,
    kind: Kind,
    until: Timestamp,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Kind {
    Plants,
    Persons,
    Stop,
}

impl Unheeded {
    pub fn is_a_stop(&self) -> bool {
        self.kind == Kind::Stop
    }
}

impl Supplement {
    /// Each member that has barred too many turbines of other platforms, with those turbines.
    pub fn mass_bars(&self) -> BTreeMap<MemberId, Vec<&String>> {
        let mut by_member = BTreeMap::<_, Vec<_>>::new();
        for (turbine, members) in &self.unsigned_bars {
            members.iter().for_each(|member| by_member.entry(member).or_default().push(turbine));
        }
        by_member.retain(|_, turbines| turbines.len() > UNSIGNED_BARS_QUIET_MAX);
        by_member
    }

    pub(super) fn note_unsigned_bar(&mut self, turbine: &str, member: MemberId) {
        self.unsigned_bars.entry(turbine.into()).or_default().insert(member);
    }

    pub(super) fn forget_bar(&mut self, turbine: &str) {
        self.unsigned_bars.remove(turbine);
    }

    pub(super) fn forget_former_rows(&mut self, register: &Register) {
        self.unsigned_bars
            .retain(|name, _| register.turbine(name).is_ok_and(|it| it.name == *name));
    }

    /// The stewards have dealt with a member once it is out of the fleet, or has a new key.
    pub(super) fn forget_former_keys(&mut self, before: &Roster, after: &Roster) {
        let key = |roster: &Roster, id| roster.active(id).map(|member| member.key);
        self.unsigned_bars.retain(|_, members| {
            *members = members.iter().filter(|&id| key(before, id) == key(after, id)).collect();
            !members.is_empty()
        });
    }

    pub fn unheeded(&self, now: Timestamp) -> impl Iterator<Item = (MemberId, &Unheeded)> {
        let all = self.unheeded.iter().flat_map(|(&id, own)| own.iter().map(move |it| (id, it)));
        all.filter(move |(_, it)| now < it.until)
    }

    pub(super) fn note_unheeded(
        &mut self,
        turbine: String,
        speaker: String,
        (refusal, position): (&Refusal, u64),
        case: &Case,
    ) {
        let kind = match case.request.decision {
            Decision::StopWork { .. } => Kind::Stop,
            _ if case.request.is_by_a_person() => Kind::Persons,
            _ => Kind::Plants,
        };
        let own = self.unheeded.entry(case.author).or_default();
        own.retain(|it| case.time < it.until);
        let is_of_its_kind = |it: &Unheeded| it.kind == kind;
        let earlier = own
            .iter()
            .position(|it| is_of_its_kind(it) && it.turbine == turbine && it.speaker == speaker);
        let is_full = own.iter().filter(|it| is_of_its_kind(it)).count() >= UNHEEDED_MAX;
        let stands_for_more = match (earlier, own.iter().rposition(is_of_its_kind)) {
            (Some(earlier), _) => own.remove(earlier).stands_for_more,
            (None, Some(latest)) if is_full => {
                own.remove(latest);
                true
            }
            _ => false,
        };
        own.push(Unheeded {
            turbine,
            speaker,
            refusal: refusal.clone(),
            position,
            since: case.time,
            stands_for_more,
            kind,
            until: case.time.after(UNHEEDED_FOR),
        });
    }

    /// For a retraction that has barred these turbines. No plant speaks for a person.
    pub(super) fn heed(&mut self, turbines: &[String], is_a_persons: bool) {
        self.retain_unheeded(|it| {
            it.stands_for_more
                || it.is_a_stop()
                || it.kind == Kind::Persons && !is_a_persons
                || !turbines.iter().any(|turbine| has_same_readings(turbine, &it.turbine))
        });
    }

    /// For a stop that was granted. A stop of the fleet makes good every other.
    pub(super) fn heed_stop(&mut self, group: Option<&String>) {
        let is_of_another =
            |it: &Unheeded| it.stands_for_more || !has_same_readings(&it.turbine, &area(group));
        self.retain_unheeded(|it| !it.is_a_stop() || group.is_some() && is_of_another(it));
    }

    /// For a setting of the time, forward or back. Each that stands gets a whole shift afresh.
    pub fn redate(&mut self, from: Timestamp, to: Timestamp) {
        self.retain_unheeded(|it| from < it.until);
        self.unheeded.values_mut().flatten().for_each(|it| it.until = to.after(UNHEEDED_FOR));
    }

    fn retain_unheeded(&mut self, stays: impl Fn(&Unheeded) -> bool) {
        self.unheeded.retain(|_, own| {
            own.retain(&stays);
            !own.is_empty()
        });
    }
}

impl Work {
    /// Comes before each head of rules 8. Older rules took isolation reports on weaker evidence,
    /// and let some turbines do without. So every live lockout needs a new report or a new proving.
    pub fn open_supplement(&mut self, position: u64) {
        if self.supplement.is_none() {
            self.supplement = Some(Supplement::default());
            self.lockouts.doubt_each(|_| true, position);
        }
    }

    pub fn gives_permits(&self) -> bool {
        self.supplement.is_some() && self.register.is_some()
    }

    /// For a register that is about to replace the present one. With no register, any member could give
    /// an isolation report. And only a turbine's row says which platform watches over it.
    pub(super) fn doubt_reports_from_before_their_rows(&mut self, next: &Register, position: u64) {
        let gets_its_row = |turbine: &str| match &self.register {
            Some(before) => before.turbine(turbine).is_err() && next.turbine(turbine).is_ok(),
            None => true,
        };
        self.lockouts.doubt_each(gets_its_row, position);
    }
}
