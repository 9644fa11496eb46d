//! Numbers of one kind, in about as many bits as they differ by.
//!
//! A patch holds hundreds of slots, readings and times, and whole bytes for each would be a third
//! more than they need. A column gives its median, and then each number's distance from that in an
//! exponential Golomb code: a common width, and two more bits for each doubling past it. So one
//! stray number costs only itself.
//!
//! ```text
//! column = median, width, number..., zeros to the end of the byte
//! number = a one for each bit that it has over the width, zero, its bits but for a top one implied
//! ```

use super::Flaw;
use super::pack::{Pack, Unpack, unzigzag, zigzag};

/// The reader must know how many there are.
pub fn pack(numbers: &[i64], to: &mut Vec<u8>) {
    if numbers.is_empty() {
        return;
    }
    let median = *numbers.to_vec().select_nth_unstable(numbers.len() / 2).1;
    let distances = numbers.iter().map(|it| zigzag(it.wrapping_sub(median)));
    let width = cheapest_width(distances.clone());
    to.int(median);
    to.push(width as u8);
    let mut bits = Writer { to, waiting: 0, count: 0 };
    for distance in distances {
        let over = length(distance).saturating_sub(width);
        bits.put(u64::MAX, over);
        bits.put(0, 1);
        bits.put(distance, width + over.saturating_sub(1));
    }
    bits.put(0, 7);
}

/// Each number takes a bit or more, so the input bounds the column.
pub fn unpack(count: usize, from: &mut Unpack) -> Result<Vec<i64>, Flaw> {
    if count == 0 {
        return Ok(Vec::new());
    }
    let (median, width) = (from.int()?, u32::from(from.byte()?));
    let mut bits = Reader { from, waiting: 0, count: 0 };
    let mut numbers = Vec::with_capacity(count.min(bits.from.0.len() * 8));
    for _ in 0..count {
        let mut length = width;
        while length <= u64::BITS && bits.take(1)? == 1 {
            length += 1;
        }
        let distance = match length {
            _ if length > u64::BITS => return Err(Flaw::Malformed),
            _ if length == width => bits.take(width)?,
            _ => 1 << (length - 1) | bits.take(length - 1)?,
        };
        numbers.push(median.wrapping_add(unzigzag(distance)));
    }
    Ok(numbers)
}

fn length(distance: u64) -> u32 {
    u64::BITS - distance.leading_zeros()
}

/// A bit more of width costs one for each number that fitted, and saves one for each that is two
/// or more over.
fn cheapest_width(distances: impl Iterator<Item = u64>) -> u32 {
    let mut counts = [0usize; u64::BITS as usize + 1];
    distances.for_each(|it| counts[length(it) as usize] += 1);
    let is_enough = |&width: &usize| {
        counts[..=width].iter().sum::<usize>() >= counts.iter().skip(width + 2).sum()
    };
    (0..counts.len()).find(is_enough).map_or(u64::BITS, |width| width as u32)
}

struct Writer<'a> {
    to: &'a mut Vec<u8>,
    waiting: u128,
    count: u32,
}

impl Writer<'_> {
    /// The lowest `count` of these bits. Only whole bytes are written.
    fn put(&mut self, bits: u64, count: u32) {
        self.waiting |= (u128::from(bits) & ((1 << count) - 1)) << self.count;
        self.count += count;
        while self.count >= 8 {
            self.to.push(self.waiting as u8);
            (self.waiting, self.count) = (self.waiting >> 8, self.count - 8);
        }
    }
}

struct Reader<'a, 'b> {
    from: &'a mut Unpack<'b>,
    waiting: u128,
    count: u32,
}

impl Reader<'_, '_> {
    fn take(&mut self, count: u32) -> Result<u64, Flaw> {
        while self.count < count {
            self.waiting |= u128::from(self.from.byte()?) << self.count;
            self.count += 8;
        }
        let bits = self.waiting & ((1 << count) - 1);
        (self.waiting, self.count) = (self.waiting >> count, self.count - count);
        Ok(bits as u64)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_stray_number_costs_only_itself() {
        let mut numbers: Vec<i64> = (0..800).map(|it| 1_000_000 + it % 8).collect();
        numbers[5] = i64::MIN;
        let mut bytes = Vec::new();
        pack(&numbers, &mut bytes);
        assert!(bytes.len() < 800 * 4 / 8 + 25, "{} B", bytes.len());
    }

    proptest! {
        #[test]
        fn any_numbers_come_back_and_leave_what_follows(
            numbers in prop::collection::vec((any::<i64>(), 0..64u32), 0..40),
        ) {
            let numbers: Vec<_> = numbers.into_iter().map(|(it, shift)| it >> shift).collect();
            let mut bytes = Vec::new();
            pack(&numbers, &mut bytes);
            bytes.push(7);
            let mut from = Unpack(&bytes);
            prop_assert_eq!(unpack(numbers.len(), &mut from), Ok(numbers));
            prop_assert_eq!(from.0, [7]);
        }

        #[test]
        fn any_bytes_give_at_most_a_number_for_each_bit(bytes: Vec<u8>, count in 0..2000usize) {
            let read = unpack(count, &mut Unpack(&bytes));
            prop_assert!(read.is_err() || count <= bytes.len() * 8);
        }
    }
}
