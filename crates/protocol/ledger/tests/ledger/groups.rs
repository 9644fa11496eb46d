//! The turbines of a string are locked out together, and protect their people together.

use tidewatch_fleet::{Hash, MemberId, codec};
use tidewatch_ledger::{
    Act, Amendment, Basis, Decision, Entry, Lockout, Override, Refusal, Turbine, part_id,
};

use crate::fleet::{Fleet, MINUTE, dispatch, lockout, retraction};
use crate::site::{PLATFORM, founding, turbine};
use crate::stops::stop;

pub fn in_groups(name: &str, groups: &[&str]) -> Turbine {
    Turbine { groups: groups.iter().map(|it| it.to_string()).collect(), ..turbine(name, true) }
}

/// T001 and T002 are string S1, and T002 and T003 are in the north. Ada is of crew C1.
pub fn string() -> Amendment {
    let rows = [("T001", &["S1"][..]), ("T002", &["S1", "north"]), ("T003", &["north"])];
    let mut rows =
        Amendment { turbines: rows.map(|it| in_groups(it.0, it.1)).into(), ..founding() };
    rows.people[0].crew = Some("C1".into());
    rows
}

impl Fleet {
    pub fn lock_out_group(&mut self, name: &str) -> Result<Hash, Refusal> {
        let decision = self.ledger.register().unwrap().lockout_of_group(name)?;
        self.ask(0, &["sam"], decision)
    }

    /// With the lockouts of T001 and T002, and crew C1 on T001.
    pub fn on_a_string() -> (Fleet, [Hash; 2], Hash) {
        let mut fleet = Fleet::with(&string());
        let id = fleet.lock_out_group("S1").unwrap();
        let crew = fleet.ask(0, &["sam"], dispatch(id, "C1")).unwrap();
        (fleet, [id, part_id(id, 1)], crew)
    }

    pub fn part(&self, turbine: &str) -> &Lockout {
        self.ledger.lockout_on(turbine).unwrap()
    }

    fn isolate(&mut self, turbine: &str) {
        let &Lockout { id: lockout, retraction: after, .. } = self.part(turbine);
        self.decide(PLATFORM, Decision::Isolation { lockout, after, source: None }).unwrap();
    }

    fn basis(&self, turbine: &str) -> Option<Basis> {
        self.ledger.basis_to_board(self.part(turbine), self.time)
    }
}

#[test]
fn a_group_is_locked_out_whole_as_its_signer_read_it_or_not_at_all() {
    let mut fleet = Fleet::with(&string());
    let taken = fleet.ask(0, &["sue"], lockout("T003")).unwrap();
    assert_eq!(fleet.lock_out_group("north"), Err(Refusal::TurbineLocked { lockout: taken }));
    let some = Decision::LockoutGroup { group: "S1".into(), turbines: vec!["T001".into()] };
    assert_eq!(fleet.ask(0, &["sam"], some), Err(Refusal::NotAsSigned));
    let whole = fleet.ledger.register().unwrap().lockout_of_group("S1").unwrap();
    assert_eq!(fleet.ask(0, &["ada"], whole.clone()), Err(Refusal::NotSupervisor));
    assert_eq!(fleet.ledger.lockouts().count(), 1);

    let request = fleet.signed(0, &["sam"], whole);
    let pending = fleet.sign_request(0, request);
    let rival = fleet.signed(1, &["sue"], lockout("T002"));
    let screened = fleet.ledger.screen(MemberId(1), &rival, fleet.time, [&pending].into_iter());
    assert_eq!(screened, Err(Refusal::TurbineLocked { lockout: pending.id() }));
    fleet.order(&[&pending]).remove(0).unwrap();
    assert!(pending.grants().eq(["T001", "T002"].map(|it| fleet.part(it).id)));
}

#[test]
fn a_groups_name_never_means_two_strings() {
    let (mut fleet, [lockout, _], _) = Fleet::on_a_string();
    let mut regroup = |groups: [&str; 3]| {
        let rows = ["T001", "T002", "T003"].into_iter().zip(groups);
        let turbines = rows.map(|(name, group)| in_groups(name, &[group])).collect();
        fleet.change(Amendment { turbines, ..Amendment::default() }).map_err(|it| it.code())
    };
    assert_eq!(regroup(["A1-1", "A11", "A101"]), Err("unsound_register"));
    regroup(["S2", "s2", "S1"]).unwrap();
    assert_eq!(fleet.lock_out_group("S1"), Err(Refusal::GroupLocked { lockout }));
}

#[test]
fn no_part_is_released_while_another_has_a_lock_or_a_crew_whatever_the_register_says_later() {
    let (mut fleet, [first, second], crew) = Fleet::on_a_string();
    let lock = fleet.lock_on(first, "ada");
    let turbines = vec![in_groups("T001", &[]), in_groups("T002", &["S2"])];
    fleet.change(Amendment { turbines, ..Amendment::default() }).unwrap();
    let in_use = |grant| Err(Refusal::PartInUse { turbine: "T001".into(), grant });
    let release =
        |fleet: &mut Fleet, lockout| fleet.ask(0, &["sam"], Decision::Release { lockout });
    assert_eq!(release(&mut fleet, second), in_use(lock));
    assert_eq!(fleet.enact(Act::Override { grant: fleet.grant(second) }), in_use(lock));
    fleet.ask(0, &["ada"], Decision::LockOff { lock }).unwrap();
    assert_eq!(release(&mut fleet, second), in_use(crew));
    fleet.ask(0, &["sam"], Decision::Clear { dispatch: crew }).unwrap();

    let locking =
        fleet.signed(1, &["ada"], Decision::LockOn { lockout: first, person: "ada".into() });
    let locking = fleet.sign_request(1, locking);
    let request = fleet.signed(0, &["sam"], Decision::Release { lockout: second });
    assert!(
        fleet.ledger.screen(MemberId(0), &request, fleet.time, [&locking].into_iter()).is_err()
    );
    release(&mut fleet, second).unwrap();
    assert_eq!(fleet.ledger.groups().count(), 1);
    release(&mut fleet, first).unwrap();
    assert_eq!(fleet.ledger.groups().count(), 0);
}

#[test]
fn no_part_is_safe_until_each_has_its_report_and_a_not_isolated_on_one_bars_all() {
    let (mut fleet, [first, _], _) = Fleet::on_a_string();
    fleet.isolate("T001");
    assert_eq!((fleet.basis("T001"), fleet.last_permit()), (None, None));
    fleet.isolate("T002");
    assert_eq!((fleet.basis("T001"), fleet.basis("T002")), (Some(Basis::Platform), None));
    fleet.decide(3, Decision::RenewPermit { lockout: first }).unwrap();
    assert_eq!(fleet.last_permit(), Some(Basis::Platform));

    let pending = fleet.sign(PLATFORM, retraction("T002"));
    assert_eq!(fleet.ledger.would_retract(&pending).len(), 2);
    fleet.order(&[&pending]).remove(0).unwrap();
    assert_eq!(fleet.entries.last().unwrap().scope.retracted, ["T001"]);
    fleet.isolate("T002");
    assert!(fleet.part("T001").is_barred() && fleet.basis("T001").is_none());
    fleet.isolate("T001");
    assert_eq!(fleet.last_permit(), Some(Basis::Platform));
    fleet.ask(0, &["sam"], stop(Some("north"))).unwrap();
    assert_eq!(fleet.basis("T001"), None);
}

#[test]
fn a_permit_for_one_part_ends_with_the_proving_of_another() {
    let (mut fleet, [_, lockout], _) = Fleet::on_a_string();
    let proving = Decision::ProveDead { lockout, after: None, person: "sam".into(), lasts: MINUTE };
    fleet.ask(0, &["sam", "cat"], proving).unwrap();
    fleet.isolate("T001");
    let Some(Basis::ProvedDead(named)) = fleet.last_permit() else { panic!("no proving") };
    assert_eq!((&*named.by, named.until), ("sam (on T002 of its group)", fleet.time.after(MINUTE)));
    fleet.wait(2 * MINUTE);
    assert_eq!(fleet.basis("T001"), None);
}

#[test]
fn no_part_is_safe_once_another_is_released_even_if_that_turbine_is_locked_out_again() {
    let mut fleet = Fleet::with(&string());
    let id = fleet.lock_out_group("S1").unwrap();
    ["T001", "T002"].into_iter().for_each(|it| fleet.isolate(it));
    fleet.ask(0, &["sam"], Decision::Release { lockout: part_id(id, 1) }).unwrap();
    fleet.ask(0, &["sam"], lockout("T002")).unwrap();
    fleet.isolate("T002");
    fleet.ask(0, &["sam"], dispatch(id, "C1")).unwrap();
    assert_eq!((fleet.basis("T001"), fleet.last_permit()), (None, None));
}

#[test]
fn an_override_that_releases_a_part_must_name_the_locks_on_every_part() {
    let (mut fleet, [first, second], _) = Fleet::on_a_string();
    fleet.lock_on(first, "ada");
    let lock = fleet.lock_on(second, "bo");
    let mut release = |sees_all, remove: &[&str]| {
        let seen = fleet.ledger.seen_by_override(fleet.part("T001"), sees_all);
        let remove = remove.iter().map(|it| it.to_string()).collect();
        let order = Override { lockout: first, seen, remove, to: None, release: true };
        fleet.ask(0, &["cat", "cy"], Decision::Override(order.into())).map(drop)
    };
    assert_eq!(release(false, &["ada"]), Err(Refusal::NotAsSigned));
    let in_use = Refusal::PartInUse { turbine: "T002".into(), grant: lock };
    assert_eq!(release(true, &["ada"]), Err(in_use));
    assert_eq!(release(true, &["ada", "bo"]), Ok(()));
    assert!(fleet.ledger.lockout_on("T001").is_none() && fleet.part("T002").locks.is_empty());
    let entry = fleet.entries.last().unwrap();
    assert_eq!(entry.scope.parts, ["T002"]);
    assert_eq!(codec::decode::<Entry>(&codec::encode(entry)).unwrap(), *entry);
}

#[test]
fn a_crews_locks_at_both_ends_of_a_string_are_no_strays_but_one_outside_it_is() {
    let mut fleet = Fleet::with(&string());
    let id = fleet.lock_out_group("S1").unwrap();
    (0..2).for_each(|index| _ = fleet.lock_on(part_id(id, index), "ada"));
    fleet.ask(0, &["sam"], dispatch(id, "C1")).unwrap();
    assert_eq!(fleet.ledger.strays(fleet.time), []);
    let outside = fleet.ask(0, &["sam"], lockout("T003")).unwrap();
    fleet.lock_on(outside, "ada");
    assert_eq!(fleet.ledger.strays(fleet.time).len(), 3);
}
