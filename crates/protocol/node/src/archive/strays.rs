//! Checked signatures that no round, tally or entry holds, against which a second half is held.
//!
//! A liar chooses their heights, so they have a room of their own, and leave it in the order in which they came.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::codec;

use super::{Archive, Key, rival_pairs};
use crate::wire::EvidenceItem;

/// Half a million short ones.
const BYTES_MAX: u64 = 128 << 20;
const FREE_ONE_IN: u64 = 64;
/// Of one height and purpose, since each look at it reads them all.
const SHELF_BYTES_MAX: u64 = 256 * 1024;
/// Its two keys, and the store's own framing.
const SHELF_OVERHEAD_BYTES: u64 = 128;
/// For each one that comes, so that the order does not wait while a disk that has filled is cleared.
const DROPPED_MAX: usize = 256;

#[derive(Default, Serialize, Deserialize)]
struct Extent {
    bytes: u64,
    oldest_turn: u64,
    next_turn: u64,
}

fn bytes_of(shelf: &[EvidenceItem]) -> u64 {
    if shelf.is_empty() { 0 } else { SHELF_OVERHEAD_BYTES + codec::encoded_len(&shelf) as u64 }
}

impl Archive {
    /// Those of the same height and purpose.
    pub(super) fn strays_like(&self, evidence_item: &EvidenceItem) -> Vec<EvidenceItem> {
        self.tables
            .get(Key::Strays(evidence_item.height(), evidence_item.purpose()))
            .unwrap_or_default()
    }

    /// Gives each with a kept stray that it conflicts with, if there is one.
    pub(super) fn stray_rivals(&self, evidence_items: &[EvidenceItem]) -> Vec<[EvidenceItem; 2]> {
        let pairs = |alike: &[EvidenceItem]| {
            rival_pairs(alike, &self.strays_like(&alike[0]), &mut EvidenceItem::signers_of(alike))
        };
        evidence_items.chunk_by(EvidenceItem::is_like).flat_map(pairs).collect()
    }

    pub(super) fn keep_stray(&mut self, stray: EvidenceItem) {
        let (place, mut shelf) = ((stray.height(), stray.purpose()), self.strays_like(&stray));
        let before = bytes_of(&shelf);
        if before >= SHELF_BYTES_MAX || shelf.contains(&stray) {
            return;
        }
        let mut extent: Extent = self.tables.get(Key::StraysExtent).unwrap_or_default();
        if shelf.is_empty() {
            self.tables.put(Key::StraysTurn(extent.next_turn), &place);
            extent.next_turn += 1;
        }
        shelf.push(stray);
        self.tables.put(Key::Strays(place.0, place.1), &shelf);
        extent.bytes += bytes_of(&shelf) - before;

        let bytes_max = BYTES_MAX.min(self.tables.free_bytes() / FREE_ONE_IN);
        for turn in (extent.oldest_turn..extent.next_turn).take(DROPPED_MAX) {
            if extent.bytes <= bytes_max {
                break;
            }
            if let Some((height, purpose)) = self.tables.get(Key::StraysTurn(turn)) {
                let key = Key::Strays(height, purpose);
                let oldest: Vec<EvidenceItem> = self.tables.get(key).unwrap_or_default();
                extent.bytes = extent.bytes.saturating_sub(bytes_of(&oldest));
                self.tables.put_bytes(&key.bytes(), &[]);
            }
            self.tables.put_bytes(&Key::StraysTurn(turn).bytes(), &[]);
            extent.oldest_turn += 1;
        }
        // Damage may have taken some that were counted.
        if extent.oldest_turn == extent.next_turn {
            extent.bytes = 0;
        }
        self.tables.put(Key::StraysExtent, &extent);
    }
}
