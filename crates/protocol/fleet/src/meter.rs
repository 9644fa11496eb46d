//! Counts the steps of signing and checking, so that a simulation can charge for them.
//!
//! It counts what a real node would have done, though a simulated one has a stand-in for BLS and
//! shares its Ed25519 verdicts with the whole fleet.

use std::collections::HashSet;
use std::sync::{Arc, Mutex, MutexGuard};

use crate::Statement;
use crate::bls::Signed;
use crate::crypto::REMEMBERED_MAX;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Work {
    pub hashes_to_curve: usize,
    /// Multiplications in the signatures' group.
    pub bls_signings: usize,
    /// Each unpacks a signature, checks its group, pairs it, and has a final exponentiation.
    pub bls_checks: usize,
    /// Of a message with a key.
    pub pairings: usize,
    /// Each body of a sum of events has its signers' key multiplied by its hash.
    pub keys_multiplied: usize,
    pub keys_added: usize,
    /// Each must be unpacked first, which is most of the cost.
    pub signatures_added: usize,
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
    /// The first bytes of the signatures that a real node would remember, the newer half first.
    verified: [HashSet<[u8; 8]>; 2],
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

    pub fn sum_signed(&self, has_bases: bool) {
        self.count(|work| {
            work.hashes_to_curve += if has_bases { 2 } else { 1 };
            work.bls_signings += if has_bases { 3 } else { 1 };
        });
    }

    pub fn sums_added(&self, terms: usize) {
        self.count(|work| work.signatures_added += if terms > 1 { terms } else { 0 });
    }

    pub fn sum_checked(&self, has_bases: bool, signed: &[Signed]) {
        self.count(|work| {
            let (messages, multiplied) =
                if has_bases { (2, signed.len()) } else { (signed.len(), 0) };
            work.bls_checks += 1;
            work.hashes_to_curve += messages;
            work.pairings += messages;
            work.keys_multiplied += multiplied;
            work.keys_added += signed.iter().map(|(_, keys)| keys.len()).sum::<usize>();
        });
    }

    pub fn verified_alone(&self, statement: &Statement, holds: bool) {
        let Some(mut counts) = self.counts() else { return };
        let mark = std::array::from_fn(|at| statement.signature.0[at]);
        if holds && counts.verified.iter().any(|half| half.contains(&mark)) {
            return;
        }
        counts.work.ed25519_checks_alone += 1;
        let [newer, older] = &mut counts.verified;
        if newer.len() >= REMEMBERED_MAX / 2 {
            *older = std::mem::take(newer);
        }
        newer.extend(holds.then_some(mark));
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
    use crate::{Crypto, Hash, Height, MemberId, Purpose, trial};

    fn work(crypto: &Crypto) -> Work {
        let roster = trial::genesis(&[1; 3]).roster();
        let sums = [0, 1, 2].map(|id| {
            let (key, body) = (trial::member_key(id.into()), Hash([id / 2; 32]));
            crypto.sign_sum(&key, MemberId(id.into()), Purpose::Event, Height::default(), body)
        });
        assert!(crypto.check_sums(&roster, &sums.each_ref().map(|it| &**it)).is_some());
        let (key, purpose, digest) = (trial::member_key(0), Purpose::Proposal, Hash::ZERO);
        let signature = crypto.sign(&key, purpose, digest);
        let sound = Statement { key: key.public(), purpose, digest, signature };
        let forged = Statement { purpose: Purpose::Word, ..sound };
        assert!(crypto.verify(&sound) && crypto.verify(&sound) && !crypto.verify(&forged));
        assert_eq!(crypto.verify_each(&[sound, forged]), [true, false]);
        crypto.take_work()
    }

    #[test]
    fn each_simulated_node_is_charged_what_a_real_one_would_do() {
        let expected = Work {
            hashes_to_curve: 8,
            bls_signings: 9,
            bls_checks: 1,
            pairings: 2,
            keys_multiplied: 2,
            keys_added: 3,
            signatures_added: 3,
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
