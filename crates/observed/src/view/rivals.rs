//! What takes an entry away: a later one of its own member's, or another member's tombstone.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tidewatch_fleet::{MemberId, StartId};

use crate::format8;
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
        for same in entries.chunk_by(|a, b| a.subject() == b.subject()) {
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

    /// Whether no fact that is yet to come can bring it back, so that it may be dropped unasked.
    pub fn is_hidden_for_good(&self, entry: &Entry<'a>) -> bool {
        let is_sure = |rival: &Entry| self.facts.is_surely_before(entry.place(), rival.place());
        self.of(entry).any(|rival| self.hides(rival, entry) && is_sure(rival))
            || self.is_buried_by_itself(entry)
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

/// What members have taken of each other's entries for one key.
#[derive(Debug, Default)]
pub(crate) struct Graves {
    named: BTreeMap<Tag, Takes>,
    /// Streams that are taken up to a sequence.
    through: BTreeMap<(MemberId, StartId), u64>,
    /// Tombstones of format 8 that take all of a cell which is still held.
    pub wholes: BTreeSet<Tag>,
}

impl Graves {
    pub fn of(members: &[(MemberId, Vec<Entry>)]) -> Graves {
        let mut graves = Graves::default();
        for (by, entries) in members {
            for entry in entries {
                if let Body::Tombstone(tag, takes) = entry.body
                    && tag.author != *by
                {
                    graves.dig(tag, takes);
                }
            }
        }
        if graves.named.values().any(|it| it.has(Takes::EARLIER)) {
            for (author, entry) in members.iter().flat_map(|it| it.1.iter().map(|e| (it.0, e))) {
                if graves.takes(author, entry).is_some_and(|it| it.has(Takes::EARLIER)) {
                    let Place { start, sequence } = entry.dot.place;
                    let through = graves.through.entry((author, start)).or_default();
                    *through = sequence.max(*through);
                }
            }
        }
        graves
    }

    /// Heeds tombstones of format 8 for whole cells. `cells` gives a member's entries on each of its branches.
    pub fn with_wholes<'a>(
        mut self,
        members: &[(MemberId, Vec<Entry>)],
        cells: impl Fn(MemberId) -> Vec<Vec<Entry<'a>>>,
    ) -> Graves {
        for &(author, ref entries) in members {
            let may_be_named = |last: Dot| {
                let [low, high] = [format8::WHOLE, u32::MAX]
                    .map(|nonce| Tag { author, dot: Dot { nonce, ..last } });
                self.named.range(low..=high).any(|it| it.0.dot != last)
            };
            if self.named.is_empty() || !format8::last_writes(entries).any(may_be_named) {
                continue;
            }
            for cell in cells(author) {
                let mut names = format8::wholes(&cell).map(|dot| Tag { author, dot });
                if let Some(whole) = names.find(|it| self.named.get(it) == Some(&Takes::ALL)) {
                    self.wholes.insert(whole);
                    let taken = cell.iter().filter(|it| it.body.is_content());
                    taken.for_each(|it| self.dig(Tag { author, dot: it.dot }, Takes::ALL));
                }
            }
        }
        self
    }

    fn dig(&mut self, tag: Tag, takes: Takes) {
        let named = self.named.entry(tag).or_default();
        *named = *named | takes;
    }

    pub fn has(&self, author: MemberId, entry: &Entry) -> bool {
        let Place { start, sequence } = entry.dot.place;
        self.takes(author, entry).is_some_and(|it| it.has(Takes::only(&entry.body)))
            || entry.body.is_content()
                && self.through.get(&(author, start)).is_some_and(|&it| it >= sequence)
    }

    /// Whether another member's write had seen it, and so is the later.
    pub fn was_seen(&self, author: MemberId, entry: &Entry) -> bool {
        self.takes(author, entry).is_some()
    }

    fn takes(&self, author: MemberId, entry: &Entry) -> Option<Takes> {
        self.named.get(&Tag { author, dot: entry.dot }).copied().filter(|_| entry.body.is_content())
    }
}
