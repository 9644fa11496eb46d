//! What was signed with a key that a refounding has left out.
//!
//! A survivor that was dark may hold it, and no node of the new fleet can check it. So no such stream may stay in the
//! state. Our own are signed again, as streams of a key that the fleet has. Another member's can be signed again only by
//! that member, and would then count twice here, so they are dropped, and the operator is given their values. They
//! may have taken in what earlier keys had signed, so the last snapshot of each of those is kept as a *forebear*, and then stands again.

use tidewatch_fleet::{IncarnationId, MemberId, MemberSet, Now};

use super::Replica;
use super::writer::sharers;
use crate::state::Flaw;
use crate::state::cell::Cell;
use crate::state::contribution::Contribution;
use crate::state::entry::{Body, Entry};
use crate::state::facts::Fact;
use crate::state::snapshot::Snapshot;
use crate::state::vector::{KeyId, Place, VersionVector};
use crate::view::rivals::Graves;
use crate::view::{Reading, View};

#[derive(Debug, Default)]
pub struct LeftOut {
    /// Neither can come from a neighbour, so each is looked for once in a start.
    may_have_own: bool,
    may_have_others: bool,
    dropped: Vec<(Option<MemberId>, Vec<Reading>)>,
}

impl LeftOut {
    pub fn new(is_refounded: bool) -> LeftOut {
        LeftOut { may_have_own: is_refounded, may_have_others: is_refounded, ..LeftOut::default() }
    }
}

impl Replica {
    /// The members of which something has been dropped since the last call, each with its values as they stood. None
    /// stands for one that can't be shown to be in the new fleet.
    /// Save those before the next [`Chore`](super::Chore).
    pub fn take_left_out(&mut self) -> Vec<(Option<MemberId>, Vec<Reading>)> {
        std::mem::take(&mut self.left_out.dropped)
    }

    pub(super) fn sign_left_out(&mut self, now: Now) {
        if !self.writer.is_key_known || !std::mem::take(&mut self.left_out.may_have_own) {
            return;
        }
        let known = self.roster.get(self.me).map(KeyId::all_of).unwrap_or_default();
        for branch in self.store.holding(self.me).branches().to_vec() {
            if is_under(&branch, &known) {
                continue;
            }
            // The names must be the same if a backup does this again, or its adds would count twice.
            let keys = self.writer.keys();
            let is_used =
                |key: &&KeyId| branch.vector().places().iter().any(|it| it.key() == **key);
            let key = *keys.iter().rfind(is_used).unwrap_or(&keys[0]);
            let name = |it: IncarnationId| {
                if known.contains(&KeyId::of_stream(it)) { it } else { key.stream(it.0) }
            };
            let graves = |key: &str| {
                let sharers = sharers(self.me, &self.store, key).into_iter();
                Graves::of(&Vec::from_iter(
                    sharers.map(|it| (it.author, it.contribution.entries_of(key))),
                ))
            };
            let Ok(renamed) = renamed(&branch, &name, graves) else { continue };
            let start = name(branch.seal.place.start);
            let renamed = Snapshot::unchecked(self.me, start, renamed, branch.seal.signature);
            if self.writer.take_over(&renamed, now.wall, &mut self.store) {
                self.store.discard(now.uptime, self.me, branch.seal.content);
            }
        }
    }

    /// Only a node that is live knows that its roster lacks a key for good.
    pub(super) fn drop_left_out(&mut self, now: Now) {
        if self.live_since.is_none() || !std::mem::take(&mut self.left_out.may_have_others) {
            return;
        }
        let left_out = self.store.snapshots(None).filter(|it| self.is_anothers_left_out(it));
        let left_out = Vec::from_iter(left_out.map(|it| (it.author, it.seal)));
        for author in MemberSet::from_iter(left_out.iter().map(|it| it.0)).iter() {
            let view = View::of(self.roster.clone(), [self.store.holding(author)]);
            let member = self.roster.get(author);
            let is_known = member
                .is_some_and(|member| view.snapshots().iter().any(|it| it.is_tied_to(member)));
            self.left_out.dropped.push((is_known.then_some(author), view.scan("", "", usize::MAX)));
            for (_, seal) in left_out.iter().filter(|it| it.0 == author) {
                self.store.discard(now.uptime, author, seal.content);
                is_known.then(|| self.store.note_dropped(author, seal.place));
            }
            for forebear in self.store.forebears(author) {
                if !self.is_anothers_left_out(&forebear) {
                    self.store.admit(now.uptime, &forebear, None, true);
                }
            }
            is_known.then(|| self.retired.check(author));
            self.claims.reconsider_useless();
        }
    }

    /// To vouch for it would use up the one say that its forebear needs.
    pub(super) fn may_drop_some_of(&self, author: MemberId) -> bool {
        self.left_out.may_have_others
            && self.store.snapshots(Some(author)).any(|it| self.is_anothers_left_out(it))
    }

    fn is_anothers_left_out(&self, it: &Snapshot) -> bool {
        let known = self.roster.get(it.author).map(KeyId::all_of).unwrap_or_default();
        it.author != self.me && !is_under(it, &known)
    }
}

fn is_under(branch: &Snapshot, keys: &[KeyId]) -> bool {
    branch.vector().places().iter().all(|it| keys.contains(&it.key()))
}

/// A tombstone names the old stream, so what is in the `graves` of a key goes now.
fn renamed(
    branch: &Snapshot,
    name: &impl Fn(IncarnationId) -> IncarnationId,
    graves: impl Fn(&str) -> Graves<'static>,
) -> Result<Contribution, Flaw> {
    let old = &branch.contribution;
    let places = old.vector.places().iter().map(|&it| Place { start: name(it.start), ..it });
    let new = Contribution { vector: VersionVector::of(places.collect())?, ..old.clone() };
    let cells = old.packed_cells().filter_map(|(key, packed)| {
        let (mut cell, graves) = (Cell::unpack(packed, &old.vector).ok()?, graves(key));
        cell.place.start = name(cell.place.start);
        cell.entries.retain(|it| {
            name(it.dot.place.start) == it.dot.place.start || !graves.has(branch.author, it)
        });
        cell.entries.iter_mut().for_each(|it| rename(it, name));
        cell.entries.sort_by_key(Entry::name);
        let mut packed = Vec::new();
        cell.pack(&new.vector, &mut packed);
        Some((key, packed))
    });
    new.holding_only(cells)
}

fn rename(entry: &mut Entry, name: &impl Fn(IncarnationId) -> IncarnationId) {
    let shift = |it: &mut Place| it.start = name(it.start);
    shift(&mut entry.dot.place);
    match &mut entry.body {
        Body::Total(total) => shift(&mut total.through),
        Body::Fact(fact) => match &mut **fact {
            Fact::After(starts) => starts.iter_mut().for_each(|it| *it = name(*it)),
            Fact::Horizon(horizon) => {
                horizon.held.iter_mut().for_each(shift);
                horizon.held.sort_unstable();
            }
            Fact::Repeat(place, _) => shift(place),
            Fact::Receipt(..) => {}
        },
        _ => {}
    }
}
