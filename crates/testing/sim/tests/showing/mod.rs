//! Signs events by hand, and shows them to a node as a neighbour would.

use tidewatch_fleet::{Crypto, Hash, Height, MemberId, MemberSet, Now, Purpose, codec, trial};
use tidewatch_node::wire::{Message, Parcel, RoundBlocks, Solo, Wanted};
use tidewatch_node::{Effect, Events, Input, Node, Payload};
use tidewatch_order::{Checked, List, Parents, RoundBlock};

pub fn round_block_by(crypto: &Crypto, author: MemberId, round_block: RoundBlock) -> Events {
    let (key, height) = (trial::member_key(author.index()), round_block.height);
    let aggregate = crypto.sign_aggregate(&key, author, Purpose::Event, height, round_block.hash());
    Events {
        aggregates: vec![aggregate.into_inner()],
        round_blocks: vec![round_block],
        ..Events::at(height)
    }
}

/// Adds a list that names the one round block in `events`, and those of `others` that this node
/// holds.
pub fn list_by(
    crypto: &Crypto,
    author: MemberId,
    (node, others): (&Node, &[MemberId]),
    events: &mut Events,
) -> Checked<List<Payload>> {
    let height = events.height;
    let mut parents = std::collections::BTreeMap::<Hash, MemberSet>::from_iter(
        events.aggregates[0].parts.clone(),
    );
    for &other in others {
        parents.entry(round_block_of(node, height, other).hash()).or_default().insert(other);
    }
    let parents = Parents(parents.into_iter().collect());
    let (members, digest) = (parents.members().unwrap(), parents.digest());
    let list = List { height, author, members, digest, load: Payload::default() };
    let list = Checked::sign(list, crypto, &trial::member_key(author.index()));
    events.lists.push((list.signed().clone(), Some(parents)));
    list
}

pub fn round_block_of(node: &Node, height: Height, author: MemberId) -> RoundBlock {
    node.view()
        .round_blocks(height.round)
        .find(|(.., signers)| signers.contains(author))
        .unwrap()
        .1
        .clone()
}

pub fn tell(
    node: &mut Node,
    (now, peer): (Now, MemberId),
    message: &Message,
    out: &mut Vec<Effect>,
) {
    node.step(now, Input::Received { peer, bytes: codec::encode(message) }, out);
}

pub fn push(node: &mut Node, from: (Now, MemberId), events: &Events, out: &mut Vec<Effect>) {
    for aggregate in &events.aggregates {
        tell(
            node,
            from,
            &Message::RoundBlocks(RoundBlocks::spelt(aggregate, &events.round_blocks).unwrap()),
            out,
        );
    }
    for (list, _) in &events.lists {
        tell(node, from, &Message::Parcel(Parcel::whole(Solo::List(list.clone())).into()), out);
    }
}

/// Answers each want of their round that the node has put in `out`.
pub fn answer(node: &mut Node, now: Now, events: &Events, out: &mut Vec<Effect>) {
    let asked = |effect: &Effect| match effect {
        Effect::Send { peer, bytes, .. } => match codec::decode(bytes) {
            Ok(Message::Want(it)) if it.height == events.height => Some((*peer, it.wanted)),
            _ => None,
        },
        _ => None,
    };
    for (peer, wanted) in Vec::from_iter(out.iter().filter_map(asked)) {
        let mut answer = events.clone();
        answer.lists.retain(|_| !matches!(wanted, Wanted::RoundBlocks(_)));
        tell(node, (now, peer), &Message::Events(answer), out);
    }
}
