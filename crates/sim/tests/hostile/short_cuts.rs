//! What nobody signs steers gossip, and what is limited only by its count can be of any size. All
//! times are simulated.

use std::collections::BTreeSet;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use tidewatch_fleet::{Hash, Height, MemberId, MemberSet, Purpose, Timestamp, codec, trial};
use tidewatch_liars::Character;
use tidewatch_node::wire::{Bundle, Draft, Message, Note};
use tidewatch_node::{Effect, Input};
use tidewatch_order::{Body, Hint};
use tidewatch_sim::{Crews, Fleet, Layout, PROMISED, Profile, Violation};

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

/// All that a host sends from now on.
fn tap(fleet: &mut Fleet, host: usize) -> Receiver<Message> {
    let (tell, sent) = mpsc::channel();
    fleet.hosts[host].meddler = Some(Box::new(move |node, now, input, out| {
        let before = out.len();
        node.step(now, input, out);
        for effect in &out[before..] {
            if let Effect::Send { bytes, .. } = effect {
                let _ = tell.send(codec::decode(bytes).unwrap());
            }
        }
    }));
    sent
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

/// As if some lie that nobody has thought of had made all of repair useless.
fn without_repair(members: usize, character: Character) -> Outcome {
    let mut fleet = live_fleet(members)?;
    for host in (0..members).filter(|&host| host != LIAR) {
        lose(&mut fleet, host, |message| matches!(message, Message::Want(_)));
    }
    fleet.hosts[LIAR].corrupt(character);
    let longest = longest_round(&mut fleet, MINUTE)?;
    println!("{character} among {members}: a round took {longest:.1?}");
    assert!(longest > Duration::from_secs(4), "the lie never told");
    assert!(longest < Duration::from_secs(20), "a round took {longest:?}");
    Ok(())
}

#[test]
fn the_slow_path_alone_ends_the_halt_of_a_false_mention() -> Outcome {
    without_repair(7, Character::FalseMention)
}

#[test]
fn the_slow_path_alone_ends_the_halt_of_a_fork_with_false_hints() -> Outcome {
    without_repair(7, Character::FalseHint)
}

#[test]
fn a_needed_member_that_gets_no_event_by_any_other_way_keeps_decisions_going() -> Outcome {
    let mut fleet = live_fleet(4)?;
    fleet.hosts[LIAR].crash();
    lose(&mut fleet, 0, |message| matches!(message, Message::Events(_) | Message::Response(_)));
    let id = fleet.lock_out(2, "T042").unwrap().unwrap();
    fleet.run(PROMISED)?;
    assert!(fleet.audit().entry_of(&id).is_some());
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
        matches!(message, Message::WantWhole(..) | Message::Whole(_) | Message::Note(Note::Word(_)))
    };
    let sizes =
        Vec::from_iter(sent.try_iter().filter(is_a_way_out).map(|it| codec::encoded_len(&it)));
    let (count, bytes) = (sizes.len(), sizes.iter().sum::<usize>());
    println!("{count} messages and {bytes} bytes in twenty minutes");
    assert!((1..300).contains(&count) && bytes < 5000, "{count} messages, {bytes} bytes");
    Ok(())
}

/// How many of a liar's words one of its neighbours passes on in two minutes, with so many dark.
fn words_passed_on(members: usize, dark: usize) -> Result<usize, Violation> {
    let mut fleet = live_fleet(members)?;
    fleet.hosts[members - dark..].iter_mut().for_each(|host| host.crash());
    fleet.hosts[LIAR].corrupt(Character::WordFlood);
    let sent = tap(&mut fleet, 0);
    fleet.run(2 * MINUTE)?;
    let serial = |message| match message {
        Message::Note(Note::Word(word)) if word.author.index() == LIAR => Some(word.serial),
        _ => None,
    };
    Ok(sent.try_iter().filter_map(serial).collect::<BTreeSet<_>>().len())
}

#[test]
fn no_word_of_a_roll_call_is_passed_on_while_rounds_go_on() -> Outcome {
    assert_eq!(words_passed_on(16, 0)?, 0);
    Ok(())
}

/// It says 80, of 2.7 kB each.
#[test]
fn in_a_stall_a_liars_words_are_passed_on_only_within_its_share_of_bytes() -> Outcome {
    let passed_on = words_passed_on(64, 40)?;
    assert!((1..50).contains(&passed_on), "{passed_on} were passed on");
    Ok(())
}

/// Twelve liars sign a body each, and a thirteenth says of each that all its parents are unknown branches.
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
    let mut bundle = Bundle { height, ..Bundle::default() };
    for signer in signers {
        let (hash, key) = (Hash::of("test", &signer), trial::member_key(signer));
        let sum =
            fleet.crypto.sign_sum(&key, MemberId(signer as u16), Purpose::Event, height, hash);
        let named = cites.iter().map(|it| (it, Hash::of("test", &(signer, it)))).collect();
        let body = Body { height, time: Timestamp(0), cites: cites.clone(), payload: Vec::new() };
        bundle.sums.push(sum.into_inner());
        bundle.drafts.push(Draft { hash, body, hint: Hint { named, ..Hint::default() } });
    }
    let (now, bytes) = (fleet.hosts[0].clock(fleet.now()), codec::encode(&Message::Events(bundle)));
    let input = Input::Received { peer: MemberId(LIAR as u16), bytes };
    fleet.hosts[0].node_mut().unwrap().step(now, input, &mut Vec::new());
    fleet.run(Duration::from_secs(10))?;
    let wants = sent.try_iter().filter(|message| matches!(message, Message::Want(_)));
    let longest = wants.map(|want| codec::encoded_len(&want)).max().unwrap();
    assert!((1000..5000).contains(&longest), "a want of {longest} bytes");
    Ok(())
}
