//! A few dozen trials on every test run. `swarm` runs them by the thousand.

use rayon::prelude::*;
use tidewatch_liars::Character;
use tidewatch_sim::Trial;

#[test]
fn the_promises_hold_under_drawn_faults() {
    (0..60).into_par_iter().for_each(|seed| {
        let mut trial = Trial::new(seed, &[]);
        if let Err(violation) = trial.run() {
            panic!("{}\nseed {seed}: {violation}. `swarm {seed}` replays it.", trial.story());
        }
    });
}

/// One member saw the epoch end by a twin's event, and the rest held only the other branch of that
/// slot. A seed's story shifts with the code, so the stories hold each step of the cure as well.
#[test]
fn an_epoch_that_ended_by_one_branch_of_a_fork_ends_for_those_that_hold_the_other() {
    let drawn_from = Character::all().split(|&it| it == Character::Mislead).next().unwrap();
    Trial::new(23_021_340, drawn_from).run().unwrap();
}

/// Three platforms lost or damaged their disks in turn, and one entry was left on the vessel alone.
#[test]
fn history_that_only_a_vessel_holds_is_fetched_from_it() {
    Trial::new(505_422_755, Character::all()).run().unwrap();
}
