//! The protections that a refounded fleet would still lack, once a survivor's grants and signed
//! decisions are back: the ties of a string, the whole of a stop, and the knowledge of a plant.
//!
//! Each is found by comparing what a turbine had at the survivor with what it will have, and each
//! comes back on the survivor's word alone. That only adds protection, which people can end.

use std::collections::BTreeSet;

use tidewatch_fleet::{Hash, Rules};
use tidewatch_ledger::{
    Decision, Held, Hold, Ledger, Lockout, Owner, Proposal, Request, Restore, Safeguard, Stop,
};

use super::{asking, restore_of};

/// The first that take a safeguard with no entry.
const REINSTATING_RULES: Rules = 9;

pub(super) struct Lacking<'a> {
    /// The old fleet's ledger, as far as the refounding keeps it,
    pub base: &'a Ledger,
    /// and as far as the survivor has it.
    pub last: &'a Ledger,
    pub founded: &'a Ledger,
}

impl Lacking<'_> {
    /// `carried` gives a proposal that the survivor takes along as it was signed. `unheard` are pending,
    /// and can't be taken along.
    pub fn requests<'a>(
        &self,
        carried: impl Fn(Hash) -> Option<&'a Proposal>,
        unheard: &[&Proposal],
    ) -> Vec<Request> {
        let pending = unheard.iter().filter_map(|it| self.last.would_stop(it));
        let stops = self.last.stops().filter_map(|it| self.lacking_of(it, carried(it.id)));
        let (stops, mut holds) = (stops.chain(pending), self.ties(&carried));
        let mut safeguards = Vec::new();
        if self.founded.roster().rules >= REINSTATING_RULES {
            safeguards.extend(stops.flat_map(in_pieces).chain(self.plants()));
        } else {
            holds.extend(stops.flat_map(|it| self.holds_in_place_of(&it)));
        }
        let reinstating = |it: Safeguard| Request::by("tidewatch", Decision::Reinstate(it.into()));
        holds.into_iter().map(asking).chain(safeguards.into_iter().map(reinstating)).collect()
    }

    /// The stop, with only those of its turbines that it would not cover in the new fleet.
    fn lacking_of(&self, stop: &Stop, signed: Option<&Proposal>) -> Option<Stop> {
        let kept = self.base.stops().find(|it| it.id == stop.id).cloned();
        let Some(back) = kept.or_else(|| self.base.would_stop(signed?)) else {
            return Some(stop.clone());
        };
        let turbines = &stop.turbines - &back.turbines;
        (!turbines.is_empty()).then(|| Stop { turbines, ..stop.clone() })
    }

    /// Older rules take no stop without its entry, so each turbine that is locked out under the stop is held.
    fn holds_in_place_of(&self, stop: &Stop) -> Vec<Restore> {
        let owner = Owner::Person(stop.by.clone());
        let hold = Hold { id: stop.id, of: Held::Lockout, owner, due: None };
        let under = [self.base, self.last].into_iter().flat_map(|ledger| {
            ledger.lockouts().filter(move |it| ledger.is_under(it, stop)).map(|it| &it.turbine)
        });
        let under = BTreeSet::from_iter(under);
        under.into_iter().map(|it| restore_of(it, None, hold.clone(), self.founded)).collect()
    }

    /// A string whose lockout is not granted again comes back as separate turbines. So whoever is on one part
    /// holds the others too. So it is with a turbine that had joined a string. Rules 9 make no such hold if the
    /// two are tied again.
    fn ties<'a>(&self, carried: impl Fn(Hash) -> Option<&'a Proposal>) -> Vec<Restore> {
        let mut holds = Vec::new();
        for part in self.last.lockouts() {
            let group = self.last.group_of(part);
            let is_free = |turbine| self.base.lockout_on(turbine).is_none();
            let comes_back = group.is_some_and(|group| {
                let will_be_tied = self.founded.roster().rules < REINSTATING_RULES
                    && carried(group.id).is_some()
                    && group.parts.iter().all(|it| is_free(&it.turbine));
                will_be_tied || self.base.groups().any(|it| it.id == group.id)
            });
            let kept = self.base.lockout_on(&part.turbine).filter(|it| it.id == part.id);
            let stays_tied = |other: &Lockout| {
                comes_back && self.last.group_of(other) == group
                    || kept.is_some_and(|it| self.base.other_parts(it).any(|it| it.id == other.id))
            };
            let untied = self.last.other_parts(part).filter(|it| !stays_tied(it));
            let people = untied.flat_map(|it| it.as_holds()).filter(|it| it.of != Held::Lockout);
            holds.extend(people.map(|it| restore_of(&part.turbine, None, it, self.founded)));
        }
        holds
    }

    fn plants(&self) -> Vec<Safeguard> {
        let all = self.last.plants().into_iter().flatten();
        let lost =
            Vec::from_iter(all.filter(|it| self.base.has_a_plant(it) != Some(true)).cloned());
        lost.chunks(Safeguard::TURBINES_MAX).map(|it| Safeguard::Plants(it.to_vec())).collect()
    }
}

/// The pieces share the stop's id, and so become one stop again.
fn in_pieces(stop: Stop) -> Vec<Safeguard> {
    let turbines = Vec::from_iter(stop.turbines.iter().cloned());
    let piece = |some: &[String]| Stop { turbines: some.iter().cloned().collect(), ..stop.clone() };
    match turbines.is_empty() {
        true => vec![Safeguard::Stop(stop)],
        false => turbines.chunks(Safeguard::TURBINES_MAX).map(piece).map(Safeguard::Stop).collect(),
    }
}
