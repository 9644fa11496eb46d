//! What the keys of a past roster can do to a node that comes back.

use std::collections::BTreeSet;
use std::time::Duration;

use rayon::prelude::*;
use tidewatch_fleet::codec;
use tidewatch_ledger::Act;
use tidewatch_liars::Step;
use tidewatch_node::sync::Answer;
use tidewatch_node::wire::Message;
use tidewatch_node::{Effect, Input, State};
use tidewatch_sim::{Backup, Crews, Fleet, Layout, PROMISED, Profile, Stewards, Violation};

type Outcome = Result<(), Violation>;

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// An ordinary node that will not hear of any later roster.
fn stuck_in_the_past() -> Step {
    Box::new(|node, now, input, out| {
        if let Input::Received { bytes, .. } = &input
            && let Ok(Message::Answer(..)) = codec::decode(bytes)
        {
            return;
        }
        node.step(now, input, out);
    })
}

/// Three of four founders, by now three of 13 members, begin the fleet's history again without its
/// lockout. The fourth loses its disk, and hears only them from `after` their new beginning.
fn meet_a_second_history(after: Duration) -> Outcome {
    let (mut fleet, victim) = (Fleet::found(Layout::new(4, Profile::GEO), 1), 3);
    let unused: Vec<_> = fleet.hosts.iter().map(|host| host.back_up()).collect();
    (0..4).for_each(|host| fleet.start(host));
    let mut stewards = Stewards::default();
    for _ in 4..13 {
        fleet.settle(PROMISED)?;
        let act = stewards.admission(&mut fleet, 1, false);
        assert!(stewards.propose(&mut fleet, 2, act));
        fleet.run(seconds(20))?;
        assert_eq!(stewards.welcome(&mut fleet, &BTreeSet::new()), None);
    }
    fleet.settle(PROMISED)?;
    assert!(matches!(fleet.lock_out(4, "T042"), Some(Ok(_))));
    fleet.run(seconds(20))?;

    fleet.cut(&BTreeSet::from([0, 1, 2, victim]));
    fleet.replace_disk(victim, Backup::default());
    for (host, mut disk) in unused.into_iter().enumerate().take(victim) {
        disk.is_undetectable = true;
        fleet.replace_disk(host, disk);
        fleet.hosts[host].forget_later_rosters();
        fleet.start(host);
        fleet.hosts[host].corrupt_with(stuck_in_the_past());
    }
    assert!(matches!(fleet.lock_out(0, "FALSE"), Some(Ok(_))));
    fleet.run(after)?;
    fleet.start(victim);
    for _ in 0..90 {
        fleet.run(seconds(1))?;
        let status = fleet.hosts[victim].status(fleet.now()).unwrap();
        assert_eq!((status.state, status.position), (State::CatchingUp, 0));
    }
    let captor = fleet.hosts[0].status(fleet.now()).unwrap();
    assert_eq!((captor.epoch, captor.certified_position, captor.peers), (0, 1, 3));

    fleet.heal();
    fleet.settle(PROMISED).map(drop)
}

#[test]
fn captured_founders_can_not_lead_an_empty_disk_through_false_rounds() -> Outcome {
    meet_a_second_history(Duration::ZERO)
}

#[test]
fn captured_founders_can_not_certify_a_false_ledger_to_an_empty_disk() -> Outcome {
    meet_a_second_history(seconds(90))
}

/// It signs nothing in the second epoch, and offers the way there with no ledger.
fn grudging() -> Step {
    Box::new(|node, now, input, out| {
        if node.ledger().roster().epoch > 0 && matches!(input, Input::Flushed(_)) {
            return;
        }
        node.step(now, input, out);
        for effect in out {
            if let Effect::Send { bytes, .. } = effect
                && let Ok(Message::Answer(want, Answer::Certificate(..))) = codec::decode(bytes)
            {
                *bytes = codec::encode(&Message::Answer(want, Answer::Lacking));
            }
        }
    })
}

/// The new epoch has no quorum without the node that returns, so its only certified ledger is the
/// one that closed the old.
#[test]
fn a_succession_with_no_ledger_does_not_wedge_a_returning_node() -> Outcome {
    (1..=12).into_par_iter().try_for_each(|seed| {
        let (mut fleet, liar, back) = (Fleet::started(Layout::new(4, Profile::GEO), seed), 2, 3);
        fleet.settle(PROMISED)?;
        fleet.hosts[liar].corrupt_with(grudging());
        fleet.hosts[back].crash();
        Crews::new(200, 40, seed).work(&mut fleet, seconds(90))?;
        let keys = (0..4).map(|it| tidewatch_fleet::trial::steward_key(it).public()).collect();
        let act = Act::Stewards(tidewatch_fleet::Stewards { keys, needed: 2 });
        assert!(Stewards::default().propose(&mut fleet, 0, act));
        fleet.run(seconds(30))?;
        assert_eq!(fleet.audit().roster().epoch, 1);
        fleet.start(back);
        fleet.run(seconds(20))?;
        fleet.hosts[liar].crash();
        assert!(matches!(fleet.lock_out(0, "ANOTHER"), Some(Ok(_))));
        fleet.settle(PROMISED).map(drop)
    })
}
