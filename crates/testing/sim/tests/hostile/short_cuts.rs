//! What nobody signs steers gossip, and what is limited only by its count can be of any size. All
//! times are simulated.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use tidewatch_fleet::{
    Aggregate, Hash, Height, MEMBERS_MAX, MemberId, MemberSet, Purpose, codec, trial,
};
use tidewatch_liars::{Character, read_round_blocks};
use tidewatch_node::wire::{
    EvidenceItem, Inventory, Message, Note, Parcel, Rumour, Solo, Summary, Wanted,
};
use tidewatch_node::{Effect, Events, Input, Lane, Payload};
use tidewatch_order::{Checked, List, Parents};
use tidewatch_sim::{Crews, Fleet, Layout, PROMISED, Profile, Stewards, Violation};

type Outcome = Result<(), Violation>;

const LIAR: usize = 1;
const MINUTE: Duration = Duration::from_secs(60);

fn live_fleet(members: usize) -> Result<Fleet, Violation> {
    let mut fleet = Fleet::started(Layout::new(members, Profile::GEO), 1);
    fleet.settle(PROMISED)?;
    Ok(fleet)
}

fn lose(fleet: &mut Fleet, host: usize, is_lost: fn(&Message) -> bool) {
    fleet.hosts[host].meddler = Some(Box::new(move |node, now, input, out| {
        if !matches!(&input, Input::Received { bytes, .. } if is_lost(&codec::decode(bytes).unwrap()))
        {
            node.step(now, input, out);
        }
    }));
}

/// All that a host sends from now on. An aggregate that it pushes is given bare, as only its view
/// can read that.
fn tap(fleet: &mut Fleet, host: usize) -> Receiver<Message> {
    let (tell, sent) = mpsc::channel();
    fleet.hosts[host].meddler = Some(Box::new(move |node, now, input, out| {
        let before = out.len();
        node.step(now, input, out);
        for effect in &out[before..] {
            if let Effect::Send { bytes, .. } = effect {
                let _ = tell.send(match codec::decode(bytes).unwrap() {
                    Message::RoundBlocks(round_blocks) => {
                        read_round_blocks(node.view(), &round_blocks)
                            .map_or(Message::RoundBlocks(round_blocks), |it| pushed(it.0))
                    }
                    message => message,
                });
            }
        }
    }));
    sent
}

/// Hands host 0 a message from another.
fn slip_in(fleet: &mut Fleet, from: usize, message: &Message) {
    let (now, peer) = (fleet.hosts[0].clock(fleet.now()), fleet.hosts[from].member);
    let input = Input::Received { peer, bytes: codec::encode(message) };
    fleet.hosts[0].node_mut().unwrap().step(now, input, &mut Vec::new());
}

fn signed(fleet: &Fleet, signer: usize, height: Height, body: Hash) -> Aggregate {
    let (key, signer) = (trial::member_key(signer), MemberId(signer as u16));
    fleet.crypto.sign_aggregate(&key, signer, Purpose::Event, height, body).into_inner()
}

fn pushed(aggregate: Aggregate) -> Message {
    Message::EvidenceItems(vec![aggregate.into()])
}

fn aggregates_in(sent: &Receiver<Message>) -> Vec<Aggregate> {
    let aggregate = |evidence_item| {
        if let EvidenceItem::Aggregate(aggregate) = evidence_item { Some(aggregate) } else { None }
    };
    let aggregates = |message| match message {
        Message::Events(events) | Message::Round(events) => events.aggregates,
        Message::EvidenceItems(evidence_items) => {
            evidence_items.into_iter().filter_map(aggregate).collect()
        }
        _ => Vec::new(),
    };
    sent.try_iter().flat_map(aggregates).collect()
}

/// Gives the longest that a host then stayed in one round.
fn longest_round(fleet: &mut Fleet, span: Duration) -> Result<Duration, Violation> {
    let (mut crews, until) = (Crews::new(200, 40, 1), fleet.now() + span);
    let (mut reached, mut longest) = (((0, 0), fleet.now()), Duration::ZERO);
    while fleet.now() < until {
        crews.work(fleet, Duration::from_millis(200))?;
        let status = fleet.hosts[0].status(fleet.now()).unwrap();
        if (status.epoch, status.round) != reached.0 {
            reached = ((status.epoch, status.round), fleet.now());
        }
        longest = longest.max(fleet.now() - reached.1);
    }
    Ok(longest)
}

/// The liar falls silent once it has struck. An honest member that loses a packet may miss two rounds
/// running, so each is held to two thirds of the rounds of the next ten seconds.
fn assert_all_sign_but_the_liar(fleet: &mut Fleet) -> Outcome {
    let (mut crews, mut rounds) = (Crews::new(200, 40, 2), BTreeMap::<_, MemberSet>::new());
    for _ in 0..50 {
        let view = fleet.hosts[0].node().unwrap().view();
        for round in (2..4).map(|back| view.frontier() - back) {
            rounds.entry(view.at(round)).or_default().insert_all(view.authors(round));
        }
        crews.work(fleet, Duration::from_millis(200))?;
    }
    assert!(rounds.len() >= 10, "{rounds:?}");
    for host in 0..fleet.hosts.len() {
        let signed = rounds.values().filter(|it| it.contains(MemberId(host as u16))).count();
        let is_right = if host == LIAR { signed == 0 } else { signed * 3 >= rounds.len() * 2 };
        assert!(is_right, "host {host} signed {signed} of {rounds:?}");
    }
    Ok(())
}

/// As if some lie that nobody has thought of had made useless all that steers asking: everyone seems
/// to be far behind, and each member's wants are heard by only one other.
fn without_guidance(members: usize, character: Character) -> Outcome {
    let mut fleet = live_fleet(members)?;
    let honest = Vec::from_iter((0..members).filter(|&host| host != LIAR));
    for (&host, &heard) in honest.iter().zip(honest.iter().cycle().skip(1)) {
        fleet.hosts[host].meddler = Some(Box::new(move |node, now, mut input, out| {
            if let Input::Received { peer, bytes } = &mut input {
                match codec::decode(bytes).unwrap() {
                    Message::Want(_) if peer.index() != heard => return,
                    Message::Summary(summary) => {
                        let summary = Summary { frontier: Height::default(), ..summary };
                        *bytes = codec::encode(&Message::Summary(summary));
                    }
                    _ => {}
                }
            }
            node.step(now, input, out);
        }));
    }
    fleet.hosts[LIAR].corrupt(character);
    let longest = longest_round(&mut fleet, MINUTE)?;
    println!("{character} among {members}: a round took {longest:.1?}");
    assert_all_sign_but_the_liar(&mut fleet)?;
    assert!(longest < Duration::from_secs(20), "a round took {longest:?}");
    Ok(())
}

#[test]
fn a_false_mention_halts_nothing_though_nothing_tells_whom_to_ask() -> Outcome {
    without_guidance(7, Character::FalseMention)
}

#[test]
fn a_fork_with_false_hints_halts_nothing_though_nothing_tells_whom_to_ask() -> Outcome {
    without_guidance(7, Character::FalseHint)
}

/// As if such a lie had made useless every want but that for a whole round.
fn without_repair(character: Character) -> Outcome {
    let mut fleet = live_fleet(7)?;
    for host in (0..7).filter(|&host| host != LIAR) {
        lose(
            &mut fleet,
            host,
            |it| matches!(it, Message::Want(want) if want.wanted != Wanted::Round),
        );
    }
    fleet.hosts[LIAR].corrupt(character);
    let longest = longest_round(&mut fleet, MINUTE)?;
    assert!(longest < Duration::from_secs(20), "a round took {longest:?}");
    assert_all_sign_but_the_liar(&mut fleet)?;
    Ok(())
}

#[test]
fn whole_rounds_alone_end_the_halt_of_a_false_mention() {
    without_repair(Character::FalseMention).unwrap();
}

#[test]
fn whole_rounds_alone_end_the_halt_of_a_fork_with_false_hints() {
    without_repair(Character::FalseHint).unwrap();
}

#[test]
fn a_needed_member_that_gets_no_event_unasked_keeps_decisions_going() -> Outcome {
    a_needed_member_loses(|it| matches!(it, Message::RoundBlocks(_) | Message::Parcel(_)))
}

#[test]
fn a_needed_member_that_gets_nothing_but_whole_rounds_keeps_decisions_going() {
    a_needed_member_loses(|it| {
        matches!(it, Message::RoundBlocks(_) | Message::Parcel(_) | Message::Events(_))
    })
    .unwrap();
}

fn a_needed_member_loses(is_lost: fn(&Message) -> bool) -> Outcome {
    let mut fleet = live_fleet(4)?;
    fleet.hosts[LIAR].crash();
    lose(&mut fleet, 0, is_lost);
    let id = fleet.lock_out(2, "T042").unwrap().unwrap();
    fleet.run(PROMISED)?;
    assert!(fleet.audit().entry_of(&id).is_some(), "it is never ordered");
    Ok(())
}

#[test]
fn an_island_with_no_quorum_spends_next_to_nothing_on_ways_out() -> Outcome {
    let mut fleet = live_fleet(7)?;
    Crews::new(200, 40, 1).work(&mut fleet, MINUTE / 2)?;
    fleet.cut(&BTreeSet::from([0, 1, 2]));
    let sent = tap(&mut fleet, 0);
    fleet.run(20 * MINUTE)?;
    let is_a_way_out = |message: &Message| {
        matches!(
            message,
            Message::Want(_)
                | Message::Events(_)
                | Message::Round(_)
                | Message::Note(Note::RollCallMessage(_))
        )
    };
    let sizes =
        Vec::from_iter(sent.try_iter().filter(is_a_way_out).map(|it| codec::encoded_len(&it)));
    let (count, bytes) = (sizes.len(), sizes.iter().sum::<usize>());
    println!("{count} messages and {bytes} bytes in twenty minutes");
    assert!((1..300).contains(&count) && bytes < 5000, "{count} messages, {bytes} bytes");
    Ok(())
}

/// How many of a liar's roll-call messages one of its neighbours passes on in two minutes, with so
/// many dark.
fn roll_call_messages_passed_on(members: usize, dark: usize) -> Result<usize, Violation> {
    let mut fleet = live_fleet(members)?;
    fleet.hosts[members - dark..].iter_mut().for_each(|host| host.crash());
    fleet.hosts[LIAR].corrupt(Character::RollCallFlood);
    let sent = tap(&mut fleet, 0);
    fleet.run(2 * MINUTE)?;
    let serial = |message| match message {
        Message::Note(Note::RollCallMessage(roll_call_message))
            if roll_call_message.author.index() == LIAR =>
        {
            Some(roll_call_message.serial)
        }
        _ => None,
    };
    Ok(sent.try_iter().filter_map(serial).collect::<BTreeSet<_>>().len())
}

#[test]
fn no_roll_call_message_is_passed_on_while_rounds_go_on() -> Outcome {
    assert_eq!(roll_call_messages_passed_on(16, 0)?, 0);
    Ok(())
}

/// It says 80, of 2.7 kB each.
#[test]
fn in_a_stall_a_liars_roll_call_messages_are_passed_on_only_within_its_share_of_bytes() -> Outcome {
    let passed_on = roll_call_messages_passed_on(64, 40)?;
    assert!((1..50).contains(&passed_on), "{passed_on} were passed on");
    Ok(())
}

/// Twelve liars sign a list each, and a thirteenth spells each out as naming only unknown branches.
#[test]
fn false_hints_do_not_make_a_node_ask_for_branches_without_limit() -> Outcome {
    let (mut fleet, signers) = (live_fleet(40)?, 2..14);
    for host in signers.clone() {
        fleet.hosts[host].is_captured = true;
        fleet.hosts[host].crash();
    }
    fleet.run(MINUTE / 2)?;
    let sent = tap(&mut fleet, 0);
    let height = Height { epoch: 0, round: fleet.hosts[0].status(fleet.now()).unwrap().round };
    let cites: MemberSet =
        (0..40).filter(|it| !signers.contains(it)).map(|it| MemberId(it as u16)).collect();
    let mut answer = Events::at(height);
    for signer in signers {
        let branch = |it| (Hash::of("test", &(signer, it)), MemberSet::from_iter([it]));
        let parents = Parents(BTreeMap::from_iter(cites.iter().map(branch)).into_iter().collect());
        let (author, members, digest) = (MemberId(signer as u16), cites.clone(), parents.digest());
        let list = List { height, author, members, digest, load: Payload::default() };
        let list = Checked::sign(list, &fleet.crypto, &trial::member_key(signer)).signed().clone();
        slip_in(&mut fleet, LIAR, &Message::Parcel(Parcel::whole(Solo::List(list.clone())).into()));
        answer.lists.push((list, Some(parents)));
    }
    for _ in 0..50 {
        fleet.run(Duration::from_millis(200))?;
        slip_in(&mut fleet, LIAR, &Message::Events(answer.clone()));
    }
    let wants = sent.try_iter().filter(|message| matches!(message, Message::Want(_)));
    let longest = wants.map(|want| codec::encoded_len(&want)).max().unwrap();
    assert!(
        (cites.len() * size_of::<Hash>()..5000).contains(&longest),
        "a want of {longest} bytes"
    );
    Ok(())
}

/// Whoever has yet to see that epoch end would take the node for a forger.
#[test]
fn a_newcomers_signature_on_the_epoch_before_it_gets_into_no_aggregate_that_a_node_passes_on()
-> Outcome {
    let (mut fleet, mut stewards, newcomer) = (live_fleet(7)?, Stewards::default(), 7);
    let admission = stewards.admission(&mut fleet, 1, true);
    fleet.hosts[newcomer].is_captured = true;
    assert!(stewards.propose(&mut fleet, 0, admission));
    let mut last = Height::default();
    while let status = fleet.hosts[0].status(fleet.now()).unwrap()
        && status.epoch == 0
    {
        last.round = status.round - 1;
        fleet.step()?;
    }
    fleet.run(Duration::from_millis(200))?;
    let sent = tap(&mut fleet, 0);
    let event = pushed(signed(&fleet, newcomer, last, Hash::ZERO));
    slip_in(&mut fleet, LIAR, &event);
    fleet.run(Duration::from_secs(5))?;
    let everyone = (0..=newcomer as u16).map(MemberId).collect();
    slip_in(&mut fleet, 2, &Message::Orphans(Rumour::Want(last, everyone, Vec::new())));
    fleet.run(Duration::from_secs(1))?;
    let mut old = aggregates_in(&sent);
    old.retain(|aggregate| aggregate.height == last);
    let holds =
        |aggregate| fleet.crypto.check_aggregates(&fleet.genesis.roster(), &[aggregate]).is_some();
    assert!(!old.is_empty() && old.iter().all(holds), "{old:?}");
    Ok(())
}

/// The fleet is stalled, and two liars swap the signatures of their aggregates. One also lists host
/// 0.
#[test]
fn aggregates_whose_errors_cancel_are_not_pushed_on_a_new_link() -> Outcome {
    let mut fleet = live_fleet(10)?;
    fleet.hosts[4..].iter_mut().for_each(|host| host.crash());
    fleet.hosts[8..].iter_mut().for_each(|host| host.is_captured = true);
    let sent = tap(&mut fleet, 0);
    fleet.run(MINUTE / 2)?;
    let is_own = |aggregate: &Aggregate| aggregate.signers().iter().eq([MemberId(0)]);
    let own = aggregates_in(&sent).into_iter().rfind(is_own).unwrap();
    let [one, other] = [8, 9].map(|liar| signed(&fleet, liar, own.height, own.parts[0].0));
    let one =
        fleet.crypto.check_aggregates(&fleet.genesis.roster(), &[&own, &one]).unwrap().into_inner();
    slip_in(&mut fleet, 1, &pushed(Aggregate { signature: other.signature, ..one.clone() }));
    slip_in(&mut fleet, 2, &pushed(Aggregate { signature: one.signature, ..other }));
    fleet.run(MINUTE / 4)?;
    fleet.hosts[3].crash();
    fleet.run(MINUTE)?;
    fleet.start(3);
    fleet.run(MINUTE / 2)?;
    let aggregates = aggregates_in(&sent);
    let holds =
        |aggregate| fleet.crypto.check_aggregates(&fleet.genesis.roster(), &[aggregate]).is_some();
    assert!(!aggregates.is_empty() && aggregates.iter().all(holds), "{aggregates:?}");
    Ok(())
}

#[test]
fn a_flood_of_offers_of_orphans_buys_few_replies() -> Outcome {
    let mut fleet = live_fleet(7)?;
    let sent = tap(&mut fleet, 0);
    let height = Height { epoch: 0, round: fleet.hosts[0].status(fleet.now()).unwrap().round + 8 };
    let everyone = (0..MEMBERS_MAX as u16).map(MemberId).collect();
    let rounds = vec![Inventory { height, authors: everyone, bodies: [0; 2], headers: Vec::new() }];
    let offer = Message::Orphans(Rumour::Offer { salt: 0, rounds });
    (0..100).for_each(|_| slip_in(&mut fleet, LIAR, &offer));
    fleet.run(Duration::from_secs(3))?;
    let is_reply =
        |it: &Message| matches!(it, Message::Orphans(Rumour::Want(at, ..)) if *at == height);
    let want = Rumour::Want(height, fleet.genesis.roster().voters(), Vec::new());
    assert_eq!(Vec::from_iter(sent.try_iter().filter(is_reply)), [Message::Orphans(want)]);
    Ok(())
}

/// For some rounds nobody hears one member, whose events go on citing each other. Then the fleet
/// fetches them and cites the next, and host 0, which is sent no event unasked, must find them all.
#[test]
fn a_node_that_gets_no_datagrams_fetches_a_latecomers_events_from_rounds_that_it_has_passed()
-> Outcome {
    a_latecomer_is_fetched(Duration::ZERO)
}

#[test]
fn a_latecomers_events_are_fetched_as_quickly_whenever_it_falls_silent() -> Outcome {
    (1..16).try_for_each(|it| a_latecomer_is_fetched(Duration::from_millis(250) * it))
}

fn a_latecomer_is_fetched(after: Duration) -> Outcome {
    let (mut fleet, late) = (live_fleet(7)?, 3);
    fleet.run(after)?;
    let unheard = fleet.hosts[late].clock(fleet.now()).uptime + Duration::from_secs(10);
    for host in 1..7 {
        fleet.hosts[host].meddler = Some(Box::new(move |node, now, input, out| {
            node.step(now, input, out);
            let is_unheard =
                host == late && (unheard..unheard + Duration::from_secs(3)).contains(&now.uptime);
            out.retain(|effect| match effect {
                Effect::Send { peer, lane, bytes }
                    if is_unheard || (peer.index(), *lane) == (0, Lane::Express) =>
                {
                    use Message::{Events, Parcel, Round, RoundBlocks};
                    !matches!(
                        codec::decode(bytes),
                        Ok(RoundBlocks(_) | Parcel(_) | Events(_) | Round(_))
                    )
                }
                _ => true,
            });
        }));
    }
    let longest = longest_round(&mut fleet, MINUTE / 2)?;
    println!("a round took {longest:?}");
    assert!(longest < Duration::from_secs(5), "a round took {longest:?}");
    Ok(())
}
