//! A platform's heartbeats in a fleet that is too large to be linked all to all: what they cost,
//! and what relays and clocks can do to them.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use tidewatch_fleet::MemberId;
use tidewatch_node::presence::Silence;
use tidewatch_node::wire::presence::Message as Said;
use tidewatch_node::{Input, Isolation};
use tidewatch_sim::{PACKET_OVERHEAD_BYTES, PROMISED};

use super::*;

const MEMBERS: usize = 49;
const PLATFORM: usize = 0;

/// Each vessel has a crew on a turbine that a platform of its own has called isolated.
fn at_work(members: usize) -> Result<Fleet, Violation> {
    let layout = Layout { parallel: members > 100, ..Layout::new(members, Profile::GEO) };
    let crews = layout.vessels;
    let site = |platform| Worksite { platform, vessel: Some(members - 1 - platform) };
    let mut fleet =
        Fleet::started(Layout { worksites: (0..crews).map(site).collect(), ..layout }, 1);
    fleet.settle(PROMISED)?;
    let lockouts = (0..crews)
        .map(|it| supervise(&mut fleet, it, Decision::Lockout { turbine: Worksite::name(it) }));
    let lockouts = Vec::from_iter(lockouts);
    fleet.run(seconds(1))?;
    fleet.settle(PROMISED)?;
    for (platform, lockout) in lockouts.into_iter().enumerate() {
        let isolation_report = Decision::Isolation { lockout, after: None, source: None };
        let dispatch = Decision::Dispatch { lockout, crew: Worksite::name(platform) };
        fleet.propose(platform, Request::by("ada", isolation_report)).unwrap().unwrap();
        supervise(&mut fleet, members - 1 - platform, dispatch);
    }
    fleet.run(seconds(1))?;
    fleet.settle(PROMISED)?;
    fleet.run(seconds(5))?;
    Ok(fleet)
}

fn isolation_at(fleet: &Fleet, host: usize) -> Option<Isolation> {
    let (node, now) = (fleet.hosts[host].node()?, fleet.hosts[host].clock(fleet.now()));
    Some(node.isolation(now)(node.ledger().lockout_on("W0")?))
}

fn believers(fleet: &Fleet) -> usize {
    let known = (1..fleet.hosts.len()).filter_map(|host| isolation_at(fleet, host));
    known.filter(Isolation::allows_boarding).count()
}

fn said(input: &Input) -> Option<(MemberId, Said)> {
    let Input::Received { peer, bytes } = input else { return None };
    let Ok(Message::Presence(said)) = codec::decode(bytes) else { return None };
    Some((*peer, said))
}

#[test]
fn a_platform_is_believed_whatever_its_clock_says_until_it_is_cut_off_and_again_after() -> Outcome {
    let mut fleet = at_work(MEMBERS)?;
    for skew_s in [0, 86_400, -86_400] {
        fleet.hosts[PLATFORM].clock_skew_ms = skew_s * 1000;
        for _ in 0..40 {
            fleet.run(seconds(1))?;
            assert_eq!(believers(&fleet), MEMBERS - 1, "{skew_s}");
        }
    }
    fleet.cut(&BTreeSet::from([PLATFORM]));
    fleet.run(seconds(45))?;
    for host in 1..MEMBERS {
        let Some(Isolation::Unknown { why, is_alarming, .. }) = isolation_at(&fleet, host) else {
            panic!("host {host} still knows");
        };
        assert_eq!((why, is_alarming), (Silence::PlatformSilent, true));
    }
    fleet.heal();
    fleet.run(seconds(45))?;
    assert_eq!(believers(&fleet), MEMBERS - 1);
    Ok(())
}

#[test]
fn heartbeats_that_liars_dole_out_keep_no_dark_platform_believed() -> Outcome {
    let mut fleet = at_work(MEMBERS)?;
    for host in &mut fleet.hosts[1..] {
        let (mut hoard, mut due_at, mut last) = (VecDeque::new(), Duration::ZERO, 0);
        host.meddler = Some(Box::new(move |node, now, input, out| {
            match said(&input) {
                Some((_, Said::Heartbeat(heartbeat)))
                    if heartbeat.body.author.index() == PLATFORM =>
                {
                    hoard.extend((heartbeat.body.serial > last).then_some(input));
                    last = last.max(heartbeat.body.serial);
                }
                Some((_, Said::Heartbeats(_))) => {}
                _ => node.step(now, input, out),
            }
            if now.uptime >= due_at
                && let Some(Input::Received { bytes, .. }) = hoard.pop_front()
            {
                due_at = now.uptime + seconds(6);
                let peer = node.mesh().responsive().iter().last().unwrap();
                node.step(now, Input::Received { peer, bytes }, out);
            }
        }));
    }
    fleet.run(seconds(50))?;
    assert!(believers(&fleet) > 0);
    fleet.hosts[PLATFORM].crash();
    fleet.run(seconds(35))?;
    assert_eq!(believers(&fleet), 0);
    Ok(())
}

#[test]
fn a_reader_whose_relays_withhold_heartbeats_has_them_from_other_neighbours() -> Outcome {
    let mut fleet = at_work(MEMBERS)?;
    for host in fleet.hosts[1..].iter_mut().step_by(5) {
        host.meddler = Some(Box::new(|node, now, input, out| match said(&input) {
            Some((peer, Said::Heartbeat(heartbeat))) if peer != heartbeat.body.author => {}
            _ => node.step(now, input, out),
        }));
    }
    for _ in 0..90 {
        fleet.run(seconds(1))?;
        assert_eq!(believers(&fleet), MEMBERS - 1);
    }
    Ok(())
}

#[test]
fn in_a_stall_isolation_is_unknown_within_a_minute() -> Outcome {
    let mut fleet = at_work(MEMBERS)?;
    fleet.hosts[20..40].iter_mut().for_each(|host| host.crash());
    fleet.run(seconds(60))?;
    assert_eq!(believers(&fleet), 0);
    (20..40).for_each(|host| fleet.start(host));
    fleet.settle(PROMISED)?;
    fleet.run(seconds(10))?;
    assert_eq!(believers(&fleet), MEMBERS - 1);
    Ok(())
}

/// `HEARTBEATS_MEMBERS=480` with `--nocapture` prints the cost in a fleet of that size.
#[test]
fn heartbeats_take_a_small_part_of_a_link() -> Outcome {
    const SPAN_S: usize = 60;
    let members = std::env::var("HEARTBEATS_MEMBERS").map_or(MEMBERS, |it| it.parse().unwrap());
    let (mut fleet, taken) = (at_work(members)?, Arc::new(Mutex::new((0, 0))));
    for host in &mut fleet.hosts {
        let (taken, mut checked) = (taken.clone(), BTreeSet::new());
        host.meddler = Some(Box::new(move |node, now, input, out| {
            if let Some((_, said)) = said(&input) {
                let (bytes, checks) = &mut *taken.lock().unwrap();
                *bytes += 1 + codec::encoded_len(&said) + PACKET_OVERHEAD_BYTES;
                if let Said::Heartbeat(heartbeat) = said {
                    *checks +=
                        usize::from(checked.insert((heartbeat.body.author, heartbeat.body.serial)));
                }
            }
            node.step(now, input, out);
        }));
    }
    for _ in 0..SPAN_S {
        fleet.run(seconds(1))?;
        assert_eq!(believers(&fleet), members - 1);
    }
    let (bytes, checks) = *taken.lock().unwrap();
    let (bits_s, checks_s) =
        (bytes * 8 / SPAN_S / members, checks as f64 / (SPAN_S * members) as f64);
    println!(
        "each of {members} takes {bits_s} bit/s, and checks {checks_s:.1} signatures a second"
    );
    assert!(bits_s < 30_000 && checks_s < 10.0);
    Ok(())
}
