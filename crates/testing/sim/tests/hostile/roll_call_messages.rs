//! Liars against the roll-call messages. All times are simulated.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use tidewatch_fleet::{
    Hash, Height, MEMBERS_MAX, MemberId, MemberSet, Purpose, Signature, codec, trial,
};
use tidewatch_node::sync::Want;
use tidewatch_node::wire::{Answer, Call, Crowd, Message, Note, NoteId, RollCallMessage};
use tidewatch_node::{Effect, Input};
use tidewatch_sim::{Crews, Fleet, Layout, PROMISED, Profile, Violation};

const LIAR: usize = 1;
const SECOND: Duration = Duration::from_secs(1);

/// The roll-call messages that reach a host. With `is_deaf` its node gets neither those nor any
/// event.
fn overhear(fleet: &mut Fleet, host: usize, is_deaf: bool) -> Receiver<Arc<RollCallMessage>> {
    let (tell, heard) = mpsc::channel();
    fleet.hosts[host].meddler = Some(Box::new(move |node, now, input, out| {
        if let Input::Received { bytes, .. } = &input {
            let message = codec::decode(bytes).unwrap();
            if let Message::Note(Note::RollCallMessage(roll_call_message)) = &message {
                let _ = tell.send(roll_call_message.clone());
            }
            use Message::{Events, Parcel, Round, RoundBlocks};
            if is_deaf
                && matches!(
                    message,
                    Message::Note(_) | RoundBlocks(_) | Parcel(_) | Events(_) | Round(_)
                )
            {
                return;
            }
        }
        node.step(now, input, out);
    }));
    heard
}

fn hand_over(fleet: &mut Fleet, host: usize, roll_call_message: &Arc<RollCallMessage>) {
    let (now, peer) = (fleet.hosts[host].clock(fleet.now()), fleet.hosts[LIAR].member);
    let bytes = codec::encode(&Message::Note(Note::RollCallMessage(roll_call_message.clone())));
    let input = Input::Received { peer, bytes };
    fleet.hosts[host].node_mut().unwrap().step(now, input, &mut Vec::new());
}

/// It claims the lowest floor, and answers so many crowds that do not exist.
fn liars_call(fleet: &Fleet, serial: u32, crowds: usize) -> Arc<RollCallMessage> {
    let callers = (64..MEMBERS_MAX as u16).step_by(2).map(MemberId).collect();
    let mut roll_call_message = RollCallMessage {
        author: fleet.hosts[LIAR].member,
        serial,
        call: Some(Call { tag: [1; 4], is_repeat: true, heard: MemberSet::new() }),
        floor: Height::default(),
        answers: Vec::new(),
        crowds: vec![Crowd { callers, tags: Hash::ZERO, rounds: [0; _] }; crowds],
        attestation: None,
        signature: Signature([0; 64]),
    };
    roll_call_message.signature =
        fleet.crypto.sign(&trial::member_key(LIAR), Purpose::Notice, roll_call_message.digest());
    Arc::new(roll_call_message)
}

/// The roll-call messages that a host has asked for and been sent. Those that are pushed to it are
/// lost.
fn fetched_by(fleet: &mut Fleet, host: usize) -> Receiver<Arc<RollCallMessage>> {
    let ((tell, fetched), mut asked) = (mpsc::channel(), BTreeSet::new());
    fleet.hosts[host].meddler = Some(Box::new(move |node, now, input, out| {
        if let Input::Received { peer, bytes } = &input
            && let Ok(Message::Note(Note::RollCallMessage(roll_call_message))) =
                codec::decode(bytes)
        {
            if !asked.contains(&(
                *peer,
                Want::Note(NoteId::RollCallMessage(
                    roll_call_message.author,
                    roll_call_message.serial,
                )),
            )) {
                return;
            }
            let _ = tell.send(roll_call_message);
        }
        let before = out.len();
        node.step(now, input, out);
        for effect in &out[before..] {
            if let Effect::Send { peer, bytes, .. } = effect
                && let Ok(Message::Request(wants)) = codec::decode(bytes)
            {
                asked.extend(wants.into_iter().map(|want| (*peer, want)));
            }
        }
    }));
    fetched
}

/// While a needed member is down, a liar calls, and keeps the answers.
#[test]
fn old_answers_replayed_to_a_member_that_has_started_again_do_not_keep_out_the_new_ones()
-> Result<(), Violation> {
    let (mut fleet, back) = (Fleet::started(Layout::new(4, Profile::GEO), 1), 3);
    fleet.settle(PROMISED)?;
    fleet.hosts[LIAR].is_captured = true;
    let heard = overhear(&mut fleet, LIAR, true);
    fleet.run(20 * SECOND)?;
    fleet.hosts[back].crash();
    for serial in 0..150 {
        let call = liars_call(&fleet, serial, 0);
        hand_over(&mut fleet, 0, &call);
        fleet.run(4 * SECOND)?;
    }
    let hoard = Vec::from_iter(
        heard.try_iter().filter(|roll_call_message| roll_call_message.author.index() == 0),
    );
    assert!(hoard.len() > 100, "{}", hoard.len());

    fleet.start(back);
    let (id, until) = (fleet.lock_out(2, "T042").unwrap().unwrap(), fleet.now() + PROMISED);
    while fleet.audit().entry_of(&id).is_none() {
        assert!(fleet.now() < until, "the fleet is still stalled");
        for host in [0, back] {
            hoard
                .iter()
                .for_each(|roll_call_message| hand_over(&mut fleet, host, roll_call_message));
        }
        fleet.run(SECOND / 50)?;
    }
    Ok(())
}

/// In a stall, a liar gives each of its other neighbours roll-call messages of its own, which they
/// offer on.
#[test]
fn a_liar_that_claims_an_old_floor_has_its_roll_call_messages_fetched_only_at_its_share_of_the_rate()
-> Result<(), Violation> {
    let mut fleet = Fleet::started(Layout::new(64, Profile::GEO), 1);
    fleet.settle(PROMISED)?;
    Crews::new(200, 40, 1).work(&mut fleet, 70 * SECOND)?;
    fleet.hosts[LIAR].is_captured = true;
    fleet.hosts[12..].iter_mut().for_each(|host| host.crash());
    fleet.run(60 * SECOND)?;
    let (heard, mut serial) = (overhear(&mut fleet, 0, false), 0);
    for _ in 0..60 {
        for host in 2..12 {
            serial += 1;
            let call = liars_call(&fleet, serial, 4);
            hand_over(&mut fleet, host, &call);
        }
        fleet.run(5 * SECOND)?;
    }
    let roll_call_messages =
        heard.try_iter().filter(|roll_call_message| roll_call_message.author.index() == LIAR);
    let roll_call_messages = BTreeSet::from_iter(roll_call_messages.map(|roll_call_message| {
        (roll_call_message.serial, codec::encoded_len(&*roll_call_message))
    }));
    let (bytes, share) =
        (roll_call_messages.iter().map(|it| it.1).sum::<usize>(), 300 * 32 * 1024 / 64);
    println!("{bytes} bytes for a share of {share}");
    assert!((share / 2..share * 2).contains(&bytes), "{bytes} bytes for a share of {share}");
    Ok(())
}

/// The hoard stands for what a member said an hour before, when the whole fleet was calling.
#[test]
fn old_roll_call_messages_that_are_replayed_do_not_keep_the_new_ones_from_being_fetched()
-> Result<(), Violation> {
    let (mut fleet, author) = (Fleet::started(Layout::new(64, Profile::GEO), 1), 2);
    fleet.settle(PROMISED)?;
    fleet.hosts[LIAR].is_captured = true;
    fleet.hosts[12..].iter_mut().for_each(|host| host.crash());
    fleet.run(60 * SECOND)?;
    let fetched = fetched_by(&mut fleet, 0);
    let fetched_answer = |fleet: &mut Fleet, serial| {
        let call = liars_call(fleet, serial, 0);
        hand_over(fleet, author, &call);
        fleet.run(15 * SECOND).map(|()| fetched.try_iter().find(|it| it.author.index() == author))
    };
    let said = fetched_answer(&mut fleet, 0)?.expect("no replay yet");

    let answer = |caller| Answer { caller: MemberId(caller), tag: [0; 4], rounds: [20; _] };
    for earlier in 0..64 {
        let serial = said.serial.wrapping_sub(72_000 + earlier * 80);
        let mut roll_call_message = RollCallMessage {
            serial,
            answers: (0..64).map(answer).collect(),
            ..RollCallMessage::clone(&said)
        };
        roll_call_message.signature = fleet.crypto.sign(
            &trial::member_key(author),
            Purpose::Notice,
            roll_call_message.digest(),
        );
        hand_over(&mut fleet, 0, &Arc::new(roll_call_message));
    }
    assert!(fetched_answer(&mut fleet, 1)?.is_some(), "the new word was not fetched");
    Ok(())
}
