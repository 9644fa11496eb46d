//! The three calls of `blst` that have no safe form. All other uses of the library are in `bls`.
#![allow(unsafe_code)]

use blst::blst_p1;
use blst::min_sig::{AggregateSignature, SecretKey, Signature};

/// The draft's hash of a message onto the signatures' group.
pub fn hash(message: &[u8], suite: &[u8]) -> Signature {
    let mut point = blst_p1::default();
    // SAFETY: each pointer is to a live value, and comes with that value's length.
    unsafe {
        blst::blst_hash_to_g1(
            &mut point,
            message.as_ptr(),
            message.len(),
            suite.as_ptr(),
            suite.len(),
            std::ptr::null(),
            0,
        );
    }
    AggregateSignature::from(point).to_signature()
}

/// The signature on a message whose hash is `point`, in constant time.
pub fn sign(key: &SecretKey, point: &Signature) -> Signature {
    let (point, mut signed) = (AggregateSignature::from_signature(point), blst_p1::default());
    // SAFETY: all three are references to live values of the types that the call takes.
    unsafe { blst::blst_sign_pk_in_g2(&mut signed, <&blst_p1>::from(&point), <&_>::from(key)) };
    AggregateSignature::from(signed).to_signature()
}

/// `factor` is little-endian. The product is right only if `point` is in the signatures' group.
pub fn multiply(point: &Signature, factor: &[u8]) -> AggregateSignature {
    let (point, mut product) = (AggregateSignature::from_signature(point), blst_p1::default());
    let (point, bits) = (<&blst_p1>::from(&point), factor.len() * 8);
    // SAFETY: the call reads `bits` bits of `factor`, which has just so many.
    unsafe { blst::blst_p1_mult(&mut product, point, factor.as_ptr(), bits) };
    product.into()
}
