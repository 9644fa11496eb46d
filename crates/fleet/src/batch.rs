//! Checking many signatures with one equation, from keys that are kept unpacked.
//!
//! `ed25519-zebra` has the same equation, but unpacks every key afresh for each batch, which is a
//! quarter of the work. It is still the judge: a batch can only say that all of its signatures
//! hold, and if it doesn't, the library is asked about each. The tests hold the two together.

use std::collections::HashMap;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

use crate::{MEMBERS_MAX, PublicKey, Signature};

/// Only members' keys come here, so this is seldom reached. Then all are forgotten.
const KEYS_MAX: usize = 2 * MEMBERS_MAX;

pub(crate) struct Signed<M> {
    pub key: PublicKey,
    pub message: M,
    pub signature: Signature,
}

#[derive(Debug, Default)]
pub(crate) struct Keyring(HashMap<PublicKey, EdwardsPoint>);

impl Keyring {
    /// Whether `8 (R + kA - sB) = 0` for each, as ZIP-215 has it. What is tested is their sum, with
    /// a random weight on each, so one that fails has a chance of 2^-128 to be cancelled by others.
    pub fn all_hold<M: AsRef<[u8]>>(&mut self, batch: &[Signed<M>]) -> bool {
        self.weighted_sum(batch).is_some_and(|sum| sum.mul_by_cofactor().is_identity())
    }

    /// None if a point or a scalar is malformed.
    fn weighted_sum<M: AsRef<[u8]>>(&mut self, batch: &[Signed<M>]) -> Option<EdwardsPoint> {
        // A forger must not know the weights before it picks its signatures. Drawing them from a
        // hash of the whole batch ensures that with no source of randomness.
        let mut transcript = Vec::with_capacity(64 * batch.len());
        let mut equations = Vec::with_capacity(batch.len());
        for Signed { key, message, signature } in batch {
            let (r, s) = (*signature.0.first_chunk()?, *signature.0.last_chunk()?);
            let k = Scalar::from_hash(
                Sha512::new().chain_update(r).chain_update(key.0).chain_update(message),
            );
            // `k` stands for all the rest.
            transcript.extend([k.to_bytes(), s].as_flattened());
            let s = Scalar::from_canonical_bytes(s).into_option()?;
            equations.push((CompressedEdwardsY(r).decompress()?, k, self.unpack(key)?, s));
        }
        let mut weights = blake3::Hasher::new_derive_key("tidewatch batch weights");
        let mut random = vec![[0; 16]; batch.len()];
        weights.update(&transcript).finalize_xof().fill(random.as_flattened_mut());

        let (mut terms, mut base) = (Vec::with_capacity(2 * batch.len() + 1), Scalar::ZERO);
        for ((r, k, a, s), random) in equations.iter().zip(random) {
            let weight = Scalar::from(u128::from_le_bytes(random));
            terms.extend([(weight, r), (weight * k, a)]);
            base -= weight * s;
        }
        terms.push((base, &ED25519_BASEPOINT_POINT));
        let (scalars, points) = (terms.iter().map(|it| it.0), terms.iter().map(|it| it.1));
        Some(EdwardsPoint::vartime_multiscalar_mul(scalars, points))
    }

    fn unpack(&mut self, key: &PublicKey) -> Option<EdwardsPoint> {
        if let Some(&point) = self.0.get(key) {
            return Some(point);
        }
        if self.0.len() >= KEYS_MAX {
            self.0.clear();
        }
        let point = CompressedEdwardsY(key.0).decompress()?;
        self.0.insert(*key, point);
        Some(point)
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use proptest::prelude::*;

    use super::*;

    fn library_accepts(Signed { key, message, signature }: &Signed<[u8; 1]>) -> bool {
        let key = ed25519_zebra::VerificationKey::try_from(key.0);
        key.is_ok_and(|key| key.verify(&signature.0.into(), message).is_ok())
    }

    fn signature(r: [u8; 32], s: [u8; 32]) -> Signature {
        Signature([r, s].as_flattened().try_into().unwrap())
    }

    /// Signs as only a liar would, with a point of small order added to the key and to `R`.
    fn sign(secret: u64, nonce: u64, torsion: [usize; 2], message: u8) -> Signed<[u8; 1]> {
        let point = |scalar: u64, torsion: usize| {
            (EdwardsPoint::mul_base(&scalar.into()) + EIGHT_TORSION[torsion]).compress().0
        };
        let (key, r) = (point(secret, torsion[0]), point(nonce, torsion[1]));
        let k = Scalar::from_hash(Sha512::new_with_prefix([&r[..], &key, &[message]].concat()));
        let s = Scalar::from(nonce) + k * Scalar::from(secret);
        Signed { key: PublicKey(key), message: [message], signature: signature(r, s.to_bytes()) }
    }

    fn add_to_s(signed: &mut Signed<[u8; 1]>, amount: [u8; 32]) {
        let mut carry = 0;
        for (byte, more) in signed.signature.0[32..].iter_mut().zip(amount) {
            carry += u16::from(*byte) + u16::from(more);
            (*byte, carry) = (carry as u8, carry >> 8);
        }
    }

    #[test]
    fn every_encoding_of_a_point_of_small_order_is_judged_as_the_library_does() {
        // The eight points, then the field's prime and one more, which are not reduced.
        let beyond = |low| std::array::from_fn(|at| if at == 0 { low } else { 0xff });
        let plain =
            EIGHT_TORSION.map(|it| it.compress().0).into_iter().chain([0xed, 0xee].map(beyond));
        let signs = |bytes: [u8; 32]| [0, 0x80].map(|sign| (bytes, sign));
        let with_sign = |(mut bytes, sign): ([u8; 32], u8)| {
            bytes[31] ^= sign;
            bytes
        };
        let encodings: Vec<_> = plain.flat_map(signs).map(with_sign).collect();
        let mut keyring = Keyring::default();
        for (&key, &r) in encodings.iter().flat_map(|a| encodings.iter().map(move |b| (a, b))) {
            let odd =
                Signed { key: PublicKey(key), message: [0], signature: signature(r, [0; 32]) };
            assert!(library_accepts(&odd));
            assert!(keyring.all_hold(&[sign(1, 2, [0, 0], 3), odd]));
        }
    }

    #[test]
    fn a_scalar_that_is_not_reduced_is_refused() {
        let mut signed = sign(1, 2, [0, 0], 3);
        add_to_s(&mut signed, (-Scalar::ONE).to_bytes());
        add_to_s(&mut signed, Scalar::ONE.to_bytes());
        assert!(!library_accepts(&signed) && !Keyring::default().all_hold(&[signed]));
    }

    #[test]
    fn two_forgeries_do_not_cancel() {
        let mut batch = [sign(1, 2, [0, 0], 3), sign(4, 5, [0, 0], 6)];
        for (signed, error) in batch.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
            let s = Scalar::from_bytes_mod_order(*signed.signature.0.last_chunk().unwrap());
            signed.signature.0[32..].copy_from_slice((s + error).as_bytes());
        }
        assert!(!Keyring::default().all_hold(&batch));
    }

    proptest! {
        #[test]
        fn a_batch_holds_just_when_the_library_accepts_each(
            signers in prop::collection::vec((0..4u64, any::<u64>(), [0..8usize, 0..8], any::<u8>()), 1..9),
            damage in prop::option::of((any::<prop::sample::Index>(), 0..97usize, 0..8u8)),
        ) {
            let sign = |(secret, nonce, torsion, message)| sign(secret, nonce, torsion, message);
            let mut batch: Vec<_> = signers.into_iter().map(sign).collect();
            let mut keyring = Keyring::default();
            prop_assert!(batch.iter().all(library_accepts) && keyring.all_hold(&batch));
            if let Some((which, byte, bit)) = damage {
                let Signed { key, message, signature } = which.get_mut(&mut batch);
                let mut bytes = key.0.iter_mut().chain(message).chain(&mut signature.0);
                *bytes.nth(byte).unwrap() ^= 1 << bit;
            }
            prop_assert_eq!(keyring.all_hold(&batch), batch.iter().all(library_accepts));
        }
    }
}
