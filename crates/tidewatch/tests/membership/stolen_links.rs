//! A thief holds a platform's key and its address, and chooses when to answer the fleet's dials.

use std::process::Command;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tidewatch_fleet::codec;
use tidewatch_node::sync::Want;
use tidewatch_node::wire::{Message, Summary};
use tidewatch_node::{Input, Lane, TICK};
use tidewatch_storage::folder::Folder;
use tidewatch_transport::{Station, Transport};

use crate::support::{Fleet, TIDEWATCH, decide, output_of, until};

const SECRET: &str = "for members only";
/// Past every timeout of a dial or a link.
const LONG_AFTER: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq)]
enum Moment {
    /// The key may still link then, so only links that last are counted.
    Ordered,
    Certified,
}

/// The stewards replace the key of p004 as stolen, and `pause` after that `moment` the thief begins to answer.
/// Gives the members that speak to it of anything but successions, and whether it hears a later lockout.
fn thief_answers_after(moment: Moment, pause: Duration) -> (Vec<u16>, bool) {
    let mut fleet = Fleet::live(4);
    let dir = fleet.dir.path().to_owned();
    let run = |line: &str| {
        output_of(Command::new(TIDEWATCH).current_dir(&dir).args(line.split_whitespace()))
    };
    fleet.stop(3);
    let folder = Folder::new(fleet.folder(3));
    let (config, genesis) = (folder.config().unwrap(), folder.genesis().unwrap());
    let (key, roster) = (&folder.key().unwrap(), genesis.roster());
    let (plan, caps) = (config.peer.into(), config.caps());
    let station = Station { plan, answers: true, fleet: genesis.fleet(), key, caps };
    let mut thief = Transport::bind(&station, Default::default()).unwrap();

    run("new key --dir p004");
    run("motion draft m --fleet . --node p001 rotate p004 p004/next.key.pub --stolen");
    run("motion approve m --key stewards/steward1.key --genesis genesis.json");
    run("motion approve m --key stewards/steward2.key --genesis genesis.json");
    run("motion propose m --fleet . --node p001");
    for node in 0..3 {
        let folder = Folder::new(fleet.folder(node));
        until("the new roster", || match moment {
            Moment::Ordered => fleet.client(node).get::<Value>("/v1/status").unwrap()["epoch"] == 1,
            Moment::Certified => folder.successions().unwrap().len() == 1,
        });
    }
    sleep(pause);

    let node = fleet.client(0);
    let later = thread::spawn(move || {
        sleep(LONG_AFTER);
        decide(&node, json!({"kind": "lockout", "turbine": "T1", "reason": SECRET}));
        sleep(Duration::from_secs(5));
    });
    let (mut linked, mut has_heard) = (Vec::new(), false);
    while !later.is_finished() {
        let now = Instant::now();
        for input in thief.receive(now, |key| roster.by_key(key)) {
            if let (Input::Disconnected(peer), Moment::Ordered) = (&input, moment) {
                linked.retain(|it| *it != peer.0);
            }
            // It passes for a neighbour by saying back what it is told.
            let Input::Received { peer, bytes } = input else { continue };
            has_heard |= bytes.windows(SECRET.len()).any(|it| it == SECRET.as_bytes());
            let said = codec::decode(&bytes);
            if !said.as_ref().is_ok_and(is_of_successions) && !linked.contains(&peer.0) {
                linked.push(peer.0);
            }
            let echo = match said {
                Ok(mesh @ Message::Mesh(_)) => mesh,
                Ok(Message::Summary(it)) => Message::Summary(Summary { lines: [true; 2], ..it }),
                _ => continue,
            };
            thief.send(now, peer, Lane::Control, codec::encode(&echo));
        }
        thief.transmit(now);
        sleep(TICK);
    }
    later.join().unwrap();
    (linked, has_heard)
}

fn is_of_successions(message: &Message) -> bool {
    matches!(message, Message::Request(wants) if matches!(wants[..], [Want::Successions(_)]))
}

#[test]
fn a_stolen_key_keeps_no_link_that_it_got_between_the_order_and_the_certificate() {
    assert_eq!(thief_answers_after(Moment::Ordered, Duration::ZERO), (vec![], false));
}

#[test]
fn a_stolen_key_gets_no_link_by_answering_a_dial_that_began_before_it_was_replaced() {
    assert_eq!(
        thief_answers_after(Moment::Certified, Duration::ZERO),
        (vec![], false),
        "its links, and if it heard"
    );
}

#[test]
fn a_stolen_key_gets_no_link_by_answering_later_dials() {
    assert_eq!(thief_answers_after(Moment::Certified, Duration::from_secs(12)), (vec![], false));
}
