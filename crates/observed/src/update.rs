//! A client's updates, and how they become the next batch of this node's stream.

mod context;
mod index;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{MemberId, Timestamp};

use self::context::Context;
use self::index::Index;
pub(crate) use self::index::Indexes;
use crate::precedence::Since;
use crate::state::Flaw;
use crate::state::batch::{Batch, Op, Step};
use crate::state::cell::Kind;
use crate::state::contribution::Contribution;
use crate::state::dictionary::{self, Definition, KEY_BYTES_MAX, SHARED, Slot};
use crate::state::limits::{self, Excess, TEXT_BYTES_MAX, UNIT_BYTES_MAX};
use crate::state::snapshot::Snapshot;
use crate::state::source::{Quality, Source};
use crate::state::value::Value;
use crate::state::vector::KeyId;

/// A batch is folded in one go. This keeps that to milliseconds.
pub const BATCH_UPDATES_MAX: usize = 10_000;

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
}

impl Action {
    fn kind(&self) -> Option<Kind> {
        match self {
            Action::Set(_) | Action::Measure(..) => Some(Kind::Register),
            Action::Add(_) => Some(Kind::Counter),
            Action::Insert(_) | Action::Remove(_) => Some(Kind::Set),
            Action::Delete | Action::Mark(_) => None,
        }
    }

    pub(crate) fn within_limits(&self) -> Result<(), Excess> {
        match self {
            Action::Set(value) => limits::reading(value, &Source::default()),
            Action::Measure(value, source) => limits::reading(value, source),
            Action::Insert(element) | Action::Remove(element) => limits::text(element),
            Action::Add(_) | Action::Delete | Action::Mark(_) => Ok(()),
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
    #[error("this idempotency key was used for other updates")]
    KeyReused,
    #[error("the disk is behind with earlier writes; try again shortly")]
    Overloaded,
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
        self.action.within_limits().map_err(|excess| match excess {
            Excess::NotFinite => WriteError::NotFinite(key()),
            Excess::Text => WriteError::TextTooLong(key()),
            Excess::Unit => WriteError::UnitTooLong(key()),
        })
    }
}

/// The batch that says `updates`, to follow `own`.
///
/// `others` gives the snapshots that may have a cell for a key and that `own` has not taken in.
/// Nothing in them can refuse an update.
pub fn compose<'a>(
    author: (MemberId, &str),
    own: &Contribution,
    time: Timestamp,
    updates: &[Update],
    others: impl Fn(&str) -> Vec<&'a Snapshot>,
) -> Result<Batch, WriteError> {
    let (indexes, former) = (&mut Indexes::default(), Former::default());
    let own = Own { indexes, tip: own, has_other_branches: false, former };
    compose_with(own, author, time, updates, others)
}

pub(crate) struct Own<'a> {
    pub indexes: &'a mut Indexes,
    pub tip: &'a Contribution,
    /// Under the same key, and not to be joined. Readers would rank their values by the clock.
    pub has_other_branches: bool,
    pub former: Former<'a>,
}

/// The keys that the author signed with before its present one.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Former<'a> {
    pub keys: &'a [KeyId],
    /// What one of them wrote may be yet to come.
    pub may_be_missing: bool,
    /// Other nodes may yet hold what one of them has taken away.
    pub may_lag: bool,
    /// For tombstones that may turn out to be needless, and that stay.
    pub has_room: bool,
    /// What they wrote on this disk.
    pub here: Option<&'a Since<'a>>,
}

/// As [`compose`], for an author that keeps its `indexes` from one batch to the next.
pub(crate) fn compose_with<'a>(
    Own { indexes, tip: own, has_other_branches, former }: Own,
    (me, name): (MemberId, &str),
    time: Timestamp,
    updates: &[Update],
    others: impl Fn(&str) -> Vec<&'a Snapshot>,
) -> Result<Batch, WriteError> {
    if !(1..=BATCH_UPDATES_MAX).contains(&updates.len()) {
        return Err(WriteError::BatchSize(updates.len()));
    }
    // By key: whether its updates bear on other cells, and their positions in the batch.
    let mut by_key = BTreeMap::<&String, (bool, Vec<usize>)>::new();
    for update @ Update { key, action } in updates {
        update.validate(name)?;
        // A plain value for a private register is most of all updates, and needs no reading.
        let is_contested = key.starts_with(SHARED) || has_other_branches;
        if is_contested || !matches!(action, Action::Set(_)) {
            by_key.entry(key).or_default().0 |= is_contested || action.takes_away();
        }
    }
    for (at, Update { key, .. }) in updates.iter().enumerate() {
        if let Some((_, positions)) = by_key.get_mut(key) {
            positions.push(at);
        }
    }
    // One key at a time, since what all authors say of every key in a batch may not fit in memory.
    indexes.begin_batch();
    let (mut ops, nobody) = (BTreeMap::new(), Index::default());
    for (key, (meets_others, positions)) in by_key {
        let snapshots = if meets_others { others(key) } else { Vec::new() };
        let index = if snapshots.is_empty() {
            &nobody
        } else {
            indexes.of((me, former.keys), key, &snapshots)
        };
        let mut context = Context::new((me, key), own.cell(key), snapshots, index);
        for at in positions {
            let said = context.ops(&updates[at].action, time, former);
            ops.insert(at, said.ok_or_else(|| WriteError::Overflow(key.clone()))?);
        }
    }
    let mut draft = Draft::new(own, updates.len());
    for (at, Update { key, action }) in updates.iter().enumerate() {
        match (ops.remove(&at), action) {
            (Some(ops), _) => ops.into_iter().for_each(|op| draft.push(key, op)),
            (None, Action::Set(value)) => {
                draft.push(key, Op::Set(value.clone(), Source::default()))
            }
            (None, _) => unreachable!("every other action was given a context"),
        }
    }
    Ok(Batch::new(own.time, time, draft.steps))
}

/// The batch that drops what nobody needs any more of those of `keys` that are deleted here.
pub(crate) fn sweep<'a>(
    me: MemberId,
    own: &Contribution,
    time: Timestamp,
    keys: &[&str],
    others: impl Fn(&str) -> Vec<&'a Snapshot>,
) -> Batch {
    let (mut draft, mut indexes) = (Draft::new(own, keys.len()), Indexes::default());
    for &key in keys {
        let Some(cell) = own.cell(key).filter(|it| !it.is_void()) else { continue };
        let snapshots = others(key);
        let index = indexes.of((me, &[]), key, &snapshots);
        if let Some(op) = Context::new((me, key), Some(cell), snapshots, index).sweep(time) {
            draft.push(key, op);
        }
    }
    Batch::new(own.time, time, draft.steps)
}

/// Steps, with a definition before each key's first use.
struct Draft<'a> {
    own: &'a Contribution,
    steps: Vec<Step>,
    new_slots: BTreeMap<&'a str, Slot>,
    defined: Vec<&'a str>,
    next_slot: Slot,
}

impl<'a> Draft<'a> {
    fn new(own: &'a Contribution, updates: usize) -> Draft<'a> {
        let (new_slots, defined) = Default::default();
        Draft { own, steps: Vec::with_capacity(updates), new_slots, defined, next_slot: 0 }
    }

    fn push(&mut self, key: &'a str, op: Op) {
        let (keys, next) = (&self.own.keys, self.next_slot);
        // Instruments are swept in the same order each time, so the next slot is worth a guess.
        let guessed = (next as usize) < keys.len() && keys.key(next) == key;
        let known = if guessed { Some(next) } else { keys.slot(key) };
        let free = (keys.len() + self.defined.len()) as Slot;
        let slot = known.unwrap_or_else(|| *self.new_slots.entry(key).or_insert(free));
        if slot == free {
            let earlier = self.defined.iter().rev().copied().chain(keys.before(keys.len()));
            self.steps.push(Step::Define(Definition::new(earlier, key)));
            self.defined.push(key);
        }
        self.next_slot = slot + 1;
        self.steps.push(Step::Apply(slot, op));
    }
}
