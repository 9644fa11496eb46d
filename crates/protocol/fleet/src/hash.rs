//! The one hash function. A value is hashed in its canonical encoding, under a label.

use std::ops::RangeInclusive;

use serde::Serialize;
use smallvec::SmallVec;

use crate::bytes::byte_string;
use crate::codec;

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
        Hash::of_bytes(&codec::encode_onto(&(label, value), SmallVec::<[u8; 256]>::new()))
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
