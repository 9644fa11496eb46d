//! A retired key's last update, on the one node that holds it, while its member writes on.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewatch_fleet::SecretKey;
use tidewatch_observed::{Action, Content, Update};
use tidewatch_sim::{Backup, Fleet, Layout, PROMISED, Profile, Stewards, Violation};

const MEMBERS: usize = 7;
const AUTHOR: usize = 0;
const VESSEL: usize = 6;
const WHILE: Duration = Duration::from_secs(30);

fn add(fleet: &mut Fleet, key: &str) {
    let update = Update { key: format!("p001/{key}"), action: Action::Add(1) };
    assert!(fleet.write_uncounted(AUTHOR, &[update]));
}

/// The author's last update reaches only a vessel. Its machine is lost, and replaced under a new
/// key. Gives the hosts that have that update ten minutes after the vessel has come back.
fn holders_of_the_last_update(writes_every: Option<Duration>) -> Result<Vec<usize>, Violation> {
    let (mut fleet, mut stewards) =
        (Fleet::started(Layout::new(MEMBERS, Profile::GEO), 1), Stewards::default());
    fleet.settle(PROMISED)?;
    fleet.cut(&BTreeSet::from([AUTHOR, VESSEL]));
    fleet.run(WHILE)?;
    add(&mut fleet, "last");
    fleet.run(WHILE)?;
    fleet.replace_disk(AUTHOR, Backup::default());
    fleet.heal();
    fleet.cut(&BTreeSet::from([VESSEL]));

    let rotation = stewards.rotation(AUTHOR, SecretKey::from_seed([9; 32]));
    assert!(stewards.propose(&mut fleet, 2, rotation));
    fleet.run(WHILE * 2)?;
    assert_eq!(stewards.welcome(&mut fleet, &BTreeSet::from([VESSEL])), None);
    fleet.run(WHILE)?;

    // Another platform reports all the while, so each node flushes once a second, as in a real fleet.
    fleet.heal();
    let (until, mut due) = (fleet.now() + Duration::from_secs(600), fleet.now());
    while fleet.now() < until {
        if let Some(pause) = writes_every.filter(|_| fleet.now() >= due) {
            add(&mut fleet, "readings");
            due += pause;
        }
        fleet.write(1, 1);
        fleet.step()?;
    }
    let holds = |&host: &usize| {
        let view = fleet.hosts[host].replica().expect("the host is running").view();
        view.get("p001/last").map(|it| it.content) == Some(Content::Counter(1))
    };
    Ok((0..MEMBERS).filter(holds).collect())
}

#[test]
fn a_lost_machines_last_update_spreads_while_its_replacement_writes() -> Result<(), Violation> {
    let holders = holders_of_the_last_update(Some(Duration::from_millis(500)))?;
    assert_eq!(holders, Vec::from_iter(0..MEMBERS));
    Ok(())
}

#[test]
fn control_a_lost_machines_last_update_spreads_if_the_replacement_writes_nothing()
-> Result<(), Violation> {
    assert_eq!(holders_of_the_last_update(None)?, Vec::from_iter(0..MEMBERS));
    Ok(())
}

/// The author adds 100, perhaps gets a new key, and adds 1. Long afterwards a host loses `data/`.
/// Gives what that host answers at the first moment at which the API would let a read through.
fn first_answer_on_an_empty_disk(seed: u64, rotates: bool) -> Result<Option<Content>, Violation> {
    let (mut fleet, mut stewards) =
        (Fleet::started(Layout::new(MEMBERS, Profile::GEO), seed), Stewards::default());
    (0..100).for_each(|_| add(&mut fleet, "n"));
    fleet.settle(PROMISED)?;
    if rotates {
        let rotation = stewards.rotation(AUTHOR, SecretKey::from_seed([9; 32]));
        assert!(stewards.propose(&mut fleet, 2, rotation));
        fleet.run(WHILE)?;
        assert_eq!(stewards.welcome(&mut fleet, &BTreeSet::new()), None);
    }
    add(&mut fleet, "n");
    fleet.run(WHILE * 4)?;

    let host = 3;
    let read = |fleet: &Fleet| Some(fleet.hosts[host].replica()?.view().get("p001/n")?.content);
    assert_eq!(read(&fleet), Some(Content::Counter(101)));
    fleet.replace_disk(host, Backup::default());
    fleet.start(host);
    let until = fleet.now() + PROMISED;
    while !(fleet.hosts[host].status(fleet.now()).is_some_and(|it| it.has_been_live)
        && fleet.hosts[host].replica().is_some_and(|it| it.progress().has_caught_up))
    {
        assert!(fleet.now() < until);
        fleet.step()?;
    }
    Ok(read(&fleet))
}

fn first_answers(rotates: bool) -> Result<Vec<Option<Content>>, Violation> {
    (0..8).map(|seed| first_answer_on_an_empty_disk(seed, rotates)).collect()
}

#[test]
fn an_empty_disk_answers_no_read_before_it_has_what_a_retired_key_wrote() -> Result<(), Violation> {
    assert_eq!(first_answers(true)?, vec![Some(Content::Counter(101)); 8]);
    Ok(())
}

#[test]
fn control_an_empty_disk_answers_whole_if_no_key_was_retired() -> Result<(), Violation> {
    assert_eq!(first_answers(false)?, vec![Some(Content::Counter(101)); 8]);
    Ok(())
}

#[test]
fn a_closed_segment_counts_as_shared_only_once_a_cut_has_healed_and_keepers_have_it_all()
-> Result<(), Violation> {
    let mut fleet = Fleet::started(Layout::new(4, Profile::GEO), 1);
    fleet.settle(PROMISED)?;
    fleet.cut(&BTreeSet::from([AUTHOR]));
    add(&mut fleet, "first");
    fleet.run(WHILE)?;
    let shared = fleet.hosts[AUTHOR].history.shared.len();
    // A segment that is over six hours old is closed at the next flush.
    fleet.hosts[AUTHOR].clock_skew_ms = 7 * 3600 * 1000;
    add(&mut fleet, "second");
    fleet.run(WHILE)?;
    fleet.hosts[AUTHOR].clock_skew_ms = 0;
    add(&mut fleet, "third");
    fleet.run(WHILE)?;
    assert_eq!(fleet.hosts[AUTHOR].history.shared.len(), shared);

    fleet.heal();
    fleet.run(WHILE * 4)?;
    let copies = fleet.hosts.iter().flat_map(|it| it.history.copies.values());
    assert!(copies.filter(|(label, held)| label.bytes == *held).count() >= 2);
    assert_eq!(fleet.hosts[AUTHOR].history.shared.len(), shared + 1);
    Ok(())
}
