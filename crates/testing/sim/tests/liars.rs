//! Fleets with liars in them. Throughout, the audit checks that there is one order, and that no
//! honest node signs twice, stops or is convicted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc;
use std::time::Duration;

use rayon::prelude::*;
use tidewatch_fleet::{Hash, IncarnationId, MemberId, RULES_NEWEST, Standing, codec, trial};
use tidewatch_ledger::{Decision, Entry, Origin, Proposal, Request};
use tidewatch_liars::Character;
use tidewatch_node::archive::Task;
use tidewatch_node::wire::Message;
use tidewatch_node::{Effect, Input};
use tidewatch_sim::{Backup, Crews, Fleet, Layout, PROMISED, Profile, Violation, events_logged};

const MINUTE: Duration = Duration::from_secs(60);

fn live_fleet(weights: &[u32]) -> Result<Fleet, Violation> {
    let layout = Layout { weights: weights.into(), ..Layout::new(weights.len(), Profile::GEO) };
    let mut fleet = Fleet::started(layout, 0);
    fleet.settle(PROMISED)?;
    Ok(fleet)
}

fn lock_out(fleet: &mut Fleet, host: usize, turbine: &str) -> Hash {
    fleet.lock_out(host, turbine).unwrap().unwrap()
}

/// How many honest nodes have expelled this member.
fn expelled_by(fleet: &Fleet, member: usize) -> usize {
    let nodes = fleet.hosts.iter().filter(|host| host.is_honest()).flat_map(|host| host.node());
    nodes.filter(|it| it.ledger().roster().members[member].standing == Standing::Expelled).count()
}

#[test]
fn two_liars_in_seven_of_any_character_leave_one_order_that_keeps_growing() {
    Character::all().par_iter().for_each(|&character| {
        let run = || {
            let (mut fleet, mut crews) = (live_fleet(&[1; 7])?, Crews::new(60, 8, 0));
            [3, 6].into_iter().for_each(|liar| fleet.hosts[liar].corrupt(character));
            crews.work(&mut fleet, MINUTE)?;
            if character.is_provable() {
                assert_eq!([3, 6].map(|it| expelled_by(&fleet, it)), [5, 5], "{character}");
            }
            let late = lock_out(&mut fleet, 0, "LATE");
            crews.work(&mut fleet, MINUTE)?;
            assert!(fleet.audit().entry_of(&late).is_some(), "{character} has stalled the fleet");
            Ok::<_, Violation>(())
        };
        assert_eq!(run(), Ok(()), "{character}");
    });
}

/// Their evidence is more than any other proposal may hold.
#[test]
fn a_third_that_equivocate_at_once_are_expelled_in_one_change_of_roster() {
    let mut fleet = live_fleet(&[1; 40]).unwrap();
    let liars = (1..40).step_by(3);
    liars.clone().for_each(|liar| fleet.hosts[liar].corrupt(Character::ForkProposal));
    fleet.run(MINUTE / 2).unwrap();
    assert!(liars.into_iter().all(|liar| expelled_by(&fleet, liar) == 27));
    assert_eq!(fleet.hosts[0].node().unwrap().ledger().roster().epoch, 1);
    assert!(fleet.audit().order().any(|entry| entry.proposal.is_bulky()));
}

#[test]
fn a_node_that_restarts_after_an_expulsion_does_not_propose_it_again() -> Result<(), Violation> {
    let (mut fleet, liar) = (live_fleet(&[1; 7])?, 3);
    fleet.hosts[liar].corrupt(Character::Fork);
    fleet.run(MINUTE)?;
    assert_eq!(expelled_by(&fleet, liar), 6);
    fleet.hosts[0].crash();
    fleet.start(0);
    for _ in 0..600 {
        fleet.step()?;
        let mut pending = fleet.hosts[0].node().unwrap().pending();
        assert!(!pending.any(|it| matches!(it.decision(), Decision::Expel(_))));
    }
    Ok(())
}

/// Its own is heard by nobody, and is still in its log when another's has been ordered.
#[test]
fn an_accusation_that_was_overtaken_is_not_brought_back_by_a_restart() -> Result<(), Violation> {
    let (mut fleet, liar) = (live_fleet(&[1; 7])?, 3);
    let is_accusing = |fleet: &Fleet| {
        let mut pending = fleet.hosts[0].node().unwrap().pending();
        pending.any(|it| matches!(it.decision(), Decision::Expel(_)))
    };
    fleet.hosts[liar].corrupt(Character::Silence);
    fleet.hosts[0].meddler = Some(Box::new(|node, now, input, out| {
        use Message::{Events, Note, OfferNotes, Parcel, Round, RoundBlocks};
        node.step(now, input, out);
        out.retain(|effect| {
            let Effect::Send { bytes, .. } = effect else { return true };
            !matches!(
                codec::decode(bytes),
                Ok(RoundBlocks(_) | Parcel(_) | Events(_) | Round(_) | Note(_) | OfferNotes(_))
            )
        });
    }));
    for (host, is_overtaken) in [(0, false), (1, true)] {
        ["T1", "T2"].into_iter().for_each(|turbine| slip_in(&mut fleet, host, liar, turbine));
        fleet.run(MINUTE / 3)?;
        assert_eq!(
            (is_accusing(&fleet), expelled_by(&fleet, liar) == 6),
            (!is_overtaken, is_overtaken)
        );
    }
    fleet.hosts[0].crash();
    fleet.start(0);
    assert!(!is_accusing(&fleet));
    Ok(())
}

/// Each node sees only some of the forks, and the quorum needs every honest member.
#[test]
fn a_third_that_fork_at_once_are_expelled_together_on_their_own_signatures() {
    let (mut fleet, mut crews) = (live_fleet(&[1; 64]).unwrap(), Crews::new(200, 100, 0));
    let liars = (1..64).step_by(3);
    liars.clone().for_each(|liar| fleet.hosts[liar].corrupt(Character::Fork));
    crews.work(&mut fleet, MINUTE / 2).unwrap();
    assert!(liars.into_iter().all(|liar| expelled_by(&fleet, liar) == 43));
    assert_eq!(fleet.hosts[0].node().unwrap().ledger().roster().epoch, 1);
    let is_expulsion = |entry: &&Entry| matches!(entry.proposal.decision(), Decision::Expel(_));
    let expulsions = fleet.audit().order().filter(is_expulsion);
    let longest = expulsions.map(|entry| codec::encoded_len(&entry.proposal)).max();
    assert!(longest < Some(21 * 100), "{longest:?} bytes");
}

/// Were a forger's own events refused by those who have caught it, no two bodies would be alike.
#[test]
fn relays_that_forge_are_soon_replaced_and_their_own_events_go_on_being_cited() {
    let (mut fleet, mut crews) = (live_fleet(&[1; 64]).unwrap(), Crews::new(200, 100, 0));
    (1..64).step_by(3).for_each(|liar| fleet.hosts[liar].corrupt(Character::Forge));
    crews.work(&mut fleet, MINUTE * 2 / 3).unwrap();
    let signing = fleet.hosts[0].status(fleet.now()).unwrap().signing_weight;
    assert!(signing >= 56, "{signing} are signing");
}

fn slip_in(fleet: &mut Fleet, host: usize, liar: usize, turbine: &str) {
    slip_in_any(fleet, host, liar, Decision::Lockout { turbine: turbine.into() });
}

/// Hands `host` a proposal that `liar` has signed, always under the same origin.
fn slip_in_any(fleet: &mut Fleet, host: usize, liar: usize, decision: Decision) {
    let origin = Origin { author: MemberId(liar as u16), start: IncarnationId(0), sequence: 0 };
    let request = Request::by("liar", decision);
    let (key, now) = (trial::member_key(liar), fleet.hosts[host].clock(fleet.now()));
    let proposal = Proposal::sign(&fleet.crypto, &key, origin, now.wall, request);
    let bytes = codec::encode(&Message::Backlog((&proposal).into()));
    let node = fleet.hosts[host].node_mut().unwrap();
    let peer = node.mesh().neighbours().iter().next().unwrap();
    node.step(now, Input::Received { peer, bytes }, &mut Vec::new());
}

#[test]
fn a_rival_that_comes_after_the_verdict_convicts_its_author() -> Result<(), Violation> {
    let (mut fleet, liar) = (live_fleet(&[1; 7])?, 3);
    fleet.hosts[liar].corrupt(Character::Silence);
    for (turbine, expelled) in [("T1", 0), ("T2", 6)] {
        slip_in(&mut fleet, 0, liar, turbine);
        fleet.run(MINUTE / 2)?;
        assert_eq!(fleet.hosts[0].node().unwrap().ledger().lockouts().count(), 1);
        assert_eq!(expelled_by(&fleet, liar), expelled);
    }
    Ok(())
}

/// No node remembers the first, and the one that gets the second fetched the first into a gap.
#[test]
fn a_rival_of_a_proposal_that_only_the_archive_holds_convicts_its_author() -> Result<(), Violation>
{
    for has_lost_its_disk in [false, true] {
        let (mut fleet, liar) = (live_fleet(&[1; 7])?, 3);
        fleet.hosts[liar].corrupt(Character::Silence);
        slip_in(&mut fleet, 0, liar, "T1");
        Crews::new(60, 8, 0).work(&mut fleet, 3 * MINUTE)?;
        match has_lost_its_disk {
            true => fleet.replace_disk(0, Backup::default()),
            false => {
                // A jump leaves no event in the log from which a start could learn of the first.
                fleet.hosts[0].crash();
                Crews::new(60, 8, 1).work(&mut fleet, 2 * MINUTE)?;
                fleet.start(0);
                fleet.run(MINUTE)?;
                fleet.hosts[0].crash();
            }
        }
        fleet.start(0);
        fleet.run(MINUTE)?;
        assert_eq!(expelled_by(&fleet, liar), 0);
        slip_in(&mut fleet, 0, liar, "T2");
        fleet.run(MINUTE / 2)?;
        assert_eq!(expelled_by(&fleet, liar), 6);
    }
    Ok(())
}

#[test]
fn a_rival_of_a_proposal_that_left_no_entry_convicts_its_author() -> Result<(), Violation> {
    let (mut fleet, liar) = (live_fleet(&[1; 7])?, 3);
    fleet.hosts[liar].corrupt(Character::Silence);
    slip_in_any(&mut fleet, 0, liar, Decision::Announce(RULES_NEWEST));
    fleet.run(MINUTE / 2)?;
    assert_eq!(
        (fleet.hosts[0].node().unwrap().pending().count(), expelled_by(&fleet, liar)),
        (0, 0)
    );
    slip_in(&mut fleet, 0, liar, "T1");
    fleet.run(MINUTE / 2)?;
    assert_eq!(expelled_by(&fleet, liar), 6);
    Ok(())
}

#[test]
fn a_rival_proposal_convicts_its_author_when_only_the_archive_remembers_the_first()
-> Result<(), Violation> {
    let (mut fleet, liar) = (live_fleet(&[1; 7])?, 3);
    fleet.hosts[liar].corrupt(Character::Silence);
    slip_in_any(&mut fleet, 0, liar, Decision::Announce(RULES_NEWEST));
    fleet.run(MINUTE)?;
    // A jump leaves no event in the log from which a start could learn of the first.
    for away in [2 * MINUTE, Duration::ZERO] {
        fleet.hosts[0].crash();
        Crews::new(60, 8, 1).work(&mut fleet, away)?;
        fleet.start(0);
        fleet.run(MINUTE)?;
    }
    assert_eq!(expelled_by(&fleet, liar), 0);
    slip_in(&mut fleet, 0, liar, "T1");
    fleet.run(MINUTE / 2)?;
    assert_eq!(expelled_by(&fleet, liar), 6);
    Ok(())
}

#[test]
fn a_proposal_pending_in_a_cut_convicts_the_author_of_its_rival_in_the_order()
-> Result<(), Violation> {
    let (mut fleet, island, liar) = (live_fleet(&[1; 7])?, 1, 3);
    fleet.cut(&BTreeSet::from([island]));
    fleet.hosts[liar].crash();
    slip_in(&mut fleet, island, liar, "T1");
    slip_in(&mut fleet, 0, liar, "T2");
    Crews::new(60, 8, 0).work(&mut fleet, 2 * MINUTE)?;
    assert_eq!(expelled_by(&fleet, liar), 0);
    fleet.heal();
    fleet.run(PROMISED)?;
    assert_eq!(expelled_by(&fleet, liar), 6);
    Ok(())
}

/// The grid is public, so liars can choose their victim. Here they are its first draws as well.
#[test]
fn a_node_whose_every_neighbour_lies_finds_a_way_out() {
    [Character::Withhold, Character::Forge].par_iter().for_each(|&character| {
        let mut layout = Layout { vessels: 4, ..Layout::new(60, Profile::GEO) };
        layout.tuning.mesh.degree = 7;
        let (mut fleet, victim) = (Fleet::started(layout, 0), 59);
        fleet.settle(PROMISED).unwrap();
        fleet.run(MINUTE).unwrap();
        let mesh = fleet.hosts[victim].node().unwrap().mesh();
        let liars = mesh.neighbours().clone();
        assert!(
            mesh.partners().len() == 13 && mesh.partners().is_subset(&liars) && liars.len() < 20
        );
        liars.iter().for_each(|liar| fleet.hosts[liar.index()].corrupt(character));

        let ours = lock_out(&mut fleet, victim, "T042");
        Crews::new(60, 8, 0).work(&mut fleet, PROMISED).unwrap();
        let position = fleet.audit().entry_of(&ours).map(|entry| entry.position);
        let reached = fleet.hosts[victim].status(fleet.now()).unwrap().position;
        assert!(position.is_some_and(|it| it <= reached), "{character}: {position:?}, {reached}");
    });
}

/// They pass everything on three seconds late, which keeps it live.
#[test]
#[should_panic(expected = "rounds further behind")] // docs/known-issues.md
fn known_bug_a_node_whose_every_partner_delays_falls_behind() {
    let mut layout = Layout { vessels: 4, ..Layout::new(40, Profile::GEO) };
    layout.tuning.mesh.degree = 7;
    let (mut fleet, mut crews, victim) = (Fleet::started(layout, 0), Crews::new(60, 80, 0), 39);
    fleet.settle(PROMISED).unwrap();
    let mut mean_lag = |fleet: &mut Fleet| {
        let lags = (0..20).map(|_| {
            crews.work(fleet, Duration::from_secs(1)).unwrap();
            let rounds =
                Vec::from_iter(fleet.hosts.iter().map(|it| it.status(fleet.now()).unwrap().round));
            rounds.iter().max().unwrap() - rounds[victim]
        });
        lags.sum::<u64>() as f64 / 20.0
    };
    let usual = mean_lag(&mut fleet);
    let liars = fleet.hosts[victim].node().unwrap().mesh().partners().clone();
    assert!(3 * liars.len() < fleet.hosts.len());
    liars.iter().for_each(|liar| fleet.hosts[liar.index()].corrupt(Character::Delay));
    let more = [(); 3].map(|()| mean_lag(&mut fleet))[2] - usual;
    assert!(more < 0.5, "it stays {more:.1} rounds further behind");
}

/// The expulsion races the two dispatches, and if it is ordered first neither is granted.
#[test]
fn a_fork_that_sends_two_crews_grants_at_most_one_and_its_lockout_outlives_its_vote() {
    let crews_granted = |forker: usize| {
        let mut fleet = live_fleet(&[1; 7]).unwrap();
        let lockout = lock_out(&mut fleet, forker, "T042");
        // Settling waits only for what is saved, and the forker needs its lockout to be final.
        fleet.run(Duration::from_secs(1)).unwrap();
        fleet.settle(PROMISED).unwrap();
        assert_eq!(fleet.hosts[forker].node().unwrap().ledger().lockouts().count(), 1);

        fleet.hosts[forker].corrupt(Character::Fork);
        fleet.run(MINUTE).unwrap();

        assert_eq!(expelled_by(&fleet, forker), 6);
        let honest = fleet.hosts[(forker + 1) % 7].node().unwrap();
        let live: Vec<_> =
            honest.ledger().lockouts().map(|it| (it.id, it.holder.member().unwrap())).collect();
        assert_eq!(live, [(lockout, MemberId(forker as u16))]);
        let is_dispatch = |entry: &&Entry| entry.proposal.decision().kind() == "dispatch";
        let dispatches: Vec<_> = fleet.audit().order().filter(is_dispatch).collect();
        assert!(dispatches.len() >= 2, "both branches should have been ordered");
        dispatches.iter().filter(|entry| entry.refusal.is_none()).count()
    };
    assert_eq!((0..7).into_par_iter().map(crews_granted).max(), Some(1));
}

/// An island that can't ask for repairs may stall before the fork begins, and then there is no
/// proof to be had. That is about one run in thirty.
#[test]
fn a_fork_across_a_long_cut_is_proven_when_the_halves_meet() {
    let runs: Result<Vec<_>, _> =
        (0..3).into_par_iter().map(|seed| fork_across_a_long_cut(seed, Duration::ZERO)).collect();
    assert!(runs.unwrap().contains(&true), "the island never took a branch");
}

fn is_proven_though_unheard_for(span: Duration) {
    let runs: Result<Vec<_>, _> = (0..3).map(|seed| fork_across_a_long_cut(seed, span)).collect();
    assert!(runs.unwrap().contains(&true), "the island never took a branch");
}

#[test]
fn a_fork_is_proven_though_an_island_took_its_branch_a_second_into_the_cut() {
    is_proven_though_unheard_for(Duration::from_secs(1));
}

#[test]
fn a_fork_is_proven_though_an_island_took_its_branch_late_in_the_cut() {
    is_proven_though_unheard_for(Duration::from_secs(4));
}

#[test]
fn a_fork_across_a_long_cut_is_proven_though_the_archives_have_nothing_to_compare() {
    let runs: Result<Vec<_>, _> =
        (0..3).map(|seed| fork_across_a_cut(seed, Duration::ZERO, false)).collect();
    assert!(runs.unwrap().contains(&true), "the island never took a branch");
}

fn fork_across_a_long_cut(seed: u64, unheard_for: Duration) -> Result<bool, Violation> {
    fork_across_a_cut(seed, unheard_for, true)
}

/// False if the island took no branch of the fork.
fn fork_across_a_cut(
    seed: u64,
    unheard_for: Duration,
    has_archive: bool,
) -> Result<bool, Violation> {
    // The forker shows odd members one branch, and even members the other.
    let (island, forker) = (1, 3);
    let layout = Layout { weights: vec![3, 1, 3, 1], ..Layout::new(4, Profile::GEO) };
    let mut fleet = Fleet::started(layout, seed);
    fleet.settle(PROMISED)?;
    let mut crews = Crews::new(60, 8, 0);
    crews.work(&mut fleet, Duration::from_secs(10))?;

    let (tell, taken) = mpsc::channel();
    for host in [0, island, 2] {
        let tell = tell.clone();
        fleet.hosts[host].meddler = Some(Box::new(move |node, now, input, out| {
            let before = out.len();
            node.step(now, input, out);
            out.retain(|it| has_archive || !matches!(it, Effect::Archive(Task::CompareSigned(..))));
            let events = events_logged(&out[before..]).into_iter().filter(|_| host != 2);
            for aggregate in events.flat_map(|events| events.aggregates) {
                let forkers = aggregate.contents_of(MemberId(forker as u16));
                forkers.for_each(|body| tell.send((aggregate.height, body)).unwrap());
            }
        }));
    }
    // The link fails one way first, so the island takes its branch and can tell nobody of it.
    fleet.cut(&BTreeSet::from([island]));
    fleet.hosts[island].deaf_to.clear();
    crews.work(&mut fleet, unheard_for)?;
    fleet.hosts[forker].corrupt(Character::Fork);
    crews.work(&mut fleet, Duration::from_secs(2))?;
    fleet.cut(&BTreeSet::from([island]));
    crews.work(&mut fleet, 5 * MINUTE)?;
    let mut slots = BTreeMap::new();
    if taken.try_iter().all(|(slot, body)| *slots.entry(slot).or_insert(body) == body) {
        return Ok(false);
    }
    fleet.hosts[forker].crash();
    for host in [0, 2] {
        fleet.hosts[host].crash();
        fleet.start(host);
    }
    crews.work(&mut fleet, MINUTE)?;
    assert_eq!(expelled_by(&fleet, forker), 0);

    fleet.heal();
    crews.work(&mut fleet, MINUTE)?;
    assert_eq!(expelled_by(&fleet, forker), 3, "unproven, with seed {seed}");
    Ok(true)
}

#[test]
fn false_checkpoints_do_not_keep_an_empty_disk_from_catching_up() -> Result<(), Violation> {
    let mut fleet = live_fleet(&[1; 7])?;
    Crews::new(200, 50, 0).work(&mut fleet, MINUTE)?;
    [3, 6].into_iter().for_each(|liar| fleet.hosts[liar].corrupt(Character::Bluff));
    for _ in 0..8 {
        fleet.replace_disk(0, Backup::default());
        fleet.start(0);
        fleet.settle(PROMISED)?;
    }
    Ok(())
}

/// By its own clock every round looked old, so it believed the liar and held each event back.
#[test]
fn a_bluffer_does_not_slow_a_needed_member_whose_clock_is_fast() -> Result<(), Violation> {
    let rounds_made = |clock_skew_ms| {
        let (mut fleet, mut crews) = (live_fleet(&[1; 7])?, Crews::new(200, 50, 0));
        fleet.hosts[0].clock_skew_ms = clock_skew_ms;
        fleet.hosts[3].corrupt(Character::Bluff);
        fleet.hosts[4..6].iter_mut().for_each(|host| host.crash());
        let round = |fleet: &Fleet| fleet.hosts[1].status(fleet.now()).unwrap().round;
        let before = round(&fleet);
        crews.work(&mut fleet, MINUTE)?;
        Ok(round(&fleet) - before)
    };
    let (right, fast) = (rounds_made(0)?, rounds_made(3_600_000)?);
    assert!(fast > right * 3 / 4, "{fast} rounds against {right}");
    Ok(())
}

/// No node would sign this one, but it is as large as that of the largest override.
#[test]
fn a_withdrawal_that_fits_no_light_event_is_ordered_and_holds_up_no_other() -> Result<(), Violation>
{
    let (mut fleet, author) = (live_fleet(&[1; 24])?, 3);
    let enclosed = codec::decode(&codec::encode(&vec![7_u8; 2650])).unwrap();
    slip_in_any(&mut fleet, 0, author, Decision::Withdraw(enclosed));
    lock_out(&mut fleet, 0, "T1");
    fleet.run(MINUTE / 3)?;
    let kinds = fleet.audit().order().map(|entry| entry.proposal.decision().kind());
    assert_eq!(BTreeSet::from_iter(kinds), BTreeSet::from(["lockout", "withdraw"]));
    Ok(())
}
