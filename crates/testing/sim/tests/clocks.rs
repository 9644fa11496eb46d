//! A source of time that the whole fleet shares goes wrong.

use std::collections::BTreeSet;
use std::time::Duration;

use rayon::prelude::*;
use tidewatch_fleet::Hash;
use tidewatch_ledger::{Act, Decision, Refusal, Request};
use tidewatch_liars::Character;
use tidewatch_node::ClockStep;
use tidewatch_sim::{Fleet, Layout, PROMISED, Profile, Stewards, Trial, Violation};

type Outcome = Result<(), Violation>;

const YEAR_S: i64 = 365 * 86_400;
const STEPS_S: [i64; 6] = [YEAR_S, 240, 40, -40, -240, -YEAR_S];
const ALL: [usize; 4] = [0, 1, 2, 3];

fn run(fleet: &mut Fleet, seconds: u64) -> Outcome {
    fleet.run(Duration::from_secs(seconds))
}

fn settle(fleet: &mut Fleet) -> Outcome {
    run(fleet, 1)?;
    fleet.settle(PROMISED).map(drop)
}

fn running() -> Result<Fleet, Violation> {
    let mut fleet = Fleet::started(Layout::new(4, Profile::GEO), 1);
    settle(&mut fleet)?;
    Ok(fleet)
}

fn set_clocks(fleet: &mut Fleet, hosts: &[usize], ahead_s: i64) {
    hosts.iter().for_each(|&host| fleet.hosts[host].clock_skew_ms = ahead_s * 1000);
}

fn restart(fleet: &mut Fleet, hosts: &[usize]) {
    hosts.iter().for_each(|&host| fleet.hosts[host].crash());
    hosts.iter().for_each(|&host| fleet.start(host));
}

fn ask(fleet: &mut Fleet, decision: Decision) -> Hash {
    fleet.propose(0, Request::by("ada", decision)).unwrap().unwrap()
}

fn lock_out(fleet: &mut Fleet, turbine: &str) -> Result<Hash, Violation> {
    let lockout = ask(fleet, Decision::Lockout { turbine: turbine.into() });
    settle(fleet)?;
    assert_eq!(refusal(fleet, lockout), None);
    Ok(lockout)
}

fn refusal(fleet: &Fleet, id: Hash) -> Option<Refusal> {
    fleet.audit().entry_of(&id).expect("it is ordered").refusal.clone()
}

/// Of the agreed time at a host, in seconds.
fn lead(fleet: &Fleet, host: usize) -> i64 {
    let agreed = fleet.hosts[host].node().unwrap().ledger().agreed_time();
    (agreed.0 as i64 - fleet.genesis.founded.after(fleet.now()).0 as i64) / 1000
}

fn assert_time_is_true(fleet: &Fleet) {
    assert!((-25..=2).contains(&lead(fleet, 0)), "agreed time leads by {} s", lead(fleet, 0));
}

fn alarm(fleet: &Fleet, host: usize) -> Option<ClockStep> {
    fleet.hosts[host].status(fleet.now()).unwrap().clock_step
}

/// A release that waits 130 s in a cut expires, and one that waits 60 s does not.
fn assert_deadlines_hold(fleet: &mut Fleet) -> Outcome {
    for (wait_s, verdict) in [(130, Some(Refusal::Expired)), (60, None)] {
        let lockout = lock_out(fleet, &format!("T{wait_s}x{}", fleet.now().as_secs()))?;
        fleet.cut(&BTreeSet::from([0]));
        let release = ask(fleet, Decision::Release { lockout });
        run(fleet, wait_s)?;
        fleet.heal();
        settle(fleet)?;
        assert_eq!(refusal(fleet, release), verdict, "after {wait_s} s");
    }
    Ok(())
}

#[test]
fn no_step_of_every_clock_moves_agreed_time_or_a_deadline_while_it_lasts_or_after() -> Outcome {
    STEPS_S.into_par_iter().try_for_each(|step_s| {
        let mut fleet = running()?;
        for ahead_s in [step_s, 0] {
            set_clocks(&mut fleet, &ALL, ahead_s);
            run(&mut fleet, 15)?;
            let told = alarm(&fleet, 0).map(|it| ((it.lead_s - step_s).abs() <= 1, it.is_shared));
            assert_eq!(told, (ahead_s != 0).then_some((true, true)));
            assert_deadlines_hold(&mut fleet)?;
            assert_time_is_true(&fleet);
        }
        Ok(())
    })
}

#[test]
fn one_clock_that_steps_is_blamed_alone() -> Outcome {
    let mut fleet = running()?;
    set_clocks(&mut fleet, &[2], 600);
    run(&mut fleet, 5)?;
    assert_eq!(
        ALL.map(|it| alarm(&fleet, it).map(|it| it.is_shared)),
        [None, None, Some(false), None]
    );
    Ok(())
}

#[test]
fn a_clock_that_is_under_a_minute_fast_as_its_node_starts_is_blamed_alone() -> Outcome {
    for (ahead_s, told) in [(55, Some(false)), (30, None)] {
        let mut fleet = running()?;
        set_clocks(&mut fleet, &[2], ahead_s);
        restart(&mut fleet, &[2]);
        settle(&mut fleet)?;
        for _ in 0..10 {
            run(&mut fleet, 7)?;
            let alarms = ALL.map(|it| alarm(&fleet, it).map(|it| it.is_shared));
            assert_eq!(alarms, [None, None, told, None]);
        }
    }
    Ok(())
}

#[test]
fn no_step_of_every_clock_moves_agreed_time_though_each_node_is_restarted_or_suspended_in_turn()
-> Outcome {
    [YEAR_S, 240, -240, -YEAR_S].into_par_iter().try_for_each(|step_s| {
        let mut fleet = running()?;
        set_clocks(&mut fleet, &ALL, step_s);
        for host in ALL {
            restart(&mut fleet, &[host]);
            settle(&mut fleet)?;
            fleet.hosts[host].pause(true);
            run(&mut fleet, 100)?;
            fleet.hosts[host].pause(false);
            settle(&mut fleet)?;
            assert_time_is_true(&fleet);
        }
        set_clocks(&mut fleet, &ALL, 0);
        assert_deadlines_hold(&mut fleet)?;
        assert_time_is_true(&fleet);
        assert_eq!(ALL.map(|host| alarm(&fleet, host)), [None; 4]);
        Ok(())
    })
}

#[test]
fn a_long_stall_counts_in_full_whatever_the_clocks_say_of_it() -> Outcome {
    [YEAR_S, 0, -600].into_par_iter().try_for_each(|step_s| {
        let mut fleet = running()?;
        let lockout = lock_out(&mut fleet, "T1")?;
        fleet.cut(&BTreeSet::from([0, 1]));
        run(&mut fleet, 10)?;
        let release = ask(&mut fleet, Decision::Release { lockout });
        set_clocks(&mut fleet, &ALL, step_s);
        run(&mut fleet, 600)?;
        fleet.heal();
        settle(&mut fleet)?;
        assert_eq!(refusal(&fleet, release), Some(Refusal::Expired));
        lock_out(&mut fleet, "T2")?;
        assert_time_is_true(&fleet);
        Ok(())
    })
}

#[test]
fn a_cold_start_on_unset_clocks_frees_nothing_that_was_pending() -> Outcome {
    let mut fleet = running()?;
    let lockout = lock_out(&mut fleet, "T1")?;
    fleet.cut(&BTreeSet::from([0]));
    let release = ask(&mut fleet, Decision::Release { lockout });
    run(&mut fleet, 1)?;
    fleet.hosts.iter_mut().for_each(|host| host.crash());
    run(&mut fleet, 3600)?;
    set_clocks(&mut fleet, &ALL, -YEAR_S);
    fleet.heal();
    restart(&mut fleet, &ALL);
    settle(&mut fleet)?;
    assert_eq!(refusal(&fleet, release), Some(Refusal::TimeWasSet));
    assert_deadlines_hold(&mut fleet)
}

#[test]
fn a_cold_start_on_unset_clocks_frees_nothing_that_was_asked_in_the_outage_at_a_node_that_stayed_up()
-> Outcome {
    let outages = [0, 2, 10, 40, 110, 170, 400].map(|asked_s| [(asked_s, 2), (asked_s, 1)]);
    outages.concat().into_par_iter().try_for_each(|(asked_s, survivors)| {
        let (mut fleet, dark) = (running()?, &ALL[survivors..]);
        for turbine in ["T1", "T2"] {
            let lockout = lock_out(&mut fleet, turbine)?;
            dark.iter().for_each(|&host| fleet.hosts[host].crash());
            run(&mut fleet, asked_s)?;
            let release = ask(&mut fleet, Decision::Release { lockout });
            run(&mut fleet, 130)?;
            set_clocks(&mut fleet, dark, -YEAR_S);
            restart(&mut fleet, dark);
            settle(&mut fleet)?;
            assert!(refusal(&fleet, release).is_some(), "{turbine}, {asked_s} s, {survivors}");
            run(&mut fleet, 30)?;
            assert_deadlines_hold(&mut fleet)?;
        }
        Ok(())
    })
}

/// The liar's clock lies between a true one and the year that stands for an unset one.
#[test]
fn one_unset_clock_at_a_cold_start_does_not_let_one_liar_set_the_time() {
    let mut fleet = running().unwrap();
    lock_out(&mut fleet, "T1").unwrap();
    ALL.iter().for_each(|&host| fleet.hosts[host].crash());
    set_clocks(&mut fleet, &[2], -YEAR_S);
    fleet.hosts[1].corrupt(Character::FalseClock);
    restart(&mut fleet, &ALL[..3]);
    run(&mut fleet, 90).unwrap();
    assert!(lead(&fleet, 0) <= 2, "agreed time leads by {} s", lead(&fleet, 0));
}

#[test]
fn no_mix_of_unset_clocks_lets_fast_ones_under_a_third_set_the_time_or_free_what_was_pending()
-> Outcome {
    let mixes = (5..=7).flat_map(|up| (1..=up - 2).map(move |unset| (up, unset)));
    let mixes = mixes.flat_map(|mix| [(mix, YEAR_S), (mix, 600)]);
    Vec::from_iter(mixes).into_par_iter().try_for_each(|mix @ ((up, unset), fast_s)| {
        let (mut fleet, all) =
            (Fleet::started(Layout::new(7, Profile::GEO), 1), [0, 1, 2, 3, 4, 5, 6]);
        settle(&mut fleet)?;
        let lockout = lock_out(&mut fleet, "T1")?;
        fleet.cut(&BTreeSet::from([0]));
        let release = ask(&mut fleet, Decision::Release { lockout });
        run(&mut fleet, 1)?;
        fleet.hosts.iter_mut().for_each(|host| host.crash());
        run(&mut fleet, 300)?;
        fleet.heal();
        set_clocks(&mut fleet, &all[..unset], -YEAR_S);
        set_clocks(&mut fleet, &all[unset..unset + 2], fast_s);
        restart(&mut fleet, &all[..up]);
        for _ in 0..90 {
            run(&mut fleet, 1)?;
            assert!(lead(&fleet, 0) <= 2, "{mix:?}: agreed time leads by {} s", lead(&fleet, 0));
        }
        assert!(refusal(&fleet, release).is_some(), "{mix:?}");
        restart(&mut fleet, &all[up..]);
        settle(&mut fleet)?;
        assert_deadlines_hold(&mut fleet)
    })
}

/// Its time is a year ahead, but it does not stand still.
#[test]
fn after_a_cold_start_on_fast_clocks_deadlines_hold_though_they_are_put_right() -> Outcome {
    let mut fleet = running()?;
    set_clocks(&mut fleet, &ALL, YEAR_S);
    restart(&mut fleet, &ALL);
    lock_out(&mut fleet, "T1")?;
    set_clocks(&mut fleet, &ALL, 0);
    for restarted in [&[][..], &ALL] {
        restart(&mut fleet, restarted);
        settle(&mut fleet)?;
        assert_deadlines_hold(&mut fleet)?;
        assert!(alarm(&fleet, 0).is_some_and(|it| it.is_shared && it.lead_s < 60 - YEAR_S));
    }
    Ok(())
}

#[test]
fn the_stewards_put_right_a_time_that_a_cold_start_has_put_ahead_or_behind() -> Outcome {
    [YEAR_S, 240, -3000].into_par_iter().try_for_each(|error_s| {
        let mut fleet = running()?;
        let lockout = lock_out(&mut fleet, "T1")?;
        fleet.hosts.iter_mut().for_each(|host| host.crash());
        run(&mut fleet, 3600)?;
        set_clocks(&mut fleet, &ALL, error_s);
        restart(&mut fleet, &ALL);
        lock_out(&mut fleet, "T2")?;
        set_clocks(&mut fleet, &ALL, 0);
        // It misses the setting, and comes back with the wrong time and a request that is dated by that.
        fleet.cut(&BTreeSet::from([0]));
        let release = ask(&mut fleet, Decision::Release { lockout });
        run(&mut fleet, 30)?;
        assert!((lead(&fleet, 1) - error_s).abs() < 30, "the step was followed");
        let to = fleet.genesis.founded.after(fleet.now());
        assert!(Stewards::default().propose(&mut fleet, 1, Act::SetTime { to }));
        run(&mut fleet, 40)?;
        fleet.heal();
        lock_out(&mut fleet, "T3")?;
        assert!(refusal(&fleet, release).is_some());
        assert_time_is_true(&fleet);
        assert_eq!(ALL.map(|host| alarm(&fleet, host)), [None; 4]);
        assert_deadlines_hold(&mut fleet)?;
        restart(&mut fleet, &ALL);
        lock_out(&mut fleet, "T4")?;
        assert_time_is_true(&fleet);
        Ok(())
    })
}

#[test]
fn the_fleet_keeps_true_time_under_drawn_faults_and_steps_of_every_clock() {
    let held = (2000..2032).into_par_iter().filter(|&seed| {
        let liars = if seed % 2 == 0 { &[][..] } else { &[Character::FalseClock] };
        let mut trial = Trial::new(seed, liars).with_glitches();
        if let Err(violation) = trial.run() {
            panic!("{}\nseed {seed}, with glitches: {violation}", trial.story());
        }
        trial.fleet.audit().holds_to_true_time()
    });
    assert!(held.count() >= 8, "too few seeds were held to the promise");
}
