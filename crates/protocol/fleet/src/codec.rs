//! The one binary form of a value, for the wire, the disk and hashing.
//!
//! Postcard accepts padded integers, so decoding also checks that the value encodes back to as
//! many bytes as it came from. Hashes and signatures always cover our own encoding of a value.

use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize};

/// Most encodings fit in this. Grown from nothing, each would be moved five times.
const USUAL_BYTES: usize = 128;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed bytes: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("the bytes are padded, or go on past the value")]
    NotCanonical,
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    encode_onto(value, Vec::with_capacity(USUAL_BYTES))
}

pub fn encode_onto<T: Serialize + ?Sized, B: Extend<u8>>(value: &T, bytes: B) -> B {
    postcard::to_extend(value, bytes).expect("every protocol type has a binary form")
}

pub fn encoded_len<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, Size::default())
        .expect("every protocol type has a binary form")
}

pub fn decode<'a, T: Serialize + Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    let value = postcard::from_bytes(bytes)?;
    if encoded_len(&value) == bytes.len() { Ok(value) } else { Err(DecodeError::NotCanonical) }
}

/// As [`decode`], for a value that other bytes follow. It gives those too.
pub fn decode_first<'a, T: Serialize + Deserialize<'a>>(
    bytes: &'a [u8],
) -> Result<(T, &'a [u8]), DecodeError> {
    let (_, rest) = postcard::take_from_bytes::<T>(bytes)?;
    Ok((decode(&bytes[..bytes.len() - rest.len()])?, rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn padding_and_trailing_bytes_are_refused() {
        assert_eq!(decode::<u32>(&[5]), Ok(5));
        assert_eq!(decode::<u32>(&[0x85, 0]), Err(DecodeError::NotCanonical));
        assert_eq!(decode::<u32>(&[5, 0]), Err(DecodeError::NotCanonical));
    }
}
