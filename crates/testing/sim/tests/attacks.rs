//! Single attacks on one honest node, each beside the honest version of the same bytes, which must
//! get through. Otherwise a test could pass because its attack never arrived.

mod showing;

use std::collections::BTreeSet;
use std::sync::mpsc;
use std::time::Duration;

use tidewatch_fleet::{Crypto, Hash, IncarnationId, MemberId, SecretKey, Timestamp, codec, trial};
use tidewatch_ledger::{Act, Decision, Origin, Proposal, Request, Succession, Vouch};
use tidewatch_node::sync::{self, Answer, BOOTSTRAP};
use tidewatch_node::wire::{FreshnessNonce, Message, Parcel, Place, Solo};
use tidewatch_node::{Effect, Input, Payload, Record, State};
use tidewatch_order::{BULK_BYTES_MAX, Checked, Citation, List, PayloadBlock, RoundBlock, View};
use tidewatch_sim::{Backup, Crews, Fleet, Layout, PROMISED, Profile, Stewards, Violation};

type Outcome = Result<(), Violation>;

const WHILE: Duration = Duration::from_secs(30);

fn live_fleet(members: usize) -> Result<Fleet, Violation> {
    let mut fleet = Fleet::started(Layout::new(members, Profile::GEO), 1);
    fleet.settle(PROMISED)?;
    Ok(fleet)
}

fn request(decision: Decision) -> Request {
    Request::by("ada", decision)
}

/// The newest event that could be signed in this place, with so many bytes of load.
fn loaded(crypto: &Crypto, view: &View<Payload>, place: Place, bytes: usize) -> Option<Solo> {
    let load = Payload { nonces: vec![FreshnessNonce([0; 12]); bytes / 12], ..Payload::default() };
    let (author, round) = (place.author(), view.frontier() - 1);
    let (key, parents) = (trial::member_key(author.index()), view.listable(round)?);
    let Some(slot) = place.slot() else {
        let (height, members, digest) = (view.at(round), parents.members()?, parents.digest());
        let list = List { height, author, members, digest, load };
        return Some(Solo::List(Checked::sign(list, crypto, &key).signed().clone()));
    };
    let (height, list) = (view.at(round + 1), view.lists(round - 1).next()?.citation());
    let payload_block =
        PayloadBlock { height, slot, time: Timestamp(0), list_round: round - 1, list, load };
    Some(Solo::PayloadBlock(Checked::sign(payload_block, crypto, &key).signed().clone()))
}

/// The member is down, and its key signs such an event for each round. Gives, for each that the
/// victim took, whether its author was among that round's first four candidates.
fn events_taken(place: fn(MemberId) -> Place, bytes: usize) -> Result<BTreeSet<bool>, Violation> {
    let (mut fleet, liar, victim) = (live_fleet(7)?, MemberId(1), 0);
    fleet.hosts[liar.index()].crash();
    fleet.run(WHILE)?;
    let (crypto, (tell, taken)) = (fleet.crypto.clone(), mpsc::channel());
    let mut frontiers = BTreeSet::new();
    fleet.hosts[victim].meddler = Some(Box::new(move |node, now, input, out| {
        let before = out.len();
        if !frontiers.contains(&node.view().frontier())
            && let Some(event) = loaded(&crypto, node.view(), place(liar), bytes)
        {
            frontiers.insert(node.view().frontier());
            showing::tell(
                node,
                (now, MemberId(2)),
                &Message::Parcel(Parcel::whole(event).into()),
                out,
            );
        }
        node.step(now, input, out);
        for events in tidewatch_sim::events_logged(&out[before..]) {
            for (_, height) in events.signed_by(liar) {
                tell.send(node.view().candidates(height.round)[..4].contains(&liar)).unwrap();
            }
        }
    }));
    Crews::new(200, 40, 1).work(&mut fleet, WHILE)?;
    Ok(taken.try_iter().collect())
}

#[test]
fn an_event_over_its_size_limit_is_not_taken() -> Outcome {
    for light in [Place::List, Place::ProposalBlock] {
        assert_eq!(events_taken(light, 2500)?, BTreeSet::from([false, true]));
        assert_eq!(events_taken(light, 2600)?, BTreeSet::new());
    }
    assert_eq!(events_taken(Place::CandidateBlock, 8100)?, BTreeSet::from([false, true]));
    assert_eq!(events_taken(Place::CandidateBlock, 8300)?, BTreeSet::from([true]));
    assert_eq!(events_taken(Place::CandidateBlock, 8100 + BULK_BYTES_MAX)?, BTreeSet::from([true]));
    assert_eq!(events_taken(Place::CandidateBlock, 8300 + BULK_BYTES_MAX)?, BTreeSet::new());
    Ok(())
}

#[test]
fn an_impostor_that_answers_a_dial_is_not_believed_and_is_told_nothing() -> Outcome {
    let (mut fleet, victim) = (live_fleet(4)?, 3);
    assert!(Stewards::default().propose(&mut fleet, 0, Act::Remove { member: "p003".into() }));
    Crews::new(200, 40, 1).work(&mut fleet, WHILE)?;
    let genuine = fleet.hosts[0].archive().unwrap().succession(0).unwrap().clone();
    let attested_by = |keys: &[SecretKey]| {
        let mut forged = genuine.clone();
        let attesters = (0..).map(MemberId).zip(keys.iter().cloned());
        forged.certificate = tidewatch_ledger::Certificate::by(
            &fleet.crypto,
            genuine.certificate.checkpoint,
            attesters,
        );
        forged
    };
    let strangers = attested_by(&[7, 8, 9].map(|seed| SecretKey::from_seed([seed; 32])));
    let one_liar = attested_by(&[trial::member_key(0)]);

    fleet.cut(&BTreeSet::from([victim]));
    fleet.replace_disk(victim, Backup::default());
    fleet.hosts[victim].forget_later_rosters();
    fleet.start(victim);
    let mut now = fleet.hosts[victim].clock(fleet.now());
    let node = fleet.hosts[victim].node_mut().unwrap();
    let impostor = SecretKey::from_seed([7; 32]).public();
    let mut answered_with = |succession: Succession| {
        let says = |message| Input::Received { peer: BOOTSTRAP, bytes: codec::encode(&message) };
        let mut out = Vec::new();
        for input in [
            Input::Unrecognised(impostor, Default::default()),
            Input::Connected { peer: BOOTSTRAP, dialed: true, path: Default::default() },
            Input::Proved(BOOTSTRAP, impostor),
            says(Message::Request(vec![sync::Want::Certificate { above: Default::default() }])),
            Input::Tick,
            says(Message::Answer(
                sync::Want::Successions(0),
                Answer::Successions(vec![succession]),
            )),
            says(Message::Request(vec![sync::Want::Successions(0)])),
            Input::Tick,
            says(Message::Answer(sync::Want::Successions(1), Answer::Lacking)),
            Input::Tick,
        ] {
            now.uptime += tidewatch_node::TICK;
            node.step(now, input, &mut out);
        }
        assert!(out.iter().any(|effect| matches!(effect, Effect::HangUp(BOOTSTRAP))));
        for effect in out {
            if let Effect::Send { peer: BOOTSTRAP, bytes, .. } = effect {
                let said = codec::decode(&bytes).unwrap();
                assert!(
                    matches!(said, Message::Request(wants) if matches!(wants[..], [sync::Want::Successions(_)]))
                );
            }
        }
        node.latest_roster().epoch
    };
    assert_eq!([strangers, one_liar, genuine].map(&mut answered_with), [0, 0, 1]);
    Ok(())
}

/// All that made a node live in one life is played to it again in the next, at the same pace. It
/// has no vote, so the record lacks no event of its own, and it does reach the same order.
#[test]
fn replayed_traffic_does_not_make_a_node_live() -> Outcome {
    let layout = Layout { weights: vec![1, 1, 1, 1, 0], ..Layout::new(5, Profile::GEO) };
    let (mut fleet, victim) = (Fleet::started(layout, 1), 4);
    let (tell, overheard) = mpsc::channel();
    fleet.hosts[victim].meddler = Some(Box::new(move |node, now, input, out| {
        if matches!(input, Input::Connected { .. } | Input::Received { .. }) {
            tell.send((now.uptime, input.clone())).unwrap();
        }
        node.step(now, input, out);
    }));
    for turbine in 0..30 {
        let decision = Decision::Lockout { turbine: format!("T{turbine}") };
        fleet.propose(0, request(decision));
        fleet.run(Duration::from_secs(1))?;
    }
    let first_life = fleet.hosts[victim].status(fleet.now()).unwrap();
    assert!(first_life.state == State::Live && first_life.position > 20);

    let mut record: Vec<_> = overheard.try_iter().collect();
    fleet.cut(&BTreeSet::from([victim]));
    fleet.replace_disk(victim, Backup::default());
    fleet.hosts[victim].meddler = Some(Box::new(move |node, now, input, out| {
        for (_, replayed) in record.extract_if(.., |(at, _)| *at <= now.uptime) {
            node.step(now, replayed, out);
        }
        if !matches!(input, Input::Disconnected(_)) {
            node.step(now, input, out);
        }
    }));
    fleet.start(victim);
    fleet.run(WHILE + Duration::from_secs(5))?;
    let second_life = fleet.hosts[victim].status(fleet.now()).unwrap();
    assert!(second_life.position > 20 && !second_life.has_been_live, "{second_life:?}");
    Ok(())
}

/// The ledger on its disk has judged one proposal more, of a kind that leaves no entry. So no
/// answer is wrong yet, and only a certificate can show it.
#[test]
fn a_node_stops_when_a_certificate_differs_from_its_ledger() -> Outcome {
    for is_altered in [false, true] {
        let (mut fleet, mut crews) = (live_fleet(4)?, Crews::new(200, 40, 1));
        crews.work(&mut fleet, WHILE)?;
        // A jump to a checkpoint puts a ledger at the start of the log.
        fleet.replace_disk(0, Backup::default());
        fleet.start(0);
        fleet.settle(PROMISED)?;
        // Its first event flushes the log. From a disk that lags it could jump again, and be cured.
        crews.work(&mut fleet, Duration::from_secs(2))?;

        let (author, mut disk) = (MemberId(1), fleet.hosts[0].back_up());
        let decision =
            Decision::Vouch(Vouch { member: author, retired_keys: 0, snapshots: vec![] });
        let request = request(decision);
        let (origin, time) =
            (Origin { author, start: IncarnationId(1), sequence: 0 }, Default::default());
        let stray = Proposal::sign(&fleet.crypto, &trial::member_key(1), origin, time, request);
        disk.is_undetectable = true;
        disk.alter(|record| {
            if let (Record::Base(_, ledger), true) = (record, is_altered) {
                std::sync::Arc::make_mut(ledger).apply(&fleet.crypto, time, [&stray]);
            }
        });
        fleet.replace_disk(0, disk);
        fleet.start(0);
        match crews.work(&mut fleet, WHILE * 2) {
            Err(Violation::Broke { host: 0, how }) if is_altered && how.contains("differs") => {}
            outcome => assert!(!is_altered && outcome.is_ok(), "{outcome:?}"),
        }
    }
    Ok(())
}

/// The fleet has stalled, and the victim holds two branches of a slot. Its neighbour sends a third
/// with each summary. That is of use only if a list names it.
#[test]
fn a_third_branch_is_taken_only_when_a_voters_list_names_it() -> Outcome {
    for (is_named, expected) in [(false, 2), (true, 3)] {
        let (mut fleet, [victim, neighbour, lister, liar]) =
            (live_fleet(4)?, [0, 1, 2, 3].map(MemberId));
        fleet.hosts[2..].iter_mut().for_each(|host| host.crash());
        fleet.run(WHILE)?;
        let (node, crypto) = (fleet.hosts[0].node().unwrap(), &fleet.crypto);
        let height = node.view().at(node.view().frontier() - 2);
        let first = showing::round_block_of(node, height, liar);
        let [second, mut third] = [1, 2].map(|later| {
            showing::round_block_by(
                crypto,
                liar,
                RoundBlock { time: Timestamp(first.time.0 + later), ..first.clone() },
            )
        });
        if is_named {
            showing::list_by(crypto, lister, (node, &[victim, neighbour]), &mut third);
        }
        let mut next = Some(second);
        fleet.hosts[0].meddler = Some(Box::new(move |node, now, input, out| {
            if let Input::Received { bytes, .. } = &input
                && let Ok(Message::Summary(_)) = codec::decode(bytes)
            {
                let branch = next.take().unwrap_or(third.clone());
                showing::push(node, (now, neighbour), &branch, out);
                showing::tell(node, (now, neighbour), &Message::Events(branch), out);
            }
            node.step(now, input, out);
            showing::answer(node, now, &third, out);
        }));
        fleet.run(PROMISED)?;
        let round_blocks = fleet.hosts[0].node().unwrap().view().round_blocks(height.round);
        assert_eq!(round_blocks.filter(|(.., signers)| signers.contains(liar)).count(), expected);
    }
    Ok(())
}

/// The victim has a known forker's signature on a round block whose list nobody holds. To the view
/// that forker has no round block, and to the check of signatures it has one too many.
#[test]
fn a_forkers_unfit_round_block_does_not_shut_out_the_one_that_a_list_names() -> Outcome {
    let (mut fleet, [victim, neighbour, lister, liar]) =
        (live_fleet(4)?, [0, 1, 2, 3].map(MemberId));
    for host in [liar, lister] {
        fleet.hosts[host.index()].crash();
        fleet.run(WHILE)?;
    }
    let (node, crypto) = (fleet.hosts[0].node().unwrap(), &fleet.crypto);
    let model = showing::round_block_of(node, node.view().at(node.view().frontier() - 2), victim);
    let unfit = [1, 2].map(|serial| {
        let list = Some(Citation { author: liar, hash: Hash([serial; 32]) });
        showing::round_block_by(crypto, liar, RoundBlock { list, ..model.clone() })
    });
    let mut named =
        showing::round_block_by(crypto, liar, RoundBlock { time: Timestamp(1), ..model });
    let list = showing::list_by(crypto, lister, (node, &[victim, neighbour]), &mut named);
    for events in unfit.into_iter().chain([named]) {
        let now = fleet.hosts[0].clock(fleet.now());
        showing::push(
            fleet.hosts[0].node_mut().unwrap(),
            (now, neighbour),
            &events,
            &mut Vec::new(),
        );
        fleet.hosts[0].meddler = Some(Box::new(move |node, now, input, out| {
            node.step(now, input, out);
            showing::answer(node, now, &events, out);
        }));
        fleet.run(WHILE)?;
    }
    let view = fleet.hosts[0].node().unwrap().view();
    assert!(view.list(list.height.round, list.citation()).is_some());
    Ok(())
}
