//! What takes an entry away: a later one of its own member's, or another member's tombstone.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tidewatch_fleet::{IncarnationId, MemberId};

use crate::format8;
use crate::state::cell;
use crate::state::entry::{self, Body, Entry, Subject, Takes};
use crate::state::facts::Facts;
use crate::state::tag::{Dot, Tag};
use crate::state::vector::Place;

/// Of a member's entries on one subject that no fact orders. With more, each is in doubt anyway,
/// and if they are traces, so is all of their key.
const UNORDERED_MAX: usize = 8;

/// One member's entries for one key, as they bear on each other.
pub(crate) struct Rivals<'e, 'a> {
    member: MemberId,
    facts: &'e Facts,
    /// On each subject where there is a contest, those that are not known to have been replaced.
    latest: BTreeMap<Subject<'a>, Vec<&'e Entry<'a>>>,
    has_removals: bool,
    /// In format 8 a member left tombstones for its own writes too. Each is given with its signing key.
    own_tombstones: BTreeMap<Tag, usize>,
    pub is_crowded: bool,
}

impl<'e, 'a> Rivals<'e, 'a> {
    /// `entries` are in the order of their names.
    pub fn new(member: MemberId, facts: &'e Facts, entries: &'e [Entry<'a>]) -> Self {
        let Facts { lineage, .. } = facts;
        let (latest, own_tombstones) = Default::default();
        let mut rivals = Rivals {
            member,
            facts,
            latest,
            has_removals: false,
            own_tombstones,
            is_crowded: false,
        };
        let is_one_start = entries.iter().all(|it| it.place().start == entries[0].place().start);
        // Those for other members' writes may be thousands, and bear on nothing here.
        let (rest, stones) =
            entries.split_at(entries.partition_point(|it| it.subject() <= Subject::Deleted));
        let of = |it: &Entry| {
            if let Body::Tombstone(tag, _) = it.body { Some(tag.author) } else { None }
        };
        let stones = &stones[stones.partition_point(|it| of(it).is_some_and(|it| it < member))..];
        let own = &stones[..stones.partition_point(|it| of(it) == Some(member))];
        for same in
            [rest, own].into_iter().flat_map(|it| it.chunk_by(|a, b| a.subject() == b.subject()))
        {
            match same[0].subject() {
                Subject::Tombstone(tag, Takes::ALL) if tag.author == member => {
                    let keys = same.iter().map(|it| lineage.seniority(it.place().start));
                    rivals.own_tombstones.extend(keys.max().map(|key| (tag, key)));
                }
                Subject::Tombstone(..) | Subject::Fact(_) => {}
                // Within one start, each write has dropped what it replaced.
                _ if is_one_start => {}
                subject @ (Subject::Value | Subject::Removed(_) | Subject::Deleted) => {
                    rivals.enter(subject, same)
                }
                subject if same.len() > 1 => rivals.enter(subject, same),
                _ => {}
            }
        }
        rivals
    }

    fn enter(&mut self, subject: Subject<'a>, same: &'e [Entry<'a>]) {
        let (mut same, mut latest) = (Vec::from_iter(same), Vec::<&Entry>::new());
        same.sort_by_key(|it| Reverse((self.facts.lineage.turn(it.place().start), it.place())));
        for entry in same {
            if !latest.iter().any(|later| self.hides(later, entry)) {
                latest.push(entry);
            }
            self.is_crowded |= latest.len() > UNORDERED_MAX && entry.body.is_trace();
            latest.truncate(UNORDERED_MAX);
        }
        self.has_removals |= matches!(subject, Subject::Removed(_));
        self.latest.insert(subject, latest);
    }

    /// The entries that take this one if they are the later, as they may be.
    pub fn of(&self, entry: &Entry<'a>) -> impl Iterator<Item = &'e Entry<'a>> {
        let also = match entry.body {
            Body::Mark(..) => Some(Subject::Value),
            Body::Element(it) if self.has_removals => Some(Subject::Removed(entry::digest(it))),
            _ => None,
        };
        let subjects = [entry.subject(), Subject::Deleted].into_iter().chain(also);
        let subjects = subjects.filter(|_| entry.body.is_content() || entry.body.is_trace());
        let place = entry.place();
        subjects.filter_map(|it| self.latest.get(&it)).flatten().copied().filter(move |rival| {
            rival.place() != place && !self.facts.is_before(rival.place(), place)
        })
    }

    /// Whether it is surely gone.
    pub fn is_hidden(&self, entry: &Entry<'a>) -> bool {
        self.of(entry).any(|rival| self.hides(rival, entry)) || self.is_buried_by_itself(entry)
    }

    /// A repeat may have come after what its first came before.
    fn hides(&self, rival: &Entry, entry: &Entry) -> bool {
        let is_repeat =
            !matches!(rival.body, Body::Total(_)) && self.facts.is_repeat(rival.place());
        self.facts.is_before(entry.place(), rival.place()) && !is_repeat
    }

    fn is_buried_by_itself(&self, entry: &Entry) -> bool {
        if self.own_tombstones.is_empty() || !entry.body.is_content() {
            return false;
        }
        let (author, key) = (self.member, self.facts.lineage.seniority(entry.place().start));
        let is_by = |tag, least| self.own_tombstones.get(&tag).is_some_and(|&it| it >= least);
        is_by(Tag { author, dot: entry.dot }, key)
            || is_by(Tag::of_former_keys(author, None), key + 1)
            || matches!(entry.body, Body::Element(it) if is_by(Tag::of_former_keys(author, Some(it)), key + 1))
    }
}

/// Those of a member's `entries` that name other members' writes, in order.
pub(crate) fn tombstones(by: MemberId, entries: &[Entry]) -> impl Iterator<Item = (Tag, Takes)> {
    entries.iter().filter_map(move |it| match it.body {
        Body::Tombstone(tag, takes) if tag.author != by => Some((tag, takes)),
        _ => None,
    })
}

/// Some members' tombstones, with how many there are of each, so that it can follow their changes.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Tombstones {
    counts: BTreeMap<(Tag, Takes), u32>,
    taking_earlier: usize,
}

impl Tombstones {
    pub fn add(&mut self, tombstone: (Tag, Takes)) {
        self.taking_earlier += usize::from(tombstone.1.has(Takes::EARLIER));
        *self.counts.entry(tombstone).or_default() += 1;
    }

    pub fn remove(&mut self, tombstone: (Tag, Takes)) {
        self.taking_earlier -= usize::from(tombstone.1.has(Takes::EARLIER));
        if let Some(count @ 2..) = self.counts.remove(&tombstone) {
            self.counts.insert(tombstone, count - 1);
        }
    }
}

/// What members have taken of each other's entries for one key.
#[derive(Debug, Default)]
pub(crate) struct Graves<'t> {
    /// In order.
    named: Vec<(Tag, Takes)>,
    counted: Option<&'t Tombstones>,
    /// Streams that are taken up to a sequence.
    through: BTreeMap<(MemberId, IncarnationId), u64>,
    /// Tombstones of format 8 that take all of a cell which is still held, and the writes in those cells.
    pub wholes: BTreeSet<Tag>,
    in_wholes: BTreeSet<Tag>,
}

impl<'t> Graves<'t> {
    /// Each member's entries are in the order of their names.
    pub fn of<'a>(members: &[(MemberId, impl AsRef<[Entry<'a>]>)]) -> Self {
        Graves::with_counted(members, members.len(), None)
    }

    /// The same, if the tombstones of all but the first `uncounted` of the members have been `counted`.
    pub fn with_counted<'a>(
        members: &[(MemberId, impl AsRef<[Entry<'a>]>)],
        uncounted: usize,
        counted: Option<&'t Tombstones>,
    ) -> Self {
        let named = members[..uncounted].iter().flat_map(|it| tombstones(it.0, it.1.as_ref()));
        let mut graves = Graves { counted, ..Graves::default() };
        let sizes = members[..uncounted].iter().map(|it| it.1.as_ref());
        graves.named.reserve(sizes.map(|it| it.len() - cell::content(it).len()).sum());
        named.for_each(|it| graves.named.push(it));
        (uncounted > 1).then(|| graves.named.sort());
        if graves.named.iter().any(|it| it.1.has(Takes::EARLIER))
            || counted.is_some_and(|it| it.taking_earlier > 0)
        {
            for &(author, ref entries) in members {
                for entry in cell::content(entries.as_ref()) {
                    if graves.takes(author, entry).is_some_and(|it| it.has(Takes::EARLIER)) {
                        let Place { start, sequence } = entry.dot.place;
                        let through = graves.through.entry((author, start)).or_default();
                        *through = sequence.max(*through);
                    }
                }
            }
        }
        graves
    }

    /// Heeds tombstones of format 8 for whole cells. `cells` gives a member's entries on each of its branches,
    /// unless those are just the ones in `members`.
    pub fn with_wholes<'a, 'b>(
        mut self,
        members: &[(MemberId, impl AsRef<[Entry<'a>]>)],
        cells: impl Fn(MemberId) -> Option<Vec<Vec<Entry<'b>>>>,
    ) -> Self {
        if self.named.is_empty() && self.counted.is_none_or(|it| it.counts.is_empty()) {
            return self;
        }
        for &(author, ref entries) in members {
            let may_be_named = |last: Dot| {
                let [low, high] = [format8::WHOLE, u32::MAX]
                    .map(|nonce| Tag { author, dot: Dot { nonce, ..last } });
                self.between(low, high).any(|it| it.0.dot != last)
            };
            let content = cell::content(entries.as_ref());
            if format8::last_writes(content).any(may_be_named) {
                match cells(author) {
                    Some(all) => all.iter().for_each(|it| self.heed(author, cell::content(it))),
                    None => self.heed(author, content),
                }
            }
        }
        self
    }

    fn heed(&mut self, author: MemberId, content: &[Entry]) {
        let mut names = format8::wholes(content).map(|dot| Tag { author, dot });
        if let Some(whole) = names.find(|&it| self.taken_of(it) == Some(Takes::ALL)) {
            self.wholes.insert(whole);
            self.in_wholes.extend(content.iter().map(|it| Tag { author, dot: it.dot }));
        }
    }

    pub fn between(&self, low: Tag, high: Tag) -> impl Iterator<Item = (Tag, Takes)> {
        let is_within = move |it: &(Tag, Takes)| it.0 <= high;
        let named = self.named[self.named.partition_point(|it| it.0 < low)..].iter().copied();
        let counted = self.counted.map(|it| it.counts.range((low, Takes::NOTHING)..));
        let counted = counted.into_iter().flatten().map(|it| *it.0);
        named.take_while(is_within).chain(counted.take_while(is_within))
    }

    fn taken_of(&self, tag: Tag) -> Option<Takes> {
        let whole = self.in_wholes.contains(&tag).then_some(Takes::ALL);
        self.between(tag, tag).map(|it| it.1).chain(whole).reduce(|a, b| a | b)
    }

    pub fn has(&self, author: MemberId, entry: &Entry) -> bool {
        let Place { start, sequence } = entry.dot.place;
        self.takes(author, entry).is_some_and(|it| it.has(Takes::only(&entry.body)))
            || entry.body.is_content()
                && self.through.get(&(author, start)).is_some_and(|&it| it >= sequence)
    }

    /// Whether it is a set's session that only a removal has buried, along with the element that shares its dot.
    /// It then makes no set of its key. But while others do, it still ties its author's part to that session.
    pub fn spares(&self, author: MemberId, entry: &Entry) -> bool {
        let Place { start, sequence } = entry.dot.place;
        matches!(entry.body, Body::Set(Some(_)))
            && self.takes(author, entry) == Some(Takes::USUAL)
            && self.through.get(&(author, start)).is_none_or(|&it| it < sequence)
    }

    /// Whether nothing of it counts any more.
    pub fn has_all_of(&self, author: MemberId, entry: &Entry) -> bool {
        self.has(author, entry) && !self.spares(author, entry)
    }

    /// Whether another member's write had seen it, and so is the later.
    pub fn was_seen(&self, author: MemberId, entry: &Entry) -> bool {
        self.takes(author, entry).is_some()
    }

    fn takes(&self, author: MemberId, entry: &Entry) -> Option<Takes> {
        entry.body.is_content().then(|| self.taken_of(Tag { author, dot: entry.dot })).flatten()
    }
}
