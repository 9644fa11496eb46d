//! Which proposals have been judged, in a few bytes for each start of each member.
//!
//! A proposal can be ordered many times, and a start's proposals in any order. The ledger can't
//! keep every id, and a liar can make up starts and sequences without end. So memory is bounded,
//! and whatever it lets go of counts as judged: forgetting can silence a proposal, but can never
//! repeat one. Only an author's own signatures move its marks, so a liar silences only itself.
//!
//! An honest author must never be silenced, whatever its clock or disk. So it has two kinds of
//! start, which are remembered apart. It uses one of the *passing* kind only when it can see that
//! to forget the earlier ones will do no harm. All else goes under a *lasting* start, of which
//! there is room for more than a machine's life should need.
//!
//! A thief can ruin a member's marks, and they can't be wiped when its key is replaced, since the
//! next key signs the same proposals again. So a start's id bears a *tag* of the key under which it
//! began. Each new key gets marks of its own for the starts that bear its tag, and no earlier key
//! can have touched those.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, IncarnationId, Member, MemberId, PublicKey, Timestamp};

use crate::Origin;

/// A proposal is judged as long as none of its start is judged this far ahead of it.
pub const SEQUENCE_WINDOW: u64 = 4096;

const WORDS_MAX: u64 = SEQUENCE_WINDOW / 64 + 1;

/// These are kept however wide they are.
const PASSING_STARTS_MAX: usize = 32;

/// An honest start takes one word, and so this is how many of each kind there is room for.
const KEPT_WORDS_MAX: usize = 1024;

const LASTING_BIT: u64 = 1 << 63;

/// Of a start's id. The 51 bits that are left keep one key's starts apart.
const TAG_BITS: u64 = 0xfff << TAG_SHIFT;
const TAG_SHIFT: u32 = 51;

/// Of the key under which a start began.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Tag(u16);

impl Tag {
    fn of(key: PublicKey) -> Tag {
        let hash = Hash::of("start tag", &key);
        Tag::on(IncarnationId(u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]))))
    }

    fn on(start: IncarnationId) -> Tag {
        Tag(((start.0 & TAG_BITS) >> TAG_SHIFT) as u16)
    }
}

/// The id for a start that begins under `key`.
pub fn start_under(drawn: IncarnationId, key: PublicKey) -> IncarnationId {
    IncarnationId(drawn.0 & !TAG_BITS | u64::from(Tag::of(key).0) << TAG_SHIFT)
}

/// Whether the start bears the tag of a key that the member has had, and so stays under its marks.
pub(crate) fn has_its_marks(start: IncarnationId, member: &Member) -> bool {
    member.former_keys.iter().chain([&member.key]).any(|&it| Tag::of(it) == Tag::on(start))
}

/// Whether the first of a member's keys whose tag the start bears came after `key`.
pub(crate) fn began_after(start: IncarnationId, member: &Member, key: PublicKey) -> bool {
    let keys = || member.former_keys.iter().chain([&member.key]);
    keys().position(|&it| Tag::of(it) == Tag::on(start)) > keys().position(|&it| it == key)
}

/// How long the ledger remembers a start. Its id says which.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Memory {
    Passing,
    Lasting,
}

impl Memory {
    pub fn of(start: IncarnationId) -> Memory {
        if start.0 & LASTING_BIT == 0 { Memory::Passing } else { Memory::Lasting }
    }

    /// The start of this kind that goes with a drawn id.
    pub fn start(self, drawn: IncarnationId) -> IncarnationId {
        match self {
            Memory::Passing => IncarnationId(drawn.0 & !LASTING_BIT),
            Memory::Lasting => IncarnationId(drawn.0 | LASTING_BIT),
        }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Watermarks(BTreeMap<MemberId, Author>);

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Author {
    /// For each of its keys after the first.
    later: BTreeMap<Tag, BTreeMap<Memory, Marks>>,
    /// For every start that bears none of those tags.
    first: BTreeMap<Memory, Marks>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Marks {
    starts: BTreeMap<IncarnationId, Incarnation>,
    /// All that the forgotten starts had judged was made at or before this.
    horizon: Option<Timestamp>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Incarnation {
    /// Every sequence below 64 times this is judged.
    first_word: u64,
    /// One bit for each sequence from there on.
    words: Vec<Bits>,
    last_made: Timestamp,
}

/// An honest one is mostly a run of ones, so it is written as the length of that and what is left.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u128", into = "u128")]
struct Bits(u64);

impl Bits {
    fn rest(self) -> u64 {
        self.0.unbounded_shr(self.0.trailing_ones())
    }
}

impl From<Bits> for u128 {
    fn from(word: Bits) -> u128 {
        u128::from(word.rest()) << 7 | u128::from(word.0.trailing_ones())
    }
}

impl From<u128> for Bits {
    fn from(written: u128) -> Bits {
        let (rest, ones) = ((written >> 7) as u64, written as u32 & 127);
        Bits(rest.unbounded_shl(ones) | !u64::MAX.unbounded_shl(ones))
    }
}

impl Watermarks {
    pub fn has_judged(&self, origin: &Origin) -> bool {
        self.start(origin).is_some_and(|start| start.contains(origin.sequence))
    }

    /// Whether the proposal would count as judged even after its start is forgotten.
    pub fn cover(&self, origin: &Origin, made: Timestamp) -> bool {
        let in_start =
            |start: &Incarnation| start.contains(origin.sequence) && made <= start.last_made;
        self.start(origin).is_some_and(in_start) || Some(made) <= self.horizon(origin)
    }

    pub fn horizon(&self, origin: &Origin) -> Option<Timestamp> {
        self.marks(origin)?.horizon
    }

    /// Whether a passing start's proposal of this date would outlast many more starts.
    pub fn is_well_dated(&self, author: MemberId, key: PublicKey, made: Timestamp) -> bool {
        let start = Memory::Passing.start(start_under(IncarnationId(0), key));
        self.marks(&Origin { author, start, sequence: 0 }).is_none_or(|marks| {
            let later = marks.starts.values().filter(|start| start.last_made >= made).count();
            Some(made) > marks.horizon && later < PASSING_STARTS_MAX / 2
        })
    }

    pub fn mark(&mut self, origin: Origin, made: Timestamp) {
        let (author, memory) = (self.0.entry(origin.author).or_default(), Memory::of(origin.start));
        let of_key = author.later.get_mut(&Tag::on(origin.start)).unwrap_or(&mut author.first);
        let marks = of_key.entry(memory).or_default();
        let start = marks.starts.entry(origin.start).or_default();
        start.insert(origin.sequence);
        start.last_made = start.last_made.max(made);
        while marks.is_overfull(memory)
            && let Some((last_made, oldest)) =
                marks.starts.iter().map(|(&id, start)| (start.last_made, id)).min()
        {
            marks.starts.remove(&oldest);
            marks.horizon = marks.horizon.max(Some(last_made));
        }
    }

    /// To be called once nothing more is judged under its last key.
    pub fn rekey(&mut self, id: MemberId, member: &Member) {
        let tag = Tag::of(member.key);
        // Otherwise it shares that key's marks, or what they hold could be judged again.
        if !member.former_keys.iter().any(|&key| Tag::of(key) == tag) {
            self.0.entry(id).or_default().later.entry(tag).or_default();
        }
    }

    fn marks(&self, origin: &Origin) -> Option<&Marks> {
        let author = self.0.get(&origin.author)?;
        let of_key = author.later.get(&Tag::on(origin.start)).unwrap_or(&author.first);
        of_key.get(&Memory::of(origin.start))
    }

    fn start(&self, origin: &Origin) -> Option<&Incarnation> {
        self.marks(origin)?.starts.get(&origin.start)
    }
}

impl Marks {
    fn is_overfull(&self, memory: Memory) -> bool {
        let words = self.starts.values().map(Incarnation::room);
        let is_full = words.sum::<usize>() > KEPT_WORDS_MAX;
        match memory {
            Memory::Passing => self.starts.len() > PASSING_STARTS_MAX && is_full,
            Memory::Lasting => is_full,
        }
    }
}

impl Incarnation {
    /// In words, none of which takes over 20 bytes. A liar's numbers can be longer than honest ones.
    fn room(&self) -> usize {
        let is_long = self.first_word >= 1 << 14
            || self.last_made.0 >= 1 << 42
            || matches!(self.words[..], [only] if only.rest() >= 1 << 7);
        self.words.len().max(1) + usize::from(is_long)
    }

    fn contains(&self, sequence: u64) -> bool {
        let Some(at) = (sequence / 64).checked_sub(self.first_word) else { return true };
        at < self.words.len() as u64 && self.words[at as usize].0 >> (sequence % 64) & 1 == 1
    }

    fn insert(&mut self, sequence: u64) {
        let Some(at) = (sequence / 64).checked_sub(self.first_word) else { return };
        let overflow = (at + 1).saturating_sub(WORDS_MAX);
        self.advance(overflow);
        let at = (at - overflow) as usize;
        self.words.resize(self.words.len().max(at + 1), Bits(0));
        self.words[at].0 |= 1 << (sequence % 64);
        self.advance(self.words.iter().take_while(|word| word.0 == u64::MAX).count() as u64);
    }

    fn advance(&mut self, words: u64) {
        self.words.drain(..words.min(self.words.len() as u64) as usize);
        self.first_word += words;
    }
}
