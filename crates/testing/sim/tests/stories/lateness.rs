//! What frees a turbine is never granted late, nor after its withdrawal, whatever befalls its node.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_ledger::trial::person;
use tidewatch_node::ProposeError;
use tidewatch_sim::{Host, PROMISED};

use super::*;

/// Where the lock-off is signed, and its neighbour in the cut.
const HERE: usize = 5;
const MATE: usize = 6;
const EXPIRY: Duration = seconds(120);
/// Agreed time is that of the round before, in whole seconds.
const SLACK: Duration = seconds(6);

fn ask(fleet: &mut Fleet, host: usize, signer: usize, decision: Decision) -> Option<Hash> {
    let request = fleet.signed(host, &[person(signer)], Request::by("crew", decision))?;
    fleet.propose(host, request)?.ok()
}

/// Why the node would make no draft of it.
fn draft(fleet: &Fleet, decision: Decision) -> Option<ProposeError> {
    let host = &fleet.hosts[HERE];
    let (node, now) = (host.node().unwrap(), host.clock(fleet.now()));
    let mut request = Request::by("crew", decision);
    request.consent = Some(node.consent(now, &request).into());
    node.screen_draft(now, &request).err()
}

/// A proposal is awaited only once it is flushed.
fn settle(fleet: &mut Fleet) -> Outcome {
    fleet.run(seconds(1))?;
    fleet.settle(PROMISED).map(drop)
}

/// With a lock on, whose id it gives.
fn at_work(seed: u64) -> Result<(Fleet, Hash), Violation> {
    let layout = Layout { register: Some(8), ..Layout::new(7, Profile::GEO) };
    let mut fleet = Fleet::started(layout, seed);
    settle(&mut fleet)?;
    let lockout = ask(&mut fleet, 1, 2, Decision::Lockout { turbine: "T1".into() }).unwrap();
    settle(&mut fleet)?;
    let lock = ask(&mut fleet, 1, 4, Decision::LockOn { lockout, person: person(4) }).unwrap();
    settle(&mut fleet)?;
    // Until every log has it.
    fleet.run(seconds(10))?;
    Ok((fleet, lock))
}

fn refusal(fleet: &Fleet, id: Hash) -> Option<Refusal> {
    fleet.audit().entry_of(&id).expect("it is ordered").refusal.clone()
}

fn restart(fleet: &mut Fleet, host: usize) {
    fleet.hosts[host].crash();
    fleet.start(host);
}

/// A lock-off is signed in a cut, after `trouble`, under a clock that is ten minutes fast.
fn after_waiting(span: Duration, trouble: fn(&mut Fleet)) -> Result<Option<Refusal>, Violation> {
    let (mut fleet, lock) = at_work(1)?;
    fleet.cut(&BTreeSet::from([HERE]));
    fleet.hosts[HERE].clock_skew_ms = 600_000;
    fleet.run(seconds(30))?;
    trouble(&mut fleet);
    let off = ask(&mut fleet, HERE, 4, Decision::LockOff { lock }).unwrap();
    fleet.run(span)?;
    fleet.heal();
    settle(&mut fleet)?;
    Ok(refusal(&fleet, off))
}

fn suspend(fleet: &mut Fleet) {
    fleet.hosts[HERE].pause(true);
    fleet.run(seconds(200)).unwrap();
    fleet.hosts[HERE].pause(false);
}

#[test]
fn a_fast_clock_neither_saves_nor_spoils_a_lock_off_after_a_restart_or_a_suspend() -> Outcome {
    for trouble in [|fleet: &mut Fleet| restart(fleet, HERE), suspend] {
        assert_eq!(after_waiting(seconds(10), trouble)?, None);
        assert_eq!(after_waiting(seconds(600), trouble)?, Some(Refusal::Expired));
    }
    Ok(())
}

#[test]
fn a_slow_clock_does_not_put_the_time_of_alarms_back_in_a_cut() -> Outcome {
    let (mut fleet, _) = at_work(1)?;
    fleet.hosts[HERE].clock_skew_ms = -3_600_000;
    fleet.cut(&BTreeSet::from([HERE]));
    fleet.run(seconds(100))?;
    let host = &fleet.hosts[HERE];
    let (node, now) = (host.node().unwrap(), host.clock(fleet.now()));
    for time in [node.alarm_time(now), node.fleet_time(now)] {
        assert!(fleet.genesis.founded.after(fleet.now()).since(time) < seconds(10));
    }
    Ok(())
}

#[test]
fn a_restart_in_a_cut_does_not_put_the_time_of_alarms_back() -> Outcome {
    // One that is slow all along, one that a restart sets back, and a fast one that it puts right.
    for (skew_before, down, skew_after) in [(-3600, 300, -3600), (0, 0, -86_400), (3600, 300, 0)] {
        let (mut fleet, _) = at_work(1)?;
        let error = |fleet: &Fleet| {
            let (host, truth) = (&fleet.hosts[HERE], fleet.genesis.founded.after(fleet.now()));
            let time = host.node().unwrap().alarm_time(host.clock(fleet.now()));
            truth.since(time).max(time.since(truth))
        };
        fleet.hosts[HERE].clock_skew_ms = skew_before * 1000;
        fleet.cut(&BTreeSet::from([HERE]));
        for restarts in 1..3 {
            fleet.run(seconds(200))?;
            fleet.hosts[HERE].crash();
            fleet.run(seconds(down))?;
            fleet.hosts[HERE].clock_skew_ms = skew_after * 1000;
            fleet.start(HERE);
            assert!(error(&fleet) < seconds(30), "{:?} after {restarts}", error(&fleet));
        }
        fleet.hosts[HERE].crash();
        fleet.hosts[HERE].clock_skew_ms = 0;
        fleet.start(HERE);
        fleet.heal();
        fleet.run(seconds(120))?;
        assert!(error(&fleet) < seconds(10), "a clock that was put right has left it ahead");
    }
    Ok(())
}

/// The clock is right, far back, or back by just as long as the machine was down.
#[test]
fn a_reboot_in_a_cut_leaves_the_time_of_alarms_unknown_until_the_cut_ends() -> Outcome {
    for skew_ms in [0, -3_600_000, -300_000] {
        let (mut fleet, _) = at_work(1)?;
        let is_unknown = |fleet: &Fleet| fleet.hosts[HERE].node().unwrap().is_alarm_time_unknown();
        fleet.cut(&BTreeSet::from([HERE]));
        fleet.run(seconds(60))?;
        fleet.hosts[HERE].lose_power();
        fleet.run(seconds(300))?;
        fleet.hosts[HERE].clock_skew_ms = skew_ms;
        fleet.start(HERE);
        fleet.run(seconds(30))?;
        assert!(is_unknown(&fleet), "{skew_ms}");
        restart(&mut fleet, HERE);
        assert!(is_unknown(&fleet), "a restart of the process has hidden the reboot");
        fleet.heal();
        fleet.settle(seconds(120))?;
        assert!(!is_unknown(&fleet));
    }
    Ok(())
}

#[test]
fn alarms_are_on_time_after_a_restart_in_a_cut_though_the_clock_went_back_meanwhile() -> Outcome {
    for skew_ms in [-300_000, -3_600_000] {
        let (mut fleet, _) = at_work(1)?;
        fleet.cut(&BTreeSet::from([HERE]));
        fleet.run(seconds(60))?;
        fleet.hosts[HERE].crash();
        fleet.run(seconds(300))?;
        fleet.hosts[HERE].clock_skew_ms = skew_ms;
        fleet.start(HERE);
        let host = &fleet.hosts[HERE];
        let node = host.node().unwrap();
        let time = node.alarm_time(host.clock(fleet.now()));
        let late = fleet.genesis.founded.after(fleet.now()).since(time);
        assert!(late < seconds(30), "its alarms are late by {late:.0?}");
        assert!(!node.is_alarm_time_unknown());
    }
    Ok(())
}

fn down_for_ten_minutes(fleet: &mut Fleet) {
    fleet.hosts[HERE].crash();
    fleet.run(seconds(600)).unwrap();
    fleet.hosts[HERE].clock_skew_ms = 0;
    fleet.start(HERE);
}

#[test]
fn a_fresh_lock_off_is_granted_after_its_process_was_long_down_in_a_cut() -> Outcome {
    assert_eq!(after_waiting(seconds(10), down_for_ten_minutes)?, None);
    assert_eq!(after_waiting(seconds(600), down_for_ten_minutes)?, Some(Refusal::Expired));
    Ok(())
}

#[test]
fn a_node_that_was_without_power_in_a_cut_drafts_no_lock_off_until_it_can_date_one() -> Outcome {
    // The clock is right, at the time of the shutdown, or unset.
    for skew_ms in [0, -600_000, -86_400_000] {
        let (mut fleet, lock) = at_work(1)?;
        fleet.cut(&BTreeSet::from([HERE]));
        fleet.hosts[HERE].lose_power();
        fleet.run(seconds(600))?;
        fleet.hosts[HERE].clock_skew_ms = skew_ms;
        fleet.start(HERE);
        fleet.run(seconds(30))?;
        assert_eq!(draft(&fleet, Decision::LockOff { lock }), Some(ProposeError::TimeUnknown));
        assert_eq!(draft(&fleet, Decision::Lockout { turbine: "T2".into() }), None);
        fleet.heal();
        settle(&mut fleet)?;
        assert_eq!(draft(&fleet, Decision::LockOff { lock }), None);
        let off = ask(&mut fleet, HERE, 4, Decision::LockOff { lock }).unwrap();
        settle(&mut fleet)?;
        assert_eq!(refusal(&fleet, off), None);
    }
    Ok(())
}

/// A lock-off waits among the `cut_off`, and then every node is stopped for ten minutes that no wall clock counts.
fn after_an_outage_that_every_clock_missed(
    seed: u64,
    cut_off: &[usize],
    stop: fn(&mut Host),
) -> Result<Option<Refusal>, Violation> {
    let (mut fleet, lock) = at_work(seed)?;
    fleet.cut(&BTreeSet::from_iter(cut_off.iter().copied()));
    let off = ask(&mut fleet, HERE, 4, Decision::LockOff { lock }).unwrap();
    fleet.run(seconds(2 + seed * 3))?;
    fleet.hosts.iter_mut().for_each(stop);
    fleet.run(seconds(600))?;
    fleet.heal();
    for host in 0..fleet.hosts.len() {
        fleet.hosts[host].clock_skew_ms = -600_000;
        fleet.start(host);
    }
    settle(&mut fleet)?;
    Ok(refusal(&fleet, off))
}

#[test]
fn a_lock_off_expires_in_an_outage_that_every_clock_has_missed() -> Outcome {
    (0..8).into_par_iter().try_for_each(|seed| {
        for cut_off in [&[HERE][..], &[HERE, MATE]] {
            for stop in [Host::lose_power, Host::crash] {
                let refusal = after_an_outage_that_every_clock_missed(seed, cut_off, stop)?;
                assert_eq!(refusal, Some(Refusal::TimeWasSet), "seed {seed}, {cut_off:?}");
            }
        }
        Ok(())
    })
}

#[test]
fn a_lock_off_outlasts_the_reboot_of_its_own_machine_while_the_fleet_runs() -> Outcome {
    let (mut fleet, lock) = at_work(1)?;
    fleet.cut(&BTreeSet::from([HERE]));
    let off = ask(&mut fleet, HERE, 4, Decision::LockOff { lock }).unwrap();
    fleet.run(seconds(2))?;
    fleet.hosts[HERE].lose_power();
    fleet.run(seconds(30))?;
    fleet.heal();
    fleet.start(HERE);
    settle(&mut fleet)?;
    assert_eq!(refusal(&fleet, off), None);
    assert_eq!(fleet.hosts[0].node().unwrap().ledger().times_set(), 0);
    Ok(())
}

#[test]
fn a_release_is_granted_as_soon_as_a_fleet_is_live_after_a_power_cut() -> Outcome {
    (0..12).into_par_iter().try_for_each(|seed| {
        let size = [1, 4, 7][seed as usize % 3];
        let mut fleet = Fleet::started(Layout::new(size, Profile::GEO), seed);
        fleet.settle(PROMISED)?;
        let lockout = lock_out(&mut fleet, 0, "T1").unwrap();
        settle(&mut fleet)?;
        fleet.hosts.iter_mut().for_each(Host::lose_power);
        fleet.run(seconds([5, 3600][seed as usize % 2]))?;
        (0..size).for_each(|host| fleet.start(host));
        let due = fleet.now() + PROMISED;
        while status(&fleet, 0).state != State::Live {
            assert!(fleet.now() < due, "seed {seed}: it has not been live");
            fleet.step()?;
        }
        let release = Request::by("ada", Decision::Release { lockout });
        let release = fleet.propose(0, release).unwrap().unwrap();
        settle(&mut fleet)?;
        assert_eq!(refusal(&fleet, release), None, "seed {seed}");
        let agreed = fleet.audit().entry_of(&release).unwrap().agreed_time;
        assert!(
            fleet.genesis.founded.after(fleet.now()).since(agreed) < seconds(60),
            "seed {seed}"
        );
        Ok(())
    })
}

#[test]
fn a_revocation_is_drafted_in_a_cut_only_by_a_node_that_is_sure_of_the_time() -> Outcome {
    let (mut fleet, _) = at_work(1)?;
    let draft = |fleet: &Fleet| draft(fleet, Decision::Revoke { person: person(4) });
    fleet.cut(&BTreeSet::from([HERE]));
    fleet.run(seconds(60))?;
    assert_eq!(draft(&fleet), None);
    // As after a freeze, which only the wall clock has made up for.
    fleet.hosts[HERE].clock_skew_ms = 300_000;
    assert_eq!(draft(&fleet), Some(ProposeError::UnsureDate));
    fleet.hosts[HERE].clock_skew_ms = 0;
    restart(&mut fleet, HERE);
    assert_eq!(draft(&fleet), Some(ProposeError::UnsureDate));
    fleet.hosts[HERE].clock_skew_ms = 300_000;
    fleet.heal();
    fleet.settle(seconds(120))?;
    assert_eq!(draft(&fleet), None);
    Ok(())
}

/// Every flush takes seven seconds, and no side of a cut has a quorum for over two minutes.
/// Gives the most by which a live node's clocks were then behind: that of alarms, and that of releases.
fn behind_after_a_stall(seed: u64, trouble: fn(&mut Fleet)) -> Result<[Duration; 2], Violation> {
    let mut fleet = Fleet::started(Layout::new(4, Profile::GEO), seed);
    fleet.settle(PROMISED)?;
    fleet.hosts.iter_mut().for_each(|host| host.disk_lag = seconds(7));
    fleet.run(seconds(20 + seed))?;
    fleet.cut(&BTreeSet::from([0, 1]));
    fleet.run(seconds(100))?;
    trouble(&mut fleet);
    fleet.run(seconds(30))?;
    fleet.heal();
    let (mut behind, mut live) = ([Duration::ZERO; 2], 0);
    for _ in 0..90 {
        fleet.run(seconds(1))?;
        let time = fleet.genesis.founded.after(fleet.now());
        for host in fleet.hosts.iter().filter(|it| status(&fleet, it.index).state == State::Live) {
            let (node, now) = (host.node().unwrap(), host.clock(fleet.now()));
            behind[0] = behind[0].max(time.since(node.fleet_time(now)));
            behind[1] = behind[1].max(time.since(node.time_reached(now)));
            live += 1;
        }
    }
    assert!(live > 40);
    Ok(behind)
}

#[test]
fn no_live_node_puts_its_clock_back_though_rounds_are_slow_after_a_stall() -> Outcome {
    (0..8).into_par_iter().try_for_each(|seed| {
        let behind = behind_after_a_stall(seed, |_| ())?;
        assert!(behind[0] < seconds(1) && behind[1] < seconds(25), "seed {seed}: {behind:?}");
        Ok(())
    })
}

/// Such a node has only the time from before the stall to count on from.
#[test]
fn alarms_are_not_late_by_a_stall_at_a_node_that_was_restarted_in_it_whatever_its_clock() -> Outcome
{
    fn restarted<const SKEW_S: i64>(fleet: &mut Fleet) {
        fleet.hosts[0].clock_skew_ms = SKEW_S * 1000;
        restart(fleet, 0);
    }
    (0..8).into_par_iter().try_for_each(|seed| {
        for (trouble, most) in
            [(restarted::<0> as fn(&mut Fleet), 1), (restarted::<600>, 50), (restarted::<-600>, 50)]
        {
            let [behind, _] = behind_after_a_stall(seed, trouble)?;
            assert!(behind < seconds(most), "seed {seed}: {behind:?}");
        }
        Ok(())
    })
}

/// A stall like those above. A release is asked for in the first second in which its node is live.
fn release_after_a_stall(seed: u64, trouble: fn(&mut Fleet)) -> Result<Option<Refusal>, Violation> {
    let mut fleet = Fleet::started(Layout::new(4, Profile::GEO), seed);
    fleet.settle(PROMISED)?;
    let lockout = lock_out(&mut fleet, 0, "T1").unwrap();
    settle(&mut fleet)?;
    fleet.hosts.iter_mut().for_each(|host| host.disk_lag = seconds(7));
    fleet.run(seconds(20 + seed))?;
    fleet.cut(&BTreeSet::from([0, 1]));
    fleet.run(seconds(100))?;
    trouble(&mut fleet);
    fleet.run(seconds(30))?;
    fleet.heal();
    let due = fleet.now() + PROMISED;
    while status(&fleet, 0).state != State::Live {
        assert!(fleet.now() < due, "seed {seed}: it has not been live");
        fleet.run(seconds(1))?;
    }
    let release = Request::by("ada", Decision::Release { lockout });
    let release = fleet.propose(0, release).unwrap().unwrap();
    fleet.run(PROMISED)?;
    Ok(refusal(&fleet, release))
}

fn assert_releases_are_granted_after(trouble: fn(&mut Fleet)) {
    let verdict = |seed| release_after_a_stall(seed, trouble).unwrap();
    assert_eq!(Vec::from_iter((0..4).filter_map(verdict)), []);
}

#[test]
fn a_release_that_is_asked_for_just_after_a_stall_is_granted() {
    assert_releases_are_granted_after(|_| ());
}

#[test]
fn a_release_just_after_a_stall_is_granted_at_a_node_that_was_restarted_in_the_stall() {
    assert_releases_are_granted_after(|fleet| restart(fleet, 0));
}

/// Some time passes, in which the clock may step and the node be restarted or suspended.
fn draw_trouble(fleet: &mut Fleet, old: Option<&Backup>, rng: &mut impl Rng) -> Outcome {
    let skews = [0, 0, 20, 55, 150, 300, 86_400, -20, -600];
    fleet.hosts[HERE].clock_skew_ms = skews[rng.random_range(0..skews.len())] * 1000;
    let span = seconds(rng.random_range(1..40));
    match (rng.random_range(0..6), old) {
        (0 | 1, _) => fleet.hosts[HERE].crash(),
        (2, _) => fleet.hosts[HERE].pause(true),
        (3, Some(old)) => fleet.replace_disk(HERE, old.clone()),
        _ => {}
    }
    fleet.run(span)?;
    fleet.hosts[HERE].pause(false);
    fleet.start(HERE);
    Ok(())
}

/// Gives the lock-off's verdict, if the node took it.
fn drawn_story(seed: u64) -> Result<Option<&'static str>, Violation> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let (mut fleet, lock) = at_work(seed)?;
    let old = fleet.hosts[HERE].back_up();
    fleet.run(seconds(rng.random_range(0..30)))?;
    fleet.cut(&BTreeSet::from([HERE, MATE]));
    let mut stewards = Stewards::default();
    if rng.random() {
        let act = stewards.rotation(HERE, SecretKey::from_seed(rng.random()));
        assert!(stewards.propose(&mut fleet, 0, act));
    }
    fleet.run(seconds(30))?;
    draw_trouble(&mut fleet, Some(&old), rng)?;
    let asked_at = fleet.genesis.founded.after(fleet.now());
    let Some(off) = ask(&mut fleet, HERE, 4, Decision::LockOff { lock }) else { return Ok(None) };
    fleet.run(seconds(15))?;

    let at = [None, Some(HERE), Some(MATE)][rng.random_range(0..3)];
    let withdrawal = at.and_then(|host| {
        let enclosed = Enclosed::of(fleet.hosts[host].node()?.undecided(&off)?);
        ask(&mut fleet, host, 4, Decision::Withdraw(enclosed))
    });
    fleet.run(seconds(2))?;
    draw_trouble(&mut fleet, None, rng)?;
    fleet.run(seconds([0, 0, 100, 280][rng.random_range(0..4)]))?;
    fleet.heal();
    assert_eq!(stewards.welcome(&mut fleet, &BTreeSet::from([HERE, MATE])), None);
    settle(&mut fleet)?;

    let entry = fleet.audit().entry_of(&off).expect("it is ordered");
    let waited = entry.agreed_time.since(asked_at);
    assert!(entry.refusal.is_some() || waited <= EXPIRY + SLACK, "seed {seed}: {waited:?} late");
    assert_ne!(entry.refusal, Some(Refusal::DatedAhead), "seed {seed}");
    if let Some(withdrawal) = withdrawal.map(|id| fleet.audit().entry_of(&id).unwrap()) {
        let verdicts = (&withdrawal.refusal, &entry.refusal);
        match withdrawal.position < entry.position {
            true => assert_eq!(verdicts, (&None, &Some(Refusal::Withdrawn)), "seed {seed}"),
            false => assert_eq!(verdicts.0, &Some(Refusal::TooLate { decision: off }), "{seed}"),
        }
    }
    Ok(Some(entry.refusal.as_ref().map_or("final", Refusal::code)))
}

#[test]
fn under_drawn_clocks_keys_disks_and_restarts_nothing_stale_or_withdrawn_is_granted() {
    let story = |seed| drawn_story(seed).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
    let verdicts: BTreeSet<_> = (0..48).into_par_iter().filter_map(story).collect();
    assert_eq!(verdicts, BTreeSet::from(["expired", "final", "withdrawn"]));
}
