//! The signatures of past rounds and checkpoints, against which a late second half is held.
//!
//! They take a share of the disk's free space, and the oldest go first. Nothing else depends on them.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Aggregate, Height, MemberSet, Purpose, SignedClaim, codec};

use super::{Archive, Key};
use crate::wire::EvidenceItem;

/// About a week of a fleet of 480. A damaged store is read whole, so more would slow that start.
const BYTES_MAX: u64 = 1 << 30;
const FREE_ONE_IN: u64 = 8;
/// Of one height, since each look at it reads them all. The longest aggregates are left out.
const HEIGHT_BYTES_MAX: usize = 256 * 1024;
/// At a time, so that the order does not wait while a disk that has filled is cleared.
const DROPPED_MAX: usize = 512;
/// Of the pairs that are found in one round. A pair of aggregates counts as many pairs of headers.
const CHECKS_MAX: usize = 16 * AGGREGATE_CHECKS;
const AGGREGATE_CHECKS: usize = 32;

#[derive(Default, Serialize, Deserialize)]
struct Extent {
    bytes: u64,
    /// The last key that was dropped.
    after: Vec<u8>,
}

/// A round's headers are kept together, whatever their purposes.
fn shelf_of(evidence_item: &EvidenceItem) -> (Height, Purpose) {
    match evidence_item {
        EvidenceItem::Aggregate(aggregate) => (aggregate.height, aggregate.purpose),
        EvidenceItem::Header(_) => (evidence_item.height(), Purpose::List),
    }
}

fn by_height(all: &[EvidenceItem]) -> impl Iterator<Item = (Key<'static>, &[EvidenceItem])> {
    all.chunk_by(|one, other| shelf_of(one) == shelf_of(other)).map(|alike| {
        let (height, purpose) = shelf_of(&alike[0]);
        (Key::Signed(height, purpose), alike)
    })
}

/// Pairs of one of `theirs` and one of `ours`, each against more of the `suspects`, who are then such no longer.
pub(crate) fn rival_pairs(
    theirs: &[EvidenceItem],
    ours: &[EvidenceItem],
    suspects: &mut MemberSet,
) -> Vec<[EvidenceItem; 2]> {
    let all = ours.iter().flat_map(|ours| theirs.iter().map(move |theirs| [theirs, ours]));
    let new = all.filter(|[theirs, ours]| {
        let rivals = ours.rivals(theirs).intersection(suspects);
        *suspects = suspects.difference(&rivals);
        !rivals.is_empty()
    });
    let mut room = CHECKS_MAX;
    let afforded = new.take_while(|[theirs, _]| {
        let checks =
            if matches!(theirs, EvidenceItem::Aggregate(_)) { AGGREGATE_CHECKS } else { 1 };
        room.checked_sub(checks).map(|left| room = left).is_some()
    });
    afforded.map(|pair| pair.map(EvidenceItem::clone)).collect()
}

impl Archive {
    /// With how many bytes they take.
    fn signed(&self, key: Key) -> (Vec<EvidenceItem>, usize) {
        fn sized(kept: Vec<impl Serialize + Into<EvidenceItem>>) -> (Vec<EvidenceItem>, usize) {
            let bytes = codec::encoded_len(&kept);
            (EvidenceItem::all(kept), bytes)
        }
        let kept = match key {
            Key::Signed(_, Purpose::List) => self.tables.get::<Vec<SignedClaim>>(key).map(sized),
            _ => self.tables.get::<Vec<Aggregate>>(key).map(sized),
        };
        kept.unwrap_or_default()
    }

    pub(super) fn keep_signed(&mut self, evidence_items: &[EvidenceItem]) {
        let mut extent: Extent = self.tables.get(Key::SignedExtent).unwrap_or_default();
        for (key, new) in by_height(evidence_items).filter(|(key, _)| key.bytes() > extent.after) {
            let (mut kept, before) = self.signed(key);
            // A start hands over again all that is in its log.
            let new = Vec::from_iter(new.iter().filter(|it| !kept.contains(it)).cloned());
            if new.is_empty() {
                continue;
            }
            kept.extend(new);
            kept.sort_by_cached_key(codec::encoded_len);
            let mut bytes = 0;
            kept.retain(|it| {
                bytes += codec::encoded_len(it);
                bytes <= HEIGHT_BYTES_MAX
            });
            let value = match EvidenceItem::split(kept) {
                (aggregates, headers) if headers.is_empty() => codec::encode(&aggregates),
                (_, headers) => codec::encode(&headers),
            };
            self.tables.put_bytes(&key.bytes(), &value);
            extent.bytes = (extent.bytes + value.len() as u64).saturating_sub(before as u64);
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

    /// Gives pairs of one of `theirs` and one that is kept, each against more of the `suspects`. Also
    /// gives those of `theirs` that list a suspect of whom nothing is kept in that place.
    pub(super) fn compare_signed(
        &self,
        theirs: &[EvidenceItem],
        mut suspects: MemberSet,
    ) -> (Vec<[EvidenceItem; 2]>, Vec<EvidenceItem>) {
        let (mut pairs, mut news) = (Vec::new(), Vec::new());
        for theirs in theirs.chunk_by(EvidenceItem::is_like) {
            let (height, purpose) = shelf_of(&theirs[0]);
            let mut ours = self.signed(Key::Signed(height, purpose)).0;
            ours.retain(|it| it.is_like(&theirs[0]));
            ours.extend(self.strays_like(&theirs[0]));
            pairs.extend(rival_pairs(theirs, &ours, &mut suspects));
            let unheard = suspects.difference(&EvidenceItem::signers_of(&ours));
            news.extend(theirs.iter().filter(|it| it.signers().overlap(&unheard) > 0).cloned());
        }
        (pairs, news)
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::{BlsSignature, Crypto, Hash, Height, MemberId, Purpose, Round, trial};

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
                .sign_aggregate(&key, MemberId(0), Purpose::Event, height, Hash([body; 32]))
                .into_inner()
        };
        let (memory, each) = (Memory::default(), codec::encoded_len(&vec![sign(200, 0)]) as u64);
        for (rounds, room, oldest) in
            [(200..300, 900, 200), (290..400, 150, 250), (400..410, 20, 390)]
        {
            let disk = Disk(memory.clone(), room * each * FREE_ONE_IN);
            let mut archive = Archive::open(Box::new(disk), &genesis, crypto.clone());
            rounds.clone().for_each(|round| archive.keep_signed(&[sign(round, 0).into()]));
            let convicts = |round, body| {
                !archive
                    .compare_signed(
                        &[sign(round, body).into()],
                        MemberSet::from_iter([MemberId(0)]),
                    )
                    .0
                    .is_empty()
            };
            assert!((0..500).filter(|&it| convicts(it, 1)).eq(oldest..rounds.end));
            assert!(!(0..500).any(|it| convicts(it, 0)));
            let held: usize = memory.0.lock().unwrap().values().map(Vec::len).sum();
            assert!(held as u64 <= (room + 1) * each, "{held} bytes");
        }
    }

    #[test]
    fn strays_far_ahead_keep_to_their_own_room_and_the_first_to_come_go_first() {
        let (genesis, crypto) = (trial::genesis(&[1; 4]), Crypto::simulated(Hash::ZERO));
        let (memory, signer) = (Memory::default(), MemberSet::from_iter([MemberId(0)]));
        let mut archive = Archive::open(Box::new(Disk(memory.clone(), 1 << 20)), &genesis, crypto);
        let at = |round| {
            let (height, parts) = (Height { epoch: 0, round }, vec![(Hash::ZERO, signer.clone())]);
            EvidenceItem::Aggregate(Aggregate {
                purpose: Purpose::Event,
                height,
                parts,
                signature: BlsSignature([0; 48]),
            })
        };
        archive.keep_signed(&[at(1)]);
        (9_000..10_000).rev().for_each(|round| archive.keep_stray(at(round)));
        let is_news = |round| !archive.compare_signed(&[at(round)], signer.clone()).1.is_empty();
        assert_eq!([1, 9_000, 9_050, 9_100].map(is_news), [false, false, false, true]);
        let stored = memory.0.lock().unwrap();
        let undeleted = stored.iter().filter(|it| !it.1.is_empty());
        let held: usize = undeleted.map(|(key, value)| key.len() + value.len()).sum();
        assert!(held <= 1 << 14, "{held} bytes");
    }
}
