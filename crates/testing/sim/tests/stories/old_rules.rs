//! Older rules can keep a report that a NOT isolated should have ended, so no node calls a turbine
//! safe under them.

use tidewatch_fleet::{RULES_NEWEST, Rules};
use tidewatch_ledger::{Entry, Retracted};
use tidewatch_node::Isolation;

use super::*;

const PLATFORM: usize = 0;
const TURBINE: &str = "W0";

/// A crew on a turbine that has its platform's isolation report.
fn at_work(rules: Rules) -> Result<(Fleet, Hash), Violation> {
    let worksites = vec![Worksite::of(PLATFORM)];
    let mut fleet = Fleet::started(Layout { rules, worksites, ..Layout::new(4, Profile::LEO) }, 1);
    fleet.settle(seconds(40))?;
    let lockout = supervise(&mut fleet, 1, Decision::Lockout { turbine: TURBINE.into() });
    fleet.run(seconds(10))?;
    supervise(&mut fleet, 1, Decision::Dispatch { lockout, crew: TURBINE.into() });
    give_report(&mut fleet, lockout).map(|()| (fleet, lockout))
}

fn give_report(fleet: &mut Fleet, lockout: Hash) -> Outcome {
    let ledger = fleet.hosts[PLATFORM].node().unwrap().ledger();
    let after = ledger.lockout_on(TURBINE).unwrap().retraction;
    grant(fleet, Request::by("operator", Decision::Isolation { lockout, after, source: None }))
}

fn grant(fleet: &mut Fleet, request: Request) -> Outcome {
    let id = fleet.propose(PLATFORM, request).unwrap().unwrap();
    fleet.run(seconds(10))?;
    assert_eq!(verdict(fleet, 1, id), Some(Ok(())));
    Ok(())
}

#[track_caller]
fn assert_all_say(fleet: &Fleet, wanted: &Isolation) {
    for host in &fleet.hosts {
        let (node, now) = (host.node().unwrap(), host.clock(fleet.now()));
        let lockout = node.ledger().lockout_on(TURBINE).unwrap();
        assert_eq!(node.isolation(now)(lockout), *wanted, "at host {}", host.index);
        assert_eq!(node.boardable(now)(lockout), wanted.allows_boarding());
    }
}

/// Each step of the move must leave the turbine unsafe.
fn move_to_the_newest_rules(fleet: &mut Fleet) -> Outcome {
    for version in fleet.genesis.rules + 1..=RULES_NEWEST {
        assert!(Stewards::default().propose(fleet, 1, Act::Rules { version }));
        for _ in 0..600 {
            fleet.run(seconds(1) / 10)?;
            for host in &fleet.hosts {
                let (node, now) = (host.node().unwrap(), host.clock(fleet.now()));
                assert!(!node.ledger().lockouts().any(node.boardable(now)));
            }
        }
    }
    Ok(())
}

#[test]
fn a_report_under_older_rules_makes_nothing_safe_before_or_after_the_move() -> Outcome {
    for rules in [6, 7] {
        let (mut fleet, lockout) = at_work(rules)?;
        assert_all_say(&fleet, &Isolation::OldRules);
        move_to_the_newest_rules(&mut fleet)?;
        assert_all_say(&fleet, &Isolation::NoWord);
        give_report(&mut fleet, lockout)?;
        let by = fleet.hosts[PLATFORM].member;
        assert_all_say(&fleet, &Isolation::Isolated { by, is_plant_heard: false });
    }
    Ok(())
}

/// Rules 6 grant that isolation report.
#[test]
fn an_unsigned_report_that_overrules_an_operator_under_rules_6_makes_nothing_safe() -> Outcome {
    let (mut fleet, lockout) = at_work(6)?;
    let retraction = Decision::Retraction(Retracted::Turbine(TURBINE.into()));
    grant(&mut fleet, Request::by("operator", retraction).by_hand())?;
    assert_all_say(&fleet, &Isolation::NotIsolated);
    give_report(&mut fleet, lockout)?;
    assert_all_say(&fleet, &Isolation::OldRules);
    move_to_the_newest_rules(&mut fleet)?;
    assert_all_say(&fleet, &Isolation::NoWord);
    Ok(())
}

/// A host that is not the platform signs an operator's NOT isolated in a cut, and rules 7 then refuse it.
fn say_in_vain(fleet: &mut Fleet, turbine: &str) -> Outcome {
    const SPEAKER: usize = 3;
    fleet.cut(&[SPEAKER].into());
    fleet.run(seconds(40))?;
    let retraction = Decision::Retraction(Retracted::Turbine(turbine.into()));
    let _unsaved = fleet.propose(SPEAKER, Request::by("olga", retraction).by_hand());
    fleet.heal();
    fleet.run(seconds(60))?;
    assert_eq!(retractions(fleet), [false]);
    Ok(())
}

/// Whether each was granted.
fn retractions(fleet: &Fleet) -> Vec<bool> {
    let all = fleet
        .audit()
        .order()
        .filter(|it| matches!(it.proposal.decision(), Decision::Retraction(_)));
    all.map(|it| it.refusal.is_none()).collect()
}

fn restart(fleet: &mut Fleet, host: usize) -> Outcome {
    fleet.hosts[host].crash();
    fleet.start(host);
    fleet.run(seconds(40))
}

#[test]
fn a_not_isolated_that_rules_7_refused_bars_its_turbine_after_the_move_and_is_repeated_no_more()
-> Outcome {
    let (mut fleet, _) = at_work(7)?;
    say_in_vain(&mut fleet, TURBINE)?;
    move_to_the_newest_rules(&mut fleet)?;
    assert_all_say(&fleet, &Isolation::NotIsolated);
    let lockout = fleet.hosts[1].node().unwrap().ledger().lockout_on(TURBINE).unwrap();
    assert!(lockout.reported_by.as_ref().is_some_and(|it| it.contains("olga")));
    let before = retractions(&fleet);
    (0..4).try_for_each(|host| restart(&mut fleet, host))?;
    assert_eq!(retractions(&fleet), before);
    Ok(())
}

#[test]
fn a_platform_that_has_lost_its_disk_repeats_a_refused_not_isolated() -> Outcome {
    let (mut fleet, _) = at_work(7)?;
    say_in_vain(&mut fleet, TURBINE)?;
    fleet.hosts[PLATFORM].crash();
    fleet.replace_disk(PLATFORM, Backup::default());
    fleet.start(PLATFORM);
    fleet.run(seconds(120))?;
    move_to_the_newest_rules(&mut fleet)?;
    let by_the_platform = |it: &&Entry| it.proposal.author() == fleet.hosts[PLATFORM].member;
    let last = fleet.audit().order().filter(by_the_platform).last().unwrap();
    assert!(matches!(last.proposal.decision(), Decision::Retraction(_)) && last.refusal.is_none());
    Ok(())
}

#[test]
fn a_not_isolated_that_named_no_turbine_under_rules_7_is_still_unheeded_after_the_move() -> Outcome
{
    let (mut fleet, _) = at_work(7)?;
    say_in_vain(&mut fleet, "W999")?;
    move_to_the_newest_rules(&mut fleet)?;
    restart(&mut fleet, 3)?;
    assert_eq!(retractions(&fleet), [false; 2]);
    for host in &fleet.hosts {
        let unheeded = host.node().unwrap().ledger().unheeded();
        assert!(unheeded.map(|(_, it)| (&*it.turbine, &*it.speaker)).eq([("W999", "olga")]));
    }
    Ok(())
}

#[test]
fn a_refused_not_isolated_that_a_person_has_made_good_is_not_repeated() -> Outcome {
    let (mut fleet, _) = at_work(7)?;
    say_in_vain(&mut fleet, TURBINE)?;
    let retraction = Decision::Retraction(Retracted::Turbine(TURBINE.into()));
    grant(&mut fleet, Request::by("operator", retraction).by_hand())?;
    move_to_the_newest_rules(&mut fleet)?;
    assert_eq!(retractions(&fleet), [false, true]);
    Ok(())
}
