//! A relay passes its line on unchecked, and must not be blamed for what a liar put in it.

use std::time::Duration;

use tidewatch_fleet::{Purpose, Timestamp, codec, trial};
use tidewatch_node::wire::{Beats, Carried, Hop, Message};
use tidewatch_node::{Effect, Input};
use tidewatch_order::Beat;
use tidewatch_sim::{Fleet, Layout, PROMISED, Profile, Violation};

/// Its subscribers would take that for its own beat, and distrust it for an hour.
#[test]
fn a_relay_sends_no_line_that_is_only_a_forgery_in_its_own_name() -> Result<(), Violation> {
    let mut fleet = Fleet::started(Layout::new(40, Profile::GEO), 1);
    fleet.settle(PROMISED)?;
    fleet.run(Duration::from_secs(20))?;
    let (now, crypto) = (fleet.now(), fleet.crypto.clone());
    for host in &mut fleet.hosts[..20] {
        let (relay, clock) = (host.member, host.clock(now));
        let node = host.node_mut().unwrap();
        let (grid, height) = (node.mesh().grid(), node.view().at(node.view().frontier() + 1));
        let row = grid.members(grid.lines_of(relay).next().unwrap());
        let liar = row.iter().filter(|&it| it != relay).last().unwrap();
        let beat = Beat { height, time: Timestamp(0), list: None, cargo: [].into() };
        let key = trial::member_key(liar.index());
        let sum = crypto.sign_sum(&key, relay, Purpose::Event, height, beat.hash());
        let forgery = Carried::Beat(Beats::spelt(&sum, &[beat]).unwrap());
        let bytes = codec::encode(&Message::Carried(Hop::Relay, forgery));
        node.step(clock, Input::Received { peer: liar, bytes }, &mut Vec::new());
        host.meddler = Some(Box::new(move |node, now, input, out| {
            node.step(now, input, out);
            for effect in out {
                if let Effect::Send { bytes, .. } = effect
                    && let Ok(Message::Beats(line)) = codec::decode(bytes)
                {
                    assert_ne!(line.signature, sum.signature, "it is passed on");
                }
            }
        }));
    }
    fleet.run(Duration::from_secs(10))
}
