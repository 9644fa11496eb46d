//! A client's updates, and how they become the next batch of this node's stream.

mod context;
mod others;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{IncarnationId, MemberId, MemberSet, Timestamp};

use self::context::Context;
pub(crate) use self::context::TOMBSTONE_AGE_MIN;
pub(crate) use self::others::Unpacked;
use crate::replica::spread::Spread;
use crate::state::Flaw;
use crate::state::batch::{Batch, Op, Step};
use crate::state::cell::{Cell, LARGE_CELL_BYTES};
use crate::state::contribution::Contribution;
use crate::state::dictionary::{self, Definition, Dictionary, FLOORS, KEY_BYTES_MAX, SHARED, Slot};
use crate::state::entry::{Body, Entry, Kind};
use crate::state::facts::{Buckets, Fact, Facts};
use crate::state::limits::{self, Excess, TEXT_BYTES_MAX, UNIT_BYTES_MAX};
use crate::state::remark::Remark;
use crate::state::snapshot::Snapshot;
use crate::state::source::{Quality, Source};
use crate::state::value::Value;
use crate::state::vector::VersionVector;

/// A batch is folded in one go. This keeps that to milliseconds.
pub const BATCH_UPDATES_MAX: usize = 10_000;

const TOMBSTONES_READ_EVERY: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Update {
    pub key: String,
    pub action: Action,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Action {
    Set(Value),
    /// Sets a register to a reading, with what its source says about it.
    Measure(Value, Source),
    Add(i64),
    Insert(String),
    Remove(String),
    Delete,
    /// Gives a register's last value this quality, whichever value that turns out to be.
    Mark(Quality),
    /// Removes what this node had put into a set before this batch, and no other member's insertions. History
    /// lists those removals, so it is never sent.
    Vacate,
}

impl Action {
    fn kind(&self) -> Option<Kind> {
        match self {
            Action::Set(_) | Action::Measure(..) => Some(Kind::Register),
            Action::Add(_) => Some(Kind::Counter),
            Action::Insert(_) | Action::Remove(_) | Action::Vacate => Some(Kind::Set),
            Action::Delete | Action::Mark(_) => None,
        }
    }

    pub(crate) fn within_limits(&self) -> Result<(), Excess> {
        match self {
            Action::Set(value) => limits::reading(value, &Source::default()),
            Action::Measure(value, source) => limits::reading(value, source),
            Action::Insert(element) | Action::Remove(element) => limits::text(element),
            Action::Add(_) | Action::Delete | Action::Mark(_) | Action::Vacate => Ok(()),
        }
    }

    pub(crate) fn takes_away(&self) -> bool {
        matches!(self, Action::Remove(_) | Action::Delete)
    }
}

/// Whichever it is, none of the batch was applied.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum WriteError {
    #[error("a batch holds 1 to {BATCH_UPDATES_MAX} updates, and this one has {0}")]
    BatchSize(usize),
    #[error("{key:?} is not this node's to write: start a key with \"{name}/\" or \"{SHARED}\"")]
    Namespace { key: String, name: String },
    #[error(
        "{0:?} can't be a key: use at most {KEY_BYTES_MAX} bytes, no control characters, and no \"/\" at the end"
    )]
    BadKey(String),
    #[error("only the node itself writes {0:?}")]
    Reserved(String),
    #[error("the number for {0:?} is not finite")]
    NotFinite(String),
    #[error("the string for {0:?} is longer than {TEXT_BYTES_MAX} bytes")]
    TextTooLong(String),
    #[error("the unit for {0:?} is longer than {UNIT_BYTES_MAX} bytes")]
    UnitTooLong(String),
    #[error("this node has given {0:?} another type; delete the key to change that")]
    TypeClash(String),
    #[error("this node's adds to {0:?} would no longer fit a signed 64-bit integer")]
    Overflow(String),
    #[error("there is no room: {0}")]
    Full(Flaw),
    #[error("this client has its share of the node's room for keys. Delete some")]
    OverShare,
    #[error(
        "there is no room yet, and other members' deletions may be on their way; try again shortly"
    )]
    AwaitsDeletions,
    #[error("this idempotency key was used for other updates")]
    KeyReused,
    #[error(
        "this node no longer remembers all that it was sent since that ticket, so an earlier try may have \
         been saved. Nothing was written now. Read the values, and send what is still needed with a new key"
    )]
    OutcomeUnknown,
    #[error("this node or its disk is behind with earlier writes; try again shortly")]
    Overloaded,
    #[error(
        "this node has been removed or expelled, or its key replaced, or that is being decided. No other node \
         would take what it writes. Nothing was written now. Write at another node"
    )]
    NotAMember,
    #[error("{0}")]
    Disk(String),
}

impl From<Flaw> for WriteError {
    fn from(flaw: Flaw) -> WriteError {
        match flaw {
            Flaw::TypeClash(key) => WriteError::TypeClash(key),
            Flaw::Overflow(key) => WriteError::Overflow(key),
            flaw => WriteError::Full(flaw),
        }
    }
}

impl Update {
    fn validate(&self, name: &str) -> Result<(), WriteError> {
        let key = || self.key.clone();
        if !dictionary::may_write(name, &self.key) {
            return Err(WriteError::Namespace { key: key(), name: name.into() });
        }
        if !dictionary::is_well_formed(&self.key) {
            return Err(WriteError::BadKey(key()));
        }
        if self.key == FLOORS {
            return Err(WriteError::Reserved(key()));
        }
        self.action.within_limits().map_err(|excess| match excess {
            Excess::NotFinite => WriteError::NotFinite(key()),
            Excess::Text => WriteError::TextTooLong(key()),
            Excess::Unit => WriteError::UnitTooLong(key()),
        })
    }
}

/// The batch that says `updates`, to follow `own`. It forgets nothing, and signs no facts.
///
/// `others` gives the snapshots that may have a cell for a key, in the order of their authors.
/// Nothing in them can refuse an update.
pub fn compose<'a>(
    (me, name): (MemberId, &str),
    own: &Contribution,
    time: Timestamp,
    updates: &[Update],
    others: impl Fn(&str) -> Vec<&'a Snapshot>,
) -> Result<Batch, WriteError> {
    let author = Author {
        me,
        start: None,
        tip: own,
        apart: Vec::new(),
        facts: &Facts::default(),
        may_forget: false,
        may_drop_tombstones: true,
        may_outrank_crowds: true,
        folds: Folds::Surplus,
        spread: &Spread::default(),
        aged: &VersionVector::default(),
        false_floors: &MemberSet::new(),
    };
    let sharers = |key: &str| others(key).into_iter().filter(|it| it.author != me).collect();
    let mut composer = Composer::new(own, time);
    composer.write((&author, name), updates, sharers, &mut Unpacked::default())?;
    Ok(composer.finish())
}

/// What an author goes by as it writes.
pub(crate) struct Author<'a> {
    pub me: MemberId,
    pub start: Option<IncarnationId>,
    pub tip: &'a Contribution,
    /// Its branches that the tip has not absorbed.
    pub apart: Vec<&'a Contribution>,
    pub facts: &'a Facts,
    pub may_forget: bool,
    pub may_drop_tombstones: bool,
    /// Every reader knows the [crowd mark](crate::view::crowds), so a write may leave its rivals unnamed.
    pub may_outrank_crowds: bool,
    pub folds: Folds,
    pub spread: &'a Spread,
    /// Its batches whose tallies an old floor can stand for.
    pub aged: &'a VersionVector,
    /// The members whose floors it denies.
    pub false_floors: &'a MemberSet,
}

/// Which tallies an author folds into floors, beside those that are too many for their cell.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Folds {
    #[default]
    Surplus,
    /// Those that keep a deleted key in use, once they are old.
    Aged,
    /// Those at any age, since a write has no room. A reader that lags by a moment then doubts for that moment.
    All,
}

impl<'a> Author<'a> {
    /// Of a large cell, the tombstones are read only now and then. A write that goes without them drops none,
    /// and at worst names a write that one of them names already.
    fn part_of_set(
        &self,
        key: &str,
        now: Timestamp,
        read_at: &mut Option<Timestamp>,
    ) -> Vec<Entry<'a>> {
        let packed = self.tip.packed_cell(key);
        if read_at.is_none_or(|it| now.since(it).max(it.since(now)) >= TOMBSTONES_READ_EVERY) {
            // Format 8 left tombstones for our own writes too, and those bear on what we may drop.
            let is_of_ours =
                |it: &Entry| matches!(it.body, Body::Tombstone(tag, _) if tag.author == self.me);
            let entries = self.tip.entries_of(key);
            *read_at =
                (packed.len() > LARGE_CELL_BYTES && !entries.iter().any(is_of_ours)).then_some(now);
            return entries;
        }
        let is_tombstone = |it: &Entry| matches!(it.body, Body::Tombstone(..));
        let cell = Cell::unpack_until(packed, &self.tip.vector, is_tombstone);
        let mut entries = cell.map(|it| it.entries).unwrap_or_default();
        entries.truncate(entries.partition_point(|it| !is_tombstone(it)));
        entries
    }
}

/// The steps of a batch, with a definition before each key's first use.
pub(crate) struct Composer<'a> {
    keys: Arc<Dictionary>,
    batch: Batch,
    time: Timestamp,
    new_slots: BTreeMap<&'a str, Slot>,
    defined: Vec<&'a str>,
    next_slot: Slot,
    /// It may go past the quota, so that a full node can be emptied.
    pub only_frees: bool,
    /// Those for which it needs a horizon.
    pub forgotten: Buckets,
    /// It has left some garbage for a later sweep.
    pub has_put_off: bool,
    /// The writers for which it needs floors, each with whether all the tallies that it folds are aged.
    pub folded: BTreeMap<MemberId, bool>,
}

impl<'a> Composer<'a> {
    pub fn new(own: &Contribution, time: Timestamp) -> Composer<'a> {
        let (keys, batch) = (own.keys.clone(), Batch::new(own.time, time, Vec::new()));
        let (new_slots, defined, next_slot, only_frees, forgotten) = Default::default();
        Composer {
            keys,
            batch,
            time,
            new_slots,
            defined,
            next_slot,
            only_frees,
            forgotten,
            has_put_off: false,
            folded: BTreeMap::new(),
        }
    }

    /// `sharers` gives the other members' snapshots that may have a cell for a key, in their order.
    pub fn write<'s>(
        &mut self,
        (author, name): (&Author, &str),
        updates: &'a [Update],
        sharers: impl Fn(&str) -> Vec<&'s Snapshot>,
        unpacked: &mut Unpacked,
    ) -> Result<(), WriteError> {
        if !(1..=BATCH_UPDATES_MAX).contains(&updates.len()) {
            return Err(WriteError::BatchSize(updates.len()));
        }
        let mut by_key = BTreeMap::<&String, Vec<usize>>::new();
        for update @ Update { key, action } in updates {
            update.validate(name)?;
            // A plain value for a private register is most of all updates, and needs no reading.
            if key.starts_with(SHARED) || !matches!(action, Action::Set(_)) {
                by_key.entry(key).or_default();
            }
        }
        for (at, Update { key, .. }) in updates.iter().enumerate() {
            by_key.get_mut(key).into_iter().for_each(|positions| positions.push(at));
        }
        // One key at a time, since what all authors say of every key in a batch may not fit in memory.
        let (mut ops, mut by_hand) = (BTreeMap::new(), BTreeMap::new());
        let is_tied = self.batch.steps.iter().any(|it| matches!(it, Step::Tie(_)));
        self.only_frees = updates.iter().all(|it| it.action.takes_away());
        for (key, positions) in by_key {
            let snapshots = sharers(key);
            let mut others = unpacked.take(key, &snapshots);
            let actions = || positions.iter().map(|&at| &updates[at].action);
            let own = match actions().all(|it| it.kind() == Some(Kind::Set)) {
                true => author.part_of_set(key, self.time, &mut others.own_read_at),
                false => author.tip.entries_of(key),
            };
            let mut context = Context::new(author, key, self.time, &snapshots, (own, &others));
            context.kind = actions().take_while(|&it| *it != Action::Delete).find_map(Action::kind);
            if !is_tied
                && context.kind == Some(Kind::Set)
                && actions().all(|it| *it != Action::Delete)
                && let Some(session) = context.kept_session()
            {
                by_hand.extend(positions.iter().map(|&at| (at, session)));
            }
            for at in positions {
                let said = context.ops(&updates[at].action);
                let said = said.ok_or_else(|| WriteError::Overflow(key.clone()))?;
                // A removal that finds nothing makes an empty set.
                let makes_a_set =
                    matches!(said.last(), Some(Op::Remove(..))) && self.keys.slot(key).is_none();
                self.only_frees &= !makes_a_set;
                ops.insert(at, said);
            }
            self.account_for(key, &context);
            unpacked.keep(key, self.time, others);
        }
        self.batch.steps.reserve(updates.len());
        // A tie holds to the end of its batch, so the updates that keep one come last.
        let plain = (0..updates.len()).filter(|at| !by_hand.contains_key(at));
        for at in plain.chain(by_hand.keys().copied()) {
            let Update { key, action } = &updates[at];
            if let Some(&session) = by_hand.get(&at) {
                self.tie(session);
                self.push(key, Remark::ByHand.op());
            }
            match (ops.remove(&at), action) {
                (Some(ops), _) => ops.into_iter().for_each(|op| self.push(key, op)),
                (None, Action::Set(value)) => self.push(key, Op::plain(value.clone())),
                (None, _) => unreachable!("every other action was given a context"),
            }
        }
        Ok(())
    }

    /// Drops what nobody needs any more of one key.
    pub fn sweep(&mut self, author: &Author, key: &'a str, sharers: &[&Snapshot]) {
        let others = Unpacked::default().take(key, sharers);
        let own = author.tip.entries_of(key);
        let mut context = Context::new(author, key, self.time, sharers, (own, &others));
        context.garbage(false).into_iter().for_each(|op| self.push(key, op));
        self.account_for(key, &context);
    }

    fn account_for(&mut self, key: &str, context: &Context) {
        self.has_put_off |= context.has_put_off;
        if context.has_forgotten {
            self.forgotten = self.forgotten.with(Buckets::of(key));
        }
        for &(writer, is_aged) in &context.folded {
            *self.folded.entry(writer).or_insert(true) &= is_aged;
        }
    }

    pub(crate) fn time(&self) -> Timestamp {
        self.time
    }

    pub fn tie(&mut self, session: u32) {
        self.batch.steps.push(Step::Tie(session));
    }

    pub fn note(&mut self, key: &'a str, fact: Fact) {
        self.push(key, Op::Note(fact.into()));
    }

    pub fn push(&mut self, key: &'a str, op: Op) {
        let (keys, next) = (&self.keys, self.next_slot);
        // Instruments are swept in the same order each time, so the next slot is worth a guess.
        let guessed = (next as usize) < keys.len() && keys.key(next) == key;
        let known = if guessed { Some(next) } else { keys.slot(key) };
        let free = (keys.len() + self.defined.len()) as Slot;
        let slot = known.unwrap_or_else(|| *self.new_slots.entry(key).or_insert(free));
        if slot == free {
            let earlier = self.defined.iter().rev().copied().chain(keys.before(keys.len()));
            self.batch.steps.push(Step::Define(Definition::new(earlier, key)));
            self.defined.push(key);
        }
        self.next_slot = slot + 1;
        self.batch.steps.push(Step::Apply(slot, op));
    }

    pub fn is_empty(&self) -> bool {
        self.batch.steps.is_empty()
    }

    pub fn finish(self) -> Batch {
        self.batch
    }
}
