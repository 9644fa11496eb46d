//! Proposals that other members hold, when their author's key is replaced.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewatch_fleet::{Equivocation, Hash, IncarnationId, MemberId, SecretKey, Timestamp, codec};
use tidewatch_ledger::{
    Act, Decision, Memory, Origin, Proposal, Refusal, Request, Retracted, SEQUENCE_WINDOW,
};
use tidewatch_node::Input;
use tidewatch_node::wire::{Message, Note};
use tidewatch_sim::{Backup, Fleet, Layout, PROMISED, Profile, Stewards, Violation};

const AUTHOR: usize = 0;
const WHILE: Duration = Duration::from_secs(30);

/// An island saves lockouts, a retraction and a dispatch, and the rest give their author a new
/// key. A holder loses its power meanwhile. Gives the refusal of the dispatch, having checked that all else is granted.
fn replace_author(
    (members, holders): (usize, usize),
    lockouts: usize,
    loses_disk: bool,
) -> Result<Option<Refusal>, Violation> {
    let (mut fleet, mut stewards) =
        (Fleet::started(Layout::new(members, Profile::GEO), 1), Stewards::default());
    fleet.settle(PROMISED)?;
    let lockout = fleet.lock_out(AUTHOR, "Held").unwrap().unwrap();
    fleet.run(WHILE)?;
    let island: BTreeSet<_> = (members - holders..members).chain([AUTHOR]).collect();
    fleet.cut(&island);
    fleet.run(WHILE)?;
    let mut ask = |decision| fleet.propose(AUTHOR, Request::by("crew", decision)).unwrap().unwrap();
    let dispatch = ask(Decision::Dispatch { lockout, crew: "C1".into() });
    let protective = (0..lockouts).map(|it| Decision::Lockout { turbine: format!("T{it}") });
    let retraction = Decision::Retraction(Retracted::Turbine("Held".into()));
    let protective: Vec<Hash> = protective.chain([retraction]).map(ask).collect();
    fleet.run(WHILE * 2)?;
    assert_eq!(fleet.hosts[members - 1].node().unwrap().pending().count(), lockouts + 2);

    match loses_disk {
        true => fleet.replace_disk(AUTHOR, Backup::default()),
        false => fleet.hosts[AUTHOR].crash(),
    }
    fleet.hosts[members - 1].crash();
    fleet.start(members - 1);
    let rotation = stewards.rotation(AUTHOR, SecretKey::from_seed([9; 32]));
    assert!(stewards.propose(&mut fleet, 1, rotation));
    fleet.run(WHILE)?;
    fleet.heal();
    fleet.run(WHILE)?;
    stewards.welcome(&mut fleet, &BTreeSet::new());
    fleet.run(PROMISED - WHILE)?;
    let verdict = |fleet: &Fleet, id| fleet.audit().entry_of(id).map(|it| it.refusal.clone());
    assert!(protective.iter().all(|id| verdict(&fleet, id) == Some(None)), "some are not final");
    fleet.run(PROMISED)?;
    fleet.settle(PROMISED)?;
    assert!(fleet.hosts.iter().all(|host| host.node().unwrap().pending().count() == 0));
    Ok(verdict(&fleet, &dispatch).expect("the dispatch has a verdict"))
}

#[test]
fn the_only_holder_of_a_lockout_keeps_it_through_a_power_cut() -> Result<(), Violation> {
    let (mut fleet, holder) = (Fleet::started(Layout::new(8, Profile::GEO), 1), 7);
    fleet.settle(PROMISED)?;
    fleet.cut(&BTreeSet::from([AUTHOR, holder]));
    fleet.run(WHILE)?;
    let lockout = fleet.lock_out(AUTHOR, "T1").unwrap().unwrap();
    while fleet.hosts[holder].node().unwrap().undecided(&lockout).is_none() {
        assert!(fleet.now() < PROMISED, "it has not heard of it");
        fleet.step()?;
    }
    fleet.run(Duration::from_millis(1200))?;
    fleet.replace_disk(AUTHOR, Backup::default());
    fleet.hosts[holder].crash();
    fleet.start(holder);
    fleet.heal();
    fleet.run(PROMISED)?;
    assert_eq!(fleet.audit().entry_of(&lockout).map(|it| &it.refusal), Some(&None));
    Ok(())
}

#[test]
fn what_one_vessel_holds_of_a_lost_machine_gets_its_verdict() -> Result<(), Violation> {
    assert_eq!(replace_author((8, 1), 100, true)?, Some(Refusal::KeyReplaced));
    Ok(())
}

#[test]
fn what_several_hold_of_a_lost_machine_gets_one_verdict() -> Result<(), Violation> {
    assert_eq!(replace_author((16, 4), 5, true)?, Some(Refusal::KeyReplaced));
    Ok(())
}

#[test]
fn an_author_that_signs_again_in_time_has_nothing_refused() -> Result<(), Violation> {
    assert_eq!(replace_author((8, 1), 5, false)?, None);
    Ok(())
}

#[test]
fn a_new_key_is_heard_whatever_a_thief_of_the_old_one_had_ordered() -> Result<(), Violation> {
    let (mut fleet, mut stewards) =
        (Fleet::started(Layout::new(7, Profile::GEO), 1), Stewards::default());
    fleet.settle(PROMISED)?;
    let (config, author) = (fleet.hosts[AUTHOR].config.clone(), MemberId(AUTHOR as u16));
    let forge = |start, sequence, made| {
        let origin =
            Origin { author, start: Memory::Lasting.start(IncarnationId(start)), sequence };
        let request = Request::by("thief", Decision::Clear { dispatch: Hash::ZERO });
        Proposal::sign(&config.crypto, &config.key, origin, made, request)
    };
    let end_of_time = Timestamp(u64::MAX / 2);
    let mut thefts = Vec::from_iter((0..17).map(|it| forge(it, SEQUENCE_WINDOW, end_of_time)));
    fleet.hosts[6].corrupt_with(Box::new(move |node, now, input, out| {
        for theft in thefts.drain(..) {
            let bytes = codec::encode(&Message::Note(Note::Proposal((&theft).into())));
            node.step(now, Input::Received { peer: author, bytes }, out);
        }
        node.step(now, input, out)
    }));
    fleet.run(WHILE * 4)?;
    let ledger = fleet.hosts[AUTHOR].node().unwrap().ledger();
    assert!(ledger.is_spent(&forge(99, 0, ledger.agreed_time())), "the thief has done no harm");

    // It speaks, and restarts, before it has caught up.
    fleet.cut(&BTreeSet::from([AUTHOR]));
    let rotation = stewards.rotation(AUTHOR, SecretKey::from_seed([9; 32]));
    assert!(stewards.propose(&mut fleet, 1, rotation));
    fleet.run(WHILE * 2)?;
    assert_eq!(stewards.welcome(&mut fleet, &BTreeSet::from([AUTHOR])), None);
    let retraction = Request::by("plant", Decision::Retraction(Retracted::Turbine("T1".into())));
    let id = fleet.propose(AUTHOR, retraction).unwrap().unwrap();
    fleet.run(WHILE)?;
    fleet.hosts[AUTHOR].crash();
    fleet.start(AUTHOR);
    fleet.heal();
    fleet.run(PROMISED)?;
    assert_eq!(fleet.audit().entry_of(&id).map(|it| it.refusal.clone()), Some(None));
    Ok(())
}

/// A vessel holds a lockout of a machine that is lost. It hears of what the stewards did about
/// that, and may then lose its power.
fn remove_author(weight: u32, is_rekeyed_first: bool) -> Result<Option<Refusal>, Violation> {
    let (holder, weights) = (7, vec![1, 1, 1, 1, 1, 1, 1, weight]);
    let mut fleet = Fleet::started(Layout { weights, ..Layout::new(8, Profile::GEO) }, 1);
    let mut stewards = Stewards::default();
    fleet.settle(PROMISED)?;
    fleet.cut(&BTreeSet::from([AUTHOR, holder]));
    fleet.run(WHILE)?;
    let id = fleet.lock_out(AUTHOR, "Held").unwrap().unwrap();
    fleet.run(WHILE)?;
    fleet.run(WHILE)?;
    assert!(fleet.hosts[holder].node().unwrap().undecided(&id).is_some());
    fleet.replace_disk(AUTHOR, Backup::default());
    fleet.hosts[AUTHOR].crash();
    let rotation = stewards.rotation(AUTHOR, SecretKey::from_seed([9; 32]));
    let acts = is_rekeyed_first.then_some(rotation).into_iter();
    for act in acts.chain([Act::Remove { member: "p001".into() }]) {
        assert!(stewards.propose(&mut fleet, 1, act));
        fleet.run(WHILE)?;
    }
    fleet.heal();
    while fleet.hosts[holder].node().unwrap().ledger().roster() != fleet.audit().roster() {
        fleet.step()?;
    }
    fleet.run(Duration::from_millis(300))?;
    fleet.hosts[holder].crash();
    fleet.start(holder);
    fleet.run(PROMISED * 3)?;
    assert_eq!(fleet.hosts[holder].node().unwrap().pending().count(), 0, "still pending");
    Ok(fleet.audit().entry_of(&id).expect("it has a verdict").refusal.clone())
}

#[test]
fn what_is_held_of_a_removed_member_is_refused() -> Result<(), Violation> {
    assert_eq!(remove_author(1, false)?, Some(Refusal::NotAMember));
    Ok(())
}

#[test]
fn what_is_held_of_a_member_that_got_a_new_key_and_was_removed_is_refused() -> Result<(), Violation>
{
    assert_eq!(remove_author(1, true)?, Some(Refusal::NotAMember));
    Ok(())
}

#[test]
fn what_a_vessel_with_no_vote_holds_of_a_removed_member_is_refused() -> Result<(), Violation> {
    assert_eq!(remove_author(0, false)?, Some(Refusal::NotAMember));
    Ok(())
}

#[test]
fn what_a_vessel_with_no_vote_holds_of_an_expelled_member_is_refused() -> Result<(), Violation> {
    let (holder, weights) = (7, vec![1, 1, 1, 1, 1, 1, 1, 0]);
    let mut fleet = Fleet::started(Layout { weights, ..Layout::new(8, Profile::GEO) }, 1);
    fleet.settle(PROMISED)?;
    fleet.cut(&BTreeSet::from([AUTHOR, holder]));
    fleet.run(WHILE)?;
    let id = fleet.lock_out(AUTHOR, "Held").unwrap().unwrap();
    fleet.run(WHILE * 2)?;
    fleet.hosts[AUTHOR].crash();
    fleet.hosts[AUTHOR].is_captured = true;
    let (crypto, key) = (&fleet.crypto, &fleet.hosts[AUTHOR].config.key);
    let origin = Origin { author: MemberId(AUTHOR as u16), start: IncarnationId(1), sequence: 0 };
    let [first, second] = ["A", "B"].map(|turbine| {
        let request = Request::by("thief", Decision::Lockout { turbine: turbine.into() });
        Proposal::sign(crypto, key, origin, Timestamp(0), request).signed_claim()
    });
    let evidence = vec![Equivocation { key: key.public(), first, second }.into()];
    fleet.propose(1, Request::by("witness", Decision::Expel(evidence))).unwrap().unwrap();
    fleet.run(WHILE)?;
    assert!(fleet.hosts[holder].node().unwrap().undecided(&id).is_some());
    fleet.heal();
    fleet.run(PROMISED * 3)?;
    assert_eq!(fleet.hosts[holder].node().unwrap().pending().count(), 0, "still pending");
    assert_eq!(fleet.audit().entry_of(&id).unwrap().refusal, Some(Refusal::NotAMember));
    Ok(())
}
