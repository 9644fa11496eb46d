//! An author's keys, in the order of their first use. It outlives restarts, and only grows until
//! its author compacts it (see `usage`).

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use smallvec::SmallVec;

use super::Flaw;
use super::pack::{Pack, Unpack};
use super::page::Page;
use super::{facts, urgent_snapshot};
use crate::sessions::is_a_list;

/// Bounds what a lying author can make every node keep. Deleted keys count too.
pub const KEYS_MAX: usize = 220_000;
pub const KEY_BYTES_MAX: usize = 256;
pub const KEYS_PER_PAGE: usize = 256;
/// Bounds a dictionary in memory, where keys share no prefixes.
const TEXT_BYTES_MAX: usize = 20 << 20;

/// How many keys a new one is compared with.
const LOOK_BACK: usize = 64;

/// The prefix of the keys that every member may write.
pub const SHARED: &str = "fleet/";
/// Where a member keeps its floors (see `view::floors`). No client may write it.
pub(crate) const FLOORS: &str = "fleet/$floors";

/// A key's position in its author's dictionary.
pub type Slot = u32;

pub fn is_well_formed(key: &str) -> bool {
    key.len() <= KEY_BYTES_MAX && !key.ends_with('/') && !key.chars().any(char::is_control)
}

pub fn may_write(name: &str, key: &str) -> bool {
    key.starts_with(SHARED) || key.strip_prefix(name).is_some_and(|rest| rest.starts_with('/'))
}

/// Whose namespace new keys are held to. Its updates are held to the limits too.
#[derive(Debug, Clone, Copy)]
pub enum Owner<'a> {
    Named(&'a str),
    /// The keys are from our own log, and were checked on their way in.
    Checked,
}

impl Owner<'_> {
    fn may_write(self, key: &str) -> bool {
        match self {
            Owner::Named(name) => may_write(name, key) || facts::is_hidden(key),
            Owner::Checked => true,
        }
    }
}

/// A key as its difference from an earlier one.
#[derive(Debug, Clone, PartialEq)]
pub struct Spelling {
    shared: u8,
    rest: SmallVec<[u8; 24]>,
}

impl Spelling {
    pub fn new(previous: &str, key: &str) -> Spelling {
        let shared =
            previous.bytes().zip(key.bytes()).take(255).take_while(|(a, b)| a == b).count();
        Spelling { shared: shared as u8, rest: key.as_bytes()[shared..].into() }
    }

    pub fn key(&self, previous: &str) -> Result<String, Flaw> {
        let shared = previous.as_bytes().get(..self.shared.into()).ok_or(Flaw::Malformed)?;
        String::from_utf8([shared, &self.rest].concat()).map_err(|_| Flaw::Malformed)
    }

    pub fn pack(&self, to: &mut Vec<u8>) {
        to.push(self.shared);
        to.chunk(&self.rest);
    }

    pub fn unpack(from: &mut Unpack) -> Result<Spelling, Flaw> {
        Ok(Spelling { shared: from.byte()?, rest: from.chunk()?.into() })
    }
}

/// A new key on the wire. Instruments first report in any order, so it is spelled against the most
/// alike of the last few keys, which is `back` places before the very last.
#[derive(Debug, Clone, PartialEq)]
pub struct Definition {
    pub(crate) back: u64,
    pub(crate) spelling: Spelling,
}

impl Definition {
    /// `earlier` are the keys before it, from the last backwards.
    pub fn new<'a>(earlier: impl Iterator<Item = &'a str>, key: &str) -> Definition {
        let shared =
            |other: &str| other.bytes().zip(key.bytes()).take_while(|(a, b)| a == b).count();
        let recent = earlier.take(LOOK_BACK).zip(0..);
        let (alike, back) =
            recent.min_by_key(|(other, _)| Reverse(shared(other))).unwrap_or(("", 0));
        Definition { back, spelling: Spelling::new(alike, key) }
    }

    /// The key that this defines after those `known` and those that are `new`.
    pub fn key(&self, known: &Dictionary, new: &[String]) -> Result<String, Flaw> {
        let last = (known.len() + new.len()) as u64;
        match last.checked_sub(self.back.saturating_add(1)).map(|slot| slot as usize) {
            Some(slot) if slot < known.len() => self.spelling.key(known.key(slot as Slot)),
            Some(slot) => self.spelling.key(&new[slot - known.len()]),
            None => self.spelling.key(""),
        }
    }
}

#[derive(Debug, Clone, Default)]
pub struct Dictionary {
    pages: Vec<Page>,
    /// Every key end to end, with the offset at which each one ends.
    text: String,
    ends: Vec<u32>,
    /// Slots in the order of their keys.
    sorted: Vec<Slot>,
    /// Where the shared keys are in that. A write to one looks it up in every author's dictionary.
    shared: Range<usize>,
    /// A bit for each of their slots, so that a fold need not read a key.
    shared_slots: Vec<u64>,
    urgent: OnceLock<Vec<Slot>>,
    /// One of the keys is its author's list of sessions.
    pub(crate) has_a_list: bool,
    /// One is [`FLOORS`], which readers look for in every author's dictionary, and few have.
    pub(crate) has_floors: bool,
}

impl Dictionary {
    pub(crate) fn len(&self) -> usize {
        self.ends.len()
    }

    /// Without those in which its author signs facts about itself.
    pub(crate) fn clients_keys(&self) -> usize {
        self.len() - (self.rank(facts::AFTER_HIDDEN) - self.rank(facts::HIDDEN))
    }

    /// In memory.
    pub(crate) fn bytes(&self) -> usize {
        self.text.len() + 8 * self.len()
    }

    pub(crate) fn text_bytes(&self) -> usize {
        self.text.len()
    }

    pub fn pages(&self) -> &[Page] {
        &self.pages
    }

    pub fn key(&self, slot: Slot) -> &str {
        let from = slot.checked_sub(1).map_or(0, |before| self.ends[before as usize]);
        &self.text[from as usize..self.ends[slot as usize] as usize]
    }

    pub(crate) fn is_shared(&self, slot: Slot) -> bool {
        self.shared_slots.get(slot as usize / 64).is_some_and(|it| it >> (slot % 64) & 1 == 1)
    }

    /// Whether every key of `earlier` has the same slot here.
    pub(crate) fn extends(&self, earlier: &Dictionary) -> bool {
        std::ptr::eq(self, earlier)
            || self.ends.starts_with(&earlier.ends) && self.text.starts_with(&earlier.text)
    }

    /// The slots of the keys that every node takes live, in order.
    pub(crate) fn urgent(&self) -> &[Slot] {
        let is_urgent = |&slot: &Slot| urgent_snapshot::is_urgent(self.key(slot));
        self.urgent.get_or_init(|| (0..self.len() as Slot).filter(is_urgent).collect())
    }

    /// The keys before a slot, backwards.
    pub fn before(&self, slot: usize) -> impl Iterator<Item = &str> {
        (0..slot as Slot).rev().map(|slot| self.key(slot))
    }

    pub fn slot(&self, key: &str) -> Option<Slot> {
        self.sorted.get(self.rank(key)).copied().filter(|&slot| self.key(slot) == key)
    }

    /// In order, from `first` or the key that would follow it.
    pub fn keys_from(&self, first: &str) -> impl Iterator<Item = &str> {
        self.sorted[self.rank(first)..].iter().map(|&slot| self.key(slot))
    }

    /// This dictionary with more keys, each of which `owner` must be free to add.
    pub fn with(&self, owner: Owner, keys: &[String]) -> Result<Dictionary, Flaw> {
        let mut grown = self.indexing(owner, keys)?;
        let mut slot = self.len();
        while slot < grown.len() {
            let first = slot - slot % KEYS_PER_PAGE;
            let unfinished = grown.pages.pop_if(|_| slot > first);
            let mut bytes = unfinished.map(|page| page.bytes().to_vec()).unwrap_or_default();
            while slot < grown.len().min(first + KEYS_PER_PAGE) {
                let previous = if slot > first { grown.key(slot as Slot - 1) } else { "" };
                Spelling::new(previous, grown.key(slot as Slot)).pack(&mut bytes);
                slot += 1;
            }
            grown.pages.push(Page::new(&bytes));
        }
        Ok(grown)
    }

    /// Most often `known` is these pages or their beginning, which saves sorting them again.
    pub fn from_pages(
        owner: Owner,
        pages: &[Page],
        known: &Arc<Dictionary>,
    ) -> Result<Arc<Dictionary>, Flaw> {
        if pages.iter().map(Page::id).eq(known.pages.iter().map(Page::id)) {
            return Ok(known.clone());
        }
        let whole = known.len() / KEYS_PER_PAGE;
        let same = |at: usize| pages.get(at).is_some_and(|page| page.id() == known.pages[at].id());
        let skipped = if (0..whole).all(same) { whole } else { 0 };
        let keys = read_pages(&pages[skipped..])?;
        let overlap = (skipped * KEYS_PER_PAGE..known.len()).map(|slot| known.key(slot as Slot));
        let grown = if keys.iter().take(overlap.len()).eq(overlap.clone()) {
            known.indexing(owner, &keys[overlap.len()..])?
        } else {
            Dictionary::default().indexing(owner, &read_pages(pages)?)?
        };
        Ok(Arc::new(Dictionary { pages: pages.to_vec(), ..grown }))
    }

    fn rank(&self, key: &str) -> usize {
        let among = if key.starts_with(SHARED) { self.shared.clone() } else { 0..self.len() };
        among.start + self.sorted[among].partition_point(|&slot| self.key(slot) < key)
    }

    /// Adds keys to everything but the pages.
    fn indexing(&self, owner: Owner, keys: &[String]) -> Result<Dictionary, Flaw> {
        let (len, bytes) = (self.len() + keys.len(), keys.iter().map(String::len).sum::<usize>());
        if len > KEYS_MAX || self.text.len() + bytes > TEXT_BYTES_MAX {
            return Err(Flaw::Full);
        }
        let mut text = String::with_capacity(self.text.len() + bytes);
        let (mut ends, mut sorted) = (Vec::with_capacity(len), Vec::with_capacity(len));
        text.push_str(&self.text);
        ends.extend(&self.ends);
        for key in keys {
            if !is_well_formed(key) || !owner.may_write(key) {
                return Err(Flaw::ForeignKey(key.clone()));
            }
            text.push_str(key);
            ends.push(text.len() as u32);
        }
        let mut new: Vec<(&String, Slot)> = keys.iter().zip(self.len() as Slot..).collect();
        new.sort_unstable();
        let (mut copied, mut previous) = (0, None);
        for (key, slot) in new {
            let rank = self.rank(key);
            let known = self.sorted.get(rank).is_some_and(|&slot| self.key(slot) == key);
            if known || previous.replace(key) == Some(key) {
                return Err(Flaw::Malformed);
            }
            sorted.extend(&self.sorted[copied..rank]);
            sorted.push(slot);
            copied = rank;
        }
        sorted.extend(&self.sorted[copied..]);
        let start = self.shared.start + keys.iter().filter(|key| key.as_str() < SHARED).count();
        let count = self.shared.len() + keys.iter().filter(|key| key.starts_with(SHARED)).count();
        let mut shared_slots = self.shared_slots.clone();
        for (_, slot) in keys.iter().zip(self.len()..).filter(|it| it.0.starts_with(SHARED)) {
            shared_slots.resize(slot / 64 + 1, 0);
            shared_slots[slot / 64] |= 1 << (slot % 64);
        }
        let urgent = self.urgent.get().map(|known| {
            let new =
                keys.iter().zip(self.len() as Slot..).filter(|it| urgent_snapshot::is_urgent(it.0));
            Vec::from_iter(known.iter().copied().chain(new.map(|it| it.1)))
        });
        Ok(Dictionary {
            pages: self.pages.clone(),
            urgent: urgent.map(OnceLock::from).unwrap_or_default(),
            text,
            ends,
            sorted,
            shared: start..start + count,
            shared_slots,
            has_a_list: self.has_a_list || keys.iter().any(|key| is_a_list(key)),
            has_floors: self.has_floors || keys.iter().any(|key| key == FLOORS),
        })
    }
}

/// Every page but the last must be full, and the last not empty.
fn read_pages(pages: &[Page]) -> Result<Vec<String>, Flaw> {
    let mut keys: Vec<String> = Vec::new();
    for (at, page) in pages.iter().enumerate() {
        let (mut from, first) = (Unpack(page.bytes()), at * KEYS_PER_PAGE);
        if keys.len() != first || from.is_empty() {
            return Err(Flaw::Malformed);
        }
        while !from.is_empty() {
            let previous = keys[first..].last().map_or("", String::as_str);
            keys.push(Spelling::unpack(&mut from)?.key(previous)?);
            if keys.len() > first + KEYS_PER_PAGE {
                return Err(Flaw::Malformed);
            }
        }
    }
    Ok(keys)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const KEY: &str = "(a/|fleet|fleet/|fleet0/|z/)[a-c]{1,2}";

    proptest! {
        #[test]
        fn keys_on_either_side_of_the_shared_ones_are_found_in_order(
            keys in prop::collection::hash_set(KEY, 0..30),
            sought in KEY,
        ) {
            let keys: Vec<String> = keys.into_iter().collect();
            let grow = |known: Dictionary, new| known.with(Owner::Checked, new).unwrap();
            let dictionary = keys.chunks(4).fold(Dictionary::default(), grow);
            let slot = keys.iter().position(|key| *key == sought);
            prop_assert_eq!(dictionary.slot(&sought), slot.map(|it| it as Slot));
            let mut later: Vec<_> = keys.iter().filter(|key| **key >= sought).collect();
            later.sort();
            prop_assert!(dictionary.keys_from(&sought).eq(later));
        }
    }
}
