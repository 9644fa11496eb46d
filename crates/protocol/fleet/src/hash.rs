//! The one hash function. A value is hashed in its canonical encoding, under a label.

use std::ops::RangeInclusive;

use serde::Serialize;

use crate::bytes::byte_string;
use crate::codec;

/// Up to this, a value is encoded on the stack. A round block with every proposal block is within
/// it.
const SHORT_BYTES_MAX: usize = 768;

byte_string!(
    /// A BLAKE3 hash.
    Hash, 32
);

byte_string!(
    /// The first half of one, which still can't be matched on purpose.
    HalfHash, 16
);

impl Hash {
    pub const ZERO: Hash = Hash([0; 32]);

    /// Hashes a value under a label, so that values of two kinds never share a hash.
    pub fn of<T: Serialize + ?Sized>(label: &str, value: &T) -> Hash {
        match postcard::to_slice(&(label, value), &mut [0; SHORT_BYTES_MAX]) {
            Ok(bytes) => Hash::of_bytes(bytes),
            Err(_) => Hash::of_bytes(&codec::encode(&(label, value))),
        }
    }

    /// The ids that it could stand for, if only 8 digits or more were known and the rest are zeros.
    pub fn unpadded(self) -> RangeInclusive<Hash> {
        let mut last = self;
        for byte in last.0[4..].iter_mut().rev() {
            if *byte != 0 {
                *byte |= if *byte & 0x0f == 0 { 0x0f } else { 0 };
                break;
            }
            *byte = 0xff;
        }
        self..=last
    }

    pub fn half(self) -> HalfHash {
        HalfHash(std::array::from_fn(|index| self.0[index]))
    }

    pub fn of_bytes(bytes: &[u8]) -> Hash {
        Hash(*blake3::hash(bytes).as_bytes())
    }
}
