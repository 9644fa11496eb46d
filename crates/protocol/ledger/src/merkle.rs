//! The order as a Merkle tree that only grows, shaped as in RFC 9162.
//!
//! A tree of any size is a row of perfect subtrees, its *peaks*, one for each set bit of the size.
//! A perfect subtree's hash never changes, so whoever trusts the peaks can check any old run of
//! entries against them, and can go on appending, without holding anything else.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Hash;

/// Far more entries than a fleet will make, and small enough that no shift here overflows.
const LEVEL_MAX: u8 = 48;

/// The `index`th run of `2^level` entries.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Subtree {
    pub level: u8,
    pub index: u64,
}

impl Subtree {
    /// Positions count from 1.
    pub fn leaf(position: u64) -> Subtree {
        Subtree { level: 0, index: position - 1 }
    }

    /// The peaks of a tree of `size` entries, from the left.
    pub fn peaks(size: u64) -> impl Iterator<Item = Subtree> {
        let levels = (0..=LEVEL_MAX).rev().filter(move |level| size >> level & 1 == 1);
        levels.map(move |level| Subtree { level, index: (size >> level) - 1 })
    }

    /// Whether all of it lies in a tree of `size` entries. Check this of any that a peer names.
    pub fn is_within(self, size: u64) -> bool {
        self.level <= LEVEL_MAX && self.index < size >> self.level
    }

    pub fn positions(self) -> std::ops::RangeInclusive<u64> {
        (self.index << self.level) + 1..=(self.index + 1) << self.level
    }

    pub fn parent(self) -> Subtree {
        Subtree { level: self.level + 1, index: self.index / 2 }
    }

    pub fn sibling(self) -> Subtree {
        Subtree { index: self.index ^ 1, ..self }
    }

    pub fn children(self) -> Option<[Subtree; 2]> {
        let level = self.level.checked_sub(1)?;
        Some([0, 1].map(|side| Subtree { level, index: self.index * 2 + side }))
    }

    /// Itself and its ancestors, up to its peak in a tree of `size` entries.
    pub fn ancestors(self, size: u64) -> impl Iterator<Item = Subtree> {
        std::iter::successors(Some(self), |below| Some(below.parent()))
            .take_while(move |subtree| subtree.is_within(size))
    }

    /// Its parent's hash, from its own and its sibling's.
    pub fn join(self, own: Hash, sibling: Hash) -> Hash {
        if self.index.is_multiple_of(2) { branch(own, sibling) } else { branch(sibling, own) }
    }
}

pub fn branch(left: Hash, right: Hash) -> Hash {
    Hash::of("order branch", &(left, right))
}

/// The peaks' hashes: all that it takes to know the root and to append.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peaks {
    size: u64,
    peaks: Vec<Hash>,
}

impl Peaks {
    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn root(&self) -> Hash {
        root_of(&self.peaks)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Subtree, Hash)> {
        Subtree::peaks(self.size).zip(self.peaks.iter().copied())
    }

    /// Whether the peaks alone show that this tree did not grow into `later`.
    pub fn conflicts_with(&self, later: &Peaks) -> bool {
        let mut pairs = self.iter().zip(later.iter());
        later.size < self.size || pairs.any(|(ours, theirs)| ours.0 == theirs.0 && ours != theirs)
    }

    /// Appends a leaf, and returns the subtrees that it completes, from the leaf up.
    pub fn push(&mut self, leaf: Hash) -> Vec<(Subtree, Hash)> {
        self.push_subtree(Subtree::leaf(self.size + 1), leaf)
    }

    /// The same for any subtree that begins where this tree ends.
    fn push_subtree(&mut self, mut subtree: Subtree, mut hash: Hash) -> Vec<(Subtree, Hash)> {
        self.size += 1 << subtree.level;
        let mut completed = vec![(subtree, hash)];
        while subtree.index % 2 == 1
            && let Some(left) = self.peaks.pop()
        {
            (subtree, hash) = (subtree.parent(), branch(left, hash));
            completed.push((subtree, hash));
        }
        self.peaks.push(hash);
        completed
    }
}

/// From the hashes of [`Subtree::peaks`].
pub fn root_of(peaks: &[Hash]) -> Hash {
    peaks.iter().copied().rev().reduce(|right, left| branch(left, right)).unwrap_or(Hash::ZERO)
}

/// The hashes that lead from one entry to the root.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Inclusion {
    /// From the leaf up to its peak.
    siblings: Vec<Hash>,
    other_peaks: Vec<Hash>,
}

impl Inclusion {
    /// For a `position` from 1 to `size`, from wherever the caller keeps subtrees' hashes.
    pub fn gather<E>(
        position: u64,
        size: u64,
        hash_of: impl Fn(Subtree) -> Result<Hash, E>,
    ) -> Result<Inclusion, E> {
        let siblings = Subtree::leaf(position).ancestors(size).map(Subtree::sibling);
        let siblings = siblings.filter(|sibling| sibling.is_within(size));
        let others = Subtree::peaks(size).filter(|peak| !peak.positions().contains(&position));
        Ok(Inclusion {
            siblings: siblings.map(&hash_of).collect::<Result<_, _>>()?,
            other_peaks: others.map(&hash_of).collect::<Result<_, _>>()?,
        })
    }

    /// The root of a tree of `size` with `leaf` at `position`, if this is a path of that shape.
    pub fn root(&self, leaf: Hash, position: u64, size: u64) -> Option<Hash> {
        let (place, peak) = Subtree::peaks(size)
            .enumerate()
            .find(|(_, peak)| peak.positions().contains(&position))?;
        if self.siblings.len() != usize::from(peak.level)
            || self.other_peaks.len() + 1 != size.count_ones() as usize
        {
            return None;
        }
        let climb = Subtree::leaf(position).ancestors(size).zip(&self.siblings);
        let mut peaks = self.other_peaks.clone();
        peaks.insert(place, climb.fold(leaf, |hash, (at, &sibling)| at.join(hash, sibling)));
        Some(root_of(&peaks))
    }
}

/// The hashes that lead from a tree to the root of a larger one, and so show that it begins with
/// the same entries. It is RFC 9162's consistency proof, less what the smaller tree's peaks give.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsistencyProof {
    /// To the right of the climb from the last entry up to its peak in the larger tree.
    siblings: Vec<Hash>,
    /// The root of the peaks after that one, if there are any.
    rest: Option<Hash>,
}

impl ConsistencyProof {
    /// From a tree of `size` entries, which is from 1 to `larger`.
    pub fn gather(
        size: u64,
        larger: u64,
        hash_of: impl Fn(Subtree) -> Option<Hash>,
    ) -> Option<ConsistencyProof> {
        let later = Subtree::peaks(larger).filter(|peak| *peak.positions().start() > size);
        let later: Vec<_> = later.map(&hash_of).collect::<Option<_>>()?;
        Some(ConsistencyProof {
            siblings: ConsistencyProof::climb(size, larger).map(&hash_of).collect::<Option<_>>()?,
            rest: (!later.is_empty()).then(|| root_of(&later)),
        })
    }

    /// The root of a tree of `larger` entries that begins with `tree`, if this is of that shape.
    pub fn root(&self, tree: &Peaks, larger: u64) -> Option<Hash> {
        let (mut grown, mut siblings) = (tree.clone(), self.siblings.iter());
        for subtree in ConsistencyProof::climb(tree.size, larger) {
            grown.push_subtree(subtree, *siblings.next()?);
        }
        let is_of_shape = siblings.next().is_none() && self.rest.is_some() == (grown.size < larger);
        grown.peaks.extend(self.rest);
        is_of_shape.then(|| grown.root())
    }

    fn climb(size: u64, larger: u64) -> impl Iterator<Item = Subtree> {
        let siblings = Subtree::leaf(size).ancestors(larger).map(Subtree::sibling);
        siblings.filter(move |sibling| sibling.index % 2 == 1 && sibling.is_within(larger))
    }
}
