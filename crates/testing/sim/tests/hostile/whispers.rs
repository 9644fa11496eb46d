//! A liar gives each node other proposals, so that a candidate which mentions what it holds can be read by
//! nobody. All times are simulated.

use std::time::Duration;

use tidewatch_fleet::{IncarnationId, codec, trial};
use tidewatch_ledger::{Decision, Origin, Proposal, Request};
use tidewatch_node::wire::{Message, Note};
use tidewatch_node::{Effect, Lane};

use crate::listers::busy_fleet;

const LIAR: usize = 7;

#[test]
fn a_liar_that_gives_each_node_five_other_proposals_a_second_costs_only_seconds() {
    let (mut fleet, mut crews) = busy_fleet(25).unwrap();
    let (crypto, key) = (fleet.crypto.clone(), trial::member_key(LIAR));
    let (mut sequence, mut next_at) = (0, Duration::ZERO);
    fleet.hosts[LIAR].is_captured = true;
    fleet.hosts[LIAR].meddler = Some(Box::new(move |node, now, input, out| {
        node.step(now, input, out);
        if now.uptime < next_at {
            return;
        }
        next_at = now.uptime + Duration::from_millis(200);
        for peer in node.mesh().neighbours().iter() {
            sequence += 1;
            let origin = Origin { author: node.me(), start: IncarnationId(0), sequence };
            let request = Request::by("liar", Decision::Lockout { turbine: "whispered".into() });
            let proposal = Proposal::sign(&crypto, &key, origin, now.wall, request);
            let bytes = codec::encode(&Message::Note(Note::Proposal((&proposal).into())));
            out.push(Effect::Send { peer, lane: Lane::Express, bytes });
        }
    }));
    let began = fleet.now();
    crews.work(&mut fleet, Duration::from_secs(45)).unwrap();
    let timed = fleet.audit().proposals().filter(|it| it.proposed_at >= began);
    let wait = timed.map(|it| it.ordered_at.unwrap_or(fleet.now()) - it.proposed_at).max().unwrap();
    println!("{wait:.1?} at most");
    assert!(wait < Duration::from_secs(10), "a lockout has waited {wait:?}");
}
