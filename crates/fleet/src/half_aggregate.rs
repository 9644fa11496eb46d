//! Many Ed25519 signatures in half their bytes (Chalkias, Garillot, Kondi and Nikolaenko, "Non-interactive
//! half-aggregation of EdDSA and variants of Schnorr signatures", 2021).
//!
//! It is the equation by which a batch is checked, with weights that are a hash of all that is being signed. So anybody
//! can add up the scalars beforehand, and nobody can choose a nonce, a key or a message once it knows its weight. The
//! equation is multiplied by the cofactor, as in ZIP-215, so signatures that each hold always hold together.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha512};

use crate::{Crypto, Signature, Statement, codec};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HalfAggregate {
    /// The first half of each signature.
    nonces: Vec<[u8; 32]>,
    scalar: [u8; 32],
}

impl Crypto {
    /// Of statements that each hold.
    pub fn half_aggregate(&self, statements: &[Statement]) -> HalfAggregate {
        let half = |it: &Statement, at: usize| it.signature.0.as_chunks::<32>().0[at];
        let nonces = Vec::from_iter(statements.iter().map(|it| half(it, 0)));
        let weighted = self.weights(statements, &nonces).into_iter().zip(statements);
        let sum: Scalar =
            weighted.map(|(z, it)| z * Scalar::from_bytes_mod_order(half(it, 1))).sum();
        HalfAggregate { nonces, scalar: sum.to_bytes() }
    }

    /// Whether every one of the statements was signed. Their own signatures are not looked at.
    pub fn verify_half_aggregate(&self, statements: &[Statement], all: &HalfAggregate) -> bool {
        let scalar = Option::<Scalar>::from(Scalar::from_canonical_bytes(all.scalar));
        let Some(scalar) = scalar.filter(|_| statements.len() == all.nonces.len()) else {
            return false;
        };
        let (mut scalars, mut points) = (vec![-scalar], vec![Some(ED25519_BASEPOINT_POINT)]);
        let weights = self.weights(statements, &all.nonces);
        for ((it, nonce), weight) in statements.iter().zip(&all.nonces).zip(weights) {
            let signed = [&nonce[..], &it.key.0, &self.message(it.purpose, it.digest)].concat();
            let challenge = Scalar::from_bytes_mod_order_wide(&Sha512::digest(signed).into());
            scalars.extend([weight, weight * challenge]);
            points.extend([*nonce, it.key.0].map(|it| CompressedEdwardsY(it).decompress()));
        }
        let sum = EdwardsPoint::optional_multiscalar_mul(scalars, points);
        let holds = sum.is_some_and(|it| it.mul_by_cofactor().is_identity());
        self.meter.verified_together(&vec![holds; statements.len()]);
        holds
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

#[cfg(test)]
mod tests {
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
    fn it_holds_for_just_what_was_signed() {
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
