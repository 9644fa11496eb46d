//! Single attacks on one honest node, each beside the honest version of the same bytes, which must
//! get through. Otherwise a test could pass because its attack never arrived.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc;
use std::time::Duration;

use tidewatch_fleet::{Crypto, MemberId, Purpose, SecretKey, StartId, codec, trial};
use tidewatch_ledger::{Act, Decision, Origin, Proposal, Request, Succession, Vouch};
use tidewatch_node::sync::{self, Answer, BOOTSTRAP};
use tidewatch_node::wire::{Bundle, Draft, Marker, Message, PackedItem, Response};
use tidewatch_node::{Effect, Events, Input, Item, Payload, Record, State};
use tidewatch_order::ranking;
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

/// The event of `author` that has the parents and time of a logged draft, and this payload.
fn signed_by(crypto: &Crypto, author: MemberId, model: &Draft, payload: Payload) -> Bundle {
    let hash = model.body.with_payload(&payload).hash(model.hint.digest.unwrap());
    let body = model.body.with_payload(payload.into_iter().map(PackedItem::Whole).collect());
    let key = trial::member_key(author.index());
    let sum = crypto.sign_sum(&key, author, Purpose::Event, body.height, hash);
    Bundle::single(sum.into_inner(), Draft { hash, body, hint: model.hint.clone() })
}

/// The member is down, and its key signs an event for each round, with so many bytes of payload.
/// Gives, for each that the victim took, whether its author ranked among the first twelve.
fn events_taken(payload_bytes: usize) -> Result<BTreeSet<bool>, Violation> {
    let (mut fleet, liar, victim) = (live_fleet(16)?, MemberId(1), 0);
    fleet.hosts[liar.index()].crash();
    fleet.run(WHILE)?;
    let (crypto, (tell, taken)) = (fleet.crypto.clone(), mpsc::channel());
    let mut signed = BTreeMap::new();
    fleet.hosts[victim].meddler = Some(Box::new(move |node, now, input, out| {
        let before = out.len();
        node.step(now, input, out);
        let logged = tidewatch_sim::events_logged(&out[before..]).into_iter();
        for draft in logged.flat_map(|bundle| bundle.drafts) {
            let height = draft.body.height;
            if signed.get(&height) == Some(&draft.hash) {
                tell.send(height.round).unwrap();
            } else if let Entry::Vacant(unsigned) = signed.entry(height) {
                let marker = Item::Marker(Marker([0; 12]));
                let payload = vec![marker.clone(); payload_bytes / codec::encoded_len(&marker)];
                let event = signed_by(&crypto, liar, &draft, payload);
                unsigned.insert(event.drafts[0].hash);
                let bytes = codec::encode(&Message::Events(event));
                node.step(now, Input::Received { peer: MemberId(2), bytes }, out);
            }
        }
    }));
    Crews::new(200, 40, 1).work(&mut fleet, WHILE)?;
    let is_high = |round| ranking(fleet.audit().roster(), round).take(12).any(|it| it == liar);
    Ok(taken.try_iter().map(is_high).collect())
}

#[test]
fn an_event_over_its_size_limit_is_not_taken() -> Outcome {
    assert_eq!(events_taken(2500)?, BTreeSet::from([false, true]));
    assert_eq!(events_taken(2600)?, BTreeSet::from([true]));
    assert_eq!(events_taken(8100)?, BTreeSet::from([true]));
    assert_eq!(events_taken(8300)?, BTreeSet::new());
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
    let mut answered_with = |succession: Succession| {
        let says = |message| Input::Received { peer: BOOTSTRAP, bytes: codec::encode(&message) };
        let mut out = Vec::new();
        for input in [
            Input::Unrecognised(MemberId(0)),
            Input::Connected { peer: BOOTSTRAP, dialed: true },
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
            (Origin { author, start: StartId(1), sequence: 0 }, Default::default());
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
/// with each summary. That is of use only if the neighbour has seen the epoch end, perhaps by it.
#[test]
fn a_third_branch_is_taken_only_from_a_neighbour_that_has_seen_the_epoch_end() -> Outcome {
    for (epochs_ahead, expected) in [(0, 2), (1, 3)] {
        let (mut fleet, liar, neighbour) = (live_fleet(4)?, MemberId(3), MemberId(1));
        fleet.hosts[2..].iter_mut().for_each(|host| host.crash());
        fleet.run(WHILE)?;
        let round = fleet.hosts[0].status(fleet.now()).unwrap().round - 2;
        let (mut disk, (tell, found)) = (fleet.hosts[0].back_up(), mpsc::channel());
        disk.alter(|record| {
            if let Record::Events(Events(events)) = record {
                tell.send(events.clone()).unwrap();
            }
        });
        let mut drafts = found.try_iter().flat_map(|bundle| bundle.drafts);
        let model = drafts.find(|draft| draft.body.height.round == round).unwrap();
        let [second, third] = [1, 2].map(|serial| {
            signed_by(&fleet.crypto, liar, &model, vec![Item::Marker(Marker([serial; 12]))])
        });
        let branches = [&second, &third].map(|branch| branch.drafts[0].hash);
        let from_neighbour =
            |message| Input::Received { peer: neighbour, bytes: codec::encode(&message) };
        let second = from_neighbour(Message::Events(second));
        let third = [
            Message::Events(third.clone()),
            Message::Response(Response { bundle: third, elided: vec![] }),
        ]
        .map(from_neighbour);
        let (tell, taken) = mpsc::channel();
        let mut next = Some(second);
        fleet.hosts[0].meddler = Some(Box::new(move |node, now, mut input, out| {
            let before = out.len();
            if let Input::Received { bytes, .. } = &mut input
                && let Ok(Message::Summary(mut summary)) = codec::decode(bytes)
            {
                summary.frontier.epoch += epochs_ahead;
                *bytes = codec::encode(&Message::Summary(summary));
                if let Some(branch) = next.take() {
                    node.step(now, branch, out);
                } else {
                    third.iter().for_each(|third| node.step(now, third.clone(), out));
                }
            }
            node.step(now, input, out);
            let logged = tidewatch_sim::events_logged(&out[before..]).into_iter();
            logged.flat_map(|bundle| bundle.drafts).for_each(|it| tell.send(it.hash).unwrap());
        }));
        fleet.run(PROMISED)?;
        assert_eq!(1 + taken.try_iter().filter(|it| branches.contains(it)).count(), expected);
    }
    Ok(())
}
