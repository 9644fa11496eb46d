//! Signing and verifying. Every signature covers the fleet and a purpose, so none can be replayed
//! in another fleet or passed off as another kind of statement.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};

use ed25519_zebra::VerificationKey;
use serde::{Deserialize, Serialize};

use crate::batch::{Keyring, Signed};
use crate::{Hash, PublicKey, SecretKey, Signature};

/// The curve library makes a table for each of a batch's points, of which this gives 63. More
/// outgrow the processor's cache, and one forgery spoils more of them.
const BATCH_MAX: usize = 31;
/// From here on it has a method with no tables, which is cheaper still.
const GREAT_BATCH_MIN: usize = 95;

/// New purposes go at the end: the position is part of what is signed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    Event,
    Stream,
    History,
    Proposal,
    Attestation,
    Approval,
    Word,
}

/// That `key` signed `digest` for `purpose`, as yet unchecked.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize)]
pub struct Statement {
    pub key: PublicKey,
    pub purpose: Purpose,
    pub digest: Hash,
    pub signature: Signature,
}

#[derive(Debug, Clone)]
pub struct Notary {
    fleet: Hash,
    keyring: Arc<Mutex<Keyring>>,
    verified: Option<Arc<Mutex<HashSet<Statement>>>>,
}

impl Notary {
    pub fn new(fleet: Hash) -> Notary {
        Notary { fleet, keyring: Arc::default(), verified: None }
    }

    /// A notary whose clones share what they have verified, so that a fleet simulated in one
    /// process checks each signature once and not once for each node.
    pub fn remembering(fleet: Hash) -> Notary {
        Notary { verified: Some(Arc::default()), ..Notary::new(fleet) }
    }

    pub fn fleet(&self) -> Hash {
        self.fleet
    }

    pub fn sign(&self, key: &SecretKey, purpose: Purpose, digest: Hash) -> Signature {
        Signature(key.0.sign(&self.message(purpose, digest)).into())
    }

    pub fn verify(&self, statement: &Statement) -> bool {
        let Some(verified) = &self.verified else { return self.verify_afresh(statement) };
        let verified = || verified.lock().expect("no holder of this lock panics");
        if verified().contains(statement) {
            return true;
        }
        let holds = self.verify_afresh(statement);
        if holds {
            verified().insert(*statement);
        }
        holds
    }

    /// One verdict for each statement, at about half the cost of `verify` when all of them hold.
    pub fn verify_each(&self, statements: &[Statement]) -> Vec<bool> {
        let hold_together = |batch: &[_], least| {
            batch.len() >= least && self.verified.is_none() && self.verify_together(batch)
        };
        if hold_together(statements, GREAT_BATCH_MIN) {
            return vec![true; statements.len()];
        }
        let mut verdicts = Vec::with_capacity(statements.len());
        let batches = statements.len().div_ceil(BATCH_MAX).max(1);
        for batch in statements.chunks(statements.len().div_ceil(batches).max(1)) {
            let all_hold = hold_together(batch, 2);
            verdicts.extend(batch.iter().map(|statement| all_hold || self.verify(statement)));
        }
        verdicts
    }

    fn verify_afresh(&self, statement: &Statement) -> bool {
        let message = self.message(statement.purpose, statement.digest);
        VerificationKey::try_from(statement.key.0)
            .and_then(|key| key.verify(&statement.signature.0.into(), &message))
            .is_ok()
    }

    fn verify_together(&self, statements: &[Statement]) -> bool {
        let signed = |&Statement { key, purpose, digest, signature }| Signed {
            key,
            message: self.message(purpose, digest),
            signature,
        };
        let batch: Vec<_> = statements.iter().map(signed).collect();
        self.keyring.lock().expect("no holder of this lock panics").all_hold(&batch)
    }

    fn message(&self, purpose: Purpose, digest: Hash) -> Vec<u8> {
        [b"tidewatch".as_slice(), &[purpose as u8], &self.fleet.0, &digest.0].concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn signed(notary: &Notary, seed: u8) -> Statement {
        let (key, purpose, digest) =
            (SecretKey::from_seed([seed; 32]), Purpose::Event, Hash([seed; 32]));
        Statement {
            key: key.public(),
            purpose,
            digest,
            signature: notary.sign(&key, purpose, digest),
        }
    }

    #[test]
    fn a_signature_holds_only_in_its_fleet_and_for_its_purpose() {
        let notary = Notary::new(Hash::ZERO);
        let statement = signed(&notary, 1);
        assert!(notary.verify(&statement));
        assert!(!notary.verify(&Statement { purpose: Purpose::Proposal, ..statement }));
        assert!(!Notary::new(Hash([1; 32])).verify(&statement));
    }

    #[test]
    fn one_forgery_in_a_batch_is_singled_out() {
        for notary in [Notary::new(Hash::ZERO), Notary::remembering(Hash::ZERO)] {
            for count in [3, BATCH_MAX + 1, GREAT_BATCH_MIN] {
                let mut statements: Vec<_> =
                    (0..count).map(|at| signed(&notary, at as u8)).collect();
                let mut verdicts = vec![true; count];
                assert_eq!(notary.verify_each(&statements), verdicts);
                (statements[1].digest, verdicts[1]) = (Hash::ZERO, false);
                assert_eq!(notary.verify_each(&statements), verdicts);
            }
        }
    }
}
