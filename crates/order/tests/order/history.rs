//! A god's-eye record of signed events, and the views of it that nodes would have.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::Rng;
use rand::seq::SliceRandom;
use tidewatch_fleet::{
    CheckedSum, Crypto, Hash, Height, MemberId, MemberSet, Purpose, Roster, Round, Timestamp, trial,
};
use tidewatch_order::{Body, Dag, Head, Hint, Signatures, Unfit, Winner, Winners, floor_below};

/// An event's payload is its index in the history.
pub type Index = usize;

pub struct History {
    pub roster: Arc<Roster>,
    crypto: Crypto,
    pub events: Vec<Signed>,
    pub bids: BTreeSet<Index>,
    /// For every winner.
    pub deadlines: Vec<Timestamp>,
}

pub struct Signed {
    pub author: MemberId,
    pub body: Body<Index>,
    pub hint: Hint,
    pub parents: Vec<Index>,
    hash: Hash,
    sum: Arc<CheckedSum>,
}

pub struct View {
    pub dag: Dag<Index>,
    winners: Winners,
    pub decided: Vec<Winner<Index>>,
    /// The last deadline that each of those missed.
    pub missed: Vec<Option<Timestamp>>,
    /// How often a winner's deadlines were asked for, and their counts begun.
    pub timings: Cell<usize>,
    pub signatures: BTreeMap<Round, Signatures>,
}

impl View {
    pub fn take(&mut self, signed: &Signed, hint: &Hint) -> Result<(), Unfit> {
        let Signed { body, hash, sum, .. } = signed;
        let reading = self.dag.read(body.clone(), hint, *hash)?;
        self.signatures.entry(body.height.round).or_default().add(sum.clone());
        assert_eq!(self.dag.admit(&reading, sum, |_| true).len(), 1);
        Ok(())
    }

    pub fn forkers(&self) -> MemberSet {
        self.signatures.values().flat_map(|round| round.forkers().iter()).collect()
    }

    pub fn first_head(&self) -> Option<&Head<Index>> {
        self.decided.iter().find_map(|winner| match winner {
            Winner::Head(head) => Some(head),
            Winner::Bid(..) => None,
        })
    }
}

impl History {
    pub fn new(weights: &[u32]) -> History {
        History {
            roster: Arc::new(trial::genesis(weights).roster()),
            crypto: Crypto::simulated(Hash::ZERO),
            events: Vec::new(),
            bids: BTreeSet::new(),
            deadlines: Vec::new(),
        }
    }

    pub fn crypto(&self) -> &Crypto {
        &self.crypto
    }

    pub fn sign(
        &mut self,
        author: MemberId,
        round: Round,
        time: u64,
        parents: Vec<Index>,
    ) -> Index {
        let mut named: Vec<_> = parents
            .iter()
            .map(|&parent| (self.events[parent].author, self.events[parent].hash))
            .collect();
        named.sort();
        let cites = named.iter().map(|&(author, _)| author).collect();
        let digest = tidewatch_order::parents_digest(&cites, named.iter().copied());
        let (height, payload) = (Height { epoch: 0, round }, self.events.len());
        let body = Body { height, time: Timestamp(time), cites, payload };
        let (hash, key) = (body.hash(digest), trial::member_key(author.index()));
        let sum = self.crypto.sign_sum(&key, author, Purpose::Event, height, hash).into();
        let hint = Hint { named, digest: Some(digest), ..Hint::default() };
        self.events.push(Signed { author, body, hint, parents, hash, sum });
        self.events.len() - 1
    }

    pub fn round(&self, round: Round) -> impl Iterator<Item = Index> {
        (0..self.events.len()).filter(move |&index| self.events[index].body.height.round == round)
    }

    /// These events and their ancestors, in some order that has parents first.
    pub fn arrival_order(
        &self,
        tips: impl IntoIterator<Item = Index>,
        rng: &mut impl Rng,
    ) -> Vec<Index> {
        let mut tips: Vec<_> = tips.into_iter().collect();
        tips.shuffle(rng);
        let mut order = Vec::new();
        tips.into_iter().for_each(|tip| self.visit(tip, &mut order, rng));
        order
    }

    fn visit(&self, index: Index, order: &mut Vec<Index>, rng: &mut impl Rng) {
        if !order.contains(&index) {
            let mut parents = self.events[index].parents.clone();
            parents.shuffle(rng);
            parents.into_iter().for_each(|parent| self.visit(parent, order, rng));
            order.push(index);
        }
    }

    /// A node that resumes after the head of round `last`, and gets these events one by one.
    pub fn view(&self, last: Round, arrivals: &[Index]) -> View {
        let dag = Dag::new(self.roster.clone(), floor_below(last));
        let mut view = View {
            dag,
            winners: Winners::after(last),
            decided: Vec::new(),
            missed: Vec::new(),
            timings: Cell::new(0),
            signatures: BTreeMap::new(),
        };
        for signed in arrivals.iter().map(|&index| &self.events[index]) {
            if signed.body.height.round < view.dag.floor() {
                continue;
            }
            view.take(signed, &signed.hint).expect("parents come first");
            let is_bid = |index: &Index| self.bids.contains(index);
            let deadlines = |_: &_| {
                view.timings.update(|count| count + 1);
                self.deadlines.clone()
            };
            while let Some((winner, missed)) = view.winners.next_by(&view.dag, is_bid, deadlines) {
                view.decided.push(winner);
                view.missed.push(missed);
            }
        }
        view
    }
}
