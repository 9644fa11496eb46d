//! Lost disks in a fleet whose only quorum is all of it.

use super::*;

/// The audit would see a second signature, and a verdict that changed.
#[test]
fn it_goes_on_after_each_member_in_turn_has_had_an_old_or_empty_disk() {
    (0..12u64).into_par_iter().for_each(|seed| {
        let members = 2 + seed as usize % 2;
        let mut fleet = Fleet::started(Layout::new(members, Profile::GEO), seed);
        let mut crews = Crews::new(200, 40, seed);
        fleet.settle(seconds(60)).unwrap();
        for host in 0..members {
            let disk = if seed % 4 < 2 { fleet.hosts[host].back_up() } else { Backup::default() };
            crews.work(&mut fleet, Duration::from_millis(1000 + 2730 * seed)).unwrap();
            fleet.replace_disk(host, disk);
            if seed % 3 == 0 {
                // Until its last events have arrived. One that reaches nobody is signed afresh.
                fleet.run(seconds(5)).unwrap();
                fleet.hosts.iter_mut().for_each(|it| it.crash());
                (0..members).filter(|&it| it != host).for_each(|it| fleet.start(it));
            }
            fleet.start(host);
            fleet.settle(seconds(120)).unwrap_or_else(|it| panic!("seed {seed}: {it:?}"));
        }
    });
}

#[test]
fn an_old_disk_does_not_vote_while_another_member_is_dark_or_on_an_old_disk_too() -> Outcome {
    for is_dark in [false, true] {
        let (mut fleet, mut crews) = settled(3)?;
        let backups = Vec::from_iter(fleet.hosts.iter().map(|it| it.back_up()));
        crews.work(&mut fleet, seconds(20))?;
        fleet.hosts[2].crash();
        for (host, backup) in backups.into_iter().enumerate().take(if is_dark { 1 } else { 3 }) {
            fleet.replace_disk(host, backup);
        }
        (0..if is_dark { 1 } else { 3 }).for_each(|host| fleet.start(host));
        fleet.run(seconds(90))?;
        assert!(!fleet.hosts[0].is_cleared());
    }
    Ok(())
}

#[test]
fn a_node_knows_whether_its_old_disk_halts_the_fleet_for_good() -> Outcome {
    for (weights, halts) in
        [(vec![1], true), (vec![2, 1, 1, 1], true), (vec![1; 3], false), (vec![1; 4], false)]
    {
        let layout = Layout::new(weights.len(), Profile::GEO);
        let mut fleet = Fleet::started(Layout { weights, ..layout }, 1);
        fleet.settle(seconds(60))?;
        fleet.replace_disk(0, fleet.hosts[0].back_up());
        fleet.start(0);
        assert_eq!(status(&fleet, 0).is_stranded_by_its_disk, halts);
        fleet.run(seconds(90))?;
        assert_eq!(status(&fleet, 0).voting, !halts);
    }
    Ok(())
}
