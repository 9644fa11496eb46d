//! No turbine is safe over a minute after its plant has said otherwise or fallen silent, and no
//! value is good.

use rayon::prelude::*;
use tidewatch_liars::Character;
use tidewatch_sim::{Sessions, Trial};

#[test]
fn no_turbine_is_safe_on_silence_and_each_is_again_after_healing_under_drawn_faults() {
    let looks = (2000..2024).into_par_iter().chain([3073, 5022]).map(|seed| {
        let liars = if seed % 3 == 0 { &[Character::Withhold, Character::Fork][..] } else { &[] };
        let mut trial = Trial::with_isolations(seed, liars);
        if let Err(violation) = trial.run() {
            panic!("{}\nseed {seed}: {violation}. `swarm {seed} --isolations`", trial.story());
        }
        trial.isolations.map_or((0, 0), |it| (it.safe, it.tempted))
    });
    let (safe, tempted) = looks.reduce(|| (0, 0), |all, one| (all.0 + one.0, all.1 + one.1));
    assert!(
        safe > 5000 && tempted > 1000,
        "only {safe} safe looks, and {tempted} that could go wrong"
    );
}

#[test]
fn no_value_is_good_on_silence_under_drawn_faults() {
    let looks = (2000..2024).into_par_iter().map(|seed| {
        let liars = if seed % 3 == 0 { &[Character::Withhold, Character::Fork][..] } else { &[] };
        let mut trial = Trial::with_isolations(seed, liars);
        trial.isolations.as_mut().unwrap().sessions = Some(Sessions::default());
        if let Err(violation) = trial.run() {
            panic!("{}\nseed {seed}, with sessions: {violation}", trial.story());
        }
        trial.isolations.and_then(|it| it.sessions).map_or((0, 0), |it| (it.good, it.tempted))
    });
    let (good, tempted) = looks.reduce(|| (0, 0), |all, one| (all.0 + one.0, all.1 + one.1));
    assert!(
        good > 5000 && tempted > 1000,
        "only {good} good looks, and {tempted} that could go wrong"
    );
}
