use tidewatch_fleet::RULES_NEWEST;
use tidewatch_ledger::{Act, Decision, Refusal, Succession};

use crate::fleet::{Fleet, MINUTE};

pub fn announce(fleet: &mut Fleet, member: u16, rules: u16) {
    let proposal = fleet.sign(member, Decision::Announce(rules));
    assert_eq!(fleet.order(&[&proposal]), [], "an announcement leaves no entry");
}

#[test]
fn new_rules_take_four_fifths_of_the_weight_and_the_stewards_and_begin_an_epoch() {
    let (mut fleet, next) = (Fleet::of(10), Act::Rules { version: RULES_NEWEST + 1 });
    (0..10).for_each(|member| announce(&mut fleet, member, RULES_NEWEST + 1 + member % 2));
    assert_eq!((fleet.ledger.roster().rules, fleet.ledger.roster().epoch), (RULES_NEWEST, 0));

    (7..10).for_each(|rolled_back| announce(&mut fleet, rolled_back, RULES_NEWEST));
    assert_eq!(fleet.enact(next.clone()), Err(Refusal::NotReady { ready: 7, needed: 8 }));
    announce(&mut fleet, 7, RULES_NEWEST + 1);
    let too_new = fleet.enact(Act::Rules { version: RULES_NEWEST + 2 });
    assert_eq!(too_new, Err(Refusal::NotReady { ready: 3, needed: 8 }));
    fleet.enact(next.clone()).unwrap();
    for confirming in 0..8 {
        assert_eq!(fleet.ledger.roster().rules, RULES_NEWEST);
        announce(&mut fleet, confirming, RULES_NEWEST + 1);
    }

    let certified =
        Succession::follow_all(&fleet.successions, &fleet.crypto, fleet.genesis.roster());
    assert_eq!(certified.map(|roster| (roster.rules, roster.epoch)), Ok((RULES_NEWEST + 1, 1)));
    for act in [next, Act::Rules { version: RULES_NEWEST }] {
        assert_eq!(fleet.enact(act), Err(Refusal::RulesNotNewer));
    }
}

#[test]
#[should_panic(expected = "NotReady")] // docs/known-issues.md
fn known_bug_liars_under_a_third_can_hold_back_new_rules() {
    let mut fleet = Fleet::of(10);
    (0..7).for_each(|honest| announce(&mut fleet, honest, RULES_NEWEST + 1));
    fleet.enact(Act::Rules { version: RULES_NEWEST + 1 }).unwrap();
}

fn called() -> Fleet {
    let mut fleet = Fleet::of(5);
    (0..4).for_each(|member| announce(&mut fleet, member, RULES_NEWEST + 1));
    fleet.enact(Act::Rules { version: RULES_NEWEST + 1 }).unwrap();
    fleet
}

#[test]
fn a_call_for_new_rules_ends_once_too_few_have_them_or_after_an_hour() {
    let endings: [fn(&mut Fleet); 2] =
        [|fleet| announce(fleet, 0, RULES_NEWEST), |fleet| fleet.wait(MINUTE * 61)];
    for end in endings {
        let mut fleet = called();
        end(&mut fleet);
        (0..15).for_each(|turn| announce(&mut fleet, turn % 5, RULES_NEWEST + 1));
        assert_eq!(fleet.ledger.roster().rules, RULES_NEWEST);
    }
}

/// Its node may have been rolled back since, knowing nothing of the call.
#[test]
fn a_first_announcement_that_is_ordered_after_the_call_confirms_nothing() {
    let mut fleet = called();
    (1..5).for_each(|member| announce(&mut fleet, member, RULES_NEWEST + 1));
    assert_eq!(fleet.ledger.roster().rules, RULES_NEWEST);
}
