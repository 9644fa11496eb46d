//! Members that lie with observed state, on streams that their own node knows nothing of.

use std::ops::Range;

use rand::Rng;
use tidewatch_fleet::MemberId;
use tidewatch_node::Lane;
use tidewatch_node::wire::Message;
use tidewatch_observed::state::contribution::Contribution;
use tidewatch_observed::state::dictionary::Owner;
use tidewatch_observed::state::run::Run;
use tidewatch_observed::state::snapshot::Snapshot;
use tidewatch_observed::state::vector;
use tidewatch_observed::{Action, Update, Value, compose};

use crate::stage::{Lie, Stage, side};

/// Of its acts, so about once a second.
const WRITE_ONE_IN: u32 = 50;
/// Packed, and sent to every neighbour, about all that the flooder's link can carry.
const FLOOD_UPDATES: u64 = 600;

#[derive(Default)]
struct Stream {
    written: Contribution,
    batches: u64,
}

impl Stream {
    /// Sets registers to values that don't pack. `None` if the stream is full.
    fn write(&mut self, stage: &mut Stage, stream: u64, keys: Range<u64>) -> Option<Message> {
        let (author, after) = (stage.me(), self.batches);
        let start = vector::stream(&stage.config.key.public(), stream);
        let name = &stage.node.latest_roster().get(author)?.name.clone();
        let set = |key| Update {
            key: format!("{name}/lie/{key}"),
            action: Action::Set(Value::Int(stage.rng.random())),
        };
        let updates: Vec<_> = keys.map(set).collect();
        let batch =
            compose((author, name), &self.written, stage.now.wall, &updates, |_| Vec::new());
        let batches = batch.ok()?.pack();
        self.written = self.written.fold(Owner::Checked, start, &batches).ok()?;
        self.batches += 1;
        let (crypto, key) = (&stage.config.crypto, &stage.config.key);
        let signature =
            Snapshot::sign(crypto, key, author, start, self.written.clone()).seal.signature;
        let run = Run { author, start, after, count: 1, parent: None, batches, signature };
        Some(Message::Observed((&tidewatch_observed::Message::push(run)).into()))
    }
}

fn push(stage: &mut Stage, run: &Message, to: impl Fn(MemberId) -> bool) {
    for peer in stage.node.mesh().neighbours().clone().iter().filter(|&peer| to(peer)) {
        stage.send(peer, Lane::Observed, run);
    }
}

/// Each stream is forked from its first batch, and a new one is tried until it is caught.
pub(crate) struct StreamForker;

impl Lie for StreamForker {
    fn act(&mut self, stage: &mut Stage) {
        if stage.rng.random_ratio(1, WRITE_ONE_IN * 5) {
            let start = stage.rng.random();
            for shown in [0, 1] {
                if let Some(run) = Stream::default().write(stage, start, 0..1) {
                    push(stage, &run, |peer| side(peer) == shown);
                }
            }
        }
    }
}

/// Every update is to a new key, and when a stream can hold no more it opens another.
#[derive(Default)]
pub(crate) struct Updates {
    stream: Stream,
    start: u64,
    keys: u64,
}

impl Lie for Updates {
    fn act(&mut self, stage: &mut Stage) {
        if !stage.rng.random_ratio(1, WRITE_ONE_IN) {
            return;
        }
        self.keys += FLOOD_UPDATES;
        match self.stream.write(stage, self.start, self.keys - FLOOD_UPDATES..self.keys) {
            Some(run) => push(stage, &run, |_| true),
            None => (self.stream, self.start) = (Stream::default(), self.start + 1),
        }
    }
}
