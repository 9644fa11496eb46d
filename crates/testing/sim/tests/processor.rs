//! A node that is short of processor is late, and that is all.

use std::time::Duration;

use tidewatch_sim::{Crews, Fleet, Layout, PROMISED, Profile, Trial};

const SPAN: Duration = Duration::from_secs(60);

/// The median time to final, and the share of a core that the busiest host used.
fn run_on(cores: Option<f64>) -> (Duration, f64) {
    let mut fleet = Fleet::started(Layout { cores, ..Layout::new(7, Profile::LEO) }, 1);
    fleet.settle(PROMISED).unwrap();
    Crews::new(60, 20, 1).work(&mut fleet, SPAN).unwrap();
    let spent = fleet.hosts.iter().map(|host| host.processor.spent.total()).max().unwrap();
    let used = spent.div_duration_f64(fleet.now());
    fleet.settle(PROMISED).unwrap();
    let waits = fleet.audit().proposals().map(|it| it.ordered_at.unwrap() - it.proposed_at);
    let mut waits = Vec::from_iter(waits);
    waits.sort_unstable();
    (waits[waits.len() / 2], used)
}

#[test]
fn a_host_uses_no_more_than_its_share_and_decides_later_for_it() {
    let [(free_wait, wanted), (short_wait, used)] = [None, Some(0.005)].map(run_on);
    assert!(wanted > 0.0075 && used < 0.0051, "it wanted {wanted} of a core, and used {used}");
    assert!(short_wait > free_wait * 2, "{short_wait:?}, and {free_wait:?} with free computing");
}

/// Without riding, the lists' round blocks and the attestations would make it nearly three.
#[test]
fn a_calm_round_takes_little_more_than_one_check_of_aggregates() {
    let mut fleet = Fleet::started(Layout::new(64, Profile::GEO), 1);
    fleet.settle(PROMISED).unwrap();
    let count = |fleet: &Fleet| {
        let checks: usize = fleet.hosts.iter().map(|host| host.processor.spent.bls_checks).sum();
        (checks as f64 / fleet.hosts.len() as f64, fleet.hosts[0].node().unwrap().view().frontier())
    };
    let before = count(&fleet);
    Crews::new(200, 128, 1).work(&mut fleet, SPAN / 2).unwrap();
    let after = count(&fleet);
    let each_round = (after.0 - before.0) / (after.1 - before.1) as f64;
    assert!(each_round < 1.5, "a round takes {each_round:.2} checks");
}

#[test]
fn the_promises_hold_when_drawn_faults_include_short_processors() {
    let stories = (10_000_000_002..).step_by(3).take(8).map(|seed| {
        let mut trial = Trial::new(seed, &[]);
        if let Err(violation) = trial.run() {
            panic!("{}\nseed {seed}: {violation}. `swarm {seed}` replays it.", trial.story());
        }
        trial.story()
    });
    assert!(stories.filter(|story| story.contains("FreeProcessor")).count() >= 4);
}
