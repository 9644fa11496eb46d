//! Members and keys that change, at the worst moments.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use tidewatch_node::Input;

use super::*;

#[test]
fn a_node_that_was_dark_through_several_rosters_returns_and_a_newcomer_votes() -> Outcome {
    let (mut fleet, mut crews) = settled(7)?;
    let mut stewards = Stewards::default();
    let acts = [
        stewards.admission(&mut fleet, 1, false),
        Act::Weight { member: "p002".into(), weight: 2 },
        stewards.rotation(2, SecretKey::from_seed([9; 32])),
        Act::Weight { member: "p002".into(), weight: 3 },
        Act::Remove { member: "p004".into() },
    ];
    fleet.cut(&BTreeSet::from([6]));
    for act in acts {
        assert!(stewards.propose(&mut fleet, 0, act));
        crews.work(&mut fleet, seconds(20))?;
        assert_eq!(stewards.welcome(&mut fleet, &BTreeSet::from([6])), None);
    }
    fleet.heal();
    fleet.settle(seconds(60))?;
    assert_eq!((status(&fleet, 6).epoch, status(&fleet, 7).voting), (5, true));
    assert_eq!((status(&fleet, 3).peers, status(&fleet, 3).state), (0, State::Isolated));
    // The mesh would hang up on it anyway, but the handshake is the first line.
    let node = fleet.hosts[0].node().expect("the host is running");
    assert_eq!(node.admits(&node.ledger().roster().members[3].key), None);
    Ok(())
}

/// Trials found this to hang: the new key couldn't join without a certificate, which only a quorum
/// that included it could produce.
#[test]
fn the_fleet_restarts_just_as_a_key_that_it_needs_is_replaced() -> Outcome {
    for seed in 0..24 {
        let layout =
            Layout { flush_time: Duration::from_millis(150), ..Layout::new(4, Profile::GEO) };
        let mut fleet = Fleet::started(layout, seed);
        let (mut crews, mut stewards) = (Crews::new(600, 400, seed), Stewards::default());
        fleet.settle(seconds(40))?;
        let dark = BTreeSet::from([3]);
        fleet.cut(&dark);
        let act = stewards.rotation(0, SecretKey::from_seed([9; 32]));
        assert!(stewards.propose(&mut fleet, 1, act));
        while status(&fleet, 1).epoch == 0 {
            crews.work(&mut fleet, Duration::from_millis(100))?;
        }
        fleet.run(seconds(seed % 2))?;
        for host in 0..3 {
            fleet.hosts[host].crash();
            fleet.start(host);
        }
        fleet.run(seconds(30))?;
        assert_eq!(stewards.welcome(&mut fleet, &dark), None, "seed {seed}");
        fleet.run(seconds(60))?;
        assert_eq!(fleet.unsettled(&dark), None, "seed {seed}");
    }
    Ok(())
}

/// Its own attestation is a certificate, which it must keep though it has no neighbour to give it to.
#[test]
fn a_fleet_of_one_that_restarts_as_it_admits_a_second_can_still_prove_the_roster() -> Outcome {
    let layout = Layout { flush_time: Duration::from_millis(300), ..Layout::new(1, Profile::GEO) };
    let mut fleet = Fleet::started(layout, 1);
    fleet.settle(seconds(40))?;
    let mut stewards = Stewards::default();
    let act = stewards.admission(&mut fleet, 1, false);
    assert!(stewards.propose(&mut fleet, 0, act));
    while status(&fleet, 0).epoch == 0 {
        fleet.step()?;
    }
    // Its first event of the new epoch, which attests, is lost with the power.
    let mut flushed = fleet.hosts[0].back_up();
    flushed.is_undetectable = true;
    fleet.replace_disk(0, flushed);
    fleet.start(0);
    fleet.run(seconds(20))?;
    assert_eq!(stewards.welcome(&mut fleet, &BTreeSet::new()), None);
    fleet.settle(seconds(60)).map(drop)
}

#[test]
fn an_empty_disk_finds_the_fleet_when_every_platform_that_it_knew_has_a_new_key() -> Outcome {
    let mut fleet = Fleet::started(Layout { vessels: 1, ..Layout::new(5, Profile::GEO) }, 1);
    let mut stewards = Stewards::default();
    fleet.settle(seconds(40))?;
    for platform in 0..4 {
        let act = stewards.rotation(platform, SecretKey::from_seed([platform as u8; 32]));
        assert!(stewards.propose(&mut fleet, 4, act));
        fleet.run(seconds(20))?;
        assert_eq!(stewards.welcome(&mut fleet, &BTreeSet::new()), None);
        fleet.settle(seconds(60))?;
    }
    // One bootstrap peer in four follows each answer with a damaged copy.
    fleet.hosts[0].corrupt(Character::Garbage);
    for _ in 0..4 {
        fleet.replace_disk(4, Backup::default());
        fleet.hosts[4].forget_later_rosters();
        fleet.start(4);
        fleet.settle(seconds(60))?;
    }
    assert_eq!(status(&fleet, 4).epoch, 4);
    Ok(())
}

/// In about one of these runs in a hundred, what showed it the end is an event that the others lost, and
/// that nothing they hold cites.
#[test]
fn an_epoch_that_one_member_has_seen_end_ends_for_all() {
    (0..400).into_par_iter().for_each(|seed| {
        let run = || {
            let mut fleet = Fleet::started(Layout::new(4, Profile::LEO), seed);
            fleet.settle(seconds(120))?;
            fleet.hosts.iter_mut().for_each(|host| host.loss = 0.3);
            let removal = Act::Remove { member: "p001".into() };
            assert!(Stewards::default().propose(&mut fleet, 1, removal));
            fleet.run(seconds(10))?;
            fleet.hosts.iter_mut().for_each(|host| host.loss = 0.0);
            fleet.settle(seconds(60)).map(drop)
        };
        assert_eq!(run(), Ok(()), "seed {seed}");
    });
}

/// Otherwise it would go on saving proposals that nobody will ever hear.
#[test]
fn a_member_that_is_running_learns_of_its_own_removal() -> Outcome {
    (0..12).into_par_iter().try_for_each(|seed| {
        let profile = [Profile::LAN, Profile::GEO][seed as usize % 2];
        let mut fleet = Fleet::started(Layout::new(7, profile), seed);
        fleet.settle(seconds(40))?;
        assert!(Stewards::default().propose(&mut fleet, 1, Act::Remove { member: "p001".into() }));
        fleet.run(seconds(20))?;
        assert_eq!((status(&fleet, 0).epoch, status(&fleet, 0).peers), (1, 0), "seed {seed}");
        assert!(lock_out(&mut fleet, 0, "T042").is_err());
        Ok(())
    })
}

/// Nodes put back from their first backup know only the founders, and so take a removed one for a neighbour.
#[test]
fn a_removed_member_hears_nothing_through_nodes_that_come_back_on_an_old_roster() -> Outcome {
    return_to_a_removed_member(settled(10)?.0)
}

/// One that has just learned the roster must not count on its next packet to warn the others.
#[test]
fn a_removed_member_hears_nothing_whichever_packets_are_lost() -> Outcome {
    (0..12).into_par_iter().try_for_each(|seed| {
        let mut fleet = Fleet::started(Layout::new(10, Profile::GEO), seed);
        fleet.settle(seconds(40))?;
        fleet.hosts[4..8].iter_mut().for_each(|host| host.loss = 0.15);
        return_to_a_removed_member(fleet)
    })
}

fn return_to_a_removed_member(mut fleet: Fleet) -> Outcome {
    let (author, removed) = (0, 3);
    // Each roster before the removal keeps them a round trip longer from learning of it.
    let changes = [2, 1, 2, 1].map(|weight| Act::Weight { member: "p002".into(), weight });
    for act in changes.into_iter().chain([Act::Remove { member: "p004".into() }]) {
        assert!(Stewards::default().propose(&mut fleet, author, act));
        fleet.run(seconds(20))?;
    }
    let known = |fleet: &Fleet| {
        let node = fleet.hosts[removed].node().expect("the host is running");
        let key = fleet.hosts[removed].replica().expect("it is running").view().get("p001/batches");
        (node.pending().count(), node.ledger().position(), key.is_some())
    };
    let before = known(&fleet);
    for life in 0..8 {
        for host in [4 + life % 3, 7] {
            fleet.replace_disk(host, Backup::default());
            fleet.hosts[host].forget_later_rosters();
            fleet.start(host);
            fleet.run(Duration::from_millis(300 * life as u64))?;
        }
        for moment in 0..40 {
            // A node relays only for the members of its own two lines.
            for author in [author, [1, 2, 8, 9][moment % 4]] {
                assert!(
                    lock_out(&mut fleet, author, &format!("T{author}x{life}x{moment}")).is_ok()
                );
            }
            fleet.write(author, 1);
            fleet.run(Duration::from_millis(250))?;
            assert_eq!(known(&fleet), before, "life {life}, moment {moment}");
        }
        fleet.settle(seconds(60))?;
    }
    Ok(())
}

/// Its verdict may rest on a forker's branch that nobody else will take, and more rounds convince the rest.
#[test]
fn a_member_signs_on_in_a_closed_epoch_until_it_holds_the_certificate() -> Outcome {
    let (mut fleet, _) = settled(4)?;
    for host in &mut fleet.hosts {
        host.meddler = Some(Box::new(|node, now, input, out| {
            let attests = matches!(&input, Input::Received { bytes, .. }
                if matches!(codec::decode(bytes), Ok(Message::Attestations(_))));
            if !attests {
                node.step(now, input, out);
            }
        }));
    }
    let act = Act::Weight { member: "p002".into(), weight: 2 };
    assert!(Stewards::default().propose(&mut fleet, 0, act));
    fleet.run(seconds(12))?;
    let (closed, id) = (status(&fleet, 0), lock_out(&mut fleet, 0, "T042").unwrap());
    fleet.run(seconds(20))?;
    assert_eq!((closed.epoch, verdict(&fleet, 0, id)), (1, None));
    assert!(status(&fleet, 0).round > closed.round + 20);
    fleet.hosts.iter_mut().for_each(|host| host.meddler = None);
    fleet.run(seconds(15))?;
    assert_eq!(verdict(&fleet, 0, id), Some(Ok(())));
    Ok(())
}

/// An unheard member's events cite each other, and are fetched only down to the floor. A replay that
/// kept a lower floor could not read them, and lost the next epoch and its own events in it.
#[test]
fn the_log_replays_through_a_closed_epoch_in_which_a_member_went_unheard() -> Outcome {
    let (mut fleet, mut crews) = settled(4)?;
    let is_heard = Arc::new(AtomicBool::new(false));
    fleet.hosts[3].meddler = Some(Box::new({
        let is_heard = is_heard.clone();
        move |node, now, input, out| {
            node.step(now, input, out);
            out.retain(|effect| is_heard.load(Relaxed) || !carries_events(effect));
        }
    }));
    crews.work(&mut fleet, seconds(40))?;
    is_heard.store(true, Relaxed);
    crews.work(&mut fleet, seconds(20))?;
    let act = Act::Weight { member: "p002".into(), weight: 2 };
    assert!(Stewards::default().propose(&mut fleet, 0, act));
    crews.work(&mut fleet, seconds(15))?;
    for host in 0..3 {
        fleet.hosts[host].crash();
        fleet.start(host);
        assert_eq!(status(&fleet, host).epoch, 1);
    }
    fleet.settle(seconds(60)).map(drop)
}

/// One that lags a little has no other way to learn of its removal.
#[test]
fn a_removed_member_keeps_its_links_until_its_removal_is_certified() -> Outcome {
    let mut fleet = Fleet::started(Layout::new(7, Profile::GEO), 1);
    fleet.settle(seconds(40))?;
    assert!(Stewards::default().propose(&mut fleet, 1, Act::Remove { member: "p001".into() }));
    while status(&fleet, 1).position == 0 {
        fleet.step()?;
    }
    fleet.run(seconds(1) / 20)?;
    assert_eq!(status(&fleet, 1).peers, 6);
    fleet.run(seconds(20))?;
    assert_eq!(status(&fleet, 1).peers, 5);
    Ok(())
}
