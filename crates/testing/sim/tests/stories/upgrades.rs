//! New rules, as seen by a node that lacks them.

use tidewatch_fleet::RULES_NEWEST;

use super::*;

#[test]
fn a_node_is_not_live_from_the_step_in_which_it_learns_of_rules_that_it_lacks() -> Outcome {
    let (mut fleet, outdated) = (Fleet::found(Layout::new(5, Profile::GEO), 1), 4);
    fleet.hosts[..outdated].iter_mut().for_each(|host| host.config.rules = RULES_NEWEST + 1);
    (0..=outdated).for_each(|host| fleet.start(host));
    fleet.settle(seconds(40))?;
    fleet.run(seconds(20))?;
    assert_eq!(status(&fleet, outdated).state, State::Live);

    fleet.hosts[outdated].meddler = Some(Box::new(|node, now, input, out| {
        node.step(now, input, out);
        let is_live = node.state(now) == State::Live;
        assert!(!is_live || node.missing_rules().is_none(), "it is live and must upgrade");
    }));
    assert!(Stewards::default().propose(&mut fleet, 0, Act::Rules { version: RULES_NEWEST + 1 }));
    fleet.run(seconds(60))?;
    assert_eq!(fleet.hosts[outdated].node().unwrap().missing_rules(), Some(RULES_NEWEST + 1));
    Ok(())
}
