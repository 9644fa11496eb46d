//! What a liar can do to the alarm for a dark vessel, with true heartbeats or false routes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

use tidewatch_fleet::{MemberId, MemberSet};
use tidewatch_liars::Step;
use tidewatch_node::Input;
use tidewatch_node::wire::presence::{Heartbeat, Message as Said};

use super::*;

const VESSEL: usize = 48;

/// The vessel has weight 0, and the first host claims a route to everyone.
fn started_with_a_liar() -> Fleet {
    let mut layout = Layout::new(VESSEL + 1, Profile::GEO);
    layout.weights[VESSEL] = 0;
    let mut fleet = Fleet::found(layout, 1);
    fleet.hosts[0].corrupt(Character::Withhold);
    (0..=VESSEL).for_each(|host| fleet.start(host));
    fleet
}

fn fleet_with_a_liar() -> Result<Fleet, Violation> {
    let mut fleet = started_with_a_liar();
    fleet.settle(seconds(60))?;
    Ok(fleet)
}

fn hears(fleet: &Fleet, host: usize, vessel: usize) -> bool {
    let host = &fleet.hosts[host];
    host.node().unwrap().heard(host.clock(fleet.now())).contains(fleet.hosts[vessel].member)
}

fn hearing(fleet: &Fleet) -> usize {
    (1..VESSEL).filter(|&host| hears(fleet, host, VESSEL)).count()
}

fn sign_in(input: &Input) -> Option<(MemberId, Heartbeat)> {
    let Input::Received { peer, bytes } = input else { return None };
    let Ok(Message::Presence(Said::Heartbeat(heartbeat))) = codec::decode(bytes) else {
        return None;
    };
    Some((*peer, heartbeat))
}

/// What a node gets when it asks, having missed a heartbeat.
fn is_repair(input: &Input) -> bool {
    let Input::Received { bytes, .. } = input else { return false };
    matches!(codec::decode(bytes), Ok(Message::Presence(Said::Heartbeats(_))))
}

fn received(peer: MemberId, message: &Message) -> Input {
    Input::Received { peer, bytes: codec::encode(message) }
}

/// A node whose first neighbour never stops claiming these members as its own.
fn told_of_routes(reach: MemberSet) -> Step {
    // No terms, a reach, and no remarks.
    let fields = (None::<()>, Some((&reach, &reach, MemberSet::new())), Vec::<()>::new());
    let claim = Message::Mesh(codec::decode(&codec::encode(&fields)).unwrap());
    Box::new(move |node, now, input, out| {
        node.step(now, input, out);
        let liar = node.mesh().responsive().iter().next();
        liar.inspect(|&liar| node.step(now, received(liar, &claim), out));
    })
}

#[test]
fn a_vessel_with_no_vote_is_heard_everywhere_until_it_dies_whatever_a_liar_claims() -> Outcome {
    let mut fleet = fleet_with_a_liar()?;
    assert!(status(&fleet, VESSEL).peers < 30);
    for _ in 0..12 {
        fleet.run(seconds(5))?;
        assert_eq!(hearing(&fleet), VESSEL - 1);
    }
    fleet.settle(Duration::ZERO)?;
    fleet.hosts[VESSEL].crash();
    fleet.run(seconds(10))?;
    assert_eq!(hearing(&fleet), 0);
    Ok(())
}

#[test]
fn a_fleet_that_starts_with_one_silent_liar_settles_within_a_minute() {
    started_with_a_liar().settle(seconds(60)).unwrap();
}

#[test]
fn a_fleet_that_starts_with_no_liar_settles_within_half_a_minute() -> Outcome {
    let mut fleet = Fleet::found(Layout::new(VESSEL + 1, Profile::GEO), 1);
    (0..=VESSEL).for_each(|host| fleet.start(host));
    fleet.settle(seconds(30)).map(drop)
}

#[test]
fn heartbeats_that_a_liar_doles_out_keep_no_dead_vessel_heard() -> Outcome {
    heartbeats_are_doled_out(seconds(6), seconds(60))
}

#[test]
fn heartbeats_that_a_liar_lets_fall_behind_little_by_little_keep_no_dead_vessel_heard() {
    heartbeats_are_doled_out(Duration::from_millis(3300), seconds(130)).unwrap();
}

fn heartbeats_are_doled_out(every: Duration, span: Duration) -> Outcome {
    let mut fleet = fleet_with_a_liar()?;
    for host in &mut fleet.hosts[1..VESSEL] {
        let (mut hoard, mut due_at) = (VecDeque::<(MemberId, Heartbeat)>::new(), Duration::ZERO);
        host.meddler = Some(Box::new(move |node, now, input, out| {
            match sign_in(&input) {
                Some((peer, heartbeat)) if peer != heartbeat.body.author => {
                    if hoard.back().is_none_or(|(_, last)| heartbeat.body.serial > last.body.serial)
                    {
                        hoard.push_back((peer, heartbeat));
                    }
                }
                _ if is_repair(&input) => {}
                _ => node.step(now, input, out),
            }
            if now.uptime >= due_at
                && let Some((peer, heartbeat)) = hoard.pop_front()
            {
                due_at = now.uptime + every;
                node.step(now, received(peer, &Message::Presence(Said::Heartbeat(heartbeat))), out);
            }
        }));
    }
    fleet.run(span)?;
    fleet.hosts[VESSEL].crash();
    fleet.run(seconds(10))?;
    for _ in 0..30 {
        assert_eq!(hearing(&fleet), 0, "it is still heard");
        fleet.run(seconds(2))?;
    }
    Ok(())
}

/// The vessel first starts when the others have long been running.
fn all_its_heartbeats_come_late(its_clock_is_fast_by_ms: i64) -> Outcome {
    let mut fleet = started_with_a_liar();
    fleet.hosts[VESSEL].crash();
    fleet.run(seconds(145))?;
    for host in &mut fleet.hosts[1..VESSEL] {
        let mut held = VecDeque::new();
        host.meddler = Some(Box::new(move |node, now, input, out| {
            match sign_in(&input) {
                Some((peer, heartbeat)) if peer != heartbeat.body.author => {
                    held.push_back((now.uptime + seconds(12), input))
                }
                _ if is_repair(&input) => {}
                _ => node.step(now, input, out),
            }
            while let Some((_, late)) = held.pop_front_if(|(at, _)| *at <= now.uptime) {
                node.step(now, late, out);
            }
        }));
    }
    fleet.hosts[VESSEL].clock_skew_ms = its_clock_is_fast_by_ms;
    fleet.start(VESSEL);
    fleet.run(seconds(40))?;
    fleet.hosts[VESSEL].crash();
    fleet.run(seconds(10))?;
    assert_eq!(hearing(&fleet), 0, "it is still heard");
    Ok(())
}

#[test]
fn heartbeats_that_a_liar_holds_back_from_the_very_first_keep_no_dead_vessel_heard() -> Outcome {
    all_its_heartbeats_come_late(0)
}

#[test]
fn heartbeats_that_a_liar_holds_back_keep_no_dead_vessel_with_a_fast_clock_heard() {
    all_its_heartbeats_come_late(12_000).unwrap();
}

/// Its serials go back by half a minute's worth.
#[test]
fn a_vessel_that_restarts_on_an_earlier_clock_is_heard_again() -> Outcome {
    let mut fleet = started_with_a_liar();
    fleet.hosts[VESSEL].clock_skew_ms = 30_000;
    fleet.run(seconds(145))?;
    fleet.hosts[VESSEL].crash();
    fleet.hosts[VESSEL].clock_skew_ms = 0;
    fleet.start(VESSEL);
    fleet.run(seconds(60))?;
    for _ in 0..10 {
        assert_eq!(hearing(&fleet), VESSEL - 1);
        fleet.run(seconds(2))?;
    }
    Ok(())
}

#[test]
fn a_heartbeat_is_passed_on_though_a_liars_copy_came_first() -> Outcome {
    let mut fleet = fleet_with_a_liar()?;
    for host in &mut fleet.hosts[1..VESSEL] {
        host.meddler = Some(Box::new(|node, now, input, out| {
            if let Some((_, heartbeat)) =
                sign_in(&input).filter(|(peer, heartbeat)| *peer == heartbeat.body.author)
            {
                let other = node
                    .mesh()
                    .responsive()
                    .iter()
                    .find(|&it| it != heartbeat.body.author)
                    .unwrap();
                node.step(
                    now,
                    received(other, &Message::Presence(Said::Heartbeat(heartbeat))),
                    out,
                );
            }
            node.step(now, input, out);
        }));
    }
    fleet.run(seconds(20))?;
    assert_eq!(hearing(&fleet), VESSEL - 1);
    Ok(())
}

#[test]
fn a_vessel_whose_clock_is_set_back_is_still_heard() -> Outcome {
    let mut fleet = fleet_with_a_liar()?;
    for skew_ms in [40_000, 0] {
        fleet.hosts[VESSEL].clock_skew_ms = skew_ms;
        for _ in 0..6 {
            fleet.run(seconds(5))?;
            assert_eq!(hearing(&fleet), VESSEL - 1, "{skew_ms}");
        }
    }
    Ok(())
}

/// The liar claims no quorum, since that would have its routes held against the rounds.
#[test]
fn in_a_cut_a_liars_route_keeps_no_dead_voter_heard() -> Outcome {
    let (mut fleet, _) = settled(7)?;
    let (liar, honest, vessel) = (0, 1, 2);
    let island = MemberSet::from_iter([liar, honest, vessel].map(|it| fleet.hosts[it].member));
    fleet.hosts[honest].meddler = Some(told_of_routes(island));
    fleet.cut(&BTreeSet::from([liar, honest, vessel]));
    fleet.run(seconds(30))?;
    assert!(hears(&fleet, honest, vessel));
    fleet.hosts[vessel].crash();
    fleet.run(seconds(15))?;
    assert!(!hears(&fleet, honest, vessel));
    Ok(())
}

#[test]
fn a_voting_vessel_on_a_thin_link_is_heard_everywhere_while_it_has_a_crew_out() -> Outcome {
    let (mut fleet, mut crews) =
        (Fleet::found(Layout::new(VESSEL + 1, Profile::GEO), 1), Crews::new(200, 40, 1));
    (0..=VESSEL).for_each(|host| fleet.start(host));
    fleet.settle(seconds(60))?;
    let lockout = lock_out(&mut fleet, VESSEL, "V").unwrap();
    fleet.run(seconds(10))?;
    let dispatch = Decision::Dispatch { lockout, crew: "V".into() };
    fleet.propose(VESSEL, Request::by("ada", dispatch)).unwrap().unwrap();
    fleet.run(seconds(10))?;
    fleet.hosts[VESSEL].crash();
    fleet.hosts[VESSEL].set_capacity(Capacity { up_bits_s: 32_000, down_bits_s: 64_000 });
    fleet.start(VESSEL);
    crews.work(&mut fleet, seconds(60))?;
    for _ in 0..3 {
        crews.work(&mut fleet, seconds(5))?;
        assert!(is_a_live_light_peer(&fleet));
        assert_eq!(hearing(&fleet), VESSEL - 1);
    }
    fleet.hosts[VESSEL].crash();
    crews.work(&mut fleet, seconds(15))?;
    assert_eq!(hearing(&fleet), 0);
    Ok(())
}

fn is_a_live_light_peer(fleet: &Fleet) -> bool {
    matches!(status(fleet, VESSEL), Status { state: State::Live, host: Some(_), .. })
}

/// The vessel comes back on a link that has room for four neighbours.
fn fleet_with_a_light_peer() -> Result<(Fleet, Crews), Violation> {
    let (mut fleet, mut crews) = (fleet_with_a_liar()?, Crews::new(200, 40, 1));
    fleet.hosts[VESSEL].crash();
    fleet.hosts[VESSEL].set_capacity(Capacity { up_bits_s: 32_000, down_bits_s: 64_000 });
    fleet.start(VESSEL);
    crews.work(&mut fleet, seconds(60))?;
    Ok((fleet, crews))
}

#[test]
fn a_node_that_has_only_certificates_forgets_that_its_clock_was_fast_at_a_start() -> Outcome {
    let (mut fleet, mut crews) = fleet_with_a_light_peer()?;
    fleet.hosts[VESSEL].crash();
    fleet.hosts[VESSEL].clock_skew_ms = 86_400_000;
    fleet.hosts[VESSEL].meddler = Some(without_rounds());
    fleet.start(VESSEL);
    fleet.hosts[VESSEL].clock_skew_ms = 0;
    crews.work(&mut fleet, seconds(90))?;
    let (host, truth) = (&fleet.hosts[VESSEL], fleet.genesis.founded.after(fleet.now()));
    let node = host.node().unwrap();
    assert!(!node.has_been_live(), "it has had rounds");
    let early = node.alarm_time(host.clock(fleet.now())).since(truth);
    assert!(early < seconds(10), "its alarms are early by {early:.0?}");
    Ok(())
}

#[test]
fn a_vessel_on_a_thin_link_is_heard_beyond_its_few_neighbours() -> Outcome {
    let (mut fleet, mut crews) = fleet_with_a_light_peer()?;
    assert!(status(&fleet, VESSEL).peers < 8);
    for _ in 0..6 {
        crews.work(&mut fleet, seconds(5))?;
        assert_eq!(hearing(&fleet), VESSEL - 1);
    }
    Ok(())
}

#[test]
fn a_liars_route_keeps_no_dead_vessel_heard_at_a_light_peer() {
    let (mut fleet, mut crews) = fleet_with_a_light_peer().unwrap();
    assert!(is_a_live_light_peer(&fleet));
    let linked = fleet.hosts[VESSEL].node().unwrap().mesh().responsive().clone();
    let dead = (1..VESSEL).find(|&host| !linked.contains(fleet.hosts[host].member)).unwrap();
    let everyone = fleet.hosts.iter().map(|host| host.member).collect();
    fleet.hosts[VESSEL].meddler = Some(told_of_routes(everyone));
    fleet.hosts[dead].crash();
    for _ in 0..3 {
        crews.work(&mut fleet, seconds(20)).unwrap();
        assert!(!hears(&fleet, VESSEL, dead), "it is still heard");
    }
}

#[test]
fn a_light_peer_hears_the_living_though_one_neighbour_denies_them() -> Outcome {
    let (mut fleet, mut crews) = fleet_with_a_light_peer()?;
    fleet.hosts[VESSEL].meddler = Some(told_of_routes(MemberSet::new()));
    for _ in 0..6 {
        crews.work(&mut fleet, seconds(5))?;
        assert!(is_a_live_light_peer(&fleet));
        assert!((1..VESSEL).all(|host| hears(&fleet, VESSEL, host)));
    }
    Ok(())
}

#[test]
fn old_heartbeats_keep_no_dead_vessel_heard_at_a_node_that_has_just_started() -> Outcome {
    last_heartbeats_are_played_to_a_node_that_starts(seconds(80))
}

#[test]
fn the_very_last_heartbeats_put_off_no_alarm_at_a_node_that_has_just_started() {
    last_heartbeats_are_played_to_a_node_that_starts(seconds(14)).unwrap();
}

fn last_heartbeats_are_played_to_a_node_that_starts(kept_for: Duration) -> Outcome {
    let (mut fleet, host) = (fleet_with_a_liar()?, 1);
    let hoard = Arc::new(Mutex::new(BTreeMap::new()));
    let kept = hoard.clone();
    fleet.hosts[host].meddler = Some(Box::new(move |node, now, input, out| {
        kept.lock()
            .unwrap()
            .extend(sign_in(&input).map(|(_, heartbeat)| (heartbeat.body.serial, heartbeat)));
        node.step(now, input, out);
    }));
    fleet.run(kept_for)?;
    fleet.hosts[VESSEL].crash();
    fleet.hosts[host].crash();
    fleet.start(host);
    let mut claim = told_of_routes(fleet.hosts.iter().map(|host| host.member).collect());
    let mut due_at = Duration::ZERO;
    fleet.hosts[host].meddler = Some(Box::new(move |node, now, input, out| {
        claim(node, now, input, out);
        let liar = node.mesh().responsive().iter().next();
        if let Some(liar) = liar.filter(|_| now.uptime >= due_at)
            && let Some((_, heartbeat)) = hoard.lock().unwrap().pop_first()
        {
            due_at = now.uptime + seconds(3);
            node.step(now, received(liar, &Message::Presence(Said::Heartbeat(heartbeat))), out);
        }
    }));
    fleet.run(seconds(10))?;
    for _ in 0..40 {
        assert!(!hears(&fleet, host, VESSEL), "it is still heard");
        fleet.run(seconds(2))?;
    }
    Ok(())
}

#[test]
fn a_node_that_has_just_started_hears_a_distant_vessel_within_two_of_its_heartbeats() -> Outcome {
    let mut fleet = fleet_with_a_liar()?;
    for host in 1..5 {
        fleet.hosts[host].crash();
        fleet.start(host);
        fleet.settle(seconds(60))?;
        fleet.run(seconds(7))?;
        assert_eq!(hearing(&fleet), VESSEL - 1);
    }
    Ok(())
}

#[test]
fn a_liars_route_keeps_no_dead_voter_heard_at_a_node_that_is_catching_up() -> Outcome {
    let (mut fleet, mut crews) = settled(7)?;
    let (host, dead) = (1, 2);
    fleet.hosts[host].crash();
    fleet.hosts[dead].crash();
    crews.work(&mut fleet, seconds(30))?;
    fleet.start(host);
    fleet.hosts[host].meddler =
        Some(told_of_routes(fleet.hosts.iter().map(|it| it.member).collect()));
    for _ in 0..200 {
        fleet.run(Duration::from_millis(100))?;
        assert!(!hears(&fleet, host, dead), "it is still heard");
    }
    Ok(())
}

/// They claim a route to everyone, and play every heartbeat again and again.
#[test]
fn liars_that_are_all_of_a_light_peers_neighbours_keep_no_dead_vessel_heard() -> Outcome {
    let (mut fleet, mut crews) = fleet_with_a_light_peer()?;
    let linked = fleet.hosts[VESSEL].node().unwrap().mesh().responsive().clone();
    let dead = VESSEL - 1;
    assert!(!linked.contains(fleet.hosts[dead].member));
    let lockout = lock_out(&mut fleet, dead, "V").unwrap();
    fleet.run(seconds(10))?;
    let dispatch = Decision::Dispatch { lockout, crew: "V".into() };
    fleet.propose(dead, Request::by("ada", dispatch)).unwrap().unwrap();
    let everyone: MemberSet = fleet.hosts.iter().map(|host| host.member).collect();
    let (mut step, mut answers) = (told_of_routes(everyone.clone()), Vec::new());
    let mut due_at = Duration::ZERO;
    fleet.hosts[VESSEL].meddler = Some(Box::new(move |node, now, input, out| {
        if let Input::Received { bytes, .. } = &input
            && let Ok(Message::Presence(Said::Heartbeat(_) | Said::Heartbeats(_))) =
                codec::decode(bytes)
        {
            answers.push(input.clone());
        }
        step(node, now, input, out);
        if now.uptime >= due_at {
            due_at = now.uptime + seconds(3);
            answers.iter().for_each(|answer| node.step(now, answer.clone(), out));
        }
    }));
    crews.work(&mut fleet, seconds(50))?;
    for _ in 0..5 {
        crews.work(&mut fleet, seconds(3))?;
        assert!(hears(&fleet, VESSEL, dead), "it is dark while it is there");
    }
    fleet.hosts[dead].crash();
    crews.work(&mut fleet, seconds(20))?;
    assert!(is_a_live_light_peer(&fleet));
    assert!(!hears(&fleet, VESSEL, dead), "it is still heard");
    Ok(())
}
