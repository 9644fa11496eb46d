//! Forkers that keep their votes, though honest nodes hold both halves at once. Each story has a
//! control without the trigger.

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use tidewatch_fleet::{
    Aggregate, CheckedAggregate, Crypto, Evidence, Genesis, Hash, Height, IncarnationId, MemberId,
    Purpose, Standing, codec, trial,
};
use tidewatch_ledger::{Decision, Origin, Proposal, Refounding, Request};
use tidewatch_node::wire::{EvidenceItem, Message, Note};
use tidewatch_node::{Input, Record};
use tidewatch_sim::{Crews, Fleet, Layout, PROMISED, Profile, Violation};

type Outcome = Result<(), Violation>;

const FORKER: MemberId = MemberId(1);
const WHILE: Duration = Duration::from_secs(30);
const LONG: Duration = Duration::from_secs(600);

fn fleet(members: usize, liars: Range<usize>) -> Result<(Fleet, Crews), Violation> {
    let mut fleet = Fleet::started(Layout::new(members, Profile::GEO), 1);
    fleet.settle(PROMISED)?;
    fleet.hosts[liars].iter_mut().for_each(|liar| liar.is_captured = true);
    let mut crews = Crews::new(60, 40, 1);
    crews.work(&mut fleet, WHILE)?;
    Ok((fleet, crews))
}

/// So many rounds under the frontier.
fn lately(fleet: &Fleet, rounds: u64) -> Height {
    let status = fleet.hosts[0].status(fleet.now()).unwrap();
    Height { epoch: status.epoch, round: status.round - rounds }
}

fn sign(
    fleet: &Fleet,
    author: MemberId,
    purpose: Purpose,
    at: Height,
    content: u16,
) -> CheckedAggregate {
    let (key, content) = (trial::member_key(author.index()), Hash::of("branch", &content));
    fleet.crypto.sign_aggregate(&key, author, purpose, at, content)
}

fn fork(fleet: &Fleet, author: MemberId, height: Height) -> Vec<Aggregate> {
    [1, 2].map(|branch| sign(fleet, author, Purpose::Event, height, branch).into_inner()).into()
}

/// To every honest node that runs, by the liar's link.
fn tell(fleet: &mut Fleet, liar: MemberId, message: &Message) {
    let (now, bytes) = (fleet.now(), codec::encode(message));
    for host in fleet.hosts.iter_mut().filter(|it| it.is_honest()) {
        let (clock, bytes) = (host.clock(now), bytes.clone());
        if let Some(node) = host.node_mut() {
            node.step(clock, Input::Received { peer: liar, bytes }, &mut Vec::new());
        }
    }
}

fn show(fleet: &mut Fleet, liar: MemberId, aggregates: Vec<Aggregate>) {
    tell(
        fleet,
        liar,
        &Message::EvidenceItems(aggregates.into_iter().map(EvidenceItem::Aggregate).collect()),
    );
}

/// Their nodes keep their links, and neither release nor fetch a proposal, nor sign again.
fn mute(fleet: &mut Fleet, liars: Range<usize>) {
    let is_offer = |bytes: &[u8]| matches!(codec::decode(bytes), Ok(Message::OfferNotes(_)));
    for liar in &mut fleet.hosts[liars] {
        liar.meddler = Some(Box::new(move |node, now, input, out| match &input {
            Input::Flushed(_) => {}
            Input::Received { bytes, .. } if is_offer(bytes) => {}
            _ => node.step(now, input, out),
        }));
    }
}

fn standing(fleet: &Fleet, member: MemberId) -> Standing {
    fleet.hosts[0].node().unwrap().ledger().roster().members[member.index()].standing
}

#[track_caller]
fn assert_expelled(fleet: &Fleet, member: MemberId) {
    let ledger = fleet.hosts[0].node().unwrap().ledger();
    let (weight, position) = (ledger.roster().weight(member), ledger.position());
    assert!(
        standing(fleet, member) == Standing::Expelled,
        "the forker still has weight {weight} after {:?}, at position {position}",
        fleet.now()
    );
}

/// Three of ten lie. Two of them have been expelled, and the third has their keys.
fn a_third_liar_forks(uses_their_keys: bool) -> Outcome {
    let (mut fleet, mut crews) = fleet(10, 1..4)?;
    let gone = [2, 3].map(MemberId);
    let forks = |fleet: &Fleet| gone.map(|it| fork(fleet, it, lately(fleet, 3))).concat();
    let theirs = forks(&fleet);
    show(&mut fleet, FORKER, theirs);
    crews.work(&mut fleet, WHILE * 2)?;
    gone.into_iter().for_each(|member| assert_expelled(&fleet, member));

    if uses_their_keys {
        let theirs = forks(&fleet);
        show(&mut fleet, FORKER, theirs);
    }
    crews.work(&mut fleet, WHILE)?;
    let own = fork(&fleet, FORKER, lately(&fleet, 3));
    show(&mut fleet, FORKER, own);
    crews.work(&mut fleet, LONG)?;
    assert_expelled(&fleet, FORKER);
    Ok(())
}

#[test]
fn forks_under_the_keys_of_expelled_members_do_not_shield_the_next_forker() -> Outcome {
    a_third_liar_forks(true)
}

#[test]
fn control_the_next_forker_is_expelled_if_those_keys_are_not_used() -> Outcome {
    a_third_liar_forks(false)
}

/// The only liar forks, and proposes its own expulsion. It keeps enough other proposals pending that
/// no candidate carries that one, and proposes it again just after the pools have dropped it.
fn a_forker_accuses_itself(times: u64) -> Outcome {
    let (mut fleet, mut crews) = fleet(7, 1..2)?;
    mute(&mut fleet, 1..2);
    let (key, sequence) = (trial::member_key(FORKER.index()), Cell::new(0));
    let propose = |fleet: &mut Fleet, decision| {
        let sequence = sequence.replace(sequence.get() + 1);
        let origin = Origin { author: FORKER, start: IncarnationId(1), sequence };
        let (made, request) = (fleet.hosts[0].clock(fleet.now()).wall, Request::by("x", decision));
        let proposal = Proposal::sign(&fleet.crypto, &key, origin, made, request);
        tell(fleet, FORKER, &Message::Note(Note::Proposal((&proposal).into())));
    };
    (0..10).for_each(|_| propose(&mut fleet, Decision::Announce(1)));
    let aggregates = fork(&fleet, FORKER, lately(&fleet, 3));
    show(&mut fleet, FORKER, aggregates.clone());
    for time in 0..30 {
        if time < times {
            propose(&mut fleet, Decision::Expel(vec![Evidence::Aggregates(aggregates.clone())]));
        }
        for _ in 0..20 {
            propose(&mut fleet, Decision::Announce(1));
            crews.work(&mut fleet, Duration::from_secs(1))?;
        }
        fleet.step()?;
    }
    assert_expelled(&fleet, FORKER);
    Ok(())
}

#[test]
fn a_forker_can_not_put_off_its_expulsion_for_ever_by_proposing_it() -> Outcome {
    a_forker_accuses_itself(u64::MAX)
}

#[test]
fn control_a_forker_that_proposes_its_expulsion_once_is_expelled() -> Outcome {
    a_forker_accuses_itself(1)
}

/// 36 of 112 lie. Each branch of one fork comes in an aggregate in which they all count so many
/// times.
fn a_fork_comes_in_padded_aggregates(times: usize) -> Outcome {
    let (mut fleet, mut crews) = fleet(112, 1..37)?;
    // Their nodes have signed nothing in this round, so only the one member forks.
    let height = Height { round: lately(&fleet, 0).round + 2, ..lately(&fleet, 0) };
    mute(&mut fleet, 1..37);
    for branch in [1000, 2000] {
        let content = |id| if id == FORKER.0 { branch } else { id };
        let signed = |id| sign(&fleet, MemberId(id), Purpose::Event, height, content(id));
        let terms: Vec<_> = (1..37).map(signed).collect();
        let terms = Vec::from_iter(terms.iter().cycle().take(terms.len() * times));
        let aggregate = fleet.crypto.add_aggregates(&terms).into_inner();
        // To refuse such an aggregate is one cure, since no node then holds a branch.
        if fleet.crypto.check_aggregates(&fleet.genesis.roster(), &[&aggregate]).is_none() {
            return Ok(());
        }
        // By whichever liars are a node's neighbours.
        (1..37).for_each(|liar| show(&mut fleet, MemberId(liar), vec![aggregate.clone()]));
        crews.work(&mut fleet, Duration::from_secs(6))?;
    }
    crews.work(&mut fleet, PROMISED * 2)?;
    assert_expelled(&fleet, FORKER);
    Ok(())
}

#[test]
fn a_fork_is_proven_though_its_branches_come_in_the_largest_aggregates_that_a_node_takes() {
    a_fork_comes_in_padded_aggregates(Aggregate::MULTIPLICITY_MAX).unwrap();
}

/// The one above is refused. This is the longest of its kind that is not.
#[test]
fn a_fork_is_proven_in_aggregates_that_are_just_short_enough_to_be_taken() -> Outcome {
    a_fork_comes_in_padded_aggregates(Aggregate::MULTIPLICITY_MAX - 1)
}

/// Two fork in one round. A third pads each branch, so that no two of them can be added up.
#[test]
fn one_fork_in_padded_aggregates_does_not_shield_another() -> Outcome {
    let (mut fleet, mut crews) = fleet(10, 1..4)?;
    let height = Height { round: lately(&fleet, 0).round + 2, ..lately(&fleet, 0) };
    mute(&mut fleet, 1..4);
    let (forkers, mut aggregates) = ([1, 2].map(MemberId), Vec::new());
    let padding = sign(&fleet, MemberId(3), Purpose::Event, height, 0);
    for (forker, branch) in forkers.into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
        let own = sign(&fleet, forker, Purpose::Event, height, branch);
        let terms = [&[&padding; Aggregate::MULTIPLICITY_MAX][..], &[&own]].concat();
        aggregates.push(fleet.crypto.add_aggregates(&terms).into_inner());
    }
    show(&mut fleet, MemberId(3), aggregates);
    crews.work(&mut fleet, PROMISED)?;
    forkers.into_iter().for_each(|it| assert_expelled(&fleet, it));
    Ok(())
}

#[test]
fn control_the_same_fork_is_proven_in_aggregates_of_half_that_size() -> Outcome {
    a_fork_comes_in_padded_aggregates(Aggregate::MULTIPLICITY_MAX / 2)
}

/// With real signatures, since a refounding is checked with those.
fn found(genesis: Option<&Genesis>) -> Fleet {
    let mut fleet = Fleet::found(Layout::new(10, Profile::GEO), 1);
    fleet.genesis = genesis.unwrap_or(&fleet.genesis).clone();
    fleet.crypto = Crypto::new(fleet.genesis.fleet());
    for host in &mut fleet.hosts {
        (host.config.genesis, host.config.crypto) = (fleet.genesis.clone(), fleet.crypto.clone());
    }
    fleet.hosts[FORKER.index()].is_captured = true;
    fleet
}

/// Four of ten are lost, and the survivors refound.
fn refounded(has_a_fork_in_the_stall: bool, keeps_forkers: bool) -> Result<Fleet, Violation> {
    const SURVIVORS: Range<usize> = 0..6;
    let mut old = found(None);
    (0..10).for_each(|host| old.start(host));
    old.settle(PROMISED)?;
    old.run(PROMISED / 2)?;
    (SURVIVORS.end..10).for_each(|host| old.hosts[host].crash());
    old.run(WHILE)?;
    if has_a_fork_in_the_stall {
        let aggregates = fork(&old, FORKER, lately(&old, 1));
        show(&mut old, FORKER, aggregates);
    }
    old.run(PROMISED * 2)?;

    let draft = old.hosts[0].node().unwrap().draft_refounding().unwrap().unwrap();
    let lost = old.genesis.members[SURVIVORS.end..].iter().map(|it| it.name.clone()).collect();
    let accused = old.hosts[0].node().unwrap().accused();
    let forkers = accused
        .iter()
        .filter(|_| !keeps_forkers)
        .map(|it| old.genesis.members[it.index()].name.clone());
    let refounding =
        Refounding { lost, ..draft }.without(&Vec::from_iter(forkers), &old.genesis).unwrap();
    let genesis = refounding.draft(&old.genesis).unwrap();
    let mut new = found(Some(&genesis));
    for host in SURVIVORS.filter(|&it| genesis.members[it].weight > 0) {
        let store = || Box::new(std::collections::BTreeMap::new());
        let mut archive =
            tidewatch_node::archive::Archive::open(store(), &old.genesis, old.crypto.clone());
        // The order is empty, so the log that `migrate` gives is all that there is to take over.
        assert_eq!(refounding.ledger.position(), 0);
        let node = old.hosts[host].node().unwrap();
        let log = node.migrate(&mut archive, &refounding, &genesis, store());
        let (mut disk, at) = (old.hosts[host].back_up(), Cell::new(0));
        disk.alter(|record| {
            if let Some(bytes) = log.get(at.replace(at.get() + 1)) {
                *record = codec::decode::<Record>(bytes).unwrap();
            }
        });
        at.set(0);
        disk.lose(|_| at.replace(at.get() + 1) >= log.len());
        disk.is_undetectable = true;
        new.replace_disk(host, disk);
        new.start(host);
    }
    new.run(PROMISED)?;
    assert!(new.hosts[0].status(new.now()).is_some_and(|it| it.voting && it.round > 20));
    Ok(new)
}

#[test]
fn a_fork_in_the_stall_before_a_refounding_costs_the_vote_in_the_new_fleet() {
    let new = refounded(true, false).unwrap();
    let roster = new.hosts[0].node().unwrap().ledger().roster();
    assert_eq!((roster.active(FORKER), roster.weight(FORKER), roster.total_weight()), (None, 0, 5));
}

fn a_liar_forks_after_a_refounding(also_in_the_stall: bool) -> Outcome {
    let mut new = refounded(also_in_the_stall, true)?;
    let aggregates = fork(&new, FORKER, lately(&new, 3));
    show(&mut new, FORKER, aggregates);
    new.run(LONG)?;
    assert_expelled(&new, FORKER);
    Ok(())
}

#[test]
fn a_refounded_fleet_can_expel_though_an_accusation_was_pending_in_the_old_one() -> Outcome {
    a_liar_forks_after_a_refounding(true)
}

#[test]
fn control_a_refounded_fleet_expels_if_no_accusation_was_pending() -> Outcome {
    a_liar_forks_after_a_refounding(false)
}

/// Every honest node is handed both halves in the same tick, so no memory is needed to compare them.
fn both_halves_come_together(purpose: Purpose, height: impl Fn(Height) -> Height) -> Outcome {
    let (mut fleet, mut crews) = fleet(7, 1..2)?;
    let height = height(lately(&fleet, 0));
    let aggregates = [1, 2].map(|it| sign(&fleet, FORKER, purpose, height, it).into_inner());
    assert_eq!(
        Evidence::Aggregates(aggregates.to_vec()).verify(&fleet.crypto, &fleet.genesis.roster()),
        Ok(())
    );
    match purpose {
        Purpose::Event => show(&mut fleet, FORKER, aggregates.into()),
        _ => aggregates
            .into_iter()
            .for_each(|it| tell(&mut fleet, FORKER, &Message::Attestations(it))),
    }
    crews.work(&mut fleet, LONG)?;
    assert_expelled(&fleet, FORKER);
    Ok(())
}

#[test]
fn two_attestations_that_come_together_convict_though_their_height_is_no_checkpoint() {
    both_halves_come_together(Purpose::Attestation, |it| Height {
        round: it.round / 12 * 12 - 3,
        ..it
    })
    .unwrap();
}

#[test]
fn two_events_that_come_together_convict_though_their_round_is_far_ahead() {
    both_halves_come_together(Purpose::Event, |it| Height { round: it.round + 100_000, ..it })
        .unwrap();
}

#[test]
fn control_two_events_of_a_recent_round_that_come_together_convict() -> Outcome {
    both_halves_come_together(Purpose::Event, |it| Height { round: it.round - 3, ..it })
}

/// Its first branch was cited and ordered like any other event.
fn a_second_branch_comes_late(rounds: u64) -> Outcome {
    let (mut fleet, mut crews) = fleet(7, 1..2)?;
    let (height, began) = (lately(&fleet, 3), fleet.now());
    while lately(&fleet, 0).round < height.round + rounds {
        crews.work(&mut fleet, Duration::from_secs(1))?;
    }
    println!("{rounds} rounds took {:?}", fleet.now() - began);
    let second = sign(&fleet, FORKER, Purpose::Event, height, 1).into_inner();
    show(&mut fleet, FORKER, vec![second]);
    crews.work(&mut fleet, LONG)?;
    assert_expelled(&fleet, FORKER);
    Ok(())
}

#[test]
fn a_second_branch_convicts_though_it_comes_150_rounds_late() {
    a_second_branch_comes_late(150).unwrap();
}

#[test]
fn control_a_second_branch_that_comes_100_rounds_late_convicts() -> Outcome {
    a_second_branch_comes_late(100)
}

fn go_on_for(fleet: &mut Fleet, crews: &mut Crews, rounds: u64) -> Outcome {
    let until = lately(fleet, 0).round + rounds;
    while lately(fleet, 0).round < until {
        crews.work(fleet, Duration::from_secs(1))?;
    }
    Ok(())
}

/// For three rounds running, since the forker's node may skip one.
fn show_second_branches(fleet: &mut Fleet, from: Height) {
    for round in from.round..from.round + 3 {
        let second = sign(fleet, FORKER, Purpose::Event, Height { round, ..from }, 1);
        show(fleet, FORKER, vec![second.into_inner()]);
    }
}

/// Each honest node starts again in turn, so only disks have the first half.
#[test]
fn a_second_half_of_either_kind_convicts_after_300_rounds_and_a_start_of_every_node() -> Outcome {
    for purpose in [Purpose::Event, Purpose::Attestation] {
        let (mut fleet, mut crews) = fleet(7, 1..2)?;
        let checkpoint = fleet.hosts[0].node().unwrap().draft_refounding().unwrap().unwrap();
        let height = checkpoint.certificate.checkpoint.height;
        go_on_for(&mut fleet, &mut crews, 300)?;
        for host in [0, 2, 3, 4, 5, 6] {
            fleet.hosts[host].crash();
            fleet.start(host);
            crews.work(&mut fleet, WHILE)?;
        }
        let second = sign(&fleet, FORKER, purpose, height, 1).into_inner();
        match purpose {
            Purpose::Event => show_second_branches(&mut fleet, height),
            _ => tell(&mut fleet, FORKER, &Message::Attestations(second)),
        }
        crews.work(&mut fleet, WHILE)?;
        assert_expelled(&fleet, FORKER);
    }
    Ok(())
}

#[test]
fn a_second_branch_convicts_though_it_comes_100_rounds_early() -> Outcome {
    let (mut fleet, mut crews) = fleet(7, 1..2)?;
    let height = Height { round: lately(&fleet, 0).round + 100, ..lately(&fleet, 0) };
    show_second_branches(&mut fleet, height);
    crews.work(&mut fleet, PROMISED)?;
    assert_expelled(&fleet, FORKER);
    Ok(())
}

/// The liar signs in an honest member's name, for a round long past and one far ahead.
#[test]
fn false_halves_out_of_reach_convict_nobody_and_hide_no_true_one() -> Outcome {
    let (mut fleet, mut crews) = fleet(7, 1..3)?;
    let (framed, framer, past) = (MemberId(4), MemberId(2), lately(&fleet, 3));
    go_on_for(&mut fleet, &mut crews, 150)?;
    for height in [past, Height { round: 100_000, ..past }] {
        let mut forged = fork(&fleet, framer, height);
        for aggregate in &mut forged {
            aggregate.parts[0].1 = [FORKER, framed].into_iter().collect();
        }
        show(&mut fleet, framer, forged);
        crews.work(&mut fleet, PROMISED)?;
        assert_eq!(fleet.hosts[0].node().unwrap().ledger().convictions(), 0);
    }
    let forged = fork(&fleet, framer, past).remove(0).signature;
    let second = sign(&fleet, FORKER, Purpose::Event, past, 1).into_inner();
    show(&mut fleet, framer, vec![Aggregate { signature: forged, ..second }]);
    show_second_branches(&mut fleet, past);
    crews.work(&mut fleet, WHILE)?;
    assert_expelled(&fleet, FORKER);
    assert_eq!(fleet.hosts[0].node().unwrap().ledger().convictions(), 1);
    Ok(())
}

#[test]
fn two_events_of_a_round_far_ahead_meet_though_each_was_shown_to_one_node() {
    show_each_half_to_one_node_after(0);
}

#[test]
fn two_events_of_a_round_far_ahead_meet_after_twenty_decoys() {
    show_each_half_to_one_node_after(20);
}

fn show_each_half_to_one_node_after(decoys: u64) {
    let (mut fleet, mut crews) = fleet(7, 1..2).unwrap();
    let height = Height { round: 100_000, ..lately(&fleet, 0) };
    let decoy = |at| {
        let height = Height { round: 200_000 + at, ..height };
        sign(&fleet, FORKER, Purpose::Event, height, 1).into_inner()
    };
    let decoys = (0..decoys).flat_map(|at| [(0, decoy(at)), (2, decoy(at))]);
    let halves = [0, 2].into_iter().zip(fork(&fleet, FORKER, height));
    for (host, aggregate) in Vec::from_iter(decoys.chain(halves)) {
        let bytes = codec::encode(&Message::EvidenceItems(vec![aggregate.into()]));
        let input = Input::Received { peer: FORKER, bytes };
        let clock = fleet.hosts[host].clock(fleet.now());
        fleet.hosts[host].node_mut().unwrap().step(clock, input, &mut Vec::new());
    }
    crews.work(&mut fleet, PROMISED).unwrap();
    assert_expelled(&fleet, FORKER);
}

/// By the forker's link.
fn show_to(fleet: &mut Fleet, host: usize, (purpose, height): (Purpose, Height), branch: u16) {
    let aggregate = sign(fleet, FORKER, purpose, height, branch).into_inner();
    let bytes = codec::encode(&match purpose {
        Purpose::Event => Message::EvidenceItems(vec![aggregate.into()]),
        _ => Message::Attestations(aggregate),
    });
    let (clock, input) =
        (fleet.hosts[host].clock(fleet.now()), Input::Received { peer: FORKER, bytes });
    fleet.hosts[host].node_mut().unwrap().step(clock, input, &mut Vec::new());
}

fn far_ahead(rounds: u64) -> (Purpose, Height) {
    (Purpose::Event, Height { epoch: 0, round: 100_000 + rounds })
}

/// Each node has decoys of its own, and they are dealt with first.
fn hide_each_half_behind(decoys: u64) -> Outcome {
    let (mut fleet, mut crews) = fleet(7, 1..2)?;
    for (branch, host) in [(0, 0), (1, 2)] {
        (0..decoys).for_each(|at| show_to(&mut fleet, host, far_ahead(2 * at + branch), 0));
        show_to(&mut fleet, host, far_ahead(2 * decoys), branch as u16);
    }
    crews.work(&mut fleet, 2 * PROMISED)?;
    assert_expelled(&fleet, FORKER);
    Ok(())
}

#[test]
fn two_events_of_a_round_far_ahead_meet_behind_three_hundred_decoys_each() -> Outcome {
    hide_each_half_behind(300)
}

#[test]
#[should_panic(expected = "the forker still has weight 1")] // docs/known-issues.md
fn known_bug_a_fork_stays_unproven_behind_more_decoys_than_a_node_takes_from_a_neighbour() {
    hide_each_half_behind(2000).unwrap();
}

#[test]
fn a_half_far_ahead_outlasts_decoys_and_a_start_of_every_node() -> Outcome {
    let (mut fleet, mut crews) = fleet(7, 1..2)?;
    (0..60).for_each(|at| show_to(&mut fleet, 0, far_ahead(at), 1));
    for host in [0, 2, 3, 4, 5, 6] {
        crews.work(&mut fleet, WHILE)?;
        fleet.hosts[host].crash();
        fleet.start(host);
    }
    show_to(&mut fleet, 0, far_ahead(20), 2);
    crews.work(&mut fleet, WHILE)?;
    assert_expelled(&fleet, FORKER);
    Ok(())
}

#[test]
fn a_half_far_ahead_convicts_when_its_round_comes_though_decoys_followed_it() -> Outcome {
    let (mut fleet, mut crews) = fleet(4, 1..2)?;
    let first = lately(&fleet, 0).round + 1050;
    (40..60).for_each(|at| show_to(&mut fleet, 0, far_ahead(at), 1));
    for round in first..first + 3 {
        show_to(&mut fleet, 0, (Purpose::Event, Height { epoch: 0, round }), 1);
    }
    (0..40).for_each(|at| show_to(&mut fleet, 0, far_ahead(at), 1));
    while lately(&fleet, 0) < (Height { epoch: 0, round: first + 60 }) {
        crews.work(&mut fleet, WHILE)?;
    }
    assert_expelled(&fleet, FORKER);
    Ok(())
}

/// Gives a round in which that host was down, 300 rounds ago.
fn after_an_absence_of(host: usize) -> Result<(Fleet, Crews, Height), Violation> {
    let (mut fleet, mut crews) = fleet(7, 1..2)?;
    fleet.hosts[host].crash();
    go_on_for(&mut fleet, &mut crews, 30)?;
    let height = lately(&fleet, 0);
    go_on_for(&mut fleet, &mut crews, 300)?;
    fleet.start(host);
    crews.work(&mut fleet, WHILE)?;
    Ok((fleet, crews, height))
}

#[test]
fn two_halves_for_a_round_long_gone_meet_though_each_was_shown_to_one_node() -> Outcome {
    for purpose in [Purpose::Attestation, Purpose::Event] {
        let (mut fleet, mut crews, height) = after_an_absence_of(FORKER.index())?;
        for (branch, host) in [(1, 0), (2, 2)] {
            show_to(&mut fleet, host, (purpose, height), branch);
        }
        crews.work(&mut fleet, WHILE)?;
        assert_expelled(&fleet, FORKER);
    }
    Ok(())
}

#[test]
fn a_second_branch_convicts_though_it_is_shown_only_to_a_node_that_jumped_its_round() -> Outcome {
    let (mut fleet, mut crews, from) = after_an_absence_of(2)?;
    for round in from.round..from.round + 3 {
        show_to(&mut fleet, 2, (Purpose::Event, Height { round, ..from }), 1);
    }
    crews.work(&mut fleet, WHILE)?;
    assert_expelled(&fleet, FORKER);
    Ok(())
}

/// The island passes its half on while it still takes itself for current, and nobody hears.
#[test]
fn two_events_far_ahead_meet_though_one_was_shown_to_an_island() -> Outcome {
    let (mut fleet, mut crews) = fleet(7, 1..2)?;
    fleet.cut(&[2].into());
    for (branch, host) in [(1, 0), (2, 2)] {
        show_to(&mut fleet, host, far_ahead(0), branch);
    }
    fleet.run(LONG + WHILE)?;
    fleet.heal();
    crews.work(&mut fleet, 2 * WHILE)?;
    assert_expelled(&fleet, FORKER);
    Ok(())
}
