//! Deadlines that are missed with no liar. Those named `control` tell the same story without its
//! trigger. All times are simulated.

use std::collections::BTreeSet;
use std::sync::LazyLock;
use std::time::Duration;

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tidewatch_ledger::{Act, Decision, Proposal, Request};
use tidewatch_liars::Character;
use tidewatch_node::{Capacity, State, Status};
use tidewatch_observed::{Action, Update, Value};
use tidewatch_sim::{
    Backup, Crews, Fleet, Layout, PROMISED, Plants, Profile, Stewards, Trial, Violation, Weather,
};

type Outcome = Result<(), Violation>;

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn settled(members: usize, profile: Profile, seed: u64) -> Result<Fleet, Violation> {
    let layout = Layout { watches_signatures: false, ..Layout::new(members, profile) };
    let mut fleet = Fleet::started(layout, seed);
    fleet.settle(PROMISED)?;
    Ok(fleet)
}

fn status(fleet: &Fleet, host: usize) -> Status {
    fleet.hosts[host].status(fleet.now()).expect("the host is running")
}

/// The age of the oldest entry that a host lacks.
fn lag(fleet: &Fleet, host: usize) -> Duration {
    let passed_at = fleet.audit().passed_at(status(fleet, host).position);
    fleet.now() - passed_at.unwrap_or(fleet.now())
}

fn fill_ledger(fleet: &mut Fleet, lockouts: usize, hosts: usize) -> Outcome {
    for number in 0..lockouts {
        fleet.lock_out(number % hosts, &format!("T{number}-{:x}", number * 0x9e37_79b9));
    }
    while fleet.audit().position() < lockouts as u64 {
        fleet.run(seconds(1))?;
    }
    Ok(())
}

fn work(fleet: &mut Fleet, crews: &mut Crews, plants: &mut Plants) -> Outcome {
    let until = fleet.now() + seconds(1);
    while fleet.now() < until {
        crews.work(fleet, Duration::from_millis(1))?;
        plants.report(fleet);
    }
    Ok(())
}

/// Cuts a host off, has it save so many lockouts with reasons of that length, and heals the cut.
fn save_backlog(fleet: &mut Fleet, host: usize, count: usize, reason_bytes: usize) -> Outcome {
    fleet.cut(&BTreeSet::from([host]));
    for number in 0..count {
        let decision = Decision::Lockout { turbine: format!("B{number}") };
        let reason = Some("?".repeat(reason_bytes)).filter(|it| !it.is_empty());
        fleet.propose(host, Request { reason, ..Request::by("crew", decision) }).unwrap().unwrap();
    }
    fleet.run(seconds(40))?;
    fleet.heal();
    Ok(())
}

/// A vessel comes back with a hundred lockouts, and a minute later its crew asks for one more.
fn return_with_a_backlog(up_bits_s: u64) -> Outcome {
    let layout = Layout { watches_signatures: false, ..Layout::new(10, Profile::GEO) };
    let (mut fleet, mut crews, vessel) = (Fleet::found(layout, 1), Crews::new(60, 40, 1), 9);
    fleet.hosts[vessel].set_capacity(Capacity { up_bits_s, down_bits_s: 2_000_000 });
    (0..10).for_each(|host| fleet.start(host));
    fleet.settle(PROMISED)?;
    save_backlog(&mut fleet, vessel, 100, 250)?;
    crews.work(&mut fleet, seconds(60))?;
    let urgent = fleet.lock_out(vessel, "Urgent").unwrap().unwrap();
    for minute in 2..=15 {
        crews.work(&mut fleet, seconds(60))?;
        let Status { state, voting, pending, link, .. } = status(&fleet, vessel);
        let sent = link.up.used_bits_s / 1000;
        println!(
            "minute {minute}: {state:?}, voting {voting}, {pending} pending, {sent} kbit/s up"
        );
    }
    assert!(
        fleet.audit().entry_of(&urgent).is_some(),
        "its new lockout is pending after 14 minutes"
    );
    assert!(status(&fleet, vessel).pending < 10);
    Ok(())
}

#[test]
fn a_live_vessel_with_a_narrow_uplink_has_its_backlog_and_its_new_lockouts_ordered() -> Outcome {
    return_with_a_backlog(256_000)
}

#[test]
fn control_a_vessel_with_twice_that_uplink_has_them_ordered() -> Outcome {
    return_with_a_backlog(512_000)
}

#[test]
fn a_backlog_is_ordered_in_time_however_narrow_the_uplink_and_long_the_reasons() -> Outcome {
    [(96, 512), (128, 0), (192, 512), (384, 250)].into_par_iter().try_for_each(|(up, reason)| {
        let layout = Layout { watches_signatures: false, ..Layout::new(10, Profile::GEO) };
        let (mut fleet, mut crews, vessel) = (Fleet::found(layout, 1), Crews::new(60, 40, 1), 9);
        fleet.hosts[vessel].set_capacity(Capacity { up_bits_s: up * 1000, down_bits_s: 2_000_000 });
        (0..10).for_each(|host| fleet.start(host));
        fleet.settle(PROMISED)?;
        save_backlog(&mut fleet, vessel, 100, reason)?;
        let backlog = fleet.hosts[vessel].node().unwrap().pending().map(Proposal::id);
        let backlog = Vec::from_iter(backlog);
        assert_eq!(backlog.len(), 100);
        let healed_at = fleet.now();
        while backlog.iter().any(|id| fleet.audit().entry_of(id).is_none()) {
            assert!(fleet.now() < healed_at + PROMISED, "{up} kbit/s up, reasons of {reason}");
            crews.work(&mut fleet, seconds(1))?;
        }
        println!("{up} kbit/s up, reasons of {reason}: {:.0?}", fleet.now() - healed_at);
        Ok(())
    })
}

/// A seed draws from a list, so it tells another story once the list is longer.
fn characters_of_pinned_seeds() -> &'static [Character] {
    &Character::all()[..=Character::Usurp as usize]
}

/// The same fault, as a seed found it.
#[test]
fn seed_5100010157_with_liars_settles() -> Outcome {
    Trial::new(5100010157, characters_of_pinned_seeds()).run().map(drop)
}

/// And again. This one does not settle when its liars are stopped, either.
#[test]
fn seed_7710003704_with_liars_settles() -> Outcome {
    Trial::new(7710003704, characters_of_pinned_seeds()).run().map(drop)
}

/// Seconds until a follower that has missed 2,000 entries has them.
fn follow_back(roster_changes_at: Option<u64>) -> Result<u64, Violation> {
    let (mut fleet, vessel) = (settled(16, Profile::GEO, 1)?, 15);
    fill_ledger(&mut fleet, 1400, vessel)?;
    let (mut crews, mut plants) = (Crews::new(200, 960, 1), Plants::new(16, 1));
    plants.updates_per_second = 500.0;
    fleet.hosts[vessel].crash();
    fleet.hosts[vessel].set_capacity(Capacity { up_bits_s: 32_000, down_bits_s: 64_000 });
    fleet.start(vessel);
    (0..60).try_for_each(|_| work(&mut fleet, &mut crews, &mut plants))?;

    fleet.cut(&BTreeSet::from([vessel]));
    let until = fleet.audit().position() + 2000;
    for number in 0..2000 {
        fleet.lock_out(number % vessel, &format!("T{number}-{:x}m", number * 0x9e37_79b9));
    }
    while fleet.audit().position() < until {
        work(&mut fleet, &mut crews, &mut plants)?;
    }
    fleet.heal();
    let (due, mut second) = (fleet.audit().position(), 0);
    while status(&fleet, vessel).position < due && second < 600 {
        if roster_changes_at == Some(second) {
            let act = Act::Weight { member: "p002".into(), weight: 2 };
            assert!(Stewards::default().propose(&mut fleet, 0, act));
        }
        work(&mut fleet, &mut crews, &mut plants)?;
        second += 1;
    }
    println!("with a change of roster at {roster_changes_at:?}, it took {second} s");
    Ok(second)
}

#[test]
fn a_follower_is_back_within_two_minutes_though_the_roster_changes_meanwhile() -> Outcome {
    let took = follow_back(Some(50))?;
    assert!(seconds(took) <= PROMISED, "it took {took} s");
    Ok(())
}

#[test]
fn control_a_follower_is_back_within_two_minutes_under_one_roster() -> Outcome {
    let took = follow_back(None)?;
    assert!(seconds(took) <= PROMISED, "it took {took} s");
    Ok(())
}

/// A quarter of the fleet is down for a minute, and comes back on links that have faded.
fn return_in(rain: Weather, seed: u64) -> Outcome {
    let (members, mut rng) = (32, ChaCha8Rng::seed_from_u64(seed));
    let mut fleet = settled(members, Profile::GEO, seed)?;
    fill_ledger(&mut fleet, 1400, members)?;
    let (mut crews, mut plants) = (Crews::new(200, 960, 1), Plants::new(members, 1));
    plants.updates_per_second = 1500.0;
    let wet = (0..members).choose_multiple(&mut rng, members / 4);
    fleet.fade(wet.iter().copied(), rain);
    wet.iter().for_each(|&host| fleet.hosts[host].crash());
    (0..60).try_for_each(|_| work(&mut fleet, &mut crews, &mut plants))?;
    wet.iter().for_each(|&host| fleet.start(host));
    let mut away = BTreeSet::from_iter(wet);
    for second in 1..=PROMISED.as_secs() {
        work(&mut fleet, &mut crews, &mut plants)?;
        away.retain(|&host| status(&fleet, host).state != State::Live);
        if away.is_empty() {
            println!("all are live after {second} s");
            return Ok(());
        }
    }
    let lags = Vec::from_iter(away.iter().map(|&host| lag(&fleet, host)));
    panic!("{away:?} have not been live in two minutes, and are {lags:.0?} behind");
}

/// Each of its troubles is at the most that `Weather::draw` gives, but for the loss.
const RAIN: Weather = Weather {
    kbit: Some([400, 900]),
    burst_loss: 0.03,
    buffer_ms: Some(3000),
    downloads: 4,
    uploads: 2,
    ..Weather::CLEAR
};

#[test]
fn nodes_that_return_on_faded_links_behind_deep_queues_are_live_within_two_minutes() -> Outcome {
    return_in(RAIN, 1)
}

/// Three of the first eight seeds left a node or two behind.
#[test]
fn nodes_that_return_on_faded_links_are_live_within_two_minutes_in_the_worst_of_eight_draws() {
    return_in(RAIN, 8).unwrap();
}

#[test]
fn control_nodes_that_return_on_faded_links_of_their_own_are_live_within_two_minutes() -> Outcome {
    return_in(Weather { downloads: 0, uploads: 0, ..RAIN }, 1)
}

/// A node takes up to 1,024 in a cut, each with a reason of up to 512 bytes.
#[test]
fn a_full_backlog_on_double_hops_is_final_within_two_minutes() {
    full_backlog_on_double_hops().unwrap();
}

fn full_backlog_on_double_hops() -> Outcome {
    let mut fleet = settled(7, Profile::GEO2, 1)?;
    save_backlog(&mut fleet, 2, 1000, 500)?;
    let (round, took) = (status(&fleet, 0).round, fleet.settle(seconds(1200))?);
    let rounds = status(&fleet, 0).round - round;
    println!("it took {took:.0?} and {rounds} rounds");
    assert!(took <= PROMISED, "it took {took:.0?} and {rounds} rounds");
    Ok(())
}

/// The ledger refuses a person's signature once 256 of their later ones have been used.
#[test]
fn a_dark_authors_long_backlog_does_not_overtake_itself_by_much() -> Outcome {
    let mut fleet = settled(7, Profile::LEO, 1)?;
    fleet.cut(&BTreeSet::from([0, 1, 2]));
    let lock_out = |number| fleet.lock_out(0, &format!("B{number}")).unwrap().unwrap();
    let backlog = Vec::from_iter((0..1000).map(lock_out));
    fleet.run(PROMISED)?;
    fleet.heal();
    fleet.cut(&BTreeSet::from([0]));
    fleet.run(PROMISED)?;
    let position = |id| fleet.audit().entry_of(id).map(|entry| entry.position);
    let at = Vec::from_iter(backlog.iter().filter_map(position));
    let overtaken = |own: usize| at[own..].iter().filter(|&&later| later < at[own]).count();
    let most = (0..at.len()).map(overtaken).max().unwrap();
    println!("{} are ordered, and one was overtaken by {most}", at.len());
    assert!(at.len() > 900 && most < 200, "of {}, one was overtaken by {most}", at.len());
    Ok(())
}

/// Every author must send each proposal to every other member, on a vessel's uplink.
#[test]
#[should_panic(expected = "are still pending")] // Open: returns-18
fn known_bug_full_backlogs_on_narrow_uplinks_take_over_two_minutes_to_be_final() {
    let mut fleet =
        settled(7, Profile { platform: Profile::GEO.vessel, ..Profile::GEO }, 1).unwrap();
    for host in 0..5 {
        fleet.cut(&BTreeSet::from([host]));
    }
    for (number, host) in (0..5000).zip((0..5).cycle()) {
        let (turbine, reason) = (format!("B{number}"), Some("?".repeat(500)));
        let request = Request { reason, ..Request::by("crew", Decision::Lockout { turbine }) };
        fleet.propose(host, request).unwrap().unwrap();
    }
    fleet.run(seconds(40)).unwrap();
    fleet.heal();
    fleet.run(PROMISED).unwrap();
    let pending = 5000 - fleet.audit().position();
    assert!(pending == 0, "{pending} are still pending");
}

/// Its author has written some 1.4 MB, and goes on.
#[test]
fn an_empty_disk_on_a_lossy_double_hop_has_a_busy_authors_state_within_two_minutes() -> Outcome {
    let mut fleet = settled(4, Profile { loss: 0.02, ..Profile::GEO2 }, 1)?;
    fleet.hosts[1].corrupt(Character::UpdateFlood);
    fleet.run(seconds(240))?;
    let cells = |fleet: &Fleet, host: usize| fleet.hosts[host].replica().unwrap().view().cells();
    let due = cells(&fleet, 2);
    fleet.replace_disk(0, Backup::default());
    fleet.start(0);
    fleet.run(PROMISED)?;
    assert!(cells(&fleet, 0) >= due, "it has {} of {due}", cells(&fleet, 0));
    Ok(())
}

/// The fleet has 10 MB of observed state and 4 MB of order, and takes 5,000 updates a second.
#[test]
fn a_node_with_much_of_everything_to_fetch_stays_within_its_budget_of_traffic() -> Outcome {
    let (mut fleet, mut rng) = (settled(7, Profile::GEO, 1)?, ChaCha8Rng::seed_from_u64(0));
    let mut noise = |bytes| String::from_iter((0..bytes).map(|_| rng.random_range('#'..'~')));
    for step in 0..40 {
        for host in 1..7 {
            let name = fleet.genesis.members[host].name.clone();
            let set = |key| Update {
                key: format!("{name}/{step}/{key}"),
                action: Action::Set(Value::Text(noise(200))),
            };
            assert!(fleet.write_uncounted(host, &Vec::from_iter((0..200).map(set))));
            for number in 0..25 {
                let decision = Decision::Lockout { turbine: format!("B{step}x{host}x{number}") };
                let request = Request { reason: Some(noise(500)), ..Request::by("crew", decision) };
                fleet.propose(host, request).unwrap().unwrap();
            }
        }
        fleet.run(seconds(4))?;
    }
    fleet.settle(PROMISED * 2)?;
    fleet.replace_disk(0, Backup::default());
    fleet.start(0);
    let (mut crews, mut plants) = (Crews::new(200, 960, 1), Plants::new(7, 1));
    plants.updates_per_second = 5000.0;
    let mut taken = Vec::new();
    for _ in 0..60 {
        work(&mut fleet, &mut crews, &mut plants)?;
        taken.push(fleet.hosts[0].traffic().1.bytes);
    }
    let busiest = taken.windows(31).map(|it| (it[30] - it[0]) * 8 / 30_000).max().unwrap();
    println!("its busiest half minute took {busiest} kbit/s");
    assert!(busiest <= 1700, "its busiest half minute took {busiest} kbit/s");
    Ok(())
}

/// Every flush takes eight seconds, and so does every round. Nobody is cut off, or behind. But no
/// evidence comes under a head before it has lapsed.
fn slow_finality() -> Result<[usize; 3], Violation> {
    let (mut fleet, mut crews) = (settled(7, Profile::GEO, 1)?, Crews::new(60, 40, 1));
    fleet.hosts.iter_mut().for_each(|host| host.disk_lag = seconds(8));
    crews.work(&mut fleet, seconds(90))?;
    let (position, mut states, mut worst) = (fleet.audit().position(), [0; 3], Duration::ZERO);
    for _ in 0..180 {
        crews.work(&mut fleet, seconds(1))?;
        for host in 0..7 {
            states[status(&fleet, host).state as usize] += 1;
            worst = worst.max(lag(&fleet, host));
        }
    }
    assert!(fleet.audit().position() > position + 100 && worst < seconds(10));
    Ok(states)
}

#[test]
fn nodes_that_hear_everyone_do_not_say_isolated_though_finality_is_slow() -> Outcome {
    let [.., isolated] = slow_finality()?;
    assert_eq!(isolated, 0);
    Ok(())
}

#[test]
fn nodes_that_hold_the_whole_order_are_live_though_finality_is_slow() {
    let [catching_up, live, isolated] = slow_finality().unwrap();
    assert!(live > catching_up + isolated, "they said live {live} times");
}

/// One comes back from a cut, one on its own disk and one on an empty one.
#[test]
fn nodes_that_return_while_rounds_are_slow_are_live_and_vote_within_two_minutes() -> Outcome {
    [6, 8, 10].into_par_iter().try_for_each(|round_s| {
        let (mut fleet, mut crews) = (settled(13, Profile::GEO, 1)?, Crews::new(60, 40, 1));
        fleet.hosts.iter_mut().for_each(|host| host.disk_lag = seconds(round_s));
        crews.work(&mut fleet, seconds(30))?;
        fleet.cut(&BTreeSet::from([0]));
        fleet.hosts[1].crash();
        fleet.replace_disk(2, Backup::default());
        crews.work(&mut fleet, seconds(60))?;
        fleet.heal();
        (1..3).for_each(|host| fleet.start(host));
        let (mut away, due) = (Vec::from_iter(0..3), fleet.now() + PROMISED);
        while !away.is_empty() {
            assert!(fleet.now() < due, "{away:?} are not back, with rounds of {round_s} s");
            crews.work(&mut fleet, seconds(1))?;
            away.retain(|&host| {
                let Status { state, voting, .. } = status(&fleet, host);
                state != State::Live || !voting
            });
        }
        println!("rounds of {round_s} s: {:.0?} to spare", due - fleet.now());
        crews.work(&mut fleet, seconds(60))
    })
}

/// Evidence lapses in less than two such rounds, so it takes echoes.
#[test]
fn a_node_that_returns_while_rounds_take_a_quarter_of_a_minute_is_live_within_two() {
    let (mut fleet, mut crews) = (settled(7, Profile::GEO, 1).unwrap(), Crews::new(60, 40, 1));
    fleet.hosts.iter_mut().for_each(|host| host.disk_lag = seconds(15));
    fleet.cut(&BTreeSet::from([0]));
    crews.work(&mut fleet, seconds(60)).unwrap();
    fleet.heal();
    let due = fleet.now() + PROMISED;
    while status(&fleet, 0).state != State::Live {
        assert!(fleet.now() < due, "it has not been live, and is {:.0?} behind", lag(&fleet, 0));
        crews.work(&mut fleet, seconds(1)).unwrap();
    }
}

/// A certificate comes every twelve rounds, and those of a large fleet slow down in trouble.
#[test]
fn a_follower_keeps_its_minute_though_rounds_take_six_seconds() {
    let (mut fleet, vessel) = (settled(16, Profile::GEO, 1).unwrap(), 15);
    let mut crews = Crews::new(200, 40, 1);
    fleet.hosts[vessel].crash();
    fleet.hosts[vessel].set_capacity(Capacity { up_bits_s: 32_000, down_bits_s: 48_000 });
    crews.work(&mut fleet, seconds(20)).unwrap();
    fleet.start(vessel);
    crews.work(&mut fleet, seconds(40)).unwrap();
    assert!(lag(&fleet, vessel) < seconds(30));
    fleet.hosts[..vessel].iter_mut().for_each(|host| host.disk_lag = seconds(6));
    for _ in 0..200 {
        crews.work(&mut fleet, seconds(1)).unwrap();
        assert!(lag(&fleet, vessel) <= seconds(60), "the follower is over a minute behind");
    }
}

/// At 480 members the readings are shorter, and there are more of them.
fn burst_beside_a_thin_link() -> (Fleet, usize) {
    let (mut fleet, vessel) = (settled(4, Profile::GEO, 1).unwrap(), 3);
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    fleet.hosts[vessel].crash();
    fleet.hosts[vessel].set_capacity(Capacity { up_bits_s: 64_000, down_bits_s: 128_000 });
    fleet.start(vessel);
    for (step, host) in (0..120).zip((0..vessel).cycle()) {
        let name = fleet.genesis.members[host].name.clone();
        let set = |key| {
            let noise = String::from_iter((0..200).map(|_| rng.random_range('#'..'~')));
            Update { key: format!("{name}/{step}/{key}"), action: Action::Set(Value::Text(noise)) }
        };
        assert!(fleet.write_uncounted(host, &Vec::from_iter((0..200).map(set))));
        fleet.run(Duration::from_millis(250)).unwrap();
    }
    (fleet, vessel)
}

#[test]
#[should_panic(expected = "five minutes after the last write")] // Open: returns-23
fn known_bug_a_thin_links_observed_state_still_differs_five_minutes_after_the_last_write() {
    let (mut fleet, vessel) = burst_beside_a_thin_link();
    fleet.run(seconds(300)).unwrap();
    let [all, held] = [0, vessel].map(|host| fleet.hosts[host].replica().unwrap().view().cells());
    assert!(held == all, "it has {held} of {all}, five minutes after the last write");
}

/// The values alone are all that 128 kbit/s carry in five minutes, and fetching has half of a link.
#[test]
fn a_thin_link_says_that_it_is_behind_until_it_agrees_at_the_pace_of_its_share() {
    let (mut fleet, vessel) = burst_beside_a_thin_link();
    for _ in 0..720 / 5 {
        fleet.run(seconds(5)).unwrap();
        let [wide, thin] = [0, vessel].map(|host| fleet.hosts[host].replica().unwrap());
        if thin.view().digest() == wide.view().digest() {
            return;
        }
        assert!(thin.progress().authors_behind > 0, "it lacks updates, and does not say so");
    }
    panic!("it has {} keys", fleet.hosts[vessel].replica().unwrap().view().cells());
}

/// The longest, in seconds, that a faded node's saved update stays on its disk alone.
fn time_on_one_disk(seed: u64) -> Result<u64, Violation> {
    let members = 32;
    let mut fleet = settled(members, Profile::GEO, seed)?;
    let (mut crews, mut plants) = (Crews::new(200, 960, 1), Plants::new(members, 1));
    plants.updates_per_second = 10.0 * members as f64;
    let wet = (0..members).choose_multiple(&mut ChaCha8Rng::seed_from_u64(seed), members / 3);
    (0..10).try_for_each(|_| work(&mut fleet, &mut crews, &mut plants))?;
    // Decisions fill so narrow a link, as those of 480 members do one of 400 kbit/s.
    let rain = Weather { kbit: Some([40, 90]), jitter_ms: 16, reorder: 0.1, ..Weather::CLEAR };
    fleet.fade(wet.iter().copied(), rain);
    let (mut alone, mut longest) = (Vec::new(), 0);
    for second in 0..70 {
        for &host in &wet {
            let key = format!("{}/second/{second}", fleet.genesis.members[host].name);
            let update = Update { key: key.clone(), action: Action::Add(1) };
            assert!(fleet.write_uncounted(host, &[update]));
            alone.push((host, key, second));
        }
        work(&mut fleet, &mut crews, &mut plants)?;
        let views = Vec::from_iter(fleet.hosts.iter().map(|it| it.replica().unwrap().view()));
        alone.retain(|(host, key, _)| {
            (0..members).all(|other| other == *host || views[other].get(key).is_none())
        });
        longest = alone.iter().map(|it| second + 1 - it.2).fold(longest, u64::max);
    }
    Ok(longest)
}

/// Any change of traffic moves one seed's figure by ten seconds or more, so few seeds show little.
static TIMES_ON_ONE_DISK: LazyLock<Vec<u64>> = LazyLock::new(|| {
    // Not on rayon's threads, which would take up other tests' work while these wait.
    let seeds = |first: u64| (first..=12).step_by(4).map(|seed| time_on_one_disk(seed).unwrap());
    std::thread::scope(|scope| {
        let parts = [1, 2, 3, 4].map(|first| scope.spawn(move || Vec::from_iter(seeds(first))));
        parts.into_iter().flat_map(|part| part.join().unwrap()).collect()
    })
});

#[test]
fn a_saved_update_reaches_a_second_disk_in_half_a_minute_though_decisions_fill_the_link() {
    let times = &*TIMES_ON_ONE_DISK;
    assert!(times.iter().all(|&it| it <= 30), "one was on its author's disk alone: {times:?} s");
}

#[test]
fn the_slowest_saved_update_of_a_fade_does_so_on_average() {
    let times = &*TIMES_ON_ONE_DISK;
    assert!(times.iter().sum::<u64>() <= 30 * times.len() as u64, "{times:?} s");
}
