//! Lean members, which have all their rounds from one neighbour. All figures are simulated.
//!
//! `LIGHT_PEERS_MEMBERS=480` tells the stories that print figures at full size.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewatch_fleet::{Hash, codec};
use tidewatch_ledger::{Decision, Request};
use tidewatch_liars::Step;
use tidewatch_node::wire::Message;
use tidewatch_node::{Capacity, Effect, State, Status};
use tidewatch_sim::figures::spread;
use tidewatch_sim::{Crews, Fleet, Layout, PROMISED, Profile, Violation, Worksite};

type Outcome<T = ()> = Result<T, Violation>;

const THIN: Capacity = Capacity { up_bits_s: 32_000, down_bits_s: 64_000 };
const MOMENT: Duration = Duration::from_millis(100);

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn members() -> usize {
    std::env::var("LIGHT_PEERS_MEMBERS").map_or(48, |it| it.parse().expect("a number of members"))
}

/// Every vessel has this link, or else is frugal. Gives the vessels too.
fn with_light_peers(members: usize, link: Option<Capacity>) -> Outcome<(Fleet, Vec<usize>)> {
    with_light_peers_in(Layout::new(members, Profile::GEO), link)
}

fn with_light_peers_in(layout: Layout, link: Option<Capacity>) -> Outcome<(Fleet, Vec<usize>)> {
    let members = layout.weights.len();
    let vessels = Vec::from_iter(members - layout.vessels..members);
    let is_large = members > 100;
    let mut fleet =
        Fleet::found(Layout { parallel: is_large, watches_signatures: !is_large, ..layout }, 1);
    for host in 0..members {
        link.filter(|_| vessels.contains(&host)).inspect(|&it| fleet.hosts[host].set_capacity(it));
        fleet.start(host);
        fleet.hosts[host].node_mut().unwrap().set_frugal(link.is_none() && vessels.contains(&host));
    }
    fleet.settle(PROMISED)?;
    fleet.run(seconds(20))?;
    Ok((fleet, vessels))
}

fn status(fleet: &Fleet, host: usize) -> Status {
    fleet.hosts[host].status(fleet.now()).expect("the host is running")
}

fn lock_out(fleet: &mut Fleet, host: usize, turbine: &str) -> Hash {
    let answer = match fleet.genesis.inheritance {
        Some(_) => fleet.supervise(host, Decision::Lockout { turbine: turbine.into() }),
        None => fleet.lock_out(host, turbine),
    };
    answer.unwrap().unwrap()
}

/// Until its own host knows it to be final.
fn time_to_final(fleet: &mut Fleet, host: usize, turbine: &str) -> Outcome<Duration> {
    let (began, id) = (fleet.now(), lock_out(fleet, host, turbine));
    while fleet.audit().entry_of(&id).is_none_or(|it| it.position > status(fleet, host).position) {
        assert!(fleet.now() < began + PROMISED, "{turbine} is still pending");
        fleet.run(MOMENT)?;
    }
    Ok(fleet.now() - began)
}

/// The most that any of these hosts moves, both ways together, in kbit/s.
fn busiest(
    fleet: &mut Fleet,
    hosts: &[usize],
    work: impl FnOnce(&mut Fleet) -> Outcome,
) -> Outcome<u64> {
    let moved = |fleet: &Fleet| {
        let traffic = hosts.iter().map(|&it| fleet.hosts[it].traffic());
        Vec::from_iter(traffic.map(|(up, down)| up.bytes + down.bytes))
    };
    let (began, before) = (fleet.now(), moved(fleet));
    work(fleet)?;
    let most = moved(fleet).iter().zip(before).map(|(after, before)| after - before).max();
    Ok(most.unwrap() * 8 / (fleet.now() - began).as_millis() as u64)
}

/// Platforms ask for 200 lockouts a minute, and leave those of the vessels alone.
fn work(fleet: &mut Fleet, span: Duration) -> Outcome {
    (0..span.as_millis() / MOMENT.as_millis()).try_for_each(|_| {
        let moment = (fleet.now().as_millis() / MOMENT.as_millis()) as usize;
        if moment.is_multiple_of(3) {
            let number = if fleet.genesis.inheritance.is_some() { moment / 3 } else { moment };
            lock_out(fleet, moment * 7919 % (fleet.hosts.len() * 3 / 4), &format!("T{number}"));
        }
        fleet.run(MOMENT)
    })
}

/// A permit takes a proof made after it was asked for, a turbine that is safe to board, and a
/// certificate. Each vessel asks for one the moment that it knows its dispatch to be final.
#[test]
fn every_vessel_on_64_kbit_has_all_that_a_permit_takes_within_fifteen_seconds() -> Outcome {
    let layout = Layout::new(members(), Profile::GEO);
    let first = members() - layout.vessels;
    let site = |platform| Worksite { platform, vessel: Some(first + platform) };
    let (register, worksites) = (Some(900), (0..layout.vessels).map(site).collect());
    let (mut fleet, vessels) =
        with_light_peers_in(Layout { register, worksites, ..layout }, Some(THIN))?;
    let name = |vessel| Worksite::name(vessel - first);
    let lockouts = Vec::from_iter(vessels.iter().map(|&it| lock_out(&mut fleet, it, &name(it))));
    work(&mut fleet, seconds(20))?;
    for (platform, &lockout) in lockouts.iter().enumerate() {
        let word = Decision::Isolation { lockout, after: None, source: None };
        fleet.propose(platform, Request::by("ada", word)).unwrap().unwrap();
    }
    work(&mut fleet, seconds(20))?;

    let (began, mut waits, mut finals) = (fleet.now(), Vec::new(), Vec::new());
    let turns = (0..).map(|turn| began + seconds(30) * turn / vessels.len() as u32);
    let mut jobs =
        Vec::from_iter(vessels.iter().zip(lockouts).zip(turns).map(|it| (it, None, None)));
    while !jobs.is_empty() {
        assert!(fleet.now() < began + PROMISED, "{} have no permit", jobs.len());
        work(&mut fleet, MOMENT)?;
        jobs.retain_mut(|(((vessel, lockout), turn), dispatch, asked)| {
            let (vessel, now) = (**vessel, fleet.hosts[**vessel].clock(fleet.now()));
            if fleet.now() >= *turn && dispatch.is_none() {
                let decision = Decision::Dispatch { lockout: *lockout, crew: name(vessel) };
                *dispatch = fleet.supervise(vessel, decision).unwrap().ok();
            }
            let Status { position, certified_position, state, .. } = status(&fleet, vessel);
            assert_eq!(state, State::Live, "host {vessel}");
            let entry = dispatch.and_then(|id| Some(fleet.audit().entry_of(&id)?.position));
            let Some(at) = entry.filter(|&at| at <= position) else { return true };
            finals.extend(asked.is_none().then(|| fleet.now() - *turn));
            let (asked, node) =
                (*asked.get_or_insert(now.uptime), fleet.hosts[vessel].node_mut().unwrap());
            let has_all = node.await_proof(now, asked)
                && node.boardable(now)(node.ledger().lockout_on(&name(vessel)).unwrap())
                && certified_position >= at;
            waits.extend(has_all.then(|| now.uptime - asked));
            !has_all
        });
    }
    println!(
        "a dispatch took {}, and its permit {}",
        spread(finals.into_iter()),
        spread(waits.iter().copied())
    );
    assert!(waits.iter().all(|&it| it <= seconds(15)));
    Ok(())
}

#[test]
fn a_frugal_vessel_moves_under_30_kbit_in_an_idle_fleet_and_under_75_in_a_busy_one() -> Outcome {
    let (mut fleet, vessels) = with_light_peers(members(), None)?;
    let round = status(&fleet, 0).round;
    let idle = busiest(&mut fleet, &vessels, |fleet| {
        (0..60).try_for_each(|_| {
            assert!(vessels.iter().all(|&it| status(fleet, it).state == State::Live));
            fleet.run(seconds(1))
        })
    })?;
    let rounds = status(&fleet, 0).round - round;
    let mut crews = Crews::new(200, 960, 1);
    let busy = busiest(&mut fleet, &vessels, |fleet| crews.work(fleet, seconds(40)))?;
    println!("{idle} kbit/s when idle, with {rounds} rounds a minute, and {busy} when busy");
    assert!(idle < 30 && rounds <= 22 && busy < 75);
    Ok(())
}

/// They sign only in an idle fleet, and otherwise send nonces, which must not keep it from idling.
#[test]
fn a_fleet_with_frugal_vessels_comes_to_rest_after_its_work() -> Outcome {
    let (mut fleet, vessels) = with_light_peers(members(), None)?;
    work(&mut fleet, seconds(20))?;
    let mut rounds = Vec::new();
    for _ in 0..75 {
        fleet.run(seconds(1))?;
        assert!(vessels.iter().all(|&it| status(&fleet, it).state == State::Live));
        rounds.push(status(&fleet, 0).round);
    }
    assert!(rounds[74] - rounds[44] <= 11, "{rounds:?}");
    Ok(())
}

#[test]
fn a_lone_proposal_in_an_idle_fleet_is_no_slower_than_one_in_a_busy_fleet() -> Outcome {
    let (mut fleet, vessels) = with_light_peers(members(), None)?;
    for host in [1, vessels[0]] {
        let (mut lone, mut busy) = (Vec::new(), Vec::new());
        for turn in 0..4 {
            fleet.run(seconds(25) + MOMENT * 7 * turn)?;
            lone.push(time_to_final(&mut fleet, host, &format!("L{host}x{turn}"))?);
            lock_out(&mut fleet, 2, &format!("K{host}x{turn}"));
            fleet.run(seconds(1) + MOMENT * 2 * turn)?;
            busy.push(time_to_final(&mut fleet, host, &format!("B{host}x{turn}"))?);
        }
        println!("host {host}: {lone:.1?} alone, and {busy:.1?} in a busy fleet");
        assert!(lone.iter().sum::<Duration>() <= busy.iter().sum::<Duration>());
    }
    Ok(())
}

/// It sends its light peers so many of their rounds' messages in each second, and spreads nothing
/// of theirs.
fn grudging(per_second: u32) -> Step {
    let (mut held, mut next_at) = (std::collections::VecDeque::new(), Duration::ZERO);
    Box::new(move |node, now, input, out| {
        node.step(now, input, out);
        let is_for_a_light_peer = |it: &mut Effect| match it {
            Effect::Send { peer, bytes, .. } => match codec::decode(bytes) {
                Ok(Message::Summary(_) | Message::Mesh(_)) => false,
                Ok(Message::Carried(..) | Message::Entrusted(_) | Message::FreshnessNonce(_)) => {
                    true
                }
                _ => {
                    node.mesh().capacity(*peer).is_some_and(|it| it.down_bits_s <= THIN.down_bits_s)
                }
            },
            _ => false,
        };
        held.extend(out.extract_if(.., is_for_a_light_peer));
        if per_second > 0 && now.uptime >= next_at {
            next_at = now.uptime + seconds(1) / per_second;
            out.extend(held.pop_front());
        }
    })
}

#[test]
fn a_host_that_dies_withholds_or_dribbles_costs_its_light_peer_seconds() -> Outcome {
    for per_second in [None, Some(0), Some(4)] {
        let (mut fleet, vessels) = with_light_peers(32, Some(THIN))?;
        let (mut crews, vessel) = (Crews::new(200, 40, 1), vessels[0]);
        crews.work(&mut fleet, seconds(10))?;
        let host = status(&fleet, vessel).host.unwrap().index();
        match per_second {
            Some(per_second) => fleet.hosts[host].corrupt_with(grudging(per_second)),
            None => fleet.hosts[host].crash(),
        }
        let took = time_to_final(&mut fleet, vessel, "V")?;
        assert!(took < seconds(20), "{per_second:?}: {took:?}");
        for _ in 0..40 {
            crews.work(&mut fleet, seconds(1))?;
            assert_eq!(status(&fleet, vessel).state, State::Live, "{per_second:?}");
        }
        assert_ne!(status(&fleet, vessel).host.unwrap().index(), host);
    }
    Ok(())
}

#[test]
fn a_fleet_that_needs_its_light_peers_votes_goes_on_at_half_its_pace_or_better() -> Outcome {
    let (mut fleet, vessels) = with_light_peers(members(), Some(THIN))?;
    let (mut crews, members) = (Crews::new(200, 960, 1), fleet.hosts.len());
    let mut rounds = |fleet: &mut Fleet| {
        crews.work(fleet, seconds(20))?;
        let round = status(fleet, 1).round;
        crews.work(fleet, seconds(30)).map(|()| status(fleet, 1).round - round)
    };
    let whole = rounds(&mut fleet)?;
    // The platforms that are left are half of the vessels short of a quorum.
    let (dark, platforms) = ((members - 1) / 3 - vessels.len() / 2, members - vessels.len());
    let dark = BTreeSet::from_iter((0..dark).map(|it| it * platforms / dark));
    dark.iter().for_each(|&host| fleet.hosts[host].crash());
    let short = rounds(&mut fleet)?;
    println!("{whole} rounds in half a minute, and then {short}");
    assert!(short * 2 >= whole);
    Ok(())
}
