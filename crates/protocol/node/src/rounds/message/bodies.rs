//! The bodies of round blocks, packed. Those of a round cite the same few events, so each is named
//! once, and by its author alone if the reader should hold it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Aggregate, Hash, Height, Timestamp};
use tidewatch_order::{CANDIDATES, Citation, PROPOSAL_BLOCKS_MAX, RoundBlock};

use super::Place;

/// A position in one of a message's tables.
pub(crate) type Index = u32;

/// A few bytes make a body, so this bounds what a message unpacks to.
const BODIES_MAX: usize = Aggregate::PARTS_MAX;
const CITATIONS_MAX: usize = 1 + PROPOSAL_BLOCKS_MAX + CANDIDATES;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bodies {
    earliest: Timestamp,
    names: Vec<(Place, Option<Hash>)>,
    /// How many milliseconds later each is, and which of the names it cites.
    bodies: Vec<(u64, Vec<Index>)>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Unread {
    #[error("the bodies cite events whose hashes are not known here")]
    Lacks(Vec<Place>),
    #[error("the bodies cite another variant of an event than the one that is known here")]
    Differs,
    #[error("the bodies are too many, or refer to what is not in the message")]
    Malformed,
}

impl Bodies {
    pub const MAX: usize = BODIES_MAX;

    pub fn pack(round_blocks: &[&RoundBlock], is_known: impl Fn(Place, Hash) -> bool) -> Bodies {
        let cited = Vec::from_iter(BTreeSet::from_iter(
            round_blocks.iter().flat_map(|it| Place::cited_by(it)),
        ));
        let earliest =
            round_blocks.iter().map(|round_block| round_block.time).min().unwrap_or_default();
        let pack = |round_block: &&RoundBlock| {
            let index = |name| cited.partition_point(|it| *it < name) as Index;
            (round_block.time.0 - earliest.0, Place::cited_by(round_block).map(index).collect())
        };
        let name =
            |&(place, hash): &(Place, Hash)| (place, (!is_known(place, hash)).then_some(hash));
        let (names, bodies) =
            (cited.iter().map(name).collect(), round_blocks.iter().map(pack).collect());
        Bodies { earliest, names, bodies }
    }

    pub fn unpack(
        &self,
        height: Height,
        hash_of: impl Fn(Place) -> Option<Hash>,
    ) -> Result<Vec<RoundBlock>, Unread> {
        if self.bodies.len() > BODIES_MAX || self.names.len() > self.bodies.len() * CITATIONS_MAX {
            return Err(Unread::Malformed);
        }
        let (mut cited, mut lacking) = (Vec::new(), Vec::new());
        for &(place, hash) in &self.names {
            match hash.or_else(|| hash_of(place)) {
                Some(hash) => cited.push((place, hash)),
                None => lacking.push(place),
            }
        }
        if !lacking.is_empty() {
            lacking.truncate(CITATIONS_MAX);
            return Err(Unread::Lacks(lacking));
        }
        let unpack = |(later, citations): &(u64, Vec<Index>)| {
            let (mut list, mut payload_blocks) = (None, Vec::new());
            for &index in Some(citations).filter(|it| it.len() <= CITATIONS_MAX)? {
                let &(place, hash) = cited.get(index as usize)?;
                match place.slot() {
                    Some(slot) => payload_blocks.push((slot, hash)),
                    None => list = Some(Citation { author: place.author(), hash }),
                }
            }
            let time = Timestamp(self.earliest.0.checked_add(*later)?);
            Some(RoundBlock { height, time, list, payload_blocks: payload_blocks.into() })
        };
        self.bodies.iter().map(unpack).collect::<Option<_>>().ok_or(Unread::Malformed)
    }

    /// Roughly what they take to hold as they are.
    pub fn memory_bytes(&self) -> usize {
        let citations: usize = self.bodies.iter().map(|it| size_of_val(it.1.as_slice())).sum();
        size_of_val(self.names.as_slice()) + size_of_val(self.bodies.as_slice()) + citations
    }
}
