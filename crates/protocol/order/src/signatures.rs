//! Who has signed what in one round, with the aggregates that prove it.
//!
//! This is kept apart from the view because a signature convicts its author whether or not the body
//! can be read, and because it is small enough to keep long after the round is pruned.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewatch_fleet::{Aggregate, CheckedAggregate, Hash, MemberSet, NOBODY};

#[derive(Debug, Clone, Default)]
pub struct Signatures {
    aggregates: Vec<Arc<CheckedAggregate>>,
    by_body: BTreeMap<Hash, MemberSet>,
    authors: MemberSet,
    forkers: MemberSet,
}

impl Signatures {
    /// Gives the members whose fork it is the first to show.
    pub fn add(&mut self, aggregate: Arc<CheckedAggregate>) -> MemberSet {
        let mut caught = MemberSet::new();
        for (hash, signers) in &aggregate.parts {
            let held = self.by_body.entry(*hash).or_default();
            caught = caught.union(&signers.difference(held).intersection(&self.authors));
            *held = held.union(signers);
            self.authors = self.authors.union(signers);
        }
        caught = caught.difference(&self.forkers);
        self.forkers = self.forkers.union(&caught);
        self.aggregates.push(aggregate);
        caught
    }

    pub fn forkers(&self) -> &MemberSet {
        &self.forkers
    }

    pub fn aggregates(&self) -> &[Arc<CheckedAggregate>] {
        &self.aggregates
    }

    pub fn authors(&self) -> &MemberSet {
        &self.authors
    }

    /// Each body, with all who have signed it.
    pub fn parts(&self) -> impl Iterator<Item = (&Hash, &MemberSet)> {
        self.by_body.iter()
    }

    pub fn signers_of(&self, body: &Hash) -> &MemberSet {
        self.by_body.get(body).unwrap_or(&NOBODY)
    }

    /// The members that `aggregate` lists under a body which they are not yet known to have signed.
    pub fn news_in(&self, aggregate: &Aggregate) -> MemberSet {
        let mut news = MemberSet::new();
        aggregate
            .parts
            .iter()
            .for_each(|(hash, it)| news.insert_difference(it, self.signers_of(hash)));
        news
    }
}
