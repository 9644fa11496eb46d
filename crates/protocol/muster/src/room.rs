//! Which of its own declarations a node deletes, and how its signers share its room.
//!
//! Dates decide only when something that no muster needs is thrown away. A taking back goes only once a later taking
//! back stands in its place, so no deletion accounts for anybody.
//!
//! Telemetry can't take the 4 MiB that observed state sets aside for declarations. One signer can fill only part of
//! that with sightings and roll calls. Acknowledgements give way, and to lose one makes an alarm page again at worst.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Hash, Timestamp};
use tidewatch_ledger::{Says, Topic};

use crate::roll_calls::named_by;
use crate::saved::{by_person, successors};
use crate::{RollCalls, Saved};

/// About 5,000 acknowledgements, at one node.
pub const ACKNOWLEDGEMENTS_BYTES_MAX: usize = 3 << 20;
/// Of one signer's at one node. It is enough to sign for 3,000 people one by one.
const SIGHTINGS_BYTES_MAX: usize = 11 << 18;
/// Of one signer's starts and ends at one node, which makes over 400.
const ROLL_CALLS_BYTES_MAX: usize = 1 << 18;
/// A node needs one. More come only from people who start at the same moment.
const OPEN_MAX: usize = 8;
/// A sighting is kept for so long after the next, which a node behind a cut may not have yet.
const GRACE: Duration = Duration::from_secs(3600);
/// Past this, nothing that has been replaced is kept.
const CROWDED_BYTES: usize = 1 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NoRoom {
    ForThisSigner,
    ForAnotherRollCall,
}

/// Every member's declarations on one topic, as the node `own` holds them.
pub struct Shelf<'a> {
    pub own: &'a str,
    pub all: &'a [Arc<Saved>],
    pub roll_calls: &'a RollCalls,
    pub now: Timestamp,
    /// No member's declarations are known to be missing.
    pub is_whole: bool,
}

impl<'a> Shelf<'a> {
    fn own(&self) -> impl Iterator<Item = &'a Saved> + use<'a> {
        let own = self.own;
        self.all.iter().map(Arc::as_ref).filter(move |it| it.node == own)
    }

    /// What to delete as `new` is saved. The node's acknowledgements are to take no more than `acknowledgements_bytes`.
    pub fn make_room(
        &self,
        new: &Saved,
        acknowledgements_bytes: usize,
    ) -> Result<Vec<&'a Saved>, NoRoom> {
        let (needless, share) = match new.says.topic() {
            Topic::Acknowledgements => return Ok(self.shed(acknowledgements_bytes)),
            Topic::Sightings => (self.needless_sightings(new), SIGHTINGS_BYTES_MAX),
            Topic::RollCalls => (self.needless_roll_calls(), ROLL_CALLS_BYTES_MAX),
        };
        let bytes = |it: &Saved| if it.person == new.person { it.bytes } else { 0 };
        let freed = needless.iter().map(|it| bytes(it)).sum::<usize>();
        if self.own().map(bytes).sum::<usize>() - freed + new.bytes > share {
            return Err(NoRoom::ForThisSigner);
        }
        let open = self.roll_calls.open.iter().filter(|it| it.start.node == self.own);
        let left_open = open.filter(|it| !named_by(new).contains(&it.start.id)).count();
        if matches!(new.says, Says::RollCall { .. }) && left_open >= OPEN_MAX {
            return Err(NoRoom::ForAnotherRollCall);
        }
        Ok(needless)
    }

    /// The acknowledgements that count for nothing, and then the oldest of whoever has signed most, until the rest fit.
    pub fn shed(&self, bytes_max: usize) -> Vec<&'a Saved> {
        let is_void = |it: &&Saved| it.is_old(self.now) || !it.is_sound();
        let (mut shed, mut kept): (Vec<_>, Vec<_>) = self.own().partition(is_void);
        kept.sort_by_key(|it| Reverse((it.at, it.id)));
        let mut by_signer = BTreeMap::<&str, (usize, Vec<&Saved>)>::new();
        for it in kept {
            let (bytes, signed) = by_signer.entry(&it.person).or_default();
            *bytes += it.bytes;
            signed.push(it);
        }
        let mut total = by_signer.values().map(|it| it.0).sum::<usize>();
        while total > bytes_max
            && let Some((bytes, signed)) = by_signer.values_mut().max_by_key(|it| it.0)
            && let Some(oldest) = signed.pop()
        {
            (*bytes, total) = (*bytes - oldest.bytes, total - oldest.bytes);
            shed.push(oldest);
        }
        shed
    }

    /// A start or an end stays for as long as any roll call that it names, which would otherwise be open again.
    fn needless_roll_calls(&self) -> Vec<&'a Saved> {
        let held = HashSet::<Hash>::from_iter(self.all.iter().map(|it| it.id));
        let is_spent = |it: &Saved| match it.says {
            Says::RollCall { .. } => it.is_closed,
            _ => true,
        };
        let is_crowded = self.own().map(|it| it.bytes).sum::<usize>() > ROLL_CALLS_BYTES_MAX / 2;
        let is_due = |it: &Saved| is_crowded || self.now > it.at.after(Topic::RollCalls.life());
        let names_none = |it: &Saved| !named_by(it).iter().any(|id| held.contains(id));
        let may_go = |it: &Saved| names_none(it) && (self.is_whole || named_by(it).is_empty());
        self.own().filter(|it| is_spent(it) && is_due(it) && may_go(it)).collect()
    }

    fn needless_sightings(&self, new: &Saved) -> Vec<&'a Saved> {
        let is_crowded = self.own().map(|it| it.bytes).sum::<usize>() > CROWDED_BYTES;
        let may_go = |it: &Saved| is_crowded || self.now > it.at.after(GRACE);
        if !self.own().any(may_go) {
            return Vec::new();
        }
        let mut needed = HashSet::new();
        for sightings in by_person(self.all).values() {
            let own = || sightings.iter().copied().filter(|it| it.node == self.own);
            let last_of = |is: &dyn Fn(&Saved) -> bool| {
                own().filter(|it| is(it)).max_by_key(|it| (it.at, it.turn))
            };
            let last_taking_back = last_of(&Saved::takes_back);
            let last_answer = last_of(&|it| self.roll_calls.is_answered_by(it));
            for (it, successor) in sightings.iter().zip(successors(sightings)) {
                let is_needed = if it.node != self.own {
                    false
                } else if it.takes_back() {
                    !(may_go(it) && last_taking_back.is_some_and(|last| last.proves_after(it)))
                } else if self.roll_calls.is_answered_by(it) {
                    !(is_crowded && last_answer.is_some_and(|last| self.outdoes(last, it)))
                } else {
                    !(it.is_old(self.now) || successor.is_some_and(may_go))
                };
                needed.extend(is_needed.then_some(it.id));
            }
        }
        // An answer or a draft may name a taking back for the earlier ones of its stream, which are of other people.
        let mut first_kept = HashMap::new();
        for it in self.own().filter(|it| it.takes_back() && needed.contains(&it.id)) {
            let first = first_kept.entry(it.proven_stream()).or_insert(it.turn);
            *first = it.turn.min(*first);
        }
        let answers =
            self.all.iter().map(Arc::as_ref).filter(|it| self.roll_calls.is_answered_by(it));
        let named = answers.chain([new]).filter_map(Saved::seen).flat_map(|it| &it.takings_back);
        let named = HashSet::<_>::from_iter(named);
        let stands_for_others = |it: &Saved| {
            it.takes_back()
                && (!is_crowded || named.contains(&it.name))
                && first_kept.get(&it.proven_stream()).is_some_and(|&first| first < it.turn)
        };
        self.own().filter(|it| !needed.contains(&it.id) && !stands_for_others(it)).collect()
    }

    fn outdoes(&self, later: &Saved, answer: &Saved) -> bool {
        let mut answered = self.roll_calls.open.iter().filter(|it| it.is_answered_by(answer));
        later.names(answer) && answered.all(|it| it.is_answered_by(later))
    }
}
