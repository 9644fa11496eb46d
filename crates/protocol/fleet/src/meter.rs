//! Counts the steps of signing and checking, so that a simulation can charge for them.
//!
//! It counts what a real node would have done, though a simulated one has a stand-in for BLS and
//! shares its Ed25519 verdicts with the whole fleet.

use std::sync::{Arc, Mutex, MutexGuard};

use crate::bls::{Bases, PAIRED_BODIES_MAX, POINTS_KEPT, SIGNATURES_KEPT, Total};
use crate::crypto::REMEMBERED_MAX;
use crate::recent::Recent;
use crate::{BlsSignature, Hash, Statement};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Work {
    pub hashes_to_curve: usize,
    /// In the signatures' group, by a key or a message.
    pub multiplications: usize,
    /// Each has a pairing with the generator, and a final exponentiation.
    pub bls_checks: usize,
    /// In those checks. The signature of each is tested for its group.
    pub totals: usize,
    /// Short multiplications, for the totals that share a check with an earlier one.
    pub weighings: usize,
    /// Of a message with a key.
    pub pairings: usize,
    /// Each of a total's many bodies has its signers' key multiplied by its hash.
    pub keys_multiplied: usize,
    pub keys_added: usize,
    /// It is nearly all the cost of adding them.
    pub signatures_unpacked: usize,
    pub ed25519_signings: usize,
    pub ed25519_checks_alone: usize,
    pub ed25519_checks_batched: usize,
}

/// The default counts nothing.
#[derive(Debug, Clone, Default)]
pub(crate) struct Meter(Option<Arc<Mutex<Counts>>>);

#[derive(Debug, Default)]
struct Counts {
    work: Work,
    /// What a real node would remember, each by its first bytes.
    verified: Recent<Mark, (), { REMEMBERED_MAX / 2 }>,
    points: Recent<Mark, (), POINTS_KEPT>,
    unpacked: Recent<Mark, (), SIGNATURES_KEPT>,
}

type Mark = [u8; 8];

fn mark(bytes: &[u8]) -> Mark {
    std::array::from_fn(|at| bytes[at])
}

impl Counts {
    fn point_of(&mut self, bases: Option<Bases>, message: Hash) {
        match bases {
            _ if !self.points.note(mark(&message.0)) => {}
            None => self.work.hashes_to_curve += 1,
            Some(bases) => {
                self.work.multiplications += 1;
                bases.into_iter().for_each(|base| self.point_of(None, base));
            }
        }
    }

    fn unpack(&mut self, signature: &BlsSignature) {
        self.work.signatures_unpacked += usize::from(self.unpacked.note(mark(&signature.0)));
    }
}

impl Meter {
    pub fn running() -> Meter {
        Meter(Some(Arc::default()))
    }

    pub fn take(&self) -> Work {
        self.counts().map(|mut counts| std::mem::take(&mut counts.work)).unwrap_or_default()
    }

    pub fn count(&self, add: impl FnOnce(&mut Work)) {
        if let Some(mut counts) = self.counts() {
            add(&mut counts.work);
        }
    }

    pub fn aggregate_signed(&self, bases: Option<Bases>, message: Hash, signature: BlsSignature) {
        let Some(mut counts) = self.counts() else { return };
        counts.point_of(bases, message);
        counts.work.multiplications += 1;
        counts.unpacked.note(mark(&signature.0));
    }

    pub fn aggregates_added<'a>(
        &self,
        terms: impl ExactSizeIterator<Item = &'a BlsSignature>,
        total: BlsSignature,
    ) {
        let Some(mut counts) = self.counts().filter(|_| terms.len() > 1) else { return };
        terms.for_each(|term| counts.unpack(term));
        counts.unpacked.note(mark(&total.0));
    }

    pub fn aggregates_checked(&self, totals: &[Total]) {
        let Some(mut counts) = self.counts() else { return };
        counts.work.bls_checks += 1;
        for (at, Total { signature, bases, signed }) in totals.iter().enumerate() {
            counts.unpack(signature);
            let pairings = match bases.filter(|_| signed.len() > PAIRED_BODIES_MAX) {
                Some(bases) => {
                    counts.work.keys_multiplied += signed.len();
                    bases.map(|base| counts.point_of(None, base)).len()
                }
                None => {
                    signed.iter().for_each(|(message, _)| counts.point_of(*bases, *message));
                    signed.len()
                }
            };
            let work = &mut counts.work;
            work.totals += 1;
            work.pairings += pairings;
            work.weighings += if at > 0 { 1 + pairings } else { 0 };
            work.keys_added += signed.iter().map(|(_, keys)| keys.len()).sum::<usize>();
        }
    }

    pub fn verified_alone(&self, statement: &Statement, holds: bool) {
        let Some(mut counts) = self.counts() else { return };
        if !holds || counts.verified.note(mark(&statement.signature.0)) {
            counts.work.ed25519_checks_alone += 1;
        }
    }

    /// A batch that fails is checked again one by one.
    pub fn verified_together(&self, verdicts: &[bool]) {
        self.count(|work| {
            work.ed25519_checks_batched += verdicts.len();
            work.ed25519_checks_alone += if verdicts.contains(&false) { verdicts.len() } else { 0 };
        });
    }

    fn counts(&self) -> Option<MutexGuard<'_, Counts>> {
        Some(self.0.as_ref()?.lock().expect("no holder of this lock panics"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Crypto, Height, MemberId, Purpose, trial};

    fn work(crypto: &Crypto) -> Work {
        let roster = trial::genesis(&[1; 3]).roster();
        let aggregates = [0, 1, 2].map(|id| {
            let (key, body) = (trial::member_key(id.into()), Hash([id / 2; 32]));
            crypto.sign_aggregate(
                &key,
                MemberId(id.into()),
                Purpose::Event,
                Height::default(),
                body,
            )
        });
        assert!(crypto.check_aggregates(&roster, &aggregates.each_ref().map(|it| &**it)).is_some());
        let (key, purpose, digest) = (trial::member_key(0), Purpose::Proposal, Hash::ZERO);
        let signature = crypto.sign(&key, purpose, digest);
        let sound = Statement { key: key.public(), purpose, digest, signature };
        let forged = Statement { purpose: Purpose::Notice, ..sound };
        assert!(crypto.verify(&sound) && crypto.verify(&sound) && !crypto.verify(&forged));
        assert_eq!(crypto.verify_each(&[sound, forged]), [true, false]);
        crypto.take_work()
    }

    #[test]
    fn each_simulated_node_is_charged_what_a_real_one_would_do() {
        let expected = Work {
            hashes_to_curve: 2,
            multiplications: 5,
            bls_checks: 1,
            totals: 1,
            weighings: 0,
            pairings: 2,
            keys_multiplied: 0,
            keys_added: 3,
            signatures_unpacked: 0,
            ed25519_signings: 1,
            ed25519_checks_alone: 4,
            ed25519_checks_batched: 2,
        };
        let fleet = Crypto::simulated(Hash::ZERO);
        for node in [fleet.metered(), fleet.metered(), Crypto::new(Hash::ZERO).metered()] {
            assert_eq!((work(&node), node.take_work()), (expected, Work::default()));
        }
        assert_eq!(work(&fleet), Work::default());
    }
}
