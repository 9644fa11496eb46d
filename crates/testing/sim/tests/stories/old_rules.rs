//! Older rules can keep a word that a NOT isolated should have ended, so no node calls a turbine safe under them.

use tidewatch_fleet::{RULES_NEWEST, Rules};
use tidewatch_ledger::Retracted;
use tidewatch_node::Isolation;

use super::*;

const PLATFORM: usize = 0;
const TURBINE: &str = "W0";

/// A crew on a turbine that has its platform's word.
fn at_work(rules: Rules) -> Result<(Fleet, Hash), Violation> {
    let worksites = vec![Worksite::of(PLATFORM)];
    let mut fleet = Fleet::started(Layout { rules, worksites, ..Layout::new(4, Profile::LEO) }, 1);
    fleet.settle(seconds(40))?;
    let lockout = supervise(&mut fleet, 1, Decision::Lockout { turbine: TURBINE.into() });
    fleet.run(seconds(10))?;
    supervise(&mut fleet, 1, Decision::Dispatch { lockout, crew: TURBINE.into() });
    give_word(&mut fleet, lockout).map(|()| (fleet, lockout))
}

fn give_word(fleet: &mut Fleet, lockout: Hash) -> Outcome {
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
fn a_word_under_older_rules_makes_nothing_safe_before_or_after_the_move() -> Outcome {
    for rules in [6, 7] {
        let (mut fleet, lockout) = at_work(rules)?;
        assert_all_say(&fleet, &Isolation::OldRules);
        move_to_the_newest_rules(&mut fleet)?;
        assert_all_say(&fleet, &Isolation::NoWord);
        give_word(&mut fleet, lockout)?;
        let by = fleet.hosts[PLATFORM].member;
        assert_all_say(&fleet, &Isolation::Isolated { by, is_plant_heard: false });
    }
    Ok(())
}

/// Rules 6 grant that word.
#[test]
fn an_unsigned_word_that_overrules_an_operator_under_rules_6_makes_nothing_safe() -> Outcome {
    let (mut fleet, lockout) = at_work(6)?;
    let retraction = Decision::Retraction(Retracted::Turbine(TURBINE.into()));
    grant(&mut fleet, Request::by("operator", retraction).by_hand())?;
    assert_all_say(&fleet, &Isolation::NotIsolated);
    give_word(&mut fleet, lockout)?;
    assert_all_say(&fleet, &Isolation::OldRules);
    move_to_the_newest_rules(&mut fleet)?;
    assert_all_say(&fleet, &Isolation::NoWord);
    Ok(())
}
