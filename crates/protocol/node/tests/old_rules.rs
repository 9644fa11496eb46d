//! A node whose ledger is still of rules 5, and the log that such a node left.

use std::collections::{BTreeMap, VecDeque};

use tidewatch_fleet::{Crypto, Genesis, Height, Now, RULES, Rules, Timestamp, codec, trial};
use tidewatch_ledger::{Decision, Request};
use tidewatch_node::{
    Config, Effect, Input, Node, Record, Recovered, StartError, State, TICK, format8,
};

/// It is a quorum by itself. Its log is the opening and `records`, in format 8.
fn lone_node(rules: Rules, records: &[Vec<u8>]) -> Result<(Node, Now), StartError> {
    let (genesis, key) = (Genesis { rules, ..trial::genesis(&[1]) }, trial::member_key(0));
    let opening = codec::encode(&(0u8, genesis.fleet(), key.public()));
    let records = [&[opening], records].concat();
    let records = records.iter().map(|it| format8::record(it).unwrap()).collect();
    let now = Now { wall: genesis.founded.max(Timestamp(1 << 40)), ..Now::default() };
    let config = Config {
        rules: RULES,
        crypto: Crypto::new(genesis.fleet()),
        genesis,
        successions: Vec::new(),
        key,
        tuning: Default::default(),
        seed: [0; 32],
    };
    let disk = Recovered { records, ..Recovered::default() };
    Ok((Node::start(config, disk, Box::new(BTreeMap::new()), now)?.0, now))
}

/// Asks for a lockout, and runs for a minute. Gives whether it ever voted or was live, and its position.
fn try_to_decide((mut node, mut now): (Node, Now)) -> (bool, u64) {
    let (out, mut has_voted) = (&mut Vec::new(), false);
    let request = Request::by("ada", Decision::Lockout { turbine: "T042".into() });
    let _ = node.propose(now, request, None, out);
    while now.uptime.as_secs() < 60 {
        now = Now { uptime: now.uptime + TICK, wall: now.wall.after(TICK) };
        let mut inputs = VecDeque::from([Input::Tick]);
        while let Some(input) = inputs.pop_front() {
            node.step(now, input, out);
            inputs.extend(out.drain(..).filter_map(|effect| match effect {
                Effect::Flush(ticket) => Some(Input::Flushed(ticket)),
                _ => None,
            }));
        }
        has_voted |= node.status(now).voting || node.state(now) == State::Live;
    }
    (has_voted, node.ledger().position())
}

#[test]
fn nothing_is_signed_or_judged_in_an_epoch_of_rules_5() {
    assert_eq!(try_to_decide(lone_node(RULES, &[]).unwrap()), (true, 1));
    assert_eq!(try_to_decide(lone_node(5, &[]).unwrap()), (false, 0));
}

#[test]
fn a_disk_that_was_suspect_in_format_8_still_is() {
    let fence = |suspect: bool| codec::encode(&(2u8, Height { epoch: 0, round: 0 }, suspect));
    let read = codec::decode(&format8::record(&fence(true)).unwrap());
    assert!(matches!(read, Ok(Record::Fences { is_suspect: true, .. })));
    assert!(try_to_decide(lone_node(RULES, &[fence(false)]).unwrap()).0);
    assert!(!try_to_decide(lone_node(RULES, &[fence(true)]).unwrap()).0);
}

#[test]
fn a_node_that_had_diverged_in_format_8_does_not_start() {
    let diverged = codec::encode(&(7u8, 812u64));
    assert!(matches!(lone_node(5, &[diverged]), Err(StartError::Diverged(812))));
}

#[test]
fn old_events_are_left_out_but_a_record_that_can_not_be_read_is_damage() {
    assert_eq!(format8::record(&[3, 0xff, 0xff]), Some(Vec::new()));
    for damaged in [&[][..], &[1, 0xff], &[2], &[5, 0], &[8], &[9]] {
        assert_eq!(format8::record(damaged), None);
    }
}
