//! Changes of key where few members can reach each other. No host is handed a chain of rosters: each
//! takes up its new key only when its own chain names it.

use tidewatch_fleet::{MemberId, Standing, trial};
use tidewatch_node::sync::{Answer, Want};
use tidewatch_node::{Input, TICK};
use tidewatch_sim::PROMISED;

use super::*;

fn afloat(platforms: usize, vessels: usize, seed: u64) -> Result<Fleet, Violation> {
    let layout = Layout { vessels, ..Layout::new(platforms + vessels, Profile::GEO) };
    let mut fleet = Fleet::started(layout, seed);
    fleet.settle(PROMISED).map(|_| fleet)
}

fn rotate(fleet: &mut Fleet, stewards: &mut Stewards, host: usize) {
    let act = stewards.rotation(host, SecretKey::from_seed([host as u8 + 1; 32]));
    assert!(stewards.propose(fleet, 0, act));
}

/// Runs until all but the `dark` are live and voting in that epoch.
fn reach(fleet: &mut Fleet, stewards: &mut Stewards, epoch: u64, dark: &[usize]) -> Outcome {
    let deadline = fleet.now() + PROMISED;
    let is_there = |it: Status| (it.epoch, it.state, it.voting) == (epoch, State::Live, true);
    while let Some(late) =
        (0..fleet.hosts.len()).find(|it| !dark.contains(it) && !is_there(status(fleet, *it)))
    {
        assert!(fleet.now() < deadline, "{:?}", status(fleet, late));
        fleet.run(seconds(1))?;
        stewards.switch_unaided(fleet);
    }
    Ok(())
}

#[test]
fn the_only_platform_that_is_up_gets_a_new_key() -> Outcome {
    (0..8).into_par_iter().try_for_each(|seed| {
        let (fleet, stewards) = (&mut afloat(2, 3, seed)?, &mut Stewards::default());
        fleet.hosts[1].crash();
        rotate(fleet, stewards, 0);
        reach(fleet, stewards, 1, &[1])
    })
}

#[test]
fn the_hub_of_a_star_gets_a_new_key_though_all_restart_as_the_epoch_ends() -> Outcome {
    (0..8).into_par_iter().try_for_each(|seed| {
        let (fleet, stewards) = (&mut afloat(4, 0, seed)?, &mut Stewards::default());
        (1..4).for_each(|host| fleet.hosts[host].deaf_to.extend(1..4));
        fleet.run(seconds(15))?;
        rotate(fleet, stewards, 0);
        while (0..4).all(|host| status(fleet, host).epoch == 0) {
            assert!(fleet.now() < PROMISED, "the motion is not final");
            fleet.step()?;
        }
        for host in (0..4).filter(|_| seed % 2 == 1) {
            fleet.hosts[host].crash();
            fleet.start(host);
        }
        reach(fleet, stewards, 1, &[])
    })
}

/// The two are cut off between the head that replaces the key and its certificate.
#[test]
#[should_panic(expected = "the stolen key is still linked")] // Open: halts-7
fn known_bug_a_stolen_key_keeps_its_links_if_its_replacement_is_never_certified() {
    let (fleet, stewards) = (&mut afloat(7, 0, 1).unwrap(), &mut Stewards::default());
    let act = stewards.rotation_after_theft(6, SecretKey::from_seed([7; 32]));
    assert!(stewards.propose(fleet, 0, act));
    while status(fleet, 0).epoch == 0 {
        assert!(fleet.now() < PROMISED, "the motion is not final");
        fleet.step().unwrap();
    }
    fleet.cut(&BTreeSet::from([0, 6]));
    fleet.run(seconds(60)).unwrap();
    assert!(status(fleet, 0).peers == 0, "the stolen key is still linked");
}

/// Its own key, the vessels' keys, or both. Only vessels are left to tell it, and it can't dial those.
#[test]
fn a_platform_learns_from_its_callers_of_the_keys_that_changed_while_it_was_dark() -> Outcome {
    [1..2, 2..5, 1..5].into_par_iter().try_for_each(|rotated| {
        let (fleet, stewards) = (&mut afloat(2, 3, 1)?, &mut Stewards::default());
        fleet.cut(&BTreeSet::from([1]));
        for (epoch, host) in (1..).zip(rotated.clone()) {
            rotate(fleet, stewards, host);
            reach(fleet, stewards, epoch, &[1])?;
        }
        fleet.heal();
        fleet.cut(&BTreeSet::from([0]));
        reach(fleet, stewards, rotated.len() as u64, &[0])
    })
}

#[test]
fn a_platform_that_only_live_vessels_can_reach_is_told_of_its_new_key() -> Outcome {
    let (fleet, stewards) = (&mut afloat(2, 3, 1)?, &mut Stewards::default());
    fleet.cut(&BTreeSet::from([1]));
    rotate(fleet, stewards, 1);
    reach(fleet, stewards, 1, &[1])?;
    fleet.heal();
    [0, 1].into_iter().for_each(|host| fleet.hosts[host].deaf_to.extend([0, 1]));
    reach(fleet, stewards, 1, &[])
}

#[test]
fn a_member_that_was_removed_while_dark_learns_that_and_nothing_later() -> Outcome {
    let (fleet, stewards) = (&mut afloat(4, 1, 1)?, &mut Stewards::default());
    fleet.cut(&BTreeSet::from([4]));
    let member = status(fleet, 4).name;
    assert!(stewards.propose(fleet, 0, Act::Remove { member }));
    reach(fleet, stewards, 1, &[4])?;
    rotate(fleet, stewards, 1);
    reach(fleet, stewards, 2, &[4])?;
    fleet.heal();
    fleet.run(seconds(60))?;
    let (removed, node) = (status(fleet, 4), fleet.hosts[4].node().unwrap());
    assert_eq!((removed.standing, removed.peers, removed.position), (Standing::Removed, 0, 0));
    assert_eq!(node.latest_roster().epoch, 1);
    Ok(())
}

#[test]
fn a_former_key_gets_its_own_succession_once_and_a_strangers_key_nothing() -> Outcome {
    let (fleet, stewards) = (&mut afloat(4, 0, 1)?, &mut Stewards::default());
    for host in [1, 2] {
        rotate(fleet, stewards, host);
        reach(fleet, stewards, host as u64, &[])?;
    }
    let mut now = fleet.hosts[0].clock(fleet.now());
    let node = fleet.hosts[0].node_mut().unwrap();
    let [former, strange] =
        [trial::member_key(1), SecretKey::from_seed([77; 32])].map(|it| it.public());
    assert_eq!((node.admits(&former), node.receives(&strange)), (None, None));
    let peer: MemberId = node.receives(&former).unwrap();
    let mut given_to = |key| {
        let out = &mut Vec::new();
        node.step(now, Input::Connected { peer, dialed: false, path: Default::default() }, out);
        node.step(now, Input::Proved(peer, key), out);
        let certificate = Want::Certificate { above: Default::default() };
        for want in [certificate].into_iter().chain([0, 0, 1].map(Want::Successions)) {
            let bytes = codec::encode(&Message::Request(vec![want]));
            node.step(now, Input::Received { peer, bytes }, out);
            for _ in 0..25 {
                now.uptime += TICK;
                node.step(now, Input::Tick, out);
            }
        }
        let sent = out.iter().filter_map(|effect| match effect {
            Effect::Send { peer: to, bytes, .. } if *to == peer => codec::decode(bytes).ok(),
            _ => None,
        });
        let given = sent.flat_map(|message| match message {
            Message::Answer(Want::Successions(_), Answer::Successions(given)) => given,
            Message::Answer(Want::Successions(_), Answer::Lacking) => Vec::new(),
            Message::Request(wants) if wants == [Want::Successions(2)] => Vec::new(),
            other => panic!("a visitor was sent {other:?}"),
        });
        Vec::from_iter(given.map(|it| it.epoch()))
    };
    assert_eq!([former, strange].map(&mut given_to), [vec![0], vec![]]);
    Ok(())
}
