//! Catching up beside neighbours that falsify, withhold or dribble their answers.

use super::*;

const VESSEL: usize = 15;
const THIN: Capacity = Capacity { up_bits_s: 32_000, down_bits_s: 64_000 };
/// A misleader's way goes by its number.
const FALSIFIER: usize = 3;
const DRIBBLER: usize = 4;
const STALLER: usize = 5;

/// Its ledger takes the thin link over half a minute.
fn with_a_large_ledger() -> Result<(Fleet, Crews), Violation> {
    let layout = Layout { watches_signatures: false, ..Layout::new(16, Profile::GEO) };
    let mut fleet = Fleet::started(layout, 1);
    fleet.settle(seconds(40))?;
    for turbine in 0..3200 {
        lock_out(&mut fleet, turbine % 14, &format!("T{turbine:060}")).unwrap();
    }
    fleet.run(seconds(1))?;
    fleet.settle(seconds(120))?;
    Ok((fleet, Crews::new(200, 40, 1)))
}

#[test]
fn a_follower_keeps_its_minute_and_fetches_no_ledger_beside_misleaders() -> Outcome {
    keep_the_minute_beside_misleaders(true, |live| {
        assert!(live.iter().filter(|&&it| it).count() > live.len() / 2, "{live:?}");
        assert_eq!(live.last(), Some(&true), "{live:?}");
    })
}

/// It trails by 20 to 50 rounds, so its proofs come nearly as old as they may get.
#[test]
#[should_panic(expected = "the follower is not live")] // Open: halts-12
fn known_bug_a_follower_does_not_stay_live_beside_misleaders() {
    let stays_live = |live: &[bool]| {
        assert!(live[2..].iter().all(|&it| it), "the follower is not live: {live:?}");
    };
    keep_the_minute_beside_misleaders(true, stays_live).unwrap();
}

#[test]
fn with_only_certificates_the_minute_is_still_kept_beside_misleaders() -> Outcome {
    keep_the_minute_beside_misleaders(false, |live| assert_eq!(live.last(), Some(&false)))
}

/// `judge` is told whether the follower was live after each ten seconds.
fn keep_the_minute_beside_misleaders(has_rounds: bool, judge: fn(&[bool])) -> Outcome {
    [&[FALSIFIER][..], &[FALSIFIER, DRIBBLER, STALLER, 6, 7]].into_par_iter().try_for_each(
        |liars| {
            let (mut fleet, mut crews) = with_a_large_ledger()?;
            liars.iter().for_each(|&liar| fleet.hosts[liar].corrupt(Character::Mislead));
            fleet.hosts[VESSEL].crash();
            fleet.hosts[VESSEL].set_capacity(THIN);
            crews.work(&mut fleet, seconds(20))?;
            fleet.hosts[VESSEL].meddler = (!has_rounds).then(without_rounds);
            fleet.start(VESSEL);

            let (mut due, mut live) = (Vec::new(), Vec::new());
            for turn in 0..15 {
                let ours = lock_out(&mut fleet, VESSEL, &format!("V{turn}")).unwrap();
                due.push((fleet.audit().position(), ours));
                // These fall all over the ledger, and so change most of its pieces.
                for turbine in (turn..3200).step_by(100) {
                    lock_out(&mut fleet, 0, &format!("T{turbine:060}a")).unwrap();
                }
                crews.work(&mut fleet, seconds(10))?;
                live.push(status(&fleet, VESSEL).state == State::Live);
                if let Some(&(position, ours)) = due.iter().nth_back(5) {
                    let reached = status(&fleet, VESSEL).position;
                    assert!(reached >= position, "{liars:?}: at {reached} of {position}");
                    assert_eq!(verdict(&fleet, VESSEL, ours), Some(Ok(())), "{liars:?}");
                }
            }
            assert_eq!(ledger_bytes_sent(&fleet), 0, "{liars:?}");
            judge(&live);
            Ok(())
        },
    )
}

/// By the time that it hears the honest, they have let go of the ledger that the liar offered.
#[test]
fn an_empty_disk_that_hears_a_misleader_first_is_whole_a_minute_after_it_hears_the_rest() -> Outcome
{
    [FALSIFIER, DRIBBLER, STALLER].into_par_iter().try_for_each(|first| {
        let (mut fleet, mut crews) = with_a_large_ledger()?;
        (3..8).for_each(|liar| fleet.hosts[liar].corrupt(Character::Mislead));
        crews.work(&mut fleet, seconds(10))?;
        fleet.replace_disk(VESSEL, Backup::default());
        fleet.hosts[VESSEL].deaf_to = (0..VESSEL).filter(|&host| host != first).collect();
        fleet.start(VESSEL);
        crews.work(&mut fleet, seconds(25))?;
        fleet.heal();

        crews.work(&mut fleet, seconds(60))?;
        let Status { state, history_missing, .. } = status(&fleet, VESSEL);
        assert_eq!((state, history_missing.0), (State::Live, 0), "{first}");
        fleet.settle(seconds(60)).map(drop)
    })
}

/// It hears only the liars at first, and so has jumped to their checkpoint and is fetching their rounds.
#[test]
fn liars_that_dribble_rounds_do_not_hold_a_node_in_pursuit() -> Outcome {
    [[1, 3], [2, 4]].into_par_iter().try_for_each(|liars| {
        let (mut fleet, mut crews) = settled(7)?;
        liars.iter().for_each(|&liar| fleet.hosts[liar].corrupt(Character::Dribble));
        fleet.hosts[0].crash();
        crews.work(&mut fleet, seconds(60))?;
        fleet.hosts[0].deaf_to = (1..7).filter(|host| !liars.contains(host)).collect();
        fleet.start(0);
        crews.work(&mut fleet, seconds(30))?;
        fleet.heal();
        crews.work(&mut fleet, seconds(30))?;
        assert_eq!(status(&fleet, 0).state, State::Live, "{liars:?}");
        Ok(())
    })
}
