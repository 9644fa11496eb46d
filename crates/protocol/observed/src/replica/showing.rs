//! The rule that nothing is shown before it is kept.
//!
//! In an island this node may be the only other one to have an update. So an answer that shows one waits until it is
//! flushed, and has that flush made at once. What nobody reads still waits for a flush to share.
//!
//! An urgent snapshot is flushed like the rest, but only a whole snapshot can be passed on as sure, and a
//! cut may have begun that nothing has yet told of. So an answer that shows something of an urgent
//! snapshot has its whole fetched, and waits for that too. Keys that chatter under an open stream
//! would undo the node's interests, so that has an allowance. In a known cut there is none, and
//! each whole is asked for as soon as its urgent snapshot has come. The same holds for an author
//! that is out of reach. A whole that does not come in time is *overdue*, and what only its urgent
//! snapshot holds is in doubt.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet, Now};

use super::cadence::AUTHOR_BYTES;
use super::{FLUSH_WAIT, Output, Replica};
use crate::port::Routes;
use crate::state::vector::Place;

/// No alarm waits longer for the readings that were written with it.
const WHOLE_WAIT: Duration = Duration::from_secs(3);
/// Readers may have one whole fetched so often, in at most one part in so many of the downlink, and be so far ahead.
const WHOLE_EVERY: Duration = Duration::from_millis(200);
const WHOLES_ONE_IN: u32 = 8;
const WHOLES_AHEAD: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub struct Wholes {
    /// By author.
    asked: BTreeMap<MemberId, Whole>,
    /// Until when readers have used up their allowance.
    spent_until: Duration,
    is_cut_off: bool,
    /// As of the last turn.
    pub overdue: MemberSet,
}

impl Wholes {
    /// Since when the author's whole has been asked for. None if the allowance can't bear its `cost`.
    fn want(
        &mut self,
        now: Duration,
        (author, place): (MemberId, Place),
        cost: Duration,
    ) -> Option<Duration> {
        if !self.is_cut_off && !self.asked.contains_key(&author) {
            (self.spent_until <= now + WHOLES_AHEAD).then_some(())?;
            self.spent_until = self.spent_until.max(now) + cost;
        }
        Some(self.asked.entry(author).or_insert(Whole { place, since: now, ask_at: now }).since)
    }
}

#[derive(Debug, Clone, Copy)]
struct Whole {
    /// That of the urgent snapshot.
    place: Place,
    since: Duration,
    ask_at: Duration,
}

/// An answer that waits to be given.
#[derive(Debug)]
pub struct Showing {
    /// The one author that it shows, unless it may show any.
    owner: Option<MemberId>,
    /// The urgent snapshots that it shows something of.
    wholes: Vec<(MemberId, Place)>,
    /// The count of flushes by which it is all on disk.
    flushes: Option<u64>,
}

/// The disk has failed or hangs, so what was read may not outlast a crash.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Unkept;

impl Replica {
    /// For an answer that has all that has come so far of the `keys` that begin so.
    pub fn showing(&self, keys: &str) -> Showing {
        let owner = self.owner_of(keys);
        let shown = self
            .store
            .urgent_snapshots_ahead()
            .filter(|it| owner.is_none_or(|owner| owner == it.author));
        let shown = shown.filter(|it| {
            let whole = self.store.sole_branch(it.author).map(|it| &it.contribution);
            let mut cells = it.contribution.urgent_cells().filter(|it| it.0.starts_with(keys));
            cells.any(|(key, cell)| whole.is_none_or(|it| it.packed_cell(key) != cell))
        });
        let wholes = shown.map(|it| (it.author, it.seal.place));
        Showing { owner, wholes: wholes.collect(), flushes: None }
    }

    /// None until the answer may be given. Ask again after each turn and each flush.
    pub fn keep(
        &mut self,
        now: Now,
        Showing { owner, wholes, flushes }: &mut Showing,
        out: &mut Vec<Output>,
    ) -> Option<Result<(), Unkept>> {
        self.forget_met_wholes();
        let cost = WHOLE_EVERY.max(self.cadence.time_for(AUTHOR_BYTES) * WHOLES_ONE_IN);
        wholes.retain(|&(author, place)| {
            !self.store.holding(author).covers(place)
                && self.feeds.feed(author).is_some()
                && (self.wholes.want(now.uptime, (author, place), cost.min(WHOLE_WAIT)))
                    .is_some_and(|since| now.uptime < since + WHOLE_WAIT)
        });
        wholes.is_empty().then_some(())?;
        let flushes = *flushes.get_or_insert_with(|| self.store.secure(*owner));
        if self.store.flushes >= flushes {
            return Some(Ok(()));
        }
        self.save(now, out);
        self.is_disk_stuck(now.uptime).then_some(Err(Unkept))
    }

    pub fn is_disk_stuck(&self, now: Duration) -> bool {
        self.disk_failure.is_some() || self.store.saving_for(now) >= FLUSH_WAIT
    }

    /// The authors whose wholes have been asked for in vain, can be asked of nobody, or are on no branch that is held.
    pub fn overdue(&self, now: Duration) -> MemberSet {
        let overdue = self.wholes.asked.iter().filter(|&(&author, it)| {
            !self.store.holding(author).covers(it.place)
                && (now >= it.since + WHOLE_WAIT || self.feeds.feed(author).is_none())
        });
        overdue
            .map(|it| *it.0)
            .chain(self.store.stranded())
            .chain(self.store.orphaned.iter())
            .collect()
    }

    fn forget_met_wholes(&mut self) {
        self.wholes.asked.retain(|&author, it| !self.store.holding(author).covers(it.place));
    }

    /// A relay may have an urgent snapshot before its snapshot, or never get that. So it is asked
    /// again, ever more rarely.
    pub(super) fn ask_for_wholes(&mut self, now: Duration, routes: &Routes) {
        self.forget_met_wholes();
        let ahead = self.store.urgent_snapshots_ahead().map(|it| (it.author, it.seal.place));
        let ahead = BTreeMap::from_iter(ahead);
        self.wholes.asked.retain(|author, _| ahead.contains_key(author));
        let is_in_reach = |&it: &MemberId| {
            it == self.me || routes.feed(it).is_some_and(|by| routes.ready.contains(by))
        };
        let in_reach = || self.roster.iter().map(|it| it.0).filter(is_in_reach).collect();
        // Routes tell of a cut within seconds, but are hearsay. Being live is proved, but outlasts a cut by 25 s.
        self.wholes.is_cut_off = !ahead.is_empty()
            && (!routes.is_live || self.roster.weight_of(&in_reach()) < self.roster.quorum());
        for (author, place) in ahead {
            if self.wholes.is_cut_off || !is_in_reach(&author) && !routes.far.contains(author) {
                self.wholes.asked.entry(author).or_insert(Whole { place, since: now, ask_at: now });
            }
        }
        let overdue = self.overdue(now);
        let turned = overdue.symmetric_difference(&self.wholes.overdue);
        turned.iter().for_each(|author| self.store.note_keys_ahead(now, author));
        self.wholes.overdue = overdue;
        for (&author, whole) in &mut self.wholes.asked {
            if now >= whole.ask_at && self.feeds.feed(author).is_some() {
                whole.ask_at = now + self.cadence.settle.max(now - whole.since);
                self.feeds.refresh(author);
            }
        }
    }
}
