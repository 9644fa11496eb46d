//! A string is whole, and every check sees all of its people and protections.

use std::time::Duration;

use tidewatch_fleet::{Hash, MemberId, Rules, Timestamp};
use tidewatch_ledger::{Amendment, Decision, Flaw, Refusal, Request, Retracted};

use crate::fleet::{Fleet, MINUTE, dispatch, lockout};
use crate::groups::{in_groups, string};
use crate::site::founding;
use crate::stops::stop;

fn rows(rows: &[(&str, &[&str])]) -> Amendment {
    let turbines = rows.iter().map(|(name, groups)| in_groups(name, groups)).collect();
    Amendment { turbines, ..Amendment::default() }
}

impl Fleet {
    pub fn extend_by(&mut self, grant: Hash, span: Duration) {
        let mut request =
            Request { due_in: Some(span), ..self.draft(0, Decision::Extend { grant }).0 };
        self.sign_as_person(0, "sam", &mut request);
        self.submit(0, request).unwrap();
    }

    fn due_of(&self, grant: Hash) -> Option<Timestamp> {
        self.ledger.worksite(self.live()).grants().find(|it| it.id == grant).unwrap().due
    }
}

#[test]
fn a_turbine_that_joins_a_string_under_its_lockout_is_a_part_of_each_worksite() {
    let (mut fleet, ..) = Fleet::on_a_string();
    fleet.change(rows(&[("T004", &["S1", "west"])])).unwrap();
    let parts = |fleet: &Fleet| {
        let all = fleet.ledger.worksite(fleet.part("T001")).parts();
        Vec::from_iter(all.map(|it| (it.turbine.clone(), it.lockout.is_some())))
    };
    assert_eq!(parts(&fleet), [("T002".into(), true), ("T004".into(), false)]);
    let joined = fleet.ask(0, &["sam"], lockout("T004")).unwrap();
    assert_eq!(parts(&fleet)[1], ("T004".into(), true));
    let release = fleet.ask(0, &["sam"], Decision::Release { lockout: joined });
    assert_eq!(release.unwrap_err().code(), "part_in_use");
    fleet.ask(0, &["sam"], stop(Some("west"))).unwrap();
    assert_eq!(fleet.ledger.worksite(fleet.part("T001")).stops().count(), 1);
}

/// T004 joins S1, which is locked out.
fn with_a_newcomer(rules: Rules) -> (Fleet, Hash) {
    let mut fleet = Fleet::on_rules(rules, &string());
    let first = fleet.lock_out_group("S1").unwrap();
    fleet.change(rows(&[("T004", &["S1"])])).unwrap();
    (fleet, first)
}

#[test]
fn a_lock_on_a_turbine_that_joined_a_string_keeps_the_string_and_its_crew() {
    for rules in [8, 9] {
        let (mut fleet, first) = with_a_newcomer(rules);
        let joined = fleet.ask(0, &["sam"], lockout("T004")).unwrap();
        let parts = fleet.ledger.worksite(fleet.part("T004")).parts();
        assert_eq!(Vec::from_iter(parts.map(|it| it.turbine.as_str())), ["T001", "T002"]);
        let crew = fleet.ask(0, &["sam"], dispatch(first, "C1")).unwrap();
        let lock = fleet.lock_on(joined, "ada");
        let ends = [
            Decision::Clear { dispatch: crew },
            Decision::Release { lockout: fleet.part("T002").id },
        ];
        for end in ends.clone() {
            assert_eq!(fleet.ask(0, &["sam"], end).is_err(), rules == 9);
        }
        fleet.ask(0, &["ada"], Decision::LockOff { lock }).unwrap();
        for end in ends.into_iter().filter(|_| rules == 9) {
            fleet.ask(0, &["sam"], end).unwrap();
        }
    }
}

#[test]
fn a_string_and_a_turbine_that_joined_it_bar_each_other() {
    for rules in [8, 9] {
        for (reported, other, is_locked_out) in
            [("T004", "T001", false), ("T004", "T002", true), ("T001", "T004", true)]
        {
            let (mut fleet, _) = with_a_newcomer(rules);
            if is_locked_out {
                fleet.ask(0, &["sam"], lockout("T004")).unwrap();
            }
            let report = Decision::Retraction(Retracted::Turbine(reported.into()));
            fleet.ask(0, &[], report).unwrap();
            assert_eq!(fleet.part(other).is_barred(), rules == 9, "{reported} and {other}");
        }
    }
}

#[test]
fn a_turbine_leaves_a_group_only_by_a_change_that_names_that_group() {
    let (mut fleet, change) = (Fleet::with(&string()), rows(&[("T002", &["north"])]));
    let unnamed = fleet.ask(0, &["cat", "cy"], Decision::Register(change.clone().into()));
    assert_eq!(
        unnamed,
        Err(Refusal::UnsoundRegister { name: "T002".into(), flaw: Flaw::LeavesAGroup })
    );
    let named = fleet.ledger.naming_what_it_leaves(change);
    let request = Request::by("desk", Decision::Register(named.clone().into()));
    assert!(fleet.ledger.words()(&request).contains(&"T002 LEAVES group S1.".into()));
    fleet.ask(0, &["cat", "cy"], Decision::Register(named.into())).unwrap();
}

#[test]
fn a_group_that_a_change_in_parts_has_yet_to_finish_is_not_locked_out() {
    let mut fleet = Fleet::with(&string());
    for (turbine, is_whole) in [("T004", false), ("T005", true)] {
        let whole_groups = vec![("S2".into(), is_whole)];
        fleet.change(Amendment { whole_groups, ..rows(&[(turbine, &["S2"])]) }).unwrap();
        let refusal = fleet.lock_out_group("s-2").err().map(|it| it.code());
        assert_eq!(refusal, (!is_whole).then_some("group_unfinished"));
    }
}

#[test]
fn a_name_that_could_mean_two_groups_names_neither() {
    let turbines = rows(&[("T001", &["S11"]), ("T002", &["S101"])]).turbines;
    let fleet = Fleet::with(&Amendment { turbines, ..founding() });
    let register = fleet.ledger.register().unwrap();
    assert_eq!(["S1-01", "s-11"].map(|it| register.one_group(it).is_ok()), [false, true]);
}

#[test]
fn no_crew_is_cleared_while_one_of_its_locks_is_on_another_part_of_its_string() {
    for rules in [8, 9] {
        let mut fleet = Fleet::on_rules(rules, &string());
        let first = fleet.lock_out_group("S1").unwrap();
        let crew = fleet.ask(0, &["sam"], dispatch(first, "C1")).unwrap();
        let lock = fleet.lock_on(fleet.part("T002").id, "ada");
        let clear = fleet.signed(0, &["sam"], Decision::Clear { dispatch: crew });
        let refusal = Refusal::CrewLockedOn { person: "ada".into(), turbine: "T002".into(), lock };
        assert_eq!(
            fleet.ledger.screen(MemberId(0), &clear, fleet.time, [].into_iter()),
            Err(refusal.clone())
        );
        // Release 0.4.0 grants it, and so must every node under that release's rules.
        assert_eq!(fleet.submit(0, clear).err(), (rules == 9).then_some(refusal));
    }
}

#[test]
fn a_relieved_lock_keeps_its_crews_deadline_until_the_work_is_extended() {
    let mut fleet = Fleet::with(&string());
    let id = fleet.ask(0, &["sam"], lockout("T001")).unwrap();
    let day = fleet.ask(0, &["sam"], dispatch(id, "C1")).unwrap();
    let (lock, due) = (fleet.lock_on(id, "ada"), fleet.due_of(day));
    fleet.wait(MINUTE * 800);
    let night =
        fleet.ask(0, &["sam"], Decision::Relieve { dispatch: day, crew: "C2".into() }).unwrap();
    assert!(fleet.due_of(lock) == due && due < Some(fleet.time));
    fleet.extend_by(night, MINUTE);
    assert_eq!(fleet.due_of(lock), Some(fleet.time.after(MINUTE)));
}

#[test]
fn signatures_that_waited_in_a_cut_outlast_their_signers_later_work_at_another_node() {
    let mut fleet = Fleet::with(&string());
    let waiting = [lockout("T001"), stop(Some("north"))].map(|it| fleet.signed(3, &["sam"], it));
    for _ in 0..128 {
        let lockout = fleet.ask(0, &["sam"], lockout("T002")).unwrap();
        fleet.ask(0, &["sam"], Decision::Release { lockout }).unwrap();
    }
    waiting.into_iter().rev().for_each(|it| _ = fleet.submit(3, it).unwrap());
}

#[test]
fn a_granted_lock_has_ended_once_it_is_off_and_a_pending_lock_off_shows_beforehand() {
    let (mut fleet, id, _) = Fleet::at_work();
    let lock = fleet.lock_on(id, "ada");
    let entry = fleet.entries.last().unwrap().clone();
    let [forged, signed] = ["ada:bo", "ada"].map(|signer| {
        let request = fleet.signed(2, &[signer], Decision::LockOff { lock });
        fleet.sign_request(2, request)
    });
    assert_eq!(
        [&forged, &signed].map(|it| fleet.ledger.would_end_locks(it, fleet.time).len()),
        [0, 1]
    );
    assert!(!fleet.ledger.has_ended(&entry));
    fleet.order(&[&signed]);
    assert!(fleet.ledger.has_ended(&entry));
}
