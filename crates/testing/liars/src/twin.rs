//! One key on two nodes, as when a platform is cloned or its key is stolen. Both run the honest
//! code, and each has half of the fleet for neighbours (Bano et al., "Twins").

use std::collections::{BTreeMap, VecDeque};

use tidewatch_fleet::{Hash, MemberId, Now};
use tidewatch_node::{Config, Effect, Input, Node, Recovered, first_record};

use crate::Step;
use crate::stage::side;

pub(crate) fn play(config: &Config, seed: u64) -> Step {
    let config = Config { seed: Hash::of("twin", &seed).0, ..config.clone() };
    let mut twin = None;
    Box::new(move |node, now, input, out| {
        let twin = twin.get_or_insert_with(|| {
            for peer in node.mesh().neighbours().clone().iter().filter(|&peer| is_twins(peer)) {
                node.step(now, Input::Disconnected(peer), out);
                out.push(Effect::HangUp(peer));
            }
            fresh_node(config.clone(), now)
        });
        match input {
            Input::Connected { peer, .. }
            | Input::Disconnected(peer)
            | Input::Received { peer, .. }
            | Input::Measured { peer, .. }
                if is_twins(peer) =>
            {
                step(twin, true, now, input, out);
            }
            Input::Tick | Input::Gauged(_) => {
                step(twin, true, now, input.clone(), out);
                step(node, false, now, input, out);
            }
            _ => step(node, false, now, input, out),
        }
    })
}

fn is_twins(peer: MemberId) -> bool {
    side(peer) == 1
}

/// Keeps each node to its own half. The twin has a disk that forgets at once, and no replica or archive.
fn step(node: &mut Node, is_twin: bool, now: Now, input: Input, out: &mut Vec<Effect>) {
    let (mut inputs, mut effects) = (VecDeque::from([input]), Vec::new());
    while let Some(input) = inputs.pop_front() {
        node.step(now, input, &mut effects);
        for effect in effects.drain(..) {
            match effect {
                Effect::Dial { peer, .. } if is_twins(peer) != is_twin => {
                    inputs.push_back(Input::Disconnected(peer));
                }
                Effect::HangUp(peer) if is_twins(peer) != is_twin => {}
                Effect::Dial { .. } | Effect::HangUp(_) | Effect::Send { .. } => out.push(effect),
                _ if !is_twin => out.push(effect),
                Effect::Flush(ticket) => inputs.push_back(Input::Flushed(ticket)),
                _ => {}
            }
        }
    }
}

/// A node whose disk says that it has signed nothing.
pub(crate) fn fresh_node(config: Config, now: Now) -> Node {
    let records = vec![first_record(&config.genesis, &config.key.public())];
    let recovered = Recovered { records, ..Recovered::default() };
    Node::start(config, recovered, Box::new(BTreeMap::new()), now).expect("the key is a member's").0
}
