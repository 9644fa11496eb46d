//! Whose presence matters, by the ledger.

use std::collections::{BTreeMap, BTreeSet};

use tidewatch_fleet::{Hash, MemberId, MemberSet};
use tidewatch_ledger::{Ledger, Lockout};

#[derive(Default)]
pub(super) struct Duties {
    /// The ledger's position when they were worked out.
    position: Option<u64>,
    /// By lockout.
    pub words: BTreeMap<Hash, Duty>,
    /// Each lockout's platform by the register, and its turbine. It may contradict a proving.
    pub listed: BTreeMap<Hash, (MemberId, String)>,
    /// Those with people on a turbine.
    pub vessels: MemberSet,
}

pub(super) struct Duty {
    pub platform: MemberId,
    pub turbine: String,
    /// Otherwise the register asks for none, but its plant could still say "not isolated".
    pub has_a_word: bool,
}

impl Duties {
    pub fn follow(&mut self, ledger: &Ledger) {
        if self.position.replace(ledger.position()) != Some(ledger.position()) {
            let listed = |it: &Lockout| {
                Some((it.id, (platform_of(ledger, &it.turbine)?, it.turbine.clone())))
            };
            self.listed = ledger.lockouts().filter_map(listed).collect();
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
        let platform = match &lockout.isolation {
            _ if !rests_on_a_platform(lockout) => return None,
            Some(word) => word.by,
            None => platform_of(ledger, &lockout.turbine)?,
        };
        let (turbine, has_a_word) = (lockout.turbine.clone(), lockout.isolation.is_some());
        Some(Duty { platform, turbine, has_a_word })
    }
}

/// Whether the order would let it be boarded with no proving.
pub(super) fn rests_on_a_platform(lockout: &Lockout) -> bool {
    lockout.isolation.as_ref().map_or(!lockout.needs_isolation, |word| word.isolated)
}

pub(crate) fn platform_of(ledger: &Ledger, turbine: &str) -> Option<MemberId> {
    ledger.roster().by_name(ledger.register()?.turbine(turbine).ok()?.platform.as_ref()?)
}

/// The turbines that the register gives a member.
pub(crate) fn rows_of(ledger: &Ledger, platform: MemberId) -> impl Iterator<Item = &str> {
    let name = ledger.roster().get(platform).map(|it| &it.name);
    let rows = ledger.register().into_iter().flat_map(|it| it.turbines());
    rows.filter(move |it| name.is_some() && it.platform.as_ref() == name).map(|it| it.name.as_str())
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
