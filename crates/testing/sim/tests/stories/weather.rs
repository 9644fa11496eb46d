//! Decisions while other people's transfers fill some modems, and what is left when a fault is over.

use tidewatch_fleet::MemberId;
use tidewatch_node::Input;
use tidewatch_node::wire::{Note, Place};
use tidewatch_sim::{PROMISED, Weather};
use tidewatch_weather::Modem;

use super::*;

/// A grid of 6 by 6, with a few members beside it.
const MEMBERS: usize = 44;
const CROWDED: Weather = Weather {
    kbit: Some([400, 1500]),
    burst_loss: 0.02,
    downloads: 2,
    uploads: 1,
    ..Weather::CLEAR
};

fn busy(seed: u64) -> Result<(Fleet, Crews), Violation> {
    let layout = Layout { watches_signatures: false, ..Layout::new(MEMBERS, Profile::GEO) };
    let (mut fleet, mut crews) = (Fleet::started(layout, seed), Crews::new(200, 200, seed));
    fleet.settle(PROMISED)?;
    crews.work(&mut fleet, seconds(8))?;
    Ok((fleet, crews))
}

/// Shortest first. One that is still pending counts for as long as it has waited.
fn waits(
    fleet: &Fleet,
    made: std::ops::Range<Duration>,
    counts: impl Fn(usize) -> bool,
) -> Vec<Duration> {
    let proposals = fleet.audit().proposals();
    let proposals = proposals.filter(|it| made.contains(&it.proposed_at) && counts(it.host));
    let mut waits =
        Vec::from_iter(proposals.map(|it| it.ordered_at.unwrap_or(fleet.now()) - it.proposed_at));
    waits.sort_unstable();
    waits
}

/// Links lose one packet in 200, so a node or two may miss both copies.
fn assert_is_widely_held(fleet: &Fleet, id: Hash) {
    let nodes = fleet.hosts.iter().filter_map(|host| host.node());
    let holders = nodes.filter(|node| node.pending().any(|it| it.id() == id)).count();
    assert!(holders + 2 >= MEMBERS, "only {holders} hold it");
}

#[test]
fn members_behind_tcp_flows_stay_in_the_grid_while_a_quorum_needs_them() -> Outcome {
    let (mut fleet, mut crews) = busy(1)?;
    let (wet, dark) = (Vec::from_iter((0..MEMBERS).step_by(3)), [1, 8, 16, 23, 31, 38]);
    dark.into_iter().for_each(|host| fleet.hosts[host].crash());
    fleet.fade(wet.iter().copied(), CROWDED);
    let (began, mut lean_seconds) = (fleet.now(), 0);
    for _ in 0..55 {
        crews.work(&mut fleet, seconds(1))?;
        lean_seconds += wet.iter().filter(|&&host| status(&fleet, host).lean).count();
    }
    let waits = waits(&fleet, began..began + seconds(35), |host| !dark.contains(&host));
    assert!(lean_seconds * 5 < wet.len() * 55, "they were lean for {lean_seconds} s in all");
    assert!(waits.last() < Some(&seconds(20)), "{waits:.1?}");
    Ok(())
}

#[test]
fn a_vessel_whose_uplink_alone_fades_to_32_kbit_becomes_a_light_peer_in_half_a_minute() -> Outcome {
    let ((mut fleet, mut crews), vessel) = (busy(1)?, MEMBERS - 1);
    fleet.hosts[vessel].set_capacity(Capacity { up_bits_s: 32_000, down_bits_s: 2_000_000 });
    let began = fleet.now();
    while status(&fleet, vessel).host.is_none() {
        assert!(fleet.now() < began + seconds(30), "{:?}", status(&fleet, vessel).link);
        crews.work(&mut fleet, seconds(1))?;
    }
    Ok(())
}

/// The budget says that it is full, as it does when the shaper has given way to TCP.
#[test]
fn a_proposal_is_pushed_though_its_authors_uplink_has_no_room() -> Outcome {
    let mut layout = Layout::new(MEMBERS, Profile::GEO);
    layout.tuning.proposal_blocks = false;
    let mut fleet = Fleet::started(layout, 1);
    fleet.settle(PROMISED)?;
    fleet.hosts[0].meddler = Some(Box::new(|node, now, mut input, out| {
        if let Input::Gauged(reading) = &mut input {
            reading.queued_bytes.fill(1 << 20);
        }
        node.step(now, input, out);
    }));
    fleet.run(seconds(1))?;
    let id = lock_out(&mut fleet, 0, "Full").unwrap();
    fleet.run(seconds(2))?;
    assert_is_widely_held(&fleet, id);
    Ok(())
}

/// Host 0 loses its offers, and for a while all else that has its proposal, but for what it sends to `spared`.
fn lose_first_hop(fleet: &mut Fleet, lasts: Duration, spared: Option<MemberId>) {
    let mut until = None;
    let is_first_hop = |bytes: &[u8]| match codec::decode(bytes) {
        Ok(Message::Parcel(it)) => it.event.place() == Place::ProposalBlock(MemberId(0)),
        Ok(Message::Note(note @ Note::Proposal(_))) => note.id().author() == MemberId(0),
        _ => false,
    };
    fleet.hosts[0].meddler = Some(Box::new(move |node, now, input, out| {
        node.step(now, input, out);
        out.retain(|effect| match effect {
            Effect::Send { bytes, .. }
                if matches!(codec::decode(bytes), Ok(Message::OfferNotes(_))) =>
            {
                false
            }
            Effect::Send { peer, bytes, .. } if is_first_hop(bytes) => {
                now.uptime >= *until.get_or_insert(now.uptime + lasts) || Some(*peer) == spared
            }
            _ => true,
        });
    }));
}

#[test]
fn a_proposal_block_that_gets_to_one_relay_alone_crosses_the_fleet_in_two_seconds() -> Outcome {
    let (mut fleet, _) = busy(1)?;
    lose_first_hop(&mut fleet, seconds(60), Some(MemberId(1)));
    let id = lock_out(&mut fleet, 0, "Lost").unwrap();
    fleet.run(seconds(2))?;
    assert_is_widely_held(&fleet, id);
    Ok(())
}

#[test]
fn a_proposal_block_whose_first_burst_is_lost_whole_crosses_the_fleet_in_two_seconds() -> Outcome {
    let (mut fleet, _) = busy(1)?;
    lose_first_hop(&mut fleet, Duration::from_millis(100), None);
    let id = lock_out(&mut fleet, 0, "Lost").unwrap();
    fleet.run(seconds(2))?;
    assert_is_widely_held(&fleet, id);
    Ok(())
}

#[test]
fn a_proposal_whose_every_push_and_offer_is_lost_is_repeated() -> Outcome {
    let (mut fleet, mut crews) = busy(1)?;
    lose_first_hop(&mut fleet, seconds(7), None);
    let id = lock_out(&mut fleet, 0, "Lost").unwrap();
    crews.work(&mut fleet, seconds(18))?;
    assert_eq!(verdict(&fleet, 0, id), Some(Ok(())));
    Ok(())
}

/// The bytes sent, the milliseconds computed and the links held, over 15 s.
fn costs(fleet: &mut Fleet, crews: &mut Crews) -> Result<[u64; 3], Violation> {
    let totals = |fleet: &Fleet| {
        let hosts = || fleet.hosts.iter();
        let spent: Duration = hosts().map(|it| it.processor.spent.total()).sum();
        (hosts().map(|it| it.traffic().0.bytes).sum::<u64>(), spent.as_millis() as u64)
    };
    let before = totals(fleet);
    crews.work(fleet, seconds(15))?;
    let (after, links) = (totals(fleet), (0..fleet.hosts.len()).map(|it| status(fleet, it).peers));
    Ok([after.0 - before.0, after.1 - before.1, links.sum::<usize>() as u64])
}

/// The fleet has enough authors for a returning node to take what it missed for a rush, and close
/// the proposal window.
#[test]
fn a_quarter_that_crashes_under_double_load_leaves_no_slower_decisions_or_higher_costs() -> Outcome
{
    let layout = Layout { watches_signatures: false, ..Layout::new(100, Profile::GEO) };
    let (mut fleet, mut crews) = (Fleet::started(layout, 1), Crews::new(400, 960, 1));
    fleet.settle(PROMISED)?;
    crews.work(&mut fleet, seconds(5))?;
    let calm_at = fleet.now();
    let calm = costs(&mut fleet, &mut crews)?;
    fleet.hosts.iter_mut().step_by(4).for_each(|host| host.crash());
    crews.work(&mut fleet, seconds(10))?;
    (0..100).step_by(4).for_each(|host| fleet.start(host));
    let over_at = fleet.now();
    crews.work(&mut fleet, seconds(45))?;
    let later = costs(&mut fleet, &mut crews)?;
    assert!((0..3).all(|it| later[it] * 10 <= calm[it] * 11), "{calm:?} before, and {later:?}");

    let [before, after] = [calm_at, over_at + seconds(15)].map(|from| {
        let waits = waits(&fleet, from..from + seconds(10), |_| true);
        waits[waits.len() * 9 / 10]
    });
    assert!(after < before + Duration::from_millis(500), "{before:?} before, and {after:?}");
    Ok(())
}

fn set_dishes_dead(fleet: &mut Fleet, are_dead: bool) {
    fleet.hosts.iter_mut().for_each(|host| host.paths.is_dish_dead = are_dead);
}

#[test]
fn a_list_that_is_lost_in_a_blackout_crosses_the_fleet_as_the_stall_ends() -> Outcome {
    let (mut fleet, mut crews) = busy(1)?;
    let holders = |fleet: &Fleet, (round, author)| {
        let views = fleet.hosts.iter().filter_map(|host| Some(host.node()?.view()));
        views.filter(|view| view.lists(round).any(|list| list.author == author)).count()
    };
    let frontiers = |fleet: &Fleet| Vec::from_iter((0..MEMBERS).map(|it| status(fleet, it).round));
    let round = frontiers(&fleet)[0] + 1;
    let lists = Vec::from_iter((0..MEMBERS as u16).map(|author| (round, MemberId(author))));
    while lists.iter().all(|&list| holders(&fleet, list) == 0) {
        crews.work(&mut fleet, Duration::from_millis(1))?;
    }
    set_dishes_dead(&mut fleet, true);
    crews.work(&mut fleet, seconds(5))?;
    let lost = Vec::from_iter(lists.into_iter().filter(|&list| holders(&fleet, list) > 0));
    assert!(lost.iter().all(|&list| holders(&fleet, list) * 3 < MEMBERS), "a list got through");

    set_dishes_dead(&mut fleet, false);
    let returned_at = fleet.now();
    while frontiers(&fleet).iter().any(|&frontier| frontier < round + 2) {
        assert!(fleet.now() < returned_at + seconds(10), "the stall goes on");
        crews.work(&mut fleet, Duration::from_millis(100))?;
    }
    crews.work(&mut fleet, seconds(1))?;
    let held_by = Vec::from_iter(lost.iter().map(|&list| holders(&fleet, list)));
    assert!(held_by.iter().all(|count| count + 2 >= MEMBERS), "held by only {held_by:?}");
    Ok(())
}

#[test]
fn a_providers_outage_and_return_add_few_links_and_delay_no_decision_by_15_s() -> Outcome {
    let layout = Layout { watches_signatures: false, ..Layout::new(100, Profile::GEO) };
    let (mut fleet, mut crews) = (Fleet::started(layout, 1), Crews::new(200, 480, 1));
    for index in 0..100 {
        let host = &mut fleet.hosts[index];
        host.paths.second_uplink = Some(Modem::new(host.modem.link(), index as u64));
        host.crash();
        fleet.start(index);
    }
    fleet.settle(PROMISED)?;
    crews.work(&mut fleet, seconds(8))?;
    let links = |fleet: &Fleet| (0..100).map(|host| status(fleet, host).peers).sum::<usize>();
    let (began, calm_links, mut most_links) = (fleet.now(), links(&fleet), 0);
    for (are_dead, lasts_s) in [(true, 25), (false, 40)] {
        set_dishes_dead(&mut fleet, are_dead);
        for _ in 0..lasts_s {
            crews.work(&mut fleet, seconds(1))?;
            most_links = most_links.max(links(&fleet));
        }
    }
    assert!(most_links * 4 <= calm_links * 5, "{calm_links} links became {most_links}");
    for (from_s, to_s, limit_s) in [(0, 25, 15), (25, 55, 8)] {
        let waits = waits(&fleet, began + seconds(from_s)..began + seconds(to_s), |_| true);
        assert!(waits.last() < Some(&seconds(limit_s)), "from {from_s} s: {waits:.1?}");
    }
    Ok(())
}
