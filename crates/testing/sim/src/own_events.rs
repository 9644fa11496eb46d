//! Finds a node's own events in what it sends, so that the audit can see it sign twice.

use tidewatch_fleet::{Aggregate, Claim, Hash, Height, Purpose, codec};
use tidewatch_liars::read_round_blocks;
use tidewatch_node::Node;
use tidewatch_node::wire::Message;
use tidewatch_order::Claimed;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct OwnEvent {
    /// In the plural.
    pub kind: &'static str,
    pub height: Height,
    pub hash: Hash,
}

pub(crate) fn own_events(node: &Node, message: &[u8]) -> Vec<OwnEvent> {
    let round_blocks = |aggregate: &Aggregate| {
        let round_block = |hash| OwnEvent { kind: "round blocks", height: aggregate.height, hash };
        Vec::from_iter(aggregate.contents_of(node.me()).map(round_block))
    };
    let solo = |Claim { purpose, author, place: (epoch, round), content }| {
        let kind = match purpose {
            Purpose::List => "lists",
            Purpose::ProposalBlock => "proposal blocks",
            _ => "candidate blocks",
        };
        (author == node.me()).then_some(OwnEvent {
            kind,
            height: Height { epoch, round },
            hash: content,
        })
    };
    match codec::decode(message) {
        Ok(Message::RoundBlocks(pushed)) => {
            // A round block that cites a forker may not be readable, but two round blocks have two
            // signatures.
            let signature = pushed.is_only_by(node.me()).then(|| OwnEvent {
                kind: "signatures on round blocks",
                height: pushed.height,
                hash: Hash::of_bytes(&pushed.signature.0),
            });
            let read = pushed
                .signers()
                .contains(node.me())
                .then(|| read_round_blocks(node.view(), &pushed));
            read.flatten()
                .iter()
                .flat_map(|(aggregate, _)| round_blocks(aggregate))
                .chain(signature)
                .collect()
        }
        Ok(Message::Parcel(parcel)) => Vec::from_iter(solo(parcel.header().claim)),
        Ok(Message::Events(events) | Message::Round(events)) => {
            let lists = events.lists.iter().map(|(list, _)| list.event.claim());
            let claims = lists.chain(
                events.payload_blocks.iter().map(|payload_block| payload_block.event.claim()),
            );
            events.aggregates.iter().flat_map(round_blocks).chain(claims.filter_map(solo)).collect()
        }
        _ => Vec::new(),
    }
}
