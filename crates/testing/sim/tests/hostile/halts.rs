//! One liar stops the order for good, and goes away. Each story has a control without the trigger.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidewatch_fleet::{
    Aggregate, Claim, Crypto, Equivocation, Evidence, Hash, Height, IncarnationId, MemberId,
    Purpose, Round, SecretKey, SignedClaim, Timestamp, codec, trial,
};
use tidewatch_ledger::{Act, Certificate, Decision, Origin, Proposal, Request};
use tidewatch_node::wire::{EvidenceItem, Message, Note, Parcel, RoundBlocks, Solo};
use tidewatch_node::{Effect, Events, Input, Lane, Payload, Record};
use tidewatch_order::{
    Checked, Citation, List, Parents, PayloadBlock, Role, RoundBlock, Slot, View, floor_below,
};
use tidewatch_sim::{Crews, Fleet, Layout, PROMISED, Profile, Stewards, Violation, events_logged};

type Outcome = Result<(), Violation>;

const LIAR: MemberId = MemberId(1);
const WHILE: Duration = Duration::from_secs(30);

fn send(peer: MemberId, message: &Message) -> Effect {
    Effect::Send { peer, lane: Lane::Express, bytes: codec::encode(message) }
}

/// The liar's own, if its node has just signed one.
fn round_block_signed(effects: &[Effect]) -> Option<RoundBlock> {
    let is_own = |it: &Events| matches!(&it.aggregates[..], [aggregate] if aggregate.signers().iter().eq([LIAR]));
    events_logged(effects).into_iter().find(is_own)?.round_blocks.pop()
}

fn liars_aggregate(crypto: &Crypto, round_block: &RoundBlock) -> Aggregate {
    let key = trial::member_key(LIAR.index());
    crypto
        .sign_aggregate(&key, LIAR, Purpose::Event, round_block.height, round_block.hash())
        .into_inner()
}

/// With the liar switched off and every link sound, a new lockout must become final.
fn assert_goes_on(fleet: &mut Fleet, host: usize) -> Outcome {
    fleet.hosts[LIAR.index()].crash();
    fleet.run(WHILE)?;
    let id = fleet.lock_out(host, "LAST").unwrap().unwrap();
    let until = fleet.now() + PROMISED * 5;
    while fleet.audit().entry_of(&id).is_none() && fleet.now() < until {
        fleet.step()?;
    }
    let mut places = BTreeMap::<_, usize>::new();
    for status in fleet.hosts.iter().filter_map(|it| it.status(fleet.now())) {
        let place = (status.epoch, status.round, format!("{:?}", status.state), status.voting);
        *places.entry(place).or_default() += 1;
    }
    assert!(
        fleet.audit().entry_of(&id).is_some(),
        "nothing is final after ten minutes; nodes by (epoch, round, state, voting): {places:?}"
    );
    Ok(())
}

/// Nobody has signed it. It is just over the size of an everyday proposal, so any event may carry it.
fn bulky_forgery(crypto: &Crypto, origin: Origin) -> Proposal {
    let stranger = SecretKey::from_seed([7; 32]);
    let claim =
        Claim { purpose: Purpose::Stream, author: LIAR, place: (0, 0), content: Hash::ZERO };
    let first = SignedClaim { claim, signature: crypto.sign(&stranger, claim.purpose, Hash::ZERO) };
    let rubbish = Evidence::from(Equivocation { key: stranger.public(), first, second: first });
    let request = Request::by("x", Decision::Expel(vec![rubbish; 9]));
    let forgery = Proposal::sign(crypto, &stranger, origin, Timestamp(0), request);
    assert!(forgery.is_bulky() && codec::encoded_len(&forgery) < 2500);
    forgery
}

/// The liar sends an everyday proposal to everyone. Its next proposal block carries a bulky
/// forgery, which only half of the fleet is sent whole. It signs nothing twice, and uses no link
/// but its own.
fn a_bulky_forgery_is_carried(members: usize, shares_the_origin: bool) -> Outcome {
    let mut fleet = Fleet::started(Layout::new(members, Profile::GEO), 1);
    fleet.settle(PROMISED)?;
    let mut crews = Crews::new(200, 40, 1);
    fleet.hosts[LIAR.index()].is_captured = true;
    crews.work(&mut fleet, WHILE)?;

    let (crypto, key) = (fleet.crypto.clone(), trial::member_key(LIAR.index()));
    let (is_small, mut has_struck) = (members <= 25, false);
    fleet.hosts[LIAR.index()].meddler = Some(Box::new(move |node, now, input, out| {
        if has_struck {
            return;
        }
        let before = out.len();
        node.step(now, input, out);
        let Some(round_block) = round_block_signed(&out[before..]) else { return };
        has_struck = true;

        let origin = Origin { author: LIAR, start: IncarnationId(1), sequence: 0 };
        let request = Request::by("crew", Decision::Lockout { turbine: "LIAR".into() });
        let everyday = Proposal::sign(&crypto, &key, origin, now.wall, request);
        let claimed = Origin { sequence: u64::from(!shares_the_origin), ..origin };
        let proposals = vec![(&bulky_forgery(&crypto, claimed)).into()];
        let proposal_block = PayloadBlock {
            height: round_block.height,
            slot: Slot { role: Role::ProposalBlock, author: LIAR },
            time: now.wall,
            list_round: round_block.height.round - 2,
            list: round_block.list.unwrap(),
            load: Payload { proposals, ..Payload::default() },
        };
        let proposal_block =
            Solo::PayloadBlock(Checked::sign(proposal_block, &crypto, &key).signed().clone());
        let parcels =
            [Parcel::whole(proposal_block.clone()), Parcel::mentioning(proposal_block, |_| true)];
        let events = parcels.map(|parcel| Message::Parcel(parcel.into()));

        let (grid, peers) = (node.mesh().grid(), node.mesh().neighbours());
        let row = grid.relays(grid.lines_of(LIAR).next().unwrap()).filter(|&it| it != LIAR);
        let told: Vec<_> = if is_small { peers.iter().collect() } else { row.collect() };
        let note = Message::Note(Note::Proposal((&everyday).into()));
        out.extend(peers.iter().map(|peer| send(peer, &note)));
        out.extend(told.into_iter().zip(events.iter().cycle()).map(|(peer, it)| send(peer, it)));
    }));
    crews.work(&mut fleet, Duration::from_secs(10))?;
    assert_goes_on(&mut fleet, 0)
}

#[test]
fn a_bulky_forgery_under_the_origin_of_a_pending_proposal_does_not_halt_seven() -> Outcome {
    a_bulky_forgery_is_carried(7, true)
}

#[test]
fn a_bulky_forgery_under_the_origin_of_a_pending_proposal_does_not_halt_sixty_four() -> Outcome {
    a_bulky_forgery_is_carried(64, true)
}

#[test]
fn control_a_bulky_forgery_under_an_origin_of_its_own_halts_nothing() -> Outcome {
    [7, 64].into_iter().try_for_each(|members| a_bulky_forgery_is_carried(members, false))
}

/// The liar shows each half of the fleet its own branch. The honest are a second further from each other
/// than from the liar, which is therefore the first to pass on their lists of that round. It passes them
/// on truly, but for an unsigned total that lists everyone under its own branch.
fn a_fork_is_shown_to_two_halves(adds_a_false_hint: bool) -> Outcome {
    let mut fleet = Fleet::started(Layout::new(7, Profile::GEO), 1);
    fleet.settle(PROMISED)?;
    let mut crews = Crews::new(200, 40, 1);
    fleet.hosts[LIAR.index()].is_captured = true;
    for host in fleet.hosts.iter_mut().filter(|it| it.is_honest()) {
        let mut on_the_way = VecDeque::new();
        host.meddler = Some(Box::new(move |node, now, input, out| {
            let detour =
                if now.uptime < WHILE * 2 { Duration::from_secs(1) } else { Duration::ZERO };
            while let Some((_, input)) = on_the_way.pop_front_if(|(at, _)| now.uptime >= *at) {
                node.step(now, input, out);
            }
            match input {
                Input::Received { peer, .. } if peer != LIAR => {
                    on_the_way.push_back((now.uptime + detour, input))
                }
                input => node.step(now, input, out),
            }
        }));
    }
    crews.work(&mut fleet, WHILE)?;

    let (crypto, mut false_total) = (fleet.crypto.clone(), None::<RoundBlocks>);
    fleet.hosts[LIAR.index()].meddler = Some(Box::new(move |node, now, input, out| {
        let peers = node.mesh().neighbours().clone();
        if let Some(total) = &false_total {
            if let Input::Received { bytes, .. } = &input
                && let Ok(Message::Parcel(mut parcel)) = codec::decode(bytes)
                && parcel.event.height() == total.height
            {
                if adds_a_false_hint {
                    parcel.total = Some(total.clone());
                }
                out.extend(peers.iter().map(|peer| send(peer, &Message::Parcel(parcel.clone()))));
            }
            return;
        }
        let before = out.len();
        node.step(now, input, out);
        let Some(round_block) = round_block_signed(&out[before..]) else { return };
        let bodies = [1, 2].map(|time| RoundBlock { time: Timestamp(time), ..round_block.clone() });
        let parts = vec![(bodies[0].hash(), node.view().voters().clone())];
        false_total = RoundBlocks::spelt(
            &Aggregate { parts, ..liars_aggregate(&crypto, &bodies[0]) },
            &bodies,
        );
        let branch = |body| {
            Message::RoundBlocks(
                RoundBlocks::spelt(&liars_aggregate(&crypto, body), &bodies).unwrap(),
            )
        };
        out.extend(
            peers.iter().zip(bodies.iter().cycle()).map(|(peer, it)| send(peer, &branch(it))),
        );
    }));
    crews.work(&mut fleet, Duration::from_secs(10))?;
    assert_goes_on(&mut fleet, 0)?;
    fleet.run(PROMISED)?;
    assert!(fleet.audit().roster().active(LIAR).is_none(), "the forker keeps its vote");
    Ok(())
}

#[test]
fn a_fork_shown_to_two_halves_is_proven_and_halts_nothing_though_a_hint_is_false() -> Outcome {
    a_fork_is_shown_to_two_halves(true)
}

#[test]
fn control_the_same_fork_is_proven_if_no_hint_is_false() -> Outcome {
    a_fork_is_shown_to_two_halves(false)
}

/// Member 0's machine is destroyed, and a new one with a new key takes its place. The liar then stops
/// signing, so the fleet needs the new machine's vote.
fn a_machine_is_replaced(replays: bool) -> Outcome {
    let replaced = MemberId(0);
    let mut fleet = Fleet::found(Layout::new(4, Profile::GEO), 1);
    let (kept, is_silent) = (Arc::new(Mutex::new(None)), Arc::new(Mutex::new(false)));
    let (old, silent) = (kept.clone(), is_silent.clone());
    fleet.hosts[LIAR.index()].is_captured = true;
    fleet.hosts[LIAR.index()].meddler = Some(Box::new(move |node, now, input, out| {
        let (silent, mut old, before) = (*silent.lock().unwrap(), old.lock().unwrap(), out.len());
        if silent && matches!(input, Input::Flushed(_)) {
            return;
        }
        let is_tick = input == Input::Tick;
        node.step(now, input, out);
        // What member 0 truly signed, with its first key, in the fleet's first round.
        for Events { aggregates, .. } in events_logged(&out[before..]) {
            if old.is_none()
                && aggregates.iter().any(|aggregate| aggregate.signers().contains(replaced))
            {
                *old = Some(Message::EvidenceItems(
                    aggregates.into_iter().map(EvidenceItem::Aggregate).collect(),
                ));
            }
        }
        if silent && replays && is_tick && node.mesh().neighbours().contains(replaced) {
            out.extend(old.iter().map(|old| send(replaced, old)));
        }
    }));
    (0..4).for_each(|host| fleet.start(host));
    fleet.settle(PROMISED)?;
    fleet.hosts[replaced.index()].crash();
    let key = SecretKey::from_seed([9; 32]);
    let act = Act::Rotate { member: "p001".into(), keys: key.publics().into(), stolen: true };
    assert!(Stewards::default().propose(&mut fleet, 2, act));
    fleet.run(WHILE * 2)?;
    let successions = fleet.hosts[2].archive().unwrap().successions(1).unwrap();
    assert!(kept.lock().unwrap().is_some());

    *is_silent.lock().unwrap() = true;
    fleet.run(WHILE)?;
    let new = fleet.add_host(replaced, key, Profile::GEO.platform);
    fleet.hosts[new].config.successions = successions;
    fleet.start(new);
    fleet.run(WHILE)?;
    assert_goes_on(&mut fleet, 2)
}

#[test]
fn a_true_event_under_a_members_former_key_does_not_keep_its_new_machine_from_voting() -> Outcome {
    a_machine_is_replaced(true)
}

#[test]
fn control_a_new_machine_ends_a_stall_if_nothing_is_replayed_to_it() -> Outcome {
    a_machine_is_replaced(false)
}

const HALF: [usize; 3] = [0, 2, 3];

fn view(fleet: &Fleet, host: usize) -> &View<Payload> {
    fleet.hosts[host].node().unwrap().view()
}

/// A list of the liar's that names its round block, and its round block on that list. Nothing until
/// the round has a quorum.
fn next_in_line(
    fleet: &Fleet,
    round_block: &RoundBlock,
) -> Option<(Checked<List<Payload>>, RoundBlock)> {
    let height = round_block.height;
    let mut parents = BTreeMap::from_iter(view(fleet, 0).listable(height.round)?.0);
    parents.insert(round_block.hash(), [LIAR].into_iter().collect());
    let parents = Parents(Vec::from_iter(parents));
    let (members, digest) = (parents.members().unwrap(), parents.digest());
    let list = List { height, author: LIAR, members, digest, load: Payload::default() };
    let list = Checked::sign(list, &fleet.crypto, &trial::member_key(LIAR.index()));
    let height = Height { round: height.round + 2, ..height };
    let next = RoundBlock { height, list: Some(list.citation()), ..round_block.clone() };
    Some((list, next))
}

/// Hands each of the half what it has yet to take of the liar's line.
fn show_line(fleet: &mut Fleet, round_blocks: &[RoundBlock], lists: &[Checked<List<Payload>>]) {
    for host in HALF {
        let (held, mut messages) = (view(fleet, host), Vec::new());
        for round_block in
            round_blocks.iter().filter(|it| !held.authors(it.height.round).contains(LIAR))
        {
            // A list out of turn is taken only as an answer. A round block that leaves out its hash
            // has it asked for.
            let aggregate = liars_aggregate(&fleet.crypto, round_block);
            messages.extend(
                RoundBlocks::pack(&aggregate, |_| Some(round_block), |_, it| it != Hash::ZERO)
                    .map(Message::RoundBlocks),
            );
        }
        for list in lists.iter().filter(|it| held.list(it.height.round, it.citation()).is_none()) {
            let lists = vec![(list.signed().clone(), None)];
            messages.push(Message::Events(Events { lists, ..Events::at(list.height) }));
        }
        for message in messages {
            let (now, bytes) = (fleet.hosts[host].clock(fleet.now()), codec::encode(&message));
            let node = fleet.hosts[host].node_mut().unwrap();
            node.step(now, Input::Received { peer: LIAR, bytes }, &mut Vec::new());
        }
    }
}

/// For a while no attestation reaches an honest node, so none certifies anything. The liar has them
/// all, and gives the first certificate to half of the fleet alone. So many checkpoints later it
/// shows that half a line of its own round blocks and lists, which begins in their floor with a
/// round block on no list.
fn half_of_the_fleet_has_a_higher_floor(checkpoints_later: Round) -> Outcome {
    let mut fleet = Fleet::started(Layout::new(7, Profile::GEO), 1);
    fleet.settle(PROMISED)?;
    let mut crews = Crews::new(200, 40, 1);
    fleet.hosts[LIAR.index()].is_captured = true;
    crews.work(&mut fleet, WHILE)?;

    // Its node may have signed up to here.
    let unsigned_from = view(&fleet, LIAR.index()).frontier() + 1;
    let first = Arc::new(Mutex::new(None::<Certificate>));
    let is_lossy = Arc::new(Mutex::new(true));
    let certified = first.clone();
    // It signs no more, and tells nobody of its certificates.
    fleet.hosts[LIAR.index()].meddler = Some(Box::new(move |node, now, input, out| {
        if matches!(input, Input::Flushed(_)) {
            return;
        }
        let before = out.len();
        node.step(now, input, out);
        for effect in &mut out[before..] {
            match effect {
                Effect::Append(bytes) => {
                    if let Ok(Record::Certified(certificate)) = codec::decode(bytes) {
                        let mut first = certified.lock().unwrap();
                        if floor_below(certificate.checkpoint.height.round) >= unsigned_from {
                            first.get_or_insert(*certificate);
                        }
                    }
                }
                Effect::Send { bytes, .. } => {
                    if let Ok(Message::Summary(mut summary)) = codec::decode(bytes) {
                        summary.certified = Height::default();
                        *bytes = codec::encode(&Message::Summary(summary));
                    }
                }
                _ => {}
            }
        }
    }));
    for host in (0..7).filter(|&it| it != LIAR.index()) {
        let (is_lossy, first) = (is_lossy.clone(), first.clone());
        let mut held = Vec::new();
        fleet.hosts[host].meddler = Some(Box::new(move |node, now, input, out| {
            if *is_lossy.lock().unwrap()
                && let Input::Received { peer, bytes } = &input
                && let Ok(Message::Attestations(aggregate)) = codec::decode(bytes)
            {
                return held.push((aggregate.height, *peer, bytes.clone()));
            }
            // The other half hears no summary in that while, and so of no certificate.
            if *is_lossy.lock().unwrap()
                && !HALF.contains(&host)
                && let Input::Received { peer, bytes } = &input
                && let Ok(Message::Summary(mut summary)) = codec::decode(bytes)
            {
                summary.certified = Height::default();
                let bytes = codec::encode(&Message::Summary(summary));
                return node.step(now, Input::Received { peer: *peer, bytes }, out);
            }
            let first = first.lock().unwrap().as_ref().map(|it| it.checkpoint.height);
            for (_, peer, bytes) in held.extract_if(.., |it| Some(it.0) == first) {
                if HALF.contains(&host) {
                    node.step(now, Input::Received { peer, bytes }, out);
                }
            }
            node.step(now, input, out);
        }));
    }
    while first.lock().unwrap().is_none() {
        crews.work(&mut fleet, Duration::from_secs(1))?;
    }
    let certified = first.lock().unwrap().as_ref().unwrap().checkpoint.height.round;
    while view(&fleet, 0).frontier() < certified + 12 * checkpoints_later + 6 {
        crews.work(&mut fleet, Duration::from_millis(100))?;
    }

    let height = Height { epoch: 0, round: floor_below(certified) };
    let list = Some(Citation { author: LIAR, hash: Hash::ZERO });
    let (mut round_blocks, mut lists) = (
        vec![RoundBlock { height, time: Timestamp(0), list, payload_blocks: [].into() }],
        Vec::new(),
    );
    let is_named = |fleet: &Fleet, round_block: &RoundBlock| {
        let mut lists = view(fleet, 0).lists(round_block.height.round);
        lists.any(|it| it.author != LIAR && it.members.contains(LIAR))
    };
    while !round_blocks.iter().any(|round_block| is_named(&fleet, round_block)) {
        assert!(fleet.now() < PROMISED * 5, "no honest list has named the liar's line");
        while let Some((list, next)) = next_in_line(&fleet, &round_blocks[lists.len()]) {
            lists.push(list);
            round_blocks.push(next);
        }
        show_line(&mut fleet, &round_blocks, &lists);
        fleet.run(Duration::from_millis(200))?;
    }
    fleet.run(Duration::from_secs(10))?;
    *is_lossy.lock().unwrap() = false;
    assert_goes_on(&mut fleet, 0)
}

#[test]
fn a_node_can_raise_its_floor_to_a_certificate_that_is_four_checkpoints_old() -> Outcome {
    half_of_the_fleet_has_a_higher_floor(3)
}

#[test]
fn control_a_node_raises_its_floor_to_a_certificate_that_is_two_checkpoints_old() -> Outcome {
    half_of_the_fleet_has_a_higher_floor(1)
}
