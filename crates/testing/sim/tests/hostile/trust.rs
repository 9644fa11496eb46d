//! A relay passes its line on unchecked, and must not be blamed for what a liar put in it.

use std::time::Duration;

use tidewatch_fleet::{Purpose, Timestamp, codec, trial};
use tidewatch_node::wire::{Carried, Hop, Message, RoundBlocks};
use tidewatch_node::{Effect, Input};
use tidewatch_order::RoundBlock;
use tidewatch_sim::{Fleet, Layout, PROMISED, Profile, Violation};

/// Its subscribers would take that for its own round block, and distrust it for an hour.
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
        let round_block =
            RoundBlock { height, time: Timestamp(0), list: None, payload_blocks: [].into() };
        let key = trial::member_key(liar.index());
        let aggregate =
            crypto.sign_aggregate(&key, relay, Purpose::Event, height, round_block.hash());
        let forgery = Carried::RoundBlock(RoundBlocks::spelt(&aggregate, &[round_block]).unwrap());
        let bytes = codec::encode(&Message::Carried(Hop::Relay, forgery));
        node.step(clock, Input::Received { peer: liar, bytes }, &mut Vec::new());
        host.meddler = Some(Box::new(move |node, now, input, out| {
            node.step(now, input, out);
            for effect in out {
                if let Effect::Send { bytes, .. } = effect
                    && let Ok(Message::RoundBlocks(line)) = codec::decode(bytes)
                {
                    assert_ne!(line.signature, aggregate.signature, "it is passed on");
                }
            }
        }));
    }
    fleet.run(Duration::from_secs(10))
}
