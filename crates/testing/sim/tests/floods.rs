//! More proposals than the fleet can take, and the heavy events that they make.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tidewatch_fleet::codec;
use tidewatch_ledger::{Act, Decision, Proposal, Request};
use tidewatch_liars::Character;
use tidewatch_node::Effect;
use tidewatch_node::wire::{Message, Solo};
use tidewatch_order::RoundBlock;
use tidewatch_sim::{Fleet, Layout, PROMISED, Profile, Stewards, Violation};

const SECOND: Duration = Duration::from_secs(1);

fn live_fleet(nodes: usize, seed: u64) -> Result<Fleet, Violation> {
    let mut fleet = Fleet::started(Layout::new(nodes, Profile::GEO), seed);
    fleet.settle(PROMISED)?;
    Ok(fleet)
}

fn lock_out(fleet: &mut Fleet, host: usize, turbine: String) {
    fleet.lock_out(host, &turbine).unwrap().unwrap();
}

#[test]
fn flooders_get_one_burst_into_the_pools_and_the_order() -> Result<(), Violation> {
    flood(0, 800, 20 * SECOND)
}

/// Which flooder is found out first, and by whom, depends on the seed.
#[test]
fn flooders_get_little_of_the_pools_and_the_order() -> Result<(), Violation> {
    // Their last proposals stay fresh for 20 s, and then a few are ordered as backlog.
    (0..8).into_par_iter().try_for_each(|seed| flood(seed, 550, 30 * SECOND))
}

/// Between them the flooders send 8,000 proposals, each with a rival.
fn flood(seed: u64, pending_limit: usize, aftermath: Duration) -> Result<(), Violation> {
    let (mut fleet, flooders) = (live_fleet(13, seed)?, [1, 4, 7, 10]);
    flooders.iter().for_each(|&liar| fleet.hosts[liar].corrupt(Character::ProposalFlood));
    let pending = |fleet: &Fleet| fleet.hosts[0].node().unwrap().pending().count();
    for second in 0..40 {
        lock_out(&mut fleet, second % 5 * 3, format!("T{second}"));
        fleet.run(SECOND)?;
        assert!(pending(&fleet) < pending_limit, "seed {seed}: {} are pending", pending(&fleet));
    }

    flooders.iter().for_each(|&liar| fleet.hosts[liar].crash());
    fleet.run(aftermath)?;
    assert!(fleet.audit().proposals().all(|it| it.ordered_at.is_some()));
    assert_eq!(pending(&fleet), 0);
    assert!(fleet.audit().position() < 500, "{} were ordered", fleet.audit().position());
    Ok(())
}

#[test]
fn an_honest_author_far_beyond_its_share_has_it_all_ordered() -> Result<(), Violation> {
    let mut fleet = live_fleet(13, 0)?;
    (0..600).for_each(|number| lock_out(&mut fleet, 0, format!("T{number}")));
    fleet.run(SECOND)?;
    fleet.settle(PROMISED)?;
    assert_eq!(fleet.audit().position(), 600);
    Ok(())
}

/// The author dies at each stage of getting its burst out, and may by then be over its share.
#[test]
fn whatever_another_member_holds_of_a_burst_outlives_its_author() -> Result<(), Violation> {
    [200, 1000, 2500, 6000].into_par_iter().try_for_each(|lives_ms| {
        let mut fleet = live_fleet(7, lives_ms)?;
        leave_a_backlog(&mut fleet, &[0].into(), 600);
        fleet.run(Duration::from_millis(lives_ms))?;
        fleet.hosts[0].crash();
        fleet.run(SECOND)?;
        let nodes = fleet.hosts.iter().filter_map(|host| host.node());
        let held: BTreeSet<_> = nodes.flat_map(|node| node.pending().map(Proposal::id)).collect();
        fleet.run(PROMISED)?;
        let lost = held.iter().filter(|id| fleet.audit().entry_of(id).is_none()).count();
        assert!(!held.is_empty() && lost == 0, "{lost} of {} have no verdict", held.len());
        Ok(())
    })
}

/// Whom the vessel's links and lines lead to decides how it is asked, so the busy are drawn by lot.
#[test]
fn a_vessel_that_alone_holds_rounds_of_heavy_events_passes_them_on() -> Result<(), Violation> {
    [0, 1, 4, 8].into_par_iter().try_for_each(|seed| {
        let mut platforms: Vec<usize> = (0..22).collect();
        if seed > 0 {
            platforms.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
        }
        vessel_alone_holds(seed, &platforms[..7], [platforms[7], platforms[8]])
    })
}

fn vessel_alone_holds(
    seed: u64,
    busy: &[usize],
    [lost, late]: [usize; 2],
) -> Result<(), Violation> {
    let (mut fleet, vessel) = (live_fleet(25, seed)?, 24);
    // Only the vessel hears the busy, and nobody hears the vessel.
    for host in (0..vessel).filter(|host| !busy.contains(host)) {
        fleet.hosts[host].deaf_to = busy.iter().copied().chain([vessel]).collect();
    }
    for &host in busy {
        (0..400).for_each(|number| lock_out(&mut fleet, host, format!("T{host}x{number}")));
    }
    fleet.run(8 * SECOND)?;

    // Now no round can do without the vessel's event, which cites all of that.
    busy.iter().chain([&lost]).for_each(|&host| fleet.hosts[host].crash());
    fleet.heal();
    let (tell, answered) = std::sync::mpsc::channel();
    fleet.hosts[vessel].meddler = Some(Box::new(move |node, now, input, out| {
        let before = out.len();
        node.step(now, input, out);
        for effect in &out[before..] {
            if let Effect::Send { peer, bytes, .. } = effect
                && let Ok(Message::Events(answer) | Message::Round(answer)) = codec::decode(bytes)
            {
                let lists = answer.lists.into_iter().map(|(list, _)| Solo::List(list));
                let events = lists.chain(answer.payload_blocks.into_iter().map(Solo::PayloadBlock));
                let hashes = events
                    .map(|it| it.hash())
                    .chain(answer.round_blocks.iter().map(RoundBlock::hash));
                hashes.for_each(|hash| tell.send((*peer, hash)).unwrap());
            }
        }
    }));
    lock_out(&mut fleet, late, "LATE".into());
    let is_ordered = |fleet: &Fleet| {
        fleet.audit().proposals().any(|it| it.host == late && it.ordered_at.is_some())
    };
    let healed_at = fleet.now();
    while !is_ordered(&fleet) {
        assert!(fleet.now() < healed_at + PROMISED, "seed {seed}: the fleet has stalled");
        fleet.run(SECOND)?;
    }
    let answered = Vec::from_iter(answered.try_iter());
    let (sent, different) = (answered.len(), BTreeSet::from_iter(answered).len());
    assert!(sent < 2 * different, "seed {seed}: {sent} bodies were sent for {different}");
    Ok(())
}

/// Each of `authors` has so many proposals, of up to 600 bytes, pending through a cut.
fn leave_a_backlog(fleet: &mut Fleet, authors: &BTreeSet<usize>, each: usize) {
    for (&host, number) in authors.iter().flat_map(|host| (0..each).map(move |it| (host, it))) {
        let request =
            Request::by("crew", Decision::Lockout { turbine: format!("T{host}x{number}") });
        let reason = Some("?".repeat(number * 37 % 500));
        fleet.propose(host, Request { reason, ..request }).unwrap().unwrap();
    }
}

#[test]
fn the_backlog_of_a_few_is_ordered_though_the_rounds_can_do_without_them() -> Result<(), Violation>
{
    let mut fleet = Fleet::started(Layout { vessels: 5, ..Layout::new(20, Profile::GEO) }, 2);
    fleet.settle(PROMISED)?;
    let authors = [0, 18, 19].into();
    fleet.cut(&authors);
    leave_a_backlog(&mut fleet, &authors, 300);
    fleet.run(25 * SECOND)?;
    fleet.heal();
    fleet.settle(PROMISED).map(drop)
}

/// Three members each gain a weight of one, by motions that wait out a cut.
fn after_motions_among_a_backlog(nodes: usize) -> Result<Fleet, Violation> {
    let (mut fleet, stewards) = (live_fleet(nodes, 0)?, Stewards::default());
    fleet.cut(&[0].into());
    for member in ["p002", "p003", "p004"] {
        (0..60).for_each(|number| lock_out(&mut fleet, 0, format!("T{member}x{number}")));
        fleet.run(SECOND)?;
        assert!(stewards.propose(&mut fleet, 0, Act::Weight { member: member.into(), weight: 2 }));
        fleet.run(SECOND)?;
    }
    fleet.run(25 * SECOND)?;
    fleet.heal();
    fleet.settle(PROMISED)?;
    Ok(fleet)
}

#[test]
fn changes_of_roster_that_waited_among_a_backlog_end_one_epoch() -> Result<(), Violation> {
    let fleet = after_motions_among_a_backlog(10)?;
    assert_eq!((fleet.audit().roster().epoch, fleet.audit().roster().total_weight()), (1, 13));
    Ok(())
}

#[test]
fn among_four_only_those_that_would_move_over_a_third_are_refused() -> Result<(), Violation> {
    let fleet = after_motions_among_a_backlog(4)?;
    let refused = fleet.audit().order().filter_map(|it| Some(it.refusal.as_ref()?.code()));
    assert_eq!(Vec::from_iter(refused), ["too_much_weight"; 2]);
    assert_eq!((fleet.audit().roster().epoch, fleet.audit().roster().total_weight()), (1, 5));
    Ok(())
}
