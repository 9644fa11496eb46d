//! What a node says of itself while its roster changes.

use std::time::Duration;

use tidewatch_fleet::SecretKey;
use tidewatch_ledger::Act;
use tidewatch_sim::{Fleet, Layout, PROMISED, Profile, Stewards, Violation};

#[test]
fn no_status_gives_an_epoch_with_the_vote_of_the_one_before() -> Result<(), Violation> {
    for is_rotated in [true, false] {
        let (mut fleet, mut stewards) =
            (Fleet::started(Layout::new(5, Profile::GEO), 1), Stewards::default());
        fleet.run(Duration::from_secs(1))?;
        fleet.settle(PROMISED)?;
        let status = |fleet: &Fleet| fleet.hosts[1].status(fleet.now());
        assert!(status(&fleet).unwrap().voting);
        let act = match is_rotated {
            true => stewards.rotation(1, SecretKey::from_seed([7; 32])),
            false => Act::Weight { member: "p002".into(), weight: 0 },
        };
        assert!(stewards.propose(&mut fleet, 0, act));
        let deadline = fleet.now() + PROMISED;
        while status(&fleet).unwrap().epoch == 0 {
            assert!(fleet.now() < deadline, "the roster has not changed");
            fleet.step()?;
        }
        assert!(!status(&fleet).unwrap().voting);
    }
    Ok(())
}
