//! A platform's heartbeats reach every connected node, whatever the routes and roles between them.

use tidewatch_node::Input;
use tidewatch_node::presence::{Listened, Report};
use tidewatch_node::wire::Unrouted;
use tidewatch_sim::PROMISED;

use super::*;

const PLATFORM: usize = 0;

/// A crew on a turbine that has had no isolation report yet.
fn at_work(members: usize, light_peers: &[usize]) -> Result<(Fleet, Hash), Violation> {
    let (worksites, layout) = (vec![Worksite::of(PLATFORM)], Layout::new(members, Profile::LEO));
    let mut fleet = Fleet::found(Layout { vessels: 0, worksites, ..layout }, 1);
    light_peers.iter().for_each(|&host| fleet.hosts[host].paths.is_metered = true);
    (0..members).for_each(|host| fleet.start(host));
    fleet.settle(PROMISED)?;
    let lockout = supervise(&mut fleet, PLATFORM, Decision::Lockout { turbine: "W0".into() });
    fleet.run(seconds(10))?;
    decide(&mut fleet, Decision::Dispatch { lockout, crew: "W0".into() })?;
    Ok((fleet, lockout))
}

fn decide(fleet: &mut Fleet, decision: Decision) -> Outcome {
    supervise(fleet, PLATFORM, decision);
    fleet.run(seconds(1))?;
    fleet.settle(PROMISED).map(drop)
}

fn chain(fleet: &mut Fleet, hosts: impl IntoIterator<Item = usize>) {
    fleet.keep_only(Vec::from_iter(hosts).windows(2).map(|it| (it[0], it[1])));
}

fn believers(fleet: &Fleet) -> Vec<usize> {
    let believes = |host: &usize| {
        let now = fleet.hosts[*host].clock(fleet.now());
        let node = fleet.hosts[*host].node();
        node.is_some_and(|node| node.ledger().lockout_on("W0").is_some_and(node.boardable(now)))
    };
    (0..fleet.hosts.len()).filter(believes).collect()
}

fn all_keep_believing(fleet: &mut Fleet) -> Outcome {
    for _ in 0..120 {
        assert_eq!(believers(fleet), Vec::from_iter(0..fleet.hosts.len()), "{:?}", fleet.now());
        fleet.run(seconds(1))?;
    }
    Ok(())
}

fn bridge_comes_and_dies(fleet: &mut Fleet) -> Outcome {
    for _ in 0..6 {
        let clock = fleet.hosts[PLATFORM].clock(fleet.now());
        let turbines =
            vec![Listened { turbine: "W0".into(), connection: Some(7), ..Listened::default() }];
        let report = Report {
            bridge: "plant".into(),
            made_after: clock.uptime,
            turbines,
            ..Report::default()
        };
        fleet.hosts[PLATFORM].node_mut().unwrap().take_bridge_report(clock, report).unwrap();
        fleet.run(seconds(1))?;
    }
    Ok(())
}

/// Its own light peer, the far end of a chain, and those whom it reaches only by way of light
/// peers.
const CHAINS: [(&[usize], &[usize]); 3] = [
    (&[3, 0, 1, 2], &[3]),
    (&[0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11], &[]),
    (&[0, 4, 5, 1, 2, 3], &[4, 5]),
];

fn misses_a_dead_bridge((hosts, light_peers): (&[usize], &[usize])) -> Outcome {
    let (mut fleet, lockout) = at_work(hosts.len(), light_peers)?;
    decide(&mut fleet, Decision::Isolation { lockout, after: None, source: None })?;
    chain(&mut fleet, hosts.iter().copied());
    fleet.run(seconds(60))?;
    assert_eq!(believers(&fleet).len(), hosts.len());
    bridge_comes_and_dies(&mut fleet)?;
    fleet.run(seconds(30))?;
    assert_eq!(believers(&fleet), [0; 0]);
    Ok(())
}

fn believes_a_report((hosts, light_peers): (&[usize], &[usize])) -> Outcome {
    let (mut fleet, lockout) = at_work(hosts.len(), light_peers)?;
    chain(&mut fleet, hosts.iter().copied());
    fleet.run(seconds(60))?;
    decide(&mut fleet, Decision::Isolation { lockout, after: None, source: None })?;
    fleet.run(seconds(15))?;
    all_keep_believing(&mut fleet)
}

#[test]
fn a_platforms_own_light_peer_misses_its_dead_bridge() -> Outcome {
    misses_a_dead_bridge(CHAINS[0])
}

#[test]
fn the_end_of_a_chain_misses_a_dead_bridge() -> Outcome {
    misses_a_dead_bridge(CHAINS[1])
}

#[test]
fn a_dead_bridge_is_missed_beyond_light_peers() -> Outcome {
    misses_a_dead_bridge(CHAINS[2])
}

#[test]
fn a_platforms_own_light_peer_believes_its_report() -> Outcome {
    believes_a_report(CHAINS[0])
}

#[test]
fn the_end_of_a_chain_never_stops_believing_a_report() -> Outcome {
    believes_a_report(CHAINS[1])
}

#[test]
fn a_report_is_believed_beyond_light_peers() -> Outcome {
    believes_a_report(CHAINS[2])
}

#[test]
fn heartbeats_that_say_nothing_new_find_another_way() -> Outcome {
    let (mut fleet, lockout) = at_work(10, &[])?;
    decide(&mut fleet, Decision::Isolation { lockout, after: None, source: None })?;
    for step in [1, 3] {
        chain(&mut fleet, (0..10).map(|it| it * step % 10));
        fleet.run(seconds(120))?;
        all_keep_believing(&mut fleet)?;
    }
    Ok(())
}

#[test]
fn nobody_goes_on_offering_or_following_once_the_grid_is_back() -> Outcome {
    let (mut fleet, lockout) = at_work(8, &[7])?;
    decide(&mut fleet, Decision::Isolation { lockout, after: None, source: None })?;
    chain(&mut fleet, 0..8);
    fleet.run(seconds(60))?;
    fleet.heal();
    fleet.run(seconds(180))?;
    for host in &mut fleet.hosts {
        host.meddler = Some(Box::new(|node, now, input, out| {
            if let Input::Received { bytes, .. } = &input
                && let Ok(Message::Unrouted(Unrouted::Heartbeats(tip))) = codec::decode(bytes)
            {
                panic!("{tip:?}");
            }
            node.step(now, input, out);
        }));
    }
    all_keep_believing(&mut fleet)
}
