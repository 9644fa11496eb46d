//! Many Ed25519 signatures in half their bytes (Chalkias, Garillot, Kondi and Nikolaenko, "Non-interactive
//! half-aggregation of EdDSA and variants of Schnorr signatures", 2021).
//!
//! It is the equation by which a batch is checked, with weights that are a hash of all that is being signed. So anybody
//! can add up the scalars beforehand, and nobody can choose a nonce, a key or a message once it knows its weight. The
//! equation is multiplied by the cofactor, as in ZIP-215, so signatures that each hold always hold together.

use std::cell::RefCell;
use std::collections::HashMap;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha512};

use crate::{Crypto, MEMBERS_MAX, PublicKey, Signature, Statement, codec};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HalfAggregate {
    /// The first half of each signature.
    nonces: Vec<[u8; 32]>,
    scalar: [u8; 32],
}

impl Crypto {
    /// Of statements that each hold.
    pub fn half_aggregate(&self, statements: &[Statement]) -> HalfAggregate {
        let nonces = Vec::from_iter(statements.iter().map(|it| half(it, 0)));
        add_up(statements, &self.weights(statements, &nonces))
    }

    /// Whether every one of the statements was signed. Their own signatures are not looked at.
    pub fn verify_half_aggregate(&self, statements: &[Statement], all: &HalfAggregate) -> bool {
        let holds = self.balances(statements, all, self.weights(statements, &all.nonces));
        self.meter.verified_together(&vec![holds; statements.len()]);
        holds
    }

    /// Whether each holds by itself. With weights that could be foreseen, two wrong scalars could cancel out.
    pub(crate) fn verify_together(&self, statements: &[Statement]) -> bool {
        let weights =
            Vec::from_iter(statements.iter().map(|_| Scalar::from(rand::random::<u128>())));
        statements.iter().all(|it| Scalar::from_canonical_bytes(half(it, 1)).is_some().into())
            && self.balances(statements, &add_up(statements, &weights), weights)
    }

    fn balances(
        &self,
        statements: &[Statement],
        all: &HalfAggregate,
        weights: Vec<Scalar>,
    ) -> bool {
        let scalar = Option::<Scalar>::from(Scalar::from_canonical_bytes(all.scalar));
        let Some(scalar) = scalar.filter(|_| statements.len() == all.nonces.len()) else {
            return false;
        };
        let mut terms = Vec::with_capacity(1 + 2 * statements.len());
        terms.push((-scalar, Some(ED25519_BASEPOINT_POINT)));
        for ((it, nonce), weight) in statements.iter().zip(&all.nonces).zip(weights) {
            let hasher = Sha512::new().chain_update(nonce).chain_update(it.key.0);
            let hash = hasher.chain_update(self.message(it.purpose, it.digest)).finalize();
            terms.push((weight, CompressedEdwardsY(*nonce).decompress()));
            terms
                .push((weight * Scalar::from_bytes_mod_order_wide(&hash.into()), point_of(it.key)));
        }
        let (scalars, points) = (terms.iter().map(|it| it.0), terms.iter().map(|it| it.1));
        EdwardsPoint::optional_multiscalar_mul(scalars, points)
            .is_some_and(|it| it.mul_by_cofactor().is_identity())
    }

    fn weights(&self, statements: &[Statement], nonces: &[[u8; 32]]) -> Vec<Scalar> {
        let unsigned =
            statements.iter().map(|&it| Statement { signature: Signature([0; 64]), ..it });
        let all = codec::encode(&(self.fleet(), Vec::from_iter(unsigned), nonces));
        let mut stream =
            blake3::Hasher::new_derive_key("tidewatch half-aggregate").update(&all).finalize_xof();
        let weight = |_| {
            let mut bytes = [0; 16];
            stream.fill(&mut bytes);
            Scalar::from(u128::from_le_bytes(bytes))
        };
        statements.iter().map(weight).collect()
    }
}

fn add_up(statements: &[Statement], weights: &[Scalar]) -> HalfAggregate {
    let weighted = weights.iter().zip(statements);
    let sum: Scalar = weighted.map(|(z, it)| z * Scalar::from_bytes_mod_order(half(it, 1))).sum();
    HalfAggregate {
        nonces: statements.iter().map(|it| half(it, 0)).collect(),
        scalar: sum.to_bytes(),
    }
}

fn half(statement: &Statement, at: usize) -> [u8; 32] {
    statement.signature.0.as_chunks().0[at]
}

/// Finding it is a fifth of a check, and the same members sign again and again. Each thread remembers for itself, so
/// that none waits for another.
fn point_of(key: PublicKey) -> Option<EdwardsPoint> {
    thread_local!(static POINTS: RefCell<HashMap<PublicKey, Option<EdwardsPoint>>> = RefCell::default());
    POINTS.with_borrow_mut(|points| {
        if points.len() > MEMBERS_MAX {
            points.clear();
        }
        *points.entry(key).or_insert_with(|| CompressedEdwardsY(key.0).decompress())
    })
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;
    use crate::{Hash, Purpose, trial};

    fn signed(crypto: &Crypto) -> Vec<Statement> {
        let statement = |member| {
            let (key, digest) = (trial::member_key(member), Hash::of("test", &member));
            let signature = crypto.sign(&key, Purpose::Stream, digest);
            Statement { key: key.public(), purpose: Purpose::Stream, digest, signature }
        };
        (0..5).map(statement).collect()
    }

    #[test]
    fn a_half_aggregate_holds_for_just_what_was_signed() {
        let crypto = Crypto::new(Hash::ZERO);
        let (sound, other) = (signed(&crypto), Hash::of("test", "other"));
        let all = crypto.half_aggregate(&sound);
        assert!(crypto.verify_half_aggregate(&sound, &all));
        assert!(!Crypto::new(other).verify_half_aggregate(&sound, &all));
        assert!(!crypto.verify_half_aggregate(&sound[..4], &all));
        for at in 0..sound.len() {
            for forged in [
                Statement { digest: other, ..sound[at] },
                Statement { purpose: Purpose::Event, ..sound[at] },
                Statement { key: trial::member_key(9).public(), ..sound[at] },
            ] {
                let mut statements = sound.clone();
                statements[at] = forged;
                for all in [&all, &crypto.half_aggregate(&statements)] {
                    assert!(!crypto.verify_half_aggregate(&statements, all));
                }
            }
        }
    }

    /// Points of small order, in and out of their canonical forms, and scalars past the group's order.
    #[test]
    fn a_batch_has_the_verdict_of_the_library_on_every_odd_signature() {
        let crypto = Crypto::new(Hash::ZERO);
        let sound = signed(&crypto);
        let mut points = Vec::from_iter(EIGHT_TORSION.iter().map(|it| it.compress().0));
        let past_the_prime = |low| std::array::from_fn(|at| if at == 0 { low } else { 0xff });
        points.extend((0xec..=0xf2).map(past_the_prime));
        let order = (-Scalar::ONE).to_bytes();
        let order: [u8; 32] = std::array::from_fn(|at| order[at] + u8::from(at == 0));
        let mut verdicts = [0; 2];
        for (key, nonce) in points.iter().flat_map(|key| points.iter().map(move |it| (key, it))) {
            for scalar in [[0; 32], Scalar::ONE.to_bytes(), order] {
                let signature = Signature([*nonce, scalar].concat().try_into().unwrap());
                let odd = Statement { key: PublicKey(*key), signature, ..sound[0] };
                let holds = crypto.verify(&odd);
                assert_eq!(crypto.verify_together(&[sound[1], odd, sound[2]]), holds);
                verdicts[usize::from(holds)] += 1;
            }
        }
        assert!(verdicts.iter().all(|&it| it > 64), "{verdicts:?}");
    }

    #[test]
    fn scalars_that_cancel_in_an_aggregate_do_not_pass_in_a_batch() {
        let crypto = Crypto::new(Hash::ZERO);
        let mut statements = signed(&crypto);
        let all = crypto.half_aggregate(&statements);
        let weights = crypto.weights(&statements, &all.nonces);
        for (it, shift) in statements.iter_mut().zip([weights[1], -weights[0]]) {
            let scalar = Scalar::from_bytes_mod_order(half(it, 1)) + shift;
            it.signature.0[32..].copy_from_slice(scalar.as_bytes());
        }
        assert_eq!(crypto.half_aggregate(&statements), all);
        assert_eq!(crypto.verify_each(&statements), [false, false, true, true, true]);
    }

    #[test]
    fn a_nonce_that_is_chosen_to_cancel_a_forgery_changes_the_weights() {
        let crypto = Crypto::new(Hash::ZERO);
        let sound = signed(&crypto);
        let mut nonces = crypto.half_aggregate(&sound).nonces;
        let before = crypto.weights(&sound, &nonces);
        nonces[4] = nonces[3];
        assert!(crypto.weights(&sound, &nonces).iter().all(|it| !before.contains(it)));
    }
}
