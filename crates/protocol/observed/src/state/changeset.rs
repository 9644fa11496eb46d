//! Some batches, unpacked for a fold and sorted by slot.
//!
//! Every node does this for every update in the fleet. An [`Op`] takes over a hundred bytes, and moving those about was a
//! third of a fold. So each write is noted in a few words, a plain number stays packed until it is known to be its
//! key's last, and only the writes' numbers are sorted.

use std::collections::BTreeMap;
use std::mem;

use tidewatch_fleet::{Hash, IncarnationId, Timestamp, hash_chain};

use super::Flaw;
use super::batch::{Batch, Op, Step, unpack_op};
use super::cell::Occasion;
use super::contribution::{Contribution, Write};
use super::dictionary::{Dictionary, Owner, Slot};
use super::entry;
use super::facts::{Adds, Fact};
use super::pack::Unpack;
use super::tag::Dot;
use super::value::{self, Number, Value};
use super::vector::Place;

/// A plain reading takes about so many bytes of a batch.
const WRITE_BYTES: usize = 4;

#[derive(Clone, Copy)]
enum Form<'a> {
    /// A value's tag, and the bytes that begin with its payload.
    Number(u8, Unpack<'a>),
    /// By its position in [`Changeset::ops`].
    Other(usize),
}

struct Noted<'a> {
    form: Form<'a>,
    /// By its position in [`Changeset::batches`].
    batch: u32,
    nonce: u32,
    session: Option<u32>,
}

/// A write's slot and then its position, so that the writes to one slot sort together and in their order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ticket(u64);

impl Ticket {
    pub fn slot(&self) -> Slot {
        (self.0 >> 32) as Slot
    }

    fn position(self) -> usize {
        self.0 as u32 as usize
    }
}

pub(super) struct Changeset<'a> {
    pub new_keys: Vec<String>,
    pub tickets: Vec<Ticket>,
    writes: Vec<Noted<'a>>,
    ops: Vec<Op>,
    batches: Vec<(Place, Timestamp)>,
}

/// Leaves a plain number packed, and puts any other op in `ops`.
#[inline]
fn unpack_form<'a>(code: u8, from: &mut Unpack<'a>, ops: &mut Vec<Op>) -> Result<Form<'a>, Flaw> {
    let payload = *from;
    if value::is_one_number(code) {
        return from.uint().map(|_| Form::Number(code, payload));
    }
    ops.push(unpack_op(code, from)?);
    Ok(Form::Other(ops.len() - 1))
}

/// The keys that some `batches` define after those `known`. `visit` is given the slot of each write.
pub(super) fn skim(
    batches: &[u8],
    known: &Dictionary,
    mut visit: impl FnMut(Slot),
) -> Result<Vec<String>, Flaw> {
    let (mut from, mut new_keys, mut ops) = (Unpack(batches), Vec::new(), Vec::new());
    while !from.is_empty() {
        let (_, mut steps) = Batch::<Op>::open(&mut from)?;
        for _ in 0..steps.count {
            match steps.next(&mut from, |code, from| unpack_form(code, from, &mut ops))? {
                Step::Define(it) => new_keys.push(it.key(known, &new_keys)?),
                Step::Apply(slot, _) => visit(slot),
                Step::Tie(_) => {}
            }
            ops.clear();
        }
    }
    Ok(new_keys)
}

/// What can be told of some batches with no dictionary.
#[derive(Debug, Clone, Copy, Default)]
pub struct Outline {
    /// The date of the last, and the latest of all their dates.
    pub last: Timestamp,
    pub latest: Timestamp,
    /// Of the longest text that they set a register to.
    pub text_bytes: usize,
}

impl Outline {
    /// Of no batches, after one of this date.
    pub fn after(last: Timestamp) -> Outline {
        Outline { last, ..Outline::default() }
    }

    pub fn with(mut self, batches: &[u8]) -> Result<Outline, Flaw> {
        let mut from = Unpack(batches);
        while !from.is_empty() {
            let (batch, mut steps) = Batch::<Op>::open(&mut from)?;
            self.last = batch.time(self.last);
            self.latest = self.latest.max(self.last);
            for _ in 0..steps.count {
                steps.next(&mut from, |code, from| {
                    if value::is_one_number(code) {
                        from.uint()?;
                    } else if let Op::Set(Value::Text(text), ..) = unpack_op(code, from)? {
                        self.text_bytes = self.text_bytes.max(text.len());
                    }
                    Ok(())
                })?;
            }
        }
        Ok(self)
    }
}

impl<'a> Changeset<'a> {
    /// Reads `batches` as the next of stream `start`. It moves on all of `next` but its keys and cells.
    pub fn read(
        next: &mut Contribution,
        (owner, start): (Owner, IncarnationId),
        batches: &'a [u8],
    ) -> Result<Changeset<'a>, Flaw> {
        let (mut from, room) = (Unpack(batches), (batches.len() / WRITE_BYTES).min(1024));
        let mut all = Changeset {
            new_keys: Vec::new(),
            tickets: Vec::with_capacity(room),
            writes: Vec::with_capacity(room),
            ops: Vec::new(),
            batches: Vec::with_capacity(16),
        };
        let mut sequence = next.vector.reached(start);
        while !from.is_empty() {
            let whole = from.0;
            let (batch, mut steps) = Batch::<Op>::open(&mut from)?;
            let time = batch.time(next.time);
            next.rewound_ms = next.rewound_ms.saturating_add(next.time.0.saturating_sub(time.0));
            (sequence, next.time) = (sequence + 1, time);
            let (mut session, mut unreceipted) = (None, all.tickets.len());
            for position in 1..=steps.count {
                match steps.next(&mut from, |code, from| unpack_form(code, from, &mut all.ops))? {
                    Step::Define(it) => all.new_keys.push(it.key(&next.keys, &all.new_keys)?),
                    Step::Tie(it) => session = Some(it),
                    Step::Apply(slot, form) => {
                        if slot as usize >= next.keys.len() + all.new_keys.len() {
                            return Err(Flaw::Malformed);
                        }
                        if let Form::Other(at) = form {
                            all.settle(at, (owner, &next.keys), &mut unreceipted)?;
                        }
                        let nonce = batch.nonce.wrapping_add(position as u32);
                        all.tickets.push(Ticket(u64::from(slot) << 32 | all.writes.len() as u64));
                        all.writes.push(Noted {
                            form,
                            batch: all.batches.len() as u32,
                            nonce,
                            session,
                        });
                    }
                }
            }
            let bytes = &whole[..whole.len() - from.0.len()];
            next.chain = hash_chain::link(next.chain, Hash::of_bytes(bytes));
            all.batches.push((Place { start, sequence }, time));
        }
        next.vector.advance(Place { start, sequence });
        all.tickets.sort_unstable();
        Ok(all)
    }

    /// Holds an op to the limits, and turns a receipt into its fact. The writes from `unreceipted` on have had none.
    fn settle(
        &mut self,
        at: usize,
        (owner, known): (Owner, &Dictionary),
        unreceipted: &mut usize,
    ) -> Result<(), Flaw> {
        if matches!(owner, Owner::Named(_)) && !self.ops[at].is_within_limits() {
            return Err(Flaw::Malformed);
        }
        if let Op::Receipt(request, has_adds) = self.ops[at] {
            let since = &self.tickets[mem::replace(unreceipted, self.tickets.len())..];
            let adds = has_adds.then(|| self.adds(since, known)).flatten();
            self.ops[at] = Op::Note(Fact::Receipt(request, adds).into());
        }
        Ok(())
    }

    /// What some writes of one batch add.
    fn adds(&self, writes: &[Ticket], known: &Dictionary) -> Adds {
        let mut sums = BTreeMap::<Slot, i64>::new();
        for ticket in writes {
            let Form::Other(at) = self.writes[ticket.position()].form else { continue };
            let slot = ticket.slot();
            if let Op::Add(amount) = self.ops[at] {
                sums.insert(slot, sums.get(&slot).unwrap_or(&0).checked_add(amount)?);
            } else if let Op::Delete(_) = self.ops[at] {
                sums.remove(&slot);
            }
        }
        let key = |slot: Slot| match (slot as usize).checked_sub(known.len()) {
            Some(new) => &self.new_keys[new],
            None => known.key(slot),
        };
        Some(sums.into_iter().map(|(slot, sum)| (entry::digest(key(slot)), sum)).collect())
    }

    /// The last of the writes to one slot, if each is a plain number that is tied to no session.
    #[inline]
    pub fn last_number(&self, writes: &[Ticket]) -> Option<(Number, (Place, Timestamp))> {
        let number = |ticket: &Ticket| match self.writes[ticket.position()] {
            Noted { form: Form::Number(tag, payload), session: None, batch, .. } => {
                Some((tag, payload, batch))
            }
            _ => None,
        };
        let (tag, mut payload, batch) =
            writes.iter().try_fold(None, |_, it| number(it).map(Some))??;
        Some((Number { tag, payload: payload.uint().ok()? }, self.batches[batch as usize]))
    }

    /// A write in full. Each can be taken once.
    pub fn take(&mut self, ticket: Ticket) -> Result<Write, Flaw> {
        let Noted { form, batch, nonce, session } = self.writes[ticket.position()];
        let op = match form {
            Form::Number(tag, mut payload) => unpack_op(tag, &mut payload)?,
            Form::Other(at) => mem::replace(&mut self.ops[at], Op::Add(0)),
        };
        let (place, time) = self.batches[batch as usize];
        Ok(Write {
            slot: ticket.slot(),
            op,
            occasion: Occasion { dot: Dot { place, nonce }, time, session },
        })
    }
}
