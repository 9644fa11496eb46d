//! From this node's own checkpoints to certificates.
//!
//! Members attest in their events, a few in each round and only until a certificate forms, so most
//! never have to. A checkpoint that closes an epoch is attested in the next one's events, and is
//! certified before any later checkpoint: returning nodes need every link of that chain.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewatch_fleet::{
    Height, MemberId, MemberSet, Notary, Roster, Round, SecretKey, Signature, Weight,
};
use tidewatch_ledger::{Certificate, Checkpoint, Ledger};

use crate::Item;

/// The first head in each block of this many rounds is a checkpoint. A returning node fetches the
/// DAG from the last certified one, so this bounds its wait; each costs a third of a round's bytes.
const BLOCK_ROUNDS: Round = 12;
/// A member attests in one round out of this many.
const STAGGER_ROUNDS: Round = 6;
/// Uncertified checkpoints that are kept, besides those that close an epoch.
const OPEN_MAX: usize = 3;
/// For each author, attestations to checkpoints that this node has yet to reach.
const EARLY_MAX: usize = 3;

/// A certificate, and the ledger that it vouches for.
#[derive(Clone)]
pub(crate) struct Certified {
    pub certificate: Certificate,
    pub ledger: Arc<Ledger>,
}

#[derive(Default)]
pub(crate) struct Checkpoints {
    open: BTreeMap<Height, Open>,
    early: BTreeMap<MemberId, Vec<(Height, Signature)>>,
}

struct Open {
    checkpoint: Checkpoint,
    ledger: Arc<Ledger>,
    attesters: Arc<Roster>,
    heard: MemberSet,
    weight: Weight,
    unchecked: Vec<(MemberId, Signature)>,
    checked: Vec<(MemberId, Signature)>,
}

/// What a verified certificate means for a node that has passed its height.
pub(crate) enum Match {
    Ours(Certified),
    /// It is older than any checkpoint that is kept, or an earlier epoch must be closed first.
    Unknown,
    Differs,
}

pub(crate) fn starts_block(previous_head: Round, head: Round) -> bool {
    head / BLOCK_ROUNDS > previous_head / BLOCK_ROUNDS
}

impl Checkpoints {
    pub fn open(&mut self, height: Height, ledger: &Ledger, attesters: Arc<Roster>) {
        let (checkpoint, ledger) = (ledger.checkpoint(height), Arc::new(ledger.clone()));
        let mut open = Open {
            checkpoint,
            ledger,
            attesters,
            heard: MemberSet::new(),
            weight: 0,
            unchecked: Vec::new(),
            checked: Vec::new(),
        };
        for (&author, early) in &self.early {
            early
                .iter()
                .filter(|(at, _)| *at == height)
                .for_each(|&(_, signature)| open.hear(author, signature));
        }
        self.early.retain(|_, early| early.iter().any(|&(at, _)| at > height));
        self.open.insert(height, open);
        let ordinary = self.open.iter().filter(|(_, open)| !open.checkpoint.closes_epoch());
        if let Some(oldest) = ordinary.rev().nth(OPEN_MAX).map(|(&height, _)| height) {
            self.open.remove(&oldest);
        }
    }

    pub fn hear(&mut self, author: MemberId, height: Height, signature: Signature, head: Height) {
        if let Some(open) = self.open.get_mut(&height) {
            open.hear(author, signature);
        } else if height > head {
            let early = self.early.entry(author).or_default();
            early.insert(0, (height, signature));
            early.truncate(EARLY_MAX);
        }
    }

    /// What `me` attests to in its event of `round`.
    pub fn attestations(
        &self,
        notary: &Notary,
        (me, key): (MemberId, &SecretKey),
        round: Round,
    ) -> Vec<Item> {
        // The new epoch's quorum may need a newcomer, who can't join without a certificate.
        if round > 0 && !(round + Round::from(me.0)).is_multiple_of(STAGGER_ROUNDS) {
            return Vec::new();
        }
        let attestation = self.attestation(notary, (me, key));
        attestation
            .map(|(height, signature)| Item::Attestation(height, signature))
            .into_iter()
            .collect()
    }

    /// Whether an epoch has ended here, and has yet to be certified.
    pub fn awaits_succession(&self) -> bool {
        self.open.values().any(|open| open.checkpoint.closes_epoch())
    }

    /// To the checkpoint that is next to be certified. It says only what is final, so a member may
    /// give it whether or not it is cleared to vote.
    pub fn attestation(
        &self,
        notary: &Notary,
        (me, key): (MemberId, &SecretKey),
    ) -> Option<(Height, Signature)> {
        let may_attest = |open: &&Open| {
            open.attesters.get(me).is_some_and(|me| me.weight > 0 && me.key == key.public())
        };
        let attest = |open: &Open| (open.checkpoint.height, open.checkpoint.attest(notary, key));
        self.certifiable().and_then(|height| self.open.get(&height)).filter(may_attest).map(attest)
    }

    pub fn certify(&mut self, notary: &Notary) -> Option<Certified> {
        let last = self.certifiable()?;
        self.open.range_mut(..=last).rev().find_map(|(_, open)| open.certify(notary))
    }

    pub fn compare(&self, certificate: &Certificate) -> Match {
        let height = certificate.checkpoint.height;
        match self.open.get(&height) {
            Some(open) if open.checkpoint != certificate.checkpoint => Match::Differs,
            Some(_) if Some(height) > self.certifiable() => Match::Unknown,
            Some(open) => Match::Ours(Certified {
                certificate: certificate.clone(),
                ledger: open.ledger.clone(),
            }),
            None => {
                let mut earlier = self.open.range(..height);
                if earlier.any(|(_, open)| !open.checkpoint.closes_epoch()) {
                    Match::Differs
                } else {
                    Match::Unknown
                }
            }
        }
    }

    pub fn forget_through(&mut self, certified: Height) {
        self.open.retain(|&height, _| height > certified);
    }

    /// The first checkpoint that closes an epoch, or else the latest.
    fn certifiable(&self) -> Option<Height> {
        let closing = self.open.iter().find(|(_, open)| open.checkpoint.closes_epoch());
        closing.or(self.open.last_key_value()).map(|(&height, _)| height)
    }
}

impl Open {
    fn hear(&mut self, author: MemberId, signature: Signature) {
        let weight = self.attesters.weight(author);
        if weight > 0 && self.heard.insert(author) {
            self.weight += weight;
            self.unchecked.push((author, signature));
        }
    }

    /// Signatures are checked only once there are enough of them, and then in one batch.
    fn certify(&mut self, notary: &Notary) -> Option<Certified> {
        let needed = self.attesters.honest_minimum();
        if self.weight < needed {
            return None;
        }
        let statement = |&(author, signature): &(MemberId, _)| {
            self.checkpoint.statement(self.attesters.members[author.index()].key, signature)
        };
        let verdicts =
            notary.verify_each(&self.unchecked.iter().map(statement).collect::<Vec<_>>());
        for (attestation, holds) in self.unchecked.drain(..).zip(verdicts) {
            match holds {
                true => self.checked.push(attestation),
                false => self.weight -= self.attesters.weight(attestation.0),
            }
        }
        let certificate =
            || Certificate { checkpoint: self.checkpoint, attestations: self.checked.clone() };
        (self.weight >= needed)
            .then(|| Certified { certificate: certificate(), ledger: self.ledger.clone() })
    }
}
