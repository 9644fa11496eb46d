//! A fleet that loses its power again and again, just as an epoch ends.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_ledger::Act;
use tidewatch_node::Status;
use tidewatch_sim::{Backup, Crews, Fleet, Layout, PROMISED, Profile, Stewards, Violation};

type Outcome = Result<(), Violation>;

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn status(fleet: &Fleet, host: usize) -> Status {
    fleet.hosts[host].status(fleet.now()).expect("the host is running")
}

fn settled() -> Result<Fleet, Violation> {
    let layout = Layout { flush_time: Duration::from_millis(150), ..Layout::new(4, Profile::GEO) };
    let mut fleet = Fleet::started(layout, 1);
    fleet.settle(PROMISED)?;
    Ok(fleet)
}

/// For a while nobody gets host 3's events. Afterwards they are fetched only down to the floor.
fn with_a_member_that_went_unheard() -> Result<Fleet, Violation> {
    let (mut fleet, mut crews) = (settled()?, Crews::new(200, 40, 1));
    fleet.hosts[3].meddler = Some(Box::new(|node, now, input, out| {
        node.step(now, input, out);
        out.retain(|effect| !super::carries_events(effect));
    }));
    crews.work(&mut fleet, seconds(40))?;
    fleet.hosts[3].meddler = None;
    crews.work(&mut fleet, seconds(20))?;
    fleet.settle(PROMISED)?;
    Ok(fleet)
}

/// Hosts 0 to 2 keep all that they had flushed, and nothing else.
fn cut_the_power(fleet: &mut Fleet) {
    for host in 0..3 {
        let mut flushed = fleet.hosts[host].back_up();
        flushed.is_undetectable = true;
        fleet.replace_disk(host, flushed);
    }
}

fn run_until(fleet: &mut Fleet, is_done: impl Fn(&Fleet) -> bool) -> Outcome {
    let give_up_at = fleet.now() + PROMISED;
    while !is_done(fleet) {
        assert!(fleet.now() < give_up_at, "the story did not get that far");
        fleet.step()?;
    }
    Ok(())
}

/// Host 3 is dark while the rest order a motion. Their power fails as the first of them sees that,
/// and again `pause` after they have come back and saved the new roster. They are left off.
fn twice_without_power(mut fleet: Fleet, pause: Duration) -> Result<Fleet, Violation> {
    fleet.cut(&BTreeSet::from([3]));
    fleet.run(seconds(10))?;
    let act = Act::Weight { member: "p002".into(), weight: 2 };
    assert!(Stewards::default().propose(&mut fleet, 1, act));
    run_until(&mut fleet, |fleet| (0..3).any(|host| status(fleet, host).epoch == 1))?;

    cut_the_power(&mut fleet);
    (0..3).for_each(|host| fleet.start(host));
    run_until(&mut fleet, |fleet| (0..3).all(|it| !fleet.hosts[it].config.successions.is_empty()))?;
    fleet.run(pause)?;
    cut_the_power(&mut fleet);
    Ok(fleet)
}

fn comes_back(mut fleet: Fleet) -> Outcome {
    fleet.heal();
    (0..3).for_each(|host| fleet.start(host));
    if fleet.settle(PROMISED).is_err() {
        fleet.run(seconds(3600))?;
        let brief = |host| {
            let Status { state, epoch, round, voting, peers, .. } = status(&fleet, host);
            format!("{state:?} in round {epoch}/{round}, voting: {voting}, {peers} peers")
        };
        panic!("not settled in two minutes. An hour later: {:#?}", [0, 1, 2, 3].map(brief));
    }
    Ok(())
}

/// Host 3 has lost its power too.
fn comes_back_without_one_disk(mut fleet: Fleet) -> Outcome {
    fleet.replace_disk(0, Backup::default());
    fleet.hosts[3].crash();
    fleet.start(3);
    comes_back(fleet)
}

#[test]
fn a_fleet_that_loses_power_as_it_saves_a_roster_comes_back_without_one_disk() -> Outcome {
    comes_back_without_one_disk(twice_without_power(settled()?, Duration::ZERO)?)
}

#[test]
fn a_fleet_that_loses_power_as_it_saves_a_roster_comes_back_though_a_member_once_went_unheard()
-> Outcome {
    comes_back(twice_without_power(with_a_member_that_went_unheard()?, Duration::ZERO)?)
}

#[test]
fn control_a_fleet_that_loses_power_comes_back_with_every_disk_if_all_were_heard() -> Outcome {
    comes_back(twice_without_power(settled()?, Duration::ZERO)?)
}

#[test]
fn control_a_fleet_comes_back_from_both_faults_if_the_power_fails_ten_seconds_later() -> Outcome {
    comes_back_without_one_disk(twice_without_power(settled()?, seconds(10))?)?;
    comes_back(twice_without_power(with_a_member_that_went_unheard()?, seconds(10))?)
}

/// One or two motions, and two to four cuts of everyone's power around the ends of their epochs.
/// One member may be dark meanwhile, and one disk is lost in one of the cuts.
fn drawn_cuts(seed: u64) -> Outcome {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let members = [4, 4, 5, 7][rng.random_range(0..4)];
    let flush_time = Duration::from_millis([10, 150, 600][rng.random_range(0..3)]);
    let mut fleet =
        Fleet::started(Layout { flush_time, ..Layout::new(members, Profile::GEO) }, seed);
    fleet.settle(PROMISED)?;
    Crews::new(200, 40, seed).work(&mut fleet, seconds(rng.random_range(0..20)))?;
    let lit = members - usize::from(rng.random_bool(0.8));
    fleet.cut(&(lit..members).collect());
    fleet.run(seconds(rng.random_range(5..15)))?;

    let cuts = [2, 2, 3, 4][rng.random_range(0..4)];
    // A second motion, and a lost disk, each come with one of the cuts or with none.
    let (second_at, lost_at) = (rng.random_range(1..=2 * cuts), rng.random_range(1..=cuts));
    let mut epoch = 0;
    for cut in 0..cuts {
        if cut == 0 || cut == second_at {
            let address = Some(([10, 9, 9, cut as u8], 7400).into());
            let act = Act::Address { member: "p004".into(), address };
            epoch += u64::from(Stewards::default().propose(&mut fleet, 1, act));
        }
        // As the first of them sees the end, or as the last has saved its certificate, or between.
        let awaits_certificate = cut > 0 && cut != second_at && rng.random_bool(0.8);
        let usual = if awaits_certificate { lit } else { 1 };
        let enough = if rng.random_bool(0.6) { usual } else { rng.random_range(1..=lit) };
        let is_there = |fleet: &Fleet, host: usize| match awaits_certificate {
            false => status(fleet, host).epoch >= epoch,
            true => fleet.hosts[host].config.successions.len() as u64 >= epoch,
        };
        let give_up_at = fleet.now() + seconds(40);
        while (0..lit).filter(|&it| is_there(&fleet, it)).count() < enough
            && fleet.now() < give_up_at
        {
            fleet.step()?;
        }
        fleet.run(Duration::from_millis([0, 0, 0, 0, 100, 400, 1500][rng.random_range(0..7)]))?;
        if rng.random() {
            cut_the_power(&mut fleet);
        }
        fleet.hosts.iter_mut().for_each(|host| host.crash());
        if cut == lost_at {
            fleet.replace_disk(rng.random_range(0..members), Backup::default());
        }
        (0..members).for_each(|host| fleet.start(host));
    }
    fleet.heal();
    fleet.settle(PROMISED)?;
    fleet.lock_out(0, "after").unwrap().unwrap();
    fleet.settle(PROMISED).map(drop)
}

#[test]
fn a_fleet_comes_back_from_drawn_power_cuts_at_the_ends_of_epochs() {
    for seed in 0..50 {
        drawn_cuts(seed).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
    }
}
