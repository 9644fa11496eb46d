//! Fleets whose rounds are so slow that a nonce hardly comes back before it has lapsed.

use tidewatch_node::wire::Solo;
use tidewatch_node::{Capacity, Input, Isolation};
use tidewatch_sim::{PROMISED, Readers};

use super::*;

/// Every flush takes so long, and so does every round.
fn slowed(members: usize, round_s: u64) -> Result<(Fleet, Crews), Violation> {
    let (mut fleet, mut crews) = (settled(members)?.0, Crews::new(60, 40, 1));
    lock_out(&mut fleet, 0, "Slow").unwrap();
    fleet.run(seconds(10))?;
    fleet.hosts.iter_mut().for_each(|host| host.disk_lag = seconds(round_s));
    crews.work(&mut fleet, seconds(60))?;
    Ok((fleet, crews))
}

/// Each read's proof is held against what was final anywhere.
fn stay_live(fleet: &mut Fleet, crews: &mut Crews) -> Outcome {
    let mut readers = Readers::default();
    (0..120).try_for_each(|_| {
        for host in 0..fleet.hosts.len() {
            assert!(status(fleet, host).state == State::Live, "host {host} is not live");
        }
        readers.look(fleet)?;
        crews.work(fleet, seconds(1))
    })
}

/// With `missers` of seven missing all payload blocks.
fn in_rounds_of_six_seconds(missers: usize) -> Outcome {
    let (mut fleet, mut crews) = slowed(7, 6)?;
    let is_payload_block = |bytes: &[u8]| matches!(codec::decode(bytes), Ok(Message::Parcel(it)) if matches!(it.event, Solo::PayloadBlock(_)));
    for host in &mut fleet.hosts[..missers] {
        host.meddler = Some(Box::new(move |node, now, input, out| {
            if !matches!(&input, Input::Received { bytes, .. } if is_payload_block(bytes)) {
                node.step(now, input, out);
            }
        }));
    }
    stay_live(&mut fleet, &mut crews)
}

#[test]
fn nodes_stay_live_in_rounds_of_six_seconds() -> Outcome {
    in_rounds_of_six_seconds(0)
}

/// Each election then takes a third row.
#[test]
fn nodes_stay_live_while_close_elections_hold_up_rounds_of_six_seconds() -> Outcome {
    in_rounds_of_six_seconds(3)
}

#[test]
fn nodes_stay_live_in_rounds_of_15_s() -> Outcome {
    let (mut fleet, mut crews) = slowed(7, 15)?;
    stay_live(&mut fleet, &mut crews)
}

#[test]
fn in_rounds_of_15_s_not_isolated_is_heeded_within_a_minute_and_a_cut_admitted_in_half() -> Outcome
{
    let (mut fleet, mut crews) = slowed(7, 15)?;
    let retraction = Decision::Retraction(tidewatch_ledger::Retracted::Turbine("Slow".into()));
    fleet.propose(0, Request::by("ada", retraction)).unwrap().unwrap();
    fleet.cut(&BTreeSet::from([6]));
    crews.work(&mut fleet, seconds(30))?;
    assert_ne!(status(&fleet, 6).state, State::Live);
    crews.work(&mut fleet, seconds(30))?;
    for host in &fleet.hosts[..6] {
        let (node, now) = (host.node().unwrap(), host.clock(fleet.now()));
        let lockout = node.ledger().lockout_on("Slow").unwrap();
        assert_eq!(node.isolation(now)(lockout), Isolation::NotIsolated);
    }
    Ok(())
}

fn all_on_64_kbit(decisions_a_minute: u32) -> Outcome {
    let mut fleet = Fleet::found(Layout::new(7, Profile::GEO), 1);
    for host in 0..7 {
        fleet.hosts[host].set_capacity(Capacity { up_bits_s: 32_000, down_bits_s: 64_000 });
        fleet.start(host);
    }
    fleet.settle(PROMISED)?;
    stay_live(&mut fleet, &mut Crews::new(decisions_a_minute, 40, 1))
}

#[test]
fn seven_members_that_are_all_on_64_kbit_stay_live() -> Outcome {
    all_on_64_kbit(20)
}

#[test]
#[should_panic(expected = "is not live")] // Open: halts-8
fn known_bug_seven_members_on_64_kbit_do_not_stay_live_under_two_decisions_a_second() {
    all_on_64_kbit(120).unwrap();
}
