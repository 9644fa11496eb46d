//! Whose presence matters, by the ledger.

use std::collections::{BTreeMap, BTreeSet};

use tidewatch_fleet::{Hash, MemberId, MemberSet};
use tidewatch_ledger::{Ledger, Lockout};

use super::bridges::Given;

#[derive(Default)]
pub(super) struct Duties {
    /// The ledger's position when they were worked out.
    position: Option<u64>,
    pub lockouts: BTreeSet<Hash>,
    /// By lockout.
    pub words: BTreeMap<Hash, Duty>,
    /// Those with people on a turbine.
    pub vessels: MemberSet,
}

pub(super) struct Duty {
    pub platform: MemberId,
    pub turbine: String,
    pub given: Given,
}

impl Duties {
    pub fn follow(&mut self, ledger: &Ledger) {
        if self.position.replace(ledger.position()) != Some(ledger.position()) {
            self.lockouts = ledger.lockouts().map(|it| it.id).collect();
            let duty = |it: &Lockout| Some((it.id, Duty::of(ledger, it)?));
            self.words = ledger.lockouts().filter_map(duty).collect();
            self.vessels = ledger.lockouts().flat_map(|it| vessels_of(ledger, it)).collect();
        }
    }

    pub fn of(&self, platform: MemberId) -> impl Iterator<Item = (Hash, &Duty)> {
        self.words.iter().filter(move |it| it.1.platform == platform).map(|(&id, it)| (id, it))
    }
}

impl Duty {
    /// None if the order does not call it isolated, or no member could say that it is not.
    pub fn of(ledger: &Ledger, lockout: &Lockout) -> Option<Duty> {
        let (platform, given) = match &lockout.isolation {
            Some(word) if !word.isolated => return None,
            Some(word) if word.source.is_some() => (word.by, Given::ByBridge),
            Some(word) => (word.by, Given::ByHand),
            None if lockout.needs_isolation => return None,
            None => {
                let listed = ledger.register()?.turbine(&lockout.turbine).ok()?;
                (ledger.roster().by_name(listed.platform.as_ref()?)?, Given::Unasked)
            }
        };
        Some(Duty { platform, turbine: lockout.turbine.clone(), given })
    }
}

/// Of its crew, and of anyone with a lock on or a hold. With no register, a vessel that sent a crew is its.
pub fn vessels_of(ledger: &Ledger, lockout: &Lockout) -> BTreeSet<MemberId> {
    let crew_of = |person: &String| ledger.register()?.person(person).ok()?.crew.as_ref();
    let aboard = || lockout.as_holds();
    let people = aboard().filter_map(|it| ledger.vessel_of(crew_of(it.person()?)?));
    let crews = aboard().filter_map(|it| ledger.vessel_of(it.crew()?));
    let senders = aboard().filter_map(|it| it.crew().and(it.owner.member()));
    let is_vessel = |id: &MemberId| ledger.roster().get(*id).is_some_and(|it| it.address.is_none());
    people.chain(crews).chain(senders.filter(is_vessel)).collect()
}
