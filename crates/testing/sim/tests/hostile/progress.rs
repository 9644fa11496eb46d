//! Progress, and coming back. Each test holds the fleet to a promise, and those named `control` tell
//! the same story without its trigger. All times are simulated.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::{
    Hash, Height, MEMBERS_MAX, MemberId, MemberSet, Now, Purpose, Signature, Timestamp, codec,
};
use tidewatch_ledger::{Certificate, Ledger};
use tidewatch_liars::Step;
use tidewatch_node::archive::Task;
use tidewatch_node::sync::{Answer, Want};
use tidewatch_node::wire::{
    Crowd, Message, Note, Parcel, RollCallMessage, RoundBlocks, Solo, Summary,
};
use tidewatch_node::{Capacity, Config, Effect, Events, Input, Lane, Node, Payload, State, Status};
use tidewatch_order::{Checked, Citation, PayloadBlock, Role, RoundBlock, Slot};
use tidewatch_sim::{Crews, Fleet, Layout, PROMISED, Profile, Violation};

type Outcome = Result<(), Violation>;

const THIN: Capacity = Capacity { up_bits_s: 32_000, down_bits_s: 64_000 };

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn layout(members: usize, profile: Profile) -> Layout {
    Layout { watches_signatures: false, ..Layout::new(members, profile) }
}

fn status(fleet: &Fleet, host: usize) -> Status {
    fleet.hosts[host].status(fleet.now()).expect("the host is running")
}

fn neighbours(fleet: &Fleet, host: usize) -> Vec<usize> {
    let mesh = fleet.hosts[host].node().expect("the host is running").mesh();
    mesh.neighbours().iter().map(MemberId::index).collect()
}

/// The age of the oldest entry that a host lacks.
fn lag(fleet: &Fleet, host: usize) -> Duration {
    let passed_at = fleet.audit().passed_at(status(fleet, host).position);
    fleet.now() - passed_at.unwrap_or(fleet.now())
}

fn send(peer: MemberId, lane: Lane, message: &Message) -> Effect {
    Effect::Send { peer, lane, bytes: codec::encode(message) }
}

/// Runs the node, and lets `edit` change or drop each message that it sends.
fn step_editing(
    node: &mut Node,
    (now, input): (Now, Input),
    out: &mut Vec<Effect>,
    mut edit: impl FnMut(MemberId, Message) -> Option<Message>,
) {
    let mut effects = Vec::new();
    node.step(now, input, &mut effects);
    out.extend(effects.into_iter().filter_map(|effect| match effect {
        Effect::Send { peer, lane, bytes } => {
            Some(send(peer, lane, &edit(peer, codec::decode(&bytes).unwrap())?))
        }
        other => Some(other),
    }));
}

// A liar that hands out true checkpoints, one old one after another.

type Pieces = Vec<(Hash, Vec<u8>)>;

/// It keeps every checkpoint that it has passed, and is honest to all but `victim`. Asked for the
/// latest certificate, it gives the oldest that the victim has yet to see, and all but one piece.
fn antiquary(victim: MemberId, hands_out_old_ones: bool) -> Step {
    let (mut ledgers, mut past) = (VecDeque::<Ledger>::new(), Vec::<(Certificate, Pieces)>::new());
    let (mut given, mut withheld) = (Height::default(), None);
    Box::new(move |node, now, input, out| {
        let before = out.len();
        match &input {
            Input::Received { peer, bytes } if *peer == victim && hands_out_old_ones => {
                let Ok(Message::Request(wants)) = codec::decode(bytes) else {
                    return node.step(now, input, out);
                };
                for want in wants {
                    let answer = match want {
                        Want::Certificate { above } => {
                            let is_next =
                                |it: &&(Certificate, _)| it.0.checkpoint.height > above.max(given);
                            past.iter().find(is_next).map(|(certificate, pieces)| {
                                (given, withheld) = (certificate.checkpoint.height, None);
                                let hashes = pieces.iter().map(|it| it.0).collect();
                                Answer::Certificate(certificate.clone().into(), hashes)
                            })
                        }
                        Want::Piece { height, index }
                            if *withheld.get_or_insert(index) != index =>
                        {
                            let old = past.iter().find(|it| it.0.checkpoint.height == height);
                            old.map(|(_, pieces)| Answer::Piece(pieces[index].1.clone()))
                        }
                        _ => None,
                    };
                    let answer = Message::Answer(want, answer.unwrap_or(Answer::Lacking));
                    out.push(send(victim, Lane::Control, &answer));
                }
            }
            _ => node.step(now, input, out),
        }
        let place = |ledger: &Ledger| (ledger.position(), ledger.agreed_time());
        if ledgers.front().is_none_or(|last| place(last) != place(node.ledger())) {
            ledgers.push_front(node.ledger().clone());
            ledgers.truncate(32);
        }
        for effect in &out[before..] {
            if let Effect::Archive(Task::Anchor(_, certificate)) = effect
                && let Some(ledger) = ledgers.iter().find(|it| certificate.checkpoint.matches(it))
            {
                past.push((*certificate.clone(), ledger.pieces()));
            }
        }
    })
}

/// How long a node takes to be live after a cut of ten minutes, if the liar's link comes up first.
fn return_beside_an_antiquary(seed: u64, lies: bool) -> Result<Option<Duration>, Violation> {
    let (members, liar, victim) = (16, 3, 5);
    let mut fleet = Fleet::started(layout(members, Profile::GEO), seed);
    let mut crews = Crews::new(200, 40, seed);
    fleet.settle(seconds(40))?;
    fleet.cut(&BTreeSet::from([victim]));
    crews.work(&mut fleet, seconds(120))?;
    fleet.hosts[liar].corrupt_with(antiquary(MemberId(victim as u16), lies));
    crews.work(&mut fleet, seconds(480))?;

    fleet.heal();
    fleet.hosts[victim].deaf_to = (0..members).filter(|&host| host != liar).collect();
    while status(&fleet, victim).fetching.is_none() {
        crews.work(&mut fleet, Duration::from_millis(100))?;
    }
    fleet.heal();
    let began = fleet.now();
    while fleet.now() < began + seconds(300) {
        crews.work(&mut fleet, seconds(1))?;
        let Status { state, position, peers, fetching, .. } = status(&fleet, victim);
        if (fleet.now() - began).as_secs().is_multiple_of(30) {
            let (at, end) = (fleet.now() - began, fleet.audit().position());
            println!("seed {seed}, {at:.0?}: at {position} of {end}, {peers} peers, {fetching:?}");
        }
        if state == State::Live {
            return Ok(Some(fleet.now() - began));
        }
    }
    Ok(None)
}

#[test]
fn one_neighbour_that_hands_out_old_certificates_does_not_keep_a_node_from_returning() -> Outcome {
    let took = return_beside_an_antiquary(1, true)?;
    assert!(took.is_some_and(|took| took <= PROMISED), "live after {took:?}");
    Ok(())
}

#[test]
fn control_a_node_returns_beside_a_neighbour_that_hands_out_the_latest_certificate() -> Outcome {
    let took = return_beside_an_antiquary(1, false)?;
    assert!(took.is_some_and(|took| took <= PROMISED), "live after {took:?}");
    Ok(())
}

// Liars that turn the relays of their own two lines against the fleet.

#[derive(Debug, Clone, Copy, PartialEq)]
enum Abuse {
    /// It signs nothing.
    None,
    /// It signs each round once, so many rounds early.
    Early { rounds: u64 },
    /// It fills its uplink with its round blocks, which name so many proposal blocks, and with its
    /// proposal blocks, which carry such a round block as their unsigned total.
    Padded { names: u16 },
    /// The same bytes, in a form that no relay passes on.
    Unrelayed { names: u16 },
    /// It says the longest roll-call messages that hold, as often as they are taken.
    Wordy,
}

fn body(me: MemberId, height: Height, names: u16) -> RoundBlock {
    let mut rng = ChaCha8Rng::seed_from_u64(height.round << 16 | u64::from(me.0));
    let name = |id| (Slot { role: Role::ProposalBlock, author: MemberId(id) }, Hash(rng.random()));
    RoundBlock {
        height,
        time: Timestamp(0),
        list: None,
        payload_blocks: (0..names).map(name).collect(),
    }
}

/// It has a true signature. It is its author's only one for that round, so it convicts nobody.
fn round_block(config: &Config, me: MemberId, height: Height, names: u16) -> RoundBlocks {
    let body = body(me, height, names);
    let aggregate =
        config.crypto.sign_aggregate(&config.key, me, Purpose::Event, height, body.hash());
    RoundBlocks::spelt(&aggregate, &[body]).unwrap()
}

/// Nor does this.
fn padded_proposal_block(config: &Config, author: MemberId, height: Height, names: u16) -> Message {
    let (slot, list) =
        (Slot { role: Role::ProposalBlock, author }, Citation { author, hash: Hash::ZERO });
    let (time, list_round) = (Timestamp(0), height.round - 1);
    let proposal_block =
        PayloadBlock { height, slot, time, list_round, list, load: Payload::default() };
    let event = Solo::PayloadBlock(
        Checked::sign(proposal_block, &config.crypto, &config.key).signed().clone(),
    );
    let total = Some(round_block(config, author, height, names));
    Message::Parcel(Parcel { total, ..Parcel::whole(event) }.into())
}

fn roll_call_message(config: &Config, author: MemberId, serial: u32) -> RollCallMessage {
    let callers: MemberSet = (0..MEMBERS_MAX as u16).step_by(2).map(MemberId).collect();
    let crowd = Crowd { callers, tags: Hash::ZERO, rounds: [0; _] };
    let mut roll_call_message = RollCallMessage {
        author,
        serial,
        call: None,
        floor: Height::default(),
        answers: Vec::new(),
        crowds: vec![crowd; config.genesis.members.len() / 16],
        attestation: None,
        signature: Signature([0; 64]),
    };
    roll_call_message.signature =
        config.crypto.sign(&config.key, Purpose::Notice, roll_call_message.digest());
    roll_call_message
}

/// It follows the fleet, and casts no vote. `from` is a round that its node has not signed.
fn relay_abuser(config: Config, from: u64, abuse: Abuse) -> Step {
    // Four fifths of its link.
    const BYTES_S: f64 = 200_000.0;
    let (mut signed, mut turn, mut spent_until) = (from, 0, Duration::ZERO);
    Box::new(move |node, now, input, out| {
        let (me, is_tick) = (node.me(), input == Input::Tick);
        // With a flush that never ends, its node signs no more.
        if matches!(input, Input::Flushed(_)) {
            return;
        }
        step_editing(node, (now, input), out, |_, message| match message {
            Message::Summary(summary) => {
                Some(Message::Summary(Summary { relays: false, ..summary }))
            }
            Message::Mesh(_) | Message::Want(_) | Message::Request(_) => Some(message),
            _ => None,
        });
        if !is_tick {
            return;
        }
        let (mesh, frontier) = (node.mesh(), node.status(now).round.max(from));
        let relays = mesh.partners().intersection(mesh.neighbours());
        let relays = Vec::from_iter(relays.iter().filter(|&it| mesh.grid().is_relay(it)));
        let at = |round| Height { epoch: 0, round };
        match abuse {
            Abuse::None => {}
            Abuse::Wordy => {
                if now.uptime >= spent_until {
                    (turn, spent_until) = (turn + 1, now.uptime + Duration::from_millis(1500));
                    let roll_call_message = Message::Note(Note::RollCallMessage(
                        roll_call_message(&config, me, turn as u32).into(),
                    ));
                    let row = mesh.grid().relays(mesh.grid().lines_of(me).next().unwrap());
                    out.extend(
                        row.filter(|&it| it != me)
                            .map(|it| send(it, Lane::Control, &roll_call_message)),
                    );
                }
            }
            Abuse::Early { rounds } => {
                while signed < frontier + rounds {
                    signed += 1;
                    let early = Message::RoundBlocks(round_block(&config, me, at(signed), 0));
                    out.extend(relays.iter().map(|&relay| send(relay, Lane::Control, &early)));
                }
            }
            Abuse::Padded { names } | Abuse::Unrelayed { names } => {
                if now.uptime >= spent_until && !relays.is_empty() {
                    turn += 1;
                    let round = frontier + 1 + (turn / relays.len()) as u64 % 8;
                    let message = match abuse {
                        Abuse::Unrelayed { .. } => {
                            let round_blocks = vec![body(me, at(round), names)];
                            Message::Events(Events { round_blocks, ..Events::at(at(round)) })
                        }
                        _ if turn / relays.len() % 3 == 0 => {
                            Message::RoundBlocks(round_block(&config, me, at(round), names))
                        }
                        _ => padded_proposal_block(&config, me, at(round), names),
                    };
                    let takes = codec::encoded_len(&message) as f64 / BYTES_S;
                    spent_until = now.uptime + Duration::from_secs_f64(takes);
                    out.push(send(relays[turn % relays.len()], Lane::Control, &message));
                }
            }
        }
    })
}

#[derive(Debug)]
#[allow(dead_code, reason = "all of it is printed")]
struct Figures {
    proposed: usize,
    /// Of those, how many their own node did not know to be final a minute later.
    late: usize,
    median: Duration,
    rounds: u64,
    /// The fewest honest nodes that were live at once.
    least_live: usize,
    honest: usize,
    kbit_s_up: u64,
}

/// In each row and each column sit `each` liars.
fn abuse_relays((members, each): (usize, usize), abuse: Abuse) -> Result<Figures, Violation> {
    let layout = Layout { parallel: true, ..layout(members, Profile::GEO) };
    let side = (members - layout.vessels).isqrt();
    let (mut fleet, mut crews) = (Fleet::started(layout, 1), Crews::new(200, members * 2, 1));
    fleet.settle(PROMISED)?;
    crews.work(&mut fleet, seconds(10))?;
    let from = status(&fleet, 1).round + 3;
    let seats = |row| (0..each).map(move |it| row * side + (row + it * 3) % side);
    for liar in (0..side).flat_map(seats) {
        let host = &mut fleet.hosts[liar];
        host.corrupt_with(relay_abuser(host.config.clone(), from, abuse));
    }
    let honest = Vec::from_iter((0..members).filter(|&host| fleet.hosts[host].is_honest()));
    let sent =
        |fleet: &Fleet| honest.iter().map(|&it| fleet.hosts[it].traffic().0.bytes).sum::<u64>();
    let (began, before, mut least_live) = (fleet.now(), sent(&fleet), members);
    let span = if members > 64 { 80 } else { 120 };
    for second in 1..=span {
        crews.work(&mut fleet, seconds(1))?;
        let live = honest.iter().filter(|&&it| status(&fleet, it).state == State::Live).count();
        least_live = least_live.min(live);
        if second % 10 == 0 {
            let Status { round, position, peers, .. } = status(&fleet, honest[0]);
            println!(
                "{abuse:?} {second} s: round {round}, position {position}, {peers} peers, {live} live"
            );
        }
    }
    let timed = began + seconds(10)..fleet.now() - seconds(60);
    let proposals = fleet.audit().proposals().filter(|it| timed.contains(&it.proposed_at));
    let wait = proposals.map(|it| it.ordered_at.unwrap_or(fleet.now()) - it.proposed_at);
    let mut waits = Vec::from_iter(wait);
    waits.sort_unstable();
    let figures = Figures {
        proposed: waits.len(),
        late: waits.iter().filter(|&&wait| wait >= seconds(60)).count(),
        median: waits[waits.len() / 2],
        rounds: status(&fleet, honest[0]).round + 3 - from,
        least_live,
        honest: honest.len(),
        kbit_s_up: (sent(&fleet) - before) / 125 / span / honest.len() as u64,
    };
    println!("{abuse:?}: {figures:?}");
    Ok(figures)
}

fn assert_decisions_go_on(fleet: (usize, usize), abuse: Abuse) -> Outcome {
    let figures = abuse_relays(fleet, abuse)?;
    assert!(figures.late == 0 && figures.least_live * 2 > figures.honest, "{figures:?}");
    Ok(())
}

#[test]
fn a_few_liars_that_pad_their_hints_do_not_stop_the_fleet() -> Outcome {
    assert_decisions_go_on((64, 1), Abuse::Padded { names: 1500 })
}

#[test]
fn control_a_few_liars_that_send_as_much_unrelayed_do_not_stop_the_fleet() -> Outcome {
    assert_decisions_go_on((64, 1), Abuse::Unrelayed { names: 1500 })
}

#[test]
fn a_few_liars_that_sign_early_do_not_silence_every_relay() -> Outcome {
    assert_decisions_go_on((64, 1), Abuse::Early { rounds: 24 })
}

#[test]
fn control_a_few_liars_that_sign_only_a_little_early_silence_no_relay() -> Outcome {
    assert_decisions_go_on((64, 1), Abuse::Early { rounds: 4 })
}

#[test]
fn control_a_few_liars_that_sign_nothing_do_not_stop_the_fleet() -> Outcome {
    assert_decisions_go_on((64, 1), Abuse::None)
}

#[test]
fn liars_under_a_third_that_pad_their_hints_do_not_stop_the_fleet() -> Outcome {
    assert_decisions_go_on((64, 3), Abuse::Padded { names: 1500 })
}

/// Their proposal blocks are then just short of the longest parcel that is passed on.
#[test]
fn liars_under_a_third_that_pad_their_hints_only_so_far_do_not_stop_the_fleet() -> Outcome {
    assert_decisions_go_on((64, 3), Abuse::Padded { names: 220 })
}

#[test]
fn control_liars_under_a_third_that_send_as_much_unrelayed_do_not_stop_the_fleet() -> Outcome {
    assert_decisions_go_on((64, 3), Abuse::Unrelayed { names: 1500 })
}

/// What the roll-call messages cost each node grows with the square of the fleet.
#[test]
#[ignore = "it takes a quarter of an hour of one core"]
fn liars_that_pad_the_roll_call_messages_do_not_stop_the_fleet() -> Outcome {
    assert_decisions_go_on((256, 5), Abuse::Wordy)
}

#[test]
#[ignore = "it takes some minutes of one core"]
fn control_as_many_liars_that_say_no_roll_call_message_do_not_stop_the_fleet() -> Outcome {
    assert_decisions_go_on((256, 5), Abuse::None)
}

/// The real transport ends a link on which a message is too long, so each node that the relay feeds
/// would hang up on it.
#[test]
fn two_liars_in_a_line_can_not_make_its_relay_send_too_long_a_message() -> Outcome {
    let mut fleet = Fleet::started(layout(32, Profile::GEO), 1);
    fleet.settle(PROMISED)?;
    let (relay, height) = (2, Height { epoch: 0, round: status(&fleet, 2).round + 5 });
    for liar in [0, 1] {
        let host = &mut fleet.hosts[liar];
        let (peer, config) = (host.member, host.config.clone());
        host.is_captured = true;
        let own = Message::RoundBlocks(round_block(&config, peer, height, 4096));
        for message in [own, padded_proposal_block(&config, peer, height, 4096)] {
            let bytes = codec::encode(&message);
            assert!(bytes.len() < tidewatch_node::MESSAGE_BYTES_MAX);
            let clock = fleet.hosts[relay].clock(fleet.now());
            let node = fleet.hosts[relay].node_mut().unwrap();
            node.step(clock, Input::Received { peer, bytes }, &mut Vec::new());
        }
    }
    fleet.run(seconds(3))
}

// A follower among liars.

/// It keeps its links up, and sends no event and no answer. It may say that rounds go on.
fn claimant(claims_progress: bool) -> Step {
    Box::new(move |node, now, input, out| {
        let everyone = node.latest_roster().voters();
        step_editing(node, (now, input), out, |_, message| match message {
            Message::Summary(summary) if claims_progress => {
                let round = summary.frontier.round + now.uptime.as_secs();
                let frontier = Height { round, ..summary.frontier };
                Some(Message::Summary(Summary { frontier, ..summary }))
            }
            Message::Mesh(mesh) => {
                // Its terms as they are, and a route to everyone.
                type Terms = (Capacity, Option<u8>, bool, bool, (Option<u8>, bool, u64, u64));
                let bytes = codec::encode(&mesh);
                let mut beginnings = (1..bytes.len()).map(|length| &bytes[..length]);
                let terms: Option<Terms> =
                    beginnings.find_map(|it| codec::decode(it).ok()).unwrap();
                let terms = terms.map(|it| (it.0, None::<u8>, true, false, it.4));
                let fields = (terms, Some((&everyone, &everyone, &everyone)), Vec::<()>::new());
                Some(Message::Mesh(codec::decode(&codec::encode(&fields)).unwrap()))
            }
            Message::Summary(_) | Message::Want(_) | Message::Request(_) => Some(message),
            _ => None,
        });
    })
}

/// Its last host is a vessel that follows.
fn with_a_follower(members: usize, seed: u64) -> Result<(Fleet, Crews), Violation> {
    let mut fleet = Fleet::found(layout(members, Profile::GEO), seed);
    let (mut crews, vessel) = (Crews::new(200, 40, seed), members - 1);
    fleet.hosts[vessel].set_capacity(THIN);
    (0..vessel).for_each(|host| fleet.start(host));
    crews.work(&mut fleet, seconds(40))?;
    fleet.start(vessel);
    crews.work(&mut fleet, seconds(60))?;
    assert!(status(&fleet, vessel).host.is_some() && lag(&fleet, vessel) < seconds(60));
    Ok((fleet, crews))
}

/// Half of a follower's neighbours turn, and so many others go dark that its vote is needed.
fn stall_for_want_of_a_follower(claims_progress: bool) -> Result<Option<Duration>, Violation> {
    let (members, vessel) = (28, 27);
    let (mut fleet, _) = with_a_follower(members, 1)?;
    let near = neighbours(&fleet, vessel);
    let liars = &near[..near.len().div_ceil(2)];
    liars.iter().for_each(|&liar| fleet.hosts[liar].corrupt_with(claimant(claims_progress)));
    let dark = (0..vessel).filter(|host| !near.contains(host)).take(9 - liars.len());
    dark.for_each(|host| fleet.hosts[host].crash());
    println!("of the follower's neighbours {near:?}, {liars:?} lie");

    fleet.run(seconds(5))?;
    let (began, id) = (fleet.now(), fleet.lock_out(near[near.len() - 1], "Far").unwrap().unwrap());
    while fleet.now() < began + seconds(600) {
        fleet.run(seconds(1))?;
        if fleet.audit().entry_of(&id).is_some() {
            return Ok(Some(fleet.now() - began));
        }
    }
    let Status { following, voting, .. } = status(&fleet, vessel);
    println!("the vessel is following: {following}, and voting: {voting}");
    Ok(None)
}

#[test]
fn liars_that_only_claim_progress_do_not_keep_a_follower_from_ending_a_stall() -> Outcome {
    let took = stall_for_want_of_a_follower(true)?;
    assert!(took.is_some(), "19 honest members of 28 are up, and nothing is final in ten minutes");
    Ok(())
}

#[test]
fn control_a_follower_ends_a_stall_beside_liars_that_claim_nothing() -> Outcome {
    let took = stall_for_want_of_a_follower(false)?;
    assert!(took.is_some_and(|took| took < PROMISED), "{took:?}");
    println!("{took:?}");
    Ok(())
}

#[test]
fn a_follower_whose_every_neighbour_lies_finds_a_way_out() -> Outcome {
    let (members, vessel) = (28, 27);
    let (mut fleet, mut crews) = with_a_follower(members, 1)?;
    let liars = neighbours(&fleet, vessel);
    assert!(liars.len() * 3 < members);
    liars.iter().for_each(|&liar| fleet.hosts[liar].corrupt_with(claimant(true)));
    crews.work(&mut fleet, seconds(300))?;
    let (behind, near) = (lag(&fleet, vessel), neighbours(&fleet, vessel));
    println!("{behind:.0?} behind; the liars are {liars:?}, and its neighbours {near:?}");
    assert!(behind < PROMISED, "it is {behind:.0?} behind");
    Ok(())
}
