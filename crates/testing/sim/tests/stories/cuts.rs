//! Members that are cut off, paused or killed, and come back.

use super::behind::lose;
use super::*;

#[test]
fn decisions_go_on_with_a_third_down_and_stop_with_one_more() -> Outcome {
    let (mut fleet, _) = settled(19)?;
    fleet.hosts[1..=6].iter_mut().for_each(|host| host.crash());
    let first = lock_out(&mut fleet, 0, "T1").unwrap();
    fleet.run(seconds(30))?;
    assert_eq!(verdict(&fleet, 0, first), Some(Ok(())));

    fleet.hosts[7].crash();
    let second = lock_out(&mut fleet, 0, "T2").unwrap();
    fleet.run(seconds(60))?;
    assert_eq!((verdict(&fleet, 0, second), status(&fleet, 0).state), (None, State::Isolated));

    fleet.start(3);
    fleet.run(seconds(60))?;
    assert_eq!(verdict(&fleet, 0, second), Some(Ok(())));
    Ok(())
}

#[test]
fn an_island_stays_pending_refuses_conflicts_and_loses_the_race_on_its_return() -> Outcome {
    // No crews: they would release the mainland's lockout in the meantime.
    let (mut fleet, _) = settled(16)?;
    fleet.cut(&(0..5).collect());
    let on_island = lock_out(&mut fleet, 0, "Far").unwrap();
    let on_mainland = lock_out(&mut fleet, 9, "Far").unwrap();
    fleet.run(seconds(60))?;
    assert_eq!((verdict(&fleet, 0, on_island), status(&fleet, 0).state), (None, State::Isolated));
    assert!(matches!(lock_out(&mut fleet, 4, "Far"), Err(ProposeError::Refused(_))));
    assert_eq!(verdict(&fleet, 9, on_mainland), Some(Ok(())));

    fleet.heal();
    fleet.settle(seconds(60))?;
    let lost = Refusal::TurbineLocked { lockout: on_mainland };
    assert_eq!(verdict(&fleet, 0, on_island), Some(Err(lost)));
    Ok(())
}

/// In a busy fleet a proposal is left for its author's next event, which the cut keeps from coming.
#[test]
fn a_proposal_made_as_a_cut_begins_is_soon_known_across_the_island() -> Outcome {
    for round_block in 0..4 {
        let (mut fleet, mut crews) = settled(7)?;
        crews.work(&mut fleet, seconds(10) + seconds(round_block) / 4)?;
        fleet.cut(&(5..7).collect());
        lock_out(&mut fleet, 5, "Far").unwrap();
        fleet.run(seconds(9))?;
        assert!(
            matches!(lock_out(&mut fleet, 6, "Far"), Err(ProposeError::Refused(_))),
            "{round_block}"
        );
    }
    Ok(())
}

/// An author pushes its own when its proposal block fails. This one's author is on the mainland.
#[test]
fn a_proposal_that_an_event_brought_to_one_member_of_an_island_is_soon_known_across_it() -> Outcome
{
    for round_block in 0..4 {
        let (mut fleet, mut crews) = settled(7)?;
        crews.work(&mut fleet, seconds(10) + seconds(round_block) / 4)?;
        lose(&mut fleet, 6, |it| {
            matches!(it, Message::Parcel(_) | Message::Events(_) | Message::Round(_))
        });
        lock_out(&mut fleet, 0, "Far").unwrap();
        fleet.run(Duration::from_millis(800))?;
        fleet.cut(&(5..7).collect());
        fleet.run(seconds(9))?;
        assert!(
            matches!(lock_out(&mut fleet, 6, "Far"), Err(ProposeError::Refused(_))),
            "{round_block}"
        );
    }
    Ok(())
}

/// Their evidence alone would keep them live for over 20 s.
#[test]
fn a_minority_says_that_it_is_cut_off_within_seconds_and_the_rest_stay_live() -> Outcome {
    let (mut fleet, mut crews) = settled(16)?;
    crews.work(&mut fleet, seconds(10))?;
    fleet.cut(&(11..16).collect());
    for second in 1..=20 {
        crews.work(&mut fleet, seconds(1))?;
        assert!((0..11).all(|host| status(&fleet, host).state == State::Live));
        assert!(second < 10 || (11..16).all(|host| status(&fleet, host).state == State::Isolated));
    }
    fleet.heal();
    fleet.settle(seconds(60)).map(drop)
}

/// The pause is too short for its links to time out, or for its evidence to lapse by age.
#[test]
fn a_node_that_wakes_is_not_live_until_it_has_fresh_evidence() -> Outcome {
    let (mut fleet, mut crews) = settled(7)?;
    crews.work(&mut fleet, seconds(10))?;
    fleet.hosts[0].pause(true);
    crews.work(&mut fleet, seconds(6))?;
    fleet.hosts[0].pause(false);
    fleet.run(Duration::from_millis(500))?;
    assert_ne!(status(&fleet, 0).state, State::Live);
    fleet.settle(seconds(60)).map(drop)
}

#[test]
fn a_backlog_holds_up_no_fresh_proposal_and_outlives_its_author() -> Outcome {
    let (mut fleet, mut crews) = settled(16)?;
    let (island, wreck) = (BTreeSet::from([1, 4, 7, 10, 15]), 15);
    fleet.cut(&island);
    let mut backlog = Vec::new();
    for number in 0..300 {
        for &host in island.iter().filter(|&&host| host != wreck || number < 40) {
            backlog.push(lock_out(&mut fleet, host, &format!("B{host}x{number}")).unwrap());
        }
        fleet.run(Duration::from_millis(200))?;
    }
    crews.work(&mut fleet, seconds(25))?;
    fleet.hosts[wreck].crash();
    let healed_at = fleet.now();
    fleet.heal();
    crews.work(&mut fleet, seconds(70))?;

    // The audit would have seen any that was ordered twice.
    assert!(backlog.iter().all(|id| fleet.audit().entry_of(id).is_some()));
    let fresh = fleet.audit().proposals().filter(|it| {
        !island.contains(&it.host) && (healed_at..healed_at + seconds(60)).contains(&it.proposed_at)
    });
    let slowest = fresh.map(|it| it.ordered_at.unwrap_or(fleet.now()) - it.proposed_at).max();
    assert!(slowest.is_some_and(|it| it < seconds(10)), "{slowest:?}");
    Ok(())
}

/// A node that started was handed so many isolation reports of earlier starts that it had no room
/// for the answers to its own call, until they lapsed half a minute later.
#[test]
fn a_stall_in_which_nodes_kept_restarting_ends_soon_after_they_stop() -> Outcome {
    let (mut fleet, _) = settled(13)?;
    for turn in 0..80 {
        fleet.hosts[turn % 13].crash();
        fleet.start(turn % 13);
        fleet.run(Duration::from_millis(600))?;
    }
    for host in 0..7 {
        fleet.hosts[host].crash();
        fleet.start(host);
    }
    fleet.settle(seconds(30)).map(drop)
}

#[test]
fn a_liars_routes_add_nothing_to_the_margin() -> Outcome {
    let (mut fleet, mut crews) = settled(16)?;
    fleet.hosts[15].crash();
    fleet.hosts[15].corrupt(Character::Withhold);
    fleet.start(15);
    for (down, up) in [(1..4, 13), (4..8, 9)] {
        fleet.hosts[down].iter_mut().for_each(|host| host.crash());
        crews.work(&mut fleet, seconds(40))?;
        assert_eq!(status(&fleet, 0).reachable_weight, up);
    }
    Ok(())
}

/// A new epoch has no round yet to show who signs.
#[test]
fn the_margin_neither_believes_a_liar_nor_vanishes_as_an_epoch_begins() -> Outcome {
    let (mut fleet, mut crews) = settled(25)?;
    fleet.hosts[24].crash();
    fleet.hosts[24].corrupt(Character::Withhold);
    fleet.start(24);
    fleet.hosts[1..4].iter_mut().for_each(|host| host.crash());
    crews.work(&mut fleet, seconds(40))?;
    let act = Act::Weight { member: "p002".into(), weight: 0 };
    assert!(Stewards::default().propose(&mut fleet, 0, act));
    // The first node's neighbours are a quorum by themselves, and this one's are not.
    let loneliest = (4..24).min_by_key(|&host| status(&fleet, host).peers).unwrap();
    assert!(status(&fleet, loneliest).peers < 15);
    let until = fleet.now() + seconds(30);
    while fleet.now() < until {
        fleet.step()?;
        for host in [0, loneliest] {
            let Status { reachable_weight, needed_weight, epoch, round, .. } = status(&fleet, host);
            let is_right = (needed_weight..=22).contains(&reachable_weight);
            assert!(is_right, "{reachable_weight} in reach in round {round} of epoch {epoch}");
        }
    }
    assert_eq!(status(&fleet, 0).epoch, 1);
    Ok(())
}

/// Its own events can show that it is current only once it has caught up and signed. A nonce can
/// be ordered meanwhile.
#[test]
fn a_voter_back_from_a_cut_has_a_nonce_carried_before_it_has_caught_up() -> Outcome {
    let (mut fleet, mut crews) = settled(10)?;
    fleet.cut(&BTreeSet::from([0, 1]));
    crews.work(&mut fleet, seconds(40))?;
    let (stalled_at, (tell, shown)) = (status(&fleet, 0).round, std::sync::mpsc::channel());
    fleet.hosts[0].meddler = Some(Box::new(move |node, now, input, out| {
        let first = out.len();
        node.step(now, input, out);
        for effect in &out[first..] {
            if let Effect::Send { peer, bytes, .. } = effect
                && let Ok(Message::FreshnessNonce(mark)) = codec::decode(bytes)
                && mark.author == node.me()
            {
                tell.send((peer.index(), node.status(now).round)).unwrap();
            }
        }
    }));
    crews.work(&mut fleet, seconds(5))?;
    assert_eq!(shown.try_recv().ok(), None, "it showed one to a node that is stalled too");
    fleet.heal();
    fleet.settle(seconds(30))?;
    assert!(shown.try_iter().any(|(peer, round)| peer > 1 && round == stalled_at));
    Ok(())
}

/// The first winner after a stall has a time from before it, which may suit the proposal and be too
/// old for its withdrawal.
#[test]
fn what_is_proposed_and_withdrawn_in_a_stall_is_never_granted() -> Outcome {
    (0..200).into_par_iter().try_for_each(|seed| {
        let profile = [Profile::LAN, Profile::GEO][seed as usize % 2];
        let mut fleet = Fleet::started(Layout::new(4, profile), seed);
        fleet.settle(seconds(40))?;
        fleet.hosts[2].crash();
        lock_out(&mut fleet, 0, "T1").unwrap();
        fleet.run(Duration::from_millis(1000 + seed * 70))?;
        fleet.hosts[3].crash();
        while status(&fleet, 0).state != State::Isolated {
            fleet.step()?;
        }

        let regretted = lock_out(&mut fleet, 0, "T2").unwrap();
        fleet.run(Duration::from_millis(700))?;
        withdraw(&mut fleet, 0, &regretted);
        fleet.run(seconds(seed % 29))?;
        fleet.start(3);
        fleet.run(seconds(60))?;
        assert_eq!(verdict(&fleet, 0, regretted), Some(Err(Refusal::Withdrawn)), "seed {seed}");
        Ok(())
    })
}

/// A seed found a node that fetched piece after piece for two minutes, and never had a whole ledger.
#[test]
fn a_few_decisions_all_over_a_large_ledger_are_fetched_in_place_of_its_pieces() -> Outcome {
    let (mut fleet, _) = settled(5)?;
    for turbine in 0..1600 {
        lock_out(&mut fleet, turbine % 4, &format!("T{turbine}")).unwrap();
        fleet.run(Duration::from_millis(100))?;
    }
    fleet.settle(seconds(120))?;
    fleet.hosts[4].crash();
    for turbine in (0..1600).step_by(20) {
        lock_out(&mut fleet, 0, &format!("T{turbine}A")).unwrap();
        fleet.run(seconds(1))?;
    }
    let before = ledger_bytes_sent(&fleet);
    fleet.start(4);
    fleet.settle(seconds(120))?;
    let bytes = ledger_bytes_sent(&fleet) - before;
    assert!(bytes < 32_000, "{bytes}");
    Ok(())
}

#[test]
fn what_is_withdrawn_in_a_long_cut_is_not_granted_with_the_rest_of_the_backlog() -> Outcome {
    let (mut fleet, _) = settled(7)?;
    fleet.cut(&(5..7).collect());
    fleet.run(seconds(10))?;
    let ids: Vec<_> =
        (0..40).map(|it| lock_out(&mut fleet, 5, &format!("T{it}")).unwrap()).collect();
    let (regretted, rest) = ids.split_at(5);
    for id in regretted {
        fleet.run(seconds(1))?;
        withdraw(&mut fleet, 5, id);
    }
    fleet.run(seconds(40))?;

    fleet.heal();
    fleet.settle(seconds(60))?;
    assert!(regretted.iter().all(|&id| verdict(&fleet, 0, id) == Some(Err(Refusal::Withdrawn))));
    assert!(rest.iter().all(|&id| verdict(&fleet, 0, id) == Some(Ok(()))));
    Ok(())
}

fn withdraw(fleet: &mut Fleet, host: usize, id: &Hash) {
    let proposal = fleet.hosts[host].node().unwrap().undecided(id).unwrap();
    let withdrawal = Request::by("ada", Decision::Withdraw(Enclosed::of(proposal)));
    fleet.propose(host, withdrawal).unwrap().unwrap();
}
