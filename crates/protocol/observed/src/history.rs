//! A key's past updates, read back from the segments of the log.
//!
//! A node has the updates that reached it as runs. Where it caught up by pages instead, or has
//! let a segment go, it has only their sum. Such a *gap* is always reported, never passed over,
//! and the author, who keeps its own history longest, can be asked to fill it.
//!
//! Every batch has a place in one of its author's streams, and each place is accounted for once:
//! by the first run that brings it, or else by a gap at the first snapshot that takes it in. The
//! next segment's opening is such a snapshot, so what damage or a missing segment took is a gap too.
//!
//! A bookmark says which places have been given, since its segment may expire before the next page.
//! If they are too many to say and it does, what came before the next segment is a gap with no ends.
//!
//! Updates are sought by their author's clock, which may have jumped either way. So no segment is
//! passed over by its own date, but only when the snapshots around it show that its updates all lie
//! outside the span: each says its time, and how far its author's clock had gone back by then.

mod carried;
mod forks;
pub(crate) mod lost_disks;
pub(crate) mod lost_names;
pub(crate) mod outages;
mod pager;
mod scan;
pub(crate) mod setbacks;
mod shelf;
mod sieve;
mod skim;
mod stand;
mod stretch;
mod turns;
mod updates;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{IncarnationId, MemberId, Roster, Timestamp};

pub use self::carried::{CARRIED_BYTES_MAX, Carried, carried};
pub use self::forks::OldSeal;
use self::pager::Pager;
use self::scan::Scan;
use self::shelf::Shelf;
use self::turns::Turns;
pub use self::turns::{Eras, Plan};
use crate::record::{self, Record};
use crate::state::dictionary::Owner;
use crate::state::effort::Effort;
use crate::state::facts;
use crate::state::pack::Unpack;
use crate::state::vector::Place;
use crate::update::Action;

/// Of a page that crosses a link: about 1,500 readings, and a sixteenth of a second.
pub const PAGE_BYTES_MAX: usize = 16 << 10;
/// That a node keeps open for any one neighbour, and for itself.
pub const QUESTIONS_MAX: usize = 4;
/// A gap in more streams is given as several, so that each fits a page and a bookmark.
pub(crate) const GAP_STREAMS_MAX: usize = 32;
/// A bookmark must fit a URL, at about 25 characters for each stream.
const BOOKMARK_STREAMS_MAX: usize = 128;
/// A page ends once it has read this much, so it may be empty and yet not the last.
const PAGE_READS_BYTES: usize = 32 << 20;
/// What the smallest segment counts as, and the smallest copy, which may be a liar's.
const SEGMENT_BYTES_MIN: usize = PAGE_READS_BYTES / 256;
const COPY_BYTES_MIN: usize = PAGE_READS_BYTES / 8;
/// For one segment of a copy, about a second. What is left of it after that is a gap.
const COPY_EFFORT_MAX: usize = 1_000_000_000;

/// Both times are by the author's clock, and both are included.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    pub key: String,
    /// Every key that begins with that is wanted.
    pub is_prefix: bool,
    /// Without one, every author of a shared key.
    pub author: Option<MemberId>,
    pub from: Timestamp,
    pub to: Timestamp,
    /// The exact ends of a gap in each of its streams. One that `after` lacks is wanted from its
    /// beginning, and one that `through` lacks is not wanted.
    pub after: Option<Vec<Place>>,
    pub through: Option<Vec<Place>>,
    /// Batches within the gap, each with how many of its updates have been given already.
    pub begun: Vec<(Place, u32)>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Item {
    Update {
        author: MemberId,
        /// Of its key, after the prefix that was asked for.
        rest: String,
        time: Timestamp,
        action: Action,
        /// It gave no unit. That in `action` is from another start or another member, as far as this node knew.
        is_inherited: bool,
    },
    /// Some updates may be missing here. This query would find them on their author. But one with
    /// no ends would also find some that have been given, and must not be asked.
    Gap(Query),
}

impl Item {
    pub fn author(&self) -> Option<MemberId> {
        match self {
            Item::Update { author, .. } => Some(*author),
            Item::Gap(gap) => gap.author,
        }
    }
}

/// Where a page ended, on the node that made it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    /// The segment's name, and how many of its items have been given beside `given`.
    segment: Timestamp,
    items: u32,
    given: Vec<Given>,
    /// More has been given than `given` says.
    has_overflowed: bool,
    /// Such a bookmark's segment has expired, so nobody knows how much of this one's opening is news.
    is_adrift: bool,
    /// Nothing is kept from before this segment, so what it opens with is a gap.
    first: bool,
    /// Only the gaps at the end of history are left, and `items` counts those.
    is_ending: bool,
    /// Earlier segments that reached further than those after them open, as when a log is put back.
    ahead: Vec<Timestamp>,
    /// Which of each author's signing keys and eras is being read, if they are read in turn.
    turn: usize,
}

/// An author's stream up to a place, and so many updates of the batch after that.
type Given = (MemberId, Place, u32);

impl Bookmark {
    pub fn is_bounded(&self) -> bool {
        self.given.len().max(self.ahead.len()) <= BOOKMARK_STREAMS_MAX
    }

    /// Whether it says all that has been given, and so holds on any disk.
    pub fn is_whole(&self) -> bool {
        !self.has_overflowed
    }

    /// Where `scan` has come to, which began here and has offered so many `items`.
    fn after(self, scan: &Scan, items: u32) -> Bookmark {
        let given = Vec::from_iter(scan.given().take(BOOKMARK_STREAMS_MAX + 1));
        if self.is_adrift || given.len() > BOOKMARK_STREAMS_MAX {
            return Bookmark { items, has_overflowed: true, ..self };
        }
        Bookmark { items: 0, given, has_overflowed: false, is_ending: false, ..self }
    }

    /// The same at the beginning of a later segment.
    fn before(self, segment: Timestamp, first: bool) -> Bookmark {
        let is_adrift = first && self.has_overflowed;
        Bookmark { segment, items: 0, is_adrift, first, is_ending: false, ..self }
    }
}

/// A gap is always its page's last item, so that it can be filled before the next page is read.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Page {
    pub items: Vec<Item>,
    pub next: Option<Bookmark>,
}

/// `segments` are their names, in order, and `read` gives one's records.
pub fn page(
    query: &Query,
    limits: (Option<Bookmark>, usize),
    segments: &[Timestamp],
    read: impl FnMut(Timestamp) -> Vec<Vec<u8>>,
) -> Page {
    page_within(
        ((Owner::Checked, Effort::unbounded()), Turns::default()),
        query,
        (limits.0, Pager::ordered(limits.1)),
        segments,
        read,
    )
}

/// The same by a `roster`, which says which of an author's signing keys is the later. A reading then has the
/// unit that it kept from an earlier key.
///
/// With `eras`, all that each author wrote under one key, or in one era, comes before what it wrote in the next.
/// A retired key's last updates wait for their vouch, and a lost disk's come back late, so the log has them
/// after their successor's first.
pub fn page_by(
    (roster, eras): (&Arc<Roster>, Option<&Eras>),
    query: &Query,
    limits: (Option<Bookmark>, usize),
    segments: &[Timestamp],
    read: impl FnMut(Timestamp) -> Vec<Vec<u8>>,
) -> Page {
    let turn = limits.0.as_ref().map_or(0, |it| it.turn);
    let turns = Turns {
        roster: Some(roster),
        turn: eras.filter(|it| !it.is_flat).map(|it| (turn, it)),
        eras,
    };
    let trust = (Owner::Checked, Effort::unbounded());
    let Page { items, next } =
        page_within((trust, turns), query, (limits.0, Pager::ordered(limits.1)), segments, read);
    let has_more = roster.iter().any(|(id, _)| query.wants(id) && turns.has_more(id));
    let again = || Bookmark { first: true, turn: turn + 1, ..Bookmark::default() };
    Page { items, next: next.or(has_more.then(again)) }
}

/// As [`page_by`] with no turns, for a reader that needs no order. So a gap does not end a page.
pub fn unordered_page(
    (roster, eras): (&Arc<Roster>, Option<&Eras>),
    query: &Query,
    (bookmark, bytes_max): (Option<Bookmark>, usize),
    segments: &[Timestamp],
    read: impl FnMut(Timestamp) -> Vec<Vec<u8>>,
) -> Page {
    let how =
        ((Owner::Checked, Effort::unbounded()), Turns { roster: Some(roster), turn: None, eras });
    page_within(how, query, (bookmark, Pager::unordered(bytes_max)), segments, read)
}

/// As [`page`], for copies that the member called `name` has sent, which nobody has checked.
pub fn page_of_copies(
    (name, eras): (&str, &Eras),
    query: &Query,
    limits: (Option<Bookmark>, usize),
    segments: &[Timestamp],
    mut read: impl FnMut(Timestamp) -> Vec<Vec<u8>>,
) -> Page {
    let read = |segment| sieve::sift(read(segment), query.author);
    page_within(
        (
            (Owner::Named(name), Effort::up_to(COPY_EFFORT_MAX)),
            Turns { eras: Some(eras), ..Turns::default() },
        ),
        query,
        (limits.0, Pager::ordered(limits.1)),
        segments,
        read,
    )
}

fn page_within(
    (trust, turns): ((Owner, Effort), Turns),
    query: &Query,
    (bookmark, mut pager): (Option<Bookmark>, Pager),
    segments: &[Timestamp],
    read: impl FnMut(Timestamp) -> Vec<Vec<u8>>,
) -> Page {
    if segments.is_empty() {
        let asked = query.through.as_ref().map(|_| Item::Gap(query.clone()));
        return Page { items: asked.into_iter().collect(), next: None };
    }
    let mut shelf = Shelf::new((query, turns), segments, read);
    let mut here = bookmark.unwrap_or(Bookmark { first: true, ..Bookmark::default() });
    let mut at = segments.partition_point(|&name| name < here.segment);
    if at == segments.len() {
        // The node has been put back since, and what is left to give may be in any segment.
        at = 0;
    }
    let is_copy = matches!(trust.0, Owner::Named(_));
    let (mut read_bytes, mut earlier) = (0, None);
    for turn in 0.. {
        let Some(&segment) = segments.get(at) else { break };
        if segment != here.segment {
            // If retention has taken the bookmarked segment, the next one is now the first.
            here = here.before(segment, turn == 0);
        }
        if read_bytes >= PAGE_READS_BYTES {
            return Page { next: Some(here), ..pager.page };
        }
        let this = shelf.get(at);
        let bytes: usize = this.records.iter().map(Vec::len).sum();
        read_bytes += bytes.max(if is_copy { COPY_BYTES_MIN } else { SEGMENT_BYTES_MIN });
        let following = (at + 1 < segments.len() && !here.is_ending).then(|| shelf.get(at + 1));
        let (mut scan, mut ahead) = (
            Scan::new((query, turns), trust, &here.given).after(earlier.take()),
            here.ahead.clone(),
        );
        ahead.retain(|&name| shelf.recall_ahead(name, &this, &mut scan));
        if !here.first {
            shelf.recall_twins(at, &this, &mut scan);
            shelf.mend_opening(at, &this, following.as_deref(), &mut scan);
        }
        pager.begin(if here.is_ending { u32::MAX } else { here.items });
        scan.take_all(&this, &here, &mut pager);
        match &following {
            Some(next) => {
                next.opening().iter().for_each(|it| scan.check(it, &mut pager));
                scan.give_owed(&mut pager);
                let is_ahead = next.opens_behind(&scan) && this.is_ahead_of(next, query);
                ahead.extend(is_ahead.then_some(segment));
            }
            None if pager.is_full() => {}
            None => {
                pager.begin(if here.is_ending { here.items } else { 0 });
                here.is_ending = true;
                scan.finish(&mut pager);
            }
        }
        here = here.after(&scan, pager.given);
        if pager.is_full() {
            return Page { next: Some(here), ..pager.page };
        }
        if following.is_none() {
            break;
        }
        (here.ahead, earlier) = (ahead, Some(scan).filter(|_| !is_copy));
        at = shelf.next_of_interest(at + 1);
    }
    pager.page
}

impl Query {
    /// All of one key's updates.
    pub fn of(key: &str, author: Option<MemberId>) -> Query {
        let (from, to) = (Timestamp(0), Timestamp(u64::MAX));
        let (is_prefix, after, through, begun) = Default::default();
        Query { key: key.into(), is_prefix, author, from, to, after, through, begun }
    }

    /// What it wants of a span in which an `author` may have written what nobody can be asked for.
    pub(crate) fn gap(&self, author: MemberId, span: (Timestamp, Timestamp)) -> Option<Query> {
        let (from, to) = (span.0.max(self.from), span.1.min(self.to));
        (from <= to).then(|| Query { author: Some(author), from, to, ..self.clone() })
    }

    pub fn names(&self, key: &str) -> bool {
        key == self.key && !self.is_prefix
            || self.is_prefix && key.starts_with(&self.key) && !facts::is_hidden(key)
    }

    /// Whether it may name a key that begins so.
    pub fn may_name(&self, folder: &str) -> bool {
        self.key.starts_with(folder) || self.is_prefix && folder.starts_with(&self.key)
    }

    /// A record of a wanted author's.
    fn decode<'a>(&self, bytes: &'a [u8]) -> Option<(MemberId, Record, Unpack<'a>)> {
        let author = record::author(bytes).filter(|&it| self.wants(it))?;
        record::decode(bytes).map(|(record, pages)| (author, record, pages))
    }

    pub fn wants(&self, author: MemberId) -> bool {
        self.author.is_none_or(|only| only == author)
    }

    /// Whether it names no more streams than a gap does.
    pub fn is_bounded(&self) -> bool {
        [&self.after, &self.through].into_iter().flatten().all(|it| it.len() <= GAP_STREAMS_MAX)
            && self.begun.len() <= GAP_STREAMS_MAX
    }

    /// What it wants of a stream's batches that come `after` one sequence and go `through` another.
    fn within(&self, start: IncarnationId, after: u64, through: u64) -> Option<(u64, u64)> {
        let end = |ends: &Vec<Place>| {
            ends.iter().find(|place| place.start == start).map_or(0, |place| place.sequence)
        };
        let after = after.max(self.after.as_ref().map_or(0, end));
        let through = through.min(self.through.as_ref().map_or(u64::MAX, end));
        (after < through).then_some((after, through))
    }
}
