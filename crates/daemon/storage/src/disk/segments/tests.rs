use std::sync::Arc;

use tidewatch_fleet::{Crypto, Hash, Now, trial};
use tidewatch_observed::history::{Item, Query};
use tidewatch_observed::state::pack::Pack;
use tidewatch_observed::{Action, Chore, Config, Content, Label, Output, Part, Replica, Update};

use super::*;

const ME: MemberId = MemberId(0);

fn replica(records: Vec<Vec<u8>>) -> Replica {
    let (crypto, key) = (Crypto::new(Hash::ZERO), trial::member_key(0));
    let roster = Arc::new(trial::genesis(&[1, 1]).roster());
    let config =
        Config { me: ME, roster, crypto, key, seed: rand::random(), former_fleets: vec![] };
    Replica::start(config, tidewatch_observed::Recovered { records, ..Default::default() })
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
    let query = Query {
        key: "p001/n".into(),
        author,
        from,
        to,
        after: None,
        through: None,
        is_prefix: false,
        begun: Vec::new(),
    };
    let roster = tidewatch_fleet::trial::genesis(&[1, 1]).roster().into();
    let first = segments
        .page((ME, (&roster, Some(&Default::default()))), &query, None, usize::MAX)
        .unwrap();
    let pages = std::iter::successors(Some(first), |page| {
        Some(
            segments
                .page(
                    (ME, (&roster, Some(&Default::default()))),
                    &query,
                    Some(page.next.clone()?),
                    usize::MAX,
                )
                .unwrap(),
        )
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
fn a_node_that_writes_nothing_leaves_its_whole_disk_to_the_fleet() {
    let data = tempfile::tempdir().unwrap();
    let (segments, silent) = (twenty_days(data.path()), MemberId(9));
    let [fleet, _] = segments.outlook(silent, Retention::default(), 77 << 30, day(19)).unwrap();
    assert!(fleet.limit != Limit::Disk && fleet.days > 1.0, "{fleet:?}");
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
fn a_segment_that_was_skipped_is_kept_until_it_has_been_shared_in_its_turn() {
    let data = tempfile::tempdir().unwrap();
    let segments = twenty_days(data.path());
    let share = |name| {
        let sent = Vec::from_iter(segments.parcels(name, ME).unwrap().iter().map(|it| it.label()));
        assert!(segments.note_sent(name, ME, &sent, false).unwrap());
    };
    let skipped = segments.unshared()[5];
    for name in segments.unshared() {
        if name == skipped { segments.skip(name).unwrap() } else { share(name) }
    }
    let backup = Segments::at(&data.path().join("backup"));
    fs::create_dir(data.path().join("backup")).unwrap();
    segments.copy_closed(&backup).unwrap();
    while backup.remove_oldest_own().unwrap() {}
    let nothing = Retention { fleet_days: Some(0), fleet_mb: 0, own_days: Some(0), own_mb: 0 };
    segments.expire(ME, nothing, segments.shared_before().unwrap()).unwrap();
    for disk in [&segments, &backup] {
        assert_eq!([disk.names(&[WHOLE, THINNED]), disk.unshared()], [[skipped]; 2]);
    }

    share(skipped);
    assert!(segments.unshared().is_empty() && segments.remove_oldest_own().unwrap());
}

#[test]
fn a_segment_whose_keepers_may_all_be_liars_is_kept_and_is_not_sent_again_in_its_turn() {
    let data = tempfile::tempdir().unwrap();
    let segments = twenty_days(data.path());
    let share = |name, is_doubted| {
        let sent = Vec::from_iter(segments.parcels(name, ME).unwrap().iter().map(|it| it.label()));
        assert!(segments.note_sent(name, ME, &sent, is_doubted).unwrap());
    };
    let doubted = segments.unshared()[5];
    segments.unshared().into_iter().for_each(|name| share(name, name == doubted));
    let backup = Segments::at(&data.path().join("backup"));
    fs::create_dir(data.path().join("backup")).unwrap();
    segments.copy_closed(&backup).unwrap();
    while backup.remove_oldest_own().unwrap() {}
    while segments.thin_oldest(ME).unwrap() {}
    while segments.remove_oldest_own().unwrap() {}
    let a_day = Retention { own_days: Some(1), ..Retention::default() };
    segments.expire(ME, a_day, segments.shared_before().unwrap()).unwrap();
    for disk in [&segments, &backup] {
        assert_eq!(disk.names(&[WHOLE, THINNED]), [doubted]);
        assert_eq!((disk.unshared(), disk.oldest_doubted()), (vec![], Some(doubted)));
    }

    share(doubted, false);
    assert!(segments.oldest_doubted().is_none() && segments.remove_oldest_own().unwrap());
}

#[test]
fn a_doubted_segment_goes_only_when_an_honest_keepers_copy_would_have() {
    let data = tempfile::tempdir().unwrap();
    let segments = twenty_days(data.path());
    while segments.thin_oldest(ME).unwrap() {}
    let names = segments.unshared();
    let send = |names: &[Timestamp]| {
        for &name in names {
            let sent = segments.parcels(name, ME).unwrap();
            let sent = Vec::from_iter(sent.iter().map(|it| it.label()));
            assert!(segments.note_sent(name, ME, &sent, true).unwrap());
            let file = fs::File::options().write(true).open(segments.path(name, THINNED));
            file.unwrap().set_len(300_000).unwrap();
        }
    };
    let oldest_after = |retention| {
        segments.expire(ME, retention, segments.shared_before().unwrap()).unwrap();
        assert_eq!(segments.names(&[DOUBTED])[0], segments.names(&[THINNED])[0]);
        segments.names(&[THINNED])[0]
    };
    // What has yet to be sent crowds out nothing at a keeper.
    let unsent = fs::File::options().write(true).open(segments.path(names[10], THINNED));
    unsent.unwrap().set_len(5_000_000).unwrap();
    let limits = Retention { own_mb: 1, own_days: Some(2), ..Retention::default() };
    send(&names[..3]);
    assert_eq!(oldest_after(limits), names[0]);
    send(&names[3..5]);
    assert_eq!(oldest_after(limits), names[2]);

    let sent_at = std::time::SystemTime::now() - DAY * 3;
    fs::File::open(segments.path(names[2], DOUBTED)).unwrap().set_modified(sent_at).unwrap();
    assert_eq!(oldest_after(limits), names[3]);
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

/// The open log of a node that starts on `log`, once it has added each of these amounts.
fn log_after(mut log: Vec<Vec<u8>>, clock: Timestamp, amounts: &[i64]) -> Vec<Vec<u8>> {
    let (mut replica, now) = (replica(log.clone()), Now { wall: clock, uptime: Duration::ZERO });
    for &amount in amounts {
        let (update, mut out) =
            (Update { key: "p001/n".into(), action: Action::Add(amount) }, vec![]);
        replica.write(now, &[update], &mut out).unwrap();
        for output in out {
            match output {
                Output::Disk(Chore::Save(records)) => log.extend(records),
                Output::Disk(Chore::Roll { opening, .. }) => log = opening,
                other => panic!("{other:?}"),
            }
        }
        replica.flushed(now, &mut Vec::new());
    }
    log
}

fn keep(keeper: &Segments, segment: &[Vec<u8>]) {
    let (name, mut bytes) = (record::opened(segment).unwrap(), Vec::new());
    record::thin(segment.into(), ME).iter().for_each(|record| bytes.chunk(record));
    let label = Label { segment: name, content: Hash::of_bytes(&bytes), bytes: bytes.len() as u64 };
    let held = keeper.keep(&mut Arrivals::default(), ME, &Part { label, offset: 0, bytes });
    assert_eq!(held.unwrap(), label.bytes);
}

fn amounts_in_copies(keeper: &Segments) -> Vec<i64> {
    let (key, from, to) = ("p001/n".into(), Timestamp(0), Timestamp(u64::MAX));
    let query = Query {
        key,
        author: Some(ME),
        from,
        to,
        after: None,
        through: None,
        is_prefix: false,
        begun: Vec::new(),
    };
    let page = |bookmark| {
        keeper.page_of_copies((ME, "p001"), (&query, &Default::default()), (bookmark, usize::MAX))
    };
    let pages =
        std::iter::successors(Some(page(None)), |last| Some(page(Some(last.next.clone()?))));
    let amount = |item| match item {
        Item::Update { action: Action::Add(amount), .. } => Some(amount),
        _ => None,
    };
    pages.flat_map(|page| page.items).filter_map(amount).collect()
}

#[test]
fn an_author_on_an_old_disk_does_not_replace_the_copy_of_what_it_lost() {
    let data = tempfile::tempdir().unwrap();
    let keeper = Segments::at(data.path());
    let backup = log_after(Vec::new(), day(0), &[1, 2]);
    let [lost, later] = [3, 4].map(|amount| log_after(backup.clone(), day(0), &[amount]));
    for segment in [&backup, &lost, &later, &lost, &backup, &later] {
        keep(&keeper, segment);
    }
    assert_eq!(amounts_in_copies(&keeper), [2, 3, 4]);
    assert_eq!(keeper.list("from-0").len(), 2);
}

#[test]
fn an_authors_wrong_clock_ages_none_of_its_copies() {
    let data = tempfile::tempdir().unwrap();
    let (keeper, week) =
        (Segments::at(data.path()), Retention { own_days: Some(7), ..Retention::default() });
    keep(&keeper, &log_after(Vec::new(), day(0), &[1, 2]));
    keep(&keeper, &log_after(Vec::new(), day(3650), &[3, 4]));
    keeper.expire(MemberId(1), week, day(0)).unwrap();
    assert_eq!(amounts_in_copies(&keeper), [2, 4]);

    for (name, _) in keeper.list("from-0") {
        let copy = fs::File::open(keeper.path(name, "from-0")).unwrap();
        copy.set_modified(std::time::SystemTime::now() - DAY * 8).unwrap();
    }
    keeper.expire(MemberId(1), week, day(0)).unwrap();
    assert_eq!(amounts_in_copies(&keeper), [4]);
}

#[test]
fn a_segment_that_is_closed_again_while_it_is_sent_does_not_count_as_shared() {
    let data = tempfile::tempdir().unwrap();
    let (segments, backup) = (Segments::at(data.path()), log_after(Vec::new(), day(0), &[1, 2]));
    let (name, (mut log, _)) =
        (record::opened(&backup).unwrap(), Log::open(&segments.log).unwrap());
    let [first, second] = [backup.clone(), log_after(backup, day(0), &[3])].map(|records| {
        log.replace(&records).and_then(|()| segments.close(name)).unwrap();
        [segments.parcels(name, ME).unwrap()[0].label()]
    });
    assert!(
        !segments.note_sent(name, ME, &first, false).unwrap() && segments.shared_before().is_none()
    );
    assert!(
        segments.note_sent(name, ME, &second, false).unwrap()
            && segments.shared_before() > Some(name)
    );
}

#[test]
fn no_damage_to_an_index_changes_history_and_no_index_hides_damage() {
    let data = tempfile::tempdir().unwrap();
    let (segments, whole) = (twenty_days(data.path()), Vec::from_iter(0..20));
    let names = segments.to_index();
    names.iter().for_each(|&name| segments.index(name).unwrap());
    let (path, segment) = (segments.index_path(names[5]), segments.path(names[5], WHOLE));
    let is_used = || {
        let frames = crate::disk::log::Frames::open(&segment).unwrap();
        index::Index::read(&path, &frames, ME).is_some()
    };
    assert!(is_used() && history(&segments, Some(ME)) == whole);

    let flips = |sound: Vec<u8>| {
        (0..sound.len()).map(move |at| [&sound[..at], &[!sound[at]], &sound[at + 1..]].concat())
    };
    let [sound, another] = [5, 6].map(|at| fs::read(segments.index_path(names[at])).unwrap());
    let cuts = (0..sound.len()).map(|length| sound[..length].to_vec());
    for damaged in flips(sound.clone()).chain(cuts).chain([another]) {
        fs::write(&path, damaged).unwrap();
        assert!(!is_used() && history(&segments, Some(ME)) == whole);
    }
    segments.index(names[5]).unwrap();
    assert!(is_used());

    let mut gaps = 0;
    for damaged in flips(fs::read(&segment).unwrap()) {
        fs::write(&segment, damaged).unwrap();
        let unindexed = history(&segments, None);
        assert_eq!(history(&segments, Some(ME)), unindexed);
        gaps += usize::from(unindexed.contains(&-1));
    }
    assert!(gaps > 50);

    segments.expire(ME, Retention { fleet_mb: 0, ..Retention::default() }, day(0)).unwrap();
    assert!(!path.exists());
}
