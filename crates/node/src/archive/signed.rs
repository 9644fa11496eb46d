//! The signatures of past rounds and checkpoints, against which a late second half is held.
//!
//! They take a share of the disk's free space, and the oldest go first. Nothing else depends on them.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{MemberSet, Sum, codec};

use super::{Archive, Key};

/// About ten days of a fleet of 480. A damaged store is read whole, so more would slow that start.
const BYTES_MAX: u64 = 1 << 30;
const FREE_ONE_IN: u64 = 8;
/// Of one height, since each look at it reads them all. The longest sums are left out.
const HEIGHT_BYTES_MAX: usize = 256 * 1024;
/// At a time, so that the order does not wait while a disk that has filled is cleared.
const DROPPED_MAX: usize = 512;
/// For one round. Each may cost the node two checks.
const PAIRS_MAX: usize = 16;

#[derive(Default, Serialize, Deserialize)]
struct Extent {
    bytes: u64,
    /// The last key that was dropped.
    after: Vec<u8>,
}

fn by_height(sums: &[Sum]) -> impl Iterator<Item = (Key<'static>, &[Sum])> {
    let alike =
        sums.chunk_by(|one, other| (one.height, one.purpose) == (other.height, other.purpose));
    alike.map(|sums| (Key::Signed(sums[0].height, sums[0].purpose), sums))
}

impl Archive {
    pub(super) fn keep_sums(&mut self, sums: &[Sum]) {
        let mut extent: Extent = self.tables.get(Key::SignedExtent).unwrap_or_default();
        for (key, new) in by_height(sums).filter(|(key, _)| key.bytes() > extent.after) {
            let kept: Option<Vec<Sum>> = self.tables.get(key);
            let before = kept.as_ref().map_or(0, codec::encoded_len);
            let mut kept = kept.unwrap_or_default();
            // A start hands over again all that is in its log.
            let new = Vec::from_iter(new.iter().filter(|it| !kept.contains(it)).cloned());
            if new.is_empty() {
                continue;
            }
            kept.extend(new);
            kept.sort_by_cached_key(codec::encoded_len);
            let mut bytes = 0;
            kept.retain(|sum| {
                bytes += codec::encoded_len(sum);
                bytes <= HEIGHT_BYTES_MAX
            });
            self.tables.put(key, &kept);
            extent.bytes += codec::encoded_len(&kept) as u64;
            extent.bytes = extent.bytes.saturating_sub(before as u64);
        }
        let bytes_max = BYTES_MAX.min(self.tables.free_bytes() / FREE_ONE_IN);
        for _ in 0..DROPPED_MAX {
            if extent.bytes <= bytes_max {
                break;
            }
            extent = match self.tables.next_signed(&extent.after) {
                Some((oldest, bytes)) => {
                    self.tables.put_bytes(&oldest, &[]);
                    Extent { bytes: extent.bytes.saturating_sub(bytes as u64), after: oldest }
                }
                // Damage has taken the rest.
                None => Extent { bytes: 0, ..extent },
            };
        }
        self.tables.put(Key::SignedExtent, &extent);
    }

    /// Gives pairs of one of `theirs` and one that is kept, each against more of the `suspects`.
    pub(super) fn compare_sums(&self, theirs: &[Sum], mut suspects: MemberSet) -> Vec<[Sum; 2]> {
        let mut pairs = Vec::new();
        for (key, theirs) in by_height(theirs) {
            for ours in self.tables.get::<Vec<Sum>>(key).unwrap_or_default() {
                for sum in theirs {
                    let rivals = ours.rivals(sum);
                    if rivals.overlap(&suspects) > 0 && pairs.len() < PAIRS_MAX {
                        suspects = suspects.difference(&rivals);
                        pairs.push([sum.clone(), ours.clone()]);
                    }
                }
            }
        }
        pairs
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::{Crypto, Hash, Height, MemberId, Purpose, Round, trial};

    use super::*;
    use crate::Store;
    use crate::sync::rig::Memory;

    struct Disk(Memory, u64);

    impl Store for Disk {
        fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
            self.0.get(key)
        }

        fn put(&mut self, key: &[u8], value: &[u8]) {
            self.0.put(key, value)
        }

        fn scan(&self, from: &[u8], to: &[u8], limit: usize) -> Vec<(Vec<u8>, Vec<u8>)> {
            self.0.scan(from, to, limit)
        }

        fn free_bytes(&self) -> u64 {
            self.1
        }
    }

    #[test]
    fn the_latest_rounds_are_kept_across_starts_in_a_share_of_the_free_space() {
        let (genesis, crypto) = (trial::genesis(&[1; 4]), Crypto::simulated(Hash::ZERO));
        let sign = |round: Round, body| {
            let (key, height) = (trial::member_key(0), Height { epoch: 0, round });
            crypto
                .sign_sum(&key, MemberId(0), Purpose::Event, height, Hash([body; 32]))
                .into_inner()
        };
        let (memory, each) = (Memory::default(), codec::encoded_len(&vec![sign(200, 0)]) as u64);
        for (rounds, room, oldest) in
            [(200..300, 900, 200), (290..400, 150, 250), (400..410, 20, 390)]
        {
            let disk = Disk(memory.clone(), room * each * FREE_ONE_IN);
            let mut archive = Archive::open(Box::new(disk), &genesis, crypto.clone());
            rounds.clone().for_each(|round| archive.keep_sums(&[sign(round, 0)]));
            let convicts = |round, body| {
                !archive
                    .compare_sums(&[sign(round, body)], MemberSet::from_iter([MemberId(0)]))
                    .is_empty()
            };
            assert!((0..500).filter(|&it| convicts(it, 1)).eq(oldest..rounds.end));
            assert!(!(0..500).any(|it| convicts(it, 0)));
            let held: usize = memory.0.lock().unwrap().values().map(Vec::len).sum();
            assert!(held as u64 <= (room + 1) * each, "{held} bytes");
        }
    }
}
