//! What a register holds, and its packed form.
//!
//! Instruments report decimals, which as binary floats look like eight bytes of noise. A float
//! that is exactly some short decimal travels as that decimal: 1094.32 takes three bytes.

use serde::{Deserialize, Serialize};

use super::Flaw;
use super::pack::{Pack, Unpack, unzigzag};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Value {
    Bool(bool),
    Int(i64),
    /// Only for what is too large for `Int`.
    Large(u64),
    /// Always finite.
    Float(f64),
    Text(String),
}

/// A value's form is a tag below this, which its container stores, and then a payload.
pub const VALUE_TAGS: u8 = 11;

const FALSE: u8 = 0;
const TRUE: u8 = 1;
const INT: u8 = 2;
const LARGE: u8 = 3;
const TEXT: u8 = 4;
const BINARY: u8 = 5;
/// This tag and the next four are decimals, scaled by `SCALES`.
const DECIMAL: u8 = 6;
const SCALES: [f64; 5] = [1e1, 1e2, 1e3, 1e4, 1e6];
/// Past this a decimal is no shorter than the float.
const MANTISSA_MAX: f64 = (1u64 << 48) as f64;

/// Whether the payload of a value with this tag is one packed integer.
#[inline]
pub(crate) fn is_one_number(tag: u8) -> bool {
    matches!(tag, INT | LARGE | DECIMAL..VALUE_TAGS)
}

/// A value whose tag [is of one number](is_one_number), still packed.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Number {
    pub tag: u8,
    pub payload: u64,
}

impl Number {
    /// Writes the tag and the payload that its value would be packed as. Most decimals need no arithmetic for that.
    #[inline]
    pub fn pack(self, to: &mut Vec<u8>) {
        let mantissa = unzigzag(self.payload);
        // So few digits survive a float, and no smaller scale can hold a last digit.
        let is_shortest = self.payload < 1 << 40 && (self.tag == DECIMAL || mantissa % 10 != 0);
        match self.tag.checked_sub(DECIMAL).filter(|_| !is_shortest) {
            Some(at) => Value::Float(mantissa as f64 / SCALES[usize::from(at)]).pack(to, Vec::push),
            None => {
                to.push(self.tag);
                to.uint(self.payload);
            }
        }
    }
}

impl Value {
    /// Writes the payload, after `head` has been given the tag.
    pub(crate) fn pack(&self, to: &mut Vec<u8>, head: impl FnOnce(&mut Vec<u8>, u8)) {
        match self {
            Value::Bool(value) => head(to, if *value { TRUE } else { FALSE }),
            Value::Int(value) => {
                head(to, INT);
                to.int(*value);
            }
            Value::Large(value) => {
                head(to, LARGE);
                to.uint(*value);
            }
            Value::Text(text) => {
                head(to, TEXT);
                to.chunk(text.as_bytes());
            }
            Value::Float(value) => match decimal(*value) {
                Some((tag, mantissa)) => {
                    head(to, tag);
                    to.int(mantissa);
                }
                None => {
                    head(to, BINARY);
                    to.extend(value.to_le_bytes());
                }
            },
        }
    }

    pub(crate) fn unpack(tag: u8, from: &mut Unpack) -> Result<Value, Flaw> {
        Ok(match tag {
            FALSE | TRUE => Value::Bool(tag == TRUE),
            INT => Value::Int(from.int()?),
            LARGE => Value::Large(from.uint()?),
            TEXT => Value::Text(from.text()?),
            BINARY => match f64::from_bits(from.word()?) {
                value if value.is_finite() => Value::Float(value),
                _ => return Err(Flaw::Malformed),
            },
            _ => {
                let scale = SCALES.get(usize::from(tag - DECIMAL)).ok_or(Flaw::Malformed)?;
                Value::Float(from.int()? as f64 / scale)
            }
        })
    }
}

/// IEEE 754 fixes every step here to the bit, so all nodes choose the same form.
fn decimal(value: f64) -> Option<(u8, i64)> {
    SCALES.iter().zip(DECIMAL..).find_map(|(scale, tag)| {
        let mantissa = (value * scale + 0.5f64.copysign(value)) as i64;
        let exact = (mantissa as f64 / scale).to_bits() == value.to_bits();
        (exact && (mantissa as f64).abs() < MANTISSA_MAX).then_some((tag, mantissa))
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// The float that comes back, and the bytes of its payload.
    fn round_trip(value: f64) -> (u64, usize) {
        let mut bytes = Vec::new();
        Value::Float(value).pack(&mut bytes, Vec::push);
        match Value::unpack(bytes[0], &mut Unpack(&bytes[1..])) {
            Ok(Value::Float(back)) => (back.to_bits(), bytes.len() - 1),
            other => panic!("{value} came back as {other:?}"),
        }
    }

    #[test]
    fn readings_are_short_and_negative_zero_keeps_its_sign() {
        for (value, bytes) in [(1094.32, 3), (-0.98, 2), (11.0, 2), (-0.0, 8), (0.1 + 0.2, 8)] {
            assert_eq!(round_trip(value), (f64::to_bits(value), bytes), "{value}");
        }
    }

    proptest! {
        #[test]
        fn a_number_is_packed_as_its_value_would_be(tag in 0..VALUE_TAGS, bits: u64, shift in 0..64u32) {
            let payloads = [1, 20, 200].map(|times| u64::wrapping_mul(bits >> shift, times));
            for payload in payloads.into_iter().filter(|_| is_one_number(tag)) {
                let [mut sent, mut slow, mut quick] = Default::default();
                Vec::uint(&mut sent, payload);
                Value::unpack(tag, &mut Unpack(&sent)).unwrap().pack(&mut slow, Vec::push);
                Number { tag, payload }.pack(&mut quick);
                prop_assert_eq!(quick, slow);
            }
        }

        #[test]
        fn every_finite_float_comes_back_to_the_bit(bits: u64, digits: i32, places in 0..8) {
            for value in [f64::from_bits(bits), f64::from(digits) / 10f64.powi(places)] {
                if value.is_finite() {
                    prop_assert_eq!(round_trip(value).0, value.to_bits());
                }
            }
        }
    }
}
