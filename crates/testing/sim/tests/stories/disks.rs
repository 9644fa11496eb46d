//! Nodes that start again, on whatever disk is left.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use tidewatch_fleet::{IncarnationId, MemberId, RULES_NEWEST, codec, trial};
use tidewatch_ledger::{Decision, Memory, Origin, Proposal, Request};
use tidewatch_node::sync::Answer;
use tidewatch_node::{Effect, Input, Node, Recovered};

use tidewatch_ledger::Retracted;

use super::*;

#[test]
fn the_whole_fleet_loses_power_under_load_and_comes_back_one_by_one() -> Outcome {
    let (mut fleet, mut crews) = settled(13)?;
    crews.work(&mut fleet, seconds(30))?;
    let final_before = fleet.audit().position();
    fleet.hosts.iter_mut().for_each(|host| host.crash());
    for host in (0..13).rev() {
        fleet.start(host);
        crews.work(&mut fleet, seconds(3))?;
    }
    fleet.settle(seconds(60))?;
    assert!(final_before > 50 && fleet.audit().position() > final_before);
    Ok(())
}

#[test]
fn a_lost_or_old_disk_does_not_vote_even_to_end_a_stall() -> Outcome {
    for is_old in [false, true] {
        let (mut fleet, mut crews) = settled(4)?;
        let backup = if is_old { fleet.hosts[0].back_up() } else { Backup::default() };
        crews.work(&mut fleet, seconds(20))?;
        fleet.hosts[1].crash();
        fleet.replace_disk(0, backup);
        fleet.start(0);
        fleet.run(seconds(90))?;
        let Status { voting, has_been_live, .. } = status(&fleet, 0);
        assert!(!voting && !has_been_live);

        fleet.start(1);
        fleet.settle(seconds(60))?;
    }
    Ok(())
}

/// This copy lacks nothing, so no peer can give it away. Only the node's own finding holds it back.
#[test]
fn a_copied_disk_is_still_suspect_after_another_crash() -> Outcome {
    let (mut fleet, _) = settled(4)?;
    fleet.hosts[..2].iter_mut().for_each(|host| host.crash());
    fleet.replace_disk(0, fleet.hosts[0].back_up());
    for life in 0..2 {
        fleet.start(0);
        // Its flush makes the rewritten log durable, which no longer looks like a copy.
        let retraction = Decision::Retraction(Retracted::Turbine(format!("T{life}")));
        fleet.propose(0, Request::by("ada", retraction)).unwrap().unwrap();
        fleet.run(seconds(40))?;
        assert!(!status(&fleet, 0).voting);
        fleet.hosts[0].crash();
    }
    Ok(())
}

/// The ledger must not take it for a replay from a start that it has forgotten.
#[test]
fn a_proposal_from_an_empty_disk_with_an_unset_clock_is_ordered_after_many_starts() -> Outcome {
    let (mut fleet, _) = settled(4)?;
    for life in 0..34 {
        fleet.hosts[0].crash();
        fleet.start(0);
        lock_out(&mut fleet, 0, &format!("Early{life}")).unwrap();
        fleet.settle(seconds(60))?;
        lock_out(&mut fleet, 0, &format!("Late{life}")).unwrap();
        fleet.run(seconds(1))?;
    }
    fleet.settle(seconds(60))?;
    fleet.replace_disk(0, Backup::default());
    fleet.hosts[0].clock_skew_ms = -86_400_000;
    fleet.start(0);
    assert_eq!(lock_out(&mut fleet, 0, "Before it is live"), Err(ProposeError::LostDisk));
    let retraction = Decision::Retraction(Retracted::Turbine("T1".into()));
    for decision in [retraction, Decision::Lockout { turbine: "Once it is live".into() }] {
        let id = fleet.propose(0, Request::by("ada", decision)).unwrap().unwrap();
        fleet.run(seconds(40))?;
        assert_eq!((verdict(&fleet, 0, id), status(&fleet, 0).pending), (Some(Ok(())), 0));
    }
    // Cut off, it no longer knows the fleet's time, and dates its proposal by its own clock.
    fleet.cut(&BTreeSet::from([0]));
    fleet.run(seconds(60))?;
    let id = lock_out(&mut fleet, 0, "Once it is cut off").unwrap();
    fleet.heal();
    fleet.run(seconds(120))?;
    assert_eq!((verdict(&fleet, 0, id), status(&fleet, 0).pending), (Some(Ok(())), 0));
    Ok(())
}

#[test]
fn a_clock_that_steps_in_a_cut_does_not_misdate_a_lockout() -> Outcome {
    let (mut fleet, _) = settled(4)?;
    fleet.cut(&BTreeSet::from([0]));
    fleet.run(seconds(30))?;
    fleet.hosts[0].clock_skew_ms = 86_400_000;
    let time = fleet.genesis.founded.after(fleet.now());
    let id = lock_out(&mut fleet, 0, "T1").unwrap();
    fleet.heal();
    fleet.run(seconds(1))?;
    fleet.settle(seconds(120))?;
    let made = fleet.audit().entry_of(&id).expect("it is ordered").proposal.made();
    assert!(made.since(time).max(time.since(made)) < seconds(1));
    assert_eq!(memory_of(&fleet, id), Memory::Passing);
    Ok(())
}

/// The ledger forgets a passing start only after a thousand more, which no story can wait for.
fn memory_of(fleet: &Fleet, id: Hash) -> Memory {
    let Some(Some(Known::Ordered(entry))) = fleet.hosts[0].decision(&id) else { panic!("{id}") };
    Memory::of(entry.proposal.origin().start)
}

/// Its author has no vote, and so no events of its own to carry it in.
#[test]
fn a_proposal_that_is_held_up_while_forty_later_starts_are_judged_is_still_ordered() -> Outcome {
    let layout = Layout { weights: vec![0, 1, 1, 1, 1], ..Layout::new(5, Profile::LEO) };
    let mut fleet = Fleet::started(layout, 1);
    fleet.settle(seconds(40))?;
    fleet.hosts[0].meddler = Some(Box::new(|node, now, input, out| {
        node.step(now, input, out);
        let names_it = |bytes: &[u8]| bytes.windows(7).any(|it| it == b"Held up");
        out.retain(|effect| !matches!(effect, Effect::Send { bytes, .. } if names_it(bytes)));
    }));
    let held_up = lock_out(&mut fleet, 0, "Held up").unwrap();
    let mut later = Vec::new();
    for life in 0..40 {
        fleet.run(seconds(2))?;
        fleet.hosts[0].crash();
        fleet.start(0);
        while status(&fleet, 0).state != State::Live {
            assert!(fleet.now() < seconds(3600));
            fleet.step()?;
        }
        later.push(lock_out(&mut fleet, 0, &format!("T{life}")).unwrap());
    }
    fleet.run(seconds(30))?;
    assert!(later.iter().all(|&id| memory_of(&fleet, id) == Memory::Lasting));
    assert_eq!((fleet.audit().position(), verdict(&fleet, 0, held_up)), (40, None));

    fleet.hosts[0].meddler = None;
    fleet.run(seconds(60))?;
    assert_eq!(verdict(&fleet, 0, held_up), Some(Ok(())));
    Ok(())
}

/// The audit would see a second signature, whether or not any peer held both.
#[test]
fn a_rollback_that_the_disk_does_not_show_is_harmless_while_the_fleet_runs() -> Outcome {
    let (mut fleet, mut crews) = settled(7)?;
    for forgotten_ms in [300, 1000, 2500, 6000, 30_000] {
        let mut snapshot = fleet.hosts[0].back_up();
        snapshot.is_undetectable = true;
        crews.work(&mut fleet, Duration::from_millis(forgotten_ms))?;
        fleet.replace_disk(0, snapshot);
        fleet.start(0);
        crews.work(&mut fleet, seconds(15))?;
        assert!(status(&fleet, 0).voting);
    }
    fleet.settle(seconds(60)).map(drop)
}

/// Only host 3 has heard the last event of host 0, and is dark when that is needed to end the stall. So host 0 signs
/// that round twice (docs/limits.md). The audit holds the other hosts to one order and to every promise.
#[test]
fn a_rollback_that_signs_twice_in_a_stall_harms_no_order_and_convicts_nobody_else() -> Outcome {
    let mut expulsions = 0;
    for seed in 0..8 {
        let (mut fleet, mut crews) = settled(4)?;
        crews.work(&mut fleet, seconds(10) + Duration::from_millis(130 * seed))?;
        let mut snapshot = fleet.hosts[0].back_up();
        snapshot.is_undetectable = true;
        fleet.hosts[1..3].iter_mut().for_each(|host| host.deaf_to.extend([0, 3]));
        crews.work(&mut fleet, seconds(20))?;
        fleet.replace_disk(0, snapshot);
        fleet.hosts[0].is_captured = true;
        fleet.heal();
        fleet.cut(&BTreeSet::from([3]));
        fleet.start(0);
        crews.work(&mut fleet, seconds(60))?;
        fleet.heal();
        crews.work(&mut fleet, seconds(60))?;
        let lockout = lock_out(&mut fleet, 3, "Afterwards").unwrap();
        fleet.run(seconds(1))?;
        fleet.settle(seconds(120))?;
        assert_eq!(verdict(&fleet, 1, lockout), Some(Ok(())), "seed {seed}");
        let roster = fleet.hosts[1].node().unwrap().ledger().roster();
        let is_active = |host: usize| roster.active(fleet.hosts[host].member).is_some();
        assert!((1..4).all(is_active), "seed {seed}");
        expulsions += usize::from(!is_active(0));
    }
    assert!(expulsions > 0, "no story came to a second signature");
    Ok(())
}

/// It may not sign that round again, and the fleet can't go on without it.
#[test]
fn an_unsent_event_whose_parents_the_log_has_lost_is_sent_once_they_are_back() -> Outcome {
    let (mut fleet, mut crews) = settled(4)?;
    fleet.hosts[3].crash();
    crews.work(&mut fleet, seconds(10))?;
    fleet.hosts[1..].iter_mut().for_each(|host| host.deaf_to.extend([0]));
    fleet.run(seconds(20))?;
    let (me, round) = (fleet.hosts[0].member, status(&fleet, 0).round);
    let mut disk = fleet.hosts[0].back_up();
    disk.is_undetectable = true;
    disk.lose(|record| {
        matches!(record, Record::Events(events)
            if events.signed_by(me).next().is_none() && events.height.round + 1 == round)
    });
    fleet.replace_disk(0, disk);
    fleet.heal();
    fleet.start(0);
    fleet.run(seconds(60))?;
    assert_eq!(fleet.unsettled(&BTreeSet::from([3])), None);
    Ok(())
}

#[test]
fn proposals_that_stay_pending_through_a_hundred_starts_are_all_ordered() -> Outcome {
    let (mut fleet, _) = settled(4)?;
    fleet.cut(&BTreeSet::from([0]));
    let mut ids = Vec::new();
    for life in 0..100 {
        ids.push(lock_out(&mut fleet, 0, &format!("T{life}")).unwrap());
        fleet.run(seconds(1))?;
        fleet.hosts[0].crash();
        fleet.start(0);
    }
    fleet.heal();
    fleet.settle(seconds(120))?;
    assert!(ids.iter().all(|&id| verdict(&fleet, 0, id) == Some(Ok(()))));
    Ok(())
}

/// The platforms lose their disks in turn, each before the last has had its history back.
#[test]
fn history_that_only_a_vessel_holds_is_fetched_from_it() -> Outcome {
    let (layout, platforms) = (Layout { vessels: 1, ..Layout::new(4, Profile::GEO) }, 0..3);
    let mut fleet = Fleet::started(layout, 1);
    fleet.hosts[3].set_capacity(Capacity { up_bits_s: 256_000, down_bits_s: 512_000 });
    Crews::new(200, 40, 1).work(&mut fleet, seconds(60))?;
    for host in platforms.clone() {
        fleet.hosts[host].meddler = Some(Box::new(|node, now, input, out| {
            let is_history = matches!(&input, Input::Received { bytes, .. }
                if matches!(codec::decode(bytes), Ok(Message::Answer(_, Answer::Entries(_)))));
            if !is_history {
                node.step(now, input, out);
            }
        }));
        fleet.replace_disk(host, Backup::default());
        fleet.start(host);
        fleet.settle(seconds(60))?;
    }
    let lacks = |fleet: &Fleet, host| status(fleet, host).history_missing.0 > 0;
    assert!(platforms.clone().all(|host| lacks(&fleet, host)));

    fleet.hosts.iter_mut().for_each(|host| host.meddler = None);
    fleet.run(seconds(120))?;
    assert!(!platforms.clone().any(|host| lacks(&fleet, host)));
    Ok(())
}

#[test]
fn a_bluffer_does_not_put_off_the_roll_call_of_a_quorum_that_is_level() -> Outcome {
    let mut fleet = Fleet::found(Layout::new(4, Profile::LEO), 1);
    fleet.hosts[3].corrupt(Character::Bluff);
    (0..4).for_each(|host| fleet.start(host));
    fleet.settle(seconds(60))?;
    fleet.hosts[..3].iter_mut().for_each(|host| host.crash());
    (0..3).for_each(|host| fleet.start(host));
    fleet.settle(seconds(18)).map(drop)
}

/// Its ledger has gone wrong in a way that no checksum shows, as by a flipped bit in memory.
#[test]
fn a_node_whose_ledger_differed_from_a_certificate_does_not_start_again() -> Outcome {
    let (mut fleet, mut crews) = settled(4)?;
    crews.work(&mut fleet, seconds(40))?;
    // An empty disk jumps to a certified ledger, and starts its log with that.
    fleet.replace_disk(0, Backup::default());
    fleet.start(0);
    fleet.settle(seconds(60))?;
    let (mut disk, crypto) = (fleet.hosts[0].back_up(), fleet.crypto.clone());
    let (origin, made) = (
        Origin { author: MemberId(1), start: IncarnationId(1), sequence: 0 },
        fleet.genesis.founded,
    );
    let request = Request::by("ada", Decision::Announce(RULES_NEWEST));
    let stray = Proposal::sign(&crypto, &trial::member_key(1), origin, made, request);
    disk.alter(|record| {
        if let Record::Base(_, ledger) = record {
            Arc::make_mut(ledger).apply(&crypto, made, [&stray]);
        }
    });
    let log = Arc::new(Mutex::new(Vec::new()));
    disk.alter(|record| log.lock().unwrap().push(codec::encode(record)));
    fleet.replace_disk(0, disk);
    let written = log.clone();
    fleet.hosts[0].meddler = Some(Box::new(move |node, now, input, out| {
        let (before, mut log) = (out.len(), written.lock().unwrap());
        node.step(now, input, out);
        for effect in &out[before..] {
            match effect {
                Effect::Append(record) => log.push(record.clone()),
                Effect::Rewrite(records) => log.clone_from(records),
                _ => {}
            }
        }
    }));
    fleet.start(0);
    let stop = crews.work(&mut fleet, seconds(120)).unwrap_err().to_string();
    assert!(stop.contains("ledger differs"), "{stop}");

    let (host, records) = (&fleet.hosts[0], log.lock().unwrap().clone());
    let (recovered, now) = (Recovered { records, ..Recovered::default() }, host.clock(fleet.now()));
    let again = Node::start(host.config.clone(), recovered, Box::new(BTreeMap::new()), now);
    assert!(again.is_err_and(|why| why.to_string().contains("ledger differs")), "it started again");
    Ok(())
}
