//! What a member sends over a link.

use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Aggregate, MemberId, MemberSet, Purpose, Timestamp, codec, trial};
use tidewatch_node::archive::{Excerpt, Packed, Stretch};
use tidewatch_node::sync::{Answer, BOOTSTRAP, Want};
use tidewatch_node::wire::{
    EvidenceItem, FloodedNonce, FreshnessNonce, Mark, Message, Note, RoundBlocks, Solo, Unrouted,
};
use tidewatch_node::{Effect, Input, Payload, Recovered};
use tidewatch_observed::history::Query;
use tidewatch_observed::state::delta::Delta;
use tidewatch_observed::state::patch::Patch;
use tidewatch_observed::{Message as Observed, Question, Reply, Span};
use tidewatch_order::{List, PayloadBlock, RoundBlock, Signed};

use crate::rehearsal::{BLANK, LIAR, REHEARSAL, clock, liars_proposal};
use crate::{join, snapshots, split};

/// Between two of the fuzzer's messages, so that a few of them outlast the node's timers.
const GAP: Duration = Duration::from_millis(700);
const MESSAGES_MAX: usize = 24;
/// These start a frame whose entries are as yet unpacked. Few changes to packed ones would inflate.
const EXCERPT: u8 = 0xff;
const STRETCH: u8 = 0xfe;
/// And this, one that is yet to be put in an envelope, whose length few changes would fit.
const OBSERVED: u8 = 0xfd;

/// The liar sends these to a node, both as a neighbour and as a bootstrap peer. The node then hears its
/// honest neighbours, and must agree with them. The first byte says whether its disk is empty.
pub fn run(input: &[u8]) {
    if let Some((&disk, frames)) = input.split_first() {
        entries_ordered_after(disk, frames);
    }
}

fn entries_ordered_after(disk: u8, frames: &[u8]) -> usize {
    let rehearsal = &*REHEARSAL;
    let mut node = match disk.is_multiple_of(2) {
        true => rehearsal.host(0, rehearsal.disk.clone(), rehearsal.observed.clone()),
        false => rehearsal.host(0, Recovered::default(), Vec::new()),
    };
    let (mut now, mut out) = (Duration::ZERO, Vec::new());
    for peer in [MemberId(1), MemberId(2), LIAR] {
        node.step(
            clock(now),
            Input::Connected { peer, dialed: true, path: Default::default() },
            &mut out,
        );
        node.step(clock(now), Input::Received { peer, bytes: rehearsal.hello.clone() }, &mut out);
    }
    for bytes in split(frames).take(MESSAGES_MAX) {
        if let Ok(message) = codec::decode::<Message>(bytes) {
            assert_eq!(codec::decode(&codec::encode(&message)), Ok(message));
        }
        let bytes = packed(bytes).or_else(|| sealed(bytes)).unwrap_or_else(|| bytes.into());
        node.step(clock(now), Input::Received { peer: LIAR, bytes: bytes.clone() }, &mut out);
        let stranger = tidewatch_fleet::PublicKey([7; 32]);
        node.step(clock(now), Input::Unrecognised(stranger, Default::default()), &mut out);
        node.step(
            clock(now),
            Input::Connected { peer: BOOTSTRAP, dialed: true, path: Default::default() },
            &mut out,
        );
        node.step(clock(now), Input::Tick, &mut out);
        node.step(clock(now), Input::Received { peer: BOOTSTRAP, bytes }, &mut out);
        now += GAP;
    }
    for peer in [MemberId(1), MemberId(2)] {
        node.step(
            clock(now),
            Input::Connected { peer, dialed: true, path: Default::default() },
            &mut out,
        );
        node.step(clock(now), Input::Received { peer, bytes: rehearsal.hello.clone() }, &mut out);
    }
    for bytes in rehearsal.sequel.iter().cloned() {
        node.step(clock(now), Input::Received { peer: MemberId(1), bytes }, &mut out);
    }
    (0..3).for_each(|_| node.step(clock(now), Input::Tick, &mut out));
    let mut ordered = 0;
    for effect in out {
        match effect {
            Effect::Stop(why) => panic!("a liar stopped the node: {why}"),
            Effect::Ordered(entry) => {
                assert!(rehearsal.order.contains(&entry), "{entry:?}");
                ordered += 1;
            }
            _ => {}
        }
    }
    ordered
}

fn packed(frame: &[u8]) -> Option<Vec<u8>> {
    let message = match frame {
        [EXCERPT, rest @ ..] => {
            let (want, excerpt): (Want, Excerpt) = codec::decode(rest).ok()?;
            Message::Answer(want, Answer::Entries(Packed::of(&excerpt)))
        }
        [STRETCH, rest @ ..] => {
            let (want, stretch): (Want, Stretch) = codec::decode(rest).ok()?;
            Message::Answer(want, Answer::Entries(Packed::of(&stretch)))
        }
        _ => return None,
    };
    Some(codec::encode(&message))
}

fn sealed(frame: &[u8]) -> Option<Vec<u8>> {
    let message: Observed = codec::decode(frame.strip_prefix(&[OBSERVED])?).ok()?;
    Some(codec::encode(&Message::Observed((&message).into())))
}

/// The liar tells of a snapshot, and answers with it when it is asked. It says it all thrice,
/// since the node asks in its own time.
fn offers() -> Vec<Vec<u8>> {
    let (_, snapshot) = snapshots::stream(1).pop().expect("it has runs");
    let marks = vec![snapshot.mark()];
    let deltas = Patch::to(&snapshot, None).map(Delta::from).into_iter().collect();
    let pages: Vec<_> = snapshot.contribution().pages().map(|page| page.bytes()).collect();
    let (positions, bytes) = ((0..pages.len() as u32).collect(), pages.concat());
    let content = snapshot.seal.content;
    let span = Span { author: LIAR, content, pages: positions, skip: 0, bytes: bytes.len() as u32 };
    let answers = [
        vec![Reply::Deltas((LIAR, marks.clone()), deltas)],
        vec![Reply::Manifest(marks.clone(), snapshot.manifest().into()), Reply::Pages(span, bytes)],
    ];
    let news = Observed::Push { deltas: Vec::new(), news: vec![(LIAR, marks)] };
    let cursors = vec![(MemberId(0), Vec::new()), (LIAR, vec![snapshot.footing()])];
    let subscription = Observed::Subscribe { cancel: MemberSet::from_iter([MemberId(1)]), cursors };
    let talk = |replies: Vec<Reply>| {
        let talk = [subscription.clone(), news.clone()]
            .into_iter()
            .chain(replies.into_iter().map(Observed::Reply));
        let frames: Vec<_> = talk.map(|message| codec::encode(&(OBSERVED, message))).collect();
        [vec![0], join(&[&frames[..]; 3].concat())].concat()
    };
    answers.map(talk).into()
}

/// About the node's own history, and about that of an author whose feed it would pass them to.
fn questions() -> Vec<u8> {
    let (key, from, to) = ("fleet/0".to_owned(), Timestamp(0), Timestamp(u64::MAX));
    let query = Query {
        key,
        author: None,
        from,
        to,
        after: None,
        through: None,
        is_prefix: false,
        begun: Vec::new(),
    };
    let ask = |author: MemberId| {
        let question =
            Question { id: author.0.into(), author, query: query.clone(), bookmark: None };
        codec::encode(&(OBSERVED, Observed::Question(question)))
    };
    [vec![0], join(&[MemberId(0), MemberId(1), LIAR].map(ask))].concat()
}

/// The rehearsal is linked all to all, and sends none of these.
fn unrouted() -> Vec<u8> {
    let mark =
        Mark { author: LIAR, is_remote: true, is_routine: false, nonce: FreshnessNonce([7; 12]) };
    let (height, signature) = (Default::default(), tidewatch_fleet::Signature([0; 64]));
    let round_block =
        RoundBlock { height, time: Timestamp(0), list: None, payload_blocks: [].into() };
    let mut passed = tidewatch_node::Events::at(height);
    (passed.aggregates, passed.round_blocks) =
        (vec![liars_aggregate(&round_block)], vec![round_block]);
    let flooded_nonces = Unrouted::FloodedNonces(vec![FloodedNonce { mark, height, signature }]);
    let all = [Unrouted::Unfed, Unrouted::Passed(passed), flooded_nonces];
    [vec![0], join(&all.map(|it| codec::encode(&Message::Unrouted(it))))].concat()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let rehearsal = &*REHEARSAL;
    let mut seeds = [offers(), vec![questions(), unrouted()]].concat();
    for talk in rehearsal.talks.values().flat_map(|talk| talk.chunks(MESSAGES_MAX / 2)) {
        let as_liar: Vec<_> = talk.iter().flat_map(|bytes| as_the_liars(bytes)).collect();
        for (disk, talk) in [(0, talk), (1, talk), (0, &as_liar), (1, &as_liar)] {
            seeds.push([vec![disk], join(talk)].concat());
        }
    }
    seeds
}

/// The same message, as if the liar had signed all that is in it.
fn as_the_liars(bytes: &[u8]) -> Vec<Vec<u8>> {
    let mut message = codec::decode(bytes).expect("honest nodes sent it");
    match &mut message {
        Message::RoundBlocks(round_blocks) => {
            let cited = REHEARSAL.bodies.iter().filter(|it| it.height == round_blocks.height);
            let fork = |round_block: &RoundBlock| {
                RoundBlocks::spelt(&liars_aggregate(round_block), std::slice::from_ref(round_block))
            };
            *round_blocks =
                cited.filter_map(fork).next_back().unwrap_or_else(|| round_blocks.clone());
        }
        Message::Parcel(parcel) => match &mut parcel.event {
            Solo::List(list) => take_list(list),
            Solo::PayloadBlock(payload_block) => take_payload_block(payload_block),
        },
        Message::Events(events) | Message::Round(events) => {
            events.aggregates = events.round_blocks.iter().map(liars_aggregate).collect();
            events.lists.iter_mut().for_each(|(list, _)| take_list(list));
            events.payload_blocks.iter_mut().for_each(take_payload_block);
        }
        Message::EvidenceItems(evidence_items) => {
            for evidence_item in evidence_items {
                if let EvidenceItem::Header(header) = evidence_item {
                    (header.claim.author, header.signature) = (LIAR, BLANK);
                }
            }
        }
        Message::Note(Note::RollCallMessage(roll_call_message)) => {
            let roll_call_message = Arc::make_mut(roll_call_message);
            (roll_call_message.author, roll_call_message.signature) = (LIAR, BLANK);
        }
        Message::Note(Note::Proposal(proposal)) | Message::Backlog(proposal) => {
            let claimed: tidewatch_ledger::Proposal =
                codec::decode(&codec::encode(proposal)).expect("one form");
            *proposal =
                (&liars_proposal(claimed.origin(), claimed.made(), claimed.request())).into();
        }
        Message::Observed(envelope) => {
            let mut message = envelope.open().expect("it is honest");
            let deltas = match &mut message {
                Observed::Push { deltas, .. } => &mut deltas[..],
                _ => &mut [],
            };
            for delta in deltas {
                let (author, signature) = match delta {
                    Delta::Run(run) => {
                        let run = Arc::make_mut(run);
                        (&mut run.author, &mut run.signature)
                    }
                    Delta::Patch(patch) => {
                        let patch = Arc::make_mut(patch);
                        (&mut patch.author, &mut patch.signature)
                    }
                };
                (*author, *signature) = (LIAR, BLANK);
            }
            return vec![codec::encode(&(OBSERVED, message))];
        }
        Message::Answer(want @ Want::Stretch(_), Answer::Entries(packed)) => {
            let stretch: Stretch = packed.unpack().expect("it is honest");
            return vec![codec::encode(&(STRETCH, want, stretch))];
        }
        Message::Answer(want, Answer::Entries(packed)) => {
            let excerpt: Excerpt = packed.unpack().expect("it is honest");
            return vec![codec::encode(&(EXCERPT, want, excerpt))];
        }
        _ => {}
    }
    vec![codec::encode(&message)]
}

fn liars_aggregate(round_block: &RoundBlock) -> Aggregate {
    let key = trial::member_key(LIAR.index());
    REHEARSAL
        .crypto
        .sign_aggregate(&key, LIAR, Purpose::Event, round_block.height, round_block.hash())
        .into_inner()
}

fn take_list(list: &mut Signed<List<Payload>>) {
    (list.event.author, list.signature) = (LIAR, BLANK);
}

fn take_payload_block(payload_block: &mut Signed<PayloadBlock<Payload>>) {
    (payload_block.event.slot.author, payload_block.signature) = (LIAR, BLANK);
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_honest_neighbours_give_the_node_something_to_agree_on() {
        assert!(super::entries_ordered_after(0, &[]) > 0);
    }
}
