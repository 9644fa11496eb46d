//! Nearly a third of a fleet that is too large to be linked all to all comes back from a cut at once.

use super::*;

const MEMBERS: usize = 49;
const TENTH: Duration = Duration::from_millis(100);

/// The cut has just ended. It lasted long enough for the island to fill its places with its own members.
fn healed() -> Result<(Fleet, Crews, BTreeSet<usize>), Violation> {
    let (mut fleet, mut crews) = settled(MEMBERS)?;
    let island = BTreeSet::from_iter((0..15).map(|it| it * MEMBERS / 15));
    fleet.cut(&island);
    crews.work(&mut fleet, seconds(40))?;
    fleet.heal();
    Ok((fleet, crews, island))
}

#[test]
fn an_island_on_sound_links_takes_no_hosts_and_is_soon_live_and_signing() -> Outcome {
    let (mut fleet, mut crews, island) = healed()?;
    for _ in 0..150 {
        crews.work(&mut fleet, TENTH)?;
        assert!(island.iter().all(|&host| status(&fleet, host).host.is_none()));
    }
    assert!(island.iter().all(|&host| status(&fleet, host).state == State::Live));
    crews.work(&mut fleet, seconds(10))?;
    let stayer = status(&fleet, 1);
    assert!(stayer.signing_weight * 10 >= stayer.total_weight * 9, "{stayer:?}");
    Ok(())
}

#[test]
fn an_island_that_has_just_drawn_level_votes_as_soon_as_the_fleet_needs_it() -> Outcome {
    let (mut fleet, mut crews, island) = healed()?;
    let is_level = |fleet: &Fleet, host| status(fleet, host).round + 1 >= status(fleet, 1).round;
    while island.iter().filter(|&&host| is_level(&fleet, host)).count() < island.len() / 2 {
        crews.work(&mut fleet, TENTH)?;
    }
    let stayers = (2..MEMBERS).filter(|host| !island.contains(host));
    stayers.step_by(3).for_each(|host| fleet.hosts[host].crash());
    let id = lock_out(&mut fleet, 1, "Far").unwrap();
    fleet.run(seconds(20))?;
    assert_eq!(verdict(&fleet, 1, id), Some(Ok(())));
    Ok(())
}

#[test]
fn a_returning_node_whose_first_neighbour_claims_to_be_far_ahead_signs_soon_after_it_has_others()
-> Outcome {
    let ((mut fleet, mut crews), returning) = (settled(MEMBERS)?, 0);
    let neighbours = fleet.hosts[returning].node().unwrap().mesh().partners().clone();
    let liar = neighbours.iter().next().unwrap().index();
    fleet.hosts[liar].meddler = Some(Box::new(|node, now, input, out| {
        let before = out.len();
        node.step(now, input, out);
        for effect in &mut out[before..] {
            if let Effect::Send { bytes, .. } = effect
                && let Ok(Message::Summary(mut summary)) = codec::decode(bytes)
            {
                summary.frontier.round += 1000;
                *bytes = codec::encode(&Message::Summary(summary));
            }
        }
    }));
    fleet.hosts[returning].crash();
    crews.work(&mut fleet, seconds(40))?;
    fleet.hosts[returning].deaf_to.extend((0..MEMBERS).filter(|&host| host != liar));
    fleet.start(returning);
    let due = fleet.now() + seconds(60);
    while status(&fleet, returning).round + 2 < status(&fleet, liar).round {
        assert!(fleet.now() < due, "it has not drawn level");
        crews.work(&mut fleet, TENTH)?;
    }
    fleet.heal();
    let has_signed = |fleet: &Fleet| {
        let node = fleet.hosts[returning].node().unwrap();
        node.view().authors(node.view().frontier() - 1).contains(node.me())
    };
    let healed_at = fleet.now();
    while !has_signed(&fleet) {
        assert!(fleet.now() < healed_at + seconds(20), "it does not sign");
        crews.work(&mut fleet, TENTH)?;
    }
    println!("it signed {:?} after it had others", fleet.now() - healed_at);
    Ok(())
}
