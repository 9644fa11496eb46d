//! Where a person is shown.
//!
//! The latest of a sighting, a lock going on and a crew's dispatch gives the place. A lock coming off says only that the
//! person has left that turbine, so it never overrides a sighting somewhere else. Sightings of which neither follows the
//! other are both shown, and their dates only pick which comes first.

use std::cmp::Reverse;
use std::collections::HashSet;

use tidewatch_ledger::{Place, canonical};

use crate::saved::successors;
use crate::{Known, LockOn, Saved, Step};

#[derive(Debug, Clone)]
pub enum Source<'a> {
    Sighting(&'a Saved),
    LockOn(Step),
    LockOff(Step),
    Dispatch(Step),
}

impl<'a> Known<'a> {
    /// The latest that is known of a person, and what else should be shown beside it.
    pub(crate) fn whereabouts(
        &self,
        (name, crew): (&str, Option<&str>),
        locks: &[LockOn],
        sightings: &[&'a Saved],
        is_accounted_for: bool,
    ) -> (Option<Source<'a>>, Vec<Source<'a>>) {
        let trail = self.trails.trail(name);
        let lock_on = trail.and_then(|it| it.lock_on.as_ref());
        // The ledger has the better date, since it moves that when the time is set.
        let standing = |last: Option<&Step>, turbine: &String, time| {
            let position = match last {
                Some(last) if last.turbine == *turbine => last.position,
                Some(last) => last.position - 1,
                None => self.trails.read_after(),
            };
            Step { position, turbine: turbine.clone(), time }
        };
        let locked =
            Vec::from_iter(locks.iter().map(|it| standing(lock_on, &it.turbine, it.since)));
        let last_sent = crew.and_then(|it| self.trails.dispatch(it));
        let sent =
            crew.and_then(|it| self.work.dispatches.get(&canonical(it))).into_iter().flatten();
        let sent = Vec::from_iter(sent.map(|it| standing(last_sent, &it.turbine, it.since)));
        let steps = sent.iter().map(|it| (it, Source::Dispatch as fn(_) -> _));
        let steps =
            steps.chain(lock_on.into_iter().chain(&locked).map(|it| (it, Source::LockOn as _)));
        let step = steps.max_by_key(|it| it.0.position);

        let mut sighted = self.unreplaced(sightings, is_accounted_for);
        let leading =
            sighted.iter().position(|it| step.is_none_or(|step| self.follows(it, step.0)));
        let latest = match leading {
            Some(index) => Some(Source::Sighting(sighted.remove(index))),
            None => step.map(|(step, kind)| kind(step.clone())),
        };
        let mut rivals = Vec::from_iter(locked.iter().cloned().map(Source::LockOn));
        if let Some(Source::Dispatch(_)) = latest {
            rivals.extend(sent.iter().cloned().map(Source::Dispatch));
        }
        // A node that was behind, or a lock that waited, may have put the two in the wrong order.
        let may_be_as_late = |it: &&Saved| {
            step.is_none_or(|(step, _)| {
                self.follows(it, step) || it.is_undated || it.at > step.time
            })
        };
        let left = trail.and_then(|it| it.lock_off.as_ref());
        let left = left.and_then(|off| self.has_left(off, lock_on, latest.as_ref(), locks));
        rivals.extend(sighted.into_iter().filter(may_be_as_late).map(Source::Sighting));
        (left.or(latest), rivals)
    }

    fn position_claimed_by(&self, sighting: &Saved) -> u64 {
        sighting.seen().map_or(0, |it| self.trails.claimed(it.mark))
    }

    fn follows(&self, sighting: &Saved, step: &Step) -> bool {
        sighting.follows(step, self.position_claimed_by(sighting))
    }

    /// A taking back comes first, and then the likeliest to be the latest.
    fn unreplaced(&self, sightings: &[&'a Saved], is_accounted_for: bool) -> Vec<&'a Saved> {
        let all = sightings.iter().copied().zip(successors(sightings));
        let mut left = Vec::from_iter(all.filter(|it| it.1.is_none()).map(|it| it.0));
        // Only a liar's notes make a ring.
        if left.is_empty() {
            left = sightings.to_vec();
        }
        left.retain(|it| !it.is_old(self.now) || self.roll_calls.is_answered_by(it));
        left.retain(|it| !(is_accounted_for && it.takes_back()));
        left.sort_by_key(|it| Reverse((it.takes_back(), it.at, it.id)));
        let mut said = HashSet::new();
        left.retain(|it| said.insert((it.stream, it.place())));
        left
    }

    /// The turbine that the person has left, if that is the last that is known of them.
    fn has_left(
        &self,
        off: &Step,
        lock_on: Option<&Step>,
        latest: Option<&Source>,
        locks: &[LockOn],
    ) -> Option<Source<'a>> {
        let is_on = |it: &Step| locks.iter().any(|lock| lock.turbine == it.turbine);
        // With locks on several turbines, the last to come off need not be the last that went on.
        let last_visit = lock_on.filter(|on| on.position < off.position);
        // With no lock-on to place the visit by, a sighting elsewhere may be from before it.
        let is_last = |left: &Step| {
            let (is_there, is_before) = match latest {
                None => return true,
                Some(Source::Sighting(it)) => (
                    matches!(it.place(), Place::Turbine(name) if *name == left.turbine),
                    !self.follows(it, off),
                ),
                Some(Source::LockOn(it) | Source::LockOff(it) | Source::Dispatch(it)) => {
                    (it.turbine == left.turbine, it.position <= off.position)
                }
            };
            (is_there || lock_on.is_none()) && is_before
        };
        let left = [off].into_iter().chain(last_visit).find(|it| !is_on(it) && is_last(it))?;
        Some(Source::LockOff(Step { turbine: left.turbine.clone(), ..off.clone() }))
    }
}
