//! Folding tallies into [floors](crate::view::floors).
//!
//! Now and then a node takes a *sighting* of how far every writer has come. Once a sighting is old, any reader that
//! keeps up has passed it. Its places can then stand for all the tallies that this node had left before it was taken.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet};

use super::Replica;
use super::store::Store;
use crate::state::batch::Op;
use crate::state::contribution::Contribution;
use crate::state::dictionary::FLOORS;
use crate::state::usage::QUOTA;
use crate::state::vector::{Place, VersionVector};
use crate::update::Composer;
use crate::view::floors::{self, FLOORS_MAX};

/// Longer than the period on which a node with interests takes 480 authors.
const SIGHTING_AGE_MIN: Duration = Duration::from_secs(15 * 60);
const CHECK_EVERY: Duration = Duration::from_secs(5);

/// By author, where each of its branches ends, and all that the branch takes in.
#[derive(Debug, Default)]
struct Sighting(BTreeMap<MemberId, Vec<(Place, VersionVector)>>);

impl Sighting {
    fn of(store: &Store) -> Sighting {
        let mut sighting = Sighting::default();
        for it in store.urgent_snapshots() {
            sighting.0.entry(it.author).or_default().push((it.seal.place, it.vector().clone()));
        }
        sighting
    }
}

#[derive(Debug, Default)]
pub struct Folding {
    old: Sighting,
    /// With the uptime at which it was taken.
    young: Option<(Duration, Sighting)>,
    /// What this node had written when it took the old sighting.
    pub aged: VersionVector,
    /// The members whose floors name a batch of ours that we have not written.
    pub liars: MemberSet,
    check_at: Duration,
}

impl Replica {
    pub(super) fn take_sightings(&mut self, now: Duration) {
        if !self.readiness.has_caught_up() || now < self.store.folding.check_at {
            return;
        }
        let (me, store, members) = (self.me, &mut self.store, self.roster.members.len());
        let is_false = |&(writer, place): &_| writer == me && !store.holding(me).covers(place);
        let liars = store.urgent_snapshots();
        let liars = liars.filter(|it| floors::of(&it.contribution, members).iter().any(is_false));
        store.folding.liars = liars.map(|it| it.author).collect();
        store.folding.check_at = now + CHECK_EVERY;
        if store.folding.young.as_ref().is_none_or(|it| now >= it.0 + SIGHTING_AGE_MIN) {
            let young = (now, Sighting::of(store));
            let Folding { old, aged, young: last, .. } = &mut store.folding;
            (*old, *aged) = (last.replace(young).unwrap_or_default().1, VersionVector::default());
            old.0.get(&me).into_iter().flatten().for_each(|it| aged.absorb(&it.1));
        }
    }
}

/// Adds the floors for the tallies that a batch after `tip` folds.
pub(super) fn sign_floors(tip: &Contribution, composer: &mut Composer, store: &Store) {
    // Folding is what frees keys, so it must not come to need the last one.
    if tip.keys.len() > QUOTA.keys && tip.keys.slot(FLOORS).is_none() && !composer.is_empty() {
        composer.push(FLOORS, Op::Bury(Vec::new()));
    }
    if composer.folded.is_empty() {
        return;
    }
    let (present, entries) = (Sighting::of(store), tip.entries_of(FLOORS));
    let held =
        entries.iter().zip(0..).filter_map(|(it, at)| Some((floors::in_entry(it)?, it.time, at)));
    let mut held = Vec::from_iter(held);
    held.sort_by_key(|it| Reverse(it.1));
    let (mut replaced, mut new) = (Vec::new(), Vec::new());
    for (writer, are_aged) in std::mem::take(&mut composer.folded) {
        let old = store.folding.old.0.get(&writer).filter(|_| are_aged);
        let branches = old.or(present.0.get(&writer)).map_or(&[][..], Vec::as_slice);
        let branches = &branches[..branches.len().min(FLOORS_MAX)];
        let mut ends = Vec::from_iter(branches.iter().map(|it| it.0));
        let mut room = FLOORS_MAX - ends.len();
        for &((_, floor), _, at) in held.iter().filter(|it| it.0.0 == writer) {
            if let Some(end) = ends.iter().position(|it| it.start == floor.start && *it <= floor) {
                ends.remove(end);
            } else if room > 0 && !branches.iter().any(|it| it.1.covers(floor)) {
                room -= 1;
            } else {
                replaced.push(at);
            }
        }
        new.extend(ends.into_iter().map(|it| floors::tombstone(writer, it)));
    }
    replaced.sort_unstable();
    new.sort_unstable();
    (!replaced.is_empty()).then(|| composer.push(FLOORS, Op::Prune(replaced)));
    (!new.is_empty()).then(|| composer.push(FLOORS, Op::Bury(new)));
}
