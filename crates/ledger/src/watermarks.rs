//! Which proposals have been judged, in a few bytes for each start of each member.
//!
//! A proposal can be ordered many times, and a start's proposals in any order. The ledger can't
//! keep every id, and a liar can make up starts and sequences without end. So memory is bounded,
//! and whatever it lets go of counts as judged: forgetting can silence a proposal, but can never
//! repeat one. Only an author's own signatures move its marks, so a liar silences only itself.
//!
//! An honest author must never be silenced, whatever its clock or disk. So it has two kinds of
//! start, which are remembered apart. Of the *passing* kind only the latest few are kept, and it
//! uses one only when it can see that this will do. All else goes under a *lasting* start, of which
//! there is room for more than a machine's life should need.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{MemberId, StartId, Timestamp};

use crate::Origin;

/// A proposal is judged as long as none of its start is judged this far ahead of it.
pub const SEQUENCE_WINDOW: u64 = 4096;

const WORDS_MAX: u64 = SEQUENCE_WINDOW / 64 + 1;

const PASSING_STARTS_MAX: usize = 32;

/// An honest start takes one word, and so this is how many lasting ones are kept.
const LASTING_WORDS_MAX: usize = 1024;

const LASTING_BIT: u64 = 1 << 63;

/// How long the ledger remembers a start. Its id says which.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Memory {
    Passing,
    Lasting,
}

impl Memory {
    pub fn of(start: StartId) -> Memory {
        if start.0 & LASTING_BIT == 0 { Memory::Passing } else { Memory::Lasting }
    }

    /// The start of this kind that goes with a drawn id.
    pub fn start(self, drawn: StartId) -> StartId {
        match self {
            Memory::Passing => StartId(drawn.0 & !LASTING_BIT),
            Memory::Lasting => StartId(drawn.0 | LASTING_BIT),
        }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Watermarks(BTreeMap<MemberId, BTreeMap<Memory, Marks>>);

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Marks {
    starts: BTreeMap<StartId, Start>,
    /// All that the forgotten starts had judged was made at or before this.
    horizon: Option<Timestamp>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Start {
    /// Every sequence below 64 times this is judged.
    first_word: u64,
    /// One bit for each sequence from there on.
    words: Vec<u64>,
    last_made: Timestamp,
}

impl Watermarks {
    pub fn has_judged(&self, origin: &Origin) -> bool {
        self.start(origin).is_some_and(|start| start.contains(origin.sequence))
    }

    /// Whether the proposal would count as judged even after its start is forgotten.
    pub fn cover(&self, origin: &Origin, made: Timestamp) -> bool {
        let in_start = |start: &Start| start.contains(origin.sequence) && made <= start.last_made;
        self.start(origin).is_some_and(in_start) || Some(made) <= self.horizon(origin)
    }

    pub fn horizon(&self, origin: &Origin) -> Option<Timestamp> {
        self.marks(origin)?.horizon
    }

    /// Whether a passing start's proposal of this date would outlast many more starts.
    pub fn is_well_dated(&self, author: MemberId, made: Timestamp) -> bool {
        self.0.get(&author).and_then(|it| it.get(&Memory::Passing)).is_none_or(|marks| {
            let later = marks.starts.values().filter(|start| start.last_made >= made).count();
            Some(made) > marks.horizon && later < PASSING_STARTS_MAX / 2
        })
    }

    pub fn mark(&mut self, origin: Origin, made: Timestamp) {
        let memory = Memory::of(origin.start);
        let marks = self.0.entry(origin.author).or_default().entry(memory).or_default();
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

    fn marks(&self, origin: &Origin) -> Option<&Marks> {
        self.0.get(&origin.author)?.get(&Memory::of(origin.start))
    }

    fn start(&self, origin: &Origin) -> Option<&Start> {
        self.marks(origin)?.starts.get(&origin.start)
    }
}

impl Marks {
    fn is_overfull(&self, memory: Memory) -> bool {
        let words = self.starts.values().map(|start| start.words.len().max(1));
        match memory {
            Memory::Passing => self.starts.len() > PASSING_STARTS_MAX,
            Memory::Lasting => words.sum::<usize>() > LASTING_WORDS_MAX,
        }
    }
}

impl Start {
    fn contains(&self, sequence: u64) -> bool {
        let Some(at) = (sequence / 64).checked_sub(self.first_word) else { return true };
        at < self.words.len() as u64 && self.words[at as usize] >> (sequence % 64) & 1 == 1
    }

    fn insert(&mut self, sequence: u64) {
        let Some(at) = (sequence / 64).checked_sub(self.first_word) else { return };
        let overflow = (at + 1).saturating_sub(WORDS_MAX);
        self.advance(overflow);
        let at = (at - overflow) as usize;
        self.words.resize(self.words.len().max(at + 1), 0);
        self.words[at] |= 1 << (sequence % 64);
        self.advance(self.words.iter().take_while(|&&word| word == u64::MAX).count() as u64);
    }

    fn advance(&mut self, words: u64) {
        self.words.drain(..words.min(self.words.len() as u64) as usize);
        self.first_word += words;
    }
}
