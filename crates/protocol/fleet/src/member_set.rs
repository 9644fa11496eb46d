//! A set of members as a bitmap, which on the wire takes whichever of three forms is shortest.

use std::fmt;

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::{MEMBERS_MAX, MemberId, codec};

/// Every event has a set, and each is combined with others many times: up to 512 members, none
/// of that touches the heap.
const WORDS_INLINE: usize = 8;

pub static NOBODY: MemberSet = MemberSet::new();

#[derive(Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "Form", try_from = "Form")]
pub struct MemberSet {
    /// Never ends in a zero, so that equal sets are equal values.
    words: SmallVec<[u64; WORDS_INLINE]>,
}

impl MemberSet {
    pub const fn new() -> MemberSet {
        MemberSet { words: SmallVec::new_const() }
    }

    #[inline]
    pub fn contains(&self, id: MemberId) -> bool {
        self.words.get(id.index() / 64).is_some_and(|word| word >> (id.index() % 64) & 1 == 1)
    }

    /// Whether the member is new to the set.
    #[inline]
    pub fn insert(&mut self, id: MemberId) -> bool {
        let (at, new) = (id.index() / 64, !self.contains(id));
        if at >= self.words.len() {
            self.words.resize(at + 1, 0);
        }
        self.words[at] |= 1 << (id.index() % 64);
        new
    }

    /// Whether the member was in the set.
    pub fn remove(&mut self, id: MemberId) -> bool {
        let present = self.contains(id);
        if present {
            self.words[id.index() / 64] ^= 1 << (id.index() % 64);
            self.trim();
        }
        present
    }

    pub fn len(&self) -> usize {
        self.words.iter().map(|word| word.count_ones() as usize).sum()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    pub fn is_subset(&self, other: &MemberSet) -> bool {
        self.words.len() <= other.words.len()
            && self.words.iter().zip(&other.words).all(|(ours, theirs)| ours & !theirs == 0)
    }

    /// How many are in both.
    pub fn overlap(&self, other: &MemberSet) -> usize {
        let both = self.words.iter().zip(&other.words).map(|(ours, theirs)| ours & theirs);
        both.map(|word| word.count_ones() as usize).sum()
    }

    pub fn union(&self, other: &MemberSet) -> MemberSet {
        let (long, short) = self.by_length(other);
        MemberSet::combine(&long.words, short, |long, short| long | short)
    }

    /// Makes this the union, with no new set.
    pub fn insert_all(&mut self, other: &MemberSet) {
        if other.words.len() > self.words.len() {
            self.words.resize(other.words.len(), 0);
        }
        self.words.iter_mut().zip(&other.words).for_each(|(ours, theirs)| *ours |= theirs);
    }

    /// Adds those of `these` that are not in `but`, with no new set.
    pub fn insert_difference(&mut self, these: &MemberSet, but: &MemberSet) {
        self.words.resize(self.words.len().max(these.words.len()), 0);
        let but = but.words.iter().chain(std::iter::repeat(&0));
        (self.words.iter_mut().zip(&these.words).zip(but))
            .for_each(|((ours, it), but)| *ours |= it & !but);
        self.trim();
    }

    /// Makes this the union, and leaves in `other` those who were in both.
    pub(crate) fn carry(&mut self, other: &mut MemberSet) {
        self.words.resize(self.words.len().max(other.words.len()), 0);
        for (ours, theirs) in self.words.iter_mut().zip(&mut other.words) {
            (*ours, *theirs) = (*ours | *theirs, *ours & *theirs);
        }
        other.trim();
    }

    pub fn intersection(&self, other: &MemberSet) -> MemberSet {
        let (long, short) = self.by_length(other);
        MemberSet::combine(&short.words, long, |short, long| short & long)
    }

    pub fn difference(&self, other: &MemberSet) -> MemberSet {
        MemberSet::combine(&self.words, other, |ours, theirs| ours & !theirs)
    }

    pub fn symmetric_difference(&self, other: &MemberSet) -> MemberSet {
        let (long, short) = self.by_length(other);
        MemberSet::combine(&long.words, short, |long, short| long ^ short)
    }

    /// In ascending order.
    pub fn iter(&self) -> impl Iterator<Item = MemberId> + '_ {
        self.words.iter().enumerate().flat_map(|(at, &word)| {
            std::iter::successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1)))
                .take_while(|&rest| rest != 0)
                .map(move |rest| MemberId(at as u16 * 64 + rest.trailing_zeros() as u16))
        })
    }

    fn by_length<'a>(&'a self, other: &'a MemberSet) -> (&'a MemberSet, &'a MemberSet) {
        if self.words.len() >= other.words.len() { (self, other) } else { (other, self) }
    }

    /// Those of `words` that are beyond the end of `other` stay as they are.
    fn combine(words: &[u64], other: &MemberSet, op: impl Fn(u64, u64) -> u64) -> MemberSet {
        let mut set = MemberSet { words: SmallVec::from_slice(words) };
        set.words.iter_mut().zip(&other.words).for_each(|(word, &it)| *word = op(*word, it));
        set.trim();
        set
    }

    fn trim(&mut self) {
        self.words
            .truncate(self.words.iter().rposition(|&word| word != 0).map_or(0, |last| last + 1));
    }

    /// One more than the highest id.
    pub fn span(&self) -> usize {
        self.words.len() * 64 - self.words.last().map_or(0, |word| word.leading_zeros() as usize)
    }

    /// Every id under `span`.
    pub fn below(span: usize) -> MemberSet {
        let mut words: SmallVec<_> = smallvec![u64::MAX; span / 64];
        words.push((1 << (span % 64)) - 1);
        let mut set = MemberSet { words };
        set.trim();
        set
    }

    fn gaps(&self) -> Gaps {
        let mut next = 0;
        self.iter().map(|id| id.0 - std::mem::replace(&mut next, id.0 + 1)).collect()
    }

    fn from_gaps(gaps: &[u16]) -> Result<MemberSet, TooMany> {
        let mut next = 0;
        gaps.iter()
            .map(|&gap| {
                next += usize::from(gap) + 1;
                if next <= MEMBERS_MAX { Ok(MemberId(next as u16 - 1)) } else { Err(TooMany) }
            })
            .collect()
    }
}

/// The derived one would copy a word at a time.
impl Clone for MemberSet {
    #[inline]
    fn clone(&self) -> MemberSet {
        MemberSet { words: SmallVec::from_slice(&self.words) }
    }
}

impl Extend<MemberId> for MemberSet {
    fn extend<I: IntoIterator<Item = MemberId>>(&mut self, ids: I) {
        for id in ids {
            self.insert(id);
        }
    }
}

impl FromIterator<MemberId> for MemberSet {
    fn from_iter<I: IntoIterator<Item = MemberId>>(ids: I) -> MemberSet {
        let mut set = MemberSet::new();
        set.extend(ids);
        set
    }
}

impl fmt::Debug for MemberSet {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_set().entries(self.iter().map(|id| id.0)).finish()
    }
}

/// Between ids. Most fit one byte.
type Gaps = SmallVec<[u16; 32]>;

#[derive(Serialize, Deserialize)]
enum Form {
    Only(Gaps),
    AllBut { span: u16, gaps: Gaps },
    Bitmap(Vec<u8>),
}

#[derive(Debug, thiserror::Error)]
#[error("a member id is beyond the limit of {MEMBERS_MAX}")]
struct TooMany;

impl From<MemberSet> for Form {
    fn from(set: MemberSet) -> Form {
        let (span, len) = (set.span(), set.len());
        let bitmap_len = span.div_ceil(8);
        if len <= bitmap_len {
            return Form::Only(set.gaps());
        }
        if span - len + codec::encoded_len(&span) < bitmap_len {
            return Form::AllBut {
                span: span as u16,
                gaps: MemberSet::below(span).difference(&set).gaps(),
            };
        }
        Form::Bitmap(
            set.words.iter().flat_map(|word| word.to_le_bytes()).take(bitmap_len).collect(),
        )
    }
}

impl TryFrom<Form> for MemberSet {
    type Error = TooMany;

    fn try_from(packed: Form) -> Result<MemberSet, TooMany> {
        match packed {
            Form::Only(gaps) => MemberSet::from_gaps(&gaps),
            Form::AllBut { span, gaps } if usize::from(span) <= MEMBERS_MAX => {
                Ok(MemberSet::below(span.into()).difference(&MemberSet::from_gaps(&gaps)?))
            }
            Form::Bitmap(bytes) if bytes.len() * 8 <= MEMBERS_MAX => {
                let word = |bytes: &[u8]| {
                    bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
                };
                let mut set = MemberSet { words: bytes.chunks(8).map(word).collect() };
                set.trim();
                Ok(set)
            }
            _ => Err(TooMany),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn sets_of_any_two_lengths_combine_as_sets_do(
            a in prop::collection::btree_set(0..700u16, 0..40),
            b in prop::collection::btree_set(0..200u16, 0..150),
        ) {
            fn set<'a>(ids: impl IntoIterator<Item = &'a u16>) -> MemberSet {
                ids.into_iter().copied().map(MemberId).collect()
            }
            for (a, b) in [(&a, &b), (&b, &a), (&a, &a)] {
                let (mut ours, theirs) = (set(a), set(b));
                prop_assert_eq!(ours.union(&theirs), set(a.union(b)));
                prop_assert_eq!(ours.intersection(&theirs), set(a.intersection(b)));
                prop_assert_eq!(ours.difference(&theirs), set(a.difference(b)));
                prop_assert_eq!(ours.symmetric_difference(&theirs), set(a.symmetric_difference(b)));
                let (mut sum, mut carried, mut rest) = (ours.clone(), theirs.clone(), set(&[3]));
                sum.carry(&mut carried);
                prop_assert_eq!((sum, carried), (set(a.union(b)), set(a.intersection(b))));
                rest.insert_difference(&ours, &theirs);
                prop_assert_eq!(rest, set(a.difference(b).chain(&[3])));
                ours.insert_all(&theirs);
                prop_assert_eq!(ours, set(a.union(b)));
            }
        }

        #[test]
        fn a_set_and_its_complement_survive_the_wire(ids in prop::collection::btree_set(0..500u16, 0..300)) {
            let set: MemberSet = ids.iter().copied().map(MemberId).collect();
            prop_assert!(set.iter().map(|id| id.0).eq(ids));
            for set in [MemberSet::below(500).difference(&set), set] {
                prop_assert_eq!(codec::decode(&codec::encode(&set)), Ok(set));
            }
        }
    }

    #[test]
    fn nearly_everyone_takes_a_few_bytes() {
        let mut set = MemberSet::below(1000);
        set.remove(MemberId(70));
        assert_eq!(codec::encoded_len(&set), 5);
    }
}
