//! Vessels whose links are brief or thin.

use tidewatch_node::{Effect, Lane};

use super::*;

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
fn a_link_of_64_kbit_is_live_and_has_its_say_and_signs_when_its_vote_is_needed() -> Outcome {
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
        assert!(position >= due && !following && voting && state == State::Live);
        assert_eq!(verdict(&fleet, 15, ours.unwrap()), Some(Ok(())));
    }

    fleet.hosts[1..=5].iter_mut().for_each(|host| host.crash());
    let needing_it = lock_out(&mut fleet, 0, "Far").unwrap();
    fleet.run(seconds(120))?;
    assert_eq!(verdict(&fleet, 0, needing_it), Some(Ok(())));
    Ok(())
}

#[test]
fn a_thin_link_is_live_two_minutes_after_a_cut() -> Outcome {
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
        assert!(position >= due && !following && state == State::Live, "{down_bits_s}: {state:?}");
        Ok(())
    })
}

#[test]
fn a_follower_stays_within_the_minute_and_has_its_say_while_a_backlog_is_ordered() -> Outcome {
    follow_a_backlog(8)
}

/// The rules are part of the fleet's id, which draws each round's candidates. In this draw the follower's
/// verdict comes with a jump of over 1,600 entries.
#[test]
#[should_panic(expected = "a minute after its proposal")]
fn known_bug_a_follower_can_wait_over_a_minute_for_its_verdict_while_a_backlog_is_ordered() {
    follow_a_backlog(9).unwrap();
}

fn follow_a_backlog(rules: tidewatch_fleet::Rules) -> Outcome {
    let mut layout = Layout { rules, ..Layout::new(16, Profile::GEO) };
    layout.tuning.mesh.degree = 6;
    let (mut fleet, mut crews) = (Fleet::started(layout, 1), Crews::new(200, 40, 1));
    fleet.settle(seconds(40))?;
    fleet.hosts[15].crash();
    fleet.hosts[15].set_capacity(Capacity { up_bits_s: 32_000, down_bits_s: 64_000 });
    fleet.cut(&BTreeSet::from([1, 4, 7]));
    for number in 0..900 {
        for host in [1, 4, 7] {
            lock_out(&mut fleet, host, &format!("B{host}x{number}")).unwrap();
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
            assert_eq!(verdict(&fleet, 15, ours), Some(Ok(())), "a minute after its proposal");
        }
    }
    assert!(status(&fleet, 15).state == State::Live && status(&fleet, 15).position > 2700);
    Ok(())
}

#[test]
fn a_follower_works_a_large_ledger_out_and_does_not_fetch_it_again() -> Outcome {
    work_a_large_ledger_out(true)
}

#[test]
fn with_only_certificates_a_large_ledger_is_still_worked_out() -> Outcome {
    work_a_large_ledger_out(false)
}

fn work_a_large_ledger_out(has_rounds: bool) -> Outcome {
    let (mut fleet, mut crews) = settled(16)?;
    for turbine in 0..600 {
        lock_out(&mut fleet, turbine % 15, &format!("T{turbine}-far")).unwrap();
    }
    fleet.run(seconds(1))?;
    fleet.settle(seconds(60))?;
    fleet.hosts[15].crash();
    fleet.hosts[15].set_capacity(Capacity { up_bits_s: 32_000, down_bits_s: 64_000 });
    crews.work(&mut fleet, seconds(20))?;
    fleet.hosts[15].meddler = (!has_rounds).then(without_rounds);
    fleet.start(15);
    crews.work(&mut fleet, seconds(30))?;

    let (before, due) = (ledger_bytes_sent(&fleet), fleet.audit().position());
    crews.work(&mut fleet, seconds(45))?;
    let Status { position, state, history_missing, .. } = status(&fleet, 15);
    assert!((state == State::Live) == has_rounds && position > due, "at {position} of {due}");
    assert_eq!(history_missing.0, 0);
    assert_eq!(ledger_bytes_sent(&fleet), before);
    Ok(())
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

/// Each neighbour of a wide node has a small allowance, and only one keeps the offered ledger.
#[test]
fn a_follower_fetches_a_ledger_larger_than_one_neighbours_allowance() -> Outcome {
    let layout = Layout { watches_signatures: false, ..Layout::new(28, Profile::GEO) };
    let (mut fleet, mut crews) = (Fleet::found(layout, 1), Crews::new(200, 40, 1));
    fleet.hosts[27].set_capacity(Capacity { up_bits_s: 48_000, down_bits_s: 96_000 });
    (0..27).for_each(|host| fleet.start(host));
    fleet.run(seconds(10))?;
    for turbine in 0..4400 {
        lock_out(&mut fleet, turbine % 24, &format!("T{turbine:060}")).unwrap();
    }
    while fleet.audit().position() < 4400 {
        fleet.run(seconds(5))?;
    }
    crews.work(&mut fleet, seconds(20))?;
    let bytes = codec::encoded_len(fleet.hosts[0].node().unwrap().ledger()) as u64;
    let (began, floor) = (fleet.now(), seconds(bytes * 8 / 96_000));
    fleet.start(27);
    while status(&fleet, 27).position < 4400 {
        crews.work(&mut fleet, seconds(1))?;
        assert!(fleet.now() < began + floor * 2, "{:?}", status(&fleet, 27).fetching);
    }
    Ok(())
}

#[test]
fn a_follower_keeps_its_minute_with_three_flooders_for_neighbours() -> Outcome {
    keep_the_minute_among_flooders(76_000, true)
}

#[test]
fn a_node_that_can_barely_vote_keeps_its_minute_with_three_flooders_for_neighbours() -> Outcome {
    keep_the_minute_among_flooders(128_000, false)
}

/// The first two push more than its link can bring, and the third fills the order.
fn keep_the_minute_among_flooders(down_bits_s: u64, must_be_lean: bool) -> Outcome {
    let mut layout = Layout { watches_signatures: false, ..Layout::new(42, Profile::GEO) };
    layout.tuning.mesh.degree = 6;
    let (mut fleet, mut crews) = (Fleet::found(layout, 1), Crews::new(200, 40, 1));
    fleet.hosts[41].set_capacity(Capacity { up_bits_s: 64_000, down_bits_s });
    (0..41).for_each(|host| fleet.start(host));
    crews.work(&mut fleet, seconds(25))?;
    fleet.start(41);
    crews.work(&mut fleet, seconds(15))?;
    let neighbours = fleet.hosts[41].node().unwrap().mesh().neighbours().clone();
    let floods = [Character::ProposalFlood, Character::ProposalFlood, Character::PayloadFlood];
    assert!(neighbours.len() > floods.len());
    neighbours
        .iter()
        .zip(floods)
        .for_each(|(liar, flood)| fleet.hosts[liar.index()].corrupt(flood));

    for minute in 0..2 {
        let ours = lock_out(&mut fleet, 41, &format!("V{minute}")).unwrap();
        let due = fleet.audit().position();
        crews.work(&mut fleet, seconds(60))?;
        let Status { position, .. } = status(&fleet, 41);
        assert!(fleet.hosts[41].node().unwrap().mesh().is_lean() || !must_be_lean);
        assert!(position >= due, "at {position} of {due}");
        assert_eq!(verdict(&fleet, 41, ours), Some(Ok(())));
    }
    Ok(())
}

/// Nobody waits for this author's events, so others must carry its burst. By its clock the
/// proposals never grew old, and they took them for a flood again and again.
#[test]
fn a_burst_is_ordered_though_its_author_is_never_cited_and_its_clock_is_ahead() -> Outcome {
    let mut fleet =
        Fleet::started(Layout { weights: vec![5, 2], ..Layout::new(2, Profile::GEO) }, 1);
    fleet.settle(seconds(40))?;
    fleet.hosts[1].clock_skew_ms = 86_400_000;
    // A live node would see that its clock is wrong, and use the fleet's time.
    fleet.hosts[1].crash();
    fleet.start(1);
    for turbine in 0..200 {
        assert!(lock_out(&mut fleet, 1, &format!("T{turbine}")).is_ok());
    }
    fleet.run(seconds(1))?;
    fleet.settle(seconds(120)).map(drop)
}

/// Taken for fresh, they would be a flood, and be left to their author for 20 s.
#[test]
fn others_carry_such_a_burst_at_once() -> Outcome {
    let layout = Layout { weights: vec![5, 5, 5, 1], ..Layout::new(4, Profile::GEO) };
    let mut fleet = Fleet::started(layout, 1);
    fleet.settle(seconds(40))?;
    fleet.hosts[3].clock_skew_ms = 86_400_000;
    fleet.hosts[3].crash();
    fleet.start(3);
    for turbine in 0..600 {
        assert!(lock_out(&mut fleet, 3, &format!("T{turbine}")).is_ok());
    }
    fleet.run(seconds(18))?;
    assert!(fleet.audit().position() > 50, "only {} were ordered", fleet.audit().position());
    Ok(())
}

#[test]
fn a_vessel_finds_out_by_itself_that_its_link_has_faded_and_that_it_has_cleared() -> Outcome {
    let (mut fleet, mut crews) = settled(28)?;
    let down_kbit = |fleet: &Fleet| status(fleet, 27).link.down.capacity_bits_s / 1000;
    let rain = tidewatch_sim::Weather { kbit: Some([96, 96]), ..tidewatch_sim::Weather::CLEAR };
    // A link that is never filled shows no limit, so there is more telemetry than it can bring.
    let mut work = |fleet: &mut Fleet, span: u32| {
        (0..span).try_for_each(|_| {
            (0..27).for_each(|host| fleet.write(host, 150));
            crews.work(fleet, seconds(1))
        })
    };
    work(&mut fleet, 10)?;
    fleet.fade([27], rain);
    work(&mut fleet, 20)?;
    assert!((64..200).contains(&down_kbit(&fleet)), "{}", down_kbit(&fleet));
    let ours = lock_out(&mut fleet, 27, "V").unwrap();
    work(&mut fleet, 40)?;
    assert_eq!(verdict(&fleet, 27, ours), Some(Ok(())));

    fleet.fade([27], tidewatch_sim::Weather::CLEAR);
    work(&mut fleet, 20)?;
    fleet.settle(seconds(100)).map(drop)
}

#[test]
fn a_faded_third_signs_on_and_stays_live_and_bodies_stay_few() -> Outcome {
    let layout = Layout { watches_signatures: false, ..Layout::new(60, Profile::GEO) };
    let (mut fleet, mut crews) = (Fleet::found(layout, 1), Crews::new(200, 120, 1));
    for (host, bits_s) in (0..60).step_by(3).zip((400_000..).step_by(25_000)) {
        fleet.hosts[host].set_capacity(Capacity { up_bits_s: bits_s, down_bits_s: bits_s });
    }
    (0..60).for_each(|host| fleet.start(host));
    fleet.settle(seconds(60))?;
    let (needed, mut signing) = (status(&fleet, 1).needed_weight, Vec::new());
    for _ in 0..40 {
        crews.work(&mut fleet, seconds(1))?;
        assert!((0..60).all(|host| status(&fleet, host).state == State::Live));
        assert!(status(&fleet, 1).bodies < 10);
        signing.push(status(&fleet, 1).signing_weight);
    }
    assert!(signing.iter().all(|&weight| weight >= needed), "{signing:?}");
    assert!(signing.iter().all(|&weight| weight > 52), "{signing:?}");
    Ok(())
}

#[test]
fn a_follower_hangs_up_on_a_neighbour_that_goes_on_pushing() -> Outcome {
    let mut layout = Layout::new(16, Profile::GEO);
    layout.tuning.mesh.degree = 6;
    let (mut fleet, mut crews) = (Fleet::found(layout, 1), Crews::new(200, 40, 1));
    fleet.hosts[15].set_capacity(Capacity { up_bits_s: 32_000, down_bits_s: 40_000 });
    (0..16).for_each(|host| fleet.start(host));
    crews.work(&mut fleet, seconds(60))?;
    assert!(fleet.hosts[15].node().unwrap().mesh().is_lean());

    let neighbours = |fleet: &Fleet| fleet.hosts[15].node().unwrap().mesh().neighbours().clone();
    let flooder = neighbours(&fleet).iter().next().unwrap();
    fleet.hosts[flooder.index()].corrupt(Character::ProposalFlood);
    for _ in 0..3 {
        crews.work(&mut fleet, seconds(15))?;
        assert!(!neighbours(&fleet).contains(flooder));
    }
    Ok(())
}

/// It loses nearly a second in each, so it is a minute behind long before the end.
#[test]
#[should_panic(expected = "the follower is over a minute behind")] // Open: a23
fn known_bug_a_follower_falls_over_a_minute_behind_when_five_of_sixteen_fill_their_events() {
    let layout = Layout { watches_signatures: false, ..Layout::new(16, Profile::GEO) };
    let (mut fleet, mut crews) = (Fleet::found(layout, 1), Crews::new(200, 40, 1));
    fleet.hosts[15].set_capacity(Capacity { up_bits_s: 32_000, down_bits_s: 64_000 });
    (0..16).for_each(|host| fleet.start(host));
    crews.work(&mut fleet, seconds(30)).unwrap();
    fleet.hosts[..5].iter_mut().for_each(|host| host.corrupt(Character::PayloadFlood));
    for second in 0..300 {
        crews.work(&mut fleet, seconds(1)).unwrap();
        let passed_at = fleet.audit().passed_at(status(&fleet, 15).position);
        let is_in_time = passed_at.is_none_or(|at| fleet.now() <= at + seconds(60));
        assert!(is_in_time, "after {second} s, the follower is over a minute behind");
    }
}

/// As when a vessel's idle uplink is taken to have recovered: the modem overflows for half a minute.
#[test]
fn a_proposal_whose_first_push_is_lost_gets_out_though_offers_find_no_room() -> Outcome {
    let (mut fleet, mut crews) = settled(16)?;
    fleet.hosts[15].crash();
    fleet.hosts[15].set_capacity(Capacity { up_bits_s: 32_000, down_bits_s: 64_000 });
    crews.work(&mut fleet, seconds(20))?;
    fleet.start(15);
    crews.work(&mut fleet, seconds(30))?;
    let lost_until = fleet.hosts[15].clock(fleet.now()).uptime + seconds(2);
    fleet.hosts[15].meddler = Some(Box::new(move |node, now, input, out| {
        node.step(now, input, out);
        out.retain(|effect| match effect {
            Effect::Send { lane: Lane::Express, .. } => now.uptime > lost_until,
            Effect::Send { lane, .. } => *lane != Lane::Bulk,
            _ => true,
        });
    }));
    let ours = lock_out(&mut fleet, 15, "V").unwrap();
    crews.work(&mut fleet, seconds(60))?;
    assert_eq!(verdict(&fleet, 15, ours), Some(Ok(())));
    Ok(())
}
