//! One story for each promise, on geostationary links. The audit checks safety at every step, so
//! each test states only what is particular to it. All times are simulated.

use std::collections::BTreeSet;
use std::time::Duration;

use rayon::prelude::*;
use tidewatch_fleet::{Hash, SecretKey, codec};
use tidewatch_ledger::{Act, Decision, Refusal, Request};
use tidewatch_liars::Character;
use tidewatch_node::wire::Message;
use tidewatch_node::{Capacity, Effect, Known, ProposeError, Record, State, Status};
use tidewatch_sim::{Backup, Crews, Fleet, Layout, Profile, Stewards, Violation};

type Outcome = Result<(), Violation>;

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn settled(members: usize) -> Result<(Fleet, Crews), Violation> {
    let mut layout = Layout::new(members, Profile::GEO);
    layout.tuning.mesh.degree = 6;
    let mut fleet = Fleet::started(layout, 1);
    fleet.settle(seconds(40))?;
    Ok((fleet, Crews::new(200, 40, 1)))
}

fn lock_out(fleet: &mut Fleet, host: usize, turbine: &str) -> Result<Hash, ProposeError> {
    let decision = Decision::Lockout { turbine: turbine.into() };
    let request = Request { decision, operator: "ada".into(), reason: None, expires_in: None };
    fleet.propose(host, request).expect("the host is running")
}

fn status(fleet: &Fleet, host: usize) -> Status {
    fleet.hosts[host].status(fleet.now()).expect("the host is running")
}

/// `None` while the host does not know it to be ordered.
fn verdict(fleet: &Fleet, host: usize, id: Hash) -> Option<Result<(), Refusal>> {
    match fleet.hosts[host].node()?.decision(&id)? {
        Known::Ordered(entry) => Some(entry.refusal.map_or(Ok(()), Err)),
        Known::Pending(_) => None,
    }
}

#[test]
fn a_run_replays_exactly_on_any_number_of_threads() -> Outcome {
    let run = |seed, parallel| {
        let mut fleet = Fleet::started(Layout { parallel, ..Layout::new(10, Profile::GEO) }, seed);
        Crews::new(200, 10, seed).work(&mut fleet, seconds(25))?;
        let traffic: Vec<_> = fleet.hosts.iter().map(|host| host.traffic()).collect();
        Ok((status(&fleet, 0), traffic))
    };
    let first = run(7, false)?;
    assert!(first.0.position > 20);
    assert_eq!(first, run(7, true)?);
    assert_ne!(first, run(8, false)?);
    Ok(())
}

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
        lock_out(&mut fleet, 0, &format!("T{life}")).unwrap();
        fleet.run(seconds(40))?;
        assert!(!status(&fleet, 0).voting);
        fleet.hosts[0].crash();
    }
    Ok(())
}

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

/// The ledger once took it for a replay from a start that it had forgotten, and never judged it.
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
    for turbine in ["Before it is live", "Once it is live"] {
        let id = lock_out(&mut fleet, 0, turbine).unwrap();
        fleet.run(seconds(40))?;
        assert_eq!((verdict(&fleet, 0, id), status(&fleet, 0).pending), (Some(Ok(())), 0));
    }
    Ok(())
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
    for life in 0..40 {
        fleet.run(seconds(2))?;
        fleet.hosts[0].crash();
        fleet.start(0);
        while status(&fleet, 0).state != State::Live {
            assert!(fleet.now() < seconds(3600));
            fleet.step()?;
        }
        lock_out(&mut fleet, 0, &format!("T{life}")).unwrap();
    }
    fleet.run(seconds(30))?;
    assert_eq!((fleet.audit().position(), verdict(&fleet, 0, held_up)), (40, None));

    fleet.hosts[0].meddler = None;
    fleet.run(seconds(60))?;
    assert_eq!(verdict(&fleet, 0, held_up), Some(Ok(())));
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
fn a_vessel_with_twenty_seconds_of_link_at_a_time_keeps_up_and_gets_its_say() -> Outcome {
    let (mut fleet, mut crews) = settled(16)?;
    for visit in 0..3 {
        fleet.cut(&BTreeSet::from([15]));
        crews.work(&mut fleet, seconds(70))?;
        let (missed, ours) =
            (fleet.audit().position(), lock_out(&mut fleet, 15, &format!("V{visit}")));
        fleet.heal();
        crews.work(&mut fleet, seconds(20))?;
        assert!(status(&fleet, 15).position >= missed);
        assert!(fleet.audit().entry_of(&ours.unwrap()).is_some());
    }
    Ok(())
}

#[test]
fn a_link_too_thin_for_the_dag_follows_by_certificates_until_its_vote_is_needed() -> Outcome {
    let (mut fleet, mut crews) = settled(16)?;
    fleet.hosts[15].crash();
    fleet.hosts[15].set_capacity(Capacity { up_bits_s: 32_000, down_bits_s: 64_000 });
    crews.work(&mut fleet, seconds(20))?;
    fleet.start(15);
    for minute in 0..2 {
        let (due, ours) =
            (fleet.audit().position(), lock_out(&mut fleet, 15, &format!("V{minute}")));
        crews.work(&mut fleet, seconds(60))?;
        let Status { position, following, voting, state, .. } = status(&fleet, 15);
        assert!(position >= due && following && !voting && state != State::Live);
        assert_eq!(verdict(&fleet, 15, ours.unwrap()), Some(Ok(())));
    }

    fleet.hosts[1..=5].iter_mut().for_each(|host| host.crash());
    let needing_it = lock_out(&mut fleet, 0, "Far").unwrap();
    fleet.run(seconds(120))?;
    assert_eq!(verdict(&fleet, 0, needing_it), Some(Ok(())));
    Ok(())
}

#[test]
fn a_link_that_might_carry_the_dag_is_live_or_following_two_minutes_after_a_cut() -> Outcome {
    [90_000, 96_000, 128_000, 256_000].into_par_iter().try_for_each(|down_bits_s| {
        let (mut fleet, mut crews) =
            (Fleet::found(Layout::new(16, Profile::GEO), 1), Crews::new(200, 40, 1));
        fleet.hosts[15].set_capacity(Capacity { up_bits_s: down_bits_s / 2, down_bits_s });
        (0..16).for_each(|host| fleet.start(host));
        fleet.cut(&BTreeSet::from([15]));
        crews.work(&mut fleet, seconds(60))?;
        fleet.heal();
        crews.work(&mut fleet, seconds(60))?;
        let due = fleet.audit().position();
        crews.work(&mut fleet, seconds(60))?;
        let Status { position, following, state, .. } = status(&fleet, 15);
        assert!(position >= due && (following || state == State::Live), "{down_bits_s}: {state:?}");
        assert!(down_bits_s < 256_000 || !following);
        Ok(())
    })
}

#[test]
fn a_follower_stays_within_the_minute_and_has_its_say_while_a_backlog_is_ordered() -> Outcome {
    let (mut fleet, mut crews) = settled(16)?;
    fleet.hosts[15].crash();
    fleet.hosts[15].set_capacity(Capacity { up_bits_s: 32_000, down_bits_s: 64_000 });
    fleet.cut(&BTreeSet::from([1, 4, 7]));
    for number in 0..900 {
        for host in [1, 4, 7] {
            lock_out(&mut fleet, host, &format!("B{host}-{number}")).unwrap();
        }
    }
    crews.work(&mut fleet, seconds(20))?;
    fleet.start(15);
    crews.work(&mut fleet, seconds(30))?;
    fleet.heal();

    let mut due = Vec::new();
    for turn in 0..18 {
        due.push((
            fleet.audit().position(),
            lock_out(&mut fleet, 15, &format!("V{turn}")).unwrap(),
        ));
        crews.work(&mut fleet, seconds(10))?;
        if let Some(&(position, ours)) = due.iter().nth_back(5) {
            let Status { position: reached, history_missing, .. } = status(&fleet, 15);
            assert!(reached >= position && history_missing.0 == 0, "{reached} of {position}");
            assert_eq!(verdict(&fleet, 15, ours), Some(Ok(())));
        }
    }
    assert!(status(&fleet, 15).following && status(&fleet, 15).position > 2700);
    Ok(())
}

#[test]
fn a_follower_works_a_large_ledger_out_and_does_not_fetch_it_again() -> Outcome {
    let (mut fleet, mut crews) = settled(16)?;
    for turbine in 0..600 {
        lock_out(&mut fleet, turbine % 15, &format!("T{turbine}-far")).unwrap();
    }
    fleet.run(seconds(1))?;
    fleet.settle(seconds(60))?;
    fleet.hosts[15].crash();
    fleet.hosts[15].set_capacity(Capacity { up_bits_s: 32_000, down_bits_s: 64_000 });
    crews.work(&mut fleet, seconds(20))?;
    fleet.start(15);
    crews.work(&mut fleet, seconds(30))?;

    let piece = codec::encode(&Message::Piece(Vec::new()))[0];
    let pieces_sent = |fleet: &Fleet| -> u64 {
        fleet.hosts.iter().filter_map(|host| host.bytes_by_kind().get(&piece)).sum()
    };
    let (before, due) = (pieces_sent(&fleet), fleet.audit().position());
    crews.work(&mut fleet, seconds(45))?;
    let Status { position, following, history_missing, .. } = status(&fleet, 15);
    assert!(following && position > due, "at {position} of {due}");
    assert_eq!(history_missing.0, 0);
    assert_eq!(pieces_sent(&fleet), before);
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

#[test]
fn a_backlog_holds_up_no_fresh_proposal_and_outlives_its_author() -> Outcome {
    let (mut fleet, mut crews) = settled(16)?;
    let (island, wreck) = (BTreeSet::from([1, 4, 7, 10, 15]), 15);
    fleet.cut(&island);
    let mut backlog = Vec::new();
    for number in 0..300 {
        for &host in island.iter().filter(|&&host| host != wreck || number < 40) {
            backlog.push(lock_out(&mut fleet, host, &format!("B{host}-{number}")).unwrap());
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

/// Its own attestation is a certificate, but it once gave that only to neighbours, and had none.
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

/// Repair spares thin links, and once went on asking everyone but the vessel.
#[test]
fn events_that_only_a_vessel_holds_are_fetched_from_it_when_its_vote_is_needed() -> Outcome {
    let (author, vessel) = (0, 6);
    for unheard_ms in (2000..9000).step_by(1000) {
        let profile = Profile { vessel: Profile::GEO.vessel, ..Profile::LEO };
        let layout = Layout { vessels: 1, ..Layout::new(7, profile) };
        let (mut fleet, mut crews) = (Fleet::started(layout, 1), Crews::new(600, 400, 1));
        fleet.settle(seconds(40))?;
        fleet.hosts.iter_mut().for_each(|host| host.deaf_to = BTreeSet::from([author]));
        crews.work(&mut fleet, Duration::from_millis(unheard_ms))?;

        fleet.hosts[1].crash();
        fleet.hosts.iter_mut().for_each(|host| host.deaf_to.extend([vessel]));
        fleet.hosts[vessel].deaf_to.clear();
        fleet.hosts[author].deaf_to.clear();
        crews.work(&mut fleet, seconds(15))?;
        fleet.hosts[author].crash();
        fleet.heal();
        let late = lock_out(&mut fleet, 2, "Far").unwrap();
        fleet.run(seconds(60))?;
        assert_eq!(verdict(&fleet, 2, late), Some(Ok(())), "after {unheard_ms} ms");
    }
    Ok(())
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
    // One guide in four follows each answer with a damaged copy.
    fleet.hosts[0].corrupt(Character::Garbage);
    for _ in 0..4 {
        fleet.replace_disk(4, Backup::default());
        fleet.start(4);
        fleet.settle(seconds(60))?;
    }
    assert_eq!(status(&fleet, 4).epoch, 4);
    Ok(())
}

/// A node that started was handed so many words of earlier starts that it had no room for the
/// answers to its own call, until they lapsed half a minute later.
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
            if events.iter().any(|(it, _)| it.author != me && it.height.round + 1 == round))
    });
    fleet.replace_disk(0, disk);
    fleet.heal();
    fleet.start(0);
    fleet.run(seconds(60))?;
    assert_eq!(fleet.unsettled(&BTreeSet::from([3])), None);
    Ok(())
}

/// A member that has seen an epoch end signs no more in it. In about one of these runs in a hundred,
/// what showed it the end is an event that the others lost, and that nothing they hold cites.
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
