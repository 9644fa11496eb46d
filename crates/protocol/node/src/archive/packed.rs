//! Entries on the wire. Neighbouring ones have much of their times and names in common.

use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec_with_limit;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewatch_fleet::codec;
use tidewatch_ledger::EXPULSION_BYTES_MAX;

/// Entries that are larger together go in several answers.
const ENTRIES_BYTES_MAX: usize = 32 * 1024;
/// Room for the largest entry alone, with its verdict and the longest path.
const UNPACKED_BYTES_MAX: usize = 2 * EXPULSION_BYTES_MAX;
/// The library's default. Signatures are half of the bytes, and no effort shrinks them.
const DEFLATE_LEVEL: u8 = 6;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packed(Vec<u8>);

impl Packed {
    pub fn of(value: &impl Serialize) -> Packed {
        Packed(compress_to_vec(&codec::encode(value), DEFLATE_LEVEL))
    }

    pub(super) fn fits(value: &impl Serialize) -> bool {
        codec::encoded_len(value) <= ENTRIES_BYTES_MAX
    }

    pub fn unpack<T: Serialize + DeserializeOwned>(&self) -> Option<T> {
        codec::decode(&decompress_to_vec_with_limit(&self.0, UNPACKED_BYTES_MAX).ok()?).ok()
    }
}
