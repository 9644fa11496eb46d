use std::sync::Arc;

use tidewatch_fleet::{Crypto, Hash, Now, trial};
use tidewatch_observed::history::Item;
use tidewatch_observed::{Action, Chore, Config, Content, Output, Replica, Update};

use super::*;

const ME: MemberId = MemberId(0);

fn replica(records: Vec<Vec<u8>>) -> Replica {
    let (crypto, key) = (Crypto::new(Hash::ZERO), trial::member_key(0));
    let roster = Arc::new(trial::genesis(&[1, 1]).roster());
    let config = Config { me: ME, roster, crypto, key, seed: rand::random() };
    Replica::start(config, records)
}

fn day(day: u32) -> Timestamp {
    Timestamp(1000).after(DAY * day)
}

/// On each of twenty days, a node adds that day's number to a counter.
fn twenty_days(data: &Path) -> Segments {
    twenty_days_by(data, day)
}

fn twenty_days_by(data: &Path, clock: impl Fn(u32) -> Timestamp) -> Segments {
    let (segments, mut replica) = (Segments::at(data), replica(Vec::new()));
    let (mut log, _) = Log::open(&segments.log).unwrap();
    for number in 0..20 {
        let (now, mut out) = (Now { wall: clock(number), uptime: DAY * number }, Vec::new());
        let update = Update { key: "p001/n".into(), action: Action::Add(number.into()) };
        replica.write(now, &[update], &mut out).unwrap();
        for output in out {
            match output {
                Output::Disk(Chore::Save(records)) => log.append(&records).unwrap(),
                Output::Disk(Chore::Roll { closed, opening }) => {
                    segments.close(closed).and_then(|()| log.replace(&opening)).unwrap();
                }
                other => panic!("{other:?}"),
            }
        }
        replica.flushed(now, &mut Vec::new());
    }
    segments
}

/// The amounts added, with -1 for a gap.
fn history(segments: &Segments, author: Option<MemberId>) -> Vec<i64> {
    let (from, to) = (Timestamp(0), Timestamp(u64::MAX));
    let query = Query { key: "p001/n".into(), author, from, to, after: None, through: None };
    let first = segments.page(ME, &query, None, usize::MAX).unwrap();
    let pages = std::iter::successors(Some(first), |page| {
        Some(segments.page(ME, &query, Some(page.next?), usize::MAX).unwrap())
    });
    let amount = |item| match item {
        Item::Update { action: Action::Add(amount), .. } => amount,
        _ => -1,
    };
    pages.flat_map(|page| page.items).map(amount).collect()
}

#[test]
fn own_updates_outlast_every_limit_until_another_node_holds_them() {
    let data = tempfile::tempdir().unwrap();
    let segments = twenty_days(data.path());
    let nothing = Retention { fleet_days: Some(0), fleet_mb: 0, own_days: Some(0), own_mb: 0 };
    segments.expire(ME, nothing, Timestamp(0)).unwrap();
    assert!(segments.list(WHOLE).is_empty());
    assert_eq!(history(&segments, Some(ME)), Vec::from_iter(0..20));

    segments.expire(ME, nothing, day(16)).unwrap();
    assert_eq!(history(&segments, Some(ME)), [-1, 17, 18, 19]);
    segments.expire(ME, nothing, day(400)).unwrap();
    let state = replica(Log::read(&segments.log).unwrap()).view();
    assert_eq!(state.get("p001/n").unwrap().content, Content::Counter(190));
}

#[test]
fn the_fleets_history_goes_by_age_and_leaves_a_gap_that_says_so() {
    let data = tempfile::tempdir().unwrap();
    let segments = twenty_days(data.path());
    let retention = Retention { fleet_days: Some(3), ..Retention::default() };
    segments.expire(ME, retention, day(19)).unwrap();
    assert_eq!(history(&segments, None), [-1, 17, 18, 19]);
    assert_eq!(history(&segments, Some(ME)).len(), 20);
}

#[test]
fn a_clock_that_jumps_ten_years_deletes_nothing_and_delays_nothing() {
    for jump in
        [|it| if it < 17 { it } else { it + 3650 }, |it| if it < 9 { it + 3650 } else { it }]
    {
        let data = tempfile::tempdir().unwrap();
        let segments = twenty_days_by(data.path(), |number| day(jump(number)));
        let retention =
            Retention { fleet_days: Some(5), own_days: Some(5), ..Retention::default() };
        segments.expire(ME, retention, Timestamp(u64::MAX)).unwrap();
        assert_eq!(history(&segments, Some(ME)), [-1, 15, 16, 17, 18, 19]);
    }
}

#[test]
fn the_outlook_names_the_limit_that_will_be_met_first() {
    let data = tempfile::tempdir().unwrap();
    let segments = twenty_days(data.path());
    let fleet = |retention, room| segments.outlook(ME, retention, room, day(19)).unwrap()[0];
    let roomy = fleet(Retention { fleet_mb: 1, ..Retention::default() }, u64::MAX);
    assert_eq!(roomy.limit, Limit::Megabytes);
    // The last day has a closed segment, and the opening of the next.
    let (_, closed) = segments.list(WHOLE).pop().unwrap();
    assert!((closed as f64..2.0 * closed as f64).contains(&(1e6 / roomy.days)), "{roomy:?}");

    let week = fleet(Retention { fleet_days: Some(7), ..Retention::default() }, u64::MAX);
    assert_eq!((week.days, week.limit), (7.0, Limit::Days));
    assert_eq!(fleet(Retention::default(), 1000).limit, Limit::Disk);
}

#[test]
fn a_segment_that_can_not_be_read_is_kept_and_shows_as_a_gap() {
    let data = tempfile::tempdir().unwrap();
    let segments = twenty_days(data.path());
    let unreadable = segments.path(segments.list(WHOLE)[5].0, WHOLE);
    fs::remove_file(&unreadable).and_then(|()| fs::create_dir(&unreadable)).unwrap();
    let nothing = Retention { fleet_mb: 0, ..Retention::default() };
    segments.expire(ME, nothing, Timestamp(0)).unwrap_err();
    assert_eq!(segments.list(WHOLE).len(), 1);
    let expected = (0..20).map(|number| if number == 5 { -1 } else { number });
    assert_eq!(history(&segments, Some(ME)), Vec::from_iter(expected));
}

#[test]
fn the_member_that_has_sent_most_loses_its_oldest_copies() {
    let data = tempfile::tempdir().unwrap();
    let segments = Segments::at(data.path());
    fs::create_dir(&segments.folder).unwrap();
    for (kind, count) in [("from-1", 3), ("from-2", 30)] {
        (0..count).for_each(|at| fs::write(segments.path(day(at), kind), [0; 100_000]).unwrap());
    }
    segments.expire(ME, Retention { own_mb: 1, ..Retention::default() }, day(0)).unwrap();
    assert_eq!(segments.list("from-1").len(), 3);
    assert_eq!(segments.names(&["from-2"]), Vec::from_iter((23..30).map(day)));
}
