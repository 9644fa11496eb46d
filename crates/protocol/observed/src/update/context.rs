//! What an author can see of one key as it writes, and what its write must say about that.
//!
//! A write takes its own member's entries by being the later, and another member's by naming them in
//! tombstones, unless they are a [crowd](crowds). Garbage is collected in two steps, and each rides on a write that was being made anyway:
//!
//! 1. An author that sees a tombstone for an entry of its own drops that entry, once the tombstone has
//!    [spread](crate::replica::spread).
//! 2. An author that sees the entry gone drops its tombstone, and leaves a [`Tally`] for readers that lag.
//!
//! Nobody waits for anybody, so a member that is away holds up only the tombstones of its own
//! writes. All the cells of a set together are thus about as large as the set, however old it is.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use tidewatch_fleet::{MemberId, Timestamp};

use super::others::Others;
use super::{Action, Author, Folds};
use crate::state::batch::{Op, Same, Trace};
use crate::state::cell;
use crate::state::dictionary::SHARED;
use crate::state::entry::{Body, Entry, Kind, Subject, Takes};
use crate::state::remark::Remark;
use crate::state::snapshot::Snapshot;
use crate::state::source::Source;
use crate::state::tag::{Dot, Tag};
use crate::state::usage::{SET_BYTES_MAX, TOMBSTONES_MAX};
use crate::state::vector::{KeyId, Place};
use crate::view::crowds;
use crate::view::rivals::{Graves, Rivals};
use crate::view::tallies::{self, Tally};

/// Authors' updates reach a reader in any order. One that saw a tombstone go before the write that
/// it named would show that write again for a moment, so a tombstone outlasts the usual delays.
pub(crate) const TOMBSTONE_AGE_MIN: Duration = Duration::from_secs(15);

/// A cell that is larger forgets its traces, even while a lost disk may yet come back. It fits 8,192 of them.
const TRACED_BYTES_MAX: usize = SET_BYTES_MAX * 3 / 4;

/// Tallies are kept for a vessel that is dark, however long: the latest so many of a cell. The rest are folded into
/// floors once they are aged, or at once if there are as many again.
const TALLIES_MAX: usize = 2048;

pub struct Context<'a> {
    author: &'a Author<'a>,
    key: &'a str,
    now: Timestamp,
    /// Our tip's entries as they were before the batch, and then every other member's, by member.
    members: Vec<(MemberId, Cow<'a, [Entry<'a>]>)>,
    snapshots: &'a [&'a Snapshot],
    /// Those of our branches that the tip has not absorbed.
    apart: Vec<Entry<'a>>,
    /// Other members' entries that only a branch under another of their keys takes away. Readers may show them in doubt.
    contested: Vec<(Tag, Entry<'a>)>,
    graves: Graves<'a>,
    may_forget: bool,
    /// The type of the batch's first update of the key that has one, unless a deletion comes before that.
    pub kind: Option<Kind>,
    /// The rest follows our cell through the batch.
    is_written: bool,
    is_deleted: bool,
    swept: BTreeSet<Subject<'a>>,
    total: i128,
    given: Source,
    has_remarked: bool,
    /// Our cell has a crowd mark of the running start, which is no garbage.
    keeps_crowd_mark: bool,
    /// It needs a horizon.
    pub has_forgotten: bool,
    /// It keeps an entry only until its tombstone has spread.
    pub has_put_off: bool,
    /// The writers of the tallies that it has folded, each with whether the tally was aged.
    pub folded: Vec<(MemberId, bool)>,
}

impl<'a> Context<'a> {
    /// `snapshots` are other members', in their order. `own` and `others` are what we and they hold of the key.
    pub fn new(
        author: &'a Author<'a>,
        key: &'a str,
        now: Timestamp,
        snapshots: &'a [&'a Snapshot],
        (own, others): (Vec<Entry<'a>>, &'a Others),
    ) -> Self {
        let mut members = vec![(author.me, Cow::from(own))];
        members.extend(others.members().map(|(member, entries)| (member, entries.into())));
        let graves = Graves::with_counted(&members, 1, Some(&others.tombstones));
        let graves = graves.with_wholes(&members, |member| {
            let theirs = snapshots.iter().filter(|it| it.author == member);
            (theirs.clone().count() > 1)
                .then(|| theirs.map(|it| it.contribution.entries_of(key)).collect())
        });
        let (mut total, mut given) = (0, Source::default());
        for entry in cell::content(&members[0].1).iter().filter(|it| !graves.has(author.me, it)) {
            let is_ours = Some(entry.place().start) == author.start;
            match &entry.body {
                Body::Unit(unit) if is_ours => given.unit = Some(unit.clone()),
                Body::AgeLimit(seconds) if is_ours => given.stale_after_s = Some(*seconds),
                Body::Total(it)
                    if author
                        .start
                        .is_none_or(|ours| KeyId::of_stream(ours) == it.through.key()) =>
                {
                    total += i128::from(it.amount);
                }
                _ => {}
            }
        }
        let is_large = author.tip.packed_cell(key).len() > TRACED_BYTES_MAX;
        Context {
            author,
            key,
            now,
            members,
            snapshots,
            apart: cell::join(&author.apart, key),
            contested: contested(snapshots, key),
            graves,
            may_forget: author.may_forget || is_large && author.start.is_some(),
            kind: None,
            has_remarked: false,
            keeps_crowd_mark: false,
            is_written: false,
            is_deleted: false,
            swept: BTreeSet::new(),
            total,
            given,
            has_forgotten: false,
            has_put_off: false,
            folded: Vec::new(),
        }
    }

    /// The ops that say `action`. None if it would take our adds past 64 bits.
    pub fn ops(&mut self, action: &'a Action) -> Option<Vec<Op>> {
        let (mut ops, mut tombstones) = (Vec::new(), BTreeMap::new());
        if !self.is_written {
            ops.extend(self.garbage(*action == Action::Delete));
        }
        ops.extend(self.remarks(action).into_iter().map(Remark::op));
        let op = match action {
            Action::Set(value) => Op::plain(value.clone()),
            Action::Measure(value, source) => {
                let (source, same) = self.describe(source.clone());
                Op::Set(value.clone(), source.relative_to(self.now), same)
            }
            Action::Add(amount) => {
                // Branches may have met in a total that is out of range. A way back is let through.
                let after = self.total + i128::from(*amount);
                let before = mem::replace(&mut self.total, after);
                (i64::try_from(after).is_ok() || after.abs() <= before.abs())
                    .then_some(Op::Add(*amount))?
            }
            Action::Insert(element) => Op::Insert(element.clone()),
            Action::Remove(element) => Op::Remove(element.clone(), self.trace()),
            Action::Delete => Op::Delete(self.trace()),
            Action::Vacate => {
                let own = self.members[0].1.iter().chain(&self.apart);
                let own = BTreeSet::from_iter(own.filter_map(|entry| match entry.body {
                    Body::Element(element) => Some(element.to_owned()),
                    _ => None,
                }));
                ops.extend(own.into_iter().map(|element| Op::Remove(element, self.trace())));
                self.is_written |= !ops.is_empty();
                return Some(ops);
            }
            Action::Mark(quality) => {
                let values = self.others(Subject::Value).filter(|it| it.1.time >= self.now);
                Op::Mark(*quality, values.map(|it| it.0).collect())
            }
        };
        if self.members.len() > 1 || !self.contested.is_empty() {
            self.bury(action, &mut tombstones);
        }
        if *action == Action::Delete {
            (self.total, self.given, self.is_deleted) = (0, Source::default(), true);
        }
        let is_absent = !self.is_written && self.members[0].1.is_empty();
        let is_idle = match op {
            Op::Delete(trace) => is_absent && trace == Trace::Forgotten && tombstones.is_empty(),
            Op::Mark(..) => is_absent && !self.is_shared() && self.trace() == Trace::Forgotten,
            _ => false,
        };
        if !is_idle {
            self.is_written = true;
            ops.push(op);
            ops.extend(
                (!tombstones.is_empty()).then(|| Op::Bury(tombstones.into_iter().collect())),
            );
        }
        Some(ops)
    }

    /// For the batch's first reading: what it keeps that other members have given, or have taken from ours.
    fn remarks(&mut self, action: &Action) -> Vec<Remark> {
        let gives = match action {
            Action::Set(_) => [false; 2],
            Action::Measure(_, it) => [it.unit.is_some(), it.stale_after_s.is_some()],
            _ => return Vec::new(),
        };
        if mem::replace(&mut self.has_remarked, true) || self.is_deleted || !self.is_shared() {
            return Vec::new();
        }
        let remark = |(subject, _)| {
            let (me, own) = (self.author.me, cell::on(&self.members[0].1, subject));
            let ours = own.iter().filter(|it| !self.graves.has(me, it)).map(|it| (me, it));
            let all = self.others(subject).map(|(tag, it)| (tag.author, it)).chain(ours);
            match all.max_by_key(|&(author, it)| (it.time, author)) {
                Some((author, _)) if author == me => None,
                None if own.is_empty() => None,
                Some((_, Entry { body: Body::Unit(it), .. })) => Some(Remark::Unit(it.clone())),
                Some((_, &Entry { body: Body::AgeLimit(it), .. })) => {
                    Some(Remark::AgeLimit(Some(it)))
                }
                _ if subject == Subject::Unit => Some(Remark::Unit(String::new())),
                _ => Some(Remark::AgeLimit(None)),
            }
        };
        let subjects = [Subject::Unit, Subject::AgeLimit].into_iter().zip(gives).filter(|it| !it.1);
        let keeps = subjects.clone().any(|(subject, _)| {
            [&self.members[0].1[..], &self.apart]
                .into_iter()
                .any(|it| !cell::on(it, subject).is_empty())
        });
        subjects.filter_map(remark).chain(keeps.then_some(Remark::AsKept)).collect()
    }

    /// What a client with no session must tie our part of a set to, since it can't speak for the bridge that wrote
    /// that. Its write ends the bridge's mark, so a marked part is given a session that never was.
    pub fn kept_session(&self) -> Option<u32> {
        let (me, facts) = (self.author.me, self.author.facts);
        let own = self.members[0].1.iter().chain(&self.apart);
        let own = own.filter(|it| matches!(it.body, Body::Set(_) | Body::Mark(..) | Body::Deleted));
        let mut own = Vec::from_iter(own.filter(|it| !self.graves.has_all_of(me, it)));
        own.sort_by_key(|it| Reverse((facts.lineage.turn(it.place().start), it.place())));
        let last = own.iter().position(|it| !matches!(it.body, Body::Mark(..)))?;
        let Body::Set(session) = own[last].body else { return None };
        session.map(|it| if last == 0 { it } else { it.wrapping_add(0x9e37_79b9) })
    }

    fn describe(&mut self, mut source: Source) -> (Source, Same) {
        let Source { unit, stale_after_s, .. } = &mut self.given;
        let same = Same {
            unit: source.unit.take_if(|it| Some(&*it) == unit.as_ref()).is_some(),
            age_limit: source.stale_after_s.take_if(|it| Some(*it) == *stale_after_s).is_some(),
        };
        *unit = source.unit.clone().or(unit.take());
        *stale_after_s = source.stale_after_s.or(*stale_after_s);
        (source, same)
    }

    /// A trace stays for as long as a branch that it may hide something of is known to be there.
    fn trace(&mut self) -> Trace {
        let may_forget = self.may_forget && !self.apart.iter().any(|it| it.body.is_content());
        self.has_forgotten |= may_forget;
        if may_forget { Trace::Forgotten } else { Trace::Left }
    }

    /// Names the entries of other members that `action` takes away, and that nobody has taken yet.
    ///
    /// A register's value takes away those that it replaces. To hide them would not do, since it may
    /// itself be deleted by a member that never saw them.
    fn bury(&mut self, action: &'a Action, tombstones: &mut BTreeMap<Tag, Takes>) {
        let mut subjects = match action {
            Action::Set(_) | Action::Measure(..) => vec![Subject::Value, Subject::Mark],
            // Each member's mark of a set speaks of its own part.
            Action::Mark(_) if self.others(Subject::Set).next().is_some() => Vec::new(),
            Action::Mark(_) => vec![Subject::Mark],
            Action::Remove(element) => vec![Subject::Element(element)],
            Action::Add(_) | Action::Insert(_) | Action::Delete | Action::Vacate => Vec::new(),
        };
        if let Action::Measure(_, Source { unit, stale_after_s, .. }) = action {
            subjects.extend(unit.as_ref().map(|_| Subject::Unit));
            subjects.extend(stale_after_s.map(|_| Subject::AgeLimit));
        }
        subjects.retain(|&it| self.swept.insert(it));
        if self.is_deleted {
            // The deletion has named all that stood, but not what others had buried.
            let all = (&self.members[..], &self.graves);
            for subject in subjects.into_iter().filter(|it| crowds::SUBJECTS.contains(it)) {
                let ahead = crowds::buried_rivals(all, (&self.members[0], subject), |it| {
                    it.time >= self.now
                });
                tombstones.extend(ahead.into_iter().map(|(tag, it)| (tag, Takes::only(&it.body))));
            }
            return;
        }
        let contested = self.contested.iter().filter(|it| {
            (*action == Action::Delete || subjects.contains(&it.1.subject()))
                && !self.graves.has(it.0.author, &it.1)
        });
        let mut named = Vec::from_iter(contested.map(|it| (it.0, &it.1)));
        for &subject in &subjects {
            let mut rivals = Vec::from_iter(self.others(subject));
            if crowds::SUBJECTS.contains(&subject) {
                let is_ahead = |it: &Entry| it.time >= self.now;
                let earlier = rivals.iter().filter(|it| !is_ahead(it.1)).count();
                if self.author.may_outrank_crowds
                    && earlier > 0
                    && earlier + self.named_lately() > crowds::NAMED_MAX
                {
                    rivals.retain(|it| is_ahead(it.1));
                    tombstones
                        .extend((!self.keeps_crowd_mark).then(|| crowds::mark(self.author.me)));
                }
                let all = (&self.members[..], &self.graves);
                rivals.extend(crowds::buried_rivals(all, (&self.members[0], subject), is_ahead));
            }
            named.extend(rivals);
        }
        for (tag, entry) in named {
            let takes = tombstones.entry(tag).or_default();
            *takes = *takes | Takes::only(&entry.body);
        }
        let (own, others) = self.members.split_first().expect("ours come first");
        let others =
            others.iter().flat_map(|it| cell::content(&it.1).iter().map(|entry| (it.0, entry)));
        if *action == Action::Delete {
            let ours = Graves::of(std::slice::from_ref(own));
            let has_a_crowd_mark = !crowds::marks(own.0, &own.1).is_empty();
            // A counter's writer might get our deletion and not another's, and add to what both took.
            let left = others.filter(|&(author, it)| match it.body {
                Body::Total(_) => !ours.has(author, it),
                // So might a reader, who would then have nothing left of ours to outrank what we did not name.
                _ if has_a_crowd_mark && crowds::SUBJECTS.contains(&it.subject()) => {
                    !ours.has(author, it)
                }
                _ => !self.graves.has_all_of(author, it),
            });
            tombstones.extend(left.map(|(author, it)| (Tag { author, dot: it.dot }, Takes::ALL)));
            let held = own.1.iter().filter(|it| matches!(it.body, Body::Tombstone(..))).count();
            if held + tombstones.len() > TOMBSTONES_MAX {
                let by_stream = tombstones.keys().map(|it| ((it.author, it.dot.place.start), *it));
                let lasts = BTreeMap::from_iter(by_stream).into_values();
                *tombstones = lasts.map(|it| (it, Takes::ALL | Takes::EARLIER)).collect();
            }
        } else if let Some(kind) = self.kind.filter(|_| !self.is_written) {
            // These would pass for later, and so for the key's type.
            let ahead = others.filter(|&(author, it)| {
                it.time >= self.now
                    && it.body.kind().is_some_and(|it| it != kind)
                    && !self.graves.was_seen(author, it)
            });
            ahead.for_each(|(author, it)| {
                _ = tombstones.entry(Tag { author, dot: it.dot }).or_default()
            });
        }
    }

    fn is_of_this_start(&self, entry: &Entry) -> bool {
        self.author.start.is_none_or(|start| start == entry.place().start)
    }

    /// How many of other members' writes we have named in the time for which a tombstone is kept.
    fn named_lately(&self) -> usize {
        let is_counted = |it: &&Entry| {
            matches!(it.body, Body::Tombstone(_, takes) if takes != Takes::NOTHING)
                && self.now.since(it.time) < TOMBSTONE_AGE_MIN
        };
        self.members[0].1.iter().filter(is_counted).count()
    }

    /// Whether an entry of ours may have replaced, without naming it, one that its writer has yet to drop. That a third
    /// member has buried it is not enough, since a reader may lack that member's tombstone.
    fn outranks_unnamed(&self, entry: &Entry<'a>) -> bool {
        let subject = if entry.body == Body::Deleted { Subject::Value } else { entry.subject() };
        crowds::SUBJECTS.contains(&subject)
            && !crowds::marks(self.author.me, &self.members[0].1).is_empty()
            && self.is_held_from_before(subject, entry.time)
    }

    fn is_held_from_before(&self, subject: Subject<'a>, time: Timestamp) -> bool {
        self.members[1..].iter().any(|it| cell::on(&it.1, subject).iter().any(|it| it.time < time))
    }

    /// Other members' entries on a subject, but for those that are buried.
    fn others(&self, subject: Subject<'a>) -> impl Iterator<Item = (Tag, &Entry<'a>)> {
        self.members[1..].iter().flat_map(move |&(author, ref entries)| {
            let left =
                cell::on(entries, subject).iter().filter(move |it| !self.graves.has(author, it));
            left.map(move |it| (Tag { author, dot: it.dot }, it))
        })
    }

    /// Drops what nobody needs any more of our cell, in a sweep or before a write, which may be one that `deletes`.
    pub fn garbage(&mut self, deletes: bool) -> Vec<Op> {
        let kind = self.kind;
        let (me, own) = (self.author.me, &self.members[0].1);
        let rivals = Rivals::new(me, self.author.facts, own);
        let is_marked = |it: &Entry| match it.body {
            Body::Set(_) | Body::Total(_) => kind.is_none(),
            _ => matches!(it.body, Body::Value(_)),
        };
        let has_value = own.iter().any(is_marked);
        let is_buried = |it: &Entry| match kind {
            None | Some(Kind::Set) => self.graves.has_all_of(me, it),
            Some(_) => self.graves.has(me, it),
        };
        let is_in_the_way =
            |it: &Entry| kind.zip(it.body.kind()).is_some_and(|(ours, theirs)| ours != theirs);
        let may_forget = self.may_forget && !self.apart.iter().any(|it| it.body.is_content());
        // Our write changes the name of our cell as a whole, so what was taken by that must go first.
        let is_taken_whole = self.graves.wholes.iter().any(|it| it.author == me);
        let (mut writes, mut gone, mut forgotten) = (BTreeMap::new(), Vec::new(), BTreeMap::new());
        let mut liars = self.false_talliers();
        if self.is_shared() && (kind.is_some() || !cell::content(own).is_empty()) {
            liars.extend(self.author.false_floors.iter());
        }
        let spread = LazyCell::new(|| self.spread_graves());
        let is_short_of_room = self.author.folds == Folds::All
            || self.author.tip.packed_cell(self.key).len() > TRACED_BYTES_MAX;
        let mut has_put_off = false;
        let mut may_go = |it: &Entry| {
            let may_go = is_short_of_room || !is_buried(it) || spread.has(me, it);
            has_put_off |= !may_go;
            may_go
        };
        let young = TOMBSTONE_AGE_MIN.as_millis() as u64;
        for (entry, at) in own.iter().zip(0..) {
            if matches!(entry.body, Body::Tombstone(tag, _) if tag.author != me)
                && self.now.0.abs_diff(entry.time.0) < young
                && !tallies::is_denial(entry)
            {
                continue;
            }
            // Each of these shows nothing, and is kept only to hide what a lost disk may bring back.
            let is_forgettable = match &entry.body {
                Body::Tombstone(tag, takes) => {
                    tag.author == me && (*tag, *takes) != crowds::mark(me)
                }
                Body::Mark(..) => !has_value && !self.is_shared() || is_buried(entry),
                body => body.is_trace() || is_buried(entry),
            };
            let is_gone = match &entry.body {
                _ if Tally::of(entry).is_some() => false,
                Body::Tombstone(tag, _) if tallies::is_denial(entry) => !liars.remove(&tag.author),
                Body::Tombstone(tag, takes) if (*tag, *takes) == crowds::mark(me) => false,
                Body::Tombstone(tag, takes) if tag.author != me => {
                    self.is_spent((tag, *takes), &mut writes)
                }
                Body::Total(_) if is_forgettable => true,
                _ => rivals.is_hidden(entry),
            };
            if is_gone {
                gone.push(at);
            } else if is_forgettable
                && (may_forget && !self.outranks_unnamed(entry) && may_go(entry)
                    || is_in_the_way(entry)
                    || is_taken_whole && is_buried(entry))
            {
                forgotten.insert(entry.name(), at);
            }
        }
        // What keeps another entry in doubt must stay as long as that does.
        let is_left = |it: &(&Entry, u32)| {
            gone.binary_search(&it.1).is_err() && !forgotten.contains_key(&it.0.name())
        };
        let left = own.iter().zip(0..).filter(|it| !forgotten.is_empty() && is_left(it));
        let mut left = Vec::from_iter(left.map(|it| it.0));
        while let Some(entry) = left.pop() {
            left.extend(rivals.of(entry).filter(|it| forgotten.remove(&it.name()).is_some()));
        }
        drop(spread);
        self.has_put_off |= has_put_off;
        self.has_forgotten |= !forgotten.is_empty();
        gone.extend(forgotten.into_values());
        gone.sort_unstable();
        let remarks = self.remarks_on_dropping(&gone);
        let (needed, spent) = self.review_crowd_marks(&gone, &rivals, deletes);
        self.keeps_crowd_mark = needed.iter().any(|&at| self.is_of_this_start(&own[at as usize]));
        let mut folded = Vec::new();
        let mut tallies = self.renew_tallies(&mut gone, &mut folded);
        self.folded.extend(folded);
        tallies.extend(liars.into_iter().map(tallies::denial));
        gone.extend(spent);
        gone.sort_unstable();
        gone.dedup();
        let prune = (!gone.is_empty()).then_some(Op::Prune(gone));
        let bury = (!tallies.is_empty()).then_some(Op::Bury(tallies));
        prune.into_iter().chain(bury).chain(remarks).collect()
    }

    /// What other members have taken of ours, by batches that have had the time to reach the fleet.
    fn spread_graves(&self) -> Graves<'static> {
        let (me, own) = (self.author.me, cell::content(&self.members[0].1));
        let named = |it: &Entry| {
            if let Body::Tombstone(tag, _) = it.body { Some(tag.author) } else { None }
        };
        let theirs = self.members[1..].iter().map(|(member, entries)| {
            let stones = &entries[entries.partition_point(|it| it.subject() <= Subject::Deleted)..];
            let stones =
                &stones[stones.partition_point(|it| named(it).is_some_and(|it| it < me))..];
            let of_ours = stones.iter().take_while(|it| named(it) == Some(me));
            (
                *member,
                Vec::from_iter(
                    of_ours.filter(|it| self.author.spread.has(*member, it.place())).cloned(),
                ),
            )
        });
        Graves::of(&Vec::from_iter([(me, own.to_vec())].into_iter().chain(theirs)))
    }

    /// The positions of our crowd marks that are still needed, and of the rest. A mark goes with the last entry that it
    /// speaks of. But if a lost disk has taken that entry, the mark stands in for it.
    fn review_crowd_marks(
        &self,
        gone: &[u32],
        rivals: &Rivals<'_, 'a>,
        deletes: bool,
    ) -> (Vec<u32>, Vec<u32>) {
        let (&Author { me, may_drop_tombstones, .. }, own) = (self.author, &self.members[0].1);
        let Some(lost_at) = crowds::lost_at(me, own) else { return Default::default() };
        let spoken_of =
            || own.iter().zip(0..).filter(|it| crowds::SUBJECTS.contains(&it.0.subject()));
        let is_orphaned = spoken_of().all(|it| rivals.is_hidden(it.0));
        let has_a_use = spoken_of().any(|it| gone.binary_search(&it.1).is_err())
            || is_orphaned && self.is_held_from_before(Subject::Value, lost_at);
        let is_needed = |&at: &u32| {
            let holds_the_rivals = may_drop_tombstones || self.is_of_this_start(&own[at as usize]);
            has_a_use && !deletes || !holds_the_rivals && (deletes || is_orphaned)
        };
        let marks = crowds::marks(me, own);
        own.iter().zip(0..).filter(|it| marks.contains(it.0)).map(|it| it.1).partition(is_needed)
    }

    /// History follows a key's unit and age limit from batch to batch, so it must be told that they are `gone`. A reading
    /// makes its own remarks.
    fn remarks_on_dropping(&self, gone: &[u32]) -> Vec<Op> {
        if gone.is_empty() || self.kind == Some(Kind::Register) {
            return Vec::new();
        }
        let is_dropped = |subject| {
            let held = cell::content(&self.members[0].1).iter().zip(0..);
            let mut held = held.filter(|it| it.0.subject() == subject).peekable();
            held.peek().is_some() && held.all(|it| gone.binary_search(&it.1).is_ok())
        };
        let remarks = [
            (Subject::Unit, Remark::Unit(String::new())),
            (Subject::AgeLimit, Remark::AgeLimit(None)),
        ];
        remarks.into_iter().filter(|it| is_dropped(it.0)).map(|it| it.1.op()).collect()
    }

    /// The members that have a tally of the running start which can't be true.
    fn false_talliers(&self) -> BTreeSet<MemberId> {
        let (&Author { me, start, tip, .. }, others) = (self.author, &self.members[1..]);
        let Some(start) = start.filter(|_| !others.is_empty()) else { return BTreeSet::new() };
        let end = Place { start, sequence: tip.vector.reached(start) };
        let lies = tallies::untrue(&self.graves, (me, end), &self.members[0].1);
        let has_one = |entries: &[Entry]| {
            entries
                .iter()
                .any(|it| matches!(it.body, Body::Tombstone(tag, _) if lies.contains(&tag)))
        };
        others.iter().filter(|it| !lies.is_empty() && has_one(&it.1)).map(|it| it.0).collect()
    }

    /// Those that stand for the tombstones which are `gone`. Adds the positions of those that it replaces, or has
    /// `folded`.
    fn renew_tallies(
        &self,
        gone: &mut Vec<u32>,
        folded: &mut Vec<(MemberId, bool)>,
    ) -> Vec<(Tag, Takes)> {
        let own = &self.members[0].1;
        let has = |subject| !cell::on(own, subject).is_empty();
        let mut by_stream = BTreeMap::new();
        // A value outranks those that it replaced without any.
        for &at in gone.iter().filter(|_| !has(Subject::Value)) {
            if let Body::Tombstone(Tag { author, dot }, takes) = own[at as usize].body
                && author != self.author.me
                && takes != Takes::NOTHING
            {
                by_stream.insert((author, dot.place.start), dot.place);
            }
        }
        let held = own.iter().zip(0..).filter_map(|(it, at)| Some((Tally::of(it)?, it.time, at)));
        let mut held = Vec::from_iter(held);
        let folds = if has(Subject::Set) { Folds::Surplus } else { self.author.folds };
        let (aged_max, young_max) = match folds {
            Folds::Surplus => (TALLIES_MAX, 2 * TALLIES_MAX),
            Folds::Aged => (0, 2 * TALLIES_MAX),
            Folds::All => (0, 0),
        };
        let mut kept = by_stream.len();
        held.sort_by_key(|it| Reverse(it.1));
        for (Tally { writer, through, .. }, _, at) in held {
            let is_aged = self.author.aged.covers(own[at as usize].place());
            match by_stream.get_mut(&(writer, through.start)) {
                Some(renewed) => *renewed = through.max(*renewed),
                None if kept < if is_aged { aged_max } else { young_max } => {
                    kept += 1;
                    continue;
                }
                None => folded.push((writer, is_aged)),
            }
            gone.push(at);
        }
        folded.extend(by_stream.keys().skip(young_max).map(|it| (it.0, false)));
        let take = |((writer, _), through)| {
            let theirs = self.members.iter().find(|it| it.0 == writer);
            Tally::take(writer, through, theirs.map_or(&[], |it| &it.1)).tombstone()
        };
        by_stream.into_iter().take(young_max).map(take).collect()
    }

    /// Whether a tombstone's write has been dropped by its author. `writes` keeps those that are left.
    fn is_spent(
        &self,
        (tag, takes): (&Tag, Takes),
        writes: &mut BTreeMap<MemberId, BTreeMap<Dot, Takes>>,
    ) -> bool {
        let from = self.snapshots.partition_point(|it| it.author < tag.author);
        let mut branches = self.snapshots[from..].iter().take_while(|it| it.author == tag.author);
        let held = || {
            let mut held = BTreeMap::<_, Takes>::new();
            let own = self.members.iter().filter(|it| it.0 == tag.author);
            for it in own.flat_map(|it| cell::content(&it.1)) {
                let left = held.entry(it.dot).or_default();
                *left = *left | Takes::only(&it.body);
            }
            held
        };
        self.author.may_drop_tombstones
            && !self.graves.wholes.contains(tag)
            && !self.contested.iter().any(|it| it.0 == *tag)
            // That we don't see a write is not enough: we may be yet to fetch it.
            && branches.any(|it| it.vector().covers(tag.dot.place))
            && !writes.entry(tag.author).or_insert_with(held).get(&tag.dot).is_some_and(|&it| takes.meets(it))
    }

    fn is_shared(&self) -> bool {
        self.key.starts_with(SHARED)
    }
}

fn contested<'a>(snapshots: &[&'a Snapshot], key: &str) -> Vec<(Tag, Entry<'a>)> {
    let mut found = Vec::new();
    let members = snapshots.chunk_by(|a, b| a.author == b.author);
    for own in members.filter(|own| own.iter().any(|it| it.key() != own[0].key())) {
        let branches = Vec::from_iter(own.iter().map(|it| &it.contribution));
        let left = cell::join(&branches, key);
        let all = branches.into_iter().flat_map(|it| it.entries_of(key));
        let taken = all.filter(|it| {
            it.body.is_content() && left.binary_search_by_key(&it.name(), Entry::name).is_err()
        });
        found.extend(taken.map(|it| (Tag { author: own[0].author, dot: it.dot }, it)));
    }
    found
}
