//! The rule that nothing is shown before it is kept.
//!
//! In an island this node may be the only other one to have an update. So an answer that shows one waits until it is
//! flushed, and has that flush made at once. What nobody reads still waits for a flush to share.
//!
//! An excerpt is flushed like the rest, but only a whole snapshot can be passed on. That goes to the fleet by itself,
//! unless there is a cut. Then the node asks for it as soon as it has the excerpt, and answers wait for that too.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, Now};

use super::{FLUSH_WAIT, Output, Replica};
use crate::port::Routes;
use crate::state::vector::Place;

/// No alarm waits longer for the readings that were written with it.
const WHOLE_WAIT: Duration = Duration::from_secs(3);

/// By author, the whole snapshots that are being asked for.
#[derive(Debug, Default)]
pub struct Wholes(BTreeMap<MemberId, Whole>);

#[derive(Debug, Clone, Copy)]
struct Whole {
    /// That of the excerpt.
    place: Place,
    since: Duration,
    ask_at: Duration,
}

/// An answer that waits to be given.
#[derive(Debug)]
pub struct Showing {
    /// The one author that it shows, unless it may show any.
    owner: Option<MemberId>,
    wholes: Vec<(MemberId, Whole)>,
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
        let shown =
            self.store.excerpts_ahead().filter(|it| owner.is_none_or(|owner| owner == it.author));
        let wholes = shown.filter_map(|it| {
            Some((it.author, Whole { place: it.seal.place, ..*self.wholes.0.get(&it.author)? }))
        });
        Showing { owner, wholes: wholes.collect(), flushes: None }
    }

    /// None until the answer may be given. Ask again after each turn and each flush.
    pub fn keep(
        &mut self,
        now: Now,
        Showing { owner, wholes, flushes }: &mut Showing,
        out: &mut Vec<Output>,
    ) -> Option<Result<(), Unkept>> {
        wholes.retain(|(author, it)| {
            now.uptime < it.since + WHOLE_WAIT && !self.store.holding(*author).covers(it.place)
        });
        wholes.is_empty().then_some(())?;
        let flushes = *flushes.get_or_insert_with(|| self.store.secure(*owner));
        if self.store.flushes >= flushes {
            return Some(Ok(()));
        }
        self.save(now, out);
        self.is_disk_stuck(now.uptime).then_some(Err(Unkept))
    }

    pub(super) fn is_disk_stuck(&self, now: Duration) -> bool {
        self.disk_failure.is_some() || self.store.saving_for(now) >= FLUSH_WAIT
    }

    /// A relay may have an excerpt before its snapshot, or never get that. So it is asked again, ever more rarely.
    pub(super) fn ask_for_wholes(&mut self, now: Duration, routes: &Routes) {
        let earlier = std::mem::take(&mut self.wholes.0);
        let is_in_reach = |&it: &MemberId| {
            it == self.me || routes.feed(it).is_some_and(|by| routes.ready.contains(by))
        };
        let in_reach = || self.roster.iter().map(|it| it.0).filter(is_in_reach).collect();
        // Routes tell of a cut within seconds, but are hearsay. Being live is proved, but outlasts a cut by 25 s.
        if self.store.excerpts_ahead().next().is_none()
            || routes.is_live && self.roster.weight_of(&in_reach()) >= self.roster.quorum()
        {
            return;
        }
        for excerpt in self.store.excerpts_ahead() {
            let (author, place) = (excerpt.author, excerpt.seal.place);
            let unmet =
                earlier.get(&author).filter(|it| !self.store.holding(author).covers(it.place));
            let mut whole = unmet.copied().unwrap_or(Whole { place, since: now, ask_at: now });
            if now >= whole.ask_at && self.feeds.feed(author).is_some() {
                whole.ask_at = now + self.cadence.settle.max(now - whole.since);
                self.feeds.refresh(author);
            }
            self.wholes.0.insert(author, whole);
        }
    }
}
