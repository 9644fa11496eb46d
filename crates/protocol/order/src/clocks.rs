//! The time that a quorum's clocks tell.
//!
//! Liars weigh under half of any quorum, so they can't reach the middle of its clocks from either end.
//! But an honest voter whose clock is unset counts as the latest, so that it meets no deadline, and
//! that can leave a liar in the middle. So the median stands only if more voters than can lie know a
//! time that is about as late. Otherwise the quorum does not know the time either.

use std::time::Duration;

use tidewatch_fleet::{Timestamp, Weight};

/// The clocks of honest voters that are current are nearer together than this. With any less, liars
/// that sign an unknown time could make the fleet's unknown, round after round.
const SPREAD_MAX: Duration = Duration::from_secs(120);

/// Their weighted median, or [`Timestamp::UNKNOWN`]. Any `honest_minimum` of the weight has an honest member.
pub fn median(mut clocks: Vec<(Timestamp, Weight)>, honest_minimum: Weight) -> Option<Timestamp> {
    clocks.sort_unstable_by_key(|&(time, _)| time);
    let (total, mut below) = (clocks.iter().map(|(_, weight)| weight).sum::<Weight>(), 0);
    let &(middle, _) = clocks.iter().find(|(_, weight)| {
        below += weight;
        below * 2 > total
    })?;
    let about_as_late = middle.before(SPREAD_MAX)..Timestamp::UNKNOWN;
    let backing: Weight =
        clocks.iter().filter(|(time, _)| about_as_late.contains(time)).map(|it| it.1).sum();
    let is_borne_out = backing >= honest_minimum || backing * 2 >= total;
    Some(if is_borne_out { middle } else { Timestamp::UNKNOWN })
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRUE: Timestamp = Timestamp(1_800_000_000_000);

    /// Every way to give so many voters one of these `times`.
    fn every(times: &[Timestamp], voters: u32) -> impl Iterator<Item = Vec<Timestamp>> {
        let kinds = times.len();
        (0..kinds.pow(voters))
            .map(move |way| (0..voters).map(|at| times[way / kinds.pow(at) % kinds]).collect())
    }

    #[test]
    fn two_liars_of_seven_neither_move_the_time_nor_make_it_unknown_by_themselves() {
        let (latest, year) = (TRUE.after(SPREAD_MAX), Duration::from_secs(365 * 86_400));
        let just_beyond = latest.after(Duration::from_secs(1));
        let lies = [TRUE.before(year), latest, just_beyond, TRUE.after(year), Timestamp::UNKNOWN];
        for voters in 3..=5 {
            for honest in every(&[TRUE, latest, Timestamp::UNKNOWN], voters) {
                let known = || honest.iter().copied().filter(|&it| it < Timestamp::UNKNOWN);
                for liars in every(&lies, 2) {
                    let clocks = honest.iter().chain(&liars).map(|&time| (time, 1)).collect();
                    let is_sound = match median(clocks, 3).unwrap() {
                        Timestamp::UNKNOWN => honest.contains(&Timestamp::UNKNOWN),
                        time => {
                            known().any(|it| it <= time)
                                && known().any(|it| time <= it.after(SPREAD_MAX))
                        }
                    };
                    assert!(is_sound, "{honest:?} with {liars:?}");
                }
            }
        }
    }
}
