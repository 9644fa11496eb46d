//! Lost disks of members that the fleet can't do without.

use super::*;

#[test]
fn a_node_knows_whether_its_old_disk_halts_the_fleet_for_good() -> Outcome {
    for (weights, halts) in
        [(vec![1], true), (vec![2, 1, 1, 1], true), (vec![1; 3], true), (vec![1; 4], false)]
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
