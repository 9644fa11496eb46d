//! The records of the observed log.
//!
//! The log is a series of *segments*. Each opens with every snapshot held, and goes on with what
//! was admitted since. So start-up reads the last segment alone, and each earlier one is a piece
//! of history that can be read, or deleted, without any other.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, MemberSet, Timestamp, codec};

use crate::format8;
use crate::idempotency::{Entry, Head};
use crate::replica::orphans::{Cosigned, Orphan};
use crate::state::delta::Delta;
use crate::state::dictionary::Owner;
use crate::state::effort::Effort;
use crate::state::holding::Holding;
use crate::state::pack::{Pack, Unpack};
use crate::state::page::{Page, PageId};
use crate::state::patch::Patch;
use crate::state::run::Run;
use crate::state::snapshot::{Manifest, Snapshot};
use crate::state::vector::{Place, VersionVector};

/// Retention goes by whole segments, so even a slow one must end.
pub const SEGMENT_AGE_MAX: Duration = Duration::from_secs(6 * 3600);

/// What replaying a snapshot costs, for each of its pages of keys and for each page held before.
const KEY_PAGE_EFFORT: usize = 50_000;
const PAGE_EFFORT: usize = 200;

/// The start of a content hash. If damage took an earlier record, it shows that a later one no
/// longer folds to what it did, without the cost of checking signatures again.
type Check = [u8; 4];

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    /// The name of the segment before, plus the uptime for which that was open. So names give the
    /// order of segments and how long the node has run since each, whatever its clock did.
    pub name: Timestamp,
    pub wall: Timestamp,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Record {
    /// So many snapshots follow, which the segment opens with.
    Opening(Opening, u32),
    /// Its batches are of format 8.
    Run8(Arc<Run>, Check),
    /// It is followed by those of its pages that were not held already.
    Snapshot(Box<Manifest>),
    /// The branch with this hash was under a retired key, and nobody had vouched for it.
    Discard(Hash),
    /// Writes of our own that had idempotency keys, in format 8.
    Keyed8(Vec<Entry>),
    /// What clients wrote on this disk in format 8, as far as a lost branch must give way to it.
    Noted8(Vec<format8::Note>),
    /// The disk was put back from a copy, so the notes before are void.
    Restored8,
    Added8(Vec<format8::Added>),
    /// Nothing reads it.
    Intended8,
    /// In the place of all that was noted before.
    Renoted8(Vec<format8::Note>),
    Run(Arc<Run>, Check),
    /// Writes of our own that had idempotency keys, each with its number.
    Keyed(Vec<(Entry, u64)>),
    Memory(Head),
    /// From here on, the log may be a period behind these authors, even in their urgent keys.
    Delayed(MemberSet, Duration),
    /// Another member's. To history it is as the snapshot that it leads to, which has these places.
    Patch(Arc<Patch>, Vec<Place>, Check),
    /// One that readers have been shown. It is followed by those of its pages that its author's last did not have. It is
    /// no part of history, and so is framed as nobody's.
    UrgentSnapshot(Box<Manifest>),
    /// One that a later key's took in at that time, and which is kept in case a refounding leaves that key out. It is
    /// followed by its pages, and framed as nobody's too.
    Forebear(Box<Manifest>, Timestamp),
    /// Where branches of this author's ended that were given up. It is framed as nobody's.
    Dropped(MemberId, Vec<Place>),
    /// The first and last batches of spans of our own streams, from other disks, whose receipts are lost.
    Unreceipted(Vec<(Place, Place)>),
    /// These batches of this author were dated by a clock that was so far ahead of this node's.
    FastClock(MemberId, VersionVector, Duration),
    /// An urgent snapshot whose batch may never come. It is followed by its pages, and framed as nobody's.
    Orphan(Box<Manifest>, Option<Arc<Cosigned>>),
}

pub fn opening(opening: Opening, snapshots: usize) -> Vec<u8> {
    frame(None, &Record::Opening(opening, snapshots as u32))
}

/// None if damage has taken the segment's first record.
pub fn opening_of(segment: &[Vec<u8>]) -> Option<Opening> {
    match decode(segment.first()?)? {
        (Record::Opening(opening, _), _) => Some(opening),
        _ => None,
    }
}

/// A segment's name.
pub fn opened(segment: &[Vec<u8>]) -> Option<Timestamp> {
    opening_of(segment).map(|opening| opening.name)
}

/// How many of the records after the first only restate what the segment before led to.
pub fn opening_snapshots(segment: &[Vec<u8>]) -> usize {
    match segment.first().and_then(|first| decode(first)) {
        Some((Record::Opening(_, snapshots), _)) => snapshots as usize,
        _ => 0,
    }
}

/// The same segment with no author but one.
pub fn thin(segment: Vec<Vec<u8>>, keeping: MemberId) -> Vec<Vec<u8>> {
    let kept = |record: &Vec<u8>| author(record) == Some(keeping);
    let snapshots = segment.iter().skip(1).take(opening_snapshots(&segment)).filter(|it| kept(it));
    let first = opening_of(&segment).map(|it| opening(it, snapshots.count()));
    first.into_iter().chain(segment.into_iter().filter(kept)).collect()
}

pub fn run(run: &Arc<Run>, led_to: &Snapshot) -> Vec<u8> {
    frame(Some(run.author), &Record::Run(run.clone(), check(led_to)))
}

pub fn patch(patch: &Arc<Patch>, led_to: &Snapshot) -> Vec<u8> {
    let places = led_to.vector().places().into();
    frame(Some(patch.author), &Record::Patch(patch.clone(), places, check(led_to)))
}

pub fn snapshot(snapshot: &Snapshot, held: &BTreeMap<PageId, Page>) -> Vec<u8> {
    let record = frame(Some(snapshot.author), &Record::Snapshot(snapshot.manifest().into()));
    with_pages(record, snapshot, held)
}

pub(crate) fn urgent_snapshot(urgent_snapshot: &Snapshot, last: Option<&Snapshot>) -> Vec<u8> {
    with_pages(
        frame(None, &Record::UrgentSnapshot(urgent_snapshot.manifest().into())),
        urgent_snapshot,
        &pages_of(last),
    )
}

pub(crate) fn forebear((snapshot, since): &(Arc<Snapshot>, Timestamp)) -> Vec<u8> {
    let record = frame(None, &Record::Forebear(snapshot.manifest().into(), *since));
    with_pages(record, snapshot, &BTreeMap::new())
}

pub(crate) fn orphan(Orphan { snapshot, cosigned, .. }: &Orphan) -> Vec<u8> {
    let record = frame(None, &Record::Orphan(snapshot.manifest().into(), cosigned.clone()));
    with_pages(record, snapshot, &BTreeMap::new())
}

/// The snapshot of a record that has all of its `pages`.
pub(crate) fn assemble(owner: Owner, manifest: &Manifest, pages: Unpack) -> Option<Snapshot> {
    manifest.assemble(owner, &read_pages(pages, BTreeMap::new()), &Arc::default()).ok()
}

/// The urgent snapshot that was logged after its author's `last`, or a forebear.
pub(crate) fn replay_urgent_snapshot(
    manifest: &Manifest,
    pages: Unpack,
    last: Option<&Snapshot>,
) -> Option<Snapshot> {
    manifest.assemble(Owner::Checked, &read_pages(pages, pages_of(last)), &Arc::default()).ok()
}

fn pages_of(snapshot: Option<&Snapshot>) -> BTreeMap<PageId, Page> {
    let pages = snapshot.into_iter().flat_map(|it| it.contribution.pages());
    pages.map(|page| (page.id(), page.clone())).collect()
}

fn read_pages(mut pages: Unpack, mut held: BTreeMap<PageId, Page>) -> BTreeMap<PageId, Page> {
    while let Ok(page) = pages.chunk().map(Page::new) {
        held.insert(page.id(), page);
    }
    held
}

fn with_pages(mut bytes: Vec<u8>, snapshot: &Snapshot, held: &BTreeMap<PageId, Page>) -> Vec<u8> {
    let new = || snapshot.contribution.pages().filter(|page| !held.contains_key(&page.id()));
    bytes.reserve_exact(new().map(|page| page.bytes().len() + 4).sum());
    new().for_each(|page| bytes.chunk(page.bytes()));
    bytes
}

pub fn discard(author: MemberId, content: Hash) -> Vec<u8> {
    frame(Some(author), &Record::Discard(content))
}

pub(crate) fn dropped(author: MemberId, ends: &[Place]) -> Vec<u8> {
    frame(None, &Record::Dropped(author, ends.into()))
}

pub(crate) fn unreceipted(spans: &[(Place, Place)]) -> Vec<u8> {
    frame(None, &Record::Unreceipted(spans.into()))
}

pub(crate) fn keyed(entries: Vec<(Entry, u64)>) -> Vec<u8> {
    frame(None, &Record::Keyed(entries))
}

pub(crate) fn memory(head: &Head) -> Vec<u8> {
    frame(None, &Record::Memory(head.clone()))
}

pub(crate) fn delayed(authors: &MemberSet, period: Duration) -> Vec<u8> {
    frame(None, &Record::Delayed(authors.clone(), period))
}

pub(crate) fn fast_clock(author: MemberId, batches: &VersionVector, ahead: Duration) -> Vec<u8> {
    frame(None, &Record::FastClock(author, batches.clone(), ahead))
}

pub(crate) fn old_notes(
    format8::Notes { noted, added, .. }: &format8::Notes,
) -> impl Iterator<Item = Vec<u8>> {
    let noted = (!noted.is_empty()).then(|| Record::Noted8(noted.clone()));
    let added = (!added.is_empty()).then(|| Record::Added8(added.clone()));
    noted.into_iter().chain(added).map(|it| frame(None, &it))
}

/// Whose record it is, without reading the rest.
pub fn author(record: &[u8]) -> Option<MemberId> {
    Unpack(record).narrow::<u16>().ok()?.checked_sub(1).map(MemberId)
}

/// Also gives what follows the record proper.
pub fn decode(record: &[u8]) -> Option<(Record, Unpack<'_>)> {
    let (body, rest) = body(record)?;
    Some((codec::decode(body).ok()?, rest))
}

/// The same, with the record proper left as its bytes.
pub(crate) fn body(record: &[u8]) -> Option<(&[u8], Unpack<'_>)> {
    let mut from = Unpack(record);
    from.uint().ok()?;
    Some((from.chunk().ok()?, from))
}

impl Record {
    /// The snapshot that this record gave when `holding` was as it is now.
    pub fn replay(&self, pages: Unpack, holding: &Holding) -> Option<Arc<Snapshot>> {
        self.replay_within((Owner::Checked, &mut Effort::unbounded()), pages, holding)
    }

    /// The same for a record that may be a liar's.
    pub(crate) fn replay_within(
        &self,
        (owner, effort): (Owner, &mut Effort),
        pages: Unpack,
        holding: &Holding,
    ) -> Option<Arc<Snapshot>> {
        let snapshot = match self {
            Record::Run8(run, expected) => {
                let snapshot = format8::fold(run, owner, holding.base_of(run)?, effort).ok();
                snapshot.filter(|snapshot| check(snapshot) == *expected)?
            }
            Record::Run(run, expected) => {
                let snapshot = run.fold(owner, holding.base_of(run)?, effort).ok();
                snapshot.filter(|snapshot| check(snapshot) == *expected)?
            }
            Record::Patch(patch, _, expected) => {
                let base = holding.base_for(&Delta::Patch(patch.clone()))?;
                patch.apply(owner, base, effort).ok().filter(|it| check(it) == *expected)?
            }
            Record::Snapshot(manifest) => {
                let held = holding.pages();
                let key_pages = manifest.keys.len() + holding.branches().len();
                effort.spend(KEY_PAGE_EFFORT * key_pages + PAGE_EFFORT * held.len()).ok()?;
                holding.assemble(owner, manifest, &read_pages(pages, held)).ok()?
            }
            _ => return None,
        };
        Some(Arc::new(snapshot))
    }

    pub fn as_run(&self) -> Option<&Arc<Run>> {
        match self {
            Record::Run(run, _) => Some(run),
            _ => None,
        }
    }
}

fn frame(author: Option<MemberId>, record: &Record) -> Vec<u8> {
    let body_bytes = codec::encoded_len(record);
    let mut bytes = Vec::with_capacity(body_bytes + 8);
    bytes.uint(author.map_or(0, |author| u64::from(author.0) + 1));
    bytes.uint(body_bytes as u64);
    codec::encode_onto(record, bytes)
}

fn check(snapshot: &Snapshot) -> Check {
    *snapshot.seal.content.0.first_chunk().expect("a hash is 32 bytes")
}
