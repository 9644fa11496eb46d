//! Batches with all but the wanted keys' steps left out.
//!
//! A cell is changed only by the steps that name its slot. So these fold to the same cells for those
//! keys, at the same places and times, for the price of finding where each other step ends.

use super::Query;
use crate::state::Flaw;
use crate::state::batch::{DEFINE, EXTENDED, PRUNE, TIE};
use crate::state::dictionary::{Definition, Dictionary, SHARED, Slot, Spelling};
use crate::state::pack::{Pack, Unpack, unzigzag, zigzag};
use crate::state::value;

/// Tells the slots that a query wants.
pub struct Wanted<'a> {
    query: &'a Query,
    keys: &'a Dictionary,
    slot: Option<Slot>,
}

impl<'a> Wanted<'a> {
    pub fn of(query: &'a Query, keys: &'a Dictionary) -> Wanted<'a> {
        Wanted { query, keys, slot: keys.slot(&query.key) }
    }

    /// The `slot` must be in the dictionary.
    #[inline]
    pub fn has(&self, slot: Slot) -> bool {
        match self.query.is_prefix {
            true => self.query.names(self.keys.key(slot)),
            false => self.slot == Some(slot),
        }
    }

    /// Adds what is left of `batches` `to` those before them, which have defined the `new_keys`. `skip`
    /// reads past an op, given its code. Says whether any step was wanted.
    pub fn skim<'b>(
        &self,
        batches: &'b [u8],
        (to, new_keys): (&mut Vec<u8>, &mut Vec<String>),
        skip: impl Fn(u8, &mut Unpack<'b>) -> Result<(), Flaw>,
    ) -> Result<bool, Flaw> {
        let (mut from, mut kept, mut has_any) = (Unpack(batches), Kept::default(), false);
        while !from.is_empty() {
            let (elapsed, count) = (from.int()?, from.uint()?);
            let nonce = (count & 1 == 1).then(|| from.uint()).transpose()?;
            let mut next = 0;
            for position in 0..count >> 1 {
                let (head, payload) = (from.uint()?, from.0);
                let read = |rest: Unpack| &payload[..payload.len() - rest.0.len()];
                let code = head as u8 & 15;
                if code == DEFINE {
                    let it = Definition { back: head >> 4, spelling: Spelling::unpack(&mut from)? };
                    new_keys.push(it.key(self.keys, new_keys)?);
                    kept.push(head, read(from));
                    continue;
                }
                if let (EXTENDED, [TIE, rest @ ..]) = (code, from.0) {
                    from.0 = rest;
                    from.uint()?;
                    kept.push(head, read(from));
                    continue;
                }
                if value::is_one_number(code) {
                    from.uint().map(drop)
                } else {
                    skip(code, &mut from)
                }?;
                let slot =
                    Slot::try_from(next + unzigzag(head >> 4)).map_err(|_| Flaw::Malformed)?;
                next = i64::from(slot) + 1;
                let is_wanted = match (slot as usize).checked_sub(self.keys.len()) {
                    None => self.has(slot),
                    Some(new) => new_keys.get(new).is_some_and(|key| self.query.names(key)),
                };
                if is_wanted {
                    // The tag of a write to a shared key is numbered by its position, so steps that do nothing keep that.
                    while self.is_shared(slot, new_keys) && kept.steps < position {
                        kept.apply(slot, EXTENDED, &[PRUNE, 0]);
                    }
                    kept.apply(slot, code, read(from));
                    has_any = true;
                }
            }
            to.int(elapsed);
            to.uint(kept.steps << 1 | count & 1);
            nonce.inspect(|&it| to.uint(it));
            to.append(&mut kept.bytes);
            (kept.steps, kept.next) = (0, 0);
        }
        Ok(has_any)
    }

    fn is_shared(&self, slot: Slot, new_keys: &[String]) -> bool {
        let new = (slot as usize).checked_sub(self.keys.len());
        new.map_or_else(|| self.keys.key(slot), |at| &new_keys[at]).starts_with(SHARED)
    }
}

/// Of one batch.
#[derive(Default)]
struct Kept {
    bytes: Vec<u8>,
    steps: u64,
    /// The slot after the last.
    next: i64,
}

impl Kept {
    fn push(&mut self, head: u64, payload: &[u8]) {
        self.bytes.uint(head);
        self.bytes.extend_from_slice(payload);
        self.steps += 1;
    }

    fn apply(&mut self, slot: Slot, code: u8, payload: &[u8]) {
        self.push(zigzag(i64::from(slot) - self.next) << 4 | u64::from(code), payload);
        self.next = i64::from(slot) + 1;
    }
}
