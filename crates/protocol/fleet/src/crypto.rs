//! Signing and verifying. Every signature covers the fleet and a purpose, so none can be replayed
//! in another fleet or passed off as another kind of statement.

use std::collections::HashSet;
use std::sync::{Arc, Mutex, MutexGuard};

use ed25519_zebra::VerificationKey;
use serde::{Deserialize, Serialize};

use crate::bls::Scheme;
use crate::meter::{Meter, Work};
use crate::{Hash, PublicKey, SecretKey, Signature};

/// The curve library makes a table for each of a batch's points, of which this gives 63. More
/// outgrow the processor's cache, and one forgery spoils more of them.
const BATCH_MAX: usize = 31;
/// A minute or more of the heaviest burst of proposals, in half a megabyte.
pub(crate) const REMEMBERED_MAX: usize = 3500;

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
    /// Heartbeats, flooded nonces and roll-call messages.
    #[serde(rename = "word")]
    Notice,
    Consent,
    List,
    #[serde(rename = "bid")]
    ProposalBlock,
    #[serde(rename = "candidacy")]
    CandidateBlock,
    Addresses,
    /// A node's check that a permit still stood.
    PermitCheck,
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
pub struct Crypto {
    fleet: Hash,
    memory: Arc<Mutex<Memory>>,
    pub(crate) scheme: Scheme,
    pub(crate) meter: Meter,
}

#[derive(Debug, Default)]
struct Memory {
    /// What has been verified alone, the newer half first. A proposal is checked when it arrives,
    /// and again when it is judged.
    verified: [HashSet<Statement>; 2],
}

impl Crypto {
    pub fn new(fleet: Hash) -> Crypto {
        Crypto {
            fleet,
            memory: Arc::default(),
            scheme: Scheme::Bls(Arc::default()),
            meter: Meter::default(),
        }
    }

    /// For a fleet simulated in one process, and never for a real one: its aggregates can be
    /// forged, and hold for no real fleet. Its clones share all that they have verified, so that
    /// each Ed25519 signature is checked once and not once for each node.
    pub fn simulated(fleet: Hash) -> Crypto {
        Crypto { scheme: Scheme::StandIn, ..Crypto::new(fleet) }
    }

    /// The same, with a new meter that counts what it and its clones do.
    pub fn metered(&self) -> Crypto {
        Crypto { meter: Meter::running(), ..self.clone() }
    }

    /// What its meter has counted since the last call.
    pub fn take_work(&self) -> Work {
        self.meter.take()
    }

    pub fn fleet(&self) -> Hash {
        self.fleet
    }

    pub fn sign(&self, key: &SecretKey, purpose: Purpose, digest: Hash) -> Signature {
        self.meter.count(|work| work.ed25519_signings += 1);
        Signature(key.ed25519.sign(&self.message(purpose, digest)).into())
    }

    pub fn verify(&self, statement: &Statement) -> bool {
        let holds = self.verify_or_recall(statement);
        self.meter.verified_alone(statement, holds);
        holds
    }

    fn verify_or_recall(&self, statement: &Statement) -> bool {
        if self.memory().verified.iter().any(|half| half.contains(statement)) {
            return true;
        }
        let holds = self.verify_afresh(statement);
        if holds {
            let [newer, older] = &mut self.memory().verified;
            if newer.len() >= REMEMBERED_MAX / 2 && !self.is_simulated() {
                *older = std::mem::take(newer);
            }
            newer.insert(*statement);
        }
        holds
    }

    /// One verdict for each statement, for less than `verify` when all of them hold.
    pub fn verify_each(&self, statements: &[Statement]) -> Vec<bool> {
        if statements.len() < 2 {
            return statements.iter().map(|statement| self.verify(statement)).collect();
        }
        let mut verdicts = Vec::with_capacity(statements.len());
        let batches = statements.len().div_ceil(BATCH_MAX);
        for batch in statements.chunks(statements.len().div_ceil(batches)) {
            if self.is_simulated() {
                verdicts.extend(batch.iter().map(|it| self.verify_or_recall(it)));
            } else {
                let all_hold = self.verify_together(batch);
                verdicts.extend(batch.iter().map(|it| all_hold || self.verify_afresh(it)));
            }
            self.meter.verified_together(&verdicts[verdicts.len() - batch.len()..]);
        }
        verdicts
    }

    /// Then a whole fleet shares the memory, so it forgets nothing, and serves in place of batches.
    fn is_simulated(&self) -> bool {
        matches!(self.scheme, Scheme::StandIn)
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().expect("no holder of this lock panics")
    }

    fn verify_afresh(&self, statement: &Statement) -> bool {
        let message = self.message(statement.purpose, statement.digest);
        VerificationKey::try_from(statement.key.0)
            .and_then(|key| key.verify(&statement.signature.0.into(), &message))
            .is_ok()
    }

    /// The bytes that are signed, for a key that is kept where only they can be sent.
    pub fn message(&self, purpose: Purpose, digest: Hash) -> Vec<u8> {
        [b"tidewatch".as_slice(), &[purpose as u8], &self.fleet.0, &digest.0].concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn signed(crypto: &Crypto, seed: u8) -> Statement {
        let (key, purpose, digest) =
            (SecretKey::from_seed([seed; 32]), Purpose::Event, Hash([seed; 32]));
        Statement {
            key: key.public(),
            purpose,
            digest,
            signature: crypto.sign(&key, purpose, digest),
        }
    }

    #[test]
    fn a_signature_holds_only_in_its_fleet_and_for_its_purpose() {
        let crypto = Crypto::new(Hash::ZERO);
        let statement = signed(&crypto, 1);
        assert!(crypto.verify(&statement));
        assert!(!crypto.verify(&Statement { purpose: Purpose::Proposal, ..statement }));
        assert!(!Crypto::new(Hash([1; 32])).verify(&statement));
    }

    #[test]
    fn what_is_remembered_is_bounded() {
        let (crypto, key) = (Crypto::new(Hash::ZERO), SecretKey::from_seed([1; 32]));
        for serial in 0..=REMEMBERED_MAX {
            let digest = Hash::of("test", &serial);
            let signature = crypto.sign(&key, Purpose::Event, digest);
            assert!(crypto.verify(&Statement { digest, signature, ..signed(&crypto, 1) }));
        }
        assert!(crypto.memory().verified.iter().map(HashSet::len).sum::<usize>() <= REMEMBERED_MAX);
    }

    #[test]
    fn one_forgery_in_a_batch_is_singled_out() {
        for crypto in [Crypto::new(Hash::ZERO), Crypto::simulated(Hash::ZERO)] {
            for count in [3, BATCH_MAX + 1, 3 * BATCH_MAX + 2] {
                let mut statements: Vec<_> =
                    (0..count).map(|at| signed(&crypto, at as u8)).collect();
                let mut verdicts = vec![true; count];
                assert_eq!(crypto.verify_each(&statements), verdicts);
                (statements[1].digest, verdicts[1]) = (Hash::ZERO, false);
                assert_eq!(crypto.verify_each(&statements), verdicts);
            }
        }
    }
}
