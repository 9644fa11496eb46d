//! What a member keeps on its disk for the rounds, and what it does when the disk has lost some of that.

use tidewatch_sim::events_logged;

use super::*;

/// After a power cut across the fleet, the logs are all that is left of the last quorum and of a winner.
#[test]
fn all_that_the_view_has_taken_is_in_the_log_before_any_flush() -> Outcome {
    let mut fleet = Fleet::started(Layout::new(7, Profile::GEO), 1);
    fleet.hosts.iter_mut().for_each(|host| host.loss = 0.05);
    let (mut round_blocks, mut bodies, mut others) =
        (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    fleet.hosts[0].meddler = Some(Box::new(move |node, now, input, out| {
        node.step(now, input, out);
        for events in events_logged(out) {
            for (body, signers) in events.aggregates.iter().flat_map(|aggregate| &aggregate.parts) {
                round_blocks.extend(signers.iter().map(|signer| (*body, signer)));
            }
            bodies.extend(events.round_blocks.iter().map(|round_block| round_block.hash()));
            others.extend(events.lists.iter().map(|(list, _)| list.signature.0));
            others.extend(
                events.payload_blocks.iter().map(|payload_block| payload_block.signature.0),
            );
        }
        let (view, flushes) = (node.view(), out.iter().any(|it| matches!(it, Effect::Flush(_))));
        for round in (view.floor()..view.frontier() + 4).filter(|_| flushes) {
            for (body, _, signers) in view.round_blocks(round) {
                assert!(
                    bodies.contains(&body)
                        && signers.iter().all(|it| round_blocks.contains(&(body, it)))
                );
            }
            assert!(view.lists(round).all(|it| others.contains(&it.signed().signature.0)));
            assert!(view.payload_blocks(round).all(|it| others.contains(&it.signed().signature.0)));
        }
    }));
    fleet.settle(seconds(60))?;
    Crews::new(200, 40, 1).work(&mut fleet, seconds(60))?;
    assert!(fleet.audit().position() > 100);
    Ok(())
}

/// Nobody needs a proposal block that was made as the fleet stalled, so it comes back only if it is
/// shown.
#[test]
fn a_disk_that_has_lost_only_a_proposal_block_is_found_out_when_it_calls_the_roll() -> Outcome {
    for has_lost_it in [false, true] {
        let (mut fleet, _) = settled(4)?;
        fleet.run(seconds(20))?;
        fleet.hosts[2..].iter_mut().for_each(|host| host.crash());
        lock_out(&mut fleet, 0, "T042").unwrap();
        fleet.run(seconds(120))?;
        let (me, mut disk) = (fleet.hosts[0].member, fleet.hosts[0].back_up());
        disk.is_undetectable = true;
        disk.lose(|record| {
            matches!(record, Record::Events(events) if has_lost_it
                && events.signed_by(me).any(|(lane, _)| lane == tidewatch_order::Lane::ProposalBlock))
        });
        fleet.replace_disk(0, disk);
        [0, 2].into_iter().for_each(|host| fleet.start(host));
        fleet.run(seconds(60))?;
        let is_suspect = fleet.hosts[0].node().unwrap().is_on_a_suspect_disk();
        assert_eq!((is_suspect, status(&fleet, 0).voting), (has_lost_it, !has_lost_it));
    }
    Ok(())
}

/// Each has a third of the weight or more, so no round is made without it and no nonce can clear it.
#[test]
fn a_fleet_of_one_to_three_comes_back_from_its_own_disks_at_any_moment_of_a_change_of_roster() {
    let cases = Vec::from_iter((1..=3).flat_map(|members| (0..30).map(move |it| (members, it))));
    cases.into_par_iter().for_each(|(members, moment)| {
        let run = || {
            let mut fleet = Fleet::started(Layout::new(members, Profile::GEO), moment);
            fleet.settle(seconds(60))?;
            let act = Act::Weight { member: "p001".into(), weight: 2 };
            assert!(Stewards::default().propose(&mut fleet, 0, act));
            fleet.run(Duration::from_millis(500 + 200 * moment))?;
            for host in 0..if moment % 2 == 0 { members } else { 1 } {
                fleet.hosts[host].crash();
                fleet.start(host);
            }
            fleet.settle(seconds(60))?;
            let id = lock_out(&mut fleet, 0, "T042").unwrap();
            fleet.run(seconds(15))?;
            assert_eq!((status(&fleet, 0).epoch, verdict(&fleet, 0, id)), (1, Some(Ok(()))));
            Outcome::Ok(())
        };
        assert_eq!(run(), Ok(()), "{members} members, moment {moment}");
    });
}
