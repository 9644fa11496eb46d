//! Remembering which batches were dated by a clock that was ahead.
//!
//! Such a reading would look fresh once its date came round, however old it was by then. So a node notes how far ahead
//! the clock was, and ages those batches by that clock. It learns of a fast clock in three ways:
//!
//! - It holds a snapshot that is dated in the future.
//! - Its own clock steps back.
//! - An author's [head](super::heads) tells of either, or shows that the author's clock is still ahead. A node that was
//!   away, or has a new disk, has no other way to know.
//!
//! The notes are logged, so they outlast a restart.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, Now, Timestamp};

use super::Replica;
use crate::standing::{AHEAD_MAX, FastClocks};
use crate::state::vector::{Place, VersionVector};

/// The log is told of a change in how far a clock is ahead only if it is larger than this.
const DRIFT_MAX: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub struct Clocks {
    /// By author, the last that this start has learnt.
    seen: BTreeMap<MemberId, FastClock>,
    last_turn: Option<Now>,
    /// What this node had written when its clock last stepped forward.
    before_the_leap: Option<VersionVector>,
}

/// It runs on by this node's uptime, since this node's own clock may be the wrong one.
#[derive(Debug)]
struct FastClock {
    batches: VersionVector,
    time: Timestamp,
    seen: Now,
    /// Otherwise an earlier start logged the same batches, and its note stands.
    is_news: bool,
}

impl FastClock {
    fn reads(&self, now: Duration) -> Timestamp {
        self.time.after(now.saturating_sub(self.seen.uptime))
    }
}

impl Clocks {
    /// How far ahead the author's clock was when it was last seen to be.
    pub fn ahead(&self, author: MemberId) -> Option<Duration> {
        self.seen.get(&author).map(|it| it.time.since(it.seen.wall))
    }

    fn wall(&self, now: Duration) -> Option<Timestamp> {
        self.last_turn.map(|it| it.wall.after(now.saturating_sub(it.uptime)))
    }
}

impl Replica {
    pub(super) fn note_fast_clocks(&mut self, now: Now) {
        let is_ahead = |time: Timestamp| time > now.wall.after(AHEAD_MAX);
        let holdings = is_ahead(self.store.latest_date).then(|| self.store.holdings());
        let latest = (holdings.into_iter().flatten())
            .filter_map(|holding| holding.branches().iter().max_by_key(|it| it.contribution.time));
        let ahead = Vec::from_iter(latest.filter(|it| is_ahead(it.contribution.time)).cloned());
        for it in ahead {
            self.note_fast_clock(now, it.author, it.vector().clone(), it.contribution.time);
        }
        let unstepped = self.clocks.wall(now.uptime).unwrap_or(now.wall);
        if now.wall > unstepped.after(AHEAD_MAX) {
            self.clocks.before_the_leap = self.own_batches();
        } else if is_ahead(unstepped)
            && let Some(batches) = self.own_batches()
            && self.clocks.before_the_leap.as_ref() != Some(&batches)
        {
            self.note_fast_clock(now, self.me, batches, unstepped);
        }
        self.clocks.last_turn = Some(now);
        for (&author, it) in self.clocks.seen.iter().filter(|it| it.1.is_news) {
            let ahead = it.reads(now.uptime).since(now.wall);
            let logged = self.store.fast_clocks.get(&author).filter(|old| old.0 == it.batches);
            if logged.is_none_or(|old| old.1.abs_diff(ahead) > DRIFT_MAX) {
                self.store.log_fast_clock(author, it.batches.clone(), ahead);
            }
        }
    }

    fn note_fast_clock(
        &mut self,
        now: Now,
        author: MemberId,
        batches: VersionVector,
        time: Timestamp,
    ) {
        let old = self.clocks.seen.get(&author).filter(|it| it.batches.covers_all(&batches));
        if old.is_none_or(|it| it.reads(now.uptime).after(DRIFT_MAX) < time) {
            let logged = self.store.fast_clocks.get(&author);
            let is_news = old.is_some_and(|it| it.is_news)
                || logged.is_none_or(|it| !it.0.covers_all(&batches));
            self.clocks.seen.insert(author, FastClock { batches, time, seen: now, is_news });
        }
    }

    /// What an author's head says of its clock.
    pub(super) fn hear_clock(
        &mut self,
        now: Now,
        author: MemberId,
        (places, time): (Vec<Place>, Timestamp),
    ) {
        if time > now.wall.after(AHEAD_MAX)
            && let Ok(batches) = VersionVector::of(places)
        {
            self.note_fast_clock(now, author, batches, time);
        }
    }

    /// For this node's own head: its batches that were dated furthest ahead, and the time now by their clock.
    pub(super) fn own_clock(&self, now: Duration) -> (Vec<Place>, Timestamp) {
        let present = self.own_batches().zip(self.clocks.wall(now));
        let clocks = self.fast_clock(now, self.me).into_iter().chain(present);
        let (batches, time) = clocks.max_by_key(|it| it.1).unwrap_or_default();
        (batches.places().into(), time)
    }

    fn own_batches(&self) -> Option<VersionVector> {
        let latest = self.store.snapshots(Some(self.me)).max_by_key(|it| it.mark().rank());
        latest.map(|it| it.vector().clone())
    }

    fn fast_clock(&self, now: Duration, author: MemberId) -> Option<(VersionVector, Timestamp)> {
        let seen = self.clocks.seen.get(&author).map(|it| (&it.batches, it.reads(now)));
        let logged = self.store.fast_clocks.get(&author).zip(self.clocks.wall(now));
        let logged = logged.map(|((batches, ahead), wall)| (batches, wall.after(*ahead)));
        let (batches, time) = logged.into_iter().chain(seen).max_by_key(|it| it.1)?;
        Some((batches.clone(), time))
    }

    pub(crate) fn fast_clocks(&self, now: Duration) -> FastClocks {
        let authors = self.clocks.seen.keys().chain(self.store.fast_clocks.keys());
        authors.filter_map(|&author| Some((author, self.fast_clock(now, author)?))).collect()
    }
}
