//! What an author can see of one key as it writes, and what its write must say about that.
//!
//! Garbage is collected in two steps, and each rides on a write that was being made anyway:
//!
//! 1. An author that sees a tombstone for a write of its own drops that write.
//! 2. An author that sees the write gone drops its tombstone.
//!
//! Nobody waits for anybody, so a member that is away holds up only the tombstones of its own
//! writes. All the cells of a set together are thus about as large as the set, however old it is.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use tidewatch_fleet::{MemberId, Timestamp};

use super::index::Index;
use super::{Action, Former};
use crate::state::batch::{Garbage, Op};
use crate::state::cell::{Body, Cell, Kind};
use crate::state::dictionary::SHARED;
use crate::state::mark::Gone;
use crate::state::snapshot::Snapshot;
use crate::state::source::Source;
use crate::state::tag::{Dot, Tag, Word};
use crate::state::usage::TOMBSTONES_MAX;
use crate::view;

/// Authors' updates reach a reader in any order. One that saw a tombstone go before the write that
/// it named would show that write again for a moment, so a tombstone outlasts the usual delays.
const TOMBSTONE_AGE_MIN: Duration = Duration::from_secs(15);
/// Those for former keys stay, so a set leaves no more for what those keys may have taken already.
const LAGGING_TOMBSTONES_MAX: usize = TOMBSTONES_MAX / 16;
/// Or for what this disk knows that they have.
const TAKEN_TOMBSTONES_MAX: usize = TOMBSTONES_MAX / 2;

pub struct Context<'a> {
    me: MemberId,
    key: &'a str,
    /// As it was before the batch.
    own: Option<Cell>,
    /// By author, and what they say about the key.
    others: Vec<&'a Snapshot>,
    index: &'a Index,
    gone: Gone,
    /// The rest follows our cell through the batch.
    is_written: bool,
    is_deleted: bool,
    is_replaced: bool,
    /// It is a mark with the age limit of a value that has gone, and no op can take one away.
    is_outlived: bool,
    buried: BTreeSet<Tag>,
    total: i128,
    described: Source,
}

impl<'a> Context<'a> {
    pub fn new(
        (me, key): (MemberId, &'a str),
        own: Option<Cell>,
        others: Vec<&'a Snapshot>,
        index: &'a Index,
    ) -> Self {
        let mut context = Context {
            me,
            key,
            own,
            others,
            index,
            gone: Gone::default(),
            is_written: false,
            is_deleted: false,
            is_replaced: false,
            is_outlived: false,
            buried: BTreeSet::new(),
            total: 0,
            described: Source::default(),
        };
        context.gone = context.find_gone();
        let is_buried = |dot| context.is_own_buried(dot);
        let live = context.own.as_ref().filter(|it| it.is_live(is_buried));
        let total = live.map_or(0, |cell| cell.total(is_buried));
        let described = live.and_then(Cell::source).cloned().unwrap_or_default();
        Context { total, described, ..context }
    }

    /// As readers find them.
    fn find_gone(&self) -> Gone {
        let cells = || self.index.cells().chain(self.own.iter().map(|it| (self.me, it)));
        if !self.key.starts_with(SHARED) || cells().all(|it| it.1.marked().is_none()) {
            return Gone::default();
        }
        let live = cells().filter(|&(author, it)| !self.is_buried(&Tag { author, dot: it.dot }));
        Gone::among(
            Vec::from_iter(live).into_iter(),
            |tag| {
                self.index.is_buried_by_another(tag)
                    || tag.author != self.me && self.has_buried(tag)
            },
            |tag| {
                self.own.as_ref().is_some_and(|own| tag.is_under_the_key_of(self.me, own))
                    || self.holds(tag)
            },
        )
    }

    fn is_own_buried(&self, dot: Dot) -> bool {
        self.index.is_buried(&Tag { author: self.me, dot })
            || self.gone.is_all && self.own.as_ref().is_some_and(|it| it.marked().is_some())
    }

    /// The ops that say `action`. None if it would take our adds past 64 bits.
    pub fn ops(&mut self, action: &Action, now: Timestamp, former: Former) -> Option<Vec<Op>> {
        let op = match action.clone() {
            Action::Set(value) => Op::Set(value, self.describe(Source::default(), now, former)),
            Action::Measure(value, source) => Op::Set(value, self.describe(source, now, former)),
            Action::Add(amount) => {
                // Branches may have met in a total that is out of range. A way back is let through.
                let after = self.total + i128::from(amount);
                let before = mem::replace(&mut self.total, after);
                (i64::try_from(after).is_ok() || after.abs() <= before.abs())
                    .then_some(Op::Add(amount))?
            }
            Action::Insert(element) => Op::Insert(element),
            Action::Remove(element) => Op::Remove(element),
            Action::Delete => {
                (self.total, self.described) = Default::default();
                Op::Delete
            }
            // One that had a value to mark has become a reading.
            Action::Mark(_) => return Some(Vec::new()),
        };
        let (mut ops, buried) = (Vec::new(), self.bury(action, former));
        if op == Op::Delete && buried.is_empty() && self.own.is_none() && !self.is_written {
            return Some(ops);
        }
        if !mem::replace(&mut self.is_written, true) {
            ops.extend(self.garbage(now).map(Op::Prune));
            ops.extend(action.kind().and_then(|kind| self.ahead(kind, now)).map(Op::Override));
        }
        ops.push(op);
        ops.extend((!buried.is_empty()).then_some(Op::Bury(buried)));
        Some(ops)
    }

    /// An op changes its cell's last write, so only a cell that shows nothing can be pruned with no
    /// write beside it.
    pub fn sweep(&self, now: Timestamp) -> Option<Op> {
        let is_buried = |dot| self.is_own_buried(dot);
        let own = self.own.as_ref().filter(|own| !own.is_live(is_buried))?;
        let mut garbage = self.garbage(now).unwrap_or_default();
        garbage.tombstones.extend(positions(own.tombstones.keys(), |it| it.dot.is_of_words()));
        garbage.tombstones.sort_unstable();
        (garbage != Garbage::default()).then_some(Op::Prune(garbage))
    }

    /// What an op must say of a reading's source. The key keeps the unit and the age limit of the
    /// values that this one replaces.
    fn describe(&mut self, mut source: Source, now: Timestamp, former: Former) -> Source {
        // A mark of our own value replaces no other, and so keeps the words of none.
        let own = self.own.as_ref().and_then(|it| it.origin(self.me));
        let is_same = own.is_some_and(|it| source.marks == Some(it) && it.tag.author == self.me)
            && self
                .registers(former)
                .all(|(it, _)| it.author != self.me || self.is_former(&it, former));
        if !self.is_replaced && !self.is_deleted && !is_same {
            let kept = self.kept(former);
            if !self.is_written && source.stale_after_s.or(kept.stale_after_s).is_none() {
                self.is_outlived = self.described.stale_after_s.is_some();
                self.is_outlived.then(|| self.described = Source::default());
            }
            let taken_away = self.described.unit.as_ref().map(|_| String::new());
            source.unit = source.unit.or(kept.unit).or(taken_away);
            source.stale_after_s = source.stale_after_s.or(kept.stale_after_s);
        }
        let news = source.clone().less(&self.described);
        self.described = source.after(mem::take(&mut self.described));
        news.relative_to(now)
    }

    /// The unit and the age limit of the value that readers show. One that it never had is that of the
    /// next in rank, which its writer had not seen.
    fn kept(&self, former: Former) -> Source {
        let is_buried = |dot| self.is_own_buried(dot);
        let own = self.own.as_ref().filter(|it| it.is_live(is_buried));
        let others = self.registers(former).filter(|(tag, _)| !self.is_buried(tag));
        // Our other branches are the earlier, whatever their clocks said, and go by their keys.
        let seniority = |tag: Tag| {
            let earlier = former.keys.iter().take_while(|&&it| it != tag.dot.place.key());
            (tag.author == self.me).then(|| earlier.count())
        };
        let cells = self.index.cells().chain(self.own.iter().map(|it| (self.me, it)));
        let deletions = cells.clone().filter(|(author, it)| {
            *author == self.me && it.tombstones.contains_key(&Tag::of_former_keys(self.me, None))
        });
        let deleted =
            deletions.filter_map(|(author, it)| seniority(Tag { author, dot: it.dot })).max();
        let others = Vec::from_iter(
            others.filter(|it| seniority(it.0).is_none_or(|it| Some(it) >= deleted)),
        );
        let latest = others.iter().filter_map(|it| seniority(it.0)).max();
        let rank = |tag| {
            seniority(tag).filter(|&it| own.is_some() || Some(it) < latest).unwrap_or(usize::MAX)
        };
        let others =
            others.into_iter().map(|(tag, it)| ((rank(tag), it.given_at(), tag.author), it));
        let own = own.map(|it| ((usize::MAX, it.given_at(), self.me), it));
        let mut ranked =
            Vec::from_iter(others.chain(own).filter_map(|((rank, time, by), cell)| {
                let rank = (!self.gone.is_copied_by(cell), rank, time, by);
                Some((rank, self.gone.words_of((by, cell), cells.clone())?))
            }));
        ranked.sort_by_key(|it| it.0);
        let live = ranked.iter().map(|((.., author), cell)| (*author, &**cell));
        let kept = live.clone().fold(Source::default(), |earlier, (author, cell)| {
            cell.source().cloned().unwrap_or_default().after(cell.spares(author, earlier))
        });
        let Some((&((.., winner), ref latest), rest)) = ranked.split_last() else { return kept };
        let former = rest.iter().filter(|it| it.0.3 == winner && winner != self.me);
        let former = Vec::from_iter(former.map(|it| &*it.1));
        let kept = view::as_a_former_key_gave(kept, (winner, latest), (cells.clone(), &former));
        view::as_last_given(kept, winner, (cells, live))
    }

    fn garbage(&self, now: Timestamp) -> Option<Garbage> {
        let own = self.own.as_ref()?;
        let mut writes = BTreeMap::new();
        let is_buried = |dot| self.is_own_buried(dot);
        let garbage = Garbage {
            is_deleted: own.body != Body::Deleted && !own.is_live(is_buried) || self.is_outlived,
            parts: positions(own.parts(), is_buried),
            tombstones: positions(&own.tombstones, |(tag, buried)| {
                now.since(*buried).max(buried.since(now)) >= TOMBSTONE_AGE_MIN
                    // That we don't see a write is not enough: we may be yet to fetch it.
                    && self.holds(tag)
                    && !writes.entry(tag.author).or_insert_with(|| self.writes(tag.author)).contains(&tag.dot)
                    // It may name a whole cell.
                    && self.branches(tag.author).flat_map(|it| it.1).all(|it| it.body == Body::Deleted || it.dot.place != tag.dot.place)
            }),
        };
        Some(garbage).filter(|it| *it != Garbage::default())
    }

    /// The writes that would pass for later than one of this `kind`, and so hide it. Counters and
    /// sets hide none of their own kind.
    fn ahead(&self, kind: Kind, now: Timestamp) -> Option<Vec<Tag>> {
        let competes = |theirs| theirs != kind || kind == Kind::Register;
        let ahead: Vec<_> = (self.index.cells())
            .filter(|(_, cell)| cell.time >= now && cell.body.kind().is_some_and(competes))
            .map(|(author, cell)| Tag { author, dot: cell.dot })
            .collect();
        (!ahead.is_empty()).then_some(ahead)
    }

    /// The writes in other cells that `action` takes away, and that nobody has taken yet.
    ///
    /// A register's value takes away those that it replaces. To hide them would not do, since it may
    /// itself be deleted by a member that never saw them.
    fn bury(&mut self, action: &Action, former: Former) -> Vec<Tag> {
        let mut tags: Vec<_> = match action {
            Action::Remove(element) => self.index.insertions_of(element).collect(),
            Action::Measure(_, Source { marks: Some(_), .. }) => self
                .registers(former)
                .map(|(tag, _)| tag)
                .filter(|it| it.author == self.me && !self.is_former(it, former))
                .collect(),
            Action::Set(_) | Action::Measure(..) if !mem::replace(&mut self.is_replaced, true) => {
                self.registers(former).map(|(tag, _)| tag).collect()
            }
            Action::Delete if !mem::replace(&mut self.is_deleted, true) => (self.index.cells())
                .filter(|(_, cell)| cell.body != Body::Deleted)
                .flat_map(|(author, cell)| cell.dots().map(move |dot| Tag { author, dot }))
                .collect(),
            _ => Vec::new(),
        };
        // Its author may be marking that value again.
        let marks = self.index.cells().filter_map(|(author, cell)| {
            let marked = cell.marked().filter(|it| it.author == author && author != self.me)?;
            tags.contains(&Tag { author, dot: cell.dot }).then_some(marked)
        });
        let marked = Vec::from_iter(marks);
        tags.extend(marked);
        // The write that we name may yet be lost with a disk, and an earlier one stand in its place.
        let meets_former = tags.iter().any(|it| self.is_former(it, former));
        let held = self.buried.len() + self.own.as_ref().map_or(0, |it| it.tombstones.len());
        // A node that has been away may hold any earlier snapshot of a former key's.
        let may_meet = || {
            let mut formers = self.branches(self.me).filter(|it| former.keys.contains(&it.0.key()));
            former.may_lag
                || former.may_be_missing
                || former.has_room && formers.any(|(_, cell)| cell.is_some())
        };
        let meets_former = meets_former
            || action.takes_away() && held < LAGGING_TOMBSTONES_MAX && may_meet()
            || held < TAKEN_TOMBSTONES_MAX
                && former.here.is_some_and(|it| it.took(self.key, action));
        let for_former_keys = match action {
            Action::Remove(it) if meets_former => Some(Tag::of_former_keys(self.me, Some(it))),
            Action::Delete if meets_former || former.may_be_missing => {
                Some(Tag::of_former_keys(self.me, None))
            }
            _ => None,
        };
        // A counter's writer might get our deletion and not the other's, and add to what both took.
        let counters = self.index.cells().filter(|(_, it)| it.body.kind() == Some(Kind::Counter));
        let counting: BTreeSet<_> = match action {
            Action::Delete => counters.map(|(author, _)| author).collect(),
            _ => BTreeSet::new(),
        };
        tags.retain(|tag| {
            self.is_to_bury(tag) || counting.contains(&tag.author) && !self.has_buried(tag)
        });
        tags.dedup();
        if *action == Action::Delete && !tags.is_empty() && held + tags.len() > TOMBSTONES_MAX {
            tags = self.wholes();
            tags.retain(|tag| self.is_to_bury(tag));
        }
        tags.extend(for_former_keys.filter(|tag| !self.has_buried(tag)));
        tags.retain(|tag| self.buried.insert(*tag));
        let words = self.words(action, former).map(|it| Tag::of_former_words(self.me, it));
        // A shared key's says when the word was last given.
        let is_renewed = self.is_deleted || self.key.starts_with(SHARED);
        tags.extend(words.filter(|tag| is_renewed || !self.has_buried(tag)));
        tags
    }

    /// Those that `action` gives, and that another write could otherwise replace: a former key's late one,
    /// or another member's that had not seen it. A private key's cell has only what it was given.
    fn words(&self, action: &Action, former: Former) -> impl Iterator<Item = Word> + use<> {
        let (is_shared, has_former) = (self.key.starts_with(SHARED), !former.keys.is_empty());
        let is_needed = |is_taken_away| is_shared || is_taken_away && has_former;
        let words = match action {
            Action::Measure(_, Source { unit, stale_after_s, .. }) => [
                unit.as_ref().filter(|it| is_needed(it.is_empty())).map(|_| Word::Unit),
                stale_after_s.filter(|_| is_needed(false)).map(|_| Word::AgeLimit),
            ],
            _ => [None, None],
        };
        words.into_iter().flatten()
    }

    fn is_former(&self, tag: &Tag, former: Former) -> bool {
        tag.author == self.me && former.keys.contains(&tag.dot.place.key())
    }

    /// A tag for each cell as a whole, and for each as readers join it.
    fn wholes(&self) -> Vec<Tag> {
        let joined = view::cells(&self.others, self.key);
        let cells = self.index.cells().chain(joined.iter().map(|(author, cell)| (*author, cell)));
        let cells = cells.filter(|(_, cell)| cell.body != Body::Deleted);
        cells.map(|(author, cell)| Tag { author, dot: cell.whole() }).collect()
    }

    /// Before the batch.
    fn is_buried(&self, tag: &Tag) -> bool {
        self.index.is_buried(tag) || self.has_buried(tag)
    }

    fn is_to_bury(&self, tag: &Tag) -> bool {
        !self.index.is_buried_by_another(tag) && !self.has_buried(tag)
    }

    fn has_buried(&self, tag: &Tag) -> bool {
        self.own.iter().any(|it| it.tombstones.contains_key(tag))
    }

    /// Those that a value replaces. Readers see to a private key's under a former signing key.
    fn registers(&self, former: Former) -> impl Iterator<Item = (Tag, &Cell)> {
        let registers = self.index.cells().filter(|(_, cell)| cell.source().is_some());
        let registers = registers.map(|(author, cell)| (Tag { author, dot: cell.dot }, cell));
        registers.filter(move |it| self.key.starts_with(SHARED) || !self.is_former(&it.0, former))
    }

    fn holds(&self, tag: &Tag) -> bool {
        self.branches(tag.author).any(|(it, _)| it.vector().covers(tag.dot.place))
    }

    fn branches(&self, author: MemberId) -> impl Iterator<Item = (&Snapshot, Option<&Cell>)> {
        let from = self.others.partition_point(|snapshot| snapshot.author < author);
        let own =
            self.others.iter().enumerate().skip(from).take_while(move |it| it.1.author == author);
        own.map(|(at, &snapshot)| (snapshot, self.index.cell(at)))
    }

    /// With those of its own that it has marked.
    fn writes(&self, author: MemberId) -> BTreeSet<Dot> {
        let cells = || self.branches(author).flat_map(|(_, cell)| cell);
        let marked = cells().filter_map(Cell::marked).filter(|it| it.author == author);
        cells().flat_map(Cell::dots).chain(marked.map(|it| it.dot)).collect()
    }
}

fn positions<I: IntoIterator>(items: I, mut is_chosen: impl FnMut(I::Item) -> bool) -> Vec<u32> {
    items.into_iter().zip(0..).filter_map(|(item, at)| is_chosen(item).then_some(at)).collect()
}
