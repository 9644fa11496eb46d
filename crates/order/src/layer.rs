//! The events of one round. A *slot* is one author's place in it, and holds several if it forked.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewatch_fleet::{Hash, MemberId, MemberSet, Weight};

use crate::{Event, parents_digest};

#[derive(Clone)]
pub(crate) struct Vertex<C> {
    pub event: Arc<Event<C>>,
    /// The parents that are not the first to have arrived in their slot.
    pub variants: Vec<(MemberId, usize)>,
}

#[derive(Clone)]
pub(crate) struct Layer<C> {
    /// In order of arrival, so an index into this is for life.
    pub vertices: Vec<Vertex<C>>,
    pub authors: MemberSet,
    pub weight: Weight,
    /// By author, the first event to arrive and its hash. The hashes lie together because every
    /// event of the next round is read against nearly all of them.
    first: Vec<u32>,
    first_hashes: Vec<Hash>,
    later: BTreeMap<MemberId, Vec<usize>>,
}

impl<C> Layer<C> {
    pub fn new(members: usize) -> Layer<C> {
        Layer {
            vertices: Vec::new(),
            authors: MemberSet::new(),
            weight: 0,
            first: vec![0; members],
            first_hashes: vec![Hash::ZERO; members],
            later: BTreeMap::new(),
        }
    }

    pub fn push(&mut self, vertex: Vertex<C>, weight: Weight) {
        let (author, index) = (vertex.event.author, self.vertices.len());
        if self.authors.insert(author) {
            self.first[author.index()] = index as u32;
            self.first_hashes[author.index()] = vertex.event.hash();
            self.weight += weight;
        } else {
            self.later.entry(author).or_default().push(index);
        }
        self.vertices.push(vertex);
    }

    pub fn slot(&self, author: MemberId) -> impl Iterator<Item = usize> + '_ {
        let first = self.authors.contains(author).then(|| self.first[author.index()] as usize);
        first.into_iter().chain(self.later.get(&author).into_iter().flatten().copied())
    }

    pub fn find(&self, author: MemberId, hash: Hash) -> Option<usize> {
        self.slot(author).find(|&index| self.vertices[index].event.hash() == hash)
    }

    pub fn forked(&self) -> impl Iterator<Item = MemberId> + '_ {
        self.later.keys().copied()
    }

    /// The event that a child with these `variants` means when it cites `author`.
    pub fn cited(&self, author: MemberId, variants: &[(MemberId, usize)]) -> usize {
        let variant = variants.iter().find(|(forker, _)| *forker == author);
        variant.map_or(self.first[author.index()] as usize, |&(_, index)| index)
    }

    /// What the signature of a child with these citations and `variants` covers.
    pub fn digest(&self, cites: &MemberSet, variants: &[(MemberId, usize)]) -> Hash {
        let first = |author: MemberId| (author, self.first_hashes[author.index()]);
        let variant = |&(forker, index): &(_, usize)| (forker, self.vertices[index].event.hash());
        parents_digest(cites, cites.iter().map(first).chain(variants.iter().map(variant)))
    }

    /// Works on whole sets, since a walk of every citation would cost the square of the fleet.
    pub fn parents_of_all<'a>(
        &self,
        children: impl Iterator<Item = &'a Vertex<C>>,
    ) -> BTreeSet<usize>
    where
        C: 'a,
    {
        let (mut firsts, mut parents) = (MemberSet::new(), BTreeSet::new());
        for child in children {
            let forked: MemberSet = child.variants.iter().map(|&(author, _)| author).collect();
            firsts = firsts.union(&child.event.cites.difference(&forked));
            parents.extend(child.variants.iter().map(|&(_, index)| index));
        }
        parents.into_iter().chain(firsts.iter().map(|author| self.cited(author, &[]))).collect()
    }
}
