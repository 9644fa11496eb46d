//! The one function that gives entries their meaning.
//!
//! Only what is surely gone is hidden. What may stand is shown, and said to be in doubt. Clocks choose only
//! among entries that no fact orders.

use std::cell::LazyCell;
use std::cmp::{Ordering, Reverse};
use std::collections::BTreeSet;
use std::time::Duration;

use tidewatch_fleet::{MemberId, Timestamp};

use super::rivals::{Graves, Rivals};
use super::tallies::Suspects;
use super::{View, crowds};
use crate::state::cell;
use crate::state::entry::{Body, Entry, Kind, Subject};
use crate::state::facts::Facts;
use crate::state::source::{Measured, Quality, Source};
use crate::state::tag::Tag;
use crate::state::value::Value;
use crate::state::vector::Place;

/// For a reading that has a source time and no limit of its own. SCADA systems commonly report
/// every ten minutes at the slowest, so this is one missed report and half of another.
pub const STALE_AFTER: Duration = Duration::from_secs(15 * 60);

/// A reading lists no more of a register's rival values.
const OTHERS_MAX: usize = 16;

#[derive(Debug, Clone, PartialEq)]
pub struct Reading {
    pub key: String,
    pub content: Content,
    /// What was said about a register's value. One in doubt is uncertain at best.
    pub source: Source,
    /// Who wrote a register's value, or last changed a counter or a set, and when by its clock.
    pub author: MemberId,
    pub time: Timestamp,
    /// The batch that wrote a register's value.
    pub place: Option<Place>,
    /// The sessions that it rests on: that of a register's value, or of each author's part of a set.
    pub sessions: Vec<(MemberId, u32)>,
    /// What was signed does not settle it: it may have been replaced, taken away or counted twice, or be unknown to the fleet.
    pub in_doubt: bool,
    /// The other values that a register in doubt may have, or those of a set's elements that are in doubt.
    pub others: Vec<Value>,
    /// What the key holds in other types than that of its latest write.
    pub conflicts: Vec<Content>,
    /// Its author is taken only on a period, or is behind, so it may have been written since. It is uncertain at best.
    pub delay: Option<Delay>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Delay {
    /// The value still stood then. Its author signed that, by its own clock, so no relay can make it later.
    pub as_of: Timestamp,
    pub period: Duration,
}

#[derive(Debug, Clone, PartialEq)]
pub enum Content {
    Register(Value),
    /// Adds that each fit 64 bits can meet in a sum that does not.
    Counter(i128),
    /// Sorted.
    Set(Vec<String>),
}

impl Reading {
    /// When it turns stale, if it ever does. A backlog may be stale when it arrives.
    pub fn stale_at(&self) -> Option<Timestamp> {
        let since = self.source.measured(self.time);
        let is_marked_bad = !matches!(self.content, Content::Register(_))
            && self.source.quality == Some(Quality::Bad);
        match self.source.stale_after_s {
            _ if is_marked_bad || self.source.quality == Some(Quality::Stale) => Some(since),
            Some(0) => None,
            Some(seconds) => Some(since.after(Duration::from_secs(seconds.into()))),
            None => self.source.time.map(|_| since.after(STALE_AFTER)),
        }
    }
}

/// An entry that is not surely gone.
#[derive(Clone, Copy)]
struct Standing<'a> {
    author: MemberId,
    facts: &'a Facts,
    entry: &'a Entry<'a>,
    is_in_doubt: bool,
    /// The doubt is also of what its author may have taken out of a set.
    is_unproven: bool,
    /// It is a value that another member's had seen. In format 8 that did not always bury it.
    is_outdated: bool,
    /// Its author is out of the fleet.
    has_left: bool,
}

/// What a key holds, given each member's entries for it, in the order of those members.
pub(super) fn read<'a>(
    key: &str,
    members: &'a [(MemberId, Vec<Entry<'a>>)],
    (graves, suspects): (&Graves, &Suspects),
    view: &'a View,
) -> Option<Reading> {
    let (mut all, mut spared) = (Vec::new(), Vec::new());
    for &(author, ref entries) in members {
        let mut left =
            entries.iter().filter(|it| it.body.is_content() && !graves.has_all_of(author, it));
        let Some(first) = left.next() else { continue };
        let (facts, has_left) = (view.facts(author), view.roster.active(author).is_none());
        let (rivals, is_late) = (Rivals::new(author, facts, entries), facts.lateness(key));
        // Only a deletion takes a total, and one that was forgotten would have taken the earlier totals too.
        let is_total = |it: &Entry| matches!(it.body, Body::Total(_));
        let kept = LazyCell::new(|| {
            let kept = entries.iter().filter(|it| is_total(it) && !is_late(it.place()));
            kept.map(Entry::place).min_by_key(|it| facts.lineage.turn(it.start))
        });
        let follows_a_kept_total =
            |it: &Entry| is_total(it) && kept.is_some_and(|kept| facts.is_before(kept, it.place()));
        for entry in [first].into_iter().chain(left).filter(|it| !rivals.is_hidden(it)) {
            // It does not matter which is the later of two that say the same.
            let agrees = |rival: &Entry| {
                !matches!(entry.body, Body::Value(_))
                    && rival.body == entry.body
                    && !graves.has(author, rival)
            };
            let is_unproven = view.is_unproven(key, author, entry.place());
            let is_in_doubt = rivals.is_crowded
                || is_unproven
                || !rivals.of(entry).all(agrees)
                || is_late(entry.place()) && !follows_a_kept_total(entry)
                || suspects.has(author, entry)
                || !matches!(entry.body, Body::Total(_)) && facts.is_repeat(entry.place());
            let is_outdated =
                matches!(entry.body, Body::Value(_)) && graves.was_seen(author, entry);
            let list = if graves.spares(author, entry) { &mut spared } else { &mut all };
            list.push(Standing {
                author,
                facts,
                entry,
                is_in_doubt,
                is_unproven,
                is_outdated,
                has_left,
            });
        }
    }
    heed_crowds(&mut all, members, graves);
    // A write that had seen one of another type is the later, so a clock that is years ahead pins nothing.
    let mut by_kind =
        Vec::from_iter([Kind::Register, Kind::Set, Kind::Counter].into_iter().filter_map(|kind| {
            let is_dated = |body: &Body| !matches!(body, Body::Element(_));
            let of_kind = || all.iter().filter(move |it| it.entry.body.kind() == Some(kind));
            latest(of_kind().filter(|it| is_dated(&it.entry.body))).or(of_kind().next())
        }));
    by_kind.sort_by_key(|it| Reverse((!graves.was_seen(it.author, it.entry), it.entry.time)));
    let first = *by_kind.first()?;
    let last = latest(by_kind.iter().copied().filter(|it| it.author == first.author))?;
    by_kind.retain(|it| !std::ptr::eq(*it, last));
    by_kind.sort_by_key(|it| it.entry.body.kind());
    let conflicts = by_kind.into_iter().map(|it| it.reading(key, &all).content).collect();
    let mut reading = Reading { conflicts, ..last.reading(key, &all) };
    if !spared.is_empty() && matches!(reading.content, Content::Set(_)) {
        spared.extend(&all);
        spared.sort_by_key(|it| it.author);
        (reading.sessions, reading.source.quality) = (Vec::new(), None);
        last.read_parts(&spared, &mut reading);
    }
    Some(reading)
}

/// Doubts a register's latest entries if a crowd's write may have replaced them, and else drops what they replace.
fn heed_crowds(all: &mut Vec<Standing>, members: &[(MemberId, Vec<Entry>)], graves: &Graves) {
    for subject in crowds::SUBJECTS.into_iter().filter(|_| members.len() > 1) {
        let Some(last) = latest(all.iter().filter(|it| it.entry.subject() == subject)) else {
            continue;
        };
        let (entry, is_sure) = (last.entry, !last.is_in_doubt && !last.is_outdated);
        let writer = &members[members.partition_point(|it| it.0 < last.author)];
        let is_later = |it: &Entry| it.time > entry.time;
        let has_lost_its_value = |(author, entries): &(MemberId, Vec<Entry>)| {
            let is_spoken_of = |it: &Entry| crowds::SUBJECTS.contains(&it.subject());
            crowds::lost_at(*author, entries) > Some(entry.time)
                && !cell::content(entries)
                    .iter()
                    .any(|it| is_spoken_of(it) && graves.has(*author, it))
                && !all.iter().any(|it| it.author == *author && is_spoken_of(it.entry))
        };
        if !crowds::buried_rivals((members, graves), (writer, subject), is_later).is_empty()
            || subject == Subject::Value && members.iter().any(has_lost_its_value)
        {
            all.iter_mut().for_each(|it| it.is_in_doubt |= std::ptr::eq(it.entry, entry));
        } else if is_sure && !crowds::marks(writer.0, &writer.1).is_empty() {
            all.retain(|it| {
                it.author == writer.0
                    || it.entry.subject() != subject
                    || it.entry.time >= entry.time
            });
        }
    }
}

/// `entries` are in the order of their members.
fn latest<'s, 'a>(entries: impl Iterator<Item = &'s Standing<'a>>) -> Option<&'s Standing<'a>> {
    let mut lasts = Vec::<&Standing>::new();
    for it in entries {
        match lasts.last_mut().filter(|last| last.author == it.author) {
            Some(last) if last.rank_beside(it).is_lt() => *last = it,
            Some(_) => {}
            None => lasts.push(it),
        }
    }
    lasts.into_iter().max_by_key(|it| (!it.is_outdated, it.entry.time, it.author))
}

impl Standing<'_> {
    /// For two of one member's. A retired key's thief never outranks its successor.
    fn rank_beside(&self, other: &Standing) -> Ordering {
        let (Facts { lineage, .. }, [a, b]) = (self.facts, [self.entry, other.entry]);
        let rank = |it: &Entry, rival: &Entry| {
            let (place, is_later) = (it.place(), self.facts.is_before(rival.place(), it.place()));
            (lineage.seniority(place.start), !self.facts.is_repeat(place), is_later, it.time, place)
        };
        rank(a, b).cmp(&rank(b, a))
    }

    /// What `all` say of the type of which this is the latest entry.
    fn reading(&self, key: &str, all: &[Standing]) -> Reading {
        let mut reading = Reading {
            key: key.into(),
            content: Content::Counter(0),
            source: Source::default(),
            author: self.author,
            time: self.entry.time,
            place: None,
            sessions: Vec::new(),
            in_doubt: false,
            others: Vec::new(),
            conflicts: Vec::new(),
            delay: None,
        };
        match &self.entry.body {
            Body::Value(measured) => self.read_register(measured, all, &mut reading),
            Body::Total(_) => read_counter(all, &mut reading),
            _ => read_set(all, &mut reading),
        }
        if !matches!(self.entry.body, Body::Value(_)) {
            self.read_parts(all, &mut reading);
        }
        reading
    }

    fn read_register(&self, measured: &Measured, all: &[Standing], reading: &mut Reading) {
        let Measured { value, mut source, session } = measured.clone();
        let (keeps_unit, keeps_limit) = (source.unit.is_none(), source.stale_after_s.is_none());
        let of = |is: fn(&Body) -> bool| all.iter().filter(move |it| is(&it.entry.body));
        let tag = Tag { author: self.author, dot: self.entry.dot };
        let is_for_this = |mark: &&Standing| {
            mark.author == self.author
                || mark.entry.time > self.entry.time
                || matches!(&mark.entry.body, Body::Mark(_, seen) if seen.contains(&tag))
        };
        let beside = [
            latest(of(|it| matches!(it, Body::Unit(_))).filter(|_| keeps_unit)),
            latest(of(|it| matches!(it, Body::AgeLimit(_))).filter(|_| keeps_limit)),
            latest(of(|it| matches!(it, Body::Mark(..))).filter(is_for_this)),
        ];
        for it in beside.into_iter().flatten() {
            match &it.entry.body {
                Body::Unit(unit) => source.unit = Some(unit.clone()),
                Body::AgeLimit(seconds) => source.stale_after_s = Some(*seconds),
                Body::Mark(quality, _) => source.quality = Some(*quality),
                _ => {}
            }
        }
        source.unit.take_if(|it| it.is_empty());
        reading.in_doubt = all.iter().filter(|it| it.is_in_doubt).any(|it| match it.entry.body {
            Body::Value(_) | Body::Mark(..) => true,
            Body::Unit(_) => keeps_unit,
            Body::AgeLimit(_) => keeps_limit,
            _ => false,
        });
        if reading.in_doubt {
            let worse = source.quality.filter(|&it| it != Quality::Good);
            source.quality = worse.or(Some(Quality::Uncertain));
            for it in all {
                if let Body::Value(rival) = &it.entry.body
                    && reading.others.len() < OTHERS_MAX
                    && rival.value != value
                    && !reading.others.contains(&rival.value)
                {
                    reading.others.push(rival.value.clone());
                }
            }
        }
        reading.place = Some(self.entry.place());
        reading.sessions.extend(session.map(|it| (self.author, it)));
        (reading.content, reading.source) = (Content::Register(value), source);
    }

    /// A set or a counter is made of every author's part, and has the sessions and the worst mark of them all.
    fn read_parts(&self, all: &[Standing], reading: &mut Reading) {
        for own in all.chunk_by(|a, b| a.author == b.author) {
            let shows = |it: &Standing| matches!(it.entry.body, Body::Element(_) | Body::Total(_));
            // Nothing is left of its part, and it will never speak again.
            if own[0].has_left && own[0].author != self.author && !own.iter().any(shows) {
                continue;
            }
            for it in own {
                match it.entry.body {
                    Body::Set(Some(session)) if self.entry.body.kind() == Some(Kind::Set) => {
                        reading.sessions.push((it.author, session));
                    }
                    Body::Mark(quality, _) if it.marks_its_part(own, self) => {
                        let worse = reading.source.quality.filter(|&it| it == Quality::Bad);
                        reading.source.quality = worse.or(Some(quality));
                    }
                    _ => {}
                }
            }
        }
    }

    /// A mark holds until its author changes its `own` part again, or if that has none, until anyone does.
    fn marks_its_part(&self, own: &[Standing], last: &Standing) -> bool {
        let is_a_change = |it: &&Standing| matches!(it.entry.body, Body::Set(_) | Body::Total(_));
        let mut changes = own.iter().filter(is_a_change).peekable();
        match changes.peek() {
            Some(_) => {
                !changes.any(|it| self.facts.is_before(self.entry.place(), it.entry.place()))
            }
            None => self.entry.time >= last.entry.time,
        }
    }
}

fn read_set(all: &[Standing], reading: &mut Reading) {
    let (mut elements, mut doubted) = (BTreeSet::new(), BTreeSet::new());
    for it in all {
        if let Body::Element(element) = it.entry.body {
            elements.insert(element);
            doubted.extend(it.is_in_doubt.then_some(element));
        }
    }
    reading.in_doubt = !doubted.is_empty() || all.iter().any(|it| it.is_unproven);
    reading.others = doubted.into_iter().map(|it| Value::Text(it.into())).collect();
    reading.content = Content::Set(elements.into_iter().map(String::from).collect());
}

fn read_counter(all: &[Standing], reading: &mut Reading) {
    let mut sum = 0;
    for own in all.chunk_by(|a, b| a.author == b.author) {
        let mut totals = Vec::new();
        for it in own {
            let Body::Total(total) = &it.entry.body else { continue };
            let (amount, is_certain) = it.facts.amount(&reading.key, total);
            sum += amount;
            reading.in_doubt |= it.is_in_doubt || !is_certain;
            totals.push(total);
        }
        reading.in_doubt |= own[0].facts.may_bring_back(&reading.key, &totals)
            || own[0].facts.may_count_twice(&totals);
    }
    reading.content = Content::Counter(sum);
}
