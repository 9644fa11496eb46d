//! Observed state as a reader sees it: every author's cell for a key, read together.
//!
//! A view is a function of the editions held and nothing else: no clock and no order of arrival.
//! It shares their pages, so taking one is cheap and reading it holds nobody up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewatch_fleet::{Hash, MemberId, Roster, Timestamp};

use crate::state::batch::Insertion;
use crate::state::cell::{Body, Cell, Kind};
use crate::state::dictionary::SHARED;
use crate::state::edition::Edition;
use crate::state::holding::Holding;
use crate::state::value::Value;

#[derive(Debug, Clone, PartialEq)]
pub struct Reading {
    pub key: String,
    pub content: Content,
    /// Who wrote a register's value, or last changed a counter or a set, and when by its clock.
    pub author: MemberId,
    pub time: Timestamp,
}

#[derive(Debug, Clone, PartialEq)]
pub enum Content {
    Register(Value),
    /// Adds that each fit 64 bits can meet in a sum that does not.
    Counter(i128),
    /// Sorted.
    Set(Vec<String>),
}

impl Content {
    pub fn kind(&self) -> Kind {
        match self {
            Content::Register(_) => Kind::Register,
            Content::Counter(_) => Kind::Counter,
            Content::Set(_) => Kind::Set,
        }
    }
}

#[derive(Debug, Clone)]
pub struct View {
    pub roster: Arc<Roster>,
    /// By author.
    editions: Vec<Arc<Edition>>,
}

impl View {
    /// `holdings` are in the order of their authors.
    pub fn of<'a>(roster: Arc<Roster>, holdings: impl IntoIterator<Item = &'a Holding>) -> View {
        View {
            roster,
            editions: holdings.into_iter().flat_map(Holding::branches).cloned().collect(),
        }
    }

    /// Covers every cell of every author, and not the streams by which they came to be.
    pub fn digest(&self) -> Hash {
        Hash::of("observed state", &self.roots().collect::<Vec<_>>())
    }

    /// The parts of the digest: a hash of the cells on each branch of each author.
    pub fn roots(&self) -> impl Iterator<Item = (MemberId, Hash)> {
        self.editions.iter().map(|edition| (edition.author, edition.root))
    }

    /// A shared key counts once for each author that has written it.
    pub fn cells(&self) -> usize {
        self.editions.iter().map(|edition| edition.contribution.keys.len()).sum()
    }

    /// When each author last wrote, by its own clock, as far as is known here.
    pub fn last_writes(&self) -> impl Iterator<Item = (MemberId, Timestamp)> {
        let authors = self.editions.chunk_by(|a, b| a.author == b.author);
        authors.filter_map(|branches| {
            branches.iter().map(|it| (it.author, it.contribution.time)).max()
        })
    }

    pub fn get(&self, key: &str) -> Option<Reading> {
        let authors = self.editions_under(key).chunk_by(|a, b| a.author == b.author);
        let cells = authors.filter_map(|branches| Some((branches[0].author, cell(branches, key)?)));
        read(key, &cells.collect::<Vec<_>>())
    }

    /// The first `limit` keys that start with `prefix` and sort after `after`.
    pub fn keys(&self, prefix: &str, after: &str, limit: usize) -> BTreeSet<&str> {
        let mut keys = BTreeSet::new();
        for edition in self.editions_under(prefix) {
            let candidates = edition.contribution.keys.keys_from(prefix.max(after));
            for key in candidates.take_while(|key| key.starts_with(prefix)) {
                if keys.len() == limit && keys.last().is_none_or(|last| key > *last) {
                    break;
                }
                if key > after && keys.insert(key) && keys.len() > limit {
                    keys.pop_last();
                }
            }
        }
        keys
    }

    pub fn scan(&self, prefix: &str, after: &str, limit: usize) -> Vec<Reading> {
        self.keys(prefix, after, limit).into_iter().filter_map(|key| self.get(key)).collect()
    }

    /// Those that can have a key that starts with `prefix`.
    fn editions_under(&self, prefix: &str) -> &[Arc<Edition>] {
        let Some((name, _)) = prefix.split_once('/').filter(|_| !prefix.starts_with(SHARED)) else {
            return &self.editions;
        };
        let Some(owner) = self.roster.by_name(name) else { return &[] };
        let from = self.editions.partition_point(|edition| edition.author < owner);
        &self.editions[from..self.editions.partition_point(|edition| edition.author <= owner)]
    }
}

/// One author's cell, joined over its branches.
pub(crate) fn cell(branches: &[Arc<Edition>], key: &str) -> Option<Cell> {
    let (first, others) = branches.split_first()?;
    let mut joined = first.contribution.cell(key);
    if others.is_empty() {
        return joined;
    }
    let mut lineage = first.lineage().clone();
    for other in others {
        joined = match (joined, other.contribution.cell(key)) {
            (Some(a), Some(b)) => Some(Cell::join((a, &lineage), (b, other.lineage()))),
            (a, b) => a.or(b),
        };
        lineage.absorb(other.lineage());
    }
    joined
}

/// Authors that could not see each other may give a shared key different types. The type with
/// the most authors stands, and the other cells stay hidden.
pub(crate) fn read(key: &str, cells: &[(MemberId, Cell)]) -> Option<Reading> {
    let authors = |kind| cells.iter().filter(|(_, cell)| cell.kind() == kind).count();
    let kinds = [Kind::Register, Kind::Set, Kind::Counter];
    let kind = kinds.into_iter().max_by_key(|&kind| (authors(kind), kind))?;
    let cells = || cells.iter().filter(|(_, cell)| cell.kind() == kind);

    // The latest write stands, unless a write that had seen it says otherwise. So a clock that is
    // years ahead pins nothing. Only liars can override each other in a ring, and time decides.
    let mut overridden = BTreeSet::new();
    for (_, cell) in cells() {
        if let Body::Register { overrides, .. } = &cell.body {
            overridden.extend(overrides.iter().copied());
        }
    }
    let (author, latest) = cells().max_by_key(|(author, cell)| {
        (!overridden.contains(&(*author, cell.time)), cell.time, *author)
    })?;

    let content = match &latest.body {
        Body::Register { value, .. } => Content::Register(value.clone()),
        Body::Counter(_) => Content::Counter(cells().map(|(_, cell)| total(cell)).sum()),
        Body::Set { .. } => {
            let elements: BTreeSet<_> =
                live_insertions(cells()).map(|(element, _)| element).collect();
            Content::Set(elements.into_iter().map(String::from).collect())
        }
    };
    Some(Reading { key: key.into(), content, author: *author, time: latest.time })
}

fn total(cell: &Cell) -> i128 {
    match &cell.body {
        Body::Counter(totals) => totals.iter().map(|(_, total)| i128::from(*total)).sum(),
        _ => 0,
    }
}

/// An insertion is live until somebody who had seen it removes it.
fn live_insertions<'a>(
    cells: impl Iterator<Item = &'a (MemberId, Cell)>,
) -> impl Iterator<Item = (&'a str, Insertion)> {
    let (mut insertions, mut removed_through) = (Vec::new(), BTreeMap::new());
    for (author, cell) in cells {
        let Body::Set { inserted, removed } = &cell.body else { continue };
        insertions.extend(inserted.iter().map(|(element, place)| (&**element, (*author, *place))));
        for (element, (author, place)) in removed {
            let through = removed_through.entry((&**element, *author, place.start)).or_insert(0);
            *through = place.sequence.max(*through);
        }
    }
    insertions.into_iter().filter(move |(element, (author, place))| {
        let through = removed_through.get(&(*element, *author, place.start));
        through.is_none_or(|through| *through < place.sequence)
    })
}
