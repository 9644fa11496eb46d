//! When a member of ten signs, after a few rounds that each took 800 ms to arrive.

use std::ops::Range;
use std::time::Duration;

use tidewatch_fleet::{MemberId, Round};
use tidewatch_order::{Pace, Pacer, ranking};

use crate::history::{History, Index};

const TRANSIT_MS: u64 = 800;
const LAST: Round = 5;
/// The worst-ranked event of the round before `LAST`.
const BID: Index = 10 * LAST as Index - 1;

/// Milliseconds from signing round `LAST` to signing the next. Only the members of these `ranks` in
/// round `LAST` are heard in it.
fn wait(period_ms: u64, ranks: Range<usize>) -> u64 {
    wait_with(period_ms, ranks, 0, 240)
}

/// The same, where this many of them have missed a bid of the round before, and the grace is so long.
fn wait_with(period_ms: u64, ranks: Range<usize>, missed_by: usize, grace_ms: u64) -> u64 {
    let period = Duration::from_millis(period_ms);
    let (mut history, mut pacer) = (History::new(&[1; 10]), Pacer::default());
    let (mut signed_at, mut waited) = (0, 0);
    for round in 0..=LAST {
        let ranked: Vec<MemberId> = ranking(&history.roster, round).collect();
        let heard = if round == LAST { &ranked[ranks.clone()] } else { &ranked };
        let parents: Vec<_> =
            (0..history.events.len()).skip(10 * round.max(1) as usize - 10).collect();
        for (at, &author) in heard.iter().enumerate() {
            let has_missed = |&parent: &Index| parent == BID && at < missed_by;
            let parents = parents.iter().copied().filter(|parent| !has_missed(parent));
            history.sign(author, round, round, parents.collect());
        }
        let dag = history.view(0, &Vec::from_iter(0..history.events.len())).dag;
        let grace_until = Duration::from_millis(signed_at + TRANSIT_MS + grace_ms);
        let pace = Pace { period, grace_until };
        let is_time = |wait: &u64| {
            let now = Duration::from_millis(signed_at + wait);
            pacer.is_time_to_sign(now, &dag, (ranked[7], round + 1), pace, |&index| index == BID)
        };
        waited = (TRANSIT_MS..).step_by(10).find(is_time).expect("waiting always ends");
        signed_at += waited;
    }
    waited
}

#[test]
fn a_whole_round_is_signed_on_at_once_and_a_thin_one_after_the_grace() {
    assert_eq!(wait(100, 0..10), 800);
    assert!((1040..=1050).contains(&wait(100, 0..7)));
}

#[test]
fn a_likely_head_that_alone_is_missing_gets_only_the_grace() {
    assert_eq!(wait(100, 1..10), wait(100, 0..9));
}

#[test]
fn the_missing_get_a_whole_transit_only_if_they_have_the_casting_vote() {
    let [elected, close, lost] = [1, 2, 5].map(|missed_by| wait_with(100, 0..8, missed_by, 240));
    assert!((1600..=1610).contains(&close));
    assert_eq!([elected, lost], [wait(100, 0..8); 2]);
}

#[test]
fn a_long_grace_is_waited_out_unless_the_round_is_whole() {
    assert_eq!(wait_with(100, 0..7, 0, 900), 1700);
    assert_eq!(wait_with(100, 0..10, 0, 900), 800);
}

#[test]
fn a_whole_round_still_waits_out_the_period() {
    assert!((1950..=2000).contains(&wait(2000, 0..10)));
}

/// Two of the seven honest members were resting, and one of them has signed the latest round.
#[test]
fn fresh_forkers_are_cited_only_after_a_short_wait_for_those_who_were_resting() {
    let mut history = History::new(&[1; 10]);
    for round in 0..=LAST {
        let parents: Vec<_> = round.checked_sub(1).map_or(vec![], |it| history.round(it).collect());
        for author in if round == LAST { 1..10 } else { 2..10 } {
            history.sign(MemberId(author), round, round, parents.clone());
        }
    }
    let mut view = history.view(0, &Vec::from_iter(0..history.events.len()));
    (7..10).for_each(|forker| view.dag.distrust(MemberId(forker)));
    let (mut pacer, pace) =
        (Pacer::default(), Pace { period: Duration::ZERO, grace_until: Duration::ZERO });
    let mut signs = |second: &u64| {
        pacer.is_time_to_sign(
            Duration::from_secs(*second),
            &view.dag,
            (MemberId(2), LAST + 1),
            pace,
            |_| false,
        )
    };
    assert_eq!((0..30).find(&mut signs), Some(4));
}
