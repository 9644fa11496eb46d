//! A member that is honest about where it is, so that those who are behind ask it for help.
//!
//! It votes and relays like any other. Only its answers are bad, in one of three ways.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::MemberId;
use tidewatch_ledger::Entry;
use tidewatch_node::Lane;
use tidewatch_node::archive::{Excerpt, Packed, Stretch};
use tidewatch_node::sync::{Answer, Want};
use tidewatch_node::wire::Message;
use tidewatch_observed::{Message as Observed, Reply};

use crate::stage::{Lie, Stage};

/// Between answers to one neighbour: slow, but never so slow as to look like silence.
const DRIP: Duration = Duration::from_secs(2);
const QUEUE_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Misleader {
    /// When each neighbour may have its next answer.
    fed_until: BTreeMap<MemberId, Duration>,
}

impl Lie for Misleader {
    fn say(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, message: Message) {
        match stage.me().0 % 3 {
            _ if !is_answer(&message) => stage.send(peer, lane, &message),
            0 => stage.send(peer, lane, &falsified(message)),
            1 => self.dribble(stage, peer, lane, &message),
            _ => {}
        }
    }
}

impl Misleader {
    fn dribble(&mut self, stage: &mut Stage, peer: MemberId, lane: Lane, answer: &Message) {
        let (now, until) = (stage.now.uptime, self.fed_until.entry(peer).or_default());
        if *until < now + QUEUE_MAX {
            *until = now.max(*until) + DRIP;
            stage.send_after(*until - now, peer, lane, answer);
        }
    }
}

fn is_answer(message: &Message) -> bool {
    match message {
        Message::Answer(..) => true,
        Message::Observed(envelope) => matches!(envelope.open(), Some(Observed::Reply(_))),
        _ => false,
    }
}

/// A certificate is left true, or nobody would go on to ask for the rest.
fn falsified(mut answer: Message) -> Message {
    match &mut answer {
        Message::Answer(_, Answer::Successions(all)) => all[0].certificate.checkpoint.position += 1,
        Message::Answer(_, Answer::Piece(bytes)) => bytes.reverse(),
        Message::Answer(Want::Stretch(_), Answer::Entries(packed)) => {
            let mut stretch: Stretch = packed.unpack().expect("its own node packed it");
            spoil(&mut stretch.entries);
            *packed = Packed::of(&stretch);
        }
        Message::Answer(_, Answer::Entries(packed)) => {
            let mut excerpt: Excerpt = packed.unpack().expect("its own node packed it");
            spoil(&mut excerpt.entries);
            *packed = Packed::of(&excerpt);
        }
        Message::Observed(envelope) => {
            let mut message = envelope.open().expect("its own node sealed it");
            match &mut message {
                Observed::Reply(Reply::Pages(_, bytes)) => bytes.reverse(),
                Observed::Reply(Reply::Deltas(_, deltas)) => deltas.clear(),
                _ => {}
            }
            *envelope = (&message).into();
        }
        _ => {}
    }
    answer
}

/// Each is made a copy of the first, which is well signed, but for its time.
fn spoil(entries: &mut [Entry]) {
    if let Some(mut first) = entries.first().cloned() {
        first.agreed_time.0 += 1;
        entries.fill(first);
    }
}
