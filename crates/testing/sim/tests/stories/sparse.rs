//! Fleets that the grid can't serve, and that are never healed. Each story is one way in which a
//! route or a role once decided whether a message travelled at all.

use tidewatch_sim::{Blow, Nat, Unhealed};

use super::*;

fn layout(weights: &[u32], vessels: usize, profile: Profile) -> Layout {
    Layout { weights: weights.into(), vessels, ..Layout::new(weights.len(), profile) }
}

/// The fleet starts with every link.
fn play(layout: Layout, metered: &[usize], acts: Vec<Vec<Blow>>) {
    let start = vec![Blow::Restart((0..layout.weights.len()).collect())];
    let mut trial = Unhealed::new(Fleet::found(layout, 1), [vec![start], acts].concat());
    metered.iter().for_each(|&host| trial.fleet.hosts[host].paths.is_metered = true);
    trial.crews = Some(Crews::new(60, 40, 1));
    if let Err(violation) = trial.run() {
        panic!("{}\n{violation}", trial.story());
    }
}

#[test]
fn heads_go_on_through_a_platform_with_no_vote_when_the_relay_dies() {
    let weights = [1, 0, 1, 1, 1, 1, 1, 1, 1, 1];
    play(layout(&weights, 8, Profile::LEO), &[], vec![vec![Blow::Kill(vec![0])]]);
}

#[test]
fn a_node_whose_neighbour_neither_votes_nor_relays_is_heard() {
    let acts = vec![vec![Blow::Kill(vec![0])], vec![Blow::Restart(vec![2])]];
    play(layout(&[1, 0, 1, 3, 3, 0], 4, Profile::GEO), &[], acts);
}

#[test]
fn a_chain_that_is_longer_than_any_route_starts_from_cold() {
    let acts = vec![vec![Blow::chain(0..8)], vec![Blow::Restart((0..8).collect())]];
    play(layout(&[1; 8], 0, Profile::GEO), &[], acts);
}

/// No member has a third of the weight within two hops.
#[test]
fn a_long_chain_certifies_the_end_of_an_epoch() {
    let acts = vec![vec![Blow::chain((0..16).map(|it| it * 5 % 16)), Blow::Reweigh(0)]];
    play(layout(&[1; 16], 0, Profile::LEO), &[], acts);
}

/// Aggregates that come from both sides of a chain overlap, and so count some members twice. Here
/// all do.
#[test]
fn attestations_that_count_a_member_twice_make_a_certificate() -> Outcome {
    let mut fleet = Fleet::started(layout(&[1; 4], 0, Profile::LEO), 1);
    for host in &mut fleet.hosts {
        let (crypto, roster) = (fleet.crypto.clone(), fleet.genesis.roster());
        host.meddler = Some(Box::new(move |node, now, input, out| {
            let before = out.len();
            node.step(now, input, out);
            for effect in &mut out[before..] {
                if let Effect::Send { bytes, .. } = effect
                    && let Ok(Message::Attestations(aggregate)) = codec::decode(bytes)
                    && aggregate.parts.len() == 1
                {
                    let aggregate =
                        crypto.check_aggregates(&roster, &[&aggregate]).expect("it is true");
                    let twice = crypto.add_aggregates(&[&aggregate, &aggregate]).into_inner();
                    *bytes = codec::encode(&Message::Attestations(twice));
                }
            }
        }));
    }
    fleet.run(seconds(20))?;
    lock_out(&mut fleet, 2, "A").unwrap();
    fleet.run(seconds(60))?;
    assert!(status(&fleet, 2).certified_position > 0, "it has no certificate");
    Ok(())
}

#[test]
fn relays_behind_nat_decide_through_metered_platforms() {
    let hide = (0..4).map(|host| Blow::Move(host, Some(Nat::Symmetric))).collect();
    play(
        layout(&[1; 6], 0, Profile::GEO),
        &[4, 5],
        vec![hide, vec![Blow::Restart((0..6).collect())]],
    );
}

/// Each has whole rounds from its host, which has them only by way of the other light peer.
#[test]
fn two_halves_stay_live_though_they_meet_only_at_two_light_peers() {
    let cut = vec![Blow::Kill(vec![9]), Blow::chain([0, 7, 1, 6, 5, 2, 8, 4, 3])];
    play(layout(&[2, 2, 1, 4, 1, 4, 1, 4, 2, 3], 2, Profile::GEO), &[4, 5, 6, 7, 8], vec![cut]);
}

#[test]
fn a_light_peer_does_not_banish_the_neighbour_that_has_no_other_way() {
    play(layout(&[4, 1, 2], 0, Profile::LEO), &[1, 2], vec![vec![Blow::chain(0..3)]]);
}

#[test]
fn a_lockout_crosses_light_peers_that_have_no_vote() {
    play(
        layout(&[1, 0, 0, 0, 0, 0], 0, Profile::LEO),
        &[4, 5],
        vec![vec![Blow::chain([0, 1, 4, 5, 2, 3])]],
    );
}

/// A quorum that waits for no link makes a dozen rounds while a summary is on its way.
#[test]
fn members_far_from_a_quick_quorum_keep_up_with_it() {
    play(
        layout(&[0, 1, 0, 0, 0, 0], 0, Profile::GEO),
        &[],
        vec![vec![Blow::chain([1, 5, 4, 2, 3, 0])]],
    );
}

/// Five arms of seven. A round takes over 3 s, and nearly every nonce has to be flooded.
#[test]
#[should_panic(expected = "does not stay live")] // Open: halts-4
fn known_bug_far_members_of_a_large_tree_do_not_stay_live() {
    let links = (1..36).map(|host: usize| (host.saturating_sub(5), host)).collect();
    let layout = Layout { watches_signatures: false, ..layout(&[1; 36], 0, Profile::GEO) };
    play(layout, &[6, 7, 8], vec![vec![Blow::KeepOnly(links)]]);
}

/// Every member of this chain is unfed, and has more to pass on than its link could carry.
#[test]
fn all_that_goes_off_the_grid_takes_about_a_quarter_of_an_uplink_at_most() -> Outcome {
    const UP_BITS_S: u64 = 64_000;
    let mut fleet = Fleet::found(layout(&[1; 7], 0, Profile::LEO), 1);
    for host in &mut fleet.hosts {
        host.set_capacity(Capacity { up_bits_s: UP_BITS_S, down_bits_s: 2_000_000 });
        host.deaf_to.extend((0..7).filter(|&it| host.index.abs_diff(it) > 1));
        host.start(Duration::ZERO);
    }
    let kind = codec::encode(&Message::Unrouted(tidewatch_node::wire::Unrouted::Unfed))[0];
    let bits = |fleet: &Fleet| 8 * fleet.hosts[3].bytes_by_kind().get(&kind).unwrap_or(&0);
    let mut crews = Crews::new(60, 40, 1);
    crews.work(&mut fleet, seconds(120))?;
    let before = bits(&fleet);
    crews.work(&mut fleet, seconds(120))?;
    let percent = (bits(&fleet) - before) * 100 / (120 * UP_BITS_S);
    assert!((10..=26).contains(&percent), "{percent}%");
    Ok(())
}

/// All are light peers, so each message of the roll call waits at every hop for a push that can't
/// come.
#[test]
#[should_panic(expected = "is not live")] // Open: halts-11
fn known_bug_a_large_tree_of_light_peers_is_not_live_within_two_minutes_of_a_cold_start() {
    let mut fleet = Fleet::found(layout(&[1; 36], 0, Profile::GEO), 1);
    for host in &mut fleet.hosts {
        let (me, parent) = (host.index, |it: usize| it.saturating_sub(5));
        host.paths.is_metered = true;
        host.deaf_to.extend((0..36).filter(|&it| parent(it) != me && parent(me) != it));
        host.start(Duration::ZERO);
    }
    fleet.run(seconds(120)).unwrap();
    for _ in 0..60 {
        let away = (0..36).find(|&host| status(&fleet, host).state != State::Live);
        assert!(away.is_none(), "{away:?} is not live");
        fleet.run(seconds(1)).unwrap();
    }
}

#[test]
fn a_quorum_of_one_light_peer_keeps_the_pace_of_any_other() -> Outcome {
    let mut fleet = Fleet::found(layout(&[0, 1], 1, Profile::GEO), 1);
    fleet.hosts[1].paths.is_metered = true;
    (0..2).for_each(|host| fleet.start(host));
    Crews::new(200, 40, 1).work(&mut fleet, seconds(30))?;
    assert!(status(&fleet, 1).round <= 5 * 30, "{}", status(&fleet, 1).round);
    Ok(())
}

/// Nothing is pushed to light peers, and the hub is the only one to offer them the messages of the
/// roll call.
#[test]
fn a_star_of_many_light_peers_starts_from_cold() -> Outcome {
    let mut fleet = Fleet::found(layout(&[1; 40], 39, Profile::GEO), 1);
    fleet.hosts.iter_mut().for_each(|host| host.paths.is_metered = true);
    (0..40).for_each(|host| fleet.start(host));
    while status(&fleet, 0).round == 0 {
        assert!(fleet.now() < seconds(60), "there has been no round");
        fleet.run(seconds(1))?;
    }
    Ok(())
}

#[test]
fn a_vessel_finds_the_one_platform_in_its_reach_though_that_has_no_weight() -> Outcome {
    let (weights, vessel) = ([[0].as_slice(), &[1; 30]].concat(), 30);
    let mut fleet = Fleet::found(layout(&weights, 1, Profile::GEO), 1);
    fleet.hosts[vessel].paths.is_metered = true;
    [0, vessel].into_iter().for_each(|host| fleet.start(host));
    fleet.run(seconds(60))?;
    assert_eq!(status(&fleet, vessel).peers, 1);
    Ok(())
}

/// The platform can't call the vessel, which has its quorum and lacks nothing.
#[test]
fn a_vessel_that_is_already_live_finds_a_weightless_platform_that_only_it_can_reach() -> Outcome {
    let (weights, vessel) = ([[0].as_slice(), &[1; 26]].concat(), 26);
    let mut fleet = Fleet::found(layout(&weights, 1, Profile::GEO), 1);
    fleet.hosts[vessel].paths.is_metered = true;
    fleet.hosts[0].deaf_to.extend(1..vessel);
    fleet.hosts[1..vessel].iter_mut().for_each(|host| _ = host.deaf_to.insert(0));
    (1..=vessel).for_each(|host| fleet.start(host));
    fleet.run(seconds(20))?;
    fleet.start(0);
    while status(&fleet, 0).state != State::Live {
        assert!(fleet.now() < seconds(140), "{:?}", status(&fleet, 0));
        fleet.run(seconds(1))?;
    }
    Ok(())
}

/// It has more links than it wants, and the one that it needs is to a light peer.
#[test]
fn a_metered_hub_keeps_its_only_link_to_the_quorum() {
    let weights = Vec::from_iter((0..26).map(|host| u32::from(host == 0)));
    let links = (2..12).map(|leaf| (1, leaf)).chain([(0, 2)]).collect();
    let cut = vec![Blow::Kill((12..26).collect()), Blow::KeepOnly(links)];
    play(layout(&weights, 24, Profile::GEO), &[1, 2], vec![cut, vec![Blow::Restart(vec![2])]]);
}

/// All the voters are light peers, and nothing is pushed to those.
#[test]
fn a_hub_with_no_vote_passes_proposals_on_as_fast_as_they_come() -> Outcome {
    let mut fleet = Fleet::found(layout(&[0, 1, 1, 1, 0, 0, 0, 0], 7, Profile::GEO), 1);
    fleet.hosts.iter_mut().for_each(|host| host.paths.is_metered = true);
    (0..8).for_each(|host| fleet.start(host));
    fleet.settle(seconds(60))?;
    for number in 0..180 {
        lock_out(&mut fleet, 4 + number % 4, &format!("T{number}")).unwrap();
        fleet.run(Duration::from_millis(500))?;
    }
    fleet.settle(seconds(30)).map(drop)
}

/// The slowest of some lockouts, once `liars` have claimed for a while to be far ahead.
fn slowest_beside_bluffers(
    weights: &[u32],
    liars: &[usize],
    vessels: usize,
) -> Result<Duration, Violation> {
    let mut fleet = Fleet::found(layout(weights, vessels, Profile::LEO), 1);
    liars.iter().for_each(|&host| fleet.hosts[host].corrupt(Character::Bluff));
    (0..weights.len()).for_each(|host| fleet.start(host));
    fleet.run(seconds(60))?;
    let mut slowest = Duration::ZERO;
    for turbine in ["A", "B", "C"] {
        let (began, id) = (fleet.now(), lock_out(&mut fleet, 0, turbine).unwrap());
        while verdict(&fleet, 0, id).is_none() && fleet.now() < began + seconds(30) {
            fleet.step()?;
        }
        slowest = slowest.max(fleet.now() - began);
    }
    Ok(slowest)
}

#[test]
fn neighbours_that_claim_to_be_ahead_do_not_slow_the_rounds() -> Outcome {
    let weightless = slowest_beside_bluffers(&[1, 1, 1, 0, 0], &[3, 4], 0)?;
    let half_of_a_vessels = slowest_beside_bluffers(&[1; 4], &[1], 2)?;
    assert!(
        weightless.max(half_of_a_vessels) < seconds(4),
        "{weightless:?}, {half_of_a_vessels:?}"
    );
    Ok(())
}

#[test]
fn a_calm_fleet_sends_nothing_off_the_grid() -> Outcome {
    let mut fleet = Fleet::started(Layout::new(30, Profile::GEO), 1);
    fleet.hosts[28..].iter_mut().for_each(|host| host.paths.is_metered = true);
    fleet.settle(seconds(60))?;
    let mut crews = Crews::new(60, 40, 1);
    crews.work(&mut fleet, seconds(60))?;
    let kind = codec::encode(&Message::Unrouted(tidewatch_node::wire::Unrouted::Unfed))[0];
    let sent = |fleet: &Fleet| -> u64 {
        fleet.hosts.iter().filter_map(|host| host.bytes_by_kind().get(&kind)).sum()
    };
    let before = sent(&fleet);
    crews.work(&mut fleet, seconds(30))?;
    fleet.run(seconds(40))?;
    assert_eq!(sent(&fleet), before);
    Ok(())
}
