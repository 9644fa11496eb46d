//! A vessel whose link is sound is not called dark, whatever befalls the platforms. No two vessels are
//! linked, so it is at another vessel that this is hardest.

use tidewatch_sim::PROMISED;

use super::*;

const MEMBERS: usize = 30;
const VESSELS: std::ops::Range<usize> = 26..MEMBERS;
/// An alarm takes ten.
const UNHEARD_MAX: Duration = seconds(8);

fn vessels_with_crews_out(seed: u64) -> Result<Fleet, Violation> {
    let layout = Layout { vessels: VESSELS.len(), ..Layout::new(MEMBERS, Profile::GEO) };
    let mut fleet = Fleet::started(layout, seed);
    fleet.settle(PROMISED)?;
    let lockouts = VESSELS.map(|it| lock_out(&mut fleet, it, &format!("T{it}")).unwrap());
    let lockouts = Vec::from_iter(lockouts);
    fleet.run(seconds(15))?;
    for (vessel, lockout) in VESSELS.zip(lockouts) {
        let dispatch = Decision::Dispatch { lockout, crew: format!("C{vessel}") };
        fleet.propose(vessel, Request::by("ada", dispatch)).unwrap().unwrap();
    }
    fleet.run(seconds(20))?;
    Ok(fleet)
}

/// The longest that one vessel goes without hearing another.
fn longest_unheard(fleet: &mut Fleet, span: Duration) -> Result<Duration, Violation> {
    let (began, mut longest) = (fleet.now(), Duration::ZERO);
    let mut heard_at = [[began; MEMBERS]; MEMBERS];
    while fleet.now() < began + span {
        fleet.run(Duration::from_millis(200))?;
        for reader in VESSELS {
            let host = &fleet.hosts[reader];
            let heard = host.node().unwrap().heard(host.clock(fleet.now()));
            for vessel in VESSELS {
                if heard.contains(fleet.hosts[vessel].member) {
                    heard_at[reader][vessel] = fleet.now();
                }
                longest = longest.max(fleet.now() - heard_at[reader][vessel]);
            }
        }
    }
    Ok(longest)
}

#[test]
fn no_vessel_seems_dark_when_platforms_die_or_return_or_the_fleet_stalls_for_a_while() {
    let story = |seed| -> Result<_, Violation> {
        let (mut fleet, mut longest) = (vessels_with_crews_out(seed)?, Vec::new());
        for (platforms, away_s) in [(1, 40), (8, 40), (11, 20)] {
            (0..platforms).for_each(|it| fleet.hosts[it * 2].crash());
            longest.push(longest_unheard(&mut fleet, seconds(away_s))?);
            (0..platforms).for_each(|it| fleet.start(it * 2));
            longest.push(longest_unheard(&mut fleet, seconds(50))?);
        }
        Ok(longest)
    };
    let longest = Vec::from_par_iter((1..=4).into_par_iter().map(|seed| story(seed).unwrap()));
    assert!(longest.iter().flatten().all(|&it| it < UNHEARD_MAX), "{longest:.1?}");
}
