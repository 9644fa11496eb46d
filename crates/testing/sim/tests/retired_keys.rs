//! Observed state under a key that has been retired: what it had signed stays, and no more gets in.

use std::collections::BTreeSet;
use std::time::Duration;

use rayon::prelude::*;
use tidewatch_fleet::{
    Evidence, Hash, Height, IncarnationId, MemberId, Purpose, SecretKey, Timestamp, codec, trial,
};
use tidewatch_ledger::{Act, Decision, LIABLE_FOR, Origin, Proposal, Request, Vouch};
use tidewatch_liars::Character;
use tidewatch_node::{Input, wire};
use tidewatch_observed::state::contribution::Contribution;
use tidewatch_observed::state::dictionary::Owner;
use tidewatch_observed::state::run::Run;
use tidewatch_observed::state::snapshot::Snapshot;
use tidewatch_observed::state::vector;
use tidewatch_observed::{Action, Content, Message, Update, compose};
use tidewatch_sim::{Backup, Fleet, Layout, PROMISED, Profile, Stewards, Violation};

type Outcome = Result<(), Violation>;

const MEMBERS: usize = 7;
/// Its first key is the one that is retired.
const AUTHOR: usize = 0;
const ACCOMPLICE: usize = 1;
const HONEST: std::ops::Range<usize> = 2..MEMBERS;
const WHILE: Duration = Duration::from_secs(30);

/// The author has written one batch, which everyone holds.
fn fleet() -> Result<Fleet, Violation> {
    let mut fleet = Fleet::started(Layout::new(MEMBERS, Profile::GEO), 1);
    fleet.write(AUTHOR, 1);
    fleet.settle(PROMISED)?;
    Ok(fleet)
}

fn enact(fleet: &mut Fleet, act: Act) -> Outcome {
    assert!(Stewards::default().propose(fleet, 2, act));
    fleet.run(WHILE)
}

fn removal() -> Act {
    Act::Remove { member: "p001".into() }
}

/// What each honest host counts under one of the author's keys.
fn counts(fleet: &Fleet, key: &str) -> BTreeSet<i128> {
    let count = |host: usize| {
        let view = fleet.hosts[host].replica().expect("the host is running").view();
        match view.get(&format!("p001/{key}")).map(|reading| reading.content) {
            Some(Content::Counter(count)) => count,
            _ => 0,
        }
    };
    HONEST.map(count).collect()
}

/// A new stream under the retired key that adds `amount`, with the hash of its snapshot.
fn late_run(fleet: &Fleet, amount: i64) -> (Run, Hash) {
    run_of(fleet, amount as u64, &[amount])
}

/// A stream's first batches, each of which adds one of `amounts`.
fn run_of(fleet: &Fleet, stream: u64, amounts: &[i64]) -> (Run, Hash) {
    run_under(fleet, trial::member_key(AUTHOR), stream, amounts)
}

fn run_under(fleet: &Fleet, key: SecretKey, stream: u64, amounts: &[i64]) -> (Run, Hash) {
    let author = MemberId(AUTHOR as u16);
    let start = vector::stream(&key.public(), stream);
    let (mut written, mut batches) = (Contribution::default(), Vec::new());
    for &amount in amounts {
        let updates = [Update { key: "p001/late".into(), action: Action::Add(amount) }];
        let batch = compose((author, "p001"), &written, Timestamp(0), &updates, |_| Vec::new());
        let batch = batch.unwrap().pack();
        written = written.fold(Owner::Checked, start, &batch).unwrap();
        batches.extend(batch);
    }
    let seal = Snapshot::sign(&fleet.crypto, &key, author, start, written).seal;
    let (count, signature) = (amounts.len() as u32, seal.signature);
    (Run { author, start, after: 0, count, parent: None, batches, signature }, seal.content)
}

/// The accomplice hands a run to a host.
fn smuggle(fleet: &mut Fleet, run: &Run, host: usize) {
    hand(fleet, &wire::Message::Observed((&Message::push(run.clone())).into()), host);
}

fn hand(fleet: &mut Fleet, message: &wire::Message, host: usize) {
    let now = fleet.hosts[host].clock(fleet.now());
    let node = fleet.hosts[host].node_mut().expect("the host is running");
    let bytes = codec::encode(message);
    node.step(now, Input::Received { peer: MemberId(ACCOMPLICE as u16), bytes }, &mut Vec::new());
}

#[test]
fn a_removed_members_last_update_survives_on_the_one_dark_node_that_holds_it() -> Outcome {
    let mut fleet = fleet()?;
    fleet.cut(&BTreeSet::from([AUTHOR, 6]));
    fleet.write(AUTHOR, 1);
    enact(&mut fleet, removal())?;
    fleet.hosts[AUTHOR].crash();
    fleet.run(WHILE)?;
    assert_eq!(counts(&fleet, "batches"), BTreeSet::from([1, 2]));

    fleet.heal();
    fleet.settle(PROMISED)?;
    fleet.replace_disk(3, Backup::default());
    fleet.hosts[3].forget_later_rosters();
    fleet.start(3);
    fleet.settle(PROMISED)?;
    assert_eq!(counts(&fleet, "batches"), BTreeSet::from([2]));
    Ok(())
}

#[test]
fn an_accomplice_gets_in_only_what_it_vouches_for_and_only_once() -> Outcome {
    let mut fleet = fleet()?;
    fleet.hosts[ACCOMPLICE].crash();
    enact(&mut fleet, removal())?;
    // It comes back with nothing of its own to vouch for, so its say is still to be had.
    fleet.hosts[ACCOMPLICE].corrupt(Character::Censor);
    fleet.start(ACCOMPLICE);
    fleet.run(WHILE)?;

    for (amount, is_vouched, expected) in [(1, false, 0), (10, true, 10), (100, true, 10)] {
        let (run, snapshot) = late_run(&fleet, amount);
        if is_vouched {
            let vouch = Vouch { member: run.author, retired_keys: 1, snapshots: vec![snapshot] };
            let decision = Decision::Vouch(vouch);
            let request = Request::by("x", decision);
            fleet.propose(ACCOMPLICE, request).unwrap().unwrap();
            fleet.run(WHILE)?;
        }
        smuggle(&mut fleet, &run, 4);
        fleet.run(WHILE)?;
        assert_eq!(counts(&fleet, "late"), BTreeSet::from([expected]));
    }
    assert_eq!(counts(&fleet, "batches"), BTreeSet::from([1]));
    Ok(())
}

#[test]
fn a_node_that_has_had_its_say_drops_what_it_took_while_its_empty_disk_knew_no_better() -> Outcome {
    let mut fleet = fleet()?;
    // Only this host holds the author's last batch, so it must use its say.
    let host = 6;
    fleet.cut(&BTreeSet::from([AUTHOR, host]));
    fleet.write(AUTHOR, 1);
    enact(&mut fleet, removal())?;
    fleet.hosts[AUTHOR].crash();
    fleet.heal();
    fleet.settle(PROMISED)?;

    fleet.replace_disk(host, Backup::default());
    fleet.hosts[host].forget_later_rosters();
    fleet.start(host);
    let (run, _) = late_run(&fleet, 1);
    smuggle(&mut fleet, &run, host);
    fleet.run(Duration::from_secs(1))?;
    assert_eq!(counts(&fleet, "late"), BTreeSet::from([0, 1]));
    fleet.settle(PROMISED)?;
    fleet.run(Duration::from_secs(2))?;
    fleet.hosts[host].crash();
    fleet.start(host);
    assert_eq!([counts(&fleet, "late"), counts(&fleet, "batches")], [[0].into(), [2].into()]);
    Ok(())
}

#[test]
fn a_member_keeps_what_it_saved_under_its_old_key_and_a_thief_of_that_key_adds_nothing() -> Outcome
{
    let (mut fleet, mut stewards) = (fleet()?, Stewards::default());
    fleet.cut(&BTreeSet::from([AUTHOR]));
    enact(&mut fleet, stewards.rotation(AUTHOR, SecretKey::from_seed([9; 32])))?;
    fleet.write(AUTHOR, 1);
    fleet.run(WHILE)?;
    fleet.heal();
    assert_eq!(stewards.welcome(&mut fleet, &BTreeSet::new()), None);
    fleet.settle(PROMISED)?;

    let (run, _) = late_run(&fleet, 1);
    (0..MEMBERS).for_each(|host| smuggle(&mut fleet, &run, host));
    fleet.run(WHILE)?;
    assert_eq!([counts(&fleet, "late"), counts(&fleet, "batches")], [[0].into(), [2].into()]);
    Ok(())
}

#[test]
fn what_a_member_saved_under_its_old_key_is_shared_within_seconds_of_its_switch() -> Outcome {
    let mut fleet = fleet()?;
    fleet.cut(&BTreeSet::from([AUTHOR]));
    let mut stewards = Stewards::default();
    enact(&mut fleet, stewards.rotation(AUTHOR, SecretKey::from_seed([9; 32])))?;
    fleet.write(AUTHOR, 1);
    fleet.run(WHILE)?;
    fleet.heal();
    assert_eq!(stewards.welcome(&mut fleet, &BTreeSet::new()), None);
    // Four of these go on catching up after the cut.
    fleet.run(Duration::from_secs(10))?;
    assert!(counts(&fleet, "batches").contains(&2));
    Ok(())
}

#[test]
fn a_member_that_is_put_back_to_before_its_new_key_keeps_what_it_saves_meanwhile() -> Outcome {
    put_back_to_the_old_key(1)
}

#[test]
fn a_member_that_is_put_back_more_often_than_it_has_says_keeps_what_it_saves_meanwhile() -> Outcome
{
    put_back_to_the_old_key(20)
}

fn put_back_to_the_old_key(times: i128) -> Outcome {
    let mut fleet = fleet()?;
    let old = fleet.hosts[AUTHOR].config.clone();
    fleet.cut(&BTreeSet::from([AUTHOR]));
    let mut stewards = Stewards::default();
    enact(&mut fleet, stewards.rotation(AUTHOR, SecretKey::from_seed([9; 32])))?;
    fleet.write(AUTHOR, 1);
    fleet.run(WHILE)?;
    fleet.heal();
    assert_eq!(stewards.welcome(&mut fleet, &BTreeSet::new()), None);
    fleet.settle(PROMISED)?;

    for time in 1..=times {
        fleet.replace_disk(AUTHOR, Backup::default());
        let new = std::mem::replace(&mut fleet.hosts[AUTHOR].config, old.clone());
        fleet.start(AUTHOR);
        fleet.write(AUTHOR, 1);
        fleet.run(Duration::from_secs(1))?;
        fleet.hosts[AUTHOR].crash();
        fleet.hosts[AUTHOR].config = new;
        fleet.start(AUTHOR);
        fleet.settle(PROMISED)?;
        assert_eq!(counts(&fleet, "batches"), [2 + time].into());
    }
    Ok(())
}

#[test]
fn a_stream_that_is_forked_at_a_place_that_only_one_side_signed_costs_the_vote() -> Outcome {
    let mut fleet = Fleet::started(Layout::new(MEMBERS, Profile::GEO), 1);
    fleet.settle(PROMISED)?;
    fleet.hosts[AUTHOR].corrupt(Character::Silence);
    fleet.hosts[AUTHOR].crash();
    let (short, long) = (run_of(&fleet, 7, &[1]).0, run_of(&fleet, 7, &[2; 300]).0);
    smuggle(&mut fleet, &short, 2);
    smuggle(&mut fleet, &long, 5);
    fleet.run(WHILE)?;
    assert_eq!(fleet.audit().roster().active(MemberId(AUTHOR as u16)), None);
    fleet.settle(PROMISED).map(drop)
}

#[test]
fn a_forked_stream_is_proven_wherever_its_sides_are_shown_and_up_to_a_thousand_batches_apart() {
    let story = |seed: usize| {
        let members = [7, 13, 40][seed % 3];
        let mut fleet = Fleet::started(Layout::new(members, Profile::GEO), seed as u64);
        fleet.settle(PROMISED)?;
        fleet.hosts[AUTHOR].corrupt(Character::Silence);
        fleet.hosts[AUTHOR].crash();
        let (short, long) = [(1, 2), (1, 300), (200, 300), (5, 1000)][seed % 4];
        let [short, long] = [vec![1; short], vec![2; long]].map(|it| run_of(&fleet, 7, &it).0);
        let hosts = [seed, seed + 1 + seed / 12].map(|at| 2 + at % (members - 2));
        let (shown_at, mut unseen) = (fleet.now(), vec![(short, hosts[0]), (long, hosts[1])]);
        // Unread mail goes with its link, and a side that nobody has read is no fork.
        while !unseen.is_empty() {
            assert!(fleet.now() < shown_at + WHILE, "seed {seed}: a side is never taken");
            unseen.iter().for_each(|(run, host)| smuggle(&mut fleet, run, *host));
            fleet.step()?;
            let view = |host: usize| fleet.hosts[host].replica().unwrap().view();
            unseen.retain(|(_, host)| view(*host).get("p001/late").is_none());
        }
        fleet.run(shown_at + WHILE * 2 - fleet.now())?;
        Ok::<_, Violation>(fleet.audit().roster().active(MemberId(AUTHOR as u16)).is_none())
    };
    let escapes: Vec<_> = (0..36).into_par_iter().filter(|&seed| !story(seed).unwrap()).collect();
    assert_eq!(escapes, [0; 0]);
}

/// The audit fails as soon as an honest member is expelled.
#[test]
fn a_thief_of_a_retired_key_can_not_have_its_member_expelled() -> Outcome {
    frame_after(Stewards::rotation_after_theft, Duration::ZERO)?;
    frame_after(Stewards::rotation, LIABLE_FOR)
}

fn frame_after(rotation: fn(&mut Stewards, usize, SecretKey) -> Act, wait: Duration) -> Outcome {
    let (mut fleet, mut stewards) = (fleet()?, Stewards::default());
    enact(&mut fleet, rotation(&mut stewards, AUTHOR, SecretKey::from_seed([9; 32])))?;
    assert_eq!(stewards.welcome(&mut fleet, &BTreeSet::new()), None);
    fleet.settle(PROMISED)?;
    fleet.run(wait)?;

    let (author, stolen) = (MemberId(AUTHOR as u16), trial::member_key(AUTHOR));
    let height = Height { epoch: 0, round: 1 };
    let sign =
        |content| fleet.crypto.sign_aggregate(&stolen, author, Purpose::Event, height, content);
    let halves = [Hash::ZERO, Hash([1; 32])].map(sign);
    let evidence = Evidence::of_aggregates(&fleet.crypto, &halves.each_ref()).unwrap();
    evidence.verify(&fleet.crypto, fleet.audit().roster()).unwrap();
    let origin =
        Origin { author: MemberId(ACCOMPLICE as u16), start: IncarnationId(0), sequence: 0 };
    let (key, now) = (trial::member_key(ACCOMPLICE), fleet.hosts[2].clock(fleet.now()));
    let request = Request::by("thief", Decision::Expel(vec![evidence]));
    let accusation = Proposal::sign(&fleet.crypto, &key, origin, now.wall, request);
    HONEST.for_each(|host| hand(&mut fleet, &wire::Message::Backlog((&accusation).into()), host));
    fleet.run(WHILE)?;
    fleet.settle(PROMISED)?;
    assert!(fleet.audit().roster().active(author).is_some());
    Ok(())
}

/// Its second half comes to light only after the change: of an event, and of a proposal.
#[test]
fn a_forker_does_not_keep_its_vote_by_getting_a_new_key() -> Outcome {
    for forks_an_event in [true, false] {
        let (mut fleet, mut stewards) = (fleet()?, Stewards::default());
        fleet.hosts[AUTHOR].is_captured = true;
        let (author, key) = (MemberId(AUTHOR as u16), trial::member_key(AUTHOR));
        let (crypto, made) = (fleet.crypto.clone(), fleet.hosts[2].clock(fleet.now()).wall);
        let proposal = |turbine: &str| {
            let origin = Origin { author, start: IncarnationId(0), sequence: 0 };
            let request = Request::by("forker", Decision::Lockout { turbine: turbine.into() });
            wire::Message::Backlog((&Proposal::sign(&crypto, &key, origin, made, request)).into())
        };
        HONEST.for_each(|host| hand(&mut fleet, &proposal("T1"), host));
        let height =
            Height { epoch: 0, round: fleet.hosts[2].status(fleet.now()).unwrap().round - 1 };
        enact(&mut fleet, stewards.rotation(AUTHOR, SecretKey::from_seed([9; 32])))?;
        assert_eq!(fleet.audit().roster().active(author).unwrap().former_keys.len(), 1);

        let event =
            crypto.sign_aggregate(&key, author, Purpose::Event, height, Hash::ZERO).into_inner();
        let event = wire::Message::EvidenceItems(vec![event.into()]);
        hand(&mut fleet, &if forks_an_event { event } else { proposal("T2") }, 2);
        fleet.run(WHILE)?;
        assert_eq!(fleet.audit().roster().active(author), None, "{forks_an_event}");
    }
    Ok(())
}

#[test]
fn a_readmitted_member_that_forks_its_stream_again_is_expelled_again() -> Outcome {
    let mut fleet = Fleet::started(Layout::new(MEMBERS, Profile::GEO), 1);
    fleet.settle(PROMISED)?;
    fleet.hosts[AUTHOR].corrupt(Character::Silence);
    fleet.hosts[AUTHOR].crash();
    let keys = [trial::member_key(AUTHOR), trial::member_key(20), trial::member_key(21)];
    for [key, next] in keys.array_windows() {
        for host in 1..MEMBERS {
            let (run, _) = run_under(&fleet, key.clone(), 7, &[host as i64]);
            smuggle(&mut fleet, &run, host);
        }
        fleet.run(WHILE * 2)?;
        assert_eq!(fleet.audit().roster().active(MemberId(AUTHOR as u16)), None);
        let (member, keys) = ("p001".into(), next.publics().into());
        enact(&mut fleet, Act::Readmit { member, keys, weight: 1 })?;
    }
    Ok(())
}

/// Trials found this to take over two minutes. Each fork cost seven fruitless requests.
#[test]
fn streams_that_were_forked_many_times_end_the_same_soon_after_the_expulsion() -> Outcome {
    let mut fleet = Fleet::started(Layout::new(MEMBERS, Profile::GEO2), 1);
    fleet.settle(PROMISED)?;
    fleet.hosts[AUTHOR].corrupt(Character::Silence);
    fleet.hosts[AUTHOR].crash();
    for host in HONEST {
        for stream in 0..6 {
            let (run, _) = run_of(&fleet, stream, &[1 + (host as i64 + stream as i64) % 3]);
            smuggle(&mut fleet, &run, host);
        }
    }
    fleet.run(Duration::from_secs(1))?;
    fleet.settle(Duration::from_secs(80))?;
    assert_eq!(fleet.audit().roster().active(MemberId(AUTHOR as u16)), None);
    Ok(())
}

/// A node puts off its own vouch while it is fetching, and so once put it off for 40 s.
#[test]
fn a_snapshot_that_waits_for_its_vouch_is_not_asked_for_again_and_again() -> Outcome {
    let (mut fleet, holder, asker) = (fleet()?, 6, 2);
    fleet.cut(&BTreeSet::from([AUTHOR, holder]));
    fleet.write(AUTHOR, 1);
    enact(&mut fleet, removal())?;
    // With no quorum, the holder's vouch stays pending.
    [AUTHOR, 3, 4].into_iter().for_each(|host| fleet.hosts[host].crash());
    fleet.heal();
    fleet.run(WHILE * 2)?;
    for _ in 0..100 {
        fleet.step()?;
        let observed = fleet.hosts[asker].replica().expect("the host is running");
        assert!(!observed.is_fetching(MemberId(AUTHOR as u16)));
    }

    [3, 4].into_iter().for_each(|host| fleet.start(host));
    fleet.settle(PROMISED)?;
    assert_eq!(counts(&fleet, "batches"), BTreeSet::from([2]));
    Ok(())
}

/// Only the last snapshot is vouched for, and one answer of deltas does not reach it.
#[test]
fn a_node_that_is_far_behind_on_a_removed_member_skips_to_what_was_vouched_for() -> Outcome {
    let (mut fleet, away) = (fleet()?, 6);
    for batch in 0..50u64 {
        let set = |key: u64| Update {
            key: format!("p001/log/{batch}/{key}"),
            action: Action::Add(i64::from(Hash::of("noise", &(batch, key)).0[0]) << 40),
        };
        assert!(fleet.write_uncounted(AUTHOR, &Vec::from_iter((0..300).map(set))));
        fleet.run(Duration::from_secs(1))?;
        if batch == 10 {
            fleet.settle(PROMISED)?;
            fleet.hosts[away].crash();
        }
    }
    enact(&mut fleet, removal())?;
    fleet.start(away);
    fleet.settle(PROMISED).map(drop)
}

#[test]
fn all_that_a_linked_member_would_confirm_up_to_its_removal_reaches_the_fleet() -> Outcome {
    (1..=6).try_for_each(write_until_removed)
}

fn write_until_removed(seed: u64) -> Outcome {
    let mut fleet = Fleet::started(Layout::new(MEMBERS, Profile::GEO), seed);
    fleet.settle(PROMISED)?;
    assert!(Stewards::default().propose(&mut fleet, 2, removal()));
    let (add, mut saved) = ([Update { key: "p001/n".into(), action: Action::Add(1) }], 0);
    while !fleet.hosts[AUTHOR].replica().expect("the host is running").is_shut_out(|| None) {
        saved += i128::from(fleet.write_uncounted(AUTHOR, &add));
        fleet.step()?;
        assert!(saved < 10_000, "it is never removed");
    }
    fleet.run(WHILE * 2)?;
    assert!(saved > 0);
    assert_eq!(counts(&fleet, "n"), BTreeSet::from([saved]));
    Ok(())
}
