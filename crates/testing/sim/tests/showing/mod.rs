//! Signs events by hand, and shows them to a node as a neighbour would.

use tidewatch_fleet::{Crypto, Hash, Height, MemberId, MemberSet, Now, Purpose, codec, trial};
use tidewatch_node::wire::{Beats, Message, Parcel, Solo, Wanted};
use tidewatch_node::{Effect, Events, Input, Node, Payload};
use tidewatch_order::{Beat, Checked, List, Parents};

pub fn beat_by(crypto: &Crypto, author: MemberId, beat: Beat) -> Events {
    let (key, height) = (trial::member_key(author.index()), beat.height);
    let sum = crypto.sign_sum(&key, author, Purpose::Event, height, beat.hash());
    Events { sums: vec![sum.into_inner()], beats: vec![beat], ..Events::at(height) }
}

/// Adds a list that names the one beat in `events`, and those of `others` that this node holds.
pub fn list_by(
    crypto: &Crypto,
    author: MemberId,
    (node, others): (&Node, &[MemberId]),
    events: &mut Events,
) -> Checked<List<Payload>> {
    let height = events.height;
    let mut parents =
        std::collections::BTreeMap::<Hash, MemberSet>::from_iter(events.sums[0].parts.clone());
    for &other in others {
        parents.entry(beat_of(node, height, other).hash()).or_default().insert(other);
    }
    let parents = Parents(parents.into_iter().collect());
    let (members, digest) = (parents.members().unwrap(), parents.digest());
    let list = List { height, author, members, digest, load: Payload::default() };
    let list = Checked::sign(list, crypto, &trial::member_key(author.index()));
    events.lists.push((list.signed().clone(), Some(parents)));
    list
}

pub fn beat_of(node: &Node, height: Height, author: MemberId) -> Beat {
    node.view()
        .beats(height.round)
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
    for sum in &events.sums {
        tell(node, from, &Message::Beats(Beats::spelt(sum, &events.beats).unwrap()), out);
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
        answer.lists.retain(|_| !matches!(wanted, Wanted::Beats(_)));
        tell(node, (now, peer), &Message::Events(answer), out);
    }
}
