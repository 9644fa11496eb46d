//! One value that holds all who are at work under a lockout, and all that protects them.
//!
//! People on one turbine of a string depend on the whole string. A check that picks for itself among
//! the locks, the dispatch, the holds and the parts misses whichever came last. So the gate, the alarms
//! and the muster ask the [`Worksite`]. It is worked out from the ledger, and is not stored.

use std::collections::BTreeSet;

use tidewatch_fleet::{Hash, MemberId, Roster};

use super::Work;
use crate::{Group, Hold, Lockout, Stop};

#[derive(Clone, Copy)]
pub struct Worksite<'a> {
    pub lockout: &'a Lockout,
    work: &'a Work,
    roster: &'a Roster,
}

/// Another turbine of a worksite's string.
#[derive(Debug, Clone, Copy)]
pub struct SitePart<'a> {
    pub turbine: &'a String,
    /// The one that ties it to the worksite.
    pub group: &'a Group,
    /// None if it has been released, or has joined the string and is not locked out.
    pub lockout: Option<&'a Lockout>,
    /// The register has put it into the group since the group was locked out.
    pub has_joined_since: bool,
}

impl<'a> Worksite<'a> {
    pub(crate) fn of(lockout: &'a Lockout, work: &'a Work, roster: &'a Roster) -> Worksite<'a> {
        Worksite { lockout, work, roster }
    }

    /// The other turbines of its string: those that were locked out together, and then those that
    /// have joined since. A turbine that has joined a string has that string's.
    pub fn parts(self) -> impl Iterator<Item = SitePart<'a>> {
        self.work.parts_beside(&self.lockout.turbine, self.work.strings_of(self.lockout))
    }

    /// Its own lockout, and then those of its parts.
    pub fn lockouts(self) -> impl Iterator<Item = &'a Lockout> {
        [self.lockout].into_iter().chain(self.parts().filter_map(|it| it.lockout))
    }

    /// The lockout, the dispatch, the locks and the holds of its own turbine, each with its deadline.
    pub fn grants(self) -> impl Iterator<Item = Hold> + use<'a> {
        let kept = self.work.safeguards.as_ref().map(|it| &it.relieved_deadlines);
        let deadline = move |id: Hash| kept?.get(&id).copied();
        self.lockout.as_holds().map(move |it| Hold { due: it.due.or(deadline(it.id)), ..it })
    }

    /// Those who are on its own turbine or may be, by a lock or a hold.
    pub fn people(self) -> impl Iterator<Item = &'a String> {
        self.lockout.locked_on().map(|(_, person)| person)
    }

    /// Whether a crew or a person is on its own turbine, or may be.
    pub fn is_manned(self) -> bool {
        self.grants().any(|it| it.crew().is_some() || it.person().is_some())
    }

    /// The vessels that the crew or the person of a grant may need to get off: the register's vessel, and
    /// the vessel at which the grant was signed.
    pub fn vessels_of(self, grant: &Hold) -> impl Iterator<Item = MemberId> + use<> {
        let register = self.work.register.as_deref();
        let listed = match (grant.crew(), grant.person()) {
            (Some(crew), _) => register.and_then(|it| it.vessel_of_crew(crew)),
            (_, person) => person.and_then(|person| register?.vessel_of_person(person)),
        };
        let signed_at = match &self.work.safeguards {
            Some(safeguards) => safeguards.signed_aboard.get(&grant.id).copied(),
            // Older rules keep only where each person last signed.
            None => grant.person().and_then(|it| Some(self.work.spent.last(it)?.1)),
        };
        let is_vessel = |id: &MemberId| self.roster.get(*id).is_some_and(|it| it.address.is_none());
        let signed_at = signed_at.or(grant.crew().and(grant.owner.member())).filter(is_vessel);
        let listed = listed.and_then(|it| self.roster.by_name(it));
        listed.into_iter().chain(signed_at.filter(|it| Some(*it) != listed))
    }

    /// Of all its grants.
    pub fn vessels(self) -> BTreeSet<MemberId> {
        self.grants().flat_map(|it| self.vessels_of(&it)).collect()
    }

    /// Work on any turbine of a string is work on all of them.
    pub fn is_under(self, stop: &Stop) -> bool {
        let mut turbines =
            [&self.lockout.turbine].into_iter().chain(self.parts().map(|it| it.turbine));
        turbines.any(|it| self.work.covers(stop, it))
    }

    /// The final stops that it is under.
    pub fn stops(self) -> impl Iterator<Item = &'a Stop> {
        self.work.stops().filter(move |it| self.is_under(it))
    }
}
