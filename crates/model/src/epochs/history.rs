//! Every event that is ever signed, whoever holds it. Nobody forges, so signatures are left blank.

use std::sync::Arc;

use serde::Serialize;
use tidewatch_fleet::{CheckedSum, Hash, Height, MemberId, Purpose, Sum, SumSignature, Timestamp};
use tidewatch_order::{Body, Hint};

/// The forker shows each branch to one side of the fleet.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize)]
pub enum Side {
    Near,
    Far,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub enum Payload {
    Honest,
    Branch {
        side: Side,
        changes_roster: bool,
    },
    /// It cites no quorum, so only a node whose floor it is in can take it.
    Planted,
}

pub struct Signed {
    pub author: MemberId,
    pub body: Body<Payload>,
    pub sum: CheckedSum,
    pub hint: Hint,
    pub hash: Hash,
    /// How many epochs its author had closed, which its height hides if the epoch is not signed.
    pub epoch: usize,
    pub is_above_planted: bool,
    parents: Vec<usize>,
}

/// Parents come before their children.
#[derive(Clone, Default)]
pub struct History(Vec<Arc<Signed>>);

impl History {
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Signed> {
        self.0.iter().map(Arc::as_ref)
    }

    pub fn sign(
        &mut self,
        (author, epoch): (MemberId, usize),
        height: Height,
        mut named: Vec<(MemberId, Hash)>,
        payload: Payload,
    ) -> Hash {
        named.sort();
        let cites = named.iter().map(|&(author, _)| author).collect();
        let digest = tidewatch_order::parents_digest(&cites, named.iter().copied());
        let is_parent = |&at: &usize| named.contains(&(self.0[at].author, self.0[at].hash));
        let parents: Vec<_> = (0..self.0.len()).filter(is_parent).collect();
        let is_above_planted = (parents.iter().map(|&at| &self.0[at]))
            .any(|parent| parent.is_above_planted || parent.body.payload == Payload::Planted);
        // Pairs of events share a time, so that some by different members share a body.
        let body = Body { height, time: Timestamp(self.0.len() as u64 / 2), cites, payload };
        let (hash, hint) =
            (body.hash(digest), Hint { named, digest: Some(digest), ..Hint::default() });
        let (parts, signature) =
            (vec![(hash, [author].into_iter().collect())], SumSignature([0; 48]));
        let sum =
            CheckedSum::from_own_disk(Sum { purpose: Purpose::Event, height, parts, signature });
        let signed = Signed { author, body, sum, hint, hash, epoch, is_above_planted, parents };
        self.0.push(Arc::new(signed));
        hash
    }

    /// The events that are `sent` and their ancestors, which a node would fetch.
    pub fn with_ancestors(&self, sent: impl Fn(&Signed) -> bool) -> impl Iterator<Item = &Signed> {
        let mut wanted = vec![false; self.0.len()];
        for (at, signed) in self.0.iter().enumerate().rev() {
            wanted[at] |= sent(signed);
            if wanted[at] {
                signed.parents.iter().for_each(|&parent| wanted[parent] = true);
            }
        }
        self.iter().zip(wanted).filter_map(|(signed, wanted)| wanted.then_some(signed))
    }
}
