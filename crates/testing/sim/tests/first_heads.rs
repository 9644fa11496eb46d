//! Every lockout waits through a change of roster, so an epoch's first head must come soon.

use std::time::Duration;

use tidewatch_ledger::Act;
use tidewatch_node::Node;
use tidewatch_order::{Count, Role};
use tidewatch_sim::{Crews, Fleet, Layout, PROMISED, Profile, Stewards, Violation};

#[test]
fn the_first_round_that_can_have_a_head_orders_what_waited_through_a_change_of_roster()
-> Result<(), Violation> {
    for members in [7, 36] {
        let mut fleet = Fleet::started(Layout::new(members, Profile::GEO), 1);
        fleet.settle(PROMISED)?;
        let act = Act::Address { member: "p004".into(), address: "192.0.2.4:7400".parse().ok() };
        assert!(Stewards::default().propose(&mut fleet, 0, act));
        let (mut crews, until) = (Crews::new(200, 400, 1), fleet.now() + PROMISED);
        let reached = |node: &Node| (node.view().roster().epoch, node.view().frontier());
        while reached(fleet.hosts[0].node().unwrap()) < (1, 8) {
            assert!(fleet.now() < until, "the next epoch does not get going");
            crews.work(&mut fleet, Duration::from_millis(200))?;
        }
        let view = fleet.hosts[0].node().unwrap().view();
        let has_head = view.payload_blocks(1).any(|it| {
            let is_elected = view.verdict(Count::first(1), it.slot) == Some(Some(it.hash()));
            is_elected && it.slot.role == Role::CandidateBlock && !it.load.proposals.is_empty()
        });
        assert!(has_head, "among {members}");
    }
    Ok(())
}
