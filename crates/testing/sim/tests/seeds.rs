//! A few dozen trials on every test run. `swarm` runs them by the thousand.

use rayon::prelude::*;
use tidewatch_liars::Character;
use tidewatch_sim::{Readers, Trial, Unhealed};

#[test]
fn the_promises_hold_under_drawn_faults() {
    (0..60).into_par_iter().for_each(|seed| {
        let mut trial = Trial::new(seed, &[]);
        if let Err(violation) = trial.run() {
            panic!("{}\nseed {seed}: {violation}. `swarm {seed}` replays it.", trial.story());
        }
    });
}

#[test]
fn a_read_shows_all_that_was_final_anywhere_under_drawn_faults() {
    let answers = (1000..1024).into_par_iter().map(|seed| {
        let liars = if seed % 2 == 0 { &[][..] } else { &[Character::Withhold, Character::Fork] };
        let mut trial = Trial::new(seed, liars);
        trial.readers = Some(Readers::default());
        if let Err(violation) = trial.run() {
            panic!("{}\nseed {seed}, with readers: {violation}", trial.story());
        }
        trial.readers.map_or(0, |readers| readers.answered.len())
    });
    assert!(answers.sum::<usize>() > 200);
}

#[test]
fn a_connected_quorum_decides_though_it_is_never_healed() {
    (0..16).into_par_iter().for_each(|seed| {
        let mut trial = Unhealed::draw(seed);
        if let Err(violation) = trial.run() {
            panic!(
                "{}\nseed {seed}: {violation}. `swarm {seed} --unhealed` replays it.",
                trial.story()
            );
        }
    });
}
