//! What the tests of this folder share.

use std::time::Duration;

use tidewatch_fleet::Hash;

use super::message::Tag;

pub fn at(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

pub fn head(number: u64) -> Tag {
    Hash::of("test", &number).into()
}
